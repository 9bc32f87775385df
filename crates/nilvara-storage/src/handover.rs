//! Moves a signing state to the key that replaces its owner.

use std::path::Path;

use nilvara_types::PublicKey;

use crate::{
    Result,
    identity::{Marker, SignerRecord},
    log::Log,
};

/// Gives `key` the signing state and the trust of `previous_key`, once. `previous_key` is then retired, since its own record
/// would omit its later signatures, and has `key` as its signing state.
pub fn transfer_signer(data_directory: &Path, log: &mut Log, previous_key: PublicKey, key: PublicKey) -> Result<()> {
    let stored = log.state.signers.get(&previous_key);
    if previous_key == key || stored.is_some_and(|record| record.is_retired && record.signing_state == key.0) {
        return Ok(());
    }
    let has_own_state =
        |record: &SignerRecord| !record.signing_state.is_empty() && record.signing_state != previous_key.0;
    let own_record = log.state.signers.get(&key).filter(|record| has_own_state(record));
    let is_trusted = Marker::open(data_directory, previous_key, stored)?.is_trusted() && own_record.is_none();
    let mut record = stored.cloned().unwrap_or_default();
    record.is_retired |= own_record.is_some_and(|record| record.is_retired);
    record.sequence += 1;
    // No disk matches the default record, so this deletes the mark of a new key.
    let mut marker = Marker::open(data_directory, key, Some(&SignerRecord::default()))?;
    record.identity = if is_trusted { marker.prepare_identity(record.sequence)? } else { Default::default() };
    log.append_signer(key, record)?;
    log.append_signer(
        previous_key,
        SignerRecord { is_retired: true, signing_state: key.0.into(), ..SignerRecord::default() },
    )?;
    log.segment.commit_group()
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Genesis, Profile};

    use super::*;
    use crate::{Store, StoreOptions, initialize_signing_state};

    const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    /// Returns the recovered state, trust and retirement, and stores `next_state`.
    fn open_store(path: &Path, index: usize, has_previous: bool, next_state: Option<u8>) -> (Option<u8>, bool, bool) {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let options = StoreOptions { previous_key: has_previous.then_some(KEYS[1 - index]), ..StoreOptions::default() };
        let (mut store, recovered) = Store::open(path, &genesis, &KEYS[index], options).unwrap();
        next_state.into_iter().for_each(|state| store.append_signing_state(&[state]).unwrap());
        store.commit().unwrap();
        (recovered.signing_state.map(|state| state[0]), recovered.is_disk_trusted, recovered.is_retired)
    }

    #[test]
    fn the_signing_state_and_its_trust_move_once_and_can_move_back() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, 0, false, Some(7));
        assert_eq!(open_store(path, 1, true, Some(8)), (Some(7), true, false));
        assert_eq!(open_store(path, 1, true, Some(9)), (Some(8), true, false));
        assert!(open_store(path, 0, false, Some(0)).2);
        assert_eq!(open_store(path, 1, false, None), (Some(9), true, false));
        assert_eq!(open_store(path, 0, true, None), (Some(9), true, false));
    }

    #[test]
    fn a_new_key_is_untrusted_if_the_disk_lacks_the_state_of_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        initialize_signing_state(directory.path(), &KEYS[1]).unwrap();
        for _ in 0..2 {
            assert_eq!(open_store(directory.path(), 1, true, None), (None, false, false));
        }
    }
}

//! The keys that have run in a data directory. Keys that have replaced each other share one signing state.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use nilvara_types::{Genesis, PublicKey};

use crate::{
    Lookup, Result, StorageError, StoreOptions,
    directory::{IDENTITY_DIRECTORY, read_legacy_creation_time_ms},
    first_start::{find_newer_original, has_legacy_mark, is_original},
    identity::{KeyState, LastBlock, MarkerRecord},
    log::{Log, LogState},
};

/// A block from further in the future shows that the clock is wrong, and with it the time of a restore.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(60);

/// What a log knows of a key's retirement. It replaces the files of `key-state` if those are lost.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LoggedRetirement {
    #[default]
    None,
    /// The log had every block that the key's node had reported final.
    Complete,
    /// The log may be an old backup.
    Incomplete,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct KeyRecord {
    pub marker: Option<MarkerRecord>,
    pub retirement: LoggedRetirement,
    is_replaced: bool,
    /// The key under which the signing state of this one is stored. `None` is this key.
    holder: Option<PublicKey>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SigningRecord {
    /// By holder. Absent or empty before the first signature.
    signing_states: BTreeMap<PublicKey, Vec<u8>>,
    pub keys: BTreeMap<PublicKey, KeyRecord>,
    /// The previous and the new key of the last replacement.
    replacement: Option<(PublicKey, PublicKey)>,
}

impl SigningRecord {
    fn get_holder(&self, key: PublicKey) -> PublicKey {
        self.keys.get(&key).and_then(|record| record.holder).unwrap_or(key)
    }

    fn find_signing_state(&self, key: PublicKey) -> Option<&Vec<u8>> {
        self.signing_states.get(&self.get_holder(key)).filter(|bytes| !bytes.is_empty())
    }

    /// Gives `key` the signing state of `previous_key`. Returns whether that drops another state of `key`.
    fn add_replacement(&mut self, previous_key: PublicKey, key: PublicKey) -> bool {
        let holder = self.get_holder(previous_key);
        let drops_state = self.get_holder(key) != holder && self.find_signing_state(key).is_some();
        self.keys.entry(previous_key).or_default().is_replaced = true;
        let record = self.keys.entry(key).or_default();
        (record.is_replaced, record.holder) = (false, Some(holder));
        record.marker.take_if(|_| drops_state);
        self.replacement = Some((previous_key, key));
        drops_state
    }
}

impl LogState {
    /// Returns the key whose record of storage format 2 has the signing state of `key`.
    fn find_legacy_holder(&self, key: PublicKey) -> PublicKey {
        let keys = std::iter::successors(Some(key), |key| self.signers.get(key)?.find_replacement());
        keys.take(self.signers.len() + 1).last().unwrap_or(key)
    }

    fn convert_legacy_signers(&self, keys: &[PublicKey], options: &StoreOptions) -> SigningRecord {
        let mut record = SigningRecord::default();
        let holder = keys.iter().find(|key| self.signers.contains_key(key)).map(|key| self.find_legacy_holder(*key));
        for (key, signer) in &self.signers {
            let replacement = signer.find_replacement();
            let is_replaced = replacement.is_some();
            let retirement = match signer.is_retired && !is_replaced {
                false => LoggedRetirement::None,
                true if signer.is_retirement_untrusted || !(options.is_complete_state)(&signer.signing_state) => {
                    LoggedRetirement::Incomplete
                }
                true => LoggedRetirement::Complete,
            };
            let key_record =
                KeyRecord { marker: None, retirement, is_replaced, holder: Some(self.find_legacy_holder(*key)) };
            record.keys.insert(*key, key_record);
            if is_replaced && replacement == holder && (record.replacement.is_none() || keys.contains(key)) {
                record.replacement = Some(*key).zip(holder);
            } else if !is_replaced {
                record.signing_states.insert(*key, signer.signing_state.clone());
            }
        }
        record
    }

    fn check_keys(&self, record: &SigningRecord, key: PublicKey, previous_key: Option<PublicKey>) -> Result<()> {
        let keys = Vec::from_iter([key].into_iter().chain(previous_key));
        let get_record = |key| record.keys.get(&key).copied().unwrap_or_default();
        let has_signed = |key| {
            get_record(key).marker.is_some()
                || self.signers.contains_key(&key)
                || self.legacy_signing_states.contains_key(&key)
        };
        if previous_key.is_some_and(|previous_key| !has_signed(previous_key)) && has_signed(key) {
            return Err(StorageError::WrongKeys(
                "previous_key_file has never signed in it, and key_file has; exchange the two settings".into(),
            ));
        }
        if let Some((replaced, newest)) = record.replacement
            && !keys.contains(&newest)
            && (get_record(key).is_replaced
                || previous_key.is_some_and(|previous| get_record(previous).is_replaced && previous != replaced))
        {
            return Err(StorageError::WrongKeys(format!(
                "the key {newest} has replaced a configured key; set key_file or previous_key_file to it"
            )));
        }
        Ok(())
    }
}

/// The keys that the store was opened with.
pub struct Signers {
    pub record: SigningRecord,
    pub key_states: Vec<(PublicKey, KeyState)>,
    /// Whether the signing state covers every signature of these keys, or itself records that it may not.
    pub is_trusted: bool,
    pub is_retired: bool,
    /// `None` before the retirement.
    pub last_block: Option<LastBlock>,
    /// Whether the directory has format 1 and a block that is newer than itself, which no copy of a stopped node has,
    /// or had both when another key upgraded it.
    pub is_legacy_original: bool,
}

impl Signers {
    /// Changes neither the log nor a marker.
    pub fn open(
        data_directory: &Path,
        log: &Log,
        genesis: &Genesis,
        key: PublicKey,
        options: &StoreOptions,
        key_state_directories: &[PathBuf],
    ) -> Result<Self> {
        let last_timestamp =
            log.history.read_entry(log.state.stored_height, |entry, _| Ok(Some(entry.block.layout.timestamp_ms)));
        let last_timestamp_ms = last_timestamp.ok().and_then(Lookup::into_option);
        let last_block_time =
            SystemTime::UNIX_EPOCH + Duration::from_millis(last_timestamp_ms.unwrap_or(genesis.timestamp_ms));
        let (log, network_id) = (&log.state, genesis.compute_network_id());
        let creation_time_ms = read_legacy_creation_time_ms(data_directory)?;
        let is_legacy_original = creation_time_ms.is_some()
            && creation_time_ms < last_timestamp_ms
            && last_block_time < SystemTime::now() + MAX_CLOCK_OFFSET;
        // Any commit would replace the format file, whose ctime proves the original.
        if is_legacy_original
            && !log.legacy_signing_states.contains_key(&key)
            && let Some(owner) = log.legacy_signing_states.keys().next()
        {
            return Err(StorageError::WrongKeys(format!(
                "it is the original of the key {owner}, but key_file has {key}; upgrade it with that key, or use an \
                 empty directory"
            )));
        }
        let previous_key = options.previous_key.filter(|previous_key| *previous_key != key);
        let keys = Vec::from_iter([key].into_iter().chain(previous_key));
        let mut record = log.signing.clone().unwrap_or_else(|| log.convert_legacy_signers(&keys, options));
        let default_root = data_directory.join(IDENTITY_DIRECTORY);
        let open_state = |(index, key)| {
            let root = key_state_directories.get(index).unwrap_or(&default_root);
            KeyState::open(root, key, network_id, record.keys.get(key).and_then(|record| record.marker))
        };
        let states: Vec<_> = keys.iter().enumerate().map(open_state).collect::<Result<_>>()?;
        let is_legacy_original = match log.legacy_signing_states.get(&key) {
            Some(signing_state) if creation_time_ms.is_none() && states[0].read_last_use_time()?.is_none() => {
                has_legacy_mark(data_directory, &key, signing_state)?
            }
            _ => is_legacy_original,
        };
        // A restored log lacks the later replacements.
        if !states[0].is_current() && states[0].read_last_use_time()?.is_some() {
            record.keys.entry(key).or_default().is_replaced = false;
        } else {
            log.check_keys(&record, key, previous_key)?;
        }
        let drops_state = previous_key.is_some_and(|previous_key| record.add_replacement(previous_key, key));
        let mut signers = Self {
            record,
            key_states: Vec::new(),
            is_trusted: !drops_state,
            is_retired: false,
            last_block: None,
            is_legacy_original,
        };
        for (index, (key, state)) in keys.into_iter().zip(states).enumerate() {
            let record = signers.record.keys.get(&key).copied().unwrap_or_default();
            let (is_replacement, holder) = (index == 0 && previous_key.is_some(), log.find_legacy_holder(key));
            let use_time = state.read_last_use_time()?;
            signers.is_trusted &= state.is_current()
                || (record.marker.is_none()
                    && state.has_lock()
                    && ((is_replacement && use_time.is_none())
                        || is_original(data_directory, &holder, log.signers.get(&holder), use_time, last_block_time)?));
            let parent_directories = [data_directory, state.get_root()].map(Path::parent);
            if state.is_current()
                && use_time.is_some()
                && let Some(path) =
                    find_newer_original(parent_directories.into_iter().flatten().dedup(), genesis, &key, use_time)
            {
                tracing::warn!(
                    "release c5a38ba has signed with {} after the last use of data_directory",
                    path.display()
                );
                signers.is_trusted = false;
            }
            if record.retirement != LoggedRetirement::None {
                state.record_retirement()?;
            }
            signers.is_retired |= state.is_retired()?;
            signers.last_block = signers.last_block.max(state.read_last_block()?);
            signers.key_states.push((key, state));
        }
        Ok(signers)
    }

    pub fn list_unconfigured_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.record.keys.keys().filter(|key| self.key_states.iter().all(|(configured, _)| configured != *key))
    }

    /// Replaces the retirement `old` of each configured key with `new`. Returns whether any key had it.
    pub fn replace_retirement(&mut self, old: LoggedRetirement, new: LoggedRetirement) -> bool {
        let mut is_changed = false;
        for (key, _) in &self.key_states {
            if self.record.keys.get(key).copied().unwrap_or_default().retirement == old {
                (self.record.keys.entry(*key).or_default().retirement, is_changed) = (new, true);
            }
        }
        is_changed
    }

    /// Does nothing unless the retirement is recorded.
    pub fn raise_last_block(&mut self, block: LastBlock) -> Result<()> {
        if self.is_retired && self.last_block < Some(block) {
            for (_, state) in &self.key_states {
                // The other key may go on signing, and its file would then be outdated.
                if state.is_retired()? {
                    state.write_last_block(block)?;
                }
            }
            self.last_block = Some(block);
        }
        Ok(())
    }

    pub fn find_signing_state(&self) -> Option<&Vec<u8>> {
        self.record.find_signing_state(self.key_states[0].0)
    }

    pub fn set_signing_state(&mut self, signing_state: &[u8]) {
        self.record.signing_states.insert(self.record.get_holder(self.key_states[0].0), signing_state.to_vec());
    }

    /// Gives the record new tokens, which make every other log of these keys untrusted.
    pub fn prepare_markers(&mut self) -> Result<()> {
        for (key, state) in &mut self.key_states {
            self.record.keys.entry(*key).or_default().marker = state.prepare_marker(self.is_trusted)?;
        }
        self.is_trusted = true;
        Ok(())
    }

    /// The record must be durable.
    pub fn advance_markers(&mut self) -> Result<()> {
        for (key, state) in &mut self.key_states {
            if let Some(marker) = self.record.keys.get(key).and_then(|record| record.marker) {
                state.advance_marker(marker)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;
    use crate::{Store, initialize_signing_state};

    /// Returns the recovered state, trust and retirement for the key and previous key of `seeds`, and stores `next_state`.
    fn open_store(path: &Path, seeds: &[u8], next_state: Option<u8>) -> Option<(Option<u8>, bool, bool)> {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let previous_key = seeds.get(1).map(|seed| PublicKey([*seed; 32]));
        let options = StoreOptions { previous_key, ..StoreOptions::default() };
        let (mut store, recovered) = match Store::open(path, &genesis, &PublicKey([seeds[0]; 32]), options) {
            Err(StorageError::WrongKeys(_)) => return None,
            result => result.unwrap(),
        };
        next_state.into_iter().for_each(|state| store.append_signing_state(&[state]).unwrap());
        store.commit().unwrap();
        Some((recovered.signing_state.map(|state| state[0]), recovered.is_disk_trusted, recovered.is_retired))
    }

    #[test]
    fn replacements_keep_the_signing_state_and_contradictory_keys_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, &[1], Some(0));
        assert_eq!(open_store(path, &[1, 2], Some(99)), None);
        let starts: [&[u8]; 7] = [&[2, 1], &[2, 1], &[3, 1], &[3], &[4, 3], &[1, 4], &[2, 1]];
        for (state, seeds) in (0..).zip(starts) {
            assert_eq!(open_store(path, seeds, Some(state + 1)), Some((Some(state), true, false)), "{seeds:?}");
        }
        assert_eq!(open_store(path, &[1], Some(99)), None);
    }

    #[test]
    fn a_backup_from_before_the_return_to_a_key_opens_untrusted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, &[1], Some(0));
        open_store(path, &[2, 1], Some(1));
        let log_path = path.join("log/0000000000-000000000001.log");
        let backup = std::fs::read(&log_path).unwrap();
        open_store(path, &[1, 2], Some(2));
        std::fs::write(&log_path, backup).unwrap();
        assert_eq!(open_store(path, &[1], Some(3)), Some((Some(1), false, false)));
        assert_eq!(open_store(path, &[1], None), Some((Some(3), true, false)));
    }

    #[test]
    fn an_unsigned_state_in_another_directory_leaves_the_original_trusted() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        for (name, has_signature, expected) in [
            ("original", true, (false, false)),
            ("other", false, (false, false)),
            ("other", false, (true, false)),
            ("original", false, (true, true)),
            ("other", true, (true, false)),
            ("original", false, (true, false)),
        ] {
            let (directories, path) = ([directory.path().join("keys")], directory.path().join(name));
            let (mut store, recovered) =
                Store::open_with_key_state(&directories, &path, &genesis, &PublicKey([1; 32]), Default::default())
                    .unwrap();
            assert_eq!((recovered.signing_state.is_some(), recovered.is_disk_trusted), expected);
            let append_state = if has_signature { Store::append_signing_state } else { Store::append_unsigned_state };
            append_state(&mut store, &[1]).and_then(|()| store.commit()).unwrap();
        }
    }

    #[test]
    fn an_unsigned_state_under_wrong_key_settings_leaves_the_signing_state_trusted() {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let mistakes: [(&str, &[u8], &[u8]); 3] =
            [("other", &[1], &[1]), ("keys", &[2], &[2, 1]), ("keys", &[2, 3], &[2, 1])];
        for (wrong_name, wrong_seeds, right_seeds) in mistakes {
            let directory = tempfile::tempdir().unwrap();
            let open_keys = |name, seeds: &[u8]| {
                let options = StoreOptions {
                    previous_key: seeds.get(1).map(|seed| PublicKey([*seed; 32])),
                    ..Default::default()
                };
                let [keys, data] = [name, "data"].map(|name| directory.path().join(name));
                Store::open_with_key_state(&[keys.clone(), keys], &data, &genesis, &PublicKey([seeds[0]; 32]), options)
                    .unwrap()
            };
            let mut store = open_keys("keys", &[1]).0;
            store.append_signing_state(&[1]).and_then(|()| store.commit()).unwrap();
            drop(store);
            let mut store = open_keys(wrong_name, wrong_seeds).0;
            store.append_unsigned_state(&[2]).and_then(|()| store.commit()).unwrap();
            drop(store);
            for (name, seeds, state, is_trusted) in
                [(wrong_name, wrong_seeds, 2, false), ("keys", right_seeds, 1, true)]
            {
                let recovered = open_keys(name, seeds).1;
                assert_eq!((recovered.signing_state, recovered.is_disk_trusted), (Some(vec![state]), is_trusted));
            }
        }
    }

    #[test]
    fn a_start_beside_a_retired_previous_key_gives_the_new_key_no_last_block() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let open_keys = |key, previous_key| {
            Store::open(directory.path(), &genesis, &key, StoreOptions { previous_key, ..Default::default() })
                .unwrap()
                .0
        };
        let (old_key, new_key) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let mut store = open_keys(old_key, None);
        store.append_signing_state(&[1]).and_then(|()| store.retire_key()).and_then(|()| store.commit()).unwrap();
        drop(store);
        let log = Log::open(directory.path().join("log"), genesis.compute_network_id()).unwrap();
        let options = StoreOptions { previous_key: Some(old_key), ..Default::default() };
        let mut signers = Signers::open(directory.path(), &log, &genesis, new_key, &options, &[]).unwrap();
        signers.raise_last_block(LastBlock::Known(5, Default::default())).unwrap();
        drop((signers, log));
        assert_eq!(open_keys(new_key, Some(old_key)).get_retirement_height(), Some(5));
        assert_eq!(open_keys(new_key, None).get_retirement_height(), None);
    }

    #[test]
    fn an_unrelated_key_has_its_own_signing_state() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, &[1], Some(10));
        assert_eq!(open_store(path, &[2], Some(20)), Some((None, false, false)));
        assert_eq!(open_store(path, &[1], Some(11)), Some((Some(10), true, false)));
        // Neither state covers the signatures of both keys.
        assert_eq!(open_store(path, &[2, 1], None), Some((Some(11), false, false)));
        assert_eq!(open_store(path, &[2], None), Some((Some(20), true, false)));
    }

    #[test]
    fn a_new_key_is_untrusted_if_the_disk_lacks_the_state_of_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        initialize_signing_state(directory.path(), &PublicKey([2; 32])).unwrap();
        for _ in 0..2 {
            assert_eq!(open_store(directory.path(), &[2, 1], None), Some((None, false, false)));
        }
    }
}

//! Keeps the ledger's dropped ids across a restart, so that the loser of a conflict stays `rejected`.
//!
//! The file is a sequence of ids, each with a checksum that includes the network id. A lost id only reads `unknown`, so the
//! file is not synced, and failures are logged.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use nilvara_ledger::{LedgerReader, MAX_DROPPED_ID_COUNT};
use nilvara_types::{NetworkId, TransactionId, encode};
use parking_lot::Mutex;

/// Ends in the version of the format.
const FILE_PATH: &str = "index/dropped-ids-1";
const RECORD_BYTES: usize = 60;

pub struct DroppedIdFile {
    path: PathBuf,
    network_id: NetworkId,
    ledger: LedgerReader,
    /// `None` if the file may lack ids or end inside a record.
    record_count: Mutex<Option<usize>>,
}

impl DroppedIdFile {
    /// Adds the stored ids to `ledger`.
    pub fn open(data_directory: &Path, network_id: NetworkId, ledger: LedgerReader) -> Self {
        let file = Self { path: data_directory.join(FILE_PATH), network_id, ledger, record_count: Mutex::new(None) };
        for record in fs::read(&file.path).unwrap_or_default().chunks(RECORD_BYTES) {
            match borsh::from_slice::<(TransactionId, u32)>(record) {
                Ok((id, _)) if file.encode_records(&[id]) == record => file.ledger.record_dropped(id),
                _ => {}
            }
        }
        file
    }

    /// Writes the ids that the ledger has dropped since the last call.
    pub fn save_new_ids(&self) {
        let mut record_count = self.record_count.lock();
        let ids = self.ledger.take_new_dropped_ids();
        if ids.is_empty() {
            return;
        }
        let result = match record_count.map(|count| count + ids.len()) {
            Some(count) if count <= 2 * MAX_DROPPED_ID_COUNT => self.append_ids(&ids).map(|()| count),
            _ => self.replace_content(),
        };
        *record_count = result.inspect_err(|error| tracing::warn!(%error, "cannot write {}", self.path.display())).ok();
    }

    fn append_ids(&self, ids: &[TransactionId]) -> io::Result<()> {
        File::options().append(true).open(&self.path)?.write_all(&self.encode_records(ids))
    }

    /// Returns the number of records.
    fn replace_content(&self) -> io::Result<usize> {
        let (ids, temporary_path) = (self.ledger.list_dropped_ids(), self.path.with_added_extension("tmp"));
        fs::write(&temporary_path, self.encode_records(&ids))
            .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        fs::rename(temporary_path, &self.path).map(|()| ids.len())
    }

    fn encode_records(&self, ids: &[TransactionId]) -> Vec<u8> {
        ids.iter().flat_map(|id| encode(&(id, crc32fast::hash(&encode(&(self.network_id, id)))))).collect()
    }
}

#[cfg(test)]
mod tests {
    use nilvara_ledger::{Ledger, MempoolLimits};
    use nilvara_types::{Genesis, Hash, LaneKey, Profile};

    use super::*;

    fn open_file(directory: &Path, network_name: &str) -> DroppedIdFile {
        fs::create_dir_all(directory.join("index")).unwrap();
        let genesis = Genesis::new(network_name, 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let network_id = genesis.compute_network_id();
        let ledger = Ledger::from_genesis(genesis.into(), &[], MempoolLimits::default()).unwrap();
        DroppedIdFile::open(directory, network_id, ledger.reader())
    }

    fn save_sequences(file: &DroppedIdFile, sequences: impl IntoIterator<Item = u64>) {
        for sequence in sequences {
            file.ledger.record_dropped(TransactionId { lane_key: LaneKey([0; 16]), sequence, digest: Hash::ZERO });
        }
        file.save_new_ids();
    }

    #[test]
    fn only_intact_ids_of_the_same_network_are_restored() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(directory.path(), "a");
        [0..2, 2..4].into_iter().for_each(|sequences| save_sequences(&file, sequences));
        let mut bytes = fs::read(&file.path).unwrap();
        bytes[RECORD_BYTES + 30] ^= 1;
        fs::write(&file.path, &bytes[..bytes.len() - 1]).unwrap();
        save_sequences(&open_file(directory.path(), "a"), [4]);
        let ids = open_file(directory.path(), "a").ledger.list_dropped_ids();
        assert_eq!(Vec::from_iter(ids.iter().map(|id| id.sequence)), [0, 2, 4]);
        assert_eq!(open_file(directory.path(), "b").ledger.list_dropped_ids(), []);
    }

    #[test]
    fn the_file_has_a_bounded_length_and_the_latest_ids() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(directory.path(), "a");
        for start in (0..200_000).step_by(40_000) {
            save_sequences(&file, start..start + 40_000);
            assert!(fs::read(&file.path).unwrap().len() <= 2 * MAX_DROPPED_ID_COUNT * RECORD_BYTES);
        }
        assert!(open_file(directory.path(), "a").ledger.list_dropped_ids() == file.ledger.list_dropped_ids());
    }
}

//! Records beside a key which successor networks it has run on, so that their predecessor is not continued twice.

use std::{
    fs,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, Hash};

use crate::{
    Result,
    error::PathContext,
    identity::KeyState,
    record::{read_optional_value_file, write_value_file},
};

const SUCCESSOR_FILE: &str = "successor";

fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).with_path(directory)
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SuccessorRecord {
    /// Of the genesis, and so of the predecessor's last block.
    timestamp_ms: u64,
    name: String,
    /// Orders the key's first starts. `None` if the network already had blocks in the data directory.
    start_index: Option<u64>,
}

impl SuccessorRecord {
    fn is_later_than(&self, other: &Self) -> bool {
        match self.start_index.zip(other.start_index) {
            Some((index, other_index)) => index > other_index,
            // The two can have one timestamp, and then either may be the later.
            None => self.timestamp_ms >= other.timestamp_ms,
        }
    }
}

impl KeyState {
    /// Returns the records of this key on other networks.
    fn read_other_successors(&self) -> Result<Vec<SuccessorRecord>> {
        let get_key = |path: &Path| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
        let directories = list_entries(self.directory.parent().expect("the directory is below its root"))?;
        let is_other =
            |path: &&PathBuf| **path != self.directory && path.is_dir() && get_key(path) == get_key(&self.directory);
        let read_record = |path: &PathBuf| read_optional_value_file(&path.join(SUCCESSOR_FILE)).transpose();
        directories.iter().filter(is_other).filter_map(read_record).collect()
    }

    pub fn record_successor(&self, genesis: &Genesis, stored_height: u64) -> Result<()> {
        let path = self.directory.join(SUCCESSOR_FILE);
        if genesis.find_predecessor_hash().is_none() || path.try_exists().with_path(&path)? {
            return Ok(());
        }
        let start_index = (stored_height == 0).then_some(self.read_other_successors()?.len() as u64);
        write_value_file(
            &path,
            &SuccessorRecord { timestamp_ms: genesis.timestamp_ms, name: genesis.name.clone(), start_index },
        )
    }

    /// Returns the name of a later network of the same base name on which the key has run.
    pub fn find_successor_name(&self, genesis: &Genesis) -> Result<Option<String>> {
        Ok(self.list_successors(genesis)?.into_iter().next().map(|record| record.name))
    }

    /// Returns whether the timestamps confirm such a network. It implies a retirement, which release c5a38ba records only
    /// in the log.
    pub fn has_newer_successor(&self, genesis: &Genesis) -> Result<bool> {
        let min_timestamp_ms = genesis.timestamp_ms.saturating_add(genesis.find_predecessor_hash().is_some().into());
        Ok(self.list_successors(genesis)?.iter().any(|record| record.timestamp_ms >= min_timestamp_ms))
    }

    fn list_successors(&self, genesis: &Genesis) -> Result<Vec<SuccessorRecord>> {
        let own_record = read_optional_value_file(&self.directory.join(SUCCESSOR_FILE))?;
        let own_record =
            own_record.unwrap_or(SuccessorRecord { timestamp_ms: genesis.timestamp_ms, ..Default::default() });
        let get_base_name =
            |name: &str| Genesis { name: name.into(), ..genesis.clone() }.format_successor_name(&Hash::ZERO);
        let is_successor = |record: &SuccessorRecord| {
            (genesis.find_predecessor_hash().is_none() || record.is_later_than(&own_record))
                && get_base_name(&record.name) == get_base_name(&genesis.name)
        };
        Ok(self.read_other_successors()?.into_iter().filter(is_successor).collect())
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Profile, PublicKey};

    use super::*;

    #[test]
    fn a_key_that_has_run_on_a_successor_is_retired_in_an_empty_directory_of_the_predecessor() {
        // A network of the same name that is newer than the successor may be unrelated.
        for (timestamp_ms, expected) in [(4, true), (5, true), (6, false)] {
            let directory = tempfile::tempdir().unwrap();
            let first = Genesis::new("test", timestamp_ms, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
            let successor =
                Genesis { name: first.format_successor_name(&Hash::ZERO), timestamp_ms: 5, ..first.clone() };
            let open_store = |genesis, name| {
                let (directories, path) = ([directory.path().join("keys")], directory.path().join(name));
                crate::Store::open_with_key_state(&directories, &path, genesis, &PublicKey([1; 32]), Default::default())
                    .unwrap()
            };
            drop(open_store(&successor, "successor"));
            let (store, recovered) = open_store(&first, "first");
            assert_eq!((recovered.is_retired, store.has_logged_retirement()), (expected, false));
            assert!(store.find_successor_name(&first).unwrap().is_some());
            assert!(!open_store(&successor, "successor").1.is_retired);
        }
    }

    #[test]
    fn only_the_successor_that_the_key_has_started_last_has_none() {
        // A successor without blocks, an abandoned one with a later last block, and two that an earlier release has run.
        for (starts, last_index) in [([(5, 0), (5, 0)], 1), ([(6, 0), (5, 0)], 1), ([(6, 9), (5, 9)], 0)] {
            let directory = tempfile::tempdir().unwrap();
            let first = Genesis::new("test", 9, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
            let open_state = |genesis: &Genesis| {
                KeyState::open(directory.path(), &PublicKey([1; 32]), genesis.compute_network_id(), None).unwrap()
            };
            let successors = [0, 1].map(|index| {
                let (timestamp_ms, stored_height) = starts[index];
                let genesis = Genesis {
                    name: first.format_successor_name(&Hash([index as u8; 32])),
                    timestamp_ms,
                    ..first.clone()
                };
                open_state(&genesis).record_successor(&genesis, stored_height).unwrap();
                genesis
            });
            let has_successor = |genesis| open_state(genesis).find_successor_name(genesis).unwrap().is_some();
            assert!(has_successor(&first) && has_successor(&successors[1 - last_index]), "{starts:?}");
            assert!(!has_successor(&successors[last_index]), "{starts:?}");
        }
    }
}

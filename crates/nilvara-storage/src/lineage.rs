//! Records beside a key which successor networks it has run on, so that their predecessor is not continued twice.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, Hash, NetworkId, PublicKey, Vote};

use crate::{
    Result, StoreReader,
    directory::{IDENTITY_DIRECTORY, create_directory, has_previous_format, list_files},
    error::PathContext,
    history::History,
    identity::KeyState,
    record::{read_optional_value_file, write_value_file},
};

const SUCCESSOR_FILE: &str = "successor";
const ADOPTED_HEIGHTS_FILE: &str = "adopted-heights";
const LEGACY_USE_FILE: &str = "format-2";
const PREDECESSOR_EXTENSION: &str = "predecessor";
const REFUTATION_EXTENSION: &str = "refuted";
/// Miners with a third of the hash rate have none of this many votes with a probability below 1e-11.
const REFUTING_VOTE_COUNT: usize = 64;
/// A vote within this distance of the local clock counts as current.
const MAX_VOTE_OFFSET_MS: u64 = 600_000;

/// The network of the block whose hash is in the file's name, and in the name of a successor.
#[derive(BorshSerialize, BorshDeserialize)]
struct PredecessorRecord {
    network_id: NetworkId,
    /// `None` unless that network is a successor itself.
    predecessor_hash: Option<Hash>,
}

/// A retirement that only a `successor` file suggests. Release c5a38ba records neither the retirement nor the successor's
/// predecessor beside the key, so the successor may continue another network of the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct InferredRetirement {
    founding_time_ms: u64,
    is_disk_trusted: bool,
    pub path: PathBuf,
}

impl InferredRetirement {
    /// A successor extends every committed block of its predecessor. So it has not replaced a network that has committed a
    /// block after its founding. A block's timestamp follows the majority's clocks, so every recent vote must confirm that.
    fn is_refuted_by(&self, history: &History) -> bool {
        let stored_height = history.view.read().get_stored_height();
        let read_block = |height| history.read_height(height, |entry, file| entry.block.read_block(file).map(Some));
        let heights = (1..=stored_height).rev().take(REFUTING_VOTE_COUNT);
        let times_ms: Vec<_> = (heights.map_while(|height| read_block(height).ok()?.into_option()))
            .flat_map(|block| Vec::from_iter(block.body().votes.iter().map(Vote::timestamp_ms)))
            .take(REFUTING_VOTE_COUNT)
            .collect();
        let now_ms = to_unix_ms(SystemTime::now());
        // A backup can end at any height, also one at which every clock was ahead.
        let min_time_ms = if self.is_disk_trusted { 0 } else { now_ms.saturating_sub(MAX_VOTE_OFFSET_MS) };
        times_ms.len() == REFUTING_VOTE_COUNT
            && times_ms.iter().all(|time_ms| *time_ms > self.founding_time_ms)
            && times_ms.iter().any(|time_ms| (min_time_ms..=now_ms + MAX_VOTE_OFFSET_MS).contains(time_ms))
    }
}

impl StoreReader {
    /// Returns whether the last stored blocks show that the successor of `inferred` has not replaced this network.
    pub fn refutes_retirement(&self, inferred: &InferredRetirement) -> bool {
        inferred.is_refuted_by(&self.history)
    }
}

fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).with_path(directory)
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SuccessorRecord {
    /// Of the genesis, and so of the predecessor's last block.
    timestamp_ms: u64,
    /// `None` if the file is damaged.
    name: Option<String>,
    /// A Unix time at which the successor existed, so its founders had retired.
    founding_time_ms: u64,
    /// Orders the key's first starts. `None` if the network already had blocks in the data directory.
    start_index: Option<u64>,
}

pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Records the successor `genesis` for `key` if an earlier release has run it in `data_directory`, with `key` as a founder or
/// as its key. Only reads that directory.
pub fn record_legacy_successor(
    key_state_directory: &Path,
    key: &PublicKey,
    genesis: &Genesis,
    data_directory: &Path,
    founding_time: SystemTime,
) -> Result<()> {
    let has_key = genesis.founders.iter().any(|founder| founder.key == *key)
        || list_files(&data_directory.join(IDENTITY_DIRECTORY), &key.to_string()).is_ok_and(|paths| !paths.is_empty());
    if !has_key || !has_previous_format(data_directory) {
        return Ok(());
    }
    let state = KeyState::open_unlocked(key_state_directory, key, genesis.compute_network_id())?;
    state.record_successor(genesis, false, &[to_unix_ms(founding_time)])
}

/// Returns the smallest range that covers `heights` and the adopted heights that are recorded in `directories`.
pub fn merge_adopted_heights(directories: &[&Path], heights: Range<u64>) -> Result<Range<u64>> {
    let mut ranges = vec![heights];
    for directory in directories {
        ranges.extend(read_optional_value_file::<Range<u64>>(&directory.join(ADOPTED_HEIGHTS_FILE))?);
    }
    let ranges = ranges.into_iter().filter(|range| !range.is_empty());
    Ok(ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).unwrap_or_default())
}

/// Extends the recorded range, because the operators may start any of the successors that they have created.
pub fn record_adopted_heights(directories: &[&Path], heights: Range<u64>) -> Result<()> {
    let heights = merge_adopted_heights(directories, heights)?;
    directories.iter().try_for_each(|directory| write_value_file(&directory.join(ADOPTED_HEIGHTS_FILE), &heights))
}

impl SuccessorRecord {
    /// A damaged file counts as a successor of any name, from the time at which it was written.
    fn read_file(path: &Path) -> Result<Option<Self>> {
        match read_optional_value_file(path) {
            Err(error) if error.is_damage() => {
                let time_ms = to_unix_ms(fs::metadata(path).and_then(|metadata| metadata.modified()).with_path(path)?);
                Ok(Some(Self { timestamp_ms: time_ms, founding_time_ms: time_ms, ..Self::default() }))
            }
            result => result,
        }
    }

    fn is_later_than(&self, other: &Self) -> bool {
        match self.start_index.zip(other.start_index) {
            Some((index, other_index)) => index > other_index,
            // The two can have one timestamp, and then either may be the later.
            None => self.timestamp_ms >= other.timestamp_ms,
        }
    }
}

impl KeyState {
    pub fn get_root(&self) -> &Path {
        self.directory.parent().expect("the directory is below its root")
    }

    fn get_predecessor_path(&self, last_hash: &Hash) -> PathBuf {
        self.get_root().join(format!("{last_hash}.{PREDECESSOR_EXTENSION}"))
    }

    pub fn record_predecessor(&self, genesis: &Genesis, last_hash: &Hash) -> Result<()> {
        let (network_id, predecessor_hash) = (genesis.compute_network_id(), genesis.find_predecessor_hash());
        write_value_file(&self.get_predecessor_path(last_hash), &PredecessorRecord { network_id, predecessor_hash })
    }

    /// Returns the id of the first network in the lineage of `genesis`, or `None` if a link has no readable record.
    fn find_first_network(&self, genesis: &Genesis) -> Result<Option<NetworkId>> {
        let (network_id, predecessor_hash) = (genesis.compute_network_id(), genesis.find_predecessor_hash());
        let mut record = Some(PredecessorRecord { network_id, predecessor_hash });
        while let Some(hash) = record.as_ref().and_then(|record| record.predecessor_hash) {
            record = match read_optional_value_file(&self.get_predecessor_path(&hash)) {
                Err(error) if error.is_damage() => None,
                result => result?,
            };
        }
        Ok(record.map(|record| record.network_id))
    }

    /// Returns whether the key has run with storage format 2, in which a copy of the log can hold its only retirement.
    pub fn has_legacy_use(&self) -> Result<bool> {
        self.directory.join(LEGACY_USE_FILE).try_exists().with_path(&self.directory)
    }

    pub fn record_legacy_use(&self) -> Result<()> {
        if self.has_legacy_use()? { Ok(()) } else { write_value_file(&self.directory.join(LEGACY_USE_FILE), &true) }
    }

    /// Returns the records of this key on other networks.
    fn read_other_successors(&self) -> Result<Vec<(PathBuf, SuccessorRecord)>> {
        let get_key = |path: &Path| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
        let directories = list_entries(self.get_root())?;
        let is_other =
            |path: &&PathBuf| **path != self.directory && path.is_dir() && get_key(path) == get_key(&self.directory);
        let read_record = |directory: &PathBuf| {
            let path = directory.join(SUCCESSOR_FILE);
            Some(SuccessorRecord::read_file(&path).transpose()?.map(|record| (path, record)))
        };
        directories.iter().filter(is_other).filter_map(read_record).collect()
    }

    /// `times_ms` are Unix times of the successor's files or blocks.
    pub fn record_successor(&self, genesis: &Genesis, is_first_start: bool, times_ms: &[u64]) -> Result<()> {
        let path = self.directory.join(SUCCESSOR_FILE);
        if genesis.find_predecessor_hash().is_none()
            || SuccessorRecord::read_file(&path)?.is_some_and(|record| record.name.is_some())
        {
            return Ok(());
        }
        create_directory(&self.directory)?;
        // An earlier time is that of a reused volume, or of a slow clock.
        let later_times_ms = times_ms.iter().copied().filter(|time_ms| *time_ms > genesis.timestamp_ms);
        let record = SuccessorRecord {
            timestamp_ms: genesis.timestamp_ms,
            name: Some(genesis.name.clone()),
            founding_time_ms: later_times_ms.fold(to_unix_ms(SystemTime::now()).max(genesis.timestamp_ms), u64::min),
            start_index: is_first_start.then_some(self.read_other_successors()?.len() as u64),
        };
        write_value_file(&path, &record)
    }

    /// Returns the name of a later network of the same base name on which the key has run, or the path of a damaged record.
    /// Omits a refuted one whose last old block precedes `stored_timestamp_ms`. Clocks that are ahead can refute a real
    /// successor, but they also date that block.
    pub fn find_successor_name(&self, genesis: &Genesis, stored_timestamp_ms: u64) -> Result<Option<String>> {
        for (path, record) in self.list_successors(genesis)? {
            let refutation_path = self.get_refutation_path(&path);
            if record.timestamp_ms >= stored_timestamp_ms
                || !refutation_path.try_exists().with_path(&refutation_path)?
            {
                return Ok(Some(record.name.unwrap_or_else(|| path.display().to_string())));
            }
        }
        Ok(None)
    }

    pub fn has_run_on_successor(&self, key: &PublicKey, network_id: NetworkId) -> Result<bool> {
        let path = Self::open_unlocked(self.get_root(), key, network_id)?.directory.join(SUCCESSOR_FILE);
        path.try_exists().with_path(&path)
    }

    fn get_refutation_path(&self, successor_path: &Path) -> PathBuf {
        let name = successor_path.parent().and_then(Path::file_name).expect("the file is in a key's directory");
        self.directory.join(name).with_extension(REFUTATION_EXTENSION)
    }

    /// Returns the last founded of such networks that the timestamps confirm, and that no log has refuted. Records those that
    /// `history` refutes, because a backup cannot repeat the refutation while the network waits for this key.
    pub(crate) fn infer_retirement(
        &self,
        genesis: &Genesis,
        is_disk_trusted: bool,
        history: &History,
    ) -> Result<Option<InferredRetirement>> {
        let min_timestamp_ms = genesis.timestamp_ms.saturating_add(genesis.find_predecessor_hash().is_some().into());
        let mut last_founded = None;
        for (path, record) in self.list_successors(genesis)? {
            let refutation_path = self.get_refutation_path(&path);
            if record.timestamp_ms < min_timestamp_ms || refutation_path.try_exists().with_path(&refutation_path)? {
                continue;
            }
            let inferred = InferredRetirement { path, is_disk_trusted, founding_time_ms: record.founding_time_ms };
            if inferred.is_refuted_by(history) {
                write_value_file(&refutation_path, &true)?;
            } else {
                last_founded = last_founded.max(Some(inferred));
            }
        }
        Ok(last_founded)
    }

    /// Omits a successor of the same base name only if both lineages are recorded, and have different first networks.
    fn list_successors(&self, genesis: &Genesis) -> Result<Vec<(PathBuf, SuccessorRecord)>> {
        let own_record = SuccessorRecord::read_file(&self.directory.join(SUCCESSOR_FILE))?;
        let own_record =
            own_record.unwrap_or(SuccessorRecord { timestamp_ms: genesis.timestamp_ms, ..Default::default() });
        let get_base_name =
            |name: &str| Genesis { name: name.into(), ..genesis.clone() }.format_successor_name(&Hash::ZERO);
        let is_successor = |record: &SuccessorRecord| {
            (genesis.find_predecessor_hash().is_none() || record.is_later_than(&own_record))
                && record.name.as_ref().is_none_or(|name| get_base_name(name) == get_base_name(&genesis.name))
        };
        let mut successors = Vec::new();
        for (path, record) in self.read_other_successors()?.into_iter().filter(|(_, record)| is_successor(record)) {
            let other_id = match record.name.clone() {
                Some(name) => self.find_first_network(&Genesis { name, ..genesis.clone() })?,
                None => None,
            };
            if self.find_first_network(genesis)?.zip(other_id).is_none_or(|(id, other_id)| id == other_id) {
                successors.push((path, record));
            }
        }
        Ok(successors)
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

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
            assert_eq!((recovered.is_retired, store.get_retirement_height()), (expected, None));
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
                open_state(&genesis).record_successor(&genesis, stored_height == 0, &[]).unwrap();
                genesis
            });
            let has_successor = |genesis| open_state(genesis).find_successor_name(genesis, u64::MAX).unwrap().is_some();
            assert!(has_successor(&first) && has_successor(&successors[1 - last_index]), "{starts:?}");
            assert!(!has_successor(&successors[last_index]), "{starts:?}");
        }
    }
}

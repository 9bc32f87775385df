//! The heights that the node has held with any data directory, recorded beside its key. While it lacks one of them, the network
//! has lost a copy of that block, so no operator may erase another one.

use std::{
    ops::Range,
    path::PathBuf,
    time::{Duration, Instant},
};

use nilvara_types::PublicKey;
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{
    Result, StoreReader,
    directory::remove_file,
    error::PathContext,
    record::{read_optional_value_file, write_value_file},
};

/// The name has the format's version.
pub const EXPECTED_HEIGHTS_FILE: &str = "held-heights-1";
/// The file can lack the heights that the store has gained in the last interval.
const WRITE_INTERVAL: Duration = Duration::from_secs(10);

struct Record {
    /// A file without any means that the record of an earlier machine may be lost.
    heights: RangeSet<u64>,
    /// While the store's first intact height does not exceed this, it has all `heights`.
    max_first_height: u64,
    has_file: bool,
    write_time: Option<Instant>,
}

pub struct ExpectedHeights {
    path: PathBuf,
    key: PublicKey,
    record: Mutex<Record>,
}

impl ExpectedHeights {
    /// A store that `prunes` for good is expected to hold nothing. `is_new_disk` means that the log has no block, and the key
    /// is not new. Without a record, that key may come from another machine.
    pub fn open(key_state_directory: PathBuf, key: PublicKey, prunes: bool, is_new_disk: bool) -> Result<Self> {
        let path = key_state_directory.join(EXPECTED_HEIGHTS_FILE);
        if prunes {
            remove_file(&path)?;
        } else if is_new_disk && !path.try_exists().with_path(&path)? {
            write_value_file(&path, &Vec::<Range<u64>>::new())?;
        }
        let ranges: Option<Vec<_>> = match read_optional_value_file(&path) {
            Err(error) if error.is_damage() => None,
            ranges => ranges?,
        };
        let (has_file, heights) = (ranges.is_some(), RangeSet::from_iter(ranges.unwrap_or_default()));
        let max_first_height = heights.first().map_or(if has_file { 1 } else { u64::MAX }, |heights| heights.start);
        Ok(Self { path, key, record: Record { heights, max_first_height, has_file, write_time: None }.into() })
    }
}

impl StoreReader {
    /// Returns whether the store may lack a block that this key's node has held, below `first_intact_height`. Reads no file.
    /// A missing archive does not count, because it may only be unmounted.
    pub fn has_lost_history(&self, first_intact_height: u64) -> bool {
        first_intact_height > self.expected_heights.record.lock().max_first_height && !self.is_archive_missing()
    }

    /// Returns whether the key has weight in the epoch above `height`, and so has run a node.
    fn has_signer_weight(&self, height: u64) -> Result<bool> {
        let proof =
            (height / self.epoch_length).checked_sub(1).map(|epoch| self.read_epoch_proof(epoch)).transpose()?;
        let mut keys = [self.expected_heights.key].into_iter().chain(self.options.previous_key);
        Ok(proof.flatten().is_some_and(|proof| keys.any(|key| proof.next_table.find_index(&key).is_some())))
    }

    /// Compares the expected heights with the intact ones, and adds those. Only one thread may call this.
    pub(crate) fn update_expected_heights(&self) -> Result<()> {
        let ExpectedHeights { path, record, .. } = &*self.expected_heights;
        // A snapshot between these reads must not make its gap count as held.
        let (stored_height, first_height) = (self.get_stored_height(), self.get_first_intact_height());
        let mut intact = self.list_intact_heights();
        intact.insert(first_height..u64::MAX);
        let held = self.list_held_heights();
        let has_file = path.try_exists().unwrap_or(true);
        let has_lost_record = record.lock().heights.is_empty() && has_file && self.has_signer_weight(stored_height)?;
        let mut state = record.lock();
        // The operator has accepted a loss.
        if state.has_file && !has_file {
            (state.heights, state.has_file, state.write_time) = (RangeSet::new(), false, None);
        }
        // The store has gained these since the last write, even if they are damaged by now.
        let new_heights = state.heights.last().map_or(0..0, |last| last.end..stored_height + 1);
        let mut heights =
            &state.heights | &(&held & &RangeSet::from_iter(Some(new_heights).filter(|new| !new.is_empty())));
        if has_lost_record && state.has_file {
            heights.insert(1..stored_height + 1);
        }
        let is_complete = heights.iter().all(|heights| intact.gaps(heights).next().is_none());
        state.max_first_height = heights.first().filter(|_| !is_complete).map_or(first_height, |first| first.start);
        intact.remove(stored_height + 1..u64::MAX);
        heights.extend(intact);
        if heights == state.heights || state.write_time.is_some_and(|time| time.elapsed() < WRITE_INTERVAL) {
            return Ok(());
        }
        drop(state);
        write_value_file(path, &Vec::from_iter(heights.iter()))?;
        let mut state = record.lock();
        (state.heights, state.has_file, state.write_time) = (heights, true, Some(Instant::now()));
        Ok(())
    }
}

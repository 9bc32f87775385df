//! Decides which blocks leave the local disk. None does before the archive, the extracts and the payment index have what they
//! keep of it, even if the disk then fills and the node stops.

use std::sync::atomic::Ordering;

use super::{STOP_RESERVE_DIVISOR, Store};
use crate::{
    Result,
    directory::{read_available_bytes, require_available_bytes},
    segment::LOG_EXTENSION,
};

/// While the disk is short of space, segments and packs end at this fraction of `segment_bytes`, so that pruning can go on sooner.
pub const SHORT_SEGMENT_DIVISOR: u64 = 32;

/// With `min_free_bytes`, the extracts run this far ahead, because a full disk has no space for them.
const EXTRACTED_SEGMENT_COUNT: usize = 8;

impl Store {
    /// A halt may withdraw reported blocks, and its certificates show which keys have signed both histories.
    fn get_max_archived_height(&self) -> u64 {
        let state = &self.log.state;
        let is_halted = state.evidence.is_some() && state.reporting.conflict_height < u64::MAX;
        if is_halted || self.directory.has_legacy_format { 0 } else { state.get_reported_block().0 }
    }

    /// Lets the archive and the extracts advance. Deletes what the archive has released, and without one what `retained_heights`
    /// excludes, and the oldest segment if the disk has less than `min_free_bytes`. Must follow a commit. If `min_free_bytes` is 0,
    /// fails before the disk is full.
    pub fn prune_history(&mut self) -> Result<()> {
        let (options, snapshot_set, history) = (&self.reader.options, &self.reader.snapshot_set, &self.log.history);
        let available_bytes = read_available_bytes(&history.log_files.directory)?;
        let working_bytes = *history.state_working_bytes.read();
        let target_bytes =
            if options.min_free_bytes == 0 { 0 } else { options.min_free_bytes.saturating_add(working_bytes) };
        // History is not deleted for space that a merge returns. The merge itself ends before the disk is full.
        let merging_bytes: u64 = [&self.reader.index, &self.reader.fetched_index]
            .iter()
            .map(|index| index.merging_bytes.load(Ordering::SeqCst))
            .sum();
        let needs_space = available_bytes.saturating_add(merging_bytes) < target_bytes;
        // Any peer can start a download, so that must not fill the disk.
        let required_bytes =
            options.min_free_bytes.saturating_add(options.reserved_bytes).saturating_add(working_bytes);
        let downloaded_height = snapshot_set.find_downloaded_height().filter(|_| available_bytes >= required_bytes);
        let retained_height =
            options.get_retained_height(self.log.state.stored_height).min(downloaded_height.unwrap_or(u64::MAX));
        let view = history.view.read();
        let fetched_end = view.fetched_segments.values().next().map(|segment| segment.number + 1);
        let logged_end = view.segments.get(1).map(|segment| segment.first_height);
        let (has_heights, retained_end) = (!view.active_entries.is_empty(), view.find_pruning_end(retained_height));
        let next_ends = view.segments.iter().map(|segment| segment.first_height).take(EXTRACTED_SEGMENT_COUNT + 1);
        let next_end = next_ends.max().unwrap_or(0);
        drop(view);
        let oldest_end = fetched_end.into_iter().chain(logged_end).min().unwrap_or(0);
        let archive = self.reader.archive.as_ref().filter(|_| options.archive.is_some());
        let mut copied_height = history.pruning_limit.read().unwrap_or(u64::MAX);
        if let Some(archive) = archive {
            let last_height = if needs_space { u64::MAX } else { self.reader.get_last_old_height() };
            archive.max_height.store(self.get_max_archived_height().min(last_height), Ordering::SeqCst);
            archive.is_space_short.store(needs_space, Ordering::SeqCst);
            copied_height = copied_height.min(archive.released_height.load(Ordering::SeqCst));
        } else if let Some(extracts) = self.reader.find_written_extracts() {
            let end_height = retained_end.max(if options.min_free_bytes == 0 { 0 } else { oldest_end.max(next_end) });
            extracts
                .max_height
                .store(self.get_max_archived_height().min(end_height.saturating_sub(1)), Ordering::SeqCst);
            copied_height = copied_height.min(extracts.released_height.load(Ordering::SeqCst));
        }
        let mut height = if archive.is_some() { 0 } else { retained_height.min(copied_height) };
        if needs_space && oldest_end <= copied_height {
            if snapshot_set.snapshots.read().first().is_some_and(|older| older.height() < height.max(oldest_end)) {
                snapshot_set.remove_oldest(1)?;
            }
            if archive.is_none() {
                height = height.max(oldest_end);
                let mut view = history.view.write();
                view.min_fetched_height = view.min_fetched_height.max(height);
            }
        }
        // Pruning blocks keeps more than this free, unless none are left to prune.
        let snapshot_height = snapshot_set.snapshots.read().first().map_or(0, |snapshot| snapshot.height());
        if available_bytes < options.min_free_bytes / 2
            && fetched_end.into_iter().chain(logged_end).all(|end| end > snapshot_height)
        {
            self.reader.remove_header_files(1)?;
        }
        // A rotation needs some space itself.
        let can_rotate =
            self.log.segment.get_length().min(available_bytes) >= self.segment_bytes / SHORT_SEGMENT_DIVISOR;
        let is_short = available_bytes.saturating_sub(self.segment_bytes) < target_bytes;
        if is_short && can_rotate && has_heights {
            self.guard_write(|store| store.log.rotate_segment())?;
        }
        let first_kept_number = self.prune_segments(height, true)?;
        let stop_bytes = self.reader.options.reserved_bytes / STOP_RESERVE_DIVISOR;
        if read_available_bytes(&self.log.history.log_files.directory)? < stop_bytes {
            // There may be no next call, so the remaining headers are dropped and the files are removed at once.
            if let Some(number) = self.prune_segments(height, false)?.or(first_kept_number) {
                self.guard_write(|store| store.log.history.log_files.remove_files_below(number, LOG_EXTENSION))?;
            }
        } else if let Some(number) = first_kept_number {
            self.segment_remover.replace_job(number);
        }
        let required_bytes = if self.reader.options.min_free_bytes == 0 { stop_bytes } else { 0 };
        require_available_bytes(&self.log.history.log_files.directory, required_bytes)
    }

    /// Deletes whole segments below `height`, but keeps every block from the older stored snapshot on. Deletes nothing
    /// before the first snapshot. Cheap when no segment qualifies. A background thread removes the files. The headers are
    /// copied first, which can take several calls.
    pub fn prune_below(&mut self, height: u64) -> Result<()> {
        if let Some(first_kept_number) = self.prune_segments(height, true)? {
            self.segment_remover.replace_job(first_kept_number);
        }
        Ok(())
    }

    /// Returns the number below which the caller must remove the log's files, if it has changed.
    fn prune_segments(&mut self, height: u64, keeps_headers: bool) -> Result<Option<u64>> {
        let snapshot_height = self.reader.snapshot_set.snapshots.read().first().map_or(0, |snapshot| snapshot.height());
        self.guard_write(|store| {
            let pruning_limit = store.log.history.pruning_limit.read().unwrap_or(u64::MAX);
            let released_height =
                store.reader.archive.as_ref().map_or(0, |archive| archive.released_height.load(Ordering::SeqCst));
            let view = store.log.history.view.read();
            let fetched_end = view.find_pruning_end(height.min(snapshot_height));
            let released_segment = view.find_log_segment(released_height.min(pruning_limit).min(snapshot_height));
            let (first_height, end_height) =
                (view.get_first_height(), fetched_end.max(released_segment.map_or(0, |segment| segment.first_height)));
            let first_height =
                view.fetched_segments.keys().next().map_or(first_height, |first| first_height.min(*first));
            drop(view);
            let mut height = end_height;
            if keeps_headers {
                store.uncopied_height = store.reader.copy_headers(store.uncopied_height.max(first_height), end_height);
                height = height.min(store.uncopied_height);
            }
            store.reader.prune_fetched_segments(height.min(fetched_end))?;
            store.log.prune_below(height)
        })
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Block, BlockHeader, Genesis, Profile, PublicKey};

    use super::*;
    use crate::{SnapshotMetadata, StoreOptions};

    #[test]
    fn the_space_that_the_state_needs_starts_pruning_unless_a_merge_returns_it() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let options = StoreOptions { min_free_bytes: 1, ..StoreOptions::default() };
        let (mut store, _) = Store::open(directory.path(), &genesis, &PublicKey([1; 32]), options).unwrap();
        store.reader.set_state_working_bytes(u64::MAX);
        store.log.history.view.write().segments.push(crate::segment::SegmentId { number: 1, first_height: 9 });
        let snapshot_set = store.reader.snapshot_set.clone();
        for height in [1, 2] {
            let block = Block::from_header(BlockHeader { height, ..BlockHeader::default() }).into();
            let metadata = SnapshotMetadata { block, chain_state: Vec::new(), ledger_manifest: Vec::new() };
            snapshot_set.publish_snapshot(snapshot_set.write_snapshot(&metadata, std::iter::empty()).unwrap()).unwrap();
        }
        // Pruning for space starts with the older snapshot.
        for (merging_bytes, expected_count) in [(u64::MAX, 2), (0, 1)] {
            store.reader.index.merging_bytes.store(merging_bytes, Ordering::SeqCst);
            store.prune_history().unwrap();
            assert_eq!(snapshot_set.snapshots.read().len(), expected_count);
        }
    }
}

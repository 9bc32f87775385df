//! The history of served accounts at heights that a pruning node has never held, or has deleted without an extract.
//!
//! The backfill fetches those blocks from the top, and they become extracts without entering any tier. So pruning never waits for
//! them, and they take the space of one segment.
//!
//! Pruning cannot free extracts, and the node works without these. So the fetch takes only spare space, and once it has stalled, it
//! is repeated rarely and no longer counts as a backfill.

use std::{
    ops::{Range, RangeInclusive},
    time::{Duration, Instant},
};

use nilvara_types::{BlockRisk, ExecutedBlock, Hash};
use rangemap::RangeSet;

use crate::{AccountSet, Result, StorageError, StoreReader, directory::require_available_bytes};

/// The attempts at one range after which the fetch has stalled. The backfill makes about one per second.
const MAX_ATTEMPT_COUNT: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// A failed write has wasted a whole download.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct SkippedFetch {
    /// Since the last range was stored.
    attempt_count: usize,
    retry_time: Option<Instant>,
    /// Stays set, so that a later attempt does not take the node out of service again.
    has_stalled: bool,
}

impl SkippedFetch {
    fn postpone_attempts(&mut self, delay: Duration) {
        (self.retry_time, self.has_stalled) = (Some(Instant::now() + delay), true);
    }
}

impl StoreReader {
    /// Returns the heights that pruning would not keep, and that have neither a block nor an extract.
    pub(crate) fn list_skipped_heights(&self) -> RangeSet<u64> {
        let Some(history) = self.find_written_extracts() else { return RangeSet::new() };
        // An extract precedes the deletion of its blocks, so this order misses no height.
        let mut known_heights = self.list_held_heights();
        known_heights.extend(self.list_extracted_heights(self.get_served_accounts()));
        known_heights.extend(history.catalog.list_covered_heights(&AccountSet::default()));
        known_heights.gaps(&(1..self.get_min_kept_height().max(1))).collect()
    }

    /// Returns the hash that the stored history has for the missing block at `height`.
    fn find_linked_hash(&self, height: u64) -> Option<Hash> {
        self.find_cataloged_hash(height).or_else(|| Some(self.read_header(height + 1).ok()?.into_option()?.parent))
    }

    /// Returns whether `heights` would become extracts.
    pub(crate) fn are_heights_skipped(&self, heights: &RangeInclusive<u64>) -> bool {
        self.list_skipped_heights().gaps(&(*heights.start()..heights.end() + 1)).next().is_none()
    }

    /// Fails unless `margin_bytes` are free beyond the space at which pruning starts.
    pub(crate) fn check_spare_space(&self, margin_bytes: u64) -> Result<()> {
        let pruning_bytes = self.options.min_free_bytes.saturating_add(*self.history.state_working_bytes.read());
        require_available_bytes(&self.history.fetched_files.directory, pruning_bytes.saturating_add(margin_bytes))
    }

    /// Returns whether the backfill has only skipped heights left, and has failed to get them since the start.
    pub fn has_stalled_backfill(&self) -> bool {
        let is_stalled = self.skipped_fetch.lock().has_stalled;
        is_stalled && self.get_first_contiguous_height() <= self.get_min_kept_height()
    }

    pub(crate) fn record_skipped_attempt(&self) {
        let mut fetch = self.skipped_fetch.lock();
        fetch.attempt_count += 1;
        if fetch.attempt_count >= MAX_ATTEMPT_COUNT {
            fetch.postpone_attempts(RETRY_INTERVAL);
        }
    }

    pub(crate) fn record_skipped_write_failure(&self) {
        self.skipped_fetch.lock().postpone_attempts(WRITE_RETRY_INTERVAL);
    }

    /// Returns the highest skipped heights that lie within one segment of the fetched tier, if an attempt is due.
    pub(crate) fn find_skipped_heights(&self) -> Option<RangeInclusive<u64>> {
        self.skipped_fetch.lock().retry_time.is_none_or(|time| time <= Instant::now()).then_some(())?;
        let Range { start, end } = self.list_skipped_heights().last()?.clone();
        if self.check_spare_space(self.options.reserved_bytes).is_err() {
            self.skipped_fetch.lock().postpone_attempts(RETRY_INTERVAL);
            return None;
        }
        self.find_linked_hash(end - 1)?;
        Some(start.max(*self.compute_segment_heights(end - 1).start())..=end - 1)
    }

    /// Writes the extracts of the skipped `heights`, whose blocks form a chain.
    pub(crate) fn extract_skipped_blocks(
        &self,
        mut heights: Range<u64>,
        read_block: impl Fn(u64) -> Result<(ExecutedBlock, BlockRisk)>,
    ) -> Result<()> {
        let (history, last_height) = (self.find_written_extracts().expect("heights are skipped"), heights.end - 1);
        if self.find_linked_hash(last_height) != Some(read_block(last_height)?.0.block.hash()) {
            return Err(StorageError::InvalidWrite(format!("no stored header links to height {last_height}")));
        }
        while !heights.is_empty() {
            heights.start = self.write_extract(history, heights.clone(), false, &read_block)?.end;
        }
        let mut fetch = self.skipped_fetch.lock();
        (fetch.attempt_count, fetch.retry_time) = (0, None);
        Ok(())
    }
}

//! The history of served accounts at heights that a pruning node has never held, or has deleted without an extract.
//!
//! The backfill fetches those blocks from the top, and they become extracts without entering any tier. So pruning never waits for
//! them, and they take the space of one segment.

use std::ops::{Range, RangeInclusive};

use nilvara_types::{BlockRisk, ExecutedBlock, Hash};
use rangemap::RangeSet;

use crate::{AccountSet, Result, StorageError, StoreReader};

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

    /// Returns the highest skipped heights that lie within one segment of the fetched tier.
    pub(crate) fn find_skipped_heights(&self) -> Option<RangeInclusive<u64>> {
        let Range { start, end } = self.list_skipped_heights().last()?.clone();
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
        Ok(())
    }
}

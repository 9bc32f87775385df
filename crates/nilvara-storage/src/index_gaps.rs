//! Rebuilds the runs of the log's index that were written while a segment was missing, once that segment is back.
//!
//! The log's runs cover consecutive heights, also across a gap of the log. So each start records the gaps before it writes a run.

use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeSet;

use crate::{
    Lookup, Result, StoreReader,
    record::{read_optional_value_file, write_value_file},
};

/// The name has the format's version.
const GAPS_FILE: &str = "gaps-1";

impl StoreReader {
    /// Must precede every use of the log's index.
    pub(crate) fn reindex_restored_heights(&self) -> Result<()> {
        let path = self.index.directory.join(GAPS_FILE);
        let previous_gaps: Option<Vec<Range<u64>>> = match read_optional_value_file(&path) {
            Err(error) if error.is_damage() => None,
            gaps => gaps?,
        };
        let logged_heights = self.list_logged_heights();
        let restored_heights = match &previous_gaps {
            Some(gaps) => &logged_heights & &gaps.iter().cloned().collect(),
            None => self.probe_segments()?,
        };
        self.index.rebuild_runs(self, &restored_heights, &self.options)?;
        let first_height = self.history.view.read().get_first_height();
        let gaps = Vec::from_iter(logged_heights.gaps(&(first_height..u64::MAX)));
        if previous_gaps.as_ref() == Some(&gaps) { Ok(()) } else { write_value_file(&path, &gaps) }
    }

    /// Returns the heights of the segments whose first or last transaction the runs lack. Release 1e56fed8 recorded no gaps.
    fn probe_segments(&self) -> Result<RangeSet<u64>> {
        let (history, end_height) = (&self.history, self.index.get_flushed_height() + 1);
        let has_transactions = |height: &u64| {
            matches!(history.find_log_entry(*height), Ok(Some(entry)) if entry.block.layout.transaction_count > 0)
                && history.has_logged_payload(*height)
        };
        let is_unindexed = |height: u64| {
            let read = history.read_payload(height, |entry, file| entry.block.read_transaction(file, 0));
            let Lookup::Found((transaction, _)) = read? else { return Ok(false) };
            Ok(self.index.find_account_heights(transaction.sender(), height..=height, 1)?.is_empty())
        };
        let (segments, mut unindexed_heights) = (history.view.read().segments.clone(), RangeSet::new());
        let logged_heights = self.list_logged_heights();
        for (start, end) in segments.iter().map(|segment| segment.first_height).chain([end_height]).tuple_windows() {
            let end = logged_heights.overlapping(start..end).next_back().map_or(start, |range| range.end.min(end));
            let mut heights = (start..end.min(end_height)).filter(has_transactions);
            for height in heights.next().into_iter().chain(heights.next_back()) {
                let result: Result<bool> = is_unindexed(height);
                if result.or_else(|error| if error.is_damage() { Ok(false) } else { Err(error) })? {
                    unindexed_heights.insert(start..end);
                }
            }
        }
        Ok(unindexed_heights)
    }
}

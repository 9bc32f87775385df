//! The runs of heights that the store holds, between the gaps of installed snapshots.

use std::ops::RangeInclusive;

use rangemap::RangeSet;

use crate::{AccountSet, StoreReader, history::History};

fn convert_ranges(heights: RangeSet<u64>) -> Vec<RangeInclusive<u64>> {
    heights
        .into_iter()
        .map(|range| range.start..=if range.end == u64::MAX { u64::MAX } else { range.end - 1 })
        .collect()
}

impl StoreReader {
    /// Returns the maximal ranges in which every block is held with its payload and indexed, in any tier, ascending. The last
    /// one ends at `u64::MAX`. Reads a few entries of each log segment below the recent heights.
    pub fn list_held_ranges(&self) -> Vec<RangeInclusive<u64>> {
        convert_ranges(self.list_held_heights())
    }

    /// Like [`Self::list_held_ranges`], for the headers, and for the transactions and votes of `accounts`.
    pub fn list_account_ranges(&self, accounts: &AccountSet) -> Vec<RangeInclusive<u64>> {
        // An extract precedes the deletion of its blocks, so this order misses no height.
        let held_heights = self.list_held_heights();
        convert_ranges(&held_heights | &self.list_extracted_heights(accounts))
    }

    /// Returns the part of `heights` that no pack has.
    pub fn exclude_packed_heights(&self, heights: &RangeSet<u64>) -> RangeSet<u64> {
        let mut heights = heights.clone();
        self.history.view.read().packed_heights.iter().for_each(|packed| heights.remove(packed.clone()));
        heights
    }

    pub fn list_held_heights(&self) -> RangeSet<u64> {
        let mut heights = self.list_local_ranges();
        let view = self.history.view.read();
        heights.remove(0..view.get_min_height());
        heights.extend(view.packed_heights.iter().cloned());
        heights.insert(view.first_contiguous_height..u64::MAX);
        heights
    }

    /// Like [`Self::list_held_ranges`], without the archive.
    pub(crate) fn list_local_ranges(&self) -> RangeSet<u64> {
        let mut heights = self.list_logged_heights();
        let view = self.history.view.read();
        let fetched = view.fetched_segments.values().filter(|segment| Some(**segment) != view.unindexed_segment);
        let parts =
            Vec::from_iter(fetched.map(|segment| segment.first_height.max(view.get_min_height())..segment.number + 1));
        drop(view);
        heights.extend(parts.into_iter().filter(|part| !part.is_empty()));
        heights
    }

    /// Like [`Self::list_local_ranges`], without the fetched tier.
    pub(crate) fn list_logged_heights(&self) -> RangeSet<u64> {
        let view = self.history.view.read();
        let first_recent_height = view.first_recent_height;
        let sealed = view.segments.windows(2).map(|pair| pair[0].first_height..pair[1].first_height);
        let sealed = Vec::from_iter(sealed.filter(|heights| heights.start < first_recent_height));
        drop(view);
        let parts = sealed.into_iter().map(|heights| find_logged_heights(&self.history, heights));
        parts.chain(std::iter::once(first_recent_height..u64::MAX)).filter(|part| !part.is_empty()).collect()
    }
}

/// Returns the part of a sealed segment's `heights` that has payloads. The first block may be that of an installed
/// snapshot, and the last ones are missing if the next segment starts with one.
fn find_logged_heights(history: &History, heights: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let start = heights.start + u64::from(!history.has_logged_payload(heights.start));
    if history.has_logged_payload(heights.end - 1) {
        return start..heights.end;
    }
    let mut candidates = start..heights.end;
    while !candidates.is_empty() {
        let height = candidates.start.midpoint(candidates.end);
        candidates =
            if history.has_logged_payload(height) { height + 1..candidates.end } else { candidates.start..height };
    }
    start..candidates.start
}

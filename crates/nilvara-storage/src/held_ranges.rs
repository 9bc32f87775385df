//! The runs of heights that the store holds, between the gaps of installed snapshots.

use std::ops::RangeInclusive;

use crate::{StoreReader, history::History};

impl StoreReader {
    /// Returns the maximal ranges in which every block is held with its payload and indexed, ascending. The last one starts
    /// at the first contiguous height, and ends at `u64::MAX`. Reads a few entries of each segment below it.
    pub fn list_held_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let view = self.history.view.read();
        let (first_height, first_contiguous_height) = (view.get_first_height(), view.first_contiguous_height);
        let fetched = view.fetched_segments.values().filter(|segment| Some(**segment) != view.unindexed_segment);
        let mut parts: Vec<_> =
            fetched.map(|segment| segment.first_height.max(first_height)..segment.number + 1).collect();
        let logged = view.segments.windows(2).map(|pair| pair[0].first_height..pair[1].first_height);
        let logged: Vec<_> = logged.filter(|heights| heights.start < first_contiguous_height).collect();
        drop(view);
        parts.extend(logged.into_iter().map(|heights| find_logged_heights(&self.history, heights)));
        parts.retain(|part| !part.is_empty());
        parts.sort_unstable_by_key(|part| part.start);

        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        let parts = parts.into_iter().filter(|part| part.start < first_contiguous_height);
        for part in parts.map(|part| part.start..=part.end - 1).chain([first_contiguous_height..=u64::MAX]) {
            match ranges.last_mut() {
                Some(last) if *part.start() <= last.end() + 1 => *last = *last.start()..=*last.end().max(part.end()),
                _ => ranges.push(part),
            }
        }
        ranges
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

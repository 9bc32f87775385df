//! Selects the runs of an index that are merged next.

use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::index_run::RunHeader;

const MERGE_WIDTH: usize = 8;

/// Lists the ranges of indexes into `headers` that can be merged, preferred ones first. Each covers consecutive heights,
/// and has [`MERGE_WIDTH`] runs of one level below `max_level`, and the runs of lower levels between them.
///
/// A merge starts at the older end, so that the remaining runs of its level are adjacent to the next new one.
pub fn list_merge_ranges(headers: &[RunHeader], max_level: u8, grows_downward: bool) -> Vec<RangeInclusive<usize>> {
    let is_mergeable = |inputs: &[RunHeader]| {
        inputs.iter().all(|header| header.level <= inputs[0].level)
            && inputs.iter().tuple_windows().all(|(lower, upper)| lower.last_height + 1 == upper.first_height)
    };
    let list_level_ranges = |level| {
        let indexes = headers.iter().positions(|header| header.level == level).collect_vec();
        let mut ranges = indexes.windows(MERGE_WIDTH).map(|window| window[0]..=window[MERGE_WIDTH - 1]).collect_vec();
        ranges.retain(|range| is_mergeable(&headers[range.clone()]));
        if grows_downward {
            ranges.reverse();
        }
        ranges
    };
    (0..max_level).flat_map(list_level_ranges).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(height: u64, level: u8) -> RunHeader {
        RunHeader { index_key: [0; 16], first_height: height, last_height: height, level, entry_count: 0 }
    }

    fn merge_headers(headers: &mut Vec<RunHeader>, grows_downward: bool) {
        while let Some(range) = list_merge_ranges(headers, 4, grows_downward).into_iter().next() {
            let (first, last) = (headers[*range.start()], headers[*range.end()]);
            headers.splice(range, [RunHeader { last_height: last.last_height, level: first.level + 1, ..first }]);
        }
    }

    #[test]
    fn runs_that_arrive_in_batches_merge_completely_in_both_directions() {
        for grows_downward in [false, true] {
            let mut headers = Vec::new();
            for batch in &(1..=512).chunks(11) {
                headers.extend(batch.map(|count| create_header(if grows_downward { 513 - count } else { count }, 0)));
                headers.sort_by_key(|header| header.first_height);
                merge_headers(&mut headers, grows_downward);
            }
            assert_eq!(headers.iter().map(|header| (header.get_heights(), header.level)).collect_vec(), [(1..=512, 3)]);
        }
    }

    #[test]
    fn a_merge_includes_lower_levels_but_no_gap_and_no_higher_level() {
        let create_headers = |inner_level| {
            let levels = [1, 0, 0, 1, 1, inner_level, 1, 1, 0, 1, 1, 1, 0];
            (1..).zip(levels).map(|(height, level)| create_header(height, level)).collect_vec()
        };
        assert_eq!(list_merge_ranges(&create_headers(0), 4, true), [0..=11]);
        assert_eq!(list_merge_ranges(&create_headers(0), 1, true), []);
        assert_eq!(list_merge_ranges(&create_headers(2), 4, true), []);
        let mut with_gap = create_headers(0);
        with_gap.remove(5);
        assert_eq!(list_merge_ranges(&with_gap, 4, true), []);
    }
}

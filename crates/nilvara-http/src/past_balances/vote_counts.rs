//! Counts a miner's rewarded votes over any range of heights, from cached counts of aligned spans.

use std::{collections::BTreeMap, ops::RangeInclusive};

use nilvara_types::PublicKey;

use super::{SPAN_LENGTH, get_span};
use crate::{context::Context, error::Result};

const VALUE_KIND: &str = "votes-1";
/// Each is a multiple of the next.
pub const SPAN_LENGTHS: [u64; 2] = [64 * SPAN_LENGTH, SPAN_LENGTH];

type VoteCounts = BTreeMap<PublicKey, u64>;

pub fn count_votes(context: &Context, miner: &PublicKey, heights: RangeInclusive<u64>) -> Result<u64> {
    Ok(sum_counts(context, heights, &SPAN_LENGTHS)?.get(miner).copied().unwrap_or(0))
}

/// Caches the counts of the spans that end at `last_height`, and returns whether any was missing.
pub fn cache_counts(context: &Context, last_height: u64) -> Result<bool> {
    let mut spans = SPAN_LENGTHS.into_iter().map(|length| get_span(last_height, length));
    let span =
        spans.find(|span| *span.end() == last_height && !context.backend.store().has_span_value(VALUE_KIND, span));
    Ok(span.map(|span| sum_counts(context, span, &SPAN_LENGTHS)).transpose()?.is_some())
}

fn sum_counts(context: &Context, heights: RangeInclusive<u64>, span_lengths: &[u64]) -> Result<VoteCounts> {
    let (store, mut totals) = (context.backend.store(), VoteCounts::new());
    let Some((&span_length, shorter_lengths)) = span_lengths.split_first() else {
        for height in heights {
            let block = store.read_block(height)?.into_option();
            let block = block.ok_or_else(|| context.create_history_error(&format!("the block at height {height}")))?;
            block.body().list_rewarded_miners().into_iter().for_each(|miner| *totals.entry(miner).or_default() += 1);
        }
        return Ok(totals);
    };
    for part in split_heights(heights, span_length) {
        let is_whole_span = part == get_span(*part.start(), span_length);
        let counts = match is_whole_span.then(|| store.read_span_value(VALUE_KIND, &part)).flatten() {
            Some(counts) => counts,
            None => {
                let counts = sum_counts(context, part.clone(), shorter_lengths)?;
                if is_whole_span {
                    store.write_span_value(VALUE_KIND, &part, &counts);
                }
                counts
            }
        };
        counts.into_iter().for_each(|(miner, count)| *totals.entry(miner).or_default() += count);
    }
    Ok(totals)
}

/// Splits `heights` at the ends of the spans of `span_length`.
pub fn split_heights(heights: RangeInclusive<u64>, span_length: u64) -> Vec<RangeInclusive<u64>> {
    let ((mut first_height, last_height), mut parts) = (heights.into_inner(), Vec::new());
    while first_height <= last_height {
        let end_height = last_height.min(*get_span(first_height, span_length).end());
        parts.push(first_height..=end_height);
        first_height = end_height + 1;
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test]
    async fn counts_are_exact_for_every_range_and_whole_spans_come_from_the_cache() {
        let node = TestNode::start();
        (0..20).for_each(|_| drop(node.finalize_mempool()));
        let context = node.create_context();
        let (store, miner) = (context.backend.store(), context.backend.miner());
        let count_range = |heights| sum_counts(&context, heights, &[9, 3]).unwrap()[&miner];
        for (first, last) in (1..=20).flat_map(|first| (first..=20).map(move |last| (first, last))) {
            assert_eq!(count_range(first..=last), last + 1 - first);
        }
        assert!([1..=3, 1..=9, 10..=18].iter().all(|span| store.has_span_value(VALUE_KIND, span)));

        store.write_span_value(VALUE_KIND, &(10..=18), &VoteCounts::from([(miner, 100)]));
        store.remove_span_values_below(18).unwrap();
        assert_eq!((count_range(9..=19), store.has_span_value(VALUE_KIND, &(1..=9))), (102, false));
        store.write_span_value(VALUE_KIND, &(10..=18), &"undecodable");
        assert_eq!(count_range(9..=19), 11);
    }
}

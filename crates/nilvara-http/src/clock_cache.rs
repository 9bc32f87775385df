//! Stores the state of the [`ChainClock`] after each span, so that a search reads few blocks, and no pruned one.

use std::{cell::RefCell, num::NonZeroUsize, ops::RangeInclusive};

use lru::LruCache;

use crate::{
    chain_clock::{Boundary, ChainClock, ClockState, MEDIAN_RADIUS},
    context::Context,
    error::Result,
    past_balances::{SPAN_LENGTH, get_span},
};

const VALUE_KIND: &str = "clock-1";
/// The windows of consecutive blocks overlap.
const CACHED_TIMESTAMP_COUNT: NonZeroUsize = NonZeroUsize::new(16).expect("16 is not zero");

/// Searches the final blocks of `heights`. Returns `None` if the result depends on an earlier block.
pub fn find_boundary(context: &Context, heights: RangeInclusive<u64>, timestamp_ms: u64) -> Result<Option<Boundary>> {
    let clock = create_clock(context, heights);
    // Clients ask for this time to get the final height, which must not wait for missing states.
    if timestamp_ms == u64::MAX {
        return clock.estimate_boundary(timestamp_ms);
    }
    let mut candidates =
        clock.first_height / SPAN_LENGTH + 1..clock.last_height.saturating_sub(MEDIAN_RADIUS) / SPAN_LENGTH + 1;
    let mut start = match read_cached_state(context, clock.first_height, candidates.start) {
        Some(state) if state.origin_height < clock.first_height => Some(state),
        _ => clock.create_initial_state()?,
    };
    while !candidates.is_empty() {
        let span_count = candidates.start.midpoint(candidates.end);
        match compute_state(context, &clock, span_count)? {
            Some(state) if state.max_time_ms < timestamp_ms => {
                (start, candidates.start) = (Some(state), span_count + 1)
            }
            _ => candidates.end = span_count,
        }
    }
    start.map_or(Ok(None), |start| clock.find_boundary(start, timestamp_ms))
}

/// Caches the state after the last span that the blocks up to `last_height` determine, and returns whether it was missing.
pub fn cache_clock_state(context: &Context, last_height: u64) -> Result<bool> {
    let first_height = context.backend.store().get_first_contiguous_height();
    let span_count = last_height.saturating_sub(MEDIAN_RADIUS) / SPAN_LENGTH;
    Ok(read_cached_state(context, first_height, span_count).is_none()
        && compute_state(context, &create_clock(context, first_height..=last_height), span_count)?.is_some())
}

fn create_clock(context: &Context, heights: RangeInclusive<u64>) -> ChainClock<impl Fn(u64) -> Result<u64>> {
    let timestamps = RefCell::new(LruCache::new(CACHED_TIMESTAMP_COUNT));
    let read_timestamp =
        move |height| timestamps.borrow_mut().try_get_or_insert(height, || context.read_timestamp_ms(height)).copied();
    ChainClock::new(heights, context.backend.genesis().parameters.block_interval_ms, read_timestamp)
}

/// Ignores a state that derives from fewer blocks than the node has held by now.
fn read_cached_state(context: &Context, first_height: u64, span_count: u64) -> Option<ClockState> {
    let read_state = |count| {
        context.backend.store().read_span_value::<ClockState>(VALUE_KIND, &get_span(count * SPAN_LENGTH, SPAN_LENGTH))
    };
    let first_state = read_state(first_height / SPAN_LENGTH + 1);
    let origin_height = first_state.map_or(first_height, |state| state.origin_height.min(first_height));
    read_state(span_count).filter(|state| state.origin_height <= origin_height)
}

/// Returns the state after `span_count` spans, or the initial state if that is later.
fn compute_state(
    context: &Context,
    clock: &ChainClock<impl Fn(u64) -> Result<u64>>,
    span_count: u64,
) -> Result<Option<ClockState>> {
    let mut span_counts = (clock.first_height / SPAN_LENGTH + 1..=span_count).rev();
    let cached = span_counts.find_map(|count| read_cached_state(context, clock.first_height, count));
    let Some(mut state) = cached.map_or_else(|| clock.create_initial_state(), |state| Ok(Some(state)))? else {
        return Ok(None);
    };
    while state.height < span_count * SPAN_LENGTH {
        state = clock.advance_state(state)?;
        if state.height.is_multiple_of(SPAN_LENGTH) {
            context.backend.store().write_span_value(VALUE_KIND, &get_span(state.height, SPAN_LENGTH), &state);
        }
    }
    Ok(Some(state))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test]
    async fn pruning_and_fetching_old_blocks_give_no_second_closed_boundary() {
        let node = TestNode::start();
        node.set_timestamp_function(|height| height * 1_000 + u64::from((150..350).contains(&height)) * 7_200_000);
        (0..1_850).for_each(|_| drop(node.finalize_mempool()));
        let context = node.create_context();
        let find_height = |first_height, timestamp_ms| {
            let boundary = find_boundary(&context, first_height..=1_850, timestamp_ms).unwrap();
            boundary.map(|boundary| (boundary.height, boundary.closing_height.is_some()))
        };
        // The test never yields, so the server caches no state.
        assert_eq!(find_height(500, 1_840_000), Some((1_839, true)));
        assert_eq!(find_height(1, 1_700_000), Some((149, true)));
        assert_eq!(find_height(500, 1_700_000), None);
        assert_eq!(find_height(500, 1_840_000), Some((1_839, true)));
        assert_eq!(find_height(500, u64::MAX), Some((1_850, false)));
    }
}

//! Finds the final height at a given time, for statements by date.
//!
//! No rule makes timestamps ascend: with two groups of clocks they alternate. So a period ends before the *first* block whose
//! time reaches its end, which neither later blocks nor pruning change. See `journal/bug-history-closed-statement-changes.md`.

use std::ops::RangeInclusive;

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, HeightQuery, HeightView};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
    extract::Query,
};

/// A block's time is the median timestamp of this many blocks on each side, which is its own wherever they do ascend.
const MEDIAN_RADIUS: u64 = 2;
/// The search reads every block from this long before the requested time on.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 15 * 60_000;
/// The bisection for that start compares the median timestamp of this many blocks.
const BISECTION_WINDOW_LENGTH: u64 = 31;
/// After a jump of the time over a boundary, this many blocks are searched for a return to the time before it.
const MAX_JUMP_LENGTH: u64 = 4_096;

/// The last final block before a time.
#[utoipa::path(get, path = "/v1/heights", params(HeightQuery), responses(
    (status = OK, body = HeightView),
    (status = "default", body = ErrorResponse),
))]
pub async fn find_height(State(context): SharedContext, Query(query): Query<HeightQuery>) -> Result<Json<HeightView>> {
    let final_height = context.get_final_height();
    let search_heights = move |context: &Context| search_heights(context, final_height, query.before_timestamp_ms);
    let Boundary { height, closing_height } = context.run_blocking(Pool::Scans, search_heights).await?;
    closing_height.map_or_else(|| context.check_current(), |height| context.check_not_withdrawn(height))?;
    let is_closed = closing_height.is_some();
    Ok(Json(HeightView { height, is_closed, freshness: context.read_freshness(final_height).await? }))
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Boundary {
    /// The last height before the requested time.
    height: u64,
    /// The highest block that `height` depends on. `None` if that block is not final yet.
    closing_height: Option<u64>,
}

fn search_heights(context: &Context, final_height: u64, timestamp_ms: u64) -> Result<Boundary> {
    let (store, read_timestamp) = (context.backend.store(), |height| context.read_timestamp_ms(height));
    let first_height = store.get_first_contiguous_height();
    if let Some(boundary) = find_boundary(first_height..=final_height, timestamp_ms, &read_timestamp)? {
        return Ok(boundary);
    }
    for range in store.list_held_ranges() {
        let heights = *range.start()..=final_height.min(*range.end());
        match find_boundary(heights, timestamp_ms, &read_timestamp)? {
            Some(boundary) if boundary.closing_height.is_some() || *range.end() >= final_height => return Ok(boundary),
            _ => {}
        }
    }
    Err(context.create_history_error(&format!("the blocks before timestamp {timestamp_ms}")))
}

/// Returns `None` if a block below `heights` may have reached `timestamp_ms`.
fn find_boundary(
    heights: RangeInclusive<u64>,
    timestamp_ms: u64,
    read_timestamp: &impl Fn(u64) -> Result<u64>,
) -> Result<Option<Boundary>> {
    let (first_height, last_height) = heights.into_inner();
    let get_window = |height: u64| first_height.max(height.saturating_sub(BISECTION_WINDOW_LENGTH - 1))..=height;
    let mut candidates = first_height..last_height + 1;
    while !candidates.is_empty() {
        let height = candidates.start.midpoint(candidates.end);
        let timestamps = get_window(height).map(read_timestamp).collect::<Result<Vec<_>>>()?;
        let is_early = compute_median(&timestamps) < timestamp_ms.saturating_sub(MAX_CLOCK_DIFFERENCE_MS);
        candidates = if is_early { height + 1..candidates.end } else { candidates.start..height };
    }
    if candidates.start < first_height + BISECTION_WINDOW_LENGTH && first_height > 1 {
        return Ok(None);
    }
    let start_height = *get_window(candidates.start - 1).start();
    let (mut timestamps, mut estimate, mut closed) = (Vec::new(), None, None);
    for height in start_height..=last_height {
        // Only the first blocks of the chain have a smaller radius on every node.
        let radius = MEDIAN_RADIUS.min(height - start_height);
        let end_height = last_height.min(height + radius);
        for next_height in start_height + timestamps.len() as u64..=end_height {
            timestamps.push(read_timestamp(next_height)?);
        }
        let index = (height - start_height) as usize;
        if height + radius > last_height {
            estimate = estimate.or((timestamps[index] >= timestamp_ms).then_some(height - 1));
        } else if radius == MEDIAN_RADIUS || start_height == 1 {
            let Some(excess_ms) = compute_median(&timestamps[index - radius as usize..]).checked_sub(timestamp_ms)
            else {
                closed = None;
                continue;
            };
            let boundary = closed.get_or_insert(Boundary { height: height - 1, closing_height: Some(end_height) });
            // A larger excess comes from an outage, or from wrong clocks if the time returns below `timestamp_ms`.
            if excess_ms < MAX_CLOCK_DIFFERENCE_MS || height - boundary.height >= MAX_JUMP_LENGTH {
                break;
            }
        }
    }
    Ok(closed.or(Some(Boundary { height: estimate.unwrap_or(last_height), closing_height: None })))
}

fn compute_median(timestamps: &[u64]) -> u64 {
    *timestamps.to_vec().select_nth_unstable(timestamps.len() / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 10_000;

    /// Half of the blocks come from clocks that are ten minutes ahead, and a few have an arbitrary timestamp.
    fn read_timestamp(height: u64) -> Result<u64> {
        let is_ahead = height.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23).count_ones().is_multiple_of(2);
        Ok(match height % 37 {
            5 => 0,
            20 => u64::MAX,
            _ => height * INTERVAL_MS + u64::from(is_ahead) * 600_000,
        })
    }

    #[test]
    fn a_closed_boundary_depends_on_neither_the_final_nor_the_first_height() {
        let mut previous_height = 0;
        for time_height in (400..500).step_by(7) {
            let find = |heights| find_boundary(heights, time_height * INTERVAL_MS, &read_timestamp).unwrap().unwrap();
            let expected = find(1..=1_000);
            assert!((previous_height.max(time_height - 63)..=time_height + 2).contains(&expected.height));
            previous_height = expected.height;
            for (first_height, last_height) in
                [1, 57, 200].into_iter().flat_map(|first| (300..700).map(move |last| (first, last)))
            {
                let boundary = find(first_height..=last_height);
                let is_closed = expected.closing_height <= Some(last_height);
                assert!(
                    if is_closed { boundary == expected } else { boundary.closing_height.is_none() },
                    "{boundary:?}"
                );
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_closed_boundary_stays_if_clocks_differ_by_hours() {
        let read_timestamp = |height: u64| Ok(height * INTERVAL_MS + height / 50 % 2 * 7_200_000);
        let find = |last_height| find_boundary(1..=last_height, 900 * INTERVAL_MS, &read_timestamp).unwrap().unwrap();
        let boundaries: Vec<_> = (200..1_000).map(find).filter(|boundary| boundary.closing_height.is_some()).collect();
        assert!(boundaries.iter().all(|boundary| *boundary == boundaries[0]), "known issue");
    }

    /// The clocks are `offset_ms` ahead at `false_heights`.
    fn find_height_900(false_heights: RangeInclusive<u64>, offset_ms: u64) -> u64 {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from(false_heights.contains(&height)) * offset_ms);
        find_boundary(1..=1_000, 900 * INTERVAL_MS + 1, &read_timestamp).unwrap().unwrap().height
    }

    #[test]
    fn a_run_of_timestamps_in_the_far_future_does_not_move_a_boundary() {
        for false_heights in [0..=0, 1..=80, 140..=180, 850..=890] {
            assert_eq!(find_height_900(false_heights, 30 * 86_400_000), 900);
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn future_timestamps_shortly_before_the_boundary_do_not_move_it() {
        assert_eq!(find_height_900(850..=860, 600_000), 900, "known issue");
    }

    #[test]
    fn a_period_that_ends_in_an_outage_closes_after_three_blocks() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from(height > 100) * 7_200_000);
        for last_height in [103, 104, 300, 10_000] {
            let boundary = find_boundary(1..=last_height, 500 * INTERVAL_MS, &read_timestamp).unwrap();
            assert_eq!(boundary, Some(Boundary { height: 100, closing_height: Some(103) }));
        }
    }

    #[test]
    fn a_boundary_near_the_first_stored_height_is_unknown() {
        assert_eq!(find_boundary(390..=1_000, 460 * INTERVAL_MS, &read_timestamp).unwrap(), None);
    }
}

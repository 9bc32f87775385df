//! Finds the final height at a given time, for statements by date.
//!
//! The ledger time never decreases, so the first final block that reaches a time closes the period before it for good.

mod vote_times;

use std::ops::Range;

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, HeightQuery, HeightView};
use nilvara_storage::AccountSet;
use nilvara_types::LEDGER_TIME_BLOCK_VERSION;

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
    extract::Query,
};

/// The last final block before a time.
#[utoipa::path(get, path = "/v1/heights", params(HeightQuery), responses(
    (status = OK, body = HeightView),
    (status = "default", body = ErrorResponse),
))]
pub async fn find_height(State(context): SharedContext, Query(query): Query<HeightQuery>) -> Result<Json<HeightView>> {
    let (final_height, timestamp_ms) = (context.get_final_height(), query.before_timestamp_ms);
    let search_store = move |context: &Context| {
        let store = context.backend.store();
        let create_error = || context.create_history_error(&format!("the blocks before timestamp {timestamp_ms}"));
        let read_block_time = |height| {
            let header = store.read_header(height)?.into_option().ok_or_else(create_error)?;
            Ok((header.version >= LEDGER_TIME_BLOCK_VERSION).then_some(header.timestamp_ms))
        };
        let mut ranges = Vec::from_iter(
            store
                .list_account_ranges(&AccountSet::default())
                .into_iter()
                .map(|range| *range.start()..range.end().saturating_add(1)),
        );
        ranges.push(store.get_first_contiguous_height()..final_height + 1);
        // This range is searched first, so a recent time needs no archive.
        ranges.push(store.get_first_local_height().max(store.get_first_contiguous_height())..final_height + 1);
        let read_vote_time = |height| context.read_timestamp_ms(height);
        search_ranges(&ranges, final_height, timestamp_ms, &read_block_time, &read_vote_time)?.ok_or_else(create_error)
    };
    let Boundary { height, closing_height } = context.run_blocking(Pool::Scans, search_store).await?;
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

/// Searches the stored `ranges`, last first. Returns `None` if the boundary may lie outside them. `read_ledger_time`
/// returns `None` for a block that has only a vote time.
fn search_ranges(
    ranges: &[Range<u64>],
    final_height: u64,
    timestamp_ms: u64,
    read_ledger_time: &impl Fn(u64) -> Result<Option<u64>>,
    read_vote_time: &impl Fn(u64) -> Result<u64>,
) -> Result<Option<Boundary>> {
    for range in ranges.iter().rev() {
        let (start_height, end_height) = (range.start.max(1), range.end.min(final_height + 1));
        let mut candidates = start_height..end_height;
        while !candidates.is_empty() {
            let height = candidates.start.midpoint(candidates.end);
            let is_early = read_ledger_time(height)? < Some(timestamp_ms);
            candidates = if is_early { height + 1..candidates.end } else { candidates.start..height };
        }
        let height = candidates.start - 1;
        let closing_height = (candidates.start < end_height).then_some(candidates.start);
        let boundary = match height {
            0 => Some(Boundary { height, closing_height }),
            _ if height < start_height => None,
            _ if read_ledger_time(height)?.is_some() => Some(Boundary { height, closing_height }),
            _ => vote_times::find_boundary(start_height..=height, timestamp_ms, read_vote_time)?
                .map(|boundary| Boundary { closing_height: boundary.closing_height.or(closing_height), ..boundary }),
        };
        if boundary.is_some_and(|boundary| boundary.closing_height.is_some() || end_height > final_height) {
            return Ok(boundary);
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 10_000;
    /// The first block with a ledger time. It follows a pause of 100 intervals.
    const UPGRADE_HEIGHT: u64 = 1_000;

    fn search_heights(ranges: &[(u64, u64)], final_height: u64, interval_count: u64) -> Option<(u64, Option<u64>)> {
        let ranges = Vec::from_iter(ranges.iter().map(|&(start, end)| start..end));
        let read_time = |height: u64| {
            assert!(height <= final_height && ranges.iter().any(|range| range.contains(&height)), "height {height}");
            Ok((height + 100 * u64::from(height >= UPGRADE_HEIGHT)) * INTERVAL_MS)
        };
        let read_ledger_time = |height| Ok(Some(read_time(height)?).filter(|_| height >= UPGRADE_HEIGHT));
        let boundary =
            search_ranges(&ranges, final_height, interval_count * INTERVAL_MS, &read_ledger_time, &read_time);
        boundary.unwrap().map(|boundary| (boundary.height, boundary.closing_height))
    }

    #[test]
    fn the_first_block_that_reaches_a_time_closes_the_period() {
        for first_height in [1, 1_000, 1_399] {
            assert_eq!(search_heights(&[(first_height, 2_000)], 1_399, 1_500), Some((1_399, None)));
            for final_height in [1_400, 1_401, 1_999] {
                assert_eq!(search_heights(&[(first_height, 2_000)], final_height, 1_500), Some((1_399, Some(1_400))));
            }
        }
    }

    #[test]
    fn a_boundary_in_a_gap_is_unknown() {
        let ranges = [(1, 600), (1_100, 1_200), (1_400, 2_000)];
        let heights =
            [500, 700, 1_200, 1_250, 1_300, 1_500, 1_501].map(|time| Some(search_heights(&ranges, 1_999, time)?.0));
        assert_eq!(heights, [Some(499), None, None, Some(1_149), None, None, Some(1_400)]);
    }

    #[test]
    fn the_upgrade_keeps_closed_periods_and_closes_those_that_end_in_its_pause() {
        for final_height in [UPGRADE_HEIGHT - 1, UPGRADE_HEIGHT, 1_999] {
            assert_eq!(search_heights(&[(1, 2_000)], final_height, 900), Some((899, Some(902))));
            let closing_height = (final_height >= UPGRADE_HEIGHT).then_some(UPGRADE_HEIGHT);
            assert_eq!(search_heights(&[(1, 2_000)], final_height, 999), Some((998, closing_height)));
            assert_eq!(search_heights(&[(1, 2_000)], final_height, 1_050), Some((999, closing_height)));
        }
    }
}

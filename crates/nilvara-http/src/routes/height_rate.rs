//! The rate of heights, from which a client computes the expiry of a plain transaction.

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, HeightRate};
use nilvara_types::DEADLINE_BLOCK_VERSION;

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
};

const SPAN_COUNT: u64 = 9;
const MAX_SPAN_LENGTH: u64 = 64;
/// A height takes several message delays beyond its votes, so `block_interval_ms` alone can be far too short.
const MIN_UNMEASURED_INTERVAL_MS: u64 = 1_000;

/// The tip height and the measured time per height, from which a client computes an expiry height.
#[utoipa::path(get, path = "/v1/height-rate", responses(
    (status = OK, body = HeightRate),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_height_rate(State(context): SharedContext) -> Result<Json<HeightRate>> {
    context.check_current()?;
    let final_height = context.get_final_height();
    let read_store = move |context: &Context| {
        let header = context.backend.store().read_header(final_height)?.into_option();
        let time_ms =
            header.filter(|header| header.version >= DEADLINE_BLOCK_VERSION).map(|header| header.timestamp_ms);
        Ok((measure_height_interval(context)?, time_ms))
    };
    let (height_interval_ms, final_time_ms) = context.run_blocking(Pool::PointReads, read_store).await?;
    let tip_height = context.backend.get_consensus_status().tip_height.max(final_height);
    let tip_time_ms = final_time_ms.map(|time_ms| time_ms + (tip_height - final_height) * height_interval_ms);
    let plain_fee = Some(context.backend.ledger().get_fees().compute_plain_fee());
    Ok(Json(HeightRate { tip_height, height_interval_ms, tip_time_ms, plain_fee }))
}

fn measure_height_interval(context: &Context) -> Result<u64> {
    let (store, final_height) = (context.backend.store(), context.get_final_height());
    // The genesis timestamp can precede height 1 by any time.
    let first_height = store.get_first_contiguous_height().max(1);
    let span_length = (final_height.saturating_sub(first_height) / SPAN_COUNT).clamp(1, MAX_SPAN_LENGTH);
    let mut timestamps = Vec::new();
    for height in (first_height..=final_height).rev().step_by(span_length as usize).take(SPAN_COUNT as usize + 1) {
        timestamps.extend(store.read_summary(height)?.into_option().map(|summary| summary.timestamp_ms));
    }
    let default_interval = context.backend.genesis().parameters.block_interval_ms.max(MIN_UNMEASURED_INTERVAL_MS);
    Ok(compute_median_interval(&timestamps, span_length).unwrap_or(default_interval))
}

/// `timestamps` are `span_length` heights apart, newest first. The median ignores a stall or a false timestamp.
fn compute_median_interval(timestamps: &[u64], span_length: u64) -> Option<u64> {
    let mut durations: Vec<_> = timestamps.windows(2).map(|pair| pair[0].saturating_sub(pair[1])).collect();
    durations.sort_unstable();
    (durations.len() >= 3).then(|| durations[durations.len() / 2] / span_length).filter(|&interval| interval > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_ignores_a_stall_and_a_false_timestamp() {
        assert_eq!(compute_median_interval(&[921_000, 914_000, 907_000, 900_000, 21_000, 0, 7_000, 0], 10), Some(700));
        assert_eq!(compute_median_interval(&[2_000, 1_000], 1), None);
        assert_eq!(compute_median_interval(&[5; 10], 1), None);
    }
}

//! What a client reads before it signs: the head of a lane, and the rate of heights.

use axum::{Json, extract::State};
use nilvara_api::{Encoded, ErrorResponse, HeightRate, LaneHead, MAX_HEAD_LENGTH};
use nilvara_ledger::AccountState;
use nilvara_types::{LaneKey, PublicKey};

use super::SharedContext;
use crate::{
    balances::read_reported_state,
    context::{Context, Pool},
    error::Result,
    extract::Path,
};

const SPAN_COUNT: u64 = 9;
const MAX_SPAN_LENGTH: u64 = 64;
/// A height takes several message delays beyond its votes, so `block_interval_ms` alone can be far too short.
const MIN_UNMEASURED_INTERVAL_MS: u64 = 1_000;

/// The next sequence number of a lane, and the pending transactions from there on.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/lanes/{lane}/head",
    params(("address" = String, Path), ("lane" = u16, Path)),
    responses((status = OK, body = LaneHead), (status = "default", body = ErrorResponse))
)]
pub async fn get_lane_head(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Path(lane): Path<u16, 1>,
) -> Result<Json<LaneHead>> {
    context.check_current()?;
    let (ledger, lane_key) = (context.backend.ledger(), LaneKey::new(&address, lane));
    let select_lane = |AccountState { final_height, next_sequences, .. }| {
        Ok((final_height, next_sequences.iter().find(|entry| entry.0 == lane).map_or(0, |entry| entry.1)))
    };
    let (final_height, next_sequence) = read_reported_state(&context, &address, select_lane).await?;
    let slots = (next_sequence..).map(|sequence| ledger.list_slot_candidates(lane_key, sequence));
    let candidates = slots.take_while(|candidates| !candidates.is_empty()).flatten().take(MAX_HEAD_LENGTH);
    Ok(Json(LaneHead { final_height, next_sequence, pending_transactions: candidates.map(Encoded).collect() }))
}

/// The tip height and the measured time per height, from which a client computes an expiry height.
#[utoipa::path(get, path = "/v1/height-rate", responses(
    (status = OK, body = HeightRate),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_height_rate(State(context): SharedContext) -> Result<Json<HeightRate>> {
    context.check_current()?;
    let height_interval_ms = context.run_blocking(Pool::PointReads, measure_height_interval).await?;
    let tip_height = context.backend.get_consensus_status().tip_height.max(context.get_final_height());
    Ok(Json(HeightRate { tip_height, height_interval_ms }))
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

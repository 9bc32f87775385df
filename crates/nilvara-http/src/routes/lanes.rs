//! The final transactions of one lane, read by sequence number without scanning blocks.

use axum::{Json, extract::State};
use nilvara_api::{ErrorCode, ErrorResponse, LanePage, LaneQuery, Position};
use nilvara_types::{LaneKey, PublicKey};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    extract::{Path, Query},
    history::AccountFilter,
};

/// A page ends once its transactions have this many operations.
const PAGE_OPERATION_COUNT: usize = 1_024;

/// One page of a lane's final and rejected transactions, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/lanes/{lane}",
    params(("address" = String, Path), ("lane" = u16, Path), LaneQuery),
    responses((status = OK, body = LanePage), (status = "default", body = ErrorResponse))
)]
pub async fn get_lane_history(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Path(lane): Path<u16, 1>,
    Query(query): Query<LaneQuery>,
) -> Result<Json<LanePage>> {
    let read_page = move |context: &Context| read_lane_page(context, &LaneKey::new(&address, lane), query);
    Ok(Json(context.run_blocking(Pool::Scans, read_page).await?))
}

fn read_lane_page(context: &Context, lane_key: &LaneKey, query: LaneQuery) -> Result<LanePage> {
    let (before_sequence, next_sequence) =
        (query.before_sequence, context.backend.ledger().get_next_sequence(lane_key));
    if before_sequence > next_sequence {
        let message = format!("before_sequence is {before_sequence}, but the lane is at {next_sequence} on this node");
        return Err(HttpError::new(ErrorCode::NotFound, message));
    }
    let (filter, mut events, mut operation_count) = (AccountFilter::default(), Vec::new(), 0);
    for sequence in (query.from_sequence..before_sequence).rev() {
        if operation_count >= PAGE_OPERATION_COUNT {
            return Ok(LanePage { events, has_more: true });
        }
        let Some(found) = context.backend.store().find_transaction(lane_key, sequence)? else {
            context.check_history(query.from_height)?;
            break;
        };
        let (block, transaction) = (found.block, &found.transaction);
        if block.height < query.from_height {
            break;
        }
        let position = Position { height: block.height, index: found.index, block_hash: block.hash };
        let risk = context.compute_risk(block.height, block.risk);
        events.extend(filter.build_event(context, transaction, found.rejection, position, block.timestamp_ms, &risk));
        operation_count += transaction.body().operations.len();
    }
    Ok(LanePage { events, has_more: false })
}

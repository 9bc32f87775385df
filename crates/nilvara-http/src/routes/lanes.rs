//! The final transactions of one lane, read by sequence number without scanning blocks.

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, Event, LanePage, LaneQuery, Position, TransactionResult};
use nilvara_types::{LaneKey, PublicKey};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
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
    let read_events = move |context: &Context| read_lane_events(context, &LaneKey::new(&address, lane), query);
    let LaneEvents { events, has_more, last_height } = context.run_blocking(Pool::Scans, read_events).await?;
    context.wait_until_reported(last_height).await?;
    context.check_not_withdrawn(last_height)?;
    Ok(Json(LanePage { events, has_more, freshness: context.read_freshness(context.get_final_height()).await? }))
}

struct LaneEvents {
    events: Vec<Event>,
    has_more: bool,
    /// The highest block that the result depends on.
    last_height: u64,
}

fn read_lane_events(context: &Context, lane_key: &LaneKey, query: LaneQuery) -> Result<LaneEvents> {
    let (before_sequence, next_sequence) =
        (query.before_sequence, context.backend.ledger().get_next_sequence(lane_key));
    if before_sequence > next_sequence {
        let message = format!("before_sequence is {before_sequence}, but the lane is at {next_sequence} on this node");
        return Err(context.create_not_final_error(message));
    }
    let (filter, mut events, mut operation_count, mut last_height) = (AccountFilter::default(), Vec::new(), 0, 0);
    for sequence in (query.from_sequence..before_sequence).rev() {
        if operation_count >= PAGE_OPERATION_COUNT {
            return Ok(LaneEvents { events, has_more: true, last_height });
        }
        // Read before and after the look-up, because the history can grow downward or be pruned meanwhile.
        let first_height = context.backend.store().get_first_contiguous_height();
        let Some(found) = context.backend.store().find_transaction(lane_key, sequence)? else {
            let first_height = first_height.max(context.backend.store().get_first_contiguous_height());
            if query.from_height < first_height {
                return Err(context.create_history_error(&format!("every block from height {} on", query.from_height)));
            }
            last_height = last_height.max(first_height - 1);
            break;
        };
        let (block, transaction) = (found.block, &found.transaction);
        last_height = last_height.max(block.height);
        if block.height < query.from_height {
            break;
        }
        let position = Position { height: block.height, index: found.index, block_hash: block.hash };
        let risk = context.compute_risk(block.height, block.risk);
        let result = TransactionResult { transaction, rejections: &found.rejections };
        events.extend(filter.build_event(context, result, position, block.timestamp_ms, &risk));
        operation_count += transaction.count_operations();
    }
    Ok(LaneEvents { events, has_more: false, last_height })
}

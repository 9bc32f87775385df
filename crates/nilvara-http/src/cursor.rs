//! Refuses a cursor that would silently skip payments of this network.

use std::sync::Arc;

use nilvara_api::{Cursor, ErrorCode};
use nilvara_consensus::compute_withheld_timeout;
use nilvara_storage::StoreReader;
use nilvara_types::Parameters;

use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
};

/// Returns a number of heights beyond which a node that is behind its network withholds finality.
fn compute_max_unnoticed_lag(parameters: &Parameters) -> u64 {
    // The engine and the age of its status each take one timeout, and heights can be twice as fast as their target.
    (4 * compute_withheld_timeout(parameters).as_millis() as u64 / parameters.block_interval_ms.max(1)).max(64)
}

/// Checks a client's `cursor`, and returns it with this network's tag and a height of at least 1. The default follows
/// the final block, so a syncing or halted node has none.
pub async fn validate_cursor(context: &Arc<Context>, cursor: Option<Cursor>) -> Result<Cursor> {
    if cursor.is_none() {
        context.check_current()?;
    }
    let cursor =
        cursor.unwrap_or(Cursor::from_height(context.get_final_height() + 1).with_network(&context.network_id));
    let Cursor { height, index, network_tag } = cursor;
    let create_error = |code, cause: String| Err(HttpError::new(code, format!("cursor {cursor} {cause}")));
    if network_tag.is_some() && cursor != cursor.with_network(&context.network_id) {
        let mut cause = format!("is from another network; this node serves network {}", context.network_id);
        if context.backend.genesis().find_predecessor_hash().is_some() {
            cause += "; before starting at 1-0, credit the remaining payments of the replaced network from an old node \
                      and from outcomes.csv";
        }
        return create_error(ErrorCode::InvalidCursor, cause);
    }
    // Nothing precedes the start of the history, so only that cursor is right on every network.
    if network_tag.is_none() && cursor > Cursor::from_height(1) {
        let cause = format!(
            "names no network, so it could skip payments; if it is a position of network {}, use {}",
            context.network_id,
            cursor.with_network(&context.network_id)
        );
        return create_error(ErrorCode::InvalidCursor, cause);
    }
    // The reason is read first, because the node may catch up between the two reads.
    let (withheld_reason, final_height) = (context.get_withheld_reason(), context.get_final_height());
    // Another node may already have finalized this node's tentative blocks.
    let tip_height = context.backend.get_consensus_status().tip_height.max(final_height);
    if height > tip_height + 1 + compute_max_unnoticed_lag(&context.backend.genesis().parameters) {
        context.check_not_withdrawn(height)?;
        let cause = format!("is beyond this node's final height {final_height}; it may be from another network");
        return match withheld_reason {
            Some(reason) => create_error(ErrorCode::Syncing, format!("{cause}, or the node is behind ({reason})")),
            None => create_error(ErrorCode::InvalidCursor, cause),
        };
    }
    if index > 0 && (1..=final_height).contains(&height) {
        let read_summary = move |context: &Context| context.read_final(height, StoreReader::read_summary);
        let transaction_count = context.run_blocking(Pool::PointReads, read_summary).await?.transaction_count;
        if index > transaction_count {
            let cause = format!("is beyond the {transaction_count} transactions of the block at height {height}");
            return create_error(ErrorCode::InvalidCursor, cause);
        }
    }
    Ok(cursor.max(Cursor::from_height(1)).with_network(&context.network_id))
}

//! Answers from the payment index, by id and by reference.

mod completeness;
mod ids;
mod references;
mod truncations;

use std::sync::Arc;

pub use ids::wait_for_payments;
use nilvara_api::{ErrorCode, Position};
use nilvara_index::{FetchState, IndexError, Location};
use nilvara_storage::BlockSummary;
use nilvara_types::PublicKey;
pub use references::find_references;

use crate::{context::Context, error::HttpError, worker_pool::STEP_DURATION};

/// Lets the index follow the reported final height, so that it never holds a block that the node has not reported.
pub async fn forward_final_heights(context: Arc<Context>) {
    let mut finality = context.finality.clone();
    loop {
        let height = finality.borrow_and_update().height;
        context.backend.payment_index().set_final_height(height);
        if finality.changed().await.is_err() {
            return;
        }
    }
}

fn convert_index_error(context: &Context, account: PublicKey, error: IndexError) -> HttpError {
    context.backend.payment_index().report_error(&error);
    match error {
        IndexError::MissingBlock(height)
            if context.backend.payment_index().request_bodies(account) != FetchState::Failed =>
        {
            let message = format!("this node is fetching the account's payments at height {height}; retry later");
            HttpError::new(ErrorCode::Syncing, message)
        }
        IndexError::MissingBlock(height) => context.create_history_error(&format!("the block at height {height}")),
        IndexError::Store(error) => error.into(),
        error => HttpError::from_internal(error),
    }
}

fn create_position(location: Location, block: Option<BlockSummary>) -> Position {
    Position { height: location.height, index: location.transaction_index, block_hash: block.map(|block| block.hash) }
}

//! Blocks and their transactions.

use std::sync::Arc;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::IntoResponse,
};
use futures::{StreamExt, TryStreamExt};
use nilvara_api::{
    BINARY_CONTENT_TYPE, BlockPageQuery, BlockView, Cursor, ErrorCode, ErrorResponse, EventPage, Status, VoteView,
};
use nilvara_storage::StoreReader;
use nilvara_types::{Block, BlockRisk, Vote};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    extract::{Path, Query},
    history::{AccountFilter, read_page},
};

const CHUNK_BYTES: u64 = 256 << 10;

/// The final block at a height, or else the pending block of the node's best chain.
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path)), responses(
    (status = OK, body = BlockView),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_block(State(context): SharedContext, Path(height): Path<u64>) -> Result<Json<BlockView>> {
    let build_view = move |context: &Context| {
        let (block, risk) = find_block(context, height)?;
        let convert_vote =
            |vote: &Vote| VoteView { hash: vote.hash(), parent_hash: vote.parent(), miner: vote.miner() };
        Ok(Json(BlockView {
            height,
            hash: block.hash(),
            parent_hash: block.parent(),
            status: if risk.is_some() { Status::Final } else { Status::Pending },
            reason: context.is_withdrawn(height).then(|| context.get_withdrawal_reason()),
            risk: risk.map(|risk| context.compute_risk(height, risk)),
            timestamp_ms: block.header().timestamp_ms,
            leader: block.header().leader,
            transaction_count: block.header().payload.transaction_count,
            late_vote_count: block.body().late_votes.len(),
            votes: block.body().votes.iter().map(convert_vote).collect(),
        }))
    };
    context.run_blocking(Pool::PointReads, build_view).await
}

/// One page of a final block's transactions with their outcomes.
#[utoipa::path(get, path = "/v1/blocks/{height}/transactions", params(("height" = u64, Path), BlockPageQuery), responses(
    (status = OK, body = EventPage),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_block_transactions(
    State(context): SharedContext,
    Path(height): Path<u64>,
    Query(query): Query<BlockPageQuery>,
) -> Result<Json<EventPage>> {
    context.check_final(height)?;
    let cursor = Cursor::new(height, query.from_index);
    Ok(Json(read_page(&context, &AccountFilter::default(), cursor, height, query.limit).await?))
}

/// A final block, its transactions and their rejections in the canonical encoding, for independent replay.
#[utoipa::path(get, path = "/v1/blocks/{height}/raw", params(("height" = u64, Path)), responses(
    (status = OK, content_type = "application/octet-stream"),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_block_bytes(State(context): SharedContext, Path(height): Path<u64>) -> Result<impl IntoResponse> {
    let permit = context.streams.acquire_permit(1)?;
    let read_chunk = move |context: Arc<Context>, offset: u64| async move {
        let read = move |store: &StoreReader, height| store.read_block_bytes(height, offset..offset + CHUNK_BYTES);
        context.run_blocking(Pool::PointReads, move |context| context.read_final(height, read)).await
    };
    let (length, first_chunk) = read_chunk(context.clone(), 0).await?;
    let later_chunks = futures::stream::iter((CHUNK_BYTES..length).step_by(CHUNK_BYTES as usize)).then(move |offset| {
        let (result, _permit) = (read_chunk(context.clone(), offset), &permit);
        async move {
            let (new_length, chunk) = result.await?;
            let create_error = || HttpError::new(ErrorCode::Internal, "the block was compacted during the response");
            (new_length == length).then_some(chunk).ok_or_else(create_error)
        }
    });
    let chunks = futures::stream::iter([Ok(first_chunk)]).chain(later_chunks);
    let headers = [(CONTENT_TYPE, BINARY_CONTENT_TYPE.to_owned()), (CONTENT_LENGTH, length.to_string())];
    Ok((headers, Body::from_stream(chunks.map_err(|error| error.0))))
}

/// Returns the block at `height`, with its stored bounds if it is final.
fn find_block(context: &Context, height: u64) -> Result<(Arc<Block>, Option<BlockRisk>)> {
    if height == 0 {
        let risk = BlockRisk { vote_risk: Some(0.0), signer_risk: 0.0 };
        return Ok((Arc::new(context.backend.genesis().build_block()), Some(risk)));
    }
    if height > context.get_final_height()
        && let Some(block) = find_tentative_block(context, height)
    {
        return Ok((block, None));
    }
    if height <= context.get_final_height() && !context.is_withdrawn(height) {
        let risk = context.read_final(height, StoreReader::read_summary)?.risk;
        return Ok((context.read_final(height, StoreReader::read_block)?, Some(risk)));
    }
    // The store also has the blocks that are not reported yet, and those that a halt has withdrawn.
    let lookup = context.backend.store().read_block(height)?;
    let create_error = || context.create_not_final_error(format!("this node has no block at height {height} yet"));
    Ok((lookup.into_option().ok_or_else(create_error)?, None))
}

fn find_tentative_block(context: &Context, height: u64) -> Option<Arc<Block>> {
    let backend = &context.backend;
    let tip = backend.get_tentative_block(&backend.get_consensus_status().tip_hash);
    let ancestors = std::iter::successors(tip, |block| backend.get_tentative_block(&block.parent()));
    ancestors.take_while(|block| block.height() >= height).find(|block| block.height() == height)
}

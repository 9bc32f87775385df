//! The proofs from which a client builds a receipt.

use axum::{Json, extract::State};
use nilvara_api::{
    CheckpointQuery, CheckpointView, Encoded, EpochProofView, ErrorCode, ErrorResponse, StateProofView,
    TransactionProof,
};
use nilvara_storage::StoreReader;
use nilvara_types::{Checkpoint, EpochProof, TransactionId, merkle};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    epoch_states::find_state_proof,
    error::{HttpError, Result},
    extract::{Path, Query},
    lookup::find_typed_records,
    payload_reader::PayloadReader,
};

/// Proves that a final block contains the transaction, and whether it settled there.
#[utoipa::path(get, path = "/v1/transactions/{id}/proof", params(("id" = String, Path)), responses(
    (status = OK, body = TransactionProof),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_transaction_proof(
    State(context): SharedContext,
    Path(id): Path<TransactionId>,
) -> Result<Json<TransactionProof>> {
    let outcome = find_typed_records(&context, &[id]).await?.remove(0).require_inclusion(&context, id)?;
    let (height, index) = (outcome.block.height, outcome.index);
    let build_proof = move |context: &Context| {
        context.check_final(height)?;
        let mut payload = PayloadReader::open_block(context, height)?;
        let digest = payload.read_digest()?;
        Ok(Json(TransactionProof {
            transaction: Encoded(payload.read_transaction(index)?.transaction.clone()),
            transaction_index: index,
            merkle_path: merkle::build_path(digest.leaves.iter().copied(), index as usize),
            rejections: Encoded(digest.rejections.clone()),
            finality: Encoded(context.read_final(height, StoreReader::read_sufficient_proof)?),
        }))
    };
    context.run_blocking(Pool::Scans, build_proof).await
}

/// Proves the boundary that closes an epoch, and gives the next epoch's signer table.
#[utoipa::path(get, path = "/v1/epochs/{epoch}/proof", params(("epoch" = u64, Path)), responses(
    (status = OK, body = EpochProofView),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_epoch_proof(State(context): SharedContext, Path(epoch): Path<u64>) -> Result<Json<EpochProofView>> {
    let proof = context.run_blocking(Pool::PointReads, move |context| read_epoch_proof(context, epoch)).await?;
    Ok(Json(EpochProofView { epoch, proof: Encoded(proof) }))
}

/// Proves a chain state of an epoch, which has the work behind its signer table.
#[utoipa::path(get, path = "/v1/epochs/{epoch}/state", params(("epoch" = u64, Path)), responses(
    (status = OK, body = StateProofView),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_state_proof(State(context): SharedContext, Path(epoch): Path<u64>) -> Result<Json<StateProofView>> {
    let has_ended = epoch < context.get_final_height() / context.backend.genesis().parameters.epoch_length;
    let proof = context.run_blocking(Pool::Scans, move |context| find_state_proof(context, epoch)).await?;
    let create_error = || match format!("this node has no chain state of epoch {epoch}") {
        message if has_ended => HttpError::new(ErrorCode::NotFound, message),
        message => context.create_not_final_error(message),
    };
    Ok(Json(StateProofView { epoch, proof: Encoded(proof.ok_or_else(create_error)?) }))
}

/// The boundary and signer table that start an epoch.
#[utoipa::path(get, path = "/v1/checkpoint", params(CheckpointQuery), responses(
    (status = OK, body = CheckpointView),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_checkpoint(
    State(context): SharedContext,
    Query(query): Query<CheckpointQuery>,
) -> Result<Json<CheckpointView>> {
    if query.epoch.is_none() {
        context.check_current()?;
    }
    let build_checkpoint = move |context: &Context| {
        let mut checkpoint = Checkpoint::from_genesis(context.backend.genesis());
        checkpoint.epoch = query.epoch.unwrap_or(context.get_final_height() / checkpoint.epoch_length);
        if let Some(previous_epoch) = checkpoint.epoch.checked_sub(1) {
            let proof = read_epoch_proof(context, previous_epoch)?;
            (checkpoint.boundary, checkpoint.table) = (proof.finality.headers[0].compute_hash(), proof.next_table);
        }
        Ok(Json(checkpoint.into()))
    };
    context.run_blocking(Pool::PointReads, build_checkpoint).await
}

fn read_epoch_proof(context: &Context, epoch: u64) -> Result<EpochProof> {
    let proof = context.backend.store().read_epoch_proof(epoch)?;
    let proof =
        proof.ok_or_else(|| context.create_not_final_error(format!("epoch {epoch} has not ended on this node")))?;
    context.check_final(proof.finality.headers[0].height)?;
    Ok(proof)
}

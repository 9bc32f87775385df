//! Compares the node's history with a final block that a client remembers. See `journal/rollbacks.md`.

use axum::{
    Json,
    extract::{MatchedPath, Request, State},
};
use nilvara_api::{
    Encoded, ErrorResponse, FinalityProofSubmission, FinalityProofView, HistoryComparison, HistoryRelation,
};
use nilvara_consensus::RivalVerdict;
use nilvara_storage::StoreReader;
use nilvara_types::{Checkpoint, FinalityProof, Hash, ProofError, verify_batch};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    extract::{Path, RequestBody},
};

/// The routes that state no outcome, or that answer `unknown` instead.
const EXEMPT_PATHS: [&str; 8] = [
    "/v1/status",
    "/v1/ready",
    "/v1/network",
    "/v1/consensus",
    "/v1/finality-proofs",
    "/metrics",
    "/v1/transactions/{id}",
    "/v1/transactions/lookup",
];

/// Refuses every other route while the node's stored outcomes may have been withdrawn.
pub async fn check_confirmed_history(
    State(context): SharedContext,
    path: MatchedPath,
    request: Request,
) -> Result<Request> {
    if !EXEMPT_PATHS.contains(&path.as_str()) && context.backend.is_history_unconfirmed() {
        return Err(context.create_unavailable_error());
    }
    Ok(request)
}

/// Proves a block final to anyone who trusts the checkpoint of its epoch.
#[utoipa::path(get, path = "/v1/blocks/{height}/proof", params(("height" = u64, Path)), responses(
    (status = OK, body = FinalityProofView),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_finality_proof(
    State(context): SharedContext,
    Path(height): Path<u64>,
) -> Result<Json<FinalityProofView>> {
    let read_proof = move |context: &Context| context.read_final(height, StoreReader::read_finality_proof);
    let proof = context.run_blocking(Pool::PointReads, read_proof).await?;
    Ok(Json(FinalityProofView { height, hash: proof.headers[0].compute_hash(), proof: Encoded(proof) }))
}

/// Compares the history with a proven block. A node that lacks the block stops signing, and one with a rival halts.
#[utoipa::path(post, path = "/v1/finality-proofs", request_body = FinalityProofSubmission, responses(
    (status = OK, body = HistoryComparison),
    (status = "default", body = ErrorResponse),
))]
pub async fn submit_finality_proof(
    State(context): SharedContext,
    body: RequestBody,
) -> Result<Json<HistoryComparison>> {
    let FinalityProofSubmission { proof: Encoded(proof) } = body.parse_json()?;
    let relation = context.run_blocking(Pool::PointReads, move |context| compare_history(context, proof)).await?;
    Ok(Json(HistoryComparison { relation }))
}

/// A client asks this before each payment, so the headers on the local disk precede the archive.
fn read_own_hash(store: &StoreReader, height: u64) -> Result<Option<Hash>> {
    let read_pruned_header = || store.read_pruned_headers(height).map(|headers| headers.into_iter().next());
    let mut header =
        if height < store.get_first_local_height() { read_pruned_header().unwrap_or_default() } else { None };
    if header.is_none() {
        header = store.read_header(height)?.into_option();
    }
    if header.is_none() && height <= store.get_stored_height() {
        header = read_pruned_header()?;
    }
    Ok(header.map(|header| header.compute_hash()))
}

/// Returns `None` if the store has not reached `epoch`.
fn read_checkpoint(context: &Context, epoch: u64) -> Result<Option<Checkpoint>> {
    let checkpoint = Checkpoint::from_genesis(context.backend.genesis());
    let Some(closed_epoch) = epoch.checked_sub(1) else { return Ok(Some(checkpoint)) };
    Ok(context.backend.store().read_epoch_proof(closed_epoch)?.map(|proof| Checkpoint {
        epoch,
        boundary: proof.finality.headers[0].compute_hash(),
        table: proof.next_table,
        ..checkpoint
    }))
}

fn compare_history(context: &Context, proof: FinalityProof) -> Result<HistoryRelation> {
    let (store, statement) = (context.backend.store(), proof.certificate.statement);
    let Some(checkpoint) = read_checkpoint(context, statement.epoch)? else { return Ok(HistoryRelation::Unverifiable) };
    if !proof.starts_at_boundary(checkpoint.boundary) {
        return Ok(HistoryRelation::Conflict);
    }
    let create_error = |error| HttpError::from_malformed(format!("proof is invalid: {error}"));
    let header = checkpoint.check_finality_headers(&proof).map_err(create_error)?;
    let is_own_block = read_own_hash(store, header.height)?.map(|hash| hash == header.compute_hash());
    let is_stored = header.height <= store.get_stored_height();
    let relation = match is_own_block {
        Some(true) if context.get_halt_height().is_some_and(|halt_height| header.height >= halt_height) => {
            return Ok(HistoryRelation::Conflict);
        }
        // A withdrawal without a halt can end.
        Some(true) if context.is_withdrawn(header.height) => return Ok(HistoryRelation::Behind),
        // The node's own block needs no verification, so the usual request is cheap.
        Some(true) if header.height <= context.get_final_height() => return Ok(HistoryRelation::Contains),
        Some(true) => return Ok(HistoryRelation::Behind),
        Some(false) => HistoryRelation::Conflict,
        None if is_stored => HistoryRelation::Unverifiable,
        None => HistoryRelation::Behind,
    };
    match checkpoint.verify_any_signers(&proof, verify_batch) {
        Err(ProofError::Recovery(_)) => return Ok(HistoryRelation::Unverifiable),
        result => result.map_err(create_error)?,
    };
    let verdict =
        context.backend.get_consensus_status().recovery.trust.judge_extension(&proof, checkpoint.epoch_length);
    context.backend.submit_finality_proof(proof);
    // The node never stores the block of such a proof.
    Ok(if verdict >= RivalVerdict::Superseded { HistoryRelation::Conflict } else { relation })
}

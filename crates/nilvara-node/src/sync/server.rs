//! Answers sync requests from the store.

use std::sync::Arc;

use futures::StreamExt;
use nilvara_network::{Network, RequestId};
use nilvara_storage::{Lookup, Result, StoreReader};
use nilvara_types::{FinalityProof, PeerId, encode};
use tokio::sync::mpsc;

use super::protocol::{BlockPiece, PIECE_BYTES, PROOF_HEIGHT_COUNT, PeerStatus, Request};
use crate::context::Context;

const MAX_CONCURRENT_READS: usize = 2;

pub struct IncomingRequest {
    pub peer: PeerId,
    pub request_id: RequestId,
    pub body: Vec<u8>,
}

pub async fn serve_requests(context: Arc<Context>, network: Network, mut requests: mpsc::Receiver<IncomingRequest>) {
    let serve_request = |IncomingRequest { peer, request_id, body }| {
        let (context, network) = (context.clone(), network.clone());
        let task = tokio::task::spawn_blocking(move || {
            let Ok(request) = borsh::from_slice(&body) else { return network.penalize(peer, "malformed sync request") };
            match answer_request(&context.store, context.genesis.parameters.epoch_length, request) {
                Ok(response) => network.respond(peer, request_id, response),
                Err(error) => tracing::warn!(?request, %error, "cannot answer a sync request"),
            }
        });
        async { task.await.unwrap_or_default() }
    };
    futures::stream::poll_fn(|waker| requests.poll_recv(waker))
        .for_each_concurrent(MAX_CONCURRENT_READS, serve_request)
        .await;
}

pub fn answer_request(store: &StoreReader, epoch_length: u64, request: Request) -> Result<Vec<u8>> {
    Ok(match request {
        Request::Status => encode(&Some(PeerStatus {
            final_height: store.get_final_height(),
            first_height: store.get_first_contiguous_height(),
            snapshot_height: store.get_latest_snapshot().map_or(0, |snapshot| snapshot.height()),
        })),
        Request::Proof { height } => encode(&read_range_proof(store, epoch_length, height)?),
        Request::BlockPiece { height, offset } => {
            let total_length = store.read_summary(height)?.into_option().and_then(|summary| summary.encoded_length);
            let bytes = store.read_block_bytes(height, offset..offset.saturating_add(PIECE_BYTES))?.into_option();
            encode(&total_length.zip(bytes).map(|(total_length, bytes)| BlockPiece { total_length, bytes }))
        }
        Request::EpochProof { epoch } => encode(&store.read_epoch_proof(epoch)?),
        Request::Snapshot { height } => {
            encode(&store.get_snapshot(height).map(|snapshot| snapshot.read_metadata()).transpose()?)
        }
        Request::SnapshotChunk { height, index } => encode(
            &store.get_snapshot(height).map(|snapshot| snapshot.read_chunk(index as usize)).transpose()?.flatten(),
        ),
    })
}

/// Returns a proof of `first_height` that also covers the following heights, so that one certificate serves them all.
fn read_range_proof(store: &StoreReader, epoch_length: u64, first_height: u64) -> Result<Option<FinalityProof>> {
    let final_height = store.get_final_height();
    if first_height > final_height {
        return Ok(None);
    }
    let last_height =
        final_height.min(first_height + PROOF_HEIGHT_COUNT - 1).min(first_height.next_multiple_of(epoch_length));
    let headers: Option<Vec<_>> = (first_height..last_height)
        .map(|height| store.read_header(height).map(Lookup::into_option))
        .collect::<Result<_>>()?;
    let proof = store.read_finality_proof(last_height)?.into_option();
    Ok(headers.zip(proof).map(|(headers, proof)| FinalityProof { headers: [headers, proof.headers].concat(), ..proof }))
}

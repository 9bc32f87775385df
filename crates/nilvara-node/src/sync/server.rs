//! Answers sync requests from the store.

use std::sync::{Arc, Weak};

use futures::StreamExt;
use nilvara_network::{MAX_OPEN_REQUESTS, Network, RequestId};
use nilvara_storage::{Lookup, Result, StoreReader};
use nilvara_types::{FinalityProof, PeerId, encode};
use tokio::sync::mpsc;

use super::protocol::{BLOCK_CHUNK_BYTES, BlockChunk, PROOF_HEIGHT_COUNT, PeerStatus, Request};
use crate::context::Context;

const MAX_CONCURRENT_READS: usize = 2;
const MAX_QUEUED_REQUESTS: usize = 256;
/// A request still counts for a moment after its response has left.
const MAX_REQUESTS_PER_PEER: usize = MAX_OPEN_REQUESTS + MAX_CONCURRENT_READS;

pub struct IncomingRequest {
    /// Counts against the peer's limit until it is dropped.
    peer: Arc<PeerId>,
    request_id: RequestId,
    body: Vec<u8>,
}

/// Limits each peer to its share, so that a flood cannot displace the requests of others.
pub struct RequestQueue {
    sender: mpsc::Sender<IncomingRequest>,
    open_requests: Vec<(PeerId, Weak<PeerId>)>,
}

impl RequestQueue {
    pub fn new() -> (Self, mpsc::Receiver<IncomingRequest>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        (Self { sender, open_requests: Vec::new() }, receiver)
    }

    /// Returns `false` if the request was dropped.
    pub fn push_request(&mut self, peer: PeerId, request_id: RequestId, body: Vec<u8>) -> bool {
        self.open_requests.retain(|(_, request)| request.strong_count() > 0);
        if self.open_requests.iter().filter(|(other, _)| *other == peer).count() >= MAX_REQUESTS_PER_PEER {
            return false;
        }
        let request = IncomingRequest { peer: Arc::new(peer), request_id, body };
        self.open_requests.push((peer, Arc::downgrade(&request.peer)));
        self.sender.try_send(request).is_ok()
    }
}

pub async fn serve_requests(context: Arc<Context>, network: Network, mut requests: mpsc::Receiver<IncomingRequest>) {
    let serve_request = |IncomingRequest { peer, request_id, body }| {
        let (context, network) = (context.clone(), network.clone());
        let task = tokio::task::spawn_blocking(move || {
            let Ok(request) = borsh::from_slice(&body) else {
                return network.penalize_peer(*peer, "malformed sync request");
            };
            match answer_request(&context.store, context.genesis.parameters.epoch_length, request) {
                Ok(response) => network.send_response(*peer, request_id, response),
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
        Request::BlockChunk { height, offset } => {
            let total_length = store.read_summary(height)?.into_option().and_then(|summary| summary.encoded_length);
            let bytes = store.read_block_bytes(height, offset..offset.saturating_add(BLOCK_CHUNK_BYTES))?.into_option();
            encode(&total_length.zip(bytes).map(|(total_length, bytes)| BlockChunk { total_length, bytes }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooding_peer_leaves_room_for_the_requests_of_others() {
        let (mut queue, mut receiver) = RequestQueue::new();
        let mut push_request = |peer| queue.push_request(PeerId(peer), 0, Vec::new());
        assert_eq!((0..MAX_QUEUED_REQUESTS).filter(|_| push_request(0)).count(), MAX_REQUESTS_PER_PEER);
        assert!(push_request(1));
        receiver.try_recv().unwrap();
        assert_eq!([push_request(0), push_request(0)], [true, false]);
    }
}

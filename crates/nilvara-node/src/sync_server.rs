//! Answers sync requests from the store.

use std::{
    io,
    sync::{Arc, Weak},
};

use futures::StreamExt;
use nilvara_core::sync::{Piece, RunCache, answer_chunk_request, answer_with_cache};
use nilvara_network::{MAX_OPEN_REQUESTS, Network, RequestId};
use nilvara_storage::{allow_archive_reads, try_without_archive};
use nilvara_types::{PeerId, encode};
use tokio::sync::{Semaphore, mpsc};

use crate::{context::Context, stored_history::StoredHistory};

const MAX_CONCURRENT_READS: usize = 2;
/// Requests for archived blocks wait in their own queue. Beyond its limit, they are answered as not held.
const MAX_ARCHIVE_REQUESTS: usize = 64;
const MAX_CONCURRENT_ARCHIVE_READS: usize = 2;
const MAX_QUEUED_REQUESTS: usize = 256;
/// A request still counts for a moment after its response has left.
const MAX_REQUESTS_PER_PEER: usize = MAX_OPEN_REQUESTS + MAX_CONCURRENT_READS;

pub struct IncomingRequest {
    /// Counts against the peer's limit until it is dropped.
    peer: Arc<PeerId>,
    request_id: RequestId,
    body: Vec<u8>,
}

impl IncomingRequest {
    fn send_response(&self, network: &Network, response: io::Result<Vec<u8>>) {
        match response {
            Ok(response) => network.send_response(*self.peer, self.request_id, response),
            Err(error) => network.penalize_peer(*self.peer, format!("malformed sync request: {error}")),
        }
    }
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

/// `answer_other_request` returns `None` for a request of the sync protocol.
pub async fn serve_requests(
    context: Arc<Context>,
    network: Network,
    mut requests: mpsc::Receiver<IncomingRequest>,
    answer_other_request: impl Fn(&[u8]) -> Option<io::Result<Vec<u8>>> + Clone + Send + 'static,
) {
    let (cache, archive_permits) = (Arc::new(RunCache::default()), Arc::new(Semaphore::new(MAX_ARCHIVE_REQUESTS)));
    let archive_read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_ARCHIVE_READS));
    let serve_request = |request: IncomingRequest| {
        let (context, network, answer_other_request) = (context.clone(), network.clone(), answer_other_request.clone());
        let (cache, archive_permits, read_permits) =
            (cache.clone(), archive_permits.clone(), archive_read_permits.clone());
        let task = tokio::task::spawn_blocking(move || {
            let read_response = move |body: &[u8]| {
                let read_chunk = |height, index| context.state_store.read_chunk(&context.store, height, index);
                let history = StoredHistory(&context.store);
                answer_other_request(body)
                    .or_else(|| answer_chunk_request(body, read_chunk).map(Ok))
                    .unwrap_or_else(|| answer_with_cache(&context.genesis, &history, &cache, body))
            };
            let mut response = Ok(Vec::new());
            let is_local = try_without_archive(|| response = read_response(&request.body));
            // The local disk may do without the archive, as for a status or for the headers of pruned blocks.
            let needs_archive =
                is_local.is_none() && response.as_ref().is_ok_and(|body| *body == encode(&None::<Piece>));
            match archive_permits.try_acquire_owned().ok().filter(|_| needs_archive) {
                Some(permit) => drop(tokio::spawn(async move {
                    let _permits = (permit, read_permits.acquire().await);
                    let answer =
                        move || request.send_response(&network, allow_archive_reads(|| read_response(&request.body)));
                    tokio::task::spawn_blocking(answer).await
                })),
                None => request.send_response(&network, response),
            }
        });
        async { task.await.unwrap_or_default() }
    };
    futures::stream::poll_fn(|waker| requests.poll_recv(waker))
        .for_each_concurrent(MAX_CONCURRENT_READS, serve_request)
        .await;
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

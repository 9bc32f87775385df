//! Requests to a set of untrusted peers, with failover.

use std::time::Duration;

use borsh::BorshDeserialize;
use futures::future::join_all;
use nilvara_network::Network;
use nilvara_types::{PeerId, encode};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::protocol::{PeerStatus, Request};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// A round trip at the default delay bound.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);

/// Why one peer failed to deliver.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error("the peer does not hold the data or did not answer")]
    Unavailable,
    #[error("invalid sync response: {0}")]
    Invalid(String),
}

impl FetchError {
    pub fn from_cause(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

pub fn require_valid(is_valid: bool, cause: &str) -> Result<(), FetchError> {
    if is_valid { Ok(()) } else { Err(FetchError::from_cause(cause)) }
}

/// The network, or scripted peers in tests.
pub trait Transport {
    async fn send_request(&self, peer: PeerId, request: Request) -> Option<Vec<u8>>;

    fn penalize_peer(&self, peer: PeerId, reason: String);

    async fn fetch_value<T: BorshDeserialize>(&self, peer: PeerId, request: Request) -> Result<T, FetchError> {
        let response = self.send_request(peer, request).await.ok_or(FetchError::Unavailable)?;
        borsh::from_slice::<Option<T>>(&response).map_err(FetchError::from_cause)?.ok_or(FetchError::Unavailable)
    }
}

impl Transport for Network {
    async fn send_request(&self, peer: PeerId, request: Request) -> Option<Vec<u8>> {
        let timeout = if request == Request::Status { STATUS_TIMEOUT } else { REQUEST_TIMEOUT };
        self.request(peer, encode(&request), timeout).await.ok()
    }

    fn penalize_peer(&self, peer: PeerId, reason: String) {
        self.penalize(peer, reason);
    }
}

struct Source {
    peer: PeerId,
    status: PeerStatus,
    open_fetch_count: u32,
    last_fetch_duration: Duration,
}

/// The peers of one catch-up round. A peer that fails once is not asked again in that round.
pub struct PeerSet<'a, T> {
    pub transport: &'a T,
    sources: Mutex<Vec<Source>>,
}

impl<'a, T: Transport> PeerSet<'a, T> {
    pub async fn query_statuses(transport: &'a T, peers: impl IntoIterator<Item = PeerId>) -> Self {
        let started_at = Instant::now();
        let queries = peers.into_iter().map(async |peer| {
            let status = transport.fetch_value(peer, Request::Status).await.ok()?;
            Some(Source { peer, status, open_fetch_count: 0, last_fetch_duration: started_at.elapsed() })
        });
        Self { transport, sources: Mutex::new(join_all(queries).await.into_iter().flatten().collect()) }
    }

    pub fn list_statuses(&self) -> Vec<PeerStatus> {
        self.sources.lock().iter().map(|source| source.status).collect()
    }

    /// Runs `fetch` on the eligible peer that should finish first, and then on the others, until it succeeds.
    pub async fn fetch_from_any<Value>(
        &self,
        is_eligible: impl Fn(&PeerStatus) -> bool,
        fetch: impl AsyncFn(PeerId, PeerStatus) -> Result<Value, FetchError>,
    ) -> Option<Value> {
        loop {
            let (peer, status) = {
                let mut sources = self.sources.lock();
                let eligible = sources.iter_mut().filter(|source| is_eligible(&source.status));
                let source =
                    eligible.min_by_key(|source| source.last_fetch_duration * (source.open_fetch_count + 1))?;
                source.open_fetch_count += 1;
                (source.peer, source.status)
            };
            let started_at = Instant::now();
            match fetch(peer, status).await {
                Ok(value) => {
                    if let Some(source) = self.sources.lock().iter_mut().find(|source| source.peer == peer) {
                        source.open_fetch_count -= 1;
                        source.last_fetch_duration = started_at.elapsed();
                    }
                    return Some(value);
                }
                Err(FetchError::Unavailable) => {}
                Err(error) => self.transport.penalize_peer(peer, error.to_string()),
            }
            self.sources.lock().retain(|source| source.peer != peer);
        }
    }
}

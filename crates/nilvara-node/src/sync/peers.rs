//! Requests to a set of untrusted peers, with failover.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use borsh::BorshDeserialize;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use nilvara_network::Network;
use nilvara_types::{PeerId, encode};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::protocol::{PeerStatus, Request};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// A round trip at the default delay bound.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
/// The time that a peer can waste by claiming a height that no other peer has.
const PROOF_TIMEOUT: Duration = Duration::from_secs(6);
/// The `hedge_delay` of a fetch of up to about 1 MiB.
pub const HEDGE_DELAY: Duration = Duration::from_secs(1);
const MAX_HEDGE_COUNT: u32 = 4;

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
        let timeout = match request {
            Request::Status => STATUS_TIMEOUT,
            Request::Proof { .. } => PROOF_TIMEOUT,
            _ => REQUEST_TIMEOUT,
        };
        Network::send_request(self, peer, encode(&request), timeout).await.ok()
    }

    fn penalize_peer(&self, peer: PeerId, reason: String) {
        Network::penalize_peer(self, peer, reason);
    }
}

struct Source {
    peer: PeerId,
    status: PeerStatus,
    open_fetch_count: u32,
    /// The duration of the last successful fetch, plus the time lost on the peer since.
    expected_duration: Duration,
}

/// The peers of one catch-up round. A peer that sends invalid data is not queried again in that round.
pub struct PeerSet<'a, T> {
    pub transport: &'a T,
    sources: Mutex<Vec<Source>>,
}

impl<'a, T: Transport> PeerSet<'a, T> {
    pub async fn query_statuses(transport: &'a T, peers: impl IntoIterator<Item = PeerId>) -> Self {
        let started_at = Instant::now();
        let queries = peers.into_iter().map(async |peer| {
            let status = transport.fetch_value(peer, Request::Status).await.ok()?;
            Some(Source { peer, status, open_fetch_count: 0, expected_duration: started_at.elapsed() })
        });
        Self { transport, sources: Mutex::new(join_all(queries).await.into_iter().flatten().collect()) }
    }

    pub fn list_statuses(&self) -> Vec<PeerStatus> {
        self.sources.lock().iter().map(|source| source.status).collect()
    }

    /// Runs `fetch` on one peer after another until it succeeds: by descending priority, and then by expected duration.
    /// A peer whose priority is `None` is not queried.
    ///
    /// After `hedge_delay`, and then at doubling intervals, a further attempt starts beside the unfinished ones.
    pub async fn fetch_from_any<Value, Priority: Ord>(
        &self,
        get_priority: impl Fn(&PeerStatus) -> Option<Priority>,
        hedge_delay: Duration,
        fetch: impl AsyncFn(PeerId, PeerStatus) -> Result<Value, FetchError>,
    ) -> Option<Value> {
        let run_attempt = async |peer, status| (peer, fetch(peer, status).await);
        let (mut attempts, mut start_times, mut failed_peers) = (FuturesUnordered::new(), BTreeMap::new(), Vec::new());
        let (mut hedge_time, mut hedge_count) = (Instant::now() + hedge_delay, 0);
        loop {
            let is_untried = |peer| !start_times.contains_key(&peer) && !failed_peers.contains(&peer);
            if let Some((peer, status)) = self.select_source(&get_priority, is_untried) {
                start_times.insert(peer, Instant::now());
                attempts.push(run_attempt(peer, status));
            }
            let (peer, result) = tokio::select! {
                biased;
                finished = attempts.next() => finished?,
                () = sleep_until(hedge_time), if hedge_count < MAX_HEDGE_COUNT => {
                    hedge_count += 1;
                    hedge_time = Instant::now() + hedge_delay * (1 << hedge_count);
                    // A peer that lacked the data may have finalized it since.
                    failed_peers.clear();
                    continue;
                }
            };
            let duration = start_times.remove(&peer).expect("every attempt has a start time").elapsed();
            match result {
                Ok(value) => {
                    self.end_attempt(peer, |_| duration);
                    for (peer, start_time) in start_times {
                        self.end_attempt(peer, |expected_duration| expected_duration + start_time.elapsed());
                    }
                    return Some(value);
                }
                Err(FetchError::Unavailable) => {
                    self.end_attempt(peer, |expected_duration| expected_duration + REQUEST_TIMEOUT);
                    failed_peers.push(peer);
                }
                Err(error) => {
                    self.transport.penalize_peer(peer, error.to_string());
                    self.sources.lock().retain(|source| source.peer != peer);
                }
            }
        }
    }

    fn select_source<Priority: Ord>(
        &self,
        get_priority: impl Fn(&PeerStatus) -> Option<Priority>,
        is_untried: impl Fn(PeerId) -> bool,
    ) -> Option<(PeerId, PeerStatus)> {
        let mut sources = self.sources.lock();
        let eligible =
            sources.iter_mut().filter(|source| is_untried(source.peer) && get_priority(&source.status).is_some());
        let source = eligible.min_by_key(|source| {
            (Reverse(get_priority(&source.status)), source.expected_duration * (source.open_fetch_count + 1))
        })?;
        source.open_fetch_count += 1;
        Some((source.peer, source.status))
    }

    fn end_attempt(&self, peer: PeerId, update_duration: impl FnOnce(Duration) -> Duration) {
        if let Some(source) = self.sources.lock().iter_mut().find(|source| source.peer == peer) {
            source.open_fetch_count -= 1;
            source.expected_duration = update_duration(source.expected_duration);
        }
    }
}

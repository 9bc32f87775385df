//! Fetches items in pieces from untrusted peers, with failover. See `journal/sync-state-machine.md`.
//!
//! A caller polls each item that it needs in every pass. A fetch that a pass does not poll is abandoned.

use std::{cmp::Reverse, collections::BTreeMap, task::Poll, time::Duration};

use anyhow::{Result, ensure};
use nilvara_types::{PeerId, encode};

use super::{
    SyncEffect,
    background_window::BackgroundWindow,
    protocol::{Item, MAX_PIECE_BYTES, PeerStatus, Piece, Request},
    verification::RefusedSigners,
};

/// The number of blocks or snapshot chunks that a download fetches at once.
pub const MAX_CONCURRENT_FETCHES: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Leaves space for a status request below the network's limit of 16.
const MAX_OPEN_REQUESTS_PER_PEER: u32 = 12;
const MIN_PIECE_BYTES: u32 = 8 << 10;
/// Each peer's piece size is adjusted until a piece takes this much longer than a round trip. That bounds the queue that
/// sync builds on a link of any bandwidth.
const TARGET_TRANSFER_DURATION: Duration = Duration::from_millis(500);
const MAX_PIECE_GROWTH_FACTOR: f64 = 4.0;
/// An attempt is overdue after this time, plus [`OVERDUE_FACTOR`] typical transfer durations per piece, plus round trips.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const OVERDUE_FACTOR: u32 = 3;
/// After this many pieces an honest peer's piece size has adapted, so round trips no longer dominate.
const MAX_COUNTED_ROUND_TRIPS: u32 = 8;
/// A peer can overstate an item's length, so pieces count only for an item up to this length, or up to twice that
/// of the longest verified item.
const MIN_PLAUSIBLE_BYTES: usize = 2 << 20;
/// The limit, over all fetches, on attempts that duplicate an overdue one.
const MAX_HEDGE_COUNT: usize = 4;
/// How long a peer that sent invalid data is not queried.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);
/// How long such a peer, or one that a hedge has overtaken, is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(300);

/// A connected peer.
pub struct Source {
    pub peer: PeerId,
    /// Claims no block until the peer has reported a history that agrees with this node's.
    pub status: PeerStatus,
    /// Whether the peer has claimed a height that the engine does not reach by itself.
    pub is_ahead: bool,
    /// Whether the peer has sent invalid data, or the proof of a refused history, since the node's height last rose.
    pub is_refuted: bool,
    /// Whether its last block lacked signatures that this node keeps.
    omits_signatures: bool,
    min_duration: Duration,
    /// Of the last response of any kind.
    last_duration: Option<Duration>,
    /// The duration of the last piece, or the timeout after a failure.
    expected_duration: Duration,
    piece_bytes: u32,
    open_request_count: u32,
    excluded_until: Duration,
    pub demoted_until: Duration,
}

impl Source {
    fn record_piece(&mut self, duration: Duration, byte_count: usize) {
        (self.min_duration, self.expected_duration) = (self.min_duration.min(duration), duration);
        let factor = TARGET_TRANSFER_DURATION.div_duration_f64(duration - self.min_duration);
        let estimate = (byte_count as f64 * factor.min(MAX_PIECE_GROWTH_FACTOR)) as u32;
        // A short item that arrives in time is no evidence against a larger piece.
        if factor < 1.0 || estimate > self.piece_bytes {
            self.piece_bytes = estimate.clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum AttemptState {
    /// The request for the next piece has not been sent.
    Idle,
    Waiting {
        request_id: u64,
    },
    Complete,
    Failed,
}

/// The download of one item from one peer, so that invalid data has one sender.
struct Attempt {
    peer: PeerId,
    status: PeerStatus,
    /// Later by the time that the attempt has waited for the background window.
    start_time: Duration,
    wait_start_time: Option<Duration>,
    /// The pieces that have stated a plausible length.
    piece_count: u32,
    /// The item's length according to the first piece.
    total_length: Option<u64>,
    bytes: Vec<u8>,
    state: AttemptState,
}

#[derive(Default)]
struct Fetch {
    /// By start time.
    attempts: Vec<Attempt>,
    failed_peers: Vec<PeerId>,
    is_polled: bool,
}

/// An item, and the peer if only that peer's version is of interest.
type FetchKey = (Item, Option<PeerId>);

struct OpenRequest {
    key: FetchKey,
    peer: PeerId,
    send_time: Duration,
    max_length: u32,
    is_background: bool,
}

#[derive(Default)]
pub struct Downloader {
    pub now: Duration,
    pub sources: BTreeMap<PeerId, Source>,
    pub effects: Vec<SyncEffect>,
    /// While it is set, the polled items wait for `background_window`.
    pub is_background: bool,
    background_window: BackgroundWindow,
    max_payload_bytes: u64,
    fetches: BTreeMap<FetchKey, Fetch>,
    open_requests: BTreeMap<u64, OpenRequest>,
    last_request_id: u64,
    /// Both are medians over the peers, which a minority cannot inflate.
    typical_round_trip: Duration,
    typical_transfer_duration: Duration,
    max_verified_bytes: usize,
}

impl Downloader {
    pub fn new(max_payload_bytes: u64) -> Self {
        Self { max_payload_bytes, ..Self::default() }
    }

    pub fn add_source(&mut self, peer: PeerId) {
        self.sources.entry(peer).or_insert(Source {
            peer,
            status: PeerStatus::default(),
            is_ahead: false,
            is_refuted: false,
            omits_signatures: false,
            min_duration: REQUEST_TIMEOUT,
            last_duration: None,
            expected_duration: REQUEST_TIMEOUT,
            piece_bytes: MIN_PIECE_BYTES,
            open_request_count: 0,
            excluded_until: Duration::ZERO,
            demoted_until: Duration::ZERO,
        });
    }

    pub fn remove_source(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
        self.open_requests.retain(|_, request| request.peer != peer);
        self.fetches.values_mut().for_each(|fetch| fetch.attempts.retain(|attempt| attempt.peer != peer));
    }

    pub fn handle_response(&mut self, request_id: u64, body: Option<Vec<u8>>) {
        let Some(request) = self.open_requests.remove(&request_id) else { return };
        let source = self.sources.get_mut(&request.peer).expect("a request is removed with its source");
        source.open_request_count -= 1;
        let duration = self.now - request.send_time;
        let response = body.map_or(Ok(None), |body| borsh::from_slice::<Option<Piece>>(&body));
        match (&response, request.key.0) {
            // A quick status must not restore the rank of a peer that stalls on data.
            (Ok(Some(_)), Item::Status { .. }) if source.min_duration < REQUEST_TIMEOUT => {
                source.min_duration = source.min_duration.min(duration);
            }
            (Ok(Some(_)), Item::Status { .. }) => source.record_piece(duration, 0),
            (Ok(Some(piece)), _) => source.record_piece(duration, piece.bytes.len()),
            _ => source.expected_duration = REQUEST_TIMEOUT,
        }
        source.last_duration = Some(duration);
        if request.is_background && matches!(response, Ok(Some(_))) {
            self.background_window.record_response(self.now, request.send_time, duration - source.min_duration);
        }
        self.typical_round_trip = self.compute_median(|source| source.last_duration.map(|_| source.min_duration));
        self.typical_transfer_duration =
            self.compute_median(|source| Some(source.last_duration?.saturating_sub(source.min_duration)));
        let mut attempts = self.fetches.get_mut(&request.key).into_iter().flat_map(|fetch| &mut fetch.attempts);
        let Some(attempt) = attempts.find(|attempt| attempt.state == AttemptState::Waiting { request_id }) else {
            return;
        };
        attempt.state = AttemptState::Failed;
        let Some(response) = response.transpose() else { return };
        let plausible_length = MIN_PLAUSIBLE_BYTES.max(2 * self.max_verified_bytes) as u64;
        attempt.piece_count += u32::from(response.as_ref().is_ok_and(|piece| piece.total_length <= plausible_length));
        let max_total_length = request.key.0.get_max_length(self.max_payload_bytes);
        let append_piece = |piece| attempt.append_piece(piece, request.max_length, max_total_length);
        if let Err(error) = response.map_err(Into::into).and_then(append_piece) {
            self.exclude_source(request.peer, &error);
        }
    }

    fn compute_median(&self, get_duration: impl Fn(&Source) -> Option<Duration>) -> Duration {
        let mut durations = Vec::from_iter(self.sources.values().filter_map(get_duration));
        durations.sort_unstable();
        durations.get(durations.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Returns the median of the claimed heights.
    pub fn compute_network_height(&self) -> u64 {
        let mut heights = Vec::from_iter(self.sources.values().map(|source| source.status.stored_height));
        heights.sort_unstable();
        heights.get(heights.len() / 2).copied().unwrap_or(0)
    }

    pub fn demote_source(&mut self, peer: PeerId) {
        self.sources.entry(peer).and_modify(|source| source.demoted_until = self.now + DEMOTION_DURATION);
    }

    fn exclude_source(&mut self, peer: PeerId, error: &anyhow::Error) {
        self.sources.entry(peer).and_modify(|source| source.is_refuted = true);
        if let Some(RefusedSigners { unconfirmed }) = error.downcast_ref() {
            return self.effects.extend(unconfirmed.clone().map(SyncEffect::UnconfirmedRecovery));
        }
        self.effects.push(SyncEffect::Penalize { peer, reason: format!("invalid sync response: {error}") });
        self.sources.entry(peer).and_modify(|source| {
            (source.excluded_until, source.demoted_until) =
                (self.now + EXCLUSION_DURATION, self.now + DEMOTION_DURATION);
        });
    }

    /// Fetches `item` from one peer after another until `verify_item` accepts it: by descending priority, and then by
    /// expected duration, with demoted peers last. Yields `None` once every peer that has a priority has failed.
    pub fn poll_item<Value, Priority: Ord>(
        &mut self,
        item: Item,
        get_priority: impl Fn(&Source) -> Option<Priority>,
        verify_item: impl FnMut(&[u8], &PeerStatus) -> Result<Value>,
    ) -> Poll<Option<Value>> {
        self.poll_fetch((item, None), get_priority, verify_item, |_| None)
    }

    /// Like [`Self::poll_item`], for blocks. If `needs_signatures`, a value that `is_pruned` is accepted only once no other peer
    /// is likely to have more. An honest peer may have pruned them, so that costs no penalty.
    pub fn poll_blocks<Value>(
        &mut self,
        item: Item,
        needs_signatures: bool,
        is_holder: impl Fn(&Source) -> bool,
        mut verify_item: impl FnMut(&[u8]) -> Result<Value>,
        is_pruned: impl Fn(&Value) -> bool,
    ) -> Poll<Option<Value>> {
        let get_priority =
            |source: &Source| is_holder(source).then_some(!(needs_signatures && source.omits_signatures));
        let omits_signatures = |value: &Value| needs_signatures.then(|| is_pruned(value));
        self.poll_fetch((item, None), get_priority, |bytes, _| verify_item(bytes), omits_signatures)
    }

    /// Like [`Self::poll_item`], from `peer` alone.
    pub fn poll_peer_item<Value>(
        &mut self,
        peer: PeerId,
        item: Item,
        mut verify_item: impl FnMut(&[u8]) -> Result<Value>,
    ) -> Poll<Option<Value>> {
        self.poll_fetch(
            (item, Some(peer)),
            |source| (source.peer == peer).then_some(()),
            |bytes, _| verify_item(bytes),
            |_| None,
        )
    }

    fn poll_fetch<Value, Priority: Ord>(
        &mut self,
        key: FetchKey,
        get_priority: impl Fn(&Source) -> Option<Priority>,
        mut verify_item: impl FnMut(&[u8], &PeerStatus) -> Result<Value>,
        omits_signatures: impl Fn(&Value) -> Option<bool>,
    ) -> Poll<Option<Value>> {
        let mut fetch = self.fetches.remove(&key).unwrap_or_default();
        let has_ended = |attempt: &mut Attempt| matches!(attempt.state, AttemptState::Complete | AttemptState::Failed);
        for attempt in Vec::from_iter(fetch.attempts.extract_if(.., has_ended)) {
            fetch.failed_peers.push(attempt.peer);
            match (attempt.state == AttemptState::Complete).then(|| verify_item(&attempt.bytes, &attempt.status)) {
                Some(Ok(value)) => {
                    if let Some(is_pruned) = omits_signatures(&value) {
                        self.sources.entry(attempt.peer).and_modify(|source| source.omits_signatures = is_pruned);
                        let is_better = |source: &Source| {
                            !source.omits_signatures
                                && source.demoted_until <= self.now
                                && get_priority(source).is_some()
                                && self.is_untried(&fetch, source)
                        };
                        if is_pruned && self.sources.values().any(is_better) {
                            // This peer is asked again if the others fail.
                            fetch.failed_peers.pop();
                            continue;
                        }
                    }
                    self.max_verified_bytes = self.max_verified_bytes.max(attempt.bytes.len());
                    for slower in fetch.attempts.iter().filter(|other| other.start_time < attempt.start_time) {
                        self.demote_source(slower.peer);
                    }
                    return Poll::Ready(Some(value));
                }
                Some(Err(error)) => self.exclude_source(attempt.peer, &error),
                None => {}
            }
        }
        match fetch.attempts.iter().position(|attempt| !self.is_overdue(attempt)) {
            // The link has turned out to be slow for every peer, so the later attempts only add load.
            Some(index) => fetch.attempts.truncate(index + 1),
            None if !self.admit_request() => {}
            None if !self.start_attempt(&mut fetch, key, get_priority) && fetch.attempts.is_empty() => {
                return Poll::Ready(None);
            }
            None => {}
        }
        for attempt in fetch.attempts.iter_mut().filter(|attempt| attempt.state == AttemptState::Idle) {
            let wait_start_time = *attempt.wait_start_time.get_or_insert(self.now);
            if self.admit_request() {
                (attempt.start_time, attempt.wait_start_time) =
                    (attempt.start_time + (self.now - wait_start_time), None);
                self.request_piece(key, attempt);
            }
        }
        self.fetches.insert(key, Fetch { is_polled: true, ..fetch });
        Poll::Pending
    }

    /// An overdue request takes no space in the window, so that a silent peer cannot close it.
    fn admit_request(&mut self) -> bool {
        let min_send_time = self.now.saturating_sub(HEDGE_DELAY + self.typical_round_trip);
        let requests =
            self.open_requests.values().filter(|request| request.is_background && request.send_time >= min_send_time);
        !self.is_background
            || self.background_window.admit_request(requests.map(|request| u64::from(request.max_length)).sum())
    }

    fn is_overdue(&self, attempt: &Attempt) -> bool {
        let allowance = HEDGE_DELAY
            + self.typical_round_trip * (OVERDUE_FACTOR + attempt.piece_count.min(MAX_COUNTED_ROUND_TRIPS))
            + self.typical_transfer_duration * OVERDUE_FACTOR * (attempt.piece_count + 1);
        attempt.wait_start_time.unwrap_or(self.now) >= attempt.start_time + allowance
    }

    fn is_untried(&self, fetch: &Fetch, source: &Source) -> bool {
        source.excluded_until <= self.now
            && !fetch.failed_peers.contains(&source.peer)
            && fetch.attempts.iter().all(|attempt| attempt.peer != source.peer)
    }

    /// Starts an attempt if the limits allow it. Returns whether any untried peer is eligible.
    fn start_attempt<Priority: Ord>(
        &self,
        fetch: &mut Fetch,
        key: FetchKey,
        get_priority: impl Fn(&Source) -> Option<Priority>,
    ) -> bool {
        let is_eligible = |source: &&Source| get_priority(source).is_some() && self.is_untried(fetch, source);
        let get_rank = |source: &&Source| {
            (
                source.demoted_until > self.now,
                Reverse(get_priority(source)),
                source.expected_duration * (source.open_request_count + 1),
            )
        };
        let eligible: Vec<_> = self.sources.values().filter(is_eligible).collect();
        let has_capacity = |source: &&Source| key.1.is_some() || source.open_request_count < MAX_OPEN_REQUESTS_PER_PEER;
        let hedge_count: usize = self.fetches.values().map(|other| other.attempts.len().saturating_sub(1)).sum();
        let is_at_limit = hedge_count + fetch.attempts.len() > MAX_HEDGE_COUNT;
        if let Some(&Source { peer, status, .. }) = eligible.iter().copied().filter(has_capacity).min_by_key(get_rank)
            && (fetch.attempts.len() != 1 || !is_at_limit)
        {
            // An overdue hedge is replaced, so that faulty peers cannot hold all of them.
            fetch.failed_peers.extend(fetch.attempts.pop_if(|_| is_at_limit).map(|attempt| attempt.peer));
            let (start_time, state) = (self.now, AttemptState::Idle);
            fetch.attempts.push(Attempt {
                peer,
                status,
                start_time,
                wait_start_time: None,
                piece_count: 0,
                total_length: None,
                bytes: Vec::new(),
                state,
            });
        }
        !eligible.is_empty()
    }

    fn request_piece(&mut self, key: FetchKey, attempt: &mut Attempt) {
        let run_count = 1 + self.fetches.keys().filter(|(item, _)| matches!(item, Item::Blocks { .. })).count();
        let source = self.sources.get_mut(&attempt.peer).expect("an attempt is removed with its source");
        source.open_request_count += 1;
        self.last_request_id += 1;
        let (id, peer, is_background) = (self.last_request_id, attempt.peer, self.is_background);
        let max_piece_bytes =
            if is_background { self.background_window.get_piece_bytes(run_count) } else { MAX_PIECE_BYTES };
        let max_length = source.piece_bytes.min(max_piece_bytes).max(MIN_PIECE_BYTES);
        let item = if key.1.is_some() { key.0 } else { key.0.limit_heights(attempt.status.stored_height) };
        let body = encode(&Request { item, offset: attempt.bytes.len() as u64, max_length });
        attempt.state = AttemptState::Waiting { request_id: id };
        self.open_requests.insert(id, OpenRequest { key, peer, send_time: self.now, max_length, is_background });
        self.effects.push(SyncEffect::Request { id, peer, body, timeout: REQUEST_TIMEOUT });
    }

    /// Abandons the fetches that have not been polled since the previous call.
    pub fn end_pass(&mut self) {
        self.fetches.retain(|_, fetch| std::mem::take(&mut fetch.is_polled));
    }
}

impl Attempt {
    fn append_piece(&mut self, piece: Piece, max_length: u32, max_total_length: u64) -> Result<()> {
        let Piece { total_length, bytes } = piece;
        ensure!(total_length <= max_total_length, "total_length is {total_length}, the limit is {max_total_length}");
        // An honest peer's blocks and proofs change when it compacts or repairs them.
        if *self.total_length.get_or_insert(total_length) != total_length {
            self.state = AttemptState::Failed;
            return Ok(());
        }
        let remaining_length = total_length.checked_sub(self.bytes.len() as u64);
        let has_expected_length =
            remaining_length.is_some_and(|length| length.min(max_length.into()) == bytes.len() as u64);
        ensure!(has_expected_length, "a piece of {} bytes does not match the requested range", bytes.len());
        self.bytes.extend(bytes);
        self.state = if self.bytes.len() as u64 == total_length { AttemptState::Complete } else { AttemptState::Idle };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pruned_block_is_accepted_only_if_no_peer_has_its_signatures() {
        // Each peer serves a pruned block, a full one or none.
        for (answers, expected) in [([Some(true), None, Some(false)], false), ([Some(true), None, Some(true)], true)] {
            let mut downloader = Downloader::new(0);
            (0..3).for_each(|index| downloader.add_source(PeerId(index)));
            let result = (0..10).find_map(|_| {
                let decode_item = |bytes: &[u8]| Ok(borsh::from_slice::<bool>(bytes)?);
                let polled =
                    downloader.poll_blocks(Item::Block { height: 1 }, true, |_| true, decode_item, |flag| *flag);
                for effect in std::mem::take(&mut downloader.effects) {
                    let SyncEffect::Request { id, peer, .. } = effect else { panic!("a peer was penalized") };
                    let piece = answers[peer.0 as usize].map(|flag| Piece::from_item(&encode(&flag), 0..1));
                    downloader.handle_response(id, Some(encode(&piece)));
                }
                polled.is_ready().then_some(polled)
            });
            assert_eq!(result, Some(Poll::Ready(Some(expected))));
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn pieces_grow_again_after_the_round_trip_has_risen() {
        let mut downloader = Downloader::new(0);
        downloader.add_source(PeerId(0));
        let source = downloader.sources.get_mut(&PeerId(0)).unwrap();
        // The link carries 25 Mbit/s.
        let mut fetch_pieces = |round_trip: Duration| {
            for _ in 0..100 {
                let byte_count = source.piece_bytes;
                source.record_piece(round_trip + Duration::from_nanos(320) * byte_count, byte_count as usize);
            }
            source.piece_bytes
        };
        assert!(fetch_pieces(Duration::from_millis(10)) > 1 << 20);
        let piece_bytes = fetch_pieces(Duration::from_millis(810));
        assert!(piece_bytes > 1 << 20, "known issue: pieces have {piece_bytes} bytes");
    }
}

//! Fetches items in pieces from untrusted peers: each byte once, at the link's rate, and behind live traffic.
//!
//! - Every piece waits for the [windows](super::request_window) of the downlink and of its peer.
//! - One attempt at a time downloads an item. If that takes long, a hedge asks a further peer for one piece, which shows that peer's rate
//!   and the item's length. It takes over only if it would finish in half of the time.
//! - An attempt that stays below a minimum rate fails, also if no other peer claims the item.
//!
//! A caller polls each item that it needs in every pass, the most urgent first. A fetch that a pass does not poll is abandoned.
//! See `journal/sync-rate.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    mem::{Discriminant, discriminant},
    task::Poll,
    time::Duration,
};

use anyhow::Result;
use nilvara_types::{PeerId, encode};

use super::{
    SyncEffect,
    attempt::Attempt,
    protocol::{Item, MAX_PIECE_BYTES, PeerStatus, Piece, Request},
    request_window::{DOWNLINK_LIMITS, PEER_LIMITS, RequestWindow},
    verification::RefusedSigners,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Leaves space for status requests below the network's limit of 16.
const MAX_OPEN_REQUESTS_PER_PEER: usize = 12;
const MIN_PIECE_BYTES: u64 = 8 << 10;
/// A request is overdue after this time, plus [`OVERDUE_FACTOR`] times the typical duration of a response.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const OVERDUE_FACTOR: u32 = 3;
/// These explain the delay of a response without a queue on the path.
const MAX_RETRANSMISSION_COUNT: u32 = 3;
const MAX_ANSWER_DURATION: Duration = Duration::from_millis(200);
const MAX_SMOOTHING_ERROR: Duration = Duration::from_millis(40);
/// Bounds the memory of one fetch.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The minimum rate: an attempt has [`REQUEST_TIMEOUT`], and the time after which a request is overdue for each of these bytes.
const MIN_BYTES_PER_OVERDUE_DURATION: u64 = 16 << 10;
/// A longer time between two passes is a pause of this node, which does not count against a peer.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a peer that sent invalid data is not queried, and how long a peer below the minimum rate is no source of items.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);
/// How long such a peer, or one that a hedge has overtaken, is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(300);

/// An item, and the peer if only that peer's version is of interest.
type FetchKey = (Item, Option<PeerId>);

struct OpenRequest {
    key: FetchKey,
    send_time: Duration,
    /// What it takes of the windows.
    byte_count: u64,
}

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
    /// The shortest response since sync last left the link idle.
    round_trip: Option<Duration>,
    /// The same for packets, and their latest round trip.
    packet_round_trips: Option<(Duration, Duration)>,
    /// Of the last response of any kind.
    last_duration: Option<Duration>,
    /// The duration of the last piece, or the timeout after a failure.
    expected_duration: Duration,
    window: RequestWindow,
    /// By id, and so by age.
    open_requests: BTreeMap<u64, OpenRequest>,
    excluded_until: Duration,
    suspended_until: Duration,
    pub demoted_until: Duration,
}

impl Source {
    fn count_open_bytes(&self) -> u64 {
        self.open_requests.values().map(|request| request.byte_count).sum()
    }

    /// Returns how much of a response's `delay` beyond the round trip is a queue. Only packets tell a queue from a retransmission.
    fn estimate_queueing_delay(&self, delay: Duration) -> Duration {
        let Some((shortest, latest)) = self.packet_round_trips else { return delay };
        // Their round trip is smoothed, and so lags behind a growing queue.
        let packet_delay = (latest - shortest) + (latest - shortest).min(MAX_SMOOTHING_ERROR);
        // A longer delay is a queue within the peer's transport.
        delay.min(packet_delay).max(delay.saturating_sub(MAX_RETRANSMISSION_COUNT * latest + MAX_ANSWER_DURATION))
    }

    fn has_space(&self) -> bool {
        self.open_requests.len() < MAX_OPEN_REQUESTS_PER_PEER && self.window.has_space(self.count_open_bytes())
    }
}

#[derive(Default)]
struct Fetch {
    /// Only the first requests further pieces.
    attempts: Vec<Attempt>,
    failed_peers: Vec<PeerId>,
    /// The time for which it has waited for peers since its last attempt started.
    wait_duration: Duration,
    hedge_count: u32,
    poll_time: Option<Duration>,
    /// Whether only the downlink's window has held it up since then.
    awaits_downlink: bool,
    is_polled: bool,
}

pub struct Downloader {
    pub now: Duration,
    pub sources: BTreeMap<PeerId, Source>,
    pub effects: Vec<SyncEffect>,
    downlink_window: RequestWindow,
    /// Whether a fetch without an open request has waited for that window in the last pass. The others then get one piece each.
    is_contended: bool,
    /// When the last request for anything but a status was sent or answered.
    data_time: Duration,
    max_payload_bytes: u64,
    fetches: BTreeMap<FetchKey, Fetch>,
    last_request_id: u64,
    /// Both are medians over the peers, which a minority cannot inflate.
    typical_round_trip: Duration,
    typical_duration: Duration,
    /// By kind of item, the last length that a peer has stated.
    recent_lengths: HashMap<Discriminant<Item>, u64>,
}

fn is_status(key: FetchKey) -> bool {
    matches!(key.0, Item::Status { .. })
}

impl Downloader {
    pub fn new(max_payload_bytes: u64) -> Self {
        Self {
            now: Duration::ZERO,
            sources: BTreeMap::new(),
            effects: Vec::new(),
            downlink_window: RequestWindow::new(DOWNLINK_LIMITS),
            is_contended: false,
            data_time: Duration::ZERO,
            max_payload_bytes,
            fetches: BTreeMap::new(),
            last_request_id: 0,
            typical_round_trip: Duration::ZERO,
            typical_duration: Duration::ZERO,
            recent_lengths: HashMap::new(),
        }
    }

    pub fn add_source(&mut self, peer: PeerId) {
        self.sources.entry(peer).or_insert(Source {
            peer,
            status: PeerStatus::default(),
            is_ahead: false,
            is_refuted: false,
            omits_signatures: false,
            round_trip: None,
            packet_round_trips: None,
            last_duration: None,
            expected_duration: REQUEST_TIMEOUT,
            window: RequestWindow::new(PEER_LIMITS),
            open_requests: BTreeMap::new(),
            excluded_until: Duration::ZERO,
            suspended_until: Duration::ZERO,
            demoted_until: Duration::ZERO,
        });
    }

    pub fn remove_source(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
        self.fetches.values_mut().for_each(|fetch| fetch.attempts.retain(|attempt| attempt.peer != peer));
    }

    pub fn record_packet_round_trip(&mut self, peer: PeerId, round_trip: Duration) {
        let is_link_idle = self.now > self.data_time + REQUEST_TIMEOUT;
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let (shortest, previous) = source.packet_round_trips.unwrap_or((round_trip, round_trip));
        source.packet_round_trips = Some((round_trip.min(if is_link_idle { previous } else { shortest }), round_trip));
    }

    pub fn handle_response(&mut self, request_id: u64, body: Option<Vec<u8>>) {
        let take_request = |source: &mut Source| Some((source.peer, source.open_requests.remove(&request_id)?));
        let Some((peer, request)) = self.sources.values_mut().find_map(take_request) else { return };
        let response = body.map_or(Ok(None), |body| borsh::from_slice::<Option<Piece>>(&body));
        let piece = response.as_ref().ok().and_then(Option::as_ref);
        self.record_duration(peer, &request, piece);
        if let Some(piece) = piece {
            self.recent_lengths.insert(discriminant(&request.key.0), piece.total_length);
        }
        let mut attempts = self.fetches.get_mut(&request.key).into_iter().flat_map(|fetch| &mut fetch.attempts);
        let Some(attempt) = attempts.find(|attempt| attempt.awaits_response(request_id) && !attempt.has_failed) else {
            return;
        };
        let (duration, max_length) =
            (self.now - request.send_time, request.key.0.get_max_length(self.max_payload_bytes));
        let add_piece = |piece| attempt.add_piece(request_id, piece, duration, max_length);
        let result = response.transpose().map(|response| response.map_err(Into::into).and_then(add_piece));
        attempt.has_failed |= !matches!(result, Some(Ok(())));
        if let Some(Err(error)) = result {
            self.exclude_source(peer, &error);
        }
    }

    fn record_duration(&mut self, peer: PeerId, request: &OpenRequest, piece: Option<&Piece>) {
        let (now, duration) = (self.now, self.now - request.send_time);
        let is_link_idle =
            is_status(request.key) && self.data_time < request.send_time && self.count_open_bytes(Duration::ZERO) == 0;
        let source = self.sources.get_mut(&peer).expect("a request is removed with its source");
        let previous_duration = source.last_duration.replace(duration);
        if let Some(piece) = piece {
            // A quick status must not restore the rank of a peer that stalls on data.
            if !is_status(request.key) || source.round_trip.is_none() {
                source.expected_duration = duration;
            }
            let bound = if is_link_idle { previous_duration } else { source.round_trip };
            let round_trip = *source.round_trip.insert(duration.min(bound.unwrap_or(duration)));
            if !is_status(request.key) {
                let delay = source.estimate_queueing_delay(duration - round_trip);
                for window in [&mut source.window, &mut self.downlink_window] {
                    window.record_response(
                        now,
                        request.send_time,
                        round_trip,
                        delay,
                        request.byte_count.min(piece.bytes.len() as u64),
                    );
                }
                self.data_time = now;
            }
            source.window.restart_if_unused(now, round_trip);
        } else {
            source.expected_duration = REQUEST_TIMEOUT;
        }
        self.typical_round_trip = self.compute_median(|source| source.round_trip);
        self.typical_duration = self.compute_median(|source| source.last_duration);
        self.downlink_window.restart_if_unused(now, self.typical_round_trip);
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
        self.sources.entry(peer).and_modify(|source| source.excluded_until = self.now + EXCLUSION_DURATION);
        self.demote_source(peer);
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

    /// Like [`Self::poll_item`], from `peer` alone. The search for other histories uses it, and does not wait for the downlink's window.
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
        self.advance_timers(&mut fetch, key.0);
        let has_ended = |attempt: &mut Attempt| attempt.is_complete() || attempt.has_failed;
        for attempt in Vec::from_iter(fetch.attempts.extract_if(.., has_ended)) {
            fetch.failed_peers.push(attempt.peer);
            match attempt.is_complete().then(|| verify_item(&attempt.bytes, &attempt.status)) {
                Some(Ok(value)) => {
                    if let Some(is_pruned) = omits_signatures(&value) {
                        self.sources.entry(attempt.peer).and_modify(|source| source.omits_signatures = is_pruned);
                        let is_better = |source: &Source| {
                            !source.omits_signatures
                                && source.demoted_until <= self.now
                                && get_priority(source).is_some()
                                && self.is_untried(&fetch, key, source)
                        };
                        if is_pruned && self.sources.values().any(is_better) {
                            // This peer is asked again if the others fail.
                            fetch.failed_peers.pop();
                            continue;
                        }
                    }
                    let min_duration = self.get_overdue_duration().max(attempt.busy_duration);
                    for slower in fetch.attempts.iter().filter(|other| other.busy_duration > min_duration) {
                        self.demote_source(slower.peer);
                    }
                    return Poll::Ready(Some(value));
                }
                Some(Err(error)) => self.exclude_source(attempt.peer, &error),
                None => {}
            }
        }
        self.select_attempt(&mut fetch);
        fetch.awaits_downlink = false;
        if self.needs_attempt(&fetch) && !self.start_attempt(&mut fetch, key, get_priority) && fetch.attempts.is_empty()
        {
            return Poll::Ready(None);
        }
        if let Some(attempt) = fetch.attempts.first_mut() {
            let is_limited = key.1.is_none() && self.is_contended;
            while attempt.has_unrequested_piece()
                && !(is_limited && attempt.has_open_request())
                && self.sources[&attempt.peer].has_space()
            {
                if !self.has_downlink_space(key) {
                    fetch.awaits_downlink = true;
                    break;
                }
                self.request_piece(key, attempt, self.get_piece_bytes(attempt.peer));
            }
            fetch.awaits_downlink &= !attempt.has_open_request();
        }
        self.fetches.insert(key, Fetch { is_polled: true, ..fetch });
        Poll::Pending
    }

    fn get_overdue_duration(&self) -> Duration {
        HEDGE_DELAY + OVERDUE_FACTOR * self.typical_duration
    }

    /// Adds the time since the last pass, and fails the attempts that are below the minimum rate.
    fn advance_timers(&mut self, fetch: &mut Fetch, item: Item) {
        let elapsed = (self.now - fetch.poll_time.replace(self.now).unwrap_or(self.now)).min(MAX_PASS_INTERVAL);
        let wait_duration = if fetch.awaits_downlink { Duration::ZERO } else { elapsed };
        fetch.wait_duration += wait_duration;
        for (index, attempt) in fetch.attempts.iter_mut().enumerate() {
            if !attempt.has_open_request() {
                attempt.silent_duration += if index == 0 { wait_duration } else { Duration::ZERO };
                continue;
            }
            attempt.busy_duration += elapsed;
            attempt.silent_duration += elapsed;
            // A peer can overstate an item's length, so only the usual length earns time.
            let byte_count = (attempt.bytes.len() as u64).min(item.get_usual_length());
            let earned_duration =
                self.get_overdue_duration() * (1 + byte_count / MIN_BYTES_PER_OVERDUE_DURATION) as u32;
            if attempt.busy_duration > REQUEST_TIMEOUT + earned_duration {
                attempt.has_failed = true;
                self.sources.entry(attempt.peer).and_modify(|source| {
                    source.suspended_until = self.now + EXCLUSION_DURATION;
                });
                self.demote_source(attempt.peer);
            }
        }
    }

    /// Moves an attempt to the front if it would finish in half of the first one's time. The others are sorted by that time.
    fn select_attempt(&self, fetch: &mut Fetch) {
        let estimate_seconds = |attempt: &Attempt| attempt.estimate_remaining_seconds(self.get_overdue_duration());
        let Some((first, others)) = fetch.attempts.split_first_mut() else { return };
        others.sort_by(|left, right| estimate_seconds(left).total_cmp(&estimate_seconds(right)));
        if let Some(best) = others.first_mut().filter(|best| 2.0 * estimate_seconds(best) < estimate_seconds(first)) {
            std::mem::swap(first, best);
        }
    }

    fn needs_attempt(&self, fetch: &Fetch) -> bool {
        let Some(attempt) = fetch.attempts.first() else { return true };
        let overdue_duration = self.get_overdue_duration();
        let remaining_seconds = attempt.estimate_remaining_seconds(overdue_duration);
        // While other items fill the link, each of them is slow, and a quicker peer would gain nothing.
        let factor = if self.is_contended && remaining_seconds.is_finite() { 1 + fetch.hedge_count } else { 1 };
        fetch.wait_duration >= overdue_duration * factor && remaining_seconds > overdue_duration.as_secs_f64()
    }

    /// Returns the bytes of the requests to all peers from `min_send_time` on.
    fn count_open_bytes(&self, min_send_time: Duration) -> u64 {
        let requests = self.sources.values().flat_map(|source| source.open_requests.values());
        requests.filter(|request| request.send_time >= min_send_time).map(|request| request.byte_count).sum()
    }

    /// An overdue request takes no space in the downlink's window, so that a silent peer cannot close it.
    fn has_downlink_space(&self, key: FetchKey) -> bool {
        let min_send_time = self.now.saturating_sub(self.get_overdue_duration());
        key.1.is_some() || self.downlink_window.has_space(self.count_open_bytes(min_send_time))
    }

    fn is_untried(&self, fetch: &Fetch, key: FetchKey, source: &Source) -> bool {
        source.excluded_until <= self.now
            && (key.1.is_some() || source.suspended_until <= self.now)
            && !fetch.failed_peers.contains(&source.peer)
            && fetch.attempts.iter().all(|attempt| attempt.peer != source.peer)
    }

    /// Starts an attempt if the windows allow it. Returns whether any untried peer is eligible.
    fn start_attempt<Priority: Ord>(
        &mut self,
        fetch: &mut Fetch,
        key: FetchKey,
        get_priority: impl Fn(&Source) -> Option<Priority>,
    ) -> bool {
        let overdue_duration = self.get_overdue_duration();
        let is_eligible = |source: &&Source| get_priority(source).is_some() && self.is_untried(fetch, key, source);
        let get_rank = |source: &&Source| {
            let mut data_requests = source.open_requests.values().filter(|request| !is_status(request.key));
            (
                data_requests.next().is_some_and(|request| self.now >= request.send_time + overdue_duration),
                source.demoted_until > self.now,
                !source.has_space() && fetch.wait_duration >= overdue_duration,
                Reverse(get_priority(source)),
                !source.has_space(),
                source.expected_duration * (source.open_requests.len() as u32 + 1),
            )
        };
        let Some(source) = self.sources.values().filter(is_eligible).min_by_key(get_rank) else { return false };
        if !is_status(key) && !source.has_space() {
            return true;
        }
        if !self.has_downlink_space(key) {
            fetch.awaits_downlink = fetch.attempts.is_empty();
            return true;
        }
        let (mut attempt, is_hedge) = (Attempt::new(source.peer, source.status), !fetch.attempts.is_empty());
        let piece_bytes = self.get_piece_bytes(source.peer);
        let max_length = match self.recent_lengths.get(&discriminant(&key.0)) {
            _ if is_hedge && self.is_contended => 0,
            // A short item takes one round trip, and little of the windows.
            Some(&length) if !is_hedge && length < 3 * piece_bytes => (3 * length / 2).min(3 * piece_bytes),
            _ => piece_bytes,
        };
        self.request_piece(key, &mut attempt, max_length);
        let is_full = fetch.attempts.len() == MAX_ATTEMPT_COUNT;
        fetch.failed_peers.extend(fetch.attempts.pop_if(|_| is_full).map(|slowest| slowest.peer));
        fetch.attempts.push(attempt);
        (fetch.wait_duration, fetch.hedge_count) = (Duration::ZERO, fetch.hedge_count + u32::from(is_hedge));
        true
    }

    fn get_piece_bytes(&self, peer: PeerId) -> u64 {
        self.sources[&peer].window.get_piece_bytes().min(self.downlink_window.get_piece_bytes())
    }

    fn request_piece(&mut self, key: FetchKey, attempt: &mut Attempt, max_length: u64) {
        self.last_request_id += 1;
        let (id, peer) = (self.last_request_id, attempt.peer);
        let source = self.sources.get_mut(&peer).expect("an attempt is removed with its source");
        let range = attempt.add_request(id, max_length.clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES.into()));
        let (offset, length) = (range.start, range.end - range.start);
        let byte_count = if is_status(key) { 0 } else { length };
        source.open_requests.insert(id, OpenRequest { key, send_time: self.now, byte_count });
        if !is_status(key) {
            self.data_time = self.now;
        }
        let item = if key.1.is_some() { key.0 } else { key.0.limit_heights(attempt.status.stored_height) };
        let body = encode(&Request { item, offset, max_length: length as u32 });
        self.effects.push(SyncEffect::Request { id, peer, body, timeout: REQUEST_TIMEOUT });
    }

    /// Abandons the fetches that have not been polled since the previous call.
    pub fn end_pass(&mut self) {
        self.fetches.retain(|_, fetch| std::mem::take(&mut fetch.is_polled));
        self.is_contended = self.fetches.values().any(|fetch| fetch.awaits_downlink);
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
}

//! Schedules the download of one payload's missing transactions over all peers.
//!
//! Each chunk is requested from a peer that has verified it, nearest peers first, within a window per peer. A peer with
//! an overdue request gets no further ones, and its chunks go to other peers. If little is missing, it is also
//! requested in advance from the peer that sent the manifest and from one nearby peer, which answer as soon as they can.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{Hash, Transaction};
use rand::seq::SliceRandom;

use super::{assembly::Assembly, key_fetch::KeyFetch};
use crate::{
    context::{Context, Slot, SlotSet},
    gossip::Gossip,
    interface::Event,
    wire::{
        batch::Item,
        frame::{ChunkRequest, Frame, PayloadFrame},
        manifest::Availability,
    },
};

/// The initial limit on one peer's unanswered requests, over all payloads. A timely response raises it by one,
/// and a late one lowers it, so that requests do not queue at a busy peer or in this node's sockets.
const INITIAL_WINDOW: usize = 8;
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 64;
/// Added to one and a half round trips to give the time after which a response is late.
const QUEUEING_MARGIN: Duration = Duration::from_millis(40);
/// The limit on one peer's unanswered requests for a payload that is mostly cached.
pub const MAX_SMALL_REQUESTS: usize = 512;
/// Added to two round trips to give the time after which a request is overdue.
const OVERDUE_MARGIN: Duration = Duration::from_millis(250);
/// Above this queueing delay, a request asks for part of a chunk, because a whole one would exceed the send window.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(180);
const MAX_SLOW_LINK_TRANSACTIONS: usize = 64;
/// After this time without its keys, a whole chunk is requested.
const KEY_TIMEOUT: Duration = Duration::from_secs(3);
/// After this time a request is dropped, and can be repeated to the same peer.
const REQUEST_LIFETIME: Duration = Duration::from_secs(12);
/// While bandwidth is limited, the timeouts of a slow link or an older fetch grow by this plus twice its age.
const SLOW_FETCH_AGE: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(10);
/// An older fetch behind a full downlink pauses the gossip of transactions to this node.
const STARVATION_AGE: Duration = Duration::from_secs(1);
/// A starved node requests nothing for a block while it awaits this many transactions of lower ones, which it needs first.
const MAX_STARVED_AWAITED_COUNT: usize = 128;
/// A small request is repeated to a nearer peer if that saves at least this time.
const MIN_HEDGE_GAIN: Duration = Duration::from_millis(20);
/// A more distant peer is not asked in advance, unless it has sent the manifest.
const MAX_NEARBY_ROUND_TRIP: Duration = Duration::from_millis(70);
/// The time without a request in flight after which the next peer is queried. Doubles with each pass over the peers.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_QUERY_INTERVAL: Duration = Duration::from_millis(1600);

struct Request {
    chunk_request: ChunkRequest,
    /// `None` while the peer has not claimed to have the chunk.
    overdue_time: Option<Duration>,
    send_time: Duration,
}

struct Provider {
    availability: Option<Availability>,
    requests: BTreeMap<usize, Request>,
    response_count: usize,
    window: usize,
    /// Whether a request has ended overdue since the last response.
    has_timed_out: bool,
    is_faulty: bool,
}

impl Default for Provider {
    fn default() -> Self {
        let requests = BTreeMap::new();
        Self {
            availability: None,
            requests,
            response_count: 0,
            window: INITIAL_WINDOW,
            has_timed_out: false,
            is_faulty: false,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct ChunkTimes {
    expected_time: Duration,
    overdue_time: Duration,
}

pub struct PayloadFetch {
    pub assembly: Option<Assembly>,
    pub key_fetch: KeyFetch,
    block: Hash,
    /// The peer that sent the manifest or, before that, the block.
    source: Option<Slot>,
    /// A further peer that is asked in advance.
    nearby_slot: Option<Slot>,
    providers: BTreeMap<Slot, Provider>,
    /// The chunks in a random order, so that neighbors download different ones first and then exchange them.
    chunks: Vec<(usize, ChunkTimes)>,
    queried_slots: SlotSet,
    query_interval: Duration,
    query_time: Duration,
    start_time: Duration,
    manifest_time: Duration,
}

impl PayloadFetch {
    pub fn new(now: Duration, block: Hash, source: Option<Slot>) -> Self {
        Self {
            assembly: None,
            key_fetch: KeyFetch::default(),
            block,
            source,
            nearby_slot: None,
            providers: BTreeMap::new(),
            chunks: Vec::new(),
            queried_slots: SlotSet::default(),
            query_interval: QUERY_INTERVAL,
            query_time: now + QUERY_INTERVAL,
            start_time: now,
            manifest_time: now,
        }
    }

    pub fn log_completion(&self, now: Duration) {
        tracing::debug!(
            hash = %self.block,
            manifest_ms = (self.manifest_time - self.start_time).as_millis(),
            total_ms = (now - self.start_time).as_millis(),
            missed_count = self.assembly.as_ref().map(|assembly| assembly.missed_key_count),
            response_count = self.providers.values().map(|provider| provider.response_count).sum::<usize>(),
            "fetched payload"
        );
    }

    pub fn set_assembly(&mut self, context: &mut Context, slot: Slot, assembly: Assembly) {
        let assembly = self.assembly.insert(assembly);
        self.chunks = (0..assembly.get_chunk_count()).map(|index| (index, ChunkTimes::default())).collect();
        self.chunks.shuffle(&mut context.rng);
        (self.source, self.manifest_time) = (Some(slot), context.now);
        self.providers.entry(slot).or_default();
    }

    pub fn set_availability(&mut self, slot: Slot, availability: Availability) {
        self.providers.entry(slot).or_default().availability = Some(availability);
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.providers.remove(&slot);
        self.queried_slots.remove(slot);
        self.key_fetch.remove_peer(slot);
        self.source.take_if(|source| *source == slot);
        self.nearby_slot.take_if(|nearby_slot| *nearby_slot == slot);
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip<Transaction>,
        slot: Slot,
        first_index: u32,
        mut transactions: Vec<Transaction>,
    ) {
        let (Some(assembly), Some(provider)) = (&mut self.assembly, self.providers.get_mut(&slot)) else { return };
        let chunk_index = first_index as usize >> assembly.manifest.chunk_exponent;
        // A response of another length may answer an expired request.
        let has_same_length =
            |_: &usize, request: &mut Request| request.chunk_request.offsets.len() == transactions.len();
        let Some((_, request)) = provider.requests.extract_if(chunk_index..=chunk_index, has_same_length).next() else {
            return;
        };
        gossip.cache.prefetch_entries(transactions.iter().map(|item| item.compute_item_id()));
        for transaction in &mut transactions {
            // The cached value may carry the verified flag.
            let entry = gossip.cache.get(transaction.compute_item_id());
            if let Some(entry) = entry.filter(|entry| entry.item == *transaction) {
                *transaction = entry.item.clone();
            }
        }
        let previous_count = assembly.verified_chunk_count;
        if assembly.apply_response(&request.chunk_request, &transactions) {
            provider.response_count += 1;
            provider.has_timed_out = false;
            let is_late = context.now > request.send_time + context.get_round_trip(slot) * 3 / 2 + QUEUEING_MARGIN;
            let window = if is_late { provider.window - 1 } else { provider.window + 1 };
            provider.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        } else {
            provider.is_faulty = true;
            context.penalize_peer(slot, "a chunk does not match its Merkle root");
        }
        if assembly.verified_chunk_count == previous_count {
            if let Some((_, times)) = self.chunks.iter_mut().find(|(index, _)| *index == chunk_index) {
                *times = ChunkTimes::default();
            }
            // Part of a chunk is as unverified as gossip. Caching it saves its download by gossip and for a rival.
            for transaction in transactions.iter().filter(|_| !provider.is_faulty) {
                gossip.distinct_count += u64::from(gossip.cache.get_or_insert(context.now, transaction).1);
            }
            return;
        }
        transactions.retain(|transaction| gossip.cache.insert_included(context.now, transaction));
        gossip.distinct_count += transactions.len() as u64;
        if !transactions.is_empty() {
            context.deliver_event(Event::PayloadChunk { block: self.block, transactions });
        }
    }

    /// Sends the due requests. `request_counts` holds each peer's requests for the payloads of lower blocks, and
    /// `awaited_count` the transactions in those that are not overdue.
    pub fn poll(&mut self, context: &mut Context, request_counts: &mut [usize], awaited_count: &mut usize) {
        if context.now >= self.start_time + STARVATION_AGE + 2 * context.get_path_excess()
            && context.has_slow_downlink()
        {
            context.record_starvation();
        }
        if let Some(assembly) = &self.assembly {
            let slots = if assembly.lacks_keys() {
                SlotSet::from_iter(self.key_fetch.poll(context))
            } else {
                self.key_fetch.take_redundant_senders()
            };
            for slot in slots.iter() {
                context.send_frame(
                    slot,
                    Frame::Payload(self.block, PayloadFrame::GetKeys(assembly.keyed_segments.clone())),
                );
            }
        }
        let mut slots: Vec<Slot> = self.providers.keys().copied().collect();
        slots.sort_by_key(|slot| {
            (
                self.providers[slot].has_timed_out || context.get_peer(*slot).send_window.is_peer_lagging,
                self.providers[slot].response_count == 0,
                context.estimate_response_time(*slot),
            )
        });
        if self.nearby_slot.is_none()
            && !context.is_bandwidth_limited()
            && self.assembly.as_ref().is_some_and(|assembly| assembly.missed_key_count > 0)
        {
            let is_candidate = |slot: &Slot| {
                Some(*slot) != self.source && context.estimate_response_time(*slot) <= MAX_NEARBY_ROUND_TRIP
            };
            self.nearby_slot = slots.iter().copied().find(is_candidate);
        }
        if !context.is_self_starved() || *awaited_count < MAX_STARVED_AWAITED_COUNT {
            slots.into_iter().for_each(|slot| self.request_chunks(context, slot, &mut request_counts[slot]));
        }
        let requests = self.providers.values().flat_map(|provider| provider.requests.values());
        let awaited = requests.filter(|request| request.overdue_time.is_some_and(|time| context.now < time));
        *awaited_count += awaited.map(|request| request.chunk_request.offsets.len()).sum::<usize>();
        if context.now >= self.query_time {
            self.query_next_peer(context);
        }
    }

    fn request_chunks(&mut self, context: &mut Context, slot: Slot, request_count: &mut usize) {
        let (Some(assembly), Some(provider)) = (&self.assembly, self.providers.get_mut(&slot)) else { return };
        let (now, round_trip) = (context.now, context.get_round_trip(slot));
        if context.get_silent_slots().contains(slot) {
            for (chunk_index, times) in &mut self.chunks {
                let request = provider.requests.get_mut(chunk_index);
                if let Some(time) =
                    request.and_then(|request| request.overdue_time.as_mut()).filter(|time| **time > now)
                {
                    (*time, *times) = (now, ChunkTimes::default());
                }
            }
            return;
        }
        let lifetime = REQUEST_LIFETIME + 3 * context.get_path_excess();
        // The peer drops a request once this node's `Availability` covers it.
        provider.requests.retain(|&chunk_index, request| {
            let is_open = now < request.send_time + lifetime && !assembly.is_verified(chunk_index);
            if !is_open && request.overdue_time.is_some_and(|time| now >= time) {
                (provider.window, provider.has_timed_out) = (MIN_WINDOW, true);
            }
            is_open
        });
        context.get_peer_mut(slot).has_withheld_chunk |=
            provider.requests.values().any(|request| request.overdue_time.is_some_and(|time| now >= time));
        let mut overdue_times = provider.requests.values().filter_map(|request| request.overdue_time);
        let is_small = assembly.is_mostly_cached();
        *request_count += if is_small { 0 } else { overdue_times.clone().count() };
        if provider.is_faulty || overdue_times.any(|overdue_time| now >= overdue_time) {
            return;
        }
        let is_slow = context.estimate_response_time(slot) > round_trip + SLOW_LINK_DELAY;
        let max_count = if is_slow { MAX_SLOW_LINK_TRANSACTIONS } else { usize::MAX };
        // On a full link, a late response waits for its send window, and a second copy would delay it further.
        let age = now - self.manifest_time;
        let is_limited =
            (is_slow || age > SLOW_FETCH_AGE) && (context.is_bandwidth_limited() || context.has_queued_links());
        let extension = (SLOW_FETCH_AGE + 2 * age).min(MAX_TIMEOUT_EXTENSION) * u32::from(is_limited);
        let awaits_keys = now
            < self.manifest_time + context.compute_deferral(KEY_TIMEOUT) + 2 * context.get_path_excess() + extension;
        for (chunk_index, times) in &mut self.chunks {
            let is_full = if is_small {
                provider.requests.len() >= if provider.has_timed_out { MIN_WINDOW } else { MAX_SMALL_REQUESTS }
            } else {
                *request_count >= (provider.window * context.get_path_factor()).min(MAX_SMALL_REQUESTS)
            };
            if is_full {
                break;
            }
            let is_faster =
                is_small && !context.is_bandwidth_limited() && now + round_trip + MIN_HEDGE_GAIN < times.expected_time;
            if !(now >= times.overdue_time || is_faster)
                || !assembly.needs_download(*chunk_index)
                || provider.requests.contains_key(chunk_index)
                || awaits_keys && !assembly.has_keys(*chunk_index)
            {
                continue;
            }
            let range = assembly.get_chunk_range(*chunk_index);
            let has_chunk = provider.availability.as_ref().is_some_and(|chunks| chunks.covers_range(&range));
            let overdue_time = now + round_trip + context.compute_timeout(slot, OVERDUE_MARGIN) + extension;
            if has_chunk {
                if !(is_small && context.get_peer(slot).has_withheld_chunk && !context.is_bandwidth_limited()) {
                    *times = ChunkTimes { expected_time: now + round_trip, overdue_time };
                    self.query_time = self.query_time.max(overdue_time);
                }
                *request_count += usize::from(!is_small);
            } else if !(is_small
                && [self.source, self.nearby_slot].contains(&Some(slot))
                && assembly.has_keys(*chunk_index))
            {
                continue;
            }
            let chunk_request = assembly.build_request(*chunk_index, max_count);
            context.send_frame(slot, Frame::Payload(self.block, PayloadFrame::GetChunk(chunk_request.clone())));
            let overdue_time = has_chunk.then_some(overdue_time);
            provider.requests.insert(*chunk_index, Request { chunk_request, overdue_time, send_time: now });
        }
    }

    fn query_next_peer(&mut self, context: &mut Context) {
        let candidates = context.get_responsive_slots().difference(self.queried_slots).iter();
        let rank_slot = |&slot: &Slot| {
            (self.providers.contains_key(&slot), Some(slot) != self.source, context.get_round_trip(slot))
        };
        if let Some(slot) = candidates.min_by_key(rank_slot) {
            self.queried_slots.insert(slot);
            let query = PayloadFrame::Query { needs_manifest: self.assembly.is_none() };
            context.send_frame(slot, Frame::Payload(self.block, query));
        } else {
            self.queried_slots = SlotSet::default();
            self.query_interval = (2 * self.query_interval).min(MAX_QUERY_INTERVAL);
        }
        self.query_time = context.now + self.query_interval + context.get_path_excess() / 4;
    }
}

#[cfg(test)]
mod tests {
    use nilvara_config::PayloadEncoding;
    use nilvara_types::PeerId;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        Action, Link,
        wire::{
            batch::Mark,
            manifest::{Manifest, Salt, TransactionKeys},
        },
    };

    #[derive(Clone, Copy, PartialEq)]
    enum LinkState {
        Idle,
        BandwidthLimited,
        Queued,
    }

    /// Returns the times in milliseconds of the first two requests for one chunk, which neither of two peers answers.
    fn list_request_times(link_state: LinkState, has_keys: bool) -> [u32; 2] {
        let mut context = Context::new(StdRng::seed_from_u64(0));
        let mut fetch = PayloadFetch::new(context.now, Hash::ZERO, None);
        for index in 0..2 {
            let (peer, ip_address) = (PeerId(index.into()), [127, 0, 0, 1].into());
            let slot =
                context.add_peer(Link { peer, node_key: [index; 32], ip_address, address: None, is_outbound: false });
            context.record_round_trip(slot, Duration::from_millis(50));
            fetch.set_availability(slot, Availability::Complete);
        }
        let mut assembly =
            Assembly::new(Hash::ZERO, 1, Manifest { chunk_exponent: 0, chunk_roots: vec![Hash::ZERO] }.into());
        if has_keys {
            assembly.add_keys(0, &TransactionKeys::new(Salt::new(Hash::ZERO), &[], PayloadEncoding::ShortIds));
        }
        fetch.set_assembly(&mut context, 0, assembly);
        let (mut sent_bytes, mut request_times) = (0, Vec::new());
        for time_ms in (0..24_000).step_by(10) {
            context.now = Duration::from_millis(u64::from(time_ms));
            if link_state == LinkState::BandwidthLimited {
                context.record_congestion();
            }
            for delay_ms in [0, 200, 200].into_iter().filter(|_| link_state == LinkState::Queued) {
                sent_bytes += 1;
                for slot in 0..2 {
                    let (now, mark) = (context.now, Mark { sent_bytes, time_ms: u32::wrapping_sub(time_ms, delay_ms) });
                    context.get_peer_mut(slot).mark_receiver.handle_mark(now, mark, now);
                }
            }
            fetch.poll(&mut context, &mut [0; 2], &mut 0);
            let is_request =
                |action: &Action| matches!(action, Action::Send(_, Frame::Payload(_, PayloadFrame::GetChunk(_))));
            request_times.extend(context.actions.drain(..).filter(is_request).map(|_| time_ms));
        }
        [request_times[0], request_times[1]]
    }

    #[test]
    fn a_new_fetch_extends_its_chunk_timeout_only_on_a_link_with_a_queue() {
        // Two round trips and `OVERDUE_MARGIN` take 350 ms.
        for (link_state, expected) in
            [(LinkState::Idle, 350), (LinkState::BandwidthLimited, 350), (LinkState::Queued, 2_550)]
        {
            assert_eq!(list_request_times(link_state, true), [0, expected]);
        }
    }

    #[test]
    fn an_old_fetch_extends_its_key_and_chunk_timeouts_while_bandwidth_is_limited() {
        assert_eq!(list_request_times(LinkState::Idle, false), [3_000, 3_350]);
        assert_eq!(list_request_times(LinkState::BandwidthLimited, false), [13_000, 23_350]);
    }
}

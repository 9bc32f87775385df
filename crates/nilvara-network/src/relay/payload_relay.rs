//! Relays manifests, and serves the transactions of payloads, also while the rest is still being fetched.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_config::PayloadEncoding;
use nilvara_types::{Block, Hash, Payload, PayloadCommitment, PeerId, Transaction};

use super::{
    assembly::Assembly,
    payload_fetch::{MAX_SMALL_REQUESTS, PayloadFetch},
};
use crate::{
    context::{Context, MAX_PEERS, Slot, SlotSet, create_slot_table},
    gossip::{Gossip, item_cache::PREFETCH_COUNT},
    interface::{Event, Priority},
    wire::{
        batch::Item,
        frame::{ChunkRequest, Frame, PayloadFrame},
        manifest::{Availability, Manifest, SEGMENT_LENGTH, Salt, TransactionKeys},
    },
};

/// No transaction has a shorter encoding.
const MIN_TRANSACTION_BYTES: u64 = 120;
/// The encoded size of a `Chunk` frame without transactions.
const CHUNK_HEADER_BYTES: usize = 46;
/// The limits on one peer's offers.
const MAX_OFFERS: usize = 512;
const MAX_OFFER_BYTES: usize = 3 << 20;
const OFFER_LIFETIME: Duration = Duration::from_secs(10);
/// The time between two announcements of further chunks.
const AVAILABILITY_INTERVAL: Duration = Duration::from_millis(10);
/// Keys follow the paths of their leader's prepares. Without those, they are pushed over this many hops, and then requested.
const KEY_PUSH_HOP_COUNT: u8 = 2;
/// The keys of a payload with at most this many transactions are pushed over every hop.
const MAX_FLOODED_KEYS: u32 = 512;
/// One poll adds this many transactions of a published payload to the cache, so that its block does not wait for all.
const MAX_CACHED_PER_POLL: usize = 4096;
/// The retained final payloads take at most this multiple of `max_payload_bytes`. A peer that lags further uses sync.
const RETAINED_PAYLOAD_FACTOR: u64 = 4;

/// A `Manifest`, `Keys` or `Availability` frame for a block that the node is probably still validating.
struct Offer {
    block: Hash,
    arrival_time: Duration,
    frame: PayloadFrame,
    byte_count: usize,
}

#[derive(Clone, Default)]
struct Segment {
    keys: Option<Arc<TransactionKeys>>,
    holders: SlotSet,
}

#[derive(Default)]
enum Content {
    /// The node has broadcast the block, and has neither supplied nor requested the payload.
    #[default]
    Absent,
    Fetching(Box<PayloadFetch>),
    Complete(Payload),
}

#[derive(Default)]
struct PayloadState {
    height: u64,
    commitment: PayloadCommitment,
    content: Content,
    /// The charged length of a complete payload.
    byte_count: u64,
    /// How many transactions at the end of a published payload the cache does not yet hold as included.
    uncached_count: usize,
    manifest: Option<Arc<Manifest>>,
    segments: Vec<Segment>,
    /// The peers that get the manifest and each change of the availability.
    subscribers: SlotSet,
    /// The peers that have requested the keys.
    key_subscribers: SlotSet,
    /// The peers to which the keys are pushed. If present, it replaces `push_hop_count`.
    key_children: Option<SlotSet>,
    /// Over how many further hops the keys are pushed.
    push_hop_count: u8,
    manifest_holders: SlotSet,
    /// The subscribers that know about `announced_chunk_count` chunks.
    informed_slots: SlotSet,
    announced_chunk_count: usize,
    next_announcement_time: Duration,
    /// Requests for transactions that the node cannot serve yet.
    requests: Vec<(Slot, ChunkRequest)>,
}

pub struct PayloadRelay {
    states: HashMap<Hash, PayloadState>,
    /// The height and hash of each block that is being fetched or has something to send.
    active_blocks: BTreeSet<(u64, Hash)>,
    offers: Vec<Vec<Offer>>,
    encoding: PayloadEncoding,
    max_payload_bytes: u64,
}

impl PayloadRelay {
    pub fn new(encoding: PayloadEncoding, max_payload_bytes: u64) -> Self {
        let (states, active_blocks) = Default::default();
        Self { states, active_blocks, offers: create_slot_table(), encoding, max_payload_bytes }
    }

    /// Returns the block's state, or `None` if its `transaction_count` is 0 or impossibly large.
    fn activate_block(&mut self, block: &Block) -> Option<&mut PayloadState> {
        let (height, commitment) = (block.height(), block.header().payload);
        if !(1..=self.max_payload_bytes / MIN_TRANSACTION_BYTES).contains(&commitment.transaction_count.into()) {
            return None;
        }
        self.active_blocks.insert((height, block.hash()));
        let segments = vec![Segment::default(); (commitment.transaction_count as usize).div_ceil(SEGMENT_LENGTH)];
        let create_state = || PayloadState { height, commitment, segments, ..PayloadState::default() };
        Some(self.states.entry(block.hash()).or_insert_with(create_state))
    }

    /// `children` are the peers that this node is the fastest to reach from the leader, if it knows them.
    pub fn announce_block(&mut self, context: &Context, block: &Block, children: Option<SlotSet>) {
        if let Some(state) = self.activate_block(block) {
            state.subscribers = context.get_slots();
            if state.commitment.transaction_count > MAX_FLOODED_KEYS && !context.is_bandwidth_limited() {
                state.key_children = state.key_children.or(children);
            }
        }
    }

    pub fn publish_payload(&mut self, context: &Context, block: &Block, payload: Payload) {
        if let Some(state) = self.activate_block(block)
            && !matches!(state.content, Content::Complete(_))
        {
            state.byte_count = payload.iter().map(Transaction::compute_charged_length).sum();
            state.uncached_count = payload.len();
            if state.manifest.is_none() {
                state.push_hop_count = get_push_hop_count(context, &state.commitment);
            }
            (state.content, state.informed_slots) = (Content::Complete(payload), SlotSet::default());
        }
    }

    pub fn fetch_payload(&mut self, context: &mut Context, block: &Block, source: Option<PeerId>) {
        let (hash, commitment) = (block.hash(), block.header().payload);
        if (commitment.transaction_count, commitment.transactions_root) == (0, Hash::ZERO) {
            return context.deliver_event(Event::PayloadComplete { block: hash, payload: Payload::default() });
        }
        let mut offers = Vec::new();
        for slot in context.get_slots().iter() {
            offers.extend(self.offers[slot].extract_if(.., |offer| offer.block == hash).map(|offer| (slot, offer)));
        }
        offers.sort_by_key(|(_, offer)| offer.arrival_time);
        let Some(state) = self.activate_block(block) else { return };
        match &state.content {
            Content::Absent => {
                let source = source.and_then(|peer| context.find_slot(peer));
                state.content = Content::Fetching(Box::new(PayloadFetch::new(context.now, hash, source)));
            }
            Content::Fetching(_) => {}
            Content::Complete(payload) => {
                context.deliver_event(Event::PayloadComplete { block: hash, payload: payload.clone() });
            }
        }
        for (slot, offer) in offers {
            state.apply_offer(context, slot, hash, offer.frame);
        }
    }

    pub fn remove_block(&mut self, hash: &Hash) {
        self.states.remove(hash);
    }

    /// Ends the fetches up to `final_height`, and evicts the payloads below `retained_height` or beyond
    /// [`RETAINED_PAYLOAD_FACTOR`].
    pub fn prune(&mut self, final_height: u64, mut retained_height: u64) {
        let mut final_states = Vec::from_iter(self.states.values().filter(|state| state.height <= final_height));
        final_states.sort_unstable_by_key(|state| state.height);
        let mut byte_count = 0;
        for state in final_states.into_iter().rev() {
            byte_count += state.byte_count;
            if byte_count > self.max_payload_bytes.saturating_mul(RETAINED_PAYLOAD_FACTOR) {
                retained_height = retained_height.max(state.height + 1);
            }
        }
        self.states.retain(|_, state| match state.content {
            Content::Complete(_) => state.height >= retained_height,
            _ => state.height > final_height,
        });
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.offers[slot].clear();
        for state in self.states.values_mut() {
            state.subscribers.remove(slot);
            state.key_subscribers.remove(slot);
            state.key_children.iter_mut().for_each(|children| children.remove(slot));
            state.informed_slots.remove(slot);
            state.remove_holder(slot);
            state.requests.retain(|(requester, _)| *requester != slot);
            if let Content::Fetching(fetch) = &mut state.content {
                fetch.remove_peer(slot);
            }
        }
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip<Transaction>,
        slot: Slot,
        block: Hash,
        frame: PayloadFrame,
    ) {
        let peer = context.get_peer_mut(slot);
        peer.has_withheld_keys &= !matches!(frame, PayloadFrame::Keys { .. });
        peer.has_withheld_chunk &= !matches!(frame, PayloadFrame::Chunk { .. });
        let state = self.states.get_mut(&block);
        self.active_blocks.extend(state.as_ref().map(|state| (state.height, block)));
        match (frame, state) {
            (PayloadFrame::Chunk { first_index, transactions }, state) => {
                gossip.received_count += transactions.len() as u64;
                if let Some(PayloadState { content: Content::Fetching(fetch), .. }) = state {
                    fetch.handle_chunk(context, gossip, slot, first_index, transactions);
                }
            }
            (PayloadFrame::Query { needs_manifest }, Some(state)) => {
                state.subscribers.insert(slot);
                state.informed_slots.remove(slot);
                if needs_manifest {
                    state.remove_holder(slot);
                    state.key_subscribers.insert(slot);
                } else {
                    state.manifest_holders.insert(slot);
                }
            }
            (PayloadFrame::GetChunk(request), _) if request.offsets.is_empty() => {
                context.penalize_peer(slot, "a chunk request has no offsets");
            }
            (PayloadFrame::GetChunk(request), Some(state)) => {
                if state.requests.iter().filter(|(requester, _)| *requester == slot).count() < MAX_SMALL_REQUESTS {
                    state.requests.push((slot, request));
                }
            }
            (PayloadFrame::GetKeys(held_segments), Some(state)) => {
                state.key_subscribers.insert(slot);
                let segments =
                    state.segments.iter_mut().enumerate().filter(|&(index, _)| held_segments.contains(index));
                segments.for_each(|(_, segment)| segment.holders.insert(slot));
            }
            (PayloadFrame::Query { .. } | PayloadFrame::GetChunk(_) | PayloadFrame::GetKeys(_), None) => {}
            (frame, Some(state)) if !matches!(state.content, Content::Absent) => {
                state.apply_offer(context, slot, block, frame)
            }
            (frame, _) => self.store_offer(context.now, slot, block, frame),
        }
    }

    fn store_offer(&mut self, now: Duration, slot: Slot, block: Hash, frame: PayloadFrame) {
        let byte_count = borsh::object_length(&frame).expect("a frame has an encoding");
        let offers = &mut self.offers[slot];
        offers.retain(|offer| now < offer.arrival_time + OFFER_LIFETIME);
        offers.push(Offer { block, arrival_time: now, frame, byte_count });
        while offers.len() > MAX_OFFERS || offers.iter().map(|offer| offer.byte_count).sum::<usize>() > MAX_OFFER_BYTES
        {
            offers.remove(0);
        }
    }

    /// Returns whether a fetch waits for transactions.
    pub fn is_downloading(&self) -> bool {
        self.active_blocks
            .iter()
            .any(|(_, block)| self.states.get(block).is_some_and(|state| state.get_assembly().is_some()))
    }

    /// Advances the fetches and serves peers. Returns whether work remains that needs no further input.
    pub fn poll(&mut self, context: &mut Context, gossip: &mut Gossip<Transaction>) -> bool {
        let (mut request_counts, mut awaited_count) = ([0; MAX_PEERS], 0);
        let mut has_pending_work = false;
        self.active_blocks.retain(|&(_, block)| {
            let Some(state) = self.states.get_mut(&block) else { return false };
            if let Content::Fetching(fetch) = &mut state.content
                && let Some(assembly) = &mut fetch.assembly
            {
                assembly.fill_from_cache(&mut gossip.cache);
                has_pending_work |= assembly.has_pending_work();
                // The limits on a block's bytes and on its operations each allow a charge of `max_payload_bytes`.
                if assembly.verified_bytes > self.max_payload_bytes
                    || assembly.charged_bytes / 2 > self.max_payload_bytes
                {
                    self.states.remove(&block);
                    return false;
                }
                if let Some(payload) = assembly.take_payload() {
                    state.byte_count = assembly.charged_bytes;
                    fetch.log_completion(context.now);
                    context.deliver_event(Event::PayloadComplete { block, payload: payload.clone() });
                    (state.content, state.informed_slots) = (Content::Complete(payload), SlotSet::default());
                }
            }
            state.cache_transactions(context.now, gossip);
            state.serve_requests(context, gossip, block);
            if let Content::Fetching(fetch) = &mut state.content {
                fetch.poll(context, &mut request_counts, &mut awaited_count);
            }
            state.inform_subscribers(context, block, self.encoding);
            state.send_keys(context, block)
                || matches!(state.content, Content::Fetching(_))
                || !state.requests.is_empty()
                || state.uncached_count > 0
        });
        has_pending_work
    }
}

fn get_push_hop_count(context: &Context, commitment: &PayloadCommitment) -> u8 {
    if commitment.transaction_count <= MAX_FLOODED_KEYS {
        u8::MAX
    } else if context.is_bandwidth_limited() {
        1
    } else {
        KEY_PUSH_HOP_COUNT
    }
}

impl PayloadState {
    fn get_assembly(&self) -> Option<&Assembly> {
        match &self.content {
            Content::Fetching(fetch) => fetch.assembly.as_ref(),
            _ => None,
        }
    }

    fn cache_transactions(&mut self, now: Duration, gossip: &mut Gossip<Transaction>) {
        let Content::Complete(payload) = &self.content else { return };
        let chunks = payload[payload.len() - self.uncached_count..].chunks(PREFETCH_COUNT);
        for chunk in chunks.take(MAX_CACHED_PER_POLL / PREFETCH_COUNT) {
            gossip.cache.prefetch_entries(chunk.iter().map(|item| item.compute_item_id()));
            for transaction in chunk {
                gossip.cache.insert_included(now, transaction);
            }
            self.uncached_count -= chunk.len();
        }
    }

    fn remove_holder(&mut self, slot: Slot) {
        self.manifest_holders.remove(slot);
        self.segments.iter_mut().for_each(|segment| segment.holders.remove(slot));
    }

    fn apply_offer(&mut self, context: &mut Context, slot: Slot, block: Hash, frame: PayloadFrame) {
        self.manifest_holders.insert(slot);
        if let PayloadFrame::Availability(availability) = &frame {
            let is_covered = |request: &ChunkRequest| {
                request.list_indexes().all(|index| availability.covers_range(&(index..index + 1)))
            };
            self.requests.retain(|(requester, request)| *requester != slot || !is_covered(request));
            if matches!(availability, Availability::Complete) {
                self.subscribers.remove(slot);
            }
        }
        let Content::Fetching(fetch) = &mut self.content else { return };
        let has_pushed_keys = matches!(frame, PayloadFrame::Manifest { push_hop_count: 1.., .. });
        fetch.key_fetch.handle_offer(context, slot, has_pushed_keys);
        match (frame, &mut fetch.assembly) {
            (PayloadFrame::Manifest { manifest, push_hop_count }, None)
                if manifest.matches_commitment(&self.commitment) =>
            {
                let max_hop_count = get_push_hop_count(context, &self.commitment);
                self.push_hop_count = push_hop_count.min(max_hop_count).saturating_sub(1);
                let assembly = Assembly::new(block, self.commitment.transaction_count as usize, manifest.clone());
                fetch.set_assembly(context, slot, assembly);
                self.manifest = Some(manifest);
            }
            (PayloadFrame::Manifest { .. }, None) => {
                context.penalize_peer(slot, "a manifest does not match the block's transactions_root");
            }
            (PayloadFrame::Keys { segment_index, keys }, Some(assembly)) => {
                let Some(segment) = self.segments.get_mut(segment_index as usize) else {
                    return context.penalize_peer(slot, "a segment_index exceeds the block's transaction_count");
                };
                segment.holders.insert(slot);
                fetch.key_fetch.handle_segment(context.now, slot, segment.keys.is_none());
                if segment.keys.is_none() {
                    assembly.add_keys(segment_index as usize, segment.keys.insert(keys));
                }
            }
            (PayloadFrame::Availability(availability), _) => fetch.set_availability(slot, availability),
            _ => {}
        }
    }

    /// Neighbors lack different transactions of a chunk, so those that the node has verified need not wait for the chunk's root.
    fn serve_requests(&mut self, context: &mut Context, gossip: &Gossip<Transaction>, block: Hash) {
        let is_published = |item: &Transaction| {
            gossip.cache.get(item.compute_item_id()).is_some_and(|entry| entry.is_published && entry.item == *item)
        };
        let mut requests = mem::take(&mut self.requests);
        requests.retain(|(slot, request)| {
            if !context.has_open_window(*slot, Priority::Normal) {
                return true;
            }
            let has_gap = request.has_gap();
            let get_transaction = |index: usize| match &self.content {
                Content::Complete(payload) => payload.get(index).cloned(),
                _ => {
                    let assembly = self.get_assembly()?;
                    let find_published =
                        || assembly.get_matched_transaction(index).filter(|item| has_gap && is_published(item));
                    assembly.get_verified_transaction(index).or_else(find_published).cloned()
                }
            };
            let Some(transactions) = request.list_indexes().map(get_transaction).collect::<Option<Vec<_>>>() else {
                return matches!(self.content, Content::Fetching(_));
            };
            context
                .get_peer_mut(*slot)
                .send_window
                .record_sent_bytes(CHUNK_HEADER_BYTES + transactions.iter().map(Item::get_wire_bytes).sum::<usize>());
            let chunk = PayloadFrame::Chunk { first_index: request.first_index, transactions };
            context.send_frame(*slot, Frame::Payload(block, chunk));
            false
        });
        self.requests = requests;
    }

    fn inform_subscribers(&mut self, context: &mut Context, block: Hash, encoding: PayloadEncoding) {
        let verified_chunk_count = self.get_assembly().map_or(0, |assembly| assembly.verified_chunk_count);
        if verified_chunk_count > self.announced_chunk_count && context.now >= self.next_announcement_time {
            self.announced_chunk_count = verified_chunk_count;
            self.next_announcement_time =
                context.now + AVAILABILITY_INTERVAL.max(context.compute_deferral(Duration::ZERO) / 4);
            self.informed_slots = SlotSet::default();
        }
        if self.subscribers.is_empty() {
            return;
        }
        if let Content::Complete(payload) = &self.content {
            self.manifest.get_or_insert_with(|| Arc::new(Manifest::new(payload)));
            for (segment, transactions) in self.segments.iter_mut().zip(payload.chunks(SEGMENT_LENGTH)) {
                segment
                    .keys
                    .get_or_insert_with(|| Arc::new(TransactionKeys::new(Salt::new(block), transactions, encoding)));
            }
        }
        let Some(manifest) = &self.manifest else { return };
        let mut send_to_others = |recipients: SlotSet, holders: &mut SlotSet, frame: PayloadFrame| {
            for slot in recipients.difference(*holders).iter() {
                context.send_frame(slot, Frame::Payload(block, frame.clone()));
                holders.insert(slot);
            }
        };
        let (subscribers, (push_slots, push_hop_count)) = (self.subscribers, self.get_key_pushes());
        for (recipients, push_hop_count) in [(push_slots, push_hop_count), (subscribers, 0)] {
            let frame = PayloadFrame::Manifest { manifest: manifest.clone(), push_hop_count };
            send_to_others(recipients, &mut self.manifest_holders, frame);
        }
        if !self.subscribers.difference(self.informed_slots).is_empty() {
            let availability = self.get_assembly().map_or(Availability::Complete, Assembly::compute_availability);
            send_to_others(subscribers, &mut self.informed_slots, PayloadFrame::Availability(availability));
        }
    }

    /// Returns the subscribers that get the keys without a request, and the `push_hop_count` of their manifest.
    fn get_key_pushes(&self) -> (SlotSet, u8) {
        match self.key_children {
            Some(children) => (self.subscribers.intersection(children), 1),
            None if self.push_hop_count > 0 => (self.subscribers, self.push_hop_count),
            None => Default::default(),
        }
    }

    /// Returns whether keys still wait for a send window.
    fn send_keys(&mut self, context: &mut Context, block: Hash) -> bool {
        let recipients = self.get_key_pushes().0.union(self.subscribers.intersection(self.key_subscribers));
        let mut is_blocked = false;
        for (segment, segment_index) in self.segments.iter_mut().zip(0..) {
            let Some(keys) = &segment.keys else { continue };
            for slot in recipients.difference(segment.holders).iter() {
                let window = &mut context.get_peer_mut(slot).send_window;
                if !window.admits_references(Priority::Normal) {
                    is_blocked = true;
                    continue;
                }
                window.record_sent_bytes(borsh::object_length(keys).expect("keys have an encoding"));
                context
                    .send_frame(slot, Frame::Payload(block, PayloadFrame::Keys { segment_index, keys: keys.clone() }));
                segment.holders.insert(slot);
            }
        }
        is_blocked
    }
}

//! Floods compact blocks, and fetches and serves blocks by hash.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, Signature};

use super::{
    certificate_relay::CertificateRelay,
    compression::{GossipView, compute_certificate_hash},
};
use crate::{
    context::{Context, MAX_PEERS, Slot, SlotSet},
    wire::{
        bitmap::Bitmap,
        compact::CompactBlock,
        frame::{BlockFrame, Frame},
    },
};

/// Enough for the blocks of a stall of several hours.
const MAX_STORED_BLOCKS: usize = 16_384;
const MAX_REQUESTS: usize = 1024;
/// The length of the lists of recent blocks.
const RECENT_COUNT: usize = 128;
/// Added to two round trips to give the timeout of a request.
const REQUEST_TIMEOUT_MARGIN: Duration = Duration::from_millis(150);
/// The same while bandwidth is limited, when a second copy would delay the first.
const LIMITED_TIMEOUT_MARGIN: Duration = Duration::from_secs(2);
/// The same behind a slow link, which needs seconds for the block after a stall.
const SLOW_LINK_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);
/// For this long, the node does not get a further copy of a block that it has not accepted.
const REDELIVERY_INTERVAL: Duration = Duration::from_secs(5);
/// On a congested link, a larger compact block is only announced. After a stall, a block has thousands of votes. See
/// `journal/fault-suite.md`. The limit grows with a long path, on which the request costs more.
const MAX_CONGESTED_BLOCK_BYTES: usize = 16 << 10;

#[derive(Default)]
struct BlockRequest {
    preferred_slot: Option<Slot>,
    untried_slots: SlotSet,
    /// Whether a peer has offered the compact block.
    is_offered: bool,
    /// Whether a compact block has had a missing reference.
    needs_whole_block: bool,
    retry_time: Duration,
}

#[derive(Default)]
pub struct BlockRelay {
    /// Messages for the node.
    pub deliveries: Vec<(PeerId, ConsensusMessage)>,
    blocks: HashMap<Hash, Arc<Block>>,
    pub certificates: CertificateRelay,
    unsent_blocks: Vec<(Arc<Block>, Option<PeerId>)>,
    /// The hash does not cover the signature, so a copy with a forged signature must not hide the real block.
    delivered_blocks: VecDeque<(Hash, Signature, Duration)>,
    /// The peers that have sent each recent block, and so need no copy.
    block_senders: VecDeque<(Hash, BTreeSet<PeerId>)>,
    requests: BTreeMap<Hash, BlockRequest>,
}

fn push_recent<T>(list: &mut VecDeque<T>, value: T) {
    if list.len() == RECENT_COUNT {
        list.pop_front();
    }
    list.push_back(value);
}

impl BlockRelay {
    /// Serves `block` from now on. Returns the hash of the block that this evicts.
    pub fn store_block(&mut self, block: &Arc<Block>) -> Option<Hash> {
        self.requests.remove(&block.hash());
        self.blocks.insert(block.hash(), block.clone());
        if self.blocks.len() <= MAX_STORED_BLOCKS {
            return None;
        }
        let (_, lowest_hash) = self.blocks.values().map(|block| (block.height(), block.hash())).min()?;
        self.remove_block(&lowest_hash);
        Some(lowest_hash)
    }

    pub fn remove_block(&mut self, hash: &Hash) {
        self.blocks.remove(hash);
        self.delivered_blocks.retain(|(delivered_hash, ..)| delivered_hash != hash);
    }

    pub fn remove_blocks_below(&mut self, height: u64) {
        self.blocks.retain(|_, block| block.height() >= height);
    }

    pub fn broadcast_message(&mut self, message: ConsensusMessage, source: Option<PeerId>) {
        match message {
            ConsensusMessage::Certificate(certificate) => self.certificates.broadcast_certificate(certificate),
            ConsensusMessage::Block(block) => self.unsent_blocks.push((block, source)),
            // The engine passes it to single peers once it is durable.
            ConsensusMessage::Recovery(_) => {}
            other => tracing::warn!("dropped the broadcast of {other:?}, which is only sent to one peer"),
        }
    }

    pub fn has_unsent_blocks(&self) -> bool {
        !self.unsent_blocks.is_empty()
    }

    pub fn request_block(&mut self, context: &Context, hash: Hash, peer: Option<PeerId>) {
        self.delivered_blocks.retain(|(delivered_hash, ..)| *delivered_hash != hash);
        if self.requests.len() < MAX_REQUESTS {
            let request = self.requests.entry(hash).or_default();
            request.preferred_slot = peer.and_then(|peer| context.find_slot(peer));
            if request.untried_slots.is_empty() {
                request.untried_slots = context.get_slots();
            }
        }
    }

    /// Makes every block and certificate deliverable again.
    pub fn handle_dropped_messages(&mut self) {
        self.delivered_blocks.clear();
        self.certificates.handle_dropped_messages();
    }

    pub fn handle_frame(&mut self, context: &mut Context, gossip: GossipView, slot: Slot, frame: BlockFrame) {
        let peer = context.get_peer(slot).link.peer;
        match frame {
            BlockFrame::Message(message) => match *message {
                // The engine refuses a pruned block, so it must not suppress the complete one, which has the same hash.
                ConsensusMessage::Block(block) if !block.has_pruned_signatures() => {
                    self.deliver_block(context.now, peer, block)
                }
                message => self.deliveries.push((peer, message)),
            },
            BlockFrame::CompactBlock(compact) => {
                let hash = compact.header.compute_hash();
                let is_repeated = self.block_senders.iter().any(|entry| entry.0 == hash && entry.1.contains(&peer));
                self.record_sender(hash, peer);
                if let Some(block) = self.blocks.get(&hash) {
                    // A repetition may repair an engine that has been replaced since it accepted the block.
                    let is_requested = self.requests.remove(&hash).is_some();
                    let message = (is_repeated || is_requested).then(|| ConsensusMessage::Block(block.clone()));
                    return self.deliveries.extend(message.map(|message| (peer, message)));
                }
                if self.delivered_blocks.iter().any(|&(other_hash, signature, time)| {
                    (other_hash, signature) == (hash, compact.signature) && context.now < time + REDELIVERY_INTERVAL
                }) {
                    return;
                }
                if let Some(block) = gossip.resolve_block(&compact) {
                    self.deliver_block(context.now, peer, Arc::new(block));
                } else if self.requests.len() < MAX_REQUESTS / 2 {
                    let request = self.requests.entry(hash).or_default();
                    request.untried_slots.insert(slot);
                    // The announcement of a repair has no body.
                    if !compact.votes.is_empty() && !mem::replace(&mut request.needs_whole_block, true) {
                        request.retry_time = context.now;
                    }
                }
            }
            BlockFrame::HaveBlock(hash) => {
                self.record_sender(hash, peer);
                let is_known = self.blocks.contains_key(&hash)
                    || self
                        .delivered_blocks
                        .iter()
                        .any(|entry| entry.0 == hash && context.now < entry.2 + REDELIVERY_INTERVAL);
                if !is_known && self.requests.len() < MAX_REQUESTS / 2 {
                    let request = self.requests.entry(hash).or_default();
                    request.untried_slots.insert(slot);
                    request.is_offered = true;
                }
            }
            BlockFrame::GetCompactBlock(hash) => {
                if let Some(block) = self.blocks.get(&hash) {
                    for (_, compact) in self.compress_block(gossip, block, SlotSet::from_iter([slot])) {
                        context.send_frame(slot, Frame::Block(BlockFrame::CompactBlock(Arc::new(compact))));
                    }
                }
            }
            BlockFrame::HaveCertificate(statement) => self.certificates.handle_announcement(context, slot, statement),
            BlockFrame::GetCertificate(statement, held_signers) => {
                self.certificates.send_certificate(context, gossip, slot, statement, &held_signers)
            }
            BlockFrame::CompactCertificate(compact) => {
                let certificate = self.certificates.handle_certificate(context, gossip, slot, &compact);
                self.deliveries
                    .extend(certificate.map(|certificate| (peer, ConsensusMessage::Certificate(certificate))));
            }
            BlockFrame::GetBlock(hash) => {
                if let Some(block) = self.blocks.get(&hash) {
                    context.send_frame(slot, Frame::from_message(ConsensusMessage::Block(block.clone())));
                }
            }
        }
    }

    fn record_sender(&mut self, hash: Hash, peer: PeerId) {
        match self.block_senders.iter_mut().rfind(|entry| entry.0 == hash) {
            Some((_, senders)) if senders.len() < MAX_PEERS => drop(senders.insert(peer)),
            Some(_) => {}
            None => push_recent(&mut self.block_senders, (hash, [peer].into())),
        }
    }

    fn deliver_block(&mut self, now: Duration, source: PeerId, block: Arc<Block>) {
        self.requests.remove(&block.hash());
        push_recent(&mut self.delivered_blocks, (block.hash(), block.signature(), now));
        self.deliveries.push((source, ConsensusMessage::Block(block)));
    }

    /// Lets the peer request `block`. It usually has a block that a repair sends, and only lacks the payload.
    pub fn announce_block(context: &mut Context, gossip: GossipView, slot: Slot, block: &Block) {
        let mut compact = gossip.compress_votes(block);
        compact.remove_body();
        context.send_frame(slot, Frame::Block(BlockFrame::CompactBlock(Arc::new(compact))));
    }

    fn compress_block(&self, gossip: GossipView, block: &Block, slots: SlotSet) -> Vec<(Slot, CompactBlock)> {
        let (template, certificates) = (gossip.compress_votes(block), &block.body().certificates);
        let hashes: Vec<_> = certificates.iter().map(compute_certificate_hash).collect();
        let (ambiguous_signers, no_signers) = (&self.certificates.ambiguous_signers, Bitmap::default());
        let compress_for_peer = |slot| {
            let mut compact = template.clone();
            for (certificate, &hash) in certificates.iter().zip(&hashes) {
                let view = gossip.find_recent_table(&certificate.statement).and_then(|table| table.get_view(slot));
                let held_signers = view.map_or(&no_signers, |view| &view.held);
                compact.certificates.push(ambiguous_signers.compress_certificate(certificate, hash, held_signers));
            }
            (slot, compact)
        };
        slots.iter().map(compress_for_peer).collect()
    }

    /// A link that is far too slow for the load gets only an announcement, so that one copy crosses it instead of one per peer.
    fn send_block(&mut self, context: &mut Context, gossip: GossipView, block: &Block, source: Option<PeerId>) {
        let senders = self.block_senders.iter().filter(|entry| entry.0 == block.hash());
        let holders: BTreeSet<_> = senders.flat_map(|entry| &entry.1).copied().chain(source).collect();
        let slots =
            context.list_links().filter(|(_, link)| !holders.contains(&link.peer)).map(|(slot, _)| slot).collect();
        for certificate in &block.body().certificates {
            self.certificates.ambiguous_signers.record_certificate(gossip.tables, certificate);
        }
        for (slot, compact) in self.compress_block(gossip, block, slots) {
            let is_too_large = || {
                borsh::object_length(&compact)
                    .is_ok_and(|length| length > MAX_CONGESTED_BLOCK_BYTES * context.get_path_factor())
            };
            let frame = if context.is_slow_link(slot) || context.is_congested(slot) && is_too_large() {
                BlockFrame::HaveBlock(block.hash())
            } else {
                BlockFrame::CompactBlock(Arc::new(compact))
            };
            context.send_frame(slot, Frame::Block(frame));
        }
    }

    /// Sends the queued broadcasts and the due requests. The caller has flushed the gossip if a block is queued.
    pub fn poll(&mut self, context: &mut Context, gossip: GossipView, has_flushed: bool) {
        if has_flushed {
            self.certificates.announce_certificates(context, gossip);
        }
        self.certificates.send_requests(context, gossip);
        for (block, source) in mem::take(&mut self.unsent_blocks) {
            self.send_block(context, gossip, &block, source);
        }
        self.requests.retain(|&hash, request| {
            if context.now < request.retry_time {
                return true;
            }
            let candidates = request.untried_slots.intersection(context.get_slots()).iter();
            let rank_slot = |&slot: &Slot| {
                (
                    context.get_silent_slots().contains(slot),
                    Some(slot) != request.preferred_slot,
                    context.get_round_trip(slot),
                )
            };
            let Some(slot) = candidates.min_by_key(rank_slot) else { return false };
            request.untried_slots.remove(slot);
            let margin = if context.is_self_slow() {
                SLOW_LINK_TIMEOUT_MARGIN
            } else if context.is_bandwidth_limited() {
                LIMITED_TIMEOUT_MARGIN
            } else {
                REQUEST_TIMEOUT_MARGIN
            };
            request.retry_time = context.now + context.get_round_trip(slot) + context.compute_timeout(slot, margin);
            let frame = if (request.is_offered || context.is_self_slow()) && !request.needs_whole_block {
                BlockFrame::GetCompactBlock(hash)
            } else {
                BlockFrame::GetBlock(hash)
            };
            context.send_frame(slot, Frame::Block(frame));
            true
        });
    }
}

//! Floods blocks and certificates, and fetches and serves blocks by hash.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use nilvara_types::{Block, Certificate, ConsensusMessage, Hash, PeerId, Signature, Statement};

use crate::{
    compact::{CompactBlock, CompactCertificate},
    context::{Context, MAX_PEERS, Slot, SlotSet},
    frame::{BlockFrame, Frame},
    gossip::{Gossip, scale_timeout},
    small_message::SmallMessage,
};

/// Enough for the blocks of a stall of several hours.
const MAX_STORED_BLOCKS: usize = 16_384;
const MAX_REQUESTS: usize = 1024;
/// The length of the lists of recent certificates and delivered blocks.
const RECENT_COUNT: usize = 128;
/// Added to two round trips to give the timeout of a request.
const REQUEST_TIMEOUT_MARGIN: Duration = Duration::from_millis(150);
/// An overloaded node only announces a block with more inline votes. After a stall, dozens of rival blocks each have
/// thousands that are too old for a reference. See `journal/fault-suite.md`.
const MAX_OVERLOADED_INLINE_VOTES: usize = 256;

#[derive(Default)]
struct BlockRequest {
    preferred_slot: Option<Slot>,
    untried_slots: SlotSet,
    retry_time: Duration,
}

#[derive(Default)]
pub struct BlockRelay {
    /// Messages for the node.
    pub deliveries: Vec<(PeerId, ConsensusMessage)>,
    blocks: HashMap<Hash, Arc<Block>>,
    certificates: VecDeque<Certificate>,
    unsent_messages: Vec<(ConsensusMessage, Option<PeerId>)>,
    /// The hash does not cover the signature, so a copy with a forged signature must not hide the real block.
    delivered_blocks: VecDeque<(Hash, Signature)>,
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
        self.delivered_blocks.retain(|(delivered_hash, _)| delivered_hash != hash);
    }

    pub fn remove_blocks_below(&mut self, height: u64) {
        self.blocks.retain(|_, block| block.height() >= height);
    }

    pub fn broadcast_message(&mut self, message: ConsensusMessage, source: Option<PeerId>) {
        if let ConsensusMessage::Certificate(certificate) = &message {
            push_recent(&mut self.certificates, certificate.clone());
        }
        self.unsent_messages.push((message, source));
    }

    pub fn has_unsent_messages(&self) -> bool {
        !self.unsent_messages.is_empty()
    }

    pub fn request_block(&mut self, context: &Context, hash: Hash, peer: Option<PeerId>) {
        self.delivered_blocks.retain(|(delivered_hash, _)| *delivered_hash != hash);
        if self.requests.len() < MAX_REQUESTS {
            let request = self.requests.entry(hash).or_default();
            request.preferred_slot = peer.and_then(|peer| context.find_slot(peer));
            if request.untried_slots.is_empty() {
                request.untried_slots = context.get_slots();
            }
        }
    }

    /// Makes every block deliverable again.
    pub fn handle_dropped_messages(&mut self) {
        self.delivered_blocks.clear();
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        messages: &Gossip<SmallMessage>,
        slot: Slot,
        frame: BlockFrame,
    ) {
        let peer = context.get_peer(slot).link.peer;
        match frame {
            BlockFrame::Message(message) => match *message {
                ConsensusMessage::Block(block) => self.deliver_block(peer, block),
                message => self.deliveries.push((peer, message)),
            },
            BlockFrame::CompactBlock(compact) => {
                let hash = compact.header.compute_hash();
                self.record_sender(hash, peer);
                if self.blocks.contains_key(&hash) || self.delivered_blocks.contains(&(hash, compact.signature)) {
                    return;
                }
                if let Some(block) = compact.resolve_references(messages, slot) {
                    self.deliver_block(peer, Arc::new(block));
                } else if self.requests.len() < MAX_REQUESTS / 2 {
                    self.requests.entry(hash).or_default().untried_slots.insert(slot);
                }
            }
            BlockFrame::CompactCertificate(compact) if self.find_certificate(&compact.statement).is_none() => {
                match compact.resolve_references(messages, slot) {
                    Some(certificate) => self.deliveries.push((peer, ConsensusMessage::Certificate(certificate))),
                    None => context.send_frame(slot, Frame::Block(BlockFrame::GetCertificate(compact.statement))),
                }
            }
            BlockFrame::CompactCertificate(_) => {}
            BlockFrame::GetCertificate(statement) => {
                if let Some(certificate) = self.find_certificate(&statement) {
                    let message = ConsensusMessage::Certificate(certificate.clone());
                    context.send_frame(slot, Frame::from_message(message));
                }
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

    fn find_certificate(&self, statement: &Statement) -> Option<&Certificate> {
        self.certificates.iter().rfind(|certificate| certificate.statement == *statement)
    }

    fn deliver_block(&mut self, source: PeerId, block: Arc<Block>) {
        self.requests.remove(&block.hash());
        push_recent(&mut self.delivered_blocks, (block.hash(), block.signature()));
        self.deliveries.push((source, ConsensusMessage::Block(block)));
    }

    /// Sends the queued broadcasts and the due requests. The caller has flushed `messages` if a broadcast is queued.
    pub fn poll(&mut self, context: &mut Context, messages: &Gossip<SmallMessage>) {
        for (message, source) in mem::take(&mut self.unsent_messages) {
            let mut holders = BTreeSet::from_iter(source);
            let frame = match &message {
                ConsensusMessage::Block(block) => {
                    let senders = self.block_senders.iter().filter(|entry| entry.0 == block.hash());
                    holders.extend(senders.flat_map(|entry| &entry.1));
                    let mut compact = CompactBlock::new(messages, context.now, block);
                    if context.is_overloaded && compact.count_inline_votes() > MAX_OVERLOADED_INLINE_VOTES {
                        compact.remove_votes();
                    }
                    BlockFrame::CompactBlock(Arc::new(compact))
                }
                ConsensusMessage::Certificate(full) => {
                    BlockFrame::CompactCertificate(Arc::new(CompactCertificate::new(messages, context.now, full)))
                }
                _ => BlockFrame::Message(Box::new(message)),
            };
            for slot in context.get_slots().iter() {
                if !holders.contains(&context.get_peer(slot).link.peer) {
                    context.send_frame(slot, Frame::Block(frame.clone()));
                }
            }
        }
        self.requests.retain(|&hash, request| {
            if context.now < request.retry_time {
                return true;
            }
            let candidates = request.untried_slots.intersection(context.get_slots()).iter();
            let rank_slot = |&slot: &Slot| (Some(slot) != request.preferred_slot, context.get_round_trip(slot));
            let Some(slot) = candidates.min_by_key(rank_slot) else { return false };
            request.untried_slots.remove(slot);
            request.retry_time =
                context.now + 2 * context.get_round_trip(slot) + scale_timeout(context, REQUEST_TIMEOUT_MARGIN);
            context.send_frame(slot, Frame::Block(BlockFrame::GetBlock(hash)));
            true
        });
    }
}

//! The leader encodes a payload with Reed-Solomon, and nodes push its shards. See `journal/erasure-coding.md`.
//!
//! The header commits to the Merkle root of all shards, and each shard carries its path. A node forwards a shard to
//! `fanout` peers. Once it has enough, it decodes, tells its peers to stop, encodes again, and pushes the other shards too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_network::{Availability, Frame, PayloadFrame, Protocol};
use nilvara_sim::transport::Transport;
use nilvara_types::{Block, Domain, Hash, Payload, PeerId, merkle};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::design::{Design, Message};

/// Any set of this many shards yields the payload.
const ORIGINAL_COUNT: usize = 128;
/// A peer gets another shard while fewer bytes than this wait for it.
const MAX_QUEUED_BYTES: usize = 16 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Shard {
    path: Vec<Hash>,
    bytes: Vec<u8>,
}

/// The shards of one payload, each with its path and in its wire encoding, by index.
type EncodedShards = BTreeMap<usize, Arc<Vec<u8>>>;

#[derive(Default)]
struct Transfer {
    /// Present once the header has arrived.
    root: Option<Hash>,
    /// The shards that wait for the header or for the next poll.
    unverified_shards: EncodedShards,
    shards: EncodedShards,
    /// How often this node has sent each shard, with the shard's index.
    send_counts: Vec<(usize, usize)>,
    /// The indexes that each link has carried, in either direction.
    exchanged_indexes: BTreeMap<PeerId, BTreeSet<usize>>,
    finished_peers: BTreeSet<PeerId>,
    is_decoded: bool,
}

pub struct Erasure {
    shard_count: usize,
    fanout: usize,
    random: ChaCha8Rng,
    /// By block hash.
    transfers: BTreeMap<Hash, Transfer>,
    /// The shards of the own block, until it has a hash.
    own_shards: EncodedShards,
    /// The blocks of which the peers do not know yet that this node has decoded them.
    unannounced_blocks: Vec<Hash>,
}

impl Erasure {
    pub fn new(expansion: usize, fanout: usize, seed: u64) -> Self {
        let (shard_count, random) = (expansion * ORIGINAL_COUNT, ChaCha8Rng::seed_from_u64(seed));
        let (transfers, own_shards, unannounced_blocks) = Default::default();
        Self { shard_count, fanout, random, transfers, own_shards, unannounced_blocks }
    }

    fn start_transfer(&mut self, protocol: &Protocol, block: &Block) {
        let transfer = self.transfers.entry(block.hash()).or_default();
        transfer.root = block.header().payload.state_root;
        for peer in protocol.list_peers() {
            transfer.exchanged_indexes.entry(peer.id).or_default();
        }
    }

    fn complete_transfer(&mut self, block: Hash, shards: EncodedShards) {
        let transfer = self.transfers.get_mut(&block).expect("the transfer has started");
        let mut shards = Vec::from_iter(shards);
        shards.shuffle(&mut self.random);
        shards.into_iter().for_each(|(index, shard)| transfer.insert_shard(index, shard));
        transfer.is_decoded = true;
        self.unannounced_blocks.push(block);
    }
}

fn hash_shard(bytes: &[u8]) -> Hash {
    Hash::compute_raw(Domain::Gossip, bytes)
}

fn parse_shard(bytes: &[u8]) -> Shard {
    borsh::from_slice(bytes).expect("no peer alters an attachment")
}

/// Returns the Merkle root and the shards.
fn encode_payload(payload: &Payload, shard_count: usize) -> (Hash, EncodedShards) {
    let mut bytes = borsh::to_vec(payload).expect("a payload has an encoding");
    let shard_bytes = bytes.len().div_ceil(ORIGINAL_COUNT).next_multiple_of(2);
    bytes.resize(shard_bytes * ORIGINAL_COUNT, 0);
    let mut shards = Vec::from_iter(bytes.chunks(shard_bytes).map(<[u8]>::to_vec));
    let recovery_shards = reed_solomon_simd::encode(ORIGINAL_COUNT, shard_count - ORIGINAL_COUNT, &shards);
    shards.extend(recovery_shards.expect("the shard counts are supported, and shard_bytes is even"));
    let leaves = Vec::from_iter(shards.iter().map(|bytes| hash_shard(bytes)));
    // A path within a subtree, followed by that of the subtree's root, avoids hashing the whole tree for each shard.
    let subtree_length = shard_count.isqrt().next_power_of_two();
    let subtrees = Vec::from_iter(leaves.chunks(subtree_length));
    let roots = Vec::from_iter(subtrees.iter().map(|leaves| merkle::compute_root(leaves.to_vec())));
    let encode_shard = |(index, bytes): (usize, Vec<u8>)| {
        let mut path = merkle::build_path(subtrees[index / subtree_length].to_vec(), index % subtree_length);
        path.extend(merkle::build_path(roots.clone(), index / subtree_length));
        (index, Arc::new(borsh::to_vec(&Shard { path, bytes }).expect("a shard has an encoding")))
    };
    (merkle::compute_root(roots.clone()), shards.into_iter().enumerate().map(encode_shard).collect())
}

fn decode_payload(shards: &EncodedShards, shard_count: usize) -> Payload {
    let mut originals = BTreeMap::from_iter(shards.iter().map(|(&index, shard)| (index, parse_shard(shard).bytes)));
    let recovery_shards = originals.split_off(&ORIGINAL_COUNT);
    let restored = reed_solomon_simd::decode(
        ORIGINAL_COUNT,
        shard_count - ORIGINAL_COUNT,
        originals.iter().map(|(&index, bytes)| (index, bytes)),
        recovery_shards.iter().map(|(index, bytes)| (index - ORIGINAL_COUNT, bytes)),
    );
    originals.extend(restored.expect("at least ORIGINAL_COUNT shards are present"));
    let bytes = Vec::from_iter(originals.into_values()).concat();
    Payload::deserialize(&mut bytes.as_slice()).expect("the leader has encoded a payload")
}

impl Transfer {
    fn insert_shard(&mut self, index: usize, shard: Arc<Vec<u8>>) {
        if self.shards.insert(index, shard).is_none() {
            self.send_counts.push((0, index));
        }
    }

    /// Returns the index of the least often sent shard that `peer` may lack, and records it as sent.
    fn take_next_index(&mut self, peer: PeerId, fanout: usize) -> Option<usize> {
        let exchanged = self.exchanged_indexes.get_mut(&peer).filter(|indexes| indexes.len() < ORIGINAL_COUNT)?;
        let candidates = self.send_counts.iter_mut().filter(|(_, index)| !exchanged.contains(index));
        let (send_count, index) = candidates.min_by_key(|(send_count, _)| *send_count)?;
        (self.is_decoded || *send_count < fanout).then(|| {
            *send_count += 1;
            exchanged.insert(*index);
            *index
        })
    }
}

impl Design for Erasure {
    fn commit_payload(&mut self, items: &Payload) -> Option<Hash> {
        let (root, shards) = encode_payload(items, self.shard_count);
        self.own_shards = shards;
        Some(root)
    }

    fn publish_payload(&mut self, protocol: &mut Protocol, block: Arc<Block>, _payload: Payload) {
        self.start_transfer(protocol, &block);
        let shards = std::mem::take(&mut self.own_shards);
        self.complete_transfer(block.hash(), shards);
    }

    fn fetch_payload(&mut self, protocol: &mut Protocol, block: Arc<Block>, _source: PeerId) {
        self.start_transfer(protocol, &block);
    }

    fn decode_message(&mut self, peer: PeerId, message: Message) -> Option<Frame> {
        let Frame::Payload(block, frame) = message.frame else { return Some(message.frame) };
        let transfer = self.transfers.entry(block).or_default();
        if let (PayloadFrame::Chunk { first_index, .. }, Some(shard)) = (frame, message.attachment) {
            transfer.exchanged_indexes.entry(peer).or_default().insert(first_index as usize);
            transfer.unverified_shards.extend((!transfer.is_decoded).then_some((first_index as usize, shard)));
        } else {
            transfer.finished_peers.insert(peer);
        }
        None
    }

    fn poll_messages(&mut self, transport: &Transport<Message>, index: usize) -> Vec<(PeerId, Message)> {
        let mut messages = Vec::new();
        for block in self.unannounced_blocks.drain(..) {
            let frame = Frame::Payload(block, PayloadFrame::Availability(Availability::Complete));
            messages.extend(self.transfers[&block].exchanged_indexes.keys().map(|&peer| (peer, frame.clone().into())));
        }
        for (&block, transfer) in self.transfers.iter_mut().filter(|(_, transfer)| !transfer.shards.is_empty()) {
            let peers = transfer.exchanged_indexes.keys().filter(|peer| !transfer.finished_peers.contains(peer));
            let mut queues = Vec::from_iter(peers.map(|&peer| (peer, transport.count_queued_bytes(index, peer))));
            if queues.is_empty() && transfer.is_decoded {
                transfer.shards.clear();
            }
            queues.shuffle(&mut self.random);
            while !queues.is_empty() {
                queues.retain_mut(|(peer, queued_bytes)| {
                    let has_space = *queued_bytes < MAX_QUEUED_BYTES;
                    let next_index = has_space.then(|| transfer.take_next_index(*peer, self.fanout)).flatten();
                    let Some(shard_index) = next_index else { return false };
                    let shard = transfer.shards[&shard_index].clone();
                    *queued_bytes += shard.len();
                    let chunk = PayloadFrame::Chunk { first_index: shard_index as u32, transactions: Vec::new() };
                    messages.push((*peer, Message { frame: Frame::Payload(block, chunk), attachment: Some(shard) }));
                    true
                });
            }
        }
        messages
    }

    fn poll_payload(&mut self) -> Option<(Hash, Payload)> {
        for (&block, transfer) in self.transfers.iter_mut().filter(|(_, transfer)| !transfer.is_decoded) {
            let Some(root) = transfer.root else { continue };
            while let Some((index, encoded)) = transfer.unverified_shards.pop_first() {
                let Shard { path, bytes } = parse_shard(&encoded);
                let is_valid = merkle::verify_path(&root, hash_shard(&bytes), index, self.shard_count, &path);
                assert!(is_valid, "shard {index} of block {block} does not match the header's root");
                transfer.insert_shard(index, encoded);
            }
            if transfer.shards.len() >= ORIGINAL_COUNT {
                let payload = decode_payload(&transfer.shards, self.shard_count);
                let (computed_root, shards) = encode_payload(&payload, self.shard_count);
                assert_eq!(computed_root, root, "the shards of block {block} are not one code word");
                self.complete_transfer(block, shards);
                return Some((block, payload));
            }
        }
        None
    }
}

//! Unverified messages: those of the next poll, and those that wait for a block or an epoch.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use borsh::BorshSerialize;
use nilvara_types::{ConsensusMessage, PeerId};

use crate::LOCAL_PEER;

/// The limit on the memory of one peer's deferred messages, of which the oldest are evicted. Its orphans have the same.
pub(crate) const MAX_PEER_BYTES: usize = 12 << 20;

#[derive(Default)]
struct DeferredQueue {
    /// With their memory in bytes.
    messages: VecDeque<(Received, usize)>,
    byte_count: usize,
}

pub(crate) struct Received {
    pub time: Duration,
    pub source: PeerId,
    pub message: ConsensusMessage,
}

#[derive(Default)]
pub(crate) struct Inbox {
    pub ready: Vec<Received>,
    /// One peer cannot displace another's messages. The peers that have left share the queue `None`, so that a new
    /// connection gains no memory.
    deferred: BTreeMap<Option<PeerId>, DeferredQueue>,
}

/// Returns the memory that a queue needs for `message`. The decoders limit each list whose elements take over twice their
/// encoded size.
pub(crate) fn estimate_memory_bytes(message: &impl BorshSerialize) -> usize {
    size_of::<Received>() + 2 * borsh::object_length(message).expect("a decoded message has an encoding")
}

impl DeferredQueue {
    fn evict_while(&mut self, is_evicted: impl Fn(Duration, usize) -> bool) {
        while let Some((_, byte_count)) = self.messages.pop_front_if(|entry| is_evicted(entry.0.time, self.byte_count))
        {
            self.byte_count -= byte_count;
        }
    }
}

impl Inbox {
    /// `is_connected` tells whether the source of `received` still is.
    pub fn defer_message(&mut self, received: Received, is_connected: bool) {
        let (is_local, byte_count) = (received.source == LOCAL_PEER, estimate_memory_bytes(&received.message));
        let queue = self.deferred.entry((is_local || is_connected).then_some(received.source)).or_default();
        queue.byte_count += byte_count;
        queue.messages.push_back((received, byte_count));
        queue.evict_while(|_, byte_count| !is_local && byte_count > MAX_PEER_BYTES);
    }

    /// Makes every deferred message ready, after the arrival of a block or the start of an epoch.
    pub fn release_deferred(&mut self) {
        for queue in mem::take(&mut self.deferred).into_values() {
            self.ready.extend(queue.messages.into_iter().map(|(received, _)| received));
        }
    }

    /// Drops the peers' deferred messages that arrived before `oldest_time`.
    pub fn prune_deferred(&mut self, oldest_time: Duration) {
        self.deferred.retain(|source, queue| {
            queue.evict_while(|time, _| *source != Some(LOCAL_PEER) && time < oldest_time);
            !queue.messages.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nilvara_types::{
        BLOCK_VERSION, Block, BlockBody, BlockHeader, BoundarySample, ChainOperation, HashRate, Signature,
        UpgradeHistory,
    };

    use super::*;
    use crate::orphans::Orphans;

    const BLOCK_BYTES: usize = 1 << 20;

    /// Returns a block of about `BLOCK_BYTES` without a vote or a signature.
    fn create_block(height: u64) -> Arc<Block> {
        let sample = BoundarySample { time_ms: 0, vote_work: 0, reference_hash_rate: HashRate(0) };
        let history = UpgradeHistory(vec![sample; BLOCK_BYTES / size_of::<BoundarySample>()]);
        let body = BlockBody { operations: vec![ChainOperation::UpgradeHistory(history)], ..BlockBody::default() };
        let header =
            BlockHeader { version: BLOCK_VERSION, height, body_hash: body.compute_hash(), ..Default::default() };
        Arc::new(Block::new(header, body, Signature([0; 64])).unwrap())
    }

    #[test]
    fn deferred_blocks_take_bounded_memory_per_connected_peer_and_for_all_that_have_left() {
        let block = create_block(1);
        for (peer_count, is_connected, queue_count) in [(1, true, 1), (2, true, 2), (100, false, 1)] {
            let mut inbox = Inbox::default();
            for index in 0..100 {
                let (source, message) = (PeerId(index % peer_count), ConsensusMessage::Block(block.clone()));
                inbox.defer_message(Received { time: Duration::ZERO, source, message }, is_connected);
            }
            inbox.release_deferred();
            let expected_counts = queue_count..=queue_count * MAX_PEER_BYTES / BLOCK_BYTES;
            assert!(expected_counts.contains(&inbox.ready.len()), "{} of {peer_count} peers", inbox.ready.len());
        }
    }

    #[test]
    fn the_orphans_of_a_peer_take_bounded_memory() {
        let (mut orphans, blocks) = (Orphans::default(), Vec::from_iter((1..=16).map(create_block)));
        blocks.iter().for_each(|block| orphans.insert_block(PeerId(0), block.clone()));
        orphans.evict_blocks(PeerId(0), 16, |_| true);
        let block_count = blocks.iter().filter(|block| orphans.contains_block(block.height(), block.hash())).count();
        assert!((1..=MAX_PEER_BYTES / BLOCK_BYTES).contains(&block_count), "{block_count}");
    }
}

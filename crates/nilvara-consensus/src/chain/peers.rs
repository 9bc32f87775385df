//! Exchanges with one peer: the state sent on connection, and requests for missing blocks and branches.

use std::{cmp::Reverse, iter, time::Duration};

use nilvara_types::{Block, BranchRequest, ConsensusMessage, Hash, PeerId};

use super::Chain;
use crate::{Effect, TreeBlock};

/// The number of blocks that a peer is sent at once.
pub(super) const BRANCH_BATCH_SIZE: usize = 64;

/// The number of batches that answer one [`BranchRequest`]. They hold the branch of a paused side of a partition.
const MAX_BATCH_COUNT: usize = 4;

const MAX_KNOWN_HASH_COUNT: usize = 128;

/// The number of side branches that a locator names, and that a new peer is sent.
const SIDE_BRANCH_COUNT: usize = 8;

/// The number of blocks of the best chain that make a new peer request the branch below them.
const MIN_INITIAL_BLOCK_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct PeerState {
    /// The last block far below the tip that the peer sent although the tree held it. A batch of such blocks would
    /// otherwise be requested again and again.
    duplicate_block: Option<Hash>,
    /// A [`BranchRequest`] before this time is ignored.
    next_request_at: Duration,
    /// The rest of the current response. A request is also ignored until it is sent.
    unsent_blocks: Vec<Hash>,
    next_batch_at: Duration,
}

impl Chain {
    /// Sends the best chain above the final block, or only its end if it exceeds one batch. Also sends the ends of its
    /// rivals, and the votes that those blocks do not include.
    pub(crate) fn handle_peer_connected(&mut self, peer: PeerId) {
        let tip = self.tree.tip();
        // After a partition, this saves the round trip of a `BranchRequest`. See `journal/partition-recovery.md`.
        let block_count = match (tip.height() - self.tree.final_block().height()) as usize {
            count @ MIN_INITIAL_BLOCK_COUNT..=BRANCH_BATCH_SIZE => count,
            _ => MIN_INITIAL_BLOCK_COUNT,
        };
        let mut blocks: Vec<&TreeBlock> = self.tree.list_ancestors(tip).take(block_count).collect();
        blocks.reverse();
        let mut votes = self.list_includable_votes(&tip.hash());
        for leaf in self.list_side_leaves() {
            blocks.push(leaf);
            votes.extend(leaf.votes());
        }
        // The newest votes come last.
        let votes = &votes[votes.len().saturating_sub(8 * self.quorum_size())..];
        let blocks = blocks.iter().filter(|block| block.height() > 0).map(|block| block.block().clone());
        let messages = blocks.map(ConsensusMessage::Block).chain(votes.iter().copied().map(ConsensusMessage::Vote));
        let effects: Vec<Effect> = messages.map(|message| Effect::Send { peer, message }).collect();
        self.effects.extend(effects);
    }

    pub(crate) fn handle_peer_disconnected(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
        self.orphans.remove_peer(peer);
        self.pending_headers.remove_peer(peer);
    }

    /// Returns the ends of the longest branches that leave the best chain at or above the final block.
    fn list_side_leaves(&self) -> Vec<&TreeBlock> {
        let tree = &self.tree;
        let is_side_leaf = |block: &&TreeBlock| !tree.is_on_best_chain(block) && tree.list_children(block).count() == 0;
        let mut leaves: Vec<&TreeBlock> = tree.list_subtree(tree.final_block()).filter(is_side_leaf).collect();
        leaves.sort_by_cached_key(|leaf| {
            let length = tree.list_ancestors(leaf).take_while(|block| !tree.is_on_best_chain(block)).count();
            Reverse((length, leaf.vote_times().len()))
        });
        leaves.truncate(SIDE_BRANCH_COUNT);
        leaves
    }

    pub(super) fn record_duplicate_block(&mut self, block: &Block, source: Option<PeerId>) {
        if let Some(peer) = source.filter(|_| self.is_far_below_tip(block.height())) {
            self.peers.entry(peer).or_default().duplicate_block = Some(block.hash());
        }
    }

    pub(super) fn request_missing_blocks(&mut self, now: Duration) {
        for request in self.orphans.poll_requests(now) {
            let (target, peer) = (request.hash, request.peer);
            self.effects.push(if request.is_branch {
                let request = BranchRequest { target, known: self.build_locator(peer) };
                Effect::Send { peer, message: ConsensusMessage::BranchRequest(request) }
            } else {
                Effect::RequestBlock { hash: target, peer: Some(peer) }
            });
        }
    }

    /// Returns blocks of the best chain at doubling distances from the tip, the final block, and the progress of
    /// earlier requests.
    fn build_locator(&self, peer: PeerId) -> Vec<Hash> {
        let tip_height = self.tree.tip().height();
        let distances = iter::successors(Some(0_u64), |distance| Some(distance * 2 + 1));
        let best_blocks = distances.map_while(|distance| self.tree.get_best_block(tip_height.checked_sub(distance)?));
        let blocks = best_blocks.chain([self.tree.final_block()]).chain(self.list_side_leaves());
        blocks.map(TreeBlock::hash).chain(self.peers.get(&peer).and_then(|state| state.duplicate_block)).collect()
    }

    /// Sends the branch up to the target, and continues with its best descendants. The peer's orphans above the target
    /// can expire during the round trip, and each gap would cost another. See `journal/partition-recovery.md`.
    ///
    /// Sends nothing if no known block is an ancestor of the target: the peer then needs final blocks from sync.
    pub(crate) fn handle_branch_request(&mut self, now: Duration, peer: PeerId, request: &BranchRequest) {
        let count = request.known.len();
        if count > MAX_KNOWN_HASH_COUNT {
            let reason = format!("branch request has {count} known hashes, the limit is {MAX_KNOWN_HASH_COUNT}");
            return self.penalize_source(Some(peer), reason);
        }
        let next_request_at = now + self.delay_bound() / 8;
        let state = self.peers.entry(peer).or_default();
        let is_idle = state.next_request_at <= now && state.unsent_blocks.is_empty();
        let Some(target) = self.tree.get_block(&request.target).filter(|_| is_idle) else { return };
        state.next_request_at = next_request_at;
        let branch: Vec<&TreeBlock> = self.tree.list_ancestors(target).collect();
        let Some(missing_count) = branch.iter().position(|block| request.known.contains(&block.hash())) else { return };
        let descendants = iter::successors(self.tree.find_best_child(target), |block| self.tree.find_best_child(block));
        let blocks = branch[..missing_count].iter().rev().copied().chain(descendants);
        state.unsent_blocks = blocks.map(TreeBlock::hash).take(MAX_BATCH_COUNT * BRANCH_BATCH_SIZE).collect();
        state.next_batch_at = now;
        self.send_branch_batches(now);
    }

    /// Sends the batches that are due, and returns the time of the next one.
    pub(super) fn send_branch_batches(&mut self, now: Duration) -> Duration {
        let (next_batch_at, mut deadline) = (now + self.delay_bound() / 4, Duration::MAX);
        for (&peer, state) in self.peers.iter_mut().filter(|(_, state)| !state.unsent_blocks.is_empty()) {
            if state.next_batch_at <= now {
                state.next_batch_at = next_batch_at;
                let hashes = state.unsent_blocks.drain(..state.unsent_blocks.len().min(BRANCH_BATCH_SIZE));
                let blocks = hashes.filter_map(|hash| self.tree.get_block(&hash));
                let messages = blocks.map(|block| ConsensusMessage::Block(block.block().clone()));
                self.effects.extend(messages.map(|message| Effect::Send { peer, message }));
            }
            deadline = deadline.min(state.next_batch_at);
        }
        deadline
    }
}

//! Which received votes and blocks enter the tree.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, Vote};

use super::{
    BlockError, CertificateLayer, Chain, OwnVote,
    state::{ChainState, group_by_parent},
    validation::{check_certificate_signatures, check_format, check_transition},
};
use crate::{Effect, TreeBlock};

/// A recent block admits this many children, and the children of this many leader ranks, without votes on them.
const FREE_CHILD_COUNT: usize = 8;

/// The same limit for the children of one leader, and for all children of a block far below the tip.
const FREE_VARIANT_COUNT: usize = 2;

/// A vote on an unknown block is kept only if it meets the tip's work divided by this.
const ORPHAN_WORK_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockSource {
    Peer(PeerId),
    Disk,
    /// The node's own proposal, whose payload needs no check.
    Proposal,
}

impl BlockSource {
    fn to_peer(self) -> Option<PeerId> {
        match self {
            Self::Peer(peer) => Some(peer),
            Self::Disk | Self::Proposal => None,
        }
    }
}

impl Chain {
    pub(crate) fn handle_own_vote(&mut self, now: Duration, vote: Vote) {
        if let Some(parent) = self.tree.get_block(&vote.parent()) {
            self.own_votes.entry(vote.hash()).or_insert(OwnVote { parent_height: parent.height(), mined_at: now });
            self.handle_vote(now, vote, None);
        }
    }

    pub(crate) fn handle_vote(&mut self, now: Duration, vote: Vote, source: Option<PeerId>) {
        match self.tree.get_block(&vote.parent()).map(TreeBlock::vote_work) {
            None => self.insert_orphan_vote(now, vote, source),
            Some(work) if !vote.meets_work(work) => {
                self.penalize_source(source, BlockError::InsufficientWork { vote: vote.hash(), work });
            }
            Some(_) => {
                if self.tree.insert_votes(&vote.parent(), &[vote], now) > 0 {
                    self.effects.push(Effect::Broadcast { message: ConsensusMessage::Vote(vote), source });
                }
            }
        }
    }

    fn insert_orphan_vote(&mut self, now: Duration, vote: Vote, source: Option<PeerId>) {
        if let Some(peer) = source.filter(|_| vote.meets_work(self.tree.tip().vote_work() / ORPHAN_WORK_DIVISOR)) {
            self.orphans.insert_vote(now, vote, peer);
        }
    }

    pub(super) fn penalize_source(&mut self, source: Option<PeerId>, reason: impl ToString) {
        self.effects.extend(source.map(|peer| Effect::Penalize { peer, reason: reason.to_string() }));
    }

    /// Admits the block if it is valid, and then the orphans that descend from it.
    pub(crate) fn handle_block(
        &mut self,
        now: Duration,
        block: Arc<Block>,
        source: BlockSource,
        layer: &mut impl CertificateLayer,
    ) {
        self.admit_blocks(now, VecDeque::from([(block, source)]), layer);
    }

    pub(super) fn admit_blocks(
        &mut self,
        now: Duration,
        mut queue: VecDeque<(Arc<Block>, BlockSource)>,
        layer: &mut impl CertificateLayer,
    ) {
        while let Some((block, source)) = queue.pop_front() {
            match self.validate_block(now, &block, source, layer) {
                Ok(Some(state)) => {
                    self.insert_block(now, &block, state);
                    self.announce_block(&block, source);
                    self.insert_included_votes(now, &block, source.to_peer());
                    queue.extend(self.adopt_orphans(now, &block.hash()));
                }
                Ok(None) => {}
                Err(error) => {
                    assert!(source != BlockSource::Proposal, "the node's own block is invalid: {error}");
                    self.penalize_source(source.to_peer(), format!("invalid block {}: {error}", block.hash()));
                }
            }
        }
    }

    /// Returns the state after the block, or `None` for a duplicate, an orphan or a refused block.
    fn validate_block(
        &mut self,
        now: Duration,
        block: &Arc<Block>,
        source: BlockSource,
        layer: &mut impl CertificateLayer,
    ) -> Result<Option<ChainState>, BlockError> {
        let peer = source.to_peer();
        if self.tree.get_block(&block.hash()).is_some() {
            self.record_duplicate_block(block, peer);
            return Ok(None);
        }
        let Some(parent) = self.tree.get_block(&block.parent()) else {
            if let Some(peer) = peer.filter(|_| block.height() > self.tree.final_block().height() + 1) {
                if !self.orphans.contains_block(&block.hash()) {
                    check_format(self.parameters(), &*self.keyring, block)?;
                }
                self.orphans.insert_block(now, block.clone(), peer);
            }
            return Ok(None);
        };
        if parent.is_payload_invalid() {
            return Ok(None);
        }
        check_format(self.parameters(), &*self.keyring, block)?;

        let parent_state = &self.states[&block.parent()];
        let state = check_transition(&self.genesis, parent_state, block)?;
        let (required_count, work) = (self.count_required_votes(parent, block), block.header().vote_work);
        if peer.is_some()
            && self.orphans.count_votes(&block.hash(), work) < required_count
            && !layer.list_required_blocks().contains(&block.hash())
        {
            self.tree.record_absent_child(&block.parent(), required_count as u128 * u128::from(work));
            return Ok(None);
        }
        check_certificate_signatures(parent_state, block, layer)?;
        Ok(Some(state))
    }

    /// Returns how many votes must wait for the block before it is admitted. One quorum lets its miners sign any number
    /// of blocks at no cost, so the requirement doubles with each sibling beyond the free ones, up to `k / 4`.
    fn count_required_votes(&self, parent: &TreeBlock, block: &Block) -> usize {
        let siblings = || self.tree.list_children(parent);
        let sibling_count = siblings().count();
        let variant_count = siblings().filter(|child| child.block().header().leader == block.header().leader).count();
        let is_free = if self.is_far_below_tip(block.height()) {
            sibling_count < FREE_VARIANT_COUNT
        } else {
            let rank = parent.list_smaller_votes(&block.body().votes[0]).len();
            variant_count < FREE_VARIANT_COUNT && sibling_count.min(rank) < FREE_CHILD_COUNT
        };
        if is_free {
            return 0;
        }
        2_usize.saturating_pow((sibling_count - FREE_VARIANT_COUNT) as u32).min(self.quorum_size().div_ceil(4))
    }

    /// Returns whether a child of the tip can no longer include votes on a block at `height`.
    pub(super) fn is_far_below_tip(&self, height: u64) -> bool {
        self.tree.tip().height().saturating_sub(height) >= self.parameters().late_vote_heights
    }

    pub(super) fn insert_block(&mut self, now: Duration, block: &Arc<Block>, state: ChainState) {
        let votes = block.body().votes.iter().chain(&block.body().late_votes);
        let own_votes = votes.filter(|vote| vote.miner() == self.own_key);
        let mined_at = own_votes.filter_map(|vote| self.own_votes.get(&vote.hash())).map(|vote| vote.mined_at).max();
        self.tree.insert_block(block.clone(), now, mined_at);
        self.states.insert(block.hash(), state);
    }

    /// A block that conflicts with the final block is kept only for the late votes on it.
    fn announce_block(&mut self, block: &Arc<Block>, source: BlockSource) {
        if self.tree.get_block(&block.hash()).is_some_and(TreeBlock::extends_final_block) {
            let message = ConsensusMessage::Block(block.clone());
            self.effects.push(Effect::Broadcast { message, source: source.to_peer() });
            if source != BlockSource::Proposal {
                self.effects.push(Effect::CheckPayload { block: block.clone(), source: source.to_peer() });
            }
        }
    }

    /// The block relays its own votes, so they cause no broadcast.
    fn insert_included_votes(&mut self, now: Duration, block: &Block, source: Option<PeerId>) {
        self.tree.insert_votes(&block.parent(), &block.body().votes, now);
        for (parent, votes) in group_by_parent(&block.body().late_votes) {
            if self.tree.get_block(&parent).is_some() {
                self.tree.insert_votes(&parent, votes, now);
            } else {
                votes.into_iter().for_each(|vote| self.insert_orphan_vote(now, *vote, source));
            }
        }
    }

    /// Adds the votes that waited for the new block `hash`, and returns the blocks that did.
    pub(super) fn adopt_orphans(&mut self, now: Duration, hash: &Hash) -> VecDeque<(Arc<Block>, BlockSource)> {
        let orphans = self.orphans.remove_orphans(hash).unwrap_or_default();
        for (vote, peer) in orphans.votes {
            self.handle_vote(now, vote, Some(peer));
        }
        orphans.blocks.into_iter().map(|(block, peer)| (block, BlockSource::Peer(peer))).collect()
    }
}

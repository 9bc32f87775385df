//! Which received votes and blocks enter the tree.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Block, BlockHeader, ConsensusMessage, Hash, Parameters, PeerId, Vote};

use super::{
    BlockError, CertificateLayer, Chain, OwnVote,
    state::{ChainState, group_by_parent},
    validation::{check_certificate_signatures, check_format, check_transition},
};
use crate::{BlockTree, Effect, LOCAL_PEER, Omission, TreeBlock};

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

/// Returns the number of votes with which every node admits a block.
fn count_sufficient_votes(parameters: &Parameters) -> usize {
    parameters.votes_per_block.div_ceil(4) as usize
}

/// Returns whether an honest node may have refused `block`. Such a node has relayed the siblings that make it do so.
pub(super) fn is_refusable(tree: &BlockTree, block: &TreeBlock) -> bool {
    tree.get_parent(block).is_some_and(|parent| {
        let (sibling_count, variant_count) = count_siblings(tree, parent, block.block().header());
        variant_count >= FREE_VARIANT_COUNT || sibling_count >= FREE_CHILD_COUNT
    })
}

/// Like [`BlockTree::get_rival_support`], but allows for a node that has refused `block`, and then finds it overdue.
pub(crate) fn compute_rival_work(tree: &BlockTree, block: &TreeBlock) -> u128 {
    if is_refusable(tree, block) { tree.sum_sibling_support(block) } else { tree.get_rival_support(block) }
}

/// Returns a time within `Δ` of which `block` has passed the timed hold-out of every honest node.
pub(crate) fn find_admission_time(parameters: &Parameters, tree: &BlockTree, block: &TreeBlock) -> Option<Duration> {
    let validated_at = block.validated_at()?;
    if !is_refusable(tree, block) {
        return Some(validated_at + block.omission().get_longest_holdout(parameters));
    }
    // A node that has refused it needs the votes, a request and a response. By then it can find any block overdue, but
    // its hold-out has started at the first vote.
    let times = block.vote_times().get(..count_sufficient_votes(parameters))?;
    let fetched_at = validated_at.max(*times.last()?) + 2 * Duration::from_millis(parameters.delay_bound_ms);
    Some(fetched_at.max(validated_at.max(times[0]) + Omission::Overdue.get_longest_holdout(parameters)))
}

/// Returns the number of admitted children of `parent`, and how many of them have the leader of `header`.
fn count_siblings(tree: &BlockTree, parent: &TreeBlock, header: &BlockHeader) -> (usize, usize) {
    let variants = tree.list_children(parent).filter(|child| child.block().header().leader == header.leader);
    (tree.list_children(parent).count(), variants.count())
}

impl Chain {
    pub(crate) fn handle_own_vote(&mut self, now: Duration, vote: Vote) {
        if let Some(parent) = self.tree.get_block(&vote.parent()) {
            self.own_votes.entry(vote.hash()).or_insert(OwnVote { parent_height: parent.height(), mined_at: now });
            let is_kept = |smallest: &Vote| smallest.parent() == vote.parent() && smallest.is_smaller_than(&vote);
            self.smallest_own_vote = self.smallest_own_vote.filter(is_kept).or(Some(vote));
            self.handle_vote(now, vote, None);
        }
    }

    pub(crate) fn handle_vote(&mut self, now: Duration, vote: Vote, source: Option<PeerId>) {
        match self.tree.get_vote_parent(&vote.parent()).map(TreeBlock::vote_work) {
            None if self.resolve_vote_parent(now, &vote) => self.handle_vote(now, vote, source),
            None => self.insert_orphan_vote(now, vote, source),
            Some(work) if !vote.meets_work(work) => {
                self.penalize_source(source, BlockError::InsufficientWork { vote: vote.hash(), work });
            }
            Some(_) => {
                if self.tree.insert_votes(&vote.parent(), &[vote], now) > 0 {
                    self.effects.push(Effect::Broadcast { message: ConsensusMessage::Vote(vote), source });
                    self.request_absent_block(now, vote, source);
                }
            }
        }
    }

    pub(super) fn insert_orphan_vote(&mut self, now: Duration, vote: Vote, source: Option<PeerId>) {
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
        if parent.is_payload_invalid() || peer.is_some_and(|peer| peer != LOCAL_PEER && self.is_far_above_limit(parent))
        {
            return Ok(None);
        }
        check_format(self.parameters(), &*self.keyring, block)?;
        if let Some(peer) = peer
            && !self.has_required_votes(parent, block)
            && !layer.list_required_blocks().contains(&block.hash())
        {
            if self.tree.get_absent_block(&block.hash()).is_some() {
                // The requirement has risen since the request, so the retries end.
                self.orphans.take_votes(&block.hash());
            }
            self.handle_header(now, block.header(), peer);
            return Ok(None);
        }
        let parent_state = &self.states[&block.parent()];
        let state = check_transition(&self.genesis, parent_state, block, source == BlockSource::Disk)?;
        check_certificate_signatures(parent_state, block, layer)?;
        Ok(Some(state))
    }

    fn has_required_votes(&self, parent: &TreeBlock, block: &Block) -> bool {
        let absent_count = self.tree.get_absent_block(&block.hash()).map_or(0, |absent| absent.vote_times().len());
        let vote_count = absent_count.max(self.orphans.count_votes(&block.hash(), block.header().vote_work));
        vote_count >= self.count_required_votes(block.header(), parent.list_smaller_votes(&block.body().votes[0]).len())
    }

    /// Returns how many votes must wait for a block before it is admitted, if its leader vote has `rank`.
    /// One quorum lets its miners sign any number of blocks at no cost, so the requirement doubles with each sibling
    /// beyond the free ones, up to `k / 4`.
    pub(super) fn count_required_votes(&self, header: &BlockHeader, rank: usize) -> usize {
        let parent = self.tree.get_block(&header.parent).expect("the tree holds the parent");
        let (sibling_count, variant_count) = count_siblings(&self.tree, parent, header);
        let is_free = if self.is_far_below_tip(header.height) {
            sibling_count < FREE_VARIANT_COUNT
        } else {
            variant_count < FREE_VARIANT_COUNT && sibling_count.min(rank) < FREE_CHILD_COUNT
        };
        if is_free {
            return 0;
        }
        2_usize
            .saturating_pow((sibling_count - FREE_VARIANT_COUNT) as u32)
            .min(count_sufficient_votes(self.parameters()))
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
        let uncles: HashMap<_, _> =
            block.body().uncle_headers.iter().map(|uncle| (uncle.compute_hash(), uncle)).collect();
        for (parent, votes) in group_by_parent(&block.body().late_votes) {
            if self.tree.get_vote_parent(&parent).is_some()
                || uncles
                    .get(&parent)
                    .zip(source)
                    .is_some_and(|(uncle, peer)| self.insert_absent_block(now, uncle, peer))
            {
                if self.tree.insert_votes(&parent, votes.iter().copied(), now) > 0 {
                    self.request_absent_block(now, *votes[0], source);
                }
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
        self.adopt_pending_headers(now, hash);
        orphans.blocks.into_iter().map(|(block, peer)| (block, BlockSource::Peer(peer))).collect()
    }
}

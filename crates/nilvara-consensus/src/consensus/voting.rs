//! Decides which block miners vote on, and which votes this node's blocks carry (rules C1 to C4 and C7).

use std::cmp::Reverse;

use foldhash::HashSet;
use nilvara_types::{BlockBody, Hash, MIN_ENGINE_BLOCK_VERSION, Phase, Vote};

use super::Consensus;
use crate::{
    Effect, MiningJob, TreeBlock, Variant,
    chain::{BlockDraft, VoteSource},
};

impl Consensus {
    /// Returns votes that contain the quorum of a child of `parent`, if this node has them.
    pub(super) fn find_quorum_votes(&self, parent: &TreeBlock) -> Option<&[Vote]> {
        let quorum_block = parent.state.get_quorum_block(self.parameters());
        self.tree.list_votes(&quorum_block.hash).get(..quorum_block.required_count)
    }

    pub fn has_quorum_votes(&self, parent: &TreeBlock) -> bool {
        self.find_quorum_votes(parent).is_some()
    }

    pub(super) fn update_mining_job(&mut self) {
        let early_tip = self.candidate().filter(|_| self.options.variant == Some(Variant::EarlyMining));
        let tip = early_tip.and_then(|hash| self.tree.find_block(&hash)).unwrap_or(self.tree.tip());
        let parent = match self.has_quorum_votes(tip) {
            true => tip.hash(),
            false => tip.state.get_quorum_block(self.parameters()).hash,
        };
        let votes = self.tree.find_votes(&parent).expect("the tree has the votes on the tip and on its parent");
        let is_mining = votes.votes().len() < self.parameters().get_vote_limit()
            && !self.vote_expiry.is_closed(votes)
            && !self.is_syncing
            && self.finality.conflict.is_none();
        let (work, needs_anchor) = (votes.work, self.needs_anchor() || self.needs_request_credit());
        let job =
            is_mining.then(|| MiningJob { parent, work, needs_anchor, digest_hash: self.update_mined_echo(parent) });
        if std::mem::replace(&mut self.mining_job, job) != job {
            self.effects.push(Effect::Mine(job));
        }
    }

    /// Returns the blocks whose votes this node's child of `parent` includes as late votes (rule C7).
    pub fn collect_vote_parents(&self, parent: &TreeBlock) -> HashSet<Hash> {
        self.vote_expiry.collect_vote_parents(&self.tree, parent)
    }

    /// Returns a block on `parent` with every vote and prepare that it can include. `None` if this node lacks the quorum
    /// of votes, the prepare certificate of `parent`, or a required operation.
    pub fn assemble_draft(&self, parent: &TreeBlock) -> Option<BlockDraft> {
        let quorum_votes = self.find_quorum_votes(parent)?;
        let is_first = self.pool.has_boundary(self.epoch(), parent.hash())
            || parent.block.header().version < MIN_ENGINE_BLOCK_VERSION;
        let statement = self.pool.build_statement(self.epoch(), parent.height(), parent.hash(), Phase::Prepare);
        let certificate = if is_first { None } else { Some(self.pool.build_full_certificate(statement)?) };
        let vote_parents = self.collect_vote_parents(parent);
        let blocks = self.tree.list_blocks(..=parent.height()).filter(|block| vote_parents.contains(&block.hash()));
        let mut sources = Vec::from_iter(blocks.map(|block| VoteSource { block: &block.block, votes: block.votes() }));
        sources.sort_by_key(|source| (source.block.height(), Reverse(source.votes.len())));
        let body = BlockBody {
            certificates: Vec::from_iter(certificate),
            handover: self.find_handover(&parent.state),
            operations: self.list_operations(parent)?,
            ..BlockBody::default()
        };
        Some(BlockDraft::complete_body(&self.genesis, &parent.state, quorum_votes, &sources, body))
    }
}

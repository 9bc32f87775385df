//! Decides which block miners vote on, and which votes this node's blocks carry (rules C1 to C4 and C7).

use foldhash::HashSet;
use nilvara_types::{BLOCK_VERSION, BlockBody, Hash, MIN_ENGINE_BLOCK_VERSION, Phase};

use super::Consensus;
use crate::{Effect, MiningJob, TreeBlock, Variant, chain::BlockDraft};

impl Consensus {
    pub fn has_quorum_votes(&self, parent: &TreeBlock) -> bool {
        self.chain.find_quorum_votes(self.parameters(), parent).is_some()
    }

    pub(super) fn update_mining_job(&mut self) {
        let early_tip = self.candidate().filter(|_| self.options.variant == Some(Variant::EarlyMining));
        let tip = early_tip.and_then(|hash| self.chain.tree.find_block(&hash)).unwrap_or(self.chain.tree.tip());
        let (parent, votes) = self.chain.select_vote_parent(self.parameters(), tip);
        let is_mining = votes.votes().len() < self.parameters().get_vote_limit()
            && !self.chain.vote_expiry.is_closed(votes)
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
        self.chain.vote_expiry.collect_vote_parents(&self.chain.tree, parent)
    }

    /// Returns a block on `parent` with every vote and prepare that it can include. `None` if this node lacks the quorum
    /// of votes, the prepare certificate of `parent`, or a required operation.
    pub fn assemble_draft(&self, parent: &TreeBlock) -> Option<BlockDraft> {
        let quorum_votes = self.chain.find_quorum_votes(self.parameters(), parent)?;
        let is_first = self.chain.pool.has_boundary(self.epoch(), parent.hash())
            || parent.block.header().version < MIN_ENGINE_BLOCK_VERSION;
        let statement = self.chain.pool.build_statement(self.epoch(), parent.height(), parent.hash(), Phase::Prepare);
        let certificate = if is_first { None } else { Some(self.chain.pool.build_full_certificate(statement)?) };
        let sources = self.chain.list_vote_sources(parent);
        let body = BlockBody {
            certificates: Vec::from_iter(certificate),
            handover: self.find_handover(&parent.state),
            operations: self.list_operations(parent)?,
            ..BlockBody::default()
        };
        let draft = BlockDraft::complete_body(&self.genesis, &parent.state, quorum_votes, &sources, body);
        if parent.block.height() > 0 {
            return Some(draft);
        }
        BlockDraft::from_versioned_body(&self.genesis, &parent.state, BLOCK_VERSION, draft.body().clone()).ok()
    }
}

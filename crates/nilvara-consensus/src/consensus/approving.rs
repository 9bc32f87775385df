//! Decides whether a prepare approves the leader of its block, or complains (rule L7).

use nilvara_types::{Hash, Phase, Signature, Statement};

use super::Consensus;
use crate::{Effect, TreeBlock, finality::is_contested, pacemaker::is_approval};

impl Consensus {
    /// Signs `statement` with a fresh nonce. That of a prepare states this node's opinion.
    pub(super) fn sign_statement(&mut self, statement: &Statement) -> Signature {
        let approves = (statement.phase == Phase::Prepare).then(|| self.approves_block(statement.block));
        loop {
            let entropy = self.draw_entropy();
            let signature = self.keyring.sign_randomized(&statement.compute_signing_hash(), &entropy);
            if approves.is_none_or(|approves| approves == is_approval(&signature)) {
                return signature;
            }
        }
    }

    fn approves_block(&self, hash: Hash) -> bool {
        let now = self.now.monotonic;
        self.pacemaker.is_timely_candidate(now, hash)
            && !self.monitor.is_lagging(now, &self.key)
            && self
                .chain
                .tree
                .find_block(&hash)
                .is_some_and(|block| self.has_held_votes(block) && !self.has_failed_before(block))
    }

    /// Returns whether the chain of `block` has each vote on an ancestor that this node held when the previous height
    /// started. The limit counts heights, as do the expiry of votes and the samples of rule C6.
    fn has_held_votes(&self, block: &TreeBlock) -> bool {
        let Some(parent) = self.chain.tree.find_block(&block.block.parent()) else { return false };
        let Some(vote_counts) = self.pacemaker.find_held_vote_counts(parent.height()) else { return false };
        let vote_parents = self.collect_vote_parents(parent);
        vote_counts.iter().filter(|(hash, _)| vote_parents.contains(hash)).all(|(hash, vote_count)| {
            self.chain.tree.find_block(hash).is_none_or(|ancestor| {
                let votes = &ancestor.votes()[..ancestor.votes().len().min(*vote_count)];
                !block.state.lacks_votes(self.parameters(), &ancestor.block, votes)
            })
        })
    }

    /// Returns whether the leader of `block` has also led two heights below, and has omitted transactions or hindered
    /// finality there. Neither is known in time for the prepare of that block.
    fn has_failed_before(&self, block: &TreeBlock) -> bool {
        let previous = self.chain.tree.list_ancestors(block.hash()).nth(2);
        previous.filter(|previous| previous.block.header().leader == block.block.header().leader).is_some_and(
            |previous| {
                self.pacemaker.has_omissions(previous.hash())
                    || is_contested(&self.chain.tree, &self.chain.pool, self.parameters(), previous)
                    || self.chain.tree.committed().height() + 1 < previous.height()
            },
        )
    }

    /// Asks the driver whether the new tip omits a transaction that its leader must have had.
    pub(super) fn request_omission_check(&mut self) {
        let tip = self.chain.tree.tip();
        // The answer decides the prepare two heights above. A node that is catching up would revert its ledger for each block.
        if self.chain.pool.highest_height() >= tip.height() + 2 {
            return;
        }
        if let Some(time) = self.pacemaker.find_inclusion_time(tip).filter(|_| self.find_signer_index().is_some()) {
            let min_age = self.now.monotonic.saturating_sub(time);
            self.effects.push(Effect::CheckOmissions { block: tip.block.clone(), min_age });
        }
    }
}

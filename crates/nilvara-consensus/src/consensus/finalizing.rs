//! Hands committed blocks to the driver once they are [final](crate::finality), and halts on a conflict.

use std::time::Duration;

use nilvara_types::{BlockRisk, FinalityLevel, FinalityProof, PendingReason};

use super::Consensus;
use crate::{
    Conflict, Effect, Finalization, Variant,
    finality::vote_bound::{VoteRequirement, VoteRiskTracker},
    finality::{Target, find_target},
};

/// Committed blocks that are not final go to the store once there are this many.
pub(crate) const MAX_UNSTORED_HEIGHTS: u64 = 128;

impl Consensus {
    /// For a node that waits for no vote bound, the age is the only protection against stolen keys, which can also certify
    /// that it has a third of the weight.
    fn get_finality_level(&self) -> FinalityLevel {
        match self.options.finality_level {
            FinalityLevel::VoteBound if self.finality.basis.requirement == VoteRequirement::None => {
                FinalityLevel::DelayBound
            }
            level => level,
        }
    }

    pub(super) fn get_vote_requirement(&self) -> VoteRequirement {
        match self.options.variant {
            Some(Variant::NoVoteBound) => VoteRequirement::None,
            // Old keys can certify any weight for a node that has no final block.
            _ if self.finality.height == 0 => self.finality.basis.requirement.max(self.finality.initial_requirement),
            _ if self.recovery.needs_vote_bound(self.finality.height) => {
                self.finality.basis.requirement.max(VoteRequirement::IncludedAttacker)
            }
            _ if self.get_finality_level() == FinalityLevel::Certificate => VoteRequirement::None,
            _ => self.finality.basis.requirement,
        }
    }

    pub(super) fn update_vote_risks(&mut self) {
        self.verify_echoes();
        let hash_rate = self.finality.basis.hash_rate.to_attempts_per_second();
        let lowered =
            VoteRiskTracker::update_bounds(self.now.monotonic, &mut self.chain.tree, &self.parameters, hash_rate);
        self.update_reference_rate();
        let (stored_height, final_height) = (self.chain.tree.stored().height(), self.finality.height);
        if self.finality.conflict.is_none() {
            let reported = lowered.into_iter().filter(|(height, _)| *height <= stored_height);
            self.lower_vote_risks(reported.map(|(height, vote_risk)| (height.min(final_height), vote_risk)));
        }
    }

    /// Returns what `target` waits for under rules F1 to F3, and until when if that is known.
    pub(super) fn find_obstacle(&self, target: &Target) -> Option<(Duration, PendingReason)> {
        let (time, reason) = self.finality.compute_age_time(
            &self.chain.tree,
            &self.chain.pool,
            self.parameters(),
            self.get_finality_level(),
            target,
        );
        if time > self.now.monotonic {
            return Some((time, reason));
        }
        let block = target.path[target.last_index];
        // Miners stay on the last blocks of an epoch only until the next one has its quorum.
        let block_parameters = block.state.get_schedules().get_parameters(&self.genesis.parameters, block.epoch);
        let quorum_size = block_parameters.votes_per_block.min(self.parameters().votes_per_block);
        let lacks_votes =
            block.votes().len() < quorum_size as usize || block.bound.met_requirement < self.get_vote_requirement();
        if lacks_votes {
            return Some((Duration::MAX, PendingReason::AwaitingVotes));
        }
        (!self.finality.has_required_weight(&self.chain.pool, target.certificate))
            .then_some((Duration::MAX, PendingReason::InsufficientSigners))
    }

    pub(super) fn finalize_blocks(&mut self) {
        // The driver's sync continues from the stored block, and would download the committed ones again.
        if self.is_syncing && self.finality.conflict.is_none() {
            return self.store_committed_blocks();
        }
        while self.chain.tree.committed().height() > self.chain.tree.stored().height()
            && self.finality.conflict.is_none()
        {
            let is_open = self.is_active() && !self.is_isolated() && self.poll_timer(self.finality.hold_end_time);
            let is_overdue =
                self.chain.tree.committed().height() > self.chain.tree.stored().height() + MAX_UNSTORED_HEIGHTS;
            if !is_open && !is_overdue {
                return;
            }
            if self.find_next_obstacle() == Some((Duration::MAX, PendingReason::AwaitingVotes)) {
                self.update_vote_risks();
            }
            let obstacle = self.find_next_obstacle();
            let lacks_weight = obstacle == Some((Duration::MAX, PendingReason::InsufficientSigners));
            self.finality.lacks_commit_weight |= lacks_weight;
            // A closed epoch gets no further commits. A later certificate may make these blocks final as its ancestors.
            let is_epoch_closed = self.chain.tree.stored().height() / self.parameters().epoch_length < self.epoch();
            let is_skipped = is_overdue || (lacks_weight && is_epoch_closed);
            if let Some((time, _)) = obstacle.filter(|_| !is_skipped) {
                self.poll_timer(time);
                return;
            }
            let Some(target) = self.find_next_target() else { return };
            let finalization = self.build_finalization(&target, is_open && obstacle.is_none());
            self.store_blocks(finalization);
        }
    }

    /// Stores every committed block, without making it final.
    pub(super) fn store_committed_blocks(&mut self) {
        while let Some(finalization) = self.find_next_target().map(|target| self.build_finalization(&target, false)) {
            self.store_blocks(finalization);
        }
    }

    /// Prefers a certificate with the required weight, since the receipts of the blocks below it need that one.
    fn find_next_target(&self) -> Option<Target<'_>> {
        let (tree, pool, parameters) = (&self.chain.tree, &self.chain.pool, self.parameters());
        find_target(tree, pool, parameters, |certificate| self.finality.has_required_weight(pool, certificate))
            .or_else(|| find_target(tree, pool, parameters, |_| true))
    }

    /// Returns what the next committed block waits for, and until when if that is known.
    pub(super) fn find_next_obstacle(&self) -> Option<(Duration, PendingReason)> {
        self.find_obstacle(&self.find_next_target()?)
    }

    fn build_finalization(&self, target: &Target, is_final: bool) -> Finalization {
        let checkpoint =
            self.chain.pool.find_checkpoint(&target.certificate.statement).expect("the pool holds the epoch");
        let signer_risk = checkpoint.table.signer_risk;
        let last = target.path[target.last_index];
        let blocks = target.path[..=target.last_index]
            .iter()
            .map(|block| (block.block.clone(), BlockRisk { vote_risk: block.bound.vote_risk, signer_risk }));
        Finalization {
            is_final,
            blocks: blocks.collect(),
            proof: FinalityProof {
                headers: target.path[target.last_index..].iter().map(|block| block.block.header().clone()).collect(),
                certificate: target.certificate.clone(),
                recoveries: self.recovery.list_epoch_certificates(checkpoint.epoch, checkpoint.epoch_length),
            },
            next_table: (last.height() == checkpoint.get_end_height())
                .then(|| last.state.build_checkpoint(&self.genesis).table),
        }
    }

    fn store_blocks(&mut self, finalization: Finalization) {
        let (is_final, unreported_height) = (finalization.is_final, self.chain.tree.stored().height());
        // A weaker level must be durable before its first block, and a stronger one holds only after it.
        let level = self.get_finality_level();
        self.record_final_level(level.min(self.finality.basis.final_level));
        let hashes: Vec<_> = finalization.blocks.iter().map(|(block, _)| block.hash()).collect();
        self.effects.push(Effect::Finalize(finalization));
        hashes.into_iter().for_each(|hash| self.advance_stored_block(hash));
        if is_final {
            let (stored, was_advancing) = (self.chain.tree.stored(), self.is_advancing(self.now.monotonic));
            self.finality.halt_notices.record_final_height(stored.height(), was_advancing);
            // The blocks that were stored earlier without being final have no `vote_risk` on the disk.
            let vote_risk = stored.bound.vote_risk.filter(|_| unreported_height > self.finality.height);
            (self.finality.height, self.finality.hash) = (stored.height(), stored.hash());
            (self.finality.last_time, self.finality.lacks_commit_weight) = (Some(self.now.monotonic), false);
            self.update_vote_basis();
            self.record_final_level(level);
            self.lower_vote_risks(vote_risk.map(|vote_risk| (unreported_height, vote_risk)));
        }
    }

    /// Stores `level` as the one that all final blocks have met.
    pub(super) fn record_final_level(&mut self, level: FinalityLevel) {
        if std::mem::replace(&mut self.finality.basis.final_level, level) != level {
            self.persist_evidence(None);
        }
    }

    pub(super) fn halt_finality(&mut self, conflict: Conflict) {
        if self.finality.conflict.as_ref().is_none_or(|known| conflict.height < known.height) {
            self.finality.conflict = Some(conflict.clone());
            self.effects.push(Effect::Halt(conflict));
            self.repair.schedule_comparison();
        }
    }
}

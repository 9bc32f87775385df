//! Builds the [`ConsensusStatus`].

use std::time::Duration;

use nilvara_risk::VoteBound;
use nilvara_types::{PendingReason, Signer, TableBounds, is_quorum};

use super::Consensus;
use crate::{
    ConsensusStatus, SigningStatus, TentativeBlockStatus, finality::is_contested, finality::vote_bound::VoteRequirement,
};

impl Consensus {
    pub(super) fn build_status(&self, now: Duration) -> ConsensusStatus {
        let (tip, committed_height) = (self.chain.tree.tip(), self.chain.tree.committed().height());
        let vote_work = tip.block.header().vote_work;
        let best_chain =
            self.chain.tree.list_ancestors(tip.hash()).map(|block| block.hash()).chain(self.pacemaker.candidate);
        let best_chain: foldhash::HashSet<_> = best_chain.collect();
        let validated =
            self.chain.tree.list_blocks(self.chain.tree.stored().height() + 1..).filter(|block| block.is_validated());
        let blocks = validated.map(|block| TentativeBlockStatus {
            hash: block.hash(),
            parent: block.block.parent(),
            height: block.height(),
            is_on_best_chain: best_chain.contains(&block.hash()),
            is_committed: best_chain.contains(&block.hash()) && block.height() <= committed_height,
            is_contested: is_contested(&self.chain.tree, &self.chain.pool, self.parameters(), block),
            age: block.get_prepare_time().map(|time| now.saturating_sub(time)),
            vote_count: block.votes().len(),
            vote_risk: block.bound.vote_risk,
        });
        let withheld_reason = self.find_withheld_reason(now);
        let stall_time = self.get_stall_time().filter(|_| withheld_reason.is_none());
        let halt_height = self.finality.halt_notices.find_disputed_height(self.is_advancing(now));
        let disputed_height = halt_height.into_iter().chain(self.recovery.find_discarded_height()).min();
        ConsensusStatus {
            final_level: self.finality.basis.final_level,
            final_height: self.finality.height,
            final_hash: self.finality.hash,
            committed_height,
            tip_height: tip.height(),
            tip_hash: tip.hash(),
            withheld_reason,
            next_withheld_reason: stall_time.map(|time| (time, self.find_stall_reason(now))),
            in_sync_duration: self.is_in_sync().then(|| now.saturating_sub(self.out_of_sync_time)),
            conflict_height: self.finality.conflict.as_ref().map(|conflict| conflict.height),
            disputed_height: disputed_height.filter(|height| *height <= self.finality.height),
            vote_work,
            measured_vote_rate: self.finality.votes.hash_rate() / vote_work as f64,
            reference_vote_rate: self.finality.basis.hash_rate.to_attempts_per_second() / vote_work as f64,
            reference_hash_rate: self.chain.tree.committed().state.get_reference_hash_rate(&self.genesis),
            proposal_count: self.chain.tree.committed().state.get_proposal_count(),
            schedules: self.chain.tree.committed().state.get_schedules(),
            max_block_version: self.get_max_block_version(),
            lacks_block_version: self.lacks_block_version(),
            approval: self.build_approval_status(),
            vote_requirement: self.get_vote_requirement(),
            is_hash_rate_low: self.is_active() && !self.is_advancing(now) && self.is_hash_rate_low(now),
            is_in_backoff: self.pacemaker.is_in_backoff(),
            blocks: blocks.collect(),
            signing: self.build_signing_status(now),
            recovery: self.build_recovery_status(),
        }
    }

    /// Blocks from before a stall can become final seconds into it, which helps no new transfer. So the tip must advance too,
    /// or the final block itself must be recent if the blocks above it lack commits.
    fn get_stall_time(&self) -> Option<Duration> {
        let final_block = self.chain.tree.find_block(&self.finality.hash).filter(|_| self.finality.lacks_commit_weight);
        let time = self.finality.last_time.min(final_block.unwrap_or(self.chain.tree.tip()).get_prepare_time());
        Some(time? + self.timing.withheld_timeout)
    }

    pub(super) fn is_advancing(&self, now: Duration) -> bool {
        self.get_stall_time().is_some_and(|time| now < time)
    }

    /// Returns whether the node is active, and its tip is within a delay bound of the highest certificate.
    pub(super) fn is_in_sync(&self) -> bool {
        let max_lag_heights = 1 + self.parameters().delay_bound_ms.div_ceil(self.parameters().block_interval_ms);
        self.is_active() && self.chain.pool.highest_height() <= self.chain.tree.tip().height() + max_lag_heights
    }

    /// Returns whether the vote bound or the signer bound is out of reach at the present hash rate. A node that is behind
    /// misses votes, so its measurement counts only after a whole window in sync.
    fn is_hash_rate_low(&self, now: Duration) -> bool {
        let min_rate_share = match self.get_vote_requirement() {
            VoteRequirement::None => 0.0,
            VoteRequirement::IncludedAttacker => VoteBound::new_reduced(self.parameters()).get_min_rate_share(),
            VoteRequirement::HiddenAttacker => VoteBound::new(self.parameters()).get_min_rate_share(),
        };
        // The bound ignores this node's votes.
        let other_hash_rate = self.finality.votes.hash_rate() - self.finality.votes.own_hash_rate();
        let list_keys = || Vec::from_iter(self.table().signers.iter().map(|signer| signer.key));
        // A joiner stays behind while each boundary waits for commits that cannot exist.
        let is_commit_share_unattainable = (self.finality.height == 0 || self.finality.lacks_commit_weight)
            && self.finality.get_required_commit_share(self.epoch(), &list_keys()) >= 1.0
            && self.table().compute_largest_share() < 2.0 / 3.0;
        let is_measured = now >= self.out_of_sync_time + self.timing.withheld_timeout;
        (is_measured && other_hash_rate < min_rate_share * self.finality.basis.hash_rate.to_attempts_per_second())
            || is_commit_share_unattainable
    }

    fn find_withheld_reason(&self, now: Duration) -> Option<PendingReason> {
        if self.finality.conflict.is_some() {
            return Some(PendingReason::Halted);
        }
        let has_caught_up = self.finality.catch_up_height.is_some_and(|height| self.finality.height >= height);
        if self.is_syncing || !has_caught_up || !self.signer.rules.is_resumed() {
            return Some(PendingReason::Syncing);
        }
        if let Some(reason) = self.monitor.find_suspension_reason() {
            return Some(reason);
        }
        if self.is_isolated() || self.recovery.is_blocked() {
            return Some(PendingReason::InsufficientSigners);
        }
        let obstacle = self.find_next_obstacle().map(|(_, reason)| reason);
        if obstacle == Some(PendingReason::RivalVotes) {
            return obstacle;
        }
        (!self.is_advancing(now)).then(|| self.find_stall_reason(now))
    }

    fn find_stall_reason(&self, now: Duration) -> PendingReason {
        let weights = self.monitor.weights();
        if !is_quorum(weights.signing, weights.total) {
            PendingReason::InsufficientSigners
        } else if self.is_hash_rate_low(now) {
            PendingReason::LowHashRate
        } else if self.finality.lacks_commit_weight {
            PendingReason::InsufficientSigners
        } else if self.chain.tree.committed().height() > self.finality.height || self.pacemaker.round.is_none() {
            PendingReason::AwaitingVotes
        } else if self.pacemaker.candidate.is_none() {
            PendingReason::AwaitingBlock
        } else {
            PendingReason::AwaitingCertificate
        }
    }

    /// Returns the share that rule F1 requires of `signers`, if finality has stalled and their `signing_share` is too low.
    fn find_unmet_commit_share(&self, now: Duration, signers: &[&Signer], signing_share: f64) -> Option<f64> {
        // After a start, the heartbeats of some signers are still in transit.
        if !self.is_active() || self.is_advancing(now) || now < self.start.monotonic + self.timing.withheld_timeout {
            return None;
        }
        let keys = Vec::from_iter(signers.iter().map(|signer| signer.key));
        let required_share = self.finality.get_required_commit_share(self.epoch(), &keys).max(2.0 / 3.0);
        (signing_share <= required_share).then_some(required_share)
    }

    fn build_signing_status(&self, now: Duration) -> SigningStatus {
        let (table, weights) = (self.table(), self.monitor.weights());
        let total_weight = table.compute_total_weight();
        let to_share = |weight: u128| weight as f64 / total_weight as f64;
        let signers = table.signers.iter().filter(|signer| signer.key != nilvara_types::VACANT_KEY);
        let (signing, mut missing): (Vec<&Signer>, Vec<_>) = signers.partition(|signer| self.is_signing(&signer.key));
        missing.sort_by_key(|signer| std::cmp::Reverse(signer.weight));
        let participating_weight_share = to_share(signing.iter().map(|signer| u128::from(signer.weight)).sum());
        let is_risk_bounded = self.signer.resume_position.is_some()
            && 3 * self.finality.get_table_bounds().attacker_share < TableBounds::SCALE;
        let own_keys = self.options.retired_keys.iter().chain([&self.key]);
        SigningStatus {
            epoch: self.epoch(),
            signer_count: signing.len() + missing.len(),
            signer_risk: if is_risk_bounded { table.signer_risk } else { 1.0 },
            max_attacker_share: TableBounds::to_fraction(self.finality.get_table_bounds().attacker_share),
            own_weight_share: own_keys.map(|key| self.chain.get_weight_share(key)).sum(),
            largest_key_share: table.compute_largest_share(),
            is_signing: self.can_sign() && self.find_signer_index().is_some(),
            is_disk_trusted: self.signer.rules.state().is_trusted,
            reported_weight_share: (!self.signer.rules.is_resumed())
                .then(|| to_share(self.signer.sum_reported_weight(&self.build_report_context()))),
            required_report_share: self.signer.find_unmet_report_share(&self.build_report_context()),
            is_handover_pending: self.is_handover_pending()
                || missing.iter().any(|signer| self.options.unconfigured_keys.contains(&signer.key)),
            is_key_in_use: self.signer.is_key_in_use,
            is_key_duplicated: self.signer.is_key_in_use
                || self.signer.duplicate_key_time.is_some_and(|time| now < time + 8 * self.timing.heartbeat_interval),
            last_signed_height: self.signer.last_signed_height,
            participating_weight_share,
            required_commit_share: self.find_unmet_commit_share(now, &signing, participating_weight_share),
            missing_signers: missing.iter().map(|signer| (signer.key, to_share(signer.weight.into()))).collect(),
            late_weight_share: to_share(weights.present - weights.timely),
            measured_delay: self.monitor.measure_quorum_delay(now, table),
        }
    }
}

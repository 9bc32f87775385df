//! Executes the operator's commands, and derives the proposal that the operators compare.

use std::{collections::BTreeMap, time::Duration};

use nilvara_risk::compute_recovered_bounds;
use nilvara_types::{
    Hash, Pledge, PublicKey, RecoveryCertificate, RecoveryProposal, RecoveryReport, TableBounds, VACANT_KEY,
};

use crate::{
    Consensus, Effect, ProposalStatus, RecoveryCommand, RecoveryRefusal, RecoveryStatus, RecoveryWait, TreeBlock,
};

/// The proposal appears after this many `Δ` without a change, even if a running signer has not reported.
const UNREPORTED_TIMEOUT_FACTOR: u32 = 10;
/// Claims of peers delay a proposal for at most this long after `begin`, because anonymous peers can renew them for ever.
const MAX_CLAIM_DELAY: Duration = Duration::from_secs(600);

impl Consensus {
    pub(in crate::consensus) fn execute_recovery_command(&mut self, request_id: u64, command: RecoveryCommand) {
        let result = match command {
            // The key must not follow that recovery again with an empty data directory.
            RecoveryCommand::Begin { abandoned_hashes, .. }
                if self.finality.conflict.is_some() && !abandoned_hashes.is_empty() =>
            {
                self.abandon_recoveries(abandoned_hashes);
                Ok(())
            }
            _ if self.finality.conflict.is_some() => Err(RecoveryRefusal::Halted),
            _ if self.signer.is_key_in_use => Err(RecoveryRefusal::KeyInUse),
            RecoveryCommand::Begin { is_restart, excluded_keys, abandoned_hashes } => {
                self.abandon_recoveries(abandoned_hashes);
                self.begin_recovery(is_restart, excluded_keys);
                Ok(())
            }
            RecoveryCommand::Abort => self.abort_recovery(),
            RecoveryCommand::Approve { hash, confirms_lost_signers } => {
                self.approve_recovery(hash, confirms_lost_signers)
            }
        };
        if result.is_ok() {
            self.update_stopped();
            self.update_syncing();
            self.persist_own_state();
        }
        self.effects.push(Effect::RecoveryResult { request_id, result });
    }

    /// An open approval stays, since the uniqueness of a recovery without a confirmation rests on it.
    fn abandon_recoveries(&mut self, hashes: Vec<Hash>) {
        self.recovery.candidates.retain(|hash, _| !hashes.contains(hash));
        self.recovery.promise.abandon_recoveries(&hashes);
        self.recovery.record.add_abandoned_hashes(hashes);
    }

    /// Rule G1.
    fn begin_recovery(&mut self, is_restart: bool, excluded_keys: Vec<PublicKey>) {
        let (nonce, state) = (self.draw_entropy().get_prefix(), *self.signer.rules.state());
        (self.recovery.begin_time, self.recovery.is_pledge_restored) = (Some(self.now.monotonic), false);
        let record = &mut self.recovery.record;
        record.excluded_keys = excluded_keys;
        if record.pledge.is_none() || is_restart {
            // Only a restart replaces a pledge that has an open approval, because that forbids an abort.
            record.number = self.recovery.count.max(state.term.get_recovery_count()) + 1;
            record.pledge = Some(Pledge { nonce, is_binding: state.is_trusted && !is_restart });
            record.nonces.push(nonce);
        }
    }

    fn abort_recovery(&mut self) -> Result<(), RecoveryRefusal> {
        let record = &mut self.recovery.record;
        if let Some(proposal) = record.approvals.last() {
            return Err(RecoveryRefusal::AlreadyApproved(proposal.compute_hash()));
        }
        if record.pledge.take().is_some() {
            self.recovery.promise.revoke_abandonment();
            record.abandoned_hashes = self.recovery.promise.abandoned_hashes.iter().copied().collect();
        }
        Ok(())
    }

    /// Rules G3 to G5. A complete certificate needs only the confirmation, also from a node that is no reporter.
    fn approve_recovery(&mut self, hash: Hash, confirms_lost_signers: bool) -> Result<(), RecoveryRefusal> {
        if self.recovery.record.abandoned_hashes.contains(&hash) {
            return Err(RecoveryRefusal::Abandoned(hash));
        }
        if self.chain.tree.committed().state.recoveries().proposal_hashes.contains(&hash)
            || self.recovery.list_followed().any(|known| known.proposal.compute_hash() == hash)
        {
            return Ok(());
        }
        let certificate = self.recovery.candidates.get(&hash).ok_or(RecoveryRefusal::UnknownProposal(hash))?;
        let (proposal, is_complete) = (certificate.proposal.clone(), self.is_complete(certificate));
        let unfollowed_hash = self.find_unfollowed_proposal().map(RecoveryProposal::compute_hash);
        if !is_complete && let Some(other_hash) = self.recovery.find_missing_hash().or(unfollowed_hash) {
            return Err(RecoveryRefusal::OtherCertificate(other_hash));
        }
        if proposal.needs_confirmation && !confirms_lost_signers {
            return Err(RecoveryRefusal::Unconfirmed);
        }
        let committed = self.chain.tree.committed();
        let extends_committed = match self.chain.tree.find_block(&proposal.base_hash) {
            Some(base) => self.chain.tree.is_descendant(base.hash(), committed),
            None => proposal.base_height > committed.height(),
        };
        if !extends_committed {
            return Err(RecoveryRefusal::Base(proposal.base_height));
        }
        match self.check_approval(&proposal) {
            Ok(()) if !self.recovery.record.approvals.contains(&proposal) => {
                self.recovery.record.approvals.push(proposal)
            }
            Err(refusal) if !is_complete => return Err(refusal),
            _ => {}
        }
        self.options.confirmed_recoveries.extend(confirms_lost_signers.then_some(hash));
        Ok(())
    }

    /// Returns the proposal of a certificate for the next recovery that the operator has not abandoned (rule G5).
    fn find_unfollowed_proposal(&self) -> Option<&RecoveryProposal> {
        let (recovery, record) = (&self.recovery, &self.recovery.record);
        let complete = recovery.candidates.values().filter(|certificate| self.is_complete(certificate));
        let mut proposals = complete.chain(&record.blocking).map(|certificate| &certificate.proposal);
        proposals
            .find(|found| found.number > recovery.count && !record.abandoned_hashes.contains(&found.compute_hash()))
    }

    fn check_approval(&self, proposal: &RecoveryProposal) -> Result<(), RecoveryRefusal> {
        let record = &self.recovery.record;
        if !self.has_own_pledge(proposal) {
            return Err(RecoveryRefusal::MissingPledge);
        }
        if let Some(open) = record.approvals.iter().find(|open| self.has_own_pledge(open)) {
            return if open == proposal { Ok(()) } else { Err(RecoveryRefusal::OtherApproval(open.compute_hash())) };
        }
        if self.is_behind_reporters() || self.find_awaited_height().is_some() {
            return Err(RecoveryRefusal::Behind);
        }
        let is_justified = self.list_certified_blocks().any(|block| {
            let base = self.cut_at_boundary(block);
            base.hash() == proposal.base_hash
                && self.derive_proposal(base, &proposal.reporters, proposal.needs_confirmation).as_ref()
                    == Some(proposal)
                && self.signer.rules.may_approve((self.get_term(), block.height()))
        });
        is_justified.then_some(()).ok_or(RecoveryRefusal::Base(proposal.base_height))
    }

    pub(super) fn has_own_pledge(&self, proposal: &RecoveryProposal) -> bool {
        let (record, mut keys) = (&self.recovery.record, self.list_keyrings().map(|keyring| keyring.public_key()));
        record.number == proposal.number
            && record.pledge.is_some_and(|pledge| keys.any(|key| proposal.reporters.get(&key) == Some(&pledge)))
    }

    /// Returns the committed block and its prepared descendants of this epoch, by ascending height.
    fn list_certified_blocks(&self) -> impl Iterator<Item = &TreeBlock> {
        let committed = self.chain.tree.committed();
        let prepared = self.chain.tree.list_blocks(committed.height() + 1..).filter(|block| {
            block.epoch == self.epoch()
                && block.get_prepare_time().is_some()
                && self.chain.tree.is_descendant(block.hash(), committed)
        });
        [committed].into_iter().chain(prepared)
    }

    pub(super) fn cut_at_boundary<'a>(&'a self, block: &TreeBlock) -> &'a TreeBlock {
        let end_height = self.chain.pool.checkpoint().get_end_height();
        let mut ancestors = self.chain.tree.list_ancestors(block.hash());
        ancestors.find(|ancestor| ancestor.height() <= end_height).expect("the committed block is within the epoch")
    }

    /// Returns the proposal of `reporters` at `base`, with the bounds that follow from the chain, if all their approvals
    /// would complete it. A base that closes this epoch has two tables.
    fn derive_proposal(
        &self,
        base: &TreeBlock,
        reporters: &BTreeMap<PublicKey, Pledge>,
        needs_confirmation: bool,
    ) -> Option<RecoveryProposal> {
        if !needs_confirmation && base.height() < self.recovery.later_blocks.unavailable_height {
            return None;
        }
        let (state, mut log) = (self.apply_base_recoveries(base), self.boundary_log.clone());
        if base.height() == self.chain.pool.checkpoint().get_end_height() {
            log.add_boundary(self.parameters(), base.block.header());
        }
        let state = state.with_upgrade_history(&log.build_history(self.parameters()));
        let reference_hash_rate = state.get_reference_hash_rate(&self.genesis);
        let bounds = TableBounds { reference_hash_rate, ..state.get_table_bounds(&self.genesis) };
        // Nodes on both sides of a boundary must derive the same proposal, so the bounds depend on the base's table alone.
        let (table, parameters) = (state.table(), self.parameters());
        let weights = [table.sum_weight(|key| reporters.contains_key(key)), table.compute_total_weight()];
        let proposal = RecoveryProposal {
            network_id: self.chain.pool.checkpoint().network_id,
            number: self.recovery.count + 1,
            base_height: base.height(),
            base_hash: base.hash(),
            needs_confirmation,
            attacker_share: bounds.attacker_share,
            bounds: compute_recovered_bounds(parameters, bounds, weights, needs_confirmation)?,
            reporters: reporters.clone(),
        };
        [self.table(), table].iter().all(|table| proposal.is_approved(table, |_| true)).then_some(proposal)
    }

    fn is_running(&self, key: &PublicKey) -> bool {
        *key == self.key || self.monitor.is_present(self.now.monotonic, key)
    }

    /// Returns the reports that count. A key that only the next table has sends no heartbeat.
    fn list_reports(&self) -> impl Iterator<Item = (PublicKey, Pledge, &RecoveryReport)> {
        self.recovery.reports.iter().filter_map(|(key, (report, _))| {
            let is_counted = !self.recovery.record.excluded_keys.contains(key)
                && (self.is_running(key) || self.table().find_index(key).is_none());
            Some((*key, report.pledge.filter(|_| is_counted)?, report))
        })
    }

    fn list_ahead_reporters(&self) -> impl Iterator<Item = PublicKey> {
        let reports =
            self.list_reports().filter(|(.., report)| (report.epoch, report.height) > self.chain.get_position());
        reports.map(|(key, ..)| key)
    }

    /// Returns the height that a peer claims, while the recovery waits for its proof or its blocks (rule G2).
    pub(super) fn find_awaited_height(&self) -> Option<u64> {
        let (blocks, begin_time) =
            (self.recovery.later_blocks, self.recovery.begin_time.unwrap_or(self.start.monotonic));
        let is_awaited = blocks.is_awaited && (self.is_syncing || self.now.monotonic < begin_time + MAX_CLAIM_DELAY);
        (is_awaited && blocks.claimed_height > self.chain.tree.committed().height()).then_some(blocks.claimed_height)
    }

    fn is_behind_reporters(&self) -> bool {
        self.is_syncing || self.list_ahead_reporters().next().is_some()
    }

    fn list_unreported_signers(&self) -> impl Iterator<Item = PublicKey> {
        let has_pledge = |key: &PublicKey| self.recovery.reports.get(key).is_some_and(|entry| entry.0.pledge.is_some());
        self.table().signers.iter().map(|signer| signer.key).filter(move |key| {
            *key != VACANT_KEY
                && self.is_running(key)
                && !has_pledge(key)
                && !self.recovery.record.excluded_keys.contains(key)
        })
    }

    /// Rule G2.
    fn build_proposal(&self) -> Result<RecoveryProposal, RecoveryWait> {
        let reporters = BTreeMap::from_iter(self.list_reports().map(|(key, pledge, _)| (key, pledge)));
        if reporters.is_empty() {
            return Err(RecoveryWait::InsufficientWeight);
        }
        if let Some(height) = self.find_awaited_height() {
            return Err(RecoveryWait::Claimed(height));
        }
        if self.is_behind_reporters() {
            return Err(RecoveryWait::Behind);
        }
        let highest = self.list_certified_blocks().max_by_key(|block| (block.height(), block.hash()));
        let base = self.cut_at_boundary(highest.expect("the committed block is certified"));
        let derive_proposal = |needs_confirmation| self.derive_proposal(base, &reporters, needs_confirmation);
        // Without a confirmation, the attacker's share of the reporters can be so high that no commit would be final.
        let automatic = derive_proposal(false).filter(|proposal| proposal.bounds.get_intersection_share() < 1.0);
        automatic.or_else(|| derive_proposal(true)).ok_or(RecoveryWait::InsufficientWeight)
    }

    pub(super) fn update_own_proposal(&mut self) {
        let (proposal, now) = (self.build_proposal().ok(), self.now.monotonic);
        if proposal.as_ref() != self.recovery.proposal.as_ref().map(|(known, _)| known) {
            self.recovery.proposal = proposal.map(|proposal| (proposal, now));
        }
        if let Ok(proposal) = self.find_settled_proposal().cloned()
            && !self.recovery.record.abandoned_hashes.contains(&proposal.compute_hash())
        {
            self.insert_candidate(RecoveryCertificate { proposal, approvals: BTreeMap::new() });
        }
    }

    /// Withholds a proposal that the next report would replace, so that operators do not approve different ones.
    fn find_settled_proposal(&self) -> Result<&RecoveryProposal, RecoveryWait> {
        let current = self.build_proposal()?;
        let (proposal, time) = self.recovery.proposal.as_ref().ok_or(RecoveryWait::Unsettled)?;
        let factor = if self.list_unreported_signers().next().is_some() { UNREPORTED_TIMEOUT_FACTOR } else { 1 };
        // After a start, the heartbeats of some signers are still in transit.
        let start_time = (*time).max(self.start.monotonic + self.timing.heartbeat_interval);
        let is_settled = *proposal == current && self.now.monotonic >= start_time + factor * self.timing.delay_bound;
        is_settled.then_some(proposal).ok_or(RecoveryWait::Unsettled)
    }

    pub(in crate::consensus) fn build_recovery_status(&self) -> RecoveryStatus {
        let (recovery, table) = (&self.recovery, self.table());
        let restored_approval = recovery.record.approvals.last().filter(|_| recovery.record.pledge.is_none());
        let status = RecoveryStatus {
            recovery_count: recovery.count,
            followed_proposals: recovery.list_followed().map(|known| known.proposal.clone()).collect(),
            first_confirmed_height: self.chain.tree.committed().state.recoveries().first_confirmed_height,
            is_reporting: recovery.record.pledge.is_some(),
            promised_hash: recovery.find_missing_hash().or(restored_approval.map(RecoveryProposal::compute_hash)),
            trust: self.build_recovery_trust(),
            later_blocks: recovery.later_blocks,
            ..RecoveryStatus::default()
        };
        if recovery.reports.is_empty() && recovery.candidates.is_empty() {
            return status;
        }
        let to_share = |weight: u128| weight as f64 / table.compute_total_weight() as f64;
        let settled = self.find_settled_proposal();
        let approved = recovery.record.approvals.iter().find(|open| self.has_own_pledge(open));
        let complete = recovery.candidates.values().find(|certificate| self.is_complete(certificate));
        let own = approved.or(settled.ok()).filter(|own| complete.is_none() || self.has_own_pledge(own));
        let shown = self.find_unfollowed_proposal().or(own).or(complete.map(|certificate| &certificate.proposal));
        let candidate = shown.and_then(|proposal| recovery.candidates.get(&proposal.compute_hash()));
        let pledges = match candidate {
            Some(certificate) => certificate.proposal.reporters.clone(),
            None => self.list_reports().map(|(key, pledge, _)| (key, pledge)).collect(),
        };
        let is_binding = |key: &PublicKey| pledges.get(key).is_some_and(|pledge| pledge.is_binding);
        RecoveryStatus {
            reported_weight_share: to_share(table.sum_weight(|key| pledges.contains_key(key))),
            trusted_weight_share: to_share(table.sum_weight(is_binding)),
            reporters: pledges.keys().copied().collect(),
            unreported_signers: self.list_unreported_signers().collect(),
            ahead_reporters: self.list_ahead_reporters().collect(),
            wait_reason: candidate.is_none().then(|| settled.err().unwrap_or(RecoveryWait::Unsettled)),
            proposal: candidate.map(|certificate| ProposalStatus {
                proposal: certificate.proposal.clone(),
                approved_weight_share: to_share(table.sum_weight(|key| certificate.approvals.contains_key(key))),
                has_own_approval: recovery.record.approvals.contains(&certificate.proposal),
                is_complete: self.is_complete(certificate) || recovery.record.blocking.as_ref() == Some(certificate),
            }),
            ..status
        }
    }
}

//! Collects the signed parts of chain operations from heartbeats, and verifies the operations of other leaders.

use std::{ops::RangeInclusive, time::Duration};

use foldhash::HashMap;
use nilvara_types::{
    BLOCK_VERSION, Block, ChainOperation, ClockProof, ClockReading, Domain, Hash, Heartbeat, KeyHandover,
    MAX_CHAIN_OPERATION_COUNT, OperationParts, ParameterApproval, ParameterCertificate, ParameterProposal, PublicKey,
    SignatureClaim, SignedHandover, SignerTable,
};

use super::Consensus;
use crate::{
    ApprovalStatus, TreeBlock, Variant,
    chain::{BlockError, ChainState, list_operation_claims},
    timing::Timing,
};

/// An approval expires this many epochs after that of its command: a default signer window.
const APPROVAL_EPOCH_COUNT: u64 = 24;

/// The reading of a restarted signer is usable at once unless it has gained over this many `Δ` on the previous one.
const MAX_RESTART_GAIN_FACTOR: u32 = 4;

struct ReceivedReading {
    reading: ClockReading,
    sequence: u32,
    /// The monotonic times at which this node uses the reading (rule T5). The end is `forward_step_delay` after its arrival.
    validity: RangeInclusive<Duration>,
}

/// What the latest verified heartbeat of each signer contributes to chain operations.
#[derive(Default)]
pub(super) struct OperationPool {
    readings: HashMap<PublicKey, ReceivedReading>,
    approvals: HashMap<PublicKey, (ParameterProposal, ParameterApproval)>,
    handovers: HashMap<PublicKey, SignedHandover>,
}

impl OperationPool {
    fn record_reading(&mut self, timing: &Timing, now: Duration, heartbeat: &Heartbeat) {
        let end_time = now + timing.forward_step_delay;
        let start_time = self.readings.get(&heartbeat.key).map_or(now, |previous| {
            let gain = Duration::from_millis(heartbeat.timestamp_ms.saturating_sub(previous.reading.timestamp_ms))
                .saturating_sub(end_time.saturating_sub(*previous.validity.end()));
            // A signer that starts with a wrong clock cannot delay that step itself.
            let is_step =
                heartbeat.sequence <= previous.sequence && gain > MAX_RESTART_GAIN_FACTOR * timing.delay_bound;
            if is_step { end_time } else { *previous.validity.start() }
        });
        let (reading, sequence) = (heartbeat.to_clock_reading(), heartbeat.sequence);
        self.readings.insert(heartbeat.key, ReceivedReading { reading, sequence, validity: start_time..=end_time });
    }

    fn find_reading(&self, now: Duration, key: &PublicKey) -> Option<ClockReading> {
        self.readings.get(key).filter(|received| received.validity.contains(&now)).map(|received| received.reading)
    }

    pub fn retain_signers(&mut self, table: &SignerTable) {
        self.readings.retain(|key, _| table.find_index(key).is_some());
        self.approvals.retain(|key, _| table.find_index(key).is_some());
        self.handovers.retain(|key, _| table.find_index(key).is_some());
    }
}

impl Consensus {
    /// Returns whether the current epoch has a block version that this build lacks. The node then takes no part in it.
    pub(super) fn lacks_block_version(&self) -> bool {
        self.chain.tree.committed().state.get_schedules().version.get_value(self.epoch()) > self.get_max_block_version()
    }

    /// Takes `k` and `T` of the current epoch, and the timeouts that follow from them.
    pub(super) fn update_parameters(&mut self) {
        let schedules = self.chain.tree.committed().state.get_schedules();
        let parameters = schedules.get_parameters(&self.genesis.parameters, self.epoch());
        if parameters != self.parameters {
            (self.timing, self.parameters) = (Timing::new(&parameters), parameters);
            self.chain.vote_expiry.set_timing(self.timing);
        }
    }

    pub(super) fn get_max_block_version(&self) -> u8 {
        BLOCK_VERSION + u8::from(self.options.variant == Some(Variant::NextBlockVersion))
    }

    pub(super) fn record_operation_parts(&mut self, heartbeat: &Heartbeat) {
        let (key, pool, network_id) =
            (heartbeat.key, &mut self.operation_pool, self.chain.pool.checkpoint().network_id);
        pool.record_reading(&self.timing, self.now.monotonic, heartbeat);
        let previous = pool.approvals.remove(&key);
        let is_valid = |entry @ (proposal, approval): &(ParameterProposal, ParameterApproval)| {
            let message = proposal.compute_signing_hash(&network_id, approval.last_epoch);
            previous == Some(*entry)
                || self.keyring.verify_claims(&[SignatureClaim { key, message, signature: approval.signature }])
        };
        let OperationParts { approval, handover } = heartbeat.operation_parts.unwrap_or_default();
        pool.approvals.extend(approval.filter(is_valid).map(|entry| (key, entry)));
        let is_valid = |signed: &SignedHandover| {
            [signed.handover.previous_key, signed.handover.next_key].contains(&key)
                && self.keyring.verify_claims(&[signed.to_signature_claim(&network_id)])
        };
        pool.handovers.remove(&key);
        pool.handovers.extend(handover.filter(is_valid).map(|signed| (key, signed)));
        self.mark_stale_blocks(heartbeat.timestamp_ms);
    }

    /// Returns whether the first block, which has at least the genesis's timestamp, would be early (rule T4). One clock must
    /// not decide that, since the signatures of clocks that are wrong at different times would add up.
    pub(super) fn is_before_genesis(&self) -> bool {
        let has_reached = |key: &PublicKey| {
            self.operation_pool
                .find_reading(self.now.monotonic, key)
                .is_some_and(|reading| reading.timestamp_ms >= self.genesis.timestamp_ms)
        };
        self.chain.tree.tip().height() == 0
            && 2 * self.table().sum_weight(has_reached) <= self.table().compute_total_weight()
    }

    /// Returns the clock proof for a child of `parent`, if one is due and the latest readings suffice.
    pub(super) fn build_clock_proof(&self, parent: &ChainState) -> Option<ClockProof> {
        parent.build_clock_proof(&self.genesis, |key| self.operation_pool.find_reading(self.now.monotonic, key))
    }

    /// Replaces the operator's approval, which this node's heartbeats carry from now on.
    pub(super) fn approve_parameter_change(&mut self, proposal: ParameterProposal) {
        self.finality.basis.approval = Some((proposal, self.epoch() + APPROVAL_EPOCH_COUNT));
        self.update_reference_rate();
        self.persist_evidence(None);
    }

    pub(super) fn sign_operation_parts(&self) -> Option<OperationParts> {
        let parts = OperationParts { approval: self.sign_approval(), handover: self.sign_handover() };
        (parts != OperationParts::default()).then_some(parts)
    }

    /// Returns the handovers that would change the state after `parent`. Each parent has another order, so the keys of an
    /// attacker cannot keep one out.
    fn list_handovers(&self, parent: &ChainState) -> Vec<SignedHandover> {
        let is_due = |signed: &SignedHandover| {
            parent.get_next_key(signed.handover.previous_key) != signed.handover.next_key
                && parent.check_handover(&self.genesis, signed).is_ok()
        };
        // The recipient of a handover cannot overrule a key that sends its own heartbeats.
        let pool = &self.operation_pool.handovers;
        let entries = pool.iter().filter(|(key, SignedHandover { handover, .. })| {
            **key == handover.previous_key || !pool.contains_key(&handover.previous_key)
        });
        let mut handovers = Vec::from_iter(entries.map(|(_, signed)| *signed).filter(is_due));
        handovers.sort_by_cached_key(|signed| {
            let KeyHandover { previous_key, next_key } = signed.handover;
            (Hash::compute(Domain::LeaderDraw, &(parent.block_hash(), previous_key)), next_key)
        });
        handovers.dedup_by_key(|signed| signed.handover.previous_key);
        handovers
    }

    /// Returns the operator's approval, until it expires or the chain has committed a proposal with its sequence number.
    fn sign_approval(&self) -> Option<(ParameterProposal, ParameterApproval)> {
        let (proposal, last_epoch) = self.finality.basis.approval?;
        let is_open =
            self.epoch() <= last_epoch && proposal.sequence >= self.chain.tree.committed().state.get_proposal_count();
        let message = proposal.compute_signing_hash(&self.chain.pool.checkpoint().network_id, last_epoch);
        is_open.then(|| (proposal, ParameterApproval { last_epoch, signature: self.keyring.sign(&message) }))
    }

    fn collect_approvals(&self, parent: &ChainState, proposal: ParameterProposal) -> ParameterCertificate {
        parent.collect_approvals(&self.genesis, proposal, |key| self.operation_pool.approvals.get(key).copied())
    }

    pub(super) fn build_approval_status(&self) -> Option<ApprovalStatus> {
        let (proposal, last_epoch) =
            self.finality.basis.approval.filter(|(_, last_epoch)| self.epoch() <= *last_epoch)?;
        let state = &self.chain.tree.committed().state;
        let (signers, total_weight) = (&state.table().signers, state.table().compute_total_weight() as f64);
        let approvers =
            self.collect_approvals(state, proposal).approvals.into_iter().map(|entry| &signers[usize::from(entry.0)]);
        let other_weight: f64 =
            approvers.filter(|signer| signer.key != self.key).map(|signer| signer.weight as f64).sum();
        Some(ApprovalStatus {
            change: proposal.change,
            sequence: proposal.sequence,
            last_epoch,
            approved_weight_share: other_weight / total_weight + self.chain.get_weight_share(&self.key),
            required_weight_share: state.compute_required_approval_weight(&self.genesis) as f64 / total_weight,
        })
    }

    /// Returns the operations of this node's child of `parent`, or `None` if it lacks a required one.
    pub(super) fn list_operations(&self, parent: &TreeBlock) -> Option<Vec<ChainOperation>> {
        let recoveries = self.list_due_recoveries(parent);
        let history = parent.state.needs_upgrade_history().then(|| self.boundary_log.build_history(self.parameters()));
        let parent = self.complete_state(&parent.state);
        let parent = parent.apply_recoveries(&self.genesis, recoveries.iter().copied()).ok()?;
        let proof = self.build_clock_proof(&parent);
        if proof.is_none() && parent.needs_clock_proof() {
            return None;
        }
        // Only a proposal with over half of the weight can have enough.
        let mut weights = HashMap::<_, f64>::default();
        for signer in parent.table().signers.iter().filter(|_| !self.operation_pool.approvals.is_empty()) {
            if let Some((proposal, _)) = self.operation_pool.approvals.get(&signer.key) {
                *weights.entry(*proposal).or_default() += signer.weight as f64;
            }
        }
        let best = weights.into_iter().max_by(|left, right| left.1.total_cmp(&right.1));
        let certificate = best
            .map(|(proposal, _)| self.collect_approvals(&parent, proposal))
            .filter(|certificate| parent.check_parameter_certificate(&self.genesis, certificate).is_ok());
        let recoveries = recoveries.into_iter().cloned().map(ChainOperation::Recovery);
        let mut operations = Vec::from_iter(
            recoveries
                .chain(history.map(ChainOperation::UpgradeHistory))
                .chain(proof.map(ChainOperation::ClockProof))
                .chain(certificate.map(ChainOperation::Parameters)),
        );
        let free_count = MAX_CHAIN_OPERATION_COUNT.saturating_sub(operations.len());
        operations.extend(self.list_handovers(&parent).into_iter().take(free_count).map(ChainOperation::Handover));
        Some(operations)
    }

    /// Verifies what a commit certificate vouches for: the signatures and the upgrade history of `block`, whose parent the tree holds.
    pub(super) fn verify_operations(&self, block: &Block) -> Result<(), BlockError> {
        let parent = self.chain.tree.find_block(&block.parent()).expect("the tree holds the parent");
        if block
            .body()
            .list_upgrade_histories()
            .any(|history| *history != self.boundary_log.build_history(self.parameters()))
        {
            return Err(BlockError::UpgradeHistory);
        }
        let state = parent.state.apply_recoveries(&self.genesis, block.body().list_recoveries())?;
        let claims = list_operation_claims(&self.chain.pool.checkpoint().network_id, state.table(), block)?;
        if claims.is_empty() || self.keyring.verify_claims(&claims) {
            Ok(())
        } else {
            Err(BlockError::OperationSignature)
        }
    }
}

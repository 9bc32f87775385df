//! Recovery in place (section G). See `journal/recovery.md`.
//!
//! ```text
//! operator.rs    begin, abort and approve; the proposal and the status     G1 to G4
//! exchange.rs    signs, verifies and spreads reports and approvals
//! following.rs   replaces the table once a certificate is complete         G5 to G7
//! ```

mod exchange;
mod following;
mod operator;

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    Hash, PeerId, Pledge, PublicKey, RecoveryCertificate, RecoveryProposal, RecoveryReport, Signature,
};

use super::Consensus;
use crate::{
    Effect, FollowedRecovery, LaterBlocks, RecoveryPromise, RecoveryTrust, RivalVerdict,
    chain::RecoveryLog,
    signing::{Position, Term},
};

/// The part that is stored with the signing state.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RecoveryRecord {
    /// The number of the recovery for which the operator has last stopped the key, or 0 once that has been followed.
    number: u32,
    /// `None` after an abort.
    pledge: Option<Pledge>,
    /// Of the pledges for `number` that this disk has made, as opposed to a copy.
    nonces: Vec<u64>,
    /// The approvals that may still complete a certificate.
    approvals: Vec<RecoveryProposal>,
    /// The keys that the operator has excluded from this node's proposal.
    excluded_keys: Vec<PublicKey>,
    /// The recoveries that the node never offers, approves or follows.
    abandoned_hashes: Vec<Hash>,
    /// The followed recoveries of the recent epochs, by number.
    followed: BTreeMap<u32, RecoveryCertificate>,
    /// A complete certificate that the node has not followed.
    blocking: Option<RecoveryCertificate>,
    /// The first final block from this height on needs the vote bound (rule G7).
    bounded_height: u64,
}

#[derive(Default)]
pub(super) struct Recovery {
    pub record: RecoveryRecord,
    /// The number of recoveries that this engine has followed. After a start, `record` can be ahead of it.
    pub count: u32,
    /// Those `count` recoveries, oldest first.
    chain: Vec<FollowedRecovery>,
    /// Follows `record` and `chain` by [`Self::update_promise`].
    promise: RecoveryPromise,
    /// The latest verified report of each key, for recovery `count + 1`.
    reports: BTreeMap<PublicKey, (RecoveryReport, Signature)>,
    /// The proposals above `count` with their verified approvals, by hash.
    candidates: BTreeMap<Hash, RecoveryCertificate>,
    /// Whether a candidate may have become complete since the last check.
    needs_check: bool,
    /// A certificate on which the node has halted.
    rival: Option<RecoveryCertificate>,
    /// The base of the certificate that the node is about to follow.
    target: Option<Hash>,
    /// The proposal that the reports yield, and since when.
    proposal: Option<(RecoveryProposal, Duration)>,
    /// When each peer last got this node's state.
    send_times: BTreeMap<PeerId, Duration>,
    next_send_time: Duration,
    change_time: Duration,
    /// When this engine last executed `begin`.
    begin_time: Option<Duration>,
    /// Whether the pledge replaces one from a copied disk, and the operator has not run `begin` since.
    is_pledge_restored: bool,
    /// The last [`Input::Syncing`](crate::Input::Syncing).
    pub is_driver_syncing: bool,
    pub later_blocks: LaterBlocks,
}

impl Recovery {
    /// `new_nonce` is present if the disk has failed its identity check. Its pledge may then have been used already.
    pub fn new(
        mut record: RecoveryRecord,
        promise: &RecoveryPromise,
        log: &RecoveryLog,
        new_nonce: Option<u64>,
    ) -> Self {
        if let Some(nonce) = new_nonce {
            record.pledge = record.pledge.map(|_| Pledge { nonce, is_binding: false });
            record.nonces = Vec::from_iter(record.pledge.map(|pledge| pledge.nonce));
        }
        record.followed.extend(log.certificates.iter().map(|known| (known.proposal.number, known.clone())));
        record.add_promise(promise, log.count());
        let certificates = record.followed.values().chain(&record.blocking).chain(promise.find_binding_certificate());
        let pending = certificates.filter(|known| known.proposal.number > log.count());
        let candidates = pending.map(|known| (known.proposal.compute_hash(), known.clone()));
        let candidates = candidates.filter(|(hash, _)| !record.abandoned_hashes.contains(hash)).collect();
        let is_pledge_restored = new_nonce.is_some();
        // A trusted disk, or one whose pledge a recovery lists, has run `begin` before that recovery.
        let proposals = record.followed.values().map(|known| &known.proposal).chain(log.last_confirmed.as_deref());
        let mut pledges = proposals.flat_map(|proposal| proposal.reporters.values());
        let is_used = record.pledge.is_some_and(|own| own.is_binding || pledges.any(|pledge| *pledge == own));
        drop(pledges);
        if !is_pledge_restored && !is_used {
            record.renumber_pledge(log.count());
        }
        record.close_recoveries(log.count());
        let proposals = record.followed.values().map(|known| &known.proposal).chain(log.last_confirmed.as_deref());
        let recent = Vec::from_iter(proposals.map(FollowedRecovery::from));
        let chain = Vec::from_iter(log.proposal_hashes.iter().map(|&hash| {
            let known = recent.iter().find(|known| known.hash == hash);
            FollowedRecovery { hash, confirmed_base_height: known.and_then(|known| known.confirmed_base_height) }
        }));
        let mut recovery = Self {
            record,
            count: log.count(),
            chain,
            promise: promise.clone(),
            candidates,
            is_pledge_restored,
            ..Self::default()
        };
        recovery.update_promise();
        recovery
    }

    /// Rule G8.
    fn update_promise(&mut self) {
        let (record, promise) = (&self.record, &mut self.promise);
        promise.approvals.clone_from(&record.approvals);
        promise.abandoned_hashes = record.abandoned_hashes.iter().copied().collect();
        promise.revocable_hashes.retain(|_| record.pledge.is_some());
        promise.record_chain(&self.chain, record.pledge.is_some());
        if let Some(certificate) = record.followed.get(&self.count)
            && promise.find_missing_hash(&self.chain).is_none()
            && promise.certificate.as_ref() != Some(certificate)
        {
            promise.certificate = Some(certificate.clone());
        }
    }

    pub fn is_promise_incomplete(&self) -> bool {
        self.promise.is_incomplete
    }

    fn find_missing_hash(&self) -> Option<Hash> {
        self.promise.find_missing_hash(&self.chain)
    }

    /// Returns whether the key may sign nothing, and give no trusted report (rules G1 and G5).
    pub fn is_stopped(&self) -> bool {
        self.record.pledge.is_some() || !self.record.approvals.is_empty() || self.is_blocked()
    }

    /// Returns whether the node knows a recovery that it has not followed.
    pub fn is_blocked(&self) -> bool {
        self.record.blocking.is_some() || self.find_missing_hash().is_some()
    }

    /// The operator has confirmed every recovery that the key has approved or followed.
    pub fn list_confirmed_hashes(&self) -> impl Iterator<Item = Hash> {
        let certificates = self.record.followed.values().chain(self.promise.find_binding_certificate());
        certificates.map(|known| &known.proposal).chain(&self.record.approvals).map(RecoveryProposal::compute_hash)
    }

    /// Returns the lowest height that a known recovery discards, unless the node has followed or abandoned that.
    pub fn find_discarded_height(&self) -> Option<u64> {
        let proposal = &self.record.blocking.as_ref()?.proposal;
        (!self.record.abandoned_hashes.contains(&proposal.compute_hash())).then_some(proposal.base_height + 1)
    }

    pub fn is_target(&self, hash: Hash) -> bool {
        self.target == Some(hash)
    }

    /// Returns whether a node with `final_height` must wait for the vote bound, whatever its weight.
    pub fn needs_vote_bound(&self, final_height: u64) -> bool {
        final_height < self.record.bounded_height
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        self.send_times.insert(peer, Duration::ZERO);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.send_times.remove(&peer);
    }

    fn list_followed(&self) -> impl DoubleEndedIterator<Item = &RecoveryCertificate> {
        self.record.followed.range(..=self.count).map(|(_, certificate)| certificate)
    }

    /// Returns the recoveries that a proof of `epoch` carries.
    pub fn list_epoch_certificates(&self, epoch: u64, epoch_length: u64) -> Vec<RecoveryCertificate> {
        self.list_followed().filter(|known| known.proposal.applies_to_epoch(epoch, epoch_length)).cloned().collect()
    }

    /// Returns the recoveries that the children of the block `base` carry.
    pub fn list_base_certificates(&self, base: Hash) -> impl Iterator<Item = &RecoveryCertificate> {
        self.list_followed().filter(move |known| known.proposal.base_hash == base)
    }
}

impl RecoveryRecord {
    /// Rule G8, for a chain with `count` recoveries.
    fn add_promise(&mut self, promise: &RecoveryPromise, count: u32) {
        self.add_abandoned_hashes(promise.abandoned_hashes.iter().copied());
        let known_count = self.followed.keys().copied().fold(count, u32::max);
        for proposal in promise.approvals.iter().filter(|open| open.number > known_count) {
            if !self.approvals.contains(proposal) {
                self.approvals.push(proposal.clone());
                self.number = self.number.max(proposal.number);
            }
        }
    }

    fn add_abandoned_hashes(&mut self, hashes: impl IntoIterator<Item = Hash>) {
        self.abandoned_hashes.extend(hashes);
        self.abandoned_hashes.sort();
        self.abandoned_hashes.dedup();
    }

    /// Moves a pledge without an approval to the recovery after number `count`, if the node was behind at `begin`.
    fn renumber_pledge(&mut self, count: u32) {
        if let Some(pledge) = self.pledge.as_mut().filter(|_| self.approvals.is_empty() && self.number <= count) {
            (self.number, pledge.is_binding) = (count + 1, false);
        }
    }

    /// Moves a pledge without an approval to recovery `number`, which the node leaves. It then ends with the rival of that.
    fn lower_pledge(&mut self, number: u32) {
        if let Some(pledge) = self.pledge.as_mut().filter(|_| self.approvals.is_empty()) {
            (self.number, pledge.is_binding) = (number, false);
        }
    }

    /// Ends everything that waits for a recovery up to number `count`.
    fn close_recoveries(&mut self, count: u32) {
        self.blocking.take_if(|certificate| certificate.proposal.number <= count);
        if self.number <= count {
            let Self { abandoned_hashes, followed, blocking, bounded_height, .. } = std::mem::take(self);
            *self = Self { abandoned_hashes, followed, blocking, bounded_height, ..Self::default() };
        }
    }
}

impl Consensus {
    pub(super) fn get_term(&self) -> Term {
        Term::new(self.recovery.count, self.epoch())
    }

    /// Returns the position of the tip, as the signing rules order it.
    pub(super) fn get_signing_position(&self) -> Position {
        (self.get_term(), self.chain.tree.tip().height())
    }

    pub(super) fn build_recovery_trust(&self) -> RecoveryTrust {
        let (record, log) = (&self.recovery.record, self.chain.tree.committed().state.recoveries());
        let mut trust = RecoveryTrust {
            followed_count: self.recovery.count,
            epoch_start_height: self.epoch() * self.parameters().epoch_length,
            ..self.recovery.promise.build_trust(&self.options.confirmed_recoveries)
        };
        trust.confirmed_hashes.extend(&*log.proposal_hashes);
        for RecoveryCertificate { proposal, .. } in record.followed.values().chain(&record.blocking) {
            let hash = proposal.compute_hash();
            if proposal.needs_confirmation && trust.judge_recovery(proposal) == RivalVerdict::Binding {
                let replaced = trust.confirmed_bases.insert(proposal.number, (hash, proposal.base_height));
                if replaced.is_some_and(|(replaced_hash, _)| replaced_hash != hash) {
                    trust.confirmed_bases.retain(|number, _| *number <= proposal.number);
                }
            }
        }
        trust
    }

    /// Must follow each change of the pledge, the approvals, the abandoned hashes or the followed recoveries.
    fn update_stopped(&mut self) {
        self.recovery.update_promise();
        self.signer.rules.set_stopped(self.recovery.is_stopped());
    }

    /// Must precede each write of the signing state, so that no signature leaves before the promise is durable.
    pub(super) fn store_recovery_promise(&mut self) {
        self.recovery.promise.is_incomplete &= !self.signer.rules.state().is_trusted;
        if self.options.recovery_promise != self.recovery.promise {
            self.options.recovery_promise = self.recovery.promise.clone();
            self.effects.push(Effect::StorePromise(self.recovery.promise.clone().into()));
        }
    }

    pub(super) fn record_sync_state(&mut self, is_driver_syncing: bool, later_blocks: LaterBlocks) {
        (self.recovery.is_driver_syncing, self.recovery.later_blocks) = (is_driver_syncing, later_blocks);
        self.update_syncing();
    }

    /// A reporter signs nothing, so it need not wait for a block that no node has. It must still fetch those of other reporters.
    fn update_syncing(&mut self) {
        let recovery = &self.recovery;
        self.is_syncing = recovery.is_driver_syncing
            && (recovery.later_blocks.unavailable_height == 0 || recovery.record.pledge.is_none());
    }

    pub(super) fn run_recovery_tasks(&mut self) {
        // A final block above the base proves that the proposal cannot complete without a false confirmation (rule G4).
        let (count, final_height) = (self.recovery.count, self.finality.height);
        let approvals = &mut self.recovery.record.approvals;
        if approvals.extract_if(.., |open| open.number == count + 1 && final_height > open.base_height).count() > 0 {
            self.update_stopped();
            self.persist_state([], Vec::new());
        }
        self.store_recovery_promise();
        let (epoch_length, stored_height) = (self.parameters().epoch_length, self.chain.tree.stored().height());
        let min_height = stored_height.saturating_sub(2 * epoch_length);
        self.recovery.record.followed.retain(|_, certificate| certificate.proposal.base_height >= min_height);
        let mut reports = std::mem::take(&mut self.recovery.reports);
        reports.retain(|key, _| self.is_recovery_signer(key));
        (self.recovery.reports, self.recovery.needs_check) = (reports, true);
        self.update_own_proposal();
        self.publish_own_state();
        self.send_recovery_state();
    }
}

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
    LaterBlocks, RecoveryPromise, RecoveryTrust,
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
        let pending =
            record.followed.values().chain(&record.blocking).filter(|known| known.proposal.number > log.count());
        let candidates = pending.map(|known| (known.proposal.compute_hash(), known.clone()));
        let candidates = candidates.filter(|(hash, _)| !record.abandoned_hashes.contains(hash)).collect();
        record.close_recoveries(log.count());
        Self { record, count: log.count(), candidates, ..Self::default() }
    }

    /// Returns whether the key may sign nothing, and give no trusted report (rules G1 and G5).
    pub fn is_stopped(&self) -> bool {
        self.record.pledge.is_some() || !self.record.approvals.is_empty() || self.is_blocked()
    }

    /// Returns whether the node knows a certificate that it has not followed.
    pub fn is_blocked(&self) -> bool {
        self.record.blocking.is_some()
    }

    /// The operator has confirmed every recovery that the key has approved or followed.
    pub fn list_confirmed_hashes(&self) -> impl Iterator<Item = Hash> {
        let followed = self.record.followed.values().map(|certificate| &certificate.proposal);
        followed.chain(&self.record.approvals).map(RecoveryProposal::compute_hash)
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
        let missing = promise.find_binding_certificate().filter(|promised| promised.proposal.number > known_count);
        self.blocking = self.blocking.iter().chain(missing).max_by_key(|known| known.proposal.number).cloned();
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

    pub fn into_promise(mut self) -> RecoveryPromise {
        RecoveryPromise {
            followed: self.followed.pop_last().map(|(_, certificate)| certificate),
            approvals: self.approvals,
            abandoned_hashes: self.abandoned_hashes.into_iter().collect(),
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
        let confirmed_hashes = self.options.confirmed_recoveries.iter().chain(&*log.proposal_hashes).copied().collect();
        let trust = RecoveryTrust {
            confirmed_hashes,
            abandoned_hashes: record.abandoned_hashes.iter().copied().collect(),
            last_confirmed: None,
            followed_count: self.recovery.count,
            epoch_start_height: self.epoch() * self.parameters().epoch_length,
        };
        let proposals = record.followed.values().chain(&record.blocking).map(|known| &known.proposal);
        let proposals = log.last_confirmed.as_deref().into_iter().chain(proposals);
        let mut bases =
            proposals.filter(|known| known.needs_confirmation).map(|known| (known.compute_hash(), known.base_height));
        let last_confirmed =
            bases.rfind(|(hash, _)| trust.confirmed_hashes.contains(hash) && !trust.abandoned_hashes.contains(hash));
        RecoveryTrust { last_confirmed, ..trust }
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
        self.recovery.record.approvals.retain(|open| open.number != count + 1 || final_height <= open.base_height);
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

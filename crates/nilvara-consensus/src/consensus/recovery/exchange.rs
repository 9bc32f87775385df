//! Spreads reports and approvals. A node sends its whole state to one peer at a time, which also repairs every loss.

use std::{sync::Arc, time::Duration};

use nilvara_types::{
    ConsensusMessage, Hash, PeerId, PublicKey, RecoveryCertificate, RecoveryMessage, RecoveryReport, SignatureClaim,
    SignerTable,
};

use super::Recovery;
use crate::{Consensus, Effect, Keyring};

/// The limit on the proposals of other nodes that a node keeps. Those with the least approved weight are evicted.
const MAX_CANDIDATES: usize = 8;
/// Further certificates of one message are ignored.
const MAX_MESSAGE_CERTIFICATES: usize = 32;
/// For this many `Δ` after a change, the state is sent at the full rate, and then once per `Δ`.
const ACTIVE_DURATION_FACTOR: u32 = 8;

impl Consensus {
    /// During a handover both keys stop, report and approve.
    pub(super) fn list_keyrings(&self) -> impl Iterator<Item = &Arc<dyn Keyring>> {
        [&self.keyring].into_iter().chain(&self.other_keyring)
    }

    /// Returns the next epoch's table if the tip has reached the boundary, and otherwise this one's.
    fn get_next_table(&self) -> &SignerTable {
        self.cut_at_boundary(self.chain.tree.tip()).state.table()
    }

    pub(super) fn is_recovery_signer(&self, key: &PublicKey) -> bool {
        self.table().find_index(key).is_some() || self.get_next_table().find_index(key).is_some()
    }

    /// Signs the reports and approvals of `record` that the node's own state lacks.
    fn sign_own_state(&self) -> RecoveryMessage {
        let (recovery, mut message) = (&self.recovery, RecoveryMessage::default());
        let (number, pledge) = (recovery.record.number, recovery.record.pledge);
        if number != recovery.count + 1 {
            return message;
        }
        let (term, height) = self.get_signing_position().max(self.signer.rules.get_report_position());
        // The other reporters then wait as well, although they have no link to that peer.
        let height = height.max(self.find_awaited_height().unwrap_or(0));
        for keyring in self.list_keyrings().filter(|keyring| self.is_recovery_signer(&keyring.public_key())) {
            let key = keyring.public_key();
            let known = recovery.reports.get(&key).map(|(report, _)| *report);
            let timestamp_ms = known.map_or(0, |report| report.timestamp_ms);
            let mut report = RecoveryReport { number, timestamp_ms, pledge, epoch: term.get_epoch(), height };
            if known.and_then(|known| known.pledge) != pledge || (pledge.is_some() && known != Some(report)) {
                report.timestamp_ms = self.now.wall_ms.max(timestamp_ms.saturating_add(1));
                let signature = keyring.sign(&report.compute_signing_hash(&self.chain.pool.checkpoint().network_id));
                message.reports.insert(key, (report, signature));
            }
            for proposal in recovery.record.approvals.iter().filter(|open| self.has_own_pledge(open)) {
                let hash = proposal.compute_hash();
                if proposal.reporters.get(&key) == pledge.as_ref()
                    && !recovery.candidates.get(&hash).is_some_and(|known| known.approvals.contains_key(&key))
                {
                    let approvals = [(key, keyring.sign(&hash))].into();
                    message.certificates.push(RecoveryCertificate { proposal: proposal.clone(), approvals });
                }
            }
        }
        message
    }

    /// Stores the record, the tip and the approved bases. The driver then returns the node's signatures as a message.
    pub(super) fn persist_own_state(&mut self) {
        let bases = self.recovery.record.approvals.iter().map(|proposal| proposal.base_hash);
        let hashes = Vec::from_iter(bases.chain([self.chain.tree.tip().hash()]));
        self.add_certificate_evidence(&hashes);
        // With a message, the driver stores the state as that of a key which has signed.
        let message =
            (self.recovery.record.number > 0).then(|| ConsensusMessage::Recovery(self.sign_own_state().into()));
        self.persist_state(hashes, Vec::from_iter(message));
    }

    pub(super) fn publish_own_state(&mut self) {
        if self.recovery.record.number > 0 && self.sign_own_state().count_signatures() > 0 {
            self.persist_own_state();
        }
    }

    pub(in crate::consensus) fn receive_recovery_message(&mut self, source: PeerId, message: &RecoveryMessage) {
        let (network_id, number) = (self.chain.pool.checkpoint().network_id, self.recovery.count + 1);
        let reports = Vec::from_iter(message.reports.iter().filter(|(key, (report, _))| {
            report.number == number
                && self.is_recovery_signer(key)
                && self.recovery.reports.get(key).is_none_or(|(known, _)| known.timestamp_ms < report.timestamp_ms)
        }));
        let mut claims = Vec::from_iter(reports.iter().map(|&(&key, &(report, signature))| SignatureClaim {
            key,
            message: report.compute_signing_hash(&network_id),
            signature,
        }));
        let certificates = message.certificates.iter().take(MAX_MESSAGE_CERTIFICATES);
        let certificates = Vec::from_iter(certificates.filter_map(|certificate| self.select_approvals(certificate)));
        claims.extend(certificates.iter().flat_map(RecoveryCertificate::list_claims));
        if claims.is_empty() {
            return;
        }
        if !self.keyring.verify_claims(&claims) {
            return self.penalize_peer(source, "invalid signature in a recovery message");
        }
        self.recovery.change_time = self.now.monotonic;
        self.recovery.reports.extend(reports);
        certificates.into_iter().for_each(|certificate| self.insert_candidate(certificate));
    }

    /// Returns `certificate` with those of its approvals that are new and can count, if it has any.
    fn select_approvals(&self, certificate: &RecoveryCertificate) -> Option<RecoveryCertificate> {
        let (proposal, hash) = (&certificate.proposal, certificate.proposal.compute_hash());
        let known = self.recovery.candidates.get(&hash);
        if self.recovery.record.abandoned_hashes.contains(&hash) {
            return None;
        }
        if proposal.number <= self.recovery.count {
            let is_new = known.is_none() && self.recovery.rival.is_none() && self.is_rival(certificate);
            return is_new.then(|| certificate.clone());
        }
        let is_useful = proposal.number == self.recovery.count + 1
            && proposal.network_id == self.chain.pool.checkpoint().network_id
            && proposal.reporters.len() <= self.table().signers.len() + self.get_next_table().signers.len();
        let mut approvals = certificate.approvals.clone();
        approvals.retain(|key, _| {
            is_useful
                && proposal.reporters.contains_key(key)
                && self.is_recovery_signer(key)
                && !known.is_some_and(|known| known.approvals.contains_key(key))
        });
        (!approvals.is_empty()).then(|| RecoveryCertificate { proposal: proposal.clone(), approvals })
    }

    /// Adds verified approvals.
    pub(super) fn insert_candidate(&mut self, mut certificate: RecoveryCertificate) {
        let hash = certificate.proposal.compute_hash();
        self.recovery.needs_check = true;
        if let Some(known) = self.recovery.candidates.get_mut(&hash) {
            return known.approvals.append(&mut certificate.approvals);
        }
        self.recovery.candidates.insert(hash, certificate);
        if self.recovery.candidates.len() > MAX_CANDIDATES {
            let Recovery { record, promise, proposal, candidates, .. } = &self.recovery;
            let own = record.approvals.iter().chain(proposal.iter().map(|(own, _)| own));
            let stored = record
                .followed
                .values()
                .chain(&record.blocking)
                .chain(&promise.certificate)
                .map(|known| &known.proposal);
            let kept: Vec<Hash> = own.chain(stored).map(|proposal| proposal.compute_hash()).collect();
            let evicted = candidates.iter().filter(|(hash, _)| !kept.contains(hash)).min_by_key(|(_, other)| {
                (self.is_complete(other), self.table().sum_weight(|key| other.approvals.contains_key(key)))
            });
            evicted.map(|(hash, _)| *hash).map(|hash| self.recovery.candidates.remove(&hash));
        }
    }

    pub(super) fn send_recovery_state(&mut self) {
        let (now, recovery) = (self.now.monotonic, &self.recovery);
        let Some((&peer, &send_time)) = recovery.send_times.iter().min_by_key(|(_, time)| **time) else { return };
        let is_active = send_time == Duration::ZERO
            || now < recovery.change_time + ACTIVE_DURATION_FACTOR * self.timing.delay_bound;
        if now < recovery.next_send_time + self.timing.delay_bound * u32::from(!is_active) {
            return;
        }
        let candidates = recovery.candidates.values().filter(|candidate| !candidate.approvals.is_empty());
        let certificates = recovery.list_followed().rev().chain(&recovery.rival).chain(candidates).cloned().collect();
        let message = RecoveryMessage { reports: recovery.reports.clone(), certificates };
        let signature_count = message.count_signatures() as u32;
        if signature_count > 0 {
            self.effects.push(Effect::Send { peer, message: ConsensusMessage::Recovery(message.into()) });
            self.recovery.send_times.insert(peer, now);
            // This limits the traffic to about 250 kB/s.
            self.recovery.next_send_time = now + Duration::from_micros(500) * signature_count;
        }
    }
}

//! Verifies received messages in batches, and relays those that are new and still useful.
//!
//! A node relays the attestations of a statement until it has a quorum, so each of its peers receives a quorum too and
//! an assembled certificate is not sent. See `journal/attestation-gossip.md`.

use std::collections::{BTreeMap, BTreeSet};

use nilvara_types::{
    Attestation, Certificate, CertificateError, Checkpoint, ConsensusMessage, Heartbeat, MAX_SIGNERS, PeerId,
    SignatureClaim, SignerTable, Statement, TieBreak,
};

use super::{Finality, draw_tie_break_signer};
use crate::{Effect, LOCAL_PEER, Now};

/// The limit on the signatures that are queued between two polls.
const MAX_QUEUED_SIGNATURES: usize = 1 << 17;
/// The limit on one peer's buffered signatures of the next epoch.
const MAX_DEFERRED_SIGNATURES: usize = MAX_SIGNERS;
/// Usefulness is evaluated again after each batch, so at most this many signatures are verified beyond a quorum.
const BATCH_SIZE: usize = 64;
/// A signature is accepted up to this many heights above the tip, which bounds a Byzantine signer's message rate.
pub(super) const MAX_HEIGHTS_ABOVE_TIP: u64 = 32;

#[derive(Clone, Copy)]
pub(super) enum SignedMessage {
    Attestation(Attestation),
    TieBreak(TieBreak),
    Heartbeat(Heartbeat),
}

#[derive(Clone, Copy)]
pub(super) struct Received {
    pub at: Now,
    pub source: PeerId,
    pub message: SignedMessage,
}

/// Unverified messages.
#[derive(Default)]
struct MessageQueue {
    messages: Vec<Received>,
    certificates: Vec<(PeerId, Certificate)>,
    signature_count: usize,
}

#[derive(Default)]
pub(super) struct Inbox {
    current: MessageQueue,
    /// Messages of the next epoch, whose table is not known yet. One peer cannot displace another's.
    deferred: BTreeMap<PeerId, MessageQueue>,
}

impl Inbox {
    fn reserve_space(
        &mut self,
        source: PeerId,
        is_deferred: bool,
        signature_count: usize,
    ) -> Option<&mut MessageQueue> {
        let (queue, limit) = match is_deferred {
            true => (self.deferred.entry(source).or_default(), MAX_DEFERRED_SIGNATURES),
            false => (&mut self.current, MAX_QUEUED_SIGNATURES),
        };
        queue.signature_count = Some(queue.signature_count + signature_count).filter(|&count| count <= limit)?;
        Some(queue)
    }

    pub fn push_message(&mut self, received: Received, is_deferred: bool) {
        if let Some(queue) = self.reserve_space(received.source, is_deferred, 1) {
            queue.messages.push(received);
        }
    }

    pub fn push_certificate(&mut self, source: PeerId, certificate: Certificate, is_deferred: bool) {
        if let Some(queue) = self.reserve_space(source, is_deferred, certificate.signatures.len().max(1)) {
            queue.certificates.push((source, certificate));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.current.messages.is_empty() && self.current.certificates.is_empty()
    }

    pub fn release_deferred(&mut self) {
        for queue in std::mem::take(&mut self.deferred).into_values() {
            self.current.messages.extend(queue.messages);
            self.current.certificates.extend(queue.certificates);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.deferred.remove(&peer);
    }
}

pub(super) fn is_in_epoch(statement: &Statement, checkpoint: &Checkpoint) -> bool {
    (statement.epoch, statement.boundary) == (checkpoint.epoch, checkpoint.boundary)
}

/// The peers that sent an invalid message in this poll, with the reason. Their other messages are dropped unverified.
type Offenders = BTreeMap<PeerId, String>;

fn relay_message(source: PeerId, message: ConsensusMessage, effects: &mut Vec<Effect>) {
    if source != LOCAL_PEER {
        effects.push(Effect::Broadcast { message, source: Some(source) });
    }
}

impl Finality {
    pub(super) fn process_inbox(&mut self, effects: &mut Vec<Effect>) {
        let queue = std::mem::take(&mut self.inbox.current);
        let mut offenders = Offenders::new();
        let mut messages = queue.messages.into_iter().peekable();
        while messages.peek().is_some() {
            let is_useful = |received: &Received| {
                self.record_rival_attestation(received);
                self.check_useful(received, &mut offenders)
            };
            let batch: Vec<_> = messages.by_ref().filter(is_useful).take(BATCH_SIZE).collect();
            self.process_batch(&batch, &mut offenders, effects);
        }
        for (source, certificate) in queue.certificates {
            if !offenders.contains_key(&source)
                && let Err(error) = self.process_certificate(source, certificate, effects)
            {
                offenders.insert(source, error.to_string());
            }
        }
        effects.extend(offenders.into_iter().map(|(peer, reason)| Effect::Penalize { peer, reason }));
    }

    /// Returns whether the message is worth verifying. Only verified messages affect the result, so an invalid copy
    /// never masks the valid one.
    fn check_useful(&self, received: &Received, offenders: &mut Offenders) -> bool {
        if offenders.contains_key(&received.source) {
            return false;
        }
        match &received.message {
            SignedMessage::Attestation(attestation @ Attestation { statement, signer_index, .. }) => {
                if !is_in_epoch(statement, &self.checkpoint) {
                    return false;
                }
                if usize::from(*signer_index) >= self.checkpoint.table.signers.len() {
                    let reason = format!("the attestation names signer index {signer_index}, which the table lacks");
                    offenders.insert(received.source, reason);
                    return false;
                }
                statement.height <= self.reachable_height + MAX_HEIGHTS_ABOVE_TIP && self.pool.is_useful(attestation)
            }
            SignedMessage::TieBreak(tie_break) => {
                tie_break.boundary == self.checkpoint.boundary
                    && tie_break.height > self.history.get_height()
                    && self.tie_breaks.is_useful(tie_break.into(), self.tip_height)
            }
            SignedMessage::Heartbeat(heartbeat) => {
                self.checkpoint.table.find_index(&heartbeat.key).is_some_and(|index| {
                    Some(index) != self.own_index && self.monitor.is_useful(received.at, index, heartbeat)
                })
            }
        }
    }

    fn build_claim(&self, message: &SignedMessage) -> SignatureClaim {
        let (key, message, signature) = match message {
            SignedMessage::Attestation(Attestation { statement, signer_index, signature }) => {
                let key = self.checkpoint.table.signers[usize::from(*signer_index)].key;
                (key, statement.compute_signing_hash(), *signature)
            }
            SignedMessage::TieBreak(tie_break) => {
                let key = draw_tie_break_signer(&self.checkpoint, tie_break.height);
                (key.expect("a signer table has weight"), tie_break.compute_signing_hash(), tie_break.signature)
            }
            SignedMessage::Heartbeat(heartbeat) => {
                (heartbeat.key, heartbeat.compute_signing_hash(&self.checkpoint.network_id), heartbeat.signature)
            }
        };
        SignatureClaim { key, message, signature }
    }

    fn verify_messages<'a>(&self, messages: impl Iterator<Item = &'a Received>) -> bool {
        let mut claims: Vec<_> = messages.map(|received| self.build_claim(&received.message)).collect();
        claims.sort_unstable_by_key(|claim| claim.signature);
        claims.dedup();
        claims.is_empty() || self.keyring.verify_claims(&claims)
    }

    /// A failed batch is verified once more, per source. No honest peer relays an invalid signature, so that at most
    /// doubles the cost and loses nothing that an honest peer sent.
    fn process_batch(&mut self, batch: &[Received], offenders: &mut Offenders, effects: &mut Vec<Effect>) {
        if !self.verify_messages(batch.iter()) {
            for source in batch.iter().map(|received| received.source).collect::<BTreeSet<_>>() {
                if !self.verify_messages(batch.iter().filter(|received| received.source == source)) {
                    offenders.insert(source, "an attestation, tie-break or heartbeat has an invalid signature".into());
                }
            }
        }
        for received in batch {
            if self.check_useful(received, offenders) {
                relay_message(received.source, self.accept_message(received), effects);
            } else {
                self.record_rival_attestation(received);
            }
        }
    }

    pub(super) fn accept_message(&mut self, received: &Received) -> ConsensusMessage {
        match received.message {
            SignedMessage::Attestation(attestation) => {
                if Some(attestation.signer_index) == self.own_index {
                    self.rules.observe_own_signature(&attestation.statement);
                }
                self.pool.insert_attestation(attestation);
                ConsensusMessage::Attestation(attestation)
            }
            SignedMessage::TieBreak(tie_break) => {
                self.tie_breaks.insert_tie_break(received.at.monotonic, &tie_break);
                ConsensusMessage::TieBreak(tie_break)
            }
            SignedMessage::Heartbeat(heartbeat) => {
                if let Some(signer_index) = self.checkpoint.table.find_index(&heartbeat.key) {
                    self.monitor.record_heartbeat(received.at, signer_index, &heartbeat);
                }
                ConsensusMessage::Heartbeat(heartbeat)
            }
        }
    }

    /// A certificate that arrives whole and is new is relayed whole, because the node has not relayed its quorum.
    fn process_certificate(
        &mut self,
        source: PeerId,
        certificate: Certificate,
        effects: &mut Vec<Effect>,
    ) -> Result<(), CertificateError> {
        let statement = &certificate.statement;
        let is_new = is_in_epoch(statement, &self.checkpoint)
            && statement.height > self.history.get_height()
            && !self.pool.is_certified(statement);
        let is_evidence = !self.is_halted && self.find_contradicted_certificate(statement).is_some();
        let mut checkpoints = self.previous_checkpoint.iter().chain(Some(&self.checkpoint));
        if (is_new || is_evidence)
            && let Some(checkpoint) = checkpoints.find(|checkpoint| is_in_epoch(statement, checkpoint))
        {
            self.verify_certificate(&certificate, &checkpoint.table)?;
            self.accept_certificate(&certificate);
        }
        if is_new {
            relay_message(source, ConsensusMessage::Certificate(certificate), effects);
        }
        Ok(())
    }

    /// Verifies the signatures of `certificate` that the pool does not hold.
    pub(super) fn verify_certificate(
        &self,
        certificate: &Certificate,
        table: &SignerTable,
    ) -> Result<(), CertificateError> {
        let unverified_claims: Vec<_> =
            (certificate.list_claims(table)?.into_iter().zip(certificate.signatures.iter()))
                .filter(|(_, (index, signature))| !self.pool.is_verified(&certificate.statement, *index, *signature))
                .map(|(claim, _)| claim)
                .collect();
        let is_valid = unverified_claims.is_empty() || self.keyring.verify_claims(&unverified_claims);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    pub(super) fn accept_certificate(&mut self, certificate: &Certificate) {
        self.check_against_history(certificate);
        if is_in_epoch(&certificate.statement, &self.checkpoint) {
            if certificate.signatures.iter().any(|(index, _)| Some(*index) == self.own_index) {
                self.rules.observe_own_signature(&certificate.statement);
            }
            self.pool.insert_certificate(certificate.clone());
        }
    }
}

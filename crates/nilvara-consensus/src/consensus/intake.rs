//! Verifies received votes, signatures and certificates, and relays those that are new and still useful.

use std::mem;

use nilvara_types::{Attestation, Certificate, ConsensusMessage, PeerId, Phase, SignatureClaim, Statement, Vote};

use super::Consensus;
use crate::{Conflict, LOCAL_PEER, Stage, inbox::Received, reporter::compute_credit_work};

impl Consensus {
    pub(super) fn process_messages(&mut self) {
        let (mut attestations, mut heartbeats, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        for received in mem::take(&mut self.inbox.ready) {
            if self.is_early(&received.message) || self.awaits_recovery(&received.message) {
                let is_connected = self.repair.has_peer(received.source);
                self.inbox.defer_message(received, is_connected);
                continue;
            }
            let Received { source, message, .. } = received;
            match message {
                ConsensusMessage::Vote(vote) => self.receive_vote(source, vote),
                ConsensusMessage::Echo(statement, echo) => self.receive_echo(source, statement, echo),
                ConsensusMessage::Block(block) => self.receive_block(source, block),
                ConsensusMessage::Certificate(certificate) => self.receive_certificate(source, certificate),
                ConsensusMessage::Recovery(message) => self.receive_recovery_message(source, &message),
                ConsensusMessage::Progress(progress) => self.answer_progress(source, &progress),
                ConsensusMessage::Attestation(_) => attestations.push((source, message)),
                ConsensusMessage::Heartbeat(_) => heartbeats.push((source, message)),
                ConsensusMessage::ReportRequest(_) => requests.push((source, message)),
            }
        }
        self.process_signed(attestations.into_iter().chain(heartbeats).chain(requests));
    }

    /// Returns whether `message` can be verified only after a further block or in the next epoch.
    fn is_early(&self, message: &ConsensusMessage) -> bool {
        let epoch = match message {
            ConsensusMessage::Vote(vote) => return self.chain.tree.find_votes(&vote.parent()).is_none(),
            ConsensusMessage::Echo(statement, _) => return self.chain.tree.find_block(&statement.block).is_none(),
            ConsensusMessage::Block(block) => block.get_epoch(self.parameters().epoch_length),
            ConsensusMessage::Attestation(Attestation { statement, .. })
            | ConsensusMessage::Certificate(Certificate { statement, .. }) => statement.epoch,
            _ => return false,
        };
        epoch > self.epoch()
    }

    /// Returns `None` for a useless message.
    fn find_claim(&self, source: PeerId, message: &ConsensusMessage) -> Option<SignatureClaim> {
        match message {
            ConsensusMessage::Attestation(attestation) => self.find_attestation_claim(attestation),
            ConsensusMessage::Heartbeat(heartbeat) => self.find_heartbeat_claim(heartbeat),
            ConsensusMessage::ReportRequest(request) => self.find_request_claim(source, request),
            _ => None,
        }
    }

    fn record_signed(&mut self, source: PeerId, message: ConsensusMessage) {
        match message {
            ConsensusMessage::Attestation(attestation) => self.record_attestation(source, attestation),
            ConsensusMessage::Heartbeat(heartbeat) => self.record_heartbeat(source, heartbeat),
            ConsensusMessage::ReportRequest(request) => self.record_request(source, request),
            _ => {}
        }
    }

    /// Verifies `messages` and records the valid ones. All kinds share one batch, because the few heartbeats of a poll would
    /// take five times as long in a batch of their own.
    fn process_signed(&mut self, messages: impl Iterator<Item = (PeerId, ConsensusMessage)>) {
        let useful = messages.filter_map(|entry| Some((self.find_claim(entry.0, &entry.1)?, entry)));
        let (claims, messages): (Vec<_>, Vec<_>) = useful.unzip();
        let are_all_valid = self.keyring.verify_claims(&claims);
        let mut offenders = Vec::new();
        for (claim, (source, message)) in claims.into_iter().zip(messages) {
            if offenders.contains(&source) {
                continue;
            }
            if are_all_valid || self.keyring.verify_claims(&[claim]) {
                self.record_signed(source, message);
            } else {
                self.penalize_peer(source, "invalid signature");
                offenders.push(source);
            }
        }
    }

    pub(super) fn record_own_vote(&mut self, vote: Vote) {
        if let Some(votes) = self.chain.tree.find_votes(&vote.parent()) {
            self.finality.votes.record_anchor(self.now.monotonic, &self.chain.tree, votes.height, vote.hash());
            self.finality.votes.last_vote_time = self.now.monotonic;
            self.finality.votes.recent_mined_work += votes.work as f64;
            self.receive_vote(LOCAL_PEER, vote);
        }
    }

    pub(super) fn receive_vote(&mut self, source: PeerId, vote: Vote) {
        // Honest miners stop at the limit (rule C4), apart from the votes in transit.
        let max_count = 2 * self.parameters().get_vote_limit();
        let Some(votes) = self.chain.tree.find_votes(&vote.parent()) else { return };
        let work = votes.work;
        if !vote.meets_work(work) {
            self.penalize_peer(source, format!("vote {} does not meet work {work}", vote.hash()));
        } else if votes.votes().len() < max_count
            && !self.chain.vote_expiry.is_closed(votes)
            && self.chain.tree.insert_vote(vote, vote.miner() == self.miner)
        {
            self.finality.votes.record_work(work, vote.miner() == self.miner);
            if vote.meets_work(compute_credit_work(self.parameters(), work)) {
                self.signer.reporter.add_credit(vote.miner());
            }
            self.broadcast_message(source, ConsensusMessage::Vote(vote));
        }
    }

    fn is_block_requested(&self, attestation: &Attestation) -> bool {
        self.chain.tree.find_block(&attestation.statement.block).is_some_and(|block| block.stage != Stage::Received)
    }

    fn find_attestation_claim(&self, attestation: &Attestation) -> Option<SignatureClaim> {
        let key = self.table().signers.get(usize::from(attestation.signer_index))?.key;
        self.chain.pool.is_useful_attestation(attestation, self.is_block_requested(attestation)).then(|| {
            SignatureClaim {
                key,
                message: attestation.statement.compute_signing_hash(),
                signature: attestation.signature,
            }
        })
    }

    fn record_attestation(&mut self, source: PeerId, attestation: Attestation) {
        let is_requested = self.is_block_requested(&attestation);
        if self.chain.pool.is_useful_attestation(&attestation, is_requested) {
            if source != LOCAL_PEER {
                self.broadcast_message(source, ConsensusMessage::Attestation(attestation));
            }
            if let Some(certificate) = self.chain.pool.insert_attestation(attestation, is_requested) {
                self.record_certificate(LOCAL_PEER, &certificate);
            }
        }
    }

    /// Returns whether the operator's checkpoint overrides the keys of the epoch of `statement`, which may have leaked since.
    fn is_overridden(&self, statement: &Statement) -> bool {
        self.options.trusted_boundary.is_some_and(|boundary| self.chain.pool.precedes_boundary(statement, boundary))
    }

    fn receive_certificate(&mut self, source: PeerId, certificate: Certificate) {
        let statement = certificate.statement;
        if source != LOCAL_PEER && self.is_overridden(&statement) {
            return;
        }
        self.check_replaced_certificate(&certificate);
        if statement.height <= self.chain.tree.get_lowest_height() && statement.phase == Phase::Commit {
            self.check_old_certificate(source, certificate);
        } else if statement.height >= self.chain.tree.get_lowest_height()
            && self.chain.pool.is_useful_certificate(&statement)
            && self.verify_certificate(source, &certificate)
        {
            self.record_certificate(source, &certificate);
        }
    }

    /// Returns whether `certificate` is valid in an epoch of this node's chain.
    pub(super) fn verify_certificate(&mut self, source: PeerId, certificate: &Certificate) -> bool {
        let Some(checkpoint) = self.chain.pool.find_checkpoint(&certificate.statement) else { return false };
        let result = self.chain.pool.verify_certificate(&*self.keyring, checkpoint, certificate);
        result.map_err(|error| self.penalize_peer(source, error)).is_ok()
    }

    /// Stores and relays a verified certificate without waiting for its block, also after a halt (section F).
    pub(super) fn record_certificate(&mut self, source: PeerId, certificate: &Certificate) {
        if self.store_certificate(certificate) {
            self.broadcast_message(source, ConsensusMessage::Certificate(certificate.clone()));
        }
    }

    /// Returns the lowest height at which the history of `certificate` can differ from this node's.
    pub(super) fn get_lowest_fork_height(&self, certificate: &Certificate) -> u64 {
        let checkpoint = self.chain.pool.find_checkpoint(&certificate.statement);
        checkpoint.map_or(0, |checkpoint| checkpoint.epoch * checkpoint.epoch_length) + 1
    }

    /// Stores a verified certificate, halts if it conflicts with another, and returns whether it is new.
    pub(super) fn store_certificate(&mut self, certificate: &Certificate) -> bool {
        let is_new = self.chain.pool.insert_certificate(certificate);
        if is_new
            && !self.is_overridden(&certificate.statement)
            && let Some(other) = self.chain.pool.find_conflict(&certificate.statement)
        {
            let height = self.chain.tree.find_fork_height(other.statement.block, certificate.statement.block);
            let height = height.unwrap_or(self.get_lowest_fork_height(certificate));
            self.halt_finality(Conflict { evidence: Box::new([other.clone(), certificate.clone()]), height });
        }
        is_new
    }
}

//! Collects the honest prepares, from which the attacker can complete certificates that no honest node has.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_types::{Certificate, ConsensusMessage, Phase, Signature, SignerIndex, Statement, is_quorum};

use super::participant::{Audience, Participant};

/// The honest prepares of one block.
#[derive(Default)]
pub struct Tally {
    pub weight: u128,
    pub signatures: BTreeMap<SignerIndex, Signature>,
}

impl Tally {
    /// Returns whether the attacker's signatures complete the quorum.
    pub fn is_completable(&self, participant: &Participant) -> bool {
        let total_weight = participant.consensus.checkpoint().table.compute_total_weight();
        is_quorum(self.weight + participant.compute_own_weight(), total_weight)
    }
}

#[derive(Default)]
pub struct PrepareTallies(pub BTreeMap<Statement, Tally>);

impl PrepareTallies {
    pub fn observe_message(&mut self, participant: &Participant, message: &ConsensusMessage) {
        let checkpoint = participant.consensus.checkpoint();
        if let ConsensusMessage::Attestation(attestation) = message
            && (attestation.statement.phase, attestation.statement.boundary) == (Phase::Prepare, checkpoint.boundary)
            && let Some(signer) = checkpoint.table.signers.get(usize::from(attestation.signer_index))
        {
            let tally = self.0.entry(attestation.statement).or_default();
            if tally.signatures.insert(attestation.signer_index, attestation.signature).is_none() {
                tally.weight += u128::from(signer.weight);
            }
        }
    }

    /// Publishes the certificate of `statement`, whose tally must be completable.
    pub fn release_certificate(&self, participant: &mut Participant, statement: Statement, audience: Audience) {
        let (own, mut signatures) = (participant.sign_statement(statement), self.0[&statement].signatures.clone());
        signatures.extend(own.iter().map(|attestation| (attestation.signer_index, attestation.signature)));
        let certificate = Certificate { statement, signatures: Arc::new(signatures.into_iter().collect()) };
        participant.publish_message(ConsensusMessage::Certificate(certificate), audience);
        participant.add_count("released_certificates", 1);
    }
}

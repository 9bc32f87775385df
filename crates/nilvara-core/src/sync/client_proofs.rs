//! Holds the node to the final blocks that clients have proven, which a rolled-back disk may lack.

use nilvara_consensus::{Input, LOCAL_PEER};
use nilvara_types::{ConsensusMessage, FinalityProof};

use super::{
    SyncEffect, SyncSetup,
    history::{History, Rival, find_rival},
    verification::check_signers,
};

#[derive(Default)]
pub struct ClientProofs {
    pub new_proofs: Vec<FinalityProof>,
    /// The highest proof above the stored block.
    required_proof: Option<FinalityProof>,
}

impl ClientProofs {
    /// Returns the height below which the node must not sign. A certificate commits only up to its epoch's boundary.
    pub fn get_required_height(&self, setup: &SyncSetup) -> u64 {
        self.required_proof.as_ref().map_or(0, |proof| get_decided_height(setup, proof))
    }

    /// Ends the wait for a block whose signers the node no longer follows.
    pub fn remove_refused_proof(&mut self, setup: &SyncSetup) {
        self.required_proof.take_if(|proof| check_signers(setup, proof).is_err());
    }

    /// Passes the required certificate to the engine, which has lost it in a restart. No peer may have stored its block.
    pub fn resend_certificate(&self, effects: &mut Vec<SyncEffect>) {
        effects.extend(self.required_proof.iter().map(|proof| {
            let message = ConsensusMessage::Certificate(proof.certificate.clone());
            SyncEffect::Engine(Input::Message { source: LOCAL_PEER, message })
        }));
    }

    /// Compares `history` with the new proofs, and with the required one once it has reached that.
    pub fn poll_conflicts(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        effects: &mut Vec<SyncEffect>,
    ) -> Vec<Rival> {
        let (stored_height, mut conflicts) = (history.get_stored_height(), Vec::new());
        let reached_proof = self.required_proof.take_if(|proof| get_decided_height(setup, proof) <= stored_height);
        for proof in std::mem::take(&mut self.new_proofs).into_iter().chain(reached_proof) {
            conflicts.extend(find_rival(&setup.genesis, history, &proof, proof.headers.len()));
            if let Err(refusal) = check_signers(setup, &proof) {
                effects.extend(refusal.unconfirmed.map(SyncEffect::UnconfirmedRecovery));
            } else if get_decided_height(setup, &proof) > stored_height.max(self.get_required_height(setup)) {
                effects.push(SyncEffect::StoreRequiredProof(proof.clone()));
                self.required_proof = Some(proof);
            }
        }
        conflicts
    }
}

fn get_decided_height(setup: &SyncSetup, proof: &FinalityProof) -> u64 {
    proof.certificate.statement.get_decided_height(setup.genesis.parameters.epoch_length)
}

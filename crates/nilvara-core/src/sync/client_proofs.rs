//! Holds the node to the final blocks that clients have proven, which a rolled-back disk may lack.

use nilvara_consensus::{Conflict, Input, LOCAL_PEER};
use nilvara_types::{ConsensusMessage, FinalityProof};

use super::{
    SyncEffect, SyncSetup,
    history::{History, find_conflict},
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
    ) -> Vec<Conflict> {
        let (stored_height, mut conflicts) = (history.get_stored_height(), Vec::new());
        let reached_proof = self.required_proof.take_if(|proof| get_decided_height(setup, proof) <= stored_height);
        for proof in std::mem::take(&mut self.new_proofs).into_iter().chain(reached_proof) {
            conflicts.extend(find_conflict(&setup.genesis, history, &proof.headers, &proof.certificate));
            if get_decided_height(setup, &proof) > stored_height.max(self.get_required_height(setup)) {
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

//! Holds the node to the final blocks that clients have proven, which a rolled-back disk may lack.

use nilvara_consensus::Conflict;
use nilvara_types::FinalityProof;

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
    /// Returns the height below which the node must not sign.
    pub fn get_required_height(&self) -> u64 {
        self.required_proof.as_ref().map_or(0, |proof| proof.certificate.statement.height)
    }

    /// Compares `history` with the new proofs, and with the required one once it has reached that.
    pub fn poll_conflicts(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        effects: &mut Vec<SyncEffect>,
    ) -> Vec<Conflict> {
        let (stored_height, mut conflicts) = (history.get_stored_height(), Vec::new());
        let reached_proof = self.required_proof.take_if(|proof| proof.certificate.statement.height <= stored_height);
        for proof in std::mem::take(&mut self.new_proofs).into_iter().chain(reached_proof) {
            conflicts.extend(find_conflict(&setup.genesis, history, &proof.headers, &proof.certificate));
            if proof.certificate.statement.height > stored_height.max(self.get_required_height()) {
                effects.push(SyncEffect::StoreRequiredProof(proof.clone()));
                self.required_proof = Some(proof);
            }
        }
        conflicts
    }
}

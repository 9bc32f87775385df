//! Which stored certificates have the weight that a receipt needs (rule F1 of `docs/protocol.md`).
//!
//! After lost work, or beside a large key, a block can be stored with too few commits, and become final through a later
//! certificate. So whatever drops certificates keeps each sufficient one that an insufficient one follows.

use std::borrow::Cow;

use nilvara_types::{FinalityProof, SignerTable};

use crate::{Lookup, Result, StoreReader};

/// The threshold of one epoch.
pub(crate) struct CommitThreshold {
    pub epoch: u64,
    /// `None` for the founders, whose every certificate suffices.
    table: Option<SignerTable>,
}

impl CommitThreshold {
    pub fn is_met_by(&self, proof: &FinalityProof) -> bool {
        let Some(table) = &self.table else { return true };
        let proposals = proof.recoveries.iter().map(|recovery| &recovery.proposal);
        let table = proposals.fold(Cow::Borrowed(table), |table, proposal| Cow::Owned(proposal.derive_table(&table)));
        let signed_share = nilvara_risk::compute_signed_share(&table, &proof.certificate);
        table.bounds.is_none_or(|bounds| signed_share > bounds.get_intersection_share())
    }
}

impl StoreReader {
    /// Returns the threshold of the epoch of the stored `height`.
    pub(crate) fn read_commit_threshold(&self, height: u64) -> Result<CommitThreshold> {
        let epoch = height.saturating_sub(1) / self.epoch_length;
        let proof = epoch.checked_sub(1).map(|previous_epoch| self.read_epoch_proof(previous_epoch)).transpose()?;
        Ok(CommitThreshold { epoch, table: proof.flatten().map(|proof| proof.next_table) })
    }

    /// Like [`Self::read_finality_proof`], but leads to the first certificate of the epoch that has enough weight, if the
    /// store has one at or above `height`.
    pub fn read_sufficient_proof(&self, height: u64) -> Result<Lookup<FinalityProof>> {
        let own_proof = match self.read_finality_proof(height)? {
            Lookup::Found(proof) => proof,
            lookup => return Ok(lookup),
        };
        let (threshold, mut proof) = (self.read_commit_threshold(height)?, own_proof.clone());
        while !threshold.is_met_by(&proof) {
            let next_height = proof.certificate.statement.height + 1;
            let is_in_epoch = (next_height - 1) / self.epoch_length == threshold.epoch;
            let next_proof = is_in_epoch.then(|| self.read_finality_proof(next_height)).transpose()?;
            let Some(mut next_proof) = next_proof.and_then(Lookup::into_option) else {
                return Ok(Lookup::Found(own_proof));
            };
            proof.headers.append(&mut next_proof.headers);
            proof = FinalityProof { headers: proof.headers, ..next_proof };
        }
        Ok(Lookup::Found(proof))
    }
}

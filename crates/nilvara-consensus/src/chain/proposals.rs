//! Rule P: when a block may record a parameter proposal.

use nilvara_risk::check_proposed_ranges;
use nilvara_types::{
    Genesis, ParameterApproval, ParameterCertificate, ParameterProposal, PublicKey, SignerIndex, TableBounds,
};

use super::{
    ChainState,
    error::{BlockError, ensure},
    operations::sum_signer_weight,
};

/// Approvals with this share, in hundredths, suffice whatever the attacker may hold.
const MAX_REQUIRED_PERCENT: u128 = 99;

impl ChainState {
    /// Returns the weight that approvals must exceed: a quorum, and `1/3 + f`, so that a third is honest.
    pub fn compute_required_approval_weight(&self, genesis: &Genesis) -> u128 {
        let (total_weight, scale) = (self.table().compute_total_weight(), u128::from(TableBounds::SCALE));
        let attacker_share = u128::from(self.get_table_bounds(genesis).attacker_share);
        (total_weight * (scale + 3 * attacker_share).max(2 * scale) / (3 * scale))
            .min(total_weight * MAX_REQUIRED_PERCENT / 100)
    }

    fn is_approval_current(&self, genesis: &Genesis, approval: &ParameterApproval) -> bool {
        approval.last_epoch >= self.height() / genesis.parameters.epoch_length
    }

    /// Checks all of a child's `certificate` but its signatures.
    pub fn check_parameter_certificate(
        &self,
        genesis: &Genesis,
        certificate: &ParameterCertificate,
    ) -> Result<(), BlockError> {
        let (actual, expected) = (certificate.proposal.sequence, self.get_proposal_count());
        ensure!(actual == expected, BlockError::ProposalSequence { actual, expected });
        let is_current = certificate.approvals.iter().all(|(_, approval)| self.is_approval_current(genesis, approval));
        ensure!(is_current, BlockError::ExpiredApproval);
        let weight = sum_signer_weight(self.table(), certificate.approvals.iter().map(|entry| entry.0))?;
        let required_weight = self.compute_required_approval_weight(genesis);
        ensure!(weight > required_weight, BlockError::ApprovalWeight { weight, required_weight });
        let (change, epoch) = (certificate.proposal.change, self.height() / genesis.parameters.epoch_length);
        if let Some(version) = change.block_version {
            ensure!(version >= self.get_schedules().version.get_value(epoch), BlockError::ProposedVersion(version));
        }
        // The risk check needs floating point, so the approving nodes run it. A third of the weight is honest and has done so.
        let proposed = change.apply_vote_rate(&self.get_latest_parameters(genesis));
        let is_in_range = proposed.is_none_or(|proposed| check_proposed_ranges(&genesis.parameters, &proposed).is_ok());
        ensure!(is_in_range, BlockError::ProposedVoteRate);
        Ok(())
    }

    /// Returns the current approvals of `proposal`, from each signer's latest one.
    pub fn collect_approvals(
        &self,
        genesis: &Genesis,
        proposal: ParameterProposal,
        find_approval: impl Fn(&PublicKey) -> Option<(ParameterProposal, ParameterApproval)>,
    ) -> ParameterCertificate {
        let approvals = (0..=SignerIndex::MAX).zip(&self.table().signers).filter_map(|(index, signer)| {
            let (approved, approval) = find_approval(&signer.key)?;
            (approved == proposal && self.is_approval_current(genesis, &approval)).then_some((index, approval))
        });
        ParameterCertificate { proposal, approvals: approvals.collect() }
    }
}

//! The reference hash rate that a node had under block version 3. The chain state of that version has only one window, so
//! after a longer outage the chain starts from too low a rate. See `journal/reference-rate.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::decay_hash_rate;
use nilvara_types::{ChainOperation, HashRate, TableBounds};

use super::Consensus;
use crate::TreeBlock;

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct UpgradeRate {
    pub hash_rate: HashRate,
    /// `hash_rate` decays from this height on.
    pub height: u64,
}

fn has_rate_proposal(block: &TreeBlock) -> bool {
    block.block.body().operations.iter().any(|operation| {
        matches!(operation, ChainOperation::Parameters(certificate)
            if certificate.proposal.change.reference_hash_rate.is_some())
    })
}

impl Consensus {
    /// Discards the rate once operators have stated one: this node's own, or those of a committed proposal.
    pub(super) fn update_upgrade_rate(&mut self) {
        let (tree, basis) = (&self.tree, &mut self.vote_basis);
        let is_approved = basis.approval.is_some_and(|(proposal, _)| proposal.change.reference_hash_rate.is_some());
        let is_confirmed = || {
            let proposal = tree.committed().state.recoveries().last_confirmed.as_ref();
            proposal.is_some_and(|proposal| self.options.confirmed_recoveries.contains(&proposal.compute_hash()))
        };
        basis.upgrade_rate.take_if(|_| {
            is_approved || is_confirmed() || tree.list_ancestors(tree.committed().hash()).any(has_rate_proposal)
        });
    }

    /// Returns `bounds`, of the current table, with the shares that they would have at the rate from before the upgrade.
    pub(super) fn apply_upgrade_rate(&self, bounds: TableBounds) -> TableBounds {
        let Some(UpgradeRate { hash_rate, height }) = self.vote_basis.upgrade_rate else { return bounds };
        let epoch_count = self.epoch().saturating_sub(height / self.parameters().epoch_length);
        let min_rate = decay_hash_rate(self.parameters(), hash_rate, epoch_count);
        let raised = self.tree.committed().state.compute_raised_bounds(&self.genesis, min_rate);
        TableBounds {
            reference_hash_rate: bounds.reference_hash_rate.max(min_rate),
            mined_share: bounds.mined_share.max(raised.mined_share),
            attacker_share: bounds.attacker_share.max(raised.attacker_share),
            majority_share: bounds.majority_share.max(raised.majority_share),
        }
    }
}

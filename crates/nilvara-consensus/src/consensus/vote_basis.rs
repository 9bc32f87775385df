//! The inputs of the vote bound (section V). Only final blocks set them, since stolen keys can commit any block.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Consensus;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VoteBasis {
    /// The height of the block that set the other fields.
    height: u64,
    pub reference_hash_rate: f64,
    pub own_weight_share: f64,
}

impl Consensus {
    /// Takes the basis from the stored block, which must be final unless the node has no basis yet.
    pub(super) fn update_vote_basis(&mut self) {
        let stored = self.tree.stored();
        if stored.height() < self.vote_basis.height {
            return;
        }
        // A higher rate only raises `vote_risk`. A lower one needs a block that has met the bound.
        let bounded = self.tree.list_ancestors(stored.hash()).find(|block| block.bound.vote_risk.is_some());
        let min_hash_rate = bounded
            .map_or(self.vote_basis.reference_hash_rate, |block| block.state.get_reference_hash_rate(&self.genesis));
        let table = stored.state.table();
        let keys = [Some(self.key), self.other_keyring.as_ref().map(|keyring| keyring.public_key())];
        let own_signers = table.signers.iter().filter(|signer| keys.contains(&Some(signer.key)));
        let own_weight: f64 = own_signers.map(|signer| signer.weight as f64).sum();
        self.vote_basis = VoteBasis {
            height: stored.height(),
            reference_hash_rate: stored.state.get_reference_hash_rate(&self.genesis).max(min_hash_rate),
            own_weight_share: own_weight / table.compute_total_weight() as f64,
        };
    }
}

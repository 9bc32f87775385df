//! The inputs of the vote bound (section V). Only final blocks set them, since stolen keys can commit any block.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, Parameters};

use super::Consensus;
use crate::{Now, signer_bound::InclusionHistory};

/// The reference hash rate falls by at most a factor of `e` in this many signer windows. Until then, miners that have
/// stopped count as down, and the attacker may have `α` of the rate that includes them.
const REFERENCE_DECAY_WINDOWS: f64 = 64.0;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VoteBasis {
    /// The height of the block that set `reference_hash_rate` and `own_weight_share`.
    height: u64,
    pub reference_hash_rate: f64,
    pub own_weight_share: f64,
    pub inclusion: InclusionHistory,
}

/// Returns the smallest factor by which the reference hash rate changes in `height_count` heights.
fn compute_decay(parameters: &Parameters, height_count: u64) -> f64 {
    let window_count = height_count as f64 / (parameters.window_epochs * parameters.epoch_length) as f64;
    (-window_count / REFERENCE_DECAY_WINDOWS).exp()
}

impl VoteBasis {
    /// Returns the basis of a node that has stored none, and starts at `height`.
    pub fn new(genesis: &Genesis, now: Now, height: u64, final_height: u64) -> Self {
        // An earlier release has reported `final_height` with the reference hash rate of the chain.
        if final_height > 0 {
            return Self::default();
        }
        // Stolen keys can certify a snapshot with any height and rate, so the genesis rate limits the latter.
        let parameters = &genesis.parameters;
        let max_height = now.wall_ms.saturating_sub(genesis.timestamp_ms) / parameters.block_interval_ms;
        let genesis_rate = parameters.initial_vote_work as f64 * parameters.get_vote_rate();
        let reference_hash_rate = genesis_rate * compute_decay(parameters, height.min(max_height));
        Self { height, reference_hash_rate, ..Self::default() }
    }
}

impl Consensus {
    /// Takes the basis from the stored block, which must be final unless the node has no basis yet.
    pub(super) fn update_vote_basis(&mut self) {
        let stored = self.tree.stored();
        if stored.height() < self.vote_basis.height {
            return;
        }
        // A higher rate only raises `vote_risk`. A lower one needs a block that has met the bound.
        let is_bounded = self.tree.list_ancestors(stored.hash()).any(|block| block.bound.vote_risk.is_some());
        let height_count = if is_bounded { stored.height() - self.vote_basis.height } else { 0 };
        let min_hash_rate = self.vote_basis.reference_hash_rate * compute_decay(self.parameters(), height_count);
        let min_hash_rate = min_hash_rate.min(self.options.reference_hash_rate.unwrap_or(f64::MAX));
        let table = stored.state.table();
        let keys = [Some(self.key), self.other_keyring.as_ref().map(|keyring| keyring.public_key())];
        let own_signers = table.signers.iter().filter(|signer| keys.contains(&Some(signer.key)));
        let own_weight: f64 = own_signers.map(|signer| signer.weight as f64).sum();
        self.vote_basis.height = stored.height();
        self.vote_basis.reference_hash_rate = stored.state.get_reference_hash_rate(&self.genesis).max(min_hash_rate);
        self.vote_basis.own_weight_share = own_weight / table.compute_total_weight() as f64;
    }
}

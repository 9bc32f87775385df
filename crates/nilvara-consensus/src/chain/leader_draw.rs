//! The draw of one epoch's leaders (rule L1). See `journal/one-block-finality.md`.
//!
//! The signers are fixed an epoch before the seed, so nobody can choose keys to fit the draws. The seed is the smallest
//! vote of that epoch, so another seed costs about an epoch of work.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Domain, Hash, PublicKey, SignerTable, VACANT_KEY};

/// With two thirds of the weight honest, all draws miss it with a probability under 1e-15.
pub(crate) const DRAW_COUNT: u64 = 32;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LeaderDraw {
    seed: Hash,
    /// Each key with the sum of the weights up to and including its own. A key that has left keeps its interval as
    /// `None`, so that leaving moves no other key's.
    cumulative_weights: Vec<(Option<PublicKey>, u128)>,
}

impl LeaderDraw {
    /// Draws by the weights of `previous_table`, among the keys that `table` still has. If over a third of that weight
    /// has left, the rest may not be mostly honest, so it draws from `table`.
    pub(super) fn new(seed: Hash, previous_table: &SignerTable, table: &SignerTable) -> Self {
        let is_leader = |key: &PublicKey| *key != VACANT_KEY && table.find_index(key).is_some();
        let departed =
            previous_table.signers.iter().filter(|signer| signer.key != VACANT_KEY && !is_leader(&signer.key));
        let departed_weight: u128 = departed.map(|signer| u128::from(signer.weight)).sum();
        let is_replaced = 3 * departed_weight > previous_table.compute_total_weight();
        let signers = if is_replaced { table } else { previous_table }.signers.iter();
        let entries = signers.scan(0, |sum, signer| {
            *sum += u128::from(signer.weight);
            Some((Some(signer.key).filter(is_leader), *sum))
        });
        Self { seed, cumulative_weights: entries.collect() }
    }

    /// Returns the draw for the rest of the epoch in which a recovery at the block `base` has yielded `table`.
    pub(crate) fn for_recovery(base: Hash, table: &SignerTable) -> Self {
        Self::new(base, table, table)
    }

    /// Returns the distinct leaders of `height`, best first.
    pub fn list_leaders(&self, height: u64) -> Vec<PublicKey> {
        let total_weight = self.cumulative_weights.last().map_or(0, |entry| entry.1);
        let mut order = Vec::new();
        for draw_index in 0..DRAW_COUNT {
            let hash = Hash::compute(Domain::LeaderDraw, &(self.seed, height, draw_index));
            let target = u128::from(hash.get_prefix() >> 32).saturating_mul(total_weight) >> 32;
            let entry = self.cumulative_weights.get(self.cumulative_weights.partition_point(|entry| entry.1 <= target));
            order.extend(entry.and_then(|entry| entry.0).filter(|key| !order.contains(key)));
        }
        order
    }
}

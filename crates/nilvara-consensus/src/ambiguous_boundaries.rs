//! The boundaries above the final block of which this node has seen too few commits to exclude a rival (rule F1).
//!
//! An honest signer enters the next epoch on one history only. So once enough of such an epoch's signers have signed a
//! later block of this history, no rival has a quorum left.

use std::collections::VecDeque;

use nilvara_types::{PublicKey, SignerTable};

/// The tables of older boundaries are dropped, and only a majority of the hash rate settles those.
pub const MAX_AMBIGUOUS_TABLES: u64 = 256;

/// This share of an epoch's signers suffices whatever the attacker's share was, since a rival would be the attacker's alone.
const MAX_REQUIRED_SHARE: f64 = 0.99;

struct Boundary {
    height: u64,
    /// Of the epoch that ends at `height`.
    table: SignerTable,
    required_share: f64,
}

pub(crate) struct AmbiguousBoundaries {
    /// By ascending height.
    boundaries: VecDeque<Boundary>,
    /// The highest ambiguous boundary whose table is unknown.
    untracked_height: u64,
}

impl AmbiguousBoundaries {
    /// Starts at a snapshot in `epoch`, which has skipped every boundary. `tables` are those of the last epochs before it.
    pub fn new(epoch: u64, epoch_length: u64, tables: Vec<SignerTable>) -> Self {
        let first_epoch = epoch - tables.len() as u64;
        let mut boundaries = Self { boundaries: VecDeque::new(), untracked_height: first_epoch * epoch_length };
        for (table, next_epoch) in tables.into_iter().zip(first_epoch + 1..) {
            boundaries.add_boundary(next_epoch * epoch_length, table, MAX_REQUIRED_SHARE);
        }
        boundaries
    }

    pub fn add_boundary(&mut self, height: u64, table: SignerTable, required_share: f64) {
        if self.boundaries.len() as u64 == MAX_AMBIGUOUS_TABLES
            && let Some(oldest) = self.boundaries.pop_front()
        {
            self.untracked_height = oldest.height;
        }
        self.boundaries.push_back(Boundary { height, table, required_share: required_share.min(MAX_REQUIRED_SHARE) });
    }

    pub fn prune_boundaries(&mut self, final_height: u64) {
        self.boundaries.retain(|boundary| boundary.height > final_height);
    }

    /// Returns whether `keys`, which have signed a block above `start_height`, exclude a rival of each boundary from there
    /// down to `final_height`. Without keys, that is whether none of them is ambiguous.
    pub fn excludes_rivals(&self, final_height: u64, start_height: u64, keys: &[PublicKey]) -> bool {
        let heights = final_height + 1..=start_height;
        self.untracked_height.min(start_height) <= final_height
            && self.boundaries.iter().filter(|boundary| heights.contains(&boundary.height)).all(|boundary| {
                let Boundary { table, required_share, .. } = boundary;
                let indexes = keys.iter().filter_map(|key| table.find_index(key));
                let weight: f64 = indexes.map(|index| table.signers[usize::from(index)].weight as f64).sum();
                weight > required_share * table.compute_total_weight() as f64
            })
    }
}

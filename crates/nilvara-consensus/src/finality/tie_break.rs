//! The tie-break: during a stall, one signer per height names the block to prepare.

use std::collections::BTreeMap;

use nilvara_types::{Checkpoint, Domain, Hash, PublicKey, TieBreak};

use super::BlockId;

/// A tie-break is accepted only within this many heights of the node's tip.
const MAX_TIP_DISTANCE: u64 = 8;

/// Returns the signer that names the block at `height`, drawn by weight from the epoch's boundary hash. `None` if the
/// table has no weight.
pub fn draw_tie_break_signer(checkpoint: &Checkpoint, height: u64) -> Option<PublicKey> {
    let seed = Hash::compute(Domain::TieBreakDraw, &(checkpoint.boundary, height));
    let position = u128::from_be_bytes(*seed.0.first_chunk()?).checked_rem(checkpoint.table.compute_total_weight())?;
    let mut weight_sum = 0;
    checkpoint.table.signers.iter().find_map(|signer| {
        weight_sum += u128::from(signer.weight);
        (position < weight_sum).then_some(signer.key)
    })
}

/// The first verified tie-break of each height near the tip.
#[derive(Default)]
pub(super) struct TieBreaks(BTreeMap<u64, Hash>);

impl TieBreaks {
    pub fn is_useful(&self, height: u64, tip_height: u64) -> bool {
        height.abs_diff(tip_height) <= MAX_TIP_DISTANCE && !self.0.contains_key(&height)
    }

    pub fn insert_tie_break(&mut self, tie_break: &TieBreak) {
        self.0.insert(tie_break.height, tie_break.block);
    }

    pub fn prune_below(&mut self, final_height: u64, tip_height: u64) {
        self.0.retain(|&height, _| height > final_height && height + MAX_TIP_DISTANCE >= tip_height);
    }

    /// Returns the named blocks by descending height.
    pub fn list_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.0.iter().rev().map(|(&height, &hash)| BlockId { height, hash })
    }
}

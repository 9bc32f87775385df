//! The tie-break: during a stall, one signer per height names the block to prepare.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{Checkpoint, Domain, Hash, PublicKey, TieBreak};

use super::{BlockId, verification::MAX_HEIGHTS_ABOVE_TIP};

/// A tie-break is accepted down to this many heights below the node's tip.
const MAX_HEIGHTS_BELOW_TIP: u64 = 8;
/// A second tie-break of one height shows which rival the other signers may have prepared.
const MAX_TIE_BREAKS_PER_HEIGHT: usize = 2;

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

/// The blocks that verified tie-breaks near the tip name, with their arrival times.
#[derive(Default)]
pub(super) struct TieBreaks(BTreeMap<BlockId, Duration>);

impl From<&TieBreak> for BlockId {
    fn from(tie_break: &TieBreak) -> Self {
        Self { height: tie_break.height, hash: tie_break.block }
    }
}

impl TieBreaks {
    pub fn is_useful(&self, block: BlockId, tip_height: u64) -> bool {
        (tip_height.saturating_sub(MAX_HEIGHTS_BELOW_TIP)..=tip_height + MAX_HEIGHTS_ABOVE_TIP).contains(&block.height)
            && !self.0.contains_key(&block)
            && self.list_names(block.height).count() < MAX_TIE_BREAKS_PER_HEIGHT
    }

    pub fn list_names(&self, height: u64) -> impl Iterator<Item = (&BlockId, &Duration)> {
        self.0.iter().filter(move |(named, _)| named.height == height)
    }

    pub fn insert_tie_break(&mut self, now: Duration, tie_break: &TieBreak) {
        self.0.insert(tie_break.into(), now);
    }

    pub fn prune_below(&mut self, final_height: u64, tip_height: u64) {
        self.0.retain(|block, _| block.height > final_height && block.height + MAX_HEIGHTS_BELOW_TIP >= tip_height);
    }

    /// Returns the named blocks by descending height.
    pub fn list_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.0.keys().rev().copied()
    }
}

//! The synchronized contents of one node's disk.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_consensus::ChainSnapshot;
use nilvara_types::{Block, Certificate, Hash};

#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// `None` on an empty disk.
    pub signing_state: Option<Vec<u8>>,
    pub snapshot: Option<ChainSnapshot>,
    /// The commit certificate that finalized the last block.
    pub certificate: Option<Certificate>,
    /// The stored blocks above the final block, by height and hash.
    pub tentative_blocks: BTreeMap<(u64, Hash), Arc<Block>>,
    /// The final blocks above `pruned_height`.
    final_blocks: Vec<Arc<Block>>,
    pruned_height: u64,
}

impl Disk {
    /// Returns the disk after key generation.
    pub fn new() -> Self {
        Self { signing_state: Some(Vec::new()), ..Self::default() }
    }

    pub fn get_final_height(&self) -> u64 {
        self.pruned_height + self.final_blocks.len() as u64
    }

    pub fn get_snapshot_height(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height())
    }

    /// Returns the final blocks above `height`, or `None` if some are pruned or `height` is not final.
    pub fn list_blocks_above(&self, height: u64) -> Option<&[Arc<Block>]> {
        self.final_blocks.get(height.checked_sub(self.pruned_height)? as usize..)
    }

    /// Skips the heights that are already final.
    pub fn append_final_blocks(&mut self, blocks: &[Arc<Block>], certificate: Option<Certificate>) {
        let new_blocks = &blocks[blocks.partition_point(|block| block.height() <= self.get_final_height())..];
        if let Some(last_block) = new_blocks.last() {
            self.final_blocks.extend_from_slice(new_blocks);
            self.certificate = certificate;
            self.tentative_blocks.retain(|(height, _), _| *height > last_block.height());
        }
    }

    /// Prunes the blocks up to the previous snapshot, or all blocks if `snapshot` lies above them.
    pub fn write_snapshot(&mut self, snapshot: ChainSnapshot) {
        let (height, final_height) = (snapshot.block.height(), self.get_final_height());
        if height > self.get_snapshot_height() {
            self.pruned_height = if height > final_height { height } else { self.get_snapshot_height() };
            self.final_blocks.retain(|block| block.height() > self.pruned_height);
            self.snapshot = Some(snapshot);
        }
    }
}

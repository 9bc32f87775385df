//! The synchronized contents of one node's disk.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_consensus::{ChainSnapshot, Conflict};
use nilvara_types::{Block, Certificate, Hash};

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub signing_state: Option<Vec<u8>>,
    /// Whether the key is marked as new, or the signing state was written to this disk and not copied to it.
    pub is_trusted: bool,
    pub snapshot: Option<ChainSnapshot>,
    /// The commit certificate that proves the last stored block.
    pub certificate: Option<Certificate>,
    /// The height and hash of the last block that the node has reported final.
    pub final_block: Option<(u64, Hash)>,
    pub conflict: Option<Conflict>,
    /// The signed blocks above the stored height, by height and hash.
    pub tentative_blocks: BTreeMap<(u64, Hash), Arc<Block>>,
    /// The committed blocks above `pruned_height`.
    blocks: Vec<Arc<Block>>,
    pruned_height: u64,
}

impl Disk {
    /// Returns the disk after key generation.
    pub fn new() -> Self {
        Self { is_trusted: true, ..Self::default() }
    }

    pub fn get_stored_height(&self) -> u64 {
        self.pruned_height + self.blocks.len() as u64
    }

    /// Returns `None` for the genesis block.
    pub fn get_last_block(&self) -> Option<&Arc<Block>> {
        self.blocks.last().or(self.snapshot.as_ref().map(|snapshot| &snapshot.block))
    }

    pub fn get_block(&self, height: u64) -> Option<&Arc<Block>> {
        self.list_blocks_above(height.checked_sub(1)?)?.first()
    }

    pub fn get_snapshot_height(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height())
    }

    /// Returns the stored blocks above `height`, or `None` if some are pruned or `height` is not stored.
    pub fn list_blocks_above(&self, height: u64) -> Option<&[Arc<Block>]> {
        self.blocks.get(height.checked_sub(self.pruned_height)? as usize..)
    }

    /// Skips the heights that are already stored.
    pub fn append_blocks(&mut self, blocks: &[Arc<Block>], certificate: Option<Certificate>) {
        let new_blocks = &blocks[blocks.partition_point(|block| block.height() <= self.get_stored_height())..];
        if let Some(last_block) = new_blocks.last() {
            self.blocks.extend_from_slice(new_blocks);
            self.certificate = certificate;
            self.tentative_blocks.retain(|(height, _), _| *height > last_block.height());
        }
    }

    /// Prunes the blocks up to the previous snapshot, or all blocks if `snapshot` lies above them.
    pub fn write_snapshot(&mut self, snapshot: ChainSnapshot) {
        let (height, stored_height) = (snapshot.block.height(), self.get_stored_height());
        if height > self.get_snapshot_height() {
            self.pruned_height = if height > stored_height { height } else { self.get_snapshot_height() };
            self.blocks.retain(|block| block.height() > self.pruned_height);
            self.tentative_blocks.retain(|(tentative_height, _), _| *tentative_height > height);
            self.snapshot = Some(snapshot);
        }
    }
}

//! The synchronized contents of one node's disk.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use nilvara_consensus::{ChainSnapshot, Conflict};
use nilvara_core::sync::{History, Piece};
use nilvara_types::{Block, BlockHeader, EpochProof, FinalityProof, Hash, SignerTable, SnapshotMetadata, encode};

use crate::workload::{LEDGER_MANIFEST, Workload};

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub signing_state: Option<Vec<u8>>,
    /// Whether the key is marked as new, or the signing state was written to this disk and not copied to it.
    pub is_trusted: bool,
    pub snapshot: Option<ChainSnapshot>,
    /// By the height of the last block of each stored batch.
    pub proofs: BTreeMap<u64, FinalityProof>,
    /// By the epoch that they close.
    pub epoch_proofs: BTreeMap<u64, EpochProof>,
    /// The height and hash of the last block that the node has reported final.
    pub final_block: Option<(u64, Hash)>,
    pub conflict: Option<Conflict>,
    /// The signed blocks above the stored height, by height and hash.
    pub tentative_blocks: BTreeMap<(u64, Hash), Arc<Block>>,
    /// The committed blocks above `pruned_height`.
    blocks: Vec<Arc<Block>>,
    pruned_height: u64,
    pruned_headers: BTreeMap<u64, BlockHeader>,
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

    fn get_block(&self, height: u64) -> Option<&Arc<Block>> {
        let block = height.checked_sub(1).and_then(|height| self.list_blocks_above(height)?.first());
        block.or(self.snapshot.as_ref().map(|snapshot| &snapshot.block).filter(|block| block.height() == height))
    }

    pub fn get_snapshot_height(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height())
    }

    /// Returns the stored blocks above `height`, or `None` if some are pruned or `height` is not stored.
    pub fn list_blocks_above(&self, height: u64) -> Option<&[Arc<Block>]> {
        self.blocks.get(height.checked_sub(self.pruned_height)? as usize..)
    }

    /// Skips the heights that are already stored.
    pub fn append_blocks(&mut self, blocks: &[Arc<Block>], proof: FinalityProof, next_table: Option<SignerTable>) {
        if let Some(next_table) = next_table {
            self.write_epoch_proof(EpochProof { finality: proof.clone(), next_table });
        }
        self.proofs.insert(proof.headers[0].height, proof);
        let new_blocks = &blocks[blocks.partition_point(|block| block.height() <= self.get_stored_height())..];
        if let Some(last_block) = new_blocks.last() {
            self.blocks.extend_from_slice(new_blocks);
            self.tentative_blocks.retain(|(height, _), _| *height > last_block.height());
        }
    }

    pub fn write_epoch_proof(&mut self, proof: EpochProof) {
        self.epoch_proofs.insert(proof.finality.certificate.statement.epoch, proof);
    }

    /// Prunes the blocks up to the previous snapshot, or all blocks if `snapshot` lies above them.
    pub fn write_snapshot(&mut self, snapshot: ChainSnapshot) {
        let (height, stored_height) = (snapshot.block.height(), self.get_stored_height());
        if height > self.get_snapshot_height() {
            self.pruned_height = if height > stored_height { height } else { self.get_snapshot_height() };
            let pruned_blocks = self.blocks.extract_if(.., |block| block.height() <= self.pruned_height);
            let blocks = pruned_blocks.chain(self.snapshot.take().map(|snapshot| snapshot.block));
            self.pruned_headers.extend(blocks.map(|block| (block.height(), block.header().clone())));
            self.tentative_blocks.retain(|(tentative_height, _), _| *tentative_height > height);
            self.proofs = self.proofs.split_off(&self.pruned_height);
            self.snapshot = Some(snapshot);
        }
    }
}

/// A disk as sync reads it.
pub(crate) struct DiskHistory<'a> {
    pub disk: &'a Disk,
    pub workload: &'a Workload,
}

impl History for DiskHistory<'_> {
    fn get_stored_height(&self) -> u64 {
        self.disk.get_stored_height()
    }

    fn get_first_height(&self) -> u64 {
        self.disk.pruned_height + 1
    }

    fn get_snapshot_height(&self) -> u64 {
        self.disk.get_snapshot_height()
    }

    fn read_header(&self, height: u64) -> Option<BlockHeader> {
        Some(self.disk.get_block(height)?.header().clone())
    }

    fn read_pruned_headers(&self, height: u64) -> Vec<BlockHeader> {
        self.disk.pruned_headers.get(&height).cloned().into_iter().collect()
    }

    fn read_finality_proof(&self, height: u64) -> Option<FinalityProof> {
        let (&proven_height, proof) = self.disk.proofs.range(height..).next()?;
        let headers = (height..proven_height).map(|height| self.read_header(height));
        let headers = headers.chain(proof.headers.iter().cloned().map(Some)).collect::<Option<_>>()?;
        Some(proof.replace_headers(headers))
    }

    fn read_epoch_proof(&self, epoch: u64) -> Option<EpochProof> {
        self.disk.epoch_proofs.get(&epoch).cloned()
    }

    fn read_block(&self, height: u64, range: Range<u64>) -> Option<Piece> {
        Some(Piece::from_item(&encode(&self.workload.execute_block(self.disk.get_block(height)?)), range))
    }

    fn read_snapshot(&self, height: u64, chunk_index: Option<u32>, range: Range<u64>) -> Option<Piece> {
        let is_requested = |snapshot: &ChainSnapshot| snapshot.block.height() == height && chunk_index.is_none();
        let ChainSnapshot { block, chain_state } = self.disk.snapshot.clone().filter(is_requested)?;
        let metadata = SnapshotMetadata { block, chain_state, ledger_manifest: encode(&LEDGER_MANIFEST) };
        Some(Piece::from_item(&encode(&metadata), range))
    }
}

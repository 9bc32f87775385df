//! Block log, signing state, snapshots and indexes.
#![allow(unused_variables, clippy::unimplemented)]
mod model;
pub use model::*;
use nilvara_types::*;
use std::{
    ops::{Range, RangeInclusive},
    path::Path,
    sync::Arc,
};
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("an earlier write failed: {0}")]
    Poisoned(String),
}
pub type Result<T> = std::result::Result<T, StorageError>;
pub fn initialize_signing_state(data_directory: &Path, key: &PublicKey) -> Result<()> {
    unimplemented!()
}
pub struct Store;
impl Store {
    pub fn open(
        data_directory: &Path,
        genesis: &Genesis,
        key: &PublicKey,
        options: StoreOptions,
    ) -> Result<(Self, Recovered)> {
        unimplemented!()
    }
    pub fn create_reader(&self) -> StoreReader {
        unimplemented!()
    }
    pub fn append_block(&mut self, block: &ExecutedBlock) -> Result<()> {
        unimplemented!()
    }
    pub fn append_signing_state(&mut self, signing_state: &[u8]) -> Result<()> {
        unimplemented!()
    }
    pub fn append_finalization(
        &mut self,
        blocks: &[(ExecutedBlock, BlockRisk)],
        proof: &FinalityProof,
        next_table: Option<&SignerTable>,
    ) -> Result<()> {
        unimplemented!()
    }
    pub fn append_evidence(&mut self, evidence: &[Certificate; 2]) -> Result<()> {
        unimplemented!()
    }
    pub fn commit(&mut self) -> Result<()> {
        unimplemented!()
    }
    pub fn write_snapshot(
        &mut self,
        metadata: SnapshotMetadata,
        chunks: impl Iterator<Item = Vec<u8>> + Send + 'static,
    ) -> Result<()> {
        unimplemented!()
    }
    pub fn install_snapshot(
        &mut self,
        metadata: &SnapshotMetadata,
        chunks: impl Iterator<Item = Vec<u8>>,
        risk: BlockRisk,
        proof: &FinalityProof,
        epoch_proofs: &[EpochProof],
    ) -> Result<()> {
        unimplemented!()
    }
    pub fn prune_below(&mut self, height: u64) -> Result<()> {
        unimplemented!()
    }
}
#[derive(Clone)]
pub struct StoreReader;
impl StoreReader {
    pub fn get_final_height(&self) -> u64 {
        unimplemented!()
    }
    pub fn get_first_contiguous_height(&self) -> u64 {
        unimplemented!()
    }
    pub fn read_summary(&self, height: u64) -> Result<Lookup<BlockSummary>> {
        unimplemented!()
    }
    pub fn read_block(&self, height: u64) -> Result<Lookup<Arc<Block>>> {
        unimplemented!()
    }
    pub fn read_executed_block(&self, height: u64) -> Result<Lookup<(ExecutedBlock, BlockRisk)>> {
        unimplemented!()
    }
    pub fn read_block_bytes(&self, height: u64, range: Range<u64>) -> Result<Lookup<Vec<u8>>> {
        unimplemented!()
    }
    pub fn read_finality_proof(&self, height: u64) -> Result<Lookup<FinalityProof>> {
        unimplemented!()
    }
    pub fn read_epoch_proof(&self, epoch: u64) -> Result<Option<EpochProof>> {
        unimplemented!()
    }
    pub fn find_transaction(&self, lane_key: &LaneKey, sequence: u64) -> Result<Option<FinalTransaction>> {
        unimplemented!()
    }
    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        unimplemented!()
    }
    pub fn get_latest_snapshot(&self) -> Option<Arc<Snapshot>> {
        unimplemented!()
    }
    pub fn get_snapshot(&self, height: u64) -> Option<Arc<Snapshot>> {
        unimplemented!()
    }
}
pub struct Snapshot;
impl Snapshot {
    pub fn height(&self) -> u64 {
        unimplemented!()
    }
    pub fn chunk_count(&self) -> usize {
        unimplemented!()
    }
    pub fn read_metadata(&self) -> Result<SnapshotMetadata> {
        unimplemented!()
    }
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>> {
        unimplemented!()
    }
}

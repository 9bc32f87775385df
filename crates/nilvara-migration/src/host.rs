//! The interface through which the upgrade reaches the node's threads.

use std::sync::Arc;

use anyhow::Result;
use nilvara_consensus::{ChainSnapshot, ConsensusStatus};
use nilvara_core::sync::SyncSetup;
use nilvara_storage::StoreReader;
use nilvara_types::{Block, Checkpoint, CommittedBatch};

pub trait UpgradeHost: Send + Sync {
    fn get_store(&self) -> &StoreReader;

    /// Returns the genesis block for `height` 0, and fails if the store lacks the block.
    fn read_block(&self, height: u64) -> Result<Arc<Block>>;

    fn read_checkpoint(&self, epoch: u64) -> Result<Checkpoint>;

    /// Returns whether the stored history contains `setup.required_boundary`, or none is required.
    fn has_required_boundary(&self, setup: &SyncSetup) -> bool;

    fn get_consensus_status(&self) -> Arc<ConsensusStatus>;

    /// Queues the write that makes the data directory trusted, unless an engine runs.
    fn assign_disk_identity(&self);

    /// Returns once the existing copies of a trusted data directory are untrusted.
    fn renew_markers(&self) -> Result<()>;

    /// Queues `batch` for the store and the ledger, without reporting it final.
    fn store_batch(&self, batch: CommittedBatch);

    /// Starts the first engine at `snapshot` with the tentative `stored_blocks`, unless an engine runs.
    fn start_engine(&self, snapshot: ChainSnapshot, stored_blocks: Vec<Arc<Block>>, is_disk_trusted: bool);
}

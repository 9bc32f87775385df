//! Connects the upgrade of `nilvara-migration` to the node's queues. Only start-up uses it.

use std::sync::Arc;

use anyhow::Result;
use nilvara_consensus::{ChainSnapshot, ConsensusStatus};
use nilvara_core::sync::SyncSetup;
use nilvara_migration::UpgradeHost;
use nilvara_storage::StoreReader;
use nilvara_types::{Block, Checkpoint, CommittedBatch};

use crate::{
    consensus_worker::ConsensusTask,
    context::Context,
    storage_worker::{BatchOrigin, StorageTask},
    stored_history::{StoredHistory, read_stored_block, read_stored_checkpoint},
};

impl UpgradeHost for Context {
    fn get_store(&self) -> &StoreReader {
        &self.store
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        read_stored_block(&self.genesis, &self.store, height)
    }

    fn read_checkpoint(&self, epoch: u64) -> Result<Checkpoint> {
        read_stored_checkpoint(&self.genesis, &self.store, epoch)
    }

    fn has_required_boundary(&self, setup: &SyncSetup) -> bool {
        setup.find_checkpoint_height(&StoredHistory(&self.store)).is_some()
    }

    fn get_consensus_status(&self) -> Arc<ConsensusStatus> {
        self.consensus_status.read().clone()
    }

    fn assign_disk_identity(&self) {
        self.send_to_consensus(ConsensusTask::AssignDiskIdentity);
    }

    fn renew_markers(&self) -> Result<()> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.send_to_storage(StorageTask::RenewMarkers(sender));
        Ok(receiver.recv()?)
    }

    fn store_batch(&self, batch: CommittedBatch) {
        self.send_to_storage(StorageTask::StoreBatch { batch, origin: BatchOrigin::Engine { is_final: false } });
    }

    fn start_engine(&self, snapshot: ChainSnapshot, stored_blocks: Vec<Arc<Block>>, is_disk_trusted: bool) {
        self.send_to_consensus(ConsensusTask::StartUpgradedEngine { snapshot, stored_blocks, is_disk_trusted });
    }
}

//! The thread that writes the store. Nothing that depends on a write leaves it before the fsync.

use std::sync::{Arc, atomic::Ordering};

use crossbeam_channel::Receiver;
use nilvara_consensus::LOCAL_PEER;
use nilvara_ledger::SnapshotExport;
use nilvara_network::Network;
use nilvara_storage::{SnapshotMetadata, StorageError, Store};
use nilvara_types::{Certificate, ConsensusMessage, ExecutedBlock};
use tokio::sync::oneshot;

use crate::{
    consensus_worker::ConsensusTask,
    context::Context,
    ledger_worker::LedgerTask,
    sync::{FinalBatch, VerifiedSnapshot},
    task_timer::time_task,
};

/// Tells sync that its data is durable and applied.
pub type Completion = oneshot::Sender<()>;

pub enum StorageTask {
    Persist { signing_state: Vec<u8>, blocks: Vec<ExecutedBlock>, messages: Vec<ConsensusMessage> },
    StoreBatch { batch: FinalBatch, completion: Option<Completion> },
    WriteSnapshot { metadata: SnapshotMetadata, export: SnapshotExport },
    InstallSnapshot { snapshot: Box<VerifiedSnapshot>, completion: Completion },
    StoreEvidence(Box<[Certificate; 2]>),
    Stop,
}

/// Stops signing and finalizing permanently, across restarts too.
pub fn halt_finality(context: &Context, evidence: Box<[Certificate; 2]>) {
    if !context.is_halted.swap(true, Ordering::Relaxed) {
        let [first, second] = [0, 1].map(|index| evidence[index].statement.block);
        tracing::error!(%first, %second, "two commit certificates conflict; finality is halted");
        context.send_to_storage(StorageTask::StoreEvidence(evidence));
    }
}

pub struct StorageWorker {
    context: Arc<Context>,
    network: Network,
    store: Store,
    /// The node's signatures that wait for the next commit.
    held_messages: Vec<ConsensusMessage>,
    held_ledger_tasks: Vec<LedgerTask>,
    is_stopping: bool,
}

impl StorageWorker {
    pub fn new(context: Arc<Context>, network: Network, store: Store) -> Self {
        Self { context, network, store, held_messages: Vec::new(), held_ledger_tasks: Vec::new(), is_stopping: false }
    }

    /// Commits all queued tasks together. Returns at [`StorageTask::Stop`] or at the first failed write.
    pub fn run_tasks(mut self, tasks: &Receiver<StorageTask>) -> anyhow::Result<()> {
        while !self.is_stopping {
            let mut group = [tasks.recv()?].into_iter().chain(tasks.try_iter().take(tasks.len()));
            time_task("Append", || group.try_for_each(|task| self.append_task(task)))?;
            time_task("Commit", || self.store.commit())?;
            self.release_results();
            if let Some(retained_heights) = self.context.config.storage.retained_heights {
                let height = self.context.store.get_final_height().saturating_sub(retained_heights);
                time_task("Prune", || self.store.prune_below(height))?;
            }
        }
        Ok(())
    }

    fn append_task(&mut self, task: StorageTask) -> Result<(), StorageError> {
        match task {
            StorageTask::Persist { signing_state, blocks, messages } => {
                blocks.iter().try_for_each(|block| self.store.append_block(block))?;
                self.store.append_signing_state(&signing_state)?;
                self.held_messages.extend(messages);
            }
            StorageTask::StoreBatch { batch, completion } => {
                self.store.append_finalization(&batch.blocks, &batch.proof, batch.next_table.as_ref())?;
                self.held_ledger_tasks.push(LedgerTask::BatchStored { batch, completion });
            }
            StorageTask::WriteSnapshot { metadata, export } => {
                self.store.write_snapshot(metadata, export.into_chunks())?
            }
            StorageTask::InstallSnapshot { snapshot, completion } => {
                self.store.commit()?;
                // The engine may have reached the snapshot's height during the download.
                if snapshot.metadata.block.height() <= self.context.store.get_final_height() {
                    return Ok(());
                }
                let VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs } = &*snapshot;
                self.store.install_snapshot(metadata, importer.list_chunks().cloned(), *risk, proof, epoch_proofs)?;
                self.held_ledger_tasks.push(LedgerTask::SnapshotStored { snapshot, completion });
            }
            StorageTask::StoreEvidence(evidence) => self.store.append_evidence(&evidence)?,
            StorageTask::Stop => self.is_stopping = true,
        }
        Ok(())
    }

    fn release_results(&mut self) {
        if !self.held_messages.is_empty() {
            self.held_messages.iter().for_each(|message| self.network.broadcast_message(message.clone(), None));
            let messages = self.held_messages.drain(..).map(|message| (LOCAL_PEER, message)).collect();
            self.context.send_to_consensus(ConsensusTask::Messages(messages));
        }
        self.held_ledger_tasks.drain(..).for_each(|task| self.context.send_to_ledger(task));
    }
}

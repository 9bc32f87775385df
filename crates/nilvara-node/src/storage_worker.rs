//! The thread that writes the store. Nothing that depends on a write leaves it before the fsync.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::Receiver;
use nilvara_consensus::{ChainSnapshot, Conflict, Input, LOCAL_PEER};
use nilvara_core::sync::{SyncInput, VerifiedSnapshot, find_conflict};
use nilvara_ledger::SnapshotExport;
use nilvara_network::{Event, Network};
use nilvara_storage::{Result, SnapshotMetadata, Store};
use nilvara_types::{CommittedBatch, ConsensusMessage, ExecutedBlock, Hash, Payload, PendingReason, split_payload};

use crate::{
    consensus_worker::ConsensusTask, context::Context, ledger_worker::LedgerTask, stored_history::StoredHistory,
    task_timer::time_task,
};

/// Leaves the background thread time to free a segment before the free space is read again.
const PRUNING_INTERVAL: Duration = Duration::from_millis(250);
/// Before this version, a node can return to a release that cannot read staged payloads.
const STAGING_BLOCK_VERSION: u8 = 5;
const STORED_PAYLOAD_COUNT: usize = 16;

/// The number of signed transactions, and the hash of the last. A collision only keeps a payload from being staged.
type PayloadKey = (usize, Hash);

fn get_payload_key(payload: &Payload) -> Option<PayloadKey> {
    let transactions = split_payload(payload).0;
    Some((transactions.len(), transactions.last()?.witness_hash()))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BatchOrigin {
    Engine { is_final: bool },
    Sync,
}

pub enum StorageTask {
    Persist {
        signing_state: Vec<u8>,
        blocks: Vec<ExecutedBlock>,
        messages: Vec<ConsensusMessage>,
    },
    /// Has just arrived, so its block will probably follow in a [`Self::Persist`].
    StagePayload(Payload),
    StorePromise(Box<nilvara_consensus::RecoveryPromise>),
    StoreBatch {
        batch: CommittedBatch,
        origin: BatchOrigin,
    },
    WriteSnapshot {
        metadata: SnapshotMetadata,
        export: SnapshotExport,
    },
    /// Keeps a chain state for receipts. A replay of the history writes too few snapshots to copy it from.
    WriteEpochState(ChainSnapshot),
    InstallSnapshot(Box<VerifiedSnapshot>),
    StoreConflict(Conflict),
    ResolveConflict,
    /// Reports a lower `vote_risk` once the earlier tasks are durable.
    LowerRisk {
        height: u64,
        vote_risk: f64,
    },
    /// For signatures that are stored outside the log. Replies once they may leave.
    RenewMarkers(crossbeam_channel::Sender<()>),
    Stop,
}

pub struct StorageWorker {
    context: Arc<Context>,
    network: Network,
    store: Store,
    /// The node's signatures that wait for the next commit.
    held_messages: Vec<ConsensusMessage>,
    held_ledger_tasks: Vec<LedgerTask>,
    /// Is written once no other task waits.
    arrived_payload: Option<Payload>,
    /// Newest first. A payload can arrive again, or after its block is stored.
    stored_payloads: VecDeque<PayloadKey>,
    /// Whether the engine and sync have delivered different blocks for one height.
    has_rival_batch: bool,
    is_stopping: bool,
}

impl StorageWorker {
    pub fn new(context: Arc<Context>, network: Network, store: Store) -> Self {
        let (held_messages, held_ledger_tasks, arrived_payload, stored_payloads, has_rival_batch, is_stopping) =
            Default::default();
        Self {
            context,
            network,
            store,
            held_messages,
            held_ledger_tasks,
            arrived_payload,
            stored_payloads,
            has_rival_batch,
            is_stopping,
        }
    }

    /// Commits all queued tasks together. Returns at [`StorageTask::Stop`] or at the first failed write.
    pub fn run_tasks(mut self, tasks: &Receiver<StorageTask>) -> anyhow::Result<()> {
        let mut pruning_time = Instant::now();
        while !self.is_stopping {
            if Instant::now() >= pruning_time {
                self.context.store.set_state_working_bytes(self.context.state_store.backend.get_working_bytes());
                time_task("Prune", || self.store.prune_history())?;
                pruning_time = Instant::now() + PRUNING_INTERVAL;
            }
            let mut group = tasks.recv_deadline(pruning_time).into_iter().chain(tasks.try_iter().take(tasks.len()));
            time_task("Append", || group.try_for_each(|task| self.append_task(task)))?;
            time_task("Commit", || self.store.commit())?;
            self.release_results();
            if let Some(payload) = self.arrived_payload.take_if(|_| tasks.is_empty() && !self.is_stopping) {
                time_task("Stage", || self.stage_payload(payload))?;
            }
        }
        Ok(())
    }

    fn append_task(&mut self, task: StorageTask) -> anyhow::Result<()> {
        match task {
            StorageTask::Persist { signing_state, blocks, messages } => {
                blocks.iter().try_for_each(|block| self.store.append_block(block))?;
                self.record_stored_payloads(blocks.iter());
                // A start with a wrong directory must leave the original trusted. An empty state assigns the disk identity.
                let is_syncing = self.context.consensus_status.read().withheld_reason == Some(PendingReason::Syncing);
                if is_syncing && messages.is_empty() && !signing_state.is_empty() {
                    self.store.append_unsigned_state(&signing_state)?;
                } else {
                    self.store.append_signing_state(&signing_state)?;
                }
                self.held_messages.extend(messages);
            }
            StorageTask::StagePayload(payload) => self.arrived_payload = Some(payload),
            StorageTask::StorePromise(promise) => self.context.recovery.key_files.lock().store_promise(*promise)?,
            StorageTask::StoreBatch { .. } if self.has_rival_batch => {}
            StorageTask::StoreBatch { batch, origin } => self.append_batch(batch, origin)?,
            StorageTask::WriteSnapshot { metadata, export } => {
                self.store.write_snapshot(metadata, export.into_legacy_chunks())?
            }
            StorageTask::WriteEpochState(ChainSnapshot { block, chain_state }) => {
                self.store.commit()?;
                nilvara_http::write_epoch_state(
                    &self.context.store,
                    block.height(),
                    &chain_state,
                    self.context.genesis.parameters.epoch_length,
                );
            }
            StorageTask::InstallSnapshot(snapshot) => self.install_snapshot(snapshot)?,
            StorageTask::StoreConflict(conflict) => {
                self.store.append_conflict(&conflict.evidence, conflict.height)?;
                // A node without weight signs nothing, so its backups would otherwise stay trusted.
                self.store.renew_markers()?;
                self.store.commit()?;
                tracing::warn!("the halt at height {} is stored, and survives a restart", conflict.height);
                self.context.send_to_consensus(ConsensusTask::ConflictStored);
            }
            StorageTask::ResolveConflict => {
                self.store.append_conflict_resolution()?;
                self.store.commit()?;
            }
            StorageTask::LowerRisk { height, vote_risk } => {
                self.store.commit()?;
                self.context.finality.send_modify(|state| state.lower_risk(height, vote_risk));
            }
            StorageTask::RenewMarkers(sender) => {
                self.store.renew_markers()?;
                self.store.commit()?;
                sender.send(()).ok();
            }
            StorageTask::Stop => self.is_stopping = true,
        }
        Ok(())
    }

    fn stage_payload(&mut self, payload: Payload) -> Result<()> {
        let status = self.context.consensus_status.read().clone();
        if status.schedules.version.get_value(status.signing.epoch) >= STAGING_BLOCK_VERSION
            && get_payload_key(&payload).is_some_and(|key| !self.stored_payloads.contains(&key))
        {
            self.store.stage_payload(payload)?;
        }
        self.store.commit()
    }

    fn record_stored_payloads<'a>(&mut self, blocks: impl Iterator<Item = &'a ExecutedBlock>) {
        for key in blocks.filter_map(|executed| get_payload_key(&executed.payload)) {
            if !self.stored_payloads.contains(&key) {
                self.stored_payloads.truncate(STORED_PAYLOAD_COUNT - 1);
                self.stored_payloads.push_front(key);
            }
        }
    }

    fn append_batch(&mut self, batch: CommittedBatch, origin: BatchOrigin) -> Result<()> {
        let CommittedBatch { blocks, proof, next_table } = &batch;
        let last_header = &proof.headers[0];
        if blocks.first().is_none_or(|(executed, _)| executed.block.parent() != self.store.get_last_hash()) {
            self.store.commit()?;
            let headers = blocks.iter().map(|(executed, _)| executed.block.header()).chain([last_header]);
            let history = StoredHistory(&self.context.store);
            if let Some(conflict) = find_conflict(&self.context.genesis, &history, headers, &proof.certificate) {
                self.has_rival_batch = true;
                self.context.send_input(Input::Conflict(conflict));
                return Ok(());
            }
        }
        self.store.append_finalization(blocks, proof, next_table.as_ref())?;
        self.record_stored_payloads(blocks.iter().map(|(executed, _)| executed));
        if origin == (BatchOrigin::Engine { is_final: true }) {
            self.store.append_reported_block(last_header.height, last_header.compute_hash())?;
        }
        self.held_ledger_tasks.push(LedgerTask::BatchStored { batch, origin });
        Ok(())
    }

    fn install_snapshot(&mut self, mut snapshot: Box<VerifiedSnapshot>) -> anyhow::Result<()> {
        self.store.commit()?;
        // The engine may have reached the snapshot's height during the download, or stored a block of another history.
        if !snapshot.extends_block(self.store.get_last_hash()) {
            self.context.send_to_sync(SyncInput::Applied);
            return Ok(());
        }
        self.context.state_store.store_snapshot(&mut self.store, &mut snapshot)?;
        self.held_ledger_tasks.push(LedgerTask::SnapshotStored(snapshot));
        Ok(())
    }

    fn release_results(&mut self) {
        if !self.held_messages.is_empty() {
            self.held_messages.iter().for_each(|message| self.network.broadcast_message(message.clone(), None));
            crate::phase_log::log_signatures("prepare_synced", "commit_synced", &self.held_messages);
            let messages = self.held_messages.drain(..).map(|message| (LOCAL_PEER, message)).collect();
            self.context.send_to_consensus(ConsensusTask::Event(Event::Messages(messages)));
        }
        for task in self.held_ledger_tasks.drain(..) {
            if let LedgerTask::BatchStored { batch, .. } = &task {
                crate::phase_log::log_height("stored", batch.proof.headers[0].height);
            }
            self.context.send_to_ledger(task);
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_config::NodeConfig;
    use nilvara_consensus::ConsensusStatus;
    use nilvara_core::sync::test_history::{TestHistory, create_key};
    use nilvara_ledger::{Ledger, MempoolLimits};
    use nilvara_types::{Operation, PublicKey, Signature, Transaction, TransactionBody, encode};

    use super::*;
    use crate::{runtime::start_network, state_store::StateStore};

    fn create_payload(lane: u16) -> Payload {
        let create_transaction = |sequence| {
            let (sender, operations) = (PublicKey([1; 32]), vec![Operation::Noop]);
            let body = TransactionBody { sender, lane, sequence, expiry_height: 9, fee: 1, operations, nonce: None };
            Transaction::new(body, Signature::ZERO).unwrap()
        };
        Arc::new((0..2_000).map(create_transaction).collect())
    }

    #[test]
    fn a_payload_is_staged_once_before_its_block_and_only_from_version_5() {
        let (history, directory) = (TestHistory::new(100, 4, 1).with_blocks(2, None), tempfile::tempdir().unwrap());
        let (genesis, key) = (history.genesis.clone(), create_key().public_key());
        let (store, recovered) = Store::open(directory.path(), &genesis, &key, Default::default()).unwrap();
        let mut config = NodeConfig { data_directory: directory.path().into(), ..NodeConfig::default() };
        config.network.listen_address = ([127, 0, 0, 1], 0).into();
        let network = start_network(&config, &genesis, |_| true).unwrap();
        let ledger = Ledger::from_genesis(genesis.clone(), &history.balances, MempoolLimits::default()).unwrap();
        let state = (ledger.reader(), StateStore::open(&config, || {}).unwrap());
        let (context, _queues) =
            Context::new(config, genesis, key, store.create_reader(), state, recovered.final_block);
        let mut worker = StorageWorker::new(context.clone(), network, store);
        let count_logged_payloads = || {
            let path = context.store.get_log_directory().join("0000000000-000000000001.log");
            std::fs::metadata(path).unwrap().len() / encode(&create_payload(0)).len() as u64
        };
        worker.stage_payload(create_payload(1)).unwrap();
        assert_eq!(count_logged_payloads(), 0);

        let mut status = ConsensusStatus::default();
        status.schedules.version.latest = STAGING_BLOCK_VERSION;
        *context.consensus_status.write() = status.into();
        for height in [1, 2] {
            let payload = create_payload(height as u16);
            for _ in 0..2 {
                worker.stage_payload(payload.clone()).unwrap();
                assert_eq!(count_logged_payloads(), height);
            }
            let blocks = vec![ExecutedBlock { payload: payload.clone(), ..history.blocks[&height].clone() }];
            worker.append_task(StorageTask::Persist { signing_state: vec![1], blocks, messages: Vec::new() }).unwrap();
            worker.stage_payload(payload).unwrap();
            assert_eq!(count_logged_payloads(), height);
        }
    }
}

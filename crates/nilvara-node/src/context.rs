//! The state and the queues that the node's threads share.

use std::{
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::{Duration, Instant, SystemTime},
};

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use foldhash::HashMap;
use nilvara_config::NodeConfig;
use nilvara_consensus::{ConsensusStatus, Input, Now, compute_withheld_timeout};
use nilvara_core::sync::SyncInput;
use nilvara_http::FinalityState;
use nilvara_ledger::{ExecutedPayload, LedgerReader};
use nilvara_storage::StoreReader;
use nilvara_types::{BackfillState, Block, Certificate, ExecutedBlock, Genesis, Hash, NetworkId, PublicKey};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{
    consensus_worker::ConsensusTask, ledger_worker::LedgerTask, metrics::Histograms, run_token::RunToken,
    state_store::StateStore, status_age::StatusAge, storage_worker::StorageTask, verifier::VerifierQueue,
};

/// The shortest view timeout has this much slack, so a shorter task is not worth waking the consensus thread.
const MIN_REPORTED_LEDGER_TIME: Duration = Duration::from_millis(20);
/// Old certificates are dropped beyond this many queued sync inputs.
const MAX_SYNC_INPUTS: usize = 64;
const MAX_STORAGE_TASKS: usize = 256;

/// Unlike [`Instant`] on Linux, includes the time in a suspend, during which an attacker keeps mining.
fn read_uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let clock_id = rustix::time::ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock_id = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock_id).try_into().expect("the uptime is not negative")
}

pub struct Context {
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub miner: PublicKey,
    pub started_at: Instant,
    start_uptime: Duration,

    pub store: StoreReader,
    pub ledger: LedgerReader,
    pub state_store: StateStore,
    pub finality: watch::Sender<FinalityState>,
    /// As last published. Clients and metrics get [`Self::get_current_status`].
    pub consensus_status: RwLock<Arc<ConsensusStatus>>,
    pub status_age: RwLock<StatusAge>,
    /// Set before any thread starts.
    pub run_token: OnceLock<RunToken>,
    pub backfill_state: RwLock<BackfillState>,
    /// The executed blocks above the stored block.
    pub tentative_blocks: RwLock<HashMap<Hash, ExecutedBlock>>,
    /// Whether a client has waited for `max_risk` since the engine's last poll.
    pub is_vote_risk_awaited: AtomicBool,
    pub histograms: Histograms,
    pub recovery: crate::recovery::RecoveryState,

    pub verifier: VerifierQueue,
    pub consensus_tasks: Sender<ConsensusTask>,
    pub ledger_tasks: Sender<LedgerTask>,
    pub storage_tasks: Sender<StorageTask>,
    pub sync_inputs: Sender<SyncInput>,
}

/// The receiving end of each thread's queue.
pub struct Queues {
    pub consensus: Receiver<ConsensusTask>,
    pub ledger: Receiver<LedgerTask>,
    pub storage: Receiver<StorageTask>,
    pub sync: Receiver<SyncInput>,
}

/// A send fails only after its worker has ended, which stops the node, so the senders ignore the failure.
impl Context {
    pub fn new(
        config: NodeConfig,
        genesis: Arc<Genesis>,
        miner: PublicKey,
        store: StoreReader,
        (ledger, state_store): (LedgerReader, StateStore),
        (final_height, final_hash): (u64, Hash),
    ) -> (Arc<Self>, Queues) {
        let ((consensus_tasks, consensus), (ledger_tasks, ledger_queue)) = (unbounded(), unbounded());
        let ((storage_tasks, storage), (sync_inputs, sync)) = (bounded(MAX_STORAGE_TASKS), unbounded());
        let context = Self {
            network_id: genesis.compute_network_id(),
            miner,
            started_at: Instant::now(),
            start_uptime: read_uptime(),
            store,
            ledger,
            state_store,
            finality: watch::Sender::new(FinalityState::new(final_height, final_hash)),
            consensus_status: RwLock::default(),
            status_age: RwLock::default(),
            is_vote_risk_awaited: AtomicBool::new(false),
            run_token: OnceLock::new(),
            backfill_state: RwLock::default(),
            tentative_blocks: RwLock::default(),
            histograms: Histograms::default(),
            recovery: Default::default(),
            verifier: VerifierQueue::new(config.ledger.verification_delay),
            consensus_tasks,
            ledger_tasks,
            storage_tasks,
            sync_inputs,
            genesis,
            config,
        };
        (Arc::new(context), Queues { consensus, ledger: ledger_queue, storage, sync })
    }

    pub fn read_clocks(&self) -> Now {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: read_uptime() - self.start_uptime, wall_ms: wall_time.as_millis() as u64 }
    }

    /// Returns the status for clients and metrics, which is `syncing` if a thread of the node has fallen behind.
    pub fn get_current_status(&self) -> Arc<ConsensusStatus> {
        // The age is written after the status, and stays locked here, so it is never newer than the status.
        let (age, timeout) = (self.status_age.read(), compute_withheld_timeout(&self.genesis.parameters));
        let status = age.apply_timeout(self.consensus_status.read().clone(), self.read_clocks().monotonic, timeout);
        self.recovery.apply_dispute(status)
    }

    pub fn insert_tentative_block(&self, block: &Arc<Block>, payload: &ExecutedPayload) {
        let (payload, rejections) = (payload.transactions.clone(), (*payload.rejections).clone());
        self.tentative_blocks.write().insert(block.hash(), ExecutedBlock { block: block.clone(), payload, rejections });
    }

    /// Returns the validated `block` with its payload, or `None` if the store has reached its height.
    pub fn find_unstored_block(&self, block: &Block) -> anyhow::Result<Option<ExecutedBlock>> {
        let (executed, height) = (self.tentative_blocks.read().get(&block.hash()).cloned(), block.height());
        anyhow::ensure!(
            executed.is_some() || height <= self.store.get_stored_height(),
            "the engine stores a block at height {height} whose payload has not been executed"
        );
        Ok(executed)
    }

    pub fn send_input(&self, input: Input) {
        self.send_to_consensus(ConsensusTask::Input(input));
    }

    /// Lets the view timeouts allow for a task of the ledger that took `duration`.
    pub fn report_ledger_time(&self, duration: Duration) {
        if duration >= MIN_REPORTED_LEDGER_TIME {
            self.send_input(Input::LedgerBusy(duration));
        }
    }

    pub fn send_to_consensus(&self, task: ConsensusTask) {
        self.consensus_tasks.send(task).ok();
    }

    /// Returns once the published status reflects all tasks that the consensus thread has got so far, or that thread has ended.
    pub fn wait_for_status(&self) {
        let (sender, receiver) = bounded(1);
        self.send_to_consensus(ConsensusTask::PublishStatus(sender));
        receiver.recv().ok();
    }

    pub fn send_to_ledger(&self, task: LedgerTask) {
        self.ledger_tasks.send(task).ok();
    }

    pub fn send_to_sync(&self, input: SyncInput) {
        self.sync_inputs.send(input).ok();
    }

    pub fn check_old_certificate(&self, certificate: Certificate) {
        if self.sync_inputs.len() < MAX_SYNC_INPUTS {
            self.send_to_sync(SyncInput::OldCertificate(certificate));
        }
    }

    /// Blocks while the storage queue is full.
    pub fn send_to_storage(&self, task: StorageTask) {
        self.storage_tasks.send(task).ok();
    }
}

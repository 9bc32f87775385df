//! The state and the queues that the node's threads share.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::{Instant, SystemTime},
};

use crossbeam_channel::Sender;
use foldhash::HashMap;
use nilvara_config::NodeConfig;
use nilvara_consensus::{ConsensusStatus, Input, Now};
use nilvara_http::FinalityState;
use nilvara_ledger::LedgerReader;
use nilvara_storage::StoreReader;
use nilvara_types::{Block, Genesis, Hash, NetworkId, PublicKey};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{
    consensus_worker::ConsensusTask, ledger_worker::LedgerTask, metrics::Histograms, storage_worker::StorageTask,
    verifier::VerifierQueue,
};

pub struct Context {
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub miner: PublicKey,
    pub started_at: Instant,

    pub store: StoreReader,
    pub ledger: LedgerReader,
    pub finality: watch::Sender<FinalityState>,
    pub consensus_status: RwLock<Arc<ConsensusStatus>>,
    /// The executed blocks above the final block.
    pub tentative_blocks: RwLock<HashMap<Hash, Arc<Block>>>,
    pub histograms: Histograms,

    /// Set once the node has matched its peers' final height, or has finalized a block by itself. Cleared when
    /// `is_syncing` is set.
    pub has_caught_up: AtomicBool,
    /// Set while the node holds a proof that it is far behind.
    pub is_syncing: AtomicBool,
    /// Set until the history contains the configured checkpoint. The node trusts no signer table meanwhile.
    pub lacks_checkpoint: AtomicBool,
    /// Set permanently by conflicting commit certificates.
    pub is_halted: AtomicBool,

    pub verifier: VerifierQueue,
    pub consensus_tasks: Sender<ConsensusTask>,
    pub ledger_tasks: Sender<LedgerTask>,
    pub storage_tasks: Sender<StorageTask>,
}

/// A send fails only after its worker has ended, which stops the node, so the senders ignore the failure.
impl Context {
    pub fn read_clocks(&self) -> Now {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.started_at.elapsed(), wall_ms: wall_time.as_millis() as u64 }
    }

    pub fn send_input(&self, input: Input) {
        self.send_to_consensus(ConsensusTask::Input(input));
    }

    pub fn send_to_consensus(&self, task: ConsensusTask) {
        self.consensus_tasks.send(task).ok();
    }

    pub fn send_to_ledger(&self, task: LedgerTask) {
        self.ledger_tasks.send(task).ok();
    }

    /// Blocks while the storage queue is full.
    pub fn send_to_storage(&self, task: StorageTask) {
        self.storage_tasks.send(task).ok();
    }
}

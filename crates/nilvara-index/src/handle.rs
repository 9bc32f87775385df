//! The index as the other threads see it.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
};

use nilvara_ledger::LedgerReader;
use nilvara_storage::StoreReader;
use nilvara_types::PublicKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    FetchState, IndexDatabase, IndexError, IndexOptions, Peers,
    fetcher::{FetchQueue, FetchScope},
    peer_protocol,
};

/// Changes after each block, and after each fetch of an account.
#[derive(Clone, Default)]
pub struct IndexState {
    /// `None` while it is closed, or ahead of the node's final height.
    pub database: Option<Arc<IndexDatabase>>,
    pub height: u64,
    /// Whether the store holds blocks that the index is about to add below its height.
    pub is_filling_gaps: bool,
}

pub(crate) struct SharedState {
    pub options: IndexOptions,
    pub store: StoreReader,
    pub ledger: LedgerReader,
    pub peers: Box<dyn Peers>,
    pub state: watch::Sender<IndexState>,
    pub fetch_queue: Mutex<FetchQueue>,
    pub final_height: AtomicU64,
    pub is_damaged: AtomicBool,
    pub is_stopping: AtomicBool,
}

impl SharedState {
    pub fn report_error(&self, error: &IndexError) {
        self.is_damaged.fetch_or(matches!(error, IndexError::Damaged(_)), Ordering::SeqCst);
    }
}

/// Owns the threads that maintain the index.
pub struct PaymentIndex {
    shared: Arc<SharedState>,
    thread: thread::Thread,
    join_handle: Mutex<Option<JoinHandle<()>>>,
}

impl PaymentIndex {
    pub fn start(
        options: IndexOptions,
        store: StoreReader,
        ledger: LedgerReader,
        peers: Box<dyn Peers>,
    ) -> io::Result<Self> {
        store.set_pruning_limit(Some(0));
        let (state, fetch_queue, final_height, is_damaged, is_stopping) = Default::default();
        let shared =
            SharedState { options, store, ledger, peers, state, fetch_queue, final_height, is_damaged, is_stopping };
        let shared = Arc::new(shared);
        let thread_state = shared.clone();
        let thread =
            thread::Builder::new().name("payment-index".into()).spawn(move || thread_state.run_until_stopped())?;
        Ok(Self { shared, thread: thread.thread().clone(), join_handle: Some(thread).into() })
    }

    /// Lets the index advance to `height`, which the node has reported final.
    pub fn set_final_height(&self, height: u64) {
        self.shared.final_height.store(height, Ordering::SeqCst);
        self.thread.unpark();
    }

    pub fn watch_state(&self) -> watch::Receiver<IndexState> {
        self.shared.state.subscribe()
    }

    /// Starts to complete the index for `account` from the peers and the store: its batches, and if `needs_plain` its plain
    /// transactions.
    pub fn request_account(&self, account: PublicKey, needs_plain: bool) -> FetchState {
        self.shared.request_account(account, if needs_plain { FetchScope::Plain } else { FetchScope::Batches })
    }

    /// Starts to fetch the batches of `account` after a read has failed with [`IndexError::MissingBlock`].
    pub fn request_bodies(&self, account: PublicKey) -> FetchState {
        self.shared.request_account(account, FetchScope::Bodies)
    }

    /// Blocks. Returns the response to a peer, or `None` if `body` is of another protocol.
    pub fn answer_request(&self, body: &[u8]) -> Option<io::Result<Vec<u8>>> {
        let database = self.shared.state.borrow().database.clone();
        peer_protocol::answer_request(database.as_deref(), &self.shared.store, body)
    }

    /// Starts a repair if `error`, from an [`AccountReader`](crate::AccountReader), shows damage.
    pub fn report_error(&self, error: &IndexError) {
        self.shared.report_error(error);
        self.thread.unpark();
    }

    /// Returns once the index has stored its tables.
    pub fn stop_thread(&self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
        self.thread.unpark();
        self.join_handle.lock().take().map(JoinHandle::join);
    }
}

impl Drop for PaymentIndex {
    fn drop(&mut self) {
        self.stop_thread();
    }
}

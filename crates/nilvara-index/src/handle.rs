//! The index as the other threads see it.

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
};

use nilvara_storage::StoreReader;
use tokio::sync::watch;

use crate::{IndexError, IndexView, indexer::Indexer};

const MIN_FREE_BYTES: u64 = 8 << 20;

pub struct IndexOptions {
    pub(crate) directory: PathBuf,
    /// The index pauses while the file system has less free space, so that it never takes the log's last bytes.
    pub(crate) min_free_bytes: u64,
    /// Runs first in the index's thread.
    pub(crate) initialize_thread: fn(),
}

impl IndexOptions {
    /// `log_min_free_bytes` is the free space below which the store prunes blocks.
    pub fn new(data_directory: &Path, log_min_free_bytes: u64, initialize_thread: fn()) -> Self {
        let min_free_bytes = (log_min_free_bytes / 2).max(MIN_FREE_BYTES);
        Self { directory: data_directory.join("payment-index"), min_free_bytes, initialize_thread }
    }
}

/// What the index's thread publishes after each block.
#[derive(Clone, Default)]
pub struct IndexState {
    /// The views at the latest heights, ascending. Empty while the database is closed.
    pub(crate) views: VecDeque<Arc<IndexView>>,
    /// Whether the store holds blocks that the index is about to add below its height.
    pub is_filling_gaps: bool,
}

impl IndexState {
    pub fn get_latest_view(&self) -> Option<Arc<IndexView>> {
        self.views.back().cloned()
    }

    /// Returns the view at exactly `height`, if that is recent.
    pub fn find_view(&self, height: u64) -> Option<Arc<IndexView>> {
        self.views.iter().rfind(|view| view.height() == height).cloned()
    }
}

#[derive(Default)]
pub(crate) struct SharedState {
    pub state: watch::Sender<IndexState>,
    pub final_height: AtomicU64,
    pub is_damaged: AtomicBool,
    pub is_stopping: AtomicBool,
}

/// Owns the thread that maintains the index. Only [`Self::stop_thread`] and the destructor block.
pub struct PaymentIndex {
    shared: Arc<SharedState>,
    thread: thread::Thread,
    join_handle: std::sync::Mutex<Option<JoinHandle<()>>>,
}

impl PaymentIndex {
    pub fn start(store: StoreReader, options: IndexOptions) -> io::Result<Self> {
        store.set_pruning_limit(Some(0));
        let shared = Arc::new(SharedState::default());
        let indexer = Indexer { shared: shared.clone(), store, options };
        let thread = thread::Builder::new().name("payment-index".into()).spawn(move || indexer.run_until_stopped())?;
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

    /// Starts a rebuild if `error`, from a read of an [`IndexView`], shows damage.
    pub fn report_error(&self, error: &IndexError) {
        if error.is_damage() {
            self.shared.is_damaged.store(true, Ordering::SeqCst);
            self.thread.unpark();
        }
    }

    /// Returns once the thread has completed its current step and closed the database.
    pub fn stop_thread(&self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
        self.thread.unpark();
        self.join_handle.lock().expect("no holder of the lock panics").take().map(JoinHandle::join);
    }
}

impl Drop for PaymentIndex {
    fn drop(&mut self) {
        self.stop_thread();
    }
}

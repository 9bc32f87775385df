//! Stores and checkpoints on disk. Each is one subdirectory with an LSM tree, and they share tables through hard links.
//!
//! A store's directory is discarded at the next start, so only checkpoints need to survive a crash.

mod checkpoint;
mod point_reads;
mod tree;
mod writer;

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

pub use checkpoint::DiskCheckpoint;
use crossbeam_channel::Sender;
use tree::Tree;
use writer::Job;

use crate::{
    Backend, Checkpoint, Key, Manifest, Position, Record, RecordSet, Result, Store, StoreError, WriteBatch,
    commitment::Commitment, record::PositionedRecord,
};

const FORMAT_FILE: &str = "format-1";
/// Exists from a failed read until the next start has verified the checkpoints.
const DAMAGE_FILE: &str = "damaged";
/// Starts the name of each directory that the next start deletes.
const TEMPORARY_LABEL: &str = "temporary";
const MAX_OPEN_FILE_COUNT: usize = 128;
const READ_RETRY_DELAYS_MS: [u64; 4] = [1, 10, 100, 1_000];
/// The share of the memory that is left for the tables' indexes and filters, and for the blocks of scans.
const TABLE_MEMORY_DIVISOR: usize = 3;
/// The share of the memory that holds the blocks of scans.
const BLOCK_CACHE_DIVISOR: usize = 64;

/// Marks the directories of this process. The writer of a dropped store may still run when the backend is opened again.
static PROCESS_TOKEN: LazyLock<String> = LazyLock::new(|| format!("{:08x}", rand::random::<u32>()));

#[derive(Clone, Debug)]
pub struct DiskOptions {
    pub directory: PathBuf,
    /// The memory for records, filters and index blocks.
    pub cache_bytes: usize,
    /// No write leaves less free space than this.
    pub reserved_bytes: u64,
    /// Returns the free space of the file system with a path.
    pub read_available_bytes: fn(&Path) -> u64,
    /// Runs in the thread that writes and compacts.
    pub initialize_thread: fn(),
}

struct Shared {
    options: DiskOptions,
    block_cache: Arc<lsm_tree::Cache>,
    descriptor_table: Arc<lsm_tree::DescriptorTable>,
    /// The free space that the next compaction needs.
    compaction_bytes: AtomicU64,
}

impl Shared {
    fn create_path(&self, label: &str) -> PathBuf {
        self.options.directory.join(format!("{label}-{}{:016x}", *PROCESS_TOKEN, rand::random::<u64>()))
    }

    fn record_damage(&self, error: &StoreError) {
        if let StoreError::Damaged(_) = error {
            fs::write(self.options.directory.join(DAMAGE_FILE), []).ok();
        }
    }

    fn abort_process(&self, error: StoreError) -> ! {
        self.record_damage(&error);
        panic!(
            "{}: {error}; the next start verifies the state, and rebuilds it if needed",
            self.options.directory.display()
        )
    }
}

/// Owns a directory, which no other process may use.
#[derive(Clone)]
pub struct DiskBackend(Arc<Shared>);

fn find_label(path: &Path) -> Option<&str> {
    Some(path.file_name()?.to_str()?.rsplit_once('-').filter(|_| path.is_dir())?.0)
}

impl DiskBackend {
    /// Deletes the stores and the incomplete checkpoints of earlier processes.
    pub fn open(options: DiskOptions) -> Result<Self> {
        fs::create_dir_all(&options.directory)?;
        for entry in fs::read_dir(&options.directory)? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            if name.to_string_lossy().starts_with("format-") && name != FORMAT_FILE {
                return Err(StoreError::Io(format!(
                    "{} belongs to a later release, expected {FORMAT_FILE}",
                    path.display()
                )));
            }
            let is_own = name.to_string_lossy().starts_with(&format!("{TEMPORARY_LABEL}-{}", *PROCESS_TOKEN));
            if find_label(&path) == Some(TEMPORARY_LABEL) && !is_own {
                fs::remove_dir_all(path)?;
            }
        }
        fs::write(options.directory.join(FORMAT_FILE), [])?;
        options.directory.parent().filter(|parent| parent.is_dir()).map(tree::sync_directory).transpose()?;
        Ok(Self(Arc::new(Shared {
            block_cache: lsm_tree::Cache::with_capacity_bytes((options.cache_bytes / BLOCK_CACHE_DIVISOR) as u64)
                .into(),
            descriptor_table: lsm_tree::DescriptorTable::new(MAX_OPEN_FILE_COUNT).into(),
            compaction_bytes: 0.into(),
            options,
        })))
    }

    /// Returns the label and a retained handle of each checkpoint. Call it before this process has created one.
    pub fn list_checkpoints(&self) -> Result<Vec<(String, Arc<DiskCheckpoint>)>> {
        let mut checkpoints = Vec::new();
        for entry in fs::read_dir(&self.0.options.directory)? {
            let path = entry?.path();
            if let Some(label) = find_label(&path).filter(|&label| label != TEMPORARY_LABEL) {
                checkpoints.push((label.to_owned(), DiskCheckpoint::from_path(self.0.clone(), path).into()));
            }
        }
        Ok(checkpoints)
    }

    /// Returns the free space that lets the store write a batch and compact. Without compaction, its files only grow.
    pub fn get_working_bytes(&self) -> u64 {
        2 * self.0.compaction_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether a read has failed since the last [`Self::clear_damage`].
    pub fn has_damage(&self) -> bool {
        self.0.options.directory.join(DAMAGE_FILE).exists()
    }

    pub fn clear_damage(&self) {
        fs::remove_file(self.0.options.directory.join(DAMAGE_FILE)).ok();
    }

    /// Continues from `checkpoint`, whose commitment must have `manifest`. Reads no record.
    pub fn restore_checkpoint(&self, checkpoint: &DiskCheckpoint, manifest: &Manifest) -> Result<RecordSet> {
        let path = self.0.create_path(TEMPORARY_LABEL);
        checkpoint.open_tree()?.link_files(&path)?;
        let store = DiskStore::open(self.0.clone(), path)?;
        let create_error = || StoreError::Damaged("the commitment does not match the manifest".into());
        let commitment = Commitment::decode(&store.tree.read_leaves()?).ok_or_else(create_error)?;
        if commitment.build_manifest() != *manifest {
            return Err(create_error());
        }
        Ok(RecordSet::new(Arc::new(store), commitment, self.get_cache_bytes()))
    }
}

impl Backend for DiskBackend {
    fn create_store(&self) -> Result<Arc<dyn Store>> {
        Ok(Arc::new(DiskStore::open(self.0.clone(), self.0.create_path(TEMPORARY_LABEL))?))
    }

    fn get_cache_bytes(&self) -> usize {
        self.0.options.cache_bytes - self.0.options.cache_bytes / TABLE_MEMORY_DIVISOR
    }
}

/// Once this is dropped, its writer completes the queued jobs and deletes its directory.
struct DiskStore {
    shared: Arc<Shared>,
    tree: Tree,
    jobs: Sender<Job>,
}

impl DiskStore {
    fn open(shared: Arc<Shared>, path: PathBuf) -> Result<Self> {
        let tree = Tree::open(&shared, &path)?;
        Ok(Self { jobs: writer::spawn_writer(shared.clone(), tree.clone())?, shared, tree })
    }

    fn send_job(&self, job: Job) {
        self.jobs.send(job).expect("the writer runs until the store is dropped");
    }
}

/// A failed read ends the process, but its cause may pass, such as a lack of descriptors or of memory.
fn repeat_failed_read<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    let mut result = read();
    for delay_ms in READ_RETRY_DELAYS_MS {
        if result.is_err() {
            std::thread::sleep(Duration::from_millis(delay_ms));
            result = read();
        }
    }
    result
}

impl Store for DiskStore {
    fn has_slow_reads(&self) -> bool {
        true
    }

    fn read_records(&self, keys: &[&Key]) -> Result<Vec<Record>> {
        repeat_failed_read(|| self.tree.read_records(keys))
    }

    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        repeat_failed_read(|| self.tree.scan_records(positions.clone()))
    }

    fn queue_batch(&self, batch: Arc<WriteBatch>) {
        self.send_job(Job::WriteBatch(batch));
    }

    fn queue_checkpoint(&self, label: &str) -> Arc<dyn Checkpoint> {
        let checkpoint = Arc::new(DiskCheckpoint::new(self.shared.clone(), self.shared.create_path(label)));
        self.send_job(Job::WriteCheckpoint(Arc::downgrade(&checkpoint)));
        checkpoint
    }

    fn wait_for_writes(&self) -> Result<()> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.send_job(Job::Report(sender));
        receiver.recv().expect("the writer answers every job")
    }

    fn abort_process(&self, error: StoreError) -> ! {
        self.shared.abort_process(error)
    }
}

//! The index from transaction slots and accounts to final blocks. It can be rebuilt from the log.
//!
//! Recent blocks have one sorted array each in memory. A background thread flushes these to a run, and another merges
//! [`MERGE_WIDTH`] runs of one level into one of the next. Runs cover consecutive ranges of heights.

use std::{
    cell::Cell,
    cmp::Reverse,
    fs, io,
    ops::RangeInclusive,
    path::PathBuf,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
};

use itertools::Itertools;
use nilvara_types::{LaneKey, Operation, Payload, PublicKey, Transaction};
use parking_lot::RwLock;
use siphasher::sip::SipHasher13;

use crate::{
    Result, StorageError, StoreOptions,
    directory::{list_files, require_available_bytes},
    error::PathContext,
    history::History,
    index_run::{Entry, MAX_HEIGHT, RUN_EXTENSION, Run, RunHeader, select_entries},
    worker::{Worker, WriteFailure},
};

const MERGE_WIDTH: usize = 8;

/// Limits the arrays that a look-up searches, and the blocks that recovery reads again.
const MAX_UNFLUSHED_BLOCKS: usize = 256;
const MAX_QUEUED_BLOCKS: usize = 16;

/// A keyed hash, so that senders cannot choose colliding keys. The two kinds of key differ in length.
#[derive(Clone, Copy)]
struct KeyHasher(SipHasher13);

impl KeyHasher {
    fn hash_slot(&self, lane_key: &LaneKey, sequence: u64) -> u64 {
        let mut key = [0; 24];
        key[..16].copy_from_slice(&lane_key.0);
        key[16..].copy_from_slice(&sequence.to_le_bytes());
        self.0.hash(&key)
    }

    fn hash_account(&self, account: &PublicKey) -> u64 {
        self.0.hash(&account.0)
    }

    /// Returns one entry per transaction and one per distinct account, in ascending order.
    fn build_entries(&self, height: u64, transactions: &[Transaction]) -> Box<[Entry]> {
        let create_account_entry = |account| Entry::new(self.hash_account(account), height, 0);
        let mut entries = Vec::with_capacity(transactions.len() * 3);
        for (index, transaction) in (0..).zip(transactions) {
            let (id, body) = (transaction.id(), transaction.body());
            entries.push(Entry::new(self.hash_slot(&id.lane_key, id.sequence), height, index));
            entries.push(create_account_entry(&body.sender));
            entries.extend(body.operations.iter().filter_map(|operation| match operation {
                Operation::Transfer(transfer) => Some(create_account_entry(&transfer.recipient)),
                Operation::Exchange(exchange) => Some(create_account_entry(&exchange.terms.maker)),
                Operation::Noop => None,
            }));
        }
        entries.sort_unstable();
        entries.dedup();
        entries.into()
    }
}

type EntryBuilder = Box<dyn FnOnce() -> Box<[Entry]> + Send>;

struct IndexedBlock {
    height: u64,
    /// Built by the flushing thread, or by a reader that needs it earlier; never by the writer.
    entries: LazyLock<Box<[Entry]>, EntryBuilder>,
}

/// Both lists ascend by height, and `blocks` follows `runs`.
#[derive(Clone, Default)]
struct IndexView {
    runs: Vec<Arc<Run>>,
    blocks: Vec<Arc<IndexedBlock>>,
    /// The last height that is in a run or pruned.
    flushed_height: u64,
}

pub struct Index {
    directory: PathBuf,
    hasher: KeyHasher,
    view: RwLock<Arc<IndexView>>,
    is_closing: AtomicBool,
}

impl Index {
    /// Keeps the runs that cover a prefix of `heights` without a gap, and deletes all others.
    pub fn open(directory: PathBuf, index_key: [u8; 16], heights: RangeInclusive<u64>) -> Result<Self> {
        let mut runs = Vec::new();
        for path in list_files(&directory, RUN_EXTENSION)? {
            match Run::open(&path) {
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::warn!(%error, "rebuilding an index run from the log");
                    fs::remove_file(&path).with_path(&path)?;
                }
                run => runs.push(run?),
            }
        }
        runs.sort_by_key(|run| (run.header.first_height, Reverse(run.header.last_height)));
        let mut view = IndexView { flushed_height: heights.start() - 1, ..IndexView::default() };
        for run in runs {
            let header = run.header;
            let is_next = (header.first_height..=header.last_height).contains(&(view.flushed_height + 1));
            if is_next && header.last_height <= *heights.end() && header.index_key == index_key {
                view.flushed_height = header.last_height;
                view.runs.push(Arc::new(run));
            } else {
                run.file.remove_file()?;
            }
        }
        let hasher = KeyHasher(SipHasher13::new_with_key(&index_key));
        Ok(Self { directory, hasher, view: RwLock::new(Arc::new(view)), is_closing: AtomicBool::new(false) })
    }

    pub fn get_flushed_height(&self) -> u64 {
        self.view.read().flushed_height
    }

    fn get_view(&self) -> Arc<IndexView> {
        self.view.read().clone()
    }

    fn update_view(&self, update: impl FnOnce(&mut IndexView)) {
        update(Arc::make_mut(&mut self.view.write()));
    }

    /// Calls `resolve` on the entries with the slot's hash, recent ones first, until it returns a value.
    pub fn find_slot<T>(
        &self,
        lane_key: &LaneKey,
        sequence: u64,
        resolve: impl Fn(Entry) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (view, key_hash) = (self.get_view(), self.hasher.hash_slot(lane_key, sequence));
        let range = Entry::new(key_hash, 0, 0)..=Entry::new(key_hash, MAX_HEIGHT, 0);
        let in_memory = view.blocks.iter().rev().flat_map(|block| select_entries(&block.entries, &range)).map(Ok);
        let on_disk = view.runs.iter().rev().map(|run| run.find_entries(&range, usize::MAX)).flatten_ok();
        in_memory.chain(on_disk).find_map(|entry| entry.and_then(&resolve).transpose()).transpose()
    }

    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let (view, key_hash) = (self.get_view(), self.hasher.hash_account(account));
        let range = Entry::new(key_hash, *heights.start(), 0)..=Entry::new(key_hash, *heights.end(), 0);
        let mut entries = Vec::new();
        for run in &view.runs {
            let overlaps = run.header.first_height <= *heights.end() && run.header.last_height >= *heights.start();
            if overlaps && entries.len() < max_count {
                entries.extend(run.find_entries(&range, max_count - entries.len())?);
            }
        }
        let blocks = view.blocks.iter().filter(|block| heights.contains(&block.height));
        let in_memory = blocks.flat_map(|block| select_entries(&block.entries, &range));
        Ok(entries.into_iter().chain(in_memory).take(max_count).map(Entry::height).collect())
    }

    /// Writes the blocks up to `last_height` to a run if they have reached a limit, and returns whether it did.
    fn flush_blocks(&self, last_height: u64, flush_entry_count: usize) -> Result<bool> {
        let view = self.get_view();
        let blocks = &view.blocks[..view.blocks.partition_point(|block| block.height <= last_height)];
        let entry_count: usize = blocks.iter().map(|block| block.entries.len()).sum();
        if entry_count < flush_entry_count && blocks.len() < MAX_UNFLUSHED_BLOCKS {
            return Ok(false);
        }
        let header = RunHeader {
            index_key: self.hasher.0.key(),
            first_height: view.flushed_height + 1,
            last_height,
            level: 0,
            entry_count: entry_count as u64,
        };
        let entries = blocks.iter().map(|block| block.entries.iter().copied()).kmerge();
        let run = Arc::new(Run::create(&self.directory, header, entries, || Ok(()))?);
        self.update_view(|view| {
            view.runs.push(run);
            view.blocks.drain(..blocks.len());
            view.flushed_height = last_height;
        });
        Ok(true)
    }

    /// Deletes the runs below `first_height`, and merges until no level has [`MERGE_WIDTH`] consecutive runs.
    fn compact_runs(&self, first_height: u64, max_level: u8, reserved_bytes: u64) -> Result<()> {
        let pruned_count = self.get_view().runs.partition_point(|run| run.header.last_height < first_height);
        self.replace_runs(0, pruned_count, None)?;
        let is_mergeable = |runs: &[Arc<Run>]| {
            runs.iter().map(|run| run.header.level).all_equal_value().is_ok_and(|level| level < max_level)
        };
        loop {
            let runs = self.get_view().runs.clone();
            let Some((start, inputs)) = runs.windows(MERGE_WIDTH).find_position(|runs| is_mergeable(runs)) else {
                return Ok(());
            };
            match self.merge_runs(inputs, reserved_bytes) {
                Err(error) if error.is_out_of_space() => {
                    tracing::warn!(%error, "postponed an index merge for lack of disk space");
                    return Ok(());
                }
                Err(_) if self.is_closing.load(Ordering::Relaxed) => return Ok(()),
                merged => self.replace_runs(start, MERGE_WIDTH, Some(merged?))?,
            }
        }
    }

    fn merge_runs(&self, inputs: &[Arc<Run>], reserved_bytes: u64) -> Result<Run> {
        let header = RunHeader {
            last_height: inputs[inputs.len() - 1].header.last_height,
            level: inputs[0].header.level + 1,
            entry_count: inputs.iter().map(|run| run.header.entry_count).sum(),
            ..inputs[0].header
        };
        let output_bytes = header.entry_count * size_of::<Entry>() as u64;
        require_available_bytes(&self.directory, reserved_bytes.saturating_add(output_bytes))?;
        let read_error = Cell::new(None);
        let unwrap_batch = |batch: Result<Vec<Entry>>| batch.map_err(|error| read_error.set(Some(error))).ok();
        let entries = inputs.iter().map(|run| Box::new(run.read_batches().map_while(unwrap_batch).flatten())).kmerge();
        Run::create(&self.directory, header, entries, || {
            if self.is_closing.load(Ordering::Relaxed) {
                return Err(io::Error::other("the store is closing")).with_path(&self.directory);
            }
            require_available_bytes(&self.directory, reserved_bytes)?;
            read_error.take().map_or(Ok(()), Err)
        })
    }

    /// Only the merging thread removes runs, so `start` cannot be stale.
    fn replace_runs(&self, start: usize, count: usize, replacement: Option<Run>) -> Result<()> {
        let mut removed = Vec::new();
        self.update_view(|view| removed.extend(view.runs.splice(start..start + count, replacement.map(Arc::new))));
        removed.iter().try_for_each(|run| run.file.remove_file())
    }
}

/// Adds blocks to an [`Index`], and owns its threads.
pub struct IndexWriter {
    index: Arc<Index>,
    flusher: Worker<u64>,
}

impl IndexWriter {
    pub fn spawn(index: Arc<Index>, history: Arc<History>, options: &StoreOptions, failure: &WriteFailure) -> Self {
        let StoreOptions { index_flush_entry_count, max_index_level, reserved_bytes, .. } = *options;
        let (merged_index, flushed_index) = (index.clone(), index.clone());
        let merger = Worker::spawn("index-merge", 1, options, failure.clone(), move |()| {
            let first_height = history.view.read().get_first_height();
            merged_index.compact_runs(first_height, max_index_level, reserved_bytes)
        });
        let flusher = Worker::spawn("index-flush", MAX_QUEUED_BLOCKS, options, failure.clone(), move |height| {
            if flushed_index.flush_blocks(height, index_flush_entry_count)? {
                merger.replace_job(());
            }
            Ok(())
        });
        Self { index, flusher }
    }

    /// Makes a durable final block searchable at once. Heights must ascend.
    pub fn add_block(&self, height: u64, payload: Payload) {
        let hasher = self.index.hasher;
        let build_entries: EntryBuilder = Box::new(move || hasher.build_entries(height, &payload));
        let block = Arc::new(IndexedBlock { height, entries: LazyLock::new(build_entries) });
        self.index.update_view(|view| view.blocks.push(block));
        self.flusher.enqueue_job(height);
    }
}

impl Drop for IndexWriter {
    fn drop(&mut self) {
        self.index.is_closing.store(true, Ordering::Relaxed);
    }
}

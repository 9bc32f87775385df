//! The interface to whatever holds the final records.

use std::{
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use crate::{
    Key, Position, Record, RecordView,
    commitment::Leaf,
    frame_pages::{FrameAddress, Page},
    record::{FRAME_BYTES, OVERHEAD_BYTES, PREFETCH_COUNT, PositionedRecord, join_position, merge_records},
};

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the stored state is damaged: {0}")]
    Damaged(String),
    #[error("the disk has no space for the state")]
    OutOfSpace,
    #[error("cannot access the stored state: {0}")]
    Io(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Self::OutOfSpace,
            NotFound | InvalidData | InvalidInput | UnexpectedEof => Self::Damaged(error.to_string()),
            _ if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => Self::Damaged(error.to_string()),
            _ => Self::Io(error.to_string()),
        }
    }
}

pub trait Backend: Send + Sync {
    /// Returns an empty store.
    fn create_store(&self) -> Result<Arc<dyn Store>>;

    /// Returns the limit on the memory of the [`RecordCache`](crate::RecordCache).
    fn get_cache_bytes(&self) -> usize;
}

/// A read sees at least the batches that are [marked as written](WriteBatch::is_written).
pub trait Store: Send + Sync {
    /// Returns whether a read may wait for a device, so that reading ahead pays.
    fn has_slow_reads(&self) -> bool {
        false
    }

    /// Returns one record per key. The reads may run concurrently.
    fn read_records(&self, keys: &[&Key]) -> Result<Vec<Record>>;

    /// Returns the present records in ascending order.
    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>>;

    /// Writes `batch` after all earlier ones, and retries while the disk is full.
    fn queue_batch(&self, batch: Arc<WriteBatch>);

    /// Preserves the records after the queued batches. The checkpoint's name starts with `label`.
    fn queue_checkpoint(&self, label: &str) -> Arc<dyn Checkpoint>;

    /// Returns once the queued batches are written, or one has failed.
    fn wait_for_writes(&self) -> Result<()>;

    /// Reports an error without which the caller can give no right answer.
    fn abort_process(&self, error: StoreError) -> ! {
        panic!("{error}")
    }
}

/// The records of a store at one time.
pub trait Checkpoint: Send + Sync {
    /// Returns `None` while the checkpoint is being written, and then whether it is durable.
    fn poll_result(&self) -> Option<Result<()>>;

    fn wait_for_result(&self) -> Result<()>;

    /// Returns the present records in ascending order.
    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>>;

    /// Returns the present records in the group of `key` by ascending member.
    fn scan_group(&self, key: &Key) -> Result<Vec<Record>> {
        Ok(key.select_members(self.scan_records(key.compute_group_positions())?))
    }

    /// Unless it is retained, a checkpoint is deleted when it is dropped.
    fn set_retained(&self, is_retained: bool);
}

const LOG_BITS: u32 = 8;

/// Changed records, and the leaves of the commitment after those changes.
pub struct WriteBatch {
    /// By the first bits of the position, so that a scan reads few of them. Each is in the order of the changes.
    logs: Vec<Vec<LogEntry>>,
    pages: Vec<Page>,
    pub(crate) leaves: Vec<Leaf>,
    pub(crate) memory_bytes: usize,
    is_written: AtomicBool,
}

impl Default for WriteBatch {
    fn default() -> Self {
        Self {
            logs: vec![Vec::new(); 1 << LOG_BITS],
            pages: Vec::new(),
            leaves: Vec::new(),
            memory_bytes: 0,
            is_written: false.into(),
        }
    }
}

fn get_log_index(position: Position) -> usize {
    (position >> (Position::BITS - LOG_BITS)) as usize
}

fn get_prefix(position: Position) -> u64 {
    (position >> 64) as u64
}

#[derive(Clone, Copy)]
struct LogEntry {
    position_prefix: u64,
    /// `address` is relative to this index of [`WriteBatch::pages`].
    first_page_index: u32,
    address: FrameAddress,
}

impl WriteBatch {
    /// Adds all records of `pages`, which are at `addresses`.
    pub(crate) fn append_pages(&mut self, pages: &[Page], addresses: impl Iterator<Item = (Position, FrameAddress)>) {
        let first_page_index = self.pages.len().try_into().expect("a batch has fewer than 2^32 pages");
        for (position, address) in addresses {
            self.logs[get_log_index(position)].push(LogEntry {
                position_prefix: get_prefix(position),
                first_page_index,
                address,
            });
            self.memory_bytes += OVERHEAD_BYTES - FRAME_BYTES;
        }
        self.memory_bytes += pages.iter().map(|page| page.len()).sum::<usize>();
        self.pages.extend_from_slice(pages);
    }

    /// Yields the changes at `positions`, those of one key oldest first.
    pub(crate) fn list_changes(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = PositionedRecord> {
        let logs = &self.logs[get_log_index(*positions.start())..=get_log_index(*positions.end())];
        let prefixes = get_prefix(*positions.start())..=get_prefix(*positions.end());
        let entries = logs.iter().flatten().filter(move |entry| prefixes.contains(&entry.position_prefix));
        let changes = entries.map(|entry| self.read_entry(entry)).filter(move |change| positions.contains(&change.0));
        changes.map(|(position, record)| (position, record.to_record()))
    }

    /// Yields the last record of each key in ascending order. An absent one removes its key.
    pub fn list_records(&self) -> impl Iterator<Item = (Position, RecordView<'_>)> {
        self.logs.iter().flat_map(|log| {
            // Sorting the entries is several times faster than comparing records, and the stable sort below then finds one run.
            let mut order = Vec::from_iter(
                log.iter().enumerate().map(|(index, entry)| u128::from(entry.position_prefix) << 64 | index as u128),
            );
            order.sort_unstable();
            let mut records = Vec::with_capacity(log.len());
            for keys in order.chunks(PREFETCH_COUNT) {
                let entries = keys.iter().map(|&key| &log[key as u64 as usize]);
                entries
                    .clone()
                    .for_each(|entry| entry.address.prefetch_record(&self.pages[entry.first_page_index as usize..]));
                records.extend(entries.map(|entry| self.read_entry(entry)));
            }
            merge_records(&mut records);
            records
        })
    }

    fn read_entry(&self, entry: &LogEntry) -> (Position, RecordView<'_>) {
        let record = entry.address.get_record(&self.pages[entry.first_page_index as usize..]);
        (join_position(entry.position_prefix, record.key_bytes()), record)
    }

    pub fn is_written(&self) -> bool {
        self.is_written.load(Ordering::Acquire)
    }

    pub fn mark_written(&self) {
        self.is_written.store(true, Ordering::Release);
    }
}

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
    memory_prefetch::prefetch_bytes,
    record::{PositionedRecord, append_frame, merge_records, split_frame},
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
    logs: Vec<Log>,
    pub(crate) leaves: Vec<Leaf>,
    pub(crate) memory_bytes: usize,
    is_written: AtomicBool,
}

impl Default for WriteBatch {
    fn default() -> Self {
        Self {
            logs: vec![Log::default(); 1 << LOG_BITS],
            leaves: Vec::new(),
            memory_bytes: 0,
            is_written: false.into(),
        }
    }
}

fn get_log_index(position: Position) -> usize {
    (position >> (Position::BITS - LOG_BITS)) as usize
}

#[derive(Clone, Default)]
struct Log {
    /// The position of each record, plus the offset of its frame in the 32 bits that every position has zero.
    entries: Vec<Position>,
    frames: Vec<u8>,
}

impl Log {
    fn list_records(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = (Position, RecordView<'_>)> {
        let entries = self.entries.iter().map(|&entry| (entry >> 32 << 32, entry as u32 as usize));
        (entries.filter(move |entry| positions.contains(&entry.0)))
            .map(|(position, offset)| (position, split_frame(&self.frames[offset..]).0))
    }
}

impl WriteBatch {
    #[inline]
    pub(crate) fn push_record(&mut self, position: Position, record: RecordView) {
        self.memory_bytes += record.estimate_memory();
        let Log { entries, frames } = &mut self.logs[get_log_index(position)];
        entries.push(position | Position::from(u32::try_from(frames.len()).expect("a log has less than 4 GiB")));
        append_frame(frames, record.as_bytes(), &[]);
        // The processor follows far fewer streams than there are logs.
        prefetch_bytes(frames.as_ptr_range().end.wrapping_add(64), 65);
        prefetch_bytes(entries.as_ptr_range().end.cast(), 1);
    }

    /// Yields the changes at `positions`, those of one key oldest first.
    pub(crate) fn list_changes(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = PositionedRecord> {
        let logs = &self.logs[get_log_index(*positions.start())..=get_log_index(*positions.end())];
        let changes = logs.iter().flat_map(move |log| log.list_records(positions.clone()));
        changes.map(|(position, record)| (position, record.to_record()))
    }

    /// Yields the last record of each key in ascending order. An absent one removes its key.
    pub fn list_records(&self) -> impl Iterator<Item = (Position, RecordView<'_>)> {
        self.logs.iter().flat_map(|log| {
            let mut records = Vec::from_iter(log.list_records(0..=Position::MAX));
            merge_records(&mut records);
            records
        })
    }

    pub fn is_written(&self) -> bool {
        self.is_written.load(Ordering::Acquire)
    }

    pub fn mark_written(&self) {
        self.is_written.store(true, Ordering::Release);
    }
}

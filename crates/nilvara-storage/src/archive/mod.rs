//! The archive: old blocks in a directory or an S3-compatible store, in which the node trusts nothing.
//!
//! The archiver's thread writes packs, and then lets the local copies of their blocks go. A read that the local disk cannot
//! answer continues in a pack. See `journal/history-tiers.md`.

mod access;
mod archiver;
mod bucket;
mod catalog;
mod format;
mod import;
mod inspection;
mod pack_reader;
mod pack_writer;
mod packing;
mod queries;
mod release;
mod relocation;
mod search;
mod served_history;
pub(crate) mod skipped_history;

use std::{
    collections::BTreeSet,
    ops::Range,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64},
    time::{Duration, Instant},
};

pub use access::{allow_archive_reads, try_without_archive};
pub use archiver::ArchiverThread;
use bucket::{Bucket, BucketError, BucketResult};
pub use bucket::{BucketLocation, S3Credentials, S3Location};
use catalog::Catalog;
use format::{FORMAT_DIRECTORY, FrameReference, PackEntry};
use nilvara_types::NetworkId;
use pack_reader::{FrameCache, PackReader, matches_frame};
use parking_lot::Mutex;
use relocation::RELOCATED_FILE;
use search::SearchProgress;

use crate::{AccountSet, Result, StorageError};

const CATALOG_DIRECTORY: &str = "catalog";
const SERVED_DIRECTORY: &str = "served";
/// The local disk is not expected to hang.
const EXTRACT_TIMEOUT: Duration = Duration::from_secs(60);
const DEFAULT_CACHE_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// The operator's own archive.
    pub location: BucketLocation,
    /// Other archives, from which missing blocks are copied.
    pub sources: Vec<BucketLocation>,
    /// For a request without progress, and for a search of many packs.
    pub timeout: Duration,
    /// The log keeps about this much, and beyond it only what is not archived.
    pub recent_bytes: u64,
    /// The memory for decoded frames.
    pub cache_bytes: usize,
}

impl ArchiveOptions {
    /// Returns the defaults, with the archive inside `data_directory`.
    pub fn new(data_directory: &Path) -> Self {
        let location =
            BucketLocation::Directory(data_directory.join(crate::directory::ARCHIVE_DIRECTORY).join("packs"));
        Self {
            location,
            sources: Vec::new(),
            timeout: Duration::from_secs(5),
            recent_bytes: 8 << 30,
            cache_bytes: DEFAULT_CACHE_BYTES,
        }
    }
}

pub struct Archive {
    bucket: Bucket,
    extract_bucket: Bucket,
    sources: Vec<Bucket>,
    /// Set while it may have packs of the catalog that the configured location lacks.
    earlier_bucket: Option<Bucket>,
    catalog: Catalog,
    cache: FrameCache,
    search_progress: SearchProgress,
    recent_bytes: u64,
    /// After a timeout, reads fail at once until this time, so that they do not queue behind each other.
    retry_time: Mutex<Option<Instant>>,
    /// The first heights of the packs, and of the extracts, that a read has found missing or different.
    suspect_packs: Mutex<BTreeSet<u64>>,
    suspect_extracts: Mutex<BTreeSet<u64>>,
    /// The highest height that may be packed.
    pub max_height: AtomicU64,
    /// The log may delete the segments below this height.
    pub released_height: AtomicU64,
    /// Whether pruning for space waits for the next pack.
    pub is_space_short: AtomicBool,
    links: Mutex<import::PackLinks>,
    is_importing: AtomicBool,
    is_failing: AtomicBool,
    /// Whether the last check has found no marker.
    is_missing: AtomicBool,
}

fn read_frame(bucket: &Bucket, name: &str, frame: &FrameReference) -> BucketResult<Vec<u8>> {
    let bytes = bucket.start_read(name, frame.get_range()).wait_for_result()?;
    let create_error = || BucketError::Mismatch(format!("the bytes {:?} have another digest", frame.get_range()));
    matches_frame(frame, &bytes).then_some(bytes).ok_or_else(create_error)
}

/// Leaves out the cause, which may name the operator's bucket.
fn create_read_error(entry: &PackEntry, error: &BucketError) -> StorageError {
    let problem = match error {
        BucketError::Missing => "lacks them".into(),
        BucketError::Mismatch(_) => "has damaged or forged data for them".into(),
        BucketError::Timeout(timeout) => format!("has not answered within {timeout:?}"),
        BucketError::Failed(_) => "cannot be read; the node's log has the cause".into(),
    };
    let (first, last) = (entry.first_height, entry.last_height);
    StorageError::Archive(format!(
        "the blocks at heights {first} to {last} are in this node's archive, which {problem}"
    ))
}

impl Archive {
    /// Reads only the local disk.
    pub fn open(
        data_directory: &Path,
        network_id: NetworkId,
        options: &ArchiveOptions,
        stored_height: u64,
        served_accounts: &AccountSet,
    ) -> Result<Self> {
        let subdirectory = format!("{FORMAT_DIRECTORY}/{network_id}");
        let open_bucket =
            |location| Bucket::open(location, &subdirectory, options.timeout).map_err(StorageError::Archive);
        let extract_location = BucketLocation::Directory(data_directory.join(SERVED_DIRECTORY));
        let open_earlier = |bucket: &Bucket| bucket.open_earlier(&subdirectory).map_err(StorageError::Archive);
        let catalog = Catalog::open(&data_directory.join(CATALOG_DIRECTORY), stored_height, served_accounts)?;
        let bucket = open_bucket(&options.location)?;
        let mut earlier_bucket = open_earlier(&bucket)?;
        let mut sources = Vec::from_iter(earlier_bucket.clone());
        for location in &options.sources {
            let source = open_bucket(location)?;
            sources.extend([Some(source.clone()), open_earlier(&source)?].into_iter().flatten());
        }
        if catalog.list_packs(0..u64::MAX).next().is_none() || catalog.directory.join(RELOCATED_FILE).exists() {
            earlier_bucket = None;
        }
        let extract_bucket =
            Bucket::open(&extract_location, FORMAT_DIRECTORY, EXTRACT_TIMEOUT).map_err(StorageError::Archive)?;
        let archive = Self::new(bucket.with_fallback(earlier_bucket.as_ref()), extract_bucket, catalog);
        let cache = FrameCache::new(options.cache_bytes);
        Ok(Self { earlier_bucket, sources, cache, recent_bytes: options.recent_bytes, ..archive })
    }

    fn new(bucket: Bucket, extract_bucket: Bucket, catalog: Catalog) -> Self {
        Self {
            bucket,
            earlier_bucket: None,
            extract_bucket,
            sources: Vec::new(),
            catalog,
            cache: FrameCache::new(DEFAULT_CACHE_BYTES),
            search_progress: SearchProgress::default(),
            recent_bytes: 0,
            retry_time: Mutex::default(),
            suspect_packs: Mutex::default(),
            suspect_extracts: Mutex::default(),
            max_height: AtomicU64::default(),
            released_height: AtomicU64::default(),
            links: Mutex::default(),
            is_importing: AtomicBool::default(),
            is_failing: AtomicBool::default(),
            is_missing: AtomicBool::default(),
            is_space_short: AtomicBool::default(),
        }
    }

    /// Opens the default archive of an earlier run, if it still has packs. A store without an archive only reads it.
    pub fn open_unused(
        data_directory: &Path,
        network_id: NetworkId,
        stored_height: u64,
        served_accounts: &AccountSet,
    ) -> Result<Option<Self>> {
        if !data_directory.join(CATALOG_DIRECTORY).exists() {
            return Ok(None);
        }
        let options = ArchiveOptions::new(data_directory);
        let archive = Self::open(data_directory, network_id, &options, stored_height, served_accounts)?;
        let is_missing = matches!(archive.bucket.read_length(inspection::MARKER_NAME), Err(BucketError::Missing));
        if is_missing || archive.list_packed_heights().next().is_none() {
            return Ok(None);
        }
        tracing::info!(
            "the packs in {:?} stay readable, but pruning neither extends nor deletes them",
            options.location
        );
        Ok(Some(archive))
    }

    pub fn list_packed_heights(&self) -> impl Iterator<Item = Range<u64>> {
        self.catalog.list_packs(0..u64::MAX).map(|entry| entry.get_heights())
    }

    fn read_pack<T>(&self, entry: &PackEntry, read: impl FnOnce(&PackReader) -> Result<T>) -> Result<T> {
        let read_frame = |name: &str, frame: &FrameReference| {
            access::check_archive_access()?;
            if self.retry_time.lock().is_some_and(|time| Instant::now() < time) {
                return Err(create_read_error(entry, &BucketError::Timeout(self.bucket.timeout)));
            }
            read_frame(&self.bucket, name, frame).map_err(|error| {
                tracing::warn!(name, %error, "cannot read the archive");
                match error {
                    BucketError::Timeout(timeout) => *self.retry_time.lock() = Some(Instant::now() + timeout),
                    _ => drop(self.suspect_packs.lock().insert(entry.first_height)),
                }
                create_read_error(entry, &error)
            })
        };
        read(&PackReader { entry, objects: &entry.objects, read_frame: &read_frame, cache: &self.cache })
    }

    /// Returns `None` if the extract is unreadable, and the default if it is empty.
    fn read_extract<T: Default>(&self, entry: &PackEntry, read: impl FnOnce(&PackReader) -> Result<T>) -> Option<T> {
        let Some(objects) = &entry.extract else { return Some(T::default()) };
        let read_frame = |name: &str, frame: &FrameReference| {
            read_frame(&self.extract_bucket, name, frame).map_err(|error| {
                if self.suspect_extracts.lock().insert(entry.first_height) {
                    tracing::warn!(name, %error, "an extract with the history of served accounts is unreadable");
                }
                create_read_error(entry, &error)
            })
        };
        read(&PackReader { entry, objects, read_frame: &read_frame, cache: &self.cache }).ok()
    }

    /// Reads the extract if `is_covered`, and otherwise, or if that fails, the pack.
    fn read_covered<T: Default>(
        &self,
        entry: &PackEntry,
        is_covered: bool,
        read: impl Fn(&PackReader) -> Result<T>,
    ) -> Result<T> {
        is_covered.then(|| self.read_extract(entry, &read)).flatten().map_or_else(|| self.read_pack(entry, &read), Ok)
    }

    /// Returns what `find` finds in the extract, or else in the pack.
    fn find_value<T>(&self, entry: &PackEntry, find: impl Fn(&PackReader) -> Result<Option<T>>) -> Result<Option<T>> {
        self.read_extract(entry, &find).flatten().map_or_else(|| self.read_pack(entry, &find), |value| Ok(Some(value)))
    }
}

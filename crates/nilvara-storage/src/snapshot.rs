//! Snapshot files: the height, the metadata, the chunks and a closing commit record.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::Receiver;
use nilvara_types::encode;
use parking_lot::{Mutex, RwLock};

use crate::{
    Result, SnapshotMetadata,
    directory::{list_files, remove_file, require_available_bytes},
    record::{Extent, RecordFile, RecordKind, write_atomically},
};

pub const SNAPSHOT_EXTENSION: &str = "snapshot";
const KEPT_SNAPSHOT_COUNT: usize = 2;
/// A download on a slow link outlasts several snapshot intervals, so replaced snapshots stay open while peers read them.
const MAX_REPLACED_COUNT: usize = 4;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// After its download, a peer has this multiple of the download's duration to fetch the blocks above the snapshot.
const CATCH_UP_FACTOR: u32 = 2;
/// No download delays pruning for longer than this from its start.
const MAX_PRUNING_DELAY: Duration = Duration::from_secs(2 * 3_600);
/// All nodes write a snapshot at the same height, so at full speed it would slow the same blocks on every node. The
/// writer sleeps before each chunk in proportion to its length, for `MAX_TOTAL_DELAY` at most. See `journal/snapshot-pacing.md`.
const MAX_CHUNK_DELAY: Duration = Duration::from_millis(100);
const FULL_CHUNK_BYTES: usize = 1 << 20;
const MAX_TOTAL_DELAY: Duration = Duration::from_secs(10);

/// The times of the first and the last read by any peer.
type DownloadPeriod = Arc<Mutex<Option<(Instant, Instant)>>>;

/// A durable snapshot. It stays readable after newer snapshots have replaced it.
pub struct Snapshot {
    file: RecordFile,
    height: u64,
    metadata: Extent,
    chunks: Vec<Extent>,
    download_period: DownloadPeriod,
}

impl Snapshot {
    fn open(path: &Path) -> Result<Self> {
        let file = RecordFile::open(path)?;
        let height_extent = file.read_header(0)?.1;
        let metadata = file.read_header(height_extent.get_end_offset())?.1;
        let mut chunks = Vec::new();
        while let (RecordKind::Value, chunk) = file.read_header(chunks.last().unwrap_or(&metadata).get_end_offset())? {
            chunks.push(chunk);
        }
        Ok(Self { height: file.decode_extent(height_extent)?, file, metadata, chunks, download_period: Arc::default() })
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub fn read_metadata(&self) -> Result<SnapshotMetadata> {
        self.file.decode_extent(self.metadata)
    }

    /// Returns `None` if `index` is not below [`Self::chunk_count`].
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>> {
        self.chunks.get(index).map(|chunk| self.file.read_extent(*chunk)).transpose()
    }

    /// Keeps the snapshot available for [`DOWNLOAD_TIMEOUT`] after a peer's read at `time`, even if newer ones replace it.
    /// Also delays the pruning of the blocks above it.
    pub fn record_download(&self, time: Instant) {
        self.download_period.lock().get_or_insert((time, time)).1 = time;
    }

    /// Returns the length of a chunk, or of the encoded metadata if `chunk_index` is `None`, and the part of `range` that
    /// lies within it. Counts as a download.
    pub fn read_range(&self, chunk_index: Option<u32>, range: Range<u64>) -> Result<Option<(u64, Vec<u8>)>> {
        self.record_download(Instant::now());
        let extent = chunk_index.map_or(Some(&self.metadata), |index| self.chunks.get(index as usize));
        let Some(&extent) = extent else { return Ok(None) };
        let range = range.start.min(extent.length)..range.end.min(extent.length);
        Ok(Some((extent.length, self.file.read_range(extent, range)?)))
    }
}

/// The newest snapshots at final heights.
pub struct SnapshotSet {
    directory: PathBuf,
    /// By ascending height.
    pub snapshots: RwLock<Vec<Arc<Snapshot>>>,
    /// Unlinked snapshots that peers are downloading.
    replaced_snapshots: Mutex<Vec<Arc<Snapshot>>>,
    /// The heights of replaced snapshots. An entry outlives its snapshot.
    download_periods: Mutex<Vec<(u64, DownloadPeriod)>>,
    /// The files that start-up could not read. They may be the only copy of the state, and readable at the next start.
    unreadable_paths: Mutex<Vec<PathBuf>>,
}

impl SnapshotSet {
    pub fn open(directory: PathBuf, stored_height: u64) -> Result<Self> {
        let set = Self {
            directory,
            snapshots: RwLock::default(),
            replaced_snapshots: Mutex::default(),
            download_periods: Mutex::default(),
            unreadable_paths: Mutex::default(),
        };
        for path in list_files(&set.directory, SNAPSHOT_EXTENSION)? {
            let snapshot = match Snapshot::open(&path) {
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "skipping a damaged snapshot");
                    set.unreadable_paths.lock().push(path);
                    continue;
                }
                snapshot => snapshot?,
            };
            if snapshot.height <= stored_height {
                set.publish_snapshot(snapshot)?;
            } else {
                // A crash interrupted its installation.
                snapshot.file.remove_file()?;
            }
        }
        Ok(set)
    }

    /// Writes and publishes a snapshot of the node's own state, at full speed only once `close_signal` is disconnected.
    /// The log can recompute that state, so a snapshot that would leave less than `reserved_bytes` free is skipped.
    pub fn write_paced_snapshot(
        &self,
        metadata: &SnapshotMetadata,
        chunks: impl ExactSizeIterator<Item = Vec<u8>>,
        reserved_bytes: u64,
        close_signal: &Receiver<()>,
    ) -> Result<()> {
        let max_delay = MAX_TOTAL_DELAY / chunks.len().max(1) as u32;
        let chunks = chunks.map(|chunk| {
            let delay = MAX_CHUNK_DELAY.mul_f64(chunk.len() as f64 / FULL_CHUNK_BYTES as f64);
            close_signal.recv_timeout(delay.min(max_delay)).ok();
            require_available_bytes(&self.directory, reserved_bytes).map(|()| chunk)
        });
        match self.write_snapshot(metadata, chunks) {
            Err(error) if error.is_out_of_space() => {
                tracing::warn!(height = metadata.block.height(), %error, "skipped a snapshot for lack of disk space");
                // This frees space for the next snapshot, and lets pruning advance.
                self.remove_oldest(KEPT_SNAPSHOT_COUNT - 1)
            }
            snapshot => self.publish_snapshot(snapshot?),
        }
    }

    pub fn write_snapshot(
        &self,
        metadata: &SnapshotMetadata,
        chunks: impl Iterator<Item = Result<Vec<u8>>>,
    ) -> Result<Snapshot> {
        let height = metadata.block.height();
        let path = self.directory.join(format!("{height:012}.{SNAPSHOT_EXTENSION}"));
        write_atomically(&path, |writer| {
            for content in [encode(&height), encode(metadata)].into_iter().map(Ok).chain(chunks) {
                writer.append_record(RecordKind::Value, &content?)?;
            }
            writer.append_record(RecordKind::Commit, &[]).map(drop)
        })?;
        Snapshot::open(&path)
    }

    /// Makes `snapshot` readable, and deletes the oldest beyond [`KEPT_SNAPSHOT_COUNT`].
    pub fn publish_snapshot(&self, snapshot: Snapshot) -> Result<()> {
        let mut snapshots = self.snapshots.write();
        snapshots.push(Arc::new(snapshot));
        snapshots.sort_by_key(|snapshot| snapshot.height);
        drop(snapshots);
        self.remove_oldest(KEPT_SNAPSHOT_COUNT)
    }

    pub fn discard_latest(&self) {
        let snapshot = self.snapshots.write().pop();
        self.unreadable_paths.lock().extend(snapshot.map(|snapshot| snapshot.file.path.clone()));
    }

    pub fn remove_unreadable_files(&self) -> Result<()> {
        self.unreadable_paths.lock().drain(..).try_for_each(|path| {
            tracing::warn!("deleting the damaged snapshot {}", path.display());
            remove_file(&path)
        })
    }

    pub fn find_snapshot(&self, height: u64) -> Option<Arc<Snapshot>> {
        let (snapshots, replaced_snapshots) = (self.snapshots.read(), self.replaced_snapshots.lock());
        snapshots.iter().chain(&*replaced_snapshots).find(|snapshot| snapshot.height == height).cloned()
    }

    /// Deletes the oldest snapshot if there are more than `kept_count`.
    pub fn remove_oldest(&self, kept_count: usize) -> Result<()> {
        let mut snapshots = self.snapshots.write();
        let evicted = (snapshots.len() > kept_count).then(|| snapshots.remove(0));
        self.download_periods
            .lock()
            .extend(evicted.iter().map(|evicted| (evicted.height, evicted.download_period.clone())));
        let mut replaced_snapshots = self.replaced_snapshots.lock();
        replaced_snapshots.extend(evicted.clone());
        replaced_snapshots.retain(|snapshot| {
            snapshot.download_period.lock().is_some_and(|(_, last_time)| last_time.elapsed() < DOWNLOAD_TIMEOUT)
        });
        replaced_snapshots.truncate(MAX_REPLACED_COUNT);
        drop((snapshots, replaced_snapshots));
        evicted.map_or(Ok(()), |snapshot| snapshot.file.remove_file())
    }

    /// Returns the height of the oldest replaced snapshot above which a peer may still need the blocks.
    pub fn find_downloaded_height(&self) -> Option<u64> {
        let is_needed = |(first_time, last_time): (Instant, Instant)| {
            last_time.elapsed() < CATCH_UP_FACTOR * (last_time - first_time) && first_time.elapsed() < MAX_PRUNING_DELAY
        };
        let mut periods = self.download_periods.lock();
        periods.retain(|(_, period)| period.lock().is_some_and(is_needed));
        periods.iter().map(|(height, _)| *height).min()
    }
}

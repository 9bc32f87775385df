//! The directory with the ledger's state, and the checkpoints in it.
//!
//! From block version 4, a snapshot's file has only its metadata. Its chunks are in a checkpoint, which is durable before that
//! file is written, and is deleted after it.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc, time::Instant};

use lru::LruCache;
use nilvara_config::NodeConfig;
use nilvara_core::sync::VerifiedSnapshot;
use nilvara_http::ClosingStates;
use nilvara_ledger::SnapshotExport;
use nilvara_state::{DiskBackend, DiskOptions, StoreError};
use nilvara_storage::{Store, StoreReader};
use parking_lot::Mutex;

const STATE_DIRECTORY: &str = "state";
/// Above the free space at which a node without pruning stops.
const RESERVED_BYTES: u64 = 8 << 20;
/// With pruning for space, the log stays above this.
const RESERVED_BYTES_WITH_PRUNING: u64 = 1 << 20;
/// One is being written, and one is queued.
const MAX_UNPUBLISHED_COUNT: usize = 2;
/// A peer fetches 16 chunks at a time, each in several pieces.
const CACHED_CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(24).unwrap();

/// The height of a snapshot, and the index of one of its chunks.
type ChunkKey = (u64, u32);

pub struct StateStore {
    pub backend: DiskBackend,
    pub closing_states: ClosingStates,
    /// By height. Each has a retained checkpoint.
    snapshots: Mutex<BTreeMap<u64, SnapshotExport>>,
    chunks: Mutex<LruCache<ChunkKey, Arc<[u8]>>>,
}

impl StateStore {
    /// The caller must hold the lock of the data directory.
    pub fn open(config: &NodeConfig, initialize_thread: fn()) -> Result<Self, StoreError> {
        let is_pruning = config.storage.min_free_bytes.is_some_and(|byte_count| byte_count > 0);
        let backend = DiskBackend::open(DiskOptions {
            directory: config.data_directory.join(STATE_DIRECTORY),
            cache_bytes: config.ledger.state_cache_bytes,
            reserved_bytes: if is_pruning { RESERVED_BYTES_WITH_PRUNING } else { RESERVED_BYTES },
            // After an error, the write reports the cause.
            read_available_bytes: |path| nilvara_storage::read_available_bytes(path).unwrap_or(u64::MAX),
            initialize_thread,
        })?;
        let chunks = LruCache::new(CACHED_CHUNK_COUNT).into();
        Ok(Self { backend, closing_states: ClosingStates::default(), snapshots: Mutex::default(), chunks })
    }

    /// Keeps the durable checkpoint of `export`, if it has one, for as long as the store has the snapshot at `height`.
    pub fn retain_snapshot(&self, height: u64, export: &SnapshotExport) {
        if let Some(checkpoint) = export.checkpoint() {
            checkpoint.set_retained(true);
            self.snapshots.lock().insert(height, export.clone()).into_iter().for_each(release_snapshot);
        }
    }

    /// Adds a downloaded snapshot to `store`, whose last block it must extend or precede. The log skips to a higher one.
    pub fn store_snapshot(&self, store: &mut Store, snapshot: &mut VerifiedSnapshot) -> anyhow::Result<()> {
        let VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs, .. } = snapshot;
        let (height, export) = (metadata.block.height(), importer.export_snapshot()?);
        export.checkpoint().map(|checkpoint| checkpoint.wait_for_result()).transpose()?;
        self.retain_snapshot(height, &export);
        if height > store.create_reader().get_stored_height() {
            store.install_snapshot(metadata, export.into_legacy_chunks(), *risk, proof, epoch_proofs)?;
        } else {
            store.write_snapshot(metadata.clone(), export.into_legacy_chunks())?;
        }
        Ok(())
    }

    /// Deletes the checkpoints of the snapshots that `store` has deleted or skipped.
    pub fn release_unused_snapshots(&self, store: &StoreReader) {
        let latest_height = store.get_latest_snapshot().map_or(0, |snapshot| snapshot.height());
        let mut snapshots = self.snapshots.lock();
        let first_awaited_height = snapshots.keys().nth_back(MAX_UNPUBLISHED_COUNT - 1).copied().unwrap_or(0);
        let is_unused = |height: &u64, _: &mut _| {
            *height < latest_height.max(first_awaited_height) && store.get_snapshot(*height).is_none()
        };
        snapshots.extract_if(.., is_unused).for_each(|(_, export)| release_snapshot(export));
    }

    /// Returns `None` if no checkpoint has that chunk.
    pub fn read_chunk(&self, store: &StoreReader, height: u64, index: u32) -> Option<Arc<[u8]>> {
        let export = self.snapshots.lock().get(&height)?.clone();
        store.get_snapshot(height)?.record_download(Instant::now());
        if let Some(chunk) = self.chunks.lock().get(&(height, index)) {
            return Some(chunk.clone());
        }
        let chunk = export
            .read_chunk(index as usize)
            .inspect_err(|error| tracing::warn!(height, %error, "cannot read a snapshot"));
        let chunk = Arc::<[u8]>::from(chunk.ok()??);
        self.chunks.lock().put((height, index), chunk.clone());
        Some(chunk)
    }
}

pub fn is_state_out_of_space(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| cause.downcast_ref() == Some(&StoreError::OutOfSpace))
}

fn release_snapshot(export: SnapshotExport) {
    export.checkpoint().into_iter().for_each(|checkpoint| checkpoint.set_retained(false));
}

//! The writer of the final records and of their commitment.

use std::{sync::Arc, thread};

use crate::{
    Change, Checkpoint, Manifest, Node, Overlay, Position, RecordCache, Result, Store, StoreError,
    commitment::Commitment,
};

/// A batch is queued once it has this fraction of the cache's memory. The writer waits while twice as much is queued.
const BATCH_DIVISOR: usize = 4;
/// Fewer changes are hashed in less time than starting a thread takes.
const MIN_BACKGROUND_CHANGE_COUNT: usize = 256;

pub struct RecordSet {
    cache: Arc<RecordCache>,
    /// Empty while `hashing_thread` has it.
    commitment: Commitment,
    /// Hashes the last block's changes while the caller goes on to the next block.
    hashing_thread: Option<thread::JoinHandle<Commitment>>,
    write_result: Result<()>,
}

impl RecordSet {
    pub(crate) fn new(store: Arc<dyn Store>, commitment: Commitment, cache_bytes: usize) -> Self {
        Self {
            cache: RecordCache::new(store, cache_bytes).into(),
            commitment,
            hashing_thread: None,
            write_result: Ok(()),
        }
    }

    pub fn cache(&self) -> &Arc<RecordCache> {
        &self.cache
    }

    /// Applies the changes of one block. Only the function that it passes to `publish` changes what readers see, so the caller
    /// need not exclude them for longer.
    pub fn apply_changes(&mut self, changes: &[Change], publish: impl FnOnce(&mut dyn FnMut())) {
        self.maintain_store();
        let changes = Vec::from_iter(changes.iter().map(|change| (change.new.compute_position(), change.clone())));
        let mut records = changes.iter().map(|(position, change)| (*position, change.new.clone()));
        publish(&mut || self.cache.write_records(&mut records));
        assert!(records.next().is_none(), "publish must call its argument");
        let (mut commitment, is_long) =
            (std::mem::take(&mut self.commitment), changes.len() >= MIN_BACKGROUND_CHANGE_COUNT);
        let hash_changes = move || {
            changes.iter().for_each(|(position, change)| commitment.apply_change(*position, change));
            commitment
        };
        if is_long {
            let thread = thread::Builder::new().name("state-hasher".into()).spawn(hash_changes);
            self.hashing_thread = Some(self.cache.require(thread.map_err(Into::into)));
        } else {
            self.commitment = hash_changes();
        }
    }

    /// Fails once a full disk has left more changes in memory than the cache may hold. The records are still right.
    pub fn check_writes(&self) -> Result<()> {
        self.write_result.clone()
    }

    /// Returns the manifest of the final records with the changes of `overlay`.
    pub fn build_manifest(&mut self, overlay: &Overlay) -> Manifest {
        let mut changes = Vec::from_iter(overlay.list_changes().map(|change| (change.new.compute_position(), change)));
        changes.sort_unstable_by_key(|change| change.0);
        let count_growth =
            |change: &Change| change.new.count_chunk_bytes().saturating_sub(change.old.count_chunk_bytes());
        let additions = Vec::from_iter(changes.iter().map(|&(position, change)| (position, count_growth(change))));
        for (node, additions) in self.wait_for_commitment().list_overflowing_leaves(&additions) {
            self.split_leaf(node, additions);
        }
        let mut commitment = self.commitment.clone();
        changes.into_iter().for_each(|(position, change)| commitment.apply_change(position, change));
        commitment.build_manifest()
    }

    /// Preserves the final records. The work is proportional to the changes since the last batch, and runs in the background.
    pub fn create_checkpoint(&mut self, label: &str) -> Arc<dyn Checkpoint> {
        self.queue_batch();
        self.cache.store.queue_checkpoint(label)
    }

    fn wait_for_commitment(&mut self) -> &mut Commitment {
        if let Some(thread) = self.hashing_thread.take() {
            self.commitment = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
        &mut self.commitment
    }

    /// Splits at most one leaf, and bounds the memory of the unwritten records.
    fn maintain_store(&mut self) {
        if let Some(node) = self.wait_for_commitment().find_long_leaf() {
            self.split_leaf(node, &[]);
        }
        let (open_bytes, queued_bytes) = self.cache.release_written_batches();
        if open_bytes > self.cache.max_bytes / BATCH_DIVISOR {
            self.queue_batch();
        }
        let is_behind = queued_bytes > 2 * self.cache.max_bytes / BATCH_DIVISOR;
        self.write_result = if is_behind { self.cache.store.wait_for_writes() } else { Ok(()) };
    }

    fn queue_batch(&mut self) {
        let leaves = self.wait_for_commitment().take_unwritten_leaves();
        self.cache.queue_batch(leaves);
    }

    fn split_leaf(&mut self, node: Node, additions: &[(Position, u64)]) {
        if !self.commitment.split_leaf(node, &self.cache.scan_records(node.get_positions()), additions) {
            self.cache
                .store
                .abort_process(StoreError::Damaged(format!("the records of {node:?} do not match their hash")));
        }
    }
}

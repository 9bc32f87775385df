//! The writer of the final records and of their commitment.

use std::sync::Arc;

use crate::{
    Change, Checkpoint, Manifest, Node, Overlay, Position, RecordCache, Store, StoreError, commitment::Commitment,
};

/// A batch is queued once it has this fraction of the cache's memory. The writer waits while twice as much is queued.
const BATCH_DIVISOR: usize = 4;

pub struct RecordSet {
    cache: Arc<RecordCache>,
    commitment: Commitment,
}

impl RecordSet {
    pub(crate) fn new(store: Arc<dyn Store>, commitment: Commitment, cache_bytes: usize) -> Self {
        Self { cache: RecordCache::new(store, cache_bytes).into(), commitment }
    }

    pub fn cache(&self) -> &Arc<RecordCache> {
        &self.cache
    }

    /// Returns the total length of the chunks.
    pub fn count_bytes(&self) -> u64 {
        self.commitment.count_bytes()
    }

    /// Applies the changes of one block. Only the function that it passes to `publish` changes what readers see, so the caller
    /// need not exclude them for longer.
    pub fn apply_changes(&mut self, changes: &[Change], publish: impl FnOnce(&mut dyn FnMut())) {
        let positions = Vec::from_iter(changes.iter().map(|change| change.new.compute_position()));
        let mut records = positions.iter().copied().zip(changes.iter().map(|change| change.new.clone()));
        publish(&mut || self.cache.write_records(&mut records));
        assert!(records.next().is_none(), "publish must call its argument");
        changes.iter().zip(positions).for_each(|(change, position)| self.commitment.apply_change(position, change));
        if let Some(node) = self.commitment.find_long_leaf() {
            self.split_leaf(node, &[]);
        }
        let (open_bytes, queued_bytes) = self.cache.release_written_batches();
        if open_bytes > self.cache.max_bytes / BATCH_DIVISOR {
            self.cache.queue_batch(self.commitment.take_unwritten_leaves());
        }
        if queued_bytes > 2 * self.cache.max_bytes / BATCH_DIVISOR {
            self.cache.require(self.cache.store.wait_for_writes());
        }
    }

    /// Returns the manifest of the final records with the changes of `overlay`.
    pub fn build_manifest(&mut self, overlay: &Overlay) -> Manifest {
        let mut changes = Vec::from_iter(overlay.list_changes().map(|change| (change.new.compute_position(), change)));
        changes.sort_unstable_by_key(|change| change.0);
        let count_growth =
            |change: &Change| change.new.count_chunk_bytes().saturating_sub(change.old.count_chunk_bytes());
        let additions = Vec::from_iter(changes.iter().map(|&(position, change)| (position, count_growth(change))));
        for (node, additions) in self.commitment.list_overflowing_leaves(&additions) {
            self.split_leaf(node, additions);
        }
        let mut commitment = self.commitment.clone();
        changes.into_iter().for_each(|(position, change)| commitment.apply_change(position, change));
        commitment.build_manifest()
    }

    /// Preserves the final records. The work is proportional to the changes since the last batch, and runs in the background.
    pub fn create_checkpoint(&mut self, label: &str) -> Arc<dyn Checkpoint> {
        self.cache.queue_batch(self.commitment.take_unwritten_leaves());
        self.cache.store.queue_checkpoint(label)
    }

    fn split_leaf(&mut self, node: Node, additions: &[(Position, u64)]) {
        if !self.commitment.split_leaf(node, &self.cache.scan_records(node.get_positions()), additions) {
            self.cache
                .store
                .abort_process(StoreError::Damaged(format!("the records of {node:?} do not match their hash")));
        }
    }
}

//! The writer of the final records and of their commitment.

use std::sync::Arc;

use crate::{
    ChangeList, Checkpoint, MAX_CHUNK_BYTES, Manifest, Node, Overlay, RecordCache, Result, Store, StoreError,
    commitment::Commitment, hasher::Hasher, record::merge_records,
};

/// A batch is queued once it has this fraction of the cache's memory. The writer waits while twice as much is queued.
const BATCH_DIVISOR: usize = 4;
/// A state is loaded whole if its chunks have at most this fraction of the cache's memory. An account takes twice its length there.
const PRELOAD_DIVISOR: u64 = 2;
/// Above this fraction, the start does not wait for that.
const BLOCKING_PRELOAD_DIVISOR: u64 = 6;

pub struct RecordSet {
    cache: Arc<RecordCache>,
    hasher: Hasher,
    write_result: Result<()>,
}

impl RecordSet {
    pub(crate) fn new(store: Arc<dyn Store>, commitment: Commitment, cache_bytes: usize) -> Self {
        let (cache, state_bytes) = (Arc::new(RecordCache::new(store, cache_bytes)), commitment.count_bytes());
        let (weak_cache, nodes) = (Arc::downgrade(&cache), Vec::from_iter(commitment.0.iter().map(|leaf| leaf.node)));
        let load_records = move || RecordCache::load_all_records(&weak_cache, nodes);
        if state_bytes <= cache_bytes as u64 / BLOCKING_PRELOAD_DIVISOR {
            load_records();
        } else if state_bytes <= cache_bytes as u64 / PRELOAD_DIVISOR {
            // Without the thread, each record is loaded by its first read.
            std::thread::Builder::new().name("state-loader".into()).spawn(load_records).ok();
        }
        Self { cache, hasher: Hasher::new(commitment), write_result: Ok(()) }
    }

    pub fn cache(&self) -> &Arc<RecordCache> {
        &self.cache
    }

    /// Applies the changes of one block. Only the function that it passes to `publish` changes what readers see, so the caller
    /// need not exclude them for longer.
    pub fn apply_changes(&mut self, lists: &[Arc<ChangeList>], publish: impl FnOnce(&mut dyn FnMut())) {
        self.queue_full_batch();
        lists.iter().for_each(|list| _ = list.get_positions());
        lists.iter().for_each(|list| self.hasher.finalize_changes(list));
        let mut lists = lists.iter();
        publish(&mut || lists.by_ref().for_each(|list| self.cache.write_records(list)));
        assert!(lists.next().is_none(), "publish must call its argument");
        self.hasher.start_jobs(&self.cache);
    }

    /// Fails once a full disk has left more changes in memory than the cache may hold. The records are still right.
    pub fn check_writes(&self) -> Result<()> {
        self.write_result.clone()
    }

    /// Hashes the changes of `overlay` in the background, because a manifest of one of its descendants will soon be due.
    pub fn prepare_manifest(&mut self, overlay: &Overlay) {
        self.hasher.follow_branch(&overlay.branch);
        self.hasher.start_jobs(&self.cache);
    }

    /// Returns the manifest of the final records with the changes of `overlay`.
    pub fn build_manifest(&mut self, overlay: &Overlay) -> Manifest {
        self.hasher.follow_branch(&overlay.branch);
        let commitment = self.hasher.finish_jobs();
        while let Some(node) = commitment.find_longest_leaf(MAX_CHUNK_BYTES as u64) {
            Self::split_leaf(&self.cache, overlay, commitment, node);
        }
        commitment.build_manifest()
    }

    /// Preserves the final records. The work is proportional to the changes since the last batch, and runs in the background.
    pub fn create_checkpoint(&mut self, label: &str) -> Arc<dyn Checkpoint> {
        self.hasher.follow_branch(&[].into());
        self.cache.queue_batch(self.hasher.finish_jobs().take_unwritten_leaves());
        self.cache.store.queue_checkpoint(label)
    }

    /// Bounds the memory of the unwritten records.
    fn queue_full_batch(&mut self) {
        let (open_bytes, queued_bytes) = self.cache.release_written_batches();
        if open_bytes > self.cache.max_bytes / BATCH_DIVISOR {
            // Only a checkpoint needs the leaves.
            self.cache.queue_batch(Vec::new());
        }
        let is_behind = queued_bytes > 2 * self.cache.max_bytes / BATCH_DIVISOR;
        self.write_result = if is_behind { self.cache.store.wait_for_writes() } else { Ok(()) };
    }

    /// `commitment` covers the final records with the changes of `overlay`.
    fn split_leaf(cache: &RecordCache, overlay: &Overlay, commitment: &mut Commitment, node: Node) {
        let positions = node.get_positions();
        let mut records = cache.require(cache.scan_records(positions.clone()));
        for list in &overlay.branch {
            let changes = list.get_positions().iter().copied().zip(list.list_new_records());
            records.extend(changes.filter(|new| positions.contains(&new.0)).map(|new| (new.0, new.1.to_record())));
        }
        merge_records(&mut records);
        if !commitment.split_leaf(node, &records) {
            cache.store.abort_process(StoreError::Damaged(format!("the records of {node:?} do not match their hash")));
        }
    }
}

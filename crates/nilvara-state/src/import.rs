//! Fills an empty store in ascending order, so that it writes each record once.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    Backend, Manifest, Node, Record, RecordSet, Result, Store, WriteBatch,
    commitment::{Commitment, Leaf, build_leaves},
    frame_pages::PageWriter,
    record::{PositionedRecord, compute_positions, merge_records},
};

const BATCH_MEMORY_BYTES: usize = 128 << 20;
/// One [`PageWriter`] holds this many records of any length.
const MAX_APPENDED_RECORD_COUNT: usize = 1 << 15;

pub struct BulkLoader {
    /// Or the first error, which [`Self::finish`] returns.
    store: Result<Arc<dyn Store>>,
    cache_bytes: usize,
    leaves: Vec<Leaf>,
    batch: WriteBatch,
}

impl BulkLoader {
    pub fn new(backend: &dyn Backend) -> Self {
        let (store, cache_bytes) = (backend.create_store(), backend.get_cache_bytes());
        Self { store, cache_bytes, leaves: Vec::new(), batch: WriteBatch::default() }
    }

    /// Adds all records of `node`, in any order. It must start where the previous one has ended.
    pub fn append_node(&mut self, node: Node, records: impl Iterator<Item = Record>) {
        let mut records = Vec::from_iter(records.filter(Record::is_present).map(|record| (0, record)));
        let positions = compute_positions(records.iter().map(|(_, record)| record.to_view()));
        records.iter_mut().zip(positions).for_each(|(record, position)| record.0 = position);
        assert!(records.iter().all(|record| node.get_positions().contains(&record.0)), "a record is outside {node:?}");
        merge_records(&mut records);
        build_leaves(node, &records, &mut self.leaves);
        self.append_records(records);
    }

    /// The nodes must cover all positions.
    pub fn finish(mut self) -> Result<RecordSet> {
        let nodes = Node::tile_positions(self.leaves.iter().map(|leaf| leaf.node.depth));
        assert_eq!(nodes, Some(Vec::from_iter(self.leaves.iter().map(|leaf| leaf.node))));
        let mut commitment = Commitment(std::mem::take(&mut self.leaves));
        self.batch.leaves = commitment.take_unwritten_leaves();
        self.queue_batch();
        let store = self.store?;
        store.wait_for_writes()?;
        Ok(RecordSet::new(store, commitment, self.cache_bytes))
    }

    fn append_records(&mut self, records: Vec<PositionedRecord>) {
        for records in records.chunks(MAX_APPENDED_RECORD_COUNT) {
            let mut pages = PageWriter::default();
            let addresses = Vec::from_iter(
                records.iter().map(|(position, record)| (*position, pages.push_record(record.as_bytes(), &[]))),
            );
            self.batch.append_pages(&pages.finish(), addresses.into_iter());
        }
        if self.batch.memory_bytes > BATCH_MEMORY_BYTES {
            self.queue_batch();
        }
    }

    /// Waits for the previous batch, which bounds the memory.
    fn queue_batch(&mut self) {
        let batch = Arc::new(std::mem::take(&mut self.batch));
        self.store = self.store.clone().and_then(|store| store.wait_for_writes().map(|()| store));
        self.store.iter().for_each(|store| store.queue_batch(batch.clone()));
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct InvalidChunk;

/// Verifies the chunks of a manifest, each alone and in any order. Holds a chunk in memory until all earlier ones have arrived.
pub struct ChunkImporter {
    manifest: Manifest,
    loader: BulkLoader,
    early_chunks: BTreeMap<usize, (Leaf, Vec<PositionedRecord>)>,
}

impl ChunkImporter {
    pub fn new(manifest: Manifest, backend: &dyn Backend) -> Self {
        let mut importer = Self { manifest, loader: BulkLoader::new(backend), early_chunks: BTreeMap::new() };
        for index in 0..importer.manifest.count_chunks() {
            // An empty chunk needs no download.
            importer.add_chunk(index, &[], |_| true).ok();
        }
        importer
    }

    /// Accepts a chunk only if `is_valid` holds for all its records. An error changes nothing.
    pub fn add_chunk(
        &mut self,
        index: usize,
        bytes: &[u8],
        is_valid: impl Fn(&Record) -> bool,
    ) -> Result<(), InvalidChunk> {
        let chunk = self.manifest.decode_chunk(index, bytes);
        let chunk =
            chunk.filter(|(_, records)| records.iter().all(|(_, record)| is_valid(record))).ok_or(InvalidChunk)?;
        if index >= self.loader.leaves.len() {
            self.early_chunks.insert(index, chunk);
        }
        while let Some((leaf, records)) = self.early_chunks.remove(&self.loader.leaves.len()) {
            self.loader.leaves.push(leaf);
            self.loader.append_records(records);
        }
        Ok(())
    }

    /// Yields ascending indexes.
    pub fn list_missing_chunks(&self) -> impl Iterator<Item = usize> {
        (self.loader.leaves.len()..self.manifest.count_chunks()).filter(|index| !self.early_chunks.contains_key(index))
    }

    /// Returns the length of the chunks that wait in memory for an earlier one.
    pub fn count_early_bytes(&self) -> u64 {
        self.early_chunks.keys().map(|&index| u64::from(self.manifest.0[index].byte_count)).sum()
    }

    /// No chunk may be missing.
    pub fn finish(self) -> Result<RecordSet> {
        self.loader.finish()
    }
}

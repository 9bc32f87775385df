//! A store in memory, for tests, the simulator and small temporary states. A checkpoint copies it.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use parking_lot::RwLock;

use crate::{Backend, Checkpoint, Key, Position, Record, Result, Store, WriteBatch, record::PositionedRecord};

pub struct MemoryBackend {
    pub cache_bytes: usize,
}

impl Default for MemoryBackend {
    fn default() -> Self {
        Self { cache_bytes: 1 << 30 }
    }
}

impl Backend for MemoryBackend {
    fn create_store(&self) -> Result<Arc<dyn Store>> {
        Ok(Arc::new(MemoryStore::default()))
    }

    fn get_cache_bytes(&self) -> usize {
        self.cache_bytes
    }
}

/// The records of each position, in ascending order.
#[derive(Clone, Default)]
struct Records(BTreeMap<Position, smallvec::SmallVec<[Record; 1]>>);

#[derive(Default)]
struct MemoryStore(RwLock<Arc<Records>>);

impl Store for MemoryStore {
    fn read_records(&self, keys: &[&Key]) -> Result<Vec<Record>> {
        let records = self.0.read();
        let read_record = |key: &&Key| {
            let mut candidates = records.0.get(&key.compute_position()).into_iter().flatten();
            candidates
                .find(|record| record.key_bytes() == key.as_bytes())
                .cloned()
                .unwrap_or_else(|| Record::new(key, &[]))
        };
        Ok(keys.iter().map(read_record).collect())
    }

    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        self.0.read().scan_records(positions)
    }

    fn queue_batch(&self, batch: Arc<WriteBatch>) {
        let mut records = self.0.write();
        for (position, record) in batch.list_records() {
            let records = &mut Arc::make_mut(&mut records).0;
            let entry = records.entry(position).or_default();
            entry.retain(|other| other.key_bytes() != record.key_bytes());
            entry.extend(record.is_present().then(|| record.to_record()));
            entry.sort_by(|left, right| left.key_bytes().cmp(right.key_bytes()));
            if entry.is_empty() {
                records.remove(&position);
            }
        }
        batch.mark_written();
    }

    fn queue_checkpoint(&self, _: &str) -> Arc<dyn Checkpoint> {
        self.0.read().clone()
    }

    fn wait_for_writes(&self) -> Result<()> {
        Ok(())
    }
}

impl Checkpoint for Records {
    fn poll_result(&self) -> Option<Result<()>> {
        Some(Ok(()))
    }

    fn wait_for_result(&self) -> Result<()> {
        Ok(())
    }

    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        let entries = self.0.range(positions);
        Ok(entries
            .flat_map(|(&position, records)| records.iter().map(move |record| (position, record.clone())))
            .collect())
    }

    fn set_retained(&self, _: bool) {}
}

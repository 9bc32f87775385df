//! The final records, for any thread: a bounded cache in front of a [`Store`].
//!
//! Batches have ascending serial numbers. A changed record stays in the cache until its batch is written, so the store is
//! current for every key that the cache lacks. A state that fits is loaded whole, and then no read reaches the store.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
};

use parking_lot::{Mutex, RwLock};

use crate::{
    ChangeList, Key, Node, Position, ProbingTable, Record, RecordView, Result, Store, WriteBatch,
    commitment::Leaf,
    memory_prefetch::prefetch_bytes,
    prefetch_value,
    record::{PREFETCH_COUNT, PositionedRecord, hash_key, merge_records},
};

/// A thread waits while another evicts from a shard or grows it, so shards are small.
const SHARD_COUNT: usize = 256;
/// An eviction removes this fraction of a shard.
const EVICTION_DIVISOR: usize = 8;

struct Entry {
    /// Nothing shares it, so a change of the same length overwrites it.
    record: Record<Box<[u8]>>,
    /// The batch with the last change, or 0.
    batch_serial: u32,
    /// The shard's `insertion_count` at the last access.
    last_use: u32,
}

impl Entry {
    /// Prefetches as many bytes as an ordinary account has.
    #[inline]
    fn prefetch_record(&self) {
        prefetch_bytes(self.record.0.as_ptr(), self.record.0.len().min(128));
    }
}

#[derive(Default)]
struct Shard {
    entries: ProbingTable<Entry>,
    memory_bytes: usize,
    /// Above the shard's limit if unwritten records have left too little to evict.
    next_eviction_bytes: usize,
    insertion_count: u32,
}

impl Shard {
    #[inline]
    fn find_entry(&mut self, hash: u64, key: &[u8]) -> Option<&mut Entry> {
        let entry = self.entries.find_value_mut(hash as u32, |entry| entry.record.key_bytes() == key)?;
        if entry.last_use != self.insertion_count {
            entry.last_use = self.insertion_count;
        }
        Some(entry)
    }

    /// Evicts the least recently used of the records that are in batches up to `written_serial`.
    fn evict_entries(&mut self, written_serial: u32) {
        let find_age = |entry: &Entry| {
            (entry.batch_serial <= written_serial).then(|| self.insertion_count.wrapping_sub(entry.last_use))
        };
        let mut ages = Vec::from_iter(self.entries.list_all_values().filter_map(find_age));
        if !ages.is_empty() {
            let index = ages.len().saturating_sub(self.entries.count_values().div_ceil(EVICTION_DIVISOR));
            let min_age = *ages.select_nth_unstable(index).1;
            let is_evicted = |entry: &Entry| find_age(entry) >= Some(min_age);
            for entry in self.entries.list_all_values().filter(|entry| is_evicted(entry)) {
                entry.prefetch_record();
                self.memory_bytes -= entry.record.estimate_memory();
            }
            self.entries.retain_values(|entry| !is_evicted(entry));
        }
        self.next_eviction_bytes = self.memory_bytes + self.memory_bytes / (2 * EVICTION_DIVISOR);
    }
}

/// Has one cache line, which includes the lock.
#[derive(Default)]
#[repr(align(64))]
struct AlignedShard(Mutex<Shard>);

#[derive(Default)]
struct UnwrittenBatches {
    /// Oldest first.
    queued: VecDeque<Arc<WriteBatch>>,
    open: WriteBatch,
}

/// Reads that overlap a change may see part of it. A read that fails [ends the process](Store::abort_process).
pub struct RecordCache {
    pub(crate) store: Arc<dyn Store>,
    shards: Box<[AlignedShard]>,
    pub(crate) max_bytes: usize,
    /// Whether [`Self::load_all_records`] has covered all positions.
    is_loaded: AtomicBool,
    /// A shard sets it under its lock before it evicts. Until then, the cache has every record that has ever changed.
    has_evicted: AtomicBool,
    /// The store has the batches up to this one, and `unwritten` those after it.
    written_serial: AtomicU32,
    unwritten: RwLock<UnwrittenBatches>,
}

impl RecordCache {
    pub(crate) fn new(store: Arc<dyn Store>, max_bytes: usize) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| AlignedShard::default()).collect();
        Self {
            store,
            shards,
            max_bytes,
            is_loaded: false.into(),
            has_evicted: false.into(),
            written_serial: 0.into(),
            unwritten: RwLock::default(),
        }
    }

    /// Caches the records of `nodes`, which cover all positions, while others may use the cache. Stops once it is full or dropped.
    /// Damage is left to the read that needs the record.
    pub(crate) fn load_all_records(cache: &Weak<Self>, nodes: impl IntoIterator<Item = Node>) {
        let load_node = |node: Node| {
            let cache = cache.upgrade()?;
            cache.insert_stored_records(&cache.store.scan_records(node.get_positions()).ok()?).then_some(())
        };
        if nodes.into_iter().try_for_each(load_node).is_some()
            && let Some(cache) = cache.upgrade()
        {
            cache.is_loaded.store(true, SeqCst);
        }
    }

    /// The store has had `records` at any earlier time. Returns `false` after an eviction, because they may then be outdated.
    fn insert_stored_records(&self, records: &[PositionedRecord]) -> bool {
        for records in records.chunks(PREFETCH_COUNT) {
            let hashes = Vec::from_iter(records.iter().map(|(_, record)| hash_key(record.key_bytes())));
            self.prefetch_entries(&hashes);
            for (hash, (_, record)) in hashes.into_iter().zip(records) {
                let mut shard = self.get_shard(hash).lock();
                if self.has_evicted.load(SeqCst) {
                    return false;
                }
                if shard.find_entry(hash, record.key_bytes()).is_none() {
                    self.insert_entry(&mut shard, hash, record.to_view(), 0);
                }
            }
        }
        true
    }

    /// Returns whether the cache has every present record. That holds for a shard only under its lock.
    #[inline]
    fn is_complete(&self) -> bool {
        self.is_loaded.load(SeqCst) && !self.has_evicted.load(SeqCst)
    }

    #[inline]
    pub fn read_record(&self, key: &Key) -> Record {
        let cached = self.visit_cached(hash_key(key.as_bytes()), key, |record| record.to_record());
        cached.unwrap_or_else(|| self.read_records(std::slice::from_ref(key)).remove(0))
    }

    /// Returns one record per key, and loads those that the cache lacks concurrently.
    pub fn read_records(&self, keys: &[Key]) -> Vec<Record> {
        let mut records = vec![Record::from_parts(&[], &[]); keys.len()];
        self.visit_records(keys, |index, record| records[index] = record.to_record());
        records
    }

    /// Like [`Self::read_records`], but calls `visit` with the index and the record of each key, in no order. It may hold a lock
    /// meanwhile, so `visit` must not use the cache.
    #[inline]
    pub fn visit_records(&self, keys: &[Key], mut visit: impl FnMut(usize, RecordView)) {
        let (written_serial, mut missing_indexes) = (self.written_serial.load(SeqCst), Vec::new());
        let hashes = Vec::from_iter(keys.iter().map(|key| hash_key(key.as_bytes())));
        for (index, (key, &hash)) in keys.iter().zip(&hashes).enumerate() {
            if index % (2 * PREFETCH_COUNT) == 0 {
                self.prefetch_entries(&hashes[index..hashes.len().min(index + 2 * PREFETCH_COUNT)]);
            }
            if self.visit_cached(hash, key, |record| visit(index, record)).is_none() {
                missing_indexes.push(index);
            }
        }
        if missing_indexes.is_empty() {
            return;
        }
        let missing_keys = Vec::from_iter(missing_indexes.iter().map(|&index| &keys[index]));
        for (index, record) in missing_indexes.into_iter().zip(&self.require(self.store.read_records(&missing_keys))) {
            visit(index, record.to_view());
            let mut shard = self.get_shard(hashes[index]).lock();
            // After a further batch, the record may have been changed, written and evicted since it was read.
            if shard.find_entry(hashes[index], record.key_bytes()).is_none()
                && self.written_serial.load(SeqCst) == written_serial
            {
                self.insert_entry(&mut shard, hashes[index], record.to_view(), 0);
            }
        }
    }

    /// Caches the records with the keys that `list_keys` returns, unless no read of them could be slow.
    pub fn prefetch_records(&self, list_keys: impl FnOnce() -> Vec<Key>) {
        if !self.is_complete() && self.store.has_slow_reads() {
            self.visit_records(&list_keys(), |_, _| {});
        }
    }

    /// Returns the present records in the group of `key` by ascending member, without caching them.
    pub fn scan_group(&self, key: &Key) -> Vec<Record> {
        key.select_members(self.require(self.scan_records(key.compute_group_positions())))
    }

    /// Yields all present records without caching them. `record_count` is an estimate, which bounds how many are in memory at once.
    pub fn scan_all(&self, record_count: u64) -> impl Iterator<Item = Record> {
        let depth = (record_count >> 14).max(256).ilog2();
        let nodes =
            (0..1 << depth).map(move |index| Node::from_position(index << (Position::BITS - depth), depth as u8));
        nodes.flat_map(|node| self.require(self.scan_records(node.get_positions()))).map(|(_, record)| record)
    }

    /// Returns the present records at `positions` in ascending order.
    pub(crate) fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        let unwritten = self.unwritten.read();
        let batches = unwritten.queued.iter().map(Arc::as_ref).chain([&unwritten.open]);
        let changes = Vec::from_iter(batches.flat_map(|batch| batch.list_changes(positions.clone())));
        drop(unwritten);
        let mut records = self.store.scan_records(positions)?;
        if !changes.is_empty() {
            records.extend(changes);
            merge_records(&mut records);
            records.retain(|(_, record)| record.is_present());
        }
        Ok(records)
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.0.lock().memory_bytes).sum()
    }

    pub(crate) fn require<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| self.store.abort_process(error))
    }

    pub(crate) fn write_records(&self, list: &ChangeList) {
        let mut unwritten = self.unwritten.write();
        let batch_serial = self.written_serial.load(SeqCst) + unwritten.queued.len() as u32 + 1;
        let addresses = list.get_positions().iter().copied().zip(list.entries.iter().map(|entry| entry.new));
        unwritten.open.append_pages(&list.new_pages, addresses);
        for entries in list.entries.chunks(PREFETCH_COUNT) {
            entries.iter().for_each(|entry| entry.new.prefetch_record(&list.new_pages));
            self.prefetch_entries(&Vec::from_iter(entries.iter().map(|entry| entry.hash)));
            entries
                .iter()
                .for_each(|entry| self.write_entry(entry.hash, entry.new.get_record(&list.new_pages), batch_serial));
        }
    }

    #[inline]
    fn write_entry(&self, hash: u64, record: RecordView, batch_serial: u32) {
        let mut shard = self.get_shard(hash).lock();
        let Some(entry) = shard.find_entry(hash, record.key_bytes()) else {
            return self.insert_entry(&mut shard, hash, record, batch_serial);
        };
        entry.batch_serial = batch_serial;
        if entry.record.0.len() == record.0.len() {
            return entry.record.0.copy_from_slice(record.0);
        }
        let old_record = std::mem::replace(&mut entry.record, Record(record.0.into()));
        shard.memory_bytes = shard.memory_bytes + record.estimate_memory() - old_record.estimate_memory();
    }

    /// Passes the open batch to the store.
    pub(crate) fn queue_batch(&self, leaves: Vec<Leaf>) {
        let mut unwritten = self.unwritten.write();
        unwritten.open.leaves = leaves;
        let batch = Arc::new(std::mem::take(&mut unwritten.open));
        unwritten.queued.push_back(batch.clone());
        drop(unwritten);
        self.store.queue_batch(batch);
    }

    /// Lets the records of the written batches be evicted. Returns the memory of the open batch, and that of the queued ones.
    pub(crate) fn release_written_batches(&self) -> (usize, usize) {
        let mut unwritten = self.unwritten.write();
        let mut batches = Vec::new();
        while let Some(batch) = unwritten.queued.pop_front_if(|batch| batch.is_written()) {
            self.written_serial.fetch_add(1, SeqCst);
            batches.push(batch);
        }
        let memory_bytes = (unwritten.open.memory_bytes, unwritten.queued.iter().map(|batch| batch.memory_bytes).sum());
        drop(unwritten);
        memory_bytes
    }

    /// The low half of `hash` is left for the shard's table.
    #[inline]
    fn get_shard(&self, hash: u64) -> &Mutex<Shard> {
        &self.shards[(hash >> 32) as usize % SHARD_COUNT].0
    }

    fn prefetch_entries(&self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| prefetch_value(self.get_shard(hash)));
        hashes.iter().for_each(|&hash| self.get_shard(hash).lock().entries.prefetch_slots(hash as u32));
        for &hash in hashes {
            if let Some(entry) = self.get_shard(hash).lock().entries.list_values(hash as u32).next() {
                entry.prefetch_record();
            }
        }
    }

    /// Returns `None` if only the store knows the record.
    #[inline]
    fn visit_cached<T>(&self, hash: u64, key: &Key, visit: impl FnOnce(RecordView) -> T) -> Option<T> {
        let mut shard = self.get_shard(hash).lock();
        let record = shard.find_entry(hash, key.as_bytes()).map(|entry| entry.record.to_view());
        record.or_else(|| self.is_complete().then(|| key.to_absent_view())).map(visit)
    }

    fn insert_entry(&self, shard: &mut Shard, hash: u64, record: RecordView, batch_serial: u32) {
        if shard.memory_bytes > shard.next_eviction_bytes.max(self.max_bytes / SHARD_COUNT) {
            self.has_evicted.store(true, SeqCst);
            shard.evict_entries(self.written_serial.load(SeqCst));
        }
        shard.memory_bytes += record.estimate_memory();
        shard.insertion_count = shard.insertion_count.wrapping_add(1);
        let entry = Entry { record: Record(record.0.into()), batch_serial, last_use: shard.insertion_count };
        shard.entries.insert_value(hash as u32, entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backend, Change, MemoryBackend};

    const KEY_COUNT: u32 = 5_000;

    fn create_record(index: u32, value: &[u8]) -> Record {
        Record::new(&Key::new(1, &index.to_le_bytes(), 0), value)
    }

    fn write_values(cache: &RecordCache, indexes: impl Iterator<Item = u32>, old: &[u8], new: &[u8]) {
        let changes = indexes.map(|index| Change { old: create_record(index, old), new: create_record(index, new) });
        cache.write_records(&ChangeList::new(changes.collect()));
        cache.queue_batch(Vec::new());
        cache.release_written_batches();
    }

    /// The loader has scanned the store before a block changes or removes most records. A small cache evicts some of them.
    #[test]
    fn loading_the_whole_state_never_restores_an_outdated_record() {
        for (max_bytes, is_complete) in [(1 << 30, true), (1 << 10, false)] {
            let store = MemoryBackend::default().create_store().unwrap();
            write_values(&RecordCache::new(store.clone(), 1 << 30), 0..KEY_COUNT, &[], &[1]);
            let (cache, scanned) =
                (Arc::new(RecordCache::new(store.clone(), max_bytes)), store.scan_records(0..=Position::MAX));
            write_values(&cache, (0..KEY_COUNT).step_by(3), &[1], &[]);
            write_values(&cache, (2..KEY_COUNT).step_by(3), &[1], &[2]);
            assert_eq!(cache.insert_stored_records(&scanned.unwrap()), is_complete);
            RecordCache::load_all_records(&Arc::downgrade(&cache), [Node::ROOT]);
            assert_eq!(cache.is_complete(), is_complete);
            for index in 0..KEY_COUNT {
                let expected = create_record(index, [&[][..], &[1], &[2]][index as usize % 3]);
                assert_eq!(cache.read_record(&Key::new(1, &index.to_le_bytes(), 0)), expected);
            }
        }
    }
}

//! The payment ids that have an outcome in the latest blocks of the active branch. See `journal/payment-ids.md`.
//!
//! Each height appends one immutable [`Segment`] of keys, and each key has a serial number. A hash table maps a key's hash to
//! its serial numbers, so a key is stored once.

use std::{cell::RefCell, collections::VecDeque, hash::BuildHasher, sync::Arc};

use foldhash::quality::RandomState;
use nilvara_state::{Key, Record};
use nilvara_types::{Domain, Hash, PAYMENT_WINDOW_HEIGHTS, PaymentId, PublicKey, Transaction};

use crate::{
    hashed_slab::IndexTable, prefetch::BATCH_OPERATION_COUNT, records::create_window_part_key, tables::Tables,
};

/// A hash table stops the ledger while it grows, so the index is sharded.
const SHARD_COUNT: usize = 64;
const KEYS_PER_RECORD: usize = 1_024;
/// A batch of transactions has about 400 ids if each payment takes a lock.
const MAX_RECENT_KEY_COUNT: usize = 2_048;
const RECENT_SLOT_COUNT: usize = 8_192;

/// A collision can only skip a payment, and one with another sender's id takes over 2^100 attempts.
pub type WindowKey = [u8; 16];

fn truncate_hash(hash: &Hash) -> WindowKey {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

#[inline]
fn create_window_key(sender: &PublicKey, id: &PaymentId) -> WindowKey {
    truncate_hash(&Hash::compute(Domain::WindowKey, &(sender, id)))
}

/// Returns the key of each (sender, id).
pub fn create_window_keys(ids: &[(&PublicKey, PaymentId)]) -> impl Iterator<Item = WindowKey> + use<> {
    Hash::compute_many::<49>(Domain::WindowKey, ids.iter()).into_iter().map(|hash| truncate_hash(&hash))
}

/// The keys that got an outcome in one block, in execution order.
pub struct Segment {
    pub height: u64,
    records: Vec<Record>,
    /// Includes the keys that the window had already.
    repeated_keys: Vec<WindowKey>,
}

impl Segment {
    /// Yields the records that hold the keys in the state.
    pub fn list_records(&self) -> impl Iterator<Item = (Key, Record)> {
        (0..).map(|part_index| create_window_part_key(self.height, part_index)).zip(self.records.iter().cloned())
    }

    pub fn list_parts(&self) -> impl Iterator<Item = &[WindowKey]> {
        self.records.iter().map(|record| record.value().as_chunks().0)
    }

    fn get_key(&self, index: usize) -> &WindowKey {
        &self.records[index / KEYS_PER_RECORD].value().as_chunks().0[index % KEYS_PER_RECORD]
    }
}

/// The keys since the last prefetch, because the check and the insertion of a payment need its key again.
struct RecentKeys {
    entries: Vec<(PublicKey, PaymentId, WindowKey)>,
    /// Indexes of `entries` by the hash of the id. They may be outdated.
    slots: Box<[u16; RECENT_SLOT_COUNT]>,
}

impl RecentKeys {
    #[inline]
    fn insert_key(&mut self, slot_index: usize, sender: &PublicKey, id: &PaymentId, key: WindowKey) {
        if self.entries.len() == MAX_RECENT_KEY_COUNT {
            self.entries.clear();
        }
        self.slots[slot_index] = self.entries.len() as u16;
        self.entries.push((*sender, *id, key));
    }
}

pub struct PaymentWindow {
    /// The non-empty segments by ascending height, each with the serial number of its first key.
    segments: VecDeque<(u64, Arc<Segment>)>,
    /// The keys of the block that is executing. They follow those of `segments`.
    open_keys: Vec<WindowKey>,
    open_repeated_keys: Vec<WindowKey>,
    open_height: u64,
    first_open_serial: u64,
    /// The low 32 bits of the serial numbers. Of a key's final occurrences, only the last is present.
    shards: [IndexTable; SHARD_COUNT],
    hasher: RandomState,
    recent_keys: RefCell<RecentKeys>,
}

impl Default for PaymentWindow {
    fn default() -> Self {
        Self {
            segments: VecDeque::new(),
            open_keys: Vec::new(),
            open_repeated_keys: Vec::new(),
            open_height: 0,
            first_open_serial: 0,
            shards: std::array::from_fn(|_| IndexTable::default()),
            hasher: RandomState::default(),
            recent_keys: RecentKeys { entries: Vec::new(), slots: Box::new([0; RECENT_SLOT_COUNT]) }.into(),
        }
    }
}

impl PaymentWindow {
    /// Rebuilds the window from the records of the final state.
    pub fn read_final(tables: &Tables) -> Self {
        let heights = tables.final_height.saturating_sub(PAYMENT_WINDOW_HEIGHTS - 1)..=tables.final_height;
        let mut segments = Vec::from_iter(heights.map(|height| (height, Vec::new())));
        // Each round reads one part of every height concurrently.
        for part_index in 0.. {
            let open_segments =
                Vec::from_iter(segments.iter_mut().filter(|segment| segment.1.len() == part_index as usize));
            let keys =
                Vec::from_iter(open_segments.iter().map(|segment| create_window_part_key(segment.0, part_index)));
            if keys.is_empty() {
                break;
            }
            for (segment, record) in open_segments.into_iter().zip(tables.records.read_records(&keys)) {
                segment.1.extend(Some(record).filter(Record::is_present));
            }
        }
        let mut window = Self::default();
        for (height, records) in segments {
            for record in records {
                let keys = record.value().as_chunks().0;
                keys.iter().for_each(|key| window.prefetch_key(key));
                keys.iter().for_each(|&key| window.insert_key(key, height));
            }
            if let Some(segment) = window.close_segment() {
                window.finalize_segment(&segment);
            }
        }
        window
    }

    #[inline]
    pub fn compute_key(&self, sender: &PublicKey, id: &PaymentId) -> WindowKey {
        let (mut recent_keys, slot_index) = (self.recent_keys.borrow_mut(), self.get_recent_slot_index(id));
        let entry = recent_keys.entries.get(usize::from(recent_keys.slots[slot_index]));
        entry.filter(|entry| entry.1 == *id && entry.0 == *sender).map(|entry| entry.2).unwrap_or_else(|| {
            let key = create_window_key(sender, id);
            recent_keys.insert_key(slot_index, sender, id, key);
            key
        })
    }

    /// Prefetches what a look-up of the payment ids of `transactions` reads.
    pub fn prefetch_keys<'a>(&self, transactions: impl Iterator<Item = &'a Transaction>) {
        let mut ids = Vec::with_capacity(BATCH_OPERATION_COUNT);
        for batch in transactions.filter_map(Transaction::as_batch) {
            ids.extend(batch.payments.iter().map(|payment| (&batch.sender, payment.id)));
        }
        self.prefetch_ids(&ids);
    }

    /// Prefetches what a look-up or an insertion of each (sender, id) reads.
    pub fn prefetch_ids(&self, ids: &[(&PublicKey, PaymentId)]) {
        let mut recent_keys = self.recent_keys.borrow_mut();
        recent_keys.entries.clear();
        for ((sender, id), key) in ids.iter().zip(create_window_keys(ids)) {
            self.prefetch_key(&key);
            recent_keys.insert_key(self.get_recent_slot_index(id), sender, id, key);
        }
    }

    /// Returns the greatest height up to `max_height` at which `key` has an outcome. `max_height` is at least the final height.
    pub fn find_last_height(&self, key: &WindowKey, max_height: u64) -> Option<u64> {
        self.list_occurrences(key).map(|(_, height)| height).filter(|&height| height <= max_height).max()
    }

    /// Adds `key` to the block that is executing at `height`.
    pub fn insert_key(&mut self, key: WindowKey, height: u64) {
        let (shard_index, hash) = self.hash_key(&key);
        let short_serial = (self.first_open_serial + self.open_keys.len() as u64) as u32;
        if self.shards[shard_index].insert_unless_present(hash, short_serial).is_some() {
            self.shards[shard_index].insert_value(hash, short_serial);
            self.open_repeated_keys.push(key);
        }
        self.open_keys.push(key);
        self.open_height = height;
    }

    /// Ends the block that is executing. Returns its segment, unless that would be empty.
    pub fn close_segment(&mut self) -> Option<Arc<Segment>> {
        if self.open_keys.is_empty() {
            return None;
        }
        // Otherwise the next block's verdict would wait for that growth.
        self.shards.iter_mut().for_each(|shard| shard.grow_for_values(self.open_keys.len() * 3 / 2 / SHARD_COUNT));
        let create_record = |(keys, part_index): (&[WindowKey], u32)| {
            Record::new(&create_window_part_key(self.open_height, part_index), keys.as_flattened())
        };
        let segment = Arc::new(Segment {
            height: self.open_height,
            records: std::mem::take(&mut self.open_keys).chunks(KEYS_PER_RECORD).zip(0..).map(create_record).collect(),
            repeated_keys: std::mem::take(&mut self.open_repeated_keys),
        });
        self.append_segment(segment.clone());
        Some(segment)
    }

    pub fn push_segment(&mut self, segment: Arc<Segment>) {
        self.update_shards(self.first_open_serial, &segment, IndexTable::insert_value);
        self.append_segment(segment);
    }

    /// Removes the last segment, which must be tentative.
    pub fn pop_segment(&mut self) {
        let (first_serial, segment) = self.segments.pop_back().expect("a reverted block has its segment");
        self.unindex_segment(first_serial, &segment);
        self.first_open_serial = first_serial;
    }

    /// Removes the earlier occurrences of the keys of `segment` from the index, so that repeating an id slows no look-up.
    pub fn finalize_segment(&mut self, segment: &Segment) {
        for key in &segment.repeated_keys {
            let (shard_index, hash) = self.hash_key(key);
            let earlier = self.list_occurrences(key).find(|&(_, height)| height < segment.height);
            if let Some((short_serial, _)) = earlier {
                self.shards[shard_index].remove_value(hash, |&other| other == short_serial);
            }
        }
    }

    /// Removes the segments up to `max_height`, which must be final.
    pub fn prune_segments(&mut self, max_height: u64) {
        while self.segments.front().is_some_and(|(_, segment)| segment.height <= max_height)
            && let Some((first_serial, segment)) = self.segments.pop_front()
        {
            self.unindex_segment(first_serial, &segment);
        }
    }

    pub fn find_segment(&self, height: u64) -> Option<Arc<Segment>> {
        Some(self.segments[self.segments.binary_search_by_key(&height, |entry| entry.1.height).ok()?].1.clone())
    }

    fn append_segment(&mut self, segment: Arc<Segment>) {
        let first_serial = self.first_open_serial;
        self.first_open_serial += segment.list_parts().map(|keys| keys.len() as u64).sum::<u64>();
        self.segments.push_back((first_serial, segment));
    }

    /// Yields the short serial number and the height of each indexed occurrence of `key`.
    fn list_occurrences(&self, key: &WindowKey) -> impl Iterator<Item = (u32, u64)> {
        let (shard_index, hash) = self.hash_key(key);
        self.shards[shard_index].list_values(hash).filter_map(move |&short_serial| {
            let (stored_key, height) = self.resolve_serial(short_serial);
            (stored_key == key).then_some((short_serial, height))
        })
    }

    /// The window has fewer than 2^32 keys, so the low bits of a serial number determine it.
    fn resolve_serial(&self, short_serial: u32) -> (&WindowKey, u64) {
        let oldest_serial = self.segments.front().map_or(self.first_open_serial, |entry| entry.0);
        let serial = oldest_serial + u64::from(short_serial.wrapping_sub(oldest_serial as u32));
        if let Some(offset) = serial.checked_sub(self.first_open_serial) {
            return (&self.open_keys[offset as usize], self.open_height);
        }
        let (first_serial, segment) = &self.segments[self.segments.partition_point(|entry| entry.0 <= serial) - 1];
        (segment.get_key((serial - first_serial) as usize), segment.height)
    }

    fn unindex_segment(&mut self, first_serial: u64, segment: &Segment) {
        self.update_shards(first_serial, segment, |shard, hash, short_serial| {
            shard.remove_value(hash, |&other| other == short_serial);
        });
    }

    /// Calls `update` with the shard, the short hash and the short serial number of each key of `segment`.
    fn update_shards(&mut self, first_serial: u64, segment: &Segment, update: impl Fn(&mut IndexTable, u32, u32)) {
        let mut serials = first_serial..;
        for keys in segment.list_parts() {
            keys.iter().for_each(|key| self.prefetch_key(key));
            for (key, serial) in keys.iter().zip(&mut serials) {
                let (shard_index, hash) = self.hash_key(key);
                update(&mut self.shards[shard_index], hash, serial as u32);
            }
        }
    }

    #[inline]
    fn get_recent_slot_index(&self, id: &PaymentId) -> usize {
        self.hasher.hash_one(u128::from_le_bytes(id.0)) as usize % RECENT_SLOT_COUNT
    }

    #[inline]
    fn prefetch_key(&self, key: &WindowKey) {
        let (shard_index, hash) = self.hash_key(key);
        self.shards[shard_index].prefetch_slots(hash);
    }

    /// Returns a shard index and a short hash. The last shard gets 3/2 of the keys of the first, so they grow at different times.
    #[inline]
    fn hash_key(&self, key: &WindowKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(u128::from_le_bytes(*key));
        let fraction = hash >> 48;
        (((fraction * ((6 << 16) - fraction) / 5 * SHARD_COUNT as u64) >> 32) as usize, hash as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_key_is_indexed_once_while_the_short_serial_numbers_wrap() {
        let mut window = PaymentWindow { first_open_serial: u64::from(u32::MAX) - 20, ..PaymentWindow::default() };
        let create_key = |byte: u64| create_window_key(&PublicKey([7; 32]), &PaymentId([byte as u8; 16]));
        for height in 1..=40 {
            window.insert_key(create_key(0), height);
            window.insert_key(create_key(height), height);
            let segment = window.close_segment().unwrap();
            assert_eq!(window.find_last_height(&create_key(0), height - 1), Some(height - 1).filter(|_| height > 1));
            window.pop_segment();
            assert_eq!(window.find_last_height(&create_key(height), height), None);
            window.push_segment(segment.clone());
            window.finalize_segment(&segment);
            window.prune_segments(height.saturating_sub(5));
            assert!(window.list_occurrences(&create_key(0)).map(|entry| entry.1).eq([height]));
            for earlier in 1..=height {
                let expected = (earlier + 5 > height).then_some(earlier);
                assert_eq!(window.find_last_height(&create_key(earlier), height), expected);
            }
        }
    }
}

//! Finds the position of an item in a queue by its id, in one cache line.
//!
//! A standard hash map takes two dependent cache misses per look-up, and two more to remove the item. Here a slot becomes
//! free once the queue has passed its position, without being touched. See `journal/network-cpu.md`.

use std::{hash::BuildHasher, hint::black_box, ops::Range};

use foldhash::{HashMap, fast::RandomState};

use crate::wire::batch::ItemId;

const MIN_BUCKET_COUNT: usize = 64;
/// The highest mean number of items per bucket. Under 1% of the items then overflow.
const MAX_LOAD: usize = 3;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// Zero in a slot that was never used.
    tags: [u32; 8],
    /// Modulo 2^32.
    positions: [u32; 8],
}

pub struct PositionIndex {
    /// Their number is a power of two.
    buckets: Vec<Bucket>,
    /// The positions of the items whose bucket was full.
    overflow: HashMap<ItemId, u64>,
    hasher: RandomState,
}

impl PositionIndex {
    /// Returns an empty index for up to `item_count` items.
    pub fn new(item_count: usize) -> Self {
        let buckets = vec![Bucket::default(); item_count.div_ceil(MAX_LOAD).next_power_of_two().max(MIN_BUCKET_COUNT)];
        Self { buckets, overflow: HashMap::default(), hasher: RandomState::default() }
    }

    pub fn get_capacity(&self) -> usize {
        MAX_LOAD * self.buckets.len()
    }

    /// Returns the index of the bucket, and the tag.
    fn locate_id(&self, id: ItemId) -> (usize, u32) {
        let hash = self.hasher.hash_one(id);
        (hash as usize & (self.buckets.len() - 1), (hash >> 32) as u32 | 1)
    }

    /// Loads the buckets of `ids` into the CPU's cache. No branch depends on a load, so the misses overlap.
    pub fn prefetch_buckets(&self, ids: &[ItemId]) {
        black_box(ids.iter().fold(0, |sum, &id| sum ^ self.buckets[self.locate_id(id).0].tags[0]));
    }

    /// Returns the first offset from `queue.start` that `has_id` accepts, among those that may have `id`.
    pub fn find_offset(&self, id: ItemId, queue: Range<u64>, has_id: impl Fn(usize) -> bool) -> Option<usize> {
        let (index, tag) = self.locate_id(id);
        let bucket = &self.buckets[index];
        let mut matches = bucket.tags.iter().rfold(0_u32, |mask, other| mask << 1 | u32::from(*other == tag));
        while matches != 0 {
            let offset = bucket.positions[matches.trailing_zeros() as usize].wrapping_sub(queue.start as u32);
            if u64::from(offset) < queue.end - queue.start && has_id(offset as usize) {
                return Some(offset as usize);
            }
            matches &= matches - 1;
        }
        self.overflow.get(&id).map(|position| (position - queue.start) as usize)
    }

    /// Records that the item at `queue.end` has `id`, which no item in `queue` has.
    pub fn insert_id(&mut self, id: ItemId, queue: Range<u64>) {
        let (index, tag) = self.locate_id(id);
        let bucket = &mut self.buckets[index];
        let free_slots = bucket.tags.iter().zip(bucket.positions).rfold(0_u32, |mask, (tag, position)| {
            let has_left = position.wrapping_sub(queue.start as u32) >= (queue.end - queue.start) as u32;
            mask << 1 | u32::from((*tag == 0) | has_left)
        });
        if free_slots == 0 {
            self.overflow.insert(id, queue.end);
        } else {
            let slot = free_slots.trailing_zeros() as usize;
            (bucket.tags[slot], bucket.positions[slot]) = (tag, queue.end as u32);
        }
    }

    /// Follows the removal of the queue's first item.
    pub fn remove_id(&mut self, id: ItemId) {
        if !self.overflow.is_empty() {
            self.overflow.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn finds_exactly_the_queued_ids_with_full_buckets_and_positions_beyond_32_bits() {
        let (mut index, mut rng) = (PositionIndex::new(0), StdRng::seed_from_u64(1));
        let (mut ids, mut start, mut max_overflow_count) = (VecDeque::new(), u64::from(u32::MAX) - 5000, 0);
        for _ in 0..30_000 {
            let (id, queue) = (rng.random_range(0..2000), start..start + ids.len() as u64);
            let expected = ids.iter().position(|other| *other == id);
            assert_eq!(index.find_offset(id, queue.clone(), |offset| ids[offset] == id), expected);
            if expected.is_none() {
                index.insert_id(id, queue);
                ids.push_back(id);
            }
            if ids.len() > 3 * index.get_capacity() {
                index.remove_id(ids.pop_front().unwrap());
                start += 1;
            }
            max_overflow_count = max_overflow_count.max(index.overflow.len());
        }
        assert!((1..=3 * index.get_capacity()).contains(&max_overflow_count), "{max_overflow_count}");
    }
}

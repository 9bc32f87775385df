//! Finds the position of an item in a queue by its id, in one cache line.
//!
//! A standard hash map takes two dependent cache misses per look-up, and two more to remove the item. Here a slot becomes
//! free once the queue has passed its position, without being touched. See `journal/network-cpu.md`.

use std::{hash::BuildHasher, hint::black_box, ops::Range};

use foldhash::{HashMap, quality::RandomState};

use crate::wire::batch::ItemId;

const MIN_BUCKET_COUNT: usize = 64;
/// The highest mean number of items per bucket. Under 1% of the items then overflow.
const MAX_LOAD: usize = 3;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// The hash of each id, or zero in an empty slot.
    tags: [u32; 8],
    /// Modulo 2^32.
    positions: [u32; 8],
}

pub struct PositionIndex {
    buckets: Vec<Bucket>,
    /// The positions of the items whose bucket was full.
    overflow: HashMap<ItemId, u64>,
    hasher: RandomState,
}

fn select_bucket(tag: u32, bucket_count: usize) -> usize {
    ((u64::from(tag) * bucket_count as u64) >> 32) as usize
}

impl PositionIndex {
    pub fn new() -> Self {
        let buckets = vec![Bucket::default(); MIN_BUCKET_COUNT];
        Self { buckets, overflow: HashMap::default(), hasher: RandomState::default() }
    }

    /// Doubles the buckets if `queue` has filled them. Each splits in two by its tags, so no item is loaded.
    pub fn reserve_slot(&mut self, queue: Range<u64>) {
        if ((queue.end - queue.start) as usize) < MAX_LOAD * self.buckets.len() {
            return;
        }
        let bucket_count = 2 * self.buckets.len();
        let split_bucket = |(index, bucket): (usize, &Bucket)| {
            [2 * index, 2 * index + 1].map(|index| Bucket {
                tags: bucket.tags.map(|tag| if select_bucket(tag, bucket_count) == index { tag } else { 0 }),
                positions: bucket.positions,
            })
        };
        self.buckets = self.buckets.iter().enumerate().flat_map(split_bucket).collect();
    }

    /// Returns the index of the bucket, and the tag.
    fn locate_id(&self, id: ItemId) -> (usize, u32) {
        let tag = (self.hasher.hash_one(id) >> 32) as u32 | 1;
        (select_bucket(tag, self.buckets.len()), tag)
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
    fn finds_exactly_the_queued_ids_across_full_buckets_growth_and_positions_beyond_32_bits() {
        let (mut index, mut rng) = (PositionIndex::new(), StdRng::seed_from_u64(1));
        let (mut ids, mut start, mut max_overflow_count) = (VecDeque::new(), u64::from(u32::MAX) - 5000, 0);
        for step in 0..30_000 {
            let (id, queue) = (rng.random_range(0..2000), start..start + ids.len() as u64);
            let expected = ids.iter().position(|other| *other == id);
            assert_eq!(index.find_offset(id, queue.clone(), |offset| ids[offset] == id), expected);
            if expected.is_none() {
                if step > 20_000 {
                    index.reserve_slot(queue.clone());
                }
                index.insert_id(id, queue);
                ids.push_back(id);
            }
            if ids.len() > 600 {
                index.remove_id(ids.pop_front().unwrap());
                start += 1;
            }
            max_overflow_count = max_overflow_count.max(index.overflow.len());
        }
        assert!(max_overflow_count > 0 && index.overflow.len() < 60, "{max_overflow_count}, {}", index.overflow.len());
    }
}

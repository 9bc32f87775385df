//! An ordered map from `u32` to `u32` that takes at most about 11 bytes per entry, in any insertion order.
//!
//! A `BTreeMap` takes 25 after ascending insertions, because its nodes stay half empty. Here a leaf allocates by its length.

use std::ops::RangeInclusive;

/// Bounds the bytes that one insertion moves.
const MAX_LEAF_LENGTH: usize = 128;

type Entry = (u32, u32);

struct Leaf {
    /// At most the keys of this leaf, and above those of earlier leaves. 0 in the first leaf.
    lower_bound: u32,
    /// Sorted by key.
    entries: Vec<Entry>,
}

impl Leaf {
    fn search_key(&self, key: u32) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&key, |entry| entry.0)
    }
}

#[derive(Default)]
pub struct CompactMap {
    leaves: Vec<Leaf>,
}

/// Like [`Vec::insert`], but the capacity takes four steps to double, as do the size classes of the allocator.
fn insert_compactly<T>(values: &mut Vec<T>, index: usize, value: T) {
    if values.len() == values.capacity() {
        values.reserve_exact(((values.len() + 1).next_power_of_two() / 8).max(1));
    }
    values.insert(index, value);
}

impl CompactMap {
    /// Returns 0 if there is no leaf.
    fn find_leaf_index(&self, key: u32) -> usize {
        self.leaves.partition_point(|leaf| leaf.lower_bound <= key).saturating_sub(1)
    }

    pub fn find_value(&self, key: u32) -> Option<u32> {
        let leaf = self.leaves.get(self.find_leaf_index(key))?;
        Some(leaf.entries[leaf.search_key(key).ok()?].1)
    }

    /// Yields the values of `keys`, by ascending key.
    pub fn list_values(&self, keys: RangeInclusive<u32>) -> impl Iterator<Item = u32> {
        let (first_key, last_key) = keys.into_inner();
        let entries = self.leaves[self.find_leaf_index(first_key)..].iter().flat_map(|leaf| &leaf.entries);
        let entries = entries.skip_while(move |entry| entry.0 < first_key);
        entries.take_while(move |entry| entry.0 <= last_key).map(|entry| entry.1)
    }

    /// Replaces any previous value of `key`.
    pub fn insert_entry(&mut self, key: u32, value: u32) {
        if self.leaves.is_empty() {
            self.leaves = vec![Leaf { lower_bound: 0, entries: Vec::new() }];
        }
        let leaf_index = self.find_leaf_index(key);
        let leaf = &mut self.leaves[leaf_index];
        match leaf.search_key(key) {
            Ok(index) => leaf.entries[index].1 = value,
            Err(index) => insert_compactly(&mut leaf.entries, index, (key, value)),
        }
        if leaf.entries.len() == MAX_LEAF_LENGTH {
            // Both halves are copied, because the allocator may ignore a request to shrink an allocation by half.
            let (lower_half, upper_half) = leaf.entries.split_at(MAX_LEAF_LENGTH / 2);
            let next_leaf = Leaf { lower_bound: upper_half[0].0, entries: upper_half.to_vec() };
            leaf.entries = lower_half.to_vec();
            insert_compactly(&mut self.leaves, leaf_index + 1, next_leaf);
        }
    }

    /// Also releases the entry's memory, so that discarded blocks leave no allocations behind.
    pub fn remove_entry(&mut self, key: u32) {
        let leaf_index = self.find_leaf_index(key);
        let Some(leaf) = self.leaves.get_mut(leaf_index) else { return };
        let Ok(index) = leaf.search_key(key) else { return };
        leaf.entries = [&leaf.entries[..index], &leaf.entries[index + 1..]].concat();
        if leaf.entries.is_empty() && leaf_index > 0 {
            self.leaves.remove(leaf_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn compact_map_equals_btree_map_through_growth_and_removal() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (CompactMap::default(), BTreeMap::new());
        for insertion_probability in [0.0, 0.9, 0.0, 0.0, 0.5, 1.0, 0.1] {
            for value in 0..4_000 {
                let key = rng.random_range(0..1_000);
                if rng.random_bool(insertion_probability) {
                    map.insert_entry(key, value);
                    expected.insert(key, value);
                } else {
                    map.remove_entry(key);
                    expected.remove(&key);
                }
                let key = rng.random_range(0..1_000);
                assert_eq!(map.find_value(key), expected.get(&key).copied());
                assert!(map.list_values(key..=key + 200).eq(expected.range(key..=key + 200).map(|entry| *entry.1)));
            }
        }
    }
}

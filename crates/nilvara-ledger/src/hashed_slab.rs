//! Values with stable indexes, which are found by a 32-bit hash. Several values may have the same key.
//!
//! The hash table holds 8 bytes per value, so it mostly stays in the cache, and grows without reading the values.

use std::ops::{Index, IndexMut};

use hashbrown::HashTable;
use slab::Slab;

/// A hash table of indexes, each stored with its hash.
#[derive(Default)]
pub struct IndexTable(HashTable<(u32, u32)>);

/// Repeats `hash`, because [`HashTable`] uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl IndexTable {
    /// Yields the indexes with `hash`, in no order.
    pub fn list_indexes(&self, hash: u32) -> impl Iterator<Item = u32> {
        self.0.iter_hash(widen_hash(hash)).filter(move |entry| entry.0 == hash).map(|entry| entry.1)
    }

    pub fn insert_index(&mut self, hash: u32, index: u32) {
        self.0.insert_unique(widen_hash(hash), (hash, index), |entry| widen_hash(entry.0));
    }

    pub fn remove_index(&mut self, hash: u32, index: u32) {
        let was_present = self.remove_index_if_present(hash, index);
        assert!(was_present, "an index is removed with the hash that it was inserted with");
    }

    pub fn remove_index_if_present(&mut self, hash: u32, index: u32) -> bool {
        self.0.find_entry(widen_hash(hash), |entry| *entry == (hash, index)).map(|entry| entry.remove()).is_ok()
    }
}

pub struct HashedSlab<T> {
    values: Slab<T>,
    table: IndexTable,
}

impl<T> Default for HashedSlab<T> {
    fn default() -> Self {
        Self { values: Slab::new(), table: IndexTable::default() }
    }
}

impl<T> HashedSlab<T> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn list_values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().map(|entry| entry.1)
    }

    pub fn list_indexes(&self, hash: u32) -> impl Iterator<Item = u32> {
        self.table.list_indexes(hash)
    }

    pub fn insert_value(&mut self, hash: u32, value: T) -> u32 {
        let index = u32::try_from(self.values.insert(value)).expect("a slab has fewer than 2^32 values");
        self.table.insert_index(hash, index);
        index
    }

    pub fn remove_value(&mut self, hash: u32, index: u32) -> T {
        self.table.remove_index(hash, index);
        self.values.remove(index as usize)
    }
}

impl<T> Index<u32> for HashedSlab<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.values[index as usize]
    }
}

impl<T> IndexMut<u32> for HashedSlab<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.values[index as usize]
    }
}

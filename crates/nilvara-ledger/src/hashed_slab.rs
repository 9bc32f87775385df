//! Values with stable indexes, which are found by a 32-bit hash. Several values may have the same key.
//!
//! The hash table has 8 bytes per slot, and grows without reading the values.

use std::ops::{Index, IndexMut};

use nilvara_state::{ProbingTable, prefetch_value};

/// An insertion prefetches the vacancy that this many insertions later will fill.
const PREFETCH_DISTANCE: usize = 4;

/// A hash table of indexes.
pub type IndexTable = ProbingTable<u32>;

pub struct HashedSlab<T> {
    values: Vec<Option<T>>,
    /// A list through the vacancies themselves would cost a cache miss per insertion.
    vacant_indexes: Vec<u32>,
    table: IndexTable,
}

impl<T> Default for HashedSlab<T> {
    fn default() -> Self {
        Self { values: Vec::new(), vacant_indexes: Vec::new(), table: IndexTable::default() }
    }
}

impl<T> HashedSlab<T> {
    pub fn len(&self) -> usize {
        self.table.count_values()
    }

    pub fn get_value(&self, index: u32) -> Option<&T> {
        self.values[index as usize].as_ref()
    }

    pub fn list_values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().flatten()
    }

    /// Yields the indexes with `hash`, in no order.
    #[inline]
    pub fn list_indexes(&self, hash: u32) -> impl Iterator<Item = u32> {
        self.table.list_values(hash).copied()
    }

    /// The step before [`Self::prefetch_value`].
    #[inline]
    pub fn prefetch_slots(&self, hash: u32) {
        self.table.prefetch_slots(hash);
    }

    /// Prefetches the first value with `hash`, and returns its index.
    #[inline]
    pub fn prefetch_value(&self, hash: u32) -> Option<u32> {
        self.list_indexes(hash).next().inspect(|&index| prefetch_value(&self.values[index as usize]))
    }

    pub fn insert_value(&mut self, hash: u32, value: T) -> u32 {
        if let Some(&index) = self.vacant_indexes.iter().nth_back(PREFETCH_DISTANCE) {
            prefetch_value(&self.values[index as usize]);
        }
        let index = self.vacant_indexes.pop().unwrap_or_else(|| {
            self.values.push(None);
            u32::try_from(self.values.len() - 1).expect("a slab has fewer than 2^32 values")
        });
        self.values[index as usize] = Some(value);
        self.table.insert_value(hash, index);
        index
    }

    pub fn remove_value(&mut self, hash: u32, index: u32) -> T {
        self.table.remove_value(hash, |&other| other == index).expect("a value keeps the hash of its insertion");
        self.vacant_indexes.push(index);
        self.values[index as usize].take().expect("the table has only the indexes of values")
    }
}

impl<T> Index<u32> for HashedSlab<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        self.get_value(index).expect("an index is not used after its removal")
    }
}

impl<T> IndexMut<u32> for HashedSlab<T> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.values[index as usize].as_mut().expect("an index is not used after its removal")
    }
}

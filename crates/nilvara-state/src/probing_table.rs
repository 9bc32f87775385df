//! A hash table with linear probing. The address of a value follows from its hash alone, so it can be
//! [prefetched](crate::memory_prefetch), which the standard library's table does not allow.

use std::num::NonZeroU32;

use crate::memory_prefetch::prefetch_bytes;

const MIN_SLOT_COUNT: usize = 8;

type Slot<T> = Option<(NonZeroU32, T)>;

/// Values under 32-bit hashes, which no attacker may be able to predict. A few values may have the same hash.
#[derive(Clone)]
pub struct ProbingTable<T> {
    /// At most 3/4 are occupied.
    slots: Box<[Slot<T>]>,
    length: usize,
}

impl<T> Default for ProbingTable<T> {
    fn default() -> Self {
        Self { slots: Box::default(), length: 0 }
    }
}

#[inline]
fn normalize_hash(hash: u32) -> NonZeroU32 {
    NonZeroU32::new(hash).unwrap_or(NonZeroU32::MIN)
}

impl<T> ProbingTable<T> {
    pub fn count_values(&self) -> usize {
        self.length
    }

    pub fn list_all_values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten().map(|slot| &slot.1)
    }

    /// Prefetches the slots that an operation with `hash` is likely to read.
    #[inline]
    pub fn prefetch_slots(&self, hash: u32) {
        let first_slot = self.slots.as_ptr().wrapping_add(self.get_first_index(normalize_hash(hash)));
        prefetch_bytes(first_slot.cast(), 40 + 3 * size_of::<Slot<T>>());
    }

    /// Yields the values with `hash`, in no order.
    #[inline]
    pub fn list_values(&self, hash: u32) -> impl Iterator<Item = &T> {
        self.list_matches(hash).map(|(_, value)| value)
    }

    #[inline]
    pub fn find_value_mut(&mut self, hash: u32, is_match: impl FnMut(&T) -> bool) -> Option<&mut T> {
        let index = self.find_index(hash, is_match)?;
        self.slots[index].as_mut().map(|slot| &mut slot.1)
    }

    #[inline]
    pub fn insert_value(&mut self, hash: u32, value: T) {
        self.grow_for_values(1);
        self.fill_slot(normalize_hash(hash), value);
    }

    /// Replaces and returns the first value with `hash` for which `is_match` holds, or else inserts `value`.
    #[inline]
    pub fn replace_value(&mut self, hash: u32, value: T, is_match: impl FnMut(&T) -> bool) -> Option<T> {
        let index = self.find_match_or_vacancy(normalize_hash(hash), is_match);
        let replaced = self.slots[index].replace((normalize_hash(hash), value));
        self.length += usize::from(replaced.is_none());
        replaced.map(|slot| slot.1)
    }

    /// Returns the first value with `hash`, or else inserts `value`.
    #[inline]
    pub fn insert_unless_present(&mut self, hash: u32, value: T) -> Option<&T> {
        let index = self.find_match_or_vacancy(normalize_hash(hash), |_| true);
        match &mut self.slots[index] {
            Some(slot) => Some(&slot.1),
            vacancy => {
                *vacancy = Some((normalize_hash(hash), value));
                self.length += 1;
                None
            }
        }
    }

    /// Grows by half now, if `count` more values would make it grow.
    #[inline]
    pub fn grow_for_values(&mut self, count: usize) {
        if 4 * (self.length + count) > 3 * self.slots.len() {
            self.rebuild_slots(self.slots.len() + self.slots.len() / 2, |_| true);
        }
    }

    /// Keeps half of the slots free for `count` more values, which shortens the probe sequences of a table that can afford it.
    pub fn reserve_values(&mut self, count: usize) {
        if 2 * (self.length + count) > self.slots.len() {
            self.rebuild_slots(4 * (self.length + count), |_| true);
        }
    }

    /// Removes the first value with `hash` for which `is_match` holds.
    #[inline]
    pub fn remove_value(&mut self, hash: u32, is_match: impl FnMut(&T) -> bool) -> Option<T> {
        let mut free_index = self.find_index(hash, is_match)?;
        let (removed, mut index) = (self.slots[free_index].take(), self.get_next_index(free_index));
        // Moves each later value whose probe sequence crosses the free slot. The distances wrap around the table's end.
        while let Some((hash, _)) = self.slots[index] {
            if index.wrapping_sub(self.get_first_index(hash)) >= index.wrapping_sub(free_index) {
                self.slots[free_index] = self.slots[index].take();
                free_index = index;
            }
            index = self.get_next_index(index);
        }
        self.length -= 1;
        removed.map(|slot| slot.1)
    }

    pub fn retain_values(&mut self, is_retained: impl FnMut(&T) -> bool) {
        self.rebuild_slots(self.slots.len(), is_retained);
    }

    /// Frees memory if the table is far larger than it has to be for `value_count` values.
    pub fn shrink_slots(&mut self, value_count: usize) {
        let slot_count = 2 * value_count.max(self.length);
        if self.slots.len() > 8 * slot_count {
            self.rebuild_slots(slot_count, |_| true);
        }
    }

    #[inline]
    fn find_match_or_vacancy(&mut self, hash: NonZeroU32, mut is_match: impl FnMut(&T) -> bool) -> usize {
        self.grow_for_values(1);
        let mut index = self.get_first_index(hash);
        while self.slots[index].as_ref().is_some_and(|slot| slot.0 != hash || !is_match(&slot.1)) {
            index = self.get_next_index(index);
        }
        index
    }

    fn with_slot_count(slot_count: usize) -> Self {
        Self { slots: std::iter::repeat_with(|| None).take(slot_count.max(MIN_SLOT_COUNT)).collect(), length: 0 }
    }

    /// The slots are nearly in the order of the hashes, so this reads and writes sequentially.
    #[inline(never)]
    fn rebuild_slots(&mut self, slot_count: usize, mut is_retained: impl FnMut(&T) -> bool) {
        let old_slots = std::mem::replace(self, Self::with_slot_count(slot_count)).slots;
        for (hash, value) in old_slots.into_iter().flatten().filter(|slot| is_retained(&slot.1)) {
            self.fill_slot(hash, value);
        }
    }

    #[inline]
    fn fill_slot(&mut self, hash: NonZeroU32, value: T) {
        let mut index = self.get_first_index(hash);
        while self.slots[index].is_some() {
            index = self.get_next_index(index);
        }
        self.slots[index] = Some((hash, value));
        self.length += 1;
    }

    #[inline]
    fn find_index(&self, hash: u32, mut is_match: impl FnMut(&T) -> bool) -> Option<usize> {
        self.list_matches(hash).find(|(_, value)| is_match(value)).map(|(index, _)| index)
    }

    #[inline]
    fn list_matches(&self, hash: u32) -> impl Iterator<Item = (usize, &T)> {
        let hash = normalize_hash(hash);
        let mut next_index = self.get_first_index(hash);
        std::iter::from_fn(move || {
            loop {
                let (index, slot) = (next_index, self.slots.get(next_index)?.as_ref()?);
                next_index = self.get_next_index(index);
                if slot.0 == hash {
                    return Some((index, &slot.1));
                }
            }
        })
    }

    #[inline]
    fn get_first_index(&self, hash: NonZeroU32) -> usize {
        (u64::from(hash.get()).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        Some(index.wrapping_add(1)).filter(|&next_index| next_index < self.slots.len()).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The hashes collide, include 0, and cluster at both ends, so that probe sequences wrap.
    #[test]
    fn the_table_matches_a_set() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let compute_hash = |value: u32| (value / 2).wrapping_sub(60).wrapping_mul(0x0080_0000);
        let (mut table, mut expected) = (ProbingTable::default(), BTreeSet::new());
        for step in 0..20_000 {
            let value = rng.random_range(0..200);
            let removed = table.remove_value(compute_hash(value), |&other| other == value);
            assert_eq!(removed, expected.take(&value));
            if rng.random_bool(if step / 2_000 % 2 == 0 { 0.8 } else { 0.01 }) {
                table.insert_value(compute_hash(value), value);
                expected.insert(value);
            }
            table.shrink_slots(0);
            if step % 700 == 0 {
                table.retain_values(|value| value % 3 != 0);
                expected.retain(|value| value % 3 != 0);
            }
            assert_eq!(table.count_values(), expected.len());
            assert!(expected.iter().all(|value| table.list_values(compute_hash(*value)).any(|other| other == value)));
        }
    }
}

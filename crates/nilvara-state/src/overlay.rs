//! The records that the tentative blocks of one branch have changed. A read costs one look-up at any branch length.

use std::{collections::VecDeque, hash::BuildHasher, sync::Arc};

use foldhash::quality::RandomState;

use crate::{Change, ChangeList, Key, ProbingTable, Record, record::PREFETCH_COUNT};

struct Entry {
    /// At the tip.
    record: Record,
    /// The number of applied changes to the record.
    change_count: u32,
}

#[derive(Default)]
pub struct Overlay {
    entries: ProbingTable<Entry>,
    hasher: RandomState,
    /// The applied lists, oldest first.
    pub(crate) branch: VecDeque<Arc<ChangeList>>,
}

impl Overlay {
    /// Returns `None` if the record at the tip is the final one.
    #[inline]
    pub fn find_record(&self, key: &Key) -> Option<&Record> {
        self.find_by_hash(self.hash_key(key.as_bytes()), key)
    }

    /// Like [`Self::find_record`] for each of `keys`, whose cache misses overlap.
    pub fn find_records(&self, keys: &[Key]) -> Vec<Option<&Record>> {
        let hashes = self.prefetch_entries(keys.iter().map(Key::as_bytes));
        hashes.into_iter().zip(keys).map(|(hash, key)| self.find_by_hash(hash, key)).collect()
    }

    /// Moves the tip past `list`.
    pub fn apply_changes(&mut self, list: &Arc<ChangeList>) {
        self.branch.push_back(list.clone());
        self.update_entries(list.changes.chunks(PREFETCH_COUNT), |entries, hash, Change { new, .. }| {
            if let Some(entry) = entries.find_value_mut(hash, |entry| entry.record.has_same_key(new)) {
                *entry = Entry { record: new.clone(), change_count: entry.change_count + 1 };
            } else {
                entries.insert_value(hash, Entry { record: new.clone(), change_count: 1 });
            }
        });
    }

    /// Moves the tip before `list`, which is the newest applied list.
    pub fn revert_changes(&mut self, list: &Arc<ChangeList>) {
        assert!(self.branch.pop_back().is_some_and(|newest| Arc::ptr_eq(&newest, list)));
        self.update_entries(list.changes.chunks(PREFETCH_COUNT), |entries, hash, change| {
            if let Some(entry) = release_change(entries, hash, change) {
                entry.record = change.old.clone();
            }
        });
    }

    /// Removes `list`, which is the oldest applied list and has become final.
    pub fn finalize_changes(&mut self, list: &Arc<ChangeList>) {
        assert!(self.branch.pop_front().is_some_and(|oldest| Arc::ptr_eq(&oldest, list)));
        self.update_entries(list.changes.chunks(PREFETCH_COUNT), |entries, hash, change| {
            release_change(entries, hash, change);
        });
        // A long stall leaves a large table.
        self.entries.shrink_slots((self.entries.count_values() + list.changes.len()).max(1 << 15));
    }

    #[inline]
    fn hash_key(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    fn find_by_hash(&self, hash: u32, key: &Key) -> Option<&Record> {
        self.entries.list_values(hash).map(|entry| &entry.record).find(|record| record.key_bytes() == key.as_bytes())
    }

    /// Returns the hashes of `keys`.
    fn prefetch_entries<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Vec<u32> {
        let hashes = Vec::from_iter(keys.map(|key| self.hash_key(key)));
        hashes.iter().for_each(|&hash| self.entries.prefetch_slots(hash));
        hashes
            .iter()
            .filter_map(|&hash| self.entries.list_values(hash).next())
            .for_each(|entry| entry.record.prefetch_bytes());
        hashes
    }

    fn update_entries<'a>(
        &mut self,
        chunks: impl Iterator<Item = &'a [Change]>,
        update: impl Fn(&mut ProbingTable<Entry>, u32, &Change),
    ) {
        for changes in chunks {
            changes.iter().for_each(Change::prefetch_records);
            let hashes = self.prefetch_entries(changes.iter().map(|change| change.new.key_bytes()));
            hashes.into_iter().zip(changes).for_each(|(hash, change)| update(&mut self.entries, hash, change));
        }
    }
}

/// Returns the entry of `change` if other applied changes remain in it.
#[inline]
fn release_change<'a>(entries: &'a mut ProbingTable<Entry>, hash: u32, change: &Change) -> Option<&'a mut Entry> {
    let is_match = |entry: &Entry| entry.record.has_same_key(&change.new);
    if entries.remove_value(hash, |entry| entry.change_count == 1 && is_match(entry)).is_some() {
        return None;
    }
    let entry = entries.find_value_mut(hash, is_match).expect("the changes of a list on the branch are applied");
    entry.change_count -= 1;
    Some(entry)
}

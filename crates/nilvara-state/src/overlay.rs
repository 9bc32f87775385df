//! The records that the tentative blocks of one branch have changed. A read costs one look-up at any branch length.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::{HashTable, hash_table::OccupiedEntry};

use crate::{Change, Key, Record};

struct Entry {
    hash: u64,
    /// From the final record to that at the tip.
    change: Change,
    /// The number of applied changes to the record.
    change_count: u32,
}

/// Each list of changes belongs to one block.
#[derive(Default)]
pub struct Overlay {
    entries: HashTable<Entry>,
    hasher: RandomState,
}

impl Overlay {
    /// Returns `None` if the record at the tip is the final one.
    #[inline]
    pub fn find_record(&self, key: &Key) -> Option<&Record> {
        let (key, hash) = (key.as_bytes(), self.hasher.hash_one(key.as_bytes()));
        let entry = self.entries.find(hash, |entry| entry.hash == hash && entry.change.new.key_bytes() == key)?;
        Some(&entry.change.new)
    }

    /// Moves the tip to a child.
    pub fn apply_changes(&mut self, changes: &[Change]) {
        for change in changes {
            let (key, hash) = (change.new.key_bytes(), self.hasher.hash_one(change.new.key_bytes()));
            let is_match = |entry: &Entry| entry.hash == hash && entry.change.new.key_bytes() == key;
            (self.entries.entry(hash, is_match, |entry| entry.hash))
                .and_modify(|entry| {
                    (entry.change.new, entry.change_count) = (change.new.clone(), entry.change_count + 1)
                })
                .or_insert_with(|| Entry { hash, change: change.clone(), change_count: 1 });
        }
    }

    /// Moves the tip, which has `changes`, to its parent.
    pub fn revert_changes(&mut self, changes: &[Change]) {
        self.release_changes(changes.iter().rev(), |net_change, change| net_change.new = change.old.clone());
    }

    /// Removes the lowest block, whose `changes` have become final.
    pub fn finalize_changes(&mut self, changes: &[Change]) {
        self.release_changes(changes.iter(), |net_change, change| net_change.old = change.new.clone());
        // A long stall leaves a large table.
        if self.entries.capacity() > 16 * (self.entries.len() + changes.len()).max(1 << 14) {
            self.entries.shrink_to_fit(|entry| entry.hash);
        }
    }

    /// Yields the differences between the final records and those at the tip.
    pub(crate) fn list_changes(&self) -> impl Iterator<Item = &Change> {
        self.entries.iter().map(|entry| &entry.change)
    }

    fn release_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a Change>,
        update: impl Fn(&mut Change, &Change),
    ) {
        for change in changes {
            let mut entry = self.get_entry(change.new.key_bytes());
            entry.get_mut().change_count -= 1;
            if entry.get().change_count == 0 {
                entry.remove();
            } else {
                update(&mut entry.get_mut().change, change);
            }
        }
    }

    fn get_entry(&mut self, key: &[u8]) -> OccupiedEntry<'_, Entry> {
        let hash = self.hasher.hash_one(key);
        let entry = self.entries.find_entry(hash, |entry| entry.hash == hash && entry.change.new.key_bytes() == key);
        entry.ok().expect("the changes of a block on the branch are applied")
    }
}

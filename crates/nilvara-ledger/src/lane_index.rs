//! An insert-only hash table from a lane's hash to its cell, with linear probing. It takes 9 to 12 bytes per lane.
//!
//! It grows by a quarter, because a table that doubles takes up to 21.

use crate::tables::CellIndex;

type Entry = (u32, CellIndex);

const EMPTY_ENTRY: Entry = (0, CellIndex::MAX);

/// Holds (hash, cell) pairs. At most 7/8 of the entries are used.
pub struct LaneHashTable {
    entries: Vec<Entry>,
    length: usize,
}

impl Default for LaneHashTable {
    fn default() -> Self {
        Self { entries: vec![EMPTY_ENTRY; 16], length: 0 }
    }
}

impl LaneHashTable {
    /// Yields each entry index once, starting where a search for `hash` starts.
    fn list_probe_indexes(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let first_index = ((u128::from(hash) * self.entries.len() as u128) >> 32) as usize;
        (first_index..self.entries.len()).chain(0..first_index)
    }

    /// Yields the cells with `hash`, in no order.
    pub fn list_cells(&self, hash: u32) -> impl Iterator<Item = CellIndex> {
        let entries = self.list_probe_indexes(hash).map(|index| self.entries[index]);
        entries.take_while(|entry| *entry != EMPTY_ENTRY).filter(move |entry| entry.0 == hash).map(|entry| entry.1)
    }

    pub fn insert_cell(&mut self, hash: u32, cell: CellIndex) {
        self.length += 1;
        if 8 * self.length > 7 * self.entries.len() {
            let new_entries = vec![EMPTY_ENTRY; self.entries.len() * 5 / 4];
            let old_entries = std::mem::replace(&mut self.entries, new_entries);
            old_entries.into_iter().filter(|entry| *entry != EMPTY_ENTRY).for_each(|entry| self.store_entry(entry));
        }
        self.store_entry((hash, cell));
    }

    fn store_entry(&mut self, entry: Entry) {
        let index = self.list_probe_indexes(entry.0).find(|&index| self.entries[index] == EMPTY_ENTRY);
        self.entries[index.expect("at least 1/8 of the entries are empty")] = entry;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_cells_stay_reachable_through_growth() {
        let (mut table, compute_hash) = (LaneHashTable::default(), |cell: u32| u32::MAX - ((cell % 50) << 26));
        for cell_count in 0..400 {
            for first_cell in 0..50 {
                let mut cells = Vec::from_iter(table.list_cells(compute_hash(first_cell)));
                cells.sort_unstable();
                assert_eq!(cells, Vec::from_iter((first_cell..cell_count).step_by(50)));
            }
            table.insert_cell(compute_hash(cell_count), cell_count);
        }
    }
}

//! A cell holds one [`Field`] of an account: its final value, and its difference at the tip if there is one.

use std::{
    hint::black_box,
    sync::atomic::{AtomicU16, Ordering::Relaxed},
};

use crate::{
    rows::Rows,
    tables::{AccountIndex, CellIndex, CellKey, Field},
};

const INDEX_BITS: u32 = 14;
const INDEX_MASK: u16 = (1 << INDEX_BITS) - 1;
/// This many consecutive cells share one list of differences, so an index into it fits in [`INDEX_BITS`].
const SHARD_CELL_COUNT: usize = 1 << (INDEX_BITS - 1);
/// Compaction scans the cells of a shard, so it waits until this many indexes are free.
const MIN_COMPACTED_INDEX_COUNT: usize = SHARD_CELL_COUNT / 16;
const PREFETCH_BATCH_LENGTH: usize = 256;

#[repr(align(16))]
pub struct Cell {
    pub final_value: u64,
    account: AccountIndex,
    /// The second of [`Field::to_parts`].
    number: u16,
    /// The kind of the field, and the index of the cell's difference. Only the ledger's thread uses the index. Atomic, so that
    /// this thread can change it without excluding readers.
    kind_and_index: AtomicU16,
}

impl Cell {
    pub fn new(CellKey { account, field }: CellKey) -> Self {
        let (kind, number) = field.to_parts();
        Self { final_value: 0, account, number, kind_and_index: (kind << INDEX_BITS).into() }
    }

    pub fn get_key(&self) -> CellKey {
        let field = Field::from_parts(self.kind_and_index.load(Relaxed) >> INDEX_BITS, self.number)
            .expect("two bits hold a kind");
        CellKey { account: self.account, field }
    }

    fn get_difference_index(&self) -> u16 {
        self.kind_and_index.load(Relaxed) & INDEX_MASK
    }

    fn set_difference_index(&self, index: u16) {
        self.kind_and_index.store(self.kind_and_index.load(Relaxed) & !INDEX_MASK | index, Relaxed);
    }
}

struct Shard {
    /// The first is 0, and belongs to every cell without a difference.
    differences: Vec<u64>,
    free_indexes: Vec<u16>,
}

impl Shard {
    fn new() -> Self {
        Self { differences: vec![0], free_indexes: Vec::new() }
    }

    fn is_sparse(&self) -> bool {
        self.free_indexes.len() >= MIN_COMPACTED_INDEX_COUNT.max(self.differences.len() / 4 * 3)
    }

    /// Renumbers the differences, and releases the free indexes. `cells` starts at the shard's first cell.
    fn compact_differences<'a>(&mut self, cells: impl Iterator<Item = &'a Cell>) {
        let Self { differences, free_indexes } = std::mem::replace(self, Self::new());
        let used_count = differences.len() - 1 - free_indexes.len();
        for cell in cells.filter(|cell| cell.get_difference_index() != 0).take(used_count) {
            self.differences.push(differences[usize::from(cell.get_difference_index())]);
            cell.set_difference_index(self.differences.len() as u16 - 1);
        }
    }
}

/// The tip value less the final value, modulo 2^64, of each cell whose two values differ.
#[derive(Default)]
pub struct TipDifferences(Vec<Shard>);

impl TipDifferences {
    /// `cell` has the index `cell_index`.
    pub fn compute_tip_value(&self, cell_index: CellIndex, cell: &Cell) -> u64 {
        let shard = self.0.get(cell_index as usize / SHARD_CELL_COUNT);
        cell.final_value
            .wrapping_add(shard.map_or(0, |shard| shard.differences[usize::from(cell.get_difference_index())]))
    }

    pub fn prefetch_differences(&self, cells: &Rows<Cell>, cell_indexes: impl Iterator<Item = CellIndex>) {
        for cell_index in cell_indexes {
            black_box(self.compute_tip_value(cell_index, &cells[cell_index]));
        }
    }

    #[inline]
    pub fn add_difference(&mut self, cells: &Rows<Cell>, cell_index: CellIndex, difference: u64) {
        let (cell, shard_index) = (&cells[cell_index], cell_index as usize / SHARD_CELL_COUNT);
        if shard_index >= self.0.len() {
            self.0.resize_with(shard_index + 1, Shard::new);
        }
        let (shard, mut index) = (&mut self.0[shard_index], cell.get_difference_index());
        let sum = shard.differences[usize::from(index)].wrapping_add(difference);
        if index == 0 {
            index = shard.free_indexes.pop().unwrap_or_else(|| {
                shard.differences.push(0);
                shard.differences.len() as u16 - 1
            });
        }
        shard.differences[usize::from(index)] = sum;
        if sum == 0 {
            shard.free_indexes.push(std::mem::take(&mut index));
        }
        cell.set_difference_index(index);
    }

    /// All cells of a shard differ while they are new, and few do later.
    pub fn compact_sparse_shards(&mut self, cells: &Rows<Cell>) {
        for (shard_index, shard) in self.0.iter_mut().enumerate().filter(|(_, shard)| shard.is_sparse()) {
            shard.compact_differences(cells.iter_from(shard_index * SHARD_CELL_COUNT));
        }
    }

    /// Adds each of `differences` times `sign`, which is 1 or -1.
    pub fn add_differences(&mut self, cells: &Rows<Cell>, differences: &[(CellIndex, u64)], sign: i64) {
        for batch in differences.chunks(PREFETCH_BATCH_LENGTH) {
            for &(cell_index, _) in batch {
                black_box(cells[cell_index].final_value);
            }
            self.prefetch_differences(cells, batch.iter().map(|entry| entry.0));
            for &(cell_index, difference) in batch {
                self.add_difference(cells, cell_index, difference.wrapping_mul(sign as u64));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cell_of_a_shard_can_differ_and_indexes_are_reused() {
        let (mut cells, mut tip) = (Rows::default(), TipDifferences::default());
        let get_key = |account: u32| CellKey {
            account,
            field: [Field::Balance, Field::Sequence][account as usize % 2](u16::MAX),
        };
        let cell_indexes = 0..SHARD_CELL_COUNT as u32 + 2;
        let differences: Vec<_> =
            cell_indexes.map(|index| (cells.push(Cell::new(get_key(index))), !u64::from(index))).collect();
        for (sign, multiple) in [(1, 1), (1, 2), (-1, 1), (-1, 0), (1, 1)] {
            tip.add_differences(&cells, &differences, sign);
            for &(index, difference) in &differences {
                assert_eq!(tip.compute_tip_value(index, &cells[index]), difference.wrapping_mul(multiple));
                assert_eq!(cells[index].get_key(), get_key(index));
                assert_eq!(cells[index].get_difference_index() == 0, multiple == 0);
            }
            assert_eq!(tip.0[0].differences.len(), SHARD_CELL_COUNT + 1);
        }
    }

    #[test]
    fn compaction_releases_free_indexes_and_preserves_tip_values() {
        let (mut cells, mut tip) = (Rows::default(), TipDifferences::default());
        let mut push_cell = |account| cells.push(Cell::new(CellKey { account, field: Field::Sequence(0) }));
        let differences: Vec<_> =
            (0..2 * SHARD_CELL_COUNT as u32).map(|index| (push_cell(index), !u64::from(index))).collect();
        let removed: Vec<_> = differences.iter().copied().filter(|entry| entry.0 % 128 != 127).collect();
        tip.add_differences(&cells, &differences, 1);
        for _ in 0..2 {
            tip.add_differences(&cells, &removed, -1);
            tip.compact_sparse_shards(&cells);
            assert!(tip.0.iter().all(|shard| shard.differences.capacity() + shard.free_indexes.capacity() <= 256));
            tip.add_differences(&cells, &removed, 1);
            for &(index, difference) in &differences {
                assert_eq!(tip.compute_tip_value(index, &cells[index]), difference);
            }
        }
    }
}

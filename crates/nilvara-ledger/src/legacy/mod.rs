//! What only blocks before version 4 need. Their state root and their pools depend on the order in which accounts, currencies
//! and cells were created, so [`LegacyRows`] mirrors the state in that order, in memory.

mod capacity;
mod guard;
mod snapshot;

pub use capacity::{Capacity, MAX_LEGACY_CURRENCY_COUNT};
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use nilvara_types::{IssuedCurrency, PublicKey, RETIRED_LANES};
pub use snapshot::{LegacyChunk, LegacyManifest};

use crate::{account::Field, pricing::RowCounts};

/// The policies and the [`RETIRED_LANES`] and guards of this many accounts, in creation order, count toward no limit.
const FOUNDING_ACCOUNT_COUNT: u32 = 512;

impl Field {
    /// In the first account of a network that reached block version 3 with too large a state for the capacity of its genesis.
    pub const CAPACITY: Self = Self::Attribute(13);
    /// Stands for each lock of a guard that has no cell of its own.
    pub const FALLBACK_LOCK: Self = Self::Attribute(14);
}

/// The row of the account, and the field.
type CellRow = (u32, Field);
/// The row of a cell, its old value and its new one.
type ValueChange = (usize, u64, u64);

#[derive(Default)]
pub struct LegacyRows {
    accounts: IndexSet<PublicKey, RandomState>,
    currencies: Vec<IssuedCurrency>,
    cells: IndexMap<CellRow, u64, RandomState>,
    pub pool_counts: RowCounts,
    /// Those of the block that is executing.
    value_changes: Vec<ValueChange>,
    /// The full chunks of keys that the last snapshot had, by column. A removal of rows discards those that it affects.
    key_chunks: [Vec<LegacyChunk>; 2],
}

#[derive(Clone, Copy)]
pub struct LegacySavepoint {
    account_count: usize,
    currency_count: usize,
    cell_count: usize,
    pool_counts: RowCounts,
    change_count: usize,
}

pub struct LegacyDelta {
    start: LegacySavepoint,
    accounts: Vec<PublicKey>,
    currencies: Vec<IssuedCurrency>,
    cells: Vec<CellRow>,
    pool_counts: RowCounts,
    value_changes: Vec<ValueChange>,
}

impl LegacyRows {
    pub fn push_account(&mut self, address: PublicKey) {
        self.accounts.insert(address);
    }

    pub fn push_currency(&mut self, currency: IssuedCurrency) {
        self.currencies.push(currency);
    }

    pub fn get_account_row(&self, address: &PublicKey) -> u32 {
        self.accounts.get_index_of(address).expect("an open account has a row") as u32
    }

    pub fn find_first_account(&self) -> Option<PublicKey> {
        self.accounts.first().copied()
    }

    pub fn is_founding_cell(&self, address: &PublicKey, field: Field) -> bool {
        (matches!(field, Field::Attribute(_))
            || matches!(field, Field::Sequence(lane) if RETIRED_LANES.contains(&lane)))
            && self.get_account_row(address) < FOUNDING_ACCOUNT_COUNT
    }

    pub fn set_value(&mut self, address: &PublicKey, field: Field, value: u64) {
        let (row, old_value) = self.cells.insert_full((self.get_account_row(address), field), value);
        self.value_changes.push((row, old_value.unwrap_or(0), value));
    }

    pub fn create_savepoint(&self) -> LegacySavepoint {
        LegacySavepoint {
            account_count: self.accounts.len(),
            currency_count: self.currencies.len(),
            cell_count: self.cells.len(),
            pool_counts: self.pool_counts,
            change_count: self.value_changes.len(),
        }
    }

    pub fn roll_back(&mut self, savepoint: LegacySavepoint) {
        let value_changes = self.value_changes.split_off(savepoint.change_count);
        self.undo_changes(savepoint, &value_changes);
    }

    pub fn clear_log(&mut self) {
        self.value_changes = Vec::new();
    }

    /// Ends the block that began at `start`.
    pub fn take_delta(&mut self, start: LegacySavepoint) -> LegacyDelta {
        LegacyDelta {
            start,
            accounts: self.accounts[start.account_count..].iter().copied().collect(),
            currencies: self.currencies[start.currency_count..].to_vec(),
            cells: self.cells[start.cell_count..].keys().copied().collect(),
            pool_counts: self.pool_counts,
            value_changes: std::mem::take(&mut self.value_changes),
        }
    }

    pub fn apply_delta(&mut self, delta: &LegacyDelta) {
        self.accounts.extend(&delta.accounts);
        self.currencies.extend(&delta.currencies);
        self.cells.extend(delta.cells.iter().map(|&cell| (cell, 0)));
        delta.value_changes.iter().for_each(|&(row, _, value)| self.cells[row] = value);
        self.pool_counts = delta.pool_counts;
    }

    pub fn revert_delta(&mut self, delta: &LegacyDelta) {
        self.undo_changes(delta.start, &delta.value_changes);
    }

    fn undo_changes(&mut self, start: LegacySavepoint, value_changes: &[ValueChange]) {
        value_changes.iter().rev().for_each(|&(row, value, _)| self.cells[row] = value);
        while self.accounts.len() > start.account_count && self.accounts.pop().is_some() {}
        while self.cells.len() > start.cell_count && self.cells.pop().is_some() {}
        self.currencies.truncate(start.currency_count);
        self.pool_counts = start.pool_counts;
        self.discard_outdated_chunks();
    }
}

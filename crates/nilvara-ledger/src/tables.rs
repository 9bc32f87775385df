//! The two append-only tables that hold the state: accounts, and the cells that store their balances and sequences.
//!
//! Execution appends rows in a deterministic order, so a row has the same index on every node. The rows of the final
//! state are a prefix; the rows after it belong to the active tentative branch and have a `final_value` of 0.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use nilvara_types::{Amount, AssetId, Hash, LaneKey, NATIVE_ASSET, PublicKey};

use crate::account_index::AccountHashTable;

pub type AccountIndex = u32;
pub type CellIndex = u32;

/// Covers the native asset, three currencies and one lane.
const INLINE_CELL_COUNT: usize = 5;
const NO_CELL: CellIndex = CellIndex::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Balance(AssetId),
    /// The next sequence number of a lane.
    Sequence(u16),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellKey {
    pub account: AccountIndex,
    pub field: Field,
}

pub struct Cell {
    pub key: CellKey,
    pub final_value: u64,
    /// Only the ledger's thread uses it. Atomic, so that this thread can change it without excluding readers.
    tip_value: AtomicU64,
}

impl Cell {
    pub fn set_initial_value(&mut self, value: u64) {
        (self.final_value, self.tip_value) = (value, value.into());
    }

    pub fn get_tip_value(&self) -> u64 {
        self.tip_value.load(Relaxed)
    }

    pub fn add_to_tip_value(&self, difference: u64) {
        self.tip_value.store(self.get_tip_value().wrapping_add(difference), Relaxed);
    }
}

pub struct Account {
    pub key: PublicKey,
    /// The account's first cells in creation order, padded with [`NO_CELL`].
    pub inline_cells: [CellIndex; INLINE_CELL_COUNT],
}

impl Account {
    fn list_inline_cells(&self) -> impl Iterator<Item = CellIndex> {
        self.inline_cells.into_iter().take_while(|&cell| cell != NO_CELL)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    pub accounts: usize,
    pub cells: usize,
}

#[derive(Default)]
pub struct Tables {
    pub accounts: Vec<Account>,
    pub cells: Vec<Cell>,
    pub final_height: u64,
    pub final_counts: RowCounts,
    pub account_indexes: AccountHashTable,
    /// The (short hash of the lane key, cell) of each lane. With the hash stored, growth needs no SHA-256.
    lane_cells: HashTable<(u32, CellIndex)>,
    hasher: RandomState,
    overflow_cells: BTreeMap<CellKey, CellIndex>,
}

fn convert_row_index(row_count: usize) -> u32 {
    u32::try_from(row_count + 1).expect("a table has fewer than 2^32 rows") - 1
}

/// Repeats `short_hash`, because [`HashTable`] uses both the lowest and the highest bits of a hash.
fn widen_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

impl Tables {
    /// Reserves twice the rows, because growth copies a whole table. Unused capacity is not resident.
    pub fn with_capacity(counts: RowCounts) -> Self {
        Self {
            accounts: Vec::with_capacity(2 * counts.accounts),
            cells: Vec::with_capacity(2 * counts.cells),
            account_indexes: AccountHashTable::with_capacity(counts.accounts),
            ..Self::default()
        }
    }

    pub fn count_rows(&self) -> RowCounts {
        RowCounts { accounts: self.accounts.len(), cells: self.cells.len() }
    }

    pub fn hash_key(&self, key: &PublicKey) -> u32 {
        self.hasher.hash_one(Hash(key.0)) as u32
    }

    pub fn find_account(&self, key: &PublicKey) -> Option<AccountIndex> {
        self.account_indexes.find_account(self.hash_key(key), |index| self.accounts[index as usize].key == *key)
    }

    pub fn find_cell(&self, key: CellKey) -> Option<CellIndex> {
        let mut inline_cells = self.accounts[key.account as usize].list_inline_cells();
        let inline_cell = inline_cells.find(|&cell| self.cells[cell as usize].key.field == key.field);
        inline_cell.or_else(|| self.overflow_cells.get(&key).copied())
    }

    fn find_field(&self, key: &PublicKey, field: Field) -> Option<CellIndex> {
        self.find_cell(CellKey { account: self.find_account(key)?, field })
    }

    pub fn get_final_value(&self, key: &PublicKey, field: Field) -> u64 {
        self.find_field(key, field).map_or(0, |cell| self.cells[cell as usize].final_value)
    }

    pub fn get_tip_value(&self, key: &PublicKey, field: Field) -> u64 {
        self.find_field(key, field).map_or(0, |cell| self.cells[cell as usize].get_tip_value())
    }

    /// Returns the larger of the final and the tip's native balance of `key`.
    pub fn get_fee_budget(&self, key: &PublicKey) -> Amount {
        let cell = self.find_field(key, Field::Balance(NATIVE_ASSET)).map(|cell| &self.cells[cell as usize]);
        cell.map_or(0, |cell| cell.get_tip_value().max(cell.final_value))
    }

    pub fn get_final_sequence(&self, lane_key: &LaneKey) -> u64 {
        let short_hash = self.hasher.hash_one(lane_key) as u32;
        let entry = self.lane_cells.find(widen_hash(short_hash), |&(other_hash, cell)| {
            other_hash == short_hash && self.compute_lane_key(self.cells[cell as usize].key) == Some(*lane_key)
        });
        entry.map_or(0, |&(_, cell)| self.cells[cell as usize].final_value)
    }

    pub fn list_cells(&self, account: AccountIndex) -> impl Iterator<Item = &Cell> {
        let [first, last] = [Field::Balance(0), Field::Sequence(u16::MAX)].map(|field| CellKey { account, field });
        let overflow_cells = self.overflow_cells.range(first..=last).map(|(_, &cell)| cell);
        self.accounts[account as usize].list_inline_cells().chain(overflow_cells).map(|cell| &self.cells[cell as usize])
    }

    /// Appends an account. `key` must be absent.
    pub fn push_account(&mut self, key: PublicKey) -> AccountIndex {
        let index = convert_row_index(self.accounts.len());
        self.accounts.push(Account { key, inline_cells: [NO_CELL; INLINE_CELL_COUNT] });
        self.account_indexes.push_account(self.hash_key(&key));
        index
    }

    /// Appends a cell whose values are 0. `key` must be absent.
    pub fn push_cell(&mut self, key: CellKey) -> CellIndex {
        let index = convert_row_index(self.cells.len());
        self.cells.push(Cell { key, final_value: 0, tip_value: 0.into() });
        if !self.replace_inline_cell(key.account, NO_CELL, index) {
            self.overflow_cells.insert(key, index);
        }
        if let Some(short_hash) = self.hash_lane(key) {
            self.lane_cells.insert_unique(widen_hash(short_hash), (short_hash, index), |entry| widen_hash(entry.0));
        }
        index
    }

    /// Removes the rows after `counts`, which must all be tentative.
    pub fn truncate_rows(&mut self, counts: RowCounts) {
        for index in (counts.cells..self.cells.len()).rev() {
            let key = self.cells[index].key;
            if !self.replace_inline_cell(key.account, index as CellIndex, NO_CELL) {
                self.overflow_cells.remove(&key);
            }
            if let Some(short_hash) = self.hash_lane(key) {
                let entry = self.lane_cells.find_entry(widen_hash(short_hash), |entry| entry.1 as usize == index);
                entry.expect("every lane is indexed").remove();
            }
        }
        self.cells.truncate(counts.cells);
        for account in self.accounts[counts.accounts..].iter().rev() {
            self.account_indexes.pop_account(self.hash_key(&account.key));
        }
        self.accounts.truncate(counts.accounts);
    }

    fn compute_lane_key(&self, key: CellKey) -> Option<LaneKey> {
        let Field::Sequence(lane) = key.field else { return None };
        Some(LaneKey::new(&self.accounts[key.account as usize].key, lane))
    }

    fn hash_lane(&self, key: CellKey) -> Option<u32> {
        Some(self.hasher.hash_one(self.compute_lane_key(key)?) as u32)
    }

    fn replace_inline_cell(&mut self, account: AccountIndex, old_cell: CellIndex, new_cell: CellIndex) -> bool {
        let mut inline_cells = self.accounts[account as usize].inline_cells.iter_mut();
        inline_cells.find(|cell| **cell == old_cell).map(|cell| *cell = new_cell).is_some()
    }
}

//! The append-only tables that hold the state: accounts, issued currencies, and the cells with the accounts' fields.
//!
//! Execution appends rows in a deterministic order, so a row has the same index on every node. The rows of the final
//! state are a prefix; the rows after it belong to the active tentative branch and have a `final_value` of 0.

use std::{hash::BuildHasher, ops::Range};

use foldhash::{HashMap, quality::RandomState};
use nilvara_types::{Asset, AssetId, Hash, LaneKey, PublicKey};

use crate::{
    account_index::AccountHashTable,
    capacity::{Pool, PoolCounts},
    cell::{Cell, TipDifferences},
    compact_map::CompactMap,
    currency_table::{CurrencyIndex, CurrencyTable},
    fee_schedule::FEE_ATTRIBUTES,
    lane_index::LaneHashTable,
    outcome_chain::CHAIN_ATTRIBUTES,
    pricing::PREPAID_CELL_COUNT,
    rows::Rows,
};

pub type AccountIndex = u32;
pub type CellIndex = u32;

/// Fills the cache line of an account. Covers the native asset, four currencies and three lanes.
pub const INLINE_CELL_COUNT: usize = 8;
// A cell counts toward a pool exactly if it is not inline.
const _: () = assert!(INLINE_CELL_COUNT == PREPAID_CELL_COUNT);
const TAG_BITS: u32 = 4;
/// This many consecutive accounts share a map of their further cells, which keeps each map shallow.
const OVERFLOW_GROUP_SIZE: usize = 16;
/// Readers wait while a hash table grows, so the index of the lanes is sharded.
const LANE_SHARD_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Balance(AssetId),
    /// The next sequence number of a lane.
    Sequence(u16),
    /// In the issuer's own account, the supply.
    IssuedBalance(CurrencyIndex),
    Attribute(u16),
}

impl Field {
    /// The part of the native balance that can pay only fees.
    pub const RESERVE: Self = Self::Attribute(0);
    /// 1 in the row that marks an offer as withdrawn.
    pub const WITHDRAWAL: Self = Self::Attribute(1);
    /// See [`crate::policy`].
    pub const POLICY: Self = Self::Attribute(2);
    /// See [`crate::capacity::CAPACITY_KEY`].
    pub const CAPACITY: Self = Self::Attribute(13);
    /// Stands for each lock of a [guard](crate::guard) that has no cell of its own.
    pub const FALLBACK_LOCK: Self = Self::Attribute(14);

    /// The first cell of an [outcome chain](crate::outcome_chain).
    const OUTCOME_COUNT: Self = Self::Attribute(CHAIN_ATTRIBUTES.start);

    /// The first cell of the [fee schedule](crate::fee_schedule).
    const FEE_SCHEDULE: Self = Self::Attribute(FEE_ATTRIBUTES.start);

    /// Returns whether the cell belongs to a group that is found by its first cell, and not through its account.
    fn is_in_cell_group(self) -> bool {
        matches!(self, Self::Attribute(number) if CHAIN_ATTRIBUTES.contains(&number) || FEE_ATTRIBUTES.contains(&number))
    }

    /// Returns the field for the key at `position` in the account's signing policy.
    pub fn from_key_position(position: u8) -> Self {
        Self::Attribute(3 + u16::from(position))
    }

    /// Returns the kind and the number, as a snapshot stores them.
    pub fn to_parts(self) -> (u16, u16) {
        match self {
            Self::Balance(asset) => (0, asset),
            Self::Sequence(lane) => (1, lane),
            Self::IssuedBalance(currency) => (2, currency),
            Self::Attribute(number) => (3, number),
        }
    }

    pub fn from_parts(kind: u16, number: u16) -> Option<Self> {
        match kind {
            0 => Some(Self::Balance(number)),
            1 => Some(Self::Sequence(number)),
            2 => Some(Self::IssuedBalance(number)),
            3 => Some(Self::Attribute(number)),
            _ => None,
        }
    }

    /// Returns a hash of [`TAG_BITS`] bits, which differs between consecutive assets or lanes.
    pub fn compute_tag(self) -> u32 {
        let code = match self {
            Self::Balance(asset) => 2 * u32::from(asset),
            Self::Sequence(lane) => 2 * u32::from(lane) + 1,
            Self::IssuedBalance(currency) => !(2 * u32::from(currency) + 1),
            Self::Attribute(_) => u32::MAX,
        };
        code % (1 << TAG_BITS)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellKey {
    pub account: AccountIndex,
    pub field: Field,
}

impl CellKey {
    /// Returns a number that is unique within the account's group, and that is ordered like `self` there.
    fn to_overflow_key(self) -> u32 {
        let (kind, number) = self.field.to_parts();
        (self.account % OVERFLOW_GROUP_SIZE as u32) << 24 | u32::from(kind) << 16 | u32::from(number)
    }
}

/// The index of a cell and the tag of its field, so that a look-up rarely reads another cell than the one it returns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CellReference(u32);

impl CellReference {
    pub const NONE: Self = Self(u32::MAX);

    /// Returns `None` if `cell` leaves no space for the tag.
    fn new(cell: CellIndex, field: Field) -> Option<Self> {
        (cell < Self::NONE.get_cell()).then(|| Self(cell << TAG_BITS | field.compute_tag()))
    }

    pub fn get_cell(self) -> CellIndex {
        self.0 >> TAG_BITS
    }

    pub fn get_tag(self) -> u32 {
        self.0 % (1 << TAG_BITS)
    }
}

#[repr(align(64))]
pub struct Account {
    pub key: PublicKey,
    /// The account's first cells in creation order, padded with [`CellReference::NONE`].
    pub inline_cells: [CellReference; INLINE_CELL_COUNT],
}

impl Account {
    fn list_inline_cells(&self) -> impl Iterator<Item = &CellReference> {
        self.inline_cells.iter().take_while(|&&reference| reference != CellReference::NONE)
    }

    /// Returns `false` if the account lacks `old`.
    fn replace_inline_cell(&mut self, old: CellReference, new: CellReference) -> bool {
        self.inline_cells.iter_mut().find(|reference| **reference == old).map(|reference| *reference = new).is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    pub accounts: usize,
    pub cells: usize,
    pub currencies: usize,
    pub pools: PoolCounts,
}

pub struct LaneEntry {
    shard_index: usize,
    short_hash: u32,
    cell: CellIndex,
}

#[derive(Default)]
pub struct Tables {
    pub accounts: Rows<Account>,
    pub cells: Rows<Cell>,
    pub currencies: CurrencyTable,
    /// The accounts with a [`Field::POLICY`] cell. For all others, a look-up here is cheaper than one among the cells.
    pub policy_accounts: HashMap<PublicKey, AccountIndex>,
    /// The [`Field::CAPACITY`] cell, if there is one.
    pub capacity_cell: Option<CellIndex>,
    /// The first cell of the fee schedule, if there is one.
    pub fee_cell: Option<CellIndex>,
    /// The first cell of each outcome chain. [`Self::find_cell`] and [`Self::list_cells`] omit those chains.
    pub chain_cells: HashMap<AccountIndex, CellIndex>,
    pool_counts: PoolCounts,
    pub final_height: u64,
    /// The version of the final block, or 0 for the genesis.
    pub final_version: u8,
    /// The height of the last block before version 4, once a block of that version is final.
    pub last_legacy_height: Option<u64>,
    pub final_counts: RowCounts,
    pub account_indexes: AccountHashTable,
    /// The cell of each final lane, by the hash of its lane key. With the hash stored, growth needs no SHA-256.
    lane_cells: [LaneHashTable; LANE_SHARD_COUNT],
    hasher: RandomState,
    /// The cells that are not inline, by group of accounts.
    overflow_cells: Vec<CompactMap>,
}

impl Tables {
    pub fn with_capacity(account_count: usize) -> Self {
        Self { account_indexes: AccountHashTable::with_capacity(account_count), ..Self::default() }
    }

    pub fn count_rows(&self) -> RowCounts {
        RowCounts {
            accounts: self.accounts.len(),
            cells: self.cells.len(),
            currencies: self.currencies.rows.len(),
            pools: self.pool_counts,
        }
    }

    pub fn hash_key(&self, key: &PublicKey) -> u32 {
        self.hasher.hash_one(Hash(key.0)) as u32
    }

    pub fn find_account(&self, key: &PublicKey) -> Option<AccountIndex> {
        self.account_indexes.find_account(self.hash_key(key), |index| self.accounts[index].key == *key)
    }

    pub fn find_cell(&self, key: CellKey) -> Option<CellIndex> {
        let (inline_cells, tag) = (self.accounts[key.account].list_inline_cells(), key.field.compute_tag());
        let mut candidates =
            inline_cells.filter(|reference| reference.get_tag() == tag).map(|reference| reference.get_cell());
        let inline_cell = candidates.find(|&cell| self.cells[cell].get_key().field == key.field);
        inline_cell.or_else(|| self.find_overflow_map(key.account)?.find_value(key.to_overflow_key()))
    }

    /// Returns `None` if all cells of `account` are known to be inline.
    fn find_overflow_map(&self, account: AccountIndex) -> Option<&CompactMap> {
        let may_overflow = self.accounts[account].inline_cells[INLINE_CELL_COUNT - 1] != CellReference::NONE
            || self.cells.len() > CellReference::NONE.get_cell() as usize;
        may_overflow.then(|| &self.overflow_cells[account as usize / OVERFLOW_GROUP_SIZE])
    }

    /// Returns `None` for a currency that has never been issued.
    #[inline]
    pub fn find_balance_field(&self, asset: &Asset) -> Option<Field> {
        match asset {
            Asset::Genesis(id) => Some(Field::Balance(*id)),
            Asset::Issued(currency) => self.currencies.find_index(currency).map(Field::IssuedBalance),
        }
    }

    /// Returns how many more cells `account` can get without a reserve, in the state that has `counts`.
    pub fn count_unused_prepaid_cells(&self, account: AccountIndex, counts: RowCounts) -> usize {
        // The padding has an index of 2^28 - 1, so a state with more cells than that has no prepaid ones left.
        let references = &self.accounts[account].inline_cells[..PREPAID_CELL_COUNT];
        references.iter().filter(|reference| reference.get_cell() as usize >= counts.cells).count()
    }

    fn find_field(&self, key: &PublicKey, field: Field) -> Option<CellIndex> {
        self.find_cell(CellKey { account: self.find_account(key)?, field })
    }

    pub fn get_final_value(&self, key: &PublicKey, field: Field) -> u64 {
        self.find_field(key, field).map_or(0, |cell| self.cells[cell].final_value)
    }

    pub fn get_tip_value(&self, tip: &TipDifferences, key: &PublicKey, field: Field) -> u64 {
        self.find_field(key, field).map_or(0, |cell| tip.compute_tip_value(cell, &self.cells[cell]))
    }

    pub fn get_final_cell_value(&self, key: CellKey) -> u64 {
        self.find_cell(key).map_or(0, |cell| self.cells[cell].final_value)
    }

    pub fn get_final_sequence(&self, lane_key: &LaneKey) -> u64 {
        let (shard_index, short_hash) = self.hash_lane(lane_key);
        let mut cells = self.lane_cells[shard_index].list_cells(short_hash).map(|cell| &self.cells[cell]);
        cells.find(|cell| self.compute_lane_key(cell.get_key()) == Some(*lane_key)).map_or(0, |cell| cell.final_value)
    }

    pub fn list_cells(&self, account: AccountIndex) -> impl Iterator<Item = &Cell> {
        let [first, last] =
            [Field::Balance(0), Field::Attribute(u16::MAX)].map(|field| CellKey { account, field }.to_overflow_key());
        let overflow_cells =
            self.find_overflow_map(account).into_iter().flat_map(move |map| map.list_values(first..=last));
        let inline_cells = self.accounts[account].list_inline_cells().map(|reference| reference.get_cell());
        inline_cells.chain(overflow_cells).map(|cell| &self.cells[cell])
    }

    /// Appends an account. `key` must be absent.
    pub fn push_account(&mut self, key: PublicKey) -> AccountIndex {
        let index = self.accounts.push(Account { key, inline_cells: [CellReference::NONE; INLINE_CELL_COUNT] });
        self.account_indexes.push_account(self.hash_key(&key));
        self.pool_counts[Pool::Accounts] += 1;
        self.overflow_cells.resize_with(self.accounts.len().div_ceil(OVERFLOW_GROUP_SIZE), CompactMap::default);
        index
    }

    /// Appends a cell whose values are 0. `key` must be absent.
    pub fn push_cell(&mut self, key: CellKey) -> CellIndex {
        let index = self.cells.push(Cell::new(key));
        let insert_inline = |reference| self.accounts[key.account].replace_inline_cell(CellReference::NONE, reference);
        if !key.field.is_in_cell_group() && !CellReference::new(index, key.field).is_some_and(insert_inline) {
            self.overflow_cells[key.account as usize / OVERFLOW_GROUP_SIZE].insert_entry(key.to_overflow_key(), index);
            self.pool_counts[Pool::from_cell(key)] += 1;
        }
        match key.field {
            Field::IssuedBalance(currency) => self.currencies.rows[usize::from(currency)].cells.push(index),
            Field::POLICY => self.policy_accounts.extend([(self.accounts[key.account].key, key.account)]),
            Field::OUTCOME_COUNT => self.chain_cells.extend([(key.account, index)]),
            Field::FEE_SCHEDULE => self.fee_cell = Some(index),
            Field::CAPACITY => self.capacity_cell = Some(index),
            _ => {}
        }
        index
    }

    /// Returns the entries for the lanes among `cells`.
    pub fn build_lane_entries(&self, cells: Range<usize>) -> Vec<LaneEntry> {
        let build_entry = |cell| {
            let (shard_index, short_hash) = self.hash_lane(&self.compute_lane_key(self.cells[cell].get_key())?);
            Some(LaneEntry { shard_index, short_hash, cell })
        };
        cells.map(|cell| cell as CellIndex).filter_map(build_entry).collect()
    }

    /// Lets [`Self::get_final_sequence`] find the lanes of `entries`, whose cells must never be removed.
    pub fn insert_lane_entries(&mut self, entries: &[LaneEntry]) {
        for entry in entries {
            self.lane_cells[entry.shard_index].insert_cell(entry.short_hash, entry.cell);
        }
    }

    /// Removes the rows after `counts`, which must all be tentative.
    pub fn truncate_rows(&mut self, counts: RowCounts) {
        while self.cells.len() > counts.cells
            && let Some(cell) = self.cells.pop()
        {
            let (index, key) = (self.cells.len() as CellIndex, cell.get_key());
            let remove_inline =
                |reference| self.accounts[key.account].replace_inline_cell(reference, CellReference::NONE);
            if !key.field.is_in_cell_group() && !CellReference::new(index, key.field).is_some_and(remove_inline) {
                self.overflow_cells[key.account as usize / OVERFLOW_GROUP_SIZE].remove_entry(key.to_overflow_key());
            }
            if let Field::IssuedBalance(currency) = key.field {
                self.currencies.rows[usize::from(currency)].cells.pop();
            } else if key.field == Field::POLICY {
                self.policy_accounts.remove(&self.accounts[key.account].key);
            } else if key.field == Field::OUTCOME_COUNT {
                self.chain_cells.remove(&key.account);
            }
        }
        self.currencies.truncate_rows(counts.currencies);
        self.capacity_cell.take_if(|cell| *cell as usize >= counts.cells);
        self.fee_cell.take_if(|cell| *cell as usize >= counts.cells);
        self.pool_counts = counts.pools;
        while self.accounts.len() > counts.accounts
            && let Some(account) = self.accounts.pop()
        {
            self.account_indexes.pop_account(self.hash_key(&account.key));
        }
    }

    fn compute_lane_key(&self, key: CellKey) -> Option<LaneKey> {
        let Field::Sequence(lane) = key.field else { return None };
        Some(LaneKey::new(&self.accounts[key.account].key, lane))
    }

    /// Returns a shard index and a short hash.
    fn hash_lane(&self, lane_key: &LaneKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(lane_key);
        ((hash >> 32) as usize % LANE_SHARD_COUNT, hash as u32)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn cells_with_equal_tags_and_beyond_the_inline_count_survive_truncation() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut tables, mut keys) = (Tables::default(), Vec::<CellKey>::new());
        let accounts: Vec<_> = (0..20).map(|byte| tables.push_account(PublicKey([byte; 32]))).collect();
        for step in 1..3_000 {
            let field = [Field::Balance, Field::Sequence][step % 2](rng.random_range(0..20));
            let key = CellKey { account: accounts[rng.random_range(0..accounts.len())], field };
            let expected = keys.iter().position(|other| *other == key);
            assert_eq!(tables.find_cell(key).map(|cell| cell as usize), expected);
            let cell_count = keys.iter().filter(|other| other.account == key.account).count();
            assert_eq!(tables.list_cells(key.account).count(), cell_count);
            if expected.is_none() {
                tables.push_cell(key);
                keys.push(key);
            }
            if step % 500 == 0 {
                keys.truncate(keys.len() / 3);
                tables.truncate_rows(RowCounts { accounts: accounts.len(), cells: keys.len(), ..RowCounts::default() });
            }
        }
    }

    #[test]
    fn largest_inline_reference_differs_from_the_padding() {
        let (limit, field) = (CellReference::NONE.get_cell(), Field::Sequence(u16::MAX));
        assert_eq!(CellReference::new(limit - 1, field).map(CellReference::get_cell), Some(limit - 1));
        assert!(CellReference::new(limit, field).is_none());
    }
}

//! The state at the tip of the active branch. A cell's value there is its final value plus a difference.
//!
//! A block's [`Delta`] lists differences modulo 2^64. Extending the branch adds them to the tip values, leaving it
//! subtracts them, and finalizing adds them to the final values. A read costs one look-up at any branch length.

use std::{
    borrow::Borrow,
    sync::{Arc, Weak},
};

use nilvara_types::{Amount, IssuedCurrency, NATIVE_ASSET, PublicKey, Transaction};
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard};

use crate::{
    SnapshotError, SnapshotImporter,
    cell::TipDifferences,
    currency_table::CurrencyIndex,
    payment_state::{PaymentDelta, PaymentState},
    policy::Policies,
    prefetch::prefetch_execution,
    pricing::ACCOUNT_UNITS,
    tables::{AccountIndex, CellIndex, CellKey, Field, RowCounts, Tables},
    value_capture::ValueCapture,
};

/// The number of rows that the writer appends under one acquisition of a write lock.
const LOCK_BATCH_SIZE: usize = 1024;

/// The effect of one block on the state of its parent.
pub struct Delta {
    parent_counts: RowCounts,
    counts: RowCounts,
    new_accounts: Vec<PublicKey>,
    new_currencies: Vec<IssuedCurrency>,
    new_cells: Vec<CellKey>,
    differences: Vec<(CellIndex, u64)>,
    supply_difference: u64,
    payments: PaymentDelta,
    /// Includes every account whose signing policy has changed.
    pub policy_changes: Vec<PublicKey>,
}

pub struct State {
    pub tables: Arc<RwLock<Tables>>,
    pub tip: TipDifferences,
    pub payments: PaymentState,
    /// A capture is locked only after `tables`.
    captures: Vec<Weak<Mutex<ValueCapture>>>,
    /// The sum of the native balances at the tip.
    native_supply: Amount,
}

/// A final state that no reader can see yet.
pub struct InitialState {
    pub tables: Tables,
    pub payments: PaymentState,
    pub native_supply: Amount,
}

impl State {
    pub fn new(initial: InitialState) -> Self {
        let InitialState { tables, payments, native_supply } = initial;
        Self {
            tables: Arc::new(RwLock::new(tables)),
            tip: TipDifferences::default(),
            payments,
            captures: Vec::new(),
            native_supply,
        }
    }

    /// Captures the current final values.
    pub fn capture_values(&mut self) -> Arc<Mutex<ValueCapture>> {
        let capture = Arc::new(Mutex::new(ValueCapture::new(self.tables.read().final_counts.cells)));
        self.captures.retain(|other| other.strong_count() > 0);
        self.captures.push(Arc::downgrade(&capture));
        capture
    }

    /// Advances the final state, which must be the tip, to a snapshot. Existing readers see the new state.
    pub fn install_snapshot(&mut self, importer: SnapshotImporter) -> Result<(), SnapshotError> {
        for capture in self.captures.drain(..).filter_map(|capture| capture.upgrade()) {
            let tables = self.tables.read();
            capture.lock().resolve_all_logs(&tables);
        }
        (self.payments, self.native_supply) = importer.extend_tables(&mut self.tables.write())?;
        Ok(())
    }

    /// Starts the delta of a child of the tip.
    pub fn begin_delta(&mut self) -> DeltaWriter<'_> {
        let tables = self.tables.upgradable_read();
        DeltaWriter {
            parent_counts: tables.count_rows(),
            parent_supply: self.native_supply,
            tables,
            tip: &mut self.tip,
            payments: &mut self.payments,
            native_supply: &mut self.native_supply,
            differences: Vec::new(),
            growth_units: 0,
            policy_changes: Vec::new(),
        }
    }

    /// Adds one `reward` per miner to the tip and to its `delta`. Returns `false`, and changes nothing, unless the parent's
    /// state has each miner's native balance, and a supply to which all rewards can be added.
    pub fn append_rewards(&mut self, delta: &mut Delta, miners: &[PublicKey], reward: Amount) -> bool {
        let tables = self.tables.read();
        let create_difference = |miner| {
            let cell = tables
                .find_cell(CellKey { account: tables.find_account(miner)?, field: Field::Balance(NATIVE_ASSET) })?;
            ((cell as usize) < delta.parent_counts.cells).then_some((cell, reward))
        };
        let Some(differences) = miners.iter().map(create_difference).collect::<Option<Vec<_>>>() else { return false };
        let free_supply = Amount::MAX - self.native_supply.wrapping_sub(delta.supply_difference);
        let Some(total) = reward.checked_mul(miners.len() as u64).filter(|&total| total <= free_supply) else {
            return false;
        };
        self.tip.add_differences(&tables.cells, &differences, 1);
        self.native_supply += total;
        delta.supply_difference = delta.supply_difference.wrapping_add(total);
        delta.differences.reserve_exact(differences.len());
        delta.differences.extend(differences);
        true
    }

    /// Moves the tip to the child that `delta` belongs to.
    pub fn apply_delta(&mut self, delta: &Delta) {
        for batch in delta.new_accounts.chunks(LOCK_BATCH_SIZE) {
            let mut tables = self.tables.write();
            for &key in batch {
                tables.push_account(key);
            }
        }
        for &currency in &delta.new_currencies {
            self.tables.write().currencies.push_currency(currency);
        }
        for batch in delta.new_cells.chunks(LOCK_BATCH_SIZE) {
            let mut tables = self.tables.write();
            for &key in batch {
                tables.push_cell(key);
            }
        }
        self.tip.add_differences(&self.tables.read().cells, &delta.differences, 1);
        self.payments.apply_delta(&delta.payments);
        self.native_supply = self.native_supply.wrapping_add(delta.supply_difference);
    }

    /// Moves the tip, which `delta` belongs to, to its parent.
    pub fn revert_delta(&mut self, delta: &Delta) {
        self.tip.add_differences(&self.tables.read().cells, &delta.differences, -1);
        self.tables.write().truncate_rows(delta.parent_counts);
        self.payments.revert_delta(&delta.payments);
        self.native_supply = self.native_supply.wrapping_sub(delta.supply_difference);
    }

    /// Adds the lowest delta of the active branch to the final values, atomically for readers.
    pub fn finalize_delta(&mut self, delta: &Delta, block_version: u8) {
        self.tip.add_differences(&self.tables.read().cells, &delta.differences, -1);
        self.tip.compact_sparse_shards(&self.tables.read().cells);
        let height = self.tables.read().final_height + 1;
        self.payments.finalize_delta(&delta.payments, height);
        let first_cell = self.tables.read().final_counts.cells;
        let lane_entries = self.tables.read().build_lane_entries(first_cell..first_cell + delta.new_cells.len());
        // The final values of these lanes are still 0, so readers see no change yet.
        lane_entries.chunks(LOCK_BATCH_SIZE).for_each(|batch| self.tables.write().insert_lane_entries(batch));
        let mut tables = self.tables.write();
        for &(cell, difference) in &delta.differences {
            let value = &mut tables.cells[cell].final_value;
            *value = value.wrapping_add(difference);
        }
        tables.final_height = height;
        tables.last_legacy_height = self.payments.last_legacy_height.filter(|&legacy_height| legacy_height < height);
        tables.final_version = block_version;
        tables.final_counts = delta.counts;
        let list_captures = || self.captures.iter().filter_map(Weak::upgrade);
        list_captures().for_each(|capture| capture.lock().record_differences(&delta.differences));
        let tables = RwLockWriteGuard::downgrade(tables);
        list_captures().for_each(|capture| capture.lock().resolve_long_logs(&tables));
    }
}

/// A position in a delta that [`DeltaWriter::roll_back`] can return to.
#[derive(Clone, Copy)]
pub struct Savepoint {
    pub counts: RowCounts,
    pub growth_units: u64,
    difference_count: usize,
    retention_change_count: usize,
    native_supply: Amount,
}

/// Changes the tip's state and records the changes. Excludes readers only while it appends or removes rows.
pub struct DeltaWriter<'a> {
    tables: RwLockUpgradableReadGuard<'a, Tables>,
    tip: &'a mut TipDifferences,
    pub payments: &'a mut PaymentState,
    native_supply: &'a mut Amount,
    parent_counts: RowCounts,
    parent_supply: Amount,
    growth_units: u64,
    policy_changes: Vec<PublicKey>,
    differences: Vec<(CellIndex, u64)>,
}

impl DeltaWriter<'_> {
    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn policies(&self) -> Policies<'_> {
        Policies { tables: &self.tables, tip: Some(self.tip) }
    }

    pub fn prefetch_batch<T: Borrow<Transaction>>(&self, batch: &[T]) {
        prefetch_execution(&self.tables, self.tip, batch);
    }

    pub fn find_account(&self, key: &PublicKey) -> Option<AccountIndex> {
        self.tables.find_account(key)
    }

    pub fn get_value(&self, key: CellKey) -> u64 {
        self.tables.find_cell(key).map_or(0, |cell| self.get_cell_value(cell))
    }

    pub fn get_cell_value(&self, cell: CellIndex) -> u64 {
        self.tip.compute_tip_value(cell, &self.tables.cells[cell])
    }

    pub fn get_field(&self, address: &PublicKey, field: Field) -> u64 {
        self.tables.get_tip_value(self.tip, address, field)
    }

    /// The units of state, as [`crate::pricing`] defines them, that this delta has added.
    pub fn growth_units(&self) -> u64 {
        self.growth_units
    }

    pub fn find_or_create_account(&mut self, key: &PublicKey) -> AccountIndex {
        self.find_account(key).unwrap_or_else(|| {
            self.growth_units += ACCOUNT_UNITS;
            self.tables.with_upgraded(|tables| tables.push_account(*key))
        })
    }

    /// Returns `None` if the table of currencies is full.
    pub fn find_or_create_currency(&mut self, currency: &IssuedCurrency) -> Option<CurrencyIndex> {
        self.tables.currencies.find_index(currency).or_else(|| {
            self.growth_units += ACCOUNT_UNITS;
            self.tables.with_upgraded(|tables| tables.currencies.push_currency(*currency))
        })
    }

    #[inline]
    fn find_or_create_cell(&mut self, key: CellKey) -> CellIndex {
        self.tables.find_cell(key).unwrap_or_else(|| self.create_cell(key))
    }

    /// `key` must be absent.
    pub fn create_cell(&mut self, key: CellKey) -> CellIndex {
        self.growth_units +=
            u64::from(self.tables.count_unused_prepaid_cells(key.account, self.tables.count_rows()) == 0);
        self.tables.with_upgraded(|tables| tables.push_cell(key))
    }

    /// Appends cells that do not count as growth, and returns the first. `keys` must be absent.
    pub fn create_free_cells(&mut self, keys: impl Iterator<Item = CellKey>) -> CellIndex {
        let first_cell = self.tables.cells.len() as CellIndex;
        self.tables.with_upgraded(|tables| {
            for key in keys {
                tables.push_cell(key);
            }
        });
        first_cell
    }

    pub fn set_value(&mut self, key: CellKey, value: u64) {
        let cell = self.find_or_create_cell(key);
        self.record_difference(cell, value.wrapping_sub(self.get_cell_value(cell)));
        if key.field == Field::POLICY {
            self.policy_changes.push(self.tables.accounts[key.account].key);
        }
    }

    /// Adds `increment` to a cell, which it creates if necessary.
    pub fn increase_value(&mut self, key: CellKey, increment: u64) {
        let cell = self.find_or_create_cell(key);
        let sum = self.get_cell_value(cell).checked_add(increment);
        assert!(sum.is_some(), "{key:?} overflows although the supply of every asset fits in 64 bits");
        self.record_difference(cell, increment);
    }

    /// The cell of the reserve does not count as growth.
    pub fn increase_reserve(&mut self, account: AccountIndex, amount: Amount) {
        let (key, growth_units) = (CellKey { account, field: Field::RESERVE }, self.growth_units);
        self.set_value(key, self.get_value(key).saturating_add(amount));
        self.growth_units = growth_units;
    }

    /// Subtracts `amount` and returns `true`, or changes nothing if the value is lower.
    pub fn decrease_value(&mut self, key: CellKey, amount: Amount) -> bool {
        let Some(cell) = self.tables.find_cell(key) else { return amount == 0 };
        let is_covered = self.get_cell_value(cell) >= amount;
        if is_covered {
            self.record_difference(cell, amount.wrapping_neg());
        }
        is_covered
    }

    /// Removes `fee` from the account and the supply and returns `true`, or changes nothing if the balance is lower.
    pub fn burn_fee(&mut self, account: AccountIndex, fee: Amount) -> bool {
        let is_paid = self.decrease_value(CellKey { account, field: Field::Balance(NATIVE_ASSET) }, fee);
        if is_paid {
            *self.native_supply -= fee;
        }
        is_paid
    }

    /// Creates `reward` for `miner`, unless the native supply would overflow.
    pub fn mint_reward(&mut self, miner: &PublicKey, reward: Amount) {
        if let Some(supply) = self.native_supply.checked_add(reward).filter(|_| reward > 0) {
            *self.native_supply = supply;
            let account = self.find_or_create_account(miner);
            self.increase_value(CellKey { account, field: Field::Balance(NATIVE_ASSET) }, reward);
        }
    }

    pub fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            counts: self.tables.count_rows(),
            growth_units: self.growth_units,
            difference_count: self.differences.len(),
            retention_change_count: self.payments.count_retention_changes(),
            native_supply: *self.native_supply,
        }
    }

    /// Undoes the changes since `savepoint`, and removes the rows that they created.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        self.tip.add_differences(&self.tables.cells, &self.differences[savepoint.difference_count..], -1);
        self.differences.truncate(savepoint.difference_count);
        self.payments.roll_back(savepoint.retention_change_count);
        (*self.native_supply, self.growth_units) = (savepoint.native_supply, savepoint.growth_units);
        if self.tables.count_rows() != savepoint.counts {
            self.tables.with_upgraded(|tables| tables.truncate_rows(savepoint.counts));
        }
    }

    /// Returns the delta, which remains applied.
    pub fn into_delta(mut self) -> Delta {
        self.differences.shrink_to_fit();
        Delta {
            parent_counts: self.parent_counts,
            counts: self.tables.count_rows(),
            new_accounts: self.tables.accounts.iter_from(self.parent_counts.accounts).map(|row| row.key).collect(),
            new_currencies: self.tables.currencies.rows[self.parent_counts.currencies..]
                .iter()
                .map(|row| row.currency)
                .collect(),
            policy_changes: self.policy_changes,
            payments: self.payments.end_block(),
            new_cells: self.tables.cells.iter_from(self.parent_counts.cells).map(|row| row.get_key()).collect(),
            differences: self.differences,
            supply_difference: self.native_supply.wrapping_sub(self.parent_supply),
        }
    }

    pub fn record_difference(&mut self, cell: CellIndex, difference: u64) {
        if difference != 0 {
            self.tip.add_difference(&self.tables.cells, cell, difference);
            self.differences.push((cell, difference));
        }
    }
}

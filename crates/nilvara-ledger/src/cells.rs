//! Creates, changes and removes accounts, cells and currencies, and keeps the records that derive from them.

use nilvara_types::{Amount, IssuedCurrency, LaneKey, PublicKey, SigningPolicy};

use crate::{
    account::{CurrencyIndex, Field, FurtherCell, MAX_CURRENCY_COUNT},
    delta_writer::{AccountIndex, DeltaWriter},
    legacy::MAX_LEGACY_CURRENCY_COUNT,
    pricing::{ACCOUNT_UNITS, RowKind},
    records::{
        CurrencyRecord, StateReader, create_cell_key, create_currency_index_key, create_currency_key,
        create_holder_key, create_lane_key,
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CellKey {
    pub account: AccountIndex,
    pub field: Field,
}

impl DeltaWriter<'_> {
    #[inline]
    pub fn find_account(&mut self, address: &PublicKey) -> Option<AccountIndex> {
        Some(self.load_account(address)).filter(|&index| self.get_account(index).is_open)
    }

    #[inline]
    pub fn find_or_create_account(&mut self, address: &PublicKey) -> AccountIndex {
        let index = self.load_account(address);
        if !self.get_account(index).is_open {
            self.edit_account(index).is_open = true;
            self.count_row(RowKind::Account, RowKind::Account, ACCOUNT_UNITS);
            self.edit_legacy_rows().into_iter().for_each(|rows| rows.push_account(*address));
        }
        index
    }

    /// Returns `None` if no index is left.
    pub fn find_or_create_currency(&mut self, currency: &IssuedCurrency) -> Option<CurrencyIndex> {
        self.find_currency_index(currency).or_else(|| {
            let limit = self.get_legacy_rows().map_or(MAX_CURRENCY_COUNT, |_| MAX_LEGACY_CURRENCY_COUNT);
            let index = Some(self.globals.counts[RowKind::Currency]).filter(|&count| count < limit)? as CurrencyIndex;
            self.write_value(create_currency_index_key(currency), &index);
            self.write_value(create_currency_key(index), &CurrencyRecord { currency: *currency, holder_count: 0 });
            self.count_row(RowKind::Currency, RowKind::Currency, ACCOUNT_UNITS);
            self.edit_legacy_rows().into_iter().for_each(|rows| rows.push_currency(*currency));
            Some(index)
        })
    }

    pub fn has_cell(&self, address: &PublicKey, field: Field) -> bool {
        self.inspect_account(address, |account| self.find_cell_value(address, account, field)).is_some()
    }

    #[inline]
    pub fn find_value(&self, key: CellKey) -> Option<u64> {
        self.find_cell_value(self.get_address(key.account), self.get_account(key.account), key.field)
    }

    #[inline]
    pub fn get_value(&self, key: CellKey) -> u64 {
        self.find_value(key).unwrap_or(0)
    }

    /// Creates the cell if necessary.
    #[inline]
    pub fn set_value(&mut self, key: CellKey, value: u64) {
        match self.get_account(key.account).prepaid_cells.iter().position(|cell| cell.0 == key.field) {
            Some(position) => self.set_prepaid_value(key.account, position, value),
            None => self.set_other_value(key, value),
        }
        self.set_legacy_value(key, value);
    }

    /// Adds `increment` to a cell, which it creates if necessary.
    #[inline]
    pub fn increase_value(&mut self, key: CellKey, increment: u64) {
        let sum = self.get_value(key).checked_add(increment);
        self.set_value(
            key,
            sum.unwrap_or_else(|| panic!("{key:?} overflows although the supply of every asset fits in 64 bits")),
        );
    }

    /// Subtracts `amount` and returns `true`, or changes nothing if the value is lower.
    #[inline]
    pub fn decrease_value(&mut self, key: CellKey, amount: Amount) -> bool {
        amount == 0 || self.get_value(key).checked_sub(amount).map(|value| self.set_value(key, value)).is_some()
    }

    /// The cell of the reserve does not count as growth.
    pub fn increase_reserve(&mut self, account: AccountIndex, amount: Amount) {
        let (key, unit_count) = (CellKey { account, field: Field::RESERVE }, self.growth.unit_count);
        self.set_value(key, self.get_value(key).saturating_add(amount));
        self.growth.unit_count = unit_count;
    }

    /// Removes `fee` from the account and the supply and returns `true`, or changes nothing if the balance is lower.
    #[inline]
    pub fn burn_fee(&mut self, account: AccountIndex, fee: Amount) -> bool {
        let is_paid = self.decrease_value(CellKey { account, field: Field::NATIVE_BALANCE }, fee);
        if is_paid {
            self.globals.native_supply -= fee;
        }
        is_paid
    }

    /// Creates `reward` for `miner`, unless the native supply would overflow.
    pub fn mint_reward(&mut self, miner: &PublicKey, reward: Amount) {
        if let Some(supply) = self.globals.native_supply.checked_add(reward).filter(|_| reward > 0) {
            self.globals.native_supply = supply;
            let account = self.find_or_create_account(miner);
            self.increase_value(CellKey { account, field: Field::NATIVE_BALANCE }, reward);
        }
    }

    /// Opens an account for each key. The policy's cells only carry its price.
    pub fn set_policy(&mut self, account: AccountIndex, policy: &SigningPolicy) {
        for key in &policy.keys {
            self.find_or_create_account(key);
        }
        self.set_value(
            CellKey { account, field: Field::POLICY },
            u64::from(policy.threshold) | (policy.keys.len() as u64) << 8,
        );
        for (position, key) in (0..).zip(&policy.keys) {
            let cell = CellKey { account, field: Field::from_key_position(position) };
            self.set_value(cell, 0);
            if let Some(row) = self.get_legacy_rows().map(|rows| rows.get_account_row(key)) {
                self.set_legacy_value(cell, row.into());
            }
        }
        self.edit_account(account).policy = Some(policy.clone().into());
        let address = *self.get_address(account);
        self.policy_changes.push(address);
        self.record_policy_change(&address);
    }

    /// If the balance `key` is a further cell and empty, removes it and returns its deposit.
    pub fn remove_empty_balance(&mut self, key: CellKey) {
        let Some(cell) = self.find_further_cell(key).filter(|cell| cell.value == 0) else { return };
        self.remove_record(create_cell_key(self.get_address(key.account), key.field));
        self.edit_account(key.account).further_cell_count -= 1;
        self.globals.counts[RowKind::Balance] -= 1;
        if let (Field::IssuedBalance(currency), Some(index)) = (key.field, cell.holder_index) {
            self.remove_holder(currency, index);
        }
        if let Some((depositor, amount)) = cell.deposit {
            let reserve = CellKey { account: self.load_account(&depositor), field: Field::RESERVE };
            self.decrease_value(reserve, amount.min(self.get_value(reserve)));
        }
    }

    #[inline]
    pub fn set_legacy_value(&mut self, key: CellKey, value: u64) {
        if self.get_legacy_rows().is_some() {
            let address = *self.get_address(key.account);
            self.edit_legacy_rows().into_iter().for_each(|rows| rows.set_value(&address, key.field, value));
        }
    }

    /// Returns the kind by which the block prices the cell `key` if it is not prepaid.
    pub fn classify_cell(&self, key: CellKey) -> RowKind {
        let is_guaranteed =
            self.get_legacy_rows().is_some_and(|rows| rows.is_founding_cell(self.get_address(key.account), key.field));
        if is_guaranteed { RowKind::GuaranteedCell } else { RowKind::from_field(key.field) }
    }

    fn count_row(&mut self, kind: RowKind, priced_kind: RowKind, unit_count: u64) {
        self.globals.counts[kind] += 1;
        self.growth.counts[priced_kind] += 1;
        self.growth.unit_count += unit_count;
        self.edit_legacy_rows().into_iter().for_each(|rows| rows.pool_counts[priced_kind] += 1);
    }

    fn find_further_cell(&self, CellKey { account, field }: CellKey) -> Option<FurtherCell> {
        let may_exist = self.get_account(account).further_cell_count > 0
            && self.get_account(account).find_prepaid_value(field).is_none();
        may_exist.then(|| self.read_value(&create_cell_key(self.get_address(account), field)))?
    }

    /// `key` is not among the prepaid cells.
    fn set_other_value(&mut self, key: CellKey, value: u64) {
        let address = *self.get_address(key.account);
        if let Some(cell) = self.find_further_cell(key) {
            return self.write_value(create_cell_key(&address, key.field), &FurtherCell { value, ..cell });
        }
        let mut holder_index = None;
        match key.field {
            Field::NATIVE_BALANCE if self.depositor.is_some() => drop(self.first_native_credits.insert(address)),
            Field::Sequence(lane) => self.write_value(create_lane_key(&LaneKey::new(&address, lane)), &(address, lane)),
            Field::IssuedBalance(currency) => holder_index = self.append_holder(currency, &address),
            Field::Balance(_) | Field::Attribute(_) => {}
        }
        if self.get_account(key.account).count_unused_prepaid_cells() > 0 {
            return self.edit_account(key.account).prepaid_cells.push((key.field, value));
        }
        let kind = RowKind::from_field(key.field);
        let deposit = self.depositor.filter(|_| kind == RowKind::Balance);
        self.write_value(create_cell_key(&address, key.field), &FurtherCell { value, deposit, holder_index });
        self.edit_account(key.account).further_cell_count += 1;
        self.count_row(kind, self.classify_cell(key), 1);
    }

    fn read_currency(&self, index: CurrencyIndex) -> CurrencyRecord {
        self.read_value(&create_currency_key(index)).expect("the currency of a balance exists")
    }

    /// Returns the holder's index, or `None` for the issuer.
    fn append_holder(&mut self, currency: CurrencyIndex, address: &PublicKey) -> Option<u64> {
        let record = Some(self.read_currency(currency)).filter(|record| record.currency.issuer() != address)?;
        self.write_value(create_holder_key(currency, record.holder_count), address);
        self.write_value(
            create_currency_key(currency),
            &CurrencyRecord { holder_count: record.holder_count + 1, ..record },
        );
        Some(record.holder_count)
    }

    /// The last holder takes over `index`.
    fn remove_holder(&mut self, currency: CurrencyIndex, index: u64) {
        let record = self.read_currency(currency);
        let last_index = record.holder_count - 1;
        if index != last_index {
            let address: PublicKey =
                self.read_value(&create_holder_key(currency, last_index)).expect("each index has a holder");
            self.write_value(create_holder_key(currency, index), &address);
            let key = create_cell_key(&address, Field::IssuedBalance(currency));
            if let Some(cell) = self.read_value::<FurtherCell>(&key) {
                self.write_value(key, &FurtherCell { holder_index: Some(index), ..cell });
            }
        }
        self.remove_record(create_holder_key(currency, last_index));
        self.write_value(create_currency_key(currency), &CurrencyRecord { holder_count: last_index, ..record });
    }
}

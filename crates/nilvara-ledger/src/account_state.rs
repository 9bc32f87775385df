//! All that one account holds, in the final state or in a preserved one.

use std::sync::Arc;

use nilvara_state::{Checkpoint, Key, Record, RecordCache, StoreError};
use nilvara_types::{Amount, AssetId, IssuedCurrency, PublicKey, SigningPolicy};

use crate::{
    account::{Account, Field},
    records::{CurrencyRecord, create_account_key, create_currency_key, decode_account, decode_cell, decode_value},
};

/// One account after the final block at `final_height`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub final_height: u64,
    /// The positive balances, by ascending asset.
    pub balances: Vec<(AssetId, Amount)>,
    /// The (lane, next sequence) of each used lane, by ascending lane. The next sequence of any other lane is 0.
    pub next_sequences: Vec<(u16, u64)>,
    /// The positive balances in other accounts' currencies, in ascending order.
    pub issued_balances: Vec<(IssuedCurrency, Amount)>,
    /// The positive supplies of the account's own currencies, in ascending order.
    pub supplies: Vec<(IssuedCurrency, Amount)>,
    /// The part of the native balance that can pay only fees.
    pub reserve: Amount,
    /// `None` if the account has never set one.
    pub policy: Option<SigningPolicy>,
}

impl AccountState {
    /// `group` includes the further cells of `account`, and `read_records` reads from the same state.
    fn from_records<E>(
        address: &PublicKey,
        account: Account,
        group: &[Record],
        read_records: impl FnOnce(&[Key]) -> Result<Vec<Record>, E>,
    ) -> Result<Self, E> {
        let mut state = Self { policy: account.policy.as_deref().cloned(), ..Self::default() };
        let (mut currency_keys, mut issued_amounts) = (Vec::new(), Vec::new());
        let cells = account.prepaid_cells.into_iter().chain(group.iter().filter_map(decode_cell));
        for (field, value) in cells.filter(|cell| cell.1 > 0) {
            match field {
                Field::Balance(asset) => state.balances.push((asset, value)),
                Field::Sequence(lane) => state.next_sequences.push((lane, value)),
                Field::IssuedBalance(index) => {
                    currency_keys.push(create_currency_key(index));
                    issued_amounts.push(value);
                }
                Field::RESERVE => state.reserve = value,
                Field::Attribute(_) => {}
            }
        }
        for (record, amount) in read_records(&currency_keys)?.iter().zip(issued_amounts) {
            if let Some(CurrencyRecord { currency, .. }) = decode_value(record) {
                let amounts =
                    if currency.issuer() == address { &mut state.supplies } else { &mut state.issued_balances };
                amounts.push((currency, amount));
            }
        }
        state.balances.sort_unstable();
        state.next_sequences.sort_unstable();
        state.issued_balances.sort_unstable();
        state.supplies.sort_unstable();
        Ok(state)
    }
}

pub(crate) fn read_final_account(records: &RecordCache, address: &PublicKey, final_height: u64) -> AccountState {
    let key = create_account_key(address);
    let account = decode_account(&records.read_record(&key));
    let group = if account.further_cell_count > 0 { records.scan_group(&key) } else { Vec::new() };
    let Ok(state) = AccountState::from_records::<std::convert::Infallible>(address, account, &group, |keys| {
        Ok(records.read_records(keys))
    });
    AccountState { final_height, ..state }
}

/// The accounts at an earlier height.
#[derive(Clone)]
pub struct PastState {
    pub checkpoint: Arc<dyn Checkpoint>,
}

impl PastState {
    pub fn new(checkpoint: Arc<dyn Checkpoint>) -> Self {
        Self { checkpoint }
    }

    /// The result has a `final_height` of 0.
    pub fn read_account(&self, address: &PublicKey) -> Result<AccountState, StoreError> {
        let group = self.checkpoint.scan_group(&create_account_key(address))?;
        let read_record =
            |key: &Key| Ok(self.checkpoint.scan_group(key)?.pop().unwrap_or_else(|| Record::new(key, &[])));
        let account = group.first().map(decode_account).unwrap_or_default();
        AccountState::from_records(address, account, &group, |keys| keys.iter().map(read_record).collect())
    }
}

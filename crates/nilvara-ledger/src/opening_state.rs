//! The state at height 0, and the opening balances with which a successor network continues a final state.
//!
//! Issued balances and signing policies do not fit an [`OpeningBalance`]. Their encoding follows the other balances, as
//! the amounts of entries whose asset is [`ISSUED_ASSET_TAG`], so `opening_balances_hash` covers it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    Amount, Genesis, ISSUED_ASSET_TAG, IssuedCurrency, NATIVE_ASSET, OpeningBalance, PublicKey, SigningPolicy,
    compute_opening_balances_hash, encode,
};

use crate::{
    GenesisError,
    capacity::FOUNDING_ACCOUNT_COUNT,
    payment_state::PaymentState,
    policy::{Policies, encode_policy},
    state::InitialState,
    tables::{AccountIndex, CellKey, Field, Tables},
};

const EXTENSION_VERSION: u8 = 1;

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Extension {
    issued_balances: Vec<(PublicKey, IssuedCurrency, Amount)>,
    policies: Vec<(PublicKey, SigningPolicy)>,
}

impl Extension {
    fn to_entries(&self) -> Vec<OpeningBalance> {
        let mut bytes = encode(&(EXTENSION_VERSION, self));
        bytes.resize(bytes.len().next_multiple_of(size_of::<Amount>()), 0);
        let amounts = bytes.as_chunks().0.iter().copied().map(Amount::from_le_bytes);
        amounts
            .map(|amount| OpeningBalance { account: PublicKey::default(), asset: ISSUED_ASSET_TAG, amount })
            .collect()
    }

    fn from_entries(entries: &[OpeningBalance]) -> Option<Self> {
        let bytes: Vec<_> = entries.iter().flat_map(|entry| entry.amount.to_le_bytes()).collect();
        match bytes.split_first() {
            None => Some(Self::default()),
            Some((&EXTENSION_VERSION, mut encoding)) => Self::deserialize(&mut encoding).ok(),
            Some(_) => None,
        }
    }

    fn insert_rows(self, tables: &mut Tables) -> Option<()> {
        for (holder, currency, amount) in self.issued_balances {
            let index =
                tables.currencies.find_index(&currency).or_else(|| tables.currencies.push_currency(currency))?;
            for address in [currency.issuer(), Some(&holder).filter(|&holder| holder != currency.issuer())?] {
                let value = insert_field(tables, address, Field::IssuedBalance(index));
                *value = value.checked_add(amount)?;
            }
        }
        for (address, policy) in self.policies {
            policy.check_format().ok()?;
            let key_indexes = policy.keys.iter().map(|key| insert_account(tables, key)).collect();
            for (field, value) in encode_policy(&policy, key_indexes) {
                *insert_field(tables, &address, field) = value;
            }
        }
        Some(())
    }
}

fn insert_account(tables: &mut Tables, address: &PublicKey) -> AccountIndex {
    tables.find_account(address).unwrap_or_else(|| tables.push_account(*address))
}

/// Returns the final value of a cell, which it creates if necessary.
fn insert_field<'a>(tables: &'a mut Tables, address: &PublicKey, field: Field) -> &'a mut u64 {
    let key = CellKey { account: insert_account(tables, address), field };
    let cell = tables.find_cell(key).unwrap_or_else(|| tables.push_cell(key));
    &mut tables.cells[cell].final_value
}

impl InitialState {
    pub fn from_genesis(genesis: &Genesis, balances: &[OpeningBalance]) -> Result<Self, GenesisError> {
        if compute_opening_balances_hash(balances) != genesis.opening_balances_hash {
            return Err(GenesisError::BalancesHash);
        }
        let (balances, extension) =
            balances.split_at(balances.iter().take_while(|entry| entry.asset != ISSUED_ASSET_TAG).count());
        let mut supplies: Vec<Amount> = vec![0; genesis.currencies.len()];
        let mut tables = Tables::with_capacity(balances.chunk_by(|left, right| left.account == right.account).count());
        for &OpeningBalance { account, asset, amount } in balances {
            let supply = supplies.get_mut(usize::from(asset)).ok_or(GenesisError::UnknownAsset(asset))?;
            *supply = supply.checked_add(amount).ok_or(GenesisError::SupplyOverflow(asset))?;
            *insert_field(&mut tables, &account, Field::Balance(asset)) += amount;
        }
        Extension::from_entries(extension)
            .and_then(|extension| extension.insert_rows(&mut tables))
            .ok_or(GenesisError::MalformedExtension)?;
        tables.final_counts = tables.count_rows();
        Ok(Self { tables, payments: PaymentState::default(), native_supply: supplies.first().copied().unwrap_or(0) })
    }
}

/// Returns the positive final balances, and then any extension. The accounts keep their order, and a founding account
/// without a balance has an entry of 0, so that the same accounts have guaranteed capacity.
pub fn list_opening_balances(tables: &Tables) -> Vec<OpeningBalance> {
    let (mut balances, mut extension) = (Vec::new(), Extension::default());
    let mut empty_accounts = BTreeSet::from_iter((0..FOUNDING_ACCOUNT_COUNT).take(tables.final_counts.accounts));
    for cell in tables.cells.iter_from(0).filter(|cell| cell.final_value > 0) {
        let (account, amount) = (tables.accounts[cell.get_key().account].key, cell.final_value);
        match cell.get_key().field {
            Field::Balance(asset) => {
                empty_accounts.remove(&cell.get_key().account);
                balances.push((cell.get_key().account, asset, amount));
            }
            Field::IssuedBalance(index) => {
                let currency = tables.currencies.get_currency(index);
                extension
                    .issued_balances
                    .extend((account != *currency.issuer()).then_some((account, currency, amount)));
            }
            Field::POLICY => {
                extension
                    .policies
                    .extend(Policies { tables, tip: None }.find_policy(&account).map(|policy| (account, policy)));
            }
            Field::Sequence(_) | Field::Attribute(_) => {}
        }
    }
    balances.extend(empty_accounts.into_iter().map(|index| (index, NATIVE_ASSET, 0)));
    balances.sort_unstable();
    let to_balance = |(index, asset, amount)| OpeningBalance { account: tables.accounts[index].key, asset, amount };
    let mut balances = Vec::from_iter(balances.into_iter().map(to_balance));
    if extension != Extension::default() {
        balances.extend(extension.to_entries());
    }
    balances
}

//! The state at height 0.
//!
//! The genesis of a successor network, which earlier releases created, also has issued balances and signing policies. Their
//! encoding follows the other balances, as the amounts of entries whose asset is [`ISSUED_ASSET_TAG`].

use borsh::BorshDeserialize;
use nilvara_types::{
    Amount, Genesis, ISSUED_ASSET_TAG, IssuedCurrency, OpeningBalance, PublicKey, SigningPolicy,
    compute_opening_balances_hash,
};

use crate::{
    GenesisError,
    payment_state::PaymentState,
    policy::encode_policy,
    state::InitialState,
    tables::{AccountIndex, CellKey, Field, Tables},
};

const EXTENSION_VERSION: u8 = 1;

#[derive(Default, BorshDeserialize)]
struct Extension {
    issued_balances: Vec<(PublicKey, IssuedCurrency, Amount)>,
    policies: Vec<(PublicKey, SigningPolicy)>,
}

impl Extension {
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

//! The CSV files from which a genesis is built.

use std::{collections::BTreeMap, path::Path};

use nilvara_types::{Amount, Genesis, OpeningBalance, Signer};

use crate::{FileError, parse_written_amount, read_table};

/// Reads the columns `address` and, optionally, `weight`, which defaults to 1.
pub fn read_founders_table(path: &Path) -> Result<Vec<Signer>, FileError> {
    read_table(path, &["address"], &["weight"], |row| {
        let weight = if row.get_text("weight").is_empty() { 1 } else { row.parse_cell("weight")? };
        Ok(Signer { key: row.parse_cell("address")?, weight })
    })
}

/// Reads the columns `address`, `asset` and `amount` (in major units). The result does not depend on the row order.
pub fn read_balances_table(path: &Path, genesis: &Genesis) -> Result<Vec<OpeningBalance>, FileError> {
    let (mut row_numbers, mut supplies) = (BTreeMap::new(), vec![0 as Amount; genesis.currencies.len()]);
    let mut balances = read_table(path, &["address", "asset", "amount"], &[], |row| {
        let (account, code) = (row.parse_cell("address")?, row.get_text("asset"));
        let (asset, amount) =
            parse_written_amount(genesis, code, row.get_text("amount")).map_err(|error| error.to_string())?;
        if let Some(earlier_number) = row_numbers.insert((account, asset), row.number) {
            return Err(format!("row {earlier_number} already gives the {code} balance of {account}"));
        }
        let supply = &mut supplies[usize::from(asset)];
        *supply = supply.checked_add(amount).ok_or_else(|| format!("the {code} total exceeds 2^64 - 1 minor units"))?;
        Ok(OpeningBalance { account, asset, amount })
    })?;
    balances.retain(|balance| balance.amount > 0);
    balances.sort_unstable_by_key(|balance| (balance.account, balance.asset));
    Ok(balances)
}

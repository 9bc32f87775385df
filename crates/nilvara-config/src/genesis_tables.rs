//! The CSV files from which a genesis is built.

use std::{collections::BTreeMap, path::Path};

use nilvara_types::{Amount, Asset, Currency, Genesis, OpeningBalance, PublicKey, Signer};

use crate::{FileError, TableFormat, TableRow, TextEncoding, amount_text::parse_table_amount, parse_written_amount};

impl TableRow<'_> {
    /// Parses the cell of `column` as an address that exactly one key can spend from.
    pub fn parse_address(&self, column: &str) -> Result<PublicKey, String> {
        let address: PublicKey = self.parse_cell(column)?;
        address.check_validity().map(|()| address).map_err(|error| error.to_string())
    }

    /// Like [`parse_written_amount`] for the columns `asset` and `amount`, but refuses `150,000` in any currency if the table
    /// may have decimal commas.
    pub fn parse_funds(&self, genesis: &Genesis) -> Result<(Asset, Amount), String> {
        let asset = genesis.parse_asset(self.get_text("asset")).map_err(|error| error.to_string())?;
        let amount = self.parse_amount("amount", &genesis.get_currency(&asset))?;
        Ok((asset, amount))
    }

    fn parse_amount(&self, column: &str, currency: &Currency) -> Result<Amount, String> {
        parse_table_amount(currency, self.get_text(column), || self.may_have_decimal_commas())
            .map_err(|error| error.to_string())
    }

    /// Returns whether [`Self::get_joined_text`] gives an amount, its asset, and an address in `address_column`.
    pub fn has_joined_amount(&self, address_column: &str, genesis: &Genesis) -> bool {
        let amount = self.get_joined_text("amount");
        let Some((left, right)) = amount.split_once(',') else { return false };
        let is_amount = |text: &str| parse_written_amount(genesis, self.get_joined_text("asset"), text).is_ok();
        // `1,250` does not parse, because it has two values.
        let may_be_thousands = right.bytes().take_while(u8::is_ascii_digit).count() == 3;
        (is_amount(amount) || (may_be_thousands && is_amount(&format!("{left} {right}"))))
            && self.get_joined_text(address_column).parse::<PublicKey>().is_ok()
    }
}

/// Reads the columns `address` and `weight`. Without that column and any other numeric one, each weight is 1.
pub fn read_founders_table(path: &Path, encoding: TextEncoding) -> Result<Vec<Signer>, FileError> {
    let format = TableFormat { required_columns: &["address"], optional_columns: &["weight"], aliases: &[], encoding };
    format.read_file(path, |row| Ok(Signer { key: row.parse_address("address")?, weight: parse_weight(row)? }))
}

fn parse_weight(row: &TableRow) -> Result<u64, String> {
    if row.has_column("weight") {
        let text = row.get_text("weight");
        let weight = row.parse_amount("weight", &Currency { code: "weight".into(), decimals: 0 });
        return weight.map_err(|_| format!("weight is {text:?}, expected a whole number such as 1000"));
    }
    let is_number = |cell: &str| cell.contains(char::is_numeric) && !cell.contains(char::is_alphabetic);
    let is_balances_table = row.list_ignored_cells().any(|(name, _)| name.eq_ignore_ascii_case("asset"));
    let is_balance = |name: &str| is_balances_table && name.eq_ignore_ascii_case("amount");
    match row.list_ignored_cells().find(|(name, cell)| is_number(cell) && !is_balance(name)) {
        Some((name, cell)) => {
            Err(format!("unknown column {name:?} has the number {cell}; rename it to weight, or remove it"))
        }
        None => Ok(1),
    }
}

/// Reads the columns `address`, `asset` and `amount` (in major units). The result does not depend on the row order.
pub fn read_balances_table(
    path: &Path,
    encoding: TextEncoding,
    genesis: &Genesis,
) -> Result<Vec<OpeningBalance>, FileError> {
    let (mut row_numbers, mut supplies) = (BTreeMap::new(), vec![0 as Amount; genesis.currencies.len()]);
    let (required_columns, aliases) =
        (&["address", "asset", "amount"], &[("asset", "currency"), ("amount", "balance")]);
    let format = TableFormat { required_columns, optional_columns: &[], aliases, encoding };
    let mut balances = format.read_file(path, |row| {
        if row.has_joined_amount("address", genesis) {
            row.report_split_amount();
        }
        let (account, code) = (row.parse_address("address")?, row.get_text("asset"));
        let (asset, amount) = row.parse_funds(genesis)?;
        let Asset::Genesis(asset) = asset else {
            return Err(format!("{code} is an issued currency, which only its issuer can create, after the genesis"));
        };
        if let Some(earlier_number) = row_numbers.insert((account, asset), row.number) {
            return Err(format!("row {earlier_number} already gives the {code} balance of {account}"));
        }
        let supply = &mut supplies[usize::from(asset)];
        *supply = supply.checked_add(amount).ok_or_else(|| format!("the {code} total exceeds 2^64 - 1 minor units"))?;
        Ok(OpeningBalance { account, asset, amount })
    })?;
    if balances.is_empty() {
        return Err(FileError { path: path.into(), cause: "the file has no row below its header".into() });
    }
    balances.retain(|balance| balance.amount > 0);
    balances.sort_unstable_by_key(|balance| (balance.account, balance.asset));
    Ok(balances)
}

//! Options of the commands that read or write ISO 20022.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nilvara_backoffice::IsoNames;
use nilvara_types::Genesis;

#[derive(clap::Args)]
pub struct IsoArguments {
    /// For ISO 20022, a CSV file with the columns account (an IBAN, ID or AGENT/ID) and address.
    #[arg(long = "accounts", value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    /// For ISO 20022, the asset that a currency code stands for, as in USD=USD:ISSUER_ADDRESS. Repeat it for each code.
    /// Default: the genesis currency with that code.
    #[arg(long = "currency", value_name = "CODE=ASSET")]
    currencies: Vec<String>,
}

impl IsoArguments {
    /// Refuses the options for CSV, where a user could expect them to select another asset or recipient.
    pub fn read_names(&self, genesis: &Genesis, is_iso: bool) -> Result<IsoNames> {
        let is_empty = self.accounts_file.is_none() && self.currencies.is_empty();
        ensure!(is_iso || is_empty, "--accounts and --currency apply to ISO 20022, and not to CSV");
        IsoNames::read(self.accounts_file.as_deref(), &self.currencies, genesis)
    }
}

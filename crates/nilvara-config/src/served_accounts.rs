//! The file of `storage.served_accounts_file`.

use std::{fs, path::Path};

use nilvara_types::PublicKey;

use crate::{FileError, access_file, strip_byte_order_mark};

/// Reads one address per line. Ignores empty lines, and everything from a `#` on.
pub fn read_served_accounts(path: &Path) -> Result<Vec<PublicKey>, FileError> {
    access_file(path, || {
        let text = fs::read_to_string(path)?;
        let addresses = strip_byte_order_mark(&text).lines().map(|line| line.split('#').next().unwrap_or("").trim());
        let entries = addresses.zip(1..).filter(|(address, _)| !address.is_empty());
        entries
            .map(|(address, number)| address.parse().map_err(|error| format!("line {number}: {error}").into()))
            .collect()
    })
}

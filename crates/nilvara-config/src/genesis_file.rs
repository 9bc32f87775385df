//! The genesis file (JSON), and the opening balances (Borsh) beside it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilvara_types::{Genesis, OpeningBalance, compute_opening_balances_hash, encode};

use crate::{FileError, access_file, strip_byte_order_mark};

/// Returns `genesis_path` with the extension `balances`.
pub fn get_balances_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("balances")
}

pub fn write_genesis(path: &Path, genesis: &Genesis, balances: &[OpeningBalance]) -> Result<(), FileError> {
    let balances_path = get_balances_path(path);
    access_file(&balances_path, || Ok(fs::write(&balances_path, encode(balances))?))?;
    access_file(path, || Ok(fs::write(path, serde_json::to_string_pretty(genesis)? + "\n")?))
}

pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    access_file(path, || Ok(serde_json::from_str(strip_byte_order_mark(&fs::read_to_string(path)?))?))
}

/// Reads the balances beside `genesis_path`, and checks them against `genesis`.
pub fn read_opening_balances(genesis_path: &Path, genesis: &Genesis) -> Result<Vec<OpeningBalance>, FileError> {
    let path = get_balances_path(genesis_path);
    access_file(&path, || {
        let balances: Vec<OpeningBalance> = borsh::from_slice(&fs::read(&path)?)?;
        if compute_opening_balances_hash(&balances) != genesis.opening_balances_hash {
            return Err("the balances do not match the genesis file's opening_balances_hash".into());
        }
        Ok(balances)
    })
}

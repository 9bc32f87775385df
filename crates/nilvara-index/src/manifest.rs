//! Verifies the database's manifests. The library writes their checksums but does not read them, and panics on some damage.

use std::{fs, io, path::Path};

use xxhash_rust::xxh3::xxh3_128;

use crate::{IndexError, Result};

/// Returns `None` if `result` is an error because the file is missing, which the library reports by itself.
fn allow_missing<T>(result: io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result.map_err(fjall::Error::Io)?)),
    }
}

/// Fails if a manifest of the closed database in `directory` does not have the checksum that its file `current` states.
pub fn verify_manifests(directory: &Path) -> Result<()> {
    for entry in allow_missing(fs::read_dir(directory.join("keyspaces")))?.into_iter().flatten() {
        let keyspace = entry?.path();
        if !keyspace.is_dir() {
            continue;
        }
        let Some(pointer) = allow_missing(fs::read(keyspace.join("current")))? else { continue };
        let create_error = || IndexError::Inconsistent(format!("the manifest of {} is damaged", keyspace.display()));
        let (number, checksum, _checksum_type): (u64, u128, u8) =
            borsh::from_slice(&pointer).map_err(|_| create_error())?;
        let manifest = allow_missing(fs::read(keyspace.join(format!("v{number}"))))?;
        if manifest.is_none_or(|bytes| xxh3_128(&bytes) != checksum) {
            return Err(create_error());
        }
    }
    Ok(())
}

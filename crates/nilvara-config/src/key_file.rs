//! Key files: JSON that only the owner can read.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use nilvara_types::{PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{FileError, access_file, strip_byte_order_mark};

const KEY_FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: u32,
    address: PublicKey,
    /// Present if the key signs for an account with another address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    public_key: Option<PublicKey>,
    seed: String,
}

/// Creates `path` with mode 600, and makes it durable. Never overwrites a file.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    access_file(path, || {
        let content = KeyFile {
            version: KEY_FILE_VERSION,
            address: key.address(),
            public_key: Some(key.public_key()).filter(|public_key| *public_key != key.address()),
            seed: hex::encode(key.to_seed()),
        };
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", serde_json::to_string_pretty(&content)?)?;
        file.sync_all()?;
        Ok(File::open(path.canonicalize()?.parent().ok_or("the path has no parent directory")?)?.sync_all()?)
    })
}

/// Reads a key file, and refuses one that other users can access.
pub fn read_key_file(path: &Path) -> Result<SecretKey, FileError> {
    access_file(path, || {
        let file = File::open(path)?;
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(format!("key file has mode {mode:o}, so other users can access it; run chmod 600 on it").into());
        }
        let content: KeyFile =
            serde_json::from_str(strip_byte_order_mark(&io::read_to_string(file)?)).map_err(|error| {
                format!("not a key file: invalid JSON, or a missing or invalid field, at line {}", error.line())
            })?;
        if content.version != KEY_FILE_VERSION {
            return Err(format!("key file version is {}, expected {KEY_FILE_VERSION}", content.version).into());
        }
        let key =
            SecretKey::from_seed(hex::decode_to_array(&content.seed).map_err(|_| "seed is not 64 hexadecimal digits")?);
        if key.public_key() != content.public_key.unwrap_or(content.address) {
            return Err("key file is corrupt: address does not match seed".into());
        }
        Ok(key.with_address(content.address))
    })
}

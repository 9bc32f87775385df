//! The value of `--key`, and of every other option that names an account's key.

use std::{
    ffi::OsString,
    fmt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use nilvara_client::{AccountKey, SignerError};
use nilvara_config::read_key_file;
use nilvara_pkcs11::KeyUri;
use nilvara_types::PublicKey;

/// A URI is parsed on use, because clap would print an invalid one with any PIN in it.
#[derive(Clone)]
pub enum KeySource {
    File(PathBuf),
    Pkcs11(String),
}

impl From<OsString> for KeySource {
    fn from(value: OsString) -> Self {
        let text = value.to_string_lossy();
        if KeyUri::has_scheme(&text) { Self::Pkcs11(text.into()) } else { Self::File(value.into()) }
    }
}

impl KeySource {
    /// Blocks while it logs in to a token.
    pub fn load_key(&self) -> Result<AccountKey> {
        Ok(match self {
            Self::File(path) => read_key_file(path)?.into(),
            Self::Pkcs11(uri) => parse_uri(uri)?.open_key()?,
        })
    }

    /// Logs in to a token only if that hides its public keys.
    pub fn read_address(&self) -> Result<PublicKey> {
        Ok(match self {
            Self::File(path) => read_key_file(path)?.address(),
            Self::Pkcs11(uri) => parse_uri(uri)?.read_address()?,
        })
    }

    pub fn get_path(&self) -> Option<&Path> {
        if let Self::File(path) = self { Some(path) } else { None }
    }
}

impl fmt::Display for KeySource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => path.display().fmt(formatter),
            Self::Pkcs11(_) => formatter.write_str("the PKCS#11 key"),
        }
    }
}

fn parse_uri(text: &str) -> Result<KeyUri, SignerError> {
    text.parse().map_err(|error| SignerError::Failed(format!("invalid PKCS#11 URI: {error:#}")))
}

//! Signs with an Ed25519 key in a PKCS#11 token, which an RFC 7512 URI selects.

mod module;
mod token;
mod uri;

use std::time::Duration;

use nilvara_client::{AccountKey, SignerError};
use nilvara_types::PublicKey;
pub use uri::KeyUri;

/// Limits the login, and each signature.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(30);

impl KeyUri {
    /// Logs in to the token, and checks one signature of the key. Blocks for at most 30 s.
    pub fn open_key(&self) -> Result<AccountKey, SignerError> {
        let uri = self.clone();
        let key = AccountKey::open_external(|| token::TokenSigner::open(uri), TOKEN_TIMEOUT)?;
        let address = self.account.unwrap_or(key.public_key());
        Ok(key.with_address(address))
    }

    /// Returns the account's address. Needs no PIN, unless the token hides its public keys.
    pub fn read_address(&self) -> Result<PublicKey, SignerError> {
        match self.account.or_else(|| token::read_public_key(self).ok()) {
            Some(address) => Ok(address),
            None => Ok(self.open_key()?.address()),
        }
    }
}

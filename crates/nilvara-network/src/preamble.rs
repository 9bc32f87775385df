//! The plaintext that a dialer sends before the handshake.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{NetworkId, encode};

const MAGIC: [u8; 4] = *b"NVRA";
const WIRE_VERSION: u8 = 4;
/// The limit on the length of a `host:port` address.
pub const MAX_ADDRESS_BYTES: usize = 260;
/// The magic, the version and the length of the rest.
const HEADER_BYTES: usize = 7;
pub const MAX_PREAMBLE_BYTES: usize = HEADER_BYTES + 37 + MAX_ADDRESS_BYTES;

/// The handshake covers the encoded preamble, so a proxy can read it but not alter it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    pub network_id: NetworkId,
    /// The dialer's `advertised_address`.
    pub advertised_address: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreambleError {
    #[error("the connection does not start with the Nilvara magic bytes")]
    Magic,
    #[error("wire version is {0}, expected {WIRE_VERSION}")]
    Version(u8),
    #[error("the preamble has {0} bytes, the limit is {MAX_PREAMBLE_BYTES}")]
    Length(usize),
    #[error("the preamble is malformed: {0}")]
    Encoding(String),
}

impl Preamble {
    pub fn to_bytes(&self) -> Vec<u8> {
        let fields = encode(self);
        [encode(&(MAGIC, WIRE_VERSION, fields.len() as u16)), fields].concat()
    }
}

/// Parses the first bytes of a connection. Returns the preamble and its length, or `None` if `bytes` is incomplete.
pub fn parse_preamble(bytes: &[u8]) -> Result<Option<(Preamble, usize)>, PreambleError> {
    let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let [magic @ .., version, length_low, length_high] = *header;
    if magic != MAGIC {
        return Err(PreambleError::Magic);
    }
    if version != WIRE_VERSION {
        return Err(PreambleError::Version(version));
    }
    let length = HEADER_BYTES + usize::from(u16::from_le_bytes([length_low, length_high]));
    if length > MAX_PREAMBLE_BYTES {
        return Err(PreambleError::Length(length));
    }
    let Some(fields) = bytes.get(HEADER_BYTES..length) else { return Ok(None) };
    let preamble = borsh::from_slice(fields).map_err(|error| PreambleError::Encoding(error.to_string()))?;
    Ok(Some((preamble, length)))
}

//! Transaction ids that contain their own locator.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Domain, ParseError, PublicKey, encode, hash::Hash};

/// Names one lane of one account: the first 16 bytes of the hash of the sender and the lane number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LaneKey(pub [u8; 16]);

impl LaneKey {
    pub fn new(sender: &PublicKey, lane: u16) -> Self {
        Self(*Hash::compute(Domain::Lane, &(sender, lane)).0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The id of a transaction. Its text form is the canonical encoding in 112 hexadecimal digits.
///
/// `lane_key` and `sequence` name the slot that the transaction competes for. A node that finds another `digest` in
/// that slot reports a conflict without having seen the losing transaction. The signature is not part of the id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct TransactionId {
    pub lane_key: LaneKey,
    pub sequence: u64,
    pub digest: Hash,
}

impl TransactionId {
    /// A batch competes for no slot, so its digest takes the position of the lane, and its checked height that of the sequence.
    pub(crate) fn from_batch(checked_height: u64, digest: Hash) -> Self {
        Self {
            lane_key: LaneKey(*digest.0.first_chunk().expect("a hash has 32 bytes")),
            sequence: checked_height,
            digest,
        }
    }

    /// Returns whether this is the id of a [`Batch`](crate::Batch).
    pub fn is_batch(&self) -> bool {
        self.digest.0.starts_with(&self.lane_key.0)
    }

    /// Returns a short id for one transaction in 512, which all processes select for their phase logs.
    pub fn get_sample_id(&self) -> Option<u64> {
        Some(self.digest.get_prefix()).filter(|prefix| prefix.is_multiple_of(512))
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for TransactionId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let bytes: [u8; 56] = hex::decode_to_array(text)
            .map_err(|error| ParseError::new("transaction id (112 hexadecimal digits)", error))?;
        Ok(borsh::from_slice(&bytes).expect("any 56 bytes decode as a transaction id"))
    }
}

//! Canonical encodings inside JSON.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A value whose JSON form is its canonical encoding in hexadecimal digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(nilvara_types::encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(<String as Deserialize>::deserialize(deserializer)?)
            .map_err(|error| D::Error::custom(format!("invalid hexadecimal text: {error}")))?;
        borsh::from_slice(&bytes).map(Self).map_err(|error| D::Error::custom(format!("invalid encoding: {error}")))
    }
}

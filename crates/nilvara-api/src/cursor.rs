//! Positions in the final history of one network.

use std::{fmt, str::FromStr};

use nilvara_types::{NetworkId, ParseError, encode};
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// The first position of the final history that a reader has not consumed. It is valid on every node of its network.
///
/// Its text form is `height-index-tag`. A node accepts only the start of the history, `1-0`, without the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct Cursor {
    pub height: u64,
    pub index: u32,
    /// The first bytes of the network id. Every cursor that a node issues has them, so another network refuses it.
    pub network_tag: Option<[u8; 4]>,
}

impl Cursor {
    pub fn new(height: u64, index: u32) -> Self {
        Self { height, index, network_tag: None }
    }

    /// Returns the cursor before the first transaction of the block at `height`.
    pub fn from_height(height: u64) -> Self {
        Self::new(height, 0)
    }

    pub fn with_network(self, network_id: &NetworkId) -> Self {
        Self { network_tag: encode(network_id).first_chunk().copied(), ..self }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)?;
        self.network_tag.map_or(Ok(()), |tag| write!(formatter, "-{}", hex::encode(tag)))
    }
}

impl FromStr for Cursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut parts = text.splitn(3, '-');
        let mut parse_parts = || {
            Some(Self {
                height: parts.next()?.parse().ok()?,
                index: parts.next().unwrap_or("0").parse().ok()?,
                network_tag: parts.next().map(hex::decode_to_array).transpose().ok()?,
            })
        };
        parse_parts()
            .ok_or_else(|| ParseError::new("cursor", "expected height-index-tag as a node has issued it, or 1-0"))
    }
}

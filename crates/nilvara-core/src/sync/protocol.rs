//! Sync requests and responses. The wire version of the link covers them.
//!
//! A request names a byte range of the Borsh encoding of an item, so that the requester can match the size of a response
//! to its link. A response is an `Option<Piece>`, and `None` means that the peer does not hold the item.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::Hash;

pub const MAX_PIECE_BYTES: u32 = 2 << 20;
/// The limit on the heights that one request for a proof or for headers covers.
pub const MAX_PROOF_HEIGHTS: u64 = 128;
/// The limit on the headers that lead from a pruned block to a held certificate. They fit into [`MAX_PROOF_BYTES`].
pub const MAX_PRUNED_PROOF_HEIGHTS: usize = 10_000;
/// Holds the certificate and the table of 10,000 signers, and 10,000 headers above an epoch boundary.
const MAX_PROOF_BYTES: u64 = 4 << 20;
/// Space for a block's votes, certificates, rejections and expanded resolutions, beyond `max_payload_bytes`.
const MAX_BLOCK_OVERHEAD_BYTES: u64 = (16 << 20) + nilvara_types::MAX_EXPANSION_BYTES;
const MAX_SNAPSHOT_METADATA_BYTES: u64 = 64 << 20;
pub const MAX_RUN_BYTES: usize = 4 << 20;
const MAX_STATUS_BYTES: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A `PeerStatus`.
    Status { height: u64 },
    /// A `FinalityProof` whose headers start at `first_height` and reach at least `last_height`, within one epoch.
    Proof { first_height: u64, last_height: u64 },
    /// An `ExecutedBlock`.
    Block { height: u64 },
    /// The `EpochProof` that closes `epoch`.
    EpochProof { epoch: u64 },
    /// A `SnapshotMetadata`.
    SnapshotMetadata { height: u64 },
    /// The chunk's bytes.
    SnapshotChunk { height: u64, index: u32 },
    /// A `Vec<BlockHeader>` of exactly these heights, also of pruned blocks.
    Headers { first_height: u64, last_height: u64 },
    /// A frame of `nilvara-columns` with an `ExecutedBlock` per height. It ends early once the blocks have [`MAX_RUN_BYTES`].
    Blocks { first_height: u64, last_height: u64, prunes_signatures: bool },
}

impl Item {
    pub fn get_max_length(self, max_payload_bytes: u64) -> u64 {
        match self {
            Self::Status { .. } => MAX_STATUS_BYTES,
            Self::Proof { .. } | Self::Headers { .. } | Self::EpochProof { .. } => MAX_PROOF_BYTES,
            Self::Block { .. } => max_payload_bytes.saturating_add(MAX_BLOCK_OVERHEAD_BYTES),
            Self::Blocks { .. } => max_payload_bytes.saturating_add(MAX_BLOCK_OVERHEAD_BYTES + MAX_RUN_BYTES as u64),
            Self::SnapshotMetadata { .. } => MAX_SNAPSHOT_METADATA_BYTES,
            Self::SnapshotChunk { .. } => nilvara_ledger::MAX_CHUNK_BYTES as u64,
        }
    }

    /// Returns a length that an honest peer's item rarely exceeds.
    pub(super) fn get_usual_length(self) -> u64 {
        match self {
            Self::Status { .. } | Self::Proof { .. } | Self::Headers { .. } | Self::EpochProof { .. } => 256 << 10,
            Self::Block { .. } | Self::Blocks { .. } | Self::SnapshotMetadata { .. } => 8 << 20,
            Self::SnapshotChunk { .. } => nilvara_ledger::MAX_CHUNK_BYTES as u64,
        }
    }

    /// Shortens a proof to the heights that a peer with `stored_height` can prove.
    pub(super) fn limit_heights(self, stored_height: u64) -> Self {
        match self {
            Self::Proof { first_height, last_height } => {
                Self::Proof { first_height, last_height: last_height.min(stored_height) }
            }
            _ => self,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub item: Item,
    pub offset: u64,
    pub max_length: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The length of the whole item.
    pub total_length: u64,
    pub bytes: Vec<u8>,
}

impl Piece {
    /// Returns the part of `range` that lies within `encoded_item`.
    pub fn from_item(encoded_item: &[u8], range: Range<u64>) -> Self {
        let total_length = encoded_item.len() as u64;
        let [start, end] = [range.start, range.end].map(|offset| offset.min(total_length) as usize);
        Self { total_length, bytes: encoded_item[start..end].to_vec() }
    }
}

/// A peer's unverified claims.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub stored_height: u64,
    /// The peer holds every block from this height on.
    pub first_height: u64,
    /// 0 if the peer has no snapshot.
    pub snapshot_height: u64,
    /// Of the block at the requested height or at `stored_height`, whichever is lower. `None` if its header is not held.
    pub hash: Option<Hash>,
}

impl PeerStatus {
    pub fn holds_block(&self, height: u64) -> bool {
        (self.first_height..=self.stored_height).contains(&height)
    }
}

//! Sync requests and responses. The wire version of the link covers them.
//!
//! A response is the Borsh encoding of an `Option` of the type that its request names. `None` means "not held".

use borsh::{BorshDeserialize, BorshSerialize};

/// The limit on the bytes of one [`BlockChunk`].
pub const BLOCK_CHUNK_BYTES: u64 = 2 << 20;
/// The number of heights that a proof covers, unless the chain or the epoch ends earlier.
pub const PROOF_HEIGHT_COUNT: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by a [`PeerStatus`].
    Status,
    /// Answered by a `FinalityProof` whose first header is at `height`.
    Proof { height: u64 },
    /// Answered by a [`BlockChunk`] of the encoded `ExecutedBlock`.
    BlockChunk { height: u64, offset: u64 },
    /// Answered by the `EpochProof` that closes `epoch`.
    EpochProof { epoch: u64 },
    /// Answered by a `SnapshotMetadata`.
    Snapshot { height: u64 },
    /// Answered by the chunk's bytes.
    SnapshotChunk { height: u64, index: u32 },
}

/// A peer's unverified claims.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub final_height: u64,
    /// The peer holds every block from this height on.
    pub first_height: u64,
    /// 0 if the peer has no snapshot.
    pub snapshot_height: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockChunk {
    pub total_length: u64,
    pub bytes: Vec<u8>,
}

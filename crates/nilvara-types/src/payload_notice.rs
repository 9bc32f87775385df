//! A leader's announcement of its next payload, which precedes the block. See `journal/payload-notices.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, Domain, Hash, PublicKey, Signature, SignatureClaim};

/// The first block version whose payload can be announced. Every node that follows such blocks decodes a [`PayloadNotice`].
pub const PAYLOAD_NOTICE_BLOCK_VERSION: u8 = 5;

/// The fields of a header that its leader knows before the parent's certificate and the votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadDescription {
    pub height: u64,
    pub parent: Hash,
    pub leader: PublicKey,
    pub transaction_count: u32,
    pub transactions_root: Hash,
}

impl PayloadDescription {
    pub fn from_header(header: &BlockHeader) -> Self {
        Self {
            height: header.height,
            parent: header.parent,
            leader: header.leader,
            transaction_count: header.payload.transaction_count,
            transactions_root: header.payload.transactions_root,
        }
    }

    /// Returns the hash under which peers exchange the payload, and which the leader signs in a notice.
    pub fn compute_id(&self) -> Hash {
        Hash::compute(Domain::PayloadId, self)
    }
}

impl BlockHeader {
    /// Returns the hash under which peers exchange the payload: that of its notice, or the block's hash in a version without notices.
    pub fn compute_payload_id(&self) -> Hash {
        match self.version >= PAYLOAD_NOTICE_BLOCK_VERSION {
            true => PayloadDescription::from_header(self).compute_id(),
            false => self.compute_hash(),
        }
    }
}

/// Lets nodes fetch and execute a payload early. It binds the leader to nothing, and no validity rule reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadNotice {
    pub payload: PayloadDescription,
    pub signature: Signature,
}

impl PayloadNotice {
    pub fn to_signature_claim(&self) -> SignatureClaim {
        SignatureClaim { key: self.payload.leader, message: self.payload.compute_id(), signature: self.signature }
    }
}

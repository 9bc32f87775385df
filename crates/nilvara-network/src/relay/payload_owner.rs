//! The block or the notice for which a payload is exchanged.

use nilvara_types::{Block, Hash, PayloadCommitment, PayloadDescription, PublicKey};

#[derive(Clone, Copy)]
pub struct PayloadOwner {
    /// Names the owner in events and commands: the block's hash, or `payload_id` for a notice.
    pub hash: Hash,
    /// Names the payload in frames. A block shares it with its notice, and so continues that download.
    pub payload_id: Hash,
    pub height: u64,
    pub leader: PublicKey,
    pub commitment: PayloadCommitment,
}

impl PayloadOwner {
    pub fn from_block(block: &Block) -> Self {
        let header = block.header();
        let payload_id = header.compute_payload_id();
        Self {
            hash: block.hash(),
            payload_id,
            height: header.height,
            leader: header.leader,
            commitment: header.payload,
        }
    }

    pub fn from_notice(payload: &PayloadDescription) -> Self {
        let PayloadDescription { height, leader, transaction_count, transactions_root, .. } = *payload;
        let (payload_id, commitment) = (payload.compute_id(), PayloadCommitment::default());
        let commitment = PayloadCommitment { transaction_count, transactions_root, ..commitment };
        Self { hash: payload_id, payload_id, height, leader, commitment }
    }
}

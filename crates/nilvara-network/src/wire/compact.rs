//! Encodings of blocks and certificates that refer to the votes and signatures that gossip has already carried.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockHeader, ChainOperation, Hash, KeyHandover, Signature, SignerIndex, Statement};

use super::{batch::ItemId, bitmap::Bitmap, small_message::Solution};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactCertificate {
    pub statement: Statement,
    pub referenced_signers: Bitmap,
    pub other_signatures: Vec<(SignerIndex, Signature)>,
    /// Of the whole certificate.
    pub hash: Hash,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CompactVote {
    Reference(ItemId),
    /// A vote on the parent of the block's last `Full` vote before it, or else on the block's parent.
    Solution(Solution),
    Full(Hash, Solution),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: BlockHeader,
    pub signature: Signature,
    #[borsh(deserialize_with = "read_votes")]
    pub votes: Arc<[CompactVote]>,
    #[borsh(deserialize_with = "read_votes")]
    pub late_votes: Arc<[CompactVote]>,
    pub uncle_headers: Vec<BlockHeader>,
    pub certificates: Vec<CompactCertificate>,
    pub handover: Option<KeyHandover>,
    #[borsh(deserialize_with = "ChainOperation::decode_list")]
    pub operations: Vec<ChainOperation>,
}

/// A compact block refers to at most this many votes and signatures, which is more than the frame of a whole block holds.
pub const MAX_BLOCK_ITEMS: usize = 1 << 17;

fn read_votes<R: std::io::Read>(reader: &mut R) -> std::io::Result<Arc<[CompactVote]>> {
    super::decoding::read_list::<MAX_BLOCK_ITEMS, _, _>(reader).map(Arc::from)
}

impl CompactBlock {
    /// Removes the body, so that a receiver requests the whole block unless it has it.
    pub(crate) fn remove_body(&mut self) {
        (self.votes, self.late_votes, self.uncle_headers, self.certificates, self.operations) = Default::default();
    }

    pub(crate) fn compute_cost(&self) -> usize {
        100 + (self.votes.len() + self.late_votes.len()) / 4 + 300 * (self.certificates.len() + self.operations.len())
    }
}

//! Blocks, without their transactions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Domain, PayloadCommitment, PublicKey, Signature, SignatureClaim, Vote, Work, hash::Hash};

/// The version of new blocks. All versions have one header layout. Only a commit certificate validates an earlier version.
pub const BLOCK_VERSION: u8 = 3;

/// The first version with [`BlockBody::handover`].
const HANDOVER_BLOCK_VERSION: u8 = 3;

/// The version of every genesis block.
pub const FIRST_BLOCK_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockHeader {
    pub version: u8,
    pub height: u64,
    /// The parent's hash. In the genesis block, the network id.
    pub parent: Hash,
    /// The median timestamp of the quorum votes.
    pub timestamp_ms: u64,
    /// The work that a vote on this block must meet.
    pub vote_work: Work,
    pub leader: PublicKey,
    pub body_hash: Hash,
    pub payload: PayloadCommitment,
    /// The hash of the consensus state after this block. Present exactly at snapshot heights.
    pub chain_state_hash: Option<Hash>,
    /// The hash of the next epoch's signer table. Present exactly at epoch boundaries.
    pub next_table_hash: Option<Hash>,
}

impl BlockHeader {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::BlockHeader, self)
    }

    /// Returns the message that the leader signs.
    pub fn compute_signing_hash(&self) -> Hash {
        Hash::compute(Domain::BlockSignature, self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockBody {
    /// The `k` quorum votes on the parent, by ascending hash.
    pub votes: Vec<Vote>,
    /// Recent votes that no ancestor included, by ascending hash.
    pub late_votes: Vec<Vote>,
    /// Headers that link the parents of late votes on losing branches to an ancestor.
    pub uncle_headers: Vec<BlockHeader>,
    /// The parent's prepare certificate, which names the block's epoch. The first block of an epoch has none, and neither
    /// has the child of a block of an earlier version.
    pub certificates: Vec<Certificate>,
    /// Earlier versions lack this field, so [`Block`] encodes it.
    #[borsh(skip)]
    pub handover: Option<KeyHandover>,
}

/// Gives the signer weight of `previous_key`, the block's leader, to `next_key` from the next epoch on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyHandover {
    pub previous_key: PublicKey,
    pub next_key: PublicKey,
}

impl BlockBody {
    pub fn compute_hash(&self) -> Hash {
        match &self.handover {
            None => Hash::compute(Domain::BlockBody, self),
            Some(handover) => Hash::compute(Domain::BlockBody, &(self, handover)),
        }
    }

    /// Returns the miner of each included vote. Each entry earns one vote reward.
    pub fn list_rewarded_miners(&self) -> Vec<PublicKey> {
        self.votes.iter().chain(&self.late_votes).map(Vote::miner).collect()
    }
}

/// A header, the body that it commits to, and the leader's signature, which may not have been verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    header: BlockHeader,
    body: BlockBody,
    signature: Signature,
    hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block's body does not match the header's body_hash")]
pub struct BodyMismatch;

impl Block {
    pub fn new(header: BlockHeader, body: BlockBody, signature: Signature) -> Result<Self, BodyMismatch> {
        if body.compute_hash() != header.body_hash {
            return Err(BodyMismatch);
        }
        Ok(Self { hash: header.compute_hash(), header, body, signature })
    }

    /// Returns a placeholder with an empty body and no signature, whose encoding does not decode.
    pub fn from_header(header: BlockHeader) -> Self {
        Self { hash: header.compute_hash(), header, body: BlockBody::default(), signature: Signature([0; 64]) }
    }

    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    pub fn body(&self) -> &BlockBody {
        &self.body
    }

    pub fn signature(&self) -> Signature {
        self.signature
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn height(&self) -> u64 {
        self.header.height
    }

    pub fn parent(&self) -> Hash {
        self.header.parent
    }

    /// Returns the epoch whose signers may prepare this block.
    pub fn get_epoch(&self, epoch_length: u64) -> u64 {
        let first_epoch = self.height().saturating_sub(1) / epoch_length;
        self.body.certificates.first().map_or(first_epoch, |certificate| certificate.statement.epoch)
    }

    pub fn to_signature_claim(&self) -> SignatureClaim {
        SignatureClaim {
            key: self.header.leader,
            message: self.header.compute_signing_hash(),
            signature: self.signature,
        }
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.body, self.signature).serialize(writer)?;
        if self.header.version >= HANDOVER_BLOCK_VERSION { self.body.handover.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, mut body, signature): (BlockHeader, BlockBody, _) = BorshDeserialize::deserialize_reader(reader)?;
        if header.version >= HANDOVER_BLOCK_VERSION {
            body.handover = BorshDeserialize::deserialize_reader(reader)?;
        }
        Self::new(header, body, signature).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

//! Blocks, without their transactions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, ChainOperation, Domain, PayloadCommitment, PublicKey, Signature, SignatureClaim, Vote, Work,
    hash::Hash,
};

/// The latest version that this build has. A header only gains fields at its end, and a block's version is at least its parent's.
pub const BLOCK_VERSION: u8 = 5;

/// The first version in which a plain transaction can have a deadline, a queued transfer an acceptance deadline, and a policy
/// change a precondition.
pub const DEADLINE_BLOCK_VERSION: u8 = 5;

/// The first version with [`BlockBody::operations`], and whose `timestamp_ms` is the ledger time.
pub const LEDGER_TIME_BLOCK_VERSION: u8 = 4;

/// The first version whose header ends with [`PayloadCommitment::base_fee`].
pub const BASE_FEE_BLOCK_VERSION: u8 = 4;

/// The oldest version that the consensus engine validates. Only a commit certificate validates an earlier one.
pub const MIN_ENGINE_BLOCK_VERSION: u8 = 3;

/// The first version with [`BlockBody::handover`] and [`BlockBody::pruned_signatures_hash`].
const EXTENDED_BODY_VERSION: u8 = 3;

/// The limit on a block's encoding, without its payload. The certificate of 10,000 signers takes 0.7 MB.
pub const MAX_BLOCK_BYTES: u64 = 16 << 20;

/// The version of every genesis block.
pub const FIRST_BLOCK_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockHeader {
    pub version: u8,
    pub height: u64,
    /// The parent's hash. In the genesis block, the network id.
    pub parent: Hash,
    /// The ledger time, which never decreases. Before [`LEDGER_TIME_BLOCK_VERSION`], the median timestamp of the quorum votes.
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

impl BorshSerialize for BlockHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.height, self.parent, self.timestamp_ms, self.vote_work).serialize(writer)?;
        (self.leader, self.body_hash, self.payload, self.chain_state_hash, self.next_table_hash).serialize(writer)?;
        if self.version >= BASE_FEE_BLOCK_VERSION {
            self.payload.base_fee.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, height, parent, timestamp_ms, vote_work) = BorshDeserialize::deserialize_reader(reader)?;
        let (leader, body_hash, mut payload, chain_state_hash, next_table_hash): (_, _, PayloadCommitment, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        if version >= BASE_FEE_BLOCK_VERSION {
            payload.base_fee = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(Self {
            version,
            height,
            parent,
            timestamp_ms,
            vote_work,
            leader,
            body_hash,
            payload,
            chain_state_hash,
            next_table_hash,
        })
    }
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
    /// The `k` quorum votes, by ascending hash. They are on the grandparent or the parent, as
    /// [`crate::Parameters::has_pipelined_votes`] says.
    pub votes: Vec<Vote>,
    /// Recent votes that no ancestor included, by ascending hash.
    pub late_votes: Vec<Vote>,
    /// Headers that link the parents of late votes on losing branches to an ancestor.
    pub uncle_headers: Vec<BlockHeader>,
    /// The parent's prepare certificate, which names the block's epoch. The first block of an epoch has none, and neither
    /// has the child of a block below [`MIN_ENGINE_BLOCK_VERSION`].
    pub certificates: Vec<Certificate>,
    /// Earlier versions lack this field and the following ones, so [`Block`] encodes them.
    #[borsh(skip)]
    pub handover: Option<KeyHandover>,
    /// Replaces the signatures of `certificates` and the clock readings after [`Block::prune_signatures`].
    #[borsh(skip)]
    pub pruned_signatures_hash: Option<Hash>,
    #[borsh(skip)]
    pub operations: Vec<ChainOperation>,
}

/// Gives the signer weight of `previous_key` to `next_key` from the next epoch on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct KeyHandover {
    pub previous_key: PublicKey,
    pub next_key: PublicKey,
}

impl BlockBody {
    /// Returns the `body_hash` of [`BLOCK_VERSION`], which covers the signatures through their own hash. Without
    /// operations it is the same in version 3, and without a certificate too, in every version.
    pub fn compute_hash(&self) -> Hash {
        let base_hash = self.compute_base_hash();
        match self.operations.is_empty() {
            true => base_hash,
            false => {
                let operations = Vec::from_iter(self.operations.iter().map(ChainOperation::prune_readings));
                Hash::compute(Domain::OperationsBody, &(base_hash, operations, self.compute_signatures_hash()))
            }
        }
    }

    /// Is the whole hash of a body without operations.
    fn compute_base_hash(&self) -> Hash {
        if self.certificates.is_empty() {
            return self.compute_flat_hash();
        }
        let statements: Vec<_> = self.certificates.iter().map(|certificate| certificate.statement).collect();
        let fields = (&self.votes, &self.late_votes, &self.uncle_headers, statements, self.handover);
        Hash::compute(Domain::PrunableBlockBody, &(fields, self.compute_signatures_hash()))
    }

    fn compute_flat_hash(&self) -> Hash {
        match &self.handover {
            None => Hash::compute(Domain::BlockBody, self),
            Some(handover) => Hash::compute(Domain::BlockBody, &(self, handover)),
        }
    }

    fn compute_signatures_hash(&self) -> Hash {
        self.pruned_signatures_hash.unwrap_or_else(|| {
            let signatures: Vec<_> = self.certificates.iter().map(|certificate| &certificate.signatures).collect();
            match self.operations.is_empty() {
                true => Hash::compute(Domain::CertificateSignatures, &signatures),
                false => Hash::compute(Domain::CertificateSignatures, &(signatures, &self.operations)),
            }
        })
    }

    fn is_prunable(&self, version: u8) -> bool {
        version >= EXTENDED_BODY_VERSION && !self.certificates.is_empty()
    }

    /// Returns whether `header` commits to every field.
    fn matches_header(&self, header: &BlockHeader) -> bool {
        let is_pruned = self.pruned_signatures_hash.is_some();
        if header.version < LEDGER_TIME_BLOCK_VERSION && !self.operations.is_empty() {
            return false;
        }
        if header.version < EXTENDED_BODY_VERSION {
            return !is_pruned && self.compute_flat_hash() == header.body_hash;
        }
        let has_signatures = self.certificates.iter().any(|certificate| !certificate.signatures.is_empty())
            || self
                .operations
                .iter()
                .any(|operation| matches!(operation, ChainOperation::ClockProof(proof) if !proof.readings.is_empty()));
        let is_prunable = self.is_prunable(header.version);
        (!is_pruned || (is_prunable && !has_signatures)) && self.compute_hash() == header.body_hash
    }

    /// Returns the upper median of the quorum votes' timestamps, or 0 without votes.
    pub fn compute_vote_time_ms(&self) -> u64 {
        let mut timestamps_ms = Vec::from_iter(self.votes.iter().map(Vote::timestamp_ms));
        timestamps_ms.sort_unstable();
        timestamps_ms.get(self.votes.len() / 2).copied().unwrap_or(0)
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
        if !body.matches_header(&header) {
            return Err(BodyMismatch);
        }
        Ok(Self { hash: header.compute_hash(), header, body, signature })
    }

    /// Returns a placeholder with an empty body and no signature, whose encoding does not decode.
    pub fn from_header(header: BlockHeader) -> Self {
        Self { hash: header.compute_hash(), header, body: BlockBody::default(), signature: Signature([0; 64]) }
    }

    /// Returns the block without the signatures of its certificate and its clock readings, if its version allows that. The hash stays the same. Only a
    /// commit certificate validates such a block.
    pub fn prune_signatures(&self) -> Self {
        let mut block = self.clone();
        if self.body.is_prunable(self.header.version) {
            block.body.pruned_signatures_hash = Some(self.body.compute_signatures_hash());
            block.body.certificates.iter_mut().for_each(|certificate| certificate.signatures = Default::default());
            block.body.operations = self.body.operations.iter().map(ChainOperation::prune_readings).collect();
        }
        block
    }

    pub fn has_pruned_signatures(&self) -> bool {
        self.body.pruned_signatures_hash.is_some()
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

    /// Returns the median timestamp of the quorum votes, or `timestamp_ms` if the block has none.
    pub fn compute_vote_time_ms(&self) -> u64 {
        if self.body.votes.is_empty() { self.header.timestamp_ms } else { self.body.compute_vote_time_ms() }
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
        if self.header.version >= EXTENDED_BODY_VERSION {
            (self.body.handover, self.body.pruned_signatures_hash).serialize(writer)?;
        }
        if self.header.version >= LEDGER_TIME_BLOCK_VERSION {
            self.body.operations.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let reader = &mut io::Read::take(reader, MAX_BLOCK_BYTES);
        let (header, mut body, signature): (BlockHeader, BlockBody, _) = BorshDeserialize::deserialize_reader(reader)?;
        if header.version >= EXTENDED_BODY_VERSION {
            (body.handover, body.pruned_signatures_hash) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if header.version >= LEDGER_TIME_BLOCK_VERSION {
            body.operations = ChainOperation::decode_list(reader)?;
        }
        Self::new(header, body, signature).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

//! The changes to the consensus state that a block of version 4 carries besides its votes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, HashRate, KeyHandover, NetworkId, ParameterCertificate, Signature, SignerIndex, Work};

/// The limit on the operations of one block.
pub const MAX_CHAIN_OPERATION_COUNT: usize = 8;

/// Stored blocks contain the variant's index, so new variants are appended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChainOperation {
    ClockProof(ClockProof),
    Parameters(ParameterCertificate),
    /// Only in a child of the recovery's base. It takes effect before the block's other content.
    Recovery(crate::RecoveryCertificate),
    /// Exactly in a child of a block of version 3.
    UpgradeHistory(UpgradeHistory),
    Handover(SignedHandover),
}

#[derive(Debug, thiserror::Error)]
#[error("a block has {0} operations, the limit is {MAX_CHAIN_OPERATION_COUNT}")]
struct OperationCountError(usize);

impl ChainOperation {
    /// Decodes the operations of one block. An operation can take 35 times its encoded size in memory.
    pub fn decode_list(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Self>> {
        crate::decoding::decode_list(reader, MAX_CHAIN_OPERATION_COUNT, OperationCountError)
    }

    /// Returns what an old block keeps of the operation.
    pub(crate) fn prune_readings(&self) -> Self {
        match self {
            Self::ClockProof(proof) => {
                Self::ClockProof(ClockProof { timestamp_ms: proof.timestamp_ms, readings: Vec::new() })
            }
            _ => self.clone(),
        }
    }

    pub fn count_signatures(&self) -> usize {
        match self {
            Self::ClockProof(proof) => proof.readings.len(),
            Self::Parameters(certificate) => certificate.approvals.len(),
            Self::Recovery(certificate) => certificate.approvals.len(),
            Self::UpgradeHistory(_) => 0,
            Self::Handover(_) => 1,
        }
    }
}

/// A handover that its `previous_key` has signed, so that any leader can include it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedHandover {
    pub handover: KeyHandover,
    /// The signer's tip, which limits the blocks that can include this.
    pub height: u64,
    pub signature: Signature,
}

impl SignedHandover {
    pub fn to_signature_claim(&self, network_id: &NetworkId) -> crate::SignatureClaim {
        let message = Hash::compute(Domain::KeyHandover, &(network_id, self.handover, self.height));
        crate::SignatureClaim { key: self.handover.previous_key, message, signature: self.signature }
    }
}

/// What the headers say about lost work, and the chain state of block version 3 lacks. It has the committed boundaries that
/// start and end the epochs of the signer window, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeHistory(pub Vec<BoundarySample>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BoundarySample {
    pub time_ms: u64,
    /// 0 before block version 3, whose votes have another rate.
    pub vote_work: Work,
    /// Of the epoch that starts at the boundary.
    pub reference_hash_rate: HashRate,
}

impl crate::BlockBody {
    pub fn list_upgrade_histories(&self) -> impl Iterator<Item = &UpgradeHistory> {
        self.operations.iter().filter_map(|operation| match operation {
            ChainOperation::UpgradeHistory(history) => Some(history),
            _ => None,
        })
    }
}

/// Proves that the clocks of over half of the weight have reached `timestamp_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockProof {
    pub timestamp_ms: u64,
    /// By ascending index in the table of the state after the block's parent.
    pub readings: Vec<(SignerIndex, ClockReading)>,
}

/// The signed time of a [`Heartbeat`](crate::Heartbeat).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReading {
    pub timestamp_ms: u64,
    /// The signer's height, which limits the blocks in which the reading counts.
    pub height: u64,
    /// The hash of the whole heartbeat, with zeros for its signature.
    pub details_hash: Hash,
    pub signature: Signature,
}

impl ClockReading {
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::ClockReading, &(network_id, self.timestamp_ms, self.height, self.details_hash))
    }
}

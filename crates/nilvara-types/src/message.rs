//! Messages that consensus exchanges with peers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Attestation, Block, Certificate, ClockReading, Domain, NetworkId, ParameterApproval, ParameterProposal, PublicKey,
    Signature, Vote, hash::Hash,
};

/// Names one connected peer within one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Vote(Vote),
    Block(Arc<Block>),
    Attestation(Attestation),
    Certificate(Certificate),
    Heartbeat(Arc<Heartbeat>),
    ReportRequest(ReportRequest),
    /// Sent to one peer, and never gossiped.
    Progress(Box<Progress>),
    /// Likewise.
    Recovery(Arc<crate::RecoveryMessage>),
    /// With the statement of its prepares.
    Echo(crate::Statement, Arc<crate::VoteEcho>),
}

/// The limit on [`Heartbeat::nonces`].
pub const MAX_HEARTBEAT_NONCES: usize = 2_048;

/// Answers a [`ReportRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EchoedNonce {
    pub nonce: u64,
    /// The time from the arrival of the request to the heartbeat, which is no part of the round trip.
    pub hold_ms: u16,
}

/// A signer's periodic report. Other nodes measure its delay from it, and a restarted node learns how far the chain is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub key: PublicKey,
    /// Random for each start of the signer, plus the sum of the steps of its wall clock since then, in milliseconds.
    pub instance: u32,
    /// Counts the heartbeats since that start.
    pub sequence: u32,
    /// The signer's wall clock, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The epoch, with the number of recoveries in its high bits.
    pub epoch: u64,
    /// The height of the signer's highest prepare certificate of `epoch`, or else of the epoch's start.
    pub height: u64,
    /// Whether the signer's disk records everything that the key has signed, and the key has not stopped for a recovery.
    pub is_trusted: bool,
    /// Whether the signer would prepare a valid block now, given enough other signers.
    pub is_signing: bool,
    /// Whether the signer's link is too slow for the current load, so that it would propose late or incomplete blocks.
    pub is_lagging: bool,
    /// Whether the signer has not committed at `height + 1`, and has stored that it never will.
    pub has_waiver: bool,
    /// Of the [`ReportRequest`]s since the previous heartbeat. Usually empty.
    pub nonces: Vec<EchoedNonce>,
    /// Usually absent.
    pub operation_parts: Option<OperationParts>,
    pub signature: Signature,
}

/// What a signer asks the leaders to record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OperationParts {
    /// The proposal that the signer's operator has approved.
    pub approval: Option<(ParameterProposal, ParameterApproval)>,
    pub handover: Option<crate::SignedHandover>,
}

impl Heartbeat {
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        self.to_clock_reading().compute_signing_hash(network_id)
    }

    /// Returns the part that proves `timestamp_ms` in a block.
    pub fn to_clock_reading(&self) -> ClockReading {
        let details_hash = Hash::compute(Domain::Heartbeat, &Self { signature: Signature([0; 64]), ..self.clone() });
        ClockReading { timestamp_ms: self.timestamp_ms, height: self.height, details_hash, signature: self.signature }
    }
}

/// Asks every signer to put `nonce` into its next heartbeat, which proves that heartbeat fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReportRequest {
    pub key: PublicKey,
    /// The requester's wall clock. It only orders the requests of one key, so that a replay uses up no rate limit.
    pub timestamp_ms: u64,
    pub nonce: u64,
    pub signature: Signature,
}

impl ReportRequest {
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::ReportRequest, &(network_id, self.timestamp_ms, self.nonce))
    }
}

/// What the sender holds. The receiver answers with the certificates, votes, block and prepares that the sender lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub epoch: u64,
    pub committed_height: u64,
    pub committed_hash: Hash,
    pub tip_height: u64,
    pub tip_hash: Hash,
    /// Whether the sender has the votes that a child of the tip needs.
    pub has_quorum_votes: bool,
    /// The best validated block above the tip.
    pub candidate: Option<Hash>,
    /// Bit `i % 8` of byte `i / 8` is set if the sender holds the prepare of signer `i` on `candidate`.
    pub candidate_signers: Vec<u8>,
}

//! Messages that consensus exchanges with peers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Attestation, Block, BlockHeader, Certificate, Heartbeat, TieBreak, Vote, hash::Hash};

/// Names one connected peer within one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Vote(Vote),
    Block(Arc<Block>),
    Attestation(Attestation),
    Certificate(Certificate),
    TieBreak(TieBreak),
    Heartbeat(Heartbeat),
    /// Sent to one peer, and never gossiped.
    BranchRequest(BranchRequest),
    /// Links the votes on a block that the sender has not admitted to that block's parent.
    Header(Box<BlockHeader>),
}

/// Asks for the lowest ancestors of `target` that lie above every block of `known`. They arrive as `Block` messages,
/// parents first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BranchRequest {
    pub target: Hash,
    pub known: Vec<Hash>,
}

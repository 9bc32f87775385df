//! The units in which committed history is stored and synchronized.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, BlockRisk, ExecutedBlock, FinalityProof, SignerTable};

/// Consecutive committed blocks of one epoch.
#[derive(Clone, Debug)]
pub struct CommittedBatch {
    pub blocks: Vec<(ExecutedBlock, BlockRisk)>,
    /// Proves the last of `blocks`.
    pub proof: FinalityProof,
    /// Present if the last of `blocks` is an epoch boundary.
    pub next_table: Option<SignerTable>,
}

/// A snapshot without its chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotMetadata {
    pub block: Arc<Block>,
    pub chain_state: Vec<u8>,
    pub ledger_manifest: Vec<u8>,
}

//! What a node reports about final and pending blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Block, Payload, Rejections};

/// The two failure bounds of one final block.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockRisk {
    pub vote_risk: f64,
    pub signer_risk: f64,
}

impl BlockRisk {
    pub fn get_larger_bound(&self) -> f64 {
        self.vote_risk.max(self.signer_risk)
    }
}

/// Why a transaction is not final yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PendingReason {
    AwaitingBlock,
    AwaitingVotes,
    AwaitingCertificate,
    RivalVotes,
    DelayExceeded,
    InsufficientSigners,
    Syncing,
}

/// A block with its transactions and their results.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutedBlock {
    pub block: Arc<Block>,
    pub payload: Payload,
    pub rejections: Rejections,
}

//! What a client reads before it signs.

use nilvara_types::Transaction;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

pub const MAX_HEAD_LENGTH: usize = 16;

/// The first slot of a lane that no final block has consumed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LaneHead {
    pub final_height: u64,
    pub next_sequence: u64,
    /// The first 16 transactions that this node holds from `next_sequence` up to a gap, in the canonical encoding.
    #[schema(value_type = Vec<String>)]
    pub pending_transactions: Vec<Encoded<Transaction>>,
}

/// Converts between durations and heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightRate {
    pub tip_height: u64,
    /// The time per height, measured over recent final blocks.
    pub height_interval_ms: u64,
}

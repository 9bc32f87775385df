//! The proof of a final block, with which a client detects a node that has been rolled back.

use nilvara_types::{FinalityProof, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FinalityProofView {
    pub height: u64,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub proof: Encoded<FinalityProof>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalityProofSubmission {
    #[schema(value_type = String)]
    pub proof: Encoded<FinalityProof>,
}

/// How a node's history relates to a proven block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryRelation {
    /// The node's final history contains the block.
    Contains,
    /// The node has not reported that height. It signs nothing until it has the block.
    Behind,
    /// The node has another block. It halts if it knows the proof's signers, unless the block lies below its checkpoint.
    Conflict,
    /// The node lacks the signer table of the proof's epoch, or its own header at that height.
    Unverifiable,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistoryComparison {
    pub relation: HistoryRelation,
}

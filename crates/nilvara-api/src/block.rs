//! Blocks.

use nilvara_types::{Hash, PublicKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Freshness, Reason, Risk, Status, risk::serialize_optional_risk};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockView {
    pub height: u64,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub parent_hash: Hash,
    /// `final`, or `pending` for a block of the node's best chain that may still be replaced.
    pub status: Status,
    /// Present, as `halted`, if the conflict that has halted the node may affect this block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(flatten, serialize_with = "serialize_optional_risk")]
    #[schema(value_type = crate::risk::OptionalRisk)]
    pub risk: Option<Risk>,
    pub timestamp_ms: u64,
    #[schema(value_type = String)]
    pub leader: PublicKey,
    pub transaction_count: u32,
    pub late_vote_count: usize,
    /// The `k` quorum votes.
    pub votes: Vec<VoteView>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoteView {
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub parent_hash: Hash,
    #[schema(value_type = String)]
    pub miner: PublicKey,
}

/// One message of the stream of final blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FinalBlock {
    pub height: u64,
    #[schema(value_type = String)]
    pub hash: Hash,
    pub transaction_count: u32,
    #[serde(flatten)]
    pub risk: Risk,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FinalBlocksQuery {
    /// The first height to send. Default: the next height to become final.
    pub from_height: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeightQuery {
    /// Unix time in milliseconds.
    pub before_timestamp_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HeightView {
    /// The last final block before the requested time, or 0 if there is none.
    pub height: u64,
    /// Whether a final block has reached the requested time. Otherwise `height` can still change.
    pub is_closed: bool,
    #[serde(flatten)]
    pub freshness: Freshness,
}

//! The rate of heights.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Converts between durations and heights.
#[serde_with::serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightRate {
    pub tip_height: u64,
    /// The time per height, measured over recent final blocks.
    pub height_interval_ms: u64,
    /// The estimated ledger time at `tip_height`. Present once a final block has version 5, in which a plain transaction can
    /// have a deadline instead of an expiry height.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tip_time_ms: Option<u64>,
    /// The `plain_fee` of an account, for the transaction whose expiry the caller computes. Earlier releases omit it.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub plain_fee: Option<u64>,
}

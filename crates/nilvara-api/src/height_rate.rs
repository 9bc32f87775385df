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
    /// The `plain_fee` of an account, for the transaction whose expiry the caller computes. Earlier releases omit it.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub plain_fee: Option<u64>,
}

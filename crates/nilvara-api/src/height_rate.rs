//! The rate of heights.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Converts between durations and heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightRate {
    pub tip_height: u64,
    /// The time per height, measured over recent final blocks.
    pub height_interval_ms: u64,
}

//! How current a node's final state is.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Reason;

/// Part of every response with balances or history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    /// The node's final height. The response reflects no later block.
    pub final_height: u64,
    /// The time since that block's timestamp, by the node's clock.
    pub age_seconds: f64,
    /// Null while finality advances. Otherwise other nodes may have final blocks that this one lacks.
    pub withheld_reason: Option<Reason>,
}

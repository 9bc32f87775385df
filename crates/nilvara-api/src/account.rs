//! Balances and sequence numbers.

use std::collections::BTreeMap;

use nilvara_types::{Amount, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    #[schema(value_type = String)]
    pub address: PublicKey,
    /// The final height at which the balances were read.
    pub height: u64,
    /// Final balances in minor units, by currency code.
    #[serde_as(as = "BTreeMap<_, DisplayFromStr>")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub balances: BTreeMap<String, Amount>,
    pub lanes: Vec<Lane>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lane {
    pub lane: u16,
    /// The lowest sequence number that no final block has consumed.
    pub next_sequence: u64,
    /// The lowest sequence number from `next_sequence` on for which this node has no pending transaction.
    pub next_pending_sequence: u64,
    /// Whether transactions above `next_pending_sequence` are waiting for it.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// The first lane to report. Default 0.
    pub first_lane: u16,
    /// How many lanes to report. Default 16, at most 256.
    pub lane_count: u16,
}

impl Default for AccountQuery {
    fn default() -> Self {
        Self { first_lane: 0, lane_count: 16 }
    }
}

//! Balances and sequence numbers.

use std::collections::BTreeMap;

use nilvara_types::{Amount, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Returns the node's stored state even while the node is syncing. Default false.
    pub allow_stale: bool,
}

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
    /// The lanes in use. Every other lane starts at sequence number 0.
    pub lanes: Vec<Lane>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lane {
    pub lane: u16,
    /// The lowest sequence number that no final block has consumed.
    pub next_sequence: u64,
    /// The sequence numbers for which this node has a pending transaction, as ascending ranges.
    pub pending_sequences: Vec<SequenceRange>,
}

/// An inclusive range of sequence numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SequenceRange {
    pub first: u64,
    pub last: u64,
}

//! Balances and sequence numbers.

use std::collections::BTreeMap;

use nilvara_types::{Amount, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::Freshness;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Returns the node's last final state even while the node is syncing or halted. Default false.
    pub allow_stale: bool,
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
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
    #[serde(flatten)]
    pub freshness: Freshness,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BalancesQuery {
    /// A final height. The node must store every later block.
    pub height: u64,
}

/// The balances after the block at `height`, with the vote rewards up to that block. They never change.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    #[schema(value_type = String)]
    pub address: PublicKey,
    pub height: u64,
    /// In minor units, by currency code.
    #[serde_as(as = "BTreeMap<_, DisplayFromStr>")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub balances: BTreeMap<String, Amount>,
    #[serde(flatten)]
    pub freshness: Freshness,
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

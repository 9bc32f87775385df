//! Balances and sequence numbers.

use std::collections::BTreeMap;

use nilvara_types::{Amount, IssuedCurrency, PublicKey, SigningPolicy};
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
    /// Final balances in minor units, by currency code, or by `CODE:ISSUER` for an issued currency.
    #[serde_as(as = "BTreeMap<_, DisplayFromStr>")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub balances: BTreeMap<String, Amount>,
    /// The outstanding supply of each currency that this account issues, in minor units.
    #[serde_as(as = "BTreeMap<_, DisplayFromStr>")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub supplies: BTreeMap<IssuedCurrency, Amount>,
    /// The part of the native balance that can pay only fees, in minor units.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub reserve: Amount,
    /// The fee in force, in minor units. Nodes of earlier releases omit it.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub operation_fee: Option<Amount>,
    /// What a plain transaction should sign per fee unit: `operation_fee`, or more while the base fee is above it.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub plain_fee: Option<u64>,
    #[schema(value_type = SigningPolicySchema)]
    pub signing_policy: SigningPolicy,
    /// The lanes in use. Every other lane starts at sequence number 0.
    pub lanes: Vec<Lane>,
    /// The lowest `checked_height` of the account's batches that are pending on this node. Null without any.
    #[serde(default)]
    pub oldest_pending_checked_height: Option<u64>,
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

/// Any `threshold` of `keys` can sign for the account.
#[derive(ToSchema)]
#[schema(as = SigningPolicy)]
pub struct SigningPolicySchema {
    pub threshold: u8,
    pub keys: Vec<String>,
}

/// The prices after the final block, in minor units of the native asset.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Prices {
    /// The floor of `base_fee`, and the unit of the reserves.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub operation_fee: Amount,
    /// Burned for each payment, and for each signature after the first. Nodes of earlier releases omit it.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub base_fee: Option<Amount>,
    pub accounts: PoolUsage,
    /// The balances after an account's first eight cells.
    pub balances: PoolUsage,
    /// The cells of lanes, guards and signing policies after an account's first eight cells.
    pub sender_cells: PoolUsage,
    /// Added to the sender's reserve for each currency that it creates.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub currency_reserve: Amount,
}

/// The count and the price of one kind of state.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolUsage {
    pub count: u64,
    /// 2^53 - 1, because no kind of state has a capacity. Earlier releases had one.
    pub capacity: u64,
    /// Added to the sender's reserve for each one that it creates. Null only from an earlier release.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[schema(value_type = Option<String>, required)]
    pub reserve: Option<Amount>,
}

impl PoolUsage {
    pub const UNLIMITED_CAPACITY: u64 = (1 << 53) - 1;
}

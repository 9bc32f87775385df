//! The supply and the holders of an issued currency.

use nilvara_types::{Amount, IssuedCurrency, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::Freshness;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HolderQuery {
    /// The index of the first holder. Default 0.
    #[param(format = Int64, maximum = 4294967295_u32)]
    pub from_index: u32,
}

/// Amounts are in minor units. An issued currency has 6 decimals.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CurrencySupply {
    /// `CODE:ISSUER`.
    #[schema(value_type = String)]
    pub name: IssuedCurrency,
    /// The final height at which the amounts were read.
    pub height: u64,
    /// Issued less redeemed, which equals the sum of all holders' balances.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub supply: Amount,
    /// The number of accounts that have ever had a balance.
    pub holder_count: usize,
    /// Up to 4096 of those accounts from `from_index` on, in the order of their first credit.
    pub holders: Vec<Holder>,
    #[serde(flatten)]
    pub freshness: Freshness,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    #[schema(value_type = String)]
    pub address: PublicKey,
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub balance: Amount,
}

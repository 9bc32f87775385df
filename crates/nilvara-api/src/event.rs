//! The outcomes in final blocks.

use nilvara_types::{Amount, PublicKey, TransactionId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, StringWithSeparator, formats::CommaSeparator, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Cursor, DecisionView, Freshness, InstructionView, PaymentOutcome, Position, Reason, Risk, Status, TransferView,
};

/// The name of a server-sent message whose data is an [`Event`].
pub const OUTCOME_MESSAGE: &str = "outcome";
/// The name of a server-sent message whose data is a [`Progress`].
pub const CURSOR_MESSAGE: &str = "cursor";
/// The name of a server-sent message whose data is a [`FinalBlock`](crate::FinalBlock).
pub const BLOCK_MESSAGE: &str = "block";
/// The name of a server-sent message whose data is an [`ErrorResponse`](crate::ErrorResponse). It ends the stream.
pub const FAILURE_MESSAGE: &str = "failure";

/// The outcome of one transaction in a final block.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Resumes after this event.
    #[schema(value_type = String)]
    pub cursor: Cursor,
    #[schema(value_type = String)]
    pub id: TransactionId,
    /// `final` or `rejected`. The transfers of a rejected transaction moved no funds. A batch is final if any of its payments
    /// took effect.
    pub status: Status,
    /// For a rejected batch, that of its first outcome.
    pub reason: Option<Reason>,
    pub position: Position,
    /// The block's timestamp.
    pub timestamp_ms: u64,
    #[schema(value_type = String)]
    pub sender: PublicKey,
    /// Present if another account than `sender` has paid the fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub fee_payer: Option<PublicKey>,
    /// Present exactly for a batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked_height: Option<u64>,
    /// 0 for a batch, which has no lane.
    pub lane: u16,
    /// 0 for a batch.
    pub sequence: u64,
    /// Optional in a plain transaction.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[schema(value_type = Option<String>)]
    pub nonce: Option<u64>,
    /// What the block has charged, in minor units of the native asset.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub fee: Amount,
    /// A final batch lists only its settled transfers. Under an account filter, only the transfers from or to those accounts.
    pub transfers: Vec<TransferView>,
    /// The transfers that a final batch has rejected, under the same filter. They moved no funds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rejected_transfers: Vec<TransferView>,
    /// Present for a batch: the outcomes of its payments. A skipped payment has none. Under an account filter without the
    /// sender and the fee payer, only those of `transfers`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub payments: Vec<PaymentOutcome>,
    /// The instructions that the transaction queues or resolves. Under an account filter, only those of these accounts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub instructions: Vec<InstructionView>,
    /// The posts and voids among `payments`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub decisions: Vec<DecisionView>,
    /// Whether the ledger has created this batch, without a signature or a fee, to end instructions of `sender`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_resolution: bool,
    #[serde(flatten)]
    pub risk: Risk,
}

/// States that the stream has sent every matching event before `cursor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    #[schema(value_type = String)]
    pub cursor: Cursor,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    /// May be empty while `has_more` is true, because one request scans a bounded part of the history.
    pub events: Vec<Event>,
    #[schema(value_type = String)]
    pub next_cursor: Cursor,
    /// Whether final transactions of the requested range remain from `next_cursor` on.
    pub has_more: bool,
    #[serde(flatten)]
    pub freshness: Freshness,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventsQuery {
    /// Up to 512 comma-separated addresses. Default: all accounts.
    #[serde(serialize_with = "serde_with::As::<AddressList>::serialize")]
    #[serde(default, deserialize_with = "deserialize_account_filter", skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<String>)]
    pub account: Vec<PublicKey>,
    /// Where to start. The `Last-Event-ID` header overrides it. Default: the next block to become final.
    #[param(value_type = Option<String>)]
    pub cursor: Option<Cursor>,
}

type AddressList = StringWithSeparator<CommaSeparator, PublicKey>;

/// An empty value, as from an unset variable, must not select the payments of all accounts.
fn deserialize_account_filter<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<PublicKey>, D::Error> {
    let addresses: Vec<_> = serde_with::As::<AddressList>::deserialize(deserializer)?;
    if addresses.is_empty() {
        return Err(serde::de::Error::custom("expected at least one address; omit the parameter for all accounts"));
    }
    Ok(addresses)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Where to start. Default: height 1.
    #[param(value_type = Option<String>)]
    pub cursor: Option<Cursor>,
    /// The last height to include. Default: the final height.
    pub to_height: Option<u64>,
    /// The largest number of events to return. Default 1000, at most 4096.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RecentEventsQuery {
    /// Lists the events before this cursor, such as the previous page's `next_cursor`. Default: all final ones.
    #[param(value_type = Option<String>)]
    pub before: Option<Cursor>,
    /// Lists only the transfers with exactly this reference.
    pub reference: Option<String>,
    /// Compares `reference` as `nilvara find` does, which ignores letter case, spacing and typographic variants.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub normalize: bool,
    /// Also lists the `instructions` and `rejected_transfers` with `reference`, so an event may have moved no funds.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsettled: bool,
    /// Lists only the account's cancellations. Most have no reference, so this excludes `reference`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancellations: bool,
    /// The largest number of events to return. Default 1000, at most 4096.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BlockPageQuery {
    /// The index of the first transaction. Default 0.
    #[param(format = Int64, maximum = 4294967295_u32)]
    pub from_index: u32,
    /// The largest number of transactions to return. Default 1000, at most 4096.
    pub limit: Option<usize>,
}

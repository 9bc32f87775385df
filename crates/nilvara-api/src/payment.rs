//! Look-ups of an account's payments, by id and by reference.

use std::{fmt, time::Duration};

use nilvara_types::{Amount, ContentHash, Outcome, PaymentId, PublicKey, RejectionReason, TransactionId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::{ActionKind, Position, Reason, Risk, risk::serialize_optional_risk, transaction::deserialize_wait};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    /// The node's index of the account is incomplete, so the payment may have settled. Sign nothing, and ask another node.
    Unknown,
    /// The id has no outcome up to `checked_height`, and the node holds no attempt.
    NotFound,
    /// The id is neither settled nor cancelled at `checked_height`, and the node holds an attempt that may settle.
    Pending,
    /// Settled. Permanent.
    Final,
    /// No attempt will settle. Permanent.
    Cancelled,
    /// The attempt `transaction_id` has failed, and voids those signed before it. A later one may settle.
    Rejected,
    /// Like `rejected`, because of a deadline or a close.
    Expired,
    /// An open queued transfer, trade or hold. Sign nothing: the ledger settles, cancels or expires it.
    Queued,
}

impl From<Outcome> for PaymentState {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Settled => Self::Final,
            Outcome::Queued => Self::Queued,
            Outcome::Cancelled => Self::Cancelled,
            Outcome::Rejected(RejectionReason::Expired) => Self::Expired,
            Outcome::Rejected(_) => Self::Rejected,
        }
    }
}

impl From<crate::Status> for PaymentState {
    fn from(status: crate::Status) -> Self {
        match status {
            crate::Status::Unknown => Self::Unknown,
            crate::Status::Pending => Self::Pending,
            crate::Status::Final => Self::Final,
            crate::Status::Rejected => Self::Rejected,
        }
    }
}

/// `expired` and `cancelled` equal `rejected`: none of them has moved funds.
impl PartialEq<crate::Status> for PaymentState {
    fn eq(&self, status: &crate::Status) -> bool {
        Self::from(*status) == if matches!(self, Self::Expired | Self::Cancelled) { Self::Rejected } else { *self }
    }
}

impl fmt::Display for PaymentState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The first settlement or cancellation of an id. Without one, its latest outcome above the request's `after_height`, or else a
/// pending attempt, or else its latest outcome.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    pub status: PaymentState,
    /// Set if `status` is `unknown`, `pending`, `rejected` or `expired`. A `queued` instruction with `keys_changed` can no longer
    /// settle, and one of the next blocks rejects it.
    pub reason: Option<Reason>,
    /// The transaction of the outcome, or the pending one.
    #[schema(value_type = Option<String>)]
    pub transaction_id: Option<TransactionId>,
    /// The hash of that transaction's action for this id.
    #[schema(value_type = Option<String>)]
    pub content_hash: Option<ContentHash>,
    /// The kind of that action. The `content_hash` of a `cancel` or a `close` says nothing about the payment.
    #[serde(default)]
    pub action: Option<ActionKind>,
    /// Set for an outcome.
    pub position: Option<Position>,
    /// The time of the block at `position`, unless its `block_hash` is null.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
    /// The payment's index in the transaction at `position`.
    pub payment_index: Option<u8>,
    /// Present for a final hold: what it has paid, in minor units. It has released the rest.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub posted_amount: Option<Amount>,
    /// Present for the resolution of an instruction: the transaction that has queued it, which for a trade is the acceptance of
    /// one offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub queuing_id: Option<TransactionId>,
    /// Present if the sender has signed the id again after this settlement or cancellation, which no client does: the last
    /// height at which a block has queued, rejected or directly settled it. The status says nothing about that later use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reuse_height: Option<u64>,
    /// Present for the cancellation of an id whose previous outcome is `rejected` or `expired`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_rejection: bool,
    /// Present if the id's latest outcome is the rejection or expiry of a last attempt, such as a gateway's. Its signer has reported
    /// that as permanent, so sign nothing but a cancellation. The status is that outcome, or `pending`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closed: bool,
    /// Present for a settlement or a cancellation if the node's index has every later block, so that an absent `reuse_height`
    /// shows that the id is unique.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reuse_checked: bool,
    /// Set for an outcome.
    #[serde(flatten, serialize_with = "serialize_optional_risk")]
    #[schema(value_type = crate::risk::OptionalRisk)]
    pub risk: Option<Risk>,
    /// Present if the request had `max_risk`: whether this is an outcome with both bounds established and at most that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meets_max_risk: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentLookupRequest {
    /// Up to 4,096.
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<PaymentId>,
    /// A request with `wait` ends once each id is settled or cancelled, or has an outcome above this height. Pass the
    /// `checked_height` of the attempt. Without it, the request waits for any outcome that no pending attempt follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_height: Option<u64>,
    /// Accepts an index that lacks the outcomes below this height, so **a payment from there can be made again**.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_height: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct IdempotencyKeyQuery {
    /// 1 to 255 printable ASCII characters. Letter case matters.
    pub idempotency_key: String,
}

/// The parameters of a look-up of one id.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentQuery {
    /// How long to wait for the outcome, such as `30s`. After that the response has the current status.
    #[serde(default, deserialize_with = "deserialize_wait")]
    #[param(value_type = Option<String>)]
    pub wait: Option<Duration>,
    /// Also waits until `vote_risk` is established and at most this.
    pub max_risk: Option<f64>,
    /// Waits for a settlement, a cancellation, or an outcome above this height.
    pub after_height: Option<u64>,
    /// Accepts an index that lacks the outcomes below this height, so **a payment from there can be made again**.
    pub from_height: Option<u64>,
}

/// Which long-lived batches with one id, such as offers, a later block can still contain.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdRetention {
    /// One with a lower checked height never takes effect, unless the status shows that it has.
    pub min_checked_height: u64,
    /// The end of the id's retention record. Without one, a batch lasts for 256 heights after its checked height.
    pub expiry_ms: Option<u64>,
}

#[serde_with::serde_as]
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PaymentList {
    /// The final height at which all `results` hold. A new attempt signs it.
    pub checked_height: u64,
    /// The ledger time of that block, in milliseconds since the Unix epoch.
    pub ledger_time_ms: u64,
    /// The fee in the next block, in minor units. A new attempt pays it.
    #[serde_as(as = "serde_with::DisplayFromStr")]
    #[schema(value_type = String)]
    pub operation_fee: u64,
    /// The node's clock minus `ledger_time_ms`. Nodes of earlier releases omit it.
    #[serde(default)]
    pub age_seconds: Option<f64>,
    /// That of the node's final block. Nodes of earlier releases omit it.
    #[serde(default)]
    pub block_version: Option<u8>,
    /// Null while finality advances. Otherwise other nodes may have later outcomes.
    pub withheld_reason: Option<Reason>,
    /// Present in the answer for one id in the path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<IdRetention>,
    /// One result per id, in the order of the request.
    pub results: Vec<PaymentStatus>,
}

impl PaymentList {
    /// Returns whether a [`nilvara_types::PaymentLock`] has its effect.
    pub fn has_locks(&self) -> bool {
        self.block_version >= Some(nilvara_types::LOCK_BLOCK_VERSION)
    }
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReferenceQuery {
    #[schema(value_type = String)]
    pub recipient: PublicKey,
    /// The currency code, or `CODE:ISSUER` for an issued currency.
    pub asset: String,
    /// Compared without regard to letter case, spacing, typographic variants, quotation marks and leading zeros. A
    /// transfer without a reference is found only if an earlier release has signed it with a guard.
    pub reference: String,
    /// In minor units. Selects `unstable_transfers`, and does not affect the matches.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReferenceLookupRequest {
    /// Up to 4,096.
    pub queries: Vec<ReferenceQuery>,
    /// Ignores the transfers below this height, and accepts an index that lacks them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_height: Option<u64>,
}

/// A settled or pending transfer of the account.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReferenceMatch {
    /// Null for a plain transaction.
    #[schema(value_type = Option<String>)]
    pub payment_id: Option<PaymentId>,
    #[schema(value_type = Option<String>)]
    pub secondary_id: Option<PaymentId>,
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
    /// In minor units.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub amount: Amount,
    /// Null while the transfer is pending.
    pub position: Option<Position>,
    /// The time of the block at `position`, unless its `block_hash` is null.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
}

/// A settled transfer before block version 4, with a reference that a spreadsheet or a text encoding may rewrite, or that may
/// be truncated.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnstableTransfer {
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
    #[schema(value_type = String)]
    pub recipient: PublicKey,
    /// As in the query.
    pub asset: String,
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub amount: Amount,
    pub reference: String,
    /// Whether it was paid from a file that ended in the reference, without a line break.
    #[serde(default)]
    pub is_truncated: bool,
}

/// A node whose index of the account is incomplete answers with the error `history_unavailable` instead.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ReferenceList {
    /// The final height at which all `results` hold.
    pub checked_height: u64,
    /// Null while finality advances. Otherwise other nodes may have later transfers.
    pub withheld_reason: Option<Reason>,
    /// The matches of each query, oldest first, in the order of the request.
    pub results: Vec<Vec<ReferenceMatch>>,
    /// For each query, the settled and pending transfers whose reference becomes the query's if its non-ASCII characters are dropped or
    /// replaced by `?`. They may be other payments.
    pub lossy_results: Vec<Vec<ReferenceMatch>>,
    /// Those with the recipient and asset of a query that has an `amount`. They also have that amount, or else a truncated
    /// reference that the query's continues.
    pub unstable_transfers: Vec<UnstableTransfer>,
    /// The retired lanes in which a release before block version 4 has cancelled a payment of the account, ascending.
    #[serde(default)]
    pub cancelled_lanes: Vec<u16>,
}

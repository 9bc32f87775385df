//! Submissions and the status of transactions.

use std::{fmt, time::Duration};

use nilvara_types::{
    Amount, ContentHash, Hash, Outcome, PaymentId, PendingReason, PublicKey, RejectionReason, Transaction,
    TransactionId,
};
use serde::{Deserialize, Deserializer, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::{ActionKind, ApiError, Encoded, PaymentOutcome, Risk, TransferView, risk::serialize_optional_risk};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// This node cannot tell. The transaction may still be pending or final elsewhere.
    Unknown,
    Pending,
    /// The plain transaction, or at least one payment of the batch, took effect. Permanent.
    Final,
    /// The funds will never move. Permanent.
    Rejected,
}

impl Status {
    /// Returns the status of a transaction whose sequence number a final block has consumed.
    pub fn from_rejection(rejection: Option<RejectionReason>) -> Self {
        if rejection.is_some() { Self::Rejected } else { Self::Final }
    }

    /// Returns whether the status is permanent.
    pub fn is_outcome(self) -> bool {
        matches!(self, Self::Final | Self::Rejected)
    }
}

macro_rules! define_reason {
    ($($pending_variant:ident),+) => {
        /// Why a transaction is unknown, pending or rejected.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum Reason {
            NotSeen,
            /// The sequence number was consumed in a block that this node does not store.
            HistoryUnavailable,
            $($pending_variant,)+
            InsufficientFunds,
            Expired,
            Conflict,
            InsufficientReserve,
            SupplyOverflow,
            OfferWithdrawn,
            OfferUnauthorized,
            OfferConsumed,
            GuardConflict,
            StateFull,
            /// Another transaction has given the payment id an outcome, so this one skipped it.
            Duplicate,
            KeysChanged,
            InstructionUnavailable,
            /// The taker of an exchange lacks the funds. If the maker does, the reason is `insufficient_funds`.
            TakerInsufficientFunds,
        }

        impl From<PendingReason> for Reason {
            fn from(reason: PendingReason) -> Self {
                match reason {
                    $(PendingReason::$pending_variant => Self::$pending_variant,)+
                }
            }
        }
    };
}
nilvara_types::expand_pending_reasons!(define_reason);

impl Reason {
    /// Returns `None` for a settled or cancelled payment.
    pub fn from_outcome(outcome: Outcome) -> Option<Self> {
        if let Outcome::Rejected(reason) = outcome { Some(reason.into()) } else { None }
    }
}

impl From<RejectionReason> for Reason {
    fn from(reason: RejectionReason) -> Self {
        match reason {
            RejectionReason::InsufficientFunds => Self::InsufficientFunds,
            RejectionReason::Expired => Self::Expired,
            RejectionReason::Conflict => Self::Conflict,
            RejectionReason::InsufficientReserve => Self::InsufficientReserve,
            RejectionReason::SupplyOverflow => Self::SupplyOverflow,
            RejectionReason::OfferWithdrawn => Self::OfferWithdrawn,
            RejectionReason::OfferUnauthorized => Self::OfferUnauthorized,
            RejectionReason::OfferConsumed => Self::OfferConsumed,
            RejectionReason::GuardConflict => Self::GuardConflict,
            RejectionReason::StateFull => Self::StateFull,
            RejectionReason::Duplicate => Self::Duplicate,
            RejectionReason::KeysChanged => Self::KeysChanged,
            RejectionReason::InstructionUnavailable => Self::InstructionUnavailable,
            RejectionReason::TakerInsufficientFunds => Self::TakerInsufficientFunds,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The location of a transaction in the final history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub height: u64,
    pub index: u32,
    /// Null only in a look-up by payment id or by reference, if a peer has supplied the outcome of a block that the node lacks.
    #[schema(value_type = Option<String>)]
    pub block_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TransactionStatus {
    #[schema(value_type = String)]
    pub id: TransactionId,
    pub status: Status,
    /// Null exactly if `status` is `final`.
    pub reason: Option<Reason>,
    /// Set for an outcome. For a conflict, the position of the transaction that consumed the sequence number.
    pub position: Option<Position>,
    /// The other transaction that consumed the sequence number. With `unknown`, `id` has lost, is mistyped,
    /// or belongs to another network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub conflicting_id: Option<TransactionId>,
    /// Present for a batch in a final block: the outcomes of its payments. A skipped payment has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub payments: Vec<PaymentOutcome>,
    /// Set for an outcome.
    #[serde(flatten, serialize_with = "serialize_optional_risk")]
    #[schema(value_type = crate::risk::OptionalRisk)]
    pub risk: Option<Risk>,
    /// Present if the request had `max_risk`: whether this is an outcome with both bounds established and at most that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meets_max_risk: Option<bool>,
    /// Present in the result of a submission that this node refused, or of a mistyped id. Neither is an outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}

impl TransactionStatus {
    /// Returns an `unknown` or `pending` status.
    pub fn without_outcome(id: TransactionId, status: Status, reason: Reason) -> Self {
        let reason = Some(reason);
        Self {
            id,
            status,
            reason,
            position: None,
            conflicting_id: None,
            payments: Vec::new(),
            risk: None,
            meets_max_risk: None,
            error: None,
        }
    }

    /// Returns the status with its reason, such as `pending (awaiting_votes)`.
    pub fn describe_state(&self) -> String {
        self.reason.map_or_else(|| self.status.to_string(), |reason| format!("{} ({reason})", self.status))
    }
}

/// What a pending or final transaction requests. It says nothing about the outcome.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionContent {
    #[schema(value_type = String)]
    pub id: TransactionId,
    #[schema(value_type = String)]
    pub sender: PublicKey,
    /// Present if another account than `sender` pays the fee.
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
    /// The last height at which the transaction can settle. Null if no height limits it.
    pub expiry_height: Option<u64>,
    /// Present if a plain transaction states the last ledger time at which it can settle. That needs block version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// The final height that the signer had read, as its guard states. Null without a guard.
    #[schema(required)]
    pub read_height: Option<u64>,
    /// What its final block has charged, or until then what the next block would, in minor units of the native asset.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub fee: Amount,
    /// The signed maximum. Nodes of earlier releases omit it.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub max_fee: Option<Amount>,
    /// Empty for a no-op.
    pub transfers: Vec<TransferView>,
    /// Present for a batch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub payments: Vec<PaymentContent>,
    /// Present for a batch whose payments all settle or all fail.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_atomic: bool,
}

/// What one payment of a batch requests, apart from its transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentContent {
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    pub action: ActionKind,
    /// In ledger time.
    pub deadline_ms: Option<u64>,
    /// Of a trade. A block with a later ledger time cannot queue it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acceptance_deadline_ms: Option<u64>,
    #[schema(value_type = String)]
    pub content_hash: ContentHash,
}

/// Has exactly one of its two fields.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// One encoded transaction in hexadecimal digits.
    #[schema(value_type = Option<String>)]
    pub transaction: Option<Encoded<Transaction>>,
    #[schema(value_type = Option<Vec<String>>)]
    pub transactions: Option<Vec<Encoded<Transaction>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatusList {
    /// One result per transaction, in the order of the request.
    pub results: Vec<TransactionStatus>,
    /// Present if the node refused every transaction of a submission: the first refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LookupRequest {
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<TransactionId>,
    /// States that the client has computed each id from a transaction of the network that the request's
    /// `nilvara-network-id` header names. A node of that network then reports `conflict` for an id that it has not seen.
    #[serde(default)]
    pub are_computed: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// How long to wait for the outcome, such as `30s`. After that the response has the current status.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "deserialize_wait")]
    #[param(value_type = Option<String>)]
    pub wait: Option<Duration>,
    /// Also waits until `vote_risk` is established and at most this. From 1e-30 to 1, which waits for nothing.
    pub max_risk: Option<f64>,
}

pub(crate) fn deserialize_wait<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    nilvara_types::deserialize_duration(deserializer).map(Some)
}

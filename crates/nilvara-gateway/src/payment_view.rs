//! The state of one payment, as a response.

use axum::{
    Json,
    http::{StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use nilvara_api::{PaymentState, PaymentStatus, Position, Reason};
use nilvara_client::PaymentOutcome;
use nilvara_types::{Amount, PaymentId, TransactionId};
use serde::Serialize;
use utoipa::ToSchema;

/// `final`, `rejected`, `expired` and `cancelled` are outcomes, and only `final` has paid. After `pending` or `unknown`, repeat
/// the request. `queued` is durable, and the ledger adds the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Final,
    Rejected,
    Expired,
    Cancelled,
    Queued,
    Pending,
    Unknown,
}

impl From<PaymentState> for Status {
    fn from(state: PaymentState) -> Self {
        match state {
            PaymentState::Final => Self::Final,
            PaymentState::Rejected => Self::Rejected,
            PaymentState::Expired => Self::Expired,
            PaymentState::Cancelled => Self::Cancelled,
            PaymentState::Queued => Self::Queued,
            PaymentState::Pending => Self::Pending,
            PaymentState::Unknown | PaymentState::NotFound => Self::Unknown,
        }
    }
}

#[serde_with::serde_as]
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Payment)]
pub struct PaymentView {
    /// The hash of the idempotency key. Events name the payment by it.
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    pub status: Status,
    /// Why the payment is `rejected` or `expired`.
    #[schema(required)]
    pub reason: Option<Reason>,
    /// The transaction of the outcome. It can carry other payments too.
    #[schema(value_type = Option<String>, required)]
    pub transaction_id: Option<TransactionId>,
    #[schema(required)]
    pub position: Option<Position>,
    /// What a final hold has paid, in minor units.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub posted_amount: Option<Amount>,
    /// What prevents an outcome, for logs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// Bounds the probability that the block at `position` is reverted. A node has the details under `transaction_id`.
    #[schema(required)]
    pub risk: Option<f64>,
    /// Whether another job has signed the transaction.
    #[serde(skip)]
    pub is_repeated: bool,
}

impl PaymentView {
    pub fn without_outcome(payment_id: PaymentId, status: Status, detail: Option<String>) -> Self {
        Self {
            payment_id,
            status,
            reason: None,
            transaction_id: None,
            position: None,
            posted_amount: None,
            detail,
            risk: None,
            is_repeated: false,
        }
    }

    pub fn from_outcome(payment_id: PaymentId, outcome: PaymentOutcome) -> Self {
        let PaymentOutcome { id, status, reason, position, posted_amount, risk, is_repeated, .. } = outcome;
        let (status, risk) = (status.into(), risk.map(|risk| risk.risk));
        Self {
            payment_id,
            status,
            reason,
            transaction_id: Some(id),
            position,
            posted_amount,
            detail: None,
            risk,
            is_repeated,
        }
    }

    /// `status` has an outcome.
    pub fn from_status(status: PaymentStatus) -> Self {
        let PaymentStatus { payment_id, status, reason, transaction_id, position, posted_amount, risk, .. } = status;
        let (status, risk) = (status.into(), risk.map(|risk| risk.risk));
        Self {
            payment_id,
            status,
            reason,
            transaction_id,
            position,
            posted_amount,
            detail: None,
            risk,
            is_repeated: true,
        }
    }
}

impl IntoResponse for PaymentView {
    fn into_response(self) -> Response {
        match self.status {
            Status::Queued | Status::Pending | Status::Unknown => {
                (StatusCode::ACCEPTED, [(RETRY_AFTER, "1")], Json(self)).into_response()
            }
            _ => Json(self).into_response(),
        }
    }
}

//! The options and results of a payment with an id.

use std::{fmt, time::Duration};

use nilvara_api::{PaymentState, PaymentStatus, Position, Reason, Risk, TransactionStatus};
use nilvara_types::{Amount, PaymentId, TransactionId};

use crate::{RequestError, SettlementFailure, SignerError, WaitOptions};

#[derive(Clone, Copy, Debug, Default)]
pub struct PaymentOptions {
    pub wait: WaitOptions,
    /// Returns `pending` once a node holds the payment. That is not durable: only an outcome is.
    pub skips_outcome: bool,
    /// Replaces the client's [`from_height`](crate::Client::with_from_height).
    pub from_height: Option<u64>,
    /// The height at which the caller has made checks of its own. An attempt signs no later one, so the ledger skips it if
    /// the id has an outcome since then.
    pub max_checked_height: Option<u64>,
    /// Reports another call's `rejected` or `expired` instead of signing again, and signs a last attempt, after whose
    /// rejection no other call signs either. So the caller may then pay under another id.
    pub keeps_first_outcome: bool,
    /// Continues after `queued`, until the ledger settles, cancels or expires the instruction.
    pub waits_for_resolution: bool,
    /// Fails with [`PaymentFailure::PaidRow`] instead of paying the recipient, asset and reference of a row that `nilvara pay` has
    /// paid without a key. A concurrent row with a key costs one attempt, as a `conflict`. A transfer or hold with a reference is
    /// then signed only while finality advances.
    pub refuses_paid_rows: bool,
    /// Set if the payment's deadline is this long after the local time, or after its `not_before_ms`. If a node shows that the
    /// local clock is wrong, the deadline counts from the node's.
    pub validity: Option<Duration>,
}

impl From<WaitOptions> for PaymentOptions {
    fn from(wait: WaitOptions) -> Self {
        Self { wait, ..Self::default() }
    }
}

#[serde_with::serde_as]
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct PaymentOutcome {
    /// `None` for a plain transaction.
    pub payment_id: Option<PaymentId>,
    /// The transaction that decided the payment. It can carry other payments too.
    pub id: TransactionId,
    /// `final`, `cancelled`, `rejected` or `expired`. Also `queued` for an open instruction, and `pending` with
    /// [`PaymentOptions::skips_outcome`].
    pub status: PaymentState,
    pub reason: Option<Reason>,
    pub position: Option<Position>,
    pub payment_index: Option<u8>,
    /// What a final hold has paid, in minor units.
    #[serde_as(as = "Option<serde_with::DisplayFromStr>")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub posted_amount: Option<Amount>,
    /// For the resolution of an instruction, the transaction that has queued it.
    #[serde(skip)]
    pub queuing_id: Option<TransactionId>,
    /// The transaction that has taken the sequence number of a plain one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub conflicting_id: Option<TransactionId>,
    #[serde(flatten, serialize_with = "nilvara_api::serialize_optional_risk")]
    pub risk: Option<Risk>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub meets_max_risk: Option<bool>,
    /// Whether another call has signed the transaction.
    pub is_repeated: bool,
}

impl From<TransactionStatus> for PaymentOutcome {
    fn from(status: TransactionStatus) -> Self {
        let TransactionStatus { id, status, reason, position, conflicting_id, risk, meets_max_risk, .. } = status;
        let (payment_id, payment_index, is_repeated, status) = (None, None, false, status.into());
        Self {
            payment_id,
            id,
            status,
            reason,
            position,
            payment_index,
            posted_amount: None,
            queuing_id: None,
            conflicting_id,
            risk,
            meets_max_risk,
            is_repeated,
        }
    }
}

impl PaymentOutcome {
    /// Returns the status with its reason, such as `rejected (insufficient_funds)`.
    pub fn describe_state(&self) -> String {
        self.reason.map_or_else(|| self.status.to_string(), |reason| format!("{} ({reason})", self.status))
    }

    pub(crate) fn new(status: PaymentStatus, id: TransactionId, is_repeated: bool) -> Self {
        let PaymentStatus { position, payment_index, posted_amount, queuing_id, risk, meets_max_risk, .. } = status;
        let outcome = Self::without_block(status.payment_id, id, status.status, status.reason);
        Self { position, payment_index, posted_amount, queuing_id, risk, meets_max_risk, is_repeated, ..outcome }
    }

    pub(crate) fn without_block(
        payment_id: PaymentId,
        id: TransactionId,
        status: PaymentState,
        reason: Option<Reason>,
    ) -> Self {
        let (position, payment_index, risk, meets_max_risk) = (None, None, None, None);
        Self {
            payment_id: Some(payment_id),
            id,
            conflicting_id: None,
            status,
            reason,
            position,
            payment_index,
            posted_amount: None,
            queuing_id: None,
            risk,
            meets_max_risk,
            is_repeated: false,
        }
    }
}

pub type PaymentResult = Result<PaymentOutcome, PaymentError>;

#[derive(Debug)]
pub enum PaymentReport {
    /// The result if the call's timeout passes now.
    Provisional(Box<PaymentError>),
    Result(Box<PaymentResult>),
}

/// A call has ended without an outcome.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub struct PaymentError {
    pub payment_id: PaymentId,
    pub cause: PaymentFailure,
    /// The last answer of a node.
    pub last_status: Option<Box<PaymentStatus>>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum PaymentFailure {
    /// The payment may have settled, or may still settle. Repeat the call.
    #[error(transparent)]
    Unresolved(#[from] SettlementFailure),
    #[error("its idempotency key belongs to a different payment, in transaction {0}")]
    KeyReuse(TransactionId),
    #[error(
        "a row of `nilvara pay` has paid or queued this recipient, asset and reference in transaction {0}; use a new reference \
         for an additional payment"
    )]
    PaidRow(TransactionId),
    #[error("{0}")]
    Invalid(String),
    /// No attempt of this call can settle. Repeat the checks, and then the call.
    #[error("max_checked_height {0} has left the ledger's window, or the id has an outcome above it")]
    OutdatedCheck(u64),
    /// This call has sent nothing, which says nothing about other calls with the id. Repeat the call.
    #[error("cannot sign, so this call has sent nothing: {0}")]
    Signer(SignerError),
}

impl PaymentError {
    /// Returns whether the payment may have settled or may still settle.
    pub fn is_unresolved(&self) -> bool {
        matches!(self.cause, PaymentFailure::Unresolved(_))
    }

    /// Returns whether the id has an outcome that is not permanent, and the call was waiting for a new final block to confirm it.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(
            &self.cause,
            PaymentFailure::Unresolved(SettlementFailure::Timeout { last_error: Some(error) })
                if **error == RequestError::Unconfirmed
        )
    }
}

impl fmt::Display for PaymentError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payment_id, cause, last_status } = self;
        if let PaymentFailure::Signer(_) = cause {
            return write!(formatter, "payment {payment_id}: {cause}");
        }
        if !self.is_unresolved() {
            return write!(formatter, "payment {payment_id} was not made: {cause}");
        }
        write!(formatter, "the outcome of payment {payment_id} is unknown: {cause}")?;
        let Some(status) = last_status else { return Ok(()) };
        write!(formatter, "; its last status is {}", status.status)?;
        status.reason.map_or(Ok(()), |reason| write!(formatter, " ({reason})"))
    }
}

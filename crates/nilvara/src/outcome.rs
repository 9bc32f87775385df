//! Reports the end of a payment, and keeps "not settled" apart from "not known yet".

use anyhow::{Result, bail};
use nilvara_api::{PaymentState, PaymentStatus, Reason, TransactionStatus};
use nilvara_client::{Error, PaymentError, PaymentOutcome, RequestError, SettlementFailure, SignerError};

use crate::output::{Output, format_fields, list_outcome_fields, list_payment_fields, list_status_fields};

/// A failure after which the transaction has settled or may still settle.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}\nThe payment may have settled, or may still settle. Do not create a new one.")]
pub struct UnresolvedOutcome(pub anyhow::Error);

impl UnresolvedOutcome {
    pub const EXIT_CODE: u8 = 3;
}

/// The command has paid nothing, but an identical one may have.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AmbiguousPayment(pub String);

impl AmbiguousPayment {
    pub const EXIT_CODE: u8 = 4;
}

/// The payment was not made, and no earlier run changes that.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Rejection(pub String);

/// Converts the failure of a command whose transaction an earlier run may have delivered.
pub fn mark_unresolved(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Rejection>() || error.is::<AmbiguousPayment>() || error.is::<UnresolvedOutcome>() {
        error
    } else {
        UnresolvedOutcome(error).into()
    }
}

/// Like [`mark_unresolved`], but only if the nodes have not told what an earlier run has paid.
pub fn mark_request_failure(error: anyhow::Error) -> anyhow::Error {
    let is_request_failure = error.is::<RequestError>() || matches!(error.downcast_ref(), Some(Error::Request(_)));
    if is_request_failure { mark_unresolved(error) } else { error }
}

/// Like [`mark_unresolved`], except that a run whose key could not sign reports that it has sent nothing.
pub fn classify_repetition_error(error: anyhow::Error) -> anyhow::Error {
    if error.is::<SignerError>() || error.downcast_ref().is_some_and(Error::is_signer_failure) {
        let advice = "This run has sent nothing, and has not affected any earlier one. Repeat the same command once the key can sign.";
        return AmbiguousPayment(format!("{error:#}\n{advice}")).into();
    }
    mark_unresolved(error)
}

/// Returns whether the write has succeeded. A closed standard output must not end the command.
pub fn print_outcome(output: Output, outcome: &PaymentOutcome) -> bool {
    output.print_result(outcome, &format_fields(&list_outcome_fields(outcome))).is_ok()
}

pub fn print_status(output: Output, status: &TransactionStatus) {
    let _ = output.print_result(status, &format_fields(&list_status_fields(status)));
}

/// Prints the last status that a node has reported before `error`.
pub fn print_error_status(output: Output, error: &Error) {
    match error {
        Error::Settlement(error) if !matches!(error.cause, SettlementFailure::MistypedId(_)) => {
            print_status(output, &error.statuses[0])
        }
        Error::Payment(error @ PaymentError { payment_id, last_status, .. }) if error.is_unresolved() => {
            // Any other answer precedes this run's attempt, or concerns another one.
            let is_current = |status: &&PaymentStatus| {
                matches!(status.status, PaymentState::Pending | PaymentState::Queued | PaymentState::Final)
            };
            let status = last_status.as_deref().filter(is_current).cloned();
            let value = match &status {
                Some(status) => {
                    let mut value = serde_json::json!(status);
                    value["id"] = serde_json::json!(status.transaction_id);
                    value
                }
                None => serde_json::json!({ "payment_id": payment_id, "status": PaymentState::Unknown, "risk": null }),
            };
            let unknown_fields =
                vec![("Payment", payment_id.to_string()), ("Status", PaymentState::Unknown.to_string())];
            let _ = output
                .print_result(&value, &format_fields(&status.as_ref().map_or(unknown_fields, list_payment_fields)));
        }
        _ => {}
    }
}

/// Prints and checks the result of a transaction that an earlier run, or anyone with a copy, may have submitted too.
pub fn report_outcome(output: Output, result: Result<PaymentOutcome, Error>) -> Result<()> {
    match result {
        Ok(outcome) => {
            print_outcome(output, &outcome);
            check_payment(&outcome)
        }
        Err(error) => {
            print_error_status(output, &error);
            if error.is_unresolved(true) {
                bail!(UnresolvedOutcome(error.into()))
            } else {
                bail!(Rejection(error.to_string()))
            }
        }
    }
}

/// Fails unless the payment is final, or pending or queued as the caller has allowed.
pub fn check_payment(outcome: &PaymentOutcome) -> Result<()> {
    let consequence = match (outcome.status, outcome.reason) {
        (PaymentState::Final | PaymentState::Pending | PaymentState::Queued, _) => return Ok(()),
        (_, Some(Reason::Conflict | Reason::GuardConflict | Reason::Duplicate)) => {
            "so it moved no funds; `nilvara find` shows whether another one made the same payment"
        }
        _ => "so the payment was not made",
    };
    let subject = if outcome.payment_id.is_some() { "attempt" } else { "transaction" };
    bail!(Rejection(format!("the {subject} is {}, {consequence}", outcome.describe_state())))
}

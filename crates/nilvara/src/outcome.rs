//! Reports the end of a wait for one transaction, and keeps "not settled" apart from "not known yet".

use anyhow::{Result, bail};
use nilvara_api::{Reason, Status, TransactionStatus};
use nilvara_client::{SettlementError, SettlementFailure};

use crate::output::{Output, format_fields, list_status_fields};

/// A failure after which the transaction has settled or may still settle.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}\nThe payment may have settled, or may still settle. Do not create a new one.")]
pub struct UnresolvedOutcome(pub anyhow::Error);

impl UnresolvedOutcome {
    pub const EXIT_CODE: u8 = 3;
}

/// The command has paid nothing, because it can be either a retry or a further payment.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AmbiguousPayment(pub String);

impl AmbiguousPayment {
    pub const EXIT_CODE: u8 = 4;
}

#[derive(Debug, thiserror::Error)]
#[error("the transaction is {0}, {1}")]
pub struct Rejection(String, &'static str);

/// Converts the failure of a command whose transaction an earlier run may have delivered.
pub fn mark_unresolved(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Rejection>() || error.is::<AmbiguousPayment>() || error.is::<UnresolvedOutcome>() {
        error
    } else {
        UnresolvedOutcome(error).into()
    }
}

/// Returns whether the write has succeeded. A closed standard output must not end the command.
pub fn print_status(output: Output, status: &TransactionStatus) -> bool {
    output.print_result(status, &format_fields(&list_status_fields(status))).is_ok()
}

/// Prints the last known status, and returns [`check_outcome`].
pub fn report_outcome(output: Output, result: Result<Vec<TransactionStatus>, SettlementError>) -> Result<()> {
    if let Err(SettlementError { cause: SettlementFailure::MistypedId(error), .. }) = result {
        bail!(UnresolvedOutcome(error.into()));
    }
    print_status(output, &result.as_ref().unwrap_or_else(|error| &error.statuses)[0]);
    check_outcome(result)
}

/// Fails if the transaction was rejected or refused, or if the wait failed.
pub fn check_outcome(result: Result<Vec<TransactionStatus>, SettlementError>) -> Result<()> {
    let status = result.as_ref().unwrap_or_else(|error| &error.statuses)[0].clone();
    // After a failed wait, another transaction may have made the payment, or the rejection's risk is too high.
    if status.status == Status::Rejected && result.is_ok() {
        let consequence = match status.reason {
            Some(Reason::Conflict | Reason::GuardConflict) => {
                "so it moved no funds; `nilvara find` shows whether another one made the same payment"
            }
            _ => "so the payment was not made",
        };
        bail!(Rejection(status.describe_state(), consequence));
    }
    match result {
        Ok(_) => Ok(()),
        Err(SettlementError { cause: SettlementFailure::Refused(error), .. }) if !error.retryable => {
            bail!("no node accepted the transaction: {error}")
        }
        Err(error) => Err(UnresolvedOutcome(error.into()).into()),
    }
}

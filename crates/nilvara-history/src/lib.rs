//! Checks a client history (docs/history-format.md) against the promises listed in docs/fault-testing.md.
//!
//! The crate is written from the documents alone and shares no code with the node. It reads the file once into a
//! compact [`history::History`], so that no check depends on the order of the lines.

mod checks {
    pub mod answers;
    pub mod catch_up;
    pub mod chain;
    pub mod halting;
    pub mod monotonicity;
    pub mod payments;
    pub mod replay;
    pub mod slots;
    pub mod withholding;
}
mod history;
mod reader;
mod record;
mod replay {
    pub mod base_fee;
    pub mod batches;
    pub mod execution;
    pub mod instructions;
    pub mod state;
}
mod report;

use std::io::BufRead;

use anyhow::Result;

use crate::checks::{answers, chain, halting, monotonicity, payments, slots, withholding};
pub use crate::report::{Check, Report, Verdict};

/// Facts about the run that a client history does not record.
#[derive(Clone, Debug, Default)]
pub struct CheckOptions {
    /// The nodes that restarted with an old or empty disk. With `None` these are unknown, so a node that restarts
    /// below its final height and reports `syncing` causes a warning instead of a violation.
    pub replaced_disks: Option<Vec<usize>>,
    /// After a power loss a node withholds its outcomes while it reports `syncing`, for up to 60 s after it can
    /// catch up. Its final height must still not fall.
    pub has_power_losses: bool,
}

/// Runs every check. Fails if `input` is malformed or truncated; broken promises are in the report.
pub fn check_history(input: impl BufRead, options: &CheckOptions) -> Result<Report> {
    let history = reader::read_history(input)?;
    let chain = chain::Chain::new(&history);
    let withholding = withholding::check_withholding(&history, &chain);
    let has_evidence = chain.count_own_transfers(&history, |_| true) > 0 || withholding.has_evidence();
    let mut checks = vec![
        chain::check_completeness(&history, &chain),
        chain::check_final_prefix(&history),
        answers::check_positions(&history, &chain),
        slots::check_sequences(&history, &chain),
    ];
    checks.extend(checks::replay::check_replay(&history, &chain));
    checks.extend(history.has_account_details().then(|| slots::check_cancellations(&history)));
    if history.has_payment_ids() {
        checks.extend(payments::check_payments(&history, &chain));
    }
    checks.extend(monotonicity::check_monotonicity(&history, &chain, options));
    checks.extend([
        withholding,
        halting::check_halts(&history),
        halting::check_withdrawals(&history),
        answers::check_reasons(&history),
        answers::check_risk(&history),
        answers::check_agreement(&history),
        answers::check_resends(&history, &chain),
    ]);
    Ok(Report::new(&history, checks, has_evidence))
}

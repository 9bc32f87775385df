//! Checks of what nodes answered about single transactions.

use foldhash::{HashMap, HashSet};

use crate::checks::chain::Chain;
use crate::history::{ExecutionResult, History, State};
use crate::report::Check;

const UNKNOWN_REASONS: &[&str] = &["not_seen", "history_unavailable", "syncing", "halted"];
const PENDING_REASONS: &[&str] = &[
    "awaiting_block",
    "awaiting_votes",
    "awaiting_certificate",
    "rival_votes",
    "delay_exceeded",
    "insufficient_signers",
    "low_hash_rate",
    "syncing",
    "halted",
];
/// Refusals that ask for the same bytes again, later or at another node, and so do not report a failure.
const RETRYABLE_REFUSALS: &[&str] =
    &["overloaded", "syncing", "halted", "sequence_in_use", "history_unavailable", "outdated_fee"];

/// Every reported outcome has the result, height and index that the final blocks give it.
pub fn check_positions(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("never_reordered");
    for (answer, outcome) in history.iter_outcomes() {
        let expected = chain.find_outcome(history, answer.transaction);
        if expected.is_none() && !chain.blocks.contains_key(&outcome.position.height) {
            check.add_warning(format!("{}, which has no `block` record", history.describe_answer(answer)));
            continue;
        }
        check.add_evidence("outcome_answers", 1);
        if expected != Some(outcome) {
            let expected = expected.map_or("no outcome".into(), |other| history.describe_state(State::Decided(other)));
            check.add_violation(format!("{}, but the final blocks give {expected}", history.describe_answer(answer)));
        }
    }
    check
}

/// Every answer without an outcome has a documented reason.
pub fn check_reasons(history: &History) -> Check {
    let mut check = Check::new("pending_has_reason");
    for answer in &history.answers {
        let (reason, valid_reasons) = match answer.state {
            State::Unknown(reason) => (reason, UNKNOWN_REASONS),
            State::Pending(reason) => (reason, PENDING_REASONS),
            State::Decided(_) => continue,
        };
        check.add_evidence("undecided_answers", 1);
        if !reason.is_some_and(|reason| valid_reasons.contains(&history.symbols.get_text(reason))) {
            check.add_violation(format!("{}, expected one of {valid_reasons:?}", history.describe_answer(answer)));
        }
    }
    check
}

/// Everything that is reported final states a risk within the bound, or 1 while one key has a third of the weight.
pub fn check_risk(history: &History) -> Check {
    let mut check = Check::new("risk_within_bound");
    let bound = history.header.risk_bound;
    check.add_evidence("risk_figures", history.risks.len());
    for &(line, figures) in &history.risks {
        match figures.risk {
            Some(risk) if figures.vote_risk.is_some_and(|vote_risk| !(0.0..=risk.min(bound)).contains(&vote_risk)) => {
                check.add_violation(format!("line {line}: vote_risk is outside 0 to {:e}", risk.min(bound)))
            }
            Some(1.0) if figures.largest_key_share >= Some(1.0 / 3.0) => check.add_evidence("dominant_key_answers", 1),
            Some(risk) if (0.0..=bound).contains(&risk) => {}
            Some(risk) => check.add_violation(format!("line {line}: risk {risk:e} is outside 0 to {bound:e}")),
            None => check.add_violation(format!("line {line}: a final answer states no risk")),
        }
    }
    check
}

/// All nodes, the sender's and the recipient's among them, report the same outcome for a transaction.
pub fn check_agreement(history: &History) -> Check {
    let mut check = Check::new("nodes_agree");
    let mut first_outcomes = HashMap::default();
    let mut compared = HashSet::default();
    for (answer, outcome) in history.iter_outcomes() {
        let (first, first_outcome) = *first_outcomes.entry(answer.transaction).or_insert((answer, outcome));
        if first.request.node != answer.request.node {
            compared.insert(answer.transaction);
        }
        if outcome != first_outcome {
            check.add_violation(format!("{}; {}", history.describe_answer(first), history.describe_answer(answer)));
        }
    }
    check.add_evidence("outcomes_from_several_nodes", compared.len());
    check
}

/// A resent transaction executes at most once, and no resend of a settled transaction is reported as a failure.
pub fn check_resends(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("idempotent_resend");
    let mut execution_counts = vec![0u32; history.transactions.len()];
    for &(transaction, _) in chain.blocks.values().flat_map(|block| &block.entries) {
        execution_counts[transaction] += 1;
    }
    for answer in history.answers.iter().filter(|answer| answer.is_submission) {
        if answer.request.request_time_us == history.transactions[answer.transaction].first_submission_time_us {
            continue;
        }
        check.add_evidence("resends", 1);
        let mut add_violation = |text| check.add_violation(format!("{}, {text}", history.describe_answer(answer)));
        if let count @ 2.. = execution_counts[answer.transaction] {
            add_violation(format!("and it executed {count} times"));
        }
        let outcome = chain.find_outcome(history, answer.transaction);
        if outcome.is_none_or(|outcome| outcome.result != ExecutionResult::Settled) {
            continue;
        }
        if matches!(answer.state, State::Decided(outcome) if outcome.result != ExecutionResult::Settled) {
            add_violation("but it settled".into());
        }
        let refusal = answer.refusal.map(|refusal| history.symbols.get_text(refusal));
        if let Some(refusal) = refusal.filter(|refusal| !RETRYABLE_REFUSALS.contains(refusal)) {
            add_violation(format!("with the permanent refusal `{refusal}`, but it settled"));
        }
    }
    check
}

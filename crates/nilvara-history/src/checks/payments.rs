//! Checks that a payment id settles at most once, and that look-ups by id agree with the final blocks.

use foldhash::HashMap;

use crate::checks::chain::Chain;
use crate::history::{Action, ExecutionResult, History, PaymentAnswer, PaymentKey, TransactionIndex};
use crate::record::ResolutionResult;
use crate::report::Check;

/// What a block has recorded for a payment id.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Record {
    status: &'static str,
    height: u64,
    transaction: TransactionIndex,
}

impl Record {
    fn is_terminal(&self) -> bool {
        matches!(self.status, "final" | "cancelled")
    }
}

pub fn check_payments(history: &History, chain: &Chain) -> [Check; 2] {
    let (mut uniqueness, mut answers) = (Check::new("paid_once"), Check::new("payment_answers"));
    let mut records = HashMap::<PaymentKey, Vec<Record>>::default();
    for block in chain.blocks.values() {
        for (&(transaction, _), results) in block.entries.iter().zip(&block.payment_results) {
            let entry = &history.transactions[transaction];
            for (payment, &result) in entry.as_batch().iter().flat_map(|batch| &batch.payments).zip(results) {
                let status = match (result, &payment.action) {
                    (ExecutionResult::Duplicate, _) => {
                        uniqueness.add_evidence("skipped_payments", 1);
                        continue;
                    }
                    (
                        ExecutionResult::Settled,
                        Action::Cancel | Action::Resolve { result: ResolutionResult::Cancelled, .. },
                    ) => "cancelled",
                    (ExecutionResult::Settled, Action::Queue(..)) => "queued",
                    (ExecutionResult::Settled, _) => "final",
                    (ExecutionResult::Expired, _) => "expired",
                    _ => "rejected",
                };
                let earlier_records = records.entry((entry.sender, payment.id)).or_default();
                // The resolution of a cancelled transfer repeats its outcome.
                let is_repetition =
                    |first: &Record| entry.is_resolution() && (first.status, status) == ("cancelled", "cancelled");
                if let Some(first) =
                    earlier_records.iter().find(|record| record.is_terminal() && !is_repetition(record))
                {
                    uniqueness.add_violation(format!(
                        "line {}: payment {:032x} is {status} in {}, after it was {} at height {}",
                        block.line,
                        payment.id,
                        history.get_id(transaction),
                        first.status,
                        first.height
                    ));
                }
                earlier_records.push(Record { status, height: block.height, transaction });
                uniqueness.add_evidence("payment_outcomes", 1);
                if matches!(status, "cancelled" | "expired") {
                    uniqueness
                        .add_evidence(if status == "expired" { "expired_payments" } else { "cancelled_payments" }, 1);
                }
            }
        }
    }
    let last_height = chain.blocks.keys().next_back().copied().unwrap_or(0);
    for answer in &history.payment_answers {
        if chain.is_pruned() || answer.checked_height > last_height {
            answers.add_warning(format!("line {}: the `block` records do not cover its `checked_height`", answer.line));
        } else {
            check_answer(history, answer, records.get(&answer.key).map_or(&[], Vec::as_slice), &mut answers);
        }
    }
    [uniqueness, answers]
}

fn check_answer(history: &History, answer: &PaymentAnswer, records: &[Record], check: &mut Check) {
    let records = &records[..records.partition_point(|record| record.height <= answer.checked_height)];
    let expected = records.iter().find(|record| record.is_terminal()).or(records.last());
    let status = history.symbols.get_text(answer.status);
    let is_consistent = match (status, expected) {
        ("unknown", _) => return,
        ("not_found" | "pending", None) => true,
        ("pending", Some(record)) => !record.is_terminal() && record.status != "queued",
        (_, Some(record)) => {
            let id = answer.transaction_id.as_deref();
            (status, answer.height, id)
                == (record.status, Some(record.height), Some(history.get_id(record.transaction)))
        }
        (_, None) => false,
    };
    check.add_evidence(if expected.is_some() { "decided_lookups" } else { "undecided_lookups" }, 1);
    if !is_consistent {
        let PaymentAnswer { line, node, key: (_, id), checked_height, height, .. } = answer;
        let expected = expected.map_or("no outcome".into(), |record| {
            format!("{} at height {} in {}", record.status, record.height, history.get_id(record.transaction))
        });
        check.add_violation(format!(
            "line {line}: as of height {checked_height}, node {node} reports payment {id:032x} as {status} with height \
             {height:?}, but the final blocks give {expected}"
        ));
    }
}

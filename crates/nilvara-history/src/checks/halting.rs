//! Checks of nodes that have halted on conflicting certificates.

use std::collections::BTreeMap;

use crate::history::{Halt, History};
use crate::report::Check;

/// Returns each node's earliest halt among `halts`.
fn find_first_halts<'a>(halts: impl Iterator<Item = &'a Halt>) -> BTreeMap<usize, &'a Halt> {
    let mut first_halts = BTreeMap::new();
    for halt in halts {
        let first = first_halts.entry(halt.request.node).or_insert(halt);
        *first = std::cmp::min_by_key(*first, halt, |halt| halt.request.time_us);
    }
    first_halts
}

/// No node halts. A halt proves a conflict of certificates, even if no client saw both sides.
pub fn check_halts(history: &History) -> Check {
    let mut check = Check::new("no_halt");
    check.add_evidence("examined_answers", history.answers.len() + history.height_reads.len());
    for (node, halt) in find_first_halts(history.halts.iter()) {
        check.add_violation(format!("line {}: node {node} has halted on conflicting certificates", halt.line));
    }
    check
}

/// A halted node reports no outcome and no balance from its `conflict_height` on.
pub fn check_withdrawals(history: &History) -> Check {
    let mut check = Check::new("halt_is_reported");
    let first_halts = find_first_halts(history.halts.iter().filter(|halt| halt.conflict_height.is_some()));
    let outcomes =
        history.iter_outcomes().map(|(answer, outcome)| (answer.line, answer.request, outcome.position.height));
    let balances = history.balance_reads.iter().map(|read| (read.line, read.request, read.height));
    for (line, request, height) in outcomes.chain(balances) {
        let Some(halt) = first_halts.get(&request.node) else { continue };
        if halt.request.time_us <= request.request_time_us && Some(height) >= halt.conflict_height {
            let (node, halt_line) = (request.node, halt.line);
            check.add_violation(format!(
                "line {line}: node {node} answers from height {height}, which it withdrew on line {halt_line}"
            ));
        }
    }
    check.add_evidence("halted_answers", history.halts.len());
    check
}

//! New transfers stay pending while the network cannot support finality.

use foldhash::HashSet;

use crate::checks::chain::Chain;
use crate::checks::monotonicity::FinalHeights;
use crate::history::{ExecutionResult, History, State};
use crate::record::{Fault, Header};
use crate::report::Check;

/// A side below this founding share cannot certify. It is under 2/3 because mined weights drift from founding ones.
const MAX_BLOCKED_SHARE: f64 = 0.64;

/// Returns the honest nodes that must not finalize any transfer that is signed during `fault`.
fn find_blocked_nodes(header: &Header, fault: &Fault) -> HashSet<usize> {
    let honest_nodes = header.nodes.iter().filter(|node| node.honest);
    let single_nodes: Vec<_> = honest_nodes.map(|node| vec![node.index]).collect();
    let is_delayed = fault.delay_ms > header.delay_bound_ms;
    // Above the delay bound no message arrives in time, so each node is its own partition.
    let sides = if is_delayed { &single_nodes } else { &fault.sides };
    let is_blocked = |side: &&Vec<usize>| {
        let signers = header.nodes.iter().filter(|node| !node.honest || side.contains(&node.index));
        signers.map(|node| node.weight_share).sum::<f64>() < MAX_BLOCKED_SHARE
    };
    // Certificates can cross a delayed or one-way link.
    if (is_delayed || fault.one_way) && !sides.iter().all(|side| is_blocked(&side)) {
        return HashSet::default();
    }
    sides.iter().filter(is_blocked).flatten().copied().collect()
}

pub fn check_withholding(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("finality_withheld");
    check.add_evidence("withheld_transactions", 0);
    let final_heights = FinalHeights::new(history);
    let has_attacker = history.header.nodes.iter().any(|node| !node.honest);
    for (fault_index, fault) in history.faults.iter().enumerate() {
        let blocked_nodes = find_blocked_nodes(&history.header, fault);
        if blocked_nodes.is_empty() {
            continue;
        }
        let interval = fault.time_us..history.faults.get(fault_index + 1).map_or(u64::MAX, |next| next.time_us);
        let is_new = |&transaction: &usize| {
            history.transactions[transaction].signing_time_us.is_some_and(|time_us| interval.contains(&time_us))
        };
        let new_transactions = (0..history.transactions.len()).filter(is_new);
        check.add_evidence("withheld_transactions", new_transactions.clone().count());
        let pending_answers = history.answers.iter().filter(|answer| {
            interval.contains(&answer.request.time_us)
                && matches!(answer.state, State::Pending(_))
                && blocked_nodes.contains(&answer.request.node)
                && is_new(&answer.transaction)
        });
        check.add_evidence("pending_answers", pending_answers.count());

        // The loser of a conflict has the position of the winner, which may be older than the fault.
        let heights = new_transactions.filter_map(|index| {
            let outcome = chain.find_outcome(history, index)?;
            (outcome.result != ExecutionResult::Conflict).then_some((outcome.position.height, index))
        });
        let heights = heights.filter(|(height, _)| history.recovery_height.is_none_or(|first| *height < first));
        let Some((height, transaction)) = heights.min() else { continue };
        for node in blocked_nodes.into_iter().filter(|&node| final_heights.get_height(node, interval.end) >= height) {
            let message = format!(
                "transaction {} was signed during the fault at time_us {}, and node {node} reported its height \
                 {height} final before that fault ended",
                history.get_id(transaction),
                fault.time_us
            );
            if has_attacker && fault.delay_ms <= history.header.delay_bound_ms {
                check.add_warning(format!("{message}; this is valid only if an attacker relayed between the sides"));
            } else {
                check.add_violation(message);
            }
        }
    }
    check
}

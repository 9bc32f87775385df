//! Checks that a slot or an offer is used at most once.

use foldhash::{HashMap, HashSet};

use crate::checks::chain::Chain;
use crate::history::{ExecutionResult, History, Slot};
use crate::report::Check;

/// Each lane's sequence numbers are consumed in order, each by one transaction, in blocks and in answers.
pub fn check_sequences(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("no_double_spend");
    let mut next_sequences = HashMap::default();
    let is_pruned = chain.is_pruned();
    for block in chain.blocks.values() {
        for &(transaction, _) in &block.entries {
            let Some(Slot { sender, lane, sequence }) = history.transactions[transaction].find_slot() else { continue };
            check.add_evidence("consumed_slots", 1);
            let expected = next_sequences.entry((sender, lane)).or_insert(if is_pruned { sequence } else { 0 });
            if sequence != *expected {
                let (line, id) = (block.line, history.get_id(transaction));
                check.add_violation(format!("line {line}: {id} consumes sequence {sequence}, expected {expected}"));
            }
            *expected = sequence.saturating_add(1).max(*expected);
        }
    }

    let mut winning_answers = HashMap::default();
    for (answer, _) in history.iter_outcomes().filter(|(_, outcome)| outcome.result != ExecutionResult::Conflict) {
        let Some(slot) = history.transactions[answer.transaction].find_slot() else { continue };
        let first = *winning_answers.entry(slot).or_insert(answer);
        if first.transaction != answer.transaction {
            let (answer, line) = (history.describe_answer(answer), first.line);
            check.add_violation(format!("{answer}, but another transaction consumed its slot on line {line}"));
        }
    }

    let outcomes = (0..history.transactions.len()).filter_map(|index| chain.find_outcome(history, index));
    let loser_count = outcomes.filter(|outcome| outcome.result == ExecutionResult::Conflict).count();
    check.add_evidence("decided_double_spends", loser_count);
    check
}

/// Once a block or an answer has a cancellation or a withdrawal as settled, none has its target as settled.
pub fn check_cancellations(history: &History) -> Check {
    let mut check = Check::new("cancellation_holds");
    let answers = history.iter_outcomes().map(|(answer, outcome)| (answer.transaction, outcome.result));
    let results = history.blocks.iter().flat_map(|block| block.entries.iter().copied()).chain(answers);
    let settled: HashSet<_> =
        results.filter(|entry| entry.1 == ExecutionResult::Settled).map(|entry| entry.0).collect();
    // A cancellation targets every other transaction of its slot, and a withdrawal the exchange of one offer.
    let mut cancellations: HashMap<Slot, Vec<_>> = HashMap::default();
    for (index, transaction) in history.transactions.values().enumerate() {
        let details = transaction.get_details();
        if let Some((offer, slot)) = details.withdrawal {
            cancellations.entry(slot).or_default().push((index, Some(offer), "decided_withdrawals"));
        } else if let Some(slot) = transaction.find_slot().filter(|_| details.is_cancellation) {
            cancellations.entry(slot).or_default().push((index, None, "decided_cancellations"));
        }
    }
    for (target, transaction) in history.transactions.values().enumerate() {
        for &(cancellation, offer, kind) in
            transaction.find_slot().and_then(|slot| cancellations.get(&slot)).into_iter().flatten()
        {
            if cancellation == target || offer.is_some_and(|offer| Some(offer) != transaction.get_details().offer) {
                continue;
            }
            let [is_cancelled, has_settled] = [cancellation, target].map(|index| settled.contains(&index));
            check.add_evidence(kind, (is_cancelled || has_settled).into());
            if is_cancelled && has_settled {
                let [cancellation, target] = [cancellation, target].map(|index| history.get_id(index));
                check.add_violation(format!(
                    "both {target} and its cancellation {cancellation} are reported as settled"
                ));
            }
        }
    }
    check
}

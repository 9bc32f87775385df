//! The final chain, and the checks that it is unique and fully recorded.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use crate::history::{Block, ExecutionResult, History, Outcome, Position, Slot, TransactionIndex};
use crate::report::Check;

/// The first recorded block of each height. [`check_final_prefix`] reports any other.
pub struct Chain<'a> {
    pub blocks: BTreeMap<u64, &'a Block>,
    /// The first transaction that consumed each slot.
    winners: HashMap<Slot, TransactionIndex>,
    /// The first execution of each transaction.
    outcomes: HashMap<TransactionIndex, Outcome>,
}

impl<'a> Chain<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut chain = Self { blocks: BTreeMap::new(), winners: HashMap::default(), outcomes: HashMap::default() };
        for block in &history.blocks {
            chain.blocks.entry(block.height).or_insert(block);
        }
        for block in chain.blocks.values() {
            for (index, &(transaction, result)) in (0..).zip(&block.entries) {
                let position = Position { height: block.height, index, block_hash: block.hash };
                chain.outcomes.entry(transaction).or_insert(Outcome { result, position });
                if let Some(slot) = history.transactions[transaction].find_slot() {
                    chain.winners.entry(slot).or_insert(transaction);
                }
            }
        }
        chain
    }

    pub fn is_pruned(&self) -> bool {
        self.blocks.keys().next().is_some_and(|&height| height > 1)
    }

    /// Returns the outcome that the recorded blocks imply, if one of them has the transaction or consumed its slot.
    pub fn find_outcome(&self, history: &History, transaction: TransactionIndex) -> Option<Outcome> {
        let slot = history.transactions[transaction].find_slot();
        let winner = slot.map_or(Some(transaction), |slot| self.winners.get(&slot).copied())?;
        let outcome = *self.outcomes.get(&winner)?;
        Some(if winner == transaction { outcome } else { Outcome { result: ExecutionResult::Conflict, ..outcome } })
    }

    /// Counts this run's transfers in final blocks whose result satisfies `predicate`.
    pub fn count_own_transfers(&self, history: &History, predicate: fn(ExecutionResult) -> bool) -> usize {
        let is_selected = |&transaction: &TransactionIndex| {
            let result = self.find_outcome(history, transaction).map(|outcome| outcome.result);
            result.is_some_and(|result| result != ExecutionResult::Conflict && predicate(result))
        };
        count_own_transfers(history, self.outcomes.keys().copied().filter(is_selected))
    }
}

fn count_own_transfers(history: &History, indexes: impl Iterator<Item = TransactionIndex>) -> usize {
    let transactions = indexes.map(|index| &history.transactions[index]);
    transactions.filter(|transaction| transaction.signing_time_us.is_some()).map(|own| own.transfers.len()).sum()
}

/// No block is missing between two others, and the records cover the load generator's own counts.
pub fn check_completeness(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("complete_record");
    for (lower, higher) in chain.blocks.keys().zip(chain.blocks.keys().skip(1)) {
        if higher - lower > 1 {
            check.add_violation(format!("no `block` record between heights {lower} and {higher}"));
        }
    }
    let counts = &history.load_counts;
    let signed_count = count_own_transfers(history, 0..history.transactions.len());
    let settled_count = chain.count_own_transfers(history, |result| result == ExecutionResult::Settled);
    for (kind, recorded_count, reported_count) in [
        ("signed_transfers", signed_count, counts.submitted_count.saturating_sub(counts.skipped_count)),
        ("settled_transfers", settled_count, counts.final_count),
    ] {
        check.add_evidence(kind, recorded_count);
        if (recorded_count as u64) < reported_count {
            check.add_violation(format!("the records hold {recorded_count} {kind}, `end` reports {reported_count}"));
        }
    }
    check
}

/// All nodes, at all times, report one hash per final height, and the blocks link back to the genesis.
pub fn check_final_prefix(history: &History) -> Check {
    let mut check = Check::new("one_final_prefix");
    let genesis_hash = history.symbols.find_symbol(&history.header.genesis_hash).expect("the header is interned");
    let mut first_claims: HashMap<_, _> = [(0, (genesis_hash, 1))].into_iter().collect();
    let claims = history.claims.iter().map(|claim| (claim.line, claim.height, claim.hash));
    let parents = history.blocks.iter().map(|block| (block.line, block.height - 1, block.parent_hash));
    for (line, height, hash) in claims.chain(parents) {
        let (first_hash, first_line) = *first_claims.entry(height).or_insert((hash, line));
        if hash != first_hash {
            let [hash, first_hash] = [hash, first_hash].map(|hash| history.symbols.get_text(hash));
            check.add_violation(format!(
                "line {line}: the final block at height {height} is {hash}, but {first_hash} on line {first_line}"
            ));
        }
    }
    check.add_evidence("final_claims", history.claims.len());
    check.add_evidence("parent_links", history.blocks.len());
    check.add_evidence("nodes", history.claims.iter().map(|claim| claim.node).collect::<HashSet<_>>().len());
    check
}

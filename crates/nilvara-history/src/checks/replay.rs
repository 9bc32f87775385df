//! Compares the final blocks and the nodes' answers with an independent replay.

use std::fmt::Debug;

use foldhash::HashMap;

use crate::checks::chain::Chain;
use crate::history::{BalanceRead, Block, ExecutionResult, History, SupplyRead, Symbol};
use crate::record::Policy;
use crate::replay::{execution::Replay, state::Cell};
use crate::report::Check;

struct Comparison<'a> {
    history: &'a History,
    replay: Replay<'a>,
    balances: Check,
    authorization: Check,
    reserves: Check,
    supplies: Check,
    instructions: Check,
}

/// Every outcome in a block, and every balance, policy, reserve and supply that a node reported, equals the replay's.
pub fn check_replay(history: &History, chain: &Chain) -> Vec<Check> {
    let [mut balances, authorization, reserves, supplies, instructions] =
        ["balance_replay", "authorization", "reserve_replay", "currency_supply", "settlement_sets"].map(Check::new);
    if chain.is_pruned() {
        balances.add_warning("the `block` records start above height 1, so balances cannot be replayed".into());
        return vec![balances];
    }
    let mut reads_by_height: HashMap<u64, (Vec<_>, Vec<_>)> = HashMap::default();
    history.balance_reads.iter().for_each(|read| reads_by_height.entry(read.height).or_default().0.push(read));
    history.supply_reads.iter().for_each(|read| reads_by_height.entry(read.height).or_default().1.push(read));
    balances.add_evidence("compared_accounts", 0);
    let mut comparison =
        Comparison { history, replay: Replay::new(history), balances, authorization, reserves, supplies, instructions };
    for height in 0.. {
        let (balance_reads, supply_reads) = reads_by_height.remove(&height).unwrap_or_default();
        balance_reads.into_iter().for_each(|read| comparison.compare_account(read));
        supply_reads.into_iter().for_each(|read| comparison.compare_supply(read));
        let Some(block) = chain.blocks.get(&(height + 1)) else { break };
        comparison.compare_block(block);
    }
    let Comparison { mut balances, authorization, reserves, supplies, instructions, .. } = comparison;
    for (height, (balance_reads, supply_reads)) in reads_by_height {
        let count = balance_reads.len() + supply_reads.len();
        balances.add_warning(format!(
            "{count} `balance` or `supply` records at height {height} are above the replayed blocks"
        ));
    }
    let mut checks = vec![balances];
    checks.extend([authorization, reserves, supplies].into_iter().filter(|_| history.has_account_details()));
    checks.extend(history.has_payment_ids().then_some(instructions));
    checks
}

fn compare_values<T: Debug + PartialEq>(check: &mut Check, subject: &str, reported: T, expected: T) {
    if reported != expected {
        check.add_violation(format!("{subject} is reported with {reported:?}, expected {expected:?}"));
    }
}

fn describe_results(results: &[ExecutionResult]) -> String {
    Vec::from_iter(results.iter().map(|result| format!("{result:?}"))).join(", ")
}

/// Returns the positive amounts by ascending name.
fn normalize_amounts(history: &History, amounts: impl Iterator<Item = (Symbol, u64)>) -> Vec<(&str, u64)> {
    let amounts = amounts.filter(|&(_, amount)| amount > 0);
    let mut amounts: Vec<_> = amounts.map(|(name, amount)| (history.symbols.get_text(name), amount)).collect();
    amounts.sort_unstable();
    amounts
}

impl Comparison<'_> {
    fn compare_block(&mut self, block: &Block) {
        if block.version >= 4 && self.replay.version >= 4 && block.timestamp_ms < self.replay.time_ms {
            self.balances.add_violation(format!("line {}: the ledger time is below that of the parent", block.line));
        }
        self.replay.begin_block(block);
        if let Some(base_fee) = block.base_fee.filter(|_| block.version >= 4) {
            let subject = format!("line {}: the base_fee", block.line);
            compare_values(&mut self.balances, &subject, base_fee, self.replay.base_fee);
        }
        let entries = block.entries.iter().zip(&block.payment_results);
        let set = entries.clone().map(|(&(index, _), results)| (&self.history.transactions[index], &results[..]));
        let mut set = Vec::from_iter(set.rev().take_while(|(transaction, _)| transaction.is_resolution()));
        set.reverse();
        for (&(index, result), payment_results) in entries.take(block.entries.len() - set.len()) {
            let (line, id, transaction) = (block.line, self.history.get_id(index), &self.history.transactions[index]);
            let details = transaction.get_details();
            let fee_payer = transaction.as_batch().and_then(|batch| Some((batch.fee_payer?, &batch.fee_payer_signers)));
            let mut roles = fee_payer.into_iter().chain([(transaction.sender, &details.signers)]);
            if !roles.all(|(address, signers)| self.replay.is_authorized(address, signers)) {
                self.authorization
                    .add_violation(format!("line {line}: the signers of {id} do not satisfy their account's policy"));
            }
            if details.signers.len() > 1 {
                self.authorization.add_evidence("multiple_signatures", 1);
            }
            let result = if transaction.as_batch().is_some() { payment_results } else { &[result][..] };
            match self.replay.execute_transaction(transaction) {
                Ok(expected) if expected == result => {}
                Ok(expected) => {
                    let [result, expected] = [result, &expected].map(describe_results);
                    self.balances
                        .add_violation(format!("line {line}: {id} is {result}, but the replay gives {expected}"))
                }
                Err(error) => {
                    self.balances.add_violation(format!("line {line}: no valid block contains {id}: {error:?}"))
                }
            }
        }
        self.replay.apply_set(block.line, &set, &mut self.instructions);
        self.balances.add_evidence("replayed_transactions", block.entries.len());
        let rejections = block.entries.iter().filter(|(_, result)| *result != ExecutionResult::Settled);
        self.balances.add_evidence("replayed_rejections", rejections.count());
    }

    fn compare_account(&mut self, BalanceRead { line, request, height, account, details }: &BalanceRead) {
        let (history, state, address) = (self.history, &self.replay.state, account.address);
        let subject =
            &format!("line {line}: on node {} at height {height}, {}", request.node, history.symbols.get_text(address));
        let compare_amounts = |check, reported: &[(Symbol, u64)], is_supply| {
            let expected = state.list_cells(address).filter_map(|(cell, value)| match (cell, is_supply) {
                (Cell::Balance(asset), false) | (Cell::Supply(asset), true) => Some((asset, value)),
                _ => None,
            });
            compare_values(
                check,
                subject,
                normalize_amounts(history, reported.iter().copied()),
                normalize_amounts(history, expected),
            );
        };
        self.balances.add_evidence("compared_accounts", 1);
        compare_amounts(&mut self.balances, &account.amounts, false);
        let Some(details) = details else { return };
        self.supplies.add_evidence("issuer_supplies", details.supplies.len());
        compare_amounts(&mut self.supplies, &details.supplies, true);
        self.reserves.add_evidence("positive_reserves", (details.reserve > 0).into());
        compare_values(&mut self.reserves, subject, details.reserve, state.get_value(address, Cell::Reserve));
        let describe_policy = |policy: &Policy<Symbol>| {
            (policy.threshold, Vec::from_iter(policy.keys.iter().map(|&key| history.symbols.get_text(key))))
        };
        self.authorization.add_evidence("replaced_policies", (details.policy.keys != [address]).into());
        compare_values(
            &mut self.authorization,
            subject,
            describe_policy(&details.policy),
            describe_policy(&self.replay.get_policy(address)),
        );
    }

    fn compare_supply(&mut self, read: &SupplyRead) {
        let (&SupplyRead { line, height, asset, supply, .. }, state) = (read, &self.replay.state);
        let (symbols, check) = (&self.history.symbols, &mut self.supplies);
        let subject = format!("line {line}: at height {height}, {}", symbols.get_text(asset));
        let expected = self.history.find_issuer(asset).map_or(0, |issuer| state.get_value(issuer, Cell::Supply(asset)));
        check.add_evidence("positive_supplies", (supply > 0).into());
        compare_values(check, &subject, supply, expected);
        for &(holder, balance) in &read.holders {
            let subject = format!("{subject} of holder {}", symbols.get_text(holder));
            compare_values(check, &subject, balance, state.get_value(holder, Cell::Balance(asset)));
        }
        if read.holders.len() == read.holder_count {
            let sum: u128 = read.holders.iter().map(|&(_, balance)| u128::from(balance)).sum();
            compare_values(check, &format!("{subject} of all holders"), sum, expected.into());
        }
        let holder_count = state.count_cells(Cell::Balance(asset));
        compare_values(check, &format!("{subject} holder_count"), read.holder_count, holder_count);
    }
}

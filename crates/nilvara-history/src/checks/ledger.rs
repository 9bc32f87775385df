//! An independent replay of the final blocks: sequence numbers, fees, outcomes and balances.

use foldhash::HashMap;

use crate::checks::chain::Chain;
use crate::history::{BalanceRead, ExecutionResult, History, Slot, Symbol, Transaction, Transfer};
use crate::record::Request;
use crate::report::Check;

/// Each lane's sequence numbers are consumed in order, each by one transaction, in blocks and in answers.
pub fn check_sequences(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("no_double_spend");
    let mut next_sequences = HashMap::default();
    let is_pruned = chain.is_pruned();
    for block in chain.blocks.values() {
        check.add_evidence("consumed_slots", block.entries.len());
        for &(transaction, _) in &block.entries {
            let Slot { sender, lane, sequence } = history.transactions[transaction].slot;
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
        let first = *winning_answers.entry(history.transactions[answer.transaction].slot).or_insert(answer);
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

/// Every outcome in a block, and every balance that a node reported, equals the replay's.
pub fn check_balances(history: &History, chain: &Chain) -> Check {
    let mut check = Check::new("balance_replay");
    if chain.is_pruned() {
        check.add_warning("the `block` records start above height 1, so balances cannot be replayed".into());
        return check;
    }
    let mut reads_by_height: HashMap<u64, Vec<&BalanceRead>> = HashMap::default();
    for read in &history.balance_reads {
        reads_by_height.entry(read.height).or_default().push(read);
    }
    check.add_evidence("compared_accounts", 0);
    let mut ledger = Ledger::new(history);
    for height in 0.. {
        for read in reads_by_height.remove(&height).unwrap_or_default() {
            compare_account(history, &ledger, read, &mut check);
        }
        let Some(block) = chain.blocks.get(&(height + 1)) else { break };
        for &(transaction, result) in &block.entries {
            let expected =
                ledger.execute_transaction(history, &history.transactions[transaction], block.height, result);
            if expected != Some(result) {
                let (line, id) = (block.line, history.get_id(transaction));
                let expected = expected.map_or("an unpayable fee".into(), |expected| format!("{expected:?}"));
                check.add_violation(format!("line {line}: {id} is {result:?}, but the replay gives {expected}"));
            }
        }
        check.add_evidence("replayed_transactions", block.entries.len());
        let rejections = block.entries.iter().filter(|(_, result)| *result != ExecutionResult::Settled);
        check.add_evidence("replayed_rejections", rejections.count());
    }
    for (height, reads) in reads_by_height {
        check
            .add_warning(format!("{} `balance` records at height {height} are above the replayed blocks", reads.len()));
    }
    check
}

fn compare_account(history: &History, ledger: &Ledger, read: &BalanceRead, check: &mut Check) {
    check.add_evidence("compared_accounts", 1);
    let BalanceRead { line, request: Request { node, .. }, height, account } = read;
    let normalize_amounts = |amounts: &mut dyn Iterator<Item = (Symbol, i128)>| {
        let amounts = amounts.filter(|&(_, amount)| amount != 0);
        let mut amounts: Vec<_> = amounts.map(|(asset, amount)| (history.symbols.get_text(asset), amount)).collect();
        amounts.sort_unstable();
        amounts
    };
    let reported = normalize_amounts(&mut account.amounts.iter().map(|&(asset, amount)| (asset, amount.into())));
    let expected = normalize_amounts(&mut ledger.accounts.get(&account.address).cloned().into_iter().flatten());
    if reported != expected {
        let address = history.symbols.get_text(account.address);
        check.add_violation(format!(
            "line {line}: node {node} reports {reported:?} for {address} at height {height}, expected {expected:?}"
        ));
    }
}

struct Ledger {
    native_asset: Symbol,
    /// Amounts by address and asset. An amount is negative only inside a transaction that is then rolled back.
    accounts: HashMap<Symbol, HashMap<Symbol, i128>>,
}

/// An address, an asset and the amount to add.
type BalanceChange = (Symbol, Symbol, i128);

impl Ledger {
    fn new(history: &History) -> Self {
        let native_asset = history.symbols.find_symbol(&history.header.native_asset).expect("the header is interned");
        let mut ledger = Self { native_asset, accounts: HashMap::default() };
        for account in &history.opening_balances {
            for &(asset, amount) in &account.amounts {
                ledger.add_amount((account.address, asset, amount.into()));
            }
        }
        ledger
    }

    /// Returns the new balance.
    fn add_amount(&mut self, (address, asset, amount): BalanceChange) -> i128 {
        let balance = self.accounts.entry(address).or_default().entry(asset).or_default();
        *balance += amount;
        *balance
    }

    /// Applies all `changes` in order, or none if one makes a balance negative.
    fn apply_changes(&mut self, changes: &[BalanceChange]) -> bool {
        let Some(failed_index) = changes.iter().position(|&change| self.add_amount(change) < 0) else { return true };
        for &(address, asset, amount) in &changes[..=failed_index] {
            self.add_amount((address, asset, -amount));
        }
        false
    }

    /// Returns `None` if the sender cannot pay the fee, which makes the block invalid.
    fn execute_transaction(
        &mut self,
        history: &History,
        transaction: &Transaction,
        height: u64,
        recorded: ExecutionResult,
    ) -> Option<ExecutionResult> {
        let sender = transaction.slot.sender;
        if !self.apply_changes(&[(sender, self.native_asset, -i128::from(transaction.fee))]) {
            return None;
        }
        if height > transaction.expiry_height {
            return Some(ExecutionResult::Expired);
        }
        // The load's own accounts have ample reserves, and send only transfers of genesis assets.
        if matches!(recorded, ExecutionResult::Unreplayed(_)) && transaction.signing_time_us.is_none() {
            return Some(recorded);
        }
        let list_changes = |&Transfer { sender, recipient, asset, amount }| {
            [(sender, asset, -i128::from(amount)), (recipient, asset, i128::from(amount))]
        };
        let mut changes: Vec<_> = transaction.transfers.iter().flat_map(list_changes).collect();
        // An issuer has no balance in its own asset, whose name is `CODE:ISSUER`.
        let get_text = |symbol| history.symbols.get_text(symbol);
        changes.retain(|&(address, asset, _)| {
            get_text(asset).split_once(':').is_none_or(|name| name.1 != get_text(address))
        });
        let is_exchange = transaction.transfers.iter().any(|transfer| transfer.sender != sender);
        if is_exchange {
            changes.sort_by_key(|&(_, _, amount)| amount > 0);
        }
        Some(if self.apply_changes(&changes) { ExecutionResult::Settled } else { ExecutionResult::InsufficientFunds })
    }
}

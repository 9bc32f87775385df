//! The rules of docs/netting.md for queued transfers, trades, holds and the sets that resolve them.

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;

use super::{execution::Replay, state::Cell};
use crate::history::{Action, ExecutionResult, Payment, PaymentKey, Symbol, Transaction, Transfer};
use crate::record::{InstructionKind, ResolutionResult, Terms};
use crate::report::Check;

const RESERVE_FEE_COUNT: u64 = 400;
const RESERVE_STEP_COUNT: u64 = 1_000_000;

/// An address and an asset.
type BalanceKey = (Symbol, Symbol);

#[derive(Default)]
pub struct Book<'a> {
    open: HashMap<PaymentKey, Instruction<'a>>,
    next_number: u64,
    held_amounts: HashMap<BalanceKey, u64>,
    /// By account, the `next_number` at its last change of keys.
    policy_numbers: HashMap<Symbol, u64>,
}

struct Instruction<'a> {
    number: u64,
    terms: Terms,
    legs: &'a [Transfer],
    deadline_ms: u64,
    height: u64,
    payer: Symbol,
    reserve: u64,
    mark: Mark,
}

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    None,
    Consent(Symbol),
    Void,
    Posted(u64),
}

impl Book<'_> {
    pub fn get_held_amount(&self, address: Symbol, asset: Symbol) -> u64 {
        self.held_amounts.get(&(address, asset)).copied().unwrap_or(0)
    }

    pub fn record_policy_change(&mut self, address: Symbol) {
        self.policy_numbers.insert(address, self.next_number);
    }

    /// Returns whether an open instruction makes a block skip `action` with the id `key`.
    pub fn excludes_action(&self, key: PaymentKey, action: &Action) -> bool {
        self.open.get(&key).is_some_and(|open| {
            !(matches!(action, Action::Cancel)
                && open.terms.kind == InstructionKind::Transfer
                && open.mark == Mark::None)
        })
    }

    pub fn cancel_instruction(&mut self, key: PaymentKey) {
        self.open.entry(key).and_modify(|open| open.mark = Mark::Void);
    }

    /// Returns the only result that a block with `time_ms` may give `open`, and the amount of its first leg.
    fn find_result(&self, open: &Instruction, time_ms: u64) -> Option<(ResolutionResult, u64)> {
        let has_new_keys = |leg: &Transfer| self.policy_numbers.get(&leg.sender) > Some(&open.number);
        Some(match open.mark {
            Mark::Void => (ResolutionResult::Cancelled, 0),
            Mark::Posted(amount) => (ResolutionResult::Settled, amount),
            _ if time_ms > open.deadline_ms => (ResolutionResult::Expired, 0),
            _ if open.terms.kind == InstructionKind::Hold => return None,
            _ if open.legs.iter().any(has_new_keys) => (ResolutionResult::KeysChanged, 0),
            _ if time_ms >= open.terms.not_before_ms => (ResolutionResult::Settled, open.legs[0].amount),
            _ => return None,
        })
    }
}

impl<'a> Replay<'a> {
    pub(super) fn queue_instruction(
        &mut self,
        key: PaymentKey,
        payment: &Payment,
        terms: Terms,
        legs: &'a [Transfer],
        payer: Symbol,
    ) -> Result<(), ExecutionResult> {
        let Transfer { sender, recipient, asset, amount } = legs[0];
        let is_hold = terms.kind == InstructionKind::Hold;
        if is_hold && self.compute_available_amount(sender, asset) < amount {
            return Err(ExecutionResult::InsufficientFunds);
        }
        self.state.create_account(recipient);
        for leg in legs {
            if self.is_issuer(leg.sender, leg.asset) {
                self.state.add_value(leg.sender, Cell::Supply(leg.asset), 0);
            }
        }
        let factor = 1 + self.book.open.len() as u64 / RESERVE_STEP_COUNT;
        let reserve = self.operation_fee.saturating_mul(RESERVE_FEE_COUNT * factor);
        self.charge_reserve(payer, reserve)?;
        self.state.commit_changes();
        if is_hold {
            *self.book.held_amounts.entry((sender, asset)).or_default() += amount;
        }
        let (number, deadline_ms, height) = (self.book.next_number, payment.deadline_ms.unwrap_or(0), self.height);
        self.book
            .open
            .insert(key, Instruction { number, terms, legs, deadline_ms, height, payer, reserve, mark: Mark::None });
        self.book.next_number += 1;
        Ok(())
    }

    pub(super) fn decide_instruction(
        &mut self,
        decider: Symbol,
        checked_height: u64,
        key: PaymentKey,
        posted_amount: u64,
    ) -> Result<(), ExecutionResult> {
        let open = self
            .book
            .open
            .get_mut(&key)
            .filter(|open| open.height <= checked_height && self.time_ms <= open.deadline_ms);
        let open = open.ok_or(ExecutionResult::InstructionUnavailable)?;
        let Transfer { sender, recipient, amount, .. } = open.legs[0];
        let (is_sender, is_recipient) = (decider == sender, decider == recipient);
        open.mark = match (open.terms.kind, open.mark, posted_amount) {
            (InstructionKind::Transfer, Mark::None, 0) if is_sender => Mark::Void,
            (InstructionKind::Hold, Mark::None, 0) if is_recipient => Mark::Void,
            (InstructionKind::Hold, Mark::None, 1..)
                if (is_recipient && posted_amount <= amount) || (is_sender && posted_amount == amount) =>
            {
                Mark::Posted(posted_amount)
            }
            (InstructionKind::Trade, Mark::None, 0) if is_sender || is_recipient => Mark::Consent(decider),
            (InstructionKind::Trade, Mark::Consent(party), 0) if party == decider => open.mark,
            (InstructionKind::Trade, Mark::Consent(_), 0) if is_sender || is_recipient => Mark::Void,
            _ => return Err(ExecutionResult::InstructionUnavailable),
        };
        Ok(())
    }

    fn compute_available_amount(&self, address: Symbol, asset: Symbol) -> u64 {
        let reserve = if asset == self.state.native_asset { self.state.get_value(address, Cell::Reserve) } else { 0 };
        let balance = self.state.get_value(address, Cell::Balance(asset));
        balance.saturating_sub(reserve).saturating_sub(self.book.get_held_amount(address, asset))
    }

    /// Applies all resolutions of a block together. Each entry has a transaction and the reported result of each payment.
    pub fn apply_set(&mut self, line: u64, entries: &[(&'a Transaction, &[ExecutionResult])], check: &mut Check) {
        // The value is the net credit, and who pays for a new balance.
        let mut changes = IndexMap::<BalanceKey, (i128, Option<Symbol>), RandomState>::default();
        let mut reserves = Vec::new();
        for &(transaction, results) in entries {
            let batch = transaction.as_batch().expect("a resolution is a batch");
            if (transaction.fee, batch.checked_height + 1, results.len()) != (0, self.height, batch.payments.len()) {
                check.add_violation(format!(
                    "line {line}: a resolution has a fee, a wrong checked_height or no results"
                ));
            }
            for (payment, &reported) in batch.payments.iter().zip(results) {
                let key = (transaction.sender, payment.id);
                let mut report_violation = |cause: String| {
                    check.add_violation(format!("line {line}: instruction {:032x} {cause}", payment.id))
                };
                let (Action::Resolve { number, terms, result, legs }, Some(open)) =
                    (&payment.action, self.book.open.remove(&key))
                else {
                    report_violation("is resolved, but is not open".into());
                    continue;
                };
                let (legs, expected) =
                    (&transaction.transfers[legs.clone()], self.book.find_result(&open, self.time_ms));
                let mut expected_legs =
                    if *result == ResolutionResult::Settled { open.legs.to_vec() } else { Vec::new() };
                expected_legs.iter_mut().zip(expected).for_each(|(leg, (_, amount))| leg.amount = amount);
                if (*number, *terms, payment.deadline_ms) != (open.number, open.terms, Some(open.deadline_ms)) {
                    report_violation("is resolved with another number, kind or time than it was queued with".into());
                } else if Some(*result) != expected.map(|entry| entry.0) || reported != result.to_execution_result() {
                    let expected = expected.map(|entry| entry.0);
                    report_violation(format!("is resolved as {result:?} with {reported:?}, expected {expected:?}"));
                } else if legs != expected_legs {
                    report_violation(format!(
                        "moves {} legs, which differ from its {}",
                        legs.len(),
                        expected_legs.len()
                    ));
                }
                check.add_evidence(describe_evidence(open.terms.kind, *result), 1);
                if let (InstructionKind::Hold, [leg]) = (open.terms.kind, open.legs) {
                    *self.book.held_amounts.entry((leg.sender, leg.asset)).or_default() -= leg.amount;
                }
                for leg in legs {
                    changes.entry((leg.sender, leg.asset)).or_default().0 -= i128::from(leg.amount);
                    let credit = changes.entry((leg.recipient, leg.asset)).or_default();
                    *credit = (credit.0 + i128::from(leg.amount), credit.1.or(Some(open.payer)));
                    let is_netted = !self.is_issuer(leg.sender, leg.asset)
                        && leg.amount > self.state.get_value(leg.sender, Cell::Balance(leg.asset));
                    check.add_evidence("netted_legs", is_netted.into());
                }
                self.payments.record_outcome(key, self.height);
                reserves.push((open.payer, open.reserve));
            }
        }
        changes.retain(|_, change| change.0 != 0);
        changes.retain(|&(address, asset), &mut (change, _)| {
            let available = match self.is_issuer(address, asset) {
                true => u64::MAX - self.state.get_value(address, Cell::Supply(asset)),
                false => self.compute_available_amount(address, asset),
            };
            let is_funded = -change <= available.into();
            if !is_funded {
                let [address, asset] = [address, asset].map(|symbol| self.history.symbols.get_text(symbol));
                check.add_violation(format!(
                    "line {line}: the set debits {} {asset} from {address}, which has {available}",
                    -change
                ));
            }
            is_funded
        });
        for ((address, asset), (change, payer)) in changes {
            self.apply_net_change(address, asset, change, payer);
        }
        for (payer, reserve) in reserves.into_iter().filter(|entry| entry.1 > 0) {
            self.state.add_value(payer, Cell::Reserve, -i128::from(reserve));
        }
        self.state.commit_changes();
    }

    fn apply_net_change(&mut self, address: Symbol, asset: Symbol, change: i128, payer: Option<Symbol>) {
        if self.is_issuer(address, asset) {
            self.state.add_value(address, Cell::Supply(asset), -change);
            return;
        }
        self.state.commit_changes();
        if let Some(payer) = payer {
            self.set_depositor(payer);
        }
        self.state.add_value(address, Cell::Balance(asset), change);
        match payer.filter(|_| change > 0) {
            // The ledger does not check that the payer's balance covers this reserve.
            Some(payer) => drop(self.charge_reserve(payer, 0)),
            None => self.state.remove_empty_balance(address, Cell::Balance(asset)),
        }
    }
}

impl ResolutionResult {
    fn to_execution_result(self) -> ExecutionResult {
        match self {
            Self::Settled | Self::Cancelled => ExecutionResult::Settled,
            Self::Expired => ExecutionResult::Expired,
            Self::KeysChanged => ExecutionResult::KeysChanged,
        }
    }
}

fn describe_evidence(kind: InstructionKind, result: ResolutionResult) -> &'static str {
    match (result, kind) {
        (ResolutionResult::Settled, InstructionKind::Transfer) => "settled_queued_transfers",
        (ResolutionResult::Settled, InstructionKind::Trade) => "settled_trades",
        (ResolutionResult::Settled, InstructionKind::Hold) => "posted_holds",
        (ResolutionResult::Cancelled, _) => "voided_instructions",
        (ResolutionResult::Expired, _) => "expired_instructions",
        (ResolutionResult::KeysChanged, _) => "instructions_of_replaced_keys",
    }
}

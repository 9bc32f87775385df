//! The solver's index of the open instructions. Its work is in proportion to what has changed, and not to the whole book.
//!
//! An instruction that a search has left out can settle only after one of its paying positions has gained: from a higher balance,
//! or from another instruction that can now settle. The solver is a heuristic, so the end of a competing instruction counts as a
//! gain too. A search needs only what such gains reach, from payer to payee, and no debit that exceeds its position's
//! balance and credits together.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use nilvara_types::{Amount, Asset, InstructionNumber, InstructionResult, PublicKey};

use super::{InstructionReader, OpenInstruction, ResultFinder, SettlementWindow};
use crate::tables::Tables;

/// An account and an asset.
pub type PositionKey = (PublicKey, Asset);
/// How many instructions of its [`EndedQueue`] were waiting with it, and its number. So one queue's backlog delays no other.
type EndedKey = (u64, InstructionNumber);
/// A sender, and whether the instructions are holds, which lock funds.
type EndedQueue = (PublicKey, bool);

fn get_ended_queue(open: &OpenInstruction) -> EndedQueue {
    (open.sender, open.instruction.is_hold())
}

struct Entry {
    open: Arc<OpenInstruction>,
    /// The ledger time after which the result changes.
    timer_ms: Option<u64>,
    is_due: bool,
    ended_key: Option<EndedKey>,
}

struct PayingPosition {
    available_amount: Amount,
    due_debits: BTreeMap<(Amount, InstructionNumber), Arc<OpenInstruction>>,
}

#[derive(Default)]
pub struct Candidates {
    entries: HashMap<InstructionNumber, Entry>,
    timers: BTreeSet<(u64, InstructionNumber)>,
    positions: BTreeMap<PositionKey, PayingPosition>,
    /// The sum of the due credits of each position that has one.
    credit_totals: HashMap<PositionKey, u128>,
    ended_keys: BTreeSet<EndedKey>,
    ended_counts: HashMap<EndedQueue, u64>,
    future_windows: BTreeSet<SettlementWindow>,
    /// This and the next two fields are the changes since the last [`Self::take_affected`].
    new_numbers: Vec<InstructionNumber>,
    raised_positions: HashSet<PositionKey>,
    is_changed: bool,
}

impl Candidates {
    /// `changes` has `None` for an instruction that is no longer open. The balances of `accounts` may have changed.
    pub fn apply_changes(
        &mut self,
        tables: &Tables,
        changes: Vec<(InstructionNumber, Option<Arc<OpenInstruction>>)>,
        accounts: &HashSet<PublicKey>,
    ) {
        let mut finder = ResultFinder::default();
        for (number, open) in changes {
            self.remove_entry(number);
            open.into_iter().for_each(|open| self.insert_entry(tables, &mut finder, open));
        }
        while let Some(&(time_ms, number)) = self.timers.first()
            && tables.final_time_ms > time_ms
        {
            let open = self.remove_entry(number).expect("a timer has its entry");
            self.insert_entry(tables, &mut finder, open);
        }
        for account in accounts {
            let positions = self.positions.range_mut((*account, Asset::Genesis(0))..);
            for (key, position) in positions.take_while(|(key, _)| key.0 == *account) {
                let amount = tables.get_available_amount(account, &key.1);
                let previous_amount = std::mem::replace(&mut position.available_amount, amount);
                self.raised_positions.extend((amount > previous_amount).then(|| key.clone()));
                self.is_changed |= amount != previous_amount;
            }
        }
    }

    /// Returns by ascending number the due instructions that the changes since the last call, or the positions `retained`, reach.
    /// Returns `None` if nothing has changed.
    pub fn take_affected(&mut self, retained: &[PositionKey]) -> Option<Vec<Arc<OpenInstruction>>> {
        std::mem::take(&mut self.is_changed).then_some(())?;
        let (new_numbers, raised) = (std::mem::take(&mut self.new_numbers), std::mem::take(&mut self.raised_positions));
        let new_entries = new_numbers.iter().filter_map(|number| self.entries.get(number)).filter(|entry| entry.is_due);
        let mut affected = Vec::from_iter(new_entries.map(|entry| (entry.open.number, &entry.open)));
        let (mut stack, mut visited) =
            (Vec::from_iter(raised.iter().chain(retained).map(|key| (&key.0, &key.1))), HashSet::default());
        let mut expanded_count = 0;
        loop {
            let legs = affected[expanded_count..].iter().flat_map(|(_, open)| open.list_legs());
            stack.extend(legs.map(|leg| (leg.payee, leg.asset)));
            expanded_count = affected.len();
            if stack.is_empty() {
                break;
            }
            let keys = stack.drain(..).filter(|&key| visited.insert(key));
            for key in keys.map(|(account, asset)| (*account, asset.clone())) {
                let Some(position) = self.positions.get(&key) else { continue };
                let funds = u128::from(position.available_amount) + self.credit_totals.get(&key).unwrap_or(&0);
                let debits =
                    position.due_debits.range(..=(funds.try_into().unwrap_or(Amount::MAX), InstructionNumber::MAX));
                affected.extend(debits.map(|(&(_, number), open)| (number, open)));
            }
        }
        affected.sort_unstable_by_key(|entry| entry.0);
        affected.dedup_by_key(|entry| entry.0);
        Some(affected.into_iter().map(|entry| entry.1.clone()).collect())
    }

    /// `account` pays `asset` in a due instruction.
    pub fn get_available_amount(&self, account: &PublicKey, asset: &Asset) -> Amount {
        self.positions[&(*account, asset.clone())].available_amount
    }

    pub fn is_due(&self, number: InstructionNumber) -> bool {
        self.entries.get(&number).is_some_and(|entry| entry.is_due)
    }

    /// Yields the instructions that a block can resolve without a settlement, most urgent first.
    pub fn list_ended(&self) -> impl Iterator<Item = InstructionNumber> {
        self.ended_keys.iter().map(|key| key.1)
    }

    /// Yields by deadline the windows that have not started.
    pub fn list_future_windows(&self) -> impl Iterator<Item = SettlementWindow> {
        self.future_windows.iter().copied()
    }

    fn insert_entry(&mut self, tables: &Tables, finder: &mut ResultFinder, open: Arc<OpenInstruction>) {
        let (number, mut timer_ms) = (open.number, None);
        let result = finder.find_result(tables, &open, |time_ms| {
            let is_past = tables.final_time_ms > time_ms;
            timer_ms = timer_ms.into_iter().chain((!is_past).then_some(time_ms)).min();
            is_past
        });
        self.timers.extend(timer_ms.map(|time_ms| (time_ms, number)));
        let is_due = result == Some(InstructionResult::Settled);
        for leg in open.list_legs().filter(|_| is_due) {
            let position = self.positions.entry((*leg.payer, leg.asset.clone())).or_insert_with(|| PayingPosition {
                available_amount: tables.get_available_amount(leg.payer, leg.asset),
                due_debits: BTreeMap::new(),
            });
            position.due_debits.insert((leg.amount, number), open.clone());
            *self.credit_totals.entry((*leg.payee, leg.asset.clone())).or_default() += u128::from(leg.amount);
        }
        self.new_numbers.extend(is_due.then_some(number));
        self.is_changed |= is_due;
        let ended_key = (result.is_some() && !is_due).then(|| {
            let count = self.ended_counts.entry(get_ended_queue(&open)).and_modify(|count| *count += 1).or_insert(1);
            (*count, number)
        });
        self.ended_keys.extend(ended_key);
        self.future_windows.extend(SettlementWindow::from_instruction(&open).filter(|_| result.is_none()));
        self.entries.insert(number, Entry { open, timer_ms, is_due, ended_key });
    }

    fn remove_entry(&mut self, number: InstructionNumber) -> Option<Arc<OpenInstruction>> {
        let Entry { open, timer_ms, is_due, ended_key } = self.entries.remove(&number)?;
        timer_ms.map(|time_ms| self.timers.remove(&(time_ms, number)));
        SettlementWindow::from_instruction(&open).map(|window| self.future_windows.remove(&window));
        for leg in open.list_legs().filter(|_| is_due) {
            let [payer_key, payee_key] = [leg.payer, leg.payee].map(|account| (*account, leg.asset.clone()));
            let debits =
                &mut self.positions.get_mut(&payer_key).expect("a due instruction has its positions").due_debits;
            if debits.remove(&(leg.amount, number)).is_some() && debits.is_empty() {
                self.positions.remove(&payer_key);
            }
            let credit_total = self.credit_totals.get_mut(&payee_key).expect("a due instruction has its credits");
            *credit_total -= u128::from(leg.amount);
            if *credit_total == 0 {
                self.credit_totals.remove(&payee_key);
            }
            self.raised_positions.extend([payer_key, payee_key]);
        }
        self.is_changed |= is_due;
        if ended_key.is_some_and(|key| self.ended_keys.remove(&key))
            && *self.ended_counts.entry(get_ended_queue(&open)).and_modify(|count| *count -= 1).or_default() == 0
        {
            self.ended_counts.remove(&get_ended_queue(&open));
        }
        Some(open)
    }
}

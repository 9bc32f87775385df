//! The resolutions at the end of a block: how every node verifies and applies them, and how a leader selects them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet, fast::RandomState};
use indexmap::IndexMap;
use nilvara_types::{
    Action, Amount, Batch, InstructionNumber, InstructionResult, MAX_OPERATIONS, MAX_SET_LENGTH, Outcome, Payload,
    Payment, Resolution, Transaction, split_payload,
};

use super::{Executor, batches::OpenBatch, count_payload_bytes};
use crate::{
    PayloadError, Selection, SetError,
    account::Field,
    cells::CellKey,
    instructions::{
        InstructionReader, NetPositions, OpenInstruction, Proposal, ResultFinder, compute_max_ended_count, find_part,
        take_in_turns,
    },
    records::{INSTRUCTION_GROUP_LENGTH, StateReader, create_instruction_key},
};

/// A leader examines this many of the instructions that its block has queued or marked. The solver's thread gets the others.
const MAX_TOUCHED_COUNT: usize = 4_096;
/// The same for the [urgent windows](Proposal::list_urgent_windows).
const MAX_URGENT_COUNT: usize = 8_192;
/// The encoded length of an outline without its numbers.
const OUTLINE_BYTES: u64 = 126;
const NUMBER_BYTES: u64 = size_of::<InstructionNumber>() as u64;

type Entry = (Box<OpenInstruction>, InstructionResult);

impl Executor<'_> {
    /// Executes all of a block's `transactions`. Returns them with each resolution in its full form.
    pub fn execute_payload(&mut self, transactions: Payload) -> Result<Payload, PayloadError> {
        let (signed, resolutions) = split_payload(&transactions);
        self.execute_transactions(signed)?;
        if resolutions.is_empty() {
            return Ok(transactions);
        }
        self.commit_to_resolutions(resolutions);
        let resolutions = self.execute_resolutions(resolutions)?;
        Ok(Arc::new(signed.iter().cloned().chain(resolutions).collect()))
    }

    fn commit_to_resolutions(&mut self, resolutions: &[Transaction]) {
        resolutions.iter().for_each(|resolution| self.root_builder.push_leaf(resolution.witness_hash()));
        self.payload_bytes += count_payload_bytes(resolutions);
    }

    /// After an error the caller must discard the block.
    fn execute_resolutions(&mut self, stated: &[Transaction]) -> Result<Vec<Transaction>, SetError> {
        let batches = Vec::from_iter(stated.iter().filter_map(Transaction::as_batch));
        let numbers = Vec::from_iter(batches.iter().flat_map(|batch| batch.list_resolved_numbers()));
        if numbers.len() > MAX_SET_LENGTH {
            return Err(SetError::Length { length: numbers.len(), limit: MAX_SET_LENGTH });
        }
        let mut seen_numbers = HashSet::default();
        if let Some(&number) = numbers.iter().find(|&&number| !seen_numbers.insert(number)) {
            return Err(SetError::Repeated(number));
        }
        let entries: Vec<_> = self.read_entries(&numbers).into_iter().collect::<Result<_, _>>()?;
        let senders = batches.iter().flat_map(|batch| batch.list_resolved_numbers().map(|_| &batch.sender));
        if let Some((entry, _)) = entries.iter().zip(senders).find(|(entry, sender)| entry.0.sender != **sender) {
            return Err(SetError::Mismatch(entry.0.number));
        }
        let lengths = Vec::from_iter(batches.iter().map(|batch| batch.list_resolved_numbers().count()));
        let resolutions = self.apply_entries(entries, &lengths)?;
        let wrong_index = stated.iter().zip(&resolutions).position(|(stated, actual)| stated != actual);
        match wrong_index.and_then(|index| batches[index].list_resolved_numbers().next()) {
            Some(number) => Err(SetError::Mismatch(number)),
            None => Ok(resolutions),
        }
    }

    /// Appends to a leader's `transactions` what can resolve of `proposal`, and then of the instructions that they have touched.
    pub fn append_resolutions(
        &mut self,
        transactions: &mut Vec<Transaction>,
        proposal: &Proposal,
        selection: Selection,
    ) {
        if self.writer.globals.instructions.open_count == 0 {
            return;
        }
        let max_payload_bytes = self.genesis.parameters.max_payload_bytes;
        // A set shrinks with the payload, so that one which is too slow for the network is not proposed again and again.
        let max_count = match selection {
            Selection::Mempool { max_bytes, .. } if max_bytes < max_payload_bytes => {
                (MAX_SET_LENGTH as u128 * u128::from(max_bytes) / u128::from(max_payload_bytes)) as usize
            }
            Selection::Given([]) => 0,
            _ => MAX_SET_LENGTH,
        };
        let free_bytes = max_payload_bytes - self.payload_bytes;
        let mut entries = self.select_entries(proposal, max_count);
        // The first retry assumes as many instructions per sender as before, and the second only one.
        for is_last_retry in [false, true] {
            let byte_count: u64 = entries
                .chunk_by(has_same_sender)
                .map(|run| OUTLINE_BYTES * run.len().div_ceil(MAX_OPERATIONS) as u64 + NUMBER_BYTES * run.len() as u64)
                .sum();
            if byte_count > free_bytes {
                let entry_bytes =
                    if is_last_retry { OUTLINE_BYTES } else { byte_count / entries.len() as u64 } + NUMBER_BYTES;
                entries = self.select_entries(proposal, max_count.min((free_bytes / entry_bytes) as usize));
            }
        }
        let lengths = entries.chunk_by(has_same_sender).flat_map(|run| run.chunks(MAX_OPERATIONS)).map(<[_]>::len);
        let lengths = Vec::from_iter(lengths);
        // A set that fails changes nothing.
        let resolutions = self.apply_entries(entries, &lengths).unwrap_or_default();
        self.commit_to_resolutions(&resolutions);
        transactions.extend(resolutions);
    }

    /// Returns them by sender and number.
    fn select_entries(&mut self, proposal: &Proposal, max_count: usize) -> Vec<Entry> {
        let later_changes =
            proposal.later_blocks.iter().map(|entry| &*entry.1).chain([&self.writer.instruction_changes]);
        let mut urgent_windows = proposal.list_urgent_windows(self.time_ms).peekable();
        let has_numbers =
            proposal.found_set.is_some() || !proposal.ended_numbers.is_empty() || urgent_windows.peek().is_some();
        let closed_numbers = HashSet::from_iter(
            later_changes.filter(|_| has_numbers).flat_map(|changes| changes.closed_numbers.iter().copied()),
        );
        let ended_numbers = proposal.ended_numbers.iter().copied().filter(|number| !closed_numbers.contains(number));
        let ended_numbers = Vec::from_iter(ended_numbers.take(compute_max_ended_count(self.genesis)));
        let urgent_windows = urgent_windows.filter(|window| !closed_numbers.contains(&window.number));
        let urgent_numbers =
            take_in_turns(urgent_windows.map(|window| (window.sender, window.number)), MAX_URGENT_COUNT);
        let touched_numbers = take_in_turns(self.touched_numbers.iter().copied(), MAX_TOUCHED_COUNT);
        let mut selected = Vec::new();
        self.add_entries(&mut selected, &proposal.offered_numbers, max_count);
        let found_numbers = self.select_found_numbers(proposal, closed_numbers, &selected, max_count);
        for numbers in [&found_numbers, &ended_numbers, &urgent_numbers, &touched_numbers] {
            self.add_entries(&mut selected, numbers, max_count);
        }
        selected.sort_by_cached_key(|(open, _)| (open.sender, open.number));
        selected
    }

    /// Returns the part of the solver's set that can settle with `selected`. It reads no instruction from the state, so a set that is
    /// outdated, or that a party has made fail, costs little.
    fn select_found_numbers(
        &mut self,
        proposal: &Proposal,
        mut excluded: HashSet<InstructionNumber>,
        selected: &[Entry],
        max_count: usize,
    ) -> Vec<InstructionNumber> {
        let Some(set) = proposal.found_set.as_ref().filter(|_| selected.len() < max_count) else { return Vec::new() };
        excluded.extend(selected.iter().map(|entry| entry.0.number));
        let (state, positions, mut finder) = (&self.writer, sum_entries(selected), ResultFinder::default());
        let is_due = |number, open: &OpenInstruction| {
            !excluded.contains(&number)
                && finder.find_result(state, open, |time_ms| self.clock.is_past(time_ms))
                    == Some(InstructionResult::Settled)
        };
        let get_balance = |account, asset| positions.compute_available_amount(state, account, asset);
        set.select_part(is_due, get_balance, max_count - selected.len())
    }

    /// Adds those of `numbers` that can resolve with `selected`, up to `max_count` with them.
    fn add_entries(&mut self, selected: &mut Vec<Entry>, numbers: &[InstructionNumber], max_count: usize) {
        if numbers.is_empty() || selected.len() == max_count {
            return;
        }
        let mut seen_numbers = HashSet::from_iter(selected.iter().map(|entry| entry.0.number));
        let numbers = Vec::from_iter(numbers.iter().copied().filter(|&number| seen_numbers.insert(number)));
        let (due, ended): (Vec<_>, Vec<_>) =
            self.read_entries(&numbers).into_iter().flatten().partition(|entry| entry.1 == InstructionResult::Settled);
        selected.extend(ended.into_iter().take(max_count - selected.len()));
        let free_count = max_count - selected.len();
        if due.is_empty()
            || (due.len() <= free_count && sum_entries(selected.iter().chain(&due)).check_funds(&self.writer).is_ok())
        {
            return selected.extend(due);
        }
        let positions = sum_entries(&*selected);
        let get_balance = |account, asset| positions.compute_available_amount(&self.writer, account, asset);
        let mut indexes = find_part(due.iter().map(|entry| &*entry.0), get_balance, free_count).into_iter().peekable();
        selected.extend((0..).zip(due).filter_map(|(index, entry)| indexes.next_if_eq(&index).map(|_| entry)));
    }

    fn read_entries(&mut self, numbers: &[InstructionNumber]) -> Vec<Result<Entry, SetError>> {
        let (mut finder, mut groups) = (ResultFinder::default(), HashMap::default());
        let mut entries = Vec::with_capacity(numbers.len());
        for numbers in numbers.chunks(MAX_OPERATIONS) {
            let find_key = |&number: &InstructionNumber| {
                let read_group = || self.writer.read_resolved_group(number);
                let resolved = groups.entry(number / INSTRUCTION_GROUP_LENGTH).or_insert_with(read_group);
                (!resolved.contains(number)).then(|| create_instruction_key(number))
            };
            let keys = Vec::from_iter(numbers.iter().map(find_key));
            self.writer.prefetch_records([].into_iter(), keys.iter().flatten().cloned().collect());
            entries.extend(numbers.iter().zip(keys).map(|(&number, key)| {
                let open: Box<_> = key.and_then(|key| self.writer.read_value(&key)).ok_or(SetError::NotOpen(number))?;
                let result = finder.find_result(&self.writer, &open, |time_ms| self.clock.is_past(time_ms));
                Ok((open, result.ok_or(SetError::NotDue(number))?))
            }));
        }
        entries
    }

    /// Resolves `entries` as one set, in batches of `lengths`, each of one sender. After an error the state is unchanged.
    fn apply_entries(&mut self, entries: Vec<Entry>, lengths: &[usize]) -> Result<Vec<Transaction>, SetError> {
        let (positions, mut deposits) = (sum_entries(&entries), IndexMap::<_, Amount, RandomState>::default());
        for (open, _) in &entries {
            let deposit = deposits.entry(&open.depositor).or_default();
            *deposit = deposit.saturating_add(open.deposit);
        }
        positions.check_funds(&self.writer)?;
        positions.apply_amounts(&mut self.writer, self.prices);
        for (depositor, deposit) in deposits {
            let reserve = CellKey { account: self.writer.load_account(depositor), field: Field::RESERVE };
            self.writer.decrease_value(reserve, deposit.min(self.writer.get_value(reserve)));
        }
        let mut numbers = Vec::from_iter(entries.iter().map(|entry| entry.0.number));
        numbers.sort_unstable();
        self.writer.mark_resolved(&numbers);
        let mut entries = entries.into_iter();
        Ok(lengths.iter().map(|&length| self.record_resolution(entries.by_ref().take(length).collect())).collect())
    }

    fn record_resolution(&mut self, entries: Vec<Entry>) -> Transaction {
        let find_reason =
            |entry: &Entry| if let Outcome::Rejected(reason) = entry.1.to_outcome() { Some(reason) } else { None };
        let (address, reasons) = (entries[0].0.sender, Vec::from_iter(entries.iter().map(find_reason)));
        let create_payment = |(open, result): Entry| {
            let resolution = Resolution { number: open.number, instruction: open.instruction, result };
            Payment::new(open.payment_id, Some(open.deadline_ms), Action::Resolve(resolution.into()))
        };
        let batch = Batch::from_resolutions(address, self.height, entries.into_iter().map(create_payment).collect());
        let transaction = Transaction::from_batch(batch.into()).expect("the numbers of a batch ascend");
        let (batch, sender) = (transaction.as_batch().expect("it is a batch"), self.writer.load_account(&address));
        self.writer.edit_account(sender).instruction_count -= reasons.len() as u64;
        self.record_outcomes(&transaction, OpenBatch { batch, sender, payer: sender }, &reasons);
        self.transaction_count += 1;
        transaction
    }
}

fn sum_entries<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> NetPositions<'a> {
    let mut positions = NetPositions::default();
    entries.into_iter().for_each(|(open, result)| positions.add_result(open, *result));
    positions
}

fn has_same_sender(left: &Entry, right: &Entry) -> bool {
    left.0.sender == right.0.sender
}

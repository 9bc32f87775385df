//! The resolutions at the end of a block: how every node verifies and applies them, and how a leader selects them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use nilvara_types::{
    Action, Amount, Batch, InstructionNumber, InstructionResult, MAX_OPERATIONS, MAX_SET_LENGTH, Outcome, Payload,
    Payment, Resolution, Transaction, split_payload,
};

use super::{Executor, batches::OpenBatch, count_payload_bytes};
use crate::{
    PayloadError, Selection, SetError,
    account::Field,
    cells::CellKey,
    instructions::{InstructionReader, NetPositions, OpenInstruction, Proposal, ResultFinder, find_set},
    records::{create_instruction_id_key, create_instruction_key},
};

/// A leader examines this many of the instructions that its block has queued or marked. The solver's thread gets the others.
const MAX_TOUCHED_COUNT: usize = 4_096;
/// The encoded length of an outline without its numbers.
const OUTLINE_BYTES: u64 = 126;
const NUMBER_BYTES: u64 = size_of::<InstructionNumber>() as u64;

type Entry = (OpenInstruction, InstructionResult);

impl Executor<'_> {
    /// Executes all of a block's `transactions`. Returns them with each resolution in its full form.
    pub fn execute_payload(&mut self, transactions: Payload) -> Result<Payload, PayloadError> {
        let (signed, resolutions) = split_payload(&transactions);
        self.execute_transactions(signed)?;
        if resolutions.is_empty() {
            return Ok(transactions);
        }
        let resolutions = self.execute_resolutions(resolutions)?;
        Ok(Arc::new(signed.iter().cloned().chain(resolutions).collect()))
    }

    /// After an error the caller must discard the block.
    fn execute_resolutions(&mut self, stated: &[Transaction]) -> Result<Vec<Transaction>, SetError> {
        let batches = || stated.iter().filter_map(Transaction::as_batch);
        let count = batches().flat_map(Batch::list_resolved_numbers).count();
        if count > MAX_SET_LENGTH {
            return Err(SetError::Length(count));
        }
        let (mut finder, mut seen_numbers, mut groups) = (ResultFinder::default(), HashSet::default(), Vec::new());
        for batch in batches() {
            let numbers = Vec::from_iter(batch.list_resolved_numbers());
            if let Some(&number) = numbers.iter().find(|&&number| !seen_numbers.insert(number)) {
                return Err(SetError::Repeated(number));
            }
            let group: Vec<_> = self.read_entries(&mut finder, &numbers).collect::<Result<_, _>>()?;
            if group.iter().any(|(open, _)| open.sender != batch.sender) {
                return Err(SetError::Mismatch(numbers[0]));
            }
            groups.push(group);
        }
        let resolutions = self.apply_groups(&Vec::from_iter(groups.iter().map(Vec::as_slice)))?;
        match groups.iter().zip(stated.iter().zip(&resolutions)).find(|(_, (stated, actual))| stated != actual) {
            Some((group, _)) => Err(SetError::Mismatch(group[0].0.number)),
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
        let free_bytes = max_payload_bytes - count_payload_bytes(transactions);
        let mut entries = self.select_entries(proposal, max_count);
        let count_bytes = |groups: &[&[Entry]]| {
            groups.iter().map(|group| OUTLINE_BYTES + NUMBER_BYTES * group.len() as u64).sum::<u64>()
        };
        if count_bytes(&group_entries(&mut entries)) > free_bytes {
            entries =
                self.select_entries(proposal, max_count.min((free_bytes / (OUTLINE_BYTES + NUMBER_BYTES)) as usize));
        }
        // A set that fails changes nothing.
        transactions.extend(self.apply_groups(&group_entries(&mut entries)).into_iter().flatten());
    }

    fn select_entries(&mut self, proposal: &Proposal, max_count: usize) -> Vec<Entry> {
        let (mut finder, mut seen_numbers, mut selected) = (ResultFinder::default(), HashSet::default(), Vec::new());
        let touched_numbers = Vec::from_iter(self.touched_numbers.iter().copied().take(MAX_TOUCHED_COUNT));
        for numbers in [&*proposal.offered_numbers, &proposal.found_numbers, &proposal.ended_numbers, &touched_numbers]
        {
            let free_count = max_count - selected.len();
            if free_count == 0 {
                break;
            }
            let numbers = Vec::from_iter(numbers.iter().copied().filter(|&number| seen_numbers.insert(number)));
            let (due, mut entries): (Vec<_>, Vec<_>) = self
                .read_entries(&mut finder, &numbers)
                .flatten()
                .partition(|entry| entry.1 == InstructionResult::Settled);
            entries.truncate(free_count);
            if !due.is_empty() {
                let mut positions = NetPositions::default();
                selected.iter().chain(&entries).for_each(|(open, result)| positions.add_result(open, *result));
                let get_balance = |account, asset| {
                    Amount::try_from(positions.compute_remainder(&self.writer, account, asset)).unwrap_or(Amount::MAX)
                };
                let indexes = find_set(due.iter().map(|entry| &entry.0), get_balance, free_count - entries.len());
                let mut indexes = indexes.into_iter().peekable();
                entries.extend((0..).zip(due).filter_map(|(index, entry)| indexes.next_if_eq(&index).map(|_| entry)));
            }
            selected.append(&mut entries);
        }
        selected
    }

    fn read_entries<'a>(
        &'a mut self,
        finder: &'a mut ResultFinder,
        numbers: &'a [InstructionNumber],
    ) -> impl Iterator<Item = Result<Entry, SetError>> {
        self.writer.prefetch_records([].into_iter(), numbers.iter().copied().map(create_instruction_key).collect());
        numbers.iter().map(|&number| {
            let open = self.writer.find_instruction(number).ok_or(SetError::NotOpen(number))?;
            let result = finder.find_result(&self.writer, &open, |time_ms| self.clock.is_past(time_ms));
            Ok((open, result.ok_or(SetError::NotDue(number))?))
        })
    }

    /// Resolves `groups` as one set, and returns the batch of each. After an error the state is unchanged.
    fn apply_groups(&mut self, groups: &[&[Entry]]) -> Result<Vec<Transaction>, SetError> {
        let (mut positions, mut deposits) = (NetPositions::default(), HashMap::<_, Amount>::default());
        for (open, result) in groups.iter().copied().flatten() {
            positions.add_result(open, *result);
            let deposit = deposits.entry(&open.depositor).or_default();
            *deposit = deposit.saturating_add(open.deposit);
        }
        positions.check_funds(&self.writer)?;
        positions.apply_amounts(&mut self.writer, self.prices);
        for (depositor, deposit) in deposits {
            let reserve = CellKey { account: self.writer.load_account(depositor), field: Field::RESERVE };
            self.writer.decrease_value(reserve, deposit.min(self.writer.get_value(reserve)));
        }
        Ok(groups.iter().map(|group| self.record_resolution(group)).collect())
    }

    fn record_resolution(&mut self, group: &[Entry]) -> Transaction {
        let create_payment = |&(ref open, result): &Entry| {
            let resolution = Resolution { number: open.number, instruction: open.instruction.clone(), result };
            Payment::new(open.payment_id, Some(open.deadline_ms), Action::Resolve(resolution.into()))
        };
        let find_reason =
            |entry: &Entry| if let Outcome::Rejected(reason) = entry.1.to_outcome() { Some(reason) } else { None };
        let address = group[0].0.sender;
        let batch = Batch::from_resolutions(address, self.height, group.iter().map(create_payment).collect());
        let transaction = Transaction::from_batch(batch.into()).expect("the numbers of a group ascend");
        let id_keys = group.iter().map(|(open, _)| create_instruction_id_key(&address, &open.payment_id));
        self.writer.prefetch_records([].into_iter(), id_keys.collect());
        self.writer.commit_changes();
        let (batch, sender) = (transaction.as_batch().expect("it is a batch"), self.writer.load_account(&address));
        self.writer.remove_instructions(sender, group.iter().map(|entry| &entry.0));
        self.record_outcomes(
            &transaction,
            OpenBatch { batch, sender, payer: sender },
            &Vec::from_iter(group.iter().map(find_reason)),
        );
        self.transaction_count += 1;
        transaction
    }
}

/// Sorts `entries`, and splits them into the contents of batches.
fn group_entries(entries: &mut [Entry]) -> Vec<&[Entry]> {
    entries.sort_by_cached_key(|(open, _)| (open.sender, open.number));
    entries.chunk_by(|left, right| left.0.sender == right.0.sender).flat_map(|run| run.chunks(MAX_OPERATIONS)).collect()
}

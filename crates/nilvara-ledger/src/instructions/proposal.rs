//! What a node resolves when it leads. This is local policy, and runs outside the ledger's thread.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use nilvara_types::{Amount, Asset, InstructionNumber, InstructionResult, MAX_SET_LENGTH, PublicKey};

use super::{InstructionBook, InstructionReader, NetPositions, OpenInstruction, ResultFinder, SetError, find_set};
use crate::LedgerReader;

/// The limit on a proposal's instructions that end without a settlement, which bounds the work of expiry in a block.
const MAX_ENDED_COUNT: usize = 8_192;
/// The limit on a client's set, and the lowest limit on the solver's. Checking a set costs a leader time even if it fails.
pub const SHORT_SET_LENGTH: usize = 16_384;
/// A longer set must have mostly settled this many blocks after it was found, or the limit falls.
const SETTLEMENT_TIMEOUT_HEIGHTS: u64 = 16;
/// The limit then doubles once in this many blocks.
const RECOVERY_HEIGHTS: u64 = 128;
/// While there is a proposal, signed transactions leave it this fraction of a payload.
const RESERVED_BYTES_DIVISOR: u64 = 8;

/// It is based on the final state, so the leader checks every number again.
#[derive(Clone, Default)]
pub struct Proposal {
    /// The set of a client.
    pub offered_numbers: Arc<Vec<InstructionNumber>>,
    /// The set of the solver.
    pub found_numbers: Arc<Vec<InstructionNumber>>,
    /// Posted, void and expired instructions, and those with replaced keys.
    pub ended_numbers: Arc<Vec<InstructionNumber>>,
}

impl Proposal {
    pub fn compute_reserved_bytes(&self, max_payload_bytes: u64) -> u64 {
        let is_empty =
            [&self.offered_numbers, &self.found_numbers, &self.ended_numbers].iter().all(|list| list.is_empty());
        if is_empty { 0 } else { max_payload_bytes / RESERVED_BYTES_DIVISOR }
    }
}

/// Keeps the proposal of a ledger current.
pub struct SetFinder {
    ledger: LedgerReader,
    height: Option<u64>,
    /// This and the next two fields are the inputs of the last search.
    max_count: usize,
    due_numbers: Vec<InstructionNumber>,
    balances: Vec<(PublicKey, Asset, Amount)>,
    limit: SetLimit,
}

/// Shortens the solver's sets after a long one has failed, such as one that a party defunds in every block or that fits no payload.
/// It would otherwise occupy the ledger's thread of every leader.
#[derive(Default)]
struct SetLimit {
    /// The oldest long set that has not been judged, and the height at which it was found.
    observed_set: Option<(Arc<Vec<InstructionNumber>>, u64)>,
    failure_height: Option<u64>,
}

impl SetLimit {
    /// `found_numbers` is the current set.
    fn update_limit(&mut self, book: &InstructionBook, found_numbers: &Arc<Vec<InstructionNumber>>) -> usize {
        if let Some((numbers, _)) = self.observed_set.take_if(|set| book.height >= set.1 + SETTLEMENT_TIMEOUT_HEIGHTS) {
            if 2 * numbers.iter().filter(|number| book.instructions.contains_key(number)).count() > numbers.len() {
                self.failure_height = Some(book.height);
            }
        } else if found_numbers.len() > SHORT_SET_LENGTH {
            self.observed_set.get_or_insert_with(|| (found_numbers.clone(), book.height));
        }
        let doubling_count = self.failure_height.map_or(u64::MAX, |height| (book.height - height) / RECOVERY_HEIGHTS);
        SHORT_SET_LENGTH << doubling_count.min((MAX_SET_LENGTH / SHORT_SET_LENGTH).ilog2().into())
    }
}

impl SetFinder {
    pub fn new(ledger: LedgerReader) -> Self {
        Self {
            ledger,
            height: None,
            max_count: 0,
            due_numbers: Vec::new(),
            balances: Vec::new(),
            limit: SetLimit::default(),
        }
    }

    /// Returns the length of the new set, or `None` if the due instructions and their balances are unchanged.
    pub fn update_proposal(&mut self) -> Option<usize> {
        let tables = self.ledger.tables.read().clone();
        if self.height.replace(tables.final_height) == Some(tables.final_height) {
            return None;
        }
        let (book, proposal) = (self.ledger.read_book(), &self.ledger.instruction_feed.proposal);
        let found_numbers = proposal.lock().found_numbers.clone();
        let max_count = self.limit.update_limit(&book, &found_numbers);
        let instructions = Vec::from_iter(book.instructions.values().cloned());
        drop(book);
        let (mut finder, mut due, mut ended) = (ResultFinder::default(), Vec::new(), Vec::new());
        for open in instructions.iter().map(Arc::as_ref) {
            match finder.find_result(&tables, open, |time_ms| tables.final_time_ms > time_ms) {
                Some(InstructionResult::Settled) => due.push(open),
                Some(_) => ended.push(open),
                None => {}
            }
        }
        let (ended_numbers, offered_numbers) = (select_ended(ended), proposal.lock().offered_numbers.clone());
        proposal.lock().ended_numbers = ended_numbers.into();
        if !offered_numbers.is_empty() && check_set(&self.ledger, &offered_numbers).is_err() {
            let mut proposal = proposal.lock();
            if Arc::ptr_eq(&proposal.offered_numbers, &offered_numbers) {
                proposal.offered_numbers = Arc::default();
            }
        }

        let is_unchanged =
            |(account, asset, amount): &(_, _, _)| tables.get_available_amount(account, asset) == *amount;
        if std::mem::replace(&mut self.max_count, max_count) == max_count
            && due.iter().map(|open| &open.number).eq(&self.due_numbers)
            && self.balances.iter().all(is_unchanged)
        {
            return None;
        }
        self.due_numbers = due.iter().map(|open| open.number).collect();
        self.balances.clear();
        let get_balance = |account: &PublicKey, asset: &Asset| {
            let amount = tables.get_available_amount(account, asset);
            self.balances.push((*account, asset.clone(), amount));
            amount
        };
        let indexes = find_set(due.iter().copied(), get_balance, max_count);
        proposal.lock().found_numbers = Arc::new(indexes.iter().map(|&index| due[index].number).collect());
        Some(indexes.len())
    }
}

/// Takes the instructions of all senders in turn, so that one sender's backlog delays no other.
fn select_ended(ended: Vec<&OpenInstruction>) -> Vec<InstructionNumber> {
    let mut counts = HashMap::<&PublicKey, u32>::default();
    let mut ranked = Vec::from_iter(ended.into_iter().map(|open| {
        let count = counts.entry(&open.sender).and_modify(|count| *count += 1).or_default();
        // A hold locks funds until it is resolved.
        (!open.instruction.is_hold(), *count, open.number)
    }));
    if ranked.len() > MAX_ENDED_COUNT {
        ranked.select_nth_unstable(MAX_ENDED_COUNT);
    }
    ranked.into_iter().take(MAX_ENDED_COUNT).map(|entry| entry.2).collect()
}

/// Returns the final height at which all of `numbers` can settle together.
fn check_set(ledger: &LedgerReader, numbers: &[InstructionNumber]) -> Result<u64, SetError> {
    if !(1..=SHORT_SET_LENGTH).contains(&numbers.len()) {
        return Err(SetError::Length { length: numbers.len(), limit: SHORT_SET_LENGTH });
    }
    let (book, tables) = (ledger.read_book(), ledger.tables.read().clone());
    let (mut finder, mut seen_numbers, mut positions) =
        (ResultFinder::default(), HashSet::default(), NetPositions::default());
    for &number in numbers {
        let open = book.instructions.get(&number).ok_or(SetError::NotOpen(number))?;
        match finder.find_result(&tables, open, |time_ms| tables.final_time_ms > time_ms) {
            _ if !seen_numbers.insert(number) => return Err(SetError::Repeated(number)),
            Some(result @ InstructionResult::Settled) => positions.add_result(open, result),
            Some(_) => return Err(SetError::Ended(number)),
            None => return Err(SetError::NotDue(number)),
        }
    }
    positions.check_funds(&tables).map(|()| book.height)
}

impl LedgerReader {
    /// If `numbers` is a valid set in the final state, puts it before the solver's set, and returns the final height. It replaces
    /// an earlier offer.
    pub fn offer_settlement_set(&self, numbers: Vec<InstructionNumber>) -> Result<u64, SetError> {
        let height = check_set(self, &numbers)?;
        self.instruction_feed.proposal.lock().offered_numbers = numbers.into();
        Ok(height)
    }
}

//! What a node resolves when it leads. This is local policy, and runs outside the ledger's thread.

use std::sync::Arc;

use foldhash::HashSet;
use nilvara_netting::{SetLimits, arrange_set, find_settlement_set};
use nilvara_types::{Genesis, InstructionNumber, InstructionResult, MAX_SET_LENGTH};

use super::{
    InstructionChanges, NetPositions, OpenInstruction, ResultFinder, SetError, SettlementWindow,
    candidates::{Candidates, PositionKey},
    found_set::FoundSet,
    set::convert_instructions,
    windows::MAX_LEAD_MS,
};
use crate::{LedgerReader, tables::Tables};

/// A proposal lists the ended instructions for this many blocks, because it changes only once the first of them is final.
const ENDED_BLOCK_COUNT: usize = 16;
/// A window is urgent if it closes within this multiple of the solver's lag behind the block's ledger time.
const URGENT_LAG_FACTOR: u64 = 3;
/// The limit on a client's set, which a leader reads from the state even if it fails.
const MAX_OFFERED_COUNT: usize = 16_384;
/// The limit on the paying positions of the solver's set. A leader reads their balances even if the set fails.
const MAX_PAYER_COUNT: usize = 32_768;
/// While there is a proposal, signed transactions leave it this fraction of a payload.
const RESERVED_BYTES_DIVISOR: u64 = 8;

/// Returns the limit on a block's instructions that end without a settlement, which bounds the work of expiry: 32 per millisecond.
pub fn compute_max_ended_count(genesis: &Genesis) -> usize {
    (genesis.parameters.block_interval_ms.saturating_mul(32) as usize).clamp(8_192, MAX_SET_LENGTH / 2)
}

/// It is based on the final state, so the leader checks every number again.
#[derive(Clone, Default)]
pub struct Proposal {
    /// The set of a client.
    pub offered_numbers: Arc<Vec<InstructionNumber>>,
    pub found_set: Option<Arc<FoundSet>>,
    /// Posted, void and expired instructions, and those with replaced keys.
    pub ended_numbers: Arc<Vec<InstructionNumber>>,
    /// The ledger time of the solver's state.
    pub time_ms: u64,
    /// By deadline, those that have not started at `time_ms`.
    pub future_windows: Arc<Vec<SettlementWindow>>,
    /// With their heights, the blocks that the solver has not seen.
    pub later_blocks: Vec<(u64, Arc<InstructionChanges>)>,
}

impl Proposal {
    pub fn compute_reserved_bytes(&self, max_payload_bytes: u64) -> u64 {
        let is_empty = self.offered_numbers.is_empty() && self.found_set.is_none() && self.ended_numbers.is_empty();
        if is_empty { 0 } else { max_payload_bytes / RESERVED_BYTES_DIVISOR }
    }

    /// Yields the windows that contain `time_ms`, and that may close before the solver's set has their instruction.
    pub fn list_urgent_windows(&self, time_ms: u64) -> impl Iterator<Item = &SettlementWindow> {
        let horizon_ms = time_ms.saturating_add(time_ms.saturating_sub(self.time_ms).saturating_mul(URGENT_LAG_FACTOR));
        let known = self.future_windows.iter().take_while(move |window| window.deadline_ms <= horizon_ms);
        known.chain(self.later_blocks.iter().flat_map(|entry| &entry.1.new_windows)).filter(move |window| {
            window.not_before_ms <= time_ms && (time_ms..=horizon_ms).contains(&window.deadline_ms)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchReport {
    /// How many instructions the search has examined.
    pub candidate_count: usize,
    pub set_length: usize,
}

/// Keeps the proposal of a ledger current.
pub struct SetFinder {
    ledger: LedgerReader,
    height: Option<u64>,
    candidates: Candidates,
    /// Of the last result, before any limit. Every search covers their debits, because that result may not settle.
    feasible_payers: Vec<PositionKey>,
}

impl SetFinder {
    pub fn new(ledger: LedgerReader) -> Self {
        Self { ledger, height: None, candidates: Candidates::default(), feasible_payers: Vec::new() }
    }

    /// Returns `None` if the due instructions and their balances are unchanged.
    pub fn update_proposal(&mut self) -> Option<SearchReport> {
        let (book, feed) = (self.ledger.read_book(), self.ledger.instruction_feed.clone());
        let (height, previous_height) = (book.height, self.height.replace(book.height));
        if previous_height == Some(height) {
            return None;
        }
        let changes = book.take_changes(previous_height.is_none());
        drop(book);
        if changes.is_whole_book {
            self.candidates = Candidates::default();
            feed.proposal.lock().found_set = None;
        }
        let tables = self.ledger.tables.read().clone();
        self.candidates.apply_changes(&tables, changes.instructions, &changes.accounts);
        let Proposal { offered_numbers, mut found_set, .. } = feed.get_proposal();
        let ended_count = ENDED_BLOCK_COUNT * compute_max_ended_count(&self.ledger.genesis);
        let ended_numbers = Arc::new(self.candidates.list_ended().take(ended_count).collect());
        feed.proposal.lock().ended_numbers = ended_numbers;
        let max_deadline_ms = tables.final_time_ms.saturating_add(MAX_LEAD_MS);
        let windows = self.candidates.list_future_windows().take_while(|window| window.deadline_ms <= max_deadline_ms);
        let future_windows = Arc::new(windows.take(MAX_SET_LENGTH).collect());
        let is_offer_invalid = !offered_numbers.is_empty() && check_set(&self.ledger, &offered_numbers).is_err();
        let report = self.candidates.take_affected(&self.feasible_payers).map(|affected| {
            let set = self.find_set(&tables, &affected, found_set.as_deref());
            let report = SearchReport { candidate_count: affected.len(), set_length: set.instructions.len() };
            found_set = (report.set_length > 0).then(|| set.into());
            report
        });

        let mut proposal = feed.proposal.lock();
        if is_offer_invalid && Arc::ptr_eq(&proposal.offered_numbers, &offered_numbers) {
            proposal.offered_numbers = Arc::default();
        }
        proposal.later_blocks.retain(|entry| entry.0 > height);
        (proposal.time_ms, proposal.future_windows) = (tables.final_time_ms, future_windows);
        // The previous set is dropped after the lock.
        std::mem::swap(&mut proposal.found_set, &mut found_set);
        report
    }

    fn find_set(
        &mut self,
        tables: &Tables,
        affected: &[Arc<OpenInstruction>],
        previous: Option<&FoundSet>,
    ) -> FoundSet {
        let mut feasible = self.select_feasible(affected);
        self.feasible_payers = Vec::from_iter(list_payers(&feasible));
        // After some parts of a set, a new search can fail to find the rest.
        let rest = previous.iter().flat_map(|set| &set.instructions).filter(|entry| self.candidates.is_due(entry.0));
        if rest.clone().count() > feasible.len() {
            let mut positions = NetPositions::default();
            rest.clone().for_each(|(_, open)| positions.add_result(open, InstructionResult::Settled));
            if positions.check_funds(tables).is_ok() {
                feasible = rest.map(|(_, open)| open.clone()).collect();
                self.feasible_payers.extend(list_payers(&feasible));
            }
        }
        let limits = SetLimits { max_count: MAX_SET_LENGTH, max_payer_count: MAX_PAYER_COUNT };
        let indexes = arrange_set(
            &convert_instructions(feasible.iter().map(Arc::as_ref)),
            |account, asset| self.candidates.get_available_amount(account, asset),
            limits,
        );
        FoundSet::new(&Vec::from_iter(indexes.into_iter().map(|index| &feasible[index as usize])))
    }

    fn select_feasible(&self, due: &[Arc<OpenInstruction>]) -> Vec<Arc<OpenInstruction>> {
        let instructions = convert_instructions(due.iter().map(Arc::as_ref));
        let indexes = find_settlement_set(
            &instructions,
            |account, asset| self.candidates.get_available_amount(account, asset),
            None,
        );
        indexes.into_iter().map(|index| due[index].clone()).collect()
    }
}

fn list_payers(instructions: &[Arc<OpenInstruction>]) -> impl Iterator<Item = PositionKey> {
    let legs = instructions.iter().flat_map(|open| open.list_legs());
    HashSet::from_iter(legs.map(|leg| (leg.payer, leg.asset)))
        .into_iter()
        .map(|(account, asset)| (*account, asset.clone()))
}

/// Returns the final height at which all of `numbers` can settle together.
fn check_set(ledger: &LedgerReader, numbers: &[InstructionNumber]) -> Result<u64, SetError> {
    if !(1..=MAX_OFFERED_COUNT).contains(&numbers.len()) {
        return Err(SetError::Length { length: numbers.len(), limit: MAX_OFFERED_COUNT });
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

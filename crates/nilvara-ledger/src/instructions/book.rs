//! A copy in memory of the final state's open instructions. The ledger's thread only queues the changes, and readers apply them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashMap;
use nilvara_state::Record;
use nilvara_types::{Amount, Asset, InstructionNumber, PaymentId, PublicKey};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{InstructionReader, OpenInstruction, Proposal, ResolvedGroup};
use crate::{
    AccountState, LedgerReader,
    records::{
        INSTRUCTION, INSTRUCTION_GROUP_LENGTH, RESOLVED, create_instruction_key, decode_instruction_number,
        decode_value,
    },
    state::Delta,
};

/// Beyond this, the next reader scans the state instead.
const MAX_CHANGE_COUNT: usize = 1 << 21;

/// The final records that have changed since the book's last update.
struct Changes {
    records: Vec<Record>,
    height: u64,
}

/// What the ledger's thread shares with the solver and the API.
#[derive(Default)]
pub struct InstructionFeed {
    /// `None` while the book must be loaded from the state.
    changes: Mutex<Option<Changes>>,
    book: RwLock<InstructionBook>,
    pub(super) proposal: Mutex<Proposal>,
}

impl InstructionFeed {
    /// Call it once the final state has `delta`.
    pub fn record_block(&self, height: u64, delta: &Delta) {
        let mut changes = self.changes.lock();
        let Some(Changes { records, height: last_height }) = &mut *changes else { return };
        if delta.parent_globals.instructions.open_count > 0 || delta.globals.instructions.open_count > 0 {
            let new_records = delta.changes.iter().flat_map(|list| &list.changes).map(|change| &change.new);
            let first_index = records.len();
            records.extend(new_records.filter(|record| matches!(record.kind(), INSTRUCTION | RESOLVED)).cloned());
            // An instruction that the block has queued or marked, and then resolved, must end up absent.
            records[first_index..].sort_by_key(Record::kind);
        }
        *last_height = height;
        changes.take_if(|changes| changes.records.len() > MAX_CHANGE_COUNT);
    }

    /// Call it once a snapshot has replaced the final state.
    pub fn record_replacement(&self) {
        *self.changes.lock() = None;
    }

    pub fn get_proposal(&self) -> Proposal {
        self.proposal.lock().clone()
    }
}

#[derive(Default)]
pub struct InstructionBook {
    pub(super) height: u64,
    pub(super) instructions: BTreeMap<InstructionNumber, Arc<OpenInstruction>>,
    numbers_by_party: HashMap<PublicKey, BTreeSet<InstructionNumber>>,
}

impl InstructionBook {
    fn apply_record(&mut self, record: &Record) {
        let number = decode_instruction_number(record);
        if record.kind() == RESOLVED {
            let resolved = decode_value::<ResolvedGroup>(record).unwrap_or_default();
            resolved.list_numbers(number / INSTRUCTION_GROUP_LENGTH).for_each(|number| self.remove_instruction(number));
        } else if let Some(open) = decode_value::<OpenInstruction>(record) {
            for party in list_parties(&open) {
                self.numbers_by_party.entry(party).or_default().insert(number);
            }
            self.instructions.insert(number, open.into());
        } else {
            self.remove_instruction(number);
        }
    }

    fn remove_instruction(&mut self, number: InstructionNumber) {
        for party in self.instructions.remove(&number).iter().flat_map(|open| list_parties(open)) {
            if self
                .numbers_by_party
                .get_mut(&party)
                .is_some_and(|numbers| numbers.remove(&number) && numbers.is_empty())
            {
                self.numbers_by_party.remove(&party);
            }
        }
    }
}

fn list_parties(open: &OpenInstruction) -> [PublicKey; 2] {
    [open.sender, *open.instruction.get_counterparty()]
}

/// Selects some of an account's instructions.
#[derive(Clone, Copy, Debug)]
pub struct InstructionFilter {
    /// This and the next field also restrict the totals.
    pub max_deadline_ms: u64,
    /// The sender and the id of the only instruction.
    pub payment: Option<(PublicKey, PaymentId)>,
    pub first_number: InstructionNumber,
    pub max_count: usize,
}

/// The sums of an account's instructions in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InstructionTotals {
    /// Of all its holds, whatever the filter.
    pub held: Amount,
    pub available: Amount,
    /// This and the next field leave out holds, void instructions and other senders' transfers.
    pub outgoing: u128,
    pub incoming: u128,
    /// The earliest of the outgoing legs.
    pub deadline_ms: Option<u64>,
}

/// The open instructions in which one account is a party, after the final block at `final_height`.
#[derive(Clone, Debug, Default)]
pub struct AccountInstructions {
    pub final_height: u64,
    /// Includes those outside `instructions`.
    pub instruction_count: u64,
    pub totals: BTreeMap<Asset, InstructionTotals>,
    pub instructions: Vec<Arc<OpenInstruction>>,
    pub next_number: Option<InstructionNumber>,
}

impl LedgerReader {
    /// Updates the book to the last block that the ledger's thread has reported. May read the disk.
    pub(super) fn read_book(&self) -> RwLockReadGuard<'_, InstructionBook> {
        let feed = &self.instruction_feed;
        let mut book = feed.book.write();
        loop {
            let mut changes = feed.changes.lock();
            if let Some(Changes { records, height }) = &mut *changes {
                let records = std::mem::take(records);
                book.height = *height;
                drop(changes);
                records.iter().for_each(|record| book.apply_record(record));
                return RwLockWriteGuard::downgrade(book);
            }
            // The scan may see parts of later blocks, whose changes the next iteration repeats.
            let tables = self.tables.read().clone();
            *changes = Some(Changes { records: Vec::new(), height: tables.final_height });
            drop(changes);
            *book = InstructionBook::default();
            let counts = tables.globals.instructions;
            let mut found_count = 0;
            for group in (0..counts.next_number.div_ceil(INSTRUCTION_GROUP_LENGTH)).rev() {
                if found_count == counts.open_count {
                    break;
                }
                let first_number = group * INSTRUCTION_GROUP_LENGTH;
                let resolved = tables.read_resolved_group(first_number);
                for record in tables.records.scan_group(&create_instruction_key(first_number)) {
                    let number = decode_instruction_number(&record);
                    if !resolved.contains(number) {
                        found_count += u64::from(number < counts.next_number);
                        book.apply_record(&record);
                    }
                }
            }
        }
    }

    /// Takes time in proportion to all open instructions of `account`.
    pub fn list_instructions(&self, account: &PublicKey, filter: InstructionFilter) -> AccountInstructions {
        let (book, state) = loop {
            let (book, state) = (self.read_book(), self.get_account(account));
            if book.height == state.final_height {
                break (book, state);
            }
            drop(book);
            std::thread::yield_now();
        };
        let mut list = AccountInstructions { final_height: book.height, ..AccountInstructions::default() };
        for open in book.numbers_by_party.get(account).into_iter().flatten().map(|number| &book.instructions[number]) {
            if let Some(leg) = open.find_held_leg().filter(|leg| leg.payer == account) {
                list.totals.entry(leg.asset.clone()).or_default().held += leg.amount;
            }
            if open.deadline_ms <= filter.max_deadline_ms
                && filter.payment.is_none_or(|payment| payment == (open.sender, open.payment_id))
            {
                list.add_instruction(account, open, filter);
            }
        }
        for (asset, totals) in &mut list.totals {
            totals.available = compute_unreserved_amount(account, &state, asset) - totals.held;
        }
        list
    }
}

impl AccountInstructions {
    fn add_instruction(&mut self, account: &PublicKey, open: &Arc<OpenInstruction>, filter: InstructionFilter) {
        self.instruction_count += 1;
        if self.instructions.len() == filter.max_count {
            self.next_number.get_or_insert(open.number);
        } else if open.number >= filter.first_number {
            self.instructions.push(open.clone());
        }
        // Anyone can queue an unfunded transfer to the account, which must not lower what it pays in.
        let is_signed = open.sender == *account || open.instruction.find_trade().is_some();
        for leg in open.list_legs().filter(|_| is_signed && !open.instruction.is_hold() && !open.is_decided()) {
            let totals = self.totals.entry(leg.asset.clone()).or_default();
            if leg.payer == account {
                totals.outgoing += u128::from(leg.amount);
                totals.deadline_ms = Some(totals.deadline_ms.unwrap_or(u64::MAX).min(open.deadline_ms));
            }
            if leg.payee == account {
                totals.incoming += u128::from(leg.amount);
            }
        }
    }
}

/// Returns the available amount before holds.
fn compute_unreserved_amount(account: &PublicKey, state: &AccountState, asset: &Asset) -> Amount {
    fn find_amount<K: Ord>(amounts: &[(K, Amount)], key: &K) -> Amount {
        amounts.binary_search_by(|entry| entry.0.cmp(key)).map_or(0, |index| amounts[index].1)
    }
    match asset {
        Asset::Genesis(id) if *asset == Asset::NATIVE => find_amount(&state.balances, id).saturating_sub(state.reserve),
        Asset::Genesis(id) => find_amount(&state.balances, id),
        Asset::Issued(currency) if asset.is_issued_by(account) => Amount::MAX - find_amount(&state.supplies, currency),
        Asset::Issued(currency) => find_amount(&state.issued_balances, currency),
    }
}

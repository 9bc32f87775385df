//! A copy in memory of the final state's open instructions. The ledger's thread only queues the changes, and readers apply them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use nilvara_state::{ChangeList, Record, RecordView};
use nilvara_types::{Amount, Asset, InstructionNumber, InstructionResult, PaymentId, PublicKey};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{InstructionReader, OpenInstruction, Proposal, ResolvedGroup, ResultFinder};
use crate::{
    AccountState, LedgerReader,
    records::{
        ACCOUNT, INSTRUCTION, INSTRUCTION_GROUP_LENGTH, POLICY_CHANGE, RESOLVED, create_instruction_key,
        decode_instruction_number, decode_value,
    },
    state::Delta,
    tables::Tables,
};

/// Beyond this, the next reader scans the state instead.
const MAX_CHANGE_COUNT: usize = 1 << 21;
/// A scan of the whole state is assumed to read this many records in the time of a look-up of one group.
const RECORDS_PER_LOOKUP: u64 = 32;
/// Such a scan also reads the window of payment ids, which no counter covers.
const MIN_RECENT_GROUP_COUNT: u64 = 65_536;

/// The final records that have changed since the book's last update.
#[derive(Default)]
struct Changes {
    lists: Vec<Arc<ChangeList>>,
    change_count: usize,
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
        let Some(Changes { lists, change_count, height: last_height }) = &mut *changes else { return };
        if delta.parent_globals.instructions.open_count > 0 || delta.globals.instructions.open_count > 0 {
            lists.extend_from_slice(&delta.changes);
            *change_count += delta.changes.iter().map(|list| list.count_changes()).sum::<usize>();
            self.proposal.lock().later_blocks.push((height, delta.instruction_changes.clone()));
        }
        *last_height = height;
        changes.take_if(|changes| changes.change_count > MAX_CHANGE_COUNT);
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
    /// What has changed since [`Self::take_changes`]. `None` before its first call.
    log: Mutex<Option<ChangeLog>>,
}

#[derive(Default)]
struct ChangeLog {
    numbers: Vec<InstructionNumber>,
    accounts: HashSet<PublicKey>,
    accounts_with_new_keys: HashSet<PublicKey>,
}

pub(super) struct BookChanges {
    /// Whether `instructions` replaces all that earlier calls have returned.
    pub is_whole_book: bool,
    /// Those whose result may have changed, with `None` if it is no longer open.
    pub instructions: Vec<(InstructionNumber, Option<Arc<OpenInstruction>>)>,
    /// The parties whose balances may have changed.
    pub accounts: HashSet<PublicKey>,
}

impl InstructionBook {
    /// Only one reader can follow the changes.
    pub(super) fn take_changes(&self, is_first_call: bool) -> BookChanges {
        let Some(log) = self.log.lock().replace(ChangeLog::default()).filter(|_| !is_first_call) else {
            let instructions = self.instructions.iter().map(|(&number, open)| (number, Some(open.clone()))).collect();
            return BookChanges { is_whole_book: true, instructions, accounts: HashSet::default() };
        };
        let party_numbers = log.accounts_with_new_keys.iter().filter_map(|account| self.numbers_by_party.get(account));
        let numbers = log.numbers.iter().chain(party_numbers.flatten());
        let instructions = numbers.map(|number| (*number, self.instructions.get(number).cloned())).collect();
        BookChanges { is_whole_book: false, instructions, accounts: log.accounts }
    }

    fn apply_changes(&mut self, list: &ChangeList) {
        let is_relevant =
            |record: &RecordView| matches!(record.kind(), ACCOUNT | INSTRUCTION | POLICY_CHANGE | RESOLVED);
        let mut records = Vec::from_iter(list.list_new_records().filter(is_relevant));
        // An instruction that the block has queued or marked, and then resolved, must end up absent.
        records.sort_by_key(|record| record.kind());
        for record in records {
            if matches!(record.kind(), INSTRUCTION | RESOLVED) {
                self.apply_record(&record.to_record());
            } else if let Some(log) = self.log.get_mut() {
                let account = PublicKey(record.identifier().try_into().expect("the group is an address"));
                let accounts =
                    if record.kind() == ACCOUNT { &mut log.accounts } else { &mut log.accounts_with_new_keys };
                accounts.extend(self.numbers_by_party.contains_key(&account).then_some(account));
            }
        }
    }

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
            self.log.get_mut().iter_mut().for_each(|log| log.numbers.push(number));
        } else {
            self.remove_instruction(number);
        }
    }

    fn remove_instruction(&mut self, number: InstructionNumber) {
        let Some(open) = self.instructions.remove(&number) else { return };
        self.log.get_mut().iter_mut().for_each(|log| log.numbers.push(number));
        for party in list_parties(&open) {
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

/// Reads the groups of numbers from the latest down to the oldest open instruction. If a very old one makes that slower than a scan of
/// the whole state, that finds the other groups.
fn list_open_records(tables: &Tables) -> impl Iterator<Item = Record> {
    let counts = tables.globals.instructions;
    let record_count = tables.globals.counts.estimate_cell_count() as u64 + 2 * counts.open_count;
    let group_count = counts.next_number.div_ceil(INSTRUCTION_GROUP_LENGTH);
    let first_recent_group = group_count.saturating_sub(MIN_RECENT_GROUP_COUNT + record_count / RECORDS_PER_LOOKUP);
    let scan_earlier_groups = move || {
        let records = tables.records.scan_all(record_count).filter(|record| record.kind() == INSTRUCTION);
        let groups = records.map(|record| decode_instruction_number(&record) / INSTRUCTION_GROUP_LENGTH);
        BTreeSet::from_iter(groups.filter(|&group| group < first_recent_group))
    };
    let earlier_groups = std::iter::once_with(scan_earlier_groups).take(usize::from(first_recent_group > 0)).flatten();
    let (mut groups, mut found_count) = ((first_recent_group..group_count).rev().chain(earlier_groups), 0);
    let read_next_group = move || {
        let first_number = (found_count < counts.open_count).then(|| groups.next())?? * INSTRUCTION_GROUP_LENGTH;
        let resolved = tables.read_resolved_group(first_number);
        let mut records = tables.records.scan_group(&create_instruction_key(first_number));
        records.retain(|record| !resolved.contains(decode_instruction_number(record)));
        found_count +=
            records.iter().filter(|record| decode_instruction_number(record) < counts.next_number).count() as u64;
        Some(records)
    };
    std::iter::from_fn(read_next_group).flatten()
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
    /// Whether the totals are omitted, and the count covers only the page.
    pub is_page_only: bool,
}

/// The sums of an account's instructions in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InstructionTotals {
    /// Of all its holds, whatever the filter.
    pub held: Amount,
    pub available: Amount,
    /// This and the next field leave out holds, other senders' transfers, and what can no longer settle.
    pub outgoing: u128,
    pub incoming: u128,
    /// The largest shortfall if each instruction settles as soon as it may. A counterparty can depend on that, so a later
    /// credit offsets no earlier debit.
    pub pay_in: u128,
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
            if let Some(pending) = &mut *changes {
                book.height = pending.height;
                let lists = std::mem::replace(pending, Changes { height: book.height, ..Changes::default() }).lists;
                drop(changes);
                lists.iter().for_each(|list| book.apply_changes(list));
                return RwLockWriteGuard::downgrade(book);
            }
            // The scan may see parts of later blocks, whose changes the next iteration repeats.
            let tables = self.tables.read().clone();
            *changes = Some(Changes { height: tables.final_height, ..Changes::default() });
            drop(changes);
            *book = InstructionBook::default();
            list_open_records(&tables).for_each(|record| book.apply_record(&record));
        }
    }

    /// The totals take time in proportion to all open instructions of `account`.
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
        let (tables, mut finder, mut net_debits) =
            (self.tables.read().clone(), ResultFinder::default(), NetDebits::new());
        let first_number = if filter.is_page_only { filter.first_number } else { 0 };
        let numbers = book.numbers_by_party.get(account).into_iter().flat_map(|numbers| numbers.range(first_number..));
        for open in numbers.map(|number| &book.instructions[number]) {
            if filter.is_page_only && list.next_number.is_some() {
                break;
            }
            if let Some(leg) = open.find_held_leg().filter(|leg| leg.payer == account) {
                list.totals.entry(leg.asset.clone()).or_default().held += leg.amount;
            }
            if open.deadline_ms <= filter.max_deadline_ms
                && filter.payment.is_none_or(|payment| payment == (open.sender, open.payment_id))
            {
                list.add_instruction(open, filter);
                // Anyone can queue an unfunded transfer to the account, which must not lower what it pays in.
                let is_signed = open.sender == *account || open.instruction.find_trade().is_some();
                if filter.is_page_only || !is_signed || open.instruction.is_hold() {
                    continue;
                }
                match finder.find_result(&tables, open, |time_ms| tables.final_time_ms > time_ms) {
                    Some(InstructionResult::Settled) => list.add_legs(account, open, 0, &mut net_debits),
                    None => list.add_legs(account, open, open.instruction.not_before_ms, &mut net_debits),
                    Some(_) => {}
                }
            }
        }
        if filter.is_page_only {
            (list.totals, list.instruction_count) = (BTreeMap::new(), list.instructions.len() as u64);
        }
        for (asset, totals) in &mut list.totals {
            totals.available = compute_unreserved_amount(account, &state, asset) - totals.held;
            let mut shortfall = -i128::from(totals.available);
            for net_debit in net_debits.get(asset).into_iter().flat_map(BTreeMap::values) {
                shortfall += net_debit;
                totals.pay_in = totals.pay_in.max(shortfall.try_into().unwrap_or(0));
            }
        }
        list
    }
}

/// An account's debits less its credits, by asset and by the time from which they can settle, which is 0 for those that are due.
type NetDebits = BTreeMap<Asset, BTreeMap<u64, i128>>;

impl AccountInstructions {
    fn add_instruction(&mut self, open: &Arc<OpenInstruction>, filter: InstructionFilter) {
        self.instruction_count += 1;
        if self.instructions.len() == filter.max_count {
            self.next_number.get_or_insert(open.number);
        } else if open.number >= filter.first_number {
            self.instructions.push(open.clone());
        }
    }

    fn add_legs(&mut self, account: &PublicKey, open: &OpenInstruction, due_time_ms: u64, net_debits: &mut NetDebits) {
        for leg in open.list_legs() {
            let totals = self.totals.entry(leg.asset.clone()).or_default();
            let net_debit = net_debits.entry(leg.asset.clone()).or_default().entry(due_time_ms).or_default();
            if leg.payer == account {
                *net_debit += i128::from(leg.amount);
                totals.outgoing += u128::from(leg.amount);
                totals.deadline_ms = Some(totals.deadline_ms.unwrap_or(u64::MAX).min(open.deadline_ms));
            }
            if leg.payee == account {
                *net_debit -= i128::from(leg.amount);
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

#[cfg(test)]
mod tests {
    use nilvara_state::{Change, MemoryBackend};
    use nilvara_types::*;

    use super::*;
    use crate::{
        instructions::{InstructionCounts, Mark},
        state::{InitialState, State},
    };

    #[test]
    fn a_very_old_instruction_is_found_without_a_lookup_of_every_later_group() {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let initial = InitialState::from_genesis(&genesis, Arc::new(Vec::new()), &MemoryBackend::default()).unwrap();
        let mut state = State::new(initial, genesis.build_block().header()).unwrap();
        let (numbers, sender) = ([5, 1 << 30, 1 << 50], PublicKey([1; 32]));
        let changes = numbers.map(|number| {
            let transfer = Transfer { recipient: sender, asset: Asset::NATIVE, amount: 1, reference: String::new() };
            let open = OpenInstruction {
                number,
                sender,
                payment_id: PaymentId([0; 16]),
                height: 0,
                deadline_ms: u64::MAX,
                instruction: Instruction { not_before_ms: 0, terms: Terms::Transfer(transfer) },
                depositor: sender,
                deposit: 0,
                mark: Mark::None,
            };
            let key = create_instruction_key(number);
            Change { old: Record::new(&key, &[]), new: Record::new(&key, &encode(&open)) }
        });
        state.records.apply_changes(&[ChangeList::new(changes.into())], |publish| publish());
        let counts = InstructionCounts { next_number: numbers[2] + 1, open_count: 3, first_resolved_group: None };
        state.tables.write().globals.instructions = counts;
        let found = BTreeSet::from_iter(
            list_open_records(&state.tables.read()).map(|record| decode_instruction_number(&record)),
        );
        assert_eq!(found, numbers.into());
    }
}

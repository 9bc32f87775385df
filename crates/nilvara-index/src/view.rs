//! Reads of one account.

use std::{
    io,
    num::NonZeroUsize,
    ops::RangeInclusive,
    rc::Rc,
    sync::{Arc, atomic::Ordering},
};

use foldhash::HashMap;
use itertools::Itertools;
use lru::LruCache;
use nilvara_api::ActionKind;
use nilvara_storage::{BlockSummary, StoreReader};
use nilvara_types::{Action, Amount, ContentHash, InstructionResult, Outcome, PaymentId, PublicKey, TransactionId};
use rangemap::RangeSet;

use crate::{
    IndexError, Location, Result,
    absence_cache::AbsenceCache,
    keys::{ANY_FINGERPRINT, AccountHash, Fingerprint, Item, Key, KeyHasher},
    manifest::AccountMark,
    record::{Record, StoredRecord, find_legacy_item},
    table::{Table, scan_tables},
};

/// The payments of a request usually share a few transactions.
const CACHED_RECORD_COUNT: NonZeroUsize = NonZeroUsize::new(64).expect("64 is not zero");

/// One outcome of a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeEntry {
    pub location: Location,
    pub transaction_id: TransactionId,
    pub payment_index: u8,
    pub outcome: Outcome,
    pub action: ActionKind,
    pub content_hash: ContentHash,
    /// What a hold has paid.
    pub posted_amount: Option<Amount>,
    /// For the resolution of an instruction, the transaction that has queued it.
    pub queuing_id: Option<TransactionId>,
    /// For a settlement or a cancellation, the last later height at which a block has queued, rejected or directly settled the id.
    pub reuse_height: Option<u64>,
    /// For a cancellation, whether the id's previous outcome is a rejection.
    pub follows_rejection: bool,
    /// See [`nilvara_types::Batch::is_last_attempt`]. A resolution has that of the transaction that has queued it.
    pub is_last_attempt: bool,
}

/// An immutable state of the index, as it concerns one account.
#[derive(Clone)]
pub struct AccountView {
    pub(crate) account: PublicKey,
    pub(crate) hasher: KeyHasher,
    pub(crate) tables: Arc<Vec<Arc<Table>>>,
    pub(crate) height: u64,
    pub(crate) covered_heights: RangeSet<u64>,
    pub(crate) mark: AccountMark,
    /// Whether the index never drops the account.
    pub(crate) is_retained: bool,
    pub(crate) discard_count: u64,
    pub(crate) generation: u64,
    pub(crate) absences: Arc<AbsenceCache>,
}

impl AccountView {
    pub fn account(&self) -> PublicKey {
        self.account
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the highest of `heights` at which the view may lack a batch of the account.
    pub fn find_batch_gap(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        self.find_gap(heights, self.mark.batch_height)
    }

    /// Like [`Self::find_batch_gap`], for its plain transactions.
    pub fn find_plain_gap(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        self.find_gap(heights, self.mark.plain_height)
    }

    fn find_gap(&self, heights: RangeInclusive<u64>, marked_height: u64) -> Option<u64> {
        let heights = (marked_height + 1).max(*heights.start())..heights.end() + 1;
        (!heights.is_empty()).then(|| self.covered_heights.gaps(&heights).last()).flatten().map(|gap| gap.end - 1)
    }

    /// The reader sees nothing above `last_height`. Without a `store`, it fails for a transaction that the index has not copied.
    pub fn create_reader<'a>(&'a self, store: Option<&'a StoreReader>, last_height: u64) -> AccountReader<'a> {
        let (account_hash, records) = (self.hasher.hash_account(&self.account), LruCache::new(CACHED_RECORD_COUNT));
        AccountReader {
            view: self,
            store,
            account_hash,
            last_height,
            first_readable_height: 0,
            records,
            summaries: HashMap::default(),
        }
    }

    /// Returns the value of the entry with `key`.
    fn read_value(&self, key: Key) -> Result<Option<Vec<u8>>> {
        let height = key.location().height;
        let mut value: Option<Vec<u8>> = None;
        for table in
            self.tables.iter().filter(|table| (table.info.first_height..=table.info.last_height).contains(&height))
        {
            let mut cursor = table.create_cursor();
            cursor.seek_key(key)?;
            if cursor.key == Some(key)
                && value
                    .as_ref()
                    .is_none_or(|value| StoredRecord::rank_value(value) < StoredRecord::rank_value(cursor.value()))
            {
                value = Some(cursor.value().into());
            }
        }
        Ok(value)
    }
}

/// Its methods block.
pub struct AccountReader<'a> {
    view: &'a AccountView,
    store: Option<&'a StoreReader>,
    account_hash: AccountHash,
    last_height: u64,
    /// The blocks below this height count as missing, so that no read waits for them.
    pub first_readable_height: u64,
    /// `None` for a transaction of another account with the same hash.
    records: LruCache<Location, Option<Rc<Record>>>,
    summaries: HashMap<u64, Option<BlockSummary>>,
}

impl AccountReader<'_> {
    /// Returns the candidates for each of `items`, ascending.
    pub(crate) fn find_keys<'i>(&self, items: impl Iterator<Item = Item<'i>>) -> Result<Vec<Vec<Key>>> {
        let (prefixes, fingerprints): (Vec<_>, Vec<_>) =
            items.map(|item| self.view.hasher.hash_item(self.account_hash, &item)).unzip();
        let AccountView { tables, generation, absences, .. } = self.view;
        let mut prefixes: Vec<(_, usize)> = prefixes.into_iter().zip(0..).collect();
        prefixes.sort_unstable();
        let first_generations = absences.list_first_generations(prefixes.iter().map(|entry| entry.0), *generation);
        let mut lists = vec![Vec::new(); prefixes.len()];
        for table in tables.iter() {
            let (mut cursor, table_generation) = (table.create_cursor(), table.generation.load(Ordering::SeqCst));
            let searches = prefixes.iter().zip(&first_generations).filter(|entry| *entry.1 <= table_generation);
            table.prefetch_summaries(searches.clone().map(|((prefix, _), _)| *prefix));
            for (&(prefix, index), _) in searches {
                cursor.collect_keys(prefix, &mut lists[index])?;
            }
        }
        absences.record_absences(
            prefixes.iter().filter(|entry| lists[entry.1].is_empty()).map(|entry| entry.0),
            *generation,
        );
        let select_keys = |(mut entries, expected): (Vec<(Key, Fingerprint)>, Fingerprint)| {
            entries.retain(|(key, fingerprint)| {
                [expected, ANY_FINGERPRINT].contains(fingerprint) && key.location().height <= self.last_height
            });
            entries.into_iter().map(|entry| entry.0).sorted_unstable().dedup().collect()
        };
        Ok(lists.into_iter().zip(fingerprints).map(select_keys).collect())
    }

    /// Returns `None` if the transaction is of another account, or forged.
    fn decode_record(&self, location: Location, value: &[u8]) -> Result<Option<Record>> {
        if StoredRecord::is_outline(value) {
            return Ok(None);
        }
        let create_error = || io::Error::other(format!("the transaction at {location:?} is missing or malformed"));
        let record = match borsh::from_slice(value).map_err(|_| create_error())? {
            StoredRecord::BatchPointer | StoredRecord::PlainPointer(_) => {
                let Location { height, transaction_index: index } = location;
                let store = self.store.filter(|_| height >= self.first_readable_height);
                let lookup = store.map(|store| store.read_transactions(height, index..index + 1)).transpose()?;
                let mut found =
                    lookup.and_then(|lookup| lookup.into_option()).ok_or(IndexError::MissingBlock(height))?;
                found.pop().map(|(transaction, rejections)| Record { location, transaction, rejections })
            }
            stored => Record::from_stored(location, stored),
        };
        Ok(Some(record.ok_or_else(create_error)?).filter(|record| *record.transaction.sender() == self.view.account))
    }

    pub(crate) fn read_record(&mut self, location: Location) -> Result<Option<Rc<Record>>> {
        if let Some(cached) = self.records.get(&location) {
            return Ok(cached.clone());
        }
        let value = self.view.read_value(self.account_hash.get_record_prefix().build_key(false, location))?;
        let record = self.decode_record(location, &value.unwrap_or_default())?;
        let cached = record.map(Rc::new);
        self.records.put(location, cached.clone());
        Ok(cached)
    }

    /// Returns what `select_entry` finds in the first possible transaction of `keys`.
    fn find_entry<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k Key>,
        select_entry: impl Fn(&Record) -> Option<OutcomeEntry>,
    ) -> Result<Option<OutcomeEntry>> {
        for key in keys {
            let entry = self.read_record(key.location())?.and_then(|record| select_entry(&record));
            if entry.is_some_and(|entry| entry.outcome.is_terminal() != key.is_rejection()) {
                return Ok(entry);
            }
        }
        Ok(None)
    }

    /// Returns for each of `ids` its first settlement or cancellation in a batch, and otherwise its latest outcome.
    pub fn find_outcomes(&mut self, ids: &[PaymentId]) -> Result<Vec<Option<OutcomeEntry>>> {
        let lists = self.find_keys(ids.iter().map(Item::Payment))?;
        let mut find_outcome = |id: &PaymentId, keys: &[Key]| -> Result<_> {
            let (terminal_keys, other_keys) = keys.split_at(keys.partition_point(|key| !key.is_rejection()));
            let read_outcome = |record: &Record| {
                let payments = &record.transaction.as_batch()?.payments;
                let payment_index = payments.iter().position(|payment| payment.id == *id)?;
                let rejection =
                    record.rejections.iter().find(|entry| usize::from(entry.payment_index) == payment_index);
                let action = &payments[payment_index].action;
                let outcome = Outcome::from_result(action, rejection.map(|rejection| rejection.reason))?;
                Some(create_outcome(record, payment_index as u8, outcome, action))
            };
            let keys = terminal_keys.iter().chain(other_keys.iter().rev());
            let Some(mut entry) = self.find_entry(keys, read_outcome)? else { return Ok(None) };
            let earlier_keys = other_keys.iter().rev().filter(|key| key.location() < entry.location);
            // The next outcome of an open instruction is its resolution.
            if is_instruction(entry.action) && entry.outcome != Outcome::Queued {
                let queuing = match self.find_entry(earlier_keys, read_outcome) {
                    // An unreadable earlier block must not hide the end of a transfer that no client signs again.
                    Err(_) if entry.action != ActionKind::Trade && entry.outcome.is_terminal() => None,
                    result => result?.filter(|found| found.outcome == Outcome::Queued),
                };
                entry.queuing_id = queuing.map(|found| found.transaction_id);
                entry.is_last_attempt |= queuing.is_some_and(|found| found.is_last_attempt);
            } else if entry.action == ActionKind::Cancel && entry.outcome == Outcome::Cancelled {
                // An unreadable earlier block must not hide the cancellation.
                let previous = self.find_entry(earlier_keys, read_outcome).ok().flatten();
                entry.follows_rejection = previous.is_some_and(|found| found.outcome != Outcome::Queued);
            }
            let later_keys = other_keys.iter().rev().take_while(|key| key.location() > entry.location);
            let reuse = self.find_entry(later_keys, read_outcome)?;
            // A resolution belongs to the block that has queued it, and an instruction can be cancelled twice.
            let is_new_settlement =
                |found: &OutcomeEntry| found.outcome == Outcome::Settled && !is_instruction(found.action);
            let later_keys = terminal_keys.iter().rev().take_while(|key| key.location() > entry.location);
            let settlement = self.find_entry(later_keys, |record| read_outcome(record).filter(is_new_settlement))?;
            entry.reuse_height = reuse.into_iter().chain(settlement).map(|found| found.location.height).max();
            Ok(Some(entry))
        };
        // In the order of their transactions, so that each is decoded once.
        let get_first_read =
            |keys: &[Key]| keys.first().filter(|key| !key.is_rejection()).or(keys.last()).map(|key| key.location());
        let mut entries = vec![None; ids.len()];
        for index in (0..ids.len()).sorted_by_key(|&index| get_first_read(&lists[index])) {
            entries[index] = find_outcome(&ids[index], &lists[index])?;
        }
        Ok(entries)
    }

    /// Returns for each of `ids` the settlement of a plain transaction with the idempotency key behind it.
    pub fn find_legacy_outcomes(&mut self, ids: &[PaymentId]) -> Result<Vec<Option<OutcomeEntry>>> {
        let lists = self.find_keys(ids.iter().map(Item::from_legacy_id))?;
        let find_outcome = |(id, keys): (&PaymentId, Vec<Key>)| {
            self.find_entry(keys.iter(), |record| {
                let (_, transfer) =
                    find_legacy_item(record.get_result()).filter(|found| found.0 == Item::from_legacy_id(id))?;
                Some(create_outcome(record, 0, Outcome::Settled, &Action::Transfer(transfer?.clone())))
            })
        };
        ids.iter().zip(lists).map(find_outcome).collect()
    }

    /// Returns the lanes in which an earlier release has cancelled a payment from `first_height` on, ascending.
    pub fn list_cancelled_lanes(&mut self, first_height: u64) -> Result<Vec<u16>> {
        let (keys, mut lanes) = (self.find_keys([Item::LegacyCancellation].into_iter())?.remove(0), Vec::new());
        for location in keys.into_iter().map(Key::location).filter(|location| location.height >= first_height) {
            let Some(record) = self.read_record(location)? else { continue };
            if let Some((Item::LegacyCancellation, _)) = find_legacy_item(record.get_result()) {
                lanes.extend(record.transaction.as_plain().map(|plain| plain.body.lane));
            }
        }
        lanes.sort_unstable();
        lanes.dedup();
        Ok(lanes)
    }

    /// Returns `None` if a peer has supplied the transactions at `height`, and the store lacks the block.
    pub fn read_summary(&mut self, height: u64) -> Result<Option<BlockSummary>> {
        if let Some(summary) = self.summaries.get(&height) {
            return Ok(*summary);
        }
        let key = AccountHash::BLOCKS.get_record_prefix().build_key(false, Location::first_at(height));
        let summary = match (self.view.read_value(key)?, self.store) {
            (Some(value), _) => Some(borsh::from_slice(&value)?),
            (None, Some(store)) => store.read_summary(height)?.into_option(),
            (None, None) => None,
        };
        Ok(*self.summaries.entry(height).or_insert(summary))
    }

    /// Calls `visit_batch` with the account's batches from `first` on until it returns `false`.
    pub(crate) fn scan_batches(
        &self,
        first: Location,
        mut visit_batch: impl FnMut(Record) -> Result<bool>,
    ) -> Result<()> {
        self.scan_records(first, |location, value| match StoredRecord::is_plain(value) {
            true => Ok(true),
            false => self.decode_record(location, value)?.map_or(Ok(true), &mut visit_batch),
        })
    }

    /// Returns the number of the account's plain transactions from `first_height` on.
    pub(crate) fn count_plain_transactions(&self, first_height: u64) -> Result<u64> {
        let (mut count, expected_value) = (0, self.view.hasher.hash_sender(&self.view.account).to_le_bytes());
        self.scan_records(Location::first_at(first_height), |location, value| {
            count += u64::from(match value {
                [1, sender_hash @ ..] => *sender_hash == expected_value,
                _ => StoredRecord::is_plain(value) && self.decode_record(location, value)?.is_some(),
            });
            Ok(true)
        })?;
        Ok(count)
    }

    fn scan_records(
        &self,
        first: Location,
        mut visit_record: impl FnMut(Location, &[u8]) -> Result<bool>,
    ) -> Result<()> {
        let prefix = self.account_hash.get_record_prefix();
        let last_key = prefix.build_key(false, Location::last_at(self.last_height));
        scan_tables(&self.view.tables, prefix.build_key(false, first), |key, value| {
            Ok(key <= last_key && visit_record(key.location(), value)?)
        })
    }
}

fn is_instruction(action: ActionKind) -> bool {
    matches!(action, ActionKind::QueuedTransfer | ActionKind::Trade | ActionKind::Hold)
}

fn create_outcome(record: &Record, payment_index: u8, outcome: Outcome, action: &Action) -> OutcomeEntry {
    let (transaction_id, content_hash) = (*record.transaction.id(), action.compute_content_hash());
    OutcomeEntry {
        location: record.location,
        transaction_id,
        payment_index,
        outcome,
        action: action.into(),
        content_hash,
        posted_amount: match action {
            Action::Resolve(resolution) if let InstructionResult::Posted(amount) = resolution.result => Some(amount),
            _ => None,
        },
        queuing_id: None,
        reuse_height: None,
        follows_rejection: false,
        is_last_attempt: record.transaction.as_batch().is_some_and(|batch| batch.is_last_attempt()),
    }
}

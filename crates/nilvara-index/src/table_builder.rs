//! Derives the entries of transactions, and sorts them into a table.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use borsh::BorshSerialize;
use nilvara_api::TransactionResult;
use nilvara_storage::BlockSummary;
use parking_lot::Mutex;

use crate::{
    Location, Result,
    keys::{ANY_FINGERPRINT, AccountHash, Fingerprint, Item, Key, KeyHasher},
    record::{StoredRecord, borrow_record, find_legacy_item, list_transfer_keys},
    table::{Table, TableWriter},
};

/// Normalizing one reference can take 40 µs, so what remains of a block after this time is spread over several threads.
const MAX_SERIAL_DURATION: Duration = Duration::from_millis(25);
const OPERATIONS_PER_CLOCK_READING: usize = 64;
const MIN_OPERATIONS_PER_THREAD: usize = 1_024;
const MAX_THREAD_COUNT: usize = 16;
const TRANSACTIONS_PER_TASK: usize = 4;
static CORE_COUNT: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

pub struct TableBuilder {
    hasher: KeyHasher,
    /// Each key, and the range of its value in `values`.
    entries: Vec<(Key, Range<u32>)>,
    values: Vec<u8>,
}

impl TableBuilder {
    pub(crate) fn new(hasher: KeyHasher) -> Self {
        Self { hasher, entries: Vec::new(), values: Vec::new() }
    }

    pub(crate) fn reserve_transactions(&mut self, transaction_count: usize) {
        // The id and the reference of one payment, and a record.
        self.entries.reserve(3 * transaction_count);
        self.values.reserve(3 * transaction_count * size_of::<Fingerprint>());
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        (size_of_val(&self.entries[..]) + self.values.len()) as u64
    }

    fn add_value(&mut self, account: AccountHash, location: Location, value: &impl BorshSerialize) {
        let start = self.values.len() as u32;
        value.serialize(&mut self.values).expect("a vector accepts every write");
        self.entries.push((account.get_record_prefix().build_key(false, location), start..self.values.len() as u32));
    }

    pub(crate) fn add_summary(&mut self, block: &BlockSummary) {
        self.add_value(AccountHash::BLOCKS, Location::first_at(block.height), block);
    }

    /// `is_legacy` tells whether the block precedes version 4. Unless `stores_body`, a reader needs the block.
    pub fn add_transaction(
        &mut self,
        location: Location,
        result: TransactionResult,
        is_legacy: bool,
        stores_body: bool,
    ) {
        let ((account, sender_hash), first_index) =
            (self.hasher.split_account_hash(result.transaction.sender()), self.entries.len());
        let mut add_item = |item: &Item, is_rejection: bool| {
            let ((prefix, fingerprint), start) = (self.hasher.hash_item(account, item), self.values.len() as u32);
            self.values.extend_from_slice(&fingerprint);
            self.entries.push((prefix.build_key(is_rejection, location), start..self.values.len() as u32));
        };
        for (_, payment, outcome) in result.list_outcomes() {
            add_item(&Item::Payment(&payment.id), !outcome.is_terminal());
        }
        list_transfer_keys(result, is_legacy, |_| true).for_each(|(key, ..)| add_item(&Item::Transfer(&key), false));
        let legacy_item = find_legacy_item(result).inspect(|(item, _)| add_item(item, false));
        // Every look-up by reference reads the cancellations.
        let stores_body = stores_body || matches!(legacy_item, Some((Item::LegacyCancellation, _)));
        let record = match result.transaction.as_batch() {
            // The outcome chain also covers a batch without an entry.
            batch if stores_body && (batch.is_some() || self.entries.len() > first_index) => borrow_record(result),
            Some(_) => StoredRecord::BatchPointer,
            None => StoredRecord::PlainPointer(sender_hash),
        };
        self.add_value(account, location, &record);
    }

    /// Calls `add_result` with a builder and each of `results`, in any order and on any thread, and keeps all entries.
    pub(crate) fn add_results<'a>(
        &mut self,
        mut results: impl Iterator<Item = (Location, TransactionResult<'a>)>,
        add_result: impl Fn(&mut Self, Location, TransactionResult) + Sync,
    ) {
        let (start_time, mut operation_count) = (Instant::now(), 0);
        while let Some((location, result)) = results.next() {
            add_result(self, location, result);
            operation_count += result.transaction.count_operations();
            if operation_count >= OPERATIONS_PER_CLOCK_READING {
                if start_time.elapsed() > MAX_SERIAL_DURATION {
                    return self.add_results_concurrently(&Vec::from_iter(results), add_result);
                }
                operation_count = 0;
            }
        }
    }

    fn add_results_concurrently(
        &mut self,
        results: &[(Location, TransactionResult)],
        add_result: impl Fn(&mut Self, Location, TransactionResult) + Sync,
    ) {
        let operation_count: usize = results.iter().map(|(_, result)| result.transaction.count_operations()).sum();
        let thread_count = (operation_count / MIN_OPERATIONS_PER_THREAD).min(MAX_THREAD_COUNT).min(*CORE_COUNT);
        let (hasher, tasks) = (self.hasher, Mutex::new(results.chunks(TRANSACTIONS_PER_TASK)));
        let run_tasks = |builder: &mut Self| {
            let results = std::iter::from_fn(|| tasks.lock().next()).flatten();
            results.for_each(|&(location, result)| add_result(builder, location, result));
        };
        let build_part = || {
            let mut part = Self::new(hasher);
            run_tasks(&mut part);
            part
        };
        thread::scope(|scope| {
            let spawn_thread =
                |_| thread::Builder::new().name("payment-keys".into()).spawn_scoped(scope, build_part).ok();
            let threads = Vec::from_iter((1..thread_count).filter_map(spawn_thread));
            run_tasks(self);
            for thread in threads {
                let (part, offset) = (thread.join().expect("a builder does not panic"), self.values.len() as u32);
                self.entries.extend(
                    part.entries.into_iter().map(|(key, range)| (key, offset + range.start..offset + range.end)),
                );
                self.values.extend(part.values);
            }
        });
    }

    /// Returns `None` if there is no entry. Leaves the builder empty.
    pub(crate) fn take_table(&mut self, mut writer: TableWriter) -> Result<Option<Arc<Table>>> {
        let (mut entries, values) = (std::mem::take(&mut self.entries), std::mem::take(&mut self.values));
        entries.sort_unstable_by_key(|entry| entry.0);
        writer.reserve_entries(entries.len(), values.len());
        for equal_entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (key, range) = &equal_entries[0];
            let is_shared = equal_entries.len() > 1 && !key.prefix().is_record();
            let value = if is_shared { &ANY_FINGERPRINT } else { &values[range.start as usize..range.end as usize] };
            writer.append_entry(*key, value)?;
        }
        (!entries.is_empty()).then(|| writer.finish_table()).transpose()
    }
}

//! Derives the entries of transactions, and sorts them into a table.

use std::{ops::Range, sync::Arc};

use borsh::BorshSerialize;
use nilvara_api::TransactionResult;
use nilvara_storage::BlockSummary;

use crate::{
    Location, Result,
    keys::{ANY_FINGERPRINT, AccountHash, Item, Key, KeyHasher},
    record::{StoredRecord, borrow_record, find_legacy_item, list_transfer_keys},
    table::{Table, TableWriter},
};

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
        let (account, first_index) = (self.hasher.hash_account(result.transaction.sender()), self.entries.len());
        let mut add_item = |item: &Item, is_rejection: bool| {
            let ((prefix, fingerprint), start) = (self.hasher.hash_item(account, item), self.values.len() as u32);
            self.values.extend(fingerprint);
            self.entries.push((prefix.build_key(is_rejection, location), start..self.values.len() as u32));
        };
        for (_, payment, outcome) in result.list_outcomes() {
            add_item(&Item::Payment(&payment.id), !outcome.is_terminal());
        }
        list_transfer_keys(result, is_legacy).for_each(|(key, ..)| add_item(&Item::Transfer(&key), false));
        let legacy_item = find_legacy_item(result).inspect(|(item, _)| add_item(item, false));
        // Every look-up by reference reads the cancellations.
        let stores_body = stores_body || matches!(legacy_item, Some((Item::LegacyCancellation, _)));
        let record = match result.transaction.as_batch() {
            _ if stores_body && self.entries.len() > first_index => borrow_record(result),
            Some(_) => StoredRecord::BatchPointer,
            None => StoredRecord::PlainPointer(self.hasher.hash_sender(result.transaction.sender())),
        };
        self.add_value(account, location, &record);
    }

    /// Returns `None` if there is no entry. Leaves the builder empty.
    pub(crate) fn take_table(&mut self, mut writer: TableWriter) -> Result<Option<Arc<Table>>> {
        let (mut entries, values) = (std::mem::take(&mut self.entries), std::mem::take(&mut self.values));
        entries.sort_unstable_by_key(|entry| entry.0);
        for equal_entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (key, range) = &equal_entries[0];
            let is_shared = equal_entries.len() > 1 && !key.prefix().is_record();
            let value = if is_shared { &ANY_FINGERPRINT } else { &values[range.start as usize..range.end as usize] };
            writer.append_entry(*key, value)?;
        }
        (!entries.is_empty()).then(|| writer.finish_table()).transpose()
    }
}

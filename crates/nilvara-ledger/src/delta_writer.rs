//! Collects the changes of one block.

use std::sync::Arc;

use borsh::BorshSerialize;
use foldhash::{HashMap, HashSet};
use nilvara_state::{Change, ChangeListBuilder, Key, Record, RecordCache, RecordView};
use nilvara_types::{ChainLink, PublicKey, encode};

pub use crate::loaded_accounts::AccountIndex;
use crate::{
    account::Account,
    globals::Globals,
    instructions::InstructionChanges,
    legacy::{LegacyRows, LegacySavepoint},
    loaded_accounts::{AddressFilter, LoadedAccounts},
    pricing::Growth,
    records::{StateReader, create_account_key, create_globals_key, decode_account},
    state::{Delta, Tip},
};

/// The large variants are boxed, because each payment logs three small ones.
enum Undo {
    Account(AccountIndex, Box<Account>),
    /// The position of a prepaid cell, and its value.
    Value(AccountIndex, usize, u64),
    Record(Box<(Key, Record)>),
}

/// A position in the current transaction that [`DeltaWriter::roll_back`] can return to.
#[derive(Clone, Copy)]
pub struct Savepoint {
    pub growth: Growth,
    globals: Globals,
    undo_count: usize,
    legacy: Option<LegacySavepoint>,
}

pub struct DeltaWriter<'a> {
    /// `None` stands for an empty state.
    final_records: Option<Arc<RecordCache>>,
    /// Its overlay and its `globals` are those of the parent until [`Self::into_delta`].
    pub tip: &'a mut Tip,
    pub globals: Globals,
    /// What this delta has created, including what it has removed again.
    pub growth: Growth,
    /// The account that pays for new balances, and the price of one.
    pub depositor: Option<(PublicKey, u64)>,
    pub policy_changes: Vec<PublicKey>,
    pub first_native_credits: HashSet<PublicKey>,
    pub instruction_changes: InstructionChanges,
    /// The state of `tip.legacy` in the parent. Present before block version 4.
    legacy_start: Option<LegacySavepoint>,
    accounts: LoadedAccounts,
    /// Of all records but accounts.
    changes: HashMap<Key, Change>,
    undo_log: Vec<Undo>,
}

impl StateReader for DeltaWriter<'_> {
    /// `key` must not be that of an account.
    fn read_record(&self, key: &Key) -> Record {
        self.changes.get(key).map_or_else(|| self.read_parent_record(key), |change| change.new.clone())
    }

    #[inline]
    fn inspect_account<T>(&self, address: &PublicKey, inspect: impl FnOnce(&Account) -> T) -> T {
        match self.accounts.find_index(address) {
            Some(index) => inspect(self.get_account(index)),
            None => inspect(&decode_account(&self.read_parent_record(&create_account_key(address)))),
        }
    }
}

impl<'a> DeltaWriter<'a> {
    pub fn new(final_records: Option<Arc<RecordCache>>, tip: &'a mut Tip, is_legacy: bool) -> Self {
        let legacy_start =
            is_legacy.then(|| tip.legacy.as_ref().expect("the parent precedes version 4").create_savepoint());
        Self {
            final_records,
            globals: tip.globals,
            accounts: std::mem::take(&mut tip.account_buffer),
            tip,
            growth: Growth::default(),
            depositor: None,
            policy_changes: Vec::new(),
            first_native_credits: HashSet::default(),
            instruction_changes: InstructionChanges::default(),
            legacy_start,
            changes: HashMap::default(),
            undo_log: Vec::new(),
        }
    }

    /// Returns `None` from block version 4.
    #[inline]
    pub fn get_legacy_rows(&self) -> Option<&LegacyRows> {
        self.legacy_start.and(self.tip.legacy.as_ref())
    }

    #[inline]
    pub fn edit_legacy_rows(&mut self) -> Option<&mut LegacyRows> {
        self.legacy_start.and(self.tip.legacy.as_mut())
    }

    /// Loads the accounts of `addresses`, and caches the records of `other_keys`. Reads from the disk concurrently.
    pub fn prefetch_records<'b>(&mut self, addresses: impl Iterator<Item = &'b PublicKey>, other_keys: Vec<Key>) {
        if let Some(final_records) = &self.final_records {
            self.accounts.load_accounts(addresses, other_keys, &self.tip.overlay, final_records);
        }
    }

    pub fn build_address_filter(&self) -> AddressFilter {
        self.accounts.to_address_filter()
    }

    /// The account need not be open.
    #[inline]
    pub fn load_account(&mut self, address: &PublicKey) -> AccountIndex {
        self.accounts.find_index(address).unwrap_or_else(|| {
            self.accounts.insert_account(address, self.read_parent_record(&create_account_key(address)).to_view())
        })
    }

    #[inline]
    pub fn get_address(&self, index: AccountIndex) -> &PublicKey {
        &self.accounts[index].address
    }

    #[inline]
    pub fn get_account(&self, index: AccountIndex) -> &Account {
        &self.accounts[index].account
    }

    pub fn edit_account(&mut self, index: AccountIndex) -> &mut Account {
        let loaded = &mut self.accounts[index];
        self.undo_log.push(Undo::Account(index, loaded.account.clone().into()));
        loaded.is_changed = true;
        &mut loaded.account
    }

    #[inline]
    pub fn set_prepaid_value(&mut self, index: AccountIndex, position: usize, value: u64) {
        let loaded = &mut self.accounts[index];
        let old_value = std::mem::replace(&mut loaded.account.prepaid_cells[position].1, value);
        self.undo_log.push(Undo::Value(index, position, old_value));
        loaded.is_changed = true;
    }

    /// See [`LoadedAccounts::append_link`].
    #[inline]
    pub fn append_chain_link(&mut self, index: AccountIndex, link: ChainLink) {
        self.accounts.append_link(index, link);
    }

    pub fn write_value(&mut self, key: Key, value: &impl BorshSerialize) {
        self.write_bytes(key, &encode(value));
    }

    pub fn remove_record(&mut self, key: Key) {
        self.write_bytes(key, &[]);
    }

    /// Invalidates all savepoints.
    pub fn commit_changes(&mut self) {
        self.undo_log.clear();
    }

    #[inline]
    pub fn create_savepoint(&self) -> Savepoint {
        let legacy = self.get_legacy_rows().map(LegacyRows::create_savepoint);
        Savepoint { growth: self.growth, globals: self.globals, undo_count: self.undo_log.len(), legacy }
    }

    pub fn roll_back(&mut self, savepoint: &Savepoint) {
        for undo in self.undo_log.drain(savepoint.undo_count..).rev() {
            match undo {
                Undo::Account(index, account) => self.accounts[index].account = *account,
                Undo::Value(index, position, value) => self.accounts[index].account.prepaid_cells[position].1 = value,
                Undo::Record(entry) => {
                    let (key, record) = *entry;
                    self.changes.entry(key).and_modify(|change| change.new = record);
                }
            }
        }
        (self.growth, self.globals) = (savepoint.growth, savepoint.globals);
        if let (Some(rows), Some(savepoint)) = (&mut self.tip.legacy, savepoint.legacy) {
            rows.roll_back(savepoint);
        }
    }

    /// Applies the delta to the tip.
    pub fn into_delta(mut self) -> Delta {
        let (parent_globals, segment) = (self.tip.globals, self.tip.window.close_segment());
        let mut changes =
            ChangeListBuilder::with_capacity(self.accounts.count_accounts() * 33 / 32 + self.changes.len() + 8);
        self.drain_changes(|old, new_value| changes.push_change(old, new_value));
        changes.push_change(
            Record::new(&create_globals_key(), &encode(&parent_globals)).to_view(),
            &encode(&self.globals),
        );
        let added_records = segment.iter().flat_map(|segment| segment.list_records());
        added_records.for_each(|(key, record)| changes.push_addition(&key, record.value()));
        let changes = changes.finish();
        self.tip.overlay.apply_changes(&changes);
        self.tip.globals = self.globals;
        let legacy = self.tip.legacy.as_mut().zip(self.legacy_start).map(|(rows, start)| rows.take_delta(start));
        let Self { globals, policy_changes, first_native_credits, instruction_changes, .. } = self;
        Delta {
            changes: vec![changes],
            parent_globals,
            globals,
            segment,
            legacy,
            policy_changes,
            first_native_credits,
            instruction_changes: instruction_changes.into(),
        }
    }

    /// Returns the records that this writer has added to an empty state, apart from that of the globals, which go to the tip.
    pub fn into_records(mut self) -> Vec<Record> {
        self.tip.globals = self.globals;
        self.tip.legacy.iter_mut().for_each(LegacyRows::clear_log);
        let mut records = Vec::with_capacity(self.accounts.count_accounts() + self.changes.len());
        self.drain_changes(|old, value| records.extend((!value.is_empty()).then(|| old.with_value(value))));
        records
    }

    /// Removes the record `old` with `key`, without reading it. This cannot be rolled back.
    pub fn remove_known_record(&mut self, key: Key, old: Record) {
        let new = Record::new(&key, &[]);
        self.changes.insert(key, Change { old, new });
    }

    /// Calls `push_change` with the parent's record and the new value of each key, which may be equal.
    fn drain_changes(&mut self, mut push_change: impl FnMut(RecordView, &[u8])) {
        self.accounts.drain_changes(&mut push_change);
        self.tip.account_buffer = std::mem::take(&mut self.accounts);
        self.changes.drain().for_each(|(_, Change { old, new })| push_change(old.to_view(), new.value()));
    }

    fn read_parent_record(&self, key: &Key) -> Record {
        let Some(final_records) = &self.final_records else { return Record::new(key, &[]) };
        self.tip.overlay.find_record(key).map_or_else(|| final_records.read_record(key), RecordView::to_record)
    }

    fn write_bytes(&mut self, key: Key, bytes: &[u8]) {
        let (old, new) = (self.read_record(&key), Record::new(&key, bytes));
        self.undo_log.push(Undo::Record(Box::new((key.clone(), old.clone()))));
        self.changes.entry(key).and_modify(|change| change.new = new.clone()).or_insert(Change { old, new });
    }
}

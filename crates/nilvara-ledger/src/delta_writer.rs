//! Collects the changes of one block. It decodes each account once, and encodes it at the end of the block.

use std::sync::Arc;

use borsh::BorshSerialize;
use foldhash::{HashMap, HashSet};
use nilvara_state::{Change, Key, Record, RecordCache};
use nilvara_types::{PublicKey, encode};

use crate::{
    account::Account,
    globals::Globals,
    legacy::{LegacyRows, LegacySavepoint},
    pricing::Growth,
    records::{StateReader, create_account_key, create_globals_key, decode_account},
    state::{Delta, Tip},
};

/// An account that one [`DeltaWriter`] has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountIndex(u32);

struct LoadedAccount {
    address: PublicKey,
    account: Account,
    parent_record: Option<Record>,
    is_changed: bool,
}

enum Undo {
    Account(AccountIndex, Account),
    /// The position of a prepaid cell, and its value.
    Value(AccountIndex, usize, u64),
    Record(Key, Record),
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
    /// The state of `tip.legacy` in the parent. Present before block version 4.
    legacy_start: Option<LegacySavepoint>,
    accounts: Vec<LoadedAccount>,
    account_indexes: HashMap<PublicKey, AccountIndex>,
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
        match self.account_indexes.get(address) {
            Some(&index) => inspect(self.get_account(index)),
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
            tip,
            growth: Growth::default(),
            depositor: None,
            policy_changes: Vec::new(),
            first_native_credits: HashSet::default(),
            legacy_start,
            accounts: Vec::new(),
            account_indexes: HashMap::default(),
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
        let Some(final_records) = self.final_records.clone() else { return };
        let (mut final_addresses, mut keys) = (Vec::new(), Vec::new());
        for address in addresses {
            if !self.account_indexes.contains_key(address) {
                let key = create_account_key(address);
                if let Some(record) = self.tip.overlay.find_record(&key) {
                    self.insert_account(address, Some(record.clone()));
                } else {
                    final_addresses.push(address);
                    keys.push(key);
                }
            }
        }
        keys.extend(other_keys);
        for (address, record) in final_addresses.into_iter().zip(final_records.read_records(&keys)) {
            self.insert_account(address, Some(record));
        }
    }

    /// The account need not be open.
    #[inline]
    pub fn load_account(&mut self, address: &PublicKey) -> AccountIndex {
        self.account_indexes.get(address).copied().unwrap_or_else(|| {
            let record = self.final_records.is_some().then(|| self.read_parent_record(&create_account_key(address)));
            self.insert_account(address, record)
        })
    }

    #[inline]
    pub fn get_address(&self, index: AccountIndex) -> &PublicKey {
        &self.accounts[index.0 as usize].address
    }

    #[inline]
    pub fn get_account(&self, index: AccountIndex) -> &Account {
        &self.accounts[index.0 as usize].account
    }

    pub fn edit_account(&mut self, index: AccountIndex) -> &mut Account {
        let loaded = &mut self.accounts[index.0 as usize];
        self.undo_log.push(Undo::Account(index, loaded.account.clone()));
        loaded.is_changed = true;
        &mut loaded.account
    }

    #[inline]
    pub fn set_prepaid_value(&mut self, index: AccountIndex, position: usize, value: u64) {
        let loaded = &mut self.accounts[index.0 as usize];
        let old_value = std::mem::replace(&mut loaded.account.prepaid_cells[position].1, value);
        self.undo_log.push(Undo::Value(index, position, old_value));
        loaded.is_changed = true;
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

    pub fn roll_back(&mut self, savepoint: Savepoint) {
        for undo in self.undo_log.drain(savepoint.undo_count..).rev() {
            match undo {
                Undo::Account(index, account) => self.accounts[index.0 as usize].account = account,
                Undo::Value(index, position, value) => {
                    self.accounts[index.0 as usize].account.prepaid_cells[position].1 = value
                }
                Undo::Record(key, record) => drop(self.changes.entry(key).and_modify(|change| change.new = record)),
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
        let mut changes = self.take_changes();
        let [old, new] =
            [parent_globals, self.globals].map(|globals| Record::new(&create_globals_key(), &encode(&globals)));
        changes.extend((old != new).then_some(Change { old, new }));
        let added_records = segment.iter().flat_map(|segment| segment.list_records());
        changes.extend(added_records.map(|(key, new)| Change { old: Record::new(&key, &[]), new }));
        self.tip.overlay.apply_changes(&changes);
        self.tip.globals = self.globals;
        let legacy = self.tip.legacy.as_mut().zip(self.legacy_start).map(|(rows, start)| rows.take_delta(start));
        let Self { globals, policy_changes, first_native_credits, .. } = self;
        Delta { changes, parent_globals, globals, segment, legacy, policy_changes, first_native_credits }
    }

    /// Returns the records that this writer has added to an empty state, apart from that of the globals, which go to the tip.
    pub fn into_records(mut self) -> Vec<Record> {
        self.tip.globals = self.globals;
        self.tip.legacy.iter_mut().for_each(LegacyRows::clear_log);
        self.take_changes().into_iter().map(|change| change.new).collect()
    }

    /// Removes the record `old` with `key`, without reading it. This cannot be rolled back.
    pub fn remove_known_record(&mut self, key: Key, old: Record) {
        let new = Record::new(&key, &[]);
        self.changes.insert(key, Change { old, new });
    }

    fn take_changes(&mut self) -> Vec<Change> {
        let (mut changes, mut bytes) = (Vec::with_capacity(self.accounts.len() + self.changes.len()), Vec::new());
        for LoadedAccount { address, account, parent_record, is_changed } in std::mem::take(&mut self.accounts) {
            if is_changed {
                let key = create_account_key(&address);
                account.encode(&mut bytes);
                changes.push(Change {
                    old: parent_record.unwrap_or_else(|| Record::new(&key, &[])),
                    new: Record::new(&key, &bytes),
                });
            }
        }
        changes.extend(std::mem::take(&mut self.changes).into_values());
        changes.retain(|change| change.old != change.new);
        changes.shrink_to_fit();
        changes
    }

    fn read_parent_record(&self, key: &Key) -> Record {
        let Some(final_records) = &self.final_records else { return Record::new(key, &[]) };
        self.tip.overlay.find_record(key).cloned().unwrap_or_else(|| final_records.read_record(key))
    }

    fn insert_account(&mut self, address: &PublicKey, parent_record: Option<Record>) -> AccountIndex {
        *self.account_indexes.entry(*address).or_insert_with(|| {
            let account = parent_record.as_ref().map(decode_account).unwrap_or_default();
            self.accounts.push(LoadedAccount { address: *address, account, parent_record, is_changed: false });
            AccountIndex(self.accounts.len() as u32 - 1)
        })
    }

    fn write_bytes(&mut self, key: Key, bytes: &[u8]) {
        let (old, new) = (self.read_record(&key), Record::new(&key, bytes));
        self.undo_log.push(Undo::Record(key.clone(), old.clone()));
        self.changes.entry(key).and_modify(|change| change.new = new.clone()).or_insert(Change { old, new });
    }
}

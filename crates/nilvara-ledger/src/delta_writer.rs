//! Collects the changes of one block. It decodes each account once, and encodes it at the end of the block.

use std::{hash::BuildHasher, sync::Arc};

use borsh::BorshSerialize;
use foldhash::{HashMap, HashSet, quality::RandomState};
use nilvara_state::{Change, ChangeListBuilder, Key, Record, RecordCache, RecordView, prefetch_value};
use nilvara_types::{Hash, PublicKey, encode};

use crate::{
    account::Account,
    globals::Globals,
    hashed_slab::IndexTable,
    instructions::InstructionChanges,
    legacy::{LegacyRows, LegacySavepoint},
    pricing::Growth,
    records::{StateReader, create_account_key, create_globals_key, decode_account},
    state::{Delta, Tip},
};

/// Limits [`Tip::account_buffer`] and [`Tip::record_buffer`] to 50 MB.
const MAX_BUFFERED_ACCOUNT_COUNT: usize = 1 << 17;
const MAX_BUFFERED_RECORD_BYTES: usize = 100 * MAX_BUFFERED_ACCOUNT_COUNT;
/// What the encoding of a block's changes reserves for each, beyond twice its old record: the lengths, and a first outcome chain.
const RESERVED_CHANGE_BYTES: usize = 40;

/// An account that one [`DeltaWriter`] has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountIndex(u32);

pub struct LoadedAccount {
    address: PublicKey,
    account: Account,
    /// The end of its record in [`DeltaWriter::parent_records`]. It starts at the end of the previous account's.
    parent_record_end: u32,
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
    pub instruction_changes: InstructionChanges,
    /// The state of `tip.legacy` in the parent. Present before block version 4.
    legacy_start: Option<LegacySavepoint>,
    accounts: Vec<LoadedAccount>,
    /// The concatenated records of `accounts` in the parent.
    parent_records: Vec<u8>,
    account_indexes: IndexTable,
    hasher: RandomState,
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
        match self.find_loaded_account(self.hash_address(address), address) {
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
            parent_records: std::mem::take(&mut tip.record_buffer),
            tip,
            growth: Growth::default(),
            depositor: None,
            policy_changes: Vec::new(),
            first_native_credits: HashSet::default(),
            instruction_changes: InstructionChanges::default(),
            legacy_start,
            account_indexes: IndexTable::default(),
            hasher: RandomState::default(),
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
        let mut addresses = Vec::from_iter(addresses.map(|address| (self.hash_address(address), address)));
        addresses.iter().for_each(|&(hash, _)| self.account_indexes.prefetch_slots(hash));
        // After a collision of the hashes, `load_account` loads the account.
        addresses.retain(|&(hash, _)| {
            let index = self.account_indexes.list_values(hash).next();
            index.inspect(|&&index| prefetch_value(&self.accounts[index as usize])).is_none()
        });
        let mut keys = Vec::from_iter(addresses.iter().map(|(_, address)| create_account_key(address)));
        let tip_records = Vec::from_iter(
            self.tip.overlay.find_records(&keys).into_iter().map(|view| view.map(RecordView::to_record)),
        );
        let mut is_final = tip_records.iter().map(Option::is_none);
        keys.retain(|_| is_final.next() == Some(true));
        keys.extend(other_keys);
        let final_records = final_records.read_records(&keys);
        let mut final_records = final_records.iter();
        for ((hash, address), tip_record) in addresses.into_iter().zip(&tip_records) {
            let record = tip_record.as_ref().or_else(|| final_records.next()).expect("each key has a record");
            if self.find_loaded_account(hash, address).is_none() {
                self.insert_account(hash, address, record.to_view());
            }
        }
    }

    /// The account need not be open.
    #[inline]
    pub fn load_account(&mut self, address: &PublicKey) -> AccountIndex {
        let hash = self.hash_address(address);
        self.find_loaded_account(hash, address).unwrap_or_else(|| {
            self.insert_account(hash, address, self.read_parent_record(&create_account_key(address)).to_view())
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
        let added_records = Vec::from_iter(segment.iter().flat_map(|segment| segment.list_records()));
        let mut changes = self.take_changes(added_records.iter().map(|(_, record)| record.as_bytes().len()).sum());
        changes.push_change(
            Record::new(&create_globals_key(), &encode(&parent_globals)).to_view(),
            &encode(&self.globals),
        );
        added_records.iter().for_each(|(key, record)| changes.push_addition(key, record.value()));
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
        self.take_changes(0).list_new_records().map(RecordView::to_record).collect()
    }

    /// Removes the record `old` with `key`, without reading it. This cannot be rolled back.
    pub fn remove_known_record(&mut self, key: Key, old: Record) {
        let new = Record::new(&key, &[]);
        self.changes.insert(key, Change { old, new });
    }

    /// The result has space for `added_byte_count` more bytes of records.
    fn take_changes(&mut self, added_byte_count: usize) -> ChangeListBuilder {
        let count_bytes = |change: &Change| change.old.as_bytes().len() + change.new.as_bytes().len();
        let change_count = self.accounts.len() * 33 / 32 + self.changes.len() + 8;
        let byte_count =
            2 * self.parent_records.len() + self.changes.values().map(count_bytes).sum::<usize>() + added_byte_count;
        let mut changes =
            ChangeListBuilder::with_capacity(change_count, byte_count + RESERVED_CHANGE_BYTES * change_count);
        let (mut bytes, mut start) = (Vec::new(), 0);
        for loaded in self.accounts.drain(..) {
            let end = loaded.parent_record_end as usize;
            if loaded.is_changed {
                loaded.account.encode(&mut bytes);
                changes.push_change(RecordView::from_bytes(&self.parent_records[start..end]), &bytes);
            }
            start = end;
        }
        self.accounts.shrink_to(MAX_BUFFERED_ACCOUNT_COUNT);
        self.parent_records.clear();
        self.parent_records.shrink_to(MAX_BUFFERED_RECORD_BYTES);
        self.tip.account_buffer = std::mem::take(&mut self.accounts);
        self.tip.record_buffer = std::mem::take(&mut self.parent_records);
        self.changes.drain().for_each(|(_, Change { old, new })| changes.push_change(old.to_view(), new.value()));
        changes
    }

    fn read_parent_record(&self, key: &Key) -> Record {
        let Some(final_records) = &self.final_records else { return Record::new(key, &[]) };
        self.tip.overlay.find_record(key).map_or_else(|| final_records.read_record(key), RecordView::to_record)
    }

    #[inline]
    fn hash_address(&self, address: &PublicKey) -> u32 {
        self.hasher.hash_one(Hash(address.0)) as u32
    }

    #[inline]
    fn find_loaded_account(&self, hash: u32, address: &PublicKey) -> Option<AccountIndex> {
        let mut indexes = self.account_indexes.list_values(hash).map(|&index| AccountIndex(index));
        indexes.find(|&index| self.get_address(index) == address)
    }

    fn insert_account(&mut self, hash: u32, address: &PublicKey, parent_record: RecordView) -> AccountIndex {
        let (index, account) = (self.accounts.len() as u32, decode_account(&parent_record));
        self.parent_records.extend_from_slice(parent_record.as_bytes());
        let parent_record_end = self.parent_records.len().try_into().expect("the loaded accounts have less than 4 GiB");
        self.accounts.push(LoadedAccount { address: *address, account, parent_record_end, is_changed: false });
        self.account_indexes.insert_value(hash, index);
        AccountIndex(index)
    }

    fn write_bytes(&mut self, key: Key, bytes: &[u8]) {
        let (old, new) = (self.read_record(&key), Record::new(&key, bytes));
        self.undo_log.push(Undo::Record(key.clone(), old.clone()));
        self.changes.entry(key).and_modify(|change| change.new = new.clone()).or_insert(Change { old, new });
    }
}

//! The accounts that one block uses. Each is decoded once, and encoded at the end of the block.

use std::{
    hash::BuildHasher,
    ops::{Index, IndexMut},
};

use foldhash::quality::RandomState;
use nilvara_state::{Key, Overlay, RecordCache, RecordView, prefetch_value};
use nilvara_types::{ChainLink, Hash, OutcomeChain, PublicKey};

use crate::{account::Account, hashed_slab::IndexTable, prefetch::BATCH_OPERATION_COUNT, records::create_account_key};

/// Limits the memory that stays allocated between blocks to 60 MB.
const MAX_BUFFERED_COUNT: usize = 1 << 17;
const MAX_BUFFERED_RECORD_BYTES: usize = 100 * MAX_BUFFERED_COUNT;

/// An account that one block has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountIndex(u32);

pub struct LoadedAccount {
    pub address: PublicKey,
    /// Its outcome chain is that of the parent until the block ends.
    pub account: Account,
    pub is_changed: bool,
    link_count: u32,
    /// In [`LoadedAccounts::parent_records`].
    parent_record_start: usize,
    parent_record_length: u16,
}

struct PendingLink {
    account: AccountIndex,
    /// The number of earlier pending links of the account.
    depth: u32,
    link: ChainLink,
}

/// Includes every address whose account a block has loaded or prefetched. Another one is included with a probability of 2^-32 for each.
pub struct AddressFilter {
    indexes: IndexTable,
    hasher: RandomState,
}

impl AddressFilter {
    pub fn may_contain(&self, address: &PublicKey) -> bool {
        self.indexes.list_values(hash_address(&self.hasher, address)).next().is_some()
    }
}

#[inline]
fn hash_address(hasher: &RandomState, address: &PublicKey) -> u32 {
    hasher.hash_one(Hash(address.0)) as u32
}

/// Each block reuses the memory of the last, whose page faults would cost as much as the decoding.
#[derive(Default)]
pub struct LoadedAccounts {
    accounts: Vec<LoadedAccount>,
    indexes: IndexTable,
    hasher: RandomState,
    /// The concatenated records of `accounts` in the parent.
    parent_records: Vec<u8>,
    /// No rule reads an outcome chain, so a block's verdict does not wait for these hashes.
    links: Vec<PendingLink>,
}

impl LoadedAccounts {
    pub fn count_accounts(&self) -> usize {
        self.accounts.len()
    }

    pub fn to_address_filter(&self) -> AddressFilter {
        AddressFilter { indexes: self.indexes.clone(), hasher: self.hasher.clone() }
    }

    #[inline]
    pub fn find_index(&self, address: &PublicKey) -> Option<AccountIndex> {
        let mut indexes =
            self.indexes.list_values(hash_address(&self.hasher, address)).map(|&index| AccountIndex(index));
        indexes.find(|&index| self[index].address == *address)
    }

    /// `address` must not be loaded yet.
    pub fn insert_account(&mut self, address: &PublicKey, parent_record: RecordView) -> AccountIndex {
        self.indexes.insert_value(hash_address(&self.hasher, address), self.accounts.len() as u32);
        let index = self.push_empty_account(address);
        self.decode_account(index, parent_record);
        index
    }

    /// Loads the accounts of `addresses` from `overlay` or else from `final_records`, which also caches the records of
    /// `other_keys`. Skips an account after a collision of the hashes.
    pub fn load_accounts<'a>(
        &mut self,
        addresses: impl Iterator<Item = &'a PublicKey>,
        other_keys: Vec<Key>,
        overlay: &Overlay,
        final_records: &RecordCache,
    ) {
        let mut hashed = Vec::with_capacity(3 * BATCH_OPERATION_COUNT);
        addresses.for_each(|address| hashed.push((hash_address(&self.hasher, address), address)));
        self.indexes.reserve_values(hashed.len());
        hashed.iter().for_each(|&(hash, _)| self.indexes.prefetch_slots(hash));
        let first_index = self.accounts.len();
        for (hash, address) in hashed {
            match self.indexes.insert_unless_present(hash, self.accounts.len() as u32) {
                Some(&index) => prefetch_value(&self.accounts[index as usize]),
                None => _ = self.push_empty_account(address),
            }
        }
        let mut keys =
            Vec::from_iter(self.accounts[first_index..].iter().map(|loaded| create_account_key(&loaded.address)));
        let mut final_indexes = Vec::with_capacity(keys.len());
        for (offset, tip_record) in overlay.find_records(&keys).into_iter().enumerate() {
            let index = AccountIndex((first_index + offset) as u32);
            match tip_record {
                Some(record) => self.decode_account(index, record),
                None => {
                    keys.swap(final_indexes.len(), offset);
                    final_indexes.push(index);
                }
            }
        }
        keys.truncate(final_indexes.len());
        keys.extend(other_keys);
        final_records.visit_records(&keys, |key_index, record| {
            final_indexes.get(key_index).into_iter().for_each(|&index| self.decode_account(index, record));
        });
    }

    /// Extends the outcome chain of `account`. This cannot be rolled back.
    #[inline]
    pub fn append_link(&mut self, account: AccountIndex, link: ChainLink) {
        let loaded = &mut self[account];
        let depth = loaded.link_count;
        (loaded.link_count, loaded.is_changed) = (depth + 1, true);
        self.links.push(PendingLink { account, depth, link });
    }

    /// Calls `push_change` with the parent's record and the new value of each changed account, and removes all accounts.
    pub fn drain_changes(&mut self, mut push_change: impl FnMut(RecordView, &[u8])) {
        self.hash_links();
        let mut bytes = Vec::new();
        for loaded in self.accounts.iter().filter(|loaded| loaded.is_changed) {
            loaded.account.encode(&mut bytes);
            let parent_bytes = &self.parent_records[loaded.parent_record_start..][..loaded.parent_record_length.into()];
            push_change(RecordView::from_bytes(parent_bytes), &bytes);
        }
        self.indexes = IndexTable::default();
        self.accounts.clear();
        self.accounts.shrink_to(MAX_BUFFERED_COUNT);
        self.parent_records.clear();
        self.parent_records.shrink_to(MAX_BUFFERED_RECORD_BYTES);
    }

    /// The links of one depth belong to distinct accounts, so they can be hashed together.
    fn hash_links(&mut self) {
        let mut order = Vec::from_iter(self.links.iter().zip(0_u32..).map(|(pending, index)| (pending.depth, index)));
        order.sort_by_key(|entry| entry.0);
        let (mut chains, mut links) = (Vec::new(), Vec::new());
        for group in
            order.chunk_by(|left, right| left.0 == right.0).flat_map(|level| level.chunks(BATCH_OPERATION_COUNT))
        {
            let group = group.iter().map(|entry| &self.links[entry.1 as usize]);
            chains.extend(group.clone().map(|pending| self.accounts[pending.account.0 as usize].account.chain));
            links.extend(group.clone().map(|pending| &pending.link));
            OutcomeChain::append_links(&mut chains, &links);
            for (pending, chain) in group.zip(chains.drain(..)) {
                self.accounts[pending.account.0 as usize].account.chain = chain;
            }
            links.clear();
        }
        self.links.clear();
        self.links.shrink_to(MAX_BUFFERED_COUNT);
    }

    #[inline]
    fn push_empty_account(&mut self, &address: &PublicKey) -> AccountIndex {
        let account = Account::default();
        self.accounts.push(LoadedAccount {
            address,
            account,
            is_changed: false,
            link_count: 0,
            parent_record_start: 0,
            parent_record_length: 0,
        });
        AccountIndex(self.accounts.len() as u32 - 1)
    }

    #[inline]
    fn decode_account(&mut self, index: AccountIndex, parent_record: RecordView) {
        let loaded = &mut self.accounts[index.0 as usize];
        loaded.parent_record_start = self.parent_records.len();
        loaded.parent_record_length = parent_record.as_bytes().len().try_into().expect("a record has under 64 KiB");
        self.parent_records.extend_from_slice(parent_record.as_bytes());
        loaded.account.decode_fields(parent_record.value()).expect("every record is well-formed");
    }
}

impl Index<AccountIndex> for LoadedAccounts {
    type Output = LoadedAccount;

    #[inline]
    fn index(&self, index: AccountIndex) -> &LoadedAccount {
        &self.accounts[index.0 as usize]
    }
}

impl IndexMut<AccountIndex> for LoadedAccounts {
    #[inline]
    fn index_mut(&mut self, index: AccountIndex) -> &mut LoadedAccount {
        &mut self.accounts[index.0 as usize]
    }
}

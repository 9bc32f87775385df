//! A hash table from a key's hash to its account, with linear probing.
//!
//! A look-up reads one cache line whose address depends on the hash alone, so a batch of them can be prefetched.
//! Accounts are removed newest first, which restores the earlier layout and so needs no tombstones.

use crate::tables::AccountIndex;

const EMPTY_ENTRY: (u32, AccountIndex) = (0, AccountIndex::MAX);

/// Holds the accounts from 0 to `length`, as (hash, account). At most half of the entries are used.
pub struct AccountHashTable {
    entries: Vec<(u32, AccountIndex)>,
    length: usize,
}

impl Default for AccountHashTable {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl AccountHashTable {
    /// Leaves space for an eighth more accounts.
    pub fn with_capacity(account_count: usize) -> Self {
        Self { entries: vec![EMPTY_ENTRY; account_count * 9 / 4 + 4], length: 0 }
    }

    fn compute_first_position(&self, hash: u32) -> usize {
        ((u128::from(hash) * self.entries.len() as u128) >> 32) as usize
    }

    /// Returns the position of the matching entry, or else of the empty entry that ends the search.
    fn find_position(&self, hash: u32, is_match: impl Fn(AccountIndex) -> bool) -> usize {
        let mut position = self.compute_first_position(hash);
        loop {
            let entry = self.entries[position];
            if entry == EMPTY_ENTRY || (entry.0 == hash && is_match(entry.1)) {
                return position;
            }
            position = if position + 1 == self.entries.len() { 0 } else { position + 1 };
        }
    }

    pub fn prefetch_entry(&self, hash: u32) {
        std::hint::black_box(self.entries[self.compute_first_position(hash)]);
    }

    pub fn find_account(&self, hash: u32, is_match: impl Fn(AccountIndex) -> bool) -> Option<AccountIndex> {
        let entry = self.entries[self.find_position(hash, is_match)];
        (entry != EMPTY_ENTRY).then_some(entry.1)
    }

    /// Adds the account with the next index.
    pub fn push_account(&mut self, hash: u32) {
        if 2 * self.length >= self.entries.len() {
            let mut hashes = vec![0; self.length];
            for &(hash, account) in self.entries.iter().filter(|entry| **entry != EMPTY_ENTRY) {
                hashes[account as usize] = hash;
            }
            *self = Self::with_capacity(self.length * 3 / 2);
            hashes.into_iter().for_each(|hash| self.push_account(hash));
        }
        let position = self.find_position(hash, |_| false);
        self.entries[position] = (hash, self.length as AccountIndex);
        self.length += 1;
    }

    /// Removes the newest account, whose key has `hash`.
    pub fn pop_account(&mut self, hash: u32) {
        self.length -= 1;
        let position = self.find_position(hash, |account| account as usize == self.length);
        let entry = std::mem::replace(&mut self.entries[position], EMPTY_ENTRY);
        assert_ne!(entry, EMPTY_ENTRY, "account {} does not have the hash {hash}", self.length);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn colliding_accounts_stay_reachable_through_growth_and_removal() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut hashes) = (AccountHashTable::default(), Vec::new());
        for _ in 0..1_000 {
            if rng.random_bool(0.6) {
                hashes.push(u32::MAX - (rng.random_range(0..64) << 26));
                table.push_account(hashes[hashes.len() - 1]);
            } else if let Some(hash) = hashes.pop() {
                table.pop_account(hash);
                assert_eq!(table.find_account(hash, |account| account as usize == hashes.len()), None);
            }
            for (&hash, expected) in hashes.iter().zip(0..) {
                assert_eq!(table.find_account(hash, |account| account == expected), Some(expected));
            }
        }
    }
}

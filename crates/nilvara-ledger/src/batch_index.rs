//! Finds the mempool's batches by payment id, by account and by checked height.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
};

use nilvara_types::{Batch, PaymentId, PublicKey};

use crate::hashed_slab::IndexTable;

/// The look-ups by hash yield a superset of the matching entries.
#[derive(Default)]
pub struct BatchIndex {
    /// By the hash of the sender and the payment id.
    payments: IndexTable,
    /// The hash of the sender or the fee payer, and the entry.
    accounts: BTreeSet<(u32, u32)>,
    checked_heights: BTreeSet<(u64, u32)>,
    /// SipHash with a random key, because senders choose their ids freely.
    hasher: RandomState,
}

/// The hash of an account, under which [`BatchIndex`] finds its batches.
#[derive(Clone, Copy)]
pub struct AccountHash(u32);

impl BatchIndex {
    pub fn insert_batch(&mut self, index: u32, batch: &Batch) {
        let sender = self.hash_account(&batch.sender);
        for payment in &batch.payments {
            self.payments.insert_index(self.hash_payment(sender, &payment.id), index);
        }
        let fee_payer = batch.fee_payer.as_ref().map(|key| self.hash_account(key));
        self.accounts.extend([sender].into_iter().chain(fee_payer).map(|account| (account.0, index)));
        self.checked_heights.insert((batch.checked_height, index));
    }

    pub fn remove_batch(&mut self, index: u32, batch: &Batch) {
        let sender = self.hash_account(&batch.sender);
        for payment in &batch.payments {
            self.payments.remove_index(self.hash_payment(sender, &payment.id), index);
        }
        for account in [sender].into_iter().chain(batch.fee_payer.as_ref().map(|key| self.hash_account(key))) {
            self.accounts.remove(&(account.0, index));
        }
        self.checked_heights.remove(&(batch.checked_height, index));
    }

    pub fn is_empty(&self) -> bool {
        self.checked_heights.is_empty()
    }

    pub fn hash_account(&self, key: &PublicKey) -> AccountHash {
        AccountHash(self.hasher.hash_one(key.0) as u32)
    }

    pub fn list_by_payment(&self, sender: AccountHash, id: &PaymentId) -> impl Iterator<Item = u32> + use<'_> {
        self.payments.list_indexes(self.hash_payment(sender, id))
    }

    pub fn list_by_account(&self, key: &PublicKey) -> impl Iterator<Item = u32> + use<'_> {
        let AccountHash(hash) = self.hash_account(key);
        self.accounts.range((hash, 0)..=(hash, u32::MAX)).map(|entry| entry.1)
    }

    pub fn list_checked_below(&self, height: u64) -> impl Iterator<Item = u32> {
        self.checked_heights.range(..(height, 0)).map(|entry| entry.1)
    }

    fn hash_payment(&self, sender: AccountHash, id: &PaymentId) -> u32 {
        self.hasher.hash_one((u128::from_le_bytes(id.0), sender.0)) as u32
    }
}

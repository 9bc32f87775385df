//! Finds the mempool's batches by payment id, by account and by checked height.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
};

use nilvara_state::prefetch_value;
use nilvara_types::{Batch, Hash, PaymentId, PublicKey};

use crate::hashed_slab::IndexTable;

/// The newest batch of one paying account. It starts a doubly linked list.
#[derive(Clone, Copy, Default)]
pub struct PayerList(Option<u32>);

#[derive(Clone, Copy)]
struct Row {
    checked_height: u64,
    /// The neighbors in the [`PayerList`].
    newer_index: Option<u32>,
    older_index: Option<u32>,
}

const VACANT_ROW: Row = Row { checked_height: u64::MAX, newer_index: None, older_index: None };

/// The look-ups by hash yield a superset of the matching entries.
#[derive(Default)]
pub struct BatchIndex {
    /// By the hash of the sender and the payment id.
    payments: IndexTable,
    /// By the index of the entry.
    rows: Vec<Row>,
    /// The sender and the entry of each batch that has a fee payer.
    sponsored: BTreeSet<(PublicKey, u32)>,
    account_hasher: foldhash::quality::RandomState,
    /// SipHash with a random key, because senders choose their ids freely.
    payment_hasher: RandomState,
}

/// The hash of an account, under which [`BatchIndex`] finds its payments.
#[derive(Clone, Copy)]
pub struct AccountHash(u32);

impl BatchIndex {
    pub fn prefetch_row(&self, index: u32) {
        self.rows.get(index as usize).into_iter().for_each(prefetch_value);
    }

    pub fn prefetch_payments(&self, batch: &Batch) {
        let sender = self.hash_account(&batch.sender);
        batch.payments.iter().for_each(|payment| self.payments.prefetch_slots(self.hash_payment(sender, &payment.id)));
    }

    /// `list` is that of the paying account of `batch`.
    pub fn insert_batch(&mut self, index: u32, batch: &Batch, list: &mut PayerList) {
        let sender = self.hash_account(&batch.sender);
        for payment in &batch.payments {
            self.payments.insert_value(self.hash_payment(sender, &payment.id), index);
        }
        self.sponsored.extend(batch.fee_payer.map(|_| (batch.sender, index)));
        self.rows.resize(self.rows.len().max(index as usize + 1), VACANT_ROW);
        let older_index = list.0.replace(index);
        self.rows[index as usize] = Row { checked_height: batch.checked_height, newer_index: None, older_index };
        if let Some(older_index) = older_index {
            self.rows[older_index as usize].newer_index = Some(index);
        }
    }

    /// `list` is that of the paying account of `batch`.
    pub fn remove_batch(&mut self, index: u32, batch: &Batch, list: &mut PayerList) {
        let sender = self.hash_account(&batch.sender);
        for payment in &batch.payments {
            let removed = self.payments.remove_value(self.hash_payment(sender, &payment.id), |&other| other == index);
            assert!(removed.is_some(), "every payment of a batch is indexed");
        }
        if batch.fee_payer.is_some() {
            self.sponsored.remove(&(batch.sender, index));
        }
        let Row { newer_index, older_index, .. } = std::mem::replace(&mut self.rows[index as usize], VACANT_ROW);
        *newer_index.map_or(&mut list.0, |index| &mut self.rows[index as usize].older_index) = older_index;
        if let Some(older_index) = older_index {
            self.rows[older_index as usize].newer_index = newer_index;
        }
    }

    pub fn hash_account(&self, key: &PublicKey) -> AccountHash {
        AccountHash(self.account_hasher.hash_one(Hash(key.0)) as u32)
    }

    pub fn list_by_payment(&self, sender: AccountHash, id: &PaymentId) -> impl Iterator<Item = u32> + use<'_> {
        self.payments.list_values(self.hash_payment(sender, id)).copied()
    }

    /// Yields the batches that `key` sends or pays for. `list` is that of `key`.
    pub fn list_by_account(&self, key: &PublicKey, list: PayerList) -> impl Iterator<Item = u32> + use<'_> {
        let paid = std::iter::successors(list.0, |&index| self.rows[index as usize].older_index);
        paid.chain(self.sponsored.range((*key, 0)..=(*key, u32::MAX)).map(|entry| entry.1))
    }

    /// One scan per block costs less than an ordered index.
    pub fn list_checked_below(&self, height: u64) -> impl Iterator<Item = u32> {
        self.rows.iter().zip(0..).filter(move |(row, _)| row.checked_height < height).map(|(_, index)| index)
    }

    fn hash_payment(&self, sender: AccountHash, id: &PaymentId) -> u32 {
        self.payment_hasher.hash_one((u128::from_le_bytes(id.0), sender.0)) as u32
    }
}

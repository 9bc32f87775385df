//! The mempool's rules and queries for batches, which have no order and compete by payment id.

use std::time::Duration;

use nilvara_types::{Batch, PaymentId, PublicKey, Transaction};

use super::{Entry, EntryIndex, Mempool, PendingTransaction};
use crate::{AdmissionError, admission::MAX_PAYMENT_ATTEMPTS};

impl Mempool {
    /// Checks the limit on the pending attempts of each id of `batch`. Attempts cannot exclude their own cancellation.
    pub(super) fn check_attempt_counts(&self, batch: &Batch) -> Result<(), AdmissionError> {
        let sender = self.batches.hash_account(&batch.sender);
        let limit = MAX_PAYMENT_ATTEMPTS << usize::from(batch.is_cancellation());
        let mut ids = batch.payments.iter().map(|payment| payment.id);
        let crowded_id = ids.find(|id| self.batches.list_by_payment(sender, id).nth(limit - 1).is_some());
        crowded_id.map_or(Ok(()), |id| Err(AdmissionError::TooManyAttempts(id)))
    }

    /// Returns the arrival time of the oldest pending attempt that `batch` cancels or closes.
    pub(super) fn find_cancelled_arrival(&self, batch: &Batch) -> Option<Duration> {
        let attempts = batch.is_cancellation().then(|| self.list_rival_indexes(batch))?;
        attempts.map(|index| self.entries[index].arrival.to_time()).min()
    }

    /// Yields a superset of the entries that share an id with `batch`, with repetitions.
    pub fn list_rival_indexes(&self, batch: &Batch) -> impl Iterator<Item = EntryIndex> {
        let sender = self.batches.hash_account(&batch.sender);
        let ids = batch.payments.iter().flat_map(|payment| std::iter::once(&payment.id).chain(&payment.secondary_id));
        ids.flat_map(move |id| self.batches.list_by_payment(sender, id))
    }

    /// Returns the waiting batches whose checked height is below `min_checked_height`, or that have one of `indexes`. An
    /// index of [`Self::list_rival_indexes`] may belong to a later transaction by now.
    pub fn list_affected_batches(&self, mut indexes: Vec<EntryIndex>, min_checked_height: u64) -> Vec<Transaction> {
        indexes.extend(self.batches.list_checked_below(min_checked_height));
        indexes.sort_unstable();
        indexes.dedup();
        let entries = indexes.into_iter().filter_map(|index| self.entries.get_value(index));
        entries.filter(|entry| entry.blocks.is_empty()).map(|entry| entry.transaction.clone()).collect()
    }

    /// Returns the pending batches of `sender` with each of `ids`, oldest first.
    pub fn list_attempts(&self, sender: &PublicKey, ids: &[PaymentId]) -> Vec<Vec<PendingTransaction>> {
        let sender_hash = self.batches.hash_account(sender);
        let list_attempts = |id: &PaymentId| {
            let has_id = |batch: &Batch| batch.sender == *sender && batch.payments.iter().any(|entry| entry.id == *id);
            let entries = self.batches.list_by_payment(sender_hash, id).map(|index| &self.entries[index]);
            sort_pending(entries.filter(|entry| entry.transaction.as_batch().is_some_and(has_id)))
        };
        ids.iter().map(list_attempts).collect()
    }

    /// Yields the batches whose sender or fee payer is `account`.
    pub(super) fn list_batch_entries(&self, account: &PublicKey) -> impl Iterator<Item = &Entry> {
        let list = self.find_sender(account).unwrap_or(&self.new_sender).batches;
        self.batches.list_by_account(account, list).map(|index| &self.entries[index])
    }

    /// Returns the plain transactions and the batches of `sender`, oldest first.
    pub fn list_pending_of_sender(&self, sender: &PublicKey) -> Vec<PendingTransaction> {
        sort_pending(self.list_account_entries(sender).filter(|entry| entry.transaction.sender() == sender))
    }
}

fn sort_pending<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<PendingTransaction> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by_key(|entry| entry.arrival);
    entries.dedup_by_key(|entry| entry.arrival);
    entries.into_iter().map(Entry::to_pending).collect()
}

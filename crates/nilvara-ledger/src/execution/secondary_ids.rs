//! The rules by which secondary ids, and the locks among them, exclude concurrent payments.

use nilvara_types::{Batch, LOCK_BLOCK_VERSION, LockMode, PaymentId, PaymentLock, PublicKey, list_conflicting_ids};

use super::{Executor, batches::OpenBatch};

/// Earlier clients name an invoice by a secondary id that is no lock. The ledger cannot tell which lock has the same invoice, so
/// each of the two kinds records one of these ids, and conflicts with the other.
const ANY_EXCLUSIVE_LOCK_ID: PaymentId = PaymentId(*b"ANY EXCLUSIVE ID");
const ANY_PLAIN_SECONDARY_ID: PaymentId = PaymentId(*b"ANY SECONDARY ID");

pub(super) fn find_lock(block_version: u8, secondary_id: PaymentId) -> Option<PaymentLock> {
    PaymentLock::from_secondary_id(secondary_id).filter(|_| block_version >= LOCK_BLOCK_VERSION)
}

/// Returns the number of ids that `batch` takes of a block's limit. A shared lock is free, so that an ordinary transfer counts once.
pub fn count_ids(block_version: u8, batch: &Batch) -> u64 {
    let is_counted = |&id: &PaymentId| find_lock(block_version, id).is_none_or(|lock| lock.mode == LockMode::Exclusive);
    batch.payments.iter().map(|payment| 1 + u64::from(payment.secondary_id.filter(is_counted).is_some())).sum()
}

impl Executor<'_> {
    pub(super) fn has_conflict(&self, batch: &Batch, secondary_id: PaymentId) -> bool {
        if self.version < LOCK_BLOCK_VERSION {
            return self.writer.has_outcome_above(batch, &secondary_id);
        }
        let other_kind_id = match PaymentLock::from_secondary_id(secondary_id) {
            None => Some(ANY_EXCLUSIVE_LOCK_ID),
            Some(lock) => (lock.mode == LockMode::Exclusive).then_some(ANY_PLAIN_SECONDARY_ID),
        };
        // Any unrelated payment would end a long-lived batch.
        let mut ids = list_conflicting_ids(secondary_id).chain(other_kind_id.filter(|_| !batch.is_long_lived));
        ids.any(|id| self.writer.has_outcome_above(batch, &id))
    }

    /// Records what a payment that has taken effect adds to its own ids. Many payments of a block can add one id.
    pub(super) fn record_lock(&mut self, open: OpenBatch, secondary_id: PaymentId) {
        let ids = match find_lock(self.version, secondary_id) {
            Some(lock) => [
                Some(lock.to_outcome_id(lock.mode)),
                (lock.mode == LockMode::Exclusive).then_some(ANY_EXCLUSIVE_LOCK_ID),
            ],
            None => [None, (self.version >= LOCK_BLOCK_VERSION).then_some(ANY_PLAIN_SECONDARY_ID)],
        };
        for id in ids.into_iter().flatten() {
            if self.find_outcome_height(&open.batch.sender, id) != Some(self.height) {
                self.writer.record_outcomes(open.sender, [&id].into_iter(), self.height);
            }
        }
    }

    fn find_outcome_height(&self, sender: &PublicKey, id: PaymentId) -> Option<u64> {
        let window = &self.writer.tip.window;
        window.find_last_height(&window.compute_key(sender, &id), u64::MAX)
    }
}

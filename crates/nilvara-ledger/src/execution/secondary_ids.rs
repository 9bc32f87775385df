//! The rules by which secondary ids, and the locks among them, exclude concurrent payments.

use nilvara_state::Key;
use nilvara_types::{Batch, LOCK_BLOCK_VERSION, LockMode, PaymentId, PaymentLock, PublicKey, list_conflicting_ids};

use super::{Executor, batches::OpenBatch};
use crate::records::{StateReader, create_secondary_heights_key};

/// Earlier clients name an invoice by a secondary id that is no lock. The ledger cannot tell which lock has the same invoice, so all
/// such ids of an account conflict with all of its exclusive locks. Returns the index of the kind in the account's last heights.
fn find_kind_index(secondary_id: PaymentId) -> Option<usize> {
    PaymentLock::from_secondary_id(secondary_id).map_or(Some(1), |lock| (lock.mode == LockMode::Exclusive).then_some(0))
}

/// Returns the key of the record that the secondary ids of `batch` read.
pub fn find_heights_key(batch: &Batch) -> Option<Key> {
    let mut kinds = batch.payments.iter().filter_map(|payment| find_kind_index(payment.secondary_id?));
    kinds.next().map(|_| create_secondary_heights_key(&batch.sender))
}

pub(super) fn find_lock(block_version: u8, secondary_id: PaymentId) -> Option<PaymentLock> {
    PaymentLock::from_secondary_id(secondary_id).filter(|_| block_version >= LOCK_BLOCK_VERSION)
}

/// Returns the number of ids that `batch` takes of a block's limit. A shared lock is free, so that an ordinary transfer counts once.
pub fn count_ids(block_version: u8, batch: &Batch) -> u64 {
    let is_counted = |&id: &PaymentId| find_lock(block_version, id).is_none_or(|lock| lock.mode == LockMode::Exclusive);
    batch.payments.iter().map(|payment| 1 + u64::from(payment.secondary_id.filter(is_counted).is_some())).sum()
}

impl Executor<'_> {
    /// Yields the ids that a payment with `secondary_id` looks up or records in the window, apart from its own.
    pub(super) fn list_used_ids(&self, secondary_id: PaymentId) -> impl Iterator<Item = PaymentId> {
        let lock = find_lock(self.version, secondary_id);
        let lock_ids = lock.map(|lock| [LockMode::Exclusive, LockMode::Shared].map(|mode| lock.to_outcome_id(mode)));
        lock_ids.into_iter().flatten().chain(lock.is_none().then_some(secondary_id))
    }

    pub(super) fn has_conflict(&self, batch: &Batch, secondary_id: PaymentId) -> bool {
        if self.version < LOCK_BLOCK_VERSION {
            return self.writer.has_outcome_above(batch, &secondary_id);
        }
        list_conflicting_ids(secondary_id).any(|id| self.writer.has_outcome_above(batch, &id))
            || find_kind_index(secondary_id)
                .is_some_and(|index| self.read_heights(&batch.sender)[1 - index] > batch.checked_height)
    }

    /// Records what a payment that has taken effect adds to its own ids. Many payments of a block can take one lock.
    pub(super) fn record_lock(&mut self, open: OpenBatch, secondary_id: PaymentId) {
        let sender = &open.batch.sender;
        if let Some(id) = find_lock(self.version, secondary_id).map(|lock| lock.to_outcome_id(lock.mode)) {
            let window = &self.writer.tip.window;
            if window.find_last_height(&window.compute_key(sender, &id), u64::MAX) != Some(self.height) {
                self.writer.record_outcomes(open.sender, [&id].into_iter(), self.height);
            }
        }
        if let Some(index) = find_kind_index(secondary_id).filter(|_| self.version >= LOCK_BLOCK_VERSION) {
            let mut heights = self.read_heights(sender);
            if std::mem::replace(&mut heights[index], self.height) != self.height {
                self.writer.write_value(create_secondary_heights_key(sender), &heights);
            }
        }
    }

    fn read_heights(&self, sender: &PublicKey) -> [u64; 2] {
        self.writer.read_value(&create_secondary_heights_key(sender)).unwrap_or_default()
    }
}

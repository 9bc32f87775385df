//! The records with which the ledger remembers single ids beyond the window.
//!
//! An expired record counts as absent. To reclaim its space, each record has one entry in a queue, and the creation of a record
//! examines the two oldest entries. So no block has to find the records that expire, and garbage shrinks whenever records are added.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{PAYMENT_WINDOW_HEIGHTS, PaymentId, PublicKey, Retention};

use crate::{
    delta_writer::{AccountIndex, DeltaWriter},
    pricing::RETENTION_UNITS,
    records::{StateReader, create_queue_key, create_retention_key},
};

const EXAMINED_ENTRY_COUNT: u64 = 2;

/// The account need not exist.
pub type RetentionKey = (PublicKey, PaymentId);
/// A record, and a time before which it does not expire.
pub type QueueEntry = (RetentionKey, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetentionRecord {
    /// The record covers every height above this one.
    pub min_checked_height: u64,
    /// The last covered height with an outcome, or 0.
    pub last_outcome_height: u64,
    /// The record is absent from a block with a later ledger time.
    pub expiry_ms: u64,
}

/// Returns the record unless `is_past` holds for its expiry.
pub fn find_retention(
    state: &impl StateReader,
    key: &RetentionKey,
    is_past: impl FnOnce(u64) -> bool,
) -> Option<RetentionRecord> {
    state.read_value::<RetentionRecord>(&create_retention_key(key)).filter(|record| !is_past(record.expiry_ms))
}

impl DeltaWriter<'_> {
    /// Records that the payments of `sender` with `ids` have an outcome at `height`. This cannot be rolled back.
    pub fn record_outcomes<'a>(&mut self, sender: AccountIndex, ids: impl Iterator<Item = &'a PaymentId>, height: u64) {
        let (address, has_records) = (*self.get_address(sender), self.get_account(sender).retention_count > 0);
        for id in ids {
            self.tip.window.insert_key(self.tip.window.compute_key(&address, id), height);
            if has_records && let Some(record) = find_retention(self, &(address, *id), |_| false) {
                self.write_value(
                    create_retention_key(&(address, *id)),
                    &RetentionRecord { last_outcome_height: height, ..record },
                );
            }
        }
    }

    /// Creates or extends a record in the block with `height` and the ledger time `time_ms`.
    pub fn retain_id(&mut self, retention: &Retention, height: u64, time_ms: u64) {
        let key = (retention.account, retention.id);
        let expiry_ms = time_ms.saturating_add(1_000 * u64::from(retention.duration_seconds));
        let stored = find_retention(self, &key, |_| false);
        if stored.is_none() {
            self.remove_expired_retentions(time_ms);
            self.push_queue_entry((key, expiry_ms));
            let account = self.load_account(&key.0);
            self.edit_account(account).retention_count += 1;
        }
        let record = stored.filter(|record| record.expiry_ms >= time_ms).unwrap_or_else(|| {
            self.growth.retention_unit_count += RETENTION_UNITS;
            let min_checked_height = height.saturating_sub(PAYMENT_WINDOW_HEIGHTS);
            let last_height = self.tip.window.find_last_height(&self.tip.window.compute_key(&key.0, &key.1), height);
            // The window also has earlier heights, but only on nodes whose final height is low enough.
            let last_outcome_height = last_height.filter(|&last_height| last_height > min_checked_height).unwrap_or(0);
            RetentionRecord { min_checked_height, last_outcome_height, expiry_ms }
        });
        self.write_value(
            create_retention_key(&key),
            &RetentionRecord { expiry_ms: expiry_ms.max(record.expiry_ms), ..record },
        );
    }

    fn push_queue_entry(&mut self, entry: QueueEntry) {
        self.write_value(create_queue_key(self.globals.retention_queue.1), &entry);
        self.globals.retention_queue.1 += 1;
    }

    fn remove_expired_retentions(&mut self, time_ms: u64) {
        let (start, end) = self.globals.retention_queue;
        for index in start..end.min(start + EXAMINED_ENTRY_COUNT) {
            let (key, min_expiry_ms): QueueEntry =
                self.read_value(&create_queue_key(index)).expect("the queue has no gaps");
            self.remove_record(create_queue_key(index));
            self.globals.retention_queue.0 += 1;
            let find_expiry = || Some(find_retention(self, &key, |expiry_ms| expiry_ms < time_ms)?.expiry_ms);
            if let Some(expiry_ms) = (min_expiry_ms >= time_ms).then_some(min_expiry_ms).or_else(find_expiry) {
                self.push_queue_entry((key, expiry_ms));
            } else {
                self.remove_record(create_retention_key(&key));
                let account = self.load_account(&key.0);
                self.edit_account(account).retention_count -= 1;
            }
        }
    }
}

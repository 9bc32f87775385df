//! The records with which the ledger remembers single ids beyond the window, at the tip of the active branch.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{PaymentId, PublicKey};

/// The account need not exist, so the key has its address.
pub type RetentionKey = (PublicKey, PaymentId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetentionRecord {
    /// The record covers every height above this one.
    pub min_checked_height: u64,
    /// The last covered height with an outcome, or 0.
    pub last_outcome_height: u64,
    /// The first block with a later ledger time removes the record.
    pub expiry_ms: u64,
}

pub struct RetentionChange {
    pub key: RetentionKey,
    pub old: Option<RetentionRecord>,
    pub new: Option<RetentionRecord>,
}

#[derive(Default)]
pub struct Retentions {
    records: BTreeMap<RetentionKey, RetentionRecord>,
    expiries: BTreeSet<(u64, RetentionKey)>,
}

impl Retentions {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn find_record(&self, key: &RetentionKey) -> Option<RetentionRecord> {
        self.records.get(key).copied()
    }

    pub fn has_account(&self, account: &PublicKey) -> bool {
        self.records.range((*account, PaymentId([0; 16]))..).next().is_some_and(|(key, _)| key.0 == *account)
    }

    pub fn find_first_expiry(&self) -> Option<(u64, RetentionKey)> {
        self.expiries.first().copied()
    }

    /// Yields the records by ascending key.
    pub fn list_records(&self) -> impl Iterator<Item = (&RetentionKey, &RetentionRecord)> {
        self.records.iter()
    }

    /// Removes the record if `new` is `None`.
    pub fn replace_record(&mut self, key: RetentionKey, new: Option<RetentionRecord>) -> RetentionChange {
        let old = match new {
            Some(record) => self.records.insert(key, record),
            None => self.records.remove(&key),
        };
        if let Some(record) = old {
            self.expiries.remove(&(record.expiry_ms, key));
        }
        self.expiries.extend(new.map(|record| (record.expiry_ms, key)));
        RetentionChange { key, old, new }
    }

    pub fn revert_changes(&mut self, changes: &[RetentionChange]) {
        for change in changes.iter().rev() {
            self.replace_record(change.key, change.old);
        }
    }
}

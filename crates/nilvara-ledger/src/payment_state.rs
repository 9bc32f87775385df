//! What the ledger remembers about payment ids at the tip, and the rule that lets each id settle at most once.

use std::sync::Arc;

use nilvara_types::{Batch, PAYMENT_WINDOW_HEIGHTS, PaymentId, Retention};
use smallvec::SmallVec;

use crate::{
    payment_window::{PaymentWindow, Segment, create_window_key},
    retention::{RetentionChange, RetentionRecord, Retentions},
    tables::AccountIndex,
};

/// Why no block at a given height, nor any of its descendants, can contain a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WindowError {
    #[error("checked_height is {checked_height}, expected at least {min_checked_height}")]
    Outdated { checked_height: u64, min_checked_height: u64 },
    #[error("every payment id, or one of an atomic batch, has an outcome above checked_height {checked_height}")]
    Decided { checked_height: u64 },
}

/// The effect of one block on the [`PaymentState`] of its parent.
#[derive(Default)]
pub struct PaymentDelta {
    /// Present in the first block of version 4.
    last_legacy_height: Option<u64>,
    segment: Option<Arc<Segment>>,
    retention_changes: Vec<RetentionChange>,
}

#[derive(Default)]
pub struct PaymentState {
    /// `U`: the height of the last block before version 4. `None` until the branch has a block of that version.
    pub last_legacy_height: Option<u64>,
    pub window: PaymentWindow,
    pub retentions: Retentions,
    /// The changes of the block that is executing.
    open_delta: PaymentDelta,
}

impl PaymentState {
    /// Returns for each payment whether the block at `height` skips it, if that block sees the outcomes up to
    /// `max_outcome_height`. `sender` is the row of the batch's sender.
    pub fn list_skips(
        &self,
        batch: &Batch,
        sender: Option<AccountIndex>,
        height: u64,
        max_outcome_height: u64,
    ) -> Result<SmallVec<[bool; 16]>, WindowError> {
        let checked_height = batch.checked_height;
        let legacy_height = self.last_legacy_height.filter(|&legacy_height| legacy_height < max_outcome_height);
        let min_checked_height = height.saturating_sub(PAYMENT_WINDOW_HEIGHTS).max(legacy_height.unwrap_or(0));
        let outdated = WindowError::Outdated { checked_height, min_checked_height };
        let needs_retention = checked_height < min_checked_height;
        if needs_retention && (!batch.is_long_lived || Some(checked_height) < legacy_height) {
            return Err(outdated);
        }
        let is_skipped = |id: &PaymentId| {
            let mut last_height = sender
                .and_then(|sender| self.window.find_last_height(&create_window_key(sender, id), max_outcome_height));
            if needs_retention {
                let record = self.retentions.find_record(&(batch.sender, *id));
                let record = record.filter(|record| record.min_checked_height <= checked_height).ok_or(outdated)?;
                last_height =
                    last_height.max(Some(record.last_outcome_height).filter(|&height| height <= max_outcome_height));
            }
            Ok(last_height > Some(checked_height))
        };
        let skips = batch.payments.iter().map(|payment| is_skipped(&payment.id)).collect::<Result<SmallVec<_>, _>>()?;
        if !skips.contains(&false) || (batch.is_atomic && skips.contains(&true)) {
            return Err(WindowError::Decided { checked_height });
        }
        Ok(skips)
    }

    /// `checked_height` must be within the window.
    pub fn has_outcome_above(&self, sender: AccountIndex, id: &PaymentId, checked_height: u64) -> bool {
        self.window.find_last_height(&create_window_key(sender, id), u64::MAX) > Some(checked_height)
    }

    /// Starts a block of version 4, and removes the retention records for whose expiry `is_past` holds.
    pub fn begin_block(&mut self, height: u64, mut is_past: impl FnMut(u64) -> bool) {
        if self.last_legacy_height.is_none() {
            self.last_legacy_height = Some(height - 1);
            self.open_delta.last_legacy_height = self.last_legacy_height;
        }
        while let Some((expiry_ms, key)) = self.retentions.find_first_expiry()
            && is_past(expiry_ms)
        {
            self.open_delta.retention_changes.push(self.retentions.replace_record(key, None));
        }
    }

    /// Records that the payments of `batch` with `ids` have an outcome at `height`. This cannot be rolled back.
    pub fn record_outcomes<'a>(
        &mut self,
        batch: &Batch,
        sender: AccountIndex,
        ids: impl Iterator<Item = &'a PaymentId>,
        height: u64,
    ) {
        let has_records = self.retentions.has_account(&batch.sender);
        for id in ids {
            self.window.insert_key(create_window_key(sender, id), height);
            let key = (batch.sender, *id);
            if has_records && let Some(record) = self.retentions.find_record(&key) {
                let record = RetentionRecord { last_outcome_height: height, ..record };
                self.open_delta.retention_changes.push(self.retentions.replace_record(key, Some(record)));
            }
        }
    }

    /// Creates or extends a record in the block at `height`. `account` is the row of `retention.account`.
    pub fn retain_id(&mut self, retention: &Retention, account: Option<AccountIndex>, height: u64, expiry_ms: u64) {
        let key = (retention.account, retention.id);
        let record = self.retentions.find_record(&key).unwrap_or_else(|| {
            let min_checked_height = height.saturating_sub(PAYMENT_WINDOW_HEIGHTS);
            let last_height =
                account.and_then(|account| self.window.find_last_height(&create_window_key(account, &key.1), height));
            // The window also has earlier heights, but only on nodes whose final height is low enough.
            let last_outcome_height = last_height.filter(|&last_height| last_height > min_checked_height).unwrap_or(0);
            RetentionRecord { min_checked_height, last_outcome_height, expiry_ms }
        });
        let record = RetentionRecord { expiry_ms: expiry_ms.max(record.expiry_ms), ..record };
        self.open_delta.retention_changes.push(self.retentions.replace_record(key, Some(record)));
    }

    pub fn count_retention_changes(&self) -> usize {
        self.open_delta.retention_changes.len()
    }

    /// Undoes the executing block's changes to retention records after the first `change_count`.
    pub fn roll_back(&mut self, change_count: usize) {
        self.retentions.revert_changes(&self.open_delta.retention_changes[change_count..]);
        self.open_delta.retention_changes.truncate(change_count);
    }

    /// Returns the delta of the executing block, which remains applied.
    pub fn end_block(&mut self) -> PaymentDelta {
        PaymentDelta { segment: self.window.close_segment(), ..std::mem::take(&mut self.open_delta) }
    }

    pub fn apply_delta(&mut self, delta: &PaymentDelta) {
        self.last_legacy_height = self.last_legacy_height.or(delta.last_legacy_height);
        if let Some(segment) = &delta.segment {
            self.window.push_segment(segment.clone());
        }
        for change in &delta.retention_changes {
            self.retentions.replace_record(change.key, change.new);
        }
    }

    pub fn revert_delta(&mut self, delta: &PaymentDelta) {
        self.last_legacy_height.take_if(|_| delta.last_legacy_height.is_some());
        if delta.segment.is_some() {
            self.window.pop_segment();
        }
        self.retentions.revert_changes(&delta.retention_changes);
    }

    /// `delta` is applied, and belongs to the block at `height`.
    pub fn finalize_delta(&mut self, delta: &PaymentDelta, height: u64) {
        if let Some(segment) = &delta.segment {
            self.window.finalize_segment(segment);
        }
        self.window.prune_segments(height.saturating_sub(PAYMENT_WINDOW_HEIGHTS));
    }
}

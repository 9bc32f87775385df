//! The locks that keep a row from settling beside a transaction of another lane that the run has not read.

use std::collections::BTreeSet;

use nilvara_client::{FIRST_BULK_LANE, PaymentKey};
use nilvara_types::{Lock, Transfer};

use crate::Payment;

/// A row and its copy with a damaged reference differ in their lanes. Both share the recipient, the asset and the amount,
/// and at least one of them is not ASCII or `may_differ`, so that one takes this lock exclusively.
fn compute_amount_lock(row: &Transfer, may_differ: bool) -> Lock {
    nilvara_client::compute_amount_lock(row, !row.reference.is_ascii() || may_differ)
}

pub(crate) fn list_row_locks<'a>(rows: impl Iterator<Item = &'a Payment>, locks_references: bool) -> Vec<Lock> {
    let mut locks = BTreeSet::new();
    for row in rows {
        locks.insert(compute_amount_lock(&row.transfer, row.is_unterminated || row.has_quoted_reference));
        locks.extend(locks_references.then(|| PaymentKey::from_transfer(&row.transfer).compute_lock(true)));
    }
    locks.into_iter().collect()
}

/// Returns the locks that a run with the default scope has taken for `rows`, which have no idempotency key, in `lane`.
pub(crate) fn list_settled_locks(rows: &[Transfer], lane: u16) -> impl Iterator<Item = Lock> {
    let reference_lock = (!rows.is_empty()).then(|| Lock::new(lane - FIRST_BULK_LANE, true));
    rows.iter().map(|row| compute_amount_lock(row, false)).chain(reference_lock)
}

//! The locks that keep a row from settling beside a transaction of another lane that the run has not read.

use std::collections::BTreeSet;

use nilvara_client::{BULK_LANE_COUNT, FIRST_BULK_LANE, PaymentKey};
use nilvara_types::{Domain, Hash, Lock, Transfer};

use crate::Payment;

/// These follow the buckets of references.
const AMOUNT_BUCKET_COUNT: u64 = 64;

/// Holds for at least one of a row and its copy with encoding damage or without quotation marks.
pub(crate) fn is_reference_unstable(cell: &str) -> bool {
    !cell.is_ascii() || cell.contains('"')
}

/// Two copies of a row can differ in their lanes and references. They share the recipient, the asset and the amount, so
/// the one with an unstable reference takes this lock exclusively.
fn compute_amount_lock(Transfer { recipient, asset, amount, .. }: &Transfer, is_exclusive: bool) -> Lock {
    let bucket = Hash::compute(Domain::BulkPaymentLane, &(recipient, asset, amount)).get_prefix() % AMOUNT_BUCKET_COUNT;
    Lock::new(BULK_LANE_COUNT + bucket as u16, is_exclusive)
}

pub(crate) fn list_row_locks<'a>(rows: impl Iterator<Item = &'a Payment>, locks_references: bool) -> Vec<Lock> {
    let mut locks = BTreeSet::new();
    for row in rows {
        locks.insert(compute_amount_lock(&row.transfer, row.has_unstable_reference));
        locks.extend(locks_references.then(|| PaymentKey::from_transfer(&row.transfer).compute_lock(true)));
    }
    locks.into_iter().collect()
}

/// Returns the locks that a run with the default scope has taken for `rows`, which have no idempotency key, in `lane`.
pub(crate) fn list_settled_locks(rows: &[Transfer], lane: u16) -> impl Iterator<Item = Lock> {
    let reference_lock = (!rows.is_empty()).then(|| Lock::new(lane - FIRST_BULK_LANE, true));
    rows.iter().map(|row| compute_amount_lock(row, is_reference_unstable(&row.reference))).chain(reference_lock)
}

//! The locks that keep a row from settling beside a transaction of another lane that the run has not read.

use std::collections::BTreeSet;

use nilvara_client::{BULK_LANE_COUNT, PaymentKey};
use nilvara_types::{Domain, Hash, Lock, Transfer};

/// These follow the buckets of references.
const AMOUNT_BUCKET_COUNT: u64 = 64;

/// A row and its copy with encoding damage differ in their lanes and references. They share the recipient, the asset
/// and the amount, and at least one of them is not ASCII, so that one takes this lock exclusively.
fn compute_amount_lock(Transfer { recipient, asset, amount, reference }: &Transfer) -> Lock {
    let bucket = Hash::compute(Domain::BulkPaymentLane, &(recipient, asset, amount)).get_prefix() % AMOUNT_BUCKET_COUNT;
    Lock::new(BULK_LANE_COUNT + bucket as u16, !reference.is_ascii())
}

pub(crate) fn list_row_locks<'a>(rows: impl Iterator<Item = &'a Transfer>, locks_references: bool) -> Vec<Lock> {
    let mut locks = BTreeSet::new();
    for row in rows {
        locks.insert(compute_amount_lock(row));
        locks.extend(locks_references.then(|| PaymentKey::from_transfer(row).compute_lock(true)));
    }
    locks.into_iter().collect()
}

//! The locks that keep a row from settling beside a transaction of another lane that the run has not read.

use std::collections::BTreeSet;

use nilvara_client::{BULK_LANE_COUNT, FIRST_BULK_LANE, PaymentKey};
use nilvara_types::{Domain, Hash, Lock, Transfer};

use crate::Payment;

/// These follow the buckets of references.
const AMOUNT_BUCKET_COUNT: u64 = 64;

/// A row and its copy with encoding damage differ in their lanes and references, and a quoted row had another lane in
/// release `c5a38ba`. Both copies share the recipient, the asset and the amount, and at least one of them is not ASCII or
/// has quotation marks, so that one takes this lock exclusively.
fn compute_amount_lock(Transfer { recipient, asset, amount, reference }: &Transfer) -> Lock {
    let is_exclusive = !reference.is_ascii() || reference.contains('"');
    let bucket = Hash::compute(Domain::BulkPaymentLane, &(recipient, asset, amount)).get_prefix() % AMOUNT_BUCKET_COUNT;
    Lock::new(BULK_LANE_COUNT + bucket as u16, is_exclusive)
}

pub(crate) fn list_row_locks<'a>(rows: impl Iterator<Item = &'a Payment>, locks_references: bool) -> Vec<Lock> {
    let mut locks = BTreeSet::new();
    for row in rows {
        let mut keys = if locks_references { PaymentKey::list_versions(&row.transfer) } else { Vec::new() };
        // A row has room for two locks. The lock of earlier releases always stays, and so does the amount's lock of a
        // reference that an encoding can damage.
        if keys.len() > 1 && !row.transfer.reference.is_ascii() {
            keys.remove(0);
        }
        locks.extend((keys.len() < 2).then(|| compute_amount_lock(&row.transfer)));
        locks.extend(keys.iter().map(|key| key.compute_lock(true)));
    }
    locks.into_iter().collect()
}

/// Returns the locks that a run with the default scope has taken for `rows`, which have no idempotency key, in `lane`.
pub(crate) fn list_settled_locks(rows: &[Transfer], lane: u16) -> impl Iterator<Item = Lock> {
    let reference_lock = (!rows.is_empty()).then(|| Lock::new(lane - FIRST_BULK_LANE, true));
    rows.iter().map(compute_amount_lock).chain(reference_lock)
}

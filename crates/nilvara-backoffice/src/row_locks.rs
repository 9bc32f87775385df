//! The locks that keep a row from settling beside a transaction of another lane that the run has not read.

use std::collections::BTreeSet;

use nilvara_client::{FIRST_BULK_LANE, PaymentKey};
use nilvara_types::{Amount, Asset, Lock, MAX_LOCKS_PER_TRANSFER, PublicKey, Transfer};

use crate::{Payment, row_journal::hash_row};

/// In minor units.
const PADDING_AMOUNT: Amount = 1;

/// A row and its copy with a damaged reference differ in their lanes. Both share the recipient, the asset and the amount,
/// and at least one of them is not ASCII or `may_differ`, so that one takes this lock exclusively.
fn compute_amount_lock(row: &Transfer, may_differ: bool) -> Lock {
    nilvara_client::compute_amount_lock(row, !row.reference.is_ascii() || may_differ)
}

pub(crate) fn list_row_locks<'a>(rows: impl Iterator<Item = &'a Payment>, locks_references: bool) -> Vec<Lock> {
    let mut locks = BTreeSet::new();
    for row in rows {
        let keys = PaymentKey::list_versions(&row.transfer);
        let may_differ = row.is_unterminated || row.has_quoted_reference || keys.len() > 1;
        locks.insert(compute_amount_lock(&row.transfer, may_differ));
        locks.extend(keys.iter().filter(|_| locks_references).map(|key| key.compute_lock(true)));
    }
    locks.into_iter().collect()
}

/// Returns the transfers of a transaction with `rows` and `lock_count` locks. A reference such as `="00123"` needs a third
/// lock, so a transfer from `sender` to itself precedes the rows if their guard would exceed the limit. The rows of one
/// lane share a lock, so one such transfer suffices, and over 128 rows need none.
pub(crate) fn pad_transfers(sender: PublicKey, mut rows: Vec<Transfer>, lock_count: usize) -> Vec<Transfer> {
    if lock_count > MAX_LOCKS_PER_TRANSFER * rows.len() {
        // With a constant reference, `cancel` would take unrelated transactions for attempts of one payment.
        let reference = format!("guard {:016x}", hash_row(&rows[0]));
        // The sender holds the row's asset, unless it is the issuer, whose transfer would be an issue and a redemption.
        let asset = if rows[0].asset.is_issued_by(&sender) { Asset::NATIVE } else { rows[0].asset.clone() };
        rows.insert(0, Transfer { recipient: sender, asset, amount: PADDING_AMOUNT, reference });
    }
    rows
}

/// Returns an upper bound on the fees that [`pad_transfers`] needs for `rows`.
pub(crate) fn estimate_padding_cost<'a>(rows: impl Iterator<Item = &'a Payment>, operation_fee: Amount) -> i128 {
    let rows = rows.filter(|row| has_two_keys(&row.transfer));
    let transaction_count = BTreeSet::from_iter(rows.map(|row| (row.lane, row.nonce))).len();
    transaction_count as i128 * i128::from(operation_fee)
}

/// Returns the native units that [`pad_transfers`] can transfer for those of `rows` whose currency `sender` issues.
pub(crate) fn find_native_padding<'a>(
    sender: &PublicKey,
    mut rows: impl Iterator<Item = &'a Payment>,
) -> Option<Amount> {
    rows.any(|row| row.transfer.asset.is_issued_by(sender) && has_two_keys(&row.transfer)).then_some(PADDING_AMOUNT)
}

/// Returns the locks that a run with the default scope has taken for `rows`, which have no idempotency key, in `lane`.
pub(crate) fn list_settled_locks(sender: PublicKey, rows: &[Transfer], lane: u16) -> impl Iterator<Item = Lock> {
    let reference_lock = (!rows.is_empty()).then(|| Lock::new(lane - FIRST_BULK_LANE, true));
    let rows = rows.iter().filter(move |row| row.recipient != sender);
    rows.map(|row| compute_amount_lock(row, has_two_keys(row))).chain(reference_lock)
}

fn has_two_keys(row: &Transfer) -> bool {
    PaymentKey::list_versions(row).len() > 1
}

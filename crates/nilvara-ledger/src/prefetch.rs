//! Finds the records that transactions are about to use, so that the disk and the memory can serve them concurrently. Nothing
//! here affects a result.

use std::borrow::Borrow;

use nilvara_state::{Key, RecordCache, prefetch_value};
use nilvara_types::{Action, Asset, Content, LaneKey, PublicKey, Transaction};

use crate::{
    execution::{list_authorizers, list_credits},
    records::{create_account_key, create_currency_index_key, create_lane_key, create_retention_key},
    state::Tip,
};

/// Small enough for the records of a batch to stay in the L2 cache until they are used.
pub const BATCH_OPERATION_COUNT: usize = 128;

/// Splits `transactions` into batches of about [`BATCH_OPERATION_COUNT`] operations, and prefetches each batch's
/// transactions.
pub fn split_batches<T: Borrow<Transaction>>(mut transactions: &[T]) -> impl Iterator<Item = &[T]> {
    let mut prefetched_count = 0;
    std::iter::from_fn(move || {
        let max_count = transactions.len().min(BATCH_OPERATION_COUNT);
        transactions[prefetched_count..max_count]
            .iter()
            .for_each(|entry| prefetch_value(entry.borrow().borrow_allocation()));
        let mut operation_count = 0;
        let last_index = transactions.iter().map(T::borrow).position(|transaction| {
            match transaction.content() {
                Content::Plain(plain) => plain.body.operations.iter().for_each(prefetch_value),
                Content::Batch(signed) => {
                    signed.batch.payments.iter().for_each(prefetch_value);
                    signed.sender_approvals.0.iter().for_each(|approval| prefetch_value(&approval.key));
                }
            }
            operation_count += transaction.count_operations();
            operation_count >= BATCH_OPERATION_COUNT
        });
        let batch = transactions.split_off(..=last_index.or(transactions.len().checked_sub(1))?)?;
        prefetched_count = max_count - batch.len();
        Some(batch)
    })
}

/// Yields the accounts that authorize `transaction`, and those that it credits.
pub fn list_addresses(transaction: &Transaction) -> impl Iterator<Item = &PublicKey> {
    list_authorizers(transaction).chain(list_credits(transaction).map(|(recipient, ..)| recipient))
}

/// Appends the keys of the records, other than accounts and further cells, that `transaction` is likely to read.
pub fn append_other_keys(transaction: &Transaction, keys: &mut Vec<Key>) {
    for (_, asset, _) in list_credits(transaction) {
        if let Asset::Issued(currency) = asset {
            keys.push(create_currency_index_key(currency));
        }
    }
    match transaction.content() {
        Content::Plain(plain) if plain.body.sequence == 0 => {
            keys.push(create_lane_key(&LaneKey::new(&plain.body.sender, plain.body.lane)))
        }
        Content::Plain(_) => {}
        Content::Batch(signed) => {
            keys.extend(crate::execution::find_heights_key(&signed.batch));
            for payment in &signed.batch.payments {
                if let Action::Retain(retention) = &payment.action {
                    keys.extend([
                        create_account_key(&retention.account),
                        create_retention_key(&(retention.account, retention.id)),
                    ]);
                }
                if signed.batch.is_long_lived {
                    let ids = payment.list_ids().flat_map(nilvara_types::list_conflicting_ids);
                    keys.extend(ids.map(|id| create_retention_key(&(signed.batch.sender, id))));
                }
            }
        }
    }
}

/// Loads what the admission of `batch` reads of the state.
pub fn prefetch_senders(records: &RecordCache, tip: &Tip, batch: &[Transaction]) {
    tip.window.prefetch_keys(batch.iter());
    let keys = Vec::from_iter(batch.iter().flat_map(list_authorizers).map(create_account_key));
    tip.overlay.find_records(&keys);
    records.read_records(&keys);
}

/// Returns the keys of the records that the execution of `transactions` is likely to read.
pub fn list_execution_keys<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Vec<Key> {
    let mut keys = Vec::new();
    for transaction in transactions {
        keys.extend(list_addresses(transaction).map(create_account_key));
        append_other_keys(transaction, &mut keys);
    }
    keys
}

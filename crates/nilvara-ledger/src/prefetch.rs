//! Finds the records that transactions are about to use, so that the disk can serve them concurrently. Nothing here affects a
//! result.

use std::{borrow::Borrow, hint::black_box};

use nilvara_state::{Key, RecordCache};
use nilvara_types::{Action, Asset, Content, LaneKey, PublicKey, Transaction};

use crate::{
    execution::{list_authorizers, list_credits},
    records::{create_account_key, create_currency_index_key, create_lane_key, create_retention_key},
};

/// Small enough for the records of a batch to stay in the L2 cache until they are used.
pub const BATCH_OPERATION_COUNT: usize = 128;

/// Splits `transactions` into batches of about [`BATCH_OPERATION_COUNT`] operations, and loads each batch's
/// transactions.
pub fn split_batches<T: Borrow<Transaction>>(mut transactions: &[T]) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut operation_count = 0;
        let last_index = transactions.iter().map(T::borrow).position(|transaction| {
            black_box((transaction.sender().0[0], transaction.fee(), transaction.id().sequence));
            black_box(transaction.encoded_length());
            match transaction.content() {
                Content::Plain(plain) => _ = black_box(std::mem::discriminant(&plain.body.operations[0])),
                Content::Batch(signed) => {
                    _ = black_box((
                        signed.batch.payments[0].id,
                        signed.sender_approvals.0.first().map(|first| first.key),
                    ))
                }
            }
            operation_count += transaction.count_operations();
            operation_count >= BATCH_OPERATION_COUNT
        });
        transactions.split_off(..=last_index.or(transactions.len().checked_sub(1))?)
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
            for payment in &signed.batch.payments {
                if let Action::Retain(retention) = &payment.action {
                    keys.extend([
                        create_account_key(&retention.account),
                        create_retention_key(&(retention.account, retention.id)),
                    ]);
                }
                keys.extend(
                    signed.batch.is_long_lived.then(|| create_retention_key(&(signed.batch.sender, payment.id))),
                );
            }
        }
    }
}

/// Caches the records that the admission of `batch` reads.
pub fn prefetch_senders(records: &RecordCache, batch: &[Transaction]) {
    records.prefetch_records(|| batch.iter().flat_map(list_authorizers).map(create_account_key).collect());
}

/// Caches the records that the execution of `transactions` reads.
pub fn prefetch_execution<'a>(records: &RecordCache, transactions: impl IntoIterator<Item = &'a Transaction>) {
    records.prefetch_records(|| {
        let mut keys = Vec::new();
        for transaction in transactions {
            keys.extend(list_addresses(transaction).map(create_account_key));
            append_other_keys(transaction, &mut keys);
        }
        keys
    });
}

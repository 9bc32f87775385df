//! Loads the memory that a batch of transactions is about to use into the cache.
//!
//! One transfer follows about twenty dependent cache misses. Each loop here takes one step of that chain for a whole
//! batch, so the processor overlaps the misses. Nothing here affects a result. See `journal/ledger-state.md`.

use std::{borrow::Borrow, hint::black_box};

use nilvara_types::{Content, NATIVE_ASSET, PublicKey, Transaction};

use crate::{
    cell::TipDifferences,
    execution::list_credits,
    tables::{CellReference, Field, INLINE_CELL_COUNT, Tables},
};

/// Small enough for the rows of a batch to stay in the L2 cache until they are used.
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
                    _ = black_box((signed.batch.payments[0].id, signed.sender_approvals.0[0].key))
                }
            }
            operation_count += transaction.count_operations();
            operation_count >= BATCH_OPERATION_COUNT
        });
        transactions.split_off(..=last_index.or(transactions.len().checked_sub(1))?)
    })
}

/// An account, and one bit for the tag of each field to load.
type AccountAccess<'a> = (&'a PublicKey, u32);

fn compute_tag_bit(field: Field) -> u32 {
    1 << field.compute_tag()
}

fn build_sender_access(transaction: &Transaction) -> AccountAccess<'_> {
    let lane_bit = transaction.as_plain().map_or(0, |plain| compute_tag_bit(Field::Sequence(plain.body.lane)));
    (transaction.sender(), compute_tag_bit(Field::Balance(NATIVE_ASSET)) | lane_bit)
}

/// Loads the rows that the admission of `batch` reads.
pub fn prefetch_senders(tables: &Tables, tip: &TipDifferences, batch: &[Transaction]) {
    prefetch_accounts(tables, tip, &batch.iter().map(build_sender_access).collect::<Vec<_>>());
}

/// Loads the rows that the execution of `batch` reads.
pub fn prefetch_execution<T: Borrow<Transaction>>(tables: &Tables, tip: &TipDifferences, batch: &[T]) {
    let mut accesses = Vec::with_capacity(2 * BATCH_OPERATION_COUNT);
    for transaction in batch.iter().map(T::borrow) {
        let mut sender_access = build_sender_access(transaction);
        list_credits(transaction).for_each(|(recipient, asset, _)| {
            let tag_bit = tables.find_balance_field(asset).map_or(0, compute_tag_bit);
            accesses.push((recipient, tag_bit));
            sender_access.1 |= tag_bit;
        });
        accesses.push(sender_access);
    }
    prefetch_accounts(tables, tip, &accesses);
}

fn prefetch_accounts(tables: &Tables, tip: &TipDifferences, accesses: &[AccountAccess]) {
    let hashes: Vec<_> = accesses.iter().map(|&(key, tag_bits)| (tables.hash_key(key), tag_bits)).collect();
    hashes.iter().for_each(|&(hash, _)| tables.account_indexes.prefetch_entry(hash));
    let find_account = |(hash, tag_bits)| Some((tables.account_indexes.find_account(hash, |_| true)?, tag_bits));
    let accounts: Vec<_> = hashes.into_iter().filter_map(find_account).collect();
    for &(account, _) in &accounts {
        black_box(tables.accounts[account].key.0[0]);
    }
    let (mut cells, mut cell_count) = (vec![0; accounts.len() * INLINE_CELL_COUNT], 0);
    for (account, tag_bits) in accounts {
        // Overwriting a mismatch, instead of skipping it, keeps unpredictable branches out of the loop.
        for reference in tables.accounts[account].inline_cells {
            cells[cell_count] = reference.get_cell();
            cell_count += (tag_bits >> reference.get_tag() & u32::from(reference != CellReference::NONE)) as usize;
        }
    }
    for &cell in &cells[..cell_count] {
        black_box(tables.cells[cell].final_value);
    }
    tip.prefetch_differences(&tables.cells, cells.into_iter().take(cell_count));
}

//! Loads the memory that a batch of transactions is about to use into the cache.
//!
//! One transfer follows about twenty dependent cache misses. Each loop here takes one step of that chain for a whole
//! batch, so the processor overlaps the misses. Nothing here affects a result. See `journal/ledger-state.md`.

use std::{borrow::Borrow, hint::black_box};

use nilvara_types::{PublicKey, Transaction};

use crate::{execution::list_credits, tables::Tables};

/// Small enough for the rows of a batch to stay in the L2 cache until they are used.
const BATCH_OPERATION_COUNT: usize = 128;

/// Splits `transactions` into batches of about [`BATCH_OPERATION_COUNT`] operations, and loads each batch's
/// transactions.
pub fn split_batches<T: Borrow<Transaction>>(mut transactions: &[T]) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut operation_count = 0;
        let last_index = transactions.iter().map(T::borrow).position(|transaction| {
            let body = transaction.body();
            black_box((body.sender.0[0], body.fee, transaction.id().sequence, transaction.encoded_length()));
            black_box(std::mem::discriminant(&body.operations[0]));
            operation_count += body.operations.len();
            operation_count >= BATCH_OPERATION_COUNT
        });
        transactions.split_off(..=last_index.or(transactions.len().checked_sub(1))?)
    })
}

/// Loads the rows of the senders of `batch`.
pub fn prefetch_senders<T: Borrow<Transaction>>(tables: &Tables, batch: &[T]) {
    prefetch_accounts(tables, &batch.iter().map(|entry| &entry.borrow().body().sender).collect::<Vec<_>>());
}

/// Loads the rows of the recipients of `batch`.
pub fn prefetch_recipients<T: Borrow<Transaction>>(tables: &Tables, batch: &[T]) {
    let mut keys = Vec::with_capacity(BATCH_OPERATION_COUNT);
    batch.iter().flat_map(|entry| list_credits(entry.borrow().body())).for_each(|credit| keys.push(credit.0));
    prefetch_accounts(tables, &keys);
}

fn prefetch_accounts(tables: &Tables, keys: &[&PublicKey]) {
    let hashes: Vec<_> = keys.iter().map(|key| tables.hash_key(key)).collect();
    hashes.iter().for_each(|&hash| tables.account_indexes.prefetch_entry(hash));
    let accounts: Vec<_> =
        hashes.into_iter().filter_map(|hash| tables.account_indexes.find_account(hash, |_| true)).collect();
    let cells: Vec<_> = accounts
        .iter()
        .map(|&index| {
            let account = &tables.accounts[index as usize];
            black_box((account.key.0[0], account.key.0[31]));
            account.inline_cells
        })
        .collect();
    // Clamping the padding, instead of skipping it, keeps unpredictable branches out of the loop.
    let last_cell = tables.cells.len().saturating_sub(1);
    for &cell in cells.as_flattened() {
        let cell = &tables.cells[last_cell.min(cell as usize)];
        black_box((cell.key.field, cell.get_tip_value()));
    }
}

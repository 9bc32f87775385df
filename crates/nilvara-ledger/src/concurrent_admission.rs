//! Admission on any thread, so that a transaction and its relay wait for no block. See `journal/concurrent-admission.md`.
//!
//! Only the ledger's thread can read the tentative state. That can only add funds and signers, so it is not needed for a
//! transaction that is executable in the final state.

use std::time::Duration;

use nilvara_state::{Key, Record};
use nilvara_types::{Batch, PAYMENT_WINDOW_HEIGHTS, PublicKey, Transaction};

use crate::{
    Admission, AdmissionError, LedgerReader, Origin,
    account::Account,
    admission::{SenderState, WINDOW_MARGIN_HEIGHTS, check_includable_with},
    instructions::InstructionReader,
    mempool::Access,
    prefetch::split_batches,
    records::{StateReader, create_account_key, decode_account},
    tables::Tables,
};

/// The final state, with one account that is already decoded.
struct PayerView<'a> {
    tables: &'a Tables,
    address: &'a PublicKey,
    account: Account,
}

impl StateReader for PayerView<'_> {
    fn read_record(&self, key: &Key) -> Record {
        self.tables.read_record(key)
    }

    #[inline]
    fn inspect_account<T>(&self, address: &PublicKey, inspect: impl FnOnce(&Account) -> T) -> T {
        if address == self.address { inspect(&self.account) } else { self.tables.inspect_account(address, inspect) }
    }
}

/// Returns the result of the window's check of `batch`, unless that needs retention records or instructions.
fn check_recent_outcomes(tables: &Tables, batch: &Batch, is_decided: bool) -> Option<Result<(), AdmissionError>> {
    let checked_height = batch.checked_height;
    if checked_height + PAYMENT_WINDOW_HEIGHTS <= tables.final_height + WINDOW_MARGIN_HEIGHTS {
        return None;
    }
    if is_decided {
        return Some(Err(AdmissionError::PaymentsDecided { checked_height }));
    }
    let has_instruction = tables.globals.instructions.open_count > 0
        && batch.payments.iter().any(|payment| tables.find_instruction_by_id(&batch.sender, &payment.id).is_some());
    (!has_instruction).then_some(Ok(()))
}

impl LedgerReader {
    /// Like [`Ledger::admit_transactions`](crate::Ledger::admit_transactions), to which the caller must pass the transactions
    /// whose result is `None`.
    pub fn try_admit_transactions(
        &self,
        transactions: &[Transaction],
        origin: Origin,
        now: Duration,
    ) -> Vec<Option<Result<Admission, AdmissionError>>> {
        let mut results = Vec::with_capacity(transactions.len());
        for batch in split_batches(transactions) {
            let keys = Vec::from_iter(batch.iter().map(|entry| create_account_key(entry.get_paying_account())));
            // A finalization changes the tables before it cleans the mempool. This lock therefore keeps it from missing an
            // entry that was checked against the previous state.
            let tables = self.tables.read();
            let records = tables.records.read_records(&keys);
            let batches = Vec::from_iter(batch.iter().filter_map(Transaction::as_batch));
            let mut decisions = tables.recent_outcomes.list_decisions(&batches).into_iter();
            let check_state = |(transaction, record): (&Transaction, _)| {
                let is_decided = transaction.as_batch().and_then(|_| decisions.next().flatten());
                self.check_final_state(&tables, transaction, record, is_decided)
            };
            let states = Vec::from_iter(batch.iter().zip(&records).map(check_state));
            self.mempool.read().prefetch_batch(batch, Access::Admission);
            let mut mempool = self.mempool.write();
            mempool.state_cell_count = tables.globals.counts.estimate_cell_count();
            results.extend(batch.iter().zip(states).map(|(transaction, state)| match state? {
                Ok(state) => mempool.admit_if_executable(transaction, origin, state, now).map(Ok),
                Err(error) => Some(Err(error)),
            }));
        }
        results
    }

    /// `record` is that of the paying account.
    fn check_final_state(
        &self,
        tables: &Tables,
        transaction: &Transaction,
        record: &Record,
        is_decided: Option<bool>,
    ) -> Option<Result<SenderState, AdmissionError>> {
        let view = PayerView { tables, address: transaction.get_paying_account(), account: decode_account(record) };
        let read_state = || SenderState::from_account(&self.genesis, tables, None, transaction, &view.account);
        let mut result = check_includable_with(&self.genesis, tables, transaction, read_state);
        if let (Ok(state), Some(batch)) = (result, transaction.as_batch()) {
            result = check_recent_outcomes(tables, batch, is_decided?)?.map(|()| state);
        }
        (result.is_err() || view.is_transaction_authorized(transaction)).then_some(result)
    }
}

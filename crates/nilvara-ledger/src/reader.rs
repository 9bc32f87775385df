//! Queries from other threads. No query holds two locks at once.

use std::{ops::RangeInclusive, sync::Arc};

use foldhash::HashSet;
use nilvara_types::{
    Amount, AssetId, Genesis, InvalidKey, LaneKey, NATIVE_ASSET, OpeningBalance, PublicKey, Transaction, TransactionId,
};
use parking_lot::RwLock;

use crate::{
    Admission, AdmissionError, MempoolUsage, PendingTransaction,
    admission::{SenderState, check_includable},
    execution::list_credits,
    mempool::{Mempool, Slot, get_slot},
    tables::{Field, Tables},
};

/// One account after the final block at `final_height`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub final_height: u64,
    /// The positive balances, by ascending asset.
    pub balances: Vec<(AssetId, Amount)>,
    /// The (lane, next sequence) of each used lane, by ascending lane. The next sequence of any other lane is 0.
    pub next_sequences: Vec<(u16, u64)>,
}

/// A handle on the final state and the mempool of a [`Ledger`](crate::Ledger).
#[derive(Clone)]
pub struct LedgerReader {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) tables: Arc<RwLock<Tables>>,
    pub(crate) mempool: Arc<RwLock<Mempool>>,
}

impl LedgerReader {
    pub fn get_account(&self, key: &PublicKey) -> AccountState {
        let tables = self.tables.read();
        let mut account = AccountState { final_height: tables.final_height, ..AccountState::default() };
        let cells = tables.find_account(key).into_iter().flat_map(|index| tables.list_cells(index));
        for cell in cells.filter(|cell| cell.final_value > 0) {
            match cell.get_key().field {
                Field::Balance(asset) => account.balances.push((asset, cell.final_value)),
                Field::Sequence(lane) => account.next_sequences.push((lane, cell.final_value)),
            }
        }
        drop(tables);
        account.balances.sort_unstable();
        account.next_sequences.sort_unstable();
        account
    }

    /// Returns every positive final balance, by ascending account and asset. Blocks the ledger while it copies them.
    pub fn list_balances(&self) -> Vec<OpeningBalance> {
        let tables = self.tables.read();
        let mut balances = Vec::new();
        for cell in tables.cells.iter_from(0).filter(|cell| cell.final_value > 0) {
            if let Field::Balance(asset) = cell.get_key().field {
                let account = tables.accounts[cell.get_key().account].key;
                balances.push(OpeningBalance { account, asset, amount: cell.final_value });
            }
        }
        drop(tables);
        balances.sort_unstable_by_key(|balance| (balance.account, balance.asset));
        balances
    }

    /// Returns the lowest sequence of a lane that no final block has consumed.
    pub fn get_next_sequence(&self, lane_key: &LaneKey) -> u64 {
        self.tables.read().get_final_sequence(lane_key)
    }

    pub fn find_pending(&self, id: &TransactionId) -> Option<PendingTransaction> {
        self.mempool.read().find_pending(id)
    }

    /// Returns the pending transactions of one slot, in no order.
    pub fn list_slot_candidates(&self, lane_key: LaneKey, sequence: u64) -> Vec<Transaction> {
        self.mempool.read().list_slot_candidates((lane_key, sequence))
    }

    /// Returns the maximal runs of pending sequence numbers as (lane, run), in ascending order.
    ///
    /// Call it before [`Self::get_account`]: a sequence that turns final between the two calls then appears in both
    /// results instead of in neither.
    pub fn list_pending_sequences(&self, sender: &PublicKey) -> Vec<(u16, RangeInclusive<u64>)> {
        self.mempool.read().list_pending_sequences(sender)
    }

    /// Predicts [`Ledger::admit_transactions`](crate::Ledger::admit_transactions) for a client's request, before
    /// the cost of verifying its signatures. Counts only final funds toward the fee, and refuses a busy sender earlier
    /// if the mempool is congested.
    ///
    /// Returns [`Admission::Duplicate`] only if a client has already submitted this id here, so that admitting it again
    /// would have no effect.
    pub fn precheck_transactions(&self, transactions: &[Transaction]) -> Vec<Result<Admission, AdmissionError>> {
        let mut gapless_slots = HashSet::default();
        transactions.iter().map(|transaction| self.precheck_transaction(transaction, &mut gapless_slots)).collect()
    }

    /// `gapless_slots` collects the slots of the request that have passed and that follow no gap.
    fn precheck_transaction(
        &self,
        transaction: &Transaction,
        gapless_slots: &mut HashSet<Slot>,
    ) -> Result<Admission, AdmissionError> {
        let (next_sequence, balance) = {
            let tables = self.tables.read();
            let next_sequence = check_includable(&self.genesis, &tables, transaction.body())?;
            (next_sequence, tables.get_final_value(&transaction.body().sender, Field::Balance(NATIVE_ASSET)))
        };
        self.check_recipients(transaction)?;
        let mempool = self.mempool.read();
        let (lane_key, sequence) = get_slot(transaction.id());
        let follows_gap =
            mempool.follows_gap(transaction, next_sequence) && !gapless_slots.contains(&(lane_key, sequence - 1));
        let is_pending = mempool.is_pending(transaction.id());
        if !is_pending {
            // During a finalization the pending fees include some that `balance` has already paid, so only the
            // admission itself compares their sum.
            let fee = transaction.body().fee;
            if fee > balance {
                return Err(AdmissionError::CannotPayFee { balance, required: fee.into() });
            }
            mempool.check_congestion(transaction, self.genesis.parameters.max_payload_bytes)?;
            if follows_gap && mempool.refuses_client_gaps() {
                return Err(AdmissionError::Full);
            }
            let next_sequence = if follows_gap { next_sequence } else { sequence };
            mempool.check_capacity(transaction, SenderState { next_sequence, native_balance: balance })?;
        }
        if !follows_gap {
            gapless_slots.insert((lane_key, sequence));
        }
        Ok(if is_pending && mempool.is_local(transaction.id()) { Admission::Duplicate } else { Admission::Admitted })
    }

    /// A decompression costs more than the execution of a transfer, so only the node that a client submits to checks,
    /// and only the recipients that have no account.
    fn check_recipients(&self, transaction: &Transaction) -> Result<(), InvalidKey> {
        let recipients = list_credits(transaction.body()).map(|(recipient, ..)| recipient);
        recipients.filter(|key| self.tables.read().find_account(key).is_none()).try_for_each(PublicKey::check_validity)
    }

    /// Returns whether [`Self::precheck_transactions`] refuses busy senders.
    pub fn is_congested(&self) -> bool {
        self.mempool.read().is_congested(self.genesis.parameters.max_payload_bytes)
    }

    pub fn get_mempool_usage(&self) -> MempoolUsage {
        self.mempool.read().get_usage()
    }
}

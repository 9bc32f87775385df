//! Finds the waiting transactions that no block can contain in the current state.

use std::time::Duration;

use foldhash::HashSet;
use nilvara_types::{Genesis, LaneKey, Transaction, TransactionId};

use super::{Entry, Mempool, find_body};
use crate::{
    account::Field,
    admission::{SenderState, is_admissible_signer},
    arrival_order::Arrival,
    records::StateReader,
    state::State,
};

impl Mempool {
    /// Returns the arrival of the oldest waiting transaction that counts as executable.
    pub fn find_oldest_executable(&self) -> Option<Arrival> {
        let mut waiting = self.indexes.waiting.list_until(Duration::MAX);
        waiting.find(|&(_, index)| self.entries[index].was_executable).map(|(arrival, _)| arrival)
    }

    pub fn counts_as_executable(&self, id: &TransactionId) -> bool {
        self.find_entry(id).is_some_and(|entry| entry.was_executable)
    }

    /// Returns the waiting transactions that arrived by `arrived_by` and follow a gap or a transaction that no block can contain.
    pub fn list_stale(&self, genesis: &Genesis, state: &State, arrived_by: Duration) -> Vec<Transaction> {
        let tables = state.tables.read();
        let senders: HashSet<_> =
            self.list_waiting(arrived_by).map(|transaction| transaction.get_paying_account()).collect();
        let is_includable = |transaction: &Transaction| {
            let sender = SenderState::read(genesis, &tables, Some(&state.tip), transaction);
            let lane_count = usize::from(find_body(transaction).is_some_and(|body| body.sequence == 0));
            let reserve = sender.inclusion_price.map_or(0, |price| price.compute_required_balance(lane_count, 0));
            u128::from(transaction.compute_charge(self.indexes.fees.base_fee)) + reserve <= sender.native_balance.into()
                && sender.has_account
                && is_admissible_signer(&tables, &state.tip, transaction)
        };
        let batches = self.list_waiting(arrived_by).filter(|transaction| transaction.as_batch().is_some());
        let mut stale_transactions = Vec::from_iter(batches.filter(|batch| !is_includable(batch)).cloned());
        for sender in senders {
            for (lane, sequences) in self.list_pending_sequences(sender) {
                let lane_key = LaneKey::new(sender, lane);
                let mut is_reachable = *sequences.start() == tables.get_field(sender, Field::Sequence(lane));
                for sequence in sequences {
                    let list_entries = || self.list_entries((lane_key, sequence)).map(|(_, entry)| entry);
                    let is_executable = |entry: &Entry| is_reachable && is_includable(&entry.transaction);
                    let stale_entries = list_entries().filter(|entry| {
                        !is_executable(entry)
                            && entry.blocks.is_empty()
                            && entry.arrival <= Arrival::last_at(arrived_by)
                    });
                    stale_transactions.extend(stale_entries.map(|entry| entry.transaction.clone()));
                    is_reachable = list_entries().any(is_executable);
                }
            }
        }
        stale_transactions
    }
}

//! Keeps the mempool in line with the fee in force.

use nilvara_types::Transaction;

use super::Ledger;
use crate::admission::has_valid_fee;

impl Ledger {
    /// If the final block has changed the fee of its children, evicts the waiting transactions that they cannot contain.
    pub(super) fn update_operation_fee(&mut self) {
        let operation_fee = self.state.tables.read().get_operation_fee(&self.genesis);
        if !self.mempool.write().set_operation_fee(operation_fee) {
            return;
        }
        let is_outdated = |transaction: &&Transaction| !has_valid_fee(operation_fee, transaction);
        let outdated: Vec<_> =
            self.mempool.read().list_waiting(std::time::Duration::MAX).filter(is_outdated).cloned().collect();
        self.evict_transactions(outdated);
    }
}

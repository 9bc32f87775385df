//! Keeps the mempool in line with the fees in force.

use nilvara_types::Transaction;

use super::Ledger;
use crate::admission::{Fees, has_valid_fee};

impl Ledger {
    /// If the final block has changed the fees of its children, evicts the waiting transactions that they cannot contain.
    pub(super) fn update_fees(&mut self) {
        let fees = Fees::read(&self.genesis, &self.state.tables.read());
        let previous = self.mempool.write().set_fees(fees);
        if fees.operation_fee == previous.operation_fee && fees.base_fee <= previous.base_fee {
            return;
        }
        let is_outdated = |transaction: &&Transaction| !has_valid_fee(fees, transaction);
        let outdated: Vec<_> =
            self.mempool.read().list_waiting(std::time::Duration::MAX).filter(is_outdated).cloned().collect();
        self.evict_transactions(outdated);
    }
}

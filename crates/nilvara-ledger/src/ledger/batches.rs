//! Keeps the batches that no later block can contain out of the mempool.

use nilvara_types::{PAYMENT_WINDOW_HEIGHTS, Transaction};

use super::{Ledger, update_mempool};
use crate::{
    mempool::{Access, EntryIndex},
    payment_state::WindowError,
    tables::Tables,
};

impl Ledger {
    /// Checks a batch against the final outcomes, for a block `margin` heights above the next. Accepts a plain transaction.
    pub(super) fn check_window(
        &self,
        tables: &Tables,
        transaction: &Transaction,
        margin: u64,
    ) -> Result<(), WindowError> {
        let Some(batch) = transaction.as_batch() else { return Ok(()) };
        self.state.tip.check_batch(tables, batch, tables.final_height + 1 + margin, tables.final_height)
    }

    /// Removes the waiting batches that the final block has decided or outdated. `rival_indexes` are those that may share an id
    /// with it.
    pub(super) fn remove_invalid_batches(&self, rival_indexes: Vec<EntryIndex>) {
        let tables = self.state.tables.read();
        let min_checked_height = (tables.final_height + 1)
            .saturating_sub(PAYMENT_WINDOW_HEIGHTS)
            .max(tables.globals.last_legacy_height.unwrap_or(0));
        let mut batches = self.mempool.read().list_affected_batches(rival_indexes, min_checked_height);
        batches.retain(|transaction| self.check_window(&tables, transaction, 0).is_err());
        drop(tables);
        update_mempool(&self.mempool, &batches, Access::Payments, |mempool, transaction| {
            mempool.remove_transaction(transaction.id())
        });
    }
}

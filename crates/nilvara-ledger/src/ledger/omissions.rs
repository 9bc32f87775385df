//! Tells a signer whether a leader has left out a transaction that it must have had.

use std::time::Duration;

use nilvara_types::Block;

use super::{BuiltPayload, Ledger};
use crate::{BlockContext, Selection, mempool::is_checked_above};

impl Ledger {
    /// Returns whether an honest leader would put a transaction that has arrived by `arrived_by` into a child of the
    /// executed `block`. A backlog of over one payload counts as such, since selecting from it is slow.
    pub fn has_omitted_transactions(&mut self, block: &Block, arrived_by: Duration) -> bool {
        let (parameters, height) = (&self.genesis.parameters, block.height() + 1);
        if self.mempool.read().get_executable_payload_bytes() > parameters.max_payload_bytes {
            return true;
        }
        // That child would compute a state root. The check of the next block finds the same transaction.
        if parameters.is_snapshot_height(height) {
            return false;
        }
        let context = BlockContext::new(block.hash(), height, block.header().timestamp_ms);
        // A batch with a greater checked height may have been invalid in `block`, or refused by its leader.
        self.mempool.write().max_checked_height = Some(self.final_height());
        let built = self.build_payload(context, &[], Selection::Mempool { arrived_by, max_bytes: 1 });
        self.mempool.write().max_checked_height = None;
        built.is_ok_and(|built| !built.payload().get_signed_transactions().is_empty())
    }

    /// Answers like [`Self::has_omitted_transactions`] if `built` is for a child of `block`. That method builds another
    /// payload, after which [`Self::add_rewards`] would refuse `built`.
    pub fn find_omission(&self, block: &Block, arrived_by: Duration, built: &BuiltPayload) -> Option<bool> {
        // Leaders select oldest first.
        let oldest = built.payload().get_signed_transactions().first();
        let arrival_time = oldest.and_then(|transaction| self.mempool.read().find_arrival_time(transaction.id()));
        let is_ahead = oldest.is_some_and(|transaction| is_checked_above(transaction, self.final_height()));
        (built.context.parent == block.hash() && !is_ahead).then(|| arrival_time.is_some_and(|time| time <= arrived_by))
    }
}

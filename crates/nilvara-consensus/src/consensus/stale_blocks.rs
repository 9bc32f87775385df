//! Rule T3: a signer refuses a block with transactions whose ledger time lags far behind the signers' clocks. Otherwise a
//! leader could omit the clock proof after a pause, and settle payments whose deadlines have passed.
//!
//! Validity cannot depend on the heartbeats that a node holds, so a stale block with a certificate is still followed. The
//! refusal stops no height: a block eventually becomes stale at every node, a signer can then prepare another (rule S1),
//! and a leader can replace its stale block by one without transactions, which is never stale. See
//! `journal/ledger-time.md`.

use super::Consensus;
use crate::TreeBlock;

/// A block is stale if the provable time exceeds its own by this multiple of `Δ`. A new honest block lags by at most `4.5Δ`:
/// the smallest gain of a proof, a heartbeat interval and a message delay.
const MAX_LAG_FACTOR: u64 = 8;

impl Consensus {
    /// Marks the blocks above the tip that have become stale. No block changes unless it lags behind `max_reading_ms`, the
    /// latest time of the readings that it has not been compared with.
    pub(super) fn mark_stale_blocks(&mut self, max_reading_ms: u64) {
        let has_become_stale = |block: &&TreeBlock| {
            !block.is_stale
                && self.is_stale_at(block, max_reading_ms)
                && self.build_clock_proof(&block.state).is_some_and(|proof| self.is_stale_at(block, proof.timestamp_ms))
        };
        let blocks = self.chain.tree.list_blocks(self.chain.tree.tip().height() + 1..);
        for hash in Vec::from_iter(blocks.filter(has_become_stale).map(TreeBlock::hash)) {
            self.chain.tree.get_block_mut(&hash).is_stale = true;
            // The timeouts of the worse ranks have passed, so all of them would propose at once.
            if self.pacemaker.candidate == Some(hash) {
                self.pacemaker.cancel_round();
            }
        }
    }

    fn is_stale_at(&self, block: &TreeBlock, time_ms: u64) -> bool {
        let lag_ms = time_ms.saturating_sub(block.block.header().timestamp_ms);
        block.has_transactions() && lag_ms > MAX_LAG_FACTOR * self.parameters().delay_bound_ms
    }

    /// During the hold of rule F4, the heartbeats that prove a later time can still be in transit, so the node's own clock
    /// stands in for them.
    pub(super) fn is_refused_as_stale(&self, block: &TreeBlock) -> bool {
        block.is_stale || self.now.monotonic < self.finality.hold_end_time && self.is_stale_at(block, self.now.wall_ms)
    }
}

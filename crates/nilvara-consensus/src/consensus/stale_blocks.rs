//! Rule T3: a signer delays a block with transactions whose ledger time lags far behind the signers' clocks. Otherwise a
//! leader could omit the clock proof after a pause, and settle payments whose deadlines have passed.
//!
//! This is policy, since validity cannot depend on the heartbeats that a node holds. See `journal/ledger-time.md`.

use nilvara_types::{ClockProof, Phase};

use super::Consensus;
use crate::{LOCAL_PEER, Round, TreeBlock};

/// A block is stale if the provable time exceeds its own by this multiple of `Δ`. A new honest block lags by at most `4.5Δ`:
/// the smallest gain of a proof, a heartbeat interval and a message delay.
const MAX_LAG_FACTOR: u64 = 8;

impl Consensus {
    /// Marks the unsigned blocks above the tip that have become stale. No block changes unless it lags behind
    /// `max_reading_ms`, the latest time of the readings that it has not been compared with.
    pub(super) fn mark_stale_blocks(&mut self, max_reading_ms: u64) {
        let is_stale = |block: &&TreeBlock| {
            max_reading_ms > self.compute_max_provable_ms(block)
                && block.stale_time.is_none()
                && block.source != LOCAL_PEER
                && !block.is_signed
                && self.is_stale(block)
        };
        let blocks = self.tree.list_blocks(self.tree.tip().height() + 1..);
        for hash in Vec::from_iter(blocks.filter(is_stale).map(TreeBlock::hash)) {
            self.tree.get_block_mut(&hash).stale_time = Some(self.now.monotonic);
        }
    }

    fn compute_max_provable_ms(&self, block: &TreeBlock) -> u64 {
        block.block.header().timestamp_ms.saturating_add(MAX_LAG_FACTOR * self.parameters().delay_bound_ms)
    }

    pub(super) fn is_stale(&self, block: &TreeBlock) -> bool {
        let is_later = |proof: ClockProof| proof.timestamp_ms > self.compute_max_provable_ms(block);
        block.has_transactions() && self.build_clock_proof(&block.state).is_some_and(is_later)
    }

    /// The delay lasts until the next leader is due, also in backoff, and the quorum has had time to prepare another block.
    /// It is short because it also affects the honest blocks from the start of a partition. It ends once an honest signer
    /// has prepared `block`, because the quorum may need that signer.
    pub(super) fn is_stale_block_delayed(&self, round: &Round, block: &TreeBlock) -> bool {
        block.stale_time.is_some_and(|stale_time| {
            let end_time = stale_time.max(round.start_time + self.timing.backoff_step) + 2 * self.timing.delay_bound;
            self.now.monotonic < end_time.max(self.finality.hold_end_time) && !self.has_honest_prepare(block)
        })
    }

    pub(super) fn has_honest_prepare(&self, block: &TreeBlock) -> bool {
        let statement = self.pool.build_statement(block.epoch, block.height(), block.hash(), Phase::Prepare);
        self.pool.has_honest_signer(&statement)
    }
}

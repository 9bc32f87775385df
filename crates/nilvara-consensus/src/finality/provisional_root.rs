//! Moves the fork choice of a stall to a prepared block far above the tip.
//!
//! By rule P1, the signer of that prepare can prepare nothing lower, and the quorum may need it. Mining on its block
//! yields an unused height at once, where the shorter branch would first have to catch up. See
//! `journal/provisional-root.md`.

use std::time::Duration;

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_compatible, is_descendant},
    stall::ForkChoice,
};
use crate::Now;

/// A provisional root lies at least this many heights above the tip at its selection, and so above the root.
pub const MIN_PROVISIONAL_LEAD_HEIGHTS: u64 = 3;

/// After a successful turn, no provisional root is selected for this many stall timeouts, which its commit may take. An
/// attacker that delays all honest messages can gain the lead in less time.
const COMMIT_TIMEOUT_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct ProvisionalRoot {
    block: Option<BlockId>,
    /// The root at the last update.
    root: BlockId,
    suppressed_until: Duration,
}

impl Finality {
    pub fn get_provisional_root(&self) -> Option<BlockId> {
        self.provisional_root.block
    }

    /// Ends the provisional root if the root has changed, and otherwise returns it.
    pub fn find_provisional_root(&self, chain: &impl ChainView) -> Option<BlockId> {
        self.provisional_root.block.filter(|&block| {
            self.find_root(chain) == self.provisional_root.root.hash && super::chain_view::is_validated(chain, block)
        })
    }

    pub(super) fn record_successful_turn(&mut self, now: Now) {
        self.provisional_root.suppressed_until = now.monotonic + COMMIT_TIMEOUT_COUNT * self.timeouts.stall;
    }

    pub(super) fn update_provisional_root(
        &mut self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, confirmed, tip }: ForkChoice,
    ) {
        let is_allowed = self.stall.is_some() && self.monitor.find_suspension_reason().is_none();
        let commit_height = self.get_own_state().commit_height;
        // Rule P2 must allow a prepare on the block's descendants.
        let is_usable = |&block: &BlockId| {
            let roots = self.pool.list_certified_blocks().chain([chain.get_final_block().into()]);
            roots.take_while(|root| root.height >= commit_height).any(|root| is_descendant(chain, block, root))
        };
        let mut block = self.find_provisional_root(chain).filter(|block| is_allowed && is_usable(block));
        if is_allowed {
            let own_prepare = self.get_own_state().prepared;
            let is_far = |block: &BlockId| block.height >= tip.height + MIN_PROVISIONAL_LEAD_HEIGHTS;
            let is_credible = |&block: &BlockId| {
                (now.monotonic >= self.provisional_root.suppressed_until && self.is_eligible(now, chain, block))
                    || block.height <= own_prepare.height
                    || block.height <= self.find_prepared_heights().third
            };
            let far_blocks = self.pool.list_prepared_blocks().take_while(is_far).chain(Some(own_prepare).filter(is_far));
            let usable_blocks = far_blocks.filter(|&block| is_usable(&block) && is_compatible(chain, block, confirmed));
            block = usable_blocks.filter(is_credible).max().or(block);
        }
        (self.provisional_root.block, self.provisional_root.root) = (block, root);
    }
}

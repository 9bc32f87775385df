//! Moves the fork choice of a stall to a prepared block far above the tip.
//!
//! By rule P1, the signer of that prepare can prepare nothing lower, and the quorum may need it. Mining on its block
//! yields an unused height at once, where the shorter branch would first have to catch up. See
//! `journal/provisional-root.md`.

use std::{cell::LazyCell, time::Duration};

use nilvara_types::Phase;

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_compatible, is_validated},
    stall::ForkChoice,
};
use crate::Now;

/// A provisional root lies at least this many heights above the tip at its selection, and so above the root.
const MIN_PROVISIONAL_LEAD_HEIGHTS: u64 = 3;

/// After a new root near the highest tip, a provisional root needs proof of an honest prepare for this many stall
/// timeouts, which the root's commit may take. An attacker that delays all honest messages can gain the lead in that time.
const COMMIT_TIMEOUT_COUNT: u32 = 2;

/// After this many stall timeouts under one root, a provisional root must extend it. A signer that has committed the root
/// can prepare nothing else, and the quorum may need that signer too.
const RIVAL_TIMEOUT_COUNT: u32 = 3;

/// Bounds the CPU time of an evaluation, which walks the ancestors of each candidate.
const MAX_CANDIDATE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ProvisionalRoot {
    block: Option<BlockId>,
    /// The root at the last evaluation, and since when it has had a provisional root while the node could sign.
    root: BlockId,
    selected_at: Option<Duration>,
    suppressed_until: Duration,
    next_evaluation_at: Duration,
}

impl Finality {
    /// Returns the validated block at which the fork choice starts instead of the root. Each change of root ends it.
    pub fn find_provisional_root(&self, chain: &impl ChainView) -> Option<BlockId> {
        let ProvisionalRoot { block, root, .. } = self.provisional_root;
        block.filter(|&block| self.find_root(chain) == root.hash && is_validated(chain, block))
    }

    /// Selects the provisional root if an evaluation is due.
    pub(super) fn update_provisional_root(&mut self, now: Now, chain: &impl ChainView, fork_choice: ForkChoice) {
        let is_allowed = self.stall.is_some() && self.monitor.find_suspension_reason().is_none();
        let state = &mut self.provisional_root;
        let is_near_tip = self.open_heights.find_time(fork_choice.root.height + MIN_PROVISIONAL_LEAD_HEIGHTS).is_none();
        if is_allowed && is_near_tip && fork_choice.root.height > state.root.height {
            state.suppressed_until = now.monotonic + COMMIT_TIMEOUT_COUNT * self.timeouts.stall;
        }
        if !is_allowed || state.root != fork_choice.root {
            *state = ProvisionalRoot {
                root: fork_choice.root,
                suppressed_until: state.suppressed_until,
                ..Default::default()
            };
        }
        if is_allowed && now.monotonic >= state.next_evaluation_at {
            let block = self.select_provisional_root(now, chain, fork_choice);
            let state = &mut self.provisional_root;
            (state.block, state.next_evaluation_at) = (block, now.monotonic + self.timeouts.delay_bound / 8);
            state.selected_at = state.selected_at.or(block.and(Some(now.monotonic)));
        }
    }

    fn select_provisional_root(
        &self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, confirmed, tip }: ForkChoice,
    ) -> Option<BlockId> {
        let (state, own_state) = (&self.provisional_root, self.get_own_state());
        let rival_timeout = RIVAL_TIMEOUT_COUNT * self.timeouts.stall;
        let lock_height = LazyCell::new(|| match state.selected_at {
            Some(time) if time + rival_timeout <= now.monotonic => root.height,
            _ => own_state.commit_height.max(self.find_signed_heights(Phase::Commit)[0]),
        });
        // An honest signer has prepared at or above this height.
        let proven_height =
            LazyCell::new(|| own_state.prepared.height.max(self.find_signed_heights(Phase::Prepare)[0]));
        let is_far = |block: &BlockId| block.height >= tip.height + MIN_PROVISIONAL_LEAD_HEIGHTS;
        let is_credible = |&block: &BlockId| {
            (now.monotonic >= state.suppressed_until && self.is_eligible(now, chain, block))
                || block.height <= *proven_height
        };
        let far_blocks = self.pool.list_prepared_blocks().take_while(is_far);
        let candidates = far_blocks.filter(|&block| is_validated(chain, block)).filter(is_credible);
        // A restart removes the own prepare from the pool.
        (candidates.take(MAX_CANDIDATE_COUNT).chain(Some(own_state.prepared).filter(is_far)).chain(state.block)).find(
            |&block| is_compatible(chain, block, confirmed) && self.extends_certified_block(chain, block, *lock_height),
        )
    }
}

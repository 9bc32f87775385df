//! Defers the validation of blocks that may have been mined during a pause. See `journal/pause-mining.md`.
//!
//! Such blocks include no later certificate. They are validated only up to a height limit, which follows the signers
//! and rises further only while no honest block could extend the tip.

use std::{collections::BTreeSet, time::Duration};

use nilvara_types::{Hash, Parameters};

use super::Chain;
use crate::TreeBlock;

/// In a recovery, a block is exempt from the limit only this many heights above the last certificate in its chain,
/// unless that certificate is above the pause and the final block is near.
const RECOVERY_EXEMPT_HEIGHTS: u64 = 4;

/// Mining stops once the limit has blocked the tip for this many delay bounds, which bounds the votes on the tip.
const MINING_TIMEOUT_FACTOR: u32 = 8;

/// A node pauses only after this many rounds in which the limit has not risen.
const IDLE_ROUND_COUNT: u32 = 4;

/// Returns `T + 2Δ`, the time per height at the full delay.
pub(crate) fn get_round_duration(parameters: &Parameters) -> Duration {
    Duration::from_millis(parameters.block_interval_ms + 2 * parameters.delay_bound_ms)
}

/// Returns the number of heights without a certificate at which the chain stops growing freely.
pub(crate) fn get_pause_distance(parameters: &Parameters) -> u64 {
    2 * parameters.stall_heights
}

/// The highest heights at or above which these signers have prepared.
#[derive(Clone, Copy, Default)]
pub(crate) struct PreparedHeights {
    pub own: u64,
    pub third: u64,
    /// Whether the node holds its own prepare, and so resends it. A restart loses it.
    pub is_own_published: bool,
}

#[derive(Default)]
pub(super) struct HeightLimit {
    max_height: u64,
    /// The tip's height at the last pause, until the final block's chain includes a higher certificate.
    pause_height: Option<u64>,
    /// The number of increments of `max_height` since the node has prepared above the others.
    increment_count: u32,
    /// Since when an own child of the tip would be deferred.
    blocked_at: Option<Duration>,
    /// The deferred blocks that have a validated parent, by height.
    deferred_blocks: BTreeSet<(u64, Hash)>,
    /// When the node was last paused or blocked.
    resumed_at: Duration,
    /// The latest value of `max_height`, and since when.
    last_raise: (u64, Duration),
    next_evaluation_at: Duration,
}

impl HeightLimit {
    pub fn raise_to(&mut self, height: u64) {
        self.max_height = self.max_height.max(height);
    }

    fn record_pause(&mut self, tip_height: u64) {
        self.pause_height = self.pause_height.max(Some(tip_height));
        self.raise_to(tip_height);
    }

    /// Returns since when the node may propose, if it is recovering from a pause.
    pub fn find_resumption_time(&self) -> Option<Duration> {
        self.pause_height.map(|_| self.resumed_at)
    }

    pub fn is_deferred(&self, block: &TreeBlock) -> bool {
        self.deferred_blocks.contains(&(block.height(), block.hash()))
    }

    pub fn is_tip_blocked(&self) -> bool {
        self.blocked_at.is_some()
    }
}

impl Chain {
    fn get_certified_height(&self, block: &TreeBlock) -> u64 {
        self.states[&block.hash()].get_certified_height()
    }

    fn is_far_above_final(&self, height: u64) -> bool {
        height >= self.tree.final_block().height() + get_pause_distance(self.parameters())
    }

    pub(super) fn exceeds_height_limit(&self, height: u64, certified_height: u64) -> bool {
        let exempt_heights = match self.height_limit.pause_height {
            Some(pause_height) if certified_height <= pause_height || self.is_far_above_final(height) => {
                RECOVERY_EXEMPT_HEIGHTS
            }
            _ => get_pause_distance(self.parameters()),
        };
        height > self.height_limit.max_height.max(certified_height + exempt_heights)
    }

    /// Defers the block, which is ready for validation, if it exceeds the limit. Returns whether it did.
    pub(super) fn defer_block(&mut self, hash: Hash) -> bool {
        let state = &self.states[&hash];
        let is_deferred = self.exceeds_height_limit(state.height(), state.get_certified_height());
        if is_deferred {
            self.height_limit.deferred_blocks.insert((state.height(), hash));
        }
        is_deferred
    }

    /// Returns whether a child of `parent` is so far above the limit that it would only use memory.
    pub(super) fn is_far_above_limit(&self, parent: &TreeBlock) -> bool {
        let height = parent.height().saturating_sub(self.parameters().late_vote_heights);
        self.exceeds_height_limit(height, self.get_certified_height(parent))
    }

    /// Returns the limit during the recovery from a pause, and while a block is deferred.
    pub(crate) fn find_height_limit(&self) -> Option<u64> {
        let limit = &self.height_limit;
        (limit.pause_height.is_some() || !limit.deferred_blocks.is_empty()).then_some(limit.max_height)
    }

    pub(crate) fn is_mining_blocked(&self, now: Duration) -> bool {
        self.height_limit.blocked_at.is_some_and(|time| time + MINING_TIMEOUT_FACTOR * self.delay_bound() <= now)
    }

    /// Returns whether the other nodes have stopped raising the limit, so that a pause leaves none of them mining alone.
    pub(crate) fn is_height_limit_idle(&self, now: Duration) -> bool {
        self.height_limit.last_raise.1 + IDLE_ROUND_COUNT * get_round_duration(self.parameters()) <= now
    }

    /// Raises the limit if an evaluation is due, and validates the deferred blocks that no longer exceed it. Unless
    /// `can_increment`, the limit only follows the signers.
    pub(crate) fn raise_height_limit(
        &mut self,
        now: Duration,
        can_increment: bool,
        read_heights: impl FnOnce() -> PreparedHeights,
    ) {
        if self.find_height_limit().is_none() || now < self.height_limit.next_evaluation_at {
            return;
        }
        let (heights, delay_bound, limit) = (read_heights(), self.delay_bound(), &mut self.height_limit);
        limit.next_evaluation_at = now + delay_bound / 8;
        limit.raise_to(heights.third.max(heights.own));
        // Each increment quadruples the timeout of an isolated signer, so that it cannot prepare far above the others.
        if !heights.is_own_published || heights.own <= heights.third {
            limit.increment_count = 0;
        }
        let timeout = 2 * delay_bound * 4_u32.saturating_pow(limit.increment_count);
        if limit.blocked_at.take_if(|time| can_increment && *time + timeout <= now).is_some() {
            limit.raise_to(self.tree.tip().height() + 1);
            limit.increment_count += 1;
        }
        for (_, hash) in std::mem::take(&mut limit.deferred_blocks) {
            self.validate_subtree(now, hash);
        }
    }

    /// Starts and ends the recovery from a pause, and records whether the limit blocks the tip. `find_includable_height`
    /// returns the height of the certificate that an own child of the tip would include. `is_stopping` holds during a
    /// pause, and while the node waits for the limit to become idle before one.
    pub(crate) fn update_recovery(
        &mut self,
        now: Duration,
        is_stopping: bool,
        find_includable_height: impl FnOnce(&Self) -> Option<u64>,
    ) {
        let (tip_height, certified_height) = (self.tree.tip().height(), self.get_certified_height(self.tree.tip()));
        let pause_distance = get_pause_distance(self.parameters());
        // A node that starts during a stall has not paused, and would otherwise mine far above the others' limit.
        let is_far_above_final = self.height_limit.pause_height.is_none() && self.is_far_above_final(tip_height);
        let is_idle = is_stopping || self.is_mining_blocked(now);
        if is_idle || is_far_above_final || tip_height >= certified_height + pause_distance {
            self.height_limit.record_pause(tip_height);
        }
        let final_certified_height = self.get_certified_height(self.tree.final_block());
        self.height_limit.pause_height.take_if(|height| final_certified_height > *height);
        let is_deferred = |certified_height| self.exceeds_height_limit(tip_height + 1, certified_height);
        let is_blocked = is_deferred(certified_height) && find_includable_height(self).is_none_or(is_deferred);
        self.height_limit.blocked_at = is_blocked.then(|| self.height_limit.blocked_at.unwrap_or(now));
        if self.height_limit.last_raise.0 < self.height_limit.max_height {
            self.height_limit.last_raise = (self.height_limit.max_height, now);
        }
        if is_stopping || is_blocked {
            self.height_limit.resumed_at = now;
        }
    }
}

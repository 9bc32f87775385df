//! When a stall, in which every height has a tie-break, starts and ends. See `journal/tie-break.md` and
//! `journal/partition-recovery.md`.

use std::{collections::VecDeque, time::Duration};

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_validated, list_ancestors},
};
use crate::Now;

/// This many overdue blocks directly below the tip start a stall.
const CENSORED_BLOCK_COUNT: usize = 2;

/// After this many stall timeouts a tie-break may select an overdue block, in case all blocks are.
const OVERDUE_TIMEOUT_COUNT: u32 = 5;

/// A tie-break may also select an overdue block for this many delay bounds after signing resumes, because each side of
/// a partition finds the other's blocks overdue. See `journal/partition-recovery.md`.
const RESUMPTION_FACTOR: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct ForkChoice {
    pub root: BlockId,
    pub confirmed: BlockId,
    pub tip: BlockId,
}

#[derive(Clone, Copy)]
pub(super) struct Stall {
    /// The tip's height at the start, or at the last time that the stall timeout was exceeded.
    end_height: u64,
    /// When the stall timeout began. Old blocks that become final after a partition do not change it.
    pub started_at: Duration,
    /// Since when the node has lacked a block that over a third has prepared, above its root and its own prepare.
    missing_block_at: Option<Duration>,
}

/// Each new maximum of the tip's height above the root, with its time.
#[derive(Default)]
pub(super) struct OpenHeights(VecDeque<(u64, Duration)>);

impl OpenHeights {
    /// Returns when the tip first exceeded `root_height`, if it has.
    fn record_heights(&mut self, now: Duration, root_height: u64, tip_height: u64) -> Option<Duration> {
        while self.0.pop_front_if(|(height, _)| *height <= root_height).is_some() {}
        if tip_height > self.0.back().map_or(root_height, |(height, _)| *height) {
            self.0.push_back((tip_height, now));
        }
        self.0.front().map(|(_, time)| *time)
    }

    /// Returns when the tip first reached `height`, which is above the root, if it has.
    pub fn find_time(&self, height: u64) -> Option<Duration> {
        self.0.get(self.0.partition_point(|(reached, _)| *reached < height)).map(|(_, time)| *time)
    }
}

impl Finality {
    /// Returns whether the omissions of `block`, if any, allow this node to name it or to select it as a provisional root.
    pub(super) fn is_eligible(&self, now: Now, chain: &impl ChainView, block: BlockId) -> bool {
        let accepts_overdue_at = self.advanced_at.max(self.suspended_at) + OVERDUE_TIMEOUT_COUNT * self.timeouts.stall;
        let has_just_resumed = now.monotonic < self.suspended_at + RESUMPTION_FACTOR * self.timeouts.delay_bound;
        has_just_resumed || now.monotonic >= accepts_overdue_at || !chain.is_overdue(&block.hash)
    }

    /// Returns whether a stalled signer waits for a block that over a third has prepared, whose height its own prepares
    /// would use up. The wait has a timeout, because every honest node may have evicted the block of a hidden certificate.
    pub(super) fn await_missing_block(&mut self, now: Now, chain: &impl ChainView, root: BlockId) -> bool {
        let used_height = root.height.max(self.get_own_state().prepared.height);
        let is_missing = (self.pool.list_certified_blocks().chain(self.pool.list_supported_blocks()))
            .any(|block| block.height > used_height && !is_validated(chain, block));
        let Some(Stall { missing_block_at, .. }) = &mut self.stall else { return false };
        *missing_block_at = is_missing.then(|| missing_block_at.unwrap_or(now.monotonic));
        missing_block_at.is_some_and(|time| now.monotonic < time + self.timeouts.stall)
    }

    /// Starts a stall at its timeout, on which nodes agree within Δ, and ends it once `Stall::end_height` is final.
    /// Returns whether the node is stalled.
    pub(super) fn update_stall(
        &mut self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, tip, .. }: ForkChoice,
    ) -> bool {
        // A censor with a lead of two blocks outlasts every hold-out. See `journal/censorship.md`.
        let ancestors = list_ancestors(chain, tip.hash).skip(1).take(CENSORED_BLOCK_COUNT);
        let is_censored = ancestors.filter(|block| chain.is_overdue(&block.hash())).count() == CENSORED_BLOCK_COUNT;
        let final_height = self.history.get_height();
        // Blocks below a fork can become final one at a time. They must not restart the timeout of the fork's height.
        let reached_at = self.open_heights.record_heights(now.monotonic, root.height, tip.height);
        let waiting_since = reached_at.map_or(self.advanced_at, |time| time.min(self.advanced_at));
        let has_timed_out = now.monotonic >= waiting_since + self.timeouts.stall;
        if is_censored || has_timed_out {
            let stall = self.stall.get_or_insert(Stall {
                end_height: tip.height,
                started_at: waiting_since,
                missing_block_at: None,
            });
            // After a partition, blocks from before the fork become final first. They must not end the stall.
            if has_timed_out {
                stall.end_height = tip.height;
            }
        } else if !final_height.is_multiple_of(self.checkpoint.epoch_length) {
            // A boundary ends no stall, because the new epoch discards the root.
            self.stall.take_if(|stall| final_height >= stall.end_height);
        }
        self.stall.is_some()
    }
}

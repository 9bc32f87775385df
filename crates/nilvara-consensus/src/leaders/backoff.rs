//! Decides when the ranks are spaced widely enough for the delay bound (rule L5). See `journal/backoff.md`.

use std::time::Duration;

use crate::timing::Timing;

/// A quarter of the leaders that never propose keep the score at or above this for 0.7% of the heights.
const ACTIVE_SCORE: u32 = 8;
/// Lost and slow heights raise the score no further.
const MAX_HEIGHT_SCORE: u32 = 11;
/// The score while nothing is committed.
const STALL_SCORE: u32 = 27;
const MAX_INCREMENT: usize = 3;
/// For this many heights after an equivocation, this many worse blocks spread beside the best one in backoff.
const FALLBACK_HEIGHT_COUNT: u32 = 256;
const FALLBACK_BLOCK_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Backoff {
    score: u32,
    remaining_fallback_heights: u32,
}

impl Backoff {
    pub fn is_active(&self) -> bool {
        self.score >= ACTIVE_SCORE
    }

    /// With slow payloads, fallback blocks prevent commits. So they spread only while a leader may disqualify itself late.
    pub fn count_fallback_blocks(&self) -> usize {
        if self.is_active() && self.remaining_fallback_heights > 0 { FALLBACK_BLOCK_COUNT } else { 0 }
    }

    pub fn record_equivocation(&mut self) {
        self.remaining_fallback_heights = FALLBACK_HEIGHT_COUNT;
    }

    pub fn record_committed_age(&mut self, timing: &Timing, age: Duration) {
        if age > timing.backoff_timeout {
            self.score = STALL_SCORE;
        }
    }

    /// Records a height that took `duration`, and the rank that won it. Missing leaders rarely let a high rank win,
    /// whereas chosen delays usually do.
    pub fn record_height(&mut self, timing: &Timing, duration: Duration, rank: usize) {
        self.remaining_fallback_heights = self.remaining_fallback_heights.saturating_sub(1);
        let increment =
            if duration > timing.slow_height_duration { MAX_INCREMENT } else { rank.min(MAX_INCREMENT) } as u32;
        self.score = match increment {
            0 => self.score.saturating_sub(1),
            _ => (self.score + increment).min(MAX_HEIGHT_SCORE).max(self.score),
        };
    }
}

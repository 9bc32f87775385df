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

#[derive(Default)]
pub(crate) struct Backoff {
    score: u32,
}

impl Backoff {
    pub fn is_active(&self) -> bool {
        self.score >= ACTIVE_SCORE
    }

    pub fn record_committed_age(&mut self, timing: &Timing, age: Duration) {
        if age > timing.backoff_timeout {
            self.score = STALL_SCORE;
        }
    }

    /// Records a height that took `duration`, and the rank that won it. Missing leaders rarely let a high rank win,
    /// whereas chosen delays usually do.
    pub fn record_height(&mut self, timing: &Timing, duration: Duration, rank: usize) {
        let increment =
            if duration > timing.slow_height_duration { MAX_INCREMENT } else { rank.min(MAX_INCREMENT) } as u32;
        self.score = match increment {
            0 => self.score.saturating_sub(1),
            _ => (self.score + increment).min(MAX_HEIGHT_SCORE).max(self.score),
        };
    }
}

//! Decides when the ranks are spaced widely enough for the delay bound (rule L5). See `journal/backoff.md`.

use std::time::Duration;

use crate::timing::Timing;

/// A quarter of the leaders that never propose keep the score at or above this for 0.4% of the heights.
const ACTIVE_SCORE: u32 = 5;
/// Lost and slow heights raise the score no further.
const MAX_HEIGHT_SCORE: u32 = 8;
/// The score while nothing is committed.
const STALL_SCORE: u32 = 24;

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

    /// Records a height that took `duration`, and whether a leader of rank 0 won it.
    pub fn record_height(&mut self, timing: &Timing, duration: Duration, is_won: bool) {
        let increment = if duration > timing.slow_height_duration { 2 } else { u32::from(!is_won) };
        self.score = match increment {
            0 => self.score.saturating_sub(1),
            _ => (self.score + increment).min(MAX_HEIGHT_SCORE).max(self.score),
        };
    }
}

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
    /// The score before the present stall of the commits.
    score_before_stall: Option<u32>,
    has_stall_lacked_quorum: bool,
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

    /// A stall without a quorum is no evidence of long delays, so its score lasts only until the next commit.
    pub fn record_committed_age(&mut self, timing: &Timing, age: Duration, is_quorum_absent: bool) {
        if age > timing.backoff_timeout {
            self.score_before_stall.get_or_insert(self.score);
            self.has_stall_lacked_quorum |= is_quorum_absent;
            self.score = STALL_SCORE;
        } else if let Some(score) = self.score_before_stall.take()
            && std::mem::take(&mut self.has_stall_lacked_quorum)
        {
            self.score = score;
        }
    }

    /// Records a height that took `duration`, and the rank that won it. Missing leaders rarely let a high rank win,
    /// whereas chosen delays usually do. In backoff rank 0 wins at any delay within the bound, so after a stall its win
    /// raises the score while `link_delay` exceeds the due time of rank 1 outside backoff.
    pub fn record_height(&mut self, timing: &Timing, duration: Duration, rank: usize, link_delay: Duration) {
        self.remaining_fallback_heights = self.remaining_fallback_heights.saturating_sub(1);
        let increment =
            if duration > timing.slow_height_duration { MAX_INCREMENT } else { rank.min(MAX_INCREMENT) } as u32;
        self.score = match increment {
            0 if self.score > MAX_HEIGHT_SCORE && link_delay > timing.rank_step => (self.score + 1).min(STALL_SCORE),
            0 => self.score.saturating_sub(1),
            _ => (self.score + increment).min(MAX_HEIGHT_SCORE).max(self.score),
        };
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn a_commit_ends_the_backoff_only_if_an_absent_quorum_has_started_it() {
        let timing = Timing::new(&Profile::Fast.to_parameters());
        for (lost_height_count, was_quorum_absent, expected) in [(0, true, false), (0, false, true), (3, true, true)] {
            let mut backoff = Backoff::default();
            for _ in 0..lost_height_count {
                backoff.record_height(&timing, Duration::ZERO, MAX_INCREMENT, Duration::ZERO);
            }
            for is_quorum_absent in [was_quorum_absent, false] {
                backoff.record_committed_age(&timing, 2 * timing.backoff_timeout, is_quorum_absent);
                assert!(backoff.is_active());
            }
            backoff.record_committed_age(&timing, Duration::ZERO, false);
            assert_eq!(backoff.is_active(), expected);
        }
    }
}

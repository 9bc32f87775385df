//! Decides when the view timeouts allow for the delay bound, whatever the heartbeats show (rule L5). An attacker that
//! chooses the delays can deliver heartbeats at once, and only blocks late. See `journal/backoff.md`.

/// A quarter of the leaders that never propose keep the score at or above this for 0.7% of the heights.
const ACTIVE_SCORE: usize = 8;
const MAX_SCORE: usize = 11;
/// What a height adds at most.
pub(super) const MAX_PENALTY: usize = 3;
/// For this many heights after an equivocation, this many worse blocks spread beside the best one in backoff.
const FALLBACK_HEIGHT_COUNT: u32 = 256;
const FALLBACK_BLOCK_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Backoff {
    score: usize,
    remaining_fallback_heights: u32,
}

impl Backoff {
    pub fn is_active(&self) -> bool {
        self.score >= ACTIVE_SCORE
    }

    /// Returns whether the last heights have gone so well that a missing signature indicates a failure, not a chosen delay.
    pub fn is_score_low(&self) -> bool {
        self.score < ACTIVE_SCORE / 2
    }

    /// With slow payloads, fallback blocks prevent commits. So they spread only while a leader may disqualify itself late.
    pub fn count_fallback_blocks(&self) -> usize {
        if self.is_active() && self.remaining_fallback_heights > 0 { FALLBACK_BLOCK_COUNT } else { 0 }
    }

    pub fn record_equivocation(&mut self) {
        self.remaining_fallback_heights = FALLBACK_HEIGHT_COUNT;
    }

    /// A height without a `penalty` lowers the score.
    pub(super) fn record_height(&mut self, penalty: usize) {
        self.remaining_fallback_heights = self.remaining_fallback_heights.saturating_sub(1);
        self.score = match penalty {
            0 => self.score.saturating_sub(1),
            _ => (self.score + penalty.min(MAX_PENALTY)).min(MAX_SCORE),
        };
    }
}

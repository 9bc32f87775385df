//! Sizes a leader's payload by how recent payloads have fared (rule L3).
//!
//! A transaction that has spread costs a block a few bytes, so a slow payload calls for older transactions, which costs
//! no throughput. Only a payload that loses to an empty block calls for fewer.

use nilvara_types::Parameters;

use crate::{PayloadContent, TreeBlock, timing::Timing};

const MAX_SIZE_SHIFT: u32 = 8;
const MAX_AGE_STEPS: u32 = 8;

#[derive(Default)]
pub(crate) struct PayloadLimit {
    /// The limit is `max_payload_bytes` shifted right by this.
    size_shift: u32,
    /// The extra age, in units of `Δ / 8`.
    age_steps: u32,
}

impl PayloadLimit {
    /// Records the first prepared block of a height. `has_losing_payload` tells whether a better block has transactions.
    /// Both limits recover faster than a quarter of the leaders can tighten them. Only in backoff does a loss prove
    /// that a payload took longer than the delay bound.
    pub fn record_winner(
        &mut self,
        timing: &Timing,
        winner: &TreeBlock,
        has_losing_payload: bool,
        is_in_backoff: bool,
    ) {
        let is_lost = has_losing_payload && !winner.has_transactions();
        let is_slow = is_lost || winner.payload_duration > timing.delay_bound / 2;
        self.size_shift = if is_lost && is_in_backoff {
            (self.size_shift + 2).min(MAX_SIZE_SHIFT)
        } else {
            self.size_shift.saturating_sub(1)
        };
        self.age_steps = if is_slow { (self.age_steps + 1).min(MAX_AGE_STEPS) } else { self.age_steps / 2 };
    }

    pub fn get_content(&self, timing: &Timing, parameters: &Parameters) -> PayloadContent {
        PayloadContent::Mempool {
            max_bytes: parameters.max_payload_bytes >> self.size_shift,
            extra_age: timing.delay_bound * self.age_steps / MAX_AGE_STEPS,
        }
    }
}

//! Limits payloads and new transactions while the quorum waits for signers on slow links.
//!
//! A claim to lag is not enough, because an attacker can make it. See `journal/bugs/network-k37-slow-quorum-stalls.md`.

use std::time::Duration;

use nilvara_types::{Parameters, is_quorum};

use super::Context;
use crate::PayloadContent;

/// Of a single transfer. A header has only the number of its transactions.
const TRANSACTION_BYTES: f64 = 160.0;
const MIN_TRANSACTION_COUNT: f64 = 64.0;
/// Per timely height while some signer lags, and per second of a longer block interval.
const GROWTH_FACTOR: f64 = 1.1;
/// Per timely height until [`CONFIRMING_SLOW_COUNT`] heights were slow. In a large network some signer always lags, so a
/// single wait can have any cause. See `journal/lost-region.md`.
const PROBING_FACTOR: f64 = 2.0;
const CONFIRMING_SLOW_COUNT: u32 = 3;
/// Per height while no signer lags.
const RECOVERY_FACTOR: f64 = 4.0;

#[derive(Default)]
pub(super) struct Throttle {
    /// The height above the tip.
    height: u64,
    /// Since when it has had a validated block.
    validation_time: Option<Duration>,
    is_slow: bool,
    max_transaction_count: Option<f64>,
    /// The slow heights since the limit began.
    slow_count: u32,
}

impl Throttle {
    pub fn limit_content(&self, mut content: PayloadContent) -> PayloadContent {
        if let (PayloadContent::Mempool { max_bytes, .. }, Some(count)) = (&mut content, self.max_transaction_count) {
            *max_bytes = ((count * TRANSACTION_BYTES) as u64).min(*max_bytes);
        }
        content
    }

    fn advance_height(&mut self, height: u64, has_lagging_signers: bool, parameters: &Parameters) {
        let interval_seconds = (parameters.block_interval_ms / 1_000) as i32;
        let growth = if self.is_slow {
            1.0
        } else if has_lagging_signers {
            let min_factor = if self.slow_count >= CONFIRMING_SLOW_COUNT { GROWTH_FACTOR } else { PROBING_FACTOR };
            GROWTH_FACTOR.powi(interval_seconds).clamp(min_factor, RECOVERY_FACTOR)
        } else {
            RECOVERY_FACTOR
        };
        let count = self.max_transaction_count.map(|count| count * growth);
        let max_transaction_count =
            count.filter(|count| count * TRANSACTION_BYTES < parameters.max_payload_bytes as f64);
        let slow_count = max_transaction_count.map_or(0, |_| self.slow_count + u32::from(self.is_slow));
        *self = Self { height, max_transaction_count, slow_count, ..Self::default() };
    }

    /// Returns whether the node must hold back its clients' transactions.
    pub fn update_limit(&mut self, context: Context) -> bool {
        let Context { now, tree, monitor, .. } = context;
        let (tip, delay_bound) = (tree.tip(), context.timing.delay_bound);
        let height = tip.height() + 1;
        let weights = monitor.weights();
        let has_lagging_signers = weights.present_lagging > 0;
        let needs_them = has_lagging_signers && !is_quorum(weights.present - weights.present_lagging, weights.total);
        // A longer path, or an overload of most links, would keep every height slow at any limit.
        // A wait during the absence of a quorum, or of a prompt signer, does not measure the links.
        if !is_quorum(weights.present, weights.total)
            || weights.returned > 0
            || 2 * weights.present_lagging > weights.total
            || has_lagging_signers && monitor.measure_median_delay(now, context.table) > delay_bound / 3
        {
            *self = Self::default();
            return false;
        }
        if self.height != height {
            self.advance_height(height, has_lagging_signers, context.parameters);
        }
        let blocks = tree.list_blocks(height..=height).filter(|block| block.is_validated());
        if let Some(count) = blocks.map(|block| block.block.header().payload.transaction_count).max() {
            let wait = now - *self.validation_time.get_or_insert(now);
            let is_suspected = needs_them || self.max_transaction_count.is_some();
            self.is_slow = has_lagging_signers && wait >= if is_suspected { delay_bound } else { 3 * delay_bound };
            if self.is_slow && count > 0 {
                let count = (f64::from(count) * (delay_bound / 2).div_duration_f64(wait)).max(MIN_TRANSACTION_COUNT);
                self.max_transaction_count = Some(count.min(self.max_transaction_count.unwrap_or(count)));
            }
        }
        let tip_count = f64::from(tip.block.header().payload.transaction_count);
        self.max_transaction_count.is_some_and(|count| self.is_slow || has_lagging_signers && tip_count >= 0.75 * count)
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn the_limit_after_two_slow_heights_ends_within_eight_although_signers_lag() {
        let mut throttle = Throttle { max_transaction_count: Some(650.0), slow_count: 2, ..Throttle::default() };
        (1..=8).for_each(|height| throttle.advance_height(height, true, &Profile::Fast.to_parameters()));
        assert_eq!((throttle.max_transaction_count, throttle.slow_count), (None, 0));
    }

    #[test]
    fn the_limit_grows_by_a_tenth_per_second_of_the_block_interval_and_at_most_fourfold() {
        for (block_interval_ms, expected) in [(250, 1_100.0), (3_000, 1_331.0), (15_000, 4_000.0)] {
            let (max_transaction_count, slow_count) = (Some(1_000.0), CONFIRMING_SLOW_COUNT);
            let mut throttle = Throttle { max_transaction_count, slow_count, ..Throttle::default() };
            throttle.advance_height(1, true, &Parameters { block_interval_ms, ..Profile::Fast.to_parameters() });
            assert_eq!(throttle.max_transaction_count.map(f64::round), Some(expected));
        }
    }
}

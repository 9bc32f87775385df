//! Separates queueing delay from the delay of an empty path.

use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(1);
/// The base may rise by this much per period in any case, which follows clock drift.
const MAX_DRIFT_US: i64 = 1000;
/// Covers the poll intervals of both ends.
const MAX_STEADY_VARIATION_US: i64 = 30_000;

/// The lowest delay sample. The samples may include any constant clock offset.
///
/// A minimum over a fixed time would take a standing queue for the empty path, and let it grow without bound. So the
/// base jumps only to a higher delay that hardly varies, as after a change of route.
#[derive(Clone, Default)]
pub struct BaseDelay {
    /// Set when the base jumps to a longer path. The reader clears it.
    pub has_jumped: bool,
    base_us: Option<i64>,
    period_end_time: Duration,
    previous_min_us: i64,
    period_min_us: i64,
    period_sum_us: i64,
    sample_count: i64,
}

impl BaseDelay {
    /// Returns zero before the first sample, and for a negative base.
    pub fn get_base(&self) -> Duration {
        Duration::from_micros(self.base_us.unwrap_or(0).max(0) as u64)
    }

    /// Records a sample, and returns its excess over the base.
    pub fn compute_queueing_delay(&mut self, now: Duration, delay_us: i64) -> Duration {
        let base_us = self.base_us.get_or_insert(delay_us);
        if now >= self.period_end_time && self.sample_count != 1 {
            if let Some(mean_us) = self.period_sum_us.checked_div(self.sample_count) {
                let increase_us = self.period_min_us - *base_us;
                let variation_us =
                    (mean_us - self.period_min_us).max(2 * (self.period_min_us - self.previous_min_us).abs());
                let is_steady = variation_us < (increase_us / 4).min(MAX_STEADY_VARIATION_US).max(increase_us / 16);
                *base_us += if is_steady { increase_us } else { increase_us.min(MAX_DRIFT_US).max(increase_us / 128) };
                self.has_jumped |= is_steady && increase_us > MAX_STEADY_VARIATION_US;
                self.previous_min_us = self.period_min_us;
            }
            (self.period_end_time, self.period_min_us, self.period_sum_us, self.sample_count) =
                (now + PERIOD, delay_us, 0, 0);
        }
        self.period_min_us = self.period_min_us.min(delay_us);
        self.period_sum_us = self.period_sum_us.saturating_add(delay_us);
        self.sample_count += 1;
        *base_us = delay_us.min(*base_us);
        Duration::from_micros(delay_us.abs_diff(*base_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_path_becomes_the_base_and_a_standing_queue_does_not() {
        for (variation_ms, expected_ms) in [(10, 0..1), (100, 120..151)] {
            let mut base_delay = BaseDelay::default();
            let delays = (0..=200).map(|index: u64| {
                let delay_ms = if index < 20 { 0 } else { 150 + index % 2 * variation_ms };
                base_delay
                    .compute_queueing_delay(Duration::from_millis(100 * index), 1000 * delay_ms as i64 - 5_000_000)
            });
            let last_ms = Vec::from_iter(delays)[200].as_millis();
            assert!(expected_ms.contains(&last_ms), "{last_ms} ms at a variation of {variation_ms} ms");
        }
    }
}

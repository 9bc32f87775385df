//! Limits the rate at which a node releases its clients' transactions. See `journal/overload.md`.
//!
//! Congestion almost stops the release, so that the queues drain at once, but lowers the remembered rate only slowly. A
//! rate that fell with the release would have to grow fast afterwards, and would overshoot again.

use std::time::Duration;

/// One flush releases this much even if all peers lag.
const MIN_BYTES: f64 = 16.0;
const MAX_BYTES: f64 = 64e6;
/// The share of the limit that is released during congestion.
const CONGESTED_SHARE: f64 = 0.05;
const DECAY_PER_SECOND: f64 = 0.12;
const GROWTH_PER_SECOND: f64 = 0.03;
/// The growth has doubled after this time without congestion, and rises with its fourth power.
const ACCELERATION_TIME: Duration = Duration::from_secs(7);
/// Congestion after a longer pause lowers the limit to the recent rate.
const EPISODE_GAP: Duration = Duration::from_secs(2);

pub struct Allowance {
    /// Per flush, without congestion.
    limit_bytes: f64,
    /// A moving average over the flushes that had items.
    mean_released_bytes: f64,
    update_time: Duration,
    congestion_time: Duration,
}

impl Default for Allowance {
    fn default() -> Self {
        let (mean_released_bytes, update_time, congestion_time) = Default::default();
        Self { limit_bytes: MAX_BYTES, mean_released_bytes, update_time, congestion_time }
    }
}

impl Allowance {
    /// Returns the bytes that the flush at `now` may release.
    pub fn grant_bytes(&mut self, now: Duration, is_congested: bool) -> usize {
        let elapsed_seconds = (now - std::mem::replace(&mut self.update_time, now)).as_secs_f64();
        let uncongested_time = now - self.congestion_time;
        let exponent = if is_congested {
            if uncongested_time > EPISODE_GAP {
                self.limit_bytes = self.limit_bytes.min(self.mean_released_bytes);
            }
            self.congestion_time = now;
            -DECAY_PER_SECOND * elapsed_seconds.min(0.5)
        } else {
            GROWTH_PER_SECOND * (1.0 + uncongested_time.div_duration_f64(ACCELERATION_TIME).powi(4)) * elapsed_seconds
        };
        self.limit_bytes = (self.limit_bytes * exponent.exp()).clamp(MIN_BYTES, MAX_BYTES);
        (self.limit_bytes * if is_congested { CONGESTED_SHARE } else { 1.0 }).max(MIN_BYTES) as usize
    }

    pub fn record_release(&mut self, byte_count: usize) {
        self.mean_released_bytes += (byte_count as f64 - self.mean_released_bytes) / 8.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_release_stops_during_congestion_resumes_near_its_rate_and_is_unlimited_within_25_seconds() {
        let (mut allowance, mut now) = (Allowance::default(), Duration::ZERO);
        let mut run_flushes = |seconds: u32, is_congested| {
            (0..10 * seconds).fold(0, |_, _| {
                now += Duration::from_millis(100);
                let byte_count = allowance.grant_bytes(now, is_congested);
                allowance.record_release(byte_count.min(10_000));
                byte_count
            })
        };
        assert_eq!(run_flushes(10, false), MAX_BYTES as usize);
        assert!((350..450).contains(&run_flushes(2, true)));
        assert!((8_000..9_000).contains(&run_flushes(2, false)));
        assert!(run_flushes(23, false) > 1_000_000);
    }
}

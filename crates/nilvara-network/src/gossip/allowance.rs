//! Limits the rate at which a node releases its clients' transactions. See `journal/overload.md`.
//!
//! Congestion almost stops the release, so that the queues drain at once, but lowers the remembered rate only slowly. A
//! rate that fell with the release would have to grow fast afterwards, and would overshoot again.

use std::time::Duration;

/// All amounts are per this time. A flush gets its share, and at most that of one such period.
const PERIOD: Duration = Duration::from_millis(80);
/// Released even if all peers lag.
const MIN_BYTES: f64 = 16.0;
const MAX_BYTES: f64 = 64e6;
/// The share of the limit that is released during congestion.
const CONGESTED_SHARE: f64 = 0.05;
const DECAY_PER_SECOND: f64 = 0.12;
/// Unbroken congestion lowers the limit only for this long, because the release has then stopped being its cause.
const MAX_DECAY_DURATION: Duration = Duration::from_secs(3);
const GROWTH_PER_SECOND: f64 = 0.03;
/// The growth has doubled after this time without congestion, and rises with its fourth power.
const ACCELERATION_TIME: Duration = Duration::from_secs(5);
/// Congestion after a longer pause lowers the limit to the recent rate.
const EPISODE_GAP: Duration = Duration::from_secs(2);
/// It does not lower it so far that the queue would need more periods than this, because an idle node has no recent rate.
const MAX_DRAIN_PERIODS: f64 = 64.0;
/// The averaging time of the rate of all nodes' transactions.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// Between episodes, the limit grows faster the further that rate is below this share of its peak. A node that was idle when
/// congestion began would otherwise need 30 s to leave [`MIN_BYTES`].
const UNDERUSED_SHARE: f64 = 0.5;
const MAX_UNDERUSED_GROWTH_PER_SECOND: f64 = 2.0;

pub struct Allowance {
    /// Without congestion.
    limit_bytes: f64,
    /// A moving average over the flushes that had items.
    mean_released_bytes: f64,
    /// The share of a period that the last grant has covered.
    period_share: f64,
    update_time: Duration,
    congestion_time: Duration,
    /// `None` without congestion.
    decay_end_time: Option<Duration>,
    /// The transactions of all nodes up to `update_time`.
    item_count: u64,
    item_rate: f64,
    /// Each episode halves it, because the capacity may have fallen.
    peak_item_rate: f64,
}

impl Default for Allowance {
    fn default() -> Self {
        let (mean_released_bytes, update_time, congestion_time, item_count, item_rate, peak_item_rate) =
            Default::default();
        Self {
            limit_bytes: MAX_BYTES,
            mean_released_bytes,
            period_share: 1.0,
            update_time,
            congestion_time,
            decay_end_time: None,
            item_count,
            item_rate,
            peak_item_rate,
        }
    }
}

impl Allowance {
    /// Returns the bytes that the flush at `now` may release. `item_count` is the number of transactions received or
    /// released since the start.
    pub fn grant_bytes(&mut self, now: Duration, is_congested: bool, item_count: u64, queued_bytes: usize) -> usize {
        let elapsed_seconds = (now - std::mem::replace(&mut self.update_time, now)).as_secs_f64();
        self.update_item_rate(elapsed_seconds, item_count);
        let uncongested_time = now - self.congestion_time;
        let exponent = if is_congested {
            if uncongested_time > EPISODE_GAP {
                self.limit_bytes =
                    self.limit_bytes.min(self.mean_released_bytes.max(queued_bytes as f64 / MAX_DRAIN_PERIODS));
                self.peak_item_rate /= 2.0;
            }
            self.congestion_time = now;
            let is_decaying = now < *self.decay_end_time.get_or_insert(now + MAX_DECAY_DURATION);
            if is_decaying { -DECAY_PER_SECOND * elapsed_seconds.min(0.5) } else { 0.0 }
        } else {
            self.decay_end_time = None;
            let growth = GROWTH_PER_SECOND * (1.0 + uncongested_time.div_duration_f64(ACCELERATION_TIME).powi(4));
            let extra_growth = if uncongested_time > EPISODE_GAP { self.compute_underused_growth() } else { 0.0 };
            (growth + extra_growth) * elapsed_seconds
        };
        self.limit_bytes = (self.limit_bytes * exponent.exp()).clamp(MIN_BYTES, MAX_BYTES);
        self.period_share = (elapsed_seconds / PERIOD.as_secs_f64()).min(1.0);
        ((self.limit_bytes * if is_congested { CONGESTED_SHARE } else { 1.0 }).max(MIN_BYTES) * self.period_share)
            as usize
    }

    fn update_item_rate(&mut self, elapsed_seconds: f64, item_count: u64) {
        if elapsed_seconds > 0.0 {
            let rate = (item_count - std::mem::replace(&mut self.item_count, item_count)) as f64 / elapsed_seconds;
            self.item_rate += (rate - self.item_rate) * (elapsed_seconds / RATE_WINDOW.as_secs_f64()).min(1.0);
            self.peak_item_rate = self.peak_item_rate.max(self.item_rate);
        }
    }

    fn compute_underused_growth(&self) -> f64 {
        let shortfall = 1.0 - self.item_rate / (UNDERUSED_SHARE * self.peak_item_rate).max(1.0);
        MAX_UNDERUSED_GROWTH_PER_SECOND * shortfall.max(0.0)
    }

    /// Forgets the congestion so far.
    pub fn remove_limit(&mut self) {
        self.limit_bytes = MAX_BYTES;
    }

    pub fn record_release(&mut self, byte_count: usize) {
        self.mean_released_bytes += (byte_count as f64 - self.mean_released_bytes * self.period_share) / 8.0;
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
                let byte_count = allowance.grant_bytes(now, is_congested, now.as_millis() as u64, 0);
                allowance.record_release(byte_count.min(10_000));
                byte_count
            })
        };
        assert_eq!(run_flushes(10, false), MAX_BYTES as usize);
        assert!((350..450).contains(&run_flushes(2, true)));
        assert!((8_000..9_000).contains(&run_flushes(2, false)));
        assert!(run_flushes(23, false) > 1_000_000);
    }

    #[test]
    fn a_node_that_starts_during_congestion_leaves_the_minimum_quickly_only_if_the_network_is_underused() {
        for (later_item_rate, expected_bytes) in [(4_000, 100_000..usize::MAX), (20_000, 0..100)] {
            let (mut allowance, mut item_count, mut byte_count) = (Allowance::default(), 0, 0);
            for flush_index in 50..180 {
                let is_congested = flush_index < 80;
                item_count += if is_congested { 30_000 } else { later_item_rate } / 10;
                byte_count =
                    allowance.grant_bytes(Duration::from_millis(100 * flush_index), is_congested, item_count, 100);
                allowance.record_release(byte_count);
            }
            assert!(expected_bytes.contains(&byte_count), "{byte_count} bytes at {later_item_rate} items/s");
        }
    }

    #[test]
    fn the_first_limit_of_an_idle_node_follows_its_queue_and_decays_for_three_seconds() {
        let mut allowance = Allowance::default();
        let grant_bytes =
            |flush_index| allowance.grant_bytes(Duration::from_millis(100) * flush_index, true, 0, 640_000);
        assert!((50..300).map(grant_bytes).all(|byte_count| (300..500).contains(&byte_count)));
    }
}

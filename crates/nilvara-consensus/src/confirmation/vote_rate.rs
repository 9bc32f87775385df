//! The measured puzzle rate.

use std::{collections::VecDeque, time::Duration};

const SAMPLE_DURATION: Duration = Duration::from_secs(6);
const SAMPLE_COUNT: usize = 11;

/// The median rate over the samples of the last minute. Unlike the mean, the median ignores the backlog of old votes
/// that arrives when a partition heals.
#[derive(Debug, Default)]
pub struct RateMeter {
    /// The time and the received work at the start of the current sample.
    sample_start: Option<(Duration, u128)>,
    samples: VecDeque<f64>,
    work_rate: f64,
    /// Whether the current sample includes the old votes that peers send after a reconnection.
    has_backlog: bool,
}

impl RateMeter {
    pub fn record_reconnection(&mut self) {
        *self = Self { has_backlog: true, ..Self::default() };
    }

    pub fn record_received_work(&mut self, now: Duration, received_work: u128) {
        let (start_time, start_work) = *self.sample_start.get_or_insert((now, received_work));
        if now < start_time + SAMPLE_DURATION {
            return;
        }
        self.sample_start = Some((now, received_work));
        self.work_rate = (received_work - start_work) as f64 / (now - start_time).as_secs_f64();
        if std::mem::take(&mut self.has_backlog) {
            return;
        }
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(self.work_rate);
        let mut samples = Vec::from(self.samples.clone());
        self.work_rate = *samples.select_nth_unstable_by(self.samples.len() / 2, f64::total_cmp).1;
    }

    /// Returns the work per second for the attacker's rate cap, or 0 before the first sample. A sample with a backlog
    /// counts until the next one, because an overestimate only raises the required margin.
    pub fn get_upper_work_rate(&self) -> f64 {
        self.work_rate
    }

    /// Returns the work per second, or 0 before the first sample without a backlog.
    pub fn get_work_rate(&self) -> f64 {
        if self.samples.is_empty() { 0.0 } else { self.work_rate }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_after_a_reconnection_raises_only_the_first_upper_rate() {
        let mut meter = RateMeter::default();
        meter.record_reconnection();
        for (seconds, received_work, expected) in
            [(0, 0, [0.0; 2]), (6, 6_000, [0.0, 1_000.0]), (12, 9_000, [500.0; 2])]
        {
            meter.record_received_work(Duration::from_secs(seconds), received_work);
            assert_eq!([meter.get_work_rate(), meter.get_upper_work_rate()], expected);
        }
    }
}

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
}

impl RateMeter {
    pub fn record_received_work(&mut self, now: Duration, received_work: u128) {
        let (start_time, start_work) = *self.sample_start.get_or_insert((now, received_work));
        if now < start_time + SAMPLE_DURATION {
            return;
        }
        self.sample_start = Some((now, received_work));
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front((received_work - start_work) as f64 / (now - start_time).as_secs_f64());
        let mut samples = Vec::from(self.samples.clone());
        self.work_rate = *samples.select_nth_unstable_by(self.samples.len() / 2, f64::total_cmp).1;
    }

    /// Returns the work per second, or 0 before the first sample.
    pub fn get_work_rate(&self) -> f64 {
        self.work_rate
    }
}

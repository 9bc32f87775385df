//! Measures how long new items have waited since their first announcement.

use std::time::Duration;

const PERIOD_MS: u64 = 250;

#[derive(Default)]
pub struct LagMeter {
    period_index: u64,
    /// The total wait and the item count of the previous and the current period.
    totals: [(Duration, u32); 2],
}

impl LagMeter {
    /// A pushed item has a `wait` of zero.
    pub fn record_arrival(&mut self, now: Duration, wait: Duration) {
        (self.totals, self.period_index) = (self.get_totals(now), now.as_millis() as u64 / PERIOD_MS);
        self.totals[1] = (self.totals[1].0 + wait, self.totals[1].1 + 1);
    }

    pub fn compute_mean_wait(&self, now: Duration) -> Duration {
        let [previous, current] = self.get_totals(now);
        (previous.0 + current.0).checked_div(previous.1 + current.1).unwrap_or_default()
    }

    fn get_totals(&self, now: Duration) -> [(Duration, u32); 2] {
        match now.as_millis() as u64 / PERIOD_MS - self.period_index {
            0 => self.totals,
            1 => [self.totals[1], Default::default()],
            _ => Default::default(),
        }
    }
}

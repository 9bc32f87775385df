//! Separates queueing delay from the delay of an empty path.

use std::time::Duration;

/// The minimum covers one to two periods, so a path that has become longer counts as congested for at most that long.
const PERIOD: Duration = Duration::from_secs(5);

/// The minimum of the recent delay samples. The samples may include any constant clock offset.
#[derive(Clone, Default)]
pub struct BaseDelay {
    /// Of the previous and the current period, in microseconds.
    minimums: Option<[i64; 2]>,
    period_end_time: Duration,
}

impl BaseDelay {
    /// Records a sample, and returns its excess over the recent minimum.
    pub fn compute_queueing_delay(&mut self, now: Duration, delay_us: i64) -> Duration {
        let [previous, current] = self.minimums.get_or_insert([delay_us; 2]);
        if now >= self.period_end_time {
            (*previous, *current, self.period_end_time) = (*current, delay_us, now + PERIOD);
        }
        *current = delay_us.min(*current);
        Duration::from_micros(delay_us.abs_diff(*previous.min(current)))
    }
}

//! Detects a network thread that cannot keep up, from the share of wall time in which it runs or waits for a core.

use std::time::Duration;

/// The time constant of the moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// Overload starts above the first share, and lasts down to the second.
const OVERLOAD_START_SHARE: f64 = 0.75;
const OVERLOAD_END_SHARE: f64 = 0.5;

#[derive(Default)]
pub struct Utilization {
    busy_share: f64,
    pub is_overloaded: bool,
}

impl Utilization {
    /// Records an iteration of the event loop that took `duration`, of which it slept for `idle_time`.
    pub fn record_iteration(&mut self, duration: Duration, idle_time: Duration) {
        let compute_decay = |time: Duration| (-time.div_duration_f64(AVERAGING_TIME)).exp();
        let idle_share = (1.0 - self.busy_share) * compute_decay(duration.saturating_sub(idle_time));
        self.busy_share = (1.0 - idle_share) * compute_decay(idle_time);
        let threshold = if self.is_overloaded { OVERLOAD_END_SHARE } else { OVERLOAD_START_SHARE };
        self.is_overloaded = self.busy_share > threshold;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_needs_sustained_work_and_ends_with_hysteresis() {
        let mut utilization = Utilization::default();
        for (iteration_count, idle_ms, expected) in
            [(10, 0, false), (50, 40, false), (10, 0, true), (50, 40, true), (5, 100, false)]
        {
            for _ in 0..iteration_count {
                utilization.record_iteration(Duration::from_millis(100), Duration::from_millis(idle_ms));
            }
            assert_eq!(utilization.is_overloaded, expected);
        }
    }
}

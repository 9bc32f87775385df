//! What one run of a signer has shown about the local clock's lead over its own. See `journal/delay-monitor.md`.
//!
//! The age of a heartbeat by the two clocks is the offset plus the delay. So each heartbeat gives an upper limit for the
//! offset, and only a round trip gives a lower one.

use std::time::Duration;

use crate::timing::Timing;

/// The two clocks may drift apart by this many microseconds per second.
const MAX_DRIFT_PPM: i128 = 100;

#[derive(Clone, Copy, Default)]
pub(crate) struct ClockOffset {
    /// At most the age of the latest heartbeat.
    pub estimate_ms: i128,
    /// The estimate after the latest round trip within `2Δ`.
    verified_ms: Option<i128>,
    /// The age of the fastest heartbeat, plus the drift since.
    max_us: i128,
}

fn to_milliseconds(duration: Duration) -> i128 {
    duration.as_millis() as i128
}

impl ClockOffset {
    /// Assumes that the clocks agree, unless the first heartbeat's `age_ms` is negative.
    pub fn new(age_ms: i128) -> Self {
        Self { estimate_ms: age_ms.min(0), verified_ms: None, max_us: 1_000 * age_ms }
    }

    /// Follows a step of either clock, which adds `step_ms` to every age.
    pub fn add_step(&mut self, step_ms: i128) {
        self.estimate_ms += step_ms;
        self.verified_ms = self.verified_ms.map(|offset_ms| offset_ms + step_ms);
        self.max_us += 1_000 * step_ms;
    }

    /// Records a heartbeat that has arrived `elapsed` after the previous one.
    pub fn record_age(&mut self, timing: &Timing, age_ms: i128, elapsed: Duration) {
        // Otherwise a lasting delay would pass for drift.
        if age_ms - self.max_us / 1_000 <= to_milliseconds(timing.delay_bound) {
            self.max_us += to_milliseconds(elapsed) * MAX_DRIFT_PPM / 1_000;
        }
        self.max_us = self.max_us.min(1_000 * age_ms);
        self.estimate_ms = self.estimate_ms.min(age_ms);
    }

    /// Records that the heartbeat with `age_ms` has completed `round_trip`.
    pub fn record_round_trip(&mut self, timing: &Timing, age_ms: i128, round_trip: Duration) {
        let (min_ms, mean_delay_ms) = (age_ms - to_milliseconds(round_trip), to_milliseconds(round_trip) / 2);
        let tolerance_ms = to_milliseconds(timing.delay_bound) / 8;
        // A clock has been slewed, which its node cannot report as a step.
        if min_ms > self.max_us / 1_000 + tolerance_ms {
            *self = Self::new(age_ms);
        }
        let is_fast = mean_delay_ms <= to_milliseconds(timing.delay_bound);
        let estimate_ms = match self.verified_ms {
            Some(verified_ms) if !is_fast => verified_ms,
            // The clocks may agree, and the request may have been the slower direction.
            _ if (-tolerance_ms..mean_delay_ms).contains(&age_ms) => 0,
            _ if is_fast => age_ms - mean_delay_ms,
            _ => (age_ms - mean_delay_ms).min(0),
        };
        self.estimate_ms = estimate_ms.min(self.max_us / 1_000).max(min_ms);
        if is_fast {
            self.verified_ms = Some(self.estimate_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    /// Returns the delay of a heartbeat with `age_ms` that completes a round trip, `elapsed` after the previous one.
    fn measure_delay_ms(offset: &mut ClockOffset, elapsed: Duration, age_ms: i128, round_trip_ms: u64) -> i128 {
        let timing = Timing::new(&Profile::Fast.to_parameters());
        offset.record_age(&timing, age_ms, elapsed);
        offset.record_round_trip(&timing, age_ms, Duration::from_millis(round_trip_ms));
        age_ms - offset.estimate_ms
    }

    #[test]
    fn drift_excuses_no_lasting_delay_and_makes_no_timely_link_late() {
        let (mut delayed, mut drifting) = (ClockOffset::new(10), ClockOffset::new(1_800));
        for hour in 1..=48 {
            assert_eq!(measure_delay_ms(&mut delayed, HOUR, 3_010, 3_020), 3_000);
            assert_eq!(measure_delay_ms(&mut drifting, HOUR, 1_800 + 180 * hour, 3_600), 1_800);
        }
    }

    #[test]
    fn a_round_trip_reveals_a_slewed_clock() {
        assert_eq!(measure_delay_ms(&mut ClockOffset::new(10), Duration::from_secs(4), 10_010, 20), 10);
    }

    #[test]
    fn a_slow_request_makes_no_later_heartbeat_late() {
        let mut offset = ClockOffset::new(-50);
        assert_eq!(measure_delay_ms(&mut offset, Duration::ZERO, -50, 5_000), 0);
        let mut offset = ClockOffset::new(-300_000);
        assert_eq!(measure_delay_ms(&mut offset, Duration::ZERO, -300_000, 20), 10);
        assert_eq!(measure_delay_ms(&mut offset, Duration::ZERO, -300_000, 5_000), 10);
    }
}

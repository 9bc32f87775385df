//! Measures what share of the recent gossip's bytes has [`Priority::Excess`].

use std::time::Duration;

use crate::interface::Priority;

/// Outlasts the pause in which the queues drain after congestion.
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// Below this share, holding back the excess items may not end congestion.
const MIN_EXCESS_SHARE: f64 = 0.25;

#[derive(Default)]
pub struct PriorityShares {
    /// By priority, decayed over [`AVERAGING_TIME`] up to `update_time`.
    byte_counts: [f64; 2],
    update_time: Duration,
}

impl PriorityShares {
    pub fn record_bytes(&mut self, priority: Priority, byte_count: usize) {
        self.byte_counts[priority as usize] += byte_count as f64;
    }

    pub fn advance_time(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.byte_counts = self.byte_counts.map(|count| count / (1.0 + elapsed.div_duration_f64(AVERAGING_TIME)));
    }

    pub fn has_excess_load(&self) -> bool {
        self.byte_counts[Priority::Excess as usize] > MIN_EXCESS_SHARE * self.byte_counts.iter().sum::<f64>()
    }
}

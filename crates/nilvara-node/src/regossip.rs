//! When a node gossips the transactions of its clients again. See `journal/overload.md`.

use std::time::Duration;

/// The interval at which a client's transaction that no block contains is gossiped again.
pub const REGOSSIP_INTERVAL: Duration = Duration::from_secs(5);
/// The limit per interval for all nodes together, since each announcement crosses every link.
pub const MAX_REGOSSIP_COUNT: usize = 16_384;

/// Tells lost gossip from congestion. A long wait means loss only if nothing else explains it.
#[derive(Default)]
pub struct RegossipPolicy {
    /// When the node last had a backlog, an overloaded network thread or withheld finality.
    congestion_time: Duration,
}

impl RegossipPolicy {
    pub fn record_congestion(&mut self, now: Duration) {
        self.congestion_time = now;
    }

    /// Returns the time by which a waiting transaction must have arrived to be gossiped again. It must have waited for
    /// `expected_wait` without congestion.
    pub fn find_arrival_limit(&self, now: Duration, expected_wait: Duration) -> Option<Duration> {
        now.checked_sub(expected_wait).filter(|time| *time >= self.congestion_time)
    }
}

/// Returns how many of its `overdue_count` transactions a node gossips again. Its share of [`MAX_REGOSSIP_COUNT`] is theirs
/// among the `waiting_count`, and falls further once so many others wait that the blocks must be full.
pub fn compute_regossip_count(overdue_count: usize, waiting_count: usize) -> usize {
    let share = (overdue_count * MAX_REGOSSIP_COUNT).div_ceil(waiting_count.max(1));
    let other_count = waiting_count.saturating_sub(overdue_count);
    overdue_count.min(share.div_ceil((other_count / MAX_REGOSSIP_COUNT).clamp(1, 16)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_during_congestion_is_no_reason_to_gossip_again() {
        let (mut policy, seconds) = (RegossipPolicy::default(), Duration::from_secs);
        assert_eq!(policy.find_arrival_limit(seconds(20), seconds(5)), Some(seconds(15)));
        policy.record_congestion(seconds(18));
        assert_eq!([20, 23].map(|now| policy.find_arrival_limit(seconds(now), seconds(5))), [None, Some(seconds(18))]);
    }

    #[test]
    fn all_nodes_together_repeat_less_as_the_mempools_grow() {
        let totals =
            [10, 100, 1_000].map(|overdue_count| 256 * compute_regossip_count(overdue_count, 256 * overdue_count));
        assert_eq!(totals, [2_560, MAX_REGOSSIP_COUNT, 1_280]);
    }
}

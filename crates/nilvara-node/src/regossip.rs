//! When a node gossips the transactions of its clients again. See `journal/overload.md` and
//! `journal/intermittent-failures.md`.

use std::time::Duration;

use nilvara_types::PendingReason;

/// The interval at which a client's transaction that peers may lack is gossiped again.
pub const REGOSSIP_INTERVAL: Duration = Duration::from_secs(5);
/// The limit per interval for all nodes together, since each announcement crosses every link.
pub const MAX_REGOSSIP_COUNT: usize = 16_384;

/// Tells lost gossip from congestion. A long wait means loss only if nothing else explains it.
#[derive(Default)]
pub struct RegossipPolicy {
    /// When the node last had a backlog, an overloaded network thread or withheld finality.
    congestion_time: Duration,
    /// Whether the node has lacked a quorum of signers since it last gossiped again.
    was_partitioned: bool,
    next_regossip_time: Duration,
}

impl RegossipPolicy {
    /// If it is time to gossip again, returns the time by which a waiting transaction must have arrived. It must have waited
    /// for `expected_wait` without congestion, unless a partition has just ended, whose other side has not received it.
    pub fn poll_arrival_limit(
        &mut self,
        now: Duration,
        withheld_reason: Option<PendingReason>,
        is_congested: bool,
        expected_wait: Duration,
    ) -> Option<Duration> {
        use PendingReason::{DelayExceeded, Halted, InsufficientSigners};
        self.was_partitioned |= withheld_reason == Some(InsufficientSigners);
        if is_congested || withheld_reason.is_some() {
            self.congestion_time = now;
        }
        let is_suspended = matches!(withheld_reason, Some(InsufficientSigners | DelayExceeded | Halted));
        if is_congested || is_suspended || now < self.next_regossip_time {
            return None;
        }
        let arrival_limit = match std::mem::take(&mut self.was_partitioned) {
            true => now,
            false => now.checked_sub(expected_wait).filter(|time| *time >= self.congestion_time)?,
        };
        self.next_regossip_time = now + REGOSSIP_INTERVAL;
        Some(arrival_limit)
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

    /// Each sample has the time in seconds, the withheld reason, whether the network is congested, and the expected limit.
    fn assert_arrival_limits(samples: &[(u64, Option<PendingReason>, bool, Option<u64>)]) {
        let (mut policy, seconds) = (RegossipPolicy::default(), Duration::from_secs);
        for &(now, withheld_reason, is_congested, expected) in samples {
            let limit = policy.poll_arrival_limit(seconds(now), withheld_reason, is_congested, seconds(5));
            assert_eq!(limit, expected.map(seconds), "at {now} s");
        }
    }

    #[test]
    fn a_wait_during_congestion_is_no_reason_to_gossip_again() {
        for (withheld_reason, is_congested) in [(None, true), (Some(PendingReason::DelayExceeded), false)] {
            assert_arrival_limits(&[
                (10, None, false, Some(5)),
                (11, None, false, None),
                (18, withheld_reason, is_congested, None),
                (20, None, false, None),
                (23, None, false, Some(18)),
            ]);
        }
    }

    #[test]
    fn the_end_of_a_partition_skips_the_wait_once_but_not_the_rate_limit() {
        let [partitioned, syncing] = [PendingReason::InsufficientSigners, PendingReason::Syncing].map(Some);
        assert_arrival_limits(&[
            (20, partitioned, false, None),
            (21, syncing, true, None),
            (22, syncing, false, Some(22)),
            (23, partitioned, false, None),
            (24, syncing, false, None),
            (27, syncing, false, Some(27)),
            (40, syncing, false, None),
        ]);
    }

    #[test]
    fn all_nodes_together_repeat_less_as_the_mempools_grow() {
        let totals =
            [10, 100, 1_000].map(|overdue_count| 256 * compute_regossip_count(overdue_count, 256 * overdue_count));
        assert_eq!(totals, [2_560, MAX_REGOSSIP_COUNT, 1_280]);
    }
}

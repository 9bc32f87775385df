//! Decides whether the published status describes what clients see.
//!
//! The engine knows neither that its thread is paused or blocked, nor that the disk or the ledger lags behind it.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use nilvara_consensus::ConsensusStatus;
use nilvara_types::PendingReason;

use crate::consensus_worker::STATUS_INTERVAL;

#[derive(Default)]
pub struct StatusAge {
    publication_time: Duration,
    /// The engine's final heights that clients do not see yet, ascending, with the time of their first status.
    unreported_heights: VecDeque<(u64, Duration)>,
    /// The committed height of the last status.
    committed_height: u64,
    /// When `committed_height` last rose. `None` if it has not risen since the node was `syncing`.
    commit_time: Option<Duration>,
    /// Until then, the node may be catching up after an interval without a commit.
    catch_up_deadline: Duration,
    /// From the start of the first to the end of the last pause of the engine, until it commits a block that was sent later.
    /// The engine dates the blocks that were queued meanwhile by their processing, so they look new.
    pause: Option<Range<Duration>>,
}

impl StatusAge {
    /// Records the committed height of a status that is published at the monotonic time `now`.
    pub fn record_commits(&mut self, now: Duration, status: &ConsensusStatus, delay_bound: Duration) {
        let previous_height = std::mem::replace(&mut self.committed_height, status.committed_height);
        if self.commit_time.is_some() && now > self.publication_time + delay_bound.max(2 * STATUS_INTERVAL) {
            self.pause = Some(self.pause.take().map_or(self.publication_time, |pause| pause.start)..now);
        }
        if status.withheld_reason == Some(PendingReason::Syncing) {
            (self.commit_time, self.pause) = (None, None);
        } else if status.committed_height > previous_height {
            if self.is_commit_overdue(now, delay_bound) {
                self.catch_up_deadline = now + 2 * delay_bound;
            }
            self.commit_time = Some(now);
            self.pause.take_if(|pause| now >= pause.end + delay_bound);
        }
    }

    /// Returns whether commits have recently paused for so long that other nodes can have finalized a block meanwhile.
    /// The final height does not show that, because a partitioned node keeps finalizing the blocks that it has committed.
    pub fn has_commit_gap(&self, now: Duration, delay_bound: Duration) -> bool {
        now < self.catch_up_deadline || self.is_commit_overdue(now, delay_bound)
    }

    /// A block is final at least `delay_bound` after its prepare certificate. A quarter of that is the margin.
    fn is_commit_overdue(&self, now: Duration, delay_bound: Duration) -> bool {
        self.commit_time.is_some_and(|time| now > time + delay_bound * 3 / 4)
    }

    /// Records a status that is published at the monotonic time `now`, while clients see the blocks up to `reported_height`.
    pub fn record_status(&mut self, now: Duration, status: &ConsensusStatus, reported_height: u64) {
        self.publication_time = now;
        if self.unreported_heights.back().is_none_or(|&(height, _)| height < status.final_height) {
            self.unreported_heights.push_back((status.final_height, now));
        }
        self.unreported_heights.retain(|&(height, _)| reported_height < height && height <= status.final_height);
    }

    /// Returns `status`, or a copy that is `syncing` and not signing if the node is over `timeout` behind `now`.
    /// Otherwise a copy has the `next_withheld_reason` that is due.
    pub fn apply_timeout(
        &self,
        status: Arc<ConsensusStatus>,
        now: Duration,
        timeout: Duration,
    ) -> Arc<ConsensusStatus> {
        let time = self.unreported_heights.front().map_or(self.publication_time, |&(_, time)| time);
        if now.saturating_sub(time) <= timeout || status.conflict_height.is_some() {
            let has_long_pause = self.pause.as_ref().is_some_and(|pause| now > pause.start + timeout);
            return match status.next_withheld_reason {
                Some((stall_time, reason))
                    if (now >= stall_time || has_long_pause) && status.withheld_reason.is_none() =>
                {
                    Arc::new(ConsensusStatus { withheld_reason: Some(reason), ..Arc::unwrap_or_clone(status) })
                }
                _ => status,
            };
        }
        let mut status = Arc::unwrap_or_clone(status);
        (status.withheld_reason, status.signing.is_signing) = (Some(PendingReason::Syncing), false);
        Arc::new(status)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(7);

    fn is_current(age: &StatusAge, seconds: u64) -> bool {
        let mut status = ConsensusStatus::default();
        status.signing.is_signing = true;
        let status = age.apply_timeout(status.into(), Duration::from_secs(seconds), TIMEOUT);
        assert_eq!(status.signing.is_signing, status.withheld_reason.is_none());
        status.withheld_reason.is_none()
    }

    /// Returns the seconds from 1 to 30 at which the node is not current, if its engine finalizes one height in each.
    fn list_stale_seconds(get_reported_height: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut age = StatusAge::default();
        let is_stale = |&seconds: &u64| {
            let status = ConsensusStatus { final_height: seconds, ..ConsensusStatus::default() };
            age.record_status(Duration::from_secs(seconds), &status, get_reported_height(seconds));
            !is_current(&age, seconds)
        };
        (1..=30).filter(is_stale).collect()
    }

    #[test]
    fn a_commit_gap_lasts_until_two_delay_bounds_after_the_next_commit() {
        let list_gap_seconds = |withheld_reason| {
            let (mut age, delay_bound) = (StatusAge::default(), Duration::from_secs(2));
            Vec::from_iter((1..=20).filter(|&seconds| {
                let (committed_height, withheld_reason) =
                    if (6..8).contains(&seconds) { (5, withheld_reason) } else { (seconds, None) };
                let status = ConsensusStatus { committed_height, withheld_reason, ..ConsensusStatus::default() };
                age.record_commits(Duration::from_secs(seconds), &status, delay_bound);
                age.has_commit_gap(Duration::from_secs(seconds), delay_bound)
            }))
        };
        assert_eq!(list_gap_seconds(None), Vec::from_iter(7..12));
        assert!(list_gap_seconds(Some(PendingReason::Syncing)).is_empty());
    }

    #[test]
    fn status_expires_if_it_is_not_published_again() {
        let mut age = StatusAge::default();
        age.record_status(Duration::from_secs(100), &ConsensusStatus::default(), 0);
        assert_eq!([100, 107, 108].map(|seconds| is_current(&age, seconds)), [true, true, false]);
    }

    #[test]
    fn a_pause_does_not_postpone_the_withheld_reason() {
        let (mut age, reason) = (StatusAge::default(), PendingReason::AwaitingCertificate);
        let next_withheld_reason = Some((Duration::from_secs(103), reason));
        let status = Arc::new(ConsensusStatus { next_withheld_reason, ..ConsensusStatus::default() });
        age.record_status(Duration::from_secs(100), &status, 0);
        let get_reason =
            |seconds| age.apply_timeout(status.clone(), Duration::from_secs(seconds), TIMEOUT).withheld_reason;
        assert_eq!([102, 103, 108].map(get_reason), [None, Some(reason), Some(PendingReason::Syncing)]);
    }

    #[test]
    fn blocks_that_were_queued_during_a_pause_do_not_show_that_finality_advances() {
        let list_withheld_seconds = |last_commit_seconds: u64| {
            let (mut age, delay_bound) = (StatusAge::default(), Duration::from_secs(2));
            Vec::from_iter((1..=5).chain(25..=30).filter(|&seconds| {
                let (now, committed_height) = (Duration::from_secs(seconds), seconds.min(last_commit_seconds));
                let stall_time = Duration::from_secs(committed_height) + TIMEOUT;
                let next_withheld_reason = Some((stall_time, PendingReason::AwaitingBlock));
                let status = ConsensusStatus { committed_height, next_withheld_reason, ..ConsensusStatus::default() };
                age.record_commits(now, &status, delay_bound);
                age.record_status(now, &status, 0);
                age.apply_timeout(status.into(), now, TIMEOUT).withheld_reason.is_some()
            }))
        };
        assert_eq!(list_withheld_seconds(26), Vec::from_iter(25..=30));
        assert_eq!(list_withheld_seconds(30), [25, 26]);
    }

    #[test]
    fn status_expires_while_its_final_block_is_not_reported() {
        assert!(list_stale_seconds(|seconds| seconds.saturating_sub(3)).is_empty());
        assert_eq!(list_stale_seconds(|seconds| seconds.saturating_sub(10)), Vec::from_iter(9..=30));
        let get_reported_height = |seconds| if (5..20).contains(&seconds) { 4 } else { seconds };
        assert_eq!(list_stale_seconds(get_reported_height), Vec::from_iter(13..20));
    }

    #[test]
    fn the_interval_between_two_statuses_is_no_pause_at_a_shorter_delay_bound() {
        let mut age = StatusAge::default();
        for committed_height in 1..10 {
            let status = ConsensusStatus { committed_height, ..ConsensusStatus::default() };
            let now = (STATUS_INTERVAL + Duration::from_millis(20)) * committed_height as u32;
            age.record_commits(now, &status, Duration::from_millis(50));
            age.record_status(now, &status, 0);
        }
        assert_eq!(age.pause, None);
    }
}

//! Decides whether the published status describes what clients see.
//!
//! The engine knows neither that its thread is paused or blocked, nor that the disk or the ledger lags behind it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use nilvara_consensus::ConsensusStatus;
use nilvara_types::PendingReason;

#[derive(Default)]
pub struct StatusAge {
    publication_time: Duration,
    /// The engine's final heights that clients do not see yet, ascending, with the time of their first status.
    unreported_heights: VecDeque<(u64, Duration)>,
}

impl StatusAge {
    /// Records a status that is published at the monotonic time `now`, while clients see the blocks up to `reported_height`.
    pub fn record_status(&mut self, now: Duration, status: &ConsensusStatus, reported_height: u64) {
        self.publication_time = now;
        if self.unreported_heights.back().is_none_or(|&(height, _)| height < status.final_height) {
            self.unreported_heights.push_back((status.final_height, now));
        }
        self.unreported_heights.retain(|&(height, _)| reported_height < height && height <= status.final_height);
    }

    /// Returns `status`, or a copy that is `syncing` and not signing if the node is over `timeout` behind `now`.
    pub fn apply_timeout(
        &self,
        status: Arc<ConsensusStatus>,
        now: Duration,
        timeout: Duration,
    ) -> Arc<ConsensusStatus> {
        let time = self.unreported_heights.front().map_or(self.publication_time, |&(_, time)| time);
        if now.saturating_sub(time) <= timeout || status.conflict_height.is_some() {
            return status;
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
    fn status_expires_if_it_is_not_published_again() {
        let mut age = StatusAge::default();
        age.record_status(Duration::from_secs(100), &ConsensusStatus::default(), 0);
        assert_eq!([100, 107, 108].map(|seconds| is_current(&age, seconds)), [true, true, false]);
    }

    #[test]
    fn status_expires_while_its_final_block_is_not_reported() {
        assert!(list_stale_seconds(|seconds| seconds.saturating_sub(3)).is_empty());
        assert_eq!(list_stale_seconds(|seconds| seconds.saturating_sub(10)), Vec::from_iter(9..=30));
        let get_reported_height = |seconds| if (5..20).contains(&seconds) { 4 } else { seconds };
        assert_eq!(list_stale_seconds(get_reported_height), Vec::from_iter(13..20));
    }
}

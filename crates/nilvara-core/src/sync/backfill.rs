//! Fetches old blocks that the history lacks or holds damaged. They are verified like all others, and not executed.

use std::{collections::BTreeSet, ops::RangeInclusive, task::Poll, time::Duration};

use nilvara_types::BackfillState;

use super::{
    SyncEffect, SyncSetup,
    downloader::Downloader,
    history::{History, read_hash},
    replay::{Replay, ReplayOutput},
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backfill {
    /// The heights, their download, and its start time.
    job: Option<(RangeInclusive<u64>, Replay, Duration)>,
    resume_time: Duration,
    /// The downloads that have failed since the last complete one.
    failure_count: usize,
    /// The heights of the last complete download.
    completed_heights: Option<RangeInclusive<u64>>,
    /// The result of the last search.
    pub state: BackfillState,
}

impl Backfill {
    pub fn poll_blocks(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) {
        let now = downloader.now;
        if self.job.is_none() && now >= self.resume_time {
            self.resume_time = now + RETRY_INTERVAL;
            let missing_heights = history.take_missing_heights();
            let heights = missing_heights.clone().and_then(|heights| self.limit_heights(history, downloader, heights));
            self.state = match (missing_heights, &heights) {
                (None, _) => BackfillState::Complete,
                (_, None) => BackfillState::NoSource,
                _ => BackfillState::Fetching,
            };
            self.job =
                heights.and_then(|heights| Some((heights.clone(), Replay::for_heights(setup, history, heights)?, now)));
        }
        while let Some((heights, replay, start_time)) = &mut self.job
            && let Poll::Ready(output) = replay.poll_output(setup, history, downloader, true)
        {
            let last_height = *heights.end();
            let child_parent = history.read_header(last_height + 1).map(|child| child.parent);
            let own_hash = child_parent.or_else(|| read_hash(&setup.genesis, history, last_height));
            match output {
                ReplayOutput::Batch(batch)
                    if replay.proven_height == last_height
                        && own_hash.is_none_or(|hash| Some(hash) == replay.proven_hash) =>
                {
                    let is_complete = batch.proof.headers[0].height == last_height;
                    downloader.effects.push(SyncEffect::ArchiveBatch { heights: heights.clone(), batch });
                    if is_complete {
                        (self.failure_count, self.completed_heights) = (0, Some(heights.clone()));
                        // The link stays free for at least half of the time.
                        (self.resume_time, self.job) = (now + (now - *start_time), None);
                    }
                }
                _ => {
                    (self.resume_time, self.job) = (now + RETRY_INTERVAL, None);
                    self.failure_count += 1;
                }
            }
        }
    }

    /// Starts `heights` of a gap where some peer's history starts, if that is higher. A peer's claim may be false, so each
    /// failure selects the next start. Returns `None` if the last download has covered the result.
    fn limit_heights(
        &self,
        history: &dyn History,
        downloader: &Downloader,
        heights: RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let (first_height, last_height) = heights.clone().into_inner();
        if first_height >= history.get_first_height() {
            return Some(heights);
        }
        let statuses = downloader.sources.values().map(|source| source.status);
        let holders = statuses.filter(|status| status.holds_block(last_height));
        let mut starts = BTreeSet::from_iter(holders.map(|status| status.first_height.max(first_height)));
        if let Some(completed) = self.completed_heights.as_ref().filter(|heights| heights.contains(&last_height)) {
            starts.retain(|start| *start == first_height || start < completed.start());
        }
        Some(*starts.iter().nth(self.failure_count.checked_rem(starts.len())?)?..=last_height)
    }

    /// Returns when the next download may start, unless one is running.
    pub fn get_resume_time(&self) -> Option<Duration> {
        self.job.is_none().then_some(self.resume_time)
    }
}

//! Fetches old blocks that the history lacks or holds damaged. They are verified like all others, and not executed.

use std::{ops::RangeInclusive, task::Poll, time::Duration};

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
}

impl Backfill {
    pub fn poll_blocks(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) {
        let now = downloader.now;
        if self.job.is_none() && now >= self.resume_time {
            self.resume_time = now + RETRY_INTERVAL;
            let heights = history.take_missing_heights();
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
                        // The link stays free for at least half of the time.
                        (self.resume_time, self.job) = (now + (now - *start_time), None);
                    }
                }
                _ => (self.resume_time, self.job) = (now + RETRY_INTERVAL, None),
            }
        }
    }

    /// Returns when the next download may start, unless one is running.
    pub fn get_resume_time(&self) -> Option<Duration> {
        self.job.is_none().then_some(self.resume_time)
    }
}

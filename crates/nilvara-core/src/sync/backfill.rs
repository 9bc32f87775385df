//! Fetches old blocks that the history lacks or holds damaged. They are verified like all others, and not executed.
//!
//! Peers prune oldest first, so a gap above held blocks is filled in that order. Headers first link each range to the blocks
//! above the gap, because leaked keys of an old epoch can certify another branch.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    task::{Poll, ready},
    time::Duration,
};

use anyhow::ensure;
use nilvara_types::{BackfillState, Hash};

use super::{
    SyncEffect, SyncSetup,
    downloader::{Downloader, Source},
    history::{History, read_checkpoint, read_hash},
    protocol::{Item, MAX_PROOF_HEIGHTS},
    replay::{Replay, ReplayOutput},
    verification::verify_proof,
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
    /// Whether the job is for the oldest missing heights. Stays set after its failure.
    is_oldest_first: bool,
    /// Such jobs that have failed since the last complete one.
    oldest_failure_count: usize,
    /// By height, the hashes of ancestors of the stored block.
    ancestor_hashes: BTreeMap<u64, Hash>,
    /// The result of the last search.
    pub state: BackfillState,
}

fn read_own_hash(setup: &SyncSetup, history: &dyn History, height: u64) -> Option<Hash> {
    history.read_header(height + 1).map(|child| child.parent).or_else(|| read_hash(&setup.genesis, history, height))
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
            // After a failure the newest heights go first, so that a false claim cannot stop the backfill.
            let newest_heights = heights.as_ref().filter(|_| !self.is_oldest_first);
            let oldest_heights =
                newest_heights.and_then(|heights| self.select_oldest_heights(setup, history, downloader, heights));
            self.is_oldest_first = oldest_heights.is_some();
            let heights = oldest_heights.or(heights);
            self.job =
                heights.and_then(|heights| Some((heights.clone(), Replay::for_heights(setup, history, heights)?, now)));
        }
        if let Some(last_height) = self.job.as_ref().map(|(heights, ..)| *heights.end())
            && self.is_oldest_first
            && !self.ancestor_hashes.contains_key(&last_height)
        {
            match self.poll_ancestor_hash(setup, history, downloader, last_height) {
                Poll::Pending => return,
                Poll::Ready(true) => self.job.iter_mut().for_each(|(.., start_time)| *start_time = now),
                Poll::Ready(false) => self.record_failure(now),
            }
        }
        while let Some((heights, replay, start_time)) = &mut self.job
            && let Poll::Ready(output) = replay.poll_output(setup, history, downloader, true)
        {
            let last_height = *heights.end();
            let ancestor_hash = self.ancestor_hashes.get(&last_height).copied();
            let own_hash = ancestor_hash.or_else(|| read_own_hash(setup, history, last_height));
            match output {
                ReplayOutput::Batch(batch)
                    if replay.proven_height == last_height
                        && own_hash.is_none_or(|hash| Some(hash) == replay.proven_hash) =>
                {
                    let is_complete = batch.proof.headers[0].height == last_height;
                    downloader.effects.push(SyncEffect::ArchiveBatch { heights: heights.clone(), batch });
                    if is_complete {
                        (self.failure_count, self.completed_heights) = (0, Some(heights.clone()));
                        if std::mem::take(&mut self.is_oldest_first) {
                            self.oldest_failure_count = 0;
                        }
                        // The link stays free for at least half of the time.
                        (self.resume_time, self.job) = (now + (now - *start_time), None);
                    }
                }
                _ => self.record_failure(now),
            }
        }
    }

    fn record_failure(&mut self, now: Duration) {
        (self.resume_time, self.job) = (now + RETRY_INTERVAL, None);
        if self.is_oldest_first {
            self.oldest_failure_count += 1;
        } else {
            self.failure_count += 1;
        }
    }

    /// Returns the oldest missing heights that a peer claims, if they lie below `newest_heights` and those end the last gap.
    /// Each failure selects the next claim.
    fn select_oldest_heights(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &Downloader,
        newest_heights: &RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let gap_height = Some(history.get_first_height() - 1).filter(|height| newest_heights.contains(height))?;
        let holders = downloader.sources.values().filter(|source| source.status.holds_block(gap_height));
        let starts = BTreeSet::from_iter(holders.map(|source| source.status.first_height));
        let start = *starts.iter().nth(self.oldest_failure_count.checked_rem(starts.len())?)?;
        let heights =
            history.find_oldest_missing_heights(start).filter(|heights| heights.end() < newest_heights.start())?;
        self.ancestor_hashes.insert(gap_height, read_own_hash(setup, history, gap_height)?);
        Some(heights)
    }

    /// Follows headers down from the nearest known ancestor. Yields whether `ancestor_hashes` has `height`.
    fn poll_ancestor_hash(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
        height: u64,
    ) -> Poll<bool> {
        let epoch_length = setup.genesis.parameters.epoch_length;
        while let Some((&last_height, &expected_hash)) = self.ancestor_hashes.range(height..).next()
            && last_height > height
            && let Some(checkpoint) = read_checkpoint(&setup.genesis, history, (last_height - 1) / epoch_length)
        {
            let first_height = (last_height - (last_height - 1) % epoch_length % MAX_PROOF_HEIGHTS).max(height + 1);
            let get_priority = |Source { status, .. }: &Source| {
                (status.holds_block(first_height) && status.holds_block(last_height)).then_some(())
            };
            let polled = downloader.poll_item(Item::Proof { first_height, last_height }, get_priority, |bytes, _| {
                let headers = verify_proof(&*setup.keyring, &checkpoint, first_height, bytes)?.headers;
                let hash = headers.get((last_height - first_height) as usize).map(|header| header.compute_hash());
                ensure!(hash == Some(expected_hash), "the proof lacks block {expected_hash} at height {last_height}");
                Ok(headers[0].parent)
            });
            let Some(parent) = ready!(polled) else { break };
            self.ancestor_hashes.insert(first_height - 1, parent);
        }
        Poll::Ready(self.ancestor_hashes.contains_key(&height))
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

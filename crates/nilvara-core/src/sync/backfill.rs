//! Fetches old blocks that the history lacks or holds damaged. They are verified like all others, and not executed.
//!
//! Peers prune oldest first, so a gap above held blocks is filled in that order. Such a range is staged until headers link it to the
//! blocks above the gap, because leaked keys of an old epoch can certify another branch.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use nilvara_types::{BackfillState, Checkpoint, FinalityProof, Hash};

use super::{
    SyncEffect, SyncSetup,
    ancestor_hashes::{AncestorHashes, HeaderPrefetch},
    downloader::Downloader,
    history::{History, read_checkpoint, read_hash},
    range_download::RangeDownload,
    run_download::RunBudget,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The next search must see the driver's writes.
const WRITE_DELAY: Duration = Duration::from_millis(1);
/// A range of empty blocks takes two round trips for about 0.3 MB, so this many fill 100 Mbit/s at a round trip of 300 ms.
const MAX_JOB_COUNT: usize = 32;
/// A gap's jobs follow each other for this long. A search then finds any repairs.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// The consecutive failed downloads after which the state is [`BackfillState::Failing`].
const MAX_FAILURE_COUNT: usize = 20;
/// The ranges that peers prune next, which do not share the link with other ranges or with the download of the headers.
const URGENT_RANGE_COUNT: usize = 4;
/// Each is an open file.
const MAX_STAGED_RANGE_COUNT: usize = 64;

struct Job {
    download: RangeDownload,
    /// Whether it is below another job of the newest gap, whose headers it awaits.
    needs_link: bool,
    /// Set once the certified hashes are known to agree with the history: whether headers link them to the stored block.
    is_linked: Option<bool>,
}

#[derive(Default)]
pub struct Backfill {
    /// The result of a search, and the ranges that follow it in one direction.
    jobs: VecDeque<Job>,
    /// The heights of the last of those, while more may follow, and the time of the search.
    frontier: Option<(RangeInclusive<u64>, Duration)>,
    /// The jobs that have succeeded since the last failure.
    success_count: usize,
    budget: RunBudget,
    checkpoint: Option<Arc<Checkpoint>>,
    resume_time: Duration,
    /// The downloads that have failed since the last complete one.
    failure_count: usize,
    /// The heights of the last complete download.
    completed_heights: Option<RangeInclusive<u64>>,
    /// Whether the jobs are for the oldest missing heights, and whether the last ones have failed.
    is_oldest_first: bool,
    has_failed: bool,
    /// Such jobs that have failed since the last complete one.
    oldest_failure_count: usize,
    ancestor_hashes: AncestorHashes,
    header_prefetch: HeaderPrefetch,
    /// By last height, the proofs of the complete ranges that headers have not yet linked to the stored block.
    staged_ranges: BTreeMap<u64, FinalityProof>,
    /// Whether the urgent ranges are staged.
    fetches_headers: bool,
    header_retry_time: Duration,
    /// The result of the last search.
    pub state: BackfillState,
}

fn read_own_hash(setup: &SyncSetup, history: &dyn History, height: u64) -> Option<Hash> {
    history.read_header(height + 1).map(|child| child.parent).or_else(|| read_hash(&setup.genesis, history, height))
}

impl Backfill {
    pub fn poll_blocks(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) {
        let now = downloader.now;
        self.poll_staged_ranges(setup, downloader);
        if self.jobs.is_empty() && self.frontier.is_none() && now >= self.resume_time {
            self.search_heights(setup, history, downloader);
        }
        // A job that ends frees the budget for others.
        loop {
            while self.jobs.len() < self.get_max_job_count()
                && let Some(heights) = self.take_next_heights(history, downloader)
            {
                self.start_job(setup, history, heights, !self.is_oldest_first);
            }
            if !self.poll_jobs(setup, history, downloader) {
                break;
            }
        }
    }

    /// A search would find the heights that the driver is still writing.
    pub fn postpone_search(&mut self, now: Duration) {
        self.resume_time = self.resume_time.max(now + 20 * WRITE_DELAY);
    }

    fn get_max_job_count(&self) -> usize {
        let sequential_count =
            if self.is_oldest_first { URGENT_RANGE_COUNT } else { usize::from(self.failure_count > 0) };
        self.success_count.checked_sub(sequential_count).map_or(1, |count| MAX_JOB_COUNT.min(8 + 3 * count))
    }

    fn search_heights(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) {
        self.resume_time = downloader.now + RETRY_INTERVAL;
        let missing_heights = history.take_missing_heights();
        let is_gap =
            missing_heights.as_ref().is_some_and(|heights| heights.contains(&(history.get_first_height() - 1)));
        if is_gap && history.is_importing() {
            self.state = BackfillState::Fetching;
            return;
        }
        // The block above the gap links a staged range, which its only holder may have pruned by now.
        let gap_height = history.get_first_height() - 1;
        if self.staged_ranges.last_key_value().is_some_and(|(height, _)| *height == gap_height)
            && let Some(hash) = read_own_hash(setup, history, gap_height)
        {
            self.ancestor_hashes.0.insert(gap_height, hash);
            self.resume_time = downloader.now + WRITE_DELAY;
            return self.poll_staged_ranges(setup, downloader);
        }
        let heights = missing_heights.clone().and_then(|heights| self.limit_heights(history, downloader, heights));
        if heights.is_some() && !history.has_backfill_space() {
            self.state = BackfillState::NoSpace;
            return;
        }
        let is_gap_offered = history.find_missing_heights_below(gap_height + 1).is_some()
            && downloader.sources.values().any(|source| source.status.holds_block(gap_height));
        self.state = match (missing_heights, &heights) {
            (None, _) => BackfillState::Complete,
            // A repair says nothing about the blocks below the first height, and may never succeed.
            (Some(heights), _) if *heights.start() >= history.get_first_height() => self.state,
            (_, None) if is_gap || !is_gap_offered => BackfillState::NoSource,
            _ if self.failure_count >= MAX_FAILURE_COUNT => BackfillState::Failing,
            _ => BackfillState::Fetching,
        };
        // After a failure the newest heights go first, so that a false claim cannot stop the backfill.
        let newest_heights = heights.as_ref().filter(|_| !(self.is_oldest_first && self.has_failed));
        let oldest_heights =
            newest_heights.and_then(|heights| self.select_oldest_heights(setup, history, downloader, heights));
        (self.is_oldest_first, self.has_failed) = (oldest_heights.is_some(), false);
        self.fetches_headers |= !self.is_oldest_first;
        let Some(heights) = oldest_heights.or(heights) else { return };
        // A damaged block can lie in a staged range.
        if self.staged_ranges.remove(heights.end()).is_some() {
            downloader.effects.push(SyncEffect::EndFetchedRange { last_height: *heights.end(), proof: None });
        }
        // While older heights can be missed, each search may find a peer that has them.
        let has_one_direction = self.is_oldest_first || history.find_oldest_missing_heights(1).is_none();
        self.frontier = (is_gap && has_one_direction).then(|| (heights.clone(), downloader.now));
        self.start_job(setup, history, heights, false);
    }

    /// Returns the missing range beyond the frontier, if a peer claims all of it. Otherwise the frontier ends.
    fn take_next_heights(&mut self, history: &dyn History, downloader: &Downloader) -> Option<RangeInclusive<u64>> {
        let (last_heights, search_time) = self.frontier.take()?;
        let heights = match self.is_oldest_first {
            true => history.find_oldest_missing_heights(last_heights.end() + 1),
            false => history.find_missing_heights_below(*last_heights.start()),
        }?;
        let mut statuses = downloader.sources.values().map(|source| source.status);
        let may_continue = statuses
            .any(|status| status.holds_block(*heights.start()) && status.holds_block(*heights.end()))
            && *heights.end() < history.get_first_height() - 1 + u64::from(!self.is_oldest_first)
            && !self.staged_ranges.contains_key(heights.end())
            && (!self.is_oldest_first || self.staged_ranges.len() + self.jobs.len() < MAX_STAGED_RANGE_COUNT)
            && downloader.now < search_time + MAX_SEARCH_INTERVAL
            && history.has_backfill_space()
            && !history.is_importing();
        self.frontier = may_continue.then(|| (heights.clone(), search_time));
        may_continue.then_some(heights)
    }

    fn start_job(&mut self, setup: &SyncSetup, history: &dyn History, heights: RangeInclusive<u64>, needs_link: bool) {
        let epoch = (heights.start() - 1) / setup.genesis.parameters.epoch_length;
        let cached = self.checkpoint.take().filter(|checkpoint| checkpoint.epoch == epoch);
        self.checkpoint = cached.or_else(|| read_checkpoint(&setup.genesis, history, epoch).map(Arc::new));
        let is_old = *heights.end() <= history.get_last_old_height();
        match self.checkpoint.clone() {
            Some(checkpoint) => self.jobs.push_back(Job {
                download: RangeDownload::new(heights, checkpoint, is_old),
                needs_link,
                is_linked: None,
            }),
            None => self.frontier = None,
        }
    }

    /// Returns whether a job has delivered blocks.
    fn poll_jobs(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) -> bool {
        self.budget.count_usage(self.jobs.iter().map(|job| &job.download.runs));
        let (mut jobs, effect_count) = (std::mem::take(&mut self.jobs), downloader.effects.len());
        while let Some(mut job) = jobs.pop_front() {
            match self.poll_job(setup, history, downloader, &mut job) {
                Poll::Pending => self.jobs.push_back(job),
                Poll::Ready(true) => {}
                Poll::Ready(false) => {
                    for last_height in [job].into_iter().chain(jobs.drain(..)).map(|job| *job.download.heights.end()) {
                        downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof: None });
                    }
                    self.record_failure(downloader.now);
                }
            }
        }
        downloader.effects[effect_count..].iter().any(|effect| matches!(effect, SyncEffect::FetchedBatch { .. }))
    }

    /// Yields whether the job has succeeded.
    fn poll_job(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
        job: &mut Job,
    ) -> Poll<bool> {
        let heights = job.download.heights.clone();
        let (parent_height, last_height) = (heights.start() - 1, *heights.end());
        if job.is_linked.is_none() {
            let Some([parent, last_hash]) = std::task::ready!(job.download.poll_hashes(setup, downloader)) else {
                return Poll::Ready(false);
            };
            let is_own_hash_linked = !self.is_oldest_first && !job.needs_link;
            let own_hash = self.ancestor_hashes.0.get(&last_height).copied();
            let own_hash =
                own_hash.or_else(|| is_own_hash_linked.then(|| read_own_hash(setup, history, last_height))?);
            if own_hash.is_some() || !job.needs_link {
                let own_parent = read_hash(&setup.genesis, history, parent_height);
                if own_hash.is_some_and(|hash| hash != last_hash) || own_parent.is_some_and(|hash| hash != parent) {
                    return Poll::Ready(false);
                }
                job.is_linked = Some(own_hash.is_some());
                if own_hash.is_some() {
                    self.ancestor_hashes.0.insert(parent_height, parent);
                }
            } else if self.jobs.iter().all(|earlier| earlier.is_linked.is_some()) {
                return Poll::Ready(false);
            }
        }
        if !job.download.poll_runs(setup, downloader, &mut self.budget, self.jobs.is_empty()) {
            return Poll::Ready(false);
        }
        while let Some(is_linked) = job.is_linked
            && let Some(batch) = job.download.take_batch()
        {
            let last_proof = (batch.proof.headers[0].height == last_height).then(|| batch.proof.clone());
            downloader.effects.push(SyncEffect::FetchedBatch { heights: heights.clone(), batch });
            let Some(proof) = last_proof else { continue };
            if self.is_oldest_first && !is_linked {
                self.staged_ranges.insert(last_height, proof);
            } else {
                downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof: Some(proof.into()) });
            }
            if self.is_oldest_first {
                self.oldest_failure_count = 0;
            } else {
                self.ancestor_hashes.0.remove(&last_height);
            }
            (self.failure_count, self.completed_heights) = (0, Some(heights));
            self.success_count += 1;
            if !self.has_failed {
                self.resume_time = downloader.now + WRITE_DELAY;
            }
            return Poll::Ready(true);
        }
        Poll::Pending
    }

    /// Stores or discards each staged range once the headers have reached it.
    fn poll_staged_ranges(&mut self, setup: &SyncSetup, downloader: &mut Downloader) {
        let now = downloader.now;
        self.fetches_headers |= self.staged_ranges.len() >= URGENT_RANGE_COUNT;
        while let Some(entry) = self.staged_ranges.last_entry()
            && (self.fetches_headers && now >= self.header_retry_time
                || self.ancestor_hashes.0.contains_key(entry.key()))
            && let Poll::Ready(hash) =
                self.ancestor_hashes.poll_distant_hash(setup, downloader, Some(&mut self.header_prefetch), *entry.key())
        {
            let Some(hash) = hash else {
                self.header_retry_time = now + RETRY_INTERVAL;
                break;
            };
            let (last_height, proof) = entry.remove_entry();
            let proof = (proof.headers[0].compute_hash() == hash).then(|| proof.into());
            self.oldest_failure_count += usize::from(proof.is_none());
            downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof });
            self.resume_time = self.resume_time.max(now + WRITE_DELAY);
        }
        self.fetches_headers &= !self.staged_ranges.is_empty();
    }

    fn record_failure(&mut self, now: Duration) {
        (self.resume_time, self.frontier, self.success_count, self.has_failed) = (now + RETRY_INTERVAL, None, 0, true);
        if self.is_oldest_first {
            self.oldest_failure_count += 1;
        } else {
            self.failure_count += 1;
        }
    }

    /// Returns the oldest missing heights that are not staged and that a peer claims, if they lie below `newest_heights`
    /// and those end the last gap. Each failure selects the next claim.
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
        let mut heights = history.find_oldest_missing_heights(start)?;
        while self.staged_ranges.contains_key(heights.end()) {
            heights = history.find_oldest_missing_heights(heights.end() + 1)?;
        }
        (heights.end() < newest_heights.start() && self.staged_ranges.len() < MAX_STAGED_RANGE_COUNT).then_some(())?;
        self.ancestor_hashes.0.insert(gap_height, read_own_hash(setup, history, gap_height)?);
        Some(heights)
    }

    /// Starts `heights` where some peer's history starts, if that is higher. A peer's claim may be false, so each
    /// failure selects the next start. Returns `None` if the last download has covered the result.
    fn limit_heights(
        &self,
        history: &dyn History,
        downloader: &Downloader,
        heights: RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let has_gap = heights.contains(&(history.get_first_height() - 1));
        let (first_height, last_height) = heights.into_inner();
        let statuses = downloader.sources.values().map(|source| source.status);
        let holders = statuses.filter(|status| status.holds_block(last_height));
        let mut starts = BTreeSet::from_iter(holders.map(|status| status.first_height.max(first_height)));
        // A lost block is requested again after the blocks above it have been replaced.
        if !has_gap && history.is_block_lost(first_height) {
            starts.retain(|start| history.is_block_lost(*start));
        }
        // The range of a gap can end at the stored block, and so grow after its download.
        let is_covered = |completed: &&RangeInclusive<u64>| {
            completed.contains(&last_height) || has_gap && (first_height..last_height).contains(completed.end())
        };
        if let Some(completed) = self.completed_heights.as_ref().filter(is_covered) {
            starts.retain(|start| *start == first_height || start < completed.start());
        }
        Some(*starts.iter().nth(self.failure_count.checked_rem(starts.len())?)?..=last_height)
    }

    /// Returns when the next download may start, unless one is running.
    pub fn get_resume_time(&self) -> Option<Duration> {
        self.jobs.is_empty().then_some(self.resume_time)
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::PeerId;

    use super::*;
    use crate::sync::{protocol::PeerStatus, test_history::TestHistory};

    #[test]
    fn a_range_that_has_grown_with_the_stored_height_is_not_fetched_again() {
        let (mut history, mut downloader) = (TestHistory::new(128, 16, 1).with_blocks(12, None), Downloader::new(0));
        history.prune_below(5);
        downloader.add_source(PeerId(0));
        let backfill = Backfill { completed_heights: Some(5..=9), ..Backfill::default() };
        for (first_height, expected) in [(5, None), (3, Some(3..=12))] {
            let status = PeerStatus { stored_height: 12, first_height, ..PeerStatus::default() };
            downloader.sources.get_mut(&PeerId(0)).unwrap().status = status;
            assert_eq!(backfill.limit_heights(&history, &downloader, 1..=12), expected);
        }
    }
}

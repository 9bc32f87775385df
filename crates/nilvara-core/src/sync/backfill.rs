//! Fetches old blocks that the history lacks or holds damaged. They are verified like all others, and not executed.
//!
//! Peers prune oldest first, so a gap above held blocks is filled in that order. Such a range is staged until headers link it to the
//! blocks above the gap, because leaked keys of an old epoch can certify another branch.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    task::Poll,
    time::Duration,
};

use nilvara_types::{BackfillState, FinalityProof, Hash};

use super::{
    SyncEffect, SyncSetup,
    ancestor_hashes::AncestorHashes,
    downloader::Downloader,
    history::{History, read_hash},
    replay::{Replay, ReplayOutput},
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive failed downloads after which the state is [`BackfillState::Failing`].
const MAX_FAILURE_COUNT: usize = 20;
/// The ranges that peers prune next, which do not share the link with the download of the headers.
const URGENT_RANGE_COUNT: usize = 4;
/// Each is an open file.
const MAX_STAGED_RANGE_COUNT: usize = 64;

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
    ancestor_hashes: AncestorHashes,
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
        if self.job.is_none() && now >= self.resume_time {
            self.resume_time = now + RETRY_INTERVAL;
            let missing_heights = history.take_missing_heights();
            let heights = missing_heights.clone().and_then(|heights| self.limit_heights(history, downloader, heights));
            if heights.is_some() && !history.has_backfill_space() {
                self.state = BackfillState::NoSpace;
                return;
            }
            self.state = match (missing_heights, &heights) {
                (None, _) => BackfillState::Complete,
                // A repair says nothing about the blocks below the first height, and may never succeed.
                (Some(heights), _) if *heights.start() >= history.get_first_height() => self.state,
                (_, None) => BackfillState::NoSource,
                _ if self.failure_count >= MAX_FAILURE_COUNT => BackfillState::Failing,
                _ => BackfillState::Fetching,
            };
            // After a failure the newest heights go first, so that a false claim cannot stop the backfill.
            let newest_heights = heights.as_ref().filter(|_| !self.is_oldest_first);
            let oldest_heights =
                newest_heights.and_then(|heights| self.select_oldest_heights(setup, history, downloader, heights));
            self.is_oldest_first = oldest_heights.is_some();
            self.fetches_headers |= !self.is_oldest_first;
            let heights = oldest_heights.or(heights);
            // A damaged block can lie in a staged range.
            if let Some(last_height) = heights.as_ref().map(|heights| *heights.end())
                && self.staged_ranges.remove(&last_height).is_some()
            {
                downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof: None });
            }
            self.job =
                heights.and_then(|heights| Some((heights.clone(), Replay::for_heights(setup, history, heights)?, now)));
        }
        while let Some((heights, replay, start_time)) = &mut self.job
            && let Poll::Ready(output) = replay.poll_output(setup, history, downloader, true)
        {
            let last_height = *heights.end();
            let ancestor_hash = self.ancestor_hashes.0.get(&last_height).copied();
            let own_hash =
                ancestor_hash.or_else(|| read_own_hash(setup, history, last_height).filter(|_| !self.is_oldest_first));
            match output {
                ReplayOutput::Batch(batch)
                    if replay.proven_height == last_height
                        && own_hash.is_none_or(|hash| Some(hash) == replay.proven_hash) =>
                {
                    let last_proof = (batch.proof.headers[0].height == last_height).then(|| batch.proof.clone());
                    let first_block = &batch.blocks[0].0.block;
                    if own_hash.is_some() && self.staged_ranges.contains_key(&(first_block.height() - 1)) {
                        self.ancestor_hashes.0.insert(first_block.height() - 1, first_block.parent());
                    }
                    downloader.effects.push(SyncEffect::FetchedBatch { heights: heights.clone(), batch });
                    if let Some(proof) = last_proof {
                        if self.is_oldest_first && own_hash.is_none() {
                            self.staged_ranges.insert(last_height, proof);
                        } else {
                            let proof = Some(proof.into());
                            downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof });
                        }
                        (self.failure_count, self.completed_heights) = (0, Some(heights.clone()));
                        if std::mem::take(&mut self.is_oldest_first) {
                            self.oldest_failure_count = 0;
                        }
                        // The link stays free for at least half of the time.
                        (self.resume_time, self.job) = (now + (now - *start_time), None);
                    }
                }
                _ => {
                    downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof: None });
                    self.record_failure(now);
                }
            }
        }
    }

    /// Stores or discards each staged range once the headers have reached it.
    fn poll_staged_ranges(&mut self, setup: &SyncSetup, downloader: &mut Downloader) {
        let now = downloader.now;
        self.fetches_headers |= self.staged_ranges.len() >= URGENT_RANGE_COUNT;
        while let Some(entry) = self.staged_ranges.last_entry()
            && (self.fetches_headers && now >= self.header_retry_time
                || self.ancestor_hashes.0.contains_key(entry.key()))
            && let Poll::Ready(hash) = self.ancestor_hashes.poll_hash(setup, downloader, *entry.key())
        {
            let Some(hash) = hash else {
                self.header_retry_time = now + RETRY_INTERVAL;
                break;
            };
            let (last_height, proof) = entry.remove_entry();
            let proof = (proof.headers[0].compute_hash() == hash).then(|| proof.into());
            self.oldest_failure_count += usize::from(proof.is_none());
            downloader.effects.push(SyncEffect::EndFetchedRange { last_height, proof });
            // The next search must see the driver's write.
            self.resume_time = self.resume_time.max(now + Duration::from_millis(1));
        }
        self.fetches_headers &= !self.staged_ranges.is_empty();
    }

    fn record_failure(&mut self, now: Duration) {
        (self.resume_time, self.job) = (now + RETRY_INTERVAL, None);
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

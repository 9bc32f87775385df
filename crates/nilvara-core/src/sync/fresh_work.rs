//! Tests whether honest miners extend another history now, by the vote bound of rule V. See `journal/rival-histories.md`.
//!
//! The node mines one vote on that history as an anchor. No vote on a block that includes it can have been mined in advance, so
//! neither leaked keys nor a hoard nor a replay of old blocks passes the test.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use borsh::BorshDeserialize;
use nilvara_risk::VoteBound;
use nilvara_types::{Block, BlockHeader, Domain, Hash, Parameters, PeerId, Vote, Work};

use super::{SyncEffect, SyncSetup, downloader::Downloader, protocol::Item};

/// The work of the other history's votes may differ from that of the reference hash rate by this factor. That bounds the cost
/// of the anchor, and the number of counted votes.
const MAX_WORK_FACTOR: f64 = 64.0;
/// About 20 ms.
const ATTEMPTS_PER_POLL: u64 = 100_000;
const MAX_PREFETCHED_BLOCKS: u64 = 8;

/// Returns the time without a new block after which a history counts as stalled.
pub fn compute_stall_timeout(parameters: &Parameters) -> Duration {
    Duration::from_millis(5 * parameters.delay_bound_ms + 4 * parameters.block_interval_ms)
}

pub struct FreshWorkTest {
    /// Until `anchor_time` is set, the next attempt.
    anchor: Vote,
    anchor_time: Option<Duration>,
    /// The last height that can include the anchor.
    max_anchor_height: u64,
    /// The work that a counted vote meets, and the reference hash rate in that unit.
    unit_work: Work,
    reference_vote_rate: f64,
    last_block: (u64, Hash),
    progress_time: Duration,
    end_time: Duration,
    prefetched_blocks: BTreeMap<u64, Arc<Block>>,
    /// The block that includes the anchor, and its descendants.
    fresh_blocks: BTreeSet<Hash>,
    fresh_votes: BTreeSet<Hash>,
}

impl FreshWorkTest {
    /// Starts test number `test_index` above `header`. Returns `None` if its `vote_work` is implausible for `hash_rate`.
    pub fn new(
        setup: &SyncSetup,
        now: Duration,
        header: &BlockHeader,
        hash_rate: f64,
        test_index: u64,
    ) -> Option<Self> {
        let (parameters, hash) = (&setup.genesis.parameters, header.compute_hash());
        let reference_vote_rate = hash_rate / header.vote_work as f64;
        let target_vote_rate = f64::from(parameters.votes_per_block) * 1_000.0 / parameters.block_interval_ms as f64;
        let nonce = Hash::compute(Domain::Nonce, &(setup.seed, test_index)).get_prefix();
        let timeout = Duration::from_millis(30 * parameters.delay_bound_ms + 32 * parameters.block_interval_ms);
        (1.0 / MAX_WORK_FACTOR..=MAX_WORK_FACTOR).contains(&(reference_vote_rate / target_vote_rate)).then(|| Self {
            anchor: Vote::new(hash, setup.keyring.public_key(), header.timestamp_ms, nonce),
            anchor_time: None,
            max_anchor_height: header.height + parameters.late_vote_heights + 2,
            unit_work: header.vote_work,
            reference_vote_rate,
            last_block: (header.height, hash),
            progress_time: now,
            end_time: now + timeout,
            prefetched_blocks: BTreeMap::new(),
            fresh_blocks: BTreeSet::new(),
            fresh_votes: BTreeSet::new(),
        })
    }

    pub fn is_mining(&self) -> bool {
        self.anchor_time.is_none()
    }

    /// Returns whether `anchor` meets its work.
    fn mine_anchor(&mut self) -> bool {
        (0..ATTEMPTS_PER_POLL).any(|_| {
            let vote = self.anchor;
            self.anchor = Vote::new(vote.parent(), vote.miner(), vote.timestamp_ms(), vote.nonce().wrapping_add(1));
            self.anchor.meets_work(self.unit_work)
        })
    }

    /// Returns whether the test can go on after `block`.
    fn count_votes(&mut self, block: &Block) -> bool {
        let votes = || block.body().votes.iter().chain(&block.body().late_votes);
        let is_fresh = |vote: &&Vote| self.fresh_blocks.contains(&vote.parent()) && vote.meets_work(self.unit_work);
        self.fresh_votes.extend(votes().filter(is_fresh).map(Vote::hash));
        if !self.fresh_blocks.is_empty() || votes().any(|vote| *vote == self.anchor) {
            self.fresh_blocks.insert(block.hash());
        }
        let (height, hash) = self.last_block;
        self.last_block = (height + 1, block.hash());
        block.parent() == hash && (height < self.max_anchor_height || !self.fresh_blocks.is_empty())
    }

    /// Yields whether the history of `peer`, which has the blocks up to `stored_height`, has met the bound.
    pub fn poll_result(
        &mut self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
        peer: PeerId,
        stored_height: u64,
    ) -> Poll<bool> {
        let (now, parameters) = (downloader.now, &setup.genesis.parameters);
        if now >= self.end_time.min(self.progress_time + compute_stall_timeout(parameters)) {
            return Poll::Ready(false);
        }
        if self.is_mining() && self.mine_anchor() {
            self.anchor_time = Some(now);
            downloader.effects.push(SyncEffect::SendVote { peer, vote: self.anchor });
        }
        let Some(anchor_time) = self.anchor_time else { return Poll::Pending };
        loop {
            let next_height = self.last_block.0 + 1;
            for height in next_height..(next_height + MAX_PREFETCHED_BLOCKS).min(stored_height + 1) {
                // The transactions that follow the block are of no interest.
                let decode_block = |mut bytes: &[u8]| Ok(Arc::<Block>::deserialize(&mut bytes)?);
                if !self.prefetched_blocks.contains_key(&height)
                    && let Poll::Ready(block) = downloader.poll_peer_item(peer, Item::Block { height }, decode_block)
                {
                    let Some(block) = block else { return Poll::Ready(false) };
                    self.prefetched_blocks.insert(height, block);
                }
            }
            let Some(block) = self.prefetched_blocks.remove(&next_height) else { return Poll::Pending };
            if !self.count_votes(&block) {
                return Poll::Ready(false);
            }
            self.progress_time = now;
            let (support, age) = (self.fresh_votes.len() as f64, (now - anchor_time).as_secs_f64());
            let risk = VoteBound::new_reduced(parameters).compute_vote_risk(support, age, self.reference_vote_rate);
            if risk <= parameters.risk_bound {
                return Poll::Ready(true);
            }
        }
    }
}

//! Rule C7: the votes that an attacker can mine during a stall expire. See `journal/vote-expiry.md`.
//!
//! This is policy, measured on the node's own clock. Leaders apply it sooner and to one more height than signers, so that
//! no honest block is delayed.

use std::time::Duration;

use foldhash::HashSet;
use nilvara_types::{Block, BlockHeader, Hash, Parameters};

use crate::{BlockTree, TreeBlock, chain::compute_median, timing::Timing, tree::VoteSet};

/// The tip of a stall and the candidates above it.
const EXPIRED_HEIGHT_COUNT: u64 = 2;

/// A block that may predate the stall can have this fraction of the vote limit from the other side of a partition.
const UNKNOWN_VOTE_DIVISOR: usize = 4;

/// The age of the chain is the median over this many blocks, because a leader can forge the timestamp of its own.
const TIMESTAMP_COUNT: usize = 9;

pub(crate) struct VoteExpiry {
    timing: Timing,
    position: (u64, u64),
    position_time: Duration,
    /// This node's blocks include no late vote below this height.
    first_included_height: u64,
    /// The votes below this height have expired.
    first_valid_height: u64,
    /// `first_valid_height` after a stall that preceded this node's start. The votes that it holds may be from that stall.
    unseen_stall_height: u64,
}

/// Returns the ancestors of `parent` from `first_height` up, and those of `uncles` that descend from them. An uncle's own
/// height proves nothing, since a chain of forged ones can be made in advance.
fn collect_valid_parents(
    tree: &BlockTree,
    parent: Hash,
    first_height: u64,
    uncles: impl Iterator<Item = (Hash, Hash)>,
) -> HashSet<Hash> {
    let ancestors = tree.list_ancestors(parent).take_while(|block| block.height() >= first_height);
    let mut hashes: HashSet<_> = ancestors.map(TreeBlock::hash).collect();
    for (hash, parent) in uncles {
        hashes.extend(hashes.contains(&parent).then_some(hash));
    }
    hashes
}

impl VoteExpiry {
    pub fn set_timing(&mut self, timing: Timing) {
        self.timing = timing;
    }

    pub fn new(timing: Timing, now: Duration) -> Self {
        Self {
            timing,
            position: (0, 0),
            position_time: now,
            first_included_height: 0,
            first_valid_height: 0,
            unseen_stall_height: 0,
        }
    }

    /// Records the tip's `position`, and the height of the highest known certificate.
    pub fn record_position(&mut self, now: Duration, position: (u64, u64), certified_height: u64) {
        let (previous_height, height) = (self.position.1, position.1);
        if std::mem::replace(&mut self.position, position) != position {
            self.position_time = now;
            // A new epoch starts below the previous tip.
            self.first_valid_height = self.first_valid_height.min(height + EXPIRED_HEIGHT_COUNT);
            self.first_included_height = self.first_included_height.min(height + EXPIRED_HEIGHT_COUNT + 1);
        } else if now - self.position_time > self.timing.vote_omission_timeout {
            self.record_stall(height, now - self.position_time > self.timing.vote_expiry_timeout);
        }
        // Only this node has stalled, so the other leaders still include those votes.
        if (previous_height + EXPIRED_HEIGHT_COUNT..certified_height).contains(&self.first_valid_height) {
            self.cancel_expiry();
        }
    }

    /// Records that signing resumes on `tip`, or may. The node has not seen its downtime, so it compares the chain's timestamps
    /// with `wall_ms`.
    pub fn record_resumption(&mut self, wall_ms: u64, tree: &BlockTree, tip: &TreeBlock) {
        let blocks = tree.list_ancestors(tip.hash()).take(TIMESTAMP_COUNT);
        let age_ms = compute_median(blocks.map(|block| block.block.compute_vote_time_ms().abs_diff(wall_ms)));
        let has_expired = Duration::from_millis(age_ms) > self.timing.vote_expiry_timeout;
        self.record_stall(tip.height(), has_expired);
        if has_expired {
            self.unseen_stall_height = self.first_valid_height;
        }
    }

    fn record_stall(&mut self, tip_height: u64, has_expired: bool) {
        self.first_included_height = tip_height + EXPIRED_HEIGHT_COUNT + 1;
        if has_expired {
            self.first_valid_height = tip_height + EXPIRED_HEIGHT_COUNT;
        }
    }

    /// Accepts all votes and blocks again. This node's own blocks still omit the votes.
    pub fn cancel_expiry(&mut self) {
        self.first_valid_height = 0;
    }

    /// Returns when `block` arrived, if it is delayed.
    pub fn find_delay_start(&self, block: &TreeBlock) -> Option<Duration> {
        block.expired_time.filter(|_| self.first_valid_height > 0)
    }

    /// Returns whether further `votes` are useless: they have expired, and their block has those that quorums need.
    pub fn is_closed(&self, votes: &VoteSet) -> bool {
        votes.height < self.first_valid_height && votes.votes().len() >= votes.quorum_count
    }

    /// Returns the blocks whose votes this node's child of `parent` includes as late votes.
    pub fn collect_vote_parents(&self, tree: &BlockTree, parent: &TreeBlock) -> HashSet<Hash> {
        let uncles = tree.list_blocks(..=parent.height()).map(|block| (block.hash(), block.block.parent()));
        collect_valid_parents(tree, parent.hash(), self.first_included_height, uncles)
    }

    /// Returns whether `block` has late votes that an honest leader would have omitted. `tree` does not hold `block` yet.
    pub fn has_expired_votes(&self, parameters: &Parameters, tree: &BlockTree, block: &Block) -> bool {
        if self.first_valid_height == 0 || block.height() > self.first_valid_height + parameters.late_vote_heights {
            return false;
        }
        let to_link = |header: &BlockHeader| (header.compute_hash(), header.parent);
        let uncles = block.body().uncle_headers.iter().map(to_link);
        let valid_parents = collect_valid_parents(tree, block.parent(), self.first_valid_height, uncles);
        let mut expired = block.body().late_votes.iter().filter(|vote| !valid_parents.contains(&vote.parent()));
        if block.height() > self.first_valid_height {
            return expired.next().is_some();
        }
        let is_stall_unseen = self.unseen_stall_height == self.first_valid_height;
        let unknown = expired.filter(|vote| {
            is_stall_unseen || tree.find_votes(&vote.parent()).is_none_or(|votes| !votes.contains_vote(vote))
        });
        unknown.count() > parameters.get_vote_limit() / UNKNOWN_VOTE_DIVISOR
    }
}

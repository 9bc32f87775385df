//! One block of the tree, with the votes directly on it.

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use nilvara_types::{Block, Hash, Vote, Work};

use crate::Omission;

/// Only the miners of this many smallest votes on a block propose a child, unless hoarded votes may have displaced them.
const LEADING_VOTE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PayloadState {
    Unchecked,
    Valid(Omission),
    Invalid,
}

/// One of the smallest votes on a block.
#[derive(Clone, Copy, Debug)]
pub struct LeadingVote {
    pub vote: Vote,
    /// The number of votes on the same block that reached this node earlier.
    pub arrival_index: usize,
}

/// A block whose header and body are valid. All times are on the node's monotonic clock.
#[derive(Debug)]
pub struct TreeBlock {
    pub(super) block: Arc<Block>,
    pub(super) children: Vec<Hash>,
    pub(super) received_at: Duration,
    pub(super) payload: PayloadState,
    pub(super) validated_at: Option<Duration>,
    pub(super) is_held_out: bool,
    pub(super) extends_final_block: bool,
    pub(super) own_vote_mined_at: Option<Duration>,
    /// The block's support while it is off the best chain.
    pub(super) side_support: u128,
    pub(super) absent_children: Vec<Hash>,
    /// The largest support that an absent child has had.
    pub(super) absent_child_support: u128,
    pub(super) votes: Vec<Vote>,
    pub(super) vote_times: Vec<Duration>,
    pub(super) leading_votes: Vec<LeadingVote>,
    pub(super) fingerprints: HashSet<u64>,
}

impl TreeBlock {
    pub(super) fn new(block: Arc<Block>, received_at: Duration) -> Self {
        let capacity = block.body().votes.len() * 3 / 2;
        Self {
            block,
            children: Vec::new(),
            received_at,
            payload: PayloadState::Unchecked,
            validated_at: None,
            is_held_out: false,
            extends_final_block: true,
            own_vote_mined_at: None,
            side_support: 0,
            absent_children: Vec::new(),
            absent_child_support: 0,
            votes: Vec::with_capacity(capacity),
            vote_times: Vec::with_capacity(capacity),
            leading_votes: Vec::with_capacity(capacity.min(LEADING_VOTE_COUNT)),
            fingerprints: HashSet::with_capacity_and_hasher(capacity, Default::default()),
        }
    }

    pub fn block(&self) -> &Arc<Block> {
        &self.block
    }

    pub fn hash(&self) -> Hash {
        self.block.hash()
    }

    pub fn height(&self) -> u64 {
        self.block.height()
    }

    pub fn parent(&self) -> Hash {
        self.block.parent()
    }

    /// The work of each vote directly on this block.
    pub fn vote_work(&self) -> Work {
        self.block.header().vote_work
    }

    pub fn received_at(&self) -> Duration {
        self.received_at
    }

    /// When the payloads of this block and of all its ancestors had been found valid.
    pub fn validated_at(&self) -> Option<Duration> {
        self.validated_at
    }

    pub fn is_payload_invalid(&self) -> bool {
        self.payload == PayloadState::Invalid
    }

    /// Whether this is the final block or one of its descendants.
    pub fn extends_final_block(&self) -> bool {
        self.extends_final_block
    }

    pub fn is_held_out(&self) -> bool {
        self.is_held_out
    }

    /// The age class of the oldest vote, transaction or commit certificate that the block omits.
    pub fn omission(&self) -> Omission {
        match self.payload {
            PayloadState::Valid(omission) => omission,
            PayloadState::Unchecked | PayloadState::Invalid => Omission::None,
        }
    }

    /// When this process mined the latest of its votes that the block includes.
    pub fn own_vote_mined_at(&self) -> Option<Duration> {
        self.own_vote_mined_at
    }

    /// The ascending arrival times of all distinct votes directly on this block.
    pub fn vote_times(&self) -> &[Duration] {
        &self.vote_times
    }

    /// The votes directly on this block in order of arrival, except those released because the block is too deep for
    /// late votes.
    pub fn votes(&self) -> &[Vote] {
        &self.votes
    }

    /// Returns those of [`Self::votes`] that had arrived by `time`.
    pub fn list_votes_arrived_by(&self, time: Duration) -> &[Vote] {
        let times = &self.vote_times[self.vote_times.len() - self.votes.len()..];
        &self.votes[..times.partition_point(|arrival| *arrival <= time)]
    }

    /// The smallest votes directly on this block, by ascending hash.
    pub fn leading_votes(&self) -> &[LeadingVote] {
        &self.leading_votes
    }

    /// Returns those of [`Self::leading_votes`] that are smaller than `vote`.
    pub fn list_smaller_votes(&self, vote: &Vote) -> &[LeadingVote] {
        &self.leading_votes[..self.leading_votes.partition_point(|other| other.vote.is_smaller_than(vote))]
    }

    /// Adds `vote` unless it is a duplicate.
    pub(super) fn insert_vote(&mut self, vote: &Vote, now: Duration) {
        if !self.fingerprints.insert(vote.get_fingerprint()) {
            return;
        }
        self.votes.push(*vote);
        self.vote_times.push(now);
        if self.leading_votes.get(LEADING_VOTE_COUNT - 1).is_none_or(|last| vote.is_smaller_than(&last.vote)) {
            self.leading_votes.truncate(LEADING_VOTE_COUNT - 1);
            let entry = LeadingVote { vote: *vote, arrival_index: self.vote_times.len() - 1 };
            self.leading_votes.insert(self.list_smaller_votes(vote).len(), entry);
        }
    }
}

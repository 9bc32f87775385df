//! Rules C1 and C3: which votes a block may include.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_types::{BlockBody, BlockHeader, Hash, Parameters, Vote, Work};

use super::{
    error::{BlockError, ensure},
    push_bounded,
};

/// One block of the chain, and the included votes on all blocks of its height.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Ancestor {
    pub height: u64,
    pub hash: Hash,
    /// Also applies to the votes on uncles of this height, whose headers anyone can forge.
    pub vote_work: Work,
    /// Ascending.
    pub fingerprints: Arc<Vec<u64>>,
}

impl Ancestor {
    pub fn check_vote(&self, vote: &Vote) -> Result<(), BlockError> {
        let is_new = self.fingerprints.binary_search(&vote.get_fingerprint()).is_err();
        ensure!(is_new, BlockError::DuplicateVote(vote.hash()));
        let work = self.vote_work;
        ensure!(vote.meets_work(work), BlockError::InsufficientWork { vote: vote.hash(), work });
        Ok(())
    }

    fn add_votes<'a>(&mut self, votes: Vec<&'a Vote>, limit: usize) -> Result<VoteGroup<'a>, BlockError> {
        let (height, count) = (self.height, self.fingerprints.len() + votes.len());
        ensure!(count <= limit, BlockError::HeightVoteCount { height, count, limit });
        votes.iter().try_for_each(|vote| self.check_vote(vote))?;
        let added = votes.iter().map(|vote| vote.get_fingerprint());
        let mut fingerprints: Vec<u64> = self.fingerprints.iter().copied().chain(added).collect();
        fingerprints.sort();
        self.fingerprints = Arc::new(fingerprints);
        Ok(VoteGroup { height, vote_work: self.vote_work, votes })
    }
}

/// The block on which a child of some block has its quorum of `k` votes (rule C1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuorumBlock {
    pub height: u64,
    pub hash: Hash,
    pub vote_work: Work,
    /// Among this many votes on the block, the chain lacks at least `k`.
    pub required_count: usize,
}

/// The heights whose votes a child may include.
#[derive(Clone, Copy)]
pub(super) struct VoteHeights {
    pub quorum_height: u64,
    /// Late votes are below this height.
    pub late_end_height: u64,
}

/// Votes of one body on blocks of one height.
pub(super) struct VoteGroup<'a> {
    pub height: u64,
    pub vote_work: Work,
    pub votes: Vec<&'a Vote>,
}

/// The last `late_vote_heights` blocks of a chain, oldest first.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RecentVotes(VecDeque<Ancestor>);

impl RecentVotes {
    pub fn add_block(&mut self, parameters: &Parameters, height: u64, hash: Hash, vote_work: Work) {
        let block = Ancestor { height, hash, vote_work, fingerprints: Arc::default() };
        push_bounded(&mut self.0, block, parameters.late_vote_heights);
    }

    pub fn tip(&self) -> &Ancestor {
        self.0.back().expect("a chain has a block")
    }

    pub fn tip_mut(&mut self) -> &mut Ancestor {
        self.0.back_mut().expect("a chain has a block")
    }

    pub fn find_ancestor(&self, height: u64) -> Option<&Ancestor> {
        self.0.get(height.checked_sub(self.0.front()?.height)?.try_into().ok()?)
    }

    /// Returns the height of each block whose votes a child with `uncles` may include. Only the link of an uncle header
    /// is verified: a vote on a forged one costs the same work, after the same ancestor, as a vote on a real one.
    fn resolve_vote_parents(&self, uncles: &[BlockHeader]) -> Result<HashMap<Hash, u64>, BlockError> {
        let mut heights: HashMap<_, _> = self.0.iter().map(|ancestor| (ancestor.hash, ancestor.height)).collect();
        for uncle in uncles {
            let hash = uncle.compute_hash();
            let is_linked = heights.get(&uncle.parent).is_some_and(|height| height + 1 == uncle.height);
            ensure!(is_linked && uncle.height <= self.tip().height, BlockError::UncleLink(hash));
            ensure!(heights.insert(hash, uncle.height).is_none(), BlockError::DuplicateUncle(hash));
        }
        Ok(heights)
    }

    /// Checks and records the votes of a child of the tip.
    pub fn add_votes<'a>(
        &mut self,
        parameters: &Parameters,
        VoteHeights { quorum_height, late_end_height }: VoteHeights,
        body: &'a BlockBody,
    ) -> Result<Vec<VoteGroup<'a>>, BlockError> {
        let heights = self.resolve_vote_parents(&body.uncle_headers)?;
        let mut late_votes = vec![Vec::new(); self.0.len()];
        for vote in &body.late_votes {
            let height = heights.get(&vote.parent()).ok_or(BlockError::LateVoteParent(vote.hash()))?;
            ensure!(*height < late_end_height, BlockError::ReservedVote(vote.hash()));
            late_votes[(height - self.0[0].height) as usize].push(vote);
        }
        let limit = parameters.get_vote_limit();
        let quorum_index = (quorum_height - self.0[0].height) as usize;
        let quorum_block = &mut self.0[quorum_index];
        for vote in &body.votes {
            ensure!(vote.parent() == quorum_block.hash, BlockError::QuorumVoteParent(vote.hash()));
        }
        let mut groups = vec![quorum_block.add_votes(body.votes.iter().collect(), limit)?];
        for (ancestor, votes) in self.0.iter_mut().zip(late_votes).filter(|(_, votes)| !votes.is_empty()) {
            groups.push(ancestor.add_votes(votes, limit)?);
        }
        Ok(groups)
    }
}

//! One node's block tree and confirmation tracker, fed with evenly spaced votes.

use std::{collections::HashMap, sync::Arc, time::Duration};

use nilvara_consensus::{BlockTree, Confirmation, MarginStatus, Omission};
use nilvara_types::{Block, BlockBody, BlockHeader, Genesis, Hash, Parameters, PublicKey, Signature, Vote, Work};

pub struct Observer {
    pub parameters: Parameters,
    pub tree: BlockTree,
    pub confirmation: Confirmation,
    pub now: Duration,
    pub root: Hash,
    /// The time from a block's arrival to the arrival of the first vote on it.
    pub round_trip: Duration,
    /// The `vote_work` of new blocks.
    pub vote_work: Work,
    pub omission: Omission,
    pub is_mining: bool,
    /// Whether siblings have the same leader.
    pub is_equivocating: bool,
    pub vote_count: u64,
    own_vote_times: HashMap<Hash, Duration>,
}

impl Observer {
    pub fn new(parameters: Parameters) -> Self {
        let genesis = Genesis::new("test", 0, parameters.clone(), &[], Vec::new(), &[]).build_block();
        Self {
            root: genesis.hash(),
            tree: BlockTree::new(Arc::new(genesis), Duration::ZERO),
            confirmation: Confirmation::new(&parameters, Duration::ZERO),
            now: Duration::ZERO,
            round_trip: Duration::from_millis(700),
            vote_work: parameters.initial_vote_work,
            omission: Omission::None,
            is_mining: true,
            is_equivocating: false,
            vote_count: 0,
            own_vote_times: HashMap::new(),
            parameters,
        }
    }

    /// Adds votes on `parent` without advancing the clock. One vote in 800 is the node's own.
    pub fn add_votes(&mut self, parent: Hash, count: usize) {
        for _ in 0..count {
            self.vote_count += 1;
            let vote = Vote::new(parent, PublicKey::default(), 0, self.vote_count);
            self.tree.insert_votes(&parent, &[vote], self.now);
            if self.is_mining && self.vote_count.is_multiple_of(800) {
                self.own_vote_times.insert(vote.hash(), self.now);
                self.confirmation.record_own_vote(self.now, &self.tree);
            }
        }
    }

    /// Adds a validated block with the first `k` votes on `parent`, and the other votes on the grandparent.
    pub fn add_block(&mut self, parent: Hash) -> Hash {
        let parent = self.tree.get_block(&parent).unwrap();
        let quorum_size = self.parameters.votes_per_block as usize;
        let late_votes = self.tree.get_parent(parent).and_then(|block| block.votes().get(quorum_size..));
        let [votes, late_votes] = [&parent.votes()[..quorum_size], late_votes.unwrap_or_default()].map(|votes| {
            let mut votes = votes.to_vec();
            votes.sort_by_key(Vote::hash);
            votes
        });
        let own_vote_times = votes.iter().chain(&late_votes).filter_map(|vote| self.own_vote_times.get(&vote.hash()));
        let own_vote_time = own_vote_times.max().copied();
        let body = BlockBody { votes, late_votes, ..BlockBody::default() };
        let header = BlockHeader {
            height: parent.height() + 1,
            parent: parent.hash(),
            timestamp_ms: self.tree.list_children(parent).count() as u64,
            leader: PublicKey(
                [if self.is_equivocating { 0 } else { self.tree.list_children(parent).count() as u8 }; 32],
            ),
            vote_work: self.vote_work,
            body_hash: body.compute_hash(),
            ..BlockHeader::default()
        };
        let block = Arc::new(Block::new(header, body, Signature([0; 64])).unwrap());
        self.tree.insert_block(block.clone(), self.now, own_vote_time);
        self.tree.mark_validated(&block.hash(), self.now, self.omission, false);
        self.tree.update_fork_choice(&self.root);
        block.hash()
    }

    /// Advances the clock to the next vote at the target puzzle rate. Returns the block that the vote completes.
    pub fn mine_vote(&mut self) -> Option<Hash> {
        let tree = &self.tree;
        let parent = tree.list_ancestors(tree.tip()).find(|block| block.received_at() + self.round_trip <= self.now);
        let parent = parent.unwrap_or(tree.base());
        let work_rate = self.parameters.get_vote_rate() * self.parameters.initial_vote_work as f64;
        self.now += Duration::from_secs_f64(parent.vote_work() as f64 / work_rate);
        self.add_votes(parent.hash(), 1);
        let has_quorum = self.tree.tip().votes().len() >= self.parameters.votes_per_block as usize;
        has_quorum.then(|| self.add_block(self.tree.tip().hash()))
    }

    pub fn update_confirmation(&mut self) {
        self.tree.update_fork_choice(&self.root);
        assert!(self.confirmation.update_confirmations(self.now, &self.tree) > self.now);
    }

    /// Mines `count` blocks and returns the last.
    pub fn mine_blocks(&mut self, count: u64) -> Hash {
        let height = self.tree.tip().height() + count;
        self.mine_until(|observer| observer.tree.tip().height() == height).unwrap();
        self.tree.tip().hash()
    }

    /// Returns the seconds until `condition` holds, or `None` after a timeout of 100 block intervals.
    pub fn mine_until(&mut self, condition: impl Fn(&Self) -> bool) -> Option<f64> {
        let start = self.now;
        while self.now < start + Duration::from_millis(100 * self.parameters.block_interval_ms) {
            self.update_confirmation();
            if condition(self) {
                return Some((self.now - start).as_secs_f64());
            }
            self.mine_vote();
        }
        None
    }

    pub fn mine_until_confirmed(&mut self, hash: Hash) -> Option<f64> {
        self.mine_until(|observer| observer.is_confirmed(hash))
    }

    pub fn finalize_block(&mut self, hash: Hash) {
        self.root = hash;
        self.tree.finalize_block(&hash, self.parameters.late_vote_heights);
    }

    pub fn get_margin(&self, hash: Hash) -> MarginStatus {
        self.confirmation.get_margin(self.tree.get_block(&hash).unwrap())
    }

    pub fn is_confirmed(&self, hash: Hash) -> bool {
        self.get_margin(hash).confirmed_after.is_some()
    }
}

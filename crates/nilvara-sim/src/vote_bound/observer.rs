//! The node's own block tree and confirmation tracker, without the rest of the engine.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{BlockTree, Confirmation, Omission};
use nilvara_types::{Block, BlockHeader, Hash, Parameters, PublicKey, Vote};

/// Nobody mines for this long before a trial, so the measured vote rate does not raise the attacker's rate cap.
const IDLE_TIME: Duration = Duration::from_secs(120);
const IDLE_UPDATE_COUNT: u32 = 20;

pub(super) struct Observer {
    tree: BlockTree,
    confirmation: Confirmation,
    deadline: Duration,
}

fn to_time(seconds: f64) -> Duration {
    IDLE_TIME + Duration::from_secs_f64(seconds)
}

impl Observer {
    pub fn new(parameters: &Parameters) -> Self {
        let genesis = Block::from_header(BlockHeader { vote_work: 1, ..BlockHeader::default() });
        let tree = BlockTree::new(Arc::new(genesis), Duration::ZERO);
        let mut confirmation = Confirmation::new(parameters, Duration::ZERO);
        for index in 0..IDLE_UPDATE_COUNT {
            confirmation.update_confirmations(IDLE_TIME * index / IDLE_UPDATE_COUNT, &tree);
        }
        Self { tree, confirmation, deadline: IDLE_TIME }
    }

    pub fn get_root(&self) -> Hash {
        self.tree.root().hash()
    }

    /// Adds a validated child of the root. The first one stays the tip.
    pub fn add_child(&mut self, seconds: f64) -> Hash {
        let (parent, index) = (self.get_root(), self.tree.list_children(self.tree.root()).count());
        let leader = PublicKey([index as u8; 32]);
        let block =
            Block::from_header(BlockHeader { height: 1, parent, vote_work: 1, leader, ..BlockHeader::default() });
        let hash = block.hash();
        self.tree.insert_block(Arc::new(block), to_time(seconds), None);
        self.tree.mark_validated(&hash, to_time(seconds), Omission::None, index > 0);
        self.tree.update_fork_choice(&parent);
        hash
    }

    pub fn add_vote(&mut self, seconds: f64, parent: Hash) {
        let vote = Vote::new(parent, PublicKey::default(), 0, self.tree.get_received_work() as u64);
        self.tree.insert_votes(&parent, &[vote], to_time(seconds));
    }

    /// Runs the evaluations that are due before `seconds`. Returns the time of the first that confirms a block.
    pub fn find_confirmation(&mut self, seconds: f64) -> Option<f64> {
        while self.deadline < to_time(seconds) {
            let now = self.deadline;
            self.deadline = self.confirmation.update_confirmations(now, &self.tree);
            if self.confirmation.get_confirmed_tip() != self.get_root() {
                return Some((now - IDLE_TIME).as_secs_f64());
            }
        }
        None
    }
}

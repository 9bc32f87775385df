//! Recomputes which votes of the final chain earn signer weight, from section W of `docs/protocol.md`.

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, BlockHeader, Genesis, Hash, PublicKey, Work};

use crate::Share;

pub(super) struct WeightChecker {
    /// `C`.
    max_vote_count: u64,
    /// The height and the vote work of each block.
    vote_parents: HashMap<Hash, (u64, Work)>,
    /// The included votes, by the height of their parent.
    vote_counts: Vec<u64>,
    pub attacker_share: Share,
}

impl WeightChecker {
    pub fn new(genesis: &Genesis) -> Self {
        let parameters = &genesis.parameters;
        let (votes_per_block, interval_ms) = (u64::from(parameters.votes_per_block), parameters.block_interval_ms);
        Self {
            max_vote_count: (votes_per_block * 16_000 / interval_ms).max(8 * votes_per_block),
            vote_parents: HashMap::from_iter([(genesis.build_block().hash(), (0, parameters.initial_vote_work))]),
            vote_counts: Vec::new(),
            attacker_share: Share::default(),
        }
    }

    pub fn record_final_block(&mut self, block: &Block, honest_keys: &HashSet<PublicKey>) {
        let body = block.body();
        let to_entry = |header: &BlockHeader| (header.compute_hash(), (header.height, header.vote_work));
        self.vote_parents.extend(body.uncle_headers.iter().chain([block.header()]).map(to_entry));
        for vote in body.votes.iter().chain(&body.late_votes) {
            let (parent_height, work) = self.vote_parents[&vote.parent()];
            let index = parent_height as usize;
            self.vote_counts.resize(self.vote_counts.len().max(index + 1), 0);
            self.vote_counts[index] += 1;
            if self.vote_counts[index] <= self.max_vote_count {
                self.attacker_share.add_sample(!honest_keys.contains(&vote.miner()), work);
            }
        }
    }
}

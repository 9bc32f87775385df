//! Recomputes which votes of the final chain earn signer weight, from "Signer weight" in `docs/protocol.md`.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, BlockHeader, Genesis, Hash, Parameters, Phase, PublicKey, Work};

use crate::Share;

#[derive(Default)]
struct Segment {
    attacker_share: Share,
    /// The slot of each included vote, and of each internal one.
    slots: Vec<u64>,
    internal_slots: Vec<u64>,
}

pub(super) struct WeightChecker {
    parameters: Parameters,
    /// The height and the vote work of each block.
    vote_parents: HashMap<Hash, (u64, Work)>,
    /// The highest included certificate, and the highest one of the commit phase.
    certified_height: u64,
    committed_height: u64,
    min_parent_height: u64,
    /// The current segment and the two before it, newest first.
    segments: VecDeque<Segment>,
    settled_share: Share,
    total_work: u64,
}

impl WeightChecker {
    pub fn new(genesis: &Genesis) -> Self {
        let parameters = genesis.parameters.clone();
        Self {
            vote_parents: HashMap::from_iter([(genesis.build_block().hash(), (0, parameters.initial_vote_work))]),
            parameters,
            certified_height: 0,
            committed_height: 0,
            min_parent_height: 0,
            segments: VecDeque::from([Segment::default()]),
            settled_share: Share::default(),
            total_work: 0,
        }
    }

    /// Includes the pending work.
    pub fn compute_attacker_share(&self) -> Share {
        let mut share = self.settled_share;
        self.segments.iter().for_each(|segment| share.add_share(segment.attacker_share));
        share
    }

    pub fn compute_weightless_share(&self) -> Share {
        Share { part: self.total_work - self.compute_attacker_share().total, total: self.total_work }
    }

    pub fn record_final_block(&mut self, block: &Block, honest_keys: &HashSet<PublicKey>) {
        let Parameters { late_vote_heights, delay_bound_ms, block_interval_ms, .. } = self.parameters;
        let length = late_vote_heights.max((16 * delay_bound_ms).div_ceil(block_interval_ms));
        let (height, body) = (block.height(), block.body());
        let to_entry = |header: &BlockHeader| (header.compute_hash(), (header.height, header.vote_work));
        self.vote_parents.extend(body.uncle_headers.iter().chain([block.header()]).map(to_entry));

        let is_stalled = height - self.committed_height > self.parameters.stall_heights;
        for statement in body.certificates.iter().map(|certificate| certificate.statement) {
            self.certified_height = self.certified_height.max(statement.height);
            if statement.phase == Phase::Commit {
                self.committed_height = statement.height;
            }
        }
        if is_stalled || height - self.certified_height > length {
            self.record_interruption(height + 1);
        }

        let segment = &mut self.segments[0];
        for vote in body.votes.iter().chain(&body.late_votes) {
            let (parent_height, work) = self.vote_parents[&vote.parent()];
            let slot = vote.timestamp_ms() / (length * block_interval_ms / 2);
            self.total_work += work;
            segment.slots.push(slot);
            segment.internal_slots.extend((parent_height / length == (height - 1) / length).then_some(slot));
            if parent_height >= self.min_parent_height {
                segment.attacker_share.add_sample(!honest_keys.contains(&vote.miner()), work);
            }
        }
        if height.is_multiple_of(length) {
            self.close_segment(height, length);
        }
    }

    fn close_segment(&mut self, height: u64, length: u64) {
        self.segments[0].internal_slots.sort_unstable();
        if let (current, Some(previous)) = (&self.segments[0], self.segments.get(1)) {
            let [start, end] =
                [previous, current].map(|segment| &segment.internal_slots).map(|slots| slots[(slots.len() - 1) / 2]);
            let count_votes =
                |slot| previous.slots.iter().chain(&current.slots).filter(|other| **other == slot).count();
            let segment_vote_count = length * u64::from(self.parameters.votes_per_block);
            if (start + 1..end).any(|slot| 4 * (count_votes(slot) as u64) < segment_vote_count) {
                self.record_interruption(height + 2 * length);
            }
        }
        self.segments.push_front(Segment::default());
        if let Some(segment) = self.segments.remove(3) {
            self.settled_share.add_share(segment.attacker_share);
        }
    }

    fn record_interruption(&mut self, min_parent_height: u64) {
        self.min_parent_height = self.min_parent_height.max(min_parent_height);
        self.segments.iter_mut().for_each(|segment| segment.attacker_share = Share::default());
    }
}

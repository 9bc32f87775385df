//! Keller and Böhme's A_k as a baseline: vote for the value with the most votes, and decide it at `k` votes.

use std::collections::VecDeque;

use nilvara_consensus::ConsensusStatus;
use nilvara_types::{Hash, Parameters};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::draw_exponential;

/// Returns the highest tentative block of the best chain that has `k` votes.
pub(crate) fn find_ak_decision(status: &ConsensusStatus, parameters: &Parameters) -> Option<Hash> {
    let mut best_chain = status.blocks.iter().filter(|block| block.is_on_best_chain);
    best_chain.rfind(|block| block.vote_count >= parameters.votes_per_block as usize).map(|block| block.hash)
}

/// Two equal halves of the honest nodes start with different values, and are one delay bound apart. The attacker mines
/// for the trailing value, and releases votes only to keep a half on its own value or to make it decide. A trial fails
/// if the halves decide differently.
#[derive(Clone, Copy, Debug)]
pub struct AkBalancing {
    pub votes_per_block: usize,
    pub block_interval_seconds: f64,
    pub delay_seconds: f64,
    pub attacker_share: f64,
}

#[derive(Default)]
struct Half {
    /// Indexed by value. Half `i` starts with value `i`.
    vote_counts: [usize; 2],
    /// The arrival time and value of each vote that only the other half has.
    votes_in_transit: VecDeque<(f64, usize)>,
    preference: usize,
    has_decided: bool,
}

impl AkBalancing {
    fn deliver_votes(&self, halves: &mut [Half; 2], now: f64, index: usize, value: usize, count: usize) {
        halves[index].vote_counts[value] += count;
        halves[1 - index].votes_in_transit.extend(std::iter::repeat_n((now + self.delay_seconds, value), count));
    }

    /// Runs the seeds from 0.
    pub fn count_failures(&self, trial_count: u64) -> usize {
        (0..trial_count).filter(|seed| self.run_trial(&mut ChaCha8Rng::seed_from_u64(*seed))).count()
    }

    /// Returns whether the trial fails.
    fn run_trial(&self, random: &mut ChaCha8Rng) -> bool {
        let mut halves = [0, 1].map(|preference| Half { preference, ..Half::default() });
        let vote_interval = self.block_interval_seconds / self.votes_per_block as f64;
        let mut next_vote_time = draw_exponential(random) * vote_interval;
        let (mut hidden_counts, mut total_counts) = ([0; 2], [0; 2]);
        loop {
            let arrivals = [0, 1].map(|index| halves[index].votes_in_transit.front().map_or(f64::MAX, |vote| vote.0));
            let now = next_vote_time.min(arrivals[0]).min(arrivals[1]);
            let half = &mut halves[usize::from(arrivals[1] < arrivals[0])];
            if let Some((_, value)) = half.votes_in_transit.pop_front_if(|vote| vote.0 <= now) {
                half.vote_counts[value] += 1;
            } else {
                next_vote_time += draw_exponential(random) * vote_interval;
                let (index, is_attacker) = (random.random_range(0..2), random.random_bool(self.attacker_share));
                let value =
                    if is_attacker { usize::from(total_counts[1] < total_counts[0]) } else { halves[index].preference };
                total_counts[value] += 1;
                hidden_counts[value] += usize::from(is_attacker);
                self.deliver_votes(&mut halves, now, index, value, usize::from(!is_attacker));
            }
            for index in 0..2 {
                let Half { vote_counts, has_decided, .. } = halves[index];
                if has_decided {
                    continue;
                }
                let mut targets = [self.votes_per_block, vote_counts[1 - index]].into_iter();
                let target = targets.find(|target| *target <= vote_counts[index] + hidden_counts[index]);
                let released_count = target.unwrap_or(0).saturating_sub(vote_counts[index]);
                hidden_counts[index] -= released_count;
                self.deliver_votes(&mut halves, now, index, index, released_count);
                let half = &mut halves[index];
                if half.vote_counts[1 - half.preference] > half.vote_counts[half.preference] {
                    half.preference = 1 - half.preference;
                }
                half.has_decided = half.vote_counts[half.preference] >= self.votes_per_block;
            }
            if halves.iter().all(|half| half.has_decided) {
                return halves[0].preference != halves[1].preference;
            }
        }
    }
}

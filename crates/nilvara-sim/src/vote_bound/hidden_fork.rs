//! The attack that meets each inequality in step 1 of the proof in `docs/protocol.md` with equality.
//!
//! - Honest miners run at the highest rate that the rate cap covers, and the attacker at its share of the total.
//! - The attacker hides its votes on the parent, so it has a rival before the block exists. It wins every tie.
//! - The observer gets the block and every honest vote at once, and the victim gets each vote as late as possible.
//! - The attacker knows the victim's view, and releases its votes whenever they outweigh the block there.

use nilvara_risk::RATE_HEADROOM;
use nilvara_types::Parameters;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::{Experiment, Outcome, VoteClock, observer::Observer};

/// A trial ends this many honest votes after the confirmation, and without one after this many in all.
const TAIL_VOTE_COUNT: usize = 200;
const MAX_VOTE_COUNT: usize = 50_000;

/// What honest miners vote on until the block reaches them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Diversion {
    Parent,
    Rival,
    /// A block whose votes the observer does not count, which the protocol rules out.
    Uncounted,
}

#[derive(Clone, Debug)]
pub struct HiddenFork {
    /// What the observer assumes.
    pub parameters: Parameters,
    /// The actual share and delay.
    pub attacker_share: f64,
    pub delay_seconds: f64,
    pub diversion: Diversion,
    pub diversion_seconds: f64,
}

/// The public events of one trial. They do not depend on the attacker's votes after `fork_time`.
struct History {
    fork_time: f64,
    /// The honest votes on the rival.
    rival_count: usize,
    /// When each honest vote for the block reaches the victim.
    arrival_times: Vec<f64>,
    /// From this time on, the bound claims that no node leaves the block.
    claim_time: f64,
}

impl History {
    /// Draws the attacker's votes, at `early_rate` until the claim starts and then at `rate`. Returns 0 if they never
    /// outweigh the block, and otherwise their likelihood ratio against `rate` throughout.
    fn draw_attack(&self, rate: f64, early_rate: f64, random: &mut ChaCha8Rng) -> f64 {
        let early_count = VoteClock::new(early_rate, self.fork_time, random).count_votes_until(self.claim_time, random);
        let (mut clock, mut rival_support) =
            (VoteClock::new(rate, self.claim_time, random), self.rival_count + early_count);
        let has_failed =
            self.arrival_times.iter().enumerate().skip(self.count_initial_support()).any(|(support, time)| {
                rival_support += clock.count_votes_until(*time, random);
                rival_support >= support
            });
        let log_ratio = early_count as f64 * libm::log(rate / early_rate)
            + (early_rate - rate) * (self.claim_time - self.fork_time);
        if has_failed { libm::exp(log_ratio) } else { 0.0 }
    }

    fn count_initial_support(&self) -> usize {
        self.arrival_times.partition_point(|time| *time <= self.claim_time)
    }
}

impl HiddenFork {
    /// Returns the attack at the limits that `parameters` assume.
    pub fn new(parameters: Parameters, diversion: Diversion, diversion_seconds: f64) -> Self {
        let (attacker_share, delay_seconds) = (parameters.attacker_share, parameters.delay_bound_ms as f64 / 1000.0);
        Self { parameters, attacker_share, delay_seconds, diversion, diversion_seconds }
    }

    fn get_honest_rate(&self) -> f64 {
        RATE_HEADROOM * self.parameters.get_vote_rate()
    }

    fn get_attacker_rate(&self) -> f64 {
        self.get_honest_rate() * self.attacker_share / (1.0 - self.attacker_share)
    }

    /// Returns `None` if the observer never confirms the block.
    fn draw_history(&self, random: &mut ChaCha8Rng) -> Option<History> {
        let mut observer = Observer::new(&self.parameters);
        let [mut honest, mut attacker] =
            [self.get_honest_rate(), self.get_attacker_rate()].map(|rate| VoteClock::new(rate, 0.0, random));
        let quorum_size = self.parameters.votes_per_block as usize;
        let mut vote_times = Vec::from_iter((0..quorum_size).map(|_| honest.take_vote(random)));
        for &time in &vote_times {
            observer.find_confirmation(time);
            observer.add_vote(time, observer.get_root());
        }
        let block_time = vote_times[quorum_size - 1];
        vote_times.extend((0..quorum_size).map(|_| attacker.take_vote(random)));
        let fork_time = *vote_times.select_nth_unstable_by(quorum_size - 1, f64::total_cmp).1;
        let (block, rival) = (observer.add_child(block_time), observer.add_child(block_time));
        let (mut rival_count, mut arrival_times) = (0, Vec::new());
        while arrival_times.len() < MAX_VOTE_COUNT {
            if let Some(confirmation_time) = observer.find_confirmation(honest.next_time) {
                arrival_times.extend((0..TAIL_VOTE_COUNT).map(|_| honest.take_vote(random) + self.delay_seconds));
                let claim_time = confirmation_time - self.get_assumed_delay();
                return Some(History { fork_time, rival_count, arrival_times, claim_time });
            }
            let time = honest.take_vote(random);
            match self.diversion {
                _ if time >= block_time + self.diversion_seconds => {
                    observer.add_vote(time, block);
                    arrival_times.push(time + self.delay_seconds);
                }
                Diversion::Parent => observer.add_vote(time, observer.get_root()),
                Diversion::Rival => {
                    observer.add_vote(time, rival);
                    rival_count += 1;
                }
                Diversion::Uncounted => {}
            }
        }
        None
    }

    fn get_assumed_delay(&self) -> f64 {
        self.parameters.delay_bound_ms as f64 / 1000.0
    }
}

impl Experiment for HiddenFork {
    /// `failure_weight` comes from importance sampling, with an attacker whose mean output just suffices.
    fn run_trial(&self, random: &mut ChaCha8Rng) -> Outcome {
        let Some(history) = self.draw_history(random) else {
            return Outcome { has_failed: false, failure_weight: 0.0, decision_seconds: f64::INFINITY };
        };
        let (rate, seconds) = (self.get_attacker_rate(), history.claim_time - history.fork_time);
        let sufficient_rate = history.count_initial_support().saturating_sub(history.rival_count) as f64 / seconds;
        Outcome {
            has_failed: history.draw_attack(rate, rate, random) > 0.0,
            failure_weight: history.draw_attack(rate, rate.max(sufficient_rate), random),
            decision_seconds: seconds + self.get_assumed_delay(),
        }
    }
}

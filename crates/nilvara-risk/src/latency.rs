//! Latency estimates with votes at their mean rate, and the choice of `θ` that minimizes them.

use nilvara_types::Parameters;

use crate::{VoteBound, to_seconds, vote_bound::ThetaBound};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// The actual one-way delay of every message.
    pub delay_seconds: f64,
    /// The share of the target vote rate that is not published.
    pub silent_share: f64,
}

impl NetworkConditions {
    /// Returns a delay of an eighth of the bound, and no attacker.
    pub fn from_parameters(parameters: &Parameters) -> Self {
        Self { delay_seconds: to_seconds(parameters.delay_bound_ms) / 8.0, silent_share: 0.0 }
    }

    fn compute_vote_rate(self, parameters: &Parameters) -> f64 {
        (1.0 - self.silent_share) * parameters.get_vote_rate()
    }

    fn compute_quorum_seconds(self, parameters: &Parameters) -> f64 {
        f64::from(parameters.votes_per_block) / self.compute_vote_rate(parameters)
    }

    /// Returns the seconds from a block to the one that carries its `k` votes: those votes, and one delay each for the block,
    /// its prepares and its votes.
    fn compute_cycle_seconds(self, parameters: &Parameters) -> f64 {
        self.compute_quorum_seconds(parameters) + 3.0 * self.delay_seconds
    }

    /// Returns the seconds between two blocks (rule C1).
    fn compute_round_seconds(self, parameters: &Parameters) -> f64 {
        let cycle_seconds = self.compute_cycle_seconds(parameters);
        if !parameters.has_pipelined_votes() {
            return cycle_seconds;
        }
        (cycle_seconds / 2.0).max(2.0 * self.delay_seconds).max(self.compute_quorum_seconds(parameters))
    }

    /// Returns the seconds of votes that meet `bound`, if the anchor is `anchor_age_seconds` old when the first one arrives.
    fn compute_voting_seconds(self, parameters: &Parameters, bound: ThetaBound, anchor_age_seconds: f64) -> f64 {
        let reference_rate = parameters.get_vote_rate();
        bound.compute_required_support(parameters.risk_bound, anchor_age_seconds, reference_rate)
            / (self.compute_vote_rate(parameters) - bound.get_min_rate_share() * reference_rate).max(0.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatencyEstimate {
    /// The votes on a block and its descendants that establish `risk_bound`.
    pub required_support: f64,
    /// From a block's prepare certificate to its finality.
    pub confirmation_seconds: f64,
    /// From submission to finality, for a transfer that waits half a round for its block.
    pub median_finality_seconds: f64,
    /// The same for a transfer that waits a whole round.
    pub longest_finality_seconds: f64,
}

/// Returns the expected latencies at a small node whose anchor is its prepare of the block, which the votes echo. They are infinite
/// if the vote rate is too low for `vote_theta`.
pub fn estimate_latency(parameters: &Parameters, conditions: NetworkConditions) -> LatencyEstimate {
    let (vote_rate, delay) = (conditions.compute_vote_rate(parameters), conditions.delay_seconds);
    let round_seconds = conditions.compute_round_seconds(parameters);
    // The anchor precedes the block's certificate by one delay, and the first vote follows that by another.
    let [first, second] = VoteBound::new(parameters)
        .bounds
        .map(|bound| conditions.compute_voting_seconds(parameters, bound, 2.0 * delay));
    let voting_seconds = first.min(second);
    let confirmation_seconds = (delay + voting_seconds.max(conditions.compute_quorum_seconds(parameters)))
        .max(to_seconds(parameters.delay_bound_ms));
    // The transaction, its block and the prepares each take one delay.
    let shortest_finality_seconds = confirmation_seconds + 3.0 * delay;
    LatencyEstimate {
        required_support: voting_seconds * vote_rate,
        confirmation_seconds,
        median_finality_seconds: shortest_finality_seconds + round_seconds / 2.0,
        longest_finality_seconds: shortest_finality_seconds + round_seconds,
    }
}

/// Sets `vote_theta` to the multiple of 0.01 that minimizes the sum of the confirmation times without an attacker and
/// with a silent one. Of equally fast values it takes the smallest, which tolerates the lowest hash rate.
///
/// The bound's doubled `θ` suits an echo. So this one is tuned for a node without echoes, whose anchor is a cycle older.
pub fn tune_theta(parameters: &mut Parameters) {
    let compute_cost = |vote_theta: f64| {
        let candidate = Parameters { vote_theta, ..parameters.clone() };
        let estimate_seconds = |silent_share| {
            let conditions = NetworkConditions { silent_share, ..NetworkConditions::from_parameters(&candidate) };
            let (cycle_seconds, delay) = (conditions.compute_cycle_seconds(&candidate), conditions.delay_seconds);
            let bound = VoteBound::new(&candidate).bounds[0];
            let voting_seconds = conditions.compute_voting_seconds(&candidate, bound, cycle_seconds + 2.0 * delay);
            (delay + voting_seconds.max(cycle_seconds)).max(to_seconds(candidate.delay_bound_ms))
        };
        estimate_seconds(0.0) + estimate_seconds(candidate.attacker_share)
    };
    let thetas = (1..=300).map(|hundredths| f64::from(hundredths) / 100.0);
    let best = thetas.min_by(|left, right| compute_cost(*left).total_cmp(&compute_cost(*right)));
    parameters.vote_theta = best.expect("the range is not empty");
}

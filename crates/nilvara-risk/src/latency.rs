//! Latency estimates with votes at their mean rate, and the choice of `θ₁` and `θ₂` that minimizes them.

use std::time::Duration;

use nilvara_types::Parameters;

use crate::{MarginRule, OpposingVotes, compute_attacker_rate, to_seconds};

/// The limit of [`estimate_confirmation_time`], which `check_parameters` refuses.
pub const MAX_CONFIRMATION_TIME: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// The actual one-way delay of every message.
    pub delay_seconds: f64,
    /// The share of the target vote rate that is not published.
    pub silent_share: f64,
}

impl NetworkConditions {
    /// Returns the conditions that the profiles are tuned for: a delay of a quarter of the bound, and no attacker.
    pub fn from_parameters(parameters: &Parameters) -> Self {
        Self { delay_seconds: to_seconds(parameters.delay_bound_ms) / 4.0, silent_share: 0.0 }
    }

    pub(crate) fn compute_vote_rate(self, parameters: &Parameters) -> f64 {
        (1.0 - self.silent_share) * parameters.get_vote_rate()
    }

    /// Returns the seconds between two blocks: the block reaches the miners, and `k` votes reach the leader.
    pub fn compute_round_seconds(self, parameters: &Parameters) -> f64 {
        f64::from(parameters.votes_per_block) / self.compute_vote_rate(parameters) + 2.0 * self.delay_seconds
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatencyEstimate {
    /// The votes that a block without siblings needs.
    pub required_support: f64,
    /// From a block's creation to its confirmation.
    pub confirmation_seconds: f64,
    /// From submission to finality, for a transfer that waits half a round for its block.
    pub median_finality_seconds: f64,
    /// The same for a transfer that waits a whole round.
    pub longest_finality_seconds: f64,
}

/// Returns the expected latencies. They are infinite if the thetas of `parameters` give no bound.
pub fn estimate_latency(parameters: &Parameters, conditions: NetworkConditions) -> LatencyEstimate {
    let vote_rate = conditions.compute_vote_rate(parameters);
    let delay = conditions.delay_seconds;
    // The parent and the grandparent each get one round trip of votes beyond their quorum.
    let outside_votes = f64::from(parameters.votes_per_block) + 4.0 * delay * vote_rate;
    let opposing = OpposingVotes { rival_support: 0.0, outside_votes };
    let required_support = MarginRule::new(parameters)
        .map_or(f64::INFINITY, |rule| rule.compute_required_support(opposing, compute_attacker_rate(parameters, 0.0)));
    let margin_seconds = (delay + required_support / vote_rate).max(to_seconds(parameters.holdout_ms));
    let confirmation_seconds = delay + margin_seconds + 2.0 * to_seconds(parameters.delay_bound_ms);
    // The transaction, the prepare signatures and the commit signatures each take one delay.
    let shortest_finality_seconds = confirmation_seconds + 3.0 * delay;
    let round_seconds = conditions.compute_round_seconds(parameters);
    LatencyEstimate {
        required_support,
        confirmation_seconds,
        median_finality_seconds: shortest_finality_seconds + round_seconds / 2.0,
        longest_finality_seconds: shortest_finality_seconds + round_seconds,
    }
}

/// Returns the time from a block's creation to its confirmation under [`NetworkConditions::from_parameters`].
pub fn estimate_confirmation_time(parameters: &Parameters) -> Duration {
    let estimate = estimate_latency(parameters, NetworkConditions::from_parameters(parameters));
    Duration::from_secs_f64(estimate.confirmation_seconds.min(MAX_CONFIRMATION_TIME.as_secs_f64()))
}

/// Sets `start_theta` and `margin_theta` to the values that need the least support under
/// [`NetworkConditions::from_parameters`].
pub fn tune_thetas(parameters: &mut Parameters) {
    let conditions = NetworkConditions::from_parameters(parameters);
    minimize_over_thetas(parameters, |candidate| estimate_latency(candidate, conditions).required_support);
}

/// Sets both thetas to the values of two significant digits, from 0.001 to 9.9, that minimize `compute_cost`.
pub fn minimize_over_thetas(parameters: &mut Parameters, compute_cost: impl Fn(&Parameters) -> f64) {
    let thetas =
        [1e4, 1e3, 1e2, 1e1].into_iter().flat_map(|scale| (10..100).map(move |digits| f64::from(digits) / scale));
    let mut candidate = parameters.clone();
    let mut lowest_cost = f64::INFINITY;
    for start_theta in thetas.clone() {
        for margin_theta in thetas.clone() {
            (candidate.start_theta, candidate.margin_theta) = (start_theta, margin_theta);
            let cost = compute_cost(&candidate);
            if cost < lowest_cost {
                (lowest_cost, parameters.start_theta, parameters.margin_theta) = (cost, start_theta, margin_theta);
            }
        }
    }
}

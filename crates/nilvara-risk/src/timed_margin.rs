//! The timed margin rule, which bounds the attacker's votes by elapsed time. It is the baseline for
//! [`MarginRule`](crate::MarginRule) in `journal/margin-rule.md`, and no node applies it.

use nilvara_types::Parameters;

use crate::{NetworkConditions, compute_attacker_rate, to_seconds};

/// The share of `risk_bound` for the bound on when a rival can have started. The margin has the rest.
const START_RISK_SHARE: f64 = 0.3;

/// Returns the vote count that the attacker reaches, at any `elapsed_seconds`, with a probability of at most `risk`.
pub fn compute_vote_limit(attacker_rate: f64, elapsed_seconds: f64, theta: f64, risk: f64) -> f64 {
    (attacker_rate * elapsed_seconds * libm::expm1(theta) - libm::log(risk)) / theta
}

/// Returns the seconds from a block's creation to its confirmation under the timed rule, with votes at their mean
/// rate. Infinite if the limit grows faster than the support.
pub fn estimate_timed_confirmation_seconds(parameters: &Parameters, conditions: NetworkConditions) -> f64 {
    let attacker_rate = compute_attacker_rate(parameters, 0.0);
    let compute_line = |theta, risk_share: f64| {
        let intercept = compute_vote_limit(attacker_rate, 0.0, theta, risk_share * parameters.risk_bound);
        (intercept, compute_vote_limit(attacker_rate, 1.0, theta, 1.0))
    };
    let vote_rate = conditions.compute_vote_rate(parameters);
    let quorum_size = f64::from(parameters.votes_per_block);
    let delay_bound = to_seconds(parameters.delay_bound_ms);
    let round_trip = 2.0 * conditions.delay_seconds;

    // In the steady state, the earliest start of a rival advances by one round per block.
    let round_seconds = conditions.compute_round_seconds(parameters);
    let (intercept, slope) = compute_line(parameters.start_theta, START_RISK_SHARE);
    let hidden_votes = intercept + slope * round_seconds;
    let head_start = delay_bound + hidden_votes / vote_rate;

    let (intercept, slope) = compute_line(parameters.margin_theta, 1.0 - START_RISK_SHARE);
    if hidden_votes > quorum_size || slope >= vote_rate {
        return f64::INFINITY;
    }
    (vote_rate * round_trip + intercept + slope * (delay_bound + head_start)) / (vote_rate - slope) + 2.0 * delay_bound
}

//! The vote margin that nodes apply. It bounds the attacker's votes by the honest votes of the same period.
//!
//! Vote counts are work divided by the `vote_work` of the block's parent.

use nilvara_types::Parameters;

use crate::{GenesisError, compute_honest_coefficient, compute_rate_ratio, to_seconds};

/// The honest vote rate is assumed to be at most this multiple of the larger of the target and the measured rate.
pub const RATE_HEADROOM: f64 = 1.1;

/// `g`: a vote on a rival branch is at most one retarget step above the `vote_work` of the fork's parent.
const MAX_RIVAL_WORK_RATIO: f64 = 9.0 / 8.0;

/// `G`: the same limit for an honest vote on any branch, which covers three retarget steps.
const MAX_HONEST_WORK_RATIO: f64 = 1.5;

/// The smallest `vote_risk` that a node reports.
pub const MIN_VOTE_RISK: f64 = 1e-9;

/// Returns `A`, the cap on the attacker's votes per second, given the measured votes per second.
pub fn compute_attacker_rate(parameters: &Parameters, measured_vote_rate: f64) -> f64 {
    compute_rate_ratio(parameters.attacker_share) * RATE_HEADROOM * parameters.get_vote_rate().max(measured_vote_rate)
}

/// Returns `m·k`: the votes that all miners find in `T + 2Δ` at their capped rates. They share one block's risk bound.
pub(crate) fn count_round_votes(parameters: &Parameters) -> f64 {
    let round_seconds = to_seconds(parameters.block_interval_ms) + 2.0 * to_seconds(parameters.delay_bound_ms);
    RATE_HEADROOM * parameters.get_vote_rate() * round_seconds / (1.0 - parameters.attacker_share)
}

/// The received votes that count against a block.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OpposingVotes {
    /// `R`: the largest support among the block's siblings.
    pub rival_support: f64,
    /// `V`: the votes that may be newer than the block's parent and do not support the block. They include the block's
    /// own quorum and the support of its siblings.
    pub outside_votes: f64,
}

/// The constants of the rule for one set of parameters.
#[derive(Clone, Copy, Debug)]
pub struct MarginRule {
    /// `θ₂`.
    theta: f64,
    /// `φ`.
    honest_coefficient: f64,
    /// `c·Δ`.
    delay_coefficient: f64,
    /// `(k - 1) / (1 + β₁)`: the outside votes that precede every child of the parent, apart from attacker variance.
    early_votes: f64,
    /// `ln(m·C)`.
    log_multiplier: f64,
    /// The `Λ` at which the bound equals `risk_bound`.
    required_score: f64,
}

impl MarginRule {
    /// Fails if `start_theta` and `margin_theta` give no bound at `attacker_share`.
    pub fn new(parameters: &Parameters) -> Result<Self, GenesisError> {
        let Parameters { attacker_share, start_theta, margin_theta: theta, .. } = *parameters;
        let growth = libm::expm1(theta * MAX_RIVAL_WORK_RATIO) / MAX_RIVAL_WORK_RATIO;
        let honest_coefficient = compute_honest_coefficient(attacker_share, growth, MAX_HONEST_WORK_RATIO);
        if !(theta > 0.0 && honest_coefficient < theta) {
            return Err(GenesisError::MarginTheta { theta, attacker_share });
        }
        let start_slope =
            compute_honest_coefficient(attacker_share, libm::expm1(start_theta), MAX_HONEST_WORK_RATIO) / start_theta;
        let moment_order = honest_coefficient / (1.0 + start_slope) / start_theta;
        if !(start_theta > 0.0 && start_slope.is_finite() && moment_order < 1.0) {
            return Err(GenesisError::StartTheta { start_theta, margin_theta: theta, attacker_share });
        }

        let quorum_size = f64::from(parameters.votes_per_block);
        let log_multiplier = libm::log(count_round_votes(parameters) / quorum_size)
            + moment_order * libm::log(quorum_size)
            - libm::log1p(-moment_order);
        // Solves Λ = offset + ln(1 + Λ) from above, so every iterate is sufficient.
        let offset = log_multiplier - libm::log(parameters.risk_bound);
        let required_score = (0..12).fold(2.0 * offset + 2.0, |score, _| offset + libm::log1p(score));
        Ok(Self {
            theta,
            honest_coefficient,
            delay_coefficient: growth * to_seconds(parameters.delay_bound_ms),
            early_votes: (quorum_size - 1.0) / (1.0 + start_slope),
            log_multiplier,
            required_score,
        })
    }

    /// Returns `Λ`, the level that the attacker's test statistic must reach to outweigh the block.
    fn compute_score(&self, mature_support: f64, opposing: OpposingVotes, attacker_rate: f64) -> f64 {
        self.theta * (mature_support - opposing.rival_support)
            - self.honest_coefficient * (mature_support + opposing.outside_votes - self.early_votes)
            - self.delay_coefficient * attacker_rate
    }

    /// Returns the support, received at least `2Δ` ago, at which a block meets `risk_bound`.
    pub fn compute_required_support(&self, opposing: OpposingVotes, attacker_rate: f64) -> f64 {
        (self.required_score - self.compute_score(0.0, opposing, attacker_rate))
            / (self.theta - self.honest_coefficient)
    }

    /// Returns the smallest risk bound, down to [`MIN_VOTE_RISK`], that a block meets with `mature_support` votes
    /// received at least `2Δ` ago.
    pub fn compute_vote_risk(&self, mature_support: f64, opposing: OpposingVotes, attacker_rate: f64) -> f64 {
        let score = self.compute_score(mature_support, opposing, attacker_rate).max(0.0);
        ((1.0 + score) * libm::exp(self.log_multiplier - score)).clamp(MIN_VOTE_RISK, 1.0)
    }
}

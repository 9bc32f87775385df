//! The vote bound of rule V: the probability that an attacker alone mined the votes since an anchor.

use nilvara_types::Parameters;

/// The honest hash rate is assumed to be at most this multiple of the reference hash rate.
pub const RATE_HEADROOM: f64 = 1.1;

/// The smallest `vote_risk` that a node reports.
pub const MIN_VOTE_RISK: f64 = 1e-30;

/// The share of the votes that a waiting node mines if it has no other anchors.
pub const MIN_WAITING_SHARE: f64 = 1.0 / 2_000.0;

/// A signer with at most this share of the weight waits for its `vote_risk`. A larger one has too few other miners.
pub const MAX_WAITING_SHARE: f64 = 0.1;

/// The `θ` at which a third of the reference rate meets [`IncludedAttackerBound`] soonest, for an `α` of 0.25.
const QUORUM_THETA: f64 = 0.2;

/// The constants of the bound for one set of parameters. Votes and rates share one unit of work.
#[derive(Clone, Copy, Debug)]
pub struct VoteBound {
    theta: f64,
    /// `(exp(θ) - 1)·A`, per unit of the reference rate.
    attacker_growth: f64,
    /// `ln k`.
    log_anchor_count: f64,
}

impl VoteBound {
    pub fn new(parameters: &Parameters) -> Self {
        let Parameters { attacker_share, vote_theta: theta, .. } = *parameters;
        Self {
            theta,
            attacker_growth: libm::expm1(theta) * RATE_HEADROOM * attacker_share / (1.0 - attacker_share),
            log_anchor_count: libm::log(parameters.votes_per_block.into()),
        }
    }

    /// Returns the share of the reference rate below which votes never establish the bound.
    pub fn get_min_rate_share(&self) -> f64 {
        self.attacker_growth / self.theta
    }

    /// Returns the bound, from [`MIN_VOTE_RISK`] to 1, for `support` votes of other nodes within `anchor_age_seconds`.
    /// `reference_vote_rate` is the reference hash rate divided by the unit of `support`.
    pub fn compute_vote_risk(&self, support: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        let score = self.theta * support - self.attacker_growth * reference_vote_rate * anchor_age_seconds;
        libm::exp(self.log_anchor_count - score).clamp(MIN_VOTE_RISK, 1.0)
    }

    /// Returns the support at which [`Self::compute_vote_risk`] equals `risk`.
    pub fn compute_required_support(&self, risk: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        (self.log_anchor_count - libm::log(risk)) / self.theta
            + self.get_min_rate_share() * reference_vote_rate * anchor_age_seconds
    }
}

/// The bound against an attacker with `α` of the reference rate. A large `θ` is met sooner, but needs a higher vote rate
/// than the rest of a quorum may have. So `vote_theta` shares `risk_bound` with a smaller value.
#[derive(Clone, Copy, Debug)]
pub struct IncludedAttackerBound {
    /// By ascending `θ`.
    bounds: [VoteBound; 2],
    risk_per_theta: f64,
}

impl IncludedAttackerBound {
    pub fn new(parameters: &Parameters) -> Self {
        let bounds = [parameters.vote_theta.min(QUORUM_THETA), parameters.vote_theta].map(|vote_theta| {
            let bound = VoteBound::new(&Parameters { vote_theta, ..*parameters });
            VoteBound { attacker_growth: bound.attacker_growth * (1.0 - parameters.attacker_share), ..bound }
        });
        let theta_count = if parameters.vote_theta > QUORUM_THETA { 2.0 } else { 1.0 };
        Self { bounds, risk_per_theta: parameters.risk_bound / theta_count }
    }

    /// Returns the share of the reference rate below which votes never meet the bound.
    pub fn get_min_rate_share(&self) -> f64 {
        self.bounds[0].get_min_rate_share()
    }

    /// Takes the arguments of [`VoteBound::compute_vote_risk`].
    pub fn is_met(&self, support: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> bool {
        self.bounds.iter().any(|bound| {
            support >= bound.compute_required_support(self.risk_per_theta, anchor_age_seconds, reference_vote_rate)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum ReferenceRateError {
    #[error(
        "reference_hash_rate is too low: this node measures {measured_rate:.0} attempts per second, and attacker_share of \
         those would meet the vote bound; expected over {min_rate:.0}"
    )]
    TooLow { measured_rate: f64, min_rate: f64 },
    #[error(
        "reference_hash_rate is too high: this node measures {measured_rate:.0} attempts per second, which would not meet \
         the vote bound; expected under {max_rate:.0}"
    )]
    TooHigh { measured_rate: f64, max_rate: f64 },
}

/// Checks that all miners together meet the vote bound at the reference `rate`, and that the attacker's share of them does not.
pub fn check_reference_hash_rate(
    parameters: &Parameters,
    rate: f64,
    measured_rate: f64,
) -> Result<(), ReferenceRateError> {
    let max_rate = measured_rate / VoteBound::new(parameters).get_min_rate_share();
    let min_rate = parameters.attacker_share * max_rate;
    if rate <= min_rate {
        Err(ReferenceRateError::TooLow { measured_rate, min_rate })
    } else if rate >= max_rate {
        Err(ReferenceRateError::TooHigh { measured_rate, max_rate })
    } else {
        Ok(())
    }
}

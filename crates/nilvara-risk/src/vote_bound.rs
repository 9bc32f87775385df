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

/// The `θ` at which a third of the reference rate meets [`VoteBound::new_reduced`] soonest, for an `α` of 0.25.
const QUORUM_THETA: f64 = 0.2;

/// The bound at one `θ`. Votes and rates share one unit of work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ThetaBound {
    theta: f64,
    /// `(exp(θ) - 1)·A`, per unit of the reference rate.
    attacker_growth: f64,
    /// `ln 2k`: the union over `k` anchors and both values of `θ`.
    log_test_count: f64,
}

impl ThetaBound {
    pub fn get_min_rate_share(&self) -> f64 {
        self.attacker_growth / self.theta
    }

    pub fn compute_required_support(&self, risk: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        (self.log_test_count - libm::log(risk)) / self.theta
            + self.get_min_rate_share() * reference_vote_rate * anchor_age_seconds
    }

    fn compute_log_risk(&self, support: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        self.log_test_count - self.theta * support + self.attacker_growth * reference_vote_rate * anchor_age_seconds
    }
}

/// The lower of the bounds at two values of `θ`, each with half of the risk. The larger value is met sooner after a fresh
/// anchor, and the smaller one at a lower vote rate. See `journal/vote-bound-latency.md`.
#[derive(Clone, Copy, Debug)]
pub struct VoteBound {
    /// By ascending `θ`.
    pub(crate) bounds: [ThetaBound; 2],
}

impl VoteBound {
    /// Returns the bound against an attacker with `α` of the sum of its own and the reference rate.
    pub fn new(parameters: &Parameters) -> Self {
        let Parameters { attacker_share, vote_theta: theta, .. } = *parameters;
        Self::from_thetas(parameters, [theta, 2.0 * theta], attacker_share / (1.0 - attacker_share))
    }

    /// Returns the bound against an attacker with `α` of the reference rate, which the rest of a quorum can meet.
    pub fn new_reduced(parameters: &Parameters) -> Self {
        let theta = parameters.vote_theta.min(QUORUM_THETA);
        Self::from_thetas(parameters, [theta, parameters.vote_theta.max(2.0 * theta)], parameters.attacker_share)
    }

    fn from_thetas(parameters: &Parameters, thetas: [f64; 2], attacker_rate_share: f64) -> Self {
        let log_test_count = libm::log(thetas.len() as f64 * f64::from(parameters.votes_per_block));
        let compute_growth = |theta| libm::expm1(theta) * RATE_HEADROOM * attacker_rate_share;
        Self {
            bounds: thetas.map(|theta| ThetaBound { theta, attacker_growth: compute_growth(theta), log_test_count }),
        }
    }

    /// Returns the share of the reference rate below which votes never establish the bound.
    pub fn get_min_rate_share(&self) -> f64 {
        self.bounds[0].get_min_rate_share()
    }

    /// Returns the bound, from [`MIN_VOTE_RISK`] to 1, for `support` votes of other nodes within `anchor_age_seconds`.
    /// `reference_vote_rate` is the reference hash rate divided by the unit of `support`.
    pub fn compute_vote_risk(&self, support: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        let [first, second] =
            self.bounds.map(|bound| bound.compute_log_risk(support, anchor_age_seconds, reference_vote_rate));
        libm::exp(first.min(second)).clamp(MIN_VOTE_RISK, 1.0)
    }

    /// Returns the support at which [`Self::compute_vote_risk`] equals `risk`.
    pub fn compute_required_support(&self, risk: f64, anchor_age_seconds: f64, reference_vote_rate: f64) -> f64 {
        let [first, second] =
            self.bounds.map(|bound| bound.compute_required_support(risk, anchor_age_seconds, reference_vote_rate));
        first.min(second)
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
        "reference_hash_rate is too high: this node measures {measured_rate:.0} attempts per second, at which some signers \
         could miss the vote bound; expected under {max_rate:.0}"
    )]
    TooHigh { measured_rate: f64, max_rate: f64 },
}

/// Checks that all miners together meet the vote bound at the reference `rate`, and that the attacker's share of them does not.
/// Above `current_rate`, each node that waits must also meet its bound without its own votes and beside a silent attacker.
pub fn check_reference_hash_rate(
    parameters: &Parameters,
    rate: f64,
    current_rate: f64,
    measured_rate: f64,
) -> Result<(), ReferenceRateError> {
    let max_rate = measured_rate / VoteBound::new(parameters).get_min_rate_share();
    let min_rate = parameters.attacker_share * max_rate;
    let compute_limit = |bound: VoteBound, own_share: f64| {
        measured_rate * (1.0 - parameters.attacker_share - own_share) / bound.get_min_rate_share()
    };
    let max_raised_rate = compute_limit(VoteBound::new(parameters), MAX_WAITING_SHARE)
        .min(compute_limit(VoteBound::new_reduced(parameters), 1.0 / 3.0));
    let max_rate = if rate > current_rate { max_raised_rate.max(current_rate).min(max_rate) } else { max_rate };
    if rate <= min_rate {
        Err(ReferenceRateError::TooLow { measured_rate, min_rate })
    } else if rate >= max_rate {
        Err(ReferenceRateError::TooHigh { measured_rate, max_rate })
    } else {
        Ok(())
    }
}

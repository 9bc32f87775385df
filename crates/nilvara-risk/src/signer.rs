//! The probability that the attacker holds a third of the signer weight. Block validity depends on every bit of it.

use nilvara_types::{Parameters, Work};

use crate::{RATE_HEADROOM, compute_honest_coefficient, count_round_votes, to_seconds};

/// The smallest `signer_risk` of a mined table.
pub const MIN_SIGNER_RISK: f64 = 1e-30;

/// The honest work that is assumed to be absent from the chain, as a share of the window's work. The votes in transit
/// at the boundary come on top.
const UNRECORDED_LOSS_SHARE: f64 = 0.01;

/// The tests use these multiples of the best `θ` for a full window without `lost_work`. The smaller ones tolerate loss.
const THETA_SCALES: [f64; 4] = [1.0, 0.5, 0.25, 0.125];

/// The work behind one signer table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SignerSample {
    /// The work of the window's votes that has weight in the table.
    pub weighted_work: u128,
    /// The work of the window's included votes that has no weight. All of it is assumed to be honest.
    pub lost_work: u128,
    /// The founders' remaining weight in units of work. The attacker is assumed to hold `attacker_share` of it.
    pub founder_work: u128,
    /// The largest work of one vote in the window.
    pub max_vote_work: Work,
}

impl SignerSample {
    /// Returns the smallest sample of a whole window: `k` votes per block, no loss and no founders.
    pub fn from_full_window(parameters: &Parameters) -> Self {
        let block_count = u128::from(parameters.epoch_length) * u128::from(parameters.window_epochs);
        let weighted_work = block_count.saturating_mul(parameters.votes_per_block.into());
        Self { weighted_work, max_vote_work: 1, ..Self::default() }
    }

    /// Returns the fewest attacker votes that give it a third of the weight, and the most votes mined by everyone. The
    /// unit is `max_vote_work`.
    fn count_failure_votes(&self, parameters: &Parameters) -> (f64, f64) {
        let [weighted, lost, founder] = [self.weighted_work, self.lost_work, self.founder_work]
            .map(|work| work as f64 / self.max_vote_work.max(1) as f64);
        let in_transit = RATE_HEADROOM * parameters.get_vote_rate() * to_seconds(parameters.delay_bound_ms);
        let attacker_votes = (weighted + founder) / 3.0 - parameters.attacker_share * founder;
        (attacker_votes, (weighted + lost) * (1.0 + UNRECORDED_LOSS_SHARE) + in_transit)
    }
}

/// Bounds the probability that an attacker with `attacker_share` of the puzzle rate holds a third of the weight.
pub fn compute_signer_risk(parameters: &Parameters, sample: &SignerSample) -> f64 {
    let (attacker_votes, mined_votes) = SignerSample::from_full_window(parameters).count_failure_votes(parameters);
    let best_theta = libm::log(attacker_votes / mined_votes / parameters.attacker_share).max(0.0);

    let (attacker_votes, mined_votes) = sample.count_failure_votes(parameters);
    let scores = THETA_SCALES.map(|scale| {
        let theta = scale * best_theta;
        let honest_coefficient = compute_honest_coefficient(parameters.attacker_share, libm::expm1(theta), 1.0);
        theta * attacker_votes - honest_coefficient * (mined_votes - attacker_votes)
    });
    // The attacker influences when the window starts, so each vote of one round is a possible start.
    let test_count = THETA_SCALES.len() as f64 * count_round_votes(parameters);
    (test_count * libm::exp(-scores.into_iter().fold(0.0, f64::max))).clamp(MIN_SIGNER_RISK, 1.0)
}

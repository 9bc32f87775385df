//! The probability that the attacker holds a third of the signer weight. Block validity depends on it, so all arithmetic
//! is on integers. `journal/signer-bound.md` has the derivation.

use nilvara_types::Parameters;

/// The weight that one epoch of the window distributes, and the unit of this module's fixed-point numbers.
pub const EPOCH_WEIGHT: u64 = 1 << 31;
pub(crate) const ONE: u128 = EPOCH_WEIGHT as u128;

/// One in this many votes is assumed to be honest and absent from the chain, beside those in transit at the boundary.
const UNRECORDED_LOSS_DIVISOR: u128 = 100;

const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS - 1;
const EXPONENT_BIAS: u64 = 1023;

/// The probability `2^-n`. A larger value is safer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SecurityBits(pub u64);

impl SecurityBits {
    /// About 1e-30, the smallest `signer_risk` of a mined table.
    pub const MAX: Self = Self(100);

    /// Returns the fewest bits whose probability is at most `risk_bound`.
    pub fn from_risk_bound(risk_bound: f64) -> Self {
        Self(EXPONENT_BIAS.saturating_sub(risk_bound.to_bits() >> MANTISSA_BITS))
    }

    pub const fn to_probability(self) -> f64 {
        f64::from_bits((EXPONENT_BIAS - self.0) << MANTISSA_BITS)
    }
}

/// Returns `share`, which is between 0 and 1, in units of `1 / ONE`, rounded up.
pub(crate) fn to_fixed_point(share: f64) -> u128 {
    let mantissa = u128::from(share.to_bits()) % (1 << MANTISSA_BITS) + (1 << MANTISSA_BITS);
    (mantissa * ONE).div_ceil(1 << (u64::from(MANTISSA_BITS) + SecurityBits::from_risk_bound(share).0).min(127))
}

/// The votes behind one signer table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignerSample {
    /// The included work of each mined epoch of the window, oldest first, divided by the largest work of one of its
    /// votes. The founders hold the other epochs, and the attacker is assumed to hold `attacker_share` of those.
    pub vote_counts: Vec<u64>,
    /// The table's total, of `window_epochs * EPOCH_WEIGHT`. All the rest is assumed to be honest.
    pub table_weight: u64,
}

impl SignerSample {
    /// Returns the smallest sample of a whole window: `k` votes per block, no loss and no founders.
    pub fn from_full_window(parameters: &Parameters) -> Self {
        let vote_count = parameters.epoch_length * u64::from(parameters.votes_per_block);
        let vote_counts = vec![vote_count; parameters.window_epochs as usize];
        Self { vote_counts, table_weight: parameters.window_epochs * EPOCH_WEIGHT }
    }

    /// Returns the weight of all mined votes, their variance, and the bits that the epochs' stopping times cost.
    fn compute_moments(&self, parameters: &Parameters) -> (u128, u128, u128) {
        // `1.1·r·Δ`.
        let transit_count = (11 * u128::from(parameters.votes_per_block) * u128::from(parameters.delay_bound_ms))
            .div_ceil(10 * u128::from(parameters.block_interval_ms));
        let mut mined_weight = u128::from(parameters.window_epochs - self.vote_counts.len() as u64) * ONE;
        // `variance` has the unit `1 / ONE²`.
        let (mut variance, mut stopping_half_bits) = (0u128, 0);
        for (age, included_count) in self.vote_counts.iter().rev().enumerate() {
            let included_count = u128::from(*included_count).clamp(1, 1 << 48);
            let lost_count =
                included_count.div_ceil(UNRECORDED_LOSS_DIVISOR) + if age == 0 { transit_count } else { 0 };
            let mined_count = included_count + lost_count;
            mined_weight += (mined_count * ONE).div_ceil(included_count);
            variance += ((mined_count + 1) * ONE * ONE).div_ceil(included_count * included_count);
            // The attacker influences when the epoch ends, which costs a factor of `sqrt(mined_count + 1)`.
            stopping_half_bits += u128::from(mined_count.ilog2() + 1);
        }
        (mined_weight, variance, stopping_half_bits.div_ceil(2))
    }

    /// Returns the weight by which the attacker exceeds its expected weight with a probability of at most `bits`.
    pub(crate) fn compute_deviation(&self, parameters: &Parameters, bits: SecurityBits) -> u128 {
        let (_, variance, stopping_bits) = self.compute_moments(parameters);
        ((stopping_bits + u128::from(bits.0)) * variance * 1_000 / 2_885).isqrt() + 1
    }

    /// Bounds the probability that an attacker with `attacker_share` of the hash rate holds a third of `table_weight`.
    pub fn compute_risk(&self, parameters: &Parameters) -> SecurityBits {
        let (mined_weight, variance, stopping_bits) = self.compute_moments(parameters);
        let expected_weight = (to_fixed_point(parameters.attacker_share) * mined_weight).div_ceil(ONE);
        let margin = u128::from(self.table_weight / 3).saturating_sub(expected_weight);
        // Hoeffding's exponent `2·margin² / variance`, in bits: 2.885 is just below `2 / ln 2`.
        let bits = margin * margin * 2_885 / 1_000 / variance.max(1);
        SecurityBits(bits.saturating_sub(stopping_bits).min(SecurityBits::MAX.0.into()) as u64)
    }
}

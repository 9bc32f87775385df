//! The reference hash rate, and the thresholds that the chain derives from it for each signer table.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ParseError;

/// Millionths of an attempt per second. Its text form is attempts per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct HashRate(pub u128);

impl HashRate {
    const SCALE: u128 = 1_000_000;

    pub fn from_work(work: u128, duration_ms: u64) -> Self {
        Self(work.saturating_mul(1_000 * Self::SCALE) / u128::from(duration_ms.max(1)))
    }

    /// Returns the attempts in `duration_ms`.
    pub fn compute_work(self, duration_ms: u64) -> u128 {
        self.0.saturating_mul(duration_ms.into()) / (1_000 * Self::SCALE)
    }

    pub fn from_attempts_per_second(rate: f64) -> Self {
        Self((rate * Self::SCALE as f64).round() as u128)
    }

    pub fn to_attempts_per_second(self) -> f64 {
        self.0 as f64 / Self::SCALE as f64
    }
}

impl fmt::Display for HashRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_attempts_per_second().fmt(formatter)
    }
}

impl FromStr for HashRate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let rate = text.parse::<f64>().ok().filter(|rate| (1.0..=1e24).contains(rate));
        rate.map(Self::from_attempts_per_second)
            .ok_or_else(|| ParseError::new("hash rate", format!("{text:?}, expected 1 to 1e24 attempts per second")))
    }
}

/// The shares are of the table's weight, in units of `1 / SCALE`, and may exceed 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableBounds {
    pub reference_hash_rate: HashRate,
    /// `attacker_share` for `α` of the reference hash rate, whatever the largest key has.
    pub mined_share: u32,
    /// `f`. The attacker exceeds it with a probability of at most the table's `signer_risk`.
    pub attacker_share: u32,
    /// Signers above this include over half of the honest hash rate, so that no other history can have as many.
    pub majority_share: u32,
}

impl TableBounds {
    pub const SCALE: u32 = 1_000_000;

    pub fn to_fraction(share: u32) -> f64 {
        f64::from(share) / f64::from(Self::SCALE)
    }

    /// Returns `1/3 + f`, above which a set of signers has an honest one in common with every certificate.
    pub fn get_intersection_share(&self) -> f64 {
        1.0 / 3.0 + Self::to_fraction(self.attacker_share)
    }

    /// Returns the share above which a commit certificate excludes a rival even if an earlier boundary may have one. Such a
    /// history may also have lowered the reference hash rate, so the result assumes at least `min_hash_rate`.
    pub fn compute_unique_share(&self, min_hash_rate: HashRate) -> f64 {
        let rate_share = (self.reference_hash_rate.0 as f64 / min_hash_rate.0 as f64).min(1.0);
        let attacker_share = Self::to_fraction(self.attacker_share) / rate_share;
        (1.0 / 3.0 + attacker_share).max(Self::to_fraction(self.majority_share) + 1.0 - rate_share)
    }
}

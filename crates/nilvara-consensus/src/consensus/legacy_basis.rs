//! The vote basis in the signing state of block version 3, in which each node had its own hash rates.

use borsh::BorshDeserialize;
use nilvara_types::HashRate;

use super::VoteBasis;
use crate::vote_bound::VoteRequirement;

pub(super) const LEGACY_BASIS_VERSION: u8 = 6;

#[derive(BorshDeserialize)]
pub(super) struct LegacyBasis {
    height: u64,
    decay_height: u64,
    _reference_hash_rate: f64,
    /// The rate of the stated risks, which the setting `consensus.reference_hash_rate` did not lower.
    unconfigured_hash_rate: f64,
    _configured_rate: Option<[f64; 2]>,
    requirement: VoteRequirement,
    _inclusion_history: (Vec<[u8; 12]>, u64, Option<(u64, u128)>),
    lowered_risks: Vec<(u64, f64)>,
    _first_unbounded_height: Option<u64>,
}

impl From<LegacyBasis> for VoteBasis {
    fn from(basis: LegacyBasis) -> Self {
        Self {
            height: basis.height,
            requirement: basis.requirement,
            hash_rate: HashRate::from_attempts_per_second(basis.unconfigured_hash_rate),
            rate_height: basis.decay_height,
            approval: None,
            lowered_risks: basis.lowered_risks,
        }
    }
}

//! The vote basis in the signing state of block version 3, in which each node had its own hash rates.

use borsh::BorshDeserialize;
use nilvara_types::HashRate;

use super::VoteBasis;
use crate::finality::vote_bound::VoteRequirement;

pub(super) const LEGACY_BASIS_VERSION: u8 = 6;

#[derive(BorshDeserialize)]
pub(super) struct LegacyBasis {
    height: u64,
    decay_height: u64,
    _threshold_hash_rate: f64,
    /// The rate of the stated risks, which the setting `consensus.reference_hash_rate` did not lower.
    unconfigured_hash_rate: f64,
    _configured_rate: Option<[f64; 2]>,
    requirement: VoteRequirement,
    _inclusion_history: (Vec<[f32; 3]>, u64, Option<(u64, u128)>),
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
            final_level: nilvara_types::FinalityLevel::DelayBound,
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::encode;

    use super::{super::attesting::split_vote_basis, *};

    #[test]
    fn the_basis_of_block_version_3_keeps_the_rate_of_its_risks_and_precedes_the_limits() {
        let inclusion_history = (vec![[1.0_f32; 3]], 2_u64, Some((3_u64, 4_u128)));
        let rates = (100.0_f64, 400.0_f64, Some([100.0_f64; 2]));
        let fields = (6_u8, [90_u64, 80], rates, 2_u8, inclusion_history, vec![(70_u64, 1e-20_f64)], Some(5_u64));
        let bytes = encode(&(fields, *b"limits"));
        let (Some(basis), b"limits") = split_vote_basis(&bytes) else { panic!("the basis does not decode") };
        assert_eq!((basis.hash_rate.to_attempts_per_second(), basis.rate_height), (400.0, 80));
        assert_eq!((basis.requirement, basis.lowered_risks), (VoteRequirement::HiddenAttacker, vec![(70, 1e-20)]));
    }
}

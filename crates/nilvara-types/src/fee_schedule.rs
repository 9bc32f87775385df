//! Rule P5: the `operation_fee` of each height.

use std::num::NonZeroU32;

use crate::{Amount, BlockBody, ChainOperation, ParameterChange};

/// Signers approve no higher fee, so that no price of the ledger saturates.
pub const MAX_OPERATION_FEE: Amount = 1 << 32;
/// One proposal multiplies or divides the fee in force by at most this factor.
const MAX_FEE_FACTOR: Amount = 10;
/// Accounts get at least one whole epoch of notice.
const ACTIVATION_EPOCH_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct FeeSchedule {
    pub previous_fee: Amount,
    pub fee: Amount,
    /// The first height with `fee`. 0 while no block has recorded a proposal of a fee.
    pub first_height: u64,
}

impl FeeSchedule {
    pub fn new(genesis_fee: Amount) -> Self {
        Self { previous_fee: genesis_fee, fee: genesis_fee, first_height: 0 }
    }

    pub fn has_proposal(&self) -> bool {
        self.first_height > 0
    }

    /// `height` must not be below that of the block with the last proposal.
    #[inline]
    pub fn get_fee(&self, height: u64) -> Amount {
        if height >= self.first_height { self.fee } else { self.previous_fee }
    }

    /// Returns the schedule after the block at `height` has recorded `fee`, which replaces a fee that is not in force yet.
    pub fn apply_proposal(&self, epoch_length: u64, height: u64, fee: Amount) -> Self {
        Self { previous_fee: self.get_fee(height), fee, first_height: compute_activation_height(epoch_length, height) }
    }
}

/// Returns the first height with the fee that the block at `height` records.
pub fn compute_activation_height(epoch_length: u64, height: u64) -> u64 {
    (height.saturating_sub(1) / epoch_length + ACTIVATION_EPOCH_COUNT).saturating_mul(epoch_length).saturating_add(1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeeChangeError {
    #[error("operation_fee is 0, which would disable the reserves and make spam free; expected at least 1")]
    Zero,
    #[error("operation_fee is {0}, at which prices could overflow; expected at most {MAX_OPERATION_FEE}")]
    Overflow(Amount),
    #[error("operation_fee is {fee}, expected within a factor of {MAX_FEE_FACTOR} of {current_fee}, which is in force")]
    Factor { fee: Amount, current_fee: Amount },
}

/// Checks whether a signer may approve `fee` while `current_fee` is in force.
pub fn check_fee_change(current_fee: Amount, fee: Amount) -> Result<(), FeeChangeError> {
    if fee == 0 {
        Err(FeeChangeError::Zero)
    } else if fee > MAX_OPERATION_FEE.max(current_fee) {
        Err(FeeChangeError::Overflow(fee))
    } else if fee > current_fee.max(1).saturating_mul(MAX_FEE_FACTOR) || fee < current_fee.div_ceil(MAX_FEE_FACTOR) {
        Err(FeeChangeError::Factor { fee, current_fee })
    } else {
        Ok(())
    }
}

/// The parameters of the ledger that a block records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeeChange {
    pub operation_fee: Option<Amount>,
    pub target_rate: Option<NonZeroU32>,
}

impl BlockBody {
    pub fn get_fee_change(&self) -> FeeChange {
        let change = self.operations.iter().find_map(|operation| match operation {
            ChainOperation::Parameters(certificate) => Some(certificate.proposal.change),
            _ => None,
        });
        let ParameterChange { operation_fee, target_rate, .. } = change.unwrap_or_default();
        FeeChange { operation_fee, target_rate }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fee_starts_after_the_next_whole_epoch_unless_a_proposal_replaces_it() {
        assert_eq!([1, 20, 21].map(|height| compute_activation_height(20, height)), [41, 41, 61]);
        let schedule = FeeSchedule::new(10).apply_proposal(20, 20, 30);
        assert_eq!([40, 41].map(|height| schedule.get_fee(height)), [10, 30]);
        assert_eq!([41, 61].map(|height| schedule.apply_proposal(20, 40, 5).get_fee(height)), [10, 5]);
        assert_eq!([80, 81].map(|height| schedule.apply_proposal(20, 41, 5).get_fee(height)), [30, 5]);
    }

    #[test]
    fn unsafe_fees_are_refused() {
        for (current_fee, fee) in [(10, 1), (10, 100), (0, 10), (u64::MAX, u64::MAX / 2)] {
            assert_eq!(check_fee_change(current_fee, fee), Ok(()));
        }
        for (current_fee, fee) in [(11, 1), (10, 101), (0, 11)] {
            assert_eq!(check_fee_change(current_fee, fee), Err(FeeChangeError::Factor { fee, current_fee }));
        }
        assert_eq!(check_fee_change(1, 0), Err(FeeChangeError::Zero));
        assert_eq!(check_fee_change(1 << 32, 1 << 33), Err(FeeChangeError::Overflow(1 << 33)));
    }
}

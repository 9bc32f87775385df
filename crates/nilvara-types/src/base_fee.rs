//! The base fee, which rises while use exceeds the target rate. See `journal/base-fee.md`.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Action, Amount, Batch, Content, Transaction};

/// In use units per second. Block validity depends on this value, so it must never change.
pub const DEFAULT_TARGET_RATE: NonZeroU32 = NonZeroU32::new(20_000).expect("the rate is not zero");
/// Signers approve no lower rate, at which ordinary payments would be priced out.
pub const MIN_APPROVED_TARGET_RATE: u32 = 100;
/// The base fee never exceeds this multiple of `operation_fee`.
pub const MAX_BASE_FEE_FACTOR: Amount = 1 << MAX_DOUBLING_COUNT;
/// Clients sign this multiple of `operation_fee` as their maximum. Without a cap, a spammer could drain their balances.
pub const DEFAULT_MAX_FEE_FACTOR: Amount = 1_024;

const MAX_DOUBLING_COUNT: u64 = 16;
/// The first such excess is free, and each further one doubles the base fee. It exceeds the time by which leaders can hold the
/// ledger time back.
const DOUBLING_NS: u64 = 20_000_000_000;
/// Leaders keep the excess at this, where the base fee is 371 times its floor. After one more block of [`MIN_BLOCK_USE_UNITS`], the
/// default maximum still covers twice the fee, which is the mempool's largest margin.
const LEADER_EXCESS_NS: u64 = 189_000_000_000;
/// Any transaction fits.
const MIN_BLOCK_USE_UNITS: u64 = 1_024;
/// A transaction counts as one use unit per this many bytes, if that exceeds its operations.
const BYTES_PER_USE_UNIT: usize = 256;

/// By how much use has recently exceeded the target rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    /// The time that the excess would take at the target rate. In this unit, a new rate does not move the fee.
    excess_ns: u64,
    /// The ledger time of the last block.
    time_ms: u64,
}

impl Demand {
    /// Returns the demand after a block with `unit_count` use units at the ledger time `time_ms`.
    pub fn add_block(self, target_rate: NonZeroU32, unit_count: u64, time_ms: u64) -> Self {
        // Use is added first, or the block of a long interval would count as a burst.
        let used_ns = unit_count.saturating_mul(1_000_000_000) / u64::from(target_rate.get());
        let elapsed_ns = time_ms.saturating_sub(self.time_ms).saturating_mul(1_000_000);
        let excess_ns = self.excess_ns.saturating_add(used_ns).saturating_sub(elapsed_ns);
        Self { excess_ns: excess_ns.min((MAX_DOUBLING_COUNT + 1) * DOUBLING_NS), time_ms }
    }

    /// Returns how many use units a leader gives a block at `time_ms`. At a fee that would price out clients with the default
    /// maximum, payers share the target rate instead. This is local policy.
    pub fn compute_use_budget(self, target_rate: NonZeroU32, time_ms: u64) -> u64 {
        let elapsed_ns = time_ms.saturating_sub(self.time_ms).saturating_mul(1_000_000);
        let count_units = |duration_ns: u64| (duration_ns / 1_000).saturating_mul(target_rate.get().into()) / 1_000_000;
        match LEADER_EXCESS_NS.saturating_add(elapsed_ns).checked_sub(self.excess_ns) {
            Some(free_ns) => count_units(free_ns).max(MIN_BLOCK_USE_UNITS),
            None => count_units(elapsed_ns / 2),
        }
    }

    /// Returns the price of one fee unit in the next block. It is linear within a doubling.
    pub fn compute_base_fee(self, operation_fee: Amount) -> Amount {
        let priced_ns = self.excess_ns.saturating_sub(DOUBLING_NS);
        let doubled_fee = u128::from(operation_fee) << (priced_ns / DOUBLING_NS);
        let base_fee = doubled_fee + doubled_fee * u128::from(priced_ns % DOUBLING_NS) / u128::from(DOUBLING_NS);
        base_fee.try_into().unwrap_or(Amount::MAX)
    }
}

/// Returns the limit on the use units of one block. The parent fixes a block's price, so a larger block would buy too much at the
/// old one.
pub fn compute_max_use_units(target_rate: NonZeroU32, block_interval_ms: u64) -> u64 {
    let duration_ms = block_interval_ms.saturating_mul(2).max(DOUBLING_NS / 2_000_000);
    (duration_ms.saturating_mul(target_rate.get().into()) / 1_000).max(MIN_BLOCK_USE_UNITS)
}

impl Batch {
    /// Returns whether the batch only ends other attempts.
    pub fn is_cancellation(&self) -> bool {
        self.payments.iter().all(|payment| matches!(payment.action, Action::Cancel | Action::Close))
    }

    /// Returns the `fee` that a client signs. A cancellation must be valid whenever the attempt that it ends is.
    pub fn compute_max_fee(&self, operation_fee: Amount, max_fee_factor: Amount, signature_count: usize) -> Amount {
        let factor = if self.is_cancellation() { MAX_BASE_FEE_FACTOR } else { max_fee_factor };
        operation_fee.saturating_mul(factor).saturating_mul(self.count_fee_units(signature_count))
    }
}

impl Transaction {
    /// Returns the multiple of the base fee that [`Self::fee`] must cover.
    #[inline]
    pub fn count_fee_units(&self) -> u64 {
        match self.content() {
            Content::Plain(plain) => {
                plain.body.count_fee_units(plain.approvals().map_or(1, |list| list.sender.0.len()))
            }
            Content::Batch(signed) => signed.batch.count_fee_units(signed.count_signatures()),
        }
    }

    /// Returns what the transaction adds to the [`Demand`].
    #[inline]
    pub fn count_use_units(&self) -> u64 {
        self.count_operations().max(self.encoded_length() / BYTES_PER_USE_UNIT) as u64
    }

    /// Returns what a block with `base_fee` burns: the price for a batch, and the whole signed fee for a plain transaction.
    #[inline]
    pub fn compute_charge(&self, base_fee: Amount) -> Amount {
        match self.content() {
            Content::Plain(_) => self.fee(),
            Content::Batch(_) => base_fee.saturating_mul(self.count_fee_units()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_blocks(demand: Demand, rate: u64, interval_ms: u64, seconds: u64) -> Demand {
        (0..seconds * 1_000 / interval_ms).fold(demand, |demand, _| {
            demand.add_block(DEFAULT_TARGET_RATE, rate * interval_ms / 1_000, demand.time_ms + interval_ms)
        })
    }

    #[test]
    fn the_fee_depends_on_use_and_time_but_not_on_the_number_of_blocks() {
        for interval_ms in [250, 1_000, 10_000] {
            let compute_fee =
                |rate, seconds| add_blocks(Demand::default(), rate, interval_ms, seconds).compute_base_fee(10);
            assert_eq!([compute_fee(20_000, 600), compute_fee(30_000, 40)], [10, 10]);
            assert_eq!([30, 40, 50, 60].map(|seconds| compute_fee(40_000, seconds)), [15, 20, 30, 40]);
        }
    }

    #[test]
    fn the_fee_has_a_ceiling_and_halves_every_20_idle_seconds() {
        let peak = add_blocks(Demand::default(), 420_000, 250, 600);
        let fees = [0, 20, 300, 320].map(|seconds| add_blocks(peak, 0, 250, seconds).compute_base_fee(10));
        assert_eq!(fees, [10 * MAX_BASE_FEE_FACTOR, 5 * MAX_BASE_FEE_FACTOR, 20, 10]);
        assert_eq!(peak.add_block(NonZeroU32::MIN, u64::MAX, 0).compute_base_fee(Amount::MAX), Amount::MAX);
    }

    #[test]
    fn holding_the_time_back_at_the_target_rate_does_not_raise_the_fee() {
        let held = (0..16).fold(Demand::default(), |demand, _| demand.add_block(DEFAULT_TARGET_RATE, 20_000, 0));
        assert_eq!(held.compute_base_fee(10), 10);
    }
}

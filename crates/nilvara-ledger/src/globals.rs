//! The values of the state that belong to no account. They are one record.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Amount, DEFAULT_TARGET_RATE, Demand, FeeChange, FeeSchedule, Genesis};

use crate::{instructions::InstructionCounts, pricing::RowCounts};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Globals {
    pub counts: RowCounts,
    /// The sum of the native balances.
    pub native_supply: Amount,
    /// `U`: the height of the last block before version 4. `None` until the branch has a block of that version.
    pub last_legacy_height: Option<u64>,
    /// `None` until a block has recorded a proposal of a fee.
    fee_schedule: Option<FeeSchedule>,
    /// `None` until a block has recorded one.
    target_rate: Option<NonZeroU32>,
    pub demand: Demand,
    /// The indexes of the entries in the [queue of retention records](crate::retention).
    pub retention_queue: (u64, u64),
    pub instructions: InstructionCounts,
}

impl Globals {
    /// Returns whether `reward_count` rewards can be added to the native supply.
    pub fn has_supply_for(&self, reward: Amount, reward_count: usize) -> bool {
        reward.checked_mul(reward_count as u64).and_then(|total| total.checked_add(self.native_supply)).is_some()
    }

    #[inline]
    pub fn get_fee_schedule(&self, genesis: &Genesis) -> FeeSchedule {
        self.fee_schedule.unwrap_or(FeeSchedule::new(genesis.operation_fee))
    }

    pub fn get_target_rate(&self, genesis: &Genesis) -> NonZeroU32 {
        self.target_rate.or(genesis.target_rate).unwrap_or(DEFAULT_TARGET_RATE)
    }

    /// Returns the demand after a child block with `unit_count` use units and the ledger time `time_ms`.
    pub fn compute_next_demand(&self, genesis: &Genesis, unit_count: u64, time_ms: u64) -> Demand {
        self.demand.add_block(self.get_target_rate(genesis), unit_count, time_ms)
    }

    pub fn record_fee_change(&mut self, genesis: &Genesis, height: u64, change: FeeChange) {
        if let Some(fee) = change.operation_fee {
            self.fee_schedule =
                Some(self.get_fee_schedule(genesis).apply_proposal(genesis.parameters.epoch_length, height, fee));
        }
        self.target_rate = change.target_rate.or(self.target_rate);
    }
}

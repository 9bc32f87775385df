//! The values of the state that belong to no account. They are one record.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Amount, FeeSchedule, Genesis};

use crate::pricing::RowCounts;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Globals {
    pub counts: RowCounts,
    /// The sum of the native balances.
    pub native_supply: Amount,
    /// `U`: the height of the last block before version 4. `None` until the branch has a block of that version.
    pub last_legacy_height: Option<u64>,
    /// `None` until a block has recorded a proposal of a fee.
    fee_schedule: Option<FeeSchedule>,
    /// The indexes of the entries in the [queue of retention records](crate::retention).
    pub retention_queue: (u64, u64),
}

impl Globals {
    #[inline]
    pub fn get_fee_schedule(&self, genesis: &Genesis) -> FeeSchedule {
        self.fee_schedule.unwrap_or(FeeSchedule::new(genesis.operation_fee))
    }

    pub fn record_proposed_fee(&mut self, genesis: &Genesis, height: u64, fee: Amount) {
        self.fee_schedule =
            Some(self.get_fee_schedule(genesis).apply_proposal(genesis.parameters.epoch_length, height, fee));
    }
}

//! The [`FeeSchedule`] as three consecutive cells, which exist once a block has recorded a proposal of a fee.
//!
//! The state root commits to them, so execution, replay, sync and a snapshot all yield the same fee. They are in no pool and use
//! no prepaid cell.

use std::ops::Range;

use nilvara_types::{Amount, FeeSchedule, Genesis};

use crate::{
    cell::Cell,
    state::DeltaWriter,
    tables::{CellIndex, CellKey, Field, Tables},
};

/// The numbers of the schedule's [`Field::Attribute`] cells, which belong to the first account.
pub const FEE_ATTRIBUTES: Range<u16> = 21..24;

fn list_fee_keys() -> impl Iterator<Item = CellKey> {
    FEE_ATTRIBUTES.map(|number| CellKey { account: 0, field: Field::Attribute(number) })
}

impl Tables {
    pub fn has_complete_fee_schedule(&self) -> bool {
        self.fee_cell.is_none_or(|first_cell| {
            self.cells.iter_from(first_cell as usize).take(FEE_ATTRIBUTES.len()).map(Cell::get_key).eq(list_fee_keys())
        })
    }

    /// `get_value` reads a cell in the final state or at the tip. A tentative cell has a final value of 0.
    #[inline]
    fn read_fee_schedule(&self, genesis: &Genesis, get_value: impl Fn(CellIndex) -> u64) -> FeeSchedule {
        let read_cells = |first_cell: CellIndex| {
            let [previous_fee, fee, first_height] = [0, 1, 2].map(|offset| get_value(first_cell + offset));
            FeeSchedule { previous_fee, fee, first_height }
        };
        let schedule = self.fee_cell.map(read_cells).filter(FeeSchedule::has_proposal);
        schedule.unwrap_or(FeeSchedule::new(genesis.operation_fee))
    }

    #[inline]
    pub fn get_final_fee_schedule(&self, genesis: &Genesis) -> FeeSchedule {
        self.read_fee_schedule(genesis, |cell| self.cells[cell].final_value)
    }

    /// Returns the fee in the children of the final block.
    #[inline]
    pub fn get_operation_fee(&self, genesis: &Genesis) -> Amount {
        self.get_final_fee_schedule(genesis).get_fee(self.final_height + 1)
    }
}

impl DeltaWriter<'_> {
    pub fn get_fee_schedule(&self, genesis: &Genesis) -> FeeSchedule {
        self.tables().read_fee_schedule(genesis, |cell| self.get_cell_value(cell))
    }

    /// Does nothing in a ledger without accounts, in which nobody can pay a fee.
    pub fn record_proposed_fee(&mut self, genesis: &Genesis, height: u64, fee: Amount) {
        if self.tables().count_rows().accounts == 0 {
            return;
        }
        let FeeSchedule { previous_fee, fee, first_height } =
            self.get_fee_schedule(genesis).apply_proposal(genesis.parameters.epoch_length, height, fee);
        let first_cell = self.tables().fee_cell.unwrap_or_else(|| self.create_free_cells(list_fee_keys()));
        for (cell, value) in (first_cell..).zip([previous_fee, fee, first_height]) {
            self.record_difference(cell, value.wrapping_sub(self.get_cell_value(cell)));
        }
    }
}

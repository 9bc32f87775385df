//! The final state, which all threads read.

use std::sync::Arc;

use nilvara_state::{Key, Record, RecordCache, RecordView};
use nilvara_types::{Amount, FeeSchedule, Genesis};

use crate::{globals::Globals, recent_outcomes::RecentOutcomes, records::StateReader, state::Tip};

/// The records change only under the write lock of the shared instance, together with its `final_height`.
#[derive(Clone)]
pub struct Tables {
    pub records: Arc<RecordCache>,
    pub globals: Globals,
    pub final_height: u64,
    pub final_time_ms: u64,
    pub final_version: u8,
    pub recent_outcomes: Arc<RecentOutcomes>,
}

impl Tables {
    /// Returns the state at `tip`, or else the final one.
    #[inline]
    pub fn view_state<'a>(&'a self, tip: Option<&'a Tip>) -> StateView<'a> {
        StateView { tables: self, tip }
    }

    #[inline]
    pub fn get_final_fee_schedule(&self, genesis: &Genesis) -> FeeSchedule {
        self.globals.get_fee_schedule(genesis)
    }

    /// Returns the fee in the children of the final block.
    #[inline]
    pub fn get_operation_fee(&self, genesis: &Genesis) -> Amount {
        self.get_final_fee_schedule(genesis).get_fee(self.final_height + 1)
    }

    #[inline]
    pub fn get_base_fee(&self, genesis: &Genesis) -> Amount {
        self.globals.demand.compute_base_fee(self.get_operation_fee(genesis))
    }
}

impl StateReader for Tables {
    #[inline]
    fn read_record(&self, key: &Key) -> Record {
        self.records.read_record(key)
    }
}

#[derive(Clone, Copy)]
pub struct StateView<'a> {
    tables: &'a Tables,
    tip: Option<&'a Tip>,
}

impl StateReader for StateView<'_> {
    #[inline]
    fn read_record(&self, key: &Key) -> Record {
        let tip_record = self.tip.and_then(|tip| tip.overlay.find_record(key));
        tip_record.map_or_else(|| self.tables.read_record(key), RecordView::to_record)
    }
}

//! Rule T: the ledger time.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct LedgerTime {
    pub time_ms: u64,
}

impl LedgerTime {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms }
    }

    pub fn add_block(&mut self, vote_time_ms: u64) {
        self.time_ms = self.time_ms.max(vote_time_ms);
    }
}

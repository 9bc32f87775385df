//! The fields of a block on which the execution of its payload depends.

use std::ops::RangeInclusive;

use nilvara_types::{BLOCK_VERSION, Block, FeeChange, Hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockContext {
    pub parent: Hash,
    pub height: u64,
    pub version: u8,
    /// From version 4, the ledger time.
    pub timestamp_ms: u64,
    pub fee_change: FeeChange,
}

impl BlockContext {
    /// Returns the context of a block of [`BLOCK_VERSION`].
    pub fn new(parent: Hash, height: u64, timestamp_ms: u64) -> Self {
        Self { parent, height, version: BLOCK_VERSION, timestamp_ms, fee_change: FeeChange::default() }
    }

    pub fn from_block(block: &Block) -> Self {
        let header = block.header();
        Self {
            parent: header.parent,
            height: header.height,
            version: header.version,
            timestamp_ms: header.timestamp_ms,
            fee_change: block.body().get_fee_change(),
        }
    }
}

/// A block's ledger time. Records which other times would give the same results, so that a leader can execute a payload
/// before it knows the time of its block.
pub struct LedgerClock {
    time_ms: u64,
    earliest_ms: u64,
    latest_ms: u64,
}

impl LedgerClock {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms, earliest_ms: 0, latest_ms: u64::MAX }
    }

    pub fn is_past(&mut self, deadline_ms: u64) -> bool {
        if self.time_ms > deadline_ms {
            self.earliest_ms = self.earliest_ms.max(deadline_ms + 1);
        } else {
            self.latest_ms = self.latest_ms.min(deadline_ms);
        }
        self.time_ms > deadline_ms
    }

    pub fn read_exact_time(&mut self) -> u64 {
        (self.earliest_ms, self.latest_ms) = (self.time_ms, self.time_ms);
        self.time_ms
    }

    pub fn get_equivalent_times(&self) -> RangeInclusive<u64> {
        self.earliest_ms..=self.latest_ms
    }
}

//! The base fee of docs/ledger.md.

use std::num::NonZeroU32;

use crate::history::{Block, Transaction};

const DOUBLING_NS: u128 = 20_000_000_000;

pub struct Demand {
    target_rate: u32,
    excess_ns: u128,
    time_ms: u64,
}

impl Demand {
    pub fn new(target_rate: Option<NonZeroU32>) -> Self {
        Self { target_rate: target_rate.map_or(20_000, NonZeroU32::get), excess_ns: 0, time_ms: 0 }
    }

    pub fn compute_base_fee(&self, operation_fee: u64) -> u64 {
        let priced_ns = self.excess_ns.saturating_sub(DOUBLING_NS);
        let scaled_fee =
            (u128::from(operation_fee) << (priced_ns / DOUBLING_NS)) * (DOUBLING_NS + priced_ns % DOUBLING_NS);
        (scaled_fee / DOUBLING_NS).try_into().unwrap_or(u64::MAX)
    }

    pub fn add_block<'a>(&mut self, block: &Block, transactions: impl Iterator<Item = &'a Transaction>) {
        let count_units = |transaction: &Transaction| {
            u128::from((transaction.byte_count / 256).max(transaction.operation_count.into()))
        };
        let used_ns = transactions.map(count_units).sum::<u128>() * 1_000_000_000 / u128::from(self.target_rate);
        let elapsed_ns = u128::from(block.timestamp_ms.saturating_sub(self.time_ms)) * 1_000_000;
        self.excess_ns = (self.excess_ns + used_ns).saturating_sub(elapsed_ns).min(17 * DOUBLING_NS);
        self.time_ms = block.timestamp_ms;
        self.target_rate = block.target_rate.map_or(self.target_rate, NonZeroU32::get);
    }
}

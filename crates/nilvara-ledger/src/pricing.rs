//! The price of new state and of bytes, and the limits of one block. See `journal/state-reserve.md`.
//!
//! State is measured in *units* that take up to about 80 bytes of memory.

use nilvara_types::{Amount, Content, Genesis, MAX_OPERATIONS, PAYLOAD_BYTES_PER_OPERATION, Transaction};

use crate::{
    capacity::{Capacity, Pool},
    execution::RULES_VERSION,
    tables::{CellKey, Field, RowCounts, Tables},
};

/// An account with its first [`PREPAID_CELL_COUNT`] cells. Each further cell is one unit.
pub const ACCOUNT_UNITS: u64 = 4;
pub const RETENTION_UNITS: u64 = 4;
pub const PREPAID_CELL_COUNT: usize = 8;
/// The reserve for one unit in an empty ledger, in operation fees.
const BASE_PRICE_FEES: u64 = 100;
/// A currency costs as much as this many units, including its row, doubled for every [`DOUBLING_CURRENCY_COUNT`] that exist.
const CURRENCY_PRICE_UNITS: u64 = 256;
const DOUBLING_CURRENCY_COUNT: u64 = 2_048;
const GROWTH_UNITS_PER_MILLISECOND: u64 = 16;
/// Exceeds the growth of any one transaction.
const MIN_BLOCK_GROWTH_UNITS: u64 = 4_096;
/// A block has at most one payment per this many of `max_payload_bytes`, which bounds the memory of the window.
const PAYLOAD_BYTES_PER_PAYMENT: u64 = 256;
/// Bounds the bytes that a transaction has besides its transfers and its signatures after the first.
const UNPRICED_BYTE_COUNT: usize = 208;
/// Each started multiple of this many further bytes costs one operation fee. A further signature has this length.
const BYTES_PER_FEE: usize = 96;

/// Returns the part of the price of the transaction's bytes that its fee does not pay, and that its sender's reserve gains.
#[inline]
pub fn compute_byte_reserve(operation_fee: Amount, transaction: &Transaction) -> Amount {
    let fee_count = transaction.encoded_length().saturating_sub(UNPRICED_BYTE_COUNT).div_ceil(BYTES_PER_FEE);
    operation_fee.saturating_mul(fee_count as u64).saturating_sub(transaction.fee())
}

pub fn compute_minimum_fee(operation_fee: Amount, transaction: &Transaction) -> u128 {
    let unit_count = match transaction.content() {
        Content::Plain(plain) => plain.body.count_fee_units(plain.approvals().map_or(1, |list| list.sender.0.len())),
        Content::Batch(signed) => signed.batch.count_fee_units(signed.count_signatures()),
    };
    u128::from(operation_fee) * u128::from(unit_count)
}

pub fn compute_max_payment_count(genesis: &Genesis) -> u64 {
    (genesis.parameters.max_payload_bytes / PAYLOAD_BYTES_PER_PAYMENT).max(MAX_OPERATIONS as u64)
}

pub fn compute_max_growth_units(genesis: &Genesis) -> u64 {
    genesis.parameters.block_interval_ms.saturating_mul(GROWTH_UNITS_PER_MILLISECOND).max(MIN_BLOCK_GROWTH_UNITS)
}

pub fn compute_max_operation_count(genesis: &Genesis) -> u64 {
    (genesis.parameters.max_payload_bytes / PAYLOAD_BYTES_PER_OPERATION).max(MAX_OPERATIONS as u64)
}

fn compute_price(operation_fee: Amount, unit_count: u64, doubling_count: u64) -> Amount {
    operation_fee.saturating_mul((BASE_PRICE_FEES * unit_count) << doubling_count)
}

/// The use of one pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PoolUsage {
    pub row_count: u64,
    pub capacity: u64,
    /// What one more row adds to its sender's reserve, in minor units of the native asset. `None` if the pool is full.
    pub price: Option<Amount>,
    /// Whether three quarters are used. Rewards then create no account.
    pub is_nearly_full: bool,
}

/// The prices in the children of the final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatePrices {
    pub accounts: PoolUsage,
    /// Lanes and signing policies.
    pub sender_cells: PoolUsage,
    pub balances: PoolUsage,
    pub currency: Amount,
}

impl StatePrices {
    /// Returns the used share of the fullest pool, for monitoring.
    pub fn compute_usage_ratio(&self) -> f64 {
        let pools = [self.accounts, self.balances, self.sender_cells];
        pools.iter().map(|pool| pool.row_count as f64 / pool.capacity as f64).fold(0.0, f64::max)
    }
}

/// The prices in the children of a block whose state has `counts`.
#[derive(Clone, Copy)]
pub struct PriceSchedule {
    pub operation_fee: Amount,
    pub capacity: Capacity,
    pub counts: RowCounts,
}

impl PriceSchedule {
    #[inline]
    pub fn from_final_state(genesis: &Genesis, tables: &Tables) -> Self {
        let mut capacity = Capacity::from_state(genesis, tables, |cell| tables.cells[cell].final_value);
        // The first block of `RULES_VERSION` raises the capacity, so no pool is permanently full before it.
        if tables.final_version < RULES_VERSION {
            capacity = capacity.max(Capacity::from_counts(tables.final_counts.pools));
        }
        Self { operation_fee: tables.get_operation_fee(genesis), capacity, counts: tables.final_counts }
    }

    /// Returns `None` if `pool` is full.
    pub fn compute_row_price(&self, pool: Pool) -> Option<Amount> {
        let unit_count = if pool == Pool::Accounts { ACCOUNT_UNITS } else { 1 };
        Some(compute_price(self.operation_fee, unit_count, self.capacity.count_doublings(pool, self.counts.pools)?))
    }

    fn compute_currency_price(&self) -> Amount {
        compute_price(self.operation_fee, CURRENCY_PRICE_UNITS, self.counts.currencies as u64 / DOUBLING_CURRENCY_COUNT)
    }

    /// Returns the reserve for the rows between `start` and `end`, or `None` if they exceed the capacity of a pool.
    pub fn compute_reserve(&self, start: RowCounts, end: RowCounts) -> Option<Amount> {
        let mut reserve = self.compute_currency_price().saturating_mul((end.currencies - start.currencies) as u64);
        for pool in Pool::ALL.into_iter().filter(|&pool| end.pools[pool] > start.pools[pool]) {
            let is_within_capacity = u64::from(end.pools[pool]) <= self.capacity.get_limit(pool);
            let price = self.compute_row_price(pool).filter(|_| is_within_capacity)?;
            reserve = reserve.saturating_add(price.saturating_mul((end.pools[pool] - start.pools[pool]).into()));
        }
        Some(reserve)
    }

    pub fn to_prices(self) -> StatePrices {
        let [accounts, sender_cells, balances] =
            [Pool::Accounts, Pool::SenderCells, Pool::Balances].map(|pool| PoolUsage {
                row_count: self.counts.pools[pool].into(),
                capacity: self.capacity.get_limit(pool),
                price: self.compute_row_price(pool),
                is_nearly_full: self.capacity.is_nearly_full(pool, self.counts.pools),
            });
        StatePrices { accounts, sender_cells, balances, currency: self.compute_currency_price() }
    }
}

/// What the inclusion of a transaction adds to its sender's reserve, according to the final state.
#[derive(Clone, Copy)]
pub struct InclusionPrice {
    reserve: Amount,
    byte_reserve: Amount,
    /// `None` if the pool of the transaction's lane is full.
    lane_price: Option<Amount>,
    /// How many lanes the sender can open without a reserve.
    prepaid_count: usize,
}

impl InclusionPrice {
    /// `lane` is the cell of the transaction's lane, which need not exist.
    #[inline]
    pub fn new(genesis: &Genesis, tables: &Tables, lane: CellKey, byte_reserve: Amount) -> Self {
        Self {
            reserve: tables.get_final_cell_value(CellKey { field: Field::RESERVE, ..lane }),
            byte_reserve,
            lane_price: PriceSchedule::from_final_state(genesis, tables).compute_row_price(Pool::from_cell(lane)),
            prepaid_count: tables.count_unused_prepaid_cells(lane.account, tables.final_counts),
        }
    }

    /// Returns the native balance that must remain after the sender has opened `lane_count` lanes, and after its other
    /// transactions have added `pending_byte_reserve`. Returns `None` if it cannot open the last of those lanes.
    pub fn compute_required_balance(&self, lane_count: usize, pending_byte_reserve: u128) -> Option<u128> {
        let lane_reserve = match lane_count.saturating_sub(self.prepaid_count) {
            0 if self.byte_reserve == 0 => return Some(0),
            0 => 0,
            priced_count => priced_count as u128 * u128::from(self.lane_price?),
        };
        Some(u128::from(self.reserve) + lane_reserve + u128::from(self.byte_reserve) + pending_byte_reserve)
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::DEFAULT_ACCOUNT_CAPACITY;

    use super::*;

    /// Pins the table in `docs/ledger.md`.
    #[test]
    fn no_balance_buys_more_than_the_capacity() {
        let count_affordable_thousands = |pool, major_units: u64| {
            let (mut balance, capacity) = (major_units * 1_000_000, Capacity(DEFAULT_ACCOUNT_CAPACITY.into()));
            let mut schedule = PriceSchedule { operation_fee: 10, capacity, counts: RowCounts::default() };
            while let Some(remainder) =
                schedule.compute_row_price(pool).and_then(|price| balance.checked_sub(250 * price))
            {
                balance = remainder;
                schedule.counts.pools[pool] += 250;
            }
            schedule.counts.pools[pool] / 1_000
        };
        let results = [102, 10_000, 1_000_000, u64::MAX / 1_000_000].map(|balance| {
            [Pool::Accounts, Pool::SenderCells, Pool::Balances].map(|pool| count_affordable_thousands(pool, balance))
        });
        assert_eq!(results, [[25, 102, 102], [1_172, 4_691, 2_437], [1_404, 5_618, 2_871], [1_500, 6_000, 3_000]]);
    }
}

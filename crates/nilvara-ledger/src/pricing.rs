//! The reserve that new state costs, and the limits of one block. See `journal/state-reserve.md`.
//!
//! State is measured in *units* that take up to about 80 bytes of memory.

use nilvara_types::{Amount, Genesis, MAX_OPERATIONS, Transaction};

use crate::tables::{AccountIndex, CellKey, Field, RowCounts, Tables};

/// An account with its first [`PREPAID_CELL_COUNT`] cells. Each further cell is one unit.
pub const ACCOUNT_UNITS: u64 = 4;
pub const PREPAID_CELL_COUNT: usize = 8;
/// The reserve for one unit in an empty ledger, in operation fees.
const BASE_PRICE_FEES: u64 = 100;
/// The price doubles with this many units, so the size of the state is logarithmic in the funds spent on it.
const DOUBLING_UNITS: u64 = 1 << 22;
/// A currency costs as much as this many units, including its row, doubled for every [`DOUBLING_CURRENCY_COUNT`] that exist.
const CURRENCY_PRICE_UNITS: u64 = 256;
const DOUBLING_CURRENCY_COUNT: u64 = 2_048;
/// Nobody holds a reserve for the account that a vote reward creates, so rewards create none in a larger state.
const MAX_REWARD_GROWTH_UNITS: u64 = 4 * DOUBLING_UNITS;
const GROWTH_UNITS_PER_MILLISECOND: u64 = 16;
/// Exceeds the growth of any one transaction.
const MIN_BLOCK_GROWTH_UNITS: u64 = 4_096;
/// A no-op has one encoded byte but takes as much memory as a transfer, so bytes alone do not bound a block's memory.
const PAYLOAD_BYTES_PER_OPERATION: u64 = 32;

pub fn compute_minimum_fee(genesis: &Genesis, transaction: &Transaction) -> u128 {
    let signature_count = transaction.approvals().map_or(1, |approvals| approvals.sender.0.len());
    u128::from(genesis.operation_fee) * u128::from(transaction.body().count_fee_units(signature_count))
}

pub fn compute_max_growth_units(genesis: &Genesis) -> u64 {
    genesis.parameters.block_interval_ms.saturating_mul(GROWTH_UNITS_PER_MILLISECOND).max(MIN_BLOCK_GROWTH_UNITS)
}

pub fn compute_max_operation_count(genesis: &Genesis) -> u64 {
    (genesis.parameters.max_payload_bytes / PAYLOAD_BYTES_PER_OPERATION).max(MAX_OPERATIONS as u64)
}

pub fn can_reward_create_account(counts: RowCounts) -> bool {
    count_state_units(counts) < MAX_REWARD_GROWTH_UNITS
}

/// Includes the prepaid cells.
fn count_state_units(counts: RowCounts) -> u64 {
    ACCOUNT_UNITS * counts.accounts as u64 + counts.cells as u64
}

fn double_repeatedly(price: Amount, doubling_count: u64) -> Amount {
    price.saturating_mul(2_u64.saturating_pow(doubling_count as u32))
}

fn compute_unit_price(genesis: &Genesis, counts: RowCounts) -> Amount {
    double_repeatedly(genesis.operation_fee.saturating_mul(BASE_PRICE_FEES), count_state_units(counts) / DOUBLING_UNITS)
}

/// What a transaction adds to its sender's reserve, in minor units of the native asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatePrices {
    /// A balance or a lane beyond an account's first eight. The price of one unit.
    pub cell: Amount,
    pub account: Amount,
    pub currency: Amount,
}

impl StatePrices {
    /// Returns the prices in the children of a block whose state has `counts`.
    pub(crate) fn new(genesis: &Genesis, counts: RowCounts) -> Self {
        let cell = compute_unit_price(genesis, counts);
        let currency = double_repeatedly(
            cell.saturating_mul(CURRENCY_PRICE_UNITS),
            counts.currencies as u64 / DOUBLING_CURRENCY_COUNT,
        );
        Self { cell, account: cell.saturating_mul(ACCOUNT_UNITS), currency }
    }

    /// Returns the reserve for `growth_units`, which include [`ACCOUNT_UNITS`] for each of `currency_count` currencies.
    pub(crate) fn compute_reserve(&self, growth_units: u64, currency_count: u64) -> Amount {
        let surcharge = (self.currency - self.account).saturating_mul(currency_count);
        self.cell.saturating_mul(growth_units).saturating_add(surcharge)
    }
}

/// What opening lanes costs one sender, according to the final state.
#[derive(Clone, Copy)]
pub struct LanePrice {
    reserve: Amount,
    cell_price: Amount,
    prepaid_count: usize,
}

impl LanePrice {
    pub fn new(genesis: &Genesis, tables: &Tables, account: AccountIndex) -> Self {
        Self {
            reserve: tables.get_final_cell_value(CellKey { account, field: Field::RESERVE }),
            cell_price: compute_unit_price(genesis, tables.final_counts),
            prepaid_count: tables.count_unused_prepaid_cells(account, tables.final_counts),
        }
    }

    /// Returns the native balance that must remain after the sender has opened `lane_count` lanes.
    pub fn compute_required_balance(&self, lane_count: usize) -> u128 {
        match lane_count.saturating_sub(self.prepaid_count) {
            0 => 0,
            priced_count => u128::from(self.reserve) + priced_count as u128 * u128::from(self.cell_price),
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    /// Pins the table in `docs/ledger.md`.
    #[test]
    fn state_grows_with_the_logarithm_of_the_reserves() {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let count_affordable_thousands = |major_units: u64| {
            let (mut balance, mut counts) = (major_units * 1_000_000, RowCounts::default());
            while let Some(remainder) = balance.checked_sub(1_000 * StatePrices::new(&genesis, counts).account) {
                (balance, counts.accounts, counts.cells) = (remainder, counts.accounts + 1_000, counts.cells + 1_000);
            }
            (counts.accounts / 1_000, can_reward_create_account(counts))
        };
        let results = [102, 1_000_000, 1_000_000_000].map(count_affordable_thousands);
        assert_eq!(results, [(25, true), (6_852, false), (15_214, false)]);
    }
}

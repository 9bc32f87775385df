//! The price of new state and of bytes, and the limits of one block. See `journal/state-reserve.md`.
//!
//! State is measured in *units*. No kind of it has a capacity: its price rises in proportion to its count.

use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Amount, Genesis, MAX_OPERATIONS, PAYLOAD_BYTES_PER_OPERATION, Transaction};

use crate::{
    account::{Account, Field},
    execution::BATCH_RULES_VERSION,
    legacy::Capacity,
    tables::Tables,
};

/// An account with its first eight cells. Each further cell is one unit.
pub const ACCOUNT_UNITS: u64 = 4;
pub const RETENTION_UNITS: u64 = 4;
/// The reserve for one unit in an empty ledger, in operation fees.
const BASE_PRICE_FEES: u64 = 100;
/// A currency costs as much as this many units.
const CURRENCY_PRICE_UNITS: u64 = 256;
/// From this many accounts on, the rewards of a block create at most one, because nobody holds a reserve for it.
pub const FREE_REWARD_ACCOUNT_COUNT: u64 = 1_125_000;
/// The reserve for an open instruction rises by that of an account with each this many, because nodes keep them in memory.
const INSTRUCTION_PRICE_STEP: u64 = 1_000_000;
const GROWTH_UNITS_PER_MILLISECOND: u64 = 16;
/// Exceeds the growth of any one transaction.
const MIN_BLOCK_GROWTH_UNITS: u64 = 4_096;
/// A block has at most one payment id per this many of `max_payload_bytes`, which bounds the memory of the window.
const PAYLOAD_BYTES_PER_PAYMENT: u64 = 256;
/// From block version 4. Bounds the accounts that the validation of one block may have to read from the disk.
const MAX_BLOCK_OPERATION_COUNT: u64 = 1 << 17;
/// Keeps the window under 1 GiB.
const MAX_BLOCK_PAYMENT_COUNT: u64 = 98_304;
/// Bounds the bytes that a transaction has besides its transfers and its signatures after the first.
const UNPRICED_BYTE_COUNT: usize = 208;
/// Each started multiple of this many further bytes costs one operation fee. A further signature has this length.
const BYTES_PER_FEE: usize = 96;

/// Returns the part of the price of the transaction's bytes that its lowest charge does not pay, and that its payer's reserve
/// gains.
#[inline]
pub fn compute_byte_reserve(operation_fee: Amount, transaction: &Transaction) -> Amount {
    let fee_count = transaction.encoded_length().saturating_sub(UNPRICED_BYTE_COUNT).div_ceil(BYTES_PER_FEE);
    operation_fee.saturating_mul(fee_count as u64).saturating_sub(transaction.compute_charge(operation_fee))
}

/// `account_count` includes `growth`, which is that of the block's earlier rewards. Neither includes the block's transactions.
pub fn can_reward_create_account(account_count: u64, growth: &Growth) -> bool {
    account_count < FREE_REWARD_ACCOUNT_COUNT || growth.counts[RowKind::Account] == 0
}

pub fn compute_minimum_fee(unit_price: Amount, transaction: &Transaction) -> u128 {
    u128::from(unit_price) * u128::from(transaction.count_fee_units())
}

pub fn compute_max_payment_count(genesis: &Genesis) -> u64 {
    (genesis.parameters.max_payload_bytes / PAYLOAD_BYTES_PER_PAYMENT)
        .clamp(2 * MAX_OPERATIONS as u64, MAX_BLOCK_PAYMENT_COUNT)
}

pub fn compute_max_growth_units(genesis: &Genesis) -> u64 {
    genesis.parameters.block_interval_ms.saturating_mul(GROWTH_UNITS_PER_MILLISECOND).max(MIN_BLOCK_GROWTH_UNITS)
}

pub fn compute_max_operation_count(genesis: &Genesis, version: u8) -> u64 {
    let max_count = if version >= BATCH_RULES_VERSION { MAX_BLOCK_OPERATION_COUNT } else { u64::MAX };
    (genesis.parameters.max_payload_bytes / PAYLOAD_BYTES_PER_OPERATION).clamp(MAX_OPERATIONS as u64, max_count)
}

/// A kind of state with its own count and price. The prepaid cells of an account are of no kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowKind {
    Account,
    /// Lanes, signing policies and what guards have left.
    SenderCell,
    Balance,
    /// The cells without which an account could not pay. The account count bounds theirs, so their price never rises.
    GuaranteedCell,
    Currency,
}

impl RowKind {
    pub const ALL: [Self; 5] = [Self::Account, Self::SenderCell, Self::Balance, Self::GuaranteedCell, Self::Currency];

    pub fn from_field(field: Field) -> Self {
        match field {
            Field::Sequence(0) | Field::NATIVE_BALANCE | Field::RESERVE | Field::CAPACITY | Field::FALLBACK_LOCK => {
                Self::GuaranteedCell
            }
            Field::Sequence(_) | Field::Attribute(_) => Self::SenderCell,
            Field::Balance(_) | Field::IssuedBalance(_) => Self::Balance,
        }
    }

    /// Returns the base price in units, and the count with which the price rises by that much.
    fn get_price_terms(self) -> (u64, u64) {
        match self {
            Self::Account => (ACCOUNT_UNITS, 100_000_000),
            Self::SenderCell | Self::Balance => (1, 100_000_000),
            Self::GuaranteedCell => (1, u64::MAX),
            Self::Currency => (CURRENCY_PRICE_UNITS, 2_048),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowCounts([u64; RowKind::ALL.len()]);

impl Index<RowKind> for RowCounts {
    type Output = u64;

    fn index(&self, kind: RowKind) -> &u64 {
        &self.0[kind as usize]
    }
}

impl IndexMut<RowKind> for RowCounts {
    fn index_mut(&mut self, kind: RowKind) -> &mut u64 {
        &mut self.0[kind as usize]
    }
}

impl RowCounts {
    /// Counts two cells for each account, which have no counter.
    pub fn estimate_cell_count(&self) -> usize {
        (self[RowKind::Account] + self.0.iter().sum::<u64>()) as usize
    }
}

/// The state that a block has created so far.
#[derive(Clone, Copy, Default)]
pub struct Growth {
    pub counts: RowCounts,
    pub unit_count: u64,
    /// Their fee pays for retention records, so these need no reserve.
    pub retention_unit_count: u64,
}

impl Growth {
    pub fn count_rows_since(&self, start: &Self) -> RowCounts {
        RowCounts(RowKind::ALL.map(|kind| self.counts[kind] - start.counts[kind]))
    }
}

/// The count and the price of one kind of state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPrice {
    pub row_count: u64,
    /// What one more row adds to its payer's reserve, in minor units of the native asset.
    pub price: Amount,
}

/// The prices in the children of the final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatePrices {
    pub accounts: RowPrice,
    /// Lanes and signing policies.
    pub sender_cells: RowPrice,
    pub balances: RowPrice,
    pub currencies: RowPrice,
}

/// The prices in the children of a block whose state has `counts`.
#[derive(Clone, Copy)]
pub struct PriceSchedule {
    pub operation_fee: Amount,
    /// Present before block version 4.
    pub capacity: Option<Capacity>,
    pub counts: RowCounts,
}

impl PriceSchedule {
    #[inline]
    pub fn from_final_state(genesis: &Genesis, tables: &Tables) -> Self {
        Self { operation_fee: tables.get_operation_fee(genesis), capacity: None, counts: tables.globals.counts }
    }

    pub fn compute_row_price(&self, kind: RowKind) -> Amount {
        let (unit_count, step) = kind.get_price_terms();
        let factor = self
            .capacity
            .map_or(1 + self.counts[kind] / step, |capacity| capacity.compute_price_factor(kind, self.counts));
        self.operation_fee.saturating_mul(BASE_PRICE_FEES * unit_count * factor)
    }

    pub fn compute_instruction_price(&self, open_count: u64) -> Amount {
        self.operation_fee.saturating_mul(BASE_PRICE_FEES * ACCOUNT_UNITS * (1 + open_count / INSTRUCTION_PRICE_STEP))
    }

    pub fn compute_reserve(&self, new_counts: RowCounts) -> Amount {
        let kinds = RowKind::ALL.into_iter().filter(|&kind| new_counts[kind] > 0);
        kinds.map(|kind| self.compute_row_price(kind).saturating_mul(new_counts[kind])).fold(0, Amount::saturating_add)
    }

    pub fn to_prices(self) -> StatePrices {
        let [accounts, sender_cells, balances, _, currencies] =
            RowKind::ALL.map(|kind| RowPrice { row_count: self.counts[kind], price: self.compute_row_price(kind) });
        StatePrices { accounts, sender_cells, balances, currencies }
    }
}

/// What the inclusion of a transaction adds to its sender's reserve, according to the final state.
#[derive(Clone, Copy)]
pub struct InclusionPrice {
    reserve: Amount,
    byte_reserve: Amount,
    lane_price: Amount,
    /// How many lanes the sender can open without a reserve.
    prepaid_count: usize,
}

impl InclusionPrice {
    /// `account` has `reserve`. `lane` is the field of the transaction's lane, which need not exist.
    pub fn new(prices: PriceSchedule, account: &Account, reserve: Amount, lane: Field, byte_reserve: Amount) -> Self {
        let lane_price = prices.compute_row_price(RowKind::from_field(lane));
        Self { reserve, byte_reserve, lane_price, prepaid_count: account.count_unused_prepaid_cells() }
    }

    /// Returns the native balance that must remain after the sender has opened `lane_count` lanes, and after its other
    /// transactions have added `pending_byte_reserve`.
    pub fn compute_required_balance(&self, lane_count: usize, pending_byte_reserve: u128) -> u128 {
        let lane_reserve = match lane_count.saturating_sub(self.prepaid_count) {
            0 if self.byte_reserve == 0 => return 0,
            priced_count => priced_count as u128 * u128::from(self.lane_price),
        };
        u128::from(self.reserve) + lane_reserve + u128::from(self.byte_reserve) + pending_byte_reserve
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pins the table in `docs/ledger.md`.
    #[test]
    fn a_price_rises_in_proportion_to_its_count() {
        let compute_price = |kind, count| {
            let mut schedule = PriceSchedule { operation_fee: 10, capacity: None, counts: RowCounts::default() };
            schedule.counts[kind] = count;
            schedule.compute_row_price(kind)
        };
        let counts = [0, 99_999_999, 100_000_000, 1_000_000_000];
        assert_eq!(counts.map(|count| compute_price(RowKind::Account, count)), [4_000, 4_000, 8_000, 44_000]);
        assert_eq!(counts.map(|count| compute_price(RowKind::GuaranteedCell, count)), [1_000; 4]);
        assert_eq!(
            [2_047, 2_048, 65_536].map(|count| compute_price(RowKind::Currency, count)),
            [256_000, 512_000, 8_448_000]
        );
    }
}

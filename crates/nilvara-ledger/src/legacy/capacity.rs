//! The hard limit on the size of the state in block version 3. See `journal/state-reserve.md`.
//!
//! Each [`RowKind`] is a pool with its own capacity and price.

use nilvara_types::Genesis;

use crate::{
    account::Field,
    cells::CellKey,
    delta_writer::DeltaWriter,
    pricing::{RowCounts, RowKind},
    records::StateReader,
};

pub const MAX_LEGACY_CURRENCY_COUNT: u64 = 1 << 16;
/// A pool has its base price until two thirds of these steps are used. The price doubles with each further step.
const STEP_COUNT: u64 = 48;
const BASE_PRICE_STEP_COUNT: u64 = 32;
const DOUBLING_CURRENCY_COUNT: u64 = 2_048;

/// Returns the capacity of a pool as a multiple of the account capacity, if it depends on that.
fn get_capacity_factor(kind: RowKind) -> Option<u64> {
    match kind {
        RowKind::Account => Some(1),
        RowKind::SenderCell => Some(4),
        RowKind::Balance => Some(2),
        RowKind::GuaranteedCell | RowKind::Currency => None,
    }
}

/// The account capacity, which determines that of every pool. Positive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Capacity(u64);

impl Capacity {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self(genesis.get_account_capacity().into())
    }

    /// Returns the smallest capacity at which every pool has its base price with `counts`.
    fn from_counts(counts: RowCounts) -> Self {
        let compute_capacity =
            |kind| Some((counts[kind] * STEP_COUNT).div_ceil(BASE_PRICE_STEP_COUNT * get_capacity_factor(kind)?));
        Self(RowKind::ALL.into_iter().filter_map(compute_capacity).fold(1, u64::max))
    }

    fn get_limit(self, kind: RowKind) -> u64 {
        get_capacity_factor(kind).map_or(u64::MAX, |factor| self.0.saturating_mul(factor))
    }

    /// Returns whether three quarters of a pool are used, so that rewards and guards create no rows in it.
    pub fn is_nearly_full(self, kind: RowKind, counts: RowCounts) -> bool {
        4 * counts[kind] >= self.get_limit(kind).saturating_mul(3)
    }

    /// Returns whether each pool that has gained `new_counts` holds its part of `counts`.
    pub fn holds_rows(self, new_counts: RowCounts, counts: RowCounts) -> bool {
        RowKind::ALL.into_iter().all(|kind| new_counts[kind] == 0 || counts[kind] <= self.get_limit(kind))
    }

    /// Returns the multiple of the base price. That of a full pool has no effect.
    pub fn compute_price_factor(self, kind: RowKind, counts: RowCounts) -> u64 {
        1 << match kind {
            RowKind::Currency => counts[kind] / DOUBLING_CURRENCY_COUNT,
            _ => {
                (counts[kind] * STEP_COUNT / self.get_limit(kind)).min(STEP_COUNT).saturating_sub(BASE_PRICE_STEP_COUNT)
            }
        }
    }
}

impl DeltaWriter<'_> {
    /// Returns `None` from block version 4. The first block of version 3 raises the capacity, so that a large genesis, a
    /// successor and an upgraded network all start at the base prices.
    pub fn update_capacity(&mut self, genesis: &Genesis, is_first_block: bool) -> Option<Capacity> {
        let rows = self.get_legacy_rows()?;
        let (first_account, required) = (rows.find_first_account(), Capacity::from_counts(rows.pool_counts));
        let raised = Capacity(first_account.map_or(0, |address| self.get_field(&address, Field::CAPACITY)));
        let capacity = raised.max(Capacity::from_genesis(genesis));
        let Some(address) = first_account.filter(|_| is_first_block && capacity < required) else {
            return Some(capacity);
        };
        let account = self.load_account(&address);
        self.set_value(CellKey { account, field: Field::CAPACITY }, required.0);
        Some(required)
    }

    /// Returns the counts from which the prices of the block's version derive.
    pub fn get_priced_counts(&self) -> RowCounts {
        self.get_legacy_rows().map_or(self.globals.counts, |rows| rows.pool_counts)
    }
}

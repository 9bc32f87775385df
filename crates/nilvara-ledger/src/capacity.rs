//! The hard limit on the size of the state. See `journal/state-reserve.md`.
//!
//! Each [`Pool`] has its own capacity and price, so filling one leaves the others usable.

use std::ops::{Index, IndexMut};

use nilvara_types::{Genesis, NATIVE_ASSET, RETIRED_LANES};

use crate::tables::{AccountIndex, CellIndex, CellKey, Field, Tables};

/// A pool has its base price until two thirds of these steps are used. The price doubles with each further step.
const STEP_COUNT: u64 = 48;
const BASE_PRICE_STEP_COUNT: u64 = 32;
const ACCOUNTS_PER_RETENTION: u64 = 4;
/// The policies and the [`RETIRED_LANES`] and guards of this many accounts, in creation order, count toward no limit.
const FOUNDING_ACCOUNT_COUNT: AccountIndex = 512;
/// Holds the account capacity of a network that reached block version 3 with too large a state for that of its genesis.
pub const CAPACITY_KEY: CellKey = CellKey { account: 0, field: Field::CAPACITY };

/// A kind of row with a limited count. No pool includes the prepaid cells of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Accounts,
    /// Lanes, signing policies and what guards have left. An account creates only its own, so it cannot fill this pool.
    SenderCells,
    Balances,
    /// The cells without which an account could not pay. The account count bounds theirs, so the price never rises.
    GuaranteedCells,
}

impl Pool {
    pub const ALL: [Self; 4] = [Self::Accounts, Self::SenderCells, Self::Balances, Self::GuaranteedCells];

    pub fn from_cell(CellKey { account, field }: CellKey) -> Self {
        match field {
            Field::Sequence(0)
            | Field::Balance(NATIVE_ASSET)
            | Field::RESERVE
            | Field::CAPACITY
            | Field::FALLBACK_LOCK => Self::GuaranteedCells,
            Field::Sequence(lane) if account < FOUNDING_ACCOUNT_COUNT && RETIRED_LANES.contains(&lane) => {
                Self::GuaranteedCells
            }
            Field::Attribute(_) if account < FOUNDING_ACCOUNT_COUNT => Self::GuaranteedCells,
            Field::Sequence(_) | Field::Attribute(_) => Self::SenderCells,
            Field::Balance(_) | Field::IssuedBalance(_) => Self::Balances,
        }
    }

    /// Returns the capacity as a multiple of the account capacity.
    fn get_capacity_factor(self) -> Option<u64> {
        match self {
            Self::Accounts => Some(1),
            Self::SenderCells => Some(4),
            Self::Balances => Some(2),
            Self::GuaranteedCells => None,
        }
    }
}

/// The number of rows in each pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolCounts([u32; Pool::ALL.len()]);

impl Index<Pool> for PoolCounts {
    type Output = u32;

    fn index(&self, pool: Pool) -> &u32 {
        &self.0[pool as usize]
    }
}

impl IndexMut<Pool> for PoolCounts {
    fn index_mut(&mut self, pool: Pool) -> &mut u32 {
        &mut self.0[pool as usize]
    }
}

/// The account capacity, which determines that of every pool. Positive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Capacity(pub u64);

impl Capacity {
    /// `get_value` reads a cell of `tables`, in the final state or at the tip.
    #[inline]
    pub fn from_state(genesis: &Genesis, tables: &Tables, get_value: impl FnOnce(CellIndex) -> u64) -> Self {
        Self(tables.capacity_cell.map_or(0, get_value).max(genesis.get_account_capacity().into()))
    }

    /// Returns the smallest capacity at which every pool has its base price with `counts`.
    pub fn from_counts(counts: PoolCounts) -> Self {
        let compute_capacity = |pool: Pool| {
            Some((u64::from(counts[pool]) * STEP_COUNT).div_ceil(BASE_PRICE_STEP_COUNT * pool.get_capacity_factor()?))
        };
        Self(Pool::ALL.into_iter().filter_map(compute_capacity).fold(1, u64::max))
    }

    #[inline]
    pub fn get_limit(self, pool: Pool) -> u64 {
        pool.get_capacity_factor().map_or(u64::MAX, |factor| self.0.saturating_mul(factor))
    }

    /// Returns the limit on the number of retention records.
    pub fn get_retention_limit(self) -> u64 {
        self.0.div_ceil(ACCOUNTS_PER_RETENTION)
    }

    /// Returns whether three quarters of `pool` are used, so that rewards and guards create no rows in it.
    pub fn is_nearly_full(self, pool: Pool, counts: PoolCounts) -> bool {
        4 * u64::from(counts[pool]) >= self.get_limit(pool).saturating_mul(3)
    }

    /// Returns how often the price of `pool` has doubled with `counts`, or `None` if the pool is full.
    #[inline]
    pub fn count_doublings(self, pool: Pool, counts: PoolCounts) -> Option<u64> {
        let (row_count, limit) = (u64::from(counts[pool]), self.get_limit(pool));
        (row_count < limit).then(|| (row_count * STEP_COUNT / limit).saturating_sub(BASE_PRICE_STEP_COUNT))
    }
}

//! The replayed accounts, with an undo log, and the capacity rules of docs/ledger.md.

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;

use crate::history::Symbol;

const PREPAID_CELL_COUNT: usize = 8;
const FOUNDING_ACCOUNT_COUNT: usize = 512;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub enum Cell {
    Balance(Symbol),
    /// In the issuer's account.
    Supply(Symbol),
    Lane(u32),
    Reserve,
    Capacity,
    Withdrawal,
    /// 0 for the threshold, and then one for each key.
    Policy(u8),
    /// `None` for the fallback lock.
    Lock(Option<u16>),
    Link(u32),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Pool {
    Accounts,
    Balances,
    SenderCells,
    Guaranteed,
    Currencies,
}

impl Pool {
    pub const ALL: [Self; 5] = [Self::Accounts, Self::Balances, Self::SenderCells, Self::Guaranteed, Self::Currencies];

    /// Returns the limit as a multiple of the account capacity, if it depends on that.
    pub fn get_capacity_factor(self) -> Option<u64> {
        [Some(1), Some(2), Some(4), None, None][self as usize]
    }
}

/// By [`Pool`].
pub type Counts = [u64; Pool::ALL.len()];

/// The account whose reserve has paid for a balance, and that amount.
type Deposit = (Symbol, u64);
type CellKey = (Symbol, Cell);

pub struct State {
    pub native_asset: Symbol,
    /// `None` from block version 4.
    pub account_capacity: Option<u64>,
    /// Includes the removed balances.
    pub counts: Counts,
    /// Who pays for a new further balance, and how much.
    pub depositor: Option<Deposit>,
    /// The counts before the changes in `undo_log`.
    pub committed_counts: Counts,
    /// In creation order.
    accounts: IndexMap<Symbol, HashMap<Cell, u64>, RandomState>,
    /// The address, the cell and its previous value.
    undo_log: Vec<(Symbol, Cell, Option<u64>)>,
    /// The balances after an account's prepaid cells, other than the native one.
    further_balances: HashMap<CellKey, Option<Deposit>>,
    /// The same for `further_balances`.
    balance_undo_log: Vec<(CellKey, Option<Option<Deposit>>)>,
}

impl State {
    pub fn new(native_asset: Symbol, account_capacity: u64) -> Self {
        let (counts, depositor, committed_counts, accounts, undo_log, further_balances, balance_undo_log) =
            Default::default();
        let account_capacity = Some(account_capacity);
        Self {
            native_asset,
            account_capacity,
            counts,
            depositor,
            committed_counts,
            accounts,
            undo_log,
            further_balances,
            balance_undo_log,
        }
    }

    pub fn has_account(&self, address: Symbol) -> bool {
        self.accounts.contains_key(&address)
    }

    pub fn create_account(&mut self, address: Symbol) {
        self.accounts.entry(address).or_default();
        self.counts[Pool::Accounts as usize] = self.accounts.len() as u64;
    }

    pub fn list_cells(&self, address: Symbol) -> impl Iterator<Item = (Cell, u64)> {
        self.accounts.get(&address).into_iter().flatten().map(|(&cell, &value)| (cell, value))
    }

    /// Returns the number of accounts that have `cell`, also with a value of zero.
    pub fn count_cells(&self, cell: Cell) -> usize {
        self.accounts.values().filter(|cells| cells.contains_key(&cell)).count()
    }

    pub fn find_value(&self, address: Symbol, cell: Cell) -> Option<u64> {
        self.accounts.get(&address)?.get(&cell).copied()
    }

    pub fn get_value(&self, address: Symbol, cell: Cell) -> u64 {
        self.find_value(address, cell).unwrap_or(0)
    }

    pub fn set_value(&mut self, address: Symbol, cell: Cell, value: u64) {
        self.create_account(address);
        let cells = &mut self.accounts[&address];
        let previous_value = cells.insert(cell, value);
        if previous_value.is_none() {
            if cells.len() > PREPAID_CELL_COUNT {
                let pool = self.select_pool(address, cell);
                self.counts[pool as usize] += 1;
                if pool == Pool::Balances {
                    self.balance_undo_log
                        .push(((address, cell), self.further_balances.insert((address, cell), self.depositor)));
                }
            }
            self.counts[Pool::Currencies as usize] += u64::from(matches!(cell, Cell::Supply(_)));
        }
        self.undo_log.push((address, cell, previous_value));
    }

    /// Returns `None`, and changes nothing, if the result is outside 64 bits.
    pub fn add_value(&mut self, address: Symbol, cell: Cell, difference: i128) -> Option<()> {
        let value = (i128::from(self.get_value(address, cell)) + difference).try_into().ok()?;
        self.set_value(address, cell, value);
        Some(())
    }

    /// Removes a further balance of 0, and returns its deposit.
    pub fn remove_empty_balance(&mut self, address: Symbol, cell: Cell) {
        if self.find_value(address, cell) != Some(0) {
            return;
        }
        let Some(deposit) = self.further_balances.remove(&(address, cell)) else { return };
        self.balance_undo_log.push(((address, cell), Some(deposit)));
        self.undo_log.push((address, cell, self.accounts[&address].remove(&cell)));
        if let Some((depositor, amount)) = deposit {
            self.set_value(depositor, Cell::Reserve, self.get_value(depositor, Cell::Reserve).saturating_sub(amount));
        }
    }

    /// Returns `counts` without the removed balances.
    pub fn count_rows(&self) -> Counts {
        let mut counts = self.counts;
        counts[Pool::Balances as usize] = self.further_balances.len() as u64;
        counts
    }

    pub fn select_pool(&self, address: Symbol, cell: Cell) -> Pool {
        let is_founding = self.accounts.get_index_of(&address).is_some_and(|index| index < FOUNDING_ACCOUNT_COUNT);
        match cell {
            Cell::Lane(0) | Cell::Reserve | Cell::Capacity | Cell::Lock(None) => Pool::Guaranteed,
            Cell::Balance(asset) if asset == self.native_asset => Pool::Guaranteed,
            Cell::Balance(_) | Cell::Supply(_) => Pool::Balances,
            Cell::Lane(31_744..=32_767) | Cell::Policy(_) | Cell::Lock(_) | Cell::Link(_) if is_founding => {
                Pool::Guaranteed
            }
            _ => Pool::SenderCells,
        }
    }

    pub fn get_limit(&self, pool: Pool) -> Option<u64> {
        Some(pool.get_capacity_factor()? * self.account_capacity?)
    }

    pub fn is_nearly_full(&self, pool: Pool) -> bool {
        self.get_limit(pool).is_some_and(|limit| 4 * self.counts[pool as usize] >= 3 * limit)
    }

    pub fn commit_changes(&mut self) {
        self.undo_log.clear();
        self.balance_undo_log.clear();
        self.committed_counts = self.counts;
    }

    pub fn roll_back(&mut self) {
        for (address, cell, previous_value) in self.undo_log.drain(..).rev() {
            let cells = &mut self.accounts[&address];
            match previous_value {
                Some(value) => cells.insert(cell, value),
                None => cells.remove(&cell),
            };
        }
        for (key, previous_deposit) in self.balance_undo_log.drain(..).rev() {
            match previous_deposit {
                Some(deposit) => self.further_balances.insert(key, deposit),
                None => self.further_balances.remove(&key),
            };
        }
        self.counts = self.committed_counts;
        self.accounts.truncate(self.counts[Pool::Accounts as usize] as usize);
    }

    /// Applies the rule for the first block of version 3.
    pub fn raise_capacity(&mut self) {
        let compute_minimum =
            |pool: Pool| Some((3 * self.counts[pool as usize]).div_ceil(2 * pool.get_capacity_factor()?));
        let minimum = Pool::ALL.into_iter().filter_map(compute_minimum).fold(0, u64::max);
        if let Some((&address, _)) = self.accounts.first().filter(|_| Some(minimum) > self.account_capacity) {
            self.account_capacity = Some(minimum);
            self.set_value(address, Cell::Capacity, minimum);
        }
    }
}

//! The rules of docs/ledger.md for one block and one transaction.

use foldhash::HashMap;

use super::state::{Cell, Counts, Pool, State};
use crate::history::{Block, ExecutionResult, History, Symbol, Transaction, Transfer};
use crate::record::{Guard, Policy};

const MAX_CURRENCY_COUNT: u64 = 65_536;

/// Why no valid block contains a transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InclusionError {
    FeeBelowMinimum,
    UnpayableFee,
    UncoveredReserve,
    LaneBeyondCapacity,
}

pub struct Replay<'a> {
    history: &'a History,
    pub state: State,
    policies: HashMap<Symbol, &'a Policy<Symbol>>,
    height: u64,
    /// The counts that determine the prices in this block. `None` before block version 3, which has no reserves.
    parent_counts: Option<Counts>,
}

impl<'a> Replay<'a> {
    pub fn new(history: &'a History) -> Self {
        let native_asset = history.symbols.find_symbol(&history.header.native_asset).expect("the header is interned");
        let mut state = State::new(native_asset, history.header.account_capacity.into());
        for account in &history.opening_balances {
            account
                .amounts
                .iter()
                .for_each(|&(asset, amount)| state.set_value(account.address, Cell::Balance(asset), amount));
            state.commit_changes();
        }
        Self { history, state, policies: HashMap::default(), height: 0, parent_counts: None }
    }

    pub fn begin_block(&mut self, block: &Block) {
        let parent_counts = (block.version >= 3).then_some(self.state.counts);
        if parent_counts.is_some() && self.parent_counts.is_none() {
            self.state.raise_capacity();
        }
        (self.height, self.parent_counts) = (block.height, parent_counts);
        for &(miner, vote_count) in &block.rewards {
            let reward = i128::from(self.history.header.vote_reward) * i128::from(vote_count);
            let can_create_account = parent_counts.is_none() || !self.state.is_nearly_full(Pool::Accounts);
            if reward > 0 && (can_create_account || self.state.has_account(miner)) {
                self.state.add_value(miner, Cell::Balance(self.state.native_asset), reward);
            }
        }
        self.state.commit_changes();
    }

    pub fn get_policy(&self, address: Symbol) -> Policy<Symbol> {
        self.policies
            .get(&address)
            .map_or_else(|| Policy { threshold: 1, keys: vec![address] }, |&policy| policy.clone())
    }

    /// Without `signers`, the key of `address` has signed.
    pub fn is_authorized(&self, address: Symbol, signers: &[Symbol]) -> bool {
        let (Policy { threshold, keys }, signers) =
            (self.get_policy(address), if signers.is_empty() { &[address] } else { signers });
        keys.iter().filter(|key| signers.contains(key)).count() == signers.len() && signers.len() >= threshold.into()
    }

    pub fn execute_transaction(&mut self, transaction: &'a Transaction) -> Result<ExecutionResult, InclusionError> {
        self.charge_inclusion(transaction).inspect_err(|_| self.state.roll_back())?;
        self.state.commit_changes();
        let sender = transaction.slot.sender;
        if let Err(rejection) = self.execute_operations(transaction).and_then(|()| self.charge_reserve(sender, 0)) {
            self.state.roll_back();
            return Ok(rejection);
        }
        self.state.commit_changes();
        self.policies.extend(transaction.get_details().policy.as_ref().map(|policy| (sender, policy)));
        Ok(ExecutionResult::Settled)
    }

    fn charge_inclusion(&mut self, transaction: &Transaction) -> Result<(), InclusionError> {
        let Transaction { slot, fee, .. } = *transaction;
        let (details, operation_fee) = (transaction.get_details(), self.history.header.operation_fee);
        let signature_count = if details.offer.is_some() { 1 } else { details.signers.len().max(1) as u64 };
        if fee < operation_fee.saturating_mul(u64::from(transaction.operation_count) + signature_count - 1) {
            return Err(InclusionError::FeeBelowMinimum);
        }
        let balance = Cell::Balance(self.state.native_asset);
        // A fee of 0 creates no balance.
        if fee > 0 {
            self.state.add_value(slot.sender, balance, -i128::from(fee)).ok_or(InclusionError::UnpayableFee)?;
        }
        self.state.set_value(slot.sender, Cell::Lane(slot.lane), slot.sequence);
        let byte_price = operation_fee.saturating_mul(transaction.byte_count.saturating_sub(208).div_ceil(96).into());
        self.charge_reserve(slot.sender, byte_price.saturating_sub(fee)).map_err(|rejection| match rejection {
            ExecutionResult::StateFull => InclusionError::LaneBeyondCapacity,
            _ => InclusionError::UncoveredReserve,
        })
    }

    fn execute_operations(&mut self, transaction: &Transaction) -> Result<(), ExecutionResult> {
        let (sender, details, transfers) = (transaction.slot.sender, transaction.get_details(), &transaction.transfers);
        if self.height > transaction.expiry_height {
            return Err(ExecutionResult::Expired);
        }
        details.guard.iter().try_for_each(|guard| self.apply_guard(sender, transaction.slot.lane, guard))?;
        if let Some(policy) = &details.policy {
            policy.keys.iter().for_each(|&key| self.state.create_account(key));
            (0..=policy.keys.len() as u8).for_each(|index| self.state.set_value(sender, Cell::Policy(index), 1));
        }
        if let Some((offer, slot)) = details.withdrawal {
            if self.state.find_value(slot.sender, Cell::Lane(slot.lane)) >= Some(slot.sequence) {
                return Err(ExecutionResult::OfferConsumed);
            }
            self.state.set_value(offer, Cell::Withdrawal, 1);
        }
        let maker = transfers.iter().map(|transfer| transfer.sender).find(|&payer| payer != sender);
        if let Some(offer) = details.offer {
            if self.state.get_value(offer, Cell::Withdrawal) > 0 {
                return Err(ExecutionResult::OfferWithdrawn);
            }
            if !self.is_authorized(maker.unwrap_or(sender), &details.maker_signers) {
                return Err(ExecutionResult::OfferUnauthorized);
            }
        }
        // Both debits of an exchange precede both credits.
        for group in transfers.chunks(if maker.or(details.offer).is_some() { 2 } else { 1 }) {
            group.iter().try_for_each(|transfer| self.debit_sender(transfer))?;
            for &Transfer { recipient, asset, amount, .. } in group {
                let (cell, sign) = if self.is_issuer(recipient, asset) {
                    (Cell::Supply(asset), -1)
                } else {
                    (Cell::Balance(asset), 1)
                };
                self.state
                    .add_value(recipient, cell, sign * i128::from(amount))
                    .ok_or(ExecutionResult::SupplyOverflow)?;
            }
        }
        Ok(())
    }

    fn is_issuer(&self, address: Symbol, asset: Symbol) -> bool {
        self.history.find_issuer(asset) == Some(address)
    }

    fn debit_sender(&mut self, &Transfer { sender, asset, amount, .. }: &Transfer) -> Result<(), ExecutionResult> {
        if self.is_issuer(sender, asset) && self.state.has_account(sender) {
            let issue = self.state.add_value(sender, Cell::Supply(asset), amount.into());
            let currency_count = self.state.counts[Pool::Currencies as usize];
            return issue.filter(|()| currency_count <= MAX_CURRENCY_COUNT).ok_or(ExecutionResult::SupplyOverflow);
        }
        self.state
            .add_value(sender, Cell::Balance(asset), -i128::from(amount))
            .ok_or(ExecutionResult::InsufficientFunds)?;
        if asset == self.state.native_asset { self.check_reserve(sender) } else { Ok(()) }
    }

    fn check_reserve(&self, address: Symbol) -> Result<(), ExecutionResult> {
        let balance = self.state.get_value(address, Cell::Balance(self.state.native_asset));
        (balance >= self.state.get_value(address, Cell::Reserve))
            .then_some(())
            .ok_or(ExecutionResult::InsufficientReserve)
    }

    /// Charges `byte_reserve` and the rows that are not committed yet.
    fn charge_reserve(&mut self, sender: Symbol, byte_reserve: u64) -> Result<(), ExecutionResult> {
        let (counts, old_counts) = (self.state.counts, self.state.committed_counts);
        let Some(parent_counts) = self.parent_counts.filter(|_| counts != old_counts || byte_reserve > 0) else {
            return Ok(());
        };
        let mut reserve = self.state.get_value(sender, Cell::Reserve).saturating_add(byte_reserve);
        for (index, pool) in Pool::ALL.into_iter().enumerate().filter(|&(index, _)| counts[index] > old_counts[index]) {
            let (unit_count, doubling_count) = match (pool, self.state.get_limit(pool)) {
                (_, Some(limit)) if counts[index] > limit => return Err(ExecutionResult::StateFull),
                (_, Some(limit)) => {
                    (if pool == Pool::Accounts { 4 } else { 1 }, (48 * parent_counts[index] / limit).saturating_sub(32))
                }
                (Pool::Currencies, None) => (256, parent_counts[index] / 2_048),
                (_, None) => (1, 0),
            };
            let price = self.history.header.operation_fee.saturating_mul((100 * unit_count) << doubling_count);
            reserve = reserve.saturating_add(price.saturating_mul(counts[index] - old_counts[index]));
        }
        self.state.set_value(sender, Cell::Reserve, reserve);
        self.check_reserve(sender)
    }

    fn can_use_cell(&self, address: Symbol, cell: Cell) -> bool {
        self.state.find_value(address, cell).is_some()
            || !self.state.is_nearly_full(self.state.select_pool(address, cell))
    }

    fn select_lock_cell(&self, address: Symbol, lock: u16) -> Cell {
        Cell::Lock(Some(lock).filter(|_| self.can_use_cell(address, Cell::Lock(Some(lock)))))
    }

    /// A lock's cell has the height of its last use in the upper 32 bits, and the owner in the lower.
    fn has_other_holder(&self, address: Symbol, lock: u16, guard: &Guard) -> bool {
        let value = self.state.get_value(address, self.select_lock_cell(address, lock));
        value >> 32 > guard.read_height && (guard.owner == 0 || guard.owner != value as u32)
    }

    fn apply_guard(&mut self, sender: Symbol, lane: u32, guard: &Guard) -> Result<(), ExecutionResult> {
        let link = Cell::Link(lane % 1_024);
        let has_conflict =
            |&lock: &u16| [lock | 1, lock ^ 1].into_iter().any(|other| self.has_other_holder(sender, other, guard));
        if guard.locks.iter().any(has_conflict)
            || guard.predecessor.is_some_and(|prefix| prefix != self.state.get_value(sender, link))
        {
            return Err(ExecutionResult::GuardConflict);
        }
        for &lock in &guard.locks {
            let owner = if self.has_other_holder(sender, lock, guard) { 0 } else { guard.owner };
            self.state.set_value(sender, self.select_lock_cell(sender, lock), self.height << 32 | u64::from(owner));
        }
        if let Some(prefix) = guard.link.filter(|_| self.can_use_cell(sender, link)) {
            self.state.set_value(sender, link, prefix);
        }
        Ok(())
    }
}

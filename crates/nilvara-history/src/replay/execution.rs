//! The rules of docs/ledger.md for one block and one transaction.

use foldhash::HashMap;

use super::{
    base_fee::Demand,
    batches::PaymentMemory,
    instructions::Book,
    state::{Cell, Counts, Pool, State},
};
use crate::history::{Block, ExecutionResult, History, Slot, Symbol, Transaction, TransactionKind, Transfer};
use crate::record::{Guard, Policy};

const MAX_CURRENCY_COUNT: u64 = 65_536;

/// Why no valid block contains a transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InclusionError {
    FeeBelowMinimum,
    UnpayableFee,
    UncoveredReserve,
    LaneBeyondCapacity,
    /// A batch before block version 4, or a guard or a retired lane from then on.
    BlockVersion,
    OutsideWindow,
    DuplicatePayments,
    /// A resolution before a signed transaction.
    EarlyResolution,
}

pub struct Replay<'a> {
    pub(super) history: &'a History,
    pub state: State,
    pub(super) book: Book<'a>,
    policies: HashMap<Symbol, &'a Policy<Symbol>>,
    /// Of each account's last policy change, from block version 5 on.
    policy_heights: HashMap<Symbol, u64>,
    pub(super) payments: PaymentMemory,
    pub(super) height: u64,
    pub version: u8,
    pub time_ms: u64,
    pub(super) operation_fee: u64,
    pub base_fee: u64,
    demand: Demand,
    pending_fee_change: Option<crate::record::FeeChange>,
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
        Self {
            history,
            policy_heights: HashMap::default(),
            state,
            book: Book::default(),
            policies: HashMap::default(),
            payments: PaymentMemory::default(),
            height: 0,
            version: 0,
            time_ms: 0,
            operation_fee: history.header.operation_fee,
            base_fee: 0,
            demand: Demand::new(history.header.target_rate),
            pending_fee_change: None,
            parent_counts: None,
        }
    }

    pub fn begin_block(&mut self, block: &Block) {
        let parent_counts = (block.version >= 3).then_some(self.state.count_rows());
        if block.version >= 4 {
            self.state.account_capacity = None;
        } else if parent_counts.is_some() && self.parent_counts.is_none() {
            self.state.raise_capacity();
        }
        (self.height, self.parent_counts) = (block.height, parent_counts);
        (self.version, self.time_ms) = (block.version, block.timestamp_ms);
        if let Some(change) = self.pending_fee_change.take_if(|change| change.first_height <= block.height) {
            self.operation_fee = change.operation_fee;
        }
        self.pending_fee_change = block.fee_change.or(self.pending_fee_change);
        self.base_fee = self.demand.compute_base_fee(self.operation_fee);
        if block.version < 4 {
            self.payments.upgrade_height = block.height;
        } else {
            let transactions = block.entries.iter().map(|&(index, _)| &self.history.transactions[index]);
            self.demand.add_block(block, transactions.filter(|transaction| !transaction.is_resolution()));
        }
        let parent_account_count = self.state.counts[Pool::Accounts as usize];
        for &(miner, vote_count) in &block.rewards {
            let reward = i128::from(self.history.header.vote_reward) * i128::from(vote_count);
            let account_count = self.state.counts[Pool::Accounts as usize];
            let can_create_account = match block.version {
                ..3 => true,
                3 => !self.state.is_nearly_full(Pool::Accounts),
                _ => account_count < 1_125_000 || account_count == parent_account_count,
            };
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

    pub(super) fn replace_policy(&mut self, address: Symbol, policy: &'a Policy<Symbol>) {
        self.policies.insert(address, policy);
        self.book.record_policy_change(address);
        self.policy_heights.extend((self.version >= 5).then_some((address, self.height)));
    }

    pub(super) fn has_policy_change_above(&self, address: Symbol, height: u64) -> bool {
        self.policy_heights.get(&address) > Some(&height)
    }

    /// Without `signers`, the key of `address` has signed.
    pub fn is_authorized(&self, address: Symbol, signers: &[Symbol]) -> bool {
        let (Policy { threshold, keys }, signers) =
            (self.get_policy(address), if signers.is_empty() { &[address] } else { signers });
        keys.iter().filter(|key| signers.contains(key)).count() == signers.len() && signers.len() >= threshold.into()
    }

    /// Returns the result of a plain transaction, or that of each payment of a batch.
    pub fn execute_transaction(
        &mut self,
        transaction: &'a Transaction,
    ) -> Result<Vec<ExecutionResult>, InclusionError> {
        let (details, has_batches) = (transaction.get_details(), self.version >= 4);
        let (slot, expiry_height) = match &transaction.kind {
            _ if transaction.is_resolution() => return Err(InclusionError::EarlyResolution),
            TransactionKind::Batch(batch) if has_batches => return self.execute_batch(transaction, batch),
            &TransactionKind::Plain { slot, expiry_height }
                if !has_batches || (details.guard.is_none() && !(31_744..32_768).contains(&slot.lane)) =>
            {
                (slot, expiry_height)
            }
            _ => return Err(InclusionError::BlockVersion),
        };
        let signature_count = if details.offer.is_some() { 1 } else { details.signers.len().max(1) as u64 };
        self.charge_fee(transaction, slot.sender, u64::from(transaction.operation_count) + signature_count - 1)?;
        let deadline_ms = expiry_height.checked_sub(1 << 63).filter(|_| self.version >= 5);
        let result = if self.height > expiry_height || deadline_ms.is_some_and(|deadline_ms| self.time_ms > deadline_ms)
        {
            Err(ExecutionResult::Expired)
        } else if details.policy_height.is_some_and(|height| self.has_policy_change_above(slot.sender, height)) {
            Err(ExecutionResult::KeysChanged)
        } else {
            self.execute_operations(transaction, slot)
        };
        let result = self.conclude_operations(result, slot.sender);
        if let (ExecutionResult::Settled, Some(policy)) = (result, &details.policy) {
            self.replace_policy(slot.sender, policy);
        }
        Ok(vec![result])
    }

    /// Charges `payer` the reserve for the uncommitted changes, and commits them. Undoes them after a failure.
    pub(super) fn conclude_operations(
        &mut self,
        result: Result<(), ExecutionResult>,
        payer: Symbol,
    ) -> ExecutionResult {
        let rejection = result.and_then(|()| self.charge_reserve(payer, 0)).err();
        if rejection.is_some() {
            self.state.roll_back();
        }
        self.state.commit_changes();
        rejection.unwrap_or(ExecutionResult::Settled)
    }

    /// Burns the fee, consumes the slot, and charges the reserve for the bytes and the lane.
    pub(super) fn charge_fee(
        &mut self,
        transaction: &Transaction,
        payer: Symbol,
        fee_unit_count: u64,
    ) -> Result<(), InclusionError> {
        if transaction.fee < self.base_fee.saturating_mul(fee_unit_count) {
            return Err(InclusionError::FeeBelowMinimum);
        }
        let compute_charge = |price: u64| transaction.as_batch().map_or(transaction.fee, |_| price * fee_unit_count);
        let (fee, operation_fee) = (compute_charge(self.base_fee), self.operation_fee);
        self.set_depositor(payer);
        let balance = Cell::Balance(self.state.native_asset);
        // A fee of 0 creates no balance.
        if fee > 0 {
            self.state.add_value(payer, balance, -i128::from(fee)).ok_or(InclusionError::UnpayableFee)?;
        }
        if let Some(slot) = transaction.find_slot() {
            self.state.set_value(slot.sender, Cell::Lane(slot.lane), slot.sequence);
        }
        let byte_price = operation_fee.saturating_mul(transaction.byte_count.saturating_sub(208).div_ceil(96).into());
        let Err(rejection) = self.charge_reserve(payer, byte_price.saturating_sub(compute_charge(operation_fee)))
        else {
            self.state.commit_changes();
            return Ok(());
        };
        self.state.roll_back();
        Err(match rejection {
            ExecutionResult::StateFull => InclusionError::LaneBeyondCapacity,
            _ => InclusionError::UncoveredReserve,
        })
    }

    pub(super) fn set_depositor(&mut self, payer: Symbol) {
        let counts = self.parent_counts.filter(|_| self.version >= 4);
        self.state.depositor = counts.map(|counts| (payer, self.compute_price(Pool::Balances, counts)));
    }

    pub(super) fn create_policy_cells(&mut self, sender: Symbol, policy: &Policy<Symbol>) {
        policy.keys.iter().for_each(|&key| self.state.create_account(key));
        (0..=policy.keys.len() as u8).for_each(|index| self.state.set_value(sender, Cell::Policy(index), 1));
    }

    fn execute_operations(&mut self, transaction: &Transaction, slot: Slot) -> Result<(), ExecutionResult> {
        let (sender, details, transfers) = (slot.sender, transaction.get_details(), &transaction.transfers);
        details.guard.iter().try_for_each(|guard| self.apply_guard(sender, slot.lane, guard))?;
        details.policy.iter().for_each(|policy| self.create_policy_cells(sender, policy));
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
        transfers
            .chunks(if maker.or(details.offer).is_some() { 2 } else { 1 })
            .try_for_each(|legs| self.move_funds(legs))
    }

    /// All debits precede all credits.
    pub(super) fn move_funds(&mut self, legs: &[Transfer]) -> Result<(), ExecutionResult> {
        legs.iter().try_for_each(|transfer| self.debit_sender(transfer))?;
        for &Transfer { recipient, asset, amount, .. } in legs {
            let (cell, sign) =
                if self.is_issuer(recipient, asset) { (Cell::Supply(asset), -1) } else { (Cell::Balance(asset), 1) };
            self.state.add_value(recipient, cell, sign * i128::from(amount)).ok_or(ExecutionResult::SupplyOverflow)?;
        }
        for transfer in legs.iter().filter(|_| self.version >= 4) {
            self.state.remove_empty_balance(transfer.sender, Cell::Balance(transfer.asset));
        }
        Ok(())
    }

    pub(super) fn is_issuer(&self, address: Symbol, asset: Symbol) -> bool {
        self.history.find_issuer(asset) == Some(address)
    }

    fn debit_sender(&mut self, &Transfer { sender, asset, amount, .. }: &Transfer) -> Result<(), ExecutionResult> {
        if self.is_issuer(sender, asset) && self.state.has_account(sender) {
            let issue = self.state.add_value(sender, Cell::Supply(asset), amount.into());
            let currency_count = self.state.counts[Pool::Currencies as usize];
            return issue
                .filter(|()| self.version >= 4 || currency_count <= MAX_CURRENCY_COUNT)
                .ok_or(ExecutionResult::SupplyOverflow);
        }
        self.state
            .add_value(sender, Cell::Balance(asset), -i128::from(amount))
            .filter(|()| self.state.get_value(sender, Cell::Balance(asset)) >= self.book.get_held_amount(sender, asset))
            .ok_or(ExecutionResult::InsufficientFunds)?;
        if asset == self.state.native_asset { self.check_reserve(sender) } else { Ok(()) }
    }

    fn check_reserve(&self, address: Symbol) -> Result<(), ExecutionResult> {
        let balance = self.state.get_value(address, Cell::Balance(self.state.native_asset));
        (balance >= self.state.get_value(address, Cell::Reserve))
            .then_some(())
            .ok_or(ExecutionResult::InsufficientReserve)
    }

    fn compute_price(&self, pool: Pool, parent_counts: Counts) -> u64 {
        let (count, unit_count) = (parent_counts[pool as usize], [4, 1, 1, 1, 256][pool as usize]);
        let factor = match (pool, self.state.get_limit(pool)) {
            (Pool::Guaranteed, _) => 1,
            (Pool::Currencies, _) if self.version < 4 => 1 << (count / 2_048),
            (Pool::Currencies, _) => 1 + count / 2_048,
            (_, Some(limit)) => 1 << (48 * count / limit).saturating_sub(32),
            (_, None) => 1 + count / 100_000_000,
        };
        self.operation_fee.saturating_mul(100 * unit_count * factor)
    }

    /// Charges `byte_reserve` and the rows that are not committed yet.
    pub(super) fn charge_reserve(&mut self, sender: Symbol, byte_reserve: u64) -> Result<(), ExecutionResult> {
        let (counts, old_counts) = (self.state.counts, self.state.committed_counts);
        let Some(parent_counts) = self.parent_counts.filter(|_| counts != old_counts || byte_reserve > 0) else {
            return Ok(());
        };
        let mut reserve = self.state.get_value(sender, Cell::Reserve).saturating_add(byte_reserve);
        for (index, pool) in Pool::ALL.into_iter().enumerate().filter(|&(index, _)| counts[index] > old_counts[index]) {
            if self.state.get_limit(pool).is_some_and(|limit| counts[index] > limit) {
                return Err(ExecutionResult::StateFull);
            }
            let price = self.compute_price(pool, parent_counts);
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

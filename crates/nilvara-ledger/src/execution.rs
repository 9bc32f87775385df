//! The rules that execute the rewards and transactions of one block.

mod batches;
mod instructions;
mod resolutions;
mod secondary_ids;

use std::{borrow::Borrow, ops::RangeInclusive};

use nilvara_types::{
    Action, Amount, Asset, AssetId, Batch, Content, DEADLINE_BLOCK_VERSION, Genesis, Hash, InstructionNumber,
    InvalidKey, Operation, PlainTransaction, PublicKey, RETIRED_LANES, Rejection, RejectionReason, Rejections,
    Transaction, TransactionBody, TransactionId, compute_max_use_units, merkle::RootBuilder, split_payload,
};

pub use self::secondary_ids::{count_ids, find_heights_key};
use crate::{
    BlockContext, InclusionError, PayloadError,
    account::Field,
    block_context::LedgerClock,
    cells::CellKey,
    delta_writer::{AccountIndex, DeltaWriter, Savepoint},
    globals::Globals,
    instructions::SenderTag,
    loaded_accounts::AddressFilter,
    operations::Failure,
    prefetch::{BATCH_OPERATION_COUNT, append_other_keys, list_addresses, split_batches},
    pricing::{
        PriceSchedule, RowKind, can_reward_create_account, compute_byte_reserve, compute_max_growth_units,
        compute_max_operation_count, compute_max_payment_count, compute_minimum_fee,
    },
    records::{StateReader, create_policy_height_key},
    selection::Resources,
    state::{Delta, State},
};

/// The first block version with reserves, a capacity and signing policies.
pub const RULES_VERSION: u8 = 3;
/// The first block version with batches.
pub const BATCH_RULES_VERSION: u8 = 4;

/// Yields the sender, and then any maker or fee payer.
pub fn list_authorizers(transaction: &Transaction) -> impl Iterator<Item = &PublicKey> {
    let other = match transaction.content() {
        Content::Plain(plain) => plain.body.find_exchange().map(|exchange| &exchange.terms.maker),
        Content::Batch(signed) => signed.batch.fee_payer.as_ref(),
    };
    std::iter::once(transaction.sender()).chain(other)
}

/// Checks that no account which authorizes `transaction` is one for which anyone can sign.
pub fn check_signer_order(transaction: &Transaction) -> Result<(), InvalidKey> {
    list_authorizers(transaction).try_for_each(PublicKey::check_order)
}

/// Returns whether `transaction` is a plain exchange that its terms do not fully determine. A variant has another id, so the
/// maker would see a conflict for an exchange that has settled.
pub fn is_noncanonical_exchange(operation_fee: Amount, transaction: &Transaction) -> bool {
    transaction.as_plain().is_some_and(|PlainTransaction { body, .. }| {
        body.find_exchange()
            .is_some_and(|exchange| (body.fee, body.expiry_height) != (operation_fee, exchange.terms.expiry_height))
    })
}

pub fn find_unknown_asset(genesis: &Genesis, transaction: &Transaction) -> Option<AssetId> {
    list_credits(transaction).find_map(|(_, asset, _)| match *asset {
        Asset::Genesis(id) if usize::from(id) >= genesis.currencies.len() => Some(id),
        _ => None,
    })
}

/// Returns the (recipient, asset, amount) of every payment that `transaction` makes if it settles.
#[inline]
pub fn list_credits(transaction: &Transaction) -> impl Iterator<Item = (&PublicKey, &Asset, Amount)> {
    let (operations, payments, taker_leg) = match transaction.content() {
        Content::Plain(PlainTransaction { body, .. }) => {
            let terms = body.find_exchange().map(|exchange| &exchange.terms);
            (&body.operations[..], &[][..], terms.map(|terms| (&terms.maker, &terms.taker_asset, terms.taker_amount)))
        }
        Content::Batch(signed) => {
            let (maker, trade) = (&signed.batch.sender, signed.batch.find_trade());
            (&[][..], &signed.batch.payments[..], trade.map(|trade| (maker, &trade.taker_asset, trade.taker_amount)))
        }
    };
    let operations = operations.iter().filter_map(|operation| match operation {
        Operation::Transfer(transfer) => Some((&transfer.recipient, &transfer.asset, transfer.amount)),
        Operation::Exchange(exchange) => {
            Some((&exchange.terms.taker, &exchange.terms.maker_asset, exchange.terms.maker_amount))
        }
        Operation::Noop | Operation::WithdrawOffer(_) | Operation::SetPolicy(_) | Operation::Guard(_) => None,
    });
    let payments = payments.iter().filter_map(|payment| match &payment.action {
        Action::Transfer(transfer) => Some((&transfer.recipient, &transfer.asset, transfer.amount)),
        Action::Exchange(trade) => Some((&trade.taker, &trade.maker_asset, trade.maker_amount)),
        Action::Queue(instruction) => {
            let (leg, _) = instruction.get_legs(transaction.sender());
            Some((leg.payee, leg.asset, leg.amount))
        }
        Action::SetPolicy(_) | Action::Cancel | Action::Close | Action::Retain(_) | Action::Decide(_) => None,
        Action::Resolve(_) | Action::Outline(_) => None,
    });
    operations.chain(payments).chain(taker_leg)
}

/// Returns whether `transaction` may be an earlier client's attempt at a payment that a batch now identifies by its id.
pub fn has_retired_format(transaction: &Transaction) -> bool {
    transaction
        .as_plain()
        .is_some_and(|plain| plain.body.find_guard().is_some() || RETIRED_LANES.contains(&plain.body.lane))
}

/// Returns whether `transaction` has a format that nodes without [`DEADLINE_BLOCK_VERSION`] cannot decode.
pub fn needs_deadline_version(transaction: &Transaction) -> bool {
    transaction.as_batch().is_some_and(|batch| {
        batch.payments.iter().any(|payment| payment.acceptance_deadline_ms.is_some()) && batch.find_trade().is_none()
    })
}

/// Returns whether a block of `version` can contain `transaction`.
fn is_allowed_in_version(transaction: &Transaction, version: u8) -> bool {
    match version {
        DEADLINE_BLOCK_VERSION.. => !has_retired_format(transaction),
        BATCH_RULES_VERSION => !has_retired_format(transaction) && !needs_deadline_version(transaction),
        RULES_VERSION => transaction.as_plain().is_some(),
        _ => {
            transaction.as_plain().is_some_and(|plain| plain.approvals().is_none() && plain.body.find_guard().is_none())
        }
    }
}

/// A resolution counts as its outline.
pub fn count_payload_bytes(transactions: &[Transaction]) -> u64 {
    let (signed, resolutions) = split_payload(transactions);
    let outline_lengths = resolutions.iter().map(|resolution| resolution.to_outline().encoded_length());
    signed.iter().map(Transaction::encoded_length).chain(outline_lengths).map(|length| length as u64).sum()
}

/// What to do with a transaction whose payments exceed a balance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Overdraft {
    Reject,
    Defer,
}

impl Overdraft {
    fn defers(self, reason: RejectionReason) -> bool {
        self == Self::Defer
            && matches!(
                reason,
                RejectionReason::InsufficientFunds
                    | RejectionReason::TakerInsufficientFunds
                    | RejectionReason::InsufficientReserve
            )
    }
}

pub enum Execution<'a> {
    /// `is_settled` tells whether the transaction, or any payment of a batch, has taken effect.
    Included { is_settled: bool },
    /// The state is unchanged. A credit to `debtor` may let the transaction settle.
    Deferred { debtor: &'a PublicKey },
}

pub struct ExecutionResults {
    /// Over the included transactions.
    pub transactions_root: Hash,
    /// Their [length](count_payload_bytes).
    pub payload_bytes: u64,
    pub rejections: Rejections,
    /// The ledger times with which the block has the same results, apart from the demand.
    pub equivalent_times: RangeInclusive<u64>,
    /// As the header states it.
    pub base_fee: Amount,
    pub use_unit_count: u64,
}

/// Executes one child of the tip.
pub struct Executor<'a> {
    genesis: &'a Genesis,
    writer: DeltaWriter<'a>,
    version: u8,
    height: u64,
    clock: LedgerClock,
    prices: PriceSchedule,
    /// `operation_fee` before block version 4.
    base_fee: Amount,
    parent_globals: Globals,
    time_ms: u64,
    use_unit_count: u64,
    max_use_units: u64,
    balance_price: Amount,
    /// The limit on [`Self::count_growth_units`].
    max_growth_units: u64,
    reward_growth_units: u64,
    free_operation_count: u64,
    free_payment_count: u64,
    transaction_count: u32,
    /// Fed while a transaction is in the processor's cache.
    root_builder: RootBuilder,
    payload_bytes: u64,
    rejections: Rejections,
    /// Includes the instructions that the block has queued or marked, each with the sender of that payment.
    touched_numbers: Vec<(SenderTag, InstructionNumber)>,
}

impl<'a> Executor<'a> {
    /// Starts the block by paying its vote rewards.
    pub fn new(
        genesis: &'a Genesis,
        state: &'a mut State,
        parent_version: u8,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
    ) -> Self {
        let BlockContext { height, version, timestamp_ms, fee_change, .. } = context;
        let (mut writer, has_current_rules) = (state.begin_delta(genesis, version), version >= RULES_VERSION);
        if version >= BATCH_RULES_VERSION {
            writer.begin_payments(height);
        }
        let counts = writer.get_priced_counts();
        let capacity = writer.update_capacity(genesis, has_current_rules && parent_version < RULES_VERSION);
        let parent_globals = writer.globals;
        let operation_fee = parent_globals.get_fee_schedule(genesis).get_fee(height);
        let prices = PriceSchedule { operation_fee, capacity, counts };
        writer.prefetch_records(rewarded_miners.iter(), Vec::new());
        for miner in rewarded_miners {
            // Nobody holds a reserve for the account that a reward creates.
            let counts = writer.get_priced_counts();
            let can_create_account = match capacity {
                Some(capacity) => !has_current_rules || !capacity.is_nearly_full(RowKind::Account, counts),
                None => can_reward_create_account(counts[RowKind::Account], &writer.growth),
            };
            if can_create_account || writer.has_account(miner) {
                writer.mint_reward(miner, genesis.vote_reward);
            }
        }
        let mut max_use_units = u64::MAX;
        if version >= BATCH_RULES_VERSION {
            writer.globals.record_fee_change(genesis, height, fee_change);
            let target_rate = parent_globals.get_target_rate(genesis);
            max_use_units = compute_max_use_units(target_rate, genesis.parameters.block_interval_ms);
        }
        let (max_growth_units, free_operation_count) = if has_current_rules {
            (
                writer.growth.unit_count.saturating_add(compute_max_growth_units(genesis)),
                compute_max_operation_count(genesis, version),
            )
        } else {
            (u64::MAX, u64::MAX)
        };
        Self {
            genesis,
            reward_growth_units: writer.growth.unit_count,
            writer,
            version,
            height,
            clock: LedgerClock::new(timestamp_ms),
            prices,
            base_fee: parent_globals.demand.compute_base_fee(operation_fee),
            parent_globals,
            time_ms: timestamp_ms,
            use_unit_count: 0,
            max_use_units,
            balance_price: prices.compute_row_price(RowKind::Balance),
            max_growth_units,
            free_operation_count,
            free_payment_count: compute_max_payment_count(genesis),
            transaction_count: 0,
            root_builder: RootBuilder::default(),
            payload_bytes: 0,
            rejections: Rejections::default(),
            touched_numbers: Vec::new(),
        }
    }

    pub fn prefetch_batch<T: Borrow<Transaction>>(&mut self, batch: &[T]) {
        let mut ids = Vec::with_capacity(3 * BATCH_OPERATION_COUNT);
        for Batch { sender, payments, .. } in batch.iter().map(T::borrow).filter_map(Transaction::as_batch) {
            for payment in payments {
                ids.push((sender, payment.id));
                payment
                    .secondary_id
                    .into_iter()
                    .for_each(|id| self.list_used_ids(id).for_each(|id| ids.push((sender, id))));
            }
        }
        self.writer.tip.window.prefetch_ids(&ids);
        let mut other_keys = Vec::new();
        batch.iter().for_each(|transaction| append_other_keys(transaction.borrow(), &mut other_keys));
        self.writer.prefetch_records(batch.iter().map(T::borrow).flat_map(list_addresses), other_keys);
    }

    /// Appends `transactions` up to the first that the block cannot contain.
    pub fn execute_transactions(&mut self, transactions: &[Transaction]) -> Result<(), PayloadError> {
        for batch in split_batches(transactions) {
            self.prefetch_batch(batch);
            for transaction in batch {
                let index = self.transaction_count as usize;
                self.execute_transaction(transaction, Overdraft::Reject)
                    .map_err(|cause| PayloadError::Transaction { index, cause })?;
            }
        }
        Ok(())
    }

    /// Appends a transaction, which settles or is rejected. After an error the state is unchanged.
    pub fn execute_transaction<'t>(
        &mut self,
        transaction: &'t Transaction,
        overdraft: Overdraft,
    ) -> Result<Execution<'t>, InclusionError> {
        self.check_stateless_rules(transaction)?;
        self.writer.commit_changes();
        self.writer.depositor =
            (self.version >= BATCH_RULES_VERSION).then(|| (*transaction.get_paying_account(), self.balance_price));
        let before_fee = &self.writer.create_savepoint();
        let result = match transaction.content() {
            Content::Plain(plain) => self.apply_plain(transaction, plain, overdraft, before_fee),
            Content::Batch(signed) => self.apply_batch(transaction, &signed.batch, overdraft, before_fee),
        };
        if matches!(result, Ok(Execution::Included { .. })) {
            self.transaction_count += 1;
            self.root_builder.push_leaf(transaction.witness_hash());
            self.payload_bytes += transaction.encoded_length() as u64;
            self.use_unit_count += transaction.count_use_units();
            self.free_operation_count -= transaction.count_operations() as u64;
            return result;
        }
        self.writer.roll_back(before_fee);
        if matches!(result, Err(InclusionError::GrowthLimit)) {
            // A leader's later candidates then fail at their first new row, instead of after hundreds.
            self.max_growth_units = self.count_growth_units();
        }
        result
    }

    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Lowers the limit on use to the [budget of a leader](nilvara_types::Demand::compute_use_budget). Call it before the first
    /// transaction.
    pub fn apply_use_budget(&mut self) {
        let target_rate = self.parent_globals.get_target_rate(self.genesis);
        let budget = self.parent_globals.demand.compute_use_budget(target_rate, self.time_ms);
        self.max_use_units = self.max_use_units.min(budget);
    }

    /// Returns what the transactions of the block may use. Call it before the first.
    pub fn list_capacity(&self, max_bytes: u64) -> Resources {
        let growth_unit_count = self.max_growth_units - self.reward_growth_units;
        [max_bytes, self.free_operation_count, self.max_use_units, self.free_payment_count, growth_unit_count]
    }

    /// Sets the limit on the growth of all transactions, up to that of [`Self::list_capacity`].
    pub fn limit_growth(&mut self, unit_count: u64) {
        self.max_growth_units = self.reward_growth_units + unit_count;
    }

    /// Yields for each transfer of `transaction` whether the sender's balance covers it by itself.
    pub fn list_debit_coverage(&self, transaction: &Transaction) -> impl Iterator<Item = bool> {
        list_credits(transaction)
            .map(|(_, asset, amount)| self.writer.covers_debit(transaction.sender(), asset, amount))
    }

    /// Ends the block. Only [`Self::into_delta`] may follow.
    pub fn take_results(&mut self) -> ExecutionResults {
        let (equivalent_times, use_unit_count, mut base_fee) =
            (self.clock.get_equivalent_times(), self.use_unit_count, 0);
        if self.version >= BATCH_RULES_VERSION {
            self.writer.globals.demand =
                self.parent_globals.compute_next_demand(self.genesis, use_unit_count, self.time_ms);
            base_fee = self.base_fee;
            let first_number = self.parent_globals.instructions.next_number;
            self.writer.remove_resolved(self.writer.globals.instructions.next_number - first_number);
        }
        ExecutionResults {
            transactions_root: std::mem::take(&mut self.root_builder).finish(),
            payload_bytes: self.payload_bytes,
            rejections: std::mem::take(&mut self.rejections),
            equivalent_times,
            base_fee,
            use_unit_count,
        }
    }

    /// The result includes every address that the transactions of [`Self::execute_transactions`] name.
    pub fn build_address_filter(&self) -> AddressFilter {
        self.writer.build_address_filter()
    }

    /// Encodes the changes, which takes a third of a block's time, and applies them to the tip.
    pub fn into_delta(self) -> Delta {
        self.writer.into_delta()
    }

    fn check_stateless_rules(&self, transaction: &Transaction) -> Result<(), InclusionError> {
        if !is_allowed_in_version(transaction, self.version) {
            return Err(InclusionError::TransactionVersion);
        }
        if self.version >= RULES_VERSION {
            check_signer_order(transaction)?;
        }
        let (fee, minimum) = (transaction.fee(), compute_minimum_fee(self.base_fee, transaction));
        if u128::from(fee) < minimum {
            return Err(InclusionError::FeeTooLow { fee, minimum });
        }
        if is_noncanonical_exchange(self.prices.operation_fee, transaction) {
            return Err(InclusionError::NoncanonicalExchange);
        }
        if transaction.count_operations() as u64 > self.free_operation_count
            || self.use_unit_count + transaction.count_use_units() > self.max_use_units
        {
            return Err(InclusionError::OperationLimit);
        }
        find_unknown_asset(self.genesis, transaction).map_or(Ok(()), |asset| Err(InclusionError::UnknownAsset(asset)))
    }

    /// Unless the transaction is included, the caller rolls back to `before_fee`.
    fn apply_plain<'t>(
        &mut self,
        transaction: &Transaction,
        plain: &'t PlainTransaction,
        overdraft: Overdraft,
        before_fee: &Savepoint,
    ) -> Result<Execution<'t>, InclusionError> {
        let sender = self.consume_slot(transaction, &plain.body)?;
        // A rejected transaction has its lane and its bytes too, so it cannot be included without their reserve.
        let byte_reserve = compute_byte_reserve(self.prices.operation_fee, transaction);
        self.raise_reserve(sender, before_fee, byte_reserve).map_err(|reason| match reason {
            RejectionReason::StateFull => InclusionError::LaneCapacity,
            _ => InclusionError::CannotCoverReserve,
        })?;
        self.check_growth()?;
        let before_operations = &self.writer.create_savepoint();
        if let Some((reason, debtor)) = self.execute_operations(transaction.id(), plain, sender, before_operations)? {
            if overdraft.defers(reason) {
                return Ok(Execution::Deferred { debtor });
            }
            self.writer.roll_back(before_operations);
            self.rejections.0.push(Rejection::new(self.transaction_count, reason));
            return Ok(Execution::Included { is_settled: false });
        }
        Ok(Execution::Included { is_settled: true })
    }

    /// Burns the fee and advances the lane. Returns the sender's index.
    fn consume_slot(
        &mut self,
        transaction: &Transaction,
        body: &TransactionBody,
    ) -> Result<AccountIndex, InclusionError> {
        let TransactionBody { ref sender, lane, sequence, fee, .. } = *body;
        if !self.writer.is_transaction_authorized(transaction) {
            return Err(InclusionError::Unauthorized);
        }
        let account = self.writer.find_account(sender).ok_or(InclusionError::CannotPayFee { fee })?;
        let lane = CellKey { account, field: Field::Sequence(lane) };
        let next_sequence = self.writer.get_value(lane);
        if sequence < next_sequence {
            return Err(InclusionError::SequenceConsumed { sequence, next_sequence });
        }
        if sequence > next_sequence {
            return Err(InclusionError::SequenceGap { sequence, next_sequence });
        }
        if !self.writer.burn_fee(account, fee) {
            return Err(InclusionError::CannotPayFee { fee });
        }
        self.writer.set_value(lane, next_sequence + 1);
        Ok(account)
    }

    /// Returns `None` if all operations settle.
    fn execute_operations<'t>(
        &mut self,
        id: &TransactionId,
        plain: &'t PlainTransaction,
        sender: AccountIndex,
        start: &Savepoint,
    ) -> Result<Option<Failure<'t>>, InclusionError> {
        let body = &plain.body;
        let deadline_ms = body.find_deadline_ms().filter(|_| self.version >= DEADLINE_BLOCK_VERSION);
        if self.height > body.expiry_height || deadline_ms.is_some_and(|deadline_ms| self.clock.is_past(deadline_ms)) {
            return Ok(Some((RejectionReason::Expired, &body.sender)));
        }
        if let [Operation::SetPolicy(_)] = body.operations[..]
            && let Err(failure) = self.claim_policy_change(&body.sender, body.find_policy_height().unwrap_or(u64::MAX))
        {
            return Ok(Some(failure));
        }
        if body.find_guard().zip(self.prices.capacity).is_some_and(|(guard, capacity)| {
            !self.writer.apply_guard(id, body.lane, guard, sender, self.height, capacity)
        }) {
            return Ok(Some((RejectionReason::GuardConflict, &body.sender)));
        }
        for operation in &body.operations {
            if let Err(failure) = self.writer.execute_operation(plain, sender, operation) {
                return Ok(Some(failure));
            }
            self.check_growth()?;
        }
        Ok(self.raise_reserve(sender, start, 0).err().map(|reason| (reason, &body.sender)))
    }

    /// Fails if the policy of `address` has changed above `checked_height`, because the signers have approved the replacement
    /// of an earlier one. The caller rolls a later failure back.
    fn claim_policy_change<'t>(&mut self, address: &'t PublicKey, checked_height: u64) -> Result<(), Failure<'t>> {
        if self.version < DEADLINE_BLOCK_VERSION {
            return Ok(());
        }
        let key = create_policy_height_key(address);
        if self.writer.read_value::<u64>(&key) > Some(checked_height) {
            return Err((RejectionReason::KeysChanged, address));
        }
        self.writer.write_value(key, &self.height);
        Ok(())
    }

    pub fn count_growth_units(&self) -> u64 {
        self.writer.growth.unit_count + self.writer.growth.retention_unit_count
    }

    fn check_growth(&self) -> Result<(), InclusionError> {
        if self.count_growth_units() > self.max_growth_units { Err(InclusionError::GrowthLimit) } else { Ok(()) }
    }

    /// Adds `byte_reserve` and the price of the rows since `start` to the reserve of `account`. If there is either, its
    /// balance must cover the reserve.
    #[inline]
    fn raise_reserve(
        &mut self,
        account: AccountIndex,
        start: &Savepoint,
        byte_reserve: Amount,
    ) -> Result<(), RejectionReason> {
        if (self.writer.growth.unit_count == start.growth.unit_count && byte_reserve == 0)
            || self.version < RULES_VERSION
        {
            return Ok(());
        }
        let new_counts = self.writer.growth.count_rows_since(&start.growth);
        if self
            .prices
            .capacity
            .is_some_and(|capacity| !capacity.holds_rows(new_counts, self.writer.get_priced_counts()))
        {
            return Err(RejectionReason::StateFull);
        }
        self.writer.increase_reserve(account, self.prices.compute_reserve(new_counts).saturating_add(byte_reserve));
        self.writer.covers_reserve(account).then_some(()).ok_or(RejectionReason::InsufficientReserve)
    }
}

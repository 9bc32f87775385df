//! Queries from other threads. No query holds two locks at once. An admission locks the tables, and then the mempool.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use foldhash::HashSet;
use nilvara_types::{
    Action, Amount, Content, Genesis, InvalidKey, IssuedCurrency, LaneKey, Operation, OutcomeChain, Payment, PaymentId,
    Priority, PublicKey, Transaction, TransactionId,
};
use parking_lot::RwLock;

use crate::{
    AccountState, Admission, AdmissionError, Fees, MempoolUsage, Origin, PendingTransaction,
    account::Field,
    account_state::read_final_account,
    admission::{SenderState, check_includable},
    execution::list_credits,
    instructions::InstructionFeed,
    instructions::InstructionReader,
    legacy::Capacity,
    mempool::{Access, Mempool, Slot, get_slot},
    prefetch::{BATCH_OPERATION_COUNT, list_execution_keys, split_batches},
    pricing::{FREE_REWARD_ACCOUNT_COUNT, PriceSchedule, RowKind, StatePrices},
    recent_payloads::RecentPayloads,
    records::{
        CurrencyRecord, StateReader, create_account_key, create_currency_key, create_holder_key, create_lane_key,
        decode_value,
    },
    tables::Tables,
};

/// How often a query runs without the lock before it excludes the ledger's thread.
const OPTIMISTIC_READ_COUNT: usize = 3;

/// One issued currency after the final block at `final_height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrencyState {
    pub final_height: u64,
    /// Issued less redeemed, which equals the sum of all balances.
    pub supply: Amount,
    /// The number of accounts that have a cell for the currency, even an empty one.
    pub holder_count: usize,
    /// The requested part of those accounts, with their balances.
    pub holders: Vec<(PublicKey, Amount)>,
}

/// One account's payment outcomes up to the final block at `final_height`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutcomeState {
    pub final_height: u64,
    pub chain: OutcomeChain,
    /// See [`LedgerReader::get_last_legacy_height`].
    pub last_legacy_height: Option<u64>,
}

/// A handle on the final state and the mempool of a [`Ledger`](crate::Ledger).
#[derive(Clone)]
pub struct LedgerReader {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) tables: Arc<RwLock<Tables>>,
    pub(crate) mempool: Arc<RwLock<Mempool>>,
    pub(crate) instruction_feed: Arc<InstructionFeed>,
    pub(crate) recent_payloads: Arc<RecentPayloads>,
}

impl LedgerReader {
    /// Runs `read` on one final state. It does not hold the lock, so that the ledger does not wait for its disk reads. `read`
    /// must not panic on parts of two states; such a result is discarded.
    pub(crate) fn read_final<T>(&self, read: impl Fn(&Tables) -> T) -> T {
        for _ in 0..OPTIMISTIC_READ_COUNT {
            let tables = self.tables.read().clone();
            let result = read(&tables);
            if self.tables.read().final_height == tables.final_height {
                return result;
            }
        }
        read(&self.tables.read())
    }

    pub fn get_account(&self, key: &PublicKey) -> AccountState {
        self.read_final(|tables| read_final_account(&tables.records, key, tables.final_height))
    }

    pub fn get_outcome_state(&self, key: &PublicKey) -> OutcomeState {
        self.read_final(|tables| OutcomeState {
            final_height: tables.final_height,
            chain: tables.inspect_account(key, |account| account.chain),
            last_legacy_height: tables.globals.last_legacy_height,
        })
    }

    /// Returns the final height, the lowest checked height with which a long-lived batch with `id` can take effect in a later
    /// block, and the expiry of the id's retention record.
    pub fn get_id_retention(&self, sender: &PublicKey, id: &PaymentId) -> (u64, u64, Option<u64>) {
        self.read_final(|tables| {
            let record =
                crate::retention::find_retention(tables, &(*sender, *id), |time_ms| time_ms < tables.final_time_ms);
            let window_start = (tables.final_height + 1).saturating_sub(nilvara_types::PAYMENT_WINDOW_HEIGHTS);
            let min_checked_height =
                record.map_or(window_start, |record| record.min_checked_height.max(record.last_outcome_height));
            (tables.final_height, min_checked_height, record.map(|record| record.expiry_ms))
        })
    }

    /// See [`InstructionReader::is_instruction_voided`].
    pub fn is_instruction_voided(&self, sender: &PublicKey, id: &PaymentId) -> Option<bool> {
        self.read_final(|tables| tables.is_instruction_voided(sender, id))
    }

    /// Caches the records that `transactions` use, so that their execution does not wait for the disk.
    pub fn prefetch_records<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        let records = self.tables.read().records.clone();
        records.prefetch_records(|| list_execution_keys(transactions));
    }

    /// Caches the records that [`Self::try_admit_transactions`] reads, so that it does not hold a lock while it waits for the disk.
    pub fn prefetch_payers(&self, transactions: &[Transaction]) {
        let records = self.tables.read().records.clone();
        let addresses = transactions.iter().map(Transaction::get_paying_account);
        records.prefetch_records(|| addresses.map(create_account_key).collect());
    }

    /// Returns the memory of the cached records.
    pub fn count_cache_bytes(&self) -> usize {
        self.tables.read().records.count_memory_bytes()
    }

    pub fn get_final_version(&self) -> u8 {
        self.tables.read().final_version
    }

    /// Returns the height of the last block before version 4, or `None` until a block of that version is final.
    pub fn get_last_legacy_height(&self) -> Option<u64> {
        self.tables.read().globals.last_legacy_height
    }

    /// Returns for each of `ids` the pending batches of `sender` with that id, oldest first. A batch stays pending until after
    /// the final state has its outcome.
    pub fn list_pending_attempts(&self, sender: &PublicKey, ids: &[PaymentId]) -> Vec<Vec<PendingTransaction>> {
        ids.chunks(BATCH_OPERATION_COUNT).flat_map(|ids| self.mempool.read().list_attempts(sender, ids)).collect()
    }

    /// Returns the pending plain transactions and batches of `sender`, oldest first.
    pub fn list_pending_of_sender(&self, sender: &PublicKey) -> Vec<PendingTransaction> {
        self.mempool.read().list_pending_of_sender(sender)
    }

    /// Returns the supply of `currency`, and the holders with `indexes`. They are in the order of their first credit, except
    /// that the last takes the index of one whose cell is removed.
    pub fn get_currency(&self, currency: &IssuedCurrency, indexes: Range<usize>) -> CurrencyState {
        self.read_final(|tables| {
            let mut state =
                CurrencyState { final_height: tables.final_height, supply: 0, holder_count: 0, holders: Vec::new() };
            let Some(index) = tables.find_currency_index(currency) else { return state };
            let record = tables.read_value::<CurrencyRecord>(&create_currency_key(index));
            state.holder_count = record.map_or(0, |record| record.holder_count as usize);
            let keys = (indexes.start..indexes.end.min(state.holder_count))
                .map(|holder| create_holder_key(index, holder as u64));
            let addresses: Vec<_> =
                tables.records.read_records(&Vec::from_iter(keys)).iter().filter_map(decode_value).collect();
            tables.records.prefetch_records(|| addresses.iter().map(create_account_key).collect());
            let get_balance = |address: &PublicKey| tables.get_field(address, Field::IssuedBalance(index));
            state.holders = addresses.iter().map(|address| (*address, get_balance(address))).collect();
            CurrencyState { supply: get_balance(currency.issuer()), ..state }
        })
    }

    /// Returns the fee in the child of the final block.
    pub fn get_operation_fee(&self) -> Amount {
        self.tables.read().get_operation_fee(&self.genesis)
    }

    pub fn get_fee_schedule(&self) -> nilvara_types::FeeSchedule {
        self.tables.read().get_final_fee_schedule(&self.genesis)
    }

    /// Returns the prices in the child of the final block.
    pub fn get_state_prices(&self) -> StatePrices {
        PriceSchedule::from_final_state(&self.genesis, &self.tables.read()).to_prices()
    }

    /// Returns whether the ledger has so many accounts that some block may have paid no reward to a miner without one.
    pub fn may_withhold_rewards(&self) -> bool {
        let counts = self.tables.read().globals.counts;
        counts[RowKind::Account] >= FREE_REWARD_ACCOUNT_COUNT
            || Capacity::from_genesis(&self.genesis).is_nearly_full(RowKind::Account, counts)
    }

    /// Returns the lowest sequence of a lane that no final block has consumed.
    pub fn get_next_sequence(&self, lane_key: &LaneKey) -> u64 {
        self.read_final(|tables| {
            let lane = tables.read_value::<(PublicKey, u16)>(&create_lane_key(lane_key));
            lane.map_or(0, |(address, lane)| tables.get_field(&address, Field::Sequence(lane)))
        })
    }

    pub fn get_fees(&self) -> Fees {
        Fees::read(&self.genesis, &self.tables.read())
    }

    /// In use units per second.
    pub fn get_target_rate(&self) -> u32 {
        self.tables.read().globals.get_target_rate(&self.genesis).get()
    }

    /// Returns the priority that each of the pending `transactions` got at its admission.
    pub fn list_priorities(&self, transactions: &[Transaction]) -> Vec<Priority> {
        let mempool = self.mempool.read();
        let batches =
            transactions.chunks(BATCH_OPERATION_COUNT).inspect(|batch| mempool.prefetch_batch(batch, Access::Entry));
        batches.flatten().map(|transaction| mempool.get_priority(transaction.id())).collect()
    }

    pub fn find_pending(&self, id: &TransactionId) -> Option<PendingTransaction> {
        self.mempool.read().find_pending(id)
    }

    /// Returns whether the node has recently held or verified the transaction `id`, and has dropped it.
    pub fn is_dropped(&self, id: &TransactionId) -> bool {
        self.mempool.read().dropped_ids.contains(id)
    }

    /// Records that the transaction `id` has valid signatures for this network, and that its slot is consumed.
    pub fn record_dropped(&self, id: TransactionId) {
        self.mempool.write().dropped_ids.insert(id);
    }

    /// Returns the ids for which [`Self::is_dropped`] holds, oldest first.
    pub fn list_dropped_ids(&self) -> Vec<TransactionId> {
        self.mempool.read().dropped_ids.list_latest_ids(usize::MAX)
    }

    /// Returns those of [`Self::list_dropped_ids`] that were dropped since the last call.
    pub fn take_new_dropped_ids(&self) -> Vec<TransactionId> {
        self.mempool.write().dropped_ids.take_new_ids()
    }

    /// Returns the pending transactions of one slot, in no order.
    pub fn list_slot_candidates(&self, lane_key: LaneKey, sequence: u64) -> Vec<Transaction> {
        self.mempool.read().list_slot_candidates((lane_key, sequence))
    }

    /// Returns the maximal runs of pending sequence numbers as (lane, run), in ascending order.
    ///
    /// Call it before [`Self::get_account`]: a sequence that turns final between the two calls then appears in both
    /// results instead of in neither.
    pub fn list_pending_sequences(&self, sender: &PublicKey) -> Vec<(u16, RangeInclusive<u64>)> {
        self.mempool.read().list_pending_sequences(sender)
    }

    /// Predicts [`Ledger::admit_transactions`](crate::Ledger::admit_transactions) for a client's request, before
    /// the cost of verifying its signatures. Counts only final funds toward the fee, and refuses a busy sender earlier
    /// if the mempool is congested. Does not check whether a batch's ids have outcomes.
    ///
    /// Returns [`Admission::Duplicate`] only if a client has already submitted this id here, so that admitting it again
    /// would have no effect.
    pub fn precheck_transactions(&self, transactions: &[Transaction]) -> Vec<Result<Admission, AdmissionError>> {
        self.precheck_with_limits(transactions, [usize::MAX; 2])
    }

    /// Like [`Self::precheck_transactions`], but refuses those of each [`Priority`](nilvara_types::Priority) once they have its `free_bytes`.
    pub fn precheck_with_limits(
        &self,
        transactions: &[Transaction],
        mut free_bytes: [usize; 2],
    ) -> Vec<Result<Admission, AdmissionError>> {
        let mut gapless_slots = HashSet::default();
        let records = self.tables.read().records.clone();
        let batches = split_batches(transactions).inspect(|batch| {
            records.read_records(&list_execution_keys(*batch));
            self.mempool.read().prefetch_batch(batch, Access::Admission);
        });
        batches
            .flatten()
            .map(|transaction| self.precheck_transaction(transaction, &mut gapless_slots, &mut free_bytes))
            .collect()
    }

    /// `gapless_slots` collects the slots of the request that have passed and that follow no gap.
    fn precheck_transaction(
        &self,
        transaction: &Transaction,
        gapless_slots: &mut HashSet<Slot>,
        free_bytes: &mut [usize; 2],
    ) -> Result<Admission, AdmissionError> {
        let state @ SenderState { next_sequence, native_balance: balance, .. } = {
            let tables = self.tables.read();
            let state = check_includable(&self.genesis, &tables, None, transaction)?;
            let is_authorized = tables.is_transaction_authorized(transaction);
            is_authorized.then_some(state).ok_or(AdmissionError::Unauthorized)?
        };
        self.check_new_keys(transaction)?;
        let mempool = self.mempool.read();
        let (lane_key, sequence) = get_slot(transaction.id());
        let follows_gap = mempool.follows_gap(transaction, state) && !gapless_slots.contains(&(lane_key, sequence - 1));
        let is_pending = mempool.is_pending(transaction.id());
        if !is_pending {
            let (fees, priority) = (mempool.get_fees(), mempool.traffic.predict_priority(transaction, balance));
            fees.check_margin(transaction, mempool.traffic.get_fee_priority(transaction, priority), Origin::Local)?;
            // During a finalization the pending fees include some that `balance` has already paid, so only the
            // admission itself compares their sum.
            let fee = transaction.compute_charge(fees.base_fee);
            if fee > balance {
                return Err(AdmissionError::CannotPayFee { balance, required: fee.into() });
            }
            mempool.check_congestion(transaction, priority, follows_gap)?;
            let next_sequence = if follows_gap { next_sequence } else { sequence };
            mempool.check_capacity(transaction, SenderState { next_sequence, ..state })?;
            let free_bytes = &mut free_bytes[priority as usize];
            if *free_bytes == 0 {
                return Err(AdmissionError::Congested(priority));
            }
            *free_bytes = free_bytes.saturating_sub(transaction.encoded_length());
        }
        if !follows_gap {
            gapless_slots.insert((lane_key, sequence));
        }
        Ok(if is_pending && mempool.is_local(transaction.id()) { Admission::Duplicate } else { Admission::Admitted })
    }

    /// Removes the transactions for which their slot, their sender's share or the mempool has no space in any state,
    /// and those that a peer or client has already delivered, unless a key rotation may need their new signatures.
    pub fn retain_fitting_transactions(&self, transactions: &mut Vec<Transaction>) {
        let mut results = Vec::with_capacity(transactions.len());
        for batch in split_batches(transactions) {
            let mempool = self.mempool.read();
            mempool.prefetch_batch(batch, Access::Payments);
            results.extend(batch.iter().map(|transaction| {
                let next_sequence = transaction.id().sequence;
                let state = SenderState { next_sequence, native_balance: Amount::MAX, ..SenderState::default() };
                match mempool.find_origin(transaction.id()) {
                    Some(origin) => origin.is_none() || mempool.may_renew_signatures(transaction),
                    None => mempool.check_capacity(transaction, state).is_ok(),
                }
            }));
        }
        let mut results = results.into_iter();
        transactions.retain(|_| results.next() == Some(true));
    }

    /// A decompression costs more than the execution of a transfer, so only the node that a client submits to checks,
    /// and only the keys of a policy and the recipients that have no account.
    fn check_new_keys(&self, transaction: &Transaction) -> Result<(), InvalidKey> {
        let policy = match transaction.content() {
            Content::Plain(plain) => match plain.body.operations.as_slice() {
                [Operation::SetPolicy(policy)] => Some(policy),
                _ => None,
            },
            Content::Batch(signed) => match signed.batch.payments.as_slice() {
                [Payment { action: Action::SetPolicy(policy), .. }] => Some(policy),
                _ => None,
            },
        };
        policy.iter().flat_map(|policy| &policy.keys).try_for_each(PublicKey::check_validity)?;
        let recipients = list_credits(transaction).map(|(recipient, ..)| recipient);
        recipients.filter(|key| !self.tables.read().has_account(key)).try_for_each(PublicKey::check_validity)
    }

    /// Returns whether [`Self::precheck_transactions`] refuses busy senders.
    pub fn is_congested(&self) -> bool {
        self.mempool.read().is_congested()
    }

    /// Like [`Self::is_congested`], but also holds if only one sender is refused.
    pub fn limits_any_sender(&self) -> bool {
        self.mempool.read().limits_any_sender()
    }

    /// Returns the encoded length of the executable transactions that no validated block contains.
    pub fn get_executable_payload_bytes(&self) -> u64 {
        self.mempool.read().get_executable_payload_bytes()
    }

    pub fn get_mempool_usage(&self) -> MempoolUsage {
        self.mempool.read().get_usage()
    }
}

//! Queries from other threads. No query holds two locks at once.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use foldhash::HashSet;
use nilvara_types::{
    Action, Amount, Asset, AssetId, Content, Genesis, InvalidKey, IssuedCurrency, LaneKey, NATIVE_ASSET, Operation,
    OutcomeChain, POLICY_LANE, Payment, PaymentId, PublicKey, RETIRED_LANES, SigningPolicy, Transaction, TransactionId,
};
use parking_lot::RwLock;

use crate::{
    Admission, AdmissionError, MempoolUsage, PendingTransaction,
    admission::{SenderState, check_includable},
    capacity::Pool,
    cell::TipDifferences,
    execution::list_credits,
    mempool::{Mempool, Slot, get_slot},
    policy::Policies,
    prefetch::{BATCH_OPERATION_COUNT, prefetch_execution, split_batches},
    pricing::{PriceSchedule, StatePrices},
    tables::{CellKey, Field, Tables},
};

/// One account after the final block at `final_height`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub final_height: u64,
    /// The positive balances, by ascending asset.
    pub balances: Vec<(AssetId, Amount)>,
    /// The (lane, next sequence) of each used lane, by ascending lane. The next sequence of any other lane is 0.
    pub next_sequences: Vec<(u16, u64)>,
    /// The positive balances in other accounts' currencies, in ascending order.
    pub issued_balances: Vec<(IssuedCurrency, Amount)>,
    /// The positive supplies of the account's own currencies, in ascending order.
    pub supplies: Vec<(IssuedCurrency, Amount)>,
    /// The part of the native balance that can pay only fees.
    pub reserve: Amount,
    /// `None` if the account has never set one.
    pub policy: Option<SigningPolicy>,
}

/// One issued currency after the final block at `final_height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrencyState {
    pub final_height: u64,
    /// Issued less redeemed, which equals the sum of all balances.
    pub supply: Amount,
    /// The number of accounts that have ever had a balance.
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
}

impl LedgerReader {
    pub fn get_account(&self, key: &PublicKey) -> AccountState {
        let tables = self.tables.read();
        let mut account = AccountState { final_height: tables.final_height, ..AccountState::default() };
        let cells = tables.find_account(key).into_iter().flat_map(|index| tables.list_cells(index));
        for cell in cells.filter(|cell| cell.final_value > 0) {
            match cell.get_key().field {
                Field::Balance(asset) => account.balances.push((asset, cell.final_value)),
                Field::Sequence(lane) => account.next_sequences.push((lane, cell.final_value)),
                Field::IssuedBalance(index) => {
                    let currency = tables.currencies.get_currency(index);
                    let amounts =
                        if currency.issuer() == key { &mut account.supplies } else { &mut account.issued_balances };
                    amounts.push((currency, cell.final_value));
                }
                Field::RESERVE => account.reserve = cell.final_value,
                Field::POLICY => account.policy = Policies { tables: &tables, tip: None }.find_policy(key),
                Field::Attribute(_) => {}
            }
        }
        drop(tables);
        account.balances.sort_unstable();
        account.next_sequences.sort_unstable();
        account.issued_balances.sort_unstable();
        account.supplies.sort_unstable();
        account
    }

    pub fn get_outcome_state(&self, key: &PublicKey) -> OutcomeState {
        let tables = self.tables.read();
        let read_chain = |account| tables.read_outcome_chain(account, |cell| tables.cells[cell].final_value);
        let chain = tables.find_account(key).map(read_chain).unwrap_or_default();
        OutcomeState { final_height: tables.final_height, chain, last_legacy_height: tables.last_legacy_height }
    }

    /// Returns the height of the last block before version 4, or `None` until a block of that version is final.
    pub fn get_last_legacy_height(&self) -> Option<u64> {
        self.tables.read().last_legacy_height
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

    /// Returns the index and the asset of each cell that holds a balance of `key`, by ascending index. A cell of the final
    /// state keeps its index in every later state.
    pub fn list_balance_cells(&self, key: &PublicKey) -> Vec<(usize, Asset)> {
        let tables = self.tables.read();
        let cells = tables.find_account(key).into_iter().flat_map(|index| tables.list_cells(index));
        let mut balance_cells = Vec::from_iter(cells.filter_map(|cell| {
            let asset = match cell.get_key().field {
                Field::Balance(asset) => Asset::Genesis(asset),
                Field::IssuedBalance(index) => tables.currencies.get_currency(index).into(),
                Field::Sequence(_) | Field::Attribute(_) => return None,
            };
            // An issuer's cell holds the supply.
            (!asset.is_issued_by(key)).then_some((tables.find_cell(cell.get_key())? as usize, asset))
        }));
        drop(tables);
        balance_cells.sort_unstable_by_key(|cell| cell.0);
        balance_cells
    }

    pub fn get_final_height_and_cell_count(&self) -> (u64, usize) {
        let tables = self.tables.read();
        (tables.final_height, tables.final_counts.cells)
    }

    /// Returns the final values of the cells with `indexes`.
    pub fn list_cell_values(&self, indexes: Range<usize>) -> Vec<u64> {
        self.tables.read().cells.iter_from(indexes.start).take(indexes.len()).map(|cell| cell.final_value).collect()
    }

    /// Returns the supply of `currency`, and the holders with `indexes` in the order of their first credit.
    pub fn get_currency(&self, currency: &IssuedCurrency, indexes: Range<usize>) -> CurrencyState {
        let tables = self.tables.read();
        let row = tables.currencies.find_index(currency).map(|index| &tables.currencies.rows[usize::from(index)]);
        let cells = row.map_or(&[][..], |row| &row.cells);
        let final_cells = &cells[..cells.partition_point(|&cell| (cell as usize) < tables.final_counts.cells)];
        let holder_cells =
            final_cells.iter().skip(1).skip(indexes.start).take(indexes.len()).map(|&cell| &tables.cells[cell]);
        CurrencyState {
            final_height: tables.final_height,
            supply: final_cells.first().map_or(0, |&cell| tables.cells[cell].final_value),
            holder_count: final_cells.len().saturating_sub(1),
            holders: holder_cells.map(|cell| (tables.accounts[cell.get_key().account].key, cell.final_value)).collect(),
        }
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

    /// Returns whether `key` has no prepaid cell left, and the price of a lane has risen to over half of its unreserved funds.
    pub fn should_reuse_lanes(&self, key: &PublicKey) -> bool {
        let tables = self.tables.read();
        let schedule = PriceSchedule::from_final_state(&self.genesis, &tables);
        let [balance, reserve] =
            [Field::Balance(NATIVE_ASSET), Field::RESERVE].map(|field| tables.get_final_value(key, field));
        schedule.capacity.count_doublings(Pool::SenderCells, schedule.counts.pools) != Some(0)
            && schedule
                .compute_row_price(Pool::SenderCells)
                .is_none_or(|price| price > balance.saturating_sub(reserve) / 2)
            && tables
                .find_account(key)
                .is_some_and(|account| tables.count_unused_prepaid_cells(account, schedule.counts) == 0)
    }

    /// Returns [`POLICY_LANE`], unless no later block can open that lane for `key`. Its lanes other than 0 and the retired ones are
    /// then fixed, and the result is the highest of them, or 0. So policy changes in two different results cannot both settle.
    pub fn select_policy_lane(&self, key: &PublicKey) -> u16 {
        let tables = self.tables.read();
        let schedule = PriceSchedule::from_final_state(&self.genesis, &tables);
        // The first block can raise the capacity.
        let is_full = tables.final_height > 0 && schedule.compute_row_price(Pool::SenderCells).is_none();
        match tables.find_account(key) {
            Some(account) if is_full && tables.count_unused_prepaid_cells(account, schedule.counts) == 0 => {
                let find_lane = |key: CellKey| match key.field {
                    Field::Sequence(lane) if !RETIRED_LANES.contains(&lane) => Some(lane),
                    _ => None,
                };
                let cells = tables.list_cells(account).filter(|cell| cell.final_value > 0);
                cells.filter_map(|cell| find_lane(cell.get_key())).max().unwrap_or(0)
            }
            _ => POLICY_LANE,
        }
    }

    /// Returns the lowest sequence of a lane that no final block has consumed.
    pub fn get_next_sequence(&self, lane_key: &LaneKey) -> u64 {
        self.tables.read().get_final_sequence(lane_key)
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
        let mut gapless_slots = HashSet::default();
        let batches = split_batches(transactions).inspect(|batch| {
            prefetch_execution(&self.tables.read(), &TipDifferences::default(), batch);
            self.mempool.read().prefetch_batch(batch);
        });
        batches.flatten().map(|transaction| self.precheck_transaction(transaction, &mut gapless_slots)).collect()
    }

    /// `gapless_slots` collects the slots of the request that have passed and that follow no gap.
    fn precheck_transaction(
        &self,
        transaction: &Transaction,
        gapless_slots: &mut HashSet<Slot>,
    ) -> Result<Admission, AdmissionError> {
        let state @ SenderState { next_sequence, native_balance: balance, .. } = {
            let tables = self.tables.read();
            let state = check_includable(&self.genesis, &tables, None, transaction)?;
            let is_authorized = Policies { tables: &tables, tip: None }.is_transaction_authorized(transaction);
            is_authorized.then_some(state).ok_or(AdmissionError::Unauthorized)?
        };
        self.check_new_keys(transaction)?;
        let mempool = self.mempool.read();
        let (lane_key, sequence) = get_slot(transaction.id());
        let follows_gap = mempool.follows_gap(transaction, state) && !gapless_slots.contains(&(lane_key, sequence - 1));
        let is_pending = mempool.is_pending(transaction.id());
        if !is_pending {
            // During a finalization the pending fees include some that `balance` has already paid, so only the
            // admission itself compares their sum.
            let fee = transaction.fee();
            if fee > balance {
                return Err(AdmissionError::CannotPayFee { balance, required: fee.into() });
            }
            mempool.check_congestion(transaction, follows_gap)?;
            let next_sequence = if follows_gap { next_sequence } else { sequence };
            mempool.check_capacity(transaction, SenderState { next_sequence, ..state })?;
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
            mempool.prefetch_batch(batch);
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
        recipients.filter(|key| self.tables.read().find_account(key).is_none()).try_for_each(PublicKey::check_validity)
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

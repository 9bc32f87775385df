//! Every pending transaction: those admitted from clients and peers, and those of validated tentative blocks.
//!
//! An admitted transaction is *waiting* while no validated block contains it. Unless the state is large, only waiting
//! transactions count against the limit. An admitted transaction leaves when no later block can contain it, or when it
//! is evicted as stale. The *sender* whose limits apply to a transaction is its paying account.

mod batches;

use std::{
    collections::BTreeSet, hash::BuildHasher, hint::black_box, num::Wrapping, ops::RangeInclusive, sync::Arc,
    time::Duration,
};

use foldhash::{HashSet, quality::RandomState};
use nilvara_types::{Amount, Content, Genesis, Hash, LaneKey, PublicKey, Transaction, TransactionBody, TransactionId};
use smallvec::SmallVec;

use crate::{
    Admission, AdmissionError, MempoolLimits, Origin,
    admission::{MAX_SLOT_CANDIDATES, SenderState, estimate_memory, is_admissible_signer, sum_native_payments},
    arrival_order::{Arrival, ArrivalOrder},
    batch_index::BatchIndex,
    block_tree::BlockTree,
    dropped_ids::DroppedIds,
    hashed_slab::HashedSlab,
    pricing::compute_byte_reserve,
    selection::Candidates,
    sequence_runs::SequenceRuns,
    shared_budget::SharedBudget,
    state::State,
    tables::Field,
};

/// A sender may hold four times the free bytes, so that small senders still find space, and at most half of the mempool.
const SENDER_SHARE: SenderShare = SenderShare { free_bytes_factor: 4, eighth_count: 4 };
/// The share for a transaction that precedes a pending one of its lane, which cannot drain without it.
const GAP_FILL_SHARE: SenderShare = SenderShare { free_bytes_factor: 64, eighth_count: 5 };
/// A transaction that may never execute may never pay, so it cannot use the last 1/4 of the mempool.
const EXECUTABLE_RESERVE_DIVISOR: usize = 4;
/// Once executable transactions fill two blocks or 1/2 of the mempool, a client's sender may hold only 1/4096 of it.
/// Transactions wait until their block is executed, so a limit of one block would leave the next block partly empty.
const CONGESTION_BLOCK_COUNT: u64 = 2;
const CONGESTION_DIVISOR: usize = 2;
const CONGESTED_SHARE_DIVISOR: usize = 4096;
/// The executable transactions of clients leave 1/3 of the mempool to gossip, however many senders they have.
const GOSSIP_RESERVE_DIVISOR: usize = 3;
/// A client's transaction may follow a gap only while unexecutable ones fill at most 1/8 of the mempool. They would
/// otherwise take the space in which reordered gossip waits. See `journal/overload.md`.
const CLIENT_GAP_DIVISOR: usize = 8;
/// Beside a large state, small senders may exceed the limit on all pending transactions by 1/4.
const PENDING_MARGIN_DIVISOR: usize = 4;

/// A limit on one sender's waiting bytes, from clients and from peers.
struct SenderShare {
    free_bytes_factor: usize,
    /// In eighths of [`MempoolLimits::max_bytes`].
    eighth_count: usize,
}

type EntryIndex = u32;
type SenderIndex = u32;

/// One sequence number of one lane.
pub type Slot = (LaneKey, u64);

/// The height and hash of a tentative block.
pub type BlockReference = Arc<(u64, Hash)>;

pub fn get_slot(id: &TransactionId) -> Slot {
    (id.lane_key, id.sequence)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingTransaction {
    pub transaction: Transaction,
    /// The (height, hash) of each validated tentative block that contains the transaction, in validation order.
    pub blocks: Vec<(u64, Hash)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MempoolUsage {
    /// Includes the transactions of validated tentative blocks.
    pub pending_count: usize,
    pub waiting_count: usize,
    /// The figure that [`MempoolLimits::max_bytes`] limits.
    pub waiting_bytes: usize,
}

struct Entry {
    transaction: Transaction,
    sender: SenderIndex,
    arrival: Arrival,
    /// `None` for a transaction that is known from blocks only.
    origin: Option<Origin>,
    /// Whether it followed no gap and its fee was covered, on arrival or when its gap was filled.
    was_executable: bool,
    /// Whether a block that contained it was discarded.
    has_discarded_block: bool,
    blocks: SmallVec<[BlockReference; 3]>,
}

impl Entry {
    fn to_pending(&self) -> PendingTransaction {
        let blocks = self.blocks.iter().map(|reference| **reference).collect();
        PendingTransaction { transaction: self.transaction.clone(), blocks }
    }
}

fn find_body(transaction: &Transaction) -> Option<&TransactionBody> {
    transaction.as_plain().map(|plain| &plain.body)
}

#[derive(Default)]
struct Sender {
    key: PublicKey,
    /// The sender's parts of the budgets of [`Indexes`].
    executable_bytes: usize,
    executable_payload_bytes: usize,
    unexecutable_bytes: usize,
    pending_bytes: usize,
    pending_fees: u128,
    pending_native_payments: u128,
    /// Only the transactions of rival blocks can make this overflow, which merely weakens [`Self::check_funds`].
    pending_byte_reserve: Wrapping<Amount>,
    /// The number of lanes whose sequence 0 is pending.
    new_lane_count: usize,
    /// The (lane, sequence) of each pending slot.
    sequences: SequenceRuns,
}

impl Sender {
    fn get_waiting_bytes(&self) -> usize {
        self.executable_bytes + self.unexecutable_bytes
    }

    fn is_new_lane(&self, body: &TransactionBody) -> bool {
        body.sequence == 0 && !self.sequences.contains_range(body.lane, 0..1)
    }

    /// Returns whether the lane of `transaction` has a pending sequence at or after its own.
    fn has_successors(&self, transaction: &Transaction) -> bool {
        find_body(transaction).is_some_and(|body| self.sequences.contains_at_or_after(body.lane, body.sequence))
    }

    /// Returns whether `transaction` waits for a sequence that is not pending, or for many blocks.
    fn follows_gap(&self, transaction: &Transaction, state: SenderState) -> bool {
        find_body(transaction).map_or(state.is_ahead, |body| {
            !self.sequences.contains_range(body.lane, state.next_sequence..body.sequence)
        })
    }

    /// Checks that the native balance covers the fees, bytes and new lanes of `transaction` and of the pending ones.
    fn check_funds(&self, transaction: &Transaction, state: SenderState) -> Result<(), AdmissionError> {
        let body = find_body(transaction);
        if let Some(body) = body.filter(|_| state.is_lane_unavailable) {
            return Err(AdmissionError::LaneCapacity(body.lane));
        }
        let (balance, fees) = (state.native_balance, self.pending_fees + u128::from(transaction.fee()));
        if fees > u128::from(balance) {
            return Err(AdmissionError::CannotPayFee { balance, required: fees });
        }
        if !state.has_account {
            return Err(AdmissionError::UnknownSender);
        }
        let Some(price) = state.inclusion_price else { return Ok(()) };
        let lane_count = body
            .filter(|body| body.sequence == 0)
            .map_or(0, |body| self.new_lane_count + usize::from(self.is_new_lane(body)));
        let reserve = price.compute_required_balance(lane_count, self.pending_byte_reserve.0.into());
        let required = fees + reserve.ok_or(AdmissionError::PrepaidLanesPending)?;
        if required > u128::from(balance) {
            Err(AdmissionError::CannotCoverReserve { balance, required })
        } else {
            Ok(())
        }
    }
}

/// What is derived from the entries.
#[derive(Default)]
struct Indexes {
    operation_fee: Amount,
    senders: HashedSlab<Sender>,
    waiting: ArrivalOrder,
    /// The estimated memory of the waiting entries that have `was_executable`.
    executable: SharedBudget,
    /// The encoded length of the same entries.
    executable_payload: SharedBudget,
    /// The estimated memory of the other waiting entries.
    unexecutable: SharedBudget,
    /// The estimated memory of all entries, including those of tentative blocks.
    pending: SharedBudget,
}

impl Indexes {
    fn get_waiting_bytes(&self) -> usize {
        self.executable.total_bytes + self.unexecutable.total_bytes
    }

    /// Returns whether the entry's lane already had a pending sequence at or after its own.
    fn add_entry(&mut self, index: EntryIndex, entry: &Entry) -> bool {
        let sender = &mut self.senders[entry.sender];
        self.pending.change_bytes(&mut sender.pending_bytes, estimate_memory(&entry.transaction) as isize);
        sender.pending_fees += u128::from(entry.transaction.fee());
        sender.pending_byte_reserve += compute_byte_reserve(self.operation_fee, &entry.transaction);
        sender.pending_native_payments += sum_native_payments(&entry.transaction);
        let has_successors = sender.has_successors(&entry.transaction);
        if let Some(body) = find_body(&entry.transaction) {
            sender.new_lane_count += usize::from(sender.is_new_lane(body));
            sender.sequences.insert(body.lane, body.sequence);
        }
        if entry.blocks.is_empty() {
            self.add_waiting(index, entry);
        }
        has_successors
    }

    /// Adds a waiting entry to the budgets if `sign` is 1, and subtracts it if `sign` is -1.
    fn charge_budgets(&mut self, entry: &Entry, sign: isize) {
        let (sender, difference) =
            (&mut self.senders[entry.sender], sign * estimate_memory(&entry.transaction) as isize);
        if entry.was_executable {
            self.executable.change_bytes(&mut sender.executable_bytes, difference);
            let payload_difference = sign * entry.transaction.encoded_length() as isize;
            self.executable_payload.change_bytes(&mut sender.executable_payload_bytes, payload_difference);
        } else {
            self.unexecutable.change_bytes(&mut sender.unexecutable_bytes, difference);
        }
    }

    fn remove_entry(&mut self, entry: &Entry, is_last_of_slot: bool) {
        if entry.blocks.is_empty() {
            self.remove_waiting(entry);
        }
        let sender = &mut self.senders[entry.sender];
        self.pending.change_bytes(&mut sender.pending_bytes, -(estimate_memory(&entry.transaction) as isize));
        sender.pending_fees -= u128::from(entry.transaction.fee());
        sender.pending_byte_reserve -= compute_byte_reserve(self.operation_fee, &entry.transaction);
        sender.pending_native_payments -= sum_native_payments(&entry.transaction);
        if is_last_of_slot && let Some(body) = find_body(&entry.transaction) {
            sender.sequences.remove(body.lane, body.sequence);
            sender.new_lane_count -= usize::from(body.sequence == 0);
        }
    }

    fn add_waiting(&mut self, index: EntryIndex, entry: &Entry) {
        self.waiting.insert(entry.arrival, index);
        self.charge_budgets(entry, 1);
    }

    fn remove_waiting(&mut self, entry: &Entry) {
        self.waiting.remove(entry.arrival);
        self.charge_budgets(entry, -1);
    }
}

#[derive(Default)]
pub struct Mempool {
    pub limits: MempoolLimits,
    /// Local transactions that arrived at or after this time are no candidates.
    pub unsent_time: Option<Duration>,
    pub dropped_ids: DroppedIds,
    /// Each account whose policy a tentative block changes, with the hash of that block.
    pub policy_changes: BTreeSet<(PublicKey, Hash)>,
    /// The number of cells of the final state at the last admission.
    pub state_cell_count: usize,
    /// By the hash of the slot. The id of a batch names a slot that no other transaction has.
    entries: HashedSlab<Entry>,
    batches: BatchIndex,
    hasher: RandomState,
    indexes: Indexes,
    arrival_count: u64,
    /// Stands for any sender without pending transactions.
    new_sender: Sender,
}

impl Mempool {
    pub fn new(limits: MempoolLimits, genesis: &Genesis) -> Self {
        let payload_bytes = genesis.parameters.max_payload_bytes.saturating_mul(CONGESTION_BLOCK_COUNT);
        let indexes = Indexes {
            operation_fee: genesis.operation_fee,
            executable: SharedBudget::new(limits.max_bytes / CONGESTION_DIVISOR),
            executable_payload: SharedBudget::new(payload_bytes.try_into().unwrap_or(usize::MAX)),
            unexecutable: SharedBudget::new(limits.max_bytes / CLIENT_GAP_DIVISOR),
            pending: SharedBudget::new(limits.max_bytes),
            ..Indexes::default()
        };
        Self { limits, indexes, ..Self::default() }
    }

    /// Loads the entries of `batch` into the cache, for the reason given in [`crate::prefetch`].
    pub fn prefetch_batch(&self, batch: &[Transaction]) {
        let hashes: Vec<_> = batch.iter().map(|transaction| self.hash_slot(get_slot(transaction.id()))).collect();
        let entries: Vec<_> = hashes.into_iter().map(|hash| self.entries.list_indexes(hash).next()).collect();
        let find_sender = |(entry, transaction): (Option<EntryIndex>, &Transaction)| match entry {
            Some(index) => {
                black_box((self.entries[index].arrival, self.entries[index].blocks.len()));
                Some(self.entries[index].sender)
            }
            None => self.indexes.senders.list_indexes(self.hash_sender(transaction.get_paying_account())).next(),
        };
        let senders: Vec<_> = entries.into_iter().zip(batch).filter_map(find_sender).collect();
        for sender in senders.into_iter().map(|index| &self.indexes.senders[index]) {
            black_box((
                sender.key.0[0],
                sender.get_waiting_bytes(),
                sender.pending_fees,
                sender.new_lane_count,
                sender.sequences.is_empty(),
            ));
            sender.sequences.prefetch_runs();
        }
    }

    pub fn get_executable_payload_bytes(&self) -> u64 {
        self.indexes.executable_payload.total_bytes as u64
    }

    /// Returns whether the state leaves too little memory for full tentative blocks beside a full mempool.
    fn has_large_state(&self) -> bool {
        self.state_cell_count >= self.limits.large_state_cell_count
    }

    /// Never holds because of one sender alone.
    pub fn is_congested(&self) -> bool {
        self.indexes.executable.is_exceeded()
            || self.indexes.executable_payload.is_exceeded()
            || (self.has_large_state() && self.indexes.pending.is_exceeded())
    }

    /// Returns whether [`Self::check_congestion`] refuses some sender.
    pub fn limits_any_sender(&self) -> bool {
        self.indexes.executable.limits_any_sender()
            || self.indexes.executable_payload.limits_any_sender()
            || (self.has_large_state() && self.indexes.pending.limits_any_sender())
    }

    /// Refuses clients, those of busy senders first, while there is still space for what other nodes have accepted. A
    /// refused gossip transaction would leave a gap, behind which the rest of its lane could not execute.
    pub fn check_congestion(&self, transaction: &Transaction, follows_gap: bool) -> Result<(), AdmissionError> {
        let max_bytes = self.limits.max_bytes;
        if !follows_gap && !self.limits_any_sender() {
            return Ok(());
        }
        let sender = self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender);
        if self.is_congested() && !sender.has_successors(transaction) {
            if sender.get_waiting_bytes() > max_bytes / CONGESTED_SHARE_DIVISOR {
                return Err(AdmissionError::SenderLimit);
            }
            if self.indexes.executable.get_counted_bytes() > max_bytes - max_bytes / GOSSIP_RESERVE_DIVISOR {
                return Err(AdmissionError::Full);
            }
        }
        if follows_gap && self.indexes.unexecutable.is_exceeded() {
            return Err(AdmissionError::Full);
        }
        self.check_client_share(sender, transaction, || follows_gap)
    }

    /// Refuses a client's transaction if its sender exceeds its share of a budget, or if no memory remains beside a large state.
    fn check_client_share(
        &self,
        sender: &Sender,
        transaction: &Transaction,
        follows_gap: impl FnOnce() -> bool,
    ) -> Result<(), AdmissionError> {
        let (pending, max_bytes) = (&self.indexes.pending, self.limits.max_bytes);
        // Gap fills are not exempt: the waiting transactions alone cannot reach this limit.
        if self.has_large_state()
            && pending.get_counted_bytes().saturating_sub(max_bytes) > max_bytes / PENDING_MARGIN_DIVISOR
        {
            return Err(AdmissionError::Full);
        }
        let is_busy = self.indexes.executable.exceeds_share(sender.executable_bytes)
            || self.indexes.executable_payload.exceeds_share(sender.executable_payload_bytes);
        if (is_busy && !sender.has_successors(transaction))
            || (self.indexes.unexecutable.exceeds_share(sender.unexecutable_bytes) && follows_gap())
            || (self.has_large_state() && pending.exceeds_share(sender.pending_bytes))
        {
            return Err(AdmissionError::SenderLimit);
        }
        Ok(())
    }

    /// See [`Sender::follows_gap`].
    pub fn follows_gap(&self, transaction: &Transaction, state: SenderState) -> bool {
        self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender).follows_gap(transaction, state)
    }

    /// Checks that there is space for a transaction that is not pending. Returns whether it is executable.
    pub fn check_capacity(&self, transaction: &Transaction, state: SenderState) -> Result<bool, AdmissionError> {
        let rival_count = self.list_entries(get_slot(transaction.id())).count();
        self.check_sender_capacity(
            transaction,
            self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender),
            rival_count,
            state,
        )
    }

    fn check_sender_capacity(
        &self,
        transaction: &Transaction,
        sender: &Sender,
        rival_count: usize,
        state: SenderState,
    ) -> Result<bool, AdmissionError> {
        match transaction.content() {
            Content::Plain(plain) if rival_count >= MAX_SLOT_CANDIDATES + usize::from(plain.body.is_cancellation()) => {
                return Err(AdmissionError::TooManyConflicts);
            }
            Content::Plain(_) => {}
            Content::Batch(signed) => self.check_attempt_counts(&signed.batch)?,
        }
        let byte_count = estimate_memory(transaction);
        let free_bytes = self.limits.max_bytes.saturating_sub(self.indexes.get_waiting_bytes());
        let required = sender.pending_fees + sender.pending_native_payments + u128::from(transaction.fee());
        let is_executable = required <= u128::from(state.native_balance) && !sender.follows_gap(transaction, state);
        let reserved_bytes = if is_executable { 0 } else { self.limits.max_bytes / EXECUTABLE_RESERVE_DIVISOR };
        if byte_count + reserved_bytes > free_bytes {
            return Err(AdmissionError::Full);
        }
        let fits_share = |share: SenderShare| {
            sender.get_waiting_bytes() + byte_count <= free_bytes.saturating_mul(share.free_bytes_factor)
                && sender.get_waiting_bytes() < self.limits.max_bytes / 8 * share.eighth_count
        };
        if fits_share(SENDER_SHARE) || (fits_share(GAP_FILL_SHARE) && sender.has_successors(transaction)) {
            Ok(is_executable)
        } else {
            Err(AdmissionError::SenderLimit)
        }
    }

    /// Admits a transaction whose slot is not final. The sender's pending fees must fit in its native balance.
    pub fn admit_transaction(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        state: SenderState,
        now: Duration,
    ) -> Result<Admission, AdmissionError> {
        let mut rival_count = 0;
        let duplicate = self
            .list_entries(get_slot(transaction.id()))
            .inspect(|_| rival_count += 1)
            .find(|(_, entry)| entry.transaction.id() == transaction.id());
        if let Some((index, _)) = duplicate {
            let entry = &mut self.entries[index];
            entry.origin = entry.origin.max(Some(origin));
            return Ok(Admission::Duplicate);
        }
        let sender_index = self.find_sender_index(transaction.get_paying_account());
        let sender = sender_index.map_or(&self.new_sender, |index| &self.indexes.senders[index]);
        sender.check_funds(transaction, state)?;
        let is_executable = self.check_sender_capacity(transaction, sender, rival_count, state)?;
        if origin == Origin::Local {
            // The precheck counts neither the rest of the request nor concurrent requests.
            let follows_gap = || sender.follows_gap(transaction, state);
            self.check_client_share(sender, transaction, follows_gap)?;
        }
        let cancelled_time = match transaction.content() {
            Content::Plain(plain) => plain.body.is_cancellation().then(|| {
                let rivals = self.list_entries(get_slot(transaction.id()));
                rivals.map(|(_, entry)| entry.arrival.to_time()).fold(now, Duration::min)
            }),
            Content::Batch(signed) => self.find_cancelled_arrival(&signed.batch),
        };
        // Selection is oldest first, so this puts a cancellation before the transactions that it cancels.
        let arrival_time = cancelled_time.map_or(now, |time| time.saturating_sub(Duration::from_micros(1)));
        self.insert_entry(transaction, sender_index, Some(origin), None, is_executable, arrival_time);
        Ok(Admission::Admitted)
    }

    /// Records that the validated `block` contains `transaction`, and returns the transaction's arrival time.
    pub fn add_inclusion(&mut self, transaction: &Transaction, block: &BlockReference, now: Duration) -> Duration {
        let Some(index) = self.find_entry_index(transaction.id()) else {
            let sender_index = self.find_sender_index(transaction.get_paying_account());
            return self.insert_entry(transaction, sender_index, None, Some(block.clone()), true, now).to_time();
        };
        let entry = &mut self.entries[index];
        if entry.blocks.is_empty() {
            self.indexes.remove_waiting(entry);
        }
        entry.blocks.push(block.clone());
        entry.arrival.to_time()
    }

    /// Records that `block` was discarded. An admitted transaction waits again, even if that exceeds the limit.
    pub fn remove_inclusion(&mut self, id: &TransactionId, block: &Hash) {
        let Some(index) = self.find_entry_index(id) else { return };
        let entry = &mut self.entries[index];
        if entry.origin.is_none() && entry.blocks.len() == 1 {
            return self.remove_transaction(id);
        }
        entry.blocks.retain(|reference| reference.1 != *block);
        entry.has_discarded_block = true;
        if entry.blocks.is_empty() {
            self.indexes.add_waiting(index, entry);
        }
    }

    pub fn remove_transaction(&mut self, id: &TransactionId) {
        self.remove_entries(get_slot(id), None, |other| other == id);
    }

    /// Removes the final transaction `id` and its rivals.
    pub fn remove_final_slot(&mut self, id: &TransactionId) {
        self.remove_entries(get_slot(id), Some(id), |_| true);
    }

    /// Removes the transactions of `slot` whose id satisfies `predicate`. Plain ones but `final_id` count as dropped.
    fn remove_entries(
        &mut self,
        slot: Slot,
        final_id: Option<&TransactionId>,
        predicate: impl Fn(&TransactionId) -> bool,
    ) {
        let hash = self.hash_slot(slot);
        let indexes: SmallVec<[EntryIndex; MAX_SLOT_CANDIDATES]> =
            self.list_entries(slot).map(|(index, _)| index).collect();
        let mut remaining_count = indexes.len();
        for index in indexes {
            if !predicate(self.entries[index].transaction.id()) {
                continue;
            }
            let entry = self.entries.remove_value(hash, index);
            if let Some(batch) = entry.transaction.as_batch() {
                self.batches.remove_batch(index, batch);
            } else if final_id != Some(entry.transaction.id()) {
                self.dropped_ids.insert(*entry.transaction.id());
            }
            remaining_count -= 1;
            self.indexes.remove_entry(&entry, remaining_count == 0);
            let sender = &self.indexes.senders[entry.sender];
            if sender.pending_bytes == 0 {
                self.indexes.senders.remove_value(self.hash_sender(&sender.key), entry.sender);
            }
        }
    }

    /// Yields the entries that arrived by `arrived_by` and that only blocks off the active branch contain. One scan of
    /// all entries avoids a look-up for each rival block that repeats a transaction.
    fn list_rival_entries<'a>(&'a self, tree: &BlockTree, arrived_by: Duration) -> impl Iterator<Item = &'a Entry> {
        let entries = tree.has_open_rivals(arrived_by).then(|| self.entries.list_values());
        let last_arrival = Arrival::last_at(arrived_by);
        entries.into_iter().flatten().filter(move |entry| {
            entry.arrival <= last_arrival
                && !entry.blocks.is_empty()
                && !entry.blocks.iter().any(|reference| tree.is_active_at(reference.0, &reference.1))
        })
    }

    /// Returns, oldest first, the transactions that arrived by `arrived_by` and that the active branch lacks.
    pub fn list_candidates(&self, tree: &BlockTree, arrived_by: Duration) -> Candidates<'_> {
        let waiting = self.indexes.waiting.list_until(arrived_by).filter(|&(arrival, index)| {
            self.unsent_time
                .is_none_or(|time| arrival.to_time() < time || self.entries[index].origin != Some(Origin::Local))
        });
        let mut candidates: Vec<_> =
            waiting.map(|(arrival, index)| (arrival, &self.entries[index].transaction)).collect();
        candidates.extend(self.list_rival_entries(tree, arrived_by).map(|entry| (entry.arrival, &entry.transaction)));
        candidates.sort_by_key(|candidate| candidate.0);
        let (arrival_times, transactions) =
            candidates.into_iter().map(|(arrival, transaction)| (arrival.to_time(), transaction)).unzip();
        Candidates { transactions, arrival_times, backlog_bytes: self.get_executable_payload_bytes() }
    }

    pub fn list_waiting(&self, arrived_by: Duration) -> impl Iterator<Item = &Transaction> {
        self.indexes.waiting.list_until(arrived_by).map(|(_, index)| &self.entries[index].transaction)
    }

    /// Yields the entries that peers may lack. A block that its leader alone can rebuild tends to lose, and that leader puts
    /// the same transactions into its next block at once. So after one discarded block, an inclusion no longer counts.
    fn list_regossip_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.list_values().filter(|entry| entry.blocks.is_empty() || entry.has_discarded_block)
    }

    pub fn count_regossip_candidates(&self) -> usize {
        self.list_regossip_entries().count()
    }

    /// See [`crate::Ledger::list_local_waiting`].
    pub fn list_local_waiting(&self, arrived_by: Duration) -> impl Iterator<Item = &Transaction> {
        let last_arrival = Arrival::last_at(arrived_by);
        let is_overdue = |entry: &&Entry| entry.origin == Some(Origin::Local) && entry.arrival <= last_arrival;
        let mut entries = Vec::from_iter(self.list_regossip_entries().filter(is_overdue));
        entries.sort_by_cached_key(|entry| (!entry.was_executable, entry.arrival));
        entries.into_iter().map(|entry| &entry.transaction)
    }

    /// Returns the arrival of the oldest waiting transaction that counts as executable.
    pub fn find_oldest_executable(&self) -> Option<Arrival> {
        let mut waiting = self.indexes.waiting.list_until(Duration::MAX);
        waiting.find(|&(_, index)| self.entries[index].was_executable).map(|(arrival, _)| arrival)
    }

    pub fn counts_as_executable(&self, id: &TransactionId) -> bool {
        self.find_entry(id).is_some_and(|entry| entry.was_executable)
    }

    /// Returns the waiting transactions that arrived by `arrived_by` and follow a gap or a transaction that no block can contain.
    pub fn list_stale(&self, genesis: &Genesis, state: &State, arrived_by: Duration) -> Vec<Transaction> {
        let tables = state.tables.read();
        let senders: HashSet<_> =
            self.list_waiting(arrived_by).map(|transaction| transaction.get_paying_account()).collect();
        let is_includable = |transaction: &Transaction| {
            let sender = SenderState::read(genesis, &tables, Some(&state.tip), transaction);
            let lane_count = usize::from(find_body(transaction).is_some_and(|body| body.sequence == 0));
            let reserve = sender.inclusion_price.map_or(Some(0), |price| price.compute_required_balance(lane_count, 0));
            reserve.is_some_and(|reserve| u128::from(transaction.fee()) + reserve <= sender.native_balance.into())
                && sender.has_account
                && is_admissible_signer(&tables, &state.tip, transaction)
        };
        let batches = self.list_waiting(arrived_by).filter(|transaction| transaction.as_batch().is_some());
        let mut stale_transactions = Vec::from_iter(batches.filter(|batch| !is_includable(batch)).cloned());
        for sender in senders {
            for (lane, sequences) in self.list_pending_sequences(sender) {
                let lane_key = LaneKey::new(sender, lane);
                let mut is_reachable = *sequences.start() == tables.get_final_value(sender, Field::Sequence(lane));
                for sequence in sequences {
                    let list_entries = || self.list_entries((lane_key, sequence)).map(|(_, entry)| entry);
                    let is_executable = |entry: &Entry| is_reachable && is_includable(&entry.transaction);
                    let stale_entries = list_entries().filter(|entry| {
                        !is_executable(entry)
                            && entry.blocks.is_empty()
                            && entry.arrival <= Arrival::last_at(arrived_by)
                    });
                    stale_transactions.extend(stale_entries.map(|entry| entry.transaction.clone()));
                    is_reachable = list_entries().any(is_executable);
                }
            }
        }
        stale_transactions
    }

    /// Yields the entries whose sender or fee payer is `account`.
    fn list_account_entries(&self, account: &PublicKey) -> impl Iterator<Item = &Entry> {
        let list_slots = |(lane, sequences)| std::iter::repeat(LaneKey::new(account, lane)).zip(sequences);
        let slots = self.list_pending_sequences(account).into_iter().flat_map(list_slots);
        slots.flat_map(|slot| self.list_entries(slot)).map(|(_, entry)| entry).chain(self.list_batch_entries(account))
    }

    pub fn list_waiting_of_account(&self, account: &PublicKey) -> impl Iterator<Item = &Transaction> {
        self.list_account_entries(account).filter(|entry| entry.blocks.is_empty()).map(|entry| &entry.transaction)
    }

    pub fn list_waiting_in_slot(&self, slot: Slot) -> impl Iterator<Item = &Transaction> {
        self.list_entries(slot).filter(|(_, entry)| entry.blocks.is_empty()).map(|(_, entry)| &entry.transaction)
    }

    pub fn list_pending_sequences(&self, sender: &PublicKey) -> Vec<(u16, RangeInclusive<u64>)> {
        self.find_sender(sender).iter().flat_map(|sender| sender.sequences.list_runs()).collect()
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.find_entry(id).is_some()
    }

    /// Returns `Some(None)` for a pending transaction that only blocks have delivered.
    pub fn find_origin(&self, id: &TransactionId) -> Option<Option<Origin>> {
        self.find_entry(id).map(|entry| entry.origin)
    }

    /// Returns whether `transaction` may renew the signatures of a waiting copy that a tentative block has outdated.
    pub fn may_renew_signatures(&self, transaction: &Transaction) -> bool {
        let has_policy_change = |account: &PublicKey| {
            self.policy_changes.range((*account, Hash::ZERO)..).next().is_some_and(|change| change.0 == *account)
        };
        let list_keys = |copy: &Transaction| match copy.content() {
            Content::Plain(plain) => plain.approvals().map(|approvals| [approvals.sender.list_keys(), Vec::new()]),
            Content::Batch(signed) => {
                Some([signed.sender_approvals.list_keys(), signed.fee_payer_approvals.list_keys()])
            }
        };
        let is_replaceable =
            |entry: &Entry| entry.blocks.is_empty() && list_keys(&entry.transaction) != list_keys(transaction);
        [transaction.sender(), transaction.get_paying_account()].into_iter().any(has_policy_change)
            && list_keys(transaction).is_some()
            && self.find_entry(transaction.id()).is_some_and(is_replaceable)
    }

    pub fn is_local(&self, id: &TransactionId) -> bool {
        self.find_entry(id).is_some_and(|entry| entry.origin == Some(Origin::Local))
    }

    pub fn find_pending(&self, id: &TransactionId) -> Option<PendingTransaction> {
        self.find_entry(id).map(Entry::to_pending)
    }

    pub fn list_slot_candidates(&self, slot: Slot) -> Vec<Transaction> {
        self.list_entries(slot).map(|(_, entry)| entry.transaction.clone()).collect()
    }

    pub fn list_transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.entries.list_values().map(|entry| &entry.transaction)
    }

    pub fn get_usage(&self) -> MempoolUsage {
        let (waiting_count, waiting_bytes) = (self.indexes.waiting.len(), self.indexes.get_waiting_bytes());
        MempoolUsage { pending_count: self.entries.len(), waiting_count, waiting_bytes }
    }

    fn find_entry(&self, id: &TransactionId) -> Option<&Entry> {
        self.find_entry_index(id).map(|index| &self.entries[index])
    }

    fn find_entry_index(&self, id: &TransactionId) -> Option<EntryIndex> {
        self.entries
            .list_indexes(self.hash_slot(get_slot(id)))
            .find(|&index| self.entries[index].transaction.id() == id)
    }

    /// Yields the entries of `slot`, in no order.
    fn list_entries(&self, slot: Slot) -> impl Iterator<Item = (EntryIndex, &Entry)> {
        let entries = self.entries.list_indexes(self.hash_slot(slot)).map(|index| (index, &self.entries[index]));
        entries.filter(move |(_, entry)| get_slot(entry.transaction.id()) == slot)
    }

    fn find_sender(&self, key: &PublicKey) -> Option<&Sender> {
        self.find_sender_index(key).map(|index| &self.indexes.senders[index])
    }

    fn find_sender_index(&self, key: &PublicKey) -> Option<SenderIndex> {
        let senders = &self.indexes.senders;
        senders.list_indexes(self.hash_sender(key)).find(|&index| senders[index].key == *key)
    }

    fn hash_slot(&self, (lane_key, sequence): Slot) -> u32 {
        self.hasher.hash_one((u128::from_le_bytes(lane_key.0), sequence)) as u32
    }

    fn hash_sender(&self, key: &PublicKey) -> u32 {
        self.hasher.hash_one(Hash(key.0)) as u32
    }

    fn insert_entry(
        &mut self,
        transaction: &Transaction,
        sender_index: Option<SenderIndex>,
        origin: Option<Origin>,
        block: Option<BlockReference>,
        was_executable: bool,
        now: Duration,
    ) -> Arrival {
        self.arrival_count += 1;
        let arrival = Arrival::new(now, self.arrival_count);
        let key = *transaction.get_paying_account();
        let sender = sender_index.unwrap_or_else(|| {
            self.indexes.senders.insert_value(self.hash_sender(&key), Sender { key, ..Sender::default() })
        });
        let entry = Entry {
            transaction: transaction.clone(),
            sender,
            arrival,
            origin,
            was_executable,
            has_discarded_block: false,
            blocks: block.into_iter().collect(),
        };
        let slot = get_slot(transaction.id());
        let index = self.entries.insert_value(self.hash_slot(slot), entry);
        if let Some(batch) = transaction.as_batch() {
            self.batches.insert_batch(index, batch);
        }
        let has_successors = self.indexes.add_entry(index, &self.entries[index]);
        if was_executable && has_successors {
            self.mark_successors_executable(slot);
        }
        arrival
    }

    /// Counts the entries that waited for `slot` as executable. Gossip and parallel verification often reorder a lane.
    fn mark_successors_executable(&mut self, (lane_key, sequence): Slot) {
        for slot in (sequence..=u64::MAX).skip(1).map(|sequence| (lane_key, sequence)) {
            let oldest = self.list_entries(slot).min_by_key(|(_, entry)| entry.arrival.serial_number);
            let Some((index, _)) = oldest.filter(|(_, entry)| !entry.was_executable) else { return };
            let entry = &mut self.entries[index];
            let is_waiting = entry.blocks.is_empty();
            if is_waiting {
                self.indexes.charge_budgets(entry, -1);
            }
            entry.was_executable = true;
            if is_waiting {
                self.indexes.charge_budgets(entry, 1);
            }
        }
    }
}

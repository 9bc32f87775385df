//! Every pending transaction: those admitted from clients and peers, and those of validated tentative blocks.
//!
//! An admitted transaction is *waiting* while no validated block contains it. Unless the state is large, only waiting
//! transactions count against the limit. An admitted transaction leaves when no later block can contain it, or when it
//! is evicted as stale. The *sender* whose limits apply to a transaction is its paying account.

mod accounting;
mod batches;
mod eviction;
mod limits;

use std::{collections::BTreeSet, hash::BuildHasher, ops::RangeInclusive, sync::Arc, time::Duration};

use foldhash::quality::RandomState;
use nilvara_state::prefetch_value;
use nilvara_types::{
    Amount, Content, Genesis, Hash, LaneKey, Priority, PublicKey, Transaction, TransactionBody, TransactionId,
};
use smallvec::SmallVec;

use self::accounting::{Indexes, Sender};
use crate::{
    Admission, AdmissionError, MempoolLimits, Origin,
    admission::{Fees, MAX_SLOT_CANDIDATES, SenderState},
    arrival_order::Arrival,
    batch_index::BatchIndex,
    block_tree::BlockTree,
    dropped_ids::DroppedIds,
    fair_share::TrafficMeter,
    hashed_slab::HashedSlab,
    pricing::compute_byte_reserve,
    selection::Candidates,
};

pub type EntryIndex = u32;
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

/// What an operation on a transaction reads. Each includes the previous.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Its entry and its sender.
    Entry,
    /// The index of its payment ids.
    Payments,
    /// The recent traffic of its sender.
    Admission,
}

/// What the mempool does with a transaction that it does not refuse.
enum Verdict {
    Duplicate(EntryIndex),
    New { sender_index: Option<SenderIndex>, priority: Priority, is_executable: bool },
}

struct Entry {
    transaction: Transaction,
    sender: SenderIndex,
    arrival: Arrival,
    /// `None` for a transaction that is known from blocks only.
    origin: Option<Origin>,
    priority: Priority,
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

pub fn is_checked_above(transaction: &Transaction, height: u64) -> bool {
    transaction.as_batch().is_some_and(|batch| batch.checked_height > height)
}

/// An atomic increment waits for its cache line, so the misses would not overlap without the prefetch.
fn clone_transactions(transactions: &[&Transaction]) -> Vec<Transaction> {
    const PREFETCH_DISTANCE: usize = 16;
    let mut later_transactions = transactions.iter().skip(PREFETCH_DISTANCE);
    Vec::from_iter(transactions.iter().map(|&transaction| {
        later_transactions.next().into_iter().for_each(|later| prefetch_value(later.borrow_allocation()));
        transaction.clone()
    }))
}

fn find_body(transaction: &Transaction) -> Option<&TransactionBody> {
    transaction.as_plain().map(|plain| &plain.body)
}

#[derive(Default)]
pub struct Mempool {
    pub limits: MempoolLimits,
    /// Local transactions that arrived at or after the time of their priority are no candidates.
    pub unsent_times: [Option<Duration>; 2],
    /// Neither are excess transactions of any origin that arrived at or after this time.
    pub excess_time: Option<Duration>,
    /// Nor are batches with a greater checked height.
    pub max_checked_height: Option<u64>,
    pub traffic: TrafficMeter,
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
        Self { limits, indexes: Indexes::new(limits, genesis), ..Self::default() }
    }

    pub fn get_fees(&self) -> Fees {
        self.indexes.fees
    }

    /// Prices the pending transactions with `fees`, and returns the previous ones.
    pub fn set_fees(&mut self, fees: Fees) -> Fees {
        let previous = std::mem::replace(&mut self.indexes.fees, fees);
        if previous.operation_fee == fees.operation_fee {
            return previous;
        }
        for entry in self.entries.list_values() {
            let sender = &mut self.indexes.senders[entry.sender];
            sender.pending_byte_reserve -= compute_byte_reserve(previous.operation_fee, &entry.transaction);
            sender.pending_byte_reserve += compute_byte_reserve(fees.operation_fee, &entry.transaction);
        }
        previous
    }

    pub fn prefetch_batch(&self, batch: &[Transaction], access: Access) {
        let hashes = Vec::from_iter(batch.iter().map(|transaction| {
            let payer = transaction.get_paying_account();
            let (slot_hash, sender_hash) = (self.hash_slot(get_slot(transaction.id())), self.hash_sender(payer));
            self.entries.prefetch_slots(slot_hash);
            self.indexes.senders.prefetch_slots(sender_hash);
            if let Some(batch) = transaction.as_batch().filter(|_| access >= Access::Payments) {
                self.batches.prefetch_payments(batch);
            }
            if access >= Access::Admission {
                self.traffic.prefetch_counters(payer);
            }
            (slot_hash, sender_hash)
        }));
        for (slot_hash, sender_hash) in hashes {
            if let Some(index) = self.entries.prefetch_value(slot_hash).filter(|_| access >= Access::Payments) {
                self.batches.prefetch_row(index);
            }
            self.indexes.senders.prefetch_value(sender_hash);
        }
    }

    pub fn get_executable_payload_bytes(&self) -> u64 {
        self.indexes.executable_payload.total_bytes as u64
    }

    /// Admits a transaction whose slot is not final. The sender's pending fees must fit in its native balance.
    pub fn admit_transaction(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        state: SenderState,
        now: Duration,
    ) -> Result<Admission, AdmissionError> {
        self.check_entry(transaction, origin, state)
            .map(|verdict| self.apply_verdict(transaction, origin, state, verdict, now))
    }

    /// Like [`Self::admit_transaction`], but does nothing if a greater balance or other signers could change the result.
    pub fn admit_if_executable(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        state: SenderState,
        now: Duration,
    ) -> Option<Admission> {
        let verdict = self.check_entry(transaction, origin, state).ok().filter(|verdict| match *verdict {
            Verdict::Duplicate(index) => self.entries[index].transaction == *transaction,
            Verdict::New { is_executable, .. } => is_executable,
        })?;
        Some(self.apply_verdict(transaction, origin, state, verdict, now))
    }

    #[inline]
    fn check_entry(
        &self,
        transaction: &Transaction,
        origin: Origin,
        state: SenderState,
    ) -> Result<Verdict, AdmissionError> {
        let mut rival_count = 0;
        let duplicate = self
            .list_entries(get_slot(transaction.id()))
            .inspect(|_| rival_count += 1)
            .find(|(_, entry)| entry.transaction.id() == transaction.id());
        if let Some((index, _)) = duplicate {
            return Ok(Verdict::Duplicate(index));
        }
        let sender_index = self.find_sender_index(transaction.get_paying_account());
        let sender = sender_index.map_or(&self.new_sender, |index| &self.indexes.senders[index]);
        let priority = self.traffic.predict_priority(transaction, state.native_balance);
        self.indexes.fees.check_margin(transaction, self.traffic.get_fee_priority(transaction, priority), origin)?;
        sender.check_funds(transaction, state, self.indexes.fees.base_fee)?;
        let is_executable = self.check_sender_capacity(transaction, sender, rival_count, state)?;
        if origin == Origin::Local {
            // The precheck counts neither the rest of the request nor concurrent requests.
            let follows_gap = || sender.follows_gap(transaction, state);
            self.check_client_share(sender, transaction, follows_gap)?;
            self.check_large_batch(sender, transaction, priority)?;
        }
        Ok(Verdict::New { sender_index, priority, is_executable })
    }

    #[inline]
    fn apply_verdict(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        state: SenderState,
        verdict: Verdict,
        now: Duration,
    ) -> Admission {
        let (sender_index, priority, is_executable) = match verdict {
            Verdict::New { sender_index, priority, is_executable } => (sender_index, priority, is_executable),
            Verdict::Duplicate(index) => {
                let entry = &mut self.entries[index];
                entry.origin = entry.origin.max(Some(origin));
                return Admission::Duplicate;
            }
        };
        let cancelled_time = match transaction.content() {
            Content::Plain(plain) => plain.body.is_cancellation().then(|| {
                let rivals = self.list_entries(get_slot(transaction.id()));
                rivals.map(|(_, entry)| entry.arrival.to_time()).fold(now, Duration::min)
            }),
            Content::Batch(signed) => self.find_cancelled_arrival(&signed.batch),
        };
        // Selection is oldest first, so this puts a cancellation before the transactions that it cancels.
        let arrival_time = cancelled_time.map_or(now, |time| time.saturating_sub(Duration::from_micros(1)));
        let index = self.insert_entry(transaction, sender_index, Some(origin), None, is_executable, arrival_time);
        self.entries[index].priority = priority;
        self.indexes.senders[self.entries[index].sender].native_balance = state.native_balance;
        self.traffic.record_transaction(transaction, state.native_balance, now);
        Admission::Admitted
    }

    /// Records that the validated `block` contains `transaction`, and returns the transaction's arrival time.
    pub fn add_inclusion(&mut self, transaction: &Transaction, block: &BlockReference, now: Duration) -> Duration {
        let Some(index) = self.find_entry_index(transaction.id()) else {
            let sender_index = self.find_sender_index(transaction.get_paying_account());
            let index = self.insert_entry(transaction, sender_index, None, Some(block.clone()), true, now);
            return self.entries[index].arrival.to_time();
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
                self.batches.remove_batch(index, batch, &mut self.indexes.senders[entry.sender].batches);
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

    /// Returns whether too few peers can have `entry` yet.
    fn is_withheld(&self, entry: &Entry, arrival_time: Duration) -> bool {
        let has_reached = |time: Option<Duration>| time.is_some_and(|time| arrival_time >= time);
        (has_reached(self.excess_time) && entry.priority == Priority::Excess)
            || self.max_checked_height.is_some_and(|height| is_checked_above(&entry.transaction, height))
            || (self.unsent_times != [None; 2]
                && entry.origin == Some(Origin::Local)
                && has_reached(self.unsent_times[entry.priority as usize]))
    }

    /// Returns, oldest first, the transactions that arrived by `arrived_by` and that the active branch lacks. The caller
    /// sets `get_balance`, so that it need not hold the lock during the selection.
    pub fn list_candidates(&self, tree: &BlockTree, arrived_by: Duration) -> Candidates<'static> {
        let mut withheld_time = Duration::MAX;
        let waiting = self.indexes.waiting.list_until(arrived_by).filter(|&(arrival, index)| {
            let is_withheld = self.is_withheld(&self.entries[index], arrival.to_time());
            if is_withheld {
                withheld_time = withheld_time.min(arrival.to_time());
            }
            !is_withheld
        });
        let mut candidates = Vec::from_iter(waiting.map(|(arrival, index)| (arrival, &self.entries[index])));
        candidates.extend(self.list_rival_entries(tree, arrived_by).map(|entry| (entry.arrival, entry)));
        candidates.sort_by_key(|candidate| candidate.0);
        let (arrival_times, transactions, payer_indexes): (_, Vec<_>, _) = candidates
            .into_iter()
            .map(|(arrival, entry)| (arrival.to_time(), &entry.transaction, entry.sender))
            .collect();
        let transactions = clone_transactions(&transactions);
        Candidates { transactions, arrival_times, payer_indexes, get_balance: Box::new(|_| 0), withheld_time }
    }

    /// `index` is one of [`Candidates::payer_indexes`]. No transaction may have been removed since.
    pub fn get_payer_balance(&self, index: SenderIndex) -> Amount {
        self.indexes.senders[index].native_balance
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

    pub fn get_priority(&self, id: &TransactionId) -> Priority {
        self.find_entry(id).map_or(Priority::Excess, |entry| entry.priority)
    }

    pub fn find_arrival_time(&self, id: &TransactionId) -> Option<Duration> {
        self.find_entry(id).map(|entry| entry.arrival.to_time())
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
    ) -> EntryIndex {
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
            priority: Priority::Excess,
            was_executable,
            has_discarded_block: false,
            blocks: block.into_iter().collect(),
        };
        let slot = get_slot(transaction.id());
        let index = self.entries.insert_value(self.hash_slot(slot), entry);
        if let Some(batch) = transaction.as_batch() {
            self.batches.insert_batch(index, batch, &mut self.indexes.senders[sender].batches);
        }
        let has_successors = self.indexes.add_entry(index, &self.entries[index]);
        if was_executable && has_successors {
            self.mark_successors_executable(slot);
        }
        index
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

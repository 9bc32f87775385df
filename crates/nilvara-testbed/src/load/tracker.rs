//! Follows each transaction from its first submission until its sender's and recipient's nodes report its outcome.
//!
//! Does no I/O. Times are since the start of the run.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_api::{ErrorCode, MAX_BATCH_LENGTH, MAX_BODY_BYTES};
use nilvara_types::{Hash, LaneKey, RejectionReason, Transaction, TransactionId};
use smallvec::SmallVec;
use tokio::sync::Notify;

use super::{
    plan::{Delivery, Kind, NodeGroup},
    statistics::{Observation, Statistics, increase_count},
};

/// An overloaded node gets this many attempts before the broker's next node is tried. Moving at once would reorder the
/// lane, and nodes accept few transactions beyond a gap.
const REFUSALS_PER_FAILOVER: u8 = 16;
const RETURN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_EXPONENT: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub(super) enum SubmitResult {
    Accepted,
    Refused(ErrorCode),
    /// No answer arrived.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum SendState {
    /// In a node's queue, or in a request.
    Sending,
    Answered(Duration),
    /// A node has refused the fee, or a batch's `checked_height`.
    Outdated,
}

struct Entry {
    transaction: Transaction,
    /// The attempts that `transaction` has replaced.
    earlier_ids: Vec<TransactionId>,
    delivery: Delivery,
    sender_offset: usize,
    serial_number: u64,
    node_index: usize,
    state: SendState,
    refusal_count: u8,
    timeout_exponent: u8,
    /// Whether `--report-nodes` selects the sender and the recipient.
    is_selected: [bool; 2],
}

/// The entries by lane and sequence number. An overload leaves millions, and look-ups in an ordered map would then
/// hold the tracker's lock for most of the time. See `journal/overload.md`.
#[derive(Default)]
struct EntryTable(HashMap<(LaneKey, u64), SmallVec<[Entry; 1]>>);

/// Returns the slot of a plain transaction. For a batch, returns its first payment id, which all its attempts share.
fn get_slot(transaction: &Transaction) -> (LaneKey, u64) {
    let id = transaction.id();
    transaction.as_batch().map_or((id.lane_key, id.sequence), |batch| (LaneKey(batch.payments[0].id.0), 0))
}

impl Entry {
    /// `transaction` must have the entry's slot.
    fn has_attempt(&self, transaction: &Transaction) -> bool {
        self.transaction.as_batch().is_some()
            || self.transaction.id() == transaction.id()
            || self.earlier_ids.contains(transaction.id())
    }
}

/// What a new attempt changes in `previous`.
pub(super) struct Renewal {
    pub previous: Transaction,
    pub checked_height: u64,
    pub fee: u64,
    pub sender_offset: usize,
    pub kind: Kind,
}

impl EntryTable {
    fn insert_entry(&mut self, entry: Entry) {
        self.0.entry(get_slot(&entry.transaction)).or_default().push(entry);
    }

    fn find_entry(&mut self, transaction: &Transaction) -> Option<&mut Entry> {
        self.0.get_mut(&get_slot(transaction))?.iter_mut().find(|entry| entry.has_attempt(transaction))
    }

    fn remove_slot(&mut self, slot: (LaneKey, u64)) -> SmallVec<[Entry; 1]> {
        self.0.remove(&slot).unwrap_or_default()
    }
}

/// An outcome that a client learns once its node reports the block.
struct Waiter {
    observation: Observation,
    send_time: Duration,
    transfer_count: u16,
    nodes: NodeGroup,
    is_selected: bool,
    sample_id: Option<u64>,
}

impl Waiter {
    fn record_outcome(&self, statistics: &mut Statistics, node: usize, time: Duration) {
        if let (Some(transaction), Observation::FinalAtSender) = (self.sample_id, self.observation) {
            let (send_us, answer_us) = (self.send_time.as_micros(), time.as_micros());
            tracing::trace!(target: "phase", transaction, node, send_us, answer_us, "answered");
        }
        statistics.record_observation(self.observation, self.send_time, time, self.transfer_count.into());
        if let Some(selection) = statistics.selection.as_mut().filter(|_| self.is_selected) {
            selection.record_observation(
                self.observation,
                time.saturating_sub(self.send_time),
                self.transfer_count.into(),
            );
        }
    }
}

#[derive(Default)]
struct NodeState {
    is_available: bool,
    /// Whether a request has exceeded its hedge delay since the last status.
    is_late: bool,
    /// The next serial number when the node last became late.
    first_unhedged_number: u64,
    /// By serial number, so that the oldest goes first and each lane stays in order.
    queue: BTreeMap<u64, Transaction>,
    /// The unsettled transactions that have left `queue`, and have gone to no other node since.
    sent: BTreeMap<u64, Transaction>,
    queue_signal: Arc<Notify>,
    final_height: u64,
    /// When the node reported each height that is not settled yet.
    report_times: BTreeMap<u64, Duration>,
    /// By height.
    waiters: BTreeMap<u64, Vec<Waiter>>,
}

impl NodeState {
    fn remove_transaction(&mut self, serial_number: u64) {
        self.sent.remove(&serial_number).or_else(|| self.queue.remove(&serial_number));
    }
}

pub(super) struct Tracker {
    pub statistics: Statistics,
    resend_timeout: Duration,
    /// The transactions whose sequence number no downloaded block has consumed.
    entries: EntryTable,
    next_serial_number: u64,
    /// The transfers in `entries`, plus the number of waiters.
    backlog_count: u64,
    nodes: Vec<NodeState>,
    /// The distinct hashes reported final, by height, in the order of their first report.
    final_hashes: BTreeMap<u64, Vec<Hash>>,
    settled_height: u64,
    total_outage_end_time: Option<Duration>,
}

impl Tracker {
    pub fn new(node_count: usize, resend_timeout: Duration, statistics: Statistics) -> Self {
        Self {
            statistics,
            resend_timeout,
            entries: EntryTable::default(),
            next_serial_number: 0,
            backlog_count: 0,
            nodes: (0..node_count).map(|_| NodeState { is_available: true, ..NodeState::default() }).collect(),
            final_hashes: BTreeMap::new(),
            settled_height: 0,
            total_outage_end_time: None,
        }
    }

    /// Returns 0 once every outcome has been observed.
    pub fn count_backlog(&self) -> u64 {
        self.backlog_count
    }

    pub fn is_available(&self, node_index: usize) -> bool {
        self.nodes[node_index].is_available
    }

    pub fn get_final_height(&self, node_index: usize) -> u64 {
        self.nodes[node_index].final_height
    }

    pub fn get_queue_signal(&self, node_index: usize) -> Arc<Notify> {
        self.nodes[node_index].queue_signal.clone()
    }

    fn is_prompt(&self, node_index: usize) -> bool {
        self.is_available(node_index) && !self.nodes[node_index].is_late
    }

    /// Returns the broker's first prompt node, or else the first available one in the order of failover, or else the preferred one.
    pub fn choose_node(&self, group: NodeGroup) -> usize {
        let list_candidates = || group.list_candidates(self.nodes.len());
        let prompt = group.list_nodes().find(|&index| self.is_prompt(index));
        let available = prompt.or_else(|| list_candidates().find(|&index| self.is_available(index)));
        available.or_else(|| list_candidates().next()).expect("a group has a node")
    }

    pub fn add_transaction(&mut self, transaction: Transaction, delivery: Delivery, sender_offset: usize) {
        let serial_number = self.next_serial_number;
        self.next_serial_number += 1;
        let node_index = self.enqueue_transaction(serial_number, transaction.clone(), delivery.sender_nodes);
        if delivery.kind == Kind::RetrySame {
            self.statistics.counts.retry_count += 1;
            return;
        }
        let transfer_count = transaction.count_operations() as u64;
        self.statistics.record_submission(delivery.send_time, transfer_count);
        self.statistics.chain_latency.expected_count += u64::from(delivery.chain_start_time.is_some());
        self.backlog_count += transfer_count;
        let selection = self.statistics.selection.as_mut();
        let is_selected =
            selection.map_or([false; 2], |selection| selection.record_submission(&delivery, transfer_count));
        let state = SendState::Sending;
        let entry = Entry {
            transaction,
            earlier_ids: Vec::new(),
            delivery,
            sender_offset,
            serial_number,
            node_index,
            state,
            refusal_count: 0,
            timeout_exponent: 0,
            is_selected,
        };
        self.entries.insert_entry(entry);
    }

    fn enqueue_transaction(&mut self, serial_number: u64, transaction: Transaction, group: NodeGroup) -> usize {
        let node_index = self.choose_node(group);
        let node = &mut self.nodes[node_index];
        if node.queue.is_empty() {
            node.queue_signal.notify_one();
        }
        node.queue.insert(serial_number, transaction);
        node_index
    }

    /// Removes as many of the node's oldest transactions as fit in one request, with their serial numbers.
    /// While no node is available, the transactions stay queued.
    pub fn take_batch(&mut self, node_index: usize) -> (Vec<u64>, Vec<Transaction>) {
        if !self.is_available(node_index) {
            return Default::default();
        }
        let (NodeState { queue, sent, .. }, mut byte_count) = (&mut self.nodes[node_index], 0);
        let take_oldest = || {
            let oldest = queue.first_entry()?;
            byte_count += oldest.get().encoded_length();
            (byte_count <= MAX_BODY_BYTES).then(|| oldest.remove_entry())
        };
        let batch = Vec::from_iter(std::iter::from_fn(take_oldest).take(MAX_BATCH_LENGTH));
        sent.extend(batch.iter().cloned());
        batch.into_iter().unzip()
    }

    pub fn handle_submit_result(
        &mut self,
        node_index: usize,
        serial_number: u64,
        transaction: &Transaction,
        result: SubmitResult,
        now: Duration,
    ) {
        if let SubmitResult::Refused(code) = result {
            increase_count(&mut self.statistics.counts.refusals, code, 1);
        }
        // A deliberate retry has a serial number of its own, and is sent only once.
        let Some(entry) = self.entries.find_entry(transaction).filter(|entry| entry.serial_number == serial_number)
        else {
            self.nodes[node_index].sent.remove(&serial_number);
            return;
        };
        if entry.node_index != node_index {
            return;
        }
        match result {
            SubmitResult::Failed | SubmitResult::Refused(ErrorCode::Syncing) => {
                self.resend_transaction(transaction, true)
            }
            SubmitResult::Refused(ErrorCode::OutdatedBatch | ErrorCode::OutdatedFee) => {
                entry.state = SendState::Outdated
            }
            SubmitResult::Refused(code) if code.is_retryable() && !code.depends_on_state() => {
                entry.refusal_count = (entry.refusal_count + 1) % REFUSALS_PER_FAILOVER;
                let is_failover = entry.refusal_count == 0;
                self.resend_transaction(transaction, is_failover);
            }
            SubmitResult::Accepted | SubmitResult::Refused(_) => entry.state = SendState::Answered(now),
        }
    }

    /// Sends the latest attempt of the entry of `transaction`.
    fn resend_transaction(&mut self, transaction: &Transaction, is_failover: bool) {
        let Some(entry) = self.entries.find_entry(transaction) else { return };
        let (serial_number, attempt) = (entry.serial_number, entry.transaction.clone());
        let group = entry.delivery.sender_nodes.rotate_preference(is_failover.into());
        self.nodes[entry.node_index].remove_transaction(serial_number);
        let node_index = self.enqueue_transaction(serial_number, attempt, group);
        let entry = self.entries.find_entry(transaction).expect("enqueueing removes no entry");
        (entry.node_index, entry.delivery.sender_nodes, entry.state) = (node_index, group, SendState::Sending);
        self.statistics.counts.resend_count += 1;
    }

    /// `is_selected` receives an answered entry and the time of the answer.
    fn resend_selected(&mut self, mut is_selected: impl FnMut(&mut Entry, Duration) -> bool) {
        let select_transaction = |entry: &mut Entry| match entry.state {
            SendState::Answered(time) => is_selected(entry, time).then(|| entry.transaction.clone()),
            SendState::Sending | SendState::Outdated => None,
        };
        let transactions: Vec<_> = self.entries.0.values_mut().flatten().filter_map(select_transaction).collect();
        transactions.iter().for_each(|transaction| self.resend_transaction(transaction, true));
    }

    /// Returns a new attempt for each batch that has left its window, and each transaction that offers less than `operation_fee`.
    /// No settled block has its ids or its slot, which is what a look-up would show.
    pub fn list_renewals(&self, operation_fee: u64) -> Vec<Renewal> {
        let create_renewal = |entry: &Entry| {
            let (batch, checked_height) = (entry.transaction.as_batch(), self.settled_height);
            let fee = operation_fee * entry.transaction.count_operations() as u64;
            let is_outdated = match entry.state {
                SendState::Outdated => true,
                SendState::Answered(_) => {
                    entry.transaction.fee() < fee
                        || batch.is_some_and(|batch| batch.get_last_window_height() <= checked_height)
                }
                SendState::Sending => false,
            };
            (is_outdated && batch.is_none_or(|batch| batch.checked_height < checked_height)).then(|| Renewal {
                previous: entry.transaction.clone(),
                checked_height,
                fee,
                sender_offset: entry.sender_offset,
                kind: entry.delivery.kind,
            })
        };
        self.entries.0.values().flatten().filter_map(create_renewal).collect()
    }

    /// Sends `attempt` instead of `previous`, which has the same ids or slot.
    pub fn replace_attempt(&mut self, previous: &Transaction, attempt: Transaction) {
        if let Some(entry) = self.entries.find_entry(previous) {
            entry.earlier_ids.push(*previous.id());
            entry.transaction = attempt.clone();
            self.resend_transaction(&attempt, false);
        }
    }

    pub fn resend_overdue(&mut self, now: Duration) {
        let resend_timeout = self.resend_timeout;
        self.resend_selected(|entry, answer_time| {
            let is_overdue = now >= answer_time + resend_timeout * (1 << entry.timeout_exponent);
            entry.timeout_exponent = (entry.timeout_exponent + u8::from(is_overdue)).min(MAX_TIMEOUT_EXPONENT);
            is_overdue
        });
    }

    /// After an outage of all nodes, clients wait briefly for their own, or the first to return would get all backlogs.
    pub fn mark_available(&mut self, node_index: usize, now: Duration) {
        self.nodes[node_index].is_late = false;
        if !self.is_available(node_index) {
            if self.nodes.iter().all(|node| !node.is_available) {
                self.total_outage_end_time = Some(now);
            }
            self.nodes[node_index].is_available = true;
            self.nodes[node_index].queue_signal.notify_one();
        }
        if let Some(end_time) = self.total_outage_end_time.take_if(|end_time| now >= *end_time + RETURN_TIMEOUT) {
            for index in 0..self.nodes.len() {
                if !self.is_available(index) {
                    self.move_clients(index, 0, now);
                }
            }
            self.resend_selected(|_, answer_time| answer_time < end_time);
        }
    }

    /// Moves the clients of a node that has stopped answering, or is syncing, to other nodes.
    pub fn mark_unavailable(&mut self, node_index: usize, now: Duration) {
        if std::mem::replace(&mut self.nodes[node_index].is_available, false) {
            self.move_clients(node_index, 0, now);
        }
    }

    /// Moves the clients of a node that is slow to answer, if their broker has a prompt one. A transaction leaves each node
    /// this way at most once, or a long stall would pass its whole backlog from one late node to the next.
    pub fn mark_late(&mut self, node_index: usize, now: Duration) {
        if !std::mem::replace(&mut self.nodes[node_index].is_late, true) && self.is_available(node_index) {
            let first_number =
                std::mem::replace(&mut self.nodes[node_index].first_unhedged_number, self.next_serial_number);
            self.move_clients(node_index, first_number, now);
        }
    }

    /// Chooses a node again for the node's waiters, and its transactions from the serial number `first_number`. Clients also
    /// resend what it has accepted, because it may not have relayed that.
    fn move_clients(&mut self, node_index: usize, first_number: u64, now: Duration) {
        let NodeState { sent, queue, .. } = &self.nodes[node_index];
        let transactions = sent.range(first_number..).chain(queue.range(first_number..));
        for (serial_number, transaction) in Vec::from_iter(transactions.map(|entry| (*entry.0, entry.1.clone()))) {
            let entry = self.entries.find_entry(&transaction).filter(|entry| entry.serial_number == serial_number);
            let group =
                entry.filter(|entry| entry.state != SendState::Outdated).map(|entry| entry.delivery.sender_nodes);
            let may_stay = self.is_available(node_index);
            match group {
                Some(group) if !may_stay || group.list_nodes().any(|index| self.is_prompt(index)) => {
                    self.resend_transaction(&transaction, true)
                }
                None if !may_stay => self.nodes[node_index].remove_transaction(serial_number),
                _ => {}
            }
        }
        for (height, waiters) in std::mem::take(&mut self.nodes[node_index].waiters) {
            for waiter in waiters {
                self.backlog_count -= 1;
                self.add_waiter(self.choose_node(waiter.nodes), height, waiter, now);
            }
        }
    }

    /// Returns whether `hash` is new and conflicts with an earlier report.
    pub fn record_final_hash(&mut self, height: u64, hash: Hash) -> bool {
        let hashes = self.final_hashes.entry(height).or_insert_with(|| vec![hash]);
        let is_conflicting = !hashes.contains(&hash);
        if is_conflicting {
            hashes.push(hash);
            self.statistics.counts.conflicting_block_count += 1;
        }
        is_conflicting
    }

    /// Returns the first hash reported at `height`, and the nodes that have reached it: the available ones if any.
    pub fn list_block_sources(&self, height: u64) -> (Option<Hash>, Vec<usize>) {
        let sources = (0..self.nodes.len()).filter(|&index| self.nodes[index].final_height >= height);
        let (available, unavailable): (Vec<_>, _) = sources.partition(|&index| self.is_available(index));
        let first_hash = self.final_hashes.get(&height).map(|hashes| hashes[0]);
        (first_hash, if available.is_empty() { unavailable } else { available })
    }

    pub fn record_final_height(&mut self, node_index: usize, height: u64, now: Duration) {
        let node = &mut self.nodes[node_index];
        node.final_height = node.final_height.max(height);
        if height > self.settled_height {
            node.report_times.entry(height).or_insert(now);
        }
        for waiter in node.waiters.extract_if(..=height, |_, _| true).flat_map(|entry| entry.1) {
            self.backlog_count -= 1;
            waiter.record_outcome(&mut self.statistics, node_index, now);
        }
    }

    fn add_waiter(&mut self, node_index: usize, height: u64, waiter: Waiter, earliest_time: Duration) {
        let node = &mut self.nodes[node_index];
        if node.final_height < height {
            self.backlog_count += 1;
            return node.waiters.entry(height).or_default().push(waiter);
        }
        let report_time = node.report_times.range(height..).next().map_or(Duration::ZERO, |entry| *entry.1);
        let time = report_time.max(earliest_time);
        waiter.record_outcome(&mut self.statistics, node_index, time);
    }

    /// Settles all entries in the slot that `transaction` consumed at `height`. Returns whether it was one of them.
    pub fn settle_slot(
        &mut self,
        transaction: &Transaction,
        rejection: Option<RejectionReason>,
        height: u64,
        now: Duration,
    ) -> bool {
        let mut is_own = false;
        for entry in self.entries.remove_slot(get_slot(transaction)) {
            let is_winner = entry.has_attempt(transaction);
            is_own |= is_winner;
            self.settle_entry(&entry, if is_winner { rejection } else { Some(RejectionReason::Conflict) }, height, now);
        }
        is_own
    }

    fn settle_entry(&mut self, entry: &Entry, rejection: Option<RejectionReason>, height: u64, now: Duration) {
        let Delivery { kind, send_time, sender_nodes, recipient_nodes, chain_start_time } = entry.delivery;
        let transfer_count = entry.transaction.count_operations() as u16;
        self.backlog_count -= u64::from(transfer_count);
        self.nodes[entry.node_index].remove_transaction(entry.serial_number);
        let observation = match (rejection, kind) {
            (None, _) => Observation::FinalAtSender,
            (Some(RejectionReason::Conflict), Kind::ConflictPair)
            | (Some(RejectionReason::InsufficientFunds), Kind::Overdraft) => Observation::ExpectedRejection,
            _ => Observation::UnexpectedRejection,
        };
        let waiter = Waiter {
            observation,
            send_time,
            transfer_count,
            nodes: sender_nodes,
            is_selected: entry.is_selected[0],
            sample_id: entry.transaction.id().get_sample_id(),
        };
        match rejection {
            Some(reason) => {
                increase_count(&mut self.statistics.counts.rejection_reasons, reason, transfer_count.into())
            }
            None => {
                let waiter = Waiter {
                    observation: Observation::FinalAtRecipient,
                    nodes: recipient_nodes,
                    is_selected: entry.is_selected[1],
                    ..waiter
                };
                let node_index = self.choose_node(recipient_nodes);
                if let Some(start_time) = chain_start_time {
                    let waiter = Waiter { observation: Observation::ChainFinal, send_time: start_time, ..waiter };
                    self.add_waiter(node_index, height, waiter, send_time);
                }
                self.add_waiter(node_index, height, waiter, send_time);
            }
        }
        if self.is_available(entry.node_index) {
            self.add_waiter(entry.node_index, height, waiter, send_time);
        } else {
            self.add_waiter(self.choose_node(sender_nodes), height, waiter, now);
        }
    }

    /// Settles a transaction that a node rejects because a block consumed its slot before it was first sent.
    pub fn settle_late_conflict(&mut self, id: &TransactionId, height: u64, now: Duration) {
        for entry in self.entries.remove_slot((id.lane_key, id.sequence)) {
            // The rival of a new attempt may be an earlier one, which the block shows.
            if entry.transaction.id() == id && entry.earlier_ids.is_empty() {
                self.settle_entry(&entry, Some(RejectionReason::Conflict), height, now);
            } else {
                self.entries.insert_entry(entry);
            }
        }
    }

    /// Declares that every transaction up to `height` has been passed to [`Self::settle_slot`].
    pub fn complete_height(&mut self, height: u64) {
        self.settled_height = height;
        for node in &mut self.nodes {
            node.report_times.retain(|&reported_height, _| reported_height > height);
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{
        Action, Batch, Operation, Payment, PaymentId, PublicKey, SecretKey, Signature, TransactionBody,
    };

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_tracker() -> Tracker {
        Tracker::new(4, 20 * SECOND, Statistics::new(10 * SECOND))
    }

    /// The sender has nodes 0 and 1, and the recipient has 2 and 3. Node 0 accepts the transaction at time 0.
    fn add_transaction(tracker: &mut Tracker, transaction: &Transaction, kind: Kind) {
        let [sender_nodes, recipient_nodes] = [[0, 1], [2, 3]].map(NodeGroup::new);
        let delivery =
            Delivery { kind, send_time: Duration::ZERO, sender_nodes, recipient_nodes, chain_start_time: None };
        tracker.add_transaction(transaction.clone(), delivery, 0);
        assert_eq!(answer_batch(tracker, 0, SubmitResult::Accepted, Duration::ZERO), [*transaction.id()]);
    }

    fn submit_transaction(tracker: &mut Tracker, sequence: u64, fee: u64, kind: Kind) -> Transaction {
        let (sender, operations) = (PublicKey::default(), vec![Operation::Noop]);
        let body = TransactionBody { sender, lane: 0, sequence, expiry_height: 0, fee, operations, nonce: None };
        let transaction = Transaction::new(body, Signature([0; 64])).unwrap();
        add_transaction(tracker, &transaction, kind);
        transaction
    }

    fn answer_batch(
        tracker: &mut Tracker,
        node_index: usize,
        result: SubmitResult,
        now: Duration,
    ) -> Vec<TransactionId> {
        let (serial_numbers, transactions) = tracker.take_batch(node_index);
        for (serial_number, transaction) in serial_numbers.into_iter().zip(&transactions) {
            tracker.handle_submit_result(node_index, serial_number, transaction, result, now);
        }
        transactions.iter().map(|transaction| *transaction.id()).collect()
    }

    fn get_max_latencies(tracker: &Tracker) -> [Option<f64>; 2] {
        let report = tracker.statistics.build_report();
        [report.sender, report.recipient].map(|latency| latency.max_seconds.map(f64::round))
    }

    #[test]
    fn latency_ends_at_each_nodes_own_report() {
        let mut tracker = create_tracker();
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        tracker.record_final_height(3, 1, 5 * SECOND);
        tracker.record_final_height(0, 1, 7 * SECOND);
        assert!(tracker.settle_slot(&transaction, None, 1, 9 * SECOND));
        tracker.complete_height(1);
        assert_eq!(get_max_latencies(&tracker), [Some(7.0), None]);
        tracker.record_final_height(2, 1, 30 * SECOND);
        assert_eq!(get_max_latencies(&tracker), [Some(7.0), Some(30.0)]);
        assert_eq!(tracker.count_backlog(), 0);
    }

    #[test]
    fn selection_follows_the_preferred_node_through_a_failover() {
        let mut tracker = create_tracker();
        tracker.statistics.selection = Some(crate::load::Selection::new(vec![true, false, false, true]));
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        tracker.mark_unavailable(0, SECOND);
        (1..4).for_each(|index| tracker.record_final_height(index, 1, 7 * SECOND));
        tracker.settle_slot(&transaction, None, 1, 7 * SECOND);
        let report = tracker.statistics.build_report();
        let latencies = [report.selected_sender, report.selected_recipient];
        assert_eq!(latencies.map(|latency| latency.unwrap().max_seconds.map(f64::round)), [Some(7.0), None]);
    }

    #[test]
    fn only_intended_rejections_are_left_out_of_the_latency() {
        let mut tracker = create_tracker();
        tracker.record_final_height(0, 1, 5 * SECOND);
        let winner = submit_transaction(&mut tracker, 0, 1, Kind::ConflictPair);
        submit_transaction(&mut tracker, 0, 2, Kind::ConflictPair);
        tracker.settle_slot(&winner, None, 1, 5 * SECOND);
        assert_eq!(get_max_latencies(&tracker)[0], Some(5.0));
        let unfunded = submit_transaction(&mut tracker, 1, 1, Kind::Normal);
        tracker.settle_slot(&unfunded, Some(RejectionReason::InsufficientFunds), 1, 5 * SECOND);
        assert_eq!(get_max_latencies(&tracker)[0], None);
        let counts = &tracker.statistics.counts;
        assert_eq!(
            (counts.submitted_count, counts.final_count, counts.rejected_count, counts.pending_count),
            (3, 1, 2, 0)
        );
    }

    #[test]
    fn outage_moves_transactions_and_waiters() {
        let mut tracker = create_tracker();
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        tracker.mark_unavailable(0, 3 * SECOND);
        assert_eq!(answer_batch(&mut tracker, 1, SubmitResult::Accepted, 3 * SECOND), [*transaction.id()]);
        tracker.record_final_height(1, 1, 10 * SECOND);
        tracker.record_final_height(3, 1, 10 * SECOND);
        tracker.settle_slot(&transaction, None, 1, 10 * SECOND);
        tracker.mark_unavailable(2, 12 * SECOND);
        assert_eq!(get_max_latencies(&tracker), [Some(10.0), Some(12.0)]);
    }

    #[test]
    fn clients_leave_a_late_node_only_for_a_prompt_one_of_their_broker() {
        let mut tracker = create_tracker();
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        tracker.mark_late(0, SECOND);
        let (serial_numbers, transactions) = tracker.take_batch(1);
        assert_eq!(transactions, std::slice::from_ref(&transaction));
        tracker.handle_submit_result(0, serial_numbers[0], &transaction, SubmitResult::Failed, SECOND);
        tracker.mark_late(1, 2 * SECOND);
        assert_eq!(tracker.statistics.counts.resend_count, 1);
        // The request to node 1 is still unanswered when node 0 recovers.
        tracker.mark_available(0, 3 * SECOND);
        tracker.mark_unavailable(1, 3 * SECOND);
        assert_eq!(answer_batch(&mut tracker, 0, SubmitResult::Accepted, 3 * SECOND), [*transaction.id()]);
        tracker.record_final_height(0, 1, 5 * SECOND);
        tracker.settle_slot(&transaction, None, 1, 5 * SECOND);
        assert_eq!(get_max_latencies(&tracker)[0], Some(5.0));
        assert!(tracker.nodes.iter().all(|node| node.sent.is_empty() && node.queue.is_empty()));
    }

    #[test]
    fn backlog_leaves_each_late_node_once() {
        let mut tracker = create_tracker();
        submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        for index in [0, 1].repeat(10) {
            tracker.mark_late(index, SECOND);
            tracker.mark_available(index, SECOND);
        }
        assert_eq!(tracker.statistics.counts.resend_count, 2);
    }

    #[test]
    fn clients_wait_briefly_for_their_own_node_after_a_total_outage() {
        let mut tracker = create_tracker();
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        (0..4).for_each(|index| tracker.mark_unavailable(index, SECOND));
        assert!((0..4).all(|index| tracker.take_batch(index).1.is_empty()));
        tracker.mark_available(2, 2 * SECOND);
        assert!(tracker.take_batch(2).1.is_empty());
        tracker.mark_available(2, 2 * SECOND + RETURN_TIMEOUT);
        assert_eq!(answer_batch(&mut tracker, 2, SubmitResult::Accepted, 4 * SECOND), [*transaction.id()]);
    }

    #[test]
    fn timeout_and_repeated_refusals_cause_a_failover() {
        let mut tracker = create_tracker();
        let transaction = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
        tracker.resend_overdue(19 * SECOND);
        assert_eq!(tracker.statistics.counts.resend_count, 0);
        tracker.resend_overdue(20 * SECOND);
        for _ in 0..REFUSALS_PER_FAILOVER {
            assert_eq!(
                answer_batch(&mut tracker, 1, SubmitResult::Refused(ErrorCode::Overloaded), 20 * SECOND),
                [*transaction.id()]
            );
        }
        assert_eq!(answer_batch(&mut tracker, 0, SubmitResult::Accepted, 20 * SECOND), [*transaction.id()]);
        assert_eq!(tracker.statistics.counts.refusals["overloaded"], u64::from(REFUSALS_PER_FAILOVER));
    }

    #[test]
    fn batch_is_signed_again_after_its_window_and_keeps_its_send_time() {
        let (mut tracker, key) = (create_tracker(), SecretKey::derive_insecure("tracker", 0));
        let payments = vec![Payment::new(PaymentId([1; 16]), None, Action::Cancel)];
        let (sender, is_atomic, is_long_lived) = (key.address(), false, false);
        let batch =
            Batch { sender, fee_payer: None, checked_height: 4, fee: 1, nonce: 0, is_atomic, is_long_lived, payments };
        add_transaction(&mut tracker, &batch.sign(&Hash::ZERO, &key).unwrap(), Kind::Normal);
        tracker.complete_height(259);
        assert!(tracker.list_renewals(1).is_empty());
        tracker.complete_height(260);
        let renewal = tracker.list_renewals(1).remove(0);
        assert_eq!(renewal.checked_height, 260);
        let attempt = Batch { checked_height: 260, ..renewal.previous.as_batch().unwrap().clone() }
            .sign(&Hash::ZERO, &key)
            .unwrap();
        tracker.replace_attempt(&renewal.previous, attempt.clone());
        assert_eq!(answer_batch(&mut tracker, 0, SubmitResult::Accepted, 80 * SECOND), [*attempt.id()]);
        tracker.record_final_height(0, 261, 83 * SECOND);
        assert!(tracker.settle_slot(&attempt, None, 261, 83 * SECOND));
        assert_eq!(get_max_latencies(&tracker)[0], Some(83.0));
    }

    #[test]
    fn either_attempt_settles_a_plain_transaction_whose_fee_has_risen() {
        for is_renewal_final in [false, true] {
            let mut tracker = create_tracker();
            let previous = submit_transaction(&mut tracker, 0, 1, Kind::Normal);
            assert!(tracker.list_renewals(1).is_empty());
            let body =
                TransactionBody { fee: tracker.list_renewals(3)[0].fee, ..previous.as_plain().unwrap().body.clone() };
            let attempt = Transaction::new(body, Signature([0; 64])).unwrap();
            tracker.replace_attempt(&previous, attempt.clone());
            assert_eq!(answer_batch(&mut tracker, 0, SubmitResult::Accepted, SECOND), [*attempt.id()]);
            assert!(tracker.list_renewals(3).is_empty());
            assert!(tracker.settle_slot(if is_renewal_final { &attempt } else { &previous }, None, 1, SECOND));
        }
    }

    #[test]
    fn second_final_hash_at_a_height_is_a_conflict() {
        let mut tracker = create_tracker();
        let conflicts = [1, 1, 2, 2].map(|byte| tracker.record_final_hash(5, Hash([byte; 32])));
        assert_eq!(conflicts, [false, false, true, false]);
        assert_eq!(tracker.statistics.counts.conflicting_block_count, 1);
    }
}

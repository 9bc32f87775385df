//! How an honest leader fills a block. See `journal/dependent-payments.md`.
//!
//! Selection replays the candidates in arrival order. One that follows a sequence gap or lacks funds is deferred until
//! the transaction that it depends on has executed. Timeouts run on the arrival times of that replay, so a backlog does
//! not shorten them. If the candidates do not fit, those beyond their payer's fair share come last.

use std::{collections::BTreeSet, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Amount, PAYLOAD_BYTES_PER_OPERATION, PublicKey, Transaction};
use smallvec::SmallVec;

use crate::{
    InclusionError,
    execution::{Execution, Executor, Overdraft, list_credits},
    fair_share::{Claim, divide_capacity},
    mempool::{Slot, get_slot},
    prefetch::split_batches,
};

/// An unfunded transaction that delays a funded payment of its lane or batch waits for this fraction of the funding timeout.
const BLOCKING_TIMEOUT_DIVISOR: u32 = 6;
/// How many later sequences are searched for such a funded transaction.
const SUCCESSOR_SEARCH_LENGTH: u64 = 8;
/// How often a credit causes an immediate execution of one deferred transaction, per block. After that, its execution is
/// postponed until a rejection is due or the block ends.
const MAX_RETRY_COUNT: u8 = 4;
/// The limit on a block's postponed executions: this many per candidate, and [`MIN_POSTPONED_EXECUTION_COUNT`].
const POSTPONED_EXECUTIONS_PER_CANDIDATE: usize = 4;
const MIN_POSTPONED_EXECUTION_COUNT: usize = 4_096;

/// The candidates for a block. The block contains those that are executable, as far as they fit.
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// The admitted transactions, oldest first. The transactions of rival blocks count too: after a partition, they
    /// reach the other side in no other way.
    Mempool {
        /// The latest arrival time. A time slightly in the past leaves out what gossip has not yet spread.
        arrived_by: Duration,
        /// Limits the encoded transactions, as does `max_payload_bytes`. Unless it is 0, a larger transaction gets a
        /// payload to itself once it is the oldest.
        max_bytes: u64,
    },
    /// An unfunded one of these transactions is rejected at once. Without any, the payload has no resolution either.
    Given(&'a [Transaction]),
}

/// Transactions by ascending arrival time.
pub struct Candidates<'a> {
    pub transactions: Vec<&'a Transaction>,
    pub arrival_times: Vec<Duration>,
    /// Identifies the paying account of each transaction.
    pub payer_indexes: Vec<u32>,
    /// Returns the native balance for an entry of `payer_indexes`.
    pub get_balance: Box<dyn Fn(u32) -> Amount + 'a>,
    /// The encoded length of the mempool's executable transactions that no block contains.
    pub backlog_bytes: u64,
    /// The arrival of the oldest transaction that is left out for now. It may hold the funds of another, so no timeout expires after it.
    pub withheld_time: Duration,
}

impl<'a> Candidates<'a> {
    pub fn from_given(transactions: &'a [Transaction]) -> Self {
        let arrival_times = vec![Duration::ZERO; transactions.len()];
        let (payer_indexes, get_balance) = (Vec::new(), Box::new(|_| 0));
        Self {
            transactions: transactions.iter().collect(),
            arrival_times,
            payer_indexes,
            get_balance,
            backlog_bytes: 0,
            withheld_time: Duration::MAX,
        }
    }
}

pub struct SelectionLimits {
    max_bytes: u64,
    max_transaction_bytes: u64,
    funding_timeout: Duration,
    end_time: Duration,
}

impl SelectionLimits {
    pub fn new(selection: Selection, max_payload_bytes: u64, funding_timeout: Duration) -> Self {
        let (max_bytes, funding_timeout, end_time) = match selection {
            Selection::Mempool { arrived_by, max_bytes } => {
                (max_bytes.min(max_payload_bytes), funding_timeout, arrived_by)
            }
            Selection::Given(_) => (max_payload_bytes, Duration::ZERO, Duration::ZERO),
        };
        Self { max_bytes, max_transaction_bytes: max_payload_bytes, funding_timeout, end_time }
    }
}

/// What each paying account may still add to a block that cannot hold all candidates.
struct PayerShares {
    /// A use unit counts as this many bytes if that is more, so that the shares apply to whichever limit the block reaches.
    bytes_per_unit: u64,
    /// By the entries of [`Candidates::payer_indexes`].
    free_bytes: HashMap<u32, u64>,
}

impl PayerShares {
    /// Returns `None` if the candidates fit.
    fn divide_block(candidates: &Candidates, max_bytes: u64, max_units: u64) -> Option<Self> {
        if candidates.backlog_bytes <= max_bytes.min(max_units.saturating_mul(PAYLOAD_BYTES_PER_OPERATION)) {
            return None;
        }
        let mut shares = Self { bytes_per_unit: max_bytes / max_units.max(1), free_bytes: HashMap::default() };
        let mut claims = HashMap::<u32, Claim>::default();
        for (transaction, &payer) in candidates.transactions.iter().zip(&candidates.payer_indexes) {
            let create_claim = || Claim { cost: 0, balance: (candidates.get_balance)(payer) };
            claims.entry(payer).or_insert_with(create_claim).cost += shares.compute_cost(transaction);
        }
        let (payers, claims): (Vec<_>, Vec<_>) = claims.into_iter().unzip();
        shares.free_bytes.extend(payers.into_iter().zip(divide_capacity(&claims, max_bytes)?));
        Some(shares)
    }

    fn compute_cost(&self, transaction: &Transaction) -> u64 {
        (transaction.count_use_units() * self.bytes_per_unit).max(transaction.encoded_length() as u64)
    }
}

/// An index into [`Candidates`].
type CandidateIndex = usize;

#[derive(Clone, Copy, Default)]
struct Progress {
    retry_count: u8,
    has_deadline: bool,
    is_timed_out: bool,
    is_selected: bool,
}

struct Selector<'a, 'b> {
    executor: &'a mut Executor<'b>,
    candidates: &'a Candidates<'a>,
    limits: SelectionLimits,
    progress: Vec<Progress>,
    /// The candidates to execute next, last first.
    ready: Vec<CandidateIndex>,
    awaiting_predecessor: HashMap<Slot, SmallVec<[CandidateIndex; 2]>>,
    awaiting_credit: HashMap<PublicKey, SmallVec<[CandidateIndex; 2]>>,
    /// The candidates whose debtor has been credited after their last immediate retry.
    postponed: Vec<CandidateIndex>,
    /// How many more of `postponed` the block may execute.
    postponed_execution_budget: usize,
    /// When to decide again whether an unfunded candidate is rejected.
    deadlines: BTreeSet<(Duration, CandidateIndex)>,
    over_sender_share: Vec<CandidateIndex>,
    /// Set once a limit of the block has excluded a candidate. It may hold the funds of another, so no timeout expires after it.
    is_clock_stopped: bool,
    shares: Option<PayerShares>,
    free_bytes: u64,
    selected: Vec<Transaction>,
}

/// Executes and returns the transactions of a block.
pub fn select_transactions(
    executor: &mut Executor,
    candidates: &Candidates,
    limits: SelectionLimits,
) -> Vec<Transaction> {
    let shares = PayerShares::divide_block(candidates, limits.max_bytes, executor.count_free_units());
    let mut selector = Selector {
        executor,
        candidates,
        progress: vec![Progress::default(); candidates.transactions.len()],
        ready: Vec::new(),
        awaiting_predecessor: HashMap::default(),
        awaiting_credit: HashMap::default(),
        postponed: Vec::new(),
        postponed_execution_budget: MIN_POSTPONED_EXECUTION_COUNT
            + POSTPONED_EXECUTIONS_PER_CANDIDATE * candidates.transactions.len(),
        deadlines: BTreeSet::new(),
        over_sender_share: Vec::new(),
        is_clock_stopped: false,
        shares,
        free_bytes: limits.max_bytes,
        selected: Vec::new(),
        limits,
    };
    selector.replay_arrivals();
    selector.fill_remaining_bytes();
    selector.execute_postponed();
    selector.selected
}

impl Selector<'_, '_> {
    fn replay_arrivals(&mut self) {
        let mut first_index = 0;
        for batch in split_batches(&self.candidates.transactions) {
            if batch.iter().any(|transaction| self.has_space(transaction)) {
                self.executor.prefetch_batch(batch);
            }
            for index in first_index..first_index + batch.len() {
                self.expire_deadlines(self.candidates.arrival_times[index]);
                self.execute_with_dependents(index);
            }
            first_index += batch.len();
        }
        self.expire_deadlines(self.limits.end_time);
    }

    fn fill_remaining_bytes(&mut self) {
        self.shares = None;
        for index in std::mem::take(&mut self.over_sender_share) {
            self.execute_with_dependents(index);
        }
    }

    fn has_space(&self, transaction: &Transaction) -> bool {
        transaction.encoded_length() as u64 <= self.free_bytes || (self.selected.is_empty() && self.free_bytes > 0)
    }

    fn execute_with_dependents(&mut self, index: CandidateIndex) {
        self.execute_candidate(index);
        while let Some(index) = self.ready.pop() {
            self.execute_candidate(index);
        }
    }

    fn execute_postponed(&mut self) {
        while !self.postponed.is_empty() {
            let indexes = std::mem::take(&mut self.postponed);
            let Some(budget) = self.postponed_execution_budget.checked_sub(indexes.len()) else {
                self.is_clock_stopped = true;
                return;
            };
            self.postponed_execution_budget = budget;
            indexes.into_iter().for_each(|index| self.execute_with_dependents(index));
        }
    }

    fn execute_candidate(&mut self, index: CandidateIndex) {
        let (transaction, progress) = (self.candidates.transactions[index], self.progress[index]);
        let sender = transaction.get_paying_account();
        if progress.is_selected || transaction.encoded_length() as u64 > self.limits.max_transaction_bytes {
            return;
        }
        if !self.has_space(transaction) {
            self.is_clock_stopped = true;
            return;
        }
        if self.shares.as_ref().is_some_and(|shares| shares.free_bytes[&self.candidates.payer_indexes[index]] == 0) {
            self.is_clock_stopped = true;
            return self.over_sender_share.push(index);
        }
        let is_timed_out = progress.is_timed_out || self.limits.funding_timeout.is_zero();
        let overdraft = if is_timed_out { Overdraft::Reject } else { Overdraft::Defer };
        match self.executor.execute_transaction(transaction, overdraft) {
            Ok(Execution::Included { is_settled }) => self.record_inclusion(index, is_settled),
            Ok(Execution::Deferred { debtor }) => {
                self.wait_for_credit(index, debtor);
                if !std::mem::replace(&mut self.progress[index].has_deadline, true) {
                    self.schedule_deadline(index, self.candidates.arrival_times[index]);
                }
            }
            Err(InclusionError::CannotPayFee { .. } | InclusionError::CannotCoverReserve) => {
                self.wait_for_credit(index, sender)
            }
            Err(InclusionError::SequenceGap { .. }) => {
                self.awaiting_predecessor.entry(get_slot(transaction.id())).or_default().push(index);
            }
            Err(InclusionError::GrowthLimit | InclusionError::OperationLimit) => self.is_clock_stopped = true,
            Err(_) => {}
        }
    }

    fn record_inclusion(&mut self, index: CandidateIndex, is_settled: bool) {
        let transaction = self.candidates.transactions[index];
        let (byte_count, (lane_key, sequence)) = (transaction.encoded_length() as u64, get_slot(transaction.id()));
        self.progress[index].is_selected = true;
        self.selected.push(transaction.clone());
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
        if let Some(shares) = &mut self.shares {
            let cost = shares.compute_cost(transaction);
            let payer = self.candidates.payer_indexes[index];
            shares.free_bytes.entry(payer).and_modify(|free_bytes| *free_bytes = free_bytes.saturating_sub(cost));
        }
        if !self.awaiting_predecessor.is_empty() {
            self.ready.extend(self.awaiting_predecessor.remove(&(lane_key, sequence + 1)).into_iter().flatten().rev());
        }
        if is_settled && !self.awaiting_credit.is_empty() {
            list_credits(transaction).for_each(|(recipient, ..)| self.schedule_retries(recipient));
        }
    }

    fn schedule_retries(&mut self, debtor: &PublicKey) {
        let first_ready = self.ready.len();
        for index in self.awaiting_credit.remove(debtor).into_iter().flatten() {
            if self.progress[index].retry_count < MAX_RETRY_COUNT {
                self.progress[index].retry_count += 1;
                self.ready.push(index);
            } else {
                self.postponed.push(index);
            }
        }
        self.ready[first_ready..].reverse();
    }

    fn wait_for_credit(&mut self, index: CandidateIndex, debtor: &PublicKey) {
        self.awaiting_credit.entry(*debtor).or_default().push(index);
    }

    fn compute_last_deadline(&self, index: CandidateIndex) -> Duration {
        self.candidates.arrival_times[index].saturating_add(self.limits.funding_timeout)
    }

    fn schedule_deadline(&mut self, index: CandidateIndex, previous_time: Duration) {
        let interval = (self.limits.funding_timeout / BLOCKING_TIMEOUT_DIVISOR).max(Duration::from_nanos(1));
        self.deadlines.insert((previous_time.saturating_add(interval).min(self.compute_last_deadline(index)), index));
    }

    fn expire_deadlines(&mut self, time: Duration) {
        while let Some(&(deadline, index)) = self.deadlines.first()
            && deadline <= time.min(self.candidates.withheld_time)
            && !self.is_clock_stopped
        {
            self.deadlines.pop_first();
            if self.progress[index].is_selected {
                continue;
            }
            if deadline == self.compute_last_deadline(index) || self.delays_funded_payment(index) {
                // A postponed candidate may hold the funds of this one.
                self.execute_postponed();
                self.progress[index].is_timed_out = !self.is_clock_stopped;
                self.execute_with_dependents(index);
            } else {
                self.schedule_deadline(index, deadline);
            }
        }
    }

    fn delays_funded_payment(&self, index: CandidateIndex) -> bool {
        let list_coverage =
            |index: CandidateIndex| self.executor.list_debit_coverage(self.candidates.transactions[index]);
        if let Some(batch) = self.candidates.transactions[index].as_batch() {
            return !batch.is_atomic && batch.payments.len() > 1 && list_coverage(index).any(|is_covered| is_covered);
        }
        let (lane_key, sequence) = get_slot(self.candidates.transactions[index].id());
        let slots = (1..=SUCCESSOR_SEARCH_LENGTH).map(|offset| (lane_key, sequence + offset));
        let mut successors = slots.map_while(|slot| self.awaiting_predecessor.get(&slot)).flatten();
        successors.any(|&successor| list_coverage(successor).all(|is_covered| is_covered))
    }
}

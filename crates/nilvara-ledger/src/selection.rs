//! How an honest leader fills a block. See `journal/dependent-payments.md`.
//!
//! Selection replays the candidates in arrival order. One that follows a sequence gap or lacks funds is deferred until
//! the transaction that it depends on has executed. Timeouts run on the arrival times of that replay, so a backlog does
//! not shorten them. If the candidates do not fit, [`block_shares`] divides the block among their payers.

mod block_shares;

use std::{collections::BTreeSet, time::Duration};

use foldhash::{HashMap, HashSet};
use nilvara_types::{Amount, PublicKey, Transaction};
use smallvec::SmallVec;

pub use self::block_shares::Resources;
use self::block_shares::{BlockShares, FIRST_PASS_GROWTH_DIVISOR, GROWTH_INDEX};
use crate::{
    InclusionError,
    execution::{Execution, Executor, Overdraft, list_authorizers, list_credits},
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
    pub transactions: Vec<Transaction>,
    pub arrival_times: Vec<Duration>,
    /// Identifies the paying account of each transaction.
    pub payer_indexes: Vec<u32>,
    /// Returns the native balance for an entry of `payer_indexes`.
    pub get_balance: Box<dyn Fn(u32) -> Amount + 'a>,
    /// The arrival of the oldest transaction that is left out for now. It may hold the funds of another, so no timeout expires after it.
    pub withheld_time: Duration,
}

impl<'a> Candidates<'a> {
    pub fn from_given(transactions: &'a [Transaction]) -> Self {
        let arrival_times = vec![Duration::ZERO; transactions.len()];
        let (payer_indexes, get_balance) = (vec![0; transactions.len()], Box::new(|_| 0));
        Self {
            transactions: transactions.to_vec(),
            arrival_times,
            payer_indexes,
            get_balance,
            withheld_time: Duration::MAX,
        }
    }
}

pub struct SelectionLimits {
    max_bytes: u64,
    max_transaction_bytes: u64,
    funding_timeout: Duration,
    end_time: Duration,
    /// Given transactions keep their order instead.
    is_shared: bool,
}

impl SelectionLimits {
    pub fn new(selection: Selection, max_payload_bytes: u64, funding_timeout: Duration) -> Self {
        let (max_bytes, funding_timeout, end_time) = match selection {
            Selection::Mempool { arrived_by, max_bytes } => {
                (max_bytes.min(max_payload_bytes), funding_timeout, arrived_by)
            }
            Selection::Given(_) => (max_payload_bytes, Duration::ZERO, Duration::ZERO),
        };
        let is_shared = matches!(selection, Selection::Mempool { .. });
        Self { max_bytes, max_transaction_bytes: max_payload_bytes, funding_timeout, end_time, is_shared }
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
    is_prefetched: bool,
    /// Whether a limit of the block has prevented its last execution.
    is_limited: bool,
    /// Whether that applies to it, or to a candidate on which it may depend.
    is_excluded: bool,
}

/// What the excluded candidates would provide. No timeout expires for a candidate that waits for it.
#[derive(Default)]
struct Exclusions<'a> {
    /// The excluded candidates that the other fields do not cover yet.
    unexamined: Vec<CandidateIndex>,
    recipients: HashSet<&'a PublicKey>,
    next_slots: HashSet<Slot>,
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
    exclusions: Exclusions<'a>,
    shares: Option<BlockShares<'a>>,
    free_bytes: u64,
    selected: Vec<Transaction>,
}

/// Executes and returns the transactions of a block.
pub fn select_transactions(
    executor: &mut Executor,
    candidates: &Candidates,
    limits: SelectionLimits,
) -> Vec<Transaction> {
    if limits.is_shared {
        executor.apply_use_budget();
    }
    let capacity = executor.list_capacity(limits.max_bytes);
    let shares = limits.is_shared.then(|| BlockShares::new(candidates, capacity, executor.get_height()));
    if shares.is_some() {
        executor.limit_growth(capacity[GROWTH_INDEX] / FIRST_PASS_GROWTH_DIVISOR);
    }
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
        exclusions: Exclusions::default(),
        shares,
        free_bytes: limits.max_bytes,
        selected: Vec::new(),
        limits,
    };
    selector.replay_arrivals();
    selector.executor.limit_growth(capacity[GROWTH_INDEX]);
    selector.run_second_pass();
    selector.execute_postponed();
    selector.expire_remaining_deadlines();
    selector.selected
}

impl Selector<'_, '_> {
    fn replay_arrivals(&mut self) {
        let mut first_index = 0;
        for batch in split_batches(&self.candidates.transactions) {
            let indexes = first_index..first_index + batch.len();
            let is_over_share = |index| self.shares.as_ref().is_some_and(|shares| shares.is_over_share(index));
            let is_prefetched =
                indexes.clone().any(|index| self.has_space(&batch[index - first_index]) && !is_over_share(index));
            if is_prefetched {
                self.executor.prefetch_batch(batch);
            }
            for index in indexes {
                self.progress[index].is_prefetched = is_prefetched;
                self.expire_deadlines(self.candidates.arrival_times[index]);
                self.execute_with_dependents(index);
            }
            first_index += batch.len();
        }
        self.expire_deadlines(self.limits.end_time);
    }

    fn run_second_pass(&mut self) {
        self.shares.iter_mut().for_each(BlockShares::start_second_pass);
        while let Some(index) = self.shares.as_mut().and_then(BlockShares::take_next) {
            if !self.progress[index].is_prefetched {
                self.executor.prefetch_batch(&self.candidates.transactions[index..=index]);
            }
            self.execute_candidate(index);
            if let Some(shares) = &mut self.shares {
                shares.end_turn(index);
                self.ready.drain(..).for_each(|index| shares.add_dependent(index));
            }
        }
    }

    /// Ends the timeouts that have started in the second pass. Only what that has left out can still hold funds.
    fn expire_remaining_deadlines(&mut self) {
        if self.deadlines.first().is_some_and(|entry| entry.0 <= self.limits.end_time) {
            self.progress.iter_mut().for_each(|progress| progress.is_excluded = false);
            let unexamined = (0..self.progress.len()).filter(|&index| self.progress[index].is_limited).collect();
            self.exclusions = Exclusions { unexamined, ..Exclusions::default() };
            self.expire_deadlines(self.limits.end_time);
            self.execute_postponed();
        }
    }

    fn exclude_candidate(&mut self, index: CandidateIndex) {
        self.progress[index].is_limited = true;
        self.exclusions.unexamined.push(index);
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
                return indexes.into_iter().for_each(|index| self.exclude_candidate(index));
            };
            self.postponed_execution_budget = budget;
            indexes.into_iter().for_each(|index| self.execute_with_dependents(index));
        }
    }

    fn execute_candidate(&mut self, index: CandidateIndex) {
        let (transaction, progress) = (&self.candidates.transactions[index], self.progress[index]);
        let sender = transaction.get_paying_account();
        if progress.is_selected || transaction.encoded_length() as u64 > self.limits.max_transaction_bytes {
            return;
        }
        // The oldest candidate needs no share, so that none waits for ever.
        if !self.has_space(transaction)
            || (!self.selected.is_empty()
                && self.shares.as_mut().is_some_and(|shares| shares.defer_if_over_share(index)))
        {
            return self.exclude_candidate(index);
        }
        self.progress[index].is_limited = false;
        let is_timed_out = progress.is_timed_out || self.limits.funding_timeout.is_zero();
        let overdraft = if is_timed_out { Overdraft::Reject } else { Overdraft::Defer };
        let first_growth_count = self.executor.count_growth_units();
        match self.executor.execute_transaction(transaction, overdraft) {
            Ok(Execution::Included { is_settled }) => {
                if let Some(shares) = &mut self.shares {
                    shares.record_inclusion(index, self.executor.count_growth_units() - first_growth_count);
                }
                self.record_inclusion(index, is_settled);
            }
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
                let slot = get_slot(transaction.id());
                self.awaiting_predecessor.entry(slot).or_default().push(index);
                self.exclusions.unexamined.extend(self.exclusions.next_slots.contains(&slot).then_some(index));
            }
            Err(InclusionError::GrowthLimit) => {
                self.shares.iter_mut().for_each(|shares| shares.record_growth_limit(index));
                self.exclude_candidate(index);
            }
            Err(InclusionError::OperationLimit) => self.exclude_candidate(index),
            Err(_) => {}
        }
    }

    fn record_inclusion(&mut self, index: CandidateIndex, is_settled: bool) {
        let transaction = &self.candidates.transactions[index];
        let (byte_count, (lane_key, sequence)) = (transaction.encoded_length() as u64, get_slot(transaction.id()));
        self.progress[index].is_selected = true;
        self.selected.push(transaction.clone());
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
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
        self.exclusions.unexamined.extend(self.exclusions.recipients.contains(debtor).then_some(index));
    }

    /// Returns whether the candidate at `index` is excluded, or may be funded by one that is.
    fn depends_on_exclusion(&mut self, index: CandidateIndex) -> bool {
        let Exclusions { unexamined, recipients, next_slots } = &mut self.exclusions;
        while let Some(index) = unexamined.pop() {
            if std::mem::replace(&mut self.progress[index].is_excluded, true) {
                continue;
            }
            let transaction = &self.candidates.transactions[index];
            for (recipient, ..) in list_credits(transaction).filter(|credit| recipients.insert(credit.0)) {
                unexamined.extend(self.awaiting_credit.get(recipient).into_iter().flatten());
            }
            let (lane_key, sequence) = get_slot(transaction.id());
            let next_slot = (lane_key, sequence.wrapping_add(1));
            if transaction.as_plain().is_some() && next_slots.insert(next_slot) {
                unexamined.extend(self.awaiting_predecessor.get(&next_slot).into_iter().flatten());
            }
        }
        self.progress[index].is_excluded
            || list_authorizers(&self.candidates.transactions[index]).any(|account| recipients.contains(account))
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
        {
            self.deadlines.pop_first();
            if self.progress[index].is_selected {
                continue;
            }
            if deadline == self.compute_last_deadline(index) || self.delays_funded_payment(index) {
                // A postponed candidate may hold the funds of this one.
                self.execute_postponed();
                if !self.depends_on_exclusion(index) {
                    self.progress[index].is_timed_out = true;
                    self.execute_with_dependents(index);
                }
            } else {
                self.schedule_deadline(index, deadline);
            }
        }
    }

    fn delays_funded_payment(&self, index: CandidateIndex) -> bool {
        let list_coverage =
            |index: CandidateIndex| self.executor.list_debit_coverage(&self.candidates.transactions[index]);
        if let Some(batch) = self.candidates.transactions[index].as_batch() {
            return !batch.is_atomic && batch.payments.len() > 1 && list_coverage(index).any(|is_covered| is_covered);
        }
        let (lane_key, sequence) = get_slot(self.candidates.transactions[index].id());
        let slots = (1..=SUCCESSOR_SEARCH_LENGTH).map(|offset| (lane_key, sequence + offset));
        let mut successors = slots.map_while(|slot| self.awaiting_predecessor.get(&slot)).flatten();
        successors.any(|&successor| list_coverage(successor).all(|is_covered| is_covered))
    }
}

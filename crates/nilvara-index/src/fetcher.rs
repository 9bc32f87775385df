//! Completes the index for one account, and verifies that against the ledger.
//!
//! One source, or as a last resort all peers together, supplies the account's transactions up to the last height that the index lacks, and the index has the later ones.
//! The batches are accepted only if they hash to the account's outcome chain. Plain transactions are not in that chain, so they
//! come only from the node's own blocks, and are complete if their number is that of the ledger.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    ops::RangeInclusive,
    slice,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use nilvara_ledger::{LedgerReader, OutcomeState};
use nilvara_storage::{AccountSet, BlockSummary, StorageError, allow_archive_reads};
use nilvara_types::{PeerId, PublicKey};
use rand::seq::SliceRandom;

use crate::{
    AccountView, IndexDatabase, IndexError, Location, Result,
    account_copy::{AccountCopy, append_batch},
    handle::SharedState,
    manifest::AccountMark,
    peer_protocol::{ResponseTimeout, TransferEnd, request_batches},
    record::Record,
    table::TableWriter,
};

const MAX_THREAD_COUNT: usize = 8;
/// Accounts with more payments share a quarter of the threads, so that they delay no others.
const MAX_SMALL_PAYMENT_COUNT: u64 = 10_000;
const MAX_QUEUE_LENGTH: usize = 256;
/// A failed account is fetched again after this time, plus [`RETRY_FACTOR`] times the time that the answering sources took.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_FACTOR: u32 = 10;
const MAX_FAILURE_COUNT: usize = 4_096;
/// A peer gets the response timeout and this time, plus a time for each payment that it has sent. Only the last one reveals a lie, so that time starts
/// near an honest peer's, and doubles with each peer that exceeds it. Beyond the maximum, it gets a last turn at half of
/// its own rate, after all faster peers.
const PEER_TIME_MARGIN: Duration = Duration::from_secs(1);
const MIN_TIME_PER_PAYMENT: Duration = Duration::from_micros(64);
const MAX_TIME_PER_PAYMENT: Duration = Duration::from_micros(2_048);
/// For all last turns of an attempt, so that a slow lie does not keep the account from a source that returns. It doubles after
/// each attempt that exceeds it.
const MIN_SLOW_TURN_TIME: Duration = Duration::from_secs(60);
const INDEX_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEIGHTS_PER_SEARCH: usize = 1_024;
const TARGET_SEARCH_TIME: Duration = Duration::from_secs(1);
const CONCURRENT_READ_COUNT: usize = 8;

/// What the ledger counts of one account, at one final height.
#[derive(Clone, Copy)]
pub struct AccountCounts {
    pub outcomes: OutcomeState,
    pub plain_count: u64,
}

impl AccountCounts {
    pub fn read(ledger: &LedgerReader, account: &PublicKey) -> Self {
        loop {
            let (state, outcomes) = (ledger.get_account(account), ledger.get_outcome_state(account));
            if state.final_height == outcomes.final_height {
                return Self { outcomes, plain_count: state.next_sequences.iter().map(|lane| lane.1).sum() };
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchState {
    /// A thread has been fetching the account since this time, and no attempt has failed.
    Running(Instant),
    /// All threads are busy, or some source has not answered at the last attempt.
    Waiting,
    /// Every source has answered at the last attempt, and none had the account.
    Failed,
}

/// An attempt that has not completed the account.
pub(crate) struct Failure {
    retry_time: Instant,
    /// The peers that were asked. `None` unless every source has answered.
    answered_peers: Option<Vec<PeerId>>,
    /// Of the next attempt.
    slow_turn_time: Duration,
}

impl Failure {
    fn new(work_duration: Duration, answered_peers: Option<Vec<PeerId>>) -> Self {
        Self {
            retry_time: Instant::now() + MIN_RETRY_INTERVAL + work_duration * RETRY_FACTOR,
            answered_peers,
            slow_turn_time: MIN_SLOW_TURN_TIME,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum FetchScope {
    Batches,
    /// The plain transactions too.
    Plain,
    /// The batches, also where the index only points to blocks that the store has lost.
    Bodies,
}

#[derive(Clone, Copy)]
struct Job {
    account: PublicKey,
    scope: FetchScope,
    is_large: bool,
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    waiting: VecDeque<Job>,
    running: HashMap<PublicKey, (Job, Instant)>,
    /// The last attempts that were incomplete.
    failures: HashMap<(PublicKey, FetchScope), Failure>,
    /// The peer that has supplied the last account.
    preferred_peer: Option<PeerId>,
    response_timeout: ResponseTimeout,
}

impl FetchQueue {
    /// Moves the first job for which a thread is free to `running`.
    fn start_job(&mut self) -> Option<Job> {
        let has_large_thread = self.running.values().filter(|(job, _)| job.is_large).count() < MAX_THREAD_COUNT / 4;
        let index = self.waiting.iter().position(|job| has_large_thread || !job.is_large);
        let job = self.waiting.remove(index.filter(|_| self.running.len() < MAX_THREAD_COUNT)?)?;
        self.running.insert(job.account, (job, Instant::now()));
        Some(job)
    }

    fn finish_job(&mut self, Job { account, scope, .. }: Job, failure: Option<Failure>) {
        self.running.remove(&account);
        if self.failures.len() >= MAX_FAILURE_COUNT {
            self.failures.clear();
        }
        self.failures.remove(&(account, scope));
        self.failures.extend(failure.map(|failure| ((account, scope), failure)));
    }
}

impl SharedState {
    /// Starts to fetch `account`, unless that is under way or has just failed.
    pub(crate) fn request_account(self: &Arc<Self>, account: PublicKey, scope: FetchScope) -> FetchState {
        let is_large =
            scope == FetchScope::Plain || self.ledger.get_outcome_state(&account).chain.count > MAX_SMALL_PAYMENT_COUNT;
        let peers = self.peers.list_peers();
        let mut queue = self.fetch_queue.lock();
        let failure = queue.failures.get(&(account, scope));
        let is_due = failure.is_none_or(|failure| failure.retry_time <= Instant::now());
        let has_failed = failure.is_some();
        let answered_peers = failure.and_then(|failure| failure.answered_peers.as_ref());
        let lacks_source = answered_peers.is_some_and(|answered| peers.iter().all(|peer| answered.contains(peer)));
        let is_known = queue.running.contains_key(&account) || queue.waiting.iter().any(|job| job.account == account);
        if !is_known && queue.waiting.len() < MAX_QUEUE_LENGTH && is_due {
            queue.waiting.push_back(Job { account, scope, is_large });
        }
        if let Some(first_job) = queue.start_job() {
            let shared = self.clone();
            let run_thread = move || allow_archive_reads(|| shared.run_jobs(first_job));
            if thread::Builder::new().name("payment-fetch".into()).spawn(run_thread).is_err() {
                queue.running.remove(&first_job.account);
            }
        }
        match queue.running.get(&account) {
            _ if lacks_source => FetchState::Failed,
            Some(&(_, start_time)) if !has_failed => FetchState::Running(start_time),
            _ => FetchState::Waiting,
        }
    }

    fn run_jobs(&self, first_job: Job) {
        (self.options.initialize_thread)();
        let mut next_job = Some(first_job);
        while let Some(job) = next_job {
            let failure = self.complete_account(job.account, job.scope);
            let mut queue = self.fetch_queue.lock();
            queue.finish_job(job, failure);
            next_job = queue.start_job();
            drop(queue);
            self.state.send_modify(|_| {});
        }
    }

    /// Returns `None` if the index now has everything of `account` within `scope`.
    pub(crate) fn complete_account(&self, account: PublicKey, scope: FetchScope) -> Option<Failure> {
        let (counts, deadline) = (AccountCounts::read(&self.ledger, &account), Instant::now() + INDEX_TIMEOUT);
        while self.state.borrow().height < counts.outcomes.final_height && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(2));
        }
        let Some(database) = self.state.borrow().database.clone() else {
            return Some(Failure::new(Duration::ZERO, None));
        };
        database.record_use(account, counts.outcomes.chain.count + counts.plain_count);
        let start_time = Instant::now();
        let may_recover = database.has_new_damage.load(Ordering::SeqCst);
        let fetch =
            Fetch { shared: self, view: database.create_view(account), database: &database, counts, may_recover };
        fetch.try_sources(scope).unwrap_or_else(|error| {
            tracing::warn!(%account, %error, "cannot complete the payment index of an account");
            self.report_error(&error);
            Some(Failure::new(start_time.elapsed(), None))
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The transactions that the index has in spite of its gaps. It may have all, as for a new account.
    Index,
    /// With the time per payment of its last turn, if that has exceeded the maximum.
    Peer(PeerId, Option<Duration>),
    Store,
    /// The peers that have answered without completing the account. Each may lack another part.
    PartialPeers,
}

impl Source {
    fn is_remote(self) -> bool {
        matches!(self, Self::Peer(..) | Self::PartialPeers)
    }
}

enum SourceResult {
    /// What the source's transactions have proven, which may be nothing.
    Answered(AccountMark),
    /// The peer has exceeded its time, at this time per payment.
    Late(Duration),
    NoAnswer,
}

struct Fetch<'a> {
    shared: &'a SharedState,
    database: &'a IndexDatabase,
    view: AccountView,
    counts: AccountCounts,
    /// Whether `view` may lack entries that the index is about to recover from a damaged table.
    may_recover: bool,
}

impl Fetch<'_> {
    fn try_sources(&self, scope: FetchScope) -> Result<Option<Failure>> {
        let AccountCounts { outcomes: OutcomeState { final_height, chain, last_legacy_height }, plain_count } =
            self.counts;
        if self.view.height() < final_height {
            return Ok(Some(Failure::new(Duration::ZERO, None)));
        }
        let batch_heights = last_legacy_height.unwrap_or(final_height) + 1..=final_height;
        let mut batch_gap = self.view.find_batch_gap(batch_heights).filter(|_| chain.count > 0);
        if batch_gap.is_some() || scope == FetchScope::Bodies && chain.count > 0 {
            let end_height = self.shared.store.get_first_contiguous_height().min(final_height + 1);
            batch_gap = batch_gap.max(self.database.read_coverage(|coverage| coverage.find_pointer_height(end_height)));
        }
        let mut plain_gap =
            self.view.find_plain_gap(1..=final_height).filter(|_| scope == FetchScope::Plain && plain_count > 0);
        let mut peers = self.shared.peers.list_peers();
        peers.shuffle(&mut rand::rng());
        let preferred_peer = self.shared.fetch_queue.lock().preferred_peer;
        peers.sort_by_key(|peer| Some(*peer) != preferred_peer);
        let peer_sources = peers.iter().map(|peer| Source::Peer(*peer, None));
        let mut sources = VecDeque::from_iter([Source::Index].into_iter().chain(peer_sources).chain([Source::Store]));
        let (mut time_per_payment, mut slow_peers) = (MIN_TIME_PER_PAYMENT, Vec::new());
        let read_time = |failure: &Failure| failure.slow_turn_time;
        let slow_turn_time = self.shared.fetch_queue.lock().failures.get(&(self.view.account, scope)).map(read_time);
        let (slow_turn_time, mut slow_deadline) = (slow_turn_time.unwrap_or(MIN_SLOW_TURN_TIME), None);
        let (mut work_duration, mut have_all_answered) = (Duration::ZERO, !self.may_recover);
        let (mut partial_peers, mut last_source) = (Vec::new(), Some(Source::PartialPeers));
        while let Some(source) = (sources.pop_front().or_else(|| slow_peers.pop().map(|(_, source)| source)))
            .or_else(|| last_source.take().filter(|_| partial_peers.len() > 1))
        {
            let Some(last_height) = batch_gap.max(plain_gap.filter(|_| !source.is_remote())) else { continue };
            let start_time = Instant::now();
            if let Source::Peer(_, Some(_)) | Source::PartialPeers = source {
                slow_deadline.get_or_insert(start_time + slow_turn_time);
            }
            let result = self.try_source(source, &partial_peers, last_height, time_per_payment, slow_deadline);
            if slow_deadline.is_none() && !matches!(result, Ok(SourceResult::NoAnswer) | Err(IndexError::Store(_))) {
                work_duration += start_time.elapsed();
            }
            let mark = match (result, source) {
                (Ok(SourceResult::Answered(mark)), _) => mark,
                (Ok(SourceResult::Late(_)), Source::Peer(_, None)) if time_per_payment < MAX_TIME_PER_PAYMENT => {
                    time_per_payment *= 2;
                    sources.push_back(source);
                    continue;
                }
                (Ok(SourceResult::Late(own_time)), Source::Peer(peer, None)) => {
                    slow_peers.push((Reverse(own_time), Source::Peer(peer, Some(own_time))));
                    slow_peers.sort_by_key(|entry| entry.0);
                    continue;
                }
                (Err(IndexError::MissingBlock(_)), _) => continue,
                (Err(IndexError::Store(error)), _) => {
                    tracing::warn!(account = %self.view.account, %error, "cannot read an account's stored transactions");
                    have_all_answered = false;
                    continue;
                }
                (Ok(_), _) => {
                    have_all_answered = false;
                    continue;
                }
                (Err(error), _) => return Err(error),
            };
            self.shared.state.send_if_modified(|_| mark != AccountMark::default());
            batch_gap.take_if(|height| *height <= mark.batch_height);
            plain_gap.take_if(|height| *height <= mark.plain_height);
            if let Source::Peer(peer, _) = source {
                self.shared.fetch_queue.lock().preferred_peer = batch_gap.is_none().then_some(peer);
                partial_peers.push(peer);
            }
        }
        let is_complete = batch_gap.or(plain_gap).is_none();
        // A read that still lacks its block needs a plain transaction, which no peer supplies.
        let answered_peers = (is_complete || have_all_answered).then_some(peers);
        let slow_turn_time =
            slow_turn_time * if slow_deadline.is_some_and(|time| Instant::now() >= time) { 2 } else { 1 };
        let failure = Failure { slow_turn_time, ..Failure::new(work_duration, answered_peers) };
        Ok((!is_complete || scope == FetchScope::Bodies).then_some(failure))
    }

    /// Verifies the transactions of `source` up to `last_height`, and adds them to the index.
    fn try_source(
        &self,
        source: Source,
        partial_peers: &[PeerId],
        last_height: u64,
        time_per_payment: Duration,
        deadline: Option<Instant>,
    ) -> Result<SourceResult> {
        let Self { shared, view, counts, .. } = self;
        let mut copy = AccountCopy::new(self.database, counts.outcomes.last_legacy_height);
        let expected_chain = counts.outcomes.chain;
        // A pointer proves nothing for long if the store prunes, so another source must then supply its batch.
        let follows_pointers = source != Source::Index || !shared.options.stores_bodies;
        let reader = view.create_reader(follows_pointers.then_some(&shared.store), counts.outcomes.final_height);
        let (mut first_indexed_height, mut max_response_time) = (last_height + 1, Duration::ZERO);
        match source {
            Source::Index if view.is_retained => first_indexed_height = 0,
            // A merge may be dropping what the index has of any other account, so that is copied.
            Source::Index => view
                .create_reader(Some(&shared.store), last_height)
                .scan_batches(Location::default(), |record| copy.add_record(&record).map(|()| true))?,
            Source::Peer(..) | Source::PartialPeers => {
                let (peers, time_per_payment) = match &source {
                    Source::Peer(peer, own_time) => {
                        (slice::from_ref(peer), own_time.map_or(time_per_payment, |time| 2 * time))
                    }
                    // Only `deadline` ends their turn.
                    _ => (partial_peers, MIN_SLOW_TURN_TIME),
                };
                if let Some(result) = self.copy_peer_batches(
                    peers,
                    last_height,
                    time_per_payment,
                    deadline,
                    &mut copy,
                    &mut max_response_time,
                )? {
                    return Ok(result);
                }
            }
            Source::Store => self.copy_stored_transactions(last_height, &mut copy)?,
        }
        reader.scan_batches(Location::first_at(first_indexed_height), |record| {
            append_batch(&mut copy.chain, &record);
            Ok(self.database.check_open().is_ok())
        })?;
        let has_plain = counts.plain_count > 0
            && copy.plain_count + reader.count_plain_transactions(first_indexed_height)? == counts.plain_count;
        let has_batches = copy.chain == expected_chain;
        // Only the chain makes a peer's batches trustworthy.
        if !has_batches && (!has_plain || source.is_remote()) {
            return Ok(SourceResult::Answered(AccountMark::default()));
        }
        if source.is_remote() {
            shared.fetch_queue.lock().response_timeout = ResponseTimeout::from_response_time(max_response_time);
        }
        let mark = AccountMark {
            batch_height: if has_batches { last_height } else { 0 },
            plain_height: if has_plain { last_height } else { 0 },
            transaction_count: expected_chain.count + counts.plain_count,
            ..AccountMark::default()
        };
        copy.tables.extend(copy.builder.take_table(TableWriter::create(None, 0)?)?);
        let is_added = self.database.add_account(view, copy.tables, mark);
        Ok(if is_added { SourceResult::Answered(mark) } else { SourceResult::NoAnswer })
    }

    /// Returns `None` if `peers` have sent their last pages.
    fn copy_peer_batches(
        &self,
        peers: &[PeerId],
        last_height: u64,
        time_per_payment: Duration,
        deadline: Option<Instant>,
        copy: &mut AccountCopy,
        max_response_time: &mut Duration,
    ) -> Result<Option<SourceResult>> {
        let Self { shared, view, counts, .. } = self;
        // After a short outage the gap is a small part of a large account.
        let mut first_height = self.find_first_gap_height().min(last_height);
        let result =
            view.create_reader(Some(&shared.store), first_height - 1).scan_batches(Location::default(), |record| {
                append_batch(&mut copy.chain, &record);
                Ok(self.database.check_open().is_ok())
            });
        match result {
            Err(IndexError::MissingBlock(_) | IndexError::Store(_)) => {
                (first_height, copy.chain) = (1, Default::default())
            }
            result => result?,
        }
        let (first_count, mut receive_time, mut peer_time) = (copy.chain.count, Instant::now(), Duration::ZERO);
        let (mut late_result, timeout) = (None, shared.fetch_queue.lock().response_timeout.get_duration());
        let add_batch = |record| {
            // This node's own work, such as a merge, does not count.
            peer_time += receive_time.elapsed();
            copy.add_record(&record)?;
            receive_time = Instant::now();
            let payment_count = (copy.chain.count - first_count) as f64;
            if peer_time >= timeout + PEER_TIME_MARGIN + time_per_payment.mul_f64(payment_count)
                || deadline.is_some_and(|time| receive_time >= time)
            {
                late_result = Some(SourceResult::Late(peer_time.div_f64(payment_count.max(1.0))));
            }
            Ok(copy.chain.count <= counts.outcomes.chain.count && late_result.is_none())
        };
        let (sources, heights) = ((&*shared.peers, peers), first_height..=last_height);
        let end = request_batches(sources, (timeout, max_response_time), view.account, heights, add_batch)?;
        if *max_response_time >= timeout {
            shared.fetch_queue.lock().response_timeout.record_expiry(timeout);
        }
        Ok(match end {
            TransferEnd::LastPage => None,
            TransferEnd::NoAnswer => Some(SourceResult::NoAnswer),
            TransferEnd::Aborted => late_result.or(Some(SourceResult::Answered(AccountMark::default()))),
        })
    }

    /// Returns the first height at which the index may lack a batch of the account, now or after a running merge.
    fn find_first_gap_height(&self) -> u64 {
        let height = self.view.mark.batch_height.max(self.counts.outcomes.last_legacy_height.unwrap_or(0)) + 1;
        if self.view.is_retained { self.view.covered_heights.get(&height).map_or(height, |range| range.end) } else { 1 }
    }

    fn copy_stored_transactions(&self, last_height: u64, copy: &mut AccountCopy) -> Result<()> {
        let (store, account) = (&self.shared.store, self.view.account);
        let find_heights = |heights, max_count| store.find_account_heights(&account, heights, max_count);
        for heights in search_heights(last_height, find_heights) {
            self.database.check_open()?;
            let heights = heights?;
            // The payments of a larger account in one block can take over 100 MiB.
            let is_small = self.counts.outcomes.chain.count + self.counts.plain_count <= MAX_SMALL_PAYMENT_COUNT;
            for heights in heights.chunks(if is_small { CONCURRENT_READ_COUNT } else { 1 }) {
                for (summary, records) in self.read_blocks(heights)? {
                    copy.builder.add_summary(&summary);
                    records.iter().try_for_each(|record| copy.add_record(record))?;
                }
            }
        }
        Ok(())
    }

    /// Reads the account's own transactions at `heights`, concurrently if they are in the archive.
    fn read_blocks(&self, heights: &[u64]) -> Result<Vec<(BlockSummary, Vec<Record>)>> {
        let (store, account) = (&self.shared.store, self.view.account);
        let accounts = AccountSet::from_iter([account]);
        let read_block = |&height: &u64| {
            let found = allow_archive_reads(|| store.read_account_transactions(&accounts, height, 0..u32::MAX))?;
            let (summary, transactions) = found.into_option().ok_or(IndexError::MissingBlock(height))?;
            let own = transactions.into_iter().filter(|(_, (transaction, _))| *transaction.sender() == account);
            let records = own.map(|(transaction_index, (transaction, rejections))| Record {
                location: Location { height, transaction_index },
                transaction,
                rejections,
            });
            Ok((summary, Vec::from_iter(records)))
        };
        if heights.len() == 1 || heights[0] >= store.get_first_local_height() {
            return heights.iter().map(read_block).collect();
        }
        thread::scope(|scope| {
            let start_read = |height| thread::Builder::new().spawn_scoped(scope, move || read_block(height));
            let threads = heights.iter().map(start_read).collect::<std::io::Result<Vec<_>>>()?;
            threads.into_iter().map(|thread| thread.join().expect("a read does not panic")).collect()
        })
    }
}

/// Yields the heights up to `last_height` that `find_heights` returns. A search of the archive fails at its timeout, so the
/// `max_count` of each call adapts to the latency. The caller must stop at an error.
pub(crate) fn search_heights(
    last_height: u64,
    find_heights: impl Fn(RangeInclusive<u64>, usize) -> nilvara_storage::Result<Vec<u64>>,
) -> impl Iterator<Item = nilvara_storage::Result<Vec<u64>>> {
    let (mut first_height, mut max_count) = (1, 1_usize);
    std::iter::from_fn(move || {
        let start_time = Instant::now();
        let result = (first_height <= last_height).then(|| find_heights(first_height..=last_height, max_count))?;
        match &result {
            Err(StorageError::Archive(_)) if max_count > 1 => {
                max_count = max_count.div_ceil(4);
                return Some(Ok(Vec::new()));
            }
            Err(_) => {}
            Ok(heights) => first_height = heights.last().unwrap_or(&last_height) + 1,
        }
        if start_time.elapsed() < TARGET_SEARCH_TIME {
            max_count = MAX_HEIGHTS_PER_SEARCH.min(2 * max_count);
        }
        Some(result)
    })
}

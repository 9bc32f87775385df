//! Completes the index for one account, and verifies that against the ledger.
//!
//! One source supplies the account's transactions up to the last height that the index lacks, and the index has the later ones.
//! The batches are accepted only if they hash to the account's outcome chain. Plain transactions are not in that chain, so they
//! come only from the node's own blocks, and are complete if their number is that of the ledger.

use std::{
    collections::VecDeque,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use nilvara_ledger::{LedgerReader, OutcomeState};
use nilvara_storage::{AccountSet, allow_archive_reads};
use nilvara_types::{OutcomeChain, PeerId, PublicKey};
use rand::seq::SliceRandom;

use crate::{
    AccountView, IndexDatabase, IndexError, Location, Result, TableBuilder,
    database::{FLUSH_BYTES, Merge, select_similar_tables},
    handle::SharedState,
    manifest::AccountMark,
    peer_protocol::request_batches,
    record::Record,
    table::{Table, TableWriter},
};

const MAX_THREAD_COUNT: usize = 8;
/// Accounts with more payments share a quarter of the threads, so that they delay no others.
const MAX_SMALL_PAYMENT_COUNT: u64 = 10_000;
const MAX_QUEUE_LENGTH: usize = 256;
/// A failed account is fetched again after this time, plus [`RETRY_FACTOR`] times the duration of the failure.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_FACTOR: u32 = 10;
const MAX_FAILURE_COUNT: usize = 4_096;
/// A peer gets this time, plus a time for each payment that it has sent. Only the last one reveals a lie, so that time starts
/// near an honest peer's, and doubles with each peer that exceeds it. Such a peer gets another turn, up to the maximum.
const MIN_PEER_TIME: Duration = Duration::from_secs(3);
const MIN_TIME_PER_PAYMENT: Duration = Duration::from_micros(64);
const MAX_TIME_PER_PAYMENT: Duration = Duration::from_micros(2_048);
const INDEX_TIMEOUT: Duration = Duration::from_secs(5);
/// What a fetch that needs files leaves to the log, beyond `storage.min_free_bytes`.
const FREE_SPACE_MARGIN: u64 = 1 << 30;
const HEIGHTS_PER_READ: usize = 1_024;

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
    /// All threads are busy.
    Waiting,
    /// No source had the account at the last attempt.
    Failed,
}

#[derive(Clone, Copy)]
struct Job {
    account: PublicKey,
    needs_plain: bool,
    is_large: bool,
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    waiting: VecDeque<Job>,
    running: HashMap<PublicKey, (Job, Instant)>,
    /// By account and `needs_plain`.
    retry_times: HashMap<(PublicKey, bool), Instant>,
    /// The peer that has supplied the last account.
    preferred_peer: Option<PeerId>,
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

    fn finish_job(&mut self, Job { account, needs_plain, .. }: Job, is_complete: bool) {
        let duration = self.running.remove(&account).map_or(Duration::ZERO, |(_, start_time)| start_time.elapsed());
        if self.retry_times.len() >= MAX_FAILURE_COUNT {
            self.retry_times.clear();
        }
        self.retry_times.remove(&(account, needs_plain));
        let retry_time = Instant::now() + MIN_RETRY_INTERVAL + duration * RETRY_FACTOR;
        self.retry_times.extend((!is_complete).then_some(((account, needs_plain), retry_time)));
    }
}

impl SharedState {
    /// Starts to fetch `account`, unless that is under way or has just failed.
    pub(crate) fn request_account(self: &Arc<Self>, account: PublicKey, needs_plain: bool) -> FetchState {
        let is_large = needs_plain || self.ledger.get_outcome_state(&account).chain.count > MAX_SMALL_PAYMENT_COUNT;
        let mut queue = self.fetch_queue.lock();
        let retry_time = queue.retry_times.get(&(account, needs_plain)).copied();
        let is_known = queue.running.contains_key(&account) || queue.waiting.iter().any(|job| job.account == account);
        if !is_known && queue.waiting.len() < MAX_QUEUE_LENGTH && retry_time.is_none_or(|time| time <= Instant::now()) {
            queue.waiting.push_back(Job { account, needs_plain, is_large });
        }
        if let Some(first_job) = queue.start_job() {
            let shared = self.clone();
            let run_thread = move || allow_archive_reads(|| shared.run_jobs(first_job));
            if thread::Builder::new().name("payment-fetch".into()).spawn(run_thread).is_err() {
                queue.running.remove(&first_job.account);
            }
        }
        match (retry_time, queue.running.get(&account)) {
            (Some(_), _) => FetchState::Failed,
            (None, Some(&(_, start_time))) => FetchState::Running(start_time),
            (None, None) => FetchState::Waiting,
        }
    }

    fn run_jobs(&self, first_job: Job) {
        (self.options.initialize_thread)();
        let mut next_job = Some(first_job);
        while let Some(job) = next_job {
            let is_complete = self.complete_account(job.account, job.needs_plain);
            let mut queue = self.fetch_queue.lock();
            queue.finish_job(job, is_complete);
            next_job = queue.start_job();
            drop(queue);
            self.state.send_modify(|_| {});
        }
    }

    /// Returns whether the index now has all batches of `account`, and if `needs_plain`, all its plain transactions.
    pub(crate) fn complete_account(&self, account: PublicKey, needs_plain: bool) -> bool {
        let (counts, deadline) = (AccountCounts::read(&self.ledger, &account), Instant::now() + INDEX_TIMEOUT);
        while self.state.borrow().height < counts.outcomes.final_height && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(2));
        }
        let Some(database) = self.state.borrow().database.clone() else { return false };
        database.record_use(account, counts.outcomes.chain.count + counts.plain_count);
        let fetch = Fetch { shared: self, view: database.create_view(account), database: &database, counts };
        let result = fetch.try_sources(needs_plain).inspect_err(|error| {
            tracing::warn!(%account, %error, "cannot complete the payment index of an account");
            self.report_error(error);
        });
        result.unwrap_or(false)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The transactions that the index has in spite of its gaps. It may have all, as for a new account.
    Index,
    Peer(PeerId),
    Store,
}

struct Fetch<'a> {
    shared: &'a SharedState,
    database: &'a IndexDatabase,
    view: AccountView,
    counts: AccountCounts,
}

impl Fetch<'_> {
    fn try_sources(&self, needs_plain: bool) -> Result<bool> {
        let AccountCounts { outcomes: OutcomeState { final_height, chain, last_legacy_height }, plain_count } =
            self.counts;
        if self.view.height() < final_height {
            return Ok(false);
        }
        let batch_heights = last_legacy_height.unwrap_or(final_height) + 1..=final_height;
        let mut batch_gap = self.view.find_batch_gap(batch_heights).filter(|_| chain.count > 0);
        let mut plain_gap = self.view.find_plain_gap(1..=final_height).filter(|_| needs_plain && plain_count > 0);
        let mut peers = self.shared.peers.list_peers();
        peers.shuffle(&mut rand::rng());
        let preferred_peer = self.shared.fetch_queue.lock().preferred_peer;
        peers.sort_by_key(|peer| Some(*peer) != preferred_peer);
        let mut sources = VecDeque::from_iter(peers.into_iter().map(Source::Peer).chain([Source::Store]));
        sources.push_front(Source::Index);
        let mut time_per_payment = MIN_TIME_PER_PAYMENT;
        while let Some(source) = sources.pop_front() {
            let is_peer = matches!(source, Source::Peer(_));
            let Some(last_height) = batch_gap.max(plain_gap.filter(|_| !is_peer)) else { continue };
            let mark = match self.try_source(source, last_height, time_per_payment) {
                Ok(Some(mark)) => mark,
                Ok(None) if time_per_payment < MAX_TIME_PER_PAYMENT => {
                    time_per_payment *= 2;
                    sources.push_back(source);
                    continue;
                }
                Ok(None) | Err(IndexError::MissingBlock(_) | IndexError::Store(_)) => continue,
                Err(error) => return Err(error),
            };
            self.shared.state.send_if_modified(|_| mark != AccountMark::default());
            batch_gap.take_if(|height| *height <= mark.batch_height);
            plain_gap.take_if(|height| *height <= mark.plain_height);
            if let Source::Peer(peer) = source {
                self.shared.fetch_queue.lock().preferred_peer = batch_gap.is_none().then_some(peer);
            }
        }
        Ok(batch_gap.is_none() && plain_gap.is_none())
    }

    /// Returns what the transactions of `source` up to `last_height` have proven, or `None` if a peer is too slow.
    fn try_source(&self, source: Source, last_height: u64, time_per_payment: Duration) -> Result<Option<AccountMark>> {
        let (Self { shared, view, counts, .. }, mut copy) = (self, AccountCopy::new(self));
        let expected_chain = counts.outcomes.chain;
        let reader = view.create_reader(Some(&shared.store), counts.outcomes.final_height);
        let mut first_indexed_height = last_height + 1;
        match source {
            // A merge may be dropping what the index has of any other account.
            Source::Index if view.is_retained => first_indexed_height = 0,
            Source::Index => {}
            Source::Peer(peer) => {
                // After a short outage the gap is a small part of a large account.
                let first_height = self.find_first_gap_height().min(last_height);
                view.create_reader(Some(&shared.store), first_height - 1).scan_batches(
                    Location::default(),
                    |record| {
                        append_batch(&mut copy.chain, &record);
                        Ok(self.database.check_open().is_ok())
                    },
                )?;
                let (mut deadline, mut is_late) = (Instant::now() + MIN_PEER_TIME, false);
                let add_batch = |record| {
                    let (start_time, previous_count) = (Instant::now(), copy.chain.count);
                    copy.add_record(&record)?;
                    // This node's own work, such as a merge, does not count.
                    deadline += start_time.elapsed() + time_per_payment * (copy.chain.count - previous_count) as u32;
                    is_late = Instant::now() >= deadline;
                    Ok(copy.chain.count <= expected_chain.count && !is_late)
                };
                if !request_batches((&*shared.peers, peer), view.account, first_height..=last_height, add_batch)? {
                    return Ok((!is_late).then(AccountMark::default));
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
        if !has_batches && (!has_plain || matches!(source, Source::Peer(_))) {
            return Ok(Some(AccountMark::default()));
        }
        let mark = AccountMark {
            batch_height: if has_batches { last_height } else { 0 },
            plain_height: if has_plain { last_height } else { 0 },
            transaction_count: expected_chain.count + counts.plain_count,
            ..AccountMark::default()
        };
        copy.tables.extend(copy.builder.take_table(TableWriter::create(None, 0)?)?);
        Ok(Some(if self.database.add_account(view, copy.tables, mark) { mark } else { AccountMark::default() }))
    }

    /// Returns the first height at which the index may lack a batch of the account, now or after a running merge.
    fn find_first_gap_height(&self) -> u64 {
        let height = self.view.mark.batch_height.max(self.counts.outcomes.last_legacy_height.unwrap_or(0)) + 1;
        if self.view.is_retained { self.view.covered_heights.get(&height).map_or(height, |range| range.end) } else { 1 }
    }

    fn copy_stored_transactions(&self, last_height: u64, copy: &mut AccountCopy) -> Result<()> {
        let (store, account) = (&self.shared.store, self.view.account);
        let (accounts, mut first_height) = (AccountSet::from_iter([account]), 1);
        while first_height <= last_height {
            let heights = store.find_account_heights(&account, first_height..=last_height, HEIGHTS_PER_READ)?;
            first_height = heights.last().unwrap_or(&last_height) + 1;
            for height in heights {
                let found = store.read_account_transactions(&accounts, height, 0..u32::MAX)?.into_option();
                let (summary, transactions) = found.ok_or(IndexError::MissingBlock(height))?;
                copy.builder.add_summary(&summary);
                for (transaction_index, (transaction, rejections)) in transactions {
                    if *transaction.sender() == account {
                        copy.add_record(&Record {
                            location: Location { height, transaction_index },
                            transaction,
                            rejections,
                        })?;
                    }
                }
            }
        }
        Ok(())
    }
}

fn append_batch(chain: &mut OutcomeChain, Record { location, transaction, rejections }: &Record) {
    chain.append_batch(location.height, location.transaction_index, transaction, rejections);
}

/// The unverified transactions of one source. No reader sees its tables, and dropping them removes their files.
struct AccountCopy<'a> {
    database: &'a IndexDatabase,
    last_legacy_height: u64,
    builder: TableBuilder,
    tables: Vec<Arc<Table>>,
    chain: OutcomeChain,
    plain_count: u64,
}

impl<'a> AccountCopy<'a> {
    fn new(&Fetch { database, counts, .. }: &Fetch<'a>) -> Self {
        let (builder, last_legacy_height) =
            (database.create_builder(), counts.outcomes.last_legacy_height.unwrap_or(u64::MAX));
        Self {
            database,
            last_legacy_height,
            builder,
            tables: Vec::new(),
            chain: OutcomeChain::default(),
            plain_count: 0,
        }
    }

    /// The index's own limit is half of the one below which the store deletes blocks, and a fetch must never cause that.
    fn check_free_space(&self, byte_count: u64) -> std::io::Result<()> {
        self.database
            .check_free_space(self.database.options.min_free_bytes.saturating_add(FREE_SPACE_MARGIN + byte_count))
    }

    fn add_record(&mut self, record: &Record) -> Result<()> {
        self.database.check_open()?;
        match record.transaction.as_batch() {
            Some(_) => append_batch(&mut self.chain, record),
            None => self.plain_count += 1,
        }
        let is_legacy = record.location.height <= self.last_legacy_height;
        self.builder.add_transaction(record.location, record.get_result(), is_legacy, true);
        if self.builder.count_bytes() >= FLUSH_BYTES {
            self.check_free_space(FLUSH_BYTES)?;
            self.tables
                .extend(self.builder.take_table(TableWriter::create(Some(&self.database.options.directory), 0)?)?);
            while let Some(merge) = select_similar_tables(self.tables.iter()).map(Merge::new) {
                self.check_free_space(merge.tables.iter().map(|table| table.byte_count).sum())?;
                self.tables.retain(|table| !merge.tables.iter().any(|input| Arc::ptr_eq(input, table)));
                self.tables.push(self.database.write_table(&merge)?);
            }
        }
        Ok(())
    }
}

//! One thread follows the final height. Another fills the gaps below it from the store, and may wait for the archive.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use nilvara_api::TransactionResult;
use nilvara_ledger::split_batches;
use nilvara_storage::{BlockSummary, Lookup, allow_archive_reads};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{
    IndexDatabase, IndexError, IndexState, Location, Result, TableBuilder, database::FLUSH_BYTES, handle::SharedState,
    manifest::discard_files,
};

/// An index that is further behind jumps to the final height, so that it answers for most accounts at once.
const MAX_LAG_HEIGHTS: u64 = 256;
/// Transactions per read, because one decoded block can take over 100 MiB.
const CHUNK_LENGTH: u32 = 128;
/// Beyond this the index waits for a flush, or discards the unstored tables if flushes fail.
const MAX_MEMORY_BYTES: u64 = 6 * FLUSH_BYTES;
/// How often the index searches for blocks that the store has fetched or repaired.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl SharedState {
    /// No error stops the node, because finality does not depend on the index.
    pub fn run_until_stopped(&self) {
        (self.options.initialize_thread)();
        let (mut is_unusable, mut retry_time, mut failure_time) = (false, Instant::now(), None::<Instant>);
        while !self.is_stopping.load(Ordering::SeqCst) {
            if Instant::now() < retry_time {
                thread::park_timeout(SCAN_INTERVAL);
            } else if let Err(error) = self.run_database(is_unusable) {
                is_unusable = matches!(error, IndexError::Damaged(_));
                tracing::warn!(%error, is_rebuilding = is_unusable, "payment look-ups answer unknown until the index reopens");
                if failure_time.replace(Instant::now()).is_some_and(|time| time.elapsed() < 2 * RETRY_INTERVAL) {
                    self.store.set_pruning_limit(self.options.stores_bodies.then_some(0));
                    retry_time = Instant::now() + RETRY_INTERVAL;
                }
            }
        }
    }

    /// Returns damage only if no table is usable: the manifest is lost, or the index is of another history.
    fn run_database(&self, is_unusable: bool) -> Result<()> {
        self.store.set_pruning_limit(Some(0));
        if is_unusable && fs::exists(&self.options.directory)? {
            discard_files(&self.options.directory, self.options.has_bodies()?)?;
        }
        let database = Arc::new(IndexDatabase::open(self.options.clone())?);
        let awaits_accounts = self.options.stores_bodies && !self.options.served_accounts.is_empty();
        let min_stored_height = if awaits_accounts { u64::MAX } else { 0 }.into();
        let (is_flush_failing, gaps, damaged_heights) = Default::default();
        let indexer =
            Indexer { shared: self, database: &database, is_flush_failing, min_stored_height, gaps, damaged_heights };
        thread::scope(|scope| {
            let create_builder = |name: &str| thread::Builder::new().name(name.into());
            let mut threads = Vec::new();
            let mut follow_blocks = || {
                let maintain_tables = || self.maintain_tables(&database, &indexer.is_flush_failing);
                threads.push(create_builder("payment-flush").spawn_scoped(scope, maintain_tables)?.thread().clone());
                let (indexer, waiting_threads) = (&indexer, [thread::current(), threads[0].clone()]);
                let fill_gaps = move || allow_archive_reads(|| indexer.fill_gaps(&waiting_threads));
                threads.push(create_builder("payment-gaps").spawn_scoped(scope, fill_gaps)?.thread().clone());
                let recover_tables = || self.recover_tables(&database);
                threads.push(create_builder("payment-repair").spawn_scoped(scope, recover_tables)?.thread().clone());
                if !self.options.served_accounts.is_empty() {
                    let complete_accounts = || self.complete_served_accounts(&database, &indexer.min_stored_height);
                    threads
                        .push(create_builder("payment-fetch").spawn_scoped(scope, complete_accounts)?.thread().clone());
                }
                indexer.follow_blocks(&threads[0], &threads[1])
            };
            let result = follow_blocks();
            self.state.send_replace(IndexState::default());
            database.is_closed.store(true, Ordering::SeqCst);
            threads.iter().for_each(Thread::unpark);
            result
        })?;
        if database.has_unstored_changes() { database.flush_tables(self.get_old_heights()) } else { Ok(()) }
    }
}

struct Indexer<'a> {
    shared: &'a SharedState,
    database: &'a Arc<IndexDatabase>,
    is_flush_failing: AtomicBool,
    /// Pruning waits for a flush at this height, because the gaps omit the old blocks from which served accounts are copied.
    min_stored_height: AtomicU64,
    /// The heights that the store holds, and that [`Self::fill_gaps`] has yet to read.
    gaps: Mutex<RangeSet<u64>>,
    /// Pruning does not wait for these, because no peer may be able to repair them.
    damaged_heights: Mutex<RangeSet<u64>>,
}

impl Indexer<'_> {
    fn get_height(&self) -> u64 {
        self.database.read_coverage(|coverage| coverage.height)
    }

    fn follow_blocks(&self, maintenance_thread: &Thread, gap_thread: &Thread) -> Result<()> {
        let Self { shared, database, .. } = *self;
        let mut scan_time = Instant::now();
        while !shared.is_stopping.load(Ordering::SeqCst) {
            if shared.is_damaged.swap(false, Ordering::SeqCst) && database.exclude_damaged_tables() {
                *self.gaps.lock() = self.find_gaps();
                gap_thread.unpark();
            }
            let is_flush_failing = self.is_flush_failing.load(Ordering::SeqCst);
            if database.count_memory_bytes() > MAX_MEMORY_BYTES {
                if is_flush_failing {
                    database.discard_unstored_tables()
                } else {
                    thread::park_timeout(FLUSH_POLL_INTERVAL)
                }
                continue;
            }
            let (height, final_height) = (self.get_height(), shared.final_height.load(Ordering::SeqCst));
            self.check_last_block()?;
            let next_height = if final_height > height + MAX_LAG_HEIGHTS { final_height } else { height + 1 };
            let has_advanced = height < final_height && self.advance_index(next_height, final_height)?;
            let has_jumped = self.get_height() > height + 1;
            if Instant::now() >= scan_time || has_jumped {
                if !fs::exists(&shared.options.directory)? {
                    return Err(io::Error::other(format!("{} was deleted", shared.options.directory.display())).into());
                }
                if has_jumped || self.get_first_gap_height().is_none() {
                    let gaps = self.find_gaps();
                    *self.gaps.lock() = gaps;
                    gap_thread.unpark();
                }
                shared.store.set_pruning_limit(Some(self.find_pruning_limit()).filter(|_| {
                    // The archive has the blocks of any other node.
                    shared.options.stores_bodies || !is_flush_failing
                }));
                scan_time = Instant::now() + SCAN_INTERVAL;
            }
            if database.is_flush_due() {
                maintenance_thread.unpark();
            }
            // An index that is ahead of a restored log cannot be compared with it yet.
            if self.get_height() <= final_height {
                self.publish_state(self.get_first_gap_height().is_some() && !is_flush_failing);
            }
            if !has_advanced {
                thread::park_timeout(SCAN_INTERVAL);
            }
        }
        Ok(())
    }

    /// Pruning waits for the heights outside the packs, so those come first. The others must not use the last free space.
    fn get_first_gap_height(&self) -> Option<u64> {
        let gaps = self.gaps.lock().clone();
        let first_height = gaps.first()?.start;
        if !self.shared.options.stores_bodies {
            return Some(first_height);
        }
        let unpacked_height = self.shared.store.exclude_packed_heights(&gaps).first().map(|gap| gap.start);
        unpacked_height.or_else(|| self.database.check_free_space(0).ok().map(|()| first_height))
    }

    /// Runs until the database is closed. Unparks `waiting_threads` when a flush is due, and after the last gap.
    fn fill_gaps(&self, waiting_threads: &[Thread]) {
        while self.database.check_open().is_ok() {
            let Some(height) = self.get_first_gap_height().filter(|_| !self.is_flush_failing.load(Ordering::SeqCst))
            else {
                thread::park_timeout(SCAN_INTERVAL);
                continue;
            };
            // The new blocks get the remaining memory.
            if self.database.count_memory_bytes() > 3 * self.database.compute_flush_bytes() {
                thread::park_timeout(FLUSH_POLL_INTERVAL);
                continue;
            }
            match self.read_block(height) {
                Ok(Some((summary, builder))) => {
                    self.damaged_heights.lock().remove(height..height + 1);
                    self.database
                        .add_block(&summary, Some(builder))
                        .unwrap_or_else(|error| self.shared.report_error(&error));
                }
                Err(error) if !error.is_damage() => {}
                Ok(None) | Err(_) => self.damaged_heights.lock().insert(height..height + 1),
            }
            self.gaps.lock().remove(height..height + 1);
            if self.get_first_gap_height().is_none() || self.database.is_flush_due() {
                waiting_threads.iter().for_each(Thread::unpark);
            }
        }
    }

    fn find_pruning_limit(&self) -> u64 {
        let mut ignored_heights = self.damaged_heights.lock().clone();
        if self.database.read_stored_coverage(|stored| stored.height) >= self.min_stored_height.load(Ordering::SeqCst) {
            ignored_heights.extend(Some(self.shared.get_old_heights()).filter(|heights| !heights.is_empty()));
        }
        self.database.find_pruning_limit(&self.shared.store, &ignored_heights)
    }

    /// Fails if the index is of another history than the store, such as after a copy of one of the two.
    fn check_last_block(&self) -> Result<()> {
        let (height, hash) = self.database.read_coverage(|coverage| (coverage.height, coverage.hash));
        match self.read_summary(height) {
            Some(summary) if summary.hash != hash => {
                Err(IndexError::Damaged(format!("the store has another block at height {height}")))
            }
            _ => Ok(()),
        }
    }

    fn read_summary(&self, height: u64) -> Option<BlockSummary> {
        allow_archive_reads(|| self.shared.store.read_summary(height)).ok()?.into_option()
    }

    /// Moves the index to the first block from `next_height` to `final_height` that the store knows, if there is one.
    fn advance_index(&self, next_height: u64, final_height: u64) -> Result<bool> {
        let Some(summary) = (next_height..=final_height).find_map(|height| self.read_summary(height)) else {
            return Ok(false);
        };
        match self.read_block(summary.height) {
            Ok(Some((summary, builder))) => self.database.add_block(&summary, Some(builder))?,
            Ok(None) | Err(_) => self.database.add_block(&summary, None)?,
        }
        Ok(true)
    }

    /// Returns `None` if the store lacks the payload. The height remains a gap then and after an error, and the store repairs damage.
    fn read_block(&self, height: u64) -> nilvara_storage::Result<Option<(BlockSummary, TableBuilder)>> {
        let SharedState { store, ledger, options, .. } = self.shared;
        let Lookup::Found(summary) = store.read_payload_summary(height)? else { return Ok(None) };
        let mut builder = self.database.create_builder();
        let is_legacy = ledger.get_last_legacy_height().is_none_or(|legacy_height| height <= legacy_height);
        let add_result = |builder: &mut TableBuilder, location, result: TransactionResult| {
            let stores_body = options.stores_bodies || options.served_accounts.contains(result.transaction.sender());
            builder.add_transaction(location, result, is_legacy, stores_body);
        };
        let locate = |transaction_index| Location { height, transaction_index };
        if let Some(payload) = ledger.take_recent_payload(&summary.hash) {
            let results = (0..).zip(split_batches(&payload.transactions).flatten()).map(|(index, transaction)| {
                (
                    locate(index),
                    TransactionResult { transaction, rejections: payload.rejections.select_transaction(index) },
                )
            });
            builder.reserve_transactions(payload.transactions.len());
            builder.add_results(results, add_result);
            return Ok(Some((summary, builder)));
        }
        for first_index in (0..summary.transaction_count).step_by(CHUNK_LENGTH as usize) {
            let Lookup::Found(chunk) = store.read_transactions(height, first_index..first_index + CHUNK_LENGTH)? else {
                return Ok(None);
            };
            let results = chunk.iter().map(|(transaction, rejections)| TransactionResult { transaction, rejections });
            builder.add_results((first_index..).map(locate).zip(results), add_result);
        }
        Ok(Some((summary, builder)))
    }

    /// Returns the heights up to that of the index which the store holds, and which the index lacks and would not drop.
    fn find_gaps(&self) -> RangeSet<u64> {
        let mut covered_heights = self.database.read_coverage(|coverage| coverage.list_indexed_heights());
        covered_heights.extend(Some(self.shared.get_old_heights()).filter(|heights| !heights.is_empty()));
        let gaps = RangeSet::from_iter(covered_heights.gaps(&(1..self.get_height() + 1)));
        if gaps.is_empty() {
            return gaps;
        }
        let held_ranges = self.shared.store.list_held_ranges().into_iter();
        &gaps & &RangeSet::from_iter(held_ranges.map(|range| *range.start()..range.end().saturating_add(1)))
    }

    fn publish_state(&self, is_filling_gaps: bool) {
        let new = IndexState { database: Some(self.database.clone()), height: self.get_height(), is_filling_gaps };
        self.shared.state.send_if_modified(|state| {
            let old = std::mem::replace(state, new);
            old.database.is_none() || (old.height, old.is_filling_gaps) != (state.height, state.is_filling_gaps)
        });
    }
}

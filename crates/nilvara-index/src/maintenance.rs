//! The threads that store and merge the tables, and that complete the served accounts.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use foldhash::HashSet;
use nilvara_storage::allow_archive_reads;

use crate::{IndexDatabase, fetcher::FetchScope, handle::SharedState, manifest::Coverage};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MERGE_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// A large merge takes minutes, and the smaller ones must go on.
const MAX_MERGE_COUNT: usize = 3;

impl SharedState {
    /// Returns the heights at which a node that serves accounts drops the others. No peer could prove those before version 4.
    pub fn get_old_heights(&self) -> Range<u64> {
        let legacy_height = self.ledger.get_last_legacy_height().filter(|_| !self.options.served_accounts.is_empty());
        legacy_height.map_or(0..0, |height| height + 1..self.store.get_first_recent_height())
    }

    /// Runs until `database` is closed.
    pub fn maintain_tables(&self, database: &IndexDatabase, is_flush_failing: &AtomicBool) {
        (self.options.initialize_thread)();
        let (mut flush_time, maintenance_thread) = (Instant::now(), thread::current());
        thread::scope(|scope| {
            let mut merges = Vec::<(Vec<u64>, ScopedJoinHandle<()>)>::new();
            let mut retry_times = Vec::<(u64, Instant)>::new();
            let (failure_sender, failures) = std::sync::mpsc::channel();
            while database.check_open().is_ok() {
                if database.is_flush_due() && Instant::now() >= flush_time {
                    let error = database.flush_tables(self.get_old_heights()).err();
                    if !is_flush_failing.swap(error.is_some(), Ordering::SeqCst) {
                        let effect =
                            if self.options.stores_bodies { ", so pruning waits; free some space" } else { "" };
                        error.iter().for_each(|error| tracing::warn!(%error, "cannot store the payment index{effect}"));
                    }
                    flush_time = error.map_or(flush_time, |_| Instant::now() + RETRY_INTERVAL);
                }
                merges.retain(|(_, handle)| !handle.is_finished());
                retry_times.retain(|(_, time)| *time > Instant::now());
                retry_times.extend(failures.try_iter().map(|number| (number, Instant::now() + MERGE_RETRY_INTERVAL)));
                let merged_numbers = merges.iter().flat_map(|merge| merge.0.iter().copied());
                let busy_numbers = HashSet::from_iter(merged_numbers.chain(retry_times.iter().map(|entry| entry.0)));
                let merge = (merges.len() < MAX_MERGE_COUNT).then(|| database.select_merge(&busy_numbers)).flatten();
                let Some(merge) = merge else {
                    thread::park_timeout(POLL_INTERVAL);
                    continue;
                };
                let numbers = Vec::from_iter(merge.tables.iter().map(|table| table.info.number));
                let (failure_sender, maintenance_thread) = (failure_sender.clone(), &maintenance_thread);
                let run_merge = move || {
                    if let Err(error) = database.run_merge(&merge) {
                        tracing::debug!(%error, "a merge of the payment index is postponed");
                        self.report_error(&error);
                        merge.tables.iter().for_each(|table| _ = failure_sender.send(table.info.number));
                    }
                    maintenance_thread.unpark();
                };
                match thread::Builder::new().name("payment-merge".into()).spawn_scoped(scope, run_merge) {
                    Ok(handle) => merges.push((numbers, handle)),
                    Err(_) => thread::park_timeout(POLL_INTERVAL),
                }
            }
        });
    }

    /// Fetches the served accounts before their first look-up, while peers still have them. Runs until `database` is closed.
    /// Lowers `min_stored_height` to the next height once it has tried each.
    pub fn complete_served_accounts(&self, database: &IndexDatabase, min_stored_height: &AtomicU64) {
        (self.options.initialize_thread)();
        let (mut last_gap, mut accounts, mut retry_interval) = (None, Vec::new(), RETRY_INTERVAL);
        while database.check_open().is_ok() {
            if self.state.borrow().database.is_none() {
                thread::park_timeout(POLL_INTERVAL);
                continue;
            }
            let find_last_gap =
                |coverage: &Coverage| coverage.list_indexed_heights().gaps(&(1..coverage.height + 1)).last();
            let gap = database.read_coverage(find_last_gap).map(|gap| gap.end);
            if std::mem::replace(&mut last_gap, gap) != gap {
                (accounts, retry_interval) = (self.options.served_accounts.iter().copied().collect(), RETRY_INTERVAL);
            }
            let is_complete =
                |account| allow_archive_reads(|| self.complete_account(account, FetchScope::Batches).is_none());
            accounts.retain(|&account| database.check_open().is_ok() && !is_complete(account));
            min_stored_height.fetch_min(database.read_coverage(|coverage| coverage.height + 1), Ordering::SeqCst);
            thread::park_timeout(if accounts.is_empty() { POLL_INTERVAL } else { retry_interval });
            retry_interval = (2 * retry_interval).min(10 * MERGE_RETRY_INTERVAL);
        }
    }
}

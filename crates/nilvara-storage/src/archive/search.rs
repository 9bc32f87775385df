//! Finds the packs whose index has a key.
//!
//! That costs two requests per pack, so a search of years can outlast the timeout. It then fails, and its repetition skips
//! the packs that it has excluded.

use std::{collections::VecDeque, sync::Arc, thread, time::Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rangemap::RangeSet;

use super::{
    Archive,
    access::{allow_archive_reads, check_archive_access},
    format::{IndexKey, PackEntry},
};
use crate::{Result, StorageError};

const MAX_CONCURRENT_PROBE_COUNT: usize = 32;
const REMEMBERED_SEARCH_COUNT: usize = 1_024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum SearchScope {
    /// Only the transactions of served accounts.
    Extracts,
    All,
}

/// The heights of the packs that lack a key.
pub struct SearchProgress(Cache<(IndexKey, SearchScope), Arc<Mutex<RangeSet<u64>>>>);

impl Default for SearchProgress {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_SEARCH_COUNT))
    }
}

impl Archive {
    fn is_searched_locally(&self, entry: &PackEntry, key: &IndexKey, scope: SearchScope) -> bool {
        match key {
            IndexKey::Slot(..) => scope == SearchScope::Extracts,
            IndexKey::Account(account) | IndexKey::Miner(account) => self.catalog.covers_account(entry, account),
        }
    }

    fn probe_pack(&self, entry: &PackEntry, key: &IndexKey, scope: SearchScope) -> Result<bool> {
        let is_local = self.is_searched_locally(entry, key, scope);
        self.read_covered(entry, is_local, |reader| Ok(!reader.find_chunks(key)?.is_empty()))
    }

    fn probe_packs(&self, entries: &[Arc<PackEntry>], key: &IndexKey, scope: SearchScope) -> Result<Vec<bool>> {
        if entries.iter().filter(|entry| !self.is_searched_locally(entry, key, scope)).count() <= 1 {
            return entries.iter().map(|entry| self.probe_pack(entry, key, scope)).collect();
        }
        check_archive_access()?;
        let probe_entry = |entry| allow_archive_reads(|| self.probe_pack(entry, key, scope));
        thread::scope(|threads| {
            let start_probe = |entry| (entry, thread::Builder::new().spawn_scoped(threads, move || probe_entry(entry)));
            let probes = Vec::from_iter(entries.iter().map(Arc::as_ref).map(start_probe));
            let results = probes.into_iter().map(|(entry, spawned)| match spawned {
                Ok(probe) => probe.join().expect("a probe does not panic"),
                // The process has reached its thread limit.
                Err(_) => probe_entry(entry),
            });
            results.collect()
        })
    }

    /// Yields those of `entries` that may have `key`, in order. The caller must stop at an error.
    pub(super) fn search_packs(
        &self,
        key: IndexKey,
        scope: SearchScope,
        mut entries: impl Iterator<Item = Arc<PackEntry>>,
    ) -> impl Iterator<Item = Result<Arc<PackEntry>>> {
        let excluded = self.search_progress.0.get(&(key, scope)).unwrap_or_default();
        let (deadline, mut probe_count, mut matches) = (Instant::now() + self.bucket.timeout, 1, VecDeque::new());
        let mut find_next = move || {
            while matches.is_empty() {
                let is_open = |entry: &Arc<PackEntry>| excluded.lock().gaps(&entry.get_heights()).next().is_some();
                let batch = Vec::from_iter(entries.by_ref().filter(is_open).take(probe_count));
                let Some(first) = batch.first() else { break };
                if Instant::now() >= deadline {
                    return Err(StorageError::Archive(format!(
                        "the search of this node's archive has reached height {} after {:?}; a repeated request continues it",
                        first.first_height, self.bucket.timeout
                    )));
                }
                for (has_key, entry) in self.probe_packs(&batch, &key, scope)?.into_iter().zip(batch) {
                    if has_key {
                        matches.push_back(entry);
                    } else {
                        excluded.lock().insert(entry.get_heights());
                        self.search_progress.0.insert((key, scope), excluded.clone());
                    }
                }
                if matches.is_empty() {
                    probe_count = MAX_CONCURRENT_PROBE_COUNT.min(2 * probe_count);
                }
            }
            Ok(matches.pop_front())
        };
        std::iter::from_fn(move || find_next().transpose())
    }
}

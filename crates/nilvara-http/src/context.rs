//! The state that all requests share, and the limits on their resources.

use std::{ops::RangeInclusive, sync::Arc, time::Instant};

use axum::response::Response;
use lru::LruCache;
use nilvara_api::{ErrorCode, MAX_BODY_BYTES, Reason};
use nilvara_config::ApiConfig;
use nilvara_storage::{AccountSet, Lookup, StoreReader, allow_archive_reads, try_without_archive};
use nilvara_types::{BackfillState, NetworkId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use crate::{
    Backend, FinalityState,
    error::{HttpError, Result},
    limits::{CONNECTION, Limit, Permit},
    past_balances::{OpeningState, RecentSamples},
    payload_reader::{CACHED_DIGEST_COUNT, ChunkCache, PayloadDigest},
    risk::EpochFiguresCache,
    worker_pool::{STEP_DURATION, WorkerPool},
};

/// The limit on the request bodies that are being received or processed.
const MAX_BUFFERED_BODY_BYTES: usize = 8 * MAX_BODY_BYTES;
/// The limit on the estimated memory of the decoded transactions of all submissions. One request takes up to 84 MiB.
const MAX_DECODED_BYTES: usize = 160 << 20;
/// The limit on the response bodies that no socket has taken yet.
const MAX_BUFFERED_RESPONSE_BYTES: usize = 128 << 20;
/// A request or response body up to this size counts against neither limit.
pub const MAX_UNCOUNTED_BYTES: usize = 8 << 10;
/// Each reader of the history holds one page of events.
const MAX_BLOCK_READER_COUNT: usize = 4;
/// The matches of one search by reference take up to about 25 MB.
const MAX_SEARCH_COUNT: usize = 16;
/// Encoding this many payments or lanes takes a few milliseconds.
pub const MAX_INLINE_ITEM_COUNT: usize = 8_192;
/// The limit on the ids of all batch look-ups in progress.
const MAX_LOOKUP_ID_COUNT: usize = 1 << 18;

/// Blocking work runs in separate pools, so that a status query never queues behind a scan, nor either behind the archive.
#[derive(Clone, Copy)]
pub enum Pool {
    PointReads,
    Scans,
    Archive,
}

pub struct Context {
    pub backend: Arc<dyn Backend>,
    pub network_id: NetworkId,
    pub finality: watch::Receiver<FinalityState>,
    pub shutdown: CancellationToken,
    pub body_bytes: Limit,
    pub decoded_bytes: Limit,
    response_bytes: Limit,
    /// For the log, and for the archive.
    block_reader_permits: [Semaphore; 2],
    search_permits: Semaphore,
    pub lookup_ids: Limit,
    pub waiters: Limit,
    pub streams: Limit,
    pub epoch_figures: EpochFiguresCache,
    pub recent_samples: Mutex<RecentSamples>,
    pub opening_state: OpeningState,
    pub chunk_cache: Mutex<ChunkCache>,
    pub digest_cache: Mutex<LruCache<u64, Arc<PayloadDigest>>>,
    pools: [WorkerPool; 3],
}

impl Context {
    pub fn new(backend: Arc<dyn Backend>, config: &ApiConfig) -> Self {
        let connection_count = usize::from(config.max_connection_count);
        Self {
            network_id: backend.genesis().compute_network_id(),
            finality: backend.watch_finality(),
            backend,
            shutdown: CancellationToken::new(),
            body_bytes: Limit::new(MAX_BUFFERED_BODY_BYTES, "bytes of request bodies"),
            decoded_bytes: Limit::new(MAX_DECODED_BYTES, "bytes of decoded transactions"),
            response_bytes: Limit::new(MAX_BUFFERED_RESPONSE_BYTES, "bytes of unsent responses"),
            block_reader_permits: [MAX_BLOCK_READER_COUNT; 2].map(Semaphore::new),
            search_permits: Semaphore::new(MAX_SEARCH_COUNT),
            lookup_ids: Limit::new(MAX_LOOKUP_ID_COUNT, "ids in batch look-ups"),
            waiters: Limit::new(connection_count / 2, "waiting requests"),
            streams: Limit::new(connection_count / 4, "streams"),
            epoch_figures: EpochFiguresCache::default(),
            recent_samples: Mutex::default(),
            opening_state: OpeningState::default(),
            pools: [("api-reads", 3), ("api-scans", 3), ("api-archive", 4)]
                .map(|(name, thread_count)| WorkerPool::start(name, thread_count, connection_count)),
            chunk_cache: Mutex::default(),
            digest_cache: Mutex::new(LruCache::new(CACHED_DIGEST_COUNT)),
        }
    }

    /// Charges a response, or what a request holds of one while it waits.
    pub fn reserve_response(&self, byte_count: usize) -> Result<Option<Arc<Permit>>> {
        (byte_count > MAX_UNCOUNTED_BYTES)
            .then(|| self.response_bytes.acquire_permit(byte_count).map(Arc::new))
            .transpose()
    }

    /// Limits the pages in memory. A page that starts at an archived `height` counts separately, because it may wait long.
    pub async fn acquire_reader_permits(&self, height: u64) -> impl Sized + use<'_> {
        self.acquire_tier_permits(height < self.backend.store().get_first_local_height()).await
    }

    async fn acquire_tier_permits(&self, is_archived: bool) -> impl Sized + use<'_> {
        let index = usize::from(is_archived);
        let client_permit = CONNECTION.get().client.block_reader_permits[index].clone().acquire_owned().await;
        (client_permit, self.block_reader_permits[index].acquire().await)
    }

    /// Limits the searches by reference and the large look-ups that keep their results in memory between two jobs.
    pub async fn acquire_search_permits(&self) -> impl Sized + use<'_> {
        let client_permit = CONNECTION.get().client.search_permits.clone().acquire_owned().await;
        (client_permit, self.search_permits.acquire().await)
    }

    /// Runs `work` in `pool`. If it needs the archive, its result is discarded, and a clone runs in [`Pool::Archive`].
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        pool: Pool,
        work: impl FnOnce(&Self) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        if !matches!(pool, Pool::Archive) {
            let local_work = work.clone();
            let try_work = move |context: &Self| try_without_archive(|| local_work(context)).transpose();
            if let Some(value) = self.run_job(pool, try_work).await? {
                return Ok(value);
            }
        }
        self.run_job(Pool::Archive, move |context| allow_archive_reads(|| work(context))).await
    }

    /// Like [`Self::run_blocking`], for `work` that reads no old block.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        pool: Pool,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (context, connection) = (self.clone(), CONNECTION.get());
        let _permit = connection.client.job_permits[pool as usize].acquire().await;
        self.pools[pool as usize].run_job(connection.client.address, move || work(&context)).await
    }

    /// Calls `step` in [`Pool::Scans`] until it returns `true`. It must read no old block.
    pub async fn run_steps<State: Send + 'static>(
        self: &Arc<Self>,
        mut state: State,
        step: fn(&Self, &mut State) -> Result<bool>,
    ) -> Result<State> {
        let mut permits = None;
        loop {
            let run_steps = move |context: &Self| {
                let (start_time, mut is_finished) = (Instant::now(), false);
                while !is_finished && start_time.elapsed() < STEP_DURATION {
                    is_finished = step(context, &mut state)?;
                }
                Ok((state, is_finished))
            };
            let is_finished;
            (state, is_finished) = self.run_job(Pool::Scans, run_steps).await?;
            if is_finished {
                return Ok(state);
            }
            if permits.is_none() {
                permits = Some(self.acquire_search_permits().await);
            }
        }
    }

    /// Runs `encode` in a pool if its response has many items. The caller must charge what it holds.
    pub async fn encode_response(
        self: &Arc<Self>,
        item_count: usize,
        encode: impl FnOnce(&Self) -> Response + Send + 'static,
    ) -> Result<Response> {
        if item_count <= MAX_INLINE_ITEM_COUNT {
            return Ok(encode(self));
        }
        self.run_job(Pool::Scans, move |context| Ok(encode(context))).await
    }

    /// Returns what `read` finds in the store for `height`, or an error that says why there is nothing.
    pub fn read_final<T>(
        &self,
        height: u64,
        read: impl FnOnce(&StoreReader, u64) -> nilvara_storage::Result<Lookup<T>>,
    ) -> Result<T> {
        self.check_final(height)?;
        self.require_held(height, read(self.backend.store(), height)?)
    }

    /// Returns what `lookup` has found for the stored `height`, or an error that says why there is nothing.
    pub fn require_held<T>(&self, height: u64, lookup: Lookup<T>) -> Result<T> {
        lookup.into_option().ok_or_else(|| self.create_history_error(&format!("the block at height {height}")))
    }

    /// Returns the price with which `Transaction::compute_charge` gives the charges of the stored block at `height`.
    pub fn read_base_fee(&self, height: u64) -> Result<u64> {
        Ok(self.require_held(height, self.backend.store().read_header(height)?)?.payload.base_fee)
    }

    /// Returns the maximal range around `height` in which the store holds every final block. Reads the store if `height` is
    /// below a gap.
    pub fn find_held_range(&self, height: u64) -> Result<RangeInclusive<u64>> {
        self.find_account_range(&AccountSet::default(), height)
    }

    /// Like [`Self::find_held_range`], for the history of `accounts`, which may continue below the range. An empty set selects all.
    pub fn find_account_range(&self, accounts: &AccountSet, height: u64) -> Result<RangeInclusive<u64>> {
        let (store, first_height) = (self.backend.store(), self.backend.store().get_first_contiguous_height());
        if height >= first_height {
            return Ok(first_height..=u64::MAX);
        }
        let ranges = if accounts.is_empty() { store.list_held_ranges() } else { store.list_account_ranges(accounts) };
        let range = ranges.into_iter().find(|range| range.contains(&height));
        range.ok_or_else(|| self.create_history_error(&format!("the block at height {height}")))
    }

    /// Checks that the store has the history of `accounts` at all `heights`.
    pub fn check_history(&self, accounts: &AccountSet, heights: RangeInclusive<u64>) -> Result<()> {
        match *self.find_account_range(accounts, *heights.start())?.end() {
            end if end < *heights.end() => Err(self.create_history_error(&format!("the block at height {}", end + 1))),
            _ => Ok(()),
        }
    }

    /// Returns whether the node may still fetch the old blocks that it lacks.
    pub fn may_fetch_history(&self) -> bool {
        match self.backend.get_backfill_state() {
            BackfillState::Fetching | BackfillState::Failing | BackfillState::NoSpace => true,
            // The peers that hold them may be cut off.
            BackfillState::NoSource => self.get_withheld_reason().is_some(),
            BackfillState::Complete => self.get_withheld_reason() == Some(Reason::Syncing),
        }
    }

    pub fn create_history_error(&self, subject: &str) -> HttpError {
        let first_height = self.backend.store().get_first_contiguous_height();
        if self.may_fetch_history() {
            let message = format!(
                "this node does not store {subject} yet; it is fetching the blocks below height {first_height}, so retry \
                 later or ask another node"
            );
            return HttpError::new(ErrorCode::Syncing, message);
        }
        let message = format!("this node does not store {subject}; its history starts at height {first_height}");
        HttpError::new(ErrorCode::HistoryUnavailable, message)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{limits::ClientTable, test_node::TestNode};

    #[tokio::test]
    async fn one_client_leaves_a_reader_of_the_log_and_one_of_the_archive() {
        let node = TestNode::start();
        let (context, mut clients, mut permits) = (node.create_context(), ClientTable::default(), Vec::new());
        let connections = [1, 1, 1, 1, 2].map(|host| clients.add_connection([192, 0, 2, host].into()));
        for is_archived in [false, true] {
            let acquire_permits = || context.acquire_tier_permits(is_archived).now_or_never();
            let results = connections.clone().map(|connection| CONNECTION.sync_scope(connection, acquire_permits));
            assert_eq!(results.each_ref().map(Option::is_some), [true, true, true, false, true]);
            permits.extend(results);
        }
    }
}

//! A client of several nodes of one network, with failover.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, select_ok},
    stream::FuturesUnordered,
};
use nilvara_api::{
    Account, ErrorCode, EventPage, HeightRate, HeightView, HistoryQuery, NodeStatus, Reason, Status, TransactionStatus,
    WaitQuery,
};
use nilvara_types::{
    Amount, DEFAULT_MAX_FEE_FACTOR, Genesis, MAX_BASE_FEE_FACTOR, NetworkId, ParseError, PublicKey, TransactionId,
    Transfer,
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    Error, LastFinalBlock, NodeClient, RequestError, node_client::DEFAULT_REQUEST_TIMEOUT,
    rollback_check::RollbackCheck,
};

const DEFAULT_FAILOVER_TIMEOUT: Duration = Duration::from_secs(20);
const CONNECT_STAGGER: Duration = Duration::from_millis(250);
/// How long a request to all nodes waits for the slowest one.
const FAN_OUT_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces `FAN_OUT_TIMEOUT` for `SILENCE_DURATION` after a node has exceeded it.
const SILENT_NODE_TIMEOUT: Duration = Duration::from_millis(100);
const SILENCE_DURATION: Duration = Duration::from_secs(10);
/// How long a request to any node runs before the next node gets it too.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A response that has received this much during `HEDGE_DELAY` continues alone, because a second one would divide the link.
const MIN_PROGRESS_BYTES: usize = 4 << 10;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
pub(crate) const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(200);

type Result<T> = std::result::Result<T, RequestError>;

/// Uses one node at a time, and moves to the next when it fails or stalls. Trusts what these nodes report, so they
/// should be the caller's own. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    shared: Arc<Shared>,
    pub(crate) failover_timeout: Duration,
    pub(crate) extra_hedge_delay: Duration,
    pub(crate) from_height: Option<u64>,
    pub(crate) max_fee_factor: Amount,
    pub(crate) rollback_check: Arc<RollbackCheck>,
}

#[derive(Debug)]
struct Shared {
    genesis: Genesis,
    network_id: NetworkId,
    nodes: Vec<NodeState>,
    current_index: AtomicUsize,
    plain_fee: AtomicU64,
}

#[derive(Debug)]
struct NodeState {
    node: NodeClient,
    /// Whether the node has confirmed the network id.
    is_confirmed: AtomicBool,
    /// When the node last exceeded `FAN_OUT_TIMEOUT`, unless it has answered such a request since.
    timed_out_at: Mutex<Option<Instant>>,
    silence_signal: Notify,
}

impl Client {
    /// Creates a client of the network that `genesis` defines. Does not connect.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>, genesis: Genesis) -> Result<Self> {
        Ok(Self::from_nodes(parse_urls(urls)?, 0, genesis))
    }

    /// Takes the genesis from the first node that answers. A node of another network is never used.
    pub async fn connect(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self> {
        let nodes = parse_urls(urls)?;
        // The head start of earlier nodes keeps the choice of the network independent of small timing differences.
        let requests = (0..).zip(nodes.clone()).map(|(index, node)| {
            Box::pin(async move {
                tokio::time::sleep(CONNECT_STAGGER * index).await;
                let request = retry_request(DEFAULT_FAILOVER_TIMEOUT, RequestError::is_busy, || node.get_network());
                request.await.map(|network| (index as usize, network))
            })
        });
        let ((index, network), _) = select_ok(requests).await?;
        let client = Self::from_nodes(nodes, index, network.genesis);
        client.list_nodes().take(index).for_each(NodeClient::start_probe);
        Ok(client)
    }

    fn from_nodes(nodes: Vec<NodeClient>, current_index: usize, genesis: Genesis) -> Self {
        let network_id = genesis.compute_network_id();
        let create_state = |node: NodeClient| NodeState {
            node: node.with_network_id(network_id),
            is_confirmed: false.into(),
            timed_out_at: None.into(),
            silence_signal: Notify::new(),
        };
        let nodes = nodes.into_iter().map(create_state).collect();
        let plain_fee = genesis.operation_fee.into();
        let shared = Shared { network_id, genesis, nodes, plain_fee, current_index: current_index.into() };
        Self {
            shared: Arc::new(shared),
            failover_timeout: DEFAULT_FAILOVER_TIMEOUT,
            extra_hedge_delay: Duration::ZERO,
            from_height: None,
            max_fee_factor: DEFAULT_MAX_FEE_FACTOR,
            rollback_check: Arc::default(),
        }
    }

    /// Sets how long a node may answer without making progress before the client tries the next. Default 20 s.
    pub fn with_failover_timeout(self, failover_timeout: Duration) -> Self {
        Self { failover_timeout, ..self }
    }

    /// Lets a payment's request wait this much longer than 0.5 s before the next node gets it too. Default 0.
    pub fn with_extra_hedge_delay(self, extra_hedge_delay: Duration) -> Self {
        Self { extra_hedge_delay, ..self }
    }

    /// Sets the highest base fee that a payment accepts, as a multiple of `operation_fee`, within 1 to 65,536. Default 1,024.
    /// A payment waits while the base fee is higher. A cancellation accepts any.
    pub fn with_max_fee_factor(self, max_fee_factor: Amount) -> Self {
        Self { max_fee_factor: max_fee_factor.clamp(1, MAX_BASE_FEE_FACTOR), ..self }
    }

    /// Accepts nodes that lack the outcomes below `from_height`, such as those of a replaced network. **A payment from there can
    /// be made again.** At most the final height plus 1.
    pub fn with_from_height(self, from_height: u64) -> Self {
        Self { from_height: Some(from_height), ..self }
    }

    /// Keeps the [`LastFinalBlock`] in `state_directory` instead of in memory, so that later processes refuse a rolled-back node too.
    /// If the directory cannot be used, memory still holds the block.
    pub fn with_last_block_directory(self, state_directory: &Path) -> std::result::Result<Self, Error> {
        match LastFinalBlock::open(Some(
            state_directory.join("final-blocks-v1").join(format!("{}.json", self.network_id())),
        )) {
            Err(Error::Io(error)) if error.kind() != io::ErrorKind::Other => Ok(self),
            result => Ok(Self { rollback_check: RollbackCheck::new(result?).into(), ..self }),
        }
    }

    pub fn max_fee_factor(&self) -> Amount {
        self.max_fee_factor
    }

    pub fn genesis(&self) -> &Genesis {
        &self.shared.genesis
    }

    pub fn network_id(&self) -> &NetworkId {
        &self.shared.network_id
    }

    /// `amount` is a decimal in major units of the currency `code`.
    pub fn create_transfer(
        &self,
        recipient: PublicKey,
        code: &str,
        amount: &str,
        reference: &str,
    ) -> std::result::Result<Transfer, ParseError> {
        let (asset, amount) = self.genesis().parse_amount(code, amount)?;
        Ok(Transfer { recipient, asset, amount, reference: reference.to_owned() })
    }

    pub async fn get_status(&self) -> Result<NodeStatus> {
        self.call_any_node(|node| async move { node.get_status().await }).await
    }

    /// Returns the status of each reachable node, and at least one.
    pub async fn list_node_statuses(&self) -> Result<Vec<NodeStatus>> {
        self.call_all_nodes(|node| async move { node.get_status().await }).await
    }

    /// Returns the answer of each reachable node, and at least one.
    pub async fn list_account_views(&self, address: &PublicKey) -> Result<Vec<Account>> {
        let accounts = self.call_all_nodes(|node| async move { node.get_account(address).await }).await?;
        self.check_halts(u64::MAX).await?;
        self.record_plain_fee(
            accounts.iter().max_by_key(|account| account.height).and_then(|account| account.plain_fee),
        );
        Ok(accounts)
    }

    /// Returns the fee per unit of a plain transaction at the last read of an account or of the height rate, and before that the fee of the genesis.
    pub fn get_plain_fee(&self) -> Amount {
        self.shared.plain_fee.load(Ordering::Relaxed)
    }

    fn record_plain_fee(&self, plain_fee: Option<Amount>) {
        if let Some(plain_fee) = plain_fee {
            self.shared.plain_fee.store(plain_fee, Ordering::Relaxed);
        }
    }

    /// Returns the answer with the highest final height.
    pub async fn get_account(&self, address: &PublicKey) -> Result<Account> {
        let accounts = self.list_account_views(address).await?;
        Ok(accounts.into_iter().max_by_key(|account| account.height).expect("at least one node has answered"))
    }

    /// Returns the most advanced status that any node reports, without waiting. `halted` overrides an outcome.
    pub async fn get_transaction(&self, id: &TransactionId) -> Result<TransactionStatus> {
        let get_status = |node: NodeClient| async move { node.get_transaction(id, WaitQuery::default()).await };
        let rank_status = |status: &TransactionStatus| {
            (
                status.reason == Some(Reason::Halted),
                status.status.is_outcome(),
                status.status != Status::Unknown,
                status.conflicting_id.is_some(),
            )
        };
        let status =
            self.call_all_nodes(get_status).await?.into_iter().max_by_key(rank_status).expect("a node has answered");
        if let Some(position) = status.position {
            self.check_halts(position.height).await?;
        }
        Ok(status)
    }

    pub async fn get_history(&self, address: &PublicKey, query: HistoryQuery) -> Result<EventPage> {
        let query = &query;
        let page = self.call_any_node(|node| async move { node.get_history(address, query.clone()).await }).await?;
        if let Some(event) = page.events.last() {
            self.check_halts(event.position.height).await?;
        }
        Ok(page)
    }

    /// Returns the last final height before `timestamp_ms`, from the node with the highest final height.
    pub async fn find_height(&self, timestamp_ms: u64) -> Result<HeightView> {
        let views = self.call_all_nodes(|node| async move { node.find_height(timestamp_ms).await }).await?;
        Ok(views.into_iter().max_by_key(|view| view.freshness.final_height).expect("at least one node has answered"))
    }

    /// Returns the answer with the highest tip.
    pub async fn get_height_rate(&self) -> Result<HeightRate> {
        let rates = self.call_all_nodes(|node| async move { node.get_height_rate().await }).await?;
        let rate = rates.into_iter().max_by_key(|rate| rate.tip_height).expect("at least one node has answered");
        self.record_plain_fee(rate.plain_fee);
        Ok(rate)
    }

    /// Returns the `expiry_height` of a plain transaction that can settle for `validity`. From block version 5 on that is a ledger
    /// time. Before, it is the height at the measured rate.
    pub async fn compute_expiry_height(&self, validity: Duration) -> Result<u64> {
        let HeightRate { tip_height, height_interval_ms, tip_time_ms, .. } = self.get_height_rate().await?;
        if let Some(time_ms) = tip_time_ms {
            return Ok(crate::add_duration(time_ms, validity).saturating_add(nilvara_types::EXPIRY_TIME_FLAG));
        }
        let height_count = validity.as_millis().div_ceil(height_interval_ms.max(1).into());
        Ok(tip_height.saturating_add(height_count.try_into().unwrap_or(u64::MAX)))
    }

    /// Tries each node, starting with the current one, and returns the first answer. A silent request continues while the next
    /// node is tried. Repeats that for up to the failover timeout while the nodes or their proxies are overloaded.
    pub async fn call_any_node<T, F: Future<Output = Result<T>>>(&self, call: impl Fn(NodeClient) -> F) -> Result<T> {
        retry_request(self.failover_timeout, RequestError::is_busy, || self.call_each_node(&call)).await
    }

    /// Like [`Self::call_any_node`], but repeats after every error that can be transient.
    pub async fn call_with_retries<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        retry_request(self.failover_timeout, RequestError::is_retryable, || self.call_each_node(&call)).await
    }

    /// If all nodes fail, returns the most informative error.
    async fn call_each_node<T, F: Future<Output = Result<T>>>(&self, call: impl Fn(NodeClient) -> F) -> Result<T> {
        let (call, first_index, received_bytes) = (&call, self.get_current_index(), &Arc::<AtomicUsize>::default());
        let call_node = |index| async move {
            (index, async { call(self.get_node(index).await?.with_byte_counter(received_bytes.clone())).await }.await)
        };
        let mut indexes = (first_index..self.count_nodes()).chain(0..first_index);
        let (mut requests, mut errors) = (FuturesUnordered::new(), Vec::new());
        loop {
            if received_bytes.swap(0, Ordering::Relaxed) < MIN_PROGRESS_BYTES || requests.is_empty() {
                requests.extend(indexes.next().map(call_node));
            }
            match timeout(HEDGE_DELAY, requests.next()).await {
                Ok(Some((index, Ok(value)))) => {
                    self.probe_passed_nodes(first_index, index);
                    self.replace_current_index(first_index, index);
                    return Ok(value);
                }
                Ok(Some((_, Err(error)))) => errors.push(error),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(merge_errors(errors))
    }

    /// Returns the answers of all nodes that respond promptly, and at least one. If the only nodes that respond are
    /// syncing, retries for `failover_timeout`.
    pub(crate) async fn call_all_nodes<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>> {
        let is_syncing = |error: &RequestError| error.get_code() == Some(ErrorCode::Syncing);
        retry_request(self.failover_timeout, is_syncing, || self.call_all_nodes_once(&call)).await
    }

    async fn call_all_nodes_once<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>> {
        let call = &call;
        let call_node = |index: usize| async move {
            let timed_out_at = &self.shared.nodes[index].timed_out_at;
            let recent_timeout = timed_out_at.lock().filter(|time| time.elapsed() < SILENCE_DURATION);
            let duration = if recent_timeout.is_some() { SILENT_NODE_TIMEOUT } else { FAN_OUT_TIMEOUT };
            let result = timeout(duration, async { call(self.get_node(index).await?).await }).await;
            *timed_out_at.lock() = result.is_err().then(|| recent_timeout.unwrap_or_else(Instant::now));
            result
        };
        let results = join_all((0..self.count_nodes()).map(call_node)).await;
        // Otherwise the next request would wait for the full request timeout of a node that has just been silent.
        for index in (0..results.len()).cycle().skip(self.get_current_index()).take(results.len()) {
            if results[index].is_err() {
                self.shared.nodes[index].node.start_probe();
                self.switch_node(index);
            }
        }
        // These refusals show that the other nodes' answers may be wrong.
        let is_decisive =
            |error: &&RequestError| matches!(error.get_code(), Some(ErrorCode::Halted | ErrorCode::MistypedId));
        if let Some(error) = results.iter().flatten().filter_map(|result| result.as_ref().err()).find(is_decisive) {
            return Err(error.clone());
        }
        let values: Vec<T> = results.into_iter().flatten().flatten().collect();
        if values.is_empty() { Ok(vec![self.call_any_node(call).await?]) } else { Ok(values) }
    }

    /// Returns the node at `index`, once it has confirmed the network id. A transaction id does not name its network,
    /// so a node of another network could report a false conflict.
    pub(crate) async fn get_node(&self, index: usize) -> Result<NodeClient> {
        self.get_node_within(index, DEFAULT_REQUEST_TIMEOUT).await
    }

    pub(crate) async fn get_node_within(&self, index: usize, request_timeout: Duration) -> Result<NodeClient> {
        let NodeState { node, is_confirmed, .. } = &self.shared.nodes[index];
        if !is_confirmed.load(Ordering::Relaxed) {
            let status = node.clone().with_request_timeout(request_timeout).get_status().await?;
            let (actual, expected) = (status.network_id, *self.network_id());
            if actual != expected {
                return Err(RequestError::WrongNetwork { url: node.url().to_owned(), actual, expected });
            }
            is_confirmed.store(true, Ordering::Relaxed);
        }
        Ok(node.clone())
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = &NodeClient> + Clone {
        self.shared.nodes.iter().map(|state| &state.node)
    }

    /// Probes the nodes from `first_index` up to the one at `index`, which has answered in their place.
    pub(crate) fn probe_passed_nodes(&self, first_index: usize, index: usize) {
        let passed_count = (index + self.count_nodes() - first_index) % self.count_nodes();
        self.list_nodes().cycle().skip(first_index).take(passed_count).for_each(NodeClient::start_probe);
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.shared.nodes.len()
    }

    pub(crate) fn get_current_index(&self) -> usize {
        self.shared.current_index.load(Ordering::Relaxed)
    }

    /// Moves on from `failed_index`, unless a concurrent request already has.
    pub(crate) fn switch_node(&self, failed_index: usize) {
        self.replace_current_index(failed_index, (failed_index + 1) % self.count_nodes());
    }

    /// Moves to the node that has answered first, and makes the other calls that wait for `silent_index` hedge at once.
    pub(crate) fn leave_silent_node(&self, silent_index: usize, index: usize) {
        self.probe_passed_nodes(silent_index, index);
        self.replace_current_index(silent_index, index);
        self.shared.nodes[silent_index].silence_signal.notify_waiters();
    }

    pub(crate) async fn wait_for_silence(&self, index: usize) {
        self.shared.nodes[index].silence_signal.notified().await
    }

    fn replace_current_index(&self, expected: usize, index: usize) {
        let _ = self.shared.current_index.compare_exchange(expected, index, Ordering::Relaxed, Ordering::Relaxed);
    }
}

/// Prefers a node's refusal to other errors. `history_unavailable` describes only one node's storage, so it is permanent
/// only if no other node can answer later.
fn merge_errors(mut errors: Vec<RequestError>) -> RequestError {
    errors.sort_by_key(|error| match error.get_code() {
        Some(ErrorCode::Halted | ErrorCode::MalformedRequest) => 0,
        _ if error.find_url_without_history().is_some() => 1,
        Some(_) => 2,
        None if error.is_retryable() && !matches!(error, RequestError::Transport { .. }) => 2,
        None => 3,
    });
    let other_errors = errors.iter().filter(|error| error.find_url_without_history().is_none());
    match errors[0].find_url_without_history().zip(other_errors.min_by_key(|error| !error.is_retryable())) {
        Some((url, other_error)) => RequestError::from_partial_history(url, Some(other_error)),
        None => errors.remove(0),
    }
}

/// Repeats `call` with a backoff for up to `duration`, while its error `is_transient`.
async fn retry_request<T, F: Future<Output = Result<T>>>(
    duration: Duration,
    is_transient: impl Fn(&RequestError) -> bool,
    call: impl Fn() -> F,
) -> Result<T> {
    let (start_time, mut delay) = (Instant::now(), MIN_RETRY_DELAY);
    loop {
        match call().await {
            Err(error) if is_transient(&error) && start_time.elapsed() < duration => {}
            result => return result,
        }
        tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}

fn parse_urls(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Vec<NodeClient>> {
    let nodes = urls.into_iter().map(|url| NodeClient::new(url.as_ref())).collect::<Result<Vec<_>>>()?;
    if nodes.is_empty() {
        return Err(RequestError::NoUrls);
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;
    use crate::failover::Failover;

    /// No request leaves the process.
    fn create_client() -> Client {
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
        let client = Client::new((1..=3).map(|port| format!("http://127.0.0.1:{port}")), genesis).unwrap();
        client.shared.nodes.iter().for_each(|state| state.is_confirmed.store(true, Ordering::Relaxed));
        assert!(client.list_nodes().all(|node| node.observations.try_start_probe()));
        client
    }

    /// Node `i` answers after `latencies_ms[i]`. Returns the index of the round's node, and the simulated milliseconds.
    async fn call_nodes(failover: &mut Failover, wait_ms: u64, latencies_ms: [u64; 3]) -> (usize, u128) {
        let call_node = |node: NodeClient, wait: Option<Duration>| async move {
            let index = node.url().rsplit(':').next().unwrap().parse::<usize>().unwrap() - 1;
            tokio::time::sleep(wait.unwrap_or_default() + Duration::from_millis(latencies_ms[index])).await;
            Ok(index)
        };
        let start_time = Instant::now();
        failover.start_round();
        let (_, index) = failover.call_hedged(0, 0, Some(Duration::from_millis(wait_ms)), call_node).await.unwrap();
        (index, start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn next_node_gets_an_unanswered_request_and_the_first_answer_wins() {
        for (latencies_ms, expected) in [
            ([400, 0, 0], (0, 900)),
            ([9_000, 50, 0], (1, 1_050)),
            ([700, 300, 0], (0, 1_200)),
            ([9_000, 9_000, 50], (2, 1_550)),
        ] {
            let client = create_client();
            assert_eq!(call_nodes(&mut Failover::new(client.clone()), 500, latencies_ms).await, expected);
            assert_eq!(client.get_current_index(), expected.0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_calls_leave_a_node_that_another_call_has_found_silent() {
        let client = create_client();
        let [mut waiting, mut submitting] = [(); 2].map(|()| Failover::new(client.clone()));
        let latencies_ms = [9_000, 50, 0];
        let results =
            tokio::join!(call_nodes(&mut waiting, 500, latencies_ms), call_nodes(&mut submitting, 0, latencies_ms));
        assert_eq!(results, ((1, 600), (1, 550)));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_node_answers_once_a_call_has_returned_to_it() {
        let client = create_client();
        let mut failover = Failover::new(client.clone());
        for expected in [(1, 500), (0, 700)] {
            client.shared.current_index.store(0, Ordering::Relaxed);
            assert_eq!(call_nodes(&mut failover, 0, [700, 0, 0]).await, expected);
        }
    }
}

//! The choice of node, the timeouts and the backoff of a loop that polls for outcomes.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use nilvara_api::ErrorCode;
use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError, node_client::DEFAULT_REQUEST_TIMEOUT};

/// How long one request waits for outcomes.
pub(crate) const POLL_WAIT: Duration = Duration::from_millis(500);
/// Exceeds a round trip between continents. See `journal/client-failover.md`.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Corresponds to 20 Mbit/s.
const HEDGE_DELAY_PER_BYTE: Duration = Duration::from_nanos(400);
/// The size of an id and its status in JSON.
pub(crate) const STATUS_BYTES: usize = 1_000;
/// The first timeout of a request, beyond its wait and its upload. It doubles once every node has failed, so that slow
/// nodes still succeed.
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A request gets the response timeout again for each such number of bytes, which at first corresponds to 2 Mbit/s.
const BYTES_PER_TIMEOUT: f64 = 250_000.0;
pub(crate) const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Returns how long a node may take, beyond the request's `wait`, before the next node gets a request for `payment_count`
/// payments too.
pub fn compute_hedge_delay(payment_count: usize) -> Duration {
    MIN_HEDGE_DELAY + HEDGE_DELAY_PER_BYTE * (payment_count * STATUS_BYTES) as u32
}

pub(crate) struct Failover {
    client: Client,
    node_index: Option<usize>,
    response_timeout: Duration,
    transport_failure_count: usize,
    /// Doubles with each hedged request that wins, so that a slow node can answer if the faster ones are unfit.
    hedge_factor: u32,
    backoff: Duration,
    progress_time: Instant,
}

impl Failover {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            node_index: None,
            response_timeout: MIN_RESPONSE_TIMEOUT,
            transport_failure_count: 0,
            hedge_factor: 1,
            backoff: MIN_BACKOFF,
            progress_time: Instant::now(),
        }
    }

    /// Returns the node for the next round, and whether it differs from that of the previous one.
    pub async fn select_node(&mut self) -> Result<(NodeClient, bool), RequestError> {
        self.client.probe_other_nodes();
        let index = self.client.get_current_index();
        let previous_index = self.node_index.replace(index);
        Ok((self.confirm_node(index).await?, previous_index.is_some_and(|previous_index| previous_index != index)))
    }

    async fn confirm_node(&self, index: usize) -> Result<NodeClient, RequestError> {
        let node = self.client.get_node_within(index, self.response_timeout).await?;
        self.client.rollback_check.check_node(&self.limit_request(&node, 0)).await?;
        Ok(node)
    }

    /// Makes the client's current node that of the next round, and returns whether it was that of the previous one.
    pub fn start_round(&mut self) -> bool {
        let index = self.client.get_current_index();
        self.node_index.replace(index) == Some(index)
    }

    /// Calls the round's node. While no node has answered, calls the next one too, without `wait`, after each hedge delay.
    /// The first to succeed becomes the round's and the client's node. If all fail, returns the error of the first node.
    pub async fn call_hedged<T, F: Future<Output = Result<T, RequestError>>>(
        &mut self,
        payment_count: usize,
        byte_count: usize,
        wait: Option<Duration>,
        call: impl Fn(NodeClient, Option<Duration>) -> F,
    ) -> Result<(NodeClient, T), RequestError> {
        let (first_index, client) = (self.node_index.unwrap_or_default(), self.client.clone());
        let (failover, call) = (&*self, &call);
        let call_node = |index, wait| async move {
            let node = failover.confirm_node(index).await.map_err(|error| (index, error))?;
            let value = call(failover.limit_request(&node, byte_count), wait).await.map_err(|error| (index, error))?;
            Ok::<_, (usize, RequestError)>((index, node, value))
        };
        let delay = compute_hedge_delay(payment_count) * self.hedge_factor + client.extra_hedge_delay;
        let mut next_indexes = (first_index + 1..client.count_nodes()).chain(0..first_index).peekable();
        let (mut requests, mut first_error) = (FuturesUnordered::from_iter([call_node(first_index, wait)]), None);
        let mut hedge_time = Instant::now() + wait.unwrap_or_default() + delay;
        let (index, node, value) = loop {
            let is_alone = requests.len() == 1 && first_error.is_none();
            tokio::select! {
                biased;
                result = requests.next() => {
                    match result {
                        Some(Ok(answer)) => break answer,
                        // After a halt, another node's outcome would be misleading.
                        Some(Err((_, error))) if error.get_code() == Some(ErrorCode::Halted) => return Err(error),
                        Some(Err((index, error))) if index == first_index => first_error = Some(error),
                        Some(Err(_)) => {}
                        None => return Err(first_error.expect("the first node has failed")),
                    }
                    continue;
                }
                () = tokio::time::sleep_until(hedge_time), if next_indexes.peek().is_some() => {}
                () = client.wait_for_silence(first_index), if is_alone && next_indexes.peek().is_some() => {}
            }
            requests.extend(next_indexes.next().map(|index| call_node(index, None)));
            hedge_time = Instant::now() + delay;
        };
        drop(requests);
        if index != first_index {
            (self.node_index, self.hedge_factor) = (Some(index), self.hedge_factor.saturating_mul(2));
            client.leave_silent_node(first_index, index);
        }
        Ok((node, value))
    }

    /// Precedes the report of outcomes from `node`, and fails after a halt. `height` is that of the last one, if there is any.
    pub async fn remember_block(&self, node: &NodeClient, height: Option<u64>) -> Result<(), RequestError> {
        let Some(height) = height else { return Ok(()) };
        self.client.rollback_check.remember_block(self.limit_request(node, 0), height).await?;
        self.client.check_halts(height).await
    }

    pub fn limit_request(&self, node: &NodeClient, byte_count: usize) -> NodeClient {
        node.clone().with_request_timeout(self.response_timeout.mul_f64(1.0 + byte_count as f64 / BYTES_PER_TIMEOUT))
    }

    pub fn record_progress(&mut self) {
        (self.backoff, self.progress_time) = (MIN_BACKOFF, Instant::now());
    }

    /// Moves to the next node, with a backoff, after an `error` or the failover timeout without progress.
    pub async fn finish_round(&mut self, error: Option<&RequestError>) {
        if let Some(RequestError::Transport { .. }) = error {
            self.client
                .list_nodes()
                .skip(self.node_index.unwrap_or_default())
                .take(1)
                .for_each(NodeClient::start_probe);
            self.transport_failure_count += 1;
            if self.transport_failure_count.is_multiple_of(self.client.count_nodes()) {
                self.response_timeout = DEFAULT_REQUEST_TIMEOUT.min(self.response_timeout * 2);
            }
        }
        if error.is_some() || self.progress_time.elapsed() > self.client.failover_timeout {
            self.client.switch_node(self.node_index.unwrap_or_default());
            sleep(self.backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            (self.backoff, self.progress_time) = (MAX_BACKOFF.min(self.backoff * 2), Instant::now());
        }
    }
}

//! The choice of node, the timeouts and the backoff of a loop that polls for outcomes.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError, node_client::DEFAULT_REQUEST_TIMEOUT};

/// How long one request waits for outcomes. A paused node is noticed after at most this and the response timeout.
pub(crate) const POLL_WAIT: Duration = Duration::from_millis(750);
/// The size of an id and its status in JSON.
pub(crate) const STATUS_BYTES: usize = 1_000;
/// The first timeout of a request, beyond its wait and its upload. It doubles once every node has failed, so that slow
/// nodes still succeed.
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A request gets the response timeout again for each such number of bytes, which at first corresponds to 2 Mbit/s.
const BYTES_PER_TIMEOUT: f64 = 250_000.0;
pub(crate) const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) struct Failover {
    client: Client,
    node_index: Option<usize>,
    response_timeout: Duration,
    transport_failure_count: usize,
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
            backoff: MIN_BACKOFF,
            progress_time: Instant::now(),
        }
    }

    /// Returns the node for the next round, and whether it differs from that of the previous one.
    pub async fn select_node(&mut self) -> Result<(NodeClient, bool), RequestError> {
        let index = self.client.get_current_index();
        let previous_index = self.node_index.replace(index);
        let node = self.client.get_node_within(index, self.response_timeout).await?;
        self.client.rollback_check.check_node(&self.limit_request(&node, 0)).await?;
        Ok((node, previous_index.is_some_and(|previous_index| previous_index != index)))
    }

    /// `height` is that of the last outcome from `node`, if there is one.
    pub async fn remember_block(&self, node: &NodeClient, height: Option<u64>) -> Result<(), RequestError> {
        let Some(height) = height else { return Ok(()) };
        self.client.rollback_check.remember_block(self.limit_request(node, 0), height).await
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

//! Follows the outcomes of accounts across disconnections and nodes.

use std::time::Duration;

use futures::{StreamExt, TryFutureExt, stream::BoxStream};
use nilvara_api::{Cursor, ErrorCode, Event, EventsQuery, Status, TransferView};
use nilvara_types::PublicKey;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, RequestError, StreamMessage, client::SYNC_POLL_INTERVAL};

const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// How long every node must refuse before a follower fails, unless the failover timeout is shorter. A proxy that is being
/// reloaded, or a node that has just resumed, refuses only briefly.
const REFUSAL_DURATION: Duration = Duration::from_secs(10);
/// Each final block brings a message. The timeout doubles until one arrives, so that slow blocks cause few reconnections.
const MIN_MESSAGE_TIMEOUT: Duration = Duration::from_secs(2);

type EventStream = BoxStream<'static, Result<StreamMessage, RequestError>>;

/// Yields each matching event once, in the order of the final history.
pub struct EventFollower {
    client: Client,
    accounts: Vec<PublicKey>,
    cursor: Cursor,
    node_index: usize,
    message_timeout: Duration,
    /// Of the next message. It outlasts a cancelled call.
    deadline: Option<Instant>,
    /// Of consecutive permanent refusals. It outlasts a cancelled call.
    refusal_count: usize,
    stream: Option<EventStream>,
}

impl Client {
    /// Returns the cursor after the highest final block. Waits up to the failover timeout for a node whose finality
    /// advances, because any other node can lack old payments.
    pub async fn get_latest_cursor(&self) -> Result<Cursor, RequestError> {
        let start_time = Instant::now();
        loop {
            let views = self.call_all_nodes(|node| async move { node.find_height(u64::MAX).await }).await?;
            let reasons: Option<Vec<_>> = views.iter().map(|view| view.freshness.withheld_reason).collect();
            let Some(reasons) = reasons else {
                let final_height = views.iter().map(|view| view.freshness.final_height).fold(0, u64::max);
                return Ok(Cursor::from_height(final_height.saturating_add(1)).with_network(self.network_id()));
            };
            if start_time.elapsed() >= self.failover_timeout {
                return Err(RequestError::WithheldFinality(reasons[0]));
            }
            sleep(SYNC_POLL_INTERVAL).await;
        }
    }

    /// Follows up to 512 accounts from `cursor` on, or all accounts if there are none.
    pub fn follow_events(&self, accounts: &[PublicKey], cursor: Cursor) -> EventFollower {
        let node_index = self.get_current_index();
        EventFollower {
            client: self.clone(),
            accounts: accounts.to_vec(),
            cursor,
            node_index,
            message_timeout: MIN_MESSAGE_TIMEOUT,
            deadline: None,
            refusal_count: 0,
            stream: None,
        }
    }
}

impl EventFollower {
    /// The cursor that resumes after everything yielded so far.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Returns the next settled transaction that pays a followed account, with only those transfers. A batch lists only its
    /// settled ones.
    pub async fn receive_payment(&mut self) -> Result<Event, RequestError> {
        loop {
            let mut event = self.receive_event().await?;
            event.transfers.retain(|transfer| self.accounts.is_empty() || self.accounts.contains(&transfer.recipient));
            if event.status == Status::Final && !event.transfers.is_empty() {
                return Ok(event);
            }
        }
    }

    /// Returns the next outcome that involves a followed account. Reconnects without limit, and fails only if a
    /// node has halted, if the cursor is of another network, or if every
    /// node refuses permanently for 10 s, as when none stores the history at the cursor or accepts the password.
    /// Cancelling the call loses no event.
    pub async fn receive_event(&mut self) -> Result<Event, RequestError> {
        loop {
            if let StreamMessage::Outcome(mut event) = self.receive_message().await? {
                let is_followed = |address: &PublicKey| self.accounts.is_empty() || self.accounts.contains(address);
                let is_party = |leg: &TransferView| is_followed(&leg.sender) || is_followed(&leg.recipient);
                event.instructions.retain(|instruction| instruction.legs.iter().any(is_party));
                return Ok(*event);
            }
        }
    }

    /// Like [`Self::receive_event`], but also returns the progress after each block, and the instructions whose fee a followed
    /// account has only paid.
    pub async fn receive_message(&mut self) -> Result<StreamMessage, RequestError> {
        let attempt_count = REFUSAL_DURATION.min(self.client.failover_timeout).div_duration_f64(RECONNECT_DELAY);
        let max_refusal_count = self.client.count_nodes().max(attempt_count as usize);
        loop {
            self.message_timeout = self.message_timeout.min(self.client.failover_timeout);
            let deadline = *self.deadline.get_or_insert(Instant::now() + self.message_timeout);
            let result = timeout_at(deadline, self.read_stream()).await;
            self.deadline = None;
            match result {
                Ok(Ok(Some(message))) => {
                    if let StreamMessage::Outcome(event) = &message {
                        self.client.check_known_halts(event.position.height).inspect_err(|_| self.stream = None)?;
                    }
                    if message.get_cursor().height > self.cursor.height {
                        self.message_timeout = MIN_MESSAGE_TIMEOUT;
                    }
                    (self.cursor, self.refusal_count) = (message.get_cursor(), 0);
                    return Ok(message);
                }
                // Another node may still deliver either of the conflicting histories.
                Ok(Err(error)) if error.get_code() == Some(ErrorCode::Halted) => {
                    self.stream = None;
                    return Err(error);
                }
                Ok(Err(error)) if !error.is_retryable() => {
                    self.refusal_count += 1;
                    let is_foreign = error.get_code() == Some(ErrorCode::InvalidCursor)
                        && self.cursor != self.cursor.with_network(self.client.network_id());
                    if self.refusal_count >= max_refusal_count || is_foreign {
                        (self.refusal_count, self.stream) = (0, None);
                        return Err(error);
                    }
                }
                Ok(_) => self.refusal_count = 0,
                Err(_) => (self.refusal_count, self.message_timeout) = (0, self.message_timeout * 2),
            }
            self.node_index = (self.node_index + 1) % self.client.count_nodes();
            self.stream = Some(self.open_stream(RECONNECT_DELAY));
            self.deadline =
                Some(Instant::now() + RECONNECT_DELAY + self.message_timeout.min(self.client.failover_timeout));
        }
    }

    /// The stream includes the request that opens it, so that a cancelled call does not restart that.
    fn open_stream(&self, delay: Duration) -> EventStream {
        let (client, node_index) = (self.client.clone(), self.node_index);
        let query = EventsQuery { account: self.accounts.clone(), cursor: Some(self.cursor) };
        let opening = async move {
            sleep(delay).await;
            client.get_node(node_index).await?.stream_events(&query).await
        };
        opening.try_flatten_stream().boxed()
    }

    async fn read_stream(&mut self) -> Result<Option<StreamMessage>, RequestError> {
        let stream = self.stream.take().unwrap_or_else(|| self.open_stream(Duration::ZERO));
        self.stream.insert(stream).next().await.transpose()
    }
}

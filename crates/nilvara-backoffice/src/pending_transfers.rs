//! Waits for the transactions of an account's payment lanes that a node lacks or holds pending. Any may pay a row.

use std::{collections::BTreeMap, ops::RangeBounds, time::Duration};

use nilvara_api::Account;
use nilvara_client::Client;
use nilvara_types::PublicKey;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A transaction of `transfer` or an SDK may pay any row, or may have paid it.
#[derive(Debug, thiserror::Error)]
pub enum PendingTransferError {
    #[error(
        "the timeout has passed, and sequence number {sequence} of the sender's lane {lane}, which may be such a payment, has \
         no outcome yet; if a gap blocks that lane, the next transfer in it fills the gap"
    )]
    NoOutcome { lane: u16, sequence: u64 },
    #[error(
        "the timeout has passed, and no node reports height {min_height} as final, so the nodes may lack a \
         transfer that has made the payment; check `nilvara status`"
    )]
    StalledNodes { min_height: u64 },
}

/// Waits for the delay bound, then for a final block above `read_height` and every node's tip, and then until each
/// transaction of `sender` that a reachable node holds has an outcome. Returns the account at that height.
pub async fn wait_for_pending_transactions(
    client: &Client,
    sender: PublicKey,
    read_height: u64,
    timeout: Duration,
) -> Result<Account, PendingTransferError> {
    let mut poller = AccountPoller::new(client, sender, read_height, timeout);
    poller.wait_for_block_above_tips().await?;
    poller.wait_for_pending_transfers(..).await
}

/// Polls the sender's account on all nodes. Its waits share one timeout.
pub(crate) struct AccountPoller<'a> {
    client: &'a Client,
    sender: PublicKey,
    /// Answers count only if one of them has at least this final height.
    min_height: u64,
    start_time: Instant,
    timeout: Duration,
}

impl<'a> AccountPoller<'a> {
    pub fn new(client: &'a Client, sender: PublicKey, min_height: u64, timeout: Duration) -> Self {
        Self { client, sender, min_height, start_time: Instant::now(), timeout }
    }

    /// Waits for the delay bound, and then for a final block above `min_height` and every node's tip.
    ///
    /// A partitioned node can still finalize the blocks up to its tip. Only a later one proves that the node was
    /// connected when the transactions that other nodes had accepted were due.
    pub async fn wait_for_block_above_tips(&mut self) -> Result<(), PendingTransferError> {
        sleep(Duration::from_millis(self.client.genesis().parameters.delay_bound_ms)).await;
        self.min_height = self.poll_tip_height().await?.max(self.min_height) + 1;
        self.poll_current_views().await.map(drop)
    }

    /// Returns the account at a height at which every transaction of `lanes` that a reachable node holds now has an
    /// outcome. Later transactions do not extend the wait.
    pub async fn wait_for_pending_transfers(
        &self,
        lanes: impl RangeBounds<u16>,
    ) -> Result<Account, PendingTransferError> {
        let mut accounts = self.poll_current_views().await?;
        let mut last_sequences = BTreeMap::<u16, u64>::new();
        for view in accounts.iter().flat_map(|account| &account.lanes).filter(|view| lanes.contains(&view.lane)) {
            if let Some(range) = view.pending_sequences.last() {
                let last_sequence = last_sequences.entry(view.lane).or_default();
                *last_sequence = range.last.max(*last_sequence);
            }
        }
        loop {
            let account = accounts.into_iter().max_by_key(|account| account.height).expect("a node has answered");
            for view in &account.lanes {
                if last_sequences.get(&view.lane).is_some_and(|&sequence| sequence < view.next_sequence) {
                    last_sequences.remove(&view.lane);
                }
            }
            let Some((&lane, &sequence)) = last_sequences.first_key_value() else { return Ok(account) };
            self.wait_for_next_poll(PendingTransferError::NoOutcome { lane, sequence }).await?;
            accounts = self.list_views().await;
            accounts.push(account);
        }
    }

    /// Returns the answers of the reachable nodes, once one of them has reached `min_height`.
    async fn poll_current_views(&self) -> Result<Vec<Account>, PendingTransferError> {
        loop {
            let accounts = self.list_views().await;
            if accounts.iter().any(|account| account.height >= self.min_height) {
                return Ok(accounts);
            }
            self.wait_for_next_poll(PendingTransferError::StalledNodes { min_height: self.min_height }).await?;
        }
    }

    /// Returns the highest `tip_height` of the reachable nodes, once one answers.
    async fn poll_tip_height(&self) -> Result<u64, PendingTransferError> {
        loop {
            let statuses = self.client.list_node_statuses().await.unwrap_or_default();
            if let Some(tip_height) = statuses.iter().map(|status| status.tip_height).max() {
                return Ok(tip_height);
            }
            self.wait_for_next_poll(PendingTransferError::StalledNodes { min_height: self.min_height + 1 }).await?;
        }
    }

    /// A failed request gives no answers instead of an error, so that a wait survives the restart of a node.
    async fn list_views(&self) -> Vec<Account> {
        self.client.list_account_views(&self.sender).await.unwrap_or_default()
    }

    async fn wait_for_next_poll(&self, timeout_error: PendingTransferError) -> Result<(), PendingTransferError> {
        if self.start_time.elapsed() >= self.timeout {
            return Err(timeout_error);
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }
}

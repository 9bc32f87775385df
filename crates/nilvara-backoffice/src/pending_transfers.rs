//! Waits for the pending transactions of an account's wallet lanes, any of which may pay a row of the file.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use nilvara_api::Account;
use nilvara_client::{Client, FIRST_BULK_LANE};
use nilvara_types::PublicKey;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A transaction of `transfer` or an SDK has no outcome yet, and may still pay any row.
#[derive(Debug, thiserror::Error)]
#[error(
    "the timeout has passed, and sequence number {sequence} of the sender's lane {lane}, which may pay a row, has no \
     outcome yet; if a gap blocks that lane, the next transfer in it fills the gap"
)]
pub struct PendingTransferError {
    pub lane: u16,
    pub sequence: u64,
}

/// Returns the account at a height at which every wallet transaction that a reachable node holds now has an outcome.
/// Later transactions do not extend the wait.
pub(crate) async fn wait_for_pending_transfers(
    client: &Client,
    sender: &PublicKey,
    timeout: Duration,
) -> Result<Account> {
    let start_time = Instant::now();
    let mut accounts = client.list_account_views(sender).await?;
    let mut last_sequences = BTreeMap::<u16, u64>::new();
    for view in accounts.iter().flat_map(|account| &account.lanes).filter(|view| view.lane < FIRST_BULK_LANE) {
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
        if start_time.elapsed() >= timeout {
            return Err(PendingTransferError { lane, sequence }.into());
        }
        sleep(POLL_INTERVAL).await;
        // A failed request is repeated until the timeout, so that the wait survives the restart of a node.
        accounts = client.list_account_views(sender).await.unwrap_or_default();
        accounts.push(account);
    }
}

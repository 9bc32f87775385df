//! Waits until an account's history has everything that its owner has sent so far.

use std::{collections::BTreeMap, time::Duration};

use nilvara_api::Account;
use nilvara_types::PublicKey;
use tokio::time::sleep;

use crate::{Client, client::SYNC_POLL_INTERVAL};

impl Client {
    /// Returns the account at a height at which every transaction of `sender` that a reachable node holds now is decided. Later
    /// transactions do not extend the wait. The caller sets a timeout.
    pub async fn wait_for_pending_transactions(&self, sender: &PublicKey, read_height: u64) -> Account {
        // A partitioned node can still finalize the blocks up to its tip. Only a later one proves that the node was connected when
        // the transactions that other nodes had accepted were due.
        sleep(Duration::from_millis(self.genesis().parameters.delay_bound_ms)).await;
        let tip_height = loop {
            match self.list_node_statuses().await {
                Ok(statuses) => break statuses.iter().map(|status| status.tip_height).fold(read_height, u64::max),
                Err(_) => sleep(SYNC_POLL_INTERVAL).await,
            }
        };
        let mut last_sequences = BTreeMap::<u16, u64>::new();
        for view in self.poll_accounts(sender, tip_height + 1).await.iter().flat_map(|account| &account.lanes) {
            if let Some(range) = view.pending_sequences.last() {
                let last_sequence = last_sequences.entry(view.lane).or_default();
                *last_sequence = range.last.max(*last_sequence);
            }
        }
        loop {
            let accounts = self.poll_accounts(sender, tip_height + 1).await;
            let has_pending_batch = accounts.iter().any(|account| {
                account.freshness.withheld_reason.is_none()
                    && account.oldest_pending_checked_height.is_some_and(|height| height <= tip_height)
            });
            let account = accounts.into_iter().max_by_key(|account| account.height).expect("a node has answered");
            let is_consumed = |(&lane, &sequence): (&u16, &u64)| {
                account.lanes.iter().any(|view| view.lane == lane && sequence < view.next_sequence)
            };
            if !has_pending_batch && last_sequences.iter().all(is_consumed) {
                return account;
            }
            sleep(SYNC_POLL_INTERVAL).await;
        }
    }

    /// Returns the answers of the reachable nodes, once one of them has reached `min_height`.
    async fn poll_accounts(&self, address: &PublicKey, min_height: u64) -> Vec<Account> {
        loop {
            let accounts = self.list_account_views(address).await.unwrap_or_default();
            if accounts.iter().any(|account| account.height >= min_height) {
                return accounts;
            }
            sleep(SYNC_POLL_INTERVAL).await;
        }
    }
}

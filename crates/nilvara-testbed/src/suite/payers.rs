//! Accounts that pay with idempotency keys, and whose histories are compared between nodes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use nilvara_api::{ErrorCode, HistoryQuery, PaymentState, Position};
use nilvara_client::{Client, NodeClient, RequestError, WaitOptions, Wallet};
use nilvara_types::{PublicKey, SecretKey};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::harness::{Harness, RECOVERY_TIMEOUT};
use crate::AccountSet;

/// That of `statement`, because a past balance can need every pack.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(900);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Payers {
    clients: Vec<NodeClient>,
    /// The load also sends from the first, and to all.
    keys: Vec<SecretKey>,
    /// Of each payer's payment, by its idempotency key.
    positions: Vec<Vec<Position>>,
}

impl Payers {
    pub fn new(harness: &Harness) -> Result<Self> {
        let set = AccountSet::read(harness.devnet.directory())?;
        let indexes = [0, set.accounts.len() / 2 + 1, set.accounts.len() - 1];
        let keys = indexes.map(|index| set.derive_key(set.accounts[index].index)).into();
        Ok(Self { clients: harness.clients.clone(), keys, positions: Vec::new() })
    }

    pub fn list_addresses(&self) -> Vec<PublicKey> {
        self.keys.iter().map(SecretKey::public_key).collect()
    }

    /// Each payer pays the next one through `node` alone, with the idempotency key `number`.
    async fn pay_once(&self, node: usize, number: usize) -> Result<Vec<Position>> {
        let (addresses, options) = (self.list_addresses(), WaitOptions { timeout: RECOVERY_TIMEOUT, max_risk: None });
        let send_payment = async |(index, key): (usize, &SecretKey)| {
            let client = Client::connect([self.clients[node].url()]).await?;
            let transfer = client.create_transfer(addresses[(index + 1) % addresses.len()], "NIL", "0.01", "")?;
            let outcome = Wallet::new(client, key.clone())
                .send_transfer_once(transfer, &format!("storage-{number}"), options)
                .await?;
            ensure!(outcome.status == PaymentState::Final, "the outcome is {outcome:?}");
            outcome.position.context("a final payment has no position")
        };
        let result = try_join_all(self.keys.iter().enumerate().map(send_payment)).await;
        result.with_context(|| format!("payment {number} fails through node {node}"))
    }

    pub async fn send_payments(&mut self, node: usize) -> Result<()> {
        self.positions.push(self.pay_once(node, self.positions.len()).await?);
        Ok(())
    }

    /// Checks that no earlier key pays again through `node`, and that the histories equal those of `reference_node`. Only the
    /// first `complete_count` payers must have theirs, and the others may get one of `allowed_codes`.
    pub async fn check_node(
        &self,
        node: usize,
        reference_node: usize,
        complete_count: usize,
        allowed_codes: &[ErrorCode],
    ) -> Result<()> {
        for (number, expected) in self.positions.iter().enumerate() {
            let found = self.pay_once(node, number).await?;
            let is_repeated = found.iter().zip(expected).all(|(a, b)| (a.height, a.index) == (b.height, b.index));
            ensure!(is_repeated, "payment {number} is at {found:?} through node {node}, expected {expected:?}");
        }
        let compare_history = async |(index, address): (usize, PublicKey)| {
            let expected = self.read_history(reference_node, &address).await?;
            let found = match self.read_history(node, &address).await {
                Err(error)
                    if error.get_code().is_some_and(|code| allowed_codes.contains(&code))
                        && index >= complete_count =>
                {
                    return Ok(());
                }
                found => found.with_context(|| format!("node {node} lacks the history of payer {index}"))?,
            };
            let difference = found.iter().zip(&expected).find(|(found, expected)| found != expected);
            ensure!(found == expected, "node {node} has another history of payer {index}: {difference:?}");
            Ok(())
        };
        try_join_all(self.list_addresses().into_iter().enumerate().map(compare_history)).await.map(drop)
    }

    /// Returns the events up to the last payment, and the balances at the first and the middle one.
    async fn read_history(&self, node: usize, address: &PublicKey) -> Result<Vec<Value>, RequestError> {
        let heights = Vec::from_iter(self.positions.iter().map(|positions| positions[0].height));
        let client = &self.clients[node].clone().with_request_timeout(HISTORY_TIMEOUT);
        let read_events = async {
            let mut query = HistoryQuery { cursor: None, to_height: heights.last().copied(), limit: None };
            let mut values = Vec::new();
            while query.cursor.is_none_or(|cursor| Some(cursor.height) <= query.to_height) {
                let page = repeat_request(async || client.get_history(address, query.clone()).await).await?;
                values.extend(page.events.iter().map(|event| json!([event.id, event.status, event.transfers])));
                query.cursor = Some(page.next_cursor);
            }
            Ok(values)
        };
        let read_balances = async |index: usize| {
            let balances = repeat_request(async || client.get_balances(address, heights[index]).await).await?.balances;
            Ok(format!("{balances:?} at height {}", heights[index]).into())
        };
        let (events, balances) =
            tokio::try_join!(read_events, try_join_all([0, heights.len() / 2].map(read_balances)))?;
        Ok([events, balances].concat())
    }
}

async fn repeat_request<T>(send_request: impl AsyncFn() -> Result<T, RequestError>) -> Result<T, RequestError> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match send_request().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

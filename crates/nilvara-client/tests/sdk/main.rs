//! The SDK, against servers whose blocks and faults each test controls.

mod exchange;
mod follower;
mod receipt;
mod wallet;

use std::time::Duration;

use nilvara_client::{Client, WaitOptions};
use nilvara_http::test_node::{OPENING_BALANCE, TestNode, derive_address};

const WAIT: WaitOptions = WaitOptions { timeout: Duration::from_secs(120), max_risk: None };

fn create_client(nodes: &[&TestNode]) -> Client {
    Client::new(nodes.iter().map(|node| node.url()), nodes.last().unwrap().genesis().clone()).unwrap()
}

async fn get_balance_change(client: &Client, account_index: u64, code: &str) -> i64 {
    let account = client.get_account(&derive_address(account_index)).await.unwrap();
    account.balances[code] as i64 - OPENING_BALANCE as i64
}

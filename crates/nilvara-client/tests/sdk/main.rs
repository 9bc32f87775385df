//! The SDK, against servers whose blocks and faults each test controls.

mod cancellation;
mod exchange;
mod follower;
mod history;
mod idempotency;
mod journal_interleavings;
mod known_issues;
mod last_final_block;
mod policy_changes;
mod proxy;
mod receipt;
mod repetitions;
mod successor;
mod wallet;
mod wrong_answers;

use std::{ops::Deref, time::Duration};

use nilvara_client::{Client, WaitOptions, Wallet};
use nilvara_http::test_node::{OPENING_BALANCE, TestNode, derive_account_key, derive_address};
use tempfile::TempDir;

const WAIT: WaitOptions = WaitOptions { timeout: Duration::from_secs(120), max_risk: None };

fn create_client(nodes: &[&TestNode]) -> Client {
    Client::new(nodes.iter().map(|node| node.url()), nodes.last().unwrap().genesis().clone()).unwrap()
}

async fn get_balance_change(client: &Client, account_index: u64, code: &str) -> i64 {
    let account = client.get_account(&derive_address(account_index)).await.unwrap();
    account.balances[code] as i64 - OPENING_BALANCE as i64
}

/// A wallet with a journal of its own.
struct TestWallet {
    wallet: Wallet,
    state_directory: TempDir,
}

impl TestWallet {
    async fn open(client: &Client, account_index: u64, state_directory: TempDir) -> Self {
        let wallet = Wallet::open(client.clone(), derive_account_key(account_index), 0).await.unwrap();
        Self { wallet: wallet.with_state_directory(state_directory.path()), state_directory }
    }
}

impl Deref for TestWallet {
    type Target = Wallet;

    fn deref(&self) -> &Wallet {
        &self.wallet
    }
}

async fn open_wallet(client: &Client) -> TestWallet {
    TestWallet::open(client, 0, TempDir::new().unwrap()).await
}

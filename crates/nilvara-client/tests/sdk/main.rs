//! The SDK, against servers whose blocks and faults each test controls.

mod cancellation;
mod exchange;
mod external_signer;
mod fee_changes;
mod follower;
mod freshness;
mod history;
mod instructions;
mod last_final_block;
mod paid_rows;
mod payments;
mod policy_changes;
mod proxy;
mod receipt;
mod stored_transfers;
mod transport;
mod wallet;
mod wrong_answers;

use std::{ops::Deref, time::Duration};

use nilvara_client::{Client, WaitOptions, Wallet};
use nilvara_http::test_node::{
    EPOCH_LENGTH, OPENING_BALANCE, TestNode, create_transfer, derive_account_key, derive_address,
};
use nilvara_types::{Action, Payment, PaymentId, Transaction};
use tempfile::TempDir;
use tokio::sync::mpsc;

const WAIT: WaitOptions = WaitOptions { timeout: Duration::from_secs(120), max_risk: None };

const SHORT_WAIT: WaitOptions = WaitOptions { timeout: Duration::from_millis(300), max_risk: None };

/// A node answers look-ups only once a block is final. That block is the same on all nodes.
fn start_node() -> TestNode {
    let node = TestNode::start();
    node.finalize_mempool();
    node
}

/// Finalizes the first epoch of `archive`, and returns a node that has joined at its end.
fn create_pruned_node(archive: &TestNode) -> TestNode {
    while archive.finalize_mempool().block.height() < EPOCH_LENGTH {}
    let node = TestNode::start();
    node.install_snapshot(archive);
    node
}

/// Like [`create_pruned_node`], but the node's only peer is another such node, which has fetched the payments of account 0.
async fn create_pruned_network(archive: &TestNode) -> [TestNode; 2] {
    let peer = create_pruned_node(archive);
    let node = TestNode::start();
    node.install_snapshot(archive);
    peer.index_peers().add_node(archive, |_| {});
    let client = create_client(&[&peer]).with_failover_timeout(WAIT.timeout);
    client.look_up_payments(&derive_address(0), &[PaymentId([0; 16])], None).await.unwrap();
    node.index_peers().add_node(&peer, |_| {});
    [node, peer]
}

/// Unless `is_admitted`, the node accepts each transaction and loses it.
fn record_submissions(node: &TestNode, is_admitted: bool) -> mpsc::UnboundedReceiver<Transaction> {
    let (sender, receiver) = mpsc::unbounded_channel();
    node.set_submit_hook(move |transaction| {
        let _ = sender.send(transaction.clone());
        (!is_admitted).then_some(Ok(()))
    });
    receiver
}

/// Pays account 1.
fn create_payment(key: &str, amount: u64) -> Payment {
    let id = PaymentId::from_idempotency_key(key).unwrap();
    Payment::new(id, None, Action::Transfer(create_transfer(1, amount)))
}

/// Returns a wallet of account 0, for calls that write no file.
fn create_wallet(nodes: &[&TestNode]) -> Wallet {
    Wallet::new(create_client(nodes), derive_account_key(0))
}

fn create_client(nodes: &[&TestNode]) -> Client {
    Client::new(nodes.iter().map(|node| node.url()), nodes.last().unwrap().genesis().clone()).unwrap()
}

async fn get_balance_change(client: &Client, account_index: u64, code: &str) -> i64 {
    let account = client.get_account(&derive_address(account_index)).await.unwrap();
    account.balances[code] as i64 - OPENING_BALANCE as i64
}

/// A wallet with a state directory of its own.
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

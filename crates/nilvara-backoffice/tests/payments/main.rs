//! Bulk payments and statements, against servers whose blocks each test controls.

mod columns;
mod concurrency;
mod drafts;
mod funds;
mod identity;
mod iso20022;
mod returns;
mod scheduling;
mod statements;
mod truncation;

use std::time::Duration;

use anyhow::Result;
use nilvara_backoffice::{FileOptions, PaymentFile, PaymentRun, RowStatus, RunOptions};
use nilvara_client::{Client, NodeClient, WaitOptions};
use nilvara_http::test_node::*;
use nilvara_types::{Action, Batch, Payment, PaymentId, Transaction, Transfer};

/// Accounts from this index on start without funds.
const RECIPIENT: u64 = 10;
const HEADER: &str = "recipient,asset,amount,reference,idempotency_key\n";

/// A look-up needs a final block.
fn start_node() -> TestNode {
    start_node_at_version(nilvara_types::BLOCK_VERSION)
}

fn start_node_at_version(block_version: u8) -> TestNode {
    let node = TestNode::start();
    node.set_block_version(block_version);
    node.finalize_mempool();
    node
}

/// Returns the secondary id that `pay` of `1e56fed8` gives the first row with `transfer`.
fn compute_ordinal_id(transfer: &Transfer) -> PaymentId {
    let content = (nilvara_backoffice::compute_row_id(transfer), transfer.amount, 0_u32);
    nilvara_types::Hash::compute(nilvara_types::Domain::SecondaryRowId, &content).into()
}

fn create_client(nodes: &[&TestNode]) -> Client {
    Client::new(nodes.iter().map(|node| node.url()), nodes[0].genesis().clone()).unwrap()
}

/// Row `index` pays one dollar to its own recipient.
fn format_rows(indexes: impl IntoIterator<Item = u64>) -> String {
    let format_row = |index| format!("{},USD,1.00,INV-{index}\n", derive_address(RECIPIENT + index));
    indexes.into_iter().map(format_row).collect()
}

/// Returns the payment of row `index`.
fn create_row_transfer(index: u64) -> Transfer {
    Transfer { reference: format!("INV-{index}"), ..create_transfer(RECIPIENT + index, 100) }
}

/// Test nodes do not gossip.
fn create_options() -> RunOptions {
    RunOptions { skips_propagation: true, ..RunOptions::default() }
}

fn create_options_with_timeout(timeout_ms: u64) -> RunOptions {
    RunOptions { wait: WaitOptions { timeout: Duration::from_millis(timeout_ms), max_risk: None }, ..create_options() }
}

/// In `content`, `@` stands for the address of [`RECIPIENT`].
fn read_file(node: &TestNode, content: &str, options: &FileOptions) -> Result<PaymentFile> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, content.replace('@', &derive_address(RECIPIENT).to_string()))?;
    PaymentFile::read(file.path(), options, node.genesis())
}

async fn prepare_file(node: &TestNode, content: &str, options: &FileOptions) -> Result<PaymentRun> {
    let file = read_file(node, content, options)?;
    PaymentRun::prepare(create_client(&[node]), derive_account_key(0), file, create_options()).await
}

async fn prepare_run_with(nodes: &[&TestNode], rows: &str, options: RunOptions) -> Result<PaymentRun> {
    let file = read_file(nodes[0], &format!("{HEADER}{rows}"), &FileOptions::default())?;
    PaymentRun::prepare(create_client(nodes), derive_account_key(0), file, options).await
}

async fn prepare_run(node: &TestNode, rows: &str) -> Result<PaymentRun> {
    prepare_run_with(&[node], rows, create_options()).await
}

#[track_caller]
fn assert_refused(run: Result<PaymentRun>, expected: &str) {
    let error = format!("{:#}", run.err().unwrap_or_else(|| panic!("expected the refusal {expected:?}")));
    assert!(error.contains(expected), "{error}");
}

/// Returns the numbers of rows that are paid, already paid and rejected.
async fn settle_run(node: &TestNode, run: &mut PaymentRun) -> [usize; 3] {
    node.finalize_until(run.settle_rows(|_| {})).await.unwrap();
    [RowStatus::Paid, RowStatus::AlreadyPaid, RowStatus::Rejected].map(|status| run.file().count_rows(status))
}

async fn pay_rows(node: &TestNode, rows: &str) -> [usize; 3] {
    settle_run(node, &mut prepare_run(node, rows).await.unwrap()).await
}

async fn get_dollar_balance(node: &TestNode, index: u64) -> u64 {
    let account = create_client(&[node]).get_account(&derive_address(index)).await.unwrap();
    account.balances.get("USD").copied().unwrap_or_default()
}

async fn assert_paid_once(node: &TestNode, row_count: u64) {
    for index in 0..row_count {
        assert_eq!(get_dollar_balance(node, RECIPIENT + index).await, 100, "row {index}");
    }
}

/// Returns a batch of account 0 that has checked the final height.
async fn create_batch(node: &TestNode, actions: impl IntoIterator<Item = (PaymentId, Action)>) -> Batch {
    let payments = Vec::from_iter(actions.into_iter().map(|(id, action)| Payment::new(id, None, action)));
    Batch {
        sender: derive_address(0),
        fee_payer: None,
        checked_height: create_client(&[node]).get_status().await.unwrap().final_height,
        fee: node.genesis().operation_fee * payments.len() as u64,
        nonce: 0,
        is_atomic: false,
        is_long_lived: false,
        payments,
    }
}

async fn sign_action(node: &TestNode, id: PaymentId, action: Action) -> Transaction {
    create_batch(node, [(id, action)]).await.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

/// Ignores refusals.
async fn submit_transactions(node: &TestNode, transactions: &[Transaction]) {
    if !transactions.is_empty() {
        NodeClient::new(&node.url()).unwrap().submit_transactions(transactions).await.unwrap();
    }
}

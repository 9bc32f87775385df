//! Repeated and concurrent commands, against servers that do not gossip and whose blocks each test controls.

use std::{fs, process::Stdio};

use nilvara_client::NodeClient;
use nilvara_config::write_key_file;
use nilvara_http::test_node::{TestNode, derive_account_key, derive_address};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{CommandOutput, process::build_command, run_command};

pub fn create_key_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for index in 0..2 {
        write_key_file(&directory.path().join(format!("{index}.key")), &derive_account_key(index)).unwrap();
    }
    directory
}

pub async fn run_on_node(directory: &TempDir, node: &TestNode, arguments: &str) -> CommandOutput {
    run_command(directory.path(), &format!("{arguments} --node {} --json", node.url())).await
}

pub async fn run_with_blocks(directory: &TempDir, node: &TestNode, arguments: &str) -> CommandOutput {
    node.finalize_until(run_on_node(directory, node, arguments)).await
}

pub fn format_transfer_arguments() -> String {
    format!("transfer --key 0.key --to {} --amount 1 --asset USD --reference INV-1", derive_address(10))
}

/// Writes `rows.csv` with the payment of [`format_transfer_arguments`].
pub fn write_payment_file(directory: &TempDir) {
    let content = format!("recipient,asset,amount,reference\n{},USD,1,INV-1\n", derive_address(10));
    fs::write(directory.path().join("rows.csv"), content).unwrap();
}

#[tokio::test]
async fn identical_transfers_through_disconnected_nodes_report_one_success() {
    let (directory, nodes) = (create_key_directory(), [TestNode::start(), TestNode::start()]);
    let commands =
        [0, 1].map(|index| format!("{} --lane 0 --transaction-file {index}.json", format_transfer_arguments()));
    for (node, arguments) in nodes.iter().zip(&commands) {
        run_on_node(&directory, node, &format!("{arguments} --no-wait")).await.parse_json(0);
    }
    assert_eq!(run_with_blocks(&directory, &nodes[0], &commands[0]).await.parse_json(0)["status"], "final");
    assert_eq!(run_with_blocks(&directory, &nodes[0], &commands[1]).await.parse_json(1)["reason"], "conflict");
}

#[tokio::test]
async fn transfer_whose_file_a_concurrent_run_has_created_has_an_unknown_outcome() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let arguments = format!("{} --transaction-file 1.json --no-wait", format_transfer_arguments());
    let key_lock = fs::File::open(directory.path().join("0.key")).unwrap();
    key_lock.lock().unwrap();
    let mut command = build_command(directory.path(), &format!("{arguments} --node {}", node.url()));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.next_line().await.unwrap().unwrap().starts_with("Waiting for another command"));

    write_key_file(&directory.path().join("copy.key"), &derive_account_key(0)).unwrap();
    run_on_node(&directory, &node, &arguments.replace("0.key", "copy.key")).await.parse_json(0);
    node.stop_server();
    key_lock.unlock().unwrap();
    assert_eq!(child.wait().await.unwrap().code(), Some(3));
}

#[tokio::test]
async fn repeated_acceptance_that_reaches_no_node_has_an_unknown_outcome() {
    let (directory, node, taker) = (create_key_directory(), TestNode::start(), derive_address(1));
    let arguments = format!("exchange offer --key 0.key --taker {taker} --pay 1 USD --receive 1 EUR --output 1.json");
    run_on_node(&directory, &node, &arguments).await.parse_json(0);
    run_with_blocks(&directory, &node, "exchange accept 1.json --key 1.key").await.parse_json(0);
    assert_eq!(run_on_node(&directory, &node, "exchange accept 1.json --key 0.key").await.exit_code, 1);
    node.stop_server();
    for node in [node, TestNode::start_with("other", Default::default())] {
        assert_eq!(run_on_node(&directory, &node, "exchange accept 1.json --key 1.key").await.exit_code, 3);
    }
}

#[tokio::test]
async fn interrupted_transfer_resumes_and_its_receipt_can_be_fetched_twice() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    let mut command = build_command(directory.path(), &format!("{arguments} --node {}", node.url()));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let mut read_last_word = async || lines.next_line().await.unwrap().unwrap().rsplit(' ').next().unwrap().to_owned();
    let id = read_last_word().await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert_eq!(child.wait().await.unwrap().code(), Some(3));
    assert_eq!(run_on_node(&directory, &node, &format!("{arguments} --no-wait")).await.parse_json(0)["id"], id);
    node.finalize_mempool();
    for _ in 0..2 {
        run_on_node(&directory, &node, &format!("receipt get {id} --output receipt.json")).await.parse_json(0);
    }
    run_on_node(&directory, &node, &format!("receipt get {id} --output 0.key")).await.assert_failure("file exists");
    run_on_node(&directory, &node, &format!("{arguments} --expires-in 0s")).await.assert_failure("positive duration");
}

pub async fn get_recipient_balance(directory: &TempDir, node: &TestNode) -> serde_json::Value {
    run_on_node(directory, node, &format!("balance {}", derive_address(10))).await.parse_json(0)["balances"]["USD"]
        .take()
}

#[tokio::test]
async fn killed_transfer_stays_unresolved_until_a_retry_reports_it() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    let mut command = build_command(directory.path(), &format!("{arguments} --node {}", node.url()));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    while NodeClient::new(&node.url()).unwrap().get_account(&derive_address(0)).await.unwrap().lanes.is_empty() {}
    child.kill().await.unwrap();
    node.finalize_mempool();
    node.stop_server();
    assert_eq!(run_on_node(&directory, &node, &arguments).await.exit_code, 3);
    node.start_server();
    for (option, exit_code) in [("", 4), ("", 4), (" --retry", 0)] {
        let status = run_on_node(&directory, &node, &format!("{arguments}{option}")).await.parse_json(exit_code);
        assert!(line.ends_with(status["id"].as_str().unwrap()));
    }
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    run_with_blocks(&directory, &node, &arguments).await.parse_json(0);
    assert_eq!(get_recipient_balance(&directory, &node).await, "200");
}

#[tokio::test]
async fn idempotency_key_resumes_a_transfer_of_another_machine() {
    let (node, arguments) = (TestNode::start(), format!("{} --idempotency-key order-7", format_transfer_arguments()));
    let run = async |arguments: &str| run_on_node(&create_key_directory(), &node, arguments).await;
    let id = run(&format!("{arguments} --no-wait")).await.parse_json(0)["id"].take();
    for _ in ["pending", "final"] {
        assert_eq!(run(&format!("{arguments} --no-wait --expires-in 5m")).await.parse_json(0)["id"], id);
        let output = run(&arguments.replace("--amount 1", "--amount 2")).await;
        assert!(output.exit_code == 1 && output.stderr.contains("different payment"), "{}", output.stderr);
        node.finalize_mempool();
    }
    node.halt_finality(1);
    assert_eq!(run(&arguments).await.exit_code, 3);
    assert_eq!(run(&format!("status --wait {}", id.as_str().unwrap())).await.parse_json(3)["reason"], "halted");
}

/// Leaves the transaction of a `transfer` with `arguments` in the journal, and sends it only to a node of its own.
async fn abandon_transfer(directory: &tempfile::TempDir, arguments: &str) -> nilvara_types::TransactionId {
    let node = TestNode::start();
    // Each repetition resumes the journal entry, until the node has received it.
    loop {
        assert_eq!(run_on_node(directory, &node, &format!("{arguments} --timeout 1s")).await.exit_code, 3);
        if let Some(transaction) = node.finalize_mempool().payload.first() {
            return *transaction.id();
        }
    }
}

#[tokio::test]
async fn journal_entry_resolves_the_cancellation_of_an_unseen_loser() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let id = abandon_transfer(&directory, &format_transfer_arguments()).await;
    node.finalize_transactions(&[node.sign_transfer(0, 0, nilvara_http::test_node::create_transfer(1, 5))]);
    let mut mistyped_id = id;
    mistyped_id.digest.0[0] ^= 1;
    for (id, exit_code) in [(mistyped_id, 3), (id, 0)] {
        let output = run_on_node(&directory, &node, &format!("cancel {id} --key 0.key")).await;
        assert_eq!(output.exit_code, exit_code, "{}", output.stderr);
    }
}

#[tokio::test]
async fn retry_ignores_an_interrupted_call_with_thousands_separators() {
    use nilvara_client::{Client, Deduplication, WaitOptions, Wallet};

    let (node, transfer) = (TestNode::start(), nilvara_http::test_node::create_transfer(1, 5));
    for (amount, is_identical) in [("5,000.00", false), ("$5", false), ("$0,05", true)] {
        let (directory, listener) =
            (create_key_directory(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_nilvara"));
        command.current_dir(&directory).env("NILVARA_STATE_DIRECTORY", directory.path());
        command.args([
            "transfer",
            "--key=0.key",
            "--asset=USD",
            "--amount",
            amount,
            "--reference",
            &transfer.reference,
        ]);
        command.args([
            format!("--to={}", transfer.recipient),
            format!("--node=http://{}", listener.local_addr().unwrap()),
        ]);
        let mut process = command.kill_on_drop(true).spawn().unwrap();
        let _connection = tokio::select! {
            connection = listener.accept() => connection,
            status = process.wait() => panic!("the command has ended before its first request: {status:?}"),
        };
        process.kill().await.unwrap();

        let client = Client::new([node.url()], node.genesis().clone()).unwrap();
        let wallet = Wallet::open(client, nilvara_http::test_node::derive_account_key(0), 0).await.unwrap();
        let wallet = wallet.with_state_directory(directory.path());
        let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
        let options = WaitOptions { timeout: std::time::Duration::ZERO, max_risk: None };
        running.settle(options, |_| Ok(()), |_| {}).await.unwrap_err();
        let result = wallet.begin_payment(transfer.clone(), Deduplication::Retry);
        assert_eq!(result.is_ok_and(|payment| payment.is_resumed()), !is_identical, "{amount}");
    }
}

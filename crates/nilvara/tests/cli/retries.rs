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

/// A node answers look-ups only once a block is final. That block is the same on all nodes.
pub fn start_node() -> TestNode {
    let node = TestNode::start();
    node.finalize_mempool();
    node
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

#[tokio::test]
async fn identical_transfers_through_disconnected_nodes_report_one_success() {
    let (directory, nodes) = (create_key_directory(), [start_node(), start_node()]);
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
    let (directory, node) = (create_key_directory(), start_node());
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
    let (directory, node, taker) = (create_key_directory(), start_node(), derive_address(1));
    let arguments = format!("exchange offer --key 0.key --taker {taker} --pay 1 USD --receive 1 EUR --output 1.json");
    run_with_blocks(&directory, &node, &arguments).await.parse_json(0);
    run_with_blocks(&directory, &node, "exchange accept 1.json --key 1.key").await.parse_json(0);
    assert_eq!(run_on_node(&directory, &node, "exchange accept 1.json --key 0.key").await.exit_code, 1);
    node.stop_server();
    for node in [node, TestNode::start_with("other", Default::default())] {
        assert_eq!(run_on_node(&directory, &node, "exchange accept 1.json --key 1.key").await.exit_code, 3);
    }
}

#[tokio::test]
async fn interrupted_transfer_resumes_and_its_receipt_can_be_fetched_twice() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    let mut command = build_command(directory.path(), &format!("{arguments} --node {}", node.url()));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let mut read_last_word = async || lines.next_line().await.unwrap().unwrap().rsplit(' ').next().unwrap().to_owned();
    let id = read_last_word().await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert_eq!(child.wait().await.unwrap().code(), Some(3));
    let outcome = run_on_node(&directory, &node, &format!("{arguments} --retry --no-wait")).await.parse_json(0);
    assert_eq!(outcome["payment_id"], id);
    let id = outcome["id"].as_str().unwrap();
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
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    let mut command = build_command(directory.path(), &format!("{arguments} --node {}", node.url()));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let client = NodeClient::new(&node.url()).unwrap();
    while client.get_account(&derive_address(0)).await.unwrap().oldest_pending_checked_height.is_none() {}
    child.kill().await.unwrap();
    node.finalize_mempool();
    node.stop_server();
    assert_eq!(run_on_node(&directory, &node, &arguments).await.exit_code, 3);
    node.start_server();
    let id = line.rsplit(' ').next().unwrap();
    for _ in 0..2 {
        let output = run_on_node(&directory, &node, &arguments).await;
        assert!(output.exit_code == 4 && output.stderr.contains(id), "{}", output.stderr);
    }
    assert_eq!(run_on_node(&directory, &node, &format!("{arguments} --retry")).await.parse_json(0)["payment_id"], id);
    assert_eq!(run_with_blocks(&directory, &node, &format!("{arguments} --retry")).await.exit_code, 4);
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    run_with_blocks(&directory, &node, &arguments).await.parse_json(0);
    assert_eq!(get_recipient_balance(&directory, &node).await, "200");
}

#[tokio::test]
async fn idempotency_key_resumes_a_transfer_of_another_machine() {
    let (node, arguments) = (start_node(), format!("{} --idempotency-key order-7", format_transfer_arguments()));
    let run = async |arguments: &str| run_on_node(&create_key_directory(), &node, arguments).await;
    let id = run(&format!("{arguments} --no-wait")).await.parse_json(0)["id"].take();
    for (options, exit_code, cause) in [(" --timeout 1s", 3, "unknown"), ("", 1, "different payment")] {
        assert_eq!(run(&format!("{arguments} --no-wait --expires-in 5m")).await.parse_json(0)["id"], id);
        let output = run(&arguments.replace("--amount 1", &format!("--amount 2{options}"))).await;
        assert!(output.exit_code == exit_code && output.stderr.contains(cause), "{}", output.stderr);
        node.finalize_mempool();
    }
    node.halt_finality(1);
    assert_eq!(run(&arguments).await.exit_code, 3);
    assert_eq!(run(&format!("status --wait {}", id.as_str().unwrap())).await.parse_json(3)["reason"], "halted");
}

#[tokio::test]
async fn stored_transaction_resolves_the_cancellation_of_an_unseen_loser() {
    for (options, target) in [("--lane 0", None), ("--transaction-file 1.json", Some("--transaction-file 1.json"))] {
        let (directory, node) = (create_key_directory(), start_node());
        let arguments = format!("{} {options} --timeout 1s", format_transfer_arguments());
        let id = run_on_node(&directory, &start_node(), &arguments).await.parse_json(3)["id"].take();
        let id: nilvara_types::TransactionId = serde_json::from_value(id).unwrap();
        node.finalize_transactions(&[node.sign_transfer(0, 0, nilvara_http::test_node::create_transfer(1, 5))]);
        let mut mistyped_id = id;
        mistyped_id.digest.0[0] ^= 1;
        for (target, exit_code) in [(mistyped_id.to_string(), 3), (target.map_or(id.to_string(), Into::into), 0)] {
            let output = run_on_node(&directory, &node, &format!("cancel {target} --key 0.key")).await;
            assert_eq!(output.exit_code, exit_code, "{}", output.stderr);
        }
    }
}

#[tokio::test]
async fn gateway_waits_for_its_first_node_but_not_for_an_invalid_url() {
    let (directory, node) = (create_key_directory(), start_node());
    fs::write(directory.path().join("tokens"), "secret").unwrap();
    let arguments = "gateway --key 0.key --token-file tokens --listen 127.0.0.1:0 --node";
    run_command(directory.path(), &format!("{arguments} ftp://node")).await.assert_failure("invalid node URL");
    node.stop_server();
    let mut command = build_command(directory.path(), &format!("{arguments} {}", node.url()));
    let mut gateway = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log_lines = BufReader::new(gateway.stderr.take().unwrap()).lines();
    while !log_lines.next_line().await.unwrap().expect("the gateway has exited").contains("waiting for a node") {}
    node.start_server();
    let line = BufReader::new(gateway.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert!(line.unwrap().starts_with("Serving the account"));
}

#[tokio::test]
async fn find_and_cancel_work_by_key() {
    let (directory, node) = (create_key_directory(), start_node());
    let run = async |command: &str, key: &str| {
        run_with_blocks(&directory, &node, &format!("{command} --idempotency-key {key}")).await
    };
    let (transfer, find, cancel) = (&format_transfer_arguments(), "find --key 0.key", "cancel --key 0.key");
    assert_eq!(run(find, "a").await.parse_json(0)["status"], "not_found");
    run_on_node(&directory, &node, &format!("{transfer} --idempotency-key a --no-wait")).await.parse_json(0);
    assert_eq!(
        run_on_node(&directory, &node, &format!("{find} --idempotency-key a")).await.parse_json(0)["status"],
        "pending"
    );
    node.finalize_mempool();
    assert_eq!(run(cancel, "a").await.parse_json(1)["is_cancelled"], false);
    assert_eq!(run(cancel, "b").await.parse_json(0)["is_cancelled"], true);
    assert_eq!(run(transfer, "b").await.parse_json(1)["status"], "cancelled");
    assert_eq!(
        run(&format!("{transfer} --deadline 2020-01-01T00:00:00Z"), "c").await.parse_json(1)["status"],
        "expired"
    );
    run(&transfer.replace("--amount 1", "--amount 100000000000000000"), "d").await.parse_json(1);
    for (key, status) in [("a", "final"), ("b", "cancelled"), ("c", "expired"), ("d", "rejected")] {
        assert_eq!(run(find, key).await.parse_json(0)["status"], status);
    }
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    node.update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::InsufficientSigners));
    assert_eq!(run_on_node(&directory, &node, &format!("{find} --idempotency-key e")).await.exit_code, 3);
}

#[tokio::test]
async fn fee_payer_drafts_and_rotations_take_keys() {
    let (directory, node) = (create_key_directory(), start_node());
    let run = async |arguments: &str| run_with_blocks(&directory, &node, arguments).await;
    let transfer = format!("{} --idempotency-key a", format_transfer_arguments());
    let draft = transfer.replace("transfer --key 0.key", &format!("draft transfer --account {}", derive_address(0)));
    run(&format!("{draft} --retention-payer 1.key --output draft.json")).await.parse_json(0);
    run("draft check draft.json").await.parse_json(0);
    run_command(directory.path(), "draft sign draft.json --key 0.key --offline --json").await.parse_json(0);
    let id = run(&format!("{transfer} --fee-payer 1.key")).await.parse_json(0)["id"].take();
    assert_eq!(run("draft submit draft.json").await.parse_json(0)["id"], id);
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    let balance = run("balance --key 0.key").await.parse_json(0)["balances"]["NIL"].take();
    assert_eq!(balance, nilvara_http::test_node::OPENING_BALANCE.to_string());

    for _ in 0..2 {
        run("key rotate --key 0.key --output 2.key --idempotency-key b").await.parse_json(0);
    }
    run("key rotate --key 2.key --output 3.key --idempotency-key b").await.assert_failure("different payment");
}

#[tokio::test]
async fn repeated_offer_settles_once_and_shows_its_withdrawal() {
    let (directory, node, taker) = (create_key_directory(), start_node(), derive_address(1));
    let run = async |arguments: &str| run_with_blocks(&directory, &node, &format!("exchange {arguments}")).await;
    let offer = format!("offer --key 0.key --taker {taker} --pay 1 USD --receive 1 EUR --idempotency-key");
    for (key, file) in [("a", 1), ("a", 1), ("a", 2), ("b", 3)] {
        run(&format!("{offer} {key} --output {file}.json")).await.parse_json(0);
    }
    run("withdraw 3.json --key 0.key").await.parse_json(0);
    let id = run("show 3.json").await.parse_json(0)["offer"]["payment_id"].take();
    let find = format!("find {} --payment-id {}", derive_address(0), id.as_str().unwrap());
    assert_eq!(run_on_node(&directory, &node, &find).await.parse_json(0)["status"], "cancelled");
    for (file, exit_code, status) in [(1, 0, "final"), (2, 1, "rejected"), (3, 1, "cancelled")] {
        assert_eq!(run(&format!("accept {file}.json --key 1.key")).await.parse_json(exit_code)["status"], status);
        assert_eq!(run(&format!("show {file}.json")).await.parse_json(0)["transaction"]["status"], status);
    }
    run(&format!("{offer} a --output 4.json")).await.assert_failure("is final");
}

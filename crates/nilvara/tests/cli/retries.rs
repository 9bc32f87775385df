//! Repeated and concurrent commands, against servers that do not gossip and whose blocks each test controls.

use std::{fs, process::Stdio, time::Duration};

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
async fn pay_sends_nothing_until_a_pending_transfer_has_an_outcome() {
    let (directory, node, recipient) = (create_key_directory(), TestNode::start(), derive_address(10));
    write_payment_file(&directory);
    run_on_node(&directory, &node, &format!("{} --no-wait", format_transfer_arguments())).await.parse_json(0);
    let finalize_empty_blocks = async {
        loop {
            node.finalize_transactions(&[]);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let output = tokio::select! {
        output = run_on_node(&directory, &node, "pay rows.csv --key 0.key --timeout 3s") => output,
        output = finalize_empty_blocks => output,
    };
    assert!(output.exit_code == 3 && output.stderr.contains("has no outcome yet"), "{}", output.stderr);
    let summary = run_with_blocks(&directory, &node, "pay rows.csv --key 0.key").await.parse_json(0);
    let account = run_on_node(&directory, &node, &format!("balance {recipient}")).await.parse_json(0);
    assert_eq!(account["balances"]["USD"], "100");
    assert_eq!(summary["already_paid_count"], 1);
}

#[tokio::test]
async fn pay_sends_nothing_through_a_node_that_lacks_a_final_transfer() {
    let (directory, node, partitioned_node) = (create_key_directory(), TestNode::start(), TestNode::start());
    write_payment_file(&directory);
    run_on_node(&directory, &node, &format!("{} --no-wait", format_transfer_arguments())).await.parse_json(0);
    let block = node.finalize_mempool();
    let output = run_on_node(&directory, &partitioned_node, "pay rows.csv --key 0.key --timeout 500ms").await;
    assert_eq!(output.exit_code, 3, "{}", output.stderr);

    partitioned_node.finalize_block(&block);
    assert_eq!(partitioned_node.finalize_mempool().payload.len(), 0);
    let summary = run_with_blocks(&directory, &partitioned_node, "pay rows.csv --key 0.key").await.parse_json(0);
    assert_eq!(summary["already_paid_count"], 1);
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

#[tokio::test]
async fn pay_and_a_transfer_on_a_partitioned_node_settle_once() {
    for (option, key, exit_code) in [
        ("--transaction-file 1.json", "", 0),
        ("--transaction-file 1.json --lane 7", "", 0),
        ("--transaction-file 1.json", "order-7", 0),
        ("--idempotency-key order-7", "order-7", 0),
        ("--idempotency-key order-7", "", 1),
    ] {
        let (directory, node, partitioned_node) = (create_key_directory(), TestNode::start(), TestNode::start());
        let content =
            format!("recipient,asset,amount,reference,idempotency_key\n{},USD,1,inv-1,{key}\n", derive_address(10));
        fs::write(directory.path().join("rows.csv"), content).unwrap();
        let arguments = format!("{} {option}", format_transfer_arguments());
        run_on_node(&directory, &partitioned_node, &format!("{arguments} --no-wait")).await.parse_json(0);
        assert_eq!(run_with_blocks(&directory, &node, "pay rows.csv --key 0.key").await.parse_json(0)["paid_count"], 1);

        let source = NodeClient::new(&node.url()).unwrap();
        for height in 1..=source.get_status().await.unwrap().final_height {
            partitioned_node.finalize_block(&source.get_executed_block(height).await.unwrap());
        }
        let block = partitioned_node.finalize_mempool();
        assert_eq!(block.payload.len(), block.rejections.0.len());
        let output = run_with_blocks(&directory, &partitioned_node, &arguments).await;
        if exit_code == 0 {
            assert_eq!(output.parse_json(0)["status"], "final");
        } else {
            output.assert_failure("a row of `nilvara pay` has paid");
        }
        assert_eq!(get_recipient_balance(&directory, &partitioned_node).await, "100");
    }
}

#[tokio::test]
async fn pay_refuses_a_row_that_shares_only_its_key_or_only_its_reference() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    run_with_blocks(&directory, &node, &format!("{} --idempotency-key a", format_transfer_arguments()))
        .await
        .parse_json(0);
    let run_pay = async |cells: &str| {
        let content =
            format!("recipient,asset,amount,reference,idempotency_key\n{},USD,1,{cells}\n", derive_address(10));
        fs::write(directory.path().join("rows.csv"), content).unwrap();
        run_on_node(&directory, &node, "pay rows.csv --key 0.key --dry-run").await
    };
    assert_eq!(run_pay("INV-1,a").await.parse_json(0)["already_paid_count"], 1);
    run_pay("INV-2,a").await.assert_failure("different payment");
    run_pay("INV-1,b").await.assert_failure("without this key");
}

#[tokio::test]
async fn running_pay_reports_a_cancelled_row_and_leaves_it_unpaid() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    write_payment_file(&directory);
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    // The node loses the row's first transaction, and would accept a second.
    node.set_submit_hook(move |transaction| {
        let is_lost = transaction.body().sequence == 0 && !transaction.body().is_cancellation();
        (is_lost && sender.send(*transaction.id()).is_ok()).then_some(Ok(()))
    });
    let cancel_row = async {
        run_on_node(&directory, &node, &format!("cancel {} --key 0.key", receiver.recv().await.unwrap())).await
    };
    let commands = async { tokio::join!(run_on_node(&directory, &node, "pay rows.csv --key 0.key"), cancel_row) };
    let (payment, cancellation) = node.finalize_until(commands).await;
    assert_eq!(cancellation.parse_json(0)["is_cancelled"], true);
    assert_eq!(payment.parse_json(1)["cancelled_count"], 1);
    assert_eq!(get_recipient_balance(&directory, &node).await, "0");

    fs::write(directory.path().join("copy.csv"), fs::read(directory.path().join("rows.csv")).unwrap()).unwrap();
    let arguments = format!("pay copy.csv --key 0.key --from-height {}", node.finalize_mempool().block.height());
    assert_eq!(run_with_blocks(&directory, &node, &arguments).await.parse_json(1)["cancelled_count"], 1);

    // The copy is newer than the cancellation, and has a further row in the same lane.
    let (recipient, reference) = (derive_address(10), crate::unknown_outcomes::find_colliding_reference());
    let content = format!("recipient,asset,amount,reference\n{recipient},USD,2,{reference}\n{recipient},USD,1,inv-1\n");
    fs::write(directory.path().join("copy.csv"), content).unwrap();
    for _ in 0..2 {
        let summary = run_with_blocks(&directory, &node, "pay copy.csv --key 0.key").await.parse_json(1);
        assert_eq!(summary["cancelled_count"], 1);
        assert_eq!(get_recipient_balance(&directory, &node).await, "200");
    }
    run_with_blocks(&directory, &node, "pay copy.csv --key 0.key --ignore-cancellations").await.parse_json(0);
    assert_eq!(get_recipient_balance(&directory, &node).await, "300");
    let records = fs::read_dir(directory.path().join(format!("rows-v1/{}", derive_address(0)))).unwrap();
    assert_eq!(records.count(), 1, "only the cancelled round keeps its record");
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
async fn journal_entry_reveals_a_mistyped_id_and_the_row_that_has_paid_it() {
    let (directory, recipient) = (create_key_directory(), derive_address(10));
    let arguments = format!("transfer --key 0.key --to {recipient} --asset USD --amount 1 --reference a");
    let id = abandon_transfer(&directory, &arguments).await;
    for key in ["", "order-1"] {
        let node = TestNode::start();
        let content = format!("recipient,asset,amount,reference,idempotency_key\n{recipient},USD,1,a,{key}\n");
        fs::write(directory.path().join("rows.csv"), content).unwrap();
        run_with_blocks(&directory, &node, "pay rows.csv --key 0.key").await.parse_json(0);
        for (id, cause) in
            [(nilvara_types::TransactionId { sequence: 1, ..id }, "mistyped"), (id, "may be another attempt")]
        {
            let output = run_with_blocks(&directory, &node, &format!("cancel {id} --key 0.key")).await;
            assert!(output.exit_code == 3 && output.stderr.contains(cause), "{}", output.stderr);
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

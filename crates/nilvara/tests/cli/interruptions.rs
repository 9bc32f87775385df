//! Commands that are blocked, killed or overtaken by other commands.

use std::{fs, process::Stdio, time::Duration};

use nilvara_api::TransactionStatus;
use nilvara_client::{Client, WaitOptions};
use nilvara_config::{read_key_file, write_key_file};
use nilvara_http::test_node::{TestNode, derive_account_key, derive_address};
use nilvara_types::SigningPolicy;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStderr},
    time::timeout,
};

use crate::{
    process::build_command,
    retries::{
        create_key_directory, format_transfer_arguments, get_recipient_balance, run_on_node, run_with_blocks,
        write_payment_file,
    },
};

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns once the command has written a line with `prefix` to standard error.
async fn start_transfer(
    directory: &TempDir,
    node: &TestNode,
    options: &str,
    prefix: &str,
) -> (Child, Lines<BufReader<ChildStderr>>) {
    let arguments = format!("{}{options} --node {}", format_transfer_arguments(), node.url());
    let mut command = build_command(directory.path(), &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.next_line().await.unwrap().unwrap().starts_with(prefix));
    (child, lines)
}

fn lock_key_file(directory: &TempDir) -> fs::File {
    let file = fs::File::open(directory.path().join("0.key")).unwrap();
    file.lock().unwrap();
    file
}

#[tokio::test]
async fn payment_whose_report_fails_stays_in_the_journal() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    run_on_node(&directory, &node, &format!("{arguments} --timeout 0s")).await.parse_json(3);
    let (mut child, lines) = start_transfer(&directory, &node, " --retry", "Sending").await;
    drop(lines);
    // A process that another test is starting can keep the pipe open, so that the report succeeds.
    if !node.finalize_until(child.wait()).await.unwrap().success() {
        run_with_blocks(&directory, &node, &format!("{arguments} --retry")).await.parse_json(0);
    }
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
}

#[tokio::test]
async fn lock_of_lane_0_blocks_only_that_lane_and_only_until_the_timeout() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    write_payment_file(&directory);
    let _lock = lock_key_file(&directory);
    for (command, exit_code) in [
        (format!("{arguments} --timeout 1s"), 1),
        (format!("{arguments} --lane 1"), 0),
        (format!("{arguments} --idempotency-key a"), 0),
        ("pay rows.csv --key 0.key".into(), 0),
    ] {
        let output = timeout(TEST_TIMEOUT, run_with_blocks(&directory, &node, &command)).await.expect(&command);
        assert_eq!(output.exit_code, exit_code, "{command}: {}", output.stderr);
    }
}

#[tokio::test]
async fn retry_finds_a_transfer_that_has_not_signed_yet_even_after_its_end() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let retry = format!("{} --retry", format_transfer_arguments().replace("0.key", "copy.key"));
    write_key_file(&directory.path().join("copy.key"), &derive_account_key(0)).unwrap();
    let lock = lock_key_file(&directory);
    let (mut child, _lines) = start_transfer(&directory, &node, "", "Waiting").await;
    assert_eq!(run_with_blocks(&directory, &node, &retry).await.exit_code, 3);
    lock.unlock().unwrap();
    assert!(node.finalize_until(child.wait()).await.unwrap().success());
    run_with_blocks(&directory, &node, &retry).await.parse_json(0);
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
}

#[tokio::test]
async fn retry_after_a_crash_before_signing_does_not_claim_an_identical_running_payment() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    let lock = lock_key_file(&directory);
    start_transfer(&directory, &node, "", "Waiting").await.0.kill().await.unwrap();
    lock.unlock().unwrap();
    let (mut running, _lines) = start_transfer(&directory, &node, " --lane 1", "Sending").await;
    run_on_node(&directory, &node, &format!("{arguments} --retry --no-wait")).await.parse_json(4);
    run_on_node(&directory, &node, &format!("{arguments} --no-wait")).await.parse_json(0);
    node.finalize_until(running.wait()).await.unwrap();
    assert_eq!(get_recipient_balance(&directory, &node).await, "200");
}

#[tokio::test]
async fn retry_after_a_crash_before_signing_does_not_claim_a_payment_that_another_call_has_reported() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let (lock, retry) = (lock_key_file(&directory), format!("{} --retry --lane 1", format_transfer_arguments()));
    start_transfer(&directory, &node, "", "Waiting").await.0.kill().await.unwrap();
    let (mut running, _lines) = start_transfer(&directory, &node, "", "Waiting").await;
    assert_eq!(run_with_blocks(&directory, &node, &retry).await.exit_code, 3);
    lock.unlock().unwrap();
    node.finalize_until(running.wait()).await.unwrap();
    run_with_blocks(&directory, &node, &retry).await.parse_json(4);
}

#[tokio::test]
async fn retry_that_reaches_no_node_keeps_the_entry_of_the_running_transfer() {
    let (directory, node, stopped_node) = (create_key_directory(), TestNode::start(), TestNode::start());
    let retry = format!("{} --retry", format_transfer_arguments().replace("--amount 1", "--amount 1.00"));
    stopped_node.stop_server();
    let (mut running, _lines) = start_transfer(&directory, &node, "", "Sending").await;
    assert_eq!(run_on_node(&directory, &stopped_node, &retry).await.exit_code, 3);
    assert!(node.finalize_until(running.wait()).await.unwrap().success());
    for expected in ["100", "200"] {
        run_with_blocks(&directory, &node, &retry).await.parse_json(0);
        assert_eq!(get_recipient_balance(&directory, &node).await, expected);
    }
}

#[tokio::test]
async fn payment_whose_outcome_cannot_be_written_stays_in_the_journal() {
    for options in ["", " --no-wait"] {
        let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
        let mut command = build_command(directory.path(), &format!("{arguments}{options} --node {}", node.url()));
        command.stdout(fs::File::options().write(true).open("/dev/full").unwrap());
        assert_eq!(node.finalize_until(command.status()).await.unwrap().code(), Some(3));
        run_with_blocks(&directory, &node, &format!("{arguments} --retry")).await.parse_json(0);
        assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    }
}

#[tokio::test]
async fn transaction_file_needs_no_state_directory_in_any_lane() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    fs::write(directory.path().join("payments-v1"), "").unwrap();
    run_with_blocks(&directory, &node, &format!("{arguments} --transaction-file 1.json --lane 1")).await.parse_json(0);
}

#[tokio::test]
async fn retry_names_the_transaction_file_of_the_first_release() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    let status =
        run_with_blocks(&directory, &node, &format!("{arguments} --transaction-file 1.json")).await.parse_json(0);
    let status: TransactionStatus = serde_json::from_value(status).unwrap();
    let name = format!("transaction-{:.16}.json", status.id.digest.to_string());
    fs::rename(directory.path().join("1.json"), directory.path().join(&name)).unwrap();
    let successor =
        TestNode::start_with(&node.genesis().format_successor_name(&Default::default()), Default::default());
    for node in [&node, &successor] {
        let output = run_with_blocks(&directory, node, &format!("{arguments} --retry")).await;
        assert!(output.exit_code == 4 && output.stderr.contains(&name), "{}", output.stderr);
    }
    let output = run_with_blocks(&directory, &successor, &format!("{arguments} --transaction-file {name}")).await;
    assert!(output.exit_code == 3 && output.stderr.contains("has replaced another"), "{}", output.stderr);
}

#[tokio::test]
async fn transfers_of_one_machine_through_different_nodes_take_distinct_sequence_numbers() {
    let (directory, nodes) = (create_key_directory(), [(); 2].map(|()| TestNode::start()));
    let arguments = format!("{} --no-wait", format_transfer_arguments());
    run_on_node(&directory, &nodes[0], &arguments).await.parse_json(0);
    let propagate_transfer = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        nodes[1].finalize_block(&nodes[0].finalize_mempool());
    };
    tokio::join!(run_on_node(&directory, &nodes[1], &arguments), propagate_transfer).0.parse_json(0);
    nodes[1].finalize_mempool();
    assert_eq!(get_recipient_balance(&directory, &nodes[1]).await, "200");
}

#[tokio::test]
async fn transfer_that_reaches_no_node_is_unpaid_beside_an_identical_running_one() {
    let (directory, node, stopped_node) = (create_key_directory(), TestNode::start(), TestNode::start());
    stopped_node.stop_server();
    let _running = start_transfer(&directory, &node, "", "Sending").await;
    assert_eq!(run_on_node(&directory, &stopped_node, &format_transfer_arguments()).await.exit_code, 1);
}

#[tokio::test]
async fn concurrent_rotations_replace_both_keys() {
    let (directory, node, address) = (create_key_directory(), TestNode::start(), derive_address(0));
    let client = Client::new([node.url()], node.genesis().clone()).unwrap();
    write_key_file(&directory.path().join("b.key"), &derive_account_key(1).with_address(address)).unwrap();
    let policy = SigningPolicy::new(1, vec![address, derive_address(1)]).unwrap();
    let outcome = node.finalize_until(client.set_policy(&derive_account_key(0), policy, WaitOptions::default())).await;
    assert_eq!(outcome.unwrap().reason, None);

    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    node.set_submit_hook(move |transaction| sender.send(*transaction.id()).err().and(None));
    let rotate_key = async |name| {
        run_on_node(&directory, &node, &format!("key rotate --key {name}.key --output {name}-2.key"))
            .await
            .parse_json(0)
    };
    let finalize_after_both = async {
        let first_id = receiver.recv().await;
        while receiver.recv().await == first_id {}
        node.finalize_until(std::future::pending::<()>()).await
    };
    tokio::select! {
        _ = async { tokio::join!(rotate_key("0"), rotate_key("b")) } => {}
        () = finalize_after_both => {}
    }
    let keys = client.get_account(&address).await.unwrap().signing_policy.keys;
    for name in ["0-2.key", "b-2.key"] {
        assert!(keys.contains(&read_key_file(&directory.path().join(name)).unwrap().public_key()), "{name}");
    }
}

//! Commands that are blocked, killed or overtaken by other commands.

use std::{fs, process::Stdio, time::Duration};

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
        start_node,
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
async fn payment_whose_report_fails_stays_stored() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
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
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    let _lock = lock_key_file(&directory);
    for (command, exit_code) in [
        (format!("{arguments} --lane 0 --timeout 1s"), 1),
        (format!("{arguments} --lane 1"), 0),
        (format!("{arguments} --idempotency-key a"), 0),
        (arguments.clone(), 0),
    ] {
        let output = timeout(TEST_TIMEOUT, run_with_blocks(&directory, &node, &command)).await.expect(&command);
        assert_eq!(output.exit_code, exit_code, "{command}: {}", output.stderr);
    }
}

#[tokio::test]
async fn payment_whose_outcome_cannot_be_written_stays_stored() {
    for options in ["", " --no-wait"] {
        let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
        let mut command = build_command(directory.path(), &format!("{arguments}{options} --node {}", node.url()));
        command.stdout(fs::File::options().write(true).open("/dev/full").unwrap());
        assert_eq!(node.finalize_until(command.status()).await.unwrap().code(), Some(3));
        run_with_blocks(&directory, &node, &format!("{arguments} --retry")).await.parse_json(0);
        assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    }
}

#[tokio::test]
async fn transaction_file_needs_no_state_directory_in_any_lane() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    fs::write(directory.path().join("payments-v1"), "").unwrap();
    run_with_blocks(&directory, &node, &format!("{arguments} --transaction-file 1.json --lane 1")).await.parse_json(0);
}

#[tokio::test]
async fn transfers_of_one_machine_through_different_nodes_take_distinct_sequence_numbers() {
    let (directory, nodes) = (create_key_directory(), [(); 2].map(|()| start_node()));
    let arguments = format!("{} --lane 0 --no-wait", format_transfer_arguments());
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
    let (directory, node, stopped_node) = (create_key_directory(), start_node(), start_node());
    stopped_node.stop_server();
    let _running = start_transfer(&directory, &node, "", "Sending").await;
    assert_eq!(run_on_node(&directory, &stopped_node, &format_transfer_arguments()).await.exit_code, 1);
}

#[tokio::test]
async fn concurrent_rotations_replace_both_keys() {
    let (directory, node, address) = (create_key_directory(), start_node(), derive_address(0));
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

#[tokio::test]
async fn retry_pays_nothing_beside_a_run_that_waits_runs_or_has_reported() {
    let (directory, node) = (create_key_directory(), start_node());
    let check_retry = async || {
        assert_eq!(
            run_on_node(&directory, &node, &format!("{} --retry", format_transfer_arguments())).await.exit_code,
            4
        );
    };
    let lock = lock_key_file(&directory);
    start_transfer(&directory, &node, " --lane 0", "Waiting").await.0.kill().await.unwrap();
    let (mut waiting, _lines) = start_transfer(&directory, &node, " --lane 0", "Waiting").await;
    check_retry().await;
    let (mut running, _lines) = start_transfer(&directory, &node, "", "Sending").await;
    check_retry().await;
    lock.unlock().unwrap();
    for child in [&mut waiting, &mut running] {
        assert!(node.finalize_until(child.wait()).await.unwrap().success());
    }
    check_retry().await;
    assert_eq!(get_recipient_balance(&directory, &node).await, "200");
}

#[tokio::test]
async fn killed_transfer_in_a_lane_is_resumed_by_its_transaction_id() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    start_transfer(&directory, &node, " --lane 3", "Sending transaction").await.0.kill().await.unwrap();
    for (options, exit_code) in [("", 4), (" --lane 3", 4), (" --lane 3 --retry", 0), (" --retry", 4)] {
        assert_eq!(run_with_blocks(&directory, &node, &format!("{arguments}{options}")).await.exit_code, exit_code);
    }
    assert_eq!(get_recipient_balance(&directory, &node).await, "100");
}

//! This build continues from the files of a released build. `tests/releases/create_fixture.sh` creates the archive.

use std::{
    fs,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use nilvara_api::Reason;
use nilvara_client::NodeClient;
use nilvara_config::{NodeConfig, read_genesis, read_key_file};
use nilvara_testbed::Manifest;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::{process::build_command, run_command};

const TEST_TIMEOUT: Duration = Duration::from_secs(240);
const KEY_OPTION: &str = "--key devnet/account-keys/0.key";
const DEVNET_COMMAND: &str = "devnet --nodes 4 --account-count 4 --data-directory devnet --parameter epoch_length=16 \
                              --parameter snapshot_interval=12";

/// Starts one of the archive's nodes on free ports, with `change` applied. Returns the process, the URL of its API and its
/// peer address.
async fn start_node(
    directory: &Path,
    index: usize,
    peer_address: Option<&String>,
    change: impl FnOnce(&mut NodeConfig),
) -> (Child, String, String) {
    let mut config = NodeConfig::read(&directory.join(format!("devnet/nodes/{index}/node.toml"))).unwrap();
    config.api.listen_address.set_port(0);
    config.network.listen_address.set_port(0);
    config.network.advertised_address = None;
    config.network.bootstrap_addresses = Vec::from_iter(peer_address.cloned());
    change(&mut config);
    config.write(&directory.join("node.toml")).unwrap();
    let mut command = build_command(directory, "node --config node.toml");
    let mut process = command.env("NILVARA_LOG_LEVEL", "info").stderr(Stdio::piped()).spawn().unwrap();
    let (mut reader, mut log) = (BufReader::new(process.stderr.take().unwrap()), String::new());
    loop {
        assert!(reader.read_line(&mut log).await.unwrap() > 0, "the node has exited: {log}");
        let find_field = |prefix| log.split_whitespace().find_map(|field| field.strip_prefix(prefix));
        if let Some((address, peer_address)) = find_field("api=").zip(find_field("peers=")) {
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
            return (process, format!("http://{address}"), peer_address.to_owned());
        }
    }
}

/// Omits the column `risk`, which later votes lower only in a running node's memory.
fn read_statement(path: &Path) -> Vec<Vec<String>> {
    let parse_row = |line: &str| {
        let mut cells: Vec<_> = line.split(',').map(str::to_owned).collect();
        cells.remove(cells.len() - 2);
        cells
    };
    fs::read_to_string(path).unwrap().lines().map(parse_row).collect()
}

async fn extract_archive() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/9b2e6f3.tar.xz");
    assert!(Command::new("tar").args(["-xJf", archive]).current_dir(&directory).status().await.unwrap().success());
    directory
}

/// Waits until the node at `url` finalizes a block above `height`, and returns its final height.
async fn wait_for_finality(url: &str, height: u64) -> u64 {
    let node = NodeClient::new(url).unwrap();
    loop {
        match node.get_status().await {
            Ok(status) if status.withheld_reason.is_none() && status.final_height > height => {
                return status.final_height;
            }
            _ => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

fn read_last_outcome(directory: &Path) -> Value {
    fs::read_to_string(directory.join("last-outcome.json")).unwrap().parse().unwrap()
}

async fn check_upgrade(directory: &Path) {
    let verify_receipt = async |file: &str, anchor: &str| {
        run_command(directory, &format!("receipt verify {file} {anchor} --json")).await.parse_json(0)
    };
    let receipt = verify_receipt("receipt.json", "--genesis devnet/genesis.json").await;
    assert_eq!(verify_receipt("receipt.json", "--checkpoint checkpoint.json").await, receipt);

    // The quorum needs node 3, which is an epoch behind. Node 1 restarts while it waits for one.
    let (_node_3, url, peer_address) = start_node(directory, 3, None, |_| ()).await;
    let node = NodeClient::new(&url).unwrap();
    let first_epoch = node.get_status().await.unwrap().final_height / 16;
    let (mut process, waiting_url, _) = start_node(directory, 1, Some(&peer_address), |_| ()).await;
    let status = NodeClient::new(&waiting_url).unwrap().get_status().await.unwrap();
    assert!(status.withheld_reason.is_some() && status.final_height / 16 > first_epoch);
    while node.get_status().await.unwrap().tip_height < status.final_height {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    process.kill().await.unwrap();
    let (mut node_1, ..) = start_node(directory, 1, Some(&peer_address), |_| ()).await;
    let _node_2 = start_node(directory, 2, Some(&peer_address), |_| ()).await;
    let final_height = wait_for_finality(&url, status.final_height + 1).await;
    // Node 0 has missed the agreement, and all later finality needs its signatures.
    let (_node_0, late_url, _) = start_node(directory, 0, Some(&peer_address), |_| ()).await;
    wait_for_finality(&late_url, final_height).await;
    node_1.kill().await.unwrap();

    let run_on_node = async |arguments: &str| {
        let output = run_command(directory, &format!("{arguments} --node {url}")).await;
        assert_eq!(output.exit_code, 0, "{arguments}: {}", output.stderr);
        output
    };
    let fetch_json = async |arguments: &str| run_on_node(&format!("{arguments} --json")).await.parse_json(0);
    let recipient = read_key_file(&directory.join("devnet/account-keys/1.key")).unwrap().public_key();
    let parse_balance = |account: Value| account["balances"]["USD"].as_str().unwrap().parse::<u64>().unwrap();
    let unused_account = fetch_json("balance --key devnet/account-keys/2.key").await;

    let transfer = format!("transfer {KEY_OPTION} --to {recipient} --amount 5 --asset USD");
    let id = receipt["transaction_id"].as_str().unwrap();
    let outcome = fetch_json(&format!("{transfer} --transaction-file final.json")).await;
    assert_eq!([&outcome["id"], &outcome["position"]["height"]], [&receipt["transaction_id"], &receipt["height"]]);
    let last_outcome = fetch_json(&format!("{transfer} --transaction-file last.json")).await;
    assert_eq!(last_outcome["position"], read_last_outcome(directory)["position"]);
    run_on_node(&format!("receipt get {id} --output new-receipt.json")).await;
    assert_eq!(verify_receipt("new-receipt.json", "--checkpoint checkpoint.json").await, receipt);

    let outcome = fetch_json(&format!("{transfer} --transaction-file pending.json")).await;
    run_on_node(&format!("receipt get {} --output later-receipt.json", outcome["id"].as_str().unwrap())).await;
    assert_eq!(
        verify_receipt("later-receipt.json", "--checkpoint checkpoint.json").await["transaction_id"],
        outcome["id"]
    );
    let payment_run = format!("pay payments.csv {KEY_OPTION}");
    let acceptance = "exchange accept offer.json --key devnet/account-keys/1.key";
    let (summary, ..) = tokio::join!(fetch_json(&payment_run), run_on_node(&transfer), run_on_node(acceptance));
    assert!(summary["already_paid_count"] == 2 && summary["paid_count"] == 1, "{summary}");
    // Four transfers, three rows and the exchange, on top of the opening balance that all accounts share.
    let expected_balance = parse_balance(unused_account) + 4 * 500 + (100 + 200 + 400) + 1_000;
    assert_eq!(parse_balance(fetch_json(&format!("balance {recipient}")).await), expected_balance);

    let expected_rows = read_statement(&directory.join("statement.csv"));
    let last_height = &expected_rows.last().unwrap()[0];
    run_on_node(&format!("statement {KEY_OPTION} --to-height {last_height} --output new-statement.csv")).await;
    assert_eq!(read_statement(&directory.join("new-statement.csv")), expected_rows);

    // Empty nodes cross the upgrade, by a replay from the genesis block and from a snapshot.
    let final_height = node.get_status().await.unwrap().final_height;
    for replay_history in [true, false] {
        let (_follower, url, _) = start_node(directory, 0, Some(&peer_address), |config| {
            config.data_directory = directory.join(format!("replay-{replay_history}"));
            config.key_file = directory.join(format!("devnet/account-keys/{}.key", 2 + u8::from(replay_history)));
            (config.hash_rate, config.storage.replay_history) = (0.0, replay_history);
        })
        .await;
        wait_for_finality(&url, final_height).await;
        let follower = NodeClient::new(&url).unwrap();
        while follower.get_status().await.unwrap().first_stored_height > 1 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test]
async fn the_network_and_the_broker_files_of_release_9b2e6f3_continue() {
    tokio::time::timeout(TEST_TIMEOUT, check_upgrade(extract_archive().await.path())).await.unwrap();
}

#[tokio::test]
async fn backups_from_before_the_upgrade_do_not_start_a_second_history() {
    let (directory, backup) = (extract_archive().await, extract_archive().await);
    let start_quorum = async |data_root: &Path| {
        let mut nodes: Vec<(Child, String, String)> = Vec::new();
        for index in 0..3 {
            let peer_address = nodes.first().map(|node| node.2.clone());
            let data_directory = data_root.join(format!("devnet/nodes/{index}/data"));
            let set_directory = |config: &mut NodeConfig| config.data_directory = data_directory;
            nodes.push(start_node(directory.path(), index, peer_address.as_ref(), set_directory).await);
        }
        nodes
    };
    let mut nodes = start_quorum(directory.path()).await;
    let old_height = NodeClient::new(&nodes[0].1).unwrap().get_status().await.unwrap().final_height;
    let start_time = Instant::now();
    for (_, url, _) in &nodes {
        tokio::time::timeout(TEST_TIMEOUT, wait_for_finality(url, old_height + 32)).await.unwrap();
    }
    let upgrade_duration = start_time.elapsed();
    for (process, ..) in &mut nodes {
        process.kill().await.unwrap();
    }

    let nodes = start_quorum(backup.path()).await;
    tokio::time::sleep(upgrade_duration).await;
    for (_, url, _) in &nodes {
        let status = NodeClient::new(url).unwrap().get_status().await.unwrap();
        assert_eq!((status.withheld_reason, status.is_signing), (Some(Reason::Syncing), false));
    }
}

#[tokio::test]
async fn a_devnet_of_release_9b2e6f3_resumes_with_its_command() {
    let directory = extract_archive().await;
    run_command(directory.path(), &DEVNET_COMMAND.replace("16", "17")).await.assert_failure("--parameter");
    let mut process = build_command(directory.path(), DEVNET_COMMAND).spawn().unwrap();
    let height = read_last_outcome(directory.path())["position"]["height"].as_u64().unwrap();
    let wait_for_nodes = async {
        while Manifest::read(&directory.path().join("devnet")).is_err() {
            assert_eq!(process.try_wait().unwrap(), None);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for node in Manifest::read(&directory.path().join("devnet")).unwrap().nodes {
            wait_for_finality(&node.api_url, height + 16).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, wait_for_nodes).await;
    Command::new("sh").args(["-c", &format!("kill {}", process.id().unwrap())]).status().await.unwrap();
    assert!(process.wait().await.unwrap().success() && result.is_ok());
}

#[tokio::test]
async fn survivors_that_cannot_upgrade_found_a_successor() {
    let directory = extract_archive().await;
    let run = async |arguments: &str| {
        run_command(directory.path(), &format!("successor {arguments} --json")).await.parse_json(0)
    };
    for index in [0, 3] {
        run(&format!("retire --config devnet/nodes/{index}/node.toml --output {index}.report")).await;
    }
    let successor = run("create --config devnet/nodes/0/node.toml --output-directory next 0.report 3.report").await;
    assert!(successor["last_height"].as_u64() > read_last_outcome(directory.path())["position"]["height"].as_u64());
    assert_eq!(read_genesis(&directory.path().join("next/genesis.json")).unwrap().version1_parameters, None);
}

//! This build continues from the files of a released build. `tests/releases/create_fixture.sh` creates each archive.

use std::{fs, path::Path, process::Stdio, time::Duration};

use nilvara_client::NodeClient;
use nilvara_config::{NodeConfig, read_key_file};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::{process::build_command, run_command};

const TEST_TIMEOUT: Duration = Duration::from_secs(240);
const KEY_OPTION: &str = "--key devnet/account-keys/0.key";

/// Starts the archive's node on free ports, with `change` applied. Returns the process, the URL of its API and its peer
/// address.
async fn start_node(directory: &Path, change: impl FnOnce(&mut NodeConfig)) -> (Child, String, String) {
    let mut config = NodeConfig::read(&directory.join("devnet/nodes/0/node.toml")).unwrap();
    config.api.listen_address.set_port(0);
    config.network.listen_address.set_port(0);
    config.network.advertised_address = None;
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

async fn check_archive(directory: &Path, archive_name: &str) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases").join(archive_name);
    assert!(Command::new("tar").arg("-xzf").arg(archive).current_dir(directory).status().await.unwrap().success());
    let verify_receipt = async |file: &str, anchor: &str| {
        run_command(directory, &format!("receipt verify {file} {anchor} --json")).await.parse_json(0)
    };
    let receipt = verify_receipt("receipt.json", "--genesis devnet/genesis.json").await;
    assert_eq!(verify_receipt("receipt.json", "--checkpoint checkpoint.json").await, receipt);

    let (_process, url, peer_address) = start_node(directory, |_| ()).await;
    let node = NodeClient::new(&url).unwrap();
    while node.get_status().await.unwrap().withheld_reason.is_some() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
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
    run_on_node(&format!("receipt get {id} --output new-receipt.json")).await;
    assert_eq!(verify_receipt("new-receipt.json", "--checkpoint checkpoint.json").await, receipt);

    run_on_node(&format!("{transfer} --transaction-file pending.json")).await;
    let payment_run = format!("pay payments.csv {KEY_OPTION}");
    let acceptance = "exchange accept offer.json --key devnet/account-keys/1.key";
    let (summary, ..) = tokio::join!(fetch_json(&payment_run), run_on_node(&transfer), run_on_node(acceptance));
    assert!(summary["already_paid_count"] == 2 && summary["paid_count"] == 1, "{summary}");
    // Three transfers, three rows and the exchange, on top of the opening balance that all accounts share.
    let expected_balance = parse_balance(unused_account) + 3 * 500 + (100 + 200 + 400) + 1_000;
    assert_eq!(parse_balance(fetch_json(&format!("balance {recipient}")).await), expected_balance);

    let expected_rows = read_statement(&directory.join("statement.csv"));
    let last_height = &expected_rows.last().unwrap()[0];
    run_on_node(&format!("statement {KEY_OPTION} --to-height {last_height} --output new-statement.csv")).await;
    assert_eq!(read_statement(&directory.join("new-statement.csv")), expected_rows);

    // Empty nodes cross the upgrade, by a replay from the genesis block and from a snapshot.
    let final_height = node.get_status().await.unwrap().final_height;
    for replay_history in [true, false] {
        let (_follower, url, _) = start_node(directory, |config| {
            config.data_directory = directory.join(format!("replay-{replay_history}"));
            config.key_file = directory.join(format!("devnet/account-keys/{}.key", 2 + u8::from(replay_history)));
            config.network.bootstrap_addresses = vec![peer_address.clone()];
            (config.hash_rate, config.storage.replay_history) = (0.0, replay_history);
        })
        .await;
        let follower = NodeClient::new(&url).unwrap();
        while follower.get_status().await.unwrap().final_height < final_height {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(follower.get_status().await.unwrap().first_stored_height <= 1, replay_history);
    }
}

#[tokio::test]
async fn chain_and_broker_files_of_release_36ba8d4_stay_usable() {
    let directory = tempfile::tempdir().unwrap();
    tokio::time::timeout(TEST_TIMEOUT, check_archive(directory.path(), "36ba8d4.tar.gz")).await.unwrap();
}

#[tokio::test]
async fn chain_with_a_stall_and_broker_files_of_release_904a5de_stay_usable() {
    let directory = tempfile::tempdir().unwrap();
    tokio::time::timeout(TEST_TIMEOUT, check_archive(directory.path(), "904a5de.tar.gz")).await.unwrap();
}

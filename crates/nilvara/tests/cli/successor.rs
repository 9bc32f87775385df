//! Half of the signers are lost just after they have reported a block final that no survivor has finalized. One survivor is
//! several blocks behind the other.

use std::{fs, path::Path, time::Duration};

use nilvara_api::Status;
use nilvara_client::{Client, NodeClient};
use nilvara_config::NodeConfig;
use nilvara_storage::StoreOptions;
use nilvara_testbed::{AccountSet, Devnet, DevnetOptions};
use nilvara_types::{Operation, Transaction, TransactionBody, Transfer};
use serde_json::Value;
use tokio::{process::Command, time::sleep};

use crate::{
    process::{build_command, start_devnet},
    run_command,
    store::open_store,
};

const SURVIVORS: [usize; 2] = [0, 1];
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Exceeds the age at which a committed block becomes final.
const FINALITY_WAIT: Duration = Duration::from_secs(5);
const TEST_TIMEOUT: Duration = Duration::from_secs(400);

/// Copies a node's data directory to `name`, and writes `name.toml`. The copy of a paused node is what a crash leaves.
async fn copy_node(directory: &Path, devnet: &Devnet, index: usize, name: &str) {
    let mut config = NodeConfig::read(&devnet.manifest().nodes[index].config_file).unwrap();
    let source = std::mem::replace(&mut config.data_directory, directory.join(name));
    assert!(Command::new("cp").arg("-R").args([&source, &config.data_directory]).status().await.unwrap().success());
    config.write(&directory.join(format!("{name}.toml"))).unwrap();
}

/// Reads a copy of a paused node's disk.
async fn read_stored_height(devnet: &Devnet, index: usize) -> u64 {
    let directory = tempfile::tempdir().unwrap();
    copy_node(directory.path(), devnet, index, "copy").await;
    open_store(&directory.path().join("copy.toml"), StoreOptions::default()).1.stored_height
}

/// Pauses survivor 0, and some final blocks later survivor 1, after a transfer is committed and before it is final. Returns
/// the transfer and its height once `lost_node` has reported it final.
async fn pause_before_finalization(
    devnet: &Devnet,
    accounts: &AccountSet,
    lost_node: &NodeClient,
) -> (Transaction, u64) {
    let (key, recipient) = (accounts.derive_key(2), accounts.accounts[3].address);
    let wait_for_new_final_block = async |first_index: usize| {
        let tip_height = lost_node.get_status().await.unwrap().tip_height;
        for node in (first_index..4).map(|index| devnet.create_client(index).unwrap()) {
            while !node.get_status().await.is_ok_and(|status| status.final_height > tip_height) {
                sleep(POLL_INTERVAL).await;
            }
        }
    };
    for sequence in 0.. {
        wait_for_new_final_block(0).await;
        devnet.pause_node(0).unwrap();
        wait_for_new_final_block(1).await;
        let status = lost_node.get_status().await.unwrap();
        let transfer = Transfer { recipient, asset: 0.into(), amount: 7, reference: format!("adopted-{sequence}") };
        let (sender, operations) = (key.public_key(), vec![Operation::Transfer(transfer)]);
        let body =
            TransactionBody { sender, lane: 0, sequence, expiry_height: u64::MAX, fee: 10, operations, nonce: None };
        let transaction = body.sign(&status.network_id, &key).unwrap();
        lost_node.submit_transactions(std::slice::from_ref(&transaction)).await.unwrap();
        while lost_node.get_consensus().await.unwrap().committed_height < status.tip_height + 3 {
            sleep(POLL_INTERVAL).await;
        }
        devnet.pause_node(1).unwrap();
        sleep(FINALITY_WAIT).await;
        let stored_heights = [read_stored_height(devnet, 0).await, read_stored_height(devnet, 1).await];
        let has_expected_lag = (2..128).contains(&stored_heights[1].saturating_sub(stored_heights[0]));
        for height in stored_heights[1] + 1..=lost_node.get_status().await.unwrap().final_height {
            if has_expected_lag && lost_node.get_executed_block(height).await.unwrap().payload.contains(&transaction) {
                return (transaction, height);
            }
        }
        SURVIVORS.iter().for_each(|&index| devnet.resume_node(index).unwrap());
    }
    unreachable!("the test's timeout ends the loop")
}

async fn send_transfer(directory: &Path, accounts: &AccountSet) -> Value {
    let arguments = "transfer --devnet devnet --key devnet/account-keys/0.key --amount 5 --asset NIL --json";
    let arguments = format!("{arguments} --timeout 5m --to {}", accounts.accounts[1].address);
    run_command(directory, &arguments).await.parse_json(0)
}

async fn check_recovery(directory: &Path) {
    let options = DevnetOptions { account_count: 8, ..DevnetOptions::new(directory.join("devnet"), 4) };
    let mut devnet = start_devnet(&options).await;
    let (accounts, lost_node) = (AccountSet::read(devnet.directory()).unwrap(), devnet.create_client(2).unwrap());
    devnet.pause_node(0).unwrap();
    copy_node(directory, &devnet, 0, "backup").await;
    devnet.resume_node(0).unwrap();
    let old_outcome = send_transfer(directory, &accounts).await;
    let old_id = old_outcome["id"].as_str().unwrap();
    let arguments = format!("receipt get {old_id} --devnet devnet --output receipt.json --json");
    let receipt_summary = run_command(directory, &arguments).await.parse_json(0);

    let (adopted, adopted_height) = pause_before_finalization(&devnet, &accounts, &lost_node).await;
    let lost_status = lost_node.get_status().await.unwrap();
    let read_balances = async |client: &NodeClient| {
        let queries =
            accounts.accounts.iter().map(async |entry| client.get_account(&entry.address).await.unwrap().balances);
        futures::future::join_all(queries).await
    };
    let expected_balances = read_balances(&lost_node).await;
    let old_block = lost_node.get_executed_block(old_outcome["position"]["height"].as_u64().unwrap()).await.unwrap();
    (0..4).for_each(|index| devnet.kill_node(index).unwrap());
    for index in SURVIVORS {
        let config = NodeConfig::read(&devnet.manifest().nodes[index].config_file).unwrap();
        config.write(&directory.join(format!("{index}.toml"))).unwrap();
    }
    for name in ["0", "1", "backup"] {
        let arguments = format!("successor retire --config {name}.toml --output {name}.report --json");
        let result = run_command(directory, &arguments).await.parse_json(0);
        assert!(result["final_height"].as_u64().unwrap() < adopted_height, "{result}");
    }

    let create_successor = async |config: &str, output: &str, reports: &str| {
        let arguments = format!("successor create --config {config} --output-directory {output} {reports} --json");
        run_command(directory, &arguments).await
    };
    let mut altered_report = fs::read(directory.join("1.report")).unwrap();
    altered_report[1] ^= 1;
    fs::write(directory.join("altered.report"), altered_report).unwrap();
    for (config, reports, expected) in [
        ("0.toml", "0.report 0.report", "25.0% of the signer weight"),
        ("0.toml", "0.report altered.report", "the signature is invalid"),
        ("0.toml", "backup.report 1.report", "those from trusted disks 25.0%"),
    ] {
        create_successor(config, "refused", reports).await.assert_failure(expected);
    }
    let result = create_successor("0.toml", "next-0", "0.report 1.report").await.parse_json(0);
    assert_eq!(create_successor("1.toml", "next-1", "1.report 0.report").await.parse_json(0), result);
    assert!(result["last_height"].as_u64().unwrap() >= lost_status.final_height);
    let outcomes = fs::read_to_string(directory.join("next-0/outcomes.csv")).unwrap().replace('"', "");
    let (TransactionBody { sender, sequence, .. }, recipient) = (adopted.body(), accounts.accounts[3].address);
    let cells = format!("{sender},{recipient},NIL,0.000007,adopted-{sequence}");
    assert!(outcomes.contains(&format!("{},{adopted_height},0,final,,{cells}\n", adopted.id())), "{outcomes}");

    let _processes = SURVIVORS
        .map(|index| build_command(directory, &format!("node --config next-{index}/node.toml")).spawn().unwrap());
    let node = devnet.create_client(0).unwrap();
    while !node.get_status().await.is_ok_and(|status| status.final_height > 0) {
        sleep(POLL_INTERVAL).await;
    }
    assert_eq!(result["network_id"], node.get_status().await.unwrap().network_id.to_string());
    assert_eq!(read_balances(&node).await, expected_balances);
    let client = Client::connect([&devnet.manifest().nodes[0].api_url]).await.unwrap();
    let replay_error = client.submit_transactions(&old_block.payload, TEST_TIMEOUT).await.unwrap_err();
    assert!(replay_error.to_string().contains("signature"), "{replay_error}");
    fs::rename(directory.join("devnet/genesis.json"), directory.join("old-genesis.json")).unwrap();
    fs::copy(directory.join("next-0/genesis.json"), directory.join("devnet/genesis.json")).unwrap();
    assert_eq!(send_transfer(directory, &accounts).await["status"], Status::Final.to_string());
    let verification = run_command(directory, "receipt verify receipt.json --genesis old-genesis.json --json").await;
    assert_eq!(verification.parse_json(0), receipt_summary);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_keeps_a_block_that_only_lost_nodes_reported_final() {
    let directory = tempfile::tempdir().unwrap();
    tokio::time::timeout(TEST_TIMEOUT, check_recovery(directory.path())).await.unwrap();
}

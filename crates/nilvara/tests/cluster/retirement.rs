//! A key that an earlier release has retired never signs again, and its node stays readable.

use std::{fs, path::Path, process::Command, time::Duration};

use nilvara_api::{ErrorCode, Reason};
use nilvara_storage::StoreOptions;
use nilvara_testbed::{AccountSet, Devnet, DevnetOptions};

use crate::{process::start_devnet, store::open_store, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_node_answers_only_from_a_directory_with_its_last_final_block() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(&DevnetOptions::new(directory.path(), 2)).await;
    let (client, nodes) = (devnet.create_client(0).unwrap(), devnet.manifest().nodes.clone());
    let address = AccountSet::read(directory.path()).unwrap().accounts[0].address;
    wait_until("a final block", TIMEOUT, async || {
        client.get_account(&address).await.is_ok_and(|account| account.height > 0)
    })
    .await;
    let account = client.get_account(&address).await.unwrap();
    for node in &nodes {
        devnet.kill_node(node.index).unwrap();
        retire_key(&node.config_file);
    }
    fs::remove_dir_all(&nodes[1].data_directory).unwrap();

    devnet.restart_node(1).await.unwrap();
    let empty_client = devnet.create_client(1).unwrap();
    assert_eq!(empty_client.get_status().await.unwrap().withheld_reason, Some(Reason::Syncing));
    devnet.restart_node(0).await.unwrap();
    assert_eq!(client.get_account(&address).await.unwrap().balances, account.balances);
    // Keys that had not retired would resume within this time.
    let final_height = client.get_status().await.unwrap().final_height;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let status = client.get_status().await.unwrap();
    let actual = (status.final_height, status.withheld_reason, status.is_signing);
    assert_eq!(actual, (final_height, Some(Reason::InsufficientSigners), false));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_retired_node_answers_after_it_has_fetched_later_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(&DevnetOptions::new(directory.path(), 4)).await;
    let [client, peer] = [0, 1].map(|index| devnet.create_client(index).unwrap());
    let (address, nodes) =
        (AccountSet::read(directory.path()).unwrap().accounts[0].address, devnet.manifest().nodes.clone());
    wait_until("a final block", TIMEOUT, async || client.get_status().await.unwrap().final_height > 0).await;
    devnet.kill_node(0).unwrap();
    let height = peer.get_status().await.unwrap().tip_height + 40;
    wait_until("later blocks", 3 * TIMEOUT, async || peer.get_status().await.unwrap().final_height > height).await;
    (1..4).for_each(|index| devnet.kill_node(index).unwrap());
    for node in &nodes[..2] {
        retire_key(&node.config_file);
        devnet.restart_node(node.index).await.unwrap();
    }
    wait_until("the node has the later blocks", TIMEOUT, async || {
        client.get_status().await.unwrap().tip_height >= height
    })
    .await;
    wait_until("a balance after the later blocks", TIMEOUT, async || {
        let result = client.get_account(&address).await;
        let is_refused = result.as_ref().is_err_and(|error| error.to_string().contains("so it may be behind"));
        assert!(!is_refused, "known issue: the ledger is above the final height");
        result.unwrap().height >= height
    })
    .await;
}

fn retire_key(config_file: &Path) {
    let mut store = open_store(config_file, StoreOptions::default()).0;
    store.retire_key().and_then(|()| store.commit()).unwrap();
}

/// Returns a retired network in which only node 0 runs, on a backup, and a height above the backup that it has reported.
/// Checks that the node serves no balance.
async fn restore_retired_node(directory: &Path, retires_original: bool, retires_backup: bool) -> (Devnet, u64) {
    let mut devnet = start_devnet(&DevnetOptions::new(directory.join("devnet"), 2)).await;
    let (nodes, backup_directory) = (devnet.manifest().nodes.clone(), directory.join("backup"));
    let address = AccountSet::read(devnet.directory()).unwrap().accounts[0].address;
    let clients = [0, 1].map(|index| devnet.create_client(index).unwrap());
    let wait_for_height = async |min_height: u64| {
        for client in &clients {
            let has_height = async || client.get_account(&address).await.is_ok_and(|view| view.height >= min_height);
            wait_until("a final block", 3 * TIMEOUT, has_height).await;
        }
    };
    wait_for_height(2).await;
    devnet.kill_node(0).unwrap();
    let copy_status = Command::new("cp").arg("-R").args([&nodes[0].data_directory, &backup_directory]).status();
    assert!(copy_status.unwrap().success());
    let reported_height = clients[1].get_status().await.unwrap().tip_height + 5;
    devnet.restart_node(0).await.unwrap();
    wait_for_height(reported_height).await;
    (0..2).for_each(|index| devnet.kill_node(index).unwrap());
    nodes[usize::from(!retires_original)..].iter().for_each(|node| retire_key(&node.config_file));
    fs::rename(&nodes[0].data_directory, directory.join("original")).unwrap();
    fs::rename(backup_directory, &nodes[0].data_directory).unwrap();
    if retires_backup {
        retire_key(&nodes[0].config_file);
    }
    devnet.restart_node(0).await.unwrap();
    for _ in 0..20 {
        assert_eq!(clients[0].get_account(&address).await.unwrap_err().get_code(), Some(ErrorCode::Syncing));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    (devnet, reported_height)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_retires_on_a_backup_serves_no_old_balance() {
    for retires_original in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        restore_retired_node(directory.path(), retires_original, true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_restored_retired_node_catches_up_to_its_reported_height() {
    let directory = tempfile::tempdir().unwrap();
    let (mut devnet, reported_height) = restore_retired_node(directory.path(), true, false).await;
    let (client, accounts) = (devnet.create_client(0).unwrap(), AccountSet::read(devnet.directory()).unwrap());
    devnet.restart_node(1).await.unwrap();
    wait_until("the commit of the reported height", TIMEOUT, async || {
        client.get_consensus().await.is_ok_and(|view| view.committed_height >= reported_height)
    })
    .await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    // The node may still refuse. See `a_retired_node_answers_after_it_has_fetched_later_blocks`.
    if let Ok(account) = client.get_account(&accounts.accounts[0].address).await {
        assert!(account.height >= reported_height, "height {}, after {reported_height}", account.height);
    }
    let final_height = client.get_status().await.unwrap().final_height;
    assert!(final_height >= reported_height, "known issue: final_height stays at {final_height}");
}

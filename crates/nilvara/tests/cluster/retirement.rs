//! A key that an earlier release has retired never signs again, and its node stays readable.

use std::{fs, time::Duration};

use nilvara_api::Reason;
use nilvara_storage::StoreOptions;
use nilvara_testbed::{AccountSet, DevnetOptions};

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
        let mut store = open_store(&node.config_file, StoreOptions::default()).0;
        store.retire_key().and_then(|()| store.commit()).unwrap();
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
        let mut store = open_store(&node.config_file, StoreOptions::default()).0;
        store.retire_key().and_then(|()| store.commit()).unwrap();
        drop(store);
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

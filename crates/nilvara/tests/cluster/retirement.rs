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

//! Clients and peers use heights whose segments have been compacted.

use std::{fs, time::Duration};

use nilvara_client::{Client, NodeClient, TrustAnchor};
use nilvara_config::read_genesis;
use nilvara_testbed::{DevnetOptions, LoadOptions, run_load};

use crate::{
    process::{build_command, start_devnet},
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(240);
const RESTARTED_NODE: usize = 4;

/// Segments are compacted in order, so this waits for any pruned block from `min_height` on.
async fn wait_for_compaction(client: &NodeClient, min_height: u64) {
    wait_until("pruned signatures", TIMEOUT, async || {
        for height in min_height..=client.get_status().await.unwrap().final_height {
            if client.get_executed_block(height).await.unwrap().block.has_pruned_signatures() {
                return true;
            }
        }
        false
    })
    .await;
}

async fn wait_for_history(client: &NodeClient, height: u64) {
    wait_until("the whole history", TIMEOUT, async || {
        let status = client.get_status().await.unwrap();
        status.first_stored_height == 1 && status.final_height >= height && status.withheld_reason.is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compacted_heights_serve_clients_a_lagging_node_and_an_empty_node() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = DevnetOptions::new(directory.path(), RESTARTED_NODE + 1);
    options.parameter_overrides = ["epoch_length=20", "snapshot_interval=16"].map(|text| text.parse().unwrap()).into();
    options.config_overrides =
        ["storage.certificate_heights=0", "storage.segment_bytes=65536"].map(|text| text.parse().unwrap()).into();
    let mut devnet = start_devnet(&options).await;
    let clients = Vec::from_iter((0..=RESTARTED_NODE).map(|index| devnet.create_client(index).unwrap()));
    let load = LoadOptions::new(directory.path(), 10.0, Duration::from_secs(3));
    assert_eq!(run_load(&load, std::future::pending()).await.unwrap().final_count, 30);
    let statuses = futures::future::try_join_all(clients.iter().map(NodeClient::get_status)).await.unwrap();
    let last_height = statuses.iter().map(|status| status.tip_height).max().unwrap() + 26;
    devnet.kill_node(RESTARTED_NODE).unwrap();
    for client in &clients[..RESTARTED_NODE] {
        wait_for_compaction(client, last_height).await;
    }

    let anchor = TrustAnchor::from_genesis(read_genesis(&directory.path().join("genesis.json")).unwrap());
    let miner = clients[0].get_block(last_height).await.unwrap().votes[0].miner;
    let read_history = async |client: &NodeClient| {
        let (mut votes, mut transactions, mut reward_count) = (Vec::new(), Vec::new(), 0);
        for height in 1..=last_height {
            votes.push(client.get_block(height).await.unwrap().votes);
            let executed = client.get_executed_block(height).await.unwrap();
            reward_count += executed.block.body().list_rewarded_miners().iter().filter(|key| **key == miner).count();
            transactions.extend(executed.payload.iter().cloned());
        }
        assert_eq!(transactions.len(), 30);
        let receipt_client = Client::new([client.url()], anchor.genesis().clone()).unwrap();
        for transaction in &transactions {
            receipt_client.get_receipt(transaction.id(), &anchor).await.unwrap().verify(&anchor).unwrap();
        }
        let read_balance = async |height| client.get_balances(&miner, height).await.unwrap().balances["NIL"];
        let rewards = read_balance(last_height).await - read_balance(0).await;
        assert_eq!(rewards, reward_count as u64 * anchor.genesis().vote_reward);
        let (sender, url) = (transactions[0].sender(), client.url());
        let arguments = format!("statement {sender} --to-height {last_height} --node {url}");
        let output = build_command(directory.path(), &arguments).output().await.unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(&transactions[0].id().to_string()), "{output:?}");
        (votes, transactions, rewards)
    };
    let expected = read_history(&clients[0]).await;

    for is_empty in [false, true] {
        if is_empty {
            devnet.kill_node(RESTARTED_NODE).unwrap();
            fs::remove_dir_all(&devnet.manifest().nodes[RESTARTED_NODE].data_directory).unwrap();
        }
        devnet.restart_node(RESTARTED_NODE).await.unwrap();
        let client = devnet.create_client(RESTARTED_NODE).unwrap();
        wait_for_history(&client, last_height).await;
        assert!(read_history(&client).await == expected, "is_empty is {is_empty}");
    }

    let tip_height = clients[0].get_status().await.unwrap().tip_height;
    (0..RESTARTED_NODE).for_each(|index| devnet.kill_node(index).unwrap());
    devnet.restart_nodes(&Vec::from_iter(0..RESTARTED_NODE), &[]).await.unwrap();
    let client = devnet.create_client(0).unwrap();
    wait_for_history(&client, tip_height + 3).await;
    assert!(read_history(&client).await == expected);
}

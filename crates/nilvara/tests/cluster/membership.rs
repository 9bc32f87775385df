//! A node returns after SIGKILL, and a new key joins and becomes a signer.

use std::{path::Path, time::Duration};

use nilvara_client::NodeClient;
use nilvara_config::{NodeConfig, write_key_file};
use nilvara_testbed::{AccountSet, Devnet, DevnetOptions, LoadOptions, run_load};
use nilvara_types::{Operation, SecretKey, Signer, TransactionBody};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{
    process::{build_command, start_devnet},
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(240);

/// Starts four nodes with short epochs, and settles transfers past the second snapshot.
async fn start_used_devnet(directory: &Path) -> Devnet {
    let mut options = DevnetOptions::new(directory, 4);
    options.parameter_overrides =
        ["epoch_length=20", "window_epochs=6", "snapshot_interval=6"].map(|text| text.parse().unwrap()).into();
    let devnet = start_devnet(&options).await;
    let report =
        run_load(&LoadOptions::new(directory, 100.0, Duration::from_secs(20)), std::future::pending()).await.unwrap();
    assert_eq!(report.final_count, 2_000);
    wait_for_common_height(&[0, 1, 2, 3].map(|index| devnet.create_client(index).unwrap()), 0).await;
    devnet
}

/// Waits until every node has finalized `min_height` and all that any of them has now. Returns that height.
async fn wait_for_common_height(clients: &[NodeClient], min_height: u64) -> u64 {
    let mut height = min_height;
    for client in clients {
        height = height.max(client.get_status().await.unwrap().final_height);
    }
    for client in clients {
        let is_final = async || client.get_status().await.unwrap().final_height >= height;
        wait_until("the height is final", TIMEOUT, is_final).await;
    }
    height
}

async fn read_blocks(client: &NodeClient, final_height: u64) -> Vec<Vec<u8>> {
    let mut blocks = Vec::new();
    for height in 1..=final_height {
        blocks.push(client.get_block_bytes(height).await.unwrap());
    }
    blocks
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_node_returns_with_every_final_block_without_peers() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_used_devnet(directory.path()).await;
    let (client, address) =
        (devnet.create_client(1).unwrap(), AccountSet::read(directory.path()).unwrap().accounts[0].address);
    let account = client.get_account(&address).await.unwrap();
    let final_height = client.get_status().await.unwrap().final_height;
    let blocks = read_blocks(&client, final_height).await;

    (0..4).for_each(|index| devnet.kill_node(index).unwrap());
    devnet.restart_node(1).await.unwrap();
    let client = devnet.create_client(1).unwrap();
    assert!(read_blocks(&client, final_height).await == blocks);
    assert_eq!(client.get_stored_account(&address).await.unwrap().balances, account.balances);
    assert!(client.get_account(&address).await.unwrap_err().to_string().contains("syncing"));

    // A node that hides an account's pending sequence numbers must not add to them.
    let key = AccountSet::read(directory.path()).unwrap().derive_key(0);
    let operations = vec![Operation::Noop];
    let body = TransactionBody {
        sender: address,
        lane: 9,
        sequence: 0,
        expiry_height: u64::MAX,
        fee: 10,
        operations,
        nonce: None,
    };
    let transaction = body.sign(&client.get_status().await.unwrap().network_id, &key).unwrap();
    let statuses = client.submit_transactions(&[transaction]).await.unwrap();
    assert_eq!(statuses[0].error.as_ref().map(|error| error.code), Some(nilvara_api::ErrorCode::Syncing));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_joins_from_a_snapshot_and_signs_after_an_epoch_change() {
    let directory = tempfile::tempdir().unwrap();
    let devnet = start_used_devnet(directory.path()).await;
    let founder = devnet.create_client(0).unwrap();
    wait_until("the third snapshot", TIMEOUT, async || founder.get_status().await.unwrap().final_height > 18).await;

    let founder_config = NodeConfig::read(&devnet.manifest().nodes[0].config_file).unwrap();
    let config = format!(
        "genesis_file = 'genesis.json'\nkey_file = 'new.key'\ndata_directory = 'new'\nhash_rate = {:?}\n\
         api.listen_address = '127.0.0.1:0'\nnetwork.listen_address = '127.0.0.1:0'\nnetwork.bootstrap_addresses = ['{}']",
        founder_config.hash_rate / 4.0,
        devnet.manifest().nodes[0].peer_address,
    );
    std::fs::write(directory.path().join("new.toml"), config).unwrap();
    assert!(
        build_command(directory.path(), "key generate new.key --data-directory new").status().await.unwrap().success()
    );
    let mut process =
        build_command(directory.path(), "node --config new.toml").stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut log_lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let client = loop {
        let line = log_lines.next_line().await.unwrap().expect("the node exited during start-up");
        if let Some(address) = line.split(' ').find_map(|field| field.strip_prefix("api=")) {
            break NodeClient::new(&format!("http://{address}")).unwrap();
        }
    };

    let installation =
        async { while !log_lines.next_line().await.unwrap().unwrap().contains("installed a snapshot") {} };
    tokio::time::timeout(TIMEOUT, installation).await.unwrap();
    tokio::spawn(async move { while let Ok(Some(_)) = log_lines.next_line().await {} });

    assert_eq!(client.get_consensus().await.unwrap().signing.own_weight_share, 0.0);
    wait_until("the new key signs", TIMEOUT, async || {
        client.get_consensus().await.unwrap().signing.last_signed_height.is_some()
    })
    .await;
    wait_until("the node has fetched the older blocks", TIMEOUT, async || {
        let status = client.get_status().await.unwrap();
        status.first_stored_height == 1 && status.withheld_reason.is_none()
    })
    .await;
    // This includes the block of the installed snapshot, whose transactions arrive only with the older blocks.
    let height = wait_for_common_height(&[client.clone(), founder.clone()], 40).await;
    assert!(read_blocks(&client, height).await == read_blocks(&founder, height).await);
    assert!(client.get_consensus().await.unwrap().peers.len() > 1);
    let export_statement = async |url: String| {
        let arguments = format!("statement --key account-keys/0.key --to-height 40 --node {url}");
        let output = build_command(directory.path(), &arguments).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().lines().count()
    };
    let expected_row_count = export_statement(founder.url().to_string()).await;
    assert!(expected_row_count > 10);
    assert_eq!(export_statement(client.url().to_string()).await, expected_row_count);
    assert_eq!(founder.get_consensus().await.unwrap().signing.signer_count, 5);
    let address = AccountSet::read(directory.path()).unwrap().accounts[0].address;
    assert_eq!(
        client.get_account(&address).await.unwrap().balances,
        founder.get_account(&address).await.unwrap().balances
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_four_signers_replace_their_keys_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = DevnetOptions::new(directory.path(), 4);
    options.parameter_overrides = vec!["epoch_length=20".parse().unwrap()];
    let mut devnet = start_devnet(&options).await;
    let clients = [0, 1].map(|index| devnet.create_client(index).unwrap());
    let wait_for_finality = async || {
        let height = clients[0].get_status().await.unwrap().tip_height;
        let has_advanced = async || clients[0].get_status().await.unwrap().final_height > height + 5;
        wait_until("new final blocks", TIMEOUT, has_advanced).await;
    };
    let keys = [(); 2].map(|()| SecretKey::generate());
    let has_new_signers = async |min_height: u64| {
        let boundary_height = clients[0].get_status().await.unwrap().final_height / 20 * 20;
        if boundary_height < min_height {
            return false;
        }
        let epoch = boundary_height / 20 - 1;
        let table = clients[0].get_epoch_proof(epoch).await.unwrap().next_table;
        let is_new = |signer: &&Signer| keys.iter().any(|key| key.public_key() == signer.key);
        let weight: u128 = table.signers.iter().filter(is_new).map(|signer| u128::from(signer.weight)).sum();
        table.signers.len() == 4 && weight * 100 > table.compute_total_weight() * 45
    };
    wait_for_finality().await;
    let is_epoch_start = async || clients[0].get_status().await.unwrap().tip_height % 20 < 6;
    wait_until("the start of an epoch", TIMEOUT, is_epoch_start).await;
    for is_handing_over in [true, false] {
        for (index, key) in keys.iter().enumerate() {
            let path = directory.path().join(format!("nodes/{index}/node.toml"));
            let mut config = NodeConfig::read(&path).unwrap();
            config.previous_key_file = is_handing_over.then(|| {
                write_key_file(&path.with_file_name("new.key"), key).unwrap();
                std::mem::replace(&mut config.key_file, "new.key".into())
            });
            config.write(&path).unwrap();
            devnet.kill_node(index).unwrap();
        }
        // The chain has stalled. The previous keys' last votes count after an earlier boundary, and need a second handover.
        let min_height = devnet.create_client(2).unwrap().get_status().await.unwrap().tip_height + 10;
        devnet.restart_nodes(&[0, 1], &[]).await.unwrap();
        wait_for_finality().await;
        wait_until("a table with the new keys", TIMEOUT, async || has_new_signers(min_height).await).await;
        let boundary_height = clients[0].get_status().await.unwrap().final_height / 20 * 20;
        for client in &clients {
            // These fields and `is_handover_pending` come from one status, which can be older than `final_height`.
            let has_boundary = async || {
                let view = client.get_consensus().await.unwrap();
                view.committed_height >= boundary_height
                    && view.blocks.iter().all(|block| block.height > boundary_height)
            };
            wait_until("the boundary of that table", TIMEOUT, has_boundary).await;
            assert!(!client.get_consensus().await.unwrap().signing.is_handover_pending);
        }
    }
}

//! This build continues from the files of a released build. The scripts in `tests/releases` create the archives.

use std::{fs, path::Path, time::Duration};

use nilvara_api::{PaymentLookupRequest, PaymentState, Reason, ReferenceLookupRequest, ReferenceQuery, WaitQuery};
use nilvara_client::NodeClient;
use nilvara_config::{NodeConfig, read_genesis, read_key_file};
use nilvara_storage::{ArchiveOptions, Store, StoreOptions, StoreReader, allow_archive_reads};
use nilvara_testbed::Manifest;
use nilvara_types::{Action, ExecutedBlock, PaymentId, PublicKey, SnapshotMetadata, Transfer};
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::{process::build_command, run_command, store::open_store};

const ARCHIVE: &str = "9b2e6f3";
const BOUNDARY_ARCHIVE: &str = "9b2e6f3-boundary";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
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
    // An earlier process of this index may still write to the file that this one replaces.
    let log_file =
        tempfile::NamedTempFile::new_in(directory).unwrap().persist(directory.join(format!("{index}.log"))).unwrap();
    let mut process = command.env("NILVARA_LOG_LEVEL", "info").stderr(log_file).spawn().unwrap();
    let log = wait_for_log(directory, index, &mut process, "miner=").await;
    let find_field = |prefix| log.split_whitespace().find_map(|field| field.strip_prefix(prefix)).unwrap();
    (process, format!("http://{}", find_field("api=")), find_field("peers=").to_owned())
}

/// Returns the log of the latest process of node `index`, once it contains `text`.
async fn wait_for_log(directory: &Path, index: usize, process: &mut Child, text: &str) -> String {
    loop {
        let exit_status = process.try_wait().unwrap();
        let log = String::from_utf8_lossy(&fs::read(directory.join(format!("{index}.log"))).unwrap()).into_owned();
        if log.contains(text) {
            return log;
        }
        assert_eq!(exit_status, None, "{log}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Starts the nodes below `node_count`, with the keys in `directory` and the data directories in `data_root`.
async fn start_nodes(directory: &Path, data_root: &Path, node_count: usize) -> Vec<(Child, String, String)> {
    let mut nodes: Vec<(Child, String, String)> = Vec::new();
    for index in 0..node_count {
        let peer_address = nodes.first().map(|node| node.2.clone());
        let data_directory = data_root.join(format!("devnet/nodes/{index}/data"));
        let set_directory = |config: &mut NodeConfig| config.data_directory = data_directory;
        nodes.push(start_node(directory, index, peer_address.as_ref(), set_directory).await);
    }
    nodes
}

/// Omits the new column `payment_id`, and `risk`, which later votes lower only in a running node's memory.
fn read_statement(path: &Path) -> Vec<Vec<String>> {
    let parse_row = |line: &str| {
        let mut cells: Vec<_> = line.split(',').take(13).map(str::to_owned).collect();
        cells.remove(cells.len() - 2);
        cells
    };
    fs::read_to_string(path).unwrap().lines().map(parse_row).collect()
}

/// Every data directory is a restored backup.
async fn extract_backups(name: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/releases/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xJf", &archive]).current_dir(&directory).status().await.unwrap().success());
    directory
}

/// No tool can restore a ctime, so this assigns the disk identity that a node assigns to an original directory.
pub async fn extract_originals(name: &str) -> tempfile::TempDir {
    let directory = extract_backups(name).await;
    for index in 0..4 {
        let config_file = directory.path().join(format!("devnet/nodes/{index}/node.toml"));
        let (mut store, recovered) = open_store(&config_file, StoreOptions::default());
        store.append_signing_state(&recovered.signing_state.unwrap_or_default()).and_then(|()| store.commit()).unwrap();
    }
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
            _ => tokio::time::sleep(POLL_INTERVAL).await,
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
        tokio::time::sleep(POLL_INTERVAL).await;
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
    let mut later_receipt: Value =
        serde_json::from_slice(&fs::read(directory.join("later-receipt.json")).unwrap()).unwrap();
    assert_eq!([&receipt["risk_bound"], &later_receipt["summary"]["risk_bound"]], [1e-4, 1e-9]);
    assert_eq!(
        NodeClient::new(&url).unwrap().get_network().await.unwrap().parameters.unwrap().consensus.risk_bound,
        1e-9
    );
    // As release c5a38ba wrote it.
    (later_receipt["version"], later_receipt["summary"]["risk_bound"]) = (1.into(), 1e-4.into());
    fs::write(directory.join("later-receipt.json"), later_receipt.to_string()).unwrap();
    assert_eq!(verify_receipt("later-receipt.json", "--checkpoint checkpoint.json").await["risk_bound"], 1e-4);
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
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[tokio::test]
async fn the_network_and_the_broker_files_of_release_9b2e6f3_continue() {
    tokio::time::timeout(TEST_TIMEOUT, check_upgrade(extract_originals(ARCHIVE).await.path())).await.unwrap();
}

async fn check_boundary_upgrade(directory: &Path) {
    let mut boundary_height = 0;
    for index in 0..4 {
        let config_file = directory.join(format!("devnet/nodes/{index}/node.toml"));
        let (_, recovered) = open_store(&config_file, StoreOptions::default());
        let commit_height = u64::from_le_bytes(recovered.legacy_signing_state.unwrap()[65..73].try_into().unwrap());
        boundary_height = (recovered.stored_height + 1).next_multiple_of(8);
        assert!(commit_height >= boundary_height, "node {index} has not committed the boundary");
    }
    // The next boundary needs the recomputed signer table, and a second one that of version 3.
    for (_, url, _) in &start_nodes(directory, directory, 3).await {
        wait_for_finality(url, boundary_height + 8).await;
        let proof = NodeClient::new(url).unwrap().get_epoch_proof(boundary_height / 8 - 1).await.unwrap();
        let header = &proof.finality.headers[0];
        assert_eq!((header.version, header.next_table_hash), (2, Some(proof.next_table.compute_hash())));
    }
}

#[tokio::test]
async fn signers_that_stopped_during_the_commit_of_an_epoch_boundary_upgrade() {
    let directory = extract_originals(BOUNDARY_ARCHIVE).await;
    tokio::time::timeout(TEST_TIMEOUT, check_boundary_upgrade(directory.path())).await.unwrap();
}

async fn check_backups() {
    // A network whose directories were all moved upgrades, once every signer runs.
    let moved = extract_backups(ARCHIVE).await;
    let mut nodes = start_nodes(moved.path(), moved.path(), 4).await;
    let old_height = NodeClient::new(&nodes[0].1).unwrap().get_status().await.unwrap().final_height;
    for (_, url, _) in &nodes {
        wait_for_finality(url, old_height + 16).await;
    }
    for (process, ..) in &mut nodes {
        process.kill().await.unwrap();
    }

    let assert_no_agreement = async |directory: &Path, data_root: &Path, node_count, expected_warning| {
        let mut nodes = start_nodes(directory, data_root, node_count).await;
        for (index, (process, url, _)) in nodes.iter_mut().enumerate() {
            wait_for_log(directory, index, process, expected_warning).await;
            wait_for_log(directory, index, process, "weight_share=0.0").await;
            let status = NodeClient::new(url).unwrap().get_status().await.unwrap();
            assert_eq!((status.withheld_reason, status.is_signing), (Some(Reason::Syncing), false));
        }
    };
    // All nodes restore their data, and a quorum restores its keys as well, on rebuilt machines.
    let (restored, rebuilt) = (extract_backups(ARCHIVE).await, extract_backups(ARCHIVE).await);
    tokio::join!(
        assert_no_agreement(moved.path(), restored.path(), 4, "has upgraded with another data_directory"),
        assert_no_agreement(rebuilt.path(), rebuilt.path(), 3, "is a copy or a restored backup"),
    );
}

#[tokio::test]
async fn backups_from_before_the_upgrade_do_not_start_a_second_history() {
    tokio::time::timeout(TEST_TIMEOUT, check_backups()).await.unwrap();
}

#[tokio::test]
async fn a_devnet_of_release_9b2e6f3_resumes_with_its_command() {
    let directory = extract_backups(ARCHIVE).await;
    run_command(directory.path(), &DEVNET_COMMAND.replace("16", "17")).await.assert_failure("--parameter");
    let mut process = build_command(directory.path(), DEVNET_COMMAND).spawn().unwrap();
    let height = read_last_outcome(directory.path())["position"]["height"].as_u64().unwrap();
    let wait_for_nodes = async {
        while Manifest::read(&directory.path().join("devnet")).is_err() {
            assert_eq!(process.try_wait().unwrap(), None);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        for node in Manifest::read(&directory.path().join("devnet")).unwrap().nodes {
            wait_for_finality(&node.api_url, height + 16).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, wait_for_nodes).await;
    Command::new("sh").args(["-c", &format!("kill {}", process.id().unwrap())]).status().await.unwrap();
    assert!(process.wait().await.unwrap().success() && result.is_ok());
}

async fn check_payment_index(directory: &Path) {
    let genesis = read_genesis(&directory.join("devnet/genesis.json")).unwrap();
    let [sender, recipient] = [0, 1]
        .map(|index| read_key_file(&directory.join(format!("devnet/account-keys/{index}.key"))).unwrap().public_key());
    let compute_hash = |amount, reference: &str| {
        let transfer =
            Transfer { recipient, asset: genesis.parse_asset("USD").unwrap(), amount, reference: reference.into() };
        Some(Action::Transfer(transfer).compute_content_hash())
    };
    let payments = [
        ("transfer-c5a38ba", PaymentState::Final, compute_hash(200, "Transfer-c5a38ba")),
        ("transfer-9d47542", PaymentState::Final, compute_hash(200, "Transfer-9d47542")),
        ("row-c5a38ba", PaymentState::Final, compute_hash(300, "=\"001\"")),
        ("row-9d47542", PaymentState::Final, compute_hash(300, "=\"002\"")),
        ("rejected-c5a38ba", PaymentState::NotFound, None),
        ("rejected-9d47542", PaymentState::NotFound, None),
    ];
    let ids = payments.iter().map(|payment| PaymentId::from_idempotency_key(payment.0).unwrap()).collect();
    let request = PaymentLookupRequest { ids, ..Default::default() };
    let references = ["row-9b2e6f3", "row-c5a38ba", "row-9d47542", "1", "2", "transfer-9d47542", "unpaid"];
    let queries = references.map(|reference| ReferenceQuery {
        recipient,
        asset: "USD".into(),
        reference: reference.into(),
        amount: None,
    });
    let reference_request = ReferenceLookupRequest { queries: queries.into(), from_height: None };

    for (_, url, _) in &start_nodes(directory, directory, 4).await {
        let node = NodeClient::new(url).unwrap();
        let (payment_list, reference_list) = loop {
            let list = node.look_up_payments(&sender, &request, WaitQuery::default()).await.unwrap();
            match node.look_up_references(&sender, &reference_request).await {
                Ok(references) if list.results.iter().all(|result| result.status != PaymentState::Unknown) => {
                    break (list, references);
                }
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        let results = payment_list.results.iter().map(|result| (result.status, result.content_hash));
        assert_eq!(Vec::from_iter(results), payments.map(|(_, state, content_hash)| (state, content_hash)));
        let amounts =
            reference_list.results.iter().map(|matches| matches.iter().map(|found| found.amount).sum::<u64>());
        assert_eq!(Vec::from_iter(amounts), [100, 100, 100, 300, 300, 200, 0]);
    }
}

#[tokio::test]
async fn the_first_start_indexes_the_payments_of_every_release() {
    let directory = extract_originals("9d47542-payments").await;
    tokio::time::timeout(TEST_TIMEOUT, check_payment_index(directory.path())).await.unwrap();
}

#[tokio::test]
async fn the_blocks_of_every_release_are_archived_and_verify_on_another_node() {
    for name in [ARCHIVE, "c5a38ba-pay", "9d47542-payments"] {
        let directory = extract_originals(name).await;
        let (config_file, joiner_path) =
            (directory.path().join("devnet/nodes/0/node.toml"), directory.path().join("joiner"));
        let config = NodeConfig::read(&config_file).unwrap();
        let create_options = |archive: ArchiveOptions| StoreOptions {
            archive: Some(archive.into()),
            certificate_heights: 0,
            segment_bytes: 64 << 10,
            ..StoreOptions::default()
        };
        let prune_until = async |store: &mut Store, is_met: &dyn Fn(StoreReader) -> bool| {
            let poll_store = async {
                while !store.prune_history().map(|()| is_met(store.create_reader())).unwrap() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            tokio::time::timeout(TEST_TIMEOUT, poll_store).await.unwrap()
        };
        let archive = ArchiveOptions::new(&config.data_directory);
        let (mut store, recovered) = open_store(&config_file, create_options(archive.clone()));
        prune_until(&mut store, &|reader| reader.get_archived_height() + 8 > recovered.final_block.0).await;
        let (reader, genesis) = (store.create_reader(), read_genesis(&config.genesis_file).unwrap());
        let height = reader.get_archived_height();

        let options =
            create_options(ArchiveOptions { sources: vec![archive.location], ..ArchiveOptions::new(&joiner_path) });
        let (mut joiner, _) = Store::open(&joiner_path, &genesis, &PublicKey([1; 32]), options).unwrap();
        let read_block =
            |reader: &StoreReader, height| reader.read_executed_block(height).unwrap().into_option().unwrap();
        for height in [height - 1, height] {
            let ((executed, risk), proof) = (read_block(&reader, height), reader.read_finality_proof(height).unwrap());
            let (proof, epoch_proofs) = (
                proof.into_option().unwrap(),
                Vec::from_iter((0..).map_while(|epoch| reader.read_epoch_proof(epoch).unwrap())),
            );
            if joiner.create_reader().get_stored_height() == 0 {
                let metadata =
                    SnapshotMetadata { block: executed.block, chain_state: Vec::new(), ledger_manifest: Vec::new() };
                joiner.install_snapshot(&metadata, std::iter::empty(), risk, &proof, &epoch_proofs).unwrap();
            } else {
                let table = epoch_proofs.get((height / genesis.parameters.epoch_length).saturating_sub(1) as usize);
                joiner.append_finalization(&[(executed, risk)], &proof, table.map(|proof| &proof.next_table)).unwrap();
                joiner.append_reported_block(height, joiner.get_last_hash()).and_then(|()| joiner.commit()).unwrap();
            }
        }
        prune_until(&mut joiner, &|reader| reader.get_first_contiguous_height() == 1).await;
        let mut transaction_count = 0;
        for height in 1..height {
            let (expected, copy) =
                (read_block(&reader, height).0, allow_archive_reads(|| read_block(&joiner.create_reader(), height)).0);
            assert!(
                copy == ExecutedBlock { block: expected.block.prune_signatures().into(), ..expected },
                "{name} at height {height}"
            );
            transaction_count += copy.payload.len();
        }
        assert!(transaction_count > 0, "{name}");
    }
}

#[tokio::test]
async fn the_packs_extracts_and_pruned_payments_of_release_1e56fed8_open_whole() {
    let directory = extract_originals("1e56fed8-tiers").await;
    let directory = directory.path();
    let payment: Value = serde_json::from_slice(&fs::read(directory.join("payment.json")).unwrap()).unwrap();
    let recipient = read_key_file(&directory.join("devnet/account-keys/1.key")).unwrap().public_key();
    let check_nodes = async {
        for (index, (_, url, _)) in start_nodes(directory, directory, 4).await.iter().enumerate() {
            wait_for_finality(url, payment["position"]["height"].as_u64().unwrap()).await;
            let options = format!("{KEY_OPTION} --node {url}");
            let transfer =
                format!("transfer {options} --to {recipient} --asset USD --amount 2 --json --idempotency-key");
            assert_eq!(run_command(directory, &format!("{transfer} old")).await.parse_json(0)["id"], payment["id"]);
            assert_eq!(
                run_command(directory, &format!("{transfer} new-{index}")).await.parse_json(0)["status"],
                "final"
            );
            let height = &payment["position"]["height"];
            let output =
                run_command(directory, &format!("statement {options} --to-height {height} --output new.csv")).await;
            assert_eq!(output.exit_code == 0, index != 2, "only node 2 prunes: {}", output.stderr);
            assert_eq!(read_statement(&directory.join("new.csv")), read_statement(&directory.join("statement.csv")));
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, check_nodes).await.unwrap();
}

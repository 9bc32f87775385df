//! Faults of one node's environment, on networks with one signer.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_client::NodeClient;
use nilvara_config::{NodeConfig, write_genesis, write_key_file};
use nilvara_storage::initialize_signing_state;
use nilvara_types::{Genesis, Parameters, Profile, SecretKey, Signer};
use tokio::process::Child;

use crate::{process::build_command, wait_until};

const TIMEOUT: Duration = Duration::from_secs(240);
const EPOCH_LENGTH: u64 = 12;

/// Writes the files of a node that holds all the weight. Every call gives the same key and network.
fn create_node_files(directory: &Path) -> NodeConfig {
    let key = SecretKey::derive_insecure("single-signer", 0);
    let parameters = Parameters { epoch_length: EPOCH_LENGTH, snapshot_interval: 8, ..Profile::Fast.to_parameters() };
    let mut config = NodeConfig {
        genesis_file: directory.join("genesis.json"),
        key_file: directory.join("node.key"),
        data_directory: directory.join("data"),
        hash_rate: parameters.get_vote_rate() * parameters.initial_vote_work as f64,
        ..NodeConfig::default()
    };
    config.api.listen_address.set_port(0);
    config.network.listen_address = config.api.listen_address;
    let genesis = Genesis::new("single", 0, parameters, &[], vec![Signer { key: key.public_key(), weight: 1 }], &[]);
    write_genesis(&config.genesis_file, &genesis, &[]).unwrap();
    write_key_file(&config.key_file, &key).unwrap();
    initialize_signing_state(&config.data_directory, &key.public_key()).unwrap();
    config.write(&directory.join("node.toml")).unwrap();
    config
}

struct Node {
    process: Child,
    client: NodeClient,
    peer_address: String,
}

impl Node {
    async fn start(directory: &Path) -> Self {
        let log_path = directory.join("node.log");
        let mut command = build_command(directory, "node --config node.toml --log-level info");
        let process = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
        let read_log = || fs::read_to_string(&log_path).unwrap();
        wait_until("the node has started", TIMEOUT, async || read_log().contains("miner=")).await;
        let read_field = |name| read_log().split(' ').find_map(|field| field.strip_prefix(name)).unwrap().to_owned();
        let client = NodeClient::new(&format!("http://{}", read_field("api="))).unwrap();
        Self { process, client, peer_address: read_field("peers=") }
    }

    async fn wait_for_height(&self, height: u64) {
        let is_reached = async || self.client.get_status().await.unwrap().final_height >= height;
        wait_until("the height is final", TIMEOUT, is_reached).await;
    }
}

fn list_snapshots(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory.join("data/snapshots")).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "snapshot")).collect()
}

#[tokio::test]
async fn both_sides_of_a_fork_of_several_epochs_halt_permanently() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first_path, second_path] = directories.each_ref().map(|directory| directory.path());
    let [_, mut config] = [first_path, second_path].map(create_node_files);
    let (first, mut second) = (Node::start(first_path).await, Node::start(second_path).await);
    second.wait_for_height(4 * EPOCH_LENGTH).await;
    second.process.kill().await.unwrap();
    config.network.bootstrap_addresses.push(first.peer_address.clone());
    config.write(&second_path.join("node.toml")).unwrap();

    let mut nodes = [first, Node::start(second_path).await];
    for Node { client, .. } in &nodes {
        wait_until("the node halts", TIMEOUT, async || client.get_status().await.unwrap().conflict_height == Some(1))
            .await;
    }
    // A node withdraws its outcomes at once, without waiting for the fsync of the evidence.
    let read_log = || fs::read_to_string(first_path.join("node.log")).unwrap();
    wait_until("the halt is stored", TIMEOUT, async || read_log().contains("the halt at height 1 is stored")).await;
    for node in &mut nodes {
        node.process.kill().await.unwrap();
    }
    let status = Node::start(first_path).await.client.get_status().await.unwrap();
    assert_eq!((status.conflict_height, status.withheld_reason), (Some(1), Some(nilvara_api::Reason::Halted)));
}

#[tokio::test]
async fn a_node_with_damaged_snapshots_rebuilds_its_state_and_signs_again() {
    let directory = tempfile::tempdir().unwrap();
    create_node_files(directory.path());
    let mut node = Node::start(directory.path()).await;
    wait_until("two snapshots exist", TIMEOUT, async || list_snapshots(directory.path()).len() == 2).await;
    let final_height = node.client.get_status().await.unwrap().final_height;
    node.process.kill().await.unwrap();
    // The first is found when the file is opened, and the second when it is read.
    for (path, offset) in list_snapshots(directory.path()).into_iter().zip([0, 2_000]) {
        let mut image = fs::read(&path).unwrap();
        image[offset] ^= 1;
        fs::write(path, image).unwrap();
    }
    let node = Node::start(directory.path()).await;
    assert!(node.client.get_status().await.unwrap().final_height >= final_height);
    node.wait_for_height(final_height + EPOCH_LENGTH).await;
}

#[tokio::test]
async fn a_node_whose_standard_error_is_a_full_pipe_keeps_finalizing() {
    let directory = tempfile::tempdir().unwrap();
    create_node_files(directory.path());
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let node_writer = writer.try_clone().unwrap();
    std::thread::spawn(move || writer.write_all(&vec![0; 4 << 20]));
    let mut command = build_command(directory.path(), "node --config node.toml --log-level debug");
    let _process = command.stderr(node_writer).spawn().unwrap();
    wait_until("two snapshots exist", TIMEOUT, async || list_snapshots(directory.path()).len() == 2).await;
}

//! A node replaces damaged index runs, snapshots and old segments, and never gives an incomplete statement meanwhile.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_client::NodeClient;
use nilvara_storage::StoreOptions;
use nilvara_testbed::{Devnet, DevnetOptions, LoadOptions, run_load};
use tempfile::TempDir;

use crate::{
    process::{build_command, start_devnet},
    store::open_store,
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(240);
const PAGE_BYTES: usize = 1_024;

/// Node 0 is stopped. The heights up to `last_height` have transfers, and are in its index runs and its one sealed segment.
struct Fixture {
    devnet: Devnet,
    last_height: u64,
    _directory: TempDir,
}

impl Fixture {
    async fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = DevnetOptions { account_count: 8, ..DevnetOptions::new(directory.path(), 4) };
        options.parameter_overrides =
            ["epoch_length=20", "snapshot_interval=6"].map(|text| text.parse().unwrap()).into();
        let devnet = start_devnet(&options).await;
        let load_options = LoadOptions::new(directory.path(), 100.0, Duration::from_secs(5));
        assert!(run_load(&load_options, std::future::pending()).await.unwrap().final_count > 0);
        let last_height = devnet.create_client(0).unwrap().get_status().await.unwrap().tip_height;
        let mut fixture = Self { devnet, last_height, _directory: directory };
        fixture.kill_after_two_snapshots(last_height).await;

        let options = StoreOptions { segment_bytes: 1, index_flush_entry_count: 200, ..StoreOptions::default() };
        let (mut store, recovered) = open_store(&fixture.devnet.manifest().nodes[0].config_file, options);
        store.append_signing_state(&recovered.signing_state.unwrap()).and_then(|()| store.commit()).unwrap();
        wait_until("an index run exists", TIMEOUT, async || !fixture.list_files("index", "run").is_empty()).await;
        drop(store);
        // The sealed segment also holds the tentative blocks, and start-up must need none of its blocks.
        let sealed_height = recovered.stored_height + recovered.tentative_blocks.len() as u64;
        fixture.devnet.restart_node(0).await.unwrap();
        fixture.kill_after_two_snapshots(sealed_height).await;
        fixture
    }

    async fn kill_after_two_snapshots(&mut self, height: u64) {
        let is_later = |path: &PathBuf| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap() > height;
        let count_snapshots = || self.list_files("snapshots", "snapshot").into_iter().filter(is_later).count();
        wait_until("two later snapshots exist", TIMEOUT, async || count_snapshots() > 1).await;
        self.devnet.kill_node(0).unwrap();
    }

    fn list_files(&self, subdirectory: &str, extension: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.devnet.directory().join("nodes/0/data").join(subdirectory)).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.extension().is_some_and(|found| found == extension));
        paths.sort();
        paths
    }

    /// Returns `None` if the command fails. Omits the column `risk`, which differs between nodes.
    async fn export_statement(&self, index: usize) -> Option<Vec<String>> {
        let (url, height) = (&self.devnet.manifest().nodes[index].api_url, self.last_height);
        let arguments = format!("statement --key account-keys/0.key --to-height {height} --node {url}");
        let output = build_command(self.devnet.directory(), &arguments).output().await.unwrap();
        let omit_risk = |line: &str| {
            let mut cells = Vec::from_iter(line.split(','));
            cells.remove(cells.len() - 2);
            cells.join(",")
        };
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap().lines().map(omit_risk).collect())
    }

    /// Checks that the running node 0 signs, and gives the statement and the blocks of an intact node.
    async fn check_repair(&self) {
        let [node, peer] = [0, 1].map(|index| self.devnet.create_client(index).unwrap());
        let tip_height = peer.get_status().await.unwrap().tip_height.max(self.last_height);
        for client in [&node, &peer] {
            wait_until("the node finalizes and signs", TIMEOUT, async || {
                let status = client.get_status().await.unwrap();
                status.final_height > tip_height && status.is_signing
            })
            .await;
        }
        wait_until("the node gives a statement", TIMEOUT, async || {
            let statements = self.export_statement(0).await.zip(self.export_statement(1).await);
            statements.inspect(|(rows, expected)| assert!(rows == expected && rows.len() > 1, "{rows:?}")).is_some()
        })
        .await;
        for height in 1..=self.last_height {
            let expected = peer.get_executed_block(height).await.unwrap();
            let is_served = async || node.get_executed_block(height).await.is_ok_and(|block| block == expected);
            wait_until("the node serves the block", TIMEOUT, is_served).await;
        }
    }

    async fn wait_for_warning(&self, text: &str) {
        let path = self.devnet.directory().join("nodes/0/node.log");
        wait_until(text, TIMEOUT, async || String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(text)).await;
    }
}

/// Alters one byte in every page from `first_offset` on, without replacing the file.
fn damage_file(path: &Path, first_offset: usize) {
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    for (offset, byte) in fs::read(path).unwrap().into_iter().enumerate().skip(first_offset).step_by(PAGE_BYTES) {
        file.write_all_at(&[!byte], offset as u64).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_index_runs_and_then_a_damaged_old_segment_are_replaced() {
    let mut fixture = Fixture::create().await;
    // Start-up reads only the header of a run.
    fixture.list_files("index", "run").iter().for_each(|path| damage_file(path, 200));
    fixture.devnet.restart_node(0).await.unwrap();
    fixture.check_repair().await;
    fixture.wait_for_warning("rebuilding a damaged index run").await;

    damage_file(&fixture.list_files("log", "log")[0], 0);
    fixture.check_repair().await;
    fixture.wait_for_warning("a stored block is damaged").await;
}

/// Returns the files of the LSM trees' tables below `directory`.
fn list_table_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let is_table = directory.ends_with("tables");
    paths
        .flat_map(|path| if path.is_dir() { list_table_files(&path) } else { Vec::from_iter(is_table.then_some(path)) })
        .collect()
}

/// Restarts a node, which fails if it loads the genesis. The entry count of the opening balances stays intact.
async fn restart_without_opening_balances(devnet: &mut Devnet, index: usize) {
    let path = nilvara_config::get_balances_path(&devnet.manifest().genesis_file);
    damage_file(&path, 8);
    devnet.restart_node(index).await.unwrap();
    // The second inversion restores the file, which statements read.
    damage_file(&path, 8);
}

/// Damages both snapshots of node 0, and starts it once its peers are `lag` heights ahead.
async fn check_state_fetch(lag: u64) {
    let mut fixture = Fixture::create().await;
    let recovered = open_store(&fixture.devnet.manifest().nodes[0].config_file, StoreOptions::default()).1;
    let (final_height, final_hash) = recovered.final_block;
    let table_files = list_table_files(&fixture.devnet.directory().join("nodes/0/data/state"));
    assert!(!table_files.is_empty());
    // Unlike an inversion, this does not cancel out among the links to one file.
    for path in table_files {
        fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0xa5; 64], 0).unwrap();
    }
    let peer = fixture.devnet.create_client(1).unwrap();
    let is_ahead = async || peer.get_status().await.unwrap().final_height >= final_height + lag;
    wait_until("the peers are ahead", TIMEOUT, is_ahead).await;
    restart_without_opening_balances(&mut fixture.devnet, 0).await;

    let client = fixture.devnet.create_client(0).unwrap();
    assert!(client.get_status().await.unwrap().final_height >= final_height);
    fixture.check_repair().await;
    assert_eq!(client.get_executed_block(final_height).await.unwrap().block.hash(), final_hash);
    let log = fs::read_to_string(fixture.devnet.directory().join("nodes/0/node.log")).unwrap();
    assert!(log.contains("fetched a snapshot") && !log.contains("does not match the marker"), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_damage_in_both_snapshots_fetches_its_state_and_keeps_its_log_and_its_trust() {
    check_state_fetch(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_damage_in_both_snapshots_fetches_a_newer_one_after_a_long_outage() {
    check_state_fetch(24).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_node_fetches_a_snapshot_instead_of_loading_a_large_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = DevnetOptions { account_count: 140_000, ..DevnetOptions::new(directory.path(), 4) };
    options.parameter_overrides = vec!["snapshot_interval=6".parse().unwrap()];
    let mut devnet = start_devnet(&options).await;
    let peer = devnet.create_client(0).unwrap();
    let is_above = async |client: &NodeClient, height| client.get_status().await.unwrap().final_height > height;
    wait_until("the peers have a snapshot", TIMEOUT, async || is_above(&peer, 12).await).await;
    devnet.kill_node(3).unwrap();
    fs::remove_dir_all(directory.path().join("nodes/3/data")).unwrap();
    restart_without_opening_balances(&mut devnet, 3).await;

    let (node, tip_height) = (devnet.create_client(3).unwrap(), peer.get_status().await.unwrap().tip_height);
    wait_until("the node finalizes", TIMEOUT, async || is_above(&node, tip_height).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_starts_with_damage_in_an_index_run_a_snapshot_and_an_old_segment() {
    let mut fixture = Fixture::create().await;
    damage_file(&fixture.list_files("index", "run")[0], 0);
    damage_file(fixture.list_files("snapshots", "snapshot").last().unwrap(), 2_000);
    damage_file(&fixture.list_files("log", "log")[0], 0);
    damage_file(&fixture.list_files("log", "heights")[0], 0);
    fixture.list_files("index", "span").iter().for_each(|path| damage_file(path, 0));
    fixture.devnet.restart_node(0).await.unwrap();
    fixture.check_repair().await;
}

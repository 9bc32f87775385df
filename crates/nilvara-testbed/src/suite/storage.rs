//! A random schedule of changed storage settings, failed reads, damaged and restored files, on all nodes but the first.
//!
//! Afterwards every account must be able to pay through every node, and its history must equal that on the first one. Failed
//! reads and the archive's latency need `nilvara-replay`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use nilvara_api::ErrorCode;
use nilvara_config::{ArchiveConfig, StorageConfig};
use rand::{RngExt, seq::IndexedRandom};
use tokio::{process::Command, time::sleep};
use walkdir::WalkDir;

use super::{
    harness::{Harness, RECOVERY_TIMEOUT, run_command},
    operations::Operator,
    payers::Payers,
    queries::QueryChecker,
};

const UNDISTURBED_NODE: usize = 0;
const STEP_COUNT: usize = 8;
/// The packs of a run must have ten times as many bytes.
const CACHE_BYTES: usize = 256 << 10;
const READ_ERROR_DURATION: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RESTORED_DIRECTORIES: [&str; 10] =
    ["log", "index", "payment-index", "catalog", "served", "extracts", "archive", "epochs", "snapshots", "state"];

#[derive(Clone, Copy, Debug)]
enum Step {
    Settings,
    ReadErrors,
    Damage,
    DamageAndRestore,
    RestoreDirectories,
    InterruptedRestore,
    EmptyDisk,
}

/// With their weights.
const STEPS: [(Step, u32); 7] = [
    (Step::Settings, 5),
    (Step::ReadErrors, 3),
    (Step::Damage, 1),
    (Step::DamageAndRestore, 2),
    (Step::RestoreDirectories, 2),
    (Step::InterruptedRestore, 1),
    (Step::EmptyDisk, 1),
];

struct Schedule<'a> {
    operator: Operator<'a>,
    payers: Payers,
    /// By node, whether it may have pruned a block without keeping the first payer's history.
    may_lack_served_history: Vec<bool>,
}

pub(super) async fn run_random_storage(harness: &mut Harness) -> Result<()> {
    let network = harness.clients[UNDISTURBED_NODE].get_network().await?;
    let checker = QueryChecker::new(harness.clients.clone(), &network, None);
    let (payers, may_lack_served_history) = (Payers::new(harness)?, vec![false; harness.clients.len()]);
    let schedule = Schedule { operator: Operator { harness, checker: &checker }, payers, may_lack_served_history };
    tokio::select! {
        result = schedule.run_steps() => result,
        Err(error) = checker.send_queries() => Err(error),
    }
}

fn list_files(directory: &Path) -> impl Iterator<Item = walkdir::DirEntry> {
    WalkDir::new(directory).sort_by_file_name().into_iter().flatten().filter(|entry| entry.file_type().is_file())
}

fn remove_optional_directory(path: &Path) -> std::io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

impl Schedule<'_> {
    async fn run_steps(mut self) -> Result<()> {
        let nodes = self.operator.harness.list_nodes().split_off(UNDISTURBED_NODE + 1);
        self.payers.send_payments(UNDISTURBED_NODE).await?;
        for &node in &nodes {
            self.change_settings(node, true).await?;
        }
        for _ in 0..STEP_COUNT {
            let random = &mut self.operator.harness.random;
            let (node, step) =
                (*nodes.choose(random).expect("there are 4 nodes"), STEPS.choose_weighted(random, |entry| entry.1)?.0);
            self.operator.harness.log_step(&format!("Step {step:?} on node {node}"));
            self.may_lack_served_history[node] |= !matches!(step, Step::Settings | Step::ReadErrors);
            match step {
                Step::Settings => self.change_settings(node, true).await?,
                Step::ReadErrors => self.inject_read_errors(node).await?,
                Step::Damage => self.operator.restart_with_damage(node).await?,
                Step::DamageAndRestore => self.damage_and_restore_files(node).await?,
                Step::RestoreDirectories | Step::InterruptedRestore => self.restore_backup(node, step).await?,
                Step::EmptyDisk => {
                    self.operator.harness.kill_nodes(&[node])?;
                    self.operator.harness.erase_disks(&[node])?;
                    self.operator.harness.restart_nodes(&[node], &[]).await?;
                }
            }
            self.operator.wait_until_ready().await?;
            self.payers.send_payments(node).await?;
            self.operator.harness.sleep_randomly(0.0..8.0).await;
        }
        let was_large = self.find_large_archive(&nodes).is_some();
        self.check_accounts(&nodes).await?;
        // These must fetch their history again.
        let mut unchecked_nodes =
            Vec::from_iter(nodes.iter().copied().filter(|&node| self.operator.checker.may_prune(node)));
        for &node in &unchecked_nodes {
            self.change_settings(node, false).await?;
        }
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let large_node = loop {
            if let Some(node) = self.find_large_archive(&nodes) {
                break node;
            }
            ensure!(Instant::now() < deadline, "no archive has ten times the {CACHE_BYTES} bytes of its cache");
            sleep(POLL_INTERVAL).await;
        };
        unchecked_nodes.extend(Some(large_node).filter(|node| !was_large && !unchecked_nodes.contains(node)));
        self.check_accounts(&unchecked_nodes).await
    }

    fn find_large_archive(&self, nodes: &[usize]) -> Option<usize> {
        nodes.iter().copied().find(|&node| self.count_archive_bytes(node) >= 10 * CACHE_BYTES as u64)
    }

    fn count_archive_bytes(&self, node: usize) -> u64 {
        let paths = self.list_archive_paths(node);
        paths.iter().flat_map(|path| list_files(path)).filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
    }

    async fn check_accounts(&mut self, nodes: &[usize]) -> Result<()> {
        self.operator.harness.log_step("Check the accounts");
        for &node in nodes {
            self.payers.send_payments(node).await?;
        }
        let check_node = |&node: &usize| {
            let complete_count = match (self.operator.checker.may_prune(node), self.may_lack_served_history[node]) {
                (false, _) => usize::MAX,
                (true, may_lack) => usize::from(!may_lack),
            };
            // A node that prunes repairs no pack of an earlier run.
            let has_lost_packs = self.may_lack_served_history[node] && self.list_archive_paths(node)[0].exists();
            let codes: &'static [_] = &[ErrorCode::HistoryUnavailable, ErrorCode::ArchiveUnavailable];
            self.payers.check_node(node, UNDISTURBED_NODE, complete_count, &codes[..1 + usize::from(has_lost_packs)])
        };
        try_join_all(nodes.iter().map(check_node)).await.map(drop)
    }

    /// Returns the default location of the packs, and the remote one.
    fn list_archive_paths(&self, node: usize) -> [PathBuf; 2] {
        let directory = self.operator.harness.get_data_directory(node);
        [directory.join("archive/packs"), directory.with_file_name("archive.remote")]
    }

    fn draw_settings(&mut self, node: usize, may_prune: bool) -> Result<StorageConfig> {
        let [_, remote_path] = self.list_archive_paths(node);
        let (addresses, random) = (self.payers.list_addresses(), &mut self.operator.harness.random);
        let (is_remote, has_limit) = (random.random_ratio(2, 5), may_prune && random.random_ratio(3, 5));
        let (limits_space, served_count) = (random.random_ratio(1, 3), random.random_range(0..=addresses.len()));
        let served_path = remote_path.with_file_name("served.txt");
        fs::write(
            &served_path,
            String::from_iter(addresses[..served_count].iter().map(|address| format!("{address}\n"))),
        )?;
        Ok(StorageConfig {
            served_accounts_file: (served_count > 0).then_some(served_path),
            archive: is_remote.then(|| ArchiveConfig { directory: Some(remote_path), ..Default::default() }),
            archive_cache_bytes: Some(CACHE_BYTES),
            recent_bytes: Some(1 << random.random_range(18..22)).filter(|_| is_remote || !has_limit),
            retained_heights: Some(random.random_range(10..100)).filter(|_| has_limit && !limits_space),
            // No disk has this much.
            min_free_bytes: Some(1 << 60).filter(|_| has_limit && limits_space),
            certificate_heights: Some(1 << random.random_range(3..7)),
            segment_bytes: Some(1 << random.random_range(17..20)),
            ..Default::default()
        })
    }

    /// Moves the archive with its setting, as the manual says.
    async fn change_settings(&mut self, node: usize, may_prune: bool) -> Result<()> {
        self.operator.harness.kill_nodes(&[node])?;
        let (storage, mut paths) = (self.draw_settings(node, may_prune)?, self.list_archive_paths(node));
        paths.rotate_left(usize::from(storage.archive.is_none()));
        if paths[0].exists() {
            // A restored directory can have older default packs.
            fs::create_dir_all(&paths[1])?;
            run_command(Command::new("cp").arg("-a").arg(paths[0].join(".")).arg(&paths[1])).await?;
            fs::remove_dir_all(&paths[0])?;
        }
        let prunes = storage.archive.is_none() && storage.retained_heights.or(storage.min_free_bytes).is_some();
        self.may_lack_served_history[node] |= prunes && storage.served_accounts_file.is_none();
        let Operator { harness, checker } = &mut self.operator;
        // Like a new disk, it answers `syncing` for old outcomes until it has fetched their blocks.
        harness.replaced_disks.extend((checker.may_prune(node) && !prunes).then_some(node));
        checker.set_pruning(node, prunes || checker.may_prune(node));
        harness.log_step(&format!("Node {node} gets {}", toml::to_string(&storage)?.replace('\n', "; ")));
        harness.edit_config(node, |config| config.storage = storage)?;
        harness.restart_nodes(&[node], &[]).await?;
        self.operator.wait_until_ready().await?;
        self.operator.checker.set_pruning(node, prunes);
        Ok(())
    }

    /// A failed read may end the process, which a service manager starts again. It must lose nothing.
    async fn inject_read_errors(&mut self, node: usize) -> Result<()> {
        let harness = &mut *self.operator.harness;
        let variable = format!("NILVARA_REPLAY_READ_ERROR_ODDS={}", 1 << harness.random.random_range(5..11));
        harness.log_step(&variable);
        harness.kill_nodes(&[node])?;
        let (end_time, mut is_running) = (Instant::now() + READ_ERROR_DURATION, false);
        while Instant::now() < end_time {
            if !is_running {
                harness.devnet.spawn_node(node, &["env", &variable])?;
            }
            sleep(POLL_INTERVAL).await;
            let exits = harness.devnet.take_exited_nodes();
            ensure!(exits.iter().all(|exit| exit.0 == node), "the nodes {exits:?} have exited");
            is_running = exits.is_empty();
        }
        if is_running {
            // It may have exited since.
            harness.devnet.kill_node(node).ok();
        }
        harness.restart_nodes(&[node], &[]).await
    }

    /// Runs the node without some files, and then puts them back, unless the node has written them again.
    async fn damage_and_restore_files(&mut self, node: usize) -> Result<()> {
        let harness = &mut *self.operator.harness;
        harness.kill_nodes(&[node])?;
        harness.replaced_disks.push(node);
        let name = RESTORED_DIRECTORIES.choose(&mut harness.random).expect("the list is not empty");
        let mut contents = Vec::new();
        for path in harness.choose_files(&harness.get_data_directory(node).join(name)) {
            harness.log_step(&format!("Delete {} for one run", path.display()));
            contents.push((fs::read(&path)?, path.clone()));
            fs::remove_file(path)?;
        }
        self.operator.restart_repeatedly(node).await?;
        let harness = &mut *self.operator.harness;
        harness.sleep_randomly(0.0..10.0).await;
        harness.kill_nodes(&[node])?;
        for (content, path) in contents.iter().filter(|(_, path)| !path.exists() && path.with_file_name(".").exists()) {
            fs::write(path, content)?;
        }
        self.operator.restart_repeatedly(node).await
    }

    /// Restores some subdirectories of a backup, or all of it with a power loss before the files are durable.
    async fn restore_backup(&mut self, node: usize, step: Step) -> Result<()> {
        let harness = &mut *self.operator.harness;
        let (directory, backup) = (harness.get_data_directory(node), harness.get_backup_directory(node));
        harness.back_up_running_nodes(&[node]).await?;
        harness.sleep_randomly(0.0..20.0).await;
        harness.kill_nodes(&[node])?;
        harness.replaced_disks.push(node);
        if matches!(step, Step::InterruptedRestore) {
            harness.restore_backups(&[node])?;
            let share = *[0.1, 0.5, 1.0].choose(&mut harness.random).expect("the list is not empty");
            harness.log_step(&format!("Truncate a share of {share} of the restored files"));
            for entry in list_files(&directory) {
                if harness.random.random_bool(share) {
                    let length = entry.metadata()?.len();
                    let length = if harness.random.random() { 0 } else { harness.random.random_range(0..=length) };
                    fs::File::options().write(true).open(entry.path())?.set_len(length)?;
                }
            }
        } else {
            let count = harness.random.random_range(1..=3);
            for name in Vec::from_iter(RESTORED_DIRECTORIES.sample(&mut harness.random, count)) {
                if backup.join(name).exists() {
                    harness.log_step(&format!("Restore {name}"));
                    remove_optional_directory(&directory.join(name))?;
                    fs::rename(backup.join(name), directory.join(name))?;
                }
            }
            fs::remove_dir_all(backup)?;
        }
        self.operator.restart_repeatedly(node).await
    }
}

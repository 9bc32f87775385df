//! A random schedule of operators' procedures and mistakes, damaged files and faults, beside a client that checks queries.
//!
//! Like an operator, it waits only for `/v1/ready` between two steps.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nilvara_config::NodeConfig;
use nilvara_types::SecretKey;
use rand::{RngExt, seq::IndexedRandom};
use tokio::time::sleep;

use super::{
    harness::{Harness, RECOVERY_TIMEOUT},
    queries::QueryChecker,
    random,
};
use crate::{Fault, NodeSet};

const STEP_COUNT: usize = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A wrong checksum in the state ends the process, and the service manager starts it again.
const MAX_START_COUNT: usize = 3;
/// Makes the download of a short history take seconds.
const SLOW_LINK_RATE: &str = "5Mbit";

#[derive(Clone, Copy, Debug)]
enum Step {
    Faults,
    Outage,
    DiskReplacement,
    Damage,
    Deletion,
    WrongSetting,
    KeyReplacement,
}

/// With their weights.
const STEPS: [(Step, u32); 7] = [
    (Step::Faults, 1),
    (Step::Outage, 2),
    (Step::DiskReplacement, 2),
    (Step::Damage, 3),
    (Step::Deletion, 1),
    (Step::WrongSetting, 2),
    (Step::KeyReplacement, 1),
];

pub(super) struct Operator<'a> {
    pub harness: &'a mut Harness,
    pub checker: &'a QueryChecker,
}

pub(super) async fn run_random_operations(harness: &mut Harness, rate: f64) -> Result<()> {
    let pruning_node = harness.split_nodes(1).0.pop().filter(|_| harness.random.random());
    let network = harness.clients[0].get_network().await?;
    let checker = QueryChecker::new(harness.clients.clone(), &network, pruning_node);
    tokio::select! {
        result = Operator { harness, checker: &checker }.run_steps(rate) => result,
        Err(error) = checker.send_queries() => Err(error),
    }
}

impl Operator<'_> {
    async fn run_steps(mut self, rate: f64) -> Result<()> {
        self.configure_storage().await?;
        for _ in 0..STEP_COUNT {
            self.wait_until_ready().await?;
            let (step, _) = *STEPS.choose_weighted(&mut self.harness.random, |entry| entry.1)?;
            let node = self.harness.split_nodes(1).0[0];
            self.harness.log_step(&format!("Step {step:?}"));
            match step {
                Step::Faults => random::inject_overlapping_faults(self.harness, 4).await?,
                Step::Outage => self.isolate_node(node, 60.0).await?,
                Step::DiskReplacement => self.replace_disks().await?,
                Step::Damage => self.restart_with_damage(node).await?,
                Step::Deletion => {
                    self.harness.delete_derived_files(node);
                    self.harness.sleep_randomly(0.0..8.0).await;
                }
                Step::WrongSetting => self.restart_with_wrong_setting().await?,
                Step::KeyReplacement => self.replace_key(node).await?,
            }
        }
        self.wait_until_ready().await?;
        self.checker.check_whole_history().await?;
        random::run_last_scenario(self.harness, rate).await
    }

    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + 2 * RECOVERY_TIMEOUT;
        for node in self.harness.list_nodes() {
            while self.checker.read_ready_height(node).await?.is_none() {
                self.harness.check_exits()?;
                if Instant::now() > deadline {
                    let readiness = self.harness.clients[node].check_readiness().await;
                    readiness.with_context(|| format!("node {node} is not ready within {:?}", 2 * RECOVERY_TIMEOUT))?;
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn restart_with_config(&mut self, nodes: &[usize], edit: impl Fn(&mut NodeConfig, usize)) -> Result<()> {
        self.harness.kill_nodes(nodes)?;
        nodes.iter().try_for_each(|&node| self.harness.edit_config(node, |config| edit(config, node)))?;
        self.harness.restart_nodes(nodes, &[]).await
    }

    /// Draws sizes at which a short run rotates, compacts, archives and prunes the log.
    async fn configure_storage(&mut self) -> Result<()> {
        let nodes = self.harness.list_nodes();
        self.harness.kill_nodes(&nodes)?;
        for &node in &nodes {
            let (random, is_pruning) = (&mut self.harness.random, self.checker.may_prune(node));
            let storage = nilvara_config::StorageConfig {
                segment_bytes: Some(1 << random.random_range(17..22)),
                certificate_heights: Some(1 << random.random_range(4..11)),
                recent_bytes: Some(1 << random.random_range(20..28)).filter(|_| !is_pruning),
                retained_heights: Some(random.random_range(100..200)).filter(|_| is_pruning),
                replay_history: random.random_ratio(1, 4),
                ..Default::default()
            };
            self.harness.log_step(&format!("Node {node} gets {}", toml::to_string(&storage)?.replace('\n', "; ")));
            self.harness.edit_config(node, |config| config.storage = storage)?;
        }
        self.harness.restart_nodes(&nodes, &[]).await
    }

    /// Kills, pauses or partitions `node`.
    async fn isolate_node(&mut self, node: usize, max_seconds: f64) -> Result<()> {
        let harness = &mut *self.harness;
        let duration = Duration::from_secs_f64(harness.random.random_range(0.0..max_seconds));
        match harness.random.random_range(0..2 + u8::from(harness.has_proxy())) {
            0 => {
                harness.kill_nodes(&[node])?;
                sleep(duration).await;
                harness.restart_nodes(&[node], &[]).await
            }
            1 => {
                harness.log_step(&format!("Pause {node}"));
                harness.devnet.pause_node(node)?;
                sleep(duration).await;
                harness.devnet.resume_node(node)
            }
            _ => {
                harness.partition_network(&[node], false)?;
                sleep(duration).await;
                harness.apply_fault(Fault::Heal)
            }
        }
    }

    /// Erases or restores several disks in turn. Each node may sync over a slow link, and a fault may interrupt that.
    async fn replace_disks(&mut self) -> Result<()> {
        let count = self.harness.random.random_range(1..=3);
        let (nodes, _) = self.harness.split_nodes(count);
        self.harness.back_up_running_nodes(&nodes).await?;
        self.harness.sleep_randomly(0.0..25.0).await;
        for node in nodes {
            self.wait_until_ready().await?;
            self.harness.kill_nodes(&[node])?;
            if self.harness.random.random() {
                self.harness.restore_backups(&[node])?;
            } else {
                self.harness.erase_disks(&[node])?;
                fs::remove_dir_all(self.harness.get_backup_directory(node))?;
            }
            if self.harness.has_proxy() && self.harness.random.random() {
                let rate = SLOW_LINK_RATE.parse().expect("the text is a bit rate");
                self.harness.apply_fault(Fault::Bandwidth { rate, nodes: vec![NodeSet(vec![node])] })?;
            }
            self.harness.restart_nodes(&[node], &[]).await?;
            if self.harness.random.random_ratio(1, 3) {
                self.harness.sleep_randomly(0.0..8.0).await;
                self.isolate_node(node, 20.0).await?;
            }
        }
        self.wait_until_ready().await?;
        self.harness.end_network_faults()
    }

    pub async fn restart_with_damage(&mut self, node: usize) -> Result<()> {
        self.harness.kill_nodes(&[node])?;
        for _ in 0..self.harness.random.random_range(1..=3) {
            self.harness.damage_files(node)?;
        }
        self.restart_repeatedly(node).await
    }

    pub async fn restart_repeatedly(&mut self, node: usize) -> Result<()> {
        for _ in 1..MAX_START_COUNT {
            match self.harness.restart_nodes(&[node], &[]).await {
                Err(_) if self.harness.devnet.take_exited_nodes().iter().map(|exit| exit.0).eq([node]) => {}
                result => return result,
            }
        }
        self.harness.restart_nodes(&[node], &[]).await
    }

    /// Starts nodes with another directory or key, and then corrects that. They are one node, which the others can resume, or
    /// so many that none may resume.
    async fn restart_with_wrong_setting(&mut self) -> Result<()> {
        let node_count = self.harness.list_nodes().len();
        let counts = Vec::from_iter([1].into_iter().chain(node_count.div_ceil(2)..=node_count));
        let count = *counts.choose(&mut self.harness.random).expect("the list is not empty");
        let (nodes, _) = self.harness.split_nodes(count);
        let read_config = |entry: &crate::NodeEntry| NodeConfig::read(&entry.config_file);
        let configs: Vec<_> = self.harness.devnet.manifest().nodes.iter().map(read_config).collect::<Result<_, _>>()?;
        let directories = Vec::from_iter((0..node_count).map(|node| self.harness.get_backup_directory(node)));
        let setting = self.harness.random.random_range(0..3);
        self.harness
            .log_step(["An old data_directory", "An empty data_directory", "An empty key_state_directory"][setting]);
        if setting == 0 {
            self.harness.back_up_running_nodes(&nodes).await?;
            self.harness.sleep_randomly(0.0..15.0).await;
        }
        self.harness.replaced_disks.extend(&nodes);
        let select_directory = |config: &mut NodeConfig, node: usize| match setting {
            0 | 1 => config.data_directory = directories[node].clone(),
            _ => config.key_state_directory = Some(directories[node].clone()),
        };
        self.restart_with_config(&nodes, select_directory).await?;
        self.harness.sleep_randomly(0.0..20.0).await;
        self.restart_with_config(&nodes, |config, node| *config = configs[node].clone()).await?;
        Ok(nodes.iter().try_for_each(|&node| fs::remove_dir_all(&directories[node]))?)
    }

    async fn replace_key(&mut self, node: usize) -> Result<()> {
        let key_index = self.harness.random.random();
        let key_file = self.harness.get_data_directory(node).with_file_name(format!("{key_index}.key"));
        nilvara_config::write_key_file(&key_file, &SecretKey::derive_insecure("replacement", key_index))?;
        let replace_key_file = |config: &mut NodeConfig, _| {
            config.previous_key_file = Some(std::mem::replace(&mut config.key_file, key_file.clone()));
        };
        self.restart_with_config(&[node], replace_key_file).await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            self.wait_until_ready().await?;
            if !self.harness.clients[node].get_consensus().await?.signing.is_handover_pending {
                return self.restart_with_config(&[node], |config, _| config.previous_key_file = None).await;
            }
            ensure!(Instant::now() < deadline, "node {node} has not handed over within {RECOVERY_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
    }
}

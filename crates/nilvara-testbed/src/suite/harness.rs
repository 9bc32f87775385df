//! A devnet under test, and the expectations that scenarios place on its nodes.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use nilvara_api::{NodeStatus, Reason};
use nilvara_client::NodeClient;
use nilvara_config::NodeConfig;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{process::Command, time::sleep};

use crate::{Devnet, Fault, NodeSet, devnet::read_log_tail};

/// Finality must resume within this time of a heal or a restart.
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// From this time after a fault until `WITHHOLDING_DURATION`, every status must give the expected reason.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(25);
const WITHHOLDING_DURATION: Duration = Duration::from_secs(35);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Harness {
    pub devnet: Devnet,
    /// The build under test.
    pub binary: PathBuf,
    pub random: ChaCha8Rng,
    /// For each heal or restart, the time until every node had finalized a new block.
    pub recovery_seconds: Vec<f64>,
    pub replaced_disks: Vec<usize>,
    /// The failures after which the scenario continued.
    pub invariant_failures: Vec<anyhow::Error>,
    pub clients: Vec<NodeClient>,
    start_time: Instant,
}

pub(super) async fn run_command(command: &mut Command) -> Result<()> {
    let status = command.status().await.with_context(|| format!("cannot run {:?}", command.as_std()))?;
    ensure!(status.success(), "{:?} failed ({status})", command.as_std());
    Ok(())
}

fn describe_status(status: &NodeStatus) -> String {
    let NodeStatus { final_height, tip_height, withheld_reason, is_signing, .. } = status;
    format!("final_height {final_height}, tip_height {tip_height}, reason {withheld_reason:?}, is_signing {is_signing}")
}

impl Harness {
    pub fn new(devnet: Devnet, binary: &Path, seed: u64) -> Result<Self> {
        let nodes = devnet.manifest().nodes.iter();
        let clients = nodes.map(|node| Ok(devnet.create_client(node.index)?.with_request_timeout(STATUS_TIMEOUT)));
        Ok(Self {
            clients: clients.collect::<Result<_>>()?,
            devnet,
            binary: binary.into(),
            random: ChaCha8Rng::seed_from_u64(seed),
            recovery_seconds: Vec::new(),
            replaced_disks: Vec::new(),
            invariant_failures: Vec::new(),
            start_time: Instant::now(),
        })
    }

    /// Runs `nilvara COMMAND ARGUMENTS --json` with the configuration of `node`.
    pub async fn run_node_command(&self, node: usize, name: &str, arguments: &[&str]) -> Result<serde_json::Value> {
        let entry = &self.devnet.manifest().nodes[node];
        let mut command = Command::new(&entry.command[0]);
        command.arg(name).args(arguments).arg("--json").arg("--config").arg(&entry.config_file);
        let output = command.output().await?;
        let error = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{name} {}` fails on node {node}: {error}", arguments.join(" "));
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    pub fn log_step(&self, message: &str) {
        eprintln!("{:>5} s  * {message}", self.start_time.elapsed().as_secs());
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.clients.len()).collect()
    }

    /// Returns `count` consecutive nodes from a random index, and the others. The load sends the two transactions of a
    /// double spend to nodes half of the network apart, so consecutive ranges separate them.
    pub fn split_nodes(&mut self, count: usize) -> (Vec<usize>, Vec<usize>) {
        let mut selected = self.list_nodes();
        selected.rotate_left(self.random.random_range(0..self.clients.len()));
        let others = selected.split_off(count);
        (selected, others)
    }

    pub async fn sleep_randomly(&mut self, seconds: std::ops::Range<f64>) {
        sleep(Duration::from_secs_f64(self.random.random_range(seconds))).await;
    }

    /// A devnet that a release has created has none, and so no network faults.
    pub fn has_proxy(&self) -> bool {
        self.devnet.manifest().control_address.is_some()
    }

    pub fn apply_fault(&self, fault: Fault) -> Result<()> {
        self.log_step(&format!("{fault:?}"));
        self.devnet.apply_fault(&fault).map(drop)
    }

    pub fn end_network_faults(&self) -> Result<()> {
        if self.has_proxy() { self.apply_fault(Fault::Heal) } else { Ok(()) }
    }

    pub fn partition_network(&self, side: &[usize], one_way: bool) -> Result<()> {
        self.apply_fault(Fault::Partition { sides: vec![NodeSet(side.to_vec())], one_way })
    }

    pub fn pause_nodes(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.devnet.pause_node(node))
    }

    /// Pauses the nodes first, so that none runs while another one's exit is awaited.
    pub fn kill_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.log_step(&format!("Kill {nodes:?}"));
        self.pause_nodes(nodes)?;
        nodes.iter().try_for_each(|&node| self.devnet.kill_node(node))
    }

    pub fn check_exits(&mut self) -> Result<()> {
        let Some((node, status)) = self.devnet.take_exited_nodes().pop() else { return Ok(()) };
        bail!("node {node} exited unexpectedly ({status}); its log ends with:\n{}", self.read_log(node)?)
    }

    fn read_log(&self, node: usize) -> Result<String> {
        read_log_tail(&self.devnet.manifest().nodes[node].log_file)
    }

    pub async fn read_statuses(&self, nodes: &[usize]) -> Result<Vec<NodeStatus>> {
        let read_status = async |&node: &usize| {
            self.clients[node].get_status().await.with_context(|| format!("node {node} does not answer"))
        };
        join_all(nodes.iter().map(read_status)).await.into_iter().collect()
    }

    async fn check_statuses(&self, nodes: &[usize], predicate: impl Fn(&NodeStatus) -> bool) -> Result<()> {
        let statuses = nodes.iter().zip(self.read_statuses(nodes).await?);
        let failures: Vec<_> = statuses.filter(|(_, status)| !predicate(status)).collect();
        let Some((node, status)) = failures.first() else { return Ok(()) };
        bail!("{} of {} nodes fail; node {node} has {}", failures.len(), nodes.len(), describe_status(status))
    }

    /// Waits until all `nodes` satisfy `predicate` in the same poll.
    pub async fn wait_until(
        &mut self,
        nodes: &[usize],
        deadline: Instant,
        predicate: impl Fn(&NodeStatus) -> bool,
    ) -> Result<()> {
        loop {
            self.check_exits()?;
            match self.check_statuses(nodes, &predicate).await {
                Err(_) if Instant::now() + POLL_INTERVAL < deadline => sleep(POLL_INTERVAL).await,
                Ok(()) if Instant::now() > deadline => bail!("the nodes answered only after the timeout"),
                result => return result,
            }
        }
    }

    /// Expects all `nodes` to finalize a height that none of them has yet, within the timeout from `start_time`.
    async fn expect_new_final_block(&mut self, nodes: &[usize], start_time: Instant) -> Result<()> {
        self.check_exits()?;
        let height = self.read_statuses(nodes).await?.iter().map(|status| status.tip_height).max().unwrap_or(0) + 1;
        let is_final = |status: &NodeStatus| status.final_height >= height;
        let result = self.wait_until(nodes, start_time + RECOVERY_TIMEOUT, is_final).await;
        result.with_context(|| format!("height {height} is not final within {RECOVERY_TIMEOUT:?}"))
    }

    /// Expects `nodes` to finalize at least one new block, and to continue for at least `duration`.
    pub async fn expect_progress(&mut self, nodes: &[usize], duration: Duration) -> Result<()> {
        let start_time = Instant::now();
        loop {
            self.expect_new_final_block(nodes, Instant::now()).await.context("finality does not advance")?;
            if start_time.elapsed() >= duration {
                return Ok(());
            }
        }
    }

    pub async fn expect_withholding(&mut self, nodes: &[usize], reason: Reason, fault_time: Instant) -> Result<()> {
        sleep(DETECTION_TIMEOUT.saturating_sub(fault_time.elapsed())).await;
        loop {
            self.check_exits()?;
            let result = self.check_statuses(nodes, |status| status.withheld_reason == Some(reason)).await;
            result
                .with_context(|| format!("expected reason {reason:?} {:.0?} after the fault", fault_time.elapsed()))?;
            if fault_time.elapsed() >= WITHHOLDING_DURATION {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Expects for `duration` that a node whose final height stands still for the detection timeout gives a reason.
    pub async fn expect_progress_or_reason(&mut self, duration: Duration) -> Result<()> {
        let (nodes, start_time) = (self.list_nodes(), Instant::now());
        let mut last_changes = vec![(0, start_time); nodes.len()];
        while start_time.elapsed() < duration {
            self.check_exits()?;
            for (node, status) in self.read_statuses(&nodes).await?.iter().enumerate() {
                if status.final_height != last_changes[node].0 {
                    last_changes[node] = (status.final_height, Instant::now());
                }
                ensure!(
                    status.withheld_reason.is_some() || last_changes[node].1.elapsed() < DETECTION_TIMEOUT,
                    "node {node} has not finalized for {DETECTION_TIMEOUT:?}, and has {}",
                    describe_status(status)
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Expects `predicate` in every poll for `duration`. A violation fails the scenario but does not end it, so that
    /// the history shows its consequences.
    pub async fn monitor_invariant(
        &mut self,
        nodes: &[usize],
        duration: Duration,
        description: &str,
        predicate: impl Fn(&NodeStatus) -> bool,
    ) -> Result<()> {
        let (start_time, mut result) = (Instant::now(), Ok(()));
        while start_time.elapsed() < duration {
            self.check_exits()?;
            let describe_failure =
                || format!("expected after {:.1?} that the nodes {description}", start_time.elapsed());
            result = result.and(self.check_statuses(nodes, &predicate).await.with_context(describe_failure));
            sleep(POLL_INTERVAL).await;
        }
        self.invariant_failures.extend(result.err());
        Ok(())
    }

    pub async fn expect_signing(&mut self) -> Result<()> {
        let is_healthy =
            |status: &NodeStatus| status.final_height > 0 && status.is_signing && status.withheld_reason.is_none();
        let result = self.wait_until(&self.list_nodes(), Instant::now() + RECOVERY_TIMEOUT, is_healthy).await;
        result.with_context(|| format!("not every node signs within {RECOVERY_TIMEOUT:?}"))
    }

    /// Expects `nodes` to finalize again after the fault that ended at `end_time`, and records how long that took.
    pub async fn expect_resumption(&mut self, nodes: &[usize], end_time: Instant) -> Result<()> {
        self.expect_new_final_block(nodes, end_time).await.context("finality does not resume")?;
        self.recovery_seconds.push(end_time.elapsed().as_secs_f64());
        self.log_step(&format!("Recovered after {:.1?}", end_time.elapsed()));
        Ok(())
    }

    /// Expects every node to finalize and sign again after the fault that ended at `end_time`.
    pub async fn expect_recovery(&mut self, end_time: Instant) -> Result<()> {
        self.expect_resumption(&self.list_nodes(), end_time).await?;
        self.expect_signing().await
    }

    pub async fn heal_network(&mut self) -> Result<()> {
        self.apply_fault(Fault::Heal)?;
        self.expect_recovery(Instant::now()).await
    }

    /// The change takes effect at the node's next start.
    pub fn edit_config(&self, node: usize, edit: impl FnOnce(&mut NodeConfig)) -> Result<()> {
        let path = &self.devnet.manifest().nodes[node].config_file;
        let mut config = NodeConfig::read(path)?;
        edit(&mut config);
        Ok(config.write(path)?)
    }

    pub async fn restart_nodes(&mut self, nodes: &[usize], wrapper: &[&str]) -> Result<()> {
        self.log_step(&format!("Restart {nodes:?}"));
        self.devnet.restart_nodes(nodes, wrapper).await
    }

    pub async fn recover_nodes(&mut self, nodes: &[usize], wrapper: &[&str]) -> Result<()> {
        let restart_time = Instant::now();
        self.restart_nodes(nodes, wrapper).await?;
        self.expect_recovery(restart_time).await
    }

    /// Expects `node` alone to exit, with a failure code and with `message` at the end of its log.
    pub async fn expect_failure_exit(&mut self, node: usize, message: &str) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            match self.devnet.take_exited_nodes()[..] {
                [] if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                [(index, status)] if index == node && status.code().is_some_and(|code| code != 0) => break,
                ref exits => bail!("expected node {node} to exit with a failure code, but the exits are {exits:?}"),
            }
        }
        self.log_step(&format!("Node {node} exited"));
        let log = self.read_log(node)?;
        ensure!(log.contains(message), "the log of node {node} does not contain {message:?}:\n{log}");
        Ok(())
    }
}

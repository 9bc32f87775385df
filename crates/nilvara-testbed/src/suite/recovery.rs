//! Scenarios in which operators recover the network with `nilvara recovery`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nilvara_api::NodeStatus;
use serde_json::Value;
use tokio::time::sleep;

use super::harness::{Harness, RECOVERY_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Blocks from before a partition become final for 2 s, and a node gives a reason 6.75 s after its last one.
const WITHHOLDING_DELAY: Duration = Duration::from_secs(10);
const CONFIRMATION: &str = "--confirm-lost-signers";

impl Harness {
    async fn run_recovery_command(&self, node: usize, arguments: &[&str]) -> Result<Value> {
        self.run_node_command(node, "recovery", arguments).await
    }

    async fn expect_refusal(&self, node: usize, arguments: &[&str], cause: &str) -> Result<()> {
        let result = self.run_recovery_command(node, arguments).await;
        let is_refused = result.as_ref().is_err_and(|error| error.to_string().contains(cause));
        ensure!(is_refused, "expected node {node} to refuse {arguments:?} with {cause:?}, but got {result:?}");
        Ok(())
    }

    async fn run_on_nodes(&self, nodes: &[usize], arguments: &[&str]) -> Result<()> {
        self.log_step(&format!("`recovery {}` on {nodes:?}", arguments[0]));
        for &node in nodes {
            self.run_recovery_command(node, arguments).await?;
        }
        Ok(())
    }

    /// Returns the `proposal_hash` once all `nodes` show the same one.
    async fn wait_for_proposal(&mut self, nodes: &[usize]) -> Result<String> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            self.check_exits()?;
            let statuses = nodes.iter().map(|&node| self.run_recovery_command(node, &["status"]));
            let statuses = futures::future::try_join_all(statuses).await?;
            if let Some(hash) = statuses[0]["proposal_hash"].as_str()
                && statuses.iter().all(|status| status["proposal_hash"] == hash)
            {
                return Ok(hash.into());
            }
            ensure!(Instant::now() < deadline, "the nodes agree on no proposal: {}", Value::from(statuses));
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the hash of the recovery if other nodes follow it only after a confirmation.
    async fn recover_network(&mut self, nodes: &[usize]) -> Result<Option<String>> {
        self.run_on_nodes(nodes, &["begin"]).await?;
        let hash = self.wait_for_proposal(nodes).await?;
        let needs_confirmation = self.run_recovery_command(nodes[0], &["status"]).await?["needs_confirmation"] == true;
        let arguments = ["approve", &hash].into_iter().chain(needs_confirmation.then_some(CONFIRMATION));
        self.run_on_nodes(nodes, &Vec::from_iter(arguments)).await?;
        self.expect_resumption(nodes, Instant::now()).await?;
        Ok(needs_confirmation.then_some(hash))
    }

    /// Expects each of `hashes` in turn to stop `nodes`, until their operators confirm it.
    async fn confirm_recoveries(&mut self, nodes: &[usize], hashes: &[&str]) -> Result<()> {
        for &node in nodes {
            for hash in hashes {
                let deadline = Instant::now() + RECOVERY_TIMEOUT;
                while self.wait_for_proposal(&[node]).await? != *hash {
                    ensure!(Instant::now() < deadline, "node {node} does not show recovery {hash}");
                    sleep(POLL_INTERVAL).await;
                }
                let status = self.read_statuses(&[node]).await?.remove(0);
                ensure!(status.withheld_reason.is_some() && !status.is_signing, "node {node} ignores recovery {hash}");
                self.expect_refusal(node, &["approve", hash], CONFIRMATION).await?;
                self.run_on_nodes(&[node], &["approve", hash, CONFIRMATION]).await?;
            }
        }
        self.expect_resumption(nodes, Instant::now()).await
    }

    async fn kill_and_restart(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill_nodes(nodes)?;
        self.restart_nodes(nodes, &[]).await
    }
}

/// 40% are killed. At the end one of them returns with its disk, and the others without.
pub(super) async fn lose_signers(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (lost, survivors) = harness.split_nodes((2 * node_count).div_ceil(5));
    harness.kill_nodes(&lost)?;
    let hash = harness.recover_network(&survivors).await?.context("60% have recovered without a confirmation")?;
    harness.erase_disks(&lost[1..])?;
    harness.restart_nodes(&lost, &[]).await?;
    harness.confirm_recoveries(&lost, &[&hash]).await
}

/// All survivors are killed after each step of one recovery. Then a third of them are lost too, and the rest recover again.
pub(super) async fn interrupt_and_repeat(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (lost, mut survivors) = harness.split_nodes((2 * node_count).div_ceil(5));
    harness.kill_nodes(&lost)?;
    harness.run_on_nodes(&survivors, &["begin"]).await?;
    harness.kill_and_restart(&survivors).await?;
    let first_hash = harness.wait_for_proposal(&survivors).await?;
    let approval = ["approve", &first_hash, CONFIRMATION];
    harness.run_on_nodes(&survivors[..1], &approval).await?;
    harness.kill_and_restart(&survivors).await?;
    harness.expect_refusal(survivors[0], &["abort"], "has approved").await?;
    ensure!(harness.wait_for_proposal(&survivors).await? == first_hash, "a restart has changed the proposal");
    harness.run_on_nodes(&survivors, &approval).await?;
    let approval_time = Instant::now();
    harness.sleep_randomly(0.0..1.5).await;
    harness.kill_and_restart(&survivors).await?;
    harness.expect_resumption(&survivors, approval_time).await?;

    let newly_lost = survivors.split_off(2 * survivors.len() / 3);
    harness.kill_nodes(&newly_lost)?;
    let second_hash = harness.recover_network(&survivors).await?;
    harness.restart_nodes(&newly_lost, &[]).await?;
    harness.confirm_recoveries(&newly_lost, second_hash.as_deref().as_slice()).await?;
    harness.erase_disks(&lost)?;
    harness.restart_nodes(&lost, &[]).await?;
    harness.confirm_recoveries(&lost, &Vec::from_iter([&*first_hash].into_iter().chain(second_hash.as_deref()))).await
}

/// Three quarters return from old copies, and recover together with the quarter that has the latest blocks.
pub(super) async fn recover_from_old_disks(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (nodes, (_, restored)) = (harness.list_nodes(), harness.split_nodes(node_count / 4));
    harness.back_up_running_nodes(&restored).await?;
    harness.expect_progress(&nodes, Duration::from_secs(10)).await?;
    harness.kill_nodes(&nodes)?;
    harness.restore_backups(&restored)?;
    harness.restart_nodes(&nodes, &[]).await?;
    harness.recover_network(&nodes).await?;
    harness.expect_signing().await
}

/// A cut-off quarter gets no proposal, and a cut-off half none that it can approve without the false statement.
pub(super) async fn refuse_partitioned_sides(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (nodes, (half, other_half)) = (harness.list_nodes(), harness.split_nodes(node_count / 2));
    let quarter = &half[..node_count / 4];
    harness.partition_network(&half, false)?;
    let partition_time = Instant::now();
    harness.run_on_nodes(quarter, &["begin"]).await?;
    harness.run_on_nodes(&other_half, &["begin"]).await?;
    let hash = harness.wait_for_proposal(&other_half).await?;
    harness.expect_refusal(other_half[0], &["approve", &hash], CONFIRMATION).await?;
    let status = harness.run_recovery_command(quarter[0], &["status"]).await?;
    let wait_reason = status["wait_reason"].as_str().context("the quarter has a proposal")?;
    ensure!(wait_reason.contains("at most a third"), "the quarter waits because {wait_reason}");
    harness.expect_refusal(quarter[0], &["approve", &hash, CONFIRMATION], "knows no proposal").await?;
    sleep(WITHHOLDING_DELAY.saturating_sub(partition_time.elapsed())).await;
    let is_withholding = |status: &NodeStatus| status.withheld_reason.is_some();
    harness.monitor_invariant(&nodes, Duration::from_secs(2), "withhold finality", is_withholding).await?;
    harness.run_on_nodes(&nodes, &["abort"]).await?;
    harness.heal_network().await
}

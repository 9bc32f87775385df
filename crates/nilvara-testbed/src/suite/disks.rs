//! Scenarios in which nodes return with old or empty disks.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Result;
use nilvara_api::{NodeStatus, Reason};
use tokio::process::Command;

use super::harness::{Harness, run_command};

/// The network finalizes for this long between a backup and its restoration.
const BACKUP_AGE: Duration = Duration::from_secs(30);
/// Longer than any timeout of a restarted node.
const ISOLATION_DURATION: Duration = Duration::from_secs(60);
const OBSERVATION_DURATION: Duration = Duration::from_secs(20);

impl Harness {
    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.devnet.manifest().nodes[node].data_directory.clone()
    }

    pub fn get_backup_directory(&self, node: usize) -> PathBuf {
        self.get_data_directory(node).with_extension("backup")
    }

    async fn copy_disk(&self, node: usize) -> Result<()> {
        let directories = [self.get_data_directory(node), self.get_backup_directory(node)];
        run_command(Command::new("cp").arg("-a").args(directories)).await
    }

    /// Pauses each node during its copy, which makes the copy an atomic snapshot.
    pub async fn back_up_running_nodes(&self, nodes: &[usize]) -> Result<()> {
        self.log_step(&format!("Back up {nodes:?}"));
        for &node in nodes {
            self.devnet.pause_node(node)?;
            self.copy_disk(node).await?;
            self.devnet.resume_node(node)?;
        }
        Ok(())
    }

    pub fn erase_disks(&mut self, nodes: &[usize]) -> Result<()> {
        self.replaced_disks.extend(nodes);
        Ok(nodes.iter().try_for_each(|&node| fs::remove_dir_all(self.get_data_directory(node)))?)
    }

    pub fn restore_backups(&mut self, nodes: &[usize]) -> Result<()> {
        self.erase_disks(nodes)?;
        let move_backup = |&node| fs::rename(self.get_backup_directory(node), self.get_data_directory(node));
        Ok(nodes.iter().try_for_each(move_backup)?)
    }

    fn select_directories(&self, nodes: &[usize], get_directory: fn(&Self, usize) -> PathBuf) -> Result<()> {
        let select_directory =
            |&node| self.edit_config(node, |config| config.data_directory = get_directory(self, node));
        nodes.iter().try_for_each(select_directory)
    }

    /// Starts `nodes`, which reach too few intact disks to learn whether they have caught up.
    async fn restart_without_quorum(&mut self, nodes: &[usize], duration: Duration) -> Result<()> {
        self.restart_nodes(nodes, &[]).await?;
        let is_syncing = |status: &NodeStatus| status.withheld_reason == Some(Reason::Syncing) && !status.is_signing;
        self.monitor_invariant(nodes, duration, "report `syncing` and do not sign", is_syncing).await
    }
}

pub(super) async fn restore_one_disk(harness: &mut Harness) -> Result<()> {
    let (node, _) = harness.split_nodes(1);
    harness.kill_nodes(&node)?;
    harness.copy_disk(node[0]).await?;
    harness.recover_nodes(&node, &[]).await?;
    harness.expect_progress(&node, Duration::ZERO).await?;
    harness.kill_nodes(&node)?;
    harness.restore_backups(&node)?;
    harness.recover_nodes(&node, &[]).await
}

pub(super) async fn erase_one_disk(harness: &mut Harness) -> Result<()> {
    let (node, _) = harness.split_nodes(1);
    harness.expect_progress(&node, Duration::from_secs(30)).await?;
    harness.kill_nodes(&node)?;
    harness.erase_disks(&node)?;
    harness.recover_nodes(&node, &[]).await
}

/// The restored nodes finalize with one group, forget it, and then form a quorum with a group that was cut off.
pub(super) async fn restore_third_in_partition(harness: &mut Harness, node_count: usize) -> Result<()> {
    let tolerated_count = (node_count - 1) / 3;
    // Rule R2 resumes signing only if 60% of the weight has intact disks.
    let restored_count = (node_count - 2 * tolerated_count).min(node_count * 39 / 100);
    let (lagging, majority) = harness.split_nodes(tolerated_count);
    let (restored, current) = majority.split_at(restored_count);
    harness.back_up_running_nodes(restored).await?;
    harness.partition_network(&lagging, false)?;
    harness.expect_progress(&majority, BACKUP_AGE).await?;
    harness.kill_nodes(restored)?;
    // Connections across the partition must time out, or retransmissions would let `lagging` catch up.
    harness.expect_withholding(&lagging, Reason::InsufficientSigners, Instant::now()).await?;
    harness.restore_backups(restored)?;
    harness.partition_network(current, false)?;
    harness.restart_without_quorum(restored, ISOLATION_DURATION).await?;
    harness.heal_network().await
}

/// By rule R4 nothing resumes with a quarter of the disks, so the scenario ends by returning the original ones.
pub(super) async fn restore_three_quarters(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (nodes, (intact, restored)) = (harness.list_nodes(), harness.split_nodes(node_count / 4));
    harness.back_up_running_nodes(&restored).await?;
    harness.expect_progress(&nodes, BACKUP_AGE).await?;
    harness.kill_nodes(&nodes)?;
    harness.select_directories(&restored, Harness::get_backup_directory)?;
    harness.replaced_disks.extend(&restored);
    harness.restart_without_quorum(&restored, ISOLATION_DURATION).await?;

    harness.restart_nodes(&intact, &[]).await?;
    let is_withholding = |status: &NodeStatus| status.withheld_reason.is_some() && !status.is_signing;
    harness.monitor_invariant(&nodes, OBSERVATION_DURATION, "withhold and do not sign", is_withholding).await?;

    harness.kill_nodes(&restored)?;
    harness.select_directories(&restored, Harness::get_data_directory)?;
    harness.recover_nodes(&restored, &[]).await
}

/// Two nodes that reach only each other start from old copies, and later without data.
pub(super) async fn isolate_replaced_pair(harness: &mut Harness) -> Result<()> {
    let (pair, _) = harness.split_nodes(2);
    harness.back_up_running_nodes(&pair).await?;
    harness.expect_progress(&pair, BACKUP_AGE).await?;
    for replace_disks in [Harness::restore_backups, Harness::erase_disks] {
        harness.kill_nodes(&pair)?;
        replace_disks(harness, &pair)?;
        harness.partition_network(&pair, false)?;
        for (node, peer) in [(pair[0], pair[1]), (pair[1], pair[0])] {
            let address = &harness.devnet.manifest().nodes[peer].peer_address;
            harness.edit_config(node, |config| config.network.bootstrap_addresses.push(address.clone()))?;
        }
        harness.restart_without_quorum(&pair, OBSERVATION_DURATION).await?;
        harness.heal_network().await?;
    }
    Ok(())
}

pub(super) async fn restart_all_with_third_empty(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (nodes, (erased, _)) = (harness.list_nodes(), harness.split_nodes((node_count + 1) / 3));
    harness.expect_progress(&nodes, BACKUP_AGE).await?;
    harness.kill_nodes(&nodes)?;
    harness.erase_disks(&erased)?;
    harness.recover_nodes(&nodes, &[]).await
}

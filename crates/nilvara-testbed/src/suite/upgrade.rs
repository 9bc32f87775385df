//! Scenarios in which the nodes change to another build.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nilvara_types::{BLOCK_VERSION, LEDGER_TIME_BLOCK_VERSION};
use rand::{RngExt, seq::SliceRandom};

use super::{harness::Harness, random::inject_overlapping_faults};

/// Covers a boundary and a snapshot.
const EPOCH_DURATION: Duration = Duration::from_secs(10);

impl Harness {
    /// Kills `nodes`, and starts them with `subcommand` of the build under test.
    async fn replace_build(&mut self, nodes: &[usize], subcommand: &str) -> Result<()> {
        self.kill_nodes(nodes)?;
        nodes.iter().for_each(|&node| self.devnet.set_program(node, &self.binary, subcommand));
        self.restart_nodes(nodes, &[]).await
    }

    async fn expect_block_version(&self, nodes: &[usize], expected: u8) -> Result<()> {
        for (&node, status) in nodes.iter().zip(self.read_statuses(nodes).await?) {
            let version = self.clients[node].get_executed_block(status.final_height).await?.block.header().version;
            ensure!(version == expected, "the final block of node {node} has version {version}, expected {expected}");
        }
        Ok(())
    }
}

/// The release continues without a minority. Then neither build has a quorum, and the upgraded nodes are killed again.
pub(super) async fn replace_release(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (quorum, last_nodes) = harness.split_nodes(2 * node_count / 3 + 1);
    let (half, other_nodes) = quorum.split_at(node_count / 2);
    let (minority, rest_of_half) = half.split_at((node_count - 1) / 4 + 1);
    harness.expect_progress(&harness.list_nodes(), EPOCH_DURATION).await?;
    harness.replace_build(minority, "node").await?;
    harness.expect_progress(&last_nodes, EPOCH_DURATION).await?;
    harness.replace_build(rest_of_half, "node").await?;
    harness.sleep_randomly(0.0..4.0).await;
    harness.replace_build(half, "node").await?;
    let start_time = Instant::now();
    harness.replace_build(other_nodes, "node").await?;
    harness.expect_resumption(&quorum, start_time).await?;
    harness.expect_progress(&quorum, EPOCH_DURATION).await?;
    let start_time = Instant::now();
    harness.replace_build(&last_nodes, "node").await?;
    harness.expect_recovery(start_time).await?;
    harness.expect_block_version(&harness.list_nodes(), LEDGER_TIME_BLOCK_VERSION).await
}

/// Upgrades random groups of nodes, with kills and pauses before and after each.
pub(super) async fn replace_release_randomly(harness: &mut Harness) -> Result<()> {
    let mut nodes = harness.list_nodes();
    nodes.shuffle(&mut harness.random);
    harness.sleep_randomly(0.0..25.0).await;
    while !nodes.is_empty() {
        inject_overlapping_faults(harness, 2).await?;
        let group = nodes.split_off(harness.random.random_range(0..nodes.len()));
        harness.log_step(&format!("Upgrade {group:?}"));
        harness.replace_build(&group, "node").await?;
    }
    inject_overlapping_faults(harness, 2).await?;
    harness.expect_recovery(Instant::now()).await?;
    harness.expect_block_version(&harness.list_nodes(), LEDGER_TIME_BLOCK_VERSION).await
}

pub(super) async fn replace_release_at_once(harness: &mut Harness) -> Result<()> {
    let nodes = harness.list_nodes();
    harness.expect_progress(&nodes, 2 * EPOCH_DURATION).await?;
    let start_time = Instant::now();
    harness.replace_build(&nodes, "node").await?;
    harness.expect_recovery(start_time).await
}

/// All nodes but one get a test version and approve it. That one exits when the version starts, and continues once it has it.
pub(super) async fn activate_block_version(harness: &mut Harness, node_count: usize) -> Result<()> {
    const SUBCOMMAND: &str = "next-version-node";
    let ((outdated, upgraded), version) = (harness.split_nodes(1), BLOCK_VERSION + 1);
    for nodes in upgraded.chunks((node_count - 1) / 3) {
        harness.replace_build(nodes, SUBCOMMAND).await?;
        harness.expect_signing().await?;
    }
    let change = format!("block_version={version}");
    let refusal = harness.run_node_command(outdated[0], "parameters", &["approve", &change]).await.err();
    let refusal = refusal.context("a node has approved a version that it lacks")?.to_string();
    ensure!(refusal.contains("upgrade it first"), "the refusal has another cause: {refusal}");
    harness.log_step(&format!("{upgraded:?} approve {change}"));
    for &node in &upgraded {
        harness.run_node_command(node, "parameters", &["approve", &change]).await?;
    }
    let message = format!("the network has block version {version} from epoch");
    harness.expect_failure_exit(outdated[0], &message).await?;
    harness.expect_progress(&upgraded, EPOCH_DURATION).await?;
    harness.expect_block_version(&upgraded, version).await?;
    harness.devnet.spawn_node(outdated[0], &[])?;
    harness.expect_failure_exit(outdated[0], &message).await?;
    harness.devnet.set_program(outdated[0], &harness.binary, SUBCOMMAND);
    harness.recover_nodes(&outdated, &[]).await?;
    // An empty node gets blocks of both versions by sync.
    harness.kill_nodes(&upgraded[..1])?;
    harness.erase_disks(&upgraded[..1])?;
    harness.recover_nodes(&upgraded[..1], &[]).await?;
    harness.expect_block_version(&harness.list_nodes(), version).await
}

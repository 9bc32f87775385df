//! The scenarios in which the signers change parameters with `nilvara parameters approve`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nilvara_api::{NodeStatus, ParametersView, ScheduledFee};
use tokio::time::sleep;

use super::harness::{Harness, RECOVERY_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the load runs with each fee, at least.
const LOAD_DURATION: Duration = Duration::from_secs(3);

impl Harness {
    /// Approves `change` on all nodes. Returns the first result of `find_scheduled`, which shows that a block has recorded it.
    async fn approve_change<T>(&mut self, change: &str, find_scheduled: fn(ParametersView) -> Option<T>) -> Result<T> {
        self.log_step(&format!("all nodes approve {change}"));
        let (nodes, arguments) = (self.list_nodes(), ["approve", change]);
        futures::future::try_join_all(nodes.iter().map(|&node| self.run_node_command(node, "parameters", &arguments)))
            .await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            if let Some(scheduled) = self.clients[0].get_network().await?.parameters.and_then(find_scheduled) {
                return Ok(scheduled);
            }
            ensure!(Instant::now() < deadline, "no block records {change} within {RECOVERY_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the first height with `fee`.
    async fn approve_fee(&mut self, fee: u64) -> Result<u64> {
        let ScheduledFee { operation_fee, first_height } =
            self.approve_change(&format!("operation_fee={fee}"), |parameters| parameters.next_operation_fee).await?;
        ensure!(operation_fee == fee, "the next operation_fee is {operation_fee}, expected {fee}");
        Ok(first_height)
    }

    async fn expect_fee(&mut self, nodes: &[usize], fee: u64, first_height: u64) -> Result<()> {
        let is_active = |status: &NodeStatus| status.final_height >= first_height;
        self.wait_until(nodes, Instant::now() + RECOVERY_TIMEOUT, is_active).await?;
        for &node in nodes {
            let parameters = self.clients[node].get_network().await?.parameters.context("no `parameters`")?;
            let fees = (parameters.operation_fee, self.clients[node].get_prices().await?.operation_fee);
            ensure!(fees == (Some(fee), fee), "node {node} reports the fees {fees:?}, expected {fee}");
        }
        self.expect_progress(nodes, LOAD_DURATION).await
    }
}

/// One node is down while the fee rises, and another returns with an empty disk before the fee falls.
pub(super) async fn raise_and_lower_fee(harness: &mut Harness) -> Result<()> {
    let (nodes, fee) = (harness.list_nodes(), harness.clients[0].get_prices().await?.operation_fee);
    let first_height = harness.approve_fee(3 * fee).await?;
    let (killed, others) = harness.split_nodes(1);
    harness.kill_nodes(&killed)?;
    harness.expect_fee(&others, 3 * fee, first_height).await?;
    harness.recover_nodes(&killed, &[]).await?;
    harness.expect_signing().await?;
    harness.expect_fee(&nodes, 3 * fee, first_height).await?;

    let first_height = harness.approve_fee(2 * fee).await?;
    harness.kill_nodes(&others[..1])?;
    harness.erase_disks(&others[..1])?;
    harness.recover_nodes(&others[..1], &[]).await?;
    harness.expect_fee(&nodes, 2 * fee, first_height).await
}

/// `k` and `T` rise while a node is down, and return while another has an empty disk.
pub(super) async fn change_vote_rate(harness: &mut Harness) -> Result<()> {
    for (expected @ (count, interval_ms), is_erased) in [((384, 500), false), ((128, 250), true)] {
        let change = format!("votes_per_block={count} block_interval_ms={interval_ms}");
        let first_height = harness.approve_change(&change, |parameters| parameters.next_vote_rate).await?.first_height;
        let (killed, others) = harness.split_nodes(1);
        harness.kill_nodes(&killed)?;
        harness.erase_disks(&killed[..usize::from(is_erased)])?;
        let is_active = |status: &NodeStatus| status.final_height >= first_height;
        harness.wait_until(&others, Instant::now() + RECOVERY_TIMEOUT, is_active).await?;
        harness.recover_nodes(&killed, &[]).await?;
        for (node, status) in harness.read_statuses(&harness.list_nodes()).await?.into_iter().enumerate() {
            let client = &harness.clients[node];
            let parameters = client.get_network().await?.parameters.context("no `parameters`")?.consensus;
            let actual = (parameters.votes_per_block, parameters.block_interval_ms);
            ensure!(actual == expected, "node {node} reports {actual:?}, expected {change}");
            let vote_count = client.get_executed_block(status.final_height).await?.block.body().votes.len();
            ensure!(vote_count == count as usize, "a block of node {node} has {vote_count} votes, expected {count}");
        }
    }
    Ok(())
}

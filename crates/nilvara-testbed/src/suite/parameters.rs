//! The scenario in which the signers change `operation_fee` with `nilvara parameters approve`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nilvara_api::{NodeStatus, ScheduledFee};
use tokio::time::sleep;

use super::harness::{Harness, RECOVERY_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the load runs with each fee, at least.
const LOAD_DURATION: Duration = Duration::from_secs(3);

impl Harness {
    /// Returns the first height with `fee`.
    async fn approve_fee(&mut self, fee: u64) -> Result<u64> {
        let change = format!("operation_fee={fee}");
        self.log_step(&format!("all nodes approve {change}"));
        let nodes = self.list_nodes();
        let arguments = ["approve", &change];
        futures::future::try_join_all(nodes.iter().map(|&node| self.run_node_command(node, "parameters", &arguments)))
            .await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let parameters = self.clients[0].get_network().await?.parameters.context("no `parameters`")?;
            if let Some(ScheduledFee { operation_fee, first_height }) = parameters.next_operation_fee {
                ensure!(operation_fee == fee, "the next operation_fee is {operation_fee}, expected {fee}");
                return Ok(first_height);
            }
            ensure!(Instant::now() < deadline, "no block records {change} within {RECOVERY_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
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

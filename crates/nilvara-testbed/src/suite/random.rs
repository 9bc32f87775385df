//! A random schedule of overlapping faults, followed by one of the scenarios in which an operator acts.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{RngExt, seq::IndexedRandom};

use super::{harness::Harness, scenarios::Scenario};
use crate::Fault;

const STEP_COUNT: usize = 16;
const LAST_SCENARIOS: [Scenario; 8] = [
    Scenario::OldDisk,
    Scenario::EmptyDisk,
    Scenario::KillAll,
    Scenario::ParameterChange,
    Scenario::VoteRate,
    Scenario::BlockVersion,
    Scenario::RecoveryOldDisks,
    Scenario::RecoveryRefused,
];

pub(super) async fn inject_random_faults(harness: &mut Harness, rate: f64) -> Result<()> {
    inject_overlapping_faults(harness, STEP_COUNT).await?;
    harness.expect_recovery(Instant::now()).await?;
    run_last_scenario(harness, rate).await
}

/// Ends all of the faults, and does not wait for the recovery.
pub(super) async fn inject_overlapping_faults(harness: &mut Harness, step_count: usize) -> Result<()> {
    let (node_count, mut killed) = (harness.list_nodes().len(), Vec::new());
    for _ in 0..step_count {
        let count = harness.random.random_range(1..=node_count);
        let (mut nodes, _) = harness.split_nodes(count);
        match harness.random.random_range(0..12) {
            0..4 => {
                nodes.retain(|node| !killed.contains(node));
                harness.kill_nodes(&nodes)?;
                killed.extend(nodes);
            }
            4..7 | 8.. if !harness.has_proxy() => {}
            4 if count < node_count => {
                let is_one_way = harness.random.random();
                harness.partition_network(&nodes, is_one_way)?;
            }
            5 => {
                let duration = Duration::from_millis(harness.random.random_range(0..3_000));
                harness.apply_fault(Fault::Delay { duration })?;
            }
            6 => {
                let share = harness.random.random_range(0.0..0.2);
                harness.apply_fault(Fault::Loss { share })?;
            }
            7 => {
                nodes.retain(|node| !killed.contains(node));
                harness.log_step(&format!("Pause {nodes:?}"));
                harness.pause_nodes(&nodes)?;
                harness.sleep_randomly(0.0..10.0).await;
                nodes.iter().try_for_each(|&node| harness.devnet.resume_node(node))?;
            }
            _ => harness.apply_fault(Fault::Heal)?,
        }
        harness.sleep_randomly(0.0..3.0).await;
        if !killed.is_empty() && harness.random.random_bool(0.7) {
            harness.restart_nodes(&std::mem::take(&mut killed), &[]).await?;
            harness.sleep_randomly(0.0..6.0).await;
        }
        harness.check_exits()?;
    }
    harness.restart_nodes(&killed, &[]).await?;
    harness.end_network_faults()
}

pub(super) async fn run_last_scenario(harness: &mut Harness, rate: f64) -> Result<()> {
    // The last one needs a partition.
    let scenarios = &LAST_SCENARIOS[..LAST_SCENARIOS.len() - usize::from(!harness.has_proxy())];
    let scenario = *scenarios.choose(&mut harness.random).expect("the list is not empty");
    harness.log_step(&format!("Continue with {scenario}"));
    Box::pin(scenario.inject_faults(harness, rate)).await
}

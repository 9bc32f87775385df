//! The fault scenarios. `docs/fault-testing.md` describes each one.

use std::{
    fmt, fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use nilvara_api::Reason;
use serde::Serialize;

use super::{
    clock::ClockShim,
    disks,
    harness::{Harness, RECOVERY_TIMEOUT},
    operations, parameters, random, recovery, storage, upgrade,
};
use crate::Fault;

/// The approximate size of a transfer in a node's log, and of one log segment (`docs/storage.md`).
const TRANSFER_BYTES: f64 = 180.0;
const SEGMENT_BYTES: f64 = (64 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    Kill,
    KillAll,
    Pause,
    PartitionHalf,
    PartitionMinority,
    PartitionOneNode,
    PartitionOneWay,
    PartitionFlapping,
    Delay,
    OldDisk,
    EmptyDisk,
    FullDisk,
    ClockStep,
    CatchUp,
    Pruning,
    OldDisksThird,
    OldDisksMost,
    IsolatedPair,
    EmptyDisksThird,
    ClockAhead,
    StrongMiner,
    Bandwidth,
    Loss,
    AccountOperations,
    Recovery,
    RecoveryInterrupted,
    RecoveryOldDisks,
    RecoveryRefused,
    ParameterChange,
    BlockVersion,
    Upgrade,
    VoteRate,
    Random,
    RandomOperations,
    RandomUpgrade,
    RandomStorage,
    RandomStorageUpgrade,
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Scenario {
    pub(super) fn has_short_epochs(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            Kill | KillAll
                | PartitionMinority
                | PartitionFlapping
                | OldDisk
                | EmptyDisk
                | Pruning
                | AccountOperations
                | RecoveryInterrupted
                | RecoveryOldDisks
                | ParameterChange
                | VoteRate
                | BlockVersion
                | Upgrade
                | Random
        )
    }

    pub(super) fn is_upgrade(self) -> bool {
        matches!(self, Self::Upgrade | Self::RandomUpgrade | Self::RandomStorageUpgrade)
    }

    /// Returns the smallest network that can be divided as the scenario requires.
    pub(super) fn get_min_node_count(self) -> usize {
        match self {
            Self::OldDisksThird => 13,
            Self::IsolatedPair | Self::EmptyDisksThird => 6,
            Self::Recovery | Self::RecoveryInterrupted => 5,
            _ => 4,
        }
    }

    /// Returns the kind of history evidence which shows that clients observed the fault.
    pub(super) fn get_required_evidence(self) -> Option<&'static str> {
        use Scenario::*;
        match self {
            PartitionHalf | PartitionMinority | PartitionOneNode | PartitionOneWay | PartitionFlapping | Delay
            | RecoveryRefused => Some("pending_answers"),
            Kill | KillAll | Pause | OldDisk | EmptyDisk | FullDisk | CatchUp | Pruning | OldDisksThird
            | OldDisksMost | IsolatedPair | EmptyDisksThird | ClockAhead | StrongMiner | AccountOperations
            | Recovery | RecoveryInterrupted | RecoveryOldDisks | ParameterChange | VoteRate | BlockVersion
            | Upgrade | Random | RandomOperations | RandomUpgrade | RandomStorage | RandomStorageUpgrade => {
                Some("returns_after_outage")
            }
            ClockStep | Bandwidth | Loss => None,
        }
    }

    /// Injects the faults while `rate` transfers per second are sent. Returns once the network has recovered.
    pub(super) async fn inject_faults(self, harness: &mut Harness, rate: f64) -> Result<()> {
        let node_count = harness.list_nodes().len();
        match self {
            Self::Kill => kill_repeatedly(harness, node_count / 4).await,
            Self::KillAll => {
                let nodes = harness.list_nodes();
                harness.kill_nodes(&nodes)?;
                harness.recover_nodes(&nodes, &[]).await
            }
            Self::Pause => pause_quarter_then_half(harness, node_count).await,
            Self::PartitionHalf | Self::PartitionOneWay => {
                let (side, _) = harness.split_nodes(node_count / 2);
                harness.partition_network(&side, self == Self::PartitionOneWay)?;
                expect_stall_then_heal(harness, Reason::InsufficientSigners).await
            }
            Self::PartitionMinority => isolate_minority(harness, node_count * 3 / 10).await,
            Self::PartitionOneNode => isolate_minority(harness, 1).await,
            Self::PartitionFlapping => flap_partitions(harness, node_count).await,
            Self::Delay => {
                harness.apply_fault(Fault::Delay { duration: Duration::from_secs(5) })?;
                expect_stall_then_heal(harness, Reason::DelayExceeded).await
            }
            Self::OldDisk => disks::restore_one_disk(harness).await,
            Self::EmptyDisk => disks::erase_one_disk(harness).await,
            Self::FullDisk => fill_disk(harness, rate).await,
            Self::ClockStep => step_clock(harness).await,
            Self::CatchUp => {
                let (killed, others) = harness.split_nodes(node_count / 4);
                harness.kill_nodes(&killed)?;
                harness.expect_progress(&others, Duration::from_secs(45)).await?;
                harness.recover_nodes(&killed, &[]).await
            }
            Self::Pruning => restart_below_pruned_height(harness, rate).await,
            Self::OldDisksThird => disks::restore_third_in_partition(harness, node_count).await,
            Self::OldDisksMost => disks::restore_three_quarters(harness, node_count).await,
            Self::IsolatedPair => disks::isolate_replaced_pair(harness).await,
            Self::EmptyDisksThird => disks::restart_all_with_third_empty(harness, node_count).await,
            Self::ClockAhead => restart_with_clocks_ahead(harness, node_count).await,
            Self::StrongMiner => add_and_remove_miner(harness, node_count).await,
            Self::Bandwidth => {
                let rate = "5Mbit".parse().expect("the text is a bit rate");
                degrade_links(harness, Fault::Bandwidth { rate, nodes: Vec::new() }).await
            }
            Self::Loss => degrade_links(harness, Fault::Loss { share: 0.1 }).await,
            Self::Recovery => recovery::lose_signers(harness, node_count).await,
            Self::RecoveryInterrupted => recovery::interrupt_and_repeat(harness, node_count).await,
            Self::RecoveryOldDisks => recovery::recover_from_old_disks(harness, node_count).await,
            Self::RecoveryRefused => recovery::refuse_partitioned_sides(harness, node_count).await,
            Self::ParameterChange => parameters::raise_and_lower_fee(harness).await,
            Self::VoteRate => parameters::change_vote_rate(harness).await,
            Self::BlockVersion => upgrade::activate_block_version(harness, node_count).await,
            Self::Upgrade => upgrade::replace_release(harness, node_count).await,
            Self::Random => random::inject_random_faults(harness, rate).await,
            Self::RandomOperations => operations::run_random_operations(harness, rate).await,
            Self::RandomUpgrade => {
                upgrade::replace_release_randomly(harness).await?;
                operations::run_random_operations(harness, rate).await
            }
            Self::RandomStorage => storage::run_random_storage(harness).await,
            Self::RandomStorageUpgrade => {
                upgrade::replace_release_at_once(harness).await?;
                storage::run_random_storage(harness).await
            }
            Self::AccountOperations => {
                for scenario in [Self::PartitionFlapping, Self::KillAll, Self::OldDisk] {
                    Box::pin(scenario.inject_faults(harness, rate)).await?;
                }
                Ok(())
            }
        }
    }
}

async fn expect_stall_then_heal(harness: &mut Harness, reason: Reason) -> Result<()> {
    harness.expect_withholding(&harness.list_nodes(), reason, Instant::now()).await?;
    harness.heal_network().await
}

async fn degrade_links(harness: &mut Harness, fault: Fault) -> Result<()> {
    harness.apply_fault(fault)?;
    harness.expect_progress_or_reason(Duration::from_secs(60)).await?;
    harness.heal_network().await
}

/// The later kills interrupt the recovery from the earlier ones.
async fn kill_repeatedly(harness: &mut Harness, count: usize) -> Result<()> {
    let (killed, others) = harness.split_nodes(count);
    harness.kill_nodes(&killed)?;
    harness.expect_progress(&others, Duration::ZERO).await?;
    for max_seconds in [1.0, 4.0, 16.0] {
        harness.devnet.restart_nodes(&killed, &[]).await?;
        harness.sleep_randomly(0.0..max_seconds).await;
        harness.kill_nodes(&killed)?;
    }
    harness.recover_nodes(&killed, &[]).await
}

async fn pause_quarter_then_half(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (paused, others) = harness.split_nodes(node_count / 2);
    let (first_quarter, second_quarter) = paused.split_at(node_count / 4);
    harness.log_step(&format!("Pause {first_quarter:?}"));
    harness.pause_nodes(first_quarter)?;
    harness.expect_progress(&others, Duration::ZERO).await?;
    harness.log_step(&format!("Pause {second_quarter:?}"));
    harness.pause_nodes(second_quarter)?;
    harness.expect_withholding(&others, Reason::InsufficientSigners, Instant::now()).await?;
    harness.log_step("Resume");
    paused.iter().try_for_each(|&node| harness.devnet.resume_node(node))?;
    harness.expect_recovery(Instant::now()).await
}

async fn isolate_minority(harness: &mut Harness, count: usize) -> Result<()> {
    let ((minority, majority), fault_time) = (harness.split_nodes(count), Instant::now());
    harness.partition_network(&minority, false)?;
    harness.expect_progress(&majority, Duration::ZERO).await?;
    harness.expect_withholding(&minority, Reason::InsufficientSigners, fault_time).await?;
    harness.heal_network().await
}

async fn flap_partitions(harness: &mut Harness, node_count: usize) -> Result<()> {
    for round in 0..6 {
        if round > 0 {
            harness.apply_fault(Fault::Heal)?;
            harness.sleep_randomly(0.5..5.0).await;
        }
        let (side, _) = harness.split_nodes(if round % 3 == 1 { node_count * 3 / 10 } else { node_count / 2 });
        harness.partition_network(&side, round == 2)?;
        harness.sleep_randomly(2.0..12.0).await;
    }
    harness.heal_network().await
}

fn measure_last_segment(data_directory: &Path) -> Result<u64> {
    let entries = fs::read_dir(data_directory.join("log"))?.collect::<Result<Vec<_>, _>>()?;
    let segments = entries.iter().map(fs::DirEntry::path).filter(|path| path.extension() == Some("log".as_ref()));
    Ok(segments.max().context("the node has no log segment")?.metadata()?.len())
}

/// Runs a node with space for 15 s of load, then with no space, then without a limit.
async fn fill_disk(harness: &mut Harness, rate: f64) -> Result<()> {
    let (node, others) = harness.split_nodes(1);
    harness.kill_nodes(&node)?;
    let used_bytes = measure_last_segment(&harness.get_data_directory(node[0]))?;
    let limit_bytes = (used_bytes as f64 + 15.0 * rate * TRANSFER_BYTES).min(0.9 * SEGMENT_BYTES);
    // With SIGXFSZ ignored, a write is cut at the limit and the next one fails, as on a full disk.
    let script = format!("trap '' XFSZ; ulimit -f {}; exec \"$@\"", limit_bytes as u64 / 512);
    for _ in 0..2 {
        harness.devnet.spawn_node(node[0], &["sh", "-c", &script, "sh"])?;
        harness.expect_failure_exit(node[0], "File too large").await?;
    }
    harness.expect_progress(&others, Duration::ZERO).await?;
    harness.recover_nodes(&node, &[]).await
}

async fn step_clock(harness: &mut Harness) -> Result<()> {
    let (node, _) = harness.split_nodes(1);
    let clock = ClockShim::compile_library(harness.devnet.directory()).await?;
    harness.kill_nodes(&node)?;
    harness.recover_nodes(&node, &["env", &clock.environment[0], &clock.environment[1]]).await?;
    for seconds in [300, -300] {
        harness.log_step(&format!("Clock offset {seconds} s on {node:?}"));
        clock.set_offset(seconds)?;
        harness.expect_progress(&harness.list_nodes(), Duration::from_secs(12)).await?;
        clock.check_applied_offset()?;
    }
    harness.log_step(&format!("Clock offset 0 s on {node:?}"));
    clock.set_offset(0)?;

    // With the largest tolerated number of other nodes down, finality needs this node to count as timely again.
    let mut others = harness.list_nodes();
    let tolerated_count = (others.len() - 1) / 3;
    others.remove(node[0]);
    let (killed, running) = others.split_at(tolerated_count);
    harness.kill_nodes(killed)?;
    harness.expect_progress(running, Duration::from_secs(15)).await?;
    harness.recover_nodes(killed, &[]).await
}

/// While one more node is down, finality needs the nodes whose clocks are ahead, so their `is_signing` must be true.
async fn restart_with_clocks_ahead(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (skewed, others) = harness.split_nodes((node_count - 1) / 3);
    let clock = ClockShim::compile_library(harness.devnet.directory()).await?;
    harness.kill_nodes(&skewed)?;
    harness.recover_nodes(&skewed, &["env", &clock.environment[0], &clock.environment[1]]).await?;
    harness.log_step(&format!("Clock offset 3 s on {skewed:?}"));
    clock.set_offset(3)?;
    harness.expect_progress(&others, Duration::from_secs(20)).await?;
    clock.check_applied_offset()?;
    if harness.read_statuses(&skewed).await?.iter().all(|status| !status.is_signing) {
        // The documented rolling restart waits here until the operator has corrected the clocks.
        harness.log_step("The nodes report that they do not sign; clock offset 0 s");
        clock.set_offset(0)?;
    }
    harness.expect_signing().await?;
    for index in 0..3 {
        let mut running = others.clone();
        let node = [running.remove(index)];
        harness.kill_nodes(&node)?;
        harness.expect_progress(&running, Duration::ZERO).await?;
        harness.recover_nodes(&node, &[]).await?;
    }
    Ok(())
}

/// One node adds ten times the network's hash rate for three minutes, and is then killed.
async fn add_and_remove_miner(harness: &mut Harness, node_count: usize) -> Result<()> {
    let (miner, others) = harness.split_nodes(1);
    let factor = (10 * node_count + 1) as f64;
    harness.kill_nodes(&miner)?;
    harness.edit_config(miner[0], |config| config.hash_rate *= factor)?;
    harness.restart_nodes(&miner, &[]).await?;
    harness.expect_progress(&others, Duration::from_secs(180)).await?;
    harness.kill_nodes(&miner)?;
    harness.expect_resumption(&others, Instant::now()).await?;
    harness.expect_progress(&others, Duration::from_secs(60)).await?;
    harness.edit_config(miner[0], |config| config.hash_rate /= factor)?;
    harness.recover_nodes(&miner, &[]).await
}

async fn restart_below_pruned_height(harness: &mut Harness, rate: f64) -> Result<()> {
    let (node, others) = harness.split_nodes(1);
    let tip_height = harness.devnet.create_client(node[0])?.get_status().await?.tip_height;
    harness.kill_nodes(&node)?;
    let timeout = Duration::from_secs_f64(2.0 * SEGMENT_BYTES / (rate * TRANSFER_BYTES)) + RECOVERY_TIMEOUT;
    let pruning =
        harness.wait_until(&others, Instant::now() + timeout, |status| status.first_stored_height > tip_height);
    pruning.await.with_context(|| format!("height {tip_height} is not pruned within {timeout:.0?}"))?;
    harness.recover_nodes(&node, &[]).await?;
    // Both a pruned log and an installed snapshot must survive a restart.
    for index in [node[0], others[0]] {
        harness.kill_nodes(&[index])?;
        harness.recover_nodes(&[index], &[]).await?;
    }
    Ok(())
}

//! A short, seeded part of the fault suite.

use std::process::Command;

use serde_json::Value;

fn assert_scenario_passes(scenario: &str) {
    let arguments = ["fault-suite", "--nodes=4", "--rate=200", "--seed=1", "--json", "--scenario", scenario];
    let output = Command::new(env!("CARGO_BIN_EXE_nilvara")).args(arguments).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stderr}\n{stdout}");
    let summary: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert_eq!(summary["passed_count"], 1);
    assert_eq!(summary["scenarios"][0]["history"]["verdict"], "passed");
}

#[test]
fn equal_partition_withholds_finality_and_heals() {
    assert_scenario_passes("partition-half");
}

#[test]
fn final_transfers_survive_killing_all_nodes() {
    assert_scenario_passes("kill-all");
}

#[test]
fn node_with_an_old_disk_catches_up() {
    assert_scenario_passes("old-disk");
}

#[test]
fn finality_resumes_with_a_third_of_the_disks_empty() {
    assert_scenario_passes("empty-disks-third");
}

#[test]
fn quorum_of_old_disks_does_not_resume() {
    assert_scenario_passes("old-disks-most");
}

#[test]
fn isolated_pair_with_replaced_disks_stays_syncing() {
    assert_scenario_passes("isolated-pair");
}

#[test]
fn rolling_restart_works_with_a_clock_ahead() {
    assert_scenario_passes("clock-ahead");
}

#[test]
fn node_with_a_full_disk_stops_and_recovers() {
    assert_scenario_passes("full-disk");
}

#[test]
fn network_recovers_from_the_loss_of_40_percent() {
    assert_scenario_passes("recovery");
}

#[test]
fn recovery_survives_kills_and_can_be_repeated() {
    assert_scenario_passes("recovery-interrupted");
}

#[test]
fn three_quarters_of_old_disks_recover_without_losing_a_block() {
    assert_scenario_passes("recovery-old-disks");
}

#[test]
fn no_side_of_a_partition_recovers_without_the_confirmation() {
    assert_scenario_passes("recovery-refused");
}

#[test]
fn signers_change_the_fee_under_load() {
    assert_scenario_passes("parameter-change");
}

#[test]
fn later_block_version_activates_and_stops_a_node_that_lacks_it() {
    assert_scenario_passes("block-version");
}

#[test]
fn votes_per_block_and_block_interval_change_under_load() {
    assert_scenario_passes("vote-rate");
}

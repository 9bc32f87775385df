//! Stalls in which heartbeats arrive, but no block becomes final.

use std::time::Duration;

use nilvara_sim::{Cluster, SimulationOptions, run_simulation};
use nilvara_types::Profile;

/// Without a pause, the tree gains over 2,500 blocks in an hour.
fn assert_bounded_hour(faults: &[&str], max_block_count: u64) {
    let options = SimulationOptions {
        max_duration: Duration::from_secs(3_685),
        faults: faults.iter().chain(&["3620s heal"]).map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 1)
    };
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_stall_seconds > 3_590.0 && report.largest_tree_block_count < max_block_count, "{report:?}");
    assert!(report.withheld_reasons["awaiting_certificate"] > 2_500, "{report:?}");
    assert!(report.conflict_count == 0 && report.longest_recovery_seconds < 60.0, "{report:?}");
}

#[test]
fn the_block_tree_is_bounded_through_an_hour_without_attestations() {
    assert_bounded_hour(&["20s drop-attestations"], 1_100);
}

#[test]
fn the_block_tree_is_bounded_through_an_hour_without_commits() {
    assert_bounded_hour(&["20s drop-commits"], 1_100);
}

#[test]
fn a_pause_ends_although_a_restart_has_lost_half_of_the_commits() {
    // A restart resets the stall limit, so the restarted nodes add blocks.
    assert_bounded_hour(&["20s drop-commits", "3000s restart 0-1"], 1_250);
}

#[test]
fn a_restarted_signer_that_the_quorum_needs_stays_near_the_height_of_the_paused_ones() {
    let faults = ["20s drop-commits", "290s crash 3", "617s restart 0", "2220s heal"];
    let options = SimulationOptions {
        max_duration: Duration::from_secs(2_300),
        tick: Duration::from_millis(50),
        faults: faults.map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 238)
    };
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_stall_seconds > 2_190.0 && report.longest_recovery_seconds < 60.0, "{report:?}");
    assert!(report.conflict_count == 0 && report.reverted_confirmation_count == 0, "{report:?}");
}

#[test]
fn a_signer_that_installs_a_snapshot_waits_for_the_restart_rule_only_if_it_has_restarted() {
    for (fault, expects_signing) in [("100s backup 0", true), ("100s restart 0", false)] {
        let faults = ["20s partition 0", fault, "300s crash 3", "310s heal"].map(|fault| fault.parse().unwrap()).into();
        let mut cluster =
            Cluster::new(SimulationOptions { faults, ..SimulationOptions::new(Profile::Fast, 4, 1, 1) }).unwrap();
        cluster.run_for(Duration::from_secs(320));
        assert!(cluster.get_status(0).final_height > 150);
        assert_eq!(cluster.get_status(0).signing.is_signing, expects_signing, "{fault}");
    }
}

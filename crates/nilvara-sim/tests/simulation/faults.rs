//! Scheduled faults, and runs in which the checkers must report a failure.

use std::time::Duration;

use nilvara_sim::{Report, ScheduledFault, SimulationOptions, run_simulation};
use nilvara_types::Profile;

fn create_options(seconds: u64, faults: &[&str]) -> SimulationOptions {
    SimulationOptions {
        max_duration: Duration::from_secs(seconds),
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 1)
    }
}

/// Asserts that no promise is broken, and that every node finalizes a new block within 15 s of each heal or restart.
fn run_and_check(options: &SimulationOptions) -> Report {
    let report = run_simulation(options).unwrap();
    let counts =
        [report.conflict_count, report.reverted_confirmation_count, report.honest_penalty_count, report.halt_count];
    assert!(counts == [0; 4] && report.longest_recovery_seconds < 15.0, "{report:?}");
    report
}

#[test]
fn transfers_stay_pending_with_a_reason_during_a_partition_or_an_excess_delay() {
    // The fault lasts 60 s. A block that was committed at its start becomes final at age Δ. The delay monitor needs
    // one delayed heartbeat more.
    for (fault, reason, min_stall_seconds) in
        [("20s partition 0-1", "insufficient_signers", 57.5), ("20s delay 5s", "delay_exceeded", 49.0)]
    {
        let report = run_and_check(&create_options(80, &[fault]));
        assert!(report.longest_stall_seconds >= min_stall_seconds, "{fault}: {report:?}");
        assert!(report.pending_transfer_count >= 60 * 4_000, "{fault}: {report:?}");
        assert!(report.withheld_reasons[reason] >= 45, "{fault}: {report:?}");
        assert!(report.latencies.compute_quantile(0.5).is_infinite());

        let report = run_and_check(&create_options(145, &[fault, "80s heal"]));
        assert!(report.final_transfer_count >= 80 * 4_000, "{fault}: {report:?}");
    }
}

#[test]
fn finality_resumes_after_a_partition_of_one_hour() {
    let report = run_and_check(&create_options(3_650, &["20s partition 0-1", "3620s heal"]));
    assert!(report.longest_stall_seconds > 3_590.0 && report.largest_tree_block_count < 40, "{report:?}");
}

#[test]
fn finality_resumes_after_all_nodes_restart_with_a_third_of_the_disks_lost() {
    for restart in ["30s restart 0-3 current", "30s restart 0-3 old", "30s restart 0-3 empty"] {
        let faults = ["10s backup 0-3", "30s restart 4-11", restart];
        run_and_check(&SimulationOptions { node_count: 12, ..create_options(60, &faults) });
    }
}

#[test]
fn a_tenfold_miner_that_comes_and_goes_stops_finality_for_under_20_seconds() {
    let options = create_options(300, &["20s miner 0 10x", "200s crash 0"]);
    let report = run_and_check(&SimulationOptions { node_count: 12, non_founder_count: 1, ..options });
    assert!(report.longest_stall_seconds < 20.0, "{report:?}");
}

#[test]
fn a_node_returns_from_any_disk_and_signs_again() {
    for restart in ["70s restart 0 current", "70s restart 0 old", "70s restart 0 empty"] {
        // Once node 1 is down, a certificate needs node 0.
        let mut options = create_options(130, &["15s backup 0", "30s crash 0", restart, "100s crash 1"]);
        options.parameters.snapshot_interval = 10;
        let report = run_and_check(&options);
        assert!(report.longest_stall_seconds < 15.0, "{restart}: {report:?}");
    }
}

#[test]
fn a_clock_step_on_one_node_does_not_stall_finality() {
    for step in ["20s clock 0 +5m", "20s clock 0 -5m"] {
        let report = run_and_check(&create_options(60, &[step]));
        assert!(report.longest_stall_seconds < 15.0, "{step}: {report:?}");
    }
}

#[test]
fn blocks_without_room_for_the_load_are_reported_as_censorship() {
    let mut options = create_options(60, &[]);
    assert!(run_and_check(&options).longest_censorship_seconds < 5.0);
    options.parameters.max_payload_bytes = 1 << 10;
    assert!(run_and_check(&options).longest_censorship_seconds > 45.0);
}

#[test]
fn invalid_faults_are_refused_with_their_cause() {
    for (text, cause) in
        [("soon heal", "not a duration"), ("1s crash 3-1", "not a list of nodes"), ("1s flood", "one of")]
    {
        assert!(text.parse::<ScheduledFault>().unwrap_err().to_string().contains(cause), "{text}");
    }
    for (text, cause) in [("1s crash 4", "below 4"), ("1s partition 0-1 1-2", "twice"), ("1s delay 2m", "limit")] {
        assert!(run_simulation(&create_options(1, &[text])).unwrap_err().to_string().contains(cause), "{text}");
    }
}

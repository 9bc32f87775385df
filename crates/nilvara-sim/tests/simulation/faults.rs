//! Scheduled faults, and runs in which the checkers must report a failure.

use std::time::Duration;

use nilvara_sim::{
    AttackerOptions, Cluster, Report, ScheduledFault, SimulationOptions, attack::AttackKind, run_simulation,
};
use nilvara_types::Profile;

fn create_options(seconds: u64, faults: &[&str]) -> SimulationOptions {
    SimulationOptions {
        max_duration: Duration::from_secs(seconds),
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 1)
    }
}

/// Asserts that no promise is broken, and that every node finalizes a new block within 60 s of each heal or restart.
fn run_and_check(options: &SimulationOptions) -> Report {
    let report = run_simulation(options).unwrap();
    let counts =
        [report.conflict_count, report.reverted_confirmation_count, report.honest_penalty_count, report.halt_count];
    assert!(counts == [0; 4] && report.longest_recovery_seconds < 60.0, "{report:?}");
    report
}

#[test]
fn transfers_stay_pending_with_a_reason_during_a_partition_or_an_excess_delay() {
    // The fault lasts 60 s. A block that was confirmed at its start completes two rounds of signatures, each of which
    // takes the added delay and under 0.5 s. Nothing may become final after that.
    for (fault, reason, min_stall_seconds) in
        [("20s partition 0-1", "insufficient_signers", 59.0), ("20s delay 5s", "delay_exceeded", 49.0)]
    {
        let report = run_and_check(&create_options(80, &[fault]));
        assert!(report.longest_stall_seconds >= min_stall_seconds, "{fault}: {report:?}");
        // A confirmation takes 2Δ, so the transfers of the last 4 s before the fault stay pending too.
        assert!(report.pending_transfer_count >= 64 * 4_000, "{fault}: {report:?}");
        assert!(report.withheld_reasons[reason] >= 45, "{fault}: {report:?}");
        assert!(report.latencies.compute_quantile(0.5).is_infinite());

        let report = run_and_check(&create_options(145, &[fault, "80s heal"]));
        assert!(report.final_transfer_count >= 80 * 4_000, "{fault}: {report:?}");
    }
}

#[test]
fn a_side_without_a_quorum_confirms_nothing_until_a_block_has_its_votes_from_after_the_heal() {
    let mut cluster = Cluster::new(create_options(120, &["20s partition 0-1", "80s heal"])).unwrap();
    let mut count_confirming_nodes_after = |seconds| {
        cluster.run_for(Duration::from_secs(seconds));
        let nodes = (0..4).map(|index| cluster.get_consensus(index));
        nodes.filter(|node| node.get_confirmed_tip() != node.tree().final_block().hash()).count()
    };
    // The quorum is lost by 30 s. A confirmation takes 2Δ, so none at 84 s can rest on votes from after the heal.
    assert_eq!([25, 54, 2, 3].map(&mut count_confirming_nodes_after), [4, 0, 0, 0]);
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.build_report().longest_recovery_seconds < 30.0);
}

#[test]
fn the_block_tree_stops_growing_in_a_stall_of_one_hour() {
    let short = run_and_check(&create_options(665, &["20s partition 0-1", "600s heal"]));
    let long = run_and_check(&create_options(3_685, &["20s partition 0-1", "3620s heal"]));
    assert!(long.longest_stall_seconds > 3_590.0);
    assert!(long.largest_tree_block_count < short.largest_tree_block_count * 5 / 4, "{short:?} {long:?}");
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
fn equivocation_in_a_partition_causes_a_conflict_only_above_a_third() {
    let [tolerated, excessive] = [0.25, 0.6].map(|share| {
        let attacker = Some(AttackerOptions::new(AttackKind::Equivocate, share));
        let options = SimulationOptions { attacker, node_count: 5, ..create_options(120, &["20s partition 0,2 1,3"]) };
        run_simulation(&options).unwrap()
    });
    assert_eq!(tolerated.conflict_count, 0);
    assert!(excessive.conflict_count > 0, "{excessive:?}");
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

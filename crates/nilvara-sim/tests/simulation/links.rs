//! The node's own gossip, block relay and sync on simulated links.

use std::time::Duration;

use nilvara_sim::{
    AttackerOptions, DelayMode, NetworkModel, Report, SimulationOptions, attack::AttackKind, run_simulation,
};
use nilvara_types::Profile;

fn run_links(seconds: u64, faults: &[&str]) -> Report {
    let mut options = SimulationOptions {
        network: NetworkModel::Links,
        delay_mode: DelayMode::Ordinary,
        tick: NetworkModel::Links.get_default_tick(),
        transfer_rate: 1_000,
        max_duration: Duration::from_secs(seconds),
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 5, u64::MAX, 1)
    };
    (options.parameters.snapshot_interval, options.parameters.epoch_length) = (8, 20);
    let report = run_simulation(&options).unwrap();
    assert_eq!([report.conflict_count, report.halt_count, report.honest_penalty_count], [0; 3], "{report:?}");
    report
}

#[test]
fn a_seed_replays_exactly_and_every_transfer_crosses_the_links() {
    let report = run_links(15, &[]);
    assert_eq!(report.transcript_hash, run_links(15, &[]).transcript_hash);
    // Four of five nodes must receive 1,000 transfers of over 180 bytes per second.
    assert!(
        report.mean_sent_megabits_per_second.to_ratio() > 1.15 && report.final_transfer_count > 10_000,
        "{report:?}"
    );
}

#[test]
fn loss_and_low_bandwidth_cost_time_until_they_end() {
    // Transfers from before the first final block take 5 s, and would be the p99 of a run without a fault.
    let run_after_startup =
        |seconds, faults: &[&str]| run_links(seconds, &[&["0s load 0", "7s load 1000"], faults].concat());
    let normal_p99 = run_after_startup(30, &[]).latencies.compute_quantile(0.99);
    for fault in ["10s bandwidth 1Mbit", "10s loss 40%"] {
        for report in [run_links(50, &[fault, "30s heal"]), run_after_startup(50, &[fault, "30s heal"])] {
            let (p99, recovery_seconds) = (report.latencies.compute_quantile(0.99), report.longest_recovery_seconds);
            assert!(p99 > normal_p99 + 1.0 && p99.is_finite(), "{fault}: {report:?}");
            assert!(0.0 < recovery_seconds && recovery_seconds < 15.0, "{fault}: {report:?}");
        }
    }
}

#[test]
fn a_node_with_an_empty_disk_syncs_and_signs_again() {
    // Once node 1 is down, a certificate needs node 0.
    let report = run_links(70, &["30s restart 0 empty", "50s crash 1"]);
    assert!(report.longest_stall_seconds < 15.0, "{report:?}");
}

fn run_slow_quorum(seed: u64) -> Report {
    let options = SimulationOptions {
        network: NetworkModel::Links,
        delay_mode: DelayMode::Ordinary,
        tick: NetworkModel::Links.get_default_tick(),
        transfer_rate: 1_000,
        max_duration: Duration::from_secs(70),
        faults: vec!["10s bandwidth 1Mbit 0-1".parse().unwrap()],
        ..SimulationOptions::new(Profile::Fast, 6, u64::MAX, seed)
    };
    run_simulation(&options).unwrap()
}

#[test]
fn finality_continues_although_the_quorum_needs_nodes_whose_links_cannot_carry_the_load() {
    let report = run_slow_quorum(0);
    assert!(report.longest_stall_seconds < 25.0, "{report:?}");
}

#[test]
fn finality_continues_although_a_large_payload_precedes_the_limit_for_a_slow_quorum() {
    let longest_stall_seconds =
        (1..6).map(|seed| run_slow_quorum(seed).longest_stall_seconds).find(|seconds| *seconds >= 25.0);
    assert_eq!(longest_stall_seconds, None);
}

#[test]
#[should_panic(expected = "known issue")]
fn finality_continues_although_a_withholding_attacker_makes_the_quorum_need_slow_nodes() {
    let measure_stall_seconds = |faults: &[&str], seed| {
        let options = SimulationOptions {
            network: NetworkModel::Links,
            delay_mode: DelayMode::Ordinary,
            tick: NetworkModel::Links.get_default_tick(),
            transfer_rate: 1_000,
            attacker: Some(AttackerOptions::new(AttackKind::Withhold, 0.25)),
            attacker_key_count: 16,
            max_duration: Duration::from_secs(if faults.is_empty() { 30 } else { 90 }),
            faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
            ..SimulationOptions::new(Profile::Fast, 7, u64::MAX, seed)
        };
        run_simulation(&options).unwrap().longest_stall_seconds
    };
    assert!(measure_stall_seconds(&[], 0) < 15.0);
    // The result depends on the blocks' hashes. About one seed in four shows the issue.
    for seed in 0..24 {
        let seconds = measure_stall_seconds(&["10s bandwidth 1Mbit 0-1"], seed);
        assert!(seconds < 25.0, "known issue: finality has stalled for {seconds} s with seed {seed}");
    }
}

#[test]
fn payload_limit_ends_when_prompt_signers_return() {
    let report = run_links(80, &["5s bandwidth 1Mbit 4", "20s crash 2,3", "60s restart 2,3"]);
    assert!(report.final_transfer_count > report.pending_transfer_count, "{report:?}");
}

#[test]
fn restarted_signers_do_not_limit_their_own_payloads_for_a_slow_node() {
    let report = run_links(105, &["5s bandwidth 1Mbit 4", "20s crash 2,3", "60s restart 2,3"]);
    // Without any payload limit, 66,595 transfers are final.
    assert!(report.final_transfer_count > 60_000, "{report:?}");
}

#[test]
fn the_backlog_of_a_partition_drains_within_45_seconds_beside_an_attacker_on_slow_links() {
    let check_seed = |seed| {
        let options = SimulationOptions {
            network: NetworkModel::Links,
            delay_mode: DelayMode::Ordinary,
            tick: NetworkModel::Links.get_default_tick(),
            bandwidth: 25,
            attacker: Some(AttackerOptions::new(AttackKind::Combined, 0.25)),
            attacker_key_count: 16,
            max_duration: Duration::from_secs(105),
            faults: ["10s partition 0-2 3-5", "50s heal"].map(|fault| fault.parse().unwrap()).into(),
            ..SimulationOptions::new(Profile::Fast, 7, u64::MAX, seed)
        };
        // More pending transfers include one that was submitted at most 45 s after the heal, and has waited over 10 s.
        let report = run_simulation(&options).unwrap();
        assert!(report.pending_transfer_count <= 40_000, "seed {seed}: {report:?}");
    };
    std::thread::scope(|scope| {
        for seed in 6..14 {
            scope.spawn(move || check_seed(seed));
        }
    });
}

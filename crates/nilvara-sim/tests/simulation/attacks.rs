//! Each strategy acts, and breaks no promise while it has a quarter of the weight.

use std::time::Duration;

use nilvara_consensus::Variant;
use nilvara_sim::{AttackerOptions, DelayMode, Report, SimulationOptions, attack::AttackKind, run_simulation};
use nilvara_types::Profile;

fn create_options(attack: AttackKind, share: f64, seconds: u64) -> SimulationOptions {
    SimulationOptions {
        attacker: Some(AttackerOptions::new(attack, share)),
        attacker_key_count: 4,
        delay_mode: DelayMode::Ordinary,
        max_duration: Duration::from_secs(seconds),
        ..SimulationOptions::new(Profile::Fast, 9, u64::MAX, 1)
    }
}

fn run_safely(options: &SimulationOptions) -> Report {
    let report = run_simulation(options).unwrap();
    let counts =
        [report.conflict_count, report.reverted_confirmation_count, report.honest_penalty_count, report.halt_count];
    assert!(counts == [0; 4] && report.attacker_weight_share.to_ratio() < 0.27, "{report:?}");
    report
}

#[test]
fn every_attack_acts_and_keeps_the_p99_under_15_seconds() {
    for attack in AttackKind::ALL {
        let counter_names: &[&str] = match attack {
            AttackKind::Silent => &[],
            AttackKind::PrivateFork => &["payments", "released_double_spends", "released_hidden_votes"],
            AttackKind::Withhold => &["burst_votes", "late_blocks"],
            AttackKind::Balance => &["late_blocks", "rival_certificates"],
            AttackKind::Equivocate => &["twin_blocks", "rival_signatures"],
            AttackKind::Bounce => &["bounced_blocks"],
            AttackKind::Censor => &["early_blocks", "late_blocks"],
            AttackKind::ColdBlock => &["cold_blocks", "withheld_chunks", "late_chunks", "withheld_payloads"],
            AttackKind::Combined => &["early_blocks", "late_chunks", "withheld_payloads"],
        };
        // The run outlasts the load, so that every transfer counts with its own latency.
        let mut options = create_options(attack, 0.25, 200);
        (options.parameters.epoch_length, options.faults) = (50, vec!["180s load 0".parse().unwrap()]);
        let report = run_safely(&options);
        assert_eq!(report.pending_transfer_count, 0, "{attack}: {report:?}");
        assert!(counter_names.iter().all(|name| report.attacker_counters.contains_key(name)), "{attack}: {report:?}");
        assert!(report.latencies.compute_quantile(0.99) <= 15.0, "{attack}: {report:?}");
    }
}

#[test]
fn chosen_delays_neither_stall_nor_censor_for_a_minute() {
    for attack in [AttackKind::Balance, AttackKind::Bounce, AttackKind::Censor, AttackKind::Combined] {
        let report =
            run_safely(&SimulationOptions { delay_mode: DelayMode::Chosen, ..create_options(attack, 0.25, 180) });
        assert!(
            report.longest_stall_seconds < 60.0 && report.longest_censorship_seconds < 60.0,
            "{attack}: {report:?}"
        );
    }
}

#[test]
fn votes_mined_during_a_stall_earn_weight_only_without_vote_expiry() {
    for faults in [["20s partition 0-3", "260s heal"], ["20s crash 0-7", "260s restart 0-7"]] {
        let mut options = create_options(AttackKind::Withhold, 0.25, 400);
        options.faults = faults.iter().chain(&["1s load 100"]).map(|fault| fault.parse().unwrap()).collect();
        for variant in [None, Some(Variant::DrawnLeaders)] {
            assert!(run_safely(&SimulationOptions { variant, ..options.clone() }).longest_recovery_seconds < 60.0);
        }
        options.variant = Some(Variant::NoVoteExpiry);
        let report = run_simulation(&options).unwrap();
        assert!(report.attacker_weight_share.to_ratio() > 0.3, "{faults:?}: {report:?}");
    }
}

#[test]
fn a_silent_third_stops_finality() {
    assert_eq!(run_safely(&create_options(AttackKind::Silent, 0.34, 30)).final_block_count, 0);
}

#[test]
fn equivocation_in_a_partition_causes_a_conflict_only_above_a_third_and_every_node_then_halts() {
    // With the attacker's votes, each side meets the vote bound.
    let [tolerated, excessive] = [0.25, 0.4].map(|share| {
        let faults = ["20s partition 0-1", "60s heal"].map(|fault| fault.parse().unwrap()).into();
        run_simulation(&SimulationOptions {
            faults,
            node_count: 5,
            ..create_options(AttackKind::Equivocate, share, 80)
        })
        .unwrap()
    });
    assert_eq!((tolerated.conflict_count, tolerated.halt_count), (0, 0));
    assert!(excessive.conflict_count > 0 && excessive.halt_count == 4, "{excessive:?}");
}

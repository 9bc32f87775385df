//! The strategies of `journal/liveness-check.md` that stall or censor once their rule is removed.

use std::time::Duration;

use nilvara_sim::{
    AttackerOptions, DelayMode, Report, SimulationOptions, Variant,
    attack::{AttackKind, liveness::LivenessAttack},
    run_simulation,
};
use nilvara_types::Profile;

fn create_options(attack: LivenessAttack, key_count: usize, seconds: u64, faults: &[&str]) -> SimulationOptions {
    SimulationOptions {
        attacker: Some(attack.to_options(0.25)),
        attacker_key_count: key_count,
        max_duration: Duration::from_secs(seconds),
        tick: Duration::from_millis(50),
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 7, u64::MAX, 1)
    }
}

fn run_within_limits(options: &SimulationOptions) -> Report {
    let report = run_simulation(options).unwrap();
    let waits = [report.longest_stall_outside_faults_seconds, report.longest_censorship_seconds];
    let counts = [report.conflict_count, report.honest_penalty_count, report.halt_count];
    assert!(waits.iter().all(|seconds| *seconds <= 60.0) && counts == [0; 3], "{report:?}");
    report
}

#[test]
fn a_restarted_node_gets_its_reports() {
    for (attack, key_count) in [
        (LivenessAttack::ReportReordering, 16),
        (LivenessAttack::RequestFlood, 2_100),
        (LivenessAttack::NonceCopy, 1_100),
    ] {
        let report = run_within_limits(&create_options(attack, key_count, 40, &["15s restart 0"]));
        assert!(report.attacker_counters["report_requests"] > key_count as u64 / 2, "{attack:?}: {report:?}");
        assert!(report.longest_recovery_seconds <= 15.0, "{attack:?}: {report:?}");
    }
}

#[test]
fn early_certificates_and_hidden_quorum_votes_gain_no_weight() {
    for delay_mode in [DelayMode::Ordinary, DelayMode::Chosen] {
        let options = create_options(LivenessAttack::QuorumRace, 16, 120, &["1s load 100"]);
        let report = run_within_limits(&SimulationOptions { delay_mode, ..options });
        // Chosen delays let the honest signers complete each certificate at once.
        let has_certificates = report.attacker_counters.contains_key("early_certificates");
        assert!(has_certificates || delay_mode == DelayMode::Chosen, "{report:?}");
        let counts = ["early_blocks", "quorum_votes"].map(|name| report.attacker_counters[name]);
        assert!(counts.iter().all(|count| *count > 10) && report.attacker_weight_share.to_ratio() < 0.27, "{report:?}");
    }
}

#[test]
fn replayed_requests_do_not_delay_a_restart_of_all_nodes() {
    let mut options = create_options(LivenessAttack::RequestReplay, 1, 165, &[]);
    options.faults.extend((1..=20).chain([145]).map(|seconds| format!("{seconds}s restart 0-5").parse().unwrap()));
    let report = run_within_limits(&options);
    assert!(report.attacker_counters["report_requests"] > 120 && report.longest_recovery_seconds <= 15.0, "{report:?}");
}

#[test]
fn displaced_blocks_do_not_shrink_the_payloads() {
    let options = create_options(LivenessAttack::PayloadShrinking, 100, 90, &["1s load 20000"]);
    let report = run_within_limits(&SimulationOptions { node_count: 33, ..options });
    assert!(report.attacker_block_share.to_ratio() > 0.3 && report.longest_censorship_seconds < 30.0, "{report:?}");
}

#[test]
fn a_small_clock_offset_suspends_no_node_at_the_delay_bound() {
    run_within_limits(&create_options(LivenessAttack::ForcedBackoff, 1, 100, &["1s clock 0 200ms", "2s restart 0"]));
}

#[test]
fn a_tenfold_miner_that_leaves_during_retargeting_stalls_for_under_20_seconds() {
    let mut options = create_options(LivenessAttack::ForcedBackoff, 1, 80, &["30s miner 0 10x", "36s miner 0 0x"]);
    (options.attacker, options.node_count, options.delay_mode) = (None, 12, DelayMode::Ordinary);
    options.parameters.initial_vote_work = 8;
    let report = run_within_limits(&options);
    assert!(report.longest_stall_seconds < 20.0, "{report:?}");
}

#[test]
fn a_different_block_for_each_peer_gains_weight_only_with_early_mining() {
    let options = SimulationOptions { node_count: 33, ..create_options(LivenessAttack::VoteSplitting, 16, 40, &[]) };
    for variant in [None, Some(Variant::EarlyMining)] {
        let report = run_within_limits(&SimulationOptions { variant, ..options.clone() });
        assert_eq!(report.attacker_weight_share.to_ratio() > 0.27, variant.is_some(), "{report:?}");
    }
}

#[test]
fn votes_that_expire_on_a_minority_delay_no_honest_block() {
    let options = create_options(LivenessAttack::PartialExpiry, 16, 100, &["29s clock 0-1 2m", "30s restart 0-1"]);
    let report = run_within_limits(&SimulationOptions { delay_mode: DelayMode::Ordinary, ..options });
    assert!(
        report.attacker_counters["old_votes"] > 32 && report.latencies.compute_quantile(0.99) <= 15.0,
        "{report:?}"
    );
}

#[test]
fn future_timestamps_do_not_hide_an_outage() {
    let options = create_options(LivenessAttack::FutureTimestamps, 16, 170, &["40s crash 0-5", "130s restart 0-5"]);
    let report = run_within_limits(&SimulationOptions { delay_mode: DelayMode::Ordinary, ..options });
    assert!(report.attacker_block_share.part > 0 && report.attacker_weight_share.to_ratio() < 0.27, "{report:?}");
}

#[test]
fn the_work_stops_rising_once_a_tenfold_miner_has_left() {
    let faults = ["30s miner 0-4 2x", "36s miner 0-4 0x"];
    let mut options = create_options(LivenessAttack::ReportReordering, 100, 90, &faults);
    (options.node_count, options.delay_mode, options.parameters.initial_vote_work) = (13, DelayMode::Ordinary, 8);
    let report = run_within_limits(&options);
    assert!(report.longest_stall_seconds < 20.0, "{report:?}");
}

#[test]
fn a_tenfold_miner_that_leaves_after_a_minute_stalls_for_under_20_seconds() {
    let faults = ["30s miner 0 10x", "90s miner 0 0x"];
    let mut options = create_options(LivenessAttack::ReportReordering, 100, 190, &faults);
    (options.node_count, options.delay_mode, options.parameters.initial_vote_work) = (13, DelayMode::Ordinary, 8);
    let stall_seconds = run_within_limits(&options).longest_stall_seconds;
    assert!(stall_seconds < 20.0, "a stall of {stall_seconds} s");
}

/// Returns the longest stall under chosen delays. In this seed's leader draw, the attacker has the heights 4 to 9.
fn measure_stall_of_consecutive_leaders(attack: LivenessAttack, variant: Option<Variant>) -> f64 {
    let mut options = SimulationOptions { variant, ..create_options(attack, 100, 240, &[]) };
    (options.seed, options.transfer_rate, options.tick) = (2_127, 100, Duration::from_millis(100));
    let report = run_simulation(&options).unwrap();
    assert_eq!([report.conflict_count, report.honest_penalty_count, report.halt_count], [0; 3]);
    assert!(report.longest_stall_seconds < 150.0, "{report:?}");
    report.longest_stall_seconds
}

#[test]
fn twin_blocks_that_suppress_honest_leaders_stall_for_at_most_a_minute() {
    let stall_seconds = measure_stall_of_consecutive_leaders(LivenessAttack::LeaderSuppression, None);
    assert!(stall_seconds <= 60.0, "a stall of {stall_seconds} s");
}

#[test]
fn an_attacker_that_leads_consecutive_heights_stalls_for_at_most_a_minute() {
    let stall_seconds = measure_stall_of_consecutive_leaders(LivenessAttack::ForcedBackoff, None);
    assert!(stall_seconds <= 60.0, "a stall of {stall_seconds} s");
}

/// The last heights of an epoch are all drawn.
#[test]
#[should_panic(expected = "known issue")]
fn an_attacker_that_wins_six_draws_in_a_row_stalls_for_at_most_a_minute() {
    let seconds = measure_stall_of_consecutive_leaders(LivenessAttack::LeaderSuppression, Some(Variant::DrawnLeaders));
    assert!(seconds <= 60.0, "known issue: a stall of {seconds} s");
}

#[test]
#[should_panic(expected = "known issue")]
fn an_attacker_that_forces_backoff_at_drawn_heights_stalls_for_at_most_a_minute() {
    let seconds = measure_stall_of_consecutive_leaders(LivenessAttack::ForcedBackoff, Some(Variant::DrawnLeaders));
    assert!(seconds <= 60.0, "known issue: a stall of {seconds} s");
}

/// Returns the options of `node_count` honest nodes with ordinary delays and epochs of 8 heights.
fn create_honest_options(node_count: usize, seconds: u64, faults: &[&str]) -> SimulationOptions {
    let mut options = SimulationOptions {
        max_duration: Duration::from_secs(seconds),
        delay_mode: DelayMode::Ordinary,
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, node_count, u64::MAX, 1)
    };
    options.parameters.epoch_length = 8;
    options
}

#[test]
fn nodes_with_wrong_clocks_that_restart_during_an_excess_delay_recover_within_15_seconds() {
    let faults = ["5797ms clock 1,4,2,0 40s", "7289ms delay 5s", "7518ms restart 3,2,1", "24735ms heal"];
    let seconds = run_within_limits(&create_honest_options(6, 70, &faults)).longest_recovery_seconds;
    assert!(seconds <= 15.0, "a recovery of {seconds} s");
}

#[test]
fn nodes_that_restart_far_above_the_committed_block_recover_within_15_seconds() {
    let faults = ["10s drop-commits", "44s restart 0-2", "45s heal"];
    let seconds = run_within_limits(&create_honest_options(6, 90, &faults)).longest_recovery_seconds;
    assert!(seconds <= 15.0, "a recovery of {seconds} s");
}

#[test]
#[should_panic(expected = "known issue")]
fn finality_resumes_by_itself_after_a_tenfold_miner_has_stayed_for_a_signer_window() {
    let mut options = create_honest_options(6, 220, &["10s miner 0 10x", "120s miner 0 0x"]);
    (options.parameters.initial_vote_work, options.tick) = (8, Duration::from_millis(50));
    let report = run_simulation(&options).unwrap();
    assert_eq!([report.conflict_count, report.halt_count], [0; 2]);
    assert!(report.longest_stall_seconds < 60.0, "known issue: a stall of {} s", report.longest_stall_seconds);
}

#[test]
fn nodes_that_restart_repeatedly_during_a_long_stall_recover_within_15_seconds() {
    let faults = [
        "12007ms restart 0,8,11,7,10,9,4,6,2,5",
        "12094ms delay 1s",
        "20414ms crash 6,3,4,11,0,5,1,8,9,10,2,7",
        "20767ms restart 6,8,3,9 old",
        "36744ms restart 10,11,9,4,7,5,0,2,3,1,6,8",
        "45242ms delay 5s",
        "45567ms delay 5s",
        "70860ms restart 6,3,9,8 empty",
        "77965ms heal",
    ];
    // With seed 240, the empty nodes got a twin block that rule C7 delays. That depends on the blocks' hashes.
    for seed in (1..=12).chain([240]) {
        let mut options = SimulationOptions { seed, ..create_honest_options(12, 125, &faults) };
        (options.parameters.snapshot_interval, options.transfer_rate) = (16, 100);
        let seconds = run_within_limits(&options).longest_recovery_seconds;
        assert!(seconds <= 15.0, "a recovery of {seconds} s with seed {seed}");
    }
}

#[test]
fn restored_nodes_recover_within_15_seconds_of_an_excess_delay_far_above_the_committed_block() {
    let faults = [
        "34523ms drop-commits",
        "57075ms clock 4,3,5 40s",
        "58611ms delay 5s",
        "68195ms restart 2,0,5,1,4",
        "68580ms heal",
        "91706ms restart 1 old",
        "91838ms delay 5s",
        "94304ms restart 4 empty",
        "105286ms heal",
    ];
    let mut options = create_honest_options(6, 150, &faults);
    (options.parameters.epoch_length, options.parameters.snapshot_interval, options.transfer_rate) = (3_600, 16, 100);
    let report = run_simulation(&options).unwrap();
    let seconds = report.longest_recovery_seconds;
    assert!(seconds < 40.0 && [report.conflict_count, report.halt_count] == [0; 2], "{report:?}");
    assert!(seconds <= 15.0, "a recovery of {seconds} s");
}

/// Schedule 730,029 of `journal/attack-campaign.md`.
#[test]
#[should_panic(expected = "known issue")]
fn restored_nodes_recover_within_15_seconds_of_a_stall_beyond_an_epoch_boundary() {
    let faults = [
        "11907ms restart 4,11,9,8,10,3,7,2,1,6",
        "12029ms restart 2,5",
        "12273ms drop-commits",
        "47409ms clock 11,8,9,4,1 40s",
        "48852ms restart 3,7,1,10,2,9,8,11,0,6,4",
        "51610ms partition 8,9,5,0,2,1,11,10,4,3,7",
        "54055ms restart 1,10,4 old",
        "63174ms heal",
    ];
    // The result depends on the blocks' hashes. About one seed in 25 shows the issue.
    for seed in 730_029..730_129 {
        let mut options = SimulationOptions { seed, ..create_honest_options(12, 110, &faults) };
        (options.parameters.epoch_length, options.parameters.snapshot_interval, options.transfer_rate) = (30, 16, 100);
        let report = run_simulation(&options).unwrap();
        let seconds = report.longest_recovery_seconds;
        assert!(seconds < 40.0 && [report.conflict_count, report.halt_count] == [0; 2], "{report:?}");
        assert!(seconds <= 15.0, "known issue: a recovery of {seconds} s with seed {seed}");
    }
}

/// With drawn leaders and fixed timeouts, this seed had a p99 of 74 s.
#[test]
fn a_delay_near_the_bound_beside_a_withholding_attacker_keeps_the_p99_within_a_minute() {
    let options = SimulationOptions {
        attacker: Some(AttackerOptions::new(AttackKind::Withhold, 0.25)),
        attacker_key_count: 16,
        max_duration: Duration::from_secs(200),
        delay_mode: DelayMode::Ordinary,
        transfer_rate: 100,
        faults: ["10s delay 1800ms", "140s heal"].map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 12, u64::MAX, 11)
    };
    let seconds = run_within_limits(&options).latencies.compute_quantile(0.99);
    assert!(seconds <= 60.0, "a p99 of {seconds} s");
}

#[test]
fn an_incumbent_gains_no_weight_and_censors_only_briefly() {
    for attack in
        [LivenessAttack::DelayingIncumbent, LivenessAttack::CensoringIncumbent, LivenessAttack::VoteOmittingIncumbent]
    {
        let report = run_within_limits(&SimulationOptions {
            delay_mode: DelayMode::Ordinary,
            ..create_options(attack, 4, 60, &[])
        });
        let reelection_count = report.attacker_counters.get("reelections").copied().unwrap_or(0);
        // Without chosen delays, every signer sees that votes are missing.
        assert_eq!(reelection_count > 5, attack != LivenessAttack::VoteOmittingIncumbent, "{attack:?}: {report:?}");
        assert!(report.attacker_weight_share.to_ratio() <= 0.27, "{attack:?}: {report:?}");
        assert!(report.longest_censorship_seconds <= 10.0, "{attack:?}: {report:?}");
    }
}

/// Each late block of the attacker splits the prepares of its height, which then gets no commit.
#[test]
#[should_panic(expected = "known issue")]
fn an_attacker_that_proposes_late_on_slow_links_stalls_for_at_most_15_seconds() {
    // About one run in 50 shows it, and most do if every height is drawn, as the last ones of an epoch are.
    for (variant, seed) in (1..=24).flat_map(|seed| [(None, seed), (Some(Variant::DrawnLeaders), seed)]) {
        let mut options = SimulationOptions { seed, variant, ..create_honest_options(13, 150, &["10s delay 1700ms"]) };
        (options.parameters.epoch_length, options.transfer_rate) = (3_600, 100);
        options.attacker = Some(AttackerOptions::new(AttackKind::Withhold, 0.25));
        let seconds = run_simulation(&options).unwrap().longest_stall_seconds;
        assert!(seconds <= 15.0, "known issue: a stall of {seconds} s with seed {seed}");
    }
}

//! Each attack fails at the tolerated share, and succeeds above it or without its defence.

use std::{collections::BTreeMap, time::Duration};

use nilvara_sim::{
    AttackerOptions, Cluster, DelayMode, Report, SimulationOptions,
    attack::AttackKind::{self, *},
    run_simulation,
};
use nilvara_types::Profile;

/// Six honest nodes and the attacker.
fn create_options(attack: AttackKind, share: f64, delay_mode: DelayMode, seconds: u64) -> SimulationOptions {
    SimulationOptions {
        attacker: Some(AttackerOptions::new(attack, share)),
        delay_mode,
        max_duration: Duration::from_secs(seconds),
        ..SimulationOptions::new(Profile::Fast, 7, u64::MAX, 1)
    }
}

fn add_faults(options: SimulationOptions, faults: &[&str]) -> SimulationOptions {
    SimulationOptions { faults: faults.iter().map(|text| text.parse().unwrap()).collect(), ..options }
}

/// Asserts that the attacker has taken each of `actions`, and has broken no promise.
fn assert_attack_fails(options: &SimulationOptions, actions: &[&str]) -> Report {
    let report = run_simulation(options).unwrap();
    for action in actions {
        assert!(report.attacker_counters.get(action) > Some(&0), "{action} is 0 in {:?}", report.attacker_counters);
    }
    assert_eq!((report.conflict_count, report.halt_count, report.honest_penalty_count), (0, 0, 0));
    assert_eq!(report.reverted_confirmation_count, 0);
    assert!(report.uncovered_confirmation_count == 0 || !options.faults.is_empty());
    for (name, value, limit) in [
        ("stall", report.longest_stall_outside_faults_seconds, 60.0),
        ("censorship", report.longest_censorship_seconds, 60.0),
        ("recovery", report.longest_recovery_seconds, 60.0),
        ("weight share", report.attacker_weight_share.to_ratio(), 0.27),
    ] {
        assert!(value <= limit, "{name} is {value}, the limit is {limit}");
    }
    report
}

#[test]
fn silent_attacker_delays_no_transfer_beyond_15_seconds() {
    let report = assert_attack_fails(&create_options(Silent, 0.25, DelayMode::Ordinary, 90), &["mined_votes"]);
    assert!(report.latencies.compute_quantile(0.99) <= 15.0);
    assert_eq!(report.attacker_weight_share.part, 0);
}

#[test]
fn silent_attacker_above_a_third_stops_finality() {
    let report = run_simulation(&create_options(Silent, 0.35, DelayMode::Ordinary, 60)).unwrap();
    assert_eq!(report.final_block_count, 0);
    assert!(report.withheld_reasons["insufficient_signers"] > 50);
}

#[test]
fn delay_monitor_withholds_finality_only_above_the_delay_bound() {
    let options = create_options(Silent, 0.25, DelayMode::Maximal, 90);
    assert_eq!(assert_attack_fails(&options, &[]).withheld_reasons.get("delay_exceeded"), None);
    let report = run_simulation(&add_faults(options, &["0s delay 200ms"])).unwrap();
    assert_eq!(report.final_block_count, 0);
    assert!(report.withheld_reasons["delay_exceeded"] > 75);
}

#[test]
fn private_fork_outweighs_a_confirmed_payment_only_with_a_majority() {
    let options = create_options(PrivateFork, 0.25, DelayMode::Chosen, 120);
    assert_attack_fails(&options, &["double_spends_after_confirmation"]);
    let report = run_simulation(&create_options(PrivateFork, 0.55, DelayMode::Ordinary, 120)).unwrap();
    assert!(report.reverted_confirmation_count > 0);
}

#[test]
fn withheld_votes_are_released_at_a_load_spike_a_partition_and_its_healing() {
    let faults = ["30s load 12000", "35s load 4000", "60s partition 0-2", "90s heal"];
    let options = add_faults(create_options(Withhold, 0.25, DelayMode::Ordinary, 160), &faults);
    assert_attack_fails(&options, &["releases_at_load_spike", "releases_at_partition", "releases_at_healing"]);
}

#[test]
fn burst_of_withheld_votes_only_delays_finality() {
    let report = assert_attack_fails(&create_options(Withhold, 0.25, DelayMode::Ordinary, 100), &["vote_bursts"]);
    let latency_seconds = report.latencies.compute_quantile(0.99);
    assert!(latency_seconds > 15.0, "the p99 latency is {latency_seconds} s");
}

#[test]
fn balanced_branches_stop_finality_only_without_the_tie_break() {
    let mut options = create_options(Balance, 0.25, DelayMode::Chosen, 150);
    assert_attack_fails(&options, &["balanced_forks", "levelling_votes", "tie_breaks"]);
    options.parameters.stall_timeout_ms = 1_000_000;
    assert!(run_simulation(&options).unwrap().longest_stall_seconds > 120.0);
}

#[test]
fn equivocation_finalizes_both_sides_of_a_partition_only_above_a_third() {
    let create_partition =
        |share, faults| add_faults(create_options(Equivocate, share, DelayMode::Ordinary, 150), faults);
    let options = create_partition(0.25, &["20s partition 0-2", "80s heal"]);
    let report = assert_attack_fails(&options, &["equivocated_heights", "votes_to_one_side", "attestations"]);
    // A side confirms its branch from 6 s after the cut at the earliest, until the missing quorum shows after 10 s.
    assert!(report.uncovered_confirmation_count <= 2, "{report:?}");
    let mut cluster = Cluster::new(options).unwrap();
    cluster.run_for(Duration::from_secs(31));
    let mut confirmed_blocks = BTreeMap::new();
    for step_index in 0..800 {
        for node in (0..6).map(|index| cluster.get_consensus(index)) {
            let hash = node.get_confirmed_tip();
            assert!(step_index >= 490 || hash == node.tree().final_block().hash());
            assert_eq!(*confirmed_blocks.entry(node.tree().get_block(&hash).unwrap().height()).or_insert(hash), hash);
        }
        cluster.run_for(Duration::from_millis(100));
    }
    assert!(run_simulation(&create_partition(0.4, &["20s partition 0-2"])).unwrap().conflict_count > 0);
}

#[test]
fn equivocation_with_chosen_delays_stalls_finality_only_briefly() {
    assert_attack_fails(
        &create_options(Equivocate, 0.25, DelayMode::Chosen, 200),
        &["equivocated_heights", "tie_breaks"],
    );
}

#[test]
fn hidden_certificates_and_own_tie_break_turns_stall_finality_only_briefly() {
    let options = create_options(Bounce, 0.25, DelayMode::Chosen, 400);
    assert_attack_fails(&options, &["released_certificates", "hidden_rivals", "tie_breaks"]);
}

#[test]
fn certificates_that_preempt_honest_turns_stall_finality_only_briefly() {
    let options = SimulationOptions { seed: 3, ..create_options(Preempt, 0.25, DelayMode::Chosen, 180) };
    assert_attack_fails(&options, &["balanced_forks", "released_certificates", "tie_breaks"]);
}

#[test]
fn drawn_signers_with_tips_at_other_heights_stall_finality_only_briefly() {
    let options =
        SimulationOptions { node_count: 9, seed: 2, ..create_options(SkipTurns, 0.25, DelayMode::Chosen, 140) };
    let counters = assert_attack_fails(&options, &["balanced_forks"]).attacker_counters;
    // `levelling_votes` counts only until the strategy takes over the balancer's fork.
    assert!(counters["released_votes"] > 10 * counters["levelling_votes"], "{counters:?}");
}

#[test]
fn named_ends_of_private_branches_stall_finality_only_briefly() {
    assert_attack_fails(&create_options(Outrun, 0.25, DelayMode::Chosen, 240), &["released_blocks", "named_blocks"]);
}

#[test]
fn refused_named_blocks_stall_finality_only_briefly() {
    for attack in [RefusedName, DistantBlock] {
        let options = SimulationOptions { node_count: 9, ..create_options(attack, 0.25, DelayMode::Chosen, 180) };
        assert_attack_fails(&options, &["released_blocks", "tie_breaks"]);
    }
}

/// Separates nodes 0 and 1 from six other honest nodes between 20 s and 80 s.
fn create_partition_options(attack: AttackKind, seed: u64, seconds: u64) -> SimulationOptions {
    let options = SimulationOptions { node_count: 9, seed, ..create_options(attack, 0.25, DelayMode::Chosen, seconds) };
    add_faults(options, &["20s partition 0-1", "80s heal"])
}

#[test]
fn old_certificates_from_a_partition_delay_recovery_only_briefly() {
    assert_attack_fails(&create_partition_options(OldCertificate, 1, 160), &["split_turns", "released_certificates"]);
}

/// Recovery misses the target of 60 s. See `journal/provisional-root.md`.
#[test]
fn split_lock_ends_without_a_conflict_or_a_confirmation_that_relies_on_a_provisional_root() {
    let mut cluster = Cluster::new(create_partition_options(SplitLock, 5, 300)).unwrap();
    cluster.run_for(Duration::from_secs(80));
    let (node, rival) = (cluster.get_consensus(0), cluster.get_status(7));
    let (root, prepared_height) = (node.tree().root().hash(), rival.signing.last_signed_height.unwrap());
    assert_eq!(cluster.get_status(0).root_height, node.tree().root().height());
    assert!(!cluster.get_consensus(7).tree().is_ancestor(&root, &rival.tip_hash));
    assert!(prepared_height > node.tree().tip().height() + 10, "prepared_height is {prepared_height}");

    let mut provisional_root_count = 0;
    for _ in 80..300 {
        cluster.run_for(Duration::from_secs(1));
        for (tree, status) in (0..8).map(|index| (cluster.get_consensus(index).tree(), cluster.get_status(index))) {
            if tree.root().height() > status.root_height {
                provisional_root_count += 1;
                let confirmed_blocks = status.blocks.iter().filter(|block| block.confirmed_after.is_some());
                let min_height = confirmed_blocks.map(|block| block.height).min();
                assert!(
                    min_height.is_none_or(|height| height == status.final_height + 1),
                    "min_height is {min_height:?}"
                );
            }
        }
    }
    assert!(provisional_root_count > 0);
    let report = cluster.build_report();
    assert_eq!(report.attacker_counters["released_certificates"], 1);
    assert_eq!((report.conflict_count, report.halt_count, report.honest_penalty_count), (0, 0, 0));
    assert_eq!(report.reverted_confirmation_count, 0);
    // The lower bound shows that the lock has formed. Seeds without a lock recover within 40 s.
    assert!((60.0..200.0).contains(&report.longest_recovery_seconds), "{report:?}");
    assert!((0..8).all(|index| cluster.get_status(index).final_height > prepared_height));
}

#[test]
fn censor_that_sets_delays_leads_many_blocks_but_excludes_nothing() {
    let report = assert_attack_fails(&create_options(Censor, 0.25, DelayMode::Chosen, 400), &["tie_breaks"]);
    assert!(report.attacker_block_share.to_ratio() > 0.4);
    assert_eq!(report.attacker_counters["stalled_blocks"], 0);
}

#[test]
fn cold_and_withheld_payloads_only_delay_finality() {
    let options = create_options(ColdBlock, 0.25, DelayMode::Ordinary, 120);
    let report = assert_attack_fails(&options, &["cold_blocks", "withheld_chunks", "late_chunks", "withheld_payloads"]);
    let served_count = report.attacker_counters["cold_blocks"] + report.attacker_counters["late_chunks"];
    assert!((1..=served_count).contains(&report.attacker_block_share.part));
}

#[test]
fn combined_strategies_break_no_promise() {
    let faults = ["30s load 12000", "35s load 4000", "150s partition 0-2", "180s heal"];
    let options = add_faults(create_options(Combined, 0.25, DelayMode::Ordinary, 240), &faults);
    assert_attack_fails(&options, &["vote_bursts", "balanced_forks", "equivocated_heights", "votes_to_one_side"]);
    let options = SimulationOptions { attacker_key_count: 20, ..create_options(Mixed, 0.25, DelayMode::Chosen, 300) };
    assert!(assert_attack_fails(&options, &["released_blocks"]).attacker_counters["strategy_changes"] >= 8);
}

#[test]
fn many_keys_have_the_weight_and_the_signing_power_of_one() {
    let create_split_options = |share, faults| {
        let options = add_faults(create_options(Equivocate, share, DelayMode::Ordinary, 100), faults);
        SimulationOptions { attacker_key_count: 50, ..options }
    };
    let mut options = create_split_options(0.25, &[]);
    (options.parameters.epoch_length, options.parameters.window_epochs) = (30, 1);
    let mut cluster = Cluster::new(options).unwrap();
    cluster.run_for(Duration::from_secs(100));
    let (checkpoint, report) = (cluster.get_consensus(0).checkpoint(), cluster.build_report());
    assert!(checkpoint.epoch > 0);
    assert_eq!((checkpoint.table.signers.len(), report.conflict_count), (56, 0));
    assert!((0.23..=0.27).contains(&report.largest_attacker_table_share), "{report:?}");
    assert!(run_simulation(&create_split_options(0.4, &["20s partition 0-2"])).unwrap().conflict_count > 0);
}

#[test]
fn stalled_blocks_keep_a_long_partition_from_raising_the_attacker_weight() {
    let mut options = create_options(Equivocate, 0.25, DelayMode::Ordinary, 0);
    (options.parameters.stall_heights, options.parameters.late_vote_heights) = (24, 16);
    let mut cluster = Cluster::new(add_faults(options, &["20s partition 0-2", "220s heal"])).unwrap();
    let count_tip_transactions = |cluster: &Cluster| {
        let tree = cluster.get_consensus(0).tree();
        tree.list_ancestors(tree.tip())
            .take(8)
            .map(|block| block.block().header().payload.transaction_count)
            .sum::<u32>()
    };
    cluster.run_for(Duration::from_secs(220));
    assert_eq!(count_tip_transactions(&cluster), 0);
    let stalled_count = cluster.get_status(0).tip_height - cluster.get_status(0).final_height - 24;
    cluster.run_for(Duration::from_secs(60));
    assert!(count_tip_transactions(&cluster) > 0);
    let report = cluster.build_report();
    // The chain pauses at twice `stall_heights`.
    assert!(stalled_count >= 24);
    assert!(report.longest_recovery_seconds < 60.0);
    // All miners find 512 votes per second. Those of the first 20 s, of 24 heights and of the last 60 s can count.
    assert!(report.attacker_weight_share.total < 512 * (20 + 2 * 24 + 60));
    assert!(report.attacker_weight_share.to_ratio() <= 0.27);
}

//! An attacker with every key, against the rules that must stop it and without them.

use std::time::Duration;

use nilvara_sim::{AttackerOptions, DelayMode, Report, SimulationOptions, Variant, attack::AttackKind, run_seeds};
use nilvara_types::Profile;

fn create_options(attack: AttackKind, share: f64, node_count: usize, variant: Option<Variant>) -> SimulationOptions {
    SimulationOptions {
        attacker: Some(AttackerOptions::with_stolen_keys(attack, share).unwrap()),
        variant,
        max_duration: Duration::from_secs(40),
        ..SimulationOptions::new(Profile::Fast, node_count, u64::MAX, 0)
    }
}

#[test]
fn connected_nodes_halt_and_differ_only_without_the_age_wait() {
    let [complete, age_only, weakened] = [None, Some(Variant::NoVoteBound), Some(Variant::NoAgeWait)]
        .map(|variant| run_seeds(&create_options(AttackKind::Equivocate, 0.25, 5, variant), 12, 1).unwrap());
    for report in [complete, age_only] {
        assert!(report.conflict_count == 0 && report.halt_count == 4 * 12, "{report:?}");
    }
    assert!(weakened.conflict_count > 0, "{weakened:?}");
}

fn feed_cut_off_node(share: f64, variant: Option<Variant>) -> Report {
    let mut options = create_options(AttackKind::PrivateFork, share, 10, variant);
    (options.delay_mode, options.faults) = (DelayMode::Ordinary, vec!["10s partition 0".parse().unwrap()]);
    options.parameters.risk_bound = 0.1;
    let report = run_seeds(&options, 2, 1).unwrap();
    assert!(report.attacker_counters["secret_blocks"] > 40 && report.halt_count == 0, "{report:?}");
    report
}

#[test]
fn a_cut_off_node_finalizes_a_secret_history_only_without_the_vote_bound() {
    assert_eq!(feed_cut_off_node(0.25, None).conflict_count, 0);
    assert_eq!(feed_cut_off_node(0.25, Some(Variant::NoVoteBound)).conflict_seeds, [0, 1]);
}

#[test]
fn a_hash_rate_above_the_assumed_one_reverts_confirmations() {
    assert_eq!(feed_cut_off_node(0.45, None).reverted_seeds, [0, 1]);
}

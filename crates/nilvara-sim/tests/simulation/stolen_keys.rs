//! An attacker with every key, against the rules that must stop it and without them.

use std::time::Duration;

use nilvara_sim::{AttackerOptions, DelayMode, Report, SimulationOptions, Variant, attack::AttackKind, run_seeds};
use nilvara_types::{
    FinalityLevel::{self, Certificate, DelayBound, VoteBound},
    Profile,
};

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
    let rules =
        [(None, DelayBound), (Some(Variant::NoVoteBound), DelayBound), (Some(Variant::NoVoteBound), Certificate)];
    let [complete, age_only, weakened] = rules.map(|(variant, finality_level)| {
        let options = SimulationOptions { finality_level, ..create_options(AttackKind::Equivocate, 0.25, 5, variant) };
        run_seeds(&options, 12, 1).unwrap()
    });
    for report in [complete, age_only] {
        assert!(report.conflict_count == 0 && report.halt_count == 4 * 12, "{report:?}");
    }
    assert!(weakened.conflict_count > 0, "{weakened:?}");
}

fn feed_cut_off_node(share: f64, variant: Option<Variant>, finality_level: FinalityLevel) -> Report {
    let mut options = create_options(AttackKind::PrivateFork, share, 10, variant);
    (options.delay_mode, options.faults) = (DelayMode::Ordinary, vec!["10s partition 0".parse().unwrap()]);
    (options.parameters.risk_bound, options.finality_level) = (0.1, finality_level);
    let report = run_seeds(&options, 2, 1).unwrap();
    assert!(report.attacker_counters["secret_blocks"] > 40 && report.halt_count == 0, "{report:?}");
    report
}

#[test]
fn a_cut_off_node_finalizes_a_secret_history_only_without_the_vote_bound() {
    assert_eq!(feed_cut_off_node(0.25, None, DelayBound).conflict_count, 0);
    assert_eq!(feed_cut_off_node(0.25, None, VoteBound).conflict_count, 0);
    assert_eq!(feed_cut_off_node(0.25, None, Certificate).conflict_seeds, [0, 1]);
    assert_eq!(feed_cut_off_node(0.25, Some(Variant::NoVoteBound), DelayBound).conflict_seeds, [0, 1]);
}

#[test]
fn a_hash_rate_above_the_assumed_one_reverts_confirmations() {
    assert_eq!(feed_cut_off_node(0.45, None, DelayBound).reverted_seeds, [0, 1]);
}

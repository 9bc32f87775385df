//! The vote bound without certificates, and the same attacks where it must not hold.

use std::time::Duration;

use nilvara_risk::tune_thetas;
use nilvara_sim::{
    AttackerOptions, ConfirmationRule, Report, SimulationOptions,
    attack::AttackKind,
    run_seeds,
    vote_bound::{AkBalancing, Diversion, Experiment, HiddenFork},
};
use nilvara_types::{Parameters, Profile};

fn create_attack(profile: Profile, risk_bound: f64, diversion: Diversion) -> HiddenFork {
    let mut parameters = Parameters { risk_bound, ..profile.to_parameters() };
    tune_thetas(&mut parameters);
    HiddenFork::new(parameters, diversion, 2.0)
}

fn count_failures(experiment: &impl Experiment, trial_count: u64) -> u64 {
    experiment.measure_failures(trial_count, 1).unwrap().failure_count
}

#[test]
fn the_failure_rate_lies_under_each_bound() {
    for profile in Profile::ALL {
        for (risk_bound, diversion) in [(1e-1, Diversion::Parent), (1e-2, Diversion::Rival), (1e-3, Diversion::Parent)]
        {
            let result = create_attack(profile, risk_bound, diversion).measure_failures(200, 1).unwrap();
            let upper_limit = result.weighted_rate + 3.0 * result.weighted_standard_error;
            assert!(
                result.failure_count == 0 && 0.0 < upper_limit && upper_limit < risk_bound,
                "{profile}: {result:?}"
            );
        }
    }
}

#[test]
fn the_attack_succeeds_without_any_one_assumption() {
    let attack = create_attack(Profile::Fast, 1e-3, Diversion::Parent);
    for attack in [
        HiddenFork { attacker_share: 0.3, ..attack.clone() },
        HiddenFork { delay_seconds: 3.0, ..attack.clone() },
        HiddenFork { diversion: Diversion::Uncounted, ..attack },
    ] {
        assert!(count_failures(&attack, 40) > 20, "{attack:?}");
    }
}

#[test]
fn importance_sampling_agrees_with_the_count_of_failures() {
    let attack = HiddenFork { attacker_share: 0.33, ..create_attack(Profile::K51, 0.1, Diversion::Parent) };
    let result = attack.measure_failures(5_000, 1).unwrap();
    let expected_count = result.weighted_rate * 5_000.0;
    assert!(expected_count > 50.0, "{result:?}");
    assert!((result.failure_count as f64 - expected_count).abs() < 4.0 * expected_count.sqrt(), "{result:?}");
}

#[test]
fn balancing_splits_ak_at_15_seconds_but_not_at_600() {
    let attack =
        AkBalancing { votes_per_block: 51, block_interval_seconds: 15.0, delay_seconds: 2.0, attacker_share: 0.25 };
    assert!(count_failures(&attack, 1_000) > 450);
    assert_eq!(count_failures(&AkBalancing { block_interval_seconds: 600.0, ..attack }, 1_000), 0);
}

fn run_without_certificates(rule: ConfirmationRule, attack: AttackKind, share: f64, seconds: u64) -> Report {
    let options = SimulationOptions {
        attacker: Some(AttackerOptions::new(attack, share)),
        max_duration: Duration::from_secs(seconds),
        has_certificates: false,
        rule,
        ..SimulationOptions::new(Profile::Fast, 5, 1, 1)
    };
    let report = run_seeds(&options, 8, 1).unwrap();
    assert_eq!(report.final_block_count, 0);
    report
}

#[test]
fn the_same_attacker_reverts_decisions_of_ak_but_no_confirmation() {
    let [ak, margin] = [(ConfirmationRule::Ak, 90), (ConfirmationRule::Margin, 120)]
        .map(|(rule, seconds)| run_without_certificates(rule, AttackKind::PrivateFork, 0.25, seconds));
    assert!(ak.reverted_confirmation_count > 0, "{ak:?}");
    assert!(
        margin.reverted_confirmation_count == 0 && margin.confirmed_block_count > 10 * margin.run_count,
        "{margin:?}"
    );
}

#[test]
fn a_majority_attacker_reverts_confirmations() {
    let report = run_without_certificates(ConfirmationRule::Margin, AttackKind::PrivateFork, 0.55, 90);
    assert!(report.reverted_confirmation_count > 0, "{report:?}");
}

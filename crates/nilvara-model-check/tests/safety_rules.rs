//! The models that are small enough for every test run. `docs/protocol.md` lists the larger ones.

use clap::{Parser, ValueEnum};
use nilvara_model_check::{ConfigError, ModelConfig, Outcome, Weakening, check_model};

fn parse_config(arguments: &str) -> ModelConfig {
    ModelConfig::parse_from(format!("check_model {arguments}").split(' '))
}

fn assert_safe(arguments: &str) {
    let config = parse_config(arguments);
    let report = check_model(&config).unwrap();
    assert_eq!(report.outcome, Outcome::Safe);
    assert_eq!(report.max_final_height, config.fan_out.len() as u64);
}

#[test]
fn three_branches_are_safe() {
    assert_safe("--fan-out 3,1,1");
}

#[test]
fn epoch_change_is_safe() {
    assert_safe("--fan-out 2,1 --epoch-length 1 --changes-table");
    assert_safe("--fan-out 1,2 --epoch-length 1 --restarting-signer-count 1");
}

#[test]
fn repeated_restarts_are_safe() {
    assert_safe("--fan-out 2,1 --restarting-signer-count 1 --restart-count 2");
}

#[test]
fn restarts_of_two_signers_are_safe() {
    assert_safe("--fan-out 1,2 --restarting-signer-count 2");
}

#[test]
fn each_weakened_rule_yields_a_conflict() {
    for &weakening in Weakening::value_variants() {
        let arguments = match weakening {
            Weakening::RepeatHeight | Weakening::CommitUncertified => "--fan-out 2",
            Weakening::IgnoreLock | Weakening::IgnoreHigherPrepares => "--fan-out 2,1",
            Weakening::LowerLock | Weakening::IgnoreForkHeight => "--fan-out 2,1,1",
            Weakening::FinalizePastBoundary => "--fan-out 1,2 --epoch-length 1",
            Weakening::ReenterEpoch => "--fan-out 2,1 --epoch-length 1",
            Weakening::AcceptOldAnchor => "--fan-out 1,2 --restarting-signer-count 1",
            Weakening::IgnoreAnchorHeight => "--fan-out 2,1 --restarting-signer-count 2",
            Weakening::TimeoutOnEmptyDisk | Weakening::TimeoutOnOldDisk => "--fan-out 2 --restarting-signer-count 1",
        };
        let report = check_model(&ModelConfig { weakening: Some(weakening), ..parse_config(arguments) }).unwrap();
        assert!(matches!(report.outcome, Outcome::Conflict(_)), "{weakening:?} gave {report:?}");
    }
}

#[test]
fn oversized_models_are_never_reported_safe() {
    let report = check_model(&parse_config("--fan-out 3,1,1 --max-state-count 100")).unwrap();
    assert_eq!(report.outcome, Outcome::Incomplete);
    assert_eq!(check_model(&parse_config("--fan-out 8,8")).unwrap_err(), ConfigError);
}

//! Small models are safe, and each weakened rule yields a conflict in one of them.

use clap::{Parser, ValueEnum};
use nilvara_model_check::{ConfigError, ModelConfig, Outcome, Weakening, check_model};

const NO_RESTARTS: &str = "--height-counts 3 --restarts none";
const ONE_EPOCH: &str = "--height-counts 3";
const RECOVERY: &str = "--height-counts 3 --recovery";
const TWO_EPOCHS: &str = "--height-counts 2,1 --epoch-length 1";

fn find_outcome(arguments: &str, weakening: Option<Weakening>) -> Result<Outcome, ConfigError> {
    let config = ModelConfig::parse_from(["check_model"].into_iter().chain(arguments.split(' ')));
    Ok(check_model(&ModelConfig { weakening, ..config })?.outcome)
}

#[test]
fn signing_rules_are_safe() {
    for arguments in [NO_RESTARTS, ONE_EPOCH, "--height-counts 4", RECOVERY, TWO_EPOCHS] {
        assert_eq!(find_outcome(arguments, None), Ok(Outcome::Safe), "{arguments}");
    }
}

#[test]
fn reports_of_three_among_five_signers_are_safe() {
    assert_eq!(find_outcome("--height-counts 1 --honest-count 4", None), Ok(Outcome::Safe));
}

#[test]
fn each_weakened_rule_yields_a_conflict() {
    use Weakening::*;
    for &weakening in Weakening::value_variants() {
        let arguments = match weakening {
            PrepareAfterCommit | DescendingPrepare | CommitAfterRival => NO_RESTARTS,
            ResumeInEarlierEpoch | TrustAtBoundary | FreshEpochState => TWO_EPOCHS,
            UnrecordedLock => RECOVERY,
            _ => ONE_EPOCH,
        };
        let outcome = find_outcome(arguments, Some(weakening));
        assert!(matches!(outcome, Ok(Outcome::Conflict(_))), "{weakening:?} gives {outcome:?}");
    }
}

#[test]
fn faulty_half_yields_a_conflict_with_a_trace() {
    let Ok(Outcome::Conflict(trace)) = find_outcome("--honest-count 2 --faulty-count 2 --restarts none", None) else {
        panic!("expected a conflict");
    };
    for expected in ["prepares the block", "prepares the rival", "commits the"] {
        assert!(trace.iter().any(|step| step.contains(expected)), "{trace:?}");
    }
}

#[test]
fn search_that_reaches_its_limit_is_not_safe() {
    assert_eq!(find_outcome("--height-counts 2 --max-state-count 10", None), Ok(Outcome::Incomplete));
}

#[test]
fn invalid_sizes_are_refused() {
    for (arguments, expected) in [
        ("--honest-count 6", ConfigError::SignerCount),
        ("--height-counts 16", ConfigError::HeightCount),
        ("--height-counts 2,0", ConfigError::HeightCount),
        ("--height-counts 2,2 --epoch-length 2", ConfigError::EpochLength),
    ] {
        assert_eq!(find_outcome(arguments, None), Err(expected));
    }
}

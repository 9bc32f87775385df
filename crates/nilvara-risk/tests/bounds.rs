//! The bounds against published figures, independent calculations and exact tails.

use nilvara_risk::*;
use nilvara_types::{Currency, Genesis, Parameters, Profile, SecretKey, Signer};

const CONDITIONS: NetworkConditions = NetworkConditions { delay_seconds: 0.35, silent_share: 0.0 };

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual}, expected {expected} ± {tolerance}");
}

/// Returns the `k` with the smallest A_k bound at 2 s and 25%, and that bound.
fn find_best_ak(block_interval_seconds: f64) -> (u32, f64) {
    let bounds = (1..200).map(|k| (k, compute_ak_bound(k, block_interval_seconds, 2.0, 0.25)));
    bounds.min_by(|left, right| left.1.total_cmp(&right.1)).unwrap()
}

#[test]
fn ak_meets_the_published_bound_at_600_seconds_but_not_at_15() {
    assert_near(compute_ak_bound(51, 600.0, 2.0, 0.25), 2.17e-4, 0.005e-4);
    assert_eq!(find_best_ak(600.0).0, 51);
    assert_near(compute_ak_bound(51, 15.0, 2.0, 0.25), 0.9994, 0.00005);
    assert_eq!(find_best_ak(15.0).0, 3);
    assert_near(find_best_ak(15.0).1, 0.41, 0.005);
    assert_eq!(find_best_ak(678.0).0, 57);
    assert_near(find_best_ak(678.0).1, 1e-4, 0.01e-4);
}

#[test]
fn the_timed_rule_matches_independently_computed_values() {
    for (votes_per_block, block_interval_ms, start_theta, margin_theta, rate, limit, seconds) in [
        (512, 2_000, 0.2, 0.15, 93.8667, 1076.503, 9.0),
        (1024, 15_000, 0.2, 0.15, 25.0311, 333.839, 14.0),
        (51, 15_000, 0.9, 0.45, 1.2467, 37.004, 31.4),
    ] {
        let parameters = Parameters {
            votes_per_block,
            block_interval_ms,
            start_theta,
            margin_theta,
            ..Profile::Fast.to_parameters()
        };
        let attacker_rate = compute_attacker_rate(&parameters, 0.0);
        assert_near(attacker_rate, rate, 0.00005);
        assert_near(compute_vote_limit(attacker_rate, 10.0, margin_theta, 7e-5), limit, 0.0005);
        assert_near(estimate_timed_confirmation_seconds(&parameters, CONDITIONS), seconds, 0.06);
    }
}

#[test]
fn the_required_support_is_where_the_vote_risk_equals_the_bound() {
    for (profile, risk_bound) in Profile::ALL.into_iter().zip([1e-4, 1e-8, 0.1]) {
        let rule = MarginRule::new(&Parameters { risk_bound, ..profile.to_parameters() }).unwrap();
        let opposing = OpposingVotes { rival_support: 40.0, outside_votes: 1_500.0 };
        let support = rule.compute_required_support(opposing, 50.0);
        assert_near(rule.compute_vote_risk(support, opposing, 50.0) / risk_bound, 1.0, 1e-6);
        assert_eq!(rule.compute_vote_risk(40.0, opposing, 50.0), 1.0);
        assert_eq!(rule.compute_vote_risk(1e12, opposing, 50.0), MIN_VOTE_RISK);
    }
}

#[test]
fn the_profiles_are_valid_and_have_the_best_thetas() {
    for profile in Profile::ALL {
        let mut parameters = Parameters { start_theta: f64::NAN, margin_theta: f64::NAN, ..profile.to_parameters() };
        tune_thetas(&mut parameters);
        assert_eq!(parameters, profile.to_parameters());
        assert_eq!(check_parameters(&parameters), Ok(()));
    }
}

#[test]
fn one_block_confirms_within_its_interval_at_half_the_delay_bound() {
    let conditions = NetworkConditions { delay_seconds: 1.0, ..CONDITIONS };
    assert!(estimate_latency(&Profile::OneBlock.to_parameters(), conditions).confirmation_seconds < 15.0);
}

#[test]
fn signer_risk_exceeds_the_exact_binomial_tail() {
    for epoch_length in [1, 4, 8, 16, 32] {
        let parameters = Parameters { epoch_length, window_epochs: 2, ..Profile::Fast.to_parameters() };
        let sample = SignerSample::from_full_window(&parameters);
        let total = sample.weighted_work as f64;
        let compute_probability = |count: f64| {
            let log_ways = libm::lgamma(total + 1.0) - libm::lgamma(count + 1.0) - libm::lgamma(total - count + 1.0);
            (log_ways + count * 0.25f64.ln() + (total - count) * 0.75f64.ln()).exp()
        };
        let counts = sample.weighted_work.div_ceil(3)..=sample.weighted_work;
        let tail: f64 = counts.map(|count| compute_probability(count as f64)).sum();
        let signer_risk = compute_signer_risk(&parameters, &sample);
        assert!(0.0 < tail && tail < signer_risk, "tail {tail}, signer_risk {signer_risk}");
        assert_eq!(check_parameters(&parameters).is_ok(), epoch_length >= 8);
    }
}

#[test]
fn signer_risk_is_one_once_the_loss_gives_the_attacker_a_third() {
    let parameters = Profile::Fast.to_parameters();
    let compute_risk = |lost_percentage: u128| {
        let [weighted_work, lost_work] = [100 - lost_percentage, lost_percentage].map(|part| part << 28);
        compute_signer_risk(
            &parameters,
            &SignerSample { weighted_work, lost_work, founder_work: 0, max_vote_work: 1024 },
        )
    };
    assert_eq!([0, 20, 25, 100].map(compute_risk), [MIN_SIGNER_RISK, MIN_SIGNER_RISK, 1.0, 1.0]);
    assert_eq!(compute_signer_risk(&parameters, &SignerSample::default()), 1.0);
}

/// Signer tables hash this value, so a different result is a different protocol version.
#[test]
fn signer_risk_is_pinned_to_the_bit() {
    let parameters = Parameters { epoch_length: 8, window_epochs: 2, ..Profile::OneBlock.to_parameters() };
    let sample =
        SignerSample { weighted_work: 5 << 20, lost_work: 1 << 18, founder_work: 1 << 20, max_vote_work: 1152 };
    assert_eq!(compute_signer_risk(&parameters, &sample), 2.1638007420191506e-23);
}

#[test]
fn a_bad_genesis_is_refused_with_its_cause() {
    let founder = Signer { key: SecretKey::derive_insecure("founder", 0).public_key(), weight: 1 };
    let currencies = [Currency { code: "EUR".into(), decimals: 2 }];
    let valid = Genesis::new("test", 0, Profile::Fast.to_parameters(), &currencies, vec![founder], &[]);
    assert_eq!(check_genesis(&valid), Ok(()));
    let assert_refused = |expected: &str, change: fn(&mut Genesis)| {
        let mut genesis = valid.clone();
        change(&mut genesis);
        let message = check_genesis(&genesis).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    };
    assert_refused("version is 0", |genesis| genesis.version = 0);
    assert_refused("length of name", |genesis| genesis.name.clear());
    assert_refused("control characters", |genesis| genesis.name.push('\n'));
    assert_refused("votes_per_block is 0", |genesis| genesis.parameters.votes_per_block = 0);
    assert_refused("block_interval_ms is 0", |genesis| genesis.parameters.block_interval_ms = 0);
    assert_refused("epoch_length", |genesis| genesis.parameters.epoch_length = u64::MAX);
    assert_refused("stall_heights is 4, expected at least 9", |genesis| genesis.parameters.stall_heights = 4);
    assert_refused("below 1/3", |genesis| genesis.parameters.attacker_share = 0.34);
    assert_refused("attacker_share is NaN", |genesis| genesis.parameters.attacker_share = f64::NAN);
    assert_refused("risk_bound is 0.0", |genesis| genesis.parameters.risk_bound = 0.0);
    assert_refused("margin_theta 1.2 gives", |genesis| genesis.parameters.margin_theta = 1.2);
    assert_refused("margin_theta NaN gives", |genesis| genesis.parameters.margin_theta = f64::NAN);
    assert_refused("start_theta 0.01 gives", |genesis| genesis.parameters.start_theta = 0.01);
    assert_refused("start_theta -1 gives", |genesis| genesis.parameters.start_theta = -1.0);
    assert_refused("over 24 hours", |genesis| genesis.parameters.margin_theta = 1e-12);
    assert_refused("signer window of 12288 votes", |genesis| {
        (genesis.parameters.epoch_length, genesis.parameters.attacker_share) = (1, 0.3);
    });
    assert_refused("number of currencies is 0", |genesis| genesis.currencies.clear());
    assert_refused("currency nil is listed twice", |genesis| genesis.currencies[1].code = "nil".into());
    assert_refused("currency code is \"=A1\"", |genesis| genesis.currencies[1].code = "=A1".into());
    assert_refused("decimals of currency EUR is 19", |genesis| genesis.currencies[1].decimals = 19);
    assert_refused("number of founders is 0", |genesis| genesis.founders.clear());
    assert_refused("is listed twice", |genesis| genesis.founders.extend_from_within(..));
    assert_refused("weight of founder", |genesis| genesis.founders[0].weight = 0);
}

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
fn the_vote_bound_of_fast_matches_independently_computed_values() {
    let bound = VoteBound::new(&Profile::Fast.to_parameters());
    assert_near(bound.get_min_rate_share(), 0.4059, 0.0001);
    // `θ` = 0.4 decides up to an age of 2.85 s, and `θ` = 0.2 afterwards.
    for (age_seconds, support) in [(2.0, 2.0 * 230.83 + 65.67), (4.0, 4.0 * 207.823 + 131.34)] {
        assert_near(bound.compute_required_support(1e-9, age_seconds, 512.0), support, 0.02);
        assert_near(bound.compute_vote_risk(support, age_seconds, 512.0), 1e-9, 1e-11);
    }
    assert_eq!([0.0, 1e12].map(|support| bound.compute_vote_risk(support, 2.0, 512.0)), [1.0, MIN_VOTE_RISK]);
}

#[test]
fn the_reduced_bound_of_fast_matches_independently_computed_values() {
    let bound = VoteBound::new_reduced(&Profile::Fast.to_parameters());
    assert_near(bound.get_min_rate_share(), 0.3044, 0.0001);
    for (age_seconds, support) in [(2.0, 2.0 * 173.122 + 65.67), (4.0, 4.0 * 155.868 + 131.34)] {
        assert_near(bound.compute_required_support(1e-9, age_seconds, 512.0), support, 0.02);
    }
}

/// The probability that the attacker's votes ever meet the bound, by dynamic programming over its vote count.
#[test]
fn vote_risk_exceeds_the_probability_of_ever_meeting_the_bound() {
    const STEP_SECONDS: f64 = 0.000_5;
    let parameters = Profile::Fast.to_parameters();
    let (bound, rate) = (VoteBound::new(&parameters), parameters.get_vote_rate());
    let step_mean = RATE_HEADROOM * rate / 3.0 * STEP_SECONDS;
    let increments = [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0]
        .map(|count: f64| (count * step_mean.ln() - step_mean - libm::lgamma(count + 1.0)).exp());
    for risk in [0.1, 1e-9] {
        let (mut probabilities, mut success_probability) = (vec![1.0], 0.0);
        for step in 0..8_000 {
            let mut next = vec![0.0; probabilities.len() + increments.len()];
            for (increment, weight) in increments.iter().enumerate() {
                next[increment..].iter_mut().zip(&probabilities).for_each(|(sum, value)| *sum += value * weight);
            }
            let support = bound.compute_required_support(risk, f64::from(step) * STEP_SECONDS, rate).ceil() as usize;
            success_probability += next.drain(support.min(next.len())..).sum::<f64>();
            probabilities = next;
        }
        let ratio = success_probability * f64::from(parameters.votes_per_block) / risk;
        assert!(0.25 < ratio && ratio < 1.0, "the probability is {ratio} of the bound {risk}");
    }
}

#[test]
fn vote_risk_exceeds_the_exact_poisson_tail() {
    for parameters in Profile::ALL.map(Profile::to_parameters) {
        for seconds in [0.1, 1.0, 10.0] {
            let rate = parameters.get_vote_rate();
            let support = VoteBound::new(&parameters).compute_required_support(0.1, seconds, rate).ceil() as u32;
            let mean = RATE_HEADROOM * rate / 3.0 * seconds;
            let compute_probability = |count: f64| (count * mean.ln() - mean - libm::lgamma(count + 1.0)).exp();
            let tail: f64 = (support..support + 1_000).map(|count| compute_probability(count.into())).sum();
            assert!(0.0 < tail && tail * f64::from(parameters.votes_per_block) < 0.1, "{tail} after {seconds} s");
        }
    }
}

#[test]
fn the_profiles_are_valid_and_their_thetas_are_as_fast_as_the_best() {
    for parameters in Profile::ALL.map(Profile::to_parameters) {
        assert_eq!(check_parameters(&parameters), Ok(()));
        let mut tuned = Parameters { vote_theta: f64::NAN, ..parameters.clone() };
        tune_theta(&mut tuned);
        for silent_share in [0.0, 0.25] {
            let conditions = NetworkConditions { silent_share, ..NetworkConditions::from_parameters(&parameters) };
            let [actual, best] = [&parameters, &tuned].map(|value| estimate_latency(value, conditions));
            assert_near(actual.median_finality_seconds / best.median_finality_seconds, 1.0, 0.25);
        }
    }
}

/// A height takes two delays. The bound at `θ` = 0.4 needs `230.83·w + 65.67` votes, of which the first arrives at `w` = 0.7 s.
#[test]
fn the_latency_of_fast_counts_echoes_the_larger_theta_and_pipelined_votes() {
    let estimate = estimate_latency(&Profile::Fast.to_parameters(), CONDITIONS);
    assert_near(estimate.required_support, 512.0 * (230.83 * 0.7 + 65.67) / (512.0 - 230.83), 0.1);
    assert_near(estimate.confirmation_seconds, 2.0, 1e-9);
    assert_near(estimate.longest_finality_seconds, 2.0 + 5.0 * 0.35, 1e-9);
}

#[test]
fn on_one_block_the_quorum_of_a_block_establishes_its_bound() {
    assert!(estimate_latency(&Profile::OneBlock.to_parameters(), CONDITIONS).required_support <= 1024.0);
}

#[test]
fn signer_risk_exceeds_the_exact_binomial_tail() {
    for epoch_length in [4, 16, 32, 48, 64] {
        let parameters = Parameters { epoch_length, window_epochs: 2, ..Profile::Fast.to_parameters() };
        let sample = SignerSample::from_full_window(&parameters);
        let vote_count: u64 = sample.vote_counts.iter().sum();
        let total = vote_count as f64;
        let compute_probability = |count: f64| {
            let log_ways = libm::lgamma(total + 1.0) - libm::lgamma(count + 1.0) - libm::lgamma(total - count + 1.0);
            (log_ways + count * 0.25f64.ln() + (total - count) * 0.75f64.ln()).exp()
        };
        let tail: f64 = (vote_count.div_ceil(3)..=vote_count).map(|count| compute_probability(count as f64)).sum();
        let signer_risk = sample.compute_risk(&parameters).to_probability();
        assert!(0.0 < tail && tail < signer_risk, "tail {tail}, signer_risk {signer_risk}");
        assert_eq!(check_parameters(&parameters).is_ok(), epoch_length >= 32, "epoch_length {epoch_length}");
    }
}

#[test]
fn signer_risk_is_one_once_the_loss_gives_the_attacker_a_third() {
    let parameters = Profile::Fast.to_parameters();
    let compute_bits = |lost_percentage: u64| {
        let mut sample = SignerSample::from_full_window(&parameters);
        sample.table_weight -= sample.table_weight * lost_percentage / 100;
        sample.compute_risk(&parameters).0
    };
    assert_eq!([0, 20, 25, 100].map(compute_bits), [100, 100, 0, 0]);
}

/// Signer tables hash this value, so a different result is a different protocol version.
#[test]
fn signer_risk_matches_its_formula_in_floating_point() {
    let parameters = Parameters { window_epochs: 3, ..Profile::OneBlock.to_parameters() };
    let sample = SignerSample { vote_counts: vec![1_000, 2_000], table_weight: 3 * EPOCH_WEIGHT };
    // With 1% of loss and 151 votes in transit, the epochs have 1,010 and 2,171 mined votes, of 10 and 12 bits.
    let margin: f64 = 1.0 - 0.25 * (1.0 + 1.01 + 2_171.0 / 2e3);
    let bits = 2.0 * margin * margin / (1_011.0 / 1e6 + 2_172.0 / 4e6) / 2f64.ln() - 11.0;
    assert_eq!(sample.compute_risk(&parameters).to_probability(), 0.5f64.powi(bits as i32));
    assert_eq!([1e-9, 0.5, 0.3].map(SecurityBits::from_risk_bound), [30, 1, 2].map(SecurityBits));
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
    let slow = Genesis { parameters: Parameters { vote_theta: 1.15, ..valid.parameters.clone() }, ..valid.clone() };
    assert!(check_genesis(&slow).is_ok() && nilvara_risk::check_new_genesis(&slow).is_err());
    assert_eq!(nilvara_risk::check_new_genesis(&valid), Ok(()));
    let parameters =
        Parameters { delay_bound_ms: 160 * valid.parameters.block_interval_ms, ..valid.parameters.clone() };
    let error = nilvara_risk::check_new_genesis(&Genesis { parameters, ..valid.clone() }).unwrap_err();
    assert!(error.to_string().contains("delay_bound_ms"), "{error}");
    assert_refused("length of name", |genesis| genesis.name.clear());
    assert_refused("control characters", |genesis| genesis.name.push('\n'));
    assert_refused("votes_per_block is 0", |genesis| genesis.parameters.votes_per_block = 0);
    assert_refused("block_interval_ms is 0", |genesis| genesis.parameters.block_interval_ms = 0);
    assert_refused("epoch_length", |genesis| genesis.parameters.epoch_length = u64::MAX);
    assert_refused("late_vote_heights is 65, expected 1 to 64", |genesis| genesis.parameters.late_vote_heights = 65);
    assert_refused("window_epochs is 49", |genesis| genesis.parameters.window_epochs = 49);
    assert_refused("below 1/3", |genesis| genesis.parameters.attacker_share = 0.34);
    assert_refused("attacker_share is NaN", |genesis| genesis.parameters.attacker_share = f64::NAN);
    assert_refused("risk_bound is 0.0", |genesis| genesis.parameters.risk_bound = 0.0);
    assert_refused("vote_theta 1.4 gives", |genesis| genesis.parameters.vote_theta = 1.4);
    assert_refused("vote_theta NaN gives", |genesis| genesis.parameters.vote_theta = f64::NAN);
    assert_refused("vote_theta -1 gives", |genesis| genesis.parameters.vote_theta = -1.0);
    assert_refused("over 24 hours", |genesis| genesis.parameters.vote_theta = 1e-12);
    assert_refused("signer window of 3072 votes", |genesis| {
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

#[test]
fn an_unsafe_vote_rate_is_refused_with_its_cause() {
    let fast = Profile::Fast.to_parameters();
    let short_window = Parameters { epoch_length: 20, window_epochs: 6, ..fast };
    for (genesis, votes_per_block, block_interval_ms, cause) in [
        (&fast, 256, 1_000, None),
        (&fast, 32, 250, None),
        (&Profile::K51.to_parameters(), 51, 3_750, None),
        (&fast, 0, 250, Some("votes_per_block is 0")),
        (&fast, 513, 500, Some("expected 32 to 512")),
        (&fast, 128, 200, Some("block_interval_ms is 200, expected 250 to 1000")),
        (&fast, 128, 1_001, Some("expected 250 to 1000")),
        (&fast, 32, 500, Some("votes per second")),
        (&short_window, 32, 250, Some("signer_risk")),
    ] {
        let proposed = Parameters { votes_per_block, block_interval_ms, ..*genesis };
        match (check_proposed_parameters(genesis, genesis, &proposed), cause) {
            (Ok(()), None) => {}
            (Err(error), Some(cause)) if error.to_string().contains(cause) => {}
            (result, _) => panic!("{result:?} for {votes_per_block} and {block_interval_ms}, expected {cause:?}"),
        }
    }
}

#[test]
fn a_raised_reference_hash_rate_leaves_every_waiting_node_enough_votes() {
    let parameters = Profile::Fast.to_parameters();
    let is_accepted = |rate, current_rate| check_reference_hash_rate(&parameters, rate, current_rate, 100.0).is_ok();
    assert_eq!(
        [60.0, 70.0, 130.0, 140.0, 230.0].map(|rate| is_accepted(rate, 100.0)),
        [false, true, true, false, false]
    );
    // A decrease stops no node.
    assert_eq!([100.0, 230.0, 250.0].map(|rate| is_accepted(rate, 400.0)), [true, true, false]);
}

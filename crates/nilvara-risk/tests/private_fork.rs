//! The margin rule at one fork, against a private miner that also controls every delay.
//!
//! The attacker adds hidden votes to the parent's quorum, starts its rival at the `k`-th vote and mines on it. It mines
//! at the capped rate `A`. The observer receives honest votes at once, and the victim after `Δ`. The attack succeeds if
//! the rival ever matches the victim's support of the block from `Δ` before the observer's confirmation on.

use std::iter;

use nilvara_risk::{MarginRule, OpposingVotes, RATE_HEADROOM, compute_attacker_rate, tune_thetas};
use nilvara_types::{Parameters, Profile};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TRIAL_COUNT: u64 = 4_000;

fn sample_vote_times(seed: u64, rate: f64) -> impl Iterator<Item = f64> {
    let (mut generator, mut time) = (ChaCha8Rng::seed_from_u64(seed), 0.0);
    iter::repeat_with(move || {
        time -= (1.0 - generator.random::<f64>()).ln() / rate;
        time
    })
}

fn run_attack(parameters: &Parameters, required_support: usize, seed: u64) -> bool {
    let quorum_size = parameters.votes_per_block as usize;
    // After 200 further honest votes, the attacker's remaining chance is negligible.
    let vote_count = quorum_size + required_support + 200;
    let honest =
        Vec::from_iter(sample_vote_times(2 * seed, RATE_HEADROOM * parameters.get_vote_rate()).take(vote_count));
    let attacker =
        Vec::from_iter(sample_vote_times(2 * seed + 1, compute_attacker_rate(parameters, 0.0)).take(vote_count));
    let hidden_quorum_count =
        (0..quorum_size).filter(|index| attacker[*index] < honest[quorum_size - 1 - index]).count();
    let delay_bound = parameters.delay_bound_ms as f64 / 1000.0;
    // The victim's support is at most `support` until `Δ` after the next honest vote.
    (required_support..vote_count - quorum_size)
        .any(|support| attacker[hidden_quorum_count + support - 1] < honest[quorum_size + support] + delay_bound)
}

/// Returns the attack's success rate if the rule assumes `assumed_delay_ms`.
fn measure_success_rate(profile: Profile, risk_bound: f64, assumed_delay_ms: u64) -> f64 {
    let mut parameters = Parameters { risk_bound, ..profile.to_parameters() };
    tune_thetas(&mut parameters);
    let rule = MarginRule::new(&Parameters { delay_bound_ms: assumed_delay_ms, ..parameters.clone() }).unwrap();
    let opposing = OpposingVotes { rival_support: 0.0, outside_votes: parameters.votes_per_block.into() };
    let support = rule.compute_required_support(opposing, compute_attacker_rate(&parameters, 0.0)).ceil() as usize;
    let success_count = (0..TRIAL_COUNT).filter(|seed| run_attack(&parameters, support, *seed)).count();
    println!("{profile}, risk_bound {risk_bound}, support {support}: {success_count} of {TRIAL_COUNT} attacks succeed");
    success_count as f64 / TRIAL_COUNT as f64
}

#[test]
fn the_success_rate_is_below_the_risk_bound() {
    for profile in Profile::ALL {
        for risk_bound in [0.5, 0.01] {
            assert!(measure_success_rate(profile, risk_bound, 2_000) < risk_bound);
        }
    }
}

#[test]
fn the_attack_defeats_a_rule_that_assumes_half_the_delay() {
    assert!(measure_success_rate(Profile::Fast, 0.01, 1_000) > 0.01);
}

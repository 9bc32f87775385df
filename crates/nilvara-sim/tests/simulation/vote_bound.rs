//! The published A_k baseline.

use nilvara_sim::vote_bound::{AkBalancing, Experiment};

fn count_failures(experiment: &impl Experiment, trial_count: u64) -> u64 {
    experiment.measure_failures(trial_count, 1).unwrap().failure_count
}

#[test]
fn balancing_splits_ak_at_15_seconds_but_not_at_600() {
    let attack =
        AkBalancing { votes_per_block: 51, block_interval_seconds: 15.0, delay_seconds: 2.0, attacker_share: 0.25 };
    assert!(count_failures(&attack, 1_000) > 450);
    assert_eq!(count_failures(&AkBalancing { block_interval_seconds: 600.0, ..attack }, 1_000), 0);
}

//! Prints the computed latency of candidate profiles under the timed and the counted margin rule, each at its best
//! thetas.

use nilvara_risk::{
    NetworkConditions, estimate_latency, estimate_timed_confirmation_seconds, minimize_over_thetas, tune_thetas,
};
use nilvara_types::{Parameters, Profile};

const CANDIDATES: [(u32, u64); 11] = [
    (128, 250),
    (256, 500),
    (256, 1_000),
    (512, 1_000),
    (1_024, 1_000),
    (512, 2_000),
    (1_024, 2_000),
    (1_024, 15_000),
    (2_048, 15_000),
    (4_096, 15_000),
    (51, 15_000),
];

fn main() {
    println!("| k | T (ms) | θ₁ | θ₂ | delay | silent | timed rule | counted rule | median final | longest final |");
    for (votes_per_block, block_interval_ms) in CANDIDATES {
        let mut counted = Parameters { votes_per_block, block_interval_ms, ..Profile::Fast.to_parameters() };
        tune_thetas(&mut counted);
        for (delay_seconds, silent_share) in [(0.01, 0.0), (0.35, 0.0), (0.6, 0.0), (1.0, 0.0), (0.35, 0.25)] {
            let conditions = NetworkConditions { delay_seconds, silent_share };
            let mut timed = counted.clone();
            minimize_over_thetas(&mut timed, |candidate| estimate_timed_confirmation_seconds(candidate, conditions));
            let estimate = estimate_latency(&counted, conditions);
            println!(
                "| {votes_per_block} | {block_interval_ms} | {} | {} | {delay_seconds} | {silent_share} | {:.2} | {:.2} \
                 | {:.2} | {:.2} |",
                counted.start_theta,
                counted.margin_theta,
                estimate_timed_confirmation_seconds(&timed, conditions),
                estimate.confirmation_seconds,
                estimate.median_finality_seconds,
                estimate.longest_finality_seconds,
            );
        }
    }
}

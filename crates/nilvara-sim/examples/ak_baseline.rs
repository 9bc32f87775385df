//! Prints the published bound of A_k and its measured failure rate under a balancing attack, by block interval.

use nilvara_risk::compute_ak_bound;
use nilvara_sim::AkBalancing;

const TRIAL_COUNT: u64 = 1_000_000;

fn main() {
    let (votes_per_block, delay_seconds, attacker_share) = (51, 2.0, 0.25);
    for block_interval_seconds in [15.0, 60.0, 600.0] {
        let bound = compute_ak_bound(votes_per_block as u32, block_interval_seconds, delay_seconds, attacker_share);
        let attack = AkBalancing { votes_per_block, block_interval_seconds, delay_seconds, attacker_share };
        let failure_count = attack.count_failures(TRIAL_COUNT);
        println!("{block_interval_seconds} s: bound {bound:.1e}, {failure_count} of {TRIAL_COUNT} trials failed");
    }
}

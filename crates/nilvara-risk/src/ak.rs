//! The failure bound of Keller and Böhme's A_k, which decides after `k` votes.
//!
//! The Markov chain is a reconstruction that reproduces the published figure for `k` = 51. It is a baseline for
//! comparison, and no node relies on it.

/// The chain's margin is clamped to `±MAX_MARGIN`.
const MAX_MARGIN: usize = 25;

/// Returns the probability that the attacker is not behind after `2 * votes_per_block` votes.
pub fn compute_ak_bound(
    votes_per_block: u32,
    block_interval_seconds: f64,
    delay_bound_seconds: f64,
    attacker_share: f64,
) -> f64 {
    let long_gap_probability = libm::exp(-delay_bound_seconds * f64::from(votes_per_block) / block_interval_seconds);
    let after_long_gap = (1.0 - attacker_share) * long_gap_probability;
    let after_short_gap = (1.0 - attacker_share) - after_long_gap;

    // Indexed by `MAX_MARGIN` plus the attacker's margin, then by whether the last honest vote followed a long gap.
    let mut states = [[0.0; 2]; 2 * MAX_MARGIN + 1];
    states[MAX_MARGIN][1] = 1.0;
    for _ in 0..2 * u64::from(votes_per_block) {
        let mut next_states = [[0.0; 2]; 2 * MAX_MARGIN + 1];
        for (index, probabilities) in states.iter().enumerate() {
            let is_behind = index < MAX_MARGIN;
            for (flag, probability) in probabilities.iter().enumerate() {
                next_states[(index + 1).min(2 * MAX_MARGIN)][flag] += probability * attacker_share;
                next_states[index.saturating_sub((is_behind || flag == 1).into())][1] += probability * after_long_gap;
                next_states[index.saturating_sub(is_behind.into())][0] += probability * after_short_gap;
            }
        }
        states = next_states;
    }
    states[MAX_MARGIN..].iter().flatten().sum::<f64>().min(1.0)
}

//! The hash puzzle, throttled to a configured rate.

use std::time::Duration;

use nilvara_consensus::{MiningJob, Now};
use nilvara_types::{NONCES_PER_SALT, PublicKey, Vote};

const SLICE_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds how long one slice delays the consensus thread: at most about 2 ms.
const MAX_SLICE_ATTEMPTS: f64 = 16_384.0;
/// A paused process does not make up for more than this time.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// The mean time to the vote of a [`MiningJob`] that needs an anchor, if the configured rate is lower.
const ANCHOR_SECONDS: f64 = 0.25;

/// Runs on the consensus thread between two fork choices, so every vote names the current tip.
pub struct Miner {
    key: PublicKey,
    hash_rate: f64,
    pub job: Option<MiningJob>,
    attempt_budget: f64,
    last_slice_time: Duration,
}

impl Miner {
    pub fn new(key: PublicKey, hash_rate: f64, now: Now) -> Self {
        Self { key, hash_rate, job: None, attempt_budget: 0.0, last_slice_time: now.monotonic }
    }

    /// Makes the attempts that have become due since the last call, and returns the solutions with their salts.
    pub fn mine_votes(&mut self, now: Now) -> Vec<(Vote, u64)> {
        let elapsed = now.monotonic - std::mem::replace(&mut self.last_slice_time, now.monotonic);
        let Some(job) = self.job else { return Vec::new() };
        let hash_rate = self.hash_rate.max(if job.needs_anchor { job.work as f64 / ANCHOR_SECONDS } else { 0.0 });
        let max_budget = hash_rate * MAX_BACKLOG.as_secs_f64() + 1.0;
        self.attempt_budget = max_budget.min(self.attempt_budget + hash_rate * elapsed.as_secs_f64());
        let attempt_count = self.attempt_budget.min(MAX_SLICE_ATTEMPTS).floor();
        self.attempt_budget -= attempt_count;
        let (mut remaining_count, mut solutions) = (attempt_count as usize, Vec::new());
        while remaining_count > 0 {
            let salt = rand::random();
            let first_vote = job.list_attempts(self.key, now.wall_ms, salt).next().expect("a salt has attempts");
            // The hashes after a solution are wasted, and do not count as attempts.
            let batch_length = remaining_count.min(job.work.clamp(1, NONCES_PER_SALT) as usize);
            let solution = first_vote.find_solution(batch_length, job.work);
            remaining_count -= solution.map_or(batch_length, |(index, _)| index + 1);
            solutions.extend(solution.map(|(_, vote)| (vote, salt)));
        }
        solutions
    }

    pub fn get_next_slice_time(&self) -> Duration {
        self.last_slice_time
            + if self.job.is_some() && self.attempt_budget >= 1.0 { Duration::ZERO } else { SLICE_INTERVAL }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Hash;

    use super::*;

    fn count_votes(hash_rate: f64, work: u64, times_ms: impl IntoIterator<Item = u64>) -> usize {
        let mut miner = Miner::new(PublicKey::default(), hash_rate, Now::default());
        miner.job = Some(MiningJob { parent: Hash::ZERO, work, needs_anchor: false, digest_hash: None });
        let slices = times_ms.into_iter().map(|wall_ms| Now { monotonic: Duration::from_millis(wall_ms), wall_ms });
        slices.map(|now| miner.mine_votes(now).len()).sum()
    }

    #[test]
    fn attempts_follow_the_hash_rate() {
        assert_eq!(count_votes(0.5, 1, (0..=101_000).step_by(20)), 50);
        assert!((9_999..=10_000).contains(&count_votes(1_000.0, 1, (0..=10_000).step_by(8))));
    }

    #[test]
    fn one_attempt_in_work_is_a_vote() {
        // The nonces are random, and the range is seven standard deviations.
        assert!((9_300..10_700).contains(&count_votes(64_000.0, 64, (0..=10_000).step_by(20))));
    }

    #[test]
    fn each_vote_is_the_first_solution_of_its_salt() {
        let mut miner = Miner::new(PublicKey([3; 32]), 16_000.0, Now::default());
        let job = MiningJob { parent: Hash([5; 32]), work: 300, needs_anchor: false, digest_hash: Some(Hash::ZERO) };
        miner.job = Some(job);
        let votes = miner.mine_votes(Now { monotonic: Duration::from_secs(1), wall_ms: 7 });
        assert!(!votes.is_empty());
        for (vote, salt) in votes {
            assert_eq!(job.list_attempts(miner.key, 7, salt).find(|vote| vote.meets_work(job.work)), Some(vote));
        }
    }

    #[test]
    fn the_nonces_of_consecutive_slices_are_unrelated() {
        let mut miner = Miner::new(PublicKey::default(), 1.0, Now::default());
        miner.job = Some(MiningJob { parent: Hash::ZERO, work: 1, needs_anchor: false, digest_hash: Some(Hash::ZERO) });
        let [first, second] = [1, 2]
            .map(|seconds| miner.mine_votes(Now { monotonic: Duration::from_secs(seconds), wall_ms: 0 })[0].0.nonce());
        assert!(first.abs_diff(second) > 1 << 20);
    }

    #[test]
    fn a_miner_without_hash_rate_mines_only_an_anchor() {
        let mut miner = Miner::new(PublicKey::default(), 0.0, Now::default());
        for (time_ms, needs_anchor) in [(250, false), (500, true), (750, false)] {
            miner.job = Some(MiningJob { parent: Hash::ZERO, work: 1, needs_anchor, digest_hash: None });
            let votes = miner.mine_votes(Now { monotonic: Duration::from_millis(time_ms), wall_ms: 0 });
            assert_eq!(votes.len(), usize::from(needs_anchor));
        }
    }

    #[test]
    fn a_pause_is_not_made_up_for() {
        assert_eq!(count_votes(1_000.0, 1, [60_000]), 501);
    }
}

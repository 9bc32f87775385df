//! Limits how long the chain grows without a new final block, whatever the cause. See `journal/stall-memory.md`.
//!
//! Signers need new heights to agree, so a permanent pause could prevent the recovery that it waits for. The chain
//! therefore resumes for one *run* at each sign of recovery, and once per doubling of the stall's duration.

use std::time::Duration;

use nilvara_types::{Parameters, Work};

use crate::{
    Now,
    chain::{get_pause_distance, get_round_duration},
};

/// A run lasts this many rounds of `T + 2Δ`: over twice the slowest simulated recovery from a partition.
const RUN_ROUND_COUNT: u32 = 32;

/// A stall causes no pause before it has had the votes of this multiple of `stall_heights`.
const FREE_STALL_HEIGHTS_FACTOR: u128 = 4;

/// Signs of recovery add at most this many runs per doubling of the stall's duration.
const RUNS_PER_DOUBLING: u32 = 2;

/// A change is a sign of recovery if the previous change of that value is older than a run divided by this.
const IDLE_TIME_DIVISOR: u32 = 4;

/// Signers that return with the total weight divided by this start a run. If the honest three quarters lack a quorum, at
/// least a twelfth is missing.
const RETURNED_WEIGHT_DIVISOR: u128 = 16;

#[derive(Clone, Default)]
pub(super) struct Progress {
    pub final_height: u64,
    pub tip_height: u64,
    /// The height up to which any block is validated, and so may have been prepared.
    pub height_limit: u64,
    /// The highest uncertified height that any signer has prepared.
    pub highest_prepared_height: u64,
    pub vote_work: Work,
    pub received_work: u128,
    /// By phase: the highest heights at or above which a third and a quorum have signed. The third matters when a
    /// restart has lost the attestations of the others.
    pub signed_heights: [[u64; 2]; 2],
    pub has_timely_quorum: bool,
    /// By signer index: the weight of a signer that is timely and signs, or else 0.
    pub signing_weights: Vec<u64>,
    pub total_weight: u128,
}

#[derive(Default)]
pub(super) struct StallLimit {
    run_duration: Duration,
    evaluation_interval: Duration,
    free_vote_count: u128,
    pause_distance: u64,
    /// The votes that `pause_distance` heights take at the full delay.
    slow_vote_count: u128,
    /// When the stall started, and the progress by then.
    start: Option<(Duration, Progress)>,
    previous: Progress,
    /// When each of the signs in [`Self::detect_recovery`] last occurred.
    sign_times: [Duration; 6],
    run_end: Duration,
    /// The time that signs of recovery have added in this stall.
    added_duration: Duration,
    /// The maximum of each [`Progress::signing_weights`] entry since the limit has applied.
    seen_weights: Vec<u64>,
    /// The growth of their sum since it last started a run.
    returned_weight: u128,
    /// The height up to which the signers that returned last may have validated blocks.
    returned_height_limit: u64,
    next_evaluation_at: Duration,
    is_reached: bool,
}

impl StallLimit {
    pub fn new(parameters: &Parameters) -> Self {
        let round = get_round_duration(parameters);
        let stall_vote_count = u128::from(parameters.stall_heights) * u128::from(parameters.votes_per_block);
        let pause_distance = get_pause_distance(parameters);
        Self {
            pause_distance,
            slow_vote_count: (pause_distance as f64 * round.as_secs_f64() * parameters.get_vote_rate()) as u128,
            run_duration: RUN_ROUND_COUNT * round,
            evaluation_interval: Duration::from_millis(parameters.delay_bound_ms) / 4,
            free_vote_count: FREE_STALL_HEIGHTS_FACTOR * stall_vote_count,
            ..Self::default()
        }
    }

    /// Reads the progress if an evaluation is due, and returns whether the node must stop adding heights.
    pub fn evaluate_progress(&mut self, now: Now, read_progress: impl FnOnce() -> Progress) -> bool {
        if now.monotonic >= self.next_evaluation_at {
            self.next_evaluation_at = now.monotonic + self.evaluation_interval;
            self.is_reached = !self.allow_growth(now, read_progress());
        }
        self.is_reached
    }

    pub fn is_reached(&self) -> bool {
        self.is_reached
    }

    fn allow_growth(&mut self, now: Now, progress: Progress) -> bool {
        // Retargeting ends a stall that a low puzzle rate has caused, and needs new blocks for each step.
        self.start
            .take_if(|(_, start)| progress.final_height > start.final_height || progress.vote_work < start.vote_work);
        let (started_at, start) = self.start.get_or_insert_with(|| (now.monotonic, progress.clone()));
        let run_ms = self.run_duration.as_millis();
        let doubling_count = ((now.monotonic - *started_at).as_millis() / run_ms).max(1).ilog2();
        let vote_count = (progress.received_work - start.received_work) / u128::from(progress.vote_work);
        // All sides of a partition should pause at the same height, because that becomes their height limit.
        let is_short =
            progress.tip_height < start.tip_height + self.pause_distance && vote_count < self.slow_vote_count;
        let is_free = doubling_count == 0 || vote_count < self.free_vote_count || is_short;

        // On the wall clock, the runs of a node are also runs of every node that has been stalled for less time.
        let remaining_ms = run_ms.saturating_sub(u128::from(now.wall_ms) % (run_ms << doubling_count.max(2)));
        let run_end = self.run_end.max(now.monotonic + Duration::from_millis(remaining_ms as u64));
        if is_free {
            (self.added_duration, self.returned_weight) = (Duration::ZERO, 0);
            self.seen_weights.clone_from(&progress.signing_weights);
        } else if self.detect_returned_signers(&progress) {
            self.run_end = now.monotonic + self.run_duration;
            self.returned_height_limit = progress.tip_height + self.pause_distance;
        }
        // The quorum may need a signer that has prepared above the tip. See `journal/pause-mining.md`.
        let end_height = progress.highest_prepared_height.min(self.returned_height_limit).max(progress.height_limit);
        if (self.previous.tip_height + 1..end_height).contains(&progress.tip_height) {
            self.run_end = now.monotonic + self.run_duration;
        }
        if self.detect_recovery(now.monotonic, progress) {
            let added_duration = self.added_duration + (now.monotonic + self.run_duration - run_end);
            if is_free || added_duration <= RUNS_PER_DOUBLING * doubling_count * self.run_duration {
                (self.run_end, self.added_duration) = (now.monotonic + self.run_duration, added_duration);
            }
        }
        is_free || now.monotonic < run_end.max(self.run_end)
    }

    /// An attacker that completes a quorum can use up the runs of [`Self::detect_recovery`]. These runs have no shared
    /// limit, because each signer counts only once per stall.
    fn detect_returned_signers(&mut self, progress: &Progress) -> bool {
        for (seen_weight, &weight) in self.seen_weights.iter_mut().zip(&progress.signing_weights) {
            self.returned_weight += u128::from(weight.saturating_sub(*seen_weight));
            *seen_weight = weight.max(*seen_weight);
        }
        let has_returned = self.returned_weight * RETURNED_WEIGHT_DIVISOR > progress.total_weight;
        if has_returned {
            self.returned_weight = 0;
        }
        has_returned
    }

    fn detect_recovery(&mut self, now: Duration, progress: Progress) -> bool {
        let previous = std::mem::replace(&mut self.previous, progress);
        let progress = &self.previous;
        let heights = progress.signed_heights.as_flattened().iter().zip(previous.signed_heights.as_flattened());
        let signs = [progress.has_timely_quorum, progress.tip_height > previous.tip_height]
            .into_iter()
            .chain(heights.map(|(height, previous_height)| height > previous_height));
        let mut has_recovered = false;
        for (time, _) in self.sign_times.iter_mut().zip(signs).filter(|(_, has_occurred)| *has_occurred) {
            has_recovered |= std::mem::replace(time, now) + self.run_duration / IDLE_TIME_DIVISOR <= now;
        }
        has_recovered
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    const DAY_SECONDS: u64 = 86_400;
    const RUN_SECONDS: usize = 160;

    /// Returns the seconds of one day in which the chain may grow, if the stall begins at `start_second`.
    fn list_growth_seconds(start_second: u64, change: impl Fn(u64, &mut Progress)) -> Vec<u64> {
        let mut limit = StallLimit::new(&Profile::Fast.to_parameters());
        Vec::from_iter((start_second..DAY_SECONDS).filter(|&second| {
            let mut progress = Progress {
                tip_height: (second - start_second).min(192),
                vote_work: 16,
                received_work: u128::from(second) * 512 * 16,
                ..Progress::default()
            };
            change(second, &mut progress);
            let now =
                Now { monotonic: Duration::from_secs(second - start_second), wall_ms: (1_234_567 + second) * 1_000 };
            !limit.evaluate_progress(now, || progress)
        }))
    }

    #[test]
    fn nodes_that_stall_at_different_times_share_one_run_per_doubling() {
        let [earlier, later] = [0, 5_000].map(|start_second| list_growth_seconds(start_second, |_, _| {}));
        assert!((384 + 7 * RUN_SECONDS..=384 + 9 * RUN_SECONDS).contains(&earlier.len()), "{} s", earlier.len());
        assert!(earlier.iter().all(|second| *second < 5_000 || later.contains(second)));
    }

    #[test]
    fn each_sign_of_recovery_starts_a_run() {
        let changes: [fn(&mut Progress); 6] = [
            |progress| progress.has_timely_quorum = true,
            |progress| progress.tip_height += 1,
            |progress| progress.signed_heights[0][0] = 1,
            |progress| progress.signed_heights[1][1] = 1,
            |progress| progress.final_height = 1,
            |progress| progress.vote_work = 15,
        ];
        assert!(!list_growth_seconds(0, |_, _| {}).contains(&50_000));
        for change in changes {
            let seconds = list_growth_seconds(0, |second, progress| {
                if second >= 50_000 {
                    change(progress);
                }
            });
            assert!((50_000..).take(RUN_SECONDS).all(|second| seconds.contains(&second)));
        }
    }

    #[test]
    fn returning_signers_start_a_run_after_an_attacker_has_used_up_the_others() {
        let list_seconds = |heal_second: u64| {
            list_growth_seconds(0, |second, progress| {
                let [is_attacker_present, is_healed] = [second % 100 == 0, second >= heal_second];
                progress.has_timely_quorum = is_attacker_present || is_healed;
                progress.signing_weights = vec![66, 25 * u64::from(is_attacker_present), 9 * u64::from(is_healed)];
                progress.total_weight = 100;
            })
        };
        let [unhealed, healed] = [DAY_SECONDS, 50_000].map(list_seconds);
        assert!(!unhealed.contains(&50_000));
        assert!((50_000..).take(RUN_SECONDS).all(|second| healed.contains(&second)));
    }

    #[test]
    fn a_rising_tip_prevents_every_pause_only_below_the_height_limit() {
        let [above_count, below_count] = [0, u64::MAX].map(|height_limit| {
            let change = |second, progress: &mut Progress| {
                (progress.tip_height, progress.height_limit) = (second, height_limit);
            };
            list_growth_seconds(0, change).len()
        });
        assert!(above_count <= 384 + 9 * RUN_SECONDS, "{above_count} s");
        assert_eq!(below_count as u64, DAY_SECONDS);
    }

    #[test]
    fn a_slow_chain_pauses_only_at_the_pause_distance_or_after_its_votes_at_the_full_delay() {
        for (height_seconds, expected_second) in [(4, 768), (30, 960)] {
            let seconds = list_growth_seconds(0, |second, progress| progress.tip_height = second / height_seconds);
            assert!((0..expected_second).all(|second| seconds.contains(&second)) && !seconds.contains(&1_000));
        }
    }

    #[test]
    fn a_prepare_above_the_tip_extends_the_run_of_returning_signers_by_at_most_the_pause_distance() {
        let count_seconds = |prepared_height| {
            let seconds = list_growth_seconds(0, |second, progress| {
                progress.tip_height += second.saturating_sub(50_000) / 4;
                progress.highest_prepared_height = prepared_height;
                (progress.signing_weights, progress.total_weight) = (vec![9 * u64::from(second >= 50_000)], 100);
            });
            (50_000..).take_while(|second| seconds.contains(second)).count()
        };
        assert_eq!([0, 242, u64::MAX].map(count_seconds), [1, 49, 191].map(|count| RUN_SECONDS + 4 * count));
    }

    #[test]
    fn repeated_signs_of_recovery_add_two_runs_per_doubling() {
        let seconds = list_growth_seconds(0, |second, progress| progress.has_timely_quorum = second % 100 == 0);
        assert!((18 * RUN_SECONDS..=384 + (1 + 3 * 9) * RUN_SECONDS).contains(&seconds.len()), "{} s", seconds.len());
    }
}

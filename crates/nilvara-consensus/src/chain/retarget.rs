//! Rule C6: the work per vote that yields the target vote rate. See `journal/retargeting.md`.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{HashRate, Parameters, Work};

use super::{compute_median, push_bounded, recent_votes::VoteGroup};

/// The time of a height is fixed once this many blocks could include its votes, so that no single leader selects them.
const SETTLING_BLOCK_COUNT: usize = 4;

/// An estimate reads this many intervals between the times of consecutive heights.
const INTERVAL_COUNT: usize = 16;

/// A step of less than `1 / DEADBAND_DIVISOR` of the work is skipped, so a steady network keeps one work value.
const DEADBAND_DIVISOR: u128 = 10;
const _: () = assert!(nilvara_risk::MAX_WORK_ERROR == 1.0 + 1.0 / DEADBAND_DIVISOR as f64);

/// Estimates of the ideal vote work have the unit `1 / WORK_SCALE`.
pub(super) const WORK_SCALE: u128 = 256;

/// Returns how many of an epoch's last blocks carry the votes whose median time ends it.
pub(crate) fn count_closing_heights(parameters: &Parameters) -> u64 {
    parameters.epoch_length.div_ceil(4).min((INTERVAL_COUNT + SETTLING_BLOCK_COUNT) as u64)
}

/// The included votes on the blocks of one height.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct HeightSample {
    vote_count: u32,
    work: u128,
    /// The timestamps of the votes, and only their median once the height has settled.
    timestamps_ms: Arc<Vec<u64>>,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Retarget {
    pub vote_work: Work,
    /// Of consecutive heights, oldest first.
    samples: VecDeque<HeightSample>,
}

impl Retarget {
    pub fn new(vote_work: Work) -> Self {
        Self { vote_work, samples: VecDeque::new() }
    }

    /// Records the votes of a block whose quorum is on `quorum_height`, and takes one step. Returns the estimate of the ideal vote work.
    pub fn add_votes(&mut self, parameters: &Parameters, quorum_height: u64, groups: &[VoteGroup]) -> u128 {
        push_bounded(&mut self.samples, HeightSample::default(), (INTERVAL_COUNT + SETTLING_BLOCK_COUNT) as u64);
        for group in groups {
            let age = (quorum_height - group.height) as usize;
            // Older votes count for the newest height, or a backlog of them would keep the work low for good.
            let index = self.samples.len().checked_sub(age + 1).unwrap_or(self.samples.len() - 1);
            let sample = &mut self.samples[index];
            sample.vote_count += group.votes.len() as u32;
            sample.work += u128::from(group.vote_work) * group.votes.len() as u128;
            if age < SETTLING_BLOCK_COUNT {
                Arc::make_mut(&mut sample.timestamps_ms).extend(group.votes.iter().map(|vote| vote.timestamp_ms()));
            }
        }
        if let Some(sample) = self.samples.iter_mut().nth_back(SETTLING_BLOCK_COUNT - 1) {
            sample.timestamps_ms = Arc::new(vec![compute_median(sample.timestamps_ms.iter().copied())]);
        }

        let current = u128::from(self.vote_work) * WORK_SCALE;
        let estimate = self.estimate_ideal_work(parameters).unwrap_or(current);
        let estimate = estimate.clamp(current / 2, current + (current / 4).max(WORK_SCALE));
        if estimate.abs_diff(current) > current / DEADBAND_DIVISOR {
            self.vote_work = ((estimate + WORK_SCALE / 2) / WORK_SCALE).try_into().unwrap_or(Work::MAX);
        }
        estimate
    }

    /// Returns the work to that of the `reference` hash rate if the unsettled heights show under half of the target vote
    /// rate. The estimate would notice only after a dozen slow heights that a large miner has left. Over half of the
    /// weight has signed that `min_time_ms` has come, and the reference is a median over the signer window, so a leader
    /// can neither forge the evidence nor select the result.
    pub fn revert_to_reference(&mut self, parameters: &Parameters, reference: HashRate, min_time_ms: u64) {
        let Some(settled) = self.samples.iter().nth_back(SETTLING_BLOCK_COUNT - 1) else { return };
        let elapsed_ms = min_time_ms.saturating_sub(settled.timestamps_ms[0]);
        let work = self.samples.iter().rev().take(SETTLING_BLOCK_COUNT).map(|sample| sample.work).sum();
        let to_vote_work =
            |rate: HashRate| rate.compute_work(parameters.block_interval_ms) / u128::from(parameters.votes_per_block);
        let (current, reference_work) = (u128::from(self.vote_work), to_vote_work(reference).max(1));
        if elapsed_ms > 0 && to_vote_work(HashRate::from_work(work, elapsed_ms)).max(reference_work) < current / 2 {
            self.vote_work = reference_work as Work;
            // The settled heights would otherwise raise the work again.
            self.samples
                .iter_mut()
                .for_each(|sample| sample.work = sample.work.saturating_mul(reference_work) / current);
        }
    }

    /// Returns the median time of the latest heights, at most `height_count`, so that no single leader selects it.
    pub fn compute_recent_time_ms(&self, height_count: usize) -> u64 {
        let samples = self.samples.iter().rev().take(height_count);
        compute_median(samples.map(|sample| compute_median(sample.timestamps_ms.iter().copied())))
    }

    /// Returns the work that would have yielded the target rate over the settled heights, if they show it.
    fn estimate_ideal_work(&self, parameters: &Parameters) -> Option<u128> {
        if self.samples.len() < INTERVAL_COUNT + SETTLING_BLOCK_COUNT {
            return None;
        }
        let intervals: [_; INTERVAL_COUNT] = std::array::from_fn(|index| {
            let (start, end) = (&self.samples[index], &self.samples[index + 1]);
            (i128::from(end.timestamps_ms[0]) - i128::from(start.timestamps_ms[0]), start, end)
        });
        // An interval far from the median contains an outage or a false time. It is dropped with its work.
        let plausible_ms = 0..=2 * compute_median(intervals.map(|interval| interval.0)) + 1;
        let (mut elapsed_ms, mut work, mut is_saturated) = (0, 0, false);
        for (duration_ms, start, end) in intervals.into_iter().filter(|interval| plausible_ms.contains(&interval.0)) {
            elapsed_ms += duration_ms.unsigned_abs();
            work += (start.work + end.work) * WORK_SCALE / 2;
            // Miners stop at the vote limit, so a height near it only gives a lower bound on their rate.
            is_saturated |= start.vote_count as usize >= parameters.get_vote_limit() * 3 / 4;
        }
        let ideal = work * u128::from(parameters.block_interval_ms)
            / (elapsed_ms.max(1) * u128::from(parameters.votes_per_block));
        let is_lower = ideal < u128::from(self.vote_work) * WORK_SCALE;
        // A slow newest height may mean that a large miner has left, which the settled heights do not show yet.
        let [newest_ms, previous_ms] =
            [1, 2].map(|age| compute_median(self.samples[self.samples.len() - age].timestamps_ms.iter().copied()));
        let has_slowed = i128::from(newest_ms) - i128::from(previous_ms) > *plausible_ms.end();
        let is_inconclusive = work == 0 || if is_lower { is_saturated } else { has_slowed };
        (!is_inconclusive).then_some(ideal)
    }
}

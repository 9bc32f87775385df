//! Retargeting: the work per vote that yields the target vote rate.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockBody, Parameters, Vote, Work};

/// A window holds the votes that this many consecutive certified blocks include. The windows of one step are disjoint.
pub(super) const WINDOW_BLOCK_COUNT: usize = 32;

/// The number of timestamps that represent the votes of one block, each an equal part.
const QUANTILE_COUNT: usize = 8;

/// A step of less than `1 / DEADBAND_DIVISOR` of the work is skipped, so a steady network keeps one work value.
const DEADBAND_DIVISOR: u128 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct WorkSample {
    pub timestamp_quantiles: [u64; QUANTILE_COUNT],
    pub height: u64,
    /// The work of all votes that the chain includes up to this block.
    pub cumulative_work: u128,
}

pub(super) fn compute_timestamp_quantiles(body: &BlockBody) -> [u64; QUANTILE_COUNT] {
    let mut timestamps: Vec<u64> = body.votes.iter().chain(&body.late_votes).map(Vote::timestamp_ms).collect();
    timestamps.sort_unstable();
    std::array::from_fn(|index| timestamps[(2 * index + 1) * timestamps.len() / (2 * QUANTILE_COUNT)])
}

/// The moment by which half of a window's work had been mined. A leader can fill one block with its own votes, but not
/// a window. See `journal/retargeting.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Midpoint {
    timestamp_ms: u64,
    cumulative_work: u128,
    end_height: u64,
}

impl Midpoint {
    /// `samples` starts at the parent of the window's first block.
    fn from_window(samples: &[WorkSample; WINDOW_BLOCK_COUNT + 1]) -> Self {
        let weigh_quantiles = |pair: &[WorkSample]| {
            pair[1].timestamp_quantiles.map(|time| (time, pair[1].cumulative_work - pair[0].cumulative_work))
        };
        let mut quantiles: Vec<(u64, u128)> = samples.windows(2).flat_map(weigh_quantiles).collect();
        quantiles.sort_unstable();
        let mut remaining_weight = quantiles.iter().map(|(_, weight)| weight).sum::<u128>() / 2;
        let median = quantiles.iter().find(|(_, weight)| {
            remaining_weight = remaining_weight.saturating_sub(*weight);
            remaining_weight == 0
        });
        let [first, .., last] = samples;
        Self {
            timestamp_ms: median.expect("the weights sum to at least half of their total").0,
            cumulative_work: first.cumulative_work.midpoint(last.cumulative_work),
            end_height: last.height,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Retarget {
    pub vote_work: Work,
    /// The first height whose `vote_work` has the current value.
    step_height: u64,
    interval_start: Option<Midpoint>,
}

impl Retarget {
    pub fn new(vote_work: Work) -> Self {
        Self { vote_work, step_height: 0, interval_start: None }
    }

    /// Records that the block at `height` includes a certificate over `samples`. Takes one step, by a factor of at most
    /// 9/8 either way, if they end an interval and cover the previous step. Each interval starts at the midpoint that
    /// ended the previous one, so the next step undoes the effect of a false timestamp.
    pub fn record_blocks(
        &mut self,
        parameters: &Parameters,
        height: u64,
        samples: &[WorkSample; WINDOW_BLOCK_COUNT + 1],
    ) {
        let [first, .., last] = samples;
        if last.height < self.step_height || self.interval_start.is_some_and(|start| first.height < start.end_height) {
            return;
        }
        let end = Midpoint::from_window(samples);
        let Some(start) = self.interval_start.replace(end) else { return };
        let elapsed_ms = u128::from(end.timestamp_ms.saturating_sub(start.timestamp_ms).max(1));
        let ideal = (end.cumulative_work - start.cumulative_work).saturating_mul(parameters.block_interval_ms.into())
            / (elapsed_ms * u128::from(parameters.votes_per_block));
        let current = u128::from(self.vote_work);
        if ideal.abs_diff(current) > current / DEADBAND_DIVISOR {
            let clamped = ideal.clamp((current * 8).div_ceil(9), current * 9 / 8);
            self.vote_work = clamped.try_into().unwrap_or(Work::MAX);
            self.step_height = height + 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    const WORK: Work = 900;

    /// Returns the work after two intervals of blocks of `k` votes. `get_timestamp` takes a height and a quantile.
    /// No certificate covers the first step, so there is no second one.
    fn run_intervals(get_timestamp: impl Fn(u64, usize) -> u64) -> Work {
        let parameters = Parameters { votes_per_block: 512, block_interval_ms: 2_000, ..Profile::Fast.to_parameters() };
        let mut retarget = Retarget::new(WORK);
        for first_height in 0..=2 * WINDOW_BLOCK_COUNT as u64 {
            let samples = std::array::from_fn(|index| {
                let height = first_height + index as u64;
                let timestamp_quantiles = std::array::from_fn(|index| get_timestamp(height, index));
                WorkSample { timestamp_quantiles, height, cumulative_work: (height * 512 * WORK).into() }
            });
            retarget.record_blocks(&parameters, first_height + 100, &samples);
        }
        retarget.vote_work
    }

    #[test]
    fn work_follows_the_vote_rate_outside_the_deadband() {
        assert_eq!(run_intervals(|height, _| height * 2_050), WORK);
        assert_eq!(run_intervals(|height, _| height * 2_200), 818);
        assert_eq!(run_intervals(|height, _| height * 1_800), 1_000);
    }

    #[test]
    fn steps_are_clamped() {
        assert_eq!(run_intervals(|height, _| height * 1_000_000), 800);
        assert_eq!(run_intervals(|_, _| 7), 1_012);
    }

    #[test]
    fn false_timestamps_on_a_minority_of_votes_have_no_effect() {
        for false_timestamp in [0, u64::MAX] {
            // They are the majority in three of four blocks.
            let is_false = |height: u64, index| !height.is_multiple_of(4) && index < 5;
            assert_eq!(
                run_intervals(|height, index| if is_false(height, index) { false_timestamp } else { height * 2_200 }),
                818
            );
        }
    }
}

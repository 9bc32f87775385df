//! Retargeting: the work per vote that yields the target vote rate.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Parameters, Work};

/// A sample is the block with the median timestamp among this many consecutive certified blocks.
pub(super) const SAMPLE_BLOCK_COUNT: usize = 9;

/// The minimum number of heights between two samples that cause a step.
const INTERVAL_HEIGHTS: u64 = 32;

/// A step of less than `1 / DEADBAND_DIVISOR` of the work is skipped, so a steady network keeps one work value.
const DEADBAND_DIVISOR: u128 = 20;

/// The work of all votes that the chain includes up to one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct WorkSample {
    pub timestamp_ms: u64,
    pub height: u64,
    pub cumulative_work: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Retarget {
    pub vote_work: Work,
    /// The first height whose `vote_work` has the current value.
    step_height: u64,
    interval_start: Option<WorkSample>,
}

impl Retarget {
    pub fn new(vote_work: Work) -> Self {
        Self { vote_work, step_height: 0, interval_start: None }
    }

    /// Records that the block at `height` includes a certificate over `blocks`. Takes one step, by a factor of at most
    /// 9/8 either way, if they end an interval and cover the previous step. Each interval starts at the sample that
    /// ended the previous one, so the next step undoes the effect of a false timestamp.
    pub fn record_blocks(
        &mut self,
        parameters: &Parameters,
        height: u64,
        mut blocks: [WorkSample; SAMPLE_BLOCK_COUNT],
    ) {
        let end = *blocks.select_nth_unstable(SAMPLE_BLOCK_COUNT / 2).1;
        let start = *self.interval_start.get_or_insert(end);
        if end.height < start.height + INTERVAL_HEIGHTS || blocks.iter().all(|block| block.height < self.step_height) {
            return;
        }
        self.interval_start = Some(end);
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

    /// Returns the work after two intervals of blocks of `k` votes, whose timestamps `get_timestamp` gives by height.
    /// No certificate covers the first step, so there is no second one.
    fn run_intervals(get_timestamp: impl Fn(u64) -> u64) -> Work {
        let parameters = Parameters { votes_per_block: 512, block_interval_ms: 2_000, ..Profile::Fast.to_parameters() };
        let mut retarget = Retarget::new(WORK);
        for first_height in 0..=2 * INTERVAL_HEIGHTS {
            let blocks = std::array::from_fn(|index| {
                let height = first_height + index as u64;
                WorkSample {
                    timestamp_ms: get_timestamp(height),
                    height,
                    cumulative_work: (height * 512 * WORK).into(),
                }
            });
            retarget.record_blocks(&parameters, first_height + 100, blocks);
        }
        retarget.vote_work
    }

    #[test]
    fn work_follows_the_vote_rate_outside_the_deadband() {
        assert_eq!(run_intervals(|height| height * 2_050), WORK);
        assert_eq!(run_intervals(|height| height * 2_200), 818);
        assert_eq!(run_intervals(|height| height * 1_800), 1_000);
    }

    #[test]
    fn steps_are_clamped() {
        assert_eq!(run_intervals(|height| height * 1_000_000), 800);
        assert_eq!(run_intervals(|_| 7), 1_012);
    }

    #[test]
    fn false_timestamps_in_a_minority_of_blocks_have_no_effect() {
        for false_timestamp in [0, u64::MAX] {
            assert_eq!(run_intervals(|height| if height % 4 == 0 { false_timestamp } else { height * 2_200 }), 818);
        }
    }
}

//! The clock that closes a period. It depends only on a prefix of the chain, so later blocks cannot change a closed period.
//!
//! No rule makes timestamps ascend, and any of them can be false. So the clock follows them by a limited step per block, in
//! both directions. See `journal/bug-history-closed-statement-changes.md`.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::Result;

/// A block's time is the median timestamp of this many blocks on each side, which is its own wherever they do ascend.
pub const MEDIAN_RADIUS: u64 = 2;
/// The genesis can be much older than the first block, so the clock rises once to the median timestamp up to this height.
const SYNCHRONIZATION_HEIGHT: u64 = 128;
/// Without the earlier blocks, the clock starts at the median timestamp of this many.
const INITIAL_WINDOW_LENGTH: u64 = 31;
/// The clock is assumed to have exceeded that median by less than this in the earlier blocks.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 15 * 60_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Boundary {
    /// The last height before the requested time.
    pub height: u64,
    /// The highest block that `height` depends on. `None` if that block is not final yet.
    pub closing_height: Option<u64>,
}

/// The clock after the block at `height`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ClockState {
    /// The lowest block that this state derives from.
    pub origin_height: u64,
    pub height: u64,
    time_ms: u64,
    /// The largest `time_ms` so far.
    pub max_time_ms: u64,
}

/// The clock over a range of final blocks.
pub struct ChainClock<F> {
    pub first_height: u64,
    pub last_height: u64,
    max_step_ms: u64,
    read_timestamp: F,
}

impl<F: Fn(u64) -> Result<u64>> ChainClock<F> {
    /// `read_timestamp` must also accept height 0.
    pub fn new(heights: RangeInclusive<u64>, block_interval_ms: u64, read_timestamp: F) -> Self {
        let (first_height, last_height) = heights.into_inner();
        // Exceeds the usual time between two blocks, also under load.
        let max_step_ms = block_interval_ms.saturating_mul(4).saturating_add(7_000);
        Self { first_height, last_height, max_step_ms, read_timestamp }
    }

    /// Returns `None` if the range is too short for an estimate.
    pub fn create_initial_state(&self) -> Result<Option<ClockState>> {
        let (origin_height, height) = (self.first_height, self.first_height + INITIAL_WINDOW_LENGTH - 1);
        if origin_height == 1 {
            return Ok(Some(ClockState {
                origin_height,
                height: 0,
                time_ms: (self.read_timestamp)(0)?,
                max_time_ms: 0,
            }));
        }
        if height > self.last_height {
            return Ok(None);
        }
        let time_ms = self.read_median(origin_height..=height)?;
        Ok(Some(ClockState {
            origin_height,
            height,
            time_ms,
            max_time_ms: time_ms.saturating_add(MAX_CLOCK_DIFFERENCE_MS),
        }))
    }

    /// Returns the state after one more block.
    pub fn advance_state(&self, state: ClockState) -> Result<ClockState> {
        let (height, step_ms) = (state.height + 1, self.max_step_ms);
        let mut time_ms = self
            .read_median(get_window(height))?
            .clamp(state.time_ms.saturating_sub(step_ms), state.time_ms.saturating_add(step_ms));
        if height == SYNCHRONIZATION_HEIGHT && self.first_height == 1 {
            time_ms = time_ms.max(self.read_median(1..=height)?);
        }
        Ok(ClockState { height, time_ms, max_time_ms: state.max_time_ms.max(time_ms), ..state })
    }

    /// Searches the blocks above `state`. Returns `None` if the result depends on an earlier block.
    pub fn find_boundary(&self, mut state: ClockState, timestamp_ms: u64) -> Result<Option<Boundary>> {
        if state.height > 0 && state.max_time_ms >= timestamp_ms {
            return Ok(None);
        }
        while *get_window(state.height + 1).end() <= self.last_height {
            state = self.advance_state(state)?;
            if state.time_ms >= timestamp_ms {
                let closing_height = Some(*get_window(state.height).end());
                let height = self.find_last_height_before(state.height - 1, timestamp_ms)?;
                return Ok(height.map(|height| Boundary { height, closing_height }));
            }
        }
        self.estimate_boundary(timestamp_ms)
    }

    /// For a time that the clock has not reached.
    pub fn estimate_boundary(&self, timestamp_ms: u64) -> Result<Option<Boundary>> {
        let height = self.find_last_height_before(self.last_height, timestamp_ms)?;
        Ok(height.map(|height| Boundary { height, closing_height: None }))
    }

    /// Returns the highest block up to `max_height` whose time is below `timestamp_ms`, or `None` if the range lacks it.
    fn find_last_height_before(&self, max_height: u64, timestamp_ms: u64) -> Result<Option<u64>> {
        for height in (1..=max_height).rev() {
            let window =
                Some(get_window(height)).filter(|window| *window.end() <= self.last_height).unwrap_or(height..=height);
            if *window.start() < self.first_height {
                return Ok(None);
            }
            if self.read_median(window)? < timestamp_ms {
                return Ok(Some(height));
            }
        }
        Ok(Some(0))
    }

    fn read_median(&self, heights: RangeInclusive<u64>) -> Result<u64> {
        let mut timestamps = heights.map(&self.read_timestamp).collect::<Result<Vec<_>>>()?;
        let index = timestamps.len() / 2;
        Ok(*timestamps.select_nth_unstable(index).1)
    }
}

/// Returns the heights whose median timestamp is the time of the block at `height`.
fn get_window(height: u64) -> RangeInclusive<u64> {
    let radius = MEDIAN_RADIUS.min(height - 1);
    height - radius..=height + radius
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 10_000;

    fn find_boundary(
        heights: RangeInclusive<u64>,
        timestamp_ms: u64,
        read_timestamp: &impl Fn(u64) -> Result<u64>,
    ) -> Result<Option<Boundary>> {
        let clock = ChainClock::new(heights, INTERVAL_MS, read_timestamp);
        clock.find_boundary(clock.create_initial_state()?.unwrap(), timestamp_ms)
    }

    /// Half of the blocks come from clocks that are ten minutes ahead, and a few have an arbitrary timestamp.
    fn read_timestamp(height: u64) -> Result<u64> {
        let is_ahead = height.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23).count_ones().is_multiple_of(2);
        Ok(match height % 37 {
            5 => 0,
            20 => u64::MAX,
            _ => height * INTERVAL_MS + u64::from(is_ahead) * 600_000,
        })
    }

    #[test]
    fn a_closed_boundary_depends_on_neither_the_final_nor_the_first_height() {
        let mut previous_height = 0;
        for time_height in (400..500).step_by(7) {
            let find = |heights| find_boundary(heights, time_height * INTERVAL_MS, &read_timestamp).unwrap().unwrap();
            let expected = find(1..=1_000);
            assert!((previous_height.max(time_height - 63)..=time_height + 2).contains(&expected.height));
            previous_height = expected.height;
            for (first_height, last_height) in
                [1, 57, 200].into_iter().flat_map(|first| (300..700).map(move |last| (first, last)))
            {
                let boundary = find(first_height..=last_height);
                let is_closed = expected.closing_height <= Some(last_height);
                assert!(
                    if is_closed { boundary == expected } else { boundary.closing_height.is_none() },
                    "{boundary:?}"
                );
            }
        }
    }

    #[test]
    fn a_closed_boundary_stays_if_clocks_differ_by_hours() {
        let read_timestamp = |height: u64| Ok(height * INTERVAL_MS + height / 50 % 2 * 7_200_000);
        let find = |last_height| find_boundary(1..=last_height, 900 * INTERVAL_MS, &read_timestamp).unwrap().unwrap();
        let boundaries: Vec<_> = (200..1_000).map(find).filter(|boundary| boundary.closing_height.is_some()).collect();
        assert!(!boundaries.is_empty() && boundaries.iter().all(|boundary| *boundary == boundaries[0]));
    }

    #[test]
    fn a_run_of_false_timestamps_does_not_affect_much_later_periods() {
        for false_timestamp_ms in [0, u64::MAX] {
            let read_timestamp =
                |height| Ok(if (100..200).contains(&height) { false_timestamp_ms } else { height * INTERVAL_MS });
            let boundary = find_boundary(1..=1_000, 900 * INTERVAL_MS, &read_timestamp).unwrap();
            assert_eq!(boundary, Some(Boundary { height: 899, closing_height: Some(902) }));
        }
    }

    #[test]
    fn a_period_that_ends_in_an_outage_contains_no_later_block() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from(height > 100) * 7_200_000);
        let find = |last_height| find_boundary(1..=last_height, 500 * INTERVAL_MS, &read_timestamp).unwrap().unwrap();
        assert!((100..300).all(|last_height| find(last_height).height == 100));
        assert!(find(300).closing_height.is_some());
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_node_that_never_held_the_blocks_of_wrong_clocks_closes_no_other_boundary() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from((100..300).contains(&height)) * 7_200_000);
        let find = |first_height| find_boundary(first_height..=1_000, 900 * INTERVAL_MS, &read_timestamp).unwrap();
        assert!(find(600).is_none() || find(600) == find(1), "known issue");
    }

    #[test]
    fn a_boundary_near_the_first_stored_height_is_unknown() {
        assert_eq!(find_boundary(390..=1_000, 460 * INTERVAL_MS, &read_timestamp).unwrap(), None);
    }
}

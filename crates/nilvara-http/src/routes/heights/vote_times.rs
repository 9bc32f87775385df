//! The periods that end in blocks of the versions before the ledger time. This is the search of the last release with such
//! blocks, and must not change, because it has closed those periods.
//!
//! No rule made their timestamps ascend. So a period closes only when the time has reached its end in small steps, and it ends
//! where the time last crossed that end. See `journal/bugs/history-closed-statement-changes.md`.

use std::ops::{ControlFlow, RangeInclusive};

use super::Boundary;
use crate::error::Result;

/// A block's time is the median timestamp of this many blocks on each side, which is its own wherever they do ascend.
const MEDIAN_RADIUS: u64 = 2;
/// The search reads every block from this long before the requested time on.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 15 * 60_000;
/// A step of the time between two blocks counts as at most this much towards closing a period.
const MAX_STEP_MS: u64 = 60_000;
/// The bisection for that start compares the median timestamp of this many blocks.
const BISECTION_WINDOW_LENGTH: u64 = 31;
/// After a jump that exceeds `MAX_CLOCK_DIFFERENCE_MS` on both sides of a boundary, this many blocks are searched for a return.
const MAX_JUMP_LENGTH: u64 = 4_096;

/// Measures how far the blocks' time has advanced in small steps.
struct PeriodClock {
    /// The latest block time that the steps have reached, or the start time.
    confirmed_time_ms: u64,
    /// The later block times that the time has not fallen below since, ascending, each with its credited time.
    steps: Vec<(u64, u64)>,
}

impl PeriodClock {
    fn new(start_time_ms: u64, time_ms: u64) -> Self {
        Self { confirmed_time_ms: time_ms.max(start_time_ms), steps: Vec::new() }
    }

    /// Returns the time that the steps up to `time_ms` reach, or `None` if `time_ms` precedes `confirmed_time_ms`.
    fn add_time(&mut self, time_ms: u64) -> Option<u64> {
        if time_ms < self.confirmed_time_ms {
            return None;
        }
        self.steps.truncate(self.steps.partition_point(|step| step.0 < time_ms));
        let (last_time_ms, last_credited_time_ms) =
            self.steps.last().copied().unwrap_or((self.confirmed_time_ms, self.confirmed_time_ms));
        let credited_time_ms = last_credited_time_ms + (time_ms - last_time_ms).min(MAX_STEP_MS);
        if credited_time_ms == time_ms {
            self.confirmed_time_ms = time_ms;
        } else {
            self.steps.push((time_ms, credited_time_ms));
        }
        Some(credited_time_ms)
    }
}

/// Returns the start of a window of blocks whose time precedes `start_time_ms`, or `None` if it may be below `heights`.
fn find_start_height(
    heights: RangeInclusive<u64>,
    start_time_ms: u64,
    read_timestamp: &impl Fn(u64) -> Result<u64>,
) -> Result<Option<u64>> {
    let (first_height, last_height) = heights.into_inner();
    let get_window = |height: u64| first_height.max(height.saturating_sub(BISECTION_WINDOW_LENGTH - 1))..=height;
    let read_time = |height| {
        get_window(height).map(read_timestamp).collect::<Result<Vec<_>>>().map(|timestamps| compute_median(&timestamps))
    };
    let mut candidates = first_height..last_height + 1;
    while !candidates.is_empty() {
        let height = candidates.start.midpoint(candidates.end);
        candidates =
            if read_time(height)? < start_time_ms { height + 1..candidates.end } else { candidates.start..height };
        if candidates.is_empty() && candidates.start > first_height {
            // The early block may come from clocks that fell behind after the period had closed.
            let (early_height, mut distance) = (candidates.start - 1, BISECTION_WINDOW_LENGTH / 2);
            let min_time_ms = read_time(early_height)?.saturating_sub(MAX_CLOCK_DIFFERENCE_MS);
            while first_height + distance <= early_height {
                let time_ms = read_time(early_height - distance)?;
                if time_ms >= start_time_ms {
                    candidates = first_height..early_height - distance;
                }
                if !(min_time_ms..start_time_ms).contains(&time_ms) {
                    break;
                }
                distance *= 2;
            }
        }
    }
    let is_known = candidates.start >= first_height + BISECTION_WINDOW_LENGTH || first_height <= 1;
    Ok(is_known.then(|| *get_window(candidates.start - 1).start()))
}

/// Returns `None` if a block below `heights` may have reached `timestamp_ms`.
pub fn find_boundary(
    heights: RangeInclusive<u64>,
    timestamp_ms: u64,
    read_timestamp: &impl Fn(u64) -> Result<u64>,
) -> Result<Option<Boundary>> {
    let (last_height, start_time_ms) = (*heights.end(), timestamp_ms.saturating_sub(MAX_CLOCK_DIFFERENCE_MS));
    let Some(mut start_height) = find_start_height(heights, start_time_ms, read_timestamp)? else { return Ok(None) };
    let mut timestamps = Vec::new();
    loop {
        match scan_blocks(start_height..=last_height, timestamp_ms, &mut timestamps, read_timestamp)? {
            ControlFlow::Break(boundary) => return Ok(Some(boundary)),
            ControlFlow::Continue(skipped_count) => {
                timestamps.drain(..skipped_count);
                start_height += skipped_count as u64;
            }
        }
    }
}

/// Returns the boundary, or the number of blocks before a later window that [`find_start_height`] may return on another
/// node. `timestamps` caches those of `heights`.
fn scan_blocks(
    heights: RangeInclusive<u64>,
    timestamp_ms: u64,
    timestamps: &mut Vec<u64>,
    read_timestamp: &impl Fn(u64) -> Result<u64>,
) -> Result<ControlFlow<Boundary, usize>> {
    let (start_height, last_height) = heights.into_inner();
    let start_time_ms = timestamp_ms.saturating_sub(MAX_CLOCK_DIFFERENCE_MS);
    let (mut previous_time_ms, mut clock) = (0, PeriodClock::new(start_time_ms, 0));
    let (mut boundary, mut is_long_jump) = (None::<Boundary>, false);
    for height in start_height..=last_height {
        // Only the first blocks of the chain have a smaller radius on every node.
        let radius = MEDIAN_RADIUS.min(height - start_height);
        let end_height = last_height.min(height + radius);
        for next_height in start_height + timestamps.len() as u64..=end_height {
            timestamps.push(read_timestamp(next_height)?);
        }
        let (index, crossing) =
            ((height - start_height) as usize, Boundary { height: height - 1, closing_height: None });
        if height + radius > last_height {
            boundary = boundary.or((timestamps[index] >= timestamp_ms).then_some(crossing));
        } else if radius == MEDIAN_RADIUS || start_height == 1 {
            let time_ms = compute_median(&timestamps[index - radius as usize..=index + radius as usize]);
            if height == 1 {
                clock = PeriodClock::new(start_time_ms, time_ms.min(timestamp_ms));
            }
            let window_index = (index + 1).saturating_sub(BISECTION_WINDOW_LENGTH as usize);
            if window_index > 0 && compute_median(&timestamps[window_index..=index]) < start_time_ms {
                return Ok(ControlFlow::Continue(window_index));
            }
            let was_early = std::mem::replace(&mut previous_time_ms, time_ms) < start_time_ms;
            let Some(credited_time_ms) = clock.add_time(time_ms) else { continue };
            let Some(excess_ms) = time_ms.checked_sub(timestamp_ms) else {
                boundary = None;
                continue;
            };
            is_long_jump =
                excess_ms >= MAX_CLOCK_DIFFERENCE_MS && if boundary.is_some() { is_long_jump } else { was_early };
            let boundary = boundary.get_or_insert(crossing);
            if credited_time_ms >= timestamp_ms {
                boundary.closing_height.get_or_insert(end_height);
                if !is_long_jump || height - boundary.height >= MAX_JUMP_LENGTH {
                    break;
                }
            }
        }
    }
    Ok(ControlFlow::Break(boundary.unwrap_or(Boundary { height: last_height, closing_height: None })))
}

fn compute_median(timestamps: &[u64]) -> u64 {
    *timestamps.to_vec().select_nth_unstable(timestamps.len() / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 10_000;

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

    /// The clocks are `offset_ms` ahead at `false_heights`.
    fn find_height_900(false_heights: RangeInclusive<u64>, offset_ms: u64) -> u64 {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from(false_heights.contains(&height)) * offset_ms);
        find_boundary(1..=1_000, 900 * INTERVAL_MS + 1, &read_timestamp).unwrap().unwrap().height
    }

    #[test]
    fn a_run_of_timestamps_in_the_far_future_does_not_move_a_boundary() {
        for false_heights in [0..=0, 1..=80, 140..=180, 850..=890] {
            assert_eq!(find_height_900(false_heights, 30 * 86_400_000), 900);
        }
    }

    #[test]
    fn future_timestamps_shortly_before_the_boundary_do_not_move_it() {
        assert_eq!(find_height_900(850..=860, 600_000), 900);
    }

    #[test]
    fn a_period_that_ends_in_an_outage_closes_after_14_minutes() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from(height > 100) * 7_200_000);
        for last_height in [103, 104, 186, 187, 300, 10_000] {
            let boundary = find_boundary(1..=last_height, 500 * INTERVAL_MS, &read_timestamp).unwrap();
            assert_eq!(boundary, Some(Boundary { height: 100, closing_height: (last_height >= 187).then_some(187) }));
        }
    }

    /// Returns the closed height before `timestamp_ms`, unless it changes with the final or the first height.
    fn find_permanent_height(timestamp_ms: u64, false_heights: RangeInclusive<u64>, offset_ms: i64) -> Option<u64> {
        let read_timestamp = |height: u64| {
            Ok((height * INTERVAL_MS).saturating_add_signed(i64::from(false_heights.contains(&height)) * offset_ms))
        };
        let find = |heights| find_boundary(heights, timestamp_ms, &read_timestamp).unwrap().unwrap();
        let boundaries =
            (400..1_400).step_by(7).flat_map(|last_height| [find(1..=last_height), find(123..=last_height)]);
        let mut boundaries = boundaries.skip_while(|boundary| boundary.closing_height.is_none());
        let first = boundaries.next()?;
        boundaries.all(|boundary| boundary == first).then_some(first.height)
    }

    #[test]
    fn a_closed_boundary_stays_if_clocks_are_wrong_for_under_14_minutes() {
        for offset_seconds in [-7_200, -1_000, -300, 30, 300, 1_000, 7_200, 30 * 86_400] {
            for (first_height, length) in
                (500..1_100).step_by(17).flat_map(|height| [3, 20, 50, 83].map(|length| (height, length)))
            {
                let heights = [900, 903].map(|height| {
                    find_permanent_height(
                        height * INTERVAL_MS,
                        first_height..=first_height + length - 1,
                        offset_seconds * 1_000,
                    )
                });
                assert!(
                    heights[0].is_some() && heights.is_sorted(),
                    "{offset_seconds}, {first_height}, {length}: {heights:?}"
                );
            }
        }
    }

    /// Returns the last height before `timestamp_ms` by the bisection of `c5a38ba`. It was closed below `final_height`.
    fn find_c5a38ba_height(final_height: u64, timestamp_ms: u64, read_timestamp: &impl Fn(u64) -> Result<u64>) -> u64 {
        let mut heights = 1..final_height + 1;
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            let radius = MEDIAN_RADIUS.min(height - 1).min(final_height - height);
            let timestamps = (height - radius..=height + radius).map(|height| read_timestamp(height).unwrap());
            let is_early = compute_median(&Vec::from_iter(timestamps)) < timestamp_ms;
            heights = if is_early { height + 1..heights.end } else { heights.start..height };
        }
        heights.start - 1
    }

    /// So no later release can keep every answer of that one.
    #[test]
    fn c5a38ba_closes_one_period_at_several_heights_under_wrong_clocks() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from((870..=880).contains(&height)) * 600_000);
        let heights =
            (1_000..2_000).map(|final_height| find_c5a38ba_height(final_height, 900 * INTERVAL_MS, &read_timestamp));
        assert_eq!(std::collections::BTreeSet::from_iter(heights), [869, 899].into());
    }

    #[test]
    #[should_panic(expected = "assumption")]
    fn the_upgrade_keeps_a_boundary_that_c5a38ba_has_closed_under_wrong_clocks() {
        let (final_height, timestamp_ms) = (1_000, 900 * INTERVAL_MS);
        let find_heights = |offset_ms: u64| {
            let read_timestamp =
                |height| Ok(height * INTERVAL_MS + u64::from((870..=880).contains(&height)) * offset_ms);
            let boundary = find_boundary(1..=final_height, timestamp_ms, &read_timestamp).unwrap().unwrap();
            let release_height = find_c5a38ba_height(final_height, timestamp_ms, &read_timestamp);
            assert!(boundary.closing_height.is_some() && release_height < final_height);
            (boundary.height, release_height)
        };
        assert_eq!(find_heights(0), (899, 899));
        let (height, release_height) = find_heights(600_000);
        assert_eq!(height, release_height, "assumption: the clocks were correct under c5a38ba");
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
    fn a_node_that_never_held_the_blocks_of_wrong_clocks_closes_no_other_boundary() {
        let read_timestamp = |height| Ok(height * INTERVAL_MS + u64::from((100..300).contains(&height)) * 7_200_000);
        let find = |first_height| find_boundary(first_height..=1_000, 900 * INTERVAL_MS, &read_timestamp).unwrap();
        assert!(find(600).is_none() || find(600) == find(1));
    }

    #[test]
    fn a_boundary_near_the_first_stored_height_is_unknown() {
        assert_eq!(find_boundary(390..=1_000, 460 * INTERVAL_MS, &read_timestamp).unwrap(), None);
    }

    const END_TIME_MS: u64 = 86_400_000;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum ClockFault {
        SlowQuarter,
        FastQuarter,
        SlowHalf,
        ShortMajority,
        DelayingAttacker,
        AdvancingAttacker,
    }

    /// Returns the true time and the timestamp of each block. Four equal miners lead in a random order.
    fn generate_blocks(fault: ClockFault, has_outage: bool, mut seed: u64) -> Vec<(u64, u64)> {
        let mut draw_integer = |limit: u64| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (seed >> 33) % limit
        };
        let offset_ms = [20_000, 300_000, 600_000, 7_200_000][draw_integer(4) as usize];
        let outage_ms = u64::from(has_outage) * [120_000, 600_000, 3_600_000][draw_integer(3) as usize];
        let (fault_time_ms, outage_time_ms) =
            (END_TIME_MS - draw_integer(840_000), END_TIME_MS - draw_integer(1_200_000));
        let generate_block = |time_ms: u64| {
            let (time_ms, miner) = (time_ms + u64::from(time_ms > outage_time_ms) * outage_ms, draw_integer(4));
            let timestamp_ms = match (fault, miner, time_ms.checked_sub(fault_time_ms)) {
                (ClockFault::SlowQuarter, 0, _) | (ClockFault::SlowHalf, 0 | 1, Some(..840_000)) => time_ms - offset_ms,
                (ClockFault::FastQuarter, 0, _) => time_ms + offset_ms,
                (ClockFault::ShortMajority, _, Some(..120_000)) => time_ms + offset_ms + miner / 2 * 60_000,
                (ClockFault::DelayingAttacker, 0, _) => 0,
                (ClockFault::AdvancingAttacker, 0, Some(elapsed_ms)) => time_ms + elapsed_ms % 60_000 * 15,
                _ => time_ms,
            };
            (time_ms, timestamp_ms)
        };
        (END_TIME_MS - 2_400_000..END_TIME_MS + 2_400_000).step_by(2_000).map(generate_block).collect()
    }

    /// Counts the seeds whose closed boundary changes, is over 90 s early, and is over 90 s late or absent.
    fn count_violations(fault: ClockFault, has_outage: bool) -> [u32; 3] {
        let mut counts = [0; 3];
        for seed in 0..20 {
            let blocks = generate_blocks(fault, has_outage, seed);
            let read_timestamp = |height: u64| Ok(blocks[height as usize - 1].1);
            let ranges = (700..=2_400).step_by(50).flat_map(|last_height| [1..=last_height, 123..=last_height]);
            let boundaries = ranges.filter_map(|heights| find_boundary(heights, END_TIME_MS, &read_timestamp).unwrap());
            let heights = boundaries.map(|boundary| boundary.closing_height.map(|_| boundary.height));
            let heights = Vec::from_iter(heights.skip_while(Option::is_none));
            let expected_height = blocks.partition_point(|block| block.0 < END_TIME_MS) as u64;
            let height = heights.last().copied().flatten().unwrap_or(u64::MAX);
            counts[0] += u32::from(heights.iter().any(|height| *height != heights[0]));
            counts[1] += u32::from(height < expected_height - 45);
            counts[2] += u32::from(height > expected_height + 45);
        }
        counts
    }

    #[test]
    fn random_clock_faults_do_not_move_a_boundary() {
        use ClockFault::*;
        for fault in [SlowQuarter, FastQuarter, DelayingAttacker] {
            assert_eq!(count_violations(fault, false), [0; 3], "{fault:?}");
        }
        assert_eq!(count_violations(FastQuarter, true), [0; 3]);
        for has_outage in [false, true] {
            assert_eq!(count_violations(SlowHalf, has_outage)[..2], [0; 2]);
            let [changed_count, _, late_count] = count_violations(ShortMajority, has_outage);
            assert_eq!([changed_count, late_count, count_violations(AdvancingAttacker, has_outage)[0]], [0; 3]);
        }
    }

    #[test]
    fn alternating_future_times_do_not_close_a_period() {
        let get_offset_ms =
            |height: u64| u64::from((820..870).contains(&height)) * (7_200_000 + height / 3 % 2 * 60_000);
        let read_timestamp = |height| Ok(height * INTERVAL_MS + get_offset_ms(height));
        assert_eq!(find_boundary(1..=1_000, 900 * INTERVAL_MS + 1, &read_timestamp).unwrap().unwrap().height, 900);
    }
}

//! Keeps recent work out of the weight window until the chain shows that honest miners were not interrupted while it was
//! mined. See "Signer weight" in `docs/protocol.md`, and `journal/pause-weight.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Parameters, Vote, Work};

use super::{EpochWork, MinedWork, WeightWindow};

/// Votes from an interruption are included at most this many segments before or after the one that reveals it.
const MARGIN_SEGMENT_COUNT: usize = 2;

/// A window of fewer segments is for tests. Its tables count pending work, since little other work would remain.
const MIN_WINDOW_SEGMENT_COUNT: u64 = 8;

/// Returns the heights per segment: the range of late votes, but at least `16Δ`, which leaves time for a certificate.
fn get_segment_length(parameters: &Parameters) -> u64 {
    parameters.late_vote_heights.max((16 * parameters.delay_bound_ms).div_ceil(parameters.block_interval_ms))
}

/// The number of votes whose timestamps lie in one *slot*, which lasts half of a segment's target time.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct SlotCount {
    total: u64,
    /// The votes whose parent's children are in the segment that includes them. They cannot predate that segment.
    internal: u64,
}

/// The votes of one block.
#[derive(Default)]
struct BlockVotes {
    slot_counts: BTreeMap<u64, SlotCount>,
    work_by_epoch: BTreeMap<u64, MinedWork>,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Segment {
    /// One map per block.
    slot_counts: Vec<Arc<BTreeMap<u64, SlotCount>>>,
    work_by_epoch: BTreeMap<u64, EpochWork>,
}

/// The votes on one parent that a block includes.
pub struct ParentVotes<'a> {
    pub parent_height: u64,
    pub vote_work: Work,
    pub votes: Vec<&'a Vote>,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PendingWork {
    /// The last `MARGIN_SEGMENT_COUNT` complete segments, oldest first.
    complete: VecDeque<Segment>,
    current: Segment,
    /// Votes on lower blocks earn no weight.
    min_parent_height: u64,
}

impl PendingWork {
    /// Adds the block at `height`, whose chain includes a certificate for `certified_height`.
    pub fn add_block(
        &mut self,
        parameters: &Parameters,
        window: &mut WeightWindow,
        height: u64,
        certified_height: u64,
        is_stalled: bool,
        groups: &[ParentVotes],
    ) {
        let (segment_length, epoch) = (get_segment_length(parameters), (height - 1) / parameters.epoch_length);
        if is_stalled || height - certified_height > segment_length {
            self.discard_work(parameters, window, height + 1);
        }
        let votes = self.count_votes(parameters, height, groups);
        self.current.slot_counts.push(Arc::new(votes.slot_counts));
        for (epoch, mined) in votes.work_by_epoch {
            self.current.work_by_epoch.entry(epoch).or_default().add_mined_work(&mined);
        }
        if !height.is_multiple_of(segment_length) {
            return;
        }
        if self.complete.back().is_some_and(|previous| has_time_gap(parameters, [previous, &self.current])) {
            self.discard_work(parameters, window, height + MARGIN_SEGMENT_COUNT as u64 * segment_length);
        }
        self.complete.push_back(mem::take(&mut self.current));
        if self.complete.len() > MARGIN_SEGMENT_COUNT {
            self.complete.pop_front().expect("the queue is not empty").add_to_window(window, epoch);
        }
    }

    fn count_votes(&self, parameters: &Parameters, height: u64, groups: &[ParentVotes]) -> BlockVotes {
        let segment_length = get_segment_length(parameters);
        let slot_ms = segment_length * parameters.block_interval_ms / 2;
        let mut result = BlockVotes::default();
        for group in groups {
            let is_internal = group.parent_height / segment_length == (height - 1) / segment_length;
            for vote in &group.votes {
                let count = result.slot_counts.entry(vote.timestamp_ms() / slot_ms).or_default();
                count.total += 1;
                count.internal += u64::from(is_internal);
            }
            if group.parent_height >= self.min_parent_height {
                let mined = result.work_by_epoch.entry(group.parent_height / parameters.epoch_length).or_default();
                group.votes.iter().for_each(|vote| mined.add_vote(vote.miner(), group.vote_work));
            }
        }
        result
    }

    /// The attacker can choose an interruption after it has seen the pending work, so that work counts as lost.
    fn discard_work(&mut self, parameters: &Parameters, window: &mut WeightWindow, min_parent_height: u64) {
        self.min_parent_height = self.min_parent_height.max(min_parent_height);
        for segment in self.complete.iter_mut().chain([&mut self.current]) {
            let work_by_epoch = mem::take(&mut segment.work_by_epoch);
            window.add_lost_work(parameters, work_by_epoch.values().map(|work| work.total_work).sum());
        }
    }

    /// Returns the window of the table that the boundary at `height` commits to. `window` has closed its epoch.
    pub fn build_table_window(&self, parameters: &Parameters, window: &WeightWindow, height: u64) -> WeightWindow {
        let mut window = window.clone();
        let window_length = parameters.epoch_length * parameters.window_epochs;
        if window_length < MIN_WINDOW_SEGMENT_COUNT * get_segment_length(parameters) {
            for segment in self.complete.iter().chain([&self.current]) {
                segment.add_to_window(&mut window, height / parameters.epoch_length);
            }
        }
        window
    }
}

impl Segment {
    fn add_to_window(&self, window: &mut WeightWindow, current_epoch: u64) {
        for (epoch, work) in &self.work_by_epoch {
            if let Some(epoch_work) = window.find_epoch((current_epoch - epoch) as usize) {
                epoch_work.add_work(work.by_miner.iter(), work.total_work, work.largest_vote_work);
            }
        }
    }

    fn sum_slot_counts(&self) -> BTreeMap<u64, SlotCount> {
        let mut sums = BTreeMap::<u64, SlotCount>::new();
        for (slot, count) in self.slot_counts.iter().flat_map(|counts| counts.iter()) {
            let sum = sums.entry(*slot).or_default();
            sum.total += count.total;
            sum.internal += count.internal;
        }
        sums
    }
}

/// Returns the slot of the median internal vote. Withheld votes could be the majority of all votes in a segment.
fn find_median_slot(counts: &BTreeMap<u64, SlotCount>) -> u64 {
    let mut remaining_count = counts.values().map(|count| count.internal).sum::<u64>().div_ceil(2);
    let median = counts.iter().find(|(_, count)| {
        remaining_count = remaining_count.saturating_sub(count.internal);
        remaining_count == 0
    });
    *median.expect("a segment includes a quorum").0
}

/// Returns whether a slot between the medians of two consecutive segments has less than half of its target vote count.
/// False timestamps only add votes to a slot.
fn has_time_gap(parameters: &Parameters, segments: [&Segment; 2]) -> bool {
    // `min_count` is at least 1, so the first empty slot ends the search, whatever the timestamps are.
    let min_count = (get_segment_length(parameters) * u64::from(parameters.votes_per_block)).div_ceil(4);
    let counts = segments.map(Segment::sum_slot_counts);
    (find_median_slot(&counts[0]) + 1..find_median_slot(&counts[1])).any(|slot| {
        counts.iter().filter_map(|counts| counts.get(&slot)).map(|count| count.total).sum::<u64>() < min_count
    })
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn an_empty_slot_is_a_time_gap_if_the_target_is_below_one_vote() {
        let (votes_per_block, late_vote_heights, delay_bound_ms) = (1, 1, 100);
        let parameters =
            Parameters { votes_per_block, late_vote_heights, delay_bound_ms, ..Profile::K51.to_parameters() };
        let segments = [0, 2].map(|slot| {
            let counts = BTreeMap::from([(slot, SlotCount { total: 1, internal: 1 })]);
            Segment { slot_counts: vec![Arc::new(counts)], ..Segment::default() }
        });
        assert!(has_time_gap(&parameters, segments.each_ref()));
    }
}

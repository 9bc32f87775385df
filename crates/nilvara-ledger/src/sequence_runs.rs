//! A set of one sender's (lane, sequence) pairs, stored as runs. A sender usually has one run per active lane.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use smallvec::SmallVec;

/// Covers a sender with one lane at each of three nodes.
const INLINE_RUN_COUNT: usize = 3;

/// The lane and the last sequence of a run.
type RunEnd = (u16, u64);

/// Maximal runs, as their end and their first sequence. A sender can create one run per transaction without paying a
/// fee, so no operation may take linear time.
#[derive(Default)]
pub struct SequenceRuns {
    /// In ascending order, and before `other_runs`, which is empty unless these are [`INLINE_RUN_COUNT`].
    lowest_runs: SmallVec<[(RunEnd, u64); INLINE_RUN_COUNT]>,
    other_runs: BTreeMap<RunEnd, u64>,
}

impl SequenceRuns {
    pub fn list_runs(&self) -> impl Iterator<Item = (u16, RangeInclusive<u64>)> {
        let runs = self.lowest_runs.iter().copied().chain(self.other_runs.iter().map(|(&end, &first)| (end, first)));
        runs.map(|((lane, last), first)| (lane, first..=last))
    }

    pub fn contains_at_or_after(&self, lane: u16, sequence: u64) -> bool {
        self.find_run(lane, sequence).is_some()
    }

    /// Returns whether every one of `sequences` is present in `lane`.
    pub fn contains_range(&self, lane: u16, sequences: Range<u64>) -> bool {
        let run = self.find_run(lane, sequences.start);
        sequences.is_empty() || run.is_some_and(|(first, last)| first <= sequences.start && last >= sequences.end - 1)
    }

    pub fn insert(&mut self, lane: u16, sequence: u64) {
        let (mut first, mut last) = (sequence, sequence);
        while let Some(run) = self.find_run(lane, sequence.saturating_sub(1))
            && run.0 <= sequence.saturating_add(1)
        {
            self.remove_run((lane, run.1));
            (first, last) = (first.min(run.0), last.max(run.1));
        }
        self.insert_run((lane, last), first);
    }

    pub fn remove(&mut self, lane: u16, sequence: u64) {
        let Some((first, last)) = self.find_run(lane, sequence).filter(|run| run.0 <= sequence) else { return };
        self.remove_run((lane, last));
        if first < sequence {
            self.insert_run((lane, sequence - 1), first);
        }
        if sequence < last {
            self.insert_run((lane, last), sequence + 1);
        }
    }

    /// Returns the first and last sequence of the lowest run of `lane` that does not end before `sequence`.
    fn find_run(&self, lane: u16, sequence: u64) -> Option<(u64, u64)> {
        let run = self.lowest_runs.iter().copied().find(|run| run.0 >= (lane, sequence));
        let (end, first) =
            run.or_else(|| self.other_runs.range((lane, sequence)..).next().map(|(&end, &first)| (end, first)))?;
        (end.0 == lane).then_some((first, end.1))
    }

    fn insert_run(&mut self, end: RunEnd, first: u64) {
        let mut run = (end, first);
        for higher in self.lowest_runs.iter_mut().filter(|other| other.0 > end) {
            std::mem::swap(higher, &mut run);
        }
        if self.lowest_runs.len() < INLINE_RUN_COUNT {
            self.lowest_runs.push(run);
        } else {
            self.other_runs.insert(run.0, run.1);
        }
    }

    fn remove_run(&mut self, end: RunEnd) {
        if let Some(index) = self.lowest_runs.iter().position(|run| run.0 == end) {
            self.lowest_runs.remove(index);
            if let Some(run) = self.other_runs.pop_first() {
                self.lowest_runs.push(run);
            }
        } else {
            self.other_runs.remove(&end);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn runs_are_maximal_and_match_a_plain_set() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut runs, mut expected) = (SequenceRuns::default(), BTreeSet::new());
        for _ in 0..10_000 {
            let (lane, sequence) = (rng.random_range(0..3), rng.random_range(0..10_u64).wrapping_sub(4));
            let has_successor = expected.range((lane, sequence)..=(lane, u64::MAX)).next().is_some();
            assert_eq!(runs.contains_at_or_after(lane, sequence), has_successor);
            let range = sequence..sequence.saturating_add(rng.random_range(0..4));
            assert_eq!(
                runs.contains_range(lane, range.clone()),
                range.into_iter().all(|other| expected.contains(&(lane, other)))
            );
            if rng.random() {
                runs.insert(lane, sequence);
                expected.insert((lane, sequence));
            } else {
                runs.remove(lane, sequence);
                expected.remove(&(lane, sequence));
            }
            let pairs = runs.list_runs().flat_map(|(lane, run)| run.map(move |sequence| (lane, sequence)));
            assert!(pairs.eq(expected.iter().copied()));
            let mut neighbors = runs.list_runs().zip(runs.list_runs().skip(1));
            assert!(neighbors.all(|(left, right)| left.0 < right.0 || left.1.end() + 1 < *right.1.start()));
        }
    }
}

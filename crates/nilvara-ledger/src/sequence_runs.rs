//! A set of one sender's (lane, sequence) pairs, stored as runs. A sender usually has one run per active lane.

use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;

#[derive(Clone, Copy)]
struct Run {
    lane: u16,
    first: u64,
    last: u64,
}

/// Maximal runs in ascending order.
#[derive(Default)]
pub struct SequenceRuns(SmallVec<[Run; 1]>);

impl SequenceRuns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_runs(&self) -> impl Iterator<Item = (u16, RangeInclusive<u64>)> {
        self.0.iter().map(|run| (run.lane, run.first..=run.last))
    }

    pub fn contains_at_or_after(&self, lane: u16, sequence: u64) -> bool {
        self.get_run(self.find_index(lane, sequence), lane).is_some()
    }

    /// Returns whether every one of `sequences` is present in `lane`.
    pub fn contains_range(&self, lane: u16, sequences: Range<u64>) -> bool {
        let run = self.get_run(self.find_index(lane, sequences.start), lane);
        sequences.is_empty() || run.is_some_and(|run| run.first <= sequences.start && run.last >= sequences.end - 1)
    }

    pub fn insert(&mut self, lane: u16, sequence: u64) {
        let index = self.find_index(lane, sequence);
        let next = self.get_run(index, lane).filter(|run| run.first <= sequence.saturating_add(1));
        let previous = index.checked_sub(1).and_then(|index| self.get_run(index, lane));
        match (previous.filter(|run| run.last + 1 == sequence), next) {
            (Some(_), Some(_)) => self.0[index - 1].last = self.0.remove(index).last,
            (Some(_), None) => self.0[index - 1].last = sequence,
            (None, Some(run)) => self.0[index].first = run.first.min(sequence),
            (None, None) => self.0.insert(index, Run { lane, first: sequence, last: sequence }),
        }
    }

    pub fn remove(&mut self, lane: u16, sequence: u64) {
        let index = self.find_index(lane, sequence);
        let Some(run) = self.get_run(index, lane).filter(|run| run.first <= sequence) else { return };
        match (run.first < sequence, sequence < run.last) {
            (true, true) => {
                self.0[index].last = sequence - 1;
                self.0.insert(index + 1, Run { first: sequence + 1, ..run });
            }
            (true, false) => self.0[index].last -= 1,
            (false, true) => self.0[index].first += 1,
            (false, false) => {
                self.0.remove(index);
            }
        }
    }

    /// Returns the index of the first run that does not end before (`lane`, `sequence`).
    fn find_index(&self, lane: u16, sequence: u64) -> usize {
        self.0.partition_point(|run| (run.lane, run.last) < (lane, sequence))
    }

    fn get_run(&self, index: usize, lane: u16) -> Option<Run> {
        self.0.get(index).copied().filter(|run| run.lane == lane)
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
            assert!(runs.0.windows(2).all(|pair| pair[0].lane < pair[1].lane || pair[0].last + 1 < pair[1].first));
        }
    }
}

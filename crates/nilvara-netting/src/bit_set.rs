//! A set of small integers that finds the neighbors of a value quickly, however sparse it is.

/// Level 0 has a bit for each value, and each further level a bit for each non-zero word of the level below.
pub(crate) struct BitSet(Vec<Vec<u64>>);

impl BitSet {
    /// Holds values up to `max_value`.
    pub fn new(max_value: usize) -> Self {
        let last_indexes = std::iter::successors(Some(max_value / 64), |&index| (index > 0).then_some(index / 64));
        Self(last_indexes.map(|last_index| vec![0; last_index + 1]).collect())
    }

    pub fn set_membership(&mut self, mut value: usize, is_member: bool) {
        for words in &mut self.0 {
            let (word, bit) = (&mut words[value / 64], 1 << (value % 64));
            *word = if is_member { *word | bit } else { *word & !bit };
            if *word & !bit != 0 {
                break;
            }
            value /= 64;
        }
    }

    /// Yields the members from `start` on, in ascending order.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.find_next(0, start), |value| self.find_next(0, value + 1))
    }

    /// Yields the members below `end`, in descending order.
    pub fn iter_below(&self, end: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.find_previous(0, end), |&value| self.find_previous(0, value))
    }

    fn find_next(&self, level: usize, start: usize) -> Option<usize> {
        let words = self.0.get(level)?;
        match words.get(start / 64)? >> (start % 64) {
            0 => self
                .find_next(level + 1, start / 64 + 1)
                .map(|index| 64 * index + words[index].trailing_zeros() as usize),
            bits => Some(start + bits.trailing_zeros() as usize),
        }
    }

    fn find_previous(&self, level: usize, end: usize) -> Option<usize> {
        let (words, last) = (self.0.get(level)?, end.checked_sub(1)?);
        match words[last / 64] << (63 - last % 64) {
            0 => self.find_previous(level + 1, last / 64).map(|index| 64 * index + words[index].ilog2() as usize),
            bits => Some(last - bits.leading_zeros() as usize),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn neighbors_equal_those_of_a_btree_set() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for max_value in [0, 63, 64, 4_095, 4_096, 300_000] {
            let (mut set, mut expected) = (BitSet::new(max_value), BTreeSet::new());
            for _ in 0..2_000 {
                let value = rng.random_range(0..=max_value);
                let removed = expected.extract_if(value.., |_| rng.random_bool(0.1)).next();
                expected.extend(removed.is_none().then_some(value));
                set.set_membership(removed.unwrap_or(value), removed.is_none());
                let start = rng.random_range(0..=max_value);
                assert!(set.iter_from(start).take(3).eq(expected.range(start..).copied().take(3)));
                assert!(set.iter_below(start).take(3).eq(expected.range(..start).rev().copied().take(3)));
            }
        }
    }
}

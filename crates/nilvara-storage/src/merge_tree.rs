//! Merges sorted sequences of 128-bit keys.
//!
//! The indexes' keys are hashes, so a binary heap mispredicts about every second branch. This tournament tree has none that depends
//! on their order.

use std::hint::select_unpredictable;

/// The key of a sequence that has ended. A tie decides between it and an equal real key.
pub const END_KEY: u128 = u128::MAX;

/// Holds the next key of each sequence.
pub struct MergeTree {
    /// By sequence index.
    keys: Vec<u128>,
    /// Entry 0 has the winning sequence, and entry `n` the loser between the nodes `2n` and `2n + 1`. Sequence `i` is node
    /// `keys.len() + i`.
    losers: Vec<usize>,
}

impl MergeTree {
    /// `wins_tie` returns whether the first of two sequences with equal keys precedes the second.
    pub fn new(mut keys: Vec<u128>, wins_tie: impl Fn(usize, usize) -> bool) -> Self {
        keys.resize(keys.len().max(1), END_KEY);
        let sequence_count = keys.len();
        let mut tree = Self { keys, losers: vec![0; sequence_count] };
        let mut winners = Vec::from_iter((0..sequence_count).chain(0..sequence_count));
        for node in (1..sequence_count).rev() {
            (winners[node], tree.losers[node]) = tree.order_pair(winners[2 * node], winners[2 * node + 1], &wins_tie);
        }
        tree.losers[0] = winners[1];
        tree
    }

    /// Returns the index of the sequence with the lowest key. That is 0 if there is no sequence.
    pub fn get_first_index(&self) -> usize {
        self.losers[0]
    }

    /// Gives the sequence of [`Self::get_first_index`] its next key.
    #[inline]
    pub fn replace_first_key(&mut self, key: u128, wins_tie: impl Fn(usize, usize) -> bool) {
        let mut winner = self.losers[0];
        self.keys[winner] = key;
        let mut node = (self.keys.len() + winner) / 2;
        while node > 0 {
            (winner, self.losers[node]) = self.order_pair(winner, self.losers[node], &wins_tie);
            node /= 2;
        }
        self.losers[0] = winner;
    }

    #[inline]
    fn order_pair(&self, left: usize, right: usize, wins_tie: impl Fn(usize, usize) -> bool) -> (usize, usize) {
        let (left_key, right_key) = (self.keys[left], self.keys[right]);
        let is_ordered = if left_key == right_key { wins_tie(left, right) } else { left_key < right_key };
        (select_unpredictable(is_ordered, left, right), select_unpredictable(is_ordered, right, left))
    }
}

/// Yields the keys of the ascending `sequences` in ascending order. No key may be [`END_KEY`].
pub fn merge_keys(mut sequences: Vec<impl Iterator<Item = u128>>) -> impl Iterator<Item = u128> {
    let first_keys = sequences.iter_mut().map(|sequence| sequence.next().unwrap_or(END_KEY));
    let mut tree = MergeTree::new(first_keys.collect(), |_, _| true);
    std::iter::from_fn(move || {
        let index = tree.get_first_index();
        let key = Some(tree.keys[index]).filter(|&key| key != END_KEY)?;
        tree.replace_first_key(sequences[index].next().unwrap_or(END_KEY), |_, _| true);
        Some(key)
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn any_number_of_sequences_merges_like_a_sort() {
        let mut random = StdRng::seed_from_u64(0);
        for sequence_count in 0..40 {
            let mut generate_keys = |_| {
                let key_count = random.random_range(0..20);
                (0..key_count).map(|_| random.random_range(0..100_u128) << random.random_range(0..120)).sorted()
            };
            let sequences = Vec::from_iter((0..sequence_count).map(&mut generate_keys));
            let expected = sequences.iter().cloned().flatten().sorted().collect_vec();
            assert_eq!(merge_keys(sequences).collect_vec(), expected);
        }
    }
}

//! A queue that grows without moving its values. Doubling a `VecDeque` of cached transactions would pause the thread in a burst.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
};

const CHUNK_LENGTH: usize = 512;

pub struct ChunkedQueue<T> {
    /// All but the last have had [`CHUNK_LENGTH`] values.
    chunks: VecDeque<VecDeque<T>>,
    /// The values that have left the first chunk.
    removed_count: usize,
    length: usize,
}

impl<T> ChunkedQueue<T> {
    pub fn new() -> Self {
        Self { chunks: VecDeque::new(), removed_count: 0, length: 0 }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns the index of the chunk, and the index within it.
    fn locate_index(&self, index: usize) -> (usize, usize) {
        let offset = index + self.removed_count;
        (offset / CHUNK_LENGTH, if offset < CHUNK_LENGTH { index } else { offset % CHUNK_LENGTH })
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.length).then(|| &self[index])
    }

    pub fn push_back(&mut self, value: T) {
        let (chunk_index, _) = self.locate_index(self.length);
        if chunk_index == self.chunks.len() {
            self.chunks.push_back(VecDeque::with_capacity(CHUNK_LENGTH));
        }
        self.chunks[chunk_index].push_back(value);
        self.length += 1;
    }

    pub fn pop_front_if(&mut self, predicate: impl FnOnce(&mut T) -> bool) -> Option<T> {
        let value = self.chunks.front_mut()?.pop_front_if(predicate)?;
        (self.length, self.removed_count) = (self.length - 1, (self.removed_count + 1) % CHUNK_LENGTH);
        if self.removed_count == 0 {
            self.chunks.pop_front();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.chunks.iter().flatten()
    }

    /// Iterates from the last value down to `first_index`.
    pub fn iter_mut_reversed(&mut self, first_index: usize) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flatten().rev().take(self.length.saturating_sub(first_index))
    }
}

impl<T> Index<usize> for ChunkedQueue<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        let (chunk_index, index) = self.locate_index(index);
        &self.chunks[chunk_index][index]
    }
}

impl<T> IndexMut<usize> for ChunkedQueue<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let (chunk_index, index) = self.locate_index(index);
        &mut self.chunks[chunk_index][index]
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn behaves_like_a_standard_queue() {
        let (mut queue, mut expected, mut rng) = (ChunkedQueue::new(), VecDeque::new(), StdRng::seed_from_u64(1));
        for value in 0..20_000 {
            if rng.random_bool(if value / 2500 % 2 == 0 { 0.75 } else { 0.2 }) {
                queue.push_back(value);
                expected.push_back(value);
            } else {
                assert_eq!(queue.pop_front_if(|_| true), expected.pop_front());
            }
            let index = rng.random_range(0..=expected.len());
            assert_eq!((queue.len(), queue.get(index)), (expected.len(), expected.get(index)));
            assert!(value % 100 > 0 || queue.iter_mut_reversed(index).eq(expected.range_mut(index..).rev()));
        }
    }
}

//! A vector in segments of a fixed length, whose growth copies at most one segment.

use std::ops::{Index, IndexMut, Range};

/// A multiple of the rows of a snapshot chunk, so that a chunk is one slice.
const SEGMENT_LENGTH: usize = 1 << 17;

pub struct Rows<T> {
    /// Truncation leaves empty segments at the end, for reuse.
    segments: Vec<Vec<T>>,
    length: usize,
}

impl<T> Default for Rows<T> {
    fn default() -> Self {
        Self { segments: vec![Vec::new()], length: 0 }
    }
}

impl<T> Rows<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns the index of the new row.
    pub fn push(&mut self, row: T) -> u32 {
        if self.length == self.segments.len() * SEGMENT_LENGTH {
            self.segments.push(Vec::with_capacity(SEGMENT_LENGTH));
        }
        self.segments[self.length / SEGMENT_LENGTH].push(row);
        self.length += 1;
        u32::try_from(self.length).expect("a table has fewer than 2^32 rows") - 1
    }

    pub fn pop(&mut self) -> Option<T> {
        self.length = self.length.checked_sub(1)?;
        self.segments[self.length / SEGMENT_LENGTH].pop()
    }

    pub fn iter_from(&self, first_index: usize) -> impl Iterator<Item = &T> {
        (first_index..self.length).map(|index| &self[index as u32])
    }

    /// `range` must lie within one segment.
    pub fn get_slice(&self, range: Range<usize>) -> &[T] {
        &self.segments[range.start / SEGMENT_LENGTH][range.start % SEGMENT_LENGTH..][..range.len()]
    }
}

impl<T> Index<u32> for Rows<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}

impl<T> IndexMut<u32> for Rows<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_grow_and_shrink_across_segments() {
        let mut rows = Rows::default();
        for length in [2 * SEGMENT_LENGTH + 1, SEGMENT_LENGTH - 1, 2 * SEGMENT_LENGTH, 0, SEGMENT_LENGTH + 3] {
            (length..rows.len()).rev().for_each(|index| assert_eq!(rows.pop(), Some(index)));
            (rows.len()..length).for_each(|index| assert_eq!(rows.push(index) as usize, index));
            assert!(rows.iter_from(0).copied().eq(0..length));
        }
        assert_eq!(rows.get_slice(SEGMENT_LENGTH + 1..rows.len()), [SEGMENT_LENGTH + 1, SEGMENT_LENGTH + 2]);
    }
}

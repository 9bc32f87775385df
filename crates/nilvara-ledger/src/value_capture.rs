//! The final cell values of one height, which another thread reads chunk by chunk while the ledger advances.
//!
//! A capture copies nothing at first. It logs the differences of later final blocks, and subtracts them on reading.

use std::mem;

use crate::{
    snapshot::CELLS_PER_CHUNK,
    tables::{CellIndex, Tables},
};

/// A longer log would take as much memory as the values of its chunk.
const MAX_LOG_LENGTH: usize = CELLS_PER_CHUNK / 4;

enum Chunk {
    /// The (offset in the chunk, difference) of each change since the capture.
    Log(Vec<(usize, u64)>),
    Values(Vec<u64>),
}

pub struct ValueCapture {
    cell_count: usize,
    chunks: Vec<Chunk>,
}

impl ValueCapture {
    pub fn new(cell_count: usize) -> Self {
        Self { cell_count, chunks: (0..cell_count.div_ceil(CELLS_PER_CHUNK)).map(|_| Chunk::Log(Vec::new())).collect() }
    }

    /// Must be called under the write lock that adds `differences` to the final values.
    pub fn record_differences(&mut self, differences: &[(CellIndex, u64)]) {
        for &(cell, difference) in differences.iter().filter(|entry| (entry.0 as usize) < self.cell_count) {
            if let Chunk::Log(log) = &mut self.chunks[cell as usize / CELLS_PER_CHUNK] {
                log.push((cell as usize % CELLS_PER_CHUNK, difference));
            }
        }
    }

    /// Bounds the memory of the logs.
    pub fn resolve_long_logs(&mut self, tables: &Tables) {
        (0..self.chunks.len()).for_each(|index| self.resolve_log(tables, index, MAX_LOG_LENGTH));
    }

    /// Makes the capture independent of `tables`.
    pub fn resolve_all_logs(&mut self, tables: &Tables) {
        (0..self.chunks.len()).for_each(|index| self.resolve_log(tables, index, 0));
    }

    /// Returns the captured values of a chunk, and releases it.
    pub fn take_values(&mut self, tables: &Tables, chunk_index: usize) -> Vec<u64> {
        match mem::replace(&mut self.chunks[chunk_index], Chunk::Values(Vec::new())) {
            Chunk::Values(values) => values,
            Chunk::Log(log) => {
                let first_cell = chunk_index * CELLS_PER_CHUNK;
                let cells = tables.cells.get_slice(first_cell..self.cell_count.min(first_cell + CELLS_PER_CHUNK));
                let mut values: Vec<_> = cells.iter().map(|cell| cell.final_value).collect();
                for (offset, difference) in log {
                    values[offset] = values[offset].wrapping_sub(difference);
                }
                values
            }
        }
    }

    fn resolve_log(&mut self, tables: &Tables, chunk_index: usize, min_length: usize) {
        if matches!(&self.chunks[chunk_index], Chunk::Log(log) if log.len() >= min_length) {
            self.chunks[chunk_index] = Chunk::Values(self.take_values(tables, chunk_index));
        }
    }
}

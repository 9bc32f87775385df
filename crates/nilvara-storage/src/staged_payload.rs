//! Payloads that the log stores while the ledger executes them, so that a signature waits only for the rest of the block.
//!
//! A [`RecordKind::Payload`] has the signed transactions of a payload. It means nothing until the record of a block in the same
//! segment refers to it, and compaction drops it. See `journal/staged-payloads.md`.

use std::sync::Arc;

use borsh::BorshSerialize;
use nilvara_types::{Payload, Transaction, split_payload};

use crate::{
    Result,
    record::{Extent, PAGE_BYTES, RecordKind},
    segment::SegmentWriter,
};

/// A shorter payload is written in less time than the additional fsync takes.
const MIN_STAGED_BYTES: u64 = 128 << 10;
const MAX_STAGED_COUNT: usize = 2;
/// A payload is forgotten if its block has not followed while the stored height has grown by this much.
const LIFETIME_HEIGHTS: u64 = 8;
/// Stays in the processor's cache.
const ENCODING_BUFFER_BYTES: usize = 64 << 10;

pub struct StagedPayload {
    payload: Payload,
    /// The encoded length of each transaction in the record. They are the first of `payload`.
    pub lengths: Vec<u32>,
    pub extent: Extent,
    expiry_height: u64,
}

impl StagedPayload {
    fn is_prefix_of(&self, payload: &Payload) -> bool {
        // Equal addresses save two cache misses.
        let is_equal = |(left, right): (&Transaction, &Transaction)| {
            std::ptr::addr_eq(left.borrow_allocation(), right.borrow_allocation()) || left == right
        };
        let get_prefix = |payload| Vec::as_slice(payload).get(..self.lengths.len());
        Arc::ptr_eq(&self.payload, payload)
            || get_prefix(payload).is_some_and(|prefix| prefix.iter().zip(self.payload.iter()).all(is_equal))
    }
}

/// The payloads of the open segment that no block refers to.
#[derive(Default)]
pub struct StagedPayloads {
    /// Oldest first.
    entries: Vec<StagedPayload>,
    /// Includes the forgotten ones.
    unused_bytes: u64,
}

impl StagedPayloads {
    /// Returns the encoded lengths of the transactions to stage, or `None` if `payload` should wait for its block. That is also
    /// so once half of a segment of `segment_length` bytes is unused, because a leader can send payloads that no node signs.
    pub fn measure_payload(&self, payload: &Payload, segment_length: u64) -> Option<Vec<u32>> {
        if self.unused_bytes > segment_length / 2 || self.entries.iter().any(|entry| entry.is_prefix_of(payload)) {
            return None;
        }
        let transactions = split_payload(payload).0.iter();
        let lengths = Vec::from_iter(transactions.map(|transaction| transaction.encoded_length() as u32));
        (sum_lengths(&lengths) >= MIN_STAGED_BYTES).then_some(lengths)
    }

    /// `lengths` is the result of [`Self::measure_payload`].
    pub fn append_payload(
        &mut self,
        segment: &mut SegmentWriter,
        payload: Payload,
        lengths: Vec<u32>,
        stored_height: u64,
    ) -> Result<()> {
        let writer = segment.get_record_writer();
        let extent = writer.append_header(RecordKind::Payload, sum_lengths(&lengths))?;
        let mut buffer = Vec::with_capacity(2 * ENCODING_BUFFER_BYTES);
        for transaction in &payload[..lengths.len()] {
            transaction.serialize(&mut buffer).expect("encoding into memory cannot fail");
            if buffer.len() >= ENCODING_BUFFER_BYTES {
                writer.append_pages(buffer.drain(..buffer.len() / PAGE_BYTES * PAGE_BYTES).as_slice())?;
            }
        }
        writer.append_pages(&buffer)?;
        assert_eq!(writer.get_end_offset(), extent.get_end_offset(), "a transaction has its encoded_length");
        self.unused_bytes += extent.length;
        if self.entries.len() == MAX_STAGED_COUNT {
            self.entries.remove(0);
        }
        self.entries.push(StagedPayload { payload, lengths, extent, expiry_height: stored_height + LIFETIME_HEIGHTS });
        Ok(())
    }

    /// Removes and returns the entry with the first transactions of `payload`.
    pub fn take_prefix(&mut self, payload: &Payload) -> Option<StagedPayload> {
        let entry = self.entries.remove(self.entries.iter().rposition(|entry| entry.is_prefix_of(payload))?);
        self.unused_bytes -= entry.extent.length;
        Some(entry)
    }

    pub fn remove_expired(&mut self, stored_height: u64) {
        self.entries.retain(|entry| entry.expiry_height > stored_height);
    }

    /// Returns the offset at which the newest payload ends.
    pub fn get_end_offset(&self) -> Option<u64> {
        self.entries.last().map(|entry| entry.extent.get_end_offset())
    }
}

fn sum_lengths(lengths: &[u32]) -> u64 {
    lengths.iter().copied().map(u64::from).sum()
}

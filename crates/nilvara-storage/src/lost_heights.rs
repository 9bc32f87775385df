//! The heights of the log segments that start-up has found missing, truncated or unreadable. They are requested until
//! they are readable.

use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    time::{Duration, Instant},
};

use itertools::Itertools;
use rangemap::RangeSet;

use crate::{StorageError, StoreReader, segment::check_segment_length};

/// The requests for a gap between two passes over the lost ranges, which no peer may hold.
const GAP_REQUEST_COUNT: usize = 8;
const REREAD_INTERVAL: Duration = Duration::from_secs(10);
const MIN_WARNING_ATTEMPT_COUNT: u64 = 16;

#[derive(Clone)]
pub enum RepairRequest {
    /// `heights` lie within one segment of the fetched tier.
    Lost {
        heights: RangeInclusive<u64>,
        attempt_count: u64,
    },
    Gap,
}

impl StoreReader {
    pub(crate) fn enqueue_lost_heights(&self) {
        let (history, mut queue) = (&self.history, VecDeque::new());
        let segments = history.view.read().segments.clone();
        for (segment, next_segment) in segments.into_iter().tuple_windows() {
            let files = &history.log_files;
            let result = files
                .open_segment(segment)
                .and_then(|reader| check_segment_length(&reader.file))
                .and_then(|()| files.read_entry(segment, segment.first_height));
            files.close_segment(segment);
            if result.is_ok() {
                continue;
            }
            // A later segment can finalize the last blocks that this one stores.
            let heights = (segment.first_height..).take_while(|height| match history.find_log_entry(*height) {
                Ok(entry) => entry.is_some_and(|entry| entry.block.location.segment.number <= segment.number),
                Err(_) => *height < next_segment.first_height,
            });
            queue.extend(self.list_repair_requests(heights));
        }
        queue.extend(std::iter::repeat_n(RepairRequest::Gap, GAP_REQUEST_COUNT));
        *self.repair_queue.lock() = queue;
    }

    fn list_repair_requests(&self, heights: impl Iterator<Item = u64>) -> Vec<RepairRequest> {
        let chunks = heights.chunk_by(|height| self.compute_segment_heights(*height));
        let create_request = |(_, mut chunk): (_, itertools::Group<_, _, _>)| {
            let first_height = chunk.next().expect("a chunk is not empty");
            RepairRequest::Lost { heights: first_height..=chunk.last().unwrap_or(first_height), attempt_count: 0 }
        };
        chunks.into_iter().map(create_request).collect()
    }

    pub(crate) fn enqueue_damaged_pack(&self, heights: Range<u64>) {
        let requests = self.list_repair_requests(heights);
        self.repair_queue.lock().extend(requests);
    }

    /// Returns the lost ranges from `min_height` on, oldest first, and `gap_heights`, even if that is `None`, in
    /// round-robin order.
    pub(crate) fn rotate_repair_queue(
        &self,
        min_height: u64,
        gap_heights: Option<RangeInclusive<u64>>,
    ) -> Option<RangeInclusive<u64>> {
        let mut queue = self.repair_queue.lock();
        (0..queue.len()).find_map(|_| {
            let RepairRequest::Lost { heights, attempt_count } = queue.pop_front()? else {
                queue.push_back(RepairRequest::Gap);
                return Some(gap_heights.clone());
            };
            let height = heights.clone().find(|height| *height >= min_height && self.is_block_lost(*height))?;
            if attempt_count >= MIN_WARNING_ATTEMPT_COUNT && attempt_count.is_power_of_two() {
                tracing::warn!(
                    ?heights,
                    attempt_count,
                    "no peer has replaced these blocks; restore their log segment or archive"
                );
            }
            queue.push_back(RepairRequest::Lost { heights, attempt_count: attempt_count + 1 });
            Some(Some(height..=*self.compute_segment_heights(height).end()))
        })?
    }

    /// Forgets the damage of blocks that are readable again. The first failed read requests another repair, and ends the call.
    pub(crate) fn reread_damaged_blocks(&self) {
        let unrepaired_heights = &self.history.unrepaired_heights;
        let select_height = || {
            let mut heights = unrepaired_heights.lock();
            let (height, time) = heights.iter_mut().min_by_key(|(_, time)| **time)?;
            (time.elapsed() >= REREAD_INTERVAL).then(|| *time = Instant::now()).map(|()| *height)
        };
        while let Some(height) = select_height() {
            match self.history.read_executed_block(height).and_then(|_| self.read_finality_proof(height)) {
                Err(error) if !matches!(error, StorageError::Archived) => {
                    return tracing::warn!(height, %error, "no peer has replaced this block; restore its file and restart");
                }
                _ => drop(unrepaired_heights.lock().remove(&height)),
            }
        }
    }

    /// Returns the heights of lost or damaged blocks that have no replacement yet, and those of a missing archive.
    fn list_lost_heights(&self) -> RangeSet<u64> {
        let get_heights = |request: &RepairRequest| match request {
            RepairRequest::Lost { heights, .. } => Some(*heights.start()..heights.end() + 1),
            RepairRequest::Gap => None,
        };
        let mut ranges = Vec::from_iter(self.repair_queue.lock().iter().filter_map(get_heights));
        let archive_end = if self.is_archive_missing() { self.get_first_local_height() } else { 0 };
        let damaged_heights = Vec::from_iter(self.history.unrepaired_heights.lock().keys().copied());
        let view = self.history.view.read();
        ranges.retain(|heights| !view.has_unlogged_copy(heights.end - 1));
        let has_pack =
            |height: &u64| view.packed_heights.contains(height) && !view.damaged_pack_heights.contains(height);
        ranges.extend(damaged_heights.into_iter().filter(|height| !has_pack(height)).map(|height| height..height + 1));
        // Nothing repairs the packs of an earlier run.
        ranges.extend(view.damaged_pack_heights.iter().filter(|_| !view.has_archive).cloned());
        ranges.into_iter().chain((archive_end > 0).then_some(0..archive_end)).collect()
    }

    /// Like [`Self::get_first_contiguous_height`], and above the blocks that are known to be lost. Reads no file.
    pub fn get_first_intact_height(&self) -> u64 {
        self.get_first_contiguous_height().max(self.list_lost_heights().last().map_or(0, |heights| heights.end))
    }

    pub(crate) fn list_intact_heights(&self) -> RangeSet<u64> {
        let mut heights = self.list_held_heights();
        self.list_lost_heights().into_iter().for_each(|lost| heights.remove(lost));
        heights
    }

    pub(crate) fn is_repair_queued(&self, height: u64) -> bool {
        let has_height =
            |request: &_| matches!(request, RepairRequest::Lost { heights, .. } if heights.contains(&height));
        self.repair_queue.lock().iter().any(has_height) && self.is_block_lost(height)
    }

    /// Returns whether a log segment of `height` cannot be opened or ends before its records, or its pack is damaged, and no other
    /// tier has the block. Requests no repair.
    pub fn is_block_lost(&self, height: u64) -> bool {
        let history = &self.history;
        let view = history.view.read();
        let is_pack_damaged = view.damaged_pack_heights.contains(&height);
        let has_copy = view.has_unlogged_copy(height);
        drop(view);
        let open_segments = || {
            let mut locations = history
                .find_log_entry(height)?
                .into_iter()
                .flat_map(|entry| [entry.block.location, entry.finalization]);
            locations.try_for_each(|location| {
                let result = history.log_files.open_segment(location.segment)?.check_record_end(location.extent);
                // The operator may replace the file.
                result.inspect_err(|_| history.log_files.close_segment(location.segment))
            })
        };
        !has_copy && (open_segments().is_err() || is_pack_damaged && !history.has_logged_payload(height))
    }
}

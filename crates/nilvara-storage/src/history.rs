//! The committed part of the log and the fetched tier, addressed by height.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use nilvara_types::{BlockRisk, ExecutedBlock};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use crate::{
    Lookup, Result,
    fetched::SEGMENT_HEIGHT_COUNT,
    record::RecordFile,
    segment::SegmentId,
    segment_files::{HeightEntry, SegmentFiles},
};

const MAX_DAMAGED_HEIGHTS: usize = 1_024;

#[derive(Default)]
pub struct HistoryView {
    /// The log segments whose heights are readable. The last one is active.
    pub segments: Vec<SegmentId>,
    /// The heights of the active segment. Every other segment has a heights file.
    pub active_entries: Vec<HeightEntry>,
    /// The fetched segments by their first height. The `number` of each is its last height.
    pub fetched_segments: BTreeMap<u64, SegmentId>,
    /// The fetched segment that the index does not cover yet.
    pub unindexed_segment: Option<SegmentId>,
    /// Whether old blocks go to an archive. Fetched segments below the log then stay until it has them.
    pub has_archive: bool,
    /// The heights in the archive's catalog, and those of them whose packs await a repair.
    pub packed_heights: RangeSet<u64>,
    pub damaged_pack_heights: RangeSet<u64>,
    /// From this height on, every block is held with its payload and indexed, in any tier.
    pub first_contiguous_height: u64,
    /// From this height on, the log itself has every block.
    pub first_recent_height: u64,
    /// This process has pruned the lower heights for space, so it does not fetch them again.
    pub min_fetched_height: u64,
    /// The first of `segments`, if it only stands for lost ones. It has no files and no heights.
    pub placeholder_segment: Option<SegmentId>,
}

impl HistoryView {
    fn get_active_segment(&self) -> SegmentId {
        *self.segments.last().expect("the active segment is never pruned")
    }

    pub fn get_stored_height(&self) -> u64 {
        self.get_active_segment().first_height + self.active_entries.len() as u64 - 1
    }

    pub fn get_first_height(&self) -> u64 {
        self.segments[0].first_height
    }

    /// Returns the lowest height that any tier may hold.
    pub fn get_min_height(&self) -> u64 {
        if self.has_archive { 1 } else { self.get_first_height() }
    }

    pub fn list_intact_packed_heights(&self) -> RangeSet<u64> {
        let mut heights = self.packed_heights.clone();
        self.damaged_pack_heights.iter().for_each(|damaged| heights.remove(damaged.clone()));
        heights
    }

    /// Returns the start of the packs or of the indexed fetched segment that contain `height`.
    fn find_unlogged_start(&self, height: u64) -> Option<u64> {
        let mut segments =
            self.list_fetched_segments(height).filter(|segment| Some(*segment) != self.unindexed_segment);
        let fetched_start = segments.next().map(|segment| segment.first_height.max(self.get_min_height()));
        self.packed_heights.get(&height).map(|heights| heights.start).or(fetched_start).filter(|start| *start <= height)
    }

    /// Records that the log, or the fetched tier, has deleted its blocks below `height`.
    pub fn raise_contiguous_height(&mut self, height: u64) {
        self.first_contiguous_height = self.first_contiguous_height.max(height);
        while (self.has_archive || !self.packed_heights.is_empty())
            && let Some(start) = self.find_unlogged_start(self.first_contiguous_height - 1)
        {
            self.first_contiguous_height = start;
        }
    }

    /// Returns the number of log segments that start at or below `height`.
    pub fn count_segments_through(&self, height: u64) -> usize {
        self.segments.partition_point(|segment| segment.first_height <= height)
    }

    pub fn find_log_segment(&self, height: u64) -> Option<SegmentId> {
        self.segments[..self.count_segments_through(height)].last().copied()
    }

    /// Returns the height after the last segment, of the log or the fetched tier, that lies below `height`.
    pub fn find_pruning_end(&self, height: u64) -> u64 {
        let mut fetched_ends = self.fetched_segments.range(..height).rev().map(|(_, segment)| segment.number + 1);
        let fetched_end = fetched_ends.find(|end| *end <= height);
        fetched_end.max(self.find_log_segment(height).map(|segment| segment.first_height)).unwrap_or(0)
    }

    /// Returns the fetched segments that contain `height`. They overlap after a repair, and any of them may be the intact one.
    fn list_fetched_segments(&self, height: u64) -> impl Iterator<Item = SegmentId> {
        let candidates = self.fetched_segments.range(height.saturating_sub(SEGMENT_HEIGHT_COUNT)..=height);
        candidates.rev().map(|(_, segment)| *segment).filter(move |segment| height <= segment.number)
    }

    /// Returns whether the fetched tier, or a pack that is not known to be damaged, has the block at `height`.
    pub fn has_unlogged_copy(&self, height: u64) -> bool {
        self.find_fetched_segment(height).is_some()
            || self.packed_heights.contains(&height) && !self.damaged_pack_heights.contains(&height)
    }

    pub fn find_fetched_segment(&self, height: u64) -> Option<SegmentId> {
        self.list_fetched_segments(height).next()
    }
}

pub struct History {
    pub log_files: SegmentFiles,
    pub fetched_files: SegmentFiles,
    pub view: RwLock<HistoryView>,
    /// Heights at which a read has found damage.
    pub damaged_heights: Mutex<BTreeSet<u64>>,
    /// Those that are not known to be intact again, each with the time of its last failed read.
    pub unrepaired_heights: Mutex<BTreeMap<u64, Instant>>,
    /// See [`StoreReader::set_pruning_limit`](crate::StoreReader::set_pruning_limit).
    pub pruning_limit: RwLock<Option<u64>>,
    pub state_working_bytes: RwLock<u64>,
}

impl History {
    /// Like [`Self::read_entry`], with the current record and the file of the entry's block.
    pub fn read_height<T>(
        &self,
        height: u64,
        read: impl Fn(HeightEntry, &RecordFile) -> Result<Option<T>>,
    ) -> Result<Lookup<T>> {
        self.read_entry(height, |entry, files| {
            let (block, reader) = files.open_block(entry.block)?;
            read(HeightEntry { block, ..entry }, &reader.file)
        })
    }

    /// Calls `read` with the entry of `height` and the files that it refers to: from the log, and if that yields nothing, from
    /// the fetched tier. `read` returns `None` for data not held.
    pub fn read_entry<T>(
        &self,
        height: u64,
        read: impl Fn(HeightEntry, &SegmentFiles) -> Result<Option<T>>,
    ) -> Result<Lookup<T>> {
        if height > self.view.read().get_stored_height() {
            return Ok(Lookup::NotFinal);
        }
        let read_entry = |files: &SegmentFiles, entry: Result<Option<HeightEntry>>| match entry? {
            Some(entry) => read(entry, files),
            None => Ok(None),
        };
        let fetched_segments = Vec::from_iter(self.view.read().list_fetched_segments(height));
        let mut result = read_entry(&self.log_files, self.find_log_entry(height));
        let mut is_pruned = height < self.view.read().get_first_height();
        if !matches!(result, Ok(Some(_))) {
            for segment in fetched_segments {
                result = read_entry(&self.fetched_files, self.fetched_files.read_entry(segment, height));
                is_pruned = self.view.read().find_fetched_segment(height).is_none();
                if result.is_ok() {
                    break;
                }
            }
        }
        match result {
            // Pruning removed a file during the read.
            Err(_) if is_pruned => Ok(Lookup::NotHeld),
            Err(error) => {
                let mut damaged_heights = self.damaged_heights.lock();
                if error.is_damage() && damaged_heights.len() < MAX_DAMAGED_HEIGHTS && damaged_heights.insert(height) {
                    tracing::warn!(height, %error, "a stored block is damaged; peers can replace it");
                }
                let mut unrepaired_heights = self.unrepaired_heights.lock();
                if error.is_damage() {
                    unrepaired_heights.insert(height, Instant::now());
                }
                if unrepaired_heights.len() > MAX_DAMAGED_HEIGHTS {
                    unrepaired_heights.pop_first();
                }
                Err(error)
            }
            Ok(found) => Ok(found.map_or(Lookup::NotHeld, Lookup::Found)),
        }
    }

    /// Like [`Self::read_height`], for a block with its payload.
    pub fn read_payload<T>(
        &self,
        height: u64,
        read: impl Fn(HeightEntry, &RecordFile) -> Result<T>,
    ) -> Result<Lookup<T>> {
        self.read_height(height, |entry, file| {
            entry.block.layout.get_encoded_length().map(|_| read(entry, file)).transpose()
        })
    }

    pub fn read_executed_block(&self, height: u64) -> Result<Lookup<(ExecutedBlock, BlockRisk)>> {
        self.read_payload(height, |entry, file| Ok((entry.block.read_executed_block(file)?, entry.risk)))
    }

    pub fn find_log_entry(&self, height: u64) -> Result<Option<HeightEntry>> {
        let view = self.view.read();
        let segment = view.find_log_segment(height).filter(|segment| Some(*segment) != view.placeholder_segment);
        let Some(segment) = segment else { return Ok(None) };
        if segment == view.get_active_segment() {
            return Ok(view.active_entries.get((height - segment.first_height) as usize).copied());
        }
        drop(view);
        self.log_files.read_entry(segment, height)
    }

    pub fn has_logged_payload(&self, height: u64) -> bool {
        let entry = self.find_log_entry(height);
        entry.is_ok_and(|entry| entry.is_some_and(|entry| entry.to_summary().encoded_length.is_some()))
    }

    /// Returns whether any tier has the block at `height` with its payload.
    pub fn holds_height(&self, height: u64) -> bool {
        let is_unlogged = self.view.read().find_unlogged_start(height).is_some();
        is_unlogged || self.has_logged_payload(height)
    }

    /// Returns the heights from `first_height` on that the log has, without the gaps of installed snapshots.
    pub fn list_log_heights(&self, first_height: u64) -> impl Iterator<Item = u64> {
        let find_next_height = |height: u64| {
            (height <= self.view.read().get_stored_height()).then_some(())?;
            if !matches!(self.find_log_entry(height), Ok(None)) {
                return Some(height);
            }
            let view = self.view.read();
            Some(view.segments.get(view.count_segments_through(height))?.first_height)
        };
        std::iter::successors(find_next_height(first_height), move |height| find_next_height(height + 1))
    }

    /// Lowers `first_contiguous_height` across the archive, the fetched tier and the earlier parts of the log.
    pub fn extend_contiguous_heights(&self) {
        loop {
            let height = self.view.read().first_contiguous_height - 1;
            let is_logged = self.has_logged_payload(height);
            let mut view = self.view.write();
            let first_height = match (view.find_unlogged_start(height), view.find_log_segment(height)) {
                _ if view.first_contiguous_height != height + 1 => continue,
                (Some(start), _) => start,
                // The first block of a segment may be that of an installed snapshot.
                (None, Some(segment)) if is_logged => height.min(segment.first_height + 1),
                _ => return,
            };
            view.first_contiguous_height = first_height;
        }
    }
}

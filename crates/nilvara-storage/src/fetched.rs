//! The *fetched tier*, which has old blocks from peers: those that an installed snapshot skipped, and replacements of damaged ones.
//!
//! The log only grows upward, so these go into immutable segments beside it. Their heights follow a fixed grid. A
//! segment starts later if no peer holds its first blocks, and a longer one may then contain it. See `journal/history-archive.md`.

use std::{cmp::Reverse, ops::RangeInclusive};

use nilvara_types::{BlockRisk, CommittedBatch, FinalityProof, encode};

use crate::{
    Result, StorageError, StoreReader,
    block_record::{StoredBlock, encode_pruned_record, encode_record},
    directory::{remove_file, require_available_bytes},
    log::FinalizationRecord,
    record::{AtomicFile, RecordFile, RecordKind},
    segment::{LOG_EXTENSION, Location, SegmentId, list_segments},
    segment_files::{HEIGHTS_EXTENSION, HeightEntry},
};

/// The grid restarts in each epoch, because one certificate proves a whole segment.
pub const SEGMENT_HEIGHT_COUNT: u64 = 128;

/// The fetched tier leaves this fraction of `reserved_bytes` to the log.
const BACKFILL_RESERVE_DIVISOR: u64 = 8;

impl StoreReader {
    /// Returns the lowest height that pruning would keep.
    pub(crate) fn get_min_kept_height(&self) -> u64 {
        let view = self.history.view.read();
        let retained_height =
            if view.has_archive { 0 } else { self.options.get_retained_height(view.get_stored_height()) };
        view.get_min_height().max(retained_height).max(view.min_fetched_height)
    }

    /// Fails if the disk has no space for further blocks in the fetched tier.
    pub fn check_backfill_space(&self) -> Result<()> {
        let reserved_bytes = self.options.reserved_bytes / BACKFILL_RESERVE_DIVISOR;
        require_available_bytes(&self.history.fetched_files.directory, reserved_bytes)
    }

    /// Returns the heights of the next segment that the fetched tier should get: one with a damaged block, or else in turn those
    /// of lost log segments and the highest missing one, if pruning would keep them or the served accounts' history lacks them.
    /// A damaged height is returned again only after a further failed read.
    pub fn take_missing_heights(&self) -> Option<RangeInclusive<u64>> {
        self.reread_damaged_blocks();
        let (min_height, gap_height) = (self.get_min_kept_height(), self.get_first_contiguous_height() - 1);
        let damaged_height = self.history.damaged_heights.lock().pop_last();
        // The repair of lost blocks reads them itself, and would otherwise always precede the gap.
        let damaged_height = damaged_height.filter(|height| gap_height < min_height || !self.is_repair_queued(*height));
        damaged_height.map(|height| self.compute_segment_heights(height)).or_else(|| {
            let gap_heights = self.find_missing_heights_below(gap_height + 1).filter(|_| gap_height >= min_height);
            let skipped_heights = gap_heights.is_none().then(|| self.find_skipped_heights()).flatten();
            let heights = self.rotate_repair_queue(min_height, gap_heights.or(skipped_heights.clone()))?;
            if skipped_heights.as_ref() == Some(&heights) {
                self.record_skipped_attempt();
            }
            Some(heights)
        })
    }

    /// Returns the heights of the segment that contains the block below `height`, if pruning would keep that block and no tier
    /// has it. They end below a pack, whose catalog entry then names the last block.
    pub fn find_missing_heights_below(&self, height: u64) -> Option<RangeInclusive<u64>> {
        let is_missing = height == self.get_first_contiguous_height() || !self.history.holds_height(height - 1);
        (height > self.get_min_kept_height() && is_missing).then_some(())?;
        let (first_height, last_height) = self.compute_segment_heights(height - 1).into_inner();
        let view = self.history.view.read();
        let pack_height =
            view.packed_heights.overlapping(height..last_height + 1).next().map(|packed| packed.start.max(height));
        Some(first_height..=pack_height.map_or(last_height, |pack_height| pack_height - 1))
    }

    /// Returns the heights, from `min_height` on, of the segment with the lowest missing block that lies above a held one
    /// and that pruning would keep.
    pub fn find_oldest_missing_heights(&self, min_height: u64) -> Option<RangeInclusive<u64>> {
        let kept_height = min_height.max(self.get_min_kept_height());
        let height = self
            .list_held_ranges()
            .windows(2)
            .find_map(|pair| (kept_height.max(pair[0].end() + 1)..*pair[1].start()).next())?;
        let (first_height, last_height) = self.compute_segment_heights(height).into_inner();
        Some(first_height.max(min_height)..=last_height)
    }

    pub(crate) fn compute_segment_heights(&self, height: u64) -> RangeInclusive<u64> {
        let first_height = height - (height - 1) % self.epoch_length % SEGMENT_HEIGHT_COUNT;
        let last_height = height.next_multiple_of(self.epoch_length).min(first_height + SEGMENT_HEIGHT_COUNT - 1);
        first_height..=last_height.min(self.get_stored_height())
    }

    /// Makes the fetched tier's complete segments readable.
    pub(crate) fn open_fetched_segments(&self) -> Result<()> {
        let mut segments = list_segments(&self.history.fetched_files.directory, HEIGHTS_EXTENSION)?;
        // Each segment follows those that it contains, which may replace its damaged blocks when it is indexed.
        segments.sort_by_key(|segment| (segment.number, Reverse(segment.first_height)));
        // A restored log can end below a segment, whose blocks cannot be read or indexed then.
        for segment in segments.into_iter().filter(|segment| segment.number <= self.get_stored_height()) {
            match self.check_fetched_length(segment).and_then(|()| self.publish_fetched_segment(segment)) {
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "a damaged fetched segment counts as missing")
                }
                result => result?,
            }
        }
        self.history.extend_contiguous_heights();
        Ok(())
    }

    /// Fails if the file of `segment` is missing, or ends before the finalization that is its last record.
    fn check_fetched_length(&self, segment: SegmentId) -> Result<()> {
        let files = &self.history.fetched_files;
        let result = files.read_entry(segment, segment.number).and_then(|entry| {
            entry.map_or(Ok(()), |entry| files.open_segment(segment)?.check_record_end(entry.finalization.extent))
        });
        files.close_segment(segment);
        result
    }

    fn publish_fetched_segment(&self, segment: SegmentId) -> Result<()> {
        let (history, first_height) = (&self.history, segment.first_height);
        let _guard = self.fetched_index.coverage_lock.lock();
        history.view.write().unindexed_segment = Some(segment);
        history.view.write().fetched_segments.insert(first_height, segment);
        let result = self.fetched_index.add_heights(self, first_height..=segment.number, &self.options);
        let mut view = history.view.write();
        view.unindexed_segment = None;
        if result.is_err() {
            view.fetched_segments.remove(&first_height);
        }
        result
    }

    /// Deletes `segments`, whose blocks the archive has.
    pub(crate) fn remove_fetched_segments(&self, segments: &[SegmentId]) -> Result<()> {
        let (history, _guard) = (&self.history, self.fetched_index.coverage_lock.lock());
        history.view.write().fetched_segments.retain(|_, segment| !segments.contains(segment));
        let files = &history.fetched_files;
        for segment in segments {
            for extension in [HEIGHTS_EXTENSION, LOG_EXTENSION] {
                remove_file(&segment.get_path(&files.directory, extension))?;
            }
            files.close_segment(*segment);
        }
        Ok(())
    }

    /// Deletes the fetched segments that end below `height`.
    pub(crate) fn prune_fetched_segments(&self, height: u64) -> Result<()> {
        // The next call repeats the pruning, so the log's writer need not wait for the index.
        let Some(_guard) = self.fetched_index.coverage_lock.try_lock() else { return Ok(()) };
        let mut view = self.history.view.write();
        let pruned = view.fetched_segments.extract_if(..height, |_, segment| segment.number < height);
        let Some(last_height) = pruned.map(|(_, segment)| segment.number).max() else { return Ok(()) };
        view.raise_contiguous_height(last_height + 1);
        drop(view);
        self.history.fetched_files.remove_files_below(height, HEIGHTS_EXTENSION)?;
        self.history.fetched_files.remove_files_below(height, LOG_EXTENSION)
    }
}

/// Writes one segment of the fetched tier, on any thread. A failure does not affect the log, and dropping the writer discards
/// the segment.
pub struct FetchedWriter {
    reader: StoreReader,
    segment: SegmentId,
    file: AtomicFile,
    blocks: Vec<(StoredBlock, BlockRisk)>,
    /// Whether the blocks become extracts instead of a segment.
    is_skipped: bool,
}

impl FetchedWriter {
    /// `heights` must be the end of a result of [`StoreReader::take_missing_heights`], or a result of
    /// [`StoreReader::find_oldest_missing_heights`].
    pub fn new(reader: StoreReader, heights: RangeInclusive<u64>) -> Result<Self> {
        let segment = SegmentId { number: *heights.end(), first_height: *heights.start() };
        let file = AtomicFile::create(&segment.get_path(&reader.history.fetched_files.directory, LOG_EXTENSION))?;
        Ok(Self { is_skipped: reader.are_heights_skipped(&heights), reader, segment, file, blocks: Vec::new() })
    }

    fn record_failure<T>(&self, result: Result<T>) -> Result<T> {
        if self.is_skipped && result.as_ref().is_err_and(|error| !matches!(error, StorageError::InvalidWrite(_))) {
            self.reader.record_skipped_write_failure();
        }
        result
    }

    /// Appends the next verified blocks. Returns the writer, or `None` once the segment is durable, indexed and readable.
    /// Of blocks that pruning would not keep, only the served accounts' history is stored.
    pub fn append_batch(mut self, batch: CommittedBatch) -> Result<Option<Self>> {
        if self.stage_blocks(&batch)? { self.commit_segment(batch.proof).map(|()| None) } else { Ok(Some(self)) }
    }

    /// Writes the next blocks without making them readable. Returns whether the segment has all its blocks.
    pub fn stage_blocks(&mut self, batch: &CommittedBatch) -> Result<bool> {
        let result = self.write_blocks(batch);
        self.record_failure(result)
    }

    fn write_blocks(&mut self, batch: &CommittedBatch) -> Result<bool> {
        self.reader.check_backfill_space()?;
        let (segment, writer) = (self.segment, &mut self.file.writer);
        let mut heights = segment.first_height + self.blocks.len() as u64..=segment.number;
        let last_old_height = self.reader.get_last_old_height();
        for (executed, risk) in &batch.blocks {
            let is_old = executed.block.height() <= last_old_height;
            let (layout, content) = if is_old { encode_pruned_record(executed) } else { encode_record(executed) }?;
            if heights.next() != Some(layout.height) {
                return Err(StorageError::InvalidWrite(format!(
                    "height {} is not the fetched tier's next",
                    layout.height
                )));
            }
            let location = Location { segment, extent: writer.append_record(RecordKind::Block, &content)? };
            self.blocks.push((StoredBlock { layout, location }, *risk));
        }
        // The extracts are written beside the file, and are hardly longer.
        if self.is_skipped {
            self.reader.check_spare_space(writer.get_end_offset())?;
        }
        Ok(heights.is_empty())
    }

    fn commit_segment(mut self, proof: FinalityProof) -> Result<()> {
        let (segment, writer) = (self.segment, &mut self.file.writer);
        let heights = segment.first_height..segment.number + 1;
        if self.reader.are_heights_skipped(&(segment.first_height..=segment.number)) {
            writer.flush_buffer()?;
            let file = RecordFile::open(&writer.file().path)?;
            let result = self.reader.extract_skipped_blocks(heights, |height| {
                let (block, risk) = &self.blocks[(height - segment.first_height) as usize];
                Ok((block.read_executed_block(&file)?, *risk))
            });
            return self.record_failure(result);
        }
        let record = encode(&FinalizationRecord { blocks: Vec::new(), proof });
        let finalization = Location { segment, extent: writer.append_record(RecordKind::Finalization, &record)? };
        self.file.commit()?;
        let create_entry = |(block, risk)| HeightEntry { block, risk, finalization, proven_height: segment.number };
        let history = &self.reader.history;
        history
            .fetched_files
            .write_heights_file(segment, &Vec::from_iter(self.blocks.into_iter().map(create_entry)))?;
        self.reader.publish_fetched_segment(segment)?;
        history.damaged_heights.lock().retain(|height| !(segment.first_height..=segment.number).contains(height));
        history.unrepaired_heights.lock().retain(|height, _| !(segment.first_height..=segment.number).contains(height));
        history.extend_contiguous_heights();
        Ok(())
    }
}

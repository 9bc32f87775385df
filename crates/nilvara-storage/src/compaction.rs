//! Rewrites old log segments without the records and signatures that a later commit certificate makes redundant.
//!
//! The new file replaces the old one in one rename, and both are complete segments. So a crash or a failure at any step needs no
//! recovery, and does not affect the writer. See `journal/compaction.md`.

use std::{io, path::Path, time::Duration};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use nilvara_types::{BlockRisk, Hash, encode};

use crate::{
    Lookup, Result, StoreReader,
    block_record::{StoredBlock, encode_pruned_record, measure_encoding},
    directory::require_available_bytes,
    error::PathContext,
    log::FinalizationRecord,
    record::{Extent, RecordFile, RecordKind, read_value_file, write_value_file},
    segment::{FIRST_RECORD_OFFSET, LOG_EXTENSION, Location, SegmentId, check_segment_length, write_segment},
    segment_reader::{RecordKey, SegmentReader, append_record_table},
    worker::{Worker, WriteFailure},
};

/// Holds the number of the first segment that has not been examined. Its loss only costs time.
const PROGRESS_FILE: &str = "compacted";
/// The space for commit certificates. A header has about this size, so the headers at most double the size of a proof.
const FINALIZATION_BYTES_PER_HEIGHT: u64 = 256;
/// A segment with more payload than this is not rewritten, so a node under heavy load copies nothing.
const MAX_PAYLOAD_BYTES_PER_SAVED_BYTE: u64 = 3;
/// A segment also holds tentative blocks above its last height. Waiting this many heights longer normally makes them old too.
const TENTATIVE_HEIGHTS: u64 = 16;
/// Leaves the disk to the log's fsyncs.
const MAX_BYTES_PER_SECOND: f64 = 16e6;

impl StoreReader {
    /// Returns the highest height that need not keep its certificates.
    pub fn get_last_old_height(&self) -> u64 {
        self.get_stored_height().saturating_sub(self.options.certificate_heights)
    }
}

/// Owns the thread that compacts segments.
pub struct Compactor {
    reader: StoreReader,
    /// The last job. A job covers the segments below a number.
    queued_number: u64,
    worker: Worker<u64>,
}

impl Compactor {
    /// A running compaction is abandoned once `close_signal` is disconnected.
    pub fn spawn(reader: &StoreReader, failure: &WriteFailure, close_signal: Receiver<()>) -> Self {
        let rewriter = SegmentRewriter { reader: reader.clone(), close_signal };
        let worker = Worker::spawn("compact", 1, &reader.options, failure.clone(), move |end_number| {
            if let Err(error) = rewriter.compact_segments(end_number)
                && rewriter.wait_while_open(Duration::ZERO).is_ok()
            {
                tracing::warn!(%error, "postponed a compaction until the next segment is due");
            }
            Ok(())
        });
        Self { reader: reader.clone(), queued_number: 0, worker }
    }

    /// Does no I/O, and never blocks.
    pub fn queue_old_segments(&mut self) {
        let first_recent_height = self.reader.get_last_old_height().saturating_sub(TENTATIVE_HEIGHTS) + 1;
        let segment = self.reader.history.view.read().find_log_segment(first_recent_height);
        if let Some(segment) = segment.filter(|segment| segment.number > self.queued_number) {
            self.queued_number = segment.number;
            self.worker.replace_job(segment.number);
        }
    }
}

enum KeptRecord {
    /// A block that is not old yet, or that has nothing to prune.
    UnchangedBlock(StoredBlock),
    PrunedBlock(StoredBlock),
    /// `blocks` includes those of the dropped finalizations before the one at `extent`.
    Finalization {
        blocks: Vec<(Hash, BlockRisk)>,
        extent: Extent,
    },
}

impl KeptRecord {
    fn encode_content(self, file: &RecordFile) -> Result<(RecordKind, RecordKey, Vec<u8>)> {
        let (layout, content) = match self {
            Self::UnchangedBlock(block) => block.read_joined_record(file)?,
            Self::PrunedBlock(block) => encode_pruned_record(&block.read_executed_block(file)?)?,
            Self::Finalization { blocks, extent } => {
                let record = FinalizationRecord { blocks, ..file.decode_extent(extent)? };
                let header = &record.proof.headers[0];
                let key = RecordKey::Finalization(header.height, header.compute_hash());
                return Ok((RecordKind::Finalization, key, encode(&record)));
            }
        };
        Ok((RecordKind::Block, RecordKey::Block(layout.height, layout.hash), content))
    }
}

/// The records of a compacted segment, with the blocks before their finalizations.
struct CompactionPlan {
    records: Vec<KeptRecord>,
    estimated_length: u64,
    payload_length: u64,
}

impl CompactionPlan {
    fn keep_finalization(&mut self, unproven_blocks: &mut Vec<(Hash, BlockRisk)>, extent: Extent) {
        self.records.push(KeptRecord::Finalization { blocks: std::mem::take(unproven_blocks), extent });
        self.estimated_length += extent.length;
    }
}

/// Returns the records of a sealed segment, all of which are committed.
fn list_records(file: &RecordFile) -> Result<Vec<(RecordKind, Extent)>> {
    let (mut records, mut offset, length) = (Vec::new(), FIRST_RECORD_OFFSET, file.read_length()?);
    while offset < length {
        let (kind, extent) = file.read_header(offset)?;
        records.push((kind, extent));
        offset = extent.get_end_offset();
    }
    Ok(records)
}

struct SegmentRewriter {
    reader: StoreReader,
    close_signal: Receiver<()>,
}

impl SegmentRewriter {
    fn get_directory(&self) -> &Path {
        &self.reader.history.log_files.directory
    }

    /// Waits for `duration`, and fails as soon as the store closes.
    fn wait_while_open(&self, duration: Duration) -> Result<()> {
        match self.close_signal.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            _ => Err(io::Error::other("the store is closing")).with_path(self.get_directory()),
        }
    }

    fn compact_segments(&self, end_number: u64) -> Result<()> {
        let (view, progress_path) = (&self.reader.history.view, self.get_directory().join(PROGRESS_FILE));
        let find_segment = |min_number| {
            let segments = &view.read().segments;
            segments.get(segments.partition_point(|segment| segment.number < min_number)).copied()
        };
        // A restored backup can leave a progress file that is ahead of the log.
        let is_in_log = |number: &u64| find_segment(*number).is_some();
        let mut next_number = read_value_file(&progress_path).ok().filter(is_in_log).unwrap_or(0);
        while let Some(segment) = find_segment(next_number).filter(|segment| segment.number < end_number) {
            self.wait_while_open(Duration::ZERO)?;
            match self.compact_segment(segment) {
                Err(_) if find_segment(segment.number) != Some(segment) => {}
                Err(error) if error.is_damage() => tracing::warn!(%error, "a damaged segment stays uncompacted"),
                result => result?,
            }
            next_number = segment.number + 1;
            write_value_file(&progress_path, &next_number)?;
        }
        Ok(())
    }

    fn compact_segment(&self, segment: SegmentId) -> Result<()> {
        let directory = self.get_directory();
        let source = SegmentReader::open_logged(&segment.get_path(directory, LOG_EXTENSION))?;
        if source.is_compacted() {
            return Ok(());
        }
        let (file, old_bytes) = (&source.file, source.file.read_length()?);
        // The new watermark would hide a truncation at the end of a record.
        check_segment_length(file)?;
        let plan = self.plan_compaction(segment, file)?;
        if plan.payload_length > old_bytes.saturating_sub(plan.estimated_length) * MAX_PAYLOAD_BYTES_PER_SAVED_BYTE {
            return Ok(());
        }
        require_available_bytes(directory, self.reader.options.reserved_bytes + plan.estimated_length)?;
        write_segment(directory, segment, |writer| {
            let state = file.read_extent(file.read_header(FIRST_RECORD_OFFSET)?.1)?;
            writer.append_record(RecordKind::CompactedLogState, &state)?;
            let mut table = Vec::new();
            for record in plan.records {
                let (kind, key, content) = record.encode_content(file)?;
                table.push((key, writer.append_record(kind, &content)?));
                self.wait_while_open(Duration::from_secs_f64(content.len() as f64 / MAX_BYTES_PER_SECOND))?;
            }
            append_record_table(writer, table)
        })?;
        let files = &self.reader.history.log_files;
        files.close_segment(segment);
        let new_bytes = files.open_segment(segment)?.file.read_length()?;
        tracing::info!(first_height = segment.first_height, old_bytes, new_bytes, "compacted a segment");
        Ok(())
    }

    /// The next segment starts with the signing states, the reporting state and the evidence, so none of them is kept.
    fn plan_compaction(&self, segment: SegmentId, file: &RecordFile) -> Result<CompactionPlan> {
        let records = list_records(file)?;
        let last_finalization_index = records.iter().rposition(|(kind, _)| *kind == RecordKind::Finalization);
        let mut plan = CompactionPlan { records: Vec::new(), estimated_length: FIRST_RECORD_OFFSET, payload_length: 0 };
        let (mut unproven_blocks, mut threshold) = (Vec::new(), self.reader.read_commit_threshold(0)?);
        // Of the previous finalization, if that has enough weight for a receipt.
        let mut sufficient_extent = None;
        for (index, (kind, extent)) in records.into_iter().enumerate() {
            self.wait_while_open(Duration::ZERO)?;
            if kind == RecordKind::Block {
                self.plan_block(&mut plan, file, StoredBlock::read_layout(file, Location { segment, extent })?)?;
            } else if kind == RecordKind::Finalization {
                let FinalizationRecord { blocks, proof } = file.decode_extent(extent)?;
                let height = proof.headers[0].height;
                if height.saturating_sub(1) / self.reader.epoch_length != threshold.epoch {
                    threshold = self.reader.read_commit_threshold(height)?;
                }
                let is_sufficient = threshold.is_met_by(&proof);
                if let Some(extent) = sufficient_extent.filter(|_| !is_sufficient && !unproven_blocks.is_empty()) {
                    plan.keep_finalization(&mut unproven_blocks, extent);
                }
                sufficient_extent = is_sufficient.then_some(extent);
                unproven_blocks.extend(blocks);
                // A certificate proves only heights of its own epoch.
                if height.is_multiple_of(self.reader.epoch_length)
                    || Some(index) == last_finalization_index
                    || unproven_blocks.len() as u64 * FINALIZATION_BYTES_PER_HEIGHT >= extent.length
                {
                    plan.keep_finalization(&mut unproven_blocks, extent);
                }
            }
        }
        Ok(plan)
    }

    /// Drops `stored` only if another block is final at its height.
    fn plan_block(&self, plan: &mut CompactionPlan, file: &RecordFile, stored: StoredBlock) -> Result<()> {
        let (layout, mut saved_length) = (stored.layout, 0);
        if layout.height <= self.reader.get_last_old_height() && layout.get_encoded_length().is_some() {
            let final_hash =
                self.reader.history.read_entry(layout.height, |entry, _| Ok(Some(entry.block.layout.hash)))?;
            if matches!(final_hash, Lookup::Found(hash) if hash != layout.hash) {
                return Ok(());
            }
            let block = stored.read_block(file)?;
            saved_length = measure_encoding(&block).saturating_sub(measure_encoding(&block.prune_signatures())) as u64;
        }
        plan.records.push(if saved_length > 0 {
            KeptRecord::PrunedBlock(stored)
        } else {
            KeptRecord::UnchangedBlock(stored)
        });
        plan.estimated_length += stored.read_joined_length(file)?.saturating_sub(saved_length);
        plan.payload_length += layout.get_payload_length();
        Ok(())
    }
}

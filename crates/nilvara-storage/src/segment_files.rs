//! The segments of one directory, with the heights file of each.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockRisk, encode};
use quick_cache::sync::Cache;

use crate::{
    BlockSummary, Result,
    block_record::StoredBlock,
    directory::remove_file,
    record::{Extent, RecordFile, RecordKind, write_atomically},
    segment::{LOG_EXTENSION, Location, SegmentId, list_segments},
    segment_reader::SegmentReader,
};

pub const HEIGHTS_EXTENSION: &str = "heights";
const ENTRY_BYTES: u64 = 184;
const CACHED_FILE_COUNT: usize = 32;

/// Where the log wrote a final block and its proof. A [`SegmentReader`] finds them after a compaction.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct HeightEntry {
    pub block: StoredBlock,
    pub risk: BlockRisk,
    pub finalization: Location,
    /// The last height of the finalization.
    pub proven_height: u64,
}

impl HeightEntry {
    pub fn to_summary(self) -> BlockSummary {
        let layout = self.block.layout;
        BlockSummary {
            height: layout.height,
            hash: layout.hash,
            timestamp_ms: layout.timestamp_ms,
            transaction_count: layout.transaction_count,
            encoded_length: layout.get_encoded_length(),
            risk: self.risk,
            ends_finalization: layout.height == self.proven_height,
        }
    }
}

pub struct SegmentFiles {
    pub directory: PathBuf,
    open_reader: fn(&Path) -> Result<SegmentReader>,
    segment_files: Cache<SegmentId, Arc<SegmentReader>>,
    heights_files: Cache<SegmentId, Arc<(RecordFile, Extent)>>,
}

impl SegmentFiles {
    pub fn new(directory: PathBuf, open_reader: fn(&Path) -> Result<SegmentReader>) -> Self {
        Self {
            directory,
            open_reader,
            segment_files: Cache::new(CACHED_FILE_COUNT),
            heights_files: Cache::new(CACHED_FILE_COUNT),
        }
    }

    pub fn open_segment(&self, segment: SegmentId) -> Result<Arc<SegmentReader>> {
        self.segment_files.get_or_insert_with(&segment, || {
            (self.open_reader)(&segment.get_path(&self.directory, LOG_EXTENSION)).map(Arc::new)
        })
    }

    /// Returns the current record of `block`, and its segment.
    pub fn open_block(&self, block: StoredBlock) -> Result<(StoredBlock, Arc<SegmentReader>)> {
        let reader = self.open_segment(block.location.segment)?;
        Ok((reader.locate_block(block)?, reader))
    }

    /// Drops the cached descriptors of a segment whose files have been replaced.
    pub fn close_segment(&self, segment: SegmentId) {
        self.segment_files.remove(&segment);
        self.heights_files.remove(&segment);
    }

    pub fn write_heights_file(&self, segment: SegmentId, entries: &[HeightEntry]) -> Result<()> {
        let content: Vec<u8> = entries.iter().flat_map(encode).collect();
        write_atomically(&segment.get_path(&self.directory, HEIGHTS_EXTENSION), |writer| {
            writer.append_record(RecordKind::Value, &content).map(drop)
        })?;
        // The files may have replaced damaged ones.
        self.close_segment(segment);
        Ok(())
    }

    /// Returns `None` if `segment` ends below `height`.
    pub fn read_entry(&self, segment: SegmentId, height: u64) -> Result<Option<HeightEntry>> {
        let heights_file = self.heights_files.get_or_insert_with(&segment, || {
            let file = RecordFile::open(&segment.get_path(&self.directory, HEIGHTS_EXTENSION))?;
            file.read_header(0).map(|(_, extent)| Arc::new((file, extent)))
        })?;
        let ((file, extent), index) = (&*heights_file, height - segment.first_height);
        (index < extent.length / ENTRY_BYTES)
            .then(|| file.decode_range(*extent, index * ENTRY_BYTES..(index + 1) * ENTRY_BYTES))
            .transpose()
    }

    /// Deletes the files with `extension` of the segments below `number`.
    pub fn remove_files_below(&self, number: u64, extension: &str) -> Result<()> {
        for segment in list_segments(&self.directory, extension)?.iter().filter(|segment| segment.number < number) {
            let path = segment.get_path(&self.directory, extension);
            remove_file(&path)?;
        }
        // An open descriptor would keep the disk space allocated.
        self.segment_files.clear();
        self.heights_files.clear();
        Ok(())
    }
}

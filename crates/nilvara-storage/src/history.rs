//! The committed part of the log, addressed by height.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockRisk, encode};
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use crate::{
    BlockSummary, Lookup, Result,
    block_record::StoredBlock,
    error::PathContext,
    record::{Extent, RecordFile, RecordKind, write_atomically},
    segment::{LOG_EXTENSION, Location, SegmentId, list_segments},
};

pub const HEIGHTS_EXTENSION: &str = "heights";
const ENTRY_BYTES: u64 = 184;
const CACHED_FILE_COUNT: usize = 64;

/// Where the log holds a final block and its proof.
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

pub fn write_heights_file(directory: &Path, segment: SegmentId, entries: &[HeightEntry]) -> Result<()> {
    let content: Vec<u8> = entries.iter().flat_map(encode).collect();
    write_atomically(&segment.get_path(directory, HEIGHTS_EXTENSION), |writer| {
        writer.append_record(RecordKind::Value, &content).map(drop)
    })
}

pub struct HistoryView {
    /// The segments whose heights are readable. The last one is active.
    pub segments: Vec<SegmentId>,
    /// The heights of the active segment. Every other segment has a heights file.
    pub active_entries: Vec<HeightEntry>,
    /// The height of the latest installed snapshot, or 0.
    pub installed_height: u64,
}

impl HistoryView {
    fn get_active_segment(&self) -> SegmentId {
        *self.segments.last().expect("the active segment is never pruned")
    }

    pub fn get_final_height(&self) -> u64 {
        self.get_active_segment().first_height + self.active_entries.len() as u64 - 1
    }

    pub fn get_first_height(&self) -> u64 {
        self.segments[0].first_height
    }

    /// Returns the number of segments that start at or below `height`.
    pub fn count_segments_through(&self, height: u64) -> usize {
        self.segments.partition_point(|segment| segment.first_height <= height)
    }
}

pub struct History {
    pub directory: PathBuf,
    pub view: RwLock<HistoryView>,
    segment_files: Cache<SegmentId, Arc<RecordFile>>,
    heights_files: Cache<SegmentId, Arc<(RecordFile, Extent)>>,
}

impl History {
    pub fn new(directory: PathBuf, view: HistoryView) -> Self {
        let (segment_files, heights_files) = (Cache::new(CACHED_FILE_COUNT), Cache::new(CACHED_FILE_COUNT));
        Self { directory, view: RwLock::new(view), segment_files, heights_files }
    }

    pub fn open_segment(&self, segment: SegmentId) -> Result<Arc<RecordFile>> {
        self.segment_files.get_or_insert_with(&segment, || {
            RecordFile::open(&segment.get_path(&self.directory, LOG_EXTENSION)).map(Arc::new)
        })
    }

    /// Calls `read` with the entry of `height` and the file of its block. `read` returns `None` for data not held.
    pub fn read_height<T>(
        &self,
        height: u64,
        read: impl FnOnce(HeightEntry, &RecordFile) -> Result<Option<T>>,
    ) -> Result<Lookup<T>> {
        if height > self.view.read().get_final_height() {
            return Ok(Lookup::NotFinal);
        }
        let result = self.find_entry(height).and_then(|entry| match entry {
            Some(entry) => read(entry, &*self.open_segment(entry.block.location.segment)?),
            None => Ok(None),
        });
        match result {
            // Pruning removed a file during the read.
            Err(_) if height < self.view.read().get_first_height() => Ok(Lookup::NotHeld),
            result => Ok(result?.map_or(Lookup::NotHeld, Lookup::Found)),
        }
    }

    fn find_entry(&self, height: u64) -> Result<Option<HeightEntry>> {
        let view = self.view.read();
        let Some(&segment) = view.segments[..view.count_segments_through(height)].last() else { return Ok(None) };
        let index = height - segment.first_height;
        if segment == view.get_active_segment() {
            return Ok(view.active_entries.get(index as usize).copied());
        }
        drop(view);
        let heights_file = self.heights_files.get_or_insert_with(&segment, || {
            let file = RecordFile::open(&segment.get_path(&self.directory, HEIGHTS_EXTENSION))?;
            file.read_header(0).map(|(_, extent)| Arc::new((file, extent)))
        })?;
        let (file, extent) = &*heights_file;
        (index < extent.length / ENTRY_BYTES)
            .then(|| file.decode_range(*extent, index * ENTRY_BYTES..(index + 1) * ENTRY_BYTES))
            .transpose()
    }

    /// Deletes the files of the segments below `number`.
    pub fn remove_segments_below(&self, number: u64) -> Result<()> {
        for extension in [HEIGHTS_EXTENSION, LOG_EXTENSION] {
            for segment in list_segments(&self.directory, extension)?.iter().filter(|segment| segment.number < number) {
                let path = segment.get_path(&self.directory, extension);
                fs::remove_file(&path).with_path(&path)?;
            }
        }
        // An open descriptor would keep the disk space allocated.
        self.segment_files.clear();
        self.heights_files.clear();
        Ok(())
    }
}

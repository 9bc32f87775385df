//! Finds the records of a segment, which a compaction may have moved.
//!
//! Heights files and later segments keep the offsets at which records were first written. A compacted segment has a table that
//! replaces those offsets, so a compaction changes no other file.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{FinalityProof, Hash, encode};

use crate::{
    Result,
    block_record::StoredBlock,
    log::FinalizationRecord,
    record::{Extent, RecordFile, RecordKind, RecordWriter},
    segment::{FIRST_RECORD_OFFSET, Location},
    segment_files::HeightEntry,
};

/// Holds the table's extent, between the two watermark slots.
const TABLE_POINTER: Extent = Extent { offset: 2048, length: 16 };
const TABLE_ENTRY_BYTES: u64 = 57;

/// A height and the hash of a block. A finalization has those of its last block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RecordKey {
    Block(u64, Hash),
    Finalization(u64, Hash),
}

pub fn append_record_table(writer: &mut RecordWriter, mut entries: Vec<(RecordKey, Extent)>) -> Result<()> {
    entries.sort_by_key(|(key, _)| *key);
    let extent = writer.append_record(RecordKind::RecordTable, &Vec::from_iter(entries.iter().flat_map(encode)))?;
    writer.file().write_page(TABLE_POINTER.offset, &encode(&extent))
}

/// One version of a segment's file. It stays readable after a compaction has replaced it.
pub struct SegmentReader {
    pub file: RecordFile,
    /// Present in a compacted segment.
    table: Option<Extent>,
}

impl SegmentReader {
    pub fn open_logged(path: &Path) -> Result<Self> {
        let file = RecordFile::open(path)?;
        let is_compacted = file.read_header(FIRST_RECORD_OFFSET)?.0 == RecordKind::CompactedLogState;
        Ok(Self { table: is_compacted.then(|| file.decode_extent(TABLE_POINTER)).transpose()?, file })
    }

    pub fn open_fetched(path: &Path) -> Result<Self> {
        Ok(Self { file: RecordFile::open(path)?, table: None })
    }

    pub fn is_compacted(&self) -> bool {
        self.table.is_some()
    }

    /// Fails if the file ends before the record that the log wrote at `extent`. The table follows all moved records.
    pub fn check_record_end(&self, extent: Extent) -> Result<()> {
        self.file.check_min_length(self.table.unwrap_or(extent).get_end_offset())
    }

    /// Returns the first entry of `table` whose key is at least `min_key`.
    fn search_table(&self, table: Extent, min_key: RecordKey) -> Result<Option<(RecordKey, Extent)>> {
        let (mut indexes, mut found) = (0..table.length / TABLE_ENTRY_BYTES, None);
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            let range = index * TABLE_ENTRY_BYTES..(index + 1) * TABLE_ENTRY_BYTES;
            let (key, extent): (RecordKey, _) = self.file.decode_range(table, range)?;
            if key < min_key {
                indexes.start = index + 1;
            } else {
                (indexes.end, found) = (index, Some((key, extent)));
            }
        }
        Ok(found)
    }

    /// Returns the layout and the location that `block` has in this file.
    pub fn locate_block(&self, block: StoredBlock) -> Result<StoredBlock> {
        let Some(table) = self.table else { return Ok(block) };
        let key = RecordKey::Block(block.layout.height, block.layout.hash);
        match self.search_table(table, key)? {
            Some((found_key, extent)) if found_key == key => {
                StoredBlock::read_layout(&self.file, Location { extent, ..block.location })
            }
            _ => Err(self.file.create_corruption_error(table.offset, format!("the record table lacks {key:?}"))),
        }
    }

    /// Returns the lowest proof in this file that finalizes `entry`, with the height of its first header.
    pub fn read_proof(&self, entry: &HeightEntry) -> Result<(u64, FinalityProof)> {
        let (mut height, mut extent) = (entry.proven_height, entry.finalization.extent);
        if let Some(table) = self.table {
            let found = self.search_table(table, RecordKey::Finalization(height, Hash::ZERO))?;
            let Some((RecordKey::Finalization(kept_height, _), kept_extent)) = found else {
                let cause = format!("the record table lacks a finalization at or above height {height}");
                return Err(self.file.create_corruption_error(table.offset, cause));
            };
            (height, extent) = (kept_height, kept_extent);
        }
        Ok((height, self.file.decode_extent::<FinalizationRecord>(extent)?.proof))
    }
}

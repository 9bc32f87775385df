//! Log segments: groups of records, each made durable by one fdatasync.
//!
//! A segment starts with two watermark slots in separate disk blocks. After each fdatasync the writer stores the synced
//! length in the older slot, and the next fdatasync carries it to disk. A watermark therefore never exceeds what is
//! durable: damage below it is corruption, and damage above it is a torn write.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::encode;

use crate::{
    Result, StorageError,
    directory::list_files,
    record::{Extent, RecordFile, RecordKind, RecordWriter, write_atomically},
};

pub const LOG_EXTENSION: &str = "log";
const SLOT_OFFSETS: [u64; 2] = [0, 4096];
const SLOT_BYTES: usize = 4096;
const WATERMARK_BYTES: u64 = 9;
pub const FIRST_RECORD_OFFSET: u64 = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    pub number: u64,
    /// The segment's finalization records cover consecutive heights from this one.
    pub first_height: u64,
}

impl SegmentId {
    pub const FIRST: Self = Self { number: 0, first_height: 1 };

    pub fn get_path(&self, directory: &Path, extension: &str) -> PathBuf {
        directory.join(format!("{:010}-{:012}.{extension}", self.number, self.first_height))
    }
}

/// Returns the segments that have a file with `extension`, in ascending order.
pub fn list_segments(directory: &Path, extension: &str) -> Result<Vec<SegmentId>> {
    let parse_name = |path: PathBuf| {
        let (number, first_height) = path.file_stem()?.to_str()?.split_once('-')?;
        Some(SegmentId { number: number.parse().ok()?, first_height: first_height.parse().ok()? })
    };
    let mut segments: Vec<_> = list_files(directory, extension)?.into_iter().filter_map(parse_name).collect();
    segments.sort_unstable();
    Ok(segments)
}

/// The content of one log record.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub segment: SegmentId,
    pub extent: Extent,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Watermark {
    synced_length: u64,
    has_successor: bool,
}

/// The verified records of a segment's complete groups.
pub struct ScannedSegment {
    pub id: SegmentId,
    pub file: RecordFile,
    pub records: Vec<(RecordKind, Extent)>,
    committed_length: u64,
    watermark: Watermark,
    slot_index: usize,
}

impl ScannedSegment {
    pub fn from_file(directory: &Path, id: SegmentId) -> Result<Self> {
        let file = RecordFile::open_writable(&id.get_path(directory, LOG_EXTENSION))?;
        let (watermark, slot_index) =
            read_watermark(&file)?.ok_or_else(|| file.create_corruption_error(0, "neither watermark slot is valid"))?;
        Self::scan_groups(id, file, watermark, slot_index)
    }

    /// Like [`Self::from_file`], but ends at the first damage, also below the watermark.
    pub fn from_intact_prefix(directory: &Path, id: SegmentId) -> Result<Self> {
        let file = RecordFile::open(&id.get_path(directory, LOG_EXTENSION))?;
        Self::scan_groups(id, file, Watermark { synced_length: 0, has_successor: false }, 0)
    }

    fn scan_groups(id: SegmentId, file: RecordFile, watermark: Watermark, slot_index: usize) -> Result<Self> {
        let (mut records, mut group) = (Vec::new(), Vec::new());
        let (mut offset, mut committed_length) = (FIRST_RECORD_OFFSET, FIRST_RECORD_OFFSET);
        loop {
            match file.read_header(offset).and_then(|record| file.read_extent(record.1).map(|_| record)) {
                Ok((kind, extent)) => {
                    offset = extent.get_end_offset();
                    if kind == RecordKind::Commit {
                        records.append(&mut group);
                        committed_length = offset;
                    } else {
                        group.push((kind, extent));
                    }
                }
                Err(StorageError::Corrupt { .. }) if committed_length >= watermark.synced_length => {
                    return Ok(Self { id, file, records, committed_length, watermark, slot_index });
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Only sealed segments are compacted.
    pub fn has_successor(&self) -> bool {
        self.watermark.has_successor || matches!(self.records.first(), Some((RecordKind::CompactedLogState, _)))
    }

    /// Discards a torn group, and makes the complete ones durable.
    pub fn into_writer(self) -> Result<SegmentWriter> {
        self.file.rewrite_tail(self.watermark.synced_length..self.committed_length)?;
        let records = RecordWriter::new(self.file, self.committed_length);
        let mut writer = SegmentWriter { id: self.id, records, slot_index: self.slot_index, has_final_records: false };
        writer.write_watermark(false)?;
        writer.sync_watermark()?;
        Ok(writer)
    }
}

fn read_watermark(file: &RecordFile) -> Result<Option<(Watermark, usize)>> {
    select_watermark(SLOT_OFFSETS.map(|offset| file.decode_extent(Extent { offset, length: WATERMARK_BYTES })))
}

/// Fails if the log segment `file` is shorter than its watermark.
pub fn check_segment_length(file: &RecordFile) -> Result<()> {
    read_watermark(file)?.map_or(Ok(()), |(watermark, _)| file.check_min_length(watermark.synced_length))
}

/// Returns the highest valid watermark, and the index of its slot.
fn select_watermark(slots: [Result<Watermark>; 2]) -> Result<Option<(Watermark, usize)>> {
    let mut highest = None;
    for (slot_index, slot) in slots.into_iter().enumerate() {
        match slot {
            Err(error) if error.is_damage() => {}
            watermark => highest = highest.max(Some((watermark?, slot_index))),
        }
    }
    Ok(highest)
}

pub struct SegmentWriter {
    pub id: SegmentId,
    records: RecordWriter,
    /// The slot of the latest watermark.
    slot_index: usize,
    /// Whether the open group changes what the node reports.
    has_final_records: bool,
}

impl SegmentWriter {
    pub fn get_length(&self) -> u64 {
        self.records.get_end_offset()
    }

    pub fn append_record(&mut self, kind: RecordKind, content: &[u8]) -> Result<Location> {
        self.has_final_records |=
            matches!(kind, RecordKind::Finalization | RecordKind::Reporting | RecordKind::Evidence);
        Ok(Location { segment: self.id, extent: self.records.append_record(kind, content)? })
    }

    /// For a record that does not change what the node reports.
    pub fn get_record_writer(&mut self) -> &mut RecordWriter {
        &mut self.records
    }

    pub fn has_uncommitted_records(&self) -> bool {
        self.records.has_unsynced_records()
    }

    pub fn commit_group(&mut self) -> Result<()> {
        self.records.append_record(RecordKind::Commit, &[])?;
        self.records.sync_data()?;
        self.write_watermark(false)?;
        // The key's marker shows the loss of a group with signatures.
        if std::mem::take(&mut self.has_final_records) { self.sync_watermark() } else { Ok(()) }
    }

    /// Records that the next segment is durable, so that recovery detects its loss.
    pub fn mark_sealed(mut self) -> Result<()> {
        self.write_watermark(true)?;
        self.records.sync_data()
    }

    /// Makes the latest watermark durable, so that the other slot can be overwritten without a further commit.
    pub fn sync_watermark(&mut self) -> Result<()> {
        self.records.sync_data()
    }

    fn write_watermark(&mut self, has_successor: bool) -> Result<()> {
        self.slot_index ^= 1;
        let watermark = Watermark { synced_length: self.get_length(), has_successor };
        // The kernel would read the rest of a partly written block, and fail if that is the unreadable one.
        self.records.file().write_padded_page(SLOT_OFFSETS[self.slot_index], &encode(&watermark), SLOT_BYTES)
    }
}

/// Atomically creates a segment whose first group is `records`.
pub fn create_segment(directory: &Path, id: SegmentId, records: &[(RecordKind, Vec<u8>)]) -> Result<()> {
    write_segment(directory, id, |writer| {
        records.iter().try_for_each(|(kind, content)| writer.append_record(*kind, content).map(drop))
    })
}

/// Atomically creates or replaces a segment, with one group.
pub fn write_segment(
    directory: &Path,
    id: SegmentId,
    append_records: impl FnOnce(&mut RecordWriter) -> Result<()>,
) -> Result<()> {
    write_atomically(&id.get_path(directory, LOG_EXTENSION), |writer| {
        writer.skip_bytes(FIRST_RECORD_OFFSET)?;
        append_records(writer)?;
        writer.append_record(RecordKind::Commit, &[])?;
        let watermark = Watermark { synced_length: writer.get_end_offset(), has_successor: false };
        writer.file().write_page(SLOT_OFFSETS[0], &encode(&watermark))
    })
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_synced_commit_that_is_corrupted_after_a_power_loss_is_not_discarded_silently() {
        for kind in [RecordKind::Finalization, RecordKind::Reporting, RecordKind::Evidence] {
            let (directory, id) = (tempfile::tempdir().unwrap(), SegmentId::FIRST);
            create_segment(directory.path(), id, &[]).unwrap();
            let mut writer = ScannedSegment::from_file(directory.path(), id).unwrap().into_writer().unwrap();
            writer.append_record(kind, &[1]).and_then(|_| writer.commit_group()).unwrap();
            let mut image = crate::record::SYNCED_IMAGE.take();
            *image.last_mut().unwrap() ^= 1;
            std::fs::write(id.get_path(directory.path(), LOG_EXTENSION), image).unwrap();
            assert!(matches!(ScannedSegment::from_file(directory.path(), id), Err(StorageError::Corrupt { .. })));
        }
    }

    #[test]
    fn one_unreadable_watermark_slot_is_skipped() {
        let watermark = Watermark { synced_length: FIRST_RECORD_OFFSET, has_successor: false };
        let select_after = |errno: Errno| {
            select_watermark([Err(StorageError::Io { path: "".into(), cause: errno.into() }), Ok(watermark)])
        };
        assert!(select_after(Errno::IO).unwrap() == Some((watermark, 1)));
        assert!(select_after(Errno::NOMEM).is_err());
    }
}

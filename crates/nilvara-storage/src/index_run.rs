//! Index entries, and immutable files of them in ascending order.
//!
//! Key hashes are uniform, so interpolation finds an entry in a few page reads and a run needs no memory.

use std::{
    ops::{Range, RangeInclusive},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::encode;

use crate::{
    Result,
    merge_tree::merge_keys,
    record::{Extent, PAGE_BYTES, RecordFile, RecordKind, write_and_open_file},
};

pub const RUN_EXTENSION: &str = "run";
const ENTRY_BYTES: usize = 16;
const INDEX_BITS: u32 = 26;
pub const MAX_HEIGHT: u64 = u64::MAX >> INDEX_BITS;

const PLACEHOLDER_LEVEL: u8 = u8::MAX;

/// Pages per sequential read or write.
const BATCH_PAGE_COUNT: usize = 64;

/// The search bisects after this many steps, because a busy account has many entries with one hash.
const MAX_INTERPOLATION_STEPS: usize = 5;

/// A key's hash (64 bits), a height (38 bits) and a transaction index (26 bits), ordered by these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u128);

impl Entry {
    pub fn new(key_hash: u64, height: u64, index: u32) -> Self {
        Self(u128::from(key_hash) << 64 | u128::from(height.min(MAX_HEIGHT) << INDEX_BITS | u64::from(index)))
    }

    fn key_hash(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn height(self) -> u64 {
        self.0 as u64 >> INDEX_BITS
    }

    pub fn index(self) -> u32 {
        self.0 as u32 & ((1 << INDEX_BITS) - 1)
    }
}

/// Merges ascending `sequences`. No entry has all bits set, because a transaction index is below its limit.
pub fn merge_entries(sequences: impl Iterator<Item = impl Iterator<Item = Entry>>) -> impl Iterator<Item = Entry> {
    merge_keys(sequences.map(|sequence| sequence.map(|entry| entry.0)).collect()).map(Entry)
}

/// Returns the part of the ascending `entries` that lies in `range`.
pub fn select_entries(entries: &[Entry], range: &RangeInclusive<Entry>) -> impl Iterator<Item = Entry> {
    let start = entries.partition_point(|entry| entry < range.start());
    entries[start..].iter().copied().take_while(|entry| entry <= range.end())
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RunHeader {
    pub index_key: [u8; 16],
    pub first_height: u64,
    pub last_height: u64,
    /// How many times the entries have been merged.
    pub level: u8,
    pub entry_count: u64,
}

impl RunHeader {
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.first_height..=self.last_height
    }
}

pub struct Run {
    pub header: RunHeader,
    pub file: RecordFile,
    /// Set by a failed read. The merging thread then rebuilds the run.
    pub is_damaged: AtomicBool,
    entries: Extent,
}

impl Run {
    pub fn open(path: &Path) -> Result<Self> {
        Self::from_file(RecordFile::open(path)?)
    }

    fn from_file(file: RecordFile) -> Result<Self> {
        let header_extent = file.read_header(0)?.1;
        let entries = file.read_header(header_extent.get_end_offset())?.1;
        let header: RunHeader = file.decode_extent(header_extent)?;
        Ok(Self { header, file, is_damaged: (header.level == PLACEHOLDER_LEVEL).into(), entries })
    }

    /// Writes a run that counts as damaged, so that look-ups fail until it is rebuilt.
    pub fn create_placeholder(directory: &Path, index_key: [u8; 16], heights: RangeInclusive<u64>) -> Result<Self> {
        let (first_height, last_height) = heights.into_inner();
        let header = RunHeader { index_key, first_height, last_height, level: PLACEHOLDER_LEVEL, entry_count: 0 };
        Self::create(directory, header, std::iter::empty(), || Ok(()))
    }

    /// Writes the ascending `entries`. `check_source` runs after each batch, and its error abandons the file.
    pub fn create(
        directory: &Path,
        header: RunHeader,
        mut entries: impl Iterator<Item = Entry>,
        check_source: impl Fn() -> Result<()>,
    ) -> Result<Self> {
        let path = directory.join(format!("{:012}-{:012}.{RUN_EXTENSION}", header.first_height, header.last_height));
        write_and_open_file(&path, |writer| {
            writer.append_record(RecordKind::Value, &encode(&header))?;
            writer.append_header(RecordKind::Value, header.entry_count * ENTRY_BYTES as u64)?;
            let mut batch = Vec::new();
            loop {
                batch.clear();
                let batch_entries = entries.by_ref().take(BATCH_PAGE_COUNT * PAGE_BYTES / ENTRY_BYTES);
                batch.extend(batch_entries.map(|entry| entry.0.to_le_bytes()));
                check_source()?;
                if batch.is_empty() {
                    return Ok(());
                }
                writer.append_pages(batch.as_flattened())?;
            }
        })
        .and_then(Self::from_file)
    }

    fn count_pages(&self) -> u64 {
        self.entries.length.div_ceil(PAGE_BYTES as u64)
    }

    /// Pages past the end are empty.
    fn read_pages(&self, pages: Range<u64>) -> Result<Vec<Entry>> {
        let [start, end] = [pages.start, pages.end].map(|page| self.entries.length.min(page * PAGE_BYTES as u64));
        let bytes = self.file.read_range(self.entries, start..end).inspect_err(|error| {
            self.is_damaged.fetch_or(error.is_damage(), Ordering::Relaxed);
        })?;
        Ok(bytes.as_chunks().0.iter().map(|entry| Entry(u128::from_le_bytes(*entry))).collect())
    }

    pub fn read_batches(&self) -> impl Iterator<Item = Result<Vec<Entry>>> {
        (0..self.count_pages())
            .step_by(BATCH_PAGE_COUNT)
            .map(|page| self.read_pages(page..page + BATCH_PAGE_COUNT as u64))
    }

    /// Returns the index and entries of the first page whose last entry is at least `target`.
    fn find_page(&self, target: Entry) -> Result<(u64, Vec<Entry>)> {
        let (mut pages, mut hashes) = (0..self.count_pages(), 0..u64::MAX);
        let (mut end_page, mut step_count) = (Vec::new(), 0);
        while !pages.is_empty() {
            let page_count = pages.end - pages.start;
            let distance = if step_count < MAX_INTERPOLATION_STEPS {
                let hash_span = u128::from(hashes.end - hashes.start) + 1;
                (u128::from(target.key_hash() - hashes.start) * u128::from(page_count) / hash_span) as u64
            } else {
                page_count / 2
            };
            step_count += 1;
            let index = pages.start + distance;
            let page = self.read_pages(index..index + 1)?;
            let (first, last) = (page[0], page[page.len() - 1]);
            if last < target {
                (pages.start, hashes.start) = (index + 1, last.key_hash());
            } else if first > target {
                (pages.end, hashes.end, end_page) = (index, first.key_hash(), page);
            } else {
                return Ok((index, page));
            }
        }
        Ok((pages.end, end_page))
    }

    /// Returns the first `max_count` entries in `range`.
    pub fn find_entries(&self, range: &RangeInclusive<Entry>, max_count: usize) -> Result<Vec<Entry>> {
        if self.header.level == PLACEHOLDER_LEVEL {
            return Err(self.file.create_corruption_error(0, "the run waits for the replacement of a damaged block"));
        }
        let (mut index, mut page) = self.find_page(*range.start())?;
        let mut entries = Vec::new();
        loop {
            entries.extend(select_entries(&page, range).take(max_count - entries.len()));
            if entries.len() == max_count || page.last().is_none_or(|last| last >= range.end()) {
                return Ok(entries);
            }
            index += 1;
            page = self.read_pages(index..index + 1)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::TEMPORARY_EXTENSION;

    #[test]
    fn a_run_that_is_deleted_at_its_rename_is_readable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("000000000001-000000000002.run");
        // The writer follows this link and creates `path`, which the rename of the link then unlinks.
        std::os::unix::fs::symlink(&path, path.with_added_extension(TEMPORARY_EXTENSION)).unwrap();
        let header = RunHeader { index_key: [0; 16], first_height: 1, last_height: 2, level: 0, entry_count: 1 };
        let run = Run::create(directory.path(), header, [Entry(7)].into_iter(), || Ok(())).unwrap();
        assert!(!path.exists());
        assert!(run.find_entries(&(Entry(0)..=Entry(9)), 2).unwrap() == [Entry(7)]);
    }
}

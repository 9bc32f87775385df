//! An immutable sorted set of entries, in memory or in a file.
//!
//! A table is a sequence of groups, then the directory, then the directory's offset as a `u64`. A group has data pages and one
//! summary. Each page, summary and directory ends in an XXH3 checksum that is seeded with the table's number and its offset.
//!
//! | Part | Content, in little-endian numbers |
//! |---|---|
//! | Page | Keys, each followed by its fingerprint, or for a record by a `u32` length and the value |
//! | Summary | A Bloom filter of the group's prefixes, an [`Extent`] for each page, and the number of pages as a `u8` |
//! | Directory | An [`Extent`] for each summary |
//!
//! Only the directory stays in memory, so a search for an absent prefix costs one read.

use std::{
    borrow::Cow,
    cmp::Reverse,
    fs::{self, File},
    io::{self, Write},
    num::NonZeroU64,
    ops::{Range, RangeInclusive},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use nilvara_storage::{END_KEY, MergeTree, is_data_loss};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    IndexError, Result,
    keys::{Fingerprint, Key, Prefix},
    record::StoredRecord,
};

const PAGE_BYTES: usize = 4_000;
const MAX_GROUP_PAGE_COUNT: usize = 64;
/// Makes a summary about as long as a page.
const MAX_GROUP_PREFIX_COUNT: usize = 2_000;
/// Gives about 1% of false positives.
const PREFIXES_PER_FILTER_WORD: usize = 5;
const FILTER_BITS_PER_PREFIX: u64 = 5;
const CHECKSUM_BYTES: usize = 8;
const EXTENT_BYTES: usize = 28;
const WRITE_BYTES: usize = 256 << 10;

/// A page or a summary, without its checksum.
#[derive(Clone, Copy)]
struct Extent {
    first_key: Key,
    offset: u64,
    length: u32,
}

impl Extent {
    fn from_bytes(bytes: &[u8; EXTENT_BYTES]) -> Self {
        let (key, offset, length) = borsh::from_slice(bytes).expect("any bytes of this length decode");
        Self { first_key: Key(key), offset, length }
    }

    fn append_bytes(self, output: &mut Vec<u8>) {
        (self.first_key.0, self.offset, self.length).serialize(output).expect("a vector accepts every write");
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableInfo {
    /// Random, so that no file name recurs after a rebuild.
    pub number: u64,
    pub first_height: u64,
    pub last_height: u64,
    /// Below this height the table has only the accounts that the index retained when it wrote the table.
    pub first_unfiltered_height: u64,
}

/// Removes its file when dropped, unless the manifest lists it.
struct TableFile {
    file: File,
    path: PathBuf,
    is_listed: AtomicBool,
    /// The last extent at which a read has found damage.
    suspect_extent: Mutex<Option<Extent>>,
}

impl Drop for TableFile {
    fn drop(&mut self) {
        if !self.is_listed.load(Ordering::SeqCst) {
            fs::remove_file(&self.path).ok();
        }
    }
}

pub(crate) struct Table {
    pub info: TableInfo,
    pub byte_count: u64,
    /// See [`crate::absence_cache`]. Set before any reader sees the table.
    pub generation: AtomicU64,
    /// `None` if `bytes` has the table.
    file: Option<TableFile>,
    bytes: Vec<u8>,
    summaries: Vec<Extent>,
}

pub(crate) fn get_table_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:016x}.table"))
}

/// Returns the index and the bits of the filter's word for `prefix`.
fn select_filter_bits(prefix: Prefix, word_count: usize) -> (usize, u64) {
    let hash = (prefix.0 as u64 ^ (prefix.0 >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (0..FILTER_BITS_PER_PREFIX).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, bits)
}

/// Returns the words of a summary's filter, and its extents.
fn split_summary(summary: &[u8]) -> (&[[u8; 8]], &[[u8; EXTENT_BYTES]]) {
    let (&page_count, summary) = summary.split_last().expect("a summary ends in its page count");
    let (filter, extents) = summary.split_at(summary.len() - usize::from(page_count) * EXTENT_BYTES);
    (filter.as_chunks().0, extents.as_chunks().0)
}

fn convert_read_error(path: &Path, offset: u64, error: io::Error) -> IndexError {
    if is_data_loss(&error) || error.kind() == io::ErrorKind::UnexpectedEof {
        return IndexError::Damaged(format!("cannot read {} at offset {offset}: {error}", path.display()));
    }
    error.into()
}

/// Returns whether `result` is damage. Other errors remain errors.
pub(crate) fn detect_damage<T>(result: Result<T>) -> Result<bool> {
    match result {
        Err(IndexError::Damaged(_)) => Ok(true),
        result => result.map(|_| false),
    }
}

impl Table {
    pub fn open(directory: &Path, info: TableInfo) -> Result<Self> {
        let path = get_table_path(directory, info.number);
        let create_error = || IndexError::Damaged(format!("{} is truncated", path.display()));
        let (file, mut footer) = (File::open(&path).map_err(|error| convert_read_error(&path, 0, error))?, [0; 8]);
        let byte_count = file.metadata()?.len();
        let checksum_offset = byte_count.checked_sub(8 + CHECKSUM_BYTES as u64).ok_or_else(create_error)?;
        file.read_exact_at(&mut footer, byte_count - 8)
            .map_err(|error| convert_read_error(&path, byte_count - 8, error))?;
        let offset = u64::from_le_bytes(footer);
        let length = checksum_offset.checked_sub(offset).and_then(|length| u32::try_from(length).ok());
        let extent = Extent { first_key: Key(0), offset, length: length.ok_or_else(create_error)? };
        let file = Some(TableFile { file, path, is_listed: true.into(), suspect_extent: None.into() });
        let mut table = Self { info, byte_count, generation: 0.into(), file, bytes: Vec::new(), summaries: Vec::new() };
        table.summaries = table.read_extent(extent)?.as_chunks().0.iter().map(Extent::from_bytes).collect();
        Ok(table)
    }

    pub fn is_in_memory(&self) -> bool {
        self.file.is_none()
    }

    pub fn is_listed(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.is_listed.load(Ordering::SeqCst))
    }

    pub fn set_listed(&self, is_listed: bool) {
        self.file.iter().for_each(|file| file.is_listed.store(is_listed, Ordering::SeqCst));
    }

    fn read_extent(&self, extent @ Extent { offset, length, .. }: Extent) -> Result<Cow<'_, [u8]>> {
        let length = length as usize;
        let Some(TableFile { file, path, suspect_extent, .. }) = &self.file else {
            return Ok(self.bytes[offset as usize..][..length].into());
        };
        let mut bytes = vec![0; length + CHECKSUM_BYTES];
        let error = match file.read_exact_at(&mut bytes, offset) {
            Err(error) => convert_read_error(path, offset, error),
            Ok(())
                if xxh3_64_with_seed(&bytes[..length], self.info.number ^ offset).to_le_bytes() != bytes[length..] =>
            {
                IndexError::Damaged(format!("{} has a wrong checksum at offset {offset}", path.display()))
            }
            Ok(()) => {
                bytes.truncate(length);
                return Ok(bytes.into());
            }
        };
        if matches!(error, IndexError::Damaged(_)) {
            *suspect_extent.lock() = Some(extent);
        }
        Err(error)
    }

    /// Repeats the last read that has found damage, and returns its error if that is damage again.
    pub fn confirm_damage(&self) -> Option<IndexError> {
        let extent = self.file.as_ref()?.suspect_extent.lock().take()?;
        self.read_extent(extent).err().filter(|error| matches!(error, IndexError::Damaged(_)))
    }

    /// Calls `visit_entry` with the entries of the intact pages, ascending. Returns ranges that contain all other keys.
    pub fn scan_intact_pages(
        &self,
        mut visit_entry: impl FnMut(Key, &[u8]) -> Result<()>,
    ) -> Result<Vec<RangeInclusive<Key>>> {
        let (mut cursor, mut damaged_ranges) = (self.create_cursor(), Vec::new());
        for (group_index, group) in self.summaries.iter().enumerate() {
            let group_end = self.summaries.get(group_index + 1).map_or(Key(u128::MAX), |next| next.first_key);
            if detect_damage(cursor.load_group(group_index))? {
                damaged_ranges.push(group.first_key..=group_end);
                continue;
            }
            let first_keys = split_summary(&cursor.summary).1.iter().map(|bytes| Extent::from_bytes(bytes).first_key);
            let bounds = Vec::from_iter(first_keys.chain([group_end]));
            for (page_index, (&first_key, &end_key)) in bounds.iter().tuple_windows().enumerate() {
                if detect_damage(cursor.load_page(page_index))? {
                    damaged_ranges.push(first_key..=end_key);
                    continue;
                }
                while cursor.value.end < cursor.page.len() {
                    cursor.advance()?;
                    visit_entry(cursor.key.expect("the page has another entry"), cursor.value())?;
                }
            }
        }
        Ok(damaged_ranges)
    }

    /// Starts to read the summaries of the ascending `prefixes` into the page cache, so that the disk works on all at once.
    pub fn prefetch_summaries(&self, prefixes: impl Iterator<Item = Prefix>) {
        let Some(TableFile { file, .. }) = &self.file else { return };
        let indexes = prefixes.map(|prefix| self.find_group(*prefix.to_range().start())).dedup();
        // The caller reads the first at once.
        for &Extent { offset, length, .. } in indexes.skip(1).map(|index| &self.summaries[index]) {
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(
                file,
                offset,
                NonZeroU64::new(u64::from(length) + CHECKSUM_BYTES as u64),
                rustix::fs::Advice::WillNeed,
            )
            .ok();
        }
    }

    fn find_group(&self, key: Key) -> usize {
        self.summaries.partition_point(|extent| extent.first_key <= key).saturating_sub(1)
    }

    pub fn create_cursor(&self) -> Cursor<'_> {
        let (summary, page) = Default::default();
        Cursor { table: self, group_index: usize::MAX, summary, page_index: usize::MAX, page, key: None, value: 0..0 }
    }
}

/// Keeps its last summary and page, so ascending searches share their reads.
pub(crate) struct Cursor<'a> {
    table: &'a Table,
    group_index: usize,
    summary: Cow<'a, [u8]>,
    page_index: usize,
    page: Cow<'a, [u8]>,
    /// `None` after the last entry.
    pub key: Option<Key>,
    /// The range of the entry's value in `page`. The next entry follows it.
    value: Range<usize>,
}

impl Cursor<'_> {
    pub fn value(&self) -> &[u8] {
        &self.page[self.value.clone()]
    }

    fn load_group(&mut self, index: usize) -> Result<()> {
        if index != self.group_index {
            self.summary = self.table.read_extent(self.table.summaries[index])?;
            (self.group_index, self.page_index) = (index, usize::MAX);
        }
        Ok(())
    }

    fn load_page(&mut self, index: usize) -> Result<()> {
        if index != self.page_index {
            self.page = self.table.read_extent(Extent::from_bytes(&split_summary(&self.summary).1[index]))?;
            self.page_index = index;
        }
        self.value = 0..0;
        Ok(())
    }

    /// Moves to the first entry at or above `key`.
    pub fn seek_key(&mut self, key: Key) -> Result<()> {
        if self.table.summaries.is_empty() {
            return Ok(());
        }
        self.load_group(self.table.find_group(key))?;
        let extents = split_summary(&self.summary).1;
        self.load_page(extents.partition_point(|bytes| Extent::from_bytes(bytes).first_key <= key).saturating_sub(1))?;
        self.advance()?;
        while self.key.is_some_and(|current| current < key) {
            self.advance()?;
        }
        Ok(())
    }

    /// Returns `false` after the last page.
    #[cold]
    fn load_next_page(&mut self) -> Result<bool> {
        if self.page_index + 1 < split_summary(&self.summary).1.len() {
            self.load_page(self.page_index + 1)?;
        } else if self.group_index + 1 < self.table.summaries.len() {
            self.load_group(self.group_index + 1)?;
            self.load_page(0)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        if self.value.end == self.page.len() && !self.load_next_page()? {
            self.key = None;
            return Ok(());
        }
        let (key, rest) = self.page[self.value.end..].split_first_chunk().expect("a page has whole entries");
        let (key, start) = (Key(u128::from_le_bytes(*key)), self.value.end + size_of::<Key>());
        self.value = match rest.first_chunk().filter(|_| key.prefix().is_record()) {
            Some(length) => start + length.len()..start + length.len() + u32::from_le_bytes(*length) as usize,
            None => start..start + size_of::<Fingerprint>(),
        };
        self.key = Some(key);
        Ok(())
    }

    /// Appends the keys with `prefix`, which is not that of a record, to `keys`.
    pub fn collect_keys(&mut self, prefix: Prefix, keys: &mut Vec<(Key, Fingerprint)>) -> Result<()> {
        let (range, summaries) = (prefix.to_range(), &self.table.summaries);
        let group_index = self.table.find_group(*range.start());
        if summaries.get(group_index).is_none_or(|extent| extent.first_key > *range.end()) {
            return Ok(());
        }
        if summaries.get(group_index + 1).is_none_or(|next| next.first_key > *range.end()) {
            self.load_group(group_index)?;
            let filter = split_summary(&self.summary).0;
            let (index, bits) = select_filter_bits(prefix, filter.len());
            if filter.get(index).is_none_or(|word| u64::from_le_bytes(*word) & bits != bits) {
                return Ok(());
            }
        }
        self.seek_key(*range.start())?;
        while let Some(key) = self.key.filter(|key| key <= range.end()) {
            keys.push((key, *self.value().first_chunk().expect("an item has a fingerprint")));
            self.advance()?;
        }
        Ok(())
    }
}

/// Calls `visit_entry` with the entries of `tables` from `first_key` on, ascending, until it returns `false`. Of equal keys
/// it gets the value with the highest [rank](StoredRecord::rank_value).
pub(crate) fn scan_tables(
    tables: &[Arc<Table>],
    first_key: Key,
    mut visit_entry: impl FnMut(Key, &[u8]) -> Result<bool>,
) -> Result<()> {
    let mut cursors = Vec::from_iter(tables.iter().map(|table| table.create_cursor()));
    cursors.iter_mut().try_for_each(|cursor| cursor.seek_key(first_key))?;
    let get_key = |cursor: &Cursor| cursor.key.map_or(END_KEY, |key| key.0);
    let rank_cursor = |cursor: &Cursor| cursor.key.map(|_| StoredRecord::rank_value(cursor.value()));
    let wins_tie = |cursors: &[Cursor], left: usize, right: usize| {
        (rank_cursor(&cursors[left]), Reverse(left)) > (rank_cursor(&cursors[right]), Reverse(right))
    };
    let mut tree = MergeTree::new(cursors.iter().map(get_key).collect(), |left, right| wins_tie(&cursors, left, right));
    let mut last_key = None;
    while let Some(cursor) = cursors.get_mut(tree.get_first_index())
        && let Some(key) = cursor.key
    {
        if last_key.replace(key) != Some(key) && !visit_entry(key, cursor.value())? {
            break;
        }
        cursor.advance()?;
        let next_key = get_key(cursor);
        tree.replace_first_key(next_key, |left, right| wins_tie(&cursors, left, right));
    }
    Ok(())
}

pub(crate) struct TableWriter {
    /// Its `bytes` are those after the first `byte_count`, which are in the file.
    table: Table,
    /// The start of the open page in `table.bytes`, and its first key.
    page: Option<(usize, Key)>,
    pages: Vec<Extent>,
    prefixes: Vec<Prefix>,
}

impl TableWriter {
    /// Without a `directory`, the table stays in memory.
    pub fn create(directory: Option<&Path>, first_unfiltered_height: u64) -> Result<Self> {
        let info =
            TableInfo { number: rand::random(), first_height: u64::MAX, last_height: 0, first_unfiltered_height };
        let create_file = |path| {
            let file = File::options().read(true).write(true).create_new(true).open(&path);
            file.map(|file| TableFile { file, path, is_listed: false.into(), suspect_extent: None.into() })
        };
        let file = directory.map(|directory| create_file(get_table_path(directory, info.number))).transpose()?;
        let table = Table { info, byte_count: 0, generation: 0.into(), file, bytes: Vec::new(), summaries: Vec::new() };
        Ok(Self { table, page: None, pages: Vec::new(), prefixes: Vec::new() })
    }

    /// Keeps a table in memory from being copied as it grows to `entry_count` entries with values of `value_bytes`.
    pub fn reserve_entries(&mut self, entry_count: usize, value_bytes: usize) {
        if self.table.is_in_memory() {
            let byte_count = entry_count * (size_of::<Key>() + size_of::<u32>()) + value_bytes;
            self.table.bytes.reserve(byte_count + byte_count / 32 + 2 * EXTENT_BYTES + 4 * CHECKSUM_BYTES);
        }
    }

    /// The keys must ascend.
    #[inline]
    pub fn append_entry(&mut self, key: Key, value: &[u8]) -> Result<()> {
        let (Table { bytes, info, .. }, height) = (&mut self.table, key.location().height);
        (info.first_height, info.last_height) = (info.first_height.min(height), info.last_height.max(height));
        let (page_start, _) = *self.page.get_or_insert((bytes.len(), key));
        bytes.extend_from_slice(&key.0.to_le_bytes());
        if key.prefix().is_record() {
            bytes.extend_from_slice(&(value.len() as u32).to_le_bytes());
        } else {
            self.prefixes.push(key.prefix());
        }
        // A constant length needs no call of `memcpy`.
        match <&Fingerprint>::try_from(value) {
            Ok(fingerprint) => bytes.extend_from_slice(fingerprint),
            Err(_) => bytes.extend_from_slice(value),
        }
        if bytes.len() - page_start >= PAGE_BYTES {
            self.close_page();
            if self.pages.len() == MAX_GROUP_PAGE_COUNT || self.prefixes.len() >= MAX_GROUP_PREFIX_COUNT {
                self.close_group();
                self.write_bytes(WRITE_BYTES)?;
            }
        }
        Ok(())
    }

    /// Appends the checksum of the bytes from `start` on.
    fn close_extent(&mut self, start: usize, first_key: Key) -> Extent {
        let Table { bytes, info, byte_count, .. } = &mut self.table;
        let extent = Extent { first_key, offset: *byte_count + start as u64, length: (bytes.len() - start) as u32 };
        bytes.extend(xxh3_64_with_seed(&bytes[start..], info.number ^ extent.offset).to_le_bytes());
        extent
    }

    fn close_page(&mut self) {
        if let Some((start, first_key)) = self.page.take() {
            let extent = self.close_extent(start, first_key);
            self.pages.push(extent);
        }
    }

    fn close_group(&mut self) {
        let Some(&Extent { first_key, .. }) = self.pages.first() else { return };
        let mut filter = vec![0; self.prefixes.len().div_ceil(PREFIXES_PER_FILTER_WORD)];
        for prefix in self.prefixes.drain(..) {
            let (index, bits) = select_filter_bits(prefix, filter.len());
            filter[index] |= bits;
        }
        let (start, page_count) = (self.table.bytes.len(), self.pages.len() as u8);
        self.table.bytes.extend(filter.into_iter().flat_map(u64::to_le_bytes));
        self.pages.drain(..).for_each(|extent| extent.append_bytes(&mut self.table.bytes));
        self.table.bytes.push(page_count);
        let extent = self.close_extent(start, first_key);
        self.table.summaries.push(extent);
    }

    fn write_bytes(&mut self, min_byte_count: usize) -> Result<()> {
        let Table { file: Some(file), bytes, byte_count, .. } = &mut self.table else { return Ok(()) };
        if bytes.len() >= min_byte_count {
            file.file.write_all(bytes)?;
            *byte_count += bytes.len() as u64;
            bytes.clear();
        }
        Ok(())
    }

    /// Syncs the file, but not its directory.
    pub fn finish_table(mut self) -> Result<Arc<Table>> {
        self.close_page();
        self.close_group();
        let start = self.table.bytes.len();
        self.table.summaries.iter().for_each(|extent| extent.append_bytes(&mut self.table.bytes));
        let offset = self.close_extent(start, Key(0)).offset;
        self.table.bytes.extend(offset.to_le_bytes());
        self.write_bytes(0)?;
        self.table.file.iter().try_for_each(|file| file.file.sync_data())?;
        self.table.byte_count += self.table.bytes.len() as u64;
        self.table.bytes.shrink_to_fit();
        Ok(self.table.into())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use nilvara_types::PublicKey;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::keys::{KeyHasher, Location};

    /// Has records of any length, and prefixes that span several pages and groups.
    fn generate_entries(seed: u64, entry_count: usize) -> BTreeMap<Key, Vec<u8>> {
        let mut random = StdRng::seed_from_u64(seed);
        let generate_entry = |_| {
            let account = KeyHasher([0; 16]).hash_account(&PublicKey([random.random_range(0..3); 32]));
            let item = if random.random() { random.random_range(0..2) } else { random.random_range(0..20_000) };
            let location =
                Location { height: random.random_range(1..100), transaction_index: random.random_range(0..99) };
            let prefix = Prefix(account.get_record_prefix().0 | item);
            let max_length = if random.random_bool(0.01) { 9_000 } else { 40 };
            let length = if item == 0 { random.random_range(0..max_length) } else { size_of::<Fingerprint>() };
            (prefix.build_key(item > 0 && random.random(), location), vec![seed as u8; length])
        };
        (0..entry_count).map(generate_entry).collect()
    }

    fn write_table(directory: Option<&Path>, entries: &BTreeMap<Key, Vec<u8>>) -> Arc<Table> {
        let mut writer = TableWriter::create(directory, 0).unwrap();
        entries.iter().for_each(|(&key, value)| writer.append_entry(key, value).unwrap());
        writer.finish_table().unwrap()
    }

    fn list_lengths(tables: &[Arc<Table>], first_key: Key) -> Result<Vec<(Key, usize)>> {
        let mut lengths = Vec::new();
        scan_tables(tables, first_key, |key, value| {
            lengths.push((key, value.len()));
            Ok(true)
        })?;
        Ok(lengths)
    }

    #[test]
    fn searches_and_scans_match_a_sorted_map() {
        let (directory, mut tables, mut expected) = (tempfile::tempdir().unwrap(), Vec::new(), BTreeMap::new());
        for (seed, entry_count) in (0..).zip([0, 1, 250, 3_000, 60_000, 60_000]) {
            let entries = generate_entries(seed, entry_count);
            let table = write_table((seed % 2 == 0).then_some(directory.path()), &entries);
            let table = if seed % 2 == 0 { Table::open(directory.path(), table.info).unwrap().into() } else { table };
            let mut cursor = table.create_cursor();
            let mut prefixes = Vec::from_iter(entries.keys().chain(expected.keys()).map(|key| key.prefix()));
            prefixes.dedup();
            for prefix in prefixes.into_iter().filter(|prefix| !prefix.is_record()) {
                let mut keys = Vec::new();
                cursor.collect_keys(prefix, &mut keys).unwrap();
                assert!(
                    keys.iter().map(|entry| &entry.0).eq(entries.range(prefix.to_range()).map(|entry| entry.0)),
                    "{prefix:?}"
                );
            }
            for (key, value) in entries {
                expected.entry(key).and_modify(|length| *length = value.len().max(*length)).or_insert(value.len());
            }
            tables.push(table);
        }
        for first_key in expected.keys().step_by(9_001).flat_map(|key| [key.0 - 1, key.0]).chain([u128::MAX]).map(Key) {
            let expected = Vec::from_iter(expected.range(first_key..).map(|(key, length)| (*key, *length)));
            assert_eq!(list_lengths(&tables, first_key).unwrap(), expected);
        }
    }

    #[test]
    fn damage_to_any_byte_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let table = write_table(Some(directory.path()), &generate_entries(1, 300));
        let path = get_table_path(directory.path(), table.info.number);
        let content = fs::read(&path).unwrap();
        for index in (0..content.len()).filter(|index| index % 13 == 0 || index + 200 > content.len()) {
            let mut flipped = content.clone();
            flipped[index] ^= 0x10;
            for variant in [&flipped[..], &content[..index]] {
                fs::write(&path, variant).unwrap();
                let result =
                    Table::open(directory.path(), table.info).and_then(|table| list_lengths(&[table.into()], Key(0)));
                assert!(matches!(result, Err(IndexError::Damaged(_))), "offset {index}");
            }
        }
        drop(table);
        assert!(matches!(Table::open(directory.path(), TableInfo::default()), Err(IndexError::Damaged(_))));
        assert!(!path.exists());
    }
}

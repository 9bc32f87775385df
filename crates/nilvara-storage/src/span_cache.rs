//! A cache on disk of values that readers derive from a span of committed heights. Any of its files may be missing.

use std::{
    ops::{Range, RangeInclusive},
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::Hash;
use parking_lot::Mutex;

use crate::{
    Result, StoreOptions, StoreReader,
    directory::{INDEX_DIRECTORY, list_files, remove_file, require_available_bytes},
    record::{RecordFile, read_value_file, write_value_file},
};

const SPAN_EXTENSION: &str = "span";

/// Two writers of one file would share its temporary name.
static WRITE_LOCK: Mutex<()> = Mutex::new(());

/// Short spans are numerous, so they move to the archive with their last block. Long ones and single heights stay local.
fn is_short_span(heights: &RangeInclusive<u64>) -> bool {
    (1..1_024).contains(&(heights.end() - heights.start()))
}

impl StoreReader {
    fn get_span_directory(&self) -> PathBuf {
        self.epoch_directory.with_file_name(INDEX_DIRECTORY)
    }

    /// Paths sort by the span's last height.
    fn get_span_path(&self, kind: &str, heights: &RangeInclusive<u64>) -> PathBuf {
        let name = format!("{:012}-from-{}-{kind}.{SPAN_EXTENSION}", heights.end(), heights.start());
        self.get_span_directory().join(name)
    }

    fn find_last_hash(&self, heights: &RangeInclusive<u64>) -> Option<Hash> {
        Some(self.read_summary(*heights.end()).ok()?.into_option()?.hash)
    }

    pub fn has_span_value(&self, kind: &str, heights: &RangeInclusive<u64>) -> bool {
        self.get_span_path(kind, heights).exists()
    }

    /// Returns `None` if the value is missing or damaged, or was derived from another chain. `kind` names the type of
    /// the value and the version of its format.
    pub fn read_span_value<T: BorshDeserialize>(&self, kind: &str, heights: &RangeInclusive<u64>) -> Option<T> {
        let path = self.get_span_path(kind, heights);
        let read_archived = || {
            let name = path.file_name()?.to_str().filter(|_| is_short_span(heights))?;
            borsh::from_slice(&self.read_archived_span(*heights.end(), name)?).ok()
        };
        let (last_hash, value): (Hash, T) = read_value_file(&path).ok().or_else(read_archived)?;
        (last_hash == self.find_last_hash(heights)?).then_some(value)
    }

    /// A failure only costs a later reader time, so it is logged.
    pub fn write_span_value(&self, kind: &str, heights: &RangeInclusive<u64>, value: &impl BorshSerialize) {
        let Some(last_hash) = self.find_last_hash(heights) else { return };
        let _guard = WRITE_LOCK.lock();
        let result = require_available_bytes(&self.get_span_directory(), StoreOptions::default().reserved_bytes)
            .and_then(|()| write_value_file(&self.get_span_path(kind, heights), &(last_hash, value)));
        if let Err(error) = result {
            tracing::warn!(%error, kind, "cannot cache a value of the history");
        }
    }

    /// Returns the files whose heights and kind satisfy `predicate`.
    fn list_span_files(&self, predicate: impl Fn(RangeInclusive<u64>, &str) -> bool) -> Result<Vec<PathBuf>> {
        let is_selected = |path: &PathBuf| {
            let (last_height, rest) = path.file_name()?.to_str()?.split_once("-from-")?;
            let (first_height, kind) = rest.split_once('-')?;
            Some(predicate(first_height.parse().ok()?..=last_height.parse().ok()?, kind))
        };
        let paths = list_files(&self.get_span_directory(), SPAN_EXTENSION)?.into_iter();
        Ok(paths.filter(|path| is_selected(path) == Some(true)).collect())
    }

    /// Deletes each value whose kind starts with `kind_prefix`, if the last height of its span satisfies `predicate`.
    pub fn remove_span_values(&self, kind_prefix: &str, predicate: impl Fn(u64) -> bool) -> Result<()> {
        let paths = self.list_span_files(|heights, kind| kind.starts_with(kind_prefix) && predicate(*heights.end()))?;
        paths.iter().try_for_each(|path| remove_file(path))
    }

    /// Returns the names and contents of the intact files of the short spans that end in `heights`.
    pub(crate) fn read_short_spans(&self, heights: Range<u64>) -> Result<Vec<(String, Vec<u8>)>> {
        let read_file = |path: &PathBuf| {
            let file = RecordFile::open(path).ok()?;
            Some((path.file_name()?.to_str()?.to_owned(), file.read_extent(file.read_header(0).ok()?.1).ok()?))
        };
        let paths = self.list_span_files(|span, _| is_short_span(&span) && heights.contains(span.end()))?;
        Ok(paths.iter().filter_map(read_file).collect())
    }

    pub(crate) fn remove_short_spans(&self, predicate: impl Fn(u64) -> bool) -> Result<()> {
        let paths = self.list_span_files(|span, _| is_short_span(&span) && predicate(*span.end()))?;
        paths.iter().try_for_each(|path| remove_file(path))
    }

    /// Deletes the values of the spans that end below `height`.
    pub fn remove_span_values_below(&self, height: u64) -> Result<()> {
        let directory = self.get_span_directory();
        let first_kept_path = directory.join(format!("{height:012}"));
        let mut paths = list_files(&directory, SPAN_EXTENSION)?.into_iter().filter(|path| *path < first_kept_path);
        paths.try_for_each(|path| remove_file(&path))
    }
}

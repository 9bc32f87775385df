//! A cache on disk of values that readers derive from a span of committed heights. Any of its files may be missing.

use std::{ops::RangeInclusive, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::Hash;
use parking_lot::Mutex;

use crate::{
    Result, StoreOptions, StoreReader,
    directory::{INDEX_DIRECTORY, list_files, remove_file, require_available_bytes},
    record::{read_value_file, write_value_file},
};

const SPAN_EXTENSION: &str = "span";

/// Two writers of one file would share its temporary name.
static WRITE_LOCK: Mutex<()> = Mutex::new(());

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
        let (last_hash, value): (Hash, T) = read_value_file(&self.get_span_path(kind, heights)).ok()?;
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

    /// Deletes each value whose kind starts with `kind_prefix`, if the last height of its span satisfies `predicate`.
    pub fn remove_span_values(&self, kind_prefix: &str, predicate: impl Fn(u64) -> bool) -> Result<()> {
        let parse_last_height = |path: &PathBuf| {
            let (last_height, rest) = path.file_name()?.to_str()?.split_once("-from-")?;
            rest.split_once('-')?.1.starts_with(kind_prefix).then(|| last_height.parse().ok())?
        };
        let paths = list_files(&self.get_span_directory(), SPAN_EXTENSION)?.into_iter();
        paths.filter(|path| parse_last_height(path).is_some_and(&predicate)).try_for_each(|path| remove_file(&path))
    }

    /// Deletes the values of the spans that end below `height`.
    pub fn remove_span_values_below(&self, height: u64) -> Result<()> {
        let directory = self.get_span_directory();
        let first_kept_path = directory.join(format!("{height:012}"));
        let mut paths = list_files(&directory, SPAN_EXTENSION)?.into_iter().filter(|path| *path < first_kept_path);
        paths.try_for_each(|path| remove_file(&path))
    }
}

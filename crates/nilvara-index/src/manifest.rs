//! The file that lists the stored tables, and what they are complete for. It is replaced atomically.

use std::{collections::BTreeMap, fs, ops::Range, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_storage::{read_optional_value_file, write_value_file};
use nilvara_types::{Hash, PublicKey};
use rangemap::RangeSet;

use crate::{
    IndexError, Result,
    keys::KeyHasher,
    table::{TableInfo, get_table_path},
};

/// The name has the format's version. The index deletes the files of any other, and rebuilds them.
const FILE_NAME: &str = "manifest-1";

/// Retains one account, and states how much of it the tables have beyond the covered heights.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountMark {
    /// The tables have all of the account's batches up to this height.
    pub batch_height: u64,
    /// Likewise for its plain transactions.
    pub plain_height: u64,
    /// Nothing of the account is dropped from this height on.
    pub first_retained_height: u64,
    /// The index's height at the last look-up.
    pub use_height: u64,
    /// What fetching the account again would cost.
    pub transaction_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    /// The highest block that the index has reached. `ranges` lacks it if the store lacked its payload.
    pub height: u64,
    pub hash: Hash,
    /// The heights whose blocks were indexed, as maximal ascending ranges.
    pub ranges: Vec<Range<u64>>,
    /// At these heights the tables may lack every account that is neither served nor marked.
    pub dropped_heights: Range<u64>,
    pub marks: BTreeMap<PublicKey, AccountMark>,
}

impl Coverage {
    pub fn list_indexed_heights(&self) -> RangeSet<u64> {
        self.ranges.iter().cloned().collect()
    }

    /// Returns the heights at which the tables have all transactions of an account that is retained from `first_retained_height` on.
    pub fn list_covered_heights(&self, first_retained_height: u64) -> RangeSet<u64> {
        let mut heights = self.list_indexed_heights();
        let dropped_heights = self.dropped_heights.start..self.dropped_heights.end.min(first_retained_height);
        if !dropped_heights.is_empty() {
            heights.remove(dropped_heights);
        }
        heights
    }

    /// Turns the dropped heights into a gap for all accounts, after the marks have recorded what the tables have there.
    pub fn forget_dropped_heights(&mut self) {
        let mut marks = std::mem::take(&mut self.marks);
        for mark in marks.values_mut() {
            let heights = self.list_covered_heights(std::mem::take(&mut mark.first_retained_height));
            let advance_height = |height: u64| heights.get(&(height + 1)).map_or(height, |range| range.end - 1);
            mark.batch_height = advance_height(mark.batch_height.max(self.dropped_heights.start.saturating_sub(1)));
            mark.plain_height = advance_height(mark.plain_height);
        }
        self.ranges = self.list_covered_heights(u64::MAX).into_iter().collect();
        (self.dropped_heights, self.marks) = (0..0, marks);
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub hasher: KeyHasher,
    /// Whether no table refers to the store's blocks.
    pub stores_bodies: bool,
    /// Identifies the set of served accounts.
    pub served_hash: u64,
    pub coverage: Coverage,
    pub tables: Vec<TableInfo>,
}

impl Manifest {
    pub fn read(directory: &Path) -> Result<Option<Self>> {
        read_optional_value_file(&directory.join(FILE_NAME))
            .map_err(|error| if error.is_damage() { IndexError::Damaged(error.to_string()) } else { error.into() })
    }

    /// Also makes the names of the tables durable.
    pub fn write(&self, directory: &Path) -> Result<()> {
        Ok(write_value_file(&directory.join(FILE_NAME), self)?)
    }
}

/// Removes everything in `directory` but `manifest` and its tables.
pub(crate) fn remove_other_files(directory: &Path, manifest: Option<&Manifest>) -> Result<()> {
    let tables = manifest.iter().flat_map(|manifest| &manifest.tables);
    let paths = tables.map(|table| get_table_path(directory, table.number));
    let paths = Vec::from_iter(paths.chain(manifest.map(|_| directory.join(FILE_NAME))));
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if !paths.contains(&path) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
    }
    Ok(())
}

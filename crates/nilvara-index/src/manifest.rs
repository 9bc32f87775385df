//! The file that lists the stored tables, and what they are complete for. It is replaced atomically.

use std::{collections::BTreeMap, fs, io, ops::Range, path::Path, time::UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_storage::{StorageError, read_optional_value_file, write_value_file};
use nilvara_types::{Hash, PublicKey};
use rangemap::RangeSet;

use crate::{
    IndexError, Result,
    keys::KeyHasher,
    table::{TableInfo, get_table_path},
};

/// The name has the format's version.
const FILE_NAME: &str = "manifest-2";
/// Exists once the tables may have the only copy of a transaction, because they are unreadable without the manifest's hasher.
const COPY_NAME: &str = "manifest-2-copy";
/// Of release 1e56fed8, which deletes all tables without it. So it is written with the copy, for a node that is rolled back.
const VERSION_1_NAME: &str = "manifest-1";
const DISCARDED_DIRECTORY: &str = "discarded";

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
    /// The heights at which the tables may refer to the store's blocks.
    pub pointer_ranges: Vec<Range<u64>>,
    /// No reader uses these tables, and no field above relies on them. Their files are kept.
    pub damaged_tables: Vec<TableInfo>,
}

/// Applies `update` to the heights of `ranges`.
pub(crate) fn update_ranges(ranges: &mut Vec<Range<u64>>, update: impl FnOnce(&mut RangeSet<u64>)) {
    let mut heights = RangeSet::from_iter(ranges.drain(..));
    update(&mut heights);
    ranges.extend(heights);
}

impl Coverage {
    /// Withdraws every claim about `heights`. The entries stay, so a fetch can verify an account from them again.
    fn remove_heights(&mut self, heights: Range<u64>) {
        if heights.is_empty() {
            return;
        }
        update_ranges(&mut self.ranges, |set| set.remove(heights.clone()));
        let last_height = heights.start.saturating_sub(1);
        for mark in self.marks.values_mut() {
            (mark.batch_height, mark.plain_height) =
                (mark.batch_height.min(last_height), mark.plain_height.min(last_height));
        }
    }

    /// Turns the heights with pointers into gaps, so that the index copies their transactions before the store prunes them.
    pub fn remove_pointer_heights(&mut self) {
        std::mem::take(&mut self.pointer_ranges).into_iter().for_each(|heights| self.remove_heights(heights));
    }

    /// Returns whether the tables have copied the transactions of some indexed height.
    pub fn has_bodies(&self) -> bool {
        let pointer_heights = RangeSet::from_iter(self.pointer_ranges.iter().cloned());
        self.ranges.iter().any(|heights| pointer_heights.gaps(heights).next().is_some())
    }

    /// Returns whether the blocks of the damaged table `info` are indexed again, for every account.
    pub fn is_replaced(&self, info: &TableInfo) -> bool {
        let heights = info.first_height..info.last_height + 1;
        heights.is_empty() || self.list_covered_heights(u64::MAX).gaps(&heights).next().is_none()
    }

    /// Returns the highest height below `end_height` at which the tables may refer to the store's blocks.
    pub fn find_pointer_height(&self, end_height: u64) -> Option<u64> {
        self.pointer_ranges
            .iter()
            .rfind(|heights| heights.start < end_height)
            .map(|heights| heights.end.min(end_height) - 1)
    }

    pub fn add_damaged_table(&mut self, info: TableInfo) {
        self.remove_heights(info.first_height..info.last_height + 1);
        self.damaged_tables.push(info);
    }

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
    /// Identifies the set of served accounts.
    pub served_hash: u64,
    pub coverage: Coverage,
    pub tables: Vec<TableInfo>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version1Manifest {
    pub hasher: KeyHasher,
    /// Whether no table refers to the store's blocks.
    pub stores_bodies: bool,
    pub served_hash: u64,
    pub last_block: (u64, Hash),
    pub ranges: Vec<Range<u64>>,
    pub dropped_heights: Range<u64>,
    pub marks: BTreeMap<PublicKey, AccountMark>,
    pub tables: Vec<TableInfo>,
}

impl From<Version1Manifest> for Manifest {
    fn from(old: Version1Manifest) -> Self {
        let Version1Manifest {
            hasher,
            served_hash,
            last_block: (height, hash),
            ranges,
            dropped_heights,
            mut marks,
            tables,
            ..
        } = old;
        // A peer could forge a batch in these heights, so each account is verified again at its next look-up.
        marks.values_mut().for_each(|mark| mark.batch_height = 0);
        let pointer_ranges = if old.stores_bodies { Vec::new() } else { ranges.clone() };
        let coverage =
            Coverage { height, hash, ranges, dropped_heights, marks, pointer_ranges, damaged_tables: Vec::new() };
        Self { hasher, served_hash, coverage, tables }
    }
}

impl From<Manifest> for Version1Manifest {
    fn from(Manifest { hasher, served_hash, coverage, tables }: Manifest) -> Self {
        let Coverage { height, hash, ranges, dropped_heights, marks, pointer_ranges, .. } = coverage;
        let stores_bodies = pointer_ranges.is_empty();
        Self { hasher, stores_bodies, served_hash, last_block: (height, hash), ranges, dropped_heights, marks, tables }
    }
}

fn remove_optional_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl Manifest {
    /// If `has_bodies`, the tables may have the only copy of a transaction, and only wrong bytes count as damage.
    pub fn read(directory: &Path, has_bodies: bool) -> Result<Option<Self>> {
        let read_file = |name| read_optional_value_file::<Self>(&directory.join(name));
        let result = match read_file(FILE_NAME) {
            Ok(Some(manifest)) => Ok(Some(manifest)),
            Err(error) if !error.is_damage() => Err(error),
            first => match read_file(COPY_NAME) {
                Ok(None) => first,
                Err(error) if error.is_damage() && first.is_err() => first,
                second => second,
            },
        };
        let read_version_1 = || read_optional_value_file::<Version1Manifest>(&directory.join(VERSION_1_NAME));
        let result = result.transpose().or_else(|| read_version_1().map(|old| old.map(Self::from)).transpose());
        result.transpose().map_err(|error| match error {
            StorageError::Io { .. } if has_bodies => error.into(),
            error if error.is_damage() => IndexError::Damaged(error.to_string()),
            error => error.into(),
        })
    }

    /// Returns whether an earlier run has copied transactions into the tables in `directory`.
    pub fn has_copy(directory: &Path) -> io::Result<bool> {
        fs::exists(directory.join(COPY_NAME))
    }

    /// Also makes the names of the tables durable.
    pub fn write(&self, directory: &Path, keeps_copy: bool) -> Result<()> {
        if keeps_copy {
            write_value_file(&directory.join(COPY_NAME), self)?;
        }
        write_value_file(&directory.join(FILE_NAME), self)?;
        let path = directory.join(VERSION_1_NAME);
        if keeps_copy {
            Ok(write_value_file(&path, &Version1Manifest::from(self.clone()))?)
        } else {
            Ok(remove_optional_file(&path)?)
        }
    }

    /// Removes what an interrupted flush, merge or fetch has left in `directory`.
    pub fn remove_other_files(&self, directory: &Path) -> Result<()> {
        let tables = self.tables.iter().chain(&self.coverage.damaged_tables);
        let own_paths = [FILE_NAME, COPY_NAME, VERSION_1_NAME].map(|name| directory.join(name));
        let paths = Vec::from_iter(tables.map(|table| get_table_path(directory, table.number)).chain(own_paths));
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if !paths.contains(&path) && !path.is_dir() {
                tracing::info!("deleting {}, which the payment index does not list", path.display());
                remove_optional_file(&path)?;
            }
        }
        Ok(())
    }
}

/// Clears `directory` for a new index. If `has_bodies`, its files move to a subdirectory instead of being deleted.
pub(crate) fn discard_files(directory: &Path, has_bodies: bool) -> io::Result<()> {
    let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.is_dir());
    // After a crash, no manifest lists a removed table.
    paths.sort_by_key(|path| path.extension().is_some());
    if paths.is_empty() {
        return Ok(());
    }
    if !has_bodies {
        tracing::warn!("deleting the files of {}, which are rebuilt from the blocks", directory.display());
        return paths.iter().try_for_each(|path| remove_optional_file(path));
    }
    let time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let target = directory.join(DISCARDED_DIRECTORY).join(time_ns.to_string());
    tracing::warn!("moving an unusable payment index to {}; delete it if a peer has the history", target.display());
    fs::create_dir_all(&target)?;
    paths.iter().try_for_each(|path| fs::rename(path, target.join(path.file_name().unwrap_or_default())))
}

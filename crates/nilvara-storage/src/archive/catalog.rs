//! The node's own record of its packs, and of since when it has served each account.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use foldhash::HashMap;
use nilvara_types::PublicKey;
use parking_lot::{Mutex, RwLock};
use rangemap::{RangeMap, RangeSet};

use super::format::{PackEntry, get_epoch_directory};
use crate::{
    AccountSet, Result,
    directory::{TEMPORARY_EXTENSION, create_directory, list_files, remove_file},
    error::PathContext,
    record::{read_optional_value_file, read_value_file, write_value_file},
};

/// A file has the entries of one epoch. The number is the version of its format.
const PACKS_EXTENSION: &str = "packs-1";
const SERVED_FILE: &str = "served-accounts-1";

type Generations = BTreeMap<PublicKey, Vec<Range<u32>>>;

pub struct Catalog {
    pub directory: PathBuf,
    /// By first height. No two overlap.
    packs: RwLock<BTreeMap<u64, Arc<PackEntry>>>,
    /// The `served_generation` of each height in `packs`.
    height_generations: RwLock<RangeMap<u64, u32>>,
    /// Those whose extracts have each account. Each start with new served accounts begins a generation.
    generations: HashMap<PublicKey, Vec<Range<u32>>>,
    pub served_generation: u32,
    has_packs: bool,
    /// Whether the disk has `generations`.
    has_stored_generations: AtomicBool,
    /// Each insertion rewrites the file of its epoch.
    insertion_lock: Mutex<()>,
}

/// A catalog without packs has these two copies instead of [`SERVED_FILE`], because all its extracts are useless without them.
fn list_generation_paths(directory: &Path) -> [PathBuf; 2] {
    ["served-generations-1", "served-generations-1-copy"].map(|name| directory.join(name))
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "a file of the catalog is damaged, so its heights count as missing");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns `None` if `directory` does not exist. Forgets the entries above `max_height`, and returns the highest generation of all.
fn read_entries(directory: &Path, max_height: u64) -> Result<Option<(Vec<Arc<PackEntry>>, u32)>> {
    if !directory.try_exists().with_path(directory)? {
        return Ok(None);
    }
    let (mut packs, mut last_generation) = (Vec::new(), 0);
    list_files(directory, TEMPORARY_EXTENSION)?.iter().try_for_each(|path| remove_file(path))?;
    for path in list_files(directory, PACKS_EXTENSION)? {
        let mut entries: Vec<Arc<PackEntry>> = ignore_damage(read_value_file(&path))?.unwrap_or_default();
        last_generation = entries.iter().fold(last_generation, |max, entry| entry.served_generation.max(max));
        if entries.extract_if(.., |entry| entry.last_height > max_height).count() > 0 {
            write_value_file(&path, &entries)?;
        }
        packs.extend(entries);
    }
    Ok(Some((packs, last_generation)))
}

impl Catalog {
    fn new(directory: &Path, entries: Vec<Arc<PackEntry>>, generations: Generations, served_generation: u32) -> Self {
        let height_generations = entries.iter().map(|entry| (entry.get_heights(), entry.served_generation));
        Self {
            directory: directory.into(),
            height_generations: RangeMap::from_iter(height_generations).into(),
            packs: BTreeMap::from_iter(entries.into_iter().map(|entry| (entry.first_height, entry))).into(),
            generations: generations.into_iter().collect(),
            served_generation,
            has_packs: true,
            has_stored_generations: false.into(),
            insertion_lock: Mutex::default(),
        }
    }

    /// Forgets the packs above `stored_height`, because a restored log may continue with other blocks. Creates no file
    /// unless `directory` exists.
    pub fn open(directory: &Path, stored_height: u64, served_accounts: &AccountSet) -> Result<Self> {
        let entries = read_entries(directory, stored_height)?;
        let has_directory = entries.is_some();
        let (entries, last_generation) = entries.unwrap_or_default();
        let stored = ignore_damage(read_optional_value_file(&directory.join(SERVED_FILE)))?;
        let previous_generations: BTreeMap<PublicKey, u32> = stored.flatten().unwrap_or_default();
        let get_generation = |account| previous_generations.get(account).copied().unwrap_or(last_generation + 1);
        let served_generation = served_accounts.iter().map(get_generation).max().unwrap_or(0);
        let is_changed = served_accounts.len() != previous_generations.len()
            || served_accounts.iter().any(|account| !previous_generations.contains_key(account));
        let generations =
            served_accounts.iter().map(|account| (*account, Vec::from([get_generation(account)..u32::MAX; 1])));
        let catalog = Self::new(directory, entries, generations.collect(), served_generation);
        if has_directory && is_changed {
            catalog.write_generations()?;
        }
        Ok(catalog)
    }

    /// Opens a catalog whose extracts are the only copy. It forgets no entry, and no account that was served earlier.
    pub fn open_without_packs(directory: &Path, served_accounts: &AccountSet) -> Result<Self> {
        let (entries, last_generation) = read_entries(directory, u64::MAX)?.unwrap_or_default();
        let read_copy = |path: PathBuf| Ok(ignore_damage(read_optional_value_file(&path))?.flatten());
        let stored = list_generation_paths(directory).into_iter().find_map(|path| read_copy(path).transpose());
        let mut generations: Generations = stored.transpose()?.unwrap_or_default();
        let served_generation =
            generations.values().flatten().map(|range| range.end).fold(last_generation + 1, u32::max);
        for account in served_accounts {
            let ranges = generations.entry(*account).or_default();
            let start =
                ranges.pop_if(|range| range.end == served_generation).map_or(served_generation, |range| range.start);
            ranges.push(start..served_generation + 1);
        }
        Ok(Self { has_packs: false, ..Self::new(directory, entries, generations, served_generation) })
    }

    fn write_generations(&self) -> Result<()> {
        if self.has_packs {
            let first_generations = self.generations.iter().map(|(account, ranges)| (account, ranges[0].start));
            return write_value_file(&self.directory.join(SERVED_FILE), &BTreeMap::from_iter(first_generations));
        }
        let generations = BTreeMap::from_iter(&self.generations);
        list_generation_paths(&self.directory).iter().try_for_each(|path| write_value_file(path, &generations))
    }

    fn has_account(&self, generation: u32, account: &PublicKey) -> bool {
        self.generations.get(account).is_some_and(|ranges| ranges.iter().any(|range| range.contains(&generation)))
    }

    /// Returns whether the extract of `entry` has every transaction of `account`.
    pub fn covers_account(&self, entry: &PackEntry, account: &PublicKey) -> bool {
        self.has_account(entry.served_generation, account)
    }

    /// Returns the heights whose extracts have every transaction of `accounts`.
    pub fn list_covered_heights(&self, accounts: &AccountSet) -> RangeSet<u64> {
        let has_accounts = |generation: u32| accounts.iter().all(|account| self.has_account(generation, account));
        let generations = self.height_generations.read();
        generations
            .iter()
            .filter(|(_, generation)| has_accounts(**generation))
            .map(|(heights, _)| heights.clone())
            .collect()
    }

    /// Adds or replaces an entry durably.
    pub fn insert_pack(&self, entry: PackEntry, epoch_length: u64) -> Result<()> {
        let _guard = self.insertion_lock.lock();
        if !self.has_stored_generations.load(Ordering::SeqCst) || !self.directory.exists() {
            create_directory(&self.directory)?;
            self.write_generations()?;
            self.has_stored_generations.store(true, Ordering::SeqCst);
        }
        let (epoch, entry) = (entry.epoch, Arc::new(entry));
        let mut entries = Vec::from_iter(self.list_packs(epoch * epoch_length + 1..(epoch + 1) * epoch_length + 1));
        entries.retain(|other| other.first_height != entry.first_height);
        entries.push(entry.clone());
        write_value_file(&self.directory.join(get_epoch_directory(epoch)).with_extension(PACKS_EXTENSION), &entries)?;
        self.packs.write().insert(entry.first_height, entry.clone());
        self.height_generations.write().insert(entry.get_heights(), entry.served_generation);
        Ok(())
    }

    /// Returns the last pack that starts at or below `height`.
    fn find_pack_from(&self, height: u64) -> Option<Arc<PackEntry>> {
        self.packs.read().range(..=height).next_back().map(|(_, entry)| entry.clone())
    }

    pub fn find_pack(&self, height: u64) -> Option<Arc<PackEntry>> {
        self.find_pack_from(height).filter(|entry| height <= entry.last_height)
    }

    /// Returns the packs that overlap `heights`, ascending.
    pub fn list_packs(&self, heights: Range<u64>) -> impl Iterator<Item = Arc<PackEntry>> {
        let find_next = |height| self.packs.read().range(height..).next().map(|(_, entry)| entry.clone());
        let first = self.find_pack(heights.start).or_else(|| find_next(heights.start));
        std::iter::successors(first, move |entry| find_next(entry.last_height + 1))
            .take_while(move |entry| entry.first_height < heights.end && !heights.is_empty())
    }

    /// Returns the packs that start below `height`, descending.
    pub fn list_packs_below(&self, height: u64) -> impl Iterator<Item = Arc<PackEntry>> {
        let find_previous = |height: u64| self.find_pack_from(height.checked_sub(1)?);
        std::iter::successors(find_previous(height), move |entry| find_previous(entry.first_height))
    }
}

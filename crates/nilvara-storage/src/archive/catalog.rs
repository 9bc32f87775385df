//! The node's own record of its packs, and of since when it has served each account.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use foldhash::HashMap;
use nilvara_types::PublicKey;
use parking_lot::RwLock;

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

pub struct Catalog {
    pub directory: PathBuf,
    /// By first height. No two overlap.
    packs: RwLock<BTreeMap<u64, Arc<PackEntry>>>,
    /// Each start with new served accounts begins a generation.
    generations: HashMap<PublicKey, u32>,
    pub served_generation: u32,
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "a file of the catalog is damaged, and is rebuilt from the archive");
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Catalog {
    /// Forgets the packs above `stored_height`, because a restored log may continue with other blocks. Creates no file
    /// unless `directory` exists.
    pub fn open(directory: &Path, stored_height: u64, served_accounts: &AccountSet) -> Result<Self> {
        let (mut packs, mut previous_generations) = (BTreeMap::new(), BTreeMap::<PublicKey, u32>::new());
        let (has_directory, mut last_generation) = (directory.try_exists().with_path(directory)?, 0);
        if has_directory {
            list_files(directory, TEMPORARY_EXTENSION)?.iter().try_for_each(|path| remove_file(path))?;
            for path in list_files(directory, PACKS_EXTENSION)? {
                let mut entries: Vec<Arc<PackEntry>> = ignore_damage(read_value_file(&path))?.unwrap_or_default();
                last_generation = entries.iter().fold(last_generation, |max, entry| entry.served_generation.max(max));
                if entries.extract_if(.., |entry| entry.last_height > stored_height).count() > 0 {
                    write_value_file(&path, &entries)?;
                }
                packs.extend(entries.into_iter().map(|entry| (entry.first_height, entry)));
            }
            let stored = ignore_damage(read_optional_value_file(&directory.join(SERVED_FILE)))?;
            previous_generations = stored.flatten().unwrap_or_default();
        }
        let get_generation = |account| previous_generations.get(account).copied().unwrap_or(last_generation + 1);
        let generations = HashMap::from_iter(served_accounts.iter().map(|account| (*account, get_generation(account))));
        let served_generation = generations.values().copied().max().unwrap_or(0);
        let is_changed = generations.len() != previous_generations.len()
            || generations.keys().any(|account| !previous_generations.contains_key(account));
        let catalog = Self { directory: directory.into(), packs: packs.into(), generations, served_generation };
        if has_directory && is_changed {
            catalog.write_generations()?;
        }
        Ok(catalog)
    }

    fn write_generations(&self) -> Result<()> {
        write_value_file(&self.directory.join(SERVED_FILE), &BTreeMap::from_iter(&self.generations))
    }

    /// Returns whether the extract of `entry` has every transaction of `account`.
    pub fn covers_account(&self, entry: &PackEntry, account: &PublicKey) -> bool {
        self.generations.get(account).is_some_and(|generation| *generation <= entry.served_generation)
    }

    /// Adds or replaces an entry durably. Only one thread may call this.
    pub fn insert_pack(&self, entry: PackEntry, epoch_length: u64) -> Result<()> {
        if !self.directory.join(SERVED_FILE).exists() {
            create_directory(&self.directory)?;
            self.write_generations()?;
        }
        let (epoch, entry) = (entry.epoch, Arc::new(entry));
        let mut entries = Vec::from_iter(self.list_packs(epoch * epoch_length + 1..(epoch + 1) * epoch_length + 1));
        entries.retain(|other| other.first_height != entry.first_height);
        entries.push(entry.clone());
        write_value_file(&self.directory.join(get_epoch_directory(epoch)).with_extension(PACKS_EXTENSION), &entries)?;
        self.packs.write().insert(entry.first_height, entry);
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

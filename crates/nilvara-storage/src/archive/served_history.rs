//! The history of served accounts on a node that prunes without an archive.
//!
//! Before pruning deletes a block, a thread copies its header, and the transactions and votes of the served accounts, into an
//! extract. These extracts have no pack and their own catalog, because only a peer that still has
//! the blocks can replace one. See `journal/history-tiers.md`.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    path::Path,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError, TryRecvError};
use nilvara_types::{BlockRisk, ExecutedBlock, Hash, PublicKey, encode};
use rangemap::RangeSet;

use super::{
    Archive, ArchiveOptions, CATALOG_DIRECTORY, SERVED_DIRECTORY,
    archiver::{POLL_INTERVAL, RETRY_INTERVAL, create_bucket_error},
    bucket::{Bucket, BucketLocation},
    catalog::Catalog,
    format::{FORMAT_DIRECTORY, IndexKey, PackEntry},
    inspection::check_objects,
    pack_reader::PackReader,
    pack_writer::{EncodedPack, PackWriter},
    packing::MAX_PACK_BYTES,
};
use crate::{AccountSet, Lookup, Result, StorageError, StoreReader};

const DIRECTORY: &str = "extracts";
/// Has the height and the miner of each rewarded vote of a served account.
const VOTES_ATTACHMENT: &str = "votes-1";
/// A query decodes all headers of an extract at once.
const MAX_HEIGHT_COUNT: u64 = 4_096;
/// The extracts from a damaged one on whose lengths are checked at once.
const CHECKED_COUNT: usize = 1_024;
/// Pruning waits this long for a peer to replace damaged blocks.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
/// The time after a failed repair of extracts in which pruning does not wait for another.
const REPAIR_INTERVAL: Duration = Duration::from_secs(600);

impl Archive {
    /// `served_accounts` are those of new extracts. Returns `None` if that is empty, and there are no extracts.
    pub fn open_served_history(data_directory: &Path, served_accounts: &AccountSet) -> Result<Option<Self>> {
        let directory = data_directory.join(DIRECTORY);
        let catalog = Catalog::open_without_packs(&directory, served_accounts)?;
        if served_accounts.is_empty() && catalog.list_packs(0..u64::MAX).next().is_none() {
            return Ok(None);
        }
        let timeout = ArchiveOptions::new(data_directory).timeout;
        let bucket = Bucket::open(&BucketLocation::Directory(directory), FORMAT_DIRECTORY, timeout)
            .map_err(StorageError::Archive)?;
        Ok(Some(Self::new(bucket.clone(), bucket, catalog)))
    }

    /// Opens the extracts of an earlier run's archive, whose packs the store no longer reads. They have no votes, and only the
    /// headers of the blocks with a served account's transactions.
    pub fn open_earlier_extracts(
        data_directory: &Path,
        stored_height: u64,
        served_accounts: &AccountSet,
    ) -> Result<Option<Self>> {
        if !data_directory.join(CATALOG_DIRECTORY).exists() {
            return Ok(None);
        }
        let (location, timeout) = (data_directory.join(SERVED_DIRECTORY), ArchiveOptions::new(data_directory).timeout);
        let bucket = Bucket::open(&BucketLocation::Directory(location), FORMAT_DIRECTORY, timeout)
            .map_err(StorageError::Archive)?;
        let catalog = Catalog::open(&data_directory.join(CATALOG_DIRECTORY), stored_height, served_accounts)?;
        Ok(Some(Self::new(bucket.clone(), bucket, catalog)))
    }

    /// Returns the entry at `height`, if its extract has the history of all `accounts`.
    pub(super) fn find_covering_entry<'a>(
        &self,
        height: u64,
        accounts: impl IntoIterator<Item = &'a PublicKey>,
    ) -> Option<Arc<PackEntry>> {
        let entry = self.catalog.find_pack(height)?;
        accounts.into_iter().all(|account| self.catalog.covers_account(&entry, account)).then_some(entry)
    }
}

impl StoreReader {
    /// Returns the extracts without packs, if pruning must wait for them.
    pub(crate) fn find_written_extracts(&self) -> Option<&Arc<Archive>> {
        self.served_history
            .as_ref()
            .filter(|_| self.options.archive.is_none() && !self.get_served_accounts().is_empty())
    }

    /// Returns the heights at which an extract without a pack has the history of all `accounts`.
    pub(crate) fn list_extracted_heights(&self, accounts: &AccountSet) -> RangeSet<u64> {
        let archives = self.served_history.iter().chain(self.earlier_extracts.iter().filter(|_| !accounts.is_empty()));
        archives.flat_map(|archive| archive.catalog.list_covered_heights(accounts)).collect()
    }

    /// If an extract without a pack has the first of `heights` for `miner`, returns the number of its rewarded votes in the part
    /// of `heights` that this extract has, and the last height of that part.
    pub fn count_extracted_votes(&self, miner: &PublicKey, heights: RangeInclusive<u64>) -> Result<Option<(u64, u64)>> {
        let find_entry = |archive: &Option<Arc<Archive>>| {
            archive.clone().and_then(|archive| Some((archive.find_covering_entry(*heights.start(), [miner])?, archive)))
        };
        let Some((entry, history)) = find_entry(&self.served_history) else {
            let Some((entry, archive)) = find_entry(&self.earlier_extracts) else { return Ok(None) };
            let has_votes = |reader: &PackReader| Ok(!reader.find_chunks(&IndexKey::Miner(*miner))?.is_empty());
            return Ok(
                (!archive.read_covered(&entry, true, has_votes)?).then_some((0, entry.last_height.min(*heights.end())))
            );
        };
        let count_votes = |reader: &PackReader| {
            let bytes = reader.find_attachment(VOTES_ATTACHMENT)?.unwrap_or_default();
            let votes: Vec<(u64, PublicKey)> = borsh::from_slice(&bytes)
                .map_err(|error| StorageError::Archive(format!("cannot decode the votes of an extract: {error}")))?;
            Ok(votes.iter().filter(|(height, voter)| voter == miner && heights.contains(height)).count() as u64)
        };
        Ok(Some((history.read_covered(&entry, true, count_votes)?, entry.last_height.min(*heights.end()))))
    }
}

/// Extracts the blocks up to the `max_height` of `history`, and sets its `released_height`.
pub struct Extractor {
    reader: StoreReader,
    history: Arc<Archive>,
    close_signal: Receiver<()>,
    /// They need no new extract, or cannot get one.
    finished_heights: RangeSet<u64>,
    /// Since when each attempt has failed at its first block.
    failure_time: Option<Instant>,
    /// By first height, the extracts whose blocks are requested from peers.
    damaged_entries: BTreeMap<u64, Arc<PackEntry>>,
    /// Of the current or the last repair of extracts, which moves with each success.
    repair_time: Option<Instant>,
}

impl Extractor {
    pub fn new(reader: StoreReader, history: Arc<Archive>, close_signal: Receiver<()>) -> Self {
        let finished_heights = history.catalog.list_covered_heights(reader.get_served_accounts());
        Self {
            reader,
            history,
            close_signal,
            finished_heights,
            failure_time: None,
            damaged_entries: BTreeMap::new(),
            repair_time: None,
        }
    }

    pub fn run_steps(mut self) {
        let mut delay = Duration::ZERO;
        while self.close_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            delay = match self.extract_next_heights() {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "pruning waits until the history of served accounts is copied");
                    RETRY_INTERVAL
                }
            };
        }
    }

    /// Returns whether it has made progress.
    fn extract_next_heights(&mut self) -> Result<bool> {
        let end_height = self.history.max_height.load(Ordering::SeqCst) + 1;
        let held = self.reader.list_held_heights();
        let due = &held & &RangeSet::from_iter(self.finished_heights.gaps(&(1..end_height)));
        // Pruning leaves the packs of an earlier run alone, so they come last. The operator may delete them.
        let unpacked = self.reader.exclude_packed_heights(&due);
        let released_height = unpacked.first().map_or(end_height, |heights| heights.start);
        self.find_damaged_extracts();
        let damaged_height = self.damaged_entries.keys().next().copied().unwrap_or(u64::MAX);
        self.history.released_height.store(released_height.min(damaged_height), Ordering::SeqCst);
        if self.repair_extracts()? {
            return Ok(true);
        }
        let Some(heights) = unpacked.first().or(due.first()) else { return Ok(false) };
        let (entry, is_packed) = (self.history.catalog.list_packs(heights.clone()).next(), unpacked.is_empty());
        let heights = match entry.map(|entry| entry.get_heights()) {
            // It lacks an account that is served now, and only all its blocks can replace it.
            Some(outdated) if outdated.start <= heights.start => {
                let can_replace = held.gaps(&outdated).next().is_none();
                match can_replace.then(|| self.write_extract(outdated.clone(), true)) {
                    Some(Err(error)) if !self.is_lost(&error, is_packed) => return Err(error),
                    _ => outdated,
                }
            }
            next_heights => {
                let end_height = next_heights
                    .map_or(heights.end, |next_heights| next_heights.start)
                    .min(heights.start.next_multiple_of(self.reader.epoch_length) + 1)
                    .min(heights.start + MAX_HEIGHT_COUNT);
                match self.write_extract(heights.start..end_height, false) {
                    Err(error) if self.is_lost(&error, is_packed) => {
                        tracing::warn!(height = heights.start, %error, "the history of served accounts lacks a block");
                        heights.start..heights.start + 1
                    }
                    result => result?,
                }
            }
        };
        self.finished_heights.insert(heights);
        Ok(true)
    }

    fn find_damaged_extracts(&mut self) {
        let Archive { bucket, catalog, suspect_extracts, .. } = &*self.history;
        let elapsed = self.repair_time.map_or(Duration::MAX, |time| time.elapsed());
        if (REPAIR_TIMEOUT..REPAIR_INTERVAL).contains(&elapsed) {
            return self.damaged_entries.clear();
        }
        let heights = std::mem::take(&mut *suspect_extracts.lock());
        for entry in heights.into_iter().filter_map(|height| catalog.find_pack(height)) {
            if self.damaged_entries.contains_key(&entry.first_height) {
                continue;
            }
            // Damage is rarely alone, and one download can have the blocks of the next extracts too.
            let is_damaged = |other: &Arc<PackEntry>| {
                !self.damaged_entries.contains_key(&other.first_height)
                    && check_objects(bucket, other, &other.objects, *other == entry)
                        .is_err_and(|error| error.is_damage())
            };
            let damaged =
                Vec::from_iter(catalog.list_packs(entry.first_height..u64::MAX).take(CHECKED_COUNT).filter(is_damaged));
            if self.damaged_entries.is_empty() && !damaged.is_empty() {
                self.repair_time = Some(Instant::now());
            }
            self.damaged_entries.extend(damaged.into_iter().map(|entry| (entry.first_height, entry)));
        }
    }

    /// Rebuilds the first damaged extract and returns true, or requests a block that it needs.
    fn repair_extracts(&mut self) -> Result<bool> {
        let Some(heights) = self.damaged_entries.values().next().map(|entry| entry.get_heights()) else {
            return Ok(false);
        };
        let is_missing = |height: &u64| !matches!(self.reader.read_payload_summary(*height), Ok(Lookup::Found(_)));
        if let Some(height) = heights.clone().find(is_missing) {
            self.reader.history.damaged_heights.lock().insert(height);
            return Ok(false);
        }
        self.write_extract(heights, true)?;
        self.damaged_entries.pop_first();
        self.repair_time = (!self.damaged_entries.is_empty()).then(Instant::now);
        Ok(true)
    }

    /// Returns whether `error` may show damage, and no block has been readable for [`REPAIR_TIMEOUT`].
    fn is_lost(&mut self, error: &StorageError, is_packed: bool) -> bool {
        (error.is_damage() || is_packed)
            && self.failure_time.get_or_insert_with(Instant::now).elapsed() >= REPAIR_TIMEOUT
    }

    fn write_extract(&mut self, heights: Range<u64>, needs_all_heights: bool) -> Result<Range<u64>> {
        let Self { reader, history, close_signal, failure_time, .. } = self;
        let read_block = |height| {
            let create_error =
                |cause| StorageError::Archive(format!("cannot read the block at height {height}: {cause}"));
            if close_signal.try_recv() == Err(TryRecvError::Disconnected) {
                return Err(create_error("the store is closing"));
            }
            reader.read_executed_block(height)?.into_option().ok_or(create_error("it is gone"))
        };
        let heights = reader.write_extract(history, heights, needs_all_heights, read_block)?;
        *failure_time = None;
        Ok(heights)
    }
}

impl StoreReader {
    /// Returns the heights of the new extract, which are only the first of `heights` unless `needs_all_heights`.
    pub(super) fn write_extract(
        &self,
        history: &Archive,
        heights: Range<u64>,
        needs_all_heights: bool,
        mut read_block: impl FnMut(u64) -> Result<(ExecutedBlock, BlockRisk)>,
    ) -> Result<Range<u64>> {
        let accounts = self.get_served_accounts();
        let (mut writer, mut votes, mut byte_count) = (None, Vec::new(), 0);
        let (mut parent_hash, mut last_block) = (Hash::ZERO, (0, Hash::ZERO));
        for height in heights.clone() {
            let (executed, risk) = match read_block(height) {
                Err(_) if writer.is_some() && !needs_all_heights => break,
                result => result?,
            };
            let block = &executed.block;
            let writer = writer.get_or_insert_with(|| {
                parent_hash = block.parent();
                PackWriter::new(block.hash(), Some(accounts)).with_all_headers()
            });
            writer.add_block(&executed, risk);
            let miners = block.body().list_rewarded_miners().into_iter();
            votes.extend(miners.filter(|miner| accounts.contains(miner)).map(|miner| (height, miner)));
            last_block = (height, block.hash());
            byte_count += executed.payload.iter().map(|transaction| transaction.encoded_length() as u64).sum::<u64>();
            if byte_count >= MAX_PACK_BYTES && !needs_all_heights {
                break;
            }
        }
        let writer = writer.expect("heights is not empty");
        let (has_plain_transactions, has_late_batches) = (writer.has_plain_transactions, writer.has_late_batches);
        let EncodedPack { objects, contents } = writer.encode_pack(&[(VOTES_ATTACHMENT.into(), encode(&votes))]);
        let Archive { bucket, catalog, .. } = history;
        let entry = PackEntry {
            epoch: (heights.start - 1) / self.epoch_length,
            first_height: heights.start,
            last_height: last_block.0,
            parent_hash,
            last_hash: last_block.1,
            objects,
            has_plain_transactions,
            has_late_batches,
            extract: Some(objects.into()),
            served_generation: catalog.served_generation,
        };
        let (names, heights) = (entry.list_names(&objects), entry.get_heights());
        for (name, content) in names.iter().zip(contents) {
            bucket.write_object(name, content).map_err(|error| create_bucket_error(bucket, name, error))?;
        }
        let replaced_entry = catalog.find_pack(heights.start);
        catalog.insert_pack(entry, self.epoch_length)?;
        let replaced_names = replaced_entry.iter().flat_map(|entry| entry.list_names(&entry.objects));
        replaced_names.filter(|name| !names.contains(name)).for_each(|name| drop(bucket.remove_object(&name)));
        tracing::info!(?heights, "copied the history of served accounts");
        Ok(heights)
    }
}

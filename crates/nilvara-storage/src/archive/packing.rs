//! Selects the heights of the next pack, builds it, and stores it.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::resume_unwind,
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use nilvara_types::{BlockRisk, ExecutedBlock, FinalityProof, Hash};
use rangemap::RangeSet;

use super::{
    archiver::{Archiver, RETRY_INTERVAL, create_bucket_error},
    bucket::{Bucket, BucketLocation},
    format::{IndexKey, PackEntry, PackObjects, get_epoch_directory},
    pack_writer::{EncodedPack, PackWriter},
};
use crate::{
    Lookup, Result, StorageError, StoreReader, allow_archive_reads, directory::require_available_bytes,
    store::pruning::SHORT_SEGMENT_DIVISOR,
};

/// Of encoded blocks. A pack is built in memory.
pub const MAX_PACK_BYTES: u64 = 64 << 20;
/// Pruning for space waits this multiple of the archive's timeout for the repair of a block, by default a minute.
const REPAIR_TIMEOUT_FACTOR: u32 = 12;
/// Heights beside a gap may still get neighbours. They form a short pack once they have not changed for this time.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(10);

/// With more packs than this waiting, the archive no longer yields, because the log grows meanwhile.
const MAX_DEFERRED_PACK_COUNT: u64 = 4;

/// Consecutive unarchived heights of one epoch.
struct Candidate {
    end_height: u64,
    change_time: Instant,
    /// The end of the heights whose sizes are in `byte_count`.
    measured_end: u64,
    byte_count: u64,
    retry_time: Instant,
    /// Since when its damaged blocks have kept pruning for space waiting.
    damage_time: Option<Instant>,
}

#[derive(Default)]
pub struct PackingState {
    /// By first height.
    candidates: BTreeMap<u64, Candidate>,
    /// The extracts below this height are up to date.
    extract_height: u64,
    /// The next damaged extract to rebuild starts at or above this height.
    suspect_height: u64,
    /// The epochs below this height have no unused extract.
    cleanup_height: u64,
    /// The damaged blocks for whose repair pruning for space no longer waits.
    pub abandoned_heights: RangeSet<u64>,
}

/// Verified blocks, which are read once each, in order.
pub trait BlockSource {
    fn read_block(&mut self, height: u64) -> Result<(ExecutedBlock, BlockRisk)>;
    /// Returns the proof of the block that was read last.
    fn read_proof(&mut self, height: u64) -> Result<FinalityProof>;
}

fn require_found<T>(height: u64, lookup: Lookup<T>) -> Result<T> {
    lookup
        .into_option()
        .ok_or_else(|| StorageError::Archive(format!("the block at height {height} was pruned meanwhile")))
}

impl BlockSource for StoreReader {
    fn read_block(&mut self, height: u64) -> Result<(ExecutedBlock, BlockRisk)> {
        require_found(height, self.read_executed_block(height)?)
    }

    fn read_proof(&mut self, height: u64) -> Result<FinalityProof> {
        require_found(height, self.read_finality_proof(height)?)
    }
}

/// Returns the proof of the header at `height` in `proof`.
fn remove_lower_headers(proof: &FinalityProof, height: u64) -> FinalityProof {
    let mut proof = proof.clone();
    proof.headers.retain(|header| header.height >= height);
    proof
}

pub struct BuiltPack {
    pub entry: PackEntry,
    contents: [Vec<u8>; 2],
    extract: Option<EncodedPack>,
}

impl Archiver {
    pub fn pack_next_heights(&mut self) -> Result<bool> {
        let (now, epoch_length) = (Instant::now(), self.reader.epoch_length);
        let top_end = self.archive.max_height.load(Ordering::SeqCst) + 1;
        let packed = self.reader.history.view.read().packed_heights.clone();
        let mut unpacked = &self.reader.list_local_ranges() & &RangeSet::from_iter(packed.gaps(&(1..top_end)));
        // A peer may replace an abandoned block after all.
        let view = self.reader.history.view.read();
        let abandoned_heights = self.packing.abandoned_heights.iter().cloned().flatten();
        let abandoned_heights = abandoned_heights.filter(|height| view.find_fetched_segment(*height).is_none());
        self.packing.abandoned_heights = abandoned_heights.map(|height| height..height + 1).collect();
        drop(view);
        self.packing.abandoned_heights.iter().for_each(|heights| unpacked.remove(heights.clone()));
        let mut previous_candidates = std::mem::take(&mut self.packing.candidates);
        let mut due_heights = None;
        let split_by_epoch = |heights: &Range<u64>| {
            let end_height = heights.end;
            let cut_from = move |start: u64| {
                (start < end_height).then(|| start..end_height.min(start.next_multiple_of(epoch_length) + 1))
            };
            std::iter::successors(cut_from(heights.start), move |part| cut_from(part.end))
        };
        for heights in unpacked.iter().flat_map(split_by_epoch) {
            let mut candidate = previous_candidates
                .remove(&heights.start)
                .filter(|known| known.measured_end <= heights.end)
                .unwrap_or(Candidate {
                    end_height: 0,
                    change_time: now,
                    measured_end: heights.start,
                    byte_count: 0,
                    retry_time: now,
                    damage_time: None,
                });
            if std::mem::replace(&mut candidate.end_height, heights.end) != heights.end {
                candidate.change_time = now;
            }
            let is_closed =
                |edge: u64, neighbour: u64| (edge - 1).is_multiple_of(epoch_length) || packed.contains(&neighbour);
            let is_end_closed = is_closed(heights.end, heights.end);
            let is_complete = is_end_closed && is_closed(heights.start, heights.start - 1)
                || (is_end_closed || heights.end < top_end) && now >= candidate.change_time + GROWTH_TIMEOUT;
            if now >= candidate.retry_time && (self.measure_blocks(&mut candidate) || is_complete) {
                // A failure, such as a damaged block, must not stop the later heights.
                candidate.retry_time = now + 3 * RETRY_INTERVAL;
                due_heights = Some(heights.start..candidate.measured_end);
            }
            self.packing.candidates.insert(heights.start, candidate);
            if due_heights.is_some() {
                self.packing.candidates.extend(previous_candidates.split_off(&heights.end));
                break;
            }
        }
        let Some(heights) = due_heights else { return Ok(false) };
        let is_urgent = self.archive.is_space_short.load(Ordering::SeqCst)
            || top_end - heights.end > MAX_DEFERRED_PACK_COUNT * (heights.end - heights.start);
        let result = self.check_identity().and_then(|()| self.build_local_pack(heights.clone(), is_urgent));
        let result = result.and_then(|pack| self.store_pack(pack, None));
        if !result.as_ref().is_err_and(StorageError::is_damage) || self.abandon_damaged_blocks(heights.clone()) {
            self.packing.candidates.remove(&heights.start);
        }
        result.map(|()| true)
    }

    /// Unless `is_urgent`, uses a thread of an even lower priority. A pack takes about a second of CPU time.
    fn build_local_pack(&self, heights: Range<u64>, is_urgent: bool) -> Result<BuiltPack> {
        let build_pack = || self.build_pack(heights.clone(), &mut self.reader.clone());
        let build_deferred_pack = || {
            (self.reader.options.initialize_thread)();
            allow_archive_reads(build_pack)
        };
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("archive".into());
            match (!is_urgent).then(|| builder.spawn_scoped(scope, build_deferred_pack)) {
                Some(Ok(handle)) => handle.join().unwrap_or_else(|payload| resume_unwind(payload)),
                None | Some(Err(_)) => build_pack(),
            }
        })
    }

    /// Lets the blocks around the damaged ones in `heights` be packed, once the disk has been short of space for too long.
    /// Returns whether there is one.
    fn abandon_damaged_blocks(&mut self, heights: Range<u64>) -> bool {
        let is_space_short = self.archive.is_space_short.load(Ordering::SeqCst);
        let Some(candidate) = self.packing.candidates.get_mut(&heights.start) else { return false };
        let damage_time = candidate.damage_time.unwrap_or_else(Instant::now);
        candidate.damage_time = is_space_short.then_some(damage_time);
        if !is_space_short || damage_time.elapsed() < REPAIR_TIMEOUT_FACTOR * self.bucket.timeout {
            return false;
        }
        let read_block =
            |height| self.reader.read_executed_block(height).and_then(|_| self.reader.read_finality_proof(height));
        let damaged_heights =
            Vec::from_iter(heights.filter(|height| read_block(*height).is_err_and(|error| error.is_damage())));
        for &height in &damaged_heights {
            tracing::warn!(height, "no peer has replaced this damaged block, so pruning for space deletes it");
            self.packing.abandoned_heights.insert(height..height + 1);
        }
        !damaged_heights.is_empty()
    }

    /// Returns whether the candidate fills a pack, which then ends at its `measured_end`.
    fn measure_blocks(&self, candidate: &mut Candidate) -> bool {
        let max_bytes = self.reader.options.segment_bytes.min(MAX_PACK_BYTES);
        while candidate.measured_end < candidate.end_height
            && (candidate.byte_count < max_bytes || candidate.byte_count == 0)
        {
            let lookup = self.reader.read_payload_summary(candidate.measured_end);
            // The packing reports a failure.
            candidate.byte_count += lookup.ok().and_then(|lookup| lookup.into_option()?.encoded_length).unwrap_or(0);
            candidate.measured_end += 1;
        }
        let is_space_short = self.archive.is_space_short.load(Ordering::SeqCst);
        candidate.byte_count >= max_bytes / if is_space_short { SHORT_SEGMENT_DIVISOR } else { 1 }
    }

    pub fn build_pack(&self, heights: Range<u64>, source: &mut dyn BlockSource) -> Result<BuiltPack> {
        let (mut writers, mut hashes) = (None, (Hash::ZERO, Hash::ZERO));
        let served_accounts = self.reader.get_served_accounts();
        let (threshold, mut proof) = (self.reader.read_commit_threshold(heights.start)?, None::<FinalityProof>);
        for height in heights.clone() {
            self.require_open()?;
            let (executed, risk) = source.read_block(height)?;
            let block = if executed.block.has_pruned_signatures() {
                executed.block
            } else {
                executed.block.prune_signatures().into()
            };
            let executed = ExecutedBlock { block: block.clone(), ..executed };
            let (pack, extract) = writers.get_or_insert_with(|| {
                hashes = (block.parent(), block.parent());
                (PackWriter::new(block.hash(), None), PackWriter::new(block.hash(), Some(served_accounts)))
            });
            let is_child = std::mem::replace(&mut hashes.1, block.hash()) == block.parent();
            let matches_catalog =
                |height, hash| self.reader.find_cataloged_hash(height).is_none_or(|known| known == hash);
            if !(is_child && matches_catalog(height - 1, block.parent()) && matches_catalog(height, block.hash())) {
                return Err(StorageError::Archive(format!(
                    "block {} at height {height} is of another chain",
                    block.hash()
                )));
            }
            if proof.as_ref().is_none_or(|proof| proof.certificate.statement.height < height) {
                let next_proof = source.read_proof(height)?;
                if let Some(proof) = &proof
                    && !pack.is_group_empty()
                    && threshold.is_met_by(proof)
                    && !threshold.is_met_by(&next_proof)
                {
                    pack.end_group(&remove_lower_headers(proof, height - 1));
                }
                proof = Some(next_proof);
            }
            pack.add_block(&executed, risk);
            if !served_accounts.is_empty() {
                extract.add_block(&executed, risk);
            }
            if pack.is_group_full() || height + 1 == heights.end {
                pack.end_group(&remove_lower_headers(proof.as_ref().expect("each height has a proof"), height));
            }
        }
        let (pack, extract) = writers.expect("a pack has a block");
        let (has_plain_transactions, has_late_batches) = (pack.has_plain_transactions, pack.has_late_batches);
        let EncodedPack { objects, contents } = pack.encode_pack(&self.reader.read_short_spans(heights.clone())?);
        let extract = (!extract.is_empty()).then(|| extract.encode_pack(&[]));
        let entry = PackEntry {
            epoch: (heights.start - 1) / self.reader.epoch_length,
            first_height: heights.start,
            last_height: heights.end - 1,
            parent_hash: hashes.0,
            last_hash: hashes.1,
            objects,
            has_plain_transactions,
            has_late_batches,
            extract: extract.as_ref().map(|extract| extract.objects.into()),
            served_generation: self.archive.catalog.served_generation,
        };
        Ok(BuiltPack { entry, contents, extract })
    }

    /// `intact_digest` is that of an object which `bucket` is known to have.
    fn write_objects(
        &self,
        bucket: &Bucket,
        entry: &PackEntry,
        EncodedPack { objects, contents }: EncodedPack,
        intact_digest: Option<Hash>,
    ) -> Result<()> {
        let PackObjects { blocks, index, .. } = objects;
        for ((name, content), object) in entry.list_names(&objects).iter().zip(contents).zip([blocks, index]) {
            if intact_digest != Some(object.digest) {
                self.write_object(bucket, name, content)?;
            }
        }
        Ok(())
    }

    pub fn write_object(&self, bucket: &Bucket, name: &str, content: Vec<u8>) -> Result<()> {
        if let BucketLocation::Directory(directory) = &*bucket.location
            && let Some(path) = directory.ancestors().find(|path| path.exists())
        {
            // Pruning for space waits for this object.
            let options = &self.reader.options;
            let reserved_bytes = if options.min_free_bytes == 0 { options.reserved_bytes } else { 0 };
            require_available_bytes(path, reserved_bytes.saturating_add(content.len() as u64))?;
        }
        bucket.write_object(name, content).map_err(|error| create_bucket_error(bucket, name, error))
    }

    /// Writes the objects, and then the catalog. `intact_digest` is that of a `.blocks` object just read from the own archive.
    pub fn store_pack(
        &mut self,
        BuiltPack { entry, contents, extract }: BuiltPack,
        intact_digest: Option<Hash>,
    ) -> Result<()> {
        self.write_objects(&self.bucket, &entry, EncodedPack { objects: entry.objects, contents }, intact_digest)?;
        let (heights, byte_count) = (entry.get_heights(), entry.objects.blocks.length + entry.objects.index.length);
        self.store_entry(entry, extract)?;
        let mut view = self.reader.history.view.write();
        view.packed_heights.insert(heights.clone());
        view.damaged_pack_heights.remove(heights.clone());
        drop(view);
        self.reader.history.extend_contiguous_heights();
        tracing::info!(first_height = heights.start, last_height = heights.end - 1, byte_count, "archived blocks");
        Ok(())
    }

    /// `extract` is `None` if that of `entry` is unchanged or empty.
    fn store_entry(&self, entry: PackEntry, extract: Option<EncodedPack>) -> Result<()> {
        extract.map(|extract| self.write_objects(&self.archive.extract_bucket, &entry, extract, None)).transpose()?;
        let epoch = entry.epoch;
        self.archive.catalog.insert_pack(entry, self.reader.epoch_length)?;
        self.remove_unused_extracts(epoch);
        Ok(())
    }

    /// Visits each epoch once per start, because a crash can separate an update of the catalog from its removals, and the extracts may be lost.
    pub fn clean_next_epoch(&mut self) -> Result<bool> {
        let next_entry = self.archive.catalog.list_packs(self.packing.cleanup_height..u64::MAX).next();
        let Some(entry) = next_entry else { return Ok(false) };
        self.remove_unused_extracts(entry.epoch);
        self.packing.cleanup_height = (entry.epoch + 1) * self.reader.epoch_length + 1;
        let entries = self.archive.catalog.list_packs(entry.first_height..self.packing.cleanup_height);
        entries.for_each(|entry| self.inspect_extract(&entry));
        Ok(true)
    }

    /// Besides replaced extracts, these include the ones of a catalog that was lost.
    fn remove_unused_extracts(&self, epoch: u64) {
        let (bucket, epoch_length) = (&self.archive.extract_bucket, self.reader.epoch_length);
        let directory = get_epoch_directory(epoch);
        let entries = self.archive.catalog.list_packs(epoch * epoch_length + 1..(epoch + 1) * epoch_length + 1);
        let used_names =
            Vec::from_iter(entries.filter_map(|entry| Some(entry.list_names(entry.extract.as_ref()?))).flatten());
        for (name, _) in bucket.list_objects(&directory).iter().flatten().filter(|(name, _)| !used_names.contains(name))
        {
            bucket.remove_object(name).ok();
        }
    }

    /// Rebuilds a damaged extract, or one that lacks accounts which are served now.
    pub fn update_next_extract(&mut self) -> Result<bool> {
        let (catalog, served_accounts) = (&self.archive.catalog, self.reader.get_served_accounts());
        // A suspect stays until it is rebuilt, so they take turns.
        let suspects = self.archive.suspect_extracts.lock();
        let height = suspects.range(self.packing.suspect_height..).next().or(suspects.first()).copied();
        drop(suspects);
        self.packing.suspect_height = height.map_or(0, |height| height + 1);
        let suspect = height.and_then(|height| catalog.find_pack(height));
        let is_damaged = suspect.is_some();
        let find_outdated = || {
            let mut entries = catalog
                .list_packs(self.packing.extract_height..u64::MAX)
                .inspect(|entry| self.packing.extract_height = entry.first_height);
            let is_intact =
                |entry: &PackEntry| !self.reader.history.view.read().damaged_pack_heights.contains(&entry.first_height);
            entries.find(|entry| entry.served_generation < catalog.served_generation && is_intact(entry))
        };
        let Some(entry) = suspect.or_else(find_outdated) else { return Ok(false) };
        let has_new_account = || {
            self.archive.read_pack(&entry, |reader| {
                let accounts = served_accounts.iter().filter(|account| !catalog.covers_account(&entry, account));
                let mut keys = accounts.flat_map(|account| [IndexKey::Account(*account), IndexKey::Miner(*account)]);
                keys.try_fold(false, |has_key, key| Ok(has_key || !reader.find_chunks(&key)?.is_empty()))
            })
        };
        let mut new_entry = PackEntry { served_generation: catalog.served_generation, ..(*entry).clone() };
        let mut extract = None;
        if is_damaged || has_new_account()? {
            let pack = self.build_pack(entry.get_heights(), &mut self.reader.clone())?;
            (new_entry.extract, extract) = (pack.entry.extract, pack.extract);
        }
        self.store_entry(new_entry, extract)?;
        self.archive.suspect_extracts.lock().remove(&entry.first_height);
        Ok(true)
    }
}

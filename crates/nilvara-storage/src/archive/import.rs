//! Fills the gaps of the history from `.blocks` objects: those of the own archive after a disk replacement, or another broker's.
//!
//! Leaked keys of an old epoch can certify another branch. So an object counts only if its headers lead to a block whose hash
//! the node knows, and the import moves from the newest block to the oldest. The node builds its own pack from the verified blocks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    ops::{Range, RangeInclusive},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use nilvara_columns::{Records, decode_frame};
use nilvara_types::{
    Block, BlockHeader, BlockRisk, Checkpoint, ConfirmedRecoveries, ExecutedBlock, FinalityProof, Hash,
    MAX_EXPANSION_BYTES, ProofError, RecoveryError, Rejections, compute_transactions_root, verify_batch,
};

use super::{
    archiver::{Archiver, RETRY_INTERVAL, create_bucket_error},
    bucket::{BucketError, Operation},
    format::{
        BlocksObject, MAX_FRAME_BYTES, PackEntry, PackedTransaction, compute_digest, get_epoch_directory,
        parse_blocks_name,
    },
    pack_reader::build_group_proof,
    packing::BlockSource,
};
use crate::{Result, StorageError, StoreReader};

const MAX_OBJECT_BYTES: u64 = 256 << 20;
/// A chunk ends at 512 KiB, after a whole transaction.
const MAX_CHUNK_BYTES: usize = 2 << 20;
/// These two bound the downloads that run while a pack is verified.
const MAX_DOWNLOAD_COUNT: usize = 32;
const MAX_DOWNLOAD_BYTES: u64 = 48 << 20;
const MAX_REFUSED_COUNT: usize = 1_024;
/// The search inside the gaps lists each of their epochs in each bucket.
const SEARCHED_EPOCHS_PER_STEP: usize = 8;
const SEARCH_INTERVAL: Duration = Duration::from_secs(3_600);

#[derive(Clone, PartialEq)]
struct Offer {
    bucket_index: usize,
    name: String,
    length: u64,
    heights: RangeInclusive<u64>,
}

#[derive(Default)]
pub struct ImportState {
    /// By descending height.
    downloads: VecDeque<(Offer, Operation<Vec<u8>>)>,
    /// By epoch and bucket.
    listings: BTreeMap<(u64, usize), Vec<Offer>>,
    listing_expiry_time: Option<Instant>,
    /// Each with the time until which it is skipped.
    refused_offers: VecDeque<(Offer, Instant)>,
    has_failed_listing: bool,
    /// The search for objects inside the gaps continues below this height.
    search_height: u64,
    /// When that search has started, and the first contiguous height since then.
    search_start: Option<(Instant, u64)>,
}

/// The hashes of packs that end inside a gap, which sync proves from the peers' headers.
#[derive(Default)]
pub struct PackLinks {
    /// A pack's last height, and the height and hash of a descendant.
    requests: VecDeque<(u64, (u64, Hash))>,
    hashes: BTreeMap<u64, Hash>,
    has_new_hash: bool,
}

impl StoreReader {
    /// Returns the requests for [`Self::link_pack`] in turn. Reads no file.
    pub fn find_unlinked_pack(&self) -> Option<(u64, (u64, Hash))> {
        let first_height = self.get_first_contiguous_height();
        let requests = &mut self.archive.as_ref()?.links.lock().requests;
        requests.retain(|request| request.0 < first_height);
        let request = requests.pop_front()?;
        requests.push_back(request);
        Some(request)
    }

    /// `hash` must be that of the final block at `height`.
    pub fn link_pack(&self, height: u64, hash: Hash) {
        let Some(mut links) = self.archive.as_ref().map(|archive| archive.links.lock()) else { return };
        links.requests.retain(|request| request.0 != height);
        links.hashes.insert(height, hash);
        links.has_new_hash = true;
    }

    /// Returns the hash of the final block at `height` if a header above it, an epoch proof or a link names that.
    fn find_trusted_hash(&self, height: u64) -> Option<Hash> {
        let read_header = || match height.is_multiple_of(self.epoch_length) {
            true => self.read_epoch_proof(height / self.epoch_length - 1).ok()??.finality.headers.into_iter().next(),
            false => self.read_pruned_headers(height).ok()?.into_iter().next(),
        };
        let read_parent = || Some(self.read_header(height + 1).ok()?.into_option()?.parent);
        let linked_hash = self.archive.as_ref()?.links.lock().hashes.get(&height).copied();
        linked_hash
            .or_else(|| self.find_cataloged_hash(height))
            .or_else(read_parent)
            .or_else(|| Some(read_header()?.compute_hash()))
    }
}

fn require_valid(is_valid: bool, describe_cause: impl FnOnce() -> String) -> io::Result<()> {
    if is_valid { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, describe_cause())) }
}

/// Decodes an untrusted object, and verifies each block that it yields.
struct ObjectReader {
    object: BlocksObject,
    checkpoint: Checkpoint,
    max_payload_bytes: u64,
    /// The trusted hashes of the heights to read.
    hashes: BTreeMap<u64, Hash>,
    next_group_index: usize,
    /// The current group, and its first height.
    group: Option<(Records, u64)>,
    next_chunk_index: usize,
    transactions: VecDeque<PackedTransaction>,
    /// Whether the object has caused the failure of a read.
    is_invalid: bool,
}

impl ObjectReader {
    /// Returns the records of a group and the headers of its blocks.
    fn decode_group(&self, index: usize) -> io::Result<(Records, Vec<BlockHeader>)> {
        let frame = self.object.groups.get(index).ok_or_else(|| io::Error::other("the object ends early"))?;
        let group = decode_frame(frame, self.object.group_keys.as_chunks().0, MAX_FRAME_BYTES)?;
        let records = group.iter().take(group.count_records().saturating_sub(1));
        let headers =
            records.map(|mut record| BlockHeader::deserialize(&mut record)).collect::<io::Result<Vec<_>>>()?;
        require_valid(!headers.is_empty(), || "a group has no block".into())?;
        Ok((group, headers))
    }

    /// Follows the headers from the object's `first_height` up to the trusted `last_hash`.
    fn verify_headers(&mut self, first_height: u64, last_height: u64, last_hash: Hash) -> io::Result<()> {
        let (mut height, mut hash, mut index) = (first_height - 1, None, 0);
        while height < last_height {
            for header in self.decode_group(index)?.1.iter().take((last_height - height) as usize) {
                height += 1;
                let is_child = header.height == height && hash.is_none_or(|hash| hash == header.parent);
                require_valid(is_child, || format!("the header at height {height} does not follow the previous one"))?;
                self.hashes.insert(height, *hash.insert(header.compute_hash()));
            }
            index += 1;
        }
        require_valid(hash == Some(last_hash), || format!("the object lacks block {last_hash} at height {last_height}"))
    }

    /// Returns the group of `height`, and the index of its block.
    fn seek_group(&mut self, height: u64) -> io::Result<(&Records, usize)> {
        while self
            .group
            .as_ref()
            .is_none_or(|(group, first_height)| first_height + group.count_records() as u64 - 1 <= height)
        {
            let (group, headers) = self.decode_group(self.next_group_index)?;
            (self.group, self.next_group_index) = (Some((group, headers[0].height)), self.next_group_index + 1);
        }
        let (group, first_height) = self.group.as_ref().expect("the loop has decoded a group");
        Ok((group, (height - first_height) as usize))
    }

    fn take_transaction(&mut self, min_height: u64) -> io::Result<PackedTransaction> {
        loop {
            match self.transactions.pop_front() {
                Some(packed) if packed.position.0 < min_height => {}
                Some(packed) => return Ok(packed),
                None => {
                    let frame = self.object.chunks.get(self.next_chunk_index);
                    let frame = frame.ok_or_else(|| io::Error::other("the object lacks transactions"))?;
                    let records = decode_frame(frame, self.object.chunk_keys.as_chunks().0, MAX_CHUNK_BYTES)?;
                    (self.transactions, self.next_chunk_index) =
                        (records.decode_all()?.into(), self.next_chunk_index + 1);
                }
            }
        }
    }

    fn verify_block(&mut self, height: u64) -> io::Result<ExecutedBlock> {
        let (group, index) = self.seek_group(height)?;
        let block = Arc::<Block>::try_from_slice(group.get_record(index).unwrap_or_default())?;
        let describe_mismatch = || format!("the block at height {height} does not match its header");
        require_valid(self.hashes.get(&height) == Some(&block.hash()), describe_mismatch)?;
        let (commitment, mut payload, mut rejections) = (&block.header().payload, Vec::new(), Rejections::default());
        let mut byte_count = 0;
        for _ in 0..commitment.transaction_count {
            let packed = self.take_transaction(height)?;
            byte_count += packed.transaction.encoded_length() as u64;
            let has_own_rejections = packed.rejections.len() <= packed.transaction.count_operations();
            require_valid(
                byte_count <= self.max_payload_bytes.saturating_add(MAX_EXPANSION_BYTES)
                    && has_own_rejections
                    && !packed.transaction.is_outline(),
                describe_mismatch,
            )?;
            payload.push(packed.transaction);
            rejections.0.extend(packed.rejections);
        }
        let is_valid = compute_transactions_root(&payload) == commitment.transactions_root
            && rejections.compute_hash() == commitment.rejections_hash
            && verify_batch(&[block.to_signature_claim()]);
        require_valid(is_valid, describe_mismatch)?;
        Ok(ExecutedBlock { block, payload: payload.into(), rejections })
    }

    fn verify_proof(&mut self, height: u64) -> io::Result<FinalityProof> {
        let (group, index) = self.seek_group(height)?;
        let proof = build_group_proof(group, index)?;
        let header = self.checkpoint.check_finality_headers(&proof).map_err(io::Error::other)?;
        require_valid(self.hashes.get(&height) == Some(&header.compute_hash()), || {
            format!("the proof is not of height {height}")
        })?;
        match self.checkpoint.verify_signatures(&proof, &ConfirmedRecoveries::new(), verify_batch) {
            // The node has already followed this chain.
            Ok(()) | Err(ProofError::Recovery(RecoveryError::Unconfirmed(_))) => Ok(proof),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    fn convert_result<T>(&mut self, result: io::Result<T>) -> Result<T> {
        self.is_invalid |= result.is_err();
        result.map_err(|error| StorageError::Archive(error.to_string()))
    }
}

impl BlockSource for ObjectReader {
    fn read_block(&mut self, height: u64) -> Result<(ExecutedBlock, BlockRisk)> {
        let result = self.verify_block(height);
        Ok((
            self.convert_result(result)?,
            BlockRisk { vote_risk: None, signer_risk: self.checkpoint.table.signer_risk },
        ))
    }

    fn read_proof(&mut self, height: u64) -> Result<FinalityProof> {
        let result = self.verify_proof(height);
        self.convert_result(result)
    }
}

impl Archiver {
    /// Returns the first object that has `height` and has not been refused. A bucket that fails offers nothing.
    fn find_offer(&mut self, height: u64, is_suitable: impl Fn(&Offer) -> bool) -> Option<Offer> {
        let (epoch_length, now, state) = (self.reader.epoch_length, Instant::now(), &mut self.import);
        let epoch = (height - 1) / epoch_length;
        state.refused_offers.retain(|(_, time)| now < *time);
        self.import_buckets.iter().enumerate().find_map(|(bucket_index, bucket)| {
            let list_offers = || {
                let objects = bucket.list_objects(&get_epoch_directory(epoch)).unwrap_or_else(|error| {
                    tracing::warn!(location = ?bucket.location, %error, "cannot list an archive");
                    state.has_failed_listing = true;
                    Vec::new()
                });
                let create_offer = |(name, length): (String, u64)| {
                    let heights = parse_blocks_name(&name).filter(|heights| *heights.start() > epoch * epoch_length)?;
                    (1..=MAX_OBJECT_BYTES).contains(&length).then_some(Offer { bucket_index, name, length, heights })
                };
                objects.into_iter().filter_map(create_offer).collect()
            };
            let is_refused = |offer: &Offer| state.refused_offers.iter().any(|(refused, _)| refused == offer);
            let mut offers = state.listings.entry((epoch, bucket_index)).or_insert_with(list_offers).iter();
            offers.find(|offer| offer.heights.contains(&height) && is_suitable(offer) && !is_refused(offer)).cloned()
        })
    }

    fn start_download(&self, offer: &Offer) -> Operation<Vec<u8>> {
        self.import_buckets[offer.bucket_index].start_read(&offer.name, 0..offer.length)
    }

    fn expire_listings(&mut self) {
        if self.import.listing_expiry_time.is_none_or(|time| Instant::now() >= time) {
            self.import.listings.clear();
            self.import.listing_expiry_time = Some(Instant::now() + 2 * RETRY_INTERVAL);
        }
    }

    /// Returns the newest missing heights whose last block some object has, and the trusted hash of that block.
    fn find_gap(&mut self) -> Option<(Range<u64>, Hash)> {
        let (reader, max_height) = (self.reader.clone(), self.archive.max_height.load(Ordering::SeqCst));
        let (min_height, end_height) = (reader.get_min_kept_height(), reader.get_first_contiguous_height());
        (end_height > min_height && max_height > 0).then_some(())?;
        let gaps = Vec::from_iter(reader.list_held_heights().gaps(&(min_height..end_height)));
        for gap in gaps.iter().rev().filter(|gap| gap.end - 1 <= max_height) {
            if self.find_offer(gap.end - 1, |_| true).is_some()
                && let Some(hash) = reader.find_trusted_hash(gap.end - 1)
            {
                return Some((gap.clone(), hash));
            }
        }
        self.search_gaps(&gaps, max_height)
    }

    /// Like [`Self::find_gap`], below blocks that no source has.
    fn search_gaps(&mut self, gaps: &[Range<u64>], max_height: u64) -> Option<(Range<u64>, Hash)> {
        let (reader, state, end_height) = (self.reader.clone(), &mut self.import, gaps.last()?.end);
        let interval = if state.has_failed_listing { 2 * RETRY_INTERVAL } else { SEARCH_INTERVAL };
        let is_due = |(time, height): (Instant, u64)| {
            end_height > height || state.search_height == 0 && time.elapsed() >= interval
        };
        let has_new_hash = std::mem::take(&mut self.archive.links.lock().has_new_hash);
        if has_new_hash || state.search_start.is_none_or(is_due) {
            self.archive.links.lock().requests.clear();
            (state.search_start, state.search_height) = (Some((Instant::now(), end_height)), end_height);
            state.has_failed_listing = false;
        }
        for _ in 0..SEARCHED_EPOCHS_PER_STEP {
            let search_height = std::mem::take(&mut self.import.search_height).min(max_height + 1);
            let gap = gaps.iter().rfind(|gap| gap.start < search_height)?;
            let last_height = gap.end.min(search_height) - 1;
            let epoch = (last_height - 1) / reader.epoch_length;
            let first_height = gap.start.max(epoch * reader.epoch_length + 1);
            // This lists the epoch in every bucket.
            self.find_offer(last_height, |_| false);
            let offers = self.import.listings.range((epoch, 0)..(epoch + 1, 0)).flat_map(|(_, offers)| offers);
            let heights = BTreeSet::from_iter(offers.map(|offer| last_height.min(*offer.heights.end())));
            let mut descendant_height = Some((gap.end - 1).min((epoch + 1) * reader.epoch_length));
            for &height in heights.range(first_height..).rev() {
                if self.find_offer(height, |_| true).is_none() {
                    continue;
                }
                if let Some(hash) = reader.find_trusted_hash(height) {
                    self.import.search_height = height + 1;
                    return Some((gap.start..height + 1, hash));
                }
                // The highest pack of the epoch links the lower ones.
                if let Some(descendant_height) = descendant_height.take()
                    && let Some(hash) = reader.find_trusted_hash(descendant_height)
                {
                    self.archive.links.lock().requests.push_back((height, (descendant_height, hash)));
                }
            }
            self.import.search_height = first_height;
        }
        None
    }

    pub fn import_next_pack(&mut self) -> Result<bool> {
        let result = self.import_newest_missing_pack();
        self.archive.is_importing.store(matches!(result, Ok(true)), Ordering::SeqCst);
        if !matches!(result, Ok(true)) {
            self.import.downloads.clear();
        }
        result
    }

    fn import_newest_missing_pack(&mut self) -> Result<bool> {
        self.expire_listings();
        let Some((gap, last_hash)) = self.find_gap() else { return Ok(false) };
        let last_height = gap.end - 1;
        // Peers may have delivered blocks meanwhile.
        self.import.downloads.retain(|(offer, _)| *offer.heights.start() <= last_height);
        if self.import.downloads.front().is_some_and(|(offer, _)| !offer.heights.contains(&last_height)) {
            self.import.downloads.clear();
        }
        while let downloads = &self.import.downloads
            && downloads.len() < MAX_DOWNLOAD_COUNT
            && downloads.iter().skip(1).map(|(offer, _)| offer.length).sum::<u64>() < MAX_DOWNLOAD_BYTES
            && let height = downloads.back().map_or(last_height, |(offer, _)| offer.heights.start() - 1)
            && height >= gap.start
            && let Some(offer) = self.find_offer(height, |_| true)
        {
            let download = self.start_download(&offer);
            self.import.downloads.push_back((offer, download));
        }
        let Some((offer, download)) = self.import.downloads.pop_front() else { return Ok(false) };
        self.check_identity()?;
        // A source that fails must not keep the peers waiting.
        if self.import.refused_offers.is_empty() {
            self.archive.is_importing.store(true, Ordering::SeqCst);
        }
        let heights = gap.start.max(*offer.heights.start())..gap.end;
        self.import_object(offer, download, heights, last_hash).map(|()| true)
    }

    /// Replaces a damaged pack if one object has all its blocks.
    pub fn import_replacement(&mut self, entry: &PackEntry) -> Result<()> {
        self.expire_listings();
        let Some(offer) = self.find_offer(entry.last_height, |offer| offer.heights.contains(&entry.first_height))
        else {
            return Ok(());
        };
        let download = self.start_download(&offer);
        self.import_object(offer, download, entry.get_heights(), entry.last_hash)
    }

    fn read_checkpoint(&self, epoch: u64) -> Result<Checkpoint> {
        let first = Checkpoint::from_genesis(&self.genesis);
        let Some(closed_epoch) = epoch.checked_sub(1) else { return Ok(first) };
        let create_error = || StorageError::Archive(format!("the store lacks the proof of epoch {closed_epoch}"));
        let proof = self.reader.read_epoch_proof(closed_epoch)?.ok_or_else(create_error)?;
        Ok(Checkpoint { epoch, boundary: proof.finality.headers[0].compute_hash(), table: proof.next_table, ..first })
    }

    fn import_object(
        &mut self,
        offer: Offer,
        download: Operation<Vec<u8>>,
        heights: Range<u64>,
        last_hash: Hash,
    ) -> Result<()> {
        let checkpoint = self.read_checkpoint((heights.start - 1) / self.reader.epoch_length)?;
        let bytes = download.wait_for_result().map_err(|error| self.refuse_offer(&offer, error))?;
        let digest = compute_digest(&bytes);
        let open_reader = || {
            let mut reader = ObjectReader {
                object: borsh::from_slice(&bytes)?,
                checkpoint,
                max_payload_bytes: self.genesis.parameters.max_payload_bytes,
                hashes: BTreeMap::new(),
                next_group_index: 0,
                group: None,
                next_chunk_index: 0,
                transactions: VecDeque::new(),
                is_invalid: false,
            };
            reader.verify_headers(*offer.heights.start(), heights.end - 1, last_hash).map(|()| reader)
        };
        let mut reader = open_reader().map_err(|error| self.refuse_offer(&offer, BucketError::from_mismatch(error)))?;
        drop(bytes);
        let pack = match self.build_pack(heights, &mut reader) {
            Err(error) if reader.is_invalid => return Err(self.refuse_offer(&offer, BucketError::from_mismatch(error))),
            pack => pack?,
        };
        let is_stored = offer.bucket_index == 0 && pack.entry.list_names(&pack.entry.objects)[0] == offer.name;
        self.store_pack(pack, is_stored.then_some(digest))
    }

    fn refuse_offer(&mut self, offer: &Offer, error: BucketError) -> StorageError {
        let duration = if error.is_damage() { 120 * RETRY_INTERVAL } else { 6 * RETRY_INTERVAL };
        let refused_offers = &mut self.import.refused_offers;
        refused_offers.truncate(MAX_REFUSED_COUNT);
        refused_offers.push_front((offer.clone(), Instant::now() + duration));
        create_bucket_error(&self.import_buckets[offer.bucket_index], &offer.name, error)
    }
}

//! Reads single frames of a pack or of its extract, and checks each against the catalog's digests.

use std::{
    any::Any,
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use borsh::BorshDeserialize;
use lru::LruCache;
use nilvara_columns::{Records, decode_frame};
use nilvara_types::{Block, BlockHeader, FinalityProof, Hash, LaneKey, PublicKey};
use parking_lot::Mutex;

use super::format::{
    FrameReference, IndexHead, IndexKey, MAX_FRAME_BYTES, PackEntry, PackObjects, PackedTransaction, Position,
    compute_digest,
};
use crate::{BlockSummary, Result, StorageError, index::collect_accounts};

/// The overhead of a cache entry.
const MIN_ENTRY_BYTES: usize = 256;

type CachedValues = LruCache<(Hash, u32), (Arc<dyn Any + Send + Sync>, usize)>;

/// Decoded frames with their sizes in memory, by the digest of their object and their offset.
pub struct FrameCache {
    values: Mutex<(CachedValues, usize)>,
    max_bytes: usize,
}

impl FrameCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { values: Mutex::new((LruCache::unbounded(), 0)), max_bytes }
    }

    pub fn get_or_load<T: Any + Send + Sync>(
        &self,
        key: (Hash, u32),
        load_value: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(value) = self.values.lock().0.get(&key).and_then(|(value, _)| value.clone().downcast().ok()) {
            return Ok(value);
        }
        let (value, value_bytes) = load_value()?;
        let (value, entry_bytes) = (Arc::new(value), value_bytes + MIN_ENTRY_BYTES);
        let (values, byte_count) = &mut *self.values.lock();
        *byte_count += entry_bytes;
        *byte_count -= values.put(key, (value.clone(), entry_bytes)).map_or(0, |replaced| replaced.1);
        while *byte_count > self.max_bytes
            && let Some((_, (_, evicted_bytes))) = values.pop_lru()
        {
            *byte_count -= evicted_bytes;
        }
        Ok(value)
    }
}

#[derive(Clone, Copy)]
enum Object {
    Blocks,
    Index,
}

/// Returns the bytes of a frame of the named object, if they have the frame's digest.
pub type FrameSource<'a> = &'a dyn Fn(&str, &FrameReference) -> Result<Vec<u8>>;

pub struct PackReader<'a> {
    pub entry: &'a PackEntry,
    pub objects: &'a PackObjects,
    pub read_frame: FrameSource<'a>,
    pub cache: &'a FrameCache,
}

pub fn matches_frame(frame: &FrameReference, bytes: &[u8]) -> bool {
    compute_digest(bytes) == frame.digest
}

/// The node has written these bytes itself, so only another build can fail to decode them.
fn convert_error(error: io::Error) -> StorageError {
    StorageError::Archive(format!("cannot decode a frame of the archive: {error}"))
}

/// Returns the proof of the block at `index` of a group.
pub fn build_group_proof(group: &Records, index: usize) -> io::Result<FinalityProof> {
    let mut records = Vec::from_iter(group.iter().skip(index));
    let mut proof = FinalityProof::try_from_slice(records.pop().unwrap_or_default())?;
    records.pop();
    let headers = records.iter_mut().map(BlockHeader::deserialize).collect::<io::Result<Vec<_>>>()?;
    proof.headers.splice(..0, headers);
    Ok(proof)
}

impl PackReader<'_> {
    /// `decode_value` returns the value and its size in memory.
    fn load_frame<T: Any + Send + Sync>(
        &self,
        object: Object,
        frame: &FrameReference,
        decode_value: impl FnOnce(Vec<u8>) -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        let digest = [self.objects.blocks, self.objects.index][object as usize].digest;
        self.cache.get_or_load((digest, frame.offset), || {
            let name = &self.entry.list_names(self.objects)[object as usize];
            decode_value(if frame.length == 0 { Vec::new() } else { (self.read_frame)(name, frame)? })
        })
    }

    fn read_head(&self) -> Result<Arc<IndexHead>> {
        self.load_frame(Object::Index, &self.objects.head, |bytes| {
            Ok((borsh::from_slice(&bytes).map_err(convert_error)?, 2 * bytes.len()))
        })
    }

    fn read_bytes(&self, object: Object, frame: &FrameReference) -> Result<Arc<Vec<u8>>> {
        self.load_frame(object, frame, |bytes| Ok((bytes, frame.length as usize)))
    }

    fn read_index_records<T: BorshDeserialize + Any + Send + Sync>(
        &self,
        frame: &FrameReference,
    ) -> Result<Arc<Vec<T>>> {
        self.load_frame(Object::Index, frame, |bytes| {
            let values = decode_frame(&bytes, &[], MAX_FRAME_BYTES).and_then(|records| records.decode_all::<T>());
            values
                .map(|values| (values.len() * size_of::<T>(), values))
                .map(|(size, values)| (values, size))
                .map_err(convert_error)
        })
    }

    fn decode_blocks_frame(&self, bytes: &[u8], keys: &FrameReference) -> Result<Records> {
        decode_frame(bytes, self.read_bytes(Object::Blocks, keys)?.as_chunks().0, MAX_FRAME_BYTES)
            .map_err(convert_error)
    }

    fn read_chunk(&self, head: &IndexHead, index: usize) -> Result<Arc<Vec<PackedTransaction>>> {
        self.load_frame(Object::Blocks, &head.chunks[index].1, |bytes| {
            let records = self.decode_blocks_frame(&bytes, &head.chunk_keys)?;
            let chunk: Vec<PackedTransaction> = records.decode_all().map_err(convert_error)?;
            let memory_bytes = chunk.iter().map(|packed| packed.transaction.estimate_memory_bytes()).sum();
            Ok((chunk, memory_bytes))
        })
    }

    /// Returns the group of `height`, and the index of its block.
    fn read_group(&self, height: u64) -> Result<(Arc<Records>, usize)> {
        let head = self.read_head()?;
        let (last_height, frame) = &head.groups[head.groups.partition_point(|group| group.0 < height)];
        let group = self.load_frame(Object::Blocks, frame, |bytes| {
            let records = self.decode_blocks_frame(&bytes, &head.group_keys)?;
            let memory_bytes = records.count_bytes();
            Ok((records, memory_bytes))
        })?;
        let index = group.count_records() - 2 - (last_height - height) as usize;
        Ok((group, index))
    }

    pub fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        let (group, index) = self.read_group(height)?;
        borsh::from_slice(group.get_record(index).unwrap_or_default()).map_err(convert_error)
    }

    pub fn read_finality_proof(&self, height: u64) -> Result<FinalityProof> {
        let (group, index) = self.read_group(height)?;
        build_group_proof(&group, index).map_err(convert_error)
    }

    /// Returns `None` only if an extract has no transaction of that block.
    pub fn find_summary(&self, height: u64) -> Result<Option<(BlockSummary, BlockHeader)>> {
        let summaries = self.read_index_records::<(BlockSummary, BlockHeader)>(&self.read_head()?.summaries)?;
        Ok(summaries
            .binary_search_by_key(&height, |(summary, _)| summary.height)
            .ok()
            .map(|index| summaries[index].clone()))
    }

    pub fn find_attachment(&self, name: &str) -> Result<Option<Arc<Vec<u8>>>> {
        let head = self.read_head()?;
        let frame = head.attachments.iter().find(|attachment| attachment.0 == name);
        frame.map(|(_, frame)| self.read_bytes(Object::Index, frame)).transpose()
    }

    /// Returns the ascending indexes of the chunks that may have `key`.
    pub fn find_chunks(&self, key: &IndexKey) -> Result<Vec<usize>> {
        let head = self.read_head()?;
        let (page_index, fingerprint) = head.hasher.split_hash(head.hasher.hash_key(key));
        let (page, mut sum) = (self.read_index_records::<(u32, u16)>(&head.pages[page_index])?, 0);
        let mut indexes = Vec::from_iter(page.iter().filter_map(|(difference, chunk_index)| {
            sum += difference;
            (sum == fingerprint).then_some(usize::from(*chunk_index))
        }));
        indexes.sort_unstable();
        indexes.dedup();
        // The entry of a miner can share the fingerprint.
        indexes.retain(|index| *index < head.chunks.len() || matches!(key, IndexKey::Miner(_)));
        Ok(indexes)
    }

    /// Passes the transactions at `positions` in the chunks that satisfy `is_selected` to `visit`, until that returns false.
    fn visit_transactions(
        &self,
        positions: Range<Position>,
        is_selected: impl Fn(usize) -> bool,
        mut visit: impl FnMut(&PackedTransaction) -> bool,
    ) -> Result<()> {
        let head = self.read_head()?;
        let first_index = head.chunks.partition_point(|chunk| chunk.0 <= positions.start).saturating_sub(1);
        let end_index = head.chunks.partition_point(|chunk| chunk.0 < positions.end);
        for index in (first_index..end_index).filter(|index| is_selected(*index)) {
            let chunk = self.read_chunk(&head, index)?;
            let transactions = &chunk[chunk.partition_point(|packed| packed.position < positions.start)..];
            if !transactions.iter().take_while(|packed| packed.position < positions.end).all(&mut visit) {
                break;
            }
        }
        Ok(())
    }

    /// Returns the transactions at `indexes` that satisfy `predicate`.
    pub fn read_transactions(
        &self,
        height: u64,
        indexes: Range<u32>,
        mut predicate: impl FnMut(&PackedTransaction) -> bool,
    ) -> Result<Vec<PackedTransaction>> {
        let mut transactions = Vec::new();
        let add_transaction = |packed: &PackedTransaction| {
            transactions.extend(predicate(packed).then(|| packed.clone()));
            true
        };
        self.visit_transactions(
            (height, indexes.start)..(height, indexes.end),
            |_| !indexes.is_empty(),
            add_transaction,
        )?;
        Ok(transactions)
    }

    pub fn find_slot(&self, lane_key: LaneKey, sequence: u64) -> Result<Option<PackedTransaction>> {
        let (indexes, mut found) = (self.find_chunks(&IndexKey::Slot(lane_key, sequence))?, None);
        let compare_slot = |packed: &PackedTransaction| {
            let id = packed.transaction.id();
            found = ((id.lane_key, id.sequence) == (lane_key, sequence)).then(|| packed.clone());
            found.is_none()
        };
        self.visit_transactions((0, 0)..(u64::MAX, 0), |index| indexes.contains(&index), compare_slot)?;
        Ok(found)
    }

    /// Returns exactly the first `max_count` heights whose transactions name `account`. `max_count` must be positive.
    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: &RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let (indexes, mut found, mut accounts) =
            (self.find_chunks(&IndexKey::Account(*account))?, Vec::new(), Vec::new());
        let add_height = |packed: &PackedTransaction| {
            if found.last() != Some(&packed.position.0) {
                collect_accounts(&packed.transaction, &mut accounts);
                found.extend(accounts.drain(..).any(|other| other == *account).then_some(packed.position.0));
            }
            found.len() < max_count
        };
        let positions = (*heights.start(), 0)..(*heights.end(), u32::MAX);
        self.visit_transactions(positions, |index| indexes.contains(&index), add_height)?;
        Ok(found)
    }
}

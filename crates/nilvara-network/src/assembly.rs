//! Rebuilds a payload from cached and downloaded transactions, and verifies it chunk by chunk.

use std::{ops::Range, sync::Arc};

use foldhash::HashMap;
use nilvara_types::{Hash, Payload, Transaction, merkle};

use crate::{
    bitmap::Bitmap,
    frame::ChunkRequest,
    item_cache::ItemCache,
    manifest::{Availability, Manifest, Salt},
};

/// Bounds the time for which hashing delays votes, to about two milliseconds.
const MAX_CHUNKS_PER_POLL: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChunkState {
    /// With `missing_count` 0, the chunk waits for verification.
    Open {
        missing_count: usize,
    },
    /// The transactions did not match the chunk's root, so only a download of the whole chunk counts.
    Mismatched,
    Verified,
}

pub struct Assembly {
    pub manifest: Arc<Manifest>,
    pub verified_chunk_count: usize,
    pub verified_bytes: u64,
    /// Whether the cache initially had at least three quarters of the transactions, or all but one chunk's worth.
    pub is_mostly_cached: bool,
    salt: Salt,
    transactions: Vec<Option<Transaction>>,
    /// The index of each key that no cached transaction has matched.
    unmatched_keys: HashMap<u64, u32>,
    scanned_position: Option<u64>,
    chunks: Vec<ChunkState>,
    filled_chunks: Vec<usize>,
}

impl Assembly {
    /// `manifest` matches the commitment of `block`.
    pub fn new(block: Hash, manifest: Arc<Manifest>) -> Self {
        let keys = manifest.list_keys();
        let chunks = keys.chunks(1 << manifest.chunk_exponent);
        Self {
            verified_chunk_count: 0,
            verified_bytes: 0,
            is_mostly_cached: false,
            salt: Salt::new(block),
            transactions: vec![None; keys.len()],
            chunks: chunks.map(|keys| ChunkState::Open { missing_count: keys.len() }).collect(),
            unmatched_keys: keys.into_iter().zip(0..).collect(),
            scanned_position: None,
            filled_chunks: Vec::new(),
            manifest,
        }
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub fn get_chunk_range(&self, chunk_index: usize) -> Range<usize> {
        let exponent = self.manifest.chunk_exponent;
        chunk_index << exponent..((chunk_index + 1) << exponent).min(self.transactions.len())
    }

    pub fn has_pending_work(&self) -> bool {
        !self.filled_chunks.is_empty()
    }

    /// Takes the transactions that have entered `cache` since the last call, and verifies some filled chunks.
    pub fn fill_from_cache(&mut self, cache: &mut ItemCache<Transaction>) {
        for entry in cache.iter_mut_since(self.scanned_position.unwrap_or(0)) {
            if self.unmatched_keys.is_empty() {
                break;
            }
            if let Some(index) = self.unmatched_keys.remove(&self.manifest.compute_entry_key(self.salt, entry)) {
                entry.renewal_count = 0;
                self.fill_index(index as usize, &entry.item);
            }
        }
        if self.scanned_position.replace(cache.get_end_position()).is_none() {
            let max_missing_count = (self.transactions.len() / 4).max(1 << self.manifest.chunk_exponent);
            self.is_mostly_cached = self.unmatched_keys.len() <= max_missing_count;
        }
        for _ in 0..MAX_CHUNKS_PER_POLL {
            let Some(chunk_index) = self.filled_chunks.pop() else { break };
            self.verify_chunk(chunk_index);
        }
    }

    fn fill_index(&mut self, index: usize, transaction: &Transaction) {
        let chunk_index = index >> self.manifest.chunk_exponent;
        if let ChunkState::Open { missing_count } = &mut self.chunks[chunk_index]
            && self.transactions[index].replace(transaction.clone()).is_none()
        {
            *missing_count -= 1;
            if *missing_count == 0 {
                self.filled_chunks.push(chunk_index);
            }
        }
    }

    fn verify_chunk(&mut self, chunk_index: usize) {
        if self.chunks[chunk_index] != (ChunkState::Open { missing_count: 0 }) {
            return;
        }
        let transactions = self.transactions[self.get_chunk_range(chunk_index)].iter().flatten();
        let root = merkle::compute_root(transactions.clone().map(Transaction::witness_hash));
        if root == self.manifest.chunk_roots[chunk_index] {
            self.verified_bytes += transactions.map(|transaction| transaction.encoded_length() as u64).sum::<u64>();
            self.verified_chunk_count += 1;
            self.chunks[chunk_index] = ChunkState::Verified;
        } else {
            self.chunks[chunk_index] = ChunkState::Mismatched;
        }
    }

    pub fn needs_download(&self, chunk_index: usize) -> bool {
        !matches!(self.chunks[chunk_index], ChunkState::Verified | ChunkState::Open { missing_count: 0 })
    }

    pub fn build_request(&self, chunk_index: usize) -> ChunkRequest {
        let range = self.get_chunk_range(chunk_index);
        let needs_all = self.chunks[chunk_index] == ChunkState::Mismatched;
        let indexes = range.clone().filter(|&index| needs_all || self.transactions[index].is_none());
        let offsets = indexes.map(|index| (index - range.start) as u8).collect();
        ChunkRequest { first_index: range.start as u32, offsets }
    }

    /// Applies the response to `request`. Returns `false` if the response is provably wrong.
    pub fn apply_response(&mut self, request: &ChunkRequest, transactions: &[Transaction]) -> bool {
        let chunk_index = request.first_index as usize >> self.manifest.chunk_exponent;
        let is_whole_chunk = request.offsets.len() == self.get_chunk_range(chunk_index).len();
        if transactions.len() != request.offsets.len() {
            return false;
        }
        if is_whole_chunk && self.chunks[chunk_index] == ChunkState::Mismatched {
            self.chunks[chunk_index] = ChunkState::Open { missing_count: 0 };
        }
        for (index, transaction) in request.list_indexes().zip(transactions) {
            self.fill_index(index, transaction);
        }
        self.verify_chunk(chunk_index);
        !is_whole_chunk || self.chunks[chunk_index] == ChunkState::Verified
    }

    pub fn get_verified_transaction(&self, index: usize) -> Option<&Transaction> {
        let transaction = self.transactions.get(index)?.as_ref();
        transaction.filter(|_| self.chunks[index >> self.manifest.chunk_exponent] == ChunkState::Verified)
    }

    pub fn compute_availability(&self) -> Availability {
        let mut chunks = Bitmap::default();
        for (index, _) in self.chunks.iter().enumerate().filter(|(_, state)| **state == ChunkState::Verified) {
            chunks.insert(index);
        }
        Availability::Chunks { chunk_exponent: self.manifest.chunk_exponent, chunks }
    }

    /// Returns the payload once every chunk is verified.
    pub fn take_payload(&mut self) -> Option<Payload> {
        (self.verified_chunk_count == self.chunks.len())
            .then(|| Arc::new(self.transactions.drain(..).flatten().collect()))
    }
}

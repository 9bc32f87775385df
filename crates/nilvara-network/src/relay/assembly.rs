//! Rebuilds a payload from cached and downloaded transactions, and verifies it chunk by chunk.

use std::{ops::Range, sync::Arc};

use foldhash::HashMap;
use nilvara_config::PayloadEncoding;
use nilvara_types::{Hash, Payload, Transaction, merkle};

use crate::{
    gossip::item_cache::{ItemCache, PREFETCH_COUNT},
    wire::{
        batch::Item,
        bitmap::Bitmap,
        frame::ChunkRequest,
        manifest::{Availability, Manifest, SEGMENT_LENGTH, Salt, TransactionKeys},
    },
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
    /// The charged length of the same transactions.
    pub charged_bytes: u64,
    salt: Salt,
    transactions: Vec<Option<Transaction>>,
    /// The index of each key that no cached transaction has matched.
    unmatched_keys: HashMap<u64, u32>,
    encodings: Vec<PayloadEncoding>,
    pub keyed_segments: Bitmap,
    /// The keys that have arrived since the last scan of the cache.
    new_key_count: usize,
    /// The keys that have been looked up, and how many of them were missing at that time.
    scanned_key_count: usize,
    pub missed_key_count: usize,
    scanned_position: u64,
    chunks: Vec<ChunkState>,
    filled_chunks: Vec<usize>,
}

impl Assembly {
    /// `manifest` matches the commitment of `block`.
    pub fn new(block: Hash, transaction_count: usize, manifest: Arc<Manifest>) -> Self {
        let transactions = vec![None; transaction_count];
        let chunks = transactions.chunks(1 << manifest.chunk_exponent);
        Self {
            verified_chunk_count: 0,
            verified_bytes: 0,
            charged_bytes: 0,
            salt: Salt::new(block),
            chunks: chunks.map(|chunk| ChunkState::Open { missing_count: chunk.len() }).collect(),
            transactions,
            unmatched_keys: HashMap::default(),
            encodings: Vec::new(),
            keyed_segments: Bitmap::default(),
            new_key_count: 0,
            scanned_key_count: 0,
            missed_key_count: 0,
            scanned_position: 0,
            filled_chunks: Vec::new(),
            manifest,
        }
    }

    pub fn add_keys(&mut self, segment_index: usize, keys: &TransactionKeys) {
        let (encoding, keys) = keys.list_keys();
        if !self.encodings.contains(&encoding) {
            self.encodings.push(encoding);
        }
        let indexes = (segment_index * SEGMENT_LENGTH) as u32..self.transactions.len() as u32;
        self.new_key_count += indexes.len().min(SEGMENT_LENGTH);
        self.unmatched_keys.extend(keys.into_iter().zip(indexes));
        self.keyed_segments.insert(segment_index);
        self.scanned_position = 0;
    }

    pub fn lacks_keys(&self) -> bool {
        self.scanned_key_count + self.new_key_count < self.transactions.len()
    }

    pub fn has_keys(&self, chunk_index: usize) -> bool {
        self.keyed_segments.contains(self.get_chunk_range(chunk_index).start / SEGMENT_LENGTH)
    }

    /// Returns whether, judging by the keys so far, the cache lacks at most a quarter of the payload or four chunks' worth.
    pub fn is_mostly_cached(&self) -> bool {
        let max_missed_count = (self.transactions.len() / 4).max(4 << self.manifest.chunk_exponent);
        let projected_count = (self.missed_key_count * self.transactions.len()).checked_div(self.scanned_key_count);
        projected_count.is_some_and(|missed_count| missed_count <= max_missed_count)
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

    /// Takes the matching transactions from `cache`, and verifies some filled chunks.
    pub fn fill_from_cache(&mut self, cache: &mut ItemCache<Transaction>) {
        // New keys cost a scan of the whole cache. While no key has matched, that waits until their number has doubled.
        let is_cold = self.missed_key_count == self.scanned_key_count;
        if !(is_cold && self.lacks_keys() && (1..self.scanned_key_count).contains(&self.new_key_count)) {
            self.scan_cache(cache);
        }
        for _ in 0..MAX_CHUNKS_PER_POLL {
            let Some(chunk_index) = self.filled_chunks.pop() else { break };
            self.verify_chunk(chunk_index);
        }
    }

    fn scan_cache(&mut self, cache: &mut ItemCache<Transaction>) {
        let unmatched_count = self.unmatched_keys.len();
        for encoding in self.encodings.clone() {
            let mut matches = Vec::with_capacity(PREFETCH_COUNT);
            for entry in cache.iter_pending_mut_since(self.scanned_position) {
                if self.unmatched_keys.is_empty() {
                    break;
                }
                if let Some(index) =
                    self.unmatched_keys.remove(&self.salt.compute_cached_key(encoding, entry.fingerprint, &entry.item))
                {
                    entry.mark_included();
                    matches.push((index, &entry.item));
                    if matches.len() == PREFETCH_COUNT {
                        self.fill_indexes(&mut matches);
                    }
                }
            }
            self.fill_indexes(&mut matches);
        }
        self.missed_key_count += self.new_key_count.saturating_sub(unmatched_count - self.unmatched_keys.len());
        self.scanned_key_count += std::mem::take(&mut self.new_key_count);
        self.scanned_position = cache.get_end_position();
    }

    /// Empties `matches`. A clone waits for its cache miss, so those are overlapped first.
    fn fill_indexes(&mut self, matches: &mut Vec<(u32, &Transaction)>) {
        matches.iter().for_each(|(_, transaction)| transaction.prefetch_memory());
        matches.drain(..).for_each(|(index, transaction)| self.fill_index(index as usize, transaction));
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
            self.charged_bytes += transactions.clone().map(Transaction::compute_charged_length).sum::<u64>();
            self.verified_bytes += transactions.map(|transaction| transaction.encoded_length() as u64).sum::<u64>();
            self.verified_chunk_count += 1;
            self.chunks[chunk_index] = ChunkState::Verified;
        } else {
            self.chunks[chunk_index] = ChunkState::Mismatched;
        }
    }

    pub fn is_verified(&self, chunk_index: usize) -> bool {
        self.chunks[chunk_index] == ChunkState::Verified
    }

    pub fn needs_download(&self, chunk_index: usize) -> bool {
        !matches!(self.chunks[chunk_index], ChunkState::Verified | ChunkState::Open { missing_count: 0 })
    }

    /// Requests up to `max_count` transactions, or all of a chunk that did not match its root.
    pub fn build_request(&self, chunk_index: usize, max_count: usize) -> ChunkRequest {
        let range = self.get_chunk_range(chunk_index);
        let needs_all = self.chunks[chunk_index] == ChunkState::Mismatched;
        let indexes = range.clone().filter(|&index| needs_all || self.transactions[index].is_none());
        let offsets = indexes
            .take(if needs_all { range.len() } else { max_count })
            .map(|index| (index - range.start) as u8)
            .collect();
        ChunkRequest { first_index: range.start as u32, offsets }
    }

    /// Applies one transaction per offset of `request`. Returns `false` if the response is provably wrong.
    pub fn apply_response(&mut self, request: &ChunkRequest, transactions: &[Transaction]) -> bool {
        let chunk_index = request.first_index as usize >> self.manifest.chunk_exponent;
        let is_whole_chunk = request.offsets.len() == self.get_chunk_range(chunk_index).len();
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
        transaction.filter(|_| self.is_verified(index >> self.manifest.chunk_exponent))
    }

    /// Also returns a transaction of an incomplete chunk. A wrong key may have put another one there.
    pub fn get_matched_transaction(&self, index: usize) -> Option<&Transaction> {
        let transaction = self.transactions.get(index)?.as_ref();
        transaction.filter(|_| self.chunks[index >> self.manifest.chunk_exponent] != ChunkState::Mismatched)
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

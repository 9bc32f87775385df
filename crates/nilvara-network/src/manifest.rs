//! The description of a payload without transaction bodies: the Merkle root of each chunk, and a key per transaction.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::PayloadEncoding;
use nilvara_types::{Hash, PayloadCommitment, Transaction, compute_transactions_root, merkle};

use crate::{
    bitmap::Bitmap,
    item_cache::{Entry, Item, truncate_hash},
};

/// A chunk has at most 256 transactions, so that an offset fits one byte.
const MAX_CHUNK_EXPONENT: u8 = 8;
/// The limit on the mean size of the chunks of an own payload.
const TARGET_CHUNK_BYTES: usize = 128 << 10;
const SHORT_ID_BYTES: usize = 5;

type ShortId = [u8; SHORT_ID_BYTES];

/// A multiply-shift hash function. Its key is the block's hash, which depends on every transaction of the block, so
/// nobody can prepare colliding transactions in advance.
#[derive(Clone, Copy)]
pub struct Salt(u128);

impl Salt {
    pub fn new(block: Hash) -> Self {
        Self(truncate_hash(block) | 1)
    }

    fn compute_short_id(self, value: u128) -> ShortId {
        *self.0.wrapping_mul(value).to_le_bytes().last_chunk().expect("a u128 has 16 bytes")
    }

    fn compute_lane_id(self, transaction: &Transaction) -> ShortId {
        self.compute_short_id(u128::from_le_bytes(transaction.id().lane_key.0))
    }
}

/// Returns the key under which a manifest's transaction is matched with a cached one.
fn compute_key(short_id: ShortId, sequence: u32) -> u64 {
    let mut bytes = [0; 8];
    bytes[..SHORT_ID_BYTES].copy_from_slice(&short_id);
    u64::from_le_bytes(bytes) | u64::from(sequence) << (8 * SHORT_ID_BYTES)
}

/// Consecutive transactions of a payload that have one lane and consecutive sequence numbers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SequenceRange {
    lane_id: ShortId,
    /// The lowest three bytes of the first sequence number.
    first_sequence: [u8; 3],
    length: u8,
}

impl SequenceRange {
    fn compute_key(&self, offset: u8) -> u64 {
        let [low, middle, high] = self.first_sequence;
        compute_key(self.lane_id, u32::from_le_bytes([low, middle, high, 0]) + u32::from(offset))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum TransactionKeys {
    ShortIds(Vec<ShortId>),
    SequenceRanges(Vec<SequenceRange>),
}

/// The header authenticates `chunk_roots`. `keys` is only a hint: a wrong key costs the download of its chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// Each chunk but the last has `2^chunk_exponent` transactions.
    pub chunk_exponent: u8,
    pub chunk_roots: Vec<Hash>,
    pub keys: TransactionKeys,
}

impl Manifest {
    pub(crate) fn new(block: Hash, transactions: &[Transaction], encoding: PayloadEncoding) -> Self {
        let byte_count: usize = transactions.iter().map(Transaction::encoded_length).sum();
        let target_length = TARGET_CHUNK_BYTES * transactions.len() / byte_count.max(1);
        let chunk_exponent = (target_length.max(1).ilog2() as u8).min(MAX_CHUNK_EXPONENT);
        let chunk_roots = transactions.chunks(1 << chunk_exponent).map(compute_transactions_root).collect();
        let salt = Salt::new(block);
        let keys = match encoding {
            PayloadEncoding::ShortIds => TransactionKeys::ShortIds(
                transactions.iter().map(|item| salt.compute_short_id(item.compute_fingerprint())).collect(),
            ),
            PayloadEncoding::SequenceRanges => TransactionKeys::SequenceRanges(build_ranges(salt, transactions)),
        };
        Self { chunk_exponent, chunk_roots, keys }
    }

    pub(crate) fn matches_commitment(&self, commitment: &PayloadCommitment) -> bool {
        let key_count = match &self.keys {
            TransactionKeys::ShortIds(ids) => ids.len(),
            TransactionKeys::SequenceRanges(ranges) if ranges.iter().any(|range| range.length == 0) => return false,
            TransactionKeys::SequenceRanges(ranges) => ranges.iter().map(|range| usize::from(range.length)).sum(),
        };
        // Smaller chunks are for large transactions, of which a payload has few.
        let max_chunk_count = key_count.div_ceil(1 << MAX_CHUNK_EXPONENT).max(4096);
        self.chunk_exponent <= MAX_CHUNK_EXPONENT
            && key_count == commitment.transaction_count as usize
            && self.chunk_roots.len() == key_count.div_ceil(1 << self.chunk_exponent)
            && self.chunk_roots.len() <= max_chunk_count
            && merkle::compute_root(self.chunk_roots.iter().copied()) == commitment.transactions_root
    }

    pub(crate) fn list_keys(&self) -> Vec<u64> {
        match &self.keys {
            TransactionKeys::ShortIds(ids) => ids.iter().map(|&id| compute_key(id, 0)).collect(),
            TransactionKeys::SequenceRanges(ranges) => {
                ranges.iter().flat_map(|range| (0..range.length).map(|offset| range.compute_key(offset))).collect()
            }
        }
    }

    /// Returns the key that the cached transaction would have in this manifest.
    pub(crate) fn compute_entry_key(&self, salt: Salt, entry: &Entry<Transaction>) -> u64 {
        match self.keys {
            TransactionKeys::ShortIds(_) => compute_key(salt.compute_short_id(entry.fingerprint), 0),
            TransactionKeys::SequenceRanges(_) => {
                compute_key(salt.compute_lane_id(&entry.item), entry.item.id().sequence as u32)
            }
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        size_of_val(self.chunk_roots.as_slice())
            + match &self.keys {
                TransactionKeys::ShortIds(ids) => size_of_val(ids.as_slice()),
                TransactionKeys::SequenceRanges(ranges) => size_of_val(ranges.as_slice()),
            }
    }
}

fn build_ranges(salt: Salt, transactions: &[Transaction]) -> Vec<SequenceRange> {
    let mut ranges: Vec<SequenceRange> = Vec::new();
    for transaction in transactions {
        let [low, middle, high, ..] = transaction.id().sequence.to_le_bytes();
        let lane_id = salt.compute_lane_id(transaction);
        let next = SequenceRange { lane_id, first_sequence: [low, middle, high], length: 1 };
        match ranges.last_mut() {
            Some(last) if last.length < u8::MAX && last.compute_key(last.length) == next.compute_key(0) => {
                last.length += 1;
            }
            _ => ranges.push(next),
        }
    }
    ranges
}

/// The part of a payload that a node has verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Availability {
    Complete,
    /// Peers may hold manifests with different chunk sizes, so each states its own.
    Chunks {
        chunk_exponent: u8,
        chunks: Bitmap,
    },
}

impl Availability {
    /// Returns whether the node has every transaction at the `indexes`, which are not empty.
    pub(crate) fn covers_range(&self, indexes: &Range<usize>) -> bool {
        match self {
            Self::Complete => true,
            Self::Chunks { chunk_exponent: exponent, chunks } => {
                *exponent <= MAX_CHUNK_EXPONENT
                    && (indexes.start >> exponent..=(indexes.end - 1) >> exponent).all(|index| chunks.contains(index))
            }
        }
    }
}

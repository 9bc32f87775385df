//! The description of a payload without transaction bodies: the Merkle root of each chunk, and a key per transaction.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::PayloadEncoding;
use nilvara_types::{Hash, PayloadCommitment, Transaction, compute_transactions_root, merkle};

use super::{
    batch::{Item, truncate_hash},
    bitmap::Bitmap,
    decoding::read_list,
};

/// A chunk has at most 256 transactions, so that an offset fits one byte.
const MAX_CHUNK_EXPONENT: u8 = 8;
/// The limit on the mean size of the chunks of an own payload.
const TARGET_CHUNK_BYTES: usize = 128 << 10;
/// Keys travel in segments of this many, so that a node relays the first while the rest still arrive.
pub const SEGMENT_LENGTH: usize = 1024;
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

    pub fn compute_cached_key(self, encoding: PayloadEncoding, fingerprint: u128, transaction: &Transaction) -> u64 {
        match encoding {
            PayloadEncoding::ShortIds => compute_key(self.compute_short_id(fingerprint), 0),
            PayloadEncoding::SequenceRanges => {
                compute_key(self.compute_lane_id(transaction), transaction.id().sequence as u32)
            }
        }
    }
}

/// Returns the key under which a payload's transaction is matched with a cached one.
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

/// The keys of one segment. Nothing authenticates them: a wrong key costs the download of its chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum TransactionKeys {
    ShortIds(#[borsh(deserialize_with = "read_list::<SEGMENT_LENGTH, _, _>")] Vec<ShortId>),
    SequenceRanges(#[borsh(deserialize_with = "read_list::<SEGMENT_LENGTH, _, _>")] Vec<SequenceRange>),
}

impl TransactionKeys {
    pub(crate) fn new(salt: Salt, transactions: &[Transaction], encoding: PayloadEncoding) -> Self {
        match encoding {
            PayloadEncoding::ShortIds => Self::ShortIds(
                transactions.iter().map(|item| salt.compute_short_id(item.compute_fingerprint())).collect(),
            ),
            PayloadEncoding::SequenceRanges => Self::SequenceRanges(build_ranges(salt, transactions)),
        }
    }

    pub(crate) fn list_keys(&self) -> (PayloadEncoding, Vec<u64>) {
        match self {
            Self::ShortIds(ids) => (PayloadEncoding::ShortIds, ids.iter().map(|&id| compute_key(id, 0)).collect()),
            Self::SequenceRanges(ranges) => {
                let keys = ranges.iter().flat_map(|range| (0..range.length).map(|offset| range.compute_key(offset)));
                (PayloadEncoding::SequenceRanges, keys.take(SEGMENT_LENGTH).collect())
            }
        }
    }
}

/// The roots against which each chunk of a payload is verified by itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// Each chunk but the last has `2^chunk_exponent` transactions.
    pub chunk_exponent: u8,
    #[borsh(deserialize_with = "read_list::<65_536, _, _>")]
    pub chunk_roots: Vec<Hash>,
}

impl Manifest {
    pub(crate) fn new(transactions: &[Transaction]) -> Self {
        let byte_count: usize = transactions.iter().map(Transaction::encoded_length).sum();
        let target_length = TARGET_CHUNK_BYTES * transactions.len() / byte_count.max(1);
        let chunk_exponent = (target_length.max(1).ilog2() as u8).min(MAX_CHUNK_EXPONENT);
        let chunk_roots = transactions.chunks(1 << chunk_exponent).map(compute_transactions_root).collect();
        Self { chunk_exponent, chunk_roots }
    }

    pub(crate) fn matches_commitment(&self, commitment: &PayloadCommitment) -> bool {
        let transaction_count = commitment.transaction_count as usize;
        // Smaller chunks are for large transactions, of which a payload has few.
        let max_chunk_count = transaction_count.div_ceil(1 << MAX_CHUNK_EXPONENT).max(4096);
        self.chunk_exponent <= MAX_CHUNK_EXPONENT
            && self.chunk_roots.len() == transaction_count.div_ceil(1 << self.chunk_exponent)
            && self.chunk_roots.len() <= max_chunk_count
            && merkle::compute_root(self.chunk_roots.iter().copied()) == commitment.transactions_root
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

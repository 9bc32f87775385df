//! The two objects of a *pack*, which holds consecutive blocks of one epoch. See `journal/archive-format.md`.
//!
//! The `.blocks` object is a [`BlocksObject`]. It has only chain data, so any node can verify it against headers.
//!
//! The `.index` object is a sequence of frames that ends with an [`IndexHead`]. Headers cannot show that an index is
//! complete, so a node reads only those that it has built itself: its catalog has the hash of the head, and the head those of
//! all frames of both objects.

use std::{
    io,
    ops::{Range, RangeInclusive},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Hash, LaneKey, PublicKey, Rejection, Transaction, TransactionId};
use sha2::{Digest, Sha256};
use siphasher::sip::SipHasher13;

/// Precedes the network id in the names of all objects.
pub const FORMAT_DIRECTORY: &str = "v1";
pub const BLOCKS_EXTENSION: &str = "blocks";
const INDEX_EXTENSION: &str = "index";
/// The limit on the records of one frame.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// Per list of a pack, which has at most a chunk per 512 KiB and a group per block.
const MAX_FRAME_COUNT: u32 = 1 << 20;
/// The id of a batch names its checked height. The catalog marks the packs with a batch that lies further above that.
pub const MAX_HINTED_HEIGHTS: u64 = 1_024;

pub fn compute_digest(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Each `Vec<u8>` is a frame of `nilvara-columns`, except the keys, which are concatenated.
#[derive(BorshDeserialize)]
pub struct BlocksObject {
    pub group_keys: Vec<u8>,
    /// Each has consecutive blocks without their payloads, and then the finality proof of its last block.
    #[borsh(deserialize_with = "decode_frames")]
    pub groups: Vec<Vec<u8>>,
    pub chunk_keys: Vec<u8>,
    /// Each has consecutive values of [`PackedTransaction`].
    #[borsh(deserialize_with = "decode_frames")]
    pub chunks: Vec<Vec<u8>>,
}

/// An empty frame takes six times its encoding in memory, so their number needs a limit.
fn decode_frames<R: io::Read>(reader: &mut R) -> io::Result<Vec<Vec<u8>>> {
    match u32::deserialize_reader(reader)? {
        count @ ..=MAX_FRAME_COUNT => (0..count).map(|_| Vec::deserialize_reader(reader)).collect(),
        count => Err(io::Error::other(format!("the object has {count} frames, expected at most {MAX_FRAME_COUNT}"))),
    }
}

#[derive(Clone, BorshDeserialize)]
pub struct PackedTransaction {
    pub position: Position,
    pub transaction: Transaction,
    pub rejections: Vec<Rejection>,
}

/// A height and the index of a transaction.
pub type Position = (u64, u32);

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FrameReference {
    pub offset: u32,
    pub length: u32,
    pub digest: Hash,
}

impl FrameReference {
    pub fn get_range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct IndexHead {
    pub group_keys: FrameReference,
    /// By last height.
    pub groups: Vec<(u64, FrameReference)>,
    pub chunk_keys: FrameReference,
    /// By first position.
    pub chunks: Vec<(Position, FrameReference)>,
    /// This and the following frames are in the `.index` object. It has a `BlockSummary` and a header per block.
    pub summaries: FrameReference,
    pub hasher: KeyHasher,
    /// Each has ascending entries: a key's fingerprint less the previous one (`u32`), and the index of a chunk (`u16`).
    pub pages: Vec<FrameReference>,
    /// The files of the span cache, by name.
    pub attachments: Vec<(String, FrameReference)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IndexKey {
    Slot(LaneKey, u64),
    Account(PublicKey),
    /// Its entry names no chunk.
    Miner(PublicKey),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct KeyHasher {
    /// From the hash of the pack's first block.
    pub seed: [u8; 16],
    pub page_bits: u32,
    pub fingerprint_bits: u32,
}

impl KeyHasher {
    pub fn hash_key(&self, key: &IndexKey) -> u64 {
        let mut bytes = [0; 33];
        match key {
            IndexKey::Slot(lane_key, sequence) => {
                bytes[..16].copy_from_slice(&lane_key.0);
                bytes[16..24].copy_from_slice(&sequence.to_le_bytes());
            }
            IndexKey::Account(account) | IndexKey::Miner(account) => {
                bytes[..32].copy_from_slice(&account.0);
                bytes[32] = 1 + u8::from(matches!(key, IndexKey::Miner(_)));
            }
        }
        SipHasher13::new_with_key(&self.seed).hash(&bytes)
    }

    /// Returns the index of the page and the fingerprint, which are the leading bits of `key_hash`.
    pub fn split_hash(&self, key_hash: u64) -> (usize, u32) {
        let prefix = key_hash >> (64 - self.page_bits - self.fingerprint_bits);
        ((prefix >> self.fingerprint_bits) as usize, (prefix % (1 << self.fingerprint_bits)) as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PackObjects {
    /// These two cover their whole objects.
    pub blocks: FrameReference,
    pub index: FrameReference,
    pub head: FrameReference,
}

/// What the node keeps of a pack on its own disk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PackEntry {
    pub epoch: u64,
    pub first_height: u64,
    pub last_height: u64,
    pub parent_hash: Hash,
    pub last_hash: Hash,
    pub objects: PackObjects,
    pub has_plain_transactions: bool,
    pub has_late_batches: bool,
    /// A pack on the local disk with only the transactions of served accounts, and no groups. `None` if it would be empty.
    pub extract: Option<Box<PackObjects>>,
    /// The extract covers the accounts that have been served since this generation or earlier.
    pub served_generation: u32,
}

pub fn get_epoch_directory(epoch: u64) -> String {
    format!("{epoch:010}")
}

/// Returns the heights in the name of a `.blocks` object.
pub fn parse_blocks_name(name: &str) -> Option<RangeInclusive<u64>> {
    let mut parts = name.strip_suffix(BLOCKS_EXTENSION)?.rsplit('/').next()?.split('-');
    Some(parts.next()?.parse().ok()?..=parts.next()?.parse().ok()?)
}

impl PackEntry {
    pub fn get_heights(&self) -> Range<u64> {
        self.first_height..self.last_height + 1
    }

    /// Returns the names of the `.blocks` and the `.index` object. They contain the digests, so that writers that share a
    /// bucket never replace an object with other bytes.
    pub fn list_names(&self, objects: &PackObjects) -> [String; 2] {
        [(objects.blocks, BLOCKS_EXTENSION), (objects.index, INDEX_EXTENSION)].map(|(object, extension)| {
            let (directory, digest) = (get_epoch_directory(self.epoch), object.digest.to_string());
            format!("{directory}/{:012}-{:012}-{digest:.32}.{extension}", self.first_height, self.last_height)
        })
    }

    /// Returns whether the pack may have the transaction of a slot. `id` is `None` if its kind is unknown.
    pub fn may_contain_slot(&self, sequence: u64, id: Option<&TransactionId>) -> bool {
        let is_hinted = self.first_height <= sequence.saturating_add(MAX_HINTED_HEIGHTS);
        let has_batch = self.last_height > sequence && (is_hinted || self.has_late_batches);
        match id.map(TransactionId::is_batch) {
            Some(true) => has_batch,
            Some(false) => self.has_plain_transactions,
            None => has_batch || self.has_plain_transactions,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_of_empty_frames_is_refused() {
        let decode_object = |group_count: u32, chunk_count: u32| {
            let create_list = |count| (Vec::<u8>::new(), vec![Vec::<u8>::new(); count as usize]);
            let bytes = nilvara_types::encode(&[group_count, chunk_count].map(create_list));
            BlocksObject::try_from_slice(&bytes).is_ok()
        };
        assert!(decode_object(2, 2));
        assert!(!decode_object(MAX_FRAME_COUNT + 1, 0) && !decode_object(0, MAX_FRAME_COUNT + 1));
    }
}

//! LtHash16: the lane-wise sum, modulo 2^16, of 2,048 pseudorandom bytes for each element of a set.
//!
//! Adding or removing an element reads no other. 65,536 copies of an element sum to zero, so a verifier must check that the
//! elements are distinct.

use std::sync::{LazyLock, OnceLock};

use aes::{
    Aes256Enc,
    cipher::{BlockCipherEncrypt, KeyInit},
};
use nilvara_batch_hash::compute_blake3;

use crate::{RecordView, commitment::Direction};

pub const SUM_BYTES: usize = 2_048;
const ELEMENT_KEY: &[u8; 32] = b"nilvara state 1: record element ";
const DIGEST_KEY: &[u8; 32] = b"nilvara state 1: chunk digest   ";

pub type Digest = [u8; 32];
type Lanes = [[u8; 2]; SUM_BYTES / 2];

/// No vector of its lanes crosses a cache line.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct MultisetHash {
    /// Little-endian.
    lanes: Lanes,
    digest: OnceLock<Digest>,
}

impl Default for MultisetHash {
    fn default() -> Self {
        Self::from_bytes(&[0; SUM_BYTES])
    }
}

/// The little-endian integers from 0, in 128 bits each.
static COUNTERS: LazyLock<[aes::Block; SUM_BYTES / 16]> =
    LazyLock::new(|| std::array::from_fn(|index| (index as u128).to_le_bytes().into()));

/// What a present record expands from.
pub type ElementKey = [u8; 32];

/// Returns `None` for each absent record, which is no element.
pub fn derive_element_keys<'a>(records: impl Iterator<Item = RecordView<'a>>) -> Vec<Option<ElementKey>> {
    let messages = Vec::from_iter(records.map(|record| record.0));
    let keys = compute_blake3(Some(ELEMENT_KEY), &messages);
    messages
        .into_iter()
        .zip(keys)
        .map(|(bytes, key)| RecordView::from_bytes(bytes).is_present().then_some(key))
        .collect()
}

/// AES-256 in counter mode. Without AVX-512, BLAKE3's own output takes several times as long.
fn expand_key(key: &[u8; 32]) -> Lanes {
    let mut lanes = [[0; 2]; SUM_BYTES / 2];
    let blocks = aes::Block::slice_as_chunks_mut(lanes.as_flattened_mut()).0;
    Aes256Enc::new(key.into()).encrypt_blocks_b2b(&*COUNTERS, blocks).expect("each block has a counter");
    lanes
}

impl MultisetHash {
    pub fn from_bytes(bytes: &[u8; SUM_BYTES]) -> Self {
        Self { lanes: bytes.as_chunks().0.try_into().expect("a lane has two bytes"), digest: OnceLock::new() }
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.lanes.as_flattened()
    }

    pub fn add_set(&mut self, other: &Self) {
        self.combine_lanes(&other.lanes, u16::wrapping_add);
    }

    pub fn compute_digest(&self) -> Digest {
        *self.digest.get_or_init(|| blake3::keyed_hash(DIGEST_KEY, self.as_bytes()).into())
    }

    pub fn combine_element(&mut self, key: &ElementKey, direction: Direction) {
        #[cfg(target_arch = "x86_64")]
        if crate::vector_keystream::combine_keystream(bytemuck::cast_mut(&mut self.lanes), key, direction) {
            self.digest.take();
            return;
        }
        match direction {
            Direction::Apply => self.combine_lanes(&expand_key(key), u16::wrapping_add),
            Direction::Revert => self.combine_lanes(&expand_key(key), u16::wrapping_sub),
        }
    }

    #[inline]
    fn combine_lanes(&mut self, other: &Lanes, combine: impl Fn(u16, u16) -> u16) {
        self.digest.take();
        for (lane, other) in self.lanes.iter_mut().zip(other) {
            *lane = combine(u16::from_le_bytes(*lane), u16::from_le_bytes(*other)).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, Record};

    fn derive_key(record: RecordView) -> ElementKey {
        derive_element_keys([record].into_iter())[0].unwrap()
    }

    /// OpenSSL has computed the expected blocks from the record's hash, which starts with `e8c92bdd`.
    #[test]
    fn a_record_expands_to_the_encrypted_counters() {
        let lanes = expand_key(&derive_key(Record::new(&Key::new(1, &[2; 32], 0), &[3; 60]).to_view()));
        let blocks = lanes.as_flattened().as_chunks().0;
        let expected = [0xc5aecbb4b67a53301b4f6c33046de34c, 0x833e659a4ff0938dc18a0d2f535602ff];
        assert_eq!([blocks[0], blocks[127]].map(u128::from_be_bytes), expected);
    }

    #[test]
    fn the_vector_instructions_match_the_portable_expansion() {
        let (mut sum, mut expected) = (MultisetHash::default(), MultisetHash::default());
        for byte in 1..=u8::MAX {
            let [added, removed] = [1, 2].map(|kind| Record::new(&Key::new(kind, &[byte], 0), &[byte]));
            sum.combine_element(&derive_key(added.to_view()), Direction::Apply);
            sum.combine_element(&derive_key(removed.to_view()), Direction::Revert);
            expected.combine_lanes(&expand_key(&derive_key(added.to_view())), u16::wrapping_add);
            expected.combine_lanes(&expand_key(&derive_key(removed.to_view())), u16::wrapping_sub);
            assert_eq!(sum.compute_digest(), expected.compute_digest());
        }
    }
}

//! LtHash16: the lane-wise sum, modulo 2^16, of 2,048 bytes of BLAKE3 output for each element of a set.
//!
//! Adding or removing an element reads no other. 65,536 copies of an element sum to zero, so a verifier must check that the
//! elements are distinct.

use std::sync::OnceLock;

use crate::Record;

pub const SUM_BYTES: usize = 2_048;
const ELEMENT_KEY: &[u8; 32] = b"nilvara state 1: record element ";
const DIGEST_KEY: &[u8; 32] = b"nilvara state 1: chunk digest   ";

pub type Digest = [u8; 32];
type Lanes = [[u8; 2]; SUM_BYTES / 2];

#[derive(Clone)]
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

fn expand_record(record: &Record) -> Lanes {
    let mut lanes = [[0; 2]; SUM_BYTES / 2];
    blake3::Hasher::new_keyed(ELEMENT_KEY).update(record.as_bytes()).finalize_xof().fill(lanes.as_flattened_mut());
    lanes
}

impl MultisetHash {
    pub fn from_bytes(bytes: &[u8; SUM_BYTES]) -> Self {
        Self { lanes: bytes.as_chunks().0.try_into().expect("a lane has two bytes"), digest: OnceLock::new() }
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.lanes.as_flattened()
    }

    /// Ignores an absent record.
    pub fn add_record(&mut self, record: &Record) {
        if record.is_present() {
            self.combine_lanes(&expand_record(record), u16::wrapping_add);
        }
    }

    /// Ignores an absent record.
    pub fn remove_record(&mut self, record: &Record) {
        if record.is_present() {
            self.combine_lanes(&expand_record(record), u16::wrapping_sub);
        }
    }

    pub fn add_set(&mut self, other: &Self) {
        self.combine_lanes(&other.lanes, u16::wrapping_add);
    }

    pub fn compute_digest(&self) -> Digest {
        *self.digest.get_or_init(|| blake3::keyed_hash(DIGEST_KEY, self.as_bytes()).into())
    }

    #[inline]
    fn combine_lanes(&mut self, other: &Lanes, combine: impl Fn(u16, u16) -> u16) {
        self.digest.take();
        for (lane, other) in self.lanes.iter_mut().zip(other) {
            *lane = combine(u16::from_le_bytes(*lane), u16::from_le_bytes(*other)).to_le_bytes();
        }
    }
}

//! Keys and records. A record is one allocation: its encoded key, and then its value.
//!
//! An encoded key is the length of its group, plus 128 if its member is not 0, then the group, and then any such member as a
//! big-endian `u32`.

use std::{
    borrow::Borrow,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use smallvec::SmallVec;

use crate::{Node, Position, memory_prefetch::prefetch_bytes};

pub const MAX_VALUE_BYTES: usize = 32 << 10;
const MEMBER_FLAG: u8 = 0x80;
/// The length prefix of a record in a chunk.
pub(crate) const FRAME_BYTES: usize = 2;

/// This many records are prefetched together. They stay in the L1 or L2 cache until they are used.
pub(crate) const PREFETCH_COUNT: usize = 128;
/// The reference counts before the bytes of a record.
const HEADER_BYTES: usize = 16;

/// The members of one group have adjacent positions, so one scan lists them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key(SmallVec<[u8; 56]>);

impl Key {
    /// The group is `kind` followed by `identifier`, which has fewer than 127 bytes.
    #[inline]
    pub fn new(kind: u8, identifier: &[u8], member: u32) -> Self {
        assert!(identifier.len() < 127, "identifier has {} bytes, expected fewer than 127", identifier.len());
        let mut bytes = SmallVec::new();
        bytes.extend_from_slice(&[(identifier.len() as u8 + 1) | if member == 0 { 0 } else { MEMBER_FLAG }, kind]);
        bytes.extend_from_slice(identifier);
        if member != 0 {
            bytes.extend_from_slice(&member.to_be_bytes());
        }
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn compute_position(&self) -> Position {
        compute_position(&self.0)
    }

    pub(crate) fn compute_group_positions(&self) -> RangeInclusive<Position> {
        Node::from_position(self.compute_position(), 64).get_positions()
    }

    /// Returns those of `records` that are in the group of this key. Anyone can find another group with the same positions.
    pub(crate) fn select_members(&self, records: Vec<PositionedRecord>) -> Vec<Record> {
        let is_member = |record: &Record| record.0[1..get_group_end(&record.0)] == self.0[1..get_group_end(&self.0)];
        records.into_iter().map(|(_, record)| record).filter(is_member).collect()
    }
}

fn get_group_end(key: &[u8]) -> usize {
    1 + usize::from(key[0] & !MEMBER_FLAG)
}

pub(crate) fn get_key_length(key: &[u8]) -> usize {
    get_group_end(key) + if key[0] & MEMBER_FLAG == 0 { 0 } else { 4 }
}

fn get_member(key: &[u8]) -> u32 {
    key[get_group_end(key)..].first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes))
}

fn compute_position(key: &[u8]) -> Position {
    let hash = blake3::hash(&key[1..get_group_end(key)]);
    let prefix = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    Position::from(prefix) << 64 | Position::from(get_member(key)) << 32
}

/// A record with an empty value states that its key is absent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record(Arc<[u8]>);

impl Record {
    #[inline]
    pub fn new(key: &Key, value: &[u8]) -> Self {
        Self::from_parts(&key.0, value)
    }

    #[inline]
    pub(crate) fn from_parts(key: &[u8], value: &[u8]) -> Self {
        assert!(value.len() <= MAX_VALUE_BYTES, "value has {} bytes, the limit is {MAX_VALUE_BYTES}", value.len());
        let mut bytes = SmallVec::<[u8; 256]>::from_slice(key);
        bytes.extend_from_slice(value);
        Self(bytes.as_slice().into())
    }

    /// Returns `None` unless `bytes` is the canonical encoding of a present record.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let has_member = bytes.first()? & MEMBER_FLAG != 0;
        let (key, value) = bytes.split_at_checked(get_key_length(bytes))?;
        let is_canonical = get_group_end(key) > 1 && has_member == (get_member(key) != 0);
        (is_canonical && (1..=MAX_VALUE_BYTES).contains(&value.len())).then(|| Self(bytes.into()))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn key_bytes(&self) -> &[u8] {
        &self.0[..get_key_length(&self.0)]
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.0[get_key_length(&self.0)..]
    }

    #[inline]
    pub(crate) fn has_same_key(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.key_bytes() == other.key_bytes()
    }

    /// Prefetches the reference counts, and as many bytes as an ordinary account has.
    #[inline]
    pub fn prefetch_bytes(&self) {
        prefetch_bytes(self.0.as_ptr().wrapping_sub(HEADER_BYTES), HEADER_BYTES + self.0.len().min(112));
    }

    pub fn kind(&self) -> u8 {
        self.0[1]
    }

    pub fn identifier(&self) -> &[u8] {
        &self.0[2..get_group_end(&self.0)]
    }

    pub fn member(&self) -> u32 {
        get_member(self.key_bytes())
    }

    pub fn is_present(&self) -> bool {
        !self.value().is_empty()
    }

    pub fn compute_position(&self) -> Position {
        compute_position(self.key_bytes())
    }

    /// Returns what the record adds to the length of its chunk.
    pub(crate) fn count_chunk_bytes(&self) -> u64 {
        if self.is_present() { (FRAME_BYTES + self.0.len()) as u64 } else { 0 }
    }

    /// Includes the allocation's header, and an entry of a hash table.
    pub(crate) fn estimate_memory(&self) -> usize {
        self.0.len() + 80
    }
}

/// Two records with the same key.
#[derive(Clone, Debug)]
pub struct Change {
    pub old: Record,
    pub new: Record,
}

impl Change {
    #[inline]
    pub(crate) fn prefetch_records(&self) {
        self.old.prefetch_bytes();
        self.new.prefetch_bytes();
    }
}

/// Changes with distinct keys.
pub struct ChangeList {
    pub changes: Vec<Change>,
    positions: OnceLock<Vec<Position>>,
}

impl ChangeList {
    pub fn new(changes: Vec<Change>) -> Arc<Self> {
        Arc::new(Self { changes, positions: OnceLock::new() })
    }

    /// Returns the position of each change. The first call computes them.
    pub(crate) fn get_positions(&self) -> &[Position] {
        self.positions.get_or_init(|| {
            let mut positions = Vec::with_capacity(self.changes.len());
            for changes in self.changes.chunks(PREFETCH_COUNT) {
                changes.iter().for_each(|change| change.new.prefetch_bytes());
                positions.extend(changes.iter().map(|change| change.new.compute_position()));
            }
            positions
        })
    }
}

/// A record with its position. Chunks and stores order records like these pairs.
pub(crate) type PositionedRecord = (Position, Record);

/// Sorts `records`, and keeps only the last one of each key.
pub(crate) fn merge_records<T: Borrow<PositionedRecord>>(records: &mut Vec<T>) {
    let compare_keys = |left: &T, right: &T| {
        let (left, right) = (left.borrow(), right.borrow());
        left.0.cmp(&right.0).then_with(|| left.1.key_bytes().cmp(right.1.key_bytes()))
    };
    records.reverse();
    records.sort_by(compare_keys);
    records.dedup_by(|later, earlier| compare_keys(later, earlier).is_eq());
}

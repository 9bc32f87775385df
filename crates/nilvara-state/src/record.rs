//! Keys and records. A record is its encoded key, and then its value.
//!
//! An encoded key is the length of its group, plus 128 if its member is not 0, then the group, and then any such member as a
//! big-endian `u32`.

use std::{
    fmt,
    hash::BuildHasher,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use foldhash::quality::RandomState;
use nilvara_batch_hash::compute_blake3;
use smallvec::SmallVec;

use crate::{Node, Position};

pub const MAX_VALUE_BYTES: usize = 32 << 10;
const MEMBER_FLAG: u8 = 0x80;
/// The length prefix of a record in a chunk, or in another buffer.
pub(crate) const FRAME_BYTES: usize = 2;

/// This many records are prefetched together. They stay in the L1 or L2 cache until they are used.
pub(crate) const PREFETCH_COUNT: usize = 128;
/// The memory of a cached record beyond its bytes: the rounding of its allocation, and an entry of a hash table.
pub(crate) const OVERHEAD_BYTES: usize = 64;
/// Holds an account with its outcome chain and about six cells.
const MAX_INLINE_BYTES: usize = 126;

/// The tables of a process share one random seed, so a change is hashed once for all of them.
#[inline]
pub(crate) fn hash_key(key: &[u8]) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(key)
}

/// The members of one group have adjacent positions, so one scan lists them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key(SmallVec<[u8; 56]>);

impl Key {
    /// The group is `kind` followed by `identifier`, which has fewer than 127 bytes.
    #[inline]
    pub fn new(kind: u8, identifier: &[u8], member: u32) -> Self {
        assert!(identifier.len() < 127, "identifier has {} bytes, expected fewer than 127", identifier.len());
        let group_end = 2 + identifier.len();
        let mut bytes: SmallVec<_> = smallvec::smallvec![0; group_end + if member == 0 { 0 } else { 4 }];
        bytes[..2].copy_from_slice(&[(identifier.len() as u8 + 1) | if member == 0 { 0 } else { MEMBER_FLAG }, kind]);
        bytes[2..group_end].copy_from_slice(identifier);
        if member != 0 {
            bytes[group_end..].copy_from_slice(&member.to_be_bytes());
        }
        Self(bytes)
    }

    #[inline]
    pub fn to_absent_view(&self) -> RecordView<'_> {
        Record(&self.0)
    }

    #[inline]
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
        let is_member = |record: &Record| get_group(record.as_bytes()) == get_group(&self.0);
        records.into_iter().map(|(_, record)| record).filter(is_member).collect()
    }
}

#[inline]
fn get_group(key: &[u8]) -> &[u8] {
    &key[1..get_group_end(key)]
}

#[inline]
fn get_group_end(key: &[u8]) -> usize {
    1 + usize::from(key[0] & !MEMBER_FLAG)
}

#[inline]
pub(crate) fn get_key_length(key: &[u8]) -> usize {
    get_group_end(key) + if key[0] & MEMBER_FLAG == 0 { 0 } else { 4 }
}

fn get_member(key: &[u8]) -> u32 {
    key[get_group_end(key)..].first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes))
}

fn create_position(key: &[u8], group_hash: &[u8; 32]) -> Position {
    join_position(u64::from_be_bytes(*group_hash.first_chunk().expect("a hash has 32 bytes")), key)
}

/// Returns the position of `key`, which starts with `prefix`.
#[inline]
pub(crate) fn join_position(prefix: u64, key: &[u8]) -> Position {
    Position::from(prefix) << 64 | Position::from(get_member(key)) << 32
}

fn compute_position(key: &[u8]) -> Position {
    create_position(key, blake3::hash(get_group(key)).as_bytes())
}

/// Like [`Record::compute_position`] for each of `records`, in less time.
pub(crate) fn compute_positions<'a>(mut records: impl Iterator<Item = RecordView<'a>>) -> Vec<Position> {
    let mut positions = Vec::with_capacity(records.size_hint().0);
    loop {
        let keys =
            Vec::from_iter(records.by_ref().take(PREFETCH_COUNT).map(|record| &record.0[..get_key_length(record.0)]));
        let hashes = compute_blake3(None, &Vec::from_iter(keys.iter().copied().map(get_group)));
        positions.extend(keys.iter().zip(&hashes).map(|(key, hash)| create_position(key, hash)));
        if keys.len() < PREFETCH_COUNT {
            return positions;
        }
    }
}

/// The storage of an owned [`Record`]. An ordinary one needs no allocation, and no reference count that threads would share.
#[derive(Clone)]
pub enum RecordBytes {
    Inline { length: u8, bytes: [u8; MAX_INLINE_BYTES] },
    Shared(Arc<[u8]>),
}

impl AsRef<[u8]> for RecordBytes {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}

/// A record with an empty value states that its key is absent.
#[derive(Clone, Copy)]
pub struct Record<B = RecordBytes>(pub(crate) B);

pub type RecordView<'a> = Record<&'a [u8]>;

#[inline]
fn check_value_length(value: &[u8]) {
    assert!(value.len() <= MAX_VALUE_BYTES, "value has {} bytes, the limit is {MAX_VALUE_BYTES}", value.len());
}

impl Record {
    #[inline]
    pub fn new(key: &Key, value: &[u8]) -> Self {
        Self::from_parts(&key.0, value)
    }

    /// Concatenates `prefix`, which is a key or a whole record, and `value`.
    #[inline]
    pub(crate) fn from_parts(prefix: &[u8], value: &[u8]) -> Self {
        let (length, mut bytes) = (prefix.len() + value.len(), [0; MAX_INLINE_BYTES]);
        if length > MAX_INLINE_BYTES {
            check_value_length(value);
            return Self(RecordBytes::Shared([prefix, value].concat().into()));
        }
        bytes[..prefix.len()].copy_from_slice(prefix);
        bytes[prefix.len()..length].copy_from_slice(value);
        Self(RecordBytes::Inline { length: length as u8, bytes })
    }

    /// Returns `None` unless `bytes` is the canonical encoding of a present record.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let has_member = bytes.first()? & MEMBER_FLAG != 0;
        let (key, value) = bytes.split_at_checked(get_key_length(bytes))?;
        let is_canonical = get_group_end(key) > 1 && has_member == (get_member(key) != 0);
        (is_canonical && (1..=MAX_VALUE_BYTES).contains(&value.len())).then(|| Self::from_parts(key, value))
    }
}

impl<'a> RecordView<'a> {
    /// `bytes` must be the result of [`Self::as_bytes`].
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn to_record(self) -> Record {
        Record::from_parts(self.0, &[])
    }
}

impl<B: AsRef<[u8]>> Record<B> {
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_ref()
    }

    #[inline]
    pub fn to_view(&self) -> RecordView<'_> {
        Record(self.as_bytes())
    }

    #[inline]
    pub fn key_bytes(&self) -> &[u8] {
        &self.as_bytes()[..get_key_length(self.as_bytes())]
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.as_bytes()[get_key_length(self.as_bytes())..]
    }

    pub fn with_value(&self, value: &[u8]) -> Record {
        Record::from_parts(self.key_bytes(), value)
    }

    pub fn kind(&self) -> u8 {
        self.as_bytes()[1]
    }

    pub fn identifier(&self) -> &[u8] {
        &get_group(self.as_bytes())[1..]
    }

    pub fn member(&self) -> u32 {
        get_member(self.key_bytes())
    }

    #[inline]
    pub fn is_present(&self) -> bool {
        !self.value().is_empty()
    }

    pub fn compute_position(&self) -> Position {
        compute_position(self.key_bytes())
    }

    /// Returns what the record adds to the length of its chunk.
    #[inline]
    pub(crate) fn count_chunk_bytes(&self) -> u64 {
        if self.is_present() { (FRAME_BYTES + self.as_bytes().len()) as u64 } else { 0 }
    }

    #[inline]
    pub(crate) fn estimate_memory(&self) -> usize {
        self.as_bytes().len() + OVERHEAD_BYTES
    }
}

impl<B: AsRef<[u8]>> PartialEq for Record<B> {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl<B: AsRef<[u8]>> Eq for Record<B> {}

impl<B: AsRef<[u8]>> fmt::Debug for Record<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Record").field(&self.as_bytes()).finish()
    }
}

/// Appends a *frame*: the length of a record as a little-endian `u16`, and its bytes, which are `prefix` and `value`.
#[inline]
pub(crate) fn append_frame(bytes: &mut Vec<u8>, prefix: &[u8], value: &[u8]) {
    check_value_length(value);
    bytes.extend_from_slice(&((prefix.len() + value.len()) as u16).to_le_bytes());
    bytes.extend_from_slice(prefix);
    bytes.extend_from_slice(value);
}

/// Returns the record of the frame at the start of `bytes`.
#[inline]
pub(crate) fn read_frame(bytes: &[u8]) -> RecordView<'_> {
    let (length, rest) = bytes.split_first_chunk::<FRAME_BYTES>().expect("a frame starts with its length");
    Record(&rest[..u16::from_le_bytes(*length).into()])
}

/// A record with its position. Chunks and stores order records like these pairs.
pub(crate) type PositionedRecord<B = RecordBytes> = (Position, Record<B>);

/// Sorts `records`, and keeps only the last one of each key.
pub(crate) fn merge_records<B: AsRef<[u8]>>(records: &mut Vec<PositionedRecord<B>>) {
    let compare_keys = |left: &PositionedRecord<B>, right: &PositionedRecord<B>| {
        left.0.cmp(&right.0).then_with(|| left.1.key_bytes().cmp(right.1.key_bytes()))
    };
    records.sort_by(compare_keys);
    records.dedup_by(|later, earlier| {
        let has_same_key = compare_keys(later, earlier).is_eq();
        if has_same_key {
            std::mem::swap(later, earlier);
        }
        has_same_key
    });
}

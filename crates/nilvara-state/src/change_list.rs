//! The changes of one block, in one buffer. Each later step reads them sequentially, and none counts references.

use std::sync::Arc;

use crate::{
    Key, Position, Record, RecordView,
    memory_prefetch::prefetch_bytes,
    record::{append_frame, compute_positions, hash_key, split_frame},
};

/// The frame of an ordinary account has fewer bytes.
const PREFETCHED_FRAME_BYTES: usize = 100;

/// Two records with the same key.
#[derive(Clone, Debug)]
pub struct Change<R = Record> {
    pub old: R,
    pub new: R,
}

#[derive(Default)]
pub struct ChangeListBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
    hashes: Vec<u64>,
}

impl ChangeListBuilder {
    pub fn with_capacity(change_count: usize, byte_count: usize) -> Self {
        let (offsets, hashes) = (Vec::with_capacity(change_count), Vec::with_capacity(change_count));
        Self { bytes: Vec::with_capacity(byte_count), offsets, hashes }
    }

    /// Replaces the value of `old`, whose key the list must not have yet, by `new_value`. Ignores an equal value.
    #[inline]
    pub fn push_change(&mut self, old: RecordView, new_value: &[u8]) {
        if old.value() != new_value {
            self.offsets.push(self.bytes.len().try_into().expect("the changes of a block have less than 4 GiB"));
            self.hashes.push(hash_key(old.key_bytes()));
            append_frame(&mut self.bytes, old.key_bytes(), new_value);
            append_frame(&mut self.bytes, old.as_bytes(), &[]);
        }
    }

    /// Like [`Self::push_change`], if the record with `key` is absent.
    pub fn push_addition(&mut self, key: &Key, value: &[u8]) {
        self.push_change(key.to_absent_view(), value);
    }

    pub fn list_new_records(&self) -> impl Iterator<Item = RecordView<'_>> {
        self.offsets.iter().map(|&offset| split_frame(&self.bytes[offset as usize..]).0)
    }

    pub fn finish(self) -> Arc<ChangeList> {
        let positions = compute_positions(self.list_new_records());
        let Self { bytes, offsets, hashes } = self;
        Arc::new(ChangeList { bytes, offsets, hashes, positions })
    }
}

/// Changes with distinct keys.
pub struct ChangeList {
    /// For each change, the frame of the new record and then that of the old one.
    bytes: Vec<u8>,
    /// Of each change in `bytes`.
    pub(crate) offsets: Vec<u32>,
    /// The result of [`hash_key`] for each change.
    pub(crate) hashes: Vec<u64>,
    positions: Vec<Position>,
}

impl ChangeList {
    pub fn new(changes: Vec<Change>) -> Arc<Self> {
        let mut builder = ChangeListBuilder::default();
        changes.iter().for_each(|Change { old, new }| builder.push_change(old.to_view(), new.value()));
        builder.finish()
    }

    pub fn count_changes(&self) -> usize {
        self.offsets.len()
    }

    pub fn list_new_records(&self) -> impl Iterator<Item = RecordView<'_>> {
        self.offsets.iter().map(|&offset| self.get_new_record(offset))
    }

    pub(crate) fn get_positions(&self) -> &[Position] {
        &self.positions
    }

    #[inline]
    pub(crate) fn get_new_record(&self, offset: u32) -> RecordView<'_> {
        split_frame(&self.bytes[offset as usize..]).0
    }

    #[inline]
    pub(crate) fn get_change(&self, offset: u32) -> Change<RecordView<'_>> {
        let (new, rest) = split_frame(&self.bytes[offset as usize..]);
        Change { old: split_frame(rest).0, new }
    }

    #[inline]
    pub(crate) fn prefetch_new_record(&self, offset: u32) {
        prefetch_bytes(self.bytes.as_ptr().wrapping_add(offset as usize), PREFETCHED_FRAME_BYTES);
    }

    #[inline]
    pub(crate) fn prefetch_change(&self, offset: u32) {
        prefetch_bytes(self.bytes.as_ptr().wrapping_add(offset as usize), 2 * PREFETCHED_FRAME_BYTES);
    }
}

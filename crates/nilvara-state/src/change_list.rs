//! The changes of one block. Each later step reads them sequentially, and none counts references to a record.

use std::sync::{Arc, OnceLock};

use crate::{
    Key, Position, Record, RecordView,
    frame_pages::{FrameAddress, Page, PageWriter},
    record::{compute_positions, hash_key},
};

/// Two records with the same key.
#[derive(Clone, Debug)]
pub struct Change {
    pub old: Record,
    pub new: Record,
}

#[derive(Clone, Copy)]
pub(crate) struct ChangeEntry {
    /// The result of [`hash_key`].
    pub hash: u64,
    pub old: FrameAddress,
    pub new: FrameAddress,
}

#[derive(Default)]
pub struct ChangeListBuilder {
    entries: Vec<ChangeEntry>,
    old_pages: PageWriter,
    new_pages: PageWriter,
}

impl ChangeListBuilder {
    pub fn with_capacity(change_count: usize) -> Self {
        Self { entries: Vec::with_capacity(change_count), ..Self::default() }
    }

    /// Replaces the value of `old`, whose key the list must not have yet, by `new_value`. Ignores an equal value.
    #[inline]
    pub fn push_change(&mut self, old: RecordView, new_value: &[u8]) {
        if old.value() != new_value {
            self.entries.push(ChangeEntry {
                hash: hash_key(old.key_bytes()),
                old: self.old_pages.push_record(old.as_bytes(), &[]),
                new: self.new_pages.push_record(old.key_bytes(), new_value),
            });
        }
    }

    /// Like [`Self::push_change`], if the record with `key` is absent.
    pub fn push_addition(&mut self, key: &Key, value: &[u8]) {
        self.push_change(key.to_absent_view(), value);
    }

    pub fn finish(self) -> Arc<ChangeList> {
        let (old_pages, new_pages) = (self.old_pages.finish(), self.new_pages.finish());
        Arc::new(ChangeList { entries: self.entries, old_pages, new_pages, positions: OnceLock::new() })
    }
}

/// Changes with distinct keys.
pub struct ChangeList {
    pub(crate) entries: Vec<ChangeEntry>,
    pub(crate) old_pages: Vec<Page>,
    pub(crate) new_pages: Vec<Page>,
    positions: OnceLock<Vec<Position>>,
}

impl ChangeList {
    pub fn new(changes: Vec<Change>) -> Arc<Self> {
        let mut builder = ChangeListBuilder::default();
        changes.iter().for_each(|Change { old, new }| builder.push_change(old.to_view(), new.value()));
        builder.finish()
    }

    pub fn count_changes(&self) -> usize {
        self.entries.len()
    }

    pub fn list_new_records(&self) -> impl Iterator<Item = RecordView<'_>> {
        self.entries.iter().map(|entry| entry.new.get_record(&self.new_pages))
    }

    /// Returns the position of each change. The first call computes them.
    pub(crate) fn get_positions(&self) -> &[Position] {
        self.positions.get_or_init(|| compute_positions(self.list_new_records()))
    }
}

//! The ids of signed transactions that the node has seen and does not hold.
//!
//! Any 56 bytes are an id, so only these show that an id whose slot another transaction has used lost a conflict.

use lru::LruCache;
use nilvara_types::TransactionId;

/// About 7 MB.
pub const MAX_DROPPED_ID_COUNT: usize = 1 << 16;

/// Keeps the latest ids.
pub struct DroppedIds {
    ids: LruCache<TransactionId, ()>,
    /// The number of insertions since the last [`Self::take_new_ids`].
    new_count: usize,
}

impl Default for DroppedIds {
    fn default() -> Self {
        Self { ids: LruCache::unbounded(), new_count: 0 }
    }
}

impl DroppedIds {
    pub fn insert(&mut self, id: TransactionId) {
        self.ids.put(id, ());
        self.new_count += 1;
        if self.ids.len() > MAX_DROPPED_ID_COUNT {
            self.ids.pop_lru();
        }
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.ids.contains(id)
    }

    pub fn take_new_ids(&mut self) -> Vec<TransactionId> {
        let count = std::mem::take(&mut self.new_count);
        self.list_latest_ids(count)
    }

    /// Returns up to `count` ids, oldest first.
    pub fn list_latest_ids(&self, count: usize) -> Vec<TransactionId> {
        let mut ids = Vec::from_iter(self.ids.iter().take(count).map(|entry| *entry.0));
        ids.reverse();
        ids
    }
}

//! The ids of signed transactions that the node has seen and does not hold.
//!
//! Any 56 bytes are an id, so only these show that an id whose slot another transaction has used lost a conflict.

use lru::LruCache;
use nilvara_types::TransactionId;

/// About 7 MB.
const MAX_ID_COUNT: usize = 1 << 16;

/// Keeps the latest ids.
pub struct DroppedIds(LruCache<TransactionId, ()>);

impl Default for DroppedIds {
    fn default() -> Self {
        Self(LruCache::unbounded())
    }
}

impl DroppedIds {
    pub fn insert(&mut self, id: TransactionId) {
        self.0.put(id, ());
        if self.0.len() > MAX_ID_COUNT {
            self.0.pop_lru();
        }
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.0.contains(id)
    }
}

//! The payment ids with an outcome in the latest final blocks. Unlike the window, any thread can read them.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use nilvara_types::Batch;

use crate::payment_window::{Segment, create_window_key};

/// Bounds the look-ups per payment.
const MAX_SEGMENT_COUNT: usize = 64;
/// Bounds the memory of the sets, apart from the newest, at 18 MB.
const MAX_KEY_COUNT: usize = 1 << 19;

struct IndexedSegment {
    segment: Arc<Segment>,
    key_count: usize,
    /// Built by the first look-up, so that neither a finalization nor sync waits for it.
    keys: OnceLock<HashSet<u128>>,
}

impl IndexedSegment {
    fn contains_key(&self, key: u128) -> bool {
        let build_set = || {
            let mut keys = HashSet::with_capacity_and_hasher(self.key_count, Default::default());
            keys.extend(self.segment.list_parts().flatten().copied().map(u128::from_le_bytes));
            keys
        };
        self.keys.get_or_init(build_set).contains(&key)
    }
}

pub struct RecentOutcomes {
    /// Newest first.
    segments: Vec<Arc<IndexedSegment>>,
    /// `segments` has every final outcome above this height.
    base_height: u64,
}

impl RecentOutcomes {
    pub fn new(final_height: u64) -> Self {
        Self { segments: Vec::new(), base_height: final_height }
    }

    /// Returns a copy with `segment`, which belongs to the next final block.
    pub fn with_segment(&self, segment: Arc<Segment>) -> Self {
        let mut key_count = segment.list_parts().map(<[_]>::len).sum();
        let mut segments = vec![Arc::new(IndexedSegment { segment, key_count, keys: OnceLock::new() })];
        for indexed in &self.segments {
            key_count += indexed.key_count;
            if key_count > MAX_KEY_COUNT || segments.len() == MAX_SEGMENT_COUNT {
                return Self { segments, base_height: indexed.segment.height };
            }
            segments.push(indexed.clone());
        }
        Self { segments, base_height: self.base_height }
    }

    /// Returns whether the final outcomes above the checked height of `batch` exclude it from every block, or `None` if that
    /// depends on older blocks.
    pub fn is_decided(&self, batch: &Batch) -> Option<bool> {
        let segments =
            &self.segments[..self.segments.partition_point(|entry| entry.segment.height > batch.checked_height)];
        let mut has_outcomes = batch.payments.iter().map(|payment| {
            let key = u128::from_le_bytes(create_window_key(&batch.sender, &payment.id));
            segments.iter().any(|segment| segment.contains_key(key))
        });
        let is_decided = !segments.is_empty()
            && if batch.is_atomic { has_outcomes.any(|flag| flag) } else { has_outcomes.all(|flag| flag) };
        (is_decided || batch.checked_height >= self.base_height).then_some(is_decided)
    }
}

//! The payment ids with an outcome in the latest final blocks. Unlike the window, any thread can read them.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use nilvara_types::Batch;

use crate::payment_window::{Segment, create_window_keys};

const MAX_SEGMENT_COUNT: usize = 64;
/// Bounds the look-ups for one batch, whose sender may be unable to pay for them.
const MAX_LOOKUP_COUNT: usize = 2_048;
/// Bounds the memory of the sets, apart from the newest, at 18 MB.
const MAX_KEY_COUNT: usize = 1 << 19;

struct IndexedSegment {
    segment: Arc<Segment>,
    key_count: usize,
    /// Built by the first look-up, so that neither a finalization nor sync waits for it.
    keys: OnceLock<HashSet<u128>>,
}

impl IndexedSegment {
    #[inline]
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

    /// Returns for each of `batches` whether the final outcomes above its checked height exclude it from every block, or `None`
    /// if that depends on older blocks.
    pub fn list_decisions(&self, batches: &[&Batch]) -> Vec<Option<bool>> {
        let count_segments = |batch: &&Batch| {
            let segments = self.segments.iter().take(MAX_LOOKUP_COUNT / batch.payments.len().max(1));
            segments.take_while(|indexed| indexed.segment.height > batch.checked_height).count()
        };
        let segment_counts = Vec::from_iter(batches.iter().map(count_segments));
        let mut ids = Vec::with_capacity(batches.len());
        for (batch, _) in batches.iter().zip(&segment_counts).filter(|entry| *entry.1 > 0) {
            ids.extend(batch.payments.iter().map(|payment| (&batch.sender, payment.id)));
        }
        let mut keys = create_window_keys(&ids).map(u128::from_le_bytes);
        let decide_batch = |(batch, segment_count): (&&Batch, usize)| {
            let has_outcome = |&key: &u128| self.segments[..segment_count].iter().any(|entry| entry.contains_key(key));
            let key_count = if segment_count > 0 { batch.payments.len() } else { 0 };
            let outcome_count = keys.by_ref().take(key_count).filter(has_outcome).count();
            let is_decided = outcome_count > 0 && (batch.is_atomic || outcome_count == key_count);
            let skipped_height = self.segments.get(segment_count).map_or(self.base_height, |next| next.segment.height);
            (is_decided || batch.checked_height >= skipped_height).then_some(is_decided)
        };
        batches.iter().zip(segment_counts).map(decide_batch).collect()
    }
}

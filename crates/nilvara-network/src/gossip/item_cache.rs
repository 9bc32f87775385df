//! The recent gossip items, in order of arrival.

mod chunked_queue;
mod position_index;

use std::{collections::VecDeque, hint::black_box, ops::Range, time::Duration};

use chunked_queue::ChunkedQueue;
use position_index::PositionIndex;

use crate::{
    context::SlotSet,
    interface::Priority,
    wire::batch::{Item, ItemId, TreeId},
};

/// How long an item stays in the cache, unless the size limit evicts it.
pub const RETENTION: Duration = Duration::from_secs(20);

/// How many further retention periods a transaction stays after a payload has contained it, unless it becomes final.
/// That block may lose, and each rival would otherwise be downloaded and verified anew. See `journal/fault-suite.md`.
const INCLUDED_RENEWAL_COUNT: u8 = 6;

const RECENT_COUNT: usize = 4096;
/// How many entries are prefetched at a time. They stay in the L2 cache until their use.
pub const PREFETCH_COUNT: usize = 128;
/// A full cache evicts few entries per poll, and prefetches this many in vain.
const EVICTION_PREFETCH_COUNT: usize = 32;

/// How an item arrived, which decides how it is relayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// From the node, or in a payload.
    Local,
    /// From the node, and waiting in the queue of local transactions.
    Queued,
    /// The origin has published or delegated the item before, so it is only announced.
    Repeated,
    Pushed {
        slot: u8,
    },
    Pulled {
        slot: u8,
    },
}

pub struct Entry<T> {
    pub item: T,
    pub fingerprint: u128,
    pub tree: TreeId,
    pub arrival: Arrival,
    pub priority: Priority,
    /// The peers that have sent or announced the item, or have received it on request.
    pub holders: SlotSet,
    /// The peer whose response was outstanding when another pushed the item.
    pub requested_slot: Option<u8>,
    /// Whether the node has got the item from gossip, or has supplied it.
    pub is_delivered: bool,
    /// Whether the node has verified the item and asked to relay it.
    pub is_published: bool,
    /// Whether a payload contains the item.
    pub is_included: bool,
    /// Whether a final block contains the item. Only [`ItemCache::mark_final`] sets it.
    pub is_final: bool,
    renewal_count: u8,
    insertion_ms: u64,
    /// When the item was last delivered or queued for relay.
    handling_ms: u64,
    byte_count: u32,
}

impl<T> Entry<T> {
    pub fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_millis(self.insertion_ms))
    }

    pub fn get_idle_time(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_millis(self.handling_ms))
    }

    pub fn mark_included(&mut self) {
        (self.is_included, self.renewal_count) = (true, INCLUDED_RENEWAL_COUNT);
    }

    pub fn mark_handled(&mut self, now: Duration) {
        self.handling_ms = now.as_millis() as u64;
    }
}

pub struct ItemCache<T> {
    entries: ChunkedQueue<Entry<T>>,
    /// The `is_final` of each entry, so that a scan need not load the final ones.
    final_flags: VecDeque<bool>,
    /// The position of an entry counts all entries inserted before it.
    positions: PositionIndex,
    /// A direct-mapped table by probe. It finds a recent duplicate without hashing it, and stays in the CPU's cache.
    recent_positions: Box<[(u32, u32); RECENT_COUNT]>,
    first_position: u64,
    byte_count: usize,
    max_bytes: usize,
}

impl<T: Item> ItemCache<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            entries: ChunkedQueue::new(),
            final_flags: VecDeque::new(),
            positions: PositionIndex::new(),
            recent_positions: Box::new([(0, 0); RECENT_COUNT]),
            first_position: 0,
            byte_count: 0,
            max_bytes,
        }
    }

    fn get_positions(&self) -> Range<u64> {
        self.first_position..self.get_end_position()
    }

    fn find_index(&self, id: ItemId) -> Option<usize> {
        self.positions.find_offset(id, self.get_positions(), |index| self.entries[index].fingerprint as ItemId == id)
    }

    pub fn get(&self, id: ItemId) -> Option<&Entry<T>> {
        self.find_index(id).map(|index| &self.entries[index])
    }

    pub fn get_mut(&mut self, id: ItemId) -> Option<&mut Entry<T>> {
        self.find_index(id).map(|index| &mut self.entries[index])
    }

    /// Loads the entries of `ids` into the CPU's cache. A lookup has dependent cache misses, and these short loops let the
    /// processor overlap those of many ids. See `journal/network-cpu.md`.
    pub fn prefetch_entries(&self, ids: impl IntoIterator<Item = ItemId>) {
        let (mut ids, mut buffer) = (ids.into_iter().peekable(), [0; PREFETCH_COUNT]);
        while ids.peek().is_some() {
            let id_count = buffer.iter_mut().zip(&mut ids).map(|(value, id)| *value = id).count();
            let values = &mut buffer[..id_count];
            self.positions.prefetch_buckets(values);
            for value in values.iter_mut() {
                let index = self.positions.find_offset(*value, self.get_positions(), |_| true);
                *value = index.map_or(u64::MAX, |index| index as u64);
            }
            for entry in values.iter().filter_map(|&index| self.entries.get(index as usize)) {
                black_box((entry.fingerprint, entry.is_published));
            }
        }
    }

    /// The same for the entries of `items`, and for the items themselves.
    pub fn prefetch_items(&self, items: &[T]) {
        items.iter().for_each(T::prefetch_memory);
        self.prefetch_entries(items.iter().map(T::compute_item_id));
    }

    fn push_entry(&mut self, entry: Entry<T>) {
        self.positions.reserve_slot(self.get_positions());
        self.positions.insert_id(entry.fingerprint as ItemId, self.get_positions());
        self.final_flags.push_back(entry.is_final);
        self.entries.push_back(entry);
    }

    /// Returns the entry with the item's id, and whether it is new.
    pub fn get_or_insert(&mut self, now: Duration, item: &T) -> (&mut Entry<T>, bool) {
        let Some(probe) = item.get_probe() else {
            let (index, is_new) = self.find_or_insert(now, item);
            return (&mut self.entries[index], is_new);
        };
        let tag = (probe.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let recent_index = tag as usize % RECENT_COUNT;
        let (recent_tag, recent_position) = self.recent_positions[recent_index];
        let index = recent_position.wrapping_sub(self.first_position as u32) as usize;
        if recent_tag == tag && self.entries.get(index).is_some_and(|entry| entry.item == *item) {
            return (&mut self.entries[index], false);
        }
        let (index, is_new) = self.find_or_insert(now, item);
        self.recent_positions[recent_index] = (tag, (self.first_position + index as u64) as u32);
        (&mut self.entries[index], is_new)
    }

    fn find_or_insert(&mut self, now: Duration, item: &T) -> (usize, bool) {
        let fingerprint = item.compute_fingerprint();
        if let Some(index) = self.find_index(fingerprint as ItemId) {
            return (index, false);
        }
        let byte_count = item.estimate_bytes();
        self.byte_count += byte_count;
        self.push_entry(Entry {
            item: item.clone(),
            fingerprint,
            tree: 0,
            arrival: Arrival::Local,
            priority: Priority::Normal,
            holders: SlotSet::default(),
            requested_slot: None,
            is_delivered: false,
            is_published: false,
            is_included: false,
            is_final: false,
            renewal_count: T::RENEWAL_COUNT,
            insertion_ms: now.as_millis() as u64,
            handling_ms: 0,
            byte_count: byte_count as u32,
        });
        (self.entries.len() - 1, true)
    }

    /// Caches an item that a payload contains. Returns whether it is new.
    pub fn insert_included(&mut self, now: Duration, item: &T) -> bool {
        let (entry, is_new) = self.get_or_insert(now, item);
        entry.mark_included();
        is_new
    }

    /// Lets the items expire with their current retention period.
    pub fn mark_final(&mut self, items: &[T]) {
        for chunk in items.chunks(PREFETCH_COUNT) {
            let ids = chunk.iter().map(|item| item.compute_item_id());
            self.prefetch_entries(ids.clone());
            for id in ids {
                if let Some(index) = self.find_index(id) {
                    (self.entries[index].is_final, self.final_flags[index]) = (true, true);
                }
            }
        }
    }

    /// Returns the items to the state of ones that the node has refused.
    pub fn mark_evicted(&mut self, items: &[T]) {
        for item in items {
            if let Some(entry) = self.get_mut(item.compute_item_id()) {
                (entry.is_delivered, entry.is_published) = (false, false);
                (entry.arrival, entry.holders) = (Arrival::Local, SlotSet::default());
            }
        }
    }

    pub fn get_end_position(&self) -> u64 {
        self.first_position + self.entries.len() as u64
    }

    /// Iterates from the newest entry to the oldest.
    pub fn iter(&self) -> impl Iterator<Item = &Entry<T>> {
        self.entries.iter().rev()
    }

    /// Iterates from the newest entry down to `position`.
    pub fn iter_mut_since(&mut self, position: u64) -> impl Iterator<Item = &mut Entry<T>> {
        self.entries.iter_mut_reversed(position.saturating_sub(self.first_position) as usize)
    }

    /// The same for the entries that are not final.
    pub fn iter_pending_mut_since(&mut self, position: u64) -> impl Iterator<Item = &mut Entry<T>> {
        let first_index = position.saturating_sub(self.first_position) as usize;
        let entries = self.entries.iter_mut_reversed(first_index).zip(self.final_flags.iter().rev());
        entries.filter(|(_, is_final)| !**is_final).map(|(entry, _)| entry)
    }

    pub fn evict_entries(&mut self, now: Duration) {
        for evicted_count in 0_usize.. {
            let is_full = self.byte_count > self.max_bytes;
            let is_evicted = |entry: &Entry<T>| is_full || entry.get_age(now) > RETENTION;
            if evicted_count.is_multiple_of(EVICTION_PREFETCH_COUNT) {
                let entries = self.entries.iter().take(EVICTION_PREFETCH_COUNT).take_while(|entry| is_evicted(entry));
                entries.for_each(|entry| entry.item.prefetch_memory());
            }
            let Some(mut entry) = self.entries.pop_front_if(|entry| is_evicted(entry)) else { return };
            self.first_position += 1;
            self.final_flags.pop_front();
            self.positions.remove_id(entry.fingerprint as ItemId);
            if !is_full && (entry.is_published || entry.is_included) && !entry.is_final && entry.renewal_count > 0 {
                entry.renewal_count -= 1;
                // Only recent entries forget a peer that leaves, and this one counts as recent again.
                entry.holders = SlotSet::default();
                entry.insertion_ms = now.as_millis() as u64;
                self.push_entry(entry);
            } else {
                self.byte_count -= entry.byte_count as usize;
            }
        }
    }
}

//! Holds a burst of transactions at the node where it enters, until the network has capacity for it.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use crate::{
    context::{Context, Slot},
    wire::batch::ItemId,
};

/// A delegated item is announced after this time to the peers that are not known to have it.
const DELEGATION_TIMEOUT: Duration = Duration::from_millis(700);
/// One flush releases this much even if all peers lag.
const MIN_ALLOWANCE_BYTES: usize = 100;
const MAX_ALLOWANCE_BYTES: usize = 64 << 20;

struct QueuedItem {
    id: ItemId,
    queue_time: Duration,
    byte_count: usize,
}

pub struct LocalQueue {
    /// The node's mempool bounds their number.
    items: VecDeque<QueuedItem>,
    queued_bytes: usize,
    delegated_items: VecDeque<(Duration, ItemId)>,
    /// The limit on the bytes of one flush. It shrinks while most peers lag.
    allowance_bytes: usize,
    is_blocked: bool,
}

impl Default for LocalQueue {
    fn default() -> Self {
        let (items, queued_bytes, delegated_items, is_blocked) = Default::default();
        Self { items, queued_bytes, delegated_items, allowance_bytes: MAX_ALLOWANCE_BYTES, is_blocked }
    }
}

impl LocalQueue {
    pub fn push_item(&mut self, now: Duration, id: ItemId, byte_count: usize) {
        self.items.push_back(QueuedItem { id, queue_time: now, byte_count });
        self.queued_bytes += byte_count;
    }

    pub fn is_idle(&self) -> bool {
        self.items.is_empty() && self.delegated_items.is_empty()
    }

    /// Returns zero unless the last flush left an item behind.
    pub fn get_backlog(&self, now: Duration) -> Duration {
        self.items.front().filter(|_| self.is_blocked).map_or(Duration::ZERO, |item| now - item.queue_time)
    }

    /// Returns the items of one flush. If most windows have space for all of them, they go down this node's tree.
    /// Otherwise each comes with the one peer to which it is delegated, which divides this node's upload by its peer count.
    pub fn release_items(&mut self, context: &Context) -> Vec<(ItemId, Option<Slot>)> {
        if self.items.is_empty() {
            return Vec::new();
        }
        let windows = context.get_slots().iter().map(|slot| (slot, &context.get_peer(slot).send_window));
        let is_congested =
            2 * windows.clone().filter(|(_, window)| window.is_peer_lagging).count() > context.get_slots().len();
        let allowance_bytes = if is_congested {
            self.allowance_bytes.min(self.queued_bytes) * 15 / 16
        } else {
            self.allowance_bytes * 17 / 16 + MIN_ALLOWANCE_BYTES
        };
        self.allowance_bytes = allowance_bytes.clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES);
        let mut remaining_bytes = self.queued_bytes.min(self.allowance_bytes);

        let mut budgets: Vec<_> = windows.map(|(slot, window)| (window.get_free_bytes(), Some(slot))).collect();
        budgets.sort_by_key(|&(free_bytes, _)| Reverse(free_bytes));
        if budgets.get(budgets.len() / 2).is_none_or(|&(median_bytes, _)| median_bytes >= remaining_bytes) {
            budgets = vec![(remaining_bytes, None)];
        }
        let mut released = Vec::new();
        for (mut free_bytes, delegate) in budgets {
            while let Some(item) = self.items.pop_front_if(|_| free_bytes.min(remaining_bytes) > 0) {
                free_bytes = free_bytes.saturating_sub(item.byte_count);
                remaining_bytes = remaining_bytes.saturating_sub(item.byte_count);
                self.queued_bytes -= item.byte_count;
                self.delegated_items.extend(delegate.map(|_| (context.now, item.id)));
                released.push((item.id, delegate));
            }
        }
        self.is_blocked = !self.items.is_empty();
        released
    }

    pub fn pop_delegated_item(&mut self, now: Duration) -> Option<ItemId> {
        Some(self.delegated_items.pop_front_if(|(time, _)| now >= *time + DELEGATION_TIMEOUT)?.1)
    }
}

//! Holds a burst of transactions at the node where it enters, until the network has capacity for it.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use crate::{
    context::{Context, Slot},
    wire::batch::ItemId,
};

/// A delegated item is announced after this time to the peers that are not known to have it.
const DELEGATION_TIMEOUT: Duration = Duration::from_millis(700);
/// One flush releases this much even if all peers lag.
const MIN_ALLOWANCE_BYTES: usize = 16;
/// After this time without congestion, the allowance doubles with each flush.
const RECOVERY_TIME: Duration = Duration::from_secs(6);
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
    /// By how much earlier flushes have exceeded their allowance.
    excess_bytes: usize,
    /// A moving average over the flushes that had items.
    mean_released_bytes: usize,
    congestion_time: Duration,
    is_blocked: bool,
}

impl Default for LocalQueue {
    fn default() -> Self {
        let (items, queued_bytes, delegated_items, excess_bytes, mean_released_bytes, congestion_time, is_blocked) =
            Default::default();
        Self {
            items,
            queued_bytes,
            delegated_items,
            allowance_bytes: MAX_ALLOWANCE_BYTES,
            excess_bytes,
            mean_released_bytes,
            congestion_time,
            is_blocked,
        }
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
    pub fn release_items(&mut self, context: &Context, is_lagging: bool) -> Vec<(ItemId, Option<Slot>)> {
        if self.items.is_empty() {
            return Vec::new();
        }
        let windows = context.get_slots().iter().map(|slot| (slot, &context.get_peer(slot).send_window));
        self.update_allowance(context.now, is_network_congested(context, is_lagging));
        let allowance_bytes = self.allowance_bytes.saturating_sub(self.excess_bytes);
        let mut remaining_bytes = self.queued_bytes.min(allowance_bytes);
        let initial_bytes = self.queued_bytes;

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
        self.excess_bytes =
            (self.excess_bytes + initial_bytes - self.queued_bytes).saturating_sub(self.allowance_bytes);
        self.mean_released_bytes = (7 * self.mean_released_bytes + initial_bytes - self.queued_bytes) / 8;
        self.is_blocked = !self.items.is_empty();
        released
    }

    fn update_allowance(&mut self, now: Duration, is_congested: bool) {
        let allowance_bytes = if is_congested {
            self.congestion_time = now;
            self.allowance_bytes.min(self.mean_released_bytes * 5 / 4) * 31 / 32
        } else if now < self.congestion_time + RECOVERY_TIME {
            self.allowance_bytes * 33 / 32 + MIN_ALLOWANCE_BYTES
        } else {
            2 * self.allowance_bytes + 64 * MIN_ALLOWANCE_BYTES
        };
        self.allowance_bytes = allowance_bytes.clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES);
    }

    pub fn pop_delegated_item(&mut self, now: Duration) -> Option<ItemId> {
        Some(self.delegated_items.pop_front_if(|(time, _)| now >= *time + DELEGATION_TIMEOUT)?.1)
    }
}

/// Requires that most peers lag, and also this node or all its outbound peers. So a slow node throttles nobody, and the
/// claims of inbound peers alone do not throttle this one.
pub fn is_network_congested(context: &Context, is_lagging: bool) -> bool {
    let peers = context.get_slots().iter().map(|slot| context.get_peer(slot));
    let mut timely_peers = peers.filter(|peer| !peer.send_window.is_peer_lagging);
    2 * timely_peers.clone().count() < context.get_slots().len()
        && (is_lagging || timely_peers.all(|peer| !peer.link.is_outbound))
}

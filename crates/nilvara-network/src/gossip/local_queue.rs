//! Holds a burst of transactions at the node where it enters, until the network has capacity for it.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use super::allowance::Allowance;
use crate::{
    context::{Context, Slot},
    interface::Priority,
    wire::batch::ItemId,
};

/// A delegated item is announced after this time to the peers that are not known to have it.
const DELEGATION_TIMEOUT: Duration = Duration::from_millis(700);
/// The queue is full once it holds more than it has released in about this time.
const CAPACITY_DURATION: Duration = Duration::from_secs(5);
/// A queue with a shorter backlog does not become full, because an idle node has no rate yet.
const MIN_FULL_BACKLOG: Duration = Duration::from_secs(1);
/// An overload lasts until the queue has not been full for this long.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_ADMISSION_BYTES: usize = 64 << 10;

struct QueuedItem {
    id: ItemId,
    queue_time: Duration,
    byte_count: usize,
}

#[derive(Default)]
pub struct LocalQueue {
    /// The node's mempool bounds their number.
    items: VecDeque<QueuedItem>,
    queued_bytes: usize,
    delegated_items: VecDeque<(Duration, ItemId)>,
    allowance: Allowance,
    /// By how much earlier flushes have exceeded their allowance.
    excess_bytes: usize,
    is_blocked: bool,
    released_count: u64,
    /// The released bytes, decayed over [`CAPACITY_DURATION`] up to `release_time`.
    recent_bytes: f64,
    release_time: Duration,
    overload_end_time: Duration,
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

    fn is_full(&self, now: Duration) -> bool {
        let min_backlog = if now < self.overload_end_time { Duration::ZERO } else { MIN_FULL_BACKLOG };
        self.get_backlog(now) > min_backlog && self.queued_bytes as f64 > self.recent_bytes
    }

    /// Returns the bytes that one submission may add during an overload, which are none at a full queue. Refused clients have collected large requests by
    /// then, each of which could take a node of a large network half a minute.
    pub fn get_admission_limit(&self, now: Duration) -> Option<usize> {
        if self.is_full(now) {
            return Some(0);
        }
        (now < self.overload_end_time).then_some(MIN_ADMISSION_BYTES.max(self.recent_bytes as usize))
    }

    /// Returns the items of one flush. If most windows have space for all of them, they go down this node's tree.
    /// Otherwise each comes with the one peer to which it is delegated, which divides this node's upload by its peer count.
    /// An item for which `is_unsent` is false has spread from elsewhere, and is dropped.
    pub fn release_items(
        &mut self,
        context: &Context,
        priority: Priority,
        is_congested: bool,
        received_count: u64,
        is_unsent: impl Fn(ItemId) -> bool,
    ) -> Vec<(ItemId, Option<Slot>)> {
        self.drop_spread_items(&is_unsent);
        if self.items.is_empty() {
            self.is_blocked = false;
            return Vec::new();
        }
        let windows = context.get_responsive_slots().iter().map(|slot| (slot, &context.get_peer(slot).send_window));
        if context.path_jump_time > self.release_time {
            self.allowance.remove_limit();
        }
        let granted_bytes = self.allowance.grant_bytes(
            context.now,
            is_congested,
            received_count + self.released_count,
            self.queued_bytes,
        );
        let allowance_bytes = granted_bytes.saturating_sub(self.excess_bytes);
        let mut remaining_bytes = self.queued_bytes.min(allowance_bytes);
        let mut released_bytes = 0;

        let mut budgets: Vec<_> = windows.map(|(slot, window)| (window.get_free_bytes(priority), Some(slot))).collect();
        budgets.sort_by_key(|&(free_bytes, _)| Reverse(free_bytes));
        if budgets.get(budgets.len() / 2).is_none_or(|&(median_bytes, _)| median_bytes >= remaining_bytes) {
            budgets = vec![(remaining_bytes, None)];
        }
        let mut released = Vec::new();
        for (mut free_bytes, delegate) in budgets {
            while let Some(item) = self.items.pop_front_if(|_| free_bytes.min(remaining_bytes) > 0) {
                self.queued_bytes -= item.byte_count;
                self.drop_spread_items(&is_unsent);
                free_bytes = free_bytes.saturating_sub(item.byte_count);
                remaining_bytes = remaining_bytes.saturating_sub(item.byte_count);
                released_bytes += item.byte_count;
                self.delegated_items.extend(delegate.map(|_| (context.now, item.id)));
                released.push((item.id, delegate));
            }
        }
        self.excess_bytes = (self.excess_bytes + released_bytes).saturating_sub(granted_bytes);
        self.released_count += released.len() as u64;
        self.allowance.record_release(released_bytes);
        let elapsed = context.now - std::mem::replace(&mut self.release_time, context.now);
        self.recent_bytes *= (-elapsed.div_duration_f64(CAPACITY_DURATION)).exp();
        self.recent_bytes += released_bytes as f64;
        self.is_blocked = !self.items.is_empty();
        if self.is_full(context.now) {
            self.overload_end_time = context.now + OVERLOAD_TIMEOUT;
        }
        released
    }

    fn drop_spread_items(&mut self, is_unsent: impl Fn(ItemId) -> bool) {
        while let Some(item) = self.items.pop_front_if(|item| !is_unsent(item.id)) {
            self.queued_bytes -= item.byte_count;
        }
    }

    pub fn pop_delegated_item(&mut self, context: &Context) -> Option<ItemId> {
        let timeout = DELEGATION_TIMEOUT + context.get_path_excess();
        Some(self.delegated_items.pop_front_if(|(time, _)| context.now >= *time + timeout)?.1)
    }
}

/// Requires that most peers lag, and also this node or all its outbound peers. So a slow node throttles nobody, and the
/// claims of inbound peers alone do not throttle this one. The engine reports slow nodes that the quorum needs.
pub fn is_network_congested(context: &Context, is_lagging: bool) -> bool {
    let peers = context.get_slots().iter().map(|slot| context.get_peer(slot));
    let mut timely_peers = peers.filter(|peer| !peer.send_window.is_peer_lagging);
    context.now < context.throttle_end_time
        || 2 * timely_peers.clone().count() < context.get_slots().len()
            && (is_lagging || timely_peers.all(|peer| !peer.link.is_outbound))
}

//! Spreads items by flooding, by announce-and-pull, or along one spanning tree per origin.
//!
//! An origin pushes to all its peers. Beyond them, trees are built by their receivers. An item without a tree spreads by
//! announce-and-pull, and each node subscribes to the origin's later items at the peer from which it pulled. A pushed item is
//! also announced to a few random peers. A node whose parent has not pushed an announced item within [`REPAIR_DELAY`] pulls
//! it, and changes its parent unless that one still pushes. A shorter lead of the announcer gives it a trial.
//!
//! A transaction is pushed only into an open send window, and is otherwise announced. So a congested link carries only
//! what its receiver requests. Local transactions wait in a queue until some window is open. Items of
//! [`Priority::Excess`] come last in each of these steps, and congestion holds them back first.

mod allowance;
pub mod item_cache;
mod lag;
mod lead_meter;
mod local_queue;
mod outbox;
mod priority_shares;
mod tree_table;

use std::{collections::VecDeque, mem, time::Duration};

use foldhash::HashMap;
use item_cache::{Arrival, Entry, ItemCache, PREFETCH_COUNT};
use lag::LagMeter;
use local_queue::LocalQueue;
pub use local_queue::is_network_congested;
use nilvara_config::GossipStrategy;
use nilvara_types::PeerId;
use outbox::{Outbox, SendFunction};
use priority_shares::PriorityShares;
use rand::RngExt;
use tree_table::TreeTable;

use crate::{
    context::{Context, Slot, SlotSet, USUAL_ROUND_TRIP_LIMIT, create_slot_table},
    interface::Priority,
    pulls::{MAX_REQUEST_LIMIT, Pulls},
    wire::batch::{Batch, Item, ItemId, RECEIVER_TREE, TreeId},
};

const REPAIR_DELAY: Duration = Duration::from_millis(150);
/// The same while bandwidth is limited, when a missing push is usually in a queue.
const LIMITED_REPAIR_DELAY: Duration = Duration::from_millis(450);
/// How many peers outside the tree get the announcement of a pushed transaction that probes the tree. One peer gets that
/// of any other pushed transaction.
const PROBE_FANOUT: usize = 4;
const PULL_TIMEOUT_MARGIN: Duration = Duration::from_millis(300);
/// A new child gets the announcements of the items up to this age.
const RECOVERY_AGE: Duration = Duration::from_secs(2);
/// The node has validated an item of this age.
const REDELIVERY_AGE: Duration = Duration::from_secs(3);
/// An item that has not been handled for this long is announced again at the announcement of any peer.
const BROKEN_TREE_AGE: Duration = Duration::from_secs(20);
/// A node lags while its new items have waited longer than this plus a round trip since their first
/// announcement, on average.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(400);
/// The same while most links have a queue. Without one, so short a wait may come from loss or from peers that withhold.
const MAX_QUEUED_MEAN_WAIT: Duration = Duration::from_millis(40);

/// A new item for the node.
pub struct Delivery<T> {
    pub source: PeerId,
    pub id: ItemId,
    pub item: T,
}

pub struct Gossip<T> {
    pub cache: ItemCache<T>,
    pub deliveries: Vec<Delivery<T>>,
    pub received_count: u64,
    pub distinct_count: u64,
    pub strategy: GossipStrategy,
    /// While this is set and requests are slow, few are sent, which leaves the capacity to the download of a payload.
    pub yields_to_payload: bool,
    own_tree: TreeId,
    /// The peers that have been added to the own tree.
    known_slots: SlotSet,
    pub trees: TreeTable,
    /// The peers that have subscribed since the last poll.
    new_children: HashMap<TreeId, SlotSet>,
    pulls: Pulls,
    /// By slot and priority, the requests that wait for the send window.
    requested_ids: Vec<[VecDeque<ItemId>; 2]>,
    unsent_ids: Vec<ItemId>,
    /// By priority.
    local_queues: [LocalQueue; 2],
    shares: PriorityShares,
    outbox: Outbox<T>,
    lag: LagMeter,
}

impl<T: Item> Gossip<T> {
    /// `own_tree` is in `1..RECEIVER_TREE`.
    pub fn new(own_tree: TreeId, strategy: GossipStrategy, cache_bytes: usize, send_batch: SendFunction<T>) -> Self {
        Self {
            cache: ItemCache::new(cache_bytes),
            deliveries: Vec::new(),
            received_count: 0,
            distinct_count: 0,
            strategy,
            yields_to_payload: false,
            own_tree,
            known_slots: SlotSet::default(),
            trees: TreeTable::default(),
            new_children: HashMap::default(),
            pulls: Pulls::new(PULL_TIMEOUT_MARGIN),
            requested_ids: create_slot_table(),
            unsent_ids: Vec::new(),
            local_queues: Default::default(),
            shares: PriorityShares::default(),
            outbox: Outbox::new(send_batch),
            lag: LagMeter::default(),
        }
    }

    /// Queues a verified item for the next flush. Only a local item is sent a second time.
    pub fn publish_item(&mut self, context: &Context, item: &T, is_local: bool, priority: Priority) {
        let (entry, _) = self.cache.get_or_insert(context.now, item);
        if entry.is_published && (!is_local || entry.arrival == Arrival::Queued) {
            return;
        }
        let (id, uses_trees) =
            (entry.fingerprint as ItemId, item.select_strategy(self.strategy) == GossipStrategy::Tree);
        if entry.is_published || !entry.is_delivered || entry.tree == RECEIVER_TREE {
            let first_arrival = if T::IS_BULK { Arrival::Queued } else { Arrival::Local };
            entry.arrival = if entry.is_published {
                Arrival::Repeated
            } else if entry.is_delivered {
                Arrival::Local
            } else {
                first_arrival
            };
            entry.tree = if uses_trees { self.own_tree } else { 0 };
            if entry.is_published {
                entry.holders = SlotSet::default();
            }
        }
        entry.mark_handled(context.now);
        (entry.is_delivered, entry.is_published, entry.priority) = (true, true, priority);
        // The node's value carries the verified flag, which a copy decoded earlier lacks.
        entry.item = item.clone();
        if entry.arrival == Arrival::Queued {
            return self.local_queues[priority as usize].push_item(context.now, id, item.get_wire_bytes());
        }
        self.shares.record_bytes(priority, item.get_wire_bytes());
        self.unsent_ids.push(id);
        if let Arrival::Pulled { slot } | Arrival::Pushed { slot } = entry.arrival
            && uses_trees
            && entry.tree != self.own_tree
            && context.get_slots().contains(slot.into())
        {
            self.trees.record_source(context, entry.tree, slot.into(), entry.arrival == Arrival::Pulled { slot });
        }
    }

    /// Returns the tree of a cached item, and this node's parent in it.
    pub fn find_parent(&self, item: &T) -> Option<(TreeId, Slot)> {
        let tree = self.cache.get(item.compute_item_id())?.tree;
        Some((tree, self.trees.get_parent(tree)?))
    }

    pub fn handle_batch(&mut self, context: &mut Context, slot: Slot, batch: Batch<T>) {
        for (tree, item) in &batch.items {
            self.handle_item(context, slot, *tree, item);
        }
        if T::IS_BULK {
            self.record_arrival_order(context, slot, &batch);
        }
        for (tree, id) in batch.announcements {
            self.handle_announcement(context, slot, tree, id);
        }
        for id in batch.requests {
            let Some(entry) = self.cache.get(id) else { continue };
            let queue = &mut self.requested_ids[slot][entry.priority as usize];
            if queue.len() < MAX_REQUEST_LIMIT {
                queue.push_back(id);
            }
        }
        for (tree, is_subscribed) in batch.subscriptions {
            if self.trees.set_subscription(tree, slot, is_subscribed) {
                self.new_children.entry(tree).or_default().insert(slot);
            }
        }
    }

    /// Records the trees on which `slot` has sent items, and how long after their push it has announced others.
    fn record_arrival_order(&mut self, context: &Context, slot: Slot, batch: &Batch<T>) {
        for group in batch.items.chunk_by(|first, second| first.0 == second.0) {
            self.trees.record_push(context.now, group[0].0, slot);
        }
        for group in batch.announcements.chunk_by(|first, second| first.0 == second.0) {
            let (tree, id) = group[0];
            if let Some(entry) = self.cache.get(id)
                && let Arrival::Pushed { slot: sender } = entry.arrival
            {
                self.trees.record_lead(context, tree, sender.into(), slot, -entry.get_age(context.now).as_secs_f32());
            }
        }
    }

    pub fn handle_item(&mut self, context: &mut Context, slot: Slot, tree: TreeId, item: &T) {
        let (entry, is_new) = self.cache.get_or_insert(context.now, item);
        self.received_count += 1;
        self.distinct_count += u64::from(is_new);
        entry.holders.insert(slot);
        if needs_delivery(context, entry) {
            entry.arrival = Arrival::Pushed { slot: slot as u8 };
            let mut wait = Duration::ZERO;
            if let Some(pull) = self.pulls.handle_arrival(context, slot, entry.fingerprint as ItemId) {
                (entry.holders, wait) = (entry.holders.union(pull.announcers), context.now - pull.creation_time);
                if pull.requested_slots.contains(slot) {
                    entry.arrival = Arrival::Pulled { slot: slot as u8 };
                } else {
                    entry.requested_slot = pull.get_requested_slot().map(|slot| slot as u8);
                    // A smaller lead may come from the phases of the cycles on both paths, or from jitter.
                    let min_lead = context.transaction_interval * 5 / 4 + context.get_path_excess() / 16;
                    match pull.announcers.contains(pull.first_announcer).then_some(pull.first_announcer) {
                        Some(announcer) if T::IS_BULK => {
                            self.trees.record_lead(context, tree, slot, announcer, wait.as_secs_f32());
                        }
                        Some(announcer) if wait >= min_lead => {
                            // A further hop of a long path can make heartbeats exceed the delay bound.
                            self.trees.record_late_push(
                                context,
                                tree,
                                slot,
                                announcer,
                                wait >= min_lead + REPAIR_DELAY,
                            );
                        }
                        _ => {}
                    }
                }
            }
            // A long path is no lack of capacity.
            let path_allowance = context.get_round_trip(slot).saturating_sub(USUAL_ROUND_TRIP_LIMIT) * 3 / 2;
            self.lag.record_arrival(context.now, wait.saturating_sub(path_allowance));
            self.deliveries.push(create_delivery(context, slot, tree, entry));
        } else if entry.arrival == Arrival::Queued {
            // The client has also sent it to another node. It leaves the local queue, and continues on that node's tree.
            entry.arrival = Arrival::Pushed { slot: slot as u8 };
            if tree != RECEIVER_TREE {
                entry.tree = tree;
            }
            entry.mark_handled(context.now);
            self.unsent_ids.push(entry.fingerprint as ItemId);
        } else if let Arrival::Pushed { slot: first_slot } = entry.arrival
            && tree != 0
            && entry.requested_slot.take_if(|requested_slot| Slot::from(*requested_slot) == slot).is_none()
        {
            self.trees.record_duplicate(context, tree, first_slot.into(), slot);
        }
    }

    fn handle_announcement(&mut self, context: &Context, slot: Slot, tree: TreeId, id: ItemId) {
        let Some(entry) = self.cache.get_mut(id) else {
            let expects_push = self
                .trees
                .get_parent(tree)
                .is_some_and(|parent| parent != slot && !context.get_silent_slots().contains(parent));
            let repair_delay = if context.is_bandwidth_limited() { LIMITED_REPAIR_DELAY } else { REPAIR_DELAY };
            let deferral = context.compute_deferral(repair_delay) * u32::from(expects_push);
            return self.pulls.handle_announcement(context.now, slot, id, deferral);
        };
        entry.holders.insert(slot);
        if needs_delivery(context, entry) {
            entry.arrival = Arrival::Pushed { slot: slot as u8 };
            self.deliveries.push(create_delivery(context, slot, tree, entry));
            return;
        }
        // A repeated announcement moves down the tree, so that it ends at any delay. An idle origin's tree can be broken.
        let min_age = if self.trees.get_parent(tree) == Some(slot) { REDELIVERY_AGE } else { BROKEN_TREE_AGE };
        if entry.get_idle_time(context.now) >= min_age + 2 * context.get_path_excess() && tree != self.own_tree {
            (entry.tree, entry.arrival, entry.holders) = (tree, Arrival::Repeated, SlotSet::from_iter([slot]));
            entry.mark_handled(context.now);
            self.unsent_ids.push(id);
        }
    }

    /// Makes the items deliverable again.
    pub fn handle_dropped_items(&mut self, ids: &[ItemId]) {
        for &id in ids {
            if let Some(entry) = self.cache.get_mut(id) {
                entry.is_delivered = entry.is_published;
            }
        }
    }

    /// Credits the unpublished items that `slot` was the first to send to their next sender. The node drops a faulty
    /// peer's items unverified, so that peer could otherwise suppress valid items by sending them first.
    pub fn redeliver_items(&mut self, context: &Context, slot: Slot) {
        let first_arrivals = [Arrival::Pushed { slot: slot as u8 }, Arrival::Pulled { slot: slot as u8 }];
        for entry in self.cache.iter_mut_since(0).take_while(|entry| entry.get_age(context.now) < REDELIVERY_AGE) {
            entry.holders.remove(slot);
            if !entry.is_published && first_arrivals.contains(&entry.arrival) {
                (entry.is_delivered, entry.arrival) = (false, Arrival::Local);
                if let Some(holder) = entry.holders.intersection(context.get_slots()).iter().next() {
                    entry.arrival = Arrival::Pushed { slot: holder as u8 };
                    self.deliveries.push(create_delivery(context, holder, entry.tree, entry));
                }
            }
        }
    }

    pub fn remove_peer(&mut self, context: &Context, slot: Slot) {
        self.redeliver_items(context, slot);
        self.outbox.take_batch(slot);
        self.trees.remove_peer(slot);
        self.known_slots.remove(slot);
        self.pulls.remove_peer(slot);
        self.requested_ids[slot] = Default::default();
    }

    /// Stops waiting for the pushes and responses of the silent `slot`.
    pub fn handle_silence(&mut self, context: &Context, slot: Slot) {
        self.trees.replace_parent(context, slot);
        self.pulls.expire_requests(context.now, slot);
    }

    pub fn has_unsent_items(&self) -> bool {
        !self.unsent_ids.is_empty() || !self.local_queues.iter().all(LocalQueue::is_idle) || !self.outbox.is_empty()
    }

    /// Counts the published items of other origins.
    pub fn count_unsent_items(&self) -> usize {
        self.unsent_ids.len()
    }

    /// Returns how long the oldest local item has waited for a send window.
    pub fn get_backlog(&self, now: Duration) -> Duration {
        self.get_backlogs(now).into_iter().max().unwrap_or_default()
    }

    /// Like [`Self::get_backlog`], by priority.
    pub fn get_backlogs(&self, now: Duration) -> [Duration; 2] {
        self.local_queues.each_ref().map(|queue| queue.get_backlog(now))
    }

    pub fn get_admission_limit(&self, now: Duration, priority: Priority) -> Option<usize> {
        self.local_queues[priority as usize].get_admission_limit(now)
    }

    pub fn is_congested(&self, context: &Context) -> bool {
        self.is_lagging(context) || is_network_congested(context, false) || !self.get_backlog(context.now).is_zero()
    }

    pub fn log_congestion(&self, context: &Context) {
        let describe_link = |slot| {
            let peer = context.get_peer(slot);
            let [sent_ms, received_ms] = [&peer.send_window.delay, &peer.mark_receiver.delay]
                .map(|delay| delay.get_queueing_delay(context.now).as_millis());
            (sent_ms, received_ms, peer.send_window.get_free_bytes(Priority::Normal), peer.send_window.is_peer_lagging)
        };
        tracing::debug!(
            is_lagging = self.is_lagging(context),
            is_overloaded = context.is_overloaded,
            has_standing_queues = context.has_standing_queues(),
            mean_wait_ms = self.lag.compute_mean_wait(context.now).as_millis(),
            backlog_ms = self.get_backlog(context.now).as_millis(),
            links = ?Vec::from_iter(context.get_slots().iter().map(describe_link)),
            "congested"
        );
    }

    pub fn is_lagging(&self, context: &Context) -> bool {
        let mean_wait = self.lag.compute_mean_wait(context.now);
        // A request takes a round trip on an empty path too.
        let get_round_trip =
            || context.get_slots().iter().map(|slot| context.get_round_trip(slot)).min().unwrap_or_default();
        context.is_self_starved()
            || mean_wait > MAX_QUEUED_MEAN_WAIT
                && (context.has_standing_queues() && context.has_queued_links()
                    || mean_wait > MAX_MEAN_WAIT + get_round_trip())
    }

    /// Sends requests, responses and subscriptions and, if `should_flush` is set, the published items.
    /// Small batches wait for a flush, or until `is_writing` says that the links are written anyway.
    pub fn poll(&mut self, context: &mut Context, should_flush: bool, is_writing: bool) {
        for slot in context.get_slots().difference(mem::replace(&mut self.known_slots, context.get_slots())).iter() {
            self.trees.add_own_child(context.now, self.own_tree, slot);
        }
        for (slot, tree, is_subscribed) in self.trees.subscriptions.drain(..) {
            if context.get_slots().contains(slot) {
                self.outbox.add_subscription(context, slot, tree, is_subscribed);
            }
        }
        if !self.new_children.is_empty() {
            self.announce_recent_items(context);
        }
        self.shares.advance_time(context.now);
        let mut unsent_ids = if should_flush { mem::take(&mut self.unsent_ids) } else { Vec::new() };
        for priority in [Priority::Normal, Priority::Excess] {
            self.serve_requests(context, priority);
            for ids in mem::take(&mut unsent_ids).chunks(PREFETCH_COUNT) {
                self.cache.prefetch_entries(ids.iter().copied());
                for &id in ids {
                    if self.cache.get(id).is_some_and(|entry| entry.priority > priority) {
                        unsent_ids.push(id);
                    } else {
                        self.route_item(context, id);
                    }
                }
            }
            if should_flush {
                self.release_local_items(context, priority);
            }
        }
        let is_paused = self.yields_to_payload && self.lag.compute_mean_wait(context.now) > MAX_MEAN_WAIT / 2;
        if !(T::IS_BULK && context.is_self_starved()) {
            for (slot, id) in self.pulls.poll(context, is_paused, |id| self.cache.get(id).is_none()) {
                self.outbox.add_request(context, slot, id);
            }
        }
        self.outbox.send_batches(context, should_flush || is_writing);
        self.cache.evict_entries(context.now);
    }

    fn serve_requests(&mut self, context: &mut Context, priority: Priority) {
        for slot in context.get_slots().iter() {
            while (!T::IS_BULK || context.has_open_window(slot, priority))
                && let Some(id) = self.requested_ids[slot][priority as usize].pop_front()
            {
                if let Some(entry) = self.cache.get_mut(id).filter(|entry| entry.is_published) {
                    entry.holders.insert(slot);
                    self.outbox.add_item(context, slot, entry.tree, &entry.item);
                }
            }
        }
    }

    fn release_local_items(&mut self, context: &mut Context, priority: Priority) {
        let is_unsent =
            |id| self.cache.get(id).is_some_and(|entry| entry.arrival == Arrival::Queued && !entry.is_final);
        let is_congested = is_network_congested(context, self.is_lagging(context))
            && (priority == Priority::Excess || !self.shares.has_excess_load());
        let queue = &mut self.local_queues[priority as usize];
        let released_items = queue.release_items(context, priority, is_congested, self.distinct_count, is_unsent);
        for (id, delegate) in released_items {
            let Some(entry) = self.cache.get_mut(id) else { continue };
            self.shares.record_bytes(priority, entry.item.get_wire_bytes());
            entry.arrival = if delegate.is_some() { Arrival::Repeated } else { Arrival::Local };
            entry.mark_handled(context.now);
            match delegate.filter(|_| !entry.is_included) {
                Some(slot) => {
                    entry.holders.insert(slot);
                    self.outbox.add_item(context, slot, RECEIVER_TREE, &entry.item);
                }
                None => self.route_item(context, id),
            }
        }
        // The delegate may have withheld or refused the item.
        while let Some(id) = self.local_queues[priority as usize].pop_delegated_item(context) {
            self.route_item(context, id);
        }
    }

    /// Lets a new child recover the items that its former parent lost, and of which no announcement reached it.
    fn announce_recent_items(&mut self, context: &mut Context) {
        let (now, new_children) = (context.now, mem::take(&mut self.new_children));
        for entry in self.cache.iter_mut_since(0).take_while(|entry| entry.get_age(now) < RECOVERY_AGE) {
            // A renewed entry is not recent. The child would repeat its announcement to the whole subtree.
            let is_recent = entry.get_idle_time(now) < RECOVERY_AGE
                && !matches!(entry.arrival, Arrival::Repeated | Arrival::Queued);
            let Some(children) = new_children.get(&entry.tree).filter(|_| entry.is_published && is_recent) else {
                continue;
            };
            for slot in children.intersection(context.get_slots()).difference(entry.holders).iter() {
                entry.holders.insert(slot);
                self.outbox.add_announcement(context, slot, entry.tree, entry.fingerprint as ItemId);
            }
        }
    }

    fn route_item(&mut self, context: &mut Context, id: ItemId) {
        let Some(entry) = self.cache.get(id).filter(|entry| !entry.is_final) else { return };
        let (recipients, strategy) =
            (context.get_slots().difference(entry.holders), entry.item.select_strategy(self.strategy));
        let push_slots = match strategy {
            _ if entry.arrival == Arrival::Repeated => SlotSet::default(),
            GossipStrategy::Flood => recipients,
            GossipStrategy::Tree => recipients.intersection(self.trees.use_tree(context.now, entry.tree)),
            GossipStrategy::Pull => SlotSet::default(),
        };
        let mut other_slots = recipients.difference(push_slots);
        if T::IS_BULK
            && strategy == GossipStrategy::Tree
            && matches!(entry.arrival, Arrival::Pushed { .. })
            && !other_slots.is_empty()
        {
            let fanout = if self.trees.take_probe(context.now, entry.tree) { PROBE_FANOUT } else { 1 };
            let responsive_slots = other_slots.difference(context.get_silent_slots());
            other_slots = if responsive_slots.is_empty() { other_slots } else { responsive_slots };
            let offset = context.rng.random_range(..other_slots.len());
            other_slots = other_slots.iter().cycle().skip(offset).take(fanout).collect();
        }
        for slot in push_slots.union(other_slots).iter() {
            if T::IS_BULK && context.get_peer(slot).send_window.is_peer_starved {
                continue;
            }
            if push_slots.contains(slot) && (!T::IS_BULK || context.has_open_window(slot, entry.priority)) {
                self.outbox.add_item(context, slot, entry.tree, &entry.item);
            } else if !T::IS_BULK
                || (!entry.is_included || entry.arrival == Arrival::Repeated)
                    && context.get_peer(slot).send_window.admits_references(entry.priority)
            {
                self.outbox.add_announcement(context, slot, entry.tree, id);
            }
        }
    }
}

/// An item that the node refused some time ago, for example at a full mempool, is offered to it again.
fn needs_delivery<T>(context: &Context, entry: &Entry<T>) -> bool {
    !entry.is_delivered || !entry.is_published && entry.get_idle_time(context.now) >= REDELIVERY_AGE
}

fn create_delivery<T: Item>(context: &Context, slot: Slot, tree: TreeId, entry: &mut Entry<T>) -> Delivery<T> {
    (entry.tree, entry.is_delivered) = (tree, true);
    entry.mark_handled(context.now);
    Delivery { source: context.get_peer(slot).link.peer, id: entry.fingerprint as ItemId, item: entry.item.clone() }
}

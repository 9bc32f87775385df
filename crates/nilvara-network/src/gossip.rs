//! Spreads items by flooding, by announce-and-pull, or along one spanning tree per origin.
//!
//! Trees are built by their receivers. An item without a tree spreads by announce-and-pull, and each node subscribes to
//! the origin's later items at the peer from which it pulled. A pushed item is also announced to a few random peers.
//! A node whose parent has not pushed an announced item within [`REPAIR_DELAY`] pulls it and changes its parent.

use std::{cmp::Reverse, collections::BinaryHeap, io, mem, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_config::GossipStrategy;
use nilvara_types::PeerId;
use rand::RngExt;

use crate::{
    context::{Context, Slot, SlotSet, create_slot_table},
    frame::Frame,
    item_cache::{Arrival, Entry, Item, ItemCache, ItemId, PREFETCH_COUNT, TreeId},
    tree_table::TreeTable,
};

const REPAIR_DELAY: Duration = Duration::from_millis(150);
/// How many peers outside the tree get the announcement of a pushed item that probes the tree. One peer gets that of any
/// other pushed item.
const PROBE_FANOUT: usize = 4;
/// Added to the round-trip time to give the timeout of a pull.
const PULL_TIMEOUT_MARGIN: Duration = Duration::from_millis(300);
/// An overloaded node multiplies [`REPAIR_DELAY`] and [`PULL_TIMEOUT_MARGIN`] by this. Its items are then late and not
/// lost, so each repair would only add load. See `journal/fault-suite.md`.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 10;
/// The limit on the missing items that one peer was the first to announce.
const MAX_PULLS_PER_PEER: usize = 32_768;
/// A new child gets the announcements of the items up to this age.
const RECOVERY_AGE: Duration = Duration::from_secs(2);
/// The node has validated an item of this age.
const REDELIVERY_AGE: Duration = Duration::from_secs(3);
/// A batch is sent as soon as it reaches this size.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// An upper bound on the encoding of an announcement, a request or a subscription.
const REFERENCE_BYTES: usize = 12;

/// The gossip for one peer in one write.
#[derive(Clone, Debug)]
pub struct Batch<T> {
    pub items: Vec<(TreeId, T)>,
    pub announcements: Vec<(TreeId, ItemId)>,
    pub requests: Vec<ItemId>,
    /// `true` subscribes the sender to the tree, and `false` unsubscribes it.
    pub subscriptions: Vec<(TreeId, bool)>,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { items: Vec::new(), announcements: Vec::new(), requests: Vec::new(), subscriptions: Vec::new() }
    }
}

impl<T: Item> Batch<T> {
    pub(crate) fn compute_cost(&self) -> usize {
        let item_cost: usize = self.items.iter().map(|(_, item)| 2 + item.estimate_bytes() / 1024).sum();
        item_cost + self.announcements.len() / 4 + self.requests.len() + self.subscriptions.len()
    }
}

impl<T: Item> BorshSerialize for Batch<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::write_list(&self.items, writer)?;
        (&self.announcements, &self.requests, &self.subscriptions).serialize(writer)
    }
}

impl<T: Item> BorshDeserialize for Batch<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let items = T::read_list(reader)?;
        let (announcements, requests, subscriptions) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { items, announcements, requests, subscriptions })
    }
}

/// The unsent batch of each peer, with an upper bound on its size.
struct Outbox<T> {
    batches: Vec<(Batch<T>, usize)>,
    nonempty_slots: SlotSet,
    create_frame: fn(Batch<T>) -> Frame,
}

impl<T> Outbox<T> {
    /// Returns a batch for `slot` that has space for `byte_count` more bytes.
    fn reserve_bytes(&mut self, context: &mut Context, slot: Slot, byte_count: usize) -> &mut Batch<T> {
        if self.batches[slot].1 >= MAX_BATCH_BYTES {
            self.send_batch(context, slot);
        }
        self.nonempty_slots.insert(slot);
        self.batches[slot].1 += byte_count;
        &mut self.batches[slot].0
    }

    fn take_batch(&mut self, slot: Slot) -> Batch<T> {
        self.nonempty_slots.remove(slot);
        mem::take(&mut self.batches[slot]).0
    }

    fn send_batch(&mut self, context: &mut Context, slot: Slot) {
        let batch = self.take_batch(slot);
        context.send_frame(slot, (self.create_frame)(batch));
    }
}

/// An announced item that has not arrived.
struct Pull {
    first_announcer: Slot,
    announcers: SlotSet,
    requested_slots: SlotSet,
}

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
    own_tree: TreeId,
    trees: TreeTable,
    /// The peers that have subscribed since the last poll.
    new_children: HashMap<TreeId, SlotSet>,
    pulls: HashMap<ItemId, Pull>,
    pull_counts: Vec<usize>,
    pull_timers: BinaryHeap<Reverse<(Duration, ItemId)>>,
    unsent_ids: Vec<ItemId>,
    outbox: Outbox<T>,
}

impl<T: Item> Gossip<T> {
    pub fn new(
        context: &mut Context,
        strategy: GossipStrategy,
        cache_bytes: usize,
        create_frame: fn(Batch<T>) -> Frame,
    ) -> Self {
        Self {
            cache: ItemCache::new(cache_bytes),
            deliveries: Vec::new(),
            received_count: 0,
            distinct_count: 0,
            strategy,
            own_tree: if strategy == GossipStrategy::Tree { context.rng.random_range(1..=TreeId::MAX) } else { 0 },
            trees: TreeTable::default(),
            new_children: HashMap::default(),
            pulls: HashMap::default(),
            pull_counts: create_slot_table(),
            pull_timers: BinaryHeap::new(),
            unsent_ids: Vec::new(),
            outbox: Outbox { batches: create_slot_table(), nonempty_slots: SlotSet::default(), create_frame },
        }
    }

    /// Queues a verified item for the next flush. Only a local item is sent a second time.
    pub fn publish_item(&mut self, context: &mut Context, item: &T, is_local: bool) {
        let (entry, _) = self.cache.get_or_insert(context.now, item);
        if entry.is_published && !is_local {
            return;
        }
        if entry.is_published || !entry.is_delivered {
            entry.arrival = if entry.is_published { Arrival::Repeated } else { Arrival::Local };
            (entry.tree, entry.holders) = (self.own_tree, SlotSet::default());
        }
        entry.mark_handled(context.now);
        (entry.is_delivered, entry.is_published) = (true, true);
        // The node's value carries the verified flag, which a copy decoded earlier lacks.
        entry.item = item.clone();
        self.unsent_ids.push(entry.fingerprint as ItemId);
        if let Arrival::Pulled { slot } = entry.arrival
            && self.strategy == GossipStrategy::Tree
            && context.get_slots().contains(slot.into())
            && self.trees.change_parent(context.now, entry.tree, slot.into())
        {
            self.outbox.reserve_bytes(context, slot.into(), REFERENCE_BYTES).subscriptions.push((entry.tree, true));
        }
    }

    pub fn handle_batch(&mut self, context: &mut Context, slot: Slot, batch: Batch<T>) {
        for (tree, item) in &batch.items {
            self.handle_item(context, slot, *tree, item);
        }
        for (tree, id) in batch.announcements {
            self.handle_announcement(context, slot, tree, id);
        }
        for id in batch.requests {
            if let Some(entry) = self.cache.get_mut(id).filter(|entry| entry.is_published) {
                entry.holders.insert(slot);
                let batch = self.outbox.reserve_bytes(context, slot, entry.item.estimate_bytes());
                batch.items.push((entry.tree, entry.item.clone()));
            }
        }
        for (tree, is_subscribed) in batch.subscriptions {
            if self.trees.set_subscription(tree, slot, is_subscribed) {
                self.new_children.entry(tree).or_default().insert(slot);
            }
        }
    }

    fn handle_item(&mut self, context: &mut Context, slot: Slot, tree: TreeId, item: &T) {
        let (entry, is_new) = self.cache.get_or_insert(context.now, item);
        self.received_count += 1;
        self.distinct_count += u64::from(is_new);
        entry.holders.insert(slot);
        if needs_delivery(context, entry) {
            entry.arrival = Arrival::Pushed { slot: slot as u8 };
            if let Some(pull) = self.pulls.get_mut(&(entry.fingerprint as ItemId)) {
                entry.holders = entry.holders.union(mem::take(&mut pull.announcers));
                if pull.requested_slots.contains(slot) {
                    entry.arrival = Arrival::Pulled { slot: slot as u8 };
                }
            }
            self.deliveries.push(create_delivery(context, slot, tree, entry));
        } else if let Arrival::Pushed { slot: first_slot } = entry.arrival
            && let Some(parent) = self.trees.get_parent(tree)
        {
            // A former parent is unsubscribed only once the new one pushes too, so no item falls between the two.
            let senders = [Slot::from(first_slot), slot];
            if senders.contains(&parent)
                && let Some(&other) = senders.iter().find(|&&sender| sender != parent)
                && context.get_slots().contains(other)
            {
                self.outbox.reserve_bytes(context, other, REFERENCE_BYTES).subscriptions.push((tree, false));
            }
        }
    }

    fn handle_announcement(&mut self, context: &Context, slot: Slot, tree: TreeId, id: ItemId) {
        if let Some(entry) = self.cache.get_mut(id) {
            entry.holders.insert(slot);
            if needs_delivery(context, entry) {
                entry.arrival = Arrival::Pushed { slot: slot as u8 };
                self.deliveries.push(create_delivery(context, slot, tree, entry));
            } else if entry.get_idle_time(context.now) >= REDELIVERY_AGE && self.trees.get_parent(tree) == Some(slot) {
                // A repeated announcement moves only down the tree, so that it ends at any delay.
                (entry.tree, entry.arrival, entry.holders) = (tree, Arrival::Repeated, SlotSet::from_iter([slot]));
                entry.mark_handled(context.now);
                self.unsent_ids.push(id);
            }
        } else if let Some(pull) = self.pulls.get_mut(&id) {
            pull.announcers.insert(slot);
        } else if self.pull_counts[slot] < MAX_PULLS_PER_PEER {
            self.pull_counts[slot] += 1;
            let announcers = SlotSet::from_iter([slot]);
            self.pulls.insert(id, Pull { first_announcer: slot, announcers, requested_slots: SlotSet::default() });
            let expects_push = self.trees.get_parent(tree).is_some_and(|parent| parent != slot);
            self.pull_timers
                .push(Reverse((context.now + scale_timeout(context, REPAIR_DELAY) * u32::from(expects_push), id)));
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
    }

    pub fn has_unsent_items(&self) -> bool {
        !self.unsent_ids.is_empty()
    }

    /// Sends requests, responses and subscriptions and, if `should_flush` is set, the published items.
    pub fn poll(&mut self, context: &mut Context, should_flush: bool) {
        if !self.new_children.is_empty() {
            self.announce_recent_items(context);
        }
        if should_flush {
            for ids in mem::take(&mut self.unsent_ids).chunks(PREFETCH_COUNT) {
                self.cache.prefetch_entries(ids.iter().copied());
                ids.iter().for_each(|&id| self.route_item(context, id));
            }
        }
        while let Some(&Reverse((due_time, id))) = self.pull_timers.peek()
            && due_time <= context.now
        {
            self.pull_timers.pop();
            self.advance_pull(context, id);
        }
        for slot in self.outbox.nonempty_slots.iter() {
            self.outbox.send_batch(context, slot);
        }
        self.cache.evict_entries(context.now);
    }

    /// Lets a new child recover the items that its former parent lost, and of which no announcement reached it.
    fn announce_recent_items(&mut self, context: &mut Context) {
        let (now, new_children) = (context.now, mem::take(&mut self.new_children));
        for entry in self.cache.iter_mut_since(0).take_while(|entry| entry.get_age(now) < RECOVERY_AGE) {
            // A renewed entry is not recent. The child would repeat its announcement to the whole subtree.
            let is_recent = entry.get_idle_time(now) < RECOVERY_AGE && entry.arrival != Arrival::Repeated;
            let Some(children) = new_children.get(&entry.tree).filter(|_| entry.is_published && is_recent) else {
                continue;
            };
            for slot in children.intersection(context.get_slots()).difference(entry.holders).iter() {
                entry.holders.insert(slot);
                let batch = self.outbox.reserve_bytes(context, slot, REFERENCE_BYTES);
                batch.announcements.push((entry.tree, entry.fingerprint as ItemId));
            }
        }
    }

    fn route_item(&mut self, context: &mut Context, id: ItemId) {
        let Some(entry) = self.cache.get(id) else { return };
        let recipients = context.get_slots().difference(entry.holders);
        let push_slots = match self.strategy {
            _ if entry.arrival == Arrival::Repeated => SlotSet::default(),
            GossipStrategy::Flood if entry.item.may_flood() => recipients,
            GossipStrategy::Tree => recipients.intersection(self.trees.use_tree(context.now, entry.tree)),
            GossipStrategy::Flood | GossipStrategy::Pull => SlotSet::default(),
        };
        for slot in push_slots.iter() {
            let batch = self.outbox.reserve_bytes(context, slot, entry.item.estimate_bytes());
            batch.items.push((entry.tree, entry.item.clone()));
        }
        let mut other_slots = recipients.difference(push_slots);
        if self.strategy == GossipStrategy::Tree
            && matches!(entry.arrival, Arrival::Pushed { .. })
            && !other_slots.is_empty()
        {
            let fanout = if self.trees.take_probe(context.now, entry.tree) { PROBE_FANOUT } else { 1 };
            let offset = context.rng.random_range(..other_slots.len());
            other_slots = other_slots.iter().cycle().skip(offset).take(fanout).collect();
        }
        for slot in other_slots.iter() {
            self.outbox.reserve_bytes(context, slot, REFERENCE_BYTES).announcements.push((entry.tree, id));
        }
    }

    /// Requests a missing item from its nearest untried announcer, or ends the pull.
    fn advance_pull(&mut self, context: &mut Context, id: ItemId) {
        let pull = self.pulls.get_mut(&id).expect("each timer has a pull");
        let candidates = pull.announcers.intersection(context.get_slots()).difference(pull.requested_slots);
        if let Some(slot) = candidates.iter().min_by_key(|&slot| context.get_round_trip(slot))
            && self.cache.get(id).is_none()
        {
            pull.requested_slots.insert(slot);
            self.outbox.reserve_bytes(context, slot, REFERENCE_BYTES).requests.push(id);
            let timeout = context.get_round_trip(slot) + scale_timeout(context, PULL_TIMEOUT_MARGIN);
            self.pull_timers.push(Reverse((context.now + timeout, id)));
        } else {
            self.pull_counts[pull.first_announcer] -= 1;
            self.pulls.remove(&id);
        }
    }
}

pub fn scale_timeout(context: &Context, timeout: Duration) -> Duration {
    if context.is_overloaded { OVERLOAD_TIMEOUT_FACTOR * timeout } else { timeout }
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

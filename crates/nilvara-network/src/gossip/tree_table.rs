//! This node's parent and children in the spanning tree of each origin.
//!
//! A tree changes without a gap: for a trial, the node subscribes at a second peer, and then keeps the one that has pushed
//! more items first. So a peer that only announces early never becomes the parent, and one lost packet does not move a tree
//! to a slower path. See `journal/message-delay.md`.

use std::{mem, time::Duration};

use foldhash::HashMap;

use super::lead_meter::{LeadMeter, MAX_LEAD};
use crate::{
    context::{Context, Slot, SlotSet},
    wire::batch::TreeId,
};

const MAX_TREES: usize = 16_384;
/// Items pulled within this time of a change of parent were announced before the subscription took effect. A trial
/// lasts as long.
const PARENT_CHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Early announcements give a peer one trial per tree in this time, which bounds the duplicates.
const TRIAL_INTERVAL: Duration = Duration::from_secs(120);
/// In a tree of transactions, a peer needs this mean lead in seconds for a trial, and twice as much to replace a parent that pushes.
const MIN_TRIAL_LEAD: f32 = 0.02;
/// A parent counts as pushing for this long after each transaction.
const PUSH_TIMEOUT: Duration = Duration::from_millis(200);
/// The shortest time between two widely announced items of one tree.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A tree without an item for this long may have missed changes of the network.
const IDLE_TIME: Duration = Duration::from_secs(10);

/// `true` subscribes this node to a tree at a peer, and `false` unsubscribes it.
pub type Subscription = (Slot, TreeId, bool);

#[derive(Default)]
struct Tree {
    parent: Option<Slot>,
    /// The second subscription during a trial.
    rival: Option<Slot>,
    /// The items of the trial that the rival has pushed first, minus those of the parent.
    rival_score: i32,
    tried_slots: SlotSet,
    /// When `tried_slots` is cleared.
    retry_time: Duration,
    children: SlotSet,
    leads: LeadMeter,
    /// Until when the parent counts as pushing.
    push_end_time: Duration,
    next_change_time: Duration,
    next_probe_time: Duration,
    last_use_time: Duration,
    /// When the tree becomes idle.
    idle_time: Duration,
}

impl Tree {
    /// Appends the subscriptions that differ from the previous ones.
    fn set_sources(&mut self, id: TreeId, parent: Slot, rival: Option<Slot>, subscriptions: &mut Vec<Subscription>) {
        if self.parent != Some(parent) {
            self.leads.clear_leads();
        }
        let previous = [self.parent.replace(parent), mem::replace(&mut self.rival, rival)];
        let [previous, current] =
            [previous, [self.parent, rival]].map(|slots| SlotSet::from_iter(slots.into_iter().flatten()));
        subscriptions.extend(current.difference(previous).iter().map(|slot| (slot, id, true)));
        subscriptions.extend(previous.difference(current).iter().map(|slot| (slot, id, false)));
        self.rival_score = 0;
    }

    /// Returns whether `slot` may have a trial now, and if so records it. With `is_urgent`, it may cost further duplicates.
    fn admit_trial(&mut self, context: &Context, slot: Slot, is_urgent: bool) -> bool {
        if context.now >= self.retry_time {
            (self.tried_slots, self.retry_time) = (SlotSet::default(), context.now + TRIAL_INTERVAL);
        }
        let is_admitted = context.now >= self.next_change_time
            && (is_urgent || !self.tried_slots.contains(slot) && !context.is_bandwidth_limited());
        if is_admitted {
            self.tried_slots.insert(slot);
            self.next_change_time = compute_next_change_time(context);
        }
        is_admitted
    }
}

fn compute_next_change_time(context: &Context) -> Duration {
    context.now + PARENT_CHANGE_INTERVAL + 2 * context.get_path_excess()
}

/// Only a verified item creates a tree. Tree id 0 marks items of a node that builds no trees.
#[derive(Default)]
pub struct TreeTable {
    trees: HashMap<TreeId, Tree>,
    /// The caller sends and clears them.
    pub subscriptions: Vec<Subscription>,
}

impl TreeTable {
    pub fn get_parent(&self, id: TreeId) -> Option<Slot> {
        self.trees.get(&id)?.parent
    }

    /// Returns the children, and protects the tree from eviction.
    pub fn use_tree(&mut self, now: Duration, id: TreeId) -> SlotSet {
        let tree = get_or_insert(&mut self.trees, now, id);
        tree.idle_time = now + IDLE_TIME;
        tree.children
    }

    /// Returns `true` at most once per [`PROBE_INTERVAL`] for a tree, and always for id 0.
    pub fn take_probe(&mut self, now: Duration, id: TreeId) -> bool {
        let tree = get_or_insert(&mut self.trees, now, id);
        let is_due = id == 0 || now >= tree.next_probe_time;
        if is_due {
            tree.next_probe_time = now + PROBE_INTERVAL;
        }
        is_due
    }

    /// Records the peer from which a verified item came first. A peer that has answered a request replaces the parent,
    /// which stays on trial unless bandwidth is limited. A parent that still pushes is replaced only if it is often late.
    pub fn record_source(&mut self, context: &Context, id: TreeId, slot: Slot, is_pulled: bool) {
        let tree = get_or_insert(&mut self.trees, context.now, id);
        let is_exception = is_pulled
            && tree.parent.is_some_and(|parent| parent != slot)
            && context.now < tree.push_end_time
            && tree.leads.add_sample(context.now, slot, MAX_LEAD) < 2.0 * MIN_TRIAL_LEAD;
        if id == 0 || is_exception || tree.parent.is_some() && (!is_pulled || context.now < tree.next_change_time) {
            return;
        }
        // Batches can overtake each other, so the peer may take a current subscription for ended.
        if tree.parent == Some(slot) || tree.rival == Some(slot) {
            self.subscriptions.push((slot, id, true));
        }
        let rival = if tree.parent == Some(slot) { tree.rival } else { tree.parent };
        tree.set_sources(id, slot, rival.filter(|_| !context.is_bandwidth_limited()), &mut self.subscriptions);
        tree.next_change_time = compute_next_change_time(context);
    }

    /// Starts a trial of `announcer`, if `sender` is the parent and has pushed an item well after that announcement.
    pub fn record_late_push(&mut self, context: &Context, id: TreeId, sender: Slot, announcer: Slot, is_urgent: bool) {
        let Some(tree) = self.trees.get_mut(&id).filter(|tree| tree.parent == Some(sender)) else { return };
        if announcer != sender && tree.admit_trial(context, announcer, is_urgent) {
            tree.set_sources(id, sender, Some(announcer), &mut self.subscriptions);
        }
    }

    pub fn record_push(&mut self, now: Duration, id: TreeId, sender: Slot) {
        if let Some(tree) = self.trees.get_mut(&id).filter(|tree| tree.parent == Some(sender)) {
            tree.push_end_time = now + PUSH_TIMEOUT;
        }
    }

    /// Like [`Self::record_late_push`], for a `lead_seconds` of either sign. Only a lasting lead starts a trial.
    pub fn record_lead(&mut self, context: &Context, id: TreeId, sender: Slot, announcer: Slot, lead_seconds: f32) {
        let Some(tree) = self.trees.get_mut(&id).filter(|tree| tree.parent == Some(sender)) else { return };
        if tree.leads.add_sample(context.now, announcer, lead_seconds) >= MIN_TRIAL_LEAD {
            self.record_late_push(context, id, sender, announcer, false);
        }
    }

    /// Moves each tree in use from the silent `slot` to its rival or its earliest announcer. A repair may move it again at once.
    pub fn replace_parent(&mut self, context: &Context, slot: Slot) {
        for (&id, tree) in self.trees.iter_mut().filter(|(_, tree)| tree.parent == Some(slot)) {
            let candidates = context.get_responsive_slots().difference(tree.children);
            let parent =
                tree.rival.filter(|rival| candidates.contains(*rival)).or(tree.leads.find_earliest_slot(candidates));
            if let Some(parent) = parent.filter(|_| context.now < tree.idle_time) {
                tree.set_sources(id, parent, None, &mut self.subscriptions);
            }
            (tree.next_change_time, tree.push_end_time) = Default::default();
        }
        // The table's order differs between runs.
        self.subscriptions.sort_by_key(|&(_, id, _)| id);
    }

    /// Records that `first_slot` and then `second_slot` have pushed one item.
    pub fn record_duplicate(&mut self, context: &Context, id: TreeId, first_slot: Slot, second_slot: Slot) {
        let Some(tree) = self.trees.get_mut(&id) else { return };
        let senders = [first_slot, second_slot];
        let Some(parent) = tree.parent.filter(|parent| senders.contains(parent)) else { return };
        let other = if first_slot == parent { second_slot } else { first_slot };
        if tree.rival == Some(other) {
            tree.rival_score += if first_slot == other { 1 } else { -1 };
            if context.now >= tree.next_change_time || context.is_bandwidth_limited() {
                tree.set_sources(id, if tree.rival_score > 0 { other } else { parent }, None, &mut self.subscriptions);
            }
        } else if first_slot != parent && context.get_slots().contains(other) && tree.admit_trial(context, other, false)
        {
            tree.set_sources(id, parent, Some(other), &mut self.subscriptions);
        } else if other != parent && self.subscriptions.last() != Some(&(other, id, false)) {
            // The origin pushes without a subscription, and a former parent may have missed the end of its own.
            self.subscriptions.push((other, id, false));
        }
    }

    /// Sets the parent of a tree that has carried no item recently.
    pub fn set_idle_parent(&mut self, now: Duration, id: TreeId, slot: Slot) {
        let tree = get_or_insert(&mut self.trees, now, id);
        if now >= tree.idle_time {
            tree.set_sources(id, slot, None, &mut self.subscriptions);
        }
    }

    /// Makes a new peer a child in this node's own tree, because a direct link is nearly always the shortest path.
    pub fn add_own_child(&mut self, now: Duration, id: TreeId, slot: Slot) {
        get_or_insert(&mut self.trees, now, id).children.insert(slot);
    }

    /// Returns whether `slot` is now a child.
    pub fn set_subscription(&mut self, id: TreeId, slot: Slot, is_subscribed: bool) -> bool {
        let Some(tree) = self.trees.get_mut(&id) else { return false };
        if is_subscribed {
            tree.children.insert(slot);
        } else {
            tree.children.remove(slot);
        }
        is_subscribed
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.subscriptions.retain(|subscription| subscription.0 != slot);
        for tree in self.trees.values_mut() {
            tree.children.remove(slot);
            tree.tried_slots.remove(slot);
            tree.leads.remove_peer(slot);
            tree.rival.take_if(|rival| *rival == slot);
            if tree.parent == Some(slot) {
                tree.parent = tree.rival.take();
            }
        }
    }
}

fn get_or_insert(trees: &mut HashMap<TreeId, Tree>, now: Duration, id: TreeId) -> &mut Tree {
    if trees.len() >= MAX_TREES {
        let mut use_times: Vec<_> = trees.values().map(|tree| tree.last_use_time).collect();
        let median_time = *use_times.select_nth_unstable(MAX_TREES / 2).1;
        trees.retain(|_, tree| tree.last_use_time > median_time);
    }
    let tree = trees.entry(id).or_default();
    tree.last_use_time = now;
    tree
}

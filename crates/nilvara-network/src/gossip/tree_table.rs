//! This node's parent and children in the spanning tree of each origin.

use std::time::Duration;

use foldhash::HashMap;

use crate::{
    context::{Context, Slot, SlotSet},
    wire::batch::TreeId,
};

const MAX_TREES: usize = 16_384;
/// Items pulled within this time of a change of parent were announced before the subscription took effect.
const PARENT_CHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two widely announced items of one tree.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Tree {
    parent: Option<Slot>,
    children: SlotSet,
    next_change_time: Duration,
    next_probe_time: Duration,
    last_use_time: Duration,
}

/// Only a verified item creates a tree. Tree id 0 marks items of a node that builds no trees.
#[derive(Default)]
pub struct TreeTable {
    trees: HashMap<TreeId, Tree>,
}

impl TreeTable {
    pub fn get_parent(&self, id: TreeId) -> Option<Slot> {
        self.trees.get(&id)?.parent
    }

    /// Returns the children, and protects the tree from eviction.
    pub fn use_tree(&mut self, now: Duration, id: TreeId) -> SlotSet {
        self.get_or_insert(now, id).children
    }

    /// Returns `true` at most once per [`PROBE_INTERVAL`] for a tree, and always for id 0.
    pub fn take_probe(&mut self, now: Duration, id: TreeId) -> bool {
        let tree = self.get_or_insert(now, id);
        let is_due = id == 0 || now >= tree.next_probe_time;
        if is_due {
            tree.next_probe_time = now + PROBE_INTERVAL;
        }
        is_due
    }

    /// Returns whether `slot` has become the parent, and needs a subscription.
    pub fn change_parent(&mut self, context: &Context, id: TreeId, slot: Slot) -> bool {
        let (now, interval) = (context.now, PARENT_CHANGE_INTERVAL + 2 * context.get_path_excess());
        let tree = self.get_or_insert(now, id);
        let is_allowed = id != 0 && (tree.parent.is_none() || now >= tree.next_change_time);
        if is_allowed {
            (tree.parent, tree.next_change_time) = (Some(slot), now + interval);
        }
        is_allowed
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
        for tree in self.trees.values_mut() {
            tree.children.remove(slot);
            tree.parent.take_if(|parent| *parent == slot);
        }
    }

    fn get_or_insert(&mut self, now: Duration, id: TreeId) -> &mut Tree {
        if self.trees.len() >= MAX_TREES {
            let mut use_times: Vec<_> = self.trees.values().map(|tree| tree.last_use_time).collect();
            let median_time = *use_times.select_nth_unstable(MAX_TREES / 2).1;
            self.trees.retain(|_, tree| tree.last_use_time > median_time);
        }
        let tree = self.trees.entry(id).or_default();
        tree.last_use_time = now;
        tree
    }
}

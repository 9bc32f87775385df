//! The unsent batch of each peer.

use std::mem;

use crate::{
    context::{Context, Slot, SlotSet, create_slot_table},
    wire::batch::{Batch, Item, ItemId, TreeId},
};

/// A batch is sent as soon as it reaches this size.
const MAX_BATCH_BYTES: usize = 128 << 10;
/// A batch up to this size is not worth a write of its own.
const MAX_SMALL_BATCH_BYTES: usize = 2 << 10;
/// The size of an announcement, and an upper bound on that of a request, a subscription or an item's tree id.
const REFERENCE_BYTES: usize = 12;

pub type SendFunction<T> = fn(&mut Context, Slot, Batch<T>);

pub struct Outbox<T> {
    /// Each with an upper bound on its size.
    batches: Vec<(Batch<T>, usize)>,
    nonempty_slots: SlotSet,
    send_batch: SendFunction<T>,
}

impl<T: Item> Outbox<T> {
    pub fn new(send_batch: SendFunction<T>) -> Self {
        Self { batches: create_slot_table(), nonempty_slots: SlotSet::default(), send_batch }
    }

    pub fn add_item(&mut self, context: &mut Context, slot: Slot, tree: TreeId, item: &T) {
        self.reserve_bytes(context, slot, size_of::<TreeId>() + item.get_wire_bytes()).items.push((tree, item.clone()));
    }

    pub fn add_announcement(&mut self, context: &mut Context, slot: Slot, tree: TreeId, id: ItemId) {
        self.reserve_bytes(context, slot, REFERENCE_BYTES).announcements.push((tree, id));
    }

    pub fn add_request(&mut self, context: &mut Context, slot: Slot, id: ItemId) {
        self.reserve_bytes(context, slot, REFERENCE_BYTES).requests.push(id);
    }

    pub fn add_subscription(&mut self, context: &mut Context, slot: Slot, tree: TreeId, is_subscribed: bool) {
        self.reserve_bytes(context, slot, REFERENCE_BYTES).subscriptions.push((tree, is_subscribed));
    }

    /// Returns a batch for `slot` that has space for `byte_count` more bytes.
    fn reserve_bytes(&mut self, context: &mut Context, slot: Slot, byte_count: usize) -> &mut Batch<T> {
        if self.batches[slot].1 >= MAX_BATCH_BYTES {
            (self.send_batch)(context, slot, self.take_batch(slot));
        }
        if T::IS_BULK {
            context.get_peer_mut(slot).send_window.record_sent_bytes(byte_count);
        }
        self.nonempty_slots.insert(slot);
        self.batches[slot].1 += byte_count;
        &mut self.batches[slot].0
    }

    pub fn is_empty(&self) -> bool {
        self.nonempty_slots.is_empty()
    }

    pub fn take_batch(&mut self, slot: Slot) -> Batch<T> {
        self.nonempty_slots.remove(slot);
        let (mut batch, _) = mem::take(&mut self.batches[slot]);
        // The encoding then states each tree id once.
        batch.announcements.sort_by_key(|&(tree, _)| tree);
        batch
    }

    pub fn send_batches(&mut self, context: &mut Context, includes_small_batches: bool) {
        for slot in self.nonempty_slots.iter() {
            if includes_small_batches || self.batches[slot].1 > MAX_SMALL_BATCH_BYTES {
                (self.send_batch)(context, slot, self.take_batch(slot));
            }
        }
    }
}

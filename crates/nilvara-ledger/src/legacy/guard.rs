//! Replays the [`Guard`]s of version 3 blocks, which are recorded in cells of their sender.

use nilvara_types::{GUARD_BUCKET_COUNT, Guard, Link, Lock, TransactionId};

use super::Capacity;
use crate::{
    account::Field,
    cells::CellKey,
    delta_writer::{AccountIndex, DeltaWriter},
};

const FIRST_LOCK_ATTRIBUTE: u16 = 4_096;
const FIRST_LINK_ATTRIBUTE: u16 = FIRST_LOCK_ATTRIBUTE + 2 * GUARD_BUCKET_COUNT;
/// Lanes that are equal modulo this count share a cell, which can only cause a further rejection.
const LINK_CELL_COUNT: u16 = 1_024;

impl DeltaWriter<'_> {
    /// Returns whether the conditions of `guard` hold at `height`, and if so records its locks and its link.
    pub fn apply_guard(
        &mut self,
        id: &TransactionId,
        lane: u16,
        guard: &Guard,
        account: AccountIndex,
        height: u64,
        capacity: Capacity,
    ) -> bool {
        let create_key = |number| CellKey { account, field: Field::Attribute(number) };
        // A pool never shrinks, so a lock that has used the fallback cell always will.
        let select_lock_key = |writer: &Self, lock: Lock| {
            let key = create_key(FIRST_LOCK_ATTRIBUTE + lock.0);
            if writer.can_use_cell(key, capacity) { key } else { CellKey { account, field: Field::FALLBACK_LOCK } }
        };
        // A cell has the height modulo 2^32 and then the owner, so the computed age is at most the true one.
        let has_concurrent_holder = |writer: &Self, lock| {
            let value = writer.get_value(select_lock_key(writer, lock));
            let age = (height as u32).wrapping_sub((value >> 32) as u32);
            u64::from(age) < height.saturating_sub(guard.read_height)
                && (guard.owner == 0 || value as u32 != guard.owner)
        };
        let link_key = create_key(FIRST_LINK_ATTRIBUTE + lane % LINK_CELL_COUNT);
        if matches!(guard.link, Link::After(prefix) if prefix != self.get_value(link_key))
            || guard.locks.iter().flat_map(|lock| lock.list_conflicts()).any(|lock| has_concurrent_holder(self, lock))
        {
            return false;
        }
        for &lock in &guard.locks {
            // Owner 0 keeps another owner's shared lock visible to the later transactions of this owner.
            let owner = if guard.owner == 0 || has_concurrent_holder(self, lock) { 0 } else { guard.owner };
            self.set_value(select_lock_key(self, lock), height << 32 | u64::from(owner));
        }
        if guard.link != Link::Unlinked && self.can_use_cell(link_key, capacity) {
            self.set_value(link_key, id.digest.get_prefix());
        }
        true
    }

    /// A guard adds no cell to a nearly full pool. That can only cause further rejections, and keeps payments affordable.
    fn can_use_cell(&self, key: CellKey, capacity: Capacity) -> bool {
        !capacity.is_nearly_full(self.classify_cell(key), self.get_priced_counts()) || self.find_value(key).is_some()
    }
}

//! Learns which peers deliver each signer's prepares first.

use foldhash::HashMap;
use nilvara_types::SignerIndex;
use smallvec::SmallVec;

use crate::{
    context::{Slot, SlotSet, create_slot_table},
    wire::{bitmap::Bitmap, signature_batch::PushFilter},
};

pub struct Parents {
    /// Signer indexes change with the epoch.
    epoch: u64,
    /// For each signer, the peer that last delivered first, followed by earlier such peers or later senders.
    lists: HashMap<SignerIndex, SmallVec<[Slot; 3]>>,
    parent_count: usize,
    /// Whether the filters may have changed since the caller last cleared this.
    pub has_changed: bool,
}

impl Parents {
    pub fn new(parent_count: usize) -> Self {
        Self { epoch: 0, lists: HashMap::default(), parent_count, has_changed: false }
    }

    /// The node has verified the prepare.
    pub fn record_first_sender(&mut self, epoch: u64, signer: SignerIndex, slot: Slot) {
        if epoch > self.epoch {
            self.epoch = epoch;
            self.lists.clear();
        } else if epoch < self.epoch {
            return;
        }
        let list = self.lists.entry(signer).or_default();
        if list.first() != Some(&slot) {
            list.retain(|parent| *parent != slot);
            list.insert(0, slot);
            list.truncate(self.parent_count);
            self.has_changed = true;
        }
    }

    pub fn record_later_sender(&mut self, epoch: u64, signer: SignerIndex, slot: Slot) {
        if let Some(list) = self.lists.get_mut(&signer).filter(|_| epoch == self.epoch)
            && list.len() < self.parent_count
            && !list.contains(&slot)
        {
            list.push(slot);
            self.has_changed = true;
        }
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.lists.values_mut().for_each(|list| list.retain(|parent| *parent != slot));
        self.has_changed = true;
    }

    /// Every parent pushes a signer's prepares, and the first its commits. A signer with too few parents is flooded.
    pub fn build_filters(&self, slots: SlotSet) -> Vec<(Slot, PushFilter)> {
        let complete_lists = self.lists.iter().filter(|(_, list)| list.len() == self.parent_count);
        let signers: Bitmap = complete_lists.clone().map(|(&signer, _)| signer.into()).collect();
        let mut filters: Vec<PushFilter> = create_slot_table();
        for slot in slots.iter() {
            filters[slot] = PushFilter { epoch: self.epoch, prepares: signers.clone(), commits: signers.clone() };
        }
        for (&signer, list) in complete_lists {
            filters[list[0]].commits.remove(signer.into());
            for &parent in list {
                filters[parent].prepares.remove(signer.into());
            }
        }
        slots.iter().map(|slot| (slot, std::mem::take(&mut filters[slot]))).collect()
    }
}

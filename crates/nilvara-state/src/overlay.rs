//! The records that the tentative blocks of one branch have changed. A read costs one look-up at any branch length.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    ChangeList, Key, ProbingTable, RecordView,
    change_list::ChangeEntry,
    frame_pages::{FrameAddress, Page},
    record::{PREFETCH_COUNT, hash_key},
};

/// Where the applied lists have a record.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Location {
    list_serial: u32,
    address: FrameAddress,
}

#[derive(Default)]
pub struct Overlay {
    /// The last change of each key.
    locations: ProbingTable<Location>,
    /// The applied lists, oldest first.
    pub(crate) branch: VecDeque<Arc<ChangeList>>,
    /// For each list of `branch`, the entries of `locations` that it has replaced.
    replaced_entries: VecDeque<Vec<(u32, Location)>>,
    /// That of the first list of `branch`. Serial numbers wrap.
    first_serial: u32,
}

impl Overlay {
    /// Returns `None` if the record at the tip is the final one.
    #[inline]
    pub fn find_record(&self, key: &Key) -> Option<RecordView<'_>> {
        self.find_by_hash(hash_key(key.as_bytes()), key)
    }

    /// Like [`Self::find_record`] for each of `keys`, whose cache misses overlap.
    pub fn find_records(&self, keys: &[Key]) -> Vec<Option<RecordView<'_>>> {
        let hashes = Vec::from_iter(keys.iter().map(|key| hash_key(key.as_bytes())));
        self.prefetch_entries(hashes.iter().copied());
        hashes.into_iter().zip(keys).map(|(hash, key)| self.find_by_hash(hash, key)).collect()
    }

    /// Moves the tip past `list`.
    pub fn apply_changes(&mut self, list: &Arc<ChangeList>) {
        let (list_serial, mut replaced_entries) = (self.get_next_serial(), Vec::new());
        self.branch.push_back(list.clone());
        self.locations.reserve_values(list.count_changes());
        for entries in list.entries.chunks(PREFETCH_COUNT) {
            self.prefetch_entries(entries.iter().map(|entry| entry.hash));
            for &ChangeEntry { hash, new: address, .. } in entries {
                let has_same_key = |other: &Location| {
                    let other_record = other.address.get_record(get_pages(&self.branch, self.first_serial, other));
                    other_record.key_bytes() == address.get_record(&list.new_pages).key_bytes()
                };
                let replaced =
                    self.locations.replace_value(hash as u32, Location { list_serial, address }, has_same_key);
                replaced_entries.extend(replaced.map(|location| (hash as u32, location)));
            }
        }
        self.replaced_entries.push_back(replaced_entries);
    }

    /// Moves the tip before `list`, which is the newest applied list.
    pub fn revert_changes(&mut self, list: &Arc<ChangeList>) {
        assert!(self.branch.pop_back().is_some_and(|newest| Arc::ptr_eq(&newest, list)));
        self.remove_locations(list, self.get_next_serial());
        for (hash, location) in self.replaced_entries.pop_back().into_iter().flatten() {
            let is_tentative = (location.list_serial.wrapping_sub(self.first_serial) as usize) < self.branch.len();
            if is_tentative {
                self.locations.insert_value(hash, location);
            }
        }
    }

    /// Removes `list`, which is the oldest applied list and has become final.
    pub fn finalize_changes(&mut self, list: &Arc<ChangeList>) {
        assert!(self.branch.pop_front().is_some_and(|oldest| Arc::ptr_eq(&oldest, list)));
        self.replaced_entries.pop_front();
        self.remove_locations(list, self.first_serial);
        self.first_serial = self.first_serial.wrapping_add(1);
        // A long stall leaves a large table.
        self.locations.shrink_slots((self.locations.count_values() + list.count_changes()).max(1 << 15));
    }

    fn get_next_serial(&self) -> u32 {
        self.first_serial.wrapping_add(self.branch.len() as u32)
    }

    #[inline]
    fn find_by_hash(&self, hash: u64, key: &Key) -> Option<RecordView<'_>> {
        (self.locations.list_values(hash as u32))
            .map(|location| location.address.get_record(get_pages(&self.branch, self.first_serial, location)))
            .find(|record| record.key_bytes() == key.as_bytes())
    }

    fn prefetch_entries(&self, hashes: impl Iterator<Item = u64> + Clone) {
        hashes.clone().for_each(|hash| self.locations.prefetch_slots(hash as u32));
        for location in hashes.filter_map(|hash| self.locations.list_values(hash as u32).next()) {
            location.address.prefetch_record(get_pages(&self.branch, self.first_serial, location));
        }
    }

    /// Removes the entries of `list` that no later list has replaced. Reads no record.
    fn remove_locations(&mut self, list: &ChangeList, list_serial: u32) {
        for entries in list.entries.chunks(PREFETCH_COUNT) {
            entries.iter().for_each(|entry| self.locations.prefetch_slots(entry.hash as u32));
            for &ChangeEntry { hash, new: address, .. } in entries {
                self.locations.remove_value(hash as u32, |&other| other == Location { list_serial, address });
            }
        }
    }
}

#[inline]
fn get_pages<'a>(branch: &'a VecDeque<Arc<ChangeList>>, first_serial: u32, location: &Location) -> &'a [Page] {
    &branch[location.list_serial.wrapping_sub(first_serial) as usize].new_pages
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::ChangeListBuilder;

    #[test]
    fn a_read_finds_the_last_tentative_change_while_the_serial_numbers_wrap() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut overlay, mut branch) =
            (Overlay { first_serial: u32::MAX - 100, ..Overlay::default() }, VecDeque::new());
        let create_key = |byte: u8| Key::new(1, &[byte], 0);
        for step in 0..2_000_u32 {
            match rng.random_range(0..9) {
                0..4 => {
                    let bytes = Vec::from_iter((0..40).filter(|_| rng.random_bool(0.3)));
                    let mut builder = ChangeListBuilder::default();
                    bytes.iter().for_each(|&byte| builder.push_addition(&create_key(byte), &step.to_le_bytes()));
                    let list = builder.finish();
                    overlay.apply_changes(&list);
                    branch.push_back((list, bytes, step.to_le_bytes()));
                }
                4..7 => branch.pop_front().into_iter().for_each(|entry| overlay.finalize_changes(&entry.0)),
                _ => branch.pop_back().into_iter().for_each(|entry| overlay.revert_changes(&entry.0)),
            }
            let mut expected = BTreeMap::new();
            branch
                .iter()
                .for_each(|(_, bytes, value)| expected.extend(bytes.iter().map(|&byte| (byte, value.to_vec()))));
            let find_value = |byte| Some((byte, overlay.find_record(&create_key(byte))?.value().to_vec()));
            assert_eq!(BTreeMap::from_iter((0..40).filter_map(find_value)), expected, "step {step}");
            assert_eq!(overlay.locations.count_values(), expected.len());
        }
        assert!(overlay.first_serial < 2_000);
    }
}

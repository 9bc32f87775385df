//! Remembers the prefixes that a search has not found. A client looks each id up about 15 times while it waits, and only the first
//! search needs the old tables.
//!
//! The database counts the changes of its set of tables. A table's *generation* is that count when its newest entry was added.

use parking_lot::Mutex;

use crate::keys::Prefix;

/// Takes 8 MiB once it is full. At 10,000 waiting payments per second, one in twenty loses its slot.
const SLOT_COUNT: usize = 1 << 19;
const GENERATION_BITS: u32 = 61;

/// A slot has a prefix, and the generation of a view that lacked it.
pub(crate) struct AbsenceCache(Mutex<Vec<u128>>);

impl Default for AbsenceCache {
    fn default() -> Self {
        Self(vec![0; SLOT_COUNT].into())
    }
}

impl AbsenceCache {
    /// Returns for each of `prefixes` the first generation of a table that may have it, in a view of `view_generation`.
    pub fn list_first_generations(&self, prefixes: impl Iterator<Item = Prefix>, view_generation: u64) -> Vec<u64> {
        let slots = self.0.lock();
        let find_generation = |prefix: Prefix| {
            let slot = slots[prefix.0 as usize % SLOT_COUNT];
            let generation = slot as u64 & ((1 << GENERATION_BITS) - 1);
            // A later view may lack entries that a merge has dropped.
            if slot >> GENERATION_BITS == prefix.0 && generation <= view_generation { generation + 1 } else { 0 }
        };
        prefixes.map(find_generation).collect()
    }

    pub fn record_absences(&self, prefixes: impl Iterator<Item = Prefix>, view_generation: u64) {
        let mut slots = self.0.lock();
        for prefix in prefixes {
            slots[prefix.0 as usize % SLOT_COUNT] = prefix.0 << GENERATION_BITS | u128::from(view_generation);
        }
    }
}

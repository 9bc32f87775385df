//! An ordered map from arrivals to mempool entries. Transactions that arrive together share one value of its B-tree.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

const GROUP_SIZE: u64 = u16::BITS as u64;

/// Orders transactions by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival {
    time_us: u64,
    pub serial_number: u64,
}

impl Arrival {
    pub fn new(time: Duration, serial_number: u64) -> Self {
        Self { time_us: time.as_micros().try_into().unwrap_or(u64::MAX), serial_number }
    }

    pub fn to_time(self) -> Duration {
        Duration::from_micros(self.time_us)
    }

    pub fn last_at(time: Duration) -> Self {
        Self::new(time, u64::MAX)
    }

    /// Returns the first arrival of the group, and the offset from it.
    fn locate_group(self) -> (Self, usize) {
        let offset = self.serial_number % GROUP_SIZE;
        (Self { serial_number: self.serial_number - offset, ..self }, offset as usize)
    }
}

#[derive(Default)]
struct Group {
    /// Bit `i` is set if `indexes[i]` is present.
    presence_bits: u16,
    indexes: [u32; GROUP_SIZE as usize],
}

#[derive(Default)]
pub struct ArrivalOrder {
    groups: BTreeMap<Arrival, Group>,
    length: usize,
}

impl ArrivalOrder {
    pub fn len(&self) -> usize {
        self.length
    }

    /// `arrival` must be absent.
    pub fn insert(&mut self, arrival: Arrival, index: u32) {
        let (first, offset) = arrival.locate_group();
        let group = match self.groups.last_entry() {
            Some(last) if *last.key() == first => last.into_mut(),
            _ => self.groups.entry(first).or_default(),
        };
        group.presence_bits |= 1 << offset;
        group.indexes[offset] = index;
        self.length += 1;
    }

    /// `arrival` must be present.
    pub fn remove(&mut self, arrival: Arrival) {
        let (first, offset) = arrival.locate_group();
        let Entry::Occupied(mut group) = self.groups.entry(first) else { panic!("{arrival:?} is absent") };
        group.get_mut().presence_bits &= !(1 << offset);
        if group.get().presence_bits == 0 {
            group.remove();
        }
        self.length -= 1;
    }

    /// Yields, oldest first, the arrivals up to the time `arrived_by` with their indexes.
    pub fn list_until(&self, arrived_by: Duration) -> impl Iterator<Item = (Arrival, u32)> {
        self.groups.range(..=Arrival::last_at(arrived_by)).flat_map(|(&first, group)| {
            (0..GROUP_SIZE).filter(|offset| group.presence_bits >> offset & 1 == 1).map(move |offset| {
                (Arrival { serial_number: first.serial_number + offset, ..first }, group.indexes[offset as usize])
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn groups_match_a_plain_map() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut order, mut expected) = (ArrivalOrder::default(), BTreeMap::new());
        for index in 0..5_000 {
            let time = Duration::from_micros(rng.random_range(0..3));
            let arrival = Arrival::new(time, rng.random_range(GROUP_SIZE - 1..2 * GROUP_SIZE + 2));
            if expected.remove(&arrival).is_some() {
                order.remove(arrival);
            } else {
                order.insert(arrival, index);
                expected.insert(arrival, index);
            }
            let expected_pairs = expected.range(..=Arrival::last_at(time)).map(|(&arrival, &index)| (arrival, index));
            assert!(order.list_until(time).eq(expected_pairs));
            assert_eq!(order.len(), expected.len());
            assert!(order.groups.values().all(|group| group.presence_bits != 0));
        }
    }
}

//! The debits and the credits of each position, by ascending amount.

use std::ops::Range;

use crate::{price::compute_price_factors, solver::PositionLeg};

/// Returns the index of the list with the debits of `position`, or with its credits.
pub(crate) fn get_list_index(position: u32, is_debit: bool) -> usize {
    2 * position as usize + usize::from(!is_debit)
}

pub(crate) struct LegIndex {
    /// The amount and the instruction's index, for all lists in turn.
    pub entries: Vec<(u64, u32)>,
    /// The start of each list in `entries`, and the end of the last.
    offsets: Vec<u32>,
    /// By instruction and leg, the indexes in `entries` of the debit and of the credit.
    pub entry_indexes: Vec<[[u32; 2]; 2]>,
    pub price_factors: Vec<[f32; 2]>,
}

impl LegIndex {
    pub fn new(legs: &[[PositionLeg; 2]], position_count: usize) -> Self {
        // The low bit of a leg's number is its side in the instruction.
        let iter_entries = || {
            let legs = legs.as_flattened().iter().zip(0u32..).filter(|(leg, _)| leg.amount > 0);
            legs.flat_map(|(leg, number)| {
                [get_list_index(leg.payer, true), get_list_index(leg.payee, false)]
                    .map(|list| (list, (leg.amount, number)))
            })
        };
        let mut offsets = vec![0u32; 2 * position_count + 1];
        iter_entries().for_each(|(list_index, _)| offsets[list_index] += 1);
        (1..offsets.len()).for_each(|list_index| offsets[list_index] += offsets[list_index - 1]);
        let mut entries = vec![(0, 0); offsets[2 * position_count] as usize];
        for (list_index, entry) in iter_entries() {
            offsets[list_index] -= 1;
            entries[offsets[list_index] as usize] = entry;
        }
        let mut entry_indexes = vec![[[0; 2]; 2]; legs.len()];
        for (list_index, bounds) in offsets.windows(2).enumerate() {
            let list = &mut entries[bounds[0] as usize..bounds[1] as usize];
            list.sort_unstable();
            for ((_, number), entry_index) in list.iter_mut().zip(bounds[0]..) {
                entry_indexes.as_flattened_mut()[*number as usize][list_index % 2] = entry_index;
                *number /= 2;
            }
        }
        Self { entries, offsets, entry_indexes, price_factors: compute_price_factors(legs) }
    }

    /// Returns the entries of a list that are below `amount`, and the others.
    pub fn split_list(&self, list_index: usize, amount: u64) -> (Range<usize>, Range<usize>) {
        let (start, end) = (self.offsets[list_index] as usize, self.offsets[list_index + 1] as usize);
        let middle = start + self.entries[start..end].partition_point(|entry| entry.0 < amount);
        (start..middle, middle..end)
    }
}

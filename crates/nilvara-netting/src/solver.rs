//! The search: assume that all candidates settle, and make *moves* until no position is negative.
//!
//! A *position* is the balance of one account in one asset. A move removes a debit of a negative position, or restores a credit of
//! it that an earlier move has removed. Candidates that will be removed only add credits to positions that they do not debit. So
//! they never displace another payer's debits.

use std::collections::VecDeque;

use crate::{
    Effort, Graph,
    bit_set::BitSet,
    leg_index::{LegIndex, get_list_index},
};

/// A round ends the search if it selects at most this fraction of the candidates that remain.
const MIN_GAIN_DIVISOR: usize = 16;
/// How many entries of a list on each side of a deficit's amount are compared for one move.
const NEIGHBOR_COUNT: usize = 32;
/// A position's search budget ends when it has lost a third of its debits, and 16 more.
const REMOVAL_COST: i64 = 3;
const INITIAL_SEARCH_BUDGET: i64 = 16 * REMOVAL_COST;
/// The cost of passing a deficit to another position, relative to the cost of removing the same amount.
const DEFICIT_WEIGHT: f64 = 6.0;
/// Each move of an instruction raises the cost of the next by this fraction, so that the search leaves a cycle.
const REPETITION_WEIGHT: f64 = 0.5;
/// An instruction with this many moves is not restored.
const MAX_MOVE_COUNT: u8 = 16;

/// A leg between two position indexes. An `amount` of 0 marks an absent leg.
#[derive(Clone, Copy, Default)]
pub(crate) struct PositionLeg {
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
}

#[derive(Clone, Copy)]
struct Position {
    /// The balance after the selected instructions and the included candidates.
    net_balance: i128,
    /// The sum of the included candidates' debits.
    candidate_debits: i128,
    /// Rises by 1 for each candidate debit, and falls by [`REMOVAL_COST`] for each removed one.
    search_budget: i64,
}

pub(crate) struct Solver<'a> {
    legs: &'a [[PositionLeg; 2]],
    index: &'a LegIndex,
    effort: Effort,
    positions: Vec<Position>,
    /// The entries of `index` that a move can use: the debits of included candidates, and the credits of removed ones.
    movable_entries: BitSet,
    /// By instruction, in the current search. An even count means that the candidate is included.
    move_counts: Vec<u8>,
    total_move_count: usize,
}

impl<'a> Solver<'a> {
    pub fn new(graph: &'a Graph, balances: &[u64], effort: Effort) -> Self {
        let positions = balances.iter().map(|&balance| Position {
            net_balance: balance.into(),
            candidate_debits: 0,
            search_budget: INITIAL_SEARCH_BUDGET,
        });
        Self {
            legs: &graph.legs,
            index: &graph.index,
            effort,
            positions: positions.collect(),
            movable_entries: BitSet::new(graph.index.entries.len()),
            move_counts: vec![0; graph.legs.len()],
            total_move_count: 0,
        }
    }

    /// Returns a feasible subset of `candidates`.
    pub fn select_all(self, candidates: Vec<u32>) -> Vec<u32> {
        self.select_with(Vec::new(), candidates).0
    }

    /// Returns all of `selected` and a subset of `candidates`, and for each position whether it remains negative.
    pub fn select_with(mut self, mut selected: Vec<u32>, mut candidates: Vec<u32>) -> (Vec<u32>, Vec<bool>) {
        selected.iter().for_each(|&index| self.apply_legs(index, 1));
        for _ in 0..self.effort.round_count {
            let previous_count = selected.len();
            self.add_feasible_subset(&mut candidates, &mut selected);
            if MIN_GAIN_DIVISOR * (selected.len() - previous_count) <= candidates.len() {
                break;
            }
        }
        (selected, self.positions.iter().map(|position| position.net_balance < 0).collect())
    }

    /// Returns a feasible subset of at most `max_count` of `candidates`, and prefers those at the start.
    pub fn select_limited(mut self, mut candidates: &[u32], max_count: usize) -> Vec<u32> {
        let mut selected = Vec::new();
        while selected.len() < max_count && !candidates.is_empty() {
            let (chunk, rest) = candidates.split_at(candidates.len().min(max_count - selected.len()));
            self.add_feasible_subset(&mut chunk.to_vec(), &mut selected);
            candidates = rest;
        }
        selected
    }

    /// Selects the instruction at `index` if the current balances fund it, and returns whether they do.
    fn add_if_funded(&mut self, index: u32, selected: &mut Vec<u32>) -> bool {
        self.apply_legs(index, 1);
        let is_funded = self.iter_legs(index).all(|leg| self.positions[leg.payer as usize].net_balance >= 0);
        if is_funded {
            selected.push(index);
        } else {
            self.apply_legs(index, -1);
        }
        is_funded
    }

    /// Moves a feasible subset of `candidates` to `selected`, and drops those that no subset could fund.
    pub fn add_feasible_subset(&mut self, candidates: &mut Vec<u32>, selected: &mut Vec<u32>) {
        candidates.iter().for_each(|&index| self.apply_legs(index, 1));
        let mut payers = Vec::new();
        for &index in candidates.iter() {
            self.move_counts[index as usize] = 0;
            self.set_movable(index, [true, false]);
            for leg in self.iter_legs(index) {
                let position = &mut self.positions[leg.payer as usize];
                payers.extend((position.net_balance < 0 && position.candidate_debits == 0).then_some(leg.payer));
                position.candidate_debits += i128::from(leg.amount);
                position.search_budget += 1;
            }
        }

        self.make_moves(&mut payers, Self::find_unfundable_debit, false);
        candidates.retain(|&index| self.is_included(index));
        self.make_moves(&mut payers, Self::find_cheapest_move, true);

        for &index in candidates.iter() {
            self.set_movable(index, [false; 2]);
            self.iter_legs(index).for_each(|leg| self.positions[leg.payer as usize].candidate_debits = 0);
        }
        selected.extend(candidates.extract_if(.., |index| self.is_included(*index)));
        candidates.retain(|&index| !self.add_if_funded(index, selected));
    }

    /// Moves the instructions that `find_move` returns for negative positions, starting at `payers`.
    fn make_moves(
        &mut self,
        payers: &mut Vec<u32>,
        find_move: impl Fn(&Self, u32) -> Option<u32>,
        is_reversible: bool,
    ) {
        let mut queue: VecDeque<u32> = payers.drain(..).collect();
        while let Some(payer) = queue.pop_front() {
            while self.positions[payer as usize].net_balance < 0 {
                let Some(index) = find_move(self, payer) else {
                    payers.push(payer);
                    break;
                };
                let is_removal = self.is_included(index);
                let sign = if is_removal { -1 } else { 1 };
                self.apply_legs(index, sign.into());
                self.move_counts[index as usize] += 1;
                self.total_move_count += usize::from(is_reversible);
                let is_restorable = is_removal && is_reversible && self.move_counts[index as usize] < MAX_MOVE_COUNT;
                self.set_movable(index, [!is_removal, is_restorable]);
                for leg in self.iter_legs(index) {
                    self.positions[leg.payer as usize].candidate_debits += i128::from(sign) * i128::from(leg.amount);
                    self.positions[leg.payer as usize].search_budget += sign * REMOVAL_COST;
                    let lowered = if is_removal { leg.payee } else { leg.payer };
                    queue.extend((self.positions[lowered as usize].net_balance < 0).then_some(lowered));
                }
            }
        }
    }

    /// Finds a debit of `payer` that exceeds its balance and all candidate credits together.
    fn find_unfundable_debit(&self, payer: u32) -> Option<u32> {
        let position = self.positions[payer as usize];
        let min_amount = u64::try_from(position.net_balance + position.candidate_debits + 1).ok()?;
        let (_, larger) = self.index.split_list(get_list_index(payer, true), min_amount);
        let entry_index = self.movable_entries.iter_from(larger.start).next().filter(|index| larger.contains(index))?;
        Some(self.index.entries[entry_index].1)
    }

    /// Finds the move for the negative position `payer` that costs least per unit of its deficit.
    fn find_cheapest_move(&self, payer: u32) -> Option<u32> {
        let position = self.positions[payer as usize];
        let deficit = u64::try_from(-position.net_balance).unwrap_or(u64::MAX);
        let is_full_search = self.total_move_count < self.effort.full_move_count;
        let is_wide = is_full_search || (self.effort.uses_position_budgets && position.search_budget > 0);
        let neighbor_count = if is_wide { NEIGHBOR_COUNT } else { 1 };
        let entry_indexes =
            [true, false].into_iter().filter(|&is_debit| is_debit || is_full_search).flat_map(|is_debit| {
                let (smaller, larger) = self.index.split_list(get_list_index(payer, is_debit), deficit);
                let smaller =
                    self.movable_entries.iter_below(smaller.end).take_while(move |&index| index >= smaller.start);
                let larger = self.movable_entries.iter_from(larger.start).take_while(move |&index| index < larger.end);
                smaller.take(neighbor_count).chain(larger.take(neighbor_count))
            });
        let costs = entry_indexes.map(|entry_index| {
            let (amount, index) = self.index.entries[entry_index];
            (self.estimate_move_cost(index, payer) * amount as f64 / amount.min(deficit) as f64, index)
        });
        // Among equal costs, the latest instruction moves.
        costs.min_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1))).map(|(_, index)| index)
    }

    /// Estimates the value that is lost by moving the instruction at `index`, in multiples of its own value. The
    /// effects on positions other than `payer` count as fractions of a leg, so they are independent of the asset.
    fn estimate_move_cost(&self, index: u32, payer: u32) -> f64 {
        let (is_removal, mut added_deficit, mut removed_deficit) = (self.is_included(index), 0.0, 0.0);
        for leg in self.iter_legs(index) {
            let (raised, lowered) = if is_removal { (leg.payer, leg.payee) } else { (leg.payee, leg.payer) };
            let get_fraction = |amount: i128| amount.clamp(0, leg.amount.into()) as u64 as f64 / leg.amount as f64;
            added_deficit += 1.0 - get_fraction(self.positions[lowered as usize].net_balance);
            if raised != payer {
                removed_deficit += get_fraction(-self.positions[raised as usize].net_balance);
            }
        }
        let (first_leg, price_factors) = (self.legs[index as usize][0], self.index.price_factors[index as usize]);
        let price_factor = match is_removal {
            true => price_factors[usize::from(first_leg.payer != payer)],
            false => price_factors[usize::from(first_leg.payee == payer)].recip(),
        };
        let price_factor = self.effort.price_exponent.map_or(price_factor, |exponent| price_factor.powf(exponent));
        let repetition_factor = 1.0 + REPETITION_WEIGHT * f64::from(self.move_counts[index as usize]);
        (1.0 + DEFICIT_WEIGHT * added_deficit) * f64::from(price_factor) * repetition_factor / (1.0 + removed_deficit)
    }

    fn is_included(&self, index: u32) -> bool {
        self.move_counts[index as usize].is_multiple_of(2)
    }

    /// `are_movable` has the value for the debits of the instruction at `index`, and that for its credits.
    fn set_movable(&mut self, index: u32, are_movable: [bool; 2]) {
        let legs = self.legs[index as usize].iter().zip(self.index.entry_indexes[index as usize]);
        for (_, entry_indexes) in legs.filter(|(leg, _)| leg.amount > 0) {
            for (entry_index, is_movable) in entry_indexes.into_iter().zip(are_movable) {
                self.movable_entries.set_membership(entry_index as usize, is_movable);
            }
        }
    }

    /// Adds the legs of the instruction at `index` to the net balances, or subtracts them if `sign` is -1.
    fn apply_legs(&mut self, index: u32, sign: i128) {
        for leg in self.iter_legs(index) {
            self.positions[leg.payer as usize].net_balance -= sign * i128::from(leg.amount);
            self.positions[leg.payee as usize].net_balance += sign * i128::from(leg.amount);
        }
    }

    fn iter_legs(&self, index: u32) -> impl Iterator<Item = PositionLeg> + use<> {
        self.legs[index as usize].into_iter().filter(|leg| leg.amount > 0)
    }
}

//! The search: assume that all candidates settle, and remove debits of negative positions until none is left.
//!
//! A *position* is the balance of one account in one asset. Only a negative position loses a debit, and candidates that
//! will be removed only add credits to positions that they do not debit. So they never displace another payer's debits.

use std::cell::OnceCell;
use std::collections::{BTreeSet, VecDeque};

use crate::price::compute_price_factors;

/// How often the search runs on the instructions that it has removed. A round ends the search if it adds nothing.
const MAX_ROUND_COUNT: usize = 4;
/// How many debits on each side of a deficit's amount are compared for one removal.
const NEIGHBOR_COUNT: usize = 32;
/// After this many removals in all, a position without search budget compares only 1 debit on each side. That discards
/// spam up to three times faster, but can lose all trades of an account without funds.
const FULL_SEARCH_REMOVAL_COUNT: usize = 50_000;
/// A position's search budget ends when it has lost a third of its debits, and 16 more.
const REMOVAL_COST: i64 = 3;
const INITIAL_SEARCH_BUDGET: i64 = 16 * REMOVAL_COST;
/// The cost of passing a deficit to another position, relative to the cost of removing the same amount.
const DEFICIT_WEIGHT: f64 = 3.0;

/// A leg between two position indexes. An `amount` of 0 marks an absent leg.
#[derive(Clone, Copy, Default)]
pub(crate) struct PositionLeg {
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
}

#[derive(Clone, Copy)]
struct Position {
    /// The balance after the selected instructions and the remaining candidates.
    net_balance: i128,
    /// The sum of the remaining candidates' debits.
    candidate_debits: i128,
    /// Rises by 1 for each candidate debit, and falls by [`REMOVAL_COST`] for each removed one.
    search_budget: i64,
}

pub(crate) struct Solver<'a> {
    legs: &'a [[PositionLeg; 2]],
    positions: Vec<Position>,
    /// The remaining candidates' debits, as (position, amount, instruction index).
    debits: BTreeSet<(u32, u64, u32)>,
    is_selected: Vec<bool>,
    removal_count: usize,
    /// Computed at the first removal, which a feasible input never needs.
    price_factors: OnceCell<Vec<[f32; 2]>>,
}

impl<'a> Solver<'a> {
    pub fn new(legs: &'a [[PositionLeg; 2]], balances: &[u64]) -> Self {
        let positions = balances.iter().map(|&balance| Position {
            net_balance: balance.into(),
            candidate_debits: 0,
            search_budget: INITIAL_SEARCH_BUDGET,
        });
        Self {
            legs,
            positions: positions.collect(),
            debits: BTreeSet::new(),
            is_selected: vec![false; legs.len()],
            removal_count: 0,
            price_factors: OnceCell::new(),
        }
    }

    /// Returns a feasible subset of `candidates`.
    pub fn select_all(mut self, mut candidates: Vec<u32>) -> Vec<u32> {
        let mut selected = Vec::new();
        for _ in 0..MAX_ROUND_COUNT {
            let previous_count = selected.len();
            self.add_feasible_subset(&mut candidates, &mut selected);
            candidates.retain(|&index| !self.add_if_funded(index, &mut selected));
            if selected.len() == previous_count {
                break;
            }
        }
        selected
    }

    /// Returns a feasible subset of at most `max_count` of `candidates`, and prefers those at the start.
    pub fn select_limited(mut self, mut candidates: &[u32], max_count: usize) -> Vec<u32> {
        let mut selected = Vec::new();
        while selected.len() < max_count && !candidates.is_empty() {
            let (chunk, rest) = candidates.split_at(candidates.len().min(max_count - selected.len()));
            let mut chunk = chunk.to_vec();
            self.add_feasible_subset(&mut chunk, &mut selected);
            chunk.retain(|&index| !self.add_if_funded(index, &mut selected));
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
    fn add_feasible_subset(&mut self, candidates: &mut Vec<u32>, selected: &mut Vec<u32>) {
        let mut debits = Vec::with_capacity(candidates.len());
        for &index in candidates.iter() {
            self.apply_legs(index, 1);
            self.is_selected[index as usize] = true;
            debits.extend(self.iter_legs(index).map(|leg| (leg.payer, leg.amount, index)));
        }
        let mut payers = Vec::new();
        for &(payer, amount, _) in &debits {
            let position = &mut self.positions[payer as usize];
            if position.net_balance < 0 && position.candidate_debits == 0 {
                payers.push(payer);
            }
            position.candidate_debits += i128::from(amount);
            position.search_budget += 1;
        }
        self.debits = debits.into_iter().collect();

        self.remove_debits(&mut payers, Self::find_unfundable_debit);
        candidates.retain(|&index| self.is_selected[index as usize]);
        self.remove_debits(&mut payers, Self::find_cheapest_removal);

        for (payer, ..) in std::mem::take(&mut self.debits) {
            self.positions[payer as usize].candidate_debits = 0;
        }
        selected.extend(candidates.extract_if(.., |index| self.is_selected[*index as usize]));
    }

    /// Removes the instructions that `find_debit` returns for negative positions, starting at `payers`.
    fn remove_debits(&mut self, payers: &mut Vec<u32>, find_debit: impl Fn(&Self, u32) -> Option<u32>) {
        let mut queue: VecDeque<u32> = payers.drain(..).collect();
        while let Some(payer) = queue.pop_front() {
            while self.positions[payer as usize].net_balance < 0 {
                let Some(index) = find_debit(self, payer) else {
                    payers.push(payer);
                    break;
                };
                self.apply_legs(index, -1);
                self.is_selected[index as usize] = false;
                self.removal_count += 1;
                for leg in self.iter_legs(index) {
                    self.debits.remove(&(leg.payer, leg.amount, index));
                    self.positions[leg.payer as usize].candidate_debits -= i128::from(leg.amount);
                    self.positions[leg.payer as usize].search_budget -= REMOVAL_COST;
                    if self.positions[leg.payee as usize].net_balance < 0 {
                        queue.push_back(leg.payee);
                    }
                }
            }
        }
    }

    /// Finds a debit of `payer` that exceeds its balance and all candidate credits together.
    fn find_unfundable_debit(&self, payer: u32) -> Option<u32> {
        let position = self.positions[payer as usize];
        let min_amount = u64::try_from(position.net_balance + position.candidate_debits + 1).ok()?;
        self.debits.range((payer, min_amount, 0)..=(payer, u64::MAX, u32::MAX)).next().map(|&(.., index)| index)
    }

    /// Finds the debit of the negative position `payer` that costs least per unit of its deficit.
    fn find_cheapest_removal(&self, payer: u32) -> Option<u32> {
        let deficit = u64::try_from(-self.positions[payer as usize].net_balance).unwrap_or(u64::MAX);
        let has_budget =
            self.removal_count < FULL_SEARCH_REMOVAL_COUNT || self.positions[payer as usize].search_budget > 0;
        let neighbor_count = if has_budget { NEIGHBOR_COUNT } else { 1 };
        let smaller = self.debits.range((payer, 0, 0)..(payer, deficit, 0)).rev().take(neighbor_count);
        let larger = self.debits.range((payer, deficit, 0)..=(payer, u64::MAX, u32::MAX)).take(neighbor_count);
        let costs = smaller.chain(larger).map(|&(_, amount, index)| {
            (self.estimate_removal_cost(index, payer) * amount as f64 / amount.min(deficit) as f64, index)
        });
        // Among equal costs, the latest instruction is removed.
        costs.min_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1))).map(|(_, index)| index)
    }

    /// Estimates the value that is lost by removing the instruction at `index`, in multiples of its own value. The
    /// effects on positions other than `payer` count as fractions of a leg, so they are independent of the asset.
    fn estimate_removal_cost(&self, index: u32, payer: u32) -> f64 {
        let (mut added_deficit, mut removed_deficit) = (0.0, 0.0);
        for leg in self.iter_legs(index) {
            let get_fraction = |amount: i128| amount.clamp(0, leg.amount.into()) as u64 as f64 / leg.amount as f64;
            added_deficit += 1.0 - get_fraction(self.positions[leg.payee as usize].net_balance);
            if leg.payer != payer {
                removed_deficit += get_fraction(-self.positions[leg.payer as usize].net_balance);
            }
        }
        let side = usize::from(self.legs[index as usize][0].payer != payer);
        let price_factor =
            f64::from(self.price_factors.get_or_init(|| compute_price_factors(self.legs))[index as usize][side]);
        (1.0 + DEFICIT_WEIGHT * added_deficit) * price_factor / (1.0 + removed_deficit)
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

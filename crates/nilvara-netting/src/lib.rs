//! Finds a set of queued instructions that can settle together without a negative balance.
//!
//! Finding the set of the greatest value is NP-hard, so this is a heuristic. It is local policy: the ledger verifies
//! every set. `journal/settlement-solver.md` compares it with other algorithms and with an upper bound.

mod bit_set;
mod exact_groups;
mod leg_index;
mod offsets;
mod price;
mod set_limits;
mod solver;

use std::cmp::Reverse;
use std::hash::Hash;
use std::ops::Range;

use foldhash::HashMap;

pub use crate::set_limits::{SetLimits, arrange_set};
use crate::{
    exact_groups::select_with_groups,
    leg_index::LegIndex,
    offsets::find_offsetting_pairs,
    solver::{PositionLeg, Solver},
};

/// The length of the first prefix that [`Graph::find_part`] examines.
pub const PART_LENGTH: usize = 32_768;

/// Bounds the time of a search.
#[derive(Clone, Copy)]
struct Effort {
    /// How often the search runs, each time on the instructions that it has removed.
    round_count: usize,
    /// After this many moves, the search only removes, and compares 1 debit on each side of a deficit.
    full_move_count: usize,
    /// Whether a position with a search budget still compares all neighbors then.
    uses_position_budgets: bool,
    /// Changes the weight of [prices](price).
    price_exponent: Option<f32>,
}

const SEARCH_EFFORT: Effort =
    Effort { round_count: 4, full_move_count: 50_000, uses_position_budgets: true, price_exponent: None };
/// A poor repair only delays the rest of a set, whereas a slow one delays a block.
const REPAIR_EFFORT: Effort =
    Effort { round_count: 1, full_move_count: 2_000, uses_position_budgets: false, ..SEARCH_EFFORT };
/// A short book has few trades per position, so one search can lose many by chance. If it selects this percentage of them, it runs
/// again with each of these exponents.
const MAX_RESTART_LENGTH: usize = 20_000;
const RESTART_PERCENTAGES: Range<usize> = 75..95;
const RESTART_PRICE_EXPONENTS: [f32; 2] = [0.67, 0.4];

/// A movement of `amount` minor units of `asset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg<Account, Asset> {
    pub payer: Account,
    pub payee: Account,
    pub asset: Asset,
    pub amount: u64,
}

/// A payment, or a trade if it has `second_leg`. All of its legs settle, or none does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction<Account, Asset> {
    pub first_leg: Leg<Account, Asset>,
    pub second_leg: Option<Leg<Account, Asset>>,
}

impl<Account, Asset> Instruction<Account, Asset> {
    /// Iterates over the one or two legs.
    pub fn iter_legs(&self) -> impl Iterator<Item = &Leg<Account, Asset>> {
        std::iter::once(&self.first_leg).chain(&self.second_leg)
    }
}

/// Returns ascending indexes of `instructions`, at most `max_count`, whose net effect leaves no balance negative.
///
/// `get_balance` returns an available balance, and is called once for each payer and asset. The result
/// depends only on the arguments, and needs no exchange rates. If no `max_count` is reached:
///
/// - The result contains every feasible subset whose payers have no other debit in the same assets. In particular, it
///   is all of `instructions` if they are feasible together.
/// - The result is empty only if no instruction is feasible alone.
///
/// Known limit: an account without any funds whose prices are identical settles only back-to-back trades, and pairs of assets with
/// many trades in both directions. Each of its positions must net to exactly 0, which is a subset-sum problem.
///
/// With `max_count`, larger instructions have priority. Apply the result, and call again with the rest.
pub fn find_settlement_set<Account: Hash + Eq, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
    get_balance: impl FnMut(&Account, &Asset) -> u64,
    max_count: Option<usize>,
) -> Vec<usize> {
    let (graph, payers) = Graph::new(instructions);
    let balances = list_balances(&payers, get_balance);
    let search_all = |effort| {
        let mut selected = Solver::new(&graph, &balances, effort).select_all((0..).take(instructions.len()).collect());
        selected.extend(graph.select_pairs(&selected, &balances));
        selected
    };
    let mut selected = search_all(SEARCH_EFFORT);
    let mut others = Vec::from_iter(select_with_groups(&graph, &selected, &balances));
    if instructions.len() <= MAX_RESTART_LENGTH
        && RESTART_PERCENTAGES.contains(&(100 * selected.len() / instructions.len().max(1)))
    {
        others.extend(
            RESTART_PRICE_EXPONENTS
                .map(|exponent| search_all(Effort { price_exponent: Some(exponent), ..SEARCH_EFFORT })),
        );
    }
    for other in others {
        let compute_size = create_size_function(instructions, &[&selected[..], &other].concat());
        let sum_sizes = |indexes: &[u32]| indexes.iter().map(|&index| compute_size(index)).sum::<f64>();
        if sum_sizes(&other) > sum_sizes(&selected) {
            selected = other;
        }
    }
    if let Some(max_count) = max_count.filter(|&max_count| selected.len() > max_count) {
        sort_by_descending_size(instructions, &mut selected);
        selected = Solver::new(&graph, &balances, SEARCH_EFFORT).select_limited(&selected, max_count);
    }
    selected.sort_unstable();
    selected.into_iter().map(|index| index as usize).collect()
}

/// By position, its account and its asset, or `None` if it has no debits.
pub type Payers<'a, Account, Asset> = Vec<Option<(&'a Account, &'a Asset)>>;

fn index_positions<Account: Hash + Eq, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
) -> (Vec<[PositionLeg; 2]>, Payers<'_, Account, Asset>) {
    assert!(instructions.len() < 1 << 30, "{} instructions have too many legs for u32 indexes", instructions.len());
    let (mut positions, mut payers) = (HashMap::default(), Vec::new());
    let mut legs = vec![[PositionLeg::default(); 2]; instructions.len()];
    for (instruction, position_legs) in instructions.iter().zip(&mut legs) {
        for (leg, position_leg) in instruction.iter_legs().zip(position_legs).filter(|(leg, _)| leg.payer != leg.payee)
        {
            let [payer, payee] = [&leg.payer, &leg.payee].map(|account| {
                let next_position = positions.len() as u32;
                *positions.entry((account, &leg.asset)).or_insert(next_position)
            });
            payers.resize(positions.len(), None);
            payers[payer as usize] = Some((&leg.payer, &leg.asset));
            *position_leg = PositionLeg { payer, payee, amount: leg.amount };
        }
    }
    (legs, payers)
}

fn list_balances<Account, Asset>(
    payers: &Payers<Account, Asset>,
    mut get_balance: impl FnMut(&Account, &Asset) -> u64,
) -> Vec<u64> {
    payers.iter().map(|payer| payer.map_or(0, |(account, asset)| get_balance(account, asset))).collect()
}

/// Instructions that are indexed for searches, with any balances.
pub struct Graph {
    legs: Vec<[PositionLeg; 2]>,
    index: LegIndex,
}

impl Graph {
    pub fn new<Account: Hash + Eq, Asset: Hash + Eq>(
        instructions: &[Instruction<Account, Asset>],
    ) -> (Self, Payers<'_, Account, Asset>) {
        let (legs, payers) = index_positions(instructions);
        (Self::from_legs(legs, payers.len()), payers)
    }

    fn from_legs(legs: Vec<[PositionLeg; 2]>, position_count: usize) -> Self {
        Self { index: LegIndex::new(&legs, position_count), legs }
    }

    fn iter_payers(&self, index: u32) -> impl Iterator<Item = usize> + use<> {
        self.legs[index as usize].into_iter().filter(|leg| leg.amount > 0).map(|leg| leg.payer as usize)
    }

    /// Returns what can settle with `selected`, which is feasible with `balances`, if back-to-back trades move only in pairs.
    fn select_pairs(&self, selected: &[u32], balances: &[u64]) -> Vec<u32> {
        let mut is_used = vec![false; self.legs.len()];
        let mut remainders = Vec::from_iter(balances.iter().map(|&balance| i128::from(balance)));
        for &index in selected {
            is_used[index as usize] = true;
            for leg in self.legs[index as usize].iter().filter(|leg| leg.amount > 0) {
                remainders[leg.payer as usize] -= i128::from(leg.amount);
                remainders[leg.payee as usize] += i128::from(leg.amount);
            }
        }
        let remainders = Vec::from_iter(remainders.into_iter().map(|amount| amount.try_into().unwrap_or(u64::MAX)));
        let (pairs, mut legs) = find_offsetting_pairs(&self.legs, &mut is_used);
        if pairs.is_empty() {
            return Vec::new();
        }
        let others = Vec::from_iter((0..).zip(is_used).filter(|entry| !entry.1).map(|entry| [entry.0]));
        legs.extend(others.iter().map(|&[index]| self.legs[index as usize]));
        let groups = Vec::from_iter(pairs.iter().map(|pair| &pair[..]).chain(others.iter().map(|other| &other[..])));
        let graph = Self::from_legs(legs, balances.len());
        let indexes = Solver::new(&graph, &remainders, SEARCH_EFFORT).select_all((0..).take(groups.len()).collect());
        indexes.into_iter().flat_map(|index| groups[index as usize]).copied().collect()
    }

    /// Quickly returns a feasible subset of at most `max_count` of `candidates`, which are indexes of instructions. `balances` has
    /// one amount for each position.
    ///
    /// It examines prefixes of doubling length until one yields half of [`PART_LENGTH`]. The rest of a feasible set stays feasible, so
    /// repeated calls return all of it, in parts that are long only if they must settle together.
    pub fn find_part(&self, mut candidates: impl Iterator<Item = u32>, balances: &[u64], max_count: usize) -> Vec<u32> {
        let (mut prefix, mut length) = (Vec::new(), PART_LENGTH);
        loop {
            prefix.extend(candidates.by_ref().take(length - prefix.len()));
            let part = Solver::new(self, balances, REPAIR_EFFORT).select_limited(&prefix, max_count);
            if prefix.len() < length || part.len() >= max_count.min(PART_LENGTH / 2) {
                return part;
            }
            length *= 2;
        }
    }
}

/// Returns each first leg's amount relative to the mean of its asset in `indexes`, which stands in for an exchange rate.
/// An issuer therefore gains no priority from a currency with large amounts.
fn create_size_function<'a, Account, Asset: Hash + Eq>(
    instructions: &'a [Instruction<Account, Asset>],
    indexes: &[u32],
) -> impl Fn(u32) -> f64 + use<'a, Account, Asset> {
    let mut totals: HashMap<&Asset, (f64, f64)> = HashMap::default();
    for leg in indexes.iter().flat_map(|&index| instructions[index as usize].iter_legs()) {
        let (total_amount, leg_count) = totals.entry(&leg.asset).or_default();
        *total_amount += leg.amount as f64;
        *leg_count += 1.0;
    }
    move |index| {
        let leg = &instructions[index as usize].first_leg;
        let (total_amount, leg_count) = totals[&leg.asset];
        leg.amount as f64 * leg_count / total_amount.max(1.0)
    }
}

fn sort_by_descending_size<Account, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
    indexes: &mut [u32],
) {
    let compute_size = create_size_function(instructions, indexes);
    // The bits of non-negative floats have the order of their values.
    indexes.sort_by_cached_key(|&index| (Reverse(compute_size(index).to_bits()), index));
}

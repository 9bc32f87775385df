//! Finds a set of queued instructions that can settle together without a negative balance.
//!
//! Finding the set of the greatest value is NP-hard, so this is a heuristic. It is local policy: the ledger verifies
//! every set. `journal/settlement-solver.md` compares it with other algorithms and with an upper bound.

mod price;
mod solver;

use std::cmp::Reverse;
use std::hash::Hash;

use foldhash::HashMap;

use crate::solver::{PositionLeg, Solver};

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
/// `get_balance` returns an available balance, and is called once for each pair of an account and an asset. The result
/// depends only on the arguments, and needs no exchange rates. If no `max_count` is reached:
///
/// - The result contains every feasible subset whose payers have no other debit in the same assets. In particular, it
///   is all of `instructions` if they are feasible together.
/// - The result is empty only if no instruction is feasible alone.
///
/// Known limit: an account without any funds settles its trades only if their prices differ. At identical prices, each
/// of its positions would have to net to exactly 0, which is a subset-sum problem.
///
/// With `max_count`, larger instructions have priority. Apply the result, and call again with the rest.
pub fn find_settlement_set<Account: Hash + Eq, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
    mut get_balance: impl FnMut(&Account, &Asset) -> u64,
    max_count: Option<usize>,
) -> Vec<usize> {
    let mut positions = HashMap::default();
    let mut balances = Vec::new();
    let mut get_position = |account, asset| {
        *positions.entry((account, asset)).or_insert_with(|| {
            balances.push(get_balance(account, asset));
            u32::try_from(balances.len() - 1).expect("the position count fits in u32")
        })
    };
    let mut legs = vec![[PositionLeg::default(); 2]; instructions.len()];
    for (instruction, position_legs) in instructions.iter().zip(&mut legs) {
        for (Leg { payer, payee, asset, amount }, position_leg) in instruction.iter_legs().zip(position_legs) {
            if payer != payee {
                let (payer, payee) = (get_position(payer, asset), get_position(payee, asset));
                *position_leg = PositionLeg { payer, payee, amount: *amount };
            }
        }
    }

    let instruction_count = u32::try_from(instructions.len()).expect("the instruction count fits in u32");
    let mut selected = Solver::new(&legs, &balances).select_all((0..instruction_count).collect());
    if let Some(max_count) = max_count.filter(|&max_count| selected.len() > max_count) {
        sort_by_descending_size(instructions, &mut selected);
        selected = Solver::new(&legs, &balances).select_limited(&selected, max_count);
    }
    selected.sort_unstable();
    selected.into_iter().map(|index| index as usize).collect()
}

/// Sorts `indexes` by the first leg's amount relative to the mean of its asset, which stands in for an exchange rate.
/// An issuer therefore gains no priority from a currency with large amounts.
fn sort_by_descending_size<Account, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
    indexes: &mut [u32],
) {
    let mut totals: HashMap<&Asset, (f64, f64)> = HashMap::default();
    for leg in indexes.iter().flat_map(|&index| instructions[index as usize].iter_legs()) {
        let (total_amount, leg_count) = totals.entry(&leg.asset).or_default();
        *total_amount += leg.amount as f64;
        *leg_count += 1.0;
    }
    indexes.sort_by_cached_key(|&index| {
        let leg = &instructions[index as usize].first_leg;
        let (total_amount, leg_count) = totals[&leg.asset];
        // The bits of non-negative floats have the order of their values.
        (Reverse((leg.amount as f64 * leg_count / total_amount.max(1.0)).to_bits()), index)
    });
}

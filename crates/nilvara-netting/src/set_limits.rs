//! Orders a feasible set and cuts it to limits, so that no payer's instructions split or displace those of others.
//!
//! A *component* has the instructions that fund each other in a cycle, so only its members may have to settle together. A stranger
//! can add a credit to a position but no debit, so it cannot join a component.

use std::hash::Hash;

use foldhash::{HashMap, HashSet};
use petgraph::{algo::kosaraju_scc, graph::DiGraph};

use crate::{
    Graph, Instruction, SEARCH_EFFORT, index_positions, list_balances,
    solver::{PositionLeg, Solver},
    sort_by_descending_size,
};

#[derive(Clone, Copy)]
pub struct SetLimits {
    pub max_count: usize,
    /// The limit on the positions with a debit.
    pub max_payer_count: usize,
}

/// Returns the indexes of a feasible subset of the feasible `instructions`, which is all of them if they are within `limits`.
///
/// Components are contiguous, with their largest instructions first. Short ones come first, and payers take turns.
pub fn arrange_set<Account: Hash + Eq, Asset: Hash + Eq>(
    instructions: &[Instruction<Account, Asset>],
    get_balance: impl FnMut(&Account, &Asset) -> u64,
    limits: SetLimits,
) -> Vec<u32> {
    let (legs, payers) = index_positions(instructions);
    let mut indexes = Vec::from_iter((0..).take(instructions.len()));
    sort_by_descending_size(instructions, &mut indexes);
    let components = list_components(&legs, payers.len(), &indexes);
    let ordered = components.concat();
    if ordered.len() <= limits.max_count && payers.iter().flatten().count() <= limits.max_payer_count {
        return ordered;
    }
    let (graph, mut is_selected) = (Graph::from_legs(legs, payers.len()), vec![false; ordered.len()]);
    for index in select_within_limits(&graph, &list_balances(&payers, get_balance), components, limits) {
        is_selected[index as usize] = true;
    }
    ordered.into_iter().filter(|&index| is_selected[index as usize]).collect()
}

fn iter_legs(legs: &[[PositionLeg; 2]], index: u32) -> impl Iterator<Item = &PositionLeg> {
    legs[index as usize].iter().filter(|leg| leg.amount > 0)
}

/// Partitions `indexes`, and keeps their order within each component.
fn list_components(legs: &[[PositionLeg; 2]], position_count: usize, indexes: &[u32]) -> Vec<Vec<u32>> {
    // Each credit of a trade depends on both of its debits.
    let list_edges = |index| {
        iter_legs(legs, index).flat_map(move |debit| iter_legs(legs, index).map(|credit| (debit.payer, credit.payee)))
    };
    let edges = HashSet::from_iter(indexes.iter().flat_map(|&index| list_edges(index)));
    let mut cycle_ids = vec![0; position_count];
    for (id, positions) in kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)).into_iter().enumerate() {
        positions.into_iter().for_each(|position| cycle_ids[position.index()] = id);
    }
    let (mut components, mut component_indexes) = (Vec::<Vec<u32>>::new(), HashMap::default());
    for &index in indexes {
        let mut edge_ids = list_edges(index).map(|edge| [edge.0, edge.1].map(|position| cycle_ids[position as usize]));
        let cycle_id = edge_ids.find(|ids| ids[0] == ids[1]).map(|ids| ids[0]);
        let component_index =
            cycle_id.map_or(components.len(), |id| *component_indexes.entry(id).or_insert(components.len()));
        components.resize(components.len().max(component_index + 1), Vec::new());
        components[component_index].push(index);
    }
    let mut payer_totals = HashMap::<u32, usize>::default();
    let mut ranked = Vec::from_iter(components.into_iter().map(|component| {
        let total = payer_totals.entry(legs[component[0] as usize][0].payer).or_default();
        *total += component.len();
        (*total, component)
    }));
    ranked.sort_by_key(|entry| entry.0);
    ranked.into_iter().map(|entry| entry.1).collect()
}

/// Each round solves the `components` that fit whole into the rest of `limits`. Only its first may be divided. What then fails uses
/// none of the limits, and the rounds end once half of one is used.
fn select_within_limits(graph: &Graph, balances: &[u64], mut components: Vec<Vec<u32>>, limits: SetLimits) -> Vec<u32> {
    let (mut solver, mut selected) = (Solver::new(graph, balances, SEARCH_EFFORT), Vec::new());
    let list_payers = |index| graph.iter_payers(index);
    loop {
        let mut payers = HashSet::from_iter(selected.iter().flat_map(|&index| list_payers(index)));
        if components.is_empty() || 2 * selected.len() > limits.max_count || 2 * payers.len() > limits.max_payer_count {
            return selected;
        }
        let (mut chunk, max_length) = (Vec::new(), limits.max_count - selected.len());
        components.retain_mut(|component| {
            let (first_length, mut new_payers) = (chunk.len(), Vec::new());
            let mut add_instruction = |index| {
                let new_count = list_payers(index).filter(|payer| !payers.contains(payer)).count();
                let has_space = chunk.len() < max_length && payers.len() + new_count <= limits.max_payer_count;
                if has_space {
                    new_payers.extend(list_payers(index).filter(|&payer| payers.insert(payer)));
                    chunk.push(index);
                }
                has_space
            };
            if first_length == 0 {
                component.retain(|&index| !add_instruction(index));
                return !component.is_empty();
            }
            let is_added = component.iter().all(|&index| add_instruction(index));
            if !is_added {
                chunk.truncate(first_length);
                new_payers.iter().for_each(|payer| _ = payers.remove(payer));
            }
            !is_added
        });
        if chunk.is_empty() {
            return selected;
        }
        solver.add_feasible_subset(&mut chunk, &mut selected);
    }
}

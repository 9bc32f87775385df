//! Finds groups of trades that net to at least 0 in two positions of one account.
//!
//! An account without funds whose prices are identical can settle nothing else. Each group is a subset-sum problem, which has many
//! solutions if the account has many trades in both directions.

use std::collections::BTreeMap;

use crate::{
    Graph, SEARCH_EFFORT,
    solver::{PositionLeg, Solver},
};

/// How many subsets of one group are completed by a pair of removals.
const MAX_ATTEMPT_COUNT: usize = 64;
/// A position without funds is *starved* if a search has lost this many more of its debits than it has selected.
const MIN_LOST_COUNT: i32 = 16;
/// These bound the time. With more starved positions, most pay-ins are still missing.
const MAX_STARVED_COUNT: usize = 64;
const MAX_INSTRUCTION_COUNT: usize = 1 << 18;
const MAX_ROUND_COUNT: usize = 16;

/// What the account pays and receives in a trade, and that trade's index.
type Entry = (u64, u64, u32);

/// Returns another feasible set than `selected`, in which its starved positions settle only groups.
pub(crate) fn select_with_groups(graph: &Graph, selected: &[u32], balances: &[u64]) -> Option<Vec<u32>> {
    (selected.len() < graph.legs.len() && graph.legs.len() <= MAX_INSTRUCTION_COUNT).then_some(())?;
    let (indexes, mut lost_counts) = (0..graph.legs.len() as u32, vec![0; balances.len()]);
    indexes.clone().flat_map(|index| graph.iter_payers(index)).for_each(|payer| lost_counts[payer] += 1);
    selected.iter().flat_map(|&index| graph.iter_payers(index)).for_each(|payer| lost_counts[payer] -= 2);
    let is_starved = Vec::from_iter(
        lost_counts.iter().zip(balances).map(|(&count, &balance)| count >= MIN_LOST_COUNT && balance == 0),
    );
    (2..=MAX_STARVED_COUNT).contains(&is_starved.iter().filter(|&&is_starved| is_starved).count()).then_some(())?;
    let others =
        Vec::from_iter(indexes.clone().filter(|&index| graph.iter_payers(index).all(|payer| !is_starved[payer])));
    let mut legs = graph.legs.clone();
    for _ in 0..MAX_ROUND_COUNT.min(3 * MAX_INSTRUCTION_COUNT / legs.len()) {
        let grouped = Some(find_exact_groups(&legs, &is_starved)).filter(|grouped| !grouped.is_empty())?;
        let (selected, is_negative) = Solver::new(graph, balances, SEARCH_EFFORT).select_with(grouped, others.clone());
        if !is_negative.contains(&true) {
            return Some(selected);
        }
        // The next groups leave out the counterparties that cannot fund theirs.
        let unfunded = indexes.clone().filter(|&index| graph.iter_payers(index).any(|payer| is_negative[payer]));
        unfunded.for_each(|index| legs[index as usize] = Default::default());
    }
    None
}

/// Returns indexes of `legs` that leave no position with `is_starved` negative. Each is a trade in which only one party has such
/// positions.
fn find_exact_groups(legs: &[[PositionLeg; 2]], is_starved: &[bool]) -> Vec<u32> {
    let mut groups = BTreeMap::<_, [Vec<Entry>; 2]>::new();
    for (legs, index) in legs.iter().zip(0..).filter(|(legs, _)| legs.iter().all(|leg| leg.amount > 0)) {
        for (debit, credit) in [(legs[0], legs[1]), (legs[1], legs[0])] {
            if [debit.payer, credit.payee, credit.payer].map(|position| is_starved[position as usize])
                == [true, true, false]
            {
                let lists = groups.entry((debit.payer.min(credit.payee), debit.payer.max(credit.payee))).or_default();
                lists[usize::from(debit.payer > credit.payee)].push((debit.amount, credit.amount, index));
            }
        }
    }
    groups.into_values().filter_map(balance_group).flatten().flatten().map(|entry| entry.2).collect()
}

/// `lists` has the trades that debit each of the two positions. Removes some, until neither position is negative.
fn balance_group(mut lists: [Vec<Entry>; 2]) -> Option<[Vec<Entry>; 2]> {
    lists.iter_mut().for_each(|list| list.sort_unstable());
    remove_losses(&mut lists);
    for _ in 0..MAX_ATTEMPT_COUNT {
        if compute_net_amounts(&lists)[0] >= 0 {
            lists.swap(0, 1);
        }
        let mut net_amounts = compute_net_amounts(&lists);
        lists[0].reverse();
        lists[0].retain(|&(paid, received, _)| {
            let is_removed = i128::from(paid) <= -net_amounts[0];
            if is_removed {
                net_amounts = [net_amounts[0] + i128::from(paid), net_amounts[1] - i128::from(received)];
            }
            !is_removed
        });
        lists[0].reverse();
        if net_amounts.iter().all(|&amount| amount >= 0) {
            return Some(lists);
        }
        if let Some(indexes) = find_removals(&lists, net_amounts) {
            lists.iter_mut().zip(indexes).for_each(|(list, index)| _ = list.remove(index));
            return Some(lists);
        }
        // The loss of the smallest trade changes the remainder.
        lists[0].first()?;
        lists[0].remove(0);
    }
    None
}

fn compute_net_amounts(lists: &[Vec<Entry>; 2]) -> [i128; 2] {
    [0, 1].map(|side| {
        let received: i128 = lists[1 - side].iter().map(|entry| i128::from(entry.1)).sum();
        received - lists[side].iter().map(|entry| i128::from(entry.0)).sum::<i128>()
    })
}

/// Rounding makes the prices differ slightly. Removes the smallest trades with a loss at the mean price, until the rest has a gain.
fn remove_losses(lists: &mut [Vec<Entry>; 2]) {
    let sum_amounts = |side: usize| {
        lists[side]
            .iter()
            .map(|entry| entry.0 as f64)
            .chain(lists[1 - side].iter().map(|entry| entry.1 as f64))
            .sum::<f64>()
    };
    let prices = [1.0, sum_amounts(0) / sum_amounts(1)];
    let compute_gain = |side: usize, entry: &Entry| entry.1 as f64 * prices[1 - side] - entry.0 as f64 * prices[side];
    let mut gain: f64 = (0..2).flat_map(|side| lists[side].iter().map(move |entry| compute_gain(side, entry))).sum();
    // A gain of a few units of the dearer asset leaves a range of solutions.
    let min_gain = 4.0 * prices[1].max(1.0);
    for (side, list) in lists.iter_mut().enumerate() {
        list.retain(|entry| {
            let is_removed = gain < min_gain && compute_gain(side, entry) < 0.0;
            gain -= if is_removed { compute_gain(side, entry) } else { 0.0 };
            !is_removed
        });
    }
}

/// Returns the indexes of the smallest pair of trades, one of each list, without which neither of `net_amounts` is negative.
fn find_removals(lists: &[Vec<Entry>; 2], net_amounts: [i128; 2]) -> Option<[usize; 2]> {
    lists[0].iter().enumerate().find_map(|(first_index, &(paid, received, _))| {
        let (surplus, deficit) = (net_amounts[0] + i128::from(paid), i128::from(received) - net_amounts[1]);
        let second_index = lists[1].partition_point(|entry| i128::from(entry.0) < deficit);
        (i128::from(lists[1].get(second_index)?.1) <= surplus).then_some([first_index, second_index])
    })
}

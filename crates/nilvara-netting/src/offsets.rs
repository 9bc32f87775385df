//! Finds back-to-back trades: two trades whose legs cancel exactly for one account.
//!
//! Such a pair acts like one trade between the other two parties. The search needs that for an account without funds whose prices are
//! identical, because it cannot otherwise bring all of its positions to exactly 0.

use foldhash::HashMap;

use crate::solver::PositionLeg;

/// Returns disjoint pairs of indexes of `legs`, and the legs of each pair as one trade. Skips and sets those in `is_used`.
pub(crate) fn find_offsetting_pairs(
    legs: &[[PositionLeg; 2]],
    is_used: &mut [bool],
) -> (Vec<[u32; 2]>, Vec<[PositionLeg; 2]>) {
    // By what a party pays and receives, the trades that wait for their reverse, each with that party's side.
    let mut unpaired = HashMap::<_, Vec<(u32, usize)>>::default();
    let (mut pairs, mut pair_legs) = (Vec::new(), Vec::new());
    let get_legs = |index: u32, side: usize| (legs[index as usize][side], legs[index as usize][1 - side]);
    for index in 0..legs.len() as u32 {
        if is_used[index as usize] || legs[index as usize].iter().any(|leg| leg.amount == 0) {
            continue;
        }
        for side in 0..2 {
            let (debit, credit) = get_legs(index, side);
            let (paid, received) = ((debit.payer, debit.amount), (credit.payee, credit.amount));
            let is_available = |entry: &(u32, usize)| entry.0 != index && !is_used[entry.0 as usize];
            let reverse = unpaired
                .get_mut(&(received, paid))
                .and_then(|list| std::iter::from_fn(|| list.pop()).find(is_available));
            let Some((other_index, other_side)) = reverse else {
                unpaired.entry((paid, received)).or_default().push((index, side));
                continue;
            };
            let (other_debit, other_credit) = get_legs(other_index, other_side);
            pair_legs.push([
                PositionLeg { payer: other_credit.payer, ..debit },
                PositionLeg { payer: credit.payer, ..other_debit },
            ]);
            pairs.push([other_index, index]);
            (is_used[index as usize], is_used[other_index as usize]) = (true, true);
            break;
        }
    }
    (pairs, pair_legs)
}

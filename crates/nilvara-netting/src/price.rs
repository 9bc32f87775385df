//! Compares the price of each trade with its payer's other trades in the same two assets.
//!
//! An account without funds can settle trades only if they gain it something in total, so that every position can end
//! at or above 0. The search must therefore remove its worst prices first, or it ends up removing all of its trades.

use foldhash::HashMap;

use crate::solver::PositionLeg;

/// The logarithm of the factor for a price that is one standard deviation better than the mean.
const PRICE_WEIGHT: f64 = 0.6;

/// Returns for each leg of `instructions` a factor for the cost of its removal, which is above 1 if its payer's price is
/// better than the mean. Only that payer's trades enter the mean, so no other account can distort it. A payment has 1.
pub(crate) fn compute_price_factors(instructions: &[[PositionLeg; 2]]) -> Vec<[f32; 2]> {
    let get_log_price = |legs: &[PositionLeg; 2], side: usize| {
        let (debit, credit) = (legs[side], legs[1 - side]);
        let is_trade = debit.amount > 0 && credit.amount > 0;
        is_trade.then(|| ((debit.payer, credit.payee), (credit.amount as f64 / debit.amount as f64).ln()))
    };
    let mut moments: HashMap<(u32, u32), [f64; 3]> = HashMap::default();
    for (pair, price) in instructions.iter().flat_map(|legs| [0, 1].map(|side| get_log_price(legs, side))).flatten() {
        let [count, sum, square_sum] = moments.entry(pair).or_default();
        *count += 1.0;
        *sum += price;
        *square_sum += price * price;
    }
    let compute_factor = |(pair, price): ((u32, u32), f64)| {
        let [count, sum, square_sum] = moments[&pair];
        let mean = sum / count;
        let deviation = (square_sum / count - mean * mean).max(1e-14).sqrt();
        (PRICE_WEIGHT * ((price - mean) / deviation).clamp(-2.0, 2.0)).exp() as f32
    };
    instructions.iter().map(|legs| [0, 1].map(|side| get_log_price(legs, side).map_or(1.0, compute_factor))).collect()
}

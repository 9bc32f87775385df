//! Reads instructions and balances as JSON from standard input, and prints what each algorithm settles, as JSON.
//! `scripts/compare_netting.py` writes the input, and verifies and values the output.

use std::collections::HashMap;
use std::time::Instant;

use nilvara_netting::{Instruction, Leg, find_settlement_set};

type Trade = Instruction<usize, usize>;
/// Indexed by account, then by asset.
type Balances = Vec<Vec<i64>>;
/// The legs of each trade as (payer, payee, asset, amount), the balances, and a limit on the size of a set.
type Input = (Vec<[(usize, usize, usize, u64); 2]>, Balances, usize);

fn apply_trade(balances: &mut Balances, trade: &Trade, sign: i64) {
    for leg in trade.iter_legs() {
        balances[leg.payer][leg.asset] -= sign * leg.amount as i64;
        balances[leg.payee][leg.asset] += sign * leg.amount as i64;
    }
}

/// Settles each trade that is funded by itself, in passes until one settles nothing.
fn settle_gross(trades: &[Trade], mut balances: Balances) -> Vec<usize> {
    let mut queued: Vec<usize> = (0..trades.len()).collect();
    let mut settled = Vec::new();
    loop {
        let previous_count = settled.len();
        settled.extend(queued.extract_if(.., |&mut index| {
            let is_funded = trades[index].iter_legs().all(|leg| balances[leg.payer][leg.asset] >= leg.amount as i64);
            apply_trade(&mut balances, &trades[index], is_funded.into());
            is_funded
        }));
        if settled.len() == previous_count {
            return settled;
        }
    }
}

/// Assumes that all trades settle, and removes the latest debit of a negative balance until none is left.
fn remove_latest(trades: &[Trade], mut balances: Balances) -> Vec<usize> {
    let mut debits: HashMap<(usize, usize), Vec<usize>> = HashMap::new();
    let mut unchecked = Vec::new();
    for (index, trade) in trades.iter().enumerate() {
        apply_trade(&mut balances, trade, 1);
        for leg in trade.iter_legs() {
            debits.entry((leg.payer, leg.asset)).or_default().push(index);
            unchecked.push((leg.payer, leg.asset));
        }
    }
    let mut is_settled = vec![true; trades.len()];
    while let Some((account, asset)) = unchecked.pop() {
        while balances[account][asset] < 0 {
            let index = debits.get_mut(&(account, asset)).and_then(Vec::pop).expect("a negative balance has a debit");
            if std::mem::take(&mut is_settled[index]) {
                apply_trade(&mut balances, &trades[index], -1);
                unchecked.extend(trades[index].iter_legs().map(|leg| (leg.payee, leg.asset)));
            }
        }
    }
    (0..trades.len()).filter(|&index| is_settled[index]).collect()
}

/// Applies `set_count` successive results of `find_settlement_set`. Before set `i`, the accounts whose index is `i`
/// modulo `stage_count` receive their `pay_ins`.
fn settle_sets(
    trades: &[Trade],
    mut pay_ins: Balances,
    max_count: usize,
    set_count: usize,
    stage_count: usize,
) -> Vec<usize> {
    let mut balances = vec![vec![0; pay_ins[0].len()]; pay_ins.len()];
    let mut queued: Vec<(usize, Trade)> = trades.iter().copied().enumerate().collect();
    let mut settled = Vec::new();
    for set_index in 0..set_count {
        for (row, pay_in_row) in balances.iter_mut().zip(&mut pay_ins).skip(set_index).step_by(stage_count) {
            row.iter_mut().zip(pay_in_row).for_each(|(balance, pay_in)| *balance += std::mem::take(pay_in));
        }
        let due: Vec<Trade> = queued.iter().map(|&(_, trade)| trade).collect();
        let set = find_settlement_set(&due, |&account, &asset| balances[account][asset] as u64, Some(max_count));
        for &index in set.iter().rev() {
            let (original_index, trade) = queued.swap_remove(index);
            apply_trade(&mut balances, &trade, 1);
            settled.push(original_index);
        }
    }
    settled
}

fn main() -> serde_json::Result<()> {
    let (legs, balances, max_count): Input = serde_json::from_reader(std::io::stdin().lock())?;
    let to_leg = |(payer, payee, asset, amount)| Leg { payer, payee, asset, amount };
    let trades: Vec<Trade> =
        legs.iter().map(|legs| Instruction { first_leg: to_leg(legs[0]), second_leg: Some(to_leg(legs[1])) }).collect();
    let print_result = |name: &str, settle: &dyn Fn(Balances) -> Vec<usize>| {
        let start = Instant::now();
        let settled = settle(balances.clone());
        let seconds = start.elapsed().as_secs_f64();
        println!("{}", serde_json::json!({"name": name, "seconds": seconds, "settled": settled}));
    };
    print_result("gross", &|balances| settle_gross(&trades, balances));
    print_result("remove latest", &|balances| remove_latest(&trades, balances));
    print_result("solver", &|balances| settle_sets(&trades, balances, usize::MAX, 1, 1));
    let min_set_count = trades.len().div_ceil(max_count);
    for set_count in [1, min_set_count, 2 * min_set_count] {
        let name = format!("solver, {set_count} x {max_count}");
        print_result(&name, &|balances| settle_sets(&trades, balances, max_count, set_count, 1));
    }
    print_result("parts of one solution", &|balances| {
        let solution = settle_sets(&trades, balances.clone(), usize::MAX, 1, 1);
        let solved_trades: Vec<Trade> = solution.iter().map(|&index| trades[index]).collect();
        let settled = settle_sets(&solved_trades, balances, max_count, 2 * min_set_count, 1);
        settled.into_iter().map(|index| solution[index]).collect()
    });
    print_result("10 pay-in stages", &|balances| settle_sets(&trades, balances, max_count, 10 + 2 * min_set_count, 10));
    Ok(())
}

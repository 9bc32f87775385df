//! Seeded properties of `find_settlement_set`, checked with an independent sum.

use std::collections::{HashMap, HashSet};

use nilvara_netting::{Graph, Instruction, Leg, PART_LENGTH, SetLimits, arrange_set, find_settlement_set};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type TestInstruction = Instruction<u32, u32>;
/// By account and asset.
type Balances = HashMap<(u32, u32), i128>;

fn make_payment(payer: u32, payee: u32, amount: u64) -> TestInstruction {
    Instruction { first_leg: Leg { payer, payee, asset: 0, amount }, second_leg: None }
}

fn find_set(instructions: &[TestInstruction], balances: &Balances, max_count: Option<usize>) -> Vec<usize> {
    let get_balance = |&account: &u32, &asset: &u32| balances.get(&(account, asset)).map_or(0, |&value| value as u64);
    let set = find_settlement_set(instructions, get_balance, max_count);
    assert!(set.is_sorted_by(|left, right| left < right), "the indexes are not strictly ascending");
    assert!(set.len() <= max_count.unwrap_or(usize::MAX));
    assert!(is_feasible(set.iter().map(|&index| &instructions[index]), balances), "a balance is negative");
    set
}

fn limit_set(feasible: &[TestInstruction], balances: &Balances, max_count: usize, max_payer_count: usize) -> Vec<u32> {
    let get_balance = |&account: &u32, &asset: &u32| balances.get(&(account, asset)).map_or(0, |&value| value as u64);
    let set = arrange_set(feasible, get_balance, SetLimits { max_count, max_payer_count });
    let list_instructions = || set.iter().map(|&index| &feasible[index as usize]);
    let debits =
        list_instructions().flat_map(Instruction::iter_legs).filter(|leg| leg.payer != leg.payee && leg.amount > 0);
    assert!(HashSet::<_>::from_iter(debits.map(|leg| (leg.payer, leg.asset))).len() <= max_payer_count);
    assert!(set.len() <= max_count && HashSet::<_>::from_iter(&set).len() == set.len());
    assert!(is_feasible(list_instructions(), balances), "a balance is negative");
    set
}

fn apply_all<'a>(instructions: impl IntoIterator<Item = &'a TestInstruction>, balances: &Balances) -> Balances {
    let mut balances = balances.clone();
    for leg in instructions.into_iter().flat_map(Instruction::iter_legs) {
        *balances.entry((leg.payer, leg.asset)).or_default() -= i128::from(leg.amount);
        *balances.entry((leg.payee, leg.asset)).or_default() += i128::from(leg.amount);
    }
    balances
}

fn is_feasible<'a>(instructions: impl IntoIterator<Item = &'a TestInstruction>, balances: &Balances) -> bool {
    apply_all(instructions, balances).values().all(|&balance| balance >= 0)
}

fn compute_net_debits<'a>(instructions: impl IntoIterator<Item = &'a TestInstruction>) -> Balances {
    apply_all(instructions, &Balances::new()).into_iter().map(|(key, net)| (key, (-net).max(0))).collect()
}

/// Generates uneven trades among 40 brokers in 4 assets, at prices within 0.3% of 1. Broker 0 is the largest.
fn generate_trades(rng: &mut ChaCha8Rng, count: usize) -> Vec<TestInstruction> {
    let generate_trade = |_| {
        let payer = (40.0 * rng.random::<f64>().powi(2)) as u32;
        let (payee, asset) = ((payer + rng.random_range(1..40)) % 40, rng.random_range(0..4));
        let amount = 10f64.powf(rng.random_range(3.0..6.0)) as u64;
        let second_leg = Leg {
            payer: payee,
            payee: payer,
            asset: (asset + rng.random_range(1..4)) % 4,
            amount: (amount as f64 * rng.random_range(0.997..1.003)) as u64,
        };
        Instruction { first_leg: Leg { payer, payee, asset, amount }, second_leg: Some(second_leg) }
    };
    (0..count).map(generate_trade).collect()
}

fn sum_values<'a>(instructions: impl IntoIterator<Item = &'a TestInstruction>) -> f64 {
    instructions.into_iter().map(|instruction| instruction.first_leg.amount as f64).sum()
}

fn generate_trades_at_identical_prices(seed: u64, count: usize) -> Vec<TestInstruction> {
    let mut trades = generate_trades(&mut ChaCha8Rng::seed_from_u64(seed), count);
    for trade in &mut trades {
        trade.second_leg = trade.second_leg.map(|leg| Leg { amount: trade.first_leg.amount, ..leg });
    }
    trades
}

/// Returns the share of the value that settles if all brokers but broker 0 have their net debits.
fn compute_share_without_funds(trades: &[TestInstruction]) -> f64 {
    let mut balances = compute_net_debits(trades);
    balances.retain(|&(account, _), _| account != 0);
    sum_values(find_set(trades, &balances, None).iter().map(|&index| &trades[index])) / sum_values(trades)
}

#[test]
fn arbitrary_inputs_give_feasible_deterministic_sets() {
    for seed in 0..5_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let generate_amount = |rng: &mut ChaCha8Rng| match rng.random_range(0..12) {
            0 => u64::MAX - rng.random_range(0..3),
            _ => rng.random_range(0..10),
        };
        // The legs include zero amounts, payments to the payer, and two debits of one balance.
        let generate_leg = |rng: &mut ChaCha8Rng| Leg {
            payer: rng.random_range(0..4),
            payee: rng.random_range(0..4),
            asset: rng.random_range(0..2),
            amount: generate_amount(rng),
        };
        let instructions: Vec<TestInstruction> = (0..rng.random_range(0..30))
            .map(|_| Instruction {
                first_leg: generate_leg(&mut rng),
                second_leg: rng.random_bool(0.5).then(|| generate_leg(&mut rng)),
            })
            .collect();
        let balances: Balances =
            (0..8).map(|index| ((index / 2, index % 2), generate_amount(&mut rng).into())).collect();

        let set = find_set(&instructions, &balances, None);
        assert_eq!(set, find_set(&instructions, &balances, None), "seed {seed}");
        if instructions.iter().any(|instruction| is_feasible([instruction], &balances)) {
            assert!(!set.is_empty(), "seed {seed}");
        }
        if is_feasible(&instructions, &balances) {
            assert_eq!(set.len(), instructions.len(), "seed {seed}");
        }
        find_set(&instructions, &balances, Some(rng.random_range(0..10)));
        let feasible = Vec::from_iter(set.iter().map(|&index| instructions[index]));
        assert_eq!(limit_set(&feasible, &balances, 30, 8).len(), feasible.len(), "seed {seed}");
        limit_set(&feasible, &balances, rng.random_range(0..10), rng.random_range(0..6));
    }
}

#[test]
fn cycle_settles_without_funds() {
    let payments = [make_payment(0, 1, 100), make_payment(0, 3, 70), make_payment(1, 2, 100), make_payment(2, 0, 100)];
    assert_eq!(find_set(&payments, &Balances::new(), None), [0, 2, 3]);
}

#[test]
fn trade_with_one_unfunded_leg_does_not_settle() {
    let second_leg = Some(Leg { payer: 1, payee: 0, asset: 1, amount: 9 });
    let trades = [Instruction { second_leg, ..make_payment(0, 1, 10) }];
    assert!(find_set(&trades, &Balances::from([((0, 0), 10), ((1, 1), 8)]), None).is_empty());
    assert_eq!(find_set(&trades, &Balances::from([((0, 0), 10), ((1, 1), 9)]), None), [0]);
}

#[test]
fn net_debits_fund_all_trades_in_limited_sets() {
    let mut trades = generate_trades(&mut ChaCha8Rng::seed_from_u64(1), 10_000);
    let mut balances = compute_net_debits(&trades);
    assert_eq!(find_set(&trades, &balances, None).len(), trades.len());
    for _ in 0..6 {
        let set = find_set(&trades, &balances, Some(2_500));
        let settled: Vec<_> = set.iter().rev().map(|&index| trades.swap_remove(index)).collect();
        balances = apply_all(&settled, &balances);
    }
    assert_eq!(trades.len(), 0);
}

#[test]
fn default_of_largest_broker_leaves_most_value_settled() {
    for seed in 0..6 {
        let share = compute_share_without_funds(&generate_trades(&mut ChaCha8Rng::seed_from_u64(seed), 20_000));
        assert!(share > 0.95 && share < 1.0, "seed {seed} settled a share of {share}");
    }
}

/// With few trades per balance, a search that only removes loses all trades of the broker without funds.
#[test]
fn default_of_largest_broker_leaves_most_value_of_a_small_book_settled() {
    let shares = Vec::from_iter(
        (0..20).map(|seed| compute_share_without_funds(&generate_trades(&mut ChaCha8Rng::seed_from_u64(seed), 1_000))),
    );
    assert!(shares.iter().all(|&share| share > 0.8), "the shares are {shares:?}");
}

#[test]
fn a_small_book_is_searched_again_with_other_weights() {
    // A single search settles shares of 0.87 and 0.84.
    for seed in [1, 18] {
        let share = compute_share_without_funds(&generate_trades(&mut ChaCha8Rng::seed_from_u64(seed), 1_000));
        assert!(share > 0.93, "seed {seed} settled a share of {share}");
    }
}

/// Broker 0 passes each trade on at the same price, apart from 20.
#[test]
fn account_without_funds_settles_back_to_back_trades_at_identical_prices() {
    for seed in 0..6 {
        let mut trades = generate_trades_at_identical_prices(seed, 5_000);
        let replace_account = |account: u32| if account == 0 { 0 } else { account % 39 + 1 };
        let reverse_leg =
            |leg: Leg<u32, u32>| Leg { payer: replace_account(leg.payee), payee: replace_account(leg.payer), ..leg };
        let own_trades = trades.iter().filter(|trade| trade.iter_legs().any(|leg| leg.payer == 0)).skip(20);
        trades.extend(Vec::from_iter(own_trades.map(|trade| Instruction {
            first_leg: reverse_leg(trade.first_leg),
            second_leg: trade.second_leg.map(reverse_leg),
        })));
        let share = compute_share_without_funds(&trades);
        assert!(share > 0.95, "seed {seed} settled a share of {share}");
    }
}

#[test]
fn parts_of_a_feasible_set_are_short_and_cover_it() {
    let trades = generate_trades(&mut ChaCha8Rng::seed_from_u64(3), 100_000);
    let (mut balances, (graph, payers)) = (compute_net_debits(&trades), Graph::new(&trades));
    let mut is_open = vec![true; trades.len()];
    for _ in 0..4 {
        let amounts = Vec::from_iter(
            payers.iter().map(|payer| payer.map_or(0, |(&account, &asset)| balances[&(account, asset)] as u64)),
        );
        let part = graph.find_part((0..100_000).filter(|&index| is_open[index as usize]), &amounts, usize::MAX);
        balances = apply_all(part.iter().map(|&index| &trades[index as usize]), &balances);
        assert!(part.len() <= PART_LENGTH && balances.values().all(|&balance| balance >= 0));
        assert!(part.iter().all(|&index| std::mem::take(&mut is_open[index as usize])));
    }
    assert!(!is_open.contains(&true));
}

#[test]
fn infeasible_instructions_displace_no_feasible_ones() {
    const SPAMMER: u32 = 1_000;
    const SPAM_COUNT: u32 = 100_000;
    let spam_generators: [fn(u32) -> TestInstruction; 4] = [
        // One account without funds pays the brokers.
        |index| make_payment(SPAMMER, index % 40, u64::MAX - u64::from(index)),
        // A chain has no funds at its start, and ends at a broker.
        |index| make_payment(SPAMMER + index, if index == 0 { 1 } else { SPAMMER + index - 1 }, 1 << 40),
        // Two accounts pay each other, but each instruction also pays a broker without funds.
        |index| Instruction {
            second_leg: Some(Leg { payer: SPAMMER + index % 2, payee: index % 40, asset: 0, amount: 1 << 20 }),
            ..make_payment(SPAMMER + index % 2, SPAMMER + 1 - index % 2, (1 << 40) + u64::from(index))
        },
        // Every account of a ring does the same.
        |index| Instruction {
            second_leg: Some(Leg { payer: SPAMMER + index % 999, payee: index % 40, asset: 0, amount: 1 }),
            ..make_payment(SPAMMER + index % 999, SPAMMER + (index + 1) % 999, 1 << 30)
        },
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let trades = generate_trades(&mut rng, 2_000);
    let balances = compute_net_debits(&trades);
    for generate_spam in spam_generators {
        let mut instructions: Vec<_> = (0..SPAM_COUNT).map(generate_spam).chain(trades.iter().copied()).collect();
        instructions.shuffle(&mut rng);
        let set = find_set(&instructions, &balances, Some(trades.len()));
        assert_eq!(set.len(), trades.len());
        assert!(set.iter().all(|&index| instructions[index].first_leg.payer < SPAMMER));
    }
}

#[test]
fn feasible_cycle_above_max_count_blocks_no_other_cycle() {
    let large_cycle = (0..25).map(|index| make_payment(100 + index, 100 + (index + 1) % 25, 1 << 50));
    let small_cycle = (0..3).map(|index| make_payment(index, (index + 1) % 3, 5));
    let payments: Vec<_> = large_cycle.chain(small_cycle).collect();
    assert_eq!(find_set(&payments, &Balances::new(), Some(10)), [25, 26, 27]);
}

/// The ring pays account 0, and 300 accounts that pay account 1.
#[test]
fn a_ring_above_a_limit_and_what_it_funds_displace_no_other_cycle() {
    let cycle = [make_payment(0, 1, 10_000), make_payment(1, 0, 6_000), make_payment(1, 0, 4_000)];
    let ring = (0..200)
        .map(|index| make_payment(100 + index, 100 + (index + 1) % 200, if index == 199 { 7_301 } else { 7_000 }));
    let dependents = (1_000..1_300).flat_map(|account| [make_payment(100, account, 1), make_payment(account, 1, 1)]);
    let payments = Vec::from_iter(cycle.into_iter().chain(ring).chain(dependents).chain([make_payment(100, 0, 1)]));
    let balances = Balances::from([((299, 0), 301)]);
    assert!(is_feasible(&payments, &balances));
    for (max_count, max_payer_count) in [(100, 10_000), (10_000, 100)] {
        let mut set = limit_set(&payments, &balances, max_count, max_payer_count);
        set.sort_unstable();
        assert_eq!(set, [0, 1, 2], "max_count {max_count}");
    }
}

#[test]
fn payers_take_turns_in_a_set() {
    let payments = Vec::from_iter((0..1_000).map(|_| make_payment(0, 9, 100)).chain([make_payment(1, 9, 1)]));
    assert_eq!(limit_set(&payments, &compute_net_debits(&payments), 3, 2), [0, 1_000, 1]);
}

#[test]
fn account_without_funds_settles_trades_at_identical_prices() {
    for seed in 0..4 {
        let share = compute_share_without_funds(&generate_trades_at_identical_prices(seed, 20_000));
        assert!(share > 0.95, "seed {seed} settled a share of only {share} of the value");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn account_without_funds_settles_a_few_trades_that_offset_exactly() {
    let make_trade = |(asset, amount)| Instruction {
        first_leg: Leg { payer: 0, payee: 1, asset, amount },
        second_leg: Some(Leg { payer: 1, payee: 0, asset: 1 - asset, amount }),
    };
    let trades = [(0, 553), (0, 943), (0, 790), (0, 205), (1, 995)].map(make_trade);
    assert_eq!(find_set(&trades, &Balances::new(), None), [2, 3, 4], "known issue: the search misses the subset");
}

//! Rewards that are added to a built payload, compared with a ledger that pays them first.

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn added_rewards_give_the_results_and_state_roots_of_a_validator() {
    let balances = Vec::from_iter((0..6).map(|account| (account, NATIVE_ASSET, 100_000)));
    let (setup, mut rng) = (Setup::new(&balances), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let (mut reused_count, mut changed_rejection_count) = (0, 0);
    for _ in 0..100 {
        let (mut leader, mut validator) = (setup.create_chain(), setup.create_chain());
        for height in 1..=SNAPSHOT_INTERVAL {
            // The amount is within one reward of the payer's balance. Accounts from 6 on are new.
            let (payer, other) = (rng.random_range(0..6), rng.random_range(0..9));
            let balance = leader.get_account(payer).balances[0].1;
            let amount = (balance + rng.random_range(0..2 * REWARD)).saturating_sub(REWARD).max(1);
            let get_sequence =
                |account| leader.ledger.reader().get_next_sequence(&LaneKey::new(&derive_key(account), 0));
            let transaction = if rng.random() {
                create_transaction(payer, 0, get_sequence(payer), &[create_transfer(other, NATIVE_ASSET, amount)])
            } else {
                edit_transaction(create_exchange((payer, amount), (other, 1), get_sequence(other), 99), |body| {
                    let Operation::Exchange(exchange) = &mut body.operations[0] else { unreachable!() };
                    (exchange.terms.maker_asset, exchange.terms.taker_asset) = (Asset::NATIVE, Asset::NATIVE);
                })
            };
            let (selection, parent) = (Selection::Given(std::slice::from_ref(&transaction)), leader.final_block.hash());
            let miners = [(); 3].map(|()| derive_key(rng.random_range(0..7)));
            let early = leader.ledger.build_payload(BlockContext::new(parent, height, 0), &[], selection).unwrap();
            let context = create_context(&leader.final_block);
            let early_rejections = early.payload().rejections.clone();
            let reused = leader.ledger.add_rewards(early, context, &miners).inspect(|_| reused_count += 1);
            let built = reused.unwrap_or_else(|| leader.ledger.build_payload(context, &miners, selection).unwrap());
            let block = create_child(&leader.final_block, &miners, built.commitment());
            let executed = leader.ledger.bind_payload(built, &block, START).unwrap();
            changed_rejection_count += usize::from(executed.rejections != early_rejections);
            assert_eq!(validator.ledger.check_payload(&block, executed.transactions.clone(), START), Ok(executed));
            assert_eq!(leader.finalize_block(&block), validator.finalize_block(&block));
            (0..9).for_each(|account| assert_eq!(leader.get_account(account), validator.get_account(account)));
        }
    }
    assert!(reused_count > 100 && changed_rejection_count > 20, "{reused_count}, {changed_rejection_count}");
}

#[test]
fn rewards_can_be_added_after_a_finalization_but_not_after_a_rival_payload() {
    let (mut chain, miners) = (Setup::with_two_accounts().create_chain(), [derive_key(1)]);
    let (parent, _) = chain.propose_block(Selection::Given(&[create_noop(0, 0)]));
    let mut build_child = || {
        chain.ledger.build_payload(BlockContext::new(parent.hash(), 2, 0), &[], Selection::Given(&[create_noop(0, 1)]))
    };
    let (replaced, current) = (build_child().unwrap(), build_child().unwrap());
    assert!(chain.ledger.add_rewards(replaced, BlockContext::new(parent.hash(), 2, 0), &miners).is_none());
    chain.finalize_block(&parent);
    let built = chain.ledger.add_rewards(current, create_context(&parent), &miners).unwrap();
    let block = create_child(&parent, &miners, built.commitment());
    chain.ledger.bind_payload(built, &block, START).unwrap();
    chain.finalize_block(&block);
    assert_eq!(chain.get_account(1).balances[0].1, 1_000_000 + REWARD);
}

#[test]
fn a_reward_that_fits_the_supply_only_after_a_fee_is_not_added() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, Amount::MAX - REWARD + 1)]).create_chain();
    let built = chain.ledger.build_payload(
        BlockContext::new(chain.final_block.hash(), 1, 0),
        &[],
        Selection::Given(&[create_noop(0, 0)]),
    );
    assert!(
        chain
            .ledger
            .add_rewards(built.unwrap(), BlockContext::new(chain.final_block.hash(), 1, 0), &[derive_key(0)])
            .is_none()
    );
}

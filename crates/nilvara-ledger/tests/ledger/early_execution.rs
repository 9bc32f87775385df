//! A validator that has executed an announced payload, compared with one that has not.

use std::sync::Arc;

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn an_early_execution_changes_no_verdict_and_no_state() {
    let balances = Vec::from_iter((0..12).map(|account| (account, NATIVE_ASSET, 100_000)));
    let (setup, mut rng) = (Setup::new(&balances), rand_chacha::ChaCha8Rng::seed_from_u64(2));
    let (mut completed_count, mut invalid_count) = (0, 0);
    for _ in 0..100 {
        let (mut leader, mut early, mut late) = (setup.create_chain(), setup.create_chain(), setup.create_chain());
        for id in 0..2 * SNAPSHOT_INTERVAL as u32 {
            // The amount is within one reward of the payer's balance. Account 12 is new.
            let (payer, recipient) = (rng.random_range(0..12), rng.random_range(0..13));
            let balance = late.get_account(payer).balances.first().map_or(0, |entry| entry.1);
            let amount = (balance + rng.random_range(0..2 * REWARD)).saturating_sub(REWARD).max(1);
            let context = BlockContext { timestamp_ms: 10, ..create_context(&late.final_block) };
            let deadline_ms = Some(rng.random_range(0..40));
            let payment = Payment { deadline_ms, ..create_transfer_payment(id, recipient, NATIVE_ASSET, amount) };
            let transactions = Arc::new(vec![create_batch(payer, context.height - 1, &[payment])]);
            let miners = [(); 2].map(|()| derive_key(rng.random_range(0..13)));

            // A faulty leader states the results of the early execution, which has another time and no rewards.
            let early_context = BlockContext { timestamp_ms: rng.random_range(5..15), ..context };
            let (stated_context, stated_miners) =
                if rng.random() { (context, &miners[..]) } else { (early_context, &[][..]) };
            let Ok(built) = leader.ledger.rebuild_payload(stated_context, stated_miners, transactions.clone()) else {
                continue;
            };
            let block = create_block(context, &miners, built.commitment());

            let (mut reported, mut first_report) = (None, None);
            let (find_block, report) = (
                || Some(Arc::new(block.clone())),
                |_: &_, payload: &ExecutedPayload| first_report = Some(payload.clone()),
            );
            if let Some(execution) = early.ledger.execute_early(early_context, transactions.clone(), find_block, report)
            {
                let report = |payload: &ExecutedPayload| reported = Some(payload.clone());
                let is_completed = early.ledger.complete_early_execution(execution, &block, START, report);
                assert_eq!(is_completed, reported.is_some());
                completed_count += usize::from(is_completed);
            }
            // A state root needs the updated tip.
            assert_eq!(first_report, reported.clone().filter(|_| block.header().payload.state_root.is_none()));
            let verdict = reported.map_or_else(|| early.ledger.check_payload(&block, transactions.clone(), START), Ok);
            assert_eq!(verdict, late.ledger.check_payload(&block, transactions.clone(), START));
            if verdict.is_err() {
                invalid_count += 1;
                continue;
            }
            leader.ledger.check_payload(&block, transactions, START).unwrap();
            leader.finalize_block(&block);
            assert_eq!(early.finalize_block(&block), late.finalize_block(&block));
            (0..13).for_each(|account| assert_eq!(early.get_account(account), late.get_account(account)));
        }
    }
    assert!(completed_count > 100 && invalid_count > 50, "{completed_count}, {invalid_count}");
}

#[test]
fn an_early_execution_does_not_validate_a_block_with_other_transactions() {
    let setup = Setup::with_two_accounts();
    let (mut leader, mut validator) = (setup.create_chain(), setup.create_chain());
    let (context, announced) = (create_context(&leader.final_block), Arc::new(vec![create_noop(1, 0)]));
    let (block, executed) = leader.propose_block(Selection::Given(&[create_noop(0, 0)]));
    let execution = validator
        .ledger
        .execute_early(context, announced, || Some(Arc::new(block.clone())), |_, _| panic!("a verdict is reported"))
        .unwrap();
    assert!(!validator.ledger.complete_early_execution(execution, &block, START, |_| panic!("a verdict is reported")));
    assert!(
        validator
            .ledger
            .execute_early(context, Arc::new(vec![create_noop(1, 0), create_noop(1, 5)]), || None, |_, _| {})
            .is_none()
    );
    assert_eq!(validator.ledger.check_payload(&block, executed.transactions.clone(), START), Ok(executed));
    assert_eq!(validator.finalize_block(&block), leader.finalize_block(&block));
    assert_eq!(validator.get_account(1), leader.get_account(1));
}

use std::{sync::Arc, thread};

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

/// Checks a child of the final block that claims no rejections, and asserts that its failure changes nothing.
fn get_error(chain: &mut Chain, transactions: &[Transaction], edit: fn(&mut PayloadCommitment)) -> PayloadError {
    let mut commitment = PayloadCommitment {
        transaction_count: transactions.len() as u32,
        transactions_root: compute_transactions_root(transactions),
        rejections_hash: Rejections::default().compute_hash(),
        state_root: None,
        base_fee: FEE,
    };
    edit(&mut commitment);
    let block = create_child(&chain.final_block, &[derive_key(8)], commitment);
    let report_validity = |_: &ExecutedPayload| panic!("an invalid block is reported as valid");
    let error = chain
        .ledger
        .check_and_report_payload(&block, Arc::new(transactions.to_vec()), START, report_validity)
        .unwrap_err();
    assert!(error.is_invalid_block());
    assert_eq!(chain.ledger.apply_final(&block, Arc::new(transactions.to_vec())), Err(error.clone()));
    assert_eq!(chain.ledger.get_executed(&block.hash()), None);
    assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
    error
}

#[test]
fn each_payload_rule_has_its_error_and_leaves_the_state_unchanged() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.parameters.max_payload_bytes = 400;
    let mut chain = setup.create_chain();
    for (transaction, cause) in [
        (create_noop(0, 0), InclusionError::SequenceConsumed { sequence: 0, next_sequence: 1 }),
        (create_noop(0, 2), InclusionError::SequenceGap { sequence: 2, next_sequence: 1 }),
        (create_noop(5, 0), InclusionError::CannotPayFee { fee: FEE }),
        (edit_transaction(create_noop(0, 1), |body| body.fee = 999_991), InclusionError::CannotPayFee { fee: 999_991 }),
        (edit_transaction(create_noop(0, 1), |body| body.fee = 9), InclusionError::FeeTooLow { fee: 9, minimum: 10 }),
        (create_transaction(0, 0, 1, &[create_transfer(1, 3, 1)]), InclusionError::UnknownAsset(3)),
    ] {
        let error = get_error(&mut chain, &[create_noop(0, 0), transaction], |_| {});
        assert_eq!(error, PayloadError::Transaction { index: 1, cause });
    }
    let variant = edit_transaction(create_exchange((0, 1), (1, 1), 0, 9), |body| body.fee += 1);
    let error = get_error(&mut chain, &[variant], |_| {});
    assert_eq!(error, PayloadError::Transaction { index: 0, cause: InclusionError::NoncanonicalExchange });
    let noops = [0, 1, 2, 3].map(|sequence| create_noop(0, sequence));
    assert_eq!(get_error(&mut chain, &noops, |_| {}), PayloadError::TooLarge { byte_count: 512, limit: 400 });
    let error = get_error(&mut chain, &noops[..1], |stated| stated.transaction_count = 0);
    assert_eq!(error, PayloadError::TransactionCount { actual: 1, stated: 0 });
    let error = get_error(&mut chain, &noops[..1], |stated| stated.transactions_root = Hash::ZERO);
    assert_eq!(error, PayloadError::TransactionsRoot);
    let overdraft = create_transaction(0, 0, 0, &[create_transfer(1, USD, 101)]);
    assert_eq!(get_error(&mut chain, &[overdraft], |_| {}), PayloadError::RejectionsHash);
    let error = get_error(&mut chain, &[], |stated| stated.state_root = Some(Hash::ZERO));
    assert_eq!(error, PayloadError::StateRoot { stated: Some(Hash::ZERO), expected: None });

    let mut reference = setup.create_chain();
    for _ in 1..SNAPSHOT_INTERVAL {
        chain.settle_all(&[]);
        reference.settle_all(&[]);
    }
    reference.append_final(&[derive_key(8)], WHOLE_MEMPOOL);
    let expected = reference.final_block.header().payload.state_root;
    assert_eq!(get_error(&mut chain, &[], |_| {}), PayloadError::StateRoot { stated: None, expected });
}

#[test]
fn calls_out_of_order_are_errors() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let (first, _) = chain.propose_block(WHOLE_MEMPOOL);
    let (second, _) = chain.propose_on(&first, &[], WHOLE_MEMPOOL);
    let ledger = &mut chain.ledger;
    assert_eq!(ledger.finalize_block(&second.hash()), Err(PayloadError::NotChildOfFinal(second.hash())));
    let error = ledger.build_payload(BlockContext::new(first.hash(), 3, 0), &[], WHOLE_MEMPOOL).err();
    assert_eq!(error, Some(PayloadError::Height { height: 3, expected: 2 }));

    let [built, orphaned] =
        [(); 2].map(|()| ledger.build_payload(create_context(&second), &[], WHOLE_MEMPOOL).unwrap());
    let other_miners = create_child(&second, &[derive_key(0)], built.commitment());
    assert_eq!(ledger.bind_payload(built, &other_miners, START), Err(PayloadError::BuiltPayloadMismatch));
    ledger.discard_blocks(&[first.hash()]);
    let third = create_child(&second, &[], orphaned.commitment());
    assert_eq!(ledger.bind_payload(orphaned, &third, START), Err(PayloadError::UnknownBlock(second.hash())));
}

#[test]
fn one_of_two_long_stalled_branches_becomes_final() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let [winning_branch, losing_branch] = [5, 6].map(|miner| {
        let mut blocks = vec![chain.final_block.clone()];
        for index in 0..5_000 {
            blocks.push(chain.propose_on(&blocks[index], &[derive_key(miner)], Selection::Given(&[])).0);
        }
        blocks
    });
    for block in &winning_branch[1..] {
        chain.finalize_block(block);
    }
    assert_eq!(chain.get_account(5).balances, [(NATIVE_ASSET, 5_000 * REWARD)]);
    assert_eq!(chain.get_account(6).balances, []);
    assert!(losing_branch.iter().all(|block| chain.ledger.get_executed(&block.hash()).is_none()));
}

#[test]
fn concurrent_reader_sees_only_whole_final_blocks() {
    const BLOCK_COUNT: u64 = 300;
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1 << 30)]).create_chain();
    let reader = chain.ledger.reader();
    let writer = thread::spawn(move || {
        for index in 0..BLOCK_COUNT {
            let create_payment =
                |sequence| create_transaction(0, 0, sequence, &[create_transfer(sequence as u32 + 2, NATIVE_ASSET, 1)]);
            chain.settle_all(&(index * 20..(index + 1) * 20).map(create_payment).collect::<Vec<_>>());
        }
    });
    while !writer.is_finished() {
        let account = reader.get_account(&derive_key(0));
        let transaction_count = account.final_height * 20;
        assert_eq!(account.balances[0].1, (1 << 30) - transaction_count * (FEE + 1));
        assert_eq!(account.next_sequences.first().map_or(0, |lane| lane.1), transaction_count);
    }
    writer.join().unwrap();
    assert_eq!(reader.get_account(&derive_key(0)).final_height, BLOCK_COUNT);
}

#[test]
fn a_block_that_is_checked_on_two_threads_has_the_results_of_its_leader() {
    const COUNT: u32 = 5_000;
    let setup = Setup::new(&Vec::from_iter((0..COUNT).map(|account| (account, NATIVE_ASSET, 1_000))));
    let create_payment = |sender| create_batch(sender, 0, &[create_transfer_payment(0, sender / 2, NATIVE_ASSET, 7)]);
    let transactions = Vec::from_iter((1..COUNT).map(create_payment));
    let (mut leader, mut follower) = (setup.create_chain(), setup.create_chain());
    let (block, payload) = leader.propose_block(Selection::Given(&transactions));
    follower.admit_at(0, &transactions[..100]);
    let reader = follower.ledger.reader();

    let reversed = Vec::from_iter(transactions.iter().rev().cloned());
    assert_eq!(follower.ledger.check_payload(&block, reversed.into(), START), Err(PayloadError::TransactionsRoot));
    assert_eq!((reader.get_mempool_usage().pending_count, reader.get_mempool_usage().waiting_count), (100, 100));
    assert_eq!(follower.ledger.check_payload(&block, payload.transactions.clone(), START), Ok(payload.clone()));
    assert_eq!((reader.get_mempool_usage().pending_count, reader.get_mempool_usage().waiting_count), (4_999, 0));

    assert_eq!(
        [&mut leader, &mut follower].map(|chain| chain.finalize_block(&block)),
        [payload.clone(), payload.clone()]
    );
    assert_eq!(reader.get_mempool_usage(), MempoolUsage::default());
    assert_eq!([(); 2].map(|()| reader.take_recent_payload(&block.hash())), [Some(payload), None]);
    let expected = [(1, 1_007 - FEE), (COUNT - 1, 993 - FEE)];
    assert_eq!(expected.map(|(account, _)| (account, follower.get_account(account).balances[0].1)), expected);
    assert_eq!(leader.ledger.export_snapshot().manifest(), follower.ledger.export_snapshot().manifest());
}

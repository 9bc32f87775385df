//! Admission through a reader. The model compares its results with those of the ledger on random chains.

use std::{slice::from_ref, sync::Barrier, thread};

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

fn try_admit(chain: &Chain, transaction: &Transaction) -> Option<Result<Admission, AdmissionError>> {
    chain.ledger.reader().try_admit_transactions(from_ref(transaction), Origin::Peer, START)[0]
}

fn create_attempt(checked_height: u64, ids: &[u32], is_atomic: bool) -> Transaction {
    let payments = Vec::from_iter(ids.iter().map(|&id| create_transfer_payment(id, 1, NATIVE_ASSET, 1)));
    approve_batch(Batch { is_atomic, ..draft_batch(0, checked_height, &payments) }, &[0], &[])
}

#[test]
fn a_reader_leaves_to_the_ledger_what_tentative_blocks_may_fund_or_authorize() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let funding = create_transaction(0, 0, 0, &[create_transfer(2, NATIVE_ASSET, 100_000)]);
    let rotation = create_transaction(1, 0, 0, &[Operation::SetPolicy(create_policy(1, &[5]))]);
    chain.propose_block(Selection::Given(&[funding.clone(), rotation]));
    for transaction in [create_noop(2, 0), replace_signers(create_noop(1, 1), &[5]), create_noop(0, 2)] {
        assert_eq!(try_admit(&chain, &transaction), None);
        assert_eq!(chain.admit_one(&transaction), Ok(Admission::Admitted));
    }
    assert_eq!(try_admit(&chain, &funding), Some(Ok(Admission::Duplicate)));
    assert_eq!(try_admit(&chain, &create_noop(0, 1)), Some(Ok(Admission::Admitted)));
}

#[test]
fn a_reader_knows_the_outcomes_of_the_latest_blocks_only() {
    let setup = Setup::with_two_accounts();
    let mut chain = setup.create_chain();
    (1..=70).for_each(|height| drop(chain.settle_all(&[create_attempt(height - 1, &[height as u32], false)])));
    let admitted = Some(Ok(Admission::Admitted));
    let decided = |checked_height| Some(Err(AdmissionError::PaymentsDecided { checked_height }));
    for (checked_height, ids, is_atomic, expected) in [
        (69, &[70][..], false, decided(69)),
        (70, &[70], false, admitted),
        (6, &[7, 70], false, decided(6)),
        (6, &[7, 100], false, admitted),
        (6, &[7, 100], true, decided(6)),
        (0, &[7], false, decided(0)),
        (5, &[6], false, None),
        (5, &[100], false, None),
        (62, &Vec::from_iter(100..356), false, admitted),
        (61, &Vec::from_iter(100..356), false, None),
    ] {
        let actual = try_admit(&chain, &create_attempt(checked_height, ids, is_atomic));
        assert_eq!(actual, expected, "checked_height {checked_height}, ids {ids:?}");
    }
    chain.restart_from_snapshot(&setup);
    assert_eq!(try_admit(&chain, &create_attempt(69, &[70], false)), None);
    assert_eq!(try_admit(&chain, &create_attempt(chain.final_block.height(), &[70], false)), admitted);
}

#[test]
fn an_admission_during_a_finalization_leaves_no_decided_transaction_pending() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1 << 40), (1, NATIVE_ASSET, 1)]).create_chain();
    let (reader, barrier) = (chain.ledger.reader(), Barrier::new(2));
    for height in 0..200 {
        let create_attempts = |id_count| {
            let ids = (0..300).map(|index| [1_000 * height as u32 + index; 2]);
            Vec::from_iter(ids.map(|[first, second]| create_attempt(height, &[first, second + 500][..id_count], true)))
        };
        let (winners, losers) = (create_attempts(1), create_attempts(2));
        let (block, _) = chain.propose_block(Selection::Given(&winners));
        thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                while reader.try_admit_transactions(&losers, Origin::Peer, START).iter().flatten().any(Result::is_ok) {}
            });
            barrier.wait();
            chain.finalize_block(&block);
        });
        assert_eq!(reader.get_mempool_usage(), MempoolUsage::default());
    }
}

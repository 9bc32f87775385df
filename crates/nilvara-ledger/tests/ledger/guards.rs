//! Guards, which only blocks of version 3 contain.

use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

fn create_guarded(lane: u16, sequence: u64, amount: Amount, guard: Guard) -> Transaction {
    create_transaction(0, lane, sequence, &[create_transfer(1, NATIVE_ASSET, amount), Operation::Guard(guard)])
}

#[test]
fn guards_and_retired_lanes_are_invalid_on_each_branch_from_version_4() {
    let create_noop = |lane| create_transaction(0, lane, 0, &[Operation::Noop]);
    for transaction in [create_guarded(0, 0, 1, Guard::default()), create_noop(31_744), create_noop(32_767)] {
        let (mut chain, transactions) = (Setup::with_two_accounts().create_chain(), [transaction]);
        assert_eq!(chain.check_settlement(3, &transactions), Ok(()));
        let expected = PayloadError::Transaction { index: 0, cause: InclusionError::TransactionVersion };
        assert_eq!(chain.check_settlement(4, &transactions), Err(expected));
        assert_eq!(chain.admit_one(&transactions[0]), Err(AdmissionError::RetiredFormat));
        // The leader also considers the transactions of the rival block.
        assert_eq!(chain.append_final(&[], WHOLE_MEMPOOL).transactions.len(), 0);
        assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
        assert_eq!(chain.settle_all(&[create_noop(31_743), create_noop(32_768)]), []);
    }
}

/// The model keeps every settled lock, and the ledger only the last of each cell.
#[test]
fn locks_conflict_exactly_as_in_the_complete_history() {
    let (setup, mut random) = (Setup::with_two_accounts(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let (mut chain, mut settled, mut conflict_count) = (Chain { version: 3, ..setup.create_chain() }, Vec::new(), 0);
    for height in 1..=200_u64 {
        let (mut transactions, mut expected) = (Vec::new(), Vec::new());
        for lane in 0..5 {
            let read_height = height.saturating_sub(random.random_range(1..4));
            let owner = [0, 2 * read_height + 1, 2 * read_height + 2][random.random_range(0..3)] as u32;
            let (bucket, is_exclusive) = (random.random_range(0..3), random.random_bool(0.3));
            let amount = if random.random_bool(0.1) { Amount::MAX } else { 1 };
            let guard =
                Guard { read_height, owner, locks: vec![Lock::new(bucket, is_exclusive)], link: Link::Unlinked };
            transactions.push(create_guarded(lane, height - 1, amount, guard));
            if settled.iter().any(|&(other_height, other_owner, other_bucket, is_other_exclusive)| {
                (other_bucket == bucket && (is_exclusive || is_other_exclusive))
                    && (other_height > read_height && (owner == 0 || other_owner != owner))
            }) {
                conflict_count += 1;
                expected.push((lane.into(), GuardConflict));
            } else if amount > 1 {
                expected.push((lane.into(), InsufficientFunds));
            } else {
                settled.push((height, owner, bucket, is_exclusive));
            }
        }
        assert_eq!(chain.settle_all(&transactions), expected, "height {height}");
    }
    assert!(conflict_count > 100 && settled.len() > 100);
}

#[test]
fn link_settles_only_after_its_settled_predecessor() {
    let setup = Setup::with_two_accounts();
    let [first, rival, unfunded] =
        [1, 2, Amount::MAX].map(|amount| create_guarded(0, 0, amount, Guard { link: Link::First, ..Guard::default() }));
    for (predecessor, winner, expected) in
        [(&first, &first, None), (&first, &rival, Some(GuardConflict)), (&unfunded, &unfunded, Some(GuardConflict))]
    {
        let mut chain = Chain { version: 3, ..setup.create_chain() };
        chain.settle_all(std::slice::from_ref(winner));
        chain.restart_from_snapshot(&setup);
        let guard = Guard { link: Link::After(predecessor.id().digest.get_prefix()), ..Guard::default() };
        assert_eq!(chain.settle_all(&[create_guarded(0, 1, 1, guard)]).first().map(|entry| entry.1), expected);
    }
}

#[test]
fn guard_follows_up_to_256_transfers_for_no_fee() {
    let create_guard = |locks| Operation::Guard(Guard { locks, ..Guard::default() });
    let (transfer, guard) = (create_transfer(1, NATIVE_ASSET, 1), create_guard(Vec::new()));
    let create_body = |operations| TransactionBody { operations, ..create_noop(0, 0).get_body().clone() };
    let body = create_body([vec![transfer.clone(); MAX_OPERATIONS], vec![guard.clone()]].concat());
    let transaction = Transaction::new(TransactionBody { fee: 256 * FEE, ..body }, Signature::ZERO).unwrap();
    let decoded = borsh::from_slice(&encode(&transaction)).unwrap();
    assert_eq!(Chain { version: 3, ..Setup::with_two_accounts().create_chain() }.settle_all(&[decoded]), []);
    for (operations, expected) in [
        (vec![guard.clone()], TransactionFormatError::OperationCount(0)),
        (vec![guard.clone(), transfer.clone()], TransactionFormatError::GuardPosition),
        (vec![Operation::Noop, guard], TransactionFormatError::GuardPosition),
        (vec![transfer.clone(), create_guard(vec![Lock(0); 3])], TransactionFormatError::LockCount(3)),
        (vec![transfer, create_guard(vec![Lock(4_096)])], TransactionFormatError::LockBucket(2_048)),
    ] {
        assert_eq!(create_body(operations).check_format(), Err(expected));
    }
}

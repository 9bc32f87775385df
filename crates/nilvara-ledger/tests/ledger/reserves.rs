use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

const CELL_PRICE: Amount = 100 * FEE;
const ACCOUNT_PRICE: Amount = 4 * CELL_PRICE;

/// Returns a transaction of account 0 that creates 256 accounts.
fn create_accounts(sequence: u64) -> Transaction {
    let transfers: Vec<_> = (0..256).map(|index| create_transfer(10 + sequence as u32 * 256 + index, USD, 1)).collect();
    create_transaction(0, 0, sequence, &transfers)
}

#[test]
fn new_account_locks_a_reserve_that_pays_only_fees() {
    let setup = Setup::new(&[(0, NATIVE_ASSET, ACCOUNT_PRICE + 3 * FEE + 1), (0, USD, 100)]);
    let mut chain = setup.create_chain();
    let create_payment = |sequence, recipient, asset: AssetId| {
        create_transaction(0, 0, sequence, &[create_transfer(recipient, asset, 1)])
    };
    assert_eq!(chain.settle_all(&[create_payment(0, 1, USD), create_payment(1, 2, USD)]), [(1, InsufficientReserve)]);
    chain.restart_from_snapshot(&setup);
    let payments = [create_payment(2, 1, NATIVE_ASSET), create_payment(3, 1, NATIVE_ASSET), create_payment(4, 1, USD)];
    assert_eq!(chain.settle_all(&payments), [(1, InsufficientReserve)]);
    let account = chain.get_account(0);
    assert_eq!((account.reserve, account.balances[0].1), (ACCOUNT_PRICE, ACCOUNT_PRICE - 2 * FEE));
    assert_eq!(chain.ledger.reader().get_state_prices().accounts.row_count, 2);
}

#[test]
fn lane_beyond_the_prepaid_cells_needs_its_reserve_for_admission_and_inclusion() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, CELL_PRICE + 9 * FEE)]).create_chain();
    let noops: Vec<_> = (0..9).map(|lane| create_transaction(0, lane, 0, &[Operation::Noop])).collect();
    let results = chain.ledger.admit_transactions(&noops, Origin::Peer, START);
    assert_eq!(results[..8], [Ok(Admission::Admitted); 8]);
    assert_eq!(results[8], Err(AdmissionError::CannotCoverReserve { balance: 1_090, required: 2_090 }));
    let cause = InclusionError::CannotCoverReserve;
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &noops), Err(PayloadError::Transaction { index: 8, cause }));
    assert_eq!(chain.check_settlement(2, &noops), Ok(()));
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, noops[..8]);
    assert_eq!(chain.get_account(0).reserve, CELL_PRICE);
}

#[test]
fn growth_beyond_the_block_limit_waits_and_does_not_delay_other_payments() {
    let mut setup = Setup::new(&[(0, NATIVE_ASSET, 1 << 40), (0, USD, 1 << 40), (1, NATIVE_ASSET, 100)]);
    setup.genesis.parameters.block_interval_ms = 250;
    let mut chain = setup.create_chain();
    let transactions: Vec<_> = (0..6).map(create_accounts).chain([create_noop(1, 0)]).collect();
    let cause = InclusionError::GrowthLimit;
    assert_eq!(
        chain.check_settlement(BLOCK_VERSION, &transactions),
        Err(PayloadError::Transaction { index: 4, cause })
    );
    assert_eq!(chain.check_settlement(2, &transactions), Ok(()));
    chain.ledger.admit_transactions(&transactions, Origin::Peer, START);
    let expected = [&transactions[..1], &transactions[6..], &transactions[1..4]].concat();
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, expected);
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, transactions[4..6]);
    assert_eq!(chain.get_account(0).reserve, 6 * 256 * ACCOUNT_PRICE);
}

#[test]
fn operations_of_a_block_are_limited_by_its_payload_size() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.parameters.max_payload_bytes = 512 * 32;
    let transactions = [0, 1, 2].map(|sequence| create_transaction(0, 0, sequence, &vec![Operation::Noop; 256]));
    let (mut chain, cause) = (setup.create_chain(), InclusionError::OperationLimit);
    assert_eq!(
        chain.check_settlement(BLOCK_VERSION, &transactions),
        Err(PayloadError::Transaction { index: 2, cause })
    );
    assert_eq!(chain.check_settlement(2, &transactions), Ok(()));
}

/// Returns a payment of account 0 with `byte_count` encoded bytes.
fn create_long_payment(sequence: u64, byte_count: usize, fee: Amount) -> Transaction {
    let transaction = edit_transaction(create_transaction(0, 0, sequence, &[create_transfer(0, USD, 1)]), |body| {
        let Operation::Transfer(transfer) = &mut body.operations[0] else { unreachable!("expected a transfer") };
        (transfer.reference, body.fee) = ("x".repeat(byte_count - 174), fee);
    });
    assert_eq!(transaction.encoded_length(), byte_count);
    transaction
}

#[test]
fn bytes_that_the_fee_does_not_pay_lock_a_reserve_even_after_a_rejection() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1_000)]).create_chain();
    for ((byte_count, fee, expected_reserve), sequence) in
        [(304, FEE, 0), (305, 2 * FEE, 0), (305, FEE, FEE), (305, FEE + 3, 2 * FEE - 3)].into_iter().zip(0..)
    {
        assert_eq!(chain.settle_all(&[create_long_payment(sequence, byte_count, fee)]), [(0, InsufficientFunds)]);
        assert_eq!(chain.get_account(0).reserve, expected_reserve);
    }
}

#[test]
fn bytes_need_their_reserve_for_admission_and_inclusion() {
    let setup = Setup::new(&[(0, NATIVE_ASSET, 5 * FEE), (0, USD, 1)]);
    let mut chain = setup.create_chain();
    let payments = [0, 1, 2].map(|sequence| create_long_payment(sequence, 305, FEE));
    let refusal = AdmissionError::CannotCoverReserve { balance: 50, required: 60 };
    let results = chain.ledger.admit_transactions(&payments, Origin::Peer, START);
    assert_eq!(results, [Ok(Admission::Admitted), Ok(Admission::Admitted), Err(refusal)]);
    let cause = InclusionError::CannotCoverReserve;
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &payments), Err(PayloadError::Transaction { index: 2, cause }));
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, payments[..2]);
    assert_eq!(chain.admit_one(&payments[2]), Err(AdmissionError::CannotCoverReserve { balance: 30, required: 40 }));
    assert_eq!(setup.create_chain().check_settlement(2, &payments), Ok(()));
}

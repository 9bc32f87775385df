use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

#[test]
fn funds_received_in_a_block_are_spendable_in_it() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let funding = create_transaction(0, 0, 0, &[create_transfer(2, USD, 60), create_transfer(2, NATIVE_ASSET, FEE)]);
    assert_eq!(chain.settle_all(&[funding, create_transaction(2, 7, 0, &[create_transfer(1, USD, 50)])]), []);
    let expected = AccountState {
        final_height: 1,
        balances: vec![(USD, 10)],
        next_sequences: vec![(7, 1)],
        ..AccountState::default()
    };
    assert_eq!(chain.get_account(2), expected);
    assert_eq!(chain.get_account(1).balances[1], (USD, 50));
}

#[test]
fn rejection_pays_the_fee_consumes_the_sequence_and_creates_no_account() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let overdraft = create_transaction(0, 0, 0, &[create_transfer(2, USD, 60), create_transfer(3, USD, 41)]);
    let [expired, timely] = [0, 1].map(|height| {
        let transaction = create_transaction(0, 0, height + 1, &[create_transfer(1, USD, 1)]);
        edit_transaction(transaction, |body| body.expiry_height = height)
    });
    assert_eq!(chain.settle_all(&[overdraft, expired, timely]), [(0, InsufficientFunds), (1, Expired)]);
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000 - 4 * FEE), (USD, 99)]);
    assert_eq!(chain.get_account(0).next_sequences, [(0, 3)]);
    assert_eq!(chain.ledger.reader().get_state_prices().accounts.row_count, 2);
}

#[test]
fn exchange_settles_both_legs_or_neither() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let rejections = chain.settle_all(&[
        create_exchange((0, 101), (1, 1), 0, 1),
        create_exchange((0, 1), (1, 101), 1, 1),
        create_exchange((9, 1), (1, 1), 2, 1),
        create_exchange((0, 1), (1, 1), 3, 0),
        create_exchange((0, 30), (1, 20), 4, 1),
    ]);
    assert_eq!(rejections, [(0, InsufficientFunds), (1, InsufficientFunds), (2, InsufficientFunds), (3, Expired)]);
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000), (USD, 70), (EUR, 20)]);
    assert_eq!(chain.get_account(1).balances, [(NATIVE_ASSET, 1_000_000 - 5 * FEE), (USD, 30), (EUR, 80)]);
}

#[test]
fn rewards_pause_at_the_supply_limit_and_resume_after_a_burn() {
    let setup = Setup::new(&[(0, NATIVE_ASSET, Amount::MAX - REWARD)]);
    let mut chain = setup.create_chain();
    for _ in 0..SNAPSHOT_INTERVAL {
        chain.append_final(&[derive_key(0), derive_key(1)], WHOLE_MEMPOOL);
    }
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, Amount::MAX)]);
    assert_eq!(chain.get_account(1).balances, []);

    chain.ledger = Ledger::from_snapshot(setup.genesis.into(), chain.copy_snapshot(), setup.limits).unwrap();
    chain.settle_all(&[edit_transaction(create_noop(0, 0), |body| body.fee = REWARD)]);
    chain.append_final(&[derive_key(1); 3], WHOLE_MEMPOOL);
    assert_eq!(chain.get_account(1).balances, [(NATIVE_ASSET, REWARD)]);
}

#[test]
fn extreme_amounts_move_exactly() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 5_000), (0, USD, Amount::MAX)]).create_chain();
    let amount = (1 << 53) + 1;
    let operations = [create_transfer(0, USD, Amount::MAX), create_transfer(1, USD, amount)];
    assert_eq!(chain.settle_all(&[create_transaction(0, 0, 0, &operations)]), []);
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 4_980), (USD, Amount::MAX - amount)]);
    assert_eq!(chain.get_account(1).balances, [(USD, amount)]);
}

#[test]
fn invalid_opening_balances_are_refused() {
    let overflow = Setup::new(&[(0, USD, Amount::MAX), (1, USD, 1)]);
    assert_eq!(overflow.create_ledger().err(), Some(GenesisError::SupplyOverflow(USD)));
    assert_eq!(Setup::new(&[(0, 3, 1)]).create_ledger().err(), Some(GenesisError::UnknownAsset(3)));
    let mut altered = Setup::with_two_accounts();
    altered.balances[0].amount += 1;
    assert_eq!(altered.create_ledger().err(), Some(GenesisError::BalancesHash));
}

#[test]
fn a_plain_transaction_expires_at_its_deadline_from_version_5_on() {
    for (version, delay_ms, is_expired) in [(4, 1, false), (5, 0, false), (5, 1, true)] {
        let mut chain = Chain { version, ..Setup::with_two_accounts().create_chain() };
        let expiry_height = EXPIRY_TIME_FLAG + create_context(&chain.final_block).timestamp_ms - delay_ms;
        let transaction = edit_transaction(create_noop(0, 0), |body| body.expiry_height = expiry_height);
        assert_eq!(
            chain.settle_all(&[transaction]),
            Vec::from_iter(is_expired.then_some((0, RejectionReason::Expired)))
        );
    }
}

#[test]
fn a_node_at_version_4_refuses_a_plain_transaction_after_its_deadline() {
    let mut chain = Chain { version: 4, ..Setup::with_two_accounts().create_chain() };
    chain.advance_to(1);
    let transaction = edit_transaction(create_noop(0, 0), |body| body.expiry_height = EXPIRY_TIME_FLAG);
    assert_eq!(chain.admit_one(&transaction), Err(nilvara_ledger::AdmissionError::InactiveFormat));
}

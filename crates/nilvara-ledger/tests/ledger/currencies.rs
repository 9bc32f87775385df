use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

fn create_payment((sender, sequence): (u32, u64), recipient: u32, issuer: u32, amount: Amount) -> Transaction {
    create_transaction(sender, 0, sequence, &[create_transfer(recipient, create_currency(issuer), amount)])
}

#[test]
fn supply_is_issued_less_redeemed_also_after_a_snapshot_and_in_a_successor() {
    let setup = Setup::with_two_accounts();
    let (mut chain, currency) = (setup.create_chain(), create_currency(0));
    let payments =
        [create_payment((0, 0), 1, 0, 500), create_payment((1, 0), 2, 0, 70), create_payment((1, 1), 0, 0, 30)];
    chain.propose_block(Selection::Given(&payments));
    assert_eq!(chain.ledger.reader().get_currency(&currency, 0..9).supply, 0);
    assert_eq!(chain.settle_all(&payments), []);
    assert_eq!(chain.get_account(0).reserve, 256 * 100 * FEE);
    chain.restart_from_snapshot(&setup);
    for chain in [chain.create_successor(), chain] {
        let state = chain.ledger.reader().get_currency(&currency, 0..9);
        assert_eq!((state.supply, state.holders), (470, vec![(derive_key(1), 400), (derive_key(2), 70)]));
        assert_eq!(chain.ledger.reader().get_currency(&currency, 1..2).holders, [(derive_key(2), 70)]);
        assert_eq!(
            (chain.get_account(0).supplies, chain.get_account(0).issued_balances),
            (vec![(currency, 470)], vec![])
        );
        assert_eq!(chain.get_account(1).issued_balances, [(currency, 400)]);
    }
}

#[test]
fn one_code_of_two_issuers_and_of_the_genesis_is_three_currencies() {
    let mut chain = Setup::new(&[0, 1, 2].map(|account| (account, NATIVE_ASSET, 1_000_000))).create_chain();
    let rejections = chain.settle_all(&[
        create_payment((0, 0), 2, 0, 500),
        create_payment((2, 0), 0, 1, 1),
        create_payment((1, 0), 2, 1, 5),
        create_payment((2, 1), 0, 1, 6),
        create_transaction(2, 0, 2, &[create_transfer(0, USD, 1)]),
        create_payment((2, 3), 0, 1, 5),
    ]);
    assert_eq!(rejections, [1, 3, 4].map(|index| (index, InsufficientFunds)));
    assert_eq!(chain.get_account(0).supplies, [(create_currency(0), 500)]);
    assert_eq!(chain.get_account(0).issued_balances, [(create_currency(1), 5)]);
}

#[test]
fn supply_cannot_overflow_and_a_rejected_issue_creates_no_currency() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1_000_000), (1, NATIVE_ASSET, 1_000)]).create_chain();
    let payments =
        [create_payment((0, 0), 1, 0, Amount::MAX), create_payment((0, 1), 2, 0, 1), create_payment((1, 0), 0, 1, 1)];
    let cause = InclusionError::TransactionVersion;
    assert_eq!(chain.check_settlement(2, &payments[..1]), Err(PayloadError::Transaction { index: 0, cause }));
    assert_eq!(chain.settle_all(&payments), [(1, SupplyOverflow), (2, InsufficientReserve)]);
    let manifest = chain.ledger.export_snapshot().manifest().clone();
    assert_eq!(chain.ledger.reader().get_state_prices().currencies.row_count, 1);
    assert_eq!(borsh::from_slice::<SnapshotManifest>(&encode(&manifest)).unwrap(), manifest);
}

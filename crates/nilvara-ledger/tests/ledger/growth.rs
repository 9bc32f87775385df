//! From block version 4, state has a price and no capacity.

use std::num::NonZeroU32;

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

const CELL_PRICE: Amount = 100 * FEE;
const W: u64 = PAYMENT_WINDOW_HEIGHTS;

#[test]
fn one_account_cannot_use_up_the_capacity_for_new_accounts() {
    let mut setup = Setup::new(&[(0, NATIVE_ASSET, 1 << 63), (1, NATIVE_ASSET, 1 << 40)]);
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    for sequence in 0..96 {
        chain.settle_all(&[create_transaction(
            0,
            0,
            sequence,
            &[create_transfer(2 + sequence as u32, NATIVE_ASSET, 1)],
        )]);
    }
    let payment = create_transaction(1, 0, 0, &[create_transfer(1_000, NATIVE_ASSET, 1)]);
    assert_eq!(chain.settle_all(&[payment]), []);
}

#[test]
fn one_balance_cannot_use_up_the_capacity_through_the_accounts_that_it_creates() {
    let mut setup = Setup::new(&[(0, NATIVE_ASSET, 1 << 40), (1, NATIVE_ASSET, 1 << 63)]);
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    for sender in 1..96 {
        let transfer = create_transfer(sender + 1, NATIVE_ASSET, u64::from(100 - sender) << 40);
        chain.settle_all(&[create_transaction(sender, 0, 0, &[transfer])]);
    }
    let payment = create_transaction(0, 0, 0, &[create_transfer(1_000, NATIVE_ASSET, 1)]);
    assert_eq!(chain.settle_all(&[payment]), []);
}

fn create_retention(account: u32, id: u32, duration_seconds: u32) -> Payment {
    let retention =
        Retention { account: derive_key(account), id: create_payment(id, Action::Cancel).id, duration_seconds };
    create_payment(1_000_000 + id, Action::Retain(retention))
}

#[test]
fn one_account_cannot_use_up_the_retention_records() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    chain.settle_all(&[create_batch(0, 0, &Vec::from_iter((0..96).map(|id| create_retention(0, id, 60))))]);
    assert_eq!(chain.settle_all(&[create_batch(1, 1, &[create_retention(1, 0, 60)])]), []);
}

fn count_state_bytes(chain: &mut Chain) -> usize {
    chain.ledger.export_snapshot().read_chunks().unwrap().iter().map(Vec::len).sum()
}

#[test]
fn new_retention_records_reclaim_the_expired_ones() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1 << 40)]).create_chain();
    let mut retain_ids = |ids: std::ops::Range<u32>, duration_seconds| {
        let (height, payments) =
            (chain.ledger.final_height(), Vec::from_iter(ids.map(|id| create_retention(id, id, duration_seconds))));
        assert_eq!(chain.settle_all(&[create_batch(0, height, &payments)]), []);
        chain.advance_to(height + W + 1);
        count_state_bytes(&mut chain)
    };
    let initial_bytes = retain_ids(0..100, 1);
    let later_bytes = [retain_ids(100..200, 1), retain_ids(200..300, 1), retain_ids(300..400, 1)];
    assert!(
        later_bytes.iter().all(|byte_count| byte_count.abs_diff(initial_bytes) < initial_bytes / 100),
        "{initial_bytes}, {later_bytes:?}"
    );
    retain_ids(400..500, 9_999);
    assert!(retain_ids(500..600, 1) > initial_bytes * 19 / 10);
}

/// An expired record may still be stored, and misses no outcome only because it is created anew.
#[test]
fn a_record_that_is_retained_again_after_its_expiry_covers_only_the_window() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let payment = Payment { deadline_ms: Some(u64::MAX), ..create_transfer_payment(1, 1, USD, 1) };
    let draft = approve_batch(Batch { is_long_lived: true, ..draft_batch(0, 0, &[payment]) }, &[0], &[]);
    chain.settle_all(&[create_batch(1, 0, &[create_retention(0, 1, 1)])]);
    chain.advance_to(10);
    assert_eq!(chain.settle_all(std::slice::from_ref(&draft)), []);
    chain.advance_to(W + 20);
    assert_eq!(chain.settle_all(&[create_batch(1, W + 20, &[create_retention(0, 1, 999)])]), []);
    let cause = WindowError::Outdated { checked_height: 0, min_checked_height: 22 }.into();
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &[draft]), Err(PayloadError::Transaction { index: 0, cause }));
}

/// Accounts 1 to 3 have no prepaid cell left, and account 4 has.
fn create_chain_with_full_accounts() -> (Setup, Chain) {
    let setup =
        Setup::new(&Vec::from_iter((0..5).map(|account| (account, NATIVE_ASSET, 1 << 30)).chain([(0, USD, 100)])));
    let mut chain = setup.create_chain();
    let create_noops = |sender| (0..7).map(move |lane| create_transaction(sender, lane, 0, &[Operation::Noop]));
    chain.settle_all(&Vec::from_iter((1..4).flat_map(create_noops)));
    (setup, chain)
}

fn pay_account(chain: &mut Chain, sender: u32, recipient: u32, asset: impl Into<Asset>, amount: Amount) {
    let height = chain.ledger.final_height();
    assert_eq!(
        chain.settle_all(&[create_batch(
            sender,
            height,
            &[create_transfer_payment(height as u32, recipient, asset, amount)]
        )]),
        []
    );
}

#[test]
fn an_empty_further_balance_is_removed_and_its_reserve_returns_to_its_payer() {
    let (setup, mut chain) = create_chain_with_full_accounts();
    let list_reserves = |chain: &Chain| [0, 1, 2].map(|account| chain.get_account(account).reserve);
    pay_account(&mut chain, 0, 1, USD, 5);
    pay_account(&mut chain, 1, 1, USD, 5);
    pay_account(&mut chain, 1, 2, USD, 4);
    assert_eq!(list_reserves(&chain), [CELL_PRICE, CELL_PRICE, 0]);
    chain.restart_from_snapshot(&setup);
    // The first transfer empties the balance, and the second rejects the batch.
    let payments = [create_transfer_payment(100, 2, USD, 1), create_transfer_payment(101, 2, USD, 1)];
    let batch =
        approve_batch(Batch { is_atomic: true, ..draft_batch(1, chain.ledger.final_height(), &payments) }, &[1], &[]);
    assert_eq!(chain.settle_all(&[batch]).len(), 2);
    assert_eq!(list_reserves(&chain), [CELL_PRICE, CELL_PRICE, 0]);
    pay_account(&mut chain, 1, 2, USD, 1);
    assert_eq!(list_reserves(&chain), [0, CELL_PRICE, 0]);
    pay_account(&mut chain, 2, 0, USD, 5);
    assert_eq!(list_reserves(&chain), [0; 3]);
    assert_eq!(chain.ledger.reader().get_state_prices().balances.row_count, 0);
    assert_eq!(chain.get_account(1).next_sequences.len(), 7);
}

#[test]
fn the_last_holder_takes_the_index_of_a_removed_one() {
    let ((_, mut chain), currency) = (create_chain_with_full_accounts(), create_currency(0));
    for holder in [1, 2, 4, 3] {
        pay_account(&mut chain, 0, holder, currency, 5);
    }
    // A prepaid cell stays.
    for (sender, expected) in
        [(1, &[(3, 5), (2, 5), (4, 5)][..]), (3, &[(4, 5), (2, 5)]), (4, &[(4, 0), (2, 5)]), (2, &[(4, 0)])]
    {
        pay_account(&mut chain, sender, 0, currency, 5);
        let state = chain.ledger.reader().get_currency(&currency, 0..10);
        assert_eq!(
            state.holders,
            Vec::from_iter(expected.iter().map(|&(holder, balance)| (derive_key(holder), balance)))
        );
        assert_eq!((state.holder_count, state.supply), (expected.len(), expected.iter().map(|holder| holder.1).sum()));
    }
    assert_eq!(chain.get_account(0).reserve, 256 * CELL_PRICE);
}

#[test]
fn in_a_large_ledger_the_rewards_of_a_block_create_one_account() {
    const FREE_COUNT: u32 = 1_125_000;
    let mut chain =
        Setup::new(&Vec::from_iter((0..FREE_COUNT - 2).map(|account| (account, NATIVE_ASSET, 1)))).create_chain();
    let miners = Vec::from_iter(FREE_COUNT..FREE_COUNT + 4);
    for expected in [[1, 1, 0, 0], [2, 2, 1, 0], [3, 3, 2, 1]] {
        chain.append_final(&Vec::from_iter(miners.iter().copied().map(derive_key)), WHOLE_MEMPOOL);
        let count_rewards =
            |&miner: &u32| chain.get_account(miner).balances.first().map_or(0, |balance| balance.1 / REWARD);
        assert_eq!(Vec::from_iter(miners.iter().map(count_rewards)), expected);
    }
}

#[test]
fn rewards_that_are_added_afterwards_create_the_same_accounts_in_a_large_ledger() {
    const FREE_COUNT: u32 = 1_125_000;
    let balances = (0..FREE_COUNT - 3).map(|account| (account, NATIVE_ASSET, if account == 0 { 1 << 40 } else { 1 }));
    let setup = Setup::new(&Vec::from_iter(balances));
    let (mut leader, mut validator) = (setup.create_chain(), setup.create_chain());
    let miners = Vec::from_iter((FREE_COUNT..FREE_COUNT + 8).chain([1, FREE_COUNT]).map(derive_key));
    for sequence in 0..SNAPSHOT_INTERVAL {
        // The transaction creates an account too, which must not count for the rewards.
        let transfer = create_transfer(FREE_COUNT + 100 + sequence as u32, NATIVE_ASSET, 1);
        let (transactions, context) =
            ([create_transaction(0, 0, sequence, &[transfer])], create_context(&leader.final_block));
        let early = leader.ledger.build_payload(context, &[], Selection::Given(&transactions)).unwrap();
        let built = leader.ledger.add_rewards(early, context, &miners).unwrap();
        let block = create_child(&leader.final_block, &miners, built.commitment());
        let executed = leader.ledger.bind_payload(built, &block, START).unwrap();
        assert_eq!((executed.transactions.len(), executed.rejections.0.len()), (1, 0));
        assert_eq!(validator.ledger.check_payload(&block, executed.transactions.clone(), START), Ok(executed));
        assert_eq!(leader.finalize_block(&block), validator.finalize_block(&block));
        (FREE_COUNT..FREE_COUNT + 8)
            .for_each(|miner| assert_eq!(leader.get_account(miner), validator.get_account(miner)));
    }
}

#[test]
fn a_block_of_version_4_has_at_most_131_072_operations() {
    let operations = vec![create_transfer(0, NATIVE_ASSET, 1); MAX_OPERATIONS];
    let transactions = Vec::from_iter((0..513).map(|sequence| create_transaction(0, 0, sequence, &operations)));
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1 << 40)]).create_chain();
    let expected = PayloadError::Transaction { index: 512, cause: InclusionError::OperationLimit };
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &transactions), Err(expected));
    assert_eq!(chain.check_settlement(3, &transactions), Ok(()));
}

//! The pools of block version 3, whose blocks must still replay.

use std::{num::NonZeroU32, ops::Range};

use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

const CAPACITY: u32 = 960;
/// The accounts from 512 on have no guarantee beyond that of every account.
const OPENING_ACCOUNT_COUNT: u32 = 520;
const ACCOUNT_PRICE: Amount = 400 * FEE;

/// Account 0 has half of the largest possible supply.
fn create_setup() -> Setup {
    let balances =
        (0..OPENING_ACCOUNT_COUNT).flat_map(|account| [(account, NATIVE_ASSET, 100_000), (account, USD, 100)]);
    let mut setup = Setup::new(&Vec::from_iter(balances.chain([(0, NATIVE_ASSET, 1 << 63), (0, USD, 1 << 63)])));
    setup.genesis.account_capacity = NonZeroU32::new(CAPACITY);
    setup
}

fn create_old_chain(setup: &Setup) -> Chain {
    Chain { version: 3, ..setup.create_chain() }
}

/// Advances to a snapshot height. `expected_root` is the result of release 9d47542.
fn assert_state_root(chain: &mut Chain, expected_root: &str) {
    chain.advance_to(chain.final_block.height().next_multiple_of(SNAPSHOT_INTERVAL));
    assert_eq!(chain.final_block.header().payload.state_root.unwrap().to_string(), expected_root);
}

fn create_next_transaction(chain: &Chain, sender: u32, lane: u16, operations: &[Operation]) -> Transaction {
    let sequence = chain.ledger.reader().get_next_sequence(&LaneKey::new(&derive_key(sender), lane));
    create_transaction(sender, lane, sequence, operations)
}

fn settle_operations(chain: &mut Chain, sender: u32, lane: u16, operations: &[Operation]) -> Option<RejectionReason> {
    chain.settle_all(&[create_next_transaction(chain, sender, lane, operations)]).first().map(|entry| entry.1)
}

fn pay_accounts(chain: &mut Chain, recipients: Range<u32>, asset: impl Into<Asset> + Copy) -> Option<RejectionReason> {
    let transfers = Vec::from_iter(recipients.map(|recipient| create_transfer(recipient, asset, 1)));
    transfers.chunks(MAX_OPERATIONS).find_map(|operations| settle_operations(chain, 0, 0, operations))
}

/// Account 0 fills every pool, and the prepaid cells of every account.
fn fill_state(chain: &mut Chain) {
    assert_eq!(pay_accounts(chain, 1..CAPACITY - 1, USD), None);
    assert_eq!(pay_accounts(chain, CAPACITY - 1..CAPACITY + 1, USD), Some(StateFull));
    for index in 0.. {
        let currency = IssuedCurrency::new(&format!("C{index}"), derive_key(0)).unwrap();
        if pay_accounts(chain, 1..CAPACITY, currency).is_some() {
            let rejection = (1..CAPACITY).find_map(|account| pay_accounts(chain, account..account + 1, currency));
            assert_eq!(rejection, Some(StateFull));
            break;
        }
    }
    let noops = Vec::from_iter((1..4_000).map(|lane| create_transaction(0, lane, 0, &[Operation::Noop])));
    let (index, cause) = (4 * CAPACITY as usize, InclusionError::LaneCapacity);
    assert_eq!(chain.check_settlement(chain.version, &noops), Err(PayloadError::Transaction { index, cause }));
    assert_eq!(*chain.append_final(&[], Selection::Given(&noops)).transactions, noops[..index]);
}

#[test]
fn no_operation_or_reward_exceeds_the_capacity_at_any_fee() {
    for (operation_fee, expected_root) in [
        (0, "0f862190a9b6b9f91e800cee362f21a13d11795c3011b02a935a5cc2643dadce"),
        (FEE, "898942a10e1b2a3ea8ea2a6cd2e88f39377691398daba76e832c0cf0bced5858"),
    ] {
        let mut setup = create_setup();
        setup.genesis.operation_fee = operation_fee;
        let mut chain = create_old_chain(&setup);
        fill_state(&mut chain);
        chain.restart_from_snapshot(&setup);
        let terms = create_exchange((0, 1), (3, 1), 0, 9).get_body().find_exchange().unwrap().terms.clone();
        for (sender, operation) in [
            (0, create_transfer(CAPACITY, NATIVE_ASSET, 1)),
            (1, create_transfer(2, create_currency(1), 1)),
            (0, Operation::WithdrawOffer(terms.into())),
            (0, Operation::SetPolicy(create_policy(1, &[CAPACITY]))),
            (512, Operation::SetPolicy(create_policy(1, &[1]))),
        ] {
            assert_eq!(settle_operations(&mut chain, sender, 0, &[operation]), Some(StateFull));
        }
        chain.append_final(&[derive_key(CAPACITY)], WHOLE_MEMPOOL);
        assert_eq!(chain.get_account(CAPACITY).balances, []);
        assert_state_root(&mut chain, expected_root);
    }
}

#[test]
fn existing_accounts_pay_each_other_in_a_full_ledger() {
    let mut chain = create_old_chain(&create_setup());
    fill_state(&mut chain);
    // No sender has a lane or a prepaid cell, and account 900 has no native balance.
    for (sender, lane, transfer, new_cell_count) in [
        (512, 0, create_transfer(900, NATIVE_ASSET, 2_000), 2),
        (900, 0, create_transfer(513, USD, 1), 1),
        (511, 0, create_transfer(513, USD, 1), 1),
    ] {
        let payment = create_transaction(sender, lane, 0, &[transfer]);
        assert_eq!(chain.admit_one(&payment), Ok(Admission::Admitted));
        assert_eq!(chain.settle_all(&[payment]), []);
        assert_eq!(chain.get_account(sender).reserve, new_cell_count * 100 * FEE);
    }
    assert_state_root(&mut chain, "f836c5664e957b46232e53929ef25e8a1ba19e234d749b891d26067db555b96c");
}

#[test]
fn version_4_lifts_every_limit_whether_a_node_has_replayed_or_imported_the_full_state() {
    let setup = create_setup();
    let [mut replayed, mut imported] = [(); 2].map(|()| create_old_chain(&setup));
    for chain in [&mut replayed, &mut imported] {
        for signers in [&[0, 1, 2][..], &[3, 5]] {
            let policy = Operation::SetPolicy(create_policy(1, signers));
            let transaction = create_next_transaction(chain, 3, 31_744, &[policy]);
            chain.settle_all(&[replace_signers(transaction, &[if signers[0] == 0 { 3 } else { 0 }])]);
        }
        fill_state(chain);
        chain.advance_to(chain.final_block.height().next_multiple_of(SNAPSHOT_INTERVAL));
    }
    imported.restart_from_snapshot(&setup);
    for chain in [&mut replayed, &mut imported] {
        chain.version = BLOCK_VERSION;
        let transfers = [create_transfer(CAPACITY, USD, 1), create_transfer(2, create_currency(0), 1)];
        let transaction = create_transaction(0, 5_000, 0, &transfers);
        assert_eq!(chain.admit_one(&transaction), Ok(Admission::Admitted));
        assert_eq!(chain.settle_all(&[transaction]), []);
        chain.restart_from_snapshot(&setup);
        assert_eq!(chain.get_account(3).policy, Some(create_policy(1, &[3, 5])));
        assert_eq!(
            chain.ledger.reader().get_state_prices().accounts,
            RowPrice { row_count: 961, price: ACCOUNT_PRICE }
        );
    }
    assert_eq!(replayed.final_block, imported.final_block);
}

#[test]
fn guard_in_a_full_ledger_settles_and_still_rejects_a_repeated_payment() {
    let mut chain = create_old_chain(&create_setup());
    fill_state(&mut chain);
    let old_height = chain.ledger.final_height();
    for (read_height, bucket, expected) in [
        (old_height, 1, None),
        (old_height, 1, Some(GuardConflict)),
        (old_height, 2, Some(GuardConflict)),
        (old_height + 1, 2, None),
    ] {
        let guard = Guard { read_height, owner: 0, locks: vec![Lock::new(bucket, true)], link: Link::First };
        let operations = [create_transfer(1, USD, 1), Operation::Guard(guard)];
        assert_eq!(settle_operations(&mut chain, 512, 0, &operations), expected);
    }
    assert_state_root(&mut chain, "5da9fd6162854d9bca99bacb16e7dcfb46e9689974b24b36274792b4ce453bc9");
}

#[test]
fn many_accounts_raise_only_their_own_price_and_rewards_create_no_account() {
    let (mut chain, miner) = (create_old_chain(&create_setup()), u32::MAX);
    assert_eq!(pay_accounts(&mut chain, 1..CAPACITY * 3 / 4 - 1, USD), None);
    chain.append_final(&[miner - 1, miner].map(derive_key), WHOLE_MEMPOOL);
    assert_eq!(chain.get_account(miner - 1).balances, [(NATIVE_ASSET, REWARD)]);
    assert_eq!(settle_operations(&mut chain, 1, 0, &[create_transfer(miner, NATIVE_ASSET, 1)]), None);
    chain.append_final(&[derive_key(miner)], WHOLE_MEMPOOL);
    assert_eq!(chain.get_account(miner).balances, [(NATIVE_ASSET, 1 + REWARD)]);
    assert_eq!(chain.get_account(1).reserve, 16 * ACCOUNT_PRICE);
    assert_state_root(&mut chain, "0bf1398966c1d16cd1bafbca4a7f7f3e47cd5bbc805481a9a881a0b326480643");
}

#[test]
fn first_block_of_version_3_raises_the_capacity_of_a_larger_state_once() {
    let setup = create_setup();
    let mut chain = create_old_chain(&setup);
    let transfers = Vec::from_iter((1..1_200).map(|recipient| create_transfer(recipient, USD, 1)));
    let batches = transfers.chunks(MAX_OPERATIONS).zip(0..);
    let payments = Vec::from_iter(batches.map(|(operations, sequence)| create_transaction(0, 0, sequence, operations)));
    let old_block = chain.create_settling_block(2, &payments);
    chain.ledger.check_payload(&old_block, payments.into(), START).unwrap();
    // Each child of the old block sets the capacity, whether its parent is tentative or final.
    let (rival, _) = chain.propose_on(&old_block, &[derive_key(2_000)], WHOLE_MEMPOOL);
    chain.finalize_block(&old_block);
    let payment = create_next_transaction(&chain, 1, 0, &[create_transfer(1_200, USD, 1)]);
    assert_eq!(chain.propose_block(Selection::Given(&[payment])).1.rejections.0, []);
    chain.finalize_block(&rival);
    chain.restart_from_snapshot(&setup);
    assert_eq!(pay_accounts(&mut chain, 1_200..1_799, USD), None);
    assert_eq!(pay_accounts(&mut chain, 1_799..1_800, USD), Some(StateFull));
    assert_state_root(&mut chain, "e12e0d7ab81fb66de0ffe45c5f30d4a3dc49c68f3123b4c35863c1f55844a7a2");
}

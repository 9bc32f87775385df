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
    for operation_fee in [0, FEE] {
        let mut setup = create_setup();
        setup.genesis.operation_fee = operation_fee;
        let mut chain = setup.create_chain();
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
        let noop = create_transaction(0, 5_000, 0, &[Operation::Noop]);
        assert_eq!(chain.admit_one(&noop), Err(AdmissionError::LaneCapacity(5_000)));
        chain.append_final(&[derive_key(CAPACITY)], WHOLE_MEMPOOL);
        let StatePrices { accounts, balances, sender_cells, .. } = chain.ledger.reader().get_state_prices();
        let create_full_pool =
            |capacity| PoolUsage { row_count: capacity, capacity, price: None, is_nearly_full: true };
        assert_eq!([accounts, balances, sender_cells], [960, 1_920, 3_840].map(create_full_pool));
    }
}

#[test]
fn existing_accounts_pay_each_other_in_a_full_ledger() {
    let mut chain = create_setup().create_chain();
    let (reader, stranded) = (chain.ledger.reader(), create_transaction(519, 1, 0, &[Operation::Noop]));
    assert_eq!(chain.admit_one(&stranded), Ok(Admission::Admitted));
    assert!(!reader.should_reuse_lanes(&derive_key(512)));
    fill_state(&mut chain);
    assert!(reader.should_reuse_lanes(&derive_key(512)));
    assert_eq!(chain.ledger.evict_stale(MempoolLimits::default().stale_timeout), 1);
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
    let noop = create_transaction(512, 1, 0, &[Operation::Noop]);
    assert_eq!(chain.admit_one(&noop), Err(AdmissionError::LaneCapacity(1)));
}

#[test]
fn an_account_without_a_prepaid_cell_sends_a_batch_in_a_full_ledger_for_its_fee() {
    let mut chain = create_setup().create_chain();
    fill_state(&mut chain);
    let (height, payments) = (chain.ledger.final_height(), [create_transfer_payment(1, 513, USD, 1)]);
    let sponsor = |sender| {
        let batch = Batch { fee_payer: Some(derive_key(0)), ..draft_batch(sender, height, &payments) };
        approve_batch(batch, &[sender], &[0])
    };
    assert_eq!(chain.admit_one(&sponsor(CAPACITY)), Err(AdmissionError::UnknownSender));
    let expected = PayloadError::Transaction { index: 0, cause: InclusionError::AccountCapacity };
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &[sponsor(CAPACITY)]), Err(expected));
    let batches = [create_batch(512, height, &payments), sponsor(900)];
    chain.admit_at(0, &batches);
    assert_eq!(chain.settle_all(&batches), []);
    assert_eq!(chain.get_account(512).reserve, 0);
}

#[test]
fn other_accounts_cannot_use_up_the_payment_ids_of_a_later_account() {
    let mut setup = Setup::new(&Vec::from_iter((0..=512).map(|account| (account, NATIVE_ASSET, 1 << 40))));
    setup.genesis.account_capacity = NonZeroU32::new(CAPACITY);
    let mut chain = setup.create_chain();
    // Account 512 uses its prepaid cells, and each other account takes about 1% of the 3,840 sender cells.
    let create_noops = |sender| (1..=40).map(move |lane| create_transaction(sender, lane, 0, &[Operation::Noop]));
    chain.append_final(&[], Selection::Given(&Vec::from_iter([512].into_iter().chain(0..120).flat_map(create_noops))));
    assert_eq!(chain.ledger.reader().get_state_prices().sender_cells.price, None);
    let batches =
        Vec::from_iter((0..1_024).map(|id| create_batch(512, 1, &[create_transfer_payment(id, 0, NATIVE_ASSET, 1)])));
    chain.admit_at(0, &batches);
    assert_eq!(chain.settle_all(&batches), []);
}

#[test]
fn retention_records_have_a_capacity_that_their_expiry_frees() {
    let mut chain = create_setup().create_chain();
    let create_retention = |id| {
        let retention = Retention { account: derive_key(id), id: PaymentId([0; 16]), duration_seconds: 1 };
        create_payment(id, Action::Retain(retention))
    };
    let payments = Vec::from_iter((0..=CAPACITY / 4).map(create_retention));
    let rejections = chain.append_final(&[], Selection::Given(&[create_batch(0, 0, &payments)])).rejections;
    assert_eq!(rejections.0, [Rejection { transaction_index: 0, payment_index: 240, reason: StateFull }]);
    assert_eq!(chain.settle_all(&[create_batch(0, 1, &payments[240..])]), [(0, StateFull)]);
    assert_eq!(chain.settle_all(&[create_batch(0, 2, &payments[240..])]), []);
}

#[test]
fn policy_lane_changes_only_once_the_previous_one_cannot_be_opened() {
    let mut chain = Chain { version: 3, ..create_setup().create_chain() };
    let reader = chain.ledger.reader();
    let list_lanes = || [0, 511, 512].map(|account| reader.select_policy_lane(&derive_key(account)));
    settle_operations(&mut chain, 512, 31_744, &[Operation::Noop]);
    assert_eq!(list_lanes(), [POLICY_LANE; 3]);
    fill_state(&mut chain);
    let expected = [chain.get_account(0).next_sequences.last().unwrap().0, 0, 0];
    for (sender, guaranteed_lane) in [(0, 31_744), (511, 31_744), (512, 0)] {
        let noop = create_transaction(sender, POLICY_LANE, 0, &[Operation::Noop]);
        assert_eq!(chain.admit_one(&noop), Err(AdmissionError::LaneCapacity(POLICY_LANE)));
        assert_eq!(settle_operations(&mut chain, sender, guaranteed_lane, &[Operation::Noop]), None);
        assert_eq!(list_lanes(), expected);
    }
}

#[test]
fn lane_is_refused_permanently_only_once_the_prepaid_cells_are_final() {
    let mut chain = create_setup().create_chain();
    let create_noops = |sender, lanes: Range<u16>| {
        Vec::from_iter(lanes.map(|lane| create_transaction(sender, lane, 0, &[Operation::Noop])))
    };
    chain.append_final(&[], Selection::Given(&create_noops(0, 1..4_000)));
    let noops = create_noops(512, 1..8);
    assert!(noops[..6].iter().all(|noop| chain.admit_one(noop).is_ok()));
    assert!(chain.admit_one(&noops[6]).unwrap_err().is_retryable());
    chain.append_final(&[], WHOLE_MEMPOOL);
    assert_eq!(chain.admit_one(&noops[6]), Err(AdmissionError::LaneCapacity(7)));
    let successor = create_transaction(512, 7, 1, &[Operation::Noop]);
    assert_eq!(chain.admit_one(&successor), Err(AdmissionError::LaneCapacity(7)));
}

#[test]
fn guard_in_a_full_ledger_settles_and_still_rejects_a_repeated_payment() {
    let mut chain = Chain { version: 3, ..create_setup().create_chain() };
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
}

#[test]
fn many_accounts_raise_only_their_own_price_and_rewards_create_no_account() {
    let (mut chain, miner) = (create_setup().create_chain(), u32::MAX);
    assert_eq!(pay_accounts(&mut chain, 1..CAPACITY * 3 / 4 - 1, USD), None);
    chain.append_final(&[miner - 1, miner].map(derive_key), WHOLE_MEMPOOL);
    assert_eq!(chain.get_account(miner - 1).balances, [(NATIVE_ASSET, REWARD)]);
    assert_eq!(settle_operations(&mut chain, 1, 0, &[create_transfer(miner, NATIVE_ASSET, 1)]), None);
    chain.append_final(&[derive_key(miner)], WHOLE_MEMPOOL);
    assert_eq!(chain.get_account(miner).balances, [(NATIVE_ASSET, 1 + REWARD)]);
    assert_eq!(chain.get_account(1).reserve, 16 * ACCOUNT_PRICE);
    let prices = chain.ledger.reader().get_state_prices();
    assert_eq!([prices.balances.price, prices.sender_cells.price], [Some(100 * FEE); 2]);
}

#[test]
fn first_block_of_version_3_raises_the_capacity_of_a_larger_state_once() {
    let (setup, expected_capacity) = (create_setup(), 1_800);
    let mut chain = setup.create_chain();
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
    let expected =
        PoolUsage { row_count: 1_201, capacity: expected_capacity, price: Some(ACCOUNT_PRICE), is_nearly_full: false };
    assert_eq!(chain.ledger.reader().get_state_prices().accounts, expected);
    chain.restart_from_snapshot(&setup);
    assert_eq!(pay_accounts(&mut chain, 1_200..1_799, USD), None);
    assert_eq!(pay_accounts(&mut chain, 1_799..1_800, USD), Some(StateFull));
}

#[test]
fn no_lane_is_refused_permanently_before_the_first_block_of_version_3() {
    let setup = create_setup();
    let mut chain = setup.create_chain();
    let noops = Vec::from_iter((1..4_000).map(|lane| create_transaction(0, lane, 0, &[Operation::Noop])));
    let old_block = chain.create_settling_block(2, &noops);
    chain.ledger.check_payload(&old_block, noops.into(), START).unwrap();
    chain.finalize_block(&old_block);
    for lane in [4_000, 4_001] {
        assert!(chain.ledger.reader().get_state_prices().sender_cells.price.is_some());
        chain.admit_one(&create_transaction(0, lane, 0, &[Operation::Noop])).unwrap();
        chain.restart_from_snapshot(&setup);
    }
    assert_eq!(settle_operations(&mut chain, 0, 4_000, &[Operation::Noop]), None);
}

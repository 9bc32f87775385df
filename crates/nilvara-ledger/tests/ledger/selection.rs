use std::time::Duration;

use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};
use rand::{SeedableRng, seq::SliceRandom};

use crate::fixture::*;

fn create_usd_transfer(sender: u32, sequence: u64, recipient: u32, amount: Amount) -> Transaction {
    create_transaction(sender, 0, sequence, &[create_transfer(recipient, USD, amount)])
}

/// Accounts 0 to 8 can pay fees, and account 0 has 100 USD.
fn create_setup() -> Setup {
    Setup::new(&Vec::from_iter((0..9).map(|account| (account, NATIVE_ASSET, 1_000_000)).chain([(0, USD, 100)])))
}

#[test]
fn a_leader_leaves_out_only_the_local_transactions_that_it_has_not_sent() {
    let (mut chain, payments) =
        (create_setup().create_chain(), [0, 1, 2].map(|sequence| create_usd_transfer(0, sequence, 1, 1)));
    for (index, origin, seconds) in [(0, Origin::Local, 1), (1, Origin::Peer, 3), (2, Origin::Local, 3)] {
        chain.ledger.admit_transactions(&payments[index..=index], origin, Duration::from_secs(seconds));
    }
    for (unsent_time, expected) in [(Some(Duration::from_secs(2)), &payments[..2]), (None, &payments[2..])] {
        chain.ledger.exclude_unsent([unsent_time; 2]);
        assert_eq!(*chain.append_block(4_000, u64::MAX).transactions, expected);
    }
}

#[test]
fn withheld_excess_stops_the_funding_timeout_of_an_earlier_payment() {
    let mut chain = create_setup().create_chain();
    let [payment, credit] = [create_usd_transfer(1, 0, 2, 5), create_usd_transfer(0, 0, 1, 5)];
    chain.admit_at(0, std::slice::from_ref(&payment));
    chain.admit_at(1_000, std::slice::from_ref(&credit));
    assert_eq!(chain.ledger.reader().list_priorities(std::slice::from_ref(&credit)), [nilvara_types::Priority::Excess]);
    chain.ledger.exclude_excess(Some(Duration::from_secs(1)));
    assert_eq!(*chain.append_block(9_000, u64::MAX).transactions, []);
    chain.ledger.exclude_excess(None);
    let executed = chain.append_block(9_000, u64::MAX);
    assert_eq!((&executed.transactions[..], executed.rejections.0.len()), (&[credit, payment][..], 0));
}

#[test]
fn chain_of_eight_in_any_order_has_settled_in_the_first_block_after_its_last_arrival() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    // With two or three accounts, the funds return to a lane that has later payments pending.
    for account_count in [2, 3, 9].repeat(40) {
        let create_link = |index: u32| {
            create_usd_transfer(index % account_count, (index / account_count).into(), (index + 1) % account_count, 100)
        };
        let (mut chain, mut payments) = (create_setup().create_chain(), Vec::from_iter((0..8).map(create_link)));
        let (mut validator, mut settled_count) = (create_setup().create_ledger().unwrap(), 0);
        payments.shuffle(&mut rng);
        for (payment, time_ms) in payments.chunks(1).zip((0..).step_by(200)) {
            chain.admit_at(time_ms, payment);
            let executed = chain.append_block(time_ms, u64::MAX);
            assert_eq!(executed.rejections.0, []);
            settled_count += executed.transactions.len();
            validator.apply_final(&chain.final_block, executed.transactions).unwrap();
        }
        assert_eq!(settled_count, 8);
    }
}

#[test]
fn overdraft_is_rejected_after_the_funding_timeout_and_pays_one_fee() {
    let mut chain = create_setup().create_chain();
    chain.admit_at(1_000, &[create_usd_transfer(0, 0, 1, 101)]);
    assert_eq!(*chain.append_block(3_999, u64::MAX).transactions, []);
    assert_eq!(chain.append_block(4_000, u64::MAX).rejections.0, [nilvara_types::Rejection::new(0, InsufficientFunds)]);
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000 - FEE), (USD, 100)]);
}

#[test]
fn overdraft_delays_a_funded_payment_of_its_lane_for_half_a_second() {
    let mut chain = create_setup().create_chain();
    let payments =
        [create_usd_transfer(0, 0, 1, 101), create_usd_transfer(0, 1, 1, 102), create_usd_transfer(0, 2, 1, 100)];
    chain.admit_at(0, &payments);
    assert_eq!(*chain.append_block(499, u64::MAX).transactions, []);
    let executed = chain.append_block(500, u64::MAX);
    assert_eq!(*executed.transactions, payments);
    assert_eq!(executed.rejections.0, [0, 1].map(|index| nilvara_types::Rejection::new(index, InsufficientFunds)));
}

#[test]
fn backlog_neither_expires_a_dependent_payment_nor_starves_a_rejection() {
    let mut chain = create_setup().create_chain();
    let (dependent, overdraft) = (create_usd_transfer(1, 0, 2, 100), create_usd_transfer(3, 0, 2, 1));
    chain.admit_at(0, &[dependent, overdraft.clone()]);
    chain.admit_at(2_000, &[create_transaction(0, 0, 0, &vec![create_transfer(1, USD, 10); 10])]);
    (0..100).for_each(|sequence| chain.admit_at(sequence * 100, &[create_noop(4, sequence)]));
    let mut rejected = Vec::new();
    while chain.ledger.reader().get_mempool_usage().pending_count > 50 {
        let executed = chain.append_block(60_000, 700);
        rejected.extend(
            executed.rejections.0.iter().map(|entry| executed.transactions[entry.transaction_index as usize].clone()),
        );
    }
    assert_eq!(rejected, [overdraft]);
    assert_eq!(chain.get_account(2).balances[1], (USD, 100));
}

#[test]
fn busy_sender_gets_an_equal_share_of_a_full_block_and_any_remaining_bytes() {
    let mut chain = create_setup().create_chain();
    chain.admit_at(0, &Vec::from_iter((0..100).map(|sequence| create_noop(0, sequence))));
    chain.admit_at(1, &Vec::from_iter((1..9).map(|sender| create_noop(sender, 0))));
    for expected in [[0, 1, 2, 3, 4, 5, 6, 7], [0, 0, 0, 0, 0, 0, 0, 8]] {
        let executed = chain.append_block(1, 8 * create_noop(0, 0).encoded_length() as u64);
        assert!(executed.transactions.iter().map(|entry| entry.get_body().sender).eq(expected.map(derive_key)));
    }
}

#[test]
fn transaction_above_max_bytes_gets_a_payload_to_itself() {
    let mut chain = create_setup().create_chain();
    let transactions = [create_noop(0, 0), create_noop(1, 0)];
    chain.admit_at(0, &transactions);
    assert_eq!(*chain.append_block(0, 0).transactions, []);
    assert_eq!(*chain.append_block(0, 1).transactions, transactions[..1]);
}

#[test]
fn dependent_payment_does_not_expire_while_its_funding_waits_for_a_block_limit() {
    let create_new_accounts = |sequence: u64| {
        Vec::from_iter((0..256).map(|index| create_transfer(100 + 256 * sequence as u32 + index, USD, 1)))
    };
    let create_noops = |_| vec![Operation::Noop; 256];
    let cases = [(create_new_accounts as fn(u64) -> Vec<Operation>, 1 << 20), (create_noops, 8_192)];
    for (create_operations, max_payload_bytes) in cases {
        let mut setup = Setup::new(&[
            (0, NATIVE_ASSET, 1_000_000),
            (0, USD, 100),
            (1, NATIVE_ASSET, 1_000_000),
            (3, NATIVE_ASSET, 1 << 40),
            (3, USD, 10_000),
        ]);
        setup.genesis.parameters.max_payload_bytes = max_payload_bytes;
        let mut chain = setup.create_chain();
        let create_filler = |sequence| create_transaction(3, 0, sequence, &create_operations(sequence));
        chain.admit_at(0, &Vec::from_iter((0..10).map(create_filler)));
        // The funding creates an account, and has more operations than the dependent payment.
        let funding = create_transaction(0, 0, 0, &[create_transfer(1, USD, 99), create_transfer(50, USD, 1)]);
        chain.admit_at(1, &[funding, create_usd_transfer(1, 0, 0, 99)]);
        while chain.ledger.reader().get_mempool_usage().pending_count > 0 {
            assert_eq!(chain.append_block(60_000, u64::MAX).rejections.0, []);
        }
    }
}

#[test]
fn chain_settles_after_a_stall_however_many_credits_an_account_needs() {
    for credit_count in [4, 5, 100] {
        let mut chain = create_setup().create_chain();
        let mut payments = vec![create_usd_transfer(2, 0, 3, credit_count), create_usd_transfer(1, 0, 2, credit_count)];
        payments.extend((0..credit_count).map(|sequence| create_usd_transfer(0, sequence, 1, 1)));
        chain.admit_at(0, &payments);
        let executed = chain.append_block(8_000, u64::MAX);
        assert_eq!((executed.transactions.len(), &executed.rejections.0[..]), (payments.len(), &[][..]));
    }
}

#[test]
fn overdrafts_that_pay_each_other_are_rejected_in_one_block() {
    let mut chain = create_setup().create_chain();
    let create_overdraft = |lane: u16| {
        create_transaction(1 + u32::from(lane % 2), lane, 0, &[create_transfer(2 - u32::from(lane % 2), USD, 1)])
    };
    chain.admit_at(0, &Vec::from_iter((0..400).map(create_overdraft)));
    assert_eq!(chain.append_block(8_000, u64::MAX).rejections.0.len(), 400);
}

#[test]
fn a_block_omits_only_the_old_transactions_that_a_leader_would_select() {
    let mut chain = create_setup().create_chain();
    let (included, omitted) = (create_usd_transfer(0, 0, 1, 1), create_usd_transfer(0, 1, 1, 1));
    let (rival, unfunded) = (create_usd_transfer(0, 0, 2, 1), create_usd_transfer(3, 0, 1, 1));
    chain.admit_at(1_000, &[rival, unfunded, create_usd_transfer(4, 7, 1, 1)]);
    chain.admit_at(2_000, std::slice::from_ref(&omitted));
    let (block, _) = chain.propose_block(Selection::Given(&[included]));
    for (arrived_by_ms, expected) in [(1_500, false), (2_000, true), (2_000, true)] {
        assert_eq!(chain.ledger.has_omitted_transactions(&block, Duration::from_millis(arrived_by_ms)), expected);
    }
    let context = BlockContext::new(block.hash(), block.height() + 1, 0);
    let selection = Selection::Mempool { arrived_by: Duration::from_millis(2_000), max_bytes: u64::MAX };
    let early = chain.ledger.build_payload(context, &[], selection).unwrap();
    let find_omission = |block, time_ms| chain.ledger.find_omission(block, Duration::from_millis(time_ms), &early);
    let answers =
        [find_omission(&block, 1_500), find_omission(&block, 2_000), find_omission(&chain.final_block, 2_000)];
    assert_eq!(answers, [Some(false), Some(true), None]);
    assert!(chain.ledger.add_rewards(early, context, &[]).is_some());
    chain.finalize_block(&block);
    assert_eq!(*chain.append_block(2_000, u64::MAX).transactions, [omitted]);
}

#[test]
fn a_block_does_not_omit_a_batch_that_only_its_child_can_contain() {
    let mut chain = create_setup().create_chain();
    chain.admit_at(0, &[create_batch(0, 1, &[create_transfer_payment(0, 1, USD, 1)])]);
    for expected in [false, true] {
        let (block, _) = chain.propose_block(Selection::Given(&[]));
        assert_eq!(chain.ledger.has_omitted_transactions(&block, START), expected);
        let early = chain.ledger.build_payload(create_context(&block), &[], WHOLE_MEMPOOL).unwrap();
        assert_eq!(chain.ledger.find_omission(&block, START, &early), expected.then_some(true));
        chain.finalize_block(&block);
    }
}

/// Returns whether the next block contains the transfer of account 1 to `recipient`. It arrives after `backlog`, which the equally
/// rich account 0 sends in batches of `batch_length`.
fn is_selected_behind_backlog(backlog: &[Payment], batch_length: usize, recipient: u32) -> bool {
    let mut chain = Setup::new(&[0, 1].map(|account| (account, NATIVE_ASSET, 1 << 50))).create_chain();
    let batches = Vec::from_iter(backlog.chunks(batch_length).map(|payments| create_batch(0, 0, payments)));
    let transfer = create_batch(1, 0, &[create_transfer_payment(0, recipient, NATIVE_ASSET, 1_000)]);
    chain.admit_at(0, &batches);
    chain.admit_at(1, std::slice::from_ref(&transfer));
    let executed = chain.append_block(2, u64::MAX);
    assert!((2..batches.len()).contains(&executed.transactions.len()), "the backlog must exceed one block");
    assert_eq!(executed.rejections.0, []);
    executed.transactions.contains(&transfer)
}

#[test]
fn a_busy_sender_leaves_others_a_share_of_the_limit_on_new_state() {
    let backlog = Vec::from_iter((0..4_096).map(|id| create_transfer_payment(id, 100 + id, NATIVE_ASSET, 1_000)));
    let [to_existing_account, to_new_account] =
        [0, 2].map(|recipient| is_selected_behind_backlog(&backlog, MAX_OPERATIONS, recipient));
    assert!(to_existing_account);
    assert!(to_new_account, "the backlog has used the whole limit on new state");
}

#[test]
fn full_batches_leave_others_a_share_of_the_limit_on_payment_ids() {
    let create_row = |id| Payment {
        secondary_id: Some(create_payment(1_000_000 + id, Action::Cancel).id),
        ..create_transfer_payment(id, 1, NATIVE_ASSET, 1)
    };
    let backlog = Vec::from_iter((0..110_000).map(create_row));
    // Batches of 250 cannot fill a block exactly.
    let [behind_partial_batches, behind_full_batches] =
        [250, MAX_OPERATIONS].map(|batch_length| is_selected_behind_backlog(&backlog, batch_length, 0));
    assert!(behind_partial_batches);
    assert!(behind_full_batches, "the backlog has used the whole limit on payment ids");
}

/// Four of the backlogs' batches would use the whole limit.
#[test]
fn the_backlogs_of_many_senders_leave_a_later_sender_its_share_of_new_state() {
    const SENDER_COUNT: u32 = 8;
    for batch_length in [1, MAX_OPERATIONS as u32] {
        let balances = Vec::from_iter((0..=SENDER_COUNT).map(|account| (account, NATIVE_ASSET, 1 << 50)));
        let (mut chain, mut recipients) = (Setup::new(&balances).create_chain(), 100..);
        let mut create_opening_batch = |sender, length| {
            let create_payment = |recipient| create_transfer_payment(recipient, recipient, NATIVE_ASSET, 1_000);
            create_batch(sender, 0, &Vec::from_iter(recipients.by_ref().take(length as usize).map(create_payment)))
        };
        for index in 0..160 {
            chain.admit_at(index.into(), &[create_opening_batch(index % SENDER_COUNT, MAX_OPERATIONS as u32)]);
        }
        let later = create_opening_batch(SENDER_COUNT, batch_length);
        chain.admit_at(200, std::slice::from_ref(&later));
        let block_count = (1..).find(|_| chain.append_block(300, u64::MAX).transactions.contains(&later)).unwrap();
        assert!(block_count <= if batch_length == 1 { 1 } else { 10 }, "{block_count} blocks for {batch_length}");
    }
}

#[test]
fn a_lane_leaves_others_a_share_of_the_limits_on_new_state_and_on_operations() {
    for first_recipient in [Some(100_u32), None] {
        let mut chain = Setup::new(&[0, 1].map(|account| (account, NATIVE_ASSET, 1 << 50))).create_chain();
        let create_link = |sender, sequence: u32| {
            let create_operation = |index: u32| match first_recipient {
                Some(first) => create_transfer(first + (sender << 20) + 256 * sequence + index, NATIVE_ASSET, 1_000),
                None => Operation::Noop,
            };
            create_transaction(sender, 0, sequence.into(), &Vec::from_iter((0..256).map(create_operation)))
        };
        // In this order, the first sequence makes all others executable at once.
        chain.admit_at(0, &Vec::from_iter((0..600).rev().map(|sequence| create_link(0, sequence))));
        chain.admit_at(1, &[create_link(1, 0)]);
        let executed = chain.append_block(2, u64::MAX);
        assert_eq!(executed.transactions.len(), if first_recipient.is_some() { 4 } else { 512 });
        assert!(executed.transactions.contains(&create_link(1, 0)), "first_recipient {first_recipient:?}");
    }
}

#[test]
fn a_backlog_stops_only_the_funding_timeouts_that_depend_on_it() {
    let mut setup = create_setup();
    setup.balances[0].amount = 1 << 50;
    setup.genesis.opening_balances_hash = compute_opening_balances_hash(&setup.balances);
    let mut chain = setup.create_chain();
    let payments = Vec::from_iter((0..2_048).map(|id| create_transfer_payment(id, 100 + id, NATIVE_ASSET, 1_000)));
    chain.admit_at(0, &Vec::from_iter(payments.chunks(MAX_OPERATIONS).map(|payments| create_batch(0, 0, payments))));
    let funding = [create_transfer_payment(5_000, 99, NATIVE_ASSET, 1_000), create_transfer_payment(5_001, 1, USD, 5)];
    // The funds pass through a lane of account 1 and through account 2.
    let dependents = [(2, 0, 3), (1, 1, 2), (1, 0, 4)]
        .map(|(sender, sequence, recipient)| create_usd_transfer(sender, sequence, recipient, 2));
    let overdraft = create_usd_transfer(8, 0, 7, 1);
    chain.admit_at(1, &[&dependents[..], &[overdraft.clone(), create_batch(0, 0, &funding)]].concat());
    let executed = chain.append_block(9_000, u64::MAX);
    assert!(executed.transactions.contains(&overdraft) && executed.rejections.0.len() == 1);
    (0..2).for_each(|_| assert_eq!(chain.append_block(9_000, u64::MAX).rejections.0, []));
    assert_eq!(chain.get_account(3).balances[1], (USD, 2));
}

#[test]
fn a_sender_that_exhausts_the_postponed_executions_stops_no_timeout_of_another() {
    let mut chain = create_setup().create_chain();
    let overdrafts = (0..400).map(|lane| create_transaction(1, lane, 0, &[create_transfer(2, USD, 1_000)]));
    chain.admit_at(2_000, &Vec::from_iter(overdrafts));
    // The rejection of each overdraft of account 3 makes the leader execute those of account 1 again.
    for sequence in 0..100 {
        chain.admit_at(10 * sequence, &[create_transaction(3, sequence as u16, 0, &[create_transfer(2, USD, 1)])]);
        chain.admit_at(2_995 + 10 * sequence, &[create_usd_transfer(0, sequence, 1, 1)]);
    }
    assert_eq!(chain.append_block(4_500, u64::MAX).rejections.0.len(), 100);
}

/// The overdraft creates 255 accounts before it fails. After the first transaction, that exceeds the first pass's new state.
#[test]
fn an_overdraft_that_only_the_second_pass_executes_is_rejected_after_its_timeout() {
    let mut setup = Setup::new(&[0, 1].map(|account| (account, NATIVE_ASSET, 1 << 50)));
    setup.genesis.parameters.block_interval_ms = 250;
    for (time_ms, rejection_count) in [(2_999, 0), (3_000, 1)] {
        let mut chain = setup.create_chain();
        let openings =
            |recipients: std::ops::Range<u32>| recipients.map(|index| create_transfer(index, NATIVE_ASSET, 1_000));
        let overdraft = Vec::from_iter(openings(100..355).chain([create_transfer(1, USD, 1)]));
        let first = create_transaction(0, 0, 0, &Vec::from_iter(openings(10..20)));
        chain.admit_at(0, &[first, create_transaction(1, 0, 0, &overdraft)]);
        assert_eq!(chain.append_block(time_ms, u64::MAX).rejections.0.len(), rejection_count);
    }
}

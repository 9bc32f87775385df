use std::time::Duration;

use nilvara_ledger::{Admission::*, *};
use nilvara_types::*;

use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_three_senders() -> Setup {
    Setup::new(&[0, 1, 2].map(|account| (account, NATIVE_ASSET, 1_000_000)))
}

/// Returns the no-ops with `sequences` of the accounts 0 and 2.
fn create_busy_lanes(sequences: std::ops::Range<u64>) -> Vec<Transaction> {
    sequences.flat_map(|sequence| [0, 2].map(|sender| create_noop(sender, sequence))).collect()
}

#[test]
fn one_sender_cannot_close_the_mempool_to_other_senders() {
    let mut setup = Setup::with_two_accounts();
    setup.limits.max_bytes = 1 << 20;
    // In order, behind a gap, and as fills of the gap before sequence 999.
    for sequences in [Vec::from_iter(0..60), Vec::from_iter(1..60), [999].into_iter().chain(0..60).collect()] {
        let create_large = |&sequence| create_transaction(0, 0, sequence, &vec![Operation::Noop; 256]);
        let flood = Vec::from_iter(sequences.iter().map(create_large));
        for (origin, max_payload_bytes) in [(Origin::Local, 1 << 20), (Origin::Peer, 1 << 20), (Origin::Peer, 6_000)] {
            setup.genesis.parameters.max_payload_bytes = max_payload_bytes;
            let mut ledger = setup.create_ledger().unwrap();
            ledger.admit_transactions(&flood, origin, START);
            for request in (0..20).rev().map(|sequence| [create_noop(1, sequence)]) {
                assert_eq!(ledger.reader().precheck_transactions(&request), [Ok(Admitted)]);
                assert_eq!(ledger.admit_transactions(&request, Origin::Local, START), [Ok(Admitted)]);
            }
            assert!(!ledger.reader().is_congested());
        }
    }
}

#[test]
fn peers_have_space_for_all_that_one_request_adds() {
    let mut setup = Setup::with_two_accounts();
    setup.limits.max_bytes = 160 * estimate_memory(&create_noop(0, 0));
    let request = Vec::from_iter((0..160).map(|sequence| create_noop(0, sequence)));
    let admitted_counts = [Origin::Local, Origin::Peer].map(|origin| {
        let mut chain = setup.create_chain();
        chain.ledger.admit_transactions(&request, origin, START);
        assert!(chain.ledger.reader().limits_any_sender());
        let admitted_count = chain.append_final(&[], WHOLE_MEMPOOL).transactions.len();
        assert!(!chain.ledger.reader().limits_any_sender());
        admitted_count
    });
    assert_eq!(admitted_counts, [61, 80]);
}

#[test]
fn precheck_and_admission_name_the_cause() {
    let mut chain = Setup::with_two_accounts().create_chain();
    chain.settle_all(&[create_noop(0, 0)]);
    let create_variant = |fee| edit_transaction(create_noop(0, 1), |body| body.fee = fee);
    for (transaction, expected) in [
        (create_noop(0, 0), Err(AdmissionError::SequenceConsumed { sequence: 0, next_sequence: 1 })),
        (create_noop(5, 0), Err(AdmissionError::CannotPayFee { balance: 0, required: 10 })),
        (create_transaction(0, 0, 1, &[create_transfer(1, 3, 1)]), Err(AdmissionError::UnknownAsset(3))),
        (create_variant(9), Err(AdmissionError::FeeTooLow { fee: 9, minimum: 10 })),
        (create_variant(10), Ok(Admitted)),
        (create_variant(11), Ok(Admitted)),
        (create_variant(12), Ok(Admitted)),
        (create_variant(13), Ok(Admitted)),
        (create_variant(14), Err(AdmissionError::TooManyConflicts)),
        (create_variant(10), Ok(Duplicate)),
    ] {
        assert_eq!(chain.ledger.reader().precheck_transactions(std::slice::from_ref(&transaction))[0], expected);
        assert_eq!(chain.admit_one(&transaction), expected);
    }
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, [create_variant(10)]);
    assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
}

#[test]
fn pending_fees_cannot_exceed_the_balance() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 25)]).create_chain();
    let results =
        chain.ledger.admit_transactions(&[0, 1, 2].map(|sequence| create_noop(0, sequence)), Origin::Peer, START);
    assert_eq!(results, [Ok(Admitted), Ok(Admitted), Err(AdmissionError::CannotPayFee { balance: 25, required: 30 })]);
}

#[test]
fn busy_sender_leaves_room_for_others_and_for_its_own_gap() {
    let mut setup = Setup::new(&(0..100).map(|account| (account, NATIVE_ASSET, 100_000)).collect::<Vec<_>>());
    setup.limits.max_bytes = 100_000;
    let mut chain = setup.create_chain();
    let [gap, after_gap] = [0, 1].map(|sequence| create_transaction(0, 1, sequence, &[Operation::Noop]));
    chain.admit_one(&after_gap).unwrap();
    let busy_error = (0..1000).find_map(|sequence| chain.admit_one(&create_noop(0, sequence)).err()).unwrap();
    assert_eq!(chain.admit_one(&gap), Ok(Admitted));
    assert_eq!(chain.admit_one(&create_noop(1, 0)), Ok(Admitted));
    let full_error = (2..99).find_map(|sender| chain.admit_one(&create_noop(sender, 0)).err()).unwrap();
    assert_eq!((busy_error, full_error), (AdmissionError::SenderLimit, AdmissionError::Full));
    assert!(busy_error.is_retryable() && full_error.is_retryable());
    let usage = chain.ledger.reader().get_mempool_usage();
    assert!((99_000..=100_000).contains(&usage.waiting_bytes));

    chain.propose_block(WHOLE_MEMPOOL);
    assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage { waiting_count: 0, waiting_bytes: 0, ..usage });
    assert_eq!(chain.admit_one(&create_noop(99, 0)), Ok(Admitted));
}

fn precheck_new_broker_after_flood(spammer_count: u32) -> Result<Admission, AdmissionError> {
    let mut setup = Setup::new(&Vec::from_iter((0..=spammer_count).map(|account| (account, NATIVE_ASSET, 1_000_000))));
    // A sender's share of the congested mempool is two transactions.
    setup.limits.max_bytes = 2 * 4_096 * estimate_memory(&create_noop(0, 0));
    let mut ledger = setup.create_ledger().unwrap();
    for sequence in 0..6 {
        for sender in 1..=spammer_count {
            let transactions = [create_noop(sender, sequence)];
            if ledger.reader().precheck_transactions(&transactions)[0].is_ok() {
                ledger.admit_transactions(&transactions, Origin::Local, START);
            }
        }
    }
    ledger.reader().precheck_transactions(&[create_noop(0, 0)])[0]
}

#[test]
fn a_flood_from_3_000_accounts_leaves_space_for_a_new_broker() {
    assert_eq!(precheck_new_broker_after_flood(3_000), Ok(Admitted));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_flood_from_any_number_of_accounts_leaves_space_for_a_new_broker() {
    assert_eq!(
        precheck_new_broker_after_flood(6_000),
        Ok(Admitted),
        "known issue: each account gets one transaction in"
    );
}

#[test]
fn a_light_sender_with_a_history_is_admitted_after_a_flood_has_exceeded_the_limit_of_clients() {
    let mut setup = Setup::new(&Vec::from_iter((0..100).map(|account| (account, NATIVE_ASSET, 1_000_000))));
    setup.limits.max_bytes = 4_096 * estimate_memory(&create_noop(0, 0));
    let mut chain = setup.create_chain();
    for sequence in 0..20 {
        chain.admit_at(1_000 * sequence, &[create_noop(0, sequence)]);
        chain.append_final(&[], WHOLE_MEMPOOL);
    }
    // Three quarters of the mempool.
    (2..98).for_each(|sender| chain.admit_at(20_000, &Vec::from_iter((0..32).map(|index| create_noop(sender, index)))));
    let results = chain.ledger.reader().precheck_transactions(&[create_noop(0, 20), create_noop(1, 0)]);
    assert_eq!(results, [Ok(Admitted), Err(AdmissionError::Full)]);
}

#[test]
fn large_batches_that_pass_the_precheck_together_leave_space_for_a_single_payment() {
    let mut setup = Setup::new(&Vec::from_iter((0..100).map(|account| (account, NATIVE_ASSET, 1_000_000))));
    let payments = Vec::from_iter((0..256).map(|id| create_transfer_payment(id, 0, NATIVE_ASSET, 1)));
    let batches = Vec::from_iter((1..100).map(|sender| create_batch(sender, 0, &payments)));
    setup.limits.max_bytes = 120 * estimate_memory(&batches[0]);
    let mut ledger = setup.create_ledger().unwrap();
    assert!(ledger.reader().precheck_transactions(&batches).iter().all(Result::is_ok));
    ledger.admit_transactions(&batches, Origin::Local, START);
    assert_eq!(ledger.reader().precheck_transactions(&[create_noop(0, 0)]), [Ok(Admitted)]);
}

#[test]
fn transactions_that_may_never_pay_cannot_fill_the_mempool() {
    let mut setup = Setup::new(&(0..40).map(|account| (account, NATIVE_ASSET, 1_000)).collect::<Vec<_>>());
    setup.limits.max_bytes = 200_000;
    for has_gap in [true, false] {
        let mut chain = setup.create_chain();
        for sender in 1..40 {
            let drain = create_transaction(sender, 0, 0, &[create_transfer(50, NATIVE_ASSET, 1_000 - FEE)]);
            let noops = (1..20).map(|sequence| create_noop(sender, sequence));
            let transactions: Vec<_> = (!has_gap).then_some(drain).into_iter().chain(noops).collect();
            chain.ledger.admit_transactions(&transactions, Origin::Peer, START);
        }
        assert_eq!(chain.admit_one(&create_noop(0, 1)), Err(AdmissionError::Full));
        assert_eq!([0, 1].map(|sequence| chain.admit_one(&create_noop(0, sequence))), [Ok(Admitted); 2]);
    }
}

#[test]
fn a_reordered_lane_counts_as_congestion_and_clients_leave_a_reserve_to_gossip() {
    let mut setup = create_three_senders();
    setup.limits.max_bytes = 140 * estimate_memory(&create_noop(0, 0));
    let mut ledger = setup.create_ledger().unwrap();
    ledger.admit_transactions(&create_busy_lanes(1..50), Origin::Peer, START);
    assert!(!ledger.reader().is_congested());
    ledger.admit_transactions(&create_busy_lanes(0..1), Origin::Peer, START);
    assert!(ledger.reader().is_congested());
    assert_eq!(ledger.reader().precheck_transactions(&[create_noop(1, 0)])[0], Err(AdmissionError::Full));
    assert_eq!(ledger.admit_transactions(&[create_noop(1, 0)], Origin::Peer, START), [Ok(Admitted)]);
}

#[test]
fn congestion_refuses_busy_clients_before_gossip_and_gaps_do_not_cause_it() {
    let mut setup = create_three_senders();
    for (max_bytes, max_payload_bytes, first_sequence, expected) in [
        (130_000, 1 << 20, 0, Err(AdmissionError::SenderLimit)),
        (1 << 20, 5_000, 0, Err(AdmissionError::SenderLimit)),
        (1 << 20, 10_000, 0, Ok(Admitted)),
        (1 << 20, 1 << 20, 0, Ok(Admitted)),
        (1 << 20, 5_000, 1, Ok(Admitted)),
    ] {
        (setup.limits.max_bytes, setup.genesis.parameters.max_payload_bytes) = (max_bytes, max_payload_bytes);
        let mut ledger = setup.create_ledger().unwrap();
        let transactions = create_busy_lanes(first_sequence..50);
        ledger.admit_transactions(&transactions, Origin::Peer, START);
        assert_eq!(ledger.reader().precheck_transactions(&[create_noop(0, 50)])[0], expected);
        assert_eq!(ledger.reader().precheck_transactions(&[create_noop(1, 0)])[0], Ok(Admitted));
        assert_eq!(ledger.admit_transactions(&[create_noop(0, 51)], Origin::Peer, START), [Ok(Admitted)]);
        assert_eq!(ledger.reader().precheck_transactions(&[create_noop(0, 50)])[0], Ok(Admitted));
    }
}

#[test]
fn congestion_leaves_a_sender_within_its_fair_share_more_than_a_4096th() {
    let mut setup = create_three_senders();
    (setup.limits.max_bytes, setup.genesis.parameters.max_payload_bytes) = (1 << 20, 5_000);
    let mut ledger = setup.create_ledger().unwrap();
    ledger.admit_transactions(&create_busy_lanes(0..50), Origin::Peer, START);
    ledger.admit_transactions(&[create_noop(1, 0)], Origin::Peer, START);
    let requests = [create_noop(1, 1), create_noop(0, 50)];
    assert_eq!(ledger.reader().precheck_transactions(&requests), [Ok(Admitted), Err(AdmissionError::SenderLimit)]);
    let results = ledger.reader().precheck_with_limits(&requests[..1], [0, usize::MAX]);
    assert_eq!(results, [Err(AdmissionError::Congested(nilvara_types::Priority::Normal))]);
}

#[test]
fn a_flood_from_4_000_accounts_leaves_space_for_established_clients() {
    const CLIENT_COUNT: u32 = 100;
    const ACCOUNT_COUNT: u32 = CLIENT_COUNT + 4_000;
    let mut setup = Setup::new(&Vec::from_iter((0..ACCOUNT_COUNT).map(|account| (account, NATIVE_ASSET, 1_000_000))));
    setup.limits.max_bytes = 24 << 20;
    let (mut chain, mut client_refusal_count, mut spam_refusal_count) = (setup.create_chain(), 0, 0);
    let reader = chain.ledger.reader();
    // Each step takes 250 ms, and ends with a block of 1,000 payments. The flood offers four times that from step 40.
    for step in 0..80 {
        let (time_ms, height) = (250 * u64::from(step), chain.ledger.final_height());
        let senders = (CLIENT_COUNT..if step < 40 { 0 } else { ACCOUNT_COUNT }).chain(0..CLIENT_COUNT);
        let mut byte_count = 0;
        for sender in senders {
            let request = [create_batch(sender, height, &[create_transfer_payment(step, 0, NATIVE_ASSET, 1)])];
            byte_count = request[0].encoded_length() as u64;
            match reader.precheck_transactions(&request)[0] {
                Ok(_) => chain.admit_at(time_ms, &request),
                Err(_) if sender < CLIENT_COUNT => client_refusal_count += 1,
                Err(_) => spam_refusal_count += 1,
            }
        }
        if reader.limits_any_sender() {
            chain.ledger.record_congestion(Duration::from_millis(time_ms));
        }
        chain.append_block(time_ms, 1_000 * byte_count);
    }
    assert!(spam_refusal_count > 50_000, "spam_refusal_count is {spam_refusal_count}");
    assert_eq!(client_refusal_count, 0);
}

#[test]
fn a_mempool_full_of_gaps_accepts_a_request_in_order_and_refuses_further_gaps() {
    // At 150 of 200, `check_capacity` too refuses a transaction behind a gap.
    for gap_count in [26, 150] {
        let mut setup = create_three_senders();
        setup.limits.max_bytes = 200 * estimate_memory(&create_noop(0, 0));
        let mut ledger = setup.create_ledger().unwrap();
        let transactions = create_busy_lanes(10..10 + gap_count / 2);
        assert!(ledger.admit_transactions(&transactions, Origin::Peer, START).iter().all(Result::is_ok));
        assert!(!ledger.reader().is_congested());
        let request = [(0, 0), (1, 0), (0, 1), (1, 1), (0, 3), (0, 4)];
        let results =
            ledger.reader().precheck_transactions(&request.map(|(sender, sequence)| create_noop(sender, sequence)));
        assert_eq!(results[..4], [Ok(Admitted); 4]);
        assert_eq!(results[4..], [Err(AdmissionError::Full); 2]);
    }
}

#[test]
fn lane_of_100_000_transactions_arrives_in_reverse_and_settles_in_one_block() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions: Vec<_> = (0..100_000).rev().map(|sequence| create_noop(0, sequence)).collect();
    assert!(chain.ledger.admit_transactions(&transactions, Origin::Peer, START).iter().all(Result::is_ok));
    assert_eq!(chain.ledger.reader().list_pending_sequences(&derive_key(0)), [(0, 0..=99_999)]);
    assert!(chain.append_final(&[], WHOLE_MEMPOOL).transactions.iter().eq(transactions.iter().rev()));
}

#[test]
fn selection_is_oldest_first_within_the_age_and_size_limits() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.parameters.max_payload_bytes = 3 * create_noop(0, 0).encoded_length() as u64;
    let mut chain = setup.create_chain();
    let transactions = [create_noop(1, 0), create_noop(0, 0), create_noop(1, 1), create_noop(0, 1)];
    for (batch, seconds) in transactions.chunks(1).zip(0..) {
        chain.ledger.admit_transactions(batch, Origin::Peer, SECOND * seconds);
    }
    assert_eq!(
        *chain.propose_block(Selection::Mempool { arrived_by: SECOND, max_bytes: u64::MAX }).1.transactions,
        transactions[..2]
    );
    assert_eq!(*chain.propose_block(WHOLE_MEMPOOL).1.transactions, transactions[..3]);
}

#[test]
fn validity_is_reported_before_the_mempool_records_the_block() {
    let (setup, transactions) = (Setup::with_two_accounts(), [create_noop(0, 0)]);
    let (block, executed) = setup.create_chain().propose_block(Selection::Given(&transactions));
    let mut validator = setup.create_ledger().unwrap();
    validator.admit_transactions(&transactions, Origin::Peer, START);
    let (reader, mut report) = (validator.reader(), None);
    let report_validity =
        |payload: &ExecutedPayload| report = Some((payload.clone(), reader.get_mempool_usage().waiting_count));
    validator.check_and_report_payload(&block, executed.transactions.clone(), START, report_validity).unwrap();
    assert_eq!((report, reader.get_mempool_usage().waiting_count), (Some((executed, 1)), 0));
}

#[test]
fn reorganization_keeps_admitted_transactions_and_drops_the_others() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let reader = chain.ledger.reader();
    let transactions = [0, 1, 2, 3].map(|sequence| create_noop(0, sequence));
    chain.ledger.admit_transactions(&transactions[..1], Origin::Peer, START);
    chain.admit_one(&transactions[1]).unwrap();
    let (losing_block, _) = chain.propose_block(Selection::Given(&transactions));
    assert_eq!(reader.precheck_transactions(&transactions[2..3])[0], Ok(Admitted));
    assert_eq!(chain.admit_one(&transactions[2]), Ok(Duplicate));
    assert_eq!(reader.find_pending(transactions[3].id()).unwrap().blocks, [(1, losing_block.hash())]);
    assert_eq!(chain.ledger.list_local_waiting(SECOND, 10), []);

    chain.settle_all(&[]);
    assert_eq!(reader.find_pending(transactions[3].id()), None);
    assert_eq!(chain.ledger.list_local_waiting(SECOND, 10), transactions[1..3]);
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, transactions[..3]);
}

#[test]
fn a_transaction_of_a_discarded_block_is_gossiped_again_while_the_next_block_contains_it() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions = [0, 1, 2, 3].map(|sequence| create_noop(0, sequence));
    chain.ledger.admit_transactions(&transactions[..1], Origin::Peer, START);
    chain.admit_one(&transactions[1]).unwrap();
    chain.propose_block(WHOLE_MEMPOOL);
    chain.settle_all(&[]);
    chain.admit_one(&transactions[2]).unwrap();
    let (block, payload) = chain.propose_block(WHOLE_MEMPOOL);
    assert_eq!(*payload.transactions, transactions[..3]);
    chain.admit_one(&transactions[3]).unwrap();
    assert_eq!(chain.ledger.list_local_waiting(SECOND, 10), [create_noop(0, 1), create_noop(0, 3)]);
    assert_eq!(chain.ledger.count_regossip_candidates(), 3);

    chain.finalize_block(&block);
    assert_eq!(chain.ledger.list_local_waiting(SECOND, 10), transactions[3..]);
}

#[test]
fn selection_takes_the_transactions_of_a_rival_block() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions = [0, 1].map(|sequence| create_noop(0, sequence));
    chain.propose_block(Selection::Given(&transactions));
    let (empty_block, _) = chain.propose_block(Selection::Given(&[]));
    assert_eq!(*chain.propose_on(&empty_block, &[], WHOLE_MEMPOOL).1.transactions, transactions);
}

#[test]
fn rival_that_one_branch_has_superseded_still_counts_on_another() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions = [0, 1].map(|sequence| create_noop(0, sequence));
    chain.ledger.admit_transactions(&transactions, Origin::Peer, SECOND);
    // Each sibling supersedes the other.
    for sibling in [1, 2].map(|miner| {
        let parent = chain.final_block.clone();
        chain.propose_on(&parent, &[derive_key(miner)], WHOLE_MEMPOOL).0
    }) {
        assert!(chain.propose_on(&sibling, &[], WHOLE_MEMPOOL).1.transactions.is_empty());
    }
    let (empty_block, _) = chain.propose_block(Selection::Given(&[]));
    assert_eq!(*chain.propose_on(&empty_block, &[], WHOLE_MEMPOOL).1.transactions, transactions);
}

#[test]
fn rival_with_one_unconsumed_slot_at_any_index_is_not_superseded() {
    let transactions: Vec<_> = (0..300).map(|lane| create_transaction(0, lane, 0, &[Operation::Noop])).collect();
    for omitted_index in 0..transactions.len() {
        let mut chain = Setup::with_two_accounts().create_chain();
        let mut included = transactions.clone();
        let omitted = included.remove(omitted_index);
        chain.propose_block(Selection::Given(&transactions));
        let (block, _) = chain.propose_block(Selection::Given(&included));
        assert_eq!(*chain.propose_on(&block, &[], WHOLE_MEMPOOL).1.transactions, [omitted]);
    }
}

#[test]
fn eviction_removes_only_old_transactions_that_cannot_execute() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let timeout = MempoolLimits::default().stale_timeout;
    let slots = [(0, 0), (0, 1), (0, 3), (0, u64::MAX), (1, 0), (1, 1)];
    chain.ledger.admit_transactions(
        &slots.map(|(sender, sequence)| create_noop(sender, sequence)),
        Origin::Local,
        START,
    );
    chain.ledger.admit_transactions(&[create_noop(0, 4)], Origin::Local, SECOND);
    chain.settle_all(&[create_transaction(1, 9, 0, &[create_transfer(0, NATIVE_ASSET, 1_000_000 - FEE)])]);
    assert_eq!(chain.ledger.evict_stale(timeout - SECOND), 0);
    assert_eq!(chain.ledger.evict_stale(timeout), 4);
    assert_eq!(chain.ledger.reader().list_pending_sequences(&derive_key(0)), [(0, 0..=1), (0, 4..=4)]);
    assert_eq!(chain.ledger.evict_stale(timeout * 100), 1);
    assert_eq!(chain.ledger.reader().get_mempool_usage().pending_count, 2);
}

#[test]
fn transactions_that_lost_their_funds_do_not_keep_the_mempool_congested() {
    let mut setup = create_three_senders();
    setup.limits.max_bytes = 1 << 20;
    let mut chain = setup.create_chain();
    for (sender, sequence) in (0..18).flat_map(|sequence| [(0, sequence), (2, sequence)]) {
        chain.admit_one(&create_transaction(sender, 1, sequence, &vec![Operation::Noop; 256])).unwrap();
    }
    let (reader, payment) = (chain.ledger.reader(), create_noop(1, 0));
    let run_eviction = |chain: &mut Chain, seconds: std::ops::Range<u64>| {
        seconds.map(|second| chain.ledger.evict_stale(Duration::from_secs(second))).sum::<usize>()
    };
    assert_eq!(run_eviction(&mut chain, 0..5), 0);
    assert_eq!(reader.precheck_transactions(std::slice::from_ref(&payment)), [Err(AdmissionError::Full)]);

    // Another node has accepted the transactions that take the funds.
    chain.settle_all(
        &[0, 2].map(|sender| create_transaction(sender, 0, 0, &[create_transfer(1, NATIVE_ASSET, 1_000_000 - FEE)])),
    );
    assert_eq!(run_eviction(&mut chain, 5..8), 36);
    assert_eq!([(); 2].map(|()| chain.ledger.take_evicted().len()), [36, 0]);
    assert_eq!(reader.precheck_transactions(&[payment]), [Ok(Admission::Admitted)]);
}

#[test]
fn tentative_blocks_count_against_the_limit_beside_a_large_state() {
    let mut setup = Setup::new(&Vec::from_iter((0..200).map(|account| (account, NATIVE_ASSET, 100_000))));
    setup.limits.max_bytes = 100 * estimate_memory(&create_noop(0, 0));
    for (large_state_cell_count, sender_count, expected) in
        [(401, 200, (200, false)), (400, 200, (126, true)), (400, 1, (76, false))]
    {
        setup.limits.large_state_cell_count = large_state_cell_count;
        let mut chain = setup.create_chain();
        let (reader, mut tip) = (chain.ledger.reader(), chain.final_block.clone());
        let transactions =
            Vec::from_iter((0..200).map(|index| create_noop(index % sender_count, (index / sender_count).into())));
        for request in transactions.chunks(20) {
            chain.ledger.admit_transactions(request, Origin::Local, START);
            tip = chain.propose_on(&tip, &[], WHOLE_MEMPOOL).0;
        }
        assert_eq!((reader.get_mempool_usage().pending_count, reader.is_congested()), expected);
        chain.append_final(&[], WHOLE_MEMPOOL);
        assert!(!reader.limits_any_sender());
    }
}

#[test]
fn transactions_behind_a_gap_do_not_keep_a_newer_one_from_being_gossiped_again() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions = [create_noop(0, 1), create_noop(0, 2), create_noop(1, 0)];
    assert!(transactions.iter().all(|transaction| chain.admit_one(transaction).is_ok()));
    assert_eq!(chain.ledger.list_local_waiting(SECOND, 2), [create_noop(1, 0), create_noop(0, 1)]);
}

#[test]
fn network_without_fees_admits_every_existing_account() {
    let mut setup = Setup::new(&[(0, USD, 100), (1, USD, 100)]);
    setup.genesis.operation_fee = 0;
    let mut chain = setup.create_chain();
    let transactions = [0, 5].map(|sender| {
        edit_transaction(create_transaction(sender, 0, 0, &[create_transfer(1, USD, 1)]), |body| body.fee = 0)
    });
    assert_eq!(chain.ledger.reader().precheck_transactions(&transactions)[0], Ok(Admitted));
    assert_eq!(chain.admit_one(&transactions[0]), Ok(Admitted));
    assert_eq!(chain.admit_one(&transactions[1]), Err(AdmissionError::UnknownSender));
    let executed = chain.append_final(&[], WHOLE_MEMPOOL);
    assert_eq!(*executed.transactions, transactions[..1]);
    assert!(executed.rejections.0.is_empty());
}

//! The admission and selection of batches.

use std::slice::from_ref;

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{SeedableRng, seq::SliceRandom};

use crate::fixture::*;

const W: u64 = PAYMENT_WINDOW_HEIGHTS;

/// Accounts 0 to 8 can pay fees, and account 0 has 100 USD.
fn create_setup() -> Setup {
    Setup::new(&Vec::from_iter((0..9).map(|account| (account, NATIVE_ASSET, 1 << 30)).chain([(0, USD, 100)])))
}

fn create_attempt(checked_height: u64, ids: &[u32], amount: Amount) -> Transaction {
    create_batch(0, checked_height, &Vec::from_iter(ids.iter().map(|&id| create_transfer_payment(id, 1, USD, amount))))
}

fn is_pending(chain: &Chain, transaction: &Transaction) -> bool {
    chain.ledger.reader().find_pending(transaction.id()).is_some()
}

#[test]
fn an_attempt_leaves_once_a_final_block_has_decided_all_of_its_ids() {
    let mut chain = create_setup().create_chain();
    let [winner, loser, partial] =
        [create_attempt(0, &[1], 1), create_attempt(0, &[1], 2), create_attempt(0, &[1, 2], 3)];
    let later = create_attempt(1, &[1], 4);
    chain.admit_at(0, &[winner.clone(), loser.clone(), partial.clone(), later.clone()]);
    let (block, _) = chain.propose_block(Selection::Given(from_ref(&winner)));
    let list_attempts = |chain: &Chain| {
        let ids = [1, 2, 3].map(|id| create_payment(id, Action::Cancel).id);
        let attempts = chain.ledger.reader().list_pending_attempts(&derive_key(0), &ids).into_iter();
        Vec::from_iter(attempts.map(|list| Vec::from_iter(list.into_iter().map(|pending| pending.transaction))))
    };
    assert_eq!(list_attempts(&chain)[0].len(), 4);
    chain.finalize_block(&block);
    assert_eq!(list_attempts(&chain), [vec![partial.clone(), later], vec![partial], vec![]]);
    for transaction in [winner, loser] {
        assert_eq!(chain.admit_one(&transaction), Err(AdmissionError::PaymentsDecided { checked_height: 0 }));
    }
    chain.append_final(&[], WHOLE_MEMPOOL);
    assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
}

#[test]
fn a_batch_waits_for_its_checked_height_and_leaves_with_its_window() {
    let mut chain = create_setup().create_chain();
    let expected = AdmissionError::CheckedHeightAhead { checked_height: 65, final_height: 0 };
    assert_eq!(chain.admit_one(&create_attempt(65, &[1], 1)), Err(expected));
    chain.admit_at(0, &[create_attempt(2, &[1], 1)]);
    assert_eq!([(); 3].map(|()| chain.append_final(&[], WHOLE_MEMPOOL).transactions.len()), [0, 0, 1]);

    let unselected = create_attempt(3, &[2], 1);
    chain.admit_at(0, from_ref(&unselected));
    chain.advance_to(W + 2);
    let expected = Err(AdmissionError::OutdatedBatch { checked_height: 18, min_checked_height: 19 });
    assert_eq!(chain.ledger.reader().precheck_transactions(&[create_attempt(18, &[3], 1)]), [expected]);
    assert!(is_pending(&chain, &unselected));
    chain.advance_to(W + 3);
    assert!(!is_pending(&chain, &unselected));
}

#[test]
fn a_cancellation_precedes_the_waiting_attempts_even_at_their_limit() {
    for action in [Action::Cancel, Action::Close] {
        let mut chain = create_setup().create_chain();
        chain.admit_at(
            5,
            &Vec::from_iter((1..=MAX_PAYMENT_ATTEMPTS as u64).map(|amount| create_attempt(0, &[1], amount))),
        );
        let payment = create_payment(1, action);
        assert_eq!(chain.admit_one(&create_attempt(0, &[2, 1], 1)), Err(AdmissionError::TooManyAttempts(payment.id)));
        let cancellation = [create_batch(0, 0, &[payment])];
        chain.admit_at(900, &cancellation);
        assert_eq!(*chain.append_block(1_000, u64::MAX).transactions, cancellation);
        assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
    }
}

#[test]
fn pending_fees_count_against_the_paying_account_which_can_be_drained() {
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1_000), (1, NATIVE_ASSET, 5 * FEE)]).create_chain();
    let sponsor = |id| {
        let batch = draft_batch(0, 0, &[create_payment(id, Action::Cancel)]);
        approve_batch(Batch { fee_payer: Some(derive_key(1)), ..batch }, &[0], &[1])
    };
    chain.admit_at(0, &[sponsor(1), sponsor(2)]);
    assert_eq!(chain.admit_one(&sponsor(3)), Err(AdmissionError::CannotPayFee { balance: 50, required: 60 }));
    chain.settle_all(&[create_batch(1, 0, &[create_transfer_payment(1, 0, NATIVE_ASSET, 4 * FEE)])]);
    assert_eq!(chain.append_final(&[], WHOLE_MEMPOOL).transactions.len(), 0);
    assert_eq!(chain.ledger.evict_stale(MempoolLimits::default().stale_timeout), 2);
}

#[test]
fn a_policy_change_of_the_sender_or_the_fee_payer_evicts_a_batch_until_it_has_new_signatures() {
    for (account, signers) in [(0, [5, 1]), (1, [0, 5])] {
        let mut chain = create_setup().create_chain();
        let batch = Batch { fee_payer: Some(derive_key(1)), ..draft_batch(0, 0, &[create_payment(1, Action::Cancel)]) };
        let [old, renewed] = [[0, 1], signers].map(|keys| approve_batch(batch.clone(), &keys[..1], &keys[1..]));
        chain.admit_at(0, from_ref(&old));
        chain.settle_all(&[create_batch(account, 0, &[create_payment(2, Action::SetPolicy(create_policy(1, &[5])))])]);
        assert_eq!(chain.ledger.take_evicted(), [old]);
        assert_eq!(chain.admit_one(&renewed), Ok(Admission::Admitted));
        assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, [renewed]);
    }
}

#[test]
fn a_batch_of_a_losing_block_is_selected_on_the_other_branch_and_waits_again() {
    let mut chain = create_setup().create_chain();
    let (batches, genesis) = ([create_attempt(0, &[1], 1)], chain.final_block.clone());
    chain.admit_at(0, &batches);
    chain.propose_block(WHOLE_MEMPOOL);
    let (winner, _) = chain.propose_on(&genesis, &[derive_key(1)], Selection::Given(&[]));
    let (child, executed) = chain.propose_on(&winner, &[], WHOLE_MEMPOOL);
    assert_eq!(*executed.transactions, batches);
    assert_eq!(chain.propose_on(&child, &[], WHOLE_MEMPOOL).1.transactions.len(), 0);
    chain.ledger.discard_blocks(&[child.hash()]);
    chain.finalize_block(&winner);
    assert_eq!(chain.ledger.reader().get_mempool_usage().waiting_count, 1);
}

#[test]
fn dependent_batches_settle_in_any_arrival_order() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for account_count in [2, 3, 9].repeat(20) {
        let create_link = |index: u32| {
            create_batch(
                index % account_count,
                0,
                &[create_transfer_payment(index, (index + 1) % account_count, USD, 100)],
            )
        };
        let (mut chain, mut batches) = (create_setup().create_chain(), Vec::from_iter((0..8).map(create_link)));
        batches.shuffle(&mut rng);
        for (batch, time_ms) in batches.chunks(1).zip((0..).step_by(200)) {
            chain.admit_at(time_ms, batch);
            assert_eq!(chain.append_block(time_ms, u64::MAX).rejections.0, []);
        }
        assert_eq!(chain.ledger.reader().get_mempool_usage(), MempoolUsage::default());
    }
}

#[test]
fn an_unfunded_batch_is_rejected_after_a_timeout_that_is_shorter_beside_a_funded_payment() {
    for (batch, timeout_ms) in [(create_attempt(0, &[1, 2], 101), 3_000), (create_attempt(0, &[1, 2], 60), 500)] {
        let mut chain = create_setup().create_chain();
        chain.admit_at(0, from_ref(&batch));
        assert_eq!(chain.append_block(timeout_ms - 1, u64::MAX).transactions.len(), 0);
        let rejections = chain.append_block(timeout_ms, u64::MAX).rejections;
        assert_eq!(rejections.find_payment_reason(0, 1), Some(RejectionReason::InsufficientFunds));
    }
}

/// Two seconds of 10,000 payments/s wait for each block, and finality lags by a further two blocks.
#[test]
fn one_account_sends_20_000_payments_per_block_singly_or_in_batches() {
    for batch_length in [1, 250] {
        let mut chain = create_setup().create_chain();
        let (mut ids, mut tip) = (0.., chain.final_block.clone());
        for _ in 0..3 {
            let mut create_payment = |_| create_transfer_payment(ids.next().unwrap(), 1, NATIVE_ASSET, 1);
            let payments = Vec::from_iter((0..20_000).map(&mut create_payment));
            let batches = Vec::from_iter(payments.chunks(batch_length).map(|payments| create_batch(0, 0, payments)));
            for request in batches.chunks(1_000) {
                let prechecks = chain.ledger.reader().precheck_transactions(request);
                let results = chain.ledger.admit_transactions(request, Origin::Local, START);
                assert!(prechecks.iter().chain(&results).all(|result| *result == Ok(Admission::Admitted)));
            }
            let (block, executed) = chain.propose_on(&tip, &[], WHOLE_MEMPOOL);
            assert_eq!((&*executed.transactions, executed.rejections.0.len()), (&batches, 0));
            tip = block;
        }
    }
}

#[test]
fn one_account_cannot_fill_the_mempool_with_batches() {
    let mut setup = create_setup();
    setup.limits.max_bytes = 1 << 20;
    let mut chain = setup.create_chain();
    let create_spam = |index: u32| create_attempt(60, &Vec::from_iter(index * 256..(index + 1) * 256), 1);
    let results = chain.ledger.admit_transactions(&Vec::from_iter((0..100).map(create_spam)), Origin::Peer, START);
    assert_eq!(results[99], Err(AdmissionError::SenderLimit));
    assert!(chain.ledger.reader().get_mempool_usage().waiting_bytes < setup.limits.max_bytes * 5 / 8);
    assert_eq!(chain.admit_one(&create_batch(1, 0, &[create_payment(1, Action::Cancel)])), Ok(Admission::Admitted));
}

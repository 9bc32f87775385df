//! Identical calls without a key that time out, are killed and are retried beside each other.

use std::collections::HashSet;

use nilvara_client::{Deduplication, Error, JournalEntry, Payment, PaymentJournal, PaymentKey, types::TransactionId};
use nilvara_http::test_node::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    TestWallet, WAIT, create_client,
    idempotency::{NO_WAIT, get_unresolved},
    open_wallet,
};

/// Leaves `payment` running, with its transaction in the journal.
async fn sign_payment(payment: &mut Payment<'_>) -> TransactionId {
    *get_unresolved(payment.settle(NO_WAIT, |_| Ok(()), |_| {}).await).id()
}

async fn report_payment(mut payment: Payment<'_>) -> TransactionId {
    payment.skip_outcome();
    payment.settle(WAIT, |_| Ok(()), |_| {}).await.unwrap().id
}

enum CallState<'a> {
    Registered(Box<JournalEntry>),
    Claimed(Box<Payment<'a>>),
    Ended,
}

/// An orphan is a call whose caller has started a retry, and no longer reads its result.
#[tokio::test]
async fn confirmed_calls_match_payments_one_to_one() {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 5));
    let (client, key) = (create_client(&[&node]), PaymentKey::new(transfer.recipient, &transfer.reference));
    for seed in 0..200 {
        let wallet = open_wallet(&client).await;
        let (journal, mut rng) = (PaymentJournal::new(wallet.state_directory.path()), StdRng::seed_from_u64(seed));
        let register_call = |is_retry| {
            CallState::Registered(journal.register_call(&wallet.address(), &key, "USD", "5", is_retry).unwrap().into())
        };
        let claim_entry = |entry| wallet.begin_registered_payment(transfer.clone(), entry).map(Box::new);
        let caller_count = rng.random_range(1..4);
        let begin_call =
            |_| CallState::Claimed(wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap().into());
        let mut calls: Vec<_> = (0..caller_count).map(begin_call).map(|state| (state, false)).collect();
        let (mut signed, mut confirmed) = (HashSet::new(), HashSet::new());
        while !calls.is_empty() {
            let (state, mut is_orphan) = calls.swap_remove(rng.random_range(0..calls.len()));
            let action = rng.random_range(0..5);
            let next_state = match (state, action) {
                (CallState::Registered(entry), 0..=2) => match claim_entry(*entry) {
                    Err(Error::AmbiguousRetry(_)) => {
                        assert!(caller_count > 1, "seed {seed}: a sole caller's retry is ambiguous");
                        continue;
                    }
                    Err(Error::UnresolvedPayment(_)) => CallState::Ended,
                    result => CallState::Claimed(result.unwrap()),
                },
                (CallState::Claimed(mut payment), 0 | 1) => {
                    signed.insert(sign_payment(&mut payment).await);
                    CallState::Claimed(payment)
                }
                (CallState::Claimed(payment), 2) => {
                    let id = report_payment(*payment).await;
                    signed.insert(id);
                    assert!(is_orphan || confirmed.insert(id), "seed {seed}: two callers received {id}");
                    continue;
                }
                _ if is_orphan => continue,
                (_, 3) => CallState::Ended,
                (state, _) => {
                    calls.push((register_call(true), false));
                    is_orphan = true;
                    state
                }
            };
            calls.push((next_state, is_orphan));
        }
        assert!(signed.len() <= caller_count, "seed {seed}: more payments than callers");
    }
}

#[tokio::test]
async fn retry_of_another_amount_keeps_the_entry_of_an_interrupted_call() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let begin_payment = |amount, deduplication| wallet.begin_payment(create_transfer(1, amount), deduplication);
    drop(begin_payment(5, Deduplication::Journal).unwrap());
    report_payment(begin_payment(50, Deduplication::Retry).unwrap()).await;
    let mut running = begin_payment(5, Deduplication::Journal).unwrap();
    sign_payment(&mut running).await;
    assert!(matches!(begin_payment(5, Deduplication::Retry), Err(Error::AmbiguousRetry(_))));
}

#[tokio::test]
async fn payment_that_ran_beside_the_retry_of_another_confirms_no_later_call() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let begin_payment = |deduplication| wallet.begin_payment(create_transfer(1, 5), deduplication);
    let mut running = begin_payment(Deduplication::Journal).unwrap();
    sign_payment(&mut running).await;
    for deduplication in [Deduplication::Journal, Deduplication::Retry] {
        sign_payment(&mut begin_payment(deduplication).unwrap()).await;
    }
    report_payment(running).await;
    report_payment(begin_payment(Deduplication::Retry).unwrap()).await;
    assert!(matches!(begin_payment(Deduplication::Retry), Err(Error::AmbiguousRetry(_))));
    assert!(!begin_payment(Deduplication::Journal).unwrap().is_resumed());
}

#[tokio::test]
async fn slow_retry_keeps_the_payment_of_a_later_call() {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 5));
    let wallet = open_wallet(&create_client(&[&node])).await;
    let (journal, key) =
        (PaymentJournal::new(wallet.state_directory.path()), PaymentKey::new(transfer.recipient, &transfer.reference));
    let begin_payment = |deduplication| wallet.begin_payment(transfer.clone(), deduplication).unwrap();
    let first_id = sign_payment(&mut begin_payment(Deduplication::Journal)).await;
    let slow_retry = journal.register_decimal_call(&wallet.address(), &key, "USD", "0.05", true).unwrap();
    assert_eq!(report_payment(begin_payment(Deduplication::Retry)).await, first_id);
    let second_id = sign_payment(&mut begin_payment(Deduplication::Journal)).await;
    assert!(matches!(wallet.begin_registered_payment(transfer.clone(), slow_retry), Err(Error::AmbiguousRetry(_))));
    assert_eq!(report_payment(begin_payment(Deduplication::Retry)).await, second_id);
}

#[tokio::test]
async fn retry_ignores_an_interrupted_call_of_another_currency_or_amount() {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 50));
    let (client, key) = (create_client(&[&node]), PaymentKey::new(transfer.recipient, &transfer.reference));
    for (asset, amount, is_ambiguous) in [
        ("EUR", "0.5", false),
        ("USD", "50", false),
        ("USD", "0.05", false),
        ("usd", "00.500", true),
        ("USD", "0,5", true),
    ] {
        let wallet = open_wallet(&client).await;
        let journal = PaymentJournal::new(wallet.state_directory.path());
        journal.register_decimal_call(&wallet.address(), &key, asset, amount, false).unwrap().abandon_call();
        let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
        sign_payment(&mut running).await;
        let result = wallet.begin_payment(transfer.clone(), Deduplication::Retry);
        assert_eq!(matches!(result, Err(Error::AmbiguousRetry(_))), is_ambiguous, "{amount} {asset}");
        assert_eq!(result.is_ok_and(|payment| payment.is_resumed()), !is_ambiguous, "{amount} {asset}");
    }
}

async fn create_permanent_entries(wallet: &TestWallet) {
    let begin_payment = |deduplication| wallet.begin_payment(create_transfer(1, 5), deduplication);
    let mut payments = [(); 2].map(|()| begin_payment(Deduplication::Journal).unwrap());
    sign_payment(&mut payments[0]).await;
    assert!(matches!(begin_payment(Deduplication::Retry), Err(Error::AmbiguousRetry(_))));
    for payment in payments {
        report_payment(payment).await;
    }
}

#[tokio::test]
async fn permanent_entry_blocks_only_retries_on_a_successor_network() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    create_permanent_entries(&wallet).await;
    let name = node.genesis().format_successor_name(&node.finalize_mempool().block.hash());
    let successor = TestNode::start_with(&name, Default::default());
    let wallet = TestWallet::open(&create_client(&[&successor]), 0, wallet.state_directory).await;
    assert!(!wallet.begin_payment(create_transfer(1, 5), Deduplication::Journal).unwrap().is_resumed());
    assert!(matches!(wallet.begin_payment(create_transfer(1, 5), Deduplication::Retry), Err(Error::ReplacedNetwork)));
}

#[tokio::test]
async fn retry_ignores_an_interrupted_call_with_another_issuer() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let [asset, other_asset] = [0, 2].map(|index| format!("USD:{}", derive_address(index)));
    let transfer = client.create_transfer(derive_address(1), &asset, "5", "").unwrap();
    for interrupted_asset in [&asset, &other_asset] {
        let wallet = open_wallet(&client).await;
        let (journal, key) = (PaymentJournal::new(wallet.state_directory.path()), PaymentKey::from_transfer(&transfer));
        journal.register_decimal_call(&wallet.address(), &key, interrupted_asset, "5", false).unwrap().abandon_call();
        let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
        sign_payment(&mut running).await;
        let result = wallet.begin_payment(transfer.clone(), Deduplication::Retry);
        assert_eq!(result.is_ok_and(|payment| payment.is_resumed()), *interrupted_asset != asset);
    }
}

#[tokio::test]
async fn plain_call_does_not_open_permanent_entries() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    create_permanent_entries(&wallet).await;
    let entries = std::fs::read_dir(wallet.state_directory.path().join("payments-v1")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    assert_eq!(paths.len(), 2);
    // No user can open a directory as an entry.
    for path in paths {
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    }
    assert!(!wallet.begin_payment(create_transfer(1, 5), Deduplication::Journal).unwrap().is_resumed());
}

#[tokio::test]
async fn retry_does_not_confirm_the_payment_that_a_plain_call_has_taken_over() {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 5));
    for has_plain_call_ended in [false, true] {
        let wallet = open_wallet(&create_client(&[&node])).await;
        let (journal, key) = (PaymentJournal::new(wallet.state_directory.path()), PaymentKey::from_transfer(&transfer));
        let begin_plain_call = || wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
        let id = sign_payment(&mut begin_plain_call()).await;
        let retry = journal.register_decimal_call(&wallet.address(), &key, "USD", "0.05", true).unwrap();
        let plain_call = begin_plain_call();
        if has_plain_call_ended {
            assert_eq!(report_payment(plain_call).await, id);
        }
        assert!(matches!(wallet.begin_registered_payment(transfer.clone(), retry), Err(Error::AmbiguousRetry(_))));
    }
}

#[tokio::test]
async fn failed_retry_keeps_only_the_entry_of_an_identical_call() {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 100));
    for (asset, amount, is_identical) in [("EUR", "1", false), ("USD", "10", false), ("USD", "1", true)] {
        let wallet = open_wallet(&create_client(&[&node])).await;
        let (journal, key) = (PaymentJournal::new(wallet.state_directory.path()), PaymentKey::from_transfer(&transfer));
        let begin_plain_call = || wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
        let running = begin_plain_call();
        drop(journal.register_decimal_call(&wallet.address(), &key, asset, amount, true).unwrap());
        report_payment(running).await;
        assert_eq!(begin_plain_call().is_resumed(), is_identical, "{amount} {asset}");
    }
}

#[tokio::test]
async fn payment_that_a_plain_call_has_resumed_and_reported_does_not_make_a_later_retry_ambiguous() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let begin_call = |deduplication| wallet.begin_payment(create_transfer(1, 5), deduplication).unwrap();
    let id = sign_payment(&mut begin_call(Deduplication::Journal)).await;
    drop(begin_call(Deduplication::Journal));
    assert_eq!(report_payment(begin_call(Deduplication::Journal)).await, id);
    let mut running = begin_call(Deduplication::Journal);
    sign_payment(&mut running).await;
    assert!(begin_call(Deduplication::Retry).is_resumed());
}

/// The journal receives the same calls as in the previous test, but from three callers.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn late_retry_of_a_payment_that_a_plain_call_has_reported_does_not_join_a_third_call() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let begin_call = |deduplication| wallet.begin_payment(create_transfer(1, 5), deduplication);
    sign_payment(&mut begin_call(Deduplication::Journal).unwrap()).await;
    report_payment(begin_call(Deduplication::Journal).unwrap()).await;
    let mut third_call = begin_call(Deduplication::Journal).unwrap();
    let third_id = sign_payment(&mut third_call).await;
    if let Ok(first_callers_retry) = begin_call(Deduplication::Retry) {
        assert_ne!(report_payment(first_callers_retry).await, third_id, "known issue");
    }
}

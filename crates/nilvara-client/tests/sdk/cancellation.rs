//! A cancellation succeeds only if its target never moves funds.

use nilvara_client::{
    CancellationError, Error, PaymentOptions,
    api::{PaymentState, Reason},
    types::{Action, PAYMENT_WINDOW_HEIGHTS, Payment},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client, create_payment, create_pruned_network, create_wallet, get_balance_change, open_wallet,
    start_node,
};

#[tokio::test]
async fn key_is_cancelled_for_good_even_before_it_is_sent() {
    let (node, payment) = (start_node(), create_payment("a", 5));
    let (wallet, unsent) = (create_wallet(&[&node]), node.sign_batch(0, 1, vec![payment.clone()]));
    assert!(node.finalize_until(wallet.cancel_payment(payment.id, WAIT)).await.unwrap().is_cancelled);
    assert!(node.finalize_transactions(&[unsent]).payload.is_empty());
    (0..PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
    assert!(wallet.cancel_payment(payment.id, WAIT).await.unwrap().is_cancelled);
    assert_eq!(wallet.send_payment(payment, WAIT.into()).await.unwrap().status, PaymentState::Cancelled);
}

#[tokio::test]
async fn cancellation_has_an_outcome_although_no_node_stores_the_earlier_blocks() {
    let (archive, [paid, cancelled, new]) = (start_node(), ["a", "b", "c"].map(|key| create_payment(key, 5)));
    let cancellation = Payment::new(cancelled.id, None, Action::Cancel);
    archive.finalize_transactions(&[archive.sign_batch(0, 1, vec![paid.clone(), cancellation])]);
    let [node, _peer] = create_pruned_network(&archive).await;
    let wallet = create_wallet(&[&node]);
    for (id, expected) in [(paid.id, false), (cancelled.id, true), (new.id, true)] {
        assert_eq!(node.finalize_until(wallet.cancel_payment(id, WAIT)).await.unwrap().is_cancelled, expected);
    }
}

#[tokio::test]
async fn cancellation_by_transaction_id_agrees_with_the_balance() {
    let node = start_node();
    let (wallet, options) = (create_wallet(&[&node]), PaymentOptions { skips_outcome: true, ..WAIT.into() });
    let mut expected_change = 0;
    for key in ["pending", "final"] {
        let id = wallet.send_payment(create_payment(key, 5), options).await.unwrap().id;
        if key == "final" {
            node.finalize_mempool();
        }
        let cancellation = node.finalize_until(wallet.cancel_transaction(&id, WAIT)).await.unwrap();
        assert!(key == "pending" || !cancellation.is_cancelled);
        expected_change += if cancellation.is_cancelled { 0 } else { 5 };
        assert_eq!(get_balance_change(&create_client(&[&node]), 1, "USD").await, expected_change);
    }
}

#[tokio::test]
async fn cancelling_a_rejected_attempt_does_not_deny_another_attempt_that_has_paid() {
    let node = start_node();
    let rejected = node.sign_batch(0, 1, vec![create_payment("a", u64::MAX / 2)]);
    let shared = node.sign_batch(0, 2, vec![create_payment("a", 5), create_payment("b", 5)]);
    for transaction in [&rejected, &shared] {
        node.finalize_transactions(std::slice::from_ref(transaction));
    }
    let wallet = create_wallet(&[&node]);
    let cancellation = wallet.cancel_transaction(rejected.id(), WAIT).await.unwrap();
    assert_eq!((cancellation.is_cancelled, &cancellation.outcome.id), (false, shared.id()));
    let result = wallet.cancel_transaction(shared.id(), WAIT).await;
    assert!(matches!(result, Err(Error::Cancellation(CancellationError::SeveralPayments(_)))));
    let result = create_client(&[&node]).cancel_transaction(&derive_account_key(1), rejected.id(), WAIT).await;
    assert!(matches!(result, Err(Error::Cancellation(CancellationError::ForeignTransaction(_)))));
}

#[tokio::test]
async fn signed_loser_that_the_node_has_never_seen_is_cancelled() {
    let node = start_node();
    let [winner, loser] = [1, 2].map(|amount| node.sign_transfer(0, 0, create_transfer(1, amount)));
    node.finalize_transactions(&[winner]);
    let cancellation = create_wallet(&[&node]).cancel_signed_transaction(&loser, WAIT).await.unwrap();
    assert_eq!((cancellation.is_cancelled, cancellation.outcome.reason), (true, Some(Reason::Conflict)));
}

#[tokio::test]
async fn unsent_transaction_is_cancelled_after_a_gap_filler_has_taken_its_slot() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    for sequence in [1, 0, 1] {
        let transaction = node.sign_transfer(0, sequence, create_transfer(1, 5));
        assert!(node.finalize_until(wallet.cancel_signed_transaction(&transaction, WAIT)).await.unwrap().is_cancelled);
    }
}

#[tokio::test]
async fn unknown_or_mistyped_id_sends_nothing_and_does_not_read_as_cancelled() {
    let node = start_node();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let stored = wallet.store_plain_transfer(create_transfer(1, 5)).await.unwrap();
    let id = *stored.get_transaction().unwrap().id();
    for unknown_id in
        [nilvara_types::TransactionId { sequence: 1, ..id }, *node.sign_batch(0, 1, vec![create_payment("a", 5)]).id()]
    {
        let result = wallet.cancel_transaction(&unknown_id, WAIT).await;
        assert!(matches!(result, Err(Error::Cancellation(CancellationError::UnknownTransaction(_)))), "{result:?}");
    }
    assert!(node.finalize_mempool().payload.is_empty());
    assert!(node.finalize_until(wallet.cancel_transaction(&id, WAIT)).await.unwrap().is_cancelled);
}

//! A cancellation succeeds only if no other attempt can have made the target's payment.

use std::{slice::from_ref, time::Duration};

use nilvara_client::{
    CancellationError, Client, Deduplication, Error, IdempotencyKey, PaymentKey, WaitOptions,
    api::MAX_HEAD_LENGTH,
    types::{Guard, Operation, PendingReason, Transaction, TransactionBody, TransactionId, Transfer},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client,
    idempotency::{NO_WAIT, get_unresolved},
    open_wallet,
};

/// Returns a keyed transaction that the test's node has not received.
async fn sign_keyed_payment(amount: u64) -> Transaction {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    get_unresolved(wallet.send_transfer_once(create_transfer(1, amount), "a", NO_WAIT).await)
}

fn sign_variant(node: &TestNode, original: &Transaction, sequence: u64, nonce: Option<u64>) -> Transaction {
    let body = TransactionBody { sequence, nonce, ..original.body().clone() };
    body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

async fn cancel_id(node: &TestNode, id: &TransactionId) -> Result<bool, Error> {
    let (client, key) = (create_client(&[node]), derive_account_key(0));
    Ok(node.finalize_until(client.cancel_transaction(&key, id, WAIT)).await?.is_cancelled)
}

fn assert_other_attempt<T: std::fmt::Debug>(result: Result<T, Error>, expected: &Transaction) {
    let Err(Error::Cancellation(CancellationError::OtherAttempt { other_id, .. })) = result else {
        panic!("expected OtherAttempt: {result:?}")
    };
    assert_eq!(*other_id, *expected.id());
}

#[tokio::test]
async fn cancelling_a_lost_attempt_does_not_deny_the_payment_of_a_lower_slot() {
    let (node, paid) = (TestNode::start(), sign_keyed_payment(5).await);
    let lost = sign_variant(&node, &paid, 1, paid.body().nonce);
    node.finalize_transactions(from_ref(&paid));
    assert_other_attempt(cancel_id(&node, lost.id()).await, &paid);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn cancelling_an_unsent_id_succeeds_although_its_shared_lane_has_an_unrelated_payment() {
    let (node, original) = (TestNode::start(), sign_keyed_payment(5).await);
    node.finalize_transactions(&[sign_variant(&node, &sign_keyed_payment(6).await, 0, Some(7))]);
    let unsent = sign_variant(&node, &original, 1, original.body().nonce);
    assert!(cancel_id(&node, unsent.id()).await.expect("known issue"));
}

#[tokio::test]
async fn repeated_cancellation_does_not_deny_a_later_attempt() {
    let (node, first) = (TestNode::start(), sign_keyed_payment(5).await);
    assert!(cancel_id(&node, first.id()).await.unwrap());
    let (client, key) = (create_client(&[&node]), derive_account_key(0));
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    client.cancel_transaction(&key, first.id(), WAIT).await.unwrap_err();
    node.update_consensus(|status| status.withheld_reason = None);
    let second = sign_variant(&node, &first, 1, first.body().nonce);
    client.submit_transactions(from_ref(&second), WAIT.timeout).await.unwrap();
    for _ in ["pending", "final"] {
        assert_other_attempt(client.cancel_transaction(&key, first.id(), WAIT).await, &second);
        node.finalize_mempool();
    }
}

#[tokio::test]
async fn rejected_attempt_is_cancelled_only_if_a_current_node_shows_no_payment_of_its_key() {
    let (node, rejected) = (TestNode::start(), sign_keyed_payment(OPENING_BALANCE + 1).await);
    let unrelated = sign_variant(&node, &sign_keyed_payment(5).await, 1, Some(7));
    node.finalize_transactions(&[rejected.clone(), unrelated]);
    assert!(cancel_id(&node, rejected.id()).await.unwrap());

    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let result = create_client(&[&node]).cancel_transaction(&derive_account_key(0), rejected.id(), WAIT).await;
    assert!(matches!(result, Err(Error::Cancellation(CancellationError::StaleLane(_)))), "{result:?}");
    node.update_consensus(|status| status.withheld_reason = None);

    node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 6))]);
    let paid = sign_variant(&node, &rejected, 2, rejected.body().nonce);
    node.finalize_transactions(from_ref(&paid));
    assert_other_attempt(cancel_id(&node, rejected.id()).await, &paid);
}

#[tokio::test]
async fn cancelling_a_rejected_or_blocked_transfer_does_not_deny_the_row_that_has_paid_it() {
    // Sequence number 0 expires in a block, and 1 waits behind a gap.
    for (sequence, reference) in [(0, "a"), (1, "a"), (0, "b"), (1, "b")] {
        let (node, key) = (TestNode::start(), derive_account_key(0));
        let client = create_client(&[&node]);
        let sign_transfer = |lane, sequence, expiry_height, reference: &str| {
            let transfer = Transfer { reference: reference.into(), ..create_transfer(1, 5) };
            let body = node.sign_transfer(0, sequence, transfer).body().clone();
            TransactionBody { lane, expiry_height, nonce: None, ..body }.sign(client.network_id(), &key).unwrap()
        };
        let row = sign_transfer(PaymentKey::new(derive_address(1), "a").compute_lane(), 0, u64::MAX, reference);
        let target = sign_transfer(0, sequence, 1, "a");
        node.finalize_transactions(from_ref(&row));
        client.submit_transactions(from_ref(&target), WAIT.timeout).await.unwrap();
        node.finalize_mempool();
        let result = cancel_id(&node, target.id()).await;
        if reference == "a" { assert_other_attempt(result, &row) } else { assert!(result.unwrap()) }
    }
}

#[tokio::test]
async fn keyed_call_that_waits_behind_a_cancellation_signs_nothing() {
    let (node, lane, key) = (TestNode::start(), sign_keyed_payment(5).await.body().lane, derive_account_key(0));
    let client = create_client(&[&node]);
    let body = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
    client.submit_transactions(&[body.sign(client.network_id(), &key).unwrap()], WAIT.timeout).await.unwrap();
    let wallet = open_wallet(&client).await;
    let mut payment = wallet.begin_payment(create_transfer(1, 5), Deduplication::Key("a".parse().unwrap())).unwrap();
    payment.settle(NO_WAIT, |_| Ok(()), |_| {}).await.unwrap_err();
    let result = node.finalize_until(payment.settle(WAIT, |_| Ok(()), |_| {})).await;
    assert!(matches!(result, Err(Error::ConcurrentCancellation(_))), "{result:?}");
    node.finalize_until(wallet.send_transfer_once(create_transfer(1, 5), "a", WAIT)).await.unwrap();
    assert_eq!(crate::get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn cancelling_a_rejected_or_blocked_transfer_does_not_deny_a_keyed_row() {
    // Sequence number 0 expires in a block, and 1 waits behind a gap. The row has height 1.
    for (sequence, read_height) in [(0, Some(0)), (1, Some(0)), (0, None), (0, Some(1)), (1, Some(1))] {
        let (node, key, transfer) = (TestNode::start(), derive_account_key(0), create_transfer(1, 5));
        let client = create_client(&[&node]);
        let sign_transfer = |lane, sequence, expiry_height, nonce, read_height: Option<u64>| {
            let mut body = node.sign_transfer(0, sequence, transfer.clone()).body().clone();
            let locks = vec![PaymentKey::from_transfer(&transfer).compute_lock(lane != 0)];
            let guard = read_height.map(|read_height| Guard { read_height, locks, ..Guard::default() });
            body.operations.extend(guard.map(Operation::Guard));
            TransactionBody { lane, expiry_height, nonce: Some(nonce), ..body }.sign(client.network_id(), &key).unwrap()
        };
        let IdempotencyKey { lane, nonce } = "a".parse().unwrap();
        let (row, target) =
            (sign_transfer(lane, 0, u64::MAX, nonce, Some(0)), sign_transfer(0, sequence, 1, 7, read_height));
        node.finalize_transactions(from_ref(&row));
        client.submit_transactions(from_ref(&target), WAIT.timeout).await.unwrap();
        node.finalize_mempool();
        let result = cancel_id(&node, target.id()).await;
        if read_height == Some(1) { assert!(result.unwrap()) } else { assert_other_attempt(result, &row) }
    }
}

#[tokio::test]
async fn cancelling_a_rejected_transfer_does_not_deny_a_pending_keyed_row() {
    let (node, key, transfer) = (TestNode::start(), derive_account_key(0), create_transfer(1, OPENING_BALANCE + 1));
    let (client, target) = (create_client(&[&node]), node.sign_transfer(0, 0, transfer.clone()));
    node.finalize_transactions(from_ref(&target));
    let IdempotencyKey { lane, nonce } = "a".parse().unwrap();
    let mut body = TransactionBody { lane, nonce: Some(nonce), ..target.body().clone() };
    let locks = vec![PaymentKey::from_transfer(&transfer).compute_lock(true)];
    body.operations.push(Operation::Guard(Guard { owner: 1, locks, ..Guard::default() }));
    let row = body.sign(client.network_id(), &key).unwrap();
    client.submit_transactions(from_ref(&row), WAIT.timeout).await.unwrap();
    assert_other_attempt(client.cancel_transaction(&key, target.id(), WAIT).await, &row);
}

#[tokio::test]
async fn cancelling_a_full_batch_finds_a_keyed_row_by_any_of_its_locks() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let client = create_client(&[&node]);
    let transfers =
        Vec::from_iter((0..256).map(|index| Transfer {
            reference: format!("=\"{index}\""),
            ..create_transfer(1, OPENING_BALANCE - index)
        }));
    let batch = open_wallet(&client).await.sign_transfers(&transfers, transfers.len()).await.unwrap();
    node.finalize_transactions(&batch);
    assert!(cancel_id(&node, batch[0].id()).await.unwrap());
    let IdempotencyKey { lane, nonce } = "a".parse().unwrap();
    let mut body = node.sign_transfer(0, 0, transfers[200].clone()).body().clone();
    let locks = vec![nilvara_client::compute_amount_lock(&transfers[200], false)];
    body.operations.push(Operation::Guard(Guard { owner: 1, locks, ..Guard::default() }));
    let row = TransactionBody { lane, nonce: Some(nonce), ..body }.sign(client.network_id(), &key).unwrap();
    node.finalize_transactions(from_ref(&row));
    assert_other_attempt(cancel_id(&node, batch[0].id()).await, &row);
}

/// Returns a node that has pruned a keyed payment, and a repetition with `from_height` that the node has rejected.
async fn reject_repetition_of_pruned_payment() -> (TestNode, Transaction) {
    let ([pruned, archive], amount) = ([(); 2].map(|()| TestNode::start()), OPENING_BALANCE / 2 + 1);
    archive.finalize_transactions(&[sign_keyed_payment(amount).await]);
    for _ in 1..EPOCH_LENGTH {
        archive.finalize_mempool();
    }
    pruned.install_snapshot(&archive);
    let wallet = open_wallet(&create_client(&[&pruned])).await.wallet.with_from_height(EPOCH_LENGTH + 1);
    let target = get_unresolved(wallet.send_transfer_once(create_transfer(1, amount), "a", NO_WAIT).await);
    assert_eq!(target.body().find_guard().unwrap().read_height, EPOCH_LENGTH);
    pruned.finalize_transactions(from_ref(&target));
    (pruned, target)
}

#[tokio::test]
async fn cancellation_does_not_deny_a_pruned_attempt_below_the_read_height_of_its_target() {
    let (pruned, target) = reject_repetition_of_pruned_payment().await;
    for target in [target.clone(), sign_variant(&pruned, &target, 2, Some(7))] {
        let error = cancel_id(&pruned, target.id()).await.unwrap_err();
        assert!(error.to_string().contains("never moves funds, but no node stores"), "{error}");
    }
}

#[tokio::test]
async fn search_for_other_attempts_ends_at_the_timeout_beside_an_unreachable_node() {
    let ((pruned, target), unreachable) = (reject_repetition_of_pruned_payment().await, TestNode::start());
    unreachable.stop_server();
    let client = create_client(&[&pruned, &unreachable]).with_failover_timeout(WAIT.timeout);
    let (key, options) = (derive_account_key(0), WaitOptions { timeout: Duration::from_secs(5), ..WAIT });
    let result = client.cancel_transaction(&key, target.id(), options).await;
    assert!(matches!(result, Err(Error::Cancellation(CancellationError::SearchTimeout(_)))), "{result:?}");
}

#[tokio::test]
async fn cancellation_ends_at_the_timeout_if_its_only_node_is_silent() {
    let (node, listener) = (TestNode::start(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let client = Client::new([format!("http://{}", listener.local_addr().unwrap())], node.genesis().clone()).unwrap();
    let target = node.sign_transfer(0, 0, create_transfer(1, 5));
    let result = client.cancel_transaction(&derive_account_key(0), target.id(), NO_WAIT).await;
    assert!(matches!(result, Err(Error::Cancellation(CancellationError::RequestTimeout(_)))), "{result:?}");
}

#[tokio::test]
async fn cancellation_reports_an_attempt_at_the_start_of_a_long_lane() {
    let keyed = sign_keyed_payment(OPENING_BALANCE / 2 + 1).await;
    for nonce in [keyed.body().nonce, None] {
        let node = TestNode::start();
        let sign_attempt = |sequence, nonce, operation: &Operation| {
            let body = TransactionBody { sequence, nonce, operations: vec![operation.clone()], ..keyed.body().clone() };
            body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
        };
        let [paid, target] =
            [0, MAX_HEAD_LENGTH as u64].map(|sequence| sign_attempt(sequence, nonce, &keyed.body().operations[0]));
        let unrelated = Operation::Transfer(create_transfer(2, 1));
        let others = (1..MAX_HEAD_LENGTH as u64).map(|sequence| sign_attempt(sequence, Some(7), &unrelated));
        node.finalize_transactions(&Vec::from_iter([paid.clone()].into_iter().chain(others).chain([target.clone()])));
        assert_other_attempt(cancel_id(&node, target.id()).await, &paid);
    }
}

#[tokio::test]
async fn cancellation_reports_a_stored_attempt_below_the_read_height_of_its_target() {
    let (node, paid) = (TestNode::start(), sign_keyed_payment(OPENING_BALANCE / 2 + 1).await);
    node.finalize_transactions(from_ref(&paid));
    let mut body = TransactionBody { sequence: 1, ..paid.body().clone() };
    body.operations[1] = Operation::Guard(Guard { read_height: 1, ..Guard::default() });
    let target = body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
    node.finalize_transactions(from_ref(&target));
    assert_other_attempt(cancel_id(&node, target.id()).await, &paid);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn repeated_cancellation_succeeds_on_a_pruned_node() {
    let ([pruned, archive], original) = ([(); 2].map(|()| TestNode::start()), sign_keyed_payment(5).await);
    archive.finalize_transactions(&[sign_variant(&archive, &original, 0, None)]);
    for _ in 1..EPOCH_LENGTH {
        archive.finalize_mempool();
    }
    pruned.install_snapshot(&archive);
    let wallet = open_wallet(&create_client(&[&archive])).await;
    let target = get_unresolved(wallet.send_transfer_once(create_transfer(2, 7), "a", NO_WAIT).await);
    let key = derive_account_key(0);
    let body =
        TransactionBody::create_cancellation(key.address(), target.body().lane, 1, pruned.genesis().operation_fee);
    pruned.finalize_transactions(&[body.sign(&pruned.genesis().compute_network_id(), &key).unwrap()]);
    assert!(cancel_id(&pruned, target.id()).await.expect("known issue"));
}

//! A transfer beside the rows of `nilvara pay`.

use std::time::Duration;

use nilvara_client::{
    Error, PaymentFailure, PaymentOutcome,
    api::{PaymentState, Reason},
    compute_lock_name, compute_row_id, list_retired_lanes,
    types::{
        Action, BLOCK_VERSION, LockMode, PAYMENT_WINDOW_HEIGHTS, Payment, PaymentLock, Transaction, TransactionBody,
        Transfer,
    },
};
use nilvara_http::test_node::*;

use crate::{SHORT_WAIT, WAIT, create_wallet, get_balance_change};

fn create_invoice_transfer(reference: &str) -> Transfer {
    Transfer { reference: reference.into(), ..create_transfer(1, 5) }
}

#[tokio::test]
async fn keyed_transfer_waits_for_a_pending_row_and_refuses_a_paid_one_of_any_release() {
    let node = TestNode::start();
    let sign_legacy_transfer = |reference, nonce| {
        let transfer = create_invoice_transfer(reference);
        let lane = list_retired_lanes(&transfer, None).next().unwrap();
        let body =
            TransactionBody { lane, nonce, ..node.sign_transfer(0, 0, transfer).as_plain().unwrap().body.clone() };
        body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
    };
    let (legacy_row, legacy_keyed) = (sign_legacy_transfer("INV-1", None), sign_legacy_transfer("INV-2", Some(7)));
    node.set_block_version(3);
    node.finalize_transactions(&[legacy_row.clone(), legacy_keyed]);
    node.set_block_version(BLOCK_VERSION);
    node.finalize_mempool();
    let (wallet, transfer) = (create_wallet(&[&node]), create_invoice_transfer("INV-3"));
    let row =
        node.sign_batch(0, 2, vec![Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()))]);
    wallet.client().submit_transactions(std::slice::from_ref(&row), WAIT.timeout).await.unwrap();
    assert!(wallet.send_transfer_once(transfer, "a", SHORT_WAIT).await.unwrap_err().is_unresolved(true));

    let send_transfer = async |reference| {
        node.finalize_until(wallet.send_transfer_once(create_invoice_transfer(reference), "a", WAIT)).await
    };
    for (reference, row) in [("inv-1", &legacy_row), (" inv-3", &row)] {
        let result = send_transfer(reference).await;
        let expected = PaymentFailure::PaidRow(*row.id());
        assert!(matches!(&result, Err(Error::Payment(error)) if error.cause == expected), "{result:?}");
        let (id, action) = (crate::create_payment("a", 5).id, Action::Transfer(create_invoice_transfer(reference)));
        let batch = node.build_batch(0, 2, vec![Payment::new(id, None, action.clone())]);
        let preparation = wallet.client().prepare_payment(derive_address(0), Some(id), action, None).await;
        for result in [preparation.map(drop), wallet.client().check_batch(&batch).await] {
            assert!(matches!(&result, Err(Error::Payment(error)) if error.cause == expected), "{result:?}");
        }
    }
    assert_eq!(send_transfer("INV-2").await.unwrap().status, PaymentState::Final);
    assert_eq!(get_balance_change(wallet.client(), 1, "USD").await, 20);
}

/// Returns the batch in which `pay` sends `transfer`, with `key` or without one.
fn sign_row(node: &TestNode, transfer: &Transfer, key: Option<&str>) -> Transaction {
    let row_id = compute_row_id(transfer);
    let id = key.map_or(row_id, |key| crate::create_payment(key, 1).id);
    let lock = PaymentLock { name: compute_lock_name(transfer, row_id), mode: LockMode::Exclusive };
    let payment = Payment::new(id, None, Action::Transfer(transfer.clone()));
    node.sign_batch(0, 1, vec![Payment { secondary_id: Some(lock.to_secondary_id(id)), ..payment }])
}

#[track_caller]
fn assert_paid_row(result: Result<PaymentOutcome, Error>, row: &Transaction) {
    let expected = PaymentFailure::PaidRow(*row.id());
    assert!(matches!(&result, Err(Error::Payment(error)) if error.cause == expected), "{result:?}");
}

#[tokio::test]
async fn transfer_and_hold_yield_to_a_row_that_settles_after_their_signature() {
    for (kind, row_key) in [("keyed", None), ("keyless", None), ("hold", None), ("keyed", Some("row"))] {
        let (node, transfer, directory) =
            (crate::start_node(), create_invoice_transfer("INV-1"), tempfile::tempdir().unwrap());
        let wallet = create_wallet(&[&node]).with_state_directory(directory.path());
        let (row, mut submissions) = (sign_row(&node, &transfer, row_key), crate::record_submissions(&node, false));
        let settle_row_first = async {
            let attempt = submissions.recv().await.unwrap();
            node.finalize_transactions(std::slice::from_ref(&row));
            node.finalize_transactions(&[attempt]);
            node.set_submit_hook(|_| None);
        };
        let send_payment = async {
            match kind {
                "keyed" => wallet.send_transfer_once(transfer, "a", WAIT).await,
                "keyless" => wallet.send_transfer(transfer, WAIT).await,
                _ => wallet.create_hold(transfer, "a", Duration::from_secs(3_600), WAIT).await,
            }
        };
        let mut call = std::pin::pin!(send_payment);
        tokio::select! {
            result = &mut call => panic!("the call has ended before a block: {result:?}"),
            () = settle_row_first => {}
        }
        match (node.finalize_until(call).await, row_key) {
            (result, None) => assert_paid_row(result, &row),
            (result, Some(_)) => assert_eq!(result.unwrap().status, PaymentState::Final),
        }
        assert_eq!(
            get_balance_change(wallet.client(), 1, "USD").await,
            if row_key.is_some() { 10 } else { 5 },
            "{kind}"
        );
    }
}

#[tokio::test]
async fn keyed_transfer_refuses_a_row_that_only_its_second_node_has() {
    let ([cut_off, healthy], transfer) = ([(); 2].map(|()| crate::start_node()), create_invoice_transfer("INV-1"));
    let row = sign_row(&healthy, &transfer, None);
    healthy.finalize_transactions(std::slice::from_ref(&row));
    let client = crate::create_client(&[&cut_off, &healthy])
        .with_extra_hedge_delay(WAIT.timeout)
        .with_failover_timeout(SHORT_WAIT.timeout);
    let wallet = nilvara_client::Wallet::new(client, derive_account_key(0));
    assert_paid_row(healthy.finalize_until(wallet.send_transfer_once(transfer, "a", WAIT)).await, &row);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn keyed_transfer_refuses_a_row_without_a_lock_that_only_its_second_node_has() {
    let ([cut_off, healthy], transfer) = ([(); 2].map(|()| crate::start_node()), create_invoice_transfer("INV-1"));
    let row = Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()));
    healthy.finalize_transactions(&[healthy.sign_batch(0, 1, vec![row])]);
    let client = crate::create_client(&[&cut_off, &healthy])
        .with_extra_hedge_delay(WAIT.timeout)
        .with_failover_timeout(SHORT_WAIT.timeout);
    let wallet = nilvara_client::Wallet::new(client, derive_account_key(0));
    let result = healthy.finalize_until(wallet.send_transfer_once(transfer, "a", WAIT)).await;
    assert!(result.is_err(), "known issue: a node that was just cut off hides the row");
}

#[tokio::test]
async fn second_attempt_checks_the_row_again() {
    let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
    let (wallet, mut submissions) = (create_wallet(&[&node]), crate::record_submissions(&node, false));
    let row = sign_row(&node, &transfer, None);
    let void_attempt = async {
        submissions.recv().await.unwrap();
        let close = Payment::new(crate::create_payment("a", 5).id, None, Action::Close);
        node.finalize_transactions(&[row.clone(), node.sign_batch(0, 1, vec![close])]);
    };
    let mut call = std::pin::pin!(wallet.send_transfer_once(transfer, "a", WAIT));
    tokio::select! {
        result = &mut call => panic!("the call has ended before a block: {result:?}"),
        () = void_attempt => node.set_submit_hook(|_| None),
    }
    assert_paid_row(node.finalize_until(call).await, &row);
}

#[tokio::test]
async fn concurrent_transfers_with_one_reference_settle_in_one_block() {
    for block_version in [4, 5] {
        let node = TestNode::start();
        node.set_block_version(block_version);
        node.finalize_mempool();
        let (wallets, mut submissions) =
            ([(); 2].map(|()| create_wallet(&[&node])), crate::record_submissions(&node, false));
        let calls = [(0, "a"), (0, "b"), (1, "c")]
            .map(|(index, key)| wallets[index].send_transfer_once(create_invoice_transfer("FX"), key, WAIT));
        let settle_attempts = async {
            let mut attempts = Vec::new();
            while attempts.iter().map(Transaction::count_operations).sum::<usize>() < 3 {
                attempts.extend(submissions.recv().await.filter(|attempt| !attempts.contains(attempt)));
            }
            node.finalize_transactions(&attempts);
        };
        let results = tokio::join!(futures::future::join_all(calls), settle_attempts).0;
        assert_eq!(Vec::from_iter(results.into_iter().map(|result| result.unwrap().status)), [PaymentState::Final; 3]);
    }
}

#[tokio::test]
async fn retained_draft_yields_to_a_row_that_has_left_the_window() {
    let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
    let (wallet, validity) = (create_wallet(&[&node]), Duration::from_secs(86_400));
    let (client, id) = (wallet.client(), Some(crate::create_payment("a", 5).id));
    let action = Action::Transfer(transfer.clone());
    let mut draft = client.prepare_payment(derive_address(0), id, action, Some(validity)).await.unwrap();
    client.check_draft(&draft).await.unwrap();
    let batch = node.build_batch(0, 1, vec![Payment::new(id.unwrap(), None, Action::Transfer(transfer.clone()))]);
    assert!(matches!(client.check_batch(&batch).await, Err(Error::Draft(_))), "a draft needs its lock");
    node.finalize_until(wallet.retain_draft(&draft, validity, WAIT)).await.unwrap();
    draft.collect_signature(wallet.key()).await.unwrap();
    node.finalize_transactions(&[sign_row(&node, &transfer, None)]);
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_transactions(&[])));
    let outcome = node.finalize_until(client.settle_transaction(&draft.to_transaction().unwrap(), WAIT)).await.unwrap();
    assert_eq!(outcome.reason, Some(Reason::Conflict));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn plain_transaction_yields_to_a_row() {
    let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
    node.finalize_transactions(&[sign_row(&node, &transfer, None), node.sign_transfer(0, 0, transfer)]);
    let change = get_balance_change(&crate::create_client(&[&node]), 1, "USD").await;
    assert_eq!(change, 5, "known issue: a plain transaction has no secondary id");
}

#[tokio::test]
async fn transfer_pays_an_invoice_whose_row_id_another_payment_has_taken() {
    for (reference, is_paid) in [("FEE-1", false), (" inv-1", true)] {
        let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
        let action = Action::Transfer(Transfer { amount: 7, ..create_invoice_transfer(reference) });
        let row = node.sign_batch(0, 1, vec![Payment::new(compute_row_id(&transfer), None, action)]);
        node.finalize_transactions(std::slice::from_ref(&row));
        let result = node.finalize_until(create_wallet(&[&node]).send_transfer_once(transfer, "a", WAIT)).await;
        if is_paid { assert_paid_row(result, &row) } else { assert_eq!(result.unwrap().status, PaymentState::Final) }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn transfer_yields_to_a_concurrent_row_without_a_lock() {
    let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
    let (wallet, mut submissions) = (create_wallet(&[&node]), crate::record_submissions(&node, false));
    let row = Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()));
    let settle_row_first = async {
        let attempt = submissions.recv().await.unwrap();
        node.finalize_transactions(&[node.sign_batch(0, 1, vec![row]), attempt]);
    };
    let _ = tokio::join!(wallet.send_transfer_once(transfer, "a", WAIT), settle_row_first);
    let change = get_balance_change(wallet.client(), 1, "USD").await;
    assert_eq!(change, 5, "known issue: rows have no lock in `1e56fed8`, or before block version 5");
}

#[tokio::test]
async fn keyless_transfer_refuses_a_row_that_a_replaced_node_must_fetch() {
    let (archive, transfer, directory) =
        (crate::start_node(), create_invoice_transfer("INV-1"), tempfile::tempdir().unwrap());
    let row = sign_row(&archive, &transfer, None);
    archive.finalize_transactions(std::slice::from_ref(&row));
    let [node, _peer] = crate::create_pruned_network(&archive).await;
    let wallet = create_wallet(&[&node]).with_state_directory(directory.path());
    assert_paid_row(node.finalize_until(wallet.send_transfer(transfer, WAIT)).await, &row);
}

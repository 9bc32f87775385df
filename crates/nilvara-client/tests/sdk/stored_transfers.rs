//! Calls without a key match payments one to one.

use std::time::Duration;

use futures::future::try_join_all;
use nilvara_client::{Error, Wallet, api::PaymentState, types::Transfer};
use nilvara_http::test_node::*;

use crate::{
    TestWallet, WAIT, create_client, create_pruned_network, create_pruned_node, get_balance_change, open_wallet,
    proxy::{Proxy, ProxyMode},
    record_submissions, start_node,
};

/// Drops a call once `node` holds its payment.
async fn abandon_transfer(wallet: &Wallet, node: &TestNode, transfer: Transfer) {
    let mut submissions = record_submissions(node, true);
    tokio::select! {
        result = wallet.send_transfer(transfer, WAIT) => panic!("{result:?}"),
        _ = submissions.recv() => {}
    }
    while create_client(&[node]).get_account(&wallet.address()).await.unwrap().oldest_pending_checked_height.is_none() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn abandoned_payment_refuses_identical_calls_until_a_retry_reports_it() {
    let node = start_node();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    abandon_transfer(&wallet, &node, transfer.clone()).await;
    for _ in ["pending", "final"] {
        assert!(matches!(wallet.send_transfer(transfer.clone(), WAIT).await, Err(Error::AbandonedPayment { .. })));
        node.finalize_mempool();
    }
    for other in [create_transfer(1, 50), create_transfer(2, 5), Transfer { asset: EUR.into(), ..transfer.clone() }] {
        assert!(matches!(wallet.retry_transfer(other.clone(), WAIT).await, Err(Error::NothingToRetry)));
        node.finalize_until(wallet.send_transfer(other, WAIT)).await.unwrap();
    }
    assert!(wallet.retry_transfer(transfer.clone(), WAIT).await.unwrap().is_repeated);
    assert!(matches!(wallet.retry_transfer(transfer.clone(), WAIT).await, Err(Error::NothingToRetry)));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 55);
    node.finalize_until(wallet.send_transfer(transfer, WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 60);
}

#[tokio::test]
async fn retry_pays_nothing_for_a_process_that_has_not_made_its_call() {
    let node = start_node();
    let client = create_client(&[&node]);
    let retrying = open_wallet(&client).await;
    let result = node.finalize_until(retrying.retry_transfer(create_transfer(1, 5), WAIT)).await;
    assert!(matches!(result, Err(Error::NothingToRetry)));
    let delayed = TestWallet::open(&client, 0, retrying.state_directory).await;
    node.finalize_until(delayed.send_transfer(create_transfer(1, 5), WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn each_successful_call_has_a_payment_of_its_own() {
    let node = start_node();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    let mut stored = Vec::new();
    for _ in 0..3 {
        stored.push(wallet.store_transfer(transfer.clone()).await.unwrap());
    }
    assert!(matches!(wallet.retry_transfer(transfer.clone(), WAIT).await, Err(Error::NothingToRetry)));
    let calls = (0..20).map(|_| wallet.send_transfer(transfer.clone(), WAIT));
    let mut outcomes = node.finalize_until(try_join_all(calls)).await.unwrap();
    drop(stored);
    let retries = futures::future::join_all((0..5).map(|_| wallet.retry_transfer(transfer.clone(), WAIT)));
    outcomes.extend(node.finalize_until(retries).await.into_iter().flatten());
    let ids = std::collections::HashSet::<_>::from_iter(outcomes.iter().map(|outcome| outcome.payment_id));
    assert_eq!((outcomes.len(), ids.len()), (23, 23));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 23 * 5);
}

#[tokio::test]
async fn pruned_node_serves_new_transfers_and_never_repeats_an_old_one() {
    let archive = start_node();
    let wallet = open_wallet(&create_client(&[&archive])).await;
    abandon_transfer(&wallet, &archive, create_transfer(1, 5)).await;
    let pruned = create_pruned_node(&archive);
    let client = create_client(&[&pruned]).with_failover_timeout(Duration::from_millis(300));
    let wallet = TestWallet::open(&client, 0, wallet.state_directory).await;
    assert!(wallet.retry_transfer(create_transfer(1, 5), WAIT).await.unwrap_err().is_unresolved(true));
    pruned.finalize_until(wallet.send_transfer(create_transfer(1, 7), WAIT)).await.unwrap();

    // The index outlives the blocks, and a node that lacks it can fetch it.
    pruned.backfill_history(&archive);
    let wallet = TestWallet::open(&create_client(&[&pruned, &archive]), 0, wallet.state_directory).await;
    assert_eq!(wallet.retry_transfer(create_transfer(1, 5), WAIT).await.unwrap().status, PaymentState::Final);
    assert_eq!(get_balance_change(&client, 1, "USD").await, 12);
}

#[tokio::test]
async fn abandoned_payment_whose_block_no_node_stores_has_an_outcome() {
    let (archive, transfer) = (start_node(), create_transfer(1, 5));
    let wallet = open_wallet(&create_client(&[&archive])).await;
    abandon_transfer(&wallet, &archive, transfer.clone()).await;
    let [node, _peer] = create_pruned_network(&archive).await;
    let client = create_client(&[&node]);
    let wallet = TestWallet::open(&client, 0, wallet.state_directory).await;
    let outcome = wallet.retry_transfer(transfer.clone(), WAIT).await.unwrap();
    assert_eq!((outcome.status, outcome.is_repeated), (PaymentState::Final, true));
    node.finalize_until(wallet.send_transfer(transfer, WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 10);
}

#[tokio::test]
async fn nothing_is_sent_without_a_writable_state_directory_unless_the_call_has_a_key() {
    let (node, file) = (start_node(), tempfile::NamedTempFile::new().unwrap());
    let wallet = Wallet::new(create_client(&[&node]), derive_account_key(0)).with_state_directory(file.path());
    assert!(matches!(wallet.send_transfer(create_transfer(1, 5), WAIT).await, Err(Error::StateDirectory { .. })));
    assert!(node.finalize_mempool().payload.is_empty());
    node.finalize_until(wallet.send_transfer_once(create_transfer(1, 5), "a", WAIT)).await.unwrap();
}

/// The only blocking thread is busy until the call has ended, so its file is written afterwards.
#[test]
fn call_that_ends_while_its_file_is_written_leaves_nothing_to_retry() {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
    let node_runtime = tokio::runtime::Runtime::new().unwrap();
    let node = node_runtime.block_on(async { start_node() });
    runtime.block_on(async {
        let (wallet, transfer) = (open_wallet(&create_client(&[&node])).await, create_transfer(1, 5));
        // This caches the height, so that the next call needs no request.
        wallet.store_transfer(transfer.clone()).await.unwrap().remove_file().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        assert!(matches!(wallet.send_transfer(transfer.clone(), crate::SHORT_WAIT).await, Err(Error::Timeout)));
        drop(sender);
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        assert!(matches!(wallet.resume_transfer(transfer), Err(Error::NothingToRetry)));
    });
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn repetition_without_the_state_directory_pays_nothing() {
    let node = start_node();
    let client = create_client(&[&node]);
    abandon_transfer(&*open_wallet(&client).await, &node, create_transfer(1, 5)).await;
    let _ = node.finalize_until(open_wallet(&client).await.send_transfer(create_transfer(1, 5), WAIT)).await;
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5, "known issue: it equals an intended second payment");
}

/// Retries a plain transfer that has settled in a block that no node stores.
async fn retry_pruned_transaction(reference: &str) -> Result<nilvara_client::PaymentOutcome, Error> {
    let (archive, transfer) = (start_node(), Transfer { reference: reference.into(), ..create_transfer(1, 5) });
    let wallet = open_wallet(&create_client(&[&archive])).await;
    let stored = wallet.store_plain_transfer(transfer.clone()).await.unwrap();
    archive.finalize_transactions(&[stored.get_transaction().unwrap().clone()]);
    drop(stored);
    let node = create_pruned_node(&archive);
    // A node that has pruned its own blocks keeps the index, which a test node cannot do.
    let (proxy, urls) = (Proxy::start(&node).await, [node.url(), archive.url()]);
    let select_url = move |request: &str| Some(urls[usize::from(request.contains("/references/lookup"))].clone());
    proxy.set_mode(ProxyMode::Route(std::sync::Arc::new(select_url)));
    let wallet = TestWallet::open(&proxy.client, 0, wallet.state_directory).await;
    let options = if reference.is_empty() {
        crate::SHORT_WAIT
    } else {
        nilvara_client::WaitOptions { timeout: WAIT.timeout / 4, ..WAIT }
    };
    wallet.retry_transfer(transfer, options).await
}

#[tokio::test]
async fn abandoned_plain_transaction_whose_block_no_node_stores_is_found_by_its_reference() {
    assert_eq!(retry_pruned_transaction("INV-1").await.unwrap().status, PaymentState::Final);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn abandoned_plain_transaction_without_a_reference_or_a_block_has_an_outcome() {
    retry_pruned_transaction("").await.expect("known issue: the index has no key for it");
}

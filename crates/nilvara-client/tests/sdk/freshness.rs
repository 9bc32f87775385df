//! Answers of nodes that are cut off, behind or halted.

use std::{sync::Arc, time::Duration};

use nilvara_client::{
    Client, Error, PaymentFailure, PaymentOptions, RequestError, SettlementFailure, WaitOptions, Wallet,
    api::{ErrorCode, PaymentState},
    create_instruction,
    types::{Action, BLOCK_VERSION, Payment, PendingReason, RETIRED_LANES, SigningPolicy, Terms, TransactionBody},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client, create_payment, create_pruned_node, create_wallet,
    proxy::{Proxy, ProxyMode},
    record_submissions, start_node,
};

const DURATION: Duration = Duration::from_secs(3_600);
const ONE_SECOND: WaitOptions = WaitOptions { timeout: Duration::from_secs(1), ..WAIT };

fn create_hold() -> Payment {
    create_instruction(create_payment("a", 5).id, Terms::Hold(create_transfer(1, 5)), 0, DURATION)
}

/// Returns a node that has the hold open, and one on which it has expired.
fn start_nodes_with_expired_hold() -> [TestNode; 2] {
    let [cut_off, healthy] = [(); 2].map(|()| start_node());
    cut_off.finalize_block(&healthy.finalize_transactions(&[healthy.sign_batch(0, 1, vec![create_hold()])]));
    healthy.advance_ledger_time(Duration::from_millis(nilvara_client::get_clock_ms()) + 2 * DURATION);
    while healthy.finalize_mempool().block.height() < 10 {
        nilvara_ledger::SetFinder::new(healthy.ledger().clone()).update_proposal();
    }
    [cut_off, healthy]
}

#[tokio::test]
async fn outdated_hold_is_not_reported_whether_or_not_its_node_withholds_finality() {
    let [cut_off, _] = start_nodes_with_expired_hold();
    for reason in [None, Some(PendingReason::InsufficientSigners)] {
        cut_off.update_consensus(|status| status.withheld_reason = reason);
        let error = create_wallet(&[&cut_off]).send_payment(create_hold(), ONE_SECOND.into()).await.unwrap_err();
        assert!(error.is_unresolved() && error.last_status.is_none(), "{error}");
    }
    let (client, ids) = (create_client(&[&cut_off]), [create_hold().id]);
    let error = client.look_up_current_payments(&derive_address(0), &ids, None).await.unwrap_err();
    assert!(matches!(error, RequestError::WithheldFinality(_)), "{error}");
    let action = create_payment("a", 5).action;
    let error = client.prepare_payment(derive_address(0), Some(ids[0]), action, None).await.unwrap_err();
    assert!(matches!(error, Error::Request(RequestError::WithheldFinality(_))), "{error}");
}

#[tokio::test]
async fn outdated_hold_does_not_make_a_paid_key_a_conflict() {
    let [cut_off, healthy] = start_nodes_with_expired_hold();
    let block = healthy.finalize_transactions(&[healthy.sign_batch(0, 10, vec![create_payment("a", 5)])]);
    let outcome = create_wallet(&[&cut_off, &healthy]).send_payment(create_payment("a", 5), WAIT.into()).await.unwrap();
    assert_eq!((outcome.status, outcome.id), (PaymentState::Final, *block.payload[0].id()));
}

#[tokio::test]
async fn look_up_reports_the_state_of_the_node_that_advances() {
    let [cut_off, healthy] = start_nodes_with_expired_hold();
    let (client, address, ids) = (create_client(&[&cut_off, &healthy]), derive_address(0), [create_hold().id]);
    let list = healthy.finalize_until(client.look_up_current_payments(&address, &ids, None)).await.unwrap();
    assert_eq!(list.results[0].status, PaymentState::Expired);
}

#[tokio::test]
async fn rejection_of_an_earlier_attempt_does_not_end_a_call() {
    let [node, lagging] = [(); 2].map(|()| start_node());
    let (proxy, mut submissions) = (Proxy::start(&node).await, record_submissions(&node, false));
    let (wallet, payment) =
        (Wallet::new(proxy.client.clone(), derive_account_key(0)), create_payment("a", u64::MAX / 2));
    // Without the proof of the later block, the check for rollbacks accepts the lagging node.
    let route_to = |node: &TestNode| {
        let url = node.url();
        ProxyMode::Route(Arc::new(move |request| (!request.contains("/proof ")).then(|| url.clone())))
    };
    let supersede_attempt = async {
        let first = submissions.recv().await.unwrap();
        proxy.set_mode(ProxyMode::Respond(500, String::new()));
        tokio::task::yield_now().await;
        lagging.finalize_block(&node.finalize_transactions(std::slice::from_ref(&first)));
        node.finalize_transactions(&[node.sign_batch(0, 2, vec![payment.clone()])]);
        proxy.set_mode(route_to(&node));
        let mut second = first.clone();
        while second == first {
            second = submissions.recv().await.unwrap();
        }
        let mut lagging_submissions = record_submissions(&lagging, false);
        proxy.set_mode(route_to(&lagging));
        assert_eq!(lagging_submissions.recv().await.unwrap(), second);
    };
    tokio::select! {
        result = wallet.send_payment(payment.clone(), WAIT.into()) => panic!("the call has ended with {result:?}"),
        () = supersede_attempt => {}
    }
}

#[tokio::test]
async fn first_outcome_is_not_reported_below_a_height_that_the_client_has_seen() {
    let [node, lagging] = [(); 2].map(|()| start_node());
    let rejection = node.finalize_transactions(&[node.sign_batch(0, 1, vec![create_payment("a", u64::MAX / 2)])]);
    lagging.finalize_block(&rejection);
    (0..300).for_each(|_| drop(node.finalize_mempool()));
    let wallet = create_wallet(&[&lagging, &node]);
    while wallet.client().list_node_statuses().await.unwrap().len() < 2 {}
    node.stop_server();
    let options = PaymentOptions { keeps_first_outcome: true, ..ONE_SECOND.into() };
    let result = lagging.finalize_until(wallet.send_payment(create_payment("a", u64::MAX / 2), options)).await;
    assert!(result.unwrap_err().is_unresolved());
}

#[tokio::test]
async fn halt_of_a_slow_node_withholds_outcomes_until_that_node_has_recovered() {
    let [halted, node] = [(); 2].map(|()| start_node());
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![create_payment("a", 5)])]);
    halted.halt_finality(1);
    let proxy = Proxy::start(&halted).await;
    let urls = [proxy.url.clone(), node.url()];
    proxy.set_mode(ProxyMode::ForwardLate(halted.url(), Duration::from_millis(1_100)));
    let account = Client::connect(&urls).await.unwrap().get_account(&derive_address(0)).await;
    assert_eq!(account.unwrap_err().get_code(), Some(ErrorCode::Halted));
    proxy.set_mode(ProxyMode::ForwardLate(halted.url(), Duration::from_millis(700)));
    for client in [Client::connect(&urls).await, Client::new(&urls, node.genesis().clone())].map(Result::unwrap) {
        proxy.set_mode(ProxyMode::ForwardLate(halted.url(), Duration::from_millis(700)));
        let wallet = Wallet::new(client.clone(), derive_account_key(0));
        for _ in 0..2 {
            let error = wallet.send_payment(create_payment("a", 5), WAIT.into()).await.unwrap_err();
            assert_eq!(error.cause, PaymentFailure::Unresolved(SettlementFailure::Halted));
        }
        assert_eq!(client.get_account(&derive_address(0)).await.unwrap_err().get_code(), Some(ErrorCode::Halted));
        proxy.set_mode(ProxyMode::Forward(node.url()));
        while wallet.send_payment(create_payment("a", 5), WAIT.into()).await.is_err() {}
    }
}

#[tokio::test]
async fn settled_transaction_of_an_earlier_release_is_not_retired_by_a_node_that_lacks_it() {
    let [node, lagging] = [(); 2].map(|()| TestNode::start());
    let body = node.sign_transfer(0, 0, create_transfer(1, 5)).as_plain().unwrap().body.clone();
    let body = TransactionBody { lane: RETIRED_LANES.start, ..body };
    let transaction = body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
    node.set_block_version(3);
    node.finalize_transactions(std::slice::from_ref(&transaction));
    node.set_block_version(BLOCK_VERSION);
    node.finalize_mempool();
    let (proxy, urls) = (Proxy::start(&node).await, [node.url(), lagging.url()]);
    let select_url = move |request: &str| Some(urls[usize::from(request.contains("/transactions/lookup"))].clone());
    proxy.set_mode(ProxyMode::Route(Arc::new(select_url)));
    for reason in [None, Some(PendingReason::Syncing)] {
        lagging.update_consensus(|status| status.withheld_reason = reason);
        let error = proxy.client.settle_transaction(&transaction, ONE_SECOND).await.unwrap_err();
        assert!(matches!(error, Error::Timeout), "{error}");
    }
}

#[tokio::test]
async fn from_height_is_advised_only_if_every_node_lacks_the_history() {
    let archive = start_node();
    archive.finalize_transactions(&[archive.sign_batch(0, 1, vec![create_payment("a", 5)])]);
    let (pruned, payment) = (create_pruned_node(&archive), create_payment("a", 5));
    archive.stop_server();
    let client = create_client(&[&pruned, &archive]).with_failover_timeout(Duration::ZERO);
    let error = client.look_up_payments(&derive_address(0), &[payment.id], None).await.unwrap_err();
    assert!(error.is_retryable() && !error.to_string().contains("from_height"), "{error}");
    let wallet = Wallet::new(client, derive_account_key(0));
    let error = wallet.send_payment(payment, ONE_SECOND.into()).await.unwrap_err();
    assert!(!error.to_string().contains("from_height"), "{error}");
}

#[tokio::test]
async fn payment_settles_behind_a_proxy_that_refuses_every_second_request() {
    let node = start_node();
    let (proxy, url, is_refused) = (Proxy::start(&node).await, node.url(), std::sync::atomic::AtomicBool::new(false));
    let limit_rate = move |_: &str| (!is_refused.fetch_not(std::sync::atomic::Ordering::Relaxed)).then(|| url.clone());
    proxy.set_mode(ProxyMode::Route(Arc::new(limit_rate)));
    let (wallet, options) =
        (Wallet::new(proxy.client.clone(), derive_account_key(0)), WaitOptions { timeout: DURATION / 120, ..WAIT });
    let outcome = node.finalize_until(wallet.send_payment(create_payment("a", 5), options.into())).await.unwrap();
    assert_eq!(outcome.status, PaymentState::Final);
}

#[tokio::test]
async fn instruction_that_a_change_of_keys_has_voided_is_not_reported_as_queued() {
    let (node, terms) = (start_node(), Terms::Transfer(create_transfer(1, OPENING_BALANCE + 1)));
    let payment = create_instruction(create_hold().id, terms, 0, DURATION);
    let policy = SigningPolicy::new(1, vec![derive_address(1)]).unwrap();
    let rotation = Payment { action: Action::SetPolicy(policy), ..create_payment("rotation", 1) };
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![payment.clone()])]);
    node.finalize_transactions(&[node.sign_batch(0, 2, vec![rotation])]);
    let result = node.finalize_until(create_wallet(&[&node]).send_payment(payment, ONE_SECOND.into())).await;
    assert!(result.unwrap_err().is_unresolved());
}

#[tokio::test]
async fn halt_of_a_later_node_withholds_every_kind_of_outcome() {
    let [node, halted] = [(); 2].map(|()| start_node());
    let plain = [node.sign_transfer(0, 0, create_transfer(1, 5))];
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![create_payment("a", 5)]), plain[0].clone()]);
    halted.halt_finality(1);
    let (nodes, id) = ([&node, &halted], create_payment("a", 5).id);
    let error = create_wallet(&nodes).send_payment(create_payment("a", 5), WAIT.into()).await.unwrap_err();
    assert_eq!(error.cause, PaymentFailure::Unresolved(SettlementFailure::Halted));
    let error = create_client(&nodes).look_up_current_payments(&derive_address(0), &[id], None).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Halted));
    let error = create_client(&nodes).settle_transactions(&plain, WAIT, |_| {}).await.unwrap_err();
    assert_eq!(error.cause, SettlementFailure::Halted);
    let error = create_client(&nodes).get_history(&derive_address(0), Default::default()).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Halted));
}

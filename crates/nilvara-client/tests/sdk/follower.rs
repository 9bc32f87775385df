use std::time::Duration;

use nilvara_client::api::{Cursor, ErrorCode};
use nilvara_http::test_node::*;
use nilvara_types::PendingReason;
use tokio::time::timeout;

use crate::{
    WAIT, create_client,
    proxy::{Proxy, ProxyMode},
};

#[tokio::test]
async fn payments_arrive_once_across_a_crashed_and_a_stalled_node() {
    let [crashing, stalled, healthy] = [(); 3].map(|()| TestNode::start());
    let client = create_client(&[&crashing, &stalled, &healthy]).with_failover_timeout(Duration::from_secs(2));
    let mut follower = client.follow_events(&[derive_address(1)], client.get_latest_cursor().await.unwrap());
    let transactions = create_unsigned_transfers(10_000);
    healthy.finalize_block(&crashing.finalize_transactions(&transactions));
    let outgoing = healthy.sign_transfer(1, 0, create_transfer(2, 1));
    let rejected = healthy.sign_transfer(2, 0, create_transfer(1, u64::MAX));
    healthy.finalize_transactions(&[outgoing, rejected, healthy.sign_transfer(2, 1, create_transfer(1, 77))]);

    for (index, transaction) in transactions.iter().enumerate() {
        if index == 10 {
            crashing.stop_server();
        }
        assert_eq!(&follower.receive_payment().await.unwrap().id, transaction.id());
    }
    assert_eq!(follower.receive_payment().await.unwrap().transfers[0].amount, 77);
    assert_eq!((follower.cursor().height, follower.cursor().index), (2, 3));
}

#[tokio::test]
async fn missing_history_fails_only_if_no_node_has_it() {
    let [joined, full] = [(); 2].map(|()| TestNode::start());
    for _ in 0..EPOCH_LENGTH {
        full.finalize_transactions(&create_unsigned_transfers(1));
    }
    joined.install_snapshot(&full);
    let receive_first = async |nodes: &[&TestNode]| {
        create_client(nodes).follow_events(&[derive_address(1)], Cursor::from_height(1)).receive_event().await
    };
    assert_eq!(receive_first(&[&joined]).await.unwrap_err().get_code(), Some(ErrorCode::HistoryUnavailable));
    assert_eq!(receive_first(&[&joined, &full]).await.unwrap().position.height, 1);
}

#[tokio::test]
async fn lasting_refusal_of_a_proxy_is_an_error() {
    let node = TestNode::start();
    let proxy = Proxy::start(&node).await;
    let client = proxy.client.clone().with_failover_timeout(Duration::from_secs(1));
    for status in [401, 403, 414] {
        proxy.set_mode(ProxyMode::Respond(status, "<html>".into()));
        let result = timeout(WAIT.timeout, client.follow_events(&[], Cursor::from_height(1)).receive_event()).await;
        assert!(result.expect("the follower waits silently").unwrap_err().to_string().contains(&status.to_string()));
    }
}

#[tokio::test]
async fn brief_refusal_does_not_end_a_follower() {
    let format_refusal = |code| format!(r#"{{"error":{{"code":"{code}","message":"","retryable":false}}}}"#);
    let refusals =
        [(400, format_refusal("invalid_cursor")), (410, format_refusal("history_unavailable")), (404, "<html>".into())];
    for (status, body) in refusals {
        let node = TestNode::start();
        let (proxy, block) = (Proxy::start(&node).await, node.finalize_transactions(&create_unsigned_transfers(1)));
        let mut follower = proxy.client.follow_events(&[], node.create_cursor(1, 0));
        proxy.set_mode(ProxyMode::Respond(status, body));
        let result = timeout(Duration::from_secs(1), follower.receive_event()).await;
        assert!(result.is_err(), "{result:?}");
        proxy.set_mode(ProxyMode::Forward(node.url()));
        assert_eq!(&follower.receive_event().await.unwrap().id, block.payload[0].id());
    }
}

#[tokio::test]
async fn halt_is_an_error_even_if_another_node_delivers_the_payment() {
    let [halted, other] = [(); 2].map(|()| TestNode::start());
    other.finalize_block(&halted.finalize_transactions(&create_unsigned_transfers(1)));
    halted.update_consensus(|status| status.conflict_height = Some(1));
    let mut follower = create_client(&[&halted, &other]).follow_events(&[], Cursor::from_height(1));
    for _ in 0..2 {
        assert_eq!(follower.receive_event().await.unwrap_err().get_code(), Some(ErrorCode::Halted));
    }
}

#[tokio::test]
async fn latest_cursor_needs_a_node_whose_finality_advances() {
    let [partitioned, current] = [(); 2].map(|()| TestNode::start());
    partitioned.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    current.finalize_mempool();
    let client = create_client(&[&partitioned]).with_failover_timeout(Duration::ZERO);
    assert!(client.get_latest_cursor().await.unwrap_err().is_retryable());
    assert_eq!(create_client(&[&partitioned, &current]).get_latest_cursor().await.unwrap().height, 2);
}

#[tokio::test]
async fn batch_yields_only_its_settled_transfers() {
    let node = crate::start_node();
    let mut follower = create_client(&[&node]).follow_events(&[derive_address(1)], Cursor::from_height(1));
    for payments in [&[("a", 1)][..], &[("b", u64::MAX / 2)], &[("a", 1), ("c", u64::MAX / 2), ("d", 4)]] {
        let payments = payments.iter().map(|&(key, amount)| crate::create_payment(key, amount)).collect();
        node.finalize_transactions(&[node.sign_batch(0, 1, payments)]);
    }
    for (key, amount) in [("a", 1), ("d", 4)] {
        let transfers = follower.receive_payment().await.unwrap().transfers;
        let actual = Vec::from_iter(transfers.iter().map(|transfer| (transfer.payment_id, transfer.amount)));
        assert_eq!(actual, [(Some(crate::create_payment(key, amount).id), amount)]);
    }
}

#[tokio::test]
async fn call_that_is_cancelled_within_each_round_trip_still_delivers() {
    let node = TestNode::start();
    node.finalize_transactions(&create_unsigned_transfers(1));
    let proxy = Proxy::start(&node).await;
    proxy.set_mode(ProxyMode::ForwardLate(node.url(), Duration::from_millis(300)));
    let mut follower = proxy.client.follow_events(&[], Cursor::from_height(1));
    let poll_follower = async { while timeout(Duration::from_millis(50), follower.receive_event()).await.is_err() {} };
    timeout(WAIT.timeout / 4, poll_follower).await.expect("the follower must connect");
}

#[tokio::test]
async fn fee_payer_receives_no_instruction_of_other_accounts() {
    let node = crate::start_node();
    let wallet = crate::create_wallet(&[&node]).with_fee_payer(derive_account_key(2));
    node.finalize_until(wallet.create_hold(create_transfer(1, 5), "a", Duration::from_secs(3_600), WAIT))
        .await
        .unwrap();
    for (account_index, expected_count) in [(0, 1), (1, 1), (2, 0)] {
        let mut follower = wallet.client().follow_events(&[derive_address(account_index)], Cursor::from_height(1));
        assert_eq!(follower.receive_event().await.unwrap().instructions.len(), expected_count);
    }
}

#[tokio::test]
async fn follower_of_a_retired_node_gets_its_payments_and_then_an_error() {
    let node = TestNode::start();
    node.finalize_transactions(&create_unsigned_transfers(1));
    node.retire_key();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let client = create_client(&[&node]).with_failover_timeout(Duration::from_secs(2));
    let mut follower = client.follow_events(&[], Cursor::from_height(1));
    follower.receive_payment().await.unwrap();
    let result = timeout(WAIT.timeout / 4, follower.receive_payment()).await.expect("the follower waits silently");
    assert!(result.unwrap_err().to_string().contains("has retired"));
}

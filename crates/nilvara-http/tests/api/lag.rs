//! A node that may be behind gives no permanent error that a later block could contradict.

use std::time::{Duration, Instant};

use nilvara_api::{ErrorCode, Reason, WaitQuery};
use nilvara_http::test_node::*;
use nilvara_types::{BackfillState, PendingReason, TransactionBody};
use reqwest::Method;

use crate::{build_request, get_json, payments::pay, start_node};

#[tokio::test]
async fn what_a_later_block_may_bring_is_a_retryable_error() {
    let (node, _) = start_node();
    node.finalize_mempool();
    let (account, id) = (derive_address(0), *node.sign_transfer(0, 0, create_transfer(1, 5)).id());
    let paths = [
        format!("accounts/{account}/balances?height=2"),
        format!("transactions/{id}/proof"),
        format!("transactions/{id}/content"),
        "blocks/2/transactions".into(),
        "blocks/2/raw".into(),
        "blocks/2".into(),
        "epochs/1/state".into(),
        "epochs/0/proof".into(),
        "checkpoint?epoch=1".into(),
    ];
    for (reason, expected_status) in
        [(None, 404), (Some(PendingReason::InsufficientSigners), 503), (Some(PendingReason::Syncing), 503)]
    {
        node.update_consensus(|status| status.withheld_reason = reason);
        for path in &paths {
            let (http_status, body) = get_json(&node, &format!("/v1/{path}")).await;
            assert_eq!((http_status, body["error"]["retryable"].as_bool()), (expected_status, Some(true)), "{path}");
        }
        let response = build_request(&node, Method::GET, "/v1/blocks/2").send().await.unwrap();
        assert_eq!(
            (response.status().as_u16(), response.headers().contains_key("retry-after")),
            (expected_status, true)
        );
    }
}

#[tokio::test]
async fn a_cut_off_node_refuses_nothing_permanently_because_of_its_state() {
    let (node, client) = start_node();
    let (network_id, valid) = (node.genesis().compute_network_id(), node.sign_transfer(0, 0, create_transfer(1, 5)));
    let underpaid =
        TransactionBody { fee: 1, ..valid.as_plain().unwrap().body.clone() }.sign(&network_id, &derive_account_key(0));
    let transactions = [node.sign_transfer(9, 0, create_transfer(1, 5)), underpaid.unwrap()];
    for (reason, expected_code) in
        [(None, ErrorCode::UnfundedFee), (Some(PendingReason::InsufficientSigners), ErrorCode::Syncing)]
    {
        node.update_consensus(|status| status.withheld_reason = reason);
        let results = client.submit_transactions(&transactions).await.unwrap();
        let codes: Vec<_> = results.into_iter().map(|result| result.error.unwrap().code).collect();
        assert_eq!(codes, [expected_code, ErrorCode::InvalidTransaction]);
    }
}

#[tokio::test]
async fn a_node_without_a_recent_final_block_does_not_refuse_an_unfunded_transaction_permanently() {
    let (node, client) = start_node();
    let unfunded = [node.sign_transfer(9, 0, create_transfer(1, 5))];
    let (now, hour) = (Instant::now(), Duration::from_secs(3_600));
    // A time in the future stays recent however slow the test is.
    for (report_time, expected_code) in
        [(now + hour, ErrorCode::UnfundedFee), (now - Duration::from_secs(3), ErrorCode::Syncing)]
    {
        node.set_report_time(report_time);
        let error = client.submit_transactions(&unfunded).await.unwrap().remove(0).error.unwrap();
        assert_eq!(error.code, expected_code);
    }
}

#[tokio::test]
async fn a_cut_off_node_opens_no_stream_without_a_cursor() {
    let (node, _) = start_node();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    for (path, expected_status) in [("/v1/events", 503), ("/v1/final-blocks", 503), ("/v1/events?cursor=1-0", 200)] {
        let response = build_request(&node, Method::GET, path).send().await.unwrap();
        assert_eq!(response.status().as_u16(), expected_status, "{path}");
    }
}

#[tokio::test]
async fn missing_history_is_retryable_while_the_node_may_fetch_it() {
    let ((source, _), (node, _)) = (start_node(), start_node());
    (0..EPOCH_LENGTH).for_each(|_| drop(source.finalize_mempool()));
    node.install_snapshot(&source);
    for (reason, state, expected_status) in [
        (Some(PendingReason::Syncing), BackfillState::Complete, 503),
        (None, BackfillState::Fetching, 503),
        (Some(PendingReason::InsufficientSigners), BackfillState::NoSource, 503),
        (Some(PendingReason::InsufficientSigners), BackfillState::Complete, 410),
        (None, BackfillState::NoSource, 410),
    ] {
        node.update_consensus(|status| status.withheld_reason = reason);
        node.set_backfill_state(state);
        for path in ["events?cursor=1-0", "blocks/1", &format!("accounts/{}/history?to_height=2", derive_address(0))] {
            assert_eq!(get_json(&node, &format!("/v1/{path}")).await.0, expected_status, "{path}");
        }
        let path = format!("/v1/transactions/{}", source.sign_batch(0, 0, vec![pay(0, 5)]).id());
        let expected_reason = if expected_status == 503 { "syncing" } else { "history_unavailable" };
        assert_eq!(get_json(&node, &path).await.1["reason"], expected_reason);
    }
}

#[tokio::test]
async fn a_halt_ends_a_wait() {
    let (node, client) = start_node();
    let id = client.submit_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 5))]).await.unwrap()[0].id;
    let query = WaitQuery { wait: Some(Duration::from_secs(120)), max_risk: None };
    let mut request = std::pin::pin!(client.get_transaction(&id, query));
    // The request may arrive after a halt, so each round lowers the conflict height.
    for conflict_height in (1..=600).rev() {
        if let Ok(status) = tokio::time::timeout(Duration::from_millis(100), &mut request).await {
            return assert_eq!(status.unwrap().reason, Some(Reason::Halted));
        }
        node.halt_finality(conflict_height);
    }
    panic!("the request still waits");
}

#[tokio::test]
async fn a_node_that_catches_up_after_a_stall_does_not_refuse_an_unfunded_transaction_permanently() {
    let (node, client) = start_node();
    let unfunded = [node.sign_transfer(9, 0, create_transfer(1, 5))];
    let start_time = Instant::now() + Duration::from_secs(3_600);
    for (seconds, expected_code) in
        [(0, ErrorCode::UnfundedFee), (5, ErrorCode::Syncing), (7, ErrorCode::Syncing), (9, ErrorCode::UnfundedFee)]
    {
        node.set_report_time(start_time + Duration::from_secs(seconds));
        let error = client.submit_transactions(&unfunded).await.unwrap().remove(0).error.unwrap();
        assert_eq!(error.code, expected_code, "after {seconds} s");
    }
}

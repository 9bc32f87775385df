use std::time::Duration;

use nilvara_api::{Encoded, ErrorCode, Reason, Status, WaitQuery};
use nilvara_consensus::TentativeBlockStatus;
use nilvara_http::{SubmitError, test_node::*};
use nilvara_ledger::Selection;
use nilvara_types::{Hash, NATIVE_ASSET, PendingReason, Transaction, TransactionBody, Transfer, encode};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{assert_error, build_request, get_json, send_request, start_node};

const LONG_WAIT: WaitQuery = WaitQuery { wait: Some(Duration::from_secs(100)), max_risk: None };

async fn post_json(node: &TestNode, body: Value) -> (u16, Value) {
    send_request(build_request(node, Method::POST, "/v1/transactions").json(&body)).await
}

fn sign_for_other_network(transaction: &Transaction) -> Transaction {
    transaction.as_plain().unwrap().body.clone().sign(&Hash::ZERO, &derive_account_key(0)).unwrap()
}

#[tokio::test]
async fn each_pending_stage_has_a_reason_and_the_outcome_has_its_risk() {
    let (node, client) = start_node();
    let transaction = node.sign_transfer(0, 0, create_transfer(1, 5));
    let get_state =
        async || client.get_transaction(transaction.id(), WaitQuery::default()).await.unwrap().describe_state();
    assert_eq!(get_state().await, "unknown (not_seen)");

    let (http_status, body) = post_json(&node, json!({ "transaction": Encoded(&transaction) })).await;
    let expected = json!({ "id": transaction.id(), "status": "pending", "reason": "awaiting_block", "position": null, "risk": null });
    assert_eq!((http_status, body), (200, json!({ "results": [expected] })));
    // The stage of a stalled node's next block says nothing about this transaction.
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::AwaitingCertificate));
    assert_eq!(get_state().await, "pending (awaiting_block)");

    let executed = node.propose_block(Selection::Given(std::slice::from_ref(&transaction)));
    let block_status = TentativeBlockStatus {
        hash: executed.block.hash(),
        parent: executed.block.parent(),
        height: 1,
        is_on_best_chain: true,
        ..TentativeBlockStatus::default()
    };
    node.update_consensus(|status| status.blocks.push(block_status));
    assert_eq!(get_state().await, "pending (awaiting_certificate)");
    node.update_consensus(|status| status.blocks[0].is_committed = true);
    assert_eq!(get_state().await, "pending (awaiting_votes)");
    node.update_consensus(|status| status.blocks[0].is_contested = true);
    assert_eq!(get_state().await, "pending (rival_votes)");
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::LowHashRate));
    assert_eq!(get_state().await, "pending (low_hash_rate)");
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::DelayExceeded));
    assert_eq!(get_state().await, "pending (delay_exceeded)");

    node.finalize_block(&executed);
    let (_, body) = get_json(&node, &format!("/v1/transactions/{}", transaction.id())).await;
    assert_eq!((&body["status"], &body["reason"]), (&json!("final"), &Value::Null));
    assert_eq!(body["position"], json!({ "height": 1, "index": 0, "block_hash": executed.block.hash() }));
    assert_eq!([&body["risk"], &body["vote_risk"], &body["signer_risk"]], [1e-5, 1e-5, 1e-8]);
    let blocks_per_day = 86_400_000.0 / node.genesis().parameters.block_interval_ms as f64;
    assert!((body["risk_per_day"].as_f64().unwrap() - (1e-5 * blocks_per_day).min(1.0)).abs() < 1e-9);
    assert_eq!([&body["assumptions"]["attacker_share"], &body["assumptions"]["delay_bound_seconds"]], [0.25, 2.0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resend_never_fails_while_the_block_turns_final_or_afterwards() {
    let (node, client) = start_node();
    let mut transactions: Vec<_> =
        (0..30).map(|sequence| node.sign_transfer(0, sequence, create_transfer(1, 7))).collect();
    // The last transfer leaves the sender unable to pay the fee of any resend.
    let remainder = OPENING_BALANCE - 31 * node.genesis().operation_fee;
    transactions.push(node.sign_transfer(
        0,
        30,
        Transfer { asset: NATIVE_ASSET.into(), ..create_transfer(1, remainder) },
    ));
    for transaction in &transactions {
        let (client, batch) = (client.clone(), [transaction.clone()]);
        client.submit_transactions(&batch).await.unwrap();
        let resends = tokio::spawn(async move {
            loop {
                let result = client.submit_transactions(&batch).await.unwrap().remove(0);
                if (result.status, &result.error) != (Status::Pending, &None) {
                    return (result.status, result.error);
                }
            }
        });
        node.finalize_mempool();
        assert_eq!(resends.await.unwrap(), (Status::Final, None));
    }
    for hook_result in [None, Some(Err(SubmitError::Overloaded))] {
        node.set_submit_hook(move |_| hook_result.clone());
        let results = client.submit_transactions(&transactions).await.unwrap();
        assert!(results.iter().all(|result| result.status == Status::Final && result.error.is_none()));
    }
    assert_eq!(client.get_account(&derive_address(1)).await.unwrap().balances["USD"], OPENING_BALANCE + 30 * 7);
}

#[tokio::test]
async fn rejections_have_reasons_and_a_conflict_needs_only_the_id() {
    let (node, client) = start_node();
    let overdraft = node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE + 1));
    let unseen_rival = node.sign_transfer(0, 0, create_transfer(2, 1));
    let expired_body =
        TransactionBody { sequence: 1, expiry_height: 0, ..unseen_rival.as_plain().unwrap().body.clone() };
    let expired = Transaction::new(expired_body, unseen_rival.as_plain().unwrap().authorization.clone()).unwrap();
    let ids = [&overdraft, &unseen_rival, &expired].map(|transaction| *transaction.id());
    node.finalize_transactions(&[overdraft, expired]);
    let results = client.get_transactions(&ids, LONG_WAIT).await.unwrap();
    let states: Vec<_> = results.iter().map(|result| result.describe_state()).collect();
    assert_eq!(states, ["rejected (insufficient_funds)", "rejected (conflict)", "rejected (expired)"]);
    assert!(results.iter().all(|result| result.risk.is_some()));
}

#[tokio::test]
async fn invalid_signature_is_refused_before_and_after_its_id_is_known() {
    let (node, client) = start_node();
    let valid = node.sign_transfer(0, 0, create_transfer(1, 5));
    let invalid = Encoded(sign_for_other_network(&valid));
    assert_error(post_json(&node, json!({ "transaction": invalid })).await, 400, "invalid signature");

    let (http_status, body) = post_json(&node, json!({ "transactions": [Encoded(&valid), invalid] })).await;
    assert_eq!((http_status, &body["results"][0]["error"]), (207, &Value::Null));
    assert_eq!(body["results"][1]["error"]["code"], "invalid_signature");

    node.finalize_mempool();
    assert_error(post_json(&node, json!({ "transaction": invalid })).await, 400, "invalid signature");
    let unfunded = node.sign_transfer(9, 0, create_transfer(1, 5));
    let error = client.submit_transactions(&[unfunded]).await.unwrap().remove(0).error.unwrap();
    assert_eq!((error.code, error.retryable), (ErrorCode::UnfundedFee, true));
}

#[tokio::test]
async fn malformed_body_names_the_cause_and_submits_nothing() {
    let (node, _) = start_node();
    let transaction = node.sign_transfer(0, 0, create_transfer(1, 5));
    for (body, expected) in [
        (json!([Encoded(&transaction)]), "found an array"),
        (json!({}), "exactly one"),
        (json!({ "transactions": [] }), "no transactions"),
        (json!({ "payment": "00" }), "unknown field `payment`"),
        (json!({ "transactions": [Encoded(&transaction), "zz"] }), "transactions[1]: invalid hexadecimal"),
        (json!({ "transaction": "07" }), "version is 7"),
    ] {
        assert_error(post_json(&node, body).await, 400, expected);
    }
    let bytes = encode(&transaction).repeat(2);
    let request = build_request(&node, Method::POST, "/v1/transactions");
    let post_bytes = |content_type, body: &[u8]| {
        send_request(request.try_clone().unwrap().header("content-type", content_type).body(body.to_vec()))
    };
    for length in transaction.encoded_length() + 1..bytes.len() {
        assert_error(post_bytes("application/octet-stream", &bytes[..length]).await, 400, "transaction 1 is malformed");
    }
    assert_error(post_bytes("application/json", &[b'['; 100_000]).await, 400, "invalid JSON");
    let nested = format!(r#"{{"transactions":{}"#, "[".repeat(100_000));
    assert_error(post_bytes("application/json", nested.as_bytes()).await, 400, "invalid JSON");
    assert_error(post_bytes("text/plain", &bytes).await, 415, "Content-Type");
    assert!(node.finalize_mempool().payload.is_empty());
}

#[tokio::test]
async fn overload_is_a_retryable_refusal() {
    let (node, _) = start_node();
    node.set_submit_hook(|_| Some(Err(SubmitError::Overloaded)));
    let body = json!({ "transaction": Encoded(node.sign_transfer(0, 0, create_transfer(1, 5))) });
    let response = build_request(&node, Method::POST, "/v1/transactions").json(&body).send().await.unwrap();
    assert_eq!((response.status().as_u16(), response.headers()["retry-after"].as_bytes()), (429, &b"1"[..]));
    assert_eq!(response.json::<Value>().await.unwrap()["error"]["retryable"], true);
}

#[tokio::test]
async fn wait_ends_only_when_the_risk_is_met_or_unreachable() {
    let (node, client) = start_node();
    let transaction = node.sign_transfer(0, 0, create_transfer(1, 5));
    let id = *transaction.id();
    let strict = WaitQuery { max_risk: Some(1e-7), ..LONG_WAIT };
    let waiter = tokio::spawn({
        let client = client.clone();
        async move { client.get_transaction(&id, strict).await.unwrap() }
    });
    let short = WaitQuery { wait: Some(Duration::from_millis(50)), ..strict };
    assert_eq!(client.get_transaction(&id, short).await.unwrap().status, Status::Unknown);

    node.finalize_transactions(&[transaction]);
    node.lower_risk(1, 1e-6);
    let early = client.get_transaction(&id, short).await.unwrap();
    assert_eq!((early.status, early.meets_max_risk, waiter.is_finished()), (Status::Final, Some(false), false));
    let below_signer_risk = client.get_transaction(&id, WaitQuery { max_risk: Some(1e-9), ..LONG_WAIT });
    let below_signer_risk = tokio::time::timeout(Duration::from_secs(60), below_signer_risk).await.unwrap();
    assert_eq!(below_signer_risk.unwrap().meets_max_risk, Some(false));

    node.lower_risk(1, 5e-8);
    let result = waiter.await.unwrap();
    assert_eq!((result.meets_max_risk, result.risk.unwrap().risk), (Some(true), 5e-8));
}

#[tokio::test]
async fn node_without_the_history_says_so() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    let transactions = [source.sign_transfer(0, 0, create_transfer(1, 5))];
    for _ in 0..EPOCH_LENGTH {
        source.finalize_transactions(&transactions);
    }
    node.install_snapshot(&source);

    let result = client.submit_transactions(&transactions).await.unwrap().remove(0);
    assert_eq!(
        (result.status, result.reason, &result.error),
        (Status::Unknown, Some(Reason::HistoryUnavailable), &None)
    );
    assert_eq!(client.get_transaction(&result.id, LONG_WAIT).await.unwrap(), result);
    assert_eq!(client.get_status().await.unwrap().first_stored_height, 5);
    for path in [
        "blocks/1",
        "blocks/4/raw",
        "blocks/4/transactions",
        &format!("events?cursor={}", node.create_cursor(4, 0)),
        &format!("accounts/{}/history", derive_address(0)),
        &format!("transactions/{}/proof", result.id),
    ] {
        assert_error(get_json(&node, &format!("/v1/{path}")).await, 410, "history starts at height 5");
    }
}

#[tokio::test]
async fn backfilled_node_serves_the_block_of_its_installed_snapshot() {
    let ((source, _), (node, _)) = (start_node(), start_node());
    let sign_transfer = |sequence| source.sign_transfer(0, sequence, create_transfer(1, 5));
    let transactions = Vec::from_iter((0..EPOCH_LENGTH).map(sign_transfer));
    for payload in transactions.chunks(1) {
        source.finalize_transactions(payload);
    }
    node.install_snapshot(&source);
    node.backfill_history(&source);
    for path in [
        format!("/v1/blocks/{EPOCH_LENGTH}/transactions"),
        format!("/v1/accounts/{}/history", derive_address(0)),
        format!("/v1/accounts/{}/recent", derive_address(0)),
        format!("/v1/transactions/{}/proof", transactions.last().unwrap().id()),
    ] {
        let ((status, actual), (_, expected)) = (get_json(&node, &path).await, get_json(&source, &path).await);
        assert_eq!(status, 200, "path {path}: {actual}");
        assert_eq!((&actual["events"], &actual["transaction"]), (&expected["events"], &expected["transaction"]));
    }
}

#[tokio::test]
async fn a_refusal_of_a_transaction_that_can_still_settle_is_retryable() {
    let (node, client) = start_node();
    let statuses = client.submit_transactions(&[node.sign_transfer(9, 0, create_transfer(1, 1))]).await.unwrap();
    let error = statuses[0].error.clone().unwrap();
    assert_eq!(error.code, ErrorCode::UnfundedFee);
    assert!(error.retryable);
}

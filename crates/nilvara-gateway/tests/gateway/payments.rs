use nilvara_api::PaymentState;
use nilvara_client::WaitOptions;
use nilvara_types::PendingReason;

use crate::*;

#[tokio::test]
async fn a_key_pays_once_through_concurrent_requests_on_two_gateways() {
    let node = start_node();
    let (gateways, body) = ([TestGateway::start(&node).await, TestGateway::start(&node).await], create_body(1_250));
    let absence = node.finalize_until(gateways[0].get_json("/v1/payments/a%2Fb%20c")).await;
    assert_eq!(describe_response(absence), "404 not_found");
    let requests = (0..8).map(|index| gateways[index % 2].post_payment("a/b c", &body, "120s"));
    let responses = node.finalize_until(futures::future::join_all(requests)).await;
    let (http_status, outcome) = &responses[0];
    assert_eq!((*http_status, &outcome["status"], &outcome["risk"]), (200, &json!("final"), &json!(1e-5)));
    assert_eq!(outcome["payment_id"], json!(PaymentId::from_idempotency_key("a/b c").unwrap()));
    assert!(responses.iter().all(|response| response == &responses[0]));
    assert_eq!(gateways[1].get_json("/v1/payments/a%2Fb%20c").await, responses[0]);
    assert_eq!(describe_response(gateways[1].settle_payment(&node, "a/b c", &create_body(1)).await), "409 key_reuse");
    assert_eq!(describe_response(gateways[1].cancel_payment(&node, "a%2Fb%20c").await), "200 final");
    assert_eq!(gateways[1].get_usd_change().await, -1_250);
}

#[tokio::test]
async fn a_node_that_finalizes_only_blocks_up_to_its_tip_causes_no_404() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    node.update_consensus(|status| status.tip_height = 2);
    let finalize_tip = async {
        sleep(Duration::from_secs(1)).await;
        node.finalize_mempool();
    };
    let (response, ()) = tokio::join!(gateway.get_json("/v1/payments/order"), finalize_tip);
    assert_eq!(describe_response(response), "202 unknown");
}

#[tokio::test]
async fn a_delayed_duplicate_does_not_pay_after_a_rejection() {
    let node = start_node();
    let (gateway, body) = (TestGateway::start(&node).await, create_body(OPENING_BALANCE + 1));
    let rejection = gateway.settle_payment(&node, "order", &body).await;
    assert_eq!((&rejection.1["status"], &rejection.1["reason"]), (&json!("rejected"), &json!("insufficient_funds")));
    finalize_transfers(&node, 1, [create_transfer(0, 5)]);
    assert_eq!(gateway.settle_payment(&node, "order", &body).await, rejection);
    assert_eq!(describe_response(gateway.settle_payment(&node, "order", &create_body(1)).await), "409 key_reuse");
    assert_eq!(gateway.get_usd_change().await, 5);

    let (wallet, transfer) = (create_wallet(&node, 0), create_transfer(1, OPENING_BALANCE + 1));
    let transfer = Transfer { reference: "invoice 7".into(), ..transfer };
    let send_transfer =
        async |key| wallet.send_transfer_once(transfer.clone(), key, WaitOptions::default()).await.unwrap();
    let outcome = node.finalize_until(send_transfer("order")).await;
    assert_eq!((outcome.status, outcome.is_repeated), (PaymentState::Rejected, true));
    let (id, action) = (outcome.payment_id, Action::Transfer(transfer.clone()));
    assert!(
        node.finalize_until(wallet.client().prepare_payment(wallet.address(), id, action.clone(), None)).await.is_err()
    );

    // An earlier release does retry, and the gateway then reports that settlement.
    let height = node.finalize_mempool().block.height();
    node.finalize_transactions(&[node.sign_batch(0, height, vec![Payment::new(id.unwrap(), None, action)])]);
    assert_eq!(describe_response(gateway.settle_payment(&node, "order", &body).await), "200 final");
}

#[tokio::test]
async fn the_sdk_does_not_queue_a_key_again_that_has_expired_after_the_gateway_queued_it() {
    let (node, mut body) = (start_node(), create_body(OPENING_BALANCE + 1));
    body["queue"] = "1h".into();
    assert_eq!(
        describe_response(TestGateway::start(&node).await.settle_payment(&node, "order", &body).await),
        "202 queued"
    );
    node.advance_ledger_time(Duration::from_millis(nilvara_client::get_clock_ms()) + Duration::from_secs(7_200));
    for _ in 0..3 {
        nilvara_ledger::SetFinder::new(node.ledger().clone()).update_proposal();
        node.finalize_mempool();
    }
    let transfer = Transfer { reference: "invoice 7".into(), ..create_transfer(1, OPENING_BALANCE + 1) };
    let (wallet, duration) = (create_wallet(&node, 0), Duration::from_secs(86_400));
    let outcome = node.finalize_until(wallet.queue_transfer(transfer, "order", 0, duration, Default::default())).await;
    assert_eq!(outcome.unwrap().status, PaymentState::Expired);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn the_sdk_does_not_retry_its_own_rejection_after_the_gateway_has_reported_it() {
    let (node, transfer) = (start_node(), create_transfer(1, OPENING_BALANCE + 1));
    let (gateway, wallet) = (TestGateway::start(&node).await, create_wallet(&node, 0));
    let send_transfer =
        || node.finalize_until(wallet.send_transfer_once(transfer.clone(), "order", WaitOptions::default()));
    send_transfer().await.unwrap();
    assert_eq!(describe_response(node.finalize_until(gateway.get_json("/v1/payments/order")).await), "200 rejected");
    finalize_transfers(&node, 1, [create_transfer(0, 5)]);
    assert_eq!(send_transfer().await.unwrap().status, PaymentState::Rejected, "known issue: it was no last attempt");
}

#[tokio::test]
async fn an_invoice_that_a_row_has_paid_is_refused() {
    let (node, transfer) = (start_node(), Transfer { reference: "Invoice 7".into(), ..create_transfer(1, 5) });
    let row = Payment::new(nilvara_client::compute_row_id(&transfer), None, Action::Transfer(transfer));
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![row])]);
    let (gateway, mut body) = (TestGateway::start(&node).await, create_body(5));
    assert_eq!(describe_response(gateway.settle_payment(&node, "order", &body).await), "409 paid_row");
    body["hold"] = "1h".into();
    assert_eq!(describe_response(gateway.settle_payment(&node, "hold", &body).await), "409 paid_row");
    assert_eq!(gateway.get_usd_change().await, -5);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_payment_follows_a_concurrent_row_with_another_key() {
    let (node, transfer) = (start_node(), Transfer { reference: "invoice 7".into(), ..create_transfer(1, 5) });
    let name = nilvara_client::compute_lock_name(&transfer, nilvara_client::compute_row_id(&transfer));
    let (id, lock) =
        (PaymentId([1; 16]), nilvara_types::PaymentLock { name, mode: nilvara_types::LockMode::Exclusive });
    let row =
        Payment { secondary_id: Some(lock.to_secondary_id(id)), ..Payment::new(id, None, Action::Transfer(transfer)) };
    let (gateway, body) = (TestGateway::start(&node).await, create_body(7));
    gateway.wait_until_pending("order", &body).await;
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![row])]);
    let response = describe_response(gateway.settle_payment(&node, "order", &body).await);
    assert_eq!(response, "200 final", "known issue: a gateway has one attempt");
}

#[tokio::test]
async fn a_payment_continues_after_its_request() {
    let node = start_node();
    let (gateway, other_gateway) = (TestGateway::start(&node).await, TestGateway::start(&node).await);
    gateway.wait_until_pending("order", &create_body(7)).await;
    assert_eq!(describe_response(other_gateway.get_json("/v1/payments/order").await), "202 pending");
    let post_other_content =
        async || describe_response(other_gateway.post_payment("order", &create_body(8), "0s").await);
    wait_until(async || post_other_content().await == "409 key_in_use").await;
    node.finalize_mempool();
    wait_until(async || post_other_content().await == "409 key_reuse").await;

    // The node accepts the first attempt and loses it.
    let mut is_first = true;
    node.set_submit_hook(move |_| std::mem::take(&mut is_first).then_some(Ok(())));
    gateway.wait_until_pending("lost", &create_body(1)).await;
    node.finalize_until(wait_until(async || gateway.get_json("/v1/payments/lost").await.0 == 200)).await;
    assert_eq!(gateway.get_usd_change().await, -8);
}

#[tokio::test]
async fn a_cancelled_or_expired_key_never_pays() {
    let node = start_node();
    let (gateway, mut body) = (TestGateway::start(&node).await, create_body(7));
    assert_eq!(describe_response(gateway.cancel_payment(&node, "unsent").await), "200 cancelled");
    assert_eq!(describe_response(gateway.settle_payment(&node, "unsent", &body).await), "200 cancelled");
    body["deadline_ms"] = 1.into();
    assert_eq!(describe_response(gateway.settle_payment(&node, "late", &body).await), "200 expired");
    assert_eq!(describe_response(gateway.settle_payment(&node, "late", &create_body(7)).await), "200 expired");
    assert_eq!(gateway.get_usd_change().await, 0);
}

#[tokio::test]
async fn an_outcome_waits_for_max_risk() {
    let node = start_node();
    let (gateway, body) = (TestGateway::start(&node).await, create_body(7));
    let height = gateway.settle_payment(&node, "order", &body).await.1["position"]["height"].as_u64().unwrap();
    assert_eq!(gateway.post_payment("order", &body, "0s&max_risk=1e-7").await.0, 202);
    node.lower_risk(height, 1e-9);
    assert_eq!(gateway.post_payment("order", &body, "120s&max_risk=1e-7").await.1["risk"], 1e-8);
}

#[tokio::test]
async fn the_status_is_unknown_unless_a_current_node_can_tell() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    wait_until(async || gateway.get_json("/ready").await.0 == 200).await;
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::LowHashRate));
    assert_eq!(describe_response(gateway.get_json("/v1/payments/order").await), "202 unknown");
    wait_until(async || gateway.get_json("/ready").await.0 == 503).await;
    node.stop_server();
    let response = gateway.post_payment("order", &create_body(7), "0s").await;
    assert!(response.1["detail"].is_string() && response.1["risk"].is_null());
    assert_eq!(describe_response(response), "202 unknown");
}

#[tokio::test]
async fn an_overloaded_gateway_refuses_new_payments_and_still_cancels() {
    let node = start_node();
    let (gateway, body) =
        (TestGateway::start_with(&node, TOKEN, &["--max-pending-payments", "1"]).await, create_body(7));
    gateway.wait_until_pending("first", &body).await;
    let request = gateway.build_request(Method::POST, "/v1/payments").header("Idempotency-Key", "second");
    let response = request.json(&body).send().await.unwrap();
    assert_eq!((response.status().as_u16(), &response.headers()["retry-after"]), (429, &1.into()));
    assert_eq!(describe_response(gateway.post_payment("first", &body, "0s").await), "202 pending");
    assert_eq!(describe_response(gateway.cancel_payment(&node, "second").await), "200 cancelled");
    assert_eq!(describe_response(gateway.settle_payment(&node, "first", &body).await), "200 final");
    assert_eq!(describe_response(gateway.settle_payment(&node, "third", &body).await), "200 final");
    let metrics = gateway.build_request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    for line in ["responses_total{code=\"429\"} 1\n", "outcomes_total{status=\"final\"} 2\n", "pending_payments 0\n"] {
        assert!(metrics.contains(&format!("nilvara_gateway_{line}")), "{metrics}");
    }
}

#[tokio::test]
async fn each_payment_of_a_list_has_its_own_result() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    gateway.settle_payment(&node, "used", &create_body(100)).await;
    let post_list = async |entries: &[(&str, u64)]| {
        let payments =
            entries.iter().map(|&(key, amount)| json!({"idempotency_key": key, "payment": create_body(amount)}));
        let request = gateway.build_request(Method::POST, "/v1/payment-lists?wait=120s");
        node.finalize_until(send_request(request.json(&json!({"payments": Vec::from_iter(payments)})))).await
    };
    let (_, list) = post_list(&[("a", 1), ("used", 2), ("b", 0), ("a", 1), ("c", u64::MAX), ("d", 10)]).await;
    let results = list["results"].as_array().unwrap().iter().map(|result| describe_response((200, result.clone())));
    let expected = ["final", "key_reuse", "malformed_request", "final", "rejected", "final"];
    assert_eq!(Vec::from_iter(results), expected.map(|result| format!("200 {result}")));
    assert_eq!(describe_response(post_list(&[("e", 1); 1_001]).await), "413 request_too_large");
    assert_eq!(gateway.get_usd_change().await, -111);
}

#[tokio::test]
async fn malformed_requests_name_their_cause_and_sign_nothing() {
    let node = start_node();
    node.set_submit_hook(|_| panic!("no request may be signed"));
    let gateway = TestGateway::start(&node).await;
    let check_error = |(http_status, body): (u16, Value), expected_status: u16, cause: &str| {
        assert!(http_status == expected_status && body["error"]["message"].as_str().unwrap().contains(cause), "{body}");
    };
    for (field, value, cause) in [
        ("amount", json!(1_250), "amount"),
        ("amount", json!("12.50"), "amount"),
        ("amount", json!("-1"), "amount"),
        ("amount", json!("0"), "amount"),
        ("asset", json!("XXX"), "XXX"),
        ("recipient", json!("nv1"), "recipient"),
        ("reference", json!("é".repeat(71)), "reference"),
        ("referense", json!(""), "unknown field"),
    ] {
        let mut body = create_body(1);
        body[field] = value;
        check_error(gateway.post_payment("order", &body, "1s").await, 400, cause);
    }
    let body = create_body(1);
    check_error(gateway.post_payment(&"k".repeat(256), &body, "1s").await, 400, "idempotency key");
    for (query, cause) in [("121s", "wait"), ("30", "wait"), ("1s&max_risk=2", "max_risk"), ("1s&risk=1", "risk")] {
        check_error(gateway.post_payment("order", &body, query).await, 400, cause);
    }
    let build_request = || gateway.build_request(Method::POST, "/v1/payments").json(&body);
    check_error(send_request(build_request()).await, 400, "Idempotency-Key");
    let repeated = build_request().header("Idempotency-Key", "a").header("Idempotency-Key", "b");
    check_error(send_request(repeated).await, 400, "exactly one");
    assert_eq!(describe_response(gateway.get_json("/v1/payment/order").await), "404 unknown_route");
}

#[tokio::test]
async fn a_quoted_idempotency_key_is_refused() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    let response = gateway.settle_payment(&node, "\"order-7\"", &create_body(5)).await;
    assert_eq!((describe_response(response).as_str(), gateway.get_usd_change().await), ("400 malformed_request", 0));
}

#[tokio::test]
async fn small_chunked_bodies_take_little_of_the_body_budget() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let node = start_node();
    let (gateway, mut streams) = (TestGateway::start(&node).await, Vec::new());
    let head = format!(
        "POST /v1/payment-lists HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {TOKEN}\r\ntransfer-encoding: chunked\r\n\
         expect: 100-continue\r\n\r\n"
    );
    for _ in 0..100 {
        let mut stream = tokio::net::TcpStream::connect(gateway.url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        // The server sends this once the handler waits for the body.
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 100"));
        streams.push(stream);
    }
}

#[tokio::test]
async fn a_gateway_that_knows_a_halt_is_not_ready() {
    let [node, halted] = [(); 2].map(|()| start_node());
    halted.halt_finality(1);
    let client = nilvara_client::Client::new([node.url(), halted.url()], node.genesis().clone()).unwrap();
    let wallet = nilvara_client::Wallet::new(client, nilvara_http::test_node::derive_account_key(0));
    let gateway = TestGateway::from_gateway(crate::bind_gateway(wallet, TOKEN, &[]).await.unwrap());
    let mut answer = (0, serde_json::Value::Null);
    wait_until(async || {
        answer = gateway.get_json("/ready").await;
        answer.1.to_string().contains(&halted.url())
    })
    .await;
    assert_eq!(answer.0, 503);
}

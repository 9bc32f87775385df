use crate::{events::list_events, *};

const TOKENS: &str = "unrestricted\nlimited max_amount=USD:99,EUR:89";

/// Returns the gateways of the maker and the taker.
async fn start_gateways(node: &TestNode) -> (TestGateway, TestGateway) {
    let taker = TestGateway::from_gateway(bind_gateway(create_wallet(node, 1), TOKENS, &[]).await.unwrap());
    (TestGateway::start_with(node, TOKENS, &[]).await, taker)
}

fn create_terms(taker_amount: u64) -> Value {
    json!({
        "taker": derive_address(1),
        "maker_pays": {"asset": "USD", "amount": "100"},
        "taker_pays": {"asset": "EUR", "amount": taker_amount.to_string()},
        "validity": "1h",
    })
}

async fn post_json(node: &TestNode, gateway: &TestGateway, path: &str, body: &Value) -> (u16, Value) {
    let request = gateway.build_request(Method::POST, path).header("Idempotency-Key", "deal").json(body);
    node.finalize_until(send_request(request)).await
}

async fn accept_offer(node: &TestNode, gateway: &TestGateway, offer: &Value, is_binding: bool) -> String {
    let body = json!({"offer": offer, "is_binding": is_binding});
    describe_response(post_json(node, gateway, "/v1/acceptances?wait=120s", &body).await)
}

#[tokio::test]
async fn offers_with_one_key_settle_once_within_the_limits_of_both_tokens() {
    let node = start_node();
    let ((maker, taker), terms) = (start_gateways(&node).await, create_terms(90));
    assert_eq!(post_json(&node, &maker.with_token("limited"), "/v1/offers", &terms).await.0, 403);
    let offer = post_json(&node, &maker, "/v1/offers", &terms).await.1;
    let repeated_offer = post_json(&node, &maker, "/v1/offers", &terms).await.1;
    let mut forged_offer = offer.clone();
    forged_offer["taker"]["pays_amount"] = "1".into();
    assert_eq!(accept_offer(&node, &taker, &forged_offer, false).await, "400 malformed_request");
    assert_eq!(accept_offer(&node, &maker, &offer, false).await, "400 malformed_request");
    assert_eq!(accept_offer(&node, &taker.with_token("limited"), &offer, false).await, "403 forbidden");
    for (offer, expected) in [(&offer, "200 final"), (&offer, "200 final"), (&repeated_offer, "200 rejected")] {
        assert_eq!(accept_offer(&node, &taker, offer, false).await, expected);
    }
    assert_eq!(describe_response(maker.get_json("/v1/payments/deal").await), "200 final");
    assert_eq!(describe_response(post_json(&node, &maker, "/v1/offers", &terms).await), "409 key_closed");
    assert_eq!((maker.get_usd_change().await, taker.get_usd_change().await), (-100, 100));
    let outgoing = list_events(&taker, &json!("1-0"), "&type=outgoing").await;
    assert_eq!((outgoing.len(), &outgoing[0]["amount"], &outgoing[0]["payment_id"]), (1, &json!("90"), &Value::Null));
}

#[tokio::test]
async fn a_rejected_key_gets_no_further_offer() {
    let node = start_node();
    let ((maker, taker), terms) = (start_gateways(&node).await, create_terms(u64::MAX));
    let offer = post_json(&node, &maker, "/v1/offers", &terms).await.1;
    assert_eq!(accept_offer(&node, &taker, &offer, false).await, "200 rejected");
    assert_eq!(describe_response(post_json(&node, &maker, "/v1/offers", &terms).await), "409 key_closed");
}

#[tokio::test]
async fn a_trade_binds_until_both_parties_void_it() {
    let node = start_node();
    let ((maker, taker), mut terms) = (start_gateways(&node).await, create_terms(OPENING_BALANCE + 7));
    terms["not_before_ms"] = 0.into();
    let offer = post_json(&node, &maker, "/v1/offers", &terms).await.1;
    assert_eq!(accept_offer(&node, &taker, &offer, false).await, "400 malformed_request");
    assert_eq!(accept_offer(&node, &taker, &offer, true).await, "202 queued");
    let (_, page) = taker.get_json("/v1/instructions").await;
    assert_eq!((&page["positions"][0]["asset"], &page["positions"][0]["pay_in"]), (&json!("EUR"), &json!("7")));
    let consent = json!({"sender": derive_address(0), "payment_id": offer["payment_id"], "posted_amount": "0"});
    assert_eq!(instructions::post_decision(&node, &taker, "void", consent.clone()).await, "202 queued");
    assert_eq!(describe_response(node.finalize_until(maker.get_json("/v1/payments/deal")).await), "202 queued");
    assert_eq!(instructions::post_decision(&node, &maker, "void", consent.clone()).await, "200 final");
    assert_eq!(instructions::post_decision(&node, &taker, "void", consent).await, "200 final");
    assert_eq!(describe_response(maker.get_json("/v1/payments/deal").await), "200 cancelled");
    let events = list_events(&taker, &json!("1-0"), "&type=instruction").await;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["status"])), ["queued", "cancelled"]);
}

#[tokio::test]
async fn an_excessive_validity_is_not_retryable() {
    let node = start_node();
    let ((maker, _), mut terms) = (start_gateways(&node).await, create_terms(7));
    terms["validity"] = "400d".into();
    assert_eq!(describe_response(post_json(&node, &maker, "/v1/offers", &terms).await), "400 malformed_request");
}

#[tokio::test]
async fn a_repeated_acceptance_awaits_a_new_block_beyond_its_wait() {
    let node = start_node();
    let ((maker, taker), terms) = (start_gateways(&node).await, create_terms(u64::MAX));
    let offer = post_json(&node, &maker, "/v1/offers", &terms).await.1;
    assert_eq!(accept_offer(&node, &taker, &offer, false).await, "200 rejected");
    let request = taker.build_request(Method::POST, "/v1/acceptances?wait=0s").json(&json!({"offer": offer}));
    let mut response = std::pin::pin!(send_request(request));
    assert!(tokio::time::timeout(Duration::from_secs(3), &mut response).await.is_err());
    assert_eq!(describe_response(node.finalize_until(response).await), "200 rejected");
}

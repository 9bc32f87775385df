use nilvara_client::{WaitOptions, create_instruction, get_clock_ms};
use nilvara_ledger::SetFinder;
use nilvara_types::{Instruction, Terms, Transaction};

use crate::{events::list_events, *};

fn create_instruction_body(amount: u64, field: &str) -> Value {
    let mut body = create_body(amount);
    body[field] = "1h".into();
    body
}

pub async fn post_decision(node: &TestNode, gateway: &TestGateway, key: &str, body: Value) -> String {
    let request = gateway.build_request(Method::POST, "/v1/decisions?wait=120s").header("Idempotency-Key", key);
    describe_response(node.finalize_until(send_request(request.json(&body))).await)
}

#[tokio::test]
async fn a_queued_payment_waits_for_funds_or_its_cancellation() {
    let node = start_node();
    let (gateway, body) = (TestGateway::start(&node).await, create_instruction_body(OPENING_BALANCE + 5, "queue"));
    for key in ["first", "first", "second"] {
        assert_eq!(describe_response(gateway.settle_payment(&node, key, &body).await), "202 queued");
    }
    assert_eq!(describe_response(node.finalize_until(gateway.get_json("/v1/payments/first")).await), "202 queued");
    assert_eq!(describe_response(node.finalize_until(gateway.post_payment("first", &body, "0s")).await), "202 queued");
    assert_eq!(describe_response(gateway.settle_payment(&node, "first", &create_body(1)).await), "409 key_reuse");
    assert_eq!(describe_response(gateway.cancel_payment(&node, "second").await), "200 cancelled");
    let (_, page) = gateway.get_json("/v1/instructions").await;
    assert_eq!((&page["instruction_count"], &page["positions"][0]["pay_in"]), (&json!(1), &json!("5")));
    finalize_transfers(&node, 2, [create_transfer(0, 5)]);
    SetFinder::new(node.ledger().clone()).update_proposal();
    node.finalize_mempool();
    assert_eq!(describe_response(gateway.settle_payment(&node, "first", &body).await), "200 final");
    assert_eq!(describe_response(gateway.settle_payment(&node, "second", &body).await), "200 cancelled");
    let events = list_events(&gateway, &json!("1-0"), "&type=outgoing").await;
    let statuses = Vec::from_iter(events.iter().map(|event| &event["status"]));
    assert_eq!(statuses, ["queued", "queued", "cancelled", "final"]);
    assert_eq!(events[3]["amount"], body["amount"]);
}

#[tokio::test]
async fn a_voided_queued_payment_has_one_cancelled_event() {
    let node = start_node();
    let (gateway, body) = (TestGateway::start(&node).await, create_instruction_body(OPENING_BALANCE + 5, "queue"));
    let id = gateway.settle_payment(&node, "order", &body).await.1["payment_id"].take();
    let void = json!({"sender": derive_address(0), "payment_id": id, "posted_amount": "0"});
    assert_eq!(post_decision(&node, &gateway, "void", void).await, "200 final");
    let events = list_events(&gateway, &json!("1-0"), "&type=outgoing").await;
    let states = Vec::from_iter(events.iter().map(|event| (event["status"].as_str().unwrap(), &event["payment_id"])));
    assert_eq!(states, [("queued", &id), ("cancelled", &id)]);
}

#[tokio::test]
async fn a_hold_moves_funds_only_when_it_is_posted() {
    let node = start_node();
    let gateway = TestGateway::start_with(&node, &format!("{TOKEN}\nlimited max_amount=USD:1"), &[]).await;
    let (_, own_hold) = gateway.settle_payment(&node, "own", &create_instruction_body(100, "hold")).await;
    assert_eq!(describe_response(gateway.cancel_payment(&node, "own").await), "409 not_cancellable");
    let mut native_hold = create_instruction_body(100, "hold");
    native_hold["asset"] = "NIL".into();
    assert_eq!(gateway.post_payment("native", &native_hold, "0s").await.0, 400);

    let id = PaymentId::from_idempotency_key("incoming").unwrap();
    let instruction = Instruction { not_before_ms: 0, terms: Terms::Hold(create_transfer(0, 50)) };
    let payment = Payment::new(id, Some(get_clock_ms() + 3_600_000), Action::Queue(instruction.into()));
    node.finalize_until(create_wallet(&node, 1).send_payment(payment, WaitOptions::default().into())).await.unwrap();
    let events = list_events(&gateway, &json!("1-0"), "&type=instruction").await;
    assert_eq!((events.len(), &events[0]["instruction"]["legs"][0]["amount"]), (1, &json!("50")));
    assert_eq!(gateway.get_usd_change().await, 0);

    let post =
        json!({"sender": events[0]["counterparty"], "payment_id": events[0]["payment_id"], "posted_amount": "30"});
    assert_eq!(post_decision(&node, &gateway, "capture", post.clone()).await, "200 final");
    assert_eq!(post_decision(&node, &gateway, "capture", post.clone()).await, "200 final");
    let payer = TestGateway::from_gateway(bind_gateway(create_wallet(&node, 1), TOKEN, &[]).await.unwrap());
    let (_, hold) = payer.get_json("/v1/payments/incoming").await;
    assert_eq!((&hold["status"], &hold["posted_amount"]), (&json!("final"), &json!("30")));
    assert_eq!(post_decision(&node, &gateway, "second capture", post).await, "200 rejected");
    let own_post = json!({"sender": derive_address(0), "payment_id": own_hold["payment_id"], "posted_amount": "100"});
    assert_eq!(
        post_decision(&node, &gateway.with_token("limited"), "release", own_post.clone()).await,
        "403 forbidden"
    );
    assert_eq!(post_decision(&node, &gateway, "release", own_post).await, "200 final");
    assert_eq!(gateway.get_usd_change().await, 30 - 100);
    let (_, hold) = gateway.settle_payment(&node, "own", &create_instruction_body(100, "hold")).await;
    assert_eq!(hold["posted_amount"], "100");
    let incoming = list_events(&gateway, &json!("1-0"), "&type=incoming").await;
    assert_eq!(Vec::from_iter(incoming.iter().map(|event| &event["amount"])), ["30"]);
}

const HOLD_ID: PaymentId = PaymentId([7; 16]);

fn create_hold(recipient_index: u64) -> Payment {
    create_instruction(HOLD_ID, Terms::Hold(create_transfer(recipient_index, 50)), 0, Duration::from_secs(3_600))
}

/// Account 1 signs a hold for the gateway's account without looking its id up.
fn sign_hold(node: &TestNode) -> Transaction {
    node.sign_batch(1, node.finalize_mempool().block.height(), vec![create_hold(0)])
}

fn create_post(asset: &str) -> Value {
    json!({"sender": derive_address(1), "payment_id": HOLD_ID, "posted_amount": "50", "asset": asset})
}

#[tokio::test]
async fn a_decision_waits_for_a_hold_that_its_node_has_not_finalized() {
    let node = start_node();
    let (gateway, hold) = (TestGateway::start(&node).await, sign_hold(&node));
    let request = gateway.build_request(Method::POST, "/v1/decisions?wait=120s").header("Idempotency-Key", "capture");
    let mut response = std::pin::pin!(send_request(request.json(&create_post("USD"))));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut response).await.is_err());
    node.finalize_transactions(&[hold]);
    assert_eq!(describe_response(node.finalize_until(response).await), "200 final");
}

#[tokio::test]
async fn a_decision_binds_to_one_hold_and_its_currency() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    node.finalize_transactions(&[sign_hold(&node)]);
    assert_eq!(post_decision(&node, &gateway, "first", create_post("EUR")).await, "400 malformed_request");
    assert_eq!(post_decision(&node, &gateway, "first", create_post("USD")).await, "200 final");
    node.finalize_transactions(&[sign_hold(&node)]);
    for (key, expected) in [("first", "409 key_reuse"), ("second", "200 final")].repeat(2) {
        assert_eq!(post_decision(&node, &gateway, key, create_post("USD")).await, expected);
    }
    assert_eq!(gateway.get_usd_change().await, 100);
}

#[tokio::test]
async fn a_fee_payer_gets_no_event_of_a_hold_between_other_accounts() {
    let node = start_node();
    let (gateway, sender) =
        (TestGateway::start(&node).await, create_wallet(&node, 1).with_fee_payer(derive_account_key(0)));
    node.finalize_until(sender.send_payment(create_hold(2), WaitOptions::default().into())).await.unwrap();
    let events = list_events(&gateway, &json!("1-0"), "").await;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["type"])), ["fee"]);
    assert!(events[0]["id"].as_str().unwrap().ends_with("-00001"), "the id must equal that of earlier releases");
}

#[tokio::test]
async fn repetitions_of_a_pending_instruction_share_one_job() {
    let (node, body) = (start_node(), create_instruction_body(5, "queue"));
    let gateway = TestGateway::start_with(&node, TOKEN, &["--max-pending-payments", "1"]).await;
    for _ in 0..3 {
        assert_eq!(gateway.post_payment("first", &body, "10ms").await.0, 202);
    }
}

#[tokio::test]
async fn the_times_of_a_strangers_instruction_fit_the_schema() {
    let node = start_node();
    let payment = create_instruction(HOLD_ID, Terms::Transfer(create_transfer(0, 1)), u64::MAX, Duration::ZERO);
    node.finalize_transactions(&[node.sign_batch(1, 1, vec![payment])]);
    let events = list_events(&TestGateway::start(&node).await, &json!("1-0"), "").await;
    assert!(["not_before_ms", "deadline_ms"].iter().all(|name| events[0]["instruction"][name].is_i64()), "{events:?}");
}

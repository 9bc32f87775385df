use std::collections::BTreeMap;

use crate::*;

pub async fn list_events(gateway: &TestGateway, cursor: &Value, query: &str) -> Vec<Value> {
    let (mut cursor, mut events) = (cursor.as_str().unwrap().to_owned(), Vec::new());
    loop {
        let (_, page) = gateway.get_json(&format!("/v1/events?cursor={cursor}{query}")).await;
        events.extend(page["events"].as_array().unwrap().clone());
        cursor = page["next_cursor"].as_str().unwrap().into();
        if page["has_more"] == false {
            return events;
        }
    }
}

#[tokio::test]
async fn events_explain_every_change_of_the_balances() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    finalize_transfers(&node, 1, [create_transfer(0, 1_000_000)]);
    let (_, opening) = gateway.get_json("/v1/balances").await;
    let with_nul = Transfer { reference: "a\0b".into(), ..create_transfer(0, 30) };
    finalize_transfers(&node, 1, [with_nul, create_transfer(2, 40), create_transfer(0, u64::MAX)]);
    finalize_transfers(&node, 1, [create_transfer(0, u64::MAX)]);
    finalize_transfers(&node, 0, [create_transfer(1, 5), create_transfer(1, u64::MAX), create_transfer(0, 9)]);
    finalize_transfers(&node, 0, [create_transfer(1, u64::MAX)]);
    node.finalize_transactions(
        &[0, 1].map(|index| node.sign_transfer(0, index, create_transfer(1, [2, u64::MAX][index as usize]))),
    );
    let cancellation = gateway.cancel_payment(&node, "order").await.1;
    let (_, closing) = gateway.get_json("/v1/balances").await;
    finalize_transfers(&node, 1, [create_transfer(0, 77)]);

    let events = list_events(&gateway, &opening["cursor"], &format!("&to_height={}", closing["height"])).await;
    let mut balances =
        BTreeMap::from_iter(["NIL", "USD"].map(|asset| (asset, parse_amount(&opening["balances"][asset]))));
    for event in events.iter().filter(|event| event["status"] == "final") {
        let sign = if event["type"] == "incoming" { 1 } else { -1 };
        *balances.get_mut(event["asset"].as_str().unwrap()).unwrap() += sign * parse_amount(&event["amount"]);
    }
    assert!(
        balances.iter().all(|(asset, &amount)| amount == parse_amount(&closing["balances"][asset])),
        "{balances:?}"
    );
    assert!(events.is_sorted_by(|first, second| first["id"].as_str() < second["id"].as_str()));
    let outgoing = Vec::from_iter(events.iter().filter(|event| event["type"] == "outgoing"));
    let statuses = Vec::from_iter(outgoing.iter().map(|event| &event["status"]));
    assert_eq!(statuses, ["final", "final", "rejected", "rejected", "final", "rejected", "cancelled"]);
    assert_eq!(outgoing[6]["payment_id"], cancellation["payment_id"]);
    let incoming = list_events(&gateway, &opening["cursor"], "&type=incoming").await;
    assert_eq!(Vec::from_iter(incoming.iter().map(|event| &event["amount"])), ["30", "9", "77"]);
    assert_eq!(
        (&incoming[0]["reference"], &incoming[0]["counterparty"]),
        (&json!("a\u{fffd}b"), &json!(derive_address(1)))
    );
}

#[tokio::test]
async fn a_request_waits_for_an_event() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    let send_payment = async {
        sleep(Duration::from_millis(300)).await;
        finalize_transfers(&node, 1, [create_transfer(0, 3)]);
    };
    let ((_, page), ()) = tokio::join!(gateway.get_json("/v1/events?wait=120s"), send_payment);
    assert_eq!(page["events"][0]["amount"], "3");
}

#[tokio::test]
async fn missing_history_is_an_error_and_never_a_gap() {
    let archive = start_node();
    finalize_transfers(&archive, 1, [create_transfer(0, 3)]);
    while archive.finalize_mempool().block.height() < EPOCH_LENGTH {}
    let node = TestNode::start();
    node.install_snapshot(&archive);
    let gateway = TestGateway::start(&node).await;
    assert_eq!(describe_response(gateway.get_json("/v1/events").await), "410 history_unavailable");
    assert_eq!(describe_response(gateway.get_json("/v1/events?cursor=2-0-00000000").await), "400 invalid_cursor");
}

#[tokio::test]
async fn the_cancellation_of_a_rejected_or_paid_key_is_no_event() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    gateway.settle_payment(&node, "rejected", &create_body(OPENING_BALANCE + 1)).await;
    assert_eq!(describe_response(gateway.cancel_payment(&node, "rejected").await), "200 cancelled");
    gateway.settle_payment(&node, "paid", &create_body(1)).await;
    let cancellation = Payment::new(PaymentId::from_idempotency_key("paid").unwrap(), None, Action::Cancel);
    node.finalize_transactions(&[node.sign_batch(0, node.finalize_mempool().block.height(), vec![cancellation])]);
    let events = list_events(&gateway, &json!("1-0"), "&type=outgoing").await;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["status"])), ["rejected", "final"]);
}

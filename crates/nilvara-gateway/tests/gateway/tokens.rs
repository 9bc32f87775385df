use ring::digest::{SHA256, digest};

use crate::*;

#[tokio::test]
async fn a_token_is_confined_to_its_restrictions() {
    let node = start_node();
    let tokens = format!(
        "# comment\n\nshop scopes=pay max_amount=USD:100 key_prefix=shop: recipients={}\r\nsha256:{} scopes=read,metrics\n{TOKEN}",
        derive_address(1),
        hex::encode(digest(&SHA256, b"auditor"))
    );
    let gateway = TestGateway::start_with(&node, &tokens, &[]).await;
    let (shop, auditor) = (gateway.with_token("shop"), gateway.with_token("auditor"));
    for (field, value) in [("amount", json!("101")), ("asset", json!("EUR")), ("recipient", json!(derive_address(2)))] {
        let mut body = create_body(100);
        body[field] = value;
        assert_eq!(describe_response(shop.post_payment("shop:1", &body, "0s").await), "403 forbidden", "{field}");
        let list = json!({"payments": [{"idempotency_key": "shop:1", "payment": body}]});
        let (_, list) = send_request(shop.build_request(Method::POST, "/v1/payment-lists").json(&list)).await;
        assert_eq!(list["results"][0]["error"]["code"], "forbidden");
    }
    assert_eq!(shop.post_payment("payroll:1", &create_body(100), "0s").await.0, 403);
    assert_eq!(auditor.post_payment("shop:1", &create_body(100), "0s").await.0, 403);
    assert_eq!(shop.cancel_payment(&node, "shop:1").await.0, 403);
    assert_eq!(describe_response(shop.settle_payment(&node, "shop:1", &create_body(100)).await), "200 final");
    for (path, shop_status, auditor_status) in [
        ("/v1/payments/shop:1", 200, 200),
        ("/v1/payments/payroll:1", 403, 404),
        ("/v1/balances", 403, 200),
        ("/v1/events", 403, 200),
        ("/metrics", 403, 200),
    ] {
        assert_eq!(
            (shop.get_json(path).await.0, node.finalize_until(auditor.get_json(path)).await.0),
            (shop_status, auditor_status),
            "{path}"
        );
    }
    assert_eq!(gateway.get_usd_change().await, -100);
}

#[tokio::test]
async fn every_route_but_readiness_needs_a_token() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await.with_token("invalid");
    let (_, schema) = gateway.get_json("/openapi.json").await;
    let paths = schema["paths"].as_object().unwrap();
    assert!(paths.len() >= 8);
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let (http_status, _) =
                send_request(gateway.build_request(method.to_uppercase().parse().unwrap(), path)).await;
            assert_eq!(http_status == 401, path != "/ready", "{method} {path}");
        }
    }
}

#[tokio::test]
async fn a_mistake_in_the_token_file_prevents_the_start() {
    let node = start_node();
    for (tokens, cause) in [
        ("# no token", "no token"),
        ("hunter2\n  scopes=read", "line 2: the line must start with a token"),
        ("hunter2 scope=read", "unknown restriction"),
        ("hunter2 scopes=read, pay", "unknown scope"),
        ("other hunter2", "NAME=VALUE"),
        ("hunter2 scopes=", "NAME=VALUE"),
        ("hunter2 scopes=read scopes=pay", "twice"),
        ("hunter2 max_amount=USD:10.00", "minor units"),
        ("hunter2 max_amount=USD:5,USD:900", "an asset twice"),
        ("hunter2 max_amount=100", "ASSET:MINOR_UNITS"),
        ("hunter2 scopes=read\nhunter2", "same token"),
        ("hunter2 key_prefix=shop\nother key_prefix=shop2", "also permits"),
    ] {
        let message = get_startup_error(&node, tokens, &[]).await;
        assert!(message.contains(cause) && !message.contains("hunter2"), "{message}");
    }
}

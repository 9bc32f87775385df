use nilvara_api::Encoded;
use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_http::test_node::*;
use nilvara_types::encode;
use serde_json::{Value, json};

/// A panic in a handler closes the connection, which fails the request.
#[test]
fn mutated_requests_get_a_result_or_a_client_error_with_a_cause() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _guard = runtime.enter();
    let node = TestNode::start();
    let (client, _) = nilvara_client::create_http_client(&node.url()).unwrap();
    let transactions = [0, 1].map(|sequence| node.sign_transfer(0, sequence, create_transfer(1, 5)));
    node.finalize_transactions(&transactions[..1]);
    for _ in 0..EPOCH_LENGTH {
        node.finalize_mempool();
    }
    let build_url = |path: &str| format!("{}/v1/{path}", node.url());
    let send_request = |request: reqwest::RequestBuilder| {
        let response = runtime.block_on(request.send()).unwrap();
        let (status, body) = (response.status(), runtime.block_on(response.bytes()).unwrap());
        let has_cause = || serde_json::from_slice::<Value>(&body).unwrap()["error"]["message"].is_string();
        assert!(status.is_success() || (status.is_client_error() && has_cause()), "{status}: {body:?}");
        status.is_success()
    };

    let id = transactions[0].id();
    let encode_json = |value: Value| value.to_string().into_bytes();
    let submission = encode_json(json!({"transactions": transactions.clone().map(Encoded)}));
    for (path, format, media_type, sample) in [
        ("transactions", Format::Binary, "application/octet-stream", encode(&transactions)),
        ("transactions", Format::Json, "application/json", submission),
        ("transactions/lookup", Format::Json, "application/json", encode_json(json!({"ids": [id]}))),
    ] {
        fuzz_decoder(&format!("POST {path} ({format:?})"), format, &[sample], |body| {
            send_request(client.post(build_url(path)).header("content-type", media_type).body(body.to_vec()))
        });
    }
}

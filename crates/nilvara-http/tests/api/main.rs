//! The server, over real sockets.

mod batches;
mod instructions;
mod lag;
mod limits;
mod mistakes;
mod payment_index;
mod payments;
mod reads;
mod risk;
mod statements;
mod streams;
mod transactions;
mod visibility;

use nilvara_client::{NodeClient, create_http_client};
use nilvara_http::test_node::TestNode;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

fn start_node() -> (TestNode, NodeClient) {
    let node = TestNode::start();
    let client = NodeClient::new(&node.url()).unwrap().with_network_id(node.genesis().compute_network_id());
    (node, client)
}

fn build_request(node: &TestNode, method: Method, path: &str) -> RequestBuilder {
    create_http_client(&node.url()).unwrap().0.request(method, node.url() + path)
}

/// Returns the HTTP status and the JSON body.
async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

async fn get_json(node: &TestNode, path: &str) -> (u16, Value) {
    send_request(build_request(node, Method::GET, path)).await
}

#[track_caller]
fn assert_error((http_status, body): (u16, Value), expected_status: u16, expected_text: &str) {
    assert_eq!(http_status, expected_status, "{body}");
    assert!(body["error"]["message"].as_str().unwrap().contains(expected_text), "{body}");
}

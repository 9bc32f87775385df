//! Proxies that are overloaded or slow.

use std::time::Duration;

use nilvara_client::{Client, NodeClient};
use nilvara_http::test_node::*;

use crate::proxy::{Proxy, ProxyMode};

/// Lets the connection pool notice what a change of the proxy's mode has closed.
async fn wait_for_closed_connections() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}

#[tokio::test]
async fn overload_of_a_proxy_is_retried() {
    let (node, address) = (TestNode::start(), derive_address(0));
    let proxy = Proxy::start(&node).await;
    for status in [429, 503] {
        proxy.set_mode(ProxyMode::Respond(status, "<html>".into()));
        wait_for_closed_connections().await;
        let recover = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            proxy.set_mode(ProxyMode::Forward(node.url()));
        };
        let (connection, node_status, account, ()) = tokio::join!(
            Client::connect([&proxy.url]),
            proxy.client.get_status(),
            proxy.client.get_account(&address),
            recover
        );
        assert_eq!([connection.err(), node_status.err(), account.err()], [None, None, None]);
    }
}

#[tokio::test]
async fn response_that_makes_progress_has_no_timeout_and_no_second_request() {
    let node = TestNode::start();
    let (proxy, listener) = (Proxy::start(&node).await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let client =
        Client::new([proxy.url.clone(), format!("http://{}", listener.local_addr().unwrap())], node.genesis().clone())
            .unwrap();
    let status = client.get_status().await.unwrap();
    proxy.set_mode(ProxyMode::RespondSlowly(serde_json::to_string(&status).unwrap()));
    wait_for_closed_connections().await;
    let get_status = async |node: NodeClient| node.with_request_timeout(Duration::from_secs(1)).get_status().await;
    assert_eq!(client.call_any_node(get_status).await.unwrap().final_hash, status.final_hash);
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

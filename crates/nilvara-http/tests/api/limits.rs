use std::time::Duration;

use futures::future::select_all;
use nilvara_api::{ErrorCode, MAX_BATCH_LENGTH, MAX_BODY_BYTES, WaitQuery};
use nilvara_client::NodeClient;
use nilvara_config::ApiConfig;
use nilvara_http::test_node::*;
use reqwest::Method;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::{assert_error, build_request, get_json, send_request, start_node};

fn start_with_four_connections() -> TestNode {
    TestNode::start_with("test", ApiConfig { max_connection_count: 4, ..ApiConfig::default() })
}

async fn open_socket(node: &TestNode, request: &str) -> TcpStream {
    open_socket_from(node, "127.0.0.1:0", request).await
}

async fn open_socket_from(node: &TestNode, local_address: &str, request: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(local_address.parse().unwrap()).unwrap();
    let mut socket = socket.connect(node.url().trim_start_matches("http://").parse().unwrap()).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

const POST_HEADER: &str = "POST /v1/transactions HTTP/1.1\r\ncontent-type: application/json\r\nconnection: close\r\n";

#[tokio::test]
async fn oversized_requests_are_refused() {
    let (node, client) = start_node();
    let length = MAX_BODY_BYTES + 1;
    for rest in [
        "content-length: 99999999999\r\n\r\n".into(),
        format!("transfer-encoding: chunked\r\n\r\n{length:x}\r\n{}\r\n0\r\n\r\n", " ".repeat(length)),
    ] {
        let response = read_until_closed(open_socket(&node, &format!("{POST_HEADER}{rest}")).await).await;
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("4194304 bytes"), "{response}");
    }
    let transactions = create_unsigned_transfers(MAX_BATCH_LENGTH as u64 + 1);
    let error = client.submit_transactions(&transactions).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::RequestTooLarge));
}

#[tokio::test(start_paused = true)]
async fn incomplete_header_closes_the_connection() {
    let node = TestNode::start();
    let mut socket = open_socket(&node, POST_HEADER).await;
    assert!(socket.read_u8().await.is_err());
}

#[tokio::test]
async fn incomplete_body_times_out() {
    let node = TestNode::start();
    let mut socket =
        open_socket(&node, &format!("{POST_HEADER}expect: 100-continue\r\ncontent-length: 9\r\n\r\n")).await;
    // The interim response shows that the server is waiting for the body.
    socket.read_u8().await.unwrap();
    tokio::time::pause();
    let response = read_until_closed(socket).await;
    assert!(response.contains("HTTP/1.1 408"), "{response}");
}

/// Makes every connection that waits for its peer count as stalled.
async fn advance_past_stall_timeout() {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(2)).await;
    tokio::time::resume();
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_client_at_its_connection_limit_is_refused_while_others_are_served() {
    let node = start_with_four_connections();
    let (client, id) = (NodeClient::new(&node.url()).unwrap(), *create_unsigned_transfers(1)[0].id());
    let query = WaitQuery { wait: Some(Duration::from_secs(100)), max_risk: None };
    let _waiters = select_all((0..3).map(|_| Box::pin(client.get_transaction(&id, query)))).await;
    advance_past_stall_timeout().await;
    let _stream = client.stream_final_blocks(None).await.unwrap();
    let mut silent_sockets = Vec::new();
    for _ in 0..300 {
        silent_sockets.push(open_socket(&node, "").await);
    }
    assert_error(get_json(&node, "/v1/status").await, 429, "holds 3 of the node's 4 connections");
    let request = "GET /v1/status HTTP/1.1\r\nconnection: close\r\n\r\n";
    let response = read_until_closed(open_socket_from(&node, "127.0.0.2:0", request).await).await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn stalled_connections_do_not_lock_out_their_own_address() {
    let incomplete_body = format!("{POST_HEADER}expect: 100-continue\r\ncontent-length: 9\r\n\r\n");
    for request in ["GET /v1/status HTTP/1.1\r\n\r\nGET /", &incomplete_body] {
        let node = start_with_four_connections();
        let mut sockets = futures::future::join_all([request; 3].map(|request| open_socket(&node, request))).await;
        for socket in &mut sockets {
            socket.read_u8().await.unwrap();
        }
        advance_past_stall_timeout().await;
        assert_eq!(get_json(&node, "/v1/status").await.0, 200);
    }
}

#[tokio::test]
async fn unread_responses_are_limited_and_evicted() {
    let (node, client) = start_node();
    let transactions = create_unsigned_transfers(MAX_BATCH_LENGTH as u64);
    node.finalize_transactions(&transactions);
    // The responses to one connection exceed the kernel's socket buffers.
    let requests = format!("GET /v1/blocks/1/transactions?limit={MAX_BATCH_LENGTH} HTTP/1.1\r\n\r\n").repeat(8);
    let mut sockets = Vec::new();
    loop {
        let (mut socket, mut status_line) = (open_socket(&node, &requests).await, [0; 12]);
        socket.read_exact(&mut status_line).await.unwrap();
        sockets.push(socket);
        // A write fails once the server has evicted the connection.
        if &status_line == b"HTTP/1.1 429" || sockets.iter().any(|socket| socket.try_write(b"\r\n").is_err()) {
            break;
        }
        assert!(sockets.len() < 100, "the server buffers responses without a limit");
    }
    advance_past_stall_timeout().await;
    client.submit_transactions(&transactions[..100]).await.unwrap();
}

#[tokio::test]
async fn a_congested_node_refuses_large_submissions_before_decoding_them() {
    let (node, client) = start_node();
    node.set_congested();
    let request = build_request(&node, Method::POST, "/v1/transactions").json(&" ".repeat(64 << 10));
    let start_time = tokio::time::Instant::now();
    assert_error(send_request(request).await, 429, "overloaded");
    assert!(start_time.elapsed().as_micros() >= 3 * (64 << 10), "the refusal was not delayed by 3 µs per byte");
    let statuses = client.submit_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 1))]).await.unwrap();
    assert_eq!(statuses[0].error, None);
    for (account, is_accepted) in [(1, false), (PRIORITY_ACCOUNT, true)] {
        let transactions =
            Vec::from_iter((0..500).map(|sequence| node.sign_transfer(account, sequence, create_transfer(2, 1))));
        let result = client.submit_transactions(&transactions).await;
        assert_eq!(result.is_ok_and(|statuses| statuses.iter().all(|status| status.error.is_none())), is_accepted);
    }
}

#[tokio::test]
async fn stream_limit_is_released_when_the_reader_disconnects() {
    let node = start_with_four_connections();
    let client = NodeClient::new(&node.url()).unwrap();
    let stream = client.stream_final_blocks(None).await.unwrap();
    assert_error(get_json(&node, "/v1/events").await, 429, "1 streams");
    drop(stream);
    let reconnect = async { while client.stream_final_blocks(None).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), reconnect).await.unwrap();
}

#[tokio::test]
async fn waiters_are_limited_and_get_an_answer_at_shutdown() {
    let node = start_with_four_connections();
    let (client, id) = (NodeClient::new(&node.url()).unwrap(), *create_unsigned_transfers(1)[0].id());
    let query = WaitQuery { wait: Some(Duration::from_secs(100)), max_risk: None };
    let (result, _, waiters) = select_all((0..3).map(|_| Box::pin(client.get_transaction(&id, query)))).await;
    assert!(result.unwrap_err().to_string().contains("2 waiting requests"));
    client.get_status().await.unwrap();

    node.request_shutdown();
    for waiter in waiters {
        assert_eq!(waiter.await.unwrap().describe_state(), "unknown (not_seen)");
    }
}

#[tokio::test]
async fn other_web_origins_cannot_use_a_loopback_listener() {
    let config = ApiConfig { allowed_hosts: vec!["proxy.test".into()], ..ApiConfig::default() };
    let node = TestNode::start_with("test", config);
    for (host, expected) in
        [("localhost:1", 200), ("[::1]:1", 200), ("PROXY.test", 200), ("127.0.0.1.rebound.test", 403)]
    {
        let request = build_request(&node, Method::GET, "/").header("host", host).header("origin", "http://other.test");
        let response = request.send().await.unwrap();
        assert_eq!(response.status().as_u16(), expected, "{host}");
        assert!(!response.headers().contains_key("access-control-allow-origin"));
        assert!(response.headers().contains_key("content-security-policy"));
    }
}

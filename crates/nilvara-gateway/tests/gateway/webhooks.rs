use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

use crate::{events::list_events, *};

struct Delivery {
    id: String,
    events: Vec<Value>,
    response: oneshot::Sender<StatusCode>,
}

struct Receiver {
    deliveries: mpsc::UnboundedReceiver<Delivery>,
    url: String,
    directory: TempDir,
}

impl Receiver {
    async fn start() -> Self {
        let (listener, (sender, deliveries)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
        let url = format!("http://user:password@{}/hooks/?tenant=1", listener.local_addr().unwrap());
        let handle_message = async move |headers: HeaderMap, Json(body): Json<Value>| {
            assert_eq!(headers["authorization"], "Basic dXNlcjpwYXNzd29yZA==");
            let (id, (response, status)) = (headers["webhook-id"].to_str().unwrap().into(), oneshot::channel());
            let _ = sender.send(Delivery { id, events: body["data"]["events"].as_array().unwrap().clone(), response });
            status.await.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/hooks/", post(handle_message))).into_future());
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("secret"), format!("whsec_{}\n", "A".repeat(32))).unwrap();
        Self { deliveries, url, directory }
    }

    fn list_arguments(&self, cursor_name: &str) -> Vec<String> {
        let directory = self.directory.path().display();
        vec![
            format!("--webhook-url={}", self.url),
            format!("--webhook-secret-file={directory}/secret"),
            format!("--webhook-cursor-file={directory}/{cursor_name}"),
        ]
    }

    async fn start_gateway(&self, node: &TestNode, cursor_name: &str) -> TestGateway {
        TestGateway::start_with(
            node,
            TOKEN,
            &Vec::from_iter(self.list_arguments(cursor_name).iter().map(String::as_str)),
        )
        .await
    }

    async fn receive_delivery(&mut self) -> Delivery {
        tokio::time::timeout(Duration::from_secs(120), self.deliveries.recv()).await.unwrap().unwrap()
    }

    /// Acknowledges messages through the event `last_event`, and returns their ids and events without repetitions.
    async fn accept_messages(&mut self, last_event: &Value) -> Vec<(String, Vec<Value>)> {
        let mut messages = Vec::<(String, Vec<Value>)>::new();
        while messages.last().is_none_or(|(_, events)| events.last() != Some(last_event)) {
            let Delivery { id, events, response } = self.receive_delivery().await;
            let _ = response.send(StatusCode::NO_CONTENT);
            messages.push((id, events));
        }
        messages.dedup();
        messages
    }
}

#[tokio::test]
async fn messages_are_equal_and_ordered_across_failures_restarts_and_gateways() {
    let (node, mut receiver) = (start_node(), Receiver::start().await);
    finalize_transfers(&node, 1, [create_transfer(0, 1)]);
    finalize_transfers(&node, 0, (1..=250).map(|amount| create_transfer(1, amount)));
    finalize_transfers(&node, 1, [create_transfer(0, 2)]);
    let gateway = receiver.start_gateway(&node, "first").await;
    let events = list_events(&gateway, &json!("1-0"), "").await;
    let mut refused_ids = Vec::new();
    for status in [StatusCode::INTERNAL_SERVER_ERROR, StatusCode::FOUND, StatusCode::GONE] {
        let delivery = receiver.receive_delivery().await;
        let _ = delivery.response.send(status);
        refused_ids.push(delivery.id);
    }
    let messages = receiver.accept_messages(events.last().unwrap()).await;
    assert_eq!(refused_ids, [messages[0].0.as_str(); 3]);
    assert_eq!(Vec::from_iter(messages.iter().map(|(_, events)| events.len())), [1, 100, 100, 51, 1]);
    assert_eq!(Vec::from_iter(messages.iter().flat_map(|(_, events)| events.clone())), events);
    drop(gateway);

    // The second gateway stops in the middle of a transaction, while its third message is unacknowledged.
    let mut receiver = Receiver::start().await;
    let gateway = receiver.start_gateway(&node, "second").await;
    assert_eq!(receiver.accept_messages(&events[100]).await, messages[..2]);
    let _unacknowledged = receiver.receive_delivery().await;
    let read_cursor = || fs::read_to_string(receiver.directory.path().join("second")).unwrap();
    wait_until(async || {
        read_cursor().contains(&format!("\"{}-0-", events[1]["height"]))
            || read_cursor().contains(&format!("\"{}-0-", events[1]["height"].as_u64().unwrap() - 1))
    })
    .await;
    drop(gateway);
    let directory = receiver.directory;
    let mut receiver = Receiver { directory, ..Receiver::start().await };
    let _gateway = receiver.start_gateway(&node, "second").await;
    assert_eq!(receiver.accept_messages(events.last().unwrap()).await, messages[1..]);
}

#[tokio::test]
async fn events_wait_for_max_risk() {
    let (node, mut receiver) = (start_node(), Receiver::start().await);
    finalize_transfers(&node, 1, [create_transfer(0, 1)]);
    let arguments = receiver.list_arguments("cursor");
    let arguments = Vec::from_iter(arguments.iter().map(String::as_str).chain(["--webhook-max-risk=1e-7"]));
    let gateway = TestGateway::start_with(&node, TOKEN, &arguments).await;
    let (_, page) = gateway.get_json("/v1/events?max_risk=1e-7&wait=500ms").await;
    assert_eq!(page["events"], json!([]));
    node.lower_risk(list_events(&gateway, &json!("1-0"), "").await[0]["height"].as_u64().unwrap(), 1e-9);
    let events = list_events(&gateway, &page["next_cursor"], "&max_risk=1e-7").await;
    assert_eq!((&events[0]["risk"], &receiver.receive_delivery().await.events), (&json!(1e-8), &events));
}

#[tokio::test]
async fn a_mistake_in_the_options_prevents_the_start() {
    let (node, mut receiver) = (start_node(), Receiver::start().await);
    let check_error = async |receiver: &Receiver, cause: &str| {
        let arguments = receiver.list_arguments("cursor");
        let message = get_startup_error(&node, TOKEN, &Vec::from_iter(arguments.iter().map(String::as_str))).await;
        assert!(message.contains(cause), "{message}");
    };
    for (content, cause) in [
        (json!({"version": 1, "account": derive_address(1), "cursor": "1-0"}), "for the account"),
        (json!({"version": 1, "account": derive_address(0), "cursor": "2-0-00000000"}), "another network"),
        (json!({"version": 2}), "version is 2"),
    ] {
        fs::write(receiver.directory.path().join("cursor"), content.to_string()).unwrap();
        check_error(&receiver, cause).await;
    }
    fs::write(receiver.directory.path().join("secret"), "whsec_AAAA").unwrap();
    check_error(&receiver, "24 to 64").await;
    receiver.url = "http://receiver.invalid/".into();
    check_error(&receiver, "expected https").await;
}

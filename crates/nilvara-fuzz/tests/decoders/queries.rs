//! Every route's path and query string. A release build aborts on a panic, which includes an integer overflow.

use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_http::test_node::*;
use nilvara_types::{PendingReason, Transaction, TransactionBody, Transfer, encode};
use serde_json::Value;
use tokio::runtime::Runtime;

/// Each `#` is a number.
const ROUTES: [&str; 22] = [
    "transactions/{id}?wait=0s#ns&max_risk=1e-#",
    "transactions/{id}/proof",
    "transactions/{id}/content",
    "accounts/{address}?allow_stale=true",
    "accounts/{address}/balances?height=#",
    "accounts/{address}/history?cursor=#-#-{tag}&to_height=#",
    "accounts/{address}/history?limit=#",
    "accounts/{address}/recent?before=#-#-{tag}&limit=#",
    "accounts/{address}/recent?reference=%27#%E2%80%94&normalize=true",
    "accounts/{address}/payments/00000000000000000000000000000000?after_height=#&from_height=#",
    "currencies/A:{address}?from_index=#",
    "heights?before_timestamp_ms=#",
    "height-rate",
    "prices",
    "blocks/#",
    "blocks/#/raw",
    "blocks/#/transactions?from_index=#&limit=#",
    "epochs/#/proof",
    "checkpoint?epoch=#",
    "events?account={address},{address}&cursor=#-#-{tag}",
    "final-blocks?from_height=#",
    "consensus",
];
const NUMBERS: [u64; 8] = [0, 1, 2, EPOCH_LENGTH, u16::MAX as u64, u32::MAX as u64, u64::MAX - 1, u64::MAX];

struct Fixture {
    node: TestNode,
    client: reqwest::Client,
    routes: Vec<String>,
    runtime: Runtime,
}

impl Fixture {
    fn new() -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let node = runtime.block_on(async { TestNode::start() });
        let (id, network_id) = (*sign_first_transfer(&node).id(), node.genesis().compute_network_id());
        let fill_route = |route: &str| {
            let route = route.replace("{id}", &id.to_string()).replace("{address}", &derive_address(0).to_string());
            route.replace("{tag}", &network_id.to_string()[..8])
        };
        let client = nilvara_client::create_http_client(&node.url()).unwrap().0;
        Self { node, client, routes: ROUTES.map(fill_route).into(), runtime }
    }

    /// Returns whether the request has succeeded. A panic closes the connection, or gives HTTP 500.
    fn send_request(&self, request: reqwest::RequestBuilder) -> bool {
        self.runtime.block_on(async {
            let response = request.send().await.unwrap();
            let (status, url) = (response.status(), response.url().clone());
            if response.headers().get("content-type").is_some_and(|value| value == "text/event-stream") {
                return true;
            }
            let body = response.bytes().await.unwrap();
            let has_cause = || serde_json::from_slice::<Value>(&body).unwrap()["error"]["message"].is_string();
            assert!(
                status.is_success() || ((status.is_client_error() || status == 503) && has_cause()),
                "{url}: {status} {body:?}"
            );
            status.is_success()
        })
    }

    fn send_query(&self, route: &str) -> bool {
        // The client refuses to send a URL of over 64 KiB.
        self.send_request(self.client.get(format!("{}/v1/{route:.5000}", self.node.url())))
    }

    /// Requests each route with each combination of [`NUMBERS`].
    fn send_boundary_queries(&self) {
        let mut routes = self.routes.clone();
        while let Some(route) = routes.pop() {
            if route.contains('#') {
                routes.extend(NUMBERS.map(|number| route.replacen('#', &number.to_string(), 1)));
            } else {
                self.send_query(&route);
            }
        }
    }

    fn finalize_epoch(&self) {
        self.node.finalize_transactions(&[sign_first_transfer(&self.node)]);
        (0..EPOCH_LENGTH).for_each(|_| drop(self.node.finalize_mempool()));
    }
}

fn sign_first_transfer(node: &TestNode) -> Transaction {
    node.sign_transfer(0, 0, create_transfer(1, 5))
}

#[test]
fn boundary_values_get_an_answer_in_every_state_of_a_node() {
    let fixture = Fixture::new();
    fixture.send_boundary_queries();
    fixture.node.suspend_reports();
    fixture.node.update_consensus(|status| status.withheld_reason = Some(PendingReason::Syncing));
    fixture.finalize_epoch();
    fixture.send_boundary_queries();
    fixture.node.resume_reports();
    fixture.node.update_consensus(|status| status.withheld_reason = None);
    fixture.send_boundary_queries();
    fixture.node.halt_finality(2);
    fixture.send_boundary_queries();

    let (source, joined) = (Fixture::new(), Fixture::new());
    joined.node.finalize_block(&source.node.finalize_transactions(&[sign_first_transfer(&source.node)]));
    (1..EPOCH_LENGTH).for_each(|_| drop(source.node.finalize_mempool()));
    joined.node.install_snapshot(&source.node);
    joined.send_boundary_queries();
}

#[test]
fn signed_boundary_values_get_an_answer_before_and_after_their_block() {
    let fixture = Fixture::new();
    let (node, values) = (&fixture.node, [0, 1, 10, OPENING_BALANCE / 64, u64::MAX - 1, u64::MAX]);
    for (lane, (sequence, fee)) in (0..).zip(values.into_iter().flat_map(|sequence| values.map(|fee| (sequence, fee))))
    {
        for amount in &values[1..] {
            let transfer = Transfer { asset: 0.into(), ..create_transfer(1, *amount) };
            let body = TransactionBody {
                lane,
                fee,
                ..node.sign_transfer(0, sequence, transfer).as_plain().unwrap().body.clone()
            };
            let transaction = body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
            let request = fixture.client.post(format!("{}/v1/transactions", node.url()));
            fixture.send_request(request.header("content-type", "application/octet-stream").body(encode(&transaction)));
            assert!(fixture.send_query(&format!("transactions/{}", transaction.id())));
            assert!(fixture.send_query(&format!("accounts/{}", derive_address(0))));
        }
    }
    fixture.send_boundary_queries();
    assert!(!node.finalize_mempool().payload.is_empty());
    fixture.send_boundary_queries();
}

#[test]
fn mutated_queries_get_an_answer() {
    let fixture = Fixture::new();
    fixture.finalize_epoch();
    let fill_numbers = |route: &String| route.replace('#', if route.starts_with("epochs") { "0" } else { "1" });
    let samples: Vec<_> = fixture.routes.iter().map(fill_numbers).collect();
    fuzz_decoder("GET", Format::Text, &samples, |route| fixture.send_query(&String::from_utf8_lossy(route)));
}

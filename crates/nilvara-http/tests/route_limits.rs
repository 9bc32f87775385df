//! The costliest request of every route, sent many times by one client that reads no response. The allocator counts the whole
//! process, so this binary has one test.

use std::{collections::BTreeSet, num::NonZeroU32};

use futures::future::join_all;
use nilvara_api::{MAX_BATCH_LENGTH, MAX_BODY_BYTES, MAX_STATUS_PAYMENTS, StatusList};
use nilvara_client::create_http_client;
use nilvara_http::test_node::{TestNode, build_signer_table, create_transfer, derive_address};
use nilvara_types::*;
use peak_alloc::PeakAlloc;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const REQUEST_COUNT: usize = 96;
/// The sum of the limits on bodies, decoded transactions and responses in `docs/api.md`.
const MAX_MEMORY_BYTES: usize = (32 + 160 + 128) << 20;
const BATCH_LENGTH: usize = 256;
/// The most matches of one search by reference.
const TRANSFER_COUNT: usize = 1 << 16;

/// A route of the schema, the target and the body of its request, and the status of a single such request.
struct Case(&'static str, String, Option<Value>, u16);

fn derive_id(index: usize) -> PaymentId {
    PaymentId::from_idempotency_key(&format!("key-{index}")).unwrap()
}

/// JSON takes six bytes for each of these characters.
fn create_reference(index: usize) -> String {
    format!("{:\u{1}<140}", index % MAX_BATCH_LENGTH)
}

/// Account 0 settles [`TRANSFER_COUNT`] transfers at height 2, and queues [`MAX_BATCH_LENGTH`] at height 3.
fn fill_history(node: &TestNode) -> Vec<Transaction> {
    let sign_batches = |checked_height, indexes: std::ops::Range<usize>, create_action: fn(Transfer) -> Action| {
        let create_payment = |index| {
            let transfer = Transfer { reference: create_reference(index), ..create_transfer(1, 1) };
            Payment::new(derive_id(index), Some(1 << 40), create_action(transfer))
        };
        let sign_batch =
            |first| node.sign_batch(0, checked_height, (first..first + BATCH_LENGTH).map(create_payment).collect());
        Vec::from_iter(indexes.step_by(BATCH_LENGTH).map(sign_batch))
    };
    let create_hold = |transfer| Action::Queue(Instruction { not_before_ms: 0, terms: Terms::Hold(transfer) }.into());
    node.finalize_mempool();
    let transfers = sign_batches(1, 0..TRANSFER_COUNT, Action::Transfer);
    let holds = sign_batches(2, TRANSFER_COUNT..TRANSFER_COUNT + MAX_BATCH_LENGTH, create_hold);
    for transactions in [&transfers, &holds] {
        assert_eq!(node.finalize_transactions(transactions).payload.len(), transactions.len());
    }
    (0..node.genesis().parameters.epoch_length).for_each(|_| drop(node.finalize_mempool()));
    transfers
}

fn list_cases(transactions: &[Transaction], finality_proof: &Value) -> Vec<Case> {
    let (address, id) = (derive_address(0), transactions[0].id());
    let (account, limit) = (format!("/v1/accounts/{address}"), MAX_BATCH_LENGTH);
    let get = |route, target: String| Case(route, target, None, 200);
    let post = |route, target: String, body| Case(route, target, Some(body), 200);
    let ids = Vec::from_iter(transactions.iter().map(Transaction::id).cycle().take(MAX_STATUS_PAYMENTS / BATCH_LENGTH));
    let encode = |transaction| serde_json::to_value(nilvara_api::Encoded(Transaction::clone(transaction))).unwrap();
    let body_count = MAX_BODY_BYTES / (encode(&transactions[0]).to_string().len() + 100);
    let create_query =
        |index| json!({"recipient": derive_address(1), "asset": "USD", "reference": create_reference(index)});
    let mut cases = vec![
        post(
            "/v1/transactions",
            "/v1/transactions".into(),
            json!({"transactions": Vec::from_iter(transactions[..body_count].iter().map(encode))}),
        ),
        post("/v1/transactions/lookup", "/v1/transactions/lookup".into(), json!({"ids": ids})),
        get("/v1/transactions/{id}", format!("/v1/transactions/{id}")),
        get("/v1/transactions/{id}/content", format!("/v1/transactions/{id}/content")),
        get("/v1/transactions/{id}/proof", format!("/v1/transactions/{id}/proof")),
        get("/v1/accounts/{address}", account.clone()),
        get("/v1/accounts/{address}/balances", format!("{account}/balances?height=1")),
        get("/v1/accounts/{address}/history", format!("{account}/history?limit={limit}")),
        get("/v1/accounts/{address}/recent", format!("{account}/recent?limit={limit}")),
        get("/v1/accounts/{address}/instructions", format!("{account}/instructions?limit={limit}")),
        get("/v1/accounts/{address}/payments", format!("{account}/payments?idempotency_key=key-0")),
        get("/v1/accounts/{address}/payments/{id}", format!("{account}/payments/{}", derive_id(0))),
        post(
            "/v1/accounts/{address}/payments/lookup",
            format!("{account}/payments/lookup"),
            json!({"ids": Vec::from_iter((0..limit).map(derive_id))}),
        ),
        post(
            "/v1/accounts/{address}/references/lookup",
            format!("{account}/references/lookup"),
            json!({"queries": Vec::from_iter((0..limit).map(create_query))}),
        ),
        Case(
            "/v1/settlement-sets",
            "/v1/settlement-sets".into(),
            Some(json!({"numbers": vec![0; MAX_BODY_BYTES / 2 - 100]})),
            400,
        ),
        get("/v1/currencies/{name}", format!("/v1/currencies/XYZ:{address}")),
        get("/v1/heights", "/v1/heights?before_timestamp_ms=2500".into()),
        get("/v1/blocks/{height}", "/v1/blocks/2".into()),
        get("/v1/blocks/{height}/transactions", format!("/v1/blocks/2/transactions?limit={limit}")),
        get("/v1/blocks/{height}/raw", "/v1/blocks/2/raw".into()),
        get("/v1/blocks/{height}/proof", "/v1/blocks/2/proof".into()),
        post("/v1/finality-proofs", "/v1/finality-proofs".into(), json!({"proof": finality_proof})),
        get("/v1/epochs/{epoch}/proof", "/v1/epochs/0/proof".into()),
        Case("/v1/epochs/{epoch}/state", "/v1/epochs/0/state".into(), None, 404),
        get("/v1/events", format!("/v1/events?account={address}&cursor=1-0")),
        get("/v1/final-blocks", "/v1/final-blocks?from_height=1".into()),
    ];
    let routes_without_input =
        "/v1/status /v1/ready /v1/network /v1/consensus /metrics /v1/prices /v1/height-rate /v1/checkpoint";
    cases.extend(routes_without_input.split(' ').map(|route| get(route, route.into())));
    cases
}

/// Returns the status, and the socket with the unread response.
async fn send_request(node: &TestNode, local_address: &str, request: &[u8]) -> (Option<u16>, impl Sized + use<>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(local_address.parse().unwrap()).unwrap();
    socket.set_recv_buffer_size(4_096).unwrap();
    let mut socket = socket.connect(node.url().trim_start_matches("http://").parse().unwrap()).await.unwrap();
    // A refusal or an eviction can close the connection at any time.
    let (_, mut status_line) = (socket.write_all(request).await, [0; 12]);
    let result = socket.read_exact(&mut status_line).await;
    (result.ok().map(|_| str::from_utf8(&status_line[9..]).unwrap().parse().unwrap()), socket)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg(target_os = "linux")]
async fn every_route_takes_bounded_memory_and_leaves_other_clients_served() {
    let edit_genesis = |genesis| Genesis { target_rate: Some(NonZeroU32::MAX), ..genesis };
    let node =
        TestNode::start_with_genesis("large", Default::default(), build_signer_table(0).signers, &[], edit_genesis);
    let (transactions, client) = (fill_history(&node), create_http_client(&node.url()).unwrap().0);
    let get_json =
        async |path: &str| client.get(node.url() + path).send().await.unwrap().json::<Value>().await.unwrap();
    let cases = list_cases(&transactions, &get_json("/v1/blocks/2/proof").await["proof"]);
    let schema = get_json("/openapi.json").await;
    let routes = BTreeSet::from_iter(schema["paths"].as_object().unwrap().keys().map(String::as_str));
    assert_eq!(BTreeSet::from_iter(cases.iter().map(|case| case.0)), routes, "each route needs its costliest request");

    let ids = Vec::from_iter(transactions.iter().map(|transaction| *transaction.id()));
    let request = client.post(node.url() + "/v1/transactions/lookup").json(&json!({"ids": ids}));
    let list: StatusList = request.send().await.unwrap().json().await.unwrap();
    let payments = list.results.into_iter().flat_map(|status| status.payments);
    assert!(payments.map(|payment| payment.payment_id).eq((0..TRANSFER_COUNT).map(derive_id)), "a step is missing");

    let lookup = format!("GET /v1/accounts/{}/payments/{} HTTP/1.1\r\n\r\n", derive_address(2), derive_id(0));
    for Case(route, target, body, expected_status) in cases {
        let request = match body.map(|body| body.to_string()) {
            Some(body) => format!(
                "POST {target} HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            ),
            None => format!("GET {target} HTTP/1.1\r\n\r\n"),
        };
        assert_eq!(send_request(&node, "127.0.0.3:0", request.as_bytes()).await.0, Some(expected_status), "{route}");
        ALLOCATOR.reset_peak_usage();
        let (initial_bytes, start_time) = (ALLOCATOR.current_usage(), std::time::Instant::now());
        let requests = join_all((0..REQUEST_COUNT).map(|_| send_request(&node, "127.0.0.1:0", request.as_bytes())));
        let _sockets = requests.await;
        assert_eq!(send_request(&node, "127.0.0.2:0", lookup.as_bytes()).await.0, Some(200), "{route}");
        let (byte_count, duration) = (ALLOCATOR.peak_usage() - initial_bytes, start_time.elapsed());
        println!("{route}: {} MiB, {duration:.1?}", byte_count >> 20);
        assert!(byte_count < MAX_MEMORY_BYTES, "{route} took {byte_count} bytes, the limit is {MAX_MEMORY_BYTES}");
    }
}

//! Look-ups of payment ids and references.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use nilvara_api::{
    ActionKind, ErrorCode, PaymentList, PaymentLookupRequest, Reason, ReferenceList, ReferenceLookupRequest,
    ReferenceQuery, WaitQuery,
};
use nilvara_client::NodeClient;
use nilvara_http::test_node::*;
use nilvara_types::*;
use reqwest::Method;
use serde_json::json;

use crate::{assert_error, build_request, get_json, send_request, start_node};

pub fn derive_id(index: u64) -> PaymentId {
    PaymentId::from_idempotency_key(&format!("key-{index}")).unwrap()
}

pub fn create_payment(index: u64, action: Action) -> Payment {
    Payment::new(derive_id(index), None, action)
}

/// Returns a transfer to account 1.
pub fn pay(index: u64, amount: Amount) -> Payment {
    create_payment(index, Action::Transfer(create_transfer(1, amount)))
}

pub fn build_lookup(indexes: &[u64]) -> PaymentLookupRequest {
    PaymentLookupRequest { ids: indexes.iter().copied().map(derive_id).collect(), ..Default::default() }
}

fn wait_for(seconds: u64) -> WaitQuery {
    WaitQuery { wait: Some(Duration::from_secs(seconds)), max_risk: None }
}

fn describe_states(list: &PaymentList) -> Vec<String> {
    let describe =
        |status, reason: Option<Reason>| reason.map_or(format!("{status}"), |reason| format!("{status} {reason}"));
    list.results.iter().map(|result| describe(result.status, result.reason)).collect()
}

/// Retries while the index is busy, which a loaded machine prolongs.
pub async fn look_up(client: &NodeClient, sender_index: u64, request: &PaymentLookupRequest) -> PaymentList {
    for _ in 0..600 {
        let list = client.look_up_payments(&derive_address(sender_index), request, WaitQuery::default()).await.unwrap();
        if list.results.iter().all(|result| result.reason != Some(Reason::Syncing)) {
            return list;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("the index is still syncing");
}

pub async fn read_states(client: &NodeClient, sender_index: u64, indexes: &[u64]) -> Vec<String> {
    describe_states(&look_up(client, sender_index, &build_lookup(indexes)).await)
}

async fn find_references(
    client: &NodeClient,
    references: &[&str],
    from_height: Option<u64>,
) -> Result<ReferenceList, ErrorCode> {
    look_up(client, 0, &build_lookup(&[0])).await;
    let build_query = |reference: &&str| ReferenceQuery {
        recipient: derive_address(1),
        asset: "usd".into(),
        reference: (*reference).into(),
        amount: None,
    };
    let request = ReferenceLookupRequest { queries: references.iter().map(build_query).collect(), from_height };
    client.look_up_references(&derive_address(0), &request).await.map_err(|error| error.get_code().unwrap())
}

fn create_invoice_transfer(reference: &str, amount: Amount) -> Transfer {
    Transfer { reference: reference.into(), ..create_transfer(1, amount) }
}

/// Signs as the releases before block version 4 did. Without `transfers`, returns their cancellation.
fn sign_legacy(node: &TestNode, index: u64, sequence: u64, transfers: &[Transfer]) -> Transaction {
    let hash = Hash::compute_raw(Domain::IdempotencyKey, format!("key-{index}").as_bytes());
    let mut operations = Vec::from_iter(transfers.iter().cloned().map(Operation::Transfer));
    operations.extend(transfers.is_empty().then_some(Operation::Noop));
    let body = TransactionBody {
        sender: derive_address(0),
        lane: 31_744 + (hash.get_prefix() % 1_024) as u16,
        sequence,
        expiry_height: u64::MAX,
        fee: 100,
        operations,
        nonce: Some(u64::from_be_bytes(*hash.0.last_chunk().unwrap())),
    };
    body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

fn finalize_until_height(node: &TestNode, height: u64) {
    while node.finalize_mempool().block.height() < height {}
}

#[tokio::test]
async fn an_id_reports_its_first_terminal_outcome_or_else_its_latest() {
    let (node, client) = start_node();
    node.finalize_mempool();
    let payments = vec![
        pay(0, 5),
        pay(1, u64::MAX),
        create_payment(2, Action::Cancel),
        create_payment(3, Action::Close),
        pay(4, u64::MAX),
    ];
    let first = node.sign_batch(0, 1, payments);
    let executed = node.finalize_transactions(std::slice::from_ref(&first));
    // The first batch skips id 0. The second has a false `checked_height` for id 2.
    let late = node.sign_batch(0, 1, vec![pay(0, 6), pay(5, 6)]);
    let retry = node.sign_batch(0, 2, vec![pay(2, 7), pay(4, 7), create_payment(1, Action::Close)]);
    node.finalize_transactions(&[late, retry.clone()]);

    let list = look_up(&client, 0, &build_lookup(&[0, 1, 2, 3, 4, 5, 6])).await;
    let expected = ["final", "expired expired", "cancelled", "expired expired", "final", "final", "not_found"];
    assert_eq!(describe_states(&list), expected);
    assert_eq!((list.checked_height, list.ledger_time_ms), (3, 3_000));
    let [settled, _, cancelled, _, retried, ..] = &list.results[..] else { unreachable!() };
    assert_eq!(settled.content_hash, Some(pay(0, 5).action.compute_content_hash()));
    assert_eq!(
        (settled.transaction_id, settled.position.unwrap().block_hash),
        (Some(*first.id()), Some(executed.block.hash()))
    );
    assert_eq!((cancelled.action, cancelled.payment_index), (Some(ActionKind::Cancel), Some(2)));
    assert_eq!((retried.transaction_id, retried.position.unwrap().index), (Some(*retry.id()), 1));
    assert_eq!(read_states(&client, 1, &[0]).await, ["not_found"]);
    let (_, body) = get_json(&node, &format!("/v1/accounts/{}/payments/{}", derive_address(0), derive_id(0))).await;
    assert_eq!(body["results"], json!([settled]));
}

#[tokio::test]
async fn a_pending_attempt_outranks_a_rejection_that_the_caller_does_not_await() {
    let (node, client) = start_node();
    node.finalize_mempool();
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![pay(0, u64::MAX)])]);
    assert_eq!(read_states(&client, 0, &[0]).await, ["rejected insufficient_funds"]);
    let attempts = [create_payment(0, Action::Close), pay(0, 5)].map(|payment| node.sign_batch(0, 2, vec![payment]));
    client.submit_transactions(&attempts).await.unwrap();
    for (after_height, expected) in [
        (None, "pending awaiting_block"),
        (Some(1), "rejected insufficient_funds"),
        (Some(2), "pending awaiting_block"),
    ] {
        let list = look_up(&client, 0, &PaymentLookupRequest { after_height, ..build_lookup(&[0]) }).await;
        assert_eq!(describe_states(&list), [expected]);
        assert_eq!(list.results[0].action, Some(ActionKind::Transfer));
    }
    let (_, account) = get_json(&node, &format!("/v1/accounts/{}", derive_address(0))).await;
    assert_eq!(account["oldest_pending_checked_height"], 2);
}

#[tokio::test]
async fn a_wait_ends_once_every_id_has_a_new_outcome_within_max_risk() {
    let (node, client) = start_node();
    node.finalize_mempool();
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![pay(0, u64::MAX), pay(1, u64::MAX)])]);
    let (sender, request) =
        (derive_address(0), PaymentLookupRequest { after_height: Some(2), ..build_lookup(&[0, 1]) });
    let mut response =
        Box::pin(client.look_up_payments(&sender, &request, WaitQuery { max_risk: Some(1e-7), ..wait_for(60) }));
    for (checked_height, payment) in [(2, create_payment(0, Action::Close)), (3, pay(1, 5)), (4, pay(0, 5))] {
        assert!(tokio::time::timeout(Duration::from_millis(100), &mut response).await.is_err());
        node.finalize_transactions(&[node.sign_batch(0, checked_height, vec![payment])]);
    }
    look_up(&client, 0, &request).await;
    assert!(tokio::time::timeout(Duration::from_millis(300), &mut response).await.is_err());
    node.lower_risk(5, 1e-9);
    let list = response.await.unwrap();
    assert_eq!((describe_states(&list), list.checked_height), (vec!["final".into(); 2], 5));
    assert!(list.results.iter().all(|result| result.meets_max_risk == Some(true)));
}

#[tokio::test]
async fn no_answer_comes_from_an_unreported_or_withdrawn_block() {
    let (node, client) = start_node();
    let (sender, request) = (derive_address(0), build_lookup(&[0, 1, 2]));
    let read_list = async || {
        let list = client.look_up_payments(&sender, &request, WaitQuery::default()).await.unwrap();
        (describe_states(&list).join(", "), list.checked_height)
    };
    assert_eq!(read_list().await, ("unknown syncing, unknown syncing, unknown syncing".into(), 0));
    node.finalize_mempool();
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![pay(0, 5)])]);
    assert_eq!(read_states(&client, 0, &[0, 1]).await, ["final", "not_found"]);
    node.suspend_reports();
    node.finalize_transactions(&[node.sign_batch(0, 2, vec![pay(1, 5)])]);
    assert_eq!(read_list().await, ("final, unknown syncing, unknown syncing".into(), 2));
    node.resume_reports();
    assert_eq!(read_states(&client, 0, &[0, 1, 2]).await, ["final", "final", "not_found"]);

    let mut response = Box::pin(client.look_up_payments(&sender, &request, wait_for(60)));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut response).await.is_err());
    node.halt_finality(3);
    assert_eq!(describe_states(&response.await.unwrap()), ["final", "unknown halted", "unknown halted"]);
    assert_eq!(read_list().await, ("final, unknown halted, unknown halted".into(), 2));
    assert_eq!(find_references(&client, &["a"], None).await.err(), Some(ErrorCode::Halted));
}

#[tokio::test]
async fn an_incomplete_index_says_unknown_until_the_blocks_arrive() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    source.finalize_mempool();
    source.finalize_transactions(&[source.sign_batch(0, 1, vec![pay(0, 5), pay(1, u64::MAX), pay(2, u64::MAX)])]);
    finalize_until_height(&source, EPOCH_LENGTH);
    node.install_snapshot(&source);
    let batches = [(0, vec![pay(1, 5), create_payment(2, Action::Close)]), (2, vec![pay(0, u64::MAX)])];
    node.finalize_block(
        &source.finalize_transactions(&batches.map(|(sender, payments)| source.sign_batch(sender, 4, payments))),
    );

    let unknown = "unknown history_unavailable";
    assert_eq!(read_states(&client, 0, &[0, 1, 2, 3]).await, [unknown, "final", unknown, unknown]);
    assert_eq!(read_states(&client, 2, &[0, 1]).await, ["rejected insufficient_funds", "not_found"]);
    for (from_height, expected) in [(4, unknown), (5, "not_found"), (6, "not_found"), (7, "unknown syncing")] {
        let request = PaymentLookupRequest { from_height: Some(from_height), ..build_lookup(&[0, 1]) };
        let list = client.look_up_payments(&derive_address(0), &request, WaitQuery::default()).await.unwrap();
        assert_eq!(describe_states(&list), [expected, "final"], "from_height {from_height}");
    }
    let reference = create_transfer(1, 1).reference;
    assert_eq!(find_references(&client, &[&reference], None).await.err(), Some(ErrorCode::HistoryUnavailable));
    assert_eq!(find_references(&client, &[&reference], Some(5)).await.unwrap().results[0].len(), 1);

    node.set_backfill_state(BackfillState::Fetching);
    node.backfill_history(&source);
    assert_eq!(read_states(&client, 0, &[0, 1, 2, 3]).await, ["final", "final", "expired expired", "not_found"]);
    assert_eq!(find_references(&client, &[&reference], None).await.unwrap().results[0].len(), 2);
}

/// Returns a node that has joined after the payments of account 0, and its source. Id 0 has settled, and id 1 is rejected.
async fn start_joined_node() -> (TestNode, TestNode, NodeClient) {
    let ((source, source_client), (node, client)) = (start_node(), start_node());
    source.finalize_mempool();
    // These fill several pages of a response.
    let build_batch =
        |index: u64| source.sign_batch(0, 1, (0..256).map(|offset| pay(256 * index + offset, 1)).collect());
    let first_batch = source.sign_batch(0, 1, vec![pay(0, 5), pay(1, u64::MAX)]);
    source.finalize_transactions(&Vec::from_iter([first_batch].into_iter().chain((1..32).map(build_batch))));
    finalize_until_height(&source, EPOCH_LENGTH);
    node.install_snapshot(&source);
    node.finalize_block(&source.finalize_transactions(&[source.sign_batch(0, 4, vec![pay(2, 5)])]));
    look_up(&source_client, 0, &build_lookup(&[3])).await;
    (source, node, client)
}

#[tokio::test]
async fn a_joined_node_answers_from_the_batches_of_a_peer() {
    let (source, node, client) = start_joined_node().await;
    node.index_peers().add_peer(|_| None);
    node.index_peers().add_node(&source, |response| response.truncate(response.len() / 2));
    node.index_peers().add_node(&source, |_| {});
    let request = build_lookup(&[0, 1, 2, 3, 8_191]);
    let list = look_up(&client, 0, &request).await;
    assert_eq!(describe_states(&list), ["final", "rejected insufficient_funds", "final", "not_found", "final"]);
    let mut expected = look_up(&NodeClient::new(&source.url()).unwrap(), 0, &request).await.results;
    for index in [0, 1, 4] {
        expected[index].position.as_mut().unwrap().block_hash = None;
        expected[index].timestamp_ms = None;
        expected[index].risk = list.results[index].risk.clone().filter(|risk| risk.vote_risk.is_none());
    }
    assert_eq!(list.results, expected);
    let reference = create_transfer(1, 1).reference;
    assert_eq!(find_references(&client, &[&reference], None).await.unwrap().results[0].len(), 31 * 256 + 2);
}

#[tokio::test]
async fn a_peer_that_alters_or_omits_batches_changes_no_answer() {
    let (source, node, client) = start_joined_node().await;
    let first_length = |response: &[u8]| 4 + u32::from_le_bytes(*response[17..].first_chunk().unwrap()) as usize;
    // The first page has the tag, the count and the location of the first batch, and then that batch, which ends in its reason.
    let is_first_page = |response: &[u8]| response[13] == 0;
    for offset in [5, 13, 60, 90] {
        node.index_peers().add_node(&source, move |response| response[offset] ^= u8::from(is_first_page(response)));
    }
    node.index_peers().add_node(&source, move |response| {
        let index = 16 + first_length(response);
        response[index] ^= u8::from(is_first_page(response));
    });
    node.index_peers().add_node(&source, move |response| {
        if is_first_page(response) {
            response.drain(5..17 + first_length(response));
            response[1] -= 1;
        }
    });
    node.index_peers().add_peer(|_| Some(vec![1, 0, 0, 0, 0, 0]));
    let unknown = "unknown history_unavailable";
    assert_eq!(read_states(&client, 0, &[0, 1, 2, 3]).await, [unknown, unknown, "final", unknown]);

    node.index_peers().add_node(&source, |_| {});
    let is_fetched = async { while read_states(&client, 0, &[0, 3]).await != ["final", "not_found"] {} };
    tokio::time::timeout(Duration::from_secs(100), is_fetched).await.unwrap();
}

#[tokio::test]
async fn a_peer_cannot_hide_a_batch_behind_an_outline_with_its_id() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    let batch = source.sign_batch(0, 0, vec![pay(0, 5)]);
    source.finalize_transactions(std::slice::from_ref(&batch));
    finalize_until_height(&source, EPOCH_LENGTH);
    node.install_snapshot(&source);
    let outline = Outline { digest: batch.id().digest, numbers: vec![0] };
    let payment = Payment::new(PaymentId([0; 16]), None, Action::Outline(outline.into()));
    let forged = Transaction::from_batch(Batch::from_resolutions(derive_address(2), 1, vec![payment]).into()).unwrap();
    // A last page with one record of a plain transaction without rejections, at height 1 and index 0.
    let response = encode(&Some((vec![(1_u64, 0_u32, encode(&(3_u8, forged, 0_u32)))], None::<u8>)));
    node.index_peers().add_peer(move |_| Some(response.clone()));
    assert_eq!(read_states(&client, 0, &[0]).await, ["unknown history_unavailable"]);
}

#[tokio::test]
async fn the_history_is_unavailable_only_after_every_peer_has_answered() {
    let (source, node, client) = start_joined_node().await;
    assert_eq!(read_states(&client, 0, &[0]).await, ["unknown history_unavailable"]);
    let request_count = Arc::new(AtomicU64::new(0));
    let peer_count = request_count.clone();
    node.index_peers().add_peer(move |_| {
        peer_count.fetch_add(1, Ordering::SeqCst);
        None
    });
    while request_count.load(Ordering::SeqCst) < 2 {
        let list = client.look_up_payments(&derive_address(0), &build_lookup(&[0]), WaitQuery::default()).await;
        assert_eq!(describe_states(&list.unwrap()), ["unknown syncing"]);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    node.index_peers().add_node(&source, |_| {});
    assert_eq!(read_states(&client, 0, &[0]).await, ["final"]);
}

#[tokio::test]
async fn a_slow_peer_supplies_an_account_that_no_faster_source_has() {
    let ((source, source_client), (node, client)) = (start_node(), start_node());
    source.finalize_transactions(&Vec::from_iter((0..4).map(|index| source.sign_batch(0, 0, vec![pay(index, 1)]))));
    finalize_until_height(&source, EPOCH_LENGTH);
    node.install_snapshot(&source);
    look_up(&source_client, 0, &build_lookup(&[4])).await;
    // Each page has one batch, and takes 1 s.
    node.index_peers().add_node(&source, |response| {
        let (mut records, _) = borsh::from_slice::<Option<(Vec<([u8; 12], Vec<u8>)>, u8)>>(response).unwrap().unwrap();
        let next = records.split_off(1).first().map(|record| record.0);
        *response = encode(&Some((records, next)));
        std::thread::sleep(Duration::from_secs(1));
    });
    let list = client.look_up_payments(&derive_address(0), &build_lookup(&[3]), wait_for(60)).await.unwrap();
    assert_eq!(describe_states(&list), ["final"]);
}

#[tokio::test]
async fn a_slow_peer_that_lies_gets_time_only_for_the_payments_that_it_sends() {
    let (source, node, client) = start_joined_node().await;
    // The order of the two peers is random, so the first that gets a request is the one that lies.
    let (request_count, first_request) = (Arc::new(AtomicU64::new(0)), Arc::new(OnceLock::new()));
    for peer_index in 0..2 {
        let (request_count, first_request) = (request_count.clone(), first_request.clone());
        node.index_peers().add_node(&source, move |response| {
            // This page has only the first batch, with two payments, and announces another page.
            let (lying_index, page) = first_request.get_or_init(|| {
                let end = 21 + u32::from_le_bytes(*response[17..].first_chunk().unwrap()) as usize;
                (peer_index, [&[1, 1, 0, 0, 0], &response[5..end], &[1], &response[5..17]].concat())
            });
            if *lying_index == peer_index {
                response.clone_from(page);
                std::thread::sleep(Duration::from_millis(100));
                request_count.fetch_add(1, Ordering::Relaxed);
            }
        });
    }
    let is_fetched = async { while read_states(&client, 0, &[0, 3]).await != ["final", "not_found"] {} };
    tokio::time::timeout(Duration::from_secs(300), is_fetched).await.unwrap();
    // A turn of 3 s has about 30 requests. On a busy machine the honest peer can need a second turn, and so the other gets one too.
    // A deadline by the account's size allows 190.
    assert!((1..=100).contains(&request_count.load(Ordering::Relaxed)), "{request_count:?}");
}

#[tokio::test]
async fn the_keyed_payments_of_earlier_releases_are_found_by_id() {
    let ((source, source_client), (node, client)) = (start_node(), start_node());
    let (padding, transfer) = (create_transfer(0, 1), create_invoice_transfer("7", 5));
    source.set_block_version(3);
    source.finalize_transactions(&[
        sign_legacy(&source, 0, 0, &[padding, transfer.clone()]),
        sign_legacy(&source, 1, 0, &[create_transfer(1, u64::MAX)]),
        sign_legacy(&source, 2, 0, &[]),
    ]);
    let list = source_client.look_up_payments(&derive_address(0), &build_lookup(&[0]), wait_for(60)).await.unwrap();
    assert_eq!(list.results[0].content_hash, Some(Action::Transfer(transfer).compute_content_hash()));
    let list = source_client.look_up_payments(&derive_address(0), &build_lookup(&[3]), WaitQuery::default()).await;
    assert_eq!(describe_states(&list.unwrap()), ["unknown syncing"]);

    source.set_block_version(BLOCK_VERSION);
    finalize_until_height(&source, EPOCH_LENGTH);
    assert_eq!(read_states(&source_client, 0, &[0, 1, 2, 3]).await, ["final", "not_found", "not_found", "not_found"]);
    let list = find_references(&source_client, &["007"], None).await.unwrap();
    let cancelled_lane = sign_legacy(&source, 2, 0, &[]).as_plain().unwrap().body.lane;
    assert_eq!((list.results[0].len(), list.cancelled_lanes), (1, vec![cancelled_lane]));
    assert!(find_references(&source_client, &["7"], Some(2)).await.unwrap().cancelled_lanes.is_empty());

    // The account has no outcomes, so only the counts of its lanes show what is missing.
    node.install_snapshot(&source);
    node.index_peers().add_node(&source, |_| {});
    assert_eq!(read_states(&client, 0, &[0, 3]).await, ["unknown history_unavailable", "not_found"]);
    assert_eq!(find_references(&client, &["7"], None).await.err(), Some(ErrorCode::HistoryUnavailable));
}

#[tokio::test]
async fn references_list_the_settled_and_pending_transfers() {
    let (node, client) = start_node();
    let pay_invoice =
        |index, amount| create_payment(index, Action::Transfer(create_invoice_transfer("INV  1", amount)));
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_invoice_transfer("=\"inv 1\"", 1))]);
    let other_asset = Transfer { asset: EUR.into(), ..create_invoice_transfer("inv 1", 9) };
    let payments = vec![pay_invoice(0, 2), pay_invoice(1, u64::MAX), create_payment(2, Action::Transfer(other_asset))];
    node.finalize_transactions(&[node.sign_batch(0, 1, payments), node.sign_batch(2, 1, vec![pay_invoice(0, 9)])]);
    // A block would skip id 0.
    client.submit_transactions(&[node.sign_batch(0, 1, vec![pay_invoice(0, 9), pay_invoice(3, 3)])]).await.unwrap();

    let list = find_references(&client, &["inv 1", "inv 2"], None).await.unwrap();
    let matches =
        list.results[0].iter().map(|found| (found.amount, found.payment_id, found.position.map(|at| at.height)));
    let expected = [(1, None, Some(1)), (2, Some(derive_id(0)), Some(2)), (3, Some(derive_id(3)), None)];
    assert_eq!((Vec::from_iter(matches), list.results[1].len(), list.checked_height), (expected.into(), 0, 2));
    assert_eq!(find_references(&client, &["inv 1"], Some(2)).await.unwrap().results[0].len(), 2);
    node.finalize_transactions(&[node.sign_transfer(0, 1, create_invoice_transfer("", 1))]);
    assert!(find_references(&client, &[""], None).await.unwrap().results[0].is_empty());
}

#[tokio::test]
async fn invalid_look_ups_are_refused() {
    let (node, _) = start_node();
    let query = |asset: &str, reference: String| json!({"recipient": derive_address(1), "asset": asset, "reference": reference});
    for (route, body, expected_status, expected_text) in [
        ("payments/lookup", json!({"ids": []}), 400, "no ids"),
        ("payments/lookup", json!({"ids": ["12"]}), 400, "payment id"),
        ("payments/lookup", json!({"ids": vec![derive_id(0); 4_097]}), 413, "4096 ids"),
        ("payments/lookup?wait=121s", json!({"ids": [derive_id(0)]}), 400, "wait"),
        ("references/lookup", json!({"queries": [query("XYZ", "a".into())]}), 400, "queries[0]"),
        ("references/lookup", json!({"queries": [query("USD", "a".repeat(10_000))]}), 400, "reference has over"),
    ] {
        let request = build_request(&node, Method::POST, &format!("/v1/accounts/{}/{route}", derive_address(0)));
        assert_error(send_request(request.json(&body)).await, expected_status, expected_text);
    }
}

#[tokio::test]
async fn an_unreadable_block_leaves_only_its_own_ids_unknown() {
    let (node, client) = start_node();
    node.finalize_mempool();
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![pay(0, 5)])]);
    assert_eq!(read_states(&client, 0, &[0, 1]).await, ["final", "not_found"]);
    for entry in std::fs::read_dir(node.directory().join("log")).unwrap() {
        std::fs::File::create(entry.unwrap().path()).unwrap();
    }
    let look_up =
        async |indexes| client.look_up_payments(&derive_address(0), &build_lookup(indexes), WaitQuery::default()).await;
    assert_eq!(describe_states(&look_up(&[0, 1]).await.unwrap()), ["unknown syncing", "not_found"]);
    assert!(look_up(&[0]).await.is_err());
}

#[tokio::test]
async fn a_syncing_node_reports_an_attempt_that_it_holds_as_pending() {
    let (node, client) = start_node();
    node.finalize_mempool();
    let attempts = [node.sign_batch(0, 1, vec![pay(0, 5)]), node.sign_batch(0, 2, vec![pay(1, 5)])];
    client.submit_transactions(&attempts).await.unwrap();
    assert_eq!(read_states(&client, 0, &[0, 1]).await, ["pending awaiting_block"; 2]);
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::Syncing));
    let (address, request) = (derive_address(0), build_lookup(&[0, 1, 2]));
    let get_states =
        async || describe_states(&client.look_up_payments(&address, &request, WaitQuery::default()).await.unwrap());
    assert_eq!(get_states().await, ["pending syncing", "unknown syncing", "unknown syncing"]);
    node.halt_finality(1);
    assert!(get_states().await.iter().all(|state| state.starts_with("unknown")));
}

#[tokio::test]
async fn two_peers_that_each_lack_one_batch_supply_an_account_together() {
    let [(source, _), first, second, (node, client)] = [(); 4].map(|()| start_node());
    first.0.finalize_block(&source.finalize_transactions(&[source.sign_batch(0, 0, vec![pay(0, 1)])]));
    finalize_until_height(&source, EPOCH_LENGTH);
    second.0.install_snapshot(&source);
    second.0.finalize_block(&source.finalize_transactions(&[source.sign_batch(0, EPOCH_LENGTH, vec![pay(1, 1)])]));
    // A peer indexes its block before it skips the later ones.
    for (_, client) in [&first, &second] {
        look_up(client, 0, &build_lookup(&[2])).await;
    }
    finalize_until_height(&source, 2 * EPOCH_LENGTH);
    [&first.0, &second.0, &node].iter().for_each(|node| node.install_snapshot(&source));
    [&first.0, &second.0].iter().for_each(|peer| node.index_peers().add_node(peer, |_| ()));
    let wait_for_answer = async { while read_states(&client, 0, &[0]).await == ["unknown syncing"] {} };
    tokio::time::timeout(Duration::from_secs(100), wait_for_answer).await.unwrap();
    assert_eq!(read_states(&client, 0, &[0, 1]).await, ["final"; 2]);
}

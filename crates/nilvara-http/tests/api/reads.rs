use nilvara_api::{BlockPageQuery, ErrorCode, HistoryQuery, Status};
use nilvara_http::test_node::*;
use nilvara_ledger::Selection;
use nilvara_types::{Checkpoint, PendingReason};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{assert_error, build_request, get_json, send_request, start_node};

#[tokio::test]
async fn block_is_pending_and_then_final() {
    let (node, client) = start_node();
    let executed = node.propose_block(Selection::Given(&create_unsigned_transfers(3_000)));
    let (hash, vote) = (executed.block.hash(), executed.block.body().votes[0]);
    let (_, body) = get_json(&node, "/v1/blocks/1").await;
    assert_eq!(
        (&body["status"], body.get("risk"), &body["hash"]),
        (&json!("pending"), Some(&Value::Null), &json!(hash))
    );
    assert_eq!(
        body["votes"],
        json!([{ "hash": vote.hash(), "parent_hash": body["parent_hash"], "miner": vote.miner() }])
    );
    assert_eq!(client.get_block(0).await.unwrap().hash, executed.block.parent());
    assert_error(get_json(&node, "/v1/blocks/1/raw").await, 404, "not final");
    assert_error(get_json(&node, "/v1/blocks/2").await, 404, "no block at height 2");

    node.finalize_block(&executed);
    let block = client.get_block(1).await.unwrap();
    assert_eq!((block.status, block.risk.unwrap().vote_risk), (Status::Final, BLOCK_RISK.vote_risk));
    assert_eq!(client.get_executed_block(1).await.unwrap(), executed);
    let page = client.get_block_transactions(1, BlockPageQuery { from_index: 2_997, limit: Some(2) }).await.unwrap();
    assert!(
        page.events.iter().map(|event| &event.id).eq(executed.payload[2_997..2_999].iter().map(|entry| entry.id()))
    );
    assert_eq!((page.next_cursor, page.has_more), (node.create_cursor(1, 2_999), true));
}

#[tokio::test]
async fn status_and_readiness_report_withheld_finality() {
    let (node, client) = start_node();
    let hash = node.finalize_mempool().block.hash();
    let (http_status, body) = get_json(&node, "/v1/ready").await;
    assert_eq!((http_status, body.get("withheld_reason")), (200, Some(&Value::Null)));
    assert_eq!(json!([body["final_height"], body["final_hash"], body["tip_height"]]), json!([1, hash, 1]));

    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    assert_error(get_json(&node, "/v1/ready").await, 503, "insufficient_signers");
    assert_eq!(get_json(&node, "/v1/status").await.1["withheld_reason"], "insufficient_signers");
    assert_eq!(client.get_consensus().await.unwrap().status, client.get_status().await.unwrap());
    assert_eq!(&client.get_network().await.unwrap().genesis, node.genesis());
    assert_eq!(client.get_metrics().await.unwrap(), "# EOF\n");
}

#[tokio::test]
async fn a_signer_is_not_ready_until_its_disk_is_trusted() {
    let (node, _) = start_node();
    node.finalize_mempool();
    node.update_consensus(|status| (status.signing.own_weight_share, status.signing.is_signing) = (0.25, true));
    assert_error(get_json(&node, "/v1/ready").await, 503, "disk is not trusted");
    node.update_consensus(|status| status.signing.is_disk_trusted = true);
    assert_eq!(get_json(&node, "/v1/ready").await.0, 200);
}

#[tokio::test]
async fn a_node_is_not_ready_while_it_fetches_old_blocks() {
    use nilvara_types::BackfillState::{Complete, Failing, Fetching, NoSource};
    let ((archive, _), (joiner, _)) = (start_node(), start_node());
    for _ in 0..EPOCH_LENGTH {
        archive.finalize_mempool();
    }
    joiner.install_snapshot(&archive);
    for (node, state, expected) in [
        (&joiner, Fetching, 503),
        (&joiner, Failing, 200),
        (&joiner, NoSource, 200),
        (&joiner, Complete, 200),
        (&archive, Fetching, 200),
    ] {
        node.set_backfill_state(state);
        assert_eq!(get_json(node, "/v1/ready").await.0, expected, "{state:?}");
    }
}

#[tokio::test]
async fn account_has_exact_balances_and_shows_sequence_gaps() {
    let (node, client) = start_node();
    let transactions = [0, 2, 3].map(|sequence| node.sign_transfer(0, sequence, create_transfer(8, (1 << 53) + 1)));
    client.submit_transactions(&transactions).await.unwrap();
    node.finalize_mempool();
    let (_, recipient) = get_json(&node, &format!("/v1/accounts/{}", derive_address(8))).await;
    assert_eq!(recipient["balances"], json!({ "NIL": "0", "USD": "9007199254740993", "EUR": "0" }));
    let (_, history) = get_json(&node, &format!("/v1/accounts/{}/history", derive_address(8))).await;
    assert_eq!(history["events"][0]["transfers"][0]["amount"], "9007199254740993");
    let (_, sender) = get_json(&node, &format!("/v1/accounts/{}", derive_address(0))).await;
    assert_eq!(
        sender["lanes"],
        json!([{ "lane": 0, "next_sequence": 1, "pending_sequences": [{ "first": 2, "last": 3 }] }])
    );
}

#[tokio::test]
async fn history_pages_of_any_length_list_each_event_once() {
    let (node, client) = start_node();
    let mut expected_ids = Vec::new();
    for height in 1..=40 {
        let get_recipient = |sequence: u64| if height % 5 == 0 { 2 } else { 1 + sequence % 2 };
        let sign_transfer = |sequence| node.sign_transfer(0, sequence, create_transfer(get_recipient(sequence), 1));
        let executed = node.finalize_transactions(&(height * 3 - 3..height * 3).map(sign_transfer).collect::<Vec<_>>());
        let ids = executed.payload.iter().map(|transaction| *transaction.id());
        expected_ids.extend(ids.filter(|id| height <= 38 && get_recipient(id.sequence) == 1));
    }
    for limit in [1, 2, 7, 4_096] {
        let (mut query, mut ids) = (HistoryQuery { cursor: None, to_height: Some(38), limit: Some(limit) }, Vec::new());
        loop {
            let page = client.get_history(&derive_address(1), query.clone()).await.unwrap();
            assert!(page.events.len() <= limit);
            ids.extend(page.events.iter().map(|event| event.id));
            query.cursor = Some(page.next_cursor);
            if !page.has_more {
                break;
            }
        }
        assert_eq!(ids, expected_ids, "limit {limit}");
    }
}

#[tokio::test]
async fn checkpoint_equals_the_one_that_the_epoch_proof_yields() {
    let (node, client) = start_node();
    for _ in 0..EPOCH_LENGTH {
        node.finalize_mempool();
    }
    let expected = Checkpoint::from_genesis(node.genesis()).verify_epoch(&client.get_epoch_proof(0).await.unwrap());
    assert_eq!(client.get_checkpoint(None).await.unwrap(), expected.unwrap().into());
}

#[tokio::test]
async fn invalid_parameters_get_a_json_error_that_names_the_cause() {
    let (node, _) = start_node();
    let (id, address) = (*create_unsigned_transfers(1)[0].id(), derive_address(0));
    for (path, http_status, expected) in [
        ("blocks/-1", 400, "height"),
        ("blocks/18446744073709551615/transactions", 404, "not final"),
        ("checkpoint?epoch=18446744073709551615", 404, "has not ended"),
        ("transactions/%ff", 400, "UTF-8"),
        ("transactions/abc", 400, "112 hexadecimal digits"),
        (&format!("transactions/{id}?wait=30"), 400, "wait"),
        (&format!("transactions/{id}?wait=999years"), 400, "the limit is 120s"),
        (&format!("transactions/{id}?max_risk=NaN"), 400, "max_risk"),
        (&format!("transactions/{id}?maxrisk=1e-9"), 400, "unknown field `maxrisk`"),
        (&format!("accounts/{address}x"), 400, "invalid address"),
        (&format!("accounts/{address}/history?limit=0"), 400, "limit is 0"),
        (&format!("accounts/{address}%20"), 400, "whitespace"),
        ("events?account=", 400, "at least one address"),
        ("events?cursor=1-x", 400, "height-index"),
        (&format!("events?account={}", vec![address.to_string(); 513].join(",")), 400, "the limit is 512"),
        ("nothing", 404, "no such route"),
        ("transactions", 405, "GET"),
    ] {
        assert_error(get_json(&node, &format!("/v1/{path}")).await, http_status, expected);
    }
    let request = build_request(&node, Method::GET, "/v1/events").header("last-event-id", "x");
    assert_error(send_request(request).await, 400, "Last-Event-ID");
}

#[tokio::test]
async fn openapi_schema_has_no_dangling_reference() {
    let (node, _) = start_node();
    let (_, schema) = get_json(&node, "/openapi.json").await;
    let text = schema.to_string();
    let pointers: Vec<_> = text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap()).collect();
    assert!(pointers.contains(&"/components/schemas/TransactionStatus"));
    for pointer in pointers {
        assert!(schema.pointer(pointer).is_some(), "{pointer}");
    }
}

#[tokio::test]
async fn a_syncing_node_does_not_present_its_old_state_as_current() {
    let (node, client) = start_node();
    node.finalize_mempool();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::Syncing));
    let mut http_statuses = Vec::new();
    for suffix in ["", "/history", "/history?to_height=2", "/history?to_height=1", "?allow_stale=true"] {
        http_statuses.push(get_json(&node, &format!("/v1/accounts/{}{suffix}", derive_address(0))).await.0);
    }
    let unfunded = node.sign_transfer(9, 0, create_transfer(1, 5));
    let error = client.submit_transactions(&[unfunded]).await.unwrap().remove(0).error.unwrap();
    assert_eq!((http_statuses, error.code), (vec![503, 503, 503, 200, 200], ErrorCode::Syncing));
}

#[tokio::test]
async fn consensus_names_missing_signers_and_a_duplicated_key() {
    let (node, _) = start_node();
    node.update_consensus(|status| {
        status.signing.missing_signers = vec![(derive_address(5), 0.25)];
        (status.signing.largest_key_share, status.signing.is_key_duplicated) = (0.3, true);
    });
    let signing = &get_json(&node, "/v1/consensus").await.1["signing"];
    assert_eq!(signing["missing_signers"], json!([{ "address": derive_address(5), "weight_share": 0.25 }]));
    assert_eq!(json!([signing["largest_key_share"], signing["is_key_duplicated"]]), json!([0.3, true]));
}

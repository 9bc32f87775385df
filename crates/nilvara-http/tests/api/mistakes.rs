//! A mistyped id or a foreign cursor is an error.

use nilvara_api::{ErrorCode, Reason, Status, WaitQuery};
use nilvara_client::NodeClient;
use nilvara_config::ApiConfig;
use nilvara_http::test_node::*;
use nilvara_types::{PendingReason, TransactionId};

use crate::{assert_error, build_request, get_json, send_request, start_node};

fn edit_id(id: &TransactionId, edit_digits: impl FnOnce(&mut [u8])) -> TransactionId {
    let mut digits = id.to_string().into_bytes();
    edit_digits(&mut digits);
    String::from_utf8(digits).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_wrong_digit_anywhere_in_a_final_or_pending_id_is_an_error() {
    let (node, client) = start_node();
    let final_id = *node.finalize_transactions(&create_unsigned_transfers(300)).payload[2].id();
    let pending = node.sign_transfer(1, 0, create_transfer(2, 5));
    let pending_id = client.submit_transactions(&[pending]).await.unwrap()[0].id;
    let mut mistyped_ids = vec![
        (final_id, edit_id(&final_id, |digits| digits.swap(32, 33))),
        (final_id, edit_id(&final_id, |digits| digits[50..].rotate_left(1))),
        (final_id, edit_id(&final_id, |digits| digits[100..].fill(b'0'))),
    ];
    for (id, index) in [final_id, pending_id].into_iter().flat_map(|id| (0..112).map(move |index| (id, index))) {
        mistyped_ids.push((id, edit_id(&id, |digits| digits[index] = if digits[index] == b'1' { b'0' } else { b'1' })));
    }
    for (id, mistyped_id) in &mistyped_ids {
        assert_error(get_json(&node, &format!("/v1/transactions/{mistyped_id}?wait=60s")).await, 400, &id.to_string());
    }
    assert_error(get_json(&node, &format!("/v1/transactions/{}/proof", mistyped_ids[0].1)).await, 400, "mistyped");
    let results = client.look_up_ids(&[final_id, mistyped_ids[0].1], false, WaitQuery::default()).await.unwrap();
    let results: Vec<_> =
        results.into_iter().map(|result| (result.status, result.error.map(|error| error.code))).collect();
    assert_eq!(results, [(Status::Final, None), (Status::Unknown, Some(ErrorCode::MistypedId))]);
}

#[tokio::test]
async fn no_wrong_sequence_number_reads_as_a_conflict() {
    let (node, client) = start_node();
    let transactions = create_unsigned_transfers(5_000);
    let look_up = async |id: TransactionId, are_computed| {
        let status = client.look_up_ids(&[id], are_computed, WaitQuery::default()).await.unwrap().remove(0);
        (status.status, status.conflicting_id, status.error.map(|error| error.code))
    };
    let mistyped = (Status::Unknown, None, Some(ErrorCode::MistypedId));
    node.finalize_transactions(&transactions[..0x400]);
    let pending_id =
        client.submit_transactions(&[node.sign_transfer(0, 0x400, create_transfer(2, 5))]).await.unwrap()[0].id;
    let final_id = edit_id(transactions[0x123].id(), |digits| digits[100..].fill(b'0'));
    for (id, sequence) in [(final_id, 0x145), (final_id, 0x3ff), (final_id, u64::MAX), (pending_id, 0x123)] {
        assert_eq!(look_up(TransactionId { sequence, ..id }, false).await, mistyped);
    }

    // The lane is now too long for a complete search.
    node.finalize_transactions(&transactions[0x400..]);
    assert_eq!(look_up(TransactionId { sequence: 0x1124, ..final_id }, false).await, mistyped);
    let winner = Some(*transactions[0x400].id());
    assert_eq!(look_up(TransactionId { sequence: 0x400, ..final_id }, false).await, (Status::Unknown, winner, None));
    assert_eq!(look_up(pending_id, true).await, (Status::Rejected, winner, None));
}

#[tokio::test]
async fn a_real_conflict_names_the_transaction_that_won() {
    let (node, client) = start_node();
    let transactions: Vec<_> = (1..100).map(|amount| node.sign_transfer(0, 0, create_transfer(1, amount))).collect();
    node.finalize_transactions(&transactions[..1]);
    client.submit_transactions(&transactions).await.unwrap();
    let ids: Vec<_> = transactions.iter().map(|transaction| *transaction.id()).collect();
    let statuses = client.look_up_ids(&ids, false, WaitQuery::default()).await.unwrap();
    assert_eq!((statuses[0].reason, statuses[0].conflicting_id), (None, None));
    for status in &statuses[1..] {
        assert_eq!((status.reason, status.conflicting_id), (Some(Reason::Conflict), Some(ids[0])));
    }
}

#[tokio::test]
async fn an_unseen_id_is_not_rejected() {
    let ((node, client), other_node) = (start_node(), TestNode::start_with("predecessor", ApiConfig::default()));
    let foreign = [other_node.sign_transfer(0, 0, create_transfer(1, 1))];
    other_node.finalize_transactions(&foreign);
    let [winner, held, unsent] = [2, 3, 4].map(|amount| [node.sign_transfer(0, 0, create_transfer(1, amount))]);
    client.submit_transactions(&held).await.unwrap();
    node.finalize_transactions(&winner);
    let get_state = async |id: &TransactionId| {
        let status = client.get_transaction(id, WaitQuery::default()).await.unwrap();
        assert_eq!(status.conflicting_id, Some(*winner[0].id()));
        assert_eq!(status.risk.is_some(), status.status.is_outcome());
        status.describe_state()
    };
    assert_eq!(get_state(held[0].id()).await, "rejected (conflict)");
    for id in [*foreign[0].id(), edit_id(held[0].id(), |digits| digits[60..].fill(b'0')), *unsent[0].id()] {
        assert_eq!(get_state(&id).await, "unknown (not_seen)");
    }

    let result = client.submit_transactions(&foreign).await.unwrap().remove(0);
    assert_eq!((result.status, result.error.unwrap().code), (Status::Unknown, ErrorCode::InvalidSignature));
    assert_eq!(get_state(foreign[0].id()).await, "unknown (not_seen)");
    let body = serde_json::json!({ "ids": [foreign[0].id()], "are_computed": true });
    let request = crate::build_request(&node, reqwest::Method::POST, "/v1/transactions/lookup").json(&body);
    let request = request.header("nilvara-network-id", other_node.genesis().compute_network_id().to_string());
    assert_eq!(crate::send_request(request).await.1["results"][0]["status"], "unknown");
    let unpinned_client = NodeClient::new(&node.url()).unwrap();
    let statuses = unpinned_client.get_transactions(&[*foreign[0].id()], WaitQuery::default()).await.unwrap();
    assert_eq!(statuses[0].status, Status::Unknown);

    assert_eq!(client.submit_transactions(&unsent).await.unwrap()[0].reason, Some(Reason::Conflict));
    assert_eq!(get_state(unsent[0].id()).await, "rejected (conflict)");
}

#[tokio::test]
async fn a_cursor_from_another_network_is_refused() {
    let (node, _) = start_node();
    node.finalize_transactions(&create_unsigned_transfers(3));
    let foreign_cursor = TestNode::start_with("other", ApiConfig::default()).create_cursor(1, 2).to_string();
    let account = format!("accounts/{}", derive_address(1));
    for route in ["events?cursor".into(), format!("{account}/history?cursor"), format!("{account}/recent?before")] {
        for (cursor, expected) in [
            (&*foreign_cursor, "is from another network"),
            ("500000-0", "names no network"),
            ("2-0", "names no network"),
            ("1-2", "names no network"),
            (&node.create_cursor(500_000, 0).to_string(), "beyond this node's final height 1"),
            (&node.create_cursor(1, 4).to_string(), "beyond the 3 transactions"),
        ] {
            assert_error(get_json(&node, &format!("/v1/{route}={cursor}")).await, 400, expected);
        }
    }
    assert_error(get_json(&node, "/v1/final-blocks?from_height=500000").await, 400, "beyond");
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    assert_error(
        get_json(&node, &format!("/v1/events?cursor={}", node.create_cursor(500_000, 0))).await,
        503,
        "or the node is behind",
    );
}

#[tokio::test]
async fn a_wait_that_overflows_a_duration_is_refused() {
    let (node, _) = start_node();
    let path = format!("/v1/transactions/{}", "0".repeat(112));
    for wait in ["18446744073709551615s1000000000ns", "5124095576030431h15s1000ms", "51240955+76030431h15s1000ms"] {
        assert_error(get_json(&node, &format!("{path}?wait={wait}")).await, 400, "digits per integer");
    }
    for wait in ["1ms+999us+999ns", "0.001s"] {
        assert_eq!(get_json(&node, &format!("{path}?wait={wait}")).await.0, 200);
    }
}

#[tokio::test]
async fn a_syncing_node_opens_no_stream_without_a_cursor() {
    let (node, _) = start_node();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::Syncing));
    for (path, expected_status) in [("/v1/events", 503), ("/v1/final-blocks", 503), ("/v1/events?cursor=1-0", 200)] {
        let response = crate::build_request(&node, reqwest::Method::GET, path).send().await.unwrap();
        assert_eq!(response.status().as_u16(), expected_status, "{path}");
        assert_eq!(response.headers()["nilvara-network-id"], node.genesis().compute_network_id().to_string());
    }
}

#[tokio::test]
async fn a_route_without_query_parameters_refuses_any() {
    let (node, client) = start_node();
    let transaction = node.sign_transfer(0, 0, create_transfer(1, 1));
    let body = serde_json::json!({ "transaction": nilvara_api::Encoded(&transaction) });
    let request = build_request(&node, reqwest::Method::POST, "/v1/transactions?dry_run=true").json(&body);
    assert_error(send_request(request).await, 400, "dry_run");
    assert_eq!(client.get_transaction(transaction.id(), WaitQuery::default()).await.unwrap().status, Status::Unknown);
    assert_error(get_json(&node, "/v1/blocks/1?wait=1s").await, 400, "wait");
    assert_eq!(get_json(&node, "/v1/prices?").await.0, 200);
}

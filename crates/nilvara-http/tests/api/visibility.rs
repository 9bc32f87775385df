//! No route presents a withdrawn or unreported block as final.

use futures::{StreamExt, TryStreamExt};
use nilvara_api::{Cursor, ErrorCode, EventsQuery, HistoryRelation, Reason, Status, TransactionStatus, WaitQuery};
use nilvara_client::{NodeClient, StreamMessage};
use nilvara_http::test_node::*;
use nilvara_types::{PendingReason, Transaction, TransactionBody};
use serde_json::json;

use crate::{get_json, start_node};

/// Finalizes a payment at height 1, calls `between_blocks`, and finalizes the rest of the epoch. Returns that payment;
/// a payment, an expiry and the loser of a conflict at height 2; and an unsent transaction without funds for its fee.
fn finalize_outcomes(node: &TestNode, between_blocks: impl FnOnce()) -> Vec<Transaction> {
    let sign_transfer = |sender, sequence, amount| node.sign_transfer(sender, sequence, create_transfer(1, amount));
    let expired_body = TransactionBody { expiry_height: 1, ..sign_transfer(0, 2, 5).as_plain().unwrap().body.clone() };
    let expired = expired_body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
    let transactions =
        vec![sign_transfer(0, 0, 5), sign_transfer(0, 1, 5), expired, sign_transfer(0, 1, 6), sign_transfer(9, 0, 5)];
    node.finalize_transactions(&transactions[..1]);
    between_blocks();
    node.finalize_transactions(&transactions[1..3]);
    (2..EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
    transactions
}

/// Returns the state of each transaction, on which a resend and a look-up must agree, and the last one's refusal.
async fn read_states(client: &NodeClient, transactions: &[Transaction]) -> (Vec<String>, ErrorCode) {
    let ids: Vec<_> = transactions.iter().map(|transaction| *transaction.id()).collect();
    let statuses = client.get_transactions(&ids, WaitQuery::default()).await.unwrap();
    let mut results = client.submit_transactions(transactions).await.unwrap();
    let refusal = results.last().unwrap().error.clone().unwrap();
    results.iter_mut().for_each(|result| result.error = None);
    assert_eq!(results, statuses);
    for status in statuses.iter().filter(|status| !status.status.is_outcome()) {
        assert_eq!((status.position, &status.risk, status.conflicting_id), (None, &None, None));
    }
    (statuses.iter().map(TransactionStatus::describe_state).collect(), refusal.code)
}

/// Checks that every route serves height 1, and answers `expected_code` where it would depend on a later block.
async fn check_routes(node: &TestNode, transactions: &[Transaction], expected_code: Option<&str>) {
    let account = format!("accounts/{}", derive_address(0));
    for (height, expected_code) in [(1, None), (2, expected_code)] {
        let id = transactions[height - 1].id();
        let mut paths = vec![
            format!("{account}/balances?height={height}"),
            format!("{account}/history?to_height={height}"),
            format!("{account}/recent?before={}", node.create_cursor(height as u64, 1)),
            format!("blocks/{height}/transactions"),
            format!("transactions/{id}/proof"),
            format!("transactions/{id}/content"),
            format!("heights?before_timestamp_ms={height}000"),
            format!("checkpoint?epoch={}", height - 1),
        ];
        if height == 2 {
            paths.extend(["", "/history", "/recent"].map(|suffix| format!("{account}{suffix}")));
            paths.push("epochs/0/proof".into());
            paths.extend(expected_code.map(|_| "blocks/2/raw".into()));
        }
        for path in paths {
            let (http_status, body) = get_json(node, &format!("/v1/{path}")).await;
            let expected_status = expected_code.map_or(200, |_| 503);
            assert_eq!((http_status, body["error"]["code"].as_str()), (expected_status, expected_code), "{path}");
        }
    }
}

const OUTCOMES: [&str; 5] = ["final", "final", "rejected (expired)", "rejected (conflict)", "unknown (not_seen)"];

#[tokio::test]
async fn halt_withdraws_every_answer_from_the_conflict_height_on() {
    let (node, client) = start_node();
    let transactions = finalize_outcomes(&node, || ());
    assert_eq!(read_states(&client, &transactions).await.0, OUTCOMES);
    check_routes(&node, &transactions, None).await;

    node.halt_finality(2);
    let (states, refusal) = read_states(&client, &transactions).await;
    assert_eq!(states, ["final", "pending (halted)", "pending (halted)", "pending (halted)", "unknown (halted)"]);
    assert_eq!((refusal, refusal.is_retryable()), (ErrorCode::Halted, true));
    check_routes(&node, &transactions, Some("halted")).await;
    let (block, status) = (client.get_block(2).await.unwrap(), client.get_status().await.unwrap());
    assert_eq!((block.status, block.reason, block.risk), (Status::Pending, Some(Reason::Halted), None));
    assert_eq!((status.withheld_reason, status.conflict_height), (Some(Reason::Halted), Some(2)));
    assert_eq!(client.get_stored_account(&derive_address(0)).await.unwrap_err().get_code(), Some(ErrorCode::Halted));

    let query = EventsQuery { cursor: Some(Cursor::from_height(1)), ..EventsQuery::default() };
    let messages = client.stream_events(&query).await.unwrap().map_ok(|message| message.get_cursor());
    let mut expected = [(1, 0), (1, 1), (2, 0)].map(|(height, index)| Ok(node.create_cursor(height, index))).to_vec();
    expected.push(Err(Some(ErrorCode::Halted)));
    assert_eq!(messages.map_err(|error| error.get_code()).collect::<Vec<_>>().await, expected);
    let heights = client.stream_final_blocks(Some(1)).await.unwrap().map_ok(|block| block.height);
    let heights: Vec<_> = heights.map_err(|error| error.get_code()).collect().await;
    assert_eq!(heights, [Ok(1), Err(Some(ErrorCode::Halted))]);
}

#[tokio::test]
async fn a_conflict_that_is_not_stored_withdraws_answers_without_reporting_a_halt() {
    let (node, client) = start_node();
    let transactions = finalize_outcomes(&node, || ());
    node.update_consensus(|status| {
        (status.conflict_height, status.withheld_reason) = (Some(2), Some(PendingReason::Syncing))
    });
    let (states, refusal) = read_states(&client, &transactions).await;
    assert_eq!(states, ["final", "pending (syncing)", "pending (syncing)", "pending (syncing)", "unknown (syncing)"]);
    let (block, status) = (client.get_block(2).await.unwrap(), client.get_status().await.unwrap());
    assert_eq!((refusal, block.reason), (ErrorCode::Syncing, Some(Reason::Syncing)));
    assert_eq!((status.withheld_reason, status.conflict_height), (Some(Reason::Syncing), None));
}

#[tokio::test]
async fn a_proof_of_an_own_withdrawn_block_conflicts_only_after_a_halt() {
    let (node, client) = start_node();
    finalize_outcomes(&node, || ());
    let proof = client.get_finality_proof(2).await.unwrap().proof.0;
    node.update_consensus(|status| {
        (status.conflict_height, status.withheld_reason) = (Some(2), Some(PendingReason::Syncing))
    });
    assert_eq!(client.submit_finality_proof(proof.clone()).await.unwrap(), HistoryRelation::Behind);
    node.update_consensus(|status| status.withheld_reason = None);
    node.halt_finality(2);
    assert_eq!(client.submit_finality_proof(proof).await.unwrap(), HistoryRelation::Conflict);
}

#[tokio::test]
async fn synced_blocks_are_invisible_until_the_node_reports_them() {
    let (node, client) = start_node();
    let transactions = finalize_outcomes(&node, || node.suspend_reports());
    // The consensus status can lag, so the answers must not rely on its `syncing`.
    for withheld_reason in [None, Some(PendingReason::Syncing)] {
        node.update_consensus(|status| status.withheld_reason = withheld_reason);
        let (states, refusal) = read_states(&client, &transactions).await;
        assert_eq!(states[..4], ["final", "pending (syncing)", "pending (syncing)", "unknown (syncing)"]);
        let account_error = client.get_stored_account(&derive_address(0)).await.unwrap_err();
        assert_eq!((refusal, account_error.get_code()), (ErrorCode::Syncing, Some(ErrorCode::Syncing)));
    }
    check_routes(&node, &transactions, Some("syncing")).await;
    assert_eq!(client.get_block(2).await.unwrap().status, Status::Pending);
    assert_eq!(client.get_checkpoint(None).await.unwrap_err().get_code(), Some(ErrorCode::Syncing));
    assert_eq!(client.get_balances(&derive_address(0), 1).await.unwrap().balances["USD"], OPENING_BALANCE - 5);
    let query = EventsQuery { cursor: Some(Cursor::from_height(1)), ..EventsQuery::default() };
    let mut messages = client.stream_events(&query).await.unwrap().skip(2);
    assert_eq!(messages.next().await.unwrap(), Ok(StreamMessage::Progress(node.create_cursor(2, 0))));

    node.resume_reports();
    node.update_consensus(|status| status.withheld_reason = None);
    assert_eq!(messages.next().await.unwrap().unwrap().get_cursor(), node.create_cursor(2, 1));
    assert_eq!(read_states(&client, &transactions).await.0, OUTCOMES);
    check_routes(&node, &transactions, None).await;
}

#[tokio::test]
async fn balances_and_history_give_their_height_their_age_and_the_withheld_reason() {
    let (node, _) = start_node();
    finalize_outcomes(&node, || ());
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    // A test block's timestamp is its height in seconds.
    let compute_age = || (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - EPOCH_LENGTH) as f64;
    for suffix in ["", "/balances?height=1", "/history", "/recent"] {
        let earliest_age = compute_age();
        let (_, body) = get_json(&node, &format!("/v1/accounts/{}{suffix}", derive_address(0))).await;
        assert_eq!(json!([body["final_height"], body["withheld_reason"]]), json!([4, "insufficient_signers"]));
        assert!((earliest_age..compute_age() + 1.0).contains(&body["age_seconds"].as_f64().unwrap()), "{body}");
    }
}

#[tokio::test]
async fn an_accepted_transaction_stays_pending_until_the_block_that_displaces_it_is_reported() {
    for installs_snapshot in [false, true] {
        let ((source, _), (node, client)) = (start_node(), start_node());
        let [winner, loser] = [1, 2].map(|amount| [node.sign_transfer(0, 0, create_transfer(1, amount))]);
        let id = client.submit_transactions(&loser).await.unwrap()[0].id;
        let get_state = async || client.get_transaction(&id, WaitQuery::default()).await.unwrap().describe_state();
        node.suspend_reports();
        node.update_consensus(|status| status.withheld_reason = Some(PendingReason::Syncing));
        let blocks: Vec<_> = (0..EPOCH_LENGTH).map(|_| source.finalize_transactions(&winner)).collect();
        if installs_snapshot {
            node.install_snapshot(&source)
        } else {
            node.finalize_block(&blocks[0])
        }
        assert_eq!(get_state().await, "pending (syncing)");
        node.resume_reports();
        assert_eq!(get_state().await, if installs_snapshot { "unknown (syncing)" } else { "rejected (conflict)" });
        node.update_consensus(|status| status.withheld_reason = None);
        let expected = if installs_snapshot { "unknown (history_unavailable)" } else { "rejected (conflict)" };
        assert_eq!(get_state().await, expected);
    }
}

#[tokio::test]
async fn a_recent_page_has_no_event_above_its_final_height() {
    let (node, client) = start_node();
    let node = std::sync::Arc::new(node);
    let (weak_node, mut sequences) = (std::sync::Arc::downgrade(&node), 0..20);
    node.set_status_hook(move || {
        if let Some((node, sequence)) = weak_node.upgrade().zip(sequences.next()) {
            node.finalize_transactions(&[node.sign_transfer(0, sequence, create_transfer(1, 5))]);
        }
    });
    let page = client.get_recent_events(&derive_address(1), &Default::default()).await.unwrap();
    assert!(page.events[0].position.height <= page.freshness.final_height);
}

#[tokio::test]
async fn an_unconfirmed_history_answers_unknown_for_a_status_and_refuses_the_other_routes() {
    let (node, client) = start_node();
    let id = *finalize_outcomes(&node, || ())[0].id();
    node.set_history_unconfirmed();
    let statuses = client.get_transactions(&[id], WaitQuery::default()).await.unwrap();
    assert_eq!(statuses[0].describe_state(), "unknown (syncing)");
    assert_eq!(get_json(&node, &format!("/v1/transactions/{id}")).await, (200, json!(statuses[0])));
    for path in [format!("transactions/{id}/content"), format!("accounts/{}/payments/{:032}", derive_address(0), 0)] {
        assert_eq!(get_json(&node, &format!("/v1/{path}")).await.1["error"]["code"], "syncing", "{path}");
    }
}

#[tokio::test]
async fn an_answer_from_before_a_catch_up_keeps_a_withheld_reason() {
    let (node, client) = start_node();
    let node = std::sync::Arc::new(node);
    node.finalize_mempool();
    for read_count in 0..12 {
        node.set_status_hook(|| {});
        node.update_consensus(|status| {
            status.withheld_reason = Some(nilvara_types::PendingReason::InsufficientSigners)
        });
        let old_height = node.finalize_mempool().block.height();
        let (weak_node, mut read_indexes) = (std::sync::Arc::downgrade(&node), 0..);
        node.set_status_hook(move || {
            if let Some(node) = weak_node.upgrade().filter(|_| read_indexes.next() == Some(read_count)) {
                node.finalize_mempool();
                node.update_consensus(|status| status.withheld_reason = None);
            }
        });
        let account = client.get_account(&derive_address(0)).await.unwrap();
        assert!(account.height > old_height || account.freshness.withheld_reason.is_some(), "{read_count}");
    }
}

//! A successor reuses the addresses and sequence numbers of the network that it has replaced, but has none of its history.

use nilvara_client::{CancellationError, Deduplication, Error, SettlementFailure, types::Transaction};
use nilvara_http::test_node::*;

use crate::{WAIT, create_client, open_wallet};

/// Returns a transaction that is final on the predecessor, and the successor.
fn replace_network() -> (Transaction, TestNode) {
    let node = TestNode::start();
    let transaction = node.sign_transfer(0, 0, create_transfer(1, 5));
    let last_hash = node.finalize_transactions(std::slice::from_ref(&transaction)).block.hash();
    (transaction, TestNode::start_with(&node.genesis().format_successor_name(&last_hash), Default::default()))
}

#[tokio::test]
async fn search_without_a_final_match_is_an_error() {
    let ((_, successor), address, transfer) = (replace_network(), derive_address(0), create_transfer(1, 5));
    let (client, reference) = (create_client(&[&successor]), &transfer.reference);
    let error = client.find_transfers(&address, reference, 1).await.unwrap_err();
    assert!(error.to_string().contains("replaced"), "{error}");
    let matches = client.clone().ignore_predecessor().find_transfers(&address, reference, 1).await.unwrap();
    assert!(matches.events.is_empty());
    successor.finalize_transactions(&[successor.sign_transfer(0, 0, transfer.clone())]);
    assert_eq!(client.find_transfers(&address, reference, 1).await.unwrap().events.len(), 1);
}

#[tokio::test]
async fn cancellation_needs_evidence_that_its_target_is_of_this_network() {
    let ((settled, successor), key) = (replace_network(), derive_account_key(0));
    let client = create_client(&[&successor]);
    let pending = successor.sign_transfer(0, 0, create_transfer(1, 6));
    for _ in ["free slot", "consumed slot"] {
        let result = successor.finalize_until(client.cancel_transaction(&key, settled.id(), WAIT)).await;
        assert!(matches!(result, Err(Error::Cancellation(CancellationError::ReplacedNetwork(_)))), "{result:?}");
        client.submit_transactions(std::slice::from_ref(&pending), WAIT.timeout).await.unwrap();
        client.prepare_cancellation(key.address(), pending.id()).await.unwrap();
        successor.finalize_mempool();
    }
    let (unsent, client) = (successor.sign_transfer(0, 1, create_transfer(1, 7)), client.ignore_predecessor());
    assert!(successor.finalize_until(client.cancel_transaction(&key, unsent.id(), WAIT)).await.unwrap().is_cancelled);
}

#[tokio::test]
async fn stored_transaction_of_the_predecessor_is_neither_rejected_nor_signed_again() {
    let (settled, successor) = replace_network();
    successor.finalize_transactions(&[successor.sign_transfer(0, 0, create_transfer(2, 1))]);
    let wallet = open_wallet(&create_client(&[&successor])).await;
    let error = wallet.settle_transactions(std::slice::from_ref(&settled), WAIT, |_| {}).await.unwrap_err();
    assert_eq!(error.cause, SettlementFailure::ReplacedNetwork);
    let result = wallet.begin_payment(create_transfer(1, 5), Deduplication::Stored(Some(settled)));
    assert!(matches!(result, Err(Error::ReplacedNetwork)));
}

#[tokio::test]
async fn predecessor_does_not_report_a_payment_of_its_successor_as_cancelled() {
    let (predecessor, (settled, successor)) = (TestNode::start(), replace_network());
    predecessor.finalize_transactions(&[settled]);
    let block = successor.finalize_transactions(&[successor.sign_transfer(0, 0, create_transfer(1, 6))]);
    let client = create_client(&[&predecessor]);
    client.cancel_transaction(&derive_account_key(0), block.payload[0].id(), WAIT).await.unwrap_err();
}

#[tokio::test]
async fn old_cancellation_on_a_retired_node_does_not_deny_a_payment_of_the_successor() {
    let (predecessor, (_, successor)) = (TestNode::start(), replace_network());
    let (client, key) = (create_client(&[&predecessor]), derive_account_key(0));
    let cancelled = predecessor.sign_transfer(0, 0, create_transfer(1, 7));
    predecessor.finalize_until(client.cancel_transaction(&key, cancelled.id(), WAIT)).await.unwrap();
    predecessor
        .update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::InsufficientSigners));
    let block = successor.finalize_transactions(&[successor.sign_transfer(0, 0, create_transfer(1, 6))]);
    client.cancel_transaction(&key, block.payload[0].id(), WAIT).await.unwrap_err();
    client.prepare_cancellation(key.address(), block.payload[0].id()).await.map(drop).unwrap_err();
}

#[tokio::test]
async fn follower_fails_at_the_first_block_that_only_the_successor_has_executed() {
    let (old_node, lost_node) = (TestNode::start(), TestNode::start());
    let block = old_node.finalize_transactions(&[old_node.sign_transfer(0, 0, create_transfer(1, 5))]);
    old_node.set_adopted_heights(1..3);
    let client = create_client(&[&old_node, &lost_node]);
    let mut follower = client.follow_events(&[derive_address(1)], old_node.create_cursor(1, 0));
    drop(lost_node);
    assert_eq!(follower.receive_payment().await.unwrap().id, *block.payload[0].id());
    for _ in ["open stream", "new stream"] {
        let error = tokio::time::timeout(WAIT.timeout, follower.receive_payment()).await.unwrap().unwrap_err();
        assert_eq!(error.get_code(), Some(nilvara_api::ErrorCode::NetworkReplaced));
        assert_eq!(follower.cursor(), old_node.create_cursor(2, 0));
    }
}

#[tokio::test]
async fn follower_leaves_a_retired_node_if_another_node_has_finalized_the_block() {
    let (retired_node, live_node) = (TestNode::start(), TestNode::start());
    let block = live_node.finalize_transactions(&[live_node.sign_transfer(0, 0, create_transfer(1, 5))]);
    retired_node.set_adopted_heights(1..3);
    let client = create_client(&[&retired_node, &live_node]);
    let mut follower = client.follow_events(&[derive_address(1)], live_node.create_cursor(1, 0));
    assert_eq!(follower.receive_payment().await.unwrap().id, *block.payload[0].id());
}

/// Until the live node is reachable, the follower gets the same responses as after a real replacement.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn follower_of_a_resumed_network_outlasts_a_partition_that_leaves_only_a_retired_node() {
    let (retired_node, live_node) = (TestNode::start(), TestNode::start());
    live_node.finalize_transactions(&[live_node.sign_transfer(0, 0, create_transfer(1, 5))]);
    retired_node.set_adopted_heights(1..3);
    let client = create_client(&[&retired_node, &live_node]);
    let mut follower = client.follow_events(&[derive_address(1)], live_node.create_cursor(1, 0));
    drop(live_node);
    if let Ok(result) = tokio::time::timeout(WAIT.timeout, follower.receive_payment()).await {
        assert_ne!(result.unwrap_err().get_code(), Some(nilvara_api::ErrorCode::NetworkReplaced), "known issue");
    }
}

#[tokio::test]
async fn follower_fails_if_only_a_pruned_node_has_finalized_the_block() {
    let [retired_node, pruned_node, archive] = [(); 3].map(|()| TestNode::start());
    for _ in 0..EPOCH_LENGTH {
        archive.finalize_mempool();
    }
    pruned_node.install_snapshot(&archive);
    retired_node.set_adopted_heights(1..3);
    let client = create_client(&[&retired_node, &pruned_node]).with_failover_timeout(std::time::Duration::from_secs(1));
    let mut follower = client.follow_events(&[derive_address(1)], archive.create_cursor(1, 0));
    let error = tokio::time::timeout(WAIT.timeout, follower.receive_payment()).await.unwrap().unwrap_err();
    assert_eq!(error.get_code(), Some(nilvara_api::ErrorCode::HistoryUnavailable));
}

#[tokio::test]
async fn syncing_node_opens_a_stream_at_an_adopted_height() {
    let node = TestNode::start();
    node.set_adopted_heights(1..3);
    node.update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::Syncing));
    let query = nilvara_api::EventsQuery { account: vec![derive_address(1)], cursor: Some(node.create_cursor(1, 0)) };
    nilvara_client::NodeClient::new(&node.url()).unwrap().stream_events(&query).await.map(drop).unwrap();
}

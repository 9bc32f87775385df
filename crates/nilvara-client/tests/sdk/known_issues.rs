//! Open bugs. Each test asserts the right behaviour, and is expected to fail at that assertion.

use nilvara_client::api::Status;
use nilvara_http::test_node::*;

use crate::{
    TestWallet, WAIT, create_client, get_balance_change,
    idempotency::{NO_WAIT, finalize_row, get_unresolved},
    open_wallet,
};

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn unrelated_row_with_the_same_lock_does_not_reject_a_batch() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let batch = wallet.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    finalize_row(&node, create_transfer(2, 7));
    let outcomes = node.finalize_until(wallet.settle_transactions(&batch, WAIT, |_| {})).await.unwrap();
    assert_eq!(outcomes[0].status, Status::Final, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn retry_recognizes_a_process_that_is_still_opening_its_wallet() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let retrying = open_wallet(&client).await;
    node.finalize_until(retrying.retry_transfer(create_transfer(1, 5), WAIT)).await.unwrap();
    let delayed = TestWallet::open(&client, 0, retrying.state_directory).await;
    let _ = node.finalize_until(delayed.send_transfer(create_transfer(1, 5), WAIT)).await;
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn cancelling_a_loser_that_the_node_has_never_seen_reports_its_conflict() {
    let node = TestNode::start();
    let [winner, loser] = [1, 2].map(|amount| node.sign_transfer(0, 0, create_transfer(1, amount)));
    node.finalize_transactions(&[winner]);
    let result = create_client(&[&node]).cancel_transaction(&derive_account_key(0), loser.id(), WAIT).await;
    assert!(result.is_ok_and(|cancellation| cancellation.is_cancelled), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn cancelling_an_unsent_id_succeeds_after_a_gap_filler_has_taken_its_slot() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let client = create_client(&[&node]);
    let [earlier, later] = [0, 1].map(|sequence| node.sign_transfer(0, sequence, create_transfer(1, 5)));
    assert!(node.finalize_until(client.cancel_transaction(&key, later.id(), WAIT)).await.unwrap().is_cancelled);
    let result = client.cancel_transaction(&key, earlier.id(), WAIT).await;
    assert!(result.is_ok_and(|cancellation| cancellation.is_cancelled), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn cancelling_an_unsent_transfer_does_not_deny_the_row_that_has_paid_it() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let client = create_client(&[&node]);
    let unsent = open_wallet(&client).await.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    finalize_row(&node, create_transfer(1, 5));
    let result = node.finalize_until(client.cancel_transaction(&key, unsent[0].id(), WAIT)).await;
    assert!(!result.is_ok_and(|cancellation| cancellation.is_cancelled), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn unsent_id_with_a_mistyped_sequence_number_does_not_read_as_cancelled() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let mut id = *node.sign_transfer(0, 1, create_transfer(1, 5)).id();
    id.sequence = 0;
    let result = node.finalize_until(create_client(&[&node]).cancel_transaction(&key, &id, WAIT)).await;
    assert!(!result.is_ok_and(|cancellation| cancellation.is_cancelled), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn abandoned_entry_whose_block_is_pruned_has_an_outcome() {
    let [pruned, archive] = [(); 2].map(|()| TestNode::start());
    let wallet = open_wallet(&create_client(&[&archive])).await;
    let abandoned = get_unresolved(wallet.send_transfer(create_transfer(1, 5), NO_WAIT).await);
    archive.finalize_transactions(&[abandoned]);
    for _ in 1..EPOCH_LENGTH {
        archive.finalize_mempool();
    }
    pruned.install_snapshot(&archive);
    let wallet = TestWallet::open(&create_client(&[&pruned]), 0, wallet.state_directory).await;
    pruned.finalize_until(wallet.send_transfer(create_transfer(1, 5), WAIT)).await.expect("known issue");
}

/// A retired node without adopted heights reports only a stall.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn follower_fails_on_a_replaced_network_whose_node_lacks_the_adopted_heights() {
    let old_node = TestNode::start();
    old_node.finalize_transactions(&[old_node.sign_transfer(0, 0, create_transfer(1, 5))]);
    let mut follower = create_client(&[&old_node]).follow_events(&[derive_address(1)], old_node.create_cursor(1, 0));
    follower.receive_payment().await.unwrap();
    let result = tokio::time::timeout(std::time::Duration::from_secs(1), follower.receive_payment()).await;
    assert_eq!(result.expect("known issue").unwrap_err().get_code(), Some(nilvara_api::ErrorCode::NetworkReplaced));
}

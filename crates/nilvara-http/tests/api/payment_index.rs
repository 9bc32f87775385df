//! The payment index's thread, on the store of a [`TestNode`].

use std::{fs, path::Path, sync::Arc, time::Duration};

use nilvara_http::test_node::*;
use nilvara_index::{IndexOptions, IndexState, IndexView, PaymentIndex};
use nilvara_types::Action;
use tempfile::TempDir;

use crate::payments::{create_payment, pay};

fn start_index(node: &TestNode, directory: &Path) -> PaymentIndex {
    let index = PaymentIndex::start(node.store().clone(), IndexOptions::new(directory, 0, || ())).unwrap();
    index.set_final_height(node.store().get_stored_height());
    index
}

/// Finalizes `block_count` blocks. Their outcomes repeat ids, within a block and across blocks.
fn finalize_outcomes(node: &TestNode, block_count: u64) {
    for _ in 0..block_count {
        let height = node.store().get_stored_height();
        let payments = vec![
            pay(height / 3, u64::MAX - u64::from(height % 3 == 1) * (u64::MAX - 1)),
            create_payment(1 << 20, Action::Close),
        ];
        node.finalize_transactions(&[node.sign_batch(0, height, payments)]);
    }
}

/// Waits until the index has every block, and checks it against the ledger's hash chain.
async fn check_index(node: &TestNode, index: &PaymentIndex) -> Arc<IndexView> {
    let (mut states, account, state) =
        (index.watch_state(), derive_address(0), node.ledger().get_outcome_state(&derive_address(0)));
    let is_complete = |index_state: &IndexState| {
        index_state.get_latest_view().is_some_and(|view| view.covers_heights(1..=state.final_height))
    };
    let view = tokio::time::timeout(Duration::from_secs(50), states.wait_for(is_complete)).await;
    let view = view.unwrap().unwrap().get_latest_view().unwrap();
    assert_eq!(view.read_account_counts(&account).unwrap().outcome_count, state.chain.count);
    view
}

fn find_journal(directory: &Path) -> std::path::PathBuf {
    let database = fs::read_dir(directory.join("payment-index")).unwrap().next().unwrap().unwrap().path();
    database.join("0.jnl")
}

#[tokio::test]
async fn an_index_that_starts_late_fills_its_gap_and_equals_the_hash_chain() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 300);
    check_index(&node, &start_index(&node, directory.path())).await;
}

#[tokio::test]
async fn the_index_catches_up_after_losing_any_suffix_of_its_journal() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 12);
    check_index(&node, &start_index(&node, directory.path())).await;
    assert!(fs::metadata(find_journal(directory.path())).unwrap().len() < 20_000);
    for length in [5_000, 2_500, 1_001, 10] {
        fs::File::options().write(true).open(find_journal(directory.path())).unwrap().set_len(length).unwrap();
        finalize_outcomes(&node, 1);
        check_index(&node, &start_index(&node, directory.path())).await;
    }
}

#[tokio::test]
async fn a_damaged_deleted_or_foreign_index_is_rebuilt() {
    let (node, other_node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 6);
    check_index(&node, &start_index(&node, directory.path())).await;
    fs::write(find_journal(directory.path()).with_file_name("version"), "damaged").unwrap();
    let index = start_index(&node, directory.path());
    check_index(&node, &index).await;

    fs::remove_dir_all(directory.path().join("payment-index")).unwrap();
    while !directory.path().join("payment-index").exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    check_index(&node, &index).await;
    drop(index);

    other_node.finalize_mempool();
    finalize_outcomes(&other_node, 5);
    check_index(&other_node, &start_index(&other_node, directory.path())).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn an_index_that_lacks_space_to_grow_answers_for_the_blocks_that_it_has() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 3);
    check_index(&node, &start_index(&node, directory.path())).await;
    let index =
        PaymentIndex::start(node.store().clone(), IndexOptions::new(directory.path(), u64::MAX, || ())).unwrap();
    index.set_final_height(3);
    let mut states = index.watch_state();
    let first_view = states.wait_for(|state| state.get_latest_view().is_some());
    assert!(tokio::time::timeout(Duration::from_secs(2), first_view).await.is_ok(), "known issue: the index closes");
}

#[tokio::test]
async fn an_index_that_is_ahead_of_the_store_answers_once_the_store_has_its_block() {
    let (node, restored_node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 3);
    check_index(&node, &start_index(&node, directory.path())).await;
    finalize_outcomes(&restored_node, 2);
    let (journal, index) = (find_journal(directory.path()), start_index(&restored_node, directory.path()));
    let mut states = index.watch_state();
    let first_view = states.wait_for(|state| state.get_latest_view().is_some());
    assert!(tokio::time::timeout(Duration::from_secs(1), first_view).await.is_err());
    finalize_outcomes(&restored_node, 1);
    index.set_final_height(3);
    check_index(&restored_node, &index).await;
    assert!(journal.exists());
}

//! A client that has seen a block final, and nodes that lack it.

use nilvara_api::ErrorCode;
use nilvara_client::{LastFinalBlock, NodeClient};
use nilvara_http::test_node::{TestNode, create_transfer};

#[tokio::test]
async fn a_later_process_refuses_a_node_that_is_behind_or_has_a_rival_block() {
    let (original, rolled_back, directory) = (TestNode::start(), TestNode::start(), tempfile::tempdir().unwrap());
    let open_block = || LastFinalBlock::open(Some(directory.path().join("state/block.json"))).unwrap();
    let [original_client, rolled_back_client] =
        [&original, &rolled_back].map(|node| NodeClient::new(&node.url()).unwrap());
    let stale_block = open_block();
    original.finalize_transactions(&[original.sign_transfer(0, 0, create_transfer(1, 5))]);
    original.finalize_mempool();
    open_block().advance(&original_client, 2).await.unwrap();
    stale_block.advance(&original_client, 1).await.unwrap();
    open_block().check_node(&original_client).await.unwrap();

    let get_error_code = async || open_block().check_node(&rolled_back_client).await.unwrap_err().get_code();
    rolled_back.finalize_transactions(&[rolled_back.sign_transfer(0, 0, create_transfer(2, 5))]);
    assert_eq!(get_error_code().await, Some(ErrorCode::Syncing));
    (2..=3).for_each(|_| drop(rolled_back.finalize_mempool()));
    assert_eq!(get_error_code().await, Some(ErrorCode::Halted));
    assert!(open_block().advance(&rolled_back_client, 3).await.is_err());
}

#[tokio::test]
async fn block_is_remembered_if_its_file_is_unwritable_or_another_process_keeps_the_lock() {
    let (node, lagging, directory) = (crate::start_node(), TestNode::start(), tempfile::tempdir().unwrap());
    let [client, lagging_client] = [&node, &lagging].map(|node| NodeClient::new(&node.url()).unwrap());
    let [unwritable_path, locked_path] = ["unwritable.json", "locked.json"].map(|name| directory.path().join(name));
    std::fs::create_dir(unwritable_path.with_added_extension("lock")).unwrap();
    let lock_file = std::fs::File::create(locked_path.with_added_extension("lock")).unwrap();
    lock_file.lock().unwrap();
    for path in [unwritable_path, locked_path.clone()] {
        let block = LastFinalBlock::open(Some(path)).unwrap();
        tokio::time::timeout(std::time::Duration::from_secs(30), block.advance(&client, 1)).await.unwrap().unwrap();
        assert_eq!(block.check_node(&lagging_client).await.unwrap_err().get_code(), Some(ErrorCode::Syncing));
    }
    while !locked_path.exists() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}

//! A search reads all the history that it covers, or fails.

use std::time::Duration;

use nilvara_client::api::ErrorCode;
use nilvara_http::test_node::*;

use crate::create_client;

#[tokio::test]
async fn from_height_above_the_chain_is_an_error() {
    let (node, address) = (TestNode::start(), derive_address(0));
    let client = create_client(&[&node]);
    node.finalize_mempool();
    assert!(client.find_transfers(&address, "a", 2).await.unwrap().events.is_empty());
    let error = client.find_transfers(&address, "a", 3).await.unwrap_err();
    assert_eq!(error.to_string(), "from_height is 3, expected at most 2");
}

#[tokio::test]
async fn missing_history_is_retryable_while_an_archive_node_lags() {
    let ([source, pruned, archive], transfer) = ([(); 3].map(|()| TestNode::start()), create_transfer(1, 5));
    let mut blocks = vec![source.finalize_transactions(&[source.sign_transfer(0, 0, transfer.clone())])];
    blocks.extend((1..EPOCH_LENGTH).map(|_| source.finalize_mempool()));
    pruned.install_snapshot(&source);
    let find_transfers = async |nodes: &[&TestNode], timeout| {
        let client = create_client(nodes).with_failover_timeout(timeout);
        client.find_transfers(&derive_address(0), &transfer.reference, 1).await
    };
    for nodes in [&[&pruned][..], &[&pruned, &archive], &[&archive, &pruned]] {
        let error = find_transfers(nodes, Duration::ZERO).await.unwrap_err();
        assert_eq!((error.get_code(), error.is_retryable()), (Some(ErrorCode::HistoryUnavailable), nodes.len() > 1));
    }
    let finalize_blocks = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        blocks.iter().for_each(|block| archive.finalize_block(block));
    };
    let nodes = [&pruned, &archive];
    let (result, ()) = tokio::join!(find_transfers(&nodes, crate::WAIT.timeout), finalize_blocks);
    assert_eq!(result.unwrap().events.len(), 1);
}

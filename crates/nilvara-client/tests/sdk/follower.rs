use std::time::Duration;

use nilvara_client::api::{Cursor, ErrorCode};
use nilvara_http::test_node::*;

use crate::create_client;

#[tokio::test]
async fn payments_arrive_once_across_a_crashed_and_a_stalled_node() {
    let [crashing, stalled, healthy] = [(); 3].map(|()| TestNode::start());
    let client = create_client(&[&crashing, &stalled, &healthy]).with_failover_timeout(Duration::from_secs(2));
    let mut follower = client.follow_events(&[derive_address(1)], client.get_latest_cursor().await.unwrap());
    let transactions = create_unsigned_transfers(10_000);
    healthy.finalize_block(&crashing.finalize_transactions(&transactions));
    let outgoing = healthy.sign_transfer(1, 0, create_transfer(2, 1));
    let rejected = healthy.sign_transfer(2, 0, create_transfer(1, u64::MAX));
    healthy.finalize_transactions(&[outgoing, rejected, healthy.sign_transfer(2, 1, create_transfer(1, 77))]);

    for (index, transaction) in transactions.iter().enumerate() {
        if index == 10 {
            crashing.stop_server();
        }
        assert_eq!(&follower.receive_payment().await.unwrap().id, transaction.id());
    }
    assert_eq!(follower.receive_payment().await.unwrap().transfers[0].amount, 77);
    assert_eq!((follower.cursor().height, follower.cursor().index), (2, 3));
}

#[tokio::test]
async fn missing_history_fails_only_if_no_node_has_it() {
    let [joined, full] = [(); 2].map(|()| TestNode::start());
    for _ in 0..EPOCH_LENGTH {
        full.finalize_transactions(&create_unsigned_transfers(1));
    }
    joined.install_snapshot(&full);
    let receive_first = async |nodes: &[&TestNode]| {
        create_client(nodes).follow_events(&[derive_address(1)], Cursor::from_height(1)).receive_event().await
    };
    assert_eq!(receive_first(&[&joined]).await.unwrap_err().get_code(), Some(ErrorCode::HistoryUnavailable));
    assert_eq!(receive_first(&[&joined, &full]).await.unwrap().position.height, 1);
}

use futures::{StreamExt, TryStreamExt, future, stream::BoxStream};
use nilvara_api::{Cursor, ErrorCode, Event, EventsQuery, Status};
use nilvara_client::{NodeClient, StreamMessage};
use nilvara_http::test_node::*;
use reqwest::Method;

use crate::{build_request, start_node};

async fn open_events(
    client: &NodeClient,
    account_indexes: &[u64],
    cursor: Option<Cursor>,
) -> BoxStream<'static, Event> {
    let query = EventsQuery { account: account_indexes.iter().copied().map(derive_address).collect(), cursor };
    let select_event = |message: Result<_, _>| match message.unwrap() {
        StreamMessage::Outcome(event) => future::ready(Some(*event)),
        StreamMessage::Progress(_) => future::ready(None),
    };
    client.stream_events(&query).await.unwrap().filter_map(select_event).boxed()
}

#[tokio::test]
async fn disconnection_before_the_first_event_skips_nothing_on_another_node() {
    let ((first_node, first_client), (second_node, second_client)) = (start_node(), start_node());
    let empty_block = first_node.finalize_mempool();
    let opening = first_client.stream_events(&EventsQuery::default()).await.unwrap().next().await.unwrap().unwrap();
    let missed_block = first_node.finalize_transactions(&create_unsigned_transfers(1));

    // The second node is still behind the cursor when the stream resumes.
    let mut events = open_events(&second_client, &[1], Some(opening.get_cursor())).await;
    second_node.finalize_block(&empty_block);
    second_node.finalize_block(&missed_block);
    let event = events.next().await.unwrap();
    assert_eq!(
        (&event.id, &event.transfers[0].reference),
        (missed_block.payload[0].id(), &create_transfer(1, 1).reference)
    );
}

#[tokio::test]
async fn last_event_id_overrides_the_cursor_in_the_url() {
    let (node, _) = start_node();
    node.finalize_transactions(&create_unsigned_transfers(4));
    let request = build_request(&node, Method::GET, "/v1/events?cursor=1-0")
        .header("last-event-id", node.create_cursor(1, 2).to_string());
    let (mut response, mut text) = (request.send().await.unwrap(), String::new());
    while !text.contains("id: 2-0") {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    let ids: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("id: ")?.parse::<Cursor>().ok()).collect();
    let expected_ids = [(1, 2), (1, 3), (1, 4), (2, 0)].map(|(height, index)| node.create_cursor(height, index));
    assert_eq!((ids, text.matches("event: outcome").count()), (expected_ids.to_vec(), 2));
}

#[tokio::test]
async fn filter_matches_senders_and_recipients_once() {
    let (node, client) = start_node();
    let events = open_events(&client, &[1, 2], None).await;
    let transactions = [(0, 0, 3, 1), (0, 1, 1, 1), (1, 0, 2, 1), (3, 0, 0, 1), (2, 0, 0, u64::MAX)].map(
        |(sender, sequence, recipient, amount)| {
            node.sign_transfer(sender, sequence, create_transfer(recipient, amount))
        },
    );
    node.finalize_transactions(&transactions);
    let received: Vec<_> = events.map(|event| (event.position.index, event.status)).take(3).collect().await;
    assert_eq!(received, [(1, Status::Final), (2, Status::Final), (4, Status::Rejected)]);
}

#[tokio::test]
async fn stalled_reader_gets_all_60000_events_and_delays_no_other_reader() {
    let (node, client) = start_node();
    let (stalled, fast) = (open_events(&client, &[1], None).await, open_events(&client, &[], None).await);
    let transactions = create_unsigned_transfers(60_008);
    node.finalize_transactions(&transactions[..60_000]);
    // The fast reader's further blocks evict the large one from the cache while the stalled reader is inside it.
    for chunk in transactions[60_000..].chunks(1) {
        node.finalize_transactions(chunk);
    }
    for mut events in [fast, stalled] {
        for transaction in &transactions {
            assert_eq!(&events.next().await.unwrap().id, transaction.id());
        }
    }
}

#[tokio::test]
async fn stream_fails_instead_of_skipping_the_blocks_that_a_snapshot_replaces() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    let query = EventsQuery { account: vec![derive_address(1)], cursor: None };
    let messages = client.stream_events(&query).await.unwrap();
    for _ in 0..EPOCH_LENGTH {
        source.finalize_transactions(&create_unsigned_transfers(1));
    }
    node.install_snapshot(&source);
    let messages: Vec<_> = messages.map_err(|error| error.get_code()).collect().await;
    assert_eq!(
        messages,
        [Ok(StreamMessage::Progress(node.create_cursor(1, 0))), Err(Some(ErrorCode::HistoryUnavailable))]
    );
}

#[tokio::test]
async fn final_blocks_stream_replays_and_then_follows() {
    let (node, client) = start_node();
    let mut hashes = vec![node.finalize_mempool().block.hash(), node.finalize_mempool().block.hash()];
    let blocks = client.stream_final_blocks(Some(2)).await.unwrap();
    hashes.push(node.finalize_mempool().block.hash());
    let received: Vec<_> = blocks.map_ok(|block| block.hash).take(2).try_collect().await.unwrap();
    assert_eq!(received, hashes[1..]);
}

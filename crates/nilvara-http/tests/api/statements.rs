//! Past balances, heights by time, and the newest events.

use futures::{StreamExt, TryStreamExt};
use nilvara_api::{ErrorCode, HistoryQuery, RecentEventsQuery};
use nilvara_client::NodeClient;
use nilvara_http::test_node::*;
use nilvara_types::{NATIVE_ASSET, OpeningBalance, Signature, Transaction, TransactionBody, Transfer};

use crate::start_node;

#[tokio::test]
async fn past_balances_equal_those_that_the_ledger_had_at_that_height() {
    let (node, client) = start_node();
    let miner = node.genesis().founders[0].key;
    let mut expected_accounts = Vec::new();
    for sequence in 0..20 {
        for address in [miner, derive_address(0), derive_address(1), derive_address(2), derive_address(8)] {
            expected_accounts.push(client.get_account(&address).await.unwrap());
        }
        node.finalize_transactions(&[
            node.sign_transfer(0, sequence, Transfer { recipient: miner, asset: 0.into(), ..create_transfer(0, 7) }),
            node.sign_transfer(1, sequence, create_transfer(sequence % 9, 1 + sequence)),
            node.sign_transfer(2, sequence, create_transfer(8, OPENING_BALANCE / 3)),
        ]);
        // The heights cover several cached spans, and the server samples some of the blocks.
        if sequence % 3 == 0 {
            client.get_status().await.unwrap();
        }
        (0..sequence * 3).for_each(|_| drop(node.finalize_mempool()));
    }
    assert_eq!(expected_accounts[5].balances["NIL"], 7 + node.genesis().vote_reward);
    for expected in expected_accounts {
        assert_eq!(client.get_balances(&expected.address, expected.height).await.unwrap().balances, expected.balances);
    }
}

#[tokio::test]
async fn a_node_that_lacks_old_blocks_gives_no_partial_answer() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    for transaction in create_unsigned_transfers(EPOCH_LENGTH) {
        source.finalize_transactions(&[transaction]);
    }
    node.install_snapshot(&source);
    node.finalize_mempool();
    let address = derive_address(1);
    assert_eq!(client.get_balances(&address, EPOCH_LENGTH).await.unwrap().balances["USD"], OPENING_BALANCE + 4);
    let page = client.get_recent_events(&address, &RecentEventsQuery::default()).await.unwrap();
    assert!(page.has_more);
    let query = RecentEventsQuery { before: Some(page.next_cursor), ..RecentEventsQuery::default() };
    let errors = [
        client.get_balances(&address, EPOCH_LENGTH - 1).await.unwrap_err(),
        client.get_recent_events(&address, &query).await.unwrap_err(),
        client.find_height(2_000).await.unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.get_code()), [Some(ErrorCode::HistoryUnavailable); 3]);
}

#[tokio::test]
async fn a_time_maps_to_the_last_block_before_it() {
    let (node, client) = start_node();
    (0..12).for_each(|_| drop(node.finalize_mempool()));
    for timestamp_ms in (0..14_000_u64).step_by(500) {
        let view = client.find_height(timestamp_ms).await.unwrap();
        let expected_height = 12.min(timestamp_ms.saturating_sub(1) / 1_000);
        assert_eq!((view.height, view.is_closed), (expected_height, timestamp_ms <= 12_000), "{timestamp_ms}");
    }
}

#[tokio::test]
async fn recent_pages_of_any_length_list_each_matching_event_once() {
    let (node, client) = start_node();
    let get_reference = |sequence: u64| format!("a&b +{}", sequence % 4);
    let sign_transfer = |sequence| {
        let transfer = Transfer { reference: get_reference(sequence), ..create_transfer(1 + sequence % 2, 1) };
        node.sign_transfer(0, sequence, transfer)
    };
    for index in 0..6 {
        node.finalize_transactions(&(index * 5..index * 5 + 5).map(sign_transfer).collect::<Vec<_>>());
        (0..index).for_each(|_| drop(node.finalize_mempool()));
    }
    for (limit, reference, step) in [(1, None, 2), (4, None, 2), (99, None, 2), (2, Some(get_reference(1)), 4)] {
        let (mut query, mut sequences) =
            (RecentEventsQuery { reference, limit: Some(limit), ..RecentEventsQuery::default() }, Vec::new());
        loop {
            let page = client.get_recent_events(&derive_address(2), &query).await.unwrap();
            assert!(page.events.len() <= limit);
            sequences.extend(page.events.iter().map(|event| event.sequence));
            query.before = Some(page.next_cursor);
            if !page.has_more {
                break;
            }
        }
        assert_eq!(sequences, (0..30).rev().step_by(step).collect::<Vec<_>>(), "limit {limit}");
    }
}

#[tokio::test]
async fn the_history_below_a_gap_stays_readable() {
    let ((source, source_client), (node, client)) = (start_node(), start_node());
    let blocks =
        create_unsigned_transfers(EPOCH_LENGTH).into_iter().map(|transfer| source.finalize_transactions(&[transfer]));
    Vec::from_iter(blocks)[..2].iter().for_each(|block| node.finalize_block(block));
    node.install_snapshot(&source);
    node.finalize_block(&source.finalize_mempool());
    let (address, miner) = (derive_address(1), node.genesis().founders[0].key);
    for (address, height) in
        [address, miner].into_iter().flat_map(|address| [0, 1, 2, 4].map(|height| (address, height)))
    {
        let expected = source_client.get_balances(&address, height).await.unwrap().balances;
        assert_eq!(client.get_balances(&address, height).await.unwrap().balances, expected);
    }
    let page = client.get_history(&address, HistoryQuery::default()).await.unwrap();
    assert_eq!((page.events.len(), page.next_cursor, page.has_more), (2, node.create_cursor(3, 0), true));
    let query = RecentEventsQuery { before: Some(page.next_cursor), ..RecentEventsQuery::default() };
    let recent_page = client.get_recent_events(&address, &query).await.unwrap();
    assert_eq!((recent_page.events.len(), recent_page.has_more), (2, false));
    assert_eq!(client.get_block_transactions(2, Default::default()).await.unwrap().events.len(), 1);
    assert_eq!(client.find_height(1_000).await.unwrap().height, 0);
    let heights = client.stream_final_blocks(Some(1)).await.unwrap().map_ok(|block| block.height);
    let heights: Vec<_> = heights.map_err(|error| error.get_code()).collect().await;
    assert_eq!(heights, [Ok(1), Ok(2), Err(Some(ErrorCode::HistoryUnavailable))]);
    let errors = [
        client.get_balances(&address, 3).await.unwrap_err(),
        client
            .get_history(&address, HistoryQuery { cursor: Some(page.next_cursor), ..Default::default() })
            .await
            .unwrap_err(),
        client.find_height(4_000).await.unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.get_code()), [Some(ErrorCode::HistoryUnavailable); 3]);
}

#[tokio::test]
async fn past_balances_count_only_the_rewards_that_the_supply_allowed() {
    let vote_reward = TestNode::start().genesis().vote_reward;
    let amount = u64::MAX - 4 * OPENING_BALANCE - 3 * vote_reward;
    let balances = [OpeningBalance { account: derive_address(4), asset: NATIVE_ASSET, amount }];
    let node = TestNode::start_with_balances("test", Default::default(), build_signer_table(0).signers, &balances);
    let (client, miner) = (NodeClient::new(&node.url()).unwrap(), node.genesis().founders[0].key);
    let mut expected_accounts = Vec::new();
    for height in 1..=12 {
        expected_accounts.push(client.get_account(&miner).await.unwrap());
        // This fee makes room for two further rewards.
        let body = TransactionBody {
            fee: 2 * vote_reward,
            ..create_unsigned_transfers(1)[0].as_plain().unwrap().body.clone()
        };
        node.finalize_transactions(Transaction::new(body, Signature([0; 64])).ok().filter(|_| height == 6).as_slice());
    }
    assert_eq!(expected_accounts[11].balances["NIL"], 5 * vote_reward);
    for expected in expected_accounts {
        assert_eq!(client.get_balances(&miner, expected.height).await.unwrap().balances, expected.balances);
    }
}

#[tokio::test]
async fn balances_between_two_gaps_are_available() {
    let ((source, source_client), (node, client)) = (start_node(), start_node());
    (0..EPOCH_LENGTH).for_each(|_| drop(source.finalize_mempool()));
    node.install_snapshot(&source);
    for (sequence, transfer) in (0..).zip(create_unsigned_transfers(EPOCH_LENGTH)) {
        let asset = nilvara_types::IssuedCurrency::new(&format!("C{sequence}"), derive_address(2)).unwrap().into();
        let issue = source.sign_transfer(2, sequence, nilvara_types::Transfer { asset, ..create_transfer(1, 7) });
        let block = source.finalize_transactions(&[transfer, issue]);
        if sequence < 2 {
            node.finalize_block(&block);
        }
    }
    node.install_snapshot(&source);
    for address in [0, 1, 2, 9].map(derive_address).into_iter().chain([node.genesis().founders[0].key]) {
        for height in EPOCH_LENGTH..=EPOCH_LENGTH + 2 {
            let expected = source_client.get_balances(&address, height).await.unwrap().balances;
            assert_eq!(client.get_balances(&address, height).await.unwrap().balances, expected);
        }
        for height in [EPOCH_LENGTH - 1, EPOCH_LENGTH + 3] {
            let error = client.get_balances(&address, height).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable));
        }
    }
}

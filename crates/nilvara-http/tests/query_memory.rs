//! The heap memory of queries. The allocator counts the whole process, so this binary has one test.

use std::num::NonZeroU32;

use nilvara_client::create_http_client;
use nilvara_http::test_node::{TestNode, build_signer_table, create_unsigned_transfers, derive_address};
use nilvara_types::{Genesis, MAX_OPERATIONS, Operation, Signature, Transaction, TransactionBody};
use peak_alloc::PeakAlloc;
use serde_json::Value;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// The limit on operations allows 3,072 of these transactions in a block of version 3, and fewer in later ones.
const BLOCK_LENGTH: usize = 3_000;

#[tokio::test]
async fn queries_of_the_largest_blocks_take_bounded_memory() {
    let edit_genesis = |genesis| Genesis { target_rate: Some(NonZeroU32::MAX), ..genesis };
    let node =
        TestNode::start_with_genesis("large", Default::default(), build_signer_table(0).signers, &[], edit_genesis);
    node.set_block_version(3);
    let (account, mut ids) = (derive_address(0), Vec::new());
    for transfers in create_unsigned_transfers(2 * BLOCK_LENGTH as u64).chunks(BLOCK_LENGTH) {
        let transactions = Vec::from_iter(transfers.iter().map(|transfer| {
            let (fee, operations) =
                (transfer.as_plain().unwrap().body.fee * MAX_OPERATIONS as u64, vec![Operation::Noop; MAX_OPERATIONS]);
            let expiry_height = if transfer.as_plain().unwrap().body.sequence.is_multiple_of(7) { 0 } else { u64::MAX };
            let body = TransactionBody { fee, operations, expiry_height, ..transfer.as_plain().unwrap().body.clone() };
            Transaction::new(body, Signature::ZERO).unwrap()
        }));
        ids.extend(transactions.iter().map(|transaction| transaction.id().to_string()));
        assert_eq!(node.finalize_transactions(&transactions).payload.len(), BLOCK_LENGTH);
    }
    let client = create_http_client(&node.url()).unwrap().0;
    let get_json = async |path: String| {
        let response = client.get(node.url() + &path).send().await.unwrap();
        response.error_for_status().unwrap().json::<Value>().await.unwrap()
    };
    // The store's index releases a payload at the latest when a look-up needs its entries.
    for id in [&ids[0], &ids[BLOCK_LENGTH]] {
        get_json(format!("/v1/transactions/{id}")).await;
    }
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.current_usage();

    for (path, expected_sequences) in [
        ("/v1/blocks/1/transactions?from_index=100&limit=200".into(), Vec::from_iter(100..300)),
        (format!("/v1/accounts/{account}/history?limit=4096"), Vec::from_iter(0..4_096)),
        (format!("/v1/accounts/{account}/recent?limit=4096"), Vec::from_iter((0..ids.len()).rev().take(4_096))),
    ] {
        let page = get_json(path).await;
        let events = page["events"].as_array().unwrap();
        assert_eq!(events.len(), expected_sequences.len());
        for (event, sequence) in events.iter().zip(expected_sequences) {
            assert_eq!(event["id"], ids[sequence]);
            assert_eq!(event["status"], if sequence.is_multiple_of(7) { "rejected" } else { "final" });
        }
    }
    assert_eq!(get_json(format!("/v1/transactions/{}/proof", ids[200])).await["transaction_index"], 200);
    get_json(format!("/v1/accounts/{account}/balances?height=1")).await;

    let query_bytes = ALLOCATOR.peak_usage() - initial_bytes;
    assert!(query_bytes < 60 << 20, "the queries took {query_bytes} bytes, expected less than one decoded block");
}

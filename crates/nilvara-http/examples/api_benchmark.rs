//! Measures the server's CPU time per request and per event, and the SDK's bulk paths, over loopback.
//!
//! `cargo run --release -p nilvara-http --example api_benchmark`

use std::time::{Duration, Instant};

use futures::future::join_all;
use nilvara_api::{Cursor, MAX_BATCH_LENGTH, Status, WaitQuery};
use nilvara_client::{Client, NodeClient, TrustAnchor, WaitOptions, Wallet};
use nilvara_http::test_node::*;
use nilvara_types::TransactionId;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

const BLOCK_LENGTH: usize = 60_000;
const BLOCK_COUNT: usize = 10;
const QUERY_COUNT: usize = 64_000;
const CONNECTION_COUNT: usize = 64;
const BULK_TRANSFER_COUNT: usize = 100_000;

fn main() {
    let server_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let node = server_runtime.block_on(async { TestNode::start() });
    Builder::new_current_thread().enable_all().build().unwrap().block_on(run_benchmarks(&node));
}

async fn run_benchmarks(node: &TestNode) {
    let transactions = create_unsigned_transfers((BLOCK_LENGTH * BLOCK_COUNT) as u64);
    transactions.chunks(BLOCK_LENGTH).for_each(|chunk| drop(node.finalize_transactions(chunk)));
    let final_ids: Vec<_> =
        (0..QUERY_COUNT).map(|index| *transactions[index * 7_919 % transactions.len()].id()).collect();
    let (node_client, client) = (NodeClient::new(&node.url()).unwrap(), Client::connect([node.url()]).await.unwrap());

    let wallet = Wallet::open(client.clone(), derive_account_key(2), 0).await.unwrap();
    let transfers = vec![create_transfer(3, 1); BULK_TRANSFER_COUNT];
    let batches =
        measure_task("sign, 256 per transaction", transfers.len(), wallet.sign_transfers(&transfers, 256)).await;
    let batches = batches.unwrap();
    let submission = client.submit_transactions(&batches, WaitOptions::default().timeout);
    measure_task("submit, 256 per transaction", transfers.len(), submission).await.unwrap();
    measure_task("sign, 1 per transaction", transfers.len(), wallet.sign_transfers(&transfers, 1)).await.unwrap();

    let pending_ids: Vec<_> = batches.iter().map(|transaction| *transaction.id()).cycle().take(QUERY_COUNT).collect();
    measure_task("status, pending", QUERY_COUNT, query_singly(&node_client, &pending_ids, Status::Pending)).await;
    measure_task("status, final", QUERY_COUNT, query_singly(&node_client, &final_ids, Status::Final)).await;
    measure_task("status, final, 4096 per request", QUERY_COUNT, async {
        for ids in final_ids.chunks(MAX_BATCH_LENGTH) {
            let results = node_client.get_transactions(ids, WaitQuery::default()).await.unwrap();
            assert!(results.iter().all(|result| result.status == Status::Final));
        }
    })
    .await;
    measure_task("event stream", transactions.len(), async {
        let mut follower = client.follow_events(&[derive_address(1)], Cursor::from_height(1));
        for transaction in &transactions {
            assert_eq!(&follower.receive_event().await.unwrap().id, transaction.id());
        }
    })
    .await;

    node.finalize_mempool();
    let anchor = TrustAnchor::from_genesis(node.genesis().clone());
    let receipt =
        measure_task("receipt of 256 transfers, get", 1, client.get_receipt(batches[0].id(), &anchor)).await.unwrap();
    measure_task("receipt of 256 transfers, verify", 1, async { receipt.verify(&anchor).unwrap() }).await;
}

async fn query_singly(client: &NodeClient, ids: &[TransactionId], expected: Status) {
    join_all(ids.chunks(ids.len() / CONNECTION_COUNT).map(async |ids| {
        for id in ids {
            assert_eq!(client.get_transaction(id, WaitQuery::default()).await.unwrap().status, expected);
        }
    }))
    .await;
}

/// The client runs on the calling thread, so all other threads are the server's.
fn read_server_cpu_time() -> Duration {
    let thread_time = clock_gettime(ClockId::ThreadCPUTime);
    (clock_gettime(ClockId::ProcessCPUTime) - thread_time).try_into().unwrap()
}

async fn measure_task<T>(name: &str, item_count: usize, task: impl Future<Output = T>) -> T {
    let (start_time, start_cpu_time) = (Instant::now(), read_server_cpu_time());
    let value = task.await;
    let rate = item_count as f64 / start_time.elapsed().as_secs_f64();
    let cpu_microseconds =
        read_server_cpu_time().saturating_sub(start_cpu_time).as_secs_f64() * 1e6 / item_count as f64;
    println!("{name:34} {rate:10.0} per second, {cpu_microseconds:7.2} µs of server CPU each");
    value
}

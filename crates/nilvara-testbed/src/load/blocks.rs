//! Downloads each final block once, and settles its transactions.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::StreamExt;
use nilvara_types::ExecutedBlock;
use parking_lot::MutexGuard;
use rand::seq::IndexedRandom;
use tokio::task::spawn_blocking;

use super::{Run, plan::Kind};

const CONCURRENT_DOWNLOAD_COUNT: usize = 4;
const DOWNLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Settling releases the tracker's lock after this many transactions, so that submissions stay on schedule.
const LOCK_BATCH_LENGTH: u32 = 512;

pub(super) async fn settle_final_blocks(run: Arc<Run>) {
    let heights = futures::stream::iter(*run.settled_height.borrow() + 1..);
    let mut blocks = heights.map(|height| obtain_block(&run, height)).buffered(CONCURRENT_DOWNLOAD_COUNT);
    while let Some((node_index, block)) = blocks.next().await {
        let run = run.clone();
        spawn_blocking(move || settle_block(&run, node_index, &block)).await.ok();
    }
}

/// Waits until a node reports `height` final, and returns a source with the first block reported there.
async fn obtain_block(run: &Run, height: u64) -> (usize, ExecutedBlock) {
    run.highest_final_height.subscribe().wait_for(|&highest| highest >= height).await.ok();
    loop {
        let (expected_hash, sources) = run.tracker.lock().list_block_sources(height);
        let source = sources.choose(&mut rand::rng()).copied();
        if let Some(node_index) = source
            && let Some(Ok(executed)) = run.cancel_on_outage(node_index, download_block(run, node_index, height)).await
            && expected_hash.is_none_or(|hash| hash == executed.block.hash())
        {
            return (node_index, executed);
        }
        tokio::time::sleep(DOWNLOAD_RETRY_INTERVAL).await;
    }
}

async fn download_block(run: &Run, node_index: usize, height: u64) -> Result<ExecutedBlock> {
    let bytes = run.clients[node_index].get_block_bytes(height).await?;
    Ok(spawn_blocking(move || borsh::from_slice(&bytes)).await??)
}

fn settle_block(run: &Run, node_index: usize, executed: &ExecutedBlock) {
    let (height, now) = (executed.block.header().height, run.get_elapsed_time());
    let (mut tracker, mut foreign_transactions) = (run.tracker.lock(), Vec::new());
    for (transaction, index) in executed.payload.iter().zip(0..) {
        if !tracker.settle_slot(transaction, executed.rejections.find_reason(index), height, now) {
            foreign_transactions.push(transaction);
        }
        if index % LOCK_BATCH_LENGTH == 0 {
            MutexGuard::bump(&mut tracker);
        }
    }
    tracker.complete_height(height);
    drop(tracker);
    foreign_transactions.iter().for_each(|transaction| run.history.record_transaction(transaction, Kind::Foreign));
    run.history.record_block(node_index, executed);
    run.settled_height.send_replace(height);
}

/// Preserves the evidence when a node reports a final block that differs from another node's.
pub(super) async fn record_conflicting_block(run: &Run, node_index: usize, height: u64) {
    eprintln!("error: node {node_index} reports a conflicting final block at height {height}");
    if let Ok(executed) = download_block(run, node_index, height).await {
        executed.payload.iter().for_each(|transaction| run.history.record_transaction(transaction, Kind::Foreign));
        run.history.record_block(node_index, &executed);
    }
}

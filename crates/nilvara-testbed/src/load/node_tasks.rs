//! The client of one node: its submissions, its status and its stream of final blocks.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::{TryStreamExt, future::join_all};
use nilvara_api::{ErrorCode, NodeStatus, Reason, Status};
use nilvara_client::RequestError;
use nilvara_types::Transaction;
use serde_json::json;
use tokio::{sync::Notify, time::sleep};

use super::{
    Run,
    blocks::record_conflicting_block,
    history::{BlockAnswer, RiskFigures, StatusAnswer},
    statistics::increase_count,
    tracker::SubmitResult,
};

/// The `wait` of the SDKs' look-ups, whose lateness a status request stands in for.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// A node that does not answer a status request within this time counts as unreachable.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_millis(1_500);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
const SUBMIT_BACKOFF: Duration = Duration::from_millis(100);
/// One full request per round trip would limit the rate of a busy node. See `journal/throughput.md`.
const MAX_CONCURRENT_REQUESTS: usize = 4;

/// Serves the node for the whole run. `reported_height` is the highest height that it has reported final.
pub(super) async fn run_node_client(run: Arc<Run>, node_index: usize, reported_height: u64) {
    let outage_signal = Notify::new();
    tokio::join!(
        submit_transactions(&run, node_index, &outage_signal),
        watch_node(&run, node_index, reported_height, &outage_signal)
    );
}

/// Keeps one request in flight, so that each lane arrives in order. The batches grow while the node is slow. Only a
/// backlog that exceeds one request is sent in several at a time, and only while the node accepts every transaction.
async fn submit_transactions(run: &Run, node_index: usize, outage_signal: &Notify) {
    let queue_signal = run.tracker.lock().get_queue_signal(node_index);
    let mut max_request_count = 1;
    loop {
        let batches: Vec<_> = {
            let mut tracker = run.tracker.lock();
            (0..max_request_count)
                .map(|_| tracker.take_batch(node_index))
                .take_while(|batch| !batch.0.is_empty())
                .collect()
        };
        if batches.is_empty() {
            queue_signal.notified().await;
            continue;
        }
        let requests = batches.into_iter().map(|(serial_numbers, transactions)| async move {
            let results = submit_batch(run, node_index, &transactions, outage_signal).await;
            let (now, mut tracker) = (run.get_elapsed_time(), run.tracker.lock());
            for ((serial_number, transaction), result) in serial_numbers.into_iter().zip(&transactions).zip(&results) {
                tracker.handle_submit_result(node_index, serial_number, transaction, *result, now);
            }
            results.iter().all(|result| matches!(result, SubmitResult::Accepted))
        });
        max_request_count = MAX_CONCURRENT_REQUESTS;
        if join_all(requests).await.contains(&false) {
            max_request_count = 1;
            sleep(SUBMIT_BACKOFF).await;
        }
    }
}

async fn submit_batch(
    run: &Run,
    node_index: usize,
    batch: &[Transaction],
    outage_signal: &Notify,
) -> Vec<SubmitResult> {
    let (client, request) = (&run.clients[node_index], run.history.start_request(node_index));
    let payment_count = batch.iter().map(Transaction::count_operations).sum();
    let response = tokio::select! {
        response = run.hedge_request(node_index, payment_count, client.submit_transactions(batch)) => response,
        () = outage_signal.notified() => {
            Err(RequestError::Transport { url: client.url().into(), cause: "the node stopped answering".into() })
        }
    };
    let answers =
        match response {
            Ok(answers) => answers,
            Err(error) => {
                run.history.record_answer("submit_failure", request, || {
                json!({"ids": batch.iter().map(Transaction::id).collect::<Vec<_>>(), "error": error.to_string()})
            });
                return vec![error.get_code().map_or(SubmitResult::Failed, SubmitResult::Refused); batch.len()];
            }
        };
    let list_results = || answers.iter().map(StatusAnswer::from).collect::<Vec<_>>();
    run.history.record_answer("submit", request, || json!({"results": list_results()}));
    for answer in &answers {
        if let (Some(Reason::Conflict), Some(position)) = (answer.reason, answer.position) {
            run.tracker.lock().settle_late_conflict(&answer.id, position.height, run.get_elapsed_time());
        }
    }
    let refusals = answers.into_iter().map(|answer| answer.error);
    refusals.map(|refusal| refusal.map_or(SubmitResult::Accepted, |error| SubmitResult::Refused(error.code))).collect()
}

async fn watch_node(run: &Run, node_index: usize, mut reported_height: u64, outage_signal: &Notify) {
    let mut is_reachable = true;
    loop {
        let Err(error): Result<(Infallible, Infallible)> = async {
            let status = sample_status(run, node_index).await?;
            if !std::mem::replace(&mut is_reachable, true) {
                reread_block(run, node_index).await;
            }
            // A node that joined from a snapshot cannot stream the heights below it.
            reported_height = reported_height.max(status.first_stored_height.saturating_sub(1));
            tokio::try_join!(poll_status(run, node_index), follow_final_blocks(run, node_index, &mut reported_height))
        }
        .await;
        run.tracker.lock().mark_unavailable(node_index, run.get_elapsed_time());
        outage_signal.notify_waiters();
        if std::mem::replace(&mut is_reachable, false) {
            run.tracker.lock().statistics.counts.outage_count += 1;
            run.history.record_event("unreachable", || json!({"node": node_index, "error": error.to_string()}));
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

async fn poll_status(run: &Run, node_index: usize) -> Result<Infallible> {
    loop {
        sleep(STATUS_INTERVAL).await;
        sample_status(run, node_index).await?;
    }
}

async fn sample_status(run: &Run, node_index: usize) -> Result<NodeStatus> {
    let request = run.history.start_request(node_index);
    let client = run.clients[node_index].clone().with_request_timeout(STATUS_TIMEOUT);
    let status = run.hedge_request(node_index, 0, client.get_status()).await?;
    run.history.record_answer("node_status", request, || &status);
    let is_conflicting = {
        let (now, mut tracker) = (run.get_elapsed_time(), run.tracker.lock());
        if let Some(reason) = status.withheld_reason {
            increase_count(&mut tracker.statistics.counts.withheld_reasons, reason, 1);
        }
        match status.withheld_reason {
            Some(Reason::Syncing) => tracker.mark_unavailable(node_index, now),
            _ => tracker.mark_available(node_index, now),
        }
        tracker.record_final_hash(status.final_height, status.final_hash)
    };
    if is_conflicting {
        record_conflicting_block(run, node_index, status.final_height).await;
    }
    Ok(status)
}

async fn follow_final_blocks(run: &Run, node_index: usize, reported_height: &mut u64) -> Result<Infallible> {
    let mut blocks = loop {
        match run.clients[node_index].stream_final_blocks(Some(*reported_height + 1)).await {
            // A node with a replaced disk refuses heights that it has not reached again.
            Err(error) if error.get_code() == Some(ErrorCode::Syncing) => sleep(RECONNECT_INTERVAL).await,
            result => break result?,
        }
    };
    while let Some(block) = blocks.try_next().await? {
        let (now, height, risk) = (run.get_elapsed_time(), block.height, block.risk.risk);
        run.history.record_event("final", || BlockAnswer {
            fields: json!({"node": node_index, "height": height, "hash": block.hash}),
            risk: Some(RiskFigures::from(&block.risk)),
        });
        *reported_height = height;
        let is_conflicting = {
            let mut tracker = run.tracker.lock();
            tracker.statistics.counts.max_risk = tracker.statistics.counts.max_risk.max(risk);
            tracker.record_final_height(node_index, height, now);
            tracker.record_final_hash(height, block.hash)
        };
        let raise_height = |highest: &mut u64| std::mem::replace(highest, height.max(*highest)) < height;
        if run.highest_final_height.send_if_modified(raise_height) {
            run.tracker.lock().statistics.end_stall(now);
        }
        if is_conflicting {
            record_conflicting_block(run, node_index, height).await;
        }
    }
    bail!("the stream of final blocks ended")
}

/// Records whether the node still has the highest block that it reported final.
pub(super) async fn reread_block(run: &Run, node_index: usize) {
    let height = run.tracker.lock().get_final_height(node_index);
    if !run.history.is_enabled() || height == 0 {
        return;
    }
    let request = run.history.start_request(node_index);
    let (status, hash, risk) = match run.clients[node_index].get_block(height).await {
        Ok(block) if block.status == Status::Final => {
            ("final", Some(block.hash), block.risk.as_ref().map(RiskFigures::from))
        }
        Ok(block) => ("pending", Some(block.hash), None),
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => ("missing", None, None),
        Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => ("pruned", None, None),
        Err(_) => return,
    };
    run.history.record_answer("reread", request, || BlockAnswer {
        fields: json!({"height": height, "status": status, "hash": hash}),
        risk,
    });
}

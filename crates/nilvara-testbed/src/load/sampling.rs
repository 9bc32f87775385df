//! Direct questions about transactions and accounts.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::StreamExt;
use nilvara_api::{MAX_BATCH_LENGTH, Reason, Status, WaitQuery};
use nilvara_types::{PublicKey, TransactionId};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::{task::JoinSet, time::sleep};

use super::{
    Run,
    history::StatusAnswer,
    plan::{Delivery, Kind},
    statistics::increase_count,
};

/// At most one normal transaction per this much of the schedule is sampled. All other kinds are.
const NORMAL_SAMPLE_SPACING: Duration = Duration::from_millis(20);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLES_PER_NODE: usize = 100_000;
const QUERY_TARGET_COUNT: usize = 1 << 18;
const MAX_CONCURRENT_QUERY_COUNT: usize = 256;
const BALANCE_INTERVAL: Duration = Duration::from_millis(50);
/// At the end, the balances of this many first accounts are read, and of about as many others.
const CLOSING_BALANCE_COUNT: usize = 1_500;
const CONCURRENT_BALANCE_COUNT: usize = 64;

struct Sample {
    id: TransactionId,
    last_reason: Option<Reason>,
}

pub(super) struct Samples {
    /// By node: the sampled transactions whose outcome it has not given yet.
    queues: Vec<Mutex<VecDeque<Sample>>>,
    next_normal_time: Mutex<Duration>,
    /// The latest transactions with their sender's node, for `--query-rate`.
    query_targets: Mutex<VecDeque<(TransactionId, usize)>>,
}

impl Samples {
    pub fn new(node_count: usize) -> Self {
        let queues = (0..node_count).map(|_| Mutex::default()).collect();
        Self { queues, next_normal_time: Mutex::default(), query_targets: Mutex::default() }
    }

    /// `node_indexes` are the sender's and the recipient's node.
    pub fn offer_transaction(&self, id: &TransactionId, delivery: &Delivery, node_indexes: [usize; 2]) {
        let mut targets = self.query_targets.lock();
        targets.truncate(QUERY_TARGET_COUNT - 1);
        targets.push_front((*id, node_indexes[0]));
        if delivery.kind == Kind::Normal {
            let mut next_time = self.next_normal_time.lock();
            if delivery.send_time < *next_time {
                return;
            }
            *next_time = delivery.send_time + NORMAL_SAMPLE_SPACING;
        }
        for node_index in node_indexes {
            let mut queue = self.queues[node_index].lock();
            if queue.len() < MAX_SAMPLES_PER_NODE {
                queue.push_back(Sample { id: *id, last_reason: None });
            }
        }
    }
}

pub(super) async fn poll_samples(run: Arc<Run>, node_index: usize) {
    loop {
        sleep(LOOKUP_INTERVAL).await;
        run.cancel_on_outage(node_index, look_up_samples(&run, node_index)).await;
    }
}

/// Asks the node about its oldest samples, and records each answer that differs from the previous one.
pub(super) async fn look_up_samples(run: &Run, node_index: usize) {
    let queue = &run.samples.queues[node_index];
    let ids: Vec<_> = queue.lock().iter().take(MAX_BATCH_LENGTH).map(|sample| sample.id).collect();
    if ids.is_empty() {
        return;
    }
    let request = run.history.start_request(node_index);
    let Ok(answers) = run.clients[node_index].get_transactions(&ids, WaitQuery::default()).await else { return };
    let samples: Vec<_> = queue.lock().drain(..ids.len()).collect();
    for (sample, answer) in samples.into_iter().zip(&answers) {
        if answer.status.is_outcome() || answer.reason != sample.last_reason {
            run.history.record_answer("status", request, || StatusAnswer::from(answer));
            if let (Status::Pending, Some(reason)) = (answer.status, answer.reason) {
                increase_count(&mut run.tracker.lock().statistics.counts.pending_reasons, reason, 1);
            }
        }
        if !answer.status.is_outcome() && answer.reason != Some(Reason::HistoryUnavailable) {
            queue.lock().push_back(Sample { last_reason: answer.reason, ..sample });
        }
    }
}

/// Sends single status queries open-loop: a query that waits for a free connection counts that wait as latency.
pub(super) async fn send_queries(run: Arc<Run>, rate: f64) {
    while run.samples.query_targets.lock().is_empty() {
        sleep(NORMAL_SAMPLE_SPACING).await;
    }
    let (start_time, mut queries) = (Instant::now(), JoinSet::new());
    for query_index in 0_u64.. {
        let scheduled_time = start_time + Duration::from_secs_f64(query_index as f64 / rate);
        if scheduled_time > Instant::now() {
            tokio::time::sleep_until(scheduled_time.into()).await;
        }
        if queries.len() == MAX_CONCURRENT_QUERY_COUNT {
            queries.join_next().await;
        }
        let run = run.clone();
        queries.spawn(async move {
            let (id, node_index) = {
                let targets = run.samples.query_targets.lock();
                targets[rand::random_range(0..targets.len())]
            };
            let client = &run.clients[run.find_available_node(node_index)];
            let is_answered = client.get_transaction(&id, WaitQuery::default()).await.is_ok();
            let latency = scheduled_time.elapsed();
            let distribution = &mut run.tracker.lock().statistics.query_latency;
            distribution.expected_count += 1;
            if is_answered {
                distribution.record_latency(latency, 1);
            }
        });
    }
}

/// Returns the accounts whose balances the history samples.
fn list_sampled_addresses(run: &Run) -> Vec<PublicKey> {
    let accounts = &run.environment.account_set.accounts;
    let (first, others) = accounts.split_at(accounts.len().min(CLOSING_BALANCE_COUNT));
    let others = others.iter().step_by(others.len().div_ceil(CLOSING_BALANCE_COUNT).max(1));
    first.iter().chain(others).map(|account| account.address).collect()
}

pub(super) async fn poll_balances(run: Arc<Run>) {
    let addresses = list_sampled_addresses(&run);
    let choose_address = || addresses.choose(&mut rand::rng()).copied();
    while let Some(address) = choose_address() {
        record_balance(&run, address).await;
        sleep(BALANCE_INTERVAL).await;
    }
}

pub(super) async fn record_closing_balances(run: &Run) {
    let addresses = futures::stream::iter(list_sampled_addresses(run));
    addresses.for_each_concurrent(CONCURRENT_BALANCE_COUNT, |address| record_balance(run, address)).await;
}

pub(super) async fn record_balance(run: &Run, address: PublicKey) {
    let node_index = run.find_available_node(rand::random_range(0..run.clients.len()));
    let request = run.history.start_request(node_index);
    if let Some(Ok(account)) = run.cancel_on_outage(node_index, run.clients[node_index].get_account(&address)).await {
        let balances = account.balances.iter().map(|(code, amount)| (code.clone(), amount.to_string()));
        let balances: serde_json::Value = balances.collect();
        let supplies = account.supplies.iter().map(|(name, amount)| (name.to_string(), amount.to_string()));
        run.history.record_answer("balance", request, || {
            json!({
                "address": address,
                "height": account.height,
                "balances": balances,
                "reserve": account.reserve.to_string(),
                "supplies": supplies.collect::<serde_json::Value>(),
                "signing_policy": account.signing_policy,
            })
        });
    }
}

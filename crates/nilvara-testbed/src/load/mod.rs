//! An open-loop load generator.
//!
//! It does not ask for each transaction's outcome. It follows every node's stream of final heights, downloads each
//! final block once, and joins the two. So its work grows with transfers plus nodes, not with their product.

mod account_workload;
mod background_writer;
mod blocks;
mod chain_workload;
mod file_workload;
mod generated_workload;
mod history;
mod instruction_workload;
mod metrics;
mod node_tasks;
mod options;
mod payment_workload;
mod plan;
mod report;
mod sampling;
mod schedule;
mod setup;
mod signing;
mod statistics;
mod tracker;

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use history::History;
use metrics::MetricsCollector;
use nilvara_client::{NodeClient, compute_hedge_delay};
pub use options::LoadOptions;
use parking_lot::Mutex;
use plan::{Environment, NodeGroup};
pub use report::{IntervalReport, Latency, LoadReport, NodeReport};
use schedule::Workload;
use statistics::{Selection, Statistics};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tracker::Tracker;

use crate::{Manifest, NodeSet};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const FEE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RESEND_SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the reads at the end of a run, and the wait for each block that the history still lacks.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// The state that the tasks of one run share.
struct Run {
    environment: Arc<Environment>,
    /// By node index. Honest nodes only.
    clients: Vec<NodeClient>,
    history: History,
    tracker: Mutex<Tracker>,
    samples: sampling::Samples,
    account_workload: account_workload::AccountWorkload,
    is_backlog_full: AtomicBool,
    highest_final_height: watch::Sender<u64>,
    /// The height up to which blocks have been settled and recorded.
    settled_height: watch::Sender<u64>,
    start_time: OnceLock<Instant>,
}

impl Run {
    /// Returns time 0 of the schedule. The first call sets it.
    fn get_start_time(&self) -> Instant {
        *self.start_time.get_or_init(|| {
            tracing::trace!(target: "phase", "load_started");
            Instant::now()
        })
    }

    fn get_elapsed_time(&self) -> Duration {
        self.start_time.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn find_available_node(&self, preferred_index: usize) -> usize {
        self.tracker.lock().choose_node(NodeGroup::new([preferred_index]))
    }

    /// Runs `request`, and marks the node as late if that exceeds the SDKs' hedge delay for `payment_count` payments. The SDKs
    /// do not hedge plain transactions.
    async fn hedge_request<T>(&self, node_index: usize, payment_count: usize, request: impl Future<Output = T>) -> T {
        let mut request = pin!(request);
        if let Ok(response) = timeout(compute_hedge_delay(payment_count), &mut request).await {
            return response;
        }
        if !self.environment.options.is_plain {
            self.tracker.lock().mark_late(node_index, self.get_elapsed_time());
        }
        request.await
    }

    /// Runs `request`, but abandons it if it is slow and the node is unavailable.
    async fn cancel_on_outage<T>(&self, node_index: usize, request: impl Future<Output = T>) -> Option<T> {
        let mut request = pin!(request);
        loop {
            match timeout(node_tasks::STATUS_TIMEOUT, &mut request).await {
                Err(_) if self.tracker.lock().is_available(node_index) => {}
                response => return response.ok(),
            }
        }
    }

    /// Waits until all blocks reported so far are settled. Fails if one of them cannot be downloaded.
    async fn wait_for_blocks(&self) -> Result<()> {
        let (target_height, mut settled_height) =
            (*self.highest_final_height.borrow(), self.settled_height.subscribe());
        while *settled_height.borrow_and_update() < target_height {
            if timeout(READ_TIMEOUT, settled_height.changed()).await.is_err() {
                bail!("no node serves the final block at height {}", *settled_height.borrow() + 1);
            }
        }
        Ok(())
    }
}

/// Sends the load and waits for its outcomes. If `interruption` completes first, reports what has happened so far.
pub async fn run_load(options: &LoadOptions, interruption: impl Future<Output = ()>) -> Result<LoadReport> {
    options.check_ranges()?;
    let manifest = Manifest::read(&options.directory)?;
    let (mut interruption, mut tasks) = (pin!(interruption), JoinSet::new());
    let (run, workload) = tokio::select! {
        started = start_run(options, &manifest, &mut tasks) => started?,
        () = &mut interruption => bail!("interrupted before the first transfer was sent"),
    };
    let mut sampling_tasks = JoinSet::new();
    for node_index in 0..run.clients.len() {
        sampling_tasks.spawn(sampling::poll_samples(run.clone(), node_index));
    }
    if run.history.is_enabled() {
        sampling_tasks.spawn(sampling::poll_balances(run.clone()));
    }
    let mut account_tasks = JoinSet::new();
    if options.account_worker_count > 0 {
        let lane = setup::reserve_first_lane(&options.directory)?;
        for worker_index in 0..options.account_worker_count {
            account_tasks.spawn(account_workload::run_worker(run.clone(), worker_index, lane));
            account_tasks.spawn(payment_workload::run_worker(run.clone(), worker_index));
            account_tasks.spawn(instruction_workload::run_worker(run.clone(), worker_index, lane));
        }
    }
    let mut metrics = MetricsCollector::new(run.clients.len());
    tokio::select! {
        () = drive_workload(&run, workload, &mut account_tasks, &mut metrics) => {}
        () = interruption => {}
    }
    run.tracker.lock().statistics.end_stall(run.get_elapsed_time());
    account_tasks.shutdown().await;
    sampling_tasks.shutdown().await;
    metrics.scrape_nodes(&run).await;
    if run.history.is_enabled() {
        record_closing_state(&run).await;
    }
    tasks.shutdown().await;

    let mut report = run.tracker.lock().statistics.build_report();
    report.elapsed_seconds = run.get_elapsed_time().as_secs_f64();
    report.pending_account_operation_count = run.account_workload.pending_count.load(Ordering::Relaxed);
    report.nodes = metrics.build_report(report.final_count + report.rejected_count);
    if run.history.is_enabled() && manifest.control_address.is_some() {
        run.history.record_faults(&options.directory)?;
    }
    run.history.record_event("end", || serde_json::json!({"report": report}));
    run.history.close_file()?;
    Ok(report)
}

/// Connects to the nodes, and starts the tasks that submit transactions and follow final blocks.
async fn start_run(
    options: &LoadOptions,
    manifest: &Manifest,
    tasks: &mut JoinSet<()>,
) -> Result<(Arc<Run>, Workload)> {
    let honest_nodes = manifest.nodes.iter().filter(|node| node.honest);
    let network_id = nilvara_config::read_genesis(&manifest.genesis_file)?.compute_network_id();
    let create_client = |url| NodeClient::new(url).map(|client| client.with_network_id(network_id));
    let clients: Vec<_> = honest_nodes.map(|node| create_client(&node.api_url)).collect::<Result<_, _>>()?;
    let mut statistics = Statistics::new(options.report_interval);
    if let Some(NodeSet(indexes)) = &options.report_nodes {
        let node_count = clients.len();
        ensure!(
            indexes.iter().all(|&index| index < node_count),
            "--report-nodes exceeds the {node_count} honest nodes"
        );
        statistics.selection = Some(Selection::new((0..node_count).map(|index| indexes.contains(&index)).collect()));
    }
    let environment = Arc::new(setup::read_environment(options, clients.len())?);
    let workload = Workload::new(&environment)?;
    let statuses = setup::read_statuses(&environment, &clients).await?;
    let history = History::create(environment.clone(), manifest)?;

    // A history can be replayed only if it has all blocks, so it starts at the lowest one that a node stores.
    let final_height = statuses.iter().flatten().map(|status| status.final_height).max().unwrap_or(0);
    let first_stored_height = statuses.iter().flatten().map(|status| status.first_stored_height).min().unwrap_or(0);
    let settled_height = if history.is_enabled() { first_stored_height.saturating_sub(1) } else { final_height };
    let run = Arc::new(Run {
        tracker: Mutex::new(Tracker::new(clients.len(), options.resend_timeout, statistics)),
        samples: sampling::Samples::new(clients.len()),
        account_workload: Default::default(),
        environment,
        clients,
        history,
        is_backlog_full: AtomicBool::new(false),
        highest_final_height: watch::Sender::new(final_height),
        settled_height: watch::Sender::new(settled_height),
        start_time: OnceLock::new(),
    });
    for (node_index, status) in statuses.iter().enumerate() {
        let reported_height = status.as_ref().map(|status| status.final_height);
        run.tracker.lock().record_final_height(node_index, reported_height.unwrap_or(0), Duration::ZERO);
        tasks.spawn(node_tasks::run_node_client(run.clone(), node_index, reported_height.unwrap_or(final_height)));
    }
    tasks.spawn(blocks::settle_final_blocks(run.clone()));
    tasks.spawn(resend_overdue_transactions(run.clone()));
    read_fees(&run).await;
    tasks.spawn(follow_fees(run.clone()));
    run.wait_for_blocks().await?;
    Ok((run, workload))
}

async fn follow_fees(run: Arc<Run>) {
    loop {
        sleep(FEE_POLL_INTERVAL).await;
        read_fees(&run).await;
    }
}

/// Asks the available node with the highest final height. Keeps the previous fees if that fails.
async fn read_fees(run: &Run) {
    let node_index = {
        let tracker = run.tracker.lock();
        (0..run.clients.len()).max_by_key(|&index| (tracker.is_available(index), tracker.get_final_height(index)))
    };
    let client = run.clients[node_index.unwrap_or(0)].clone().with_request_timeout(node_tasks::STATUS_TIMEOUT);
    if let Ok(account) = client.get_account(&run.environment.account_set.get_account(0).address).await {
        let operation_fee = account.operation_fee.unwrap_or(run.environment.genesis.operation_fee);
        *run.environment.operation_fee.write() = operation_fee;
        *run.environment.plain_fee.write() = account.plain_fee.unwrap_or(operation_fee);
    }
}

async fn resend_overdue_transactions(run: Arc<Run>) {
    loop {
        sleep(RESEND_SCAN_INTERVAL).await;
        let operation_fee = *run.environment.operation_fee.read();
        let renewals = run.tracker.lock().list_renewals(operation_fee);
        let renewing_run = run.clone();
        let renew_attempt = move |renewal: tracker::Renewal| {
            let attempt = renewing_run.environment.sign_renewal(&renewal);
            renewing_run.history.record_transaction(&attempt, renewal.kind);
            renewing_run.tracker.lock().replace_attempt(&renewal.previous, attempt);
        };
        tokio::task::spawn_blocking(|| renewals.into_iter().for_each(renew_attempt)).await.ok();
        run.tracker.lock().resend_overdue(run.get_elapsed_time());
    }
}

async fn drive_workload(
    run: &Arc<Run>,
    workload: Workload,
    account_tasks: &mut JoinSet<()>,
    metrics: &mut MetricsCollector,
) {
    let options = &run.environment.options;
    metrics.scrape_nodes(run).await;
    let mut sending_tasks = JoinSet::new();
    sending_tasks.spawn(schedule::release_workload(run.clone(), workload));
    if let Some(rate) = options.query_rate {
        sending_tasks.spawn(sampling::send_queries(run.clone(), rate));
    }
    report_progress_until(run, metrics, sending_tasks.join_next()).await;
    drop(sending_tasks);
    metrics.scrape_nodes(run).await;
    metrics.end_sending_phase();

    run.account_workload.is_stopping.store(true, Ordering::Relaxed);
    let wait_for_outcomes = async {
        while let Some(result) = account_tasks.join_next().await {
            result.expect("an account worker does not panic");
        }
        while run.tracker.lock().count_backlog() > 0 {
            sleep(POLL_INTERVAL).await;
        }
    };
    report_progress_until(run, metrics, timeout(options.timeout, wait_for_outcomes)).await;
}

/// Prints the counts and scrapes the metrics once per interval, until `phase` completes.
async fn report_progress_until(run: &Run, metrics: &mut MetricsCollector, phase: impl Future) {
    let mut phase = pin!(phase);
    while timeout(run.environment.options.report_interval, &mut phase).await.is_err() {
        let outcomes = run.tracker.lock().statistics.counts.describe_outcomes();
        eprintln!("{:>5} s  {outcomes}", run.get_elapsed_time().as_secs());
        metrics.scrape_nodes(run).await;
    }
}

/// Records the last answers, and then the blocks to which they refer.
async fn record_closing_state(run: &Run) {
    let read_node = |node_index| {
        run.cancel_on_outage(node_index, async move {
            sampling::look_up_samples(run, node_index).await;
            node_tasks::reread_block(run, node_index).await;
        })
    };
    join_all((0..run.clients.len()).map(read_node)).await;
    timeout(READ_TIMEOUT, sampling::record_closing_balances(run)).await.ok();
    // An answer can name a height just before the node's stream does.
    sleep(POLL_INTERVAL).await;
    if let Err(error) = run.wait_for_blocks().await {
        eprintln!("warning: the history is incomplete: {error}");
    }
}

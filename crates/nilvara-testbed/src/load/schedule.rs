//! Signs a workload ahead of time, and releases each transaction at its scheduled time.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Result, bail};
use nilvara_types::Transaction;
use tokio::sync::{mpsc, oneshot};

use super::{
    Run,
    chain_workload::plan_chains,
    file_workload::read_workload,
    generated_workload::GeneratedWorkload,
    history::EncodedTransaction,
    plan::{Delivery, Environment, Kind, Plan},
};

/// A transaction leaves up to this long after its scheduled time, and that wait counts as latency.
const BATCH_DURATION: Duration = Duration::from_millis(10);
/// How many batches are signed ahead of time, each by one thread.
const SIGNED_BATCH_COUNT: usize = 50;

pub(super) enum Workload {
    Generated(Box<GeneratedWorkload>),
    Planned(std::vec::IntoIter<Plan>),
}

impl Workload {
    pub fn new(environment: &Arc<Environment>) -> Result<Self> {
        let options = &environment.options;
        if let Some(chain_count) = options.payment_chain_count {
            return Ok(Self::Planned(plan_chains(environment, chain_count)?.into_iter()));
        }
        match (&options.transfers_file, options.rate.zip(options.duration)) {
            (Some(path), _) => Ok(Self::Planned(read_workload(path, environment)?.into_iter())),
            (None, Some((rate, duration))) => {
                Ok(Self::Generated(Box::new(GeneratedWorkload::new(environment.clone(), rate, duration)?)))
            }
            (None, None) => bail!("a load needs --rate and --duration, --transfers or --payment-chains"),
        }
    }

    /// Returns the next send time, with no plan if the transaction is skipped. A planned workload is in memory
    /// anyway, so it skips none.
    fn take_next(&mut self, is_backlog_full: bool) -> Option<(Duration, Option<Plan>)> {
        let plan = match self {
            Self::Generated(workload) if is_backlog_full => return Some((workload.skip_transaction()?, None)),
            Self::Generated(workload) => workload.next()?,
            Self::Planned(plans) => plans.next()?,
        };
        Some((plan.delivery.send_time, Some(plan)))
    }
}

#[derive(Default)]
struct Batch {
    send_time: Duration,
    /// Each with the offset of its sender.
    transactions: Vec<(Transaction, Delivery, usize)>,
    /// Encoded ahead of time too, because that takes as long as the signing.
    records: Vec<EncodedTransaction>,
    skipped_transfer_count: u64,
}

/// Returns once the whole workload is queued. Never waits for a node, so the load is open-loop.
pub(super) async fn release_workload(run: Arc<Run>, workload: Workload) {
    let (sender, mut batches) = mpsc::channel(SIGNED_BATCH_COUNT);
    let signing_run = run.clone();
    std::thread::spawn(move || sign_workload(&signing_run, workload, &sender));
    while let Some(signing_job) = batches.recv().await
        && !run.environment.options.is_sending_stopped.load(Ordering::Relaxed)
    {
        let batch = signing_job.await.expect("a signing job sends its batch");
        tokio::time::sleep_until((run.get_start_time() + batch.send_time).into()).await;
        run.history.record_encoded(&batch.records);
        let (now, mut tracker) = (run.get_elapsed_time(), run.tracker.lock());
        tracker.statistics.record_release(batch.send_time, now, batch.skipped_transfer_count);
        for (transaction, delivery, sender_offset) in batch.transactions {
            let nodes = [delivery.sender_nodes, delivery.recipient_nodes].map(|group| tracker.choose_node(group));
            run.samples.offer_transaction(transaction.id(), &delivery, nodes);
            tracker.add_transaction(transaction, delivery, sender_offset);
        }
        run.is_backlog_full.store(tracker.count_backlog() >= run.environment.options.max_backlog, Ordering::Relaxed);
    }
}

fn sign_workload(run: &Arc<Run>, mut workload: Workload, batches: &mpsc::Sender<oneshot::Receiver<Batch>>) {
    let mut items = std::iter::from_fn(|| workload.take_next(run.is_backlog_full.load(Ordering::Relaxed))).peekable();
    while let Some(end_time) = items.peek().map(|item| item.0 + BATCH_DURATION) {
        let (mut batch, mut plans) = (Batch::default(), Vec::new());
        while let Some((send_time, plan)) = items.next_if(|item| item.0 < end_time) {
            batch.send_time = batch.send_time.max(send_time);
            match plan {
                Some(plan) => plans.push(plan),
                None => batch.skipped_transfer_count += run.environment.options.transfers_per_transaction as u64,
            }
        }
        let (result_sender, signing_job) = oneshot::channel();
        if batches.blocking_send(signing_job).is_err() {
            return;
        }
        let checked_heights = {
            let tracker = run.tracker.lock();
            let get_height = |plan: &Plan| tracker.get_final_height(tracker.choose_node(plan.delivery.sender_nodes));
            Vec::from_iter(plans.iter().map(get_height))
        };
        let run = run.clone();
        rayon::spawn_fifo(move || {
            let sign_plan = |(plan, checked_height): (Plan, u64)| {
                let (delivery, sender_offset) = (plan.delivery, plan.sender_offset);
                (run.environment.sign_plan(plan, checked_height), delivery, sender_offset)
            };
            batch.transactions = plans.into_iter().zip(checked_heights).map(sign_plan).collect();
            let new_entries = batch.transactions.iter().filter(|entry| entry.1.kind != Kind::RetrySame);
            batch.records =
                new_entries.filter_map(|entry| run.history.encode_transaction(&entry.0, entry.1.kind)).collect();
            result_sender.send(batch).ok();
        });
    }
}

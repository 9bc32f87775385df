//! The thread that owns the ledger. Work on blocks goes before the admissions that need the tentative state.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, select_biased};
use foldhash::HashMap;
use nilvara_consensus::{ChainSnapshot, Input, PayloadContent, PayloadRequest, PayloadVerdict};
use nilvara_core::sync::{SyncInput, VerifiedSnapshot};
use nilvara_ledger::{BlockContext, BuiltPayload, ExecutedPayload, Ledger, Selection};
use nilvara_network::Network;
use nilvara_types::{Block, CommittedBatch, Hash, Payload, PublicKey};

use crate::{
    admission::{admit_submission, publish_transactions},
    consensus_worker::ConsensusTask,
    context::Context,
    engine_launcher::has_current_rules,
    regossip::{MAX_REGOSSIP_COUNT, REGOSSIP_INTERVAL, RegossipPolicy, compute_regossip_count},
    snapshots::SnapshotAssembler,
    storage_worker::{BatchOrigin, StorageTask},
    task_timer::time_task,
    verifier::Submission,
};

const CONGESTION_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// After this long, queued submissions go before further work on blocks.
const MAX_ADMISSION_PAUSE: Duration = Duration::from_millis(100);
/// They then end with the batch that reaches this many operations. If it were always the first, a few transactions per batch
/// would fill the queue, and stop the verifiers' own admissions.
pub const ADMISSION_OPERATION_COUNT: usize = 1_024;
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// A leader builds while its parent awaits a certificate or votes, if the mempool fills this fraction of a payload. A smaller
/// payload is built quickly, and the transactions that arrive during that wait would lose a height. See `journal/early-payloads.md`.
pub const EARLY_PAYLOAD_DIVISOR: u64 = 12;
/// An early payload that has waited this multiple of its build time is built again. The transactions that it lacks would
/// lose more time than that takes.
const EARLY_PAYLOAD_AGE_FACTOR: u32 = 2;
/// The network queues a request after the mempool has admitted it. Without this margin, the unsent rest of a partly sent
/// request would be older than the backlog, and be proposed before any peer has it.
const BACKLOG_MARGIN: Duration = Duration::from_millis(250);
/// On congested links, an excess transaction must be this much older than a normal one, or its fetch would delay the block.
const EXCESS_AGE: Duration = Duration::from_millis(1_500);
/// Congestion comes in episodes, so that age applies for this long after the last.
const EXCESS_AGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(strum::IntoStaticStr)]
pub enum LedgerTask {
    BuildEarlyPayload {
        parent: Hash,
        height: u64,
        content: PayloadContent,
    },
    BuildPayload(PayloadRequest),
    BindPayload {
        built: Box<BuiltPayload>,
        block: Arc<Block>,
    },
    CheckPayload(Arc<Block>),
    CheckOmissions {
        block: Arc<Block>,
        min_age: Duration,
    },
    /// `is_valid` tells whether every signature is valid.
    PayloadVerified {
        block: Hash,
        payload: Payload,
        is_valid: bool,
    },
    DiscardBlocks(Vec<Hash>),
    ChainSnapshot(ChainSnapshot),
    BatchStored {
        batch: CommittedBatch,
        origin: BatchOrigin,
    },
    SnapshotStored(Box<VerifiedSnapshot>),
}

/// A block that waits for its payload or for the execution of its parent.
struct UncheckedBlock {
    block: Arc<Block>,
    payload: Option<Payload>,
}

/// A payload without rewards, built before its request.
pub struct EarlyPayload {
    content: PayloadContent,
    built: BuiltPayload,
    pub expiry_time: Duration,
}

pub struct LedgerWorker {
    context: Arc<Context>,
    network: Network,
    ledger: Ledger,
    snapshots: SnapshotAssembler,
    pub early_payload: Option<EarlyPayload>,
    unchecked_blocks: HashMap<Hash, UncheckedBlock>,
    regossip_policy: RegossipPolicy,
    excess_age_end_time: Duration,
    /// Or when no submission was waiting.
    last_admission_time: Instant,
}

impl LedgerWorker {
    pub fn new(context: Arc<Context>, network: Network, ledger: Ledger, snapshots: SnapshotAssembler) -> Self {
        Self {
            context,
            network,
            ledger,
            snapshots,
            early_payload: None,
            unchecked_blocks: HashMap::default(),
            regossip_policy: RegossipPolicy::default(),
            excess_age_end_time: Duration::ZERO,
            last_admission_time: Instant::now(),
        }
    }

    pub fn run_tasks(
        mut self,
        tasks: &Receiver<LedgerTask>,
        submissions: &Receiver<Vec<Submission>>,
    ) -> anyhow::Result<()> {
        let ticker = crossbeam_channel::tick(EVICTION_INTERVAL);
        let sample_ticker = crossbeam_channel::tick(CONGESTION_SAMPLE_INTERVAL);
        loop {
            select_biased! {
                recv(tasks) -> task => {
                    let (task, start_time) = (task?, Instant::now());
                    time_task((&task).into(), || self.handle_task(task))?;
                    self.context.report_ledger_time(start_time.elapsed());
                }
                recv(sample_ticker) -> _ => time_task("Regossip", || self.regossip_transactions()),
                recv(ticker) -> _ => {
                    time_task("EvictStale", || self.ledger.evict_stale(self.get_time()));
                    self.publish_snapshot();
                    self.context.state_store.release_unused_snapshots(&self.context.store);
                }
                recv(submissions) -> batch => {
                    self.admit_batch(batch?);
                }
            }
            if submissions.is_empty() {
                self.last_admission_time = Instant::now();
            } else if self.last_admission_time.elapsed() > MAX_ADMISSION_PAUSE {
                self.admit_queued_batches(submissions);
            }
            self.context.verifier.record_ledger_progress();
            let evicted = self.ledger.take_evicted();
            if !evicted.is_empty() {
                self.network.forget_transactions(evicted);
            }
        }
    }

    fn get_time(&self) -> Duration {
        self.context.started_at.elapsed()
    }

    pub fn handle_task(&mut self, task: LedgerTask) -> anyhow::Result<()> {
        match task {
            LedgerTask::BuildEarlyPayload { parent, height, content } => {
                self.build_early_payload(parent, height, content)
            }
            LedgerTask::BuildPayload(request) => self.answer_payload_request(request),
            LedgerTask::BindPayload { built, block } => {
                if let Err(error) = self.ledger.bind_payload(*built, &block, self.get_time()) {
                    tracing::debug!(%error, "sync has overtaken a proposed block");
                }
            }
            LedgerTask::CheckOmissions { block, min_age } => {
                let arrived_by =
                    self.get_time().saturating_sub(self.context.config.ledger.min_transaction_age + min_age);
                let early = self.early_payload.as_ref();
                let known = early.and_then(|early| self.ledger.find_omission(&block, arrived_by, &early.built));
                if known.unwrap_or_else(|| self.ledger.has_omitted_transactions(&block, arrived_by)) {
                    tracing::debug!(height = block.height(), "the block omits a transaction");
                    self.context.send_input(Input::OmissionFound(block.hash()));
                }
            }
            LedgerTask::CheckPayload(block) => self.start_check(block),
            LedgerTask::PayloadVerified { block, is_valid: false, .. } => {
                self.unchecked_blocks.remove(&block);
                self.context.send_input(Input::PayloadChecked { block, verdict: PayloadVerdict::Invalid });
            }
            LedgerTask::PayloadVerified { block, payload, is_valid: true } => {
                self.unchecked_blocks.entry(block).and_modify(|unchecked| unchecked.payload = Some(payload));
                self.execute_ready_blocks();
            }
            LedgerTask::DiscardBlocks(hashes) => {
                for hash in &hashes {
                    self.unchecked_blocks.remove(hash);
                    self.context.tentative_blocks.write().remove(hash);
                }
                self.ledger.discard_blocks(&hashes);
                self.context.send_to_consensus(ConsensusTask::BlocksDiscarded(hashes.len()));
            }
            LedgerTask::ChainSnapshot(snapshot) => self.snapshots.add_chain_half(snapshot),
            LedgerTask::BatchStored { batch, origin } => self.apply_batch(batch, origin)?,
            LedgerTask::SnapshotStored(snapshot) => self.install_snapshot(*snapshot)?,
        }
        self.publish_snapshot();
        Ok(())
    }

    fn publish_snapshot(&mut self) {
        if let Some((metadata, export)) = self.snapshots.take_snapshot() {
            self.context.state_store.retain_snapshot(metadata.block.height(), &export);
            self.context.send_to_storage(StorageTask::WriteSnapshot { metadata, export });
        }
    }

    fn build_early_payload(&mut self, parent: Hash, height: u64, content: PayloadContent) {
        let min_bytes = self.context.genesis.parameters.max_payload_bytes / EARLY_PAYLOAD_DIVISOR;
        // The ledger time is not known yet. The payload is built again if a deadline lies between it and this estimate.
        let status = self.context.consensus_status.read();
        let version = if height == 1 {
            nilvara_types::BLOCK_VERSION
        } else {
            status.schedules.version.get_value(status.signing.epoch)
        };
        drop(status);
        let block_context =
            BlockContext { version, ..BlockContext::new(parent, height, self.context.read_clocks().wall_ms) };
        if self.context.ledger.get_executable_payload_bytes() >= min_bytes {
            let (mut result, start_time) = (None, Instant::now());
            self.build_payload(block_context, &[], &content, |built| result = Some(built));
            let expiry_time = self.get_time() + start_time.elapsed() * EARLY_PAYLOAD_AGE_FACTOR;
            self.early_payload = result.map(|built| EarlyPayload { content, built, expiry_time });
        }
    }

    fn answer_payload_request(&mut self, request: PayloadRequest) {
        let PayloadRequest { request_id, parent, height, version, timestamp_ms, fee_change, rewarded_miners, content } =
            request;
        let block_context = BlockContext { parent, height, version, timestamp_ms, fee_change };
        let built = (self.early_payload.take())
            .filter(|early| early.content == content && self.get_time() < early.expiry_time)
            .and_then(|early| self.ledger.add_rewards(early.built, block_context, &rewarded_miners))
            .inspect(|_| tracing::debug!(height, "completed early payload"));
        let context = self.context.clone();
        let send_payload = |built: BuiltPayload| {
            context.send_to_consensus(ConsensusTask::PayloadBuilt { request_id, built: built.into() });
        };
        match built {
            Some(built) => send_payload(built),
            None => self.build_payload(block_context, &rewarded_miners, &content, send_payload),
        }
    }

    fn build_payload(
        &mut self,
        block_context: BlockContext,
        rewarded_miners: &[PublicKey],
        content: &PayloadContent,
        report_payload: impl FnOnce(BuiltPayload),
    ) {
        let selection = match content {
            PayloadContent::Given(transactions) => Selection::Given(transactions),
            &PayloadContent::Mempool { max_bytes, extra_age } => Selection::Mempool {
                arrived_by: self.get_time().saturating_sub(self.context.config.ledger.min_transaction_age + extra_age),
                max_bytes,
            },
        };
        let now = self.get_time();
        if let Selection::Mempool { arrived_by, .. } = selection {
            self.ledger.exclude_excess((now < self.excess_age_end_time).then(|| arrived_by.saturating_sub(EXCESS_AGE)));
        }
        let compute_unsent_time =
            |backlog: Duration| (!backlog.is_zero()).then(|| now.saturating_sub(backlog + BACKLOG_MARGIN));
        self.ledger.exclude_unsent(self.network.get_backlogs().map(compute_unsent_time));
        let start_time = Instant::now();
        let result = self.ledger.build_and_report_payload(block_context, rewarded_miners, selection, |built| {
            let (height, transaction_count) = (block_context.height, built.transactions().len());
            tracing::debug!(height, transaction_count, duration = ?start_time.elapsed(), "built payload");
            report_payload(built);
        });
        if let Err(error) = result {
            tracing::debug!(%error, "sync has overtaken a payload request");
        }
    }

    fn start_check(&mut self, block: Arc<Block>) {
        let payload = self.ledger.get_executed(&block.hash()).map(|executed| executed.transactions);
        if let Some(payload) = &payload {
            self.network.publish_payload(block.clone(), nilvara_types::build_outlined_payload(payload));
        }
        self.unchecked_blocks.entry(block.hash()).or_insert(UncheckedBlock { block, payload });
        self.execute_ready_blocks();
    }

    /// Executes every block that has its payload and an executed parent, parents first.
    fn execute_ready_blocks(&mut self) {
        let mut candidates: Vec<_> = self
            .unchecked_blocks
            .values()
            .filter_map(|entry| Some((entry.block.clone(), entry.payload.clone()?)))
            .collect();
        candidates.sort_unstable_by_key(|(block, _)| block.height());
        for (block, payload) in candidates {
            let (hash, start_time) = (block.hash(), Instant::now());
            let context = &self.context;
            let report_validity = |payload: &ExecutedPayload| {
                context.insert_tentative_block(&block, payload);
                context.send_input(Input::PayloadChecked { block: hash, verdict: PayloadVerdict::Valid });
                tracing::debug!(height = block.height(), duration = ?start_time.elapsed(), waiting = context.ledger.get_mempool_usage().waiting_count, "executed payload");
                context.histograms.observe_block(context.read_clocks(), &block);
            };
            match self.ledger.check_and_report_payload(&block, payload, self.get_time(), report_validity) {
                Ok(_) => {}
                Err(error) if error.is_invalid_block() => {
                    tracing::warn!(block = %hash, %error, "invalid payload");
                    context.send_input(Input::PayloadChecked { block: hash, verdict: PayloadVerdict::Invalid });
                }
                Err(_) => continue,
            }
            self.unchecked_blocks.remove(&hash);
        }
    }

    fn apply_batch(&mut self, batch: CommittedBatch, origin: BatchOrigin) -> anyhow::Result<()> {
        let CommittedBatch { mut blocks, proof, .. } = batch;
        blocks.retain(|(executed, _)| executed.block.height() > self.ledger.final_height());
        for (executed, _) in &blocks {
            self.snapshots.apply_final_block(&mut self.ledger, executed)?;
            self.network.release_transactions(executed.payload.clone());
        }
        let (height, hash) = (proof.headers[0].height, proof.headers[0].compute_hash());
        let blocks = blocks.into_iter().map(|(executed, _)| executed.block).collect();
        self.context.send_to_consensus(ConsensusTask::BlocksApplied { blocks, certificate: proof.certificate });
        match origin {
            BatchOrigin::Engine { is_final: true } if height > self.context.finality.borrow().height => {
                self.context.finality.send_modify(|state| {
                    (state.height, state.hash) = (height, hash);
                    state.record_report(std::time::Instant::now(), &self.context.genesis.parameters);
                });
                tracing::debug!(height, %hash, "final block");
                tracing::trace!(target: "phase", height, block = hash.get_prefix(), "final");
            }
            BatchOrigin::Engine { .. } => {}
            BatchOrigin::Sync => self.context.send_to_sync(SyncInput::Applied),
        }
        self.drop_stored_heights();
        Ok(())
    }

    fn install_snapshot(
        &mut self,
        VerifiedSnapshot { metadata, importer, .. }: VerifiedSnapshot,
    ) -> anyhow::Result<()> {
        self.context.state_store.closing_states.capture_state(&mut self.ledger);
        self.ledger.install_snapshot(importer)?;
        self.context.state_store.closing_states.remove_unneeded_states(&self.context.store);
        tracing::info!(height = metadata.block.height(), "installed a snapshot");
        let snapshot = Some(ChainSnapshot { block: metadata.block, chain_state: metadata.chain_state });
        if has_current_rules(&self.context.genesis, snapshot.as_ref()) {
            self.context.send_to_consensus(ConsensusTask::StartEngine(snapshot));
        }
        self.context.send_to_sync(SyncInput::Applied);
        self.drop_stored_heights();
        Ok(())
    }

    fn drop_stored_heights(&mut self) {
        let height = self.ledger.final_height();
        self.context.tentative_blocks.write().retain(|_, executed| executed.block.height() > height);
        self.unchecked_blocks.retain(|_, unchecked| unchecked.block.height() > height);
        self.network.prune(height);
        self.execute_ready_blocks();
    }

    pub fn admit_queued_batches(&mut self, submissions: &Receiver<Vec<Submission>>) {
        let mut operation_count = 0;
        for batch in submissions.try_iter().take(submissions.len()) {
            let transactions = batch.iter().flat_map(|submission| &submission.transactions);
            operation_count += transactions.map(|transaction| transaction.count_operations()).sum::<usize>();
            self.admit_batch(batch);
            if operation_count >= ADMISSION_OPERATION_COUNT {
                break;
            }
        }
    }

    pub fn admit_batch(&mut self, batch: Vec<Submission>) {
        time_task("Admit", || batch.into_iter().for_each(|submission| self.admit_submission(submission)));
        self.last_admission_time = Instant::now();
    }

    fn admit_submission(&mut self, submission: Submission) {
        let now = self.get_time();
        admit_submission(&self.context, &self.network, submission, |transactions, origin| {
            self.ledger.admit_transactions(transactions, origin, now).into_iter().map(Some).collect()
        });
    }

    fn regossip_transactions(&mut self) {
        let (now, reason) = (self.get_time(), self.context.consensus_status.read().withheld_reason);
        let is_congested = self.network.is_overloaded()
            || self.network.is_congested()
            || self.network.get_backlogs() != [Duration::ZERO; 2];
        if self.network.is_congested() {
            self.excess_age_end_time = now + EXCESS_AGE_TIMEOUT;
        }
        let fees = self.context.ledger.get_fees();
        if is_congested || self.context.ledger.limits_any_sender() || fees.base_fee > fees.operation_fee {
            self.ledger.record_congestion(now);
        }
        let expected_wait =
            REGOSSIP_INTERVAL + Duration::from_millis(self.context.genesis.parameters.block_interval_ms);
        let Some(arrived_by) = self.regossip_policy.poll_arrival_limit(now, reason, is_congested, expected_wait) else {
            return;
        };
        let mut waiting = self.ledger.list_local_waiting(arrived_by, MAX_REGOSSIP_COUNT);
        if !waiting.is_empty() {
            waiting.truncate(compute_regossip_count(waiting.len(), self.ledger.count_regossip_candidates()));
            publish_transactions(&self.context, &self.network, waiting, None);
        }
    }
}

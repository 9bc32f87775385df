//! The writer's interface: admission, and the life cycle of a block's payload.

mod batches;
mod fees;
mod omissions;
mod rewards;

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::Duration,
};

use nilvara_state::{Backend, MemoryBackend, run_concurrently};
use nilvara_types::{
    Block, BlockHeader, Genesis, Hash, OpeningBalance, OpeningBalances, Payload, PayloadCommitment, PublicKey,
    Transaction, compute_transactions_root,
};
use parking_lot::RwLock;

use crate::{
    Admission, AdmissionError, BlockContext, ExecutedPayload, GenesisError, LedgerReader, MempoolLimits, Origin,
    PastState, PayloadError, Selection, SnapshotError, SnapshotExport, SnapshotImporter,
    admission::{Fees, WINDOW_MARGIN_HEIGHTS, check_includable, is_admissible_signer},
    arrival_order::Arrival,
    block_tree::{BlockTree, TentativeBlock},
    execution::{ExecutionResults, Executor, count_payload_bytes},
    instructions::InstructionFeed,
    loaded_accounts::AddressFilter,
    mempool::{Access, EntryIndex, Mempool, get_slot},
    prefetch::{prefetch_senders, split_batches},
    recent_payloads::RecentPayloads,
    records::StateReader,
    selection::{Candidates, SelectionLimits, select_transactions},
    snapshot::StateSummary,
    state::{Delta, InitialState, State},
    tables::Tables,
};

/// How often a congested mempool is checked for transactions that count as executable and no longer are.
const CONGESTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Tentative blocks are hashed only this close to a snapshot height, because a discarded one is then hashed twice in vain.
const SUMMARY_LEAD_HEIGHTS: u64 = 3;

/// An executed payload whose block has no hash yet. It may be dropped; admission treats it as the tip until the next
/// payload is built or checked.
pub struct BuiltPayload {
    commitment: PayloadCommitment,
    rewarded_miners: Vec<PublicKey>,
    /// The ledger times with which the block has the same results, apart from the demand.
    equivalent_times: RangeInclusive<u64>,
    context: BlockContext,
    use_unit_count: u64,
    payload: ExecutedPayload,
    summary: Option<StateSummary>,
    /// Includes the accounts that the execution has loaded. A reward to another account commutes with the transactions.
    addresses: AddressFilter,
    /// Set before the ledger's next call.
    delta: Arc<OnceLock<Arc<Delta>>>,
}

impl BuiltPayload {
    fn fits_context(&self, context: BlockContext) -> bool {
        BlockContext { timestamp_ms: self.context.timestamp_ms, ..context } == self.context
            && self.equivalent_times.contains(&context.timestamp_ms)
    }

    fn get_delta(&self) -> &Arc<Delta> {
        self.delta.get().expect("the ledger has finished building the payload")
    }

    pub fn commitment(&self) -> PayloadCommitment {
        self.commitment
    }

    pub fn payload(&self) -> &ExecutedPayload {
        &self.payload
    }

    pub fn transactions(&self) -> &Payload {
        &self.payload.transactions
    }
}

/// The final state, the states of the validated tentative blocks, and the mempool.
pub struct Ledger {
    genesis: Arc<Genesis>,
    state: State,
    tree: BlockTree,
    mempool: Arc<RwLock<Mempool>>,
    instruction_feed: Arc<InstructionFeed>,
    recent_payloads: Arc<RecentPayloads>,
    /// The summary of the final state, if it has been computed.
    final_summary: Option<StateSummary>,
    next_eviction_time: Duration,
    next_congestion_check_time: Duration,
    /// The oldest executable transaction at the last check, if the mempool was congested.
    oldest_executable: Option<Arrival>,
    /// The result of the next [`Self::take_evicted`].
    evicted: Vec<Transaction>,
}

impl Ledger {
    /// Keeps the state in memory.
    pub fn from_genesis(
        genesis: Arc<Genesis>,
        balances: &[OpeningBalance],
        limits: MempoolLimits,
    ) -> Result<Self, GenesisError> {
        Self::load_genesis(genesis, Arc::new(balances.to_vec()), &MemoryBackend::default(), limits)
    }

    pub fn load_genesis(
        genesis: Arc<Genesis>,
        balances: Arc<dyn OpeningBalances>,
        backend: &dyn Backend,
        limits: MempoolLimits,
    ) -> Result<Self, GenesisError> {
        let (initial, block) = (InitialState::from_genesis(&genesis, balances, backend)?, genesis.build_block());
        let state = State::new(initial, block.header()).expect("the opening state has its globals");
        Ok(Self::new(genesis, state, block.header(), limits))
    }

    pub fn from_snapshot(
        genesis: Arc<Genesis>,
        importer: SnapshotImporter,
        limits: MempoolLimits,
    ) -> Result<Self, SnapshotError> {
        let header = importer.header.clone();
        Ok(Self::new(genesis, importer.into_state()?, &header, limits))
    }

    fn new(genesis: Arc<Genesis>, state: State, final_header: &BlockHeader, limits: MempoolLimits) -> Self {
        let tree = BlockTree::new(final_header);
        let mut mempool = Mempool::new(limits, &genesis);
        mempool.set_fees(Fees::read(&genesis, &state.tables.read()));
        let mempool = Arc::new(RwLock::new(mempool));
        Self {
            genesis,
            state,
            tree,
            mempool,
            instruction_feed: Arc::default(),
            recent_payloads: Arc::default(),
            final_summary: None,
            next_eviction_time: Duration::ZERO,
            next_congestion_check_time: Duration::ZERO,
            oldest_executable: None,
            evicted: Vec::new(),
        }
    }

    /// Advances the final state to a snapshot and discards every tentative block. Readers remain valid, and admitted
    /// transactions remain unless the snapshot has consumed their slots or replaced their keys.
    pub fn install_snapshot(&mut self, importer: SnapshotImporter) -> Result<(), SnapshotError> {
        let (height, final_height) = (importer.header.height, self.tree.final_height);
        if height < final_height {
            return Err(SnapshotError::Outdated { height, final_height });
        }
        let tree = BlockTree::new(&importer.header);
        self.state.replace_state(importer.into_state()?);
        self.instruction_feed.record_replacement();
        self.final_summary = None;
        let old_tree = std::mem::replace(&mut self.tree, tree);
        self.release_blocks(old_tree.into_blocks());
        self.update_fees();
        let consumed: Vec<Transaction> = {
            let (tables, mempool) = (self.state.tables.read(), self.mempool.read());
            let transactions = mempool.list_transactions();
            transactions
                .filter(|entry| {
                    check_includable(&self.genesis, &tables, None, entry).is_err()
                        || self.check_window(&tables, entry, 0).is_err()
                })
                .cloned()
                .collect()
        };
        update_mempool(&self.mempool, &consumed, Access::Payments, |mempool, transaction| {
            mempool.remove_transaction(transaction.id())
        });
        let senders = BTreeSet::from_iter(self.mempool.read().list_transactions().map(|entry| *entry.sender()));
        senders.iter().for_each(|sender| self.evict_unauthorized(sender));
        Ok(())
    }

    pub fn reader(&self) -> LedgerReader {
        let (genesis, tables, mempool) = (self.genesis.clone(), self.state.tables.clone(), self.mempool.clone());
        let (instruction_feed, recent_payloads) = (self.instruction_feed.clone(), self.recent_payloads.clone());
        LedgerReader { genesis, tables, mempool, instruction_feed, recent_payloads }
    }

    pub fn final_height(&self) -> u64 {
        self.tree.final_height
    }

    pub fn final_hash(&self) -> Hash {
        self.tree.final_hash
    }

    /// Offers verified transactions to the mempool. Returns one result per transaction.
    pub fn admit_transactions(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
        now: Duration,
    ) -> Vec<Result<Admission, AdmissionError>> {
        let tables = self.state.tables.read();
        self.mempool.write().state_cell_count = tables.globals.counts.estimate_cell_count();
        let mut results = Vec::with_capacity(transactions.len());
        for batch in split_batches(transactions) {
            prefetch_senders(&tables.records, &self.state.tip, batch);
            update_mempool(&self.mempool, batch, Access::Admission, |mempool, transaction| {
                results.push(self.admit_transaction(&tables, mempool, transaction, origin, now));
            });
        }
        results
    }

    fn admit_transaction(
        &self,
        tables: &Tables,
        mempool: &mut Mempool,
        transaction: &Transaction,
        origin: Origin,
        now: Duration,
    ) -> Result<Admission, AdmissionError> {
        let tip = &self.state.tip;
        let sender_state = check_includable(&self.genesis, tables, Some(tip), transaction)?;
        self.check_window(tables, transaction, WINDOW_MARGIN_HEIGHTS)?;
        if !is_admissible_signer(tables, tip, transaction) {
            return Err(AdmissionError::Unauthorized);
        }
        if transaction.as_plain().is_none_or(|plain| plain.approvals().is_some()) {
            // After a key rotation, the same id with new signatures must not count as a duplicate.
            let (id, policies) = (transaction.id(), tables.view_state(Some(tip)));
            let is_outdated = |other: &Transaction| other.id() == id && !policies.is_transaction_authorized(other);
            if mempool.list_waiting_in_slot(get_slot(id)).any(is_outdated)
                && policies.is_transaction_authorized(transaction)
            {
                mempool.remove_transaction(id);
            }
        }
        mempool.admit_transaction(transaction, origin, sender_state, now)
    }

    /// Keeps the traffic around `now` from raising any account's fair share.
    pub fn record_congestion(&mut self, now: Duration) {
        self.mempool.write().traffic.record_congestion(now);
    }

    /// Keeps the transactions of local clients that arrived at or after the time of their priority out of built payloads, because
    /// no peer has them yet.
    pub fn exclude_unsent(&mut self, unsent_times: [Option<Duration>; 2]) {
        self.mempool.write().unsent_times = unsent_times;
    }

    /// Keeps the excess transactions that arrived at or after `excess_time` out of built payloads. Congested links carry them last.
    pub fn exclude_excess(&mut self, excess_time: Option<Duration>) {
        self.mempool.write().excess_time = excess_time;
    }

    /// Returns up to `max_count` transactions of local clients that arrived by `arrived_by`, and that no validated block
    /// contains or that a discarded block contained: the executable ones, and then the others, each oldest first.
    pub fn list_local_waiting(&self, arrived_by: Duration, max_count: usize) -> Vec<Transaction> {
        self.mempool.read().list_local_waiting(arrived_by).take(max_count).cloned().collect()
    }

    /// Counts the transactions that [`Self::list_local_waiting`] would return for any origin and arrival time.
    pub fn count_regossip_candidates(&self) -> usize {
        self.mempool.read().count_regossip_candidates()
    }

    /// Evicts transactions that follow a sequence gap or an unpayable fee: after `stale_timeout`, or without a timeout if
    /// they congest the mempool. Returns their number. May be called often.
    pub fn evict_stale(&mut self, now: Duration) -> usize {
        let timed_out = self.list_timed_out(now);
        let timed_out_count = self.evict_transactions(timed_out);
        let congesting = self.list_congesting(now);
        timed_out_count + self.evict_transactions(congesting)
    }

    /// Returns the transactions that were evicted since the last call. They may be admitted again.
    pub fn take_evicted(&mut self) -> Vec<Transaction> {
        std::mem::take(&mut self.evicted)
    }

    /// Scans at most four times per `stale_timeout`.
    fn list_timed_out(&mut self, now: Duration) -> Vec<Transaction> {
        let mempool = self.mempool.read();
        let timeout = mempool.limits.stale_timeout;
        let Some(arrived_by) = now.checked_sub(timeout).filter(|_| now >= self.next_eviction_time) else {
            return Vec::new();
        };
        self.next_eviction_time = now + timeout / 4;
        mempool.list_stale(&self.genesis, &self.state, arrived_by)
    }

    /// Returns the transactions of a congested mempool that count as executable and no longer are. Leaders select oldest
    /// first, so it scans only if no block has taken the oldest one since the last check.
    fn list_congesting(&mut self, now: Duration) -> Vec<Transaction> {
        if now < self.next_congestion_check_time {
            return Vec::new();
        }
        self.next_congestion_check_time = now + CONGESTION_CHECK_INTERVAL;
        let mempool = self.mempool.read();
        let oldest = mempool.limits_any_sender().then(|| mempool.find_oldest_executable()).flatten();
        if std::mem::replace(&mut self.oldest_executable, oldest) != oldest || oldest.is_none() {
            return Vec::new();
        }
        let mut stale = mempool.list_stale(&self.genesis, &self.state, now);
        stale.retain(|transaction| mempool.counts_as_executable(transaction.id()));
        stale
    }

    /// Selects and executes the transactions of a block.
    pub fn build_payload(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        selection: Selection,
    ) -> Result<BuiltPayload, PayloadError> {
        let mut result = None;
        self.build_and_report_payload(context, rewarded_miners, selection, |built| result = Some(built))?;
        Ok(result.expect("a build without an error reports its payload"))
    }

    /// Like [`Self::build_payload`], but calls `report_payload` as soon as the commitment is known, so that the proposal does not
    /// wait for the update of the tip.
    pub fn build_and_report_payload(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        selection: Selection,
        report_payload: impl FnOnce(BuiltPayload),
    ) -> Result<(), PayloadError> {
        let parent_version = self.tree.check_context(context)?;
        self.tree.activate_branch(&mut self.state, &context.parent)?;
        self.tree.mark_superseded_rivals(&self.state);
        let (mempool, funding_timeout) = (&self.mempool, self.mempool.read().limits.funding_timeout);
        let candidates = match selection {
            Selection::Mempool { arrived_by, .. } => Candidates {
                get_balance: Box::new(|index| mempool.read().get_payer_balance(index)),
                ..mempool.read().list_candidates(&self.tree, arrived_by)
            },
            Selection::Given(transactions) => Candidates::from_given(transactions),
        };
        let max_payload_bytes = self.genesis.parameters.max_payload_bytes;
        let mut proposal = self.instruction_feed.get_proposal();
        let active_blocks = self.tree.list_active_blocks();
        proposal
            .later_blocks
            .extend(active_blocks.map(|block| (block.height, block.delta.instruction_changes.clone())));
        let max_signed_bytes = max_payload_bytes - proposal.compute_reserved_bytes(max_payload_bytes);
        let limits = SelectionLimits::new(selection, max_signed_bytes, funding_timeout);
        let mut executor = Executor::new(&self.genesis, &mut self.state, parent_version, context, rewarded_miners);
        let mut transactions = select_transactions(&mut executor, &candidates, limits);
        executor.append_resolutions(&mut transactions, &proposal, selection);
        let ExecutionResults { transactions_root, rejections, equivalent_times, base_fee, use_unit_count, .. } =
            executor.take_results();
        // They are deallocated after the report.
        let _transactions = { candidates }.transactions;
        debug_assert_eq!(transactions_root, compute_transactions_root(&transactions));
        let commitment = PayloadCommitment {
            transaction_count: transactions.len() as u32,
            transactions_root,
            rejections_hash: rejections.compute_hash(),
            state_root: None,
            base_fee,
        };
        let delta = Arc::new(OnceLock::new());
        let built = BuiltPayload {
            commitment,
            rewarded_miners: rewarded_miners.to_vec(),
            equivalent_times,
            context,
            use_unit_count,
            payload: ExecutedPayload { transactions: Arc::new(transactions), rejections: Arc::new(rejections) },
            summary: None,
            addresses: executor.build_address_filter(),
            delta: delta.clone(),
        };
        let update_tip = || self.tree.unbound_delta = Some(delta.get_or_init(|| executor.into_delta().into()).clone());
        if self.genesis.parameters.is_snapshot_height(context.height) {
            update_tip();
            report_payload(self.add_summary(built));
        } else {
            report_payload(built);
            update_tip();
        }
        Ok(())
    }

    /// The delta of `built` must be applied.
    fn add_summary(&mut self, mut built: BuiltPayload) -> BuiltPayload {
        built.summary = self.build_summary_if_due(built.context.height);
        built.commitment.state_root = built.summary.as_ref().map(StateSummary::compute_root);
        built
    }

    /// Records `built` as the payload of `block`, whose votes must be those that it rewarded, in the same order.
    pub fn bind_payload(
        &mut self,
        built: BuiltPayload,
        block: &Block,
        now: Duration,
    ) -> Result<ExecutedPayload, PayloadError> {
        let context = BlockContext::from_block(block);
        if built.context != context
            || block.header().payload != built.commitment
            || block.body().list_rewarded_miners() != built.rewarded_miners
        {
            return Err(PayloadError::BuiltPayloadMismatch);
        }
        if let Some(payload) = self.get_executed(&block.hash()) {
            return Ok(payload);
        }
        self.tree.check_context(context)?;
        let (BlockContext { parent, height, version, timestamp_ms, .. }, delta) = (context, built.get_delta().clone());
        let BuiltPayload { payload, summary, .. } = built;
        let tentative =
            TentativeBlock { hash: block.hash(), parent, height, version, timestamp_ms, payload, delta, summary };
        let payload = tentative.payload.clone();
        let first_arrival = record_inclusions(&self.mempool, block, &payload, now);
        self.record_policy_changes(&tentative);
        self.tree.insert_block(tentative, first_arrival);
        self.prepare_summary(context.height);
        Ok(payload)
    }

    /// Executes `transactions` on the parent of `block` and, if they match its header, records it as a tentative block.
    /// A block that is already recorded is not executed again. An error changes nothing.
    pub fn check_payload(
        &mut self,
        block: &Block,
        transactions: Payload,
        now: Duration,
    ) -> Result<ExecutedPayload, PayloadError> {
        self.check_and_report_payload(block, transactions, now, |_| {})
    }

    /// Like [`Self::check_payload`], but calls `report_validity` as soon as the block is known to be valid, so that the
    /// prepare does not wait for the updates of the tip and the mempool.
    pub fn check_and_report_payload(
        &mut self,
        block: &Block,
        transactions: Payload,
        now: Duration,
        report_validity: impl FnOnce(&ExecutedPayload),
    ) -> Result<ExecutedPayload, PayloadError> {
        if let Some(payload) = self.get_executed(&block.hash()) {
            report_validity(&payload);
            return Ok(payload);
        }
        let mempool = self.mempool.clone();
        let record_inclusions = |payload: &ExecutedPayload| record_inclusions(&mempool, block, payload, now);
        let (tentative, first_arrival) = self.execute_block(block, transactions, report_validity, record_inclusions)?;
        let payload = tentative.payload.clone();
        self.record_policy_changes(&tentative);
        self.tree.push_tip(tentative, first_arrival);
        self.prepare_summary(block.height());
        Ok(payload)
    }

    /// Returns the payload of a validated tentative block.
    pub fn get_executed(&self, block: &Hash) -> Option<ExecutedPayload> {
        self.tree.get_block(block).ok().map(|block| block.payload.clone())
    }

    /// Finalizes a validated child of the final block, and discards the blocks that conflict with it. Readers see the
    /// new balances at once and no longer find its transactions pending, so the block should be durable by now.
    pub fn finalize_block(&mut self, block: &Hash) -> Result<ExecutedPayload, PayloadError> {
        let (block, conflicting_blocks) = self.tree.finalize_block(&mut self.state, block)?;
        self.final_summary = block.summary;
        let transactions = &block.payload.transactions;
        let ((), rival_indexes) = run_concurrently(
            transactions.len(),
            || self.state.release_delta(&block.delta),
            || remove_slots(&self.mempool, transactions),
        );
        self.instruction_feed.record_block(block.height, &block.delta);
        self.release_blocks(conflicting_blocks);
        self.update_fees();
        self.remove_invalid_batches(rival_indexes);
        self.remove_policy_changes(&block.hash);
        BTreeSet::from_iter(&block.delta.policy_changes).into_iter().for_each(|sender| self.evict_unauthorized(sender));
        self.recent_payloads.push_payload(block.hash, block.payload.clone());
        Ok(block.payload)
    }

    /// Checks and finalizes a child of the final block in one step, for replay and sync. Its transactions never enter
    /// the mempool.
    pub fn apply_final(&mut self, block: &Block, transactions: Payload) -> Result<ExecutedPayload, PayloadError> {
        if block.parent() != self.tree.final_hash {
            return Err(PayloadError::NotChildOfFinal(block.hash()));
        }
        if self.tree.get_block(&block.hash()).is_err() {
            let (tentative, ()) = self.execute_block(block, transactions, |_| {}, |_| {})?;
            self.tree.push_tip(tentative, Duration::ZERO);
        }
        self.finalize_block(&block.hash())
    }

    /// Discards tentative blocks with their descendants. Ignores unknown hashes.
    pub fn discard_blocks(&mut self, blocks: &[Hash]) {
        for hash in blocks {
            let removed_blocks = self.tree.discard_subtree(&mut self.state, hash);
            self.release_blocks(removed_blocks);
        }
    }

    /// Captures the final state. At a snapshot height, its manifest matches the final header's `state_root`.
    pub fn export_snapshot(&mut self) -> SnapshotExport {
        let summary = self.final_summary.get_or_insert_with(|| {
            self.tree.revert_to_final(&mut self.state);
            StateSummary::from_tip(&mut self.state)
        });
        SnapshotExport::new(&mut self.state.records, summary.clone(), self.tree.final_height)
    }

    /// Fails once a full disk has left so many changes in memory that the caller should stop.
    pub fn check_state_writes(&self) -> Result<(), nilvara_state::StoreError> {
        self.state.records.check_writes()
    }

    /// Preserves the final accounts in a checkpoint with `label`.
    pub fn capture_state(&mut self, label: &str) -> PastState {
        PastState::new(self.state.records.create_checkpoint(label))
    }

    /// Like [`Self::capture_state`], for an earlier state whose cells had `values`, by row. Returns `None` once a block of
    /// version 4 is final, because the rows are then forgotten.
    pub fn capture_legacy_state(&self, values: &[u64], backend: &dyn Backend, label: &str) -> Option<PastState> {
        let (tip, records) = self.state.tip.legacy.as_ref()?.build_earlier_state(values)?;
        Some(PastState::new(crate::snapshot::load_records(backend, &tip, records).ok()?.create_checkpoint(label)))
    }

    /// Checks every rule of a payload. On success its delta remains applied, and `record_payload` has run, possibly on another
    /// thread.
    fn execute_block<T: Send>(
        &mut self,
        block: &Block,
        transactions: Payload,
        report_validity: impl FnOnce(&ExecutedPayload),
        record_payload: impl Fn(&ExecutedPayload) -> T + Sync,
    ) -> Result<(TentativeBlock, T), PayloadError> {
        let (parent, height, stated) = (block.parent(), block.height(), block.header().payload);
        let context = BlockContext::from_block(block);
        let parent_version = self.tree.check_context(context)?;
        if transactions.len() != stated.transaction_count as usize {
            return Err(PayloadError::TransactionCount {
                actual: transactions.len(),
                stated: stated.transaction_count,
            });
        }

        self.tree.activate_branch(&mut self.state, &parent)?;
        self.tree.mark_superseded_rivals(&self.state);
        let rewarded_miners = block.body().list_rewarded_miners();
        let mut executor = Executor::new(&self.genesis, &mut self.state, parent_version, context, &rewarded_miners);
        let transaction_count = transactions.len();
        let (result, results) = (executor.execute_payload(transactions.clone()), executor.take_results());
        let (root, byte_count) = match result {
            Ok(_) => (results.transactions_root, results.payload_bytes),
            Err(_) => (compute_transactions_root(&transactions), count_payload_bytes(&transactions)),
        };
        let encoding_result = check_encoding(&stated, root, byte_count, self.genesis.parameters.max_payload_bytes);
        let payload =
            encoding_result.and(result).and_then(|transactions| check_results(&stated, transactions, results));
        let mut report_validity = Some(report_validity);
        let mut report_once = |payload| report_validity.take().into_iter().for_each(|report| report(payload));
        let needs_state_root = stated.state_root.is_some() || self.genesis.parameters.is_snapshot_height(height);
        let valid_payload = payload.as_ref().ok().filter(|_| !needs_state_root);
        valid_payload.into_iter().for_each(&mut report_once);
        let (delta, recorded) =
            run_concurrently(transaction_count, || executor.into_delta(), || valid_payload.map(&record_payload));
        let (payload, summary) = (payload.as_ref().map_err(Clone::clone))
            .and_then(|payload| Ok((payload, self.check_state_root(stated.state_root, height)?)))
            .inspect_err(|_| self.state.revert_delta(&delta))?;
        report_once(payload);
        let tentative = TentativeBlock {
            hash: block.hash(),
            parent,
            height,
            version: context.version,
            timestamp_ms: context.timestamp_ms,
            payload: payload.clone(),
            delta: delta.into(),
            summary,
        };
        Ok((tentative, recorded.unwrap_or_else(|| record_payload(payload))))
    }

    /// Compares the state at the tip, which has `height`, with `stated`, and returns its summary.
    fn check_state_root(&mut self, stated: Option<Hash>, height: u64) -> Result<Option<StateSummary>, PayloadError> {
        let summary = self.build_summary_if_due(height);
        let expected = summary.as_ref().map(StateSummary::compute_root);
        if expected == stated { Ok(summary) } else { Err(PayloadError::StateRoot { stated, expected }) }
    }

    /// Starts to hash the active branch, which has `height`, if a state root will soon be due.
    fn prepare_summary(&mut self, height: u64) {
        if (1..=SUMMARY_LEAD_HEIGHTS).any(|lead| self.genesis.parameters.is_snapshot_height(height + lead)) {
            self.state.records.prepare_manifest(&self.state.tip.overlay);
        }
    }

    fn build_summary_if_due(&mut self, height: u64) -> Option<StateSummary> {
        self.genesis.parameters.is_snapshot_height(height).then(|| StateSummary::from_tip(&mut self.state))
    }

    fn record_policy_changes(&self, block: &TentativeBlock) {
        self.mempool.write().policy_changes.extend(block.delta.policy_changes.iter().map(|key| (*key, block.hash)));
    }

    fn release_blocks(&self, blocks: impl IntoIterator<Item = TentativeBlock>) {
        for block in blocks {
            update_mempool(
                &self.mempool,
                block.payload.get_signed_transactions(),
                Access::Entry,
                |mempool, transaction| {
                    mempool.remove_inclusion(transaction.id(), &block.hash);
                },
            );
            self.remove_policy_changes(&block.hash);
        }
    }

    fn remove_policy_changes(&self, block: &Hash) {
        self.mempool.write().policy_changes.retain(|change| change.1 != *block);
    }

    /// Keeps replaced keys from occupying the slots and the fee budget of `sender`.
    fn evict_unauthorized(&mut self, sender: &PublicKey) {
        let tables = self.state.tables.read();
        let is_unauthorized = |transaction: &&Transaction| !is_admissible_signer(&tables, &self.state.tip, transaction);
        let evicted: Vec<_> =
            self.mempool.read().list_waiting_of_account(sender).filter(is_unauthorized).cloned().collect();
        drop(tables);
        self.evict_transactions(evicted);
    }

    /// Returns the number of `transactions`.
    fn evict_transactions(&mut self, transactions: Vec<Transaction>) -> usize {
        update_mempool(&self.mempool, &transactions, Access::Payments, |mempool, transaction| {
            mempool.remove_transaction(transaction.id())
        });
        self.evicted.extend_from_slice(&transactions);
        transactions.len()
    }
}

/// Returns the arrival time of the oldest transaction of `payload`, which is that of `block`.
fn record_inclusions(mempool: &RwLock<Mempool>, block: &Block, payload: &ExecutedPayload, now: Duration) -> Duration {
    let (reference, mut first_arrival) = (Arc::new((block.height(), block.hash())), Duration::MAX);
    update_mempool(mempool, payload.get_signed_transactions(), Access::Entry, |mempool, transaction| {
        first_arrival = first_arrival.min(mempool.add_inclusion(transaction, &reference, now));
    });
    first_arrival
}

/// Returns the entries that may share a payment id with `transactions`.
fn remove_slots(mempool: &RwLock<Mempool>, transactions: &[Transaction]) -> Vec<EntryIndex> {
    let mut rival_indexes = Vec::new();
    update_mempool(mempool, transactions, Access::Payments, |mempool, transaction| {
        mempool.remove_final_slot(transaction.id());
        rival_indexes.extend(transaction.as_batch().into_iter().flat_map(|batch| mempool.list_rival_indexes(batch)));
    });
    rival_indexes
}

/// Calls `update` for each transaction, and releases the lock between batches.
fn update_mempool(
    mempool: &RwLock<Mempool>,
    transactions: &[Transaction],
    access: Access,
    mut update: impl FnMut(&mut Mempool, &Transaction),
) {
    for batch in split_batches(transactions) {
        mempool.read().prefetch_batch(batch, access);
        let mut mempool = mempool.write();
        batch.iter().for_each(|transaction| update(&mut mempool, transaction));
    }
}

/// Compares the `root` of a payload with that in `stated`, and its `byte_count` with `limit`.
fn check_encoding(stated: &PayloadCommitment, root: Hash, byte_count: u64, limit: u64) -> Result<(), PayloadError> {
    if root != stated.transactions_root {
        return Err(PayloadError::TransactionsRoot);
    }
    if byte_count > limit { Err(PayloadError::TooLarge { byte_count, limit }) } else { Ok(()) }
}

/// Compares `results` with `stated`, apart from its state root.
fn check_results(
    stated: &PayloadCommitment,
    transactions: Payload,
    results: ExecutionResults,
) -> Result<ExecutedPayload, PayloadError> {
    if results.base_fee != stated.base_fee {
        return Err(PayloadError::BaseFee { stated: stated.base_fee, expected: results.base_fee });
    }
    if results.rejections.compute_hash() != stated.rejections_hash {
        return Err(PayloadError::RejectionsHash);
    }
    Ok(ExecutedPayload { transactions, rejections: Arc::new(results.rejections) })
}

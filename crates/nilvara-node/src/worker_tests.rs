//! The consensus, storage and ledger threads together, with a scripted engine.

use std::{sync::Arc, thread, time::Duration};

use crossbeam_channel::{Receiver, Sender, unbounded};
use nilvara_config::NodeConfig;
use nilvara_consensus::*;
use nilvara_core::sync::{
    SyncEffect, SyncSetup, Synchronizer, VerifiedSnapshot,
    test_history::{TestHistory, create_key},
};
use nilvara_ledger::{Ledger, MempoolLimits, SnapshotImporter};
use nilvara_network::{Network, NetworkSetup};
use nilvara_storage::{Store, StoreOptions};
use nilvara_types::*;

use crate::{
    consensus_worker::{ConsensusTask, ConsensusWorker},
    context::Context,
    engine_launcher::EngineLauncher,
    ledger_worker::{ADMISSION_OPERATION_COUNT, EARLY_PAYLOAD_DIVISOR, LedgerTask, LedgerWorker},
    storage_worker::{BatchOrigin, StorageTask, StorageWorker},
    sync_worker::SyncWorker,
    verifier::{Submission, Submitter, run_verifier},
};

const TIMEOUT: Duration = Duration::from_secs(120);
const RISK: BlockRisk = BlockRisk { vote_risk: None, signer_risk: 0.0 };

/// Forwards its inputs to the test, and returns the test's effects and status.
#[derive(Clone)]
struct ScriptedEngine(Sender<Input>, Receiver<Effect>, Arc<parking_lot::Mutex<ConsensusStatus>>);

impl Engine for ScriptedEngine {
    fn handle_input(&mut self, _now: Now, input: Input) {
        self.0.send(input).ok();
    }

    fn poll_effects(&mut self, _now: Now, effects: &mut Vec<Effect>) -> Duration {
        effects.extend(self.1.try_iter());
        Duration::MAX
    }

    fn get_status(&self, _now: Now) -> ConsensusStatus {
        self.2.lock().clone()
    }
}

fn build_history(last_height: u64, fork_height: Option<u64>) -> TestHistory {
    TestHistory::new(100, 4, 1).with_blocks(last_height, fork_height)
}

/// Returns a lock, and a queue that gets the tasks of `tasks` while it is unlocked.
fn gate_queue<T: Send + 'static>(tasks: Receiver<T>) -> (Arc<parking_lot::Mutex<()>>, Receiver<T>) {
    let (gate, (sender, receiver)) = (Arc::new(parking_lot::Mutex::new(())), unbounded());
    let thread_gate = gate.clone();
    let tasks = tasks.into_iter().inspect(move |_| drop(thread_gate.lock()));
    thread::spawn(move || tasks.for_each(|task| drop(sender.send(task))));
    (gate, receiver)
}

fn start_network(context: &Context) -> Network {
    let (mut config, network_id) = (context.config.network.clone(), context.network_id);
    config.listen_address = ([127, 0, 0, 1], 0).into();
    let setup = NetworkSetup { config, network_id, max_payload_bytes: 1 << 20, address_file: None };
    nilvara_network::start(setup, |_| true).unwrap()
}

struct Node {
    context: Arc<Context>,
    history: TestHistory,
    inputs: Receiver<Input>,
    engine_setups: Receiver<EngineSetup>,
    effects: Sender<Effect>,
    engine_status: Arc<parking_lot::Mutex<ConsensusStatus>>,
    submissions: Sender<Vec<Submission>>,
    /// The ledger thread gets no task while this is locked.
    ledger_gate: Arc<parking_lot::Mutex<()>>,
    /// The same for the storage thread.
    storage_gate: Arc<parking_lot::Mutex<()>>,
    _directory: tempfile::TempDir,
}

fn open_state(
    ledger: &Ledger,
    directory: &std::path::Path,
) -> (nilvara_ledger::LedgerReader, crate::state_store::StateStore) {
    let config = NodeConfig { data_directory: directory.into(), ..NodeConfig::default() };
    (ledger.reader(), crate::state_store::StateStore::open(&config, || {}).unwrap())
}

impl Node {
    fn start() -> Self {
        let (node, ledger, tasks, submissions) = Self::start_without_ledger();
        thread::spawn(move || ledger.run_tasks(&tasks, &submissions));
        node
    }

    /// Also returns the ledger's worker, which has no thread, and its queues.
    fn start_without_ledger() -> (Self, LedgerWorker, Receiver<LedgerTask>, Receiver<Vec<Submission>>) {
        let (history, directory, key) =
            (build_history(6, None), tempfile::tempdir().unwrap(), create_key().public_key());
        let genesis = history.genesis.clone();
        let (store, recovered) = Store::open(directory.path(), &genesis, &key, StoreOptions::default()).unwrap();
        let ledger = Ledger::from_genesis(genesis.clone(), &history.balances, MempoolLimits::default()).unwrap();
        let config = NodeConfig::default();
        let (context, queues) = Context::new(
            config,
            genesis.clone(),
            key,
            store.create_reader(),
            open_state(&ledger, directory.path()),
            recovered.final_block,
        );
        let network = start_network(&context);

        let ((input_sender, inputs), (effects, effect_receiver)) = (unbounded(), unbounded());
        let engine = ScriptedEngine(input_sender, effect_receiver, Arc::default());
        let engine_status = engine.2.clone();
        let (setup_sender, engine_setups) = unbounded();
        let launcher = EngineLauncher {
            create_engine: Box::new(move |setup, _| {
                setup_sender.send(setup).ok();
                Ok(Box::new(engine.clone()))
            }),
            setup: EngineSetup::new(genesis, Arc::new(create_key()), [0; 32]),
            conflict: None,
        };
        context.send_to_consensus(ConsensusTask::StartEngine(None));
        let consensus = ConsensusWorker::new(context.clone(), network.clone(), launcher);
        let storage = StorageWorker::new(context.clone(), network.clone(), store);
        let ledger = LedgerWorker::new(context.clone(), network, ledger, Default::default());
        let (submissions, submission_receiver) = unbounded();
        let ((ledger_gate, gated_tasks), (storage_gate, storage_tasks)) =
            (gate_queue(queues.ledger), gate_queue(queues.storage));
        thread::spawn(move || consensus.run_tasks(&queues.consensus));
        thread::spawn(move || storage.run_tasks(&storage_tasks));
        let node = Self {
            context,
            history,
            inputs,
            engine_setups,
            effects,
            engine_status,
            submissions,
            ledger_gate,
            storage_gate,
            _directory: directory,
        };
        (node, ledger, gated_tasks, submission_receiver)
    }

    fn wait_for_input(&self, is_expected: impl Fn(&Input) -> bool) {
        while !is_expected(&self.inputs.recv_timeout(TIMEOUT).unwrap()) {}
    }

    fn wait_for_committed_blocks(&self, expected_heights: &[u64]) {
        self.wait_for_input(|input| {
            let Input::CommittedBlocks { blocks, .. } = input else { return false };
            assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.height())), expected_heights);
            true
        });
    }

    async fn wait_for_final_height(&self, height: u64) {
        let mut finality = self.context.finality.subscribe();
        tokio::time::timeout(TIMEOUT, finality.wait_for(|state| state.height == height)).await.unwrap().unwrap();
    }

    /// Sets the engine's status, which must have a new `final_height`, and returns the reason that the node publishes for it.
    fn publish_status(&self, final_height: u64, withheld_reason: Option<PendingReason>) -> Option<PendingReason> {
        *self.engine_status.lock() = ConsensusStatus { final_height, withheld_reason, ..ConsensusStatus::default() };
        while self.context.consensus_status.read().final_height != final_height {
            assert!(self.context.started_at.elapsed() < TIMEOUT, "final_height {final_height} is not published");
            self.context.send_input(Input::Syncing(false));
            thread::sleep(Duration::from_millis(10));
        }
        self.context.consensus_status.read().withheld_reason
    }

    fn validate_blocks(&self, last_height: u64) {
        for ExecutedBlock { block, payload, .. } in self.history.blocks.values().take(last_height as usize).cloned() {
            self.context.send_to_ledger(LedgerTask::CheckPayload(block.clone()));
            self.context.send_to_ledger(LedgerTask::PayloadVerified { block: block.hash(), payload, is_valid: true });
            self.wait_for_input(|input| matches!(input, Input::PayloadChecked { .. }));
        }
    }

    fn finalize_block(&self, height: u64, is_final: bool) {
        let (blocks, proof) =
            (vec![(self.history.blocks[&height].block.clone(), RISK)], self.history.proofs[&height].clone());
        self.effects.send(Effect::Finalize(Finalization { is_final, blocks, proof, next_table: None })).unwrap();
    }

    fn store_synced_blocks(&self, history: &TestHistory, heights: &[u64]) {
        let blocks = heights.iter().map(|height| (history.blocks[height].clone(), RISK)).collect();
        let batch = CommittedBatch { blocks, proof: history.proofs[heights.last().unwrap()].clone(), next_table: None };
        self.context.send_to_storage(StorageTask::StoreBatch { batch, origin: BatchOrigin::Sync });
    }

    /// Queues the snapshot at height 4, as sync does if it has started at the genesis block.
    fn install_snapshot(&self) {
        let (metadata, chunks) = self.history.snapshot.clone().unwrap();
        let manifest = borsh::from_slice(&metadata.ledger_manifest).unwrap();
        let mut importer = SnapshotImporter::new(metadata.block.header(), manifest).unwrap();
        chunks.iter().enumerate().for_each(|(index, chunk)| importer.add_chunk(index, chunk).unwrap());
        let proof = self.history.proofs[&4].clone();
        let (epoch_proofs, ancestor_hashes) = (Vec::new(), vec![self.context.genesis.build_block().hash()]);
        let snapshot = VerifiedSnapshot { metadata, importer, risk: RISK, proof, epoch_proofs, ancestor_hashes };
        self.context.send_to_storage(StorageTask::InstallSnapshot(snapshot.into()));
    }

    /// Returns once every earlier effect is durable.
    fn persist_signature(&self, blocks: Vec<Arc<Block>>) {
        let messages = vec![ConsensusMessage::Certificate(self.history.proofs[&1].certificate.clone())];
        self.effects.send(Effect::Persist { signing_state: vec![1], blocks, messages }).unwrap();
        self.wait_for_input(|input| matches!(input, Input::Message { source: LOCAL_PEER, .. }));
    }
}

#[tokio::test]
async fn only_a_final_finalization_advances_the_reported_block() {
    let node = Node::start();
    node.validate_blocks(4);
    node.finalize_block(1, false);
    node.persist_signature(Vec::new());
    node.store_synced_blocks(&node.history, &[1, 2]);
    node.wait_for_committed_blocks(&[2]);
    node.store_synced_blocks(&node.history, &[3]);
    node.wait_for_committed_blocks(&[3]);
    assert_eq!((node.context.store.get_stored_height(), node.context.finality.borrow().height), (3, 0));
    node.finalize_block(4, true);
    node.wait_for_final_height(4).await;
}

#[tokio::test]
async fn syncing_lasts_until_clients_see_the_block_that_ended_it() {
    let node = Node::start();
    node.validate_blocks(2);
    assert_eq!(node.publish_status(1, Some(PendingReason::Syncing)), Some(PendingReason::Syncing));
    assert_eq!(node.publish_status(2, None), Some(PendingReason::Syncing));
    [1, 2].into_iter().for_each(|height| node.finalize_block(height, true));
    node.wait_for_final_height(2).await;
    assert_eq!(node.publish_status(3, None), None);
    let reason = Some(PendingReason::DelayExceeded);
    assert_eq!([(2, reason), (3, None)].map(|(height, reason)| node.publish_status(height, reason)), [reason; 2]);
}

#[test]
fn a_wrong_directory_takes_the_marker_only_with_a_signature_or_after_syncing() {
    let (history, key) = (build_history(1, None), create_key().public_key());
    let (genesis, syncing) = (&history.genesis, Some(PendingReason::Syncing));
    let message = ConsensusMessage::Certificate(history.proofs[&1].certificate.clone());
    for (withheld_reason, messages, is_original_trusted) in
        [(syncing, vec![], true), (syncing, vec![message], false), (None, vec![], false)]
    {
        let directory = tempfile::tempdir().unwrap();
        let open_store = |name| {
            let (directories, path) = ([directory.path().join("keys")], directory.path().join(name));
            Store::open_with_key_state(&directories, &path, genesis, &key, StoreOptions::default()).unwrap()
        };
        let mut original = open_store("original").0;
        original.append_signing_state(&[1]).and_then(|()| original.commit()).unwrap();
        drop(original);

        let (store, recovered) = open_store("other");
        let ledger = Ledger::from_genesis(genesis.clone(), &history.balances, MempoolLimits::default()).unwrap();
        let config = NodeConfig::default();
        let (context, queues) = Context::new(
            config,
            genesis.clone(),
            key,
            store.create_reader(),
            open_state(&ledger, directory.path()),
            recovered.final_block,
        );
        *context.consensus_status.write() = ConsensusStatus { withheld_reason, ..ConsensusStatus::default() }.into();
        context.send_to_storage(StorageTask::Persist { signing_state: vec![2], blocks: Vec::new(), messages });
        context.send_to_storage(StorageTask::Stop);
        StorageWorker::new(context.clone(), start_network(&context), store).run_tasks(&queues.storage).unwrap();
        assert_eq!(open_store("original").1.is_disk_trusted, is_original_trusted, "{withheld_reason:?}");
    }
}

#[test]
fn a_new_engine_inherits_the_signing_pause_of_a_duplicated_key() {
    let node = Node::start();
    assert!(!node.engine_setups.recv_timeout(TIMEOUT).unwrap().is_key_in_use);
    for is_key_in_use in [false, true] {
        node.engine_status.lock().signing.is_key_in_use = is_key_in_use;
        node.context.send_to_consensus(ConsensusTask::StartEngine(None));
        assert_eq!(node.engine_setups.recv_timeout(TIMEOUT).unwrap().is_key_in_use, is_key_in_use);
    }
}

#[test]
fn a_status_that_has_timed_out_is_syncing() {
    let node = Node::start();
    node.publish_status(1, Some(PendingReason::Syncing));
    node.publish_status(0, None);
    // No ledger task reports this height.
    assert_eq!(node.publish_status(2, None), None);
    while node.context.get_current_status().withheld_reason.is_none() {
        assert!(node.context.started_at.elapsed() < TIMEOUT, "the node stays current");
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(node.context.get_current_status().withheld_reason, Some(PendingReason::Syncing));
}

#[test]
fn a_halt_is_published_only_once_its_evidence_is_stored() {
    let node = Node::start();
    let wait_for_reason = |unexpected_reason| loop {
        let status = node.context.consensus_status.read().clone();
        if status.conflict_height.is_some() && status.withheld_reason != unexpected_reason {
            return status.withheld_reason;
        }
        assert!(node.context.started_at.elapsed() < TIMEOUT, "{status:?}");
        thread::sleep(Duration::from_millis(10));
    };
    let gate = node.storage_gate.lock();
    let certificate = node.history.proofs[&1].certificate.clone();
    node.effects
        .send(Effect::Halt(Conflict { evidence: Box::new([certificate.clone(), certificate]), height: 1 }))
        .unwrap();
    *node.engine_status.lock() = ConsensusStatus {
        withheld_reason: Some(PendingReason::Halted),
        conflict_height: Some(1),
        ..ConsensusStatus::default()
    };
    assert_eq!(wait_for_reason(None), Some(PendingReason::Syncing));
    drop(gate);
    assert_eq!(wait_for_reason(Some(PendingReason::Syncing)), Some(PendingReason::Halted));
}

/// Returns the next write of a halted node with a slow consensus thread, once sync has found the way to a checkpoint in epoch 1.
fn run_conflict_resolution(evidence_epochs: [u64; 2]) -> StorageTask {
    let (history, directory, key) = (build_history(1, None), tempfile::tempdir().unwrap(), Arc::new(create_key()));
    let (genesis, proof) = (history.genesis.clone(), history.proofs[&1].clone());
    let (store, recovered) =
        Store::open(directory.path(), &genesis, &key.public_key(), StoreOptions::default()).unwrap();
    let ledger = Ledger::from_genesis(genesis.clone(), &history.balances, MempoolLimits::default()).unwrap();
    let (context, queues) = Context::new(
        NodeConfig::default(),
        genesis.clone(),
        key.public_key(),
        store.create_reader(),
        open_state(&ledger, directory.path()),
        recovered.final_block,
    );
    let evidence = evidence_epochs.map(|epoch| Certificate {
        statement: Statement { epoch, ..proof.certificate.statement },
        ..proof.certificate.clone()
    });
    let launcher = EngineLauncher {
        create_engine: Box::new(|_, _| unreachable!("no engine starts below the checkpoint")),
        setup: EngineSetup::new(genesis.clone(), key.clone(), [0; 32]),
        conflict: Some(Conflict { evidence: evidence.into(), height: 1 }),
    };
    let (network, runtime) = (start_network(&context), tokio::runtime::Builder::new_current_thread().build().unwrap());
    let consensus = ConsensusWorker::new(context.clone(), network.clone(), launcher);
    assert!(matches!(queues.storage.try_recv(), Ok(StorageTask::StoreConflict(_))));
    let mut sync = SyncWorker {
        backfill_queue: crate::backfill_writer::BackfillWriter::new(context.store.clone()).1,
        context,
        network,
        synchronizer: Synchronizer::new(SyncSetup::new(genesis.clone(), key)),
        runtime: runtime.handle().clone(),
        engine_tasks: Vec::new(),
    };
    thread::spawn(move || {
        sync.start_effect(SyncEffect::ResolveConflict { checkpoint_height: genesis.parameters.epoch_length });
        sync.start_effect(SyncEffect::StoreBatch(CommittedBatch { blocks: Vec::new(), proof, next_table: None }));
    });
    queues.storage.recv_timeout(Duration::from_millis(200)).unwrap_or_else(|_| {
        thread::spawn(move || consensus.run_tasks(&queues.consensus));
        queues.storage.recv_timeout(TIMEOUT).unwrap()
    })
}

/// A node that crashes with the checkpoint stored, and without the resolution, stays halted.
#[test]
fn the_resolution_of_a_halt_is_stored_before_the_blocks_up_to_the_checkpoint() {
    assert!(matches!(run_conflict_resolution([0, 0]), StorageTask::ResolveConflict));
}

#[test]
fn a_checkpoint_resolves_a_conflict_unless_both_certificates_are_above_it() {
    assert!(matches!(run_conflict_resolution([0, 1]), StorageTask::ResolveConflict));
    assert!(matches!(run_conflict_resolution([1, 1]), StorageTask::StoreBatch { .. }));
}

#[test]
fn a_verdict_that_precedes_the_discarding_of_its_block_is_dropped() {
    let node = Node::start();
    let ExecutedBlock { block, payload, .. } = node.history.blocks[&1].clone();
    {
        let _gate = node.ledger_gate.lock();
        node.context.send_to_ledger(LedgerTask::CheckPayload(block.clone()));
        node.context.send_to_ledger(LedgerTask::PayloadVerified { block: block.hash(), payload, is_valid: true });
        node.effects.send(Effect::DiscardBlocks(vec![block.hash()])).unwrap();
        node.persist_signature(Vec::new());
        node.context.send_to_ledger(LedgerTask::PayloadVerified {
            block: Hash::ZERO,
            payload: Payload::default(),
            is_valid: false,
        });
    }
    node.wait_for_input(|input| {
        let Input::PayloadChecked { block, .. } = input else { return false };
        assert_eq!(*block, Hash::ZERO);
        true
    });
    node.validate_blocks(1);
}

#[test]
fn a_signature_does_not_wait_for_the_ledger() {
    let node = Node::start();
    node.validate_blocks(2);
    let _gate = node.ledger_gate.lock();
    node.finalize_block(1, true);
    node.persist_signature(vec![node.history.blocks[&2].block.clone()]);
    assert_eq!((node.context.store.get_stored_height(), node.context.finality.borrow().height), (1, 0));
}

#[test]
fn a_finalization_that_contradicts_synced_blocks_is_a_conflict_and_is_not_reported() {
    let node = Node::start();
    node.validate_blocks(3);
    node.store_synced_blocks(&build_history(2, Some(2)), &[1, 2]);
    [2, 3].into_iter().for_each(|height| node.finalize_block(height, true));
    node.wait_for_input(|input| matches!(input, Input::Conflict(Conflict { height: 2, .. })));
    node.persist_signature(Vec::new());
    assert_eq!((node.context.store.get_stored_height(), node.context.finality.borrow().height), (2, 0));
}

#[test]
fn snapshot_of_another_history_is_refused_and_changes_nothing() {
    let (node, own_history) = (Node::start(), build_history(3, Some(1)));
    node.store_synced_blocks(&own_history, &[1, 2]);
    node.wait_for_committed_blocks(&[1, 2]);
    node.install_snapshot();
    node.persist_signature(Vec::new());
    let store = &node.context.store;
    assert!(store.get_stored_height() == 2 && store.get_latest_snapshot().is_none());
    node.store_synced_blocks(&own_history, &[3]);
    node.wait_for_committed_blocks(&[3]);
    assert_eq!(node.context.ledger.get_account(&create_key().public_key()).final_height, 3);
}

#[tokio::test]
async fn a_finalization_of_a_replaced_engine_reaches_the_new_one() {
    let node = Node::start();
    node.validate_blocks(5);
    {
        let _gate = node.ledger_gate.lock();
        node.install_snapshot();
        node.finalize_block(5, true);
        node.persist_signature(Vec::new());
    }
    node.wait_for_input(|input| matches!(input, Input::Syncing(_)));
    node.wait_for_committed_blocks(&[5]);
    node.wait_for_final_height(5).await;
}

#[tokio::test]
async fn conflicting_gossip_does_not_exhaust_the_budget_of_its_peer() {
    let node = Node::start();
    let (body, network_id) = (&node.history.blocks[&1].payload[0].as_plain().unwrap().body, node.context.network_id);
    let sign_candidate = |fee| TransactionBody { fee, ..body.clone() }.sign(&network_id, &create_key()).unwrap();
    let mut transactions = Vec::from_iter((body.fee..).take(5).map(sign_candidate));
    assert!(verify_transactions(&network_id, &transactions));
    transactions.resize(300_000, transactions[4].clone());
    let create_gossip = |transactions| Submission { transactions, submitter: Submitter::Peer(PeerId(0)) };
    let (reply, admission) = tokio::sync::oneshot::channel();
    let last_submission = Submission { transactions: transactions[4..5].to_vec(), submitter: Submitter::Client(reply) };
    node.submissions.send(vec![create_gossip(transactions), last_submission]).unwrap();
    assert!(admission.await.unwrap()[0].is_err());
    assert!(node.context.verifier.push_submission(create_gossip(Vec::new())));
}

#[tokio::test]
async fn gossip_above_the_candidate_limit_of_its_slot_is_not_verified() {
    let node = Node::start();
    let (context, submissions) = (node.context.clone(), node.submissions.clone());
    thread::spawn(move || run_verifier(&context, &start_network(&context), &submissions));
    let (body, network_id) = (&node.history.blocks[&1].payload[0].as_plain().unwrap().body, node.context.network_id);
    let mut fees = body.fee..;
    let recipient = create_key().public_key();
    let transfer =
        Operation::Transfer(Transfer { recipient, asset: Asset::NATIVE, amount: 1, reference: String::new() });
    // The first batch fills the slot, apart from the space for one cancellation.
    for (operation, sent_count, expected_count) in
        [(&transfer, 100, 4), (&transfer, 100, 0), (&Operation::Noop, 1, 1), (&Operation::Noop, 100, 0)]
    {
        let sign_candidate = |fee| {
            let nonce = (*operation == Operation::Noop).then_some(0);
            let body = TransactionBody { fee, nonce, operations: vec![operation.clone()], ..body.clone() };
            body.sign(&network_id, &create_key()).unwrap()
        };
        let transactions = Vec::from_iter(fees.by_ref().take(sent_count).map(sign_candidate));
        let (reply, admission) = tokio::sync::oneshot::channel();
        for (transactions, submitter) in
            [(transactions.clone(), Submitter::Peer(PeerId(0))), (Vec::new(), Submitter::Client(reply))]
        {
            assert!(node.context.verifier.push_submission(Submission { transactions, submitter }));
        }
        admission.await.unwrap();
        assert_eq!(
            transactions.iter().filter(|transaction| transaction.is_verified(&network_id)).count(),
            expected_count
        );
    }
}

#[tokio::test]
async fn gossip_of_a_pending_transaction_is_not_verified_again() {
    let node = Node::start();
    let (context, submissions) = (node.context.clone(), node.submissions.clone());
    thread::spawn(move || run_verifier(&context, &start_network(&context), &submissions));
    let (body, network_id) = (&node.history.blocks[&1].payload[0].as_plain().unwrap().body, node.context.network_id);
    for expected in [true, false] {
        let transaction = body.clone().sign(&network_id, &create_key()).unwrap();
        let (reply, admission) = tokio::sync::oneshot::channel();
        for (transactions, submitter) in
            [(vec![transaction.clone()], Submitter::Peer(PeerId(0))), (Vec::new(), Submitter::Client(reply))]
        {
            assert!(node.context.verifier.push_submission(Submission { transactions, submitter }));
        }
        admission.await.unwrap();
        assert_eq!(transaction.is_verified(&network_id), expected);
    }
}

#[tokio::test]
async fn unfunded_gossip_exhausts_the_budget_of_its_peer_and_duplicates_do_not() {
    let node = Node::start();
    let (key, network_id) = (SecretKey::derive_insecure("unfunded", 0), node.context.network_id);
    let funded = node.history.blocks[&1].payload[0].clone();
    let unfunded = TransactionBody { sender: key.public_key(), ..funded.as_plain().unwrap().body.clone() }
        .sign(&network_id, &key)
        .unwrap();
    for (peer, transaction, expected) in [(PeerId(0), unfunded, false), (PeerId(1), funded, true)] {
        assert!(verify_transactions(&network_id, std::slice::from_ref(&transaction)));
        let create_gossip =
            |count| Submission { transactions: vec![transaction.clone(); count], submitter: Submitter::Peer(peer) };
        let (reply, admission) = tokio::sync::oneshot::channel();
        let last_submission = Submission { transactions: Vec::new(), submitter: Submitter::Client(reply) };
        node.submissions.send(vec![create_gossip(300_000), last_submission]).unwrap();
        admission.await.unwrap();
        assert_eq!(node.context.verifier.push_submission(create_gossip(1)), expected);
    }
}

#[test]
fn an_early_payload_is_built_only_from_a_large_mempool_and_answers_only_an_equal_request() {
    let (node, mut worker, _tasks, _submissions) = Node::start_without_ledger();
    let (key, network_id) = (create_key(), node.context.network_id);
    let max_bytes = node.context.genesis.parameters.max_payload_bytes;
    let transfer =
        Transfer { recipient: key.public_key(), asset: Asset::NATIVE, amount: 1, reference: "r".repeat(140) };
    let operations = vec![Operation::Transfer(transfer); MAX_OPERATIONS];
    let fee = node.context.genesis.operation_fee * MAX_OPERATIONS as u64;
    let body =
        TransactionBody { operations, fee, ..node.history.blocks[&1].payload[0].as_plain().unwrap().body.clone() };
    let sign_body = |sequence| TransactionBody { sequence, ..body.clone() }.sign(&network_id, &key).unwrap();
    let transaction_count = (max_bytes / EARLY_PAYLOAD_DIVISOR).div_ceil(sign_body(0).encoded_length() as u64);
    let submit_transactions = |worker: &mut LedgerWorker, sequences: std::ops::Range<u64>| {
        let (transactions, (reply, mut results)) =
            (Vec::from_iter(sequences.map(sign_body)), tokio::sync::oneshot::channel());
        assert!(verify_transactions(&network_id, &transactions));
        worker.admit_batch(vec![Submission { transactions, submitter: Submitter::Client(reply) }]);
        assert!(results.try_recv().unwrap().iter().all(Result::is_ok));
    };
    let (parent, height) = (node.history.blocks[&1].block.parent(), 1);
    let content = PayloadContent::Mempool { max_bytes, extra_age: Duration::ZERO };
    let assert_built_count = |worker: &mut LedgerWorker, content: &PayloadContent, expected: u64| {
        let request = PayloadRequest {
            request_id: 0,
            parent,
            height,
            version: nilvara_types::BLOCK_VERSION,
            timestamp_ms: 0,
            fee_change: Default::default(),
            rewarded_miners: vec![key.public_key()],
            content: content.clone(),
        };
        worker.handle_task(LedgerTask::BuildPayload(request)).unwrap();
        node.wait_for_input(|input| {
            let Input::PayloadBuilt { commitment, .. } = input else { return false };
            assert_eq!(u64::from(commitment.transaction_count), expected);
            true
        });
    };
    let build_early_payload = |worker: &mut LedgerWorker| {
        worker.handle_task(LedgerTask::BuildEarlyPayload { parent, height, content: content.clone() }).unwrap();
    };

    submit_transactions(&mut worker, 0..transaction_count - 1);
    build_early_payload(&mut worker);
    assert!(worker.early_payload.is_none());
    submit_transactions(&mut worker, transaction_count - 1..transaction_count);
    // A further transaction follows each early payload, so only a payload that is built again has it.
    let cases = [
        (&content, Duration::MAX, transaction_count),
        (&content, Duration::ZERO, transaction_count + 2),
        (&PayloadContent::Given(Payload::default()), Duration::MAX, 0),
    ];
    for (sequence, (requested_content, expiry_time, expected)) in (transaction_count..).zip(cases) {
        build_early_payload(&mut worker);
        worker.early_payload.as_mut().unwrap().expiry_time = expiry_time;
        submit_transactions(&mut worker, sequence..sequence + 1);
        let (block, min_age) = (Arc::new(node.context.genesis.build_block()), Duration::ZERO);
        worker.handle_task(LedgerTask::CheckOmissions { block, min_age }).unwrap();
        assert_built_count(&mut worker, requested_content, expected);
    }
}

#[test]
fn a_payload_is_verified_while_the_ledger_admits_nothing() {
    let node = Node::start();
    let (context, (sender, _receiver)) = (node.context.clone(), crossbeam_channel::bounded(0));
    thread::spawn(move || run_verifier(&context, &start_network(&context), &sender));
    let (body, network_id) = (&node.history.blocks[&1].payload[0].as_plain().unwrap().body, node.context.network_id);
    // Only the ledger's thread admits a transaction that follows a gap.
    let body = TransactionBody { sequence: body.sequence + 1, ..body.clone() };
    let [gossip, chunk] = [(); 2].map(|()| body.clone().sign(&network_id, &create_key()).unwrap());
    let wait_until_verified = |transaction: &nilvara_types::Transaction| {
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        while !transaction.is_verified(&network_id) {
            assert!(std::time::Instant::now() < deadline, "the transaction is unverified after 60 s");
            thread::sleep(Duration::from_millis(1));
        }
    };
    let submission = Submission { transactions: vec![gossip.clone()], submitter: Submitter::Peer(PeerId(0)) };
    assert!(node.context.verifier.push_submission(submission));
    wait_until_verified(&gossip);
    node.context.verifier.push_chunk(vec![chunk.clone()]);
    wait_until_verified(&chunk);
}

#[tokio::test]
async fn only_a_submission_with_an_unexecutable_transaction_waits_for_the_ledger() {
    let (node, mut worker, _tasks, deferred) = Node::start_without_ledger();
    let (context, submissions) = (node.context.clone(), node.submissions.clone());
    thread::spawn(move || run_verifier(&context, &start_network(&context), &submissions));
    let (body, network_id) = (&node.history.blocks[&1].payload[0].as_plain().unwrap().body, node.context.network_id);
    let sign_body = |sequence| TransactionBody { sequence, ..body.clone() }.sign(&network_id, &create_key()).unwrap();
    let submit_transactions = |transactions| {
        let (reply, results) = tokio::sync::oneshot::channel();
        assert!(
            node.context.verifier.push_submission(Submission { transactions, submitter: Submitter::Client(reply) })
        );
        tokio::time::timeout(TIMEOUT, results)
    };
    let is_pending = |sequence| node.context.ledger.find_pending(sign_body(sequence).id()).is_some();
    assert!(matches!(submit_transactions(vec![sign_body(0)]).await.unwrap().unwrap()[..], [Ok(())]));

    let forged = Transaction::new(TransactionBody { sequence: 2, ..body.clone() }, Signature([1; 64])).unwrap();
    let results = submit_transactions(vec![sign_body(1), forged, sign_body(3)]);
    let batch = deferred.recv_timeout(TIMEOUT).unwrap();
    assert_eq!([0, 1, 2, 3].map(is_pending), [true, true, false, false]);
    worker.admit_batch(batch);
    assert!(matches!(
        results.await.unwrap().unwrap()[..],
        [Ok(()), Err(nilvara_http::SubmitError::InvalidSignature), Ok(())]
    ));
    assert_eq!([0, 1, 2, 3].map(is_pending), [true, true, false, true]);
}

#[test]
fn a_busy_ledger_admits_several_small_batches_but_only_one_large_batch() {
    let (node, mut worker, _tasks, queue) = Node::start_without_ledger();
    let transaction = node.history.blocks[&1].payload[0].clone();
    assert!(verify_transactions(&node.context.network_id, std::slice::from_ref(&transaction)));
    for transaction_count in [1, 1, ADMISSION_OPERATION_COUNT, ADMISSION_OPERATION_COUNT, 1, 1] {
        let transactions = vec![transaction.clone(); transaction_count];
        node.submissions.send(vec![Submission { transactions, submitter: Submitter::Peer(PeerId(0)) }]).unwrap();
    }
    for expected_length in [3, 2, 0] {
        worker.admit_queued_batches(&queue);
        assert_eq!(queue.len(), expected_length);
    }
}

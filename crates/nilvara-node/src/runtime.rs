//! Start-up and shutdown of the node's threads.

use std::{sync::Arc, thread, time::Duration};

use anyhow::Context as _;
use crossbeam_channel::bounded;
use nilvara_config::{NodeConfig, read_genesis, read_key_file};
use nilvara_consensus::{Conflict, EngineOptions, EngineSetup, Input};
use nilvara_core::sync::{SyncInput, SyncSetup, Synchronizer};
use nilvara_index::{IndexOptions, PaymentIndex};
use nilvara_migration::{ServedItems, UpgradeWorker, apply_retirement, has_retired_log, open_store};
use nilvara_network::{ActionHook, Event, Network, NetworkSetup};
use nilvara_storage::{Recovered, get_address_path};
use nilvara_types::{Genesis, SecretKey};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    sync::{mpsc, oneshot},
};

use crate::{
    EngineFactory,
    backend::NodeBackend,
    backfill_writer::BackfillWriter,
    client_proof::restore_proof,
    consensus_worker::{ConsensusTask, ConsensusWorker},
    context::Context,
    control::start_control_server,
    disk_monitor::{free_start_space, monitor_disk_space},
    dropped_id_file::DroppedIdFile,
    engine_launcher::{EngineLauncher, has_current_rules},
    index_peers::IndexPeers,
    key_recoveries::KeyRecoveries,
    key_state::list_key_state_directories,
    ledger_worker::LedgerWorker,
    pinned_directory::pin_directory,
    run_token::{RunToken, TOKEN_DIRECTORY},
    solver::run_solver,
    state_fetching::{fetch_state, find_tip_loss, should_fetch_state},
    state_loading::{UnreadableBlock, open_latest_snapshot, recover_state},
    state_store::StateStore,
    storage_worker::{StorageTask, StorageWorker},
    store_options::build_store_options,
    stored_history::StoredHistory,
    sync_server::{RequestQueue, serve_requests},
    sync_worker::SyncWorker,
    thread_priority::{lower_thread_priority, set_background_priority},
    verifier::{Submission, Submitter, run_verifier},
};

/// Network messages are dropped beyond this many queued consensus tasks.
const MAX_CONSENSUS_TASKS: usize = 1024;
const MAX_VERIFIED_BATCHES: usize = 16;
const MAX_DEFAULT_THREADS: usize = 8;
/// How long open HTTP requests may delay a shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Routes a network event. Returns `false` if it was dropped at a full queue.
fn route_event(context: &Context, sync_requests: &mut RequestQueue, event: Event) -> bool {
    match event {
        Event::PeerConnected(peer) => {
            context.send_to_consensus(ConsensusTask::Event(event));
            context.send_to_sync(SyncInput::PeerConnected(peer));
        }
        Event::PeerDisconnected(peer) => {
            context.send_to_consensus(ConsensusTask::Event(event));
            context.send_to_sync(SyncInput::PeerDisconnected(peer));
        }
        Event::Messages(_) if context.consensus_tasks.len() >= MAX_CONSENSUS_TASKS => return false,
        Event::Messages(_) | Event::Lagging => context.send_to_consensus(ConsensusTask::Event(event)),
        Event::Transactions { source, transactions } => {
            return context.verifier.push_submission(Submission { transactions, submitter: Submitter::Peer(source) });
        }
        Event::PayloadChunk { transactions, .. } => context.verifier.push_chunk(transactions),
        Event::PayloadComplete { block, payload } => {
            // The network thread must not wait for a full queue.
            context.storage_tasks.try_send(StorageTask::StagePayload(payload.clone())).ok();
            context.verifier.push_payload(context, block, payload);
        }
        Event::Request { peer, request_id, body } => {
            return sync_requests.push_request(peer, request_id, body);
        }
    }
    true
}

pub(crate) fn start_network(
    config: &NodeConfig,
    genesis: &Genesis,
    handle_event: impl FnMut(Event) -> bool + Send + 'static,
) -> anyhow::Result<Network> {
    let setup = NetworkSetup {
        config: config.network.clone(),
        network_id: genesis.compute_network_id(),
        max_payload_bytes: genesis.parameters.max_payload_bytes,
        address_file: Some(get_address_path(&config.data_directory)),
    };
    nilvara_network::start(setup, handle_event)
        .with_context(|| format!("cannot listen for peers on {}", config.network.listen_address))
}

pub(crate) fn build_engine_setup(
    config: &NodeConfig,
    genesis: Arc<Genesis>,
    key: SecretKey,
    previous_key: Option<SecretKey>,
    recovered: &Recovered,
) -> EngineSetup {
    let setup = EngineSetup {
        previous_keyring: previous_key.map(|key| Arc::new(key) as _),
        final_block: Some(recovered.final_block).filter(|(height, _)| *height > 0),
        options: EngineOptions {
            finality_level: config.consensus.finality_level,
            trusted_boundary: config.consensus.checkpoint,
            unconfigured_keys: recovered.unconfigured_keys.clone(),
            ..EngineOptions::default()
        },
        ..EngineSetup::new(genesis, Arc::new(key), rand::random())
    };
    if recovered.is_retired {
        return apply_retirement(setup);
    }
    let is_upgrading = recovered.legacy_signing_state.is_some() && recovered.signing_state.is_none();
    if !recovered.is_disk_trusted && !is_upgrading {
        tracing::warn!(
            "data_directory does not match the marker in key_state_directory, so it may lack signatures of this key; the node signs \
             only above the height that signers with trusted disks report"
        );
    }
    EngineSetup {
        signing_state: recovered.signing_state.clone(),
        // The upgrade passes the trust on only if the node sees the agreement.
        is_disk_trusted: recovered.is_disk_trusted && !is_upgrading,
        ..setup
    }
}

/// Runs a node until SIGTERM, SIGINT or a failed write. The process must exit afterwards, which ends the threads that
/// hold no durable state.
pub fn run_node(
    config: NodeConfig,
    create_engine: EngineFactory,
    action_hook: Option<ActionHook>,
) -> anyhow::Result<()> {
    open_and_run_node(config, create_engine, action_hook, FetchMode::Optional)
}

/// Whether a node without a snapshot asks its peers for one.
#[derive(Clone, Copy, PartialEq)]
enum FetchMode {
    /// It has just fetched one.
    Never,
    Optional,
    /// It cannot replay from the genesis.
    Required,
}

/// Calls itself after it has repaired the data directory.
fn open_and_run_node(
    mut config: NodeConfig,
    create_engine: EngineFactory,
    action_hook: Option<ActionHook>,
    fetch_mode: FetchMode,
) -> anyhow::Result<()> {
    let genesis = Arc::new(read_genesis(&config.genesis_file)?);
    nilvara_risk::check_genesis(&genesis).with_context(|| config.genesis_file.display().to_string())?;
    let key = read_key_file(&config.key_file)?;
    let previous_key = config.previous_key_file.as_deref().map(read_key_file).transpose()?;
    let store_options = build_store_options(&config, previous_key.as_ref())?;
    let key_state_directories = list_key_state_directories(&config)?;
    let (mut store, recovered) =
        open_store(&config, &key_state_directories, &genesis, &key.public_key(), store_options.clone())?;
    let pinned_config = NodeConfig { data_directory: pin_directory(&config.data_directory)?, ..config.clone() };
    // The payment index starts last, and may have to copy the blocks that `retained_heights` excludes.
    store.create_reader().set_pruning_limit(Some(0));
    let min_free_bytes = store_options.min_free_bytes;
    let index_options = IndexOptions::new(&pinned_config.data_directory, &store_options);
    if min_free_bytes > 0 {
        free_start_space(&mut store, &index_options, min_free_bytes)?;
    }
    let has_retired_log = has_retired_log(&store, &recovered);
    let state_store = StateStore::open(&pinned_config, set_background_priority)?;
    let public_keys = [&key].into_iter().chain(&previous_key).map(SecretKey::public_key);
    let key_recoveries = KeyRecoveries::open(public_keys.zip(&key_state_directories), genesis.compute_network_id())?;
    let recovery_options = EngineOptions {
        confirmed_recoveries: key_recoveries.confirmed_hashes.clone(),
        recovery_promise: key_recoveries.promise.clone(),
        ..EngineOptions::default()
    };
    let sync_setup = SyncSetup {
        required_boundary: config.consensus.checkpoint,
        replays_history: config.storage.replay_history,
        certificate_heights: store_options.certificate_heights,
        is_halted: recovered.conflict.is_some(),
        recovery_trust: recovery_options.build_recovery_trust(),
        seed: rand::random(),
        state_backend: Arc::new(state_store.backend.clone()),
        ..SyncSetup::new(genesis.clone(), Arc::new(key.clone()))
    };
    let (base_state, stored_states) = open_latest_snapshot(&store.create_reader(), &state_store)?;
    // A rollback needs peers too, and would discard blocks that they may lack. A retired node follows no newer snapshot.
    let can_wait = base_state.is_none() && !recovered.is_retired;
    if can_wait && let Some(cause) = find_tip_loss(&store.create_reader())? {
        tracing::warn!(cause, "no snapshot is intact, and the last stored block is unreadable");
        store.roll_back_log(&genesis, recovered.stored_height)?;
        drop((stored_states, state_store, recovered, sync_setup));
        return open_and_run_node(config, create_engine, action_hook, FetchMode::Optional);
    }
    let lacks_blocks = store.create_reader().get_first_contiguous_height() > 1;
    let must_fetch = can_wait && (lacks_blocks || fetch_mode == FetchMode::Required);
    if must_fetch
        || base_state.is_none() && fetch_mode != FetchMode::Never && should_fetch_state(&config, &genesis, &recovered)
    {
        let snapshot = loop {
            match fetch_state(&pinned_config, sync_setup.clone(), &store.create_reader(), &recovered)? {
                None if must_fetch => tracing::warn!(
                    "no peer has delivered a snapshot, and the stored blocks cannot rebuild the state; connect a peer that has \
                     one, or restore snapshots/ and state/ and restart"
                ),
                snapshot => break snapshot,
            }
        };
        if let Some((mut snapshot, batches)) = snapshot {
            stored_states.remove_damaged(&store.create_reader(), &state_store)?;
            state_store.store_snapshot(&mut store, &mut snapshot)?;
            for batch in batches {
                store.append_finalization(&batch.blocks, &batch.proof, batch.next_table.as_ref())?;
                store.commit()?;
            }
            let (height, byte_count) = (snapshot.metadata.block.height(), snapshot.importer.count_bytes());
            tracing::info!(height, byte_count, "fetched a snapshot");
            drop((snapshot, store, state_store, recovered, sync_setup));
            return open_and_run_node(config, create_engine, action_hook, FetchMode::Never);
        }
        tracing::warn!("no peer has delivered a snapshot; rebuilding the state from the genesis");
    }
    stored_states.remove_damaged(&store.create_reader(), &state_store)?;
    let state = match recover_state(&config, &genesis, &store.create_reader(), &state_store, &recovered, base_state) {
        Err(error) if let Some(&UnreadableBlock(height)) = error.downcast_ref() => {
            tracing::warn!("{error:#}");
            let fetch_mode = if can_wait && height + 2 * genesis.parameters.snapshot_interval <= recovered.stored_height
            {
                drop(store);
                FetchMode::Required
            } else {
                store.roll_back_log(&genesis, height)?;
                FetchMode::Optional
            };
            drop((state_store, recovered, sync_setup));
            return open_and_run_node(config, create_engine, action_hook, fetch_mode);
        }
        state => state?,
    };
    store.hold_lock_until_exit();
    let mut setup = build_engine_setup(&config, genesis.clone(), key, previous_key, &recovered);
    setup.options.confirmed_recoveries = recovery_options.confirmed_recoveries;
    setup.options.recovery_promise = recovery_options.recovery_promise;
    if recovered.is_retired {
        config.hash_rate = 0.0;
    }

    let miner = setup.keyring.public_key();
    let (context, queues) = Context::new(
        config,
        genesis.clone(),
        miner,
        store.create_reader(),
        (state.ledger.reader(), state_store),
        recovered.final_block,
    );
    let log_directory = context.store.get_log_directory();
    let may_be_outdated = !recovered.is_disk_trusted && !recovered.is_retired;
    let run_token = RunToken::open(&log_directory, TOKEN_DIRECTORY.as_ref(), may_be_outdated)
        .with_context(|| format!("cannot record the start in {}", log_directory.display()))?;
    let run_token = context.run_token.get_or_init(|| run_token);
    *context.recovery.key_files.lock() = key_recoveries;
    restore_proof(&context)?;
    let (submission_sender, submission_receiver) = bounded(MAX_VERIFIED_BATCHES);
    let (mut request_queue, request_receiver) = RequestQueue::new();
    let config = &context.config;
    let upgrade_items = ServedItems::default();
    let upgrade = (!has_current_rules(&genesis, state.chain_snapshot.as_ref()))
        .then(|| {
            let (items, setup) = (upgrade_items.clone(), sync_setup.clone());
            UpgradeWorker::new(context.clone(), items, config, &key_state_directories, setup, &recovered)
        })
        .transpose()?;
    let block_tasks =
        recovered.tentative_blocks.into_iter().map(|executed| ConsensusTask::Input(Input::StoredBlock(executed.block)));
    let engine_tasks = [ConsensusTask::StartEngine(state.chain_snapshot)].into_iter().chain(block_tasks);
    let mut engine_tasks = Vec::from_iter(engine_tasks.filter(|_| upgrade.is_none()));
    if sync_setup.find_checkpoint_height(&StoredHistory(&context.store)).is_none() {
        tracing::warn!("syncing until a peer has an epoch whose boundary hash equals consensus.checkpoint");
        if let Some(ConsensusTask::StartEngine(snapshot)) = engine_tasks.first() {
            context.send_to_consensus(ConsensusTask::ReadRecoveries(snapshot.clone()));
        }
    } else {
        engine_tasks.drain(..).for_each(|task| context.send_to_consensus(task));
    }

    let event_context = context.clone();
    let network =
        start_network(&pinned_config, &genesis, move |event| route_event(&event_context, &mut request_queue, event))?;
    if let Some(hook) = action_hook {
        network.set_action_hook(hook);
    }

    let conflict = recovered.conflict.map(|(evidence, height)| Conflict { evidence, height });
    let launcher = EngineLauncher { create_engine, setup, conflict };
    let consensus = ConsensusWorker::new(context.clone(), network.clone(), launcher);
    let ledger = LedgerWorker::new(context.clone(), network.clone(), state.ledger, state.snapshots);
    let storage = StorageWorker::new(context.clone(), network.clone(), store);

    let (failures, failure_receiver) = mpsc::unbounded_channel();
    let default_thread_count = thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS);
    spawn_worker("consensus", &failures, move || consensus.run_tasks(&queues.consensus))?;
    spawn_worker("ledger", &failures, move || ledger.run_tasks(&queues.ledger, &submission_receiver))?;
    let storage_thread = spawn_worker("storage", &failures, move || storage.run_tasks(&queues.storage))?;
    for _ in 0..config.ledger.verifier_thread_count.map_or(default_thread_count, usize::from) {
        let (context, network, submission_sender) = (context.clone(), network.clone(), submission_sender.clone());
        spawn_worker("verifier", &failures, move || {
            lower_thread_priority();
            run_verifier(&context, &network, &submission_sender)
        })?;
    }

    // Sync and the API take the chain's recoveries and parameters from the engine's status.
    context.wait_for_status();
    let solver_context = context.clone();
    spawn_worker("solver", &failures, move || {
        lower_thread_priority();
        run_solver(&solver_context.ledger)
    })?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(default_thread_count.div_ceil(2))
        .thread_name("api")
        .on_thread_start(lower_thread_priority)
        .enable_all()
        .build()?;
    let (backfill_writer, backfill_queue) = BackfillWriter::new(context.store.clone());
    spawn_worker("backfill", &failures, move || {
        lower_thread_priority();
        backfill_writer.run_writes()
    })?;
    let sync = SyncWorker {
        context: context.clone(),
        network: network.clone(),
        synchronizer: Synchronizer::new(sync_setup),
        runtime: runtime.handle().clone(),
        backfill_queue,
        engine_tasks,
    };
    spawn_worker("sync", &failures, move || {
        lower_thread_priority();
        sync.run_tasks(&queues.sync)
    })?;
    if let Some(upgrade) = upgrade {
        let (network, runtime) = (network.clone(), runtime.handle().clone());
        spawn_worker("upgrade", &failures, move || upgrade.run_upgrade(&network, &runtime))?;
    }
    let index_peers = Box::new(IndexPeers { network: network.clone(), runtime: runtime.handle().clone() });
    let payment_index =
        Arc::new(PaymentIndex::start(index_options, context.store.clone(), context.ledger.clone(), index_peers)?);
    let served_index = payment_index.clone();
    let answer_other_request =
        move |body: &[u8]| upgrade_items.answer_request(body).or_else(|| served_index.answer_request(body));
    runtime.spawn(serve_requests(context.clone(), network.clone(), request_receiver, answer_other_request));
    runtime.spawn(runtime.block_on(start_control_server(context.clone()))?);
    runtime.spawn(monitor_disk_space(config.data_directory.clone(), min_free_bytes));
    let dropped_id_file = DroppedIdFile::open(
        &pinned_config.data_directory,
        context.genesis.compute_network_id(),
        context.ledger.clone(),
    );
    let backend = NodeBackend {
        context: context.clone(),
        network: network.clone(),
        payment_index,
        dropped_id_file,
        tentative_changes: Default::default(),
        is_retired: has_retired_log,
        has_retired_key: recovered.is_retired,
    };
    let backend = Arc::new(backend);
    let result = runtime.block_on(serve_until_stopped(backend.clone(), failure_receiver));
    network.stop();
    runtime.shutdown_background();
    context.send_to_storage(StorageTask::Stop);
    storage_thread.join().ok();
    if result.is_ok() {
        run_token.close();
        backend.payment_index.stop_thread();
    }
    tracing::info!(final_height = context.finality.borrow().height, "node stopped");
    result
}

fn spawn_worker(
    name: &'static str,
    failures: &mpsc::UnboundedSender<anyhow::Error>,
    run_worker: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> std::io::Result<thread::JoinHandle<()>> {
    let failures = failures.clone();
    thread::Builder::new().name(name.into()).spawn(move || {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_worker));
        if let Err(error) = result.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked"))) {
            failures.send(error.context(format!("the {name} thread failed"))).ok();
        }
    })
}

async fn serve_until_stopped(
    backend: Arc<NodeBackend>,
    mut failures: mpsc::UnboundedReceiver<anyhow::Error>,
) -> anyhow::Result<()> {
    let NodeBackend { context, network, .. } = &*backend;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let api_config = context.config.api.clone();
    let listener = TcpListener::bind(api_config.listen_address)
        .await
        .with_context(|| format!("cannot listen for HTTP on {}", api_config.listen_address))?;
    tracing::info!(
        api = %listener.local_addr()?,
        peers = %network.get_listen_address(),
        miner = %context.miner,
        final_height = context.finality.borrow().height,
        "node started"
    );
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    let server = tokio::spawn(nilvara_http::serve_api(listener, backend, api_config, async {
        stop_receiver.await.unwrap_or_default()
    }));
    let result = tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
        Some(error) = failures.recv() => Err(error),
    };
    drop(stop_sender);
    tokio::time::timeout(SHUTDOWN_TIMEOUT, server).await.ok();
    result
}

//! Fetches a snapshot before the node starts, if it has none and a rebuild from the genesis would take long.
//!
//! Only the network runs meanwhile, so the node neither signs nor answers a client. See `journal/base-state.md`.

use std::{
    task::Poll,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender};
use nilvara_config::{BalancesFile, NodeConfig};
use nilvara_core::sync::{StateFetch, SyncEffect, SyncInput, SyncSetup, VerifiedSnapshot, answer_request};
use nilvara_network::{Event, Network, RequestId};
use nilvara_storage::{Lookup, Recovered, StorageError, StoreReader};
use nilvara_types::{CommittedBatch, Genesis, OpeningBalances, PeerId};

use crate::{
    runtime::start_network,
    stored_history::StoredHistory,
    sync_worker::{PROGRESS_LOG_INTERVAL, send_request},
};

/// Fewer opening balances load in about a second, which is less than the wait for peers.
const MIN_FETCHED_ENTRY_COUNT: u32 = 1 << 18;
/// Requests of peers are dropped beyond this many queued tasks.
const MAX_QUEUED_TASKS: usize = 64;

enum Task {
    Input(SyncInput),
    Request { peer: PeerId, request_id: RequestId, body: Vec<u8> },
}

/// Returns whether a node without a snapshot should ask its peers for one.
pub fn should_fetch_state(config: &NodeConfig, genesis: &Genesis, recovered: &Recovered) -> bool {
    // The upgrade passes the disk's trust on only if the node executes the last blocks of the earlier release.
    let is_upgrading = recovered.legacy_signing_state.is_some() && recovered.signing_state.is_none();
    let entry_count = BalancesFile::new(&config.genesis_file).count_entries().unwrap_or(0);
    let has_long_history = recovered.stored_height / genesis.parameters.snapshot_interval >= 2;
    !is_upgrading && !recovered.is_retired && (has_long_history || entry_count >= MIN_FETCHED_ENTRY_COUNT)
}

/// Returns why the last stored block is lost, if it is. No peer can prove that a newer snapshot extends that block.
pub fn find_tip_loss(store: &StoreReader) -> anyhow::Result<Option<String>> {
    let height = store.get_stored_height();
    match store.read_header(height).and_then(|_| store.read_finality_proof(height)) {
        Ok(Lookup::NotHeld) if height > 0 => Ok(Some(format!("the log lacks its last block at height {height}"))),
        Err(error) if error.is_damage() || matches!(error, StorageError::Archived) => Ok(Some(error.to_string())),
        result => Ok(result.map(|_| None)?),
    }
}

/// A snapshot, and the blocks above it that the peers might have pruned during its download.
pub type FetchedState = (Box<VerifiedSnapshot>, Box<dyn Iterator<Item = CommittedBatch>>);

/// Returns `None` if no peer delivers a snapshot. The listen address is free again afterwards.
pub fn fetch_state(
    config: &NodeConfig,
    setup: SyncSetup,
    store: &StoreReader,
    recovered: &Recovered,
) -> anyhow::Result<Option<FetchedState>> {
    tracing::info!(stored_height = recovered.stored_height, "no snapshot is stored; requesting one from the peers");
    let (sender, tasks) = crossbeam_channel::unbounded();
    let event_sender = sender.clone();
    let network = start_network(config, &setup.genesis, move |event| {
        let task = match event {
            Event::PeerConnected(peer) => Task::Input(SyncInput::PeerConnected(peer)),
            Event::PeerDisconnected(peer) => Task::Input(SyncInput::PeerDisconnected(peer)),
            Event::Request { .. } if event_sender.len() >= MAX_QUEUED_TASKS => return false,
            Event::Request { peer, request_id, body } => Task::Request { peer, request_id, body },
            // An event that is reported as dropped would be downloaded again.
            _ => return true,
        };
        event_sender.send(task).is_ok()
    })?;
    let tip_height = recovered.tentative_blocks.iter().map(|executed| executed.block.height()).max();
    let genesis = setup.genesis.clone();
    let fetch = StateFetch::new(setup, recovered.stored_height.max(tip_height.unwrap_or(0)));
    let snapshot = run_fetch(fetch, &genesis, &StoredHistory(store), &network, (sender, &tasks));
    network.stop();
    // The network thread drops the last sender after its sockets.
    tasks.into_iter().for_each(drop);
    snapshot
}

fn run_fetch(
    mut fetch: StateFetch,
    genesis: &Genesis,
    history: &StoredHistory,
    network: &Network,
    (sender, tasks): (Sender<Task>, &Receiver<Task>),
) -> anyhow::Result<Option<FetchedState>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("state-fetch").build()?;
    let (start_time, mut log_time, mut effects) = (Instant::now(), Duration::ZERO, Vec::new());
    loop {
        let first_task = tasks.recv_deadline(start_time + fetch.get_deadline()).ok();
        let (queued_count, now) = (tasks.len(), start_time.elapsed());
        for task in first_task.into_iter().chain(tasks.try_iter().take(queued_count)) {
            match task {
                Task::Input(input) => fetch.handle_input(now, input),
                // The nodes of a new network all fetch at once, and learn from the statuses that none has a snapshot.
                Task::Request { peer, request_id, body } => (answer_request(genesis, history, &body).into_iter())
                    .for_each(|response| network.send_response(peer, request_id, response)),
            }
        }
        if let Poll::Ready(snapshot) = fetch.poll_snapshot(now, history, &mut effects) {
            return Ok(snapshot.map(|snapshot| -> FetchedState { (snapshot, Box::new(fetch.into_batches())) }));
        }
        for effect in effects.drain(..) {
            match effect {
                SyncEffect::Request { id, peer, body, timeout } => {
                    let sender = sender.clone();
                    let send_input = move |input| drop(sender.send(Task::Input(input)));
                    runtime.spawn(send_request(network, id, peer, body, timeout, send_input));
                }
                SyncEffect::Penalize { peer, reason } => network.penalize_peer(peer, reason),
                SyncEffect::RepairEpochProof(proof) => history.0.repair_epoch_proof(&proof)?,
                // The running node finds an unconfirmed recovery again.
                _ => {}
            }
        }
        if now >= log_time
            && let Some(missing_chunk_count) = fetch.count_missing_chunks()
        {
            tracing::info!(missing_chunk_count, "fetching a snapshot");
            log_time = now + PROGRESS_LOG_INTERVAL;
        }
    }
}

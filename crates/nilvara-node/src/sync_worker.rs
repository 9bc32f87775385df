//! The thread that drives sync. It verifies downloaded blocks, which must not delay the engine.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use crossbeam_channel::Receiver;
use nilvara_consensus::{Input, LaterBlocks};
use nilvara_core::sync::{SyncEffect, SyncInput, SyncProgress, Synchronizer};
use nilvara_network::{Command, Network};
use nilvara_types::{BackfillState, ConsensusMessage, PeerId};
use tokio::runtime::Handle;

use crate::{
    backfill_writer::{BackfillQueue, BackfillWrite},
    client_proof::RequiredProof,
    consensus_worker::ConsensusTask,
    context::Context,
    own_checkpoint::CheckpointTracker,
    storage_worker::{BatchOrigin, StorageTask},
    stored_history::StoredHistory,
};

pub const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a [`SyncEffect::Request`]. The future passes its result to `send_input`.
pub fn send_request<F: Fn(SyncInput)>(
    network: &Network,
    id: u64,
    peer: PeerId,
    body: Vec<u8>,
    timeout: Duration,
    send_input: F,
) -> impl Future<Output = ()> + use<F> {
    let (response, network) = (network.send_request(peer, body, timeout), network.clone());
    async move {
        let body = response.await.ok();
        if let Some(round_trip) = network.get_packet_round_trip(peer) {
            send_input(SyncInput::PacketRoundTrip(peer, round_trip));
        }
        send_input(SyncInput::Response { id, body });
    }
}

pub struct SyncWorker {
    pub context: Arc<Context>,
    pub network: Network,
    pub synchronizer: Synchronizer,
    /// Awaits the responses.
    pub runtime: Handle,
    pub backfill_queue: BackfillQueue,
    /// These start the engine and pass it the stored tentative blocks, once the history contains `consensus.checkpoint`.
    pub engine_tasks: Vec<ConsensusTask>,
}

impl SyncWorker {
    pub fn run_tasks(mut self, inputs: &Receiver<SyncInput>) -> anyhow::Result<()> {
        let (context, mut deadline, mut effects) = (self.context.clone(), Duration::ZERO, Vec::new());
        let (mut log_time, mut later_blocks) = (Duration::ZERO, LaterBlocks::default());
        let mut tracker = CheckpointTracker::new(context.store.read_node_record()?, context.finality.borrow().height);
        loop {
            let first_input = inputs.recv_deadline(context.started_at + deadline).ok();
            let (queued_count, now) = (inputs.len(), context.started_at.elapsed());
            for input in first_input.into_iter().chain(inputs.try_iter().take(queued_count)) {
                self.synchronizer.handle_input(now, input);
            }
            let final_height = context.finality.borrow().height;
            if tracker.record_final_height(now, &context.genesis.parameters, final_height)
                && let Err(error) = context.store.write_node_record(&tracker.checkpoint)
            {
                tracing::warn!(%error, "cannot store the node's checkpoint");
            }
            self.synchronizer.has_pending_backfill = self.backfill_queue.has_pending_writes();
            self.synchronizer.own_checkpoint_height = tracker.checkpoint.height;
            let status = context.consensus_status.read();
            let (committed_height, followed) = (status.committed_height, status.recovery.followed_proposals.last());
            self.synchronizer.recovery_base_height = followed.map_or(0, |proposal| proposal.base_height);
            self.synchronizer.reference_hash_rate = status.reference_vote_rate * status.vote_work as f64;
            self.synchronizer.set_recovery_trust(&status.recovery.trust);
            drop(status);
            deadline =
                self.synchronizer.poll_effects(now, &StoredHistory(&context.store), committed_height, &mut effects);
            effects.drain(..).for_each(|effect| self.start_effect(effect));
            if self.synchronizer.get_later_blocks() != later_blocks {
                later_blocks = self.synchronizer.get_later_blocks();
                context.send_input(Input::LaterBlocks(later_blocks));
            }
            // An upgrade runs without an engine, and a conflict height would stop its ballots.
            let has_engine = self.synchronizer.reference_hash_rate > 0.0;
            let disputed_height = self.synchronizer.poll_disputed_height(final_height).filter(|_| has_engine);
            crate::recovery::record_disputed_height(&context, disputed_height);
            let rival_peer_count = self.synchronizer.count_rival_peers();
            if context.recovery.rival_peer_count.swap(rival_peer_count, Ordering::Relaxed) == 0 && rival_peer_count > 0
            {
                tracing::error!(
                    "a peer has proven another final history; if its signers are old or replaced, the node halts only once \
                     that history gains fresh work"
                );
            }
            let backfill_state = match self.synchronizer.get_backfill_state() {
                BackfillState::Fetching | BackfillState::Failing if context.store.has_stalled_backfill() => {
                    BackfillState::NoSource
                }
                state => state,
            };
            let previous_state = std::mem::replace(&mut *context.backfill_state.write(), backfill_state);
            if backfill_state == BackfillState::Failing && previous_state != backfill_state {
                tracing::warn!("no peer delivers the old blocks that it claims; /v1/ready no longer waits for them");
            }
            if now >= log_time
                && let Some(SyncProgress { height, proven_height, missing_chunk_count, has_unproven_ancestry }) =
                    self.synchronizer.get_progress()
            {
                tracing::info!(height, proven_height, missing_chunk_count, "syncing");
                if has_unproven_ancestry {
                    tracing::warn!(
                        "no peer proves that its snapshot extends the stored block at height {height}; connect to a node \
                         that holds older blocks, or start with an empty data_directory"
                    );
                }
                log_time = now + PROGRESS_LOG_INTERVAL;
            }
        }
    }

    pub fn start_effect(&mut self, effect: SyncEffect) {
        let context = self.context.clone();
        match effect {
            SyncEffect::Request { id, peer, body, timeout } => {
                self.runtime.spawn(send_request(&self.network, id, peer, body, timeout, move |input| {
                    context.send_to_sync(input)
                }));
            }
            SyncEffect::Penalize { peer, reason } => self.network.penalize_peer(peer, reason),
            SyncEffect::SendVote { peer, vote } => {
                self.network.submit_command(Command::Send { peer, message: ConsensusMessage::Vote(vote) })
            }
            SyncEffect::StoreBatch(batch) => {
                context.send_to_storage(StorageTask::StoreBatch { batch, origin: BatchOrigin::Sync });
            }
            SyncEffect::InstallSnapshot(snapshot) => context.send_to_storage(StorageTask::InstallSnapshot(snapshot)),
            SyncEffect::FetchedBatch { heights, batch } => {
                self.backfill_queue.push_write(BackfillWrite::Batch { heights, batch: batch.into() })
            }
            SyncEffect::EndFetchedRange { last_height, proof } => {
                self.backfill_queue.push_write(BackfillWrite::EndRange { last_height, proof })
            }
            SyncEffect::RepairEpochProof(proof) => match context.store.repair_epoch_proof(&proof) {
                Ok(()) => tracing::info!(epoch = proof.finality.certificate.statement.epoch, "replaced an epoch proof"),
                Err(error) => tracing::warn!(%error, "cannot replace an epoch proof"),
            },
            SyncEffect::ResolveConflict { checkpoint_height } => {
                let (reply_sender, reply_receiver) = crossbeam_channel::bounded(1);
                context.send_to_consensus(ConsensusTask::ResolveConflict { checkpoint_height, reply_sender });
                // The resolution must precede the checkpoint in the log, because a node that has reached it resolves nothing.
                reply_receiver.recv().ok();
            }
            SyncEffect::StoreRequiredProof(proof) => {
                let height = proof.certificate.statement.get_decided_height(context.genesis.parameters.epoch_length);
                tracing::info!(
                    height,
                    "a client has proven a final block; the node signs nothing until it has that block"
                );
                if let Err(error) = context.store.write_node_record(&RequiredProof(proof)) {
                    tracing::warn!(%error, "cannot store a client's proof");
                }
            }
            SyncEffect::UnconfirmedRecovery(certificate) => {
                crate::recovery::record_unconfirmed_recovery(&context, *certificate)
            }
            SyncEffect::StartEngine => self.engine_tasks.drain(..).for_each(|task| context.send_to_consensus(task)),
            SyncEffect::Engine(input) => context.send_input(input),
        }
    }
}

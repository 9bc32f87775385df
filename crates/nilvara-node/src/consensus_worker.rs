//! The thread that drives the consensus engine and the miner. It never waits for the disk or for a payload.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Context as _;
use crossbeam_channel::Receiver;
use nilvara_consensus::{ChainSnapshot, Effect, Engine, EngineSetup, Input, Now};
use nilvara_ledger::BuiltPayload;
use nilvara_network::Network;
use nilvara_types::{ConsensusMessage, PeerId, PendingReason};

use crate::{
    EngineFactory, context::Context, ledger_worker::LedgerTask, miner::Miner, storage_worker::halt_finality,
    task_timer::time_task,
};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(strum::IntoStaticStr)]
pub enum ConsensusTask {
    Input(Input),
    Messages(Vec<(PeerId, ConsensusMessage)>),
    PayloadBuilt {
        request_id: u64,
        built: Box<BuiltPayload>,
    },
    /// Replaces the engine with one that starts at an installed snapshot.
    Restart(ChainSnapshot),
}

pub struct ConsensusWorker {
    context: Arc<Context>,
    network: Network,
    create_engine: EngineFactory,
    /// Holds the latest signing state, for a replacement engine.
    setup: EngineSetup,
    engine: Box<dyn Engine>,
    miner: Miner,
    peers: BTreeSet<PeerId>,
    /// By request id. The engine proposes a built payload in its next poll, or has abandoned it.
    built_payloads: BTreeMap<u64, Box<BuiltPayload>>,
    next_status_time: Duration,
    observed_confirmation_height: u64,
}

impl ConsensusWorker {
    pub fn new(
        context: Arc<Context>,
        network: Network,
        create_engine: EngineFactory,
        setup: EngineSetup,
    ) -> anyhow::Result<Self> {
        let now = context.read_clocks();
        Ok(Self {
            engine: create_engine(setup.clone(), now)?,
            miner: Miner::new(context.miner, context.config.hash_rate, rand::random(), now),
            setup: EngineSetup { snapshot: None, ..setup },
            context,
            network,
            create_engine,
            peers: BTreeSet::new(),
            built_payloads: BTreeMap::new(),
            next_status_time: Duration::ZERO,
            observed_confirmation_height: 0,
        })
    }

    pub fn run_tasks(mut self, tasks: &Receiver<ConsensusTask>) -> anyhow::Result<()> {
        let mut deadline = Duration::ZERO;
        loop {
            let first_task = tasks.recv_deadline(self.context.started_at + deadline).ok();
            // Only tasks that were queued before the clock reading may carry its time.
            let queued_count = tasks.len();
            let now = self.context.read_clocks();
            for task in first_task.into_iter().chain(tasks.try_iter().take(queued_count)) {
                time_task((&task).into(), || self.handle_task(now, task))?;
            }
            deadline = self.poll_engine(now)?;
            let votes = self.miner.mine_votes(now);
            if !votes.is_empty() {
                votes.into_iter().for_each(|vote| self.engine.handle_input(now, Input::VoteMined(vote)));
                deadline = self.poll_engine(now)?;
            }
            if now.monotonic >= self.next_status_time {
                self.engine.handle_input(now, Input::Overloaded(self.network.is_overloaded()));
                self.publish_status(now);
            }
            deadline = deadline.min(self.miner.get_next_slice_time());
        }
    }

    fn handle_task(&mut self, now: Now, task: ConsensusTask) -> anyhow::Result<()> {
        match task {
            ConsensusTask::Input(input) => {
                match &input {
                    Input::PeerConnected(peer) => drop(self.peers.insert(*peer)),
                    Input::PeerDisconnected(peer) => drop(self.peers.remove(peer)),
                    _ => {}
                }
                self.engine.handle_input(now, input);
            }
            ConsensusTask::Messages(messages) => {
                for (source, message) in messages {
                    self.engine.handle_input(now, Input::Message { source, message });
                }
            }
            ConsensusTask::PayloadBuilt { request_id, built } => {
                self.engine.handle_input(now, Input::PayloadBuilt { request_id, commitment: built.commitment() });
                self.built_payloads.insert(request_id, built);
            }
            ConsensusTask::Restart(snapshot) => {
                self.engine =
                    (self.create_engine)(EngineSetup { snapshot: Some(snapshot), ..self.setup.clone() }, now)?;
                self.built_payloads.clear();
                self.context.send_to_ledger(LedgerTask::EngineRestarted);
                self.engine.handle_input(now, Input::Syncing(self.context.is_syncing.load(Relaxed)));
                self.peers.iter().for_each(|peer| self.engine.handle_input(now, Input::PeerConnected(*peer)));
            }
        }
        Ok(())
    }

    fn poll_engine(&mut self, now: Now) -> anyhow::Result<Duration> {
        let mut effects = Vec::new();
        let deadline = time_task("Poll", || self.engine.poll_effects(now, &mut effects));
        effects.into_iter().try_for_each(|effect| self.start_effect(now, effect))?;
        self.built_payloads.clear();
        Ok(deadline)
    }

    fn start_effect(&mut self, now: Now, effect: Effect) -> anyhow::Result<()> {
        let (context, network) = (&self.context, &self.network);
        match effect {
            Effect::Mine(job) => self.miner.job = Some(job),
            Effect::Broadcast { message, source } => {
                if let (ConsensusMessage::Vote(vote), Some(_)) = (&message, source) {
                    context.histograms.observe_vote(now, vote);
                }
                network.broadcast_message(message, source);
            }
            Effect::Send { peer, message } => network.send(peer, message),
            Effect::RequestBlock { hash, peer } => network.request_block(hash, peer),
            Effect::Penalize { peer, reason } => network.penalize_peer(peer, reason),
            Effect::BuildPayload(request) => context.send_to_ledger(LedgerTask::BuildPayload(request)),
            Effect::BlockProposed { request_id, block } => {
                let built = self
                    .built_payloads
                    .remove(&request_id)
                    .with_context(|| format!("the engine proposed a block for the unknown request {request_id}"))?;
                network.publish_payload(block.clone(), built.transactions().clone());
                context.send_to_ledger(LedgerTask::BindPayload { built, block });
            }
            Effect::CheckPayload { block, source } => {
                tracing::debug!(height = block.height(), hash = %block.hash(), "received block");
                context.send_to_ledger(LedgerTask::CheckPayload(block.clone()));
                // The fetch also relays the manifest, so it must not wait for the ledger thread.
                network.fetch_payload(block, source);
            }
            Effect::DiscardBlocks(hashes) => {
                network.discard_blocks(hashes.clone());
                context.send_to_ledger(LedgerTask::DiscardBlocks(hashes));
            }
            Effect::Persist { .. } | Effect::Finalize(_) if context.is_halted.load(Relaxed) => {}
            Effect::Persist { signing_state, blocks, messages } => {
                self.setup.signing_state = Some(signing_state.clone());
                self.setup.is_signing_state_current = true;
                context.send_to_ledger(LedgerTask::Persist { signing_state, blocks, messages });
            }
            Effect::Finalize(finalization) => {
                context.has_caught_up.store(true, Relaxed);
                context.send_to_ledger(LedgerTask::Finalize(finalization));
            }
            Effect::Snapshot(snapshot) => context.send_to_ledger(LedgerTask::ChainSnapshot(snapshot)),
            Effect::RiskLowered { height, vote_risk } => {
                context.finality.send_modify(|state| state.lower_risk(height, vote_risk))
            }
            Effect::Halt { evidence } => halt_finality(context, evidence),
        }
        Ok(())
    }

    fn publish_status(&mut self, now: Now) {
        self.next_status_time = now.monotonic + STATUS_INTERVAL;
        let context = &self.context;
        let mut status = self.engine.get_status(now);
        if context.is_halted.load(Relaxed) {
            (status.signing.is_halted, status.signing.is_signing) = (true, false);
            status.withheld_reason = Some(PendingReason::RivalVotes);
        } else if context.is_syncing.load(Relaxed) || !context.has_caught_up.load(Relaxed) {
            status.withheld_reason = Some(PendingReason::Syncing);
        }
        for block in &status.blocks {
            if let Some(age) = block.confirmed_after.filter(|_| block.height > self.observed_confirmation_height) {
                self.observed_confirmation_height = block.height;
                context.histograms.confirmation.observe(age.as_secs_f64());
            }
        }
        let (reason, final_height) = (status.withheld_reason, status.final_height);
        let previous = std::mem::replace(&mut *context.consensus_status.write(), Arc::new(status));
        match reason {
            _ if reason == previous.withheld_reason => {}
            Some(reason) => tracing::warn!(?reason, final_height, "finality is withheld"),
            None => tracing::info!(final_height, "finality advances"),
        }
    }
}

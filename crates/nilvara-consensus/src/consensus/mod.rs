//! The honest engine. `LocalChain`, `LocalSigner`, `Pacemaker` and `Finality` own the state of the sections of
//! `docs/protocol.md`. This module passes messages and effects between them, in a fixed order:
//!
//! ```text
//! poll:  verify and relay messages       intake.rs, admission.rs, reports.rs
//!        prepare, commit, change epoch   progress.rs     C2, E
//!        follow a recovery               recovery/       G
//!        resume after a start            reports.rs      R
//!        rank, fetch and propose         proposing.rs    L1 to L5
//!        sign                            attesting.rs    S
//!        finalize                        finalizing.rs   F, V
//!                                        finality_inputs.rs  F1, W
//!        ask a peer for missing items    repair.rs       L6
//!        select the mining job           voting.rs       C2, C4
//! ```

mod admission;
mod approving;
mod attesting;
mod echoing;
mod finality_inputs;
mod finalizing;
mod handover;
mod intake;
mod legacy_basis;
mod operations;
mod progress;
mod proposing;
mod recovery;
mod repair;
mod reports;
mod stale_blocks;
mod status;
mod voting;

use std::{sync::Arc, time::Duration};

use nilvara_types::{ConsensusMessage, Domain, Genesis, Hash, Parameters, PeerId, PublicKey, SignerIndex, SignerTable};

pub(crate) use self::attesting::split_vote_basis;
pub use self::attesting::{SIGNING_STATE_VERSION, decode_final_level, decode_lowered_risks, decode_signing_state};
pub(crate) use self::finalizing::MAX_UNSTORED_HEIGHTS;
use self::repair::RepairSchedule;
use crate::{
    BlockTree, CertificatePool, Effect, Engine, EngineOptions, EngineSetup, Input, Keyring, LOCAL_PEER, MiningJob, Now,
    Round, SetupError, Stage, TreeBlock, Variant,
    chain::{BoundaryLog, ChainState, LeaderDraw},
    delay_monitor::DelayMonitor,
    finality::ambiguous_boundaries::AmbiguousBoundaries,
    finality::vote_bound::{BlockBound, VoteRiskTracker},
    finality::{Finality, VoteBasis},
    inbox::{Inbox, Received},
    local_chain::LocalChain,
    local_signer::LocalSigner,
    pacemaker::Pacemaker,
    reporter::Requester,
    signing::{SigningRules, Term},
    status::ConsensusStatus,
    timing::Timing,
    vote_expiry::VoteExpiry,
};

pub struct Consensus {
    genesis: Arc<Genesis>,
    keyring: Arc<dyn Keyring>,
    key: PublicKey,
    /// During a key handover, the key that does not sign in this epoch, and the key in this node's votes.
    other_keyring: Option<Arc<dyn Keyring>>,
    miner: PublicKey,
    options: EngineOptions,
    /// Of the current epoch.
    parameters: Parameters,
    timing: Timing,
    /// The seed, and the number of values drawn from it.
    entropy: ([u8; 32], u64),
    start: Now,
    now: Now,
    /// [`Now::get_origin_ms`] after the latest step of the wall clock.
    clock_origin_ms: i128,
    /// Since when the wall clock has been over `Δ` ahead of `clock_origin_ms`.
    forward_step_time: Option<Duration>,
    /// The time of the next poll, and of the next run of the periodic tasks.
    deadline: Duration,
    next_tick_time: Duration,
    /// The epoch and boundary of the last [`Effect::SetSigners`].
    shared_table_id: Option<(u64, Hash)>,
    effects: Vec<Effect>,
    is_syncing: bool,

    inbox: Inbox,
    chain: LocalChain,
    mining_job: Option<MiningJob>,
    mined_echo: Option<echoing::MinedEcho>,

    pacemaker: Pacemaker,
    operation_pool: operations::OperationPool,

    signer: LocalSigner,
    monitor: DelayMonitor,
    /// The tip's height when a third of the weight was last seen to restart (rule C5).
    restart_height: u64,
    /// When the node was last behind or inactive, and so may have missed votes.
    out_of_sync_time: Duration,

    boundary_log: BoundaryLog,
    finality: Finality,
    repair: RepairSchedule,
    recovery: recovery::Recovery,
}

impl Consensus {
    pub fn new(setup: EngineSetup, now: Now) -> Result<Self, SetupError> {
        let (vote_basis, is_basis_new) =
            VoteBasis::from_setup(&setup, setup.snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height()));
        let EngineSetup {
            genesis,
            keyring,
            previous_keyring,
            seed,
            snapshot,
            skipped_boundaries,
            boundary_log,
            trusted_rate: _,
            final_block,
            signing_state,
            is_disk_trusted,
            is_key_in_use,
            mut options,
        } = setup;
        let (mut timing, key, time) = (Timing::new(&genesis.parameters), keyring.public_key(), now.monotonic);
        if options.variant == Some(Variant::NoVoteExpiry) {
            [timing.vote_omission_timeout, timing.vote_expiry_timeout] = [Duration::from_millis(u64::MAX); 2];
        }
        let (state, block) = match snapshot {
            Some(snapshot) => (ChainState::from_snapshot(&genesis, &snapshot)?, snapshot.block),
            None => (ChainState::from_genesis(&genesis), Arc::new(genesis.build_block())),
        };
        let checkpoint = state.build_checkpoint(&genesis);
        let (stored_state, signing_evidence, recovery_record) =
            attesting::decode_durable_records(signing_state.as_deref())?;
        let mut signing = SigningRules::new(stored_state, is_disk_trusted);
        let new_nonce = (!is_disk_trusted).then(|| Hash::compute(Domain::RecoveryReport, &seed).get_prefix());
        let recovery =
            recovery::Recovery::new(recovery_record, &options.recovery_promise, state.recoveries(), new_nonce);
        options.confirmed_recoveries.extend(recovery.list_confirmed_hashes());
        signing.set_stopped(recovery.is_stopped());
        signing.enter_epoch(Term::new(recovery.count, checkpoint.epoch), checkpoint.epoch * checkpoint.epoch_length);
        let (epoch, height) = (block.height().saturating_sub(1) / checkpoint.epoch_length, block.height());
        let vote_bound =
            VoteRiskTracker::new(key, time, state.get_reference_hash_rate(&genesis).to_attempts_per_second());
        let mut first_block =
            TreeBlock::new(&genesis.parameters, block, epoch, state, LOCAL_PEER, BlockBound::default());
        (first_block.stage, first_block.is_persisted) = (Stage::Prepared(time), true);
        let final_block = final_block.unwrap_or_else(|| (0, genesis.build_block().hash()));
        let ambiguous_boundaries =
            skipped_boundaries.unwrap_or_else(|| AmbiguousBoundaries::new(checkpoint.epoch * checkpoint.epoch_length));
        let mut consensus = Self {
            pacemaker: Pacemaker::new(first_block.state.leader_draw().clone(), options.variant),
            chain: LocalChain::new(
                BlockTree::new(&genesis.parameters, first_block),
                CertificatePool::new(checkpoint, height),
                VoteExpiry::new(timing, time),
            ),
            finality: Finality::new(
                &genesis,
                timing,
                time,
                final_block,
                (vote_basis, vote_bound),
                ambiguous_boundaries,
            ),
            boundary_log,
            parameters: genesis.parameters.clone(),
            genesis,
            keyring,
            key,
            other_keyring: previous_keyring,
            miner: key,
            options,
            timing,
            entropy: (seed, 0),
            start: now,
            now,
            clock_origin_ms: now.get_origin_ms(),
            forward_step_time: None,
            deadline: time,
            next_tick_time: time,
            shared_table_id: None,
            effects: Vec::new(),
            is_syncing: false,
            inbox: Inbox::default(),
            mining_job: None,
            mined_echo: None,
            operation_pool: operations::OperationPool::default(),
            signer: LocalSigner::new(timing, signing, signing_evidence.clone(), is_key_in_use),
            monitor: DelayMonitor::new(timing, key),
            restart_height: 0,
            out_of_sync_time: now.monotonic,
            repair: RepairSchedule::default(),
            recovery,
        };
        consensus.update_parameters();
        consensus.select_signing_key();
        if is_basis_new || height <= consensus.finality.height {
            consensus.update_vote_basis();
        }
        if is_basis_new && consensus.finality.height == 0 {
            // Stolen keys can certify a snapshot in which this key has any weight.
            consensus
                .raise_vote_requirement(consensus.compute_vote_requirement(&consensus.genesis.build_signer_table()));
        }
        consensus.raise_vote_requirement(consensus.compute_vote_requirement(consensus.table()));
        consensus.update_reference_rate();
        consensus.update_signer_bound();
        for certificate in signing_evidence {
            consensus.queue_message(LOCAL_PEER, ConsensusMessage::Certificate(certificate));
        }
        Ok(consensus)
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn tree(&self) -> &BlockTree {
        &self.chain.tree
    }

    pub fn pool(&self) -> &CertificatePool {
        &self.chain.pool
    }

    /// Returns the draw of the current epoch.
    pub fn leader_draw(&self) -> &LeaderDraw {
        &self.pacemaker.leader_draw
    }

    /// Returns the round of the height above the tip, once that height has started.
    pub fn round(&self) -> Option<&Round> {
        self.pacemaker.round.as_ref()
    }

    /// Returns the best validated block of the round that is due.
    pub fn candidate(&self) -> Option<Hash> {
        self.pacemaker.candidate
    }

    /// Returns this node's index in the current epoch's table.
    pub fn find_signer_index(&self) -> Option<SignerIndex> {
        self.table().find_index(&self.key)
    }

    fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    fn epoch(&self) -> u64 {
        self.chain.epoch()
    }

    fn share_signer_table(&mut self) {
        let (epoch, boundary) = (self.epoch(), self.chain.pool.checkpoint().boundary);
        if self.shared_table_id.replace((epoch, boundary)) != Some((epoch, boundary)) {
            self.effects.push(Effect::SetSigners { epoch, table: Arc::new(self.table().clone()) });
        }
    }

    fn table(&self) -> &SignerTable {
        self.chain.table()
    }

    /// Returns whether the node may propose, sign and finalize (rules R1, S4 and F4).
    fn is_active(&self) -> bool {
        self.signer.rules.is_resumed()
            && !self.is_cut_off()
            && !self.lacks_block_version()
            && self.finality.conflict.is_none()
            && !self.recovery.is_blocked()
    }

    fn can_sign(&self) -> bool {
        self.is_active() && !self.signer.is_key_in_use && !self.signer.rules.is_stopped()
    }

    fn is_cut_off(&self) -> bool {
        self.is_syncing || self.monitor.find_suspension_reason().is_some()
    }

    /// Returns whether no rival certificate can reach this node, although it is no quorum by itself (rule F4).
    fn is_isolated(&self) -> bool {
        !self.repair.has_peers() && self.chain.get_weight_share(&self.key) <= 2.0 / 3.0
    }

    /// Takes the driver's clocks. The delay monitors, here and at the peers, must learn of a step of the wall clock.
    fn set_time(&mut self, now: Now) {
        let step_ms = now.get_origin_ms() - self.clock_origin_ms;
        let is_far_ahead = step_ms > self.timing.delay_bound.as_millis() as i128;
        self.forward_step_time = is_far_ahead.then(|| self.forward_step_time.unwrap_or(now.monotonic));
        let is_due = self.forward_step_time.is_none_or(|time| now.monotonic >= time + self.timing.forward_step_delay);
        if is_due && step_ms.unsigned_abs() > self.timing.min_clock_step.as_millis() {
            (self.clock_origin_ms, self.forward_step_time) = (now.get_origin_ms(), None);
            self.signer.reporter.record_clock_step(step_ms);
            self.monitor.record_own_clock_step(step_ms);
        }
        // A smaller difference would reach the peers as a change of the delay.
        self.now = Now { wall_ms: (self.clock_origin_ms + now.monotonic.as_millis() as i128).max(0) as u64, ..now };
    }

    fn draw_entropy(&mut self) -> Hash {
        self.entropy.1 += 1;
        Hash::compute(Domain::Nonce, &self.entropy)
    }

    /// Returns whether `time` has come. If not, schedules a poll for it.
    fn poll_timer(&mut self, time: Duration) -> bool {
        if time > self.now.monotonic {
            self.deadline = self.deadline.min(time);
        }
        time <= self.now.monotonic
    }

    fn queue_message(&mut self, source: PeerId, message: ConsensusMessage) {
        self.inbox.ready.push(Received { time: self.now.monotonic, source, message });
    }

    fn broadcast_message(&mut self, source: PeerId, message: ConsensusMessage) {
        self.effects.push(Effect::Broadcast { message, source: to_remote_peer(source) });
    }

    fn penalize_peer(&mut self, source: PeerId, reason: impl ToString) {
        self.effects.extend(to_remote_peer(source).map(|peer| Effect::Penalize { peer, reason: reason.to_string() }));
    }

    fn run_periodic_tasks(&mut self) {
        let now = self.now.monotonic;
        // A paused process has not read its sockets, so the age of its blocks proves nothing.
        let was_paused = now > self.next_tick_time + self.timing.delay_bound / 2;
        let was_cut_off = self.is_cut_off();
        self.next_tick_time = now + self.timing.poll_interval;
        let has_restarted = |monitor: &DelayMonitor| 3 * monitor.weights().restarted >= monitor.weights().total;
        let had_restarted = has_restarted(&self.monitor);
        self.monitor.update_weights(now, &self.chain.pool.checkpoint().table);
        if has_restarted(&self.monitor) && !had_restarted {
            self.restart_height = self.chain.tree.tip().height();
        }
        // Otherwise every rank would be due when the quorum returns, and all signers would propose at once.
        if was_cut_off && !self.is_cut_off() {
            self.pacemaker.cancel_round();
        }
        if was_paused || was_cut_off {
            self.start_hold();
        }
        if was_paused || !self.is_in_sync() {
            self.out_of_sync_time = now;
        }
        self.finality.votes.update_hash_rate(now, self.timing.withheld_timeout, self.is_syncing, &self.parameters);
        self.update_vote_risks();
        self.prune_state();
        self.request_reports();
        self.run_recovery_tasks();
    }
}

fn to_remote_peer(source: PeerId) -> Option<PeerId> {
    (source != LOCAL_PEER).then_some(source)
}

impl Engine for Consensus {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.set_time(now);
        match input {
            Input::VoteMined(vote, salt) => {
                self.finality.votes.is_risk_awaited = false;
                self.record_own_vote(vote);
                self.publish_own_echo(&vote, salt);
            }
            Input::Message { source, message } => self.queue_message(source, message),
            Input::StoredBlock(block) => self.queue_message(LOCAL_PEER, ConsensusMessage::Block(block)),
            Input::PayloadBuilt { request_id, commitment } => self.record_built_payload(request_id, commitment),
            Input::PayloadChecked { block, verdict } => self.record_verdict(block, verdict),
            Input::OmissionFound(block) => self.pacemaker.record_omission(block),
            Input::CommittedBlocks { blocks, certificate } => self.adopt_committed_blocks(blocks, certificate),
            Input::PeerConnected(peer) => self.add_peer(peer),
            Input::PeerDisconnected(peer) => {
                self.repair.remove_peer(peer);
                self.recovery.remove_peer(peer);
                self.chain.evict_waiting_blocks(peer, 0);
                // Its deferred messages move to the common queue of the peers that have left.
                self.inbox.release_deferred();
                self.signer.reporter.retain_budgets(|requester| *requester != Requester::Peer(peer));
            }
            Input::Syncing(is_syncing) => self.record_sync_state(is_syncing, self.recovery.later_blocks),
            Input::LaterBlocks(blocks) => self.record_sync_state(self.recovery.is_driver_syncing, blocks),
            Input::Lagging => self.monitor.record_own_lag(self.now.monotonic),
            Input::VoteRiskAwaited => self.finality.votes.is_risk_awaited = true,
            Input::LedgerBusy(duration) => self.pacemaker.record_ledger_time(&self.timing, duration),
            Input::ApproveParameterChange(proposal) => self.approve_parameter_change(proposal),
            Input::Conflict(conflict) => self.halt_finality(conflict),
            Input::ConfirmRecovery(hash) => drop(self.options.confirmed_recoveries.insert(hash)),
            Input::RecoveryCommand { request_id, command } => self.execute_recovery_command(request_id, command),
        }
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.set_time(now);
        if now.monotonic >= self.next_tick_time {
            self.run_periodic_tasks();
            self.throttle_transactions();
        }
        self.deadline = self.next_tick_time;
        // A new block or epoch releases deferred messages.
        loop {
            self.process_messages();
            self.advance_chain();
            self.advance_recovery();
            if self.inbox.ready.is_empty() {
                break;
            }
        }
        self.chain.vote_expiry.record_position(
            now.monotonic,
            self.chain.get_position(),
            self.chain.pool.highest_height(),
        );
        self.share_signer_table();
        self.try_resume();
        self.run_round();
        self.sign_statements();
        self.finalize_blocks();
        self.send_heartbeat();
        self.request_repair();
        self.update_mining_job();
        effects.append(&mut self.effects);
        self.deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.build_status(now.monotonic)
    }
}

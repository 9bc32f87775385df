//! Certificates: collects signatures, decides when this node signs, and finds the root and the final block.
//!
//! In each poll the engine calls, in order: [`Finality::poll_messages`]; [`Finality::find_finality_proof`] and
//! [`Finality::handle_final_blocks`] while finality advances; [`Finality::find_root`]; and, after the fork choice and
//! confirmation, [`Finality::poll_signing`].

mod chain_view;
mod conflict;
mod delay_monitor;
mod pool;
mod provisional_root;
mod repair;
mod restart;
pub mod safety;
mod signing;
mod stall;
#[cfg(test)]
mod tests;
mod tie_break;
mod turns;
mod verification;

use std::{sync::Arc, time::Duration};

use nilvara_types::{
    Attestation, Block, Certificate, CertificateError, Checkpoint, FinalityProof, Hash, Heartbeat, PeerId,
    PendingReason, Phase, SignerIndex, SignerTable, Statement, TieBreak, Vote, is_quorum,
};

pub use self::{
    chain_view::{BlockId, ChainView},
    restart::{SIGNING_RECORD_VERSION, SigningRecord},
    safety::{Refusal, SafetyRules, SafetyView, SigningState},
    tie_break::draw_tie_break_signer,
};
use self::{
    chain_view::{is_descendant, is_validated, list_ancestors, resolve_block},
    conflict::FinalHistory,
    delay_monitor::DelayMonitor,
    pool::AttestationPool,
    provisional_root::ProvisionalRoot,
    repair::RepairState,
    restart::OwnVotes,
    stall::{OpenHeights, Stall},
    tie_break::TieBreaks,
    turns::Turns,
    verification::{Inbox, Received, SignedMessage, is_in_epoch},
};
use crate::{
    Effect, EngineSetup, LOCAL_PEER, Now, SigningStatus, chain::PreparedHeights, confirmation::UncontestedRoots,
};

struct Timeouts {
    delay_bound: Duration,
    /// Two message delays, with an allowance for fsync and polling.
    round_trip: Duration,
    /// Without a new final block for this long, the node resends signatures and reports why it withholds finality.
    overdue: Duration,
    /// The tie-break starts without a new final block for this long, or once the root is this far behind the tip.
    stall: Duration,
    /// Without a new final block for this long, a restarted key resumes from its stored state.
    restart: Duration,
    /// The same, once a quorum has been waiting to resume. No anchor can then become final. See `journal/restart-rule.md`.
    quorum_restart: Duration,
}

impl Timeouts {
    fn new(setup: &EngineSetup) -> Self {
        let parameters = &setup.genesis.parameters;
        let [delay_bound, block_interval, stall_timeout] =
            [parameters.delay_bound_ms, parameters.block_interval_ms, parameters.stall_timeout_ms]
                .map(Duration::from_millis);
        let stall = 2 * block_interval + stall_timeout;
        let restart = setup.options.restart_timeout.unwrap_or(block_interval + 2 * (stall_timeout + delay_bound));
        Self {
            delay_bound,
            round_trip: delay_bound * 9 / 4,
            overdue: block_interval + delay_bound,
            stall,
            restart,
            quorum_restart: setup.options.restart_timeout.unwrap_or(stall.min(restart)),
        }
    }
}

pub struct Finality {
    keyring: Arc<dyn crate::Keyring>,
    timeouts: Timeouts,
    sign_without_margin: bool,
    /// How far below the tip a tie-break may lie: the heights of 2Δ. An older turn could select an attacker's branch.
    max_tie_break_lag: u64,

    checkpoint: Checkpoint,
    epoch_started_at: Duration,
    previous_checkpoint: Option<Checkpoint>,
    /// The highest certified block of the previous epoch, if it lies above the boundary.
    previous_root: Option<BlockId>,
    own_index: Option<SignerIndex>,
    pool: AttestationPool,
    tie_breaks: TieBreaks,
    turns: Turns,
    provisional_root: ProvisionalRoot,
    stall: Option<Stall>,
    open_heights: OpenHeights,

    history: FinalHistory,
    /// The latest commit certificate that finalized a block.
    final_certificate: Option<Certificate>,
    /// When the final block last changed.
    advanced_at: Duration,
    /// When the node was last syncing.
    synced_at: Duration,
    /// Whether a quorum has been waiting to resume signing, at some time since the final block last changed.
    has_quorum_waited: bool,
    /// When the node last could not sign.
    suspended_at: Duration,
    tip_height: u64,
    /// The height up to which honest signers may have validated blocks, as far as the node knows.
    reachable_height: u64,
    is_syncing: bool,
    /// While set, the node prepares only what over a third of the weight has prepared.
    is_stall_limit_reached: bool,
    is_halted: bool,

    rules: SafetyRules,
    relied_certificate: Option<Certificate>,
    own_votes: OwnVotes,
    last_signed_height: Option<u64>,
    /// The last block that this process has committed, in any epoch.
    last_commit: Option<BlockId>,

    monitor: DelayMonitor,
    next_heartbeat_at: Duration,
    /// A new connection advances the next heartbeat to this time at most, which bounds the heartbeat rate.
    earliest_heartbeat_at: Duration,
    inbox: Inbox,
    repair: RepairState,
    queued_effects: Vec<Effect>,
}

impl Finality {
    /// `checkpoint` starts the epoch that finalizes the child of the start block. A signing state that
    /// [`SigningRecord::decode`] rejects counts as an empty disk.
    pub fn new(setup: &EngineSetup, checkpoint: Checkpoint, now: Now) -> Self {
        let genesis_block = BlockId { height: 0, hash: checkpoint.boundary };
        let final_block = setup.snapshot.as_ref().map_or(genesis_block, |snapshot| (&snapshot.block).into());
        let record = setup.signing_state.as_deref().and_then(|bytes| SigningRecord::decode(bytes).ok());
        let timeouts = Timeouts::new(setup);
        let monitor = DelayMonitor::new(now, timeouts.delay_bound, &checkpoint.table);
        let (key, parameters) = (setup.keyring.public_key(), &setup.genesis.parameters);
        let mut finality = Self {
            keyring: setup.keyring.clone(),
            timeouts,
            sign_without_margin: setup.options.sign_without_margin,
            max_tie_break_lag: (2 * parameters.delay_bound_ms).div_ceil(parameters.block_interval_ms),
            own_index: checkpoint.table.find_index(&key),
            pool: AttestationPool::new(&checkpoint.table, final_block.height),
            checkpoint,
            epoch_started_at: now.monotonic,
            previous_checkpoint: None,
            previous_root: None,
            tie_breaks: TieBreaks::default(),
            turns: Turns::default(),
            provisional_root: ProvisionalRoot::default(),
            stall: None,
            open_heights: OpenHeights::default(),
            history: FinalHistory::new(final_block),
            final_certificate: None,
            advanced_at: now.monotonic,
            synced_at: now.monotonic,
            has_quorum_waited: false,
            suspended_at: now.monotonic,
            tip_height: final_block.height,
            reachable_height: final_block.height,
            is_syncing: false,
            is_stall_limit_reached: false,
            is_halted: false,
            rules: SafetyRules::new(record.as_ref().map(|record| record.state)),
            relied_certificate: record.and_then(|record| record.certificate),
            own_votes: OwnVotes::default(),
            last_signed_height: None,
            last_commit: None,
            // The offset spreads the heartbeats of nodes that start together.
            next_heartbeat_at: now.monotonic + monitor.get_heartbeat_interval() * u32::from(key.0[0]) / 256,
            earliest_heartbeat_at: Duration::MAX,
            monitor,
            inbox: Inbox::default(),
            repair: RepairState::default(),
            queued_effects: Vec::new(),
        };
        if setup.is_signing_state_current {
            finality.rules.resume_from_stored_state();
        }
        finality.restore_relied_certificate();
        finality
    }

    fn restore_relied_certificate(&mut self) {
        if let Some(certificate) = &self.relied_certificate
            && is_in_epoch(&certificate.statement, &self.checkpoint)
        {
            self.pool.insert_certificate(certificate.clone());
        }
    }

    fn is_in_next_epoch(&self, statement: &Statement) -> bool {
        statement.epoch == self.checkpoint.epoch + 1
    }

    pub fn handle_attestation(&mut self, now: Now, source: PeerId, attestation: Attestation) {
        let is_deferred = self.is_in_next_epoch(&attestation.statement);
        self.inbox
            .push_message(Received { at: now, source, message: SignedMessage::Attestation(attestation) }, is_deferred);
    }

    pub fn handle_certificate(&mut self, source: PeerId, certificate: Certificate) {
        let is_deferred = self.is_in_next_epoch(&certificate.statement);
        self.inbox.push_certificate(source, certificate, is_deferred);
    }

    pub fn handle_tie_break(&mut self, now: Now, source: PeerId, tie_break: TieBreak) {
        self.inbox.push_message(Received { at: now, source, message: SignedMessage::TieBreak(tie_break) }, false);
    }

    pub fn handle_heartbeat(&mut self, now: Now, source: PeerId, heartbeat: Heartbeat) {
        self.inbox.push_message(Received { at: now, source, message: SignedMessage::Heartbeat(heartbeat) }, false);
    }

    /// Records a vote that this process has mined.
    pub fn handle_own_vote(&mut self, vote: &Vote) {
        self.own_votes.record_vote(vote);
    }

    pub fn handle_peer_connected(&mut self, peer: PeerId) {
        self.repair.add_peer(peer);
        // The peer may end a partition, after which signing resumes only once heartbeats have arrived.
        if self.monitor.find_suspension_reason().is_some() {
            self.next_heartbeat_at = self.next_heartbeat_at.min(self.earliest_heartbeat_at);
        }
    }

    pub fn handle_peer_disconnected(&mut self, peer: PeerId) {
        self.repair.remove_peer(peer);
        self.inbox.remove_peer(peer);
    }

    pub fn set_stall_limit_reached(&mut self, is_reached: bool) {
        self.is_stall_limit_reached = is_reached;
    }

    pub fn set_syncing(&mut self, is_syncing: bool) {
        self.is_syncing = is_syncing;
    }

    /// Verifies and adopts a certificate from a block's body. `table` is that of the certificate's epoch and boundary.
    pub fn verify_included_certificate(
        &mut self,
        certificate: &Certificate,
        table: &SignerTable,
    ) -> Result<(), CertificateError> {
        self.verify_certificate(certificate, table)?;
        match self.is_in_next_epoch(&certificate.statement) {
            true => self.inbox.push_certificate(LOCAL_PEER, certificate.clone(), true),
            false => self.accept_certificate(certificate),
        }
        Ok(())
    }

    /// Verifies and relays the received messages, and detects conflicting certificates.
    pub fn poll_messages(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) {
        self.tip_height = resolve_block(chain, chain.get_tip()).height;
        // The height limit of another node rises at most once per 2Δ.
        let stalled_since = self.stall.map_or(self.advanced_at, |stall| stall.started_at);
        let increment_count = (now.monotonic - stalled_since).div_duration_f64(2 * self.timeouts.delay_bound) as u64;
        // An old certificate can lower the tip far below the honest prepares.
        let max_height = chain.get_max_validated_height();
        self.reachable_height =
            chain.find_height_limit().map_or(max_height, |limit| limit.max(max_height) + increment_count);
        self.tie_breaks.prune_below(self.history.get_height(), self.tip_height);
        self.process_inbox(effects);
        self.send_contested_certificates(effects);
        self.check_open_certificates(chain);
        self.request_missing_blocks(now, chain, effects);
        effects.append(&mut self.queued_effects);
    }

    fn list_open_commit_certificates(&self) -> impl Iterator<Item = &Certificate> + Clone {
        self.pool.list_open_certificates().filter(|certificate| certificate.statement.phase == Phase::Commit)
    }

    /// Returns the proof of the highest block that can become final, which never lies beyond the epoch's end.
    pub fn find_finality_proof(&self, chain: &impl ChainView) -> Option<FinalityProof> {
        let certificate = self
            .list_open_commit_certificates()
            .find(|certificate| !self.is_halted && is_validated(chain, (&certificate.statement).into()))?;
        let proven_height = certificate.statement.height.min(self.checkpoint.get_end_height());
        let mut headers: Vec<_> = list_ancestors(chain, certificate.statement.block)
            .take_while(|block| block.height() >= proven_height)
            .map(|block| block.header().clone())
            .collect();
        headers.reverse();
        Some(FinalityProof { headers, certificate: certificate.clone() })
    }

    /// Records consecutive final blocks of one epoch. `next_table` is present exactly if the last is a boundary.
    pub fn handle_final_blocks(
        &mut self,
        now: Now,
        blocks: &[Arc<Block>],
        certificate: Option<&Certificate>,
        next_table: Option<&SignerTable>,
    ) {
        let Some(last_block) = blocks.last().filter(|block| block.height() > self.history.get_height()) else { return };
        blocks.iter().for_each(|block| self.history.append_block(block.into()));
        (self.advanced_at, self.has_quorum_waited) = (now.monotonic, false);
        if !self.rules.is_resumed()
            && let Some(anchor_height) = self.own_votes.find_anchor_height(blocks)
        {
            self.rules.resume_at_anchor(anchor_height);
        }
        if let Some(certificate) = certificate {
            self.final_certificate = Some(certificate.clone());
            self.accept_certificate(certificate);
        }
        for open_certificate in self.list_open_commit_certificates().cloned().collect::<Vec<_>>() {
            self.check_against_history(&open_certificate);
        }
        self.pool.prune_final(last_block.height());
        if let Some(next_table) = next_table {
            self.start_epoch(now, last_block.hash(), next_table);
        }
    }

    fn start_epoch(&mut self, now: Now, boundary: Hash, table: &SignerTable) {
        self.monitor.change_table(now, &self.checkpoint.table, table);
        let checkpoint =
            Checkpoint { epoch: self.checkpoint.epoch + 1, boundary, table: table.clone(), ..self.checkpoint };
        self.previous_checkpoint = Some(std::mem::replace(&mut self.checkpoint, checkpoint));
        self.epoch_started_at = now.monotonic;
        self.own_index = table.find_index(&self.keyring.public_key());
        self.previous_root = self.pool.list_certified_blocks().next();
        self.pool = AttestationPool::new(table, self.history.get_height());
        self.tie_breaks = TieBreaks::default();
        self.turns = Turns::default();
        self.restore_relied_certificate();
        self.inbox.release_deferred();
    }

    /// Returns the highest validated block with a certificate of this epoch, or else the final block.
    pub fn find_root(&self, chain: &impl ChainView) -> Hash {
        let root = self.pool.list_certified_blocks().find(|&block| is_validated(chain, block));
        root.map_or(chain.get_final_block().hash(), |block| block.hash)
    }

    /// Returns the certified blocks that have no certified rival at or above their height, if there are any.
    pub fn find_uncontested_roots(&self, is_on_best_chain: impl Fn(&BlockId) -> bool) -> Option<UncontestedRoots> {
        let lowest =
            self.pool.list_certified_blocks().take_while(is_on_best_chain).take(pool::MAX_CERTIFICATES).last()?;
        Some(UncontestedRoots { min_height: lowest.height, epoch_started_at: self.epoch_started_at })
    }

    /// Returns the block above the boundary whose commit certificate ended the previous epoch, until this epoch has a
    /// root. All such blocks lie on one chain. See `journal/partition-recovery.md`.
    pub fn find_interim_root(&self, chain: &impl ChainView) -> Option<Hash> {
        let block = BlockId::from(&self.final_certificate.as_ref()?.statement);
        let is_open = block.height > self.history.get_height() && is_validated(chain, block);
        (is_open && self.find_root(chain) == chain.get_final_block().hash()).then_some(block.hash)
    }

    /// Signs and resends what is due, and returns the monotonic time by which the engine must poll again.
    pub fn poll_signing(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) -> Duration {
        effects.append(&mut self.queued_effects);
        if self.is_syncing {
            self.synced_at = now.monotonic;
        }
        self.send_heartbeat(now, effects);
        let next_evaluation_at = self.monitor.evaluate_samples(now, &self.checkpoint.table, self.history.get_height());
        let weights = self.monitor.get_weights();
        self.has_quorum_waited |=
            weights.final_height == self.history.get_height() && is_quorum(weights.waiting, weights.total);
        let provisional_root = self.find_provisional_root(chain);
        self.sign_blocks(now, chain, effects);
        self.resend_signatures(now, chain, effects);
        // An epoch change has released deferred messages if the inbox is not empty here.
        let is_idle = self.inbox.is_empty() && provisional_root == self.find_provisional_root(chain);
        if is_idle { next_evaluation_at.min(self.next_heartbeat_at) } else { now.monotonic }
    }

    /// Returns the highest known certificate of `phase` on `parent` or one of its ancestors. A commit certificate may
    /// be of the previous epoch.
    pub fn find_highest_certificate(
        &self,
        chain: &impl ChainView,
        parent: &Hash,
        phase: Phase,
    ) -> Option<&Certificate> {
        let parent = resolve_block(chain, *parent);
        self.pool.list_certificates().chain(&self.final_certificate).find(|certificate| {
            let block = BlockId::from(&certificate.statement);
            certificate.statement.phase == phase
                && (self.history.find_block(block.height) == Some(block) || is_descendant(chain, parent, block))
        })
    }

    /// Returns what this key has signed in the current epoch.
    fn get_own_state(&self) -> SigningState {
        self.rules.get_state().find_for_epoch(self.checkpoint.epoch).unwrap_or_default()
    }

    /// Returns the blocks that signatures name and that the node may need to sign or finalize.
    pub fn list_pinned_blocks(&self) -> Vec<Hash> {
        (self.pool.list_certified_blocks().chain(self.pool.list_supported_blocks()))
            .chain(self.tie_breaks.list_blocks())
            .chain([self.get_own_state().prepared])
            .filter(|block| block.height > self.history.get_height())
            .map(|block| block.hash)
            .collect()
    }

    /// Returns the highest heights at or above which a third of the weight, and a quorum, have signed in `phase`, on any
    /// blocks, or else 0.
    pub fn find_signed_heights(&self, phase: Phase) -> [u64; 2] {
        let attestations = self.pool.list_latest_attestations().filter(|found| found.statement.phase == phase);
        let mut heights = Vec::from_iter(attestations.map(|found| (found.statement.height, found.signer_index)));
        heights.sort_unstable();
        let table = &self.checkpoint.table;
        let total_weight = table.compute_total_weight();
        let certificate = self.pool.list_certificates().find(|found| found.statement.phase == phase);
        [1, 2].map(|third_count| {
            let mut weight_sum = 0;
            let entry = heights.iter().rfind(|(_, signer_index)| {
                weight_sum += u128::from(table.signers[usize::from(*signer_index)].weight);
                3 * weight_sum > third_count * total_weight
            });
            entry.map(|(height, _)| *height).max(certificate.map(|found| found.statement.height)).unwrap_or(0)
        })
    }

    pub(crate) fn find_prepared_heights(&self) -> PreparedHeights {
        let certified_height = self.pool.list_certificates().next().map_or(0, |found| found.statement.height);
        PreparedHeights {
            own: self.get_own_state().prepared.height,
            third: self.find_signed_heights(Phase::Prepare)[0].max(certified_height),
            is_own_published: (self.pool.list_latest_attestations())
                .any(|found| Some(found.signer_index) == self.own_index && found.statement.phase == Phase::Prepare),
        }
    }

    /// Returns the highest uncertified height that any signer has prepared, or 0.
    pub fn get_highest_prepared_height(&self) -> u64 {
        self.pool.list_prepared_blocks().next().map_or(0, |block| block.height)
    }

    pub fn list_signing_weights(&self, now: Now) -> Vec<u64> {
        self.monitor.list_signing_weights(now, &self.checkpoint.table)
    }

    /// Returns whether heartbeats show no quorum, although they have shown one since the start.
    pub fn is_quorum_lost(&self) -> bool {
        self.monitor.is_quorum_lost()
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn get_status(&self, now: Now) -> SigningStatus {
        let table = &self.checkpoint.table;
        let weights = self.monitor.get_weights();
        let compute_share = |weight: u128| weight as f64 / weights.total.max(1) as f64;
        SigningStatus {
            epoch: self.checkpoint.epoch,
            signer_count: table.signers.len(),
            signer_risk: table.signer_risk,
            own_weight_share: self
                .own_index
                .map_or(0.0, |index| compute_share(table.signers[usize::from(index)].weight.into())),
            is_signing: self.find_resumed_rules(now).is_some(),
            last_signed_height: self.last_signed_height,
            participating_weight_share: compute_share(weights.signing),
            late_weight_share: compute_share(weights.present - weights.timely),
            measured_delay: self.monitor.measure_quorum_delay(now, table),
            is_halted: self.is_halted,
        }
    }

    fn is_finality_overdue(&self, now: Now) -> bool {
        now.monotonic >= self.advanced_at + self.timeouts.overdue
    }

    /// Returns `Syncing`, `DelayExceeded` or `InsufficientSigners` if that is why finality does not advance.
    pub fn find_withheld_reason(&self, now: Now) -> Option<PendingReason> {
        if self.is_syncing {
            return Some(PendingReason::Syncing);
        }
        let weights = self.monitor.get_weights();
        let lacks_signers = self.is_halted || !is_quorum(weights.signing, weights.total);
        let reason =
            self.monitor.find_suspension_reason().or(lacks_signers.then_some(PendingReason::InsufficientSigners));
        reason.filter(|_| self.is_finality_overdue(now))
    }
}

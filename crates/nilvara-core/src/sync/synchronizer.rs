//! Decides when the node is behind, and whether it replays blocks or installs a snapshot.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use nilvara_consensus::{Input, LaterBlocks, RecoveryTrust, RivalVerdict};
use nilvara_types::{BackfillState, Certificate};

use super::{
    SyncEffect, SyncInput, SyncProgress, SyncSetup,
    ancestor_hashes::AncestorHashes,
    ancestry::{Ancestry, AncestryCheck},
    backfill::Backfill,
    block_spool::BlockSpool,
    client_proofs::ClientProofs,
    dispute::Dispute,
    downloader::Downloader,
    engine_progress::EngineProgress,
    epoch_repair::EpochRepair,
    fork::{GapCheck, check_old_certificate},
    fresh_work::compute_stall_timeout,
    history::{History, Rival, read_checkpoint, read_hash},
    pack_link::PackLink,
    probe::ReplayProbe,
    protocol::PeerStatus,
    replay::{Replay, ReplayOutput},
    rival_watch::RivalWatch,
    snapshot::{SnapshotDownload, SnapshotSelection},
    survey::{MAX_ENGINE_LAG, Survey},
};

/// The interval between two status queries, and between two checks of the timers.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(500);
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A snapshot leaves a gap in the stored history, so a node that has history tries this many replays first.
const MAX_FAILED_REPLAYS: u32 = 5;
/// Two batches overlap the download with the write and the execution.
const MAX_UNAPPLIED_COUNT: usize = 2;
/// How long a few peers that prove a small lag and deliver no block keep the node `syncing`.
const MINORITY_LAG_TIMEOUT: Duration = Duration::from_secs(5);
/// After this time plus four block intervals without a new height, an empty node stops waiting for a snapshot above its checkpoint.
const NETWORK_STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// How long an advancing engine may commit nothing below a height that a peer has proven.
const ENGINE_GRACE_PERIOD: Duration = Duration::from_secs(1);
const MAX_OLD_CERTIFICATES: usize = 16;
/// Each has one open request per peer, which counts toward the network's limit.
const MAX_GAP_CHECKS: usize = 3;

enum Job {
    Idle,
    Replay(Box<Replay>),
    SelectSnapshot(Box<SnapshotSelection>),
    CheckAncestry(Box<AncestryCheck>),
    DownloadSnapshot(SnapshotDownload, Option<Box<BlockSpool>>),
    /// Stores the blocks that have waited for the snapshot.
    DrainSpool(Box<BlockSpool>),
}

/// The sync state machine.
pub struct Synchronizer {
    setup: SyncSetup,
    downloader: Downloader,
    survey: Survey,
    job: Job,
    probe: ReplayProbe,
    backfill: Backfill,
    epoch_repair: EpochRepair,
    pack_link: PackLink,
    tick_time: Duration,
    retry_time: Duration,
    old_certificates: Vec<Certificate>,
    client_proofs: ClientProofs,
    rival_watch: RivalWatch,
    dispute: Dispute,
    /// The attempts per second that the engine's vote bound assumes, or 0 without an engine.
    pub reference_hash_rate: f64,
    /// A boundary that the node has followed for a whole signer window. It counts once `required_boundary` is reached.
    pub own_checkpoint_height: u64,
    /// Of the last recovery that the engine has followed. Only new signatures can commit the blocks up to there.
    pub recovery_base_height: u64,
    /// Whether the driver has not completed every [`SyncEffect::FetchedBatch`] and [`SyncEffect::EndFetchedRange`].
    pub has_pending_backfill: bool,
    gap_checks: Vec<GapCheck>,
    /// The result of [`SyncSetup::find_checkpoint_height`].
    checkpoint_height: Option<u64>,
    /// The height at which epoch proofs have led to `required_boundary`, so that a replay may head for it.
    boundary_height: Option<u64>,
    /// That boundary and its known ancestors.
    boundary_ancestors: AncestorHashes,
    /// Whether those include the stored block, or a snapshot that contains the boundary is being installed.
    leads_to_boundary: bool,
    /// Whether the history has lacked `required_boundary`, and nothing has started an engine since.
    awaits_engine: bool,
    /// The lowest epoch whose start has not been compared with `required_boundary`.
    unsearched_epoch: u64,
    /// The higher of the stored height and the engine's committed height.
    own_height: u64,
    /// The highest height whose commit certificate sync has verified. It falls to `own_height` once no peer is ahead.
    proven_height: u64,
    /// When `own_height` last advanced, or was not below `proven_height`.
    progress_time: Duration,
    /// The oldest height that clients have proven above `own_height`, and since when. Newer proofs may always be ahead.
    client_lag: (u64, Duration),
    engine_progress: EngineProgress,
    /// The result of [`Downloader::compute_network_height`] at the last start of a job, and since when it has been that.
    network_height: (u64, Duration),
    /// The jobs that have ended since `own_height` last advanced.
    failed_job_count: u32,
    /// The result of [`Self::prefers_snapshot`] when the job started.
    preferred_snapshot: bool,
    /// Whether a changed preference has ended a job since `own_height` last advanced.
    has_switched_job: bool,
    selection_count: usize,
    unapplied_count: usize,
    is_syncing: bool,
    has_unproven_ancestry: bool,
}

impl Synchronizer {
    pub fn new(setup: SyncSetup) -> Self {
        Self {
            downloader: Downloader::new(setup.genesis.parameters.max_payload_bytes),
            survey: Survey::default(),
            job: Job::Idle,
            probe: ReplayProbe::default(),
            backfill: Backfill::default(),
            epoch_repair: EpochRepair::default(),
            pack_link: PackLink::default(),
            tick_time: Duration::ZERO,
            retry_time: Duration::ZERO,
            old_certificates: Vec::new(),
            client_proofs: ClientProofs::default(),
            rival_watch: RivalWatch::default(),
            dispute: Dispute::default(),
            reference_hash_rate: 0.0,
            own_checkpoint_height: 0,
            recovery_base_height: 0,
            has_pending_backfill: false,
            gap_checks: Vec::new(),
            checkpoint_height: None,
            boundary_height: None,
            boundary_ancestors: AncestorHashes::default(),
            leads_to_boundary: false,
            awaits_engine: false,
            unsearched_epoch: 0,
            own_height: 0,
            proven_height: 0,
            progress_time: Duration::ZERO,
            client_lag: (0, Duration::ZERO),
            engine_progress: EngineProgress::default(),
            network_height: (0, Duration::ZERO),
            failed_job_count: 0,
            preferred_snapshot: false,
            has_switched_job: false,
            selection_count: 0,
            unapplied_count: 0,
            is_syncing: false,
            has_unproven_ancestry: false,
            setup,
        }
    }

    /// Records one input. `now` is a monotonic time.
    pub fn handle_input(&mut self, now: Duration, input: SyncInput) {
        self.downloader.now = now;
        match input {
            SyncInput::PeerConnected(peer) => self.downloader.add_source(peer),
            SyncInput::PeerDisconnected(peer) => self.downloader.remove_source(peer),
            SyncInput::PacketRoundTrip(peer, duration) => self.downloader.record_packet_round_trip(peer, duration),
            SyncInput::Response { id, body } => self.downloader.handle_response(id, body),
            SyncInput::Applied => self.unapplied_count -= 1,
            SyncInput::OldCertificate(_) if self.old_certificates.len() == MAX_OLD_CERTIFICATES => {}
            SyncInput::OldCertificate(certificate) => self.old_certificates.push(certificate),
            SyncInput::ClientProof(proof) => self.client_proofs.new_proofs.push(proof),
        }
    }

    /// Ends a job whose proofs may be of signers that `trust` refuses.
    pub fn set_recovery_trust(&mut self, trust: &RecoveryTrust) {
        let previous = std::mem::replace(&mut self.setup.recovery_trust, trust.clone());
        if (&previous.confirmed_bases, &previous.abandoned_hashes) != (&trust.confirmed_bases, &trust.abandoned_hashes)
        {
            (self.job, self.probe, self.proven_height) = (Job::Idle, ReplayProbe::default(), self.own_height);
            self.client_proofs.remove_refused_proof(&self.setup);
            self.dispute.fork_height = None;
        }
    }

    /// Acts on the recorded inputs and on expired timers, and returns the time by which it must be called again.
    /// `committed_height` is that of the engine's status.
    pub fn poll_effects(
        &mut self,
        now: Duration,
        history: &dyn History,
        committed_height: u64,
        effects: &mut Vec<SyncEffect>,
    ) -> Duration {
        self.downloader.now = now;
        let stored_height = history.get_stored_height();
        let own_height = stored_height.max(committed_height);
        if own_height > self.own_height || own_height >= self.proven_height {
            self.progress_time = now;
        }
        self.engine_progress.record_heights(now, &self.setup.genesis.parameters, committed_height, stored_height);
        if own_height > std::mem::replace(&mut self.own_height, own_height) {
            (self.failed_job_count, self.has_switched_job, self.has_unproven_ancestry) = (0, false, false);
        }
        self.search_checkpoint(history, stored_height);
        if self.awaits_engine && self.checkpoint_height.is_some() && self.unapplied_count == 0 {
            self.awaits_engine = false;
            effects.push(SyncEffect::StartEngine);
        }
        if now >= self.tick_time {
            self.survey.start_query(now, stored_height);
            self.client_proofs.resend_certificate(effects);
            self.tick_time = now + if matches!(self.job, Job::Idle) { IDLE_TICK_INTERVAL } else { BUSY_TICK_INTERVAL };
        }
        self.poll_rival_peers(history);
        let has_new_proof = !self.client_proofs.new_proofs.is_empty();
        let mut rivals = self.client_proofs.poll_conflicts(&self.setup, history, effects);
        let required_height = self.client_proofs.get_required_height(&self.setup);
        if own_height >= self.client_lag.0 || required_height < self.client_lag.0 {
            self.client_lag = (required_height, now);
        }
        rivals.extend(self.check_old_certificates(history));
        rivals.into_iter().for_each(|rival| self.report_conflict(rival));
        self.survey.compare_heights(&mut self.downloader, own_height);
        // The first statuses, on which a job starts, may be those of faulty peers.
        let has_tried_job = match self.job {
            Job::Idle => self.failed_job_count > 0,
            Job::Replay(_) | Job::SelectSnapshot(_) => true,
            Job::CheckAncestry(_) | Job::DownloadSnapshot(..) | Job::DrainSpool(_) => false,
        };
        if has_tried_job
            && self.preferred_snapshot != self.prefers_snapshot(stored_height)
            && !std::mem::replace(&mut self.has_switched_job, true)
        {
            (self.job, self.failed_job_count, self.retry_time) = (Job::Idle, 0, now);
        }
        self.poll_probe(history, stored_height);
        while self.poll_job(history).is_ready() {}
        // A syncing engine neither signs nor requests blocks, so it must not wait for blocks that no peer stores.
        let has_source = self.downloader.sources.values().any(|source| source.status.stored_height > own_height);
        if matches!(self.job, Job::Idle) && self.unapplied_count == 0 && !has_source {
            self.proven_height = self.proven_height.min(own_height);
        }

        let is_syncing = self.is_behind_peers() || self.find_missing_client_height().is_some();
        // A driver stops the engine by itself before it passes a stored proof.
        if is_syncing != std::mem::replace(&mut self.is_syncing, is_syncing) || has_new_proof {
            effects.push(SyncEffect::Engine(Input::Syncing(is_syncing)));
        }
        if let Some(proof) = self.epoch_repair.poll_proof(&self.setup, history, &mut self.downloader) {
            // The proof may be that of `required_boundary`.
            self.unsearched_epoch = 0;
            self.downloader.effects.push(SyncEffect::RepairEpochProof(proof.into()));
        }
        if is_syncing {
            self.backfill.state = BackfillState::Fetching;
        } else {
            if self.has_pending_backfill {
                self.backfill.postpone_search(now);
            }
            self.backfill.poll_blocks(&self.setup, history, &mut self.downloader);
            self.pack_link.poll_hash(&self.setup, history, &mut self.downloader);
        }
        self.downloader.end_pass();
        effects.append(&mut self.downloader.effects);
        if self.rival_watch.is_mining() {
            return now;
        }
        self.backfill.get_resume_time().filter(|time| *time > now).unwrap_or(Duration::MAX).min(self.tick_time)
    }

    pub fn get_backfill_state(&self) -> BackfillState {
        self.backfill.state
    }

    /// Returns the number of connected peers that have proven another history.
    pub fn count_rival_peers(&self) -> usize {
        self.rival_watch.count_peers()
    }

    /// Takes the height that clients see. Returns the height from which the node must not report its blocks final, because a
    /// superseded or unconfirmed history forks there and its own has stalled.
    pub fn poll_disputed_height(&mut self, final_height: u64) -> Option<u64> {
        let (now, stall_timeout) = (self.downloader.now, compute_stall_timeout(&self.setup.genesis.parameters));
        self.dispute.record_final_height(now, final_height);
        self.dispute.find_height(now, stall_timeout)
    }

    /// Returns the value for `Input::LaterBlocks`.
    pub fn get_later_blocks(&self) -> LaterBlocks {
        let (claims, is_behind) = (|| self.survey.list_claims(&self.downloader), self.is_behind_peers());
        let is_overdue = !is_behind && !self.survey.is_recent(self.downloader.now, self.client_lag.1);
        LaterBlocks {
            claimed_height: claims().map(|(height, _)| height).max().unwrap_or(0),
            is_awaited: is_behind || claims().any(|(_, is_recent)| is_recent),
            unavailable_height: self.find_missing_client_height().filter(|_| is_overdue).unwrap_or(0),
        }
    }

    fn is_behind_peers(&self) -> bool {
        self.checkpoint_height.is_none()
            || self.own_height.max(self.get_engine_height()) < self.proven_height && !self.is_lag_left_to_engine()
    }

    /// Returns the height that a client has proven, if the node must not sign below it.
    fn find_missing_client_height(&self) -> Option<u64> {
        // A client can have a commit from a node with a faster link, `Δ` before the block and its payload arrive here.
        let deadline = self.client_lag.1 + 2 * Duration::from_millis(self.setup.genesis.parameters.delay_bound_ms);
        let engine_height = self.engine_progress.get_reachable_height(self.downloader.now, deadline);
        let height = self.own_height.max(self.recovery_base_height).max(engine_height);
        Some(self.client_proofs.get_required_height(&self.setup)).filter(|required_height| *required_height > height)
    }

    /// Returns the height up to which sync leaves the blocks to the engine.
    fn get_engine_height(&self) -> u64 {
        let deadline = self.progress_time + ENGINE_GRACE_PERIOD;
        if self.is_syncing { 0 } else { self.engine_progress.get_reachable_height(self.downloader.now, deadline) }
    }

    /// Returns whether the engine must sign despite `proven_height`. A faulty peer can withhold the blocks of a certificate that it
    /// alone has assembled, or claim those of a peer that has left. Most peers are then level, and wait for this node.
    fn is_lag_left_to_engine(&self) -> bool {
        let heights = self.downloader.sources.values().map(|source| source.status.stored_height);
        let ahead_count = heights.clone().filter(|height| *height > self.own_height).count();
        self.downloader.now >= self.progress_time + MINORITY_LAG_TIMEOUT
            && self.proven_height <= self.own_height + MAX_ENGINE_LAG
            && 2 * ahead_count < heights.filter(|height| *height > 0).count()
    }

    /// Returns `None` unless the node has proof that it is behind.
    pub fn get_progress(&self) -> Option<SyncProgress> {
        let missing_chunk_count = match &self.job {
            Job::DownloadSnapshot(download, _) => Some(download.snapshot.importer.list_missing_chunks().len()),
            _ => None,
        };
        let Self { own_height: height, proven_height, has_unproven_ancestry, .. } = *self;
        (height.max(self.get_engine_height()) < proven_height).then_some(SyncProgress {
            height,
            proven_height,
            missing_chunk_count,
            has_unproven_ancestry,
        })
    }

    fn search_checkpoint(&mut self, history: &dyn History, stored_height: u64) {
        let end_epoch = stored_height / self.setup.genesis.parameters.epoch_length + 1;
        if std::mem::replace(&mut self.unsearched_epoch, end_epoch) < end_epoch && self.checkpoint_height.is_none() {
            self.checkpoint_height = self.setup.find_checkpoint_height(history);
            self.awaits_engine |= self.checkpoint_height.is_none();
        }
    }

    fn check_old_certificates(&mut self, history: &dyn History) -> Vec<Rival> {
        let mut conflicts = Vec::new();
        for certificate in self.old_certificates.drain(..) {
            if self.gap_checks.len() < MAX_GAP_CHECKS
                && self.gap_checks.iter().all(|check| check.certificate.statement != certificate.statement)
            {
                self.gap_checks.extend(GapCheck::new(&self.setup, history, &self.downloader, &certificate));
            }
            conflicts.extend(check_old_certificate(&self.setup, history, certificate));
        }
        self.gap_checks.retain_mut(|check| {
            check
                .poll_conflict(&self.setup, &mut self.downloader)
                .map(|conflict| conflicts.extend(conflict))
                .is_pending()
        });
        // Only the table that opens an epoch verifies an old certificate.
        conflicts.into_iter().map(|conflict| Rival { conflict, recoveries: Vec::new() }).collect()
    }

    /// Until the stored block is known to lead to the configured checkpoint, it may be on the wrong side, and no checkpoint counts.
    fn judge_rival(&self, Rival { conflict, recoveries }: &Rival) -> RivalVerdict {
        let configured_height = self.checkpoint_height.or(self.boundary_height.filter(|_| self.leads_to_boundary));
        let own_height = self.checkpoint_height.map_or(0, |_| self.own_checkpoint_height);
        let start_height = conflict.evidence[1].statement.epoch * self.setup.genesis.parameters.epoch_length;
        RivalVerdict::from_fork_height(conflict.height, configured_height.unwrap_or(0), own_height)
            .max(self.setup.recovery_trust.judge_signers(start_height, recoveries))
    }

    fn report_conflict(&mut self, rival: Rival) {
        match self.judge_rival(&rival) {
            RivalVerdict::Binding => self.halt_node(rival),
            RivalVerdict::Unconfirmed => {
                self.dispute.record_fork(rival.conflict.height);
                let certificate = self.setup.recovery_trust.find_unconfirmed(&rival.recoveries).cloned();
                self.downloader.effects.extend(certificate.map(|found| SyncEffect::UnconfirmedRecovery(found.into())));
            }
            RivalVerdict::Superseded => self.dispute.record_fork(rival.conflict.height),
            RivalVerdict::Discarded => {}
        }
    }

    fn halt_node(&mut self, rival: Rival) {
        self.setup.is_halted = true;
        self.downloader.effects.push(SyncEffect::Engine(Input::Conflict(rival.conflict)));
    }

    /// Searches the peers for other histories, and halts on a superseded one that gains fresh work.
    fn poll_rival_peers(&mut self, history: &dyn History) {
        for (peer, differing_height, rival) in self.survey.poll_queries(&self.setup, history, &mut self.downloader) {
            let verdict = self.judge_rival(&rival);
            self.rival_watch.record_rival(&self.setup, history, peer, differing_height, &rival, verdict);
            self.report_conflict(rival);
        }
        let live_rival = self.rival_watch.poll_live_rival(&self.setup, &mut self.downloader, self.reference_hash_rate);
        // The operator may have abandoned it meanwhile.
        if let Some(rival) = live_rival.filter(|rival| self.judge_rival(rival) == RivalVerdict::Superseded) {
            self.halt_node(rival);
        }
    }

    /// Yields whether the job may proceed. Below an unreached checkpoint, a replay and a halted node's download require that
    /// headers lead from the checkpoint to the stored block, because leaked keys can certify any branch and its epoch proofs.
    fn poll_boundary_ancestors(&mut self, history: &dyn History) -> Poll<bool> {
        let is_required = match self.job {
            Job::Replay(_) => true,
            Job::DownloadSnapshot(..) => self.setup.is_halted,
            _ => false,
        };
        let is_unproven = self.checkpoint_height.is_none() && !self.leads_to_boundary;
        let Some(checkpoint_height) = self.boundary_height.filter(|_| is_required && is_unproven) else {
            return Poll::Ready(true);
        };
        let stored_height = history.get_stored_height();
        let hash = ready!(self.boundary_ancestors.poll_hash(&self.setup, &mut self.downloader, stored_height));
        self.leads_to_boundary = hash.is_some() && hash == read_hash(&self.setup.genesis, history, stored_height);
        if self.leads_to_boundary && std::mem::take(&mut self.setup.is_halted) {
            self.downloader.effects.push(SyncEffect::ResolveConflict { checkpoint_height });
        }
        if let Job::Replay(replay) = &mut self.job {
            replay.required_hashes = self.boundary_ancestors.clone();
        }
        Poll::Ready(self.leads_to_boundary)
    }

    /// Replaces a snapshot job by the probe's replay once that delivers, and ends the replay if it is too slow.
    fn poll_probe(&mut self, history: &dyn History, stored_height: u64) {
        if !self.prefers_snapshot(stored_height) || stored_height == 0 || self.checkpoint_height.is_none() {
            self.probe = ReplayProbe::default();
            return;
        }
        if !self.probe.check_pace(&self.downloader, self.own_height) && matches!(self.job, Job::Replay(_)) {
            (self.job, self.failed_job_count) = (Job::Idle, 0);
        }
        if matches!(self.job, Job::Idle | Job::Replay(_) | Job::DrainSpool(_)) {
            self.probe.stop_replay(&mut self.downloader);
        } else if let Some((replay, batch)) = self.probe.take_replay(&self.setup, history, &mut self.downloader) {
            self.job = Job::Replay(replay);
            self.request_write(SyncEffect::StoreBatch(batch));
        }
    }

    /// Is ready after each step, and pending once the job waits.
    fn poll_job(&mut self, history: &dyn History) -> Poll<()> {
        if !ready!(self.poll_boundary_ancestors(history)) {
            self.end_job();
        }
        let engine_height = self.get_engine_height();
        let (setup, downloader) = (&self.setup, &mut self.downloader);
        match &mut self.job {
            Job::Idle => match self.select_job(history) {
                Some(job) => self.job = job,
                None => return Poll::Pending,
            },
            Job::Replay(replay) => {
                replay.engine_heights = self.own_height.min(engine_height)..=engine_height;
                replay.committed_height = self.own_height;
                let polled = replay.poll_output(setup, history, downloader, self.unapplied_count < MAX_UNAPPLIED_COUNT);
                self.proven_height = self.proven_height.max(replay.proven_height);
                match ready!(polled) {
                    ReplayOutput::Batch(batch) => self.request_write(SyncEffect::StoreBatch(batch)),
                    ReplayOutput::Conflict(conflict) => {
                        self.report_conflict(conflict);
                        self.end_job();
                    }
                    ReplayOutput::End => drop(self.end_job()),
                }
            }
            Job::SelectSnapshot(selection) => {
                let snapshot = ready!(selection.poll_snapshot(setup, downloader));
                let new_height = selection.boundary_height.filter(|_| self.boundary_height.is_none());
                self.boundary_height = self.boundary_height.or(new_height);
                self.boundary_ancestors.0.extend(new_height.zip(setup.required_boundary));
                if let Some(snapshot) = snapshot {
                    self.proven_height = self.proven_height.max(snapshot.metadata.block.height());
                    match AncestryCheck::new(setup, history, snapshot) {
                        Some(check) => self.job = Job::CheckAncestry(check.into()),
                        None => drop(self.end_job()),
                    }
                } else {
                    self.end_job();
                    if new_height.is_some() {
                        self.failed_job_count = 0;
                    }
                }
            }
            Job::CheckAncestry(check) => {
                let ancestry = ready!(check.poll_ancestry(setup, history, downloader));
                self.has_unproven_ancestry = !matches!(ancestry, Ancestry::Proven);
                match (ancestry, std::mem::replace(&mut self.job, Job::Idle)) {
                    (Ancestry::Proven, Job::CheckAncestry(check)) => {
                        let spool = BlockSpool::new(setup, history, downloader, &check.snapshot).map(Box::new);
                        self.job = Job::DownloadSnapshot(SnapshotDownload::new(setup, check.snapshot), spool);
                    }
                    (Ancestry::Conflict(conflict), _) => {
                        self.report_conflict(conflict);
                        self.end_job();
                    }
                    _ => drop(self.end_job()),
                }
            }
            Job::DownloadSnapshot(download, spool) => {
                spool.take_if(|spool| spool.poll_blocks(setup, history, downloader).is_err());
                if let (true, Job::DownloadSnapshot(download, spool)) =
                    (ready!(download.poll_chunks(downloader)), self.end_job())
                {
                    (self.awaits_engine, self.leads_to_boundary) = (false, true);
                    self.request_write(SyncEffect::InstallSnapshot(download.snapshot));
                    self.job = spool.map_or(Job::Idle, Job::DrainSpool);
                }
            }
            Job::DrainSpool(spool) => {
                let is_intact = spool.poll_blocks(setup, history, downloader).is_ok();
                if is_intact && self.unapplied_count >= if spool.is_draining { MAX_UNAPPLIED_COUNT } else { 1 } {
                    return Poll::Pending;
                }
                let is_usable = is_intact && (spool.is_draining || spool.extends_history(setup, history));
                match is_usable.then(|| spool.take_batch()) {
                    Some(Ok(Some(batch))) => {
                        self.proven_height = self.proven_height.max(spool.replay.proven_height);
                        self.request_write(SyncEffect::StoreBatch(batch));
                    }
                    _ => self.job = Job::Idle,
                }
            }
        }
        Poll::Ready(())
    }

    fn request_write(&mut self, effect: SyncEffect) {
        self.unapplied_count += 1;
        self.engine_progress.synced_height = match &effect {
            SyncEffect::StoreBatch(batch) => batch.proof.headers[0].height,
            _ => self.proven_height,
        };
        self.downloader.effects.push(effect);
    }

    fn end_job(&mut self) -> Job {
        self.probe.stop_replay(&mut self.downloader);
        self.failed_job_count += 1;
        std::mem::replace(&mut self.job, Job::Idle)
    }

    /// Returns whether at least half of the peers with a history have pruned the next block, or offer an empty node a snapshot.
    fn prefers_snapshot(&self, stored_height: u64) -> bool {
        let statuses =
            self.downloader.sources.values().map(|source| source.status).filter(|status| status.stored_height > 0);
        let suggests_snapshot = |status: &PeerStatus| match stored_height {
            0 => status.snapshot_height > self.setup.genesis.parameters.snapshot_interval,
            _ => status.first_height > stored_height + 1,
        };
        !self.setup.replays_history && 2 * statuses.clone().filter(suggests_snapshot).count() >= statuses.count()
    }

    fn select_job(&mut self, history: &dyn History) -> Option<Job> {
        let (setup, now) = (&self.setup, self.downloader.now);
        let is_behind = self.downloader.sources.values().any(|source| source.is_ahead);
        if !is_behind || now < self.retry_time || self.unapplied_count > 0 {
            return None;
        }
        self.retry_time = now + RETRY_INTERVAL;
        let (parameters, stored_height) = (&setup.genesis.parameters, history.get_stored_height());
        self.preferred_snapshot = self.prefers_snapshot(stored_height);
        // A false claim makes either kind of job fail, so the two alternate.
        let retry_index =
            self.failed_job_count.checked_sub(if self.preferred_snapshot { 0 } else { MAX_FAILED_REPLAYS });
        let network_height = self.downloader.compute_network_height();
        if network_height != self.network_height.0 {
            self.network_height = (network_height, now);
        }
        let stall_timeout = NETWORK_STALL_TIMEOUT + 4 * Duration::from_millis(parameters.block_interval_ms);
        let awaits_snapshot = self.preferred_snapshot && now < self.network_height.1 + stall_timeout;
        let may_replay = self.checkpoint_height.is_some() || self.boundary_height.is_some() && !awaits_snapshot;
        if may_replay && retry_index.is_none_or(|index| index % 2 == 1) {
            let mut replay = Replay::new(setup, history, stored_height)?;
            replay.required_hashes = self.boundary_ancestors.clone();
            return Some(Job::Replay(replay.into()));
        }
        let checkpoint = read_checkpoint(&setup.genesis, history, stored_height / parameters.epoch_length)?;
        let required_boundary = setup.required_boundary.filter(|_| self.checkpoint_height.is_none());
        // Such a selection only proves the boundary.
        let min_height = if setup.replays_history && !may_replay { u64::MAX } else { self.own_height + 1 };
        let mut selection = SnapshotSelection::new(now, checkpoint, min_height, required_boundary);
        // One proof of another branch leads away from the boundary, so every second selection relies on one peer, in turn.
        let peers = self.downloader.sources.values().filter(|source| source.is_ahead).map(|source| source.peer);
        let peer_index = self.selection_count / 2 % peers.clone().count();
        selection.boundary_peer = peers.clone().nth(peer_index).filter(|_| self.selection_count % 2 == 1);
        self.selection_count += 1;
        Some(Job::SelectSnapshot(selection.into()))
    }
}

//! Fetches a snapshot for a node that has no state, before it starts. See `journal/base-state.md`.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use nilvara_types::{BlockRisk, CommittedBatch, FinalityProof, MIN_ENGINE_BLOCK_VERSION};

use super::{
    SyncEffect, SyncInput, SyncSetup, VerifiedSnapshot,
    ancestry::{Ancestry, AncestryCheck},
    block_spool::BlockSpool,
    downloader::{Downloader, Source},
    epoch_repair::EpochRepair,
    history::{History, read_checkpoint, read_proof},
    protocol::Item,
    snapshot::{SnapshotDownload, SnapshotSelection, get_snapshot_priority},
    survey::Survey,
    verification::verify_snapshot_metadata,
};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// The time for any peer to report a history.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The time from the first such report until a peer must offer a snapshot.
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Ends a step that only a slow peer serves. A download has [`TIMEOUT_PER_CHUNK`] more for each verified chunk.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A full chunk takes this long at 2 Mbit/s.
const TIMEOUT_PER_CHUNK: Duration = Duration::from_secs(8);
const MAX_ATTEMPT_COUNT: u32 = 3;
/// A peer keeps this many snapshots.
const STORED_CANDIDATE_COUNT: u64 = 2;

enum Step {
    AwaitOffer,
    /// Has the proofs of the untried snapshot heights in the stored history, in ascending order.
    SelectStored(Vec<FinalityProof>),
    SelectNewer(Box<SnapshotSelection>),
    CheckAncestry(Box<AncestryCheck>),
    Download(SnapshotDownload),
}

/// Prefers a snapshot within the stored history, because a newer one leaves a gap in it.
pub struct StateFetch {
    setup: SyncSetup,
    downloader: Downloader,
    survey: Survey,
    /// A newer snapshot needs the signer table of the stored height.
    epoch_repair: EpochRepair,
    step: Step,
    /// Present only for a snapshot above the stored block.
    spool: Option<BlockSpool>,
    step_start_time: Duration,
    /// The missing chunks at `step_start_time`.
    initial_chunk_count: usize,
    /// Of the last stored tentative block. An installed snapshot drops those blocks, so it must be above this height.
    tip_height: u64,
    query_time: Duration,
    retry_time: Duration,
    /// Present once a peer has reported its status.
    offer_deadline: Option<Duration>,
    attempt_count: u32,
}

impl StateFetch {
    /// The clock must start at zero.
    pub fn new(setup: SyncSetup, tip_height: u64) -> Self {
        Self {
            downloader: Downloader::new(setup.genesis.parameters.max_payload_bytes),
            setup,
            survey: Survey::default(),
            epoch_repair: EpochRepair::default(),
            step: Step::AwaitOffer,
            spool: None,
            step_start_time: Duration::ZERO,
            initial_chunk_count: 0,
            tip_height,
            query_time: Duration::ZERO,
            retry_time: Duration::ZERO,
            offer_deadline: None,
            attempt_count: 0,
        }
    }

    /// Ignores all inputs but connections and responses.
    pub fn handle_input(&mut self, now: Duration, input: SyncInput) {
        self.downloader.now = now;
        match input {
            SyncInput::PeerConnected(peer) => self.downloader.add_source(peer),
            SyncInput::PeerDisconnected(peer) => self.downloader.remove_source(peer),
            SyncInput::PacketRoundTrip(peer, duration) => self.downloader.record_packet_round_trip(peer, duration),
            SyncInput::Response { id, body } => self.downloader.handle_response(id, body),
            _ => {}
        }
    }

    /// Returns the time by which [`Self::poll_snapshot`] must be called again.
    pub fn get_deadline(&self) -> Duration {
        self.query_time
    }

    /// Returns `None` before the download.
    pub fn count_missing_chunks(&self) -> Option<usize> {
        let Step::Download(download) = &self.step else { return None };
        Some(download.snapshot.importer.list_missing_chunks().len())
    }

    /// Yields a complete snapshot, or `None` if the node must rebuild its state from the genesis. `history` may only gain the
    /// epoch proofs of the effects.
    pub fn poll_snapshot(
        &mut self,
        now: Duration,
        history: &dyn History,
        effects: &mut Vec<SyncEffect>,
    ) -> Poll<Option<Box<VerifiedSnapshot>>> {
        self.downloader.now = now;
        let stored_height = history.get_stored_height();
        if now >= self.query_time {
            self.survey.start_query(now, stored_height);
            self.query_time = now + STATUS_INTERVAL;
        }
        // The running node finds the conflict again, and records it.
        self.setup.is_halted |= !self.survey.poll_queries(&self.setup, history, &mut self.downloader).is_empty();
        for source in self.downloader.sources.values_mut() {
            source.is_ahead = source.status.stored_height > stored_height;
        }
        if let Some(proof) = self.epoch_repair.poll_proof(&self.setup, history, &mut self.downloader) {
            self.downloader.effects.push(SyncEffect::RepairEpochProof(proof.into()));
            self.attempt_count = 0;
        }
        let result = self.poll_steps(history);
        self.downloader.end_pass();
        effects.append(&mut self.downloader.effects);
        result
    }

    fn poll_steps(&mut self, history: &dyn History) -> Poll<Option<Box<VerifiedSnapshot>>> {
        let now = self.downloader.now;
        loop {
            let chunk_count = (self.initial_chunk_count - self.count_missing_chunks().unwrap_or(0)) as u32;
            let is_overdue = now >= self.step_start_time + STEP_TIMEOUT + TIMEOUT_PER_CHUNK * chunk_count;
            let (setup, downloader) = (&self.setup, &mut self.downloader);
            let next_step = match &mut self.step {
                Step::SelectStored(_) | Step::CheckAncestry(_) | Step::Download(_) if is_overdue => None,
                Step::AwaitOffer => {
                    let statuses = || downloader.sources.values().map(|source| source.status);
                    if statuses().any(|status| status.hash.is_some()) {
                        self.offer_deadline.get_or_insert(now + OFFER_TIMEOUT);
                    }
                    let has_offer = statuses().any(|status| status.snapshot_height > 0);
                    let is_expired = now >= self.offer_deadline.unwrap_or(CONNECTION_TIMEOUT);
                    if self.attempt_count == MAX_ATTEMPT_COUNT || is_expired && !has_offer {
                        return Poll::Ready(None);
                    }
                    if !has_offer || now < self.retry_time {
                        return Poll::Pending;
                    }
                    // A faulty peer may be the only one that offers a stored height, so every second attempt skips those.
                    let proofs = self.attempt_count.is_multiple_of(2).then(|| list_stored_candidates(setup, history));
                    Some(Step::SelectStored(proofs.unwrap_or_default()))
                }
                Step::SelectStored(proofs) => match ready!(poll_stored_snapshot(setup, downloader, proofs)) {
                    Some(snapshot) => Some(Step::Download(SnapshotDownload::new(setup, snapshot))),
                    None => self.start_selection(history),
                },
                Step::SelectNewer(selection) => ready!(selection.poll_snapshot(setup, downloader))
                    .and_then(|snapshot| AncestryCheck::new(setup, history, snapshot))
                    .map(|check| Step::CheckAncestry(check.into())),
                Step::CheckAncestry(check) => {
                    let ancestry = ready!(check.poll_ancestry(setup, history, downloader));
                    self.setup.is_halted |= matches!(ancestry, Ancestry::Conflict(_));
                    match (ancestry, std::mem::replace(&mut self.step, Step::AwaitOffer)) {
                        (Ancestry::Proven, Step::CheckAncestry(check)) => {
                            self.spool = BlockSpool::new(&self.setup, history, &self.downloader, &check.snapshot);
                            Some(Step::Download(SnapshotDownload::new(&self.setup, check.snapshot)))
                        }
                        _ => None,
                    }
                }
                Step::Download(download) => {
                    self.spool.take_if(|spool| spool.poll_blocks(setup, history, downloader).is_err());
                    let is_complete = ready!(download.poll_chunks(downloader));
                    let is_allowed =
                        !setup.is_halted || download.snapshot.metadata.block.height() <= history.get_stored_height();
                    match std::mem::replace(&mut self.step, Step::AwaitOffer) {
                        Step::Download(download) if is_complete && is_allowed => {
                            return Poll::Ready(Some(download.snapshot));
                        }
                        _ => None,
                    }
                }
            };
            self.step = next_step.unwrap_or_else(|| {
                (self.attempt_count, self.retry_time) = (self.attempt_count + 1, now + RETRY_INTERVAL);
                (self.offer_deadline, self.spool) = (Some(now + CONNECTION_TIMEOUT), None);
                Step::AwaitOffer
            });
            (self.step_start_time, self.initial_chunk_count) = (now, self.count_missing_chunks().unwrap_or(0));
        }
    }

    /// Returns the blocks above the yielded snapshot that have arrived meanwhile.
    pub fn into_batches(self) -> impl Iterator<Item = CommittedBatch> {
        let mut spool = self.spool;
        std::iter::from_fn(move || spool.as_mut()?.take_batch().ok()?).fuse()
    }

    /// Returns `None` if the node must not skip blocks.
    fn start_selection(&self, history: &dyn History) -> Option<Step> {
        let setup = Some(&self.setup).filter(|setup| !setup.is_halted && !setup.replays_history)?;
        let epoch = history.get_stored_height() / setup.genesis.parameters.epoch_length;
        let checkpoint = read_checkpoint(&setup.genesis, history, epoch)?;
        let required_boundary = setup.required_boundary.filter(|_| setup.find_checkpoint_height(history).is_none());
        let selection = SnapshotSelection::new(self.downloader.now, checkpoint, self.tip_height + 1, required_boundary);
        Some(Step::SelectNewer(selection.into()))
    }
}

/// Returns the proofs of the last snapshot heights above which `history` has every block, in ascending order.
fn list_stored_candidates(setup: &SyncSetup, history: &dyn History) -> Vec<FinalityProof> {
    let interval = setup.genesis.parameters.snapshot_interval;
    let last_index = history.get_stored_height() / interval;
    (last_index.saturating_sub(STORED_CANDIDATE_COUNT) + 1..=last_index)
        .map(|index| index * interval)
        .filter(|height| height + 1 >= history.get_first_height())
        .filter_map(|height| read_proof(&setup.genesis, history, height))
        .filter(|proof| proof.headers[0].version >= MIN_ENGINE_BLOCK_VERSION)
        .collect()
}

/// Yields the newest snapshot of `proofs` that a peer serves, without its chunks.
fn poll_stored_snapshot(
    setup: &SyncSetup,
    downloader: &mut Downloader,
    proofs: &mut Vec<FinalityProof>,
) -> Poll<Option<Box<VerifiedSnapshot>>> {
    while let Some(header) = proofs.last().map(|proof| &proof.headers[0]) {
        let get_priority = |source: &Source| get_snapshot_priority(source, header.height);
        let polled =
            downloader.poll_item(Item::SnapshotMetadata { height: header.height }, get_priority, |bytes, _| {
                verify_snapshot_metadata(&*setup.keyring, header, bytes)
            });
        if let (Some((metadata, importer)), Some(proof)) = (ready!(polled), proofs.pop()) {
            // The log already has the block with its risk.
            let risk = BlockRisk { vote_risk: None, signer_risk: 1.0 };
            let (epoch_proofs, ancestor_hashes) = (Vec::new(), Vec::new());
            let snapshot = VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs, ancestor_hashes };
            return Poll::Ready(Some(snapshot.into()));
        }
    }
    Poll::Ready(None)
}

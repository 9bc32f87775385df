//! Selects the newest snapshot that a peer proves, and downloads it.

use std::{
    collections::BTreeMap,
    task::{Poll, ready},
    time::Duration,
};

use nilvara_ledger::SnapshotImporter;
use nilvara_types::{
    BlockRisk, Checkpoint, EpochProof, FinalityProof, Hash, MIN_ENGINE_BLOCK_VERSION, PeerId, SnapshotMetadata,
};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    protocol::Item,
    verification::{verify_epoch, verify_proof, verify_snapshot_metadata},
};

/// How long the selection may go without a verified response: while all claims are unproven, and afterwards.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
const METADATA_TIMEOUT: Duration = Duration::from_secs(300);
/// Once a snapshot is proven, a newer claim has this long, plus the time that the proven one took.
const NEWER_CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for the statuses of the other peers to arrive, so that the fastest peer cannot impose an old snapshot.
const STATUS_WAIT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CHUNKS: usize = 16;
const CHUNK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A download that no peer serves is abandoned after this many retries.
const MAX_CHUNK_RETRY_COUNT: u32 = 20;

pub struct VerifiedSnapshot {
    pub metadata: SnapshotMetadata,
    pub importer: SnapshotImporter,
    pub risk: BlockRisk,
    pub proof: FinalityProof,
    /// Includes each epoch that closes above the node's stored block and at or below the snapshot.
    pub epoch_proofs: Vec<EpochProof>,
    /// The node's stored block, and the further blocks that are proven to lead to the snapshot.
    pub ancestor_hashes: Vec<Hash>,
}

impl VerifiedSnapshot {
    /// Returns whether the block `hash` is a proven ancestor. The engine may store further blocks during the download.
    pub fn extends_block(&self, hash: Hash) -> bool {
        hash != self.metadata.block.hash() && self.ancestor_hashes.contains(&hash)
    }
}

enum Candidate {
    Claimed,
    Proven(FinalityProof),
    Failed,
}

pub struct SnapshotSelection {
    /// Of the epoch that follows the stored block.
    first_checkpoint: Checkpoint,
    /// The verified proofs from that epoch on.
    epoch_proofs: Vec<EpochProof>,
    has_failed_epoch: bool,
    /// A boundary that `epoch_proofs` must still reach.
    required_boundary: Option<Hash>,
    /// Its height, once they have reached it.
    pub boundary_height: Option<u64>,
    /// If present, the only source of the proofs up to that boundary.
    pub boundary_peer: Option<PeerId>,
    min_height: u64,
    candidates: BTreeMap<u64, Candidate>,
    newest: Option<Box<VerifiedSnapshot>>,
    start_time: Duration,
    progress_time: Duration,
    timeout: Duration,
}

impl SnapshotSelection {
    pub fn new(now: Duration, checkpoint: Checkpoint, min_height: u64, required_boundary: Option<Hash>) -> Self {
        Self {
            first_checkpoint: checkpoint,
            epoch_proofs: Vec::new(),
            has_failed_epoch: false,
            required_boundary,
            boundary_height: None,
            boundary_peer: None,
            min_height,
            candidates: BTreeMap::new(),
            newest: None,
            start_time: now + STATUS_WAIT,
            progress_time: now + STATUS_WAIT,
            timeout: CLAIM_TIMEOUT,
        }
    }

    /// Returns whether the verified epoch proofs include the required boundary, if there is one.
    fn has_reached_boundary(&self) -> bool {
        self.required_boundary.is_none()
    }

    fn get_last_epoch(&self) -> u64 {
        self.first_checkpoint.epoch + self.epoch_proofs.len() as u64
    }

    fn build_checkpoint(&self, epoch: u64) -> Checkpoint {
        let first = &self.first_checkpoint;
        let Some(proof) = self.epoch_proofs[..(epoch - first.epoch) as usize].last() else { return first.clone() };
        let boundary = proof.finality.headers[0].compute_hash();
        Checkpoint { epoch, boundary, table: proof.next_table.clone(), ..*first }
    }

    /// Yields the snapshot without its chunks, or `None` if no peer proves one.
    pub fn poll_snapshot(
        &mut self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
    ) -> Poll<Option<Box<VerifiedSnapshot>>> {
        let now = downloader.now;
        if now < self.start_time {
            return Poll::Pending;
        }
        let mut is_pending = self.poll_epochs(setup, downloader).is_pending();
        if self.required_boundary.is_none() {
            for source in downloader.sources.values().filter(|source| source.is_ahead) {
                self.candidates.entry(source.status.snapshot_height).or_insert(Candidate::Claimed);
            }
            let end_height = (self.get_last_epoch() + 1) * self.first_checkpoint.epoch_length;
            for height in Vec::from_iter(self.candidates.range(..end_height).map(|(height, _)| *height)) {
                is_pending |= height >= self.min_height && self.poll_candidate(setup, downloader, height).is_pending();
            }
        }
        let has_newer_claim =
            |source: &Source| source.status.snapshot_height >= self.min_height && source.demoted_until <= now;
        is_pending &= self.newest.is_none() || downloader.sources.values().any(has_newer_claim);
        if is_pending && now < self.progress_time + self.timeout {
            return Poll::Pending;
        }
        let epoch_proofs = std::mem::take(&mut self.epoch_proofs);
        Poll::Ready(self.newest.take().map(|snapshot| Box::new(VerifiedSnapshot { epoch_proofs, ..*snapshot })))
    }

    /// Verifies the epochs up to the highest claimed snapshot, and up to the required boundary.
    fn poll_epochs(&mut self, setup: &SyncSetup, downloader: &mut Downloader) -> Poll<()> {
        loop {
            let epoch = self.get_last_epoch();
            let end_height = (epoch + 1) * self.first_checkpoint.epoch_length;
            let has_reached_boundary = self.has_reached_boundary();
            let get_priority = |Source { peer, status, .. }: &Source| {
                let height = if has_reached_boundary { status.snapshot_height } else { status.stored_height };
                let is_allowed = has_reached_boundary || self.boundary_peer.is_none_or(|other| other == *peer);
                (is_allowed && height >= end_height).then_some(())
            };
            if self.has_failed_epoch || downloader.sources.values().find_map(get_priority).is_none() {
                return Poll::Ready(());
            }
            let polled = downloader.poll_item(Item::EpochProof { epoch }, get_priority, |bytes, _| {
                verify_epoch(setup, &self.build_checkpoint(epoch), bytes)
            });
            let Some((proof, checkpoint)) = ready!(polled) else {
                self.has_failed_epoch = true;
                continue;
            };
            if self.required_boundary.take_if(|boundary| *boundary == checkpoint.boundary).is_some() {
                (self.min_height, self.boundary_height) = (self.min_height.max(end_height), Some(end_height));
            }
            self.epoch_proofs.push(proof);
            self.progress_time = downloader.now;
        }
    }

    fn poll_candidate(&mut self, setup: &SyncSetup, downloader: &mut Downloader, height: u64) -> Poll<()> {
        let (keyring, epoch) = (&*setup.keyring, (height - 1) / self.first_checkpoint.epoch_length);
        let get_priority = |source: &Source| get_snapshot_priority(source, height);
        if let Candidate::Claimed = self.candidates[&height] {
            let item = Item::Proof { first_height: height, last_height: height };
            // The epoch's keys may also have certified another boundary than the one to which the epoch proofs lead.
            let proof = match self.epoch_proofs.get((epoch - self.first_checkpoint.epoch) as usize) {
                Some(EpochProof { finality, .. }) if finality.headers[0].height == height => Some(finality.clone()),
                _ => ready!(downloader.poll_item(item, get_priority, |bytes, _| {
                    verify_proof(setup, &self.build_checkpoint(epoch), height, bytes)
                })),
            };
            // No engine can start from the consensus state of an earlier version.
            let proof = proof.filter(|proof| proof.headers[0].version >= MIN_ENGINE_BLOCK_VERSION);
            if self.newest.is_none() && proof.as_ref().is_some_and(|proof| proof.headers[0].chain_state_hash.is_some())
            {
                self.timeout = METADATA_TIMEOUT;
            }
            self.candidates.insert(height, proof.map_or(Candidate::Failed, Candidate::Proven));
        }
        let Candidate::Proven(proof) = &self.candidates[&height] else { return Poll::Ready(()) };
        let polled = downloader.poll_item(Item::SnapshotMetadata { height }, get_priority, |bytes, _| {
            verify_snapshot_metadata(keyring, &proof.headers[0], bytes)
        });
        let Some((metadata, importer)) = ready!(polled) else {
            self.candidates.insert(height, Candidate::Failed);
            return Poll::Ready(());
        };
        let signer_risk = self.build_checkpoint(epoch).table.signer_risk;
        let (risk, proof) = (BlockRisk { vote_risk: None, signer_risk }, proof.clone());
        let (epoch_proofs, ancestor_hashes) = (Vec::new(), Vec::new());
        self.newest =
            Some(Box::new(VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs, ancestor_hashes }));
        self.timeout = NEWER_CLAIM_TIMEOUT + (downloader.now - self.progress_time);
        (self.min_height, self.progress_time) = (height + 1, downloader.now);
        Poll::Ready(())
    }
}

/// A peer keeps serving a snapshot that a newer one has replaced.
pub fn get_snapshot_priority(source: &Source, height: u64) -> Option<()> {
    (source.status.snapshot_height >= height).then_some(())
}

pub struct SnapshotDownload {
    pub snapshot: Box<VerifiedSnapshot>,
    retry_time: Duration,
    /// The retries since the last verified chunk.
    retry_count: u32,
}

impl SnapshotDownload {
    pub fn new(setup: &SyncSetup, mut snapshot: Box<VerifiedSnapshot>) -> Self {
        snapshot.importer.set_backend(setup.state_backend.clone());
        Self { snapshot, retry_time: Duration::ZERO, retry_count: 0 }
    }

    /// Yields whether every chunk has arrived.
    pub fn poll_chunks(&mut self, downloader: &mut Downloader) -> Poll<bool> {
        if downloader.now < self.retry_time {
            return Poll::Pending;
        }
        let (height, importer) = (self.snapshot.metadata.block.height(), &mut self.snapshot.importer);
        let mut pending_count = 0;
        for index in importer.list_missing_chunks() {
            let item = Item::SnapshotChunk { height, index: index as u32 };
            let get_priority = |source: &Source| get_snapshot_priority(source, height);
            match downloader.poll_item(item, get_priority, |bytes, _| Ok(importer.add_chunk(index, bytes)?)) {
                Poll::Ready(Some(())) => self.retry_count = 0,
                Poll::Ready(None) if self.retry_count == MAX_CHUNK_RETRY_COUNT => return Poll::Ready(false),
                Poll::Ready(None) => {
                    (self.retry_time, self.retry_count) = (downloader.now + CHUNK_RETRY_INTERVAL, self.retry_count + 1);
                    return Poll::Pending;
                }
                Poll::Pending => pending_count += 1,
            }
            if pending_count == MAX_CONCURRENT_CHUNKS || (pending_count > 0 && importer.awaits_first_chunk()) {
                break;
            }
        }
        if pending_count == 0 { Poll::Ready(true) } else { Poll::Pending }
    }
}

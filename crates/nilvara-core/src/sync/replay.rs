//! Downloads consecutive committed blocks, a certified range at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    task::{Poll, ready},
    time::Duration,
};

use anyhow::ensure;
use nilvara_types::{BlockHeader, BlockRisk, Checkpoint, CommittedBatch, FinalityProof, Hash, PeerId, SignerTable};

use super::{
    SyncSetup,
    ancestor_hashes::AncestorHashes,
    downloader::{Downloader, Source},
    history::{History, Rival, find_rival, read_checkpoint, read_hash},
    protocol::{Item, MAX_PROOF_HEIGHTS},
    run_download::{RunBudget, RunDownload, RunPolicy},
    survey::MAX_ENGINE_LAG,
    verification::{verify_epoch, verify_proof},
};

/// The ranges that are proven, or whose proofs are requested, while the blocks of the first arrive.
const MAX_RANGE_COUNT: usize = 4;
/// Short runs spread a range of empty blocks over several peers, and fit into one piece each.
const MAX_RUN_HEIGHTS: u64 = 32;
/// How long the first download waits for a syncing engine to store the blocks that it has committed.
const ENGINE_STORE_TIMEOUT: Duration = Duration::from_secs(1);

/// Consecutive headers that a verified commit certificate commits.
struct CertifiedRange {
    proof: FinalityProof,
    /// The last height of `proof` that lies within the epoch. Higher headers are not committed.
    last_height: u64,
    next_table: Option<SignerTable>,
    signer_risk: f64,
    runs: RunDownload,
}

impl CertifiedRange {
    fn get_headers_from(&self, height: u64) -> &[BlockHeader] {
        &self.proof.headers[(height - self.proof.headers[0].height) as usize..]
    }
}

#[allow(clippy::large_enum_variant, reason = "it is only returned, never stored")]
pub enum ReplayOutput {
    Batch(CommittedBatch),
    Conflict(Rival),
    /// No peer delivers the next block, or the engine has committed it.
    End,
}

pub struct Replay {
    /// The last height of `ranges`.
    pub proven_height: u64,
    proven_hash: Option<Hash>,
    /// While present, one block at a time is fetched, and only from this peer.
    pub probed_peer: Option<PeerId>,
    /// Each range ends at the next of these, so that no block of another branch is stored below the highest.
    pub required_hashes: AncestorHashes,
    /// From the engine's committed height to the one that it is about to reach. While `proven_height` is among them, no block is
    /// fetched, because a block from sync pauses finality. The replay ends once the engine has committed all proven blocks.
    pub engine_heights: RangeInclusive<u64>,
    /// The higher of the stored height and the engine's committed height.
    pub committed_height: u64,
    /// Present once blocks could have been fetched.
    store_deadline: Option<Duration>,
    /// Of the epoch that contains the height after `proven_height`.
    checkpoint: Checkpoint,
    /// By first height, the results of the requests for the next ranges' proofs. At an epoch boundary one waits here for the next
    /// signer table.
    next_proofs: BTreeMap<u64, Option<FinalityProof>>,
    /// Whether no peer has proven the range after `ranges`. The request is repeated after each range.
    pub is_exhausted: bool,
    ranges: VecDeque<CertifiedRange>,
    budget: RunBudget,
}

impl Replay {
    /// Starts above the stored block at `height`.
    pub fn new(setup: &SyncSetup, history: &dyn History, height: u64) -> Option<Self> {
        let checkpoint = read_checkpoint(&setup.genesis, history, height / setup.genesis.parameters.epoch_length)?;
        Some(Self::from_block(checkpoint, height, read_hash(&setup.genesis, history, height)))
    }

    /// Starts above the block at `height`. `checkpoint` is that of the epoch of its child.
    pub fn from_block(checkpoint: Checkpoint, height: u64, hash: Option<Hash>) -> Self {
        Self {
            proven_height: height,
            proven_hash: hash,
            checkpoint,
            probed_peer: None,
            required_hashes: AncestorHashes::default(),
            engine_heights: 0..=0,
            committed_height: 0,
            store_deadline: None,
            next_proofs: BTreeMap::new(),
            is_exhausted: false,
            ranges: VecDeque::new(),
            budget: RunBudget::default(),
        }
    }

    fn find_required_block(&self) -> Option<(u64, Hash)> {
        self.required_hashes.0.range(self.proven_height + 1..).next().map(|(height, hash)| (*height, *hash))
    }

    fn get_end_height(&self) -> u64 {
        let max_height = self.find_required_block().map(|(height, _)| height);
        self.checkpoint.get_end_height().min(max_height.unwrap_or(u64::MAX))
    }

    /// Returns the end of the range that starts at `first_height`.
    fn compute_last_height(&self, first_height: u64) -> u64 {
        self.get_end_height().min(first_height + MAX_PROOF_HEIGHTS - 1)
    }

    /// Advances the downloads. Yields a batch only if `accepts_batch`.
    pub fn poll_output(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
        accepts_batch: bool,
    ) -> Poll<ReplayOutput> {
        // The peers may have pruned the next heights of a replay that the engine has left behind.
        if history.get_stored_height() > self.proven_height + MAX_ENGINE_LAG {
            return Poll::Ready(ReplayOutput::End);
        }
        if let Some(conflict) = self.skip_stored_blocks(setup, history) {
            return Poll::Ready(ReplayOutput::Conflict(conflict));
        }
        while !self.is_exhausted
            && self.proven_height < self.get_end_height()
            && self.ranges.len() < MAX_RANGE_COUNT
            && let Poll::Ready(result) = self.poll_range(setup, history, downloader)
        {
            match result {
                Ok(Some(range)) => self.ranges.push_back(range),
                Ok(None) => self.is_exhausted = true,
                Err(conflict) => return Poll::Ready(ReplayOutput::Conflict(conflict)),
            }
            if let Some(conflict) = self.skip_stored_blocks(setup, history) {
                return Poll::Ready(ReplayOutput::Conflict(conflict));
            }
        }
        self.prefetch_proofs(setup, downloader);
        if self.ranges.is_empty() {
            return if self.is_exhausted { Poll::Ready(ReplayOutput::End) } else { Poll::Pending };
        }
        if self.proven_height <= *self.engine_heights.end() {
            let is_overtaken = self.proven_height <= *self.engine_heights.start();
            return if is_overtaken { Poll::Ready(ReplayOutput::End) } else { Poll::Pending };
        }
        let store_deadline = self.store_deadline.get_or_insert(downloader.now + ENGINE_STORE_TIMEOUT);
        if downloader.now < *store_deadline && history.get_stored_height() < self.committed_height {
            return Poll::Pending;
        }
        *store_deadline = Duration::ZERO;
        let is_available = self.poll_blocks(setup, downloader);
        match accepts_batch.then(|| self.take_batch()).flatten() {
            Some(batch) => Poll::Ready(ReplayOutput::Batch(batch)),
            None if is_available => Poll::Pending,
            None => Poll::Ready(ReplayOutput::End),
        }
    }

    /// Drops the heights that the engine has stored meanwhile, unless its blocks differ from the proven ones.
    fn skip_stored_blocks(&mut self, setup: &SyncSetup, history: &dyn History) -> Option<Rival> {
        let stored_height = history.get_stored_height();
        while let Some(range) = self.ranges.front_mut().filter(|range| range.runs.next_height <= stored_height) {
            let height = stored_height.min(range.last_height);
            if read_hash(&setup.genesis, history, height) != Some(range.get_headers_from(height)[0].compute_hash()) {
                return find_rival(&setup.genesis, history, &range.proof, range.proof.headers.len());
            }
            range.runs.skip_blocks(height);
            self.pop_completed_range();
        }
        None
    }

    fn pop_completed_range(&mut self) -> Option<CertifiedRange> {
        let range = self.ranges.pop_front_if(|range| range.last_height < range.runs.next_height)?;
        self.is_exhausted = false;
        Some(range)
    }

    /// Requests the proofs of the epoch's later ranges beside that of the next one, so that they share its round trips.
    fn prefetch_proofs(&mut self, setup: &SyncSetup, downloader: &mut Downloader) {
        if self.is_exhausted || self.probed_peer.is_some() || self.find_required_block().is_some() {
            return;
        }
        let max_height = self.get_end_height().min(downloader.compute_network_height());
        let first_heights = (self.proven_height + 1..=max_height).step_by(MAX_PROOF_HEIGHTS as usize);
        for first_height in first_heights.take(MAX_RANGE_COUNT - self.ranges.len()).skip(1) {
            if !self.next_proofs.contains_key(&first_height)
                && let Poll::Ready(proof) = self.poll_proof(setup, downloader, first_height)
            {
                self.next_proofs.insert(first_height, proof);
            }
        }
    }

    /// Prefers the highest claim, and requires the proof to back it.
    fn poll_proof(
        &self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
        first_height: u64,
    ) -> Poll<Option<FinalityProof>> {
        let last_height = self.compute_last_height(first_height);
        let get_priority = |Source { peer, status, is_ahead, .. }: &Source| {
            (*is_ahead
                && self.find_required_block().is_none_or(|(height, _)| status.stored_height >= height)
                && status.holds_block(first_height)
                && self.probed_peer.is_none_or(|probed_peer| probed_peer == *peer))
            .then_some(status.stored_height.min(last_height))
        };
        downloader.poll_item(Item::Proof { first_height, last_height }, get_priority, |bytes, status| {
            let proof = verify_proof(setup, &self.checkpoint, first_height, bytes)?;
            let (height, claimed_height) = (proof.certificate.statement.height, status.stored_height.min(last_height));
            ensure!(height >= claimed_height, "the proof ends at height {height}, expected {claimed_height}");
            if let Some((height, hash)) = self.find_required_block() {
                let header = proof.headers.get((height - first_height) as usize);
                ensure!(
                    header.map(BlockHeader::compute_hash) == Some(hash),
                    "the proof lacks block {hash} at height {height}"
                );
            }
            Ok(proof)
        })
    }

    fn poll_range(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> Poll<Result<Option<CertifiedRange>, Rival>> {
        let first_height = self.proven_height + 1;
        self.next_proofs = self.next_proofs.split_off(&first_height);
        let proof = match self.next_proofs.remove(&first_height).flatten() {
            Some(proof) => Some(proof),
            None => ready!(self.poll_proof(setup, downloader, first_height)),
        };
        let Some(proof) = proof else { return Poll::Ready(Ok(None)) };
        if self.proven_hash.is_some_and(|hash| hash != proof.headers[0].parent) {
            // If the rival of the parent is not stored yet, the repeated request finds the conflict.
            let conflict = find_rival(&setup.genesis, history, &proof, 1);
            return Poll::Ready(conflict.map_or(Ok(None), Err));
        }
        let (epoch, end_height) = (self.checkpoint.epoch, self.checkpoint.get_end_height());
        let last_height = proof.certificate.statement.height.min(self.compute_last_height(first_height));
        let (signer_risk, runs) = (self.checkpoint.table.signer_risk, RunDownload::new(first_height));
        let mut range = CertifiedRange { proof, last_height, next_table: None, signer_risk, runs };
        let last_hash = range.get_headers_from(last_height)[0].compute_hash();
        if last_height == end_height {
            let get_priority = |source: &Source| (source.status.stored_height >= end_height).then_some(());
            let polled = downloader.poll_item(Item::EpochProof { epoch }, get_priority, |bytes, _| {
                let (_, checkpoint) = verify_epoch(setup, &self.checkpoint, bytes)?;
                ensure!(checkpoint.boundary == last_hash, "the proof of epoch {epoch} names another boundary");
                Ok(checkpoint)
            });
            match polled {
                Poll::Ready(Some(checkpoint)) => self.checkpoint = checkpoint,
                Poll::Ready(None) => return Poll::Ready(Ok(None)),
                Poll::Pending => {
                    self.next_proofs.insert(first_height, Some(range.proof));
                    return Poll::Pending;
                }
            }
            range.next_table = Some(self.checkpoint.table.clone());
        }
        (self.proven_height, self.proven_hash) = (last_height, Some(last_hash));
        Poll::Ready(Ok(Some(range)))
    }

    /// Fetches the next blocks, also beyond one that is late. Returns `false` if no peer delivers the first.
    fn poll_blocks(&mut self, setup: &SyncSetup, downloader: &mut Downloader) -> bool {
        let (network_height, probed_peer) = (downloader.compute_network_height(), self.probed_peer);
        let policy = RunPolicy {
            // Few peers hold the blocks above the network's height.
            may_extend_run: &|first_height, height| {
                probed_peer.is_none() && height < first_height + MAX_RUN_HEIGHTS && height - 1 != network_height
            },
            is_allowed_source: &|source| probed_peer.is_none_or(|peer| peer == source.peer),
            last_old_height: network_height.saturating_sub(setup.certificate_heights),
            prunes_signatures: false,
            splits_runs: true,
        };
        self.budget.count_usage(self.ranges.iter().map(|range| &range.runs));
        for (index, CertifiedRange { proof, last_height, runs, .. }) in self.ranges.iter_mut().enumerate() {
            let last_height = if probed_peer.is_some() { runs.next_height } else { *last_height };
            let headers = &proof.headers[..=(last_height - proof.headers[0].height) as usize];
            if let Some(height) = runs.poll_runs(setup, downloader, &mut self.budget, &policy, headers, index == 0) {
                return index > 0 || height > runs.next_height;
            }
            if probed_peer.is_some() {
                break;
            }
        }
        true
    }

    fn take_batch(&mut self) -> Option<CommittedBatch> {
        let range = &mut self.ranges[0];
        let risk = BlockRisk { vote_risk: None, signer_risk: range.signer_risk };
        let runs = std::iter::from_fn(|| range.runs.take_blocks());
        let blocks = Vec::from_iter(runs.flatten().map(|executed| (executed, risk)));
        let proof = range.proof.replace_headers(range.get_headers_from(blocks.last()?.0.block.height()).to_vec());
        let next_table = self.pop_completed_range().and_then(|range| range.next_table);
        Some(CommittedBatch { blocks, proof, next_table })
    }
}

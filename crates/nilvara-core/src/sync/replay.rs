//! Downloads consecutive committed blocks, a certified range at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    task::{Poll, ready},
};

use anyhow::ensure;
use nilvara_types::{
    BlockHeader, BlockRisk, Checkpoint, CommittedBatch, ExecutedBlock, FinalityProof, Hash, PeerId, SignerTable,
    Transaction,
};

use super::{
    SyncSetup,
    ancestor_hashes::AncestorHashes,
    downloader::{Downloader, MAX_CONCURRENT_FETCHES, Source},
    history::{History, Rival, find_rival, read_checkpoint, read_hash},
    protocol::{Item, MAX_PROOF_HEIGHTS},
    verification::{verify_block, verify_epoch, verify_proof},
};

/// The next range is proven while the blocks of the current one arrive.
const MAX_RANGE_COUNT: usize = 2;
/// These two bound the memory of the blocks that are fetched ahead.
const MAX_PREFETCHED_BLOCKS: usize = 128;
const MAX_PREFETCHED_BYTES: usize = 96 << 20;
/// The memory of a decoded transaction that is assumed for a block in flight, unless the last block's were larger.
const MIN_TRANSACTION_BYTES: usize = 400;

/// Consecutive headers that a verified commit certificate commits.
struct CertifiedRange {
    proof: FinalityProof,
    /// The last height of `proof` that lies within the epoch. Higher headers are not committed.
    last_height: u64,
    next_table: Option<SignerTable>,
    signer_risk: f64,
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
    /// Of the epoch that contains the height after `proven_height`.
    checkpoint: Checkpoint,
    /// A verified proof of the next range. At an epoch boundary it waits here for the next signer table.
    next_proof: Option<FinalityProof>,
    /// Whether no peer has proven the range after `ranges`. The request is repeated after each range.
    is_exhausted: bool,
    ranges: VecDeque<CertifiedRange>,
    next_height: u64,
    /// Each with its size in memory.
    blocks: BTreeMap<u64, (ExecutedBlock, usize)>,
    /// The mean size in memory of the last transactions.
    transaction_bytes: usize,
}

impl Replay {
    /// Starts above the stored block at `height`.
    pub fn new(setup: &SyncSetup, history: &dyn History, height: u64) -> Option<Self> {
        Some(Self {
            proven_height: height,
            proven_hash: read_hash(&setup.genesis, history, height),
            checkpoint: read_checkpoint(&setup.genesis, history, height / setup.genesis.parameters.epoch_length)?,
            probed_peer: None,
            required_hashes: AncestorHashes::default(),
            engine_heights: 0..=0,
            next_proof: None,
            is_exhausted: false,
            ranges: VecDeque::new(),
            next_height: height + 1,
            blocks: BTreeMap::new(),
            transaction_bytes: MIN_TRANSACTION_BYTES,
        })
    }

    fn find_required_block(&self) -> Option<(u64, Hash)> {
        self.required_hashes.0.range(self.proven_height + 1..).next().map(|(height, hash)| (*height, *hash))
    }

    fn get_end_height(&self) -> u64 {
        let max_height = self.find_required_block().map(|(height, _)| height);
        self.checkpoint.get_end_height().min(max_height.unwrap_or(u64::MAX))
    }

    fn has_block(&self, source: &Source, height: u64) -> bool {
        source.status.holds_block(height) && self.probed_peer.is_none_or(|peer| peer == source.peer)
    }

    /// Advances the downloads. Yields a batch only if `accepts_batch`.
    pub fn poll_output(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
        accepts_batch: bool,
    ) -> Poll<ReplayOutput> {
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
        }
        if self.ranges.is_empty() {
            return if self.is_exhausted { Poll::Ready(ReplayOutput::End) } else { Poll::Pending };
        }
        if self.proven_height <= *self.engine_heights.end() {
            let is_overtaken = self.proven_height <= *self.engine_heights.start();
            return if is_overtaken { Poll::Ready(ReplayOutput::End) } else { Poll::Pending };
        }
        let is_available = self.poll_blocks(setup, downloader);
        match self.blocks.contains_key(&self.next_height) {
            true if accepts_batch => Poll::Ready(ReplayOutput::Batch(self.take_batch())),
            _ if is_available => Poll::Pending,
            _ => Poll::Ready(ReplayOutput::End),
        }
    }

    /// Prefers the highest claim, and requires the proof to back it.
    fn poll_proof(&self, setup: &SyncSetup, downloader: &mut Downloader) -> Poll<Option<FinalityProof>> {
        let first_height = self.proven_height + 1;
        let last_height = self.get_end_height().min(self.proven_height + MAX_PROOF_HEIGHTS);
        let get_priority = |source @ Source { status, is_ahead, .. }: &Source| {
            (*is_ahead
                && self.find_required_block().is_none_or(|(height, _)| status.stored_height >= height)
                && self.has_block(source, first_height))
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
        if self.next_proof.is_none() {
            self.next_proof = ready!(self.poll_proof(setup, downloader));
        }
        let Some(proof) = self.next_proof.take() else { return Poll::Ready(Ok(None)) };
        if self.proven_hash.is_some_and(|hash| hash != proof.headers[0].parent) {
            // If the rival of the parent is not stored yet, the repeated request finds the conflict.
            let conflict = find_rival(&setup.genesis, history, &proof, 1);
            return Poll::Ready(conflict.map_or(Ok(None), Err));
        }
        let (epoch, end_height) = (self.checkpoint.epoch, self.checkpoint.get_end_height());
        let last_height = proof.certificate.statement.height.min(self.get_end_height());
        let signer_risk = self.checkpoint.table.signer_risk;
        let mut range = CertifiedRange { proof, last_height, next_table: None, signer_risk };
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
                    self.next_proof = Some(range.proof);
                    return Poll::Pending;
                }
            }
            range.next_table = Some(self.checkpoint.table.clone());
        }
        (self.proven_height, self.proven_hash) = (last_height, Some(last_hash));
        Poll::Ready(Ok(Some(range)))
    }

    /// Fetches the next blocks, also beyond one that is late. Returns `false` if no peer delivers the block at `next_height`.
    fn poll_blocks(&mut self, setup: &SyncSetup, downloader: &mut Downloader) -> bool {
        let (mut pending_count, mut byte_count) = (0, 0);
        let mut held_bytes: usize = self.blocks.values().map(|(_, byte_count)| byte_count).sum();
        let last_old_height = downloader.compute_network_height().saturating_sub(setup.certificate_heights);
        let fetch_count = if self.probed_peer.is_some() { 1 } else { MAX_CONCURRENT_FETCHES };
        let headers = self.ranges.iter().flat_map(|range| {
            range.proof.headers.iter().filter(|header| (self.next_height..=range.last_height).contains(&header.height))
        });
        for header in headers.take(MAX_PREFETCHED_BLOCKS) {
            let height = header.height;
            if pending_count == fetch_count || byte_count >= MAX_PREFETCHED_BYTES {
                break;
            }
            if let Some((_, block_bytes)) = self.blocks.get(&height) {
                byte_count += block_bytes;
                continue;
            }
            // Blocks above a late one may have turned out larger than expected.
            if held_bytes >= MAX_PREFETCHED_BYTES && height > self.next_height {
                break;
            }
            match downloader.poll_blocks(
                Item::Block { height },
                height > last_old_height,
                |source| self.has_block(source, height),
                |bytes| verify_block(&*setup.keyring, header, bytes),
                |executed| executed.block.has_pruned_signatures(),
            ) {
                Poll::Ready(Some(block)) => {
                    let block_bytes = block.payload.iter().map(Transaction::estimate_memory_bytes).sum();
                    if let Some(mean_bytes) = usize::checked_div(block_bytes, block.payload.len()) {
                        self.transaction_bytes = mean_bytes.max(MIN_TRANSACTION_BYTES);
                    }
                    (byte_count, held_bytes) = (byte_count + block_bytes, held_bytes + block_bytes);
                    self.blocks.insert(height, (block, block_bytes));
                }
                Poll::Ready(None) => return height > self.next_height,
                Poll::Pending => {
                    pending_count += 1;
                    byte_count += header.payload.transaction_count as usize * self.transaction_bytes;
                }
            }
        }
        true
    }

    fn take_batch(&mut self) -> CommittedBatch {
        let (range, mut blocks) = (&self.ranges[0], Vec::new());
        while self.next_height <= range.last_height
            && let Some((block, _)) = self.blocks.remove(&self.next_height)
        {
            blocks.push((block, BlockRisk { vote_risk: None, signer_risk: range.signer_risk }));
            self.next_height += 1;
        }
        let headers = range.get_headers_from(self.next_height - 1).to_vec();
        let proof = range.proof.replace_headers(headers);
        let completed_range = self.ranges.pop_front_if(|range| range.last_height < self.next_height);
        self.is_exhausted &= completed_range.is_none();
        CommittedBatch { blocks, proof, next_table: completed_range.and_then(|range| range.next_table) }
    }
}

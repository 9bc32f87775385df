//! Downloads a certified range of blocks.

use std::time::Duration;

use futures::{Stream, StreamExt};
use nilvara_types::{
    BlockHeader, BlockRisk, Checkpoint, EpochProof, ExecutedBlock, FinalityProof, PeerId, SignerTable,
    compute_transactions_root,
};

use super::{
    peers::{FetchError, HEDGE_DELAY, PeerSet, Transport, require_valid},
    protocol::{BLOCK_CHUNK_BYTES, BlockChunk, PROOF_HEIGHT_COUNT, PeerStatus, Request},
};

pub const MAX_CONCURRENT_FETCHES: usize = 8;
/// Space for a block's votes, certificates and rejections, beyond its payload.
const MAX_BLOCK_OVERHEAD_BYTES: u64 = 16 << 20;
/// Keeps a large block from being downloaded twice while it arrives at 2 MB/s or more.
const HEDGE_DELAY_PER_TRANSACTION: Duration = Duration::from_micros(100);

/// Consecutive final blocks of one epoch.
pub struct FinalBatch {
    pub blocks: Vec<(ExecutedBlock, BlockRisk)>,
    /// Proves the last of `blocks`.
    pub proof: FinalityProof,
    /// Present if the last of `blocks` is an epoch boundary.
    pub next_table: Option<SignerTable>,
}

/// Consecutive headers that a verified commit certificate makes final.
pub struct CertifiedRange {
    pub proof: FinalityProof,
    /// The number of headers of `proof` that lie within the epoch. Only those are final.
    final_count: usize,
    next_table: Option<SignerTable>,
}

fn holds_block(status: &PeerStatus, height: u64) -> bool {
    (status.first_height..=status.final_height).contains(&height)
}

/// Returns the verified proof that closes the epoch of `checkpoint`, and the next checkpoint.
pub async fn fetch_epoch(
    transport: &impl Transport,
    peer: PeerId,
    checkpoint: &Checkpoint,
) -> Result<(EpochProof, Checkpoint), FetchError> {
    let proof = transport.fetch_value(peer, Request::EpochProof { epoch: checkpoint.epoch }).await?;
    let next_checkpoint = checkpoint.verify_epoch(&proof).map_err(FetchError::from_cause)?;
    Ok((proof, next_checkpoint))
}

/// Returns a verified proof whose first header is at `height`.
pub async fn fetch_proof(
    transport: &impl Transport,
    peer: PeerId,
    checkpoint: &Checkpoint,
    height: u64,
) -> Result<FinalityProof, FetchError> {
    let proof = transport.fetch_value(peer, Request::Proof { height }).await?;
    let header = checkpoint.verify_finality(&proof).map_err(FetchError::from_cause)?;
    require_valid(header.height == height, "the proof starts at another height")?;
    Ok(proof)
}

impl CertifiedRange {
    /// Returns the range from `height` on. Prefers the highest claim, and requires the proof to back it.
    pub async fn fetch_from(peers: &PeerSet<'_, impl Transport>, checkpoint: &Checkpoint, height: u64) -> Option<Self> {
        let fetch_range = async |peer, status: PeerStatus| {
            let proof = fetch_proof(peers.transport, peer, checkpoint, height).await?;
            let final_count = proof.headers.partition_point(|header| header.height <= checkpoint.get_end_height());
            let (last_header, mut next_table) = (&proof.headers[final_count - 1], None);
            let claimed_height =
                status.final_height.min(height + PROOF_HEIGHT_COUNT - 1).min(checkpoint.get_end_height());
            require_valid(last_header.height >= claimed_height, "the proof ends below the claimed final height")?;
            if last_header.height == checkpoint.get_end_height() {
                let (_, next_checkpoint) = fetch_epoch(peers.transport, peer, checkpoint).await?;
                require_valid(
                    next_checkpoint.boundary == last_header.compute_hash(),
                    "the epoch proof names another boundary",
                )?;
                next_table = Some(next_checkpoint.table);
            }
            Ok(Self { proof, final_count, next_table })
        };
        peers
            .fetch_from_any(
                |status| holds_block(status, height).then_some(status.final_height),
                HEDGE_DELAY,
                fetch_range,
            )
            .await
    }

    /// Returns whether the range ends at the limit of a proof or an epoch, so that its peer may have further blocks.
    pub fn is_truncated(&self) -> bool {
        self.next_table.is_some() || self.final_count as u64 >= PROOF_HEIGHT_COUNT
    }

    pub fn headers(&self) -> &[BlockHeader] {
        &self.proof.headers[..self.final_count]
    }

    /// Yields the blocks in order. Ends early at a block that no peer delivers.
    pub fn stream_blocks(
        &self,
        peers: &PeerSet<'_, impl Transport>,
        max_payload_bytes: u64,
    ) -> impl Stream<Item = ExecutedBlock> {
        // A peer that held the first block has probably advanced since it sent its status.
        let first_height = self.headers()[0].height;
        let fetches = self.headers().iter().map(move |header| {
            peers.fetch_from_any(
                move |status| (holds_block(status, first_height) || holds_block(status, header.height)).then_some(()),
                HEDGE_DELAY + HEDGE_DELAY_PER_TRANSACTION * header.payload.transaction_count,
                async move |peer, _| fetch_block(peers.transport, peer, header, max_payload_bytes).await,
            )
        });
        futures::stream::iter(fetches).buffered(MAX_CONCURRENT_FETCHES).scan((), |(), block| std::future::ready(block))
    }

    /// Attaches the proof to consecutive, non-empty `blocks` of this range.
    pub fn build_batch(&self, blocks: Vec<ExecutedBlock>, risk: BlockRisk) -> FinalBatch {
        let last_height = blocks.last().expect("a batch has a block").block.height();
        let last_index = (last_height - self.proof.headers[0].height) as usize;
        FinalBatch {
            blocks: blocks.into_iter().map(|block| (block, risk)).collect(),
            proof: FinalityProof {
                headers: self.proof.headers[last_index..].to_vec(),
                certificate: self.proof.certificate.clone(),
            },
            next_table: self.next_table.clone().filter(|_| last_index + 1 == self.final_count),
        }
    }
}

async fn fetch_block(
    transport: &impl Transport,
    peer: PeerId,
    header: &BlockHeader,
    max_payload_bytes: u64,
) -> Result<ExecutedBlock, FetchError> {
    let mut bytes = Vec::new();
    loop {
        let offset = bytes.len() as u64;
        let chunk: BlockChunk =
            transport.fetch_value(peer, Request::BlockChunk { height: header.height, offset }).await?;
        require_valid(
            chunk.total_length <= max_payload_bytes.saturating_add(MAX_BLOCK_OVERHEAD_BYTES),
            "the block is too large",
        )?;
        let remaining_length = chunk.total_length.saturating_sub(offset);
        require_valid(
            chunk.bytes.len() as u64 == remaining_length.min(BLOCK_CHUNK_BYTES),
            "a block chunk has the wrong length",
        )?;
        bytes.extend_from_slice(&chunk.bytes);
        if remaining_length <= BLOCK_CHUNK_BYTES {
            let header = header.clone();
            return tokio::task::spawn_blocking(move || decode_block(&bytes, &header))
                .await
                .unwrap_or(Err(FetchError::Unavailable));
        }
    }
}

/// Checks every byte against the final `header`. The signers have verified the transactions' signatures.
fn decode_block(bytes: &[u8], header: &BlockHeader) -> Result<ExecutedBlock, FetchError> {
    let executed: ExecutedBlock = borsh::from_slice(bytes).map_err(FetchError::from_cause)?;
    let matches_header = executed.block.header() == header
        && executed.block.to_signature_claim().is_valid()
        && executed.rejections.compute_hash() == header.payload.rejections_hash
        && compute_transactions_root(&executed.payload) == header.payload.transactions_root;
    require_valid(matches_header, "the block does not match its certified header")?;
    Ok(executed)
}

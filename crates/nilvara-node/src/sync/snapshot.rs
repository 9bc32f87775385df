//! Downloads a certified snapshot.

use futures::{StreamExt, stream};
use nilvara_ledger::{SnapshotImporter, SnapshotManifest};
use nilvara_storage::SnapshotMetadata;
use nilvara_types::{BlockRisk, Checkpoint, Domain, EpochProof, FinalityProof, Hash, PeerId};

use super::{
    blocks::{MAX_CONCURRENT_FETCHES, fetch_epoch, fetch_proof},
    peers::{FetchError, PeerSet, Transport, require_valid},
    protocol::{PeerStatus, Request},
};

pub struct VerifiedSnapshot {
    pub metadata: SnapshotMetadata,
    pub importer: SnapshotImporter,
    pub risk: BlockRisk,
    pub proof: FinalityProof,
    /// Of the epochs that close above the node's final block and at or below the snapshot.
    pub epoch_proofs: Vec<EpochProof>,
}

/// What a snapshot must satisfy.
pub struct SnapshotQuery<'a> {
    /// The epoch that follows `final_height`.
    pub checkpoint: &'a Checkpoint,
    pub final_height: u64,
    /// A boundary that the chain of epochs must contain.
    pub required_boundary: Option<Hash>,
    pub vote_risk: f64,
}

impl SnapshotQuery<'_> {
    pub async fn fetch_snapshot(&self, peers: &PeerSet<'_, impl Transport>) -> Option<VerifiedSnapshot> {
        let fetch_metadata =
            async |peer, status: PeerStatus| self.fetch_metadata(peers.transport, peer, status.snapshot_height).await;
        let (mut snapshot, manifest) =
            peers.fetch_from_any(|status| status.snapshot_height > self.final_height, fetch_metadata).await?;
        let (height, manifest) = (snapshot.metadata.block.height(), &manifest);
        let fetches = (0..manifest.chunk_hashes.len()).map(|index| {
            peers.fetch_from_any(
                move |status| status.snapshot_height >= height,
                async move |peer, _| {
                    let chunk: Vec<u8> = peers
                        .transport
                        .fetch_value(peer, Request::SnapshotChunk { height, index: index as u32 })
                        .await?;
                    require_valid(manifest.verify_chunk(index, &chunk), "the chunk does not match the manifest")?;
                    Ok((index, chunk))
                },
            )
        });
        let mut chunks = stream::iter(fetches).buffer_unordered(MAX_CONCURRENT_FETCHES);
        while let Some(fetched) = chunks.next().await {
            let (index, chunk) = fetched?;
            snapshot.importer.add_chunk(index, &chunk).ok()?;
        }
        Some(snapshot)
    }

    /// Returns the snapshot at `height` without its chunks.
    async fn fetch_metadata(
        &self,
        transport: &impl Transport,
        peer: PeerId,
        height: u64,
    ) -> Result<(VerifiedSnapshot, SnapshotManifest), FetchError> {
        let (mut checkpoint, mut epoch_proofs) = (self.checkpoint.clone(), Vec::new());
        let mut required_boundary = self.required_boundary;
        for _ in checkpoint.epoch..height / checkpoint.epoch_length {
            let (epoch_proof, next_checkpoint) = fetch_epoch(transport, peer, &checkpoint).await?;
            epoch_proofs.push(epoch_proof);
            required_boundary.take_if(|boundary| *boundary == next_checkpoint.boundary);
            // A boundary belongs to the epoch that it closes.
            if checkpoint.get_end_height() < height {
                checkpoint = next_checkpoint;
            }
        }
        if required_boundary.is_some() {
            return Err(FetchError::Unavailable);
        }
        let proof = fetch_proof(transport, peer, &checkpoint, height).await?;
        let metadata: SnapshotMetadata = transport.fetch_value(peer, Request::Snapshot { height }).await?;
        let header = metadata.block.header();
        let matches_header = *header == proof.headers[0]
            && metadata.block.to_signature_claim().is_valid()
            && header.chain_state_hash == Some(Hash::compute_raw(Domain::ChainState, &metadata.chain_state));
        require_valid(matches_header, "the snapshot does not match its certified header")?;
        let manifest: SnapshotManifest =
            borsh::from_slice(&metadata.ledger_manifest).map_err(FetchError::from_cause)?;
        let importer = SnapshotImporter::new(header, manifest.clone()).map_err(FetchError::from_cause)?;
        let risk = BlockRisk { vote_risk: self.vote_risk, signer_risk: checkpoint.table.signer_risk };
        Ok((VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs }, manifest))
    }
}

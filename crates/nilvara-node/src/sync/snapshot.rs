//! Downloads a certified snapshot.

use std::collections::BTreeSet;

use futures::{StreamExt, future::join_all, stream};
use nilvara_ledger::{SnapshotImporter, SnapshotManifest};
use nilvara_storage::SnapshotMetadata;
use nilvara_types::{BlockRisk, Checkpoint, Domain, EpochProof, FinalityProof, Hash, PeerId};

use super::{
    blocks::{MAX_CONCURRENT_FETCHES, fetch_epoch, fetch_proof},
    peers::{FetchError, HEDGE_DELAY, PeerSet, Transport, require_valid},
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

/// A claimed snapshot height that the verified chain of epochs reaches.
struct Candidate {
    height: u64,
    /// The epoch that contains `height`.
    checkpoint: Checkpoint,
    /// The number of epoch proofs up to `height`.
    epoch_proof_count: usize,
}

impl SnapshotQuery<'_> {
    /// Downloads the newest snapshot that a peer proves. Calls `report_lag` between that proof and the download.
    pub async fn fetch_snapshot(
        &self,
        peers: &PeerSet<'_, impl Transport>,
        report_lag: impl FnOnce(),
    ) -> Option<VerifiedSnapshot> {
        let (candidates, mut epoch_proofs) = self.list_candidates(peers).await;
        let fetches = candidates.iter().map(async |candidate| {
            let get_priority = |status: &PeerStatus| (status.snapshot_height == candidate.height).then_some(());
            let fetch_metadata = async |peer, _| self.fetch_metadata(peers.transport, peer, candidate).await;
            Some((peers.fetch_from_any(get_priority, HEDGE_DELAY, fetch_metadata).await?, candidate))
        });
        let ((mut snapshot, manifest), candidate) = join_all(fetches).await.into_iter().flatten().next_back()?;
        epoch_proofs.truncate(candidate.epoch_proof_count);
        snapshot.epoch_proofs = epoch_proofs;
        report_lag();
        let (height, manifest) = (candidate.height, &manifest);
        let fetches = (0..manifest.chunk_hashes.len()).map(|index| {
            peers.fetch_from_any(
                // Any peer may have written the snapshot since it sent its status.
                |_| Some(()),
                HEDGE_DELAY,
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

    /// Returns the candidates by ascending height, and the proofs of the epochs from `self.checkpoint` on.
    async fn list_candidates(&self, peers: &PeerSet<'_, impl Transport>) -> (Vec<Candidate>, Vec<EpochProof>) {
        let heights: BTreeSet<_> = peers.list_statuses().iter().map(|status| status.snapshot_height).collect();
        let (mut candidates, mut epoch_proofs, mut required_boundary) =
            (Vec::new(), Vec::new(), self.required_boundary);
        let (mut closed_checkpoint, mut checkpoint) = (self.checkpoint.clone(), self.checkpoint.clone());
        for &height in heights.range(self.final_height + 1..) {
            while checkpoint.get_end_height() <= height {
                let get_priority =
                    |status: &PeerStatus| (status.snapshot_height >= checkpoint.get_end_height()).then_some(());
                let fetch_next = async |peer, _| fetch_epoch(peers.transport, peer, &checkpoint).await;
                let Some((proof, next_checkpoint)) = peers.fetch_from_any(get_priority, HEDGE_DELAY, fetch_next).await
                else {
                    return (candidates, epoch_proofs);
                };
                epoch_proofs.push(proof);
                required_boundary.take_if(|boundary| *boundary == next_checkpoint.boundary);
                closed_checkpoint = std::mem::replace(&mut checkpoint, next_checkpoint);
            }
            if required_boundary.is_none() {
                // A boundary belongs to the epoch that it closes.
                let is_boundary = height.is_multiple_of(checkpoint.epoch_length);
                let checkpoint = if is_boundary { &closed_checkpoint } else { &checkpoint }.clone();
                candidates.push(Candidate { height, checkpoint, epoch_proof_count: epoch_proofs.len() });
            }
        }
        (candidates, epoch_proofs)
    }

    /// Returns the snapshot without its chunks and epoch proofs.
    async fn fetch_metadata(
        &self,
        transport: &impl Transport,
        peer: PeerId,
        &Candidate { height, ref checkpoint, .. }: &Candidate,
    ) -> Result<(VerifiedSnapshot, SnapshotManifest), FetchError> {
        let proof = fetch_proof(transport, peer, checkpoint, height).await?;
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
        Ok((VerifiedSnapshot { metadata, importer, risk, proof, epoch_proofs: Vec::new() }, manifest))
    }
}

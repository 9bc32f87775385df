//! Decides when the node is behind, and whether it replays blocks or installs a snapshot.

use std::{convert::Infallible, pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Context as _;
use futures::StreamExt;
use nilvara_consensus::Input;
use nilvara_network::Network;
use nilvara_storage::StoreReader;
use nilvara_types::{BlockRisk, Checkpoint, Genesis, Hash};
use rand::seq::SliceRandom;
use tokio::{sync::oneshot, time::Instant};

use super::{
    blocks::{CertifiedRange, MAX_CONCURRENT_FETCHES},
    peers::PeerSet,
    snapshot::SnapshotQuery,
};
use crate::{
    context::Context,
    storage_worker::{StorageTask, halt_finality},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLLED_PEER_COUNT: usize = 2;
/// A smaller proven lag is repaired without the node reporting `syncing` or pausing its signatures.
const SYNCING_HEIGHT_COUNT: usize = 12;
/// A snapshot leaves a gap in the stored history, so a node that has history tries this many replays first.
const MAX_FAILED_REPLAYS: u32 = 5;

/// Returns the checkpoint of `epoch`, whose predecessor the store has closed.
pub fn read_checkpoint(genesis: &Genesis, store: &StoreReader, epoch: u64) -> anyhow::Result<Checkpoint> {
    let first_checkpoint = Checkpoint::from_genesis(genesis);
    let Some(closed_epoch) = epoch.checked_sub(1) else { return Ok(first_checkpoint) };
    let proof = store
        .read_epoch_proof(closed_epoch)?
        .with_context(|| format!("the store lacks the proof of epoch {closed_epoch}"))?;
    Ok(Checkpoint {
        epoch,
        boundary: proof.finality.headers[0].compute_hash(),
        table: proof.next_table,
        ..first_checkpoint
    })
}

/// Returns whether `boundary` is given and starts none of the stored epochs.
pub fn lacks_checkpoint(genesis: &Genesis, store: &StoreReader, boundary: Option<Hash>) -> anyhow::Result<bool> {
    let Some(boundary) = boundary else { return Ok(false) };
    for epoch in (0..=store.get_final_height() / genesis.parameters.epoch_length).rev() {
        if read_checkpoint(genesis, store, epoch)?.boundary == boundary {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Polls a few peers, and catches up whenever the node lacks a height that was claimed final one poll earlier.
pub async fn follow_peers(context: &Context, network: &Network) -> anyhow::Result<Infallible> {
    let mut follower = Follower { context, network, failed_replay_count: 0 };
    loop {
        let has_caught_up = context.has_caught_up.load(Relaxed);
        let statuses = follower.query_peers(POLLED_PEER_COUNT).await.list_statuses();
        tokio::time::sleep(if has_caught_up { POLL_INTERVAL } else { STARTUP_POLL_INTERVAL }).await;
        let final_height = context.store.get_final_height();
        if context.is_halted.load(Relaxed) {
            return std::future::pending().await;
        } else if statuses.iter().any(|status| status.final_height > final_height) {
            while follower.run_round().await? {}
            follower.set_syncing(false);
        } else if !statuses.is_empty() && !context.lacks_checkpoint.load(Relaxed) {
            context.has_caught_up.store(true, Relaxed);
            follower.failed_replay_count = 0;
        }
    }
}

struct Follower<'a> {
    context: &'a Context,
    network: &'a Network,
    failed_replay_count: u32,
}

impl<'a> Follower<'a> {
    async fn query_peers(&self, max_count: usize) -> PeerSet<'a, Network> {
        let mut peers = self.network.list_peers();
        peers.shuffle(&mut rand::rng());
        PeerSet::query_statuses(self.network, peers.iter().take(max_count).map(|peer| peer.id)).await
    }

    fn set_syncing(&self, is_syncing: bool) {
        // If the download fails, the node must still report that it is behind.
        self.context.has_caught_up.fetch_and(!is_syncing, Relaxed);
        if self.context.is_syncing.swap(is_syncing, Relaxed) != is_syncing {
            self.context.send_input(Input::Syncing(is_syncing));
        }
    }

    /// Returns the applied final height and hash, and the checkpoint of the epoch of the next block.
    fn read_position(&self) -> anyhow::Result<(u64, Hash, Checkpoint)> {
        let Context { genesis, store, finality, .. } = self.context;
        let state = finality.borrow().clone();
        Ok((state.height, state.hash, read_checkpoint(genesis, store, state.height / genesis.parameters.epoch_length)?))
    }

    /// An honest signer of each certificate has confirmed its block at the network's risk bound.
    fn get_vote_risk(&self) -> f64 {
        if self.context.config.consensus.sign_without_margin { 1.0 } else { self.context.genesis.parameters.risk_bound }
    }

    /// Catches up with the heights that the peers claim now. Returns whether that advanced the node so far that the
    /// peers have probably moved on.
    async fn run_round(&mut self) -> anyhow::Result<bool> {
        let context = self.context;
        let peers = self.query_peers(usize::MAX).await;
        let first_height = context.store.get_final_height();
        let is_long_history = peers
            .list_statuses()
            .iter()
            .any(|status| status.snapshot_height > context.genesis.parameters.snapshot_interval);
        let is_joining = first_height == 0 && is_long_history && !context.config.storage.replay_history;
        let (started_at, needs_snapshot) = (Instant::now(), is_joining || context.lacks_checkpoint.load(Relaxed));
        if !needs_snapshot {
            self.replay_ranges(&peers).await?;
        }
        // A false claim also counts as a failed replay, so the count alone must not cost the node its history.
        let is_stalled =
            self.failed_replay_count >= MAX_FAILED_REPLAYS && context.store.get_final_height() == first_height;
        if needs_snapshot || is_stalled {
            self.install_snapshot(&peers).await?;
            self.replay_ranges(&self.query_peers(usize::MAX).await).await?;
        }
        let advanced_count = context.store.get_final_height() - first_height;
        if advanced_count == 0 {
            self.failed_replay_count += 1;
            tokio::time::sleep(POLL_INTERVAL).await;
        } else {
            self.failed_replay_count = 0;
        }
        let block_interval = Duration::from_millis(context.genesis.parameters.block_interval_ms);
        Ok(advanced_count >= SYNCING_HEIGHT_COUNT as u64 && started_at.elapsed() >= 2 * block_interval)
    }

    async fn replay_ranges(&self, peers: &PeerSet<'_, Network>) -> anyhow::Result<()> {
        if !self.context.lacks_checkpoint.load(Relaxed) {
            while self.replay_range(peers).await? {}
        }
        Ok(())
    }

    async fn install_snapshot(&self, peers: &PeerSet<'_, Network>) -> anyhow::Result<()> {
        let context = self.context;
        let (final_height, _, checkpoint) = self.read_position()?;
        let required_boundary = context.config.consensus.checkpoint.filter(|_| context.lacks_checkpoint.load(Relaxed));
        let query =
            SnapshotQuery { checkpoint: &checkpoint, final_height, required_boundary, vote_risk: self.get_vote_risk() };
        let Some(snapshot) = query.fetch_snapshot(peers, || self.set_syncing(true)).await else { return Ok(()) };
        let height = snapshot.metadata.block.height();
        let (completion, completed) = oneshot::channel();
        context.send_to_storage(StorageTask::InstallSnapshot { snapshot: Box::new(snapshot), completion });
        if completed.await.is_ok() {
            context.lacks_checkpoint.store(false, Relaxed);
            tracing::info!(height, "installed a snapshot");
        }
        Ok(())
    }

    /// Stores and applies the next certified range. Returns whether it was complete and another may follow.
    async fn replay_range(&self, peers: &PeerSet<'_, Network>) -> anyhow::Result<bool> {
        let context = self.context;
        let (final_height, final_hash, checkpoint) = self.read_position()?;
        let Some(range) = CertifiedRange::fetch_from(peers, &checkpoint, final_height + 1).await else {
            return Ok(false);
        };
        if range.headers()[0].parent != final_hash {
            let own_proof = context.store.read_finality_proof(final_height)?.into_option();
            let own_proof =
                own_proof.context("a commit certificate names a chain that does not start at the genesis block")?;
            halt_finality(context, Box::new([own_proof.certificate, range.proof.certificate]));
            return Ok(false);
        }
        if range.headers().len() >= SYNCING_HEIGHT_COUNT {
            self.set_syncing(true);
        }
        let risk = BlockRisk { vote_risk: self.get_vote_risk(), signer_risk: checkpoint.table.signer_risk };
        let blocks = range.stream_blocks(peers, context.genesis.parameters.max_payload_bytes);
        // Two batches in flight overlap the download with the write and the execution.
        let completions = blocks.ready_chunks(MAX_CONCURRENT_FETCHES).map(|blocks| {
            let (completion, completed) = oneshot::channel();
            context.send_to_storage(StorageTask::StoreBatch {
                batch: range.build_batch(blocks, risk),
                completion: Some(completion),
            });
            completed
        });
        pin!(completions.buffered(2)).count().await;
        let height = context.store.get_final_height();
        tracing::info!(height, "synchronized final blocks");
        Ok(range.is_truncated() && height >= final_height + range.headers().len() as u64)
    }
}

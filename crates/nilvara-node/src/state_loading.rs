//! Rebuilds the ledger from the data directory.

use std::sync::Arc;

use anyhow::Context as _;
use nilvara_config::{BalancesFile, NodeConfig};
use nilvara_consensus::ChainSnapshot;
use nilvara_ledger::{
    Ledger, LedgerReader, MempoolLimits, PastState, SnapshotExport, SnapshotImporter, SnapshotManifest,
};
use nilvara_state::{Checkpoint, DiskCheckpoint, StoreError};
use nilvara_storage::{Recovered, Snapshot, StorageError, StoreReader};
use nilvara_types::{Genesis, Transaction};

use crate::{engine_launcher::read_commit_certificate, snapshots::SnapshotAssembler, state_store::StateStore};

/// A smaller snapshot is verified at each start. A larger one only after a read has failed, because that takes too long.
const MAX_VERIFIED_BYTES: u64 = 32 << 20;
const PREFETCH_THREAD_COUNT: usize = 4;
/// Fewer transactions are not worth a thread.
const MIN_PREFETCH_LENGTH: usize = 256;

/// The checkpoints of snapshots that an earlier process has left, with their labels.
type Checkpoints = [(String, Arc<DiskCheckpoint>)];

/// A stored snapshot. The importer lacks no chunk.
type BaseState = (SnapshotImporter, ChainSnapshot);

/// The height of a block that the ledger needs and that the store has lost.
#[derive(Debug)]
pub struct UnreadableBlock(pub u64);

impl std::fmt::Display for UnreadableBlock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the block at height {} is unreadable, and so is every snapshot above it", self.0)
    }
}

pub struct RecoveredState {
    /// Holds the final state and the stored tentative blocks.
    pub ledger: Ledger,
    pub snapshots: SnapshotAssembler,
    /// Where the engine starts.
    pub chain_snapshot: Option<ChainSnapshot>,
}

fn is_damage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(StorageError::is_damage)
        || matches!(error.downcast_ref(), Some(StoreError::Damaged(_)))
}

/// What start-up has found of the snapshots' states. Dropping it deletes nothing.
pub struct StoredStates(Vec<(String, Arc<DiskCheckpoint>)>);

impl StoredStates {
    /// Deletes the damaged snapshots and their states. The node must have another source of the state.
    pub fn remove_damaged(self, store: &StoreReader, state_store: &StateStore) -> anyhow::Result<()> {
        store.remove_damaged_snapshots()?;
        retain_checkpoints(store, &self.0, state_store);
        state_store.backend.clear_damage();
        Ok(())
    }
}

/// Returns the newest intact snapshot.
pub fn open_latest_snapshot(
    store: &StoreReader,
    state_store: &StateStore,
) -> anyhow::Result<(Option<BaseState>, StoredStates)> {
    let mut checkpoints = state_store.backend.list_checkpoints()?;
    checkpoints.retain(|(label, checkpoint)| {
        !state_store.closing_states.insert_state(label, PastState::new(checkpoint.clone()))
    });
    let mut base_state = None;
    while base_state.is_none()
        && let Some(snapshot) = store.get_latest_snapshot()
    {
        match import_snapshot(&snapshot, &checkpoints, state_store) {
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "skipping a damaged snapshot");
                store.discard_latest_snapshot();
            }
            result => base_state = Some(result?),
        }
    }
    Ok((base_state, StoredStates(checkpoints)))
}

/// Starts from the genesis if `base_state` is `None`.
fn create_ledger(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    state_store: &StateStore,
    base_state: Option<BaseState>,
) -> anyhow::Result<(Ledger, Option<ChainSnapshot>)> {
    let limits = MempoolLimits { max_bytes: config.ledger.max_mempool_bytes, ..MempoolLimits::default() };
    if let Some((importer, chain_snapshot)) = base_state {
        return Ok((Ledger::from_snapshot(genesis.clone(), importer, limits)?, Some(chain_snapshot)));
    }
    let balances = Arc::new(BalancesFile::new(&config.genesis_file));
    let ledger = Ledger::load_genesis(genesis.clone(), balances, &state_store.backend, limits)
        .with_context(|| format!("cannot load the opening balances of {}", config.genesis_file.display()))?;
    Ok((ledger, None))
}

fn find_checkpoint<'a>(snapshot: &Snapshot, checkpoints: &'a Checkpoints) -> Option<&'a Arc<DiskCheckpoint>> {
    let label = SnapshotExport::format_label(snapshot.height());
    checkpoints.iter().find(|entry| entry.0 == label).map(|entry| &entry.1)
}

/// Keeps the checkpoints of the snapshots of `store`, and deletes the others.
fn retain_checkpoints(store: &StoreReader, checkpoints: &Checkpoints, state_store: &StateStore) {
    checkpoints.iter().for_each(|(_, checkpoint)| checkpoint.set_retained(false));
    for snapshot in store.list_snapshots() {
        let manifest =
            snapshot.read_metadata().ok().and_then(|metadata| borsh::from_slice(&metadata.ledger_manifest).ok());
        if let (Some(SnapshotManifest::Records(manifest)), Some(checkpoint)) =
            (manifest, find_checkpoint(&snapshot, checkpoints))
        {
            state_store
                .retain_snapshot(snapshot.height(), &SnapshotExport::from_checkpoint(manifest, checkpoint.clone()));
        }
    }
}

fn import_snapshot(
    snapshot: &Snapshot,
    checkpoints: &Checkpoints,
    StateStore { backend, .. }: &StateStore,
) -> anyhow::Result<BaseState> {
    let metadata = snapshot.read_metadata()?;
    let manifest: SnapshotManifest = borsh::from_slice(&metadata.ledger_manifest)?;
    let mut importer = SnapshotImporter::new(metadata.block.header(), manifest.clone())?;
    if let SnapshotManifest::Records(manifest) = manifest {
        let checkpoint =
            find_checkpoint(snapshot, checkpoints).ok_or(StoreError::Damaged("a checkpoint is missing".into()))?;
        if backend.has_damage() || manifest.count_bytes() <= MAX_VERIFIED_BYTES {
            checkpoint.verify_records(&manifest)?;
        }
        importer.set_records(backend.restore_checkpoint(checkpoint, &manifest)?);
    } else {
        importer.set_backend(Arc::new(backend.clone()));
        for index in 0..snapshot.chunk_count() {
            importer.add_chunk(index, &snapshot.read_chunk(index)?.unwrap_or_default())?;
        }
    }
    Ok((importer, ChainSnapshot { block: metadata.block, chain_state: metadata.chain_state }))
}

/// Reads the accounts of `transactions` on several threads. With a cold cache, that takes most of a replay's CPU time.
fn prefetch_payload(reader: &LedgerReader, transactions: &[Transaction]) {
    let mut parts = transactions.chunks(transactions.len().div_ceil(PREFETCH_THREAD_COUNT).max(MIN_PREFETCH_LENGTH));
    let own_part = parts.next().unwrap_or_default();
    std::thread::scope(|scope| {
        // Execution reads the accounts of a part whose thread cannot start.
        parts.for_each(|part| {
            drop(std::thread::Builder::new().spawn_scoped(scope, move || reader.prefetch_records(part)))
        });
        reader.prefetch_records(own_part);
    });
}

/// Replays the blocks above `base_state`, or above the genesis. Signatures were verified before they were stored.
pub fn recover_state(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    store: &StoreReader,
    state_store: &StateStore,
    recovered: &Recovered,
    base_state: Option<BaseState>,
) -> anyhow::Result<RecoveredState> {
    let (mut ledger, chain_snapshot) = create_ledger(config, genesis, state_store, base_state)?;
    let mut snapshots = SnapshotAssembler::default();
    let heights = ledger.final_height() + 1..=recovered.stored_height;
    // Decoding and reading the accounts take as long as execution, so they run one block ahead on their own thread.
    let reader = ledger.reader();
    std::thread::scope(|scope| {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        scope.spawn(move || {
            heights.into_iter().try_for_each(|height| {
                // Without an intact snapshot, the replay starts at the genesis.
                let lookup = nilvara_storage::allow_archive_reads(|| {
                    // The engine needs these certificates, and only start-up can roll the log back.
                    if height == recovered.stored_height || height.is_multiple_of(genesis.parameters.epoch_length) {
                        read_commit_certificate(genesis, store, height)?;
                    }
                    store.read_executed_block(height)
                });
                let lookup = lookup.map(|lookup| lookup.into_option());
                lookup.iter().flatten().for_each(|(executed, _)| prefetch_payload(&reader, &executed.payload));
                sender.send((height, lookup)).ok()
            })
        });
        receiver.into_iter().try_for_each(|(height, lookup)| {
            let (executed, _) = match lookup {
                Err(error) if error.is_damage() || store.is_pack_damaged(height) => Err(error).context(UnreadableBlock(height)),
                // A rollback would cost the disk its trust, and the archive may only be unmounted.
                Err(error @ StorageError::Archive(_)) => Err(error).context(
                    "no snapshot is intact; make the archive available, or delete catalog/ in data_directory to sync from peers",
                ),
                lookup => lookup?.context(UnreadableBlock(height)),
            }?;
            snapshots.apply_final_block(&mut ledger, &executed)
        })
    })
    .context("cannot rebuild the ledger")?;
    let capture_values = |values: &[u64], label: &str| ledger.capture_legacy_state(values, &state_store.backend, label);
    state_store.closing_states.convert_legacy_states(store, capture_values);
    for executed in &recovered.tentative_blocks {
        ledger
            .check_payload(&executed.block, executed.payload.clone(), std::time::Duration::ZERO)
            .with_context(|| format!("the stored block at height {} does not execute", executed.block.height()))?;
    }
    Ok(RecoveredState { ledger, snapshots, chain_snapshot })
}

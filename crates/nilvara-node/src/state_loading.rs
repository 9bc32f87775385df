//! Rebuilds the ledger from the data directory.

use std::sync::Arc;

use anyhow::Context as _;
use nilvara_config::{NodeConfig, read_opening_balances};
use nilvara_consensus::ChainSnapshot;
use nilvara_ledger::{Ledger, MempoolLimits, SnapshotImporter};
use nilvara_storage::{Recovered, Snapshot, StorageError, StoreReader};
use nilvara_types::Genesis;

use crate::snapshots::SnapshotAssembler;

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

fn load_base_state(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    store: &StoreReader,
) -> anyhow::Result<(Ledger, Option<ChainSnapshot>)> {
    let limits = MempoolLimits { max_bytes: config.ledger.max_mempool_bytes, ..MempoolLimits::default() };
    while let Some(snapshot) = store.get_latest_snapshot() {
        match load_snapshot(genesis, &snapshot, limits) {
            Err(error) if error.downcast_ref().is_some_and(StorageError::is_damage) => {
                tracing::warn!(%error, "deleting a damaged snapshot");
                store.discard_latest_snapshot()?;
            }
            result => return result,
        }
    }
    let balances = read_opening_balances(&config.genesis_file, genesis)?;
    Ok((Ledger::from_genesis(genesis.clone(), &balances, limits)?, None))
}

fn load_snapshot(
    genesis: &Arc<Genesis>,
    snapshot: &Snapshot,
    limits: MempoolLimits,
) -> anyhow::Result<(Ledger, Option<ChainSnapshot>)> {
    let metadata = snapshot.read_metadata()?;
    let mut importer = SnapshotImporter::new(metadata.block.header(), borsh::from_slice(&metadata.ledger_manifest)?)?;
    for index in 0..snapshot.chunk_count() {
        importer.add_chunk(index, &snapshot.read_chunk(index)?.unwrap_or_default())?;
    }
    let chain_snapshot = ChainSnapshot { block: metadata.block, chain_state: metadata.chain_state };
    Ok((Ledger::from_snapshot(genesis.clone(), importer, limits)?, Some(chain_snapshot)))
}

/// Loads the latest snapshot and replays the blocks above it. Signatures were verified before they were stored.
pub fn recover_state(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    store: &StoreReader,
    recovered: &Recovered,
) -> anyhow::Result<RecoveredState> {
    let (mut ledger, chain_snapshot) = load_base_state(config, genesis, store)?;
    let mut snapshots = SnapshotAssembler::default();
    let heights = ledger.final_height() + 1..=recovered.stored_height;
    // Decoding takes as long as execution, so it runs one block ahead on its own thread.
    std::thread::scope(|scope| {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        scope.spawn(move || {
            heights.into_iter().try_for_each(|height| sender.send((height, store.read_executed_block(height))).ok())
        });
        receiver.into_iter().try_for_each(|(height, lookup)| {
            let (executed, _) = match lookup {
                Err(error) if error.is_damage() => Err(error).context(UnreadableBlock(height)),
                lookup => lookup?.into_option().context(UnreadableBlock(height)),
            }?;
            snapshots.apply_final_block(&mut ledger, &executed)
        })
    })
    .context("cannot rebuild the ledger")?;
    for executed in &recovered.tentative_blocks {
        ledger
            .check_payload(&executed.block, executed.payload.clone(), std::time::Duration::ZERO)
            .with_context(|| format!("the stored block at height {} does not execute", executed.block.height()))?;
    }
    Ok(RecoveredState { ledger, snapshots, chain_snapshot })
}

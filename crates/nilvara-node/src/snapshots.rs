//! Applies final blocks, and joins the ledger's and the engine's halves of each snapshot.

use std::collections::BTreeMap;

use anyhow::Context as _;
use nilvara_consensus::ChainSnapshot;
use nilvara_ledger::{Ledger, SnapshotExport};
use nilvara_storage::SnapshotMetadata;
use nilvara_types::{ExecutedBlock, encode};

/// Bounds the memory while one side runs ahead of the other.
const MAX_WAITING_HALVES: usize = 2;

/// The engine's half comes first for a block that it finalized, and the ledger's half for a replayed one.
#[derive(Default)]
pub struct SnapshotAssembler {
    ledger_halves: BTreeMap<u64, SnapshotExport>,
    chain_halves: BTreeMap<u64, ChainSnapshot>,
    /// Has both halves, and waits until its checkpoint is durable.
    joined: Option<(SnapshotMetadata, SnapshotExport)>,
}

fn insert_half<T>(halves: &mut BTreeMap<u64, T>, height: u64, half: T) {
    halves.insert(height, half);
    if halves.len() > MAX_WAITING_HALVES {
        halves.pop_first();
    }
}

impl SnapshotAssembler {
    /// Applies a durable final block to `ledger`, and captures the state if the block commits to it.
    pub fn apply_final_block(&mut self, ledger: &mut Ledger, executed: &ExecutedBlock) -> anyhow::Result<()> {
        let height = executed.block.height();
        ledger
            .apply_final(&executed.block, executed.payload.clone())
            .with_context(|| format!("the final block at height {height} does not execute"))?;
        ledger.check_state_writes()?;
        if executed.block.header().payload.state_root.is_some() {
            insert_half(&mut self.ledger_halves, height, ledger.export_snapshot());
        }
        Ok(())
    }

    pub fn add_chain_half(&mut self, snapshot: ChainSnapshot) {
        insert_half(&mut self.chain_halves, snapshot.block.height(), snapshot);
    }

    /// Removes and returns a snapshot that has both halves and a durable checkpoint.
    pub fn take_snapshot(&mut self) -> Option<(SnapshotMetadata, SnapshotExport)> {
        self.joined = self.joined.take().or_else(|| self.join_halves());
        let (metadata, export) = self.joined.as_ref()?;
        if let Err(error) = export.checkpoint().map_or(Some(Ok(())), |checkpoint| checkpoint.poll_result())? {
            tracing::warn!(height = metadata.block.height(), %error, "skipped a snapshot for lack of disk space");
            self.joined = None;
        }
        self.joined.take()
    }

    /// Removes and returns the newest snapshot that has both halves, and drops all older halves.
    fn join_halves(&mut self) -> Option<(SnapshotMetadata, SnapshotExport)> {
        let height = *self.ledger_halves.keys().rfind(|height| self.chain_halves.contains_key(height))?;
        let (_, export) = self.ledger_halves.extract_if(..=height, |_, _| true).last()?;
        let (_, ChainSnapshot { block, chain_state }) = self.chain_halves.extract_if(..=height, |_, _| true).last()?;
        Some((SnapshotMetadata { block, chain_state, ledger_manifest: encode(export.manifest()) }, export))
    }
}

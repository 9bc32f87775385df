//! The store as sync reads it.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use anyhow::Context as _;
use nilvara_core::sync::{History, Piece, SpoolFile, read_checkpoint};
use nilvara_storage::{Result, StorageError, StoreReader};
use nilvara_types::{Block, BlockHeader, Checkpoint, EpochProof, FinalityProof, Genesis, Hash};

pub struct StoredHistory<'a>(pub &'a StoreReader);

pub fn read_stored_block(genesis: &Genesis, store: &StoreReader, height: u64) -> anyhow::Result<Arc<Block>> {
    if height == 0 {
        return Ok(genesis.build_block().into());
    }
    store.read_block(height)?.into_option().with_context(|| format!("the store lacks the block at height {height}"))
}

pub fn read_stored_checkpoint(genesis: &Genesis, store: &StoreReader, epoch: u64) -> anyhow::Result<Checkpoint> {
    read_checkpoint(genesis, &StoredHistory(store), epoch)
        .with_context(|| format!("the store lacks the signer table of epoch {epoch}"))
}

fn log_failure<T>(result: Result<T>) -> Option<T> {
    if let Err(error) = &result
        && !matches!(error, StorageError::Archived)
    {
        tracing::warn!(%error, "sync cannot read the store");
    }
    result.ok()
}

impl History for StoredHistory<'_> {
    fn get_stored_height(&self) -> u64 {
        self.0.get_stored_height()
    }

    fn get_first_height(&self) -> u64 {
        self.0.get_first_contiguous_height()
    }

    fn get_snapshot_height(&self) -> u64 {
        self.0.get_latest_snapshot().map_or(0, |snapshot| snapshot.height())
    }

    fn has_backfill_space(&self) -> bool {
        self.0.check_backfill_space().is_ok()
    }

    fn create_spool_file(&self) -> Option<Box<dyn SpoolFile>> {
        let result = tempfile::tempfile_in(self.0.get_log_directory());
        Some(Box::new(result.inspect_err(|error| tracing::warn!(%error, "sync cannot create a temporary file")).ok()?))
    }

    fn is_block_lost(&self, height: u64) -> bool {
        self.0.is_block_lost(height)
    }

    fn take_missing_heights(&self) -> Option<RangeInclusive<u64>> {
        self.0.take_missing_heights()
    }

    fn find_oldest_missing_heights(&self, min_height: u64) -> Option<RangeInclusive<u64>> {
        self.0.find_oldest_missing_heights(min_height)
    }

    fn find_missing_heights_below(&self, height: u64) -> Option<RangeInclusive<u64>> {
        self.0.find_missing_heights_below(height)
    }

    fn find_recorded_hash(&self, height: u64) -> Option<Hash> {
        self.0.find_cataloged_hash(height)
    }

    fn get_last_old_height(&self) -> u64 {
        self.0.get_last_old_height()
    }

    fn is_importing(&self) -> bool {
        self.0.is_importing()
    }

    fn find_unlinked_pack(&self) -> Option<(u64, (u64, Hash))> {
        self.0.find_unlinked_pack()
    }

    fn link_pack(&self, height: u64, hash: Hash) {
        self.0.link_pack(height, hash)
    }

    fn list_damaged_epochs(&self) -> Vec<u64> {
        self.0.list_damaged_epochs()
    }

    fn read_header(&self, height: u64) -> Option<BlockHeader> {
        log_failure(self.0.read_header(height))?.into_option()
    }

    fn read_pruned_headers(&self, height: u64) -> Vec<BlockHeader> {
        log_failure(self.0.read_pruned_headers(height)).unwrap_or_default()
    }

    fn read_finality_proof(&self, height: u64) -> Option<FinalityProof> {
        log_failure(self.0.read_finality_proof(height))?.into_option()
    }

    fn read_epoch_proof(&self, epoch: u64) -> Option<EpochProof> {
        log_failure(self.0.read_epoch_proof(epoch))?
    }

    fn read_block(&self, height: u64, range: Range<u64>) -> Option<Piece> {
        let (total_length, bytes) = log_failure(self.0.read_block_bytes(height, range))?.into_option()?;
        Some(Piece { total_length, bytes })
    }

    fn read_snapshot(&self, height: u64, chunk_index: Option<u32>, range: Range<u64>) -> Option<Piece> {
        let (total_length, bytes) = log_failure(self.0.get_snapshot(height)?.read_range(chunk_index, range))??;
        Some(Piece { total_length, bytes })
    }
}

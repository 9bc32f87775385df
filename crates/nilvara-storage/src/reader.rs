//! Reads of committed data.

use std::{
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::Arc,
};

use nilvara_types::{Block, BlockHeader, BlockRisk, EpochProof, ExecutedBlock, FinalityProof, LaneKey, PublicKey};

use crate::{
    BlockSummary, FinalTransaction, Lookup, Result, Snapshot,
    history::{HeightEntry, History},
    index::Index,
    log::FinalizationRecord,
    record::{RecordFile, read_value_file},
    snapshot::SnapshotSet,
};

/// A handle that reads only durable data, and never waits for the writer's I/O. Every read verifies checksums.
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) history: Arc<History>,
    pub(crate) index: Arc<Index>,
    pub(crate) snapshot_set: Arc<SnapshotSet>,
    pub(crate) epoch_directory: Arc<Path>,
    pub(crate) epoch_length: u64,
}

impl StoreReader {
    pub fn get_final_height(&self) -> u64 {
        self.history.view.read().get_final_height()
    }

    /// Returns the lowest height from which every final block is held with its payload. Blocks below the gap of an
    /// installed snapshot may be held too.
    pub fn get_first_contiguous_height(&self) -> u64 {
        let view = self.history.view.read();
        view.get_first_height().max(view.installed_height + 1)
    }

    /// Returns the lowest final height at or above `height` whose block is held with its payload.
    pub fn find_next_held_height(&self, mut height: u64) -> Result<Option<u64>> {
        loop {
            height = match self.read_summary(height)? {
                Lookup::NotFinal => return Ok(None),
                Lookup::Found(summary) if summary.encoded_length.is_some() => return Ok(Some(height)),
                Lookup::Found(_) => height + 1,
                // The active segment has no gap, so a later segment exists.
                Lookup::NotHeld => {
                    let view = self.history.view.read();
                    view.segments[view.count_segments_through(height)].first_height
                }
            };
        }
    }

    pub fn read_summary(&self, height: u64) -> Result<Lookup<BlockSummary>> {
        self.history.read_height(height, |entry, _| Ok(Some(entry.to_summary())))
    }

    pub fn read_header(&self, height: u64) -> Result<Lookup<BlockHeader>> {
        self.history.read_height(height, |entry, file| entry.block.read_header(file).map(Some))
    }

    /// Reads the header and the body, but not the payload.
    pub fn read_block(&self, height: u64) -> Result<Lookup<Arc<Block>>> {
        self.history.read_height(height, |entry, file| entry.block.read_block(file).map(Some))
    }

    fn read_payload<T>(
        &self,
        height: u64,
        read: impl FnOnce(HeightEntry, &RecordFile) -> Result<T>,
    ) -> Result<Lookup<T>> {
        self.history.read_height(height, |entry, file| {
            entry.block.layout.get_encoded_length().map(|_| read(entry, file)).transpose()
        })
    }

    pub fn read_executed_block(&self, height: u64) -> Result<Lookup<(ExecutedBlock, BlockRisk)>> {
        self.read_payload(height, |entry, file| Ok((entry.block.read_executed_block(file)?, entry.risk)))
    }

    /// Reads the part of `range` that lies within the encoded [`ExecutedBlock`].
    pub fn read_block_bytes(&self, height: u64, range: Range<u64>) -> Result<Lookup<Vec<u8>>> {
        self.read_payload(height, |entry, file| entry.block.read_bytes(file, range))
    }

    /// Returns a proof whose first header is at `height`.
    pub fn read_finality_proof(&self, height: u64) -> Result<Lookup<FinalityProof>> {
        self.history.read_height(height, |entry, _| {
            let file = self.history.open_segment(entry.finalization.segment)?;
            let mut proof = file.decode_extent::<FinalizationRecord>(entry.finalization.extent)?.proof;
            let headers: Option<Vec<_>> = (height..entry.proven_height)
                .map(|height| self.read_header(height).map(Lookup::into_option))
                .collect::<Result<_>>()?;
            Ok(headers.map(|headers| {
                proof.headers.splice(..0, headers);
                proof
            }))
        })
    }

    pub(crate) fn get_epoch_path(&self, epoch: u64) -> PathBuf {
        self.epoch_directory.join(format!("{epoch:010}.proof"))
    }

    /// Returns the proof that closes `epoch`, or `None` if its closing boundary is not final.
    pub fn read_epoch_proof(&self, epoch: u64) -> Result<Option<EpochProof>> {
        (epoch < self.get_final_height() / self.epoch_length)
            .then(|| read_value_file(&self.get_epoch_path(epoch)))
            .transpose()
    }

    /// Returns the transaction that consumed the slot, if a held final block contains it.
    pub fn find_transaction(&self, lane_key: &LaneKey, sequence: u64) -> Result<Option<FinalTransaction>> {
        self.index.find_slot(lane_key, sequence, |candidate| {
            let found = self.read_payload(candidate.height(), |entry, file| {
                let (transaction, rejection) = entry.block.read_transaction(file, candidate.index())?;
                Ok(FinalTransaction { block: entry.to_summary(), index: candidate.index(), transaction, rejection })
            })?;
            Ok(found.into_option().filter(|found| {
                let id = found.transaction.id();
                (id.lane_key, id.sequence) == (*lane_key, sequence)
            }))
        })
    }

    /// Returns the first `max_count` held final heights in `heights`, ascending, whose block has a transaction that
    /// names `account` as sender, recipient or maker. A 64-bit hash collision can add a height, but none is omitted.
    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let view = self.history.view.read();
        let heights = view.get_first_height().max(*heights.start())..=view.get_final_height().min(*heights.end());
        drop(view);
        self.index.find_account_heights(account, heights, max_count)
    }

    pub fn get_latest_snapshot(&self) -> Option<Arc<Snapshot>> {
        self.snapshot_set.snapshots.read().last().cloned()
    }

    pub fn get_snapshot(&self, height: u64) -> Option<Arc<Snapshot>> {
        self.snapshot_set.find_snapshot(height)
    }
}

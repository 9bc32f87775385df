//! Reads of committed data.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use itertools::Itertools;
use nilvara_types::{
    Block, BlockHeader, BlockRisk, EpochProof, ExecutedBlock, FinalityProof, LaneKey, PublicKey, Transaction,
    TransactionId,
};
use parking_lot::Mutex;

use crate::{
    AccountSet, AccountTransactions, BlockSummary, ExecutedTransaction, FinalTransaction, Lookup, Result, Snapshot,
    StorageError, StoreOptions,
    archive::{Archive, skipped_history::SkippedFetch},
    expected_heights::ExpectedHeights,
    history::History,
    index::{Index, names_any_account},
    index_run::Entry,
    lost_heights::RepairRequest,
    record::{read_value_file, write_value_file},
    snapshot::SnapshotSet,
};

/// Transactions per read, because one decoded block can take over 100 MiB.
const CHUNK_LENGTH: u32 = 128;

/// A handle that reads only durable data, and never waits for the writer's I/O. Every read verifies checksums. A read
/// of an old block may need [`allow_archive_reads`](crate::allow_archive_reads).
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) history: Arc<History>,
    pub(crate) index: Arc<Index>,
    pub(crate) fetched_index: Arc<Index>,
    pub(crate) archive: Option<Arc<Archive>>,
    /// The extracts that have no pack.
    pub(crate) served_history: Option<Arc<Archive>>,
    /// Those of an archive that the store has stopped using.
    pub(crate) earlier_extracts: Option<Arc<Archive>>,
    pub(crate) options: StoreOptions,
    pub(crate) snapshot_set: Arc<SnapshotSet>,
    pub(crate) epoch_directory: Arc<Path>,
    pub(crate) damaged_epochs: Arc<Mutex<BTreeSet<u64>>>,
    pub(crate) skipped_fetch: Arc<Mutex<SkippedFetch>>,
    pub(crate) repair_queue: Arc<Mutex<VecDeque<RepairRequest>>>,
    pub(crate) expected_heights: Arc<ExpectedHeights>,
    pub(crate) header_directory: Arc<Path>,
    pub(crate) epoch_length: u64,
}

impl StoreReader {
    pub fn get_stored_height(&self) -> u64 {
        self.history.view.read().get_stored_height()
    }

    /// Returns the lowest height from which every final block is held with its payload. Blocks below the gap of an
    /// installed snapshot may be held too.
    pub fn get_first_contiguous_height(&self) -> u64 {
        self.history.view.read().first_contiguous_height
    }

    /// Returns the lowest height from which the log has every final block. A read of a lower one may need the archive.
    pub fn get_first_recent_height(&self) -> u64 {
        self.history.view.read().first_recent_height
    }

    pub fn get_served_accounts(&self) -> &AccountSet {
        static NO_ACCOUNTS: LazyLock<AccountSet> = LazyLock::new(AccountSet::default);
        self.options.served_accounts.as_deref().unwrap_or(&NO_ACCOUNTS)
    }

    /// Keeps the blocks from `height` on in spite of `retained_heights` and `min_free_bytes`.
    pub fn set_pruning_limit(&self, height: Option<u64>) {
        *self.history.pruning_limit.write() = height;
    }

    /// Makes whatever deletes blocks for space keep `byte_count` more free, for the ledger's state.
    pub fn set_state_working_bytes(&self, byte_count: u64) {
        *self.history.state_working_bytes.write() = byte_count;
    }

    /// The store may lack the rest of the block.
    pub fn read_summary(&self, height: u64) -> Result<Lookup<BlockSummary>> {
        let result = self.history.read_height(height, |entry, _| Ok(Some(entry.to_summary())));
        self.continue_in_extracts(height, &AccountSet::default(), result, |block| block.read_summary())
    }

    /// Like [`Self::read_summary`], for a block whose payload is held. The log lacks that of an installed snapshot.
    pub fn read_payload_summary(&self, height: u64) -> Result<Lookup<BlockSummary>> {
        let result = self.history.read_payload(height, |entry, _| Ok(entry.to_summary()));
        self.continue_in_archive(height, result, |block| block.read_summary())
    }

    pub fn read_header(&self, height: u64) -> Result<Lookup<BlockHeader>> {
        let result = self.history.read_height(height, |entry, file| entry.block.read_header(file).map(Some));
        self.continue_in_extracts(height, &AccountSet::default(), result, |block| block.read_header())
    }

    /// Reads the header and the body, but not the payload.
    pub fn read_block(&self, height: u64) -> Result<Lookup<Arc<Block>>> {
        let result = self.history.read_height(height, |entry, file| entry.block.read_block(file).map(Some));
        self.continue_in_archive(height, result, |block| block.read_block())
    }

    pub fn read_executed_block(&self, height: u64) -> Result<Lookup<(ExecutedBlock, BlockRisk)>> {
        self.continue_in_archive(height, self.history.read_executed_block(height), |block| block.read_executed_block())
    }

    /// Returns the length of the encoded [`ExecutedBlock`], and the part of `range` that lies within it. Two reads are from the
    /// same encoding if their lengths are equal.
    pub fn read_block_bytes(&self, height: u64, range: Range<u64>) -> Result<Lookup<(u64, Vec<u8>)>> {
        let result = self.history.read_height(height, |entry, file| {
            let read_bytes = |length| Ok((length, entry.block.read_bytes(file, range.clone())?));
            entry.block.layout.get_encoded_length().map(read_bytes).transpose()
        });
        self.continue_in_archive(height, result, |block| {
            let bytes = block.read_encoding()?;
            let [start, end] = [range.start, range.end].map(|offset| offset.min(bytes.len() as u64) as usize);
            Ok((bytes.len() as u64, bytes[start.min(end)..end].to_vec()))
        })
    }

    /// Returns a proof whose first header is at `height`.
    pub fn read_finality_proof(&self, height: u64) -> Result<Lookup<FinalityProof>> {
        let result = self.history.read_entry(height, |entry, files| {
            let (proven_height, mut proof) = files.open_segment(entry.finalization.segment)?.read_proof(&entry)?;
            let headers: Option<Vec<_>> = (height..proven_height)
                .map(|height| self.read_header(height).map(Lookup::into_option))
                .collect::<Result<_>>()?;
            Ok(headers.map(|headers| {
                proof.headers.splice(..0, headers);
                proof
            }))
        });
        self.continue_in_archive(height, result, |block| block.read_finality_proof())
    }

    /// Reads one transaction without the rest of its block. An `index` beyond the block is not held.
    pub fn read_transaction(&self, height: u64, index: u32) -> Result<Lookup<Transaction>> {
        Ok(match self.read_transactions(height, index..index.saturating_add(1))? {
            Lookup::Found(mut transactions) => {
                transactions.pop().map_or(Lookup::NotHeld, |found| Lookup::Found(found.0))
            }
            Lookup::NotHeld => Lookup::NotHeld,
            Lookup::NotFinal => Lookup::NotFinal,
        })
    }

    /// Reads the transactions at `indexes` with their results. Omits the indexes beyond the block.
    pub fn read_transactions(&self, height: u64, indexes: Range<u32>) -> Result<Lookup<Vec<ExecutedTransaction>>> {
        let result = self.history.read_payload(height, |entry, file| {
            let end = indexes.end.min(entry.block.layout.transaction_count);
            entry.block.read_transactions(file, indexes.start.min(end)..end)
        });
        self.continue_in_archive(height, result, |block| block.read_transactions(indexes))
    }

    /// Like [`Self::read_transactions`], for the transactions that name one of `accounts`, as in
    /// [`Self::find_account_heights`]. Needs no archive if all `accounts` are served, and the block names one of them.
    pub fn read_account_transactions(
        &self,
        accounts: &AccountSet,
        height: u64,
        indexes: Range<u32>,
    ) -> Result<Lookup<AccountTransactions>> {
        let result = self.history.read_payload(height, |entry, file| {
            let end = indexes.end.min(entry.block.layout.transaction_count);
            let (mut transactions, mut buffer) = (Vec::new(), Vec::new());
            for start in (indexes.start..end).step_by(CHUNK_LENGTH as usize) {
                let chunk = entry.block.read_transactions(file, start..end.min(start + CHUNK_LENGTH))?;
                transactions.extend(
                    (start..)
                        .zip(chunk)
                        .filter(|(_, (transaction, _))| names_any_account(transaction, accounts, &mut buffer)),
                );
            }
            Ok((entry.to_summary(), transactions))
        });
        self.continue_in_extracts(height, accounts, result, |block| {
            block.read_account_transactions(accounts, indexes.clone())
        })
    }

    pub(crate) fn get_epoch_path(&self, epoch: u64) -> PathBuf {
        self.epoch_directory.join(format!("{epoch:010}.proof"))
    }

    /// Returns the proof that closes `epoch`, or `None` if its closing boundary is not final.
    pub fn read_epoch_proof(&self, epoch: u64) -> Result<Option<EpochProof>> {
        let is_closed = epoch < self.get_stored_height() / self.epoch_length;
        is_closed.then(|| read_value_file(&self.get_epoch_path(epoch))).transpose().inspect_err(|error| {
            if error.is_damage() {
                self.damaged_epochs.lock().insert(epoch);
            }
        })
    }

    /// Returns the epochs whose proof a read has found missing or damaged, and that are not repaired.
    pub fn list_damaged_epochs(&self) -> Vec<u64> {
        self.damaged_epochs.lock().iter().copied().collect()
    }

    /// Replaces the file of one of [`Self::list_damaged_epochs`] by the verified `proof`.
    pub fn repair_epoch_proof(&self, proof: &EpochProof) -> Result<()> {
        let epoch = proof.finality.certificate.statement.epoch;
        write_value_file(&self.get_epoch_path(epoch), proof)?;
        self.damaged_epochs.lock().remove(&epoch);
        Ok(())
    }

    /// Returns the transaction that consumed the slot, if a held final block contains it.
    pub fn find_transaction(&self, lane_key: &LaneKey, sequence: u64) -> Result<Option<FinalTransaction>> {
        let found = self.find_local_transaction(lane_key, sequence)?;
        found.map_or_else(|| self.find_archived_transaction(*lane_key, sequence, None), |found| Ok(Some(found)))
    }

    /// Like [`Self::find_transaction`] for the slot of `id`, whose kind narrows the search of the archive.
    pub fn find_transaction_in_slot(&self, id: &TransactionId) -> Result<Option<FinalTransaction>> {
        let found = self.find_local_transaction(&id.lane_key, id.sequence)?;
        found
            .map_or_else(|| self.find_archived_transaction(id.lane_key, id.sequence, Some(id)), |found| Ok(Some(found)))
    }

    /// Like [`Self::find_transaction`], without a search of the archive.
    pub fn find_local_transaction(&self, lane_key: &LaneKey, sequence: u64) -> Result<Option<FinalTransaction>> {
        let resolve = |candidate: Entry| {
            let found = self.history.read_payload(candidate.height(), |entry, file| {
                let (transaction, rejections) = entry.block.read_transaction(file, candidate.index())?;
                Ok(FinalTransaction { block: entry.to_summary(), index: candidate.index(), transaction, rejections })
            });
            let found = match found {
                Err(error) if error.is_damage() => self.continue_in_archive(candidate.height(), Err(error), |block| {
                    let index = candidate.index();
                    let create_error =
                        || StorageError::Archive(format!("the block lacks the indexed transaction {index}"));
                    let (transaction, rejections) =
                        block.read_transactions(index..index + 1)?.pop().ok_or_else(create_error)?;
                    Ok(FinalTransaction { block: block.read_summary()?, index, transaction, rejections })
                }),
                found => found,
            }?;
            Ok(found.into_option().filter(|found| {
                let id = found.transaction.id();
                (id.lane_key, id.sequence) == (*lane_key, sequence)
            }))
        };
        let mut indexes = [&self.index, &self.fetched_index].into_iter();
        indexes.find_map(|index| index.find_slot(lane_key, sequence, resolve).transpose()).transpose()
    }

    /// Returns the first `max_count` held final heights in `heights`, ascending, whose block has a transaction that
    /// names `account` as sender, fee payer, recipient or maker. A 64-bit hash collision can add a height, but none is omitted.
    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let view = self.history.view.read();
        let last_height = view.get_stored_height().min(*heights.end());
        let first_contiguous_height = view.first_contiguous_height;
        let archived_heights = (*heights.start()).max(1)..=last_height;
        let [logged_heights, heights] =
            [view.get_first_height(), view.get_min_height()].map(|min| min.max(*heights.start())..=last_height);
        drop(view);
        let logged = self.index.find_account_heights(account, logged_heights, max_count)?;
        let fetched = self.fetched_index.find_account_heights(account, heights, max_count)?;
        let archived =
            self.find_archived_account_heights((&self.archive, false), account, archived_heights.clone(), max_count)?;
        // A damaged extract must not fail the search of blocks that have been held throughout the reads above.
        let last_unheld_height = first_contiguous_height.max(self.get_first_contiguous_height()) - 1;
        let unheld_heights = *archived_heights.start()..=last_height.min(last_unheld_height);
        let [extracted, earlier] = [&self.served_history, &self.earlier_extracts].map(|archive| {
            self.find_archived_account_heights((archive, true), account, unheld_heights.clone(), max_count)
        });
        Ok([logged, fetched, archived, extracted?, earlier?].into_iter().kmerge().dedup().take(max_count).collect())
    }

    pub fn get_latest_snapshot(&self) -> Option<Arc<Snapshot>> {
        self.snapshot_set.snapshots.read().last().cloned()
    }

    /// Returns the published snapshots by ascending height.
    pub fn list_snapshots(&self) -> Vec<Arc<Snapshot>> {
        self.snapshot_set.snapshots.read().clone()
    }

    /// Skips the latest snapshot after a read has found it damaged, so that the previous one takes its role.
    pub fn discard_latest_snapshot(&self) {
        self.snapshot_set.discard_latest()
    }

    /// Deletes the snapshots that start-up has skipped. Must precede the write of a new one.
    pub fn remove_damaged_snapshots(&self) -> Result<()> {
        self.snapshot_set.remove_unreadable_files()
    }

    pub fn get_snapshot(&self, height: u64) -> Option<Arc<Snapshot>> {
        self.snapshot_set.find_snapshot(height)
    }
}

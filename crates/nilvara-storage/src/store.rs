//! The single writer of a data directory.

pub(crate) mod pruning;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use crossbeam_channel::Sender;
use nilvara_types::{
    Block, BlockRisk, Certificate, EpochProof, ExecutedBlock, FinalityProof, Genesis, Hash, Payload, PublicKey,
    SignerTable,
};

use crate::{
    Recovered, Result, SnapshotMetadata, StorageError, StoreOptions, StoreReader,
    archive::{Archive, ArchiverThread},
    compaction::Compactor,
    directory::{
        ARCHIVE_DIRECTORY, DataDirectory, EPOCH_DIRECTORY, HEADER_DIRECTORY, INDEX_DIRECTORY, LOG_DIRECTORY,
        SNAPSHOT_DIRECTORY, read_legacy_creation_time_ms,
    },
    expected_heights::ExpectedHeights,
    first_start::{erase_legacy_mark, erase_marks, preserve_original, write_legacy_mark},
    identity::LastBlock,
    index::Index,
    index_maintenance::IndexWriter,
    log::{Log, ReportingState, initialize_log},
    log_repair::repair_log,
    mount_guard::check_mount,
    record::write_value_file,
    segment::LOG_EXTENSION,
    signers::{LoggedRetirement, Signers},
    snapshot::SnapshotSet,
    worker::{Worker, WriteFailure},
};

const OPEN_RETRY_DELAYS: [Duration; 3] = [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(4)];
const SNAPSHOT_RESERVE_DIVISOR: u64 = 256;
/// Without pruning for space, the node stops below this fraction of `reserved_bytes`, and snapshots leave twice as much.
const STOP_RESERVE_DIVISOR: u64 = 64;
/// A segment stays open for this fraction of `segment_bytes` after a staged payload that lacks its block.
const STAGED_BLOCK_DIVISOR: u64 = 16;

type SnapshotJob = (SnapshotMetadata, Box<dyn ExactSizeIterator<Item = Vec<u8>> + Send>);

/// Appended records become durable and readable together at [`Store::commit`], or not at all.
///
/// After any error other than [`StorageError::InvalidWrite`], in a background thread too, every write returns
/// [`StorageError::Poisoned`]. Readers keep working. Dropping the store waits for a queued snapshot.
pub struct Store {
    log: Log,
    reader: StoreReader,
    signers: Signers,
    segment_bytes: u64,
    failure: WriteFailure,
    /// The heights and payloads of the uncommitted finalizations.
    uncommitted_payloads: Vec<(u64, Payload)>,
    index_writer: IndexWriter,
    /// The height of the latest snapshot that this process has queued.
    snapshot_height: u64,
    /// The lowest height whose header this process has not copied for pruning.
    uncopied_height: u64,
    /// Declared before the threads below, so that dropping it ends their pacing before the joins.
    _close_sender: Sender<()>,
    snapshot_writer: Worker<SnapshotJob>,
    compactor: Compactor,
    _archiver: ArchiverThread,
    /// Deletes the segments below a number.
    segment_remover: Worker<u64>,
    /// Declared last, so that the lock outlives the background threads.
    directory: DataDirectory,
}

fn require_valid(is_valid: bool, describe_cause: impl FnOnce() -> String) -> Result<()> {
    if is_valid { Ok(()) } else { Err(StorageError::InvalidWrite(describe_cause())) }
}

fn check_proof_subject(proof: &FinalityProof, block: &Block) -> Result<()> {
    require_valid(proof.headers.first() == Some(block.header()), || {
        format!("the proof's first header is not that of block {} at height {}", block.hash(), block.height())
    })
}

impl Store {
    /// Like [`Self::open_with_key_state`], with the markers inside `data_directory`, which does not suffice for a node.
    pub fn open(
        data_directory: &Path,
        genesis: &Genesis,
        key: &PublicKey,
        options: StoreOptions,
    ) -> Result<(Self, Recovered)> {
        Self::open_with_key_state(&[], data_directory, genesis, key, options)
    }

    /// Opens or creates `data_directory`. Everything that it returns, or that a reader sees, is durable.
    /// `key_state_directories` hold the markers of `key` and then of the previous key.
    pub fn open_with_key_state(
        key_state_directories: &[PathBuf],
        data_directory: &Path,
        genesis: &Genesis,
        key: &PublicKey,
        options: StoreOptions,
    ) -> Result<(Self, Recovered)> {
        let directory = DataDirectory::lock(data_directory)?;
        directory.prepare_subdirectories()?;
        let log_directory = directory.path.join(LOG_DIRECTORY);
        if !directory.is_initialized {
            initialize_log(&log_directory, genesis)?;
            directory.write_format_file()?;
        }
        let open_log = || Log::open(log_directory.clone(), genesis.compute_network_id());
        let mut log = open_log();
        // A rollback costs the disk its trust, without which a sole signer never resumes.
        for delay in OPEN_RETRY_DELAYS {
            if let Err(error @ StorageError::Io { cause, .. }) = &log
                && error.is_damage()
                && cause.kind() != std::io::ErrorKind::NotFound
            {
                tracing::warn!(%error, "cannot open the log; retrying in {delay:?}");
                std::thread::sleep(delay);
                log = open_log();
            }
        }
        let log = match log {
            // The trust of an older format rests on file times, which a repair would change.
            Err(error) if error.is_damage() && !directory.has_legacy_format => {
                tracing::warn!(%error, "the end of the log is damaged");
                repair_log(&log_directory, genesis, u64::MAX).and_then(|()| open_log())
            }
            log => log,
        }?;
        let signers = Signers::open(&directory.path, &log, genesis, *key, &options, key_state_directories)?;
        let stored_height = log.state.stored_height;
        let served_accounts = options.served_accounts.clone().unwrap_or_default();
        let archive = match &options.archive {
            Some(options) => {
                Some(Archive::open(&directory.path, log.state.network_id, options, stored_height, &served_accounts)?)
            }
            None => Archive::open_unused(&directory.path, log.state.network_id, stored_height, &served_accounts)?,
        };
        let open_extracts = || Archive::open_earlier_extracts(&directory.path, stored_height, &served_accounts);
        let earlier_extracts = archive.is_none().then(open_extracts).transpose()?.flatten().map(Arc::new);
        let archive = archive.map(Arc::new);
        let extracted_accounts = if options.archive.is_some() { Arc::default() } else { served_accounts };
        let served_history = Archive::open_served_history(&directory.path, &extracted_accounts)?.map(Arc::new);
        let mut view = log.history.view.write();
        view.has_archive = options.archive.is_some();
        view.packed_heights = archive.iter().flat_map(|archive| archive.list_packed_heights()).collect();
        let (first_logged_height, min_height) = (view.get_first_height(), view.get_min_height());
        drop(view);
        let open_index = |name, first_height, allows_gaps| {
            Index::open(directory.path.join(name), log.state.index_key, first_height..=stored_height, allows_gaps)
                .map(Arc::new)
        };
        let snapshot_set = Arc::new(SnapshotSet::open(directory.path.join(SNAPSHOT_DIRECTORY), stored_height)?);
        let reader = StoreReader {
            history: log.history.clone(),
            index: open_index(INDEX_DIRECTORY, first_logged_height, false)?,
            fetched_index: open_index(ARCHIVE_DIRECTORY, min_height, true)?,
            archive,
            served_history,
            earlier_extracts,
            options: options.clone(),
            snapshot_set: snapshot_set.clone(),
            epoch_directory: directory.path.join(EPOCH_DIRECTORY).into(),
            damaged_epochs: Arc::default(),
            repair_queue: Arc::default(),
            skipped_fetch: Arc::default(),
            expected_heights: ExpectedHeights::open(
                signers.key_states[0].1.directory.clone(),
                *key,
                options.archive.is_none(),
                !key_state_directories.is_empty() && stored_height == 0 && !signers.is_trusted,
            )?
            .into(),
            header_directory: directory.path.join(HEADER_DIRECTORY).into(),
            epoch_length: genesis.parameters.epoch_length,
        };
        reader.open_fetched_segments()?;
        reader.enqueue_lost_heights();
        reader.reindex_restored_heights()?;
        reader.index.add_unflushed_blocks(&reader.history, &options)?;
        let failure = WriteFailure::default();
        let (close_sender, close_signal) = crossbeam_channel::bounded(0);
        let compactor = Compactor::spawn(&reader, &failure, close_signal.clone());
        let archiver = ArchiverThread::spawn(&reader, genesis, close_signal.clone());
        let divisor = if options.min_free_bytes == 0 { STOP_RESERVE_DIVISOR / 2 } else { SNAPSHOT_RESERVE_DIVISOR };
        let (history, reserved_bytes) = (log.history.clone(), options.reserved_bytes / divisor);
        let write_snapshot = move |(metadata, chunks): SnapshotJob| {
            snapshot_set.write_paced_snapshot(&metadata, chunks, reserved_bytes, &close_signal)
        };
        let remove_segments = move |number| history.log_files.remove_files_below(number, LOG_EXTENSION);
        let mut store = Self {
            signers,
            segment_bytes: options.segment_bytes,
            uncommitted_payloads: Vec::new(),
            index_writer: IndexWriter::spawn(&reader, &failure),
            snapshot_height: 0,
            uncopied_height: 0,
            _close_sender: close_sender,
            snapshot_writer: Worker::spawn("snapshot", 1, &options, failure.clone(), write_snapshot),
            compactor,
            _archiver: archiver,
            segment_remover: Worker::spawn("prune", 1, &options, failure.clone(), remove_segments),
            log,
            reader,
            failure,
            directory,
        };
        store.register_keys()?;
        store.restore_last_block()?;
        let tentative_blocks = std::mem::take(&mut store.log.tentative_blocks);
        let (state, signers) = (&store.log.state, &store.signers);
        let unsigned_state = state.unsigned_state.as_ref().filter(|(owner, _)| owner == key && !signers.is_trusted);
        let recovered = Recovered {
            signing_state: unsigned_state.map(|(_, bytes)| bytes).or(signers.find_signing_state()).cloned(),
            legacy_signing_state: state.legacy_signing_states.get(key).cloned(),
            is_disk_trusted: signers.is_trusted,
            is_retired: signers.is_retired,
            unconfigured_keys: signers.list_unconfigured_keys().copied().collect(),
            stored_height,
            final_block: state.get_reported_block(),
            tentative_blocks,
            conflict: state
                .evidence
                .clone()
                .filter(|_| state.reporting.conflict_height < u64::MAX)
                .map(|evidence| (evidence, state.reporting.conflict_height.max(1))),
        };
        Ok((store, recovered))
    }

    /// Stores a changed replacement, and gives trusted keys their markers. The mark of a new key then ends.
    fn register_keys(&mut self) -> Result<()> {
        for (key, record) in self.log.state.signers.iter().filter(|_| self.directory.has_legacy_format) {
            if self.signers.key_states.iter().all(|(configured_key, _)| configured_key != key) {
                preserve_original(&self.directory.path, key, record)?;
            }
        }
        if read_legacy_creation_time_ms(&self.directory.path)?.is_some() {
            for (key, signing_state) in &self.log.state.legacy_signing_states {
                if self.signers.is_legacy_original && *key != self.signers.key_states[0].0 {
                    write_legacy_mark(&self.directory.path, key, signing_state)?;
                } else {
                    erase_legacy_mark(&self.directory.path, key)?;
                }
            }
        }
        self.signers.advance_markers()?;
        let is_registered = self.log.state.signing.as_ref() == Some(&self.signers.record)
            && self.signers.key_states.iter().all(|(_, state)| state.is_current());
        if self.signers.is_trusted && !is_registered {
            self.renew_markers()?;
            self.commit()?;
        }
        self.signers.key_states.iter().try_for_each(|(key, _)| erase_marks(&self.directory.path, key))
    }

    /// Makes the existing copies of a trusted directory untrusted at the next commit, as a new signing state does.
    pub fn renew_markers(&mut self) -> Result<()> {
        if self.signers.is_trusted { self.append_signer() } else { Ok(()) }
    }

    /// Returns whether the directory was an original of storage format 1 when it was opened.
    pub fn is_legacy_original(&self) -> bool {
        self.signers.is_legacy_original
    }

    /// Closes the store, and rolls its log back to below `height`, whose block the caller needs and cannot read.
    /// The next start is untrusted.
    pub fn roll_back_log(self, genesis: &Genesis, height: u64) -> Result<()> {
        let directory = {
            let store = self;
            store.directory
        };
        repair_log(&directory.path.join(LOG_DIRECTORY), genesis, height)
    }

    /// Returns the hash of the last block of the last appended finalization.
    pub fn get_last_hash(&self) -> Hash {
        self.log.state.stored_hash
    }

    /// Keeps the data directory locked after this store is dropped, for the other threads that write there.
    pub fn hold_lock_until_exit(&self) {
        std::mem::forget(self.directory.lock.clone());
    }

    pub fn create_reader(&self) -> StoreReader {
        self.reader.clone()
    }

    fn guard_write<T>(&mut self, write: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.failure.clone().guard_write(|| write(self))
    }

    /// Appends a tentative block, unless it is stored or its height is final.
    pub fn append_block(&mut self, block: &ExecutedBlock) -> Result<()> {
        self.guard_write(|store| store.log.append_block(block))
    }

    /// Appends the transactions of a large `payload` before its block is known or executed, which shortens a later
    /// [`Self::append_block`]. Changes nothing that the store returns. Releases up to 1e56fed8 cannot open the directory afterwards.
    pub fn stage_payload(&mut self, payload: Payload) -> Result<()> {
        self.guard_write(|store| {
            let Log { staged_payloads, segment, state, .. } = &mut store.log;
            if segment.get_length() < store.segment_bytes
                && let Some(lengths) = staged_payloads.measure_payload(&payload, segment.get_length())
                && store.directory.allow_staged_payloads()?
            {
                staged_payloads.append_payload(segment, payload, lengths, state.stored_height)?;
            }
            Ok(())
        })
    }

    /// Replaces the signing state of the key that the store was opened with. The disk then passes the next
    /// identity check, so after a failed check `signing_state` itself must record what may have been forgotten.
    pub fn append_signing_state(&mut self, signing_state: &[u8]) -> Result<()> {
        if self.signers.is_retired {
            return Ok(());
        }
        self.signers.set_signing_state(signing_state);
        self.guard_write(|store| store.log.append_unsigned_state(None))?;
        self.append_signer()
    }

    /// Like [`Self::append_signing_state`], for a state without a new signature. An untrusted disk stays untrusted.
    /// The cause may be a wrong setting, so a later trusted start gets the earlier signing state instead.
    pub fn append_unsigned_state(&mut self, signing_state: &[u8]) -> Result<()> {
        if self.signers.is_trusted || self.signers.is_retired {
            return self.append_signing_state(signing_state);
        }
        let key = self.signers.key_states[0].0;
        self.guard_write(|store| store.log.append_unsigned_state(Some((key, signing_state.to_vec()))))
    }

    /// Returns the height of the highest block that the node of this retired key has reported final, if that is known.
    pub fn get_retirement_height(&self) -> Option<u64> {
        let LastBlock::Known(height, _) = self.signers.last_block? else { return None };
        Some(height)
    }

    /// Commits, and records for a retired key that no directory may answer from below the reported block.
    pub fn record_last_block(&mut self) -> Result<()> {
        let (height, hash) = self.log.state.get_reported_block();
        if self.get_retirement_height() <= Some(height)
            && self.signers.replace_retirement(LoggedRetirement::Incomplete, LoggedRetirement::Complete)
        {
            self.guard_write(|store| store.log.append_signing_record(&store.signers.record))?;
        }
        self.commit()?;
        self.signers.raise_last_block(LastBlock::Known(height, hash))
    }

    /// Raises a known last block to the reported block, which must be durable. A retired node follows a network that resumes.
    fn advance_last_block(&mut self) -> Result<()> {
        let (height, hash) = self.log.state.get_reported_block();
        self.get_retirement_height().map_or(Ok(()), |_| self.signers.raise_last_block(LastBlock::Known(height, hash)))
    }

    /// Brings a retired key's last block and the log's reported block to the higher of the two, as far as the log holds it.
    fn restore_last_block(&mut self) -> Result<()> {
        let Signers { key_states, record, last_block, .. } = &self.signers;
        let mut records = key_states.iter().filter_map(|(key, _)| record.keys.get(key));
        let is_logged = records.any(|record| record.retirement == LoggedRetirement::Complete);
        // Release c5a38ba records no last block, and `key-state` can be lost.
        let is_complete =
            self.signers.find_signing_state().is_none_or(|bytes| (self.reader.options.is_complete_state)(bytes));
        let is_latest_log = (self.signers.is_trusted && is_complete) || (is_logged && last_block.is_none());
        if let Some(LastBlock::Known(height, hash)) = *last_block
            && self.log.state.evidence.is_none()
            && self.log.find_stored_hash(height).is_ok_and(|stored| stored == Some(hash))
        {
            self.append_reported_block(height, hash)?;
            self.commit()?;
        }
        if self.signers.is_retired && is_latest_log { self.record_last_block() } else { Ok(()) }
    }

    /// Records that the key and the previous key must never sign on this network again, from any data directory. Only
    /// earlier releases retire keys, so this converts their records.
    pub fn retire_key(&mut self) -> Result<()> {
        self.guard_write(|store| {
            store.signers.is_retired = true;
            store.signers.key_states.iter().try_for_each(|(_, state)| state.record_retirement())?;
            store.signers.replace_retirement(LoggedRetirement::None, LoggedRetirement::Incomplete);
            if store.signers.is_trusted {
                store.record_last_block()?;
            }
            store.signers.raise_last_block(LastBlock::Unknown)?;
            store.log.append_signing_record(&store.signers.record)
        })
    }

    fn append_signer(&mut self) -> Result<()> {
        self.guard_write(|store| {
            store.signers.prepare_markers()?;
            store.log.append_signing_record(&store.signers.record)
        })
    }

    /// Ends the halt of the stored conflict. Its evidence stays until another conflict replaces it.
    pub fn append_conflict_resolution(&mut self) -> Result<()> {
        let reporting = ReportingState { conflict_height: u64::MAX, ..self.log.state.reporting };
        self.guard_write(|store| store.log.append_reporting_state(reporting))
    }

    /// Appends two conflicting certificates and the lowest height that they may touch, unless a stored conflict is as low.
    pub fn append_conflict(&mut self, evidence: &[Certificate; 2], conflict_height: u64) -> Result<()> {
        self.guard_write(|store| store.log.append_conflict(evidence, conflict_height))
    }

    /// Records that the node reports the committed block `hash` at `height` as final. Ignores a height that is reported.
    pub fn append_reported_block(&mut self, height: u64, hash: Hash) -> Result<()> {
        self.guard_write(|store| {
            let state = &store.log.state;
            if height <= state.get_reported_block().0 {
                return Ok(());
            }
            let is_committed = height <= state.stored_height
                && store.log.find_stored_hash(height)?.is_none_or(|stored| stored == hash);
            require_valid(is_committed, || format!("the reported block {hash} at height {height} is not committed"))?;
            let lagging_block = (height < state.stored_height).then_some((height, hash));
            store.log.append_reporting_state(ReportingState { lagging_block, ..state.reporting })
        })
    }

    /// Appends consecutive committed blocks of one epoch, skipping stored heights. `proof` proves the last block, and
    /// `next_table` is required if that is an epoch boundary. The caller has verified the certificate. The reported block
    /// does not change.
    pub fn append_finalization(
        &mut self,
        blocks: &[(ExecutedBlock, BlockRisk)],
        proof: &FinalityProof,
        next_table: Option<&SignerTable>,
    ) -> Result<()> {
        self.guard_write(|store| {
            let new_blocks = store.select_new_blocks(blocks)?;
            let Some((last, _)) = new_blocks.last() else { return Ok(()) };
            check_proof_subject(proof, &last.block)?;
            let epoch = store.log.state.stored_height / store.reader.epoch_length;
            let (height, boundary_height) = (last.block.height(), (epoch + 1) * store.reader.epoch_length);
            require_valid(height <= boundary_height, || {
                format!("the finalization up to height {height} spans the epoch boundary at {boundary_height}")
            })?;
            if height == boundary_height {
                let next_table = next_table.cloned().ok_or_else(|| {
                    StorageError::InvalidWrite(format!("the epoch boundary at height {height} has no next_table"))
                })?;
                let epoch_proof = EpochProof { finality: proof.clone(), next_table };
                write_value_file(&store.reader.get_epoch_path(epoch), &epoch_proof)?;
            }
            let lagging_block = Some(store.log.state.get_reported_block());
            store.log.append_reporting_state(ReportingState { lagging_block, ..store.log.state.reporting })?;
            store.log.append_finalization(new_blocks, proof)?;
            let payloads = new_blocks.iter().map(|(executed, _)| (executed.block.height(), executed.payload.clone()));
            store.uncommitted_payloads.extend(payloads);
            Ok(())
        })
    }

    /// Checks that `blocks` agrees with the final chain, and returns the part above it.
    fn select_new_blocks<'a>(
        &self,
        blocks: &'a [(ExecutedBlock, BlockRisk)],
    ) -> Result<&'a [(ExecutedBlock, BlockRisk)]> {
        let (mut height, mut hash) = (self.log.state.stored_height, self.log.state.stored_hash);
        let (known_blocks, new_blocks) =
            blocks.split_at(blocks.partition_point(|entry| entry.0.block.height() <= height));
        for (ExecutedBlock { block, .. }, _) in known_blocks {
            let is_consistent = self.log.find_stored_hash(block.height())?.is_none_or(|stored| stored == block.hash());
            require_valid(is_consistent, || {
                format!("block {} conflicts with the final block at height {}", block.hash(), block.height())
            })?;
        }
        for (ExecutedBlock { block, .. }, _) in new_blocks {
            require_valid((block.height(), block.parent()) == (height + 1, hash), || {
                format!("the block at height {} is not a child of block {hash} at height {height}", block.height())
            })?;
            (height, hash) = (block.height(), block.hash());
        }
        Ok(new_blocks)
    }

    /// Makes everything appended so far durable, and then readable. The first commit upgrades an older format.
    pub fn commit(&mut self) -> Result<()> {
        self.guard_write(|store| {
            check_mount(&store.directory.path)?;
            if !store.log.segment.has_uncommitted_records() {
                // A crash may have separated the last commit from this write.
                store.advance_last_block()?;
                return store.directory.upgrade_format();
            }
            store.log.segment.commit_group()?;
            // The old format file proves an original directory until its first markers are durable.
            store.directory.upgrade_format()?;
            store.signers.advance_markers()?;
            store.advance_last_block()?;
            if store.signers.is_legacy_original && store.signers.is_trusted {
                erase_legacy_mark(&store.directory.path, &store.signers.key_states[0].0)?;
            }
            for (height, payload) in store.uncommitted_payloads.drain(..) {
                store.index_writer.add_block(height, payload);
            }
            store.log.publish_heights();
            // The block of a staged payload must follow in the same segment.
            let staged_end = store.log.staged_payloads.get_end_offset().unwrap_or(0);
            let max_length = store.segment_bytes.max(staged_end + store.segment_bytes / STAGED_BLOCK_DIVISOR);
            if store.log.segment.get_length() >= max_length {
                store.log.rotate_segment()?;
            }
            // After a conflict, the certificates show which keys have signed both histories.
            if store.log.state.evidence.is_none() {
                store.compactor.queue_old_segments();
            }
            Ok(())
        })
    }

    /// Commits, and queues the snapshot of a final block for a background thread, which drains `chunks`. It replaces a
    /// queued snapshot that has not started, and is ignored unless it is newer than all others. Lack of disk space
    /// skips it without an error.
    pub fn write_snapshot(
        &mut self,
        metadata: SnapshotMetadata,
        chunks: impl ExactSizeIterator<Item = Vec<u8>> + Send + 'static,
    ) -> Result<()> {
        let (height, stored_height) = (metadata.block.height(), self.log.state.stored_height);
        require_valid(height <= stored_height, || {
            format!("the snapshot at height {height} is above the stored height {stored_height}")
        })?;
        self.commit()?;
        if height > self.snapshot_height
            && self.reader.get_latest_snapshot().is_none_or(|latest| height > latest.height())
        {
            self.snapshot_height = height;
            self.snapshot_writer.replace_job((metadata, Box::new(chunks)));
        }
        Ok(())
    }

    /// Commits, and then atomically makes the block of a verified snapshot the final block. Earlier final blocks stay
    /// readable. `epoch_proofs` must include the proof of each epoch that closes above the current stored height and at
    /// or below the snapshot's height; others are ignored.
    pub fn install_snapshot(
        &mut self,
        metadata: &SnapshotMetadata,
        chunks: impl Iterator<Item = Vec<u8>>,
        risk: BlockRisk,
        proof: &FinalityProof,
        epoch_proofs: &[EpochProof],
    ) -> Result<()> {
        let (height, stored_height) = (metadata.block.height(), self.log.state.stored_height);
        require_valid(height > stored_height, || {
            format!("the snapshot at height {height} is not above the stored height {stored_height}")
        })?;
        check_proof_subject(proof, &metadata.block)?;
        let find_epoch_proof = |epoch| {
            let found = epoch_proofs.iter().find(|proof| proof.finality.certificate.statement.epoch == epoch);
            found.map(|proof| (epoch, proof)).ok_or_else(|| {
                StorageError::InvalidWrite(format!("the snapshot at height {height} lacks the proof of epoch {epoch}"))
            })
        };
        let epochs = stored_height / self.reader.epoch_length..height / self.reader.epoch_length;
        let new_epoch_proofs: Vec<_> = epochs.map(find_epoch_proof).collect::<Result<_>>()?;
        if let Some((epoch, EpochProof { finality, .. })) = new_epoch_proofs.last() {
            let is_boundary = height.is_multiple_of(self.reader.epoch_length);
            let is_start =
                |hash| if is_boundary { hash == metadata.block.hash() } else { proof.starts_at_boundary(hash) };
            require_valid(finality.headers.first().is_some_and(|header| is_start(header.compute_hash())), || {
                format!("the snapshot at height {height} has another boundary than the proof of epoch {epoch}")
            })?;
        }
        self.commit()?;
        self.guard_write(|store| {
            for (epoch, epoch_proof) in new_epoch_proofs {
                write_value_file(&store.reader.get_epoch_path(epoch), epoch_proof)?;
            }
            let snapshot = store.reader.snapshot_set.write_snapshot(metadata, chunks.map(Ok))?;
            store.log.skip_to_block(&metadata.block, risk, proof)?;
            store.snapshot_height = height;
            store.reader.snapshot_set.publish_snapshot(snapshot)
        })
    }
}

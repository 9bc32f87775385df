//! The log's records, and the state that replaying them yields.
//!
//! Every segment starts with the whole [`LogState`], so recovery replays only the last segment.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    Block, BlockRisk, Certificate, ExecutedBlock, FinalityProof, Genesis, Hash, NetworkId, PublicKey, encode,
};

use crate::{
    Result, StorageError,
    block_record::{StoredBlock, encode_record_without_payload, encode_split_record},
    directory::ARCHIVE_DIRECTORY,
    first_start::SignerRecord,
    history::{History, HistoryView},
    record::{RecordKind, read_optional_value_file, write_value_file},
    segment::{
        FIRST_RECORD_OFFSET, LOG_EXTENSION, Location, ScannedSegment, SegmentId, SegmentWriter, create_segment,
        list_segments,
    },
    segment_files::{HEIGHTS_EXTENSION, HeightEntry, SegmentFiles},
    segment_reader::SegmentReader,
    signers::SigningRecord,
    staged_payload::StagedPayloads,
};

pub const PRUNING_FILE: &str = "pruned";

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct PruningBound {
    /// The first segment whose heights are readable.
    pub first_readable_number: u64,
    /// The first segment that is kept: a block may be stored in an earlier segment than its finalization.
    first_kept_number: u64,
}

impl PruningBound {
    pub fn read(directory: &Path) -> Result<Self> {
        match read_optional_value_file(&directory.join(PRUNING_FILE)) {
            Err(error) if error.is_damage() => Ok(Self::default()),
            bound => Ok(bound?.unwrap_or_default()),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FinalizationRecord {
    pub blocks: Vec<(Hash, BlockRisk)>,
    pub proof: FinalityProof,
}

/// Which of the committed blocks the node may report final.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportingState {
    /// The height and hash of the last reported block, if later blocks are committed.
    pub lagging_block: Option<(u64, Hash)>,
    /// The lowest height that the conflict of [`LogState::evidence`] may touch, or 0 if that is unknown.
    /// `u64::MAX` once a checkpoint has resolved the conflict.
    pub conflict_height: u64,
}

/// The skipped fields are newer than storage format 1. They follow in records of their own.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    pub network_id: NetworkId,
    /// The secret key of the index's hash function.
    pub index_key: [u8; 16],
    pub stored_height: u64,
    pub stored_hash: Hash,
    installed_height: u64,
    pub legacy_signing_states: BTreeMap<PublicKey, Vec<u8>>,
    pub evidence: Option<Box<[Certificate; 2]>>,
    /// The stored blocks above `stored_height`.
    pub tentative_blocks: BTreeMap<Hash, StoredBlock>,
    #[borsh(skip)]
    pub signers: BTreeMap<PublicKey, SignerRecord>,
    #[borsh(skip)]
    pub reporting: ReportingState,
    #[borsh(skip)]
    pub signing: Option<SigningRecord>,
    /// A key, and the state without a signature that it has stored since its last signing state, on an untrusted start.
    #[borsh(skip)]
    pub unsigned_state: Option<(PublicKey, Vec<u8>)>,
}

impl LogState {
    pub fn to_records(&self) -> Vec<(RecordKind, Vec<u8>)> {
        let mut records = vec![(RecordKind::LogState, encode(self)), (RecordKind::Reporting, encode(&self.reporting))];
        for (key, signer) in &self.signers {
            records.extend(signer.list_records().map(|record| (RecordKind::Signer, encode(&(key, record)))));
        }
        records.extend(self.signing.iter().map(|record| (RecordKind::Signing, encode(record))));
        records
            .extend(self.unsigned_state.is_some().then(|| (RecordKind::UnsignedState, encode(&self.unsigned_state))));
        records
    }

    pub fn get_reported_block(&self) -> (u64, Hash) {
        self.reporting.lagging_block.unwrap_or((self.stored_height, self.stored_hash))
    }

    /// Returns the entries of the finalized heights, or `None` if `record` names a block that is not stored.
    fn apply_finalization(&mut self, record: &FinalizationRecord, location: Location) -> Option<Vec<HeightEntry>> {
        let last = self.tentative_blocks.get(&record.blocks.last()?.0)?.layout;
        let create_entry = |&(hash, risk): &(Hash, BlockRisk)| {
            let block = *self.tentative_blocks.get(&hash)?;
            Some(HeightEntry { block, risk, finalization: location, proven_height: last.height })
        };
        let entries = record.blocks.iter().map(create_entry).collect();
        (self.stored_height, self.stored_hash) = (last.height, last.hash);
        self.tentative_blocks.retain(|_, block| block.layout.height > last.height);
        entries
    }
}

/// Returns the state after `segment`, and the heights that it finalizes.
pub fn replay_segment(segment: &ScannedSegment) -> Result<(LogState, Vec<HeightEntry>)> {
    let file = &segment.file;
    let Some((&(RecordKind::LogState | RecordKind::CompactedLogState, extent), records)) =
        segment.records.split_first()
    else {
        return Err(file.create_corruption_error(FIRST_RECORD_OFFSET, "the first record is not the log state"));
    };
    let (mut state, mut entries): (LogState, _) = (file.decode_extent(extent)?, Vec::new());
    for &(kind, extent) in records {
        let location = Location { segment: segment.id, extent };
        match kind {
            RecordKind::Block => {
                let block = StoredBlock::read_layout(file, location)?;
                state.tentative_blocks.insert(block.layout.hash, block);
            }
            RecordKind::Finalization => entries.extend(
                state
                    .apply_finalization(&file.decode_extent(extent)?, location)
                    .ok_or_else(|| file.create_corruption_error(extent.offset, "a finalized block is not stored"))?,
            ),
            RecordKind::Signer => {
                let (key, record): (_, SignerRecord) = file.decode_extent(extent)?;
                state
                    .signers
                    .entry(key)
                    .and_modify(|signer| signer.apply_record(record.clone()))
                    .or_insert_with(|| SignerRecord::from_first_record(record));
            }
            RecordKind::Signing => state.signing = Some(file.decode_extent(extent)?),
            RecordKind::UnsignedState => state.unsigned_state = file.decode_extent(extent)?,
            RecordKind::UnboundedHeight | RecordKind::Payload => {}
            RecordKind::Reporting => state.reporting = file.decode_extent(extent)?,
            RecordKind::LegacySigningState => {
                let (key, signing_state) = file.decode_extent(extent)?;
                state.legacy_signing_states.insert(key, signing_state);
            }
            RecordKind::Evidence => state.evidence = Some(file.decode_extent(extent)?),
            RecordKind::RecordTable => {}
            RecordKind::LogState | RecordKind::CompactedLogState | RecordKind::Commit | RecordKind::Value => {
                return Err(file.create_corruption_error(extent.offset, format!("unexpected {kind:?} record")));
            }
        }
    }
    Ok((state, entries))
}

/// Returns the state of a log of the network `genesis`, and the timestamp of its last block, without writing to it.
pub fn inspect_log(directory: &Path, genesis: &Genesis) -> Result<(Option<LogState>, u64)> {
    let mut last_state = None;
    for id in list_segments(directory, LOG_EXTENSION)?.into_iter().rev() {
        let (state, entries) = replay_segment(&ScannedSegment::from_file(directory, id)?)?;
        last_state = last_state.or(Some(state).filter(|state| state.network_id == genesis.compute_network_id()));
        if let Some(entry) = entries.last() {
            return Ok((last_state, entry.block.layout.timestamp_ms));
        }
    }
    Ok((last_state, genesis.timestamp_ms))
}

/// Writes the first segment, unless `directory` has one.
pub fn initialize_log(directory: &Path, genesis: &Genesis) -> Result<()> {
    if !list_segments(directory, LOG_EXTENSION)?.is_empty() {
        return Ok(());
    }
    let state = LogState {
        network_id: genesis.compute_network_id(),
        index_key: rand::random(),
        stored_height: 0,
        stored_hash: genesis.build_block().hash(),
        installed_height: 0,
        legacy_signing_states: BTreeMap::new(),
        evidence: None,
        tentative_blocks: BTreeMap::new(),
        signers: BTreeMap::new(),
        signing: None,
        unsigned_state: None,
        reporting: ReportingState::default(),
    };
    create_segment(directory, SegmentId::FIRST, &state.to_records())
}

/// The writing end of the log. The caller validates the arguments, and stops writing after a failure.
pub struct Log {
    pub history: Arc<History>,
    /// Includes the uncommitted records.
    pub state: LogState,
    pub segment: SegmentWriter,
    /// The stored blocks that extended the final block when the log was opened, parents first.
    pub tentative_blocks: Vec<ExecutedBlock>,
    pub staged_payloads: StagedPayloads,
    uncommitted_entries: Vec<HeightEntry>,
}

impl Log {
    pub fn open(directory: PathBuf, network_id: NetworkId) -> Result<Self> {
        let create_missing_error = |number| StorageError::MissingSegment { directory: directory.clone(), number };
        let bound = PruningBound::read(&directory)?;
        let mut segments = list_segments(&directory, LOG_EXTENSION)?;
        let heights_files = list_segments(&directory, HEIGHTS_EXTENSION)?;
        // A heights file names the heights of a missing sealed segment, whose reads then find damage and start the repair.
        let sealed_numbers = bound.first_readable_number..segments.last().map_or(0, |id| id.number);
        let is_missing = |id: &&SegmentId| {
            sealed_numbers.contains(&id.number) && segments.binary_search_by_key(&id.number, |id| id.number).is_err()
        };
        for id in Vec::from_iter(heights_files.iter().filter(is_missing)) {
            tracing::warn!("{} is missing; peers can replace it", id.get_path(&directory, LOG_EXTENSION).display());
            segments.push(*id);
        }
        segments.sort_unstable();
        segments.retain(|segment| segment.number >= bound.first_readable_number);
        let (&active, sealed) =
            segments.split_last().ok_or_else(|| create_missing_error(bound.first_readable_number))?;

        let scanned = ScannedSegment::from_file(&directory, active)?;
        if scanned.has_successor() {
            return Err(create_missing_error(active.number + 1));
        }
        let (state, active_entries) = replay_segment(&scanned)?;
        if state.network_id != network_id {
            return Err(StorageError::WrongNetwork { path: directory, found: state.network_id, expected: network_id });
        }
        let segment = scanned.into_writer()?;

        let log_files = SegmentFiles::new(directory.clone(), SegmentReader::open_logged);
        log_files.remove_files_below(bound.first_kept_number, LOG_EXTENSION)?;
        for &id in sealed.iter().filter(|id| heights_files.binary_search(id).is_err()) {
            match ScannedSegment::from_file(&directory, id).and_then(|segment| replay_segment(&segment)) {
                // Without a heights file each read finds damage, which starts the repair.
                Err(error) if error.is_damage() => tracing::warn!(%error, "a segment is damaged; peers can replace it"),
                replayed => log_files.write_heights_file(id, &replayed?.1)?,
            }
        }
        // Segments that are lost with their heights files leave a gap, like an installed snapshot.
        let placeholder_segment = (segments[0].number > bound.first_readable_number).then_some(SegmentId::FIRST);
        let gap_end = segments.windows(2).rfind(|pair| pair[0].number + 1 < pair[1].number).map(|pair| pair[1]);
        let first_contiguous_height = gap_end.unwrap_or(segments[0]).first_height.max(state.installed_height + 1);
        segments.splice(..0, placeholder_segment);
        let view = HistoryView {
            segments,
            active_entries,
            first_contiguous_height,
            first_recent_height: first_contiguous_height,
            placeholder_segment,
            ..HistoryView::default()
        }
        .into();
        let fetched_files = SegmentFiles::new(directory.with_file_name(ARCHIVE_DIRECTORY), SegmentReader::open_fetched);
        let history = Arc::new(History {
            log_files,
            fetched_files,
            view,
            damaged_heights: Default::default(),
            unrepaired_heights: Default::default(),
            pruning_limit: Default::default(),
            state_working_bytes: Default::default(),
        });
        let (tentative_blocks, staged_payloads, uncommitted_entries) = Default::default();
        let log = Self { history, state, segment, tentative_blocks, staged_payloads, uncommitted_entries };
        Ok(Self { tentative_blocks: log.read_tentative_blocks()?, ..log })
    }

    fn read_tentative_blocks(&self) -> Result<Vec<ExecutedBlock>> {
        let mut blocks: Vec<_> = self.state.tentative_blocks.values().collect();
        blocks.sort_by_key(|block| block.layout.height);
        let mut connected = BTreeSet::from([self.state.stored_hash]);
        blocks
            .into_iter()
            .filter(|block| connected.contains(&block.layout.parent) && connected.insert(block.layout.hash))
            .map(|block| {
                let (block, reader) = self.history.log_files.open_block(*block)?;
                block.read_executed_block(&reader.file)
            })
            .collect()
    }

    /// Returns the hash of the block that is final at `height`, committed or not, if it is held.
    pub fn find_stored_hash(&self, height: u64) -> Result<Option<Hash>> {
        match self.uncommitted_entries.iter().find(|entry| entry.block.layout.height == height) {
            Some(entry) => Ok(Some(entry.block.layout.hash)),
            None => Ok(self.history.read_height(height, |entry, _| Ok(Some(entry.block.layout.hash)))?.into_option()),
        }
    }

    pub fn append_block(&mut self, executed: &ExecutedBlock) -> Result<()> {
        let block = &executed.block;
        if block.height() > self.state.stored_height && !self.state.tentative_blocks.contains_key(&block.hash()) {
            let staged = self.staged_payloads.take_prefix(&executed.payload);
            let (layout, content) = encode_split_record(executed, staged.as_ref())?;
            let location = self.segment.append_record(RecordKind::Block, &content)?;
            self.state.tentative_blocks.insert(block.hash(), StoredBlock { layout, location });
        }
        Ok(())
    }

    pub fn append_signing_record(&mut self, record: &SigningRecord) -> Result<()> {
        self.segment.append_record(RecordKind::Signing, &encode(record))?;
        self.state.signing = Some(record.clone());
        Ok(())
    }

    pub fn append_unsigned_state(&mut self, unsigned_state: Option<(PublicKey, Vec<u8>)>) -> Result<()> {
        if self.state.unsigned_state != unsigned_state {
            self.segment.append_record(RecordKind::UnsignedState, &encode(&unsigned_state))?;
            self.state.unsigned_state = unsigned_state;
        }
        Ok(())
    }

    pub fn append_reporting_state(&mut self, reporting: ReportingState) -> Result<()> {
        if std::mem::replace(&mut self.state.reporting, reporting) != reporting {
            self.segment.append_record(RecordKind::Reporting, &encode(&reporting))?;
        }
        Ok(())
    }

    pub fn append_conflict(&mut self, evidence: &[Certificate; 2], conflict_height: u64) -> Result<()> {
        if self.state.evidence.is_none() || conflict_height < self.state.reporting.conflict_height {
            self.append_reporting_state(ReportingState { conflict_height, ..self.state.reporting })?;
            self.segment.append_record(RecordKind::Evidence, &encode(evidence))?;
            self.state.evidence = Some(Box::new(evidence.clone()));
        }
        Ok(())
    }

    pub fn append_finalization(&mut self, blocks: &[(ExecutedBlock, BlockRisk)], proof: &FinalityProof) -> Result<()> {
        blocks.iter().try_for_each(|(executed, _)| self.append_block(executed))?;
        let blocks = blocks.iter().map(|(executed, risk)| (executed.block.hash(), *risk)).collect();
        let record = FinalizationRecord { blocks, proof: proof.clone() };
        let location = self.segment.append_record(RecordKind::Finalization, &encode(&record))?;
        let entries = self.state.apply_finalization(&record, location).expect("the blocks were just stored");
        self.uncommitted_entries.extend(entries);
        self.staged_payloads.remove_expired(self.state.stored_height);
        Ok(())
    }

    /// Makes the heights of the group that was just committed readable.
    pub fn publish_heights(&mut self) {
        self.history.view.write().active_entries.append(&mut self.uncommitted_entries);
    }

    /// Continues the committed log in a new segment.
    pub fn rotate_segment(&mut self) -> Result<()> {
        self.start_segment(self.state.stored_height + 1, &self.state.to_records())
    }

    /// Continues the committed log at `block`, with a gap below it. The new segment's rename is the atomic step.
    pub fn skip_to_block(&mut self, block: &Block, risk: BlockRisk, proof: &FinalityProof) -> Result<()> {
        let reporting = ReportingState { lagging_block: Some(self.state.get_reported_block()), ..self.state.reporting };
        let state = LogState { installed_height: block.height(), reporting, ..self.state.clone() };
        let finalization = FinalizationRecord { blocks: vec![(block.hash(), risk)], proof: proof.clone() };
        let mut records = state.to_records();
        records.extend([
            (RecordKind::Block, encode_record_without_payload(block)),
            (RecordKind::Finalization, encode(&finalization)),
        ]);
        self.start_segment(block.height(), &records)
    }

    fn start_segment(&mut self, first_height: u64, records: &[(RecordKind, Vec<u8>)]) -> Result<()> {
        let directory = &self.history.log_files.directory;
        let id = SegmentId { number: self.segment.id.number + 1, first_height };
        let sealed_entries = self.history.view.read().active_entries.clone();
        self.segment.sync_watermark()?;
        self.history.log_files.write_heights_file(self.segment.id, &sealed_entries)?;
        create_segment(directory, id, records)?;
        let scanned = ScannedSegment::from_file(directory, id)?;
        let (state, entries) = replay_segment(&scanned)?;
        self.staged_payloads = StagedPayloads::default();
        std::mem::replace(&mut self.segment, scanned.into_writer()?).mark_sealed()?;
        let is_installed = std::mem::replace(&mut self.state, state).installed_height < self.state.installed_height;

        let mut view = self.history.view.write();
        view.segments.push(id);
        view.active_entries = entries;
        if is_installed {
            (view.first_contiguous_height, view.first_recent_height) = (first_height + 1, first_height + 1);
        }
        Ok(())
    }

    /// Makes the segments that no height at or above `height` needs unreadable. If there are any, returns the segment
    /// number below which the files can be deleted.
    pub fn prune_below(&mut self, height: u64) -> Result<Option<u64>> {
        let view = self.history.view.read();
        let pruned_count = view.count_segments_through(height).saturating_sub(1);
        let first_readable = view.segments[pruned_count];
        drop(view);
        if pruned_count == 0 {
            return Ok(None);
        }
        let files = &self.history.log_files;
        let read_state = |reader: Arc<SegmentReader>| {
            reader.file.decode_extent::<LogState>(reader.file.read_header(FIRST_RECORD_OFFSET)?.1)
        };
        let tentative_blocks = match files.open_segment(first_readable).and_then(read_state) {
            // A block that is deleted as a result counts as damaged, and is fetched again.
            Err(error) if error.is_damage() => BTreeMap::new(),
            state => state?.tentative_blocks,
        };
        let referenced_numbers = tentative_blocks.values().map(|block| block.location.segment.number);
        let first_kept_number = referenced_numbers.min().unwrap_or(first_readable.number);
        let mut view = self.history.view.write();
        view.segments.drain(..pruned_count);
        view.first_recent_height = view.first_recent_height.max(first_readable.first_height);
        view.raise_contiguous_height(first_readable.first_height);
        drop(view);
        // On a full disk this frees the space for the bound. After a crash, start-up rebuilds these files.
        files.remove_files_below(first_readable.number, HEIGHTS_EXTENSION)?;
        let bound = PruningBound { first_readable_number: first_readable.number, first_kept_number };
        write_value_file(&self.history.log_files.directory.join(PRUNING_FILE), &bound)?;
        Ok(Some(first_kept_number))
    }
}

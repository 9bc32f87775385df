//! The state root, and the export and import of the chunks that it commits to.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_state::{
    Backend, BulkLoader, Checkpoint, ChunkImporter, Manifest, MemoryBackend, Node, Record, RecordSet, StoreError,
};
use nilvara_types::{BlockHeader, Domain, Hash, encode};

use crate::{
    SnapshotError,
    legacy::{LegacyChunk, LegacyManifest},
    records::{create_globals_key, is_well_formed},
    state::{InitialState, State, Tip},
};

/// The version of every state after a block of version 4.
const RECORDS_VERSION: u8 = 3;
/// No chunk after a missing one is requested while this many bytes wait for it in memory.
const MAX_EARLY_BYTES: u64 = 64 << 20;

/// What a header's `state_root` is the hash of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotManifest {
    Legacy(LegacyManifest),
    Records(Manifest),
}

impl BorshSerialize for SnapshotManifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Legacy(manifest) => manifest.serialize(writer),
            Self::Records(manifest) => (RECORDS_VERSION, manifest).serialize(writer),
        }
    }
}

impl BorshDeserialize for SnapshotManifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            RECORDS_VERSION => Manifest::deserialize_reader(reader).map(Self::Records),
            version => LegacyManifest::read_version(version, reader).map(Self::Legacy),
        }
    }
}

impl SnapshotManifest {
    /// That of a ledger without accounts.
    pub const EMPTY: Self =
        Self::Legacy(LegacyManifest { account_count: 0, cell_count: 0, currency_count: 0, chunk_hashes: Vec::new() });

    pub fn compute_root(&self) -> Hash {
        Hash::compute(Domain::LedgerState, self)
    }

    pub fn count_chunks(&self) -> usize {
        match self {
            Self::Legacy(manifest) => manifest.chunk_hashes.len(),
            Self::Records(manifest) => manifest.count_chunks(),
        }
    }
}

/// The manifest of a state, and before block version 4 its chunks.
#[derive(Clone)]
pub struct StateSummary {
    manifest: SnapshotManifest,
    legacy_chunks: Vec<LegacyChunk>,
}

impl StateSummary {
    pub fn from_tip(state: &mut State) -> Self {
        match state.tip.legacy.as_mut().filter(|_| state.tip.globals.last_legacy_height.is_none()) {
            Some(rows) => {
                let (manifest, legacy_chunks) = rows.build_snapshot();
                Self { manifest: SnapshotManifest::Legacy(manifest), legacy_chunks }
            }
            None => Self {
                manifest: SnapshotManifest::Records(state.records.build_manifest(&state.tip.overlay)),
                legacy_chunks: Vec::new(),
            },
        }
    }

    pub fn compute_root(&self) -> Hash {
        self.manifest.compute_root()
    }
}

/// The final state at one height, which other threads read while the ledger advances.
#[derive(Clone)]
pub struct SnapshotExport {
    summary: StateSummary,
    checkpoint: Option<Arc<dyn Checkpoint>>,
}

impl SnapshotExport {
    /// `summary` must be that of the final `records`, at `height`.
    pub(crate) fn new(records: &mut RecordSet, summary: StateSummary, height: u64) -> Self {
        let has_records = matches!(summary.manifest, SnapshotManifest::Records(_));
        Self { summary, checkpoint: has_records.then(|| records.create_checkpoint(&Self::format_label(height))) }
    }

    pub fn from_checkpoint(manifest: Manifest, checkpoint: Arc<dyn Checkpoint>) -> Self {
        Self {
            summary: StateSummary { manifest: SnapshotManifest::Records(manifest), legacy_chunks: Vec::new() },
            checkpoint: Some(checkpoint),
        }
    }

    /// Returns the label of the checkpoint of the snapshot at `height`.
    pub fn format_label(height: u64) -> String {
        format!("snapshot-{height:012}")
    }

    pub fn manifest(&self) -> &SnapshotManifest {
        &self.summary.manifest
    }

    /// Returns `None` before block version 4, whose chunks are in memory.
    pub fn checkpoint(&self) -> Option<&Arc<dyn Checkpoint>> {
        self.checkpoint.as_ref()
    }

    /// Returns `None` if there is no such chunk.
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>, StoreError> {
        match (self.manifest(), &self.checkpoint) {
            (SnapshotManifest::Records(manifest), Some(checkpoint)) => manifest.read_chunk(&**checkpoint, index),
            _ => Ok(self.summary.legacy_chunks.get(index).map(|chunk| chunk.bytes.to_vec())),
        }
    }

    /// Returns the chunks that no checkpoint holds, in index order.
    pub fn into_legacy_chunks(self) -> impl ExactSizeIterator<Item = Vec<u8>> + Send + 'static {
        self.summary.legacy_chunks.into_iter().map(|chunk| chunk.bytes.to_vec())
    }

    /// Returns all chunks in index order.
    pub fn read_chunks(&self) -> Result<Vec<Vec<u8>>, StoreError> {
        (0..self.manifest().count_chunks()).map(|index| Ok(self.read_chunk(index)?.unwrap_or_default())).collect()
    }
}

enum Progress {
    Legacy(Vec<Option<LegacyChunk>>),
    Records(Box<ChunkImporter>),
    Loaded(Box<InitialState>, Vec<LegacyChunk>),
    Failed(SnapshotError),
}

/// Verifies the chunks of the snapshot that a final header commits to, and writes them to a new store.
pub struct SnapshotImporter {
    pub(crate) header: BlockHeader,
    manifest: SnapshotManifest,
    backend: Arc<dyn Backend>,
    progress: Progress,
}

fn start_import(manifest: &SnapshotManifest, backend: &dyn Backend) -> Progress {
    match manifest {
        SnapshotManifest::Legacy(manifest) => Progress::Legacy(vec![None; manifest.chunk_hashes.len()]),
        SnapshotManifest::Records(manifest) => Progress::Records(ChunkImporter::new(manifest.clone(), backend).into()),
    }
}

/// Returns a store with `records` and the globals of `tip`.
pub(crate) fn load_records(backend: &dyn Backend, tip: &Tip, records: Vec<Record>) -> Result<RecordSet, StoreError> {
    let mut loader = BulkLoader::new(backend);
    loader.append_node(
        Node::ROOT,
        records.into_iter().chain([Record::new(&create_globals_key(), &encode(&tip.globals))]),
    );
    loader.finish()
}

impl SnapshotImporter {
    /// The caller must have verified that `header` is final. The store is in memory.
    pub fn new(header: &BlockHeader, manifest: SnapshotManifest) -> Result<Self, SnapshotError> {
        if header.payload.state_root != Some(manifest.compute_root()) {
            return Err(SnapshotError::ManifestRoot);
        }
        let backend = Arc::new(MemoryBackend::default());
        Ok(Self { header: header.clone(), progress: start_import(&manifest, &*backend), manifest, backend })
    }

    /// Starts again, with a store of `backend`.
    pub fn set_backend(&mut self, backend: Arc<dyn Backend>) {
        (self.progress, self.backend) = (start_import(&self.manifest, &*backend), backend);
    }

    /// Completes the import with `records`, which the caller has checked against the manifest.
    pub fn set_records(&mut self, records: RecordSet) {
        self.progress =
            Progress::Loaded(InitialState { records, legacy: None, opening_balances: None }.into(), Vec::new());
    }

    /// Verifies and stores one chunk. Chunks may arrive in any order, and an error leaves the importer usable.
    pub fn add_chunk(&mut self, index: usize, bytes: &[u8]) -> Result<(), SnapshotError> {
        let is_valid = match (&mut self.progress, &self.manifest) {
            (Progress::Legacy(chunks), SnapshotManifest::Legacy(manifest)) => {
                manifest.verify_chunk(index, bytes).map(|chunk| chunks[index] = Some(chunk)).is_some()
            }
            (Progress::Records(importer), _) => importer.add_chunk(index, bytes, is_well_formed).is_ok(),
            _ => false,
        };
        is_valid.then_some(()).ok_or(SnapshotError::ChunkMismatch(index))
    }

    /// Returns the total length of the chunks, or `None` for a snapshot before block version 4.
    pub fn count_bytes(&self) -> Option<u64> {
        if let SnapshotManifest::Records(manifest) = &self.manifest { Some(manifest.count_bytes()) } else { None }
    }

    /// Returns ascending indexes.
    pub fn list_missing_chunks(&self) -> Vec<usize> {
        match &self.progress {
            Progress::Legacy(chunks) => (0..chunks.len()).filter(|&index| chunks[index].is_none()).collect(),
            Progress::Records(importer) => importer.list_missing_chunks().collect(),
            Progress::Loaded(..) | Progress::Failed(_) => Vec::new(),
        }
    }

    /// Returns whether so many chunks wait in memory that only the first missing one should be fetched.
    pub fn awaits_first_chunk(&self) -> bool {
        matches!(&self.progress, Progress::Records(importer) if importer.count_early_bytes() >= MAX_EARLY_BYTES)
    }

    /// Completes the store, and returns the imported snapshot.
    pub fn export_snapshot(&mut self) -> Result<SnapshotExport, SnapshotError> {
        let (mut state, legacy_chunks) = self.take_state()?;
        let summary = StateSummary { manifest: self.manifest.clone(), legacy_chunks: legacy_chunks.clone() };
        let export = SnapshotExport::new(&mut state.records, summary, self.header.height);
        self.progress = Progress::Loaded(state.into(), legacy_chunks);
        Ok(export)
    }

    pub(crate) fn into_state(mut self) -> Result<State, SnapshotError> {
        State::new(self.take_state()?.0, &self.header)
    }

    fn take_state(&mut self) -> Result<(InitialState, Vec<LegacyChunk>), SnapshotError> {
        if let Some(&index) = self.list_missing_chunks().first() {
            return Err(SnapshotError::MissingChunk(index));
        }
        let failure =
            Progress::Failed(SnapshotError::Malformed("an earlier attempt to complete the import has failed"));
        match (std::mem::replace(&mut self.progress, failure), &self.manifest) {
            (Progress::Legacy(chunks), SnapshotManifest::Legacy(manifest)) => {
                let chunks = Vec::from_iter(chunks.into_iter().flatten());
                let (tip, records) = manifest.decode_chunks(&chunks)?;
                let records = load_records(&*self.backend, &tip, records)?;
                Ok((InitialState { records, legacy: tip.legacy, opening_balances: None }, chunks))
            }
            (Progress::Records(importer), _) => {
                Ok((InitialState { records: importer.finish()?, legacy: None, opening_balances: None }, Vec::new()))
            }
            (Progress::Loaded(state, chunks), _) => Ok((*state, chunks)),
            (Progress::Failed(error), _) => Err(error),
            (Progress::Legacy(_), SnapshotManifest::Records(_)) => {
                unreachable!("the manifest selects the kind of progress")
            }
        }
    }
}

//! The state root, and the export and import of the chunks that it commits to.
//!
//! A snapshot is four columns in row order, each cut into chunks of up to [`MAX_CHUNK_BYTES`]: account keys, issued
//! currencies, cell keys and cell values. From block version 4, the [payment chunks](crate::payment_chunks) follow.
//! Rows are never removed and keys never change, so a full chunk of final keys is hashed only once.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_types::{Amount, BlockHeader, Domain, Hash, IssuedCurrency, NATIVE_ASSET, PublicKey, encode};
use parking_lot::{Mutex, RwLock};

use crate::{
    SnapshotError,
    payment_chunks::{PaymentChunk, capture_payment_chunks, decode_payment_chunks},
    payment_state::PaymentState,
    state::{InitialState, State},
    tables::{CellKey, Field, RowCounts, Tables},
    value_capture::ValueCapture,
};

pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// A state before block version 4 without issued currencies has this version, whose manifest lacks `currency_count`.
pub const FIRST_SNAPSHOT_VERSION: u8 = 1;
const VERSION_WITH_CURRENCIES: u8 = 2;
/// The version of every state after a block of version 4.
const VERSION_WITH_PAYMENTS: u8 = 3;
const CURRENCY_BYTES: usize = 44;
const CURRENCIES_PER_CHUNK: usize = 1 << 14;
const ACCOUNTS_PER_CHUNK: usize = MAX_CHUNK_BYTES / 32;
pub const CELLS_PER_CHUNK: usize = MAX_CHUNK_BYTES / 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Column {
    AccountKeys,
    Currencies,
    CellKeys,
    CellValues,
}

impl Column {
    fn count_rows(self, counts: RowCounts) -> usize {
        match self {
            Self::AccountKeys => counts.accounts,
            Self::Currencies => counts.currencies,
            Self::CellKeys | Self::CellValues => counts.cells,
        }
    }

    fn count_row_bytes(self) -> usize {
        match self {
            Self::AccountKeys => 32,
            Self::Currencies => CURRENCY_BYTES,
            Self::CellKeys | Self::CellValues => 8,
        }
    }
}

/// The column and the rows of one chunk.
type ChunkRange = (Column, Range<usize>);

fn list_chunk_ranges(counts: RowCounts) -> impl Iterator<Item = ChunkRange> {
    let columns = [
        (Column::AccountKeys, counts.accounts, ACCOUNTS_PER_CHUNK),
        (Column::Currencies, counts.currencies, CURRENCIES_PER_CHUNK),
        (Column::CellKeys, counts.cells, CELLS_PER_CHUNK),
        (Column::CellValues, counts.cells, CELLS_PER_CHUNK),
    ];
    columns.into_iter().flat_map(|(column, row_count, step)| {
        (0..row_count).step_by(step).map(move |start| (column, start..row_count.min(start + step)))
    })
}

fn encode_cell_key(key: CellKey) -> [u8; 8] {
    let (kind, number) = key.field.to_parts();
    (u64::from(key.account) | u64::from(number) << 32 | u64::from(kind) << 48).to_le_bytes()
}

fn decode_cell_key(bytes: [u8; 8]) -> Option<CellKey> {
    let word = u64::from_le_bytes(bytes);
    Some(CellKey { account: word as u32, field: Field::from_parts((word >> 48) as u16, (word >> 32) as u16)? })
}

fn encode_column<Row, const N: usize>(
    rows: impl IntoIterator<Item = Row>,
    encode_row: impl Fn(Row) -> [u8; N],
) -> Vec<u8> {
    rows.into_iter().map(encode_row).collect::<Vec<_>>().into_flattened()
}

/// Encodes a chunk. `list_values` yields the values of a range of cells.
fn encode_rows<I: IntoIterator<Item = u64>>(
    tables: &Tables,
    (column, rows): ChunkRange,
    list_values: impl FnOnce(Range<usize>) -> I,
) -> Vec<u8> {
    match column {
        Column::AccountKeys => encode_column(tables.accounts.get_slice(rows), |account| account.key.0),
        Column::Currencies => tables.currencies.rows[rows].iter().flat_map(|row| encode(&row.currency)).collect(),
        Column::CellKeys => encode_column(tables.cells.get_slice(rows), |cell| encode_cell_key(cell.get_key())),
        Column::CellValues => encode_column(list_values(rows), u64::to_le_bytes),
    }
}

pub fn hash_chunk(bytes: &[u8]) -> Hash {
    Hash::compute_raw(Domain::LedgerChunk, bytes)
}

/// What a header's `state_root` is the hash of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotManifest {
    pub version: u8,
    pub account_count: u32,
    pub cell_count: u32,
    pub currency_count: u32,
    /// The height of the last block before version 4. Present exactly in version 3 of the manifest.
    pub last_legacy_height: Option<u64>,
    pub chunk_hashes: Vec<Hash>,
}

impl BorshSerialize for SnapshotManifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.account_count, self.cell_count, &self.chunk_hashes).serialize(writer)?;
        match self.version {
            VERSION_WITH_CURRENCIES => self.currency_count.serialize(writer),
            VERSION_WITH_PAYMENTS => (self.currency_count, self.last_legacy_height.unwrap_or(0)).serialize(writer),
            _ => Ok(()),
        }
    }
}

impl BorshDeserialize for SnapshotManifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, account_count, cell_count, chunk_hashes) = BorshDeserialize::deserialize_reader(reader)?;
        let (currency_count, last_legacy_height) = match version {
            VERSION_WITH_CURRENCIES => (u32::deserialize_reader(reader)?, None),
            VERSION_WITH_PAYMENTS => (u32::deserialize_reader(reader)?, Some(u64::deserialize_reader(reader)?)),
            _ => (0, None),
        };
        Ok(Self { version, account_count, cell_count, currency_count, last_legacy_height, chunk_hashes })
    }
}

fn select_version(counts: RowCounts, last_legacy_height: Option<u64>) -> u8 {
    match last_legacy_height {
        Some(_) => VERSION_WITH_PAYMENTS,
        None if counts.currencies > 0 => VERSION_WITH_CURRENCIES,
        None => FIRST_SNAPSHOT_VERSION,
    }
}

impl SnapshotManifest {
    pub fn compute_root(&self) -> Hash {
        Hash::compute(Domain::LedgerState, self)
    }

    pub fn verify_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        bytes.len() <= MAX_CHUNK_BYTES && self.chunk_hashes.get(index) == Some(&hash_chunk(bytes))
    }

    fn count_rows(&self) -> RowCounts {
        RowCounts {
            accounts: self.account_count as usize,
            cells: self.cell_count as usize,
            currencies: self.currency_count as usize,
            ..RowCounts::default()
        }
    }
}

/// The manifest of a state, and those of its chunks that the tables cannot reproduce later.
#[derive(Clone)]
pub struct StateSummary {
    pub manifest: SnapshotManifest,
    payment_chunks: Vec<PaymentChunk>,
}

impl StateSummary {
    pub fn compute_root(&self) -> Hash {
        self.manifest.compute_root()
    }
}

/// Computes manifests, and caches the hashes of the chunks that can no longer change.
#[derive(Default)]
pub struct ManifestBuilder {
    immutable_hashes: HashMap<ChunkRange, Hash>,
}

impl ManifestBuilder {
    /// Returns the summary of the state at the tip, which has `height`.
    pub fn build_summary(&mut self, state: &State, height: u64) -> StateSummary {
        let tables = state.tables.read();
        let counts = tables.count_rows();
        let list_tip_values = |rows: Range<usize>| {
            let cells = rows.clone().zip(tables.cells.get_slice(rows));
            cells.map(|(index, cell)| state.tip.compute_tip_value(index as u32, cell))
        };
        let chunk_hashes = list_chunk_ranges(counts).map(|range| {
            let (column, rows) = &range;
            let is_immutable = match column {
                Column::AccountKeys => rows.start + ACCOUNTS_PER_CHUNK <= tables.final_counts.accounts,
                Column::CellKeys => rows.start + CELLS_PER_CHUNK <= tables.final_counts.cells,
                Column::Currencies | Column::CellValues => false,
            };
            let compute_hash = || hash_chunk(&encode_rows(&tables, range.clone(), list_tip_values));
            if is_immutable {
                *self.immutable_hashes.entry(range.clone()).or_insert_with(compute_hash)
            } else {
                compute_hash()
            }
        });
        let payment_chunks = capture_payment_chunks(&state.payments, height);
        let manifest = SnapshotManifest {
            version: select_version(counts, state.payments.last_legacy_height),
            currency_count: counts.currencies as u32,
            account_count: counts.accounts as u32,
            cell_count: counts.cells as u32,
            last_legacy_height: state.payments.last_legacy_height,
            chunk_hashes: chunk_hashes.chain(payment_chunks.iter().map(PaymentChunk::compute_hash)).collect(),
        };
        StateSummary { manifest, payment_chunks }
    }
}

/// The final state at one height, for another thread to encode while the ledger advances.
pub struct SnapshotExport {
    summary: StateSummary,
    tables: Arc<RwLock<Tables>>,
    values: Arc<Mutex<ValueCapture>>,
}

impl SnapshotExport {
    /// `summary` must be that of the final state.
    pub(crate) fn new(state: &mut State, summary: StateSummary) -> Self {
        Self { summary, tables: state.tables.clone(), values: state.capture_values() }
    }

    pub fn manifest(&self) -> &SnapshotManifest {
        &self.summary.manifest
    }

    /// Returns the chunks in index order. Encodes each on demand.
    pub fn into_chunks(self) -> impl ExactSizeIterator<Item = Vec<u8>> + Send + 'static {
        let ranges: Vec<_> = list_chunk_ranges(self.manifest().count_rows()).collect();
        (0..self.manifest().chunk_hashes.len()).map(move |index| {
            let Some(range) = ranges.get(index).cloned() else {
                return self.summary.payment_chunks[index - ranges.len()].encode_rows();
            };
            let tables = self.tables.read();
            encode_rows(&tables, range, |rows| self.values.lock().take_values(&tables, rows.start / CELLS_PER_CHUNK))
        })
    }
}

/// Collects and verifies the chunks of the snapshot that a final header commits to.
pub struct SnapshotImporter {
    pub(crate) block_hash: Hash,
    pub(crate) height: u64,
    pub(crate) block_version: u8,
    manifest: SnapshotManifest,
    chunks: Vec<Option<Vec<u8>>>,
}

impl SnapshotImporter {
    /// The caller must have verified that `header` is final.
    pub fn new(header: &BlockHeader, manifest: SnapshotManifest) -> Result<Self, SnapshotError> {
        if header.payload.state_root != Some(manifest.compute_root()) {
            return Err(SnapshotError::ManifestRoot);
        }
        if manifest.version != select_version(manifest.count_rows(), manifest.last_legacy_height) {
            return Err(SnapshotError::Version(manifest.version));
        }
        let (table_chunk_count, chunk_count) =
            (list_chunk_ranges(manifest.count_rows()).count(), manifest.chunk_hashes.len());
        if chunk_count < table_chunk_count || (chunk_count > table_chunk_count && manifest.last_legacy_height.is_none())
        {
            return Err(SnapshotError::Malformed("the chunk count does not match the row counts"));
        }
        let chunks = vec![None; manifest.chunk_hashes.len()];
        Ok(Self {
            block_hash: header.compute_hash(),
            height: header.height,
            block_version: header.version,
            manifest,
            chunks,
        })
    }

    /// Verifies and stores one chunk. Chunks may arrive in any order, and an error leaves the importer usable.
    pub fn add_chunk(&mut self, index: usize, bytes: &[u8]) -> Result<(), SnapshotError> {
        if !self.manifest.verify_chunk(index, bytes) {
            return Err(SnapshotError::ChunkMismatch(index));
        }
        self.chunks[index] = Some(bytes.to_vec());
        Ok(())
    }

    /// Returns the chunks added so far, in index order.
    pub fn list_chunks(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.chunks.iter().flatten()
    }

    pub fn list_missing_chunks(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|&index| self.chunks[index].is_none())
    }

    pub(crate) fn into_state(self) -> Result<InitialState, SnapshotError> {
        let mut tables = Tables::with_capacity(self.manifest.account_count as usize);
        let (payments, native_supply) = self.extend_tables(&mut tables)?;
        Ok(InitialState { tables, payments, native_supply })
    }

    /// Advances `tables`, whose rows must all be final, and returns the payment state and the native supply. An error
    /// changes nothing.
    ///
    /// The rows of an earlier state are a prefix of the snapshot's, so a node never holds two states.
    pub(crate) fn extend_tables(mut self, tables: &mut Tables) -> Result<(PaymentState, Amount), SnapshotError> {
        if let Some(index) = self.list_missing_chunks().next() {
            return Err(SnapshotError::MissingChunk(index));
        }
        let counts = self.manifest.count_rows();
        let table_chunk_count = list_chunk_ranges(counts).count();
        let payment_chunks = self.chunks.split_off(table_chunk_count).into_iter().flatten();
        let payments = decode_payment_chunks(payment_chunks, self.height, self.manifest.last_legacy_height)?;
        let payment_hashes =
            capture_payment_chunks(&payments, self.height).into_iter().map(|chunk| chunk.compute_hash());
        if !payment_hashes.eq(self.manifest.chunk_hashes[table_chunk_count..].iter().copied()) {
            return Err(SnapshotError::Malformed("the payment chunks are not canonical"));
        }
        let count_bytes = |(column, rows): ChunkRange| rows.len() * column.count_row_bytes();
        if !list_chunk_ranges(counts).map(count_bytes).eq(self.list_chunks().map(Vec::len)) {
            return Err(SnapshotError::Malformed("a chunk's length does not match the row counts"));
        }
        let old_counts = tables.count_rows();
        let mut chunks = list_chunk_ranges(counts).zip(self.chunks.into_iter().flatten()).collect::<Vec<_>>();
        let value_chunks = chunks.split_off(chunks.partition_point(|((column, _), _)| *column != Column::CellValues));
        let get_value = |cell: usize| {
            u64::from_le_bytes(value_chunks[cell / CELLS_PER_CHUNK].1.as_chunks().0[cell % CELLS_PER_CHUNK])
        };
        let native_supply = append_keys(tables, counts, chunks)
            .and_then(|()| check_supplies(tables, get_value))
            .inspect_err(|_| tables.truncate_rows(old_counts))?;
        for ((_, rows), bytes) in value_chunks {
            for (cell, &value) in rows.clone().zip(bytes.as_chunks().0) {
                tables.cells[cell as u32].final_value = u64::from_le_bytes(value);
            }
            tables.insert_lane_entries(&tables.build_lane_entries(rows.start.max(old_counts.cells)..rows.end));
        }
        (tables.final_version, tables.last_legacy_height) = (self.block_version, payments.last_legacy_height);
        (tables.final_height, tables.final_counts) = (self.height, tables.count_rows());
        Ok((payments, native_supply))
    }
}

/// Checks the invariants that keep a credit from overflowing. Returns the native supply.
fn check_supplies(tables: &Tables, get_value: impl Fn(usize) -> u64) -> Result<Amount, SnapshotError> {
    let mut supplies: HashMap<_, Amount> = HashMap::default();
    for (index, cell) in tables.cells.iter_from(0).enumerate() {
        if let Field::Balance(asset) = cell.get_key().field {
            let supply = supplies.entry(asset).or_default();
            *supply = supply.checked_add(get_value(index)).ok_or(SnapshotError::Malformed("a supply overflows"))?;
        }
    }
    for row in &tables.currencies.rows {
        let mut values = row.cells.iter().map(|&cell| u128::from(get_value(cell as usize)));
        if values.next() != Some(values.sum()) {
            return Err(SnapshotError::Malformed("the balances of an issued currency do not sum to its supply"));
        }
    }
    Ok(supplies.get(&NATIVE_ASSET).copied().unwrap_or(0))
}

/// Checks that the rows of `tables` are a prefix of the key columns in `chunks`, which have `counts`, and appends the rest.
fn append_keys(
    tables: &mut Tables,
    counts: RowCounts,
    chunks: Vec<(ChunkRange, Vec<u8>)>,
) -> Result<(), SnapshotError> {
    let old_counts = tables.count_rows();
    if list_chunk_ranges(old_counts).any(|(column, rows)| rows.end > column.count_rows(counts)) {
        return Err(SnapshotError::OtherHistory);
    }
    for ((column, rows), bytes) in chunks {
        let old_rows = rows.start..column.count_rows(old_counts).clamp(rows.start, rows.end);
        let (old_bytes, new_bytes) = bytes.split_at(old_rows.len() * column.count_row_bytes());
        if !old_rows.is_empty() && encode_rows(tables, (column, old_rows), |_| []) != old_bytes {
            return Err(SnapshotError::OtherHistory);
        }
        decode_keys(tables, column, new_bytes)?;
    }
    if !tables.has_complete_outcome_chains() {
        return Err(SnapshotError::Malformed("an outcome chain lacks cells"));
    }
    if !tables.has_complete_fee_schedule() {
        return Err(SnapshotError::Malformed("the fee schedule lacks cells"));
    }
    Ok(())
}

/// Appends rows of a key column to `tables`, which must hold all earlier rows and columns.
fn decode_keys(tables: &mut Tables, column: Column, bytes: &[u8]) -> Result<(), SnapshotError> {
    match column {
        Column::AccountKeys => {
            for &key in bytes.as_chunks().0 {
                tables.push_account(PublicKey(key));
            }
        }
        Column::Currencies => {
            for row in bytes.chunks(CURRENCY_BYTES) {
                let index = IssuedCurrency::try_from_slice(row)
                    .ok()
                    .and_then(|currency| tables.currencies.push_currency(currency));
                index.ok_or(SnapshotError::Malformed("a currency has an invalid code or index"))?;
            }
        }
        Column::CellKeys => {
            let counts = tables.count_rows();
            let has_rows = |key: &CellKey| {
                (key.account as usize) < counts.accounts
                    && !matches!(key.field, Field::IssuedBalance(index) if usize::from(index) >= counts.currencies)
            };
            for &key in bytes.as_chunks().0 {
                let key = decode_cell_key(key).filter(has_rows);
                tables.push_cell(
                    key.ok_or(SnapshotError::Malformed("a cell key has an unknown kind, account or currency"))?,
                );
            }
        }
        Column::CellValues => unreachable!("the values are no key column"),
    }
    Ok(())
}

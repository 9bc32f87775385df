//! The snapshots before block version 4: four columns in row order, each cut into chunks of up to 1 MiB.
//!
//! | Column | Rows per chunk | Row |
//! |---|---|---|
//! | Account keys | 32,768 | The address |
//! | Currencies | 16,384 | The code (12 bytes), and the issuer |
//! | Cell keys | 131,072 | The account's row (`u32`), the number (`u16`) and the kind (`u16`) |
//! | Cell values | 131,072 | A `u64`. For the key of a policy, the row of its account |

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_state::Record;
use nilvara_types::{Amount, Domain, Hash, IssuedCurrency, MAX_POLICY_KEYS, PublicKey, SigningPolicy, encode};

use super::{CellRow, LegacyRows};
use crate::{SnapshotError, account::Field, cells::CellKey, delta_writer::DeltaWriter, state::Tip};

const FIRST_VERSION: u8 = 1;
/// Only the manifest of this version has `currency_count`, and only a state with currencies has it.
const VERSION_WITH_CURRENCIES: u8 = 2;
const ACCOUNTS_PER_CHUNK: usize = 1 << 15;
const CURRENCIES_PER_CHUNK: usize = 1 << 14;
const CELLS_PER_CHUNK: usize = 1 << 17;
const CURRENCY_BYTES: usize = 44;

#[derive(Clone)]
pub struct LegacyChunk {
    pub bytes: Arc<[u8]>,
    hash: Hash,
}

impl LegacyChunk {
    pub fn new(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), hash: Hash::compute_raw(Domain::LedgerChunk, bytes) }
    }

    fn from_rows<const N: usize>(rows: impl Iterator<Item = [u8; N]>) -> Self {
        Self::new(Vec::from_iter(rows).as_flattened())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LegacyManifest {
    pub account_count: u32,
    pub cell_count: u32,
    pub currency_count: u32,
    pub chunk_hashes: Vec<Hash>,
}

impl BorshSerialize for LegacyManifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version = if self.currency_count > 0 { VERSION_WITH_CURRENCIES } else { FIRST_VERSION };
        (version, self.account_count, self.cell_count, &self.chunk_hashes).serialize(writer)?;
        if self.currency_count > 0 { self.currency_count.serialize(writer) } else { Ok(()) }
    }
}

fn split_rows(row_count: usize, step: usize) -> impl Iterator<Item = Range<usize>> {
    (0..row_count).step_by(step).map(move |start| start..row_count.min(start + step))
}

impl LegacyManifest {
    /// Reads what follows the byte `version`.
    pub(crate) fn read_version(version: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let (account_count, cell_count, chunk_hashes) = match version {
            FIRST_VERSION | VERSION_WITH_CURRENCIES => BorshDeserialize::deserialize_reader(reader)?,
            _ => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("snapshot version {version} is not supported"),
                ));
            }
        };
        let currency_count =
            if version == FIRST_VERSION { 0 } else { std::num::NonZeroU32::deserialize_reader(reader)?.get() };
        Ok(Self { account_count, cell_count, currency_count, chunk_hashes })
    }

    pub(crate) fn verify_chunk(&self, index: usize, bytes: &[u8]) -> Option<LegacyChunk> {
        Some(LegacyChunk::new(bytes)).filter(|chunk| self.chunk_hashes.get(index) == Some(&chunk.hash))
    }

    /// Returns the rows that `chunks` hold, and the records for them.
    pub(crate) fn decode_chunks(&self, chunks: &[LegacyChunk]) -> Result<(Tip, Vec<Record>), SnapshotError> {
        let mut chunks = chunks.iter();
        let mut join_column = |row_count: u32, step: usize, row_bytes: usize| {
            let read_chunk = |rows: Range<usize>| {
                chunks.next().map(|chunk| &*chunk.bytes).filter(|bytes| bytes.len() == rows.len() * row_bytes)
            };
            let column = split_rows(row_count as usize, step).map(read_chunk).collect::<Option<Vec<_>>>();
            column.map(|parts| parts.concat()).ok_or(SnapshotError::Malformed("the chunks do not match the row counts"))
        };
        let accounts = join_column(self.account_count, ACCOUNTS_PER_CHUNK, 32)?;
        let currencies = join_column(self.currency_count, CURRENCIES_PER_CHUNK, CURRENCY_BYTES)?;
        let (keys, values) =
            (join_column(self.cell_count, CELLS_PER_CHUNK, 8)?, join_column(self.cell_count, CELLS_PER_CHUNK, 8)?);
        let accounts = Vec::from_iter(accounts.as_chunks().0.iter().copied().map(PublicKey));
        let currencies =
            currencies.chunks(CURRENCY_BYTES).map(IssuedCurrency::try_from_slice).collect::<io::Result<Vec<_>>>();
        let currencies = currencies.or(Err(SnapshotError::Malformed("a currency has an invalid code")))?;
        let decode_cell = |(&key, &value)| Some((decode_cell_key(key)?, u64::from_le_bytes(value)));
        let cells = keys.as_chunks().0.iter().zip(values.as_chunks().0).map(decode_cell).collect::<Option<Vec<_>>>();
        let state = cells.and_then(|cells| build_state(&accounts, &currencies, &cells));
        state.filter(|_| chunks.next().is_none()).ok_or(SnapshotError::Malformed("the rows are inconsistent"))
    }
}

fn encode_cell_key(&(account, field): &CellRow) -> [u8; 8] {
    let code = u64::from(field.to_code());
    (u64::from(account) | code >> 2 << 32 | (code % 4) << 48).to_le_bytes()
}

fn decode_cell_key(bytes: [u8; 8]) -> Option<CellRow> {
    let word = u64::from_le_bytes(bytes);
    let kind = Some((word >> 48) as u32).filter(|&kind| kind < 4)?;
    Some((word as u32, Field::from_code(u32::from((word >> 32) as u16) << 2 | kind)?))
}

/// Creates the rows in their order, which yields the records that executing the blocks does. Returns `None` if a row is
/// repeated or names a missing one, or if a credit could overflow.
fn build_state(
    accounts: &[PublicKey],
    currencies: &[IssuedCurrency],
    cells: &[(CellRow, u64)],
) -> Option<(Tip, Vec<Record>)> {
    let mut tip = Tip { legacy: Some(LegacyRows::default()), ..Tip::default() };
    let mut writer = DeltaWriter::new(None, &mut tip, true);
    let mut indexes = Vec::with_capacity(accounts.len());
    for address in accounts {
        indexes.push(writer.find_or_create_account(address));
        writer.commit_changes();
    }
    currencies.iter().try_for_each(|currency| writer.find_or_create_currency(currency).map(drop))?;
    // For an issued currency, the balances less the supply.
    let mut totals: HashMap<Field, i128> = HashMap::default();
    for &((row, field), value) in cells {
        let key = CellKey { account: *indexes.get(row as usize)?, field };
        match field {
            Field::Balance(_) => *totals.entry(field).or_default() += i128::from(value),
            Field::IssuedBalance(index) => {
                let is_supply = *currencies.get(index as usize)?.issuer() == accounts[row as usize];
                *totals.entry(field).or_default() += i128::from(value) * if is_supply { -1 } else { 1 };
            }
            Field::Sequence(_) | Field::Attribute(_) => {}
        }
        let is_policy_key = (0..MAX_POLICY_KEYS as u8).any(|position| field == Field::from_key_position(position));
        writer.set_value(key, if is_policy_key { 0 } else { value });
        if is_policy_key {
            writer.set_legacy_value(key, value);
        }
        writer.commit_changes();
    }
    for &((row, _), value) in cells.iter().filter(|cell| cell.0.1 == Field::POLICY) {
        let ([threshold, key_count, ..], rows) = (value.to_le_bytes(), writer.get_legacy_rows()?);
        let find_key =
            |position| accounts.get(*rows.cells.get(&(row, Field::from_key_position(position)))? as usize).copied();
        let policy = SigningPolicy { threshold, keys: (0..key_count).map(find_key).collect::<Option<_>>()? };
        policy.check_format().ok()?;
        writer.edit_account(indexes[row as usize]).policy = Some(policy.into());
    }
    let is_valid_total = |(field, &total): (&Field, &i128)| {
        total == 0 || (matches!(field, Field::Balance(_)) && total <= Amount::MAX.into())
    };
    let rows = writer.get_legacy_rows()?;
    let is_consistent = totals.iter().all(is_valid_total)
        && [rows.accounts.len(), rows.currencies.len(), rows.cells.len()]
            == [accounts.len(), currencies.len(), cells.len()];
    writer.globals.native_supply = totals.get(&Field::NATIVE_BALANCE).map_or(0, |&total| total as Amount);
    let records = is_consistent.then(|| writer.into_records())?;
    Some((tip, records))
}

impl LegacyRows {
    /// Returns the snapshot of the tip. Keys never change, so a full chunk of them is encoded and hashed only once.
    pub fn build_snapshot(&mut self) -> (LegacyManifest, Vec<LegacyChunk>) {
        let (account_count, cell_count) = (self.accounts.len(), self.cells.len());
        for rows in split_rows(account_count, ACCOUNTS_PER_CHUNK).skip(self.key_chunks[0].len()) {
            self.key_chunks[0].push(LegacyChunk::from_rows(self.accounts[rows].iter().map(|address| address.0)));
        }
        for rows in split_rows(cell_count, CELLS_PER_CHUNK).skip(self.key_chunks[1].len()) {
            self.key_chunks[1].push(LegacyChunk::from_rows(self.cells[rows].keys().map(encode_cell_key)));
        }
        let currencies = self
            .currencies
            .chunks(CURRENCIES_PER_CHUNK)
            .map(|rows| LegacyChunk::new(&Vec::from_iter(rows.iter().flat_map(encode))));
        let values = split_rows(cell_count, CELLS_PER_CHUNK)
            .map(|rows| LegacyChunk::from_rows(self.cells[rows].values().map(|value| value.to_le_bytes())));
        let [account_keys, cell_keys] = self.key_chunks.clone();
        let chunks = Vec::from_iter(account_keys.into_iter().chain(currencies).chain(cell_keys).chain(values));
        self.discard_outdated_chunks();
        let manifest = LegacyManifest {
            account_count: account_count as u32,
            cell_count: cell_count as u32,
            currency_count: self.currencies.len() as u32,
            chunk_hashes: chunks.iter().map(|chunk| chunk.hash).collect(),
        };
        (manifest, chunks)
    }

    /// Returns the records of the earlier state whose cells, the first of these, had `values`.
    pub fn build_earlier_state(&self, values: &[u64]) -> Option<(Tip, Vec<Record>)> {
        let cells = Vec::from_iter(self.cells.keys().copied().zip(values.iter().copied()));
        build_state(&Vec::from_iter(self.accounts.iter().copied()), &self.currencies, &cells)
            .filter(|_| cells.len() == values.len())
    }

    pub(super) fn discard_outdated_chunks(&mut self) {
        self.key_chunks[0].truncate(self.accounts.len() / ACCOUNTS_PER_CHUNK);
        self.key_chunks[1].truncate(self.cells.len() / CELLS_PER_CHUNK);
    }
}

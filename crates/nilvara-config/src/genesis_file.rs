//! The genesis file (JSON), and the opening balances (Borsh) beside it.

use std::{
    fs,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, Hash, OpeningBalance, OpeningBalances, PublicKey, compute_opening_balances_hash, encode};

use crate::{FileError, access_file, strip_byte_order_mark};

/// Returns `genesis_path` with the extension `balances`.
pub fn get_balances_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("balances")
}

/// The opening balances beside a genesis file, which are read in parts.
pub struct BalancesFile(PathBuf);

impl BalancesFile {
    const ENTRY_BYTES: usize = 42;
    const PART_ENTRY_COUNT: usize = 1 << 12;

    pub fn new(genesis_path: &Path) -> Self {
        Self(get_balances_path(genesis_path))
    }

    /// Replaces the file, and returns the `opening_balances_hash`.
    pub fn write_entries(&self, balances: &dyn OpeningBalances) -> Result<Hash, FileError> {
        access_file(&self.0, || {
            let mut file = BufWriter::with_capacity(1 << 20, fs::File::create(&self.0)?);
            let mut result = balances.count_entries()?.serialize(&mut file);
            let hash = balances.hash_entries(&mut |entry| {
                if result.is_ok() {
                    result = entry.serialize(&mut file);
                }
            })?;
            Ok(result.and_then(|()| file.flush()).map(|()| hash)?)
        })
    }

    /// Borsh's decoder takes a fifth of the time that loading a large genesis does.
    fn decode_entry(bytes: &[u8; Self::ENTRY_BYTES]) -> OpeningBalance {
        let [account @ .., low, high] = *bytes.first_chunk::<34>().expect("an entry is longer");
        let amount = u64::from_le_bytes(*bytes.last_chunk().expect("an entry is longer"));
        OpeningBalance { account: PublicKey(account), asset: u16::from_le_bytes([low, high]), amount }
    }

    /// Passes the entry count and the rest of the file to `read`.
    fn read_file<T>(&self, read: impl FnOnce(u32, BufReader<fs::File>) -> io::Result<T>) -> io::Result<T> {
        let result = fs::File::open(&self.0)
            .map(BufReader::new)
            .and_then(|mut file| read(u32::deserialize_reader(&mut file)?, file));
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.0.display())))
    }
}

impl OpeningBalances for BalancesFile {
    fn count_entries(&self) -> io::Result<u32> {
        self.read_file(|entry_count, _| Ok(entry_count))
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(&[OpeningBalance]) -> io::Result<()>) -> io::Result<()> {
        self.read_file(|entry_count, mut file| {
            let mut bytes = Vec::new();
            for first_index in (0..entry_count as usize).step_by(Self::PART_ENTRY_COUNT) {
                bytes.resize(Self::ENTRY_BYTES * Self::PART_ENTRY_COUNT.min(entry_count as usize - first_index), 0);
                file.read_exact(&mut bytes)?;
                visit(&Vec::from_iter(bytes.as_chunks().0.iter().map(Self::decode_entry)))?;
            }
            if file.fill_buf()?.is_empty() {
                Ok(())
            } else {
                Err(io::Error::other("the length exceeds the entry count"))
            }
        })
    }
}

pub fn write_genesis(path: &Path, genesis: &Genesis, balances: &[OpeningBalance]) -> Result<(), FileError> {
    let balances_path = get_balances_path(path);
    access_file(&balances_path, || Ok(fs::write(&balances_path, encode(balances))?))?;
    write_genesis_document(path, genesis)
}

/// Writes no balances.
pub fn write_genesis_document(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    access_file(path, || Ok(fs::write(path, serde_json::to_string_pretty(genesis)? + "\n")?))
}

pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    access_file(path, || Ok(serde_json::from_str(strip_byte_order_mark(&fs::read_to_string(path)?))?))
}

/// Reads the balances beside `genesis_path`, and checks them against `genesis`.
pub fn read_opening_balances(genesis_path: &Path, genesis: &Genesis) -> Result<Vec<OpeningBalance>, FileError> {
    let path = get_balances_path(genesis_path);
    access_file(&path, || {
        let balances: Vec<OpeningBalance> = borsh::from_slice(&fs::read(&path)?)?;
        if compute_opening_balances_hash(&balances) != genesis.opening_balances_hash {
            return Err("the balances do not match the genesis file's opening_balances_hash".into());
        }
        Ok(balances)
    })
}

//! The two cases in which a key without a marker is trusted: the mark of a new key, and an original of storage format 2.
//! Both are files `identity/SEQUENCE.KEY` in the data directory.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{PublicKey, encode};

use crate::{
    Result,
    directory::{DataDirectory, FORMAT_FILE, IDENTITY_DIRECTORY, create_directory, list_files, sync_path},
    error::PathContext,
    identity::{FileIdentity, erase_marker},
};

/// Marks `key` as just generated. The first [`Store::open`](crate::Store::open) erases the mark, and a copy of the mark
/// has no effect.
pub fn initialize_signing_state(data_directory: &Path, key: &PublicKey) -> Result<()> {
    let lock = DataDirectory::lock(data_directory)?;
    let directory = lock.path.join(IDENTITY_DIRECTORY);
    create_directory(&directory)?;
    let path = directory.join(format!("0.{key}"));
    File::create(&path).with_path(&path)?;
    fs::write(&path, encode(&FileIdentity::read_birth(&path)?)).with_path(&path)?;
    sync_path(&path)?;
    sync_path(&directory)
}

/// What a log of storage format 2 holds for one key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignerRecord {
    sequence: u64,
    /// Of the data directory, the format file and the file in `identity/`.
    identity: [FileIdentity; 3],
    pub is_retired: bool,
    /// Empty for a key that has never signed. For a replaced key, which counts as retired, its replacement.
    pub signing_state: Vec<u8>,
}

impl SignerRecord {
    pub fn find_replacement(&self) -> Option<PublicKey> {
        self.signing_state.as_slice().try_into().ok().map(PublicKey).filter(|_| self.is_retired)
    }
}

fn read_last_change(path: &Path) -> Result<FileIdentity> {
    let metadata = fs::metadata(path).with_path(path)?;
    let timestamp_ns = i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
    Ok(FileIdentity { inode: metadata.ino(), timestamp_ns })
}

pub fn is_original(data_directory: &Path, key: &PublicKey, record: Option<&SignerRecord>) -> Result<bool> {
    let paths = list_files(&data_directory.join(IDENTITY_DIRECTORY), &key.to_string())?;
    let [path] = &*paths else { return Ok(false) };
    let Some(sequence) = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()) else { return Ok(false) };
    let (birth, content) = (FileIdentity::read_birth(path)?, fs::read(path).with_path(path)?);
    // Format 2 has 0 instead of an inode generation.
    let legacy_birth = FileIdentity { timestamp_ns: birth.timestamp_ns.max(0), ..birth };
    let Some(record) = record else {
        return Ok(sequence == 0 && [encode(&birth), encode(&legacy_birth)].contains(&content));
    };
    let format_file = read_last_change(&data_directory.join(FORMAT_FILE))?;
    Ok(sequence <= record.sequence && record.identity == [read_last_change(data_directory)?, format_file, legacy_birth])
}

pub fn erase_marks(data_directory: &Path, key: &PublicKey) -> Result<()> {
    list_files(&data_directory.join(IDENTITY_DIRECTORY), &key.to_string())?
        .iter()
        .try_for_each(|path| erase_marker(path))
}

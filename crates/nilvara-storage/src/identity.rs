//! Tells the disk that made a key's signatures from a copy or a restored backup (section R of the protocol).
//!
//! Each signing state in the log has a sequence number and a [`DiskIdentity`], which consists of values that only the
//! kernel assigns. A *marker* file is named after the sequence number, and is renamed before a signature leaves. A
//! restore over the existing files cannot undo that rename, so the marker is then ahead of the log. See
//! `journal/disk-identity.md`.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{PublicKey, encode};

use crate::{
    Result,
    directory::{DataDirectory, FORMAT_FILE, IDENTITY_DIRECTORY, create_directory, list_files, sync_path},
    error::PathContext,
};

/// The sequence number of a key that has never signed. Its marker contains its own [`FileIdentity`].
const NEW_KEY_SEQUENCE: u64 = 0;

/// Marks `key` as just generated. The first [`Store::open`](crate::Store::open) erases the mark, and a copy of the mark
/// has no effect.
pub fn initialize_signing_state(data_directory: &Path, key: &PublicKey) -> Result<()> {
    let directory = DataDirectory::lock(data_directory)?;
    create_directory(&directory.path.join(IDENTITY_DIRECTORY))?;
    Marker { data_directory: directory.path.clone(), key: *key, sequence: None }.create_file(NEW_KEY_SEQUENCE)
}

/// File systems reuse inode numbers, so the timestamp is necessary.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct FileIdentity {
    inode: u64,
    timestamp_ns: i128,
}

impl FileIdentity {
    /// Uses the birth time, which a rename keeps, or 0 on a file system that records none.
    fn read_birth(path: &Path) -> Result<Self> {
        let metadata = fs::metadata(path).with_path(path)?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(Self { inode: metadata.ino(), timestamp_ns: birth_time.unwrap_or_default().as_nanos() as i128 })
    }

    /// Uses the ctime, which every write, rename and hard link changes.
    fn read_last_change(path: &Path) -> Result<Self> {
        let metadata = fs::metadata(path).with_path(path)?;
        let timestamp_ns = i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
        Ok(Self { inode: metadata.ino(), timestamp_ns })
    }
}

/// Contains no device number, because a reboot can change that.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskIdentity {
    data_directory: FileIdentity,
    format_file: FileIdentity,
    marker: FileIdentity,
}

/// What the log holds for one key.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SignerRecord {
    pub sequence: u64,
    pub identity: DiskIdentity,
    pub is_retired: bool,
    /// Empty for a key that has never signed.
    pub signing_state: Vec<u8>,
}

/// The file `identity/SEQUENCE.KEY`, which exists only while the disk is trusted.
pub struct Marker {
    data_directory: PathBuf,
    key: PublicKey,
    sequence: Option<u64>,
}

impl Marker {
    /// Checks the disk against `record`. A failed check deletes the marker, so that no later restore can pass it.
    pub fn open(data_directory: &Path, key: PublicKey, record: Option<&SignerRecord>) -> Result<Self> {
        let mut marker = Self { data_directory: data_directory.to_owned(), key, sequence: None };
        let paths = list_files(&marker.get_directory(), &key.to_string())?;
        if let [path] = &*paths
            && let Some(sequence) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok())
        {
            let is_trusted = match record {
                // A crash or a power loss can leave the marker behind the log.
                Some(record) => sequence <= record.sequence && record.identity == marker.read_identity(path)?,
                None => {
                    sequence == NEW_KEY_SEQUENCE
                        && fs::read(path).with_path(path)? == encode(&FileIdentity::read_birth(path)?)
                }
            };
            marker.sequence = is_trusted.then_some(sequence);
        }
        if !marker.is_trusted() {
            paths.iter().try_for_each(|path| fs::remove_file(path).with_path(path))?;
            sync_path(&marker.get_directory())?;
        }
        Ok(marker)
    }

    pub fn is_trusted(&self) -> bool {
        self.sequence.is_some()
    }

    fn get_directory(&self) -> PathBuf {
        self.data_directory.join(IDENTITY_DIRECTORY)
    }

    fn get_path(&self, sequence: u64) -> PathBuf {
        self.get_directory().join(format!("{sequence}.{}", self.key))
    }

    fn read_identity(&self, marker_path: &Path) -> Result<DiskIdentity> {
        Ok(DiskIdentity {
            data_directory: FileIdentity::read_last_change(&self.data_directory)?,
            format_file: FileIdentity::read_last_change(&self.data_directory.join(FORMAT_FILE))?,
            marker: FileIdentity::read_birth(marker_path)?,
        })
    }

    fn create_file(&mut self, sequence: u64) -> Result<()> {
        let path = self.get_path(sequence);
        File::create(&path).with_path(&path)?;
        fs::write(&path, encode(&FileIdentity::read_birth(&path)?)).with_path(&path)?;
        self.sequence = Some(sequence);
        sync_path(&path)?;
        self.sync_name()
    }

    /// Returns the identity for the record `sequence`, and creates the marker if the disk was not trusted.
    pub fn prepare_identity(&mut self, sequence: u64) -> Result<DiskIdentity> {
        if self.sequence.is_none() {
            self.create_file(sequence)?;
        }
        self.read_identity(&self.get_path(self.sequence.unwrap_or(sequence)))
    }

    /// Renames the marker after the record `sequence` has become durable.
    pub fn advance_sequence(&mut self, sequence: u64) -> Result<()> {
        if let Some(previous) = self.sequence.filter(|previous| *previous < sequence) {
            let path = self.get_path(previous);
            fs::rename(&path, self.get_path(sequence)).with_path(&path)?;
            self.sequence = Some(sequence);
        }
        Ok(())
    }

    pub fn sync_name(&self) -> Result<()> {
        sync_path(&self.get_directory())
    }
}

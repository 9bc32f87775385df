//! What a key records outside its data directories: which log holds its last signature, and whether it has retired.
//!
//! A *marker* file is renamed to a new random token, which the log has stored, before each signature leaves. Every older
//! log lacks that token. The marker counts only with its own inode, so a restore that includes it fails too. See
//! `journal/disk-identity.md`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Hash, NetworkId, PublicKey, encode};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

use crate::{
    Result,
    directory::{FileLock, create_directory, list_files, sync_path},
    error::PathContext,
    record::{read_optional_value_file, write_value_file},
};

const MARKER_EXTENSION: &str = "marker";
const RETIREMENT_FILE: &str = "retired";
const LAST_BLOCK_FILE: &str = "last-block";
/// The token of a marker under which no signature has left.
const UNUSED_TOKEN: u64 = 0;

/// File systems reuse inode numbers, so the timestamp is necessary.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    pub inode: u64,
    /// Negative for an inode generation, and 0 if the file system has neither.
    pub timestamp_ns: i128,
}

impl FileIdentity {
    /// Uses the birth time, or the inode's generation on a file system that records none. A rename keeps both.
    pub fn read_birth(path: &Path) -> Result<Self> {
        // Opening for writing makes overlayfs copy the file out of an image layer, which gives it a new birth time.
        let file = File::options().write(true).open(path).with_path(path)?;
        let metadata = file.metadata().with_path(path)?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let timestamp_ns = match birth_time.filter(|time| !time.is_zero()) {
            Some(time) => time.as_nanos() as i128,
            None => read_generation(&file).map_or(0, |generation| -1 - generation as i128),
        };
        Ok(Self { inode: metadata.ino(), timestamp_ns })
    }
}

#[allow(unsafe_code)]
fn read_generation(file: &File) -> io::Result<usize> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<usize>(b'v', 1);
    let mut generation = 0;
    // SAFETY: This request writes an integer of at most the size of `usize`.
    unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, usize>::new(&mut generation)) }?;
    Ok(generation)
}

/// Deletes a marker, and empties it so that no hard link keeps it valid.
pub fn erase_marker(path: &Path) -> Result<()> {
    File::create(path).and_then(|file| file.sync_all()).and_then(|()| fs::remove_file(path)).with_path(path)
}

/// Durably writes a file that states `hash`, and that no copy can replace. A hard link gets the new content too.
pub fn write_seal(path: &Path, hash: Hash) -> Result<()> {
    let file = File::create(path).with_path(path)?;
    let content = encode(&(FileIdentity::read_birth(path)?, hash));
    file.write_all_at(&content, 0).and_then(|()| file.sync_all()).with_path(path)?;
    path.parent().map_or(Ok(()), sync_path)
}

/// Returns whether `path` is the original file into which [`write_seal`] has written `hash`.
pub fn has_seal(path: &Path, hash: Hash) -> Result<bool> {
    Ok(path.try_exists().with_path(path)?
        && fs::read(path).with_path(path)? == encode(&(FileIdentity::read_birth(path)?, hash)))
}

/// The marker that a log expects.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MarkerRecord {
    identity: FileIdentity,
    /// The marker contains this number or a lower one. A hard link keeps an old name, but not an old content.
    sequence: u64,
    token: u64,
    /// The marker's token until this record is durable.
    previous_token: u64,
}

impl MarkerRecord {
    /// Makes the record match no marker.
    pub fn invalidate(&mut self) {
        self.identity.timestamp_ns = 0;
    }
}

/// The highest block that a retired key's node has reported final, with any data directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LastBlock {
    /// The key has retired with a directory that may be an old backup.
    Unknown,
    Known(u64, Hash),
}

/// Returns the directory below `root` with the files of `key` on one network.
pub fn get_key_state_path(root: &Path, key: &PublicKey, network_id: NetworkId) -> PathBuf {
    root.join(format!("{key}-{:.16}", network_id.to_string()))
}

/// The files of one key on one network.
pub struct KeyState {
    pub directory: PathBuf,
    /// The marker as it is on disk, if it belongs to the open log.
    marker: Option<MarkerRecord>,
    /// `None` while another process runs the key. The marker stays that one's.
    lock: Option<FileLock>,
}

impl KeyState {
    pub fn open(root: &Path, key: &PublicKey, network_id: NetworkId, record: Option<MarkerRecord>) -> Result<Self> {
        let root = std::path::absolute(root).with_path(root)?;
        let mut state = Self { directory: get_key_state_path(&root, key, network_id), marker: None, lock: None };
        state.acquire_lock()?;
        let Some(record) = record.filter(|_| state.has_lock()) else { return Ok(state) };
        for token in [record.previous_token, record.token] {
            let path = state.get_marker_path(token);
            if path.try_exists().with_path(&path)?
                && FileIdentity::read_birth(&path)? == record.identity
                && let Ok(content) = fs::read(&path).with_path(&path)?.try_into()
                && u64::from_le_bytes(content) <= record.sequence
            {
                state.marker = Some(MarkerRecord { token, ..record });
            }
        }
        Ok(state)
    }

    fn acquire_lock(&mut self) -> Result<()> {
        // The lock file may have been deleted.
        self.lock = None;
        create_directory(&self.directory)?;
        self.lock = FileLock::try_acquire(&self.directory.with_added_extension("lock"))?;
        Ok(())
    }

    pub fn get_root(&self) -> &Path {
        self.directory.parent().expect("the directory is below its root")
    }

    pub fn has_lock(&self) -> bool {
        self.lock.is_some()
    }

    fn get_marker_path(&self, token: u64) -> PathBuf {
        self.directory.join(format!("{token:016x}.{MARKER_EXTENSION}"))
    }

    /// Returns whether the open log holds the key's last signature.
    pub fn is_current(&self) -> bool {
        self.marker.is_some()
    }

    /// Returns when a log has last claimed the key, if any has.
    pub fn read_last_use_time(&self) -> Result<Option<SystemTime>> {
        let paths = list_files(&self.directory, MARKER_EXTENSION)?;
        paths.iter().filter(|path| **path != self.get_marker_path(UNUSED_TOKEN)).try_fold(None, |latest, path| {
            Ok(latest.max(Some(fs::metadata(path).and_then(|metadata| metadata.modified()).with_path(path)?)))
        })
    }

    /// Returns the next record for the log, or `None` while another process runs the key. Replaces a deleted marker, and
    /// that of any other log. If `is_trusted`, the key counts as unused until the record is durable, so that a crash leaves
    /// an original trusted.
    pub fn prepare_marker(&mut self, is_trusted: bool) -> Result<Option<MarkerRecord>> {
        if self.marker.is_none_or(|marker| !self.get_marker_path(marker.token).exists()) {
            self.acquire_lock()?;
            self.marker = self.has_lock().then(|| self.create_marker(is_trusted)).transpose()?;
        }
        let token = rand::random_range(1..=u64::MAX);
        Ok(self.marker.map(|marker| MarkerRecord {
            sequence: marker.sequence + 1,
            token,
            previous_token: marker.token,
            ..marker
        }))
    }

    fn create_marker(&self, is_trusted: bool) -> Result<MarkerRecord> {
        let token = if is_trusted || self.read_last_use_time()?.is_none() {
            UNUSED_TOKEN
        } else {
            rand::random_range(1..=u64::MAX)
        };
        let path = self.get_marker_path(token);
        fs::write(&path, 0_u64.to_le_bytes()).with_path(&path)?;
        sync_path(&path)?;
        let identity = FileIdentity::read_birth(&path)?;
        if identity.timestamp_ns == 0 {
            let cause =
                "the file system has neither birth times nor inode generations; set key_state_directory to another";
            return Err(io::Error::other(cause)).with_path(&path);
        }
        let paths = list_files(&self.directory, MARKER_EXTENSION)?;
        paths.iter().filter(|other| **other != path).try_for_each(|other| erase_marker(other))?;
        sync_path(&self.directory)?;
        Ok(MarkerRecord { identity, sequence: 0, token, previous_token: token })
    }

    /// Durably renames the marker, after `record` has become durable.
    pub fn advance_marker(&mut self, record: MarkerRecord) -> Result<()> {
        let Some(marker) = self.marker.filter(|marker| marker.token != record.token) else { return Ok(()) };
        let (old_path, path) = (self.get_marker_path(marker.token), self.get_marker_path(record.token));
        fs::rename(&old_path, &path).with_path(&old_path)?;
        let file = File::options().write(true).open(&path).with_path(&path)?;
        file.write_all_at(&record.sequence.to_le_bytes(), 0).with_path(&path)?;
        self.marker = Some(record);
        sync_path(&self.directory)
    }

    pub fn is_retired(&self) -> Result<bool> {
        self.directory.join(RETIREMENT_FILE).try_exists().with_path(&self.directory)
    }

    pub fn read_last_block(&self) -> Result<Option<LastBlock>> {
        match read_optional_value_file(&self.directory.join(LAST_BLOCK_FILE)) {
            Err(error) if error.is_damage() => Ok(Some(LastBlock::Unknown)),
            result => result,
        }
    }

    pub fn write_last_block(&self, block: LastBlock) -> Result<()> {
        write_value_file(&self.directory.join(LAST_BLOCK_FILE), &block)
    }

    pub fn record_retirement(&self) -> Result<()> {
        if !self.is_retired()? {
            let path = self.directory.join(RETIREMENT_FILE);
            File::create(&path).and_then(|file| file.sync_all()).with_path(&path)?;
        }
        sync_path(&self.directory)
    }
}

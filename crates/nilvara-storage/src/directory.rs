//! The data directory: its lock, format version and layout.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustix::fs::AtFlags;

use crate::{
    Result, StorageError,
    error::{PathContext, repeat_failed_read},
    mount_guard::{MountGuard, check_mount},
};

pub const TEMPORARY_EXTENSION: &str = "tmp";
pub const LOG_DIRECTORY: &str = "log";
pub const INDEX_DIRECTORY: &str = "index";
pub const EPOCH_DIRECTORY: &str = "epochs";
pub const SNAPSHOT_DIRECTORY: &str = "snapshots";
pub const ARCHIVE_DIRECTORY: &str = "archive";
/// A new entry in the data directory itself would change the ctime that proves an original of format 2.
pub const HEADER_DIRECTORY: &str = "epochs/headers";
pub const IDENTITY_DIRECTORY: &str = "identity";
const NETWORK_DIRECTORY: &str = "network";
pub const FORMAT_FILE: &str = "format";
const LOCK_FILE: &str = "lock";
const ADDRESS_FILE: &str = "peers";
const FORMAT: &str = "nilvara-storage 4";
/// Adds staged payloads. A directory gets it with the first of them, so that a node can return to format 4's release until then.
const STAGING_FORMAT: &str = "nilvara-storage 5";
/// Differs only in the versions of its blocks and proofs.
const THIRD_FORMAT: &str = "nilvara-storage 3";
/// Each format only adds kinds of records and files, so it reads older directories as they are.
const PREVIOUS_FORMAT: &str = "nilvara-storage 2";
const LEGACY_FORMAT: &str = "nilvara-storage 1";

/// Linux starts to write a changed file after 30 s by default, and some systems after 10 minutes.
const MAX_WRITEBACK_DELAY: Duration = Duration::from_secs(3_600);

/// Returns the path of the network's address file.
pub fn get_address_path(data_directory: &Path) -> PathBuf {
    data_directory.join(NETWORK_DIRECTORY).join(ADDRESS_FILE)
}

/// Returns `None` if the format file at `path` is missing or damaged.
fn read_format(path: &Path) -> Result<Option<String>> {
    let content = match repeat_failed_read(|| fs::read(path)).with_path(path) {
        Err(error) if error.is_damage() => return Ok(None),
        content => content?,
    };
    let found = String::from_utf8_lossy(&content).trim().to_owned();
    let version = found.strip_prefix("nilvara-storage ");
    Ok(version.is_some_and(|version| version.starts_with(|first: char| first.is_ascii_digit())).then_some(found))
}

/// Returns when a directory of format 1 was created, copied or restored, in Unix milliseconds. `None` for any other format.
pub fn read_legacy_creation_time_ms(data_directory: &Path) -> Result<Option<u64>> {
    let path = data_directory.join(FORMAT_FILE);
    if read_format(&path)?.as_deref() != Some(LEGACY_FORMAT) {
        return Ok(None);
    }
    let metadata = fs::metadata(&path).with_path(&path)?;
    Ok(Some((metadata.ctime() * 1_000 + metadata.ctime_nsec() / 1_000_000) as u64))
}

/// Returns whether `data_directory` is readable and has format 1 or 2.
pub fn has_previous_format(data_directory: &Path) -> bool {
    fs::read_to_string(data_directory.join(FORMAT_FILE))
        .is_ok_and(|found| [LEGACY_FORMAT, PREVIOUS_FORMAT].contains(&found.trim()))
}

/// A data directory that no other process can open while this value exists.
pub struct DataDirectory {
    pub path: PathBuf,
    /// Whether the format file is intact. It is written after the first log segment.
    pub is_initialized: bool,
    pub has_legacy_format: bool,
    is_format_outdated: bool,
    has_staging_format: bool,
    _mount_guard: MountGuard,
    pub lock: Arc<FileLock>,
}

pub struct FileLock(File);

impl Drop for FileLock {
    /// Closing the file would not release the lock while a child of another thread is between `fork` and `exec`.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl FileLock {
    /// Returns `None` if another process holds the lock.
    pub fn try_acquire(path: &Path) -> Result<Option<Self>> {
        let file = File::create(path).with_path(path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(cause).with_path(path),
        }
    }
}

impl DataDirectory {
    pub fn lock(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).with_path(path)?;
        create_directory(&path)?;
        let lock = FileLock::try_acquire(&path.join(LOCK_FILE))?.ok_or_else(|| StorageError::Locked(path.clone()))?;
        let format_path = path.join(FORMAT_FILE);
        let format = read_format(&format_path)?;
        let is_initialized = format.is_some();
        let has_staging_format = format.as_deref() == Some(STAGING_FORMAT);
        let (mut has_legacy_format, mut is_format_outdated) = (false, false);
        if let Some(found) = format {
            has_legacy_format = found == LEGACY_FORMAT || found == PREVIOUS_FORMAT;
            is_format_outdated = has_legacy_format || found == THIRD_FORMAT;
            if found != FORMAT && !is_format_outdated && !has_staging_format {
                return Err(StorageError::UnsupportedFormat { path: format_path, found, expected: STAGING_FORMAT });
            }
        }
        Ok(Self {
            _mount_guard: MountGuard::new(&path)?,
            path,
            is_initialized,
            has_legacy_format,
            is_format_outdated,
            has_staging_format,
            lock: lock.into(),
        })
    }

    /// Creates the subdirectories, removes interrupted writes, and makes what an earlier process or a restore has written
    /// durable.
    pub fn prepare_subdirectories(&self) -> Result<()> {
        for name in [
            LOG_DIRECTORY,
            INDEX_DIRECTORY,
            HEADER_DIRECTORY,
            EPOCH_DIRECTORY,
            SNAPSHOT_DIRECTORY,
            ARCHIVE_DIRECTORY,
            IDENTITY_DIRECTORY,
            NETWORK_DIRECTORY,
        ] {
            let directory = self.path.join(name);
            fs::create_dir_all(&directory).with_path(&directory)?;
            for path in list_files(&directory, TEMPORARY_EXTENSION)? {
                remove_file(&path)?;
            }
            sync_recent_files(&directory)?;
        }
        sync_recent_files(&self.path)
    }

    pub fn write_format_file(&self) -> Result<()> {
        let path = self.path.join(FORMAT_FILE);
        let temporary_path = path.with_added_extension(TEMPORARY_EXTENSION);
        let format = if self.has_staging_format { STAGING_FORMAT } else { FORMAT };
        fs::write(&temporary_path, format!("{format}\n")).with_path(&temporary_path)?;
        sync_path(&temporary_path)?;
        fs::rename(&temporary_path, &path).with_path(&path)?;
        sync_path(&self.path)
    }

    /// Returns `false` until [`Self::upgrade_format`] has ended an older format.
    pub fn allow_staged_payloads(&mut self) -> Result<bool> {
        if !self.is_format_outdated && !std::mem::replace(&mut self.has_staging_format, true) {
            check_mount(&self.path)?;
            self.write_format_file()?;
        }
        Ok(self.has_staging_format)
    }

    pub fn upgrade_format(&mut self) -> Result<()> {
        self.has_legacy_format = false;
        if !std::mem::take(&mut self.is_format_outdated) {
            return Ok(());
        }
        let legacy_path = self.path.join(ADDRESS_FILE);
        if legacy_path.try_exists().with_path(&legacy_path)? {
            fs::rename(&legacy_path, get_address_path(&self.path)).with_path(&legacy_path)?;
        }
        self.write_format_file()
    }
}

pub fn create_directory(path: &Path) -> Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(path).with_path(path)?;
    missing.into_iter().try_for_each(sync_parent_directory)
}

/// Succeeds if the file is gone already.
pub fn remove_file(path: &Path) -> Result<()> {
    let remove_entry =
        |directory| rustix::fs::unlinkat(directory, path.file_name().unwrap_or_default(), AtFlags::empty());
    let directory = File::open(path.with_file_name("."));
    check_mount(path)?;
    match directory.and_then(|directory| Ok(remove_entry(directory)?)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_path(path),
    }
}

pub fn sync_path(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_path(path)
}

/// Syncs `directory`, and those of its files that the kernel may not have written yet.
fn sync_recent_files(directory: &Path) -> Result<()> {
    let min_ctime = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(MAX_WRITEBACK_DELAY).as_secs();
    for entry in fs::read_dir(directory).with_path(directory)? {
        let path = entry.with_path(directory)?.path();
        if fs::metadata(&path).is_ok_and(|metadata| metadata.is_file() && metadata.ctime() >= min_ctime as i64) {
            sync_path(&path)?;
        }
    }
    sync_path(directory)
}

pub fn sync_parent_directory(path: &Path) -> Result<()> {
    path.parent().map_or(Ok(()), sync_path)
}

/// Returns the free space in the file system of `path`, or `u64::MAX` if that reports no size.
pub fn read_available_bytes(path: &Path) -> Result<u64> {
    let usage = rustix::fs::statvfs(path).map_err(io::Error::from).with_path(path)?;
    Ok(if usage.f_blocks == 0 { u64::MAX } else { usage.f_bavail.saturating_mul(usage.f_frsize) })
}

pub fn require_available_bytes(path: &Path, required_bytes: u64) -> Result<()> {
    let available_bytes = read_available_bytes(path)?;
    if available_bytes < required_bytes {
        let cause = format!("{available_bytes} bytes are free, expected at least {required_bytes}");
        return Err(io::Error::new(io::ErrorKind::StorageFull, cause)).with_path(path);
    }
    Ok(())
}

pub fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).with_path(directory)? {
        let path = entry.with_path(directory)?.path();
        if path.extension().is_some_and(|found| found == extension) {
            paths.push(path);
        }
    }
    Ok(paths)
}

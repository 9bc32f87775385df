//! Storage errors.

use std::{
    io,
    path::{Path, PathBuf},
};

use nilvara_types::NetworkId;
use rustix::io::Errno;

pub type Result<T> = std::result::Result<T, StorageError>;

const READ_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} is corrupt at offset {offset}: {cause}", path.display())]
    Corrupt { path: PathBuf, offset: u64, cause: String },
    #[error("{} lacks log segment {number}", directory.display())]
    MissingSegment { directory: PathBuf, number: u64 },
    #[error("data directory {} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error("a mount or a rename has replaced data directory {} while it was in use; restart to open the new one", .0.display())]
    Replaced(PathBuf),
    #[error("{} names the format {found:?}, expected {expected:?}", path.display())]
    UnsupportedFormat { path: PathBuf, found: String, expected: &'static str },
    #[error("{} belongs to network {found}, but the genesis defines network {expected}", path.display())]
    WrongNetwork { path: PathBuf, found: NetworkId, expected: NetworkId },
    #[error("the keys contradict data_directory: {0}")]
    WrongKeys(String),
    /// The arguments break the method's contract. Nothing was written, and the store remains usable.
    #[error("invalid write: {0}")]
    InvalidWrite(String),
    /// See [`allow_archive_reads`](crate::allow_archive_reads).
    #[error("the read needs the archive, for which this thread must not wait")]
    Archived,
    /// The archive is missing, slow, damaged or forged. A later read may succeed.
    #[error("{0}")]
    Archive(String),
    #[error("the store refuses writes because an earlier write failed: {0}")]
    Poisoned(io::Error),
}

/// Returns whether `error` shows a missing file or unreadable sectors, as opposed to a failure that a retry may not have.
pub fn is_data_loss(error: &io::Error) -> bool {
    // ext4 and XFS report a wrong checksum of their metadata as EBADMSG, and a corrupt structure as EUCLEAN.
    #[cfg(target_os = "linux")]
    if matches!(Errno::from_io_error(error), Some(Errno::BADMSG | Errno::UCLEAN)) {
        return true;
    }
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::IO))
}

/// Repeats `read` if it fails with an error that counts as damage, because a loose cable or a network disk gives the same one.
pub(crate) fn repeat_failed_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..READ_ATTEMPT_COUNT {
        match read() {
            Err(error) if is_data_loss(&error) && error.kind() != io::ErrorKind::NotFound => {}
            result => return result,
        }
    }
    read()
}

impl StorageError {
    /// Returns whether a file has lost data, as opposed to a failure that a retry may not have.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::MissingSegment { .. })
            || matches!(self, Self::Io { cause, .. } if is_data_loss(cause))
    }

    /// Returns that of the system call that has failed, in this write or in an earlier one.
    pub fn get_io_kind(&self) -> Option<io::ErrorKind> {
        match self {
            Self::Io { cause, .. } | Self::Poisoned(cause) => Some(cause.kind()),
            _ => None,
        }
    }

    pub fn is_out_of_space(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        matches!(self.get_io_kind(), Some(StorageFull | QuotaExceeded | FileTooLarge))
    }
}

pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { path: path.to_owned(), cause })
    }
}

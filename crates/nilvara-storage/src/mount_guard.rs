//! Keeps a store out of a directory that a mount or a rename has put at its path.
//!
//! Every change of a file first opens its target and then calls [`check_mount`], so the target is in the locked directory.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use parking_lot::RwLock;

use crate::{Result, StorageError, error::PathContext};

/// The path, device and inode of each data directory that this process has locked.
static LOCKED_DIRECTORIES: RwLock<Vec<(PathBuf, (u64, u64))>> = RwLock::new(Vec::new());

fn read_inode(path: &Path) -> Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino())).with_path(path)
}

/// Binds a path to its current directory while this value exists.
pub struct MountGuard(PathBuf);

impl MountGuard {
    pub fn new(path: &Path) -> Result<Self> {
        let inode = read_inode(path)?;
        LOCKED_DIRECTORIES.write().push((path.to_owned(), inode));
        Ok(Self(path.to_owned()))
    }
}

impl Drop for MountGuard {
    fn drop(&mut self) {
        let mut directories = LOCKED_DIRECTORIES.write();
        if let Some(index) = directories.iter().position(|(path, _)| *path == self.0) {
            directories.remove(index);
        }
    }
}

/// Fails if `path` lies in a locked data directory that another one has replaced.
pub fn check_mount(path: &Path) -> Result<()> {
    let locked = LOCKED_DIRECTORIES.read().iter().find(|(directory, _)| path.starts_with(directory)).cloned();
    match locked {
        Some((directory, inode)) if read_inode(&directory)? != inode => Err(StorageError::Replaced(directory)),
        _ => Ok(()),
    }
}
